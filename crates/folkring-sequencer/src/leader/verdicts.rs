//! Holds verdicts until their entry commits, and then for a tick, or three with storage relays, until their shards are durable.
//!
//! The wait saves a message to the proxy, and another to each gateway. It is short because the batch's other requests
//! may not depend on those shards. After it, the proxy holds the results that do, and the durability follows separately.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use folkring_book::{Revision, UnixMillis};
use folkring_consensus::Consensus;
use folkring_role::Context;
use folkring_wire::certification::VerdictBatch;
use folkring_wire::credit::Grant;
use folkring_wire::sequencer::entry::AppliedState;
use folkring_wire::validation::BatchName;
use folkring_wire::{Instant, Message, NodeId, Stage, StageTimes};

use super::durability::DurabilityTracker;

/// Sequence numbers that are remembered per proxy process. Anything older counts as a duplicate.
const REMEMBERED_SEQUENCE_COUNT: usize = 32;

/// Detects a repeated `Certify` message. Its second copy could commit what the first was refused.
#[derive(Default)]
pub(super) struct DuplicateFilter(BTreeMap<(NodeId, u64), BTreeSet<u64>>);

impl DuplicateFilter {
    /// Returns whether `name` is certainly new.
    pub fn insert_name(&mut self, name: BatchName) -> bool {
        let sequences = self.0.entry((name.proxy, name.incarnation)).or_default();
        sequences.insert(name.sequence)
            && (sequences.len() <= REMEMBERED_SEQUENCE_COUNT || sequences.pop_first() != Some(name.sequence))
    }
}

pub(super) struct PendingVerdicts {
    pub name: BatchName,
    pub verdicts: Bytes,
    /// By shard: the batch's last revision that touches it.
    pub shard_revisions: Vec<Revision>,
    /// Of the map under which the batch was certified.
    pub map_version: u64,
    pub entry_index: u64,
    pub log_time: UnixMillis,
    /// When the batch entered its current queue.
    pub queued_at: Instant,
    pub arrived_at: Instant,
    pub proposed_at: Instant,
    pub stage_times: StageTimes,
}

impl PendingVerdicts {
    fn finish_stage(&mut self, context: &Context, stage: Stage) {
        self.stage_times.assign_remainder(stage, context.now.duration_since(self.arrived_at));
    }
}

/// Dropped without replies when leadership ends, since its verdicts may rest on entries that never commit.
#[derive(Default)]
pub(super) struct VerdictQueue {
    uncommitted: VecDeque<PendingVerdicts>,
    committed: Vec<PendingVerdicts>,
    /// Batches whose verdicts have left before their shards were durable.
    released: Vec<PendingVerdicts>,
}

impl VerdictQueue {
    pub fn count_uncommitted(&self) -> usize {
        self.uncommitted.len()
    }

    pub fn needs_entry(&self, index: u64) -> bool {
        self.uncommitted.back().is_some_and(|last| last.entry_index == index)
    }

    pub fn push_verdicts(&mut self, verdicts: PendingVerdicts) {
        let (index, last_index) =
            (verdicts.entry_index, self.uncommitted.back().map_or(0, |last| last.entry_index));
        assert!(index >= last_index, "the verdicts of entry {index} follow those of entry {last_index}");
        self.uncommitted.push_back(verdicts);
    }

    pub fn record_proposal(&mut self, context: &Context, entry_index: u64) {
        let batches =
            self.uncommitted.iter_mut().rev().take_while(|pending| pending.entry_index == entry_index);
        for pending in batches {
            pending.finish_stage(context, Stage::Ordering);
            pending.proposed_at = context.now;
        }
    }

    /// Tells `tracker` which shards the newly committed entries touch.
    pub fn record_commits(
        &mut self,
        context: &Context,
        state: &AppliedState,
        tracker: &mut DurabilityTracker,
    ) {
        while let Some(mut pending) =
            self.uncommitted.pop_front_if(|first| first.entry_index <= state.index())
        {
            assert!(
                pending.shard_revisions.iter().all(|&revision| revision <= state.position.revision),
                "shard_revisions {:?} of entry {} exceed the committed {:?}",
                pending.shard_revisions,
                pending.entry_index,
                state.position
            );
            pending.finish_stage(context, Stage::Commit);
            tracker.record_commit(pending.map_version, &pending.shard_revisions);
            self.committed.push(PendingVerdicts { queued_at: context.now, ..pending });
        }
    }

    /// Returns the time since the proposal of the last entry whose verdicts it has released.
    pub fn release_verdicts(
        &mut self,
        context: &mut Context,
        consensus: &Consensus,
        tracker: &DurabilityTracker,
        grant: Option<Grant>,
    ) -> Option<Duration> {
        let (state, mut entry_latency) = (consensus.applied(), None);
        self.released.retain(|pending| {
            let is_durable = tracker.is_durable(&pending.shard_revisions);
            if is_durable {
                entry_latency = Some(context.now.duration_since(pending.proposed_at));
                context.send_message(pending.name.proxy, Message::Durability(tracker.durability().clone()));
            }
            // After this time the proxy's own polls suffice.
            !is_durable && context.now < pending.queued_at + context.settings.stream_timeout()
        });
        self.committed.retain_mut(|pending| {
            // During a handover the proxy does the waiting, because it would have to repeat a batch without verdicts.
            if consensus.can_propose() && !tracker.is_durable(&pending.shard_revisions) {
                if !context.is_due(pending.queued_at + context.get_tick_length() * tracker.pipeline_depth()) {
                    return true;
                }
                context.count_event("sequencer_verdict_hold_timeouts");
                let shard_revisions = std::mem::take(&mut pending.shard_revisions);
                self.released.push(PendingVerdicts { shard_revisions, verdicts: Bytes::new(), ..*pending });
            }
            pending.finish_stage(context, Stage::Durability);
            entry_latency = Some(context.now.duration_since(pending.proposed_at));
            let batch = VerdictBatch {
                name: pending.name,
                term: state.term,
                verdicts: std::mem::take(&mut pending.verdicts),
                log_time: pending.log_time,
                commit_revision: state.position.revision,
                durability: tracker.durability().clone(),
                grant,
                stage_times: pending.stage_times,
                clock: context.tick_clock.create_sample(context.now),
            };
            batch.assert_committed_durability();
            context.send_message(pending.name.proxy, Message::Verdicts(batch));
            false
        });
        entry_latency
    }
}
