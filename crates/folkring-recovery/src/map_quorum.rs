//! Decides whether enough machines have answered to show that the cluster did not continue under a newer map.
//!
//! Replicas that are replaced while they are down keep their data and their old map. Two of them look like a majority of their
//! shard, although they lack every later write.

use std::collections::BTreeSet;

use folkring_wire::{ClusterMap, MachineId, NodeId, Role};

use crate::survey::ReplicaStates;

fn is_intact(states: &ReplicaStates, replica: &NodeId) -> bool {
    states.get(replica).is_some_and(|state| state.has_data && !state.has_lost_data)
}

/// Data reaches a new replica only through a copy from an earlier one, which then has a map that lists the new one. So no
/// data can be elsewhere if this is true.
pub(crate) fn are_all_replicas_intact(map: &ClusterMap, states: &ReplicaStates) -> bool {
    map.nodes.iter().all(|(node_id, spec)| !matches!(spec.role, Role::Shard(_)) || is_intact(states, node_id))
}

/// None of `responders` has a newer map than `map`. `log_holders` are the running sequencers that have their logs.
pub(crate) fn check_map_quorum(
    map: &ClusterMap,
    states: &ReplicaStates,
    responders: &BTreeSet<MachineId>,
    log_holders: &[NodeId],
) -> Result<(), String> {
    let absent_machines = map.machines.iter().filter(|(machine_id, _)| !responders.contains(machine_id));
    // A zone can be lost for good, and the other two have two replicas of each shard.
    let absent_zones = BTreeSet::from_iter(absent_machines.clone().map(|(_, machine)| machine.zone));
    // A machine on which every sequencer and replica has lost its data has probably lost its saved map too.
    let mut intact_machines = responders.clone();
    let stateful_nodes = map.nodes.iter().filter(|(_, spec)| {
        matches!(spec.role, Role::Sequencer | Role::Shard(_)) && responders.contains(&spec.machine_id)
    });
    stateful_nodes.clone().for_each(|(_, spec)| _ = intact_machines.remove(&spec.machine_id));
    let intact_nodes =
        stateful_nodes.filter(|(node_id, _)| is_intact(states, node_id) || log_holders.contains(node_id));
    intact_machines.extend(intact_nodes.map(|(_, spec)| spec.machine_id));
    // A silent node is replaced only while half of the machines run, and those save the new map.
    let has_majority = intact_machines.len() * 2 > map.machines.len();
    if has_majority || absent_zones.len() <= 1 || are_all_replicas_intact(map, states) {
        return Ok(());
    }
    Err(format!(
        "machines {:?} do not answer, and may have a newer cluster map than version {} and the only copies of \
         acknowledged writes; start them, with empty directories only if their disks are lost",
        Vec::from_iter(absent_machines.map(|(machine_id, _)| machine_id.0)),
        map.version
    ))
}
