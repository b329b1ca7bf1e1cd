//! What clients saw during a fault, and after its end, when the machines return.

use std::ops::Range;

use serde::Serialize;

use super::{ClearingGap, Timeline};

/// A second is slow if its stall-free p99 exceeds that of the run's median second by this factor, or if no loop cleared in it.
const SLOW_FACTOR: f64 = 2.0;

/// Except for `gap_ms`, it covers the whole seconds of the timeline from the one in which the period starts.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Impact {
    /// The longest gap in clearing.
    pub gap_ms: u64,
    /// The highest p99 of the loops that cleared within one second.
    pub worst_p99_ms: Option<f64>,
    pub worst_stall_free_p99_ms: Option<f64>,
    pub slow_second_count: usize,
    /// Attempts that were refused, timed out or had an unknown outcome.
    pub failed_attempt_count: u64,
    pub refused_attempt_count: u64,
}

pub(super) struct ImpactMeter<'a> {
    timeline: &'a Timeline,
    gaps: &'a [ClearingGap],
    pub median_p99_ms: Option<f64>,
}

impl<'a> ImpactMeter<'a> {
    pub fn new(timeline: &'a Timeline, gaps: &'a [ClearingGap]) -> Self {
        let mut p99s_ms = Vec::from_iter(timeline.stall_free_p99_ms.iter().flatten().copied());
        p99s_ms.sort_by(f64::total_cmp);
        Self { timeline, gaps, median_p99_ms: p99s_ms.get(p99s_ms.len() / 2).copied() }
    }

    pub fn measure_impact(&self, times_s: Range<f64>) -> Impact {
        let (timeline, start_index) = (self.timeline, times_s.start as usize);
        let end_index = (times_s.end as usize).max(start_index + 1).min(timeline.cleared.len());
        let indexes = || start_index.min(end_index)..end_index;
        let find_worst =
            |p99s_ms: &[Option<f64>]| p99s_ms[indexes()].iter().flatten().copied().reduce(f64::max);
        let is_slow = |p99_ms: &&Option<f64>| {
            p99_ms.zip(self.median_p99_ms).is_none_or(|(p99_ms, median_ms)| p99_ms > SLOW_FACTOR * median_ms)
        };
        let gaps = self.gaps.iter().filter(|gap| gap.overlaps(&times_s));
        Impact {
            gap_ms: gaps.map(|gap| gap.duration_ms).max().unwrap_or(0),
            worst_p99_ms: find_worst(&timeline.cleared_p99_ms),
            worst_stall_free_p99_ms: find_worst(&timeline.stall_free_p99_ms),
            slow_second_count: timeline.stall_free_p99_ms[indexes()].iter().filter(is_slow).count(),
            failed_attempt_count: timeline.failed_attempts[indexes()].iter().sum(),
            refused_attempt_count: timeline.refused_attempts[indexes()].iter().sum(),
        }
    }
}
