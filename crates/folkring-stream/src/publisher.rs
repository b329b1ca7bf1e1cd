//! The sending side of the log stream: a bounded buffer and flow-controlled subscriptions.
//!
//! Every subscriber may receive the log at the rate at which it grows. Subscribers that are behind share one
//! further budget, so a whole zone that returns from a partition cannot saturate the relays of the others.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use folkring_book::Revision;
use folkring_flow::catch_up::{CatchUpBudget, Credit, compute_budget_bytes};
use folkring_role::Context;
use folkring_wire::batch::{CommittedBatch, Control, LogGeneration, Position, Projection, SliceIndex};
use folkring_wire::map::SlotSet;
use folkring_wire::order::Order;
use folkring_wire::stream::{PublisherMessage, SubscriberMessage};
use folkring_wire::{Instant, Message, NodeId, Role};

use crate::Tail;

/// Log bytes per subscriber and poll, which bounds the delay that one catching-up subscriber causes.
const MAX_MESSAGE_BYTES: u64 = 256 << 10;
/// A subscription ends after this many `stream_timeout`s without an acknowledgement.
const EXPIRY_TIMEOUT_COUNT: u32 = 8;
const MAX_DEPTH: u8 = 8;
/// A new subscription starts with the catch-up budget of this time, to bridge a failover at once. One that
/// lags by more than `stream_window_bytes` does not: it gains nothing, and a whole zone of them subscribes together.
const INITIAL_CREDIT_DURATION: Duration = Duration::from_millis(80);

struct BufferedBatch {
    batch: CommittedBatch,
    /// The slots of which `batch` is a slice, or `None` if it is whole.
    slots: Option<Arc<SlotSet>>,
    /// Total bytes appended before this batch.
    byte_offset: u64,
}

/// `None` stands for a whole batch.
fn contains_slots(available: Option<&SlotSet>, required: Option<&SlotSet>) -> bool {
    available.is_none_or(|available| required.is_some_and(|required| required.is_subset(available)))
}

/// Lets the subscriptions of one poll share the scan of a batch. Both maps are by log index.
#[derive(Default)]
struct DerivationCache {
    slice_indexes: BTreeMap<u64, SliceIndex>,
    projections: BTreeMap<(u64, Projection), CommittedBatch>,
}

impl DerivationCache {
    fn build_slice(&mut self, batch: &CommittedBatch, slots: &SlotSet) -> CommittedBatch {
        if *slots == SlotSet::default() {
            return CommittedBatch {
                transactions: Default::default(),
                control: batch.control.clone(),
                ..*batch
            };
        }
        self.slice_indexes
            .entry(batch.position.index)
            .or_insert_with(|| SliceIndex::new(batch))
            .build_slice(batch, slots)
    }

    fn get_projection(&mut self, batch: &CommittedBatch, projection: Projection) -> CommittedBatch {
        let entry = self.projections.entry((batch.position.index, projection));
        entry.or_insert_with(|| projection.project_batch(batch)).clone()
    }
}

struct Subscription {
    subscription_id: u64,
    slots: Option<SlotSet>,
    /// For a relay or a cache that needs less than the publisher has.
    projection: Option<Projection>,
    /// Only a log server can use an entry that holds an [`Order`].
    is_log_server: bool,
    /// `None` until a subscription to the end of an empty publisher can start.
    sent_index: Option<u64>,
    /// For a machine log or storage relay: the term and the last index of the uncommitted entries that it was sent.
    sent_tail: Option<(u64, u64)>,
    sent_stable_revision: Revision,
    acknowledged_index: u64,
    last_heard: Instant,
    needs_heartbeat: bool,
    last_batch_at: Option<Instant>,
    credit: Credit,
}

#[derive(Default)]
pub struct Publisher {
    /// Only a sequencer or a storage relay has one.
    pub tail: Tail,
    /// While this is set, a subscriber learns of a commit or of `stable_revision` only together with a new entry.
    pub defers_confirmations: bool,
    pub stable_revision: Revision,
    /// While this is set, subscribers to slices receive nothing.
    pub holds_slices: bool,
    buffer: LogBuffer,
    slots: Option<Arc<SlotSet>>,
    subscriptions: BTreeMap<NodeId, Subscription>,
    depth: u8,
    catch_up_budget: CatchUpBudget,
}

