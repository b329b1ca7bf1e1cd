//! Decides which entries a compaction keeps.

use std::sync::Arc;

use folkring_book::{OfferId, Revision, UnixMillis};
use folkring_storage::HistoryEntry;
use folkring_wire::map::{SlotSet, TimeFloors};

use crate::decoding::is_loop_result;
use crate::deleted_ids::DeletedIdTimes;
use crate::keys::{Table, parse_closed_offer_key, parse_key};

/// The time of an entry's request id, if it is before `id_horizon`.
pub fn find_expired_id_time(entry: &HistoryEntry<'_>, id_horizon: UnixMillis) -> Option<UnixMillis> {
    entry.key_time_s.map(|time_s| time_s.saturating_mul(1000)).filter(|&id_time| id_time < id_horizon)
}

#[derive(Debug, Default)]
pub struct RetentionPolicy {
    pub slots: SlotSet,
    pub id_horizon: UnixMillis,
    pub fill_horizon: UnixMillis,
    pub time_floors: TimeFloors,
    /// `None` keeps every closed offer.
    pub deletable_offers: Option<Arc<DeletableOffers>>,
    /// An output: the newest receipt or owner's fill that was dropped for its age.
    pub receipt_horizon: Revision,
    /// An output: the ids that were dropped for their age.
    pub deleted_ids: DeletedIdTimes,
}

impl RetentionPolicy {
    fn should_retain_id(&mut self, entry: &HistoryEntry<'_>) -> bool {
        find_expired_id_time(entry, self.id_horizon)
            .inspect(|&id_time| self.deleted_ids.insert(id_time))
            .is_none()
    }

    #[inline]
    pub fn should_retain(&mut self, entry: &HistoryEntry<'_>) -> bool {
        let time = self.time_floors.compute_retention_time(Revision(entry.revision), entry.time_ms);
        let ((slot, table), is_recent) = (parse_key(entry.key), time >= self.fill_horizon);
        if !is_recent && matches!(table, Table::Receipts | Table::OwnerFills) {
            self.receipt_horizon = self.receipt_horizon.max(Revision(entry.revision));
        }
        self.slots.contains(slot)
            && match table {
                Table::Results => is_recent && is_loop_result(entry) || self.should_retain_id(entry),
                Table::IdIndex => is_loop_result(entry) || self.should_retain_id(entry),
                // The result of its loop refers to it.
                Table::Receipts => is_recent || self.should_retain_id(entry),
                // A sweep finds the cancels that refer to an offer by their own time.
                Table::ClosedOffers => (self.deletable_offers.as_ref()).is_none_or(|offers| {
                    !offers.contains(parse_closed_offer_key(entry.key), time.max(entry.time_ms))
                }),
                Table::Fills | Table::OwnerFills => is_recent,
            }
    }
}

#[derive(Debug)]
pub struct DeletableOffers {
    pub horizon: UnixMillis,
    /// The slots whose results were complete when the scan began.
    pub slots: SlotSet,
    /// Sorted once the scan is complete.
    pub referenced_offer_ids: Vec<OfferId>,
}

impl DeletableOffers {
    pub fn contains(&self, offer_id: OfferId, closed_at: UnixMillis) -> bool {
        closed_at < self.horizon
            && self.slots.contains(offer_id.slot())
            && self.referenced_offer_ids.binary_search(&offer_id).is_err()
    }
}
