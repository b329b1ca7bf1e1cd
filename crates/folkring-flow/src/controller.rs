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

use folkring_role::Context;
use folkring_role::pacing::SATURATED_LOAD_PERCENT;
use folkring_wire::credit::{Baseline, Demand, Grant};
use folkring_wire::{Instant, NodeId};

use crate::CreditDivider;

const SAMPLE_PERIOD: Duration = Duration::from_millis(50);
const HISTORY_DURATION: Duration = Duration::from_secs(2);
/// A new leader counts its predecessor's [`Baseline`] as a sample of this length. The first leader has none, and leaves
/// the gateways their initial credits for this long.
const INHERITED_DURATION: Duration = Duration::from_secs(1);
/// The queue that a saturated cluster keeps, and in which cancels wait too. Results cluster more
/// on a long path, so there it is up to the maximum.
pub const QUEUE_DELAY: Duration = Duration::from_millis(30);
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(70);
/// A higher latency is a queue, not a round trip.
pub(crate) const MAX_BASE_LATENCY: Duration = Duration::from_millis(300);
/// A write takes about this many ticks without any queue.
pub(crate) const BASE_LATENCY_TICKS: u32 = 3;
/// A latency above the target is a queue if it has risen within these bounds in each of this many samples. A longer round
/// trip or a slower commit raises it in a few large steps, also on a busy machine.
const MIN_LATENCY_RISE: Duration = Duration::from_millis(3);
const MAX_LATENCY_RISE: Duration = Duration::from_millis(40);
const RISING_SAMPLE_COUNT: usize = 6;
/// A time without any result counts as a stall from this length on.
const MIN_STALL_DURATION: Duration = Duration::from_millis(150);
/// A backlog is a queue after all if, over this time, its results have less than this share of the ordinary throughput.
const BACKLOG_TRIAL_DURATION: Duration = Duration::from_millis(400);
const MIN_BACKLOG_RATE_FACTOR: f64 = 0.5;
/// The rate that leases guarantee, in units of the mean throughput: with spare credits, and without them at a load of 100%.
pub(crate) const SPARE_RATE_FACTOR: f64 = 2.0;
const LIMITED_RATE_FACTOR: f64 = 0.75;
/// The most that they guarantee with scarce credits, in units of the planned requests. The gateways' shares are uneven, and their
/// writes arrive together in each tick, so the planned rate itself would delay a planned burst.
const PLANNED_RATE_FACTOR: f64 = 1.25;
/// Stale filters reject about half of the requests, which leaves room for bursts within the plan. Without them, the plan is this much larger.
const UNFILTERED_PLAN_FACTOR: f64 = 1.5;
/// Scarce credits mean an overload if, relative to the throughput before them, the completed writes exceed the first
/// factor, and the second together with the waiting ones. A leader without a reserve completes no more than before.
const MIN_OVERLOAD_RATE_FACTOR: f64 = 0.9;
const OVERLOAD_DEMAND_FACTOR: f64 = 1.3;
const MAX_LEASE_S: f64 = 1.0;
/// A standing queue would become the base latency. So while credits are scarce, they periodically allow no queue and
/// only this share of the throughput, for one sample. The interval is shorter than `HISTORY_DURATION`.
const DRAIN_RATE_FACTOR: f64 = 0.9;
const DRAIN_INTERVAL: Duration = Duration::from_millis(1_500);
/// The credits fall to zero while the replicas' lag rises through this range. Their reports are up to 200 ms old,
/// and at a lag of 1 s their machine logs stop reporting for them, which stalls every write.
const REPLICA_LAG_S: std::ops::Range<f64> = 0.3..0.75;
/// The leader logs the inputs of its grant, at most once per interval, while writes wait this long for credits.
const MIN_LOGGED_WAIT: Duration = Duration::from_millis(100);
const LOG_INTERVAL: Duration = Duration::from_secs(1);