#[derive(Default)]
struct LogBuffer {
    batches: VecDeque<BufferedBatch>,
    end: Option<Position>,
    end_byte_offset: u64,
}

impl LogBuffer {
    fn get_batch_after(&self, index: u64) -> Option<&BufferedBatch> {
        let offset = index.checked_sub(self.batches.front()?.batch.previous.index)?;
        self.batches.get(offset as usize)
    }

    /// The byte offset after `index`, clamped to the buffer.
    fn get_byte_offset(&self, index: u64) -> u64 {
        let index = index.max(self.batches.front().map_or(0, |first| first.batch.previous.index));
        self.get_batch_after(index).map_or(self.end_byte_offset, |next| next.byte_offset)
    }
}

impl Publisher {
    /// Discards the buffer and continues after `position`.
    pub fn reset_position(&mut self, position: Position) {
        self.buffer.batches.clear();
        self.buffer.end = Some(position);
    }

    pub fn end(&self) -> Option<Position> {
        self.buffer.end
    }

    pub fn slots(&self) -> Option<&SlotSet> {
        self.slots.as_deref()
    }

    /// Declares later batches to be slices of `slots`. A subscriber that needs other slots of one gets `TooOld`.
    pub fn set_slots(&mut self, slots: Option<SlotSet>) {
        self.slots = slots.map(Arc::new);
    }

    /// Appends the next log entry. One that does not follow the last batch resets the buffer.
    pub fn append_batch(&mut self, context: &Context, batch: CommittedBatch) {
        assert_eq!(batch.position.index, batch.previous.index + 1, "a published batch is one log entry");
        if self.buffer.end != Some(batch.previous) {
            self.reset_position(batch.previous);
        }
        self.tail.remove_committed(batch.position);
        for subscription in self.subscriptions.values_mut() {
            subscription.credit.add_bytes(batch.count_bytes());
        }
        let buffer = &mut self.buffer;
        let min_byte_offset =
            buffer.end_byte_offset.saturating_sub(context.settings.stream_buffer_bytes as u64);
        // An unsent batch stays for up to `stream_window_bytes` more. Otherwise one commit larger than
        // `stream_buffer_bytes` would make every current subscriber fetch from the sequencers' disks.
        let is_evictable = |first: &BufferedBatch| {
            let is_next = |entry: &Subscription| entry.sent_index == Some(first.batch.previous.index);
            first.byte_offset < min_byte_offset
                && (min_byte_offset - first.byte_offset > context.settings.stream_window_bytes as u64
                    || !self.subscriptions.values().any(is_next))
        };
        while buffer.batches.front().is_some_and(is_evictable) {
            buffer.batches.pop_front();
        }
        let byte_offset = buffer.end_byte_offset;
        buffer.end_byte_offset += batch.count_bytes() as u64;
        buffer.end = Some(batch.position);
        buffer.batches.push_back(BufferedBatch { batch, slots: self.slots.clone(), byte_offset });
    }

    /// Makes the next poll send every subscriber a message, with or without batches.
    pub fn request_heartbeat(&mut self) {
        self.subscriptions.values_mut().for_each(|subscription| subscription.needs_heartbeat = true);
    }

    /// Repeats a heartbeat from a source at `source_depth`. Relays without a leader can follow each other in
    /// a cycle, which the depth limit ends.
    pub fn forward_heartbeat(&mut self, source_depth: u8) {
        self.depth = source_depth.saturating_add(1);
        if self.depth <= MAX_DEPTH {
            self.request_heartbeat();
        }
    }

    pub fn has_subscriptions(&self) -> bool {
        !self.subscriptions.is_empty()
    }

    /// The log servers whose periodic acknowledgement is not overdue.
    pub fn list_log_servers(&self, context: &Context) -> impl Iterator<Item = NodeId> {
        let is_live =
            |entry: &Subscription| context.now < entry.last_heard + context.settings.stream_timeout();
        self.subscriptions
            .iter()
            .filter(move |(_, entry)| entry.is_log_server && is_live(entry))
            .map(|(&node_id, _)| node_id)
    }

