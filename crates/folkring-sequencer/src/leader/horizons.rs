//! Keeps a jump of the log time from deleting data.
//!
//! The id and fill horizons advance only by the leader's running time until the new time has been steady for a long period,
//! even if the jump is confirmed. When the clocks are corrected, the id horizon is lowered at once.

use std::time::Duration;

use folkring_book::UnixMillis;
use folkring_consensus::Consensus;
use folkring_role::Context;
use folkring_wire::Instant;
use folkring_wire::batch::Control;
use folkring_wire::sequencer::entry::AppliedState;

/// A horizon advances in steps of this fraction of its retention.
const HORIZON_STEP_COUNT: u64 = 64;
/// A horizon follows a log time that has been steady for its retention, or for this long if that is shorter.
const MAX_STEADY_DURATION: Duration = Duration::from_secs(24 * 60 * 60);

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
        let majority_time = consensus.compute_time_lower_bound(context);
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
