//! Sends requests at their scheduled times, applies the workload's retry policy and records every attempt.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use folkring_checker::event::{Attempt, Edit, Operation, Outcome, RequestKey, Terms};
use rand::RngExt;

use super::Context;
use super::deferred::DeferredQueue;
use super::handoff::Handoff;
use super::proposal_list::ScheduledProposal;
use super::request::{PendingRequest, Purpose, RequestHandle};
use super::request_store::{PREFETCH_DISTANCE, RequestStore};
use super::timers::TimerQueue;
use crate::clock::ms_to_us;
use crate::history_file::History;
use crate::system::{Link, Request, Response, Sender, TimedResponses};
use crate::workload::{Random, seed_random};

/// A response is still accepted this long after its attempt was sent.
const LATE_RESPONSE_LIMIT_US: u64 = 10_000_000;
const LOAD_TIMEOUT_US: u64 = 5_000_000;
/// The longest delay between attempts that the workload's policy does not govern.
const MAX_UNMEASURED_BACKOFF_US: u64 = 500_000;
/// Such attempts continue until they have a verdict, so during an outage their number would grow with every second.
/// After an unknown outcome, a worker therefore retries only this many requests at a time.
const MAX_RESOLVING_COUNT: usize = 128;

/// Receives the events in the life of requests.
pub(crate) trait Observer {
    fn handle_attempt(&mut self, request: &PendingRequest, now_us: u64);
    /// An attempt was refused, timed out or has an unknown outcome.
    fn handle_failed_attempt(&mut self, response: &Response, now_us: u64);
    /// The request exhausted its attempts.
    fn handle_failure(&mut self, request: &PendingRequest, now_us: u64);
    /// The request was committed or rejected, possibly after [`Self::handle_failure`].
    fn handle_verdict(&mut self, request: &PendingRequest, response: &Response, now_us: u64);
}

#[derive(Clone, Copy, Debug)]
struct OpenAttempt {
    handle: RequestHandle,
    sent_at_us: u64,
}

/// A duplicate between the first attempt of its original and its own.
#[derive(serde::Serialize, serde::Deserialize)]
struct WaitingDuplicate {
    id: u128,
    operation: Operation,
    sender: Sender,
    builder_index: Option<usize>,
}

pub(crate) struct Dispatcher {
    context: Arc<Context>,
    worker_index: usize,
    link: Box<dyn Link>,
    history: Option<History>,
    requests: RequestStore,
    timers: TimerQueue<RequestHandle>,
    duplicates: DeferredQueue<WaitingDuplicate>,
    /// Each with its scheduled time, unless it is a retry.
    due_requests: Vec<(RequestHandle, Option<u64>)>,
    /// Due retries that wait until `resolving` has fewer than `MAX_RESOLVING_COUNT` requests.
    unresolved: VecDeque<RequestHandle>,
    /// From the attempt until its verdict or the end of its backoff.
    resolving: BTreeSet<RequestHandle>,
    /// Attempts by `tag - first_tag`, which is also the order of their timeouts.
    attempts: VecDeque<Option<OpenAttempt>>,
    first_tag: u64,
    timed_out_attempts: BTreeMap<u64, OpenAttempt>,
    timeout_us: u64,
    max_batch_size: usize,
    /// No duplicate is sent after this time.
    end_us: u64,
    random: Random,
    /// Seeded by the operating system, so that two runs on one cluster never share an id.
    id_random: Random,
}

impl Dispatcher {
    pub fn new(
        context: Arc<Context>,
        worker_index: usize,
        link: Box<dyn Link>,
        history: Option<History>,
    ) -> Self {
        Self {
            random: seed_random(context.workload.seed, worker_index, "retries"),
            context,
            worker_index,
            link,
            history,
            requests: RequestStore::default(),
            timers: TimerQueue::new(),
            duplicates: DeferredQueue::new(),
            due_requests: Vec::new(),
            unresolved: VecDeque::new(),
            resolving: BTreeSet::new(),
            attempts: VecDeque::new(),
            first_tag: 1,
            timed_out_attempts: BTreeMap::new(),
            timeout_us: LOAD_TIMEOUT_US,
            max_batch_size: 1024,
            end_us: 0,
            id_random: rand::make_rng(),
        }
    }

    /// Switches from the settings for loading the book to those of the workload.
    pub fn start_workload(&mut self, end_us: u64) {
        self.timeout_us = ms_to_us(self.context.workload.retries.timeout_ms);
        self.max_batch_size = self.context.options.max_batch_size;
        self.end_us = end_us;
    }

