//! The leader's choice of the cluster's credits and their lease.
//!
//! The credits suffice for the measured throughput at the *base latency*, which is the lowest recent one, plus a short
//! queue. At 100,000 writes/s and 15 ms that is 100,000 * (15 + 30) ms = 4,500 credits. While the cluster has capacity,
//! they allow three times the throughput, and grow with it. Once a proxy, a sequencer or a machine log is saturated, the
//! throughput stops growing, and the queue before that role stays at 30 ms.
//!
//! Replicas apply the log after the acknowledgement, so their backlog is in no latency. It reduces the credits directly.

use std::collections::VecDeque;
use std::time::Duration;

use super::{CreditDivider, Demand, Grant};
use crate::{Context, Instant, NodeId};

const SAMPLE_PERIOD: Duration = Duration::from_millis(50);
const HISTORY_DURATION: Duration = Duration::from_secs(2);
/// A new leader grants nothing for this long, so its predecessor's grants remain while the backlog of the election clears.
const WARMUP_DURATION: Duration = Duration::from_secs(1);
/// The queue that a saturated cluster keeps, unless half of the base latency is more. Cancels wait in it too.
pub(super) const QUEUE_DELAY: Duration = Duration::from_millis(30);
/// A higher latency is a queue, not a round trip.
const MAX_BASE_LATENCY: Duration = Duration::from_millis(300);
/// From this load of the busiest role on, a latency above the target is taken to be a queue too.
const SATURATED_LOAD_PERCENT: u8 = 70;
/// The rate that leases guarantee, in units of the mean throughput: with spare credits, and without.
const SPARE_RATE_FACTOR: f64 = 2.0;
const LIMITED_RATE_FACTOR: f64 = 0.75;
const MAX_LEASE_S: f64 = 1.0;
/// A standing queue would become the base latency. So while credits are scarce, they periodically allow no queue and
/// only this share of the throughput, for one sample. The interval is shorter than `HISTORY_DURATION`.
const DRAIN_RATE_FACTOR: f64 = 0.7;
const DRAIN_INTERVAL: Duration = Duration::from_millis(1_500);
/// The credits fall to zero while the replicas' lag rises through this range. Their reports are up to 200 ms old.
const REPLICA_LAG_S: std::ops::Range<f64> = 0.35..0.9;

struct Sample {
    start: Instant,
    completed_weight: u64,
    latency: Duration,
}

/// What the samples say about the cluster.
#[derive(Default)]
struct Estimate {
    mean_weight_per_s: f64,
    /// The higher of the mean and the latest throughput.
    peak_weight_per_s: f64,
    latency: Duration,
    base_latency: Duration,
}

pub(crate) struct CreditController {
    divider: CreditDivider,
    started_at: Instant,
    samples: VecDeque<Sample>,
    sample_start: Instant,
    estimate: Estimate,
    /// Since when the demand has exceeded the credits, and when it last did.
    limited_times: Option<(Instant, Instant)>,
    grant: Option<Grant>,
}

impl CreditController {
    pub fn new(now: Instant) -> Self {
        Self {
            divider: CreditDivider::default(),
            started_at: now,
            samples: VecDeque::new(),
            sample_start: now,
            estimate: Estimate::default(),
            limited_times: None,
            grant: None,
        }
    }

    /// The grant for each proxy.
    pub fn grant(&self) -> Option<Grant> {
        self.grant
    }

    /// `load_percent` is that of the busiest role.
    pub fn record_demand(
        &mut self,
        context: &mut Context,
        proxy: NodeId,
        demand: Demand,
        load_percent: u8,
        replica_lag: Duration,
    ) {
        self.divider.record_demand(context.now, proxy, demand);
        if context.now >= self.sample_start + SAMPLE_PERIOD && self.divider.completions.completed_weight > 0 {
            self.add_sample(context.now);
        }
        let total = self.compute_total_grant(context, load_percent, replica_lag);
        context.set_gauge("sequencer_credits", total.credit_count);
        self.grant =
            (context.now >= self.started_at + WARMUP_DURATION).then(|| self.divider.divide_grant(total));
    }

    fn add_sample(&mut self, now: Instant) {
        let Demand { completed_weight, latency_sum_us, .. } = self.divider.take_demand(now);
        let latency = Duration::from_micros(latency_sum_us / completed_weight);
        self.samples.retain(|sample| now < sample.start + HISTORY_DURATION);
        self.samples.push_back(Sample {
            start: std::mem::replace(&mut self.sample_start, now),
            completed_weight,
            latency,
        });
        let base_latency =
            self.samples.iter().map(|sample| sample.latency).fold(MAX_BASE_LATENCY, Duration::min);
        let mean_weight_per_s = self.measure_throughput(HISTORY_DURATION);
        self.estimate = Estimate {
            mean_weight_per_s,
            // Results arrive in bursts, so a time below one latency would overstate the throughput.
            peak_weight_per_s: self.measure_throughput(latency.max(2 * SAMPLE_PERIOD)).max(mean_weight_per_s),
            latency,
            base_latency,
        };
    }

