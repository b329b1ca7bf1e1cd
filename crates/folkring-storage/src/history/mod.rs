//! A log-structured merge tree for facts that never change: request results, closed offers and fills.
//!
//! The store has no log and no manifest file of its own. Its owner replays its own log into it, and
//! commits the list of runs together with its checkpoint:
//!
//! 1. [`HistoryStore::begin_flush`] freezes the memtables at the checkpoint's revision.
//! 2. Background jobs run the [`HistoryJob`]; [`HistoryStore::finish_job`] installs its run.
//! 3. The owner writes [`HistoryStore::get_manifest`] into the checkpoint.
//! 4. After the checkpoint is durable, it removes [`HistoryStore::take_obsolete_files`].
//!
//! Flushes and compactions may also run between checkpoints. Only `open` and the jobs and views do I/O.

mod entry;
mod filter;
mod job;
mod memtable;
mod merge;
mod run;
mod view;

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

pub use entry::{HistoryEntry, HistoryKey, Indexing};
pub use job::HistoryJob;
use job::JobState;
use memtable::Memtable;
use run::{Run, RunDescriptor, format_run_name, is_run_name};
pub use view::HistoryView;

use crate::{FileSystem, Result};

const MAXIMUM_MERGE_RUN_COUNT: usize = 48;

#[derive(Clone, Copy, Debug)]
pub struct HistoryOptions {
    /// The memtable size at which [`HistoryStore::needs_flush`] becomes true.
    pub memtable_bytes: usize,
    pub block_bytes: usize,
    /// A compaction merges at least this many adjacent runs.
    pub merge_run_count: usize,
    /// Compactions produce no larger runs, which bounds their temporary disk usage.
    pub maximum_run_bytes: u64,
    /// Memory for the Bloom filters of recent timestamps. A lookup of an older key reads the disk.
    pub filter_cache_bytes: usize,
}

impl HistoryOptions {
    /// Scales every size in proportion to `memtable_bytes`.
    pub fn with_memtable_bytes(memtable_bytes: usize) -> Self {
        Self {
            memtable_bytes,
            block_bytes: (memtable_bytes / 8).min(16 << 10),
            merge_run_count: (memtable_bytes >> 18).clamp(8, 32),
            maximum_run_bytes: 64 * memtable_bytes as u64,
            filter_cache_bytes: memtable_bytes / 4,
        }
    }
}

impl Default for HistoryOptions {
    fn default() -> Self {
        Self::with_memtable_bytes(8 << 20)
    }
}

/// The list of runs, which the owner stores in its checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryManifest {
    runs: Vec<RunDescriptor>,
    next_run_number: u64,
}

#[derive(Debug)]
pub enum Lookup<'a> {
    Found(&'a [u8]),
    Absent,
    /// The key may be on disk. Call [`HistoryView::read_value`] on this view of the candidate runs.
    NeedsRead(HistoryView),
}

#[derive(Debug)]
pub struct HistoryStore {
    file_system: Arc<dyn FileSystem>,
    options: HistoryOptions,
    active: Memtable,
    /// Oldest first. There are several after a failed flush.
    frozen: Vec<Memtable>,
    /// Oldest first.
    runs: Vec<Run>,
    /// For each run, the end of the past timestamps of it and all older runs.
    past_end_times_ms: Vec<u64>,
    /// The indexes of the runs that have a key with a future timestamp or none.
    future_run_indexes: Vec<usize>,
    unmerged_run_count: usize,
    insert_count: u64,
    next_run_number: u64,
    obsolete_run_numbers: Vec<u64>,
    is_flushing: bool,
    /// Indexes of `runs`. A flush only appends, so they stay valid.
    compacting_range: Option<Range<usize>>,
}

fn is_run_expired(run: &Run, retention_horizon_ms: u64) -> bool {
    (run.descriptor.horizon_ms..retention_horizon_ms).contains(&run.descriptor.flush_time_ms)
}

