//! Decides whether and when each message arrives, and counts the traffic between machines.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use folkring_wire::codec::encode_value;
use folkring_wire::{Channel, MachineId, Message, NodeId};
use rand::{RngExt, SeedableRng};

use crate::{MILLISECOND, Microseconds, Random, SECOND};

/// A tunnelled network forgets a path that has carried nothing for this long.
pub const CONNECTION_IDLE_TIMEOUT: Microseconds = 30 * SECOND;

/// A real link fails when its output queue is full.
const MAX_TRANSMISSION_BACKLOG: Microseconds = 4 * SECOND;
/// The queue that all connections of a limited interface share. TCP keeps the rest of a backlog in each connection's socket.
const MAX_INTERFACE_QUEUE: Microseconds = 50 * MILLISECOND;

const RETRANSMISSION_DELAY: Microseconds = 30 * MILLISECOND;

#[derive(Clone, Debug)]
pub struct Envelope {
    pub from: NodeId,
    pub to: NodeId,
    pub message: Message,
}

/// A scenario's decision about one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageFate {
    Deliver,
    Drop,
    /// Keep it until [`super::Cluster::release_held_messages`].
    Hold,
    /// Deliver it now, and again when held messages are released.
    DeliverAndHold,
}

/// What one machine sent to and received from other machines. The messages of one poll to one node count
/// as one, because the transport sends them with one write.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    /// By the variant of the first message.
    pub message_counts: BTreeMap<Arc<str>, u64>,
    pub byte_count: u64,
    /// The messages to and from each peer.
    pub peers: BTreeMap<MachineId, [u64; 2]>,
}

impl Traffic {
    /// TCP acknowledges nearly every message, with a packet of its own unless one travels in the other direction.
    pub fn estimate_packet_count(&self) -> u64 {
        self.peers.values().map(|[sent_count, received_count]| 2 * sent_count.max(received_count)).sum()
    }
}

/// The network interface of a machine with a bandwidth limit.
struct Interface {
    mbit_per_s: f64,
    /// For what it sends, and for what it receives.
    backlogs: [Backlog; 2],
}

/// One direction of an [`Interface`]. The peers that have a backlog share the bandwidth equally.
#[derive(Default)]
struct Backlog {
    /// When all accepted messages are transmitted, and when those of each peer are.
    idle_time: Microseconds,
    peer_idle_times: BTreeMap<MachineId, Microseconds>,
}

impl Backlog {
    /// `duration` is the message's transmission time on an idle interface. Returns when its transmission ends.
    fn add_message(
        &mut self,
        now: Microseconds,
        peer: MachineId,
        duration: Microseconds,
    ) -> Option<Microseconds> {
        self.peer_idle_times.retain(|_, idle_time| *idle_time > now);
        let start = *self.peer_idle_times.entry(peer).or_insert(now);
        if start > now + MAX_TRANSMISSION_BACKLOG {
            return None;
        }
        self.idle_time = now.max(self.idle_time) + duration;
        let end = self.idle_time.min(start + duration * self.peer_idle_times.len() as u64);
        self.peer_idle_times.insert(peer, end);
        Some(end.max(self.idle_time.min(now + MAX_INTERFACE_QUEUE)))
    }
}

type MessageFilter = Box<dyn FnMut(&Envelope) -> MessageFate>;

