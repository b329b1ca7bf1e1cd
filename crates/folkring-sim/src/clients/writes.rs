//! Writes. The client library's scheduler selects their gateways and retries them under the same id.

use folkring_book::{Refusal, UnknownCause, WriteRequest, WriteResult};
use folkring_client_core::retry::{AttemptFailure, RetryDecision};
use folkring_client_core::selection::GatewaySelector;
use folkring_client_core::writes::{Route, WriteScheduler};
use folkring_wire::task::PreparedWrite;
use folkring_wire::{NodeId, Role};
use rand::RngExt;

use super::{Clients, Purpose, Timer};
use crate::{Cluster, Microseconds, cluster::Input, history::convert_attempt, trace};

const TIMEOUT: WriteResult = WriteResult::Unknown(UnknownCause::Timeout);
const MAX_BATCH_WRITE_COUNT: usize = 1024;

/// One instance of the client library. There are as many as gateways.
pub(super) struct Writer {
    scheduler: WriteScheduler<RequestIndex>,
    /// The time of the earliest timer that is set.
    poll_time: Option<Microseconds>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestIndex(usize);

pub struct Attempt {
    ticket: u64,
    gateway: NodeId,
    /// The writer's index and its tag. A request with a fixed gateway has no writer, and makes one attempt.
    origin: Option<(usize, u64)>,
    pub sent_at: Microseconds,
    /// The gateway's result and its time, even if the client never received it.
    pub result: Option<(WriteResult, Microseconds)>,
}

pub struct Request {
    pub request: WriteRequest,
    pub attempts: Vec<Attempt>,
    /// What the client reported to its caller.
    pub result: Option<WriteResult>,
    /// The failure after which the client gave up. With hedging, it need not be that of the last attempt.
    pub(crate) final_failure: Option<WriteResult>,
}

impl Clients {
    /// Starts a write on a random writer, or attempts it once on `fixed_gateway`.
    pub fn submit_write(
        &mut self,
        cluster: &mut Cluster,
        request: &WriteRequest,
        fixed_gateway: Option<NodeId>,
    ) -> RequestIndex {
        let request_index = RequestIndex(self.requests.len());
        let result = PreparedWrite::new(request.clone(), &mut Vec::new()).err().map(WriteResult::Rejected);
        let is_valid = result.is_none();
        self.requests.push(Request {
            request: request.clone(),
            attempts: Vec::new(),
            result,
            final_failure: None,
        });
        match fixed_gateway {
            _ if !is_valid => {}
            Some(gateway) => {
                self.send_attempt(cluster, request_index, gateway, None);
                let deadline = cluster.now + self.retry_policy.attempt_timeout_us;
                self.timers.schedule_event(deadline, Timer::SingleAttemptTimeout(request_index));
            }
            None => {
                let writer_index = self.select_writer(cluster);
                self.writers[writer_index].scheduler.submit_write(request_index, Route::Usual, cluster.now);
                self.poll_writer(cluster, writer_index);
            }
        }
        request_index
    }

    /// Returns a random writer, which then knows the current gateways.
    fn select_writer(&mut self, cluster: &mut Cluster) -> usize {
        let gateways = if self.prefers_write_gateways {
            cluster.map.list_write_gateways()
        } else {
            cluster.list_nodes(Role::Gateway)
        };
        let gateways = Vec::from_iter(gateways.iter().map(|gateway| gateway.0 as usize));
        for index in self.writers.len()..gateways.len() {
            let selector = GatewaySelector::new(index, gateways.clone(), Vec::new(), cluster.random.random());
            // No interval exceeds this timer resolution, so nothing is paced: a simulated client has no packet cost.
            let scheduler = WriteScheduler::new(
                selector,
                self.retry_policy,
                MAX_BATCH_WRITE_COUNT,
                u64::MAX,
                cluster.random.random(),
            );
            self.writers.push(Writer { scheduler, poll_time: None });
        }
        let writer_index = cluster.random.random_range(0..gateways.len());
        self.writers[writer_index].scheduler.selector.set_gateways(gateways, Vec::new());
        writer_index
    }

    pub(super) fn poll_writer(&mut self, cluster: &mut Cluster, writer_index: usize) {
        let (scheduler, now) = (&mut self.writers[writer_index].scheduler, cluster.now);
        scheduler.policy = self.retry_policy;
        // A client notices a refused connection at once.
        let is_running = |gateway: usize| cluster.is_running(NodeId(gateway as u32));
        for _ in 0..cluster.hosts.len() {
            let gateway = scheduler.selector.active();
            if is_running(gateway) {
                break;
            }
            scheduler.selector.handle_failure(gateway, now);
        }
        if !is_running(scheduler.selector.standby()) {
            scheduler.selector.handle_failure(scheduler.selector.standby(), now);
        }
        for gateway in Vec::from_iter(scheduler.list_streams().filter(|&gateway| is_running(gateway))) {
            scheduler.handle_open(gateway);
        }
        for (_, tag) in scheduler.poll_timeouts(now) {
            self.fail_attempt(cluster, (writer_index, tag), AttemptFailure::Unknown, TIMEOUT);
        }
        while let Some(batch) = self.writers[writer_index].scheduler.poll_batch(now) {
            for tag in batch.tags {
                let request_index = *self.writers[writer_index]
                    .scheduler
                    .get_payload(tag)
                    .expect("a batch holds pending writes");
                self.send_attempt(
                    cluster,
                    request_index,
                    NodeId(batch.gateway as u32),
                    Some((writer_index, tag)),
                );
            }
        }
        let Writer { scheduler, poll_time } = &mut self.writers[writer_index];
        for gateway in scheduler.poll_probes(now).into_iter().map(|gateway| NodeId(gateway as u32)) {
            let timer = Timer::ProbeReply { writer_index, gateway, sent_at: now };
            self.timers.schedule_event(now + cluster.get_probe_round_trip(gateway), timer);
        }
        if let Some(deadline) = scheduler.get_deadline_us()
            && poll_time.is_none_or(|time| time <= now || deadline < time)
        {
            *poll_time = Some(deadline);
            self.timers.schedule_event(deadline, Timer::PollWriter(writer_index));
        }
    }

