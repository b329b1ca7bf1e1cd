//! One file set of a replica: its state, its files and the disk jobs that maintain them.

use folkring_role::{Context, DiskLane};
use folkring_shard_state::state::ShardState;
use folkring_storage::Result;
use folkring_wire::batch::Position;
use folkring_wire::{Message, NodeId, Settings};

use crate::copy::CopyReply;
use crate::copy::runs::RunWrite;
use crate::hints::HintFiles;
use crate::history_jobs::HistoryOutcome;
use crate::log_writer::LogWriter;
use crate::maintenance::{Maintenance, MaintenanceOutcome};
use crate::retention::Retention;
use crate::unapplied::UnappliedSlices;

/// The replica accepts no more data while this many memtables wait for a flush.
const MAX_MEMTABLE_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileSetId(pub u64);

/// The result of every disk job of the shard role.
pub struct Completion {
    pub file_set: FileSetId,
    pub outcome: JobOutcome,
}

pub enum JobOutcome {
    Synced(Result<()>),
    History(HistoryOutcome),
    QueryRead(NodeId, Result<Message>),
    RecoveryReply(NodeId, Result<Message>),
    RecoveredPageLoaded(Result<crate::log_recovery::LoadedPage>),
    HintsRead(NodeId, Result<Message>),
    HintsChanged(NodeId, Result<Box<HintFiles>>),
    Maintenance(MaintenanceOutcome),
    CopyRead(Result<CopyReply>),
    RunWritten(Box<RunWrite>, Result<()>),
    /// A rebuild's file set was created.
    Created(Result<Box<Replica>>),
    /// A rebuild's file set was activated.
    Activated(Result<()>),
    /// A job on which nothing waits.
    Finished(Result<()>),
}

impl FileSetId {
    pub fn run_job(
        self,
        context: &mut Context,
        lane: DiskLane,
        job: impl FnOnce() -> JobOutcome + Send + 'static,
    ) {
        context.run_disk_job(lane, move || Completion { file_set: self, outcome: job() });
    }
}

#[derive(Debug)]
pub struct Replica {
    pub file_set: FileSetId,
    pub state: ShardState,
    pub unapplied: UnappliedSlices,
    pub retention: Retention,
    pub log_writer: LogWriter,
    pub maintenance: Maintenance,
}

impl Replica {
    pub fn run_job(
        &self,
        context: &mut Context,
        lane: DiskLane,
        job: impl FnOnce() -> JobOutcome + Send + 'static,
    ) {
        self.file_set.run_job(context, lane, job);
    }

    /// The position after the last slice that the replica has received.
    pub fn get_end(&self) -> Position {
        self.unapplied.get_end(&self.state)
    }

    /// Makes the next poll sync all that a restart needs to find the same end and the same stable position.
    pub fn request_sync(&mut self) {
        self.log_writer.append_position(&self.state, &self.unapplied);
    }

    /// Whether memory holds as much unwritten data as it may.
    pub fn is_waiting_for_disk(&self, settings: &Settings) -> bool {
        self.log_writer.pending_bytes > settings.shard_unsynced_bytes
            || self.state.history.get_memtable_bytes() > MAX_MEMTABLE_COUNT * settings.shard_memtable_bytes
    }

    pub fn run_background_work(&mut self, context: &mut Context) {
        if self.log_writer.has_backlog() {
            self.maintenance.yield_to_log(context, &self.state);
        }
        self.maintenance.replay_start = self.log_writer.find_replay_start(&self.state);
        self.maintenance.poll(context, &mut self.state);
        self.maintenance.save_recent_history(context, self.log_writer.durable.stable_index);
        // A restart continues at the checkpoint, and a gap in the log before it could hide any transaction.
        if self.maintenance.get_checkpoint_index() == Some(self.state.position().index) {
            self.request_sync();
        }
        self.retention.poll(context, &mut self.state, self.maintenance.get_pinned_revision());
    }
}
