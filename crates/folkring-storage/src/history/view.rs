//! Reads of an immutable snapshot of the history, for disk jobs.

use std::{
    ops::{ControlFlow, RangeInclusive},
    sync::Arc,
};

use super::{
    entry::{HistoryEntry, HistoryKey, OwnedEntry},
    memtable::{Chunk, get_key, sort_entries},
    merge::MergeCursor,
    run::RunFile,
};
use crate::Result;

/// A snapshot that later inserts, compactions and file removals do not affect. A clone copies two pointers.
#[derive(Clone, Debug, Default)]
pub struct HistoryView {
    /// Oldest first.
    pub(super) runs: Arc<[Arc<RunFile>]>,
    /// Oldest first, and newer than all runs.
    pub(super) chunks: Arc<[Arc<Chunk>]>,
}

impl HistoryView {
    /// A view without memtables. `runs` are oldest first.
    pub fn from_runs(runs: impl IntoIterator<Item = Arc<RunFile>>) -> Self {
        Self::default().replace_runs(runs)
    }

    /// A view of the same memtables and other `runs`.
    pub fn replace_runs(&self, runs: impl IntoIterator<Item = Arc<RunFile>>) -> Self {
        Self { runs: runs.into_iter().collect(), chunks: self.chunks.clone() }
    }

    pub fn run_count(&self) -> usize {
        self.runs.len()
    }

    /// The runs outside the index table, oldest first.
    pub fn list_data_runs(&self) -> impl DoubleEndedIterator<Item = &Arc<RunFile>> + Clone {
        self.runs.iter().filter(|run| !run.first_key().is_in_index())
    }

    pub fn read_entry(&self, key: HistoryKey) -> Result<Option<OwnedEntry>> {
        Ok(self.read_entries(&[key])?.pop())
    }

    /// Whether any key differs from `key` at most in `low`. For the index table, it usually reads each run once.
    pub fn contains_key_prefix(&self, key: HistoryKey) -> Result<bool> {
        let keys = HistoryKey { low: 0, ..key }..=HistoryKey { low: u64::MAX, ..key };
        let is_in_memory = !sort_entries(&self.chunks, std::slice::from_ref(&keys)).is_empty();
        self.runs
            .iter()
            .rev()
            .try_fold(is_in_memory, |is_found, run| Ok(is_found || run.contains_any_key(&keys)?))
    }

    /// Returns the entries of `keys`, which ascend, in no particular order. It searches the memtables and then the runs
    /// from the newest, until all are found.
    pub fn read_entries(&self, keys: &[HistoryKey]) -> Result<Vec<OwnedEntry>> {
        let (mut keys, mut entries) = (keys.to_vec(), Vec::<OwnedEntry>::new());
        self.replace_runs([]).scan_ranges(&Vec::from_iter(keys.iter().map(|&key| key..=key)), |entry| {
            entries.push(entry.into());
            ControlFlow::<()>::Continue(())
        })?;
        let mut first_new_index = 0;
        for run in self.runs.iter().rev() {
            let new_entries = &entries[std::mem::replace(&mut first_new_index, entries.len())..];
            keys.retain(|key| new_entries.binary_search_by_key(key, |entry| entry.as_entry().key).is_err());
            run.read_entries(&keys, &mut entries)?;
        }
        Ok(entries)
    }

    /// Returns a cursor for data that is read once, which therefore does not fill the page cache.
    pub fn create_cursor(&self, keys: RangeInclusive<HistoryKey>) -> MergeCursor {
        let positions = sort_entries(&self.chunks, std::slice::from_ref(&keys));
        let mut cursor = MergeCursor::new(&self.runs, self.chunks.clone(), positions, keys);
        cursor.bypasses_cache = true;
        cursor
    }

    /// Passes the entries in `range` to `visit_entry` in key order, and returns its break value.
    pub fn scan_range<T>(
        &self,
        range: RangeInclusive<HistoryKey>,
        visit_entry: impl FnMut(HistoryEntry<'_>) -> ControlFlow<T>,
    ) -> Result<Option<T>> {
        self.scan_ranges(&[range], visit_entry)
    }

    /// Like [`Self::scan_range`] for disjoint `ranges` in ascending order, but searches the memtables only once.
    pub fn scan_ranges<T>(
        &self,
        ranges: &[RangeInclusive<HistoryKey>],
        mut visit_entry: impl FnMut(HistoryEntry<'_>) -> ControlFlow<T>,
    ) -> Result<Option<T>> {
        let sorted_positions = sort_entries(&self.chunks, ranges);
        let mut remaining_positions = &sorted_positions[..];
        for range in ranges {
            let count = remaining_positions
                .partition_point(|&position| get_key(&self.chunks, position) <= *range.end());
            let positions = remaining_positions[..count].to_vec();
            remaining_positions = &remaining_positions[count..];
            let mut cursor = MergeCursor::new(&self.runs, self.chunks.clone(), positions, range.clone());
            while let Some(entry) = cursor.read_entry()? {
                if let ControlFlow::Break(value) = visit_entry(entry) {
                    return Ok(Some(value));
                }
            }
        }
        Ok(None)
    }
}
