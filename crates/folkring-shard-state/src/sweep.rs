//! Finds the closed offers that the fill horizon allows a compaction to delete.
//!
//! The stored result of a cancel refers to the closed offer, and can be in any later run. A sweep therefore
//! first scans the whole history for such references, and then lets compactions delete the other old offers.
//! No reference to those can commit after the scan, because the certifier accepts no cancel of an offer that closed
//! before the logged fill horizon.

use std::sync::Arc;

use folkring_book::UnixMillis;
use folkring_history::decoding::find_cancelled_offer;
use folkring_history::deleted_ids::DeletedIdTimes;
use folkring_history::retention::{DeletableOffers, find_expired_id_time};
use folkring_storage::{HistoryView, MergeCursor, Result, RunFamily};

use crate::state::ShardState;

const SWEEPS_PER_RETENTION_PERIOD: u64 = 8;

#[derive(Debug)]
pub struct ReferenceScan {
    /// The order of the entries does not matter, so each of these has only the memtables or one run.
    unread_parts: Vec<HistoryView>,
    cursor: Option<Box<MergeCursor>>,
    id_horizon: UnixMillis,
    offers: DeletableOffers,
    /// The expired cancels, whose results become unreadable when their offers are deleted.
    pub deleted_ids: DeletedIdTimes,
}

impl ReferenceScan {
    /// Reads up to `entry_count` entries from the disk, and returns whether the scan is complete.
    pub fn run_step(&mut self, entry_count: usize) -> Result<bool> {
        for _ in 0..entry_count {
            let Some(entry) = self.cursor.as_mut().map_or(Ok(None), |cursor| cursor.read_entry())? else {
                let Some(part) = self.unread_parts.pop() else {
                    self.offers.referenced_offer_ids.sort_unstable();
                    return Ok(true);
                };
                self.cursor = Some(Box::new(part.create_cursor(RunFamily::Data.get_keys())));
                continue;
            };
            if let Some(offer_id) = find_cancelled_offer(entry, self.offers.horizon) {
                match find_expired_id_time(&entry, self.id_horizon) {
                    Some(id_time) => self.deleted_ids.insert(id_time),
                    None => self.offers.referenced_offer_ids.push(offer_id),
                }
            }
        }
        Ok(false)
    }
}

#[derive(Debug, Default)]
pub struct Sweep {
    pub is_scanning: bool,
    /// The horizon of the last complete scan.
    last_horizon: UnixMillis,
    /// Set from the end of a scan until no compaction is due.
    pub deletable_offers: Option<Arc<DeletableOffers>>,
}

impl Sweep {
    /// Returns a scan if one is due. Pass it to [`Self::finish_scan`] when it is complete or has failed.
    pub fn begin_scan(&mut self, state: &ShardState) -> Option<Box<ReferenceScan>> {
        let (log_time, id_horizon) = (state.metadata.log_time, state.metadata.horizons.id_time);
        let horizon = state.metadata.horizons.fill_time.min(id_horizon);
        let is_due = !self.is_scanning
            && self.deletable_offers.is_none()
            && horizon > self.last_horizon + log_time.saturating_sub(horizon) / SWEEPS_PER_RETENTION_PERIOD
            && state.history.has_expired_run(horizon);
        self.is_scanning |= is_due;
        is_due.then(|| {
            let slots = state.slots().held.clone();
            let offers = DeletableOffers { horizon, slots, referenced_offer_ids: Vec::new() };
            let view = state.history.create_view();
            let runs = view.list_data_runs().map(|run| HistoryView::from_runs([run.clone()]));
            Box::new(ReferenceScan {
                unread_parts: runs.chain([view.replace_runs([])]).collect(),
                cursor: None,
                id_horizon,
                offers,
                deleted_ids: DeletedIdTimes::default(),
            })
        })
    }

    pub fn finish_scan(&mut self, scan: ReferenceScan, is_complete: bool) {
        self.is_scanning = false;
        if is_complete {
            self.last_horizon = scan.offers.horizon;
            self.deletable_offers = Some(Arc::new(scan.offers));
        }
    }
}
