//! What a majority of each shard has synced, which revisions are stable, and which shards must refuse new writes.

use std::collections::BTreeMap;
use std::sync::Arc;

use folkring_book::{Refusal, Revision};
use folkring_role::Context;
use folkring_wire::batch::LogGeneration;
use folkring_wire::certification::Durability;
use folkring_wire::map::{REPLICA_COUNT, ShardSpec};
use folkring_wire::report::DurableReport;
use folkring_wire::sequencer::entry::{AppliedState, ResumeIndexes};
use folkring_wire::{ClusterMap, Instant, NodeId, Role, ShardId};

/// The replicas hold the unstable transactions in memory, so writes are refused beyond this many for each shard.
const MAX_UNSTABLE_COUNT_PER_SHARD: u64 = 1 << 18;

/// A shard is fenced while it takes longer than `fence_timeout` to sync a committed revision.
#[derive(Clone, Copy)]
struct FenceTimer {
    last_touched: Revision,
    awaited: Revision,
    awaited_since: Instant,
    /// When a majority last reported a higher revision.
    advanced_at: Option<Instant>,
}

/// A planned map. Until it commits or is dropped, a write must be durable on a majority of its replicas too.
struct NextMap {
    map: Arc<ClusterMap>,
    /// The commit index when that rule began.
    start_index: u64,
}

#[derive(Default)]
pub(crate) struct DurabilityTracker {
    reports: BTreeMap<NodeId, DurableReport>,
    durability: Durability,
    /// By shard. Unlike `durability`, these can be beyond the commit revision.
    synced_revisions: Vec<Revision>,
    /// By shard: another shard has stored hints of all its transactions up to this revision.
    hinted_revisions: Vec<Revision>,
    fence_timers: Vec<FenceTimer>,
    refusals: Vec<Option<Refusal>>,
    has_storage_relays: bool,
    /// The map of `durability`.
    map: Arc<ClusterMap>,
    next_map: Option<NextMap>,
    /// The first map version with the slot owners of `map`.
    owners_version: u64,
}

impl DurabilityTracker {
    pub fn durability(&self) -> &Durability {
        &self.durability
    }

    /// The entries that are usually on their way to being durable. Storage relays make that way three times as long and
    /// stripes twice, but no machine slower, so they lengthen the wait for durability instead of the tick. See
    /// `journal/leader-roofline.md` and `journal/scale-ten.md`.
    pub fn pipeline_depth(&self) -> u32 {
        match (self.has_storage_relays, self.map.wide().stripes.is_empty()) {
            (true, _) => 3,
            (false, false) => 2,
            (false, true) => 1,
        }
    }

    pub fn refusals(&self) -> &[Option<Refusal>] {
        &self.refusals
    }

    /// Whether a majority of the shard has synced a write within the lifetime of a health report.
    pub fn has_recent_sync(&self, context: &Context, shard_id: ShardId) -> bool {
        let advanced_at = self.fence_timers.get(shard_id.index()).and_then(|timer| timer.advanced_at);
        advanced_at.is_some_and(|time| context.now < time + context.settings.health_timeout())
    }

    pub fn reports(&self) -> &BTreeMap<NodeId, DurableReport> {
        &self.reports
    }

    pub fn next_map(&self) -> Option<&Arc<ClusterMap>> {
        self.next_map.as_ref().map(|next| &next.map)
    }

