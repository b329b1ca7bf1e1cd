//! What a shard stores in the history store: request results, closed offers, fills and receipts.
//!
//! All of a slot's entries are adjacent, so a slot is copied with one range scan. Receipts are also
//! indexed by revision; that index is derived from the results and is not copied. Every value begins
//! with an [`EntryStamp`].

mod deleted_ids;

use std::ops::RangeInclusive;
use std::sync::Arc;

use folkring_book::store::StoredOffer;
use folkring_book::{
    Effect, Fill, MemberFill, MemberId, OfferId, Receipt, RequestId, RequestKey, Revision, Slot, UnixMillis,
};
use folkring_storage::{HistoryEntry, HistoryKey, HistoryView, Indexing};
use serde::{Deserialize, Serialize};

pub use self::deleted_ids::DeletedIdTimes;
use super::sweep::DeletableOffers;
use crate::batch::{Detail, Transaction, take_transaction};
use crate::codec::{decode_value, take_value};
use crate::map::SlotSet;
use crate::validation::StoredResult;

const SLOT_KEY_SPACE: u8 = 0;
const RECEIPT_KEY_SPACE: u8 = 1;
/// A key's `low` leaves this many high bits unused, so that a scan cursor can also hold the table.
pub const TABLE_BITS: u32 = 2;

/// The tables of one slot, in key order. A backup cursor uses 0 for the open offers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Table {
    /// The value is the log time, the encoded transaction and, for an owner's fill, the offer.
    Results = 1,
    ClosedOffers = 2,
    Fills = 3,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EntryStamp {
    pub log_time: UnixMillis,
    pub revision: Revision,
}

impl Table {
    pub fn from_number(number: u16) -> Option<Self> {
        [Self::Results, Self::ClosedOffers, Self::Fills].into_iter().find(|&table| table as u16 == number)
    }

    pub fn build_key(self, slot: Slot, high: u64, low: u64) -> HistoryKey {
        HistoryKey::new(SLOT_KEY_SPACE, slot.0 << TABLE_BITS | self as u16, high, low)
    }
}

/// The inverse of [`Table::build_key`].
pub fn parse_key(key: HistoryKey) -> (Slot, Table) {
    let table = Table::from_number(key.slot % (1 << TABLE_BITS)).expect("the key names a table");
    (Slot(key.slot >> TABLE_BITS), table)
}

pub fn build_result_key(key: &RequestKey) -> HistoryKey {
    Table::Results.build_key(key.slot, key.high, key.low >> TABLE_BITS)
}

/// The time that a UUIDv7 states, rounded down to a second.
pub fn get_id_time(key: &RequestKey) -> Option<UnixMillis> {
    key.time_s.map(|time_s| time_s.saturating_mul(1000))
}

pub fn select_result_indexing(id_time: Option<UnixMillis>) -> Indexing {
    id_time.map_or(Indexing::FILTERED_WITHOUT_TIME, |time_ms| Indexing::Filtered { time_ms })
}

/// The inverse of [`select_result_indexing`].
pub fn parse_id_time(indexing: Indexing) -> Option<UnixMillis> {
    match indexing {
        Indexing::Filtered { time_ms } if indexing != Indexing::FILTERED_WITHOUT_TIME => Some(time_ms),
        _ => None,
    }
}

/// The time of a result's id, if it is before `id_horizon`.
pub fn find_expired_id_time(indexing: Indexing, id_horizon: UnixMillis) -> Option<UnixMillis> {
    parse_id_time(indexing).filter(|&id_time| id_time < id_horizon)
}

pub fn build_closed_offer_key(offer_id: OfferId) -> HistoryKey {
    Table::ClosedOffers.build_key(offer_id.slot(), offer_id.post_revision().0, 0)
}

pub fn build_fill_key(slot: Slot, member_id: MemberId, revision: Revision) -> HistoryKey {
    Table::Fills.build_key(slot, member_id.0, revision.0)
}

pub fn build_receipt_key(revision: Revision, slot: Slot) -> HistoryKey {
    HistoryKey::new(RECEIPT_KEY_SPACE, 0, revision.0, slot.0.into())
}

pub fn build_receipt_range(revisions: RangeInclusive<Revision>) -> RangeInclusive<HistoryKey> {
    build_receipt_key(*revisions.start(), Slot(0))..=build_receipt_key(*revisions.end(), Slot(u16::MAX))
}

pub fn parse_receipt_key(key: HistoryKey) -> (Revision, Slot) {
    (Revision(key.high), Slot(key.low as u16))
}

/// Returns `None` if the offer closed before `horizon`, so that no answer depends on when a replica compacts.
pub fn decode_closed_offer(value: &[u8], horizon: UnixMillis) -> Option<StoredOffer> {
    let (stamp, offer): (EntryStamp, StoredOffer) = decode_value(value);
    (stamp.log_time >= horizon).then_some(offer)
}

