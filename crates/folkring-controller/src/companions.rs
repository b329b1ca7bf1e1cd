//! Nodes that follow from a machine's other roles: the machine log of its replicas, and its gateway.

use std::time::Duration;

use folkring_topology::placement::group_nodes_by_machine;
use folkring_topology::{Sharing, add_node};
use folkring_wire::map::Retirement;
use folkring_wire::{ClusterMap, NodeId, Role};

use crate::Assessment;

/// A machine with another role keeps its gateway unless this many healthy machines run only a gateway.
const MIN_GATEWAY_MACHINE_COUNT: usize = 3;

/// Every running client knows a gateway that has been in the map for this long. Clients list the gateways every 5 s, and a
/// probe of an unhealthy gateway delays that by up to 3 s.
pub(crate) const GATEWAY_DISCOVERY_DELAY: Duration = Duration::from_secs(10);

/// A machine has a machine log exactly while it has a shard replica.
pub(crate) fn adjust_machine_logs(map: &mut ClusterMap) {
    for (machine_id, node_ids) in group_nodes_by_machine(map) {
        let has_shards = node_ids.iter().any(|node_id| matches!(map.nodes[node_id].role, Role::Shard(_)));
        match node_ids.iter().find(|node_id| map.nodes[node_id].role == Role::MachineLog) {
            Some(relay) if !has_shards => {
                map.nodes.remove(relay);
                map.joining_nodes.remove(relay);
            }
            None if has_shards => {
                let relay = add_node(map, machine_id, Role::MachineLog);
                map.joining_nodes.insert(relay, None);
            }
            _ => {}
        }
    }
}

/// Every machine without another role runs a gateway, through which it reports health and receives maps. Unless
/// `sharing` is full, a machine that has taken another role stops its gateway.
pub(crate) fn adjust_gateways(map: &mut ClusterMap, assessment: &Assessment, sharing: Sharing) {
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
    let has_too_few_gateways = sharing == Sharing::Full || gateway_machines.clone().next().is_none();
    let has_spare_gateways = sharing != Sharing::Full
        && gateway_machines.filter(|(_, (gateways, _))| is_healthy(gateways)).count()
            >= MIN_GATEWAY_MACHINE_COUNT;
    let is_removed = |map: &ClusterMap, machine_id, others: &[NodeId]| {
        others.is_empty() && map.retired_machines.get(&machine_id) == Some(&Retirement::Remove)
    };
    let should_close = |map: &ClusterMap, machine_id, others: &[NodeId]| {
        is_removed(map, machine_id, others) || (has_spare_gateways && is_healthy(others))
    };
    // A client whose gateways all close cannot discover the others.
    let (recent_gateways, known_gateways): (Vec<NodeId>, Vec<_>) = (machines.iter())
        .filter(|(machine_id, (gateways, others))| {
            is_healthy(gateways) && !should_close(map, *machine_id, others)
        })
        .flat_map(|(_, (gateways, _))| gateways)
        .partition(|gateway| assessment.recent_gateways.contains(gateway));
    let can_close = recent_gateways.is_empty() || known_gateways.len() >= MIN_GATEWAY_MACHINE_COUNT;
    for (machine_id, (gateways, others)) in machines {
        let retirement = map.retired_machines.get(&machine_id).copied();
        if should_close(map, machine_id, &others) {
            if is_healthy(&gateways) && !can_close {
                continue;
            }
            if is_removed(map, machine_id, &others) {
                map.machines.remove(&machine_id);
                map.extension.layout.core_counts.remove(&machine_id);
            }
            gateways.iter().for_each(|gateway| drop(map.nodes.remove(gateway)));
        } else if gateways.is_empty() && (others.is_empty() || (has_too_few_gateways && retirement.is_none()))
        {
            add_node(map, machine_id, Role::Gateway);
        }
    }
}