struct Sample {
    start: Instant,
    completed_weight: u64,
    latency: Duration,
    /// The mean over one latency. After a pause, a single sample would hold only the fastest results.
    mean_latency: Duration,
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

pub(crate) fn compute_target_latency(base_latency: Duration) -> Duration {
    base_latency + base_latency.saturating_sub(QUEUE_DELAY).clamp(QUEUE_DELAY, MAX_QUEUE_DELAY)
}

/// The most writes that pass the gateways in a planned load with its bursts.
fn compute_planned_weight_per_s(context: &Context) -> f64 {
    let factor = if context.map().wide().write_gateways_follow_log { 1.0 } else { UNFILTERED_PLAN_FACTOR };
    factor * context.map().get_expected_load().requests_per_s as f64
}

impl Estimate {
    fn compute_target_latency(&self) -> Duration {
        compute_target_latency(self.base_latency)
    }
}

pub struct CreditController {
    divider: CreditDivider,
    /// The highest that the demands have repeated, until the first result arrives.
    inherited_baseline: Option<Baseline>,
    first_grant_at: Instant,
    samples: VecDeque<Sample>,
    sample_start: Instant,
    estimate: Estimate,
    /// Since when the demand has exceeded the credits, and when it last did.
    limited_times: Option<(Instant, Instant)>,
    /// The latency is above the target because of a queue. Leases then guarantee no rate.
    is_congested: bool,
    /// The first result after a recent election or stall, whose backlog can explain a high latency.
    backlog_start: Option<Instant>,
    /// When the last congestion began, and the throughput then, or the inherited limit. It shows a loss of capacity a second
    /// before the load does.
    last_congestion: Option<(Instant, f64)>,
    /// Since when the latency has also been far above the target. The queues are then drained, and a latency that
    /// remains is the new base latency.
    excess_since: Option<Instant>,
    /// Set while the load exceeds the plan or saturates a role. A drain does not empty every queue, so the base latency
    /// would keep rising.
    base_latency_limit: Option<Duration>,
    /// The mean throughput before the credits began to limit the load.
    ordinary_weight_per_s: f64,
    overloaded_until: Instant,
    next_log_at: Instant,
    grant: Option<Grant>,
}

impl CreditController {
    pub fn new(now: Instant) -> Self {
        Self {
            divider: CreditDivider::default(),
            inherited_baseline: Some(Baseline::default()),
            first_grant_at: now + INHERITED_DURATION,
            samples: VecDeque::new(),
            sample_start: now,
            estimate: Estimate::default(),
            limited_times: None,
            is_congested: false,
            backlog_start: None,
            last_congestion: None,
            excess_since: None,
            base_latency_limit: None,
            ordinary_weight_per_s: 0.0,
            overloaded_until: now,
            next_log_at: now,
            grant: None,
        }
    }

    /// The grant for each proxy.
    pub fn grant(&self) -> Option<Grant> {
        self.grant
    }

    /// Whether the cluster is slow because the load has risen beyond its capacity, rather than because of a fault.
    pub fn is_overloaded(&self) -> bool {
        self.sample_start < self.overloaded_until
    }

    /// Whether the credits limit the load, or an overload has just ended.
    pub fn has_scarce_credits(&self) -> bool {
        self.limited_times.is_some() || self.is_overloaded()
    }

