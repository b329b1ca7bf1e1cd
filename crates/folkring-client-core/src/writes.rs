//! Decides when and where each write of one client is sent, and when it is sent again. Does no I/O and reads no
//! clock, so the client library and the simulator drive the same code.
//!
//! A gateway is *silent* if a write has waited for [`SILENCE_TIMEOUT_US`] while no other write committed or failed.
//! The client then leaves it and retransmits the writes in flight, without waiting for their attempts to time out.
//! The whole cluster may be stalled instead, so each departure doubles the timeout until a write commits at its first
//! attempt.
//!
//! On a slow link a write waits behind the earlier ones of its stream, and a copy would only lengthen that queue. So both
//! timeouts restart whenever the stream delivers results, until it delivers one for a write that was sent later.
//! The time by which this prolongs an attempt does not count toward the request timeout.

use std::collections::{BTreeMap, VecDeque};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxHashMap;

use crate::delivery_times::DeliveryTimes;
use crate::pacing::SendPacer;
use crate::retry::{AttemptFailure, RetryDecision, RetryPolicy, RetryState};
use crate::selection::{GatewaySelector, StandbyStream};

pub const SILENCE_TIMEOUT_US: u64 = 250_000;
/// For a distant client or an overloaded cluster, the silence timeout is this multiple of the commit latency.
const LATENCIES_PER_SILENCE_TIMEOUT: u64 = 3;
/// Timeouts are checked this often while a write is in flight.
const CHECK_INTERVAL_US: u64 = 25_000;
/// [`Route::Alternate`] gets at most one batch in this time. In an overload every tick has retries, and a second message
/// per tick would double the packets of gateways that are already saturated.
const ALTERNATE_INTERVAL_US: u64 = 40_000;
/// A write that has failed this often tries a third gateway, because one partition can cut off the first two.
const STANDBY_REPLACEMENT_FAILURE_COUNT: u32 = 4;
/// A tag is the write's sequence number followed by this many bits of its transmission count.
const TRANSMISSION_BITS: u32 = 16;

/// Where a write is sent next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Route {
    /// The gateway that receives the client's other writes.
    #[default]
    Usual,
    /// Another gateway, if the cluster has one. For a write that the usual gateway has failed.
    Alternate,
}

/// A write that has left the scheduler.
pub struct FinishedWrite<W> {
    pub payload: W,
    pub started_us: u64,
    /// The time of the last transmission.
    pub sent_us: u64,
}

struct PendingWrite<W> {
    payload: W,
    retry: RetryState,
    transmission_count: u16,
    /// The gateway of the transmission in flight.
    gateway: Option<usize>,
    sent_us: u64,
    /// When the attempt times out at the earliest. A retransmission keeps it. `None` between attempts.
    deadline_us: Option<u64>,
    /// Is added to the request timeout.
    timeout_extension_us: u64,
}

impl<W> PendingWrite<W> {
    fn has_timed_out(&self, deliveries: &DeliveryTimes, policy: &RetryPolicy, now_us: u64) -> bool {
        self.deadline_us <= Some(now_us)
            && (deliveries.get_progress_us(self.sent_us))
                .is_none_or(|progress_us| progress_us + policy.attempt_timeout_us <= now_us)
    }

    /// Call it once when a transmission ends, with the `deliveries` of its stream.
    fn extend_request_timeout(&mut self, deliveries: &DeliveryTimes) {
        if let Some((progress_us, deadline_us)) =
            deliveries.get_progress_us(self.sent_us).zip(self.deadline_us)
        {
            self.timeout_extension_us += progress_us.saturating_sub(deadline_us.max(self.sent_us));
        }
    }
}

#[derive(Default)]
struct Stream {
    gateway: usize,
    is_open: bool,
    /// In the order of transmission. Tags that are no longer in flight are removed only from the front.
    tags: VecDeque<u64>,
    in_flight_count: usize,
    last_send_us: u64,
    last_progress_us: u64,
    /// The send time of the latest batch that gave a latency sample.
    sampled_send_us: Option<u64>,
    deliveries: DeliveryTimes,
}

