//! What a cluster is sized for, and the jobs that a node can take or give up without a restart.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::RelayTier;
use crate::{ClusterMap, MachineId, NodeId, Role};

/// A sustained load, without its bursts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// Trader writes and proposals together.
    pub requests_per_s: u64,
    pub open_offer_count: u64,
    /// Clients that follow the whole book.
    pub feed_count: u64,
}

impl Load {
    /// The load of `benchmarks/workloads/folkring.toml`.
    pub const SCALE_ONE: Self = Self { requests_per_s: 85_000, open_offer_count: 6_000_000, feed_count: 300 };

    /// Like the `--scale` of a benchmark, this does not change the number of feeds.
    pub fn from_scale(scale: u64) -> Self {
        let Self { requests_per_s, open_offer_count, feed_count } = Self::SCALE_ONE;
        Self {
            requests_per_s: requests_per_s * scale,
            open_offer_count: open_offer_count * scale,
            feed_count,
        }
    }

    pub fn combine_with(self, other: Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            requests_per_s: combine(self.requests_per_s, other.requests_per_s),
            open_offer_count: combine(self.open_offer_count, other.open_offer_count),
            feed_count: combine(self.feed_count, other.feed_count),
        }
    }

    pub fn get_request_scale(&self) -> f64 {
        self.requests_per_s as f64 / Self::SCALE_ONE.requests_per_s as f64
    }
}

impl Default for Load {
    fn default() -> Self {
        Self::SCALE_ONE
    }
}

/// The inputs of the capacity model, other than the machines. A count overrides the derived one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    pub load: Load,
    pub storage_group_count: Option<usize>,
    /// Does not include standby proxies.
    pub proxy_count: Option<usize>,
    pub write_gateway_count: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub plan: Plan,
    /// The storage groups that have been created. It is 0 in a map of storage format 2, until its migration.
    pub storage_group_count: usize,
    /// A machine without an entry has one core.
    pub core_counts: BTreeMap<MachineId, u16>,
    /// The gateways to which clients should write. A client selects one by its index in this list. If the list is
    /// empty, every gateway takes writes.
    pub write_gateways: Vec<NodeId>,
    /// These proxies serve write gateways only while their own proxy fails.
    pub standby_proxies: BTreeSet<NodeId>,
}

impl ClusterMap {
    pub fn layout(&self) -> &Layout {
        &self.extension.layout
    }

    /// The planned load, or that of a surge above it.
    pub fn get_expected_load(&self) -> Load {
        let planned = self.layout().plan.load;
        self.extension.surge_load.map_or(planned, |surge| surge.combine_with(planned, u64::max))
    }

    pub fn get_core_count(&self, machine_id: MachineId) -> usize {
        self.layout().core_counts.get(&machine_id).map_or(1, |&count| count.into())
    }

    pub fn set_core_count(&mut self, machine_id: MachineId, core_count: u16) {
        if core_count > 1 {
            self.extension.layout.core_counts.insert(machine_id, core_count);
        }
    }

    fn list_gateways_in_service(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.list_nodes(Role::Gateway)
            .filter(|gateway| !self.retired_machines.contains_key(&self.nodes[gateway].machine_id))
    }

    /// The gateways to which clients should send writes, in the order in which clients select them.
    pub fn list_write_gateways(&self) -> Vec<NodeId> {
        match &self.layout().write_gateways[..] {
            [] => self.list_gateways_in_service().collect(),
            gateways => gateways.to_vec(),
        }
    }

    /// The gateways from which clients should read feeds, snapshots and listings.
    pub fn list_feed_gateways(&self) -> Vec<NodeId> {
        let (write_gateways, others): (Vec<_>, Vec<_>) = self
            .list_gateways_in_service()
            .partition(|gateway| self.layout().write_gateways.contains(gateway));
        if others.is_empty() { write_gateways } else { others }
    }

    /// Names what the node does, more precisely than its role.
    pub fn describe_job(&self, node_id: NodeId) -> &'static str {
        let Layout { write_gateways, standby_proxies, .. } = self.layout();
        match self.nodes[&node_id].role {
            Role::Gateway if write_gateways.contains(&node_id) => "write gateway",
            Role::Gateway if !write_gateways.is_empty() => "feed gateway",
            Role::Proxy if standby_proxies.contains(&node_id) => "standby proxy",
            Role::Relay(RelayTier::Zone) => "zone relay",
            Role::Relay(RelayTier::Feed) => "feed relay",
            Role::FRAME_RELAY => "frame relay",
            Role::STORAGE_RELAY => "storage relay",
            Role::MachineLog => "machine log",
            Role::LogServer(_) => "log server",
            role => role.as_str(),
        }
    }
}
