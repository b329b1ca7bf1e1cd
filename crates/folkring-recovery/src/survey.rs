//! Derives from the replicas' positions how much of the log each shard has.
//!
//! An acknowledged write is on two replicas of each touched shard. So the furthest of any two intact replicas has
//! it. If fewer are intact, all three must answer or be declared lost, and the furthest then has all that still exists.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use folkring_consensus::log::EntryLog;
use folkring_wire::batch::{Control, LogGeneration, Position};
use folkring_wire::map::{REPLICA_COUNT, SlotSet};
use folkring_wire::recovery::{Acceptance, ExcerptFilter, LogEnd, ReplicaState};
use folkring_wire::{ClusterMap, MachineId, NodeId, Role, ShardId};

use crate::outdated_shards::EntryKey;
use crate::suffixes::remove_replaced_entries;

/// A replica that is more revisions than this behind its shard gets no slices, and copies a peer instead.
const MAX_REPLICA_LAG: u64 = 1 << 14;

pub(crate) type ReplicaStates = BTreeMap<NodeId, ReplicaState>;

#[derive(Clone)]
pub(crate) struct ShardExtent {
    /// The stable position of the slowest replica that can continue from its own state.
    pub start: Position,
    /// The furthest stable position of a replica.
    pub stable_end: Position,
    /// The position of the furthest replica.
    pub logged_end: Position,
    /// Likewise, with the entries that are kept from the machine logs.
    pub end: Position,
    /// The map version at `end`.
    pub map_version: u64,
    /// The slots that the shard stores at any of its replicas' positions, or in the newest map.
    pub slots: SlotSet,
}

impl ShardExtent {
    pub fn get_end_key(&self) -> EntryKey {
        (self.end.revision, self.map_version)
    }
}

#[derive(Clone)]
pub(crate) struct Survey {
    /// The newest that any replica or this sequencer knows.
    pub map: Arc<ClusterMap>,
    /// The replicas with data of the newest generation that any replica has, and those of `outdated_shards`.
    pub states: ReplicaStates,
    /// The shards that have such a replica.
    pub shards: BTreeMap<ShardId, ShardExtent>,
    /// The shards with slots of which no replica has reached the first map of that generation.
    pub outdated_shards: BTreeSet<ShardId>,
    /// For each of their replicas whose machine log has an unconfirmed write: the positions from the last such write on.
    pub unconfirmed_positions: BTreeMap<NodeId, Vec<Position>>,
    /// The end of a refusal's message.
    pub advice: &'static str,
    generation: LogGeneration,
    reserved_generation: LogGeneration,
}

impl Survey {
    pub fn new(
        map: &Arc<ClusterMap>,
        states: &ReplicaStates,
        lost_machines: &BTreeSet<MachineId>,
        log: &EntryLog,
        is_any_node_absent: bool,
    ) -> Result<Self, String> {
        let advice = match is_any_node_absent {
            true => "start the missing nodes with their disks, or restore a backup",
            false => {
                "every sequencer and replica has answered, so restore a backup unless a lost disk can be attached again"
            }
        };
        map.list_shards().try_for_each(|shard_id| check_quorum(map, states, lost_machines, shard_id))?;
        let reserved_generation = states.values().map(|state| state.reserved_generation).max();
        let get_generation = |state: &ReplicaState| LogGeneration::from_index(state.position.index);
        let (unused_replicas, mut states) = (list_unused_majorities(map, states), states.clone());
        states.retain(|replica, state| {
            (state.has_data || unused_replicas.contains(replica)) && map.nodes.contains_key(replica)
        });
        let generation = states.values().map(get_generation).max().unwrap_or_default();
        // A replica of an earlier generation may have transactions that the previous recovery abandoned. One that has
        // yet to reach this generation's first map may lack loops that the other shards list under earlier indexes.
        states.retain(|_, state| {
            get_generation(state) == generation && state.map_version >= generation.first_map_version()
        });
        let undecided_writes = remove_replaced_entries(&mut states, log, generation);
        let mut survey = Self {
            map: map.clone(),
            states,
            shards: BTreeMap::new(),
            outdated_shards: BTreeSet::new(),
            unconfirmed_positions: BTreeMap::new(),
            advice,
            generation,
            reserved_generation: reserved_generation.unwrap_or_default(),
        };
        let extents =
            map.list_shards().filter_map(|shard_id| Some((shard_id, survey.find_extent(shard_id)?)));
        survey.shards = extents.collect();
        for (replica, index) in undecided_writes {
            if survey
                .shards
                .iter()
                .any(|(&id, extent)| survey.is_replica_of(replica, id) && extent.end.index < index)
            {
                return Err(describe_undecided_write(replica, index, advice));
            }
        }
        Ok(survey)
    }

