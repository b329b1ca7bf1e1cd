//! A log-structured merge tree for facts that never change: request results, closed offers, fills and receipts.
//!
//! The store has no log and no manifest file of its own. Its owner replays its own log into it, and
//! commits the list of runs together with its checkpoint:
//!
//! 1. [`HistoryStore::begin_flush`] freezes the memtables at the checkpoint's revision.
//! 2. Background jobs run the [`HistoryJob`]; [`HistoryStore::finish_job`] installs its runs.
//! 3. The owner writes [`HistoryStore::get_manifest`] into the checkpoint.
//! 4. After the checkpoint is durable, it removes [`HistoryStore::take_obsolete_files`].
//!
//! Flushes and compactions may also run between checkpoints, and an owner can keep small runs in a [`buffer`].
//! Only `open` and the jobs and views do I/O.

mod block;
mod buffer;
mod column;
mod compaction;
mod entry;
mod filter;
mod index_merge;
mod job;
pub mod log_runs;
mod memtable;
mod memtable_index;
mod merge;
mod run;
mod time_ranges;
pub mod transfer;
mod version_1;
mod view;

use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc};

use serde::{Deserialize, Serialize};

pub use entry::{HistoryEntry, HistoryKey, Indexing, OwnedEntry};
use filter::BloomFilter;
pub use job::HistoryJob;
use job::Output;
use memtable::Memtable;
pub use merge::MergeCursor;
pub use run::{RunExtent, RunFile, RunWriter};
pub use time_ranges::TimeRanges;
pub use version_1::Version1Entry;
pub use view::HistoryView;

use crate::{FileSystem, Result};

const RUN_NAME_PREFIX: &str = "entries-";

fn format_run_name(number: u64) -> String {
    format!("{RUN_NAME_PREFIX}{number:016x}.run")
}

/// A run holds entries of one family, and is merged only with others of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunFamily {
    Data,
    /// The entries of [`HistoryKey::INDEX_TABLE`].
    Index,
}

impl RunFamily {
    pub const ALL: [Self; 2] = [Self::Data, Self::Index];

