//! Every machine must answer, unless the operator has declared it lost.
//!
//! The running machines cannot know what happened while they were down. Any absent machine, even a spare, may have become a
//! replica meanwhile, and may have the only copy of acknowledged writes. A machine starts a node only after it has saved a
//! map that lists that node. So if every machine of the newest map answers, that map lists every node with data.
//!
//! See `journal/recovery-from-replaced-replicas.md`.

use std::collections::{BTreeMap, BTreeSet};

use folkring_topology::transfer_links;
use folkring_wire::{ClusterMap, MachineId, NodeId, Role};

/// No node of `responders` has a newer map than `map`.
pub(crate) fn check_absent_machines(
    map: &ClusterMap,
    responders: &BTreeMap<NodeId, MachineId>,
    lost_machines: &BTreeSet<MachineId>,
) -> Result<(), String> {
    let running_machines = BTreeSet::from_iter(responders.values());
    let absent_machines = map.machines.keys().filter(|id| !running_machines.contains(id));
    let undeclared_ids = absent_machines.filter(|id| !lost_machines.contains(id)).map(|id| id.0);
    let undeclared_ids = Vec::from_iter(undeclared_ids);
    if !undeclared_ids.is_empty() {
        return Err(format!(
            "machines {undeclared_ids:?} do not answer, and may have a newer cluster map than version {} and the only \
             copies of acknowledged writes; start them and repeat the command, or pass --lost-machine ID for each whose disk is lost for good",
            map.version
        ));
    }
    for machine_id in lost_machines {
        if running_machines.contains(machine_id) {
            return Err(format!("--lost-machine {machine_id} names a machine that answers; omit it"));
        }
        if !map.machines.contains_key(machine_id) && !map.is_machine_removed(*machine_id) {
            return Err(format!("--lost-machine {machine_id} is not in cluster map version {}", map.version));
        }
    }
    Ok(())
}

/// A wide outage probably ends by itself, whereas a new generation makes every feed subscriber load a snapshot.
pub(crate) fn check_silent_share(
    map: &ClusterMap,
    responders: &BTreeMap<NodeId, MachineId>,
) -> Result<(), String> {
    let silent_count = map.machines.len().saturating_sub(BTreeSet::from_iter(responders.values()).len());
    if silent_count * 4 <= map.machines.len() {
        return Ok(());
    }
    Err(format!(
        "{silent_count} of {} machines do not answer; start them, or run `folkring cluster accept-surviving-disks`",
        map.machines.len()
    ))
}

/// Gives a new id to each node with data on `lost_machines`. Such a machine can then return only as an empty one, because
/// a node's directory is named after its id, and no node connects to an id outside its map.
pub(crate) fn replace_lost_nodes(map: &mut ClusterMap, lost_machines: &BTreeSet<MachineId>) {
    let lost_nodes = Vec::from_iter(map.nodes.extract_if(.., |_, spec| {
        lost_machines.contains(&spec.machine_id)
            && matches!(spec.role, Role::Sequencer | Role::Shard(_) | Role::MachineLog)
    }));
    let mut new_ids = BTreeMap::new();
    for (old_id, spec) in lost_nodes {
        new_ids.insert(old_id, map.next_node_id);
        map.nodes.insert(map.next_node_id, spec);
        map.next_node_id.0 += 1;
    }
    let replace_id = |node_id| new_ids.get(&node_id).copied().unwrap_or(node_id);
    new_ids.iter().for_each(|(&old_id, &new_id)| transfer_links(map, old_id, new_id));
    map.nodes.values_mut().for_each(|spec| spec.validation_relay = spec.validation_relay.map(replace_id));
    map.shards.iter_mut().for_each(|shard| shard.replicas = shard.replicas.map(replace_id));
    map.joining_nodes = (map.joining_nodes.iter())
        .map(|(&node_id, predecessor)| (replace_id(node_id), predecessor.map(replace_id)))
        .collect();
}
