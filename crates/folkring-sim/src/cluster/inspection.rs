//! The statuses and counters of the simulated nodes.

use std::collections::BTreeMap;
use std::sync::Arc;

use folkring_wire::status::RoleStatus;
use folkring_wire::{ClusterMap, NodeId, Role};

use super::Cluster;

impl Cluster {
    /// Returns `None` if the node is not running.
    pub fn get_status(&self, node_id: NodeId) -> Option<RoleStatus> {
        Some(self.hosts.get(&node_id)?.process.as_ref()?.node.get_status().role)
    }

    /// Returns `None` unless the node is running with that role.
    pub fn get_role<T: folkring_role::RoleMachine>(&mut self, node_id: NodeId) -> Option<&mut T> {
        Some(self.get_node(node_id)?.as_role()?.0)
    }

    pub fn get_node(&mut self, node_id: NodeId) -> Option<&mut folkring_protocol::Node> {
        Some(&mut self.hosts.get_mut(&node_id)?.process.as_mut()?.node)
    }

    pub fn get_first_map(&self) -> Arc<ClusterMap> {
        self.map_history[0].clone()
    }

    pub fn is_running(&self, node_id: NodeId) -> bool {
        self.hosts.get(&node_id).is_some_and(|host| host.process.is_some())
    }

    pub fn find_leader(&self) -> Option<NodeId> {
        let is_leader = |node_id: &NodeId| self.get_status(*node_id).is_some_and(|status| status.is_leader);
        self.map.list_nodes(Role::Sequencer).find(is_leader)
    }

    /// The proxy whose running process has validated the most requests.
    pub fn find_busiest_proxy(&self) -> Option<NodeId> {
        self.map
            .list_nodes(Role::Proxy)
            .max_by_key(|&proxy| self.get_process_counter(proxy, "proxy_validated_requests"))
    }

    pub fn is_healthy(&self) -> bool {
        self.map.nodes.keys().all(|&node_id| self.get_status(node_id).is_some_and(|status| status.is_healthy))
    }

    /// Returns one line for each node of the map, the unhealthy ones first.
    pub fn describe_nodes(&self) -> String {
        let mut nodes: Vec<_> =
            self.map.nodes.iter().map(|(id, spec)| (id, spec, self.get_status(*id))).collect();
        nodes.sort_by_key(|(.., status)| status.as_ref().is_some_and(|status| status.is_healthy));
        let lines = nodes.iter().take(60).map(|(node_id, spec, status)| {
            format!("node {node_id} ({:?}, machine {}): {status:?}\n", spec.role, spec.machine_id)
        });
        lines.collect()
    }

    /// Sums each counter over all processes, ended ones included.
    pub fn collect_counters(&self) -> BTreeMap<&'static str, u64> {
        let mut totals = self.ended_counters.clone();
        for process in self.hosts.values().filter_map(|host| host.process.as_ref()) {
            add_counters(&mut totals, process.node.context.counters());
        }
        totals
    }

    /// A counter of the node's running process, or 0 without one.
    pub fn get_process_counter(&self, node_id: NodeId, name: &str) -> u64 {
        let process = self.hosts.get(&node_id).and_then(|host| host.process.as_ref());
        process.and_then(|process| process.node.context.counters().get(name).copied()).unwrap_or(0)
    }

    pub(crate) fn count_event(&mut self, name: &'static str) {
        *self.ended_counters.entry(name).or_default() += 1;
    }
}

pub fn add_counters(totals: &mut BTreeMap<&'static str, u64>, counters: &BTreeMap<&'static str, u64>) {
    for (name, value) in counters {
        let total = totals.entry(name).or_default();
        *total = total.saturating_add(*value);
    }
}
