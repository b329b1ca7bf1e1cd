//! A run of whole transactions, encoded once for all subscribers, or never if there is none.

use std::io::Write;
use std::sync::OnceLock;

use bytes::Bytes;
use folkring_api::columns::compact::{Encoder, MAX_ROW_COUNT};
use folkring_api::{ChangeEvent, v1};
use folkring_book::{MemberId, OfferChange, OfferId, Revision, UnixMillis};
use folkring_wire::batch::{CommittedBatch, Transaction};
use prost::Message;
use rustc_hash::FxHashSet;

use crate::encoding::{Encoding, decode_block};
use crate::goods_filter::GoodsFilter;
use crate::grpc_message::{HEADER_BYTES, encode_message};
use crate::visibility::{Encodings, Visibility};

/// Keeps a frame below the 4 MiB that gRPC clients accept by default.
const MAX_FRAME_ROW_COUNT: usize = 8192;
/// The same for a frame whose encoding is deferred, measured in the log's encoding. There a row takes at least two bytes.
const MAX_DEFERRED_BYTES: usize = 2 * MAX_ROW_COUNT;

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
            batch.visit_transactions(|transaction| builder.push_transaction(transaction, batch.log_time));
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

    /// Returns the frame's commit time and changes.
    pub fn decode_changes(&self, visibility: Visibility) -> (UnixMillis, Vec<OfferChange>) {
        let message = v1::FeedFrame::decode(self.get_message(visibility).slice(HEADER_BYTES..))
            .expect("the builder encoded it");
        (message.committed_at_ms, decode_block(&message.columns))
    }

    /// Whether the frame changes an offer of the member, whose open offers are `offer_ids`.
    pub fn concerns_member(&self, member_id: MemberId, offer_ids: &FxHashSet<OfferId>) -> bool {
        let index = self.member_index.get_or_init(|| {
            let (mut member_ids, mut offer_ids) = (Vec::new(), Vec::new());
            for change in self.decode_changes(Visibility::WithoutReferences).1 {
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
        let (committed_at_ms, changes) = self.decode_changes(Visibility::WithReferences);
        let mut builder = FrameBuilder {
            last_revision: self.last_revision,
            committed_at_ms,
            ..FrameBuilder::new(revision)
        };
        let later_changes = changes.iter().filter(|change| get_version(change) > revision);
        later_changes.for_each(|change| builder.encoder.push_change(change));
        builder.take_frame()
    }

    /// Decodes the frame and encodes it in `format`. A `filter` also omits the events that it empties.
    pub fn convert(&self, format: FeedFormat, visibility: Visibility, filter: Option<&GoodsFilter>) -> Bytes {
        let (committed_at_ms, mut changes) = self.decode_changes(visibility);
        if let Some(filter) = filter {
            changes.retain(|change| filter.includes_change(change));
        }
        match format {
            FeedFormat::Grpc(encoding) => encode_message(&v1::FeedFrame {
                after_revision: self.after_revision.0,
                last_revision: self.last_revision.0,
                change_count: changes.len() as u32,
                columns: encoding.encode_changes(&changes),
                committed_at_ms,
            }),
            FeedFormat::ServerSentEvents => self.encode_events(&changes, filter.is_none()),
        }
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
    committed_at_ms: UnixMillis,
    encoder: Encoder,
}

impl FrameBuilder {
    pub fn new(after_revision: Revision) -> Self {
        Self {
            after_revision,
            last_revision: after_revision,
            committed_at_ms: 0,
            encoder: Encoder::default(),
        }
    }

    pub fn has_transactions(&self) -> bool {
        self.last_revision > self.after_revision
    }

    pub fn count_rows(&self) -> usize {
        self.encoder.count_rows()
    }

    pub fn is_full(&self) -> bool {
        self.count_rows() >= MAX_FRAME_ROW_COUNT
    }

    /// Ignores a transaction at or before the builder's position.
    pub fn push_transaction(&mut self, transaction: &Transaction, log_time: UnixMillis) {
        if transaction.revision <= self.last_revision {
            return;
        }
        if !self.has_transactions() {
            self.committed_at_ms = log_time;
        }
        self.last_revision = transaction.revision;
        transaction.encode_changes(&mut self.encoder);
    }

    /// The builder continues after the returned frame.
    pub fn take_frame(&mut self) -> Frame {
        Frame::new(self.after_revision, self.last_revision, Messages::Encoded(self.take_messages()))
    }

    fn take_messages(&mut self) -> Encodings {
        let after_revision = std::mem::replace(&mut self.after_revision, self.last_revision);
        let header = v1::FeedFrame {
            after_revision: after_revision.0,
            last_revision: self.last_revision.0,
            change_count: self.encoder.count_entries() as u32,
            committed_at_ms: std::mem::take(&mut self.committed_at_ms),
            columns: Bytes::new(),
        };
        Encodings::take_from(&mut self.encoder, |columns| {
            encode_message(&v1::FeedFrame { columns, ..header })
        })
    }
}
