//! The clock of the ticks, which spreads from the leader with the log, and the leader's choice of their length.
//!
//! A short tick saves waiting, and a long one saves packets, syncs and wakeups. What these cost differs tenfold
//! between machines, so no fixed length suits them all. As in a group commit, a tick lasts about as long as the cluster
//! takes to make one entry durable. It is shorter while the busiest role has CPU time to spare, and longer while it
//! has little. See `journal/derived-tick.md`.

use std::time::Duration;

use folkring_wire::tick::Schedule;
use folkring_wire::{ClockSample, Instant, Settings};

use crate::Context;
use crate::delay::JitterMeter;
use crate::time::RemoteClock;

const INITIAL_TICK_US: u64 = 500;
const MIN_TICK_US: f64 = 200.0;
pub const MAX_DERIVED_TICK_US: u64 = 25_000;
/// A load beyond the plan lengthens no tick beyond this times the pipeline's depth, because a cancel takes about four
/// ticks in a saturated cluster.
const MAX_OVERLOAD_TICK_US: u64 = 9_000;
/// At this load of the busiest role, a tick equals an entry's latency. Small virtual machines stall above 60%.
const NEUTRAL_LOAD_PERCENT: f64 = 45.0;
/// From this load on, a role has a queue. The host of a virtual machine can take most of the remaining time for its packets.
pub const SATURATED_LOAD_PERCENT: u8 = 70;
/// The bounds of a tick, in units of an entry's latency.
const MIN_LATENCY_FACTOR: f64 = 0.5;
const MAX_LATENCY_FACTOR: f64 = 4.0;
const ADJUSTMENT_PERIOD: Duration = Duration::from_millis(500);
/// Each period covers this share of the distance to the target, because the load responds to the tick.
const ADJUSTMENT_GAIN: f64 = 0.25;
/// A saturated role builds a backlog for as long as the tick is too short.
const SATURATED_GAIN: f64 = 0.75;
/// Clients must learn each new length, so a smaller change is not announced.
const MIN_CHANGE_FACTOR: f64 = 1.1;
/// A new length starts this long after its announcement, so that all gateways change together.
const ANNOUNCEMENT_US: u64 = 100_000;

pub struct TickClock {
    remote: RemoteClock,
    pub jitter_meter: JitterMeter,
    /// When the last sample arrived. Samples start at the leader, so they stop with it.
    pub sampled_at: Option<Instant>,
    schedule: Schedule,
}

impl TickClock {
    pub fn new(settings: &Settings) -> Self {
        let length_us =
            if settings.batch_interval_us > 0 { settings.batch_interval_us } else { INITIAL_TICK_US };
        let schedule = Schedule { first_tick: 0, start_us: 0, length_us, previous_length_us: length_us };
        Self {
            remote: RemoteClock::default(),
            jitter_meter: JitterMeter::default(),
            sampled_at: None,
            schedule,
        }
    }

    pub fn get_tick_length(&self) -> Duration {
        Duration::from_micros(self.schedule.length_us)
    }

    /// Returns the current tick, and the time until the next one.
    pub fn find_tick(&self, now: Instant) -> (u64, Duration) {
        let (tick, wait_us) = self.schedule.find_tick(self.remote.read_us(now));
        (tick, Duration::from_micros(wait_us))
    }

    pub fn create_sample(&self, now: Instant) -> ClockSample {
        ClockSample { clock_us: self.remote.read_us(now), schedule: self.schedule }
    }

    /// Adopts only the length of the ticks, which is all that a barrier needs.
    pub fn adopt_schedule(&mut self, sample: ClockSample) {
        self.schedule = sample.schedule;
    }

    pub fn record_sample(&mut self, now: Instant, sample: ClockSample) {
        self.remote.record_sample(now, sample.clock_us);
        self.jitter_meter.record_sample(now, sample.clock_us);
        (self.schedule, self.sampled_at) = (sample.schedule, Some(now));
    }

    fn announce_length(&mut self, now: Instant, length_us: u64) {
        let earliest_us = self.remote.read_us(now) + ANNOUNCEMENT_US;
        let (tick, wait_us) = self.schedule.find_tick(earliest_us);
        self.schedule = Schedule {
            first_tick: tick.wrapping_add(1),
            start_us: earliest_us + wait_us,
            length_us,
            previous_length_us: self.schedule.length_us,
        };
    }
}

/// Derives the tick's length on the leader.
#[derive(Default)]
pub struct TickController {
    pub exceeds_plan: bool,
    latencies: Vec<Duration>,
    period_end: Instant,
    /// Follows the target continuously. The announced length follows it in steps.
    length_us: Option<f64>,
}

