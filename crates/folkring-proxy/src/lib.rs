//! The proxy takes a request through validation and certification to its response.
//!
//! ```text
//! Submit -> cache -> decision -> submitter -> verdict -> responder -> Responses
//!             |         ^
//!             +-> validator, for the checks that only a shard can answer
//! ```
//!
//! The cache is the proxy's own, or the cache partitions of a wide cluster.
//!
//! It keeps nothing durable. When a verdict is lost, the request is validated again: the id check then finds
//! the first attempt, or the certifier's window does.

mod backlog;
mod cancel_all;
mod candidate;
mod controls;
mod decision;
mod lookup;
mod partitions;
mod pool;
mod put;
mod replicas;
mod request;
mod responder;
mod rivals;
mod submitter;
#[cfg(test)]
mod tests;
mod validator;
mod verdicts;
mod waiting;

use std::collections::BTreeMap;

use bytes::Bytes;
use folkring_book::{Refusal, Revision, WriteResult};

use folkring_cache::{Cache, LogFollower};
use folkring_role::delay::estimate_own_delay;
use folkring_role::lease::RejectionLease;
use folkring_role::pacing::TickBarrier;
use folkring_role::{Context, Pacer, RoleMachine};
use folkring_wire::batch::{LogGeneration, Position};
use folkring_wire::credit::Grant;
use folkring_wire::message::Origin;
use folkring_wire::status::RoleStatus;
use folkring_wire::task::{Response, Task};
use folkring_wire::validation::BatchName;
use folkring_wire::{Instant, Message, NodeId};

use self::backlog::Backlog;
pub use self::candidate::CandidateEncoder;
use self::decision::{Decision, decide_next_step};
use self::lookup::LookupCounts;
use self::partitions::PartitionLookups;
use self::request::Request;
use self::responder::Responder;
use self::submitter::Submitter;
use self::validator::Validator;

const MIN_LOAD_DELAY: std::time::Duration = std::time::Duration::from_micros(300);

fn allocate_batch_name(context: &Context, last_sequence: &mut u64) -> BatchName {
    *last_sequence += 1;
    BatchName { proxy: context.node_id, incarnation: context.incarnation, sequence: *last_sequence }
}

pub struct Proxy {
    follower: LogFollower,
    backlog: Backlog,
    /// Requests whose validation starts with the next lookup in the cache.
    unvalidated: Vec<Request>,
    /// Requests that name a revision beyond the cache, each with the time at which it goes to the shards instead.
    awaiting_log: Vec<(Request, Instant)>,
    lookup_counts: LookupCounts,
    barrier: TickBarrier,
    /// The last tick ended without a batch, so a candidate need not wait for the next tick.
    is_tick_unused: bool,
    partitions: PartitionLookups,
    validator: Validator,
    submitter: Submitter,
    responder: Responder,
    /// Requests that wait for a replica's disk, by the time of their next validation.
    loading: BTreeMap<Instant, Vec<Request>>,
    /// The credits of all gateways of this proxy.
    grant: Option<Grant>,
    /// Of the newest verdicts. Their durability says nothing about a transaction that an earlier generation lost.
    generation: LogGeneration,
    commit_revision: Revision,
    rejection_lease: RejectionLease,
    /// The leader returns every validation from before this revision.
    term_start_revision: Revision,
    /// The commit revision one and two `stream_heartbeat`s ago. A replica behind the older one lags.
    earlier_commit_revisions: [Revision; 2],
    lag_pacer: Pacer,
    durability_pacer: Pacer,
    /// The last `Submit` of each gateway process. A duplicate must not run: its original may have been refused.
    last_submits: BTreeMap<Origin, (u64, Instant)>,
}

impl Proxy {
    pub fn new(context: &Context) -> Self {
        Self {
            follower: LogFollower::new(context),
            backlog: Backlog::default(),
            unvalidated: Vec::new(),
            awaiting_log: Vec::new(),
            lookup_counts: LookupCounts::default(),
            barrier: TickBarrier::default(),
            is_tick_unused: false,
            partitions: PartitionLookups::default(),
            validator: Validator::default(),
            submitter: Submitter::default(),
            responder: Responder::default(),
            loading: BTreeMap::new(),
            grant: None,
            generation: LogGeneration::default(),
            commit_revision: Revision(0),
            rejection_lease: RejectionLease::default(),
            term_start_revision: Revision(0),
            earlier_commit_revisions: Default::default(),
            lag_pacer: Pacer::default(),
            durability_pacer: Pacer::default(),
            last_submits: BTreeMap::new(),
        }
    }

    pub fn cache(&self) -> Option<&Cache> {
        self.follower.cache.as_ref()
    }

