//! Paces a request once, at its gateway, instead of with a timer at every stage.
//!
//! Time is divided into ticks of `batch_interval` on a clock that the log stream spreads from the leader. All
//! gateways send at the start of a tick, and label the batch with it. A later stage has no timer: its
//! [`TickBarrier`] releases as soon as each regular source has delivered the tick. Ticks affect only
//! latency and message counts, never a result. See `journal/batch-ticks.md`.

use std::time::Duration;

use folkring_book::Revision;
use rustc_hash::FxHashMap;

use crate::batch::CommittedBatch;
use crate::{Context, Instant, NodeId, Pacer};

/// A tick up to this far behind the last released one is late. Any other difference is a clock change.
const MAX_LATE_TICKS: u64 = 8;
/// A barrier waits the whole `gather_timeout` only for a source that has delivered this many consecutive ticks, and a
/// quarter of it for another recent one. Among many sources that send now and then, one is missing in nearly every tick.
const MIN_CONSECUTIVE_TICKS: u64 = 10;
/// A tick's high bits count its extra intervals, because proxies do not see the log from which its length derives.
const EXTRA_INTERVAL_SHIFT: u32 = 56;

/// Allows a gateway one batch per tick.
#[derive(Default)]
pub struct TickPacer {
    /// No batch is sent during this tick.
    blocked_tick: Option<u64>,
    is_waiting: bool,
    busy_until: Instant,
    /// The current second of log time, and the revision at its start.
    rate_period: (u64, Revision),
    /// A tick lasts this many `batch_interval`s longer than one.
    extra_interval_count: u64,
}

impl TickPacer {
    /// While log entries hold several transactions, a batch waits for the next tick. Otherwise it leaves at once.
    /// The length of a tick depends only on the log, so all gateways change it together.
    pub fn observe_entry(&mut self, context: &Context, batch: &CommittedBatch) {
        let ((period_s, start_revision), revision) = (self.rate_period, batch.position.revision);
        if batch.log_time / 1_000 != period_s {
            self.rate_period = (batch.log_time / 1_000, revision);
            let is_consecutive = self.rate_period.0 == period_s + 1;
            let rate = if is_consecutive { revision.0.saturating_sub(start_revision.0) } else { 0 };
            let step_count = rate / context.settings.tick_step_transactions_per_s.max(1);
            self.extra_interval_count = step_count.min(context.settings.max_tick_multiple.saturating_sub(1));
        }
        if revision.0 > batch.previous.revision.0 + 1 {
            self.busy_until =
                context.now + context.settings.batch_interval() * (6 + 2 * self.extra_interval_count as u32);
        }
    }

    fn get_interval_us(&self, context: &Context) -> u64 {
        context.settings.batch_interval_us.max(1) * (1 + self.extra_interval_count)
    }

    /// Returns the time until the next tick and a tick's length, or `None` while a batch would leave at once.
    pub fn find_next_tick(&self, context: &Context) -> Option<(Duration, Duration)> {
        let interval_us = self.get_interval_us(context);
        let wait_us = interval_us - context.cluster_clock.read_us(context.now) % interval_us;
        (context.now < self.busy_until)
            .then(|| (Duration::from_micros(wait_us), Duration::from_micros(interval_us)))
    }

    /// Returns the current tick if a batch may be sent now; otherwise requests a poll for the next tick.
    pub fn try_acquire(&mut self, context: &mut Context) -> Option<u64> {
        let interval_us = self.get_interval_us(context);
        let clock_us = context.cluster_clock.read_us(context.now);
        let tick = (clock_us / interval_us) | (self.extra_interval_count << EXTRA_INTERVAL_SHIFT);
        if !self.is_waiting && context.now < self.busy_until {
            self.blocked_tick = Some(tick);
        }
        self.is_waiting = self.blocked_tick.replace(tick) == Some(tick);
        if self.is_waiting {
            context.request_poll(context.now + Duration::from_micros(interval_us - clock_us % interval_us));
        }
        (!self.is_waiting).then_some(tick)
    }
}

#[derive(Default)]
struct TickSource {
    last_tick: u64,
    consecutive_count: u64,
}