    pub fn count_requests(&self) -> usize {
        self.requests.count_requests()
    }

    /// Stores a trader's request that will be released at about `time_us`.
    pub fn create_request(&mut self, operation: Operation, purpose: Purpose, time_us: u64) -> RequestHandle {
        let member_id = match &operation {
            Operation::Post(Terms { member_id, .. })
            | Operation::Edit(Edit { member_id, .. })
            | Operation::Fill { member_id, .. }
            | Operation::Cancel { member_id, .. }
            | Operation::CancelAll { member_id } => *member_id,
            _ => panic!("a trader cannot send {operation:?}"),
        };
        let sender = self.context.clients.find_trader(self.worker_index, member_id);
        self.create_request_of(sender, operation, purpose, time_us)
    }

    pub fn create_proposal(&mut self, proposal: ScheduledProposal, operation: Operation) -> RequestHandle {
        let (sender, purpose) = (Sender::Fleet(proposal.fleet_index), Purpose::Proposal(proposal.attributes));
        let handle = self.create_request_of(sender, operation, purpose, proposal.submit_us);
        self.requests[handle].builder_index =
            Some(proposal.builder_index as usize).filter(|&index| index != self.worker_index);
        if let Some((operation, delay_us)) = proposal.duplicate.map(|duplicate| *duplicate) {
            self.add_duplicate(handle, delay_us).operation = operation;
        }
        handle
    }

    fn create_request_of(
        &mut self,
        sender: Sender,
        operation: Operation,
        purpose: Purpose,
        time_us: u64,
    ) -> RequestHandle {
        let id = uuid::Builder::from_unix_timestamp_millis(time_us / 1000, &self.id_random.random());
        self.requests.insert_request(PendingRequest {
            id: id.into_uuid().as_u128(),
            operation,
            sender,
            purpose,
            scheduled_us: time_us,
            first_sent_us: 0,
            attempt_count: 0,
            builder_index: None,
            is_in_doubt: false,
            has_failed: false,
            duplicate: None,
        })
    }

    fn add_duplicate(&mut self, original: RequestHandle, delay_us: u64) -> &mut PendingRequest {
        let request = PendingRequest { purpose: Purpose::Duplicate, ..self.requests[original].clone() };
        let duplicate = self.requests.insert_request(request);
        self.requests[original].duplicate = Some((duplicate, delay_us));
        &mut self.requests[duplicate]
    }

    /// Returns a delay with probability `duplicate_share`.
    pub fn draw_duplicate_delay_us(&mut self, scheduled_us: u64) -> Option<u64> {
        let retries = &self.context.workload.retries;
        (self.random.random_bool(retries.duplicate_share))
            .then(|| ms_to_us(retries.duplicate_delay_ms.draw_value(&mut self.random)))
            .filter(|delay_us| scheduled_us + delay_us < self.end_us)
    }

    /// Adds a duplicate with probability `duplicate_share`.
    pub fn draw_duplicate(&mut self, original: RequestHandle) {
        let scheduled_us = self.requests[original].scheduled_us;
        if let Some(delay_us) = self.draw_duplicate_delay_us(scheduled_us) {
            self.add_duplicate(original, delay_us);
        }
    }

    /// Makes the duplicates due whose delay has passed.
    pub fn release_duplicates(&mut self, now_us: u64) -> std::io::Result<()> {
        while let Some(duplicate) = self.duplicates.pop_due(now_us)? {
            let handle =
                self.create_request_of(duplicate.sender, duplicate.operation, Purpose::Duplicate, now_us);
            let request = &mut self.requests[handle];
            (request.id, request.builder_index) = (duplicate.id, duplicate.builder_index);
            self.release_request(handle, now_us);
        }
        Ok(())
    }

    /// Makes a request due. Its latency is measured from `scheduled_us`, which must not be in the future.
    pub fn release_request(&mut self, handle: RequestHandle, scheduled_us: u64) {
        if self.due_requests.len() < PREFETCH_DISTANCE {
            self.requests.prefetch_request(handle);
        }
        self.due_requests.push((handle, Some(scheduled_us)));
    }

