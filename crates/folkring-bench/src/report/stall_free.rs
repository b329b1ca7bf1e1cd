//! The latencies without the requests that a generator's own stall may have delayed.

use std::collections::BTreeMap;

use serde::Serialize;

use super::LatencySummary;
use super::stages::{StageSummary, summarize_stages};
use crate::measurements::{Latencies, Measurements, Series};

/// A figure that rests on a smaller share of its requests does not count.
const MIN_KEPT_SHARE: f64 = 0.7;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct StallFreeLatency {
    #[serde(flatten)]
    pub summary: LatencySummary,
    pub omitted_share: f64,
    /// Whether it keeps at least 70% of the requests.
    pub is_valid: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct StallFreeReport {
    pub latency_ms: BTreeMap<&'static str, StallFreeLatency>,
    pub stages_ms: Vec<StageSummary>,
    /// The lengths of all generators' stalls in the measured time.
    pub stalls_ms: Option<LatencySummary>,
}

fn compute_kept_share(kept: &Latencies, all: &Latencies) -> f64 {
    kept.count_samples() as f64 / all.count_samples() as f64
}

/// The p99 of one second of the timeline. If too few of its loops were kept, it is that of all.
pub(super) fn get_second_p99_ms(measurements: &Measurements, second_index: usize) -> Option<f64> {
    let all = &measurements.seconds[second_index].cleared;
    let kept = measurements.stall_free.cleared_by_second.get(second_index);
    kept.filter(|kept| compute_kept_share(kept, all) >= MIN_KEPT_SHARE).unwrap_or(all).get_quantile_ms(0.99)
}

impl StallFreeReport {
    pub(super) fn new(measurements: &Measurements) -> Self {
        let series =
            Series::NAMES.into_iter().zip(&measurements.stall_free.latencies).zip(&measurements.latencies);
        let latencies = series.filter_map(|((name, kept), all)| {
            let (summary, kept_share) = (LatencySummary::new(kept)?, compute_kept_share(kept, all));
            Some((
                name,
                StallFreeLatency {
                    summary,
                    omitted_share: 1.0 - kept_share,
                    is_valid: kept_share >= MIN_KEPT_SHARE,
                },
            ))
        });
        Self {
            latency_ms: latencies.collect(),
            stages_ms: summarize_stages(&measurements.stall_free.stage_samples),
            stalls_ms: LatencySummary::new(&measurements.stall_durations),
        }
    }
}