    pub(super) fn receive_probe_reply(
        &mut self,
        cluster: &mut Cluster,
        writer_index: usize,
        gateway: NodeId,
        sent_at: Microseconds,
    ) {
        if let Some(delay) = cluster.probe_gateway(gateway) {
            let scheduler = &mut self.writers[writer_index].scheduler;
            scheduler.handle_probe_reply(gateway.0 as usize, sent_at, delay, cluster.now);
            self.poll_writer(cluster, writer_index);
        }
    }

    pub(super) fn expire_single_attempt(&mut self, request_index: RequestIndex) {
        self.requests[request_index.0].result.get_or_insert(TIMEOUT);
    }

    pub fn get_result(&self, request_index: RequestIndex) -> Option<&WriteResult> {
        self.requests[request_index.0].result.as_ref()
    }

    fn send_attempt(
        &mut self,
        cluster: &mut Cluster,
        request_index: RequestIndex,
        gateway: NodeId,
        origin: Option<(usize, u64)>,
    ) {
        let write = PreparedWrite::new(self.requests[request_index.0].request.clone(), &mut Vec::new())
            .expect("an invalid request is not sent");
        let ticket = self.call_gateway(cluster, Some(gateway), Purpose::Write(request_index), |ticket| {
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
        state.attempts.push(Attempt { ticket, gateway, origin, sent_at: cluster.now, result: None });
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
        let attempt = attempt.expect("the ticket belongs to this request");
        attempt.result = Some((result.clone(), cluster.now));
        if cluster.random.random_bool(self.response_loss_probability) {
            return;
        }
        let Some(origin @ (writer_index, tag)) = attempt.origin else {
            state.result.get_or_insert(result);
            return;
        };
        match result {
            WriteResult::Refused(
                Refusal::ExpiryUnconfirmed { .. }
                | Refusal::MarketHalted
                | Refusal::MemberSuspended { .. }
                | Refusal::SubjectPaused
                | Refusal::OpenOffersExceeded { .. },
            ) => self.fail_attempt(cluster, origin, AttemptFailure::Denied, result),
            WriteResult::Refused(Refusal::WriteRateExceeded { retry_after_s, .. }) => {
                let retry_after_us = u64::from(retry_after_s) * crate::SECOND;
                self.fail_attempt(cluster, origin, AttemptFailure::Throttled { retry_after_us }, result)
            }
            WriteResult::Refused(_) => self.fail_attempt(cluster, origin, AttemptFailure::Refused, result),
            WriteResult::Unknown(UnknownCause::Timeout) => {
                self.fail_attempt(cluster, origin, AttemptFailure::Unknown, result)
            }
            _ => {
                let (gateway, is_commit) =
                    (attempt.gateway.0 as usize, matches!(result, WriteResult::Committed(_)));
                if self.writers[writer_index]
                    .scheduler
                    .handle_verdict(gateway, tag, is_commit, cluster.now)
                    .is_some()
                {
                    state.result = Some(result);
                }
            }
        }
        self.poll_writer(cluster, writer_index);
    }

    fn fail_attempt(
        &mut self,
        cluster: &mut Cluster,
        (writer_index, tag): (usize, u64),
        failure: AttemptFailure,
        result: WriteResult,
    ) {
        cluster.count_event("simulated_failed_attempts");
        let scheduler = &mut self.writers[writer_index].scheduler;
        let Some((write, decision)) = scheduler.handle_failure(tag, failure, cluster.now) else { return };
        let state = &mut self.requests[write.payload.0];
        state.final_failure = Some(result.clone());
        if decision == RetryDecision::ReportUnknown {
            return state.result = Some(TIMEOUT);
        }
        // The client claims that none of its attempts had an effect.
        let are_all_refused =
            state.attempts.iter().all(|attempt| matches!(attempt.result, Some((WriteResult::Refused(_), _))));
        assert!(are_all_refused, "the client reports a refusal after an unknown attempt");
        state.result = Some(result);
    }

    /// Adds all attempts to the history. A lost result counts too, since a client could have received it.
    pub(crate) fn record_attempts(&mut self, now: Microseconds) {
        for Request { request, attempts, .. } in &self.requests {
            if !request.operation.is_dry_run() {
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