    /// Recounts all reports if the map has changed, because a replaced replica no longer counts.
    pub fn update_map(&mut self, context: &Context, state: &AppliedState) {
        if self.durability.map_version == state.map.version {
            return;
        }
        let (shard_count, revision) = (state.map.shards.len(), state.position.revision);
        self.durability.map_version = state.map.version;
        self.durability.shard_revisions = vec![Revision(0); shard_count];
        self.next_map = None;
        self.has_storage_relays = state.map.list_nodes(Role::STORAGE_RELAY).next().is_some();
        self.reports.retain(|replica, _| state.map.nodes.contains_key(replica));
        // A shard that a later map adds has no transaction yet. Its replicas can start only when that map is stable.
        let last_touched = if self.fence_timers.is_empty() { revision } else { Revision(0) };
        self.fence_timers.resize(
            shard_count,
            FenceTimer { last_touched, awaited: last_touched, awaited_since: context.now, advanced_at: None },
        );
        let previous_map = std::mem::replace(&mut self.map, state.map.clone());
        for (owner, _) in
            state.map.slot_owners.iter().zip(&previous_map.slot_owners).filter(|(new, old)| new != old)
        {
            // The new owner becomes responsible for the earlier transactions of the slot.
            self.fence_timers[owner.index()].last_touched = revision;
            self.owners_version = state.map.version;
        }
        self.synced_revisions.resize(shard_count, Revision(0));
        self.hinted_revisions = vec![Revision(0); shard_count];
        self.refusals.resize(shard_count, None);
        state.map.list_shards().for_each(|shard_id| self.update_shard(context, state, shard_id));
    }

    /// Replaces the planned map.
    pub fn set_next_map(&mut self, context: &Context, state: &AppliedState, map: Option<Arc<ClusterMap>>) {
        self.update_map(context, state);
        let previous = self.next_map.take();
        self.next_map = map.map(|map| {
            let previous = previous.filter(|previous| previous.map.shards == map.shards);
            NextMap { map, start_index: previous.map_or(state.index(), |previous| previous.start_index) }
        });
        state.map.list_shards().for_each(|shard_id| self.update_shard(context, state, shard_id));
    }

    /// Whether every acknowledged write is on each shard's successors, or on a majority of its planned replicas. A replica
    /// that the map replaces deletes its data, and could otherwise be one of the only two that have a write.
    pub fn is_next_map_durable(&self, state: &AppliedState) -> bool {
        let Some(NextMap { map, start_index }) = &self.next_map else { return false };
        let has_writes = |replica: &&NodeId| {
            self.reports.get(replica).is_some_and(|report| report.durable_index >= *start_index)
        };
        map.shards.iter().zip(&state.map.shards).all(|(next, current)| {
            next.replicas.iter().all(|replica| current.replicas.contains(replica) || has_writes(&replica))
                || next.replicas.iter().filter(has_writes).count() > REPLICA_COUNT / 2
        })
    }

    /// Counts the entries that were synced before they committed. Another leader could reuse uncommitted revisions.
    pub fn follow_commits(&mut self, context: &Context, state: &AppliedState) {
        self.update_map(context, state);
        for (durable, &synced) in self.durability.shard_revisions.iter_mut().zip(&self.synced_revisions) {
            *durable = synced.min(state.position.revision);
        }
    }

    pub fn record_reports(&mut self, context: &Context, state: &AppliedState, reports: Vec<DurableReport>) {
        self.update_map(context, state);
        for report in reports {
            let Some(Role::Shard(shard_id)) = state.map.nodes.get(&report.replica).map(|spec| spec.role)
            else {
                continue;
            };
            // Another incarnation may have an older disk, so its report replaces a higher one.
            let is_reordered = self.reports.get(&report.replica).is_some_and(|previous| {
                previous.incarnation == report.incarnation && previous.durable_index > report.durable_index
            });
            if !is_reordered {
                self.reports.insert(report.replica, report);
                self.update_shard(context, state, shard_id);
            }
        }
    }

    /// `shard_revisions` refers to the slot owners of the map with `map_version`.
    pub fn record_commit(&mut self, map_version: u64, shard_revisions: &[Revision]) {
        // After a change of the owners, any shard may store the transactions.
        let last_revision =
            shard_revisions.iter().copied().filter(|_| map_version < self.owners_version).max();
        for (shard_index, timer) in self.fence_timers.iter_mut().enumerate() {
            let revision = last_revision.or(shard_revisions.get(shard_index).copied());
            timer.last_touched = timer.last_touched.max(revision.unwrap_or_default());
        }
    }

