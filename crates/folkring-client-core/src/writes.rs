//! Decides when and where each write of one client is sent, and when it is sent again. Does no I/O and reads no
//! clock, so the client library and the simulator drive the same code.
//!
//! The writes in flight at a late gateway are *hedged* by the rule of [`folkring_route`]: a copy with the same id goes to
//! the standby. The first verdict counts, because the cluster gives one id and body only one. A failure of one copy counts
//! only when the other has failed too.
//!
//! That rule watches only the active gateway. A late write at another one, such as a retry at the standby, causes a probe.
//! If that gateway stays silent while the active one answers, it has failed, and its writes are sent again.
//!
//! On a slow link a write waits behind the earlier ones of its stream, and a copy would only lengthen that queue. So the
//! wait restarts whenever the stream delivers results, until it delivers one for a write that was sent later.
//! The time by which this prolongs an attempt does not count toward the request timeout.

use std::collections::BTreeMap;

use folkring_route::SwitchCause;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::in_flight::{PendingWrite, PendingWrites, Stream, find_transmission, get_sequence};
use crate::pacing::SendPacer;
use crate::retry::{AttemptFailure, RetryDecision, RetryPolicy};
use crate::selection::GatewaySelector;

/// Timeouts are checked this often while a write is in flight.
const CHECK_INTERVAL_US: u64 = 25_000;
/// [`Route::Alternate`] gets at most one batch in this time. In an overload every tick has retries, and a second message
/// per tick would double the packets of gateways that are already saturated.
const ALTERNATE_INTERVAL_US: u64 = 40_000;
/// A write that has failed this often tries a third gateway, because one partition can cut off the first two.
const STANDBY_REPLACEMENT_FAILURE_COUNT: u32 = 4;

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
    /// The time of the transmission that had the result.
    pub sent_us: u64,
}

/// Holds the writes, of type `W`, that have no final result.
///
/// After every input, and at [`Self::get_deadline_us`]:
///
/// 1. Call [`Self::poll_timeouts`], and pass each tag that it returns to [`Self::handle_failure`].
/// 2. Send each batch that [`Self::poll_batch`] returns, and a probe to each gateway that [`Self::poll_probes`] returns.
/// 3. Open and close streams to match [`Self::list_streams`], and report them with [`Self::handle_open`] and
///    [`Self::handle_close`].
pub struct WriteScheduler<W> {
    pub selector: GatewaySelector,
    pub pacer: SendPacer,
    pub policy: RetryPolicy,
    /// A batch of this size is sent without pacing.
    max_batch_write_count: usize,
    timer_resolution_us: u64,
    pending: PendingWrites<W>,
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
    hedge_count: u64,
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
            pending: PendingWrites::default(),
            next_sequence: 0,
            unsent: Default::default(),
            send_time_us: None,
            backoffs: Default::default(),
            next_alternate_us: 0,
            streams: Vec::new(),
            next_check_us: 0,
            last_verdict_us: 0,
            hedge_count: 0,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// The number of copies that went to a standby.
    pub fn hedge_count(&self) -> u64 {
        self.hedge_count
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
        self.pending.get(&get_sequence(tag)).map(|write| &write.payload)
    }

    pub fn get_payload_mut(&mut self, tag: u64) -> Option<&mut W> {
        self.pending.get_mut(&get_sequence(tag)).map(|write| &mut write.payload)
    }

    pub fn get_deadline_us(&self) -> Option<u64> {
        let backoff_end_us = self.backoffs.first_key_value().map(|(&(end_us, _), _)| end_us);
        let check_us = self.has_write_in_flight().then_some(self.next_check_us);
        let routes = &self.selector.routes;
        let route_us = routes.get_deadline_us().filter(|_| check_us.is_some() || routes.is_late());
        [self.send_time_us, backoff_end_us, check_us, route_us].into_iter().flatten().min()
    }

    pub fn submit_write(&mut self, payload: W, route: Route, now_us: u64) {
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        self.pending.insert(sequence, PendingWrite::new(payload, now_us));
        self.queue_write(sequence, route, now_us);
    }

