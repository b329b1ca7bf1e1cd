//! The relay bounds fan-out: it passes the log down the tree, and merges what travels up.

mod scatter;

use std::collections::BTreeMap;

use folkring_book::Revision;
use folkring_role::{Context, Pacer, RoleMachine};
use folkring_topology::collect_relayed_slots;
use folkring_wire::batch::{CommittedBatch, Control, Projection};
use folkring_wire::status::{NodeHealth, RoleStatus};
use folkring_wire::stream::{PublisherMessage, SubscriberMessage};
use folkring_wire::{Message, NodeId, Role};

use self::scatter::ValidationScatter;
pub use self::scatter::{group_parts, send_parts};
use crate::{GapPolicy, Publisher, ReportAggregator, ReportRoute, StreamEvent, Subscriber};

pub struct Relay {
    pub subscriber: Subscriber,
    pub publisher: Publisher,
    revision: Revision,
    /// The map version from which the subscribed slots were derived.
    pub slots_map_version: u64,
    reports: ReportAggregator,
    pub report_route: ReportRoute,
    scatter: ValidationScatter,
    health: BTreeMap<NodeId, NodeHealth>,
    health_pacer: Pacer,
}

impl Relay {
    pub fn new(context: &Context) -> Self {
        Self {
            subscriber: Subscriber::new(context, None, None, GapPolicy::Skip),
            publisher: Publisher::default(),
            revision: Revision::default(),
            slots_map_version: 0,
            reports: ReportAggregator::default(),
            report_route: ReportRoute::default(),
            scatter: ValidationScatter::default(),
            health: BTreeMap::new(),
            health_pacer: Pacer::default(),
        }
    }

    /// Passes new batches to the publisher. `visit_batch` sees each with the map version by which it was cut.
    pub fn receive_log(
        &mut self,
        context: &mut Context,
        mut visit_batch: impl FnMut(&mut Context, &CommittedBatch, u64),
    ) {
        while let Some(event) = self.subscriber.take_event() {
            match event {
                StreamEvent::Batch(batch) => {
                    self.revision = batch.position.revision;
                    visit_batch(context, &batch, self.slots_map_version);
                    let is_map = matches!(batch.control, Some(Control::Map(_)));
                    self.publisher.append_batch(context, batch);
                    if is_map {
                        self.update_slots(context);
                    }
                }
                StreamEvent::Started(position) => {
                    self.revision = position.revision;
                    self.publisher.reset_position(position);
                }
                StreamEvent::Truncated => unreachable!("GapPolicy::Skip never fetches"),
            }
        }
        self.update_slots(context);
    }

    /// All of a poll except for filling the publisher.
    pub fn poll_links(&mut self, context: &mut Context) {
        self.publisher.stable_revision = self.subscriber.stable_revision();
        self.publisher.poll(context);
        self.subscriber.poll(context);
        self.scatter.poll(context);
        let Some(upstream) = self.subscriber.get_upstream(context) else { return };
        let recipient = if is_storage_relay(context, context.node_id) {
            self.report_route.select_recipient(context, Some(upstream))
        } else {
            None
        };
        if let Some(reports) = self.reports.take_due_reports(context) {
            context.send_message(recipient.unwrap_or(upstream), Message::Durable(reports));
        }
        if !self.health.is_empty()
            && self.health_pacer.try_acquire(context, context.settings.health_interval() / 4)
        {
            let nodes = std::mem::take(&mut self.health).into_values().collect();
            context.send_message(upstream, Message::Health { map_version: context.map().version, nodes });
        }
    }

    /// Subscribes again, directly after the last published batch, if the map has changed the children's slots.
    fn update_slots(&mut self, context: &Context) {
        let map = context.map();
        if std::mem::replace(&mut self.slots_map_version, map.version) == map.version {
            return;
        }
        let slots = collect_relayed_slots(map, context.node_id);
        if slots.as_ref() != self.publisher.slots() {
            self.subscriber.restart_with_slots(self.publisher.end(), slots.clone());
            self.publisher.set_slots(slots);
        }
    }
}

fn is_storage_relay(context: &Context, node_id: NodeId) -> bool {
    context
        .map()
        .nodes
        .get(&node_id)
        .is_some_and(|spec| matches!(spec.role, Role::STORAGE_RELAY | Role::LogServer(_)))
}

