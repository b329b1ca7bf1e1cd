//! The cache role: one copy of a partition, which answers the proxies' checks for a range of slots.
//!
//! It keeps nothing durable. See `journal/cache-partitions.md`.

use std::collections::VecDeque;

use folkring_book::Revision;
use folkring_role::{Context, RoleMachine};
use folkring_wire::batch::LogGeneration;
use folkring_wire::message::CacheReply;
use folkring_wire::status::RoleStatus;
use folkring_wire::validation::{BatchName, ValidationPart};
use folkring_wire::{Instant, Message, NodeId};

use crate::{Cache, LogFollower, LookupCounts, rank_replicas_by_zone};

const MAX_WAITING_COUNT: usize = 4_096;

/// A lookup whose `min_revision` the cache has yet to apply.
struct WaitingLookup {
    proxy: NodeId,
    round: BatchName,
    part: ValidationPart,
    deadline: Instant,
}

pub struct CacheServer {
    follower: LogFollower,
    /// Of the newest map.
    generation: LogGeneration,
    /// Oldest first.
    waiting: VecDeque<WaitingLookup>,
    counts: LookupCounts,
}

/// A copy that is still filling would answer first, because it knows nothing, and send the checks to the shards.
fn get_serving_cache<'a>(follower: &'a LogFollower, context: &Context) -> Result<&'a Cache, &'static str> {
    let cache = follower.get_current_cache(context, Revision(0)).ok_or("waiting for the log")?;
    if cache.is_warm() { Ok(cache) } else { Err("copying its slots") }
}

impl CacheServer {
    pub fn new(context: &Context) -> Self {
        Self {
            follower: LogFollower::new(context),
            generation: LogGeneration::from_map_version(context.map().version),
            waiting: VecDeque::new(),
            counts: LookupCounts::default(),
        }
    }

    pub fn cache(&self) -> Option<&Cache> {
        self.follower.cache.as_ref()
    }

    /// Replies, or returns `lookup` if it must wait for the log.
    fn answer_lookup(&mut self, context: &mut Context, lookup: WaitingLookup) -> Option<WaitingLookup> {
        let mut reply = CacheReply::create_refusal(lookup.round, context.load_percent);
        match get_serving_cache(&self.follower, context) {
            Ok(cache) if cache.revision() >= lookup.part.min_revision => {
                let answers = cache.answer_checks(&lookup.part.checks, &mut self.counts);
                (reply.position, reply.revision) = (cache.get_covering_position(), cache.revision());
                (reply.log_time, reply.answers) = (cache.log_time(), Some(answers.into()));
            }
            Ok(_) if self.waiting.len() < MAX_WAITING_COUNT && !context.is_due(lookup.deadline) => {
                return Some(lookup);
            }
            _ => context.count_event("cache_refused_lookups"),
        }
        context.send_message(lookup.proxy, Message::CacheReply(reply));
        None
    }

    fn answer_waiting_lookups(&mut self, context: &mut Context) {
        for _ in 0..self.waiting.len() {
            let lookup = self.waiting.pop_front().and_then(|lookup| self.answer_lookup(context, lookup));
            self.waiting.extend(lookup);
        }
    }
}

impl RoleMachine for CacheServer {
    fn handle_message(&mut self, context: &mut Context, from: NodeId, message: Message) {
        match message {
            Message::Validate { round, parts } => {
                // By then the proxy has asked the shards.
                let deadline = context.now + context.get_silence_timeout();
                for part in parts {
                    let lookup = WaitingLookup { proxy: from, round, part, deadline };
                    let lookup = self.answer_lookup(context, lookup);
                    self.waiting.extend(lookup);
                }
            }
            Message::Validated { round, replies } => self.follower.handle_page_replies(round, replies),
            message => _ = self.follower.handle_message(context, from, message),
        }
    }

    fn handle_link_down(&mut self, _: &mut Context, peer: NodeId) {
        self.follower.handle_link_down(peer);
    }

    fn poll(&mut self, context: &mut Context) {
        let generation = LogGeneration::from_map_version(context.map().version);
        if std::mem::replace(&mut self.generation, generation) < generation {
            self.follower.observe_generation(context, generation);
        }
        self.follower.apply_log(context);
        self.answer_waiting_lookups(context);
        self.follower.poll(context, rank_replicas_by_zone);
    }

    fn publish_counters(&self, context: &mut Context) {
        self.cache().inspect(|cache| cache.publish_counters(context));
        context.set_gauge("cache_checks", self.counts.check_count);
        context.set_gauge("cache_unknown_answers", self.counts.unknown_count);
        context.set_gauge("cache_lookup_bytes", self.counts.byte_count);
    }

    fn get_status(&self, context: &Context) -> RoleStatus {
        let revision = self.cache().map_or(Revision(0), Cache::revision);
        RoleStatus::from_problem(revision, get_serving_cache(&self.follower, context).err())
    }

    fn get_health_recipient(&self, context: &Context) -> Option<NodeId> {
        self.follower.get_upstream(context)
    }
}
