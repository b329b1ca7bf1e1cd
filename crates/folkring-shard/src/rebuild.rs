//! Replaces a replica's whole state with a copy of its peers', when the log that it needs is gone or its
//! state is wrong. The copy goes to a new file set, so a crash at any step leaves the old one intact.
//! Only a disk that runs low gives up the old file set earlier, and the replica is then like one with an empty disk.
//!
//! The new file set starts at a peer's position without any slot. It follows the log in memory while it
//! [imports](crate::slot_import) the slots, so the duration of a rebuild is not limited by what its peers or the sequencers
//! retain. It applies only what a peer has applied, because a recovery of a lost log does not know its position.

use folkring_book::store::{InvariantError, OfferStore};
use folkring_role::{Context, DiskLane};
use folkring_shard_state::checkpoint::CheckpointSummary;
use folkring_storage::Result;
use folkring_stream::Subscriber;
use folkring_wire::map::SlotSet;
use folkring_wire::{Instant, NodeId, ShardId};

use crate::backlog::Backlog;
use crate::copy::CopySource;
use crate::directory::Directory;
use crate::log_writer::LogWriter;
use crate::recovery::{open_file_set, open_replica};
use crate::replica::{FileSetId, JobOutcome, Replica};
use crate::slot_import::SlotImporter;

/// In `shard_wait_timeout`s.
const STALL_TIMEOUT_COUNT: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RebuildStage {
    Copying,
    Checkpointing,
    Activating,
    Active,
    Failed,
}

/// The early removal of the other file sets.
#[derive(Debug)]
enum Reclamation {
    NotNeeded,
    /// A job activates an empty file set. The rebuild must not end before the replica has switched to it.
    Activating,
    Activated(Box<Replica>),
    Done,
}

#[derive(Debug)]
pub struct Rebuild {
    pub file_set: FileSetId,
    pub stage: RebuildStage,
    pub importer: SlotImporter,
    /// `None` until the file set's files exist.
    pub replica: Option<Box<Replica>>,
    reclamation: Reclamation,
    /// The first peer held these, and the new file set inherits its `installed_map_version`.
    initial_slots: SlotSet,
    /// The highest log index that a peer has applied.
    source_index: u64,
    /// When a peer last replied, and when the new file set last had the log that it needed.
    replied_at: Instant,
    followed_at: Instant,
}

impl Rebuild {
    pub fn begin(
        context: &mut Context,
        directory: &Directory,
        file_set: FileSetId,
        shard_id: ShardId,
        (peer, source): (NodeId, CopySource),
    ) -> Self {
        context.count_event("shard_rebuilds_started");
        let CopySource { mut metadata, oldest_revision, ledger, term_starts, cluster_version, .. } = source;
        metadata.cluster_version = cluster_version;
        let (initial_slots, source_index) =
            (std::mem::take(&mut metadata.slots.held), metadata.position.index);
        let summary = CheckpointSummary {
            metadata,
            oldest_revision,
            ledger,
            term_starts,
            ..CheckpointSummary::default()
        };
        let (settings, file_system) = (context.settings.clone(), directory.open_file_set(file_set));
        file_set.run_job(context, DiskLane::Background, move || {
            let replica =
                open_replica(&settings, shard_id, file_set, file_system, summary, OfferStore::default());
            JobOutcome::Created(replica.map(Box::new))
        });
        let mut importer = SlotImporter::default();
        importer.search.prefer_source(peer);
        Self {
            file_set,
            stage: RebuildStage::Copying,
            importer,
            replica: None,
            reclamation: Reclamation::NotNeeded,
            initial_slots,
            source_index,
            replied_at: context.now,
            followed_at: context.now,
        }
    }

    pub fn observe_source(&mut self, context: &Context, applied_index: u64) {
        (self.source_index, self.replied_at) = (self.source_index.max(applied_index), context.now);
    }

    /// Without the log, a new rebuild starts at a peer's position. Without a peer, an old file set that `can_resume`
    /// may find its log again.
    pub fn is_stalled(&self, context: &Context, can_resume: bool) -> bool {
        let start = if can_resume { self.followed_at.min(self.replied_at) } else { self.followed_at };
        self.stage == RebuildStage::Copying
            && context.now >= start + context.settings.shard_wait_timeout() * STALL_TIMEOUT_COUNT
    }

