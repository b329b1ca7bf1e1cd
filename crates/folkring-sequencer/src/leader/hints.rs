//! Makes a witness collect [hints](folkring_wire::hints) for the shards that lag, and tracks how far its majority has them.
//!
//! A replaced replica deletes its log and its hints, and a successor's copy includes neither. So this module also decides
//! whether a recovery could still complete every other shard without them.

use std::collections::{BTreeMap, BTreeSet};

use folkring_book::{Revision, SLOT_COUNT, Slot};
use folkring_consensus::log::EntryLog;
use folkring_controller::health::HealthTable;
use folkring_role::Context;
use folkring_wire::hints::{HintMessage, HintRange, HintRequest, LaggingShard};
use folkring_wire::map::REPLICA_COUNT;
use folkring_wire::{ClusterMap, Instant, MachineId, Message, NodeId, Role, ShardId};

use super::durability::DurabilityTracker;

/// Without new transactions, hints are extended this often per `revision_retention`. They then always reach the part of the
/// log that the other shards still have.
const REFRESH_COUNT: u32 = 4;
/// Another shard becomes the witness if a majority stores no hint for this many `stream_timeout`s. Its reports can reach the
/// leader through other nodes, but hints need a direct link and free disk space.
const WITNESS_TIMEOUT_COUNT: u32 = 4;

#[derive(Default)]
struct WitnessReplica {
    ranges: Vec<HintRange>,
    awaits_reply: bool,
    /// When the last request was sent.
    written_at: Option<Instant>,
    /// The log index that it was to reach. A map can end the collection earlier.
    end_index: u64,
}

/// A joining replica that has finished its copy.
struct Successor {
    incarnation: u64,
    /// Its log has every transaction of its shard after this revision.
    copy_revision: Revision,
    copied_at: Instant,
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

/// The highest `find_end` that a majority of the witness's replicas reaches, under the planned map too.
fn find_majority_end<T: Copy + Ord>(
    map: &ClusterMap,
    tracker: &DurabilityTracker,
    witness: ShardId,
    find_end: impl Fn(NodeId) -> T,
) -> T {
    let next_shard = tracker.next_map().and_then(|next| next.shards.get(witness.index()));
    let next_end = next_shard.map(|shard| find_median(shard.replicas.map(&find_end)));
    next_end.into_iter().fold(find_median(map.get_replicas(witness).map(&find_end)), Ord::min)
}

#[derive(Default)]
pub(crate) struct HintWriter {
    /// By shard: an earlier commit revision that it has yet to sync, and since when.
    lag_timers: Vec<(Revision, Instant)>,
    replicas: BTreeMap<NodeId, WitnessReplica>,
    successors: BTreeMap<NodeId, Successor>,
    /// While hints are outstanding: the witness, whether no transaction waits for them, and the log index up to which a
    /// majority has hints.
    progress: Option<(ShardId, bool, u64)>,
    progressed_at: Instant,
    /// The time of the first poll. The witness must not change with the order in which the first health reports arrive.
    started_at: Option<Instant>,
    /// A replica has no log before the end of its copy, so until this time hints are extended every `stream_timeout`.
    copying_until: Instant,
    /// When each shard last timed out as the witness.
    timeout_times: BTreeMap<ShardId, Instant>,
    /// When a witness with a replica on each machine last timed out. The other shards there probably have the same fault.
    machine_timeout_times: BTreeMap<MachineId, Instant>,
    /// Each replica's last report, also from before the election. A lost disk outdates it, so it makes no revision stable.
    pub reported_ranges: BTreeMap<NodeId, Vec<HintRange>>,
}

impl HintWriter {
    pub fn record_ranges(&mut self, from: NodeId, ranges: Vec<HintRange>) {
        if let Some(replica) = self.replicas.get_mut(&from) {
            (replica.ranges, replica.awaits_reply) = (ranges.clone(), false);
        }
        self.reported_ranges.insert(from, ranges);
    }

