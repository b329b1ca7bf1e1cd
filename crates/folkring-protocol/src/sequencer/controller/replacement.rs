//! Moves nodes off dead and retired machines: a successor joins, catches up, and only then takes over.

use std::collections::BTreeSet;

use super::Assessment;
use super::placement::{Placement, group_nodes_by_machine};
use crate::map::Retirement;
use crate::topology::{DEDICATED_MACHINE_COUNT, add_node};
use crate::{ClusterMap, NodeId, Role};

/// At most one in this many machines receives nodes at a time, which bounds the copying after a large outage.
const MACHINES_PER_RECEIVER: usize = 8;
const MIN_RECEIVER_COUNT: usize = 3;
/// A machine with another role keeps its gateway unless this many healthy machines run only a gateway.
const MIN_GATEWAY_MACHINE_COUNT: usize = 3;

fn must_leave(map: &ClusterMap, assessment: &Assessment, node_id: NodeId) -> bool {
    assessment.dead_nodes.contains(&node_id)
        || map.retired_machines.contains_key(&map.nodes[&node_id].machine_id)
}

pub(super) fn start_replacements(placement: &mut Placement, assessment: &Assessment) {
    let map = &*placement.map;
    let max_receiver_count = (map.machines.len() / MACHINES_PER_RECEIVER).max(MIN_RECEIVER_COUNT);
    let mut receivers: BTreeSet<_> =
        map.joining_nodes.keys().map(|node_id| map.nodes[node_id].machine_id).collect();
    let is_movable = |&(node_id, role): &(NodeId, Role)| {
        role != Role::Gateway && map.is_node_in_service(node_id) && !map.joining_nodes.contains_key(&node_id)
    };
    let nodes: Vec<_> =
        map.nodes.iter().map(|(&node_id, spec)| (node_id, spec.role)).filter(is_movable).collect();
    for (node_id, role) in nodes {
        let must_leave = must_leave(placement.map, assessment, node_id);
        if !must_leave && !shares_zone(placement.map, node_id, role) {
            continue;
        }
        let Some(host) = placement.select_host(role, Some(node_id)) else { continue };
        // A node that left its zone during an outage returns when the zone has a usable machine again.
        let peer_counts = placement.count_peers(role, Some(node_id));
        let [new_count, old_count] = [host, placement.map.nodes[&node_id].machine_id]
            .map(|machine_id| peer_counts[placement.get_zone_index(machine_id)]);
        if (must_leave || new_count < old_count)
            && (receivers.len() < max_receiver_count || receivers.contains(&host))
        {
            receivers.insert(host);
            placement.add_joining_node(host, role, Some(node_id));
        }
    }
}

/// Whether the node holds data, and another copy of that data is in its zone.
fn shares_zone(map: &ClusterMap, node_id: NodeId, role: Role) -> bool {
    let is_in_same_zone = |peer| peer != node_id && map.get_zone(peer) == map.get_zone(node_id);
    match role {
        Role::Shard(shard_id) => map.get_replicas(shard_id).iter().copied().any(is_in_same_zone),
        Role::Sequencer => map.list_nodes(role).any(is_in_same_zone),
        Role::Gateway | Role::Proxy | Role::Relay(_) => false,
    }
}

/// Completes each join whose node has caught up, and abandons each one whose node has died or must leave.
pub(super) fn finish_joins(map: &mut ClusterMap, assessment: &Assessment) {
    for (node_id, predecessor) in map.joining_nodes.clone() {
        let role = map.nodes[&node_id].role;
        let is_ready = match (role, predecessor) {
            (Role::Sequencer, Some(predecessor)) => !assessment.voters.contains(&predecessor),
            _ => assessment.healthy_nodes.contains(&node_id),
        };
        if !is_ready && !must_leave(map, assessment, node_id) {
            continue;
        }
        map.joining_nodes.remove(&node_id);
        let Some(predecessor) = predecessor else { continue };
        if is_ready {
            map.nodes.remove(&predecessor);
            if let Role::Shard(shard_id) = role {
                let replicas = &mut map.shards[shard_id.index()].replicas;
                *replicas = replicas.map(|replica| if replica == predecessor { node_id } else { replica });
            }
        } else if !assessment.voters.contains(&node_id) {
            map.nodes.remove(&node_id);
        }
    }
}

/// Every machine without another role runs a gateway, through which it reports health and receives maps. In a
/// large cluster, a machine that has taken another role stops its gateway.
pub(super) fn adjust_gateways(map: &mut ClusterMap, assessment: &Assessment) {
    let is_healthy = |node_ids: &[NodeId]| {
        !node_ids.is_empty() && node_ids.iter().all(|node_id| assessment.healthy_nodes.contains(node_id))
    };
    let machines: Vec<(_, (Vec<_>, Vec<_>))> = (group_nodes_by_machine(map).into_iter())
        .map(|(machine_id, node_ids)| {
            (machine_id, node_ids.into_iter().partition(|node_id| map.nodes[node_id].role == Role::Gateway))
        })
        .collect();
    let gateway_machines = machines.iter().filter(|(machine_id, (gateways, others))| {
        others.is_empty()
            && !map.retired_machines.contains_key(machine_id)
            && !gateways.iter().any(|node_id| assessment.dead_nodes.contains(node_id))
    });
    let has_too_few_gateways = gateway_machines.clone().next().is_none();
    let has_spare_gateways = map.machines.len() >= DEDICATED_MACHINE_COUNT
        && gateway_machines.filter(|(_, (gateways, _))| is_healthy(gateways)).count()
            >= MIN_GATEWAY_MACHINE_COUNT;
    for (machine_id, (gateways, others)) in machines {
        let retirement = map.retired_machines.get(&machine_id).copied();
        let is_removed = others.is_empty() && retirement == Some(Retirement::Remove);
        if is_removed {
            map.machines.remove(&machine_id);
        }
        if is_removed || (has_spare_gateways && is_healthy(&others)) {
            gateways.iter().for_each(|gateway| drop(map.nodes.remove(gateway)));
        } else if gateways.is_empty() && (others.is_empty() || (has_too_few_gateways && retirement.is_none()))
        {
            add_node(map, machine_id, Role::Gateway);
        }
    }
}
