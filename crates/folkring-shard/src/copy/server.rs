//! Answers the requests of replicas that copy from this one.
//!
//! It shares neither a queue nor a budget with queries, so no number of downloads can make a copy fail. Each peer has
//! at most one request waiting, so none is refused for load.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use folkring_history::keys::list_data_key_ranges;
use folkring_role::background::BackgroundBudget;
use folkring_role::{Context, DiskLane};
use folkring_shard_state::export::ExportPage;
use folkring_shard_state::state::ShardState;
use folkring_storage::transfer::RunSummary;
use folkring_storage::{Result, RunFile};
use folkring_wire::map::SlotSet;
use folkring_wire::query::Scan;
use folkring_wire::{Instant, NodeId};

use super::runs::RunList;
use super::{CopyReply, CopyRequest};
use crate::ShardMessage;
use crate::replica::{JobOutcome, Replica};
use crate::retention::PIN_TIMEOUT_COUNT;

/// The size of a reply with blocks, for each unit of `shard_step_count`.
const BLOCK_BYTES_PER_ITEM: usize = 128;

/// The runs that a peer has not copied yet. Their files stay readable after a merge or an eviction.
struct SharedRuns {
    runs: Vec<(RunSummary, Arc<RunFile>)>,
    used_at: Instant,
}

enum ReplyPlan {
    Reply(CopyReply),
    Read(Box<dyn FnOnce() -> Result<CopyReply> + Send>),
}

#[derive(Default)]
pub struct CopyServer {
    pub budget: BackgroundBudget,
    /// A failed read then only sends the peer to another source. A quarantine beside that peer would stop the shard.
    pub is_damage_known: bool,
    pending: VecDeque<(NodeId, u64, Box<CopyRequest>)>,
    /// The peer and the tag of the request that is on the disk.
    reading: Option<(NodeId, u64)>,
    shared_runs: BTreeMap<NodeId, SharedRuns>,
}

impl CopyServer {
    pub fn enqueue_request(&mut self, peer: NodeId, tag: u64, request: Box<CopyRequest>) {
        match self.pending.iter_mut().find(|pending| pending.0 == peer) {
            _ if self.reading == Some((peer, tag)) => {}
            Some(pending) => *pending = (peer, tag, request),
            None => self.pending.push_back((peer, tag, request)),
        }
    }

    pub fn finish_read(
        &mut self,
        context: &mut Context,
        state: &ShardState,
        reply: Result<CopyReply>,
    ) -> Result<()> {
        let (peer, tag) = self.reading.take().expect("a request was on the disk");
        let reply =
            reply.or_else(|error| self.is_damage_known.then_some(CopyReply::Unavailable).ok_or(error));
        reply.map(|reply| self.send_reply(context, state, peer, tag, reply))
    }

    fn send_reply(
        &mut self,
        context: &mut Context,
        state: &ShardState,
        peer: NodeId,
        tag: u64,
        reply: CopyReply,
    ) {
        reply.charge_cpu_time(context, &mut self.budget);
        let (applied_index, reply) = (state.position().index, Box::new(reply));
        context.send_message(peer, ShardMessage::CopyReply { tag, applied_index, reply }.into());
    }

    pub fn poll(&mut self, context: &mut Context, replica: &mut Replica, is_trusted: bool) {
        let timeout = context.settings.shard_wait_timeout() * PIN_TIMEOUT_COUNT;
        self.shared_runs.retain(|_, shared| is_trusted && context.now < shared.used_at + timeout);
        while self.reading.is_none()
            && let Some((peer, tag, request)) =
                self.pending.pop_front_if(|_| context.is_due(self.budget.get_next_step_time()))
        {
            match is_trusted.then(|| self.plan_reply(context, replica, peer, *request)).flatten() {
                None => self.send_reply(context, &replica.state, peer, tag, CopyReply::Unavailable),
                Some(ReplyPlan::Reply(reply)) => self.send_reply(context, &replica.state, peer, tag, reply),
                Some(ReplyPlan::Read(read_reply)) => {
                    self.reading = Some((peer, tag));
                    replica.run_job(
                        context,
                        DiskLane::Background,
                        move || JobOutcome::CopyRead(read_reply()),
                    );
                }
            }
        }
    }

    fn plan_reply(
        &mut self,
        context: &Context,
        Replica { state, retention, .. }: &mut Replica,
        peer: NodeId,
        request: CopyRequest,
    ) -> Option<ReplyPlan> {
        let step_count = context.settings.shard_step_count.max(1);
        Some(match request {
            CopyRequest::ListRuns { slots, first_revision } => {
                ReplyPlan::Reply(self.list_runs(context, state, peer, &slots, first_revision))
            }
            CopyRequest::ReadBlocks { slots, run, cursor } => {
                let SharedRuns { runs, used_at } = self.shared_runs.get_mut(&peer)?;
                runs.drain(..runs.iter().position(|(summary, _)| *summary == run)?);
                *used_at = context.now;
                let file = runs[0].1.clone();
                ReplyPlan::Read(Box::new(move || {
                    let ranges = list_data_key_ranges(&slots);
                    let (blocks, next_cursor) =
                        file.read_stored_blocks(&ranges, cursor, BLOCK_BYTES_PER_ITEM * step_count)?;
                    Ok(CopyReply::Blocks { blocks, next_cursor })
                }))
            }
            CopyRequest::ReadPage { slots, revision, scan, copied_revisions } => {
                if !(state.offers.oldest_revision()..=state.revision()).contains(&revision)
                    || !slots.iter().all(|slot| state.slots().can_read_at(slot, revision))
                {
                    return None;
                }
                retention.pin_revision(context, state, revision);
                let page = state.export_offers(revision, Scan { limit: step_count as u32, ..scan }, *slots);
                let build_reply = |page: ExportPage| {
                    let (chunks, next_cursor) = page.into_chunks();
                    CopyReply::Page { chunks, next_cursor }
                };
                match page.needs_history().then(|| state.create_history_reader()) {
                    None => ReplyPlan::Reply(build_reply(page)),
                    Some(history) => ReplyPlan::Read(Box::new(move || {
                        page.add_history(&history, copied_revisions).map(build_reply)
                    })),
                }
            }
        })
    }

    fn list_runs(
        &mut self,
        context: &Context,
        state: &ShardState,
        peer: NodeId,
        slots: &SlotSet,
        first_revision: u64,
    ) -> CopyReply {
        let slots: SlotSet = slots.iter().filter(|&slot| state.slots().held.contains(slot)).collect();
        let coverage = &state.ledger.coverage;
        let archived_revision =
            coverage.find_common_revision(&slots).max(coverage.find_evicted_revision(slots.iter()));
        let revisions = first_revision.max(archived_revision.next().0)..state.get_flushed_revision_end();
        let runs = state.history.share_runs(&revisions);
        let list = RunList {
            slots,
            revisions,
            runs: runs.iter().map(|(summary, _)| summary.clone()).collect(),
            log_time: state.metadata.log_time,
            horizons: state.metadata.horizons.clone(),
            deleted_ids: state.metadata.deleted_ids.clone(),
            deletion_horizon: state.ledger.deletion_horizon,
        };
        self.shared_runs.insert(peer, SharedRuns { runs, used_at: context.now });
        CopyReply::Runs(Box::new(list))
    }
}
