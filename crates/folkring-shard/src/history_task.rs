//! A flush, compaction or sweep of the history, which moves to the background lane for each step.

use folkring_history::retention::RetentionPolicy;
use folkring_shard_state::sweep::ReferenceScan;
use folkring_storage::{HistoryJob, Result};

use crate::disk_space::SpaceLimit;
use crate::pacing::StepPacer;

/// A sweep reads the whole history several times per retention period, so its steps have this many times the entries.
const SWEEP_STEP_MULTIPLE: usize = 8;

#[derive(Debug)]
pub enum HistoryTask {
    /// A flush or a compaction.
    Write(Box<HistoryJob>, RetentionPolicy, SpaceLimit),
    Sweep(ReferenceScan),
}

#[derive(Debug)]
pub struct PacedTask {
    pub task: HistoryTask,
    pub pacer: StepPacer,
}

impl HistoryTask {
    pub fn is_flush(&self) -> bool {
        matches!(self, Self::Write(job, ..) if job.is_flush())
    }

    pub fn is_merge(&self) -> bool {
        matches!(self, Self::Write(job, ..) if job.is_merge())
    }

    /// Returns whether the task is complete.
    pub fn run_step(&mut self, entry_count: usize) -> Result<bool> {
        match self {
            Self::Write(job, policy, space_limit) => {
                space_limit.check_free_space().inspect_err(|_| job.discard_output())?;
                job.run_step(entry_count, |entry| policy.should_retain(entry))
            }
            Self::Sweep(scan) => scan.run_step(SWEEP_STEP_MULTIPLE * entry_count),
        }
    }
}
