//! The log server: one of the three that store a stripe's bodies, so that the sequencers never handle their bytes.
//!
//! ```text
//! proxy -> store -> carrier -> leader          a body, and its keys once two servers have synced it
//! follower -> parts -> consumers               an order, and the transactions of this stripe's bodies
//! leader -> carrier -> proxy                   the verdicts
//! ```
//!
//! It follows the orders of a sequencer, uncommitted ones included, and publishes a *part* of every entry: the entry's
//! position, the transactions of this stripe, and the set of stripes that have any. An entry without bodies is published
//! as it is. In every other respect this node is a storage [`Relay`]. See `journal/stripes.md`.

mod carrier;
mod fetcher;
mod parts;
mod reads;
mod refill;
mod retention;
mod store;

use folkring_book::UnixMillis;
use folkring_flow::PacedReads;
use folkring_role::delay::estimate_own_delay;
use folkring_role::{Context, DiskCompletion, NodeConfig, Pacer, RoleMachine};
use folkring_storage::{LogPosition, Result};
use folkring_stream::relay::Relay;
use folkring_stream::{LeaderTracker, StreamEvent};
use folkring_wire::batch::{CommittedBatch, LogGeneration, Position};
use folkring_wire::map::{ExpiryTimes, LogSource, StripeId};
use folkring_wire::order::{BodyName, Order};
use folkring_wire::status::RoleStatus;
use folkring_wire::stream::SubscriberMessage;
use folkring_wire::stripe::{JoinRequest, StripeMessage};
use folkring_wire::{Instant, Message, NodeId};

use self::carrier::Carrier;
use self::fetcher::BodyFetcher;
use self::parts::build_part;
use self::reads::LogRead;
use self::refill::Refill;
use self::retention::{Bounds, Retention};
use self::store::{BodyStore, FetchedBodies};

/// Every disk job returns a `Result` of this type.
enum Completion {
    Written(Vec<(BodyName, LogPosition)>),
    Read { requester: NodeId, bodies: FetchedBodies },
    Maintained { free_bytes: u64 },
    Joined { requester: NodeId, reply: Box<Message> },
}

pub struct LogServer {
    stripe_id: StripeId,
    relay: Relay,
    leader: LeaderTracker,
    store: BodyStore,
    carrier: Carrier,
    fetcher: BodyFetcher,
    refill: Refill,
    retention: Retention,
    bounds_pacer: Pacer,
    /// The last `GetLogBounds` has no reply yet.
    is_awaiting_bounds: bool,
    waiting_reads: PacedReads<JoinRequest>,
    reads: Vec<LogRead>,
    /// The reads whose disk job is running.
    join_count: usize,
    /// The next committed entry, while one of its bodies is missing.
    blocked_entry: Option<CommittedBatch>,
    /// The index at which the stream last started, and when.
    stream_start: (u64, Instant),
    /// Of the last committed entry.
    log_time: UnixMillis,
    /// Until this time another entry is expected, with which the machine logs will learn of a commit.
    busy_until: Instant,
}

impl LogServer {
    pub fn open(context: &mut Context, config: &NodeConfig, stripe_id: StripeId) -> Result<Self> {
        Ok(Self {
            stripe_id,
            relay: Relay::new(context),
            leader: LeaderTracker::default(),
            store: BodyStore::open(context, &config.file_system)?,
            carrier: Carrier::default(),
            fetcher: BodyFetcher::default(),
            refill: Refill::new(config.is_first_start),
            retention: Retention::default(),
            bounds_pacer: Pacer::default(),
            is_awaiting_bounds: false,
            waiting_reads: PacedReads::default(),
            reads: Vec::new(),
            join_count: 0,
            blocked_entry: None,
            stream_start: (0, context.now),
            log_time: 0,
            busy_until: context.now,
        })
    }

    pub fn has_synced(&self, name: &BodyName) -> bool {
        self.store.is_synced(name)
    }

    /// This stripe's part of `entry`, or `None` while a body is being fetched.
    fn build_own_part(&mut self, context: &Context, entry: &CommittedBatch) -> Option<CommittedBatch> {
        build_part(entry, Some(self.stripe_id), |ordered| {
            self.store.get_cached_body(&ordered.name).or_else(|| self.fetcher.request_body(context, ordered))
        })
    }

    fn publish_committed_entries(&mut self, context: &mut Context) {
        let mut blocked = self.blocked_entry.take().map(StreamEvent::Batch);
        while let Some(event) = blocked.take().or_else(|| self.relay.subscriber.take_event()) {
            let entry = match event {
                StreamEvent::Batch(entry) => entry,
                StreamEvent::Started(position) => {
                    self.start_publishing(context, position);
                    continue;
                }
                StreamEvent::Truncated => unreachable!("GapPolicy::Skip never reports a truncation"),
            };
            let first_in_tail = self.relay.publisher.tail.batches().front();
            let built_part = first_in_tail.filter(|part| part.position == entry.position).cloned();
            let Some(part) = built_part.or_else(|| self.build_own_part(context, &entry)) else {
                return self.wait_for_bodies(context, entry);
            };
            self.compare_with_disk(&entry);
            context.background_budget.observe_batch(context.now, &entry);
            self.log_time = entry.log_time;
            context.add_to_counter("log_server_published_bytes", part.transactions.len() as u64);
            self.relay.publisher.append_batch(context, part);
        }
    }