impl HistoryStore {
    /// Opens the runs of `manifest` and removes all others. The default manifest gives an empty store.
    pub fn open(
        file_system: &Arc<dyn FileSystem>,
        manifest: &HistoryManifest,
        options: HistoryOptions,
    ) -> Result<Self> {
        let runs = manifest.runs.iter().map(|run| Run::open(&**file_system, run)).collect::<Result<_>>()?;
        let live_names: Vec<String> = manifest.runs.iter().map(|run| format_run_name(run.number)).collect();
        for name in file_system.list_files()? {
            if is_run_name(&name) && !live_names.contains(&name) {
                file_system.remove_file(&name)?;
            }
        }
        let mut store = Self {
            file_system: file_system.clone(),
            options,
            active: Memtable::default(),
            frozen: Vec::new(),
            runs,
            past_end_times_ms: Vec::new(),
            future_run_indexes: Vec::new(),
            unmerged_run_count: 0,
            insert_count: 0,
            next_run_number: manifest.next_run_number,
            obsolete_run_numbers: Vec::new(),
            is_flushing: false,
            compacting_range: None,
        };
        store.index_runs();
        Ok(store)
    }

    /// Lets the lookup of a new key skip the old runs, of which there can be thousands.
    fn index_runs(&mut self) {
        let (mut end_time_ms, runs) = (0, &self.runs);
        let add_run = |run: &Run| {
            end_time_ms = end_time_ms.max(run.past_filter.get_time_range().end);
            end_time_ms
        };
        let merged_bytes = 2 * self.options.memtable_bytes as u64;
        self.unmerged_run_count = runs.iter().filter(|run| run.descriptor.file_length < merged_bytes).count();
        self.past_end_times_ms = runs.iter().map(add_run).collect();
        self.future_run_indexes =
            (0..runs.len()).filter(|&index| !runs[index].future_filter.get_time_range().is_empty()).collect();
    }

    /// Adds an entry. It replaces an earlier one with the same `key` and `indexing`.
    pub fn insert(&mut self, key: HistoryKey, indexing: Indexing, value: &[u8]) {
        self.insert_count += 1;
        self.active.insert(HistoryEntry { key, indexing, value });
    }

    /// The number of inserts since the store was opened.
    pub fn insert_count(&self) -> u64 {
        self.insert_count
    }

