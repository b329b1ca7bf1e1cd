//! Measures the feed lag of one stream: the time from a change's scheduled submit to its arrival.

use std::collections::VecDeque;
use std::ops::Range;

use crate::generator::Context;
use crate::measurements::Measurements;
use crate::observations::Observation;
use crate::schedule::Schedule;

/// A change can arrive before its acknowledgement makes it a sample, by at most the time of its retries.
const ARRIVAL_RETENTION_US: u64 = 10_000_000;

#[derive(Default)]
pub(super) struct LagMeter {
    /// Scheduled times that do not count, because the fleet was stalled or resynchronizing.
    pub exclusions_us: Vec<Range<u64>>,
    /// The last revision and the arrival time of recent frames.
    arrivals: VecDeque<(u64, u64)>,
    next_sample_index: usize,
}

impl LagMeter {
    pub fn record_arrival(&mut self, revision: u64, now_us: u64) {
        self.arrivals.push_back((revision, now_us));
    }

    /// Measures the samples that have arrived. If `is_final`, the others count as never delivered.
    pub fn measure_samples(
        &mut self,
        context: &Context,
        schedule: &Schedule,
        measurements: &mut Measurements,
        is_final: bool,
    ) {
        measurements.stall_free.decide_observed_samples(&context.stalls);
        // A copy, because a worker waits while the lock is held.
        let samples = context.progress.get_lag_samples()[self.next_sample_index..].to_vec();
        for sample in samples {
            let arrival =
                self.arrivals.get(self.arrivals.partition_point(|arrival| arrival.0 < sample.revision));
            if arrival.is_none() && !is_final {
                return;
            }
            self.next_sample_index += 1;
            if !self.exclusions_us.iter().any(|range| range.contains(&sample.scheduled_us)) {
                let lag_us = arrival.map(|arrival| arrival.1.saturating_sub(sample.scheduled_us));
                let lag = Observation::FeedLag { lag_us };
                measurements.record_observation(schedule, sample.scheduled_us, lag);
            }
        }
        let horizon_us = context.clock.get_time_us() - ARRIVAL_RETENTION_US;
        while self.arrivals.pop_front_if(|arrival| arrival.1 < horizon_us).is_some() {}
    }
}
