//! Paces the requests that have accumulated during a change of leader.
//!
//! Leases let the gateways continue during an election, so the proxies then hold up to ten times their credits. A new
//! leader that received all of that at once would commit nothing until it had certified it. So only a window of these
//! requests is in progress, and it fills in portions, the oldest requests first. Later ones queue behind them, except for cancels.
//!
//! The path can be several times longer after the fault than before it, and a fixed window then carries less than the load. So after
//! the first result, the window includes the new requests, which the credits have admitted, and the backlog stops growing. Each request
//! that completes enlarges the window too, which ends the backlog. The window does not grow while the leader reports a limit of its
//! capacity, and it starts again if requests return unanswered.

use std::collections::VecDeque;
use std::time::Duration;

use folkring_role::{Context, Pacer};
use folkring_wire::task::Task;

use crate::Proxy;
use crate::request::Request;

/// A portion is a third of the credits, which is at least 10 ms of the load. At this interval, the portions carry twice the load.
const MAX_PORTION_INTERVAL: Duration = Duration::from_millis(5);
const PORTIONS_PER_WINDOW: usize = 6;

#[derive(Default)]
pub(crate) struct Backlog {
    /// The gateways' `max_in_flight_requests` and each request's deadline bound it.
    requests: VecDeque<Request>,
    /// Set when the backlog begins, because the backlog's own latency reduces the grants.
    first_window_count: usize,
    /// The requests that have left the backlog since then.
    released_count: usize,
    /// The new requests that have joined it.
    arrived_count: usize,
    /// What remains of the current portion.
    portion_count: usize,
    portion_pacer: Pacer,
}

impl Backlog {
    pub(crate) fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }
}

impl Proxy {
    pub(crate) fn add_to_backlog(&mut self, context: &mut Context, request: Request) {
        if matches!(&request.task, Task::Write(write) if write.request.operation.is_cancel()) {
            return self.start_attempt(context, request, false);
        }
        if self.backlog.is_empty() {
            let credit_count = self.grant.map_or(0, |grant| grant.get_credit_count());
            self.backlog.first_window_count = 2 * credit_count.max(context.settings.min_in_flight_requests);
        }
        let is_new = request.arrived_at == context.now;
        if !is_new || self.backlog.is_empty() {
            (self.backlog.released_count, self.backlog.arrived_count) = (0, 0);
        }
        self.backlog.arrived_count += usize::from(is_new);
        self.backlog.requests.push_back(request);
    }

    pub(crate) fn release_backlog(&mut self, context: &mut Context) {
        if self.backlog.is_empty() {
            return;
        }
        let mut active_count = self.submitter.count_writers()
            + self.awaiting_log.len()
            + self.partitions.count_requests()
            + self.validator.count_recent_requests(context);
        let Backlog {
            first_window_count, released_count, arrived_count, portion_count, portion_pacer, ..
        } = &mut self.backlog;
        if self.grant.is_some_and(|grant| grant.baseline.max_weight_per_s.is_some()) {
            (*released_count, *arrived_count) = (0, 0);
        }
        let completed_count = released_count.saturating_sub(active_count);
        let window_count =
            *first_window_count + completed_count + if completed_count > 0 { *arrived_count } else { 0 };
        if portion_pacer.poll_periodic(
            context,
            context.get_tick_length().clamp(MAX_PORTION_INTERVAL / 5, MAX_PORTION_INTERVAL),
        ) {
            *portion_count = window_count.div_ceil(PORTIONS_PER_WINDOW);
        }
        let window_count = (active_count + *portion_count).min(window_count);
        while let Some(request) = (self.backlog.requests)
            .pop_front_if(|request| active_count < window_count || context.is_due(request.deadline))
        {
            active_count += 1;
            self.backlog.released_count += 1;
            self.backlog.portion_count = self.backlog.portion_count.saturating_sub(1);
            context.request_poll(context.now);
            self.start_attempt(context, request, false);
        }
    }
}

#[cfg(test)]
mod tests {
    use folkring_test_support::build_context;
    use folkring_wire::credit::{Baseline, Grant};
    use folkring_wire::{Instant, Role, Settings};

    use super::*;
    use crate::request::RequestState;

    /// That of the first window, which is twice the credits.
    const FIRST_PORTION_COUNT: usize = 100;

    fn add_request(proxy: &mut Proxy, context: &mut Context, arrived_at: Instant) {
        let request =
            RequestState { arrived_at, ..RequestState::new(Task::Expire(Vec::new()), None, Instant::NEVER) };
        proxy.add_to_backlog(context, request.into());
    }

    fn create_proxy_with_backlog(max_weight_per_s: Option<u64>) -> (Proxy, Context) {
        let mut context =
            build_context(Role::Proxy, Settings { min_in_flight_requests: 1, ..Settings::default() });
        let mut proxy = Proxy::new(&context);
        let credit_count = (FIRST_PORTION_COUNT * PORTIONS_PER_WINDOW / 2) as u64;
        let baseline = Baseline { max_weight_per_s, ..Baseline::default() };
        proxy.grant = Some(Grant { credit_count, lease_us: 0, baseline });
        context.now = Instant(1);
        (0..2_000).for_each(|_| add_request(&mut proxy, &mut context, Instant(0)));
        (proxy, context)
    }

    /// Returns the size of the next portion, whose requests complete at once.
    fn release_portion(proxy: &mut Proxy, context: &mut Context) -> usize {
        context.now = context.now + MAX_PORTION_INTERVAL;
        proxy.release_backlog(context);
        std::mem::take(&mut proxy.unvalidated).len()
    }

    #[test]
    fn window_grows_with_completed_requests_unless_the_leader_reports_a_limit() {
        for (max_weight_per_s, expected) in [(None, [100, 117, 137]), (Some(1_000), [FIRST_PORTION_COUNT; 3])]
        {
            let (proxy, context) = &mut create_proxy_with_backlog(max_weight_per_s);
            let portion_counts = [(); 3].map(|()| release_portion(proxy, context));
            assert_eq!(portion_counts, expected, "max_weight_per_s is {max_weight_per_s:?}");
        }
    }

    #[test]
    fn window_starts_again_when_a_request_returns_unanswered_but_not_for_a_new_one() {
        for (is_new, expected) in [(true, 137), (false, FIRST_PORTION_COUNT)] {
            let (proxy, context) = &mut create_proxy_with_backlog(None);
            (0..2).for_each(|_| _ = release_portion(proxy, context));
            add_request(proxy, context, if is_new { context.now } else { Instant(0) });
            assert_eq!(release_portion(proxy, context), expected, "is_new is {is_new}");
        }
    }
}
