//! The task that owns a client's pending writes and write streams. [`WriteScheduler`] makes its decisions.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use folkring_api::stream_codec::append_tagged_write;
use folkring_api::v1::{self, Outcome, Reason};
use folkring_api::{MAX_BATCH_WRITE_COUNT, MAX_REQUEST_BYTES};
use folkring_book::Refusal;
use folkring_book::store::prefetch_address;
use folkring_client_core::selection::GatewaySelector;
use folkring_client_core::writes::{Batch, FinishedWrite, Route, WriteScheduler};
use folkring_timer::DeadlineTimer;
use prost::Message;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tonic::metadata::AsciiMetadataValue;

use crate::client::get_request_id;
use crate::connection::decode_subject;
use crate::encoded_write::EncodedWrite;
use crate::pool::{Gateway, GatewayPool};
use crate::retry::{AttemptFailure, RetryDecision};
use crate::write_stream::{StreamEvent, WriteStream};
use crate::{ClientOptions, Error, Result, ResultHandler, WriteObserver};

pub(crate) const BATCH_WRITE_COUNT: usize = MAX_BATCH_WRITE_COUNT / 4;
/// No valid write is as large, and a message that ends with such a write still fits in a request.
const BATCH_BYTES: usize = MAX_REQUEST_BYTES / 4;
/// A message closes on reaching this size. No write has a result before its whole message has arrived, which on a slow
/// link must not look like a silent gateway.
const MESSAGE_BYTES: usize = 32 << 10;
/// Replaces that size for repeated writes, and while results take longer than `SLOW_RESULT_US`.
const SLOW_MESSAGE_BYTES: usize = 4 << 10;
const SLOW_RESULT_US: u64 = 1_000_000;
/// nginx answers each message with a window update, also if the gateway hangs. A packet of a large result exceeds this.
const BALANCER_CONTROL_BYTES: usize = 400;
const USUAL_WRITE_BYTES: usize = 144;
/// The cache misses of the lookups for this many results overlap.
const PREFETCHED_WRITE_COUNT: usize = 16;
/// About the time that a thread needs to wake up.
const TIMER_RESOLUTION_US: u64 = if cfg!(target_os = "linux") { 200 } else { 1_000 };

pub(crate) enum Reply {
    Channel(oneshot::Sender<v1::WriteResult>),
    Handler(ResultHandler, u64),
}

impl Reply {
    pub fn send_result(
        self,
        result: v1::WriteResult,
        stage_times: Vec<v1::StageTime>,
        endpoint: Option<&Arc<str>>,
    ) {
        match self {
            Self::Channel(sender) => drop(sender.send(result)),
            Self::Handler(handle_result, tag) => {
                handle_result(v1::TaggedResult { tag, result: Some(result), stage_times }, endpoint)
            }
        }
    }
}

pub(crate) struct Submission {
    pub write: EncodedWrite,
    pub route: Route,
    pub submitted_us: u64,
    /// That of the first transmission's token. Under another subject, a retry would be another write.
    pub subject: Option<Arc<str>>,
    pub reply: Reply,
    pub _permit: OwnedSemaphorePermit,
}

struct Writer {
    pool: Arc<GatewayPool>,
    scheduler: WriteScheduler<Submission>,
    /// The version of the pool's list that the scheduler has.
    list_version: u64,
    observer: Option<WriteObserver>,
    max_message_write_count: usize,
    streams: Vec<(Arc<Gateway>, WriteStream)>,
    /// The token of the latest batch.
    token: AsciiMetadataValue,
    /// That of `token`. It is empty for a malformed token, which every gateway refuses.
    subject: Arc<str>,
    /// Whether the latest finished write took longer than `SLOW_RESULT_US`.
    has_slow_results: bool,
    last_verdict_us: u64,
    /// Streams to a balancer that were closed for their silence since the last verdict.
    silent_stream_count: u32,
}

