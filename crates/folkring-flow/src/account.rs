//! The credits of one gateway.

use std::collections::VecDeque;
use std::time::Duration;

use folkring_role::Context;
use folkring_wire::credit::{Baseline, Demand, Grant};
use folkring_wire::{Instant, Settings};

use crate::controller::{
    BASE_LATENCY_TICKS, MAX_BASE_LATENCY, QUEUE_DELAY, SPARE_RATE_FACTOR, compute_target_latency,
};
use crate::turn_delay::TurnDelayMeter;

/// Writes that are admitted within this time share one lease.
const LEASE_RESOLUTION_US: u64 = 1_024;
/// After this time without a result from the leader, leases stop ending. It outlasts an election, and bounds the
/// backlog that an outage leaves in the proxies.
const MAX_SILENCE: Duration = Duration::from_secs(1);
/// A gateway that returns from an outage completes writes that are seconds old. With this limit, the mean exceeds
/// `MAX_BASE_LATENCY` only if about half of all results are late.
const MAX_REPORTED_LATENCY: Duration = MAX_BASE_LATENCY.saturating_mul(2);

#[derive(Default)]
pub struct CreditAccount {
    pub grant: Grant,
    /// Each lease's start, in units of `LEASE_RESOLUTION_US`, and the credits that it still holds.
    leases: VecDeque<(u64, u64)>,
    held_count: u64,
    /// When the first write after the leader's last result was admitted.
    silent_since: Option<Instant>,
    /// The latency of the first of the consecutive results that took longer than any round trip.
    first_excess_latency: Option<Duration>,
    /// That latency is still rising, unlike after a stall. The leader may not see one path's queue in the mean, so
    /// leases then stop ending too.
    is_path_congested: bool,
    turn_delay_meter: TurnDelayMeter,
    /// Writes that wait for this gateway's event loop are in no queue of the cluster. For them, the credits and the
    /// lease exceed `grant` by this share, which leaves the rate that the leases guarantee unchanged.
    extra_share: f64,
    completions: Demand,
}

impl CreditAccount {
    pub fn new(settings: &Settings) -> Self {
        Self {
            grant: Grant {
                credit_count: 4 * settings.min_in_flight_requests as u64,
                lease_us: QUEUE_DELAY.as_micros() as u64,
                baseline: Baseline::default(),
            },
            ..Self::default()
        }
    }

    pub fn record_turn(&mut self, now: Instant, is_full: bool) {
        self.turn_delay_meter.record_turn(now, is_full);
        self.extra_share = self.turn_delay_meter.get_delay().div_duration_f64(self.get_target_latency());
    }

    fn get_target_latency(&self) -> Duration {
        compute_target_latency(Duration::from_micros(self.grant.baseline.latency_us))
    }

    /// The weight at which a batch takes no more waiting writes, `interval` after the previous one.
    ///
    /// Credits that leave together return together. If one batch held them all, each role would be idle while the others
    /// handle it. The limit always allows [`SPARE_RATE_FACTOR`] times the throughput from which the grant was computed.
    pub fn compute_batch_limit(&self, interval: Duration) -> usize {
        let share = SPARE_RATE_FACTOR * interval.div_duration_f64(self.get_target_latency());
        // A longer path has more stages, so the credits need more batches.
        let min_share = (2 * QUEUE_DELAY).div_duration_f64(self.get_target_latency()).min(1.0)
            / f64::from(BASE_LATENCY_TICKS);
        (self.get_credit_count() as f64 * share.max(min_share) + 1.0) as usize
    }

    fn add_extra_share(&self, value: u64) -> u64 {
        value + (value as f64 * self.extra_share) as u64
    }

    /// Returns the part of `latency` that the cluster has caused. `proxy_time` is the part that the proxy has measured.
    pub fn subtract_turn_delay(&self, latency: Duration, proxy_time: Duration) -> Duration {
        latency.saturating_sub(self.turn_delay_meter.get_delay()).max(proxy_time.min(latency))
    }

    pub fn get_credit_count(&self) -> usize {
        self.add_extra_share(self.grant.credit_count) as usize
    }

    pub fn has_credit(&self) -> bool {
        self.held_count < self.get_credit_count() as u64
    }

    /// A cancel or a large write may take more credits than remain.
    pub fn take_credits(&mut self, now: Instant, weight: usize) {
        let (start, weight) = (now.0 / LEASE_RESOLUTION_US, weight as u64);
        match self.leases.back_mut() {
            Some((last_start, count)) if *last_start == start => *count += weight,
            _ => self.leases.push_back((start, weight)),
        }
        self.held_count += weight;
        self.silent_since.get_or_insert(now);
    }

