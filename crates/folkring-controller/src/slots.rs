//! Moves slots to new shards and away from hot or full ones. One set of moves runs at a time, and each
//! destination replica paces its own copy.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use folkring_book::{SLOT_COUNT, Slot};
use folkring_role::Context;
use folkring_wire::map::REPLICA_COUNT;
use folkring_wire::{ClusterMap, MachineId, NodeId, Role, ShardId};

use crate::Assessment;
use crate::health::HealthTable;

/// A shard is hot above this percentage of the mean load.
const HOT_LOAD_PERCENT: u64 = 150;
/// A hot or full shard gives up at most one in this many of its slots at a time, rounded up.
const SLOTS_PER_MOVED_SLOT: usize = 4;
/// Shards that refuse writes give up more, until the destinations have used this share of their free space.
const MAX_FILLED_SHARE: f64 = 0.5;
/// In two checkpoints, with a few wants.
const DISK_BYTES_PER_OFFER: u64 = 400;

#[derive(Default)]
pub(crate) struct DiskUsage {
    /// What each replica stores.
    replica_bytes: BTreeMap<NodeId, u64>,
    /// Each replica's share of its machine's space above the reserve.
    free_bytes: BTreeMap<NodeId, u64>,
}

impl DiskUsage {
    pub fn new(context: &Context, map: &ClusterMap, health: &HealthTable) -> Self {
        let replicas = map.nodes.iter().filter(|(_, spec)| matches!(spec.role, Role::Shard(_)));
        let (mut usage, mut replica_counts) = (Self::default(), BTreeMap::<MachineId, u64>::new());
        replicas.clone().for_each(|(_, spec)| *replica_counts.entry(spec.machine_id).or_default() += 1);
        for (&replica, spec) in replicas {
            let Some(report) = health.get_report(context, replica) else { continue };
            let status = report.decode_status();
            let history = status.counters.iter().find(|(name, _)| name == "shard_history_bytes");
            let offer_bytes = report.load.open_offer_count * DISK_BYTES_PER_OFFER;
            usage.replica_bytes.insert(replica, offer_bytes + history.map_or(0, |&(_, bytes)| bytes));
            let free_bytes =
                status.machine.and_then(|disk| disk.disk_free_bytes?.checked_sub(disk.disk_reserve_bytes));
            usage
                .free_bytes
                .extend(free_bytes.map(|bytes| (replica, bytes / replica_counts[&spec.machine_id])));
        }
        usage
    }
}

fn is_refusing_writes(map: &ClusterMap, assessment: &Assessment, shard_id: ShardId) -> bool {
    count_replicas_in(map, shard_id, &assessment.full_replicas) > REPLICA_COUNT / 2
}

/// The share of the slots of the shards that refuse writes for which `destinations` have space. It can exceed 1.
fn compute_fitting_share(map: &ClusterMap, assessment: &Assessment, destinations: &[ShardId]) -> f64 {
    let DiskUsage { replica_bytes, free_bytes } = &assessment.disk_usage;
    let list_values = |values: &BTreeMap<NodeId, u64>, shard_id| {
        map.get_replicas(shard_id).map(|replica| values.get(&replica).copied().unwrap_or(0))
    };
    let sources = map.list_shards().filter(|&shard_id| is_refusing_writes(map, assessment, shard_id));
    let source_bytes: u64 = sources.filter_map(|id| list_values(replica_bytes, id).into_iter().max()).sum();
    let least_free_bytes = destinations.iter().flat_map(|&id| list_values(free_bytes, id)).min().unwrap_or(0);
    (least_free_bytes * destinations.len() as u64) as f64 * MAX_FILLED_SHARE / source_bytes.max(1) as f64
}

/// How many of its `slot_count` slots a shard gives up at once because its members cannot write.
fn count_evacuated_slots(
    map: &ClusterMap,
    assessment: &Assessment,
    shard_id: ShardId,
    slot_count: usize,
    share: f64,
) -> usize {
    if is_refusing_writes(map, assessment, shard_id) {
        (slot_count as f64 * share.min(1.0)) as usize
    } else {
        0
    }
}

fn count_replicas_in(map: &ClusterMap, shard_id: ShardId, nodes: &BTreeSet<NodeId>) -> usize {
    map.get_replicas(shard_id).iter().filter(|replica| nodes.contains(replica)).count()
}

fn is_full(map: &ClusterMap, assessment: &Assessment, shard_id: ShardId) -> bool {
    count_replicas_in(map, shard_id, &assessment.full_replicas) > 0
}

fn are_all_replicas_in(map: &ClusterMap, shard_id: ShardId, nodes: &BTreeSet<NodeId>) -> bool {
    count_replicas_in(map, shard_id, nodes) == map.get_replicas(shard_id).len()
}

/// The shards that can start to receive slots now.
fn list_destinations(map: &ClusterMap, assessment: &Assessment) -> Vec<ShardId> {
    let is_available = |&shard_id: &ShardId| {
        map.slot_moves.is_empty()
            && are_all_replicas_in(map, shard_id, &assessment.healthy_nodes)
            && !is_full(map, assessment, shard_id)
    };
    map.list_shards().filter(is_available).collect()
}