    /// Whether more writes pass the gateways' filters than the cluster is planned to receive.
    pub fn exceeds_plan(&self, context: &Context) -> bool {
        self.estimate.peak_weight_per_s > compute_planned_weight_per_s(context)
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
        if self.inherited_baseline.is_some_and(|baseline| demand.baseline > baseline) {
            self.inherit_baseline(demand.baseline);
        }
        if context.now >= self.sample_start + SAMPLE_PERIOD && self.divider.completions.completed_weight > 0 {
            let limit =
                self.base_latency_limit.unwrap_or(QUEUE_DELAY.max(self.estimate.base_latency * 3 / 2));
            self.base_latency_limit = (self.exceeds_plan(context) || load_percent >= SATURATED_LOAD_PERCENT)
                .then_some(limit.max(context.get_tick_length() * BASE_LATENCY_TICKS));
            self.add_sample(context.now);
            // The samples can be from before the tick was lengthened. The fastest write saves one tick.
            self.estimate.base_latency =
                self.estimate.base_latency.max(context.get_tick_length() * (BASE_LATENCY_TICKS - 1));
            self.detect_congestion(context.now, load_percent);
        }
        let total = self.compute_total_grant(context, load_percent, replica_lag);
        context.set_gauge("sequencer_base_latency_us", self.estimate.base_latency.as_micros() as u64);
        context.set_gauge("sequencer_credits", total.credit_count);
        self.grant = (context.now >= self.first_grant_at).then(|| self.divider.divide_grant(total));
        self.log_shortage(context.now, total, load_percent, replica_lag);
    }

    /// A refusal at a gateway does not show which role has lowered the credits.
    fn log_shortage(&mut self, now: Instant, total: Grant, load_percent: u8, replica_lag: Duration) {
        let Estimate { mean_weight_per_s, latency, base_latency, .. } = self.estimate;
        let waiting_count = self.divider.sum_weights().saturating_sub(total.credit_count);
        if now >= self.next_log_at && waiting_count as f64 > mean_weight_per_s * MIN_LOGGED_WAIT.as_secs_f64()
        {
            self.next_log_at = now + LOG_INTERVAL;
            tracing::info!(
                waiting_count,
                total.credit_count,
                total.lease_us,
                writes_per_s = mean_weight_per_s as u64,
                ?latency,
                ?base_latency,
                self.is_congested,
                load_percent,
                ?replica_lag,
                "writes wait for credits"
            );
        }
    }

    fn inherit_baseline(&mut self, baseline: Baseline) {
        let start = Instant(self.sample_start.0.saturating_sub(INHERITED_DURATION.as_micros() as u64));
        let (weight_per_s, latency) =
            (baseline.weight_per_s as f64, Duration::from_micros(baseline.latency_us));
        let completed_weight = (weight_per_s * self.sample_start.duration_since(start).as_secs_f64()) as u64;
        // A sample without weight would have no mean latency.
        self.samples =
            [Sample { start, completed_weight: completed_weight.max(1), latency, mean_latency: latency }]
                .into();
        self.estimate = Estimate {
            mean_weight_per_s: weight_per_s,
            peak_weight_per_s: weight_per_s,
            latency,
            base_latency: latency,
        };
        (self.inherited_baseline, self.ordinary_weight_per_s) = (Some(baseline), weight_per_s);
        self.last_congestion = baseline.max_weight_per_s.map(|rate| (self.sample_start, rate as f64));
        self.first_grant_at = start;
    }

    fn add_sample(&mut self, now: Instant) {
        let Demand { completed_weight, latency_sum_us, .. } = self.divider.take_demand(now);
        let latency = Duration::from_micros(latency_sum_us / completed_weight);
        if self.inherited_baseline.take().is_some() || now >= self.sample_start + MIN_STALL_DURATION {
            self.backlog_start.get_or_insert(now);
        }
        self.samples.retain(|sample| now < sample.start + HISTORY_DURATION);
        self.samples.push_back(Sample {
            start: std::mem::replace(&mut self.sample_start, now),
            completed_weight,
            latency,
            mean_latency: latency,
        });
        let (_, mean_latency) = self.measure_results(latency);
        self.samples.back_mut().expect("a sample was added").mean_latency = mean_latency;
        let base_latency = self
            .samples
            .iter()
            .map(|sample| sample.mean_latency)
            .chain(self.base_latency_limit)
            .fold(MAX_BASE_LATENCY, Duration::min);
        let (mean_weight_per_s, _) = self.measure_results(HISTORY_DURATION);
        self.estimate = Estimate {
            mean_weight_per_s,
            // Results arrive in bursts, so a time below one latency would overstate the throughput.
            peak_weight_per_s: self.measure_results(latency.max(2 * SAMPLE_PERIOD)).0.max(mean_weight_per_s),
            latency,
            base_latency,
        };
    }