    /// The wait ends when the bodies have been deleted, or when a recovery has continued the log without them.
    fn wait_for_bodies(&mut self, context: &Context, entry: CommittedBatch) {
        let index = entry.position.index;
        let (order, stable_revision) =
            (Order::decode(&entry.transactions), self.relay.subscriber.stable_revision());
        let mut bodies = order.iter().flat_map(|order| &order.bodies);
        if index <= self.retention.first_index()
            || bodies.any(|body| {
                body.stripe_id == self.stripe_id && self.fetcher.is_gone(context, body, stable_revision)
            })
            || LogGeneration::from_index(index) < LogGeneration::from_map_version(context.map().version)
        {
            self.relay.subscriber.restart_at(None, None);
        } else {
            self.blocked_entry = Some(entry);
        }
    }

    fn start_publishing(&mut self, context: &Context, position: Position) {
        self.extend_refill(context, position.index);
        self.stream_start = (position.index, context.now);
        self.relay.publisher.clear_subscriptions();
        self.relay.publisher.reset_position(position);
        self.relay.publisher.tail.clear_batches();
    }

    fn publish_tail(&mut self, context: &Context) {
        let Relay { subscriber, publisher, .. } = &mut self.relay;
        let Some(end) = publisher.end().filter(|end| end.index == subscriber.get_index()) else { return };
        if publisher.tail.terms() != subscriber.tail().terms() {
            publisher.tail.update_terms(subscriber.tail().terms().clone());
        }
        while let Some(entry) =
            self.relay.subscriber.tail().batches().get(self.relay.publisher.tail.batches().len()).cloned()
            && entry.previous == self.relay.publisher.tail.batches().back().map_or(end, |last| last.position)
            && let Some(part) = self.build_own_part(context, &entry)
        {
            if part.has_several_transactions() {
                self.busy_until = context.now + context.get_tick_length() * 3 / 2;
            }
            self.relay.publisher.tail.append_batch(end, part);
        }
    }

    fn handle_stripe_message(&mut self, context: &mut Context, from: NodeId, message: StripeMessage) {
        match message {
            StripeMessage::StoreBody { name, body, carrier, leader } => {
                if let Some(body) = &body {
                    context.add_to_counter("log_server_received_bytes", name.byte_count.into());
                    self.store.add_body(context, name, body.clone());
                }
                if self.store.is_synced(&name) {
                    self.carrier.confirm_after_sync(name, carrier);
                    self.carrier.record_own_sync(name);
                } else if self.store.is_syncing(&name) {
                    self.carrier.confirm_after_sync(name, carrier);
                }
                if carrier == context.node_id
                    && let Some(body) = self.store.get_cached_body(&name)
                {
                    self.carrier.carry_body(name, body, leader);
                }
            }
            StripeMessage::BodiesSynced(names) => self.carrier.record_syncs(context, from, names),
            StripeMessage::FetchBodies(names) => self.read_bodies(context, from, names),
            StripeMessage::FetchedBodies(bodies) => self.fetcher.handle_reply(context, from, bodies),
            StripeMessage::JoinLog(request) => self.handle_read(context, request),
            StripeMessage::ProbeCarrier { tag } => {
                if self.carrier.has_two_disks(context) {
                    let own_delay = estimate_own_delay(context) + self.carrier.measure_sync_delay(context);
                    let reply = StripeMessage::CarrierProbed { tag, own_delay };
                    context.send_message(from, Message::Stripe(reply));
                }
            }
            StripeMessage::CarrierProbed { .. } => {}
        }
    }

    fn read_bodies(&mut self, context: &mut Context, requester: NodeId, names: Vec<BodyName>) {
        let bodies = self.store.read_bodies(context, requester, names);
        self.send_bodies(context, requester, bodies);
    }

    fn send_bodies(&mut self, context: &mut Context, to: NodeId, bodies: FetchedBodies) {
        if to == context.node_id {
            self.fetcher.handle_reply(context, to, bodies);
            context.request_poll(context.now);
        } else if !bodies.is_empty() {
            context.send_message(to, Message::Stripe(StripeMessage::FetchedBodies(bodies)));
        }
    }

    /// `TooOld` would make a relay and all nodes below it skip entries that a peer of this server probably has. Without an
    /// answer, the subscriber turns to that peer.
    fn should_defer_to_peers(&self, context: &Context, after_index: u64) -> bool {
        let (start_index, started_at) = self.stream_start;
        self.relay.publisher.end().is_none()
            || after_index < start_index && context.now < started_at + context.settings.stream_timeout() * 3
    }

    fn poll_bounds(&mut self, context: &mut Context) {
        let Some(leader) = self.leader.leader() else { return self.leader.search_leader(context) };
        if self.bounds_pacer.poll_periodic(context, context.settings.health_interval() / 2) {
            if std::mem::replace(&mut self.is_awaiting_bounds, true) {
                self.leader.search_leader(context);
            }
            context.send_message(leader, Message::GetLogBounds);
        }
    }
}

