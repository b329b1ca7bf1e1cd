//! Decides whether a node is persistently slower than its alternative. No timeout detects such a node.
//!
//! Leaders, followers, proxies and log sources are all judged by the same rule. In each period, the tail-weighted delay
//! of the node is compared with that of an alternative, and the excess beyond a margin is summed up (a CUSUM test).
//! Only the difference counts, so a cluster that is slow or spread out everywhere changes nothing. A node that adds 20 ms
//! is slow after half a second, one that adds 5 ms within 3 s, and one that stalls once, for however long, never.
//! See `journal/slow-machines.md`.

use std::time::Duration;

use folkring_wire::Instant;

use crate::Context;

pub const COMPARISON_PERIOD: Duration = Duration::from_millis(110);
/// A busy node answers later than an idle one, so the margin is `slow_route_margin` plus this share of the alternative's delay.
const MARGIN_SHARE: f64 = 0.5;
/// The most that one period adds to the sum or subtracts from it.
const MAX_EXCESS_MS: f64 = 12.0;
const SLOW_SUM_MS: f64 = 4.0 * MAX_EXCESS_MS;
/// Bounds what one long stall, or a high loss rate, adds to a node's estimate of itself.
const MAX_OWN_DELAY: Duration = Duration::from_millis(20);
const TOLERATED_LOSS_PERCENT: f64 = 0.5;
/// A few lost packets cost a retransmission timeout each, too rarely for any one peer to notice within a second.
const DELAY_PER_LOSS_PERCENT: Duration = Duration::from_millis(10);
const DELAY_PER_STOLEN_PERCENT: Duration = Duration::from_micros(300);

/// The fourth-power mean of delays. Unlike a mean or a median, it shows occasional stalls: if one sample in sixteen
/// is delayed, the result is half of that delay.
#[derive(Clone, Copy, Default)]
pub struct DelayMeter {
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

#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub struct SlownessDetector {
    excess_sum_ms: f64,
    is_slow: bool,
}

impl SlownessDetector {
    /// Call it once per [`COMPARISON_PERIOD`]. `None` stands for a node that did not answer.
    pub fn compare_delays(
        &mut self,
        context: &Context,
        delay: Option<Duration>,
        alternative_delay: Option<Duration>,
    ) {
        let excess_ms = match [delay, alternative_delay].map(|delay| Some(delay?.as_secs_f64() * 1e3)) {
            [_, None] => -MAX_EXCESS_MS,
            [None, _] => MAX_EXCESS_MS,
            [Some(own_ms), Some(other_ms)] => {
                own_ms - other_ms * (1.0 + MARGIN_SHARE) - context.settings.slow_route_margin_ms as f64
            }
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

/// Measures a node's own stalls and queues without a message. The log brings it a sample of the leader's clock in
/// each tick, and a sample's lateness shows how long the node took to read it.
#[derive(Default)]
pub struct JitterMeter {
    /// The remote clock less the local one, for each sample of this period.
    offsets_us: Vec<i64>,
    period_end: Instant,
    mean_jitter: Duration,
}

impl JitterMeter {
    pub fn record_sample(&mut self, now: Instant, remote_clock_us: u64) {
        self.offsets_us.push(remote_clock_us.wrapping_sub(now.0) as i64);
        if now < self.period_end {
            return;
        }
        self.period_end = now + COMPARISON_PERIOD;
        let (mut meter, max_offset_us) = (DelayMeter::default(), self.offsets_us.iter().copied().max());
        for offset_us in self.offsets_us.drain(..) {
            meter.record_delay(Duration::from_micros(offset_us.abs_diff(max_offset_us.unwrap_or(0))));
        }
        let jitter = meter.take_delay().unwrap_or_default().min(MAX_OWN_DELAY);
        self.mean_jitter = (self.mean_jitter * 3 + jitter) / 4;
    }
}

/// The tail delay that the kernel's counters imply. Unlike a measured delay, it does not grow with the node's load.
pub fn estimate_host_delay(context: &Context) -> Duration {
    let loss_percent = (context.packet_loss_percent - TOLERATED_LOSS_PERCENT).max(0.0);
    let delay = DELAY_PER_LOSS_PERCENT.mul_f64(loss_percent)
        + DELAY_PER_STOLEN_PERCENT * context.stolen_percent.into();
    delay.min(MAX_OWN_DELAY)
}

/// The tail delay that this node adds to what passes through it. An occasional probe would miss most of it.
pub fn estimate_own_delay(context: &Context) -> Duration {
    context.tick_clock.jitter_meter.mean_jitter.max(estimate_host_delay(context))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `get_delays_ms` returns both delays in a period. Returns the number of periods until the first node is slow.
    fn count_periods_until_slow(get_delays_ms: impl Fn(u64) -> [u64; 2]) -> Option<u64> {
        let context = crate::build_context(Default::default());
        let mut detector = SlownessDetector::default();
        (1..1_000).find(|&period| {
            let [delay, alternative] = get_delays_ms(period).map(|ms| Some(Duration::from_millis(ms)));
            detector.compare_delays(&context, delay, alternative);
            detector.is_slow()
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