pub fn read_closed_offer(
    view: &HistoryView,
    offer_id: OfferId,
    horizon: UnixMillis,
) -> folkring_storage::Result<Option<StoredOffer>> {
    Ok(view
        .read_value(build_closed_offer_key(offer_id))?
        .and_then(|value| decode_closed_offer(&value, horizon)))
}

pub fn decode_fill(value: &[u8]) -> MemberFill {
    let (stamp, fill, proposal_id): (EntryStamp, Fill, Option<RequestId>) = decode_value(value);
    MemberFill { fill, revision: stamp.revision, proposal_id, committed_at: stamp.log_time }
}

/// Decodes the start of a value of [`Table::Results`].
fn take_logged_transaction<'a>(value: &mut &'a [u8]) -> (UnixMillis, Transaction<'a>) {
    (take_value(value), take_transaction(value))
}

pub fn is_loop_result(mut value: &[u8]) -> bool {
    matches!(take_logged_transaction(&mut value).1.detail, Detail::Loop { .. })
}

/// The offer of `value`, if that is the result of a cancel and the offer may have closed before `horizon`.
pub fn find_cancelled_offer(mut value: &[u8], horizon: UnixMillis) -> Option<OfferId> {
    let (log_time, transaction) = take_logged_transaction(&mut value);
    let Detail::Cancel { offer_id } = transaction.detail else { return None };
    (log_time < horizon || transaction.changes.is_empty()).then_some(offer_id)
}

pub fn decode_receipt(mut value: &[u8]) -> Receipt {
    let (log_time, transaction) = take_logged_transaction(&mut value);
    transaction.build_receipt(log_time).expect("the receipt index holds only loops")
}

/// A cancel's result is the final offer, which is stored once, under its own key. If `find_closed_offer`
/// does not provide it, this returns `None`.
pub fn decode_result(
    mut value: &[u8],
    find_closed_offer: impl FnOnce(OfferId) -> Option<StoredOffer>,
) -> Option<StoredResult> {
    let (log_time, transaction) = take_logged_transaction(&mut value);
    let revision = transaction.revision;
    let result = match &transaction.detail {
        Detail::Terms(terms) => Ok(Effect::Offer(terms.build_offer(revision, &transaction.changes[0]))),
        Detail::OwnerFill => Ok(Effect::Offer(decode_value::<StoredOffer>(value).into_offer())),
        Detail::Cancel { offer_id } => Ok(Effect::Offer(find_closed_offer(*offer_id)?.into_offer())),
        Detail::CloseOffers => Ok(Effect::CancelledAll),
        Detail::Loop { .. } => Ok(Effect::Receipt(transaction.build_receipt(log_time)?)),
        Detail::Rejection(rejection) => Err((**rejection).clone()),
    };
    let body_hash = transaction.compute_body_hash().expect("a stored result has a request");
    Some(StoredResult { body_hash, revision, result })
}

/// Decides which entries a compaction keeps.
#[derive(Debug, Default)]
pub struct RetentionPolicy {
    pub slots: SlotSet,
    pub id_horizon: UnixMillis,
    pub fill_horizon: UnixMillis,
    /// `None` keeps every closed offer.
    pub deletable_offers: Option<Arc<DeletableOffers>>,
    /// An output: the newest receipt that was dropped for its age.
    pub receipt_horizon: Revision,
    /// An output: the ids that were dropped for their age.
    pub deleted_ids: DeletedIdTimes,
}

impl RetentionPolicy {
    pub fn should_retain(&mut self, entry: HistoryEntry<'_>) -> bool {
        let is_recent = || {
            self.fill_horizon == 0 || decode_value::<EntryStamp>(entry.value).log_time >= self.fill_horizon
        };
        if entry.key.table == RECEIPT_KEY_SPACE {
            let ((revision, slot), is_recent) = (parse_receipt_key(entry.key), is_recent());
            if !is_recent {
                self.receipt_horizon = self.receipt_horizon.max(revision);
            }
            return is_recent && self.slots.contains(slot);
        }
        let (slot, table) = parse_key(entry.key);
        self.slots.contains(slot)
            && match table {
                // A copy of the slot derives its receipt index from the results of loops.
                Table::Results => {
                    let deleted_time = find_expired_id_time(entry.indexing, self.id_horizon)
                        .filter(|_| !(is_recent() && is_loop_result(entry.value)));
                    deleted_time.inspect(|&id_time| self.deleted_ids.insert(id_time)).is_none()
                }
                Table::ClosedOffers => self.deletable_offers.as_ref().is_none_or(|offers| {
                    let offer_id = OfferId::new(Revision(entry.key.high), slot);
                    !offers.contains(offer_id, decode_value::<EntryStamp>(entry.value).log_time)
                }),
                Table::Fills => is_recent(),
            }
    }
}
