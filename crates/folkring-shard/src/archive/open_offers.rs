//! Lists, for one upload, the offers that were posted in its revisions and had not closed at their end.
//!
//! A closed offer is stored at the revision at which it closed, which its id does not tell. Without these lists, only a
//! search of every later segment would show that an id never was an offer.

use std::ops::RangeInclusive;

use folkring_book::{OfferId, Revision};
use folkring_history::keys::{Table, build_closed_offer_key, parse_closed_offer_key, parse_key};
use folkring_shard_state::state::ShardState;
use folkring_storage::{HistoryEntry, Result, RunWriter};
use folkring_wire::map::SlotSet;

/// Such an offer is either open when its slot is scanned, or in the history up to the end of that scan.
#[derive(Debug)]
pub struct OpenOfferList {
    pub revisions: RangeInclusive<Revision>,
    /// The first id that each unfinished slot still has to scan.
    next_ids: Vec<OfferId>,
    offer_ids: Vec<OfferId>,
}

impl OpenOfferList {
    pub fn new(slots: &SlotSet, revisions: RangeInclusive<Revision>) -> Self {
        let next_ids = slots.iter().map(|slot| OfferId::new(*revisions.start(), slot)).collect();
        // A run cannot be empty, and no offer has this id.
        Self { revisions, next_ids, offer_ids: vec![OfferId(0)] }
    }

    pub fn is_scanning(&self) -> bool {
        !self.next_ids.is_empty()
    }

    /// Visits up to `offer_count` offers. `state` must hold the slots.
    pub fn scan_offers(&mut self, state: &ShardState, mut offer_count: usize) {
        while let Some(first_id) = self.next_ids.pop() {
            let records = state.offers.scan_offers(first_id, None, state.revision());
            for record in
                records.take_while(|record| self.revisions.contains(&record.offer_id().post_revision()))
            {
                if offer_count == 0 {
                    return self.next_ids.push(record.offer_id());
                }
                offer_count -= 1;
                self.offer_ids.extend(record.is_open().then_some(record.offer_id()));
            }
        }
    }

    /// Call it with each entry after `revisions`.
    pub fn add_later_entry(&mut self, entry: &HistoryEntry<'_>) {
        if parse_key(entry.key).1 == Table::ClosedOffers {
            let offer_id = parse_closed_offer_key(entry.key);
            self.offer_ids.extend(self.revisions.contains(&offer_id.post_revision()).then_some(offer_id));
        }
    }

    /// Writes an entry without fields for each offer, under its key as a closed offer.
    pub fn write_entries(mut self, writer: &mut RunWriter) -> Result<()> {
        self.offer_ids.sort_unstable_by_key(|&offer_id| build_closed_offer_key(offer_id));
        self.offer_ids.dedup();
        for key in self.offer_ids.into_iter().map(build_closed_offer_key) {
            writer.write_entry(&HistoryEntry {
                key,
                revision: self.revisions.end().0,
                ..Default::default()
            })?;
        }
        Ok(())
    }
}
