//! Turns the sequencers' wall clocks into a time for the log.
//!
//! An expiry cannot be undone, so a wrong clock must not move the log time forward. A majority outvotes one wrong
//! clock, but a shared time source steps all clocks at once. Each sequencer therefore votes with a [`BoundedClock`],
//! which trusts the wall clock when the process starts, and afterwards gains at most a tenth of the elapsed time on the
//! monotonic clock. The leader compares those votes with the wall clocks, and records a larger difference in the map.

use std::time::Duration;

use folkring_book::UnixMillis;
use folkring_role::Context;
use folkring_wire::Instant;
use folkring_wire::map::ExpiryTimes;
use folkring_wire::sequencer::membership::RaftId;

use crate::Consensus;

/// A smaller difference between two clocks is neither reported nor treated as a jump.
pub const CLOCK_TOLERANCE_MS: u64 = 5_000;
/// A bounded clock approaches a wall clock that is ahead by the elapsed time divided by this.
const SLEW_DIVISOR: u64 = 10;
/// Two monotonic clocks diverge by less than the elapsed time divided by this.
const MAX_DRIFT_DIVISOR: u64 = 1_000;

/// The wall clock, but no later than a limit that advances with the monotonic clock.
#[derive(Default)]
pub(crate) struct BoundedClock {
    /// The limit in microseconds, and [`Context::boot_clock`] when it was computed.
    limit: Option<(u64, Instant)>,
    /// The committed log time when `limit` was computed.
    log_time: UnixMillis,
}

impl BoundedClock {
    /// The limit without any slew, and the microseconds by which it has advanced since it was computed.
    fn continue_limit(&self, context: &Context) -> Option<(u64, u64)> {
        let (limit_us, updated_at) = self.limit?;
        let elapsed_us = context.boot_clock.0.saturating_sub(updated_at.0);
        Some((limit_us + elapsed_us, elapsed_us))
    }

    fn read_us(&self, context: &Context) -> u64 {
        let limit = self.continue_limit(context);
        let limit_us = limit.map_or(u64::MAX, |(limit_us, elapsed_us)| limit_us + elapsed_us / SLEW_DIVISOR);
        limit_us.min(context.wall_clock * 1_000)
    }

    pub fn read_ms(&self, context: &Context) -> UnixMillis {
        self.read_us(context) / 1_000
    }

    /// The limit falls to the wall clock when a new log time agrees with that clock. So neither a fast clock that was outvoted nor
    /// what the limit gained toward one carries over to a later step, and a clock that was briefly behind regains its time at once.
    fn advance_limit(&mut self, context: &Context, times: ExpiryTimes) {
        let is_wall_clock_confirmed = std::mem::replace(&mut self.log_time, times.log_time) != times.log_time
            && context.wall_clock.abs_diff(times.clock_time) <= CLOCK_TOLERANCE_MS;
        let kept_limit = self.continue_limit(context).filter(|_| !is_wall_clock_confirmed);
        let min_limit_us = kept_limit.map_or(0, |(limit_us, _)| limit_us).max(times.confirmed_time * 1_000);
        self.limit = Some((self.read_us(context).max(min_limit_us), context.boot_clock));
    }
}

/// Measures for how long this process has seen the committed log time advance without a jump or a standstill.
#[derive(Default)]
pub(crate) struct JumpDetector {
    log_time: UnixMillis,
    /// The highest lead of the log time over [`Context::boot_clock`] since the last jump.
    max_offset_ms: i64,
    last_jump_at: Instant,
    sample: LogTimeSample,
    /// See [`Consensus::is_elapsed_time_known`].
    has_seen_current_log: bool,
}

impl JumpDetector {
    fn observe_log_time(&mut self, context: &Context, log_time: UnixMillis) {
        if log_time < self.log_time {
            self.sample = LogTimeSample::default();
        }
        self.sample.observe_log_time(context, log_time);
        let offset_ms = log_time as i64 - (context.boot_clock.0 / 1_000) as i64;
        if log_time < self.log_time || offset_ms.abs_diff(self.max_offset_ms) > CLOCK_TOLERANCE_MS {
            (self.max_offset_ms, self.last_jump_at) = (offset_ms, context.now);
        }
        (self.log_time, self.max_offset_ms) = (log_time, self.max_offset_ms.max(offset_ms));
    }
}

/// The last committed log time that this process applied without delay.
#[derive(Clone, Copy, Default)]
struct LogTimeSample {
    log_time: UnixMillis,
    /// By [`Context::boot_clock`].
    applied_at: Instant,
}

impl LogTimeSample {
    fn observe_log_time(&mut self, context: &Context, log_time: UnixMillis) {
        let elapsed_ms = context.boot_clock.duration_since(self.applied_at).as_millis() as u64;
        let delayed_times = self.log_time..=self.log_time + elapsed_ms - elapsed_ms / MAX_DRIFT_DIVISOR;
        if !delayed_times.contains(&log_time) {
            *self = Self { log_time, applied_at: context.boot_clock };
        }
    }
}

#[derive(Clone, Copy)]
struct ClockReading {
    bounded: UnixMillis,
    wall: UnixMillis,
}

impl Consensus {
    pub(crate) fn update_clocks(&mut self, context: &Context) {
        let times = self.applied().get_expiry_times();
        self.clock.advance_limit(context, times);
        self.jump_detector.observe_log_time(context, times.log_time);
        if !self.jump_detector.has_seen_current_log && times.log_time > 0 {
            self.jump_detector.has_seen_current_log =
                self.compute_time_lower_bound(context).abs_diff(times.clock_time) <= CLOCK_TOLERANCE_MS / 2;
        }
    }

