//! Measures the solvers from the feed alone: which planted loops they clear, and how soon after its last post a loop clears.

use std::collections::BTreeMap;

use folkring_book::limits::{MAX_LEG_COUNT, MIN_LEG_COUNT};
use folkring_book::{MemberId, Offer, OfferChange, OfferId, UnixMillis};
use folkring_solver::{LegLimits, compute_quantities};
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::traders::{FIRST_PLANTED_MEMBER, count_planted_legs, has_new_goods};
use crate::latencies::Latencies;

/// A planted loop counts as missed if it can still clear this long after its last post.
pub const RECALL_TIMEOUT_MS: u64 = 10_000;

#[derive(Default)]
struct PlantedLoop {
    /// The posted legs by member, which is the reverse of the leg order.
    legs: BTreeMap<MemberId, LegLimits>,
    last_post_ms: UnixMillis,
    /// When it cleared or ceased to exist, and whether it cleared.
    end: Option<(UnixMillis, bool)>,
}

impl PlantedLoop {
    /// Records the end of a completely posted loop that has no valid quantities left.
    fn check_existence(&mut self, loop_index: u64, time_ms: UnixMillis) {
        let legs = Vec::from_iter(self.legs.values().rev().copied());
        if legs.len() == count_planted_legs(loop_index) && compute_quantities(&legs).is_none() {
            self.end.get_or_insert((time_ms, false));
        }
    }
}

#[derive(Debug, Default, Serialize)]
pub struct Recall {
    pub planted_count: u64,
    pub cleared_count: u64,
    /// Other loops took so much of their offers in time that no valid quantities remain.
    pub displaced_count: u64,
    pub missed_count: u64,
    /// The cleared share of the loops that were not displaced.
    pub recall: Option<f64>,
    pub delay_ms: Delays,
}

/// From the last post or edit among a loop's offers to the commit of the loop.
#[derive(Debug, Default, Serialize)]
pub struct Delays {
    pub p50: Option<f64>,
    pub p90: Option<f64>,
    pub p99: Option<f64>,
}

impl From<&Latencies> for Delays {
    fn from(latencies: &Latencies) -> Self {
        let [p50, p90, p99] = [0.5, 0.9, 0.99].map(|quantile| latencies.get_quantile_ms(quantile));
        Self { p50, p90, p99 }
    }
}

#[derive(Debug, Serialize)]
pub struct Observation {
    /// The posts, edits and cancels, and all loops, since the start of the measurement.
    pub change_count: u64,
    pub loop_count: u64,
    pub delay_ms: Delays,
    /// Planted among goods that have other offers too, and among goods that have none.
    pub rare_goods: Recall,
    pub new_goods: Recall,
}

#[derive(Default)]
pub struct Observer {
    pub is_measuring: bool,
    change_count: u64,
    post_times_ms: FxHashMap<OfferId, UnixMillis>,
    /// The loop, the member and the quantity of each planted offer.
    planted_offers: FxHashMap<OfferId, (u64, MemberId, u64)>,
    planted_loops: FxHashMap<u64, PlantedLoop>,
    delays: Latencies,
}

impl Observer {
    /// `changes` are whole transactions.
    pub fn record_changes(&mut self, changes: &[OfferChange], time_ms: UnixMillis) {
        let get_version = |change: &OfferChange| {
            let (OfferChange::Whole(Offer { version, .. }) | OfferChange::Progress { version, .. }) = change;
            *version
        };
        for transaction in changes.chunk_by(|left, right| get_version(left) == get_version(right)) {
            if transaction.len() >= MIN_LEG_COUNT {
                self.record_loop(transaction, time_ms);
                continue;
            }
            self.change_count += u64::from(self.is_measuring);
            match &transaction[0] {
                OfferChange::Whole(offer) => self.record_post(offer, time_ms),
                change => drop(self.post_times_ms.remove(&change.offer_id())),
            }
        }
    }

    fn record_post(&mut self, offer: &Offer, time_ms: UnixMillis) {
        self.post_times_ms.insert(offer.offer_id, time_ms);
        if let Some(leg_number) = offer.member_id.0.checked_sub(FIRST_PLANTED_MEMBER) {
            let loop_index = leg_number / MAX_LEG_COUNT as u64;
            self.planted_offers.insert(offer.offer_id, (loop_index, offer.member_id, offer.quantity));
            let planted = self.planted_loops.entry(loop_index).or_default();
            let leg = LegLimits {
                remaining_quantity: offer.quantity,
                lot_size: 0,
                minimum_fill: 0,
                want: offer.wants[0],
            };
            planted.legs.insert(offer.member_id, leg);
            planted.last_post_ms = time_ms;
            planted.check_existence(loop_index, time_ms);
        }
    }

