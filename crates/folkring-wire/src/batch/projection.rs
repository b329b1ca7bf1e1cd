//! The parts of the log that proxies and gateways read, which are little more than half of its bytes.
//!
//! Both need each transaction's changes and terms. The stale filter also needs the fingerprint of each loop's id, and the
//! proxy's cache the fingerprint and time of every id. Only shards read request keys, body hashes and loop bodies. These
//! are at the start and the end of a record, so a projection copies the rest without decoding it. See
//! `journal/leader-roofline.md`.

use bytes::Bytes;
use folkring_book::OfferStatus;

use super::decoding::RecordPrefix;
use super::encoding::{HAS_EARLIER_FILLS, HAS_PREVIOUS_VERSION, HAS_SLOT_COUNT, STATUS_SHIFT};
use super::tag::{KIND_MASK, LOOP, REQUEST_FLAGS_MASK};
use super::{CommittedBatch, LoggedRequest, TransactionReader, TransactionWriter, merge_feed_blocks};
use crate::Role;
use crate::codec::append_varints;
use crate::map::RelayTier;

/// This many loops of each batch keep their body, as a sample for the console's list of recent loops.
pub(super) const SAMPLED_LOOP_COUNT: usize = 8;

/// Each projection can be derived from a greater one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Projection {
    /// Only what the change feed sends, already [encoded](super::frames).
    Frames,
    ForGateways,
    ForProxies,
    /// Omits nothing.
    Whole,
}

impl Role {
    /// Whether a publisher projects the log for this role. For a single gateway or proxy, that would cost more than it saves.
    pub fn receives_projection(self) -> bool {
        matches!(self, Self::Relay(_) | Self::Cache(_)) && Projection::from_role(self) != Projection::Whole
    }
}

impl Projection {
    /// The least that a node with `role` needs, for itself and for its subscribers.
    pub fn from_role(role: Role) -> Self {
        match role {
            // A gateway below a frame relay does without its stale filter.
            Role::Gateway | Role::FRAME_RELAY => Self::Frames,
            _ if role.is_feed_relay() => Self::ForGateways,
            Role::Proxy | Role::Cache(_) | Role::Relay(RelayTier::Zone) => Self::ForProxies,
            _ => Self::Whole,
        }
    }

    pub fn project_batch(self, batch: &CommittedBatch) -> CommittedBatch {
        let transactions = match self {
            Self::Whole => return batch.clone(),
            Self::Frames => merge_feed_blocks([batch]),
            Self::ForGateways | Self::ForProxies => self.project_transactions(batch),
        };
        let mut projected = CommittedBatch { transactions, control: batch.control.clone(), ..*batch };
        projected.remove_dependencies();
        projected
    }

    fn project_transactions(self, batch: &CommittedBatch) -> Bytes {
        let mut writer = TransactionWriter::with_capacity(batch.transactions.len());
        let (mut reader, mut loop_count) = (TransactionReader::new(&batch.transactions), 0);
        while let Some(RecordPrefix { record, tag, slot_words, mut fields }) = reader.take_prefix() {
            let (is_loop, has_slot_count) = (tag & KIND_MASK == LOOP, tag & HAS_SLOT_COUNT != 0);
            let request = (tag & REQUEST_FLAGS_MASK != 0)
                .then(|| LoggedRequest::take_from(&mut fields, tag, Default::default(), record.base_time_s));
            loop_count += usize::from(is_loop);
            let copied_bytes = if is_loop && loop_count > SAMPLED_LOOP_COUNT {
                measure_legs(&slot_words[usize::from(has_slot_count && request.is_some())..], fields)
            } else {
                fields.len() - reader.rest().len()
            };
            // With a slot count, the first slot word is the request's, and would otherwise be read as a change.
            let request = request.filter(|_| self == Self::ForProxies || is_loop || has_slot_count);
            writer.append_tagged(record.revision, record.base_time_s, |buffer| {
                if has_slot_count {
                    append_varints(buffer, [slot_words.len() as u64]);
                    buffer.extend_from_slice(slot_words.as_flattened());
                } else {
                    buffer.extend_from_slice(&slot_words[0]);
                }
                let request_flags = request.map_or(0, |request| {
                    LoggedRequest { key_suffix: None, body_hash: None, ..request }
                        .append_to(buffer, record.base_time_s)
                });
                buffer.extend_from_slice(&fields[..copied_bytes]);
                tag & !REQUEST_FLAGS_MASK | request_flags
            });
        }
        writer.into_bytes()
    }
}

/// The length of the changes with which `fields` starts. They are those of a loop, and each has one of `slot_words`.
#[inline(always)]
fn measure_legs(slot_words: &[[u8; 2]], fields: &[u8]) -> usize {
    let count_varints = |&word| {
        let word = u16::from_le_bytes(word);
        let status = OfferStatus::ALL[usize::from(word >> STATUS_SHIFT) % OfferStatus::ALL.len()];
        2 + (word & (HAS_PREVIOUS_VERSION | HAS_EARLIER_FILLS)).count_ones()
            + u32::from(status != OfferStatus::Filled)
    };
    let (mut varint_count, mut length): (u32, _) = (slot_words.iter().map(count_varints).sum(), 0);
    while varint_count > 0 {
        varint_count -= u32::from(fields[length] < 0x80);
        length += 1;
    }
    length
}
