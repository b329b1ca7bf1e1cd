//! The log as the change feed sends it: blocks of the compact encoding in place of transactions.
//!
//! A log server encodes its part of each entry once. A block covers consecutive revisions and depends on no other, so the
//! nodes below merge and forward blocks without decoding them. See `journal/frame-relays.md`.
//!
//! ```text
//! transactions = MARKER block+                                          or nothing
//! block        = last_revision change_count row_count loop_count public_length length columns
//! ```

use bytes::Bytes;
use folkring_book::Revision;
use folkring_compact::Encoder;

use super::{CommittedBatch, Detail, Transaction};
use crate::codec::{append_varints, take_slice, take_varint};

/// An overlong varint, with which neither a sequence of transactions nor an order starts.
const MARKER: [u8; 2] = [0x80, 0];
/// Keeps a message of the feed below the 4 MiB that gRPC clients accept by default.
pub const MAX_FRAME_ROW_COUNT: usize = 8192;

/// The changes of consecutive transactions.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct FeedBlock {
    pub last_revision: Revision,
    pub change_count: usize,
    /// Changes plus wants.
    pub row_count: usize,
    pub loop_count: usize,
    /// This prefix of `columns` is the same block without client references and keys.
    pub public_length: usize,
    pub columns: Bytes,
}

#[derive(Default)]
pub struct FeedBlockBuilder {
    pub encoder: Encoder,
    /// `None` while the block has no transaction.
    pub last_revision: Option<Revision>,
    loop_count: usize,
}

impl FeedBlockBuilder {
    #[inline]
    pub fn push_transaction(&mut self, transaction: &Transaction) {
        self.last_revision = Some(transaction.revision);
        self.loop_count += usize::from(matches!(transaction.detail, Detail::Loop { .. }));
        transaction.encode_changes(&mut self.encoder);
    }

    pub fn take_block(&mut self) -> Option<FeedBlock> {
        let last_revision = self.last_revision.take()?;
        let (change_count, row_count) = (self.encoder.count_entries(), self.encoder.count_rows());
        let ((columns, public_length), loop_count) =
            (self.encoder.take_block(), std::mem::take(&mut self.loop_count));
        Some(FeedBlock {
            last_revision,
            change_count,
            row_count,
            loop_count,
            public_length,
            columns: columns.into(),
        })
    }
}

impl CommittedBatch {
    /// Whether this is a [`super::Projection::Frames`], whose transactions cannot be decoded.
    pub fn has_feed_blocks(&self) -> bool {
        self.transactions.starts_with(&MARKER)
    }

    /// In revision order. It encodes them unless the batch [has them](Self::has_feed_blocks).
    pub fn list_feed_blocks(&self) -> Vec<FeedBlock> {
        let mut blocks = Vec::new();
        if let Some(mut rest) = self.transactions.strip_prefix(&MARKER) {
            while !rest.is_empty() {
                let last_revision = Revision(take_varint(&mut rest));
                let [change_count, row_count, loop_count, public_length, length] =
                    [(); 5].map(|()| take_varint(&mut rest) as usize);
                let columns = self.transactions.slice_ref(take_slice(&mut rest, length as u64));
                blocks.push(FeedBlock {
                    last_revision,
                    change_count,
                    row_count,
                    loop_count,
                    public_length,
                    columns,
                });
            }
            return blocks;
        }
        let mut builder = FeedBlockBuilder::default();
        self.visit_transactions(|transaction| {
            // Another stripe has the revisions of a gap.
            let has_gap = builder.last_revision.is_some_and(|last| last.next() != transaction.revision);
            if has_gap || builder.encoder.count_rows() >= MAX_FRAME_ROW_COUNT {
                blocks.extend(builder.take_block());
            }
            builder.push_transaction(transaction);
        });
        blocks.extend(builder.take_block());
        blocks
    }
}

/// Returns the `transactions` of a batch with the feed blocks of `parts`, which have disjoint revisions of one entry.
pub fn merge_feed_blocks<'a>(parts: impl IntoIterator<Item = &'a CommittedBatch>) -> Bytes {
    const MAX_HEADER_BYTES: usize = 32;
    let mut blocks = Vec::from_iter(parts.into_iter().flat_map(CommittedBatch::list_feed_blocks));
    if blocks.is_empty() {
        return Bytes::new();
    }
    blocks.sort_unstable_by_key(|block| block.last_revision);
    let mut bytes =
        Vec::with_capacity(blocks.iter().map(|block| MAX_HEADER_BYTES + block.columns.len()).sum());
    bytes.extend(MARKER);
    for FeedBlock { last_revision, change_count, row_count, loop_count, public_length, columns } in blocks {
        append_varints(&mut bytes, [last_revision.0]);
        let counts = [change_count, row_count, loop_count, public_length, columns.len()];
        append_varints(&mut bytes, counts.map(|count| count as u64));
        bytes.extend_from_slice(&columns);
    }
    bytes.into()
}