    /// Fails for a shard with an absent or empty replica, which may have followed the newest generation and served reads.
    pub fn add_outdated_shards(&mut self, states: &ReplicaStates) -> Result<(), String> {
        let map = self.map.clone();
        for shard_id in map.list_shards().filter(|shard_id| map.slot_owners.contains(shard_id)) {
            let replicas = *map.get_replicas(shard_id);
            let has_data = |replica: &NodeId| states.get(replica).is_some_and(|state| state.has_data);
            if self.shards.contains_key(&shard_id) || self.shards.is_empty() || !replicas.iter().any(has_data)
            {
                continue;
            }
            if let Some(replica) = replicas.iter().find(|replica| !has_data(replica)) {
                return Err(format!(
                    "shard {shard_id} has missed the previous recovery, so it needs all its replicas, but \
                     replica node {replica} is absent or empty; {}",
                    self.advice
                ));
            }
            let get_generation = |replica: &NodeId| LogGeneration::from_index(states[replica].position.index);
            let generation = replicas.iter().map(get_generation).max();
            for replica in replicas.into_iter().filter(|replica| Some(get_generation(replica)) == generation)
            {
                let mut state = states[&replica].clone();
                let entries = &mut state.suffix.entries;
                let write_offset = entries.iter().rposition(|entry| !entry.batch.transactions.is_empty());
                if let Some(offset) = write_offset {
                    let positions = entries[offset..].iter().map(|entry| entry.batch.position);
                    self.unconfirmed_positions.insert(replica, positions.collect());
                }
                entries.truncate(write_offset.map_or(0, |offset| offset + 1));
                self.states.insert(replica, state);
            }
            self.shards
                .insert(shard_id, self.find_extent(shard_id).expect("a replica of shard_id was added"));
            self.outdated_shards.insert(shard_id);
        }
        Ok(())
    }

    pub fn is_replica_of(&self, node_id: NodeId, shard_id: ShardId) -> bool {
        self.map.nodes.get(&node_id).is_some_and(|spec| spec.role == Role::Shard(shard_id))
    }

    fn find_extent(&self, shard_id: ShardId) -> Option<ShardExtent> {
        let states = self.states.iter().filter(|(replica, _)| self.is_replica_of(**replica, shard_id));
        let positions = states.clone().map(|(_, state)| state.stable_position);
        let stable_end = positions.clone().max_by_key(|position| position.index)?;
        let logged_end =
            states.clone().map(|(_, state)| state.position).max_by_key(|position| position.index)?;
        let end = states.clone().map(|(_, state)| state.get_end()).max_by_key(|position| position.index)?;
        let is_near = |position: &Position| position.revision.0 + MAX_REPLICA_LAG >= stable_end.revision.0;
        let start = positions.filter(is_near).min_by_key(|position| position.index)?;
        let map_version = states.clone().map(|(_, state)| state.map_version).max()?;
        let mut slots = self.map.collect_stored_slots(shard_id);
        states.flat_map(|(_, state)| state.slots.iter()).for_each(|slot| slots.insert(slot));
        Some(ShardExtent { start, stable_end, logged_end, end, map_version, slots })
    }

    pub fn find_last_generation(&self) -> LogGeneration {
        self.generation.max(self.reserved_generation).max(LogGeneration::from_map_version(self.map.version))
    }

    /// What the surveyed replicas and the committed entries of `log` contribute to `generation`.
    pub fn describe_acceptance(&self, log: &EntryLog, generation: LogGeneration) -> Acceptance {
        let find_shard_end = |&shard_id: &ShardId| {
            let states = self.states.iter().filter(|(replica, _)| self.is_replica_of(**replica, shard_id));
            let ends = states.map(|(_, state)| LogEnd {
                revision: state.get_end().revision,
                log_time: state.suffix.entries.last().map_or(state.log_time, |last| last.batch.log_time),
            });
            ends.max()
        };
        let shard_ends = BTreeSet::from_iter(&self.map.slot_owners).into_iter().filter_map(find_shard_end);
        let shard_ends = BTreeSet::from_iter(shard_ends);
        let own_end = LogEnd { revision: log.applied().position.revision, log_time: log.applied().log_time };
        // A new generation takes no transaction from an order.
        let is_own_log_kept = self.map.wide().stripes.is_empty()
            || generation == LogGeneration::from_index(log.applied().index());
        let ends = shard_ends.last().copied().into_iter().chain(is_own_log_kept.then_some(own_end));
        Acceptance {
            generation,
            end: ends.max().unwrap_or(own_end),
            earliest_shard_end: shard_ends.first().copied().unwrap_or_default(),
        }
    }