fn group_slots_by_shard(map: &ClusterMap) -> Vec<Vec<Slot>> {
    let mut groups = vec![Vec::new(); map.shards.len()];
    (0..).map(Slot).zip(&map.slot_owners).for_each(|(slot, owner)| groups[owner.index()].push(slot));
    groups
}

/// The source deletes a slot when its owner changes, so all three destination replicas must hold it first.
pub(crate) fn finish_moves(map: &mut ClusterMap, assessment: &Assessment) {
    for (slot, destination) in std::mem::take(&mut map.slot_moves) {
        if are_all_replicas_in(map, destination, &assessment.installed_replicas) {
            map.slot_owners[slot.index()] = destination;
        } else if !is_full(map, assessment, destination) {
            map.slot_moves.insert(slot, destination);
        }
    }
}

/// Gives the shards without slots what fits of those that refuse writes, and then at least an equal share, taken from the shards
/// with the most.
pub(crate) fn fill_empty_shards(map: &mut ClusterMap, assessment: &Assessment) {
    let mut has_slots = vec![false; map.shards.len()];
    map.slot_owners.iter().for_each(|owner| has_slots[owner.index()] = true);
    let mut destinations = list_destinations(map, assessment);
    destinations.retain(|shard_id| !has_slots[shard_id.index()]);
    // Waiting for the new shards that are still starting saves a second round of moves.
    let is_starting = |shard_id: ShardId| {
        !has_slots[shard_id.index()]
            && !destinations.contains(&shard_id)
            && !is_full(map, assessment, shard_id)
            && count_replicas_in(map, shard_id, &assessment.dead_nodes) == 0
    };
    if destinations.is_empty() || map.list_shards().any(is_starting) {
        return;
    }
    let mut groups = group_slots_by_shard(map);
    let (share, mut evacuated_slots) = (compute_fitting_share(map, assessment, &destinations), Vec::new());
    for (source, slots) in map.list_shards().zip(&mut groups) {
        let count = count_evacuated_slots(map, assessment, source, slots.len(), share);
        evacuated_slots.extend(slots.drain(slots.len() - count..));
    }
    let evacuated_count = evacuated_slots.len().div_ceil(destinations.len());
    for destination in destinations {
        let slots = evacuated_slots.split_off(evacuated_slots.len().saturating_sub(evacuated_count));
        map.slot_moves.extend(slots.iter().map(|&slot| (slot, destination)));
        for _ in slots.len()..SLOT_COUNT / map.shards.len() {
            let slot = groups.iter_mut().max_by_key(|slots| slots.len()).and_then(Vec::pop);
            map.slot_moves.extend(slot.map(|slot| (slot, destination)));
        }
    }
}

/// Moves slots from each full shard to those with the fewest, and from each hot shard to the least loaded.
/// `slot_loads` is indexed by slot. A shard whose load is below `min_hot_load` is not hot.
pub(crate) fn relieve_shards(
    map: &mut ClusterMap,
    assessment: &Assessment,
    slot_loads: &[u32],
    min_hot_load: u64,
) {
    let destinations = list_destinations(map, assessment);
    let get_load = |slot: &Slot| u64::from(slot_loads[slot.index()]);
    let groups = group_slots_by_shard(map);
    let mut slot_counts: Vec<u64> = groups.iter().map(|slots| slots.len() as u64).collect();
    let mut loads: Vec<u64> = groups.iter().map(|slots| slots.iter().map(get_load).sum()).collect();
    let mean_load = loads.iter().sum::<u64>() / loads.len() as u64;
    let share = compute_fitting_share(map, assessment, &destinations);
    for (source, mut slots) in map.list_shards().zip(groups) {
        let is_full = is_full(map, assessment, source);
        if !is_full && loads[source.index()] <= min_hot_load.max(mean_load * HOT_LOAD_PERCENT / 100) {
            continue;
        }
        let evacuated_count = count_evacuated_slots(map, assessment, source, slots.len(), share);
        let mut remaining_count = slots.len().div_ceil(SLOTS_PER_MOVED_SLOT).max(evacuated_count);
        slots.sort_by_key(|slot| Reverse(get_load(slot)));
        for slot in slots {
            let (load, costs) = (get_load(&slot), if is_full { &slot_counts } else { &loads });
            let Some(&destination) = destinations.iter().min_by_key(|shard_id| costs[shard_id.index()])
            else {
                return;
            };
            // A slot that would only make another shard hot stays, which prevents endless moves.
            let evens_load = load > 0
                && loads[source.index()] > mean_load
                && loads[destination.index()] + 2 * load <= loads[source.index()];
            if remaining_count > 0 && (is_full || evens_load) {
                remaining_count -= 1;
                slot_counts[destination.index()] += 1;
                loads[destination.index()] += load;
                loads[source.index()] -= load;
                map.slot_moves.insert(slot, destination);
            }
        }
    }
}
