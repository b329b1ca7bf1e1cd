//! Keeps a jump of the log time from doing lasting harm.
//!
//! The log time jumps when a majority of sequencers start with clocks that are ahead. The id and fill horizons delete
//! data, so they advance only by the leader's running time until the new time has been steady for a long period. When
//! the clocks are corrected, the id horizon is lowered at once, and the log time is rewound after [`REWIND_DELAY`],
//! or as soon as a new offer would otherwise expire early.

use std::time::Duration;

use folkring_book::UnixMillis;
use folkring_consensus::{CLOCK_TOLERANCE_MS, Consensus};
use folkring_role::Context;
use folkring_wire::batch::Control;
use folkring_wire::map::TimeRewind;
use folkring_wire::sequencer::entry::{AppliedState, EntryHeader};
use folkring_wire::{ClusterMap, Instant};

use super::Leader;

/// A horizon advances in steps of this fraction of its retention.
const HORIZON_STEP_COUNT: u64 = 64;
/// A horizon follows a log time that has been steady for its retention, or for this long if that is shorter.
const MAX_STEADY_DURATION: Duration = Duration::from_secs(24 * 60 * 60);
/// While the clocks are behind the log time for less than this, the log time only stands still.
const REWIND_DELAY: Duration = Duration::from_secs(60);

pub(super) struct Horizon {
    /// The last proposed value.
    pub time: UnixMillis,
    /// While the log time is not steady, the horizon exceeds this value by at most the time since this instant.
    initial: (UnixMillis, Instant),
}

impl Horizon {
    fn new(context: &Context, time: UnixMillis) -> Self {
        Self { time, initial: (time, context.now) }
    }

    /// Returns the new value, if a step is due.
    fn advance_time(
        &mut self,
        context: &Context,
        consensus: &Consensus,
        retention_ms: u64,
    ) -> Option<UnixMillis> {
        let steady_duration = Duration::from_millis(retention_ms).min(MAX_STEADY_DURATION);
        let majority_time = consensus.compute_majority_time(context);
        let running_limit = self.initial.0 + context.now.duration_since(self.initial.1).as_millis() as u64;
        // The time during which the clocks are behind does not count, or their correction would apply all of it at once.
        let clock_limit = majority_time.saturating_sub(retention_ms).max(self.time);
        if self.initial.0 > 0 && running_limit > clock_limit {
            self.initial = (clock_limit, context.now);
        }
        let limit = match consensus.get_steady_log_time(context, steady_duration) {
            Some(log_time) => log_time.saturating_sub(retention_ms),
            None if self.initial.0 == 0 => UnixMillis::MAX,
            None => running_limit,
        };
        let current_time = consensus.applied().log_time.min(majority_time);
        let next_time = round_down_to_second(current_time.saturating_sub(retention_ms).min(limit));
        if next_time <= self.time + retention_ms / HORIZON_STEP_COUNT {
            return None;
        }
        self.time = next_time;
        if self.initial.0 == 0 {
            self.initial = (next_time, context.now);
        }
        Some(next_time)
    }
}

fn round_down_to_second(time: UnixMillis) -> UnixMillis {
    time / 1_000 * 1_000
}

pub(super) struct Horizons {
    pub id: Horizon,
    pub fill: Horizon,
}

impl Horizons {
    pub fn new(context: &Context, state: &AppliedState) -> Self {
        Self { id: Horizon::new(context, state.id_horizon), fill: Horizon::new(context, state.fill_horizon) }
    }

    /// Changes at most one horizon. The caller must propose the returned control.
    pub fn take_due_control(&mut self, context: &mut Context, consensus: &Consensus) -> Option<Control> {
        let (id_retention_ms, fill_retention_ms) =
            (context.settings.id_retention_ms, context.settings.fill_retention_ms);
        let clock_time = consensus.compute_time_upper_bound(context);
        // This is safe even if the clocks are wrong, because a replica knows which ids it has deleted.
        if self.id.time > clock_time.saturating_sub(id_retention_ms / 2) {
            context.count_event("sequencer_id_horizon_decreases");
            self.id.time = round_down_to_second(clock_time.saturating_sub(id_retention_ms));
            return Some(Control::IdHorizon(self.id.time));
        }
        if let Some(horizon) = self.id.advance_time(context, consensus, id_retention_ms) {
            return Some(Control::IdHorizon(horizon));
        }
        if fill_retention_ms == 0 {
            return None;
        }
        self.fill.advance_time(context, consensus, fill_retention_ms).map(Control::FillHorizon)
    }
}

impl Leader {
    /// Sets the log time back to the clocks if that is due. The caller must propose the returned map at once.
    pub(super) fn rewind_log_time(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
    ) -> Option<ClusterMap> {
        let clock_time = consensus.compute_time_upper_bound(context);
        if clock_time >= self.log_time.saturating_sub(CLOCK_TOLERANCE_MS) {
            self.reset_rewind_state();
            return None;
        }
        self.certifier.disputed_times = clock_time + 1..self.log_time + 1;
        let rewind_at = *self.clocks_behind_since.get_or_insert(context.now) + REWIND_DELAY;
        if context.now < rewind_at && !self.certifier.is_rewind_required.get() {
            return None;
        }
        // The transactions that are already certified keep their time.
        if consensus.can_propose() {
            self.propose_entry(context, consensus, EntryHeader::default());
        }
        if !consensus.can_propose() {
            return None;
        }
        tracing::warn!(log_time = self.log_time, clock_time, "setting the log time back to the clocks");
        context.count_event("sequencer_log_time_rewinds");
        let mut map = ClusterMap::clone(&consensus.applied().map);
        let rewind = TimeRewind { revision: self.certifier.revision(), log_time: self.log_time };
        map.extension.time_rewinds.add_rewind(rewind);
        self.certifier.time_rewinds = map.extension.time_rewinds.clone();
        // Otherwise the fill horizon has not yet counted any of the time that is taken back.
        if self.horizons.fill.time > clock_time.saturating_sub(context.settings.fill_retention_ms) {
            map.extension.time_floors.add_floor(rewind.revision, rewind.log_time);
            self.certifier.time_floors = map.extension.time_floors.clone();
        }
        (self.log_time, self.log_time_read_at) = (clock_time, context.boot_clock);
        (self.certifier.stable_time, self.pending_stable_time) = (None, None);
        self.reset_rewind_state();
        Some(map)
    }

    /// Makes the shards sync the log time if the rejection of a write to a due offer waits for that.
    pub(super) fn advance_stable_time(&mut self, context: &mut Context, consensus: &mut Consensus) {
        match self.pending_stable_time {
            Some((index, time)) if self.durability.is_index_durable(index) => {
                (self.certifier.stable_time, self.pending_stable_time) = (Some(time), None);
                self.certifier.is_stable_time_required.set(false);
            }
            None if self.certifier.is_stable_time_required.get() && consensus.can_propose() => {
                // A replica reports an entry without transactions or a control as durable, but does not store it.
                let control = Some(Control::IdHorizon(self.horizons.id.time));
                let index =
                    self.propose_entry(context, consensus, EntryHeader { control, ..Default::default() });
                self.pending_stable_time = Some((index, self.log_time));
            }
            _ => {}
        }
    }

    fn reset_rewind_state(&mut self) {
        (self.clocks_behind_since, self.certifier.disputed_times) = (None, 0..0);
        self.certifier.is_rewind_required.set(false);
    }
}
