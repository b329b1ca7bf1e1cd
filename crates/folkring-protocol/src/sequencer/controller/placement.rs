//! Chooses the machine for each new node.

use std::collections::BTreeMap;

use super::Assessment;
use crate::map::{REPLICA_COUNT, RelayTier};
use crate::topology::add_node;
use crate::{ClusterMap, MachineId, NodeId, Role};

pub(super) const STORAGE_RELAY: Role = Role::Relay(RelayTier::Machine);

pub(super) fn group_nodes_by_machine(map: &ClusterMap) -> BTreeMap<MachineId, Vec<NodeId>> {
    let mut groups: BTreeMap<_, _> =
        map.machines.keys().map(|&machine_id| (machine_id, Vec::new())).collect();
    for (&node_id, spec) in &map.nodes {
        groups.entry(spec.machine_id).or_default().push(node_id);
    }
    groups
}

pub(super) struct Placement<'a> {
    pub map: &'a mut ClusterMap,
    /// The machines in service whose nodes are all healthy, each with its roles other than gateway.
    pub hosts: BTreeMap<MachineId, Vec<Role>>,
    contention_percents: &'a BTreeMap<MachineId, u8>,
}

impl<'a> Placement<'a> {
    pub fn new(map: &'a mut ClusterMap, assessment: &'a Assessment) -> Self {
        let is_usable = |node_id| {
            assessment.healthy_nodes.contains(node_id) && !assessment.full_replicas.contains(node_id)
        };
        let mut hosts = BTreeMap::new();
        for (&machine_id, node_ids) in &group_nodes_by_machine(map) {
            if !map.retired_machines.contains_key(&machine_id)
                && !node_ids.is_empty()
                && node_ids.iter().all(is_usable)
            {
                let roles = node_ids.iter().map(|node_id| map.nodes[node_id].role);
                hosts.insert(machine_id, roles.filter(|&role| role != Role::Gateway).collect());
            }
        }
        Self { map, hosts, contention_percents: &assessment.contention_percents }
    }

    pub fn get_contention(&self, machine_id: MachineId) -> u8 {
        self.contention_percents.get(&machine_id).copied().unwrap_or(0)
    }

    pub fn get_zone_index(&self, machine_id: MachineId) -> usize {
        usize::from(self.map.machines[&machine_id].zone)
    }

    /// Counts the nodes of `role` in each zone, without `excluded` and without those that are being replaced.
    pub fn count_peers(&self, role: Role, excluded: Option<NodeId>) -> [usize; REPLICA_COUNT] {
        let mut counts = [0; REPLICA_COUNT];
        for node_id in self.map.list_nodes(role) {
            if Some(node_id) != excluded && self.map.is_node_in_service(node_id) {
                counts[self.get_zone_index(self.map.nodes[&node_id].machine_id)] += 1;
            }
        }
        counts
    }

    /// Prefers the zone with the fewest nodes of `role`; then a machine that is receiving other shards from the
    /// predecessor's machine, so that a storage machine moves whole; then the least occupied and contended one.
    pub fn select_host(&self, role: Role, predecessor: Option<NodeId>) -> Option<MachineId> {
        let peer_counts = self.count_peers(role, predecessor);
        let get_machine = |node_id: NodeId| self.map.nodes[&node_id].machine_id;
        let source = predecessor.map(get_machine);
        let sibling = self.map.joining_nodes.iter().find(|(node_id, other)| {
            matches!((role, self.map.nodes[node_id].role), (Role::Shard(_), Role::Shard(_)))
                && other.map(get_machine) == source
        });
        let sibling_host = sibling.map(|(&node_id, _)| get_machine(node_id));
        // A retired machine must become empty even if every other one already runs its stateless role.
        let may_repeat_role = !matches!(role, Role::Shard(_) | Role::Sequencer)
            && source.is_some_and(|source| self.map.retired_machines.contains_key(&source));
        let candidates = self.hosts.iter().filter(|(_, roles)| may_repeat_role || !roles.contains(&role));
        // A machine can lose its gateway to the new role. Clients are least likely to use the newest machine.
        let host = candidates.rev().min_by_key(|&(&host, roles)| {
            let zone_index = self.get_zone_index(host);
            let changes_zone = source.is_some_and(|source| self.get_zone_index(source) != zone_index);
            (
                roles.contains(&role),
                peer_counts[zone_index],
                changes_zone,
                Some(host) != sibling_host,
                roles.len(),
                self.get_contention(host),
            )
        });
        host.map(|(&host, _)| host)
    }

    pub fn add_joining_node(&mut self, host: MachineId, role: Role, predecessor: Option<NodeId>) {
        let node_id = add_node(self.map, host, role);
        self.map.joining_nodes.insert(node_id, predecessor);
        self.hosts.entry(host).or_default().push(role);
    }
}