/// The machine logs would otherwise keep sending their reports to the previous leader.
fn announce_leader(context: &mut Context, term: u64, leader: NodeId) {
    let (map, own_source) = (context.map().clone(), LogSource::Relay(context.node_id));
    for (&consumer, _) in map.nodes.iter().filter(|(_, spec)| spec.log_sources.contains(&own_source)) {
        context.send_message(consumer, Message::Leader { term, leader });
    }
}

impl RoleMachine for LogServer {
    fn handle_message(&mut self, context: &mut Context, from: NodeId, message: Message) {
        match message {
            Message::Stripe(message) => self.handle_stripe_message(context, from, message),
            Message::StripeProgress(replies) => {
                replies.into_iter().for_each(|(proxy, reply)| context.send_message(proxy, reply))
            }
            Message::Verdicts(reply) => self.refill.handle_commit_index(context, &reply),
            Message::LogBounds { first_index, horizon, last_index } => {
                let bounds = Bounds { horizon, last_index };
                self.is_awaiting_bounds = false;
                self.refill.record_bounds(bounds);
                self.store.release_bodies(context, self.retention.record_bounds(first_index, bounds));
            }
            Message::FetchedLog { tag: 0, reply, .. } => self.handle_orders(context, reply),
            // Without heartbeats, the subscribers turn to a peer that has the body.
            Message::FromPublisher(_) if self.blocked_entry.is_some() => {
                self.relay.subscriber.handle_message(context, from, message)
            }
            Message::FromSubscriber(SubscriberMessage::Subscribe { after_index, .. }) => {
                if let Some(leader) = self.leader.leader() {
                    context.send_message(from, Message::Leader { term: self.leader.term(), leader });
                }
                if !after_index.is_some_and(|index| self.should_defer_to_peers(context, index)) {
                    self.relay.handle_message(context, from, message);
                }
            }
            Message::Leader { term, leader } => {
                if self.leader.observe_leader(term, leader) {
                    announce_leader(context, term, leader);
                }
                self.relay.handle_message(context, from, message);
            }
            message => self.relay.handle_message(context, from, message),
        }
    }

    fn handle_disk_completion(&mut self, context: &mut Context, completion: DiskCompletion) {
        match *completion.downcast::<Result<Completion>>().expect("every job returns a Completion") {
            Ok(Completion::Written(positions)) => {
                self.store.finish_write(&positions);
                positions.into_iter().for_each(|(name, _)| self.carrier.record_own_sync(name));
            }
            Ok(Completion::Read { requester, bodies }) => self.send_bodies(context, requester, bodies),
            Ok(Completion::Maintained { free_bytes }) => self.store.finish_maintenance(context, free_bytes),
            Ok(Completion::Joined { requester, reply }) => {
                self.join_count -= 1;
                context.send_message(requester, *reply);
            }
            Err(error) => context.stop_node(format!("the log server's disk failed: {error}")),
        }
    }

    fn handle_link_down(&mut self, context: &mut Context, peer: NodeId) {
        self.relay.handle_link_down(context, peer);
    }

    fn poll(&mut self, context: &mut Context) {
        self.publish_committed_entries(context);
        self.publish_tail(context);
        self.poll_refill(context);
        // A disk job starts only when this poll has returned, so the keys are extracted in the next one.
        if self.store.start_write(context) {
            context.request_poll(context.now);
        } else {
            let times = ExpiryTimes::new(self.log_time, context.map().extension.time_jump);
            self.carrier.extract_arrived_keys(context, times.clock_time);
        }
        self.carrier.poll(context, self.stripe_id, self.store.is_working(context));
        self.relay.publisher.defers_confirmations = !context.is_due(self.busy_until);
        self.relay.poll_links(context);
        self.poll_reads(context);
        for (holder, names) in self.fetcher.take_due_requests(context) {
            if holder == context.node_id {
                self.read_bodies(context, holder, names);
            } else {
                context.add_to_counter("log_server_body_fetches", names.len() as u64);
                context.send_message(holder, Message::Stripe(StripeMessage::FetchBodies(names)));
            }
        }
        self.poll_bounds(context);
        self.store.poll_maintenance(context);
    }

    fn publish_counters(&self, context: &mut Context) {
        context.set_gauge("log_server_disk_bytes", self.store.get_disk_bytes());
    }

    fn get_status(&self, context: &Context) -> RoleStatus {
        let end = self.relay.publisher.end().unwrap_or_default();
        let problem = if !self.relay.subscriber.is_current(context) {
            Some("waiting for the log")
        } else if self.blocked_entry.is_some() {
            Some("waiting for a body that the log names")
        } else if self.store.is_disk_full() {
            Some("the disk is full")
        } else {
            (!self.refill.is_complete(end.index)).then_some("comparing its bodies with the log")
        };
        RoleStatus::from_problem(end.revision, problem)
    }

    fn get_health_recipient(&self, context: &Context) -> Option<NodeId> {
        self.relay.get_health_recipient(context)
    }
}
