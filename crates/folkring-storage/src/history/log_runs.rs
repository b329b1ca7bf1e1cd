//! Lets a restart keep the data runs that were written after the last checkpoint.
//!
//! Producing them again would be most of the work of a replay. A flushed or spilled run has every data entry of a range
//! of the owner's log, so the owner can store a list of these *log runs*, and omit their entries from a replay.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{HistoryManifest, HistoryStore, RunDescriptor, RunFile, format_run_name};
use crate::{FileSystem, Result};

/// Each run with the revisions of which it has all entries.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct LogRuns(Vec<(RunDescriptor, Range<u64>)>);

impl LogRuns {
    /// Adds to `manifest` the runs after `checkpoint_revision` whose files still exist, and returns those.
    pub fn recover_runs(
        self,
        file_system: &dyn FileSystem,
        manifest: &mut HistoryManifest,
        checkpoint_revision: u64,
    ) -> Result<Self> {
        let mut recovered = Self::default();
        for (descriptor, revisions) in self.0 {
            // A listed name must never refer to other contents.
            manifest.next_run_number = manifest.next_run_number.max(descriptor.number + 1);
            let name = format_run_name(descriptor.number);
            if revisions.end > checkpoint_revision + 1 {
                match RunFile::open(file_system, &name, descriptor.extent) {
                    Err(error) if error.is_corruption() => continue,
                    result => result?,
                };
                manifest.runs.push(RunDescriptor { log_revisions: revisions.clone(), ..descriptor.clone() });
                recovered.0.push((descriptor, revisions));
            }
        }
        Ok(recovered)
    }

    pub fn contains_revision(&self, revision: u64) -> bool {
        self.0.iter().any(|(_, revisions)| revisions.contains(&revision))
    }
}

impl HistoryStore {
    /// Call it after opening the store, and after inserting the entries of the owner's log up to `revision`.
    pub fn mark_revision(&mut self, revision: u64) {
        self.unflushed_revisions.get_or_insert(revision + 1..revision + 1).end = revision + 1;
    }

    /// Like [`Self::mark_revision`], if the owner has omitted data entries because a log run has them.
    pub fn skip_to_revision(&mut self, revision: u64) {
        self.unflushed_revisions = Some(revision + 1..revision + 1);
    }

    /// The log runs that a restart from a checkpoint at `checkpoint_revision` could use.
    pub fn list_log_runs(&self, checkpoint_revision: u64) -> LogRuns {
        let descriptors = self.obsolete_runs.iter().chain(self.iterate_runs().map(|run| &run.descriptor));
        let recent =
            descriptors.filter(|run| !run.is_buffered && run.log_revisions.end > checkpoint_revision + 1);
        LogRuns(recent.map(|run| (run.clone(), run.log_revisions.clone())).collect())
    }
}

/// The `log_revisions` of a spill: those of its last inputs that follow each other without a gap.
pub(super) fn join_log_revisions(ranges: impl Iterator<Item = Range<u64>>) -> Range<u64> {
    let join = |left: Range<u64>, right: Range<u64>| {
        if left.end == right.start { left.start..right.end } else { right }
    };
    ranges.filter(|range| !range.is_empty()).reduce(join).unwrap_or_default()
}