    /// Returns the tags whose attempt has timed out, each with its gateway.
    pub fn poll_timeouts(&mut self, now_us: u64) -> Vec<(usize, u64)> {
        while let Some(backoff) = self.backoffs.first_entry().filter(|backoff| backoff.key().0 <= now_us) {
            let ((_, sequence), route) = backoff.remove_entry();
            self.queue_write(sequence, route, now_us);
        }
        self.poll_switch(now_us);
        let mut timeouts = Vec::new();
        if now_us < self.next_check_us {
            return timeouts;
        }
        self.next_check_us = now_us + CHECK_INTERVAL_US;
        self.leave_silent_gateways(now_us);
        (0..self.streams.len()).for_each(|index| self.check_stream(index, now_us, &mut timeouts));
        // A stream stays for the late verdicts of the writes that were retransmitted.
        self.streams.retain(|stream| {
            self.selector.routes.list_routes().any(|gateway| gateway == stream.gateway)
                || stream.in_flight_count > 0
                || now_us < stream.last_send_us + self.policy.attempt_timeout_us
        });
        timeouts
    }

    pub fn poll_batch(&mut self, now_us: u64) -> Option<Batch> {
        self.poll_planned_batch(now_us).or_else(|| self.poll_hedges(now_us))
    }

    /// Returns the gateways that need a probe with the send time `now_us`. An idle client sends none.
    pub fn poll_probes(&mut self, now_us: u64) -> Vec<usize> {
        if !self.has_write_in_flight() {
            return Vec::new();
        }
        let mut gateways = self.selector.poll_probes(now_us);
        gateways.iter().for_each(|&gateway| _ = self.get_or_add_stream(gateway));
        for stream in self.streams.iter_mut().filter(|stream| stream.gateway != self.selector.active()) {
            if let Some(sent_us) = stream.remove_finished_tags(&self.pending, now_us)
                && let Some(timeout_us) = self.selector.get_reply_timeout_us(stream.gateway)
                && now_us >= sent_us.max(stream.last_heard_us) + timeout_us
                && stream.get_unanswered_probe_us().is_none()
                && !gateways.contains(&stream.gateway)
            {
                stream.late_probe_us = Some(now_us);
                gateways.push(stream.gateway);
            }
        }
        gateways
    }

