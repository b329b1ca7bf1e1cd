//! Validation rounds: one part per touched shard, hedged with another replica when the first is slow.
//!
//! A round has only the checks that the cache could not answer. It costs the proxy and the storage machines the same
//! packets however small it is, so misses that are a small part of the traffic are collected for several ticks.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use folkring_book::Revision;
use folkring_role::Context;
use folkring_stream::relay::{group_parts, send_parts};
use folkring_wire::codec::{append_value, decode_values};
use folkring_wire::map::REPLICA_COUNT;
use folkring_wire::reply_size::DEFAULT_WANT_LIMIT;
use folkring_wire::validation::{BatchName, Check, ValidationPart, ValidationReply};
use folkring_wire::{Instant, NodeId, ShardId};
use smallvec::SmallVec;

use crate::allocate_batch_name;
use crate::replicas::{ReplicaSelector, Suspicion};
use crate::request::{Observation, Request};

/// Bounds the size of a reply and the time that a replica spends on one message.
const MAX_ROUND_REQUESTS: usize = 1_024;
/// With more hits than this for each miss, a round starts only after `COLLECTED_TICK_COUNT` ticks.
const MAX_HITS_PER_MISS: usize = 8;
const COLLECTED_TICK_COUNT: u32 = 4;

#[derive(Default)]
struct PartBuilder {
    checks: Vec<u8>,
    want_limits: Vec<(usize, usize)>,
    targets: Vec<(u16, u16)>,
    min_revision: Revision,
}

struct Part {
    checks: Bytes,
    want_limits: Vec<(usize, usize)>,
    /// The request index and observation index of each check.
    targets: Vec<(u16, u16)>,
    min_revision: Revision,
    replicas: [NodeId; REPLICA_COUNT],
    attempt_count: usize,
    next_attempt_at: Instant,
}

struct Round {
    /// Each unfinished request with its number of missing observations.
    requests: Vec<Option<(Request, usize)>>,
    parts: Vec<Part>,
    started_at: Instant,
}

#[derive(Default)]
pub(crate) struct Validator {
    queue: VecDeque<Request>,
    /// When the first request of `queue` was added.
    queued_at: Instant,
    /// The requests that needed no shard, since the start of the tick of `queued_at`.
    pub(crate) hit_count: usize,
    rounds: BTreeMap<BatchName, Round>,
    last_sequence: u64,
    pub(crate) selector: ReplicaSelector,
    /// Requests with all their observations.
    pub(crate) validated: Vec<Request>,
    /// Requests that touch a shard of which no replica answers.
    pub(crate) failed: Vec<Request>,
}

impl Validator {
    /// Shards will answer the checks whose observations are missing.
    pub(crate) fn enqueue_request(&mut self, context: &Context, request: Request) {
        if self.queue.is_empty() {
            self.queued_at = context.now;
        }
        self.queue.push_back(request);
    }

    pub(crate) fn has_queued_requests(&self) -> bool {
        !self.queue.is_empty()
    }

    /// The requests that will probably be validated soon. Older rounds wait for a slow shard.
    pub(crate) fn count_recent_requests(&self, context: &mut Context) -> usize {
        let max_age = context.settings.stream_heartbeat();
        let rounds = self.rounds.values().filter(|round| !context.is_due(round.started_at + max_age));
        self.queue.len() + rounds.map(|round| round.requests.iter().flatten().count()).sum::<usize>()
    }

    /// Call it when all requests of a tick have arrived.
    pub(crate) fn finish_tick(&mut self, context: &mut Context) {
        let collect_until = self.queued_at + context.get_tick_length() * (2 * COLLECTED_TICK_COUNT - 3) / 2;
        if self.hit_count <= self.queue.len() * MAX_HITS_PER_MISS || context.now >= collect_until {
            while !self.queue.is_empty() {
                self.start_round(context);
            }
        }
        if self.queue.is_empty() {
            self.hit_count = 0;
        }
    }

    pub(crate) fn handle_link_down(&mut self, context: &Context, peer: NodeId) {
        for part in self.rounds.values_mut().flat_map(|round| &mut round.parts) {
            if part.attempt_count == 1
                && context.map().get_validation_hop(context.node_id, part.replicas[0]) == peer
            {
                part.next_attempt_at = context.now;
            }
        }
    }

    /// Returns whether the round is complete. A replica behind `lag_limit` is avoided afterwards.
    pub(crate) fn handle_replies(
        &mut self,
        context: &mut Context,
        name: BatchName,
        replies: Vec<ValidationReply>,
        lag_limit: Revision,
    ) -> bool {
        let Some(round) = self.rounds.get_mut(&name) else {
            self.selector.handle_probe_replies(context, name, &replies);
            return false;
        };
        let latency = context.now.duration_since(round.started_at);
        for reply in replies {
            let Some(part_index) = round.parts.iter().position(|part| part.replicas.contains(&reply.replica))
            else {
                continue;
            };
            if reply.answers.is_none() || reply.position.revision < lag_limit {
                self.selector.suspect_replica(reply.replica, Suspicion::Slow);
            }
            if reply.answers.is_some() {
                let part = round.parts.swap_remove(part_index);
                if reply.replica != part.replicas[0] {
                    self.selector.suspect_replica(part.replicas[0], Suspicion::Slow);
                }
                round.record_answers(&part, &reply, &mut self.validated);
            } else if round.parts[part_index].attempt_count < REPLICA_COUNT {
                round.parts[part_index].next_attempt_at = context.now;
            }
        }
        if !round.parts.is_empty() {
            return false;
        }
        self.selector.record_latency(latency);
        self.rounds.remove(&name).is_some()
    }

