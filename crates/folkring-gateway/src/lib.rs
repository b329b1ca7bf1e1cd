//! The gateway's logic: the stale filter, admission, the link to a proxy, and reads.
//!
//! The front end authenticates and decodes requests, submits them here, and after each poll drains the
//! results and the stable batches for the change feed.

mod admission;
mod calls;
mod filter_lease;
mod follow;
pub mod intake;
mod joins;
mod pages;
mod paths;
mod prepared_batch;
mod proxy_link;
mod quotas;
mod reachability;
mod read_plan;
mod reads;
mod reply_window;
mod request;
mod result_pacer;
mod sequence_map;
mod stale_filter;
#[cfg(test)]
pub(crate) mod tests;
mod unstable_log;

use std::time::Duration;

use folkring_book::{Refusal, RejectionReason, Revision, UnknownCause, WriteResult};
use folkring_role::delay::estimate_own_delay;
use folkring_role::{Context, Pacer, RoleMachine};
use folkring_stream::{GapPolicy, Subscriber};
use folkring_wire::codec::decode_value;
use folkring_wire::query::{ShardQuery, ShardReply};
use folkring_wire::status::{FEEDS_GAUGE, REQUESTS_GAUGE, RoleStatus};
use folkring_wire::task::{PreparedWrite, Response, Submission, Task, take_response};
use folkring_wire::{Instant, Message, NodeId, StageTimes};
use rustc_hash::FxHashSet;

pub use self::admission::WriteClass;
use self::admission::{Admission, QueuedWrite};
use self::filter_lease::FilterLease;
use self::follow::LogScope;
use self::joins::{Attempt, JoinKey, Joins};
use self::pages::Pages;
pub use self::pages::{PageKey, exchanges_pages};
pub use self::prepared_batch::PreparedBatch;
use self::proxy_link::{Caller, Completion, ProxyLink};
use self::quotas::RateLimiter;
use self::reachability::ProxyReachability;
use self::reads::Reads;
pub use self::request::{BatchSummary, GatewayOutput, ReadError, ReadRequest, ReadResponse};
use self::result_pacer::ResultPacer;
pub use self::result_pacer::STREAMED_TICKET_FLAG;
pub use self::sequence_map::SequenceMap;
pub use self::stale_filter::StaleFilter;
use self::unstable_log::UnstableLog;

/// Per-request counts, which each poll copies to the node's counters.
#[derive(Default)]
struct Statistics {
    submitted_count: u64,
    filtered_count: u64,
    /// Stale proposals that the filter let through.
    unfiltered_count: u64,
    overload_refusal_count: u64,
    joined_count: u64,
    /// Writes that found no credit.
    delayed_count: u64,
}

pub struct Gateway {
    /// The open feed streams, which the front end counts.
    pub feed_count: u64,
    subscriber: Subscriber,
    log_scope: LogScope,
    unstable_log: UnstableLog,
    /// Until this time, the revocations in the cluster map are recent enough to serve requests.
    revocations_valid_until: Instant,
    filter: StaleFilter,
    filter_lease: FilterLease,
    joins: Joins,
    rate_limiter: RateLimiter,
    admission: Admission,
    /// Readmitted writes whose earlier attempt may have committed.
    uncertain_tickets: FxHashSet<u64>,
    queue_timeout_pacer: Pacer,
    proxy_link: ProxyLink,
    reachability: ProxyReachability,
    reads: Reads,
    pages: Pages,
    outputs: Vec<GatewayOutput>,
    result_pacer: ResultPacer,
    /// Until this time, clients hear that this gateway is overloaded.
    overloaded_until: Instant,
    reported_refusal_count: u64,
    statistics: Statistics,
}

impl Gateway {
    pub fn new(context: &Context) -> Self {
        Self {
            feed_count: 0,
            subscriber: Subscriber::new(context, None, None, GapPolicy::Fetch),
            log_scope: LogScope::default(),
            unstable_log: UnstableLog::default(),
            revocations_valid_until: Instant::default(),
            filter: StaleFilter::new(0, Revision(0)),
            filter_lease: FilterLease::default(),
            joins: Joins::default(),
            rate_limiter: RateLimiter::default(),
            admission: Admission::default(),
            uncertain_tickets: FxHashSet::default(),
            queue_timeout_pacer: Pacer::default(),
            proxy_link: ProxyLink::new(context),
            reachability: ProxyReachability::default(),
            reads: Reads::default(),
            pages: Pages::default(),
            outputs: Vec::new(),
            result_pacer: ResultPacer::default(),
            overloaded_until: Instant::default(),
            reported_refusal_count: 0,
            statistics: Statistics::default(),
        }
    }

