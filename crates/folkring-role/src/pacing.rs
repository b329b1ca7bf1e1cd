//! Paces a request once, at its gateway, instead of with a timer at every stage.
//!
//! Time is divided into ticks on a clock that the log stream spreads from the leader. All
//! gateways send at the start of a tick, and label the batch with it. A later stage has no timer: its
//! [`TickBarrier`] releases as soon as each regular source has delivered the tick. Ticks affect only
//! latency and message counts, never a result. See `journal/batch-ticks.md`.

mod clock;

use std::time::Duration;

use folkring_wire::batch::CommittedBatch;
use folkring_wire::{Instant, NodeId, Tick};
use rustc_hash::FxHashMap;

pub use self::clock::{MAX_DERIVED_TICK_US, SATURATED_LOAD_PERCENT, TickClock, TickController};
use crate::{Context, Pacer};

/// A tick up to this far behind the last released one is late. Any other difference is a clock change.
const MAX_LATE_TICKS: u64 = 8;
/// A barrier waits half a tick only for a source that has delivered this many consecutive ticks, and a
/// quarter of it for another recent one. Among many sources that send now and then, one is missing in nearly every tick.
const MIN_CONSECUTIVE_TICKS: u64 = 10;
/// A source's `miss_count` rises with each tick that it does not deliver within the gather timeout, and falls with each
/// other. From this value on, the barrier does not wait for it.
const LATE_SOURCE_MISS_COUNT: u8 = 8;
/// A gateway follows the ticks for this many after a log entry with several transactions.
const BUSY_TICK_COUNT: u32 = 8;

/// Allows a gateway one batch per tick.
#[derive(Default)]
pub struct TickPacer {
    /// No batch is sent during this tick.
    blocked_tick: Option<u64>,
    is_waiting: bool,
    busy_until: Instant,
    /// The number of consecutive ticks with a batch, and the last of them.
    consecutive_count: u64,
    last_tick: u64,
}

impl TickPacer {
    /// While log entries hold several transactions, a batch waits for the next tick. Otherwise it leaves at once.
    pub fn observe_entry(&mut self, context: &Context, batch: &CommittedBatch) {
        if batch.has_several_transactions() {
            self.busy_until = context.now + context.get_tick_length() * BUSY_TICK_COUNT;
        }
    }

    /// Returns the time until the next tick and a tick's length, or `None` while a batch would leave at once.
    pub fn find_next_tick(&self, context: &Context) -> Option<(Duration, Duration)> {
        (context.now < self.busy_until)
            .then(|| (context.tick_clock.find_tick(context.now).1, context.get_tick_length()))
    }

    /// Returns the current tick if a batch may be sent now; otherwise requests a poll for the next tick.
    pub fn try_acquire(&mut self, context: &mut Context) -> Option<Tick> {
        let (number, wait) = context.tick_clock.find_tick(context.now);
        if !self.is_waiting && context.now < self.busy_until {
            self.blocked_tick = Some(number);
        }
        self.is_waiting = self.blocked_tick.replace(number) == Some(number);
        if self.is_waiting {
            context.request_poll(context.now + wait);
            return None;
        }
        let previous_count =
            if self.last_tick.wrapping_add(1) == number { self.consecutive_count } else { 0 };
        (self.last_tick, self.consecutive_count) = (number, previous_count + 1);
        Some(Tick { number, load_percent: context.load_percent })
    }

    /// Whether the proxy's barrier would wait its whole timeout for the next batch.
    pub fn is_awaited(&self) -> bool {
        self.consecutive_count >= MIN_CONSECUTIVE_TICKS
    }
}

#[derive(Default)]
struct TickSource {
    last_tick: u64,
    consecutive_count: u64,
    miss_count: u8,
}

/// Decides when a proxy, a carrier or the leader passes on what it has collected.
#[derive(Default)]
pub struct TickBarrier {
    /// Makes late work join the next tick unless that is overdue. It is set on stripes, where each entry costs every consumer
    /// a message from every stripe. Elsewhere it would only lengthen the tail. See `journal/scale-ten.md`.
    pub defers_late_work: bool,
    sources: FxHashMap<NodeId, TickSource>,
    /// The tick that a source last advanced to, and when.
    tick: u64,
    advanced_at: Instant,
    /// When the first source advanced after the last release.
    opened_at: Option<Instant>,
    released_tick: u64,
    /// The end of the gather timeout of `released_tick`.
    released_deadline: Instant,
    /// Bounds the rate while the sources' clocks disagree.
    tick_pacer: Pacer,
    late_pacer: Pacer,
    /// A moving average over the sources' batches. One slow machine is avoided rather than given a longer tick.
    source_load_percent: f32,
}

