//! The cluster map: machines, nodes, their links, and the owner of each slot. The log replicates it.

mod controls;
mod extension;
mod layout;
mod layout_change;
mod revocation;
mod role;
mod time_floors;
mod time_jump;
mod time_rewinds;
mod wide;

use std::collections::BTreeMap;

use folkring_book::{SLOT_COUNT, Slot, define_id};
use serde::{Deserialize, Serialize};

pub use self::controls::{ControlChange, ControlCommand, Controls};
pub use self::extension::MapExtension;
pub use self::layout::{Layout, Load, Plan};
pub use self::layout_change::{LayoutChange, Override};
pub use self::revocation::{
    Authorization, RevocationRecord, Revocations, TokenIdentity, compute_fingerprint,
};
pub use self::role::{RelayTier, Role};
pub use self::time_floors::TimeFloors;
pub use self::time_jump::{Expiry, ExpiryTimes, JumpKind, TimeJump};
pub use self::time_rewinds::{TimeRewind, TimeRewinds};
pub use self::wide::{
    MAX_PARTITION_COUNT, MAX_STRIPE_COUNT, PartitionId, PartitionSpec, ServiceState, StripeId, StripeSpec,
    WideLayout, WidePlan,
};

define_id! { MachineId(u32) }
define_id! {
    /// Never reused within a cluster.
    NodeId(u32)
}
define_id! {
    /// An index into [`ClusterMap::shards`].
    ShardId(u16)
}