    pub(crate) fn poll(&mut self, context: &mut Context, commit_revision: Revision) {
        self.rounds.retain(|&name, round| {
            if !context.is_due(round.started_at + context.settings.validation_timeout()) {
                round.send_due_parts(context, name, &self.selector);
                return true;
            }
            context.count_event("proxy_validation_timeouts");
            for replica in round.parts.iter().flat_map(|part| part.replicas) {
                self.selector.suspect_replica(replica, Suspicion::Unresponsive);
            }
            self.failed.extend(round.requests.drain(..).flatten().map(|(request, _)| request));
            false
        });
        self.selector.send_probes(context, commit_revision, |context| {
            allocate_batch_name(context, &mut self.last_sequence)
        });
    }

    fn start_round(&mut self, context: &mut Context) {
        let request_count = self.queue.len().min(MAX_ROUND_REQUESTS);
        let mut builders: Vec<PartBuilder> =
            context.map().shards.iter().map(|_| PartBuilder::default()).collect();
        let mut requests = Vec::with_capacity(request_count);
        let mut checks = SmallVec::<[(ShardId, usize, Check); 9]>::new();
        for request in self.queue.drain(..request_count) {
            checks.clear();
            let mut observations = request.observations.iter().enumerate();
            request.task.visit_checks(&context.settings, |check| {
                let missing = observations.next().filter(|(_, observation)| observation.is_missing());
                checks.extend(
                    missing.map(|(index, _)| (context.map().get_slot_owner(check.slot()), index, check)),
                );
            });
            if checks.iter().any(|&(shard_id, ..)| self.selector.is_shard_unresponsive(context, shard_id)) {
                self.failed.push(request);
                continue;
            }
            let want_limit = request.task.compute_want_limit();
            for (shard_id, observation_index, check) in &checks {
                let builder = &mut builders[shard_id.index()];
                if want_limit > DEFAULT_WANT_LIMIT {
                    builder.want_limits.push((builder.targets.len(), want_limit));
                }
                append_value(&mut builder.checks, check);
                builder.targets.push((requests.len() as u16, *observation_index as u16));
                builder.min_revision = builder.min_revision.max(request.min_revision);
            }
            requests.push(Some((request, checks.len())));
        }
        if requests.is_empty() {
            return;
        }
        let used_builders =
            (0..).map(ShardId).zip(builders).filter(|(_, builder)| !builder.targets.is_empty());
        let parts = used_builders.map(|(shard_id, builder)| Part {
            checks: builder.checks.into(),
            want_limits: builder.want_limits,
            targets: builder.targets,
            min_revision: builder.min_revision,
            replicas: self.selector.rank_replicas(context, shard_id),
            attempt_count: 0,
            next_attempt_at: context.now,
        });
        let round = Round { parts: parts.collect(), requests, started_at: context.now };
        context.count_event("proxy_validation_rounds");
        context.add_to_counter("proxy_shard_validations", round.requests.len() as u64);
        self.rounds.insert(allocate_batch_name(context, &mut self.last_sequence), round);
    }
}

impl Round {
    fn send_due_parts(&mut self, context: &mut Context, name: BatchName, selector: &ReplicaSelector) {
        let mut due_parts = Vec::new();
        for part in &mut self.parts {
            if !context.is_due(part.next_attempt_at) {
                continue;
            }
            if part.attempt_count > 0 {
                context.count_event("proxy_hedged_parts");
            }
            let replica = part.replicas[part.attempt_count % REPLICA_COUNT];
            due_parts.push(ValidationPart {
                replica,
                min_revision: part.min_revision,
                checks: part.checks.clone(),
                want_limits: part.want_limits.clone(),
            });
            part.next_attempt_at =
                context.now + selector.get_hedge_delay(context) * (1 << part.attempt_count.min(8));
            part.attempt_count += 1;
            context.request_poll(part.next_attempt_at);
        }
        send_parts(context, name, group_parts(context, due_parts));
    }

    fn record_answers(&mut self, part: &Part, reply: &ValidationReply, validated: &mut Vec<Request>) {
        let revision = reply.position.revision;
        assert!(revision >= part.min_revision, "replica {} answered below min_revision", reply.replica);
        let mut answers = decode_values(reply.answers.as_deref().unwrap_or_default());
        for &(request_index, observation_index) in &part.targets {
            let entry = &mut self.requests[usize::from(request_index)];
            let (request, missing_count) = entry.as_mut().expect("a request stays until its last answer");
            let answer = answers.next().expect("a reply has one answer per check");
            request.observations[usize::from(observation_index)] =
                Observation { answer, revision, log_time: reply.log_time };
            if !request.positions.contains(&reply.position) {
                request.positions.push(reply.position);
            }
            *missing_count -= 1;
            validated
                .extend(entry.take_if(|(_, missing_count)| *missing_count == 0).map(|(request, _)| request));
        }
    }
}
