//! The receiving side of the log stream.
//!
//! While the preferred source is silent, the subscriber holds a second subscription, which rotates over the
//! alternates, and drops it when the preferred source is current again. So the tree returns to its planned shape
//! after every fault, a leader election included. The [`SourceMonitor`] starts the second subscription early if a
//! probe shows which alternate is better, and replaces a source that stays slow.

mod fallback;
mod fetch;
mod stripes;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use folkring_book::Revision;
use folkring_role::{Context, Pacer};
use folkring_wire::batch::{CommittedBatch, Control, LogGeneration, Position, Projection};
use folkring_wire::map::{LogSource, SlotSet};
use folkring_wire::stream::{PublisherMessage, SubscriberMessage};
use folkring_wire::{Instant, Message, NodeId, ShardId};

use self::fetch::{Fetch, FetchAttempts};
use self::stripes::Stripes;
use crate::source_monitor::SourceMonitor;
use crate::{LeaderTracker, Tail};

const PREFERRED: usize = 0;
const ALTERNATE: usize = 1;
const MAX_USUAL_TRANSACTION_BYTES: usize = 128;

/// What to do when the sources no longer hold the next batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GapPolicy {
    /// Read the missing batches from the sequencers' disks.
    Fetch,
    /// Continue at the source's end.
    Skip,
}

#[derive(Debug)]
pub enum StreamEvent {
    /// Follows the previous event's position.
    Batch(CommittedBatch),
    /// A stream without a position starts, or restarts after a gap, at this one.
    Started(Position),
    /// The sequencers that answered have truncated the next batch. The subscriber keeps trying, and repeats
    /// this event, until [`Subscriber::restart_at`] gives it a later position.
    Truncated,
}

struct Link {
    source: NodeId,
    is_to_relay: bool,
    subscription_id: u64,
    subscribed_at: Instant,
    last_heard: Option<Instant>,
    /// The subscriber's index after the last message, or at the subscription.
    own_index: u64,
    /// Whether the subscriber had all of the source's log after the last message.
    is_caught_up: bool,
}

/// Pass it the messages that the role does not handle, then drain [`Subscriber::take_event`]. It
/// also adopts every cluster map in the stream for routing.
pub struct Subscriber {
    /// The position after the last queued event.
    position: Option<Position>,
    stable_revision: Revision,
    /// `None` for whole batches.
    slots: Option<SlotSet>,
    /// Names the retained slices in a fetch. A relay has none: it serves several shards and never fetches.
    shard_id: Option<ShardId>,
    gap_policy: GapPolicy,
    events: VecDeque<StreamEvent>,
    /// Continues `position`. Only a machine log receives one.
    tail: Tail,
    links: [Option<Link>; 2],
    /// Links that timed out, at most one per source. Their messages may only be queued behind a large entry, so
    /// they keep their ids. If messages were lost instead, the next `sent_index` shows the gap.
    silent_links: Vec<Link>,
    source_monitor: SourceMonitor,
    alternate_index: usize,
    /// The index in the sources of the alternate that the monitor has chosen, until its link ends.
    hedge_index: Option<usize>,
    preferred_heard_at: Instant,
    /// When any relay last sent the committed log or a heartbeat.
    relay_heard_at: Instant,
    /// When a source last showed that this subscriber had all of its log.
    current_at: Option<Instant>,
    fetch: Option<Fetch>,
    fetch_attempts: FetchAttempts,
    fetch_source_index: usize,
    /// The source that last replied `TooOld`, and when. It carries reports during the catch-up.
    catch_up_upstream: Option<(NodeId, Instant)>,
    leader: LeaderTracker,
    acknowledge_pacer: Pacer,
    /// The size of the batches that the consumer has taken since the last acknowledgement.
    consumed_bytes: usize,
    /// About how many transactions the source has in those batches.
    consumed_transaction_count: usize,
    last_id: u64,
    /// Empty unless this node follows a striped log without a relay.
    stripes: Stripes,
    /// Whether this subscriber follows one stripe for another subscriber.
    is_inner: bool,
    /// An index that another stripe has delivered and this one has not, and since when.
    expected: Option<(u64, Instant)>,
}

