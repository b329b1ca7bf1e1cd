//! Advances the log time, and records in the map where it does not follow the elapsed time.
//!
//! | The clocks of a majority | The leader |
//! |---|---|
//! | Advance with the elapsed time, or after a start by at most an hour more | Follows them |
//! | Are further ahead | Records a [`TimeJump`], and certifies nothing before that |
//! | Go back during a jump | Shortens or removes the jump at once |
//! | Are behind otherwise | Stops the log time, and sets it back after [`REWIND_DELAY`] or for a new offer's sake |

use std::time::Duration;

use folkring_book::{Revision, UnixMillis};
use folkring_consensus::{CLOCK_TOLERANCE_MS, Consensus};
use folkring_role::Context;
use folkring_wire::map::{ExpiryTimes, JumpKind, TimeJump, TimeRewind};
use folkring_wire::sequencer::entry::EntryHeader;
use folkring_wire::status::{EARLIEST_EXPIRY_GAUGE, NodeHealth};
use folkring_wire::{ClusterMap, Instant};

use super::Leader;

/// While the clocks are behind the log time for less than this, the log time only stands still.
const REWIND_DELAY: Duration = Duration::from_secs(60);
/// Sequencers that have just started take this much time for downtime.
const MAX_ASSUMED_DOWNTIME_MS: u64 = 3_600_000;

/// What the clocks of a majority of the voters show. See the methods of [`Consensus`].
#[derive(Clone, Copy, Debug)]
struct ClockSummary {
    bounded_time: UnixMillis,
    lower_bound: UnixMillis,
    upper_bound: UnixMillis,
    is_elapsed_time_known: bool,
}

impl ClockSummary {
    fn new(context: &Context, consensus: &Consensus) -> Self {
        Self {
            bounded_time: consensus.compute_majority_time(context),
            lower_bound: consensus.compute_time_lower_bound(context),
            upper_bound: consensus.compute_time_upper_bound(context),
            is_elapsed_time_known: consensus.is_elapsed_time_known(),
        }
    }
}

/// A time of the clocks, with the jump that it includes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct ClockState {
    time: UnixMillis,
    jump: Option<TimeJump>,
}

#[derive(Debug, PartialEq, Eq)]
enum ClockEvent {
    /// The clocks have advanced to this time, or stand still at it.
    Advance(UnixMillis),
    /// The clocks are at this time, which is earlier, and no jump explains that.
    Behind(UnixMillis),
    /// The map must change before any further write.
    Change(ClockState),
}

impl ClockState {
    fn get_log_time(&self) -> UnixMillis {
        self.time - self.jump.map_or(0, |jump| jump.log_lag_ms())
    }

