//! The times in which a generator's machine did not run, and the measurements without the requests that they affect.
//!
//! A request is omitted if a stall overlaps the [`STALL_WINDOW_US`] from its scheduled time. Its response plays no
//! part in that decision. Omitting every request whose whole latency overlaps a stall would hide a slow server: a
//! request that waits 400 ms overlaps a stall far more often than one that waits 20 ms. With a fixed window both are
//! kept with the same probability. A later stall still lengthens a kept request, so latencies above the window are
//! upper bounds. See `journal/generator-stalls.md`.

use std::collections::VecDeque;
use std::ops::{AddAssign, Range};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::measurements::{Latencies, Series, get_or_extend, merge_elements};
use crate::system::StageTimes;

/// A shorter delay of a wake-up is not a stall.
pub(crate) const MIN_STALL_US: u64 = 5_000;
pub(crate) const STALL_WINDOW_US: u64 = 50_000;

/// The stalls of one generator, as far as its observers have reported them.
#[derive(Default)]
pub(crate) struct StallLog(Mutex<Stalls>);

#[derive(Default)]
struct Stalls {
    /// Ascending and disjoint.
    times_us: Vec<Range<u64>>,
    /// By observer: it has reported every stall that starts before this time.
    observed_until_us: Vec<u64>,
}

impl StallLog {
    /// Records that a sleep of observer `index` was due to end at `due_us`, and ended at `now_us`.
    pub fn record_wakeup(&self, index: usize, due_us: u64, now_us: u64) {
        let Stalls { times_us, observed_until_us } = &mut *self.0.lock();
        *get_or_extend(observed_until_us, index) = now_us;
        if now_us >= due_us + MIN_STALL_US {
            let overlapping = times_us.partition_point(|stall| stall.end < due_us)
                ..times_us.partition_point(|stall| stall.start <= now_us);
            let merged = times_us[overlapping.clone()].iter().fold(due_us..now_us, |merged, stall| {
                merged.start.min(stall.start)..merged.end.max(stall.end)
            });
            times_us.splice(overlapping, [merged]);
        }
    }

    /// The lengths of the stalls that start within `times_us`.
    pub fn list_durations_us(&self, times_us: &Range<u64>) -> Vec<u64> {
        let stalls = &self.0.lock().times_us;
        stalls
            .iter()
            .filter(|stall| times_us.contains(&stall.start))
            .map(|stall| stall.end - stall.start)
            .collect()
    }
}

impl Stalls {
    fn is_request_omitted(&self, scheduled_us: u64) -> bool {
        let next_stall = self.times_us.get(self.times_us.partition_point(|stall| stall.end <= scheduled_us));
        next_stall.is_some_and(|stall| stall.start < scheduled_us + STALL_WINDOW_US)
    }
}

/// A measurement of one request. A latency of `None` is a missing response.
#[derive(Clone, Debug)]
pub(crate) enum Sample {
    Latency {
        series: Series,
        latency_us: Option<u64>,
    },
    /// A loop that cleared in this second of the timeline.
    Clearing {
        second_index: usize,
        latency_us: u64,
    },
    Stages(Box<StageTimes>),
}

/// The counterparts of some [`Measurements`](crate::measurements::Measurements), without the omitted requests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StallFreeMeasurements {
    pub latencies: [Latencies; Series::NAMES.len()],
    pub cleared_by_second: Vec<Latencies>,
    pub stage_samples: Vec<StageTimes>,
    /// Scheduled times and samples whose window has not been observed yet. They stay on their generator.
    #[serde(skip)]
    undecided_samples: VecDeque<(u64, Sample)>,
}

impl StallFreeMeasurements {
    pub fn add_sample(&mut self, scheduled_us: u64, sample: Sample) {
        self.undecided_samples.push_back((scheduled_us, sample));
    }

    /// Records or omits the samples whose window every observer has passed.
    pub fn decide_observed_samples(&mut self, log: &StallLog) {
        let stalls = log.0.lock();
        self.decide_samples(&stalls, stalls.observed_until_us.iter().copied().min().unwrap_or(u64::MAX));
    }

    pub fn decide_all_samples(&mut self, log: &StallLog) {
        self.decide_samples(&log.0.lock(), u64::MAX);
    }

