//! How much work a gateway may have in flight.
//!
//! The window is steered so that the mean commit latency stays at a target. High latency has causes that a smaller
//! window cannot remove, though, and shrinking then only loses throughput:
//!
//! - **A stall.** The window shrinks at most once per round trip, and never below what the best recent throughput
//!   needs at the base latency, which is the lowest recent mean.
//! - **A slow path.** The target rises with the base latency. A standing queue would look like a slow path, so
//!   congested gateways periodically halve their windows to measure without it. They do so together, by log time.

use std::time::Duration;

use folkring_book::UnixMillis;

use crate::{Context, Instant, Settings};

/// A period lasts `target_latency`, and "recent" means the current and the previous cycle.
const CYCLE_PERIOD_COUNT: u64 = 16;
const PROBE_PERIOD_COUNT: u64 = 4;
const TARGET_PER_BASE_LATENCY: f64 = 1.5;
const FLOOR_PER_BASE_LATENCY: f64 = 1.25;
/// In units of `target_latency`. A probe is too short to drain a longer queue.
const MAX_BASE_LATENCY: f64 = PROBE_PERIOD_COUNT as f64 / TARGET_PER_BASE_LATENCY;
const MAX_GROWTH_FACTOR: f64 = 1.5;
/// Below the target, the window grows to this multiple of the weight in flight, so that a burst need not wait for it.
const HEADROOM_FACTOR: f64 = 2.0;

/// Sums over the commits of one period.
#[derive(Default)]
struct Period {
    end: Instant,
    commit_count: u32,
    latency_sum: Duration,
    in_flight_sum: usize,
    has_backlog: bool,
}

#[derive(Clone, Copy)]
struct Cycle {
    index: u64,
    min_latency_s: f64,
    max_weight_per_s: f64,
    period_count: u32,
    /// Periods with a backlog and a latency near the target or above.
    congested_period_count: u32,
}

impl Cycle {
    fn new(index: u64) -> Self {
        Self {
            index,
            min_latency_s: f64::INFINITY,
            max_weight_per_s: 0.0,
            period_count: 0,
            congested_period_count: 0,
        }
    }
}

pub(super) struct Window {
    size: usize,
    period: Period,
    /// The current cycle and the previous one.
    cycles: [Cycle; 2],
    is_probing: bool,
    /// Until then, latencies do not show the effect of `size`.
    next_adjustment_at: Instant,
}

impl Window {
    pub(super) fn new(settings: &Settings) -> Self {
        Self {
            size: (settings.min_in_flight_requests * 4).min(settings.max_in_flight_requests),
            period: Period::default(),
            cycles: [Cycle::new(0); 2],
            is_probing: false,
            next_adjustment_at: Instant::default(),
        }
    }

    pub(super) fn get_limit(&self) -> usize {
        if self.is_probing { self.size.div_ceil(2) } else { self.size }
    }

    pub(super) fn observe_log_time(&mut self, settings: &Settings, log_time: UnixMillis) {
        let period_index = log_time / settings.target_latency_ms.max(1);
        let (cycle_index, last) = (period_index / CYCLE_PERIOD_COUNT, self.cycles[0]);
        if cycle_index != last.index {
            self.cycles = [Cycle::new(cycle_index), last];
            self.is_probing = last.congested_period_count * 2 > last.period_count;
        }
        self.is_probing &= period_index % CYCLE_PERIOD_COUNT < PROBE_PERIOD_COUNT;
    }

    /// Records the time from admission to commit. The signal is a period's mean, because its minimum stays
    /// low while only some shards are saturated.
    pub(super) fn record_commit(
        &mut self,
        context: &Context,
        latency: Duration,
        in_flight_weight: usize,
        has_backlog: bool,
    ) {
        self.period.commit_count += 1;
        self.period.latency_sum += latency;
        self.period.in_flight_sum += in_flight_weight;
        self.period.has_backlog |= has_backlog;
        if context.now >= self.period.end {
            let next = Period { end: context.now + context.settings.target_latency(), ..Period::default() };
            let period = std::mem::replace(&mut self.period, next);
            self.finish_period(context, &period);
        }
    }