impl Subscriber {
    /// Starts after `position`, or at the end of the log without one.
    pub fn new(
        context: &Context,
        position: Option<Position>,
        slice: Option<(ShardId, SlotSet)>,
        gap_policy: GapPolicy,
    ) -> Self {
        let (shard_id, slots) = slice.unzip();
        Self {
            position,
            stable_revision: Revision(0),
            slots,
            shard_id,
            gap_policy,
            events: VecDeque::new(),
            tail: Tail::default(),
            links: [None, None],
            silent_links: Vec::new(),
            source_monitor: SourceMonitor::new(context),
            alternate_index: 0,
            hedge_index: None,
            preferred_heard_at: context.now,
            relay_heard_at: context.now,
            current_at: None,
            fetch: None,
            fetch_attempts: FetchAttempts::default(),
            fetch_source_index: context.node_id.0 as usize,
            catch_up_upstream: None,
            leader: LeaderTracker::default(),
            acknowledge_pacer: Pacer::default(),
            consumed_bytes: 0,
            consumed_transaction_count: 0,
            last_id: context.incarnation,
            stripes: Stripes::default(),
            is_inner: false,
            expected: None,
        }
    }

    /// Discards queued events and subscribes again, for example with other slots after a map change.
    pub fn restart_at(&mut self, position: Option<Position>, slice: Option<(ShardId, SlotSet)>) {
        (self.position, self.stable_revision) = (position, Revision(0));
        (self.shard_id, self.slots) = slice.unzip();
        self.events.clear();
        self.tail.clear_batches();
        self.drop_links();
        self.stripes = Stripes::default();
        self.fetch = None;
        // Their replies can be slices of other slots.
        self.fetch_attempts = FetchAttempts::default();
    }

    fn drop_links(&mut self) {
        (self.links, self.hedge_index) = ([None, None], None);
        self.silent_links.clear();
    }

    /// Reports that the entry at `index` exists, committed or not.
    fn expect_index(&mut self, context: &Context, index: u64) {
        self.expected.take_if(|&mut (expected_index, _)| expected_index != index);
        self.expected.get_or_insert((index, context.now));
    }

    /// Like [`Self::restart_at`], for a relay. Without `slots` it receives whole batches.
    pub fn restart_with_slots(&mut self, position: Option<Position>, slots: Option<SlotSet>) {
        self.restart_at(position, None);
        self.slots = slots;
    }

    /// Makes [`Self::is_current`] false until a source confirms it again.
    pub fn mark_behind(&mut self) {
        self.stripes.iter_mut().for_each(Self::mark_behind);
        self.current_at = None;
    }

    /// Events that are left in the queue are not acknowledged, which stops the source at its window.
    pub fn take_event(&mut self) -> Option<StreamEvent> {
        let event = self.events.pop_front()?;
        if let StreamEvent::Batch(batch) = &event {
            let transaction_count = (batch.position.revision.0 - batch.previous.revision.0) as usize;
            let part_count = match batch.control {
                Some(Control::Part(stripe_ids)) => stripe_ids.iter().count().max(1),
                _ => 1,
            };
            self.consumed_bytes += batch.count_bytes();
            self.consumed_transaction_count += transaction_count / part_count;
        }
        Some(event)
    }

    /// Whether a source that hears the leader has recently ended at exactly this subscriber's position.
    pub fn is_current(&self, context: &Context) -> bool {
        self.current_at.is_some_and(|time| context.now < time + context.settings.stream_timeout() * 4)
    }

    /// The responsive source, through which reports travel toward the leader.
    pub fn get_upstream(&self, context: &Context) -> Option<NodeId> {
        let timeout = context.settings.stream_timeout();
        let is_responsive = |link: &&Link| link.last_heard.is_some_and(|time| context.now < time + timeout);
        // No source is contacted while a fetch runs or its batches wait for the consumer.
        let is_catching_up = self.fetch.is_some() || !self.events.is_empty();
        let catch_up_upstream =
            self.catch_up_upstream.filter(|&(_, time)| is_catching_up || context.now < time + timeout * 4);
        // The alternate link exists only while the preferred one is silent.
        let link_source = self.links.iter().flatten().rfind(is_responsive).map(|link| link.source);
        link_source
            .or_else(|| self.stripes.get_upstream(context))
            .or(catch_up_upstream.map(|(source, _)| source))
    }

