//! Supplies the [`Cache`] of a proxy or of a partition with the committed log, and with pages of what was logged before it started.

use std::ops::Range;
use std::time::Duration;

use folkring_book::{Revision, Slot};
use folkring_role::Context;
use folkring_stream::relay::{group_parts, send_parts};
use folkring_stream::{GapPolicy, StreamEvent, Subscriber};
use folkring_wire::batch::{CommittedBatch, LogGeneration, Position};
use folkring_wire::codec::{decode_value, encode_value};
use folkring_wire::map::REPLICA_COUNT;
use folkring_wire::validation::{Answer, BatchName, Check, PageCursor, ValidationPart, ValidationReply};
use folkring_wire::{Instant, Message, NodeId, Role, ShardId};

use crate::{ALL_SLOTS, Cache};

/// Keeps the names of page requests apart from those of validation rounds.
const FIRST_PAGE_SEQUENCE: u64 = 1 << 63;
/// A page waits a tick or two for the log, so one at a time would take a quarter of an hour at scale 10.
const MAX_PENDING_PAGE_COUNT: usize = 8;
const PAGE_CPU_TIME: Duration = Duration::from_micros(800);

type Replicas = [NodeId; REPLICA_COUNT];

struct PageRequest {
    name: BatchName,
    cursor: PageCursor,
    deadline: Instant,
    reply: Option<ValidationReply>,
}

pub struct LogFollower {
    /// `None` while the node keeps no cache.
    slots: Option<Range<Slot>>,
    subscriber: Subscriber,
    pub cache: Option<Cache>,
    /// The batch that the cache has begun to apply.
    unfinished_batch: Option<CommittedBatch>,
    /// The map from which `slots` and the cache's budget were derived.
    map_version: u64,
    page_requests: Vec<PageRequest>,
    page_count: u64,
    failed_page_count: u64,
    /// When the pause after each recent page ends. Until then one cursor stays idle.
    pause_ends: Vec<Instant>,
    /// When the cache started or last installed a page.
    progress_at: Instant,
}

/// The shard's replicas, of which the one in this node's zone is first.
pub fn rank_replicas_by_zone(context: &Context, shard_id: ShardId) -> Replicas {
    let mut replicas = *context.map().get_replicas(shard_id);
    replicas.rotate_left(usize::from(context.map().get_zone(context.node_id).unwrap_or(0)));
    // The nodes of a zone divide the load of a failed replica between the two others.
    replicas[1..].rotate_left(context.node_id.0 as usize % 2);
    replicas
}

/// The slots that `node_id` caches, or `None` if it keeps no cache.
fn find_cached_slots(context: &Context, node_id: NodeId) -> Option<Range<Slot>> {
    let map = context.map();
    match map.nodes.get(&node_id)?.role {
        Role::Cache(partition_id) => Some(map.wide().partitions.get(&partition_id)?.slots.clone()),
        Role::Proxy if context.settings.proxy_cache_bytes > 0 && map.does_follow_log(node_id) => {
            Some(ALL_SLOTS)
        }
        _ => None,
    }
}

/// Caches that have a machine to themselves use two thirds of its memory, and otherwise a quarter.
fn compute_budget_bytes(context: &Context) -> usize {
    let machine_id = context.get_own_spec().map(|spec| spec.machine_id);
    let map = context.map();
    let neighbours = map.nodes.iter().filter(|(_, spec)| map.is_local || Some(spec.machine_id) == machine_id);
    let cache_count = neighbours.clone().filter(|&(&id, _)| find_cached_slots(context, id).is_some()).count();
    let limit_bytes = context.machine_memory_bytes.map_or(u64::MAX, |memory_bytes| {
        let share_bytes =
            if neighbours.count() == cache_count { memory_bytes / 3 * 2 } else { memory_bytes / 4 };
        share_bytes / cache_count.max(1) as u64
    });
    context.settings.proxy_cache_bytes.min(limit_bytes).try_into().unwrap_or(usize::MAX)
}

impl LogFollower {
    pub fn new(context: &Context) -> Self {
        let mut follower = Self {
            slots: None,
            subscriber: Subscriber::new(context, None, None, GapPolicy::Fetch),
            cache: None,
            unfinished_batch: None,
            map_version: 0,
            page_requests: Vec::new(),
            page_count: 0,
            failed_page_count: 0,
            pause_ends: Vec::new(),
            progress_at: context.now,
        };
        follower.restart_stream(find_cached_slots(context, context.node_id));
        follower
    }

    /// The next node toward the leader, for health reports.
    pub fn get_upstream(&self, context: &Context) -> Option<NodeId> {
        self.subscriber.get_upstream(context)
    }