    fn find_reported_end(&self, log: &EntryLog, replica: NodeId, shard_id: ShardId) -> (u64, Revision) {
        find_covered_end(self.reported_ranges.get(&replica).map_or(&[], Vec::as_slice), log, shard_id)
    }

    /// The joining replicas whose predecessors a recovery could still need. That ends when each other shard has its
    /// transactions up to the successor's copy and the stable revision: synced, or as hints on the successor or a witness.
    pub fn list_waiting_successors(&self, log: &EntryLog, tracker: &DurabilityTracker) -> BTreeSet<NodeId> {
        let (map, durability) = (&log.applied().map, tracker.durability());
        let is_waiting = |node_id: &NodeId| {
            let Role::Shard(own_id) = map.nodes[node_id].role else { return false };
            let Some(successor) = self.successors.get(node_id) else { return true };
            let is_covered = |(shard_id, &durable_revision): (ShardId, &Revision)| {
                let is_sufficient = |revision: Revision| {
                    revision >= successor.copy_revision
                        && (revision >= durability.stable_revision
                            || !tracker.has_unsynced_commit(shard_id, revision))
                };
                let find_end = |replica| self.find_reported_end(log, replica, shard_id).1;
                let is_stored_on = |witness| {
                    // The predecessors in its own shard can all leave with the same map.
                    let find_remaining_end = |replica| {
                        let mut joins = map.joining_nodes.iter().filter(|_| witness == own_id);
                        let join = joins.find(|&(_, &predecessor)| predecessor == Some(replica));
                        find_end(join.map_or(replica, |(&successor, _)| successor))
                    };
                    is_sufficient(find_majority_end(map, tracker, witness, find_remaining_end))
                };
                shard_id == own_id
                    || is_sufficient(durable_revision)
                    || is_sufficient(find_end(*node_id))
                    || map.list_shards().any(is_stored_on)
            };
            !map.list_shards().zip(&durability.shard_revisions).all(is_covered)
        };
        map.joining_nodes
            .keys()
            .copied()
            .filter(|node_id| map.joining_nodes[node_id].is_some())
            .filter(is_waiting)
            .collect()
    }

