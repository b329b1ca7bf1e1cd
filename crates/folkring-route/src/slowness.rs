//! Decides whether a node is persistently slower than its alternative. No timeout detects such a node.
//!
//! In each period, the delay of the node is compared with that of an alternative, and the excess beyond a margin is
//! summed up (a CUSUM test). Only the difference counts, so a cluster that is slow or spread out everywhere changes
//! nothing. A node that adds 20 ms is slow after half a second, one that adds 5 ms within 3 s, and one that stalls once,
//! for however long, never. See `journal/slow-machines.md`.

pub const COMPARISON_PERIOD_US: u64 = 110_000;
/// The most that one period adds to the sum or subtracts from it.
const MAX_EXCESS_US: i64 = 12_000;
const SLOW_SUM_US: i64 = 4 * MAX_EXCESS_US;

/// The longest delay that is not clearly worse than `alternative_us`. A busy node answers later than an idle one.
pub(crate) fn compute_tolerated_delay_us(alternative_us: u64, margin_us: u64) -> u64 {
    alternative_us + alternative_us / 2 + margin_us
}

#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct ExcessSum {
    sum_us: i64,
    is_slow: bool,
}

impl ExcessSum {
    /// Call it once per [`COMPARISON_PERIOD_US`]. `None` stands for a node that did not answer.
    pub fn compare_delays(&mut self, delay_us: Option<u64>, alternative_us: Option<u64>, margin_us: u64) {
        let excess_us = match (delay_us, alternative_us) {
            (_, None) => -MAX_EXCESS_US,
            (None, _) => MAX_EXCESS_US,
            (Some(delay_us), Some(alternative_us)) => {
                delay_us as i64 - compute_tolerated_delay_us(alternative_us, margin_us) as i64
            }
        };
        self.sum_us = (self.sum_us + excess_us.clamp(-MAX_EXCESS_US, MAX_EXCESS_US)).clamp(0, SLOW_SUM_US);
        self.is_slow = self.sum_us >= SLOW_SUM_US || (self.is_slow && self.is_suspected());
    }

    /// Stays true until the sum has returned to zero.
    pub fn is_slow(&self) -> bool {
        self.is_slow
    }

    /// Whether the node is slow and has not improved in the last period.
    pub(crate) fn is_at_limit(&self) -> bool {
        self.sum_us == SLOW_SUM_US
    }

    /// Whether the sum has reached the most that one period adds.
    pub(crate) fn has_clear_excess(&self) -> bool {
        self.sum_us >= MAX_EXCESS_US
    }

    pub fn is_suspected(&self) -> bool {
        self.sum_us > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `get_delays_ms` returns both delays in a period. Returns the number of periods until the first node is slow.
    fn count_periods_until_slow(get_delays_ms: impl Fn(u64) -> [u64; 2]) -> Option<u64> {
        let mut sum = ExcessSum::default();
        (1..1_000).find(|&period| {
            let [delay_us, alternative_us] = get_delays_ms(period).map(|ms| Some(ms * 1_000));
            sum.compare_delays(delay_us, alternative_us, 2_000);
            sum.is_slow()
        })
    }

    #[test]
    fn detects_a_larger_excess_sooner() {
        let period_counts = [62, 22, 7].map(|delay_ms| count_periods_until_slow(|_| [delay_ms, 2]));
        assert_eq!(period_counts, [4, 4, 24].map(Some));
    }

    #[test]
    fn ignores_small_differences_and_isolated_stalls() {
        assert_eq!(count_periods_until_slow(|_| [4, 2]), None);
        assert_eq!(count_periods_until_slow(|_| [440, 400]), None);
        assert_eq!(count_periods_until_slow(|period| [if period % 20 < 3 { 900 } else { 2 }, 2]), None);
    }
}