/// The task ends when every sender is dropped and every write has its result.
pub(crate) fn spawn_writer(
    pool: Arc<GatewayPool>,
    options: &ClientOptions,
) -> Result<mpsc::UnboundedSender<Vec<Submission>>> {
    let timer = DeadlineTimer::new()
        .map_err(|error| Error::new(Reason::Unavailable, format!("cannot create a timer: {error}")))?;
    let (sender, submissions) = mpsc::unbounded_channel();
    let (list_version, (preferred, others)) = (pool.get_list_version(), pool.list_write_gateways());
    let mut selector = GatewaySelector::new(pool.client_index, preferred, others, rand::random());
    selector.set_zones(pool.get_zones());
    let writer = Writer {
        scheduler: WriteScheduler::new(
            selector,
            pool.policy,
            BATCH_WRITE_COUNT,
            TIMER_RESOLUTION_US,
            rand::random(),
        ),
        pool,
        list_version,
        observer: options.write_observer.clone(),
        max_message_write_count: options.max_message_write_count.clamp(1, MAX_BATCH_WRITE_COUNT),
        streams: Vec::new(),
        token: AsciiMetadataValue::from_static(""),
        subject: Arc::default(),
        has_slow_results: false,
        last_verdict_us: 0,
        silent_stream_count: 0,
    };
    tokio::spawn(writer.run(submissions, timer));
    Ok(sender)
}

pub(crate) fn build_failure_result(outcome: Outcome, error: Error) -> v1::WriteResult {
    v1::WriteResult {
        outcome: outcome.into(),
        reason: error.reason.into(),
        message: error.message,
        ..Default::default()
    }
}

fn find_stream(streams: &mut [(Arc<Gateway>, WriteStream)], gateway_index: usize) -> &mut WriteStream {
    let stream = streams.iter_mut().find(|(gateway, _)| gateway.index == gateway_index);
    &mut stream.expect("the scheduler lists the gateway of each batch and probe").1
}

fn prefetch_submission(submission: &Submission) {
    for offset in (0..size_of::<Submission>()).step_by(64) {
        prefetch_address(std::ptr::from_ref(submission).wrapping_byte_add(offset));
    }
}

fn add_tag(tag: u64, result: v1::WriteResult) -> v1::TaggedResult {
    v1::TaggedResult { tag, result: Some(result), ..Default::default() }
}

/// Prepends the stages that the cluster does not observe.
fn add_client_stages(stage_times: &mut Vec<v1::StageTime>, queue_us: u64, round_trip_us: u64) {
    let cluster_us = stage_times.iter().map(|time| u64::from(time.duration_us)).sum();
    let stages = [("client_queue", queue_us), ("client_network", round_trip_us.saturating_sub(cluster_us))];
    let create_time = |(stage, duration_us): (&str, u64)| v1::StageTime {
        stage: stage.to_owned(),
        duration_us: duration_us.try_into().unwrap_or(u32::MAX),
    };
    stage_times.splice(..0, stages.map(create_time));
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
        (_, Reason::QuotaExceeded) if let Some(retry_after_s) = result.retry_after_s => {
            Some(AttemptFailure::Throttled { retry_after_us: u64::from(retry_after_s) * 1_000_000 })
        }
        // These last until an operator acts, or with an unconfirmed expiry for up to an hour.
        (
            _,
            Reason::Unauthenticated
            | Reason::PermissionDenied
            | Reason::ExpiryUnconfirmed
            | Reason::MarketHalted
            | Reason::MemberSuspended
            | Reason::QuotaExceeded,
        ) => Some(AttemptFailure::Denied),
        (Outcome::Refused, _) => Some(AttemptFailure::Refused),
        (Outcome::Committed | Outcome::Rejected | Outcome::Valid, _) => None,
    }
}

