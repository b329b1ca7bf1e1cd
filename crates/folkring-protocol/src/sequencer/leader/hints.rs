//! Writes [hints](crate::hints) for the shards that lag, and tracks how far a majority of the witness has them.

use std::collections::BTreeMap;

use folkring_book::Revision;

use super::durability::DurabilityTracker;
use crate::hints::{Hint, HintMessage, HintRange};
use crate::map::REPLICA_COUNT;
use crate::sequencer::health::HealthTable;
use crate::sequencer::log::EntryLog;
use crate::{ClusterMap, Context, Instant, MachineId, Message, NodeId, Role, ShardId};

/// Without new transactions, hints are extended this often per `revision_retention`. They then always reach the part of the
/// log that the other shards still have.
const REFRESH_COUNT: u32 = 4;
/// Another shard becomes the witness if a majority stores no hint for this many `stream_timeout`s. Its reports can reach the
/// leader through other nodes, but hints need a direct link and free disk space.
const WITNESS_TIMEOUT_COUNT: u32 = 4;

#[derive(Default)]
struct WitnessReplica {
    ranges: Vec<HintRange>,
    is_reading: bool,
    awaits_reply: bool,
    /// When the last write or probe started.
    written_at: Option<Instant>,
    /// The log index that it was to reach. A write has a limited size, so it can end earlier.
    end_index: u64,
}

/// The log index and the revision up to which the shard and the hints with `ranges` have the shard's slices.
fn find_covered_end(ranges: &[HintRange], log: &EntryLog, shard_id: ShardId) -> (u64, Revision) {
    let index = log.find_first_missing_slice(shard_id);
    let range = ranges.iter().find(|range| range.contains_index(shard_id, index));
    range.map_or((index, Revision(0)), |range| (range.last.index, range.last.revision))
}

/// The machines of the shard's replicas, which the shards of one storage group have in common.
fn list_machines(map: &ClusterMap, shard_id: ShardId) -> [MachineId; REPLICA_COUNT] {
    map.get_replicas(shard_id).map(|replica| map.nodes[&replica].machine_id)
}

fn find_median<T: Copy + Ord>(mut values: [T; REPLICA_COUNT]) -> T {
    values.sort_unstable();
    values[REPLICA_COUNT / 2]
}

#[derive(Default)]
pub(in crate::sequencer) struct HintWriter {
    /// By shard: an earlier commit revision that it has yet to sync, and since when.
    lag_timers: Vec<(Revision, Instant)>,
    replicas: BTreeMap<NodeId, WitnessReplica>,
    /// While a transaction waits for its hint: the witness, and the log index up to which its majority has hints.
    progress: Option<(ShardId, u64)>,
    progressed_at: Instant,
    /// The time of the first poll. The witness must not change with the order in which the first health reports arrive.
    started_at: Option<Instant>,
    /// A replica has no log before the end of its copy, so until this time hints are extended every `stream_timeout`.
    copying_until: Instant,
    /// When each shard last timed out as the witness.
    timeout_times: BTreeMap<ShardId, Instant>,
    /// When a witness with a replica on each machine last timed out. The other shards there probably have the same fault.
    machine_timeout_times: BTreeMap<MachineId, Instant>,
    /// Each replica's last report, also from before the election. It may be outdated, so it only selects where a write starts.
    pub reported_ranges: BTreeMap<NodeId, Vec<HintRange>>,
}

impl HintWriter {
    pub fn record_ranges(&mut self, from: NodeId, ranges: Vec<HintRange>) {
        if let Some(replica) = self.replicas.get_mut(&from) {
            (replica.ranges, replica.awaits_reply) = (ranges.clone(), false);
        }
        self.reported_ranges.insert(from, ranges);
    }

    fn find_reported_index(&self, log: &EntryLog, replica: NodeId, shard_id: ShardId) -> u64 {
        find_covered_end(self.reported_ranges.get(&replica).map_or(&[], Vec::as_slice), log, shard_id).0
    }

    pub fn finish_read(&mut self, context: &mut Context, to: NodeId, hints: Vec<Hint>) {
        let Some(replica) = self.replicas.get_mut(&to) else { return };
        (replica.is_reading, replica.awaits_reply) = (false, !hints.is_empty());
        if replica.awaits_reply {
            context.count_event("sequencer_hint_writes");
            context.send_message(to, Message::Hint(HintMessage::Store(hints)));
        }
    }

