//! A flush or a compaction, in bounded steps so that other background jobs can run in between.

use std::sync::Arc;

use super::{
    HistoryOptions,
    entry::HistoryEntry,
    merge::MergeCursor,
    run::{Run, RunDescriptor, RunWriter, format_run_name},
    view::HistoryView,
};
use crate::{FileSystem, Result, StorageError};

/// Writes one run. Call [`HistoryJob::run_step`] from background jobs until it returns `true` or
/// fails, and in both cases pass the job to [`super::HistoryStore::finish_job`].
#[derive(Debug)]
pub struct HistoryJob {
    pub(super) file_system: Arc<dyn FileSystem>,
    pub(super) options: HistoryOptions,
    pub(super) now_ms: u64,
    pub(super) input: HistoryView,
    pub(super) descriptor: RunDescriptor,
    /// An input's Bloom filter has left the cache, so the output's larger one would not stay in it.
    pub(super) is_past_filter_evicted: bool,
    pub(super) state: JobState,
}

#[derive(Debug)]
pub(super) enum JobState {
    Created,
    Running(Box<(MergeCursor, RunWriter)>),
    /// Holds `None` if no entry was retained.
    Succeeded(Option<Run>),
    Failed,
}

impl HistoryJob {
    pub fn is_flush(&self) -> bool {
        self.input.runs.is_empty()
    }

    pub fn is_merge(&self) -> bool {
        self.input.runs.len() > 1
    }

    /// Makes the job fail, and removes what it has written.
    pub fn discard_output(&mut self) {
        self.state = JobState::Failed;
        // If the removal fails, the next `HistoryStore::open` repeats it.
        let _ = self.file_system.remove_file(&format_run_name(self.descriptor.number));
    }

    /// Processes up to `entry_count` entries, and returns whether the job is
    /// complete. A compaction drops the entries that fail `should_retain`; a flush retains all.
    pub fn run_step(
        &mut self,
        entry_count: usize,
        should_retain: impl FnMut(HistoryEntry<'_>) -> bool,
    ) -> Result<bool> {
        let state = std::mem::replace(&mut self.state, JobState::Failed);
        let result = self.advance_state(state, entry_count, should_retain);
        if matches!(result, Err(_) | Ok(JobState::Succeeded(None))) {
            self.discard_output();
        }
        self.state = result?;
        Ok(matches!(self.state, JobState::Succeeded(_)))
    }

    pub fn run_all_steps(&mut self, should_retain: impl FnMut(HistoryEntry<'_>) -> bool) -> Result<()> {
        self.run_step(usize::MAX, should_retain).map(drop)
    }

    fn advance_state(
        &self,
        state: JobState,
        entry_count: usize,
        mut should_retain: impl FnMut(HistoryEntry<'_>) -> bool,
    ) -> Result<JobState> {
        let mut running = match state {
            JobState::Created => Box::new((
                MergeCursor::for_all_entries(&self.input)?,
                RunWriter::create(
                    &*self.file_system,
                    &self.descriptor,
                    self.options.block_bytes,
                    self.is_past_filter_evicted,
                )?,
            )),
            JobState::Running(running) => running,
            JobState::Succeeded(_) => return Ok(state),
            JobState::Failed => {
                return Err(StorageError::Poisoned { name: format_run_name(self.descriptor.number) });
            }
        };
        let (cursor, writer) = &mut *running;
        for _ in 0..entry_count {
            let Some(entry) = cursor.read_entry()? else {
                return running.1.finish(&*self.file_system).map(JobState::Succeeded);
            };
            if self.is_flush() || should_retain(entry) {
                writer.write_entry(entry, self.now_ms)?;
            }
        }
        Ok(JobState::Running(running))
    }
}