    /// Sends the leader one batch per tick: when the tick's requests have arrived, or if they all needed a partition or a
    /// shard, when those have answered.
    fn send_due_batch(&mut self, context: &mut Context) {
        let has_batch = self.submitter.get_opening_time().is_some();
        let has_work = has_batch
            || self.validator.hit_count > 0
            || self.validator.has_queued_requests()
            || self.partitions.has_queued_requests()
            || !self.awaiting_log.is_empty();
        let is_released = self.barrier.try_release(context, has_work);
        if is_released {
            self.partitions.start_round(context, self.earlier_commit_revisions[1]);
            let awaits_partitions = self.partitions.has_open_rounds();
            self.validator.finish_tick(context);
            self.is_tick_unused = !awaits_partitions;
            if awaits_partitions {
                return;
            }
        }
        // The rest of a round waits for a slow shard.
        let opening_time = self.submitter.get_opening_time().filter(|_| self.is_tick_unused);
        if is_released
            || self.submitter.has_only_readers()
            || opening_time.is_some_and(|time| context.is_due(time + context.get_gather_timeout()))
        {
            self.send_batch(context);
        }
    }

    fn send_batch(&mut self, context: &mut Context) {
        if self.submitter.get_opening_time().is_some() {
            self.is_tick_unused = false;
            self.submitter.tick = self.barrier.get_tick(context);
            self.submitter.tick.load_percent =
                self.submitter.tick.load_percent.max(self.partitions.get_load_percent());
            self.submitter.send_batch(context);
        }
    }

    fn handle_submit(&mut self, context: &mut Context, origin: Origin, sequence: u64, submissions: Bytes) {
        match self.last_submits.get(&origin) {
            Some(&(last_sequence, _)) if sequence <= last_sequence => {
                return context.count_event("proxy_duplicate_submits");
            }
            Some(&(last_sequence, _)) if sequence > last_sequence + 1 => {
                _ = self.responder.advance_sequence(origin)
            }
            Some(_) => {}
            None => self
                .last_submits
                .retain(|_, (_, time)| context.now < *time + context.settings.request_timeout() * 12),
        }
        self.last_submits.insert(origin, (sequence, context.now));
        let mut rest = &submissions[..];
        while !rest.is_empty() {
            let submission = submissions.slice_ref(rest);
            let Some((mut request, ticket)) = self.responder.pool.decode_request(&mut rest) else {
                // The gateway resends the remaining submissions after its timeout.
                context.count_event("undecodable_messages");
                break;
            };
            (request.submission, request.reply_to) = (submission, Some((origin, ticket)));
            self.admit_request(context, request);
            if self.unvalidated.len() == lookup::PREFETCH_GROUP_SIZE {
                self.look_up_requests(context);
            }
        }
        self.look_up_requests(context);
    }

    fn admit_request(&mut self, context: &mut Context, mut request: Request) {
        // Earlier than the gateway's deadline, at which a refusal would become `UNKNOWN`.
        (request.arrived_at, request.deadline) =
            (context.now, context.now + context.settings.request_timeout() / 2);
        request.enable_offer_count(context.map().controls());
        let needs_read_revision = request.task.needs_read_revision();
        if needs_read_revision || self.backlog.is_empty() {
            self.start_attempt(context, request, needs_read_revision);
        } else {
            self.add_to_backlog(context, request);
        }
    }

    /// The task has no caller. The shard repeats its notice if the task fails.
    fn admit_shard_task(&mut self, context: &mut Context, task: Task) {
        let mut request = self.responder.pool.take_request();
        request.task = task;
        self.admit_request(context, request);
    }

    fn start_attempt(&mut self, context: &mut Context, mut request: Request, needs_read_revision: bool) {
        if context.now >= request.deadline {
            self.refuse_request(context, request, Refusal::Unavailable);
        } else if needs_read_revision {
            self.submitter.open_batch(context).readers.push(request);
        } else {
            request.min_revision = request.min_revision.max(self.term_start_revision);
            self.unvalidated.push(request);
        }
    }

    fn revalidate_request(&mut self, context: &mut Context, mut request: Request, min_revision: Revision) {
        request.min_revision = request.min_revision.max(min_revision);
        self.start_attempt(context, request, false);
    }

    fn refuse_request(&mut self, context: &mut Context, request: Request, refusal: Refusal) {
        let response = request.build_refusal(refusal);
        self.responder.respond(context, request, response);
    }