/// Holds the writes, of type `W`, that have no final result.
///
/// After every input, and at [`Self::get_deadline_us`]:
///
/// 1. Call [`Self::poll_timeouts`], and pass each tag that it returns to [`Self::handle_failure`].
/// 2. Send each batch that [`Self::poll_batch`] returns.
/// 3. Open and close streams to match [`Self::list_streams`], and report them with [`Self::handle_open`] and
///    [`Self::handle_close`].
pub struct WriteScheduler<W> {
    pub selector: GatewaySelector,
    pub pacer: SendPacer,
    pub policy: RetryPolicy,
    /// A batch of this size is sent without pacing.
    max_batch_write_count: usize,
    timer_resolution_us: u64,
    pending: FxHashMap<u64, PendingWrite<W>>,
    next_sequence: u64,
    /// Sequence numbers by [`Route`].
    unsent: [Vec<u64>; 2],
    /// When `unsent` is due.
    send_time_us: Option<u64>,
    /// Writes by the end of their backoff.
    backoffs: BTreeMap<(u64, u64), Route>,
    next_alternate_us: u64,
    streams: Vec<Stream>,
    next_check_us: u64,
    last_verdict_us: u64,
    /// Departures from a silent gateway since the last commit of a first attempt.
    silence_count: u32,
    random: SmallRng,
}

/// Writes for one gateway.
pub struct Batch {
    pub gateway: usize,
    /// The time for the gateway's feedback. It is the planned one, so that the feedback includes the timer's delay.
    pub send_time_us: u64,
    /// [`WriteScheduler::get_payload`] returns the writes.
    pub tags: Vec<u64>,
}

