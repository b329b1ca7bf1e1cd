//! Nodes that follow from a machine's other roles: the machine log of its replicas, and its gateway.

use super::Assessment;
use crate::map::Retirement;
use crate::topology::placement::group_nodes_by_machine;
use crate::topology::{Sharing, add_node};
use crate::{ClusterMap, NodeId, Role};

/// A machine with another role keeps its gateway unless this many healthy machines run only a gateway.
const MIN_GATEWAY_MACHINE_COUNT: usize = 3;

/// A machine has a machine log exactly while it has a shard replica.
pub(super) fn adjust_machine_logs(map: &mut ClusterMap) {
    for (machine_id, node_ids) in group_nodes_by_machine(map) {
        let has_shards = node_ids.iter().any(|node_id| matches!(map.nodes[node_id].role, Role::Shard(_)));
        match node_ids.iter().find(|node_id| map.nodes[node_id].role == Role::MACHINE_LOG) {
            Some(relay) if !has_shards => {
                map.nodes.remove(relay);
                map.joining_nodes.remove(relay);
            }
            None if has_shards => {
                let relay = add_node(map, machine_id, Role::MACHINE_LOG);
                map.joining_nodes.insert(relay, None);
            }
            _ => {}
        }
    }
}

/// Every machine without another role runs a gateway, through which it reports health and receives maps. Unless
/// `sharing` is full, a machine that has taken another role stops its gateway.
pub(super) fn adjust_gateways(map: &mut ClusterMap, assessment: &Assessment, sharing: Sharing) {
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
    for (machine_id, (gateways, others)) in machines {
        let retirement = map.retired_machines.get(&machine_id).copied();
        let is_removed = others.is_empty() && retirement == Some(Retirement::Remove);
        if is_removed {
            map.machines.remove(&machine_id);
            map.extension.layout.core_counts.remove(&machine_id);
        }
        if is_removed || (has_spare_gateways && is_healthy(&others)) {
            gateways.iter().for_each(|gateway| drop(map.nodes.remove(gateway)));
        } else if gateways.is_empty() && (others.is_empty() || (has_too_few_gateways && retirement.is_none()))
        {
            add_node(map, machine_id, Role::Gateway);
        }
    }
}
