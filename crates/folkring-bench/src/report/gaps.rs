//! Gaps in clearing: times in which loops were acknowledged at less than a tenth of the run's mean rate.
//!
//! The rate need not be zero, because a retry of an earlier commit or a generator that reads its socket late would
//! otherwise divide one gap into several short ones.

use std::ops::Range;

use serde::Serialize;

const GAP_RATE_SHARE: f64 = 0.1;
/// A gap counts if this many loops would clear during it at the mean rate, which chance does not explain.
const MIN_GAP_LOOP_COUNT: f64 = 30.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct ClearingGap {
    pub start_s: f64,
    pub duration_ms: u64,
}

impl ClearingGap {
    /// Shorter gaps are reported only with the fault during which they occur.
    pub(super) fn is_long(&self) -> bool {
        self.duration_ms >= 100
    }

    pub(super) fn overlaps(&self, times_s: &Range<f64>) -> bool {
        self.start_s < times_s.end && self.start_s + self.duration_ms as f64 / 1e3 > times_s.start
    }
}

/// `cleared_counts` has one element per millisecond. A gap ends where its deficit against the gap rate is largest.
pub(super) fn find_clearing_gaps(cleared_counts: &[u32], duration_s: f64) -> Vec<ClearingGap> {
    let end_ms = (duration_s * 1e3) as usize;
    let get_count = |time_ms: usize| f64::from(cleared_counts.get(time_ms).copied().unwrap_or(0));
    let mean_count = (0..end_ms).map(get_count).sum::<f64>() / end_ms as f64;
    if mean_count == 0.0 {
        return vec![ClearingGap { start_s: 0.0, duration_ms: end_ms as u64 }];
    }
    let (mut gaps, mut start_ms) = (Vec::new(), 0);
    while start_ms < end_ms {
        let (mut deficit, mut max_deficit, mut duration_ms) = (0.0, 0.0, 0);
        for time_ms in start_ms..end_ms {
            deficit += GAP_RATE_SHARE * mean_count - get_count(time_ms);
            if deficit <= 0.0 {
                break;
            } else if deficit > max_deficit {
                (max_deficit, duration_ms) = (deficit, time_ms + 1 - start_ms);
            }
        }
        if duration_ms as f64 * mean_count >= MIN_GAP_LOOP_COUNT {
            gaps.push(ClearingGap { start_s: start_ms as f64 / 1e3, duration_ms: duration_ms as u64 });
        }
        start_ms += duration_ms.max(1);
    }
    gaps
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn single_acknowledgements_do_not_divide_a_gap() {
        let mut counts = vec![10; 10_000];
        counts[2_000..2_380].fill(0);
        (counts[2_100], counts[2_250]) = (3, 20);
        counts[2_500..2_530].fill(0);
        let expected =
            [(2.0, 380), (2.5, 30)].map(|(start_s, duration_ms)| ClearingGap { start_s, duration_ms });
        assert_eq!(find_clearing_gaps(&counts, 10.0), expected);
    }

    #[test]
    fn run_without_cleared_loops_is_one_gap() {
        assert_eq!(find_clearing_gaps(&[], 2.0), [ClearingGap { start_s: 0.0, duration_ms: 2000 }]);
    }
}