    /// Returns the weight per second of the newest samples that cover `min_duration`.
    fn measure_throughput(&self, min_duration: Duration) -> f64 {
        let (mut weight, mut duration) = (0, Duration::ZERO);
        for sample in self.samples.iter().rev() {
            if duration < min_duration {
                (weight, duration) =
                    (weight + sample.completed_weight, self.sample_start.duration_since(sample.start));
            }
        }
        weight as f64 / duration.as_secs_f64()
    }

    fn compute_total_grant(&mut self, context: &Context, load_percent: u8, replica_lag: Duration) -> Grant {
        let Estimate { mean_weight_per_s, peak_weight_per_s, latency, base_latency } = self.estimate;
        let target_latency = base_latency + QUEUE_DELAY.max(base_latency / 2);
        let credit_count = (peak_weight_per_s * target_latency.as_secs_f64())
            .max(context.settings.min_in_flight_requests as f64);
        let limited_duration =
            self.track_limitation(context.now, self.divider.sum_weights() as f64 > credit_count);
        let max_latency =
            if load_percent >= SATURATED_LOAD_PERCENT { target_latency } else { MAX_BASE_LATENCY };
        let rate_factor = if limited_duration.is_some() { LIMITED_RATE_FACTOR } else { SPARE_RATE_FACTOR };
        let lease_s = if latency > max_latency {
            MAX_LEASE_S
        } else {
            credit_count / (rate_factor * mean_weight_per_s)
        };

        let is_draining = limited_duration.is_some_and(|duration| {
            duration >= DRAIN_INTERVAL
                && duration.as_micros() % DRAIN_INTERVAL.as_micros()
                    < (target_latency + 2 * SAMPLE_PERIOD).as_micros()
        });
        let lag_factor =
            (REPLICA_LAG_S.end - replica_lag.as_secs_f64()) / (REPLICA_LAG_S.end - REPLICA_LAG_S.start);
        let factor = lag_factor.clamp(0.0, 1.0)
            * if is_draining {
                DRAIN_RATE_FACTOR * base_latency.div_duration_f64(target_latency)
            } else {
                1.0
            };
        Grant {
            credit_count: (credit_count * factor) as u64,
            lease_us: (lease_s.min(MAX_LEASE_S) * 1e6) as u64,
        }
    }

    /// Returns for how long the credits have limited the load. A gap shorter than two samples does not end that time.
    fn track_limitation(&mut self, now: Instant, is_limited: bool) -> Option<Duration> {
        self.limited_times.take_if(|(_, last)| now > *last + 2 * SAMPLE_PERIOD);
        if is_limited {
            self.limited_times.get_or_insert((now, now)).1 = now;
        }
        self.limited_times.map(|(first, _)| now.duration_since(first))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flow::CreditAccount;
    use crate::gateway::tests::build_context;
    use crate::{Role, Settings};

    /// One gateway floods a cluster that acknowledges any load after 10 ms, but applies only 100 writes per millisecond.
    #[test]
    fn replicas_that_limit_the_throughput_stay_less_than_a_second_behind() {
        let context = &mut build_context(Role::Sequencer, Settings::default());
        let (mut controller, mut account) =
            (CreditController::new(context.now), CreditAccount::new(&context.settings));
        let (mut admitted_counts, mut backlogs) = (Vec::new(), vec![0_usize; 200]);
        for now_ms in 0..20_000_usize {
            context.now = Instant(now_ms as u64 * 1_000);
            if let Some(admitted_ms) = now_ms.checked_sub(10) {
                account.record_result(
                    Instant(admitted_ms as u64 * 1_000),
                    context.now,
                    admitted_counts[admitted_ms],
                );
                account.record_leader_result();
            }
            account.end_leases(context, false);
            let (offered_count, mut admitted_count) = (if now_ms < 2_000 { 50 } else { 250 }, 0);
            while admitted_count < offered_count && account.has_credit() {
                account.take_credits(context.now, 1);
                admitted_count += 1;
            }
            admitted_counts.push(admitted_count);
            backlogs.push((backlogs[now_ms + 199] + admitted_count).saturating_sub(100));
            // The replicas' report is 200 ms old.
            let replica_lag = Duration::from_millis(backlogs[now_ms] as u64 / 100 + 200);
            let demand = account.take_demand(250 * (offered_count - admitted_count));
            controller.record_demand(context, NodeId(1), demand, 0, replica_lag);
            account.grant = controller.grant().unwrap_or(account.grant);
        }
        let (minimum, maximum) = (backlogs[2_500..].iter().min(), backlogs.iter().max());
        assert!(
            minimum > Some(&0) && maximum < Some(&100_000),
            "the backlog ranges from {minimum:?} to {maximum:?}"
        );
    }
}
