//! A run: an immutable file of sorted entries in blocks, followed by a footer that indexes them.

use std::sync::Arc;

use bytes::Buf;
use serde::{Deserialize, Serialize};

use super::{
    entry::{BlockEncoder, EntryHeader, HistoryEntry, HistoryKey, Indexing},
    filter::{Filter, FilterBuilder},
};
use crate::{
    FileSystem, Result, StorageError,
    record::{FILE_HEADER_BYTES, Magic, RecordFile, RecordReader, RecordWriter},
};

const MAGIC: Magic = *b"FKHR";

pub(super) fn format_run_name(number: u64) -> String {
    format!("history-{number:016x}.run")
}

pub(super) fn is_run_name(name: &str) -> bool {
    name.starts_with("history-") && name.ends_with(".run")
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RunDescriptor {
    pub number: u64,
    pub footer_offset: u64,
    pub file_length: u64,
    /// The time of the latest flush that contributed entries.
    pub flush_time_ms: u64,
    /// The retention horizon that was applied when the run was written.
    pub horizon_ms: u64,
    pub needs_rewrite: bool,
}

/// The part of a run that read jobs share.
#[derive(Debug)]
pub(super) struct RunFile {
    file: Arc<RecordFile>,
    /// The last key and the offset of each block.
    block_index: Vec<(HistoryKey, u64)>,
    footer_offset: u64,
}

impl RunFile {
    /// Returns a reader of the blocks that can hold keys from `first_key` to `last_key`.
    pub fn read_blocks(&self, first_key: HistoryKey, last_key: HistoryKey) -> RecordReader {
        let find_block = |key| self.block_index.partition_point(|(block_key, _)| *block_key < key);
        let get_offset =
            |index: usize| self.block_index.get(index).map_or(self.footer_offset, |block| block.1);
        RecordReader::new(
            self.file.clone(),
            get_offset(find_block(first_key)),
            get_offset(find_block(last_key) + 1),
        )
    }
}

/// A run has two filters. A new key's timestamp exceeds the range of `past_filter`, so its Bloom filter
/// can be evicted once retries are unlikely. Keys with a future timestamp or none would spoil that
/// range, so they go to `future_filter`, which stays in memory.
#[derive(Debug)]
pub(super) struct Run {
    pub descriptor: RunDescriptor,
    pub file: Arc<RunFile>,
    pub past_filter: Filter,
    pub future_filter: Filter,
    /// Whether a rewrite was requested after the current compaction of this run began.
    pub is_marked_during_compaction: bool,
}

impl Run {
    pub fn open(file_system: &dyn FileSystem, descriptor: &RunDescriptor) -> Result<Self> {
        let RunDescriptor { number, footer_offset, file_length, .. } = *descriptor;
        let name = format_run_name(number);
        let file = match RecordFile::open(file_system, &name, MAGIC) {
            Err(error) if error.is_not_found() => {
                Err(StorageError::new_corrupt(&name, 0, "the file is missing"))
            }
            result => result.map(Arc::new),
        }?;
        let footer = RecordReader::new(file.clone(), footer_offset, file_length).read_record()?;
        let run = footer.and_then(|footer| Self::decode_footer(&file, descriptor, &footer.payload));
        run.ok_or_else(|| file.report_corruption(footer_offset, "the footer is invalid"))
    }

    fn decode_footer(file: &Arc<RecordFile>, descriptor: &RunDescriptor, mut footer: &[u8]) -> Option<Self> {
        let (past_filter, future_filter) = (Filter::decode(&mut footer)?, Filter::decode(&mut footer)?);
        let mut block_index = Vec::new();
        let mut header = EntryHeader::default();
        while !header.is_last_in(footer) {
            header = header.decode_next(footer)?;
            block_index.push((header.key, header.to_entry(footer).value.try_get_u64_le().ok()?));
        }
        block_index.shrink_to_fit();
        let file =
            Arc::new(RunFile { file: file.clone(), block_index, footer_offset: descriptor.footer_offset });
        Some(Self {
            descriptor: descriptor.clone(),
            file,
            past_filter,
            future_filter,
            is_marked_during_compaction: false,
        })
    }

    pub fn may_contain(&self, hash: u64, time_ms: u64) -> bool {
        self.past_filter.may_contain(hash, time_ms) || self.future_filter.may_contain(hash, time_ms)
    }

    pub fn get_memory_bytes(&self) -> usize {
        let filter_bytes = self.past_filter.get_memory_bytes() + self.future_filter.get_memory_bytes();
        filter_bytes + size_of_val(&*self.file.block_index)
    }
}

#[derive(Debug)]
pub(super) struct RunWriter {
    descriptor: RunDescriptor,
    writer: RecordWriter,
    block_bytes: usize,
    block: BlockEncoder,
    last_key: HistoryKey,
    block_index: BlockEncoder,
    past_filter: FilterBuilder,
    future_filter: FilterBuilder,
}

impl RunWriter {
    pub fn create(
        file_system: &dyn FileSystem,
        descriptor: &RunDescriptor,
        block_bytes: usize,
        is_past_filter_evicted: bool,
    ) -> Result<Self> {
        Ok(Self {
            writer: RecordWriter::create(file_system, &format_run_name(descriptor.number), MAGIC)?,
            descriptor: descriptor.clone(),
            block_bytes,
            block: BlockEncoder::default(),
            last_key: HistoryKey::MIN,
            block_index: BlockEncoder::default(),
            past_filter: FilterBuilder::new(is_past_filter_evicted),
            future_filter: FilterBuilder::default(),
        })
    }

    /// Keys must be written in ascending order.
    pub fn write_entry(&mut self, entry: HistoryEntry<'_>, now_ms: u64) -> Result<()> {
        if let Some(time_ms) = entry.indexing.get_time() {
            let filter = if time_ms <= now_ms { &mut self.past_filter } else { &mut self.future_filter };
            filter.add_key(entry.key, time_ms);
        }
        self.last_key = entry.key;
        self.block.encode_entry(entry);
        if self.block.data.len() >= self.block_bytes { self.write_block() } else { Ok(()) }
    }

    fn write_block(&mut self) -> Result<()> {
        let value = &self.writer.write_record(&self.block.data)?.to_le_bytes();
        self.block_index.encode_entry(HistoryEntry { key: self.last_key, indexing: Indexing::Scan, value });
        self.block.clear();
        Ok(())
    }

    /// Makes the run durable. Returns `None` if it has no entry.
    pub fn finish(mut self, file_system: &dyn FileSystem) -> Result<Option<Run>> {
        if !self.block.data.is_empty() {
            self.write_block()?;
        }
        if self.writer.get_length() == FILE_HEADER_BYTES {
            return Ok(None);
        }
        let past_filter = self.past_filter.build();
        let mut footer = Vec::new();
        past_filter.encode_time_range(&mut footer);
        self.future_filter.build().encode(&mut footer);
        footer.extend_from_slice(&self.block_index.data);
        self.descriptor.footer_offset = self.writer.buffer_record(true, &footer);
        self.descriptor.file_length = self.writer.get_length();
        self.writer.finish()?;
        file_system.sync_directory()?;
        let run = Run::decode_footer(self.writer.file(), &self.descriptor, &footer);
        Ok(Some(Run { past_filter, ..run.expect("an encoded footer is valid") }))
    }
}