impl<W> WriteScheduler<W> {
    pub fn new(
        selector: GatewaySelector,
        policy: RetryPolicy,
        max_batch_write_count: usize,
        timer_resolution_us: u64,
        seed: u64,
    ) -> Self {
        Self {
            selector,
            pacer: SendPacer::default(),
            policy,
            max_batch_write_count,
            timer_resolution_us,
            pending: FxHashMap::default(),
            next_sequence: 0,
            unsent: Default::default(),
            send_time_us: None,
            backoffs: Default::default(),
            next_alternate_us: 0,
            streams: Vec::new(),
            next_check_us: 0,
            last_verdict_us: 0,
            silence_count: 0,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// Whether writes are waiting for their send time.
    pub fn has_planned_batch(&self) -> bool {
        self.send_time_us.is_some()
    }

    /// The gateways to which the client needs a stream.
    pub fn list_streams(&self) -> impl Iterator<Item = usize> {
        self.streams.iter().map(|stream| stream.gateway)
    }

    /// Returns `None` once the write has finished.
    pub fn get_payload(&self, tag: u64) -> Option<&W> {
        self.pending.get(&(tag >> TRANSMISSION_BITS)).map(|write| &write.payload)
    }

    pub fn get_payload_mut(&mut self, tag: u64) -> Option<&mut W> {
        self.pending.get_mut(&(tag >> TRANSMISSION_BITS)).map(|write| &mut write.payload)
    }

    pub fn get_deadline_us(&self) -> Option<u64> {
        let backoff_end_us = self.backoffs.first_key_value().map(|(&(end_us, _), _)| end_us);
        let check_us = self.has_write_in_flight().then_some(self.next_check_us);
        [self.send_time_us, backoff_end_us, check_us].into_iter().flatten().min()
    }

    pub fn submit_write(&mut self, payload: W, route: Route, now_us: u64) {
        let (sequence, retry) = (self.next_sequence, RetryState::new(now_us));
        let write = PendingWrite {
            payload,
            retry,
            transmission_count: 0,
            gateway: None,
            sent_us: 0,
            deadline_us: None,
            timeout_extension_us: 0,
        };
        self.next_sequence += 1;
        self.pending.insert(sequence, write);
        self.queue_write(sequence, route, now_us);
    }

    /// Returns the tags whose attempt has timed out, each with its gateway.
    pub fn poll_timeouts(&mut self, now_us: u64) -> Vec<(usize, u64)> {
        while let Some(backoff) = self.backoffs.first_entry().filter(|backoff| backoff.key().0 <= now_us) {
            let ((_, sequence), route) = backoff.remove_entry();
            self.queue_write(sequence, route, now_us);
        }
        let mut timeouts = Vec::new();
        if now_us < self.next_check_us {
            return timeouts;
        }
        // After a pause of the client itself, the results may be waiting in its sockets.
        if now_us > self.next_check_us + SILENCE_TIMEOUT_US / 2 {
            self.streams.iter_mut().for_each(|stream| stream.last_progress_us = now_us);
        }
        self.next_check_us = now_us + CHECK_INTERVAL_US;
        (0..self.streams.len()).for_each(|index| self.check_stream(index, now_us, &mut timeouts));
        // A stream stays for the late verdicts of the writes that were retransmitted.
        self.streams.retain(|stream| {
            [self.selector.active(), self.selector.standby()].contains(&stream.gateway)
                || stream.in_flight_count > 0
                || now_us < stream.last_send_us + self.policy.attempt_timeout_us
        });
        timeouts
    }

    pub fn poll_batch(&mut self, now_us: u64) -> Option<Batch> {
        let send_time_us = self.send_time_us.filter(|&time_us| time_us <= now_us)?;
        let Some(route) = [Route::Usual, Route::Alternate]
            .into_iter()
            .find(|&route| !self.unsent[route as usize].is_empty())
        else {
            self.pacer.record_send(now_us);
            self.send_time_us = None;
            return None;
        };
        let gateway = match route {
            Route::Usual => self.select_gateway(now_us),
            Route::Alternate => {
                self.next_alternate_us = now_us + ALTERNATE_INTERVAL_US;
                self.selector.select_alternate(now_us)
            }
        };
        // With the capacity of an earlier burst, every access to `pending` would miss the CPU's cache.
        if self.pending.capacity() > 8 * self.pending.len().max(16) {
            self.pending.shrink_to(2 * self.pending.len().max(16));
        }
        let mut tags = std::mem::take(&mut self.unsent[route as usize]);
        // A late verdict may have finished a write while it was queued.
        tags.retain_mut(|tag| {
            let Some(write) = self.pending.get_mut(tag) else { return false };
            write.transmission_count = write.transmission_count.wrapping_add(1);
            (write.gateway, write.sent_us) = (Some(gateway), now_us);
            write.deadline_us.get_or_insert(now_us + self.policy.attempt_timeout_us);
            *tag = *tag << TRANSMISSION_BITS | u64::from(write.transmission_count);
            true
        });
        let stream = self.get_or_add_stream(gateway);
        stream.tags.extend(&tags);
        (stream.in_flight_count, stream.last_send_us) = (stream.in_flight_count + tags.len(), now_us);
        Some(Batch { gateway, send_time_us, tags })
    }

    /// Reports that `gateway` has accepted its stream.
    pub fn handle_open(&mut self, gateway: usize) {
        self.get_or_add_stream(gateway).is_open = true;
    }

    /// Reports the end of a stream. Returns the tags that were in flight on it, for [`Self::handle_failure`].
    pub fn handle_close(&mut self, gateway: usize, now_us: u64) -> Vec<u64> {
        self.selector.handle_failure(gateway, now_us);
        let mut tags = Vec::new();
        for stream in self.streams.extract_if(.., |stream| stream.gateway == gateway) {
            for tag in stream.tags {
                if is_in_flight(&self.pending, tag)
                    && let Some(write) = self.pending.get_mut(&(tag >> TRANSMISSION_BITS))
                {
                    write.extend_request_timeout(&stream.deliveries);
                    tags.push(tag);
                }
            }
        }
        tags
    }

    /// Reports that more bytes of an incomplete message have arrived from `gateway`.
    pub fn handle_partial_result(&mut self, gateway: usize, now_us: u64) {
        self.record_delivery(gateway, None, now_us);
    }

    /// A verdict is final even from an earlier transmission. Returns `None` if the write had finished already.
    pub fn handle_verdict(
        &mut self,
        gateway: usize,
        tag: u64,
        is_commit: bool,
        now_us: u64,
    ) -> Option<FinishedWrite<W>> {
        let write = self.pending.remove(&(tag >> TRANSMISSION_BITS));
        let last_transmission = write.as_ref().filter(|write| write.transmission_count == tag as u16);
        self.record_delivery(gateway, last_transmission.map(|write| write.sent_us), now_us);
        let write = write?;
        self.last_verdict_us = now_us;
        if let Some(stream) = write.gateway.and_then(|gateway| self.find_stream(gateway)) {
            stream.in_flight_count -= 1;
        }
        if is_commit {
            // The stored result of a repeated id returns faster than a commit.
            let sample =
                (!write.retry.has_unknown_attempt()).then(|| (write.sent_us, now_us - write.sent_us));
            // Without a sample, the timeout that caused the retransmission would be too short again.
            if sample.is_some() {
                self.silence_count = 0;
            }
            self.record_progress(gateway, sample, now_us);
        }
        Some(FinishedWrite {
            started_us: write.retry.started_us(),
            sent_us: write.sent_us,
            payload: write.payload,
        })
    }

    /// A failure counts only for the transmission in flight. Returns the write if it is not retried, with
    /// [`RetryDecision::ReportRefused`] or [`RetryDecision::ReportUnknown`].
    pub fn handle_failure(
        &mut self,
        tag: u64,
        failure: AttemptFailure,
        now_us: u64,
    ) -> Option<(FinishedWrite<W>, RetryDecision)> {
        let (sequence, is_current) = (tag >> TRANSMISSION_BITS, is_in_flight(&self.pending, tag));
        let write = self.pending.get_mut(&sequence).filter(|_| is_current)?;
        let (gateway, sent_us) = (write.gateway.take()?, write.sent_us);
        // During an outage the stream delivers only `REFUSED` and `UNKNOWN`, which must not extend the timeout repeatedly.
        if let Some(stream) = self.streams.iter().find(|stream| stream.gateway == gateway)
            && (write.retry.failure_count() == 0
                || write.has_timed_out(&stream.deliveries, &self.policy, now_us))
        {
            write.extend_request_timeout(&stream.deliveries);
        }
        // A large batch takes long at its subject's rate, so it times out only when no other write gets through.
        let is_throttled = matches!(failure, AttemptFailure::Throttled { .. });
        if is_throttled {
            let progress_us = self.last_verdict_us.saturating_sub(write.retry.started_us());
            write.timeout_extension_us = write.timeout_extension_us.max(progress_us);
        }
        let has_timed_out = write.deadline_us.take() <= Some(now_us);
        let request_timeout_us = self.policy.request_timeout_us.saturating_add(write.timeout_extension_us);
        let policy = RetryPolicy { request_timeout_us, ..self.policy };
        let decision = write.retry.handle_failure(&policy, failure, now_us, self.random.random());
        if write.retry.failure_count() >= STANDBY_REPLACEMENT_FAILURE_COUNT
            && gateway == self.selector.standby()
        {
            self.selector.handle_failure(gateway, now_us);
        }
        if let Some(stream) = self.find_stream(gateway) {
            stream.in_flight_count -= 1;
        }
        if !has_timed_out && matches!(failure, AttemptFailure::Refused | AttemptFailure::Unknown) {
            // A failure counts as a slow commit, so that a trial moves the client to a gateway with capacity.
            self.record_progress(gateway, Some((sent_us, SILENCE_TIMEOUT_US)), now_us);
        }
        if let RetryDecision::RetryAt(retry_us) = decision {
            let route = if gateway == self.selector.active() && !is_throttled {
                Route::Alternate
            } else {
                Route::Usual
            };
            self.backoffs.insert((retry_us, sequence), route);
            return None;
        }
        let write = self.pending.remove(&sequence)?;
        Some((
            FinishedWrite {
                started_us: write.retry.started_us(),
                sent_us: write.sent_us,
                payload: write.payload,
            },
            decision,
        ))
    }

    fn has_write_in_flight(&self) -> bool {
        self.streams.iter().any(|stream| stream.in_flight_count > 0)
    }

    fn queue_write(&mut self, sequence: u64, route: Route, now_us: u64) {
        if route == Route::Alternate && now_us < self.next_alternate_us && self.has_write_in_flight() {
            self.backoffs.insert((self.next_alternate_us, sequence), route);
            return;
        }
        self.unsent[route as usize].push(sequence);
        let is_lone_write = !self.has_planned_batch() && !self.has_write_in_flight();
        if is_lone_write || self.unsent[route as usize].len() >= self.max_batch_write_count {
            self.send_time_us = Some(now_us);
        } else if self.send_time_us.is_none() {
            let latency_us = self.selector.get_recent_latency_us();
            self.send_time_us =
                Some(self.pacer.get_send_time_us(now_us, latency_us, self.timer_resolution_us));
        }
    }

    fn select_gateway(&mut self, now_us: u64) -> usize {
        let standby_stream = match self.find_stream(self.selector.standby()) {
            Some(Stream { is_open: true, in_flight_count: 0, .. }) => StandbyStream::Idle,
            Some(Stream { is_open: true, .. }) => StandbyStream::Busy,
            _ => StandbyStream::NotOpen,
        };
        let gateway = self.selector.select_gateway(standby_stream, now_us);
        if self.selector.is_in_trial() {
            self.get_or_add_stream(self.selector.standby());
        }
        // A bulk writer can exceed one gateway's capacity, and its messages are full on any number of streams.
        let (alternate, limit) = (self.selector.select_alternate(now_us), 2 * self.max_batch_write_count);
        let [count, alternate_count] = [gateway, alternate]
            .map(|gateway| self.find_stream(gateway).map_or(0, |stream| stream.in_flight_count));
        if count >= limit && alternate_count < count { alternate } else { gateway }
    }

    fn check_stream(&mut self, index: usize, now_us: u64, timeouts: &mut Vec<(usize, u64)>) {
        let (stream, pending) = (&mut self.streams[index], &mut self.pending);
        while stream.tags.pop_front_if(|tag| !is_in_flight(pending, *tag)).is_some() {}
        let oldest = stream.tags.front().map(|tag| &pending[&(tag >> TRANSMISSION_BITS)]);
        stream.deliveries.remove_older_deliveries(oldest.map_or(now_us, |oldest| oldest.sent_us));
        let Some(oldest) = oldest else { return };
        let has_timed_out =
            |write: &PendingWrite<W>| write.has_timed_out(&stream.deliveries, &self.policy, now_us);
        let progress_us = stream.deliveries.get_progress_us(oldest.sent_us).unwrap_or(oldest.sent_us);
        let silence_us = now_us - progress_us.max(stream.last_progress_us);
        let latency_us = self.selector.get_recent_latency_us();
        let timeout_us =
            SILENCE_TIMEOUT_US.max(LATENCIES_PER_SILENCE_TIMEOUT * latency_us) << self.silence_count.min(16);
        let is_silent = silence_us >= timeout_us.min(self.policy.attempt_timeout_us);
        if !is_silent && !has_timed_out(oldest) {
            return;
        }
        if is_silent {
            self.silence_count += 1;
            self.selector.handle_failure(stream.gateway, now_us);
            stream.last_progress_us = now_us;
        }
        let can_retransmit = is_silent && self.selector.active() != stream.gateway;
        for &tag in &stream.tags {
            let (sequence, is_current) = (tag >> TRANSMISSION_BITS, is_in_flight(pending, tag));
            let Some(write) = pending.get_mut(&sequence).filter(|_| is_current) else { continue };
            if has_timed_out(write) {
                timeouts.push((stream.gateway, tag));
            } else if can_retransmit {
                write.extend_request_timeout(&stream.deliveries);
                write.retry.record_retransmission();
                (write.gateway, stream.in_flight_count) = (None, stream.in_flight_count - 1);
                self.unsent[Route::Usual as usize].push(sequence);
                self.send_time_us = Some(now_us);
            }
        }
    }

    fn record_delivery(&mut self, gateway: usize, sent_us: Option<u64>, now_us: u64) {
        if let Some(stream) = self.find_stream(gateway) {
            stream.deliveries.record_delivery(sent_us, now_us);
        }
    }

    /// `sample` is a write's send time and latency. Only the first of each batch counts.
    fn record_progress(&mut self, gateway: usize, sample: Option<(u64, u64)>, now_us: u64) {
        let Some(stream) = self.find_stream(gateway) else { return };
        stream.last_progress_us = now_us;
        if let Some((sent_us, latency_us)) = sample.filter(|sample| Some(sample.0) > stream.sampled_send_us) {
            stream.sampled_send_us = Some(sent_us);
            self.selector.record_latency(gateway, latency_us, now_us);
        }
    }

    fn find_stream(&mut self, gateway: usize) -> Option<&mut Stream> {
        self.streams.iter_mut().find(|stream| stream.gateway == gateway)
    }

    fn get_or_add_stream(&mut self, gateway: usize) -> &mut Stream {
        if self.find_stream(gateway).is_none() {
            self.streams.push(Stream { gateway, ..Stream::default() });
        }
        self.find_stream(gateway).expect("the stream exists or was added")
    }
}

fn is_in_flight<W>(pending: &FxHashMap<u64, PendingWrite<W>>, tag: u64) -> bool {
    (pending.get(&(tag >> TRANSMISSION_BITS)))
        .is_some_and(|write| write.gateway.is_some() && write.transmission_count == tag as u16)
}