impl Writer {
    async fn run(
        mut self,
        mut submissions: mpsc::UnboundedReceiver<Vec<Submission>>,
        mut timer: DeadlineTimer,
    ) {
        let (mut received, mut is_open) = (Vec::new(), true);
        while is_open || !self.scheduler.is_empty() {
            let deadline = (self.scheduler.get_deadline_us())
                .map(|deadline_us| self.pool.created_at.into_std() + Duration::from_micros(deadline_us));
            let poll_timer = |context: &mut Context| {
                deadline.map_or(Poll::Pending, |deadline| timer.poll_deadline(context, deadline))
            };
            // Further writes join a message that is planned already, so they need not wake this task.
            let awaits_write = is_open && !self.scheduler.has_planned_batch();
            tokio::select! {
                count = submissions.recv_many(&mut received, 1), if awaits_write => is_open = count > 0,
                (gateway, event) = poll_fn(|context| self.poll_streams(context)) => {
                    self.handle_event(&gateway, event)
                }
                result = poll_fn(poll_timer) => if result.is_err() {
                    // The runtime is shutting down.
                    return;
                },
            }
            received.extend(std::iter::from_fn(|| submissions.try_recv().ok()).take(BATCH_WRITE_COUNT));
            let now_us = self.pool.get_time_us();
            received.drain(..).flatten().for_each(|submission| self.add_write(submission, now_us));
            self.run_scheduler();
        }
    }

    fn poll_streams(&mut self, context: &mut Context<'_>) -> Poll<(Arc<Gateway>, StreamEvent)> {
        for (index, (gateway, stream)) in self.streams.iter_mut().enumerate() {
            if let Poll::Ready(event) = stream.poll_event(context) {
                stream.progress.record_message();
                stream.unanswered_probe_us = None;
                let gateway = gateway.clone();
                // The other streams are polled first next time.
                self.streams.rotate_left(index + 1);
                return Poll::Ready((gateway, event));
            }
        }
        Poll::Pending
    }

    fn add_write(&mut self, submission: Submission, now_us: u64) {
        let (byte_count, route) = (submission.write.bytes.len(), submission.route);
        if byte_count <= BATCH_BYTES {
            return self.scheduler.submit_write(submission, route, now_us);
        }
        let message = format!("the write has {byte_count} bytes; the limit is {BATCH_BYTES}");
        let error = Error::new(Reason::RequestTooLarge, message);
        submission.reply.send_result(build_failure_result(Outcome::Rejected, error), Vec::new(), None);
    }

    fn handle_event(&mut self, gateway: &Arc<Gateway>, event: StreamEvent) {
        let now_us = self.pool.get_time_us();
        match event {
            StreamEvent::Opened => self.scheduler.handle_open(gateway.index),
            StreamEvent::Results(batch) => {
                self.pool.statistics.result_message_count.fetch_add(1, Relaxed);
                if batch.is_closing {
                    self.scheduler.selector.handle_failure(gateway.index, now_us);
                }
                if let Some(v1::TickFeedback { tick_us, send_deadline_us }) = batch.tick_feedback {
                    self.scheduler.pacer.handle_feedback(tick_us.into(), send_deadline_us);
                }
                if let Some(v1::ProbeReply { send_time_us, delay_us }) = batch.probe_reply {
                    self.scheduler.handle_probe_reply(gateway.index, send_time_us, delay_us.into(), now_us);
                }
                let mut results = batch.results.into_iter();
                while results.len() > 0 {
                    let next_results = results.as_slice().iter().take(PREFETCHED_WRITE_COUNT);
                    next_results
                        .filter_map(|tagged| self.scheduler.get_payload(tagged.tag))
                        .for_each(prefetch_submission);
                    let group = results.by_ref().take(PREFETCHED_WRITE_COUNT);
                    group.for_each(|tagged| self.handle_result(gateway, tagged, now_us));
                }
            }
            StreamEvent::Closed(outcome, error) => {
                let tags = match outcome == Outcome::Refused && error.is_gateway_failure() {
                    true => self.scheduler.handle_connection_failure(gateway.index, now_us),
                    false => self.scheduler.handle_close(gateway.index, now_us),
                };
                let result = build_failure_result(outcome, self.pool.record_error(gateway, error));
                self.streams.retain(|(other, _)| other.index != gateway.index);
                for tag in tags {
                    self.handle_result(gateway, add_tag(tag, result.clone()), now_us);
                }
            }
        }
    }

