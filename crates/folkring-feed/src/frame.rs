//! A run of whole transactions, encoded once for all subscribers, or never if there is none.
//!
//! Each block of a frame is one `FeedFrame` message. A frame has several if log servers have encoded them, or if it is large.

use std::io::Write;
use std::sync::OnceLock;

use bytes::Bytes;
use folkring_api::{ChangeEvent, v1};
use folkring_book::{MemberId, OfferChange, OfferId, Revision, UnixMillis};
use folkring_wire::batch::{CommittedBatch, FeedBlock, FeedBlockBuilder, MAX_FRAME_ROW_COUNT, Transaction};
use prost::Message;
use rustc_hash::FxHashSet;

use crate::encoding::{Encoding, decode_block};
use crate::goods_filter::GoodsFilter;
use crate::grpc_message::{HEADER_BYTES, append_message, take_message};
use crate::visibility::{Encodings, Visibility};

/// Bounds the time in which the first reader encodes a deferred frame. It is measured in the log's encoding.
const MAX_DEFERRED_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum FeedFormat {
    Grpc(Encoding),
    ServerSentEvents,
}

impl FeedFormat {
    /// The format in which frames are kept.
    pub const COMPACT: Self = Self::Grpc(Encoding::Compact);
}

/// Framed `FeedFrame` messages in the compact encoding.
enum Messages {
    Encoded(Encodings),
    Deferred(Box<(CommittedBatch, OnceLock<Encodings>)>),
}

/// The changes in (`after_revision`, `last_revision`].
pub struct Frame {
    pub after_revision: Revision,
    pub last_revision: Revision,
    messages: Messages,
    member_index: OnceLock<Box<MemberIndex>>,
}

/// Lets the stream of a member skip a frame without decoding it.
struct MemberIndex {
    /// The members of the posts and edits, sorted.
    member_ids: Box<[MemberId]>,
    /// The offers of the other changes, sorted by slot.
    offer_ids: Box<[OfferId]>,
}

impl Frame {
    fn new(after_revision: Revision, last_revision: Revision, messages: Messages) -> Self {
        Self { after_revision, last_revision, messages, member_index: OnceLock::new() }
    }

    /// Returns a frame that its first reader encodes, unless `batch` is empty or too large for one frame.
    pub fn create_deferred(batch: &CommittedBatch) -> Option<Self> {
        (1..=MAX_DEFERRED_BYTES).contains(&batch.transactions.len()).then(|| {
            let messages = Messages::Deferred(Box::new((batch.clone(), OnceLock::new())));
            Self::new(batch.previous.revision, batch.position.revision, messages)
        })
    }

    fn get_message(&self, visibility: Visibility) -> Bytes {
        let (batch, encodings) = match &self.messages {
            Messages::Encoded(encodings) => return encodings.get(visibility),
            Messages::Deferred(deferred) => &**deferred,
        };
        let encode_batch = || {
            let mut builder = FrameBuilder::new(self.after_revision);
            batch.list_feed_blocks().into_iter().for_each(|block| builder.push_block(block, batch.log_time));
            builder.take_messages()
        };
        encodings.get_or_init(encode_batch).get(visibility)
    }

    pub fn encode(&self, format: FeedFormat, visibility: Visibility) -> Bytes {
        match format {
            FeedFormat::COMPACT => self.get_message(visibility),
            _ => self.convert(format, visibility, None),
        }
    }

    /// Constant, so it omits the later encoding of a deferred frame, and the index of members.
    pub fn count_bytes(&self) -> usize {
        size_of::<Self>()
            + match &self.messages {
                Messages::Encoded(encodings) => encodings.count_bytes(),
                Messages::Deferred(deferred) => size_of_val(&deferred.1) + deferred.0.count_bytes(),
            }
    }