    pub fn has_machine_logs(&self) -> bool {
        self.subscriptions.values().any(|subscription| subscription.sent_tail.is_some())
    }

    pub fn clear_subscriptions(&mut self) {
        self.subscriptions.clear();
    }

    pub fn handle_message(&mut self, context: &Context, from: NodeId, message: SubscriberMessage) {
        match message {
            SubscriberMessage::Subscribe { subscription_id, after_index, slots } => {
                // The messages of a repeated subscription may still be queued, so they are not sent again.
                if let Some(subscription) = self.get_subscription(from, subscription_id) {
                    subscription.sent_index = subscription.sent_index.max(after_index);
                    let index = after_index.unwrap_or(0);
                    let message = SubscriberMessage::Acknowledge { subscription_id, index };
                    return self.handle_message(context, from, message);
                }
                let [role, own_role] = [from, context.node_id]
                    .map(|node_id| context.map().nodes.get(&node_id).map(|spec| spec.role));
                let own_projection = own_role.map_or(Projection::Whole, Projection::from_role);
                let projection = role.filter(|role| role.receives_projection()).map(Projection::from_role);
                let lag_bytes = self.buffer.end_byte_offset
                    - self.buffer.get_byte_offset(after_index.unwrap_or(u64::MAX));
                let is_recent = lag_bytes <= context.settings.stream_window_bytes as u64;
                let subscription = Subscription {
                    subscription_id,
                    slots,
                    projection: projection.filter(|&projection| projection < own_projection),
                    is_log_server: matches!(role, Some(Role::LogServer(_))),
                    sent_index: after_index,
                    sent_tail: matches!(
                        role,
                        Some(Role::MachineLog | Role::STORAGE_RELAY | Role::LogServer(_))
                    )
                    .then_some((0, 0)),
                    sent_stable_revision: self.stable_revision,
                    acknowledged_index: after_index.unwrap_or(0),
                    last_heard: context.now,
                    needs_heartbeat: false,
                    last_batch_at: None,
                    credit: Credit::new(if is_recent {
                        compute_budget_bytes(context, INITIAL_CREDIT_DURATION)
                    } else {
                        0
                    }),
                };
                self.subscriptions.insert(from, subscription);
            }
            SubscriberMessage::Acknowledge { subscription_id, index } => {
                if let Some(subscription) = self.get_subscription(from, subscription_id) {
                    subscription.acknowledged_index = subscription.acknowledged_index.max(index);
                    subscription.last_heard = context.now;
                }
            }
            SubscriberMessage::Unsubscribe { subscription_id } => {
                if self.get_subscription(from, subscription_id).is_some() {
                    self.subscriptions.remove(&from);
                }
            }
        }
    }

    fn get_subscription(&mut self, subscriber: NodeId, subscription_id: u64) -> Option<&mut Subscription> {
        self.subscriptions.get_mut(&subscriber).filter(|entry| entry.subscription_id == subscription_id)
    }

    pub fn poll(&mut self, context: &mut Context) {
        let Some(end) = self.buffer.end else { return };
        let expiry = context.settings.stream_timeout() * EXPIRY_TIMEOUT_COUNT;
        let mut cache = DerivationCache::default();
        self.subscriptions.retain(|&subscriber, subscription| {
            if self.holds_slices && subscription.slots.is_some()
                || self.defers_confirmations && subscription.has_all_entries(&self.tail, end)
            {
                return true;
            }
            subscription.send_confirmation(context, subscriber, &self.buffer, &self.tail);
            // A gateway or a replica holds back each batch until it is stable.
            if subscription.sent_stable_revision < self.stable_revision && !self.defers_confirmations {
                (subscription.needs_heartbeat, subscription.last_batch_at) = (true, None);
            }
            let message = subscription.build_message(
                context,
                &self.buffer,
                end,
                self.depth,
                self.stable_revision,
                &mut cache,
            );
            let is_too_old = matches!(message, Some(PublisherMessage::TooOld { .. }));
            if let Some(message) = message {
                context.send_message(subscriber, Message::FromPublisher(message));
            }
            if contains_slots(self.slots.as_deref(), subscription.slots.as_ref()) {
                subscription.send_tail(context, subscriber, &self.buffer, &self.tail, &mut cache);
            }
            !is_too_old && context.now < subscription.last_heard + expiry
        });
        let waiting = self.subscriptions.values_mut().filter(|entry| entry.sent_index < Some(end.index));
        self.catch_up_budget.refill_credits(context, waiting.map(|entry| &mut entry.credit));
    }
}

