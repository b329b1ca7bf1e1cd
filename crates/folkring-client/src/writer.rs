//! The task that owns all pending writes and one write stream per gateway in use.
//!
//! Batching needs no timer: each turn sends whatever was submitted during the previous one, so a single
//! write leaves at once and a busy client sends large batches.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use folkring_api::v1::{self, Outcome, Reason};
use folkring_api::{MAX_BATCH_WRITE_COUNT, MAX_REQUEST_BYTES};
use folkring_book::Refusal;
use folkring_client_core::selection::GatewaySelector;
use prost::Message;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::task::{AbortHandle, JoinSet};

use crate::client::{get_request_id, is_cancel};
use crate::pool::{Gateway, GatewayPool};
use crate::retry::{AttemptFailure, RetryDecision, RetryState};
use crate::{Connector, Error, Operation, WriteObserver};

const TIMER_INTERVAL: Duration = Duration::from_millis(10);
const BATCH_WRITE_COUNT: usize = MAX_BATCH_WRITE_COUNT / 4;
/// A batch closes on reaching this size, and no valid write is as large, so a batch fits in a request.
const BATCH_BYTES: usize = MAX_REQUEST_BYTES / 4;
/// A tag is the write's sequence number followed by this many bits of its attempt number.
const ATTEMPT_BITS: u32 = 16;

pub(crate) struct Submission {
    pub operation: Operation,
    pub reply: oneshot::Sender<v1::WriteResult>,
    pub _permit: OwnedSemaphorePermit,
}

struct PendingWrite {
    submission: Submission,
    retry: RetryState,
    /// The gateway of the attempt in flight. `None` between attempts.
    gateway: Option<Arc<Gateway>>,
    /// When the attempt times out or the backoff ends.
    deadline_us: u64,
}

impl PendingWrite {
    fn get_tag(&self, sequence: u64) -> u64 {
        sequence << ATTEMPT_BITS | u64::from(self.retry.failure_count() % (1 << ATTEMPT_BITS))
    }
}

enum StreamEvent {
    Results(v1::WriteResultBatch),
    /// The stream ended; the result applies to every attempt in flight on it.
    Closed(Arc<Gateway>, v1::WriteResult),
}

/// Has a connection of its own, which closes with it.
struct WriteStream {
    gateway_index: usize,
    batches: mpsc::UnboundedSender<v1::WriteBatch>,
    task: AbortHandle,
    /// The deadline of the last attempt.
    deadline_us: u64,
}

struct Writer {
    pool: Arc<GatewayPool>,
    selector: GatewaySelector,
    observer: Option<WriteObserver>,
    pending: FxHashMap<u64, PendingWrite>,
    next_sequence: u64,
    /// No pending write has an earlier deadline.
    next_deadline_us: u64,
    unsent: Vec<u64>,
    streams: Vec<WriteStream>,
    stream_tasks: JoinSet<()>,
    event_sender: mpsc::UnboundedSender<StreamEvent>,
}

/// The task ends when every sender is dropped and every write has its result.
pub(crate) fn spawn_writer(
    pool: Arc<GatewayPool>,
    observer: Option<WriteObserver>,
) -> mpsc::UnboundedSender<Submission> {
    let (submission_sender, submissions) = mpsc::unbounded_channel();
    let (event_sender, events) = mpsc::unbounded_channel();
    let writer = Writer {
        selector: pool.create_selector(),
        pool,
        observer,
        pending: FxHashMap::default(),
        next_sequence: 0,
        next_deadline_us: 0,
        unsent: Vec::new(),
        streams: Vec::new(),
        stream_tasks: JoinSet::new(),
        event_sender,
    };
    tokio::spawn(writer.run(submissions, events));
    submission_sender
}

pub(crate) fn build_failure_result(outcome: Outcome, error: Error) -> v1::WriteResult {
    v1::WriteResult {
        outcome: outcome.into(),
        reason: error.reason.into(),
        message: error.message,
        ..Default::default()
    }
}

/// Restores the message that the write stream omits.
fn describe_rejection(result: &v1::WriteResult) -> String {
    let fields = [
        ("leg_index", result.leg_index.map(u64::from)),
        ("current_version", result.current_version),
        ("remaining_quantity", result.remaining_quantity),
    ];
    let details = fields.into_iter().filter_map(|(name, value)| Some(format!(", {name} {}", value?)));
    std::iter::once(result.reason().as_str_name().to_lowercase().replace('_', " ")).chain(details).collect()
}

fn classify_failure(result: &v1::WriteResult) -> Option<AttemptFailure> {
    match (result.outcome(), result.reason()) {
        (_, Reason::IdExpired) => Some(AttemptFailure::IdExpired),
        (Outcome::Unknown | Outcome::Unspecified, _) => Some(AttemptFailure::Unknown),
        (_, Reason::Unauthenticated | Reason::PermissionDenied) => Some(AttemptFailure::Denied),
        (Outcome::Refused, _) => Some(AttemptFailure::Refused),
        (Outcome::Committed | Outcome::Rejected | Outcome::Valid, _) => None,
    }
}

