//! Reads the runs of release 0.1.0, whose entries have opaque values, so that their owner can convert them.

use std::sync::Arc;

use bytes::Buf;

use super::{HistoryKey, HistoryManifest, run::open_listed_file};
use crate::{
    FileSystem, Result,
    record::{FILE_HEADER_BYTES, Magic, RecordReader},
};

const MAGIC: Magic = *b"FKHR";
const NAME_PREFIX: &str = "history-";
const HAS_PREFIX: u8 = 1;
const HAS_LONG_VALUE: u8 = 2;
const HAS_TIME: u8 = 8;
const TIME_BYTES: usize = 6;
const MISSING_TIME: u64 = (1 << (8 * TIME_BYTES)) - 1;

#[derive(Clone, Copy, Debug)]
pub struct Version1Entry<'a> {
    pub key: HistoryKey,
    pub key_time_ms: Option<u64>,
    pub value: &'a [u8],
}

fn format_name(number: u64) -> String {
    format!("{NAME_PREFIX}{number:016x}.run")
}

/// `key` is that of the previous entry in the block.
fn take_entry<'a>(block: &mut &'a [u8], mut key: HistoryKey) -> Option<Version1Entry<'a>> {
    let flags = block.try_get_u8().ok()?;
    if flags & HAS_PREFIX != 0 {
        (key.table, key.slot) = (block.try_get_u8().ok()?, block.try_get_u16_le().ok()?);
    }
    (key.high, key.low) = (block.try_get_u64_le().ok()?, block.try_get_u64_le().ok()?);
    let time_ms = if flags & HAS_TIME != 0 { block.try_get_uint_le(TIME_BYTES).ok()? } else { MISSING_TIME };
    let length = block.try_get_uint_le(if flags & HAS_LONG_VALUE != 0 { 4 } else { 1 }).ok()?;
    let key_time_ms = (time_ms != MISSING_TIME).then_some(time_ms);
    Some(Version1Entry { key, key_time_ms, value: block.split_off(..length as usize)? })
}

/// These methods apply to the manifest of a checkpoint that release 0.1.0 wrote.
impl HistoryManifest {
    pub fn run_count(&self) -> usize {
        self.runs.len()
    }

    /// Returns the time of the latest flush that contributed to the run at `run_index`.
    pub fn get_flush_time(&self, run_index: usize) -> u64 {
        self.runs[run_index].flush_time_ms
    }

    pub fn visit_version_1_run(
        &self,
        file_system: &dyn FileSystem,
        run_index: usize,
        mut visit_entry: impl FnMut(Version1Entry<'_>) -> Result<()>,
    ) -> Result<()> {
        let run = &self.runs[run_index];
        let file = Arc::new(open_listed_file(file_system, &format_name(run.number), MAGIC)?);
        let mut reader = RecordReader::new(file, FILE_HEADER_BYTES, run.extent.footer_offset);
        while let Some(record) = reader.read_record()? {
            let (mut block, mut key) = (&record.payload[..], HistoryKey::MIN);
            while !block.is_empty() {
                let entry = take_entry(&mut block, key);
                let entry =
                    entry.ok_or_else(|| reader.report_corruption("the preceding block is invalid"))?;
                key = entry.key;
                visit_entry(entry)?;
            }
        }
        Ok(())
    }

    /// Removes every run file of that release, except the runs from `first_kept_index` on.
    pub fn remove_version_1_runs(&self, file_system: &dyn FileSystem, first_kept_index: usize) -> Result<()> {
        let kept_names: std::collections::BTreeSet<_> =
            self.runs[first_kept_index..].iter().map(|run| format_name(run.number)).collect();
        for name in file_system.list_files()? {
            if name.starts_with(NAME_PREFIX) && !kept_names.contains(&name) {
                file_system.remove_file(&name)?;
            }
        }
        Ok(())
    }
}