    fn decode_messages(
        &self,
        visibility: Visibility,
    ) -> impl Iterator<Item = (v1::FeedFrame, Vec<OfferChange>)> {
        let mut messages = self.get_message(visibility);
        std::iter::from_fn(move || {
            let message = (!messages.is_empty()).then(|| take_message(&mut messages))?;
            let message = v1::FeedFrame::decode(message).expect("the builder encoded it");
            let changes = decode_block(&message.columns);
            Some((message, changes))
        })
    }

    pub fn decode_changes(&self, visibility: Visibility) -> Vec<OfferChange> {
        let mut messages = self.decode_messages(visibility);
        let (_, mut changes) = messages.next().expect("a frame has a message");
        messages.for_each(|(_, further_changes)| changes.extend(further_changes));
        changes
    }

    /// Whether the frame changes an offer of the member, whose open offers are `offer_ids`.
    pub fn concerns_member(&self, member_id: MemberId, offer_ids: &FxHashSet<OfferId>) -> bool {
        let index = self.member_index.get_or_init(|| {
            let (mut member_ids, mut offer_ids) = (Vec::new(), Vec::new());
            for change in self.decode_changes(Visibility::WithoutReferences) {
                match change {
                    OfferChange::Whole(offer) => member_ids.push(offer.member_id),
                    OfferChange::Progress { offer_id, .. } => offer_ids.push(offer_id),
                }
            }
            member_ids.sort_unstable();
            offer_ids.sort_unstable_by_key(|offer_id| offer_id.slot());
            Box::new(MemberIndex { member_ids: member_ids.into(), offer_ids: offer_ids.into() })
        });
        let slot = member_id.slot();
        let later_ids =
            &index.offer_ids[index.offer_ids.partition_point(|offer_id| offer_id.slot() < slot)..];
        index.member_ids.binary_search(&member_id).is_ok()
            || later_ids
                .iter()
                .take_while(|offer_id| offer_id.slot() == slot)
                .any(|id| offer_ids.contains(id))
    }

    /// Returns the part after `revision`, for a subscriber that starts inside this frame.
    pub fn split_after(&self, revision: Revision) -> Self {
        let mut builder = FrameBuilder::new(revision);
        let messages = self.decode_messages(Visibility::WithReferences);
        for (message, changes) in messages.filter(|(message, _)| message.last_revision > revision.0) {
            let mut block = FeedBlockBuilder::default();
            block.last_revision = Some(Revision(message.last_revision));
            let later_changes = changes.iter().filter(|change| get_version(change) > revision);
            later_changes.for_each(|change| block.encoder.push_change(change));
            builder.push_block(block.take_block().expect("last_revision is set"), message.committed_at_ms);
        }
        builder.take_frame()
    }

    /// Decodes the frame and encodes it in `format`. A `filter` also omits the events that it empties.
    pub fn convert(&self, format: FeedFormat, visibility: Visibility, filter: Option<&GoodsFilter>) -> Bytes {
        let is_included = |change: &OfferChange| filter.is_none_or(|filter| filter.includes_change(change));
        let FeedFormat::Grpc(encoding) = format else {
            let mut changes = self.decode_changes(visibility);
            changes.retain(is_included);
            return self.encode_events(&changes, filter.is_none());
        };
        let mut bytes = Vec::new();
        for (message, mut changes) in self.decode_messages(visibility) {
            changes.retain(is_included);
            let (change_count, columns) = (changes.len() as u32, encoding.encode_changes(&changes));
            append_message(&mut bytes, &v1::FeedFrame { change_count, columns, ..message });
        }
        bytes.into()
    }