impl Writer {
    async fn run(
        mut self,
        mut submissions: mpsc::UnboundedReceiver<Submission>,
        mut events: mpsc::UnboundedReceiver<StreamEvent>,
    ) {
        let mut timer = tokio::time::interval(TIMER_INTERVAL);
        timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut received = Vec::new();
        let mut is_open = true;
        while is_open || !self.pending.is_empty() {
            tokio::select! {
                count = submissions.recv_many(&mut received, BATCH_WRITE_COUNT), if is_open => {
                    is_open = count > 0;
                    let now_us = self.pool.get_time_us();
                    received.drain(..).for_each(|submission| self.add_write(submission, now_us));
                }
                Some(event) = events.recv() => self.handle_event(event),
                _ = timer.tick(), if !self.pending.is_empty() => self.handle_deadlines(),
            }
            self.send_batches();
        }
    }

    fn add_write(&mut self, submission: Submission, now_us: u64) {
        let byte_count = submission.operation.encoded_len();
        if byte_count > BATCH_BYTES {
            let error = Error::new(
                Reason::RequestTooLarge,
                format!("the write has {byte_count} bytes; the limit is {BATCH_BYTES}"),
            );
            let _ = submission.reply.send(build_failure_result(Outcome::Rejected, error));
            return;
        }
        let write =
            PendingWrite { submission, retry: RetryState::new(now_us), gateway: None, deadline_us: now_us };
        self.pending.insert(self.next_sequence, write);
        self.unsent.push(self.next_sequence);
        self.next_sequence += 1;
    }

    fn handle_event(&mut self, event: StreamEvent) {
        match event {
            StreamEvent::Results(batch) => {
                for tagged in batch.results {
                    self.handle_result(tagged.tag, tagged.result.unwrap_or_default());
                }
            }
            StreamEvent::Closed(gateway, result) => {
                self.streams.retain(|stream| stream.gateway_index != gateway.index);
                let tags: Vec<u64> = (self.pending.iter())
                    .filter(|(_, write)| {
                        write.gateway.as_ref().is_some_and(|other| Arc::ptr_eq(other, &gateway))
                    })
                    .map(|(&sequence, write)| write.get_tag(sequence))
                    .collect();
                tags.into_iter().for_each(|tag| self.handle_result(tag, result.clone()));
            }
        }
    }

    /// A verdict counts even from an attempt that timed out; a failure counts only from the current one.
    fn handle_result(&mut self, tag: u64, mut result: v1::WriteResult) {
        let sequence = tag >> ATTEMPT_BITS;
        if let Some(failure) = classify_failure(&result) {
            let Some(write) = self.pending.get_mut(&sequence).filter(|write| write.get_tag(sequence) == tag)
            else {
                return;
            };
            if let Some(gateway) = write.gateway.take()
                && result.reason() == Reason::Timeout
            {
                self.pool.mark_unhealthy(&gateway);
            }
            if result.reason() == Reason::Overloaded && result.message.is_empty() {
                result.message = Refusal::Overloaded.to_string();
            }
            match write.retry.handle_failure(
                &self.pool.policy,
                failure,
                self.pool.get_time_us(),
                rand::random(),
            ) {
                RetryDecision::RetryAt(retry_us) => {
                    write.deadline_us = retry_us;
                    self.next_deadline_us = self.next_deadline_us.min(retry_us);
                    return;
                }
                RetryDecision::ReportRefused => result.set_outcome(Outcome::Refused),
                RetryDecision::ReportUnknown => {
                    let request_id = get_request_id(&mut write.submission.operation);
                    result.set_outcome(Outcome::Unknown);
                    result.message =
                        format!("id {request_id:?} may have committed; last attempt: {}", result.message);
                }
            }
        }
        if let Some(write) = self.pending.remove(&sequence) {
            if result.outcome() == Outcome::Rejected && result.message.is_empty() {
                result.message = describe_rejection(&result);
            }
            if result.outcome() == Outcome::Committed {
                self.pool.acknowledged_revision.fetch_max(result.revision, Ordering::Relaxed);
            }
            if let (Outcome::Committed, 0, Some(gateway)) =
                (result.outcome(), write.retry.failure_count(), &write.gateway)
            {
                self.selector
                    .handle_commit(gateway.index, Some(self.pool.get_time_us() - write.retry.started_us()));
            }
            if let Some(observe_write) = &self.observer {
                let sent_at = self.pool.created_at + Duration::from_micros(write.retry.started_us());
                observe_write(&write.submission.operation, &result, sent_at.into_std());
            }
            let _ = write.submission.reply.send(result);
        }
    }

