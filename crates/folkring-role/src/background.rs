//! Gives work that can wait the CPU time that clearing leaves.
//!
//! A low thread priority is not enough for that. Much of this work runs on a role's own thread, and the host of a
//! small virtual machine suspends it for tens of milliseconds once its load passes about 60%. So the work proceeds in
//! steps of at most about a millisecond, and each step is followed by a pause that keeps the load near a target.
//!
//! For example, at a load of 30% without this work, a step of 1 ms is followed by a pause of 4 ms. At 50% or more the
//! pause is 9 ms, so the work still ends. While the log is nearly idle there is no pause.

use std::time::Duration;

use folkring_wire::Instant;
use folkring_wire::batch::CommittedBatch;

/// Background work does not raise the load of a thread or machine above this share.
pub const TARGET_LOAD: f64 = 0.5;
/// The share of one core that the work gets at any load.
const MIN_SHARE: f64 = 0.1;
/// Work whose revision is getting old has this many times its share, so that it ends before that revision, or the log
/// after it, is deleted.
pub const OVERDUE_SHARE_FACTOR: u32 = 4;
/// About the period over which the driver measures the load.
const LOAD_PERIOD: Duration = Duration::from_secs(1);
/// Unused time counts up to this limit, so that a late timer does not reduce the share.
const MAX_CREDIT: Duration = Duration::from_millis(2);

#[derive(Clone, Debug, Default)]
pub struct BackgroundBudget {
    /// Until this time the cluster counts as clearing.
    busy_until: Instant,
    /// The end of the last step's pause.
    next_step_at: Instant,
    /// The share of a core that recent steps have used, as of `charged_at`.
    used_share: f64,
    charged_at: Instant,
}

impl BackgroundBudget {
    pub fn observe_batch(&mut self, now: Instant, batch: &CommittedBatch) {
        if batch.has_several_transactions() {
            self.busy_until = now + LOAD_PERIOD;
        }
    }

    pub fn get_next_step_time(&self) -> Instant {
        self.next_step_at.min(self.busy_until)
    }

    /// Records a step that begins at `now`, or after the current pause, and takes `cpu_time`.
    pub fn charge_step(&mut self, now: Instant, load_percent: u8, cpu_time: Duration) {
        if now >= self.busy_until {
            return *self = Self::default();
        }
        self.used_share *= (-now.duration_since(self.charged_at).div_duration_f64(LOAD_PERIOD)).exp();
        // The load includes `used_share`. Other processes see the same headroom, so each takes only half of it.
        let headroom = TARGET_LOAD - f64::from(load_percent) / 100.0;
        let share = (self.used_share + headroom / 2.0).clamp(MIN_SHARE, TARGET_LOAD);
        let earliest_start = Instant(now.0.saturating_sub(MAX_CREDIT.as_micros() as u64));
        self.next_step_at = self.next_step_at.max(earliest_start) + cpu_time.div_f64(share);
        self.used_share += cpu_time.div_duration_f64(LOAD_PERIOD);
        self.charged_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs steps of 1 ms for 20 s beside `other_load_percent`, and returns the load of the last 10 seconds.
    fn list_loads(other_load_percent: u64, is_clearing: bool) -> Vec<u64> {
        let busy_until = if is_clearing { Instant::NEVER } else { Instant(0) };
        let mut budget = BackgroundBudget { busy_until, ..Default::default() };
        let mut load_percent = other_load_percent;
        let run_second = |second: u64| {
            let mut step_count = 0;
            for now in (0..1000).map(|millisecond| Instant(second * 1_000_000 + millisecond * 1000)) {
                if now >= budget.get_next_step_time() {
                    budget.charge_step(now, load_percent as u8, Duration::from_millis(1));
                    step_count += 1;
                }
            }
            load_percent = other_load_percent + step_count / 10;
            load_percent
        };
        Vec::from_iter((0..20).map(run_second)).split_off(10)
    }

    #[test]
    fn work_fills_the_load_up_to_the_target() {
        for other_load_percent in [5, 20, 35] {
            let loads = list_loads(other_load_percent, true);
            assert!(loads.iter().all(|load| (47..=53).contains(load)), "{loads:?}");
        }
    }

    #[test]
    fn work_continues_above_the_target_load() {
        assert_eq!(list_loads(80, true), [90; 10]);
    }

    #[test]
    fn work_has_no_pauses_while_the_log_is_idle() {
        assert_eq!(list_loads(0, false), [100; 10]);
    }
}