    /// Encodes one event per transaction, or a progress event if the frame has none. The last event is always included.
    fn encode_events(&self, changes: &[OfferChange], includes_empty_events: bool) -> Bytes {
        let mut text = Vec::with_capacity(64 + 256 * changes.len());
        let mut changes = changes.iter().peekable();
        for revision in self.after_revision.next().min(self.last_revision).0..=self.last_revision.0 {
            let offers = std::iter::from_fn(|| changes.next_if(|change| get_version(change).0 == revision));
            let event = ChangeEvent { revision: Revision(revision), offers: offers.collect() };
            if includes_empty_events || !event.offers.is_empty() || revision == self.last_revision.0 {
                write_event(&mut text, format_args!("id: {revision}"), &event);
            }
        }
        text.into_boxed_slice().into()
    }
}

pub fn get_version(change: &OfferChange) -> Revision {
    match change {
        OfferChange::Whole(offer) => offer.version,
        OfferChange::Progress { version, .. } => *version,
    }
}

pub fn write_event(text: &mut Vec<u8>, first_line: std::fmt::Arguments, data: &impl serde::Serialize) {
    write!(text, "{first_line}\ndata: ").expect("writing to a Vec cannot fail");
    serde_json::to_writer(&mut *text, data).expect("events hold only valid enum values and times");
    text.extend(b"\n\n");
}

pub struct FrameBuilder {
    after_revision: Revision,
    last_revision: Revision,
    /// Each with the commit time of its first transaction.
    blocks: Vec<(FeedBlock, UnixMillis)>,
    /// The sum over `blocks`.
    row_count: usize,
    /// Follows `blocks`.
    open_block: FeedBlockBuilder,
    open_block_time: UnixMillis,
}

impl FrameBuilder {
    pub fn new(after_revision: Revision) -> Self {
        Self {
            after_revision,
            last_revision: after_revision,
            blocks: Vec::new(),
            row_count: 0,
            open_block: FeedBlockBuilder::default(),
            open_block_time: 0,
        }
    }

    pub fn has_transactions(&self) -> bool {
        self.last_revision > self.after_revision
    }

    pub fn count_rows(&self) -> usize {
        self.row_count + self.open_block.encoder.count_rows()
    }

    pub fn is_full(&self) -> bool {
        self.count_rows() >= MAX_FRAME_ROW_COUNT
    }

    /// Ignores a transaction at or before the builder's position.
    pub fn push_transaction(&mut self, transaction: &Transaction, log_time: UnixMillis) {
        if transaction.revision > self.last_revision {
            if self.open_block.last_revision.is_none() {
                self.open_block_time = log_time;
            }
            self.last_revision = transaction.revision;
            self.open_block.push_transaction(transaction);
        }
    }

    /// `block` must have the transactions that follow the builder's position.
    pub fn push_block(&mut self, block: FeedBlock, log_time: UnixMillis) {
        assert!(block.last_revision > self.last_revision, "feed blocks must ascend");
        self.close_block();
        self.last_revision = block.last_revision;
        self.row_count += block.row_count;
        self.blocks.push((block, log_time));
    }

    fn close_block(&mut self) {
        if let Some(block) = self.open_block.take_block() {
            self.row_count += block.row_count;
            self.blocks.push((block, self.open_block_time));
        }
    }

    /// The builder continues after the returned frame.
    pub fn take_frame(&mut self) -> Frame {
        Frame::new(self.after_revision, self.last_revision, Messages::Encoded(self.take_messages()))
    }

    fn take_messages(&mut self) -> Encodings {
        self.close_block();
        if self.blocks.is_empty() {
            self.blocks.push((FeedBlock { last_revision: self.last_revision, ..FeedBlock::default() }, 0));
        }
        let has_references = self.blocks.iter().any(|(block, _)| block.public_length < block.columns.len());
        let encodings = Encodings::new(has_references, |visibility| self.encode_blocks(visibility));
        self.blocks.clear();
        (self.after_revision, self.row_count) = (self.last_revision, 0);
        encodings
    }