    pub fn get_keys(self) -> RangeInclusive<HistoryKey> {
        match self {
            Self::Data => {
                HistoryKey::MIN..=HistoryKey { table: HistoryKey::INDEX_TABLE - 1, ..HistoryKey::MAX }
            }
            Self::Index => HistoryKey { table: HistoryKey::INDEX_TABLE, ..HistoryKey::MIN }..=HistoryKey::MAX,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct HistoryOptions {
    /// The memtable size at which [`HistoryStore::needs_flush`] becomes true.
    pub memtable_bytes: usize,
    pub block_entry_count: usize,
    /// A compaction merges at least this many adjacent data runs, unless fewer reach half of its size limit.
    pub merge_run_count: usize,
    /// Memory for the Bloom filters of the newest data runs, and of the newest index runs. A lookup reads the others.
    pub filter_bytes: [usize; 2],
}

impl HistoryOptions {
    /// Scales every size in proportion to `memtable_bytes`.
    pub fn with_memtable_bytes(memtable_bytes: usize) -> Self {
        Self {
            memtable_bytes,
            block_entry_count: (memtable_bytes / 512).clamp(8, block::MAXIMUM_ENTRY_COUNT),
            merge_run_count: (memtable_bytes >> 18).clamp(8, 32),
            filter_bytes: [memtable_bytes / 4; 2],
        }
    }
}

impl Default for HistoryOptions {
    fn default() -> Self {
        Self::with_memtable_bytes(8 << 20)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct RunDescriptor {
    number: u64,
    extent: RunExtent,
    /// The time of the latest flush that contributed entries.
    flush_time_ms: u64,
    /// The retention horizon that was applied when the run was written.
    horizon_ms: u64,
    needs_rewrite: bool,
    /// The run is only in memory.
    #[serde(skip)]
    is_buffered: bool,
    /// The revisions of the owner's log of which the run has every data entry; see [`log_runs`].
    #[serde(skip)]
    log_revisions: std::ops::Range<u64>,
}

/// The list of runs, which the owner stores in its checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryManifest {
    runs: Vec<RunDescriptor>,
    next_run_number: u64,
}

#[derive(Debug)]
struct Run {
    descriptor: RunDescriptor,
    file: Arc<RunFile>,
    filter: Option<BloomFilter>,
    /// The key times of this and all older runs. For all but a few runs they exclude that of a new key.
    cumulative_key_times_s: TimeRanges,
    /// The number of the run that a compaction is writing from this one.
    successor_number: Option<u64>,
    /// Whether a rewrite was requested after the current compaction of this run began.
    is_marked_during_compaction: bool,
    /// It is the last data run of a manifest, so no spill joins it with a later one.
    is_sealed: bool,
}

impl Run {
    fn new(descriptor: RunDescriptor, file: RunFile, filter: Option<BloomFilter>) -> Self {
        Self {
            descriptor,
            file: Arc::new(file),
            filter,
            cumulative_key_times_s: TimeRanges::default(),
            successor_number: None,
            is_sealed: false,
            is_marked_during_compaction: false,
        }
    }

    fn is_buffered(&self) -> bool {
        self.descriptor.is_buffered
    }

    fn is_expired(&self, retention_horizon_ms: u64) -> bool {
        !self.file.first_key().is_in_index()
            && (self.descriptor.horizon_ms..retention_horizon_ms).contains(&self.descriptor.flush_time_ms)
    }

    fn needs_rewrite(&self, retention_horizon_ms: u64) -> bool {
        self.descriptor.needs_rewrite || self.is_expired(retention_horizon_ms)
    }

    fn is_compacting(&self) -> bool {
        self.successor_number.is_some()
    }

    fn get_length(&self) -> u64 {
        self.descriptor.extent.file_length
    }
}

#[derive(Debug, Default)]
struct Family {
    /// Oldest first.
    runs: Vec<Run>,
}

#[derive(Debug)]
pub struct HistoryStore {
    file_system: Arc<dyn FileSystem>,
    pub options: HistoryOptions,
    active: Memtable,
    /// Oldest first. There are several after a failed flush.
    frozen: Vec<Memtable>,
    families: [Family; 2],
    /// The files of all runs, which views share.
    files: Arc<[Arc<RunFile>]>,
    has_compaction_backlog: bool,
    insert_count: u64,
    next_run_number: u64,
    obsolete_runs: Vec<RunDescriptor>,
    /// The `log_revisions` of the next flush.
    unflushed_revisions: Option<std::ops::Range<u64>>,
    is_flushing: bool,
}

impl HistoryStore {
    /// Opens the runs of `manifest` and removes all others. The default manifest gives an empty store.
    pub fn open(
        file_system: &Arc<dyn FileSystem>,
        manifest: &HistoryManifest,
        options: HistoryOptions,
    ) -> Result<Self> {
        let (mut families, mut live_names) = (<[Family; 2]>::default(), BTreeSet::new());
        for descriptor in &manifest.runs {
            let name = format_run_name(descriptor.number);
            let file = RunFile::open(&**file_system, &name, descriptor.extent)?;
            families[usize::from(file.first_key().is_in_index())].runs.push(Run::new(
                descriptor.clone(),
                file,
                None,
            ));
            live_names.insert(name);
        }
        let mut free_bytes = options.filter_bytes[RunFamily::Index as usize];
        for run in families[RunFamily::Index as usize].runs.iter_mut().rev() {
            if let Some(remaining_bytes) =
                free_bytes.checked_sub(BloomFilter::compute_bytes(run.file.filtered_count()))
            {
                (run.filter, free_bytes) = (run.file.read_filter()?, remaining_bytes);
            }
        }
        for name in file_system.list_files()? {
            if name.starts_with(RUN_NAME_PREFIX) && !live_names.contains(&name) {
                file_system.remove_file(&name)?;
            }
        }
        let mut store = Self {
            file_system: file_system.clone(),
            options,
            active: Memtable::default(),
            frozen: Vec::new(),
            families,
            files: Arc::default(),
            has_compaction_backlog: false,
            insert_count: 0,
            next_run_number: manifest.next_run_number,
            obsolete_runs: Vec::new(),
            unflushed_revisions: None,
            is_flushing: false,
        };
        store.index_runs();
        Ok(store)
    }

    /// Call it after each change to the runs. It keeps the newest filters that fit their memory limit.
    fn index_runs(&mut self) {
        for (family, mut free_bytes) in self.families.iter_mut().zip(self.options.filter_bytes) {
            let mut key_times_s = TimeRanges::default();
            for run in &mut family.runs {
                key_times_s.merge(run.file.key_times_s());
                if run.cumulative_key_times_s != key_times_s {
                    run.cumulative_key_times_s = key_times_s.clone();
                }
            }
            for run in family.runs.iter_mut().rev() {
                run.filter.take_if(|filter| filter.bytes.len() > free_bytes);
                free_bytes -= run.filter.as_ref().map_or(0, |filter| filter.bytes.len());
            }
        }
        self.files = self.iterate_runs().map(|run| run.file.clone()).collect();
    }

    fn iterate_runs(&self) -> impl Iterator<Item = &Run> {
        self.families.iter().flat_map(|family| &family.runs)
    }

    fn iterate_memtables(&self) -> impl DoubleEndedIterator<Item = &Memtable> {
        self.frozen.iter().chain([&self.active])
    }

    /// Adds an entry. It replaces an earlier one with the same `key` and `indexing`.
    #[inline(always)]
    pub fn insert(&mut self, entry: &HistoryEntry<'_>) {
        self.insert_count += 1;
        self.active.insert(entry);
    }

    /// The number of inserts since the store was opened.
    pub fn insert_count(&self) -> u64 {
        self.insert_count
    }

    /// Searches only the memtables, for an entry that was not inserted with [`Indexing::Scan`].
    #[inline]
    pub fn find_recent_entry(&self, key: HistoryKey) -> Option<HistoryEntry<'_>> {
        let hash = key.compute_hash();
        self.iterate_memtables().rev().find_map(|memtable| memtable.find_entry(hash, |other| other == key))
    }

    /// Returns a view with every entry that has [`Indexing::Filtered`], `key_time_s` and a key that differs from `key`
    /// at most in `low`, or `None` if there is certainly no such entry. Only for the index table does it search the
    /// memtables too.
    #[inline]
    pub fn select_candidates(&self, key: HistoryKey, key_time_s: Option<u64>) -> Option<HistoryView> {
        let (hash, runs) = (key.compute_hash(), &self.families[usize::from(key.is_in_index())].runs);
        let mut candidates = Vec::new();
        for run in runs
            .iter()
            .rev()
            .take_while(|run| key_time_s.is_none_or(|time_s| run.cumulative_key_times_s.contains(time_s)))
        {
            if run.file.may_have_key_time(key_time_s)
                && run.filter.as_ref().is_none_or(|filter| filter.may_contain(hash))
            {
                candidates.push(run.file.clone());
            }
        }
        let is_in_memtable = |memtable: &Memtable| {
            memtable.filtered_counts[RunFamily::Index as usize] > 0
                && memtable.find_entry(hash, |other| HistoryKey { low: key.low, ..other } == key).is_some()
        };
        if key.is_in_index() && self.iterate_memtables().any(is_in_memtable) {
            return Some(self.create_view().replace_runs(candidates.into_iter().rev()));
        }
        (!candidates.is_empty()).then(|| HistoryView::from_runs(candidates.into_iter().rev()))
    }

    /// Returns a superset of the `key_time_s` of the entries with [`Indexing::Filtered`].
    pub fn collect_key_times<const MAX_COUNT: usize>(&self) -> TimeRanges<MAX_COUNT> {
        let mut times_s = TimeRanges::default();
        let newest_runs = self.families.iter().filter_map(|family| family.runs.last());
        newest_runs.for_each(|run| times_s.merge(&run.cumulative_key_times_s));
        self.iterate_memtables().for_each(|memtable| times_s.merge(&memtable.key_times_s));
        times_s
    }

    /// Returns a snapshot of all entries. It copies at most one chunk of each memtable.
    pub fn create_view(&self) -> HistoryView {
        HistoryView {
            runs: self.files.clone(),
            chunks: self.iterate_memtables().flat_map(Memtable::share_chunks).collect(),
        }
    }

    /// The data runs, oldest first.
    pub fn list_data_runs(&self) -> impl DoubleEndedIterator<Item = &RunFile> {
        self.families[RunFamily::Data as usize].runs.iter().map(|run| &*run.file)
    }

    pub fn needs_flush(&self) -> bool {
        !self.is_flushing && self.active.byte_count >= self.options.memtable_bytes
    }

    pub fn is_flushing(&self) -> bool {
        self.is_flushing
    }

    /// Returns a job that writes every entry inserted so far, or `None` if all are already in runs.
    /// `now_ms` is on the clock of the retention horizon.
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
        self.is_flushing.then(|| {
            let mut outputs = RunFamily::ALL.map(|family| {
                let key_count =
                    self.frozen.iter().map(|memtable| memtable.filtered_counts[family as usize]).sum();
                self.plan_output(family, now_ms, key_count)
            });
            outputs[RunFamily::Data as usize].descriptor.log_revisions = self
                .unflushed_revisions
                .clone()
                .filter(|revisions| !revisions.is_empty())
                .unwrap_or_default();
            let chunks = self.frozen.iter().flat_map(Memtable::share_chunks).collect();
            let input = HistoryView { chunks, ..HistoryView::default() };
            HistoryJob::new(self.file_system.clone(), self.options, input, outputs.into())
        })
    }

    fn plan_output(&mut self, family: RunFamily, flush_time_ms: u64, key_count: u64) -> Output {
        let descriptor =
            RunDescriptor { number: self.next_run_number, flush_time_ms, ..RunDescriptor::default() };
        self.next_run_number += 1;
        let has_filter = BloomFilter::compute_bytes(key_count) <= self.options.filter_bytes[family as usize];
        Output { family, descriptor, filter_key_count: if has_filter { key_count } else { 0 }, run: None }
    }

    /// Replaces the job's input with its runs. After a failed job the input stays, and a later job retries.
    pub fn finish_job(&mut self, job: HistoryJob) {
        let (is_flush, has_succeeded) = (job.is_flush(), job.has_succeeded());
        self.is_flushing &= !is_flush;
        let outputs = job.into_outputs();
        if is_flush && has_succeeded {
            self.frozen
                .drain(..)
                .for_each(|flushed| self.active.reuse_chunks(flushed, self.options.memtable_bytes));
        }
        for Output { family, descriptor, mut run, .. } in outputs {
            let runs = &mut self.families[family as usize].runs;
            let is_input = |run: &Run| run.successor_number == Some(descriptor.number);
            let start = runs.iter().position(is_input).unwrap_or(runs.len());
            let input_range = start..start + runs[start..].iter().take_while(|run| is_input(run)).count();
            assert_eq!(input_range.is_empty(), is_flush, "only a flush has no input run");
            runs[input_range.clone()].iter_mut().for_each(|run| run.successor_number = None);
            if !has_succeeded {
                continue;
            }
            if let Some(run) = &mut run {
                if let Some(revisions) = &mut self.unflushed_revisions {
                    revisions.start = revisions.start.max(descriptor.log_revisions.end);
                }
                run.descriptor.needs_rewrite =
                    runs[input_range.clone()].iter().any(|run| run.is_marked_during_compaction);
            }
            self.obsolete_runs.extend(
                runs.splice(input_range, run).filter(|run| !run.is_buffered()).map(|run| run.descriptor),
            );
        }
        self.index_runs();
    }

    pub fn get_manifest(&self) -> HistoryManifest {
        let runs = self.iterate_runs().map(|run| run.descriptor.clone()).collect();
        HistoryManifest { runs, next_run_number: self.next_run_number }
    }

    /// Returns the names of compacted or evicted runs that the caller can remove. `durable_manifest` is the one
    /// that a restart would open, and no other manifest may be in the process of being written.
    pub fn take_obsolete_files(&mut self, durable_manifest: &HistoryManifest) -> Vec<String> {
        self.take_files(|number| durable_manifest.runs.iter().all(|run| run.number != number))
    }

    /// Returns the names of obsolete runs that were created after `newest_manifest`, so that no restart opens them.
    pub fn take_unlisted_files(&mut self, newest_manifest: &HistoryManifest) -> Vec<String> {
        self.take_files(|number| number >= newest_manifest.next_run_number)
    }

    fn take_files(&mut self, can_remove: impl Fn(u64) -> bool) -> Vec<String> {
        let runs = self.obsolete_runs.extract_if(.., |run| can_remove(run.number));
        runs.map(|run| format_run_name(run.number)).collect()
    }

    /// Returns the total length of the current runs of `family`.
    pub fn get_disk_bytes(&self, family: RunFamily) -> u64 {
        self.families[family as usize].runs.iter().map(Run::get_length).sum()
    }

    /// Returns the total length of the runs that only a checkpoint keeps on the disk.
    pub fn get_obsolete_bytes(&self) -> u64 {
        self.obsolete_runs.iter().map(|run| run.extent.file_length).sum()
    }

    /// Returns the size of the entries that are not yet in a run.
    pub fn get_memtable_bytes(&self) -> usize {
        self.iterate_memtables().map(|memtable| memtable.byte_count).sum()
    }

    /// Returns the highest `time_ms` of the entries that are not yet in a run.
    pub fn get_newest_memtable_time(&self) -> Option<u64> {
        self.iterate_memtables().filter_map(|memtable| memtable.newest_time_ms).max()
    }

    /// Returns the memory that the Bloom filters use.
    pub fn get_filter_bytes(&self) -> usize {
        self.iterate_runs().filter_map(|run| run.filter.as_ref()).map(|filter| filter.bytes.len()).sum()
    }
}