/// Nothing in a batch shows that it is a projection, and a map of storage format 2 has machine logs below zone relays.
/// A node that the map lacks may be such a subscriber.
fn can_serve_subscriber(context: &Context, subscriber: NodeId) -> bool {
    let get_projection = |node_id| Some(Projection::from_role(context.map().nodes.get(&node_id)?.role));
    get_projection(context.node_id) >= get_projection(subscriber).or(Some(Projection::Whole))
}

impl RoleMachine for Relay {
    fn handle_message(&mut self, context: &mut Context, from: NodeId, message: Message) {
        match message {
            Message::FromSubscriber(SubscriberMessage::Subscribe { .. })
                if !can_serve_subscriber(context, from) =>
            {
                context.send_message(from, Message::Map(context.map().clone()))
            }
            Message::FromSubscriber(message) => {
                if matches!(message, SubscriberMessage::Subscribe { .. })
                    && is_storage_relay(context, from)
                    && let Some(announcement) = self.report_route.build_announcement()
                {
                    context.send_message(from, announcement);
                }
                self.publisher.handle_message(context, from, message)
            }
            Message::FromPublisher(PublisherMessage::Batches { depth, end, .. }) => {
                // A heartbeat would make the children current at a position that the source does not have.
                if end.index >= self.subscriber.get_index() {
                    self.publisher.forward_heartbeat(depth);
                }
                self.subscriber.handle_message(context, from, message);
            }
            Message::Leader { term, leader } => {
                self.report_route.observe_leader(context, from, term, leader);
                self.subscriber.handle_message(context, from, message);
            }
            Message::Durable(reports) => self.reports.add_reports(context, from, reports),
            Message::Validate { round, parts } => self.scatter.forward_parts(context, from, round, parts),
            Message::Validated { round, replies } => self.scatter.add_replies(context, round, replies),
            Message::Health { nodes, .. } => {
                self.health.extend(nodes.into_iter().map(|node| (node.node_id, node)))
            }
            message => self.subscriber.handle_message(context, from, message),
        }
    }

    fn handle_link_down(&mut self, _: &mut Context, peer: NodeId) {
        self.subscriber.handle_link_down(peer);
        self.report_route.handle_link_down(peer);
    }

    fn poll(&mut self, context: &mut Context) {
        self.receive_log(context, |_, _, _| {});
        if is_storage_relay(context, context.node_id) {
            self.publisher.tail.clone_from(self.subscriber.tail());
        }
        self.poll_links(context);
    }

    fn get_status(&self, context: &Context) -> RoleStatus {
        let is_current = self.subscriber.is_current(context);
        RoleStatus::from_problem(self.revision, (!is_current).then_some("waiting for the log"))
    }

    fn get_health_recipient(&self, context: &Context) -> Option<NodeId> {
        self.subscriber.get_upstream(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use folkring_test_support::build_context;
    use folkring_wire::map::RelayTier;
    use folkring_wire::{ClusterMap, Settings};

    #[test]
    fn relay_refuses_a_subscriber_that_needs_more_than_its_projection() {
        for (tier, expected) in [
            (RelayTier::Frame, [true, false, false, false]),
            (RelayTier::Feed, [true, false, false, false]),
            (RelayTier::Zone, [true, true, false, false]),
            (RelayTier::StorageGroup, [true; 4]),
        ] {
            let context = &mut build_context(Role::Sequencer, Settings::default());
            let mut map = ClusterMap { version: 2, ..ClusterMap::clone(context.map()) };
            map.nodes.get_mut(&context.node_id).unwrap().role = Role::Relay(tier);
            let subscribers = [Role::Gateway, Role::Proxy, Role::MachineLog, Role::Relay(RelayTier::Trunk)]
                .map(|role| map.list_nodes(role).next().unwrap_or(map.next_node_id));
            context.update_map(&map.into());
            let is_served = subscribers.map(|subscriber| {
                let mut relay = Relay::new(context);
                let message =
                    SubscriberMessage::Subscribe { subscription_id: 1, after_index: None, slots: None };
                relay.handle_message(context, subscriber, Message::FromSubscriber(message));
                relay.publisher.has_subscriptions()
            });
            assert_eq!(is_served, expected, "{tier:?}");
        }
    }
}