    /// The stream since its last `Started` is stable up to this revision, queued events included.
    pub fn stable_revision(&self) -> Revision {
        self.stable_revision
    }

    pub fn tail(&self) -> &Tail {
        &self.tail
    }

    pub fn get_index(&self) -> u64 {
        self.position.map_or(0, |position| position.index)
    }

    pub fn handle_link_down(&mut self, peer: NodeId) {
        self.stripes.iter_mut().for_each(|stripe| stripe.handle_link_down(peer));
        self.silent_links.retain(|link| link.source != peer);
        if self.links[PREFERRED].take_if(|link| link.source == peer && link.last_heard.is_some()).is_some() {
            self.preferred_heard_at = Instant::default();
        }
    }

    /// Ignores messages that are not for a subscriber.
    pub fn handle_message(&mut self, context: &mut Context, from: NodeId, message: Message) {
        let Some(message) = self.route_to_stripe(context, from, message) else { return };
        match message {
            Message::FromPublisher(message) => self.handle_publisher_message(context, from, message),
            Message::FetchedLog { tag, reply } => self.handle_fetch_reply(context, tag, reply),
            Message::SourceProbed { tag, revision, own_delay } => {
                self.source_monitor.handle_reply(context, from, tag, revision, own_delay)
            }
            Message::Leader { term, leader } => self.observe_leader(context, term, leader),
            _ => {}
        }
    }

    fn observe_leader(&mut self, context: &Context, term: u64, leader: NodeId) {
        let previous_leader = self.leader.leader();
        if !self.leader.observe_leader(term, leader) {
            return;
        }
        // A sequencer that leads again in a later term has dropped its subscriptions.
        for link in &mut self.links {
            link.take_if(|link| link.source == leader);
        }
        self.silent_links.retain(|link| link.source != leader);
        // The previous leader now ranks as a follower, but has probably failed or is slow.
        if let Some(previous_leader) = previous_leader
            && !self.source_monitor.avoid_source(context, previous_leader, leader, self.slots.is_some())
        {
            (self.preferred_heard_at, self.alternate_index) = (Instant::default(), 0);
        }
    }

    fn handle_publisher_message(&mut self, context: &mut Context, from: NodeId, message: PublisherMessage) {
        let (PublisherMessage::Batches { subscription_id, .. }
        | PublisherMessage::Tail { subscription_id, .. }
        | PublisherMessage::Confirmed { subscription_id, .. }
        | PublisherMessage::TooOld { subscription_id, .. }) = message;
        if let Some(index) = self.silent_links.iter().position(|link| link.subscription_id == subscription_id)
        {
            let link = self.silent_links.swap_remove(index);
            self.silent_links.extend(self.links[ALTERNATE].replace(link));
        }
        let matches_link =
            |link: &Option<Link>| link.as_ref().is_some_and(|link| link.subscription_id == subscription_id);
        let Some(link_index) = self.links.iter().position(matches_link) else {
            let message = SubscriberMessage::Unsubscribe { subscription_id };
            return context.send_message(from, Message::FromSubscriber(message));
        };
        self.source_monitor.record_message(context, from);
        match message {
            PublisherMessage::Tail { terms, batches, .. } => {
                if let Some(end) = self.position.filter(|_| self.tail.update_terms(terms)) {
                    batches.into_iter().for_each(|batch| self.tail.append_batch(end, batch));
                }
            }
            PublisherMessage::Confirmed { position, .. } => {
                self.accept_batches(context, self.tail.list_batches_to(position).cloned().collect());
            }
            message => self.handle_committed_log(context, from, link_index, message),
        }
    }