    pub fn look_up_key(&self, key: HistoryKey, indexing: Indexing) -> Lookup<'_> {
        if indexing == Indexing::Scan {
            return Lookup::NeedsRead(self.create_view());
        }
        let hash = key.compute_hash();
        if let Some(value) =
            self.iterate_memtables().rev().find_map(|memtable| memtable.find_value(key, hash))
        {
            return Lookup::Found(value);
        }
        let time_ms = indexing.get_time();
        let first_index = time_ms.map_or(0, |time_ms| {
            self.past_end_times_ms.partition_point(|&end_time_ms| end_time_ms <= time_ms)
        });
        let older_indexes = self.future_run_indexes.iter().copied().take_while(|&index| index < first_index);
        let candidates = older_indexes
            .chain(first_index..self.runs.len())
            .map(|index| &self.runs[index])
            .filter(|run| time_ms.is_none_or(|time_ms| run.may_contain(hash, time_ms)));
        let runs: Vec<_> = candidates.map(|run| run.file.clone()).collect();
        if runs.is_empty() {
            Lookup::Absent
        } else {
            Lookup::NeedsRead(HistoryView { runs, chunks: Vec::new() })
        }
    }

    /// Returns a snapshot of all entries. It copies no entry.
    pub fn create_view(&self) -> HistoryView {
        build_view(&self.runs, self.iterate_memtables())
    }

    fn iterate_memtables(&self) -> impl DoubleEndedIterator<Item = &Memtable> {
        self.frozen.iter().chain([&self.active])
    }

    pub fn needs_flush(&self) -> bool {
        !self.is_flushing && self.active.byte_count >= self.options.memtable_bytes
    }

    pub fn is_flushing(&self) -> bool {
        self.is_flushing
    }

    /// Returns a job that writes every entry inserted so far, or `None` if all are already in runs.
    /// `now_ms` is on the clock of [`Indexing::Filtered`].
    ///
    /// # Panics
    /// If [`Self::is_flushing`].
    pub fn begin_flush(&mut self, now_ms: u64) -> Option<HistoryJob> {
        assert!(!self.is_flushing, "begin_flush was called before the previous flush finished");
        if self.active.byte_count > 0 {
            let successor = self.active.create_successor();
            self.frozen.push(std::mem::replace(&mut self.active, successor));
        }
        self.is_flushing = !self.frozen.is_empty();
        self.is_flushing.then(|| self.create_job(build_view(&[], self.frozen.iter()), now_ms))
    }

    pub fn is_compacting(&self) -> bool {
        self.compacting_range.is_some()
    }

    /// Whether the small runs would fill several merges.
    pub fn has_compaction_backlog(&self) -> bool {
        self.unmerged_run_count > 4 * self.options.merge_run_count
    }

    /// Whether [`Self::begin_compaction`] would rewrite a run because of `retention_horizon_ms`.
    pub fn has_expired_run(&self, retention_horizon_ms: u64) -> bool {
        self.runs.iter().any(|run| is_run_expired(run, retention_horizon_ms))
    }

    /// Returns a rewrite or else a merge of runs of similar size, if one is due and no compaction is running.
    pub fn begin_compaction(&mut self, now_ms: u64, retention_horizon_ms: u64) -> Option<HistoryJob> {
        if self.is_compacting() {
            return None;
        }
        self.begin_rewrite(now_ms, retention_horizon_ms)
            .or_else(|| self.create_compaction(self.select_merge_range()?, now_ms, retention_horizon_ms))
    }

    /// Returns only a compaction that can free space. Each run is rewritten once after its flush time has fallen
    /// below `retention_horizon_ms`, and after [`Self::request_rewrite`].
    pub fn begin_rewrite(&mut self, now_ms: u64, retention_horizon_ms: u64) -> Option<HistoryJob> {
        let is_due = |run: &Run| run.descriptor.needs_rewrite || is_run_expired(run, retention_horizon_ms);
        let index = self.runs.iter().position(is_due).filter(|_| !self.is_compacting())?;
        self.create_compaction(index..index + 1, now_ms, retention_horizon_ms)
    }

    fn create_compaction(
        &mut self,
        range: Range<usize>,
        now_ms: u64,
        retention_horizon_ms: u64,
    ) -> Option<HistoryJob> {
        let inputs = &mut self.runs[range.clone()];
        let flush_time_ms = inputs.iter().map(|run| run.descriptor.flush_time_ms).max()?;
        inputs.iter_mut().for_each(|run| run.is_marked_during_compaction = false);
        let input = build_view(inputs, [].iter());
        let is_past_filter_evicted = inputs.iter().any(|run| run.past_filter.is_evicted());
        let mut job = HistoryJob { is_past_filter_evicted, ..self.create_job(input, now_ms) };
        (job.descriptor.flush_time_ms, job.descriptor.horizon_ms) = (flush_time_ms, retention_horizon_ms);
        self.compacting_range = Some(range);
        Some(job)
    }

    /// Selects the cheapest merge in which no run is more than a third of the total, so that each entry
    /// is rewritten a logarithmic number of times.
    fn select_merge_range(&self) -> Option<Range<usize>> {
        let mut cheapest: Option<(u64, Range<usize>)> = None;
        for start in 0..self.runs.len() {
            let (mut total_bytes, mut largest_bytes) = (0, 0);
            for (run, run_count) in self.runs[start..].iter().zip(1..=MAXIMUM_MERGE_RUN_COUNT) {
                total_bytes += run.descriptor.file_length;
                largest_bytes = largest_bytes.max(run.descriptor.file_length);
                if total_bytes > cheapest.as_ref().map_or(self.options.maximum_run_bytes, |merge| merge.0) {
                    break;
                }
                if run_count >= self.options.merge_run_count && 3 * largest_bytes <= total_bytes {
                    cheapest = Some((total_bytes, start..start + run_count));
                }
            }
        }
        cheapest.map(|merge| merge.1)
    }

    /// Schedules every run for a compaction, for example to drop the entries of a slot that has moved.
    pub fn request_rewrite(&mut self) {
        for run in &mut self.runs {
            (run.descriptor.needs_rewrite, run.is_marked_during_compaction) = (true, true);
        }
    }

    fn create_job(&mut self, input: HistoryView, now_ms: u64) -> HistoryJob {
        let number = self.next_run_number;
        self.next_run_number += 1;
        HistoryJob {
            file_system: self.file_system.clone(),
            options: self.options,
            now_ms,
            input,
            descriptor: RunDescriptor { number, flush_time_ms: now_ms, ..RunDescriptor::default() },
            is_past_filter_evicted: false,
            state: JobState::Created,
        }
    }

    /// Replaces the job's input with its run. After a failed job the input stays, and a later job retries.
    pub fn finish_job(&mut self, job: HistoryJob) {
        if job.is_flush() {
            self.is_flushing = false;
            let JobState::Succeeded(run) = job.state else { return };
            self.frozen.clear();
            self.runs.extend(run);
        } else {
            let range = self.compacting_range.take().expect("the compaction was begun by this store");
            let JobState::Succeeded(mut run) = job.state else { return };
            if let Some(run) = &mut run {
                run.descriptor.needs_rewrite = self.runs[range.start].is_marked_during_compaction;
            }
            self.obsolete_run_numbers.extend(self.runs.splice(range, run).map(|run| run.descriptor.number));
        }
        self.index_runs();
        let mut cached_bytes = 0;
        for run in self.runs.iter_mut().rev() {
            cached_bytes += run.past_filter.get_memory_bytes();
            if cached_bytes > self.options.filter_cache_bytes {
                run.past_filter.evict_blocks();
            }
        }
    }

    pub fn get_manifest(&self) -> HistoryManifest {
        let runs = self.runs.iter().map(|run| run.descriptor.clone()).collect();
        HistoryManifest { runs, next_run_number: self.next_run_number }
    }

    /// Returns the names of compacted runs that the caller can remove. `durable_manifest` is the one
    /// that a restart would open, and no other manifest may be in the process of being written.
    pub fn take_obsolete_files(&mut self, durable_manifest: &HistoryManifest) -> Vec<String> {
        let is_unreferenced =
            |number: &mut u64| durable_manifest.runs.iter().all(|run| run.number != *number);
        self.obsolete_run_numbers.extract_if(.., is_unreferenced).map(format_run_name).collect()
    }

    /// Returns the names of compacted runs that were created after `newest_manifest`, so that no restart opens them.
    pub fn take_unlisted_files(&mut self, newest_manifest: &HistoryManifest) -> Vec<String> {
        let is_unlisted = |number: &mut u64| *number >= newest_manifest.next_run_number;
        self.obsolete_run_numbers.extract_if(.., is_unlisted).map(format_run_name).collect()
    }

    /// Returns the total length of the current runs.
    pub fn get_disk_bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.descriptor.file_length).sum()
    }

    pub fn get_run_count(&self) -> usize {
        self.runs.len()
    }

    /// Returns the size of the entries that are not yet in a run.
    pub fn get_memtable_bytes(&self) -> usize {
        self.iterate_memtables().map(|memtable| memtable.byte_count).sum()
    }

    /// Returns the memory used by the filters and block indexes of the runs.
    pub fn get_index_bytes(&self) -> usize {
        self.runs.iter().map(Run::get_memory_bytes).sum()
    }
}

fn build_view<'a>(runs: &[Run], memtables: impl Iterator<Item = &'a Memtable>) -> HistoryView {
    HistoryView {
        runs: runs.iter().map(|run| run.file.clone()).collect(),
        chunks: memtables.flat_map(Memtable::share_chunks).collect(),
    }
}
