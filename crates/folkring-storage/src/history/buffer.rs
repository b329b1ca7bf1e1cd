//! Keeps small data runs in memory until they are merged, so that an entry is written to the disk once instead of twice.
//!
//! A restart replays the entries after the last checkpoint, so such a *buffered* run loses nothing. A *spill* merges
//! adjacent buffered runs into one file. It drops no entry, so its output can replace its input in a manifest that was
//! taken earlier.

use std::io;

use parking_lot::RwLock;

use super::{
    HistoryJob, HistoryManifest, HistoryOptions, HistoryStore, Run, RunFamily,
    compaction::MAXIMUM_RUN_MEMTABLE_COUNT, log_runs::join_log_revisions,
};
use crate::File;

/// A spill holds its input in memory, so it is faster than other merges.
const SPILL_RATE_MULTIPLE: usize = 2;
/// A flushed run usually has a fifth of its memtable's bytes. Fewer runs are spilled if they are larger, as with wide offers.
const MEMTABLE_BYTES_PER_RUN_BYTE: usize = 5;

/// Each write with its offset. One growing vector would copy the run twice, and the allocator would keep its unused capacity.
#[derive(Debug, Default)]
pub(super) struct BufferedFile(RwLock<Vec<(u64, Box<[u8]>)>>);

impl File for BufferedFile {
    fn read_at(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        let parts = self.0.read();
        let first_index = parts.partition_point(|(start, part)| start + part.len() as u64 <= offset);
        for (start, part) in &parts[first_index..] {
            let length = io::Read::read(&mut &part[(offset - start) as usize..], buffer)?;
            (offset, buffer) = (offset + length as u64, &mut buffer[length..]);
            if buffer.is_empty() {
                break;
            }
        }
        if buffer.is_empty() { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        assert_eq!(offset, self.get_length()?, "writes to a buffered run must be sequential");
        self.0.write().push((offset, data.into()));
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.read().last().map_or(0, |(start, part)| start + part.len() as u64))
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl HistoryManifest {
    /// Such a manifest must not be stored yet.
    pub fn has_buffered_runs(&self) -> bool {
        self.runs.iter().any(|run| run.is_buffered)
    }

    /// If `job` has spilled runs of this manifest, lists its output instead.
    pub fn apply_spill(&mut self, job: &HistoryJob) {
        let numbers = &job.spilled_numbers;
        let Some(output) = job.outputs[0].run.as_ref().filter(|_| job.has_succeeded()) else { return };
        let Some(start) = self.runs.iter().position(|run| numbers.contains(&run.number)) else { return };
        let inputs = self.runs.splice(start..start + numbers.len(), [output.descriptor.clone()]);
        assert!(inputs.map(|run| run.number).eq(numbers.iter().copied()), "a spill crossed a sealed run");
        self.next_run_number = self.next_run_number.max(output.descriptor.number + 1);
    }
}

impl HistoryStore {
    /// Returns the memory that the buffered runs use.
    pub fn get_buffered_bytes(&self) -> u64 {
        self.iterate_runs().filter(|run| run.is_buffered()).map(Run::get_length).sum()
    }

    pub(super) fn can_buffer_run(&self) -> bool {
        self.get_buffered_bytes() < MAXIMUM_RUN_MEMTABLE_COUNT * self.options.memtable_bytes as u64
    }

    /// Like [`Self::begin_flush`], but buffers the data run unless the spills are far behind.
    pub fn begin_buffered_flush(&mut self, now_ms: u64) -> Option<HistoryJob> {
        let mut job = self.begin_flush(now_ms)?;
        job.outputs[RunFamily::Data as usize].descriptor.is_buffered = self.can_buffer_run();
        Some(job)
    }

    /// Runs [`Self::begin_buffered_flush`] on the calling thread.
    pub fn buffer_memtables(&mut self, now_ms: u64) -> crate::Result<()> {
        self.begin_buffered_flush(now_ms).map_or(Ok(()), |job| self.run_job(job))
    }

    /// Like [`Self::get_manifest`], and makes the next spills write its buffered runs, without any later run.
    pub fn seal_manifest(&mut self) -> HistoryManifest {
        if let Some(run) = self.families[RunFamily::Data as usize].runs.last_mut() {
            run.is_sealed = true;
        }
        self.get_manifest()
    }

    /// Returns a spill of the oldest buffered runs if they are enough for a merge of `maximum_bytes`, if no further run
    /// can join them, or if a rewrite waits for them.
    pub fn begin_spill(&mut self, retention_horizon_ms: u64, maximum_bytes: u64) -> Option<HistoryJob> {
        let runs = &self.families[RunFamily::Data as usize].runs;
        let is_waiting = |run: &Run| run.is_buffered() && !run.is_compacting();
        let start = runs.iter().position(is_waiting)?;
        let inputs = runs[start..].chunk_by(|run, next| !run.is_sealed && is_waiting(next)).next()?;
        let range = start..start + inputs.len();
        let HistoryOptions { memtable_bytes, merge_run_count, .. } = self.options;
        let usual_bytes = (merge_run_count * memtable_bytes / MEMTABLE_BYTES_PER_RUN_BYTE) as u64;
        let is_due = range.end < runs.len()
            || inputs.len() >= merge_run_count
            || inputs.iter().map(Run::get_length).sum::<u64>() > usual_bytes.min(maximum_bytes / 2)
            || inputs.iter().any(|run| run.is_sealed || run.needs_rewrite(retention_horizon_ms));
        let spilled_numbers = is_due.then(|| inputs.iter().map(|run| run.descriptor.number).collect())?;
        let log_revisions = join_log_revisions(inputs.iter().map(|run| run.descriptor.log_revisions.clone()));
        let mut job = self.create_compaction(RunFamily::Data, range.clone(), 0);
        job.outputs[0].descriptor.log_revisions = log_revisions;
        for run in &mut self.families[RunFamily::Data as usize].runs[range] {
            run.is_marked_during_compaction = run.descriptor.needs_rewrite;
        }
        (job.spilled_numbers, job.rate_multiple) = (spilled_numbers, SPILL_RATE_MULTIPLE);
        Some(job)
    }
}
