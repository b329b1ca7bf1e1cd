//! Lookups in the cache partitions: one round per tick, in which each touched partition gets its checks.
//!
//! Two copies are always asked, and the first reply counts, so a slow or dead copy costs nothing. A check that no copy
//! answers stays missing, and a shard then answers it. See `journal/cache-partitions.md`.

mod routes;

use std::collections::BTreeMap;

use bytes::Bytes;
use folkring_book::Revision;
use folkring_cache::{CheckWriter, decode_answers};
use folkring_role::Context;
use folkring_wire::message::CacheReply;
use folkring_wire::validation::{BatchName, ValidationPart};
use folkring_wire::{Instant, NodeId};

use self::routes::{AskedCopies, Routes};
use crate::allocate_batch_name;
use crate::request::{Observation, Request};
use crate::round::{RoundRequests, Target};

/// Bounds the size of a reply and the time that a cache spends on one message.
const MAX_ROUND_REQUESTS: usize = 2_048;

#[derive(Default)]
struct PartBuilder {
    checks: CheckWriter,
    targets: Vec<Target>,
    /// The lowest revision that a request needs, and the highest that one needs which has come back.
    least_revision: Option<Revision>,
    awaited_revision: Revision,
}

struct Part {
    /// Those that have not refused.
    copies: AskedCopies,
    checks: Bytes,
    targets: Vec<Target>,
}

struct Round {
    requests: RoundRequests,
    parts: Vec<Part>,
    started_at: Instant,
    deadline: Instant,
}

#[derive(Default)]
pub(crate) struct PartitionLookups {
    routes: Routes,
    /// Each with the revision that it needs.
    queue: Vec<(Request, Revision)>,
    rounds: BTreeMap<BatchName, Round>,
    last_sequence: u64,
    /// A moving average of the highest load among the replies that counted in a round.
    load_percent: f32,
    round_load_percent: u8,
    /// Requests whose checks all have a reply or have timed out.
    pub(crate) finished: Vec<Request>,
}

impl PartitionLookups {
    /// Whether the map routes lookups to partitions.
    pub(crate) fn is_enabled(&mut self, context: &Context) -> bool {
        self.routes.follow_map(context);
        self.routes.count_partitions() > 0
    }

    /// The observations of `request` must all be missing.
    pub(crate) fn enqueue_request(&mut self, request: Request, required_revision: Revision) {
        self.queue.push((request, required_revision));
    }

    pub(crate) fn has_queued_requests(&self) -> bool {
        !self.queue.is_empty()
    }

    pub(crate) fn has_open_rounds(&self) -> bool {
        !self.rounds.is_empty()
    }

    pub(crate) fn count_requests(&self) -> usize {
        self.queue.len() + self.rounds.values().map(|round| round.requests.count_unfinished()).sum::<usize>()
    }

    /// The load of the busiest partition, whose less loaded copy usually answers first.
    pub(crate) fn get_load_percent(&self) -> u8 {
        if self.routes.count_partitions() > 0 { self.load_percent as u8 } else { 0 }
    }

    /// Sends the queued requests, and returns whether any waits for a reply. No copy answers before `min_revision`.
    pub(crate) fn start_rounds(&mut self, context: &mut Context, min_revision: Revision) -> bool {
        if self.queue.is_empty() {
            return false;
        }
        self.load_percent +=
            (f32::from(std::mem::take(&mut self.round_load_percent)) - self.load_percent) / 8.0;
        if !self.is_enabled(context) {
            self.finished.extend(self.queue.drain(..).map(|(request, _)| request));
            return false;
        }
        let (mut queue, previous_count) = (std::mem::take(&mut self.queue), self.rounds.len());
        let mut requests = queue.drain(..);
        while requests.len() > 0 {
            self.start_round(context, requests.by_ref().take(MAX_ROUND_REQUESTS), min_revision);
        }
        drop(requests);
        self.queue = queue;
        self.rounds.len() > previous_count
    }

