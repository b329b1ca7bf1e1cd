//! Lookups in the cache partitions: one round per tick, in which each touched partition gets its checks.
//!
//! A part goes to one copy, and to the next if that one refuses or is late. A check that no copy answers stays missing, and a
//! shard then answers it. The answers stay encoded until the round is complete. Each request then takes its own and is
//! decided at once. See `journal/cache-partitions.md`.

mod routes;

use std::collections::BTreeMap;
use std::sync::Arc;

use folkring_book::Revision;
use folkring_book::store::prefetch_address;
use folkring_cache::{CheckWriter, take_answer};
use folkring_role::Context;
use folkring_wire::batch::Position;
use folkring_wire::message::CacheReply;
use folkring_wire::validation::BatchName;
use folkring_wire::{Instant, NodeId, Settings};
use smallvec::SmallVec;

use self::routes::{Attempts, Routes};
use crate::allocate_batch_name;
use crate::pool::RequestPool;
use crate::request::{Observation, Request, RequestState};
use crate::waiting::WaitingRequests;

/// Bounds the size of a reply and the time that a cache spends on one message.
const MAX_ROUND_REQUESTS: usize = 2_048;
/// The CPU does not follow the reads of many replies in turn.
const PREFETCH_BYTES: usize = 256;

#[derive(Default)]
struct PartBuilder {
    checks: CheckWriter,
    /// The lowest revision that a request needs, and the highest that one needs which has come back.
    least_revision: Option<Revision>,
    awaited_revision: Revision,
}

enum Part {
    Pending(Attempts),
    Answered(CacheReply),
    /// It has no check, or no copy has answered.
    Unanswered,
}

pub(crate) struct Round {
    pub(crate) requests: WaitingRequests,
    /// An index into `parts` for each slot.
    partition_indexes: Arc<[u8]>,
    parts: Vec<Part>,
    started_at: Instant,
}

/// The answers of a complete round that its requests have yet to take.
pub(crate) struct RoundAnswers<'a> {
    partition_indexes: &'a [u8],
    replies: Vec<Option<(&'a CacheReply, &'a [u8])>>,
    /// The distinct ones of the replies.
    positions: SmallVec<[Position; 3]>,
}

#[derive(Default)]
pub(crate) struct PartitionLookups {
    routes: Routes,
    queue: WaitingRequests,
    /// By partition, for the requests of `queue`.
    builders: Vec<PartBuilder>,
    rounds: BTreeMap<BatchName, Round>,
    last_sequence: u64,
    /// A moving average of the highest load among the replies of a round.
    load_percent: f32,
}

impl PartitionLookups {
    /// Whether the map routes lookups to partitions. The queued requests keep the routes for which they were encoded.
    pub(crate) fn is_enabled(&mut self, context: &Context) -> bool {
        if self.queue.is_empty() {
            self.routes.follow_map(context);
        }
        self.routes.count_partitions() > 0
    }

    /// [`Self::is_enabled`] must have returned true. Returns whether the round is full.
    #[inline]
    pub(crate) fn enqueue_request(
        &mut self,
        settings: &Settings,
        pool: &mut RequestPool,
        request: Request,
        required_revision: Revision,
    ) -> bool {
        self.builders.resize_with(self.routes.count_partitions(), PartBuilder::default);
        let (want_limit, partition_indexes) =
            (request.task.compute_want_limit(), &self.routes.partition_indexes);
        // A part waits for the least that any of its requests needs, so that a few cannot delay the others. Those few come
        // back in the next round, and then it waits for them.
        let awaited_revision = if request.has_awaited_partition { required_revision } else { Revision(0) };
        request.task.visit_checks(
            settings,
            #[inline(always)]
            |check| {
                let builder = &mut self.builders[usize::from(partition_indexes[check.slot().index()])];
                builder.checks.append_check(&check, want_limit);
                builder.least_revision =
                    Some(required_revision.min(builder.least_revision.unwrap_or(required_revision)));
                builder.awaited_revision = builder.awaited_revision.max(awaited_revision);
            },
        );
        self.queue.push_request(pool, request);
        self.queue.len() == MAX_ROUND_REQUESTS
    }

    pub(crate) fn has_queued_requests(&self) -> bool {
        !self.queue.is_empty()
    }

    pub(crate) fn has_open_rounds(&self) -> bool {
        !self.rounds.is_empty()
    }

    pub(crate) fn count_requests(&self) -> usize {
        self.queue.len() + self.rounds.values().map(|round| round.requests.len()).sum::<usize>()
    }

