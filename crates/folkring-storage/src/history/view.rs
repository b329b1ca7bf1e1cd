//! Reads of an immutable snapshot of the history, for disk jobs.

use std::{
    ops::{ControlFlow, RangeInclusive},
    sync::Arc,
};

use super::{
    entry::{HistoryEntry, HistoryKey},
    memtable::{Chunk, get_entry, sort_entries},
    merge::MergeCursor,
    run::RunFile,
};
use crate::Result;

/// A snapshot that later inserts, compactions and file removals do not affect.
#[derive(Clone, Debug, Default)]
pub struct HistoryView {
    /// Oldest first.
    pub(super) runs: Vec<Arc<RunFile>>,
    /// Oldest first, and newer than all runs.
    pub(super) chunks: Vec<Arc<Chunk>>,
}

impl HistoryView {
    /// Searches from the newest entries to the oldest, and stops at the first match.
    pub fn read_value(&self, key: HistoryKey) -> Result<Option<Vec<u8>>> {
        let memory = Self { runs: Vec::new(), chunks: self.chunks.clone() };
        let runs = self.runs.iter().rev().map(|run| Self { runs: vec![run.clone()], chunks: Vec::new() });
        let read_part = |part: Self| {
            part.scan_range(key..=key, |entry| ControlFlow::Break(entry.value.to_vec())).transpose()
        };
        [memory].into_iter().chain(runs).find_map(read_part).transpose()
    }

    pub fn get_run_count(&self) -> usize {
        self.runs.len()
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
        let chunks: Arc<[Arc<Chunk>]> = self.chunks.as_slice().into();
        let sorted_indexes = sort_entries(&chunks, ranges);
        let mut remaining_indexes = &sorted_indexes[..];
        for range in ranges {
            let count =
                remaining_indexes.partition_point(|&index| get_entry(&chunks, index).key <= *range.end());
            let entry_indexes = remaining_indexes[..count].to_vec();
            remaining_indexes = &remaining_indexes[count..];
            let mut cursor = MergeCursor::new(&self.runs, chunks.clone(), entry_indexes, range)?;
            while let Some(entry) = cursor.read_entry()? {
                if let ControlFlow::Break(value) = visit_entry(entry) {
                    return Ok(Some(value));
                }
            }
        }
        Ok(None)
    }
}