    fn detect_congestion(&mut self, now: Instant, load_percent: u8) {
        let latency = self.estimate.latency;
        let pairs = self.samples.iter().rev().zip(self.samples.iter().rev().skip(1));
        let rise_count = pairs
            .take_while(|(later, earlier)| {
                (MIN_LATENCY_RISE..MAX_LATENCY_RISE).contains(&later.latency.saturating_sub(earlier.latency))
            })
            .count();
        // The backlog of a stall has the latency of a queue, but drains unless the capacity is gone.
        self.backlog_start.take_if(|start| now >= *start + HISTORY_DURATION);
        let is_draining = |start| {
            now < start + BACKLOG_TRIAL_DURATION
                || self.measure_results(BACKLOG_TRIAL_DURATION).0
                    >= MIN_BACKLOG_RATE_FACTOR * self.ordinary_weight_per_s
        };
        let is_backlog = self.backlog_start.is_some_and(is_draining)
            && load_percent < SATURATED_LOAD_PERCENT
            && self.last_congestion.is_none();
        let previous_latency = self.samples.iter().rev().nth(1).map(|sample| sample.latency);
        let is_long_queue =
            previous_latency.is_some_and(|previous| (MAX_BASE_LATENCY..=latency).contains(&previous));
        let was_congested = self.is_congested;
        self.is_congested = latency > self.estimate.compute_target_latency()
            && (was_congested || !is_backlog && (rise_count >= RISING_SAMPLE_COUNT || is_long_queue));
        self.last_congestion.take_if(|(start, _)| now > *start + HISTORY_DURATION);
        if self.is_congested && !was_congested {
            self.last_congestion = Some((now, self.measure_results(latency).0));
        }
        let is_excessive = self.is_congested && latency > self.estimate.compute_target_latency() * 3 / 2;
        self.excess_since = is_excessive.then(|| self.excess_since.unwrap_or(now));
        let is_steady = self
            .samples
            .iter()
            .rev()
            .nth(RISING_SAMPLE_COUNT / 2)
            .is_some_and(|earlier| latency.abs_diff(earlier.latency) < MIN_LATENCY_RISE);
        let has_spare_capacity = self.limited_times.is_none() && load_percent < SATURATED_LOAD_PERCENT;
        let is_path_longer =
            is_steady && has_spare_capacity && latency > self.estimate.compute_target_latency();
        // A grant takes up to one latency to reach the gateways, and its effect another one to be reported.
        if is_path_longer
            || self.excess_since.is_some_and(|since| now > since + 2 * (latency + SAMPLE_PERIOD))
        {
            self.samples.iter_mut().for_each(|sample| sample.mean_latency = latency);
        }
    }

    /// Returns the weight per second and the mean latency of the newest samples that cover `min_duration`.
    fn measure_results(&self, min_duration: Duration) -> (f64, Duration) {
        if self.samples.is_empty() {
            return Default::default();
        }
        let (mut weight, mut latency_sum_s, mut duration) = (0.0, 0.0, Duration::ZERO);
        for sample in self.samples.iter().rev() {
            weight += sample.completed_weight as f64;
            latency_sum_s += sample.completed_weight as f64 * sample.latency.as_secs_f64();
            duration = self.sample_start.duration_since(sample.start);
            if duration >= min_duration {
                break;
            }
        }
        (weight / duration.as_secs_f64(), Duration::from_secs_f64(latency_sum_s / weight))
    }