    /// Returns the cache unless it lags: it must hear the leader's log, and have applied `min_revision`.
    pub fn get_current_cache(&self, context: &Context, min_revision: Revision) -> Option<&Cache> {
        self.cache
            .as_ref()
            .filter(|cache| cache.revision() >= min_revision && self.subscriber.is_current(context))
    }

    /// Whether another proxy should be preferred for now. It is false without progress, so that nothing waits for a
    /// proxy that lacks a log source or a shard.
    pub fn is_warming(&self, context: &Context) -> bool {
        self.slots.is_some()
            && !self.cache.as_ref().is_some_and(Cache::is_warm)
            && context.now < self.progress_at + context.settings.health_timeout()
    }

    /// The log that the cache has followed may be lost, and then no source continues it.
    pub fn observe_generation(&mut self, context: &mut Context, generation: LogGeneration) {
        if self
            .cache
            .as_ref()
            .is_some_and(|cache| LogGeneration::from_index(cache.position().index) < generation)
        {
            self.reset_cache(context);
        }
    }

    fn reset_cache(&mut self, context: &mut Context) {
        context.count_event("proxy_cache_resets");
        self.restart_stream(self.slots.clone());
    }

    fn restart_stream(&mut self, slots: Option<Range<Slot>>) {
        (self.cache, self.unfinished_batch, self.page_requests) = (None, None, Vec::new());
        let slice = slots.as_ref().filter(|&slots| *slots != ALL_SLOTS);
        self.subscriber
            .restart_with_slots(None, slice.map(|slots| (slots.start.0..slots.end.0).map(Slot).collect()));
        self.slots = slots;
    }

    fn start_cache(&mut self, context: &Context, position: Position) {
        let max_bytes = compute_budget_bytes(context);
        let slots = self.slots.clone().expect("only a node with slots subscribes");
        let cache =
            self.cache.insert(Cache::new(slots, position, context.map(), &context.settings, max_bytes));
        cache.use_huge_pages(context.advise_huge_pages);
        (self.page_requests, self.progress_at) = (Vec::new(), context.now);
    }

    pub fn handle_link_down(&mut self, peer: NodeId) {
        self.subscriber.handle_link_down(peer);
    }

    /// Returns whether the cache has advanced.
    pub fn handle_message(&mut self, context: &mut Context, from: NodeId, message: Message) -> bool {
        // A feed relay's batches may lack request ids, and nothing in them shows that.
        if matches!(message, Message::FromPublisher(_))
            && context.map().nodes.get(&from).is_none_or(|spec| spec.role.is_feed_relay())
        {
            return false;
        }
        self.subscriber.handle_message(context, from, message);
        self.unfinished_batch.is_none() && self.apply_log(context)
    }

    /// Returns whether the cache has advanced. An entry takes 10 ms at scale 10, so it is applied in steps, between which
    /// the proxy handles requests and verdicts.
    pub fn apply_log(&mut self, context: &mut Context) -> bool {
        let mut has_advanced = false;
        while let Some(event) =
            self.unfinished_batch.take().map(StreamEvent::Batch).or_else(|| self.subscriber.take_event())
        {
            has_advanced = true;
            match (event, &mut self.cache) {
                (StreamEvent::Batch(batch), Some(cache)) if cache.can_apply_batch(&batch) => {
                    context.background_budget.observe_batch(context.now, &batch);
                    // A cache that lags sends every request to the shards, which would leave it even less time.
                    let is_behind = self.subscriber.get_index() > batch.position.index;
                    let max_count = context.settings.shard_step_count / 2 * if is_behind { 8 } else { 1 };
                    if !cache.apply_transactions(&batch, max_count) {
                        self.unfinished_batch = Some(batch);
                        context.request_poll(context.now);
                        break;
                    }
                }
                (StreamEvent::Batch(batch), _) => {
                    context.count_event("proxy_cache_resets");
                    self.start_cache(context, batch.position);
                }
                (StreamEvent::Started(position), _) => self.start_cache(context, position),
                (StreamEvent::Truncated, _) => self.reset_cache(context),
            }
        }
        has_advanced
    }

    pub fn is_page_request(name: BatchName) -> bool {
        name.sequence >= FIRST_PAGE_SEQUENCE
    }

    pub fn handle_page_replies(&mut self, name: BatchName, mut replies: Vec<ValidationReply>) {
        if let Some(request) = self.page_requests.iter_mut().find(|request| request.name == name) {
            request.reply = replies.pop();
        }
    }