    pub fn handle_outcome(&mut self, context: &mut Context, outcome: JobOutcome) -> Result<()> {
        match (outcome, &mut self.replica) {
            (JobOutcome::Created(empty), Some(_)) => self.reclamation = Reclamation::Activated(empty?),
            (JobOutcome::Created(replica), None) => {
                self.replica.insert(replica?).maintenance.has_no_log = true
            }
            (JobOutcome::Maintenance(outcome), Some(replica)) => {
                replica.maintenance.handle_outcome(context, &mut replica.state, outcome)?;
            }
            (JobOutcome::RunWritten(write, result), Some(replica)) => {
                self.importer.finish_write(context, replica, write, result)?;
            }
            (JobOutcome::Activated(result), _) => {
                result?;
                self.stage = RebuildStage::Active;
            }
            (JobOutcome::Finished(result), _) => result?,
            _ => unreachable!("an inactive file set has no log writes and no readers"),
        }
        Ok(())
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        directory: &Directory,
        subscriber: &mut Subscriber,
        backlog: &mut Backlog,
    ) {
        if self.stage == RebuildStage::Copying
            && let Err(error) = self.copy_slots(context, subscriber, backlog)
        {
            tracing::error!(%error, "the log does not fit the copied slots");
            context.count_event("shard_invariant_violations");
            self.stage = RebuildStage::Failed;
        }
        let Some(replica) = &mut self.replica else { return };
        match self.stage {
            RebuildStage::Checkpointing if !replica.maintenance.needs_immediate_checkpoint => {
                self.stage = RebuildStage::Activating;
                let (directory, file_set) = (directory.clone(), self.file_set);
                let job = move || JobOutcome::Activated(directory.activate_file_set(file_set));
                file_set.run_job(context, DiskLane::Background, job);
            }
            RebuildStage::Failed => return,
            _ => {}
        }
        replica.run_background_work(context);
    }

    fn copy_slots(
        &mut self,
        context: &mut Context,
        subscriber: &mut Subscriber,
        backlog: &mut Backlog,
    ) -> std::result::Result<(), InvariantError> {
        let Some(replica) = &mut self.replica else {
            self.followed_at = context.now;
            return Ok(());
        };
        let mut step_count = 0;

        while !replica.is_waiting_for_disk(&context.settings) {
            if step_count > context.settings.shard_step_count / 2 {
                context.request_poll(context.now);
                break;
            }
            let Some(batch) = backlog.take_slice_up_to(self.source_index) else { break };
            let previous_slots = replica.state.slots().required.clone();
            step_count += 1 + replica.state.apply_batch(&batch)?;
            self.importer.observe_batch(context, replica, &batch);
            if previous_slots != replica.state.slots().required {
                backlog.restart_subscription(subscriber, replica);
            }
        }

        self.importer.poll(context, replica)?;
        let (position, slots) = (replica.state.position(), replica.state.slots());
        if step_count > 0
            || position.index >= self.source_index
            || replica.is_waiting_for_disk(&context.settings)
        {
            self.followed_at = context.now;
        }
        let mut needed_slots = slots.owned.clone();
        needed_slots.insert_common(&self.initial_slots, &slots.required);
        if needed_slots.is_subset(&slots.held) {
            replica.log_writer = LogWriter::new(
                replica.log_writer.log.clone(),
                &replica.state,
                &replica.unapplied,
                Default::default(),
            );
            (replica.maintenance.has_no_log, replica.maintenance.needs_immediate_checkpoint) = (false, true);
            self.stage = RebuildStage::Checkpointing;
        }
        Ok(())
    }

    pub fn is_activating_empty_file_set(&self) -> bool {
        matches!(self.reclamation, Reclamation::Activating)
    }

    /// Once the disk is low on space, replaces `active` with an empty file set, and removes all others but the new one.
    /// Returns `true` from the call that replaces it.
    pub fn reclaim_space(
        &mut self,
        context: &mut Context,
        directory: &Directory,
        active: &mut Replica,
        last_file_set: &mut FileSetId,
    ) -> bool {
        let is_needed = matches!(self.stage, RebuildStage::Copying | RebuildStage::Checkpointing)
            && self.replica.as_ref().is_some_and(|replica| replica.maintenance.disk_space.is_low);
        match std::mem::replace(&mut self.reclamation, Reclamation::Done) {
            Reclamation::NotNeeded if is_needed => {
                context.count_event("shard_file_sets_reclaimed");
                last_file_set.0 += 1;
                let (settings, epoch) = (context.settings.clone(), context.map().epoch);
                let (directory, shard_id, empty) = (directory.clone(), active.state.shard_id, *last_file_set);
                self.file_set.run_job(context, DiskLane::Background, move || {
                    let opened = directory
                        .activate_file_set(empty)
                        .and_then(|()| open_file_set(&settings, epoch, &directory, shard_id, empty));
                    JobOutcome::Created(opened.map(|(replica, _)| Box::new(replica)))
                });
                self.reclamation = Reclamation::Activating;
            }
            Reclamation::Activated(empty) => {
                *active = *empty;
                let (directory, kept) = (directory.clone(), [active.file_set, self.file_set]);
                let job =
                    move || JobOutcome::Finished(directory.remove_file_sets(|other| !kept.contains(&other)));
                self.file_set.run_job(context, DiskLane::Background, job);
                return true;
            }
            reclamation => self.reclamation = reclamation,
        }
        false
    }

    /// The removal follows the file set's last job on the background lane.
    pub fn discard(self, context: &mut Context, directory: &Directory) {
        let (directory, file_set) = (directory.clone(), self.file_set);
        let job = move || JobOutcome::Finished(directory.remove_file_sets(|other| other == file_set));
        file_set.run_job(context, DiskLane::Background, job);
    }
}