impl ShardId {
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

pub const REPLICA_COUNT: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineAddress {
    pub host: String,
    /// A node listens on `base_port + port_index`.
    pub base_port: u16,
    /// The gateway's port for gRPC and HTTP.
    pub client_port: u16,
    /// Empty if the machine shares a failure domain with no other.
    pub failure_domain: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineSpec {
    pub address: MachineAddress,
    /// Machines form three zones of whole failure domains. A shard has one replica in each zone, and a
    /// node prefers relays of its own zone.
    pub zone: u8,
}

/// What the operator has asked of a machine that must give up its nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Retirement {
    /// It keeps only a gateway.
    Drain,
    Remove,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogSource {
    Leader,
    /// The sequencer with this rank among those that do not lead; see [`ClusterMap::select_follower`].
    Follower(usize),
    Relay(NodeId),
}

impl LogSource {
    pub fn as_relay(self) -> Option<NodeId> {
        if let Self::Relay(relay) = self { Some(relay) } else { None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSpec {
    pub machine_id: MachineId,
    pub role: Role,
    pub port_index: u16,
    /// Where the node subscribes to the log: the preferred source, then alternates.
    pub log_sources: Vec<LogSource>,
    /// Where the node sends client requests or expiries: the preferred proxy, then alternates.
    pub request_targets: Vec<NodeId>,
    /// The relay through which validation reaches this node.
    pub validation_relay: Option<NodeId>,
}

impl NodeSpec {
    /// Whether the node subscribes to a follower when all of its `log_sources` are silent. A replica does not, because its
    /// sources are the machine logs of its shard.
    pub fn has_fallback_source(&self) -> bool {
        !matches!(self.role, Role::Shard(_) | Role::Sequencer)
            && self.log_sources.iter().all(|source| source.as_relay().is_some())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSpec {
    pub replicas: [NodeId; REPLICA_COUNT],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// 1 for a new cluster.
    pub version: u64,
    /// Incremented by each restore.
    pub epoch: u32,
    /// All machines are directories on one host.
    pub is_local: bool,
    pub machines: BTreeMap<MachineId, MachineSpec>,
    pub nodes: BTreeMap<NodeId, NodeSpec>,
    pub next_node_id: NodeId,
    pub shards: Vec<ShardSpec>,
    /// Indexed by slot.
    pub slot_owners: Vec<ShardId>,
    /// Slots that are being copied, with their destination. The owner serves them until the move ends.
    pub slot_moves: BTreeMap<Slot, ShardId>,
    pub revocations: Revocations,
    /// Nodes that are catching up, each with the node that it will replace. No link leads to a joining node,
    /// and a joining replica is not yet in its [`ShardSpec`].
    pub joining_nodes: BTreeMap<NodeId, Option<NodeId>>,
    /// A removed machine stays here, so that its id is not reused.
    pub retired_machines: BTreeMap<MachineId, Retirement>,
    /// Holds every field that is newer than storage format 2. It must stay last.
    #[serde(with = "extension")]
    pub extension: MapExtension,
}

impl ClusterMap {
    pub fn is_machine_removed(&self, machine_id: MachineId) -> bool {
        machine_id < self.get_first_machine_id()
            || (self.retired_machines.contains_key(&machine_id) && !self.machines.contains_key(&machine_id))
    }

    /// Above 0 only after a restore that kept the certificate authority. Lower ids belong to the earlier clusters.
    pub fn get_first_machine_id(&self) -> MachineId {
        let first_ids = [self.machines.keys().next(), self.retired_machines.keys().next()];
        first_ids.into_iter().flatten().min().copied().unwrap_or_default()
    }

    pub fn get_slot_owner(&self, slot: Slot) -> ShardId {
        self.slot_owners[slot.index()]
    }

    /// One slot of each shard that owns any.
    pub fn list_representative_slots(&self) -> Vec<Slot> {
        let slots_by_shard: BTreeMap<_, _> = self.slot_owners.iter().zip((0..).map(Slot)).collect();
        slots_by_shard.into_values().collect()
    }

    pub fn get_replicas(&self, shard_id: ShardId) -> &[NodeId; REPLICA_COUNT] {
        &self.shards[shard_id.index()].replicas
    }

    pub fn list_nodes(&self, role: Role) -> impl Iterator<Item = NodeId> + '_ {
        self.nodes.iter().filter(move |(_, spec)| spec.role == role).map(|(&node_id, _)| node_id)
    }

    /// Resolves [`LogSource::Follower`]. Ranks 0 to 2 are different followers, each in that zone where possible, and
    /// the others follow. With too few followers, the result is `leader`.
    pub fn select_follower(&self, rank: usize, leader: NodeId) -> NodeId {
        let is_follower = |node_id: &NodeId| *node_id != leader && !self.joining_nodes.contains_key(node_id);
        let mut others: Vec<_> = self.list_nodes(Role::Sequencer).filter(is_follower).collect();
        let by_zone: [_; REPLICA_COUNT] = std::array::from_fn(|zone| {
            let index = others.iter().position(|&follower| self.get_zone(follower) == Some(zone as u8))?;
            Some(others.remove(index))
        });
        let mut others = others.into_iter();
        let by_zone = by_zone.map(|follower| follower.or_else(|| others.next()).unwrap_or(leader));
        by_zone.into_iter().chain(others).nth(rank).unwrap_or(leader)
    }

    /// The slots that `shard_id` owns or is receiving.
    pub fn collect_stored_slots(&self, shard_id: ShardId) -> SlotSet {
        let owners = (0..).map(Slot).zip(&self.slot_owners);
        let destinations = self.slot_moves.iter().map(|(&slot, destination)| (slot, destination));
        owners.chain(destinations).filter(|&(_, &other)| other == shard_id).map(|(slot, _)| slot).collect()
    }

    pub fn list_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards.len() as u16).map(ShardId)
    }

    pub fn list_machines_in_service(&self) -> impl Iterator<Item = MachineId> + '_ {
        self.machines.keys().copied().filter(|machine_id| !self.retired_machines.contains_key(machine_id))
    }

    /// Whether the node is in the map and is not being replaced.
    pub fn is_node_in_service(&self, node_id: NodeId) -> bool {
        self.nodes.contains_key(&node_id)
            && !self.joining_nodes.values().any(|&replaced| replaced == Some(node_id))
    }

    pub fn get_zone(&self, node_id: NodeId) -> Option<u8> {
        Some(self.machines.get(&self.nodes.get(&node_id)?.machine_id)?.zone)
    }

    /// Whether `node_id` is the machine log on the machine of `replica`.
    pub fn is_machine_log_of(&self, node_id: NodeId, replica: NodeId) -> bool {
        (self.nodes.get(&node_id).zip(self.nodes.get(&replica))).is_some_and(|(spec, replica)| {
            spec.role == Role::MachineLog && spec.machine_id == replica.machine_id
        })
    }

    pub fn find_machine_log(&self, replica: NodeId) -> Option<NodeId> {
        self.list_nodes(Role::MachineLog).find(|&node_id| self.is_machine_log_of(node_id, replica))
    }

    /// The node to which `sender` passes a validation request for `replica`.
    pub fn get_validation_hop(&self, sender: NodeId, replica: NodeId) -> NodeId {
        let relay = self.nodes.get(&replica).and_then(|spec| spec.validation_relay);
        // A relay never forwards to another, even if its map differs from the proxy's.
        let is_relay = self.nodes.get(&sender).is_none_or(|spec| spec.role.forwards_log());
        relay.filter(|_| !is_relay).unwrap_or(replica)
    }
}

/// A set of slots, as a bitmap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotSet(Vec<u64>);

impl Default for SlotSet {
    fn default() -> Self {
        Self(vec![0; SLOT_COUNT / 64])
    }
}

impl SlotSet {
    pub fn contains(&self, slot: Slot) -> bool {
        self.0[slot.index() / 64] >> (slot.index() % 64) & 1 == 1
    }

    pub fn insert(&mut self, slot: Slot) {
        self.0[slot.index() / 64] |= 1 << (slot.index() % 64);
    }

    pub fn remove(&mut self, slot: Slot) {
        self.0[slot.index() / 64] &= !(1 << (slot.index() % 64));
    }

    pub fn intersects(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).any(|(own_bits, other_bits)| own_bits & other_bits != 0)
    }

    /// Adds the slots that are in both `left` and `right`.
    pub fn insert_common(&mut self, left: &Self, right: &Self) {
        for (bits, (left_bits, right_bits)) in self.0.iter_mut().zip(left.0.iter().zip(&right.0)) {
            *bits |= left_bits & right_bits;
        }
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).all(|(own_bits, other_bits)| own_bits & !other_bits == 0)
    }

    pub fn iter(&self) -> impl Iterator<Item = Slot> + '_ {
        (0..SLOT_COUNT as u16).map(Slot).filter(|&slot| self.contains(slot))
    }
}

impl FromIterator<Slot> for SlotSet {
    fn from_iter<I: IntoIterator<Item = Slot>>(slots: I) -> Self {
        let mut set = Self::default();
        slots.into_iter().for_each(|slot| set.insert(slot));
        set
    }
}