    fn handle_committed_log(
        &mut self,
        context: &mut Context,
        from: NodeId,
        link_index: usize,
        message: PublisherMessage,
    ) {
        let PublisherMessage::Batches {
            batches, sent_index, end, clock, map_version, stable_revision, ..
        } = message
        else {
            context.count_event("stream_position_too_old");
            // A replica applies fetched batches as it catches up. One generation has only one log.
            if let PublisherMessage::TooOld { generation, stable_revision, .. } = message
                && let Some(position) = self.position
                && LogGeneration::from_index(position.index) == generation
            {
                self.stable_revision = self.stable_revision.max(stable_revision.min(position.revision));
            }
            self.drop_links();
            self.current_at = None;
            self.tail.clear_batches();
            self.catch_up_upstream = Some((from, context.now));
            match self.gap_policy {
                GapPolicy::Fetch => self.send_fetch(context, 0, false),
                GapPolicy::Skip => self.position = None,
            }
            return;
        };
        let link = self.links[link_index].as_mut().expect("link_index names a link");
        link.last_heard = Some(context.now);
        if link.is_to_relay {
            self.relay_heard_at = context.now;
        }
        context.tick_clock.record_sample(context.now, clock);
        self.catch_up_upstream = None;
        if self.position.is_none() {
            // The skipped log may hold a newer map, which the source sends in reply to the next health report.
            if context.map().version < map_version {
                return;
            }
            let start = batches.first().map_or(end, |first| first.previous);
            self.position = Some(start);
            self.events.push_back(StreamEvent::Started(start));
        }
        let source_position = batches.last().map_or(end, |last| last.position);
        let index = self.accept_batches(context, batches);
        // Only an equal position proves that the source has the same log.
        if self.position == Some(source_position) {
            self.stable_revision = self.stable_revision.max(stable_revision.min(source_position.revision));
        }
        let link = self.links[link_index].as_mut().expect("link_index names a link");
        let is_source_behind = end.index < std::mem::replace(&mut link.own_index, index);
        link.is_caught_up = index >= end.index;
        if index < sent_index {
            context.count_event("stream_gap_detected");
            self.links[link_index] = None;
        } else if let Some(position) = self.position.filter(|position| position.index == end.index) {
            // A source that is behind this subscriber proves nothing: its log may continue differently.
            self.current_at = check_same_log(context, position, end).then_some(context.now);
        }
        // A source that returns from an outage answers long before it has anything new to send.
        let needs_alternate =
            is_source_behind && self.links[ALTERNATE].as_ref().is_some_and(|link| link.is_caught_up);
        if link_index == PREFERRED && !needs_alternate {
            self.preferred_heard_at = context.now;
            (self.links[ALTERNATE], self.hedge_index) = (None, None);
            self.silent_links.clear();
        }
        // Further alternates that answer now would deliver the log twice.
        self.silent_links.retain(|link| link.last_heard.is_some());
    }

    /// Queues the batches that continue the stream, and returns the resulting index.
    fn accept_batches(&mut self, context: &mut Context, batches: Vec<CommittedBatch>) -> u64 {
        let Some(position) = &mut self.position else { return 0 };
        for mut batch in batches {
            // A retained slice can cover entries on both sides of the position. Only its last one has data.
            if (batch.previous.index + 1..batch.position.index).contains(&position.index) {
                batch.previous = *position;
            }
            let same_index =
                [batch.previous, batch.position].into_iter().find(|other| other.index == position.index);
            if same_index.is_some_and(|other| !check_same_log(context, *position, other)) {
                break;
            }
            if batch.previous == *position {
                if let Some(Control::Map(map)) = batch.control.as_ref().filter(|_| !self.is_inner) {
                    context.update_map(map);
                }
                *position = batch.position;
                self.tail.remove_committed(batch.position);
                self.events.push_back(StreamEvent::Batch(batch));
            }
        }
        position.index
    }

    fn allocate_id(&mut self) -> u64 {
        self.last_id = self.last_id.wrapping_add(1);
        self.last_id
    }