    fn encode_blocks(&self, visibility: Visibility) -> Bytes {
        let mut after_revision = self.after_revision;
        let messages = Vec::from_iter(self.blocks.iter().map(|(block, committed_at_ms)| v1::FeedFrame {
            after_revision: std::mem::replace(&mut after_revision, block.last_revision).0,
            last_revision: block.last_revision.0,
            change_count: block.change_count as u32,
            committed_at_ms: *committed_at_ms,
            columns: visibility.select_prefix(&block.columns, block.public_length),
        }));
        let mut bytes =
            Vec::with_capacity(messages.iter().map(|message| HEADER_BYTES + message.encoded_len()).sum());
        messages.iter().for_each(|message| append_message(&mut bytes, message));
        bytes.into()
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::{Offer, OfferStatus};
    use folkring_test_support::log::encode_batch;
    use folkring_wire::batch::{Change, Detail};

    use super::*;

    fn build_post(revision: u64, client_reference: &str) -> OfferChange {
        let (offer_id, version) = (OfferId(revision << 12), Revision(revision));
        let wants =
            [folkring_book::Want { good: folkring_book::Good(1), limit_give: 1, limit_receive: 1 }].into();
        OfferChange::Whole(Offer {
            offer_id,
            version,
            wants,
            client_reference: client_reference.into(),
            ..Offer::default()
        })
    }

    #[test]
    fn forwarded_blocks_become_consecutive_messages_without_references_for_solvers() {
        let mut builder = FrameBuilder::new(Revision(10));
        for (revision, client_reference) in [(11, ""), (13, "secret"), (14, "")] {
            let mut block = FeedBlockBuilder::default();
            block.last_revision = Some(Revision(revision));
            block.encoder.push_change(&build_post(revision, client_reference));
            builder.push_block(block.take_block().unwrap(), 100 + revision);
        }
        let frame = builder.take_frame();
        let mut messages = frame.encode(FeedFormat::COMPACT, Visibility::WithoutReferences);
        for expected in [(10, 11, 111), (11, 13, 113), (13, 14, 114)] {
            let message = v1::FeedFrame::decode(take_message(&mut messages)).unwrap();
            assert_eq!((message.after_revision, message.last_revision, message.committed_at_ms), expected);
            assert_eq!(decode_block(&message.columns), [build_post(expected.1, "")]);
        }
        assert!(messages.is_empty());
        let changes = vec![build_post(11, ""), build_post(13, "secret"), build_post(14, "")];
        assert_eq!(frame.split_after(Revision(12)).decode_changes(Visibility::WithReferences), changes[1..]);
        assert_eq!(frame.decode_changes(Visibility::WithReferences), changes);
    }

    #[test]
    fn large_deferred_frame_has_small_messages_in_every_encoding() {
        let build_transaction = |revision| {
            let change = Change {
                offer_id: OfferId(1 << 12),
                previous_version: Revision(1),
                quantity: 1,
                filled_quantity: 0,
                fill_quantity: 0,
                status: OfferStatus::Cancelled,
            };
            let changes = [change][..].into();
            Transaction { revision: Revision(revision), request: None, changes, detail: Detail::CloseOffers }
        };
        let transactions = Vec::from_iter((2..3 * MAX_FRAME_ROW_COUNT as u64).map(build_transaction));
        let mut batch = encode_batch(&transactions, 0);
        batch.previous.revision = Revision(1);
        let frame = Frame::create_deferred(&batch).unwrap();
        for (frame, encoding) in
            [(&frame, Encoding::Columns), (&frame.split_after(Revision(5)), Encoding::Compact)]
        {
            let (mut messages, mut position) = (
                frame.encode(FeedFormat::Grpc(encoding), Visibility::WithReferences),
                frame.after_revision.0,
            );
            while !messages.is_empty() {
                let message = v1::FeedFrame::decode(take_message(&mut messages)).unwrap();
                assert_eq!(message.after_revision, std::mem::replace(&mut position, message.last_revision));
                assert!(message.change_count as usize <= MAX_FRAME_ROW_COUNT);
            }
            assert_eq!(position, frame.last_revision.0);
        }
    }
}