impl TickController {
    /// `latency` runs from an entry's proposal to its verdicts, and should span `pipeline_depth` ticks.
    /// `load_percent` is that of the busiest role.
    pub fn record_entry(
        &mut self,
        context: &mut Context,
        latency: Duration,
        pipeline_depth: u32,
        load_percent: u8,
    ) {
        self.latencies.push(latency / pipeline_depth);
        if context.now < self.period_end {
            return;
        }
        self.period_end = context.now + ADJUSTMENT_PERIOD;
        let middle_index = self.latencies.len() / 2;
        let latency_us = self.latencies.select_nth_unstable(middle_index).1.as_micros() as f64;
        self.latencies.clear();

        let factor = (f64::from(load_percent) / NEUTRAL_LOAD_PERCENT).powi(2);
        let target_us = (latency_us * factor.clamp(MIN_LATENCY_FACTOR, MAX_LATENCY_FACTOR))
            .clamp(MIN_TICK_US, MAX_DERIVED_TICK_US as f64);
        let announced_us = context.tick_clock.schedule.length_us;
        let length_us = self.length_us.get_or_insert(announced_us as f64);
        let is_urgent = load_percent >= SATURATED_LOAD_PERCENT && target_us > *length_us;
        *length_us += (target_us - *length_us) * if is_urgent { SATURATED_GAIN } else { ADJUSTMENT_GAIN };
        if self.exceeds_plan {
            // The depth of stripes adds ticks to a cancel, whereas that of storage relays means a leader that needs longer ones.
            let depth = if context.map().wide().stripes.is_empty() { pipeline_depth } else { 1 };
            let limit_us = MAX_OVERLOAD_TICK_US * u64::from(depth);
            *length_us = length_us.min(announced_us.max(limit_us) as f64);
        }
        let is_significant = (*length_us / announced_us as f64).ln().abs() >= MIN_CHANGE_FACTOR.ln();
        let next_us = match context.settings.batch_interval_us {
            0 if is_significant => *length_us as u64,
            0 => announced_us,
            fixed_us => fixed_us,
        };
        if next_us != announced_us {
            context.tick_clock.announce_length(context.now, next_us);
        }
        context.set_gauge("sequencer_tick_us", next_us);
        context.set_gauge("sequencer_busiest_load_percent", load_percent.into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    use crate::build_context;

    /// Returns the tick's length in each of the last 10 of 30 seconds. The busiest role spends `tick_cost_us` per tick.
    fn list_settled_lengths(
        settings: Settings,
        latency_us: u64,
        tick_cost_us: u64,
        base_percent: u64,
    ) -> Vec<u64> {
        let (context, mut controller) = (&mut build_context(settings), TickController::default());
        let mut lengths = Vec::new();
        for step in 0..300 {
            context.now = Instant(step * 100_000);
            let length_us = context.tick_clock.schedule.length_us;
            let load_percent = (base_percent + 100 * tick_cost_us / length_us).min(100) as u8;
            controller.record_entry(context, Duration::from_micros(latency_us), 1, load_percent);
            lengths.extend((step >= 200 && step % 10 == 0).then_some(length_us));
        }
        lengths
    }

    #[test]
    fn tick_settles_at_a_length_that_suits_the_hardware_and_the_load() {
        for (latency_us, tick_cost_us, base_percent, expected_us) in [
            (4_500, 2_000, 10, 4_700..5_800),
            (1_000, 50, 10, 450..560),
            (1_000, 50, 90, 3_600..4_001),
            (80_000, 50, 10, 22_000..25_001),
        ] {
            let lengths = list_settled_lengths(Settings::default(), latency_us, tick_cost_us, base_percent);
            assert!(expected_us.contains(&lengths[0]) && lengths == [lengths[0]; 10], "{lengths:?}");
        }
    }

    #[test]
    fn saturation_lengthens_the_tick_in_one_period_unless_a_short_pipeline_exceeds_its_plan() {
        for (exceeds_plan, pipeline_depth, expected_us) in
            [(false, 1, 18_875), (true, 3, 18_875), (true, 1, 9_000)]
        {
            let context = &mut build_context(Settings::default());
            let mut controller = TickController { exceeds_plan, ..TickController::default() };
            controller.record_entry(context, Duration::from_millis(60), pipeline_depth, 78);
            assert_eq!(context.tick_clock.schedule.length_us, expected_us);
        }
    }

    #[test]
    fn batch_interval_fixes_the_tick() {
        let settings = Settings { batch_interval_us: 7_000, ..Settings::default() };
        assert_eq!(list_settled_lengths(settings, 1_000, 50, 10), [7_000; 10]);
    }

    #[test]
    fn ticks_stay_consecutive_across_a_change_of_length() {
        let mut clock = TickClock::new(&Settings { batch_interval_us: 8_000, ..Settings::default() });
        clock.announce_length(Instant(1_000), 3_000);
        let ticks = [1_000, 103_999, 104_000, 107_500].map(|time_us| clock.schedule.find_tick(time_us));
        assert_eq!(ticks, [(0, 7_000), (12, 1), (13, 3_000), (14, 2_500)]);
    }
}