    fn decide_samples(&mut self, stalls: &Stalls, observed_until_us: u64) {
        while let Some((scheduled_us, sample)) =
            self.undecided_samples.pop_front_if(|entry| entry.0 + STALL_WINDOW_US <= observed_until_us)
        {
            match sample {
                _ if stalls.is_request_omitted(scheduled_us) => {}
                Sample::Latency { series, latency_us } => {
                    self.latencies[series as usize].record_latency(latency_us)
                }
                Sample::Clearing { second_index, latency_us } => {
                    get_or_extend(&mut self.cleared_by_second, second_index).record_latency(Some(latency_us));
                }
                Sample::Stages(times) => self.stage_samples.push(*times),
            }
        }
    }
}

impl AddAssign for StallFreeMeasurements {
    fn add_assign(&mut self, other: Self) {
        self.latencies.iter_mut().zip(other.latencies).for_each(|(total, part)| *total += part);
        merge_elements(&mut self.cleared_by_second, other.cleared_by_second, AddAssign::add_assign);
        self.stage_samples.extend(other.stage_samples);
        self.undecided_samples.extend(other.undecided_samples);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One request per millisecond for 20 s, and a generator that stalls for 10 ms in every 300.
    /// Returns the latencies of all requests, and of the kept ones.
    fn measure_requests(get_server_latency_us: impl Fn(u64) -> u64) -> (Latencies, Latencies) {
        let (log, mut all, mut stall_free) =
            (StallLog::default(), Latencies::default(), StallFreeMeasurements::default());
        let get_running_time_us = |time_us: u64| time_us.max(time_us / 300_000 * 300_000 + 10_000);
        let mut due_us = 0;
        log.record_wakeup(0, 0, 0);
        for scheduled_us in (0..20_000_000).step_by(1000) {
            if scheduled_us == get_running_time_us(scheduled_us) {
                log.record_wakeup(0, due_us, scheduled_us);
                due_us = scheduled_us + 1000;
            }
            let sent_us = get_running_time_us(scheduled_us);
            let latency_us =
                Some(get_running_time_us(sent_us + get_server_latency_us(sent_us)) - scheduled_us);
            all.record_latency(latency_us);
            stall_free.add_sample(scheduled_us, Sample::Latency { series: Series::Cleared, latency_us });
            stall_free.decide_observed_samples(&log);
        }
        stall_free.decide_all_samples(&log);
        (all, stall_free.latencies[Series::Cleared as usize].clone())
    }

    #[test]
    fn omits_the_delay_that_the_generator_causes() {
        let (all, kept) = measure_requests(|_| 20_000);
        assert!(all.get_quantile_ms(0.99) > Some(28.0), "{:?}", all.get_quantile_ms(0.99));
        assert!(kept.get_quantile_ms(1.0) < Some(20.2), "{:?}", kept.get_quantile_ms(1.0));
        assert_eq!(kept.count_samples() * 100 / all.count_samples(), 80);
    }

    #[test]
    fn keeps_a_server_stall_although_all_its_slowest_requests_overlap_a_generator_stall() {
        for end_us in (5_000_000..5_300_000).step_by(25_000) {
            let server_stall_us = end_us - 600_000..end_us;
            let (all, kept) = measure_requests(|sent_us| {
                20_000 + if server_stall_us.contains(&sent_us) { end_us - sent_us } else { 0 }
            });
            let [all_ms, kept_ms] = [all, kept].map(|latencies| latencies.get_quantile_ms(0.99).unwrap());
            assert!(
                all_ms > 400.0 && (kept_ms / all_ms - 1.0).abs() < 0.15,
                "{all_ms} and {kept_ms} at {end_us}"
            );
        }
    }

    #[test]
    fn merges_the_stalls_of_several_cores() {
        let log = StallLog::default();
        for (index, start_ms, end_ms) in
            [(0, 10, 20), (0, 30, 40), (0, 70, 80), (1, 15, 35), (1, 50, 54), (1, 55, 65)]
        {
            log.record_wakeup(index, start_ms * 1000, end_ms * 1000);
        }
        assert_eq!(log.list_durations_us(&(0..u64::MAX)), [30_000, 10_000, 10_000]);
    }
}
