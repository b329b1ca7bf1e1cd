//! Moves nodes between machines: a successor joins, catches up, and only then takes over.

use std::collections::BTreeSet;

use folkring_topology::placement::Placement;
use folkring_topology::{MIN_VOTER_COUNT, Sharing, compute_voter_count, transfer_links};
use folkring_wire::map::REPLICA_COUNT;
use folkring_wire::{ClusterMap, NodeId, Role};

use crate::Assessment;

/// At most one in this many machines receives nodes at a time, which bounds the copying after a large outage.
const MACHINES_PER_RECEIVER: usize = 8;
const MIN_RECEIVER_COUNT: usize = 3;

fn must_leave(map: &ClusterMap, assessment: &Assessment, node_id: NodeId) -> bool {
    assessment.dead_nodes.contains(&node_id)
        || map.retired_machines.contains_key(&map.nodes[&node_id].machine_id)
}

/// A successor of a replica with slots needs a healthy replica to copy. While there is none, the cause is shared, and
/// the replicas that return will need their machines for themselves.
fn has_copy_source(map: &ClusterMap, assessment: &Assessment, node_id: NodeId) -> bool {
    let Role::Shard(shard_id) = map.nodes[&node_id].role else { return true };
    map.get_replicas(shard_id).iter().any(|replica| assessment.healthy_nodes.contains(replica))
        || !map.slot_owners.contains(&shard_id)
}

/// A body counts when two servers have it, so the last ones would be lost if two live servers of a stripe left together.
fn must_wait_for_peer(map: &ClusterMap, assessment: &Assessment, node_id: NodeId) -> bool {
    let role = map.nodes[&node_id].role;
    matches!(role, Role::LogServer(_))
        && !assessment.dead_nodes.contains(&node_id)
        && map.list_nodes(role).any(|peer| map.joining_nodes.contains_key(&peer))
}

/// Whether `predecessor` is a replica that works again, in a zone without another node of its shard but `successor`.
fn is_copy_needless(
    map: &ClusterMap,
    assessment: &Assessment,
    predecessor: NodeId,
    successor: NodeId,
) -> bool {
    let role = map.nodes[&successor].role;
    let is_in_same_zone =
        |peer| ![predecessor, successor].contains(&peer) && map.get_zone(peer) == map.get_zone(predecessor);
    matches!(role, Role::Shard(_))
        && assessment.healthy_nodes.contains(&predecessor)
        && !must_leave(map, assessment, predecessor)
        && !map.list_nodes(role).any(is_in_same_zone)
}

pub(crate) fn start_replacements(placement: &mut Placement, assessment: &Assessment) {
    let map = &*placement.map;
    let max_receiver_count = (map.machines.len() / MACHINES_PER_RECEIVER).max(MIN_RECEIVER_COUNT);
    let mut receivers: BTreeSet<_> =
        map.joining_nodes.keys().map(|node_id| map.nodes[node_id].machine_id).collect();
    let mut node_ids: Vec<_> =
        map.nodes.keys().copied().filter(|&node_id| is_movable(map, node_id)).collect();
    node_ids.sort_by_key(|&node_id| !must_leave(map, assessment, node_id));
    for node_id in node_ids {
        let role = placement.map.nodes[&node_id].role;
        let is_leaving = must_leave(placement.map, assessment, node_id);
        let peer_counts = placement.count_peers(role, Some(node_id));
        let should_move = |zone_index, is_host_empty| {
            is_leaving || is_better_host(placement, node_id, peer_counts, zone_index, is_host_empty)
        };
        // Selecting a host visits every machine, so the best conceivable host is tested first.
        let best_zone_index = (0..REPLICA_COUNT).min_by_key(|&index| peer_counts[index]).unwrap_or(0);
        if should_move(best_zone_index, true)
            && has_copy_source(placement.map, assessment, node_id)
            && !must_wait_for_peer(placement.map, assessment, node_id)
            && let Some(host) = placement.select_host(role, Some(node_id))
            && should_move(placement.get_zone_index(host), placement.hosts[&host].is_empty())
            && (receivers.len() < max_receiver_count || receivers.contains(&host))
        {
            receivers.insert(host);
            placement.add_joining_node(host, role, Some(node_id));
        }
    }
}

fn is_movable(map: &ClusterMap, node_id: NodeId) -> bool {
    ![Role::Gateway, Role::MachineLog].contains(&map.nodes[&node_id].role)
        && map.is_node_in_service(node_id)
        && !map.joining_nodes.contains_key(&node_id)
}