    /// Starts loading the memory that [`Self::screen_write`] reads for the writes of `batch`.
    pub fn prefetch_batch<T>(&self, batch: &PreparedBatch<T>) {
        batch.prefetch_contents().iter().for_each(|leg| self.filter.prefetch_entry(leg.offer_id));
        batch.list_writes().for_each(|write| self.filter.load_loop_id(write));
    }

    pub fn submit_write(&mut self, context: &mut Context, ticket: u64, write: PreparedWrite) {
        match self.find_immediate_result(context, &write) {
            Some(result) => self.answer_write(ticket, None, result),
            None => self.admit_write(context, ticket, &write),
        }
    }

    /// The first half of [`Self::submit_write`] for a streamed write, which spares most proposals a ticket and an output.
    /// The caller holds a result while [`Self::is_holding_results`]. Without a result, it calls [`Self::admit_write`].
    #[inline]
    pub fn screen_write(&mut self, context: &Context, write: &PreparedWrite) -> Option<WriteResult> {
        let result = self.find_immediate_result(context, write);
        self.result_pacer.has_screened_results |= result.is_some();
        result
    }

    /// Whether the results of streamed writes still wait, as of the last poll, so that they can share a packet.
    pub fn is_holding_results(&self) -> bool {
        self.result_pacer.is_holding_results()
    }

    #[inline]
    fn find_immediate_result(&mut self, context: &Context, write: &PreparedWrite) -> Option<WriteResult> {
        self.statistics.submitted_count += 1;
        if !self.can_serve(context) {
            return Some(WriteResult::Refused(Refusal::Unavailable));
        }
        if let Err(refusal) = self.rate_limiter.admit_write(context, &write.request) {
            return Some(WriteResult::Refused(refusal));
        }
        self.reject_if_stale(context, write)
    }

    /// Only for a write to which [`Self::screen_write`] has just given no result.
    pub fn admit_write(&mut self, context: &mut Context, ticket: u64, write: &PreparedWrite) {
        match self.joins.add_attempt(context, ticket, write) {
            Attempt::Joined => self.statistics.joined_count += 1,
            Attempt::Excess => self.refuse_write(ticket, None),
            Attempt::First => {
                let join_key = JoinKey::new(write);
                if self.proxy_link.has_credit(context)
                    && self.admission.try_bypass_queue(context, &self.proxy_link, ticket, write)
                {
                    self.proxy_link.submit_write(context, Caller::Write { ticket, join_key }, write);
                } else if self.admission.try_enqueue(context, ticket, write.clone()) {
                    self.statistics.delayed_count += 1;
                } else {
                    self.refuse_write(ticket, join_key);
                }
            }
        }
    }

    /// Call it once in each turn of the event loop. `is_full` says that the turn has reached
    /// [`intake::MAX_SUBMISSIONS_PER_POLL`], so that the next one follows without idle time.
    pub fn record_turn(&mut self, context: &Context, is_full: bool) {
        self.proxy_link.credits.record_turn(context.now, is_full);
    }

    pub fn submit_read(&mut self, context: &mut Context, ticket: u64, request: ReadRequest) {
        if !self.can_serve(context) && !matches!(request, ReadRequest::ClusterStatus) {
            return self.outputs.push(GatewayOutput::Read { ticket, result: Err(ReadError::Unavailable) });
        }
        if matches!(request, ReadRequest::Log { .. }) {
            self.log_scope.record_demand(context);
        }
        if let Some((read_id, task)) = self.reads.start_read(context, ticket, request) {
            self.proxy_link.submit_task(context, Caller::Read { read_id }, &task);
        }
    }

    /// Like a [`ReadRequest::Scan`], but cached. `is_shared` says that other gateways are likely to read `key` too.
    pub fn submit_page_read(&mut self, context: &mut Context, ticket: u64, key: PageKey, is_shared: bool) {
        self.pages.read_page(context, ticket, key, is_shared);
    }