    /// Call it after taking events.
    pub fn poll(&mut self, context: &mut Context) {
        if self.poll_stripes(context) {
            return;
        }
        self.poll_source_monitor(context);
        self.poll_fetch(context);
        if self.fetch.is_some() {
            return;
        }
        // A new subscription has a new window, so the consumer must first take what is queued.
        if self.events.is_empty() {
            self.maintain_links(context);
        }
        self.send_acknowledgements(context);
    }

    fn poll_source_monitor(&mut self, context: &mut Context) {
        // A source also stops while the consumer leaves its batches in the queue.
        let heard_at = match &self.links {
            [Some(link), None] if !self.events.is_empty() && !self.is_inner => {
                link.last_heard.map(|_| context.now)
            }
            [Some(link), None] => Some(link.last_heard.unwrap_or(link.subscribed_at)),
            // The preferred source delivers, but the alternate is ahead. Comparisons decide which remains.
            [Some(link), Some(alternate)] if link.last_heard > Some(alternate.subscribed_at) => {
                Some(context.now)
            }
            _ => None,
        };
        let progress = self.position.map(|position| position.revision).zip(heard_at);
        let last_index = self.get_index() + self.tail.batches().len() as u64;
        self.expected.take_if(|&mut (index, _)| index <= last_index);
        let is_entry_missing = self.links[ALTERNATE].is_none()
            && self.expected.is_some_and(|(_, time)| context.is_due(time + context.get_min_hedge_delay()));
        let (leader, is_sliced) = (self.leader.leader(), self.slots.is_some() && !self.is_inner);
        if let Some(index) = self.source_monitor.poll(context, leader, is_sliced, progress, is_entry_missing)
        {
            context.count_event("stream_hedged_subscriptions");
            self.hedge_index = Some(index);
        }
    }

    fn maintain_links(&mut self, context: &mut Context) {
        let map = context.map().clone();
        let source_override = self.source_monitor.source_override().cloned();
        let own_sources = map.nodes.get(&context.node_id).map_or(&[][..], |spec| &spec.log_sources);
        let sources = source_override.as_deref().unwrap_or(own_sources);
        let preferred_index = self.source_monitor.get_source_index();
        let Some(&preferred) = sources.get(preferred_index) else { return };
        let (link_timeout, silence_timeout) =
            (context.settings.stream_timeout(), context.get_silence_timeout());
        // An alternate can have failed together with the preferred source, so the first ones get little time to answer.
        let is_recent = context.now < self.preferred_heard_at + link_timeout;
        for (link_index, link) in self.links.iter_mut().enumerate() {
            let is_unheard = link.as_ref().is_some_and(|link| link.last_heard.is_none());
            let timeout = if link_index == ALTERNATE && is_unheard && is_recent {
                silence_timeout.min(link_timeout)
            } else {
                link_timeout
            };
            let is_silent =
                |link: &mut Link| context.is_due(link.last_heard.unwrap_or(link.subscribed_at) + timeout);
            if let Some(link) = link.take_if(is_silent) {
                self.silent_links.retain(|other| other.source != link.source);
                self.silent_links.push(link);
                self.alternate_index += usize::from(link_index == ALTERNATE);
                self.hedge_index.take_if(|_| link_index == ALTERNATE);
            }
        }
        // This outlasts a takeover, during which no other source has anything to send either.
        let timeout = link_timeout.min(context.settings.stream_heartbeat() + silence_timeout);
        let is_preferred_silent = context.is_due(self.preferred_heard_at + timeout);
        let are_all_silent = is_preferred_silent && self.get_upstream(context).is_none();
        // A lasting search makes the sequencers replace the leader, so one silent follower must not cause it.
        let is_leader_silent =
            if preferred == LogSource::Leader { is_preferred_silent } else { are_all_silent };
        self.ensure_link(context, PREFERRED, preferred, is_leader_silent);
        if let Some(&standby) =
            self.hedge_index.filter(|&index| index != preferred_index).and_then(|index| sources.get(index))
        {
            self.ensure_link(context, ALTERNATE, standby, are_all_silent);
        } else if is_preferred_silent && sources.len() > 1 {
            let fallback = self.select_fallback_source(context).filter(|_| source_override.is_none());
            let offset = 1 + self.alternate_index % (sources.len() - usize::from(fallback.is_none()));
            if let Some(fallback) = fallback.filter(|_| offset == sources.len()) {
                // The silence of relays says nothing about the leader.
                return self.ensure_link(context, ALTERNATE, fallback, false);
            }
            self.ensure_link(
                context,
                ALTERNATE,
                sources[(preferred_index + offset) % sources.len()],
                are_all_silent,
            );
        }
    }

