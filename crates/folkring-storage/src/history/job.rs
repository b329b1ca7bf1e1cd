//! A flush or a compaction, in bounded steps so that other background jobs can run in between.

use std::sync::Arc;

use super::{
    HistoryOptions, Run, RunDescriptor, RunFamily, buffer::BufferedFile, entry::HistoryEntry,
    filter::BloomFilter, format_run_name, merge::MergeCursor, run::RunWriter, view::HistoryView,
};
use crate::{FileSystem, Result, StorageError};

/// A run that a job writes, unless it retains no entry of the family.
#[derive(Debug)]
pub(super) struct Output {
    pub family: RunFamily,
    pub descriptor: RunDescriptor,
    /// The size of the Bloom filter, or 0 for none.
    pub filter_key_count: u64,
    pub run: Option<Run>,
}

impl Output {
    pub fn finish_run(&mut self, file_system: &dyn FileSystem, mut writer: RunWriter) -> Result<()> {
        let file = writer.finish()?.expect("a writer is created for its first entry");
        let descriptor = RunDescriptor { extent: file.extent(), ..self.descriptor.clone() };
        self.run = Some(Run::new(descriptor, file, writer.filter));
        if !self.descriptor.is_buffered {
            file_system.sync_directory()?;
        }
        Ok(())
    }
}

/// Call [`HistoryJob::run_step`] from background jobs until it returns `true` or fails, and in both cases pass the
/// job to [`super::HistoryStore::finish_job`].
#[derive(Debug)]
pub struct HistoryJob {
    file_system: Arc<dyn FileSystem>,
    options: HistoryOptions,
    input: HistoryView,
    pub(super) outputs: Vec<Output>,
    /// The index of the output that `cursor` and `writer` produce.
    output_index: usize,
    cursor: Option<MergeCursor>,
    writer: Option<Box<RunWriter>>,
    has_failed: bool,
    pub(super) rate_multiple: usize,
    /// The input of a spill.
    pub(super) spilled_numbers: Vec<u64>,
}

impl HistoryJob {
    pub(super) fn new(
        file_system: Arc<dyn FileSystem>,
        options: HistoryOptions,
        input: HistoryView,
        outputs: Vec<Output>,
    ) -> Self {
        Self {
            file_system,
            options,
            input,
            outputs,
            output_index: 0,
            cursor: None,
            writer: None,
            has_failed: false,
            rate_multiple: 1,
            spilled_numbers: Vec::new(),
        }
    }

    /// Releases the input.
    pub(super) fn into_outputs(self) -> Vec<Output> {
        self.outputs
    }

    pub fn is_flush(&self) -> bool {
        self.input.runs.is_empty()
    }

    pub fn is_spill(&self) -> bool {
        !self.spilled_numbers.is_empty()
    }

    /// Whether the job only joins files, so that nothing waits for it.
    pub fn is_merge(&self) -> bool {
        self.input.runs.len() > 1 && !self.is_spill()
    }

    /// How many entries the job must process for each insert into the store in order to keep up.
    pub fn rate_multiple(&self) -> usize {
        self.rate_multiple
    }

    /// The total length of the runs that are complete and on the disk.
    pub fn count_written_bytes(&self) -> u64 {
        self.outputs
            .iter()
            .filter_map(|output| output.run.as_ref())
            .filter(|run| !run.is_buffered())
            .map(Run::get_length)
            .sum()
    }

    pub fn has_written_data_run(&self) -> bool {
        self.outputs.iter().any(|output| {
            output.family == RunFamily::Data && output.run.as_ref().is_some_and(|run| !run.is_buffered())
        })
    }

    pub(super) fn has_succeeded(&self) -> bool {
        !self.has_failed && self.output_index == self.outputs.len()
    }

    /// Makes the job fail, and removes what it has written.
    pub fn discard_output(&mut self) {
        self.has_failed = true;
        for output in &self.outputs {
            // If the removal fails, the next `HistoryStore::open` repeats it.
            let _ = self.file_system.remove_file(&format_run_name(output.descriptor.number));
        }
    }

    /// Processes up to `entry_count` entries, and returns whether the job is
    /// complete. A compaction drops the entries that fail `should_retain`; a flush or a spill retains all.
    pub fn run_step(
        &mut self,
        entry_count: usize,
        should_retain: impl FnMut(&HistoryEntry<'_>) -> bool,
    ) -> Result<bool> {
        if self.has_failed {
            return Err(StorageError::Poisoned { name: format_run_name(self.outputs[0].descriptor.number) });
        }
        self.write_entries(entry_count, should_retain).inspect_err(|_| self.discard_output())
    }

    pub fn run_all_steps(&mut self, mut should_retain: impl FnMut(&HistoryEntry<'_>) -> bool) -> Result<()> {
        while !self.run_step(usize::MAX, &mut should_retain)? {}
        Ok(())
    }

    fn write_entries(
        &mut self,
        mut entry_count: usize,
        mut should_retain: impl FnMut(&HistoryEntry<'_>) -> bool,
    ) -> Result<bool> {
        let retains_all = self.is_flush() || self.is_spill();
        while let Some(output) = self.outputs.get_mut(self.output_index) {
            let cursor =
                self.cursor.get_or_insert_with(|| self.input.create_cursor(output.family.get_keys()));
            while entry_count > 0
                && let Some(entry) = cursor.read_entry()?
            {
                entry_count -= 1;
                if retains_all || should_retain(&entry) {
                    let writer = match &mut self.writer {
                        Some(writer) => writer,
                        None => self.writer.insert(create_writer(&*self.file_system, self.options, output)?),
                    };
                    writer.write_entry(&entry)?;
                }
            }
            if entry_count == 0
                || !self.writer.as_mut().map_or(Ok(true), |writer| writer.write_filter_part())?
            {
                return Ok(false);
            }
            if let Some(writer) = self.writer.take() {
                output.finish_run(&*self.file_system, *writer)?;
            }
            (self.cursor, self.output_index) = (None, self.output_index + 1);
        }
        Ok(true)
    }
}

pub(super) fn create_writer(
    file_system: &dyn FileSystem,
    options: HistoryOptions,
    output: &Output,
) -> Result<Box<RunWriter>> {
    let name = format_run_name(output.descriptor.number);
    let file = if output.descriptor.is_buffered {
        Arc::new(BufferedFile::default())
    } else {
        file_system.create_file(&name)?
    };
    let mut writer = RunWriter::new(file, &name, options.block_entry_count);
    writer.filter = (output.filter_key_count > 0).then(|| BloomFilter::new(output.filter_key_count));
    writer.stores_filter = output.family == RunFamily::Index;
    Ok(Box::new(writer))
}