/// Decides when a relay, a proxy or the leader passes on what it has collected.
#[derive(Default)]
pub struct TickBarrier {
    sources: FxHashMap<NodeId, TickSource>,
    /// The tick that a source last advanced to, and when.
    tick: u64,
    advanced_at: Instant,
    /// When the first source advanced after the last release.
    opened_at: Option<Instant>,
    released_tick: u64,
    /// Bounds the rate while the sources' clocks disagree.
    tick_pacer: Pacer,
    late_pacer: Pacer,
}

impl TickBarrier {
    pub fn tick(&self) -> u64 {
        self.tick
    }

    pub fn record_arrival(&mut self, context: &Context, source: NodeId, tick: u64) {
        let is_collecting = self.opened_at.is_some() && !self.is_late(self.tick);
        let source = self.sources.entry(source).or_default();
        if source.consecutive_count > 0 && source.last_tick == tick {
            return;
        }
        let previous_count =
            if source.last_tick.wrapping_add(1) == tick { source.consecutive_count } else { 0 };
        *source = TickSource { last_tick: tick, consecutive_count: previous_count + 1 };
        if is_collecting && self.is_late(tick) {
            return;
        }
        (self.tick, self.advanced_at) = (tick, context.now);
        if !is_collecting {
            self.opened_at = Some(context.now);
        }
    }

    fn compute_tick_duration(&self, context: &Context) -> Duration {
        let extra_count = (self.tick >> EXTRA_INTERVAL_SHIFT).min(context.settings.max_tick_multiple);
        context.settings.batch_interval() * (1 + extra_count as u32)
    }

    fn is_late(&self, tick: u64) -> bool {
        self.released_tick.wrapping_sub(tick) <= MAX_LATE_TICKS
    }

    /// Returns whether to release the collected work now. Call it on every poll.
    pub fn try_release(&mut self, context: &mut Context, has_work: bool) -> bool {
        let is_released = has_work && self.is_complete(context) && self.try_acquire(context);
        if is_released || !has_work {
            self.opened_at = None;
        }
        is_released
    }

    fn is_complete(&self, context: &mut Context) -> bool {
        // Work that no tick brought, such as a repeated validation, joins the next tick if one is expected.
        let Some(opened_at) = self.opened_at else {
            return context.is_due(self.advanced_at + self.compute_tick_duration(context) * 5 / 2);
        };
        let timeout = context.settings.gather_timeout();
        let compute_timeout = |source: &TickSource| match self.tick.wrapping_sub(source.last_tick) {
            1 if source.consecutive_count >= MIN_CONSECUTIVE_TICKS => timeout,
            1..=MAX_LATE_TICKS => timeout / 4,
            _ => Duration::ZERO,
        };
        context.is_due(opened_at + self.sources.values().map(compute_timeout).max().unwrap_or_default())
    }

