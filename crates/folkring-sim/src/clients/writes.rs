//! Writes, with retries under the same id.

use folkring_book::{Operation, UnknownCause, WriteRequest, WriteResult};
use folkring_client_core::retry::{AttemptFailure, RetryDecision, RetryState};
use folkring_protocol::{NodeId, gateway::PreparedWrite};
use rand::RngExt;

use super::{Clients, Purpose, Timer};
use crate::{Cluster, Microseconds, cluster::Input, history::convert_attempt, trace};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestIndex(usize);

pub struct Attempt {
    ticket: u64,
    pub sent_at: Microseconds,
    /// The gateway's result and its time, even if the client never received it.
    pub result: Option<(WriteResult, Microseconds)>,
}

pub struct Request {
    pub request: WriteRequest,
    pub attempts: Vec<Attempt>,
    /// What the client reported to its caller.
    pub result: Option<WriteResult>,
    /// A request with a fixed gateway makes one attempt.
    fixed_gateway: Option<NodeId>,
    retry_state: RetryState,
    awaited_ticket: Option<u64>,
}

impl Clients {
    /// Starts a write that is retried on random gateways, or attempted once on `fixed_gateway`.
    pub fn submit_write(
        &mut self,
        cluster: &mut Cluster,
        request: &WriteRequest,
        fixed_gateway: Option<NodeId>,
    ) -> RequestIndex {
        let request_index = RequestIndex(self.requests.len());
        self.requests.push(Request {
            request: request.clone(),
            attempts: Vec::new(),
            result: None,
            fixed_gateway,
            retry_state: RetryState::new(cluster.now),
            awaited_ticket: None,
        });
        self.send_attempt(cluster, request_index);
        request_index
    }

    pub fn get_result(&self, request_index: RequestIndex) -> Option<&WriteResult> {
        self.requests[request_index.0].result.as_ref()
    }

    pub(super) fn send_attempt(&mut self, cluster: &mut Cluster, request_index: RequestIndex) {
        let state = &mut self.requests[request_index.0];
        let write = match PreparedWrite::new(state.request.clone(), &mut Vec::new()) {
            Ok(write) => write,
            Err(rejection) => return state.result = Some(WriteResult::Rejected(rejection)),
        };
        let gateway = state.fixed_gateway;
        let ticket = self.call_gateway(cluster, gateway, Purpose::Write(request_index), |ticket| {
            Input::Write(ticket, write)
        });
        let state = &mut self.requests[request_index.0];
        trace!(
            cluster,
            "client: ticket {ticket} to {}: {} {:?}",
            self.calls[&ticket].gateway,
            state.request.request_id,
            state.request.operation
        );
        state.attempts.push(Attempt { ticket, sent_at: cluster.now, result: None });
        state.awaited_ticket = Some(ticket);
        let deadline = cluster.now + self.retry_policy.attempt_timeout_us;
        self.timers.schedule_event(deadline, Timer::AttemptTimeout { request_index, ticket });
    }

    pub(super) fn handle_write_result(
        &mut self,
        cluster: &mut Cluster,
        request_index: RequestIndex,
        ticket: u64,
        result: WriteResult,
    ) {
        let state = &mut self.requests[request_index.0];
        trace!(cluster, "client: ticket {ticket} result: {} {result:?}", state.request.request_id);
        if let WriteResult::Committed(commit) = &result {
            cluster.verify_acknowledgement(commit.revision);
        }
        let attempt = state.attempts.iter_mut().find(|attempt| attempt.ticket == ticket);
        attempt.expect("the ticket belongs to this request").result = Some((result.clone(), cluster.now));
        if !cluster.random.random_bool(self.response_loss_probability) {
            self.end_attempt(cluster, request_index, ticket, Some(result));
        }
    }

    /// `result` is `None` after a timeout.
    pub(super) fn end_attempt(
        &mut self,
        cluster: &mut Cluster,
        request_index: RequestIndex,
        ticket: u64,
        result: Option<WriteResult>,
    ) {
        let state = &mut self.requests[request_index.0];
        if state.awaited_ticket.take_if(|awaited| *awaited == ticket).is_none() {
            return;
        }
        let timeout = WriteResult::Unknown(UnknownCause::Timeout);
        let result = result.unwrap_or(timeout.clone());
        let failure = match result {
            _ if state.fixed_gateway.is_some() => return state.result = Some(result),
            WriteResult::Refused(_) => AttemptFailure::Refused,
            WriteResult::Unknown(UnknownCause::Timeout) => AttemptFailure::Unknown,
            _ => return state.result = Some(result),
        };
        cluster.count_event("simulated_failed_attempts");
        match state.retry_state.handle_failure(
            &self.retry_policy,
            failure,
            cluster.now,
            cluster.random.random(),
        ) {
            RetryDecision::RetryAt(time) => {
                self.timers.schedule_event(time, Timer::SendAttempt(request_index))
            }
            RetryDecision::ReportRefused => {
                // The client claims that none of its attempts had an effect.
                let are_all_refused = state
                    .attempts
                    .iter()
                    .all(|attempt| matches!(attempt.result, Some((WriteResult::Refused(_), _))));
                assert!(are_all_refused, "the client reports a refusal after an unknown attempt");
                state.result = Some(result);
            }
            RetryDecision::ReportUnknown => state.result = Some(timeout),
        }
    }

    /// Adds all attempts to the history. A lost result counts too, since a client could have received it.
    pub(crate) fn record_attempts(&mut self, now: Microseconds) {
        for Request { request, attempts, .. } in &self.requests {
            if !matches!(&request.operation, Operation::Propose(proposal) if proposal.dry_run) {
                self.events.extend(attempts.iter().map(|Attempt { sent_at, result, .. }| match result {
                    Some((result, received_at)) => {
                        convert_attempt(request, Some(result), *sent_at, *received_at)
                    }
                    None => convert_attempt(request, None, *sent_at, now),
                }));
            }
        }
    }
}
