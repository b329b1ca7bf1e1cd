//! Selects the runs to merge, to rewrite and to evict.

use std::{ops::Range, sync::Arc};

use super::{Family, HistoryJob, HistoryStore, HistoryView, Run, RunFamily, RunFile};
use crate::Result;

const MAXIMUM_MERGE_RUN_COUNT: usize = 64;
/// A lookup may read every index run, so they are merged early.
const INDEX_MERGE_RUN_COUNT: usize = 4;
/// A run is about a fifth of its memtable. This limit, in memtables, therefore lets a data entry be merged only once.
const MAXIMUM_RUN_MEMTABLE_COUNT: u64 = 16;

fn is_run_expired(run: &Run, retention_horizon_ms: u64) -> bool {
    (run.descriptor.horizon_ms..retention_horizon_ms).contains(&run.descriptor.flush_time_ms)
}

/// Returns the size and range of the shortest merge from each start in which no run is more than a third of the total,
/// so that each entry is rewritten a logarithmic number of times.
fn list_merges(
    runs: &[Run],
    run_count: usize,
    maximum_bytes: u64,
) -> impl Iterator<Item = (u64, Range<usize>)> {
    (0..runs.len()).filter_map(move |start| {
        let (mut total_bytes, mut largest_bytes) = (0, 0);
        for (run, count) in runs[start..].iter().zip(1..=MAXIMUM_MERGE_RUN_COUNT) {
            total_bytes += run.get_length();
            largest_bytes = largest_bytes.max(run.get_length());
            if total_bytes > maximum_bytes {
                break;
            }
            let is_large = count >= run_count || count >= 6 && total_bytes > maximum_bytes / 2;
            if is_large && 3 * largest_bytes <= total_bytes {
                return Some((total_bytes, start..start + count));
            }
        }
        None
    })
}

impl HistoryStore {
    pub fn is_compacting(&self, family: RunFamily) -> bool {
        self.families[family as usize].compacting_range.is_some()
    }

    /// Whether the small data runs would have filled several merges when the last one was selected.
    pub fn has_compaction_backlog(&self) -> bool {
        self.has_compaction_backlog
    }

    /// Whether [`Self::begin_compaction`] would rewrite a data run because of `retention_horizon_ms`.
    pub fn has_expired_run(&self, retention_horizon_ms: u64) -> bool {
        self.families[RunFamily::Data as usize]
            .runs
            .iter()
            .any(|run| is_run_expired(run, retention_horizon_ms))
    }

    /// Returns a rewrite of one run, or else a merge of runs of similar size, unless `family` has a compaction.
    ///
    /// A run is rewritten after [`Self::request_rewrite`], and a data run also once after its flush time has fallen
    /// below `retention_horizon_ms`. A merge has at most `maximum_bytes` of input, which bounds its temporary space.
    pub fn begin_compaction(
        &mut self,
        family: RunFamily,
        retention_horizon_ms: u64,
        maximum_bytes: u64,
    ) -> Option<HistoryJob> {
        if self.is_compacting(family) {
            return None;
        }
        let is_due = |run: &Run| {
            run.descriptor.needs_rewrite
                || family == RunFamily::Data && is_run_expired(run, retention_horizon_ms)
        };
        let rewrite_range =
            self.families[family as usize].runs.iter().position(is_due).map(|index| index..index + 1);
        let range = rewrite_range.or_else(|| self.select_merge_range(family, maximum_bytes))?;
        let Family { runs, compacting_range } = &mut self.families[family as usize];
        let inputs = &mut runs[compacting_range.insert(range).clone()];
        inputs.iter_mut().for_each(|run| run.is_marked_during_compaction = false);
        let flush_time_ms = inputs.iter().fold(0, |time_ms, run| time_ms.max(run.descriptor.flush_time_ms));
        // If the filter of an input has left memory because of its age, the output's would not stay there either.
        let has_lost_filter = |run: &Run| run.filter.is_none() && run.file.filtered_count() > 0;
        let needs_filter = family == RunFamily::Index || !inputs.iter().any(has_lost_filter);
        let key_count = inputs.iter().filter(|_| needs_filter).map(|run| run.file.filtered_count()).sum();
        let input = HistoryView::from_runs(inputs.iter().map(|run| run.file.clone()));
        let mut output = self.plan_output(family, flush_time_ms, key_count);
        output.descriptor.horizon_ms = retention_horizon_ms;
        Some(HistoryJob::new(self.file_system.clone(), self.options, input, vec![output]))
    }

    /// Selects the cheapest merge of index runs, or the oldest of data runs, which leaves no small run behind.
    fn select_merge_range(&mut self, family: RunFamily, maximum_bytes: u64) -> Option<Range<usize>> {
        let runs = &self.families[family as usize].runs;
        if family == RunFamily::Index {
            let merges = list_merges(runs, INDEX_MERGE_RUN_COUNT, maximum_bytes);
            return merges.min_by_key(|(total_bytes, _)| *total_bytes).map(|(_, range)| range);
        }
        let maximum_bytes =
            maximum_bytes.min(MAXIMUM_RUN_MEMTABLE_COUNT * self.options.memtable_bytes as u64);
        let mut merges = list_merges(runs, self.options.merge_run_count, maximum_bytes);
        let oldest = merges.next().map(|(_, range)| range);
        self.has_compaction_backlog = merges.nth(3 * self.options.merge_run_count).is_some();
        oldest
    }

    fn run_job(&mut self, mut job: HistoryJob) -> Result<()> {
        let result = job.run_all_steps(|_| true);
        self.finish_job(job);
        result
    }

    /// Flushes on the calling thread.
    pub fn flush_memtables(&mut self, now_ms: u64) -> Result<()> {
        self.begin_flush(now_ms).map_or(Ok(()), |job| self.run_job(job))
    }

    /// Flushes and then merges on the calling thread, for a bulk load.
    pub fn flush_and_merge(&mut self, now_ms: u64) -> Result<()> {
        self.flush_memtables(now_ms)?;
        for family in RunFamily::ALL {
            while let Some(job) = self.begin_compaction(family, 0, self.file_system.get_free_bytes()? / 4) {
                self.run_job(job)?;
            }
        }
        Ok(())
    }

    /// Schedules every run for a compaction, for example to drop the entries of a slot that has moved.
    pub fn request_rewrite(&mut self) {
        for run in self.families.iter_mut().flat_map(|family| &mut family.runs) {
            (run.descriptor.needs_rewrite, run.is_marked_during_compaction) = (true, true);
        }
    }

    /// Drops the data run whose last revision is lowest, if that is at most `last_revision` and no compaction reads the
    /// run. Returns it.
    pub fn evict_oldest_run(&mut self, last_revision: u64) -> Option<Arc<RunFile>> {
        let Family { runs, compacting_range } = &mut self.families[RunFamily::Data as usize];
        let indexes = (0..runs.len())
            .filter(|index| compacting_range.as_ref().is_none_or(|range| !range.contains(index)));
        let oldest = indexes.map(|index| (runs[index].file.revisions().end - 1, index)).min();
        let (_, index) = oldest.filter(|&(revision, _)| revision <= last_revision)?;
        let Run { descriptor, file, .. } = runs.remove(index);
        self.obsolete_runs.push(descriptor);
        if let Some(range) = compacting_range.as_mut().filter(|range| index < range.start) {
            *range = range.start - 1..range.end - 1;
        }
        self.index_runs();
        Some(file)
    }
}