    fn record_successors(&mut self, context: &Context, map: &ClusterMap, tracker: &DurabilityTracker) {
        let get_report = |node_id: &NodeId| {
            tracker
                .reports()
                .get(node_id)
                .filter(|report| report.map_version.is_some() && map.joining_nodes.contains_key(node_id))
        };
        self.successors.retain(|node_id, successor| {
            // A rebuild or a new disk changes the incarnation.
            let is_valid =
                get_report(node_id).is_some_and(|report| report.incarnation == successor.incarnation);
            if !is_valid && map.joining_nodes.contains_key(node_id) {
                self.reported_ranges.remove(node_id);
            }
            is_valid
        });
        for report in map.joining_nodes.keys().filter_map(get_report) {
            self.successors.entry(report.replica).or_insert(Successor {
                incarnation: report.incarnation,
                copy_revision: report.durable_revision,
                copied_at: context.now,
            });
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
        let witness = candidates.min_by_key(get_rank);
        self.record_successors(context, map, tracker);
        if lagging.is_empty() {
            self.progress = None;
            return self.replicas.clear();
        }
        let is_rebuilding = tracker.reports().values().any(|report| report.map_version.is_none());
        if is_rebuilding || !map.joining_nodes.is_empty() || !map.slot_moves.is_empty() {
            self.copying_until = context.now + context.settings.health_timeout();
        }
        self.replicas.retain(|node_id, _| {
            map.nodes.contains_key(node_id) && (witness.is_some() || map.joining_nodes.contains_key(node_id))
        });
        // A successor for which no witness stores the hints in time gets them itself, so a replacement needs no other shard.
        let witness_timeout = context.settings.stream_timeout() * WITNESS_TIMEOUT_COUNT;
        let mut recipients = self.list_waiting_successors(log, tracker);
        recipients.retain(|node_id| {
            self.successors
                .get(node_id)
                .is_some_and(|successor| context.now >= successor.copied_at + witness_timeout)
        });
        // This includes joining nodes, because a predecessor's hints are deleted with it.
        recipients.extend(witness.into_iter().flat_map(|witness| map.list_nodes(Role::Shard(witness))));
        for node_id in recipients {
            self.start_due_write(context, log, tracker, node_id, &lagging);
        }
        let Some(witness) = witness else {
            self.progress = None;
            return;
        };
        let get_end_index = |node_id| self.replicas[&node_id].end_index;
        let end_index = find_median(map.get_replicas(witness).map(get_end_index));
        let mut outstanding = Vec::new();
        for shard_id in lagging {
            let find_end =
                |node_id| Some(find_covered_end(&self.replicas.get(&node_id)?.ranges, log, shard_id));
            // An earlier witness may only have been slow, so its late replies count too.
            let ends =
                map.list_shards().filter_map(|other_id| find_majority_end(map, tracker, other_id, find_end));
            let (index, revision) = ends.max().expect("start_due_write has added the witness's replicas");
            tracker.record_hinted_revision(shard_id, revision);
            let is_extension = !tracker.has_unsynced_commit(shard_id, revision);
            outstanding.extend((!is_extension || index < end_index).then_some((
                witness,
                is_extension,
                index,
            )));
        }
        let progress = outstanding.into_iter().min();
        let timeout = match progress {
            // No read waits, and the next witness would need the log of the whole outage.
            Some((_, true, _)) => witness_timeout.max(context.settings.revision_retention() / REFRESH_COUNT),
            _ => witness_timeout,
        };
        if std::mem::replace(&mut self.progress, progress) != progress || progress.is_none() {
            self.progressed_at = context.now;
        } else if context.now >= self.progressed_at + timeout {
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
        let mut starts = Vec::from_iter(
            lagging.iter().map(|&shard_id| (self.find_reported_end(log, node_id, shard_id), shard_id)),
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
        if replica.written_at.is_some_and(|time| !context.is_due(time + interval)) {
            return;
        }
        // A recovery continues from the furthest shard, so no hint may be beyond the replica that stores it.
        let end_index = tracker
            .reports()
            .get(&node_id)
            .map_or(0, |report| report.durable_index)
            .min(log.applied().index());
        starts.retain(|&((index, _), _)| index < end_index);
        if let Some(request) = build_request(log, tracker, starts, end_index) {
            (replica.written_at, replica.end_index, replica.awaits_reply) =
                (Some(context.now), end_index, true);
            context.count_event("sequencer_hint_writes");
            context.send_message(node_id, Message::Hint(HintMessage::Collect(request)));
        }
    }
}

/// `starts` has the log index and the revision after which each shard needs hints.
fn build_request(
    log: &EntryLog,
    tracker: &DurabilityTracker,
    mut starts: Vec<((u64, Revision), ShardId)>,
    mut last_index: u64,
) -> Option<HintRequest> {
    starts.sort_unstable();
    let &((after_index, after_revision), _) = starts.first()?;
    let map = log.find_map_after(after_index);
    if map.is_none() {
        starts.truncate(1);
        last_index = last_index.min(log.get_base_index());
    }
    let shards = starts.into_iter().map(|((after_index, _), shard_id)| {
        // The leader does not count the transactions of a moving slot for its destination.
        let settled_map =
            map.filter(|map| !map.slot_moves.values().any(|&destination| destination == shard_id));
        LaggingShard {
            shard_id,
            after_index,
            slots: map.map_or_else(
                || (0..SLOT_COUNT as u16).map(Slot).collect(),
                |map| map.collect_stored_slots(shard_id),
            ),
            last_touched: settled_map.map_or(Revision(u64::MAX), |_| tracker.get_last_touched(shard_id)),
        }
    });
    Some(HintRequest {
        shards: shards.collect(),
        after_index,
        after_revision,
        last_index,
        is_retained: map.is_none(),
    })
}