impl Subscription {
    /// The last index that was sent as a part of the current term's tail, or 0.
    fn get_sent_tail_index(&self, tail: &Tail) -> u64 {
        self.sent_tail.filter(|&(term, _)| term == tail.terms().get_last_term()).map_or(0, |(_, index)| index)
    }

    fn has_all_entries(&self, tail: &Tail, end: Position) -> bool {
        self.get_sent_tail_index(tail) >= tail.batches().back().map_or(end, |last| last.position).index
    }

    /// Skips the committed batches that the subscriber has received as a part of the tail.
    fn send_confirmation(
        &mut self,
        context: &mut Context,
        subscriber: NodeId,
        buffer: &LogBuffer,
        tail: &Tail,
    ) {
        let index = self.get_sent_tail_index(tail).min(buffer.end.map_or(0, |end| end.index));
        if self.sent_index.is_some_and(|sent_index| sent_index < index)
            && let Some(last) = buffer.get_batch_after(index - 1)
        {
            (self.sent_index, self.needs_heartbeat, self.last_batch_at) = (Some(index), true, None);
            let (subscription_id, position) = (self.subscription_id, last.batch.position);
            let message = PublisherMessage::Confirmed { subscription_id, position };
            context.send_message(subscriber, Message::FromPublisher(message));
        }
    }

    fn send_tail(
        &mut self,
        context: &mut Context,
        subscriber: NodeId,
        buffer: &LogBuffer,
        tail: &Tail,
        cache: &mut DerivationCache,
    ) {
        let (Some((sent_term, _)), Some(end)) = (self.sent_tail, buffer.end) else { return };
        let unacknowledged_bytes = buffer.end_byte_offset - buffer.get_byte_offset(self.acknowledged_index);
        if self.sent_index != Some(end.index)
            || unacknowledged_bytes >= context.settings.stream_window_bytes as u64
        {
            return;
        }
        let (term, sent_index) = (tail.terms().get_last_term(), self.get_sent_tail_index(tail));
        // A map can change the subscriber's slots, which it learns only from the committed stream.
        let sendable = tail.batches().iter().take_while(|batch| {
            !matches!(batch.control, Some(Control::Map(_)))
                && (self.is_log_server || !Order::is_order(&batch.transactions))
        });
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        for batch in sendable.filter(|batch| batch.position.index > sent_index) {
            if byte_count >= MAX_MESSAGE_BYTES {
                context.request_poll(context.now);
                break;
            }
            byte_count += batch.count_bytes() as u64;
            batches.push(
                self.slots.as_ref().map_or_else(|| batch.clone(), |slots| cache.build_slice(batch, slots)),
            );
        }
        if !batches.is_empty() || term != sent_term {
            self.sent_tail = Some((term, batches.last().map_or(sent_index, |last| last.position.index)));
            let (subscription_id, terms) = (self.subscription_id, tail.terms().clone());
            let message = PublisherMessage::Tail { subscription_id, terms, batches };
            context.send_message(subscriber, Message::FromPublisher(message));
        }
    }