    pub fn record_hinted_revision(&mut self, shard_id: ShardId, revision: Revision) {
        self.hinted_revisions[shard_id.index()] = revision;
    }

    /// No later committed transaction is in a slot that the shard owned at its commit.
    pub fn get_last_touched(&self, shard_id: ShardId) -> Revision {
        self.fence_timers[shard_id.index()].last_touched
    }

    /// Whether a transaction after `revision` may touch the shard and not be durable there.
    pub fn has_unsynced_commit(&self, shard_id: ShardId, revision: Revision) -> bool {
        self.fence_timers[shard_id.index()].last_touched
            > revision.max(self.durability.shard_revisions[shard_id.index()])
    }

    /// Every commit up to `state` must have been recorded. `known_revision` is stable, and can come from an earlier leader.
    pub fn advance_stable_revision(&mut self, state: &AppliedState, known_revision: Revision) -> Revision {
        let limits = state.map.list_shards().filter_map(|shard_id| {
            let hinted_revision = self.hinted_revisions[shard_id.index()];
            self.has_unsynced_commit(shard_id, hinted_revision)
                .then(|| hinted_revision.max(self.durability.shard_revisions[shard_id.index()]))
        });
        self.durability.stable_revision = limits.fold(state.position.revision, Ord::min).max(known_revision);
        self.durability.stable_revision
    }

    /// Whether a majority of the replicas of any shard has synced a map with at least `map_version`.
    pub fn is_map_durable(&self, map_version: u64) -> bool {
        self.has_shard_majority(|report| report.map_version >= Some(map_version))
    }

    fn has_shard_majority(&self, predicate: impl Fn(&DurableReport) -> bool) -> bool {
        self.map.shards.iter().any(|shard| {
            let reports = shard.replicas.iter().filter_map(|replica| self.reports.get(replica));
            reports.filter(|report| predicate(report)).count() > REPLICA_COUNT / 2
        })
    }

    pub fn is_durable(&self, shard_revisions: &[Revision]) -> bool {
        shard_revisions
            .iter()
            .zip(&self.durability.shard_revisions)
            .all(|(required, durable)| required <= durable)
    }

    pub fn update_fences(&mut self, context: &mut Context, state: &AppliedState) {
        state.map.list_shards().for_each(|shard_id| self.update_shard(context, state, shard_id));
        let fenced_count =
            self.refusals.iter().filter(|refusal| **refusal == Some(Refusal::Unavailable)).count();
        context.set_gauge("sequencer_fenced_shards", fenced_count as u64);
    }

    fn update_shard(&mut self, context: &Context, state: &AppliedState, shard_id: ShardId) {
        let reports = state.map.get_replicas(shard_id).map(|replica| self.reports.get(&replica));
        let compute_majority_revision = |shard: &ShardSpec| {
            let mut revisions = shard.replicas.map(|replica| {
                let report =
                    self.reports.get(&replica).filter(|report| state.holds_owned_slots(shard_id, report));
                report.map_or(Revision(0), |report| report.durable_revision)
            });
            revisions.sort_unstable();
            revisions[REPLICA_COUNT / 2]
        };
        let next_shard = self.next_map.as_ref().and_then(|next| next.map.shards.get(shard_id.index()));
        let durable_revision = (next_shard.map(compute_majority_revision).into_iter())
            .fold(compute_majority_revision(&state.map.shards[shard_id.index()]), Ord::min);
        let timer = &mut self.fence_timers[shard_id.index()];
        if durable_revision
            > std::mem::replace(&mut self.synced_revisions[shard_id.index()], durable_revision)
        {
            timer.advanced_at = Some(context.now);
        }
        if durable_revision >= timer.awaited {
            (timer.awaited, timer.awaited_since) = (timer.last_touched, context.now);
        }
        // One full replica merely lags, like one that is down.
        let full_count = reports.iter().flatten().filter(|report| report.is_disk_full).count();
        let writable_count = reports
            .iter()
            .flatten()
            .filter(|report| {
                !report.is_disk_full && report.durable_index >= state.get_resume_indexes(shard_id).majority
            })
            .count();
        self.refusals[shard_id.index()] =
            if context.now > timer.awaited_since + context.settings.fence_timeout() {
                Some(Refusal::Unavailable)
            } else if exceeds_unstable_limit(state, self.durability.stable_revision) {
                Some(Refusal::Overloaded)
            } else {
                (full_count > 0 && writable_count < 2).then_some(Refusal::DiskFull)
            };
    }

