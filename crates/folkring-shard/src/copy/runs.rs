//! Copies the history of many slots as the stored blocks of the source's runs, oldest first.
//!
//! The progress is a range of revisions for each slot. It does not refer to the source, and checkpoints store it, so a
//! failure of the source repeats only one run.

use std::collections::VecDeque;
use std::ops::Range;

use folkring_book::UnixMillis;
use folkring_history::deleted_ids::DeletedIdTimes;
use folkring_history::keys::parse_key;
use folkring_role::background::BackgroundBudget;
use folkring_role::{Context, DiskLane};
use folkring_shard_state::state::{Horizons, ShardState};
use folkring_storage::transfer::{BlockCursor, RunImport, RunSummary};
use folkring_wire::NodeId;
use folkring_wire::map::SlotSet;
use serde::{Deserialize, Serialize};

use super::{CopyReply, CopyRequest, CopyStatus, SourceLink};
use crate::disk_space::SpaceLimit;
use crate::replica::{JobOutcome, Replica};

/// The runs that hold the history of `slots` in `revisions`, and what the source may have deleted from them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunList {
    pub(super) slots: SlotSet,
    pub(super) revisions: Range<u64>,
    /// By ascending first revision.
    pub(super) runs: VecDeque<RunSummary>,
    pub(super) log_time: UnixMillis,
    pub(super) horizons: Horizons,
    pub(super) deleted_ids: DeletedIdTimes,
    pub(super) deletion_horizon: UnixMillis,
}

#[derive(Debug)]
pub struct RunWrite {
    import: RunImport,
    space_limit: SpaceLimit,
    /// `None` after the last block.
    cursor: Option<BlockCursor>,
}

#[derive(Debug)]
pub struct RunCopy {
    pub link: SourceLink,
    pub slots: SlotSet,
    copied_revisions: Range<u64>,
    /// Without the runs that have been copied.
    list: Option<Box<RunList>>,
    /// Of the run that is being written.
    file_name: Option<String>,
    /// `None` while a job uses it.
    write: Option<Box<RunWrite>>,
}

impl RunCopy {
    pub fn new(source: NodeId, slots: SlotSet, copied_revisions: Range<u64>) -> Self {
        Self {
            link: SourceLink::new(source),
            slots,
            copied_revisions,
            list: None,
            file_name: None,
            write: None,
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        reply: CopyReply,
    ) -> CopyStatus {
        match (reply, &self.list, self.write.take()) {
            (CopyReply::Runs(list), None, _) => self.accept_list(&mut replica.state, list),
            (CopyReply::Blocks { blocks, next_cursor }, Some(list), Some(mut write)) => {
                let (slots, revisions) = (self.slots.clone(), list.revisions.clone());
                write.cursor = next_cursor;
                replica.run_job(context, DiskLane::Background, move || {
                    let result = write.space_limit.check_free_space().and_then(|()| {
                        write.import.write_blocks(&blocks, |entry| {
                            revisions.contains(&entry.revision) && slots.contains(parse_key(entry.key).0)
                        })?;
                        if next_cursor.is_none() { write.import.sync_run() } else { Ok(()) }
                    });
                    JobOutcome::RunWritten(write, result)
                });
            }
            _ => return CopyStatus::Failed,
        }
        CopyStatus::Running
    }

    fn accept_list(&mut self, state: &mut ShardState, list: Box<RunList>) {
        state.import_horizons(list.log_time, list.horizons.clone(), list.deleted_ids.clone());
        state.ledger.deletion_horizon = state.ledger.deletion_horizon.max(list.deletion_horizon);
        // The source has archived the revisions in between.
        if list.revisions.start > self.copied_revisions.end {
            self.copied_revisions = list.revisions.start..list.revisions.start;
        }
        (self.slots, self.list) = (list.slots.clone(), Some(list));
    }

    /// Ignores the job of an abandoned copy.
    pub fn finish_write(&mut self, context: &mut Context, state: &mut ShardState, write: Box<RunWrite>) {
        if self.file_name != Some(write.import.format_file_name()) {
            return;
        } else if write.cursor.is_some() {
            return self.write = Some(write);
        }
        context.count_event("shard_runs_imported");
        context.add_to_counter("shard_copied_entries", write.import.entry_count);
        state.history.finish_import(write.import);
        state.loader.invalidate_all();
        self.list.as_mut().expect("a listed run was written").runs.pop_front();
        self.file_name = None;
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        budget: &BackgroundBudget,
    ) -> CopyStatus {
        let clone_slots = || Box::new(self.slots.clone());
        let Some(list) = &self.list else {
            let first_revision = self.copied_revisions.end;
            return self
                .link
                .poll(context, budget, || CopyRequest::ListRuns { slots: clone_slots(), first_revision });
        };
        if replica.state.revision().next().0 < list.revisions.end.max(self.copied_revisions.end) {
            return CopyStatus::Running;
        }
        if self.file_name.is_none() {
            let next_start = list.runs.front().map_or(u64::MAX, |run| run.revisions.start);
            self.copied_revisions.end = self.copied_revisions.end.max(next_start.min(list.revisions.end));
            let progress = self.slots.iter().map(|slot| (slot, self.copied_revisions.clone()));
            replica.state.copied_revisions.extend(progress);
            let Some(run) = list.runs.front() else { return CopyStatus::Complete };
            let import = replica.state.history.begin_import(run);
            let space_limit = SpaceLimit::new(&context.settings, &replica.maintenance.file_system);
            self.file_name = Some(import.format_file_name());
            self.write =
                Some(Box::new(RunWrite { import, space_limit, cursor: Some(BlockCursor::default()) }));
        }
        let Some(cursor) = self.write.as_ref().and_then(|write| write.cursor) else {
            return CopyStatus::Running;
        };
        self.link.poll(context, budget, || CopyRequest::ReadBlocks {
            slots: clone_slots(),
            run: list.runs[0].clone(),
            cursor,
        })
    }

    /// The removal of the incomplete run follows its last job on the background lane.
    pub fn discard(self, replica: &mut Replica) {
        replica.maintenance.disk_space.obsolete_names.extend(self.file_name);
    }
}
