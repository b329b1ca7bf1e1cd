//! The comparison of one spare with the slowest active gateway, from a few percent of the batches.

use std::cmp::Ordering;

use super::candidate::{Candidate, Threshold};

/// Two trial batches are at least this many batches and this much time apart.
const INTERVAL_BATCH_COUNT: u32 = 32;
const INTERVAL_US: u64 = 50_000;
/// A smaller difference is noise, or due to the load that the client itself puts on its active gateway.
const FULL_TRIAL: Threshold = Threshold { sample_count: 20, factor: 1.25, margin_us: 1_000.0 };
/// A large difference ends a trial early.
const SHORT_TRIAL: Threshold = Threshold { sample_count: 3, factor: 1.5, margin_us: 30_000.0 };

#[derive(Clone, Copy, Debug)]
pub(super) struct TrialResult {
    /// The spare's latency relative to the slowest active gateway.
    pub ordering: Ordering,
    /// The end of the first consecutive trial with this `ordering`.
    pub since_us: u64,
    pub active_latency_us: f64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Trial {
    batch_count: u32,
    other_batch_count: u32,
    last_batch_us: u64,
    pub previous_result: Option<TrialResult>,
}

impl Trial {
    /// Call it for every batch. Returns whether the batch goes to the spare.
    pub fn poll_batch(&mut self, now_us: u64, can_use_spare: bool) -> bool {
        self.other_batch_count = self.other_batch_count.saturating_add(1);
        let is_due = can_use_spare
            && self.other_batch_count >= INTERVAL_BATCH_COUNT
            && now_us >= self.last_batch_us + INTERVAL_US;
        if is_due {
            (self.other_batch_count, self.last_batch_us) = (0, now_us);
            self.batch_count += 1;
        }
        is_due
    }

    pub fn restart(&mut self, previous_result: Option<TrialResult>) {
        (self.batch_count, self.previous_result) = (0, previous_result);
    }

    /// Once the trial has a result, returns the latency of `spare` relative to that of `active`.
    pub fn compare_latencies(&self, spare: &Candidate, active: &Candidate) -> Option<Ordering> {
        let sample_count = self.batch_count.min(spare.sample_count);
        let threshold =
            [FULL_TRIAL, SHORT_TRIAL].into_iter().find(|trial| sample_count >= trial.sample_count)?;
        // A spare that was overloaded a moment ago can show a few quick commits, but has no capacity to offer.
        if active.is_slower_than(spare.get_latency_us().max(spare.get_overload_latency_us()), &threshold) {
            Some(Ordering::Less)
        } else if active.sample_count >= threshold.sample_count
            && spare.is_slower_than(active.get_latency_us(), &threshold)
        {
            Some(Ordering::Greater)
        } else {
            (sample_count >= FULL_TRIAL.sample_count).then_some(Ordering::Equal)
        }
    }
}
