//! How busy the machine is, and how much time its hypervisor withholds, from `/proc/stat`.

use std::time::Instant;

const AVERAGING_TIME_S: f64 = 10.0;
/// Assumed uncontended ticks, so that a few stolen ticks do not make an idle machine look contended.
const PRIOR_TICK_COUNT: f64 = 50.0;

/// Cumulative clock ticks of all cores.
#[derive(Clone, Copy, Default)]
pub struct CpuTimes {
    pub total: f64,
    pub idle: f64,
    pub stolen: f64,
}

impl CpuTimes {
    /// Returns `None` without a `/proc` file system.
    pub fn read() -> Option<Self> {
        let text = std::fs::read_to_string("/proc/stat").ok()?;
        let times: Vec<f64> = text.split_whitespace().skip(1).take(8).flat_map(str::parse).collect();
        let [_, _, _, idle, waiting, _, _, stolen] = times[..] else { return None };
        Some(Self { total: times.iter().sum(), idle: idle + waiting, stolen })
    }
}

/// A moving average of the stolen share of the time in which the machine had work. Unlike stolen time itself,
/// it is comparable between machines with different loads.
#[derive(Default)]
pub(crate) struct ContentionMeter {
    previous: Option<(Instant, CpuTimes)>,
    stolen_ticks: f64,
    runnable_ticks: f64,
}

impl ContentionMeter {
    /// Returns the average in percent.
    pub fn add_sample(&mut self, now: Instant, times: CpuTimes) -> u64 {
        if let Some((previous_time, previous)) = self.previous.replace((now, times)) {
            let decay = (-(now - previous_time).as_secs_f64() / AVERAGING_TIME_S).exp();
            self.stolen_ticks = self.stolen_ticks * decay + times.stolen - previous.stolen;
            self.runnable_ticks =
                self.runnable_ticks * decay + (times.total - times.idle) - (previous.total - previous.idle);
        }
        (100.0 * self.stolen_ticks / (self.runnable_ticks + PRIOR_TICK_COUNT)) as u64
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Each phase is a duration in seconds, with the idle and stolen ticks of each second.
    fn measure_contention(phases: &[(u32, f64, f64)]) -> u64 {
        let (mut meter, mut now, mut times) =
            (ContentionMeter::default(), Instant::now(), CpuTimes::default());
        let mut percent = meter.add_sample(now, times);
        for &(duration_s, idle, stolen) in phases {
            for _ in 0..duration_s {
                now += Duration::from_secs(1);
                times = CpuTimes {
                    total: times.total + 100.0,
                    idle: times.idle + idle,
                    stolen: times.stolen + stolen,
                };
                percent = meter.add_sample(now, times);
            }
        }
        percent
    }

    #[test]
    fn contention_is_the_recent_stolen_share_of_runnable_time() {
        assert_eq!(measure_contention(&[(60, 40.0, 30.0)]), 46);
        assert_eq!(measure_contention(&[(60, 40.0, 30.0), (30, 40.0, 0.0)]), 2);
        assert_eq!(measure_contention(&[(60, 100.0, 0.0), (1, 99.0, 1.0)]), 1);
    }
}