    /// `rank_replicas` orders the replicas from which a shard's pages are requested, best first.
    pub fn poll(&mut self, context: &mut Context, rank_replicas: impl Fn(&Context, ShardId) -> Replicas) {
        if std::mem::replace(&mut self.map_version, context.map().version) != self.map_version {
            self.follow_map(context);
        }
        if self.slots.is_none() {
            return;
        }
        self.subscriber.poll(context);
        let Some(cache) = &mut self.cache else { return };
        self.page_requests.retain(|request| {
            let Some(is_installed) = request.try_finish(context, cache) else { return true };
            if is_installed {
                context.count_event("proxy_cache_pages");
                self.progress_at = context.now;
                self.pause_ends.push(context.now + context.get_tick_length());
            } else {
                context.count_event("proxy_cache_failed_pages");
                cache.abandon_page(request.cursor);
                self.failed_page_count += 1;
                self.pause_ends.push(context.now + context.settings.stream_heartbeat());
            }
            false
        });
        self.pause_ends.retain(|&pause_end| !context.is_due(pause_end));
        for _ in self.pause_ends.len()..cache.count_idle_cursors() {
            if self.page_requests.len() < MAX_PENDING_PAGE_COUNT && context.is_background_step_due() {
                self.request_page(context, &rank_replicas);
            }
        }
    }

    fn follow_map(&mut self, context: &mut Context) {
        let (slots, max_bytes) = (find_cached_slots(context, context.node_id), compute_budget_bytes(context));
        if slots != self.slots {
            // Without the log no sample arrives, and the old ones would show a silent leader.
            (context.tick_clock.sampled_at, context.tick_clock.jitter_meter) = Default::default();
            self.progress_at = context.now;
            return self.restart_stream(slots);
        }
        match &mut self.cache {
            Some(cache) if cache.can_adopt_budget(max_bytes) => cache.set_max_bytes(max_bytes),
            Some(_) => self.reset_cache(context),
            None => {}
        }
    }

    fn request_page(&mut self, context: &mut Context, rank_replicas: impl Fn(&Context, ShardId) -> Replicas) {
        let Some(cache) = &mut self.cache else { return };
        let Some(cursor) = cache.begin_page() else { return };
        let check = Check::CachePage(cursor);
        context.charge_background_step(PAGE_CPU_TIME);
        // Cursors also rotate after a failure, so a plain rotation could give one of them the same replica every time.
        let rank = (self.failed_page_count.wrapping_mul(0x9e37_79b9) >> 16) as usize % REPLICA_COUNT;
        let replica = rank_replicas(context, context.map().get_slot_owner(check.slot()))[rank];
        let part = ValidationPart {
            replica,
            min_revision: cache.revision(),
            checks: encode_value(&check).into(),
            want_limits: Vec::new(),
        };
        self.page_count += 1;
        let sequence = FIRST_PAGE_SEQUENCE + self.page_count;
        let name = BatchName { proxy: context.node_id, incarnation: context.incarnation, sequence };
        send_parts(context, name, group_parts(context, vec![part]));
        let deadline = context.now + context.settings.read_attempt_timeout();
        context.request_poll(deadline);
        self.page_requests.push(PageRequest { name, cursor, deadline, reply: None });
    }
}

impl PageRequest {
    /// Returns whether the page was installed, or `None` while the reply or the log up to its position is awaited.
    fn try_finish(&self, context: &mut Context, cache: &mut Cache) -> Option<bool> {
        match self.reply.as_ref().filter(|reply| reply.position.index <= cache.position().index) {
            Some(reply) => Some(matches!(
                reply.answers.as_deref().map(decode_value),
                Some(Answer::CachePage(page)) if cache.install_page(self.cursor, &page, reply.position, reply.log_time)
            )),
            None => context.is_due(self.deadline).then_some(false),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use folkring_topology::{add_node, plan_cluster};

    #[test]
    fn proxy_on_a_spare_takes_its_whole_budget_only_after_the_gateway_has_stopped() {
        let mut map = plan_cluster(vec![Default::default(); 100], &Default::default()).unwrap();
        let gateway = map.list_feed_gateways()[0];
        let spare = map.nodes[&gateway].machine_id;
        let proxy = add_node(&mut map, spare, Role::Proxy);
        let create_context = |map: &folkring_wire::ClusterMap| {
            let mut context = Context::new(proxy, 1, map.clone().into(), Default::default());
            context.machine_memory_bytes = Some(96 << 20);
            context
        };
        let mut follower = LogFollower::new(&create_context(&map));
        for expected_mib in [24, 64] {
            let mut context = create_context(&map);
            assert_eq!(compute_budget_bytes(&context), expected_mib << 20);
            follower.poll(&mut context, rank_replicas_by_zone);
            if follower.cache.is_none() {
                follower.start_cache(&context, Position::default());
            }
            assert_eq!(follower.cache.as_ref().unwrap().max_bytes, expected_mib << 20);
            map.nodes.remove(&gateway);
            map.version += 1;
        }
    }
}