    /// `delay_us` is what `gateway` reports about itself.
    pub fn handle_probe_reply(&mut self, gateway: usize, sent_us: u64, delay_us: u64, now_us: u64) {
        if let Some(stream) = self.find_stream(gateway) {
            stream.last_heard_us = now_us;
            // The selector compares the replies to one probe, and the active gateway has not received this one.
            if stream.late_probe_us == Some(sent_us) {
                return;
            }
        }
        self.selector.record_probe_reply(gateway, sent_us, delay_us, now_us);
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
                if let Some(write) = self.pending.get_mut(&get_sequence(tag))
                    && let Some(transmission) = write.find_transmission(tag)
                {
                    write.extend_request_timeout(transmission.sent_us, &stream.deliveries);
                    tags.push(tag);
                }
            }
        }
        tags
    }

    /// Like [`Self::handle_close`], for a gateway that could not be reached and has received nothing. A client that had no stream there
    /// has missed the notice of a planned stop. So a first transmission moves to the next gateway, within the same attempt.
    pub fn handle_connection_failure(&mut self, gateway: usize, now_us: u64) -> Vec<u64> {
        let mut tags = self.handle_close(gateway, now_us);
        if self.selector.active() != gateway {
            tags.retain(|&tag| {
                let sequence = get_sequence(tag);
                let write = self.pending.get_mut(&sequence).filter(|write| write.is_first_transmission());
                let Some(write) = write else { return true };
                write.remove_transmission(tag);
                self.unsent[Route::Usual as usize].push(sequence);
                self.send_time_us = Some(now_us);
                false
            });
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
        let write = self.pending.remove(&get_sequence(tag));
        let transmission = write.as_ref().and_then(|write| write.find_transmission(tag));
        self.record_delivery(gateway, transmission.map(|transmission| transmission.sent_us), now_us);
        // A gateway that is cut off from its cluster still rejects stale proposals, so a rejection beats only silence.
        if is_commit || (write.is_some() && self.is_active_gateway_silent()) {
            self.selector.routes.record_answer(now_us, gateway);
        }
        let write = write?;
        self.last_verdict_us = now_us;
        write.list_transmissions().for_each(|transmission| self.end_transmission(transmission.gateway));
        Some(FinishedWrite {
            started_us: write.retry.started_us(),
            sent_us: transmission.map_or(write.sent_us, |transmission| transmission.sent_us),
            payload: write.payload,
        })
    }

    /// A failure counts only for a transmission in flight. Returns the write if it is not retried, with
    /// [`RetryDecision::ReportRefused`] or [`RetryDecision::ReportUnknown`].
    pub fn handle_failure(
        &mut self,
        tag: u64,
        failure: AttemptFailure,
        now_us: u64,
    ) -> Option<(FinishedWrite<W>, RetryDecision)> {
        let (sequence, (write, transmission)) = (get_sequence(tag), find_transmission(&self.pending, tag)?);
        let (gateway, sent_us) = (transmission.gateway, transmission.sent_us);
        if write.deadline_us > Some(now_us) && gateway == self.selector.active() {
            self.selector.routes.record_answer(now_us, gateway);
        }
        self.end_transmission(gateway);
        let write = self.pending.get_mut(&sequence)?;
        if write.remove_transmission(tag) {
            write.retry.record_failure(failure);
            return None;
        }
        // During an outage the stream delivers only `REFUSED` and `UNKNOWN`, which must not extend the timeout repeatedly.
        if let Some(stream) = self.streams.iter().find(|stream| stream.gateway == gateway)
            && (write.retry.failure_count() == 0
                || write.has_timed_out(sent_us, &stream.deliveries, &self.policy, now_us))
        {
            write.extend_request_timeout(sent_us, &stream.deliveries);
        }
        // A large batch takes long at its subject's rate, so it times out only when no other write gets through.
        let is_throttled = matches!(failure, AttemptFailure::Throttled { .. });
        if is_throttled {
            let progress_us = self.last_verdict_us.saturating_sub(write.retry.started_us());
            write.timeout_extension_us = write.timeout_extension_us.max(progress_us);
        }
        write.deadline_us = None;
        let request_timeout_us = self.policy.request_timeout_us.saturating_add(write.timeout_extension_us);
        let policy = RetryPolicy { request_timeout_us, ..self.policy };
        let decision = write.retry.handle_failure(&policy, failure, now_us, self.random.random());
        if write.retry.failure_count() >= STANDBY_REPLACEMENT_FAILURE_COUNT
            && gateway == self.selector.standby()
        {
            self.selector.handle_failure(gateway, now_us);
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
            FinishedWrite { started_us: write.retry.started_us(), sent_us, payload: write.payload },
            decision,
        ))
    }

    fn is_active_gateway_silent(&self) -> bool {
        let Some(start_us) = self.selector.routes.get_silence_start_us() else { return false };
        self.streams
            .iter()
            .any(|stream| stream.gateway == self.selector.active() && stream.last_delivery_us <= start_us)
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
            self.send_time_us = Some(self.pacer.get_send_time_us(now_us, self.timer_resolution_us));
        }
    }

    fn poll_planned_batch(&mut self, now_us: u64) -> Option<Batch> {
        let send_time_us = self.send_time_us.filter(|&time_us| time_us <= now_us)?;
        let Some(route) = [Route::Usual, Route::Alternate]
            .into_iter()
            .find(|&route| !self.unsent[route as usize].is_empty())
        else {
            self.pacer.record_send(now_us);
            self.send_time_us = None;
            // The first write in flight has a deadline at which it is late.
            self.poll_switch(now_us);
            return self.poll_planned_batch(now_us);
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
            write.deadline_us.get_or_insert(now_us + self.policy.attempt_timeout_us);
            *tag = write.add_transmission(*tag, gateway, now_us).expect("a queued write is not in flight");
            true
        });
        self.selector.routes.hedger.record_request();
        self.get_or_add_stream(gateway).add_tags(&tags, now_us);
        Some(Batch { gateway, send_time_us, tags })
    }

    /// Copies the batches in flight at a late gateway, oldest first, as far as the budget allows.
    fn poll_hedges(&mut self, now_us: u64) -> Option<Batch> {
        let (gateway, active) = (self.selector.routes.get_hedge_route()?, self.selector.active());
        let stream = self.streams.iter_mut().find(|stream| stream.gateway == active)?;
        let (mut tags, mut batch_sent_us) = (Vec::new(), None);
        while let Some(&tag) = stream.tags.get(stream.hedged_count) {
            if let Some(write) = self.pending.get_mut(&get_sequence(tag))
                && let Some(transmission) = write.find_transmission(tag)
            {
                let is_next_batch = batch_sent_us.replace(transmission.sent_us) != Some(transmission.sent_us);
                if is_next_batch && !self.selector.routes.hedger.try_hedge(now_us) {
                    break;
                }
                tags.extend(write.add_transmission(get_sequence(tag), gateway, now_us));
            }
            stream.hedged_count += 1;
        }
        if tags.is_empty() {
            return None;
        }
        self.hedge_count += tags.len() as u64;
        self.get_or_add_stream(gateway).add_tags(&tags, now_us);
        Some(Batch { gateway, send_time_us: now_us, tags })
    }

    fn poll_switch(&mut self, now_us: u64) {
        let active = self.selector.active();
        let stream = self.streams.iter_mut().find(|stream| stream.gateway == active);
        let awaited_since_us = stream.and_then(|stream| {
            let sent_us = stream.remove_finished_tags(&self.pending, now_us)?;
            Some(stream.deliveries.get_progress_us(sent_us).unwrap_or(sent_us))
        });
        if let Some(switch) = self.selector.poll_switch(now_us, awaited_since_us)
            && switch.cause == SwitchCause::Failed
        {
            self.retransmit_writes(switch.from, now_us);
        }
    }

    fn leave_silent_gateways(&mut self, now_us: u64) {
        let active = self.selector.active();
        let active_heard_us = self.find_stream(active).map_or(0, |stream| stream.last_heard_us);
        let is_silent = |stream: &&Stream| {
            let times_us =
                stream.get_unanswered_probe_us().zip(self.selector.get_reply_timeout_us(stream.gateway));
            stream.gateway != active
                && times_us.is_some_and(|(sent_us, timeout_us)| active_heard_us >= sent_us + timeout_us)
        };
        for gateway in Vec::from_iter(self.streams.iter().filter(is_silent).map(|stream| stream.gateway)) {
            self.selector.handle_failure(gateway, now_us);
            self.retransmit_writes(gateway, now_us);
        }
    }

    /// Sends the writes in flight at `gateway` again, unless they have a copy elsewhere.
    fn retransmit_writes(&mut self, gateway: usize, now_us: u64) {
        let Some(stream) = self.streams.iter_mut().find(|stream| stream.gateway == gateway) else { return };
        for &tag in &stream.tags {
            let Some(write) = self.pending.get_mut(&get_sequence(tag)) else { continue };
            let Some(transmission) = write.find_transmission(tag) else { continue };
            write.extend_request_timeout(transmission.sent_us, &stream.deliveries);
            write.retry.record_failure(AttemptFailure::Unknown);
            stream.in_flight_count -= 1;
            if !write.remove_transmission(tag) {
                self.unsent[Route::Usual as usize].push(get_sequence(tag));
                self.send_time_us = Some(now_us);
            }
        }
    }

    fn select_gateway(&mut self, now_us: u64) -> usize {
        if self.selector.get_reassignment().is_some_and(|gateway| self.get_or_add_stream(gateway).is_open) {
            self.selector.complete_reassignment();
        }
        // A bulk writer can exceed one gateway's capacity, and its messages are full on any number of streams.
        let (active, standby) = (self.selector.active(), self.selector.select_alternate(now_us));
        let [count, standby_count] = [active, standby]
            .map(|gateway| self.find_stream(gateway).map_or(0, |stream| stream.in_flight_count));
        if count >= 2 * self.max_batch_write_count && standby_count < count { standby } else { active }
    }

    fn check_stream(&mut self, index: usize, now_us: u64, timeouts: &mut Vec<(usize, u64)>) {
        self.streams[index].remove_finished_tags(&self.pending, now_us);
        let stream = &self.streams[index];
        let has_timed_out = |tag: &&u64| {
            find_transmission(&self.pending, **tag).is_some_and(|(write, transmission)| {
                write.has_timed_out(transmission.sent_us, &stream.deliveries, &self.policy, now_us)
            })
        };
        if stream.tags.front().as_ref().is_some_and(has_timed_out) {
            timeouts.extend(stream.tags.iter().filter(has_timed_out).map(|&tag| (stream.gateway, tag)));
        }
    }

    fn end_transmission(&mut self, gateway: usize) {
        if let Some(stream) = self.find_stream(gateway) {
            stream.in_flight_count -= 1;
        }
    }

    fn record_delivery(&mut self, gateway: usize, sent_us: Option<u64>, now_us: u64) {
        if let Some(stream) = self.find_stream(gateway) {
            stream.deliveries.record_delivery(sent_us, now_us);
            (stream.last_delivery_us, stream.last_heard_us) = (now_us, now_us);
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