    fn record_loop(&mut self, fills: &[OfferChange], time_ms: UnixMillis) {
        let post_times_ms = fills.iter().filter_map(|fill| self.post_times_ms.get(&fill.offer_id()));
        if let Some(post_ms) = post_times_ms.max().filter(|_| self.is_measuring) {
            self.delays.record_latency(Some(time_ms.saturating_sub(*post_ms) * 1000));
        }
        let get_loop_index =
            |fill: &OfferChange| self.planted_offers.get(&fill.offer_id()).map(|offer| offer.0);
        for fill in fills {
            let &OfferChange::Progress { offer_id, filled_quantity, .. } = fill else { continue };
            let Some(&(loop_index, member_id, quantity)) = self.planted_offers.get(&offer_id) else {
                continue;
            };
            let leg_count = fills.iter().filter(|fill| get_loop_index(fill) == Some(loop_index)).count();
            let planted = self.planted_loops.entry(loop_index).or_default();
            if leg_count == count_planted_legs(loop_index) {
                planted.end.get_or_insert((time_ms, true));
            }
            planted
                .legs
                .entry(member_id)
                .and_modify(|leg| leg.remaining_quantity = quantity - filled_quantity);
            planted.check_existence(loop_index, time_ms);
        }
    }

    fn compute_recall(&self, selects_new_goods: bool) -> Recall {
        let (mut recall, mut delays) = (Recall::default(), Latencies::default());
        for (&loop_index, planted) in &self.planted_loops {
            if has_new_goods(loop_index) != selects_new_goods
                || planted.legs.len() < count_planted_legs(loop_index)
            {
                continue;
            }
            recall.planted_count += 1;
            match planted.end.filter(|&(end_ms, _)| end_ms <= planted.last_post_ms + RECALL_TIMEOUT_MS) {
                Some((end_ms, true)) => {
                    recall.cleared_count += 1;
                    delays.record_latency(Some(end_ms.saturating_sub(planted.last_post_ms) * 1000));
                }
                Some((_, false)) => recall.displaced_count += 1,
                None => recall.missed_count += 1,
            }
        }
        let clearable_count = recall.cleared_count + recall.missed_count;
        recall.recall = (clearable_count > 0).then(|| recall.cleared_count as f64 / clearable_count as f64);
        Recall { delay_ms: (&delays).into(), ..recall }
    }

    pub fn summarize(&self) -> Observation {
        Observation {
            change_count: self.change_count,
            loop_count: self.delays.count_samples(),
            delay_ms: (&self.delays).into(),
            rare_goods: self.compute_recall(false),
            new_goods: self.compute_recall(true),
        }
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::{Good, OfferStatus, Revision, Want};

    use super::*;

    #[test]
    fn tells_cleared_displaced_late_and_ignored_loops_apart() {
        let mut observer = Observer { is_measuring: true, ..Observer::default() };
        // These loops have three legs and rare goods. An offer's id is its leg number.
        let first_ids = [0, 12, 24, 36].map(|loop_index| loop_index * MAX_LEG_COUNT as u64);
        for offer_id in first_ids.iter().flat_map(|&first_id| first_id..first_id + 3) {
            let member_id = MemberId(FIRST_PLANTED_MEMBER + offer_id);
            let wants = [Want { good: Good(0), limit_give: 1, limit_receive: 1 }].into();
            let offer =
                Offer { offer_id: OfferId(offer_id), member_id, quantity: 100, wants, ..Offer::default() };
            observer.record_changes(&[OfferChange::Whole(offer)], 1000);
        }
        let mut record_loop = |offer_ids: [u64; 3], filled_quantity, time_ms| {
            let (version, status) = (Revision(1), OfferStatus::Open);
            let fills = offer_ids.map(|id| OfferChange::Progress {
                offer_id: OfferId(id),
                version,
                filled_quantity,
                status,
            });
            observer.record_changes(&fills, time_ms);
        };
        record_loop([0, 1, 2], 90, 1100);
        record_loop([first_ids[1], 1000, 1001], 100, 1100);
        record_loop([first_ids[3], 1000, 1001], 50, 1100);
        record_loop([0, 1, 2].map(|leg_index| first_ids[2] + leg_index), 100, 11_001);
        let Observation { rare_goods: recall, loop_count, change_count, .. } = observer.summarize();
        assert_eq!([recall.cleared_count, recall.displaced_count, recall.missed_count], [1, 1, 2]);
        assert_eq!((recall.recall, recall.delay_ms.p50.map(f64::round)), (Some(1.0 / 3.0), Some(100.0)));
        assert_eq!((loop_count, change_count), (4, 12));
    }
}