    /// `None` for a silent peer.
    fn read_clock(&self, context: &Context, raft_id: RaftId) -> Option<ClockReading> {
        if raft_id == self.raft_id() {
            return Some(ClockReading { bounded: self.clock.read_ms(context), wall: context.wall_clock });
        }
        let peer = self.get_live_peer(raft_id)?;
        let bounded = peer.bounded_clock.read_us(context.now) / 1_000;
        Some(ClockReading { bounded, wall: bounded + peer.sender.wall_clock_lead_ms })
    }

    /// The latest time that the bounded clocks of a majority of voters have reached.
    pub fn compute_majority_time(&self, context: &Context) -> UnixMillis {
        self.membership.compute_majority_value(|raft_id| {
            self.read_clock(context, raft_id).map_or(0, |clock| clock.bounded)
        })
    }

    /// The latest time that the wall clocks of a majority of voters have reached.
    pub fn compute_time_lower_bound(&self, context: &Context) -> UnixMillis {
        self.membership
            .compute_majority_value(|raft_id| self.read_clock(context, raft_id).map_or(0, |clock| clock.wall))
    }

    /// The earliest time that the wall clocks of a majority of voters are known not to exceed.
    pub fn compute_time_upper_bound(&self, context: &Context) -> UnixMillis {
        // The complement reverses the order.
        !self.membership.compute_majority_value(|raft_id| {
            self.read_clock(context, raft_id).map_or(0, |clock| !clock.wall)
        })
    }

    /// Counts the live sequencers, learners included, whose wall clocks disagree with `time`.
    pub fn count_wrong_clocks(&self, context: &Context, time: UnixMillis) -> usize {
        let clocks =
            self.list_live_sequencers().into_iter().filter_map(|live| self.read_clock(context, live.raft_id));
        clocks.filter(|clock| clock.wall.abs_diff(time) > CLOCK_TOLERANCE_MS).count()
    }

    /// Whether this process has seen the log current. Otherwise the cluster may have been down before the process started.
    pub fn is_elapsed_time_known(&self) -> bool {
        self.jump_detector.has_seen_current_log
    }

    /// Estimates [`Context::boot_clock`] when the committed log time was current.
    pub fn estimate_log_time_instant(&self, context: &Context) -> Instant {
        let LogTimeSample { log_time, applied_at } = self.jump_detector.sample;
        let advance_ms = self.applied().log_time.checked_sub(log_time).filter(|_| log_time > 0);
        let instant = advance_ms.map(|advance_ms| applied_at + Duration::from_millis(advance_ms));
        instant.map_or(context.boot_clock, |instant| instant.min(context.boot_clock))
    }

    /// A recent committed log time, if this process has run for `duration` without seeing the log time jump.
    pub fn get_steady_log_time(&self, context: &Context, duration: Duration) -> Option<UnixMillis> {
        (context.now >= self.jump_detector.last_jump_at + duration).then_some(self.jump_detector.log_time)
    }

    /// Returns one problem for each voter whose wall clock disagrees with the cluster's time.
    pub fn describe_clock_disagreements(&self, context: &Context) -> Vec<String> {
        let has_jump = self.applied().map.extension.time_jump.is_some();
        let cluster_time =
            self.applied().log_time.max(if has_jump { 0 } else { self.compute_majority_time(context) });
        let describe_voter = |raft_id: RaftId| {
            let (clock, node_id) = (self.read_clock(context, raft_id)?, raft_id.node_id());
            let machine_id = context.map().nodes.get(&node_id)?.machine_id;
            let difference_ms = clock.wall.abs_diff(cluster_time);
            let direction = if clock.wall > cluster_time { "ahead of" } else { "behind" };
            (difference_ms > CLOCK_TOLERANCE_MS).then(|| {
                format!(
                    "the clock of machine {machine_id} (sequencer node {node_id}) is {} s {direction} the cluster's \
                     time; correct that clock if it is wrong",
                    difference_ms / 1_000
                )
            })
        };
        self.membership.list_voters().filter_map(describe_voter).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use folkring_wire::NodeId;

    #[test]
    fn bounded_clock_slews_toward_a_forward_step_and_remembers_only_the_confirmed_time() {
        let mut context = Context::new(NodeId(1), 1, Default::default(), Default::default());
        let mut clock = BoundedClock::default();
        for [boot_clock_ms, wall_clock, log_time, expected] in [
            [0, 50_000, 0, 50_000],
            [1_000, 51_050, 0, 51_050],
            [2_000, 900_000, 0, 52_150],
            [3_000, 53_050, 53_050, 53_050],
            [4_000, 7, 53_050, 7],
            [5_000, 55_050, 55_050, 55_050],
            // The second step starts from the corrected time.
            [6_000, 900_000, 55_050, 56_150],
            [7_000, 900_000, 800_000, 800_000],
            // The log time is set back, and the clock steps to the earlier time again.
            [8_000, 58_050, 58_050, 58_050],
            [9_000, 802_000, 58_050, 59_150],
            [10_000, 60_050, 60_050, 60_050],
            // The log stands still. A clock that is behind, even at the log time, regains the elapsed time and no more.
            [30_000, 7, 60_050, 7],
            [31_000, 60_050, 60_050, 60_050],
            [32_000, 82_050, 60_050, 82_050],
            [33_000, 7, 60_050, 7],
            // An old entry commits, and does not confirm the slow clock.
            [34_000, 7, 60_100, 7],
            [35_000, 900_000, 60_100, 85_150],
        ] {
            (context.boot_clock, context.wall_clock) = (Instant(boot_clock_ms * 1_000), wall_clock);
            clock.advance_limit(&context, ExpiryTimes::new(log_time, None));
            assert_eq!(clock.read_ms(&context), expected, "boot_clock_ms is {boot_clock_ms}");
        }
    }
}