    /// Call it after each poll.
    pub fn drain_outputs(&mut self) -> std::vec::Drain<'_, GatewayOutput> {
        self.outputs.append(&mut self.reads.outputs);
        self.outputs.append(&mut self.pages.outputs);
        self.outputs.drain(..)
    }

    /// Returns the time until writes next leave and a tick's length, or `None` while they leave at once.
    pub fn find_next_tick(&self, context: &Context) -> Option<(Duration, Duration)> {
        self.proxy_link.send_pacer.find_next_tick(context)
    }

    /// The delay that a write must expect here beyond the cluster's usual latency. Clients compare gateways by it.
    pub fn estimate_delay(&mut self, context: &Context) -> Duration {
        let refusal_count = self.statistics.overload_refusal_count;
        if std::mem::replace(&mut self.reported_refusal_count, refusal_count) != refusal_count {
            self.overloaded_until = context.now + context.settings.health_interval();
        }
        let is_refusing = context.now < self.overloaded_until || !self.is_ready(context);
        estimate_own_delay(context)
            + self.proxy_link.paths.get_stall_duration(context)
            + context.settings.proposal_queue_timeout() * is_refusing.into()
    }

    /// Whether this gateway can commit and read, as far as it knows.
    pub fn is_ready(&self, context: &Context) -> bool {
        self.find_problem(context).is_none()
    }

    /// Like [`Self::is_ready`], but an idle gateway first probes its proxies. Call it after each poll until it has a result.
    pub fn check_readiness(&mut self, context: &mut Context) -> Option<bool> {
        if !self.is_ready(context) || self.reachability.is_confirmed(context) {
            return Some(self.is_ready(context));
        }
        self.reachability.schedule_probes(context.now);
        self.reachability.poll(context);
        None
    }

    fn find_problem(&self, context: &Context) -> Option<&'static str> {
        if !self.subscriber.is_current(context) {
            return Some("waiting for the log");
        }
        self.reachability.is_unreachable(context).then_some("reaches no proxy that hears the leader")
    }

    /// Otherwise requests are refused at once, so that their clients try another gateway.
    #[inline]
    fn can_serve(&self, context: &Context) -> bool {
        context.now < self.revocations_valid_until && !self.reachability.is_unreachable(context)
    }

    #[inline]
    fn reject_if_stale(&mut self, context: &Context, write: &PreparedWrite) -> Option<WriteResult> {
        let rejection = self.filter.find_rejection(write)?;
        if context.map().controls().find_refusal(&write.request).is_some()
            || !self.filter_lease.allows_rejection(context, write, || self.joins.request_check())
        {
            return None;
        }
        self.statistics.filtered_count += 1;
        Some(WriteResult::Rejected(rejection))
    }

    fn refuse_write(&mut self, ticket: u64, join_key: Option<JoinKey>) {
        self.statistics.overload_refusal_count += 1;
        self.answer_write(ticket, join_key, WriteResult::Refused(Refusal::Overloaded));
    }

    /// Completes a write that was not admitted.
    fn answer_write(&mut self, ticket: u64, join_key: Option<JoinKey>, result: WriteResult) {
        self.complete_write(ticket, join_key, result, StageTimes::default());
    }

    /// `join_key` is set if retries may have joined the write.
    fn complete_write(
        &mut self,
        ticket: u64,
        join_key: Option<JoinKey>,
        mut result: WriteResult,
        stage_times: StageTimes,
    ) {
        if self.uncertain_tickets.remove(&ticket) && matches!(result, WriteResult::Refused(_)) {
            result = WriteResult::Unknown(UnknownCause::Timeout);
        }
        if let Some(key) = join_key {
            self.joins.record_result(key, &result);
        }
        self.outputs.push(GatewayOutput::Write { ticket, result, stage_times });
    }

    fn handle_responses(&mut self, context: &mut Context, from: NodeId, mut responses: &[u8]) {
        // An empty message says that committed results wait for the shards. A resend would only load those further.
        let (mut has_reached_leader, mut stage_times) = (responses.is_empty(), StageTimes::default());
        while !responses.is_empty() {
            let Some((task_id, new_times, response)) = take_response(&mut responses) else {
                // The remaining tasks are resent after their timeout.
                context.count_event("undecodable_messages");
                break;
            };
            stage_times = new_times.unwrap_or(stage_times);
            has_reached_leader |=
                matches!(response, Response::Revision { .. } | Response::Write(WriteResult::Committed(_)));
            if let Some(completion) =
                self.proxy_link.handle_response(context, from, (task_id, stage_times, response))
            {
                self.handle_completion(context, completion);
            }
        }
        if has_reached_leader {
            self.reachability.record_contact(context);
            self.proxy_link.credits.record_leader_result();
            self.proxy_link.record_progress(context, from);
        }
    }

    fn handle_completion(
        &mut self,
        context: &mut Context,
        Completion { caller, response, stage_times, submission }: Completion,
    ) {
        if let Caller::Write { ticket, .. } = caller {
            self.admission.record_completion(ticket);
        }
        let (ticket, join_key, result) = match (caller, response) {
            (Caller::Write { ticket, join_key }, Response::Write(result)) => (ticket, join_key, result),
            (Caller::Write { ticket, .. }, Response::TooManyWants { want_count, may_have_committed }) => {
                let (_, Task::Write(write)) = decode_value::<Submission>(&submission) else {
                    unreachable!("the task of Caller::Write is a write")
                };
                self.uncertain_tickets.extend(may_have_committed.then_some(ticket));
                return self.readmit_write(
                    context,
                    ticket,
                    PreparedWrite { reply_want_count: want_count, ..write },
                );
            }
            (Caller::JoinCheck { check_id }, response) => {
                self.filter_lease.record_check(context, check_id, &response);
                return self.joins.record_check(check_id, &response);
            }
            (Caller::Read { read_id }, response) => {
                return self.reads.handle_proxy_response(context, read_id, response);
            }
            _ => return,
        };
        if let WriteResult::Rejected(rejection) = &result
            && rejection.leg_index.is_some()
        {
            let is_stale =
                matches!(rejection.reason(), RejectionReason::StaleVersion | RejectionReason::OfferClosed);
            self.statistics.unfiltered_count += u64::from(is_stale);
        }
        self.complete_write(ticket, join_key, result, stage_times);
    }

    /// Queues a write that a proxy has returned for its [`reply_size`].
    fn readmit_write(&mut self, context: &mut Context, ticket: u64, write: PreparedWrite) {
        context.count_event("gateway_readmitted_writes");
        let join_key = JoinKey::new(&write);
        if !self.admission.try_enqueue(context, ticket, write) {
            self.refuse_write(ticket, join_key);
        }
    }

    fn admit_queued_writes(&mut self, context: &mut Context) {
        self.proxy_link.credits.end_leases(context, self.admission.get_queued_weight() > 0);
        let interval = context.settings.proposal_queue_timeout() / 16;
        if self.admission.get_queued_weight() > 0 && self.queue_timeout_pacer.poll_periodic(context, interval)
        {
            for queued in self.admission.remove_timed_out(context) {
                self.refuse_write(queued.ticket, JoinKey::new(&queued.write));
            }
        }
        while let Some(QueuedWrite { ticket, write, .. }) =
            self.admission.take_next(context, &self.proxy_link)
        {
            let join_key = JoinKey::new(&write);
            match self.reject_if_stale(context, &write) {
                Some(rejection) => self.answer_write(ticket, join_key, rejection),
                None => self.proxy_link.submit_write(context, Caller::Write { ticket, join_key }, &write),
            }
        }
    }
}