impl TickBarrier {
    /// The label for the collected work.
    pub fn get_tick(&self, context: &Context) -> Tick {
        Tick { number: self.tick, load_percent: context.load_percent.max(self.source_load_percent as u8) }
    }

    pub fn record_arrival(
        &mut self,
        context: &Context,
        source: NodeId,
        Tick { number: tick, load_percent }: Tick,
    ) {
        self.source_load_percent += (f32::from(load_percent) - self.source_load_percent) / 16.0;
        let is_collecting = self.opened_at.is_some() && !self.is_late(self.tick);
        let source = self.sources.entry(source).or_default();
        if source.consecutive_count > 0 && source.last_tick == tick {
            return;
        }
        let previous_count =
            if source.last_tick.wrapping_add(1) == tick { source.consecutive_count } else { 0 };
        (source.last_tick, source.consecutive_count) = (tick, previous_count + 1);
        // The release counted a miss only because it did not wait, which would otherwise keep the source excluded.
        if tick == self.released_tick && context.now < self.released_deadline {
            source.miss_count = source.miss_count.saturating_sub(2);
        }
        if is_collecting && self.is_late(tick) {
            return;
        }
        (self.tick, self.advanced_at) = (tick, context.now);
        if !is_collecting {
            self.opened_at = Some(context.now);
        }
    }

    fn is_late(&self, tick: u64) -> bool {
        self.released_tick.wrapping_sub(tick) <= MAX_LATE_TICKS
    }