    /// `elapsed_ms` have passed since `time`. `peak_time` is that of the last rewind, and `revision` the last one.
    fn classify_clocks(
        &self,
        clocks: ClockSummary,
        elapsed_ms: u64,
        peak_time: UnixMillis,
        revision: Revision,
    ) -> ClockEvent {
        let continued_time = self.time + elapsed_ms;
        let from = continued_time - self.jump.map_or(0, |jump| jump.size_ms());
        let create_jump = |kind, to| {
            ClockEvent::Change(Self { time: to, jump: Some(TimeJump { kind, from, to, revision }) })
        };
        let allowance_ms =
            if clocks.is_elapsed_time_known { CLOCK_TOLERANCE_MS } else { MAX_ASSUMED_DOWNTIME_MS };
        // The elapsed time counts unless a majority is behind it, so a slow clock and a silent voter together do not stop the time.
        let next_time = self.time.max(continued_time.min(clocks.upper_bound)).max(clocks.bounded_time);
        if next_time > continued_time + allowance_ms {
            return create_jump(JumpKind::Start, next_time);
        }
        if clocks.lower_bound > next_time + CLOCK_TOLERANCE_MS {
            let is_return = (self.time..=clocks.lower_bound).contains(&peak_time);
            let new_kind = if is_return { JumpKind::Return } else { JumpKind::Step };
            return create_jump(self.jump.map_or(new_kind, |jump| jump.kind), clocks.lower_bound);
        }
        let time = clocks.upper_bound;
        // A correction that is within the tolerance can still take back most of a small jump.
        let tolerance_ms = self.jump.map_or(u64::MAX, |jump| jump.size_ms() / 2).min(CLOCK_TOLERANCE_MS);
        if time >= self.time.saturating_sub(tolerance_ms) {
            return ClockEvent::Advance(next_time);
        }
        let Some(TimeJump { kind, .. }) = self.jump else {
            // A recovery of a lost log can combine the map after a corrected jump with the log time from within it.
            let was_set_back = (self.time..=self.time + MAX_ASSUMED_DOWNTIME_MS).contains(&peak_time);
            return if was_set_back {
                ClockEvent::Change(Self { time, jump: None })
            } else {
                ClockEvent::Behind(time)
            };
        };
        // What remains of a jump at a start is the downtime. The bounded clocks approach any other small remainder.
        let may_be_downtime = kind == JumpKind::Start || !clocks.is_elapsed_time_known;
        if time > from + if may_be_downtime { MAX_ASSUMED_DOWNTIME_MS } else { CLOCK_TOLERANCE_MS } {
            return create_jump(kind, time);
        }
        let time = if may_be_downtime { time } else { time.min(from) };
        let time = if kind == JumpKind::Step { time.max(self.get_log_time()) } else { time };
        ClockEvent::Change(Self { time, jump: None })
    }
}

pub(super) struct LogClock {
    /// Includes a jump whose map has not committed yet.
    state: ClockState,
    /// [`Context::boot_clock`] when `state` was current.
    read_at: Instant,
    /// Since when the clocks of a majority have been behind `state`.
    behind_since: Option<Instant>,
    /// Whether the last reading was a [`ClockEvent::Change`].
    pub is_change_pending: bool,
}

impl LogClock {
    pub fn new(context: &Context, consensus: &Consensus) -> Self {
        let applied = consensus.applied();
        Self {
            state: ClockState {
                time: applied.get_expiry_times().clock_time,
                jump: applied.map.extension.time_jump,
            },
            read_at: consensus.estimate_log_time_instant(context),
            behind_since: None,
            is_change_pending: false,
        }
    }

    pub fn get_log_time(&self) -> UnixMillis {
        self.state.get_log_time()
    }

    pub fn get_expiry_times(&self) -> ExpiryTimes {
        ExpiryTimes::new(self.get_log_time(), self.state.jump)
    }

    fn read_clocks(
        &self,
        context: &Context,
        consensus: &Consensus,
        clocks: ClockSummary,
        revision: Revision,
    ) -> ClockEvent {
        // The log of a new or restored cluster has no time yet.
        if self.state.time == 0 {
            return ClockEvent::Advance(clocks.bounded_time);
        }
        let elapsed_ms = (context.boot_clock.0 / 1_000).saturating_sub(self.read_at.0 / 1_000);
        let peak_time = consensus.applied().map.extension.time_rewinds.get_last_peak_time();
        self.state.classify_clocks(clocks, elapsed_ms, peak_time, revision)
    }

    pub fn advance_time(&mut self, context: &Context, consensus: &Consensus, revision: Revision) {
        let clocks = ClockSummary::new(context, consensus);
        let event = self.read_clocks(context, consensus, clocks, revision);
        self.is_change_pending = matches!(event, ClockEvent::Change(_));
        // `read_at` remains during a standstill, so the elapsed time explains the correction of the clocks.
        if let ClockEvent::Advance(time) = event
            && clocks.upper_bound >= self.state.time
        {
            (self.state.time, self.read_at) = (time, context.boot_clock);
        }
    }
}

