//! Tells clients and operators where a write's time went: in a response header, in a sample of a stream's results,
//! and in the gateway's log for slow writes.

use std::time::{Duration, Instant};

use axum::http::HeaderValue;
use axum::response::Response;
use folkring_api::v1;
use folkring_book::WriteResult;
use folkring_wire::StageTimes;

use crate::metrics::OperationKind;

/// One in this many committed results on a gateway's streams carries its stage times.
const SAMPLE_INTERVAL: u32 = 64;
const SLOW_WRITE_DURATION: Duration = Duration::from_millis(250);
const MIN_LOG_INTERVAL: Duration = Duration::from_secs(1);

/// gRPC clients receive the header as response metadata.
pub fn add_timing_header(mut response: Response, stage_times: &StageTimes) -> Response {
    let value = HeaderValue::try_from(stage_times.to_string()).expect("stage names and numbers are ASCII");
    response.headers_mut().insert("server-timing", value);
    response
}

pub fn encode_stage_times(stage_times: &StageTimes) -> Vec<v1::StageTime> {
    let stages = stage_times.list_stages();
    stages.map(|(stage, duration_us)| v1::StageTime { stage: stage.to_owned(), duration_us }).collect()
}

#[derive(Default)]
pub struct TimingSampler {
    commit_count: u32,
    last_log_time: Option<Instant>,
    /// Since the last log line.
    slow_write_count: u64,
}

impl TimingSampler {
    /// Returns whether the streamed `result` should carry its stage times.
    pub fn select_result(&mut self, result: &WriteResult) -> bool {
        let is_commit = matches!(result, WriteResult::Committed(_));
        self.commit_count = (self.commit_count + u32::from(is_commit)) % SAMPLE_INTERVAL;
        is_commit && self.commit_count == 1
    }

    /// Returns whether it wrote a log line.
    pub fn log_if_slow(
        &mut self,
        now: Instant,
        latency: Duration,
        (kind, outcome): (OperationKind, v1::Outcome),
        stage_times: &StageTimes,
    ) -> bool {
        if latency < SLOW_WRITE_DURATION {
            return false;
        }
        self.slow_write_count += 1;
        if self.last_log_time.is_some_and(|time| now < time + MIN_LOG_INTERVAL) {
            return false;
        }
        self.last_log_time = Some(now);
        let slow_write_count = std::mem::take(&mut self.slow_write_count);
        tracing::warn!(?kind, ?outcome, %stage_times, slow_write_count, "slow write");
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logs_only_slow_writes_and_one_per_interval() {
        let (mut sampler, start) = (TimingSampler::default(), Instant::now());
        let logged = [(0, 249), (0, 250), (999, 900), (1_000, 900)].map(|(time_ms, latency_ms)| {
            let (now, latency) = (start + Duration::from_millis(time_ms), Duration::from_millis(latency_ms));
            let description = (OperationKind::Post, v1::Outcome::Committed);
            sampler.log_if_slow(now, latency, description, &StageTimes::default())
        });
        assert_eq!(logged, [false, true, false, true]);
    }
}
