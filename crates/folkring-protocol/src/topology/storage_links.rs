//! The links of a storage machine: from its replicas to its machine log, and from there to a sequencer.

use super::links::{SPARE_RANK, get_spec, list_serving_nodes};
use super::parents::compute_distance;
use crate::map::{LogSource, REPLICA_COUNT, SlotSet};
use crate::{ClusterMap, NodeId, Role};

/// With more storage machines, followers send the slices, which costs a hop and saves the leader's packets.
const MAX_LEADER_FED_MACHINE_COUNT: usize = REPLICA_COUNT;

pub(super) fn assign_storage_links(map: &mut ClusterMap) {
    let relays = list_serving_nodes(map, Role::MACHINE_LOG);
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
            Role::MACHINE_LOG if uses_followers => {
                let zone_index = usize::from(map.get_zone(node_id).expect("node_id is in the map"));
                vec![LogSource::Follower(zone_index), LogSource::Follower(SPARE_RANK), LogSource::Leader]
            }
            // A relay that cannot reach the leader can still follow a peer.
            Role::MACHINE_LOG => {
                let peers = relays.iter().copied().filter(|&peer| peer != node_id).take(REPLICA_COUNT - 1);
                [LogSource::Leader].into_iter().chain(peers.map(LogSource::Relay)).collect()
            }
            _ => continue,
        };
        let spec = get_spec(map, node_id);
        spec.log_sources = log_sources;
        spec.validation_relay = spec.log_sources[0].as_relay().filter(|_| role != Role::MACHINE_LOG);
    }
}

/// The slots that the replicas below `relay` store, or `None` if it needs whole batches. A relay that prefers the
/// leader takes whole batches too, because cutting a slice costs the publisher's CPU.
pub fn collect_relayed_slots(map: &ClusterMap, relay: NodeId) -> Option<SlotSet> {
    let spec = map.nodes.get(&relay)?;
    if spec.role != Role::MACHINE_LOG || spec.log_sources.first() == Some(&LogSource::Leader) {
        return None;
    }
    let mut slots = SlotSet::default();
    for child in map.nodes.values().filter(|child| child.log_sources.contains(&LogSource::Relay(relay))) {
        let Role::Shard(shard_id) = child.role else { return None };
        map.collect_stored_slots(shard_id).iter().for_each(|slot| slots.insert(slot));
    }
    Some(slots)
}