    fn handle_result(&mut self, gateway: &Gateway, tagged: v1::TaggedResult, now_us: u64) {
        let (tag, mut result, mut stage_times) =
            (tagged.tag, tagged.result.unwrap_or_default(), tagged.stage_times);
        let is_commit = result.outcome() == Outcome::Committed;
        let failure = classify_failure(&result);
        let (finished, decision) = match failure {
            Some(failure) => self.scheduler.handle_failure(tag, failure, now_us).unzip(),
            None => (self.scheduler.handle_verdict(gateway.index, tag, is_commit, now_us), None),
        };
        let Some(FinishedWrite {
            payload: Submission { write, reply, submitted_us, .. },
            started_us,
            sent_us,
        }) = finished
        else {
            return;
        };
        if !matches!(failure, Some(AttemptFailure::Refused | AttemptFailure::Unknown)) {
            (self.last_verdict_us, self.silent_stream_count) = (now_us, 0);
        } else if self.last_verdict_us <= started_us {
            self.pool.write_outage_us.store(now_us, Relaxed);
        }
        self.has_slow_results = now_us > started_us + SLOW_RESULT_US;
        if !stage_times.is_empty() {
            add_client_stages(&mut stage_times, sent_us - submitted_us, now_us - sent_us);
        }
        if is_commit {
            self.pool.acknowledged_revision.fetch_max(result.revision, Relaxed);
        }
        if matches!(reply, Reply::Channel(_)) && result.message.is_empty() {
            match (result.outcome(), result.reason()) {
                (Outcome::Rejected, _) => result.message = describe_rejection(&result),
                (_, Reason::Overloaded) => result.message = Refusal::Overloaded.to_string(),
                _ => {}
            }
        }
        match decision {
            Some(RetryDecision::ReportRefused) => result.set_outcome(Outcome::Refused),
            Some(_) => {
                let request_id = std::mem::take(get_request_id(&mut write.decode_operation()));
                result.set_outcome(Outcome::Unknown);
                result.message =
                    format!("id {request_id:?} may have committed; last attempt: {}", result.message);
            }
            None => {}
        }
        if let Some(observe_write) = &self.observer {
            observe_write(
                &write.decode_operation(),
                &result,
                self.pool.created_at.into_std() + Duration::from_micros(started_us),
            );
        }
        reply.send_result(result, stage_times, Some(&gateway.endpoint));
    }

    fn run_scheduler(&mut self) {
        let (now_us, list_version) = (self.pool.get_time_us(), self.pool.get_list_version());
        if std::mem::replace(&mut self.list_version, list_version) != list_version {
            let (preferred, others) = self.pool.list_write_gateways();
            self.scheduler.selector.set_gateways(preferred, others);
            self.scheduler.selector.set_zones(self.pool.get_zones());
        }
        for (gateway, stream) in &mut self.streams {
            let control_bytes = if gateway.is_balancer() { BALANCER_CONTROL_BYTES } else { 0 };
            if stream.progress.poll_added_bytes() > control_bytes {
                self.scheduler.handle_partial_result(gateway.index, now_us);
                stream.unanswered_probe_us = None;
            }
        }
        self.close_silent_balancer_stream(now_us);
        for (gateway_index, tag) in self.scheduler.poll_timeouts(now_us) {
            let gateway = self.pool.get_gateway(gateway_index);
            self.pool.mark_unhealthy(&gateway);
            let error = Error::new(Reason::Timeout, format!("gateway {} did not respond", gateway.endpoint));
            self.handle_result(&gateway, add_tag(tag, build_failure_result(Outcome::Unknown, error)), now_us);
        }
        while let Some(mut batch) = self.scheduler.poll_batch(now_us) {
            self.update_token();
            self.update_streams();
            let is_repeated =
                |&tag: &u64| self.scheduler.get_payload(tag).is_some_and(|write| write.subject.is_some());
            let is_slow = self.has_slow_results || batch.tags.iter().any(is_repeated);
            self.fail_writes_of_other_subjects(&mut batch, now_us);
            self.send_batch(batch, if is_slow { SLOW_MESSAGE_BYTES } else { MESSAGE_BYTES });
        }
        for gateway in self.scheduler.poll_probes(now_us) {
            self.update_token();
            self.update_streams();
            let probe = v1::WriteBatch { writes: Vec::new(), send_time_us: Some(now_us) };
            let stream = find_stream(&mut self.streams, gateway);
            stream.unanswered_probe_us.get_or_insert(now_us);
            stream.send_batch(probe.encode_to_vec(), &self.token);
            self.pool.statistics.probe_count.fetch_add(1, Relaxed);
        }
        self.pool.statistics.write_move_count.store(self.scheduler.selector.move_count(), Relaxed);
    }