    fn release_retries(&mut self, now_us: u64) {
        while let Some((_, handle)) = self.timers.pop_due(now_us) {
            self.resolving.remove(&handle);
            let is_limited = self.requests.is_pending(handle) && {
                let request = &self.requests[handle];
                request.is_in_doubt && (request.has_failed || matches!(request.purpose, Purpose::Load))
            };
            if is_limited {
                self.unresolved.push_back(handle)
            } else {
                self.due_requests.push((handle, None))
            }
        }
        while self.resolving.len() < MAX_RESOLVING_COUNT
            && let Some(handle) = self.unresolved.pop_front()
        {
            if self.requests.is_pending(handle) {
                self.resolving.insert(handle);
                self.due_requests.push((handle, None));
            }
        }
    }

    /// Sends every due request. Returns whether there was any.
    pub fn send_due_requests(&mut self, now_us: u64, observer: &mut impl Observer) -> bool {
        self.release_retries(now_us);
        let mut handles = std::mem::take(&mut self.due_requests);
        // A late response may have ended a request that waits for its retry.
        handles.retain(|&(handle, _)| self.requests.is_pending(handle));
        // After a stall the due requests exceed the CPU's cache, so each batch is finished before the next is read.
        handles.chunks(self.max_batch_size).for_each(|batch| self.send_batch(batch, now_us, observer));
        let has_sent = !handles.is_empty();
        handles.clear();
        self.due_requests = handles;
        has_sent
    }

    fn send_batch(
        &mut self,
        handles: &[(RequestHandle, Option<u64>)],
        now_us: u64,
        observer: &mut impl Observer,
    ) {
        let first_tag = self.first_tag + self.attempts.len() as u64;
        for (index, &(handle, scheduled_us)) in handles.iter().enumerate() {
            handles.get(index + PREFETCH_DISTANCE).inspect(|next| self.requests.prefetch_request(next.0));
            self.attempts.push_back(Some(OpenAttempt { handle, sent_at_us: now_us }));
            let request = &mut self.requests[handle];
            request.scheduled_us = scheduled_us.unwrap_or(request.scheduled_us);
            if request.attempt_count == 0 {
                request.first_sent_us = now_us;
            }
            request.attempt_count += 1;
            observer.handle_attempt(request, now_us);
            if let Operation::Post(terms) = &request.operation {
                self.context.remember_post(terms);
            }
            if let Some((duplicate, delay_us)) = request.duplicate.take() {
                let PendingRequest { id, operation, sender, builder_index, .. } =
                    self.requests.remove_request(duplicate);
                self.duplicates
                    .push(now_us + delay_us, WaitingDuplicate { id, operation, sender, builder_index });
            }
        }
        let requests = handles.iter().zip(first_tag..).map(|(&(handle, _), tag)| {
            let PendingRequest { id, sender, ref operation, purpose, attempt_count, .. } =
                self.requests[handle];
            // The attempts under one id alternate between two servers.
            let avoids_usual_server = self.context.workload.retries.switch_endpoint
                && (attempt_count.is_multiple_of(2) || matches!(purpose, Purpose::Duplicate));
            Request { tag, id, sender, avoids_usual_server, operation }
        });
        self.link.submit_batch(&Vec::from_iter(requests));
    }

    pub fn expire_attempts(&mut self, now_us: u64, observer: &mut impl Observer) {
        let timeout_us = self.timeout_us;
        let has_ended = |attempt: &mut Option<OpenAttempt>| {
            attempt.is_none_or(|attempt| attempt.sent_at_us + timeout_us <= now_us)
        };
        while let Some(attempt) = self.attempts.pop_front_if(has_ended) {
            if let Some(attempt) = attempt {
                self.timed_out_attempts.insert(self.first_tag, attempt);
                self.end_attempt(
                    attempt,
                    Response::new(self.first_tag, Outcome::Unknown, "TIMEOUT"),
                    now_us,
                    observer,
                );
            }
            self.first_tag += 1;
        }
        while let Some(oldest) = self.timed_out_attempts.first_entry()
            && oldest.get().sent_at_us + LATE_RESPONSE_LIMIT_US <= now_us
        {
            oldest.remove();
        }
    }

    /// Empties `responses`.
    pub fn handle_responses(&mut self, responses: &mut TimedResponses, observer: &mut impl Observer) {
        responses.iter().take(PREFETCH_DISTANCE).for_each(|(_, response)| self.prefetch_request(response));
        let mut responses = responses.drain(..);
        while let Some((received_at_us, response)) = responses.next() {
            responses.as_slice().get(PREFETCH_DISTANCE - 1).inspect(|(_, next)| self.prefetch_request(next));
            self.handle_response(response, received_at_us, observer);
        }
    }

