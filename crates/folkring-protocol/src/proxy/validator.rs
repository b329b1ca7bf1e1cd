//! Validation rounds: one part per touched shard, hedged with another replica when the first is slow.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use folkring_book::Revision;
use smallvec::SmallVec;

use super::allocate_batch_name;
use super::replicas::{ReplicaSelector, Suspicion};
use super::request::{Observation, Request};
use crate::codec::{append_value, decode_values};
use crate::map::REPLICA_COUNT;
use crate::pacing::TickBarrier;
use crate::relay::{group_parts, send_parts};
use crate::validation::{Answer, BatchName, Check, ValidationPart, ValidationReply};
use crate::{Context, Instant, NodeId, ShardId};

/// Bounds the size of a reply and the time that a replica spends on one message.
const MAX_ROUND_REQUESTS: usize = 1_024;

#[derive(Default)]
struct PartBuilder {
    checks: Vec<u8>,
    targets: Vec<(u16, u16)>,
    min_revision: Revision,
}

struct Part {
    checks: Bytes,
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
    tick: crate::Tick,
}

#[derive(Default)]
pub(super) struct Validator {
    queue: VecDeque<Request>,
    pub(super) barrier: TickBarrier,
    rounds: BTreeMap<BatchName, Round>,
    last_sequence: u64,
    pub(super) selector: ReplicaSelector,
    /// Requests with all their observations.
    pub(super) validated: Vec<Request>,
    /// Requests that touch a shard of which no replica answers.
    pub(super) failed: Vec<Request>,
}

impl Validator {
    pub(super) fn enqueue_request(&mut self, request: Request) {
        self.queue.push_back(request);
    }

    pub(super) fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.rounds.is_empty()
    }

    pub(super) fn handle_link_down(&mut self, context: &Context, peer: NodeId) {
        for part in self.rounds.values_mut().flat_map(|round| &mut round.parts) {
            if part.attempt_count == 1
                && context.map().get_validation_hop(context.node_id, part.replicas[0]) == peer
            {
                part.next_attempt_at = context.now;
            }
        }
    }

    /// Returns the tick of the round if it is complete. A replica behind `lag_limit` is avoided afterwards.
    pub(super) fn handle_replies(
        &mut self,
        context: &mut Context,
        name: BatchName,
        replies: Vec<ValidationReply>,
        lag_limit: Revision,
    ) -> Option<crate::Tick> {
        let Some(round) = self.rounds.get_mut(&name) else {
            self.selector.handle_probe_replies(context, name, &replies);
            return None;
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
            return None;
        }
        self.selector.record_latency(latency);
        self.rounds.remove(&name).map(|round| round.tick)
    }

    pub(super) fn poll(&mut self, context: &mut Context, commit_revision: Revision) {
        if self.barrier.try_release(context, !self.queue.is_empty()) {
            while !self.queue.is_empty() {
                self.start_round(context);
            }
        }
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
        let mut checks = SmallVec::<[(ShardId, Check); 9]>::new();
        for mut request in self.queue.drain(..request_count) {
            checks.clear();
            request.task.visit_checks(&context.settings, |check| {
                checks.push((context.map().get_slot_owner(check.slot()), check))
            });
            if checks.iter().any(|&(shard_id, _)| self.selector.is_shard_unresponsive(context, shard_id)) {
                self.failed.push(request);
                continue;
            }
            for (observation_index, (shard_id, check)) in checks.iter().enumerate() {
                let builder = &mut builders[shard_id.index()];
                append_value(&mut builder.checks, check);
                builder.targets.push((requests.len() as u16, observation_index as u16));
                builder.min_revision = builder.min_revision.max(request.min_revision);
            }
            let build_placeholder =
                |_| Observation { answer: Answer::SlotNotOwned, revision: Revision(0), log_time: 0 };
            request.observations = checks.iter().map(build_placeholder).collect();
            request.positions.clear();
            requests.push(Some((request, checks.len())));
        }
        if requests.is_empty() {
            return;
        }
        let used_builders =
            (0..).map(ShardId).zip(builders).filter(|(_, builder)| !builder.targets.is_empty());
        let parts = used_builders.map(|(shard_id, builder)| Part {
            checks: builder.checks.into(),
            targets: builder.targets,
            min_revision: builder.min_revision,
            replicas: self.selector.rank_replicas(context, shard_id),
            attempt_count: 0,
            next_attempt_at: context.now,
        });
        let round = Round {
            parts: parts.collect(),
            requests,
            started_at: context.now,
            tick: self.barrier.get_tick(context),
        };
        context.add_to_counter("proxy_validated_requests", round.requests.len() as u64);
        self.rounds.insert(allocate_batch_name(context, &mut self.last_sequence), round);
    }
}

impl Round {
    fn send_due_parts(&mut self, context: &mut Context, name: BatchName, selector: &ReplicaSelector) {
        let mut due_parts = Vec::new();
        let is_first_attempt = self.parts.iter().all(|part| part.attempt_count == 0);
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
            });
            part.next_attempt_at =
                context.now + selector.get_hedge_delay(context) * (1 << part.attempt_count.min(8));
            part.attempt_count += 1;
            context.request_poll(part.next_attempt_at);
        }
        let mut parts_by_hop = group_parts(context, due_parts);
        if is_first_attempt {
            selector.route_through_own_zone(context, &mut parts_by_hop);
        }
        send_parts(context, name, parts_by_hop);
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
