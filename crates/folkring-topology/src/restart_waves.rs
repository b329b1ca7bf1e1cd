//! Divides a rolling restart into *waves* of machines that may be down together.
//!
//! A wave lies in one zone, so the other two keep their path from the leader to their replicas, and each client keeps its standby
//! gateway. It takes a limited number of machines from each [`Group`]. See `journal/rolling-restarts.md`.

use std::collections::{BTreeMap, BTreeSet};

use folkring_wire::{ClusterMap, MachineId, NodeId, Role};

/// The others then carry a fifth more, for which the capacity model has twice the reserve.
const NODES_PER_RESTARTING_NODE: usize = 6;

/// Nodes that take over each other's work.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Group {
    /// The sequencers, or the nodes of one shard, stripe or cache partition. Only one may be down.
    Copies(Role),
    /// The nodes with this job, which share a load.
    Job(&'static str),
    /// The relays or the proxies between which this node chooses. Only one may be down, so its first move succeeds.
    LogSources(NodeId),
    RequestTargets(NodeId),
}

fn list_groups(map: &ClusterMap) -> BTreeMap<Group, BTreeSet<MachineId>> {
    let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
    let get_machine = |node_id: NodeId| Some(map.nodes.get(&node_id)?.machine_id);
    for (&node_id, spec) in &map.nodes {
        let group = match spec.role {
            Role::Sequencer | Role::Shard(_) | Role::LogServer(_) | Role::Cache(_) => {
                Group::Copies(spec.role)
            }
            Role::Gateway | Role::Proxy | Role::Relay(_) | Role::MachineLog => {
                Group::Job(map.describe_job(node_id))
            }
        };
        groups.entry(group).or_default().insert(spec.machine_id);
        let sources = spec.log_sources.iter().filter_map(|source| get_machine(source.as_relay()?));
        groups.insert(Group::LogSources(node_id), sources.collect());
        let targets = spec.request_targets.iter().copied().filter_map(get_machine);
        groups.insert(Group::RequestTargets(node_id), targets.collect());
    }
    groups
}

/// Returns the machines among `pending` that restart next. The result is empty only if `pending` names no machine of `map`.
///
/// The leader's machine is the last of the sequencers', so the leadership moves once, to a machine that has restarted.
pub fn plan_restart_wave(
    map: &ClusterMap,
    pending: &BTreeSet<MachineId>,
    leader: Option<NodeId>,
) -> Vec<MachineId> {
    let groups = list_groups(map);
    let mut free_counts = BTreeMap::new();
    let mut memberships = BTreeMap::<MachineId, Vec<Group>>::new();
    for (&group, machine_ids) in &groups {
        let is_shared_load = matches!(group, Group::Job(_));
        free_counts.insert(
            group,
            if is_shared_load { machine_ids.len().div_ceil(NODES_PER_RESTARTING_NODE) } else { 1 },
        );
        machine_ids.iter().for_each(|&machine_id| memberships.entry(machine_id).or_default().push(group));
    }
    let leader_machine = leader.and_then(|leader| Some(map.nodes.get(&leader)?.machine_id));
    let sequencer_machines = &groups[&Group::Copies(Role::Sequencer)];
    let has_pending_follower = sequencer_machines.intersection(pending).any(|&id| Some(id) != leader_machine);
    let mut candidates = Vec::from_iter(map.machines.iter().filter(|&(machine_id, _)| {
        pending.contains(machine_id) && !(has_pending_follower && Some(*machine_id) == leader_machine)
    }));
    // Each sequencer needs a wave of its own, so they come first. Machines in many groups are the hardest to place later.
    candidates.sort_by_key(|&(machine_id, _)| {
        (
            !sequencer_machines.contains(machine_id),
            std::cmp::Reverse(memberships.get(machine_id).map(Vec::len)),
        )
    });
    let zone = candidates.first().map(|(_, spec)| spec.zone);
    let mut wave = Vec::new();
    for (&machine_id, _) in candidates.into_iter().filter(|(_, spec)| Some(spec.zone) == zone) {
        let own_groups = memberships.remove(&machine_id).unwrap_or_default();
        if own_groups.iter().all(|group| free_counts[group] > 0) {
            own_groups
                .into_iter()
                .for_each(|group| _ = free_counts.entry(group).and_modify(|count| *count -= 1));
            wave.push(machine_id);
        }
    }
    wave.sort_unstable();
    wave
}