impl RoleMachine for Gateway {
    fn handle_message(&mut self, context: &mut Context, from: NodeId, message: Message) {
        match message {
            Message::Responses { origin, sequence, grant, responses }
                if origin.incarnation == context.incarnation =>
            {
                // A standby that answers copies knows nothing of this gateway's demand.
                if let Some(grant) =
                    grant.filter(|_| self.proxy_link.paths.selector.get_current() == Some(from))
                {
                    self.proxy_link.credits.grant = grant;
                }
                self.proxy_link.detect_loss(from, sequence);
                self.handle_responses(context, from, &responses);
            }
            Message::ProxyIncarnation { origin, incarnation }
                if origin.incarnation == context.incarnation =>
            {
                self.proxy_link.handle_proxy_incarnation(context, from, incarnation);
            }
            Message::PathProbed { origin, tag, has_leader, own_delay }
                if origin.incarnation == context.incarnation =>
            {
                if has_leader {
                    self.reachability.record_contact(context);
                }
                if tag != reachability::PROBE_TAG {
                    self.proxy_link.paths.handle_probe_reply(context, from, tag, has_leader, own_delay);
                }
            }
            // This gateway would accept the page from a replica of its own, earlier generation.
            Message::Query { tag, generation, .. }
                if context.map().version < generation.first_map_version() =>
            {
                context.send_message(from, Message::QueryReply { tag, reply: ShardReply::Unavailable });
            }
            Message::Query { tag, revision, query: ShardQuery::Scan(scan), .. } => {
                self.pages.handle_query(context, from, tag, PageKey { revision, scan });
            }
            Message::QueryReply { tag, reply } if self.pages.is_fetching(tag) => {
                self.pages.handle_reply(context, tag, reply)
            }
            Message::QueryReply { tag, .. }
            | Message::Status { tag, .. }
            | Message::AdminReply { tag, .. } => {
                self.reads.handle_reply(context, from, tag, message);
            }
            Message::FetchedLog { tag, .. } if !self.subscriber.is_fetching(tag) => {
                self.reads.handle_reply(context, from, tag, message)
            }
            Message::Quota(message) => self.rate_limiter.handle_message(context, from, message),
            Message::Leader { leader, .. } => {
                self.reads.handle_leader(context, from, leader);
                self.subscriber.handle_message(context, from, message);
            }
            message => self.subscriber.handle_message(context, from, message),
        }
    }

