//! Follows the committed log into a new generation.
//!
//! A recovery may drop a transaction that no touched shard had. Here it becomes an empty transaction, so the checks fail
//! if it was acknowledged or if a replica still has a part of it. Any other transaction must be on all of its shards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use folkring_book::Revision;
use folkring_wire::batch::{CommittedBatch, Control, LogGeneration};
use folkring_wire::recovery::RecoveryRequest;
use folkring_wire::{ClusterMap, ShardId};

use super::{CommittedLog, LoggedTransaction};
use crate::Microseconds;

/// Half of the least gap between the revisions of two generations.
const MAX_PENDING_REVISION_COUNT: u64 = 1 << 31;

/// A generation that the reference log has not entered yet.
#[derive(Debug, Default)]
struct LaterGeneration {
    /// The revision after which it continues, and its first map.
    start: Option<(Revision, Arc<ClusterMap>)>,
    /// What each shard had when it was built.
    shard_indexes: BTreeMap<ShardId, u64>,
    /// The transactions that it has sent to a shard.
    completed_revisions: BTreeSet<Revision>,
}

#[derive(Debug, Default)]
pub(super) struct Generations {
    pub current: LogGeneration,
    later: BTreeMap<LogGeneration, LaterGeneration>,
    /// The last revision of each earlier generation, and the start revision of its successor.
    gaps: Vec<(u64, u64)>,
    dropped_revisions: BTreeSet<Revision>,
}

impl Generations {
    pub fn observe_batch(&mut self, batch: &CommittedBatch) {
        let generation = LogGeneration::from_index(batch.position.index);
        if generation > self.current {
            let later = self.later.entry(generation).or_default();
            later.completed_revisions.extend(batch.decode_transactions().map(|logged| logged.revision));
            if let Some(Control::Map(map)) = &batch.control
                && map.version == generation.first_map_version()
            {
                later.start = Some((batch.position.revision, map.clone()));
            }
        }
    }
}

impl CommittedLog {
    pub(crate) fn observe_recovery_request(&mut self, shard_id: ShardId, request: &RecoveryRequest) {
        match request {
            &RecoveryRequest::ResumeIn { generation, last_index } => {
                self.generations
                    .later
                    .entry(generation)
                    .or_default()
                    .shard_indexes
                    .insert(shard_id, last_index);
            }
            RecoveryRequest::StorePage { generation, slices, .. } => {
                let transactions = slices.iter().flat_map(CommittedBatch::decode_transactions);
                let later = self.generations.later.entry(*generation).or_default();
                later.completed_revisions.extend(transactions.map(|logged| logged.revision));
            }
            _ => {}
        }
    }

    /// Continues in the newest generation that has started. Every shard must be current.
    pub(crate) fn follow_generation(&mut self, now: Microseconds) {
        if let Some((&newest, _)) = self.generations.later.iter().rfind(|(_, later)| later.start.is_some()) {
            self.enter_generation(now, newest);
            self.generations.later.retain(|&generation, _| generation > newest);
        }
    }

    fn enter_generation(&mut self, now: Microseconds, generation: LogGeneration) {
        let LaterGeneration { start, shard_indexes, completed_revisions } =
            self.generations.later.remove(&generation).expect("the generation was observed");
        let (start_revision, map) = start.expect("the generation has started");
        let source = shard_indexes.values().map(|&index| LogGeneration::from_index(index)).max();
        if let Some(source) = source.filter(|&source| source > self.generations.current) {
            self.enter_generation(now, source);
        }
        // A generation between the two has reached no shard. The checks fail if a client has seen one of its transactions.
        let skipped_revisions = Revision(self.last_revision.0 + MAX_PENDING_REVISION_COUNT)..start_revision;
        self.pending.retain(|revision, _| !skipped_revisions.contains(revision));
        let end_index = LogGeneration(self.generations.current.0 + 1).first_index();
        let revisions = self.positions.range(..end_index).map(|(_, position)| position.revision);
        // The last transactions may have been seen only in slices that the recovery has given new indexes.
        let observed_revision =
            self.pending.range(..start_revision).next_back().map(|(&revision, _)| revision);
        let last_revision = revisions.chain(observed_revision).fold(self.last_revision, Ord::max);
        for revision in (self.last_revision.0 + 1..=last_revision.0).map(Revision) {
            let changes = self.projected_changes.remove(&revision).unwrap_or_default();
            let unsent = LoggedTransaction { revision, changes, ..Default::default() };
            self.pending.entry(revision).or_insert(unsent);
        }
        self.apply_pending(now);
        let generations = &mut self.generations;
        let previous_start = generations.gaps.last().map_or(0, |gap| gap.1);
        for logged in self.transactions.iter_mut().filter(|logged| logged.revision.0 > previous_start) {
            let LoggedTransaction { revision, observed_at, .. } = *logged;
            let was_stored = |&slot| {
                let last = self.positions.range(..=shard_indexes[&map.get_slot_owner(slot)]).next_back();
                last.is_some_and(|(_, last)| revision <= last.revision)
            };
            if !logged.slots.iter().any(was_stored) && !completed_revisions.contains(&revision) {
                generations.dropped_revisions.insert(revision);
                *logged = LoggedTransaction { revision, observed_at, ..Default::default() };
            }
        }
        self.offers.retain(|_, versions| {
            versions.retain(|offer| !generations.dropped_revisions.contains(&offer.version));
            !versions.is_empty()
        });
        generations.current = LogGeneration::from_map_version(map.version);
        generations.gaps.push((last_revision.0, start_revision.0));
        self.last_revision = start_revision;
        self.apply_pending(now);
    }

    /// The last revision that the shard has kept through each recovery up to the generation of `index`.
    /// It is `None` if this log has entered that generation, because it then lacks the dropped transactions itself.
    pub(crate) fn find_kept_revision(&self, shard_id: ShardId, index: u64) -> Option<Revision> {
        let generations = self.generations.later.range(..=LogGeneration::from_index(index));
        let last_index = generations.filter_map(|(_, later)| later.shard_indexes.get(&shard_id)).min()?;
        let last = self.positions.range(..=last_index).next_back();
        Some(last.map_or(Revision(0), |(_, position)| position.revision))
    }

    pub fn dropped_revisions(&self) -> &BTreeSet<Revision> {
        &self.generations.dropped_revisions
    }

    /// Returns what `revision` would be if no generation had skipped any.
    pub(crate) fn remove_gaps(&self, revision: u64) -> u64 {
        let gaps = self.generations.gaps.iter();
        revision - gaps.map(|&(last, start)| revision.clamp(last, start) - last).sum::<u64>()
    }
}