impl Leader {
    /// Records, removes or confirms a jump, or sets the log time back, if that is due. The caller must propose the returned map
    /// at once.
    pub(super) fn change_log_time(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
        is_confirmed: bool,
    ) -> Option<ClusterMap> {
        let next = self.plan_clock_state(context, consensus, is_confirmed)?;
        // The transactions that are already certified keep their time.
        if self.verdicts.needs_entry(consensus.log().get_last_index() + 1) {
            self.propose_entry(context, consensus, EntryHeader::default());
        }
        let (log_time, revision) = (self.clock.get_log_time(), self.certifier.revision());
        tracing::warn!(log_time, clock_time = next.time, jump = ?next.jump, "the cluster's time changes");
        let mut map = ClusterMap::clone(&consensus.applied().map);
        map.extension.time_jump = next.jump;
        if next.get_log_time() < log_time {
            context.count_event("sequencer_log_time_rewinds");
            map.extension.time_rewinds.add_rewind(TimeRewind { revision, log_time });
            // Otherwise the fill horizon has not yet counted any of the time that is taken back.
            if self.horizons.fill.time
                > next.get_log_time().saturating_sub(context.settings.fill_retention_ms)
            {
                map.extension.time_floors.add_floor(revision, log_time);
                self.certifier.time_floors = map.extension.time_floors.clone();
            }
        }
        self.clock = LogClock {
            state: next,
            read_at: context.boot_clock,
            behind_since: None,
            is_change_pending: false,
        };
        self.certifier.disputed_times = 0..0;
        Some(map)
    }

    fn plan_clock_state(
        &mut self,
        context: &Context,
        consensus: &Consensus,
        is_confirmed: bool,
    ) -> Option<ClockState> {
        let (clocks, state) = (ClockSummary::new(context, consensus), self.clock.state);
        let is_rewind_required = self.certifier.is_rewind_required.take();
        let behind_since = self.clock.behind_since.take().unwrap_or(context.now);
        self.certifier.disputed_times = 0..0;
        match self.clock.read_clocks(context, consensus, clocks, self.certifier.revision()) {
            ClockEvent::Change(next) => Some(next),
            ClockEvent::Behind(time) => {
                (self.clock.behind_since, self.certifier.disputed_times) =
                    (Some(behind_since), time + 1..state.time + 1);
                (is_rewind_required || context.now >= behind_since + REWIND_DELAY)
                    .then_some(ClockState { time, jump: None })
            }
            ClockEvent::Advance(time) => {
                let has_lasted = time.min(clocks.lower_bound) >= state.jump?.compute_confirmation_time();
                (is_confirmed || has_lasted).then_some(ClockState { time, jump: None })
            }
        }
    }
}

/// Returns the problem that `cluster status` shows during a jump. A jump without an offer inside it, as after most downtime, is none.
pub(crate) fn describe_time_jump(consensus: &Consensus, reports: &[NodeHealth]) -> Option<String> {
    let jump = consensus.applied().map.extension.time_jump?;
    let clock_time = consensus.applied().get_expiry_times().clock_time;
    let mut gauges = reports.iter().flat_map(|report| report.decode_status().counters);
    gauges.find(|(name, value)| {
        name == EARLIEST_EXPIRY_GAUGE && (1..=clock_time / 1_000 + 1).contains(value)
    })?;
    let remaining_ms = jump.compute_confirmation_time().saturating_sub(clock_time);
    Some(format!(
        "the clocks have jumped forward by {} s, so offers that expire inside that jump are neither filled nor closed for another \
         {} s. If the clocks are wrong, correct them; if they are right, wait or run `folkring cluster confirm-time`",
        jump.size_ms() / 1_000,
        remaining_ms.div_ceil(1_000)
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_time_that_the_map_has_already_set_back_is_set_back_at_once() {
        let clocks =
            ClockSummary { bounded_time: 7, lower_bound: 7, upper_bound: 7, is_elapsed_time_known: false };
        let events = [0, 90_000].map(|peak_time| {
            ClockState { time: 80_000, jump: None }.classify_clocks(clocks, 0, peak_time, Revision(1))
        });
        assert_eq!(events, [ClockEvent::Behind(7), ClockEvent::Change(ClockState { time: 7, jump: None })]);
    }
}
