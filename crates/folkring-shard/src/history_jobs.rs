//! Connects the scrubber and the archive to the replica's messages, disk jobs and polls.

use std::sync::Arc;

use folkring_history::catalog::Archive;
use folkring_history::reader::{HistoryReader, ReadFailure, ReadResult};
use folkring_role::Context;
use folkring_shard_state::loader::{Load, LoadedValue};
use folkring_storage::{ObjectStore, Result, RunFamily};

use crate::Shard;
use crate::archive::reads::{ArchiveRead, ArchiveReads, StepResult};
use crate::archive::{ArchiveOutcome, Archiver, estimate_unarchived_bytes};
use crate::scrub::{Scrub, Scrubber};
use crate::validator::probe::HeldReply;

pub enum HistoryOutcome {
    Loaded(Vec<(Load, ReadResult<LoadedValue>)>, HistoryReader),
    Probed(HeldReply, Result<Vec<bool>>),
    QueryNeedsArchive(ArchiveRead, HistoryReader),
    /// With the index of its lane.
    ArchiveStep(usize, StepResult),
    Archive(ArchiveOutcome),
    Scrubbed(Result<Scrub>),
}

#[derive(Default)]
pub struct HistoryJobs {
    scrubber: Scrubber,
    pub archiver: Option<Archiver>,
    pub archive_reads: ArchiveReads,
}

impl HistoryJobs {
    /// Call it when a rebuild replaces the replica.
    pub fn restart_passes(&mut self) {
        self.scrubber = Scrubber::default();
        self.archiver.iter_mut().for_each(Archiver::abandon_upload);
    }
}

impl Shard {
    /// Makes the replica move its history to `store`. Call it before the first poll.
    pub fn set_archive(&mut self, store: Arc<dyn ObjectStore>) {
        let archive = self.history_jobs.archive_reads.archive.insert(Arc::new(Archive::new(store)));
        self.history_jobs.archiver = Some(Archiver::new(archive.clone()));
    }

    pub(crate) fn poll_history_jobs(&mut self, context: &mut Context) {
        if !self.integrity.is_trusted() || self.rebuild.is_some() {
            return;
        }
        if let Some((_, reason)) =
            self.history_jobs.scrubber.failure.take_if(|(index, _)| self.integrity.is_confirmed_after(*index))
        {
            return self.integrity.quarantine_replica(context, &self.replica, reason);
        }
        self.history_jobs.scrubber.poll(context, self.replica.file_set, &self.replica.state);
        if let Some(archiver) = &mut self.history_jobs.archiver
            && let Err(error) = archiver.poll(context, &mut self.replica)
        {
            self.integrity.quarantine_replica(context, &self.replica, error.to_string());
        }
    }

    pub(crate) fn handle_history_outcome(
        &mut self,
        context: &mut Context,
        is_active: bool,
        outcome: HistoryOutcome,
    ) -> Result<()> {
        let (HistoryJobs { scrubber, archiver, archive_reads }, replica) =
            (&mut self.history_jobs, &mut self.replica);
        match outcome {
            HistoryOutcome::Loaded(values, history) if is_active => {
                for (load, value) in values {
                    replica.state.loader.loads.finish_read(context.now);
                    match value {
                        Ok(value) => replica.state.loader.store_value(&load, Some(value)),
                        Err(ReadFailure::Storage(error)) => return Err(error),
                        Err(_) => archive_reads.begin_read(
                            context,
                            replica,
                            ArchiveRead::Load(load),
                            history.clone(),
                        ),
                    }
                }
            }
            HistoryOutcome::Probed(reply, matches) if is_active => {
                reply.complete_probes(context, &mut replica.state, matches)?
            }
            HistoryOutcome::QueryNeedsArchive(read, history) => {
                self.reader.reading_count -= 1;
                archive_reads.begin_read(context, replica, read, history);
            }
            HistoryOutcome::ArchiveStep(lane_index, result) => {
                archive_reads.complete_step(context, replica, lane_index, result)
            }
            HistoryOutcome::Archive(outcome) => {
                let state = (is_active && self.integrity.is_trusted()).then_some(&mut replica.state);
                archiver
                    .as_mut()
                    .expect("the archiver began the job")
                    .handle_outcome(context, state, outcome)?;
            }
            HistoryOutcome::Scrubbed(Err(error)) if is_active => {
                tracing::error!(%error, "a scrub found damaged history");
                context.count_event("shard_scrub_failures");
                self.integrity.has_failed_scrub = true;
                scrubber.failure = Some((replica.state.position().index, error.to_string()));
            }
            HistoryOutcome::Scrubbed(Ok(scrub)) if is_active => scrubber.complete_step(context, scrub),
            HistoryOutcome::Loaded(..) | HistoryOutcome::Probed(..) | HistoryOutcome::Scrubbed(_) => {}
        }
        Ok(())
    }

    pub(crate) fn publish_history_counters(&self, context: &mut Context) {
        let (state, history) = (&self.replica.state, &self.replica.state.history);
        let [data_bytes, index_bytes] = RunFamily::ALL.map(|family| history.get_disk_bytes(family));
        context.set_gauge("shard_history_bytes", data_bytes + index_bytes);
        context.set_gauge("shard_history_buffered_bytes", history.get_buffered_bytes());
        context.set_gauge("shard_id_index_bytes", index_bytes);
        context.set_gauge("shard_id_filter_bytes", history.get_filter_bytes() as u64);
        if let Some(archiver) = &self.history_jobs.archiver {
            context.set_gauge("shard_archive_failing", archiver.is_failing().into());
            context.set_gauge("shard_unarchived_bytes", estimate_unarchived_bytes(state, state.revision()));
        }
    }
}