    fn prefetch_request(&self, response: &Response) {
        if let Some(Some(attempt)) = self.attempts.get(response.tag.wrapping_sub(self.first_tag) as usize) {
            self.requests.prefetch_request(attempt.handle);
        }
        if let Outcome::Committed(commit) = &response.outcome {
            self.context.progress.prefetch_submit_time(commit.revision);
        }
    }

    fn handle_response(&mut self, response: Response, now_us: u64, observer: &mut impl Observer) {
        let attempt = match response.tag.checked_sub(self.first_tag) {
            Some(index) => self.attempts.get_mut(index as usize).and_then(Option::take),
            None if is_final(&response) => self.timed_out_attempts.remove(&response.tag),
            None => None,
        };
        if let Some(attempt) = attempt {
            self.end_attempt(attempt, response, now_us, observer);
        }
    }

    fn end_attempt(
        &mut self,
        attempt: OpenAttempt,
        response: Response,
        now_us: u64,
        observer: &mut impl Observer,
    ) {
        // Another attempt of the request may have delivered its final result.
        if !self.requests.is_pending(attempt.handle) {
            return;
        }
        let is_retried = if is_final(&response) {
            observer.handle_verdict(&self.requests[attempt.handle], &response, now_us);
            false
        } else {
            observer.handle_failed_attempt(&response, now_us);
            self.schedule_retry(attempt.handle, &response, now_us, observer)
        };
        if !is_retried {
            self.resolving.remove(&attempt.handle);
        }
        let handle = attempt.handle;
        let request =
            if is_retried { self.requests[handle].clone() } else { self.requests.remove_request(handle) };
        self.record_attempt(request, attempt.sent_at_us, response.outcome, now_us);
    }

    fn schedule_retry(
        &mut self,
        handle: RequestHandle,
        response: &Response,
        now_us: u64,
        observer: &mut impl Observer,
    ) -> bool {
        let retries = &self.context.workload.retries;
        let request = &mut self.requests[handle];
        request.is_in_doubt |= response.outcome == Outcome::Unknown;
        let is_expired = response.reason == "ID_EXPIRED";
        let mut backoff_us = ms_to_us(retries.backoff_ms) << (request.attempt_count - 1).min(16);
        match request.purpose {
            Purpose::Duplicate => return false,
            Purpose::Load | Purpose::CancelProbe { .. } => {
                backoff_us = backoff_us.clamp(10_000, MAX_UNMEASURED_BACKOFF_US)
            }
            _ if request.attempt_count < retries.max_attempts && !is_expired => {}
            _ => {
                if !std::mem::replace(&mut request.has_failed, true) {
                    observer.handle_failure(request, now_us);
                }
                if !request.is_in_doubt || is_expired {
                    return false;
                }
                backoff_us = 2 * MAX_UNMEASURED_BACKOFF_US;
            }
        }
        let jitter = 1.0 + retries.backoff_jitter * self.random.random_range(-1.0..=1.0);
        self.timers.push(now_us + (backoff_us as f64 * jitter) as u64, handle);
        true
    }

    fn record_attempt(&mut self, request: PendingRequest, sent_at_us: u64, outcome: Outcome, now_us: u64) {
        let (request_key, operation) = (RequestKey::from_unique_id(request.id), request.operation);
        let attempt = Attempt { request_key, sent_at_us, received_at_us: now_us, outcome, operation };
        match request.builder_index.filter(|&index| !self.context.mailboxes.is_local(index)) {
            Some(index) => self.context.mailboxes.send_handoff(index, Handoff::Attempt(Box::new(attempt))),
            None => self.write_attempt(&attempt),
        }
    }

    pub fn write_attempt(&mut self, attempt: &Attempt) {
        self.history.iter_mut().for_each(|history| history.record_attempt(attempt));
    }

    /// Ends the run. Records the open attempts as unknown and returns the requests without a final result.
    pub fn abandon_requests(&mut self, now_us: u64) -> Vec<PendingRequest> {
        for attempt in std::mem::take(&mut self.attempts).into_iter().flatten() {
            if self.requests.is_pending(attempt.handle) {
                let request = self.requests[attempt.handle].clone();
                self.record_attempt(request, attempt.sent_at_us, Outcome::Unknown, now_us);
            }
        }
        self.requests.remove_all()
    }
}

fn is_final(response: &Response) -> bool {
    matches!(response.outcome, Outcome::Committed(_) | Outcome::Rejected)
}