    /// A late source gets a release of its own, but not in every tick: that would double the messages.
    fn try_acquire(&mut self, context: &mut Context) -> bool {
        let interval = self.compute_tick_duration(context);
        if self.is_late(self.tick) {
            return self.late_pacer.try_acquire(context, interval * 3 / 2);
        }
        let is_acquired = self.tick_pacer.try_acquire(context, interval / 2);
        if is_acquired {
            self.released_tick = self.tick;
        }
        is_acquired
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gateway::tests::build_context;
    use crate::{Role, Settings};

    fn build_network_context() -> Context {
        let settings = Settings { batch_interval_us: 8_000, gather_timeout_us: 3_000, ..Settings::default() };
        build_context(Role::Gateway, settings)
    }

    fn build_batch(log_time: u64, previous_revision: u64, revision: u64) -> CommittedBatch {
        let [previous, position] = [previous_revision, revision]
            .map(|value| crate::batch::Position { revision: Revision(value), ..Default::default() });
        CommittedBatch { previous, position, log_time, control: None, transactions: Default::default() }
    }

    /// Each arrival is `(time_ms, source, tick)`. Sources 1 and 2 count as regular. Returns the time of each release.
    fn list_release_times(arrivals: &[(u64, u32, u64)]) -> Vec<u64> {
        let (context, mut barrier) = (&mut build_network_context(), TickBarrier::default());
        let mut has_work = false;
        let is_release_time = |&time_ms: &u64| {
            context.now = Instant(time_ms * 1_000);
            for &(_, source, tick) in arrivals.iter().filter(|arrival| arrival.0 == time_ms) {
                barrier.record_arrival(context, NodeId(source), tick);
                if matches!(source, 1 | 2) {
                    barrier.sources.get_mut(&NodeId(source)).unwrap().consecutive_count +=
                        MIN_CONSECUTIVE_TICKS;
                }
                has_work = true;
            }
            let is_released = barrier.try_release(context, has_work);
            has_work &= !is_released;
            is_released
        };
        (0..100).filter(is_release_time).collect()
    }

    #[test]
    fn barrier_releases_when_the_last_source_of_the_previous_tick_arrives() {
        assert_eq!(list_release_times(&[(0, 1, 100), (0, 2, 100), (8, 1, 101), (10, 2, 101)]), [0, 10]);
    }

    #[test]
    fn barrier_waits_the_whole_timeout_for_a_silent_source_only_once() {
        assert_eq!(list_release_times(&[(0, 1, 100), (0, 2, 100), (8, 1, 101), (16, 1, 102)]), [0, 11, 17]);
    }

    #[test]
    fn barrier_waits_briefly_for_an_irregular_source() {
        for (tick_count, expected_ms) in [(9, 73), (10, 83)] {
            let mut arrivals: Vec<_> = (0..=tick_count).map(|index| (8 * index, 1, 100 + index)).collect();
            arrivals.extend((0..tick_count).map(|index| (8 * index, 3, 100 + index)));
            assert_eq!(list_release_times(&arrivals).last(), Some(&expected_ms));
        }
    }

    #[test]
    fn timeouts_follow_the_length_of_the_tick() {
        let tick = 100 | (1 << EXTRA_INTERVAL_SHIFT);
        assert_eq!(list_release_times(&[(0, 1, tick), (2, 1, tick)]), [0, 40]);
    }

    #[test]
    fn late_source_gets_its_own_release_but_not_in_consecutive_ticks() {
        let arrivals =
            [(0, 1, 100), (0, 2, 100), (8, 1, 101), (13, 2, 101), (16, 1, 102), (21, 2, 102), (24, 1, 103)];
        assert_eq!(list_release_times(&arrivals), [0, 11, 13, 19, 27]);
    }

    #[test]
    fn work_without_a_new_tick_is_released_when_no_tick_follows() {
        assert_eq!(list_release_times(&[(0, 1, 100), (2, 1, 100)]), [0, 20]);
    }

    #[test]
    fn sources_with_unrelated_clocks_get_two_releases_per_interval() {
        let arrivals: Vec<_> = (0..16).map(|index| (index, index as u32, 1_000 * (index + 1))).collect();
        assert_eq!(list_release_times(&arrivals), [0, 4, 8, 12, 16]);
    }

    #[test]
    fn pacer_sends_at_once_when_idle_and_at_the_next_tick_when_busy() {
        let (context, mut pacer) = (&mut build_network_context(), TickPacer::default());
        context.cluster_clock.record_sample(context.now, 83_000);
        assert_eq!(pacer.try_acquire(context), Some(10));
        assert_eq!(pacer.try_acquire(context), None);
        context.now = std::mem::replace(&mut context.next_poll, Instant::NEVER);
        assert_eq!((context.now, pacer.try_acquire(context)), (Instant(5_000), Some(11)));

        context.now = Instant(30_000);
        pacer.observe_entry(context, &build_batch(0, 0, 50));
        assert_eq!((pacer.try_acquire(context), context.next_poll), (None, Instant(37_000)));
    }

    #[test]
    fn tick_doubles_only_after_a_second_with_many_transactions() {
        let (context, mut pacer) = (&mut build_network_context(), TickPacer::default());
        context.now = Instant(160_000);
        let ticks =
            [(5_000, 9_000_000), (6_000, 9_900_000), (7_000, 9_901_000)].map(|(log_time, revision)| {
                pacer.observe_entry(context, &build_batch(log_time, revision, revision));
                pacer.try_acquire(context)
            });
        assert_eq!(ticks, [Some(20), Some(10 | (1 << EXTRA_INTERVAL_SHIFT)), Some(20)]);
    }
}
