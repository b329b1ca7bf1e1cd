//! What clients saw during a fault, and after its end, when the machines return.

use std::ops::Range;

use serde::Serialize;

use super::ClearingGap;
use crate::measurements::Second;

/// A second is slow if its p99 exceeds that of the run's median second by this factor, or if no loop cleared in it.
const SLOW_FACTOR: f64 = 2.0;

/// Except for `gap_ms`, it covers the whole seconds of the timeline from the one in which the period starts.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Impact {
    /// The longest gap in clearing.
    pub gap_ms: u64,
    /// The highest p99 of the loops that cleared within one second.
    pub worst_p99_ms: Option<f64>,
    pub slow_second_count: usize,
    /// Attempts that were refused, timed out or had an unknown outcome.
    pub failed_attempt_count: u64,
    pub refused_attempt_count: u64,
}

pub(super) struct ImpactMeter<'a> {
    seconds: &'a [Second],
    gaps: &'a [ClearingGap],
    pub median_p99_ms: Option<f64>,
}

fn get_p99_ms(second: &Second) -> Option<f64> {
    second.cleared.get_quantile_ms(0.99)
}

impl<'a> ImpactMeter<'a> {
    pub fn new(seconds: &'a [Second], gaps: &'a [ClearingGap]) -> Self {
        let mut p99s_ms = Vec::from_iter(seconds.iter().filter_map(get_p99_ms));
        p99s_ms.sort_by(f64::total_cmp);
        Self { seconds, gaps, median_p99_ms: p99s_ms.get(p99s_ms.len() / 2).copied() }
    }

    pub fn measure_impact(&self, times_s: Range<f64>) -> Impact {
        let second_count = (times_s.end as usize).saturating_sub(times_s.start as usize).max(1);
        let seconds = || self.seconds.iter().skip(times_s.start as usize).take(second_count);
        let limit_ms = SLOW_FACTOR * self.median_p99_ms.unwrap_or(0.0);
        let gaps = self.gaps.iter().filter(|gap| gap.overlaps(&times_s));
        Impact {
            gap_ms: gaps.map(|gap| gap.duration_ms).max().unwrap_or(0),
            worst_p99_ms: seconds().filter_map(get_p99_ms).reduce(f64::max),
            slow_second_count: seconds()
                .filter(|second| get_p99_ms(second).is_none_or(|p99| p99 > limit_ms))
                .count(),
            failed_attempt_count: seconds().map(|second| second.failed_attempt_count).sum(),
            refused_attempt_count: seconds().map(|second| second.refused_attempt_count).sum(),
        }
    }
}