    /// A balancer answers the connection's pings itself, also if the gateway behind it hangs. A new stream gets another one.
    /// The timeout doubles, because the cause may instead be a balancer that is overloaded with handshakes.
    fn close_silent_balancer_stream(&mut self, now_us: u64) {
        let timeout_us = self.pool.policy.attempt_timeout_us << self.silent_stream_count.min(3);
        let silent_stream = self.streams.iter().find(|(gateway, stream)| {
            stream.unanswered_probe_us.is_some_and(|sent_us| now_us > sent_us + timeout_us)
                && gateway.is_balancer()
        });
        if let Some((gateway, _)) = silent_stream {
            self.silent_stream_count = self.silent_stream_count.saturating_add(1);
            let message = format!("no response to a probe within {:.1?}", Duration::from_micros(timeout_us));
            self.handle_event(
                &gateway.clone(),
                StreamEvent::Closed(Outcome::Unknown, Error::new(Reason::Timeout, message)),
            );
        }
    }

    fn update_token(&mut self) {
        let token = self.pool.connector.read_token();
        if token != self.token {
            (self.subject, self.token) = (decode_subject(&token).unwrap_or_default(), token);
        }
    }

    fn fail_writes_of_other_subjects(&mut self, batch: &mut Batch, now_us: u64) {
        batch.tags.retain(|&tag| {
            let submission = self.scheduler.get_payload_mut(tag).expect("a new batch has only pending writes");
            let (first_subject, subject) =
                (submission.subject.get_or_insert_with(|| self.subject.clone()), &self.subject);
            if first_subject == subject {
                return true;
            }
            let message = format!(
                "the token's subject changed from {first_subject:?} to {subject:?}, and only a token of {first_subject:?} \
                 can retry this write"
            );
            let result = build_failure_result(Outcome::Refused, Error::new(Reason::Unauthenticated, message));
            self.handle_result(&self.pool.get_gateway(batch.gateway), add_tag(tag, result), now_us);
            false
        });
    }

    fn update_streams(&mut self) {
        self.streams.retain(|(gateway, _)| self.scheduler.list_streams().any(|index| index == gateway.index));
        for index in self.scheduler.list_streams() {
            if self.streams.iter().all(|(gateway, _)| gateway.index != index) {
                let gateway = self.pool.get_gateway(index);
                let stream = WriteStream::open(&self.pool.connector, &gateway.endpoint, self.token.clone());
                self.streams.push((gateway, stream));
            }
        }
        self.pool.statistics.hedged_write_count.store(self.scheduler.hedge_count(), Relaxed);
    }

    fn send_batch(&mut self, Batch { gateway, send_time_us, mut tags }: Batch, message_bytes: usize) {
        let stream = find_stream(&mut self.streams, gateway);
        let get_write =
            |tag| &self.scheduler.get_payload(tag).expect("a new batch has only pending writes").write;
        // A gateway takes the cancels of a message first, but reads the messages in order.
        if tags.len() > self.max_message_write_count {
            tags.sort_by_cached_key(|&tag| !get_write(tag).is_cancel);
        }
        let mut tags = tags.into_iter();
        while tags.len() > 0 {
            let write_count = tags.len().min(self.max_message_write_count);
            let mut message = Vec::with_capacity(message_bytes.min(write_count * USUAL_WRITE_BYTES) + 256);
            for tag in tags.by_ref().take(write_count) {
                append_tagged_write(&mut message, tag, &get_write(tag).bytes);
                if message.len() >= message_bytes {
                    break;
                }
            }
            v1::WriteBatch { writes: Vec::new(), send_time_us: Some(send_time_us) }.encode_raw(&mut message);
            stream.send_batch(message, &self.token);
            self.pool.statistics.write_message_count.fetch_add(1, Relaxed);
        }
    }
}