    fn handle_validated(&mut self, context: &mut Context, mut request: Request) {
        let is_outdated = |position: &Position| LogGeneration::from_index(position.index) < self.generation;
        if request.positions.iter().any(is_outdated) {
            return self.revalidate_request(context, request, self.commit_revision);
        }
        if request.min_revision < self.term_start_revision {
            return self.revalidate_request(context, request, self.term_start_revision);
        }
        if let Task::Write(write) = &request.task
            && context.map().is_authorization_outdated(write.authorization, &write.request.subject)
        {
            context.count_event("proxy_revoked_writes_refused");
            return self.refuse_request(context, request, Refusal::Unavailable);
        }
        if let Some(response) = request.check_want_limit() {
            return self.responder.respond(context, request, response);
        }
        let map = context.map();
        if request.enable_offer_count(map.controls()) {
            return self.start_attempt(context, request, false);
        }
        let decision =
            decide_next_step(&request, self.commit_revision, map.extension.time_jump, context.wall_clock);
        match request.apply_controls(map.controls(), decision) {
            Decision::Certify => self.submit_candidate(context, request),
            Decision::CertifyRejection { rejection, is_permanent } => {
                self.submitter.add_candidate(
                    context,
                    &mut self.responder.pool,
                    request,
                    Some((rejection, is_permanent)),
                );
            }
            // A stored result needs no verdict, but only the leader can rule out a revocation that this map lacks.
            Decision::Respond(Response::Write(WriteResult::Committed(_)))
                if request.read_revision.is_none() =>
            {
                request.has_stored_commit = true;
                self.start_attempt(context, request, true)
            }
            Decision::Respond(Response::Write(WriteResult::Rejected(_)))
                if request.read_revision.is_none() && !self.rejection_lease.is_valid(context) =>
            {
                context.count_event("proxy_rejections_without_lease");
                self.start_attempt(context, request, true)
            }
            Decision::Respond(response) => self.responder.respond(context, request, response),
            Decision::Refuse(refusal) => self.refuse_request(context, request, refusal),
            Decision::WaitForLoad => {
                let age = context.now.duration_since(request.arrived_at);
                self.loading.entry(context.now + MIN_LOAD_DELAY.max(age / 2)).or_default().push(request);
            }
            Decision::ReadRevision => {
                context.count_event("proxy_revision_reads_after_validation");
                self.start_attempt(context, request, true);
            }
            Decision::Revalidate { min_revision } => {
                context.count_event("proxy_lagging_validations");
                self.revalidate_request(context, request, min_revision);
            }
        }
    }

    /// The replicas may still lack the entries that `leader` inherited, and it would return the whole backlog.
    fn handle_term_start(&mut self, context: &mut Context, leader: NodeId, term: u64, revision: Revision) {
        self.submitter.observe_leader(context, leader, term, leader);
        if revision > self.term_start_revision {
            self.term_start_revision = revision;
            self.submitter.abandon_open_batch();
        }
    }
}

impl RoleMachine for Proxy {
    fn handle_message(&mut self, context: &mut Context, from: NodeId, message: Message) {
        match message {
            Message::Submit { origin, proxy_incarnation, .. }
                if proxy_incarnation != Some(context.incarnation) =>
            {
                context.send_message(
                    from,
                    Message::ProxyIncarnation { origin, incarnation: context.incarnation },
                );
            }
            Message::Submit { origin, sequence, tick, demand, submissions, .. } => {
                self.submitter.divider.record_demand(context.now, origin.gateway, demand);
                self.barrier.record_arrival(context, from, tick);
                (self.is_tick_unused, self.submitter.tick) = (false, self.barrier.get_tick(context));
                self.handle_submit(context, origin, sequence, submissions);
            }
            Message::ProbePath { origin, tag } => {
                // A standby proxy awaits no verdicts, so only its log shows that the leader is silent.
                let max_silence = context.settings.stream_timeout() / 2;
                let has_leader = self.submitter.has_prompt_leader(context)
                    && context.tick_clock.sampled_at.is_none_or(|time| context.now < time + max_silence);
                // This much keeps gateways from returning to a cold cache, and alone makes none leave it.
                let warming_delay =
                    context.settings.slow_route_margin() * self.follower.is_warming(context).into();
                let own_delay = estimate_own_delay(context) + warming_delay;
                context.send_message(from, Message::PathProbed { origin, tag, has_leader, own_delay });
                if has_leader {
                    self.responder.report_held_results(context, origin);
                }
            }
            Message::ExpiryDue(offer_ids) => {
                for chunk in offer_ids.chunks(context.settings.cancel_all_chunk_size as usize) {
                    self.admit_shard_task(context, Task::Expire(chunk.to_vec()));
                }
            }
            Message::SuspensionsIncomplete(since, member_ids) => {
                for member_id in member_ids {
                    self.admit_shard_task(context, Task::CancelSuspendedOffers(since, member_id));
                }
            }
            Message::Validated { round, replies } if LogFollower::is_page_request(round) => {
                self.follower.handle_page_replies(round, replies)
            }
            Message::Validated { round, replies } => {
                let is_complete =
                    self.validator.handle_replies(context, round, replies, self.earlier_commit_revisions[1]);
                for request in std::mem::take(&mut self.validator.validated) {
                    self.handle_validated(context, request);
                }
                if is_complete && self.is_tick_unused {
                    self.send_batch(context);
                }
            }
            Message::CacheReply(reply) => self.partitions.handle_reply(context, from, reply),
            Message::Verdicts(reply) => {
                let leader = self.submitter.record_reply(context, from, &reply);
                self.handle_verdicts(context, leader, reply)
            }
            Message::Durability(durability)
                if LogGeneration::from_map_version(durability.map_version) == self.generation =>
            {
                self.responder.update_durability(context, durability);
            }
            Message::CertifyRefused(name) => self.submitter.handle_refusal(context, from, name),
            Message::Stripe(message) => self.submitter.bodies.handle_message(context, from, message),
            // Through a carrier, it precedes the refusal of a body whose `base_index` is too old.
            Message::TermStarted { index, .. } if context.map().get_stripe_of(from).is_some() => {
                self.submitter.bodies.record_commit_index(context, index)
            }
            Message::TermStarted { term, revision, index } => {
                self.submitter.bodies.record_commit_index(context, index);
                self.handle_term_start(context, from, term, revision);
                self.follower.handle_message(context, from, Message::Leader { term, leader: from });
            }
            Message::Leader { term, leader } => {
                self.submitter.observe_leader(context, from, term, leader);
                self.follower.handle_message(context, from, message);
            }
            message => {
                if self.follower.handle_message(context, from, message) {
                    self.resume_awaiting_requests(context);
                }
            }
        }
    }

