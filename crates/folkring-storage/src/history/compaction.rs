//! Selects the runs to merge, to rewrite and to evict.

use std::{ops::Range, sync::Arc};

use super::{
    BloomFilter, HistoryJob, HistoryStore, HistoryView, Run, RunFamily, RunFile,
    index_merge::select_large_merge,
};
use crate::Result;

const MAXIMUM_MERGE_RUN_COUNT: usize = 64;
/// A lookup tests the filter of every small index run, so they are merged early.
const INDEX_MERGE_RUN_COUNT: usize = 4;
/// However little memory the filters have, a large index run has a key for this many bytes of one memtable.
const MEMTABLE_BYTES_PER_INDEX_KEY: usize = 256;
/// In memtables, of which a flushed run is about a fifth. The second limit lets a data entry be merged only once.
pub(super) const MAXIMUM_RUN_MEMTABLE_COUNT: u64 = 16;
const MAXIMUM_INPUT_MEMTABLE_COUNT: u64 = 2;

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
    /// A spill does not count.
    pub fn is_compacting(&self, family: RunFamily) -> bool {
        self.families[family as usize].runs.iter().any(|run| run.is_compacting() && !run.is_buffered())
    }

    /// Whether the small data runs would have filled several merges when the last one was selected.
    pub fn has_compaction_backlog(&self) -> bool {
        self.has_compaction_backlog
    }

    /// Whether [`Self::begin_compaction`] would rewrite a data run because of `retention_horizon_ms`.
    pub fn has_expired_run(&self, retention_horizon_ms: u64) -> bool {
        self.families[RunFamily::Data as usize].runs.iter().any(|run| run.is_expired(retention_horizon_ms))
    }

    /// Returns a rewrite of one run, or else a merge. During a compaction of `family`, only newer index runs are merged.
    ///
    /// A run is rewritten after [`Self::request_rewrite`], and a data run also once after its flush time has fallen
    /// below `retention_horizon_ms`. A merge has at most `maximum_bytes` of input, which bounds its temporary space.
    pub fn begin_compaction(
        &mut self,
        family: RunFamily,
        retention_horizon_ms: u64,
        maximum_bytes: u64,
    ) -> Option<HistoryJob> {
        if family == RunFamily::Data && self.is_compacting(family) {
            return None;
        }
        let is_due = |run: &Run| run.needs_rewrite(retention_horizon_ms);
        let rewrite_index = self.get_oldest_idle_runs(family).iter().position(is_due);
        let range = rewrite_index.map(|index| index..index + 1).or_else(|| match family {
            RunFamily::Data => self.select_data_merge(maximum_bytes),
            RunFamily::Index => (self.select_large_index_merge(maximum_bytes))
                .or_else(|| self.select_small_index_merge(maximum_bytes)),
        })?;
        Some(self.create_compaction(family, range, retention_horizon_ms))
    }

    /// The runs that are older than every buffered run and the input of every compaction.
    fn get_oldest_idle_runs(&self, family: RunFamily) -> &[Run] {
        self.families[family as usize]
            .runs
            .split(|run| run.is_compacting() || run.is_buffered())
            .next()
            .unwrap_or_default()
    }

    pub(super) fn create_compaction(
        &mut self,
        family: RunFamily,
        range: Range<usize>,
        retention_horizon_ms: u64,
    ) -> HistoryJob {
        let inputs = &self.families[family as usize].runs[range.clone()];
        let flush_time_ms = inputs.iter().fold(0, |time_ms, run| time_ms.max(run.descriptor.flush_time_ms));
        // If the filter of an input has left memory because of its age, the output's would not stay there either.
        let has_lost_filter = |run: &Run| run.filter.is_none() && run.file.filtered_count() > 0;
        let needs_filter = family == RunFamily::Index || !inputs.iter().any(has_lost_filter);
        let key_count = inputs.iter().filter(|_| needs_filter).map(|run| run.file.filtered_count()).sum();
        let input = HistoryView::from_runs(inputs.iter().map(|run| run.file.clone()));
        let mut output = self.plan_output(family, flush_time_ms, key_count);
        output.descriptor.horizon_ms = retention_horizon_ms;
        for run in &mut self.families[family as usize].runs[range] {
            (run.successor_number, run.is_marked_during_compaction) = (Some(output.descriptor.number), false);
        }
        let mut job = HistoryJob::new(self.file_system.clone(), self.options, input, vec![output]);
        if family == RunFamily::Index {
            job.rate_multiple = INDEX_MERGE_RUN_COUNT.max((key_count / self.compute_index_unit()) as usize);
        }
        job
    }

    /// The least key count of a large index run.
    fn compute_index_unit(&self) -> u64 {
        let key_count =
            BloomFilter::compute_key_count(self.options.filter_bytes[RunFamily::Index as usize] / 2);
        key_count.max((self.options.memtable_bytes / MEMTABLE_BYTES_PER_INDEX_KEY).max(1) as u64)
    }

    /// Disregards the oldest runs as far as they do not fit in `maximum_bytes`.
    fn select_large_index_merge(&self, maximum_bytes: u64) -> Option<Range<usize>> {
        let (runs, mut total_bytes) = (self.get_oldest_idle_runs(RunFamily::Index), 0);
        let is_too_large = |run: &Run| {
            total_bytes += run.get_length();
            total_bytes > maximum_bytes
        };
        let start = runs.iter().rposition(is_too_large).map_or(0, |index| index + 1);
        let key_counts = Vec::from_iter(runs[start..].iter().map(|run| run.file.filtered_count()));
        let range = select_large_merge(&key_counts, self.compute_index_unit())?;
        Some(start + range.start..start + range.end)
    }

    /// Selects the cheapest merge of runs of similar size that are newer than the input of every compaction.
    fn select_small_index_merge(&self, maximum_bytes: u64) -> Option<Range<usize>> {
        let runs = &self.families[RunFamily::Index as usize].runs;
        let start = runs.iter().rposition(Run::is_compacting).map_or(0, |index| index + 1);
        let merges = list_merges(&runs[start..], INDEX_MERGE_RUN_COUNT, maximum_bytes);
        let (_, range) = merges.min_by_key(|(total_bytes, _)| *total_bytes)?;
        Some(start + range.start..start + range.end)
    }

    /// Selects the oldest merge, which leaves no small run behind.
    fn select_data_merge(&mut self, maximum_bytes: u64) -> Option<Range<usize>> {
        let runs = self.get_oldest_idle_runs(RunFamily::Data);
        let maximum_bytes =
            maximum_bytes.min(MAXIMUM_RUN_MEMTABLE_COUNT * self.options.memtable_bytes as u64);
        let maximum_input_bytes = MAXIMUM_INPUT_MEMTABLE_COUNT * self.options.memtable_bytes as u64;
        let mut merges =
            list_merges(runs, self.options.merge_run_count, maximum_bytes).filter(|(_, range)| {
                runs[range.clone()].iter().all(|run| run.get_length() <= maximum_input_bytes)
            });
        let oldest = merges.next().map(|(_, range)| range);
        self.has_compaction_backlog = merges.count() > 3 * self.options.merge_run_count;
        oldest
    }

    pub(super) fn run_job(&mut self, mut job: HistoryJob) -> Result<()> {
        let result = job.run_all_steps(|_| true);
        self.finish_job(job);
        result
    }

    /// Flushes on the calling thread.
    pub fn flush_memtables(&mut self, now_ms: u64) -> Result<()> {
        self.begin_flush(now_ms).map_or(Ok(()), |job| self.run_job(job))
    }

    /// Flushes and then merges on the calling thread, for a bulk load. It leaves the merge into a large index run to a
    /// later compaction, which then happens only once.
    pub fn flush_and_merge(&mut self, now_ms: u64) -> Result<()> {
        self.flush_memtables(now_ms)?;
        loop {
            let maximum_bytes = self.file_system.get_free_bytes()? / 4;
            let (family, range) =
                match (self.select_data_merge(maximum_bytes), self.select_small_index_merge(maximum_bytes)) {
                    (Some(range), _) if !self.is_compacting(RunFamily::Data) => (RunFamily::Data, range),
                    (_, Some(range)) => (RunFamily::Index, range),
                    _ => return Ok(()),
                };
            let job = self.create_compaction(family, range, 0);
            self.run_job(job)?;
        }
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
        let runs = &mut self.families[RunFamily::Data as usize].runs;
        // A sealed manifest waits for the spill of its buffered runs, and its last run marks where that spill must end.
        let first_buffered = runs.iter().position(Run::is_buffered).unwrap_or(runs.len());
        let awaited = first_buffered..runs.iter().rposition(|run| run.is_sealed).map_or(0, |index| index + 1);
        let indexes =
            (0..runs.len()).filter(|index| !runs[*index].is_compacting() && !awaited.contains(index));
        let oldest = indexes.map(|index| (runs[index].file.revisions().end - 1, index)).min();
        let (_, index) = oldest.filter(|&(revision, _)| revision <= last_revision)?;
        let Run { descriptor, file, .. } = runs.remove(index);
        self.obsolete_runs.push(descriptor);
        self.index_runs();
        Some(file)
    }
}