    fn list_lagging_shards(
        &mut self,
        context: &Context,
        log: &EntryLog,
        tracker: &DurabilityTracker,
    ) -> Vec<ShardId> {
        let (state, durable_revisions) = (log.applied(), &tracker.durability().shard_revisions);
        let timeout =
            context.settings.stream_timeout().min(context.settings.revision_retention() / REFRESH_COUNT);
        self.lag_timers.resize(durable_revisions.len(), (Revision(0), context.now));
        let is_lagging = |shard_id: &ShardId| {
            let timer = &mut self.lag_timers[shard_id.index()];
            if durable_revisions[shard_id.index()] >= timer.0 {
                *timer = (state.position.revision, context.now);
            }
            context.now > timer.1 + timeout
        };
        state.map.list_shards().filter(is_lagging).collect()
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        log: &EntryLog,
        health: &HealthTable,
        tracker: &mut DurabilityTracker,
    ) {
        let (map, lagging) = (&log.applied().map, self.list_lagging_shards(context, log, tracker));
        let are_reports_due =
            context.now >= *self.started_at.get_or_insert(context.now) + context.settings.health_timeout();
        // A shard that has failed after its last sync does not lag.
        let is_silent = |&shard_id: &ShardId| {
            let replicas = map.get_replicas(shard_id).iter();
            are_reports_due
                && replicas.filter(|&&replica| health.get_report(context, replica).is_some()).count()
                    <= REPLICA_COUNT / 2
        };
        let candidates =
            map.list_shards().filter(|shard_id| !lagging.is_empty() && !lagging.contains(shard_id));
        let get_rank = |shard_id: &ShardId| {
            let machine_times =
                list_machines(map, *shard_id).map(|machine_id| self.machine_timeout_times.get(&machine_id));
            (is_silent(shard_id), find_median(machine_times), self.timeout_times.get(shard_id))
        };
        let Some(witness) = candidates.min_by_key(get_rank) else {
            self.progress = None;
            return self.replicas.clear();
        };
        let is_rebuilding = tracker.reports().values().any(|report| report.map_version.is_none());
        if is_rebuilding || !map.joining_nodes.is_empty() || !map.slot_moves.is_empty() {
            self.copying_until = context.now + context.settings.health_timeout();
        }
        self.replicas.retain(|node_id, _| map.nodes.contains_key(node_id));
        // This includes joining nodes, because a predecessor's hints are deleted with it.
        for node_id in map.list_nodes(Role::Shard(witness)) {
            self.start_due_write(context, log, tracker, node_id, &lagging);
        }
        let mut incomplete_indexes = Vec::new();
        for shard_id in lagging {
            let find_majority_end = |other_id| {
                let find_end =
                    |node_id| Some(find_covered_end(&self.replicas.get(&node_id)?.ranges, log, shard_id));
                find_median(map.get_replicas(other_id).map(find_end))
            };
            // An earlier witness may only have been slow, so its late replies count too.
            let ends = map.list_shards().filter_map(find_majority_end);
            let (index, revision) = ends.max().expect("start_due_write has added the witness's replicas");
            tracker.record_hinted_revision(shard_id, revision);
            incomplete_indexes.extend(tracker.has_unsynced_commit(shard_id, revision).then_some(index));
        }
        let progress = incomplete_indexes.into_iter().min().map(|index| (witness, index));
        if std::mem::replace(&mut self.progress, progress) != progress || progress.is_none() {
            self.progressed_at = context.now;
        } else if context.now
            >= self.progressed_at + context.settings.stream_timeout() * WITNESS_TIMEOUT_COUNT
        {
            self.timeout_times.insert(witness, context.now);
            self.machine_timeout_times
                .extend(list_machines(map, witness).map(|machine_id| (machine_id, context.now)));
        }
    }

    fn start_due_write(
        &mut self,
        context: &mut Context,
        log: &EntryLog,
        tracker: &DurabilityTracker,
        node_id: NodeId,
        lagging: &[ShardId],
    ) {
        let mut after_indexes = BTreeMap::from_iter(
            lagging.iter().map(|&shard_id| (shard_id, self.find_reported_index(log, node_id, shard_id))),
        );
        let (replica, settings) = (self.replicas.entry(node_id).or_default(), &context.settings);
        let lacks_transactions = |&shard_id: &ShardId| {
            let (index, revision) = find_covered_end(&replica.ranges, log, shard_id);
            index < replica.end_index || tracker.has_unsynced_commit(shard_id, revision)
        };
        let interval = if replica.awaits_reply {
            settings.stream_timeout()
        } else if lagging.iter().any(lacks_transactions) {
            settings.stream_heartbeat()
        } else if context.now < self.copying_until {
            settings.stream_timeout().min(settings.revision_retention() / REFRESH_COUNT)
        } else {
            settings.revision_retention() / REFRESH_COUNT
        };
        if replica.is_reading || replica.written_at.is_some_and(|time| !context.is_due(time + interval)) {
            return;
        }
        // The hints may still be in transit, and copies of them would saturate a slow link.
        if replica.awaits_reply {
            replica.written_at = Some(context.now);
            return context.send_message(node_id, Message::Hint(HintMessage::Probe));
        }
        // A recovery continues from the furthest shard, so no hint may be beyond the replica that stores it.
        let end_index = tracker
            .reports()
            .get(&node_id)
            .map_or(0, |report| report.durable_index)
            .min(log.applied().index());
        after_indexes.retain(|_, index| *index < end_index);
        replica.is_reading = log.start_hint_read(context, node_id, after_indexes, end_index);
        if replica.is_reading {
            (replica.written_at, replica.end_index) = (Some(context.now), end_index);
        }
    }
}
