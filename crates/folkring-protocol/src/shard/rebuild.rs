//! Replaces a replica's whole state with a copy of a peer's, when the log that it needs is gone or its
//! state is wrong. The copy goes to a new generation, so a crash at any step leaves the old one intact.

use folkring_book::store::OfferStore;
use folkring_storage::Result;

use super::checkpoint::CheckpointSummary;
use super::copy::{CopySource, CopyStatus, SlotCopy};
use super::directory::Directory;
use super::recovery::open_replica;
use super::replica::{Generation, JobOutcome, Replica};
use crate::query::ShardReply;
use crate::{Context, DiskLane, NodeId, ShardId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RebuildStage {
    Copying,
    Checkpointing,
    Activating,
    Active,
    Failed,
}

#[derive(Debug)]
pub struct Rebuild {
    pub generation: Generation,
    pub stage: RebuildStage,
    copy: SlotCopy,
    /// `None` until the generation's files exist.
    pub replica: Option<Box<Replica>>,
}

impl Rebuild {
    pub fn begin(
        context: &mut Context,
        directory: &Directory,
        generation: Generation,
        shard_id: ShardId,
        (peer, source): (NodeId, CopySource),
    ) -> Self {
        context.count_event("shard_rebuilds_started");
        let CopySource { mut metadata, oldest_revision, ledger } = source;
        let copy = SlotCopy::new(peer, std::mem::take(&mut metadata.slots.held), metadata.position.revision);
        let summary = CheckpointSummary { metadata, oldest_revision, ledger, ..CheckpointSummary::default() };
        let (settings, file_system) = (context.settings.clone(), directory.open_generation(generation));
        generation.run_job(context, DiskLane::Background, move || {
            let replica =
                open_replica(&settings, shard_id, generation, file_system, summary, OfferStore::default());
            JobOutcome::Created(replica.map(Box::new))
        });
        Self { generation, stage: RebuildStage::Copying, copy, replica: None }
    }

    pub fn handle_reply(&mut self, context: &mut Context, tag: u64, reply: ShardReply) {
        if let Some(replica) = &mut self.replica {
            self.copy.handle_reply(context, replica, tag, reply);
        }
    }

    pub fn handle_outcome(&mut self, context: &mut Context, outcome: JobOutcome) -> Result<()> {
        match (outcome, &mut self.replica) {
            (JobOutcome::Created(replica), _) => self.replica = Some(replica?),
            (JobOutcome::Maintenance(outcome), Some(replica)) => {
                replica.maintenance.handle_outcome(context, &mut replica.state, outcome)?;
            }
            (JobOutcome::Activated(result), _) => {
                result?;
                self.stage = RebuildStage::Active;
            }
            (JobOutcome::Finished(result), _) => result?,
            _ => unreachable!("an inactive generation has no log writes and no readers"),
        }
        Ok(())
    }

    pub fn poll(&mut self, context: &mut Context, directory: &Directory) {
        let Some(replica) = &mut self.replica else { return };
        match self.stage {
            RebuildStage::Copying => match self.copy.poll(context, replica) {
                CopyStatus::Running => {}
                CopyStatus::Failed => self.stage = RebuildStage::Failed,
                CopyStatus::Complete => {
                    replica.state.metadata.slots.add_copied_slots(&self.copy.slots, self.copy.revision);
                    replica.maintenance.needs_immediate_checkpoint = true;
                    self.stage = RebuildStage::Checkpointing;
                }
            },
            RebuildStage::Checkpointing if !replica.maintenance.needs_immediate_checkpoint => {
                self.stage = RebuildStage::Activating;
                let (directory, generation) = (directory.clone(), self.generation);
                let job = move || JobOutcome::Activated(directory.activate_generation(generation));
                generation.run_job(context, DiskLane::Background, job);
            }
            _ => {}
        }
        replica.run_background_work(context);
    }

    /// The removal follows the generation's last job on the background lane.
    pub fn discard(self, context: &mut Context, directory: &Directory) {
        let (directory, generation) = (directory.clone(), self.generation);
        let job = move || JobOutcome::Finished(directory.remove_generations(|other| other == generation));
        generation.run_job(context, DiskLane::Background, job);
    }
}
