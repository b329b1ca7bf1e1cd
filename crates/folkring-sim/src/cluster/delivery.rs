//! Carries each message through the [`super::Network`] to its recipient, and lets the checks observe it.

use folkring_wire::codec::{decode_value, encode_value};
use folkring_wire::{MachineId, Message, NodeId, Role};
use rand::RngExt;

use super::{Cluster, Envelope, Event, Input, PROBE_NODE_ID, generate_long_delay};
use crate::{MILLISECOND, Microseconds, SECOND};

/// Longer than the delay of a reordered message, and than the backlog of a connection.
const MAX_DELAY_AFTER_FAULTS: Microseconds = 5 * SECOND;

impl Cluster {
    /// Removes the filter and delivers the messages that it held.
    pub fn release_held_messages(&mut self) {
        self.network.take_held_messages().into_iter().for_each(|envelope| self.deliver_message(envelope));
    }

    /// An arrival time is fixed when the message is sent, so a bandwidth limit would otherwise outlast its own end.
    pub(super) fn finish_transmissions(&mut self) {
        let deadline = self.now + MAX_DELAY_AFTER_FAULTS;
        self.queue.advance_events(deadline, |event| matches!(event.event, Event::Input(Input::Message(..))));
        self.network.limit_arrival_times(deadline);
    }

    /// Delivers a message at once, regardless of network faults.
    pub fn deliver_message(&mut self, Envelope { from, to, message }: Envelope) {
        self.schedule_input(0, to, Input::Message(from, message));
    }

    /// The machine's running nodes learn the loss at once, as they would from the kernel's counters.
    pub fn set_packet_loss(&mut self, machine_id: MachineId, probability: f64) {
        self.network.packet_loss_probabilities.insert(machine_id, probability);
        let hosts = self.hosts.values_mut().filter(|host| host.machine_id == machine_id);
        for process in hosts.filter_map(|host| host.process.as_mut()) {
            process.node.context.packet_loss_percent = 100.0 * probability;
        }
    }

    pub(super) fn send_message(&mut self, mut envelope: Envelope) {
        // A projection lacks the slots and receipts that the checks need.
        let relays_projection =
            |node_id| self.hosts.get(&node_id).is_some_and(|host| host.role.receives_projection());
        if relays_projection(envelope.from) || relays_projection(envelope.to) {
            self.log.observe_projection(&envelope.message);
        } else {
            self.log.observe_message(self.now, &envelope.message);
        }
        let expander = self.network.report_expanders.entry(envelope.to).or_default();
        for report in expander.list_reports(&self.map, envelope.from, &envelope.message) {
            self.observe_report(envelope.from, &report);
        }
        if let Message::Recover { request, .. } = &envelope.message
            && let Some(Role::Shard(shard_id)) = self.hosts.get(&envelope.to).map(|host| host.role)
        {
            self.log.observe_recovery_request(shard_id, request);
        }
        if envelope.to == PROBE_NODE_ID {
            return self.probe_replies.push(envelope.message);
        }
        let Some(recipient) = self.hosts.get(&envelope.to).map(|host| host.machine_id) else { return };
        let sender = self.hosts[&envelope.from].machine_id;
        if self.config.encodes_messages {
            envelope.message = decode_value(&encode_value(&envelope.message));
        }
        if self.config.counts_traffic && sender != recipient {
            self.network.record_traffic(self.now, sender, recipient, &envelope);
        }
        if self.have_version_conflict(envelope.from, envelope.to) {
            return;
        }
        let (network, random) = (&mut self.network, &mut self.random);
        let is_lost = network.blocked_links.contains(&(sender, recipient))
            || network.blocked_connections.contains(&(envelope.from, envelope.to))
            || random.random_bool(network.loss_probability);
        if is_lost || !network.apply_filter(&envelope) {
            return;
        }
        let Some(sent_at) = network.transmit_message(self.now, sender, recipient, &envelope.message) else {
            return;
        };
        let maximum_latency = self.config.maximum_network_latency / if sender == recipient { 8 } else { 1 };
        let added_delay = network.select_added_delay(random, sender, recipient);
        let earliest_time =
            sent_at + added_delay + random.random_range(maximum_latency / 4..=maximum_latency);
        let delay = network.select_arrival_time(random, &envelope, earliest_time) - self.now;
        let Envelope { from, to, message } = envelope;
        if random.random_bool(network.duplication_probability) {
            let duplicate_delay = delay + generate_long_delay(random);
            self.schedule_input(duplicate_delay, to, Input::Message(from, message.clone()));
        }
        self.schedule_input(delay, to, Input::Message(from, message));
    }

    /// A closed or refused connection is reported only sometimes, because a dead machine sends nothing.
    pub(super) fn report_link_down(&mut self, node_id: NodeId, peer: NodeId) {
        if self.random.random_bool(self.config.link_down_probability) {
            self.schedule_input(MILLISECOND, node_id, Input::LinkDown(peer));
        }
    }
}
