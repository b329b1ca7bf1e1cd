//! The links of a storage machine: from its replicas to its machine log, and from there to a sequencer.
//!
//! A loop touches about six shards, so the slices of many storage groups together have three times the log's bytes. If a
//! follower cannot send that much, *storage relays* cut them. See `journal/leader-roofline.md`.

use folkring_wire::map::{LogSource, REPLICA_COUNT, SlotSet};
use folkring_wire::{ClusterMap, NodeId, Role};

use crate::links::{SPARE_RANK, get_spec, list_serving_nodes};
use crate::parents::{ParentLists, compute_distance};

/// With more storage machines, followers send the slices, which costs a hop and saves the leader's packets.
const MAX_LEADER_FED_MACHINE_COUNT: usize = REPLICA_COUNT;

/// `storage_levels` has the storage relays that serve, by level from the top.
pub(crate) fn assign_storage_links(map: &mut ClusterMap, storage_levels: &[Vec<NodeId>]) {
    let relays = list_serving_nodes(map, Role::MachineLog);
    let relay_lists = select_storage_relays(map, storage_levels);
    let uses_followers = list_serving_nodes(map, Role::Sequencer).len() > SPARE_RANK + 1
        && relays.len() > MAX_LEADER_FED_MACHINE_COUNT;
    for (node_id, role) in Vec::from_iter(map.nodes.iter().map(|(&node_id, spec)| (node_id, spec.role))) {
        let log_sources = match role {
            Role::Shard(shard_id) => {
                // The alternates are the relays of the shard's other replicas, which receive its slots anyway.
                let mut parents = relays.clone();
                parents.sort_by_cached_key(|&relay| {
                    let mut replicas = map.get_replicas(shard_id).iter().chain([&node_id]);
                    let lacks_slots = replicas.all(|&replica| compute_distance(map, replica, relay) > 0);
                    (lacks_slots, compute_distance(map, node_id, relay))
                });
                let last_resort = (parents.len() < 2).then_some(LogSource::Leader);
                parents.into_iter().take(REPLICA_COUNT).map(LogSource::Relay).chain(last_resort).collect()
            }
            Role::MachineLog if uses_followers => {
                let zone_index = usize::from(map.get_zone(node_id).expect("node_id is in the map"));
                vec![LogSource::Follower(zone_index), LogSource::Follower(SPARE_RANK), LogSource::Leader]
            }
            // A relay that cannot reach the leader can still follow a peer.
            Role::MachineLog => {
                let peers = relays.iter().copied().filter(|&peer| peer != node_id).take(REPLICA_COUNT - 1);
                [LogSource::Leader].into_iter().chain(peers.map(LogSource::Relay)).collect()
            }
            _ => continue,
        };
        let spec = get_spec(map, node_id);
        spec.log_sources = log_sources;
        spec.validation_relay = spec.log_sources[0].as_relay().filter(|_| role != Role::MachineLog);
    }
    for (machine_log, parents) in relay_lists.0 {
        get_spec(map, machine_log).log_sources.splice(..0, parents.into_iter().map(LogSource::Relay));
    }
}

/// The alternates are on the top level, because the lower relays hold only the slots of their own children.
fn select_storage_relays(map: &ClusterMap, storage_levels: &[Vec<NodeId>]) -> ParentLists {
    let [top_level, bottom_level] =
        [storage_levels.first(), storage_levels.last()].map(|level| level.map_or(&[][..], Vec::as_slice));
    let machine_logs = Vec::from_iter(map.list_nodes(Role::MachineLog));
    let get_previous = |machine_log| map.nodes[&machine_log].log_sources.first()?.as_relay();
    let mut lists = ParentLists::new(map, &machine_logs, bottom_level, get_previous);
    lists.add_near_alternates(map, top_level);
    lists.add_distant_alternates(map, top_level);
    lists
}

/// The slots that the replicas below `relay` store, or `None` if it needs whole batches. A relay that prefers the
/// leader takes whole batches too, because cutting a slice costs the publisher's CPU.
pub fn collect_relayed_slots(map: &ClusterMap, relay: NodeId) -> Option<SlotSet> {
    let spec = map.nodes.get(&relay)?;
    let source = match (spec.role, spec.log_sources.first()) {
        (Role::MachineLog, preferred) if preferred != Some(&LogSource::Leader) => relay,
        // A successor must already hold the slices that the children of its predecessor will request.
        (Role::STORAGE_RELAY, Some(LogSource::Relay(_))) => {
            map.joining_nodes.get(&relay).map_or(Some(relay), |&predecessor| predecessor)?
        }
        _ => return None,
    };
    let mut slots = SlotSet::default();
    let children =
        map.nodes.iter().filter(|(_, child)| child.log_sources.contains(&LogSource::Relay(source)));
    for (&child_id, child) in children {
        let child_slots = match (spec.role, child.role) {
            (_, Role::Shard(shard_id)) => map.collect_stored_slots(shard_id),
            (Role::STORAGE_RELAY, Role::MachineLog) => collect_relayed_slots(map, child_id)?,
            _ => return None,
        };
        child_slots.iter().for_each(|slot| slots.insert(slot));
    }
    Some(slots)
}
