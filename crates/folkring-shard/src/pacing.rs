//! Spreads a background task over time.
//!
//! A flush or checkpoint at full speed takes the disk, and on a small machine the core, from the log. Its steps
//! therefore follow the replica's write rate, with a slow minimum rate so that the task ends without load too.
//! An urgent merge or checkpoint takes further steps from the [background budget](folkring_role::background).

use std::time::Duration;

use folkring_role::Context;
use folkring_shard_state::state::ShardState;
use folkring_wire::Instant;

const MIN_STEPS_PER_TICK: u32 = 4;
/// Items that a task processes for 100 history entries that the replica inserts meanwhile. A task that can wait
/// needs only to keep up, and is slower so that the replicas on one disk cause no peak together.
const FLUSH_PERCENT: usize = 200;
const DEFERRABLE_PERCENT: usize = 125;
/// Bounds a step after a long pause, in multiples of `shard_step_count`.
pub const MAX_STEP_MULTIPLE: usize = 64;
const CPU_TIME_PER_ITEM: Duration = Duration::from_nanos(300);

#[derive(Debug)]
pub struct StepPacer {
    last_step_at: Option<Instant>,
    is_deferrable: bool,
    is_deferred: bool,
    /// Scales the number of items for each insert.
    pub rate_multiple: usize,
    /// The history's insert count at the previous step.
    insert_count: u64,
}

impl StepPacer {
    pub fn new(state: &ShardState, is_deferrable: bool) -> Self {
        Self {
            last_step_at: None,
            is_deferrable,
            is_deferred: false,
            rate_multiple: 1,
            insert_count: state.history.insert_count(),
        }
    }

    /// Disregards the inserts since the previous step. Repeated calls hold the task at the minimum rate.
    pub fn defer_step(&mut self, state: &ShardState) {
        self.is_deferred = true;
        self.insert_count = state.history.insert_count();
    }

    /// Returns the number of items to process now, or requests a poll for the next step.
    pub fn try_begin_step(
        &mut self,
        context: &mut Context,
        state: &ShardState,
        is_urgent: bool,
    ) -> Option<usize> {
        let step_count = context.settings.shard_step_count.max(1);
        let percent = if self.is_deferrable { DEFERRABLE_PERCENT } else { FLUSH_PERCENT };
        let due_count =
            (state.history.insert_count() - self.insert_count) as usize * self.rate_multiple * percent / 100;
        let is_slowed = self.is_deferrable && (self.is_deferred || due_count > 0);
        let interval = context.settings.shard_tick() / if is_slowed { 1 } else { MIN_STEPS_PER_TICK };
        let is_budgeted = is_urgent && self.is_deferrable;
        let is_immediate = is_urgent && (!is_budgeted || context.is_background_step_due());
        if is_immediate && is_budgeted {
            context.charge_background_step(CPU_TIME_PER_ITEM * step_count as u32);
        }
        if !is_immediate
            && due_count < step_count
            && self.last_step_at.is_some_and(|time| !context.is_due(time + interval))
        {
            return None;
        }
        (self.last_step_at, self.is_deferred) = (Some(context.now), false);
        self.insert_count = state.history.insert_count();
        Some(due_count.clamp(step_count, MAX_STEP_MULTIPLE * step_count))
    }
}

/// Adds this node's own share of `max_increase` to `threshold`. Replicas receive the same log, and shards
/// similar amounts, so equal thresholds would start their background tasks together.
pub fn stagger_threshold(context: &Context, threshold: u64, max_increase: u64) -> u64 {
    threshold + max_increase / 64 * (xxhash_rust::xxh3::xxh3_64(&context.node_id.0.to_le_bytes()) % 64)
}