    fn handle_link_down(&mut self, context: &mut Context, peer: NodeId) {
        self.subscriber.handle_link_down(peer);
        self.proxy_link.handle_link_down(context, peer);
        self.reads.handle_link_down(context, peer);
        self.pages.handle_peer_failure(context, peer);
    }

    fn poll(&mut self, context: &mut Context) {
        self.follow_log(context);
        for completion in self.proxy_link.handle_timeouts(context) {
            self.handle_completion(context, completion);
        }
        self.admit_queued_writes(context);
        self.proxy_link.queued_weight = self.admission.get_queued_weight();
        if let Some(check_id) = self.joins.poll_check(context) {
            self.proxy_link.submit_task(
                context,
                Caller::JoinCheck { check_id },
                &Task::ReadRevocationVersion,
            );
        }
        self.joins.release_results(context, &mut self.outputs);
        if self.proxy_link.send_due_batch(context) {
            self.reachability.schedule_probes(context.now + context.settings.health_interval());
            self.joins.shrink_storage();
        }
        self.proxy_link.poll_paths(context);
        self.reachability.poll(context);
        self.rate_limiter.poll(context);
        self.reads.poll(context);
        self.pages.poll(context, &mut self.reads);
        let is_busy = self.find_next_tick(context).is_some();
        self.result_pacer.pace_results(context, &mut self.outputs, is_busy);
    }

    fn publish_counters(&self, context: &mut Context) {
        context.set_gauge(REQUESTS_GAUGE, self.statistics.submitted_count);
        context.set_gauge(FEEDS_GAUGE, self.feed_count);
        context.set_gauge("gateway_stale_filtered", self.statistics.filtered_count);
        context.set_gauge("gateway_stale_unfiltered", self.statistics.unfiltered_count);
        context.set_gauge("gateway_overload_refusals", self.statistics.overload_refusal_count);
        context.set_gauge("gateway_joined_retries", self.statistics.joined_count);
        context.set_gauge("gateway_admission_window", self.proxy_link.credits.get_credit_count() as u64);
        context.set_gauge("gateway_delayed_writes", self.statistics.delayed_count);
        context.set_gauge("gateway_queued_requests", self.admission.get_queued_weight() as u64);
    }

    fn get_status(&self, context: &Context) -> RoleStatus {
        RoleStatus::from_problem(self.reads.commit_revision, self.find_problem(context))
    }

    fn get_health_recipient(&self, context: &Context) -> Option<NodeId> {
        self.subscriber.get_upstream(context)
    }
}