    fn build_message(
        &mut self,
        context: &mut Context,
        buffer: &LogBuffer,
        end: Position,
        depth: u8,
        stable_revision: Revision,
        cache: &mut DerivationCache,
    ) -> Option<PublisherMessage> {
        let subscription_id = self.subscription_id;
        if self.sent_index.is_none() {
            self.acknowledged_index = end.index;
        }
        let sent_index = self.sent_index.get_or_insert(end.index);
        let get_batch_after = |index| {
            buffer
                .get_batch_after(index)
                .filter(|next| contains_slots(next.slots.as_deref(), self.slots.as_ref()))
                .filter(|next| self.is_log_server || !Order::is_order(&next.batch.transactions))
        };
        if *sent_index < end.index && get_batch_after(*sent_index).is_none() {
            let generation = LogGeneration::from_index(end.index);
            return Some(PublisherMessage::TooOld { subscription_id, generation, stable_revision });
        }
        let window_end =
            buffer.get_byte_offset(self.acknowledged_index) + context.settings.stream_window_bytes as u64;
        let message_end = buffer.get_byte_offset(*sent_index) + MAX_MESSAGE_BYTES;
        let mut batches = Vec::new();
        while let Some(next) = get_batch_after(*sent_index).filter(|next| next.byte_offset < window_end) {
            if self.credit.is_exhausted() {
                break;
            }
            if next.byte_offset >= message_end {
                context.request_poll(context.now);
                break;
            }
            *sent_index += 1;
            // A part can be a small share of a large entry.
            let is_large = next.batch.transactions.len() >= context.settings.min_projected_bytes
                || matches!(next.batch.control, Some(Control::Part(_)));
            let batch = match (&self.slots, self.projection.filter(|_| is_large)) {
                (Some(slots), Some(projection)) => {
                    projection.project_batch(&cache.build_slice(&next.batch, slots))
                }
                (Some(slots), None) => cache.build_slice(&next.batch, slots),
                (None, Some(projection)) => cache.get_projection(&next.batch, projection),
                (None, None) => next.batch.clone(),
            };
            // Even a small slice costs the decoding of its whole batch.
            let decoded_bytes =
                if self.slots == Some(SlotSet::default()) { 0 } else { next.batch.count_bytes() };
            self.credit.spend_bytes(batch.count_bytes().max(decoded_bytes / 4));
            batches.push(batch);
        }
        self.credit.limit_bytes(context.settings.stream_window_bytes);
        // Under load the batches serve as heartbeats.
        let is_quiet = self
            .last_batch_at
            .is_none_or(|time| context.now >= time + context.settings.stream_heartbeat() / 2);
        let is_needed = (std::mem::take(&mut self.needs_heartbeat) && is_quiet) || !batches.is_empty();
        if !batches.is_empty() {
            self.last_batch_at = Some(context.now);
        }
        if is_needed {
            self.sent_stable_revision = stable_revision;
        }
        is_needed.then_some(PublisherMessage::Batches {
            subscription_id,
            batches,
            sent_index: *sent_index,
            depth,
            clock: context.tick_clock.create_sample(context.now),
            end,
            map_version: context.map().version,
            stable_revision,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use folkring_test_support::build_context;
    use folkring_wire::{Role, Settings};

    /// Appends a batch of 10,000 bytes.
    fn append_batch(publisher: &mut Publisher, context: &Context, index: u64) {
        let [previous, position] = [index - 1, index].map(|index| Position { index, ..Position::default() });
        let transactions = vec![1; 10_000 - size_of::<CommittedBatch>()].into();
        let batch = CommittedBatch { previous, position, log_time: 0, control: None, transactions };
        publisher.append_batch(context, batch);
    }

    #[test]
    fn unsent_batches_exceed_the_buffer_limit_by_at_most_one_window() {
        let settings =
            Settings { stream_buffer_bytes: 10_000, stream_window_bytes: 50_000, ..Settings::default() };
        let context = &mut build_context(Role::Gateway, settings);
        let mut publisher = Publisher::default();
        let message = SubscriberMessage::Subscribe { subscription_id: 1, after_index: Some(0), slots: None };
        publisher.handle_message(context, NodeId(1), message);
        (1..=5).for_each(|index| append_batch(&mut publisher, context, index));
        publisher.poll(context);
        assert_eq!(publisher.subscriptions[&NodeId(1)].sent_index, Some(5));

        append_batch(&mut publisher, context, 6);
        assert_eq!(publisher.buffer.batches.len(), 2);
        (7..=100).for_each(|index| append_batch(&mut publisher, context, index));
        assert_eq!(publisher.buffer.batches.len(), 2);
        publisher.poll(context);
        assert!(publisher.subscriptions.is_empty());
    }

    #[test]
    fn slice_is_sent_only_to_subscribers_whose_slots_it_contains() {
        let context = &mut build_context(Role::Gateway, Settings::default());
        let build_slots = |count| Some((0..count).map(folkring_book::Slot).collect());
        let mut publisher = Publisher::default();
        append_batch(&mut publisher, context, 1);
        publisher.set_slots(build_slots(2));
        append_batch(&mut publisher, context, 2);
        publisher.buffer.batches.iter_mut().for_each(|entry| entry.batch.transactions.clear());
        for (node_id, slots) in [(1, build_slots(2)), (2, build_slots(3)), (3, None)] {
            let message = SubscriberMessage::Subscribe { subscription_id: 1, after_index: Some(0), slots };
            publisher.handle_message(context, NodeId(node_id), message);
        }
        publisher.poll(context);
        let sent_indexes: Vec<_> = publisher.subscriptions.values().map(|entry| entry.sent_index).collect();
        assert_eq!(sent_indexes, [Some(2), Some(1), Some(1)]);
        publisher.poll(context);
        assert!(publisher.subscriptions.keys().eq([&NodeId(1)]));
    }

    #[test]
    fn sliced_tail_is_sent_only_to_subscribers_whose_slots_it_contains() {
        let context = &mut build_context(Role::Gateway, Settings::default());
        let machine_log = context.map().list_nodes(Role::MachineLog).next().unwrap();
        let build_slots = |count| Some((0..count).map(folkring_book::Slot).collect());
        for (slot_count, expected_tail) in [(2, (0, 1)), (3, (0, 0))] {
            let mut publisher = Publisher::default();
            let (previous, position) = (Position::default(), Position { index: 1, ..Position::default() });
            let batch = CommittedBatch {
                previous,
                position,
                log_time: 0,
                control: None,
                transactions: Default::default(),
            };
            publisher.reset_position(previous);
            publisher.set_slots(build_slots(2));
            publisher.tail.append_batch(previous, batch);
            let slots = build_slots(slot_count);
            let message = SubscriberMessage::Subscribe { subscription_id: 1, after_index: Some(0), slots };
            publisher.handle_message(context, machine_log, message);
            publisher.poll(context);
            assert_eq!(publisher.subscriptions[&machine_log].sent_tail, Some(expected_tail));
        }
    }

    #[test]
    fn subscribers_that_return_from_a_long_outage_get_no_initial_burst() {
        let context = &mut build_context(Role::Gateway, Settings::for_network());
        let mut publisher = Publisher::default();
        (1..=2_000).for_each(|index| append_batch(&mut publisher, context, index));
        for node_id in 1..=25 {
            let message =
                SubscriberMessage::Subscribe { subscription_id: 1, after_index: Some(0), slots: None };
            publisher.handle_message(context, NodeId(node_id), message);
        }
        (0..5).for_each(|_| publisher.poll(context));
        assert_eq!(publisher.subscriptions.values().filter_map(|entry| entry.sent_index).max(), Some(1));
    }

    #[test]
    fn lagging_subscribers_share_a_budget_and_do_not_delay_a_current_one() {
        let context = &mut build_context(
            Role::Gateway,
            Settings { catch_up_bytes_per_s: 1_000_000, ..Settings::default() },
        );
        let mut publisher = Publisher::default();
        (1..=500).for_each(|index| append_batch(&mut publisher, context, index));
        for (node_id, after_index) in [(1, 0), (2, 0), (3, 500)] {
            let message = SubscriberMessage::Subscribe {
                subscription_id: 1,
                after_index: Some(after_index),
                slots: None,
            };
            publisher.handle_message(context, NodeId(node_id), message);
        }
        for step in 1..=100 {
            context.now = Instant(step * 10_000);
            append_batch(&mut publisher, context, 500 + step);
            publisher.poll(context);
            assert_eq!(publisher.subscriptions[&NodeId(3)].sent_index, Some(500 + step));
        }
        // 100 batches at the log's rate, 8 of initial credit, and half of the budget's 100.
        for node_id in [1, 2] {
            assert!((157..=160).contains(&publisher.subscriptions[&NodeId(node_id)].sent_index.unwrap()));
        }
    }
}
