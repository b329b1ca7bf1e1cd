//! The relay bounds fan-out: it passes the log down the tree, and merges what travels up.

mod reports;
mod scatter;

use std::collections::BTreeMap;

use folkring_book::Revision;

use self::reports::ReportAggregator;
use self::scatter::ValidationScatter;
pub(crate) use self::scatter::send_parts;
use crate::pacing::TickBarrier;
use crate::status::{NodeHealth, RoleStatus};
use crate::stream::{GapPolicy, Publisher, PublisherMessage, StreamEvent, Subscriber};
use crate::{Context, Message, NodeId, Pacer, RoleMachine};

pub struct Relay {
    subscriber: Subscriber,
    publisher: Publisher,
    revision: Revision,
    reports: ReportAggregator,
    scatter: ValidationScatter,
    submits: Vec<Message>,
    submit_barrier: TickBarrier,
    health: BTreeMap<NodeId, NodeHealth>,
    health_pacer: Pacer,
}

impl Relay {
    pub fn new(context: &Context) -> Self {
        Self {
            subscriber: Subscriber::new(context, None, None, GapPolicy::Skip),
            publisher: Publisher::default(),
            revision: Revision::default(),
            reports: ReportAggregator::default(),
            scatter: ValidationScatter::default(),
            submits: Vec::new(),
            submit_barrier: TickBarrier::default(),
            health: BTreeMap::new(),
            health_pacer: Pacer::default(),
        }
    }

    fn forward_log(&mut self, context: &mut Context) {
        while let Some(event) = self.subscriber.take_event() {
            match event {
                StreamEvent::Batch(batch) => {
                    self.revision = batch.position.revision;
                    self.publisher.append_batch(context, batch);
                }
                StreamEvent::Started(position) => {
                    self.revision = position.revision;
                    self.publisher.reset_position(position);
                }
                StreamEvent::Truncated => unreachable!("GapPolicy::Skip never fetches"),
            }
        }
        self.publisher.poll(context);
        self.subscriber.poll(context);
    }

    /// A relay uses only its preferred proxy. If that fails, its gateways switch to other relays.
    fn forward_submits(&mut self, context: &mut Context) {
        if !self.submit_barrier.try_release(context, !self.submits.is_empty()) {
            return;
        }
        let submits = std::mem::take(&mut self.submits);
        if let Some(&proxy) = context.get_own_spec().and_then(|spec| spec.request_targets.first()) {
            submits.into_iter().for_each(|message| context.send_message(proxy, message));
        }
    }
}

impl RoleMachine for Relay {
    fn handle_message(&mut self, context: &mut Context, from: NodeId, message: Message) {
        match message {
            Message::FromSubscriber(message) => self.publisher.handle_message(context, from, message),
            Message::FromPublisher(PublisherMessage::Batches { depth, .. }) => {
                self.publisher.forward_heartbeat(depth);
                self.subscriber.handle_message(context, from, message);
            }
            Message::Durable(reports) => self.reports.add_reports(context, from, reports),
            Message::Validate { round, parts } => self.scatter.forward_parts(context, from, round, parts),
            Message::Validated { round, replies } => self.scatter.add_replies(context, round, replies),
            Message::Submit { tick, .. } => {
                self.submit_barrier.record_arrival(context, from, tick);
                self.submits.push(message);
            }
            Message::Responses { origin, .. } | Message::ProxyIncarnation { origin, .. } => {
                context.send_message(origin.gateway, message)
            }
            Message::Health { nodes, .. } => {
                self.health.extend(nodes.into_iter().map(|node| (node.node_id, node)))
            }
            message => self.subscriber.handle_message(context, from, message),
        }
    }

    fn handle_link_down(&mut self, _context: &mut Context, peer: NodeId) {
        self.subscriber.handle_link_down(peer);
    }

    fn poll(&mut self, context: &mut Context) {
        self.forward_log(context);
        self.forward_submits(context);
        self.scatter.poll(context);
        let Some(upstream) = self.subscriber.get_upstream(context) else { return };
        if let Some(reports) = self.reports.take_due_reports(context) {
            context.send_message(upstream, Message::Durable(reports));
        }
        if !self.health.is_empty()
            && self.health_pacer.try_acquire(context, context.settings.health_interval() / 4)
        {
            let nodes = std::mem::take(&mut self.health).into_values().collect();
            context.send_message(upstream, Message::Health { map_version: context.map().version, nodes });
        }
    }

    fn get_status(&self, context: &Context) -> RoleStatus {
        let is_current = self.subscriber.is_current(context);
        RoleStatus::from_problem(self.revision, (!is_current).then_some("waiting for the log"))
    }

    fn get_health_recipient(&self, context: &Context) -> Option<NodeId> {
        self.subscriber.get_upstream(context)
    }
}
