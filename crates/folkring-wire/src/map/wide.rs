//! The parts of the map that describe the wide path: stripes of log servers, and cache partitions.
//!
//! A map without either is *inline*: the sequencers' log holds the transactions, and each proxy caches the whole book. The
//! two are independent, and the controller changes each on a running cluster. See `journal/wide-layouts.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use folkring_book::{Slot, define_id};
use serde::{Deserialize, Serialize};

use super::{REPLICA_COUNT, SlotSet};
use crate::{ClusterMap, NodeId, Role};

define_id! {
    /// Below [`MAX_STRIPE_COUNT`], so a set of stripes fits a `u64`. The id of a removed stripe can be used again.
    StripeId(u8)
}
define_id! {
    /// Never reused within a cluster, so an id always means the same slots.
    PartitionId(u32)
}

pub const MAX_STRIPE_COUNT: usize = 64;
pub const MAX_PARTITION_COUNT: usize = 256;

/// The state of a stripe or of a cache partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServiceState {
    /// Its nodes follow the log, and proxies do not use it yet.
    Joining,
    Open,
    /// It still serves, but proxies leave it, and the controller will remove it.
    Draining,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeSpec {
    pub state: ServiceState,
    /// In different zones, except during the outage of one. A successor enters this array when it has caught up.
    pub servers: [NodeId; REPLICA_COUNT],
}

/// Its copies are the nodes with [`Role::Cache`]; see [`ClusterMap::list_caches`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionSpec {
    pub state: ServiceState,
    /// Never changes. For other ranges, the controller starts a second set of partitions and switches to it in one map.
    pub slots: Range<Slot>,
}

/// The inputs of the capacity model for the wide path. A count overrides the derived one, and 0 means inline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WidePlan {
    pub stripe_count: Option<usize>,
    pub cache_partition_count: Option<usize>,
    pub write_gateways_follow_log: Option<bool>,
    /// The mean number of wants of an open offer. The default is 1.
    pub want_count: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WideLayout {
    pub plan: WidePlan,
    pub stripes: BTreeMap<StripeId, StripeSpec>,
    /// The consumers in this many zones, from zone 0, follow the stripes. A stripe is open only while those of all zones do.
    pub striped_zone_count: usize,
    /// The partitions of each state cover every slot once, or there are none of that state.
    pub partitions: BTreeMap<PartitionId, PartitionSpec>,
    pub next_partition_id: PartitionId,
    /// It is false only while partitions are open, which then reject the stale proposals.
    pub write_gateways_follow_log: bool,
}

impl Default for WideLayout {
    fn default() -> Self {
        Self {
            plan: WidePlan::default(),
            stripes: BTreeMap::new(),
            striped_zone_count: 0,
            partitions: BTreeMap::new(),
            next_partition_id: PartitionId(0),
            write_gateways_follow_log: true,
        }
    }
}

impl ClusterMap {
    pub fn wide(&self) -> &WideLayout {
        &self.extension.wide
    }

    pub fn list_stripes(&self, state: ServiceState) -> impl Iterator<Item = StripeId> + '_ {
        self.wide().stripes.iter().filter(move |(_, spec)| spec.state == state).map(|(&id, _)| id)
    }

    pub fn list_partitions(&self, state: ServiceState) -> impl Iterator<Item = PartitionId> + '_ {
        self.wide().partitions.iter().filter(move |(_, spec)| spec.state == state).map(|(&id, _)| id)
    }

    pub fn get_stripe_of(&self, node_id: NodeId) -> Option<StripeId> {
        if let Role::LogServer(stripe_id) = self.nodes.get(&node_id)?.role { Some(stripe_id) } else { None }
    }

    /// Whether `node_id` is a *consumer*, which merges the parts of all stripes. Its `log_sources` are then the servers of
    /// one stripe, and [`Self::list_stripe_sources`] gives those of any other.
    pub fn is_stripe_consumer(&self, node_id: NodeId) -> bool {
        let Some(spec) = self.nodes.get(&node_id) else { return false };
        let preferred = spec.log_sources.first().and_then(|source| source.as_relay());
        preferred.is_some_and(|source| self.get_stripe_of(source).is_some())
    }

    /// The servers of a stripe, in the order in which `node_id` prefers them. It is empty for an unknown stripe.
    pub fn list_stripe_sources(&self, node_id: NodeId, stripe_id: StripeId) -> Vec<NodeId> {
        let servers = self.wide().stripes.get(&stripe_id).map_or(&[][..], |spec| &spec.servers);
        self.sort_by_zone_distance(node_id, servers.to_vec())
    }

    /// The servers of a stripe in the map, in the order in which proxies prefer them as carriers.
    pub fn list_carriers(&self, stripe_id: StripeId) -> [NodeId; REPLICA_COUNT] {
        let mut servers = self.wide().stripes[&stripe_id].servers;
        servers.rotate_left(usize::from(stripe_id.0) % REPLICA_COUNT);
        servers
    }

    /// The partition that answers lookups of `slot`: an open one, or without those a draining one.
    pub fn find_partition(&self, slot: Slot) -> Option<PartitionId> {
        [ServiceState::Open, ServiceState::Draining].into_iter().find_map(|state| {
            self.list_partitions(state).find(|id| self.wide().partitions[id].slots.contains(&slot))
        })
    }

    pub fn collect_partition_slots(&self, partition_id: PartitionId) -> SlotSet {
        let slots =
            self.wide().partitions.get(&partition_id).map(|spec| spec.slots.start.0..spec.slots.end.0);
        slots.into_iter().flatten().map(Slot).collect()
    }

    /// The two or three copies of a partition that serve, in the order in which `node_id` prefers them.
    pub fn list_caches(&self, node_id: NodeId, partition_id: PartitionId) -> Vec<NodeId> {
        let caches = self.list_nodes(Role::Cache(partition_id));
        self.sort_by_zone_distance(
            node_id,
            caches.filter(|id| !self.joining_nodes.contains_key(id)).collect(),
        )
    }

    /// A proxy or write gateway that does not follow the log keeps its `log_sources`, as a route for health reports and
    /// maps. While the last partitions drain, the proxies follow it again to fill their own caches.
    pub fn does_follow_log(&self, node_id: NodeId) -> bool {
        match self.nodes.get(&node_id).map(|spec| spec.role) {
            Some(Role::Proxy) => self.list_partitions(ServiceState::Open).next().is_none(),
            Some(Role::Gateway) => {
                let write_gateways = &self.layout().write_gateways;
                self.wide().write_gateways_follow_log
                    || !(write_gateways.is_empty() || write_gateways.contains(&node_id))
            }
            _ => true,
        }
    }

    /// Whether `node_id` receives the feed's frames in place of the log, and so can keep no stale filter.
    pub fn is_below_frame_relay(&self, node_id: NodeId) -> bool {
        let find_source_role =
            || Some(self.nodes.get(&self.nodes.get(&node_id)?.log_sources.first()?.as_relay()?)?.role);
        find_source_role() == Some(Role::FRAME_RELAY)
    }

    /// The zone of `node_id` comes first. Half of a zone's nodes prefer each other zone, which divides the load of a
    /// node that fails.
    fn sort_by_zone_distance(&self, node_id: NodeId, mut others: Vec<NodeId>) -> Vec<NodeId> {
        let zone = usize::from(self.get_zone(node_id).unwrap_or(0));
        let direction = 1 + node_id.0 as usize % 2;
        others.sort_by_key(|&other| {
            let other_zone = usize::from(self.get_zone(other).unwrap_or(0));
            (other_zone + REPLICA_COUNT - zone) * direction % REPLICA_COUNT
        });
        others
    }
}
