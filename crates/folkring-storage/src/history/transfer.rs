//! Copies a data run to another store as its stored blocks, which is far cheaper than copying its entries.
//!
//! The source decodes nothing. The destination decodes each block to select entries and to build the run's footer, but
//! encodes only the blocks of which it drops a part.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use super::run::BlockCursor;
use super::{
    HistoryEntry, HistoryOptions, HistoryStore, RunExtent, RunFamily, RunFile, RunWriter,
    block::decode_block,
    entry::Rows,
    format_run_name,
    job::{Output, create_writer},
};
use crate::{FileSystem, Result, StorageError};

/// Identifies a run of the source, and holds what its copy inherits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunSummary {
    pub revisions: Range<u64>,
    number: u64,
    extent: RunExtent,
    flush_time_ms: u64,
    filtered_count: u64,
}

/// A run that is being written. It can move between disk jobs.
#[derive(Debug)]
pub struct RunImport {
    file_system: Arc<dyn FileSystem>,
    options: HistoryOptions,
    output: Output,
    writer: Option<Box<RunWriter>>,
    pub entry_count: u64,
}

impl RunImport {
    /// The caller removes this file if it abandons the import.
    pub fn format_file_name(&self) -> String {
        format_run_name(self.output.descriptor.number)
    }

    /// Appends those entries of `blocks`, from [`RunFile::read_stored_blocks`], that satisfy `should_retain`.
    pub fn write_blocks(
        &mut self,
        blocks: &[Bytes],
        should_retain: impl Fn(&HistoryEntry<'_>) -> bool,
    ) -> Result<()> {
        let mut rows = Rows::default();
        for block in blocks {
            decode_block(block, &mut rows).ok_or_else(|| {
                StorageError::new_corrupt(&self.format_file_name(), 0, "a copied block is invalid")
            })?;
            let mut entries =
                (0..rows.starts.len()).map(|index| rows.get_entry(index)).filter(&should_retain);
            let retained_count = entries.clone().count();
            self.entry_count += retained_count as u64;
            let writer = match &mut self.writer {
                _ if retained_count == 0 => continue,
                Some(writer) => writer,
                None => self.writer.insert(create_writer(&*self.file_system, self.options, &self.output)?),
            };
            match retained_count == rows.starts.len() {
                true => writer.write_stored_block(block, entries)?,
                false => entries.try_for_each(|entry| writer.write_entry(&entry))?,
            }
        }
        Ok(())
    }

    /// Completes the run, and syncs it unless it is buffered. Then pass it to [`HistoryStore::finish_import`].
    pub fn sync_run(&mut self) -> Result<()> {
        self.writer.take().map_or(Ok(()), |writer| self.output.finish_run(&*self.file_system, *writer))
    }
}

impl HistoryStore {
    /// The data runs hold every entry before the returned revision.
    pub fn get_first_unflushed_revision(&self) -> Option<u64> {
        self.iterate_memtables().filter_map(|memtable| memtable.first_revision).min()
    }

    /// The data runs that overlap `revisions`, by ascending first revision.
    pub fn share_runs(&self, revisions: &Range<u64>) -> Vec<(RunSummary, Arc<RunFile>)> {
        let mut runs = Vec::new();
        for run in &self.families[RunFamily::Data as usize].runs {
            let summary = RunSummary {
                revisions: run.file.revisions(),
                number: run.descriptor.number,
                extent: run.descriptor.extent,
                flush_time_ms: run.descriptor.flush_time_ms,
                filtered_count: run.file.filtered_count(),
            };
            if summary.revisions.start.max(revisions.start) < summary.revisions.end.min(revisions.end) {
                runs.push((summary, run.file.clone()));
            }
        }
        runs.sort_by_key(|(summary, _)| summary.revisions.start);
        runs
    }

    pub fn begin_import(&mut self, source: &RunSummary) -> RunImport {
        let mut output = self.plan_output(RunFamily::Data, source.flush_time_ms, source.filtered_count);
        // A small file would cost two syncs, and later a merge.
        output.descriptor.is_buffered =
            source.extent.file_length <= self.options.memtable_bytes as u64 && self.can_buffer_run();
        RunImport {
            file_system: self.file_system.clone(),
            options: self.options,
            output,
            writer: None,
            entry_count: 0,
        }
    }

    pub fn finish_import(&mut self, import: RunImport) {
        assert!(import.writer.is_none(), "finish_import was called before sync_run");
        // The owner paces spills by this count.
        self.insert_count += if import.output.descriptor.is_buffered { import.entry_count } else { 0 };
        self.families[RunFamily::Data as usize].runs.extend(import.output.run);
        self.index_runs();
    }
}
