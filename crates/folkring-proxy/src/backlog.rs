//! Paces the requests that have accumulated during a change of leader.
//!
//! Leases let the gateways continue during an election, so the proxies then hold about ten times their credits. A new
//! leader that received all of that at once would commit nothing until it had certified it, and could miss its election
//! timeout. So only a window of these requests is in progress. Later ones queue behind them, except for cancels.

use std::collections::VecDeque;

use folkring_role::Context;
use folkring_wire::task::Task;

use crate::Proxy;
use crate::request::Request;

#[derive(Default)]
pub(crate) struct Backlog {
    /// The gateways' `max_in_flight_requests` and each request's deadline bound it.
    requests: VecDeque<Request>,
    /// Fixed when the backlog begins, because the backlog's own latency reduces the grants.
    window_count: usize,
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
            self.backlog.window_count = 2 * credit_count.max(context.settings.min_in_flight_requests);
        }
        self.backlog.requests.push_back(request);
    }

    pub(crate) fn release_backlog(&mut self, context: &mut Context) {
        if self.backlog.is_empty() {
            return;
        }
        let mut active_count = self.submitter.count_writers()
            + self.awaiting_log.len()
            + self.validator.count_recent_requests(context);
        let window_count = self.backlog.window_count;
        while let Some(request) = (self.backlog.requests)
            .pop_front_if(|request| active_count < window_count || context.is_due(request.deadline))
        {
            active_count += 1;
            context.request_poll(context.now);
            self.start_attempt(context, request, false);
        }
    }
}