    /// Whether every shard can continue with `log`. Fails if a shard contradicts one of its committed entries.
    pub fn is_within_log(&self, log: &EntryLog) -> Result<bool, String> {
        let (commit_index, uncommitted) = (log.applied().index(), log.list_uncommitted_batches());
        let map_versions = uncommitted.iter().filter_map(|batch| match &batch.control {
            Some(Control::Map(map)) => Some(map.version),
            _ => None,
        });
        // A log that lacks the newest map would issue its version again. The first map precedes every log.
        let mut is_within_log =
            self.map.version <= map_versions.fold(log.applied().map.version.max(1), u64::max);
        for (&shard_id, &ShardExtent { end, .. }) in &self.shards {
            if let Some(own) = log.positions().get_position(end.index).filter(|&own| own != end) {
                return Err(format!(
                    "shard {shard_id} is at {end:?}, but sequencer node {} has committed {own:?}; if that \
                     sequencer has the disk of another cluster, move its directory away",
                    log.vote().raft_id.node_id()
                ));
            }
            is_within_log &= if self.generation < LogGeneration::from_index(commit_index) {
                // An earlier attempt has written a snapshot, and no leader was elected.
                log.find_last_recovered_index(shard_id).is_some_and(|index| end.index <= index)
            } else {
                end.index <= commit_index || uncommitted.iter().any(|batch| batch.position == end)
            };
        }
        Ok(is_within_log)
    }

    /// Selects what any replica lacks. Fails if a shard has slots and no data.
    pub fn build_filter(&self) -> Result<ExcerptFilter, String> {
        if let Some(shard_id) = self.map.slot_owners.iter().find(|owner| !self.shards.contains_key(owner)) {
            return Err(format!("no replica of shard {shard_id} has its data; {}", self.advice));
        }
        let mut filter = ExcerptFilter::default();
        self.shards.values().for_each(|extent| filter.add_slots(extent.start.index, &extent.slots));
        // Where the other shards left the generation of an outdated one is not known yet.
        self.outdated_shards.iter().for_each(|shard_id| filter.add_slots(0, &self.shards[shard_id].slots));
        Ok(filter)
    }
}

pub(crate) fn describe_undecided_write(replica: NodeId, index: u64, advice: &str) -> String {
    format!(
        "the machine log of replica node {replica} has a write at log index {index}, and no disk shows whether it \
         was committed; {advice}"
    )
}

/// The replicas that show that their shard has acknowledged nothing, so that its empty state is complete.
fn list_unused_majorities(map: &ClusterMap, states: &ReplicaStates) -> Vec<NodeId> {
    let is_unused = |replica: &NodeId| states.get(replica).is_some_and(|state| state.is_unused);
    let unused_replicas =
        map.shards.iter().map(|shard| Vec::from_iter(shard.replicas.into_iter().filter(is_unused)));
    unused_replicas.filter(|replicas| replicas.len() > REPLICA_COUNT / 2).flatten().collect()
}

fn check_quorum(
    map: &ClusterMap,
    states: &ReplicaStates,
    lost_machines: &BTreeSet<MachineId>,
    shard_id: ShardId,
) -> Result<(), String> {
    let replicas = map.get_replicas(shard_id);
    let answers = replicas.iter().filter_map(|replica| Some((replica, states.get(replica)?)));
    // The newest replica may have replaced another one in a map that the shard has not applied. It can then lack a write
    // that was acknowledged with its predecessor's disk.
    let is_map_applied = answers.clone().any(|(_, state)| state.has_data && state.map_version == map.version);
    let possible_successor = replicas.iter().max().filter(|_| !is_map_applied);
    let is_intact = |&(replica, state): &(&NodeId, &ReplicaState)| {
        state.has_data
            && !state.has_lost_data
            && (state.has_original_disk || Some(replica) != possible_successor)
    };
    let intact_count = answers.filter(is_intact).count();
    let is_silent =
        |id: &&NodeId| !states.contains_key(id) && !lost_machines.contains(&map.nodes[id].machine_id);
    let silent: Vec<_> = replicas.iter().filter(is_silent).map(|id| id.0).collect();
    if silent.is_empty() || intact_count > REPLICA_COUNT / 2 {
        return Ok(());
    }
    Err(format!(
        "replica nodes {silent:?} of shard {shard_id} do not answer, and may have the only copy of an \
         acknowledged write; start them, with empty directories if their disks are lost"
    ))
}
