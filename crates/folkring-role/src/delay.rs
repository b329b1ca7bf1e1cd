//! The delays by which the rule of [`folkring_route`] judges a node. See `journal/slow-machines.md`.

use std::time::Duration;

use folkring_route::{COMPARISON_PERIOD_US, ExcessSum};
use folkring_wire::Instant;

use crate::Context;

pub const COMPARISON_PERIOD: Duration = Duration::from_micros(COMPARISON_PERIOD_US);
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

/// An [`ExcessSum`] with the cluster's margin, for the leader, its followers and whole machines.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub struct SlownessDetector(ExcessSum);

impl SlownessDetector {
    /// Call it once per [`COMPARISON_PERIOD`]. `None` stands for a node that did not answer.
    pub fn compare_delays(
        &mut self,
        context: &Context,
        delay: Option<Duration>,
        alternative_delay: Option<Duration>,
    ) {
        let [delay_us, alternative_us] =
            [delay, alternative_delay].map(|delay| Some(delay?.as_micros() as u64));
        self.0.compare_delays(delay_us, alternative_us, context.settings.slow_route_margin_ms * 1_000);
    }

    pub fn is_slow(&self) -> bool {
        self.0.is_slow()
    }

    pub fn is_suspected(&self) -> bool {
        self.0.is_suspected()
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