    fn start_round(
        &mut self,
        context: &mut Context,
        queued: impl Iterator<Item = (Request, Revision)>,
        min_revision: Revision,
    ) {
        // A part waits for the least that any of its requests needs, so that a few cannot delay the others. Those few come
        // back in the next round, and then it waits for them.
        let mut builders = Vec::new();
        builders.resize_with(self.routes.count_partitions(), PartBuilder::default);
        let mut requests = RoundRequests::default();
        for (request, required_revision) in queued {
            let (request_index, want_limit) = (requests.get_next_index(), request.task.compute_want_limit());
            let mut check_count = 0;
            request.task.visit_checks(&context.settings, |check| {
                let builder = &mut builders[self.routes.get_partition_index(check.slot())];
                builder.checks.append_check(&check, want_limit);
                builder.targets.push((request_index, check_count));
                builder.least_revision =
                    Some(required_revision.min(builder.least_revision.unwrap_or(required_revision)));
                if request.has_awaited_partition {
                    builder.awaited_revision = builder.awaited_revision.max(required_revision);
                }
                check_count += 1;
            });
            requests.add_request(request, check_count.into());
        }
        let name = allocate_batch_name(context, &mut self.last_sequence);
        let deadline = context.now + context.get_silence_timeout();
        let mut round = Round { requests, parts: Vec::new(), started_at: context.now, deadline };
        for (index, builder) in builders.into_iter().enumerate() {
            let Some(least_revision) = builder.least_revision else { continue };
            let checks = Bytes::from(builder.checks.into_bytes());
            let part = ValidationPart {
                replica: context.node_id,
                min_revision: least_revision.max(builder.awaited_revision).max(min_revision),
                checks: checks.clone(),
                want_limits: Vec::new(),
            };
            let copies = self.routes.send_part(context, index, name, part, deadline);
            round.parts.push(Part { copies, checks, targets: builder.targets });
        }
        context.count_event("proxy_partition_rounds");
        context.request_poll(deadline);
        round.abandon_parts(context, |part| part.copies.is_empty(), &mut self.finished);
        if !round.parts.is_empty() {
            self.rounds.insert(name, round);
        }
    }

    /// Returns whether `reply` has completed the rounds of a tick.
    pub(crate) fn handle_reply(&mut self, context: &mut Context, from: NodeId, reply: CacheReply) -> bool {
        self.routes.record_reply(context, from, reply.answers.is_some().then_some(reply.revision));
        let Some(round) = self.rounds.get_mut(&reply.round) else { return false };
        let Some(part_index) = round.parts.iter().position(|part| part.copies.contains(&from)) else {
            return false;
        };
        if let Some(answers) = &reply.answers {
            self.round_load_percent = self.round_load_percent.max(reply.load_percent);
            let CacheReply { revision, log_time, position, .. } = reply;
            let part = round.parts.swap_remove(part_index);
            for (target, answer) in part.targets.into_iter().zip(decode_answers(&part.checks, answers)) {
                let answer = answer.map(|answer| (Observation { answer, revision, log_time }, position));
                self.finished.extend(round.requests.finish_check(target, answer));
            }
        } else {
            round.parts[part_index].copies.retain(|copy| *copy != from);
            round.abandon_parts(context, |part| part.copies.is_empty(), &mut self.finished);
        }
        let started_at = round.started_at;
        if round.parts.is_empty() {
            self.rounds.remove(&reply.round);
        }
        self.rounds.values().all(|round| round.started_at != started_at)
    }

    pub(crate) fn handle_link_down(&mut self, context: &Context, peer: NodeId) {
        self.routes.record_reply(context, peer, None);
        for part in self.rounds.values_mut().flat_map(|round| &mut round.parts) {
            part.copies.retain(|copy| *copy != peer);
        }
    }

    /// Ends the parts that no copy will answer in time, and returns whether that has completed a round.
    pub(crate) fn poll(&mut self, context: &mut Context) -> bool {
        let previous_count = self.rounds.len();
        self.rounds.retain(|_, round| {
            let is_due = context.is_due(round.deadline);
            round.abandon_parts(context, |part| is_due || part.copies.is_empty(), &mut self.finished);
            !round.parts.is_empty()
        });
        self.rounds.len() < previous_count
    }
}

impl Round {
    fn abandon_parts(
        &mut self,
        context: &mut Context,
        is_abandoned: impl Fn(&Part) -> bool,
        finished: &mut Vec<Request>,
    ) {
        for part in self.parts.extract_if(.., |part| is_abandoned(part)) {
            context.count_event("proxy_unanswered_partition_lookups");
            finished
                .extend(part.targets.iter().filter_map(|&target| self.requests.finish_check(target, None)));
        }
    }
}