    fn expects_next_tick(&self) -> bool {
        let is_regular = |source: &&TickSource| source.consecutive_count >= MIN_CONSECUTIVE_TICKS;
        self.sources.values().filter(is_regular).any(|source| source.last_tick == self.released_tick)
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
            return context.is_due(self.advanced_at + context.get_tick_length() * 5 / 2);
        };
        let timeout = context.get_gather_timeout();
        let compute_timeout = |source: &TickSource| match self.tick.wrapping_sub(source.last_tick) {
            _ if source.miss_count >= LATE_SOURCE_MISS_COUNT => Duration::ZERO,
            1 if source.consecutive_count >= MIN_CONSECUTIVE_TICKS => timeout,
            1..=MAX_LATE_TICKS => timeout / 4,
            _ => Duration::ZERO,
        };
        context.is_due(opened_at + self.sources.values().map(compute_timeout).max().unwrap_or_default())
    }

    /// A late source gets a release of its own, but not in every tick: that would double the messages.
    fn try_acquire(&mut self, context: &mut Context) -> bool {
        let interval = context.get_tick_length();
        if self.is_late(self.tick) {
            let is_due = !(self.defers_late_work && self.expects_next_tick())
                || context.is_due(self.released_deadline + interval * 3 / 4);
            return is_due && self.late_pacer.try_acquire(context, interval * 3 / 2);
        }
        let is_acquired = self.tick_pacer.try_acquire(context, interval / 2);
        if is_acquired {
            self.released_tick = self.tick;
            self.released_deadline = self.opened_at.unwrap_or_default() + context.get_gather_timeout();
            for TickSource { last_tick, miss_count, .. } in self.sources.values_mut() {
                let change = if *last_tick == self.tick { -1 } else { 1 };
                *miss_count = miss_count.saturating_add_signed(change).min(2 * LATE_SOURCE_MISS_COUNT);
            }
        }
        is_acquired
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::build_context;
    use folkring_wire::Settings;

    fn build_network_context() -> Context {
        let settings = Settings { batch_interval_us: 8_000, ..Settings::default() };
        build_context(settings)
    }

    fn build_batch(log_time: u64, previous_revision: u64, revision: u64) -> CommittedBatch {
        let [previous, position] = [previous_revision, revision].map(|value| {
            folkring_wire::batch::Position { revision: folkring_book::Revision(value), ..Default::default() }
        });
        CommittedBatch { previous, position, log_time, control: None, transactions: Default::default() }
    }

    /// Each arrival is `(time_ms, source, tick)`. Sources 1 and 2 count as regular. Returns the time of each release.
    fn list_release_times(arrivals: &[(u64, u32, u64)]) -> Vec<u64> {
        run_barrier(TickBarrier::default(), arrivals)
    }

    fn run_barrier(mut barrier: TickBarrier, arrivals: &[(u64, u32, u64)]) -> Vec<u64> {
        let context = &mut build_network_context();
        let mut has_work = false;
        let is_release_time = |&time_ms: &u64| {
            context.now = Instant(time_ms * 1_000);
            for &(_, source, tick) in arrivals.iter().filter(|arrival| arrival.0 == time_ms) {
                barrier.record_arrival(context, NodeId(source), Tick { number: tick, load_percent: 0 });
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
        (0..300).filter(is_release_time).collect()
    }

    #[test]
    fn barrier_releases_when_the_last_source_of_the_previous_tick_arrives() {
        assert_eq!(list_release_times(&[(0, 1, 100), (0, 2, 100), (8, 1, 101), (10, 2, 101)]), [0, 10]);
    }

    #[test]
    fn barrier_waits_the_whole_timeout_for_a_silent_source_only_once() {
        assert_eq!(list_release_times(&[(0, 1, 100), (0, 2, 100), (8, 1, 101), (16, 1, 102)]), [0, 12, 17]);
    }

    #[test]
    fn barrier_waits_briefly_for_an_irregular_source() {
        for (tick_count, expected_ms) in [(9, 73), (10, 84)] {
            let mut arrivals: Vec<_> = (0..=tick_count).map(|index| (8 * index, 1, 100 + index)).collect();
            arrivals.extend((0..tick_count).map(|index| (8 * index, 3, 100 + index)));
            assert_eq!(list_release_times(&arrivals).last(), Some(&expected_ms));
        }
    }

    const LATE_ARRIVALS: [(u64, u32, u64); 7] =
        [(0, 1, 100), (0, 2, 100), (8, 1, 101), (13, 2, 101), (16, 1, 102), (21, 2, 102), (24, 1, 103)];

    #[test]
    fn late_source_gets_its_own_release_but_not_in_consecutive_ticks() {
        assert_eq!(list_release_times(&LATE_ARRIVALS), [0, 12, 13, 20, 28]);
    }

    #[test]
    fn deferred_work_joins_the_next_tick_unless_that_is_overdue_or_not_expected() {
        let list_times = |arrivals| {
            run_barrier(TickBarrier { defers_late_work: true, ..TickBarrier::default() }, arrivals)
        };
        assert_eq!(list_times(&LATE_ARRIVALS), [0, 12, 20, 28]);
        assert_eq!(list_times(&LATE_ARRIVALS[..4]), [0, 12, 18]);
        assert_eq!(list_times(&[(0, 3, 100), (5, 4, 100)]), [0, 5]);
    }

    #[test]
    fn barrier_stops_waiting_for_a_source_that_is_always_late() {
        let list_arrivals = |index: u64| [(8 * index, 1, 100 + index), (8 * index + 6, 2, 100 + index)];
        let release_times = list_release_times(&Vec::from_iter((0..12).flat_map(list_arrivals)));
        assert!([12, 20, 80, 88].iter().all(|time_ms| release_times.contains(time_ms)), "{release_times:?}");
    }

    #[test]
    fn barrier_waits_again_for_a_source_that_is_no_longer_late() {
        let list_arrivals = |index: u64| {
            [(8 * index, 1, 100 + index), (8 * index + if index < 20 { 6 } else { 1 }, 2, 100 + index)]
        };
        let release_times = list_release_times(&Vec::from_iter((0..35).flat_map(list_arrivals)));
        assert!(release_times.ends_with(&[249, 257, 265, 273]), "{release_times:?}");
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
        let sample = context.tick_clock.create_sample(Instant(83_000));
        context.tick_clock.record_sample(context.now, sample);
        let build_tick = |number| Some(Tick { number, load_percent: 0 });
        assert_eq!(pacer.try_acquire(context), build_tick(10));
        assert_eq!(pacer.try_acquire(context), None);
        context.now = std::mem::replace(&mut context.next_poll, Instant::NEVER);
        assert_eq!((context.now, pacer.try_acquire(context)), (Instant(5_000), build_tick(11)));

        context.now = Instant(30_000);
        pacer.observe_entry(context, &build_batch(0, 0, 50));
        assert_eq!((pacer.try_acquire(context), context.next_poll), (None, Instant(37_000)));
    }
}