    fn handle_link_down(&mut self, context: &mut Context, peer: NodeId) {
        self.partitions.handle_link_down(context, peer);
        self.validator.handle_link_down(context, peer);
        self.submitter.handle_link_down(peer);
        self.follower.handle_link_down(peer);
    }

    fn poll(&mut self, context: &mut Context) {
        if self.earlier_commit_revisions[1] < self.commit_revision
            && self.lag_pacer.try_acquire(context, context.settings.stream_heartbeat())
        {
            self.earlier_commit_revisions = [self.commit_revision, self.earlier_commit_revisions[0]];
        }
        // Durability arrives with verdicts, so an otherwise idle proxy sends empty batches to learn it.
        let is_waiting = self.responder.is_holding_results() && self.submitter.is_idle();
        if is_waiting
            && self
                .durability_pacer
                .try_acquire(context, self.responder.compute_durability_poll_interval(context))
        {
            self.submitter.open_batch(context);
        }
        while let Some(due) = self.loading.first_entry().filter(|entry| context.is_due(*entry.key())) {
            due.remove().into_iter().for_each(|request| self.start_attempt(context, request, false));
        }
        if self.follower.apply_log(context)
            || self.awaiting_log.first().is_some_and(|&(_, deadline)| context.now >= deadline)
        {
            self.resume_awaiting_requests(context);
        }
        self.finish_partition_rounds(context);
        self.release_backlog(context);
        self.look_up_requests(context);
        self.awaiting_log.first().inspect(|&&(_, deadline)| context.request_poll(deadline));
        self.send_due_batch(context);
        self.submitter.poll(context);
        for mut batch in std::mem::take(&mut self.submitter.abandoned) {
            context.request_poll(context.now);
            while let Some(mut request) = batch.writers.take_request(&mut self.responder.pool) {
                request.may_have_committed |= batch.may_have_committed;
                self.add_to_backlog(context, request);
            }
            batch.rivals.requests.into_iter().for_each(|request| self.add_to_backlog(context, request));
            batch.readers.into_iter().for_each(|request| self.start_attempt(context, request, true));
        }
        self.validator.poll(context, self.commit_revision);
        for request in std::mem::take(&mut self.validator.failed) {
            self.refuse_request(context, request, Refusal::Unavailable);
        }
        self.responder.poll(context, !self.submitter.is_idle());
        self.follower
            .poll(context, |context, shard_id| self.validator.selector.rank_replicas(context, shard_id));
    }

    fn publish_counters(&self, context: &mut Context) {
        self.cache().inspect(|cache| cache.publish_counters(context));
    }

    fn get_status(&self, context: &Context) -> RoleStatus {
        let leader = self.submitter.get_responsive_leader(context);
        // Gateways get a joining proxy as their target only after it has reported itself healthy.
        let is_warming =
            context.map().joining_nodes.contains_key(&context.node_id) && self.follower.is_warming(context);
        let problem =
            leader.is_none().then_some("waiting for a leader").or(is_warming.then_some("filling its cache"));
        RoleStatus::from_problem(self.commit_revision, problem)
    }

    fn get_health_recipient(&self, context: &Context) -> Option<NodeId> {
        self.submitter.get_responsive_leader(context)
    }
}