#[derive(Default)]
pub struct Network {
    pub(crate) time_source: crate::time_source::TimeSource,
    /// By recipient, because a short report refers to the last full one on its own link.
    pub(super) report_expanders: BTreeMap<NodeId, folkring_stream::ReportExpander>,
    pub loss_probability: f64,
    pub duplication_probability: f64,
    /// The probability that a message is delayed by up to 4 s, so that later ones overtake it.
    pub reordering_probability: f64,
    /// Directed `(sender, recipient)` pairs that lose every message.
    pub blocked_links: BTreeSet<(MachineId, MachineId)>,
    /// The same for single connections.
    pub blocked_connections: BTreeSet<(NodeId, NodeId)>,
    /// Added to each message that a machine sends to another, as the backlog of a slow machine is.
    pub machine_delays: BTreeMap<MachineId, Microseconds>,
    /// The same for directed `(sender, recipient)` pairs.
    pub link_delays: BTreeMap<(MachineId, MachineId), Microseconds>,
    /// The share of a machine's packets that are lost. TCP repeats each, which also delays the later messages.
    pub packet_loss_probabilities: BTreeMap<MachineId, f64>,
    /// The time to open a connection, which serves both directions, or to use one that was idle for 30 s.
    pub connection_delay: Microseconds,
    /// Counted only with [`crate::SimulationConfig::counts_traffic`].
    pub traffic: BTreeMap<MachineId, Traffic>,
    interfaces: BTreeMap<MachineId, Interface>,
    /// The start of each stall of a machine, by its end.
    stalls: BTreeMap<(MachineId, Microseconds), Microseconds>,
    filter: Option<MessageFilter>,
    held_messages: Vec<Envelope>,
    last_arrivals: BTreeMap<(NodeId, NodeId, Channel), Microseconds>,
    /// When each connection is open, and when it was last used. The lower node id is first.
    connection_times: BTreeMap<(NodeId, NodeId, Channel), (Microseconds, Microseconds)>,
    last_writes: BTreeMap<(NodeId, NodeId, Channel), Microseconds>,
    /// By the first byte of the encoding.
    variant_names: BTreeMap<u8, Arc<str>>,
}

impl Network {
    pub fn set_filter(&mut self, filter: impl FnMut(&Envelope) -> MessageFate + 'static) {
        self.filter = Some(Box::new(filter));
    }

    /// Gives the messages that satisfy `predicate` the given `fate`, and delivers the others.
    pub fn intercept_messages(&mut self, fate: MessageFate, predicate: impl Fn(&Envelope) -> bool + 'static) {
        self.set_filter(move |envelope| if predicate(envelope) { fate } else { MessageFate::Deliver });
    }

    /// Removes the filter and returns the messages that it held.
    pub fn take_held_messages(&mut self) -> Vec<Envelope> {
        self.filter = None;
        std::mem::take(&mut self.held_messages)
    }

    pub fn clear_faults(&mut self) {
        self.time_source.set_offset(0);
        (self.loss_probability, self.duplication_probability, self.reordering_probability) = (0.0, 0.0, 0.0);
        self.machine_delays.clear();
        self.link_delays.clear();
        self.packet_loss_probabilities.clear();
        self.stalls.clear();
        self.interfaces.clear();
        self.connection_delay = 0;
        self.blocked_links.clear();
        self.blocked_connections.clear();
        self.filter = None;
    }

    /// Limits what the machine sends to all others, and separately what it receives from them.
    pub fn limit_bandwidth(&mut self, machine_id: MachineId, mbit_per_s: f64) {
        self.interfaces.insert(machine_id, Interface { mbit_per_s, backlogs: Default::default() });
    }

    pub fn remove_bandwidth_limit(&mut self, machine_id: MachineId) {
        self.interfaces.remove(&machine_id);
    }

    /// Stops the machine for `stolen_share` of `interval`, in stalls of 3 to 40 ms, as a busy hypervisor does.
    pub fn add_stalls(&mut self, machine_id: MachineId, interval: Range<Microseconds>, stolen_share: f64) {
        let mut random = Random::seed_from_u64(interval.start + u64::from(machine_id.0));
        let mut time = interval.start;
        while time < interval.end {
            let duration = 3e3 * (40.0_f64 / 3.0).powf(random.random());
            let start = time + (duration * (1.0 / stolen_share - 1.0) * random.random_range(0.0..2.0)) as u64;
            time = start + duration as u64;
            self.stalls.insert((machine_id, time), start);
        }
    }

    /// The first time from `time` on at which the machine runs.
    pub(super) fn skip_stall(&self, machine_id: MachineId, time: Microseconds) -> Microseconds {
        let next_stall = self.stalls.range((machine_id, time)..=(machine_id, Microseconds::MAX)).next();
        next_stall.filter(|&(_, &start)| start <= time).map_or(time, |(&(_, end), _)| end)
    }

    /// What the faults add to the latency of one message.
    pub(super) fn select_added_delay(
        &self,
        random: &mut Random,
        sender: MachineId,
        recipient: MachineId,
    ) -> Microseconds {
        if sender == recipient {
            return 0;
        }
        let is_lost =
            self.packet_loss_probabilities.get(&sender).is_some_and(|&loss| random.random_bool(loss));
        self.machine_delays.get(&sender).unwrap_or(&0)
            + self.link_delays.get(&(sender, recipient)).unwrap_or(&0)
            + u64::from(is_lost) * RETRANSMISSION_DELAY
    }

