//! Raises each role's count to that of a new cluster of the same size.

use super::placement::{Placement, STORAGE_RELAY};
use crate::map::REPLICA_COUNT;
use crate::topology::{
    MAX_SHARD_COUNT, RoleCounts, SHARDS_PER_GROUP, TopologyOptions, add_storage_group, compute_voter_count,
};
use crate::{MachineId, Role};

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

/// Runs once after machines were added, because the operator may have chosen lower counts for a new cluster.
pub(super) fn add_roles(placement: &mut Placement) {
    let machine_count = placement.map.list_machines_in_service().count();
    if !placement.map.extension.is_growth_pending || !has_enough_hosts(placement) {
        return;
    }
    placement.map.extension.is_growth_pending = false;
    let counts = RoleCounts::new(machine_count, &TopologyOptions::default());
    let count_nodes = |placement: &Placement, role| placement.count_peers(role, None).iter().sum::<usize>();
    for _ in count_nodes(placement, STORAGE_RELAY) / REPLICA_COUNT..counts.storage_group_count {
        let shard_count = SHARDS_PER_GROUP.min(MAX_SHARD_COUNT - placement.map.shards.len());
        let Some(hosts) = select_storage_hosts(placement).filter(|_| shard_count > 0) else { break };
        hosts.iter().for_each(|&host| {
            placement.hosts.entry(host).or_default().extend([STORAGE_RELAY; SHARDS_PER_GROUP])
        });
        add_storage_group(placement.map, hosts, shard_count);
    }
    let relay_counts = counts.relay_counts.iter().map(|&(tier, count)| (Role::Relay(tier), count));
    for (role, count) in relay_counts.chain([(Role::Proxy, counts.proxy_count)]) {
        for _ in count_nodes(placement, role)..count {
            let Some(host) = placement.select_host(role, None) else { break };
            placement.add_joining_node(host, role, None);
        }
    }
}

/// The least occupied machine without shards in each zone, and among equals the newest.
fn select_storage_hosts(placement: &Placement) -> Option<[MachineId; REPLICA_COUNT]> {
    let select_in_zone = |zone_index| {
        let hosts = placement.hosts.iter().filter(|&(&host, roles)| {
            placement.get_zone_index(host) == zone_index && !roles.contains(&STORAGE_RELAY)
        });
        hosts.rev().min_by_key(|(_, roles)| roles.len()).map(|(&host, _)| host)
    };
    Some([select_in_zone(0)?, select_in_zone(1)?, select_in_zone(2)?])
}