    fn ensure_link(&mut self, context: &mut Context, link_index: usize, source: LogSource, is_silent: bool) {
        let is_to_relay = source.as_relay().is_some();
        let source = match source {
            LogSource::Relay(relay) => relay,
            LogSource::Leader | LogSource::Follower(_) => {
                if is_silent || self.leader.leader().is_none() {
                    self.leader.search_leader(context);
                }
                let Some(leader) = self.leader.leader() else { return };
                match source {
                    LogSource::Follower(rank) => context.map().select_follower(rank, leader),
                    _ => leader,
                }
            }
        };
        if self.links[link_index].as_ref().is_some_and(|link| link.source == source) {
            return;
        }
        // A publisher has one subscription per node, so a second link to it would restart the first.
        if link_index == ALTERNATE && self.links[PREFERRED].as_ref().is_some_and(|link| link.source == source)
        {
            self.alternate_index += 1;
            return;
        }
        if link_index == ALTERNATE {
            context.count_event("stream_alternate_subscriptions");
        }
        let subscription_id = match self.silent_links.iter().position(|link| link.source == source) {
            Some(index) => self.silent_links.swap_remove(index).subscription_id,
            None => self.allocate_id(),
        };
        let after_index = self.position.map(|position| position.index);
        let message =
            SubscriberMessage::Subscribe { subscription_id, after_index, slots: self.slots.clone() };
        context.send_message(source, Message::FromSubscriber(message));
        context
            .request_poll(context.now + context.get_silence_timeout().min(context.settings.stream_timeout()));
        let link = Link {
            source,
            is_to_relay,
            subscription_id,
            subscribed_at: context.now,
            last_heard: None,
            own_index: self.get_index(),
            is_caught_up: false,
        };
        self.links[link_index] = Some(link);
    }

    /// Whether a source holds more of each entry than it sends.
    fn has_wider_source(&self, context: &Context) -> bool {
        let get_role = |node_id| Some(context.map().nodes.get(&node_id)?.role);
        let projection = get_role(context.node_id).filter(|role| role.receives_projection());
        let projection = projection.map_or(Projection::Whole, Projection::from_role);
        let is_wider = |link: &Link| get_role(link.source).map(Projection::from_role) > Some(projection);
        self.slots.is_some() || self.links.iter().flatten().any(is_wider)
    }

    fn send_acknowledgements(&mut self, context: &mut Context) {
        let is_periodic = self.acknowledge_pacer.poll_periodic(context, context.settings.stream_timeout());
        let index = match self.events.front() {
            Some(StreamEvent::Batch(batch)) => batch.previous.index,
            _ => self.get_index(),
        };
        // A source's window counts its own batches, of which a slice or a projection shows only the transaction count.
        let omitted_bytes = MAX_USUAL_TRANSACTION_BYTES * self.consumed_transaction_count;
        let threshold = context.settings.stream_window_bytes / 4;
        if is_periodic
            || self.consumed_bytes >= threshold
            || self.consumed_bytes + omitted_bytes >= threshold && self.has_wider_source(context)
        {
            (self.consumed_bytes, self.consumed_transaction_count) = (0, 0);
            for link in self.links.iter().flatten() {
                let message = SubscriberMessage::Acknowledge { subscription_id: link.subscription_id, index };
                context.send_message(link.source, Message::FromSubscriber(message));
            }
        }
    }
}

/// Compares two positions with the same index, and stops the node if they differ.
fn check_same_log(context: &mut Context, own: Position, source: Position) -> bool {
    if own != source {
        context.stop_node(format!("the log has forked: this node is at {own:?}, its source at {source:?}"));
    }
    own == source
}
