//! Brings each role's count to that of a new cluster with the same machines and plan.

use std::collections::BTreeSet;

use crate::Role;
use crate::topology::placement::Placement;
use crate::topology::{MAX_SHARD_COUNT, SHARDS_PER_GROUP, compute_voter_count};

/// Growth waits until this share of the machines runs, so that it can use the new ones.
const MIN_RUNNING_PERCENT: usize = 90;

fn has_enough_hosts(placement: &Placement) -> bool {
    placement.hosts.len() * 100 >= placement.map.list_machines_in_service().count() * MIN_RUNNING_PERCENT
}

/// Needs no added machine, because the voter count also rises when a machine is resumed, and a stored cluster can
/// have too few voters. It adds both missing sequencers or none: one alone would never become a voter.
pub(super) fn add_sequencers(placement: &mut Placement) {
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

/// Runs once after machines were added, because a new cluster may have too few shards for its planned groups.
pub(super) fn add_storage_groups(placement: &mut Placement) {
    if !placement.map.extension.is_growth_pending || !has_enough_hosts(placement) {
        return;
    }
    placement.map.extension.is_growth_pending = false;
    for _ in placement.map.layout().storage_group_count..placement.counts.storage_group_count {
        let shard_count = SHARDS_PER_GROUP.min(MAX_SHARD_COUNT - placement.map.shards.len());
        if shard_count == 0 || placement.add_storage_group(shard_count, &BTreeSet::new()).is_none() {
            break;
        }
    }
}

/// Adds missing proxies and relays, and removes surplus ones from the zones that have the most.
pub(super) fn adjust_stateless_roles(placement: &mut Placement) {
    if !has_enough_hosts(placement) {
        return;
    }
    for (role, planned_count) in placement.list_stateless_counts() {
        let node_count = placement.count_peers(role, None).iter().sum();
        for _ in node_count..planned_count {
            let Some(host) = placement.select_host(role, None) else { break };
            placement.add_joining_node(host, role, None);
        }
        if placement.map.list_nodes(role).any(|node_id| placement.map.joining_nodes.contains_key(&node_id)) {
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
