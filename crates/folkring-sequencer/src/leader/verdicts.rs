//! Holds verdicts until their entry commits, and then for a tick, or three with storage relays, until their shards are durable.
//!
//! The wait saves a message to the proxy, and another to each gateway. It is short because the batch's other requests
//! may not depend on those shards. After it, the proxy holds the results that do, and the durability follows separately.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use folkring_book::Revision;
use folkring_consensus::Consensus;
use folkring_role::Context;
use folkring_wire::certification::VerdictBatch;
use folkring_wire::credit::Grant;
use folkring_wire::order::{BodyHeader, Outcomes};
use folkring_wire::sequencer::entry::AppliedState;
use folkring_wire::validation::BatchName;
use folkring_wire::{Instant, Message, NodeId, Stage, StageTimes};

use super::durability::DurabilityTracker;

/// How a batch has arrived. Its replies return the same way.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Route {
    Direct,
    /// The log server that has sent the body's keys.
    Carrier(NodeId),
}

/// Collects the replies for each carrier into one message per poll.
#[derive(Default)]
pub(super) struct Outbox(BTreeMap<NodeId, Vec<(NodeId, Message)>>);

impl Outbox {
    pub fn send_message(&mut self, context: &mut Context, route: Route, proxy: NodeId, message: Message) {
        match route {
            Route::Direct => context.send_message(proxy, message),
            Route::Carrier(carrier) => self.0.entry(carrier).or_default().push((proxy, message)),
        }
    }

    fn flush_messages(&mut self, context: &mut Context) {
        for (carrier, messages) in std::mem::take(&mut self.0) {
            context.send_message(carrier, Message::StripeProgress(messages));
        }
    }
}

/// The leader's answer to a batch. It leaves when `entry_index` has committed.
#[derive(Clone)]
pub(super) enum Reply {
    Verdicts {
        entry_index: u64,
        outcomes: Outcomes,
        /// By shard: the batch's last revision that touches it.
        shard_revisions: Arc<[Revision]>,
        /// Of the map under which the batch was certified.
        map_version: u64,
    },
    /// The batch has no effect. The entry has the map that its proxy needs for another attempt.
    Refusal { entry_index: u64 },
}

struct PendingRefusal {
    name: BatchName,
    route: Route,
    entry_index: u64,
    /// The proxy's.
    map_version: u64,
}

struct PendingVerdicts {
    name: BatchName,
    route: Route,
    /// It arrived after its entry may have been proposed, so it does not measure that entry's latency.
    is_hedge: bool,
    outcomes: Outcomes,
    shard_revisions: Arc<[Revision]>,
    map_version: u64,
    entry_index: u64,
    /// When the batch entered its current queue.
    queued_at: Instant,
    arrived_at: Instant,
    proposed_at: Instant,
    stage_times: StageTimes,
}

impl PendingVerdicts {
    fn measure_entry_latency(&self, context: &Context) -> Option<Duration> {
        (!self.is_hedge).then(|| context.now.duration_since(self.proposed_at))
    }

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
    refusals: Vec<PendingRefusal>,
    pub outbox: Outbox,
}

impl VerdictQueue {
    pub fn count_uncommitted(&self) -> usize {
        self.uncommitted.len() + self.refusals.len()
    }

    pub fn needs_entry(&self, index: u64) -> bool {
        self.uncommitted.back().is_some_and(|last| last.entry_index == index)
    }

    pub fn push_reply(
        &mut self,
        context: &Context,
        header: &BodyHeader,
        route: Route,
        reply: Reply,
        is_hedge: bool,
    ) {
        let (name, now) = (header.batch_name, context.now);
        match reply {
            Reply::Refusal { entry_index } => self.refusals.push(PendingRefusal {
                name,
                route,
                entry_index,
                map_version: header.map_version,
            }),
            Reply::Verdicts { entry_index, outcomes, shard_revisions, map_version } => {
                let pending = PendingVerdicts {
                    name,
                    route,
                    is_hedge,
                    outcomes,
                    shard_revisions,
                    map_version,
                    entry_index,
                    queued_at: now,
                    arrived_at: now,
                    proposed_at: now,
                    stage_times: StageTimes::default(),
                };
                let index = self.uncommitted.partition_point(|other| other.entry_index <= entry_index);
                self.uncommitted.insert(index, pending);
            }
        }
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
        for PendingRefusal { name, route, map_version, .. } in
            self.refusals.extract_if(.., |refusal| refusal.entry_index <= state.index())
        {
            if map_version < state.map.version {
                self.outbox.send_message(context, route, name.proxy, Message::Map(state.map.clone()));
            }
            self.outbox.send_message(context, route, name.proxy, Message::CertifyRefused(name));
        }
        self.released.retain(|pending| {
            let is_durable = tracker.is_durable(&pending.shard_revisions);
            if is_durable {
                entry_latency = pending.measure_entry_latency(context).or(entry_latency);
                let message = Message::Durability(tracker.durability().clone());
                self.outbox.send_message(context, pending.route, pending.name.proxy, message);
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
                let shard_revisions = pending.shard_revisions.clone();
                self.released.push(PendingVerdicts {
                    shard_revisions,
                    outcomes: Outcomes::default(),
                    ..*pending
                });
            }
            pending.finish_stage(context, Stage::Durability);
            entry_latency = pending.measure_entry_latency(context).or(entry_latency);
            let batch = VerdictBatch {
                name: pending.name,
                term: state.term,
                outcomes: std::mem::take(&mut pending.outcomes),
                commit_index: state.index(),
                commit_revision: state.position.revision,
                durability: tracker.durability().clone(),
                grant,
                stage_times: pending.stage_times,
                clock: context.tick_clock.create_sample(context.now),
            };
            batch.assert_committed_durability();
            self.outbox.send_message(context, pending.route, pending.name.proxy, Message::Verdicts(batch));
            false
        });
        self.outbox.flush_messages(context);
        entry_latency
    }
}
