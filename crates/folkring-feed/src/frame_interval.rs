//! Derives the time between two frames from the gateway's load.
//!
//! A frame costs one socket write and one acknowledgement per subscriber, whatever its size, and that cost differs
//! tenfold between machines. So the gateway adjusts the time that it allows per write until its load is near a target.
//! Below that load each log entry is a frame of its own.

use std::time::Duration;

use folkring_role::background;
use tokio::time::Instant;

/// Above the target of background work, which must slow down first.
const TARGET_LOAD: f64 = background::TARGET_LOAD + 0.05;
/// The bounds of the time per write. The upper one keeps a load that few subscribers cannot cause from delaying them.
const MIN_WRITE_INTERVAL: Duration = Duration::from_micros(100);
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(1);
pub const MAX_FRAME_INTERVAL: Duration = Duration::from_millis(25);
/// The resolution of the runtime's timer. A shorter interval is not applied.
const MIN_FRAME_INTERVAL: Duration = Duration::from_millis(1);
/// In this time, the interval changes by the ratio of the load to its target. The load is measured about this often.
const ADJUSTMENT_PERIOD: Duration = Duration::from_secs(1);

pub struct FrameInterval {
    write_interval: Duration,
    adjusted_at: Instant,
}

impl FrameInterval {
    pub fn new(now: Instant) -> Self {
        Self { write_interval: MIN_WRITE_INTERVAL, adjusted_at: now }
    }

    pub fn record_load(&mut self, now: Instant, load_percent: u8) {
        let elapsed = (now - std::mem::replace(&mut self.adjusted_at, now)).min(ADJUSTMENT_PERIOD);
        let load_ratio = (f64::from(load_percent) / 100.0 / TARGET_LOAD).max(0.5);
        let factor = load_ratio.powf(elapsed.div_duration_f64(ADJUSTMENT_PERIOD));
        self.write_interval =
            self.write_interval.mul_f64(factor).clamp(MIN_WRITE_INTERVAL, MAX_WRITE_INTERVAL);
    }

    /// The time after a frame that `write_count` subscribers have taken.
    pub fn compute_interval(&self, write_count: u32) -> Duration {
        let interval = MAX_FRAME_INTERVAL.min(self.write_interval * write_count);
        if interval < MIN_FRAME_INTERVAL { Duration::ZERO } else { interval }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(5);

    /// Models a gateway whose other work takes 25% of its core, with a load that is measured each second.
    /// Returns the time between frames and the load after 15 s.
    fn find_steady_state(subscriber_count: u32, write_cost_us: u64) -> (Duration, u8) {
        let start_time = Instant::now();
        let (mut controller, mut load_percent) = (FrameInterval::new(start_time), 0);
        let frame_cost = Duration::from_micros(write_cost_us) * subscriber_count;
        for second in 0..15 {
            let mut load = 0.25;
            for tick_index in 0..200 {
                controller.record_load(start_time + TICK * (200 * second + tick_index), load_percent);
                load += frame_cost.div_duration_f64(controller.compute_interval(subscriber_count).max(TICK))
                    / 200.0;
            }
            load_percent = (100.0 * load.min(1.0)) as u8;
        }
        (controller.compute_interval(subscriber_count).max(TICK), load_percent)
    }

    #[test]
    fn each_entry_is_a_frame_while_the_load_is_low() {
        assert_eq!(find_steady_state(6, 150).0, TICK);
        assert_eq!(find_steady_state(38, 20).0, TICK);
    }

    #[test]
    fn expensive_writes_lengthen_the_interval_until_the_load_is_at_its_target() {
        let (interval, load_percent) = find_steady_state(38, 150);
        assert!((17..=20).contains(&interval.as_millis()), "interval is {interval:?}");
        assert!((53..=57).contains(&load_percent), "load_percent is {load_percent}");
    }
}
