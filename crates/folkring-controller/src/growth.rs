//! Brings each role's count to that of a new cluster with the same machines and plan.

use folkring_topology::placement::Placement;
use folkring_topology::{MAX_SHARD_COUNT, compute_voter_count};
use folkring_wire::Role;

use crate::Assessment;
use crate::width::is_width_changing;

/// Growth waits until this share of the machines runs, so that it can use the new ones.
const MIN_RUNNING_PERCENT: usize = 90;

pub(crate) fn has_enough_hosts(placement: &Placement) -> bool {
    placement.hosts.len() * 100 >= placement.map.list_machines_in_service().count() * MIN_RUNNING_PERCENT
}

/// Needs no added machine, because the voter count also rises when a machine is resumed, and a stored cluster can
/// have too few voters. It adds both missing sequencers or none: one alone would never become a voter.
pub(crate) fn add_sequencers(placement: &mut Placement) {
    let sequencer_count = placement.count_peers(Role::Sequencer, None).iter().sum();
    let missing_count = compute_voter_count(placement.map).saturating_sub(sequencer_count);
    let free_hosts = placement.hosts.values().filter(|roles| !roles.contains(&Role::Sequencer));
    if free_hosts.count() < missing_count || !has_enough_hosts(placement) {
        return;
    }
    for _ in 0..missing_count {
        let host = placement.select_host(Role::Sequencer, None).expect("a host has no sequencer");
        placement.add_joining_node(host, Role::Sequencer, None);
    }
}

/// Adds the planned groups only after machines were added or the plan was raised, because a new cluster may have too
/// few shards for them. Beyond the plan, added machines form a group if a storage machine is low on disk space, and any
/// machines do if every shard is full.
pub(crate) fn add_storage_groups(placement: &mut Placement, assessment: &Assessment) {
    let (map, low_machines) = (&*placement.map, &assessment.low_space_machines);
    let is_full = |replica| assessment.full_replicas.contains(replica);
    let are_all_full = map.shards.iter().all(|shard| shard.replicas.iter().any(is_full));
    if !(map.extension.is_growth_pending || are_all_full) {
        return;
    }
    let is_low = |relay| low_machines.contains(&map.nodes[&relay].machine_id);
    let needs_space = are_all_full || map.list_nodes(Role::MachineLog).any(is_low);
    let group_count = map.layout().storage_group_count;
    let is_ready = has_enough_hosts(placement);
    let planned_count = if is_ready { placement.counts.storage_group_count } else { 0 };
    for _ in group_count..planned_count.max(group_count + usize::from(needs_space)) {
        let shard_count = placement.counts.shards_per_group.min(MAX_SHARD_COUNT - placement.map.shards.len());
        let is_planned = placement.map.layout().storage_group_count < planned_count;
        let is_eligible = |host| is_planned || !low_machines.contains(&host);
        if shard_count == 0 || placement.add_storage_group(shard_count, is_eligible).is_none() {
            break;
        }
    }
    // Machines that are added one at a time form a group when the third one runs.
    let is_done =
        if needs_space { placement.map.layout().storage_group_count > group_count } else { is_ready };
    placement.map.extension.is_growth_pending &= !is_done;
}

/// Adds missing proxies and relays, and removes surplus ones from the zones that have the most.
pub(crate) fn adjust_stateless_roles(placement: &mut Placement) {
    if !has_enough_hosts(placement) {
        return;
    }
    for (role, planned_count) in placement.list_stateless_counts() {
        let node_count = placement.count_peers(role, None).iter().sum();
        for _ in node_count..planned_count {
            let Some(host) = placement.select_host(role, None) else { break };
            placement.add_joining_node(host, role, None);
        }
        let is_joining = |node_id| placement.map.joining_nodes.contains_key(&node_id);
        if placement.map.list_nodes(role).any(is_joining) || is_width_changing(placement) {
            continue;
        }
        for _ in planned_count..node_count {
            let (map, peer_counts) = (&*placement.map, placement.count_peers(role, None));
            let surplus = map.list_nodes(role).max_by_key(|node_id| {
                let machine_id = map.nodes[node_id].machine_id;
                (
                    peer_counts[placement.get_zone_index(machine_id)],
                    !placement.hosts.contains_key(&machine_id),
                    map.layout().standby_proxies.contains(node_id),
                )
            });
            placement.map.nodes.remove(&surplus.expect("node_count is above 0"));
        }
    }
}