    fn finish_period(&mut self, context: &Context, period: &Period) {
        let settings = &context.settings;
        let latency = (period.latency_sum / period.commit_count).max(Duration::from_micros(1));
        let (latency_s, min_target_s) = (latency.as_secs_f64(), settings.target_latency().as_secs_f64());
        let in_flight_weight = period.in_flight_sum as f64 / f64::from(period.commit_count);
        let [cycle, previous] = &mut self.cycles;
        cycle.min_latency_s = cycle.min_latency_s.min(latency_s);
        // Little's law. Counting commits instead would mistake the burst after a stall for capacity.
        cycle.max_weight_per_s = cycle.max_weight_per_s.max(in_flight_weight / latency_s);
        let base_latency_s =
            cycle.min_latency_s.min(previous.min_latency_s).min(MAX_BASE_LATENCY * min_target_s);
        let target_s = min_target_s.max(TARGET_PER_BASE_LATENCY * base_latency_s);
        cycle.period_count += 1;
        cycle.congested_period_count += u32::from(period.has_backlog && latency_s > 0.75 * target_s);

        if self.is_probing {
            self.next_adjustment_at = context.now + settings.target_latency() + latency;
        }
        if context.now < self.next_adjustment_at {
            return;
        }
        // Half of the proportional correction, because its effect is seen only a period later.
        let factor = ((1.0 + target_s / latency_s) / 2.0).min(MAX_GROWTH_FACTOR);
        let mut size = self.size as f64;
        if factor < 1.0 {
            let floor = cycle.max_weight_per_s.max(previous.max_weight_per_s)
                * FLOOR_PER_BASE_LATENCY
                * base_latency_s;
            size = (size.min(HEADROOM_FACTOR * in_flight_weight) * factor).max(floor).min(size);
            self.next_adjustment_at = context.now + Duration::from_secs_f64(target_s);
        } else if period.has_backlog || size < HEADROOM_FACTOR * in_flight_weight {
            size = (size * factor).ceil();
        }
        self.size = (size as usize).max(settings.min_in_flight_requests).min(settings.max_in_flight_requests);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::Role;
    use crate::gateway::tests::build_context;

    const GATEWAY_COUNT: usize = 4;
    const CAPACITY_PER_MS: usize = 40;

    struct Conditions {
        /// Per gateway.
        arrivals_per_ms: usize,
        path_latency_ms: u64,
        is_stalled: bool,
    }

    /// 80% of the capacity.
    const NORMAL: Conditions = Conditions { arrivals_per_ms: 8, path_latency_ms: 45, is_stalled: false };

    /// Gateways share a delay followed by one queue. Returns the commits and their mean latency in each second.
    fn simulate_cluster(get_conditions: impl Fn(u64) -> Conditions) -> Vec<(u64, u64)> {
        let settings = Settings { min_in_flight_requests: 64, target_latency_ms: 100, ..Settings::default() };
        let context = &mut build_context(Role::Gateway, settings);
        // Each window with its backlog and its weight in flight.
        let mut gateways: [_; GATEWAY_COUNT] =
            std::array::from_fn(|_| (Window::new(&context.settings), 0, 0));
        let (mut requests, mut seconds) = (VecDeque::new(), vec![(0, 0); 40]);
        for now_ms in 0..40_000 {
            let Conditions { arrivals_per_ms, path_latency_ms, is_stalled } = get_conditions(now_ms);
            context.now = Instant(now_ms * 1000);
            for (index, (window, backlog, in_flight)) in gateways.iter_mut().enumerate() {
                window.observe_log_time(&context.settings, now_ms);
                *backlog = (*backlog + arrivals_per_ms).min(250 * arrivals_per_ms);
                let admitted_count = window.get_limit().saturating_sub(*in_flight).min(*backlog);
                (*backlog, *in_flight) = (*backlog - admitted_count, *in_flight + admitted_count);
                requests.extend(std::iter::repeat_n((index, now_ms), admitted_count));
            }
            let is_due = |request: &mut (usize, u64)| !is_stalled && now_ms >= request.1 + path_latency_ms;
            for (index, start_ms) in
                std::iter::from_fn(|| requests.pop_front_if(is_due)).take(CAPACITY_PER_MS)
            {
                let ((window, backlog, in_flight), second) =
                    (&mut gateways[index], &mut seconds[now_ms as usize / 1000]);
                *in_flight -= 1;
                window.record_commit(
                    context,
                    Duration::from_millis(now_ms - start_ms),
                    *in_flight,
                    *backlog > 0,
                );
                *second = (second.0 + 1, second.1 + now_ms - start_ms);
            }
        }
        seconds.into_iter().map(|(count, latency_sum)| (count, latency_sum / count.max(1))).collect()
    }

    #[test]
    fn lasting_overload_keeps_throughput_and_target_latency() {
        let seconds = simulate_cluster(|now_ms| Conditions {
            arrivals_per_ms: if now_ms < 5000 { 8 } else { 50 },
            ..NORMAL
        });
        assert!(
            seconds[6..].iter().all(|&(count, latency_ms)| count > 36_000 && latency_ms < 115),
            "{seconds:?}"
        );
    }

    #[test]
    fn throughput_returns_directly_after_repeated_stalls() {
        let is_stalled = |now_ms| (5000..7000).contains(&now_ms) && now_ms % 250 >= 20;
        let seconds = simulate_cluster(|now_ms| Conditions { is_stalled: is_stalled(now_ms), ..NORMAL });
        assert!(seconds[7..].iter().all(|&(count, _)| count >= 31_000), "{seconds:?}");
    }

    #[test]
    fn path_slower_than_the_target_keeps_throughput() {
        let seconds = simulate_cluster(|now_ms| Conditions {
            path_latency_ms: if now_ms < 5000 { 45 } else { 150 },
            ..NORMAL
        });
        assert!(seconds[11..].iter().all(|&(count, _)| count >= 31_000), "{seconds:?}");
    }

    #[test]
    fn burst_within_the_capacity_does_not_wait_for_the_window() {
        let seconds = simulate_cluster(|now_ms| Conditions {
            arrivals_per_ms: if now_ms < 5_700 { 2 } else { 4 },
            path_latency_ms: 90,
            ..NORMAL
        });
        assert_eq!(seconds[5].0, GATEWAY_COUNT as u64 * (790 * 2 + 210 * 4));
    }

    #[test]
    fn shrinks_when_only_some_shards_are_saturated() {
        let context = &mut build_context(Role::Gateway, Settings::default());
        let mut window = Window::new(&context.settings);
        for now_ms in 0..5_000 {
            context.now = Instant(now_ms * 1000);
            window.observe_log_time(&context.settings, now_ms);
            // The initial window queues for 500 ms at one shard in four.
            let latency_ms = if now_ms % 4 == 0 { window.get_limit() as u64 / 8 } else { 5 };
            window.record_commit(context, Duration::from_millis(latency_ms), window.get_limit(), true);
        }
        assert!(window.size < 1200, "size is {}", window.size);
    }
}
