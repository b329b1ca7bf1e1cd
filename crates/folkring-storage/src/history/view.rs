//! Reads of an immutable snapshot of the history, for disk jobs.

use std::{
    ops::{ControlFlow, RangeInclusive},
    sync::Arc,
};

use super::{
    entry::{BlockEncoder, HistoryEntry, HistoryKey},
    memtable::Chunk,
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

/// One part of an exported key range.
#[derive(Debug)]
pub struct HistoryExport {
    /// The input of [`super::HistoryStore::ingest_entries`]. It has no checksum of its own.
    pub data: Vec<u8>,
    /// The first key of the next part, if there is one.
    pub next_key: Option<HistoryKey>,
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

    /// Passes the entries in `range` to `visit_entry` in key order, and returns its break value.
    pub fn scan_range<T>(
        &self,
        range: RangeInclusive<HistoryKey>,
        mut visit_entry: impl FnMut(HistoryEntry<'_>) -> ControlFlow<T>,
    ) -> Result<Option<T>> {
        let mut cursor = MergeCursor::new(self, range)?;
        while let Some(entry) = cursor.read_entry()? {
            if let ControlFlow::Break(value) = visit_entry(entry) {
                return Ok(Some(value));
            }
        }
        Ok(None)
    }

    /// Scans about `byte_limit` bytes from the start of `range`, and encodes the entries that satisfy
    /// `should_export`. A part can be empty without being the last.
    pub fn export_range(
        &self,
        range: RangeInclusive<HistoryKey>,
        byte_limit: usize,
        mut should_export: impl FnMut(HistoryEntry<'_>) -> bool,
    ) -> Result<HistoryExport> {
        let mut encoder = BlockEncoder::default();
        let mut scanned_bytes = 0;
        let next_key = self.scan_range(range, |entry| {
            if scanned_bytes > byte_limit {
                return ControlFlow::Break(entry.key);
            }
            scanned_bytes += size_of::<HistoryKey>() + entry.value.len();
            if should_export(entry) {
                encoder.encode_entry(entry);
            }
            ControlFlow::Continue(())
        })?;
        Ok(HistoryExport { data: encoder.data, next_key })
    }
}