    /// Returns when `message` has passed the interfaces of both machines, or `None` if a backlog loses it.
    pub(super) fn transmit_message(
        &mut self,
        now: Microseconds,
        sender: MachineId,
        recipient: MachineId,
        message: &Message,
    ) -> Option<Microseconds> {
        let mut end_time = now;
        for (direction_index, (machine_id, peer)) in
            [(sender, recipient), (recipient, sender)].iter().enumerate()
        {
            let Some(interface) = self.interfaces.get_mut(machine_id).filter(|_| sender != recipient) else {
                continue;
            };
            let duration = encode_value(message).len() as f64 * 8.0 / interface.mbit_per_s;
            let backlog = &mut interface.backlogs[direction_index];
            end_time = end_time.max(backlog.add_message(now, *peer, duration.ceil() as Microseconds)?);
        }
        Some(end_time)
    }

    /// No connection is busy after `deadline`.
    pub(super) fn limit_arrival_times(&mut self, deadline: Microseconds) {
        let connection_times =
            self.connection_times.values_mut().flat_map(|(open, last_use)| [open, last_use]);
        self.last_arrivals.values_mut().chain(connection_times).for_each(|time| *time = deadline.min(*time));
    }

    /// Returns the directed pairs of nodes that have exchanged a message.
    pub(crate) fn list_connections(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        self.last_arrivals.keys().map(|&(from, to, _)| (from, to))
    }

    /// Returns whether `envelope` continues to its recipient now.
    pub(super) fn apply_filter(&mut self, envelope: &Envelope) -> bool {
        let fate = self.filter.as_mut().map_or(MessageFate::Deliver, |filter| filter(envelope));
        if matches!(fate, MessageFate::Hold | MessageFate::DeliverAndHold) {
            self.held_messages.push(envelope.clone());
        }
        matches!(fate, MessageFate::Deliver | MessageFate::DeliverAndHold)
    }

    /// Each connection is first in, first out, except for the messages selected for reordering.
    pub(super) fn select_arrival_time(
        &mut self,
        random: &mut Random,
        envelope: &Envelope,
        earliest_time: Microseconds,
    ) -> Microseconds {
        if random.random_bool(self.reordering_probability) {
            return earliest_time + generate_long_delay(random);
        }
        let (from, to, channel) = (envelope.from, envelope.to, envelope.message.channel());
        let opened_at = earliest_time + self.connection_delay;
        let times = self.connection_times.entry((from.min(to), from.max(to), channel));
        let (open_time, last_use_time) = times.or_insert((opened_at, earliest_time));
        if earliest_time > std::mem::replace(last_use_time, earliest_time) + CONNECTION_IDLE_TIMEOUT {
            *open_time = opened_at;
        }
        let last_arrival = self.last_arrivals.entry((from, to, channel)).or_default();
        *last_arrival = earliest_time.max(*last_arrival).max(*open_time);
        *last_arrival
    }

    pub(super) fn record_traffic(
        &mut self,
        now: Microseconds,
        sender: MachineId,
        recipient: MachineId,
        Envelope { from, to, message }: &Envelope,
    ) {
        let bytes = encode_value(message);
        let is_new_write = self.last_writes.insert((*from, *to, message.channel()), now) != Some(now);
        let name = self
            .variant_names
            .entry(bytes[0])
            .or_insert_with(|| format!("{message:?}").split([' ', '(']).next().unwrap_or_default().into());
        for (machine_id, peer, direction) in [(sender, recipient, 0), (recipient, sender, 1)] {
            let traffic = self.traffic.entry(machine_id).or_default();
            *traffic.message_counts.entry(name.clone()).or_default() += u64::from(is_new_write);
            traffic.byte_count += bytes.len() as u64;
            traffic.peers.entry(peer).or_default()[direction] += u64::from(is_new_write);
        }
    }
}

/// Returns up to 4 s, with each order of magnitude from a millisecond on equally likely.
pub fn generate_long_delay(random: &mut Random) -> Microseconds {
    let maximum_delay = 1 << random.random_range(10..=22);
    random.random_range(0..maximum_delay)
}
