//! Decides whether a node is persistently slower than its alternative. No timeout detects such a node.
//!
//! Leaders, followers, proxies and log sources are all judged by the same rule. In each period, the tail-weighted delay
//! of the node is compared with that of an alternative, and the excess beyond a margin is summed up (a CUSUM test).
//! Only the difference counts, so a cluster that is slow or spread out everywhere changes nothing. A node that adds 20 ms
//! is slow after half a second, one that adds 5 ms after about 2 s, and one that stalls once, for however long, never.
//! See `journal/slow-machines.md`.

use std::time::Duration;

use crate::Context;

pub(crate) const COMPARISON_PERIOD: Duration = Duration::from_millis(110);
/// A busy node answers somewhat later than an idle alternative. The margin also grows with the alternative's delay.
const MIN_MARGIN_MS: f64 = 1.5;
const MARGIN_SHARE: f64 = 0.25;
/// The most that one period adds to the sum or subtracts from it.
const MAX_EXCESS_MS: f64 = 12.0;
const SLOW_SUM_MS: f64 = 4.0 * MAX_EXCESS_MS;
/// Above this load, a node makes the leader lengthen the tick.
const SATURATED_LOAD_PERCENT: u8 = 75;
const MIN_SWITCH_PAUSE: Duration = Duration::from_millis(500);
const MAX_PAUSE_EXPONENT: u32 = 4;

/// The fourth-power mean of delays. Unlike a mean or a median, it shows occasional stalls: if one sample in sixteen
/// is delayed, the result is half of that delay.
#[derive(Clone, Copy, Default)]
pub(crate) struct DelayMeter {
    power_sum: f64,
    sample_count: u32,
}

impl DelayMeter {
    pub fn record_delay(&mut self, delay: Duration) {
        self.power_sum += delay.as_secs_f64().powi(4);
        self.sample_count += 1;
    }

    /// Returns the result for the samples since the last call, if there were any.
    pub fn take_delay(&mut self) -> Option<Duration> {
        let Self { power_sum, sample_count } = std::mem::take(self);
        (sample_count > 0)
            .then(|| Duration::from_secs_f64((power_sum / f64::from(sample_count)).sqrt().sqrt()))
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct SlownessDetector {
    excess_sum_ms: f64,
    is_slow: bool,
}

impl SlownessDetector {
    /// Call it once per [`COMPARISON_PERIOD`]. `None` stands for a node that did not answer.
    pub fn compare_delays(&mut self, delay: Option<Duration>, alternative_delay: Option<Duration>) {
        let excess_ms = match [delay, alternative_delay].map(|delay| Some(delay?.as_secs_f64() * 1e3)) {
            [_, None] => -MAX_EXCESS_MS,
            [None, _] => MAX_EXCESS_MS,
            [Some(own_ms), Some(other_ms)] => own_ms - other_ms * (1.0 + MARGIN_SHARE) - MIN_MARGIN_MS,
        };
        self.excess_sum_ms =
            (self.excess_sum_ms + excess_ms.clamp(-MAX_EXCESS_MS, MAX_EXCESS_MS)).clamp(0.0, SLOW_SUM_MS);
        self.is_slow = self.excess_sum_ms >= SLOW_SUM_MS || (self.is_slow && self.is_suspected());
    }

    /// Stays true until the sum has returned to zero.
    pub fn is_slow(&self) -> bool {
        self.is_slow
    }

    pub fn is_suspected(&self) -> bool {
        self.excess_sum_ms > 0.0
    }
}

/// How long to wait before the next switch, after `futile_switch_count` consecutive ones have not helped. The work may
/// be what makes any node slow, or the observer itself may be slow.
pub(crate) fn compute_switch_pause(futile_switch_count: u8) -> Duration {
    futile_switch_count.checked_sub(1).map_or(Duration::ZERO, |exponent| {
        MIN_SWITCH_PAUSE * 4_u32.pow(u32::from(exponent).min(MAX_PAUSE_EXPONENT))
    })
}

/// The delay that this node causes although its messages are prompt: up to a tick while its CPU is saturated.
pub(crate) fn estimate_saturation_delay(context: &Context) -> Duration {
    let excess_percent = context.load_percent.min(100).saturating_sub(SATURATED_LOAD_PERCENT);
    context.get_tick_length() * excess_percent.into() / (100 - SATURATED_LOAD_PERCENT).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `get_delays_ms` returns both delays in a period. Returns the number of periods until the first node is slow.
    fn count_periods_until_slow(get_delays_ms: impl Fn(u64) -> [u64; 2]) -> Option<u64> {
        let mut detector = SlownessDetector::default();
        (1..1_000).find(|&period| {
            let [delay, alternative] = get_delays_ms(period).map(|ms| Some(Duration::from_millis(ms)));
            detector.compare_delays(delay, alternative);
            detector.is_slow()
        })
    }

    #[test]
    fn detects_a_larger_excess_sooner() {
        let period_counts = [62, 22, 7].map(|delay_ms| count_periods_until_slow(|_| [delay_ms, 2]));
        assert_eq!(period_counts, [4, 4, 16].map(Some));
    }

    #[test]
    fn ignores_small_differences_and_isolated_stalls() {
        assert_eq!(count_periods_until_slow(|_| [4, 2]), None);
        assert_eq!(count_periods_until_slow(|_| [440, 400]), None);
        assert_eq!(count_periods_until_slow(|period| [if period % 20 < 3 { 900 } else { 2 }, 2]), None);
    }
}