    fn compute_total_grant(&mut self, context: &Context, load_percent: u8, replica_lag: Duration) -> Grant {
        let Estimate { mean_weight_per_s, peak_weight_per_s, base_latency, .. } = self.estimate;
        // The results of a queue arrive together, and credits for a peak above the capacity would fill it again.
        let load = f64::from(load_percent.max(1)) / 100.0;
        let capacity_weight_per_s =
            self.last_congestion.map_or(mean_weight_per_s / load, |(_, rate)| rate).max(mean_weight_per_s);
        let target_latency = self.estimate.compute_target_latency();
        let credit_count = (peak_weight_per_s.min(capacity_weight_per_s) * target_latency.as_secs_f64())
            .max(context.settings.min_in_flight_requests as f64);
        let limited_duration =
            self.track_limitation(context.now, self.divider.sum_weights() as f64 > credit_count);
        if limited_duration.is_none() && !self.is_overloaded() {
            self.ordinary_weight_per_s = mean_weight_per_s;
        } else if let Some(duration) = limited_duration.filter(|&duration| duration >= 2 * SAMPLE_PERIOD)
            && self.has_load_risen(context.now, duration.max(4 * SAMPLE_PERIOD) + self.estimate.latency)
        {
            self.overloaded_until = context.now + DRAIN_INTERVAL;
        }
        // Stalls and a load that starts make credits scarce too, and a lower rate shortens neither. So a planned load keeps the
        // rate for which the busiest role has capacity.
        let planned_weight_per_s = (PLANNED_RATE_FACTOR * compute_planned_weight_per_s(context))
            .min(self.last_congestion.map_or(SPARE_RATE_FACTOR * peak_weight_per_s, |(_, rate)| rate))
            .min(LIMITED_RATE_FACTOR * peak_weight_per_s / load);
        let rate_factor = if limited_duration.is_some() { LIMITED_RATE_FACTOR } else { SPARE_RATE_FACTOR };
        let leased_weight_per_s = planned_weight_per_s.max(rate_factor * mean_weight_per_s);
        let lease_s = if self.is_congested { MAX_LEASE_S } else { credit_count / leased_weight_per_s };

        let is_draining = self.excess_since.is_some_and(|since| since < self.sample_start)
            || limited_duration.is_some_and(|duration| {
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
            baseline: Baseline {
                max_weight_per_s: (self.last_congestion.map(|(_, rate)| rate))
                    .or((load_percent >= SATURATED_LOAD_PERCENT && limited_duration.is_some())
                        .then_some(LIMITED_RATE_FACTOR * mean_weight_per_s / load))
                    .map(|rate| rate as u64),
                weight_per_s: mean_weight_per_s as u64,
                latency_us: base_latency.as_micros() as u64,
            },
        }
    }

    /// The backlog of a stall raises the latest throughput, but not the mean over a `duration` that includes the stall.
    fn has_load_risen(&self, now: Instant, duration: Duration) -> bool {
        let [throughput_factor, waiting_factor] =
            [self.measure_results(duration).0, self.divider.sum_weights() as f64 / duration.as_secs_f64()]
                .map(|weight_per_s| weight_per_s / self.ordinary_weight_per_s);
        // Repeated stalls also make writes wait at the ordinary throughput, but few results arrive during a stall.
        let mut end = self.sample_start;
        let is_continuous = now < end + 2 * SAMPLE_PERIOD
            && self.samples.iter().rev().take(RISING_SAMPLE_COUNT).all(|sample| {
                let duration_s =
                    std::mem::replace(&mut end, sample.start).duration_since(sample.start).as_secs_f64();
                sample.completed_weight as f64 > self.estimate.mean_weight_per_s * duration_s / 2.0
            });
        is_continuous
            && throughput_factor > MIN_OVERLOAD_RATE_FACTOR
            && (self.is_overloaded() || throughput_factor + waiting_factor > OVERLOAD_DEMAND_FACTOR)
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
mod tests;