    /// Of the busiest partition.
    pub(crate) fn get_load_percent(&self) -> u8 {
        if self.routes.count_partitions() > 0 { self.load_percent as u8 } else { 0 }
    }

    /// Sends the queued requests. No copy answers before `min_revision`.
    pub(crate) fn start_round(&mut self, context: &mut Context, min_revision: Revision) {
        if self.queue.is_empty() {
            return;
        }
        let name = allocate_batch_name(context, &mut self.last_sequence);
        let parts = self.builders.drain(..).enumerate().map(|(index, builder)| {
            let Some(least_revision) = builder.least_revision else { return Part::Unanswered };
            let min_revision = least_revision.max(builder.awaited_revision).max(min_revision);
            Part::Pending(self.routes.send_checks(
                context,
                index,
                name,
                builder.checks.into_bytes(),
                min_revision,
            ))
        });
        let (parts, next_queue) = (parts.collect(), self.queue.create_successor());
        let requests = std::mem::replace(&mut self.queue, next_queue);
        let partition_indexes = self.routes.partition_indexes.clone();
        self.rounds.insert(name, Round { requests, partition_indexes, parts, started_at: context.now });
        context.count_event("proxy_partition_rounds");
        // That poll sets the timers, and ends a round for which no copy is available.
        context.request_poll(context.now);
    }

    pub(crate) fn handle_reply(&mut self, context: &Context, from: NodeId, reply: CacheReply) {
        self.routes.record_reply(context, from, reply.answers.is_some());
        let parts = self.rounds.get_mut(&reply.round).into_iter().flat_map(|round| &mut round.parts);
        for part in parts {
            if let Part::Pending(attempts) = part
                && self.routes.finish_attempt(context, attempts, from, reply.answers.is_some())
            {
                return *part = Part::Answered(reply);
            }
        }
    }

    pub(crate) fn handle_link_down(&mut self, context: &Context, peer: NodeId) {
        self.routes.record_reply(context, peer, false);
        for part in self.rounds.values_mut().flat_map(|round| &mut round.parts) {
            if let Part::Pending(attempts) = part {
                self.routes.finish_attempt(context, attempts, peer, false);
            }
        }
    }

    /// Asks further copies where that is due. Returns a round that waits for no reply, and whether it is the last of its tick.
    pub(crate) fn take_complete_round(&mut self, context: &mut Context) -> Option<(Round, bool)> {
        let is_complete = |&name: &BatchName, round: &mut Round| {
            for part in &mut round.parts {
                if let Part::Pending(attempts) = part
                    && !self.routes.poll_attempts(context, name, attempts)
                {
                    context.count_event("proxy_unanswered_partition_lookups");
                    *part = Part::Unanswered;
                }
            }
            !round.parts.iter().any(|part| matches!(part, Part::Pending(_)))
        };
        let (_, round) = self.rounds.extract_if(.., is_complete).next()?;
        let load_percent = round.list_replies().flatten().map(|reply| reply.load_percent).max();
        self.load_percent += (f32::from(load_percent.unwrap_or(0)) - self.load_percent) / 8.0;
        let is_last = self.rounds.values().all(|other| other.started_at != round.started_at);
        Some((round, is_last))
    }
}

impl Round {
    fn list_replies(&self) -> impl Iterator<Item = Option<&CacheReply>> {
        self.parts.iter().map(|part| if let Part::Answered(reply) = part { Some(reply) } else { None })
    }

    pub(crate) fn read_answers(&self) -> RoundAnswers<'_> {
        let replies = self.list_replies().map(|reply| Some((reply?, reply?.answers.as_deref()?)));
        let mut positions = SmallVec::from_iter(self.list_replies().flatten().map(|reply| reply.position));
        positions.sort_unstable_by_key(|position: &Position| position.index);
        positions.dedup();
        RoundAnswers { partition_indexes: &self.partition_indexes, replies: replies.collect(), positions }
    }
}

impl RoundAnswers<'_> {
    /// Replaces the observations of `request`. Call it for each request of the round, in order.
    #[inline]
    pub(crate) fn observe_request(&mut self, settings: &Settings, request: &mut RequestState) {
        request.positions = SmallVec::from_slice(&self.positions);
        request.replace_observations(
            settings,
            #[inline(always)]
            |check| {
                let (reply, answers) =
                    self.replies[usize::from(self.partition_indexes[check.slot().index()])].as_mut()?;
                prefetch_address(answers.as_ptr().wrapping_add(PREFETCH_BYTES));
                let answer = take_answer(answers, &check)?;
                Some(Observation { answer, revision: reply.revision, log_time: reply.log_time })
            },
        );
    }
}