    /// A replica that has not reported to this leader is assumed to need what the log last recorded.
    pub fn compute_resume_indexes(&self, state: &AppliedState) -> Vec<ResumeIndexes> {
        // A replica of an earlier generation may have to replace its unstable slices, and then needs those before them.
        let first_index = LogGeneration::from_index(state.index()).first_index();
        let get_resume_index = |replica| {
            let index = self.reports.get(&replica)?.resume_index;
            Some(if index < first_index { 0 } else { index })
        };
        let compute_for_shard = |shard_id| {
            let previous = state.get_resume_indexes(shard_id);
            let mut indexes = state.map.get_replicas(shard_id).map(get_resume_index);
            indexes.sort_unstable();
            let majority = indexes[1].unwrap_or(previous.majority.min(indexes[2].unwrap_or(u64::MAX)));
            ResumeIndexes {
                all_replicas: indexes[0].unwrap_or(previous.all_replicas.min(majority)),
                majority,
            }
        };
        state.map.list_shards().map(compute_for_shard).collect()
    }
}

/// Only a lagging shard for which no witness stores hints gets there. A difference of half a generation's gap or more means
/// that this leader has yet to learn the stable revision.
fn exceeds_unstable_limit(state: &AppliedState, stable_revision: Revision) -> bool {
    let max_count = MAX_UNSTABLE_COUNT_PER_SHARD * state.map.shards.len() as u64;
    let unstable_count = state.position.revision.0.saturating_sub(stable_revision.0);
    stable_revision > Revision(0) && (max_count..1 << 31).contains(&unstable_count)
}

#[cfg(test)]
mod tests {
    use folkring_wire::map::{ServiceState, StripeId, StripeSpec};

    use super::*;

    #[test]
    fn stripes_double_the_pipeline_depth() {
        let context = &mut folkring_test_support::build_context(Role::Sequencer, Default::default());
        let (mut tracker, mut state) = (DurabilityTracker::default(), AppliedState::default());
        state.map = context.map().clone();
        tracker.update_map(context, &state);
        assert_eq!(tracker.pipeline_depth(), 1);

        let map = Arc::make_mut(&mut state.map);
        let stripe = StripeSpec { state: ServiceState::Open, servers: [NodeId(0); 3] };
        map.extension.wide.stripes.insert(StripeId(0), stripe);
        map.version += 1;
        tracker.update_map(context, &state);
        assert_eq!(tracker.pipeline_depth(), 2);
    }

    #[test]
    fn shards_refuse_writes_while_too_many_are_unstable() {
        let context = &mut folkring_test_support::build_context(Role::Sequencer, Default::default());
        let (mut tracker, mut state) = (DurabilityTracker::default(), AppliedState::default());
        (state.map, state.position.revision) = (context.map().clone(), Revision(1));
        tracker.update_map(context, &state);
        let max_count = MAX_UNSTABLE_COUNT_PER_SHARD * state.map.shards.len() as u64;
        for (unstable_count, expected) in
            [(max_count - 1, None), (max_count, Some(Refusal::Overloaded)), (1 << 32, None)]
        {
            state.position.revision = Revision(1 + unstable_count);
            tracker.advance_stable_revision(&state, Revision(1));
            tracker.update_fences(context, &state);
            assert_eq!(tracker.refusals()[0], expected);
        }
    }
}