    pub fn record_result(&mut self, admitted_at: Instant, latency: Duration, weight: usize) {
        let (start, weight) = (admitted_at.0 / LEASE_RESOLUTION_US, weight as u64);
        if let Ok(index) = self.leases.binary_search_by_key(&start, |&(start, _)| start) {
            let count = &mut self.leases[index].1;
            assert!(*count >= weight, "a result returns {weight} credits to a lease that holds {count}");
            *count -= weight;
            self.held_count -= weight;
        }
        self.first_excess_latency =
            (latency > MAX_BASE_LATENCY).then(|| self.first_excess_latency.unwrap_or(latency));
        self.is_path_congested = self.first_excess_latency.is_some_and(|first| latency > first + QUEUE_DELAY);
        self.record_completion(latency, weight);
    }

    /// Adds `weight` to the throughput in the next demand, and returns no credit.
    pub fn record_completion(&mut self, latency: Duration, weight: u64) {
        self.completions.completed_weight += weight;
        self.completions.latency_sum_us += weight * latency.min(MAX_REPORTED_LATENCY).as_micros() as u64;
    }

    pub fn record_leader_result(&mut self) {
        self.silent_since = None;
    }

    /// With `is_waiting`, also requests a poll for the end of the next lease.
    pub fn end_leases(&mut self, context: &mut Context, is_waiting: bool) {
        let is_suspended = self.is_path_congested
            || self.silent_since.is_some_and(|since| context.now > since + MAX_SILENCE);
        while let Some(&(start, count)) = self.leases.front() {
            let end = Instant((start + 1) * LEASE_RESOLUTION_US + self.add_extra_share(self.grant.lease_us));
            if count > 0 && (is_suspended || context.now < end) {
                if is_waiting && !is_suspended {
                    context.request_poll(end);
                }
                return;
            }
            self.leases.pop_front();
            self.held_count -= count;
        }
        assert_eq!(self.held_count, 0, "held_count includes credits that belong to no lease");
    }

    pub fn take_demand(&mut self, queued_weight: usize) -> Demand {
        Demand {
            weight: (self.held_count as f64 / (1.0 + self.extra_share)).ceil() as u64 + queued_weight as u64,
            baseline: self.grant.baseline,
            ..std::mem::take(&mut self.completions)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use folkring_test_support::build_context;
    use folkring_wire::Role;

    #[test]
    fn batch_takes_a_third_of_the_credits_unless_batches_are_rare() {
        let grant = Grant {
            credit_count: 100,
            lease_us: 0,
            baseline: Baseline { weight_per_s: 0, latency_us: 10_000, ..Baseline::default() },
        };
        let account = CreditAccount { grant, ..Default::default() };
        let limits =
            [0, 5, 10, 20].map(|interval_ms| account.compute_batch_limit(Duration::from_millis(interval_ms)));
        assert_eq!(limits, [34, 34, 51, 101]);
    }

    #[test]
    fn only_full_turns_add_credits_and_are_subtracted_from_the_latency() {
        let grant = Grant {
            credit_count: 100,
            lease_us: 0,
            baseline: Baseline { weight_per_s: 0, latency_us: 10_000, ..Baseline::default() },
        };
        let (mut account, mut now) = (CreditAccount { grant, ..Default::default() }, Instant(0));
        // Two turns of 100 ms are five times the target latency of 40 ms.
        for (is_full, expected_count, expected_ms) in [(false, 100, 250), (true, 600, 50), (false, 100, 250)]
        {
            for _ in 0..50 {
                now.0 += 100_000;
                account.record_turn(now, is_full);
            }
            assert!(account.get_credit_count().abs_diff(expected_count) <= 1);
            for proxy_ms in [10, 180] {
                let [latency, proxy_time] = [250, proxy_ms].map(Duration::from_millis);
                let latency_ms = account.subtract_turn_delay(latency, proxy_time).as_millis() as u64;
                assert!(latency_ms.abs_diff(proxy_ms.max(expected_ms)) <= 1, "latency_ms is {latency_ms}");
            }
        }
    }

    #[test]
    fn credits_return_by_lease_until_the_leader_has_been_silent_for_a_second() {
        let context = &mut build_context(Role::Gateway, Settings::default());
        let mut account = CreditAccount::new(&context.settings);
        account.grant = Grant { credit_count: 10, lease_us: 100_000, baseline: Baseline::default() };
        let mut admitted_counts = [0; 3];
        for now_ms in 0..3_000 {
            context.now = Instant(now_ms * 1_000);
            if now_ms == 2_000 {
                // Its lease has ended, so it returns no credit.
                account.record_result(Instant(0), Duration::from_micros(1), 1);
                assert!(!account.has_credit());
                account.record_leader_result();
            }
            account.end_leases(context, true);
            while account.has_credit() {
                account.take_credits(context.now, 1);
                admitted_counts[now_ms as usize / 1_000] += 1;
            }
        }
        assert_eq!(admitted_counts, [100, 0, 100]);
    }
}