    fn handle_deadlines(&mut self) {
        let now_us = self.pool.get_time_us();
        if now_us < self.next_deadline_us {
            return;
        }
        let is_unused = |stream: &mut WriteStream| {
            now_us >= stream.deadline_us
                && self.selector.list_gateways().all(|index| index != stream.gateway_index)
        };
        self.streams.extract_if(.., is_unused).for_each(|stream| stream.task.abort());
        while self.stream_tasks.try_join_next().is_some() {}
        let later_deadlines =
            self.pending.values().map(|write| write.deadline_us).filter(|&deadline_us| deadline_us > now_us);
        self.next_deadline_us = later_deadlines.fold(now_us + self.pool.policy.attempt_timeout_us, u64::min);
        let mut timeouts = Vec::new();
        for (&sequence, write) in self.pending.iter().filter(|(_, write)| write.deadline_us <= now_us) {
            match &write.gateway {
                Some(gateway) => timeouts
                    .push((write.get_tag(sequence), format!("gateway {} did not respond", gateway.endpoint))),
                None => self.unsent.push(sequence),
            }
        }
        for (tag, message) in timeouts {
            self.handle_result(
                tag,
                build_failure_result(Outcome::Unknown, Error::new(Reason::Timeout, message)),
            );
        }
    }

    fn send_batches(&mut self) {
        self.unsent.sort_by_cached_key(|sequence| !is_cancel(&self.pending[sequence].submission.operation));
        let mut unsent = std::mem::take(&mut self.unsent).into_iter();
        while unsent.len() > 0 {
            let gateway = self.pool.select_write_gateway(&mut self.selector);
            let deadline_us = self.pool.get_time_us() + self.pool.policy.attempt_timeout_us;
            let mut writes = Vec::with_capacity(unsent.len().min(BATCH_WRITE_COUNT));
            let mut byte_count = 0;
            while writes.len() < BATCH_WRITE_COUNT
                && byte_count < BATCH_BYTES
                && let Some(sequence) = unsent.next()
            {
                let write = self.pending.get_mut(&sequence).expect("an unsent write is pending");
                (write.gateway, write.deadline_us) = (Some(gateway.clone()), deadline_us);
                let tagged = v1::TaggedWrite {
                    tag: write.get_tag(sequence),
                    operation: Some(write.submission.operation.clone()),
                };
                byte_count += tagged.encoded_len();
                writes.push(tagged);
            }
            let stream = self.get_stream(gateway);
            stream.deadline_us = deadline_us;
            // If the stream has just ended, its `Closed` event fails these attempts.
            let _ = stream.batches.send(v1::WriteBatch { writes });
        }
    }

    fn get_stream(&mut self, gateway: Arc<Gateway>) -> &mut WriteStream {
        let index = self
            .streams
            .iter()
            .position(|stream| stream.gateway_index == gateway.index)
            .unwrap_or(self.streams.len());
        if index == self.streams.len() {
            let (sender, batches) = mpsc::unbounded_channel();
            let gateway_index = gateway.index;
            let (pool, events) = (self.pool.clone(), self.event_sender.clone());
            let task = self.stream_tasks.spawn(async move {
                let (outcome, error) = run_stream(&pool.connector, &gateway, batches, &events).await;
                let result = build_failure_result(outcome, pool.record_error(&gateway, error));
                let _ = events.send(StreamEvent::Closed(gateway, result));
            });
            self.streams.push(WriteStream { gateway_index, batches: sender, task, deadline_us: 0 });
        }
        &mut self.streams[index]
    }
}

/// Returns the outcome of the attempts that were in flight when the stream ended. No batch is transmitted
/// before the gateway accepts the stream, so a failure to open it is a refusal.
async fn run_stream(
    connector: &Connector,
    gateway: &Gateway,
    mut batches: mpsc::UnboundedReceiver<v1::WriteBatch>,
    events: &mpsc::UnboundedSender<StreamEvent>,
) -> (Outcome, Error) {
    let (transmitter, outbound) = futures::channel::mpsc::unbounded();
    let mut stub = match connector.create_stub(&gateway.endpoint) {
        Ok(stub) => stub,
        Err(error) => return (Outcome::Refused, error),
    };
    let mut results = match stub.stream_writes(outbound).await {
        Ok(response) => response.into_inner(),
        Err(status) => return (Outcome::Refused, status.into()),
    };
    loop {
        tokio::select! {
            Some(batch) = batches.recv() => drop(transmitter.unbounded_send(batch)),
            message = results.message() => match message {
                Ok(Some(batch)) => drop(events.send(StreamEvent::Results(batch))),
                Ok(None) => return (Outcome::Unknown, Error::new(Reason::Unavailable, "the write stream ended")),
                Err(status) => return (Outcome::Unknown, status.into()),
            },
        }
    }
}