/// A healthy node returns to a zone that it left during an outage. In a cluster that has grown large, it also
/// leaves a machine that it shares with another job.
fn is_better_host(
    placement: &Placement,
    node_id: NodeId,
    peer_counts: [usize; REPLICA_COUNT],
    zone_index: usize,
    is_host_empty: bool,
) -> bool {
    let machine_id = placement.map.nodes[&node_id].machine_id;
    let (new_count, old_count) = (peer_counts[zone_index], peer_counts[placement.get_zone_index(machine_id)]);
    placement.hosts.contains_key(&machine_id)
        && (new_count < old_count
            || (new_count == old_count
                && is_host_empty
                && !placement.is_zone_complete(zone_index)
                && needs_own_machine(placement, node_id)))
}

fn needs_own_machine(placement: &Placement, node_id: NodeId) -> bool {
    let map = &*placement.map;
    let spec = &map.nodes[&node_id];
    placement.counts.sharing != Sharing::Full
        && !matches!(spec.role, Role::Shard(_))
        && map.nodes.iter().any(|(&other, other_spec)| {
            other != node_id && other_spec.machine_id == spec.machine_id && is_movable(map, other)
        })
}

/// Whether `replica` serves retained revisions that no other healthy node of its shard does. A copy has no old versions, so
/// this ends one retention period after the first of those nodes was copied.
fn has_unique_revisions(map: &ClusterMap, assessment: &Assessment, role: Role, replica: NodeId) -> bool {
    let peers =
        map.list_nodes(role).filter(|peer| *peer != replica && assessment.healthy_nodes.contains(peer));
    let mut peer_revisions = peers.filter_map(|peer| assessment.first_revisions.get(&peer));
    // A silent replica may return with every revision.
    let first_revision = assessment
        .first_revisions
        .get(&replica)
        .or((!assessment.dead_nodes.contains(&replica)).then_some(&0));
    first_revision.is_some_and(|first| peer_revisions.all(|other| first < other))
}

/// Completes each join whose node has caught up, and abandons each one whose node has died, must leave or
/// is no longer needed.
pub(crate) fn finish_joins(map: &mut ClusterMap, assessment: &Assessment) {
    for (node_id, predecessor) in map.joining_nodes.clone() {
        let role = map.nodes[&node_id].role;
        let is_ready = match (role, predecessor) {
            (Role::Sequencer, Some(predecessor)) => !assessment.voters.contains(&predecessor),
            // The cluster has shrunk again, so the node will not become a voter. It is then removed as surplus.
            (Role::Sequencer, None) if compute_voter_count(map) == MIN_VOTER_COUNT => true,
            (Role::Shard(_), Some(predecessor))
                if has_unique_revisions(map, assessment, role, predecessor)
                    || assessment.waiting_successors.contains(&node_id)
                        && !assessment.dead_nodes.contains(&predecessor) =>
            {
                false
            }
            _ => assessment.healthy_nodes.contains(&node_id),
        };
        let is_needless =
            predecessor.is_some_and(|predecessor| is_copy_needless(map, assessment, predecessor, node_id));
        if !is_ready && !is_needless && !must_leave(map, assessment, node_id) {
            continue;
        }
        map.joining_nodes.remove(&node_id);
        let Some(predecessor) = predecessor else { continue };
        if is_ready {
            map.nodes.remove(&predecessor);
            transfer_links(map, predecessor, node_id);
            let peers = match role {
                Role::Shard(shard_id) => Some(&mut map.shards[shard_id.index()].replicas),
                Role::LogServer(id) => map.extension.wide.stripes.get_mut(&id).map(|spec| &mut spec.servers),
                _ => None,
            };
            peers.into_iter().flatten().filter(|peer| **peer == predecessor).for_each(|peer| *peer = node_id);
        } else if !assessment.voters.contains(&node_id) {
            map.nodes.remove(&node_id);
        }
    }
}

/// Raft exchanges a learner for any retiring voter, not necessarily its predecessor. If one of two concurrent
/// joins is then abandoned, a learner remains that no voter will make room for. Two remain after a reduction
/// from five voters to three.
pub(crate) fn remove_surplus_sequencers(map: &mut ClusterMap, assessment: &Assessment) {
    while let sequencers = Vec::from_iter(map.list_nodes(Role::Sequencer))
        && (sequencers.len().is_multiple_of(2) || sequencers.len() > compute_voter_count(map))
        && !sequencers.iter().any(|node_id| map.joining_nodes.contains_key(node_id))
        && let Some(learner) = sequencers.iter().find(|node_id| !assessment.voters.contains(node_id))
    {
        map.nodes.remove(learner);
    }
}
