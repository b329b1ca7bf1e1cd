//! A run: an immutable file of entries in key order.
//!
//! ```text
//! run = (block{1,128} index_page)* filter_part* footer
//! ```
//!
//! An index page lists the last key of each of its blocks, and the footer that of each page. Only the footer stays
//! in memory, which takes about 30 bytes for each MiB of the file.

mod probe;

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use super::{
    block::{BlockEncoder, MAXIMUM_ENTRY_COUNT, decode_block},
    entry::{HistoryEntry, HistoryKey, Indexing, OwnedEntry, Rows},
    filter::BloomFilter,
    time_ranges::TimeRanges,
};
use crate::{
    File, FileSystem, Result, StorageError,
    record::{
        FILE_HEADER_BYTES, Magic, RecordFile, RecordReader, RecordWriter, WRITE_INCREMENT_BYTES,
        compute_record_length,
    },
};

const MAGIC: Magic = *b"FKHC";
const MAXIMUM_BLOCK_TEXT_BYTES: usize = 32 << 10;
/// A lookup in the index table decodes a block to find one key, so those blocks have this fraction of the entries.
const INDEX_BLOCK_DIVISOR: usize = 4;

/// Where the footer of a run is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunExtent {
    pub footer_offset: u64,
    pub file_length: u64,
}

/// Describes a block or an index page.
#[derive(Debug, Serialize, Deserialize)]
struct IndexItem {
    last_key: HistoryKey,
    offsets: Range<u64>,
}

/// An item in an index page. The fixed width lets a lookup search the page without decoding it.
type EncodedItem = [u8; 31];

impl IndexItem {
    fn encode(&self) -> EncodedItem {
        let mut encoded: EncodedItem = [0; _];
        let mut fields = &mut encoded[..];
        fields.put_u8(self.last_key.table);
        fields.put_u16_le(self.last_key.slot);
        [self.last_key.high, self.last_key.low, self.offsets.start]
            .into_iter()
            .for_each(|word| fields.put_u64_le(word));
        fields.put_u32_le((self.offsets.end - self.offsets.start) as u32);
        encoded
    }

    fn decode(encoded: &EncodedItem) -> Self {
        let mut fields = &encoded[..];
        let last_key =
            HistoryKey::new(fields.get_u8(), fields.get_u16_le(), fields.get_u64_le(), fields.get_u64_le());
        let start = fields.get_u64_le();
        Self { last_key, offsets: start..start + u64::from(fields.get_u32_le()) }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Footer {
    first_key: HistoryKey,
    revisions: Range<u64>,
    /// These three describe the entries with [`Indexing::Filtered`].
    filtered_count: u64,
    key_times_s: TimeRanges,
    has_key_without_time: bool,
    pages: Vec<IndexItem>,
}

#[inline(always)]
fn extend_range(range: &mut Range<u64>, value: u64) {
    *range =
        if range.is_empty() { value..value + 1 } else { range.start.min(value)..range.end.max(value + 1) };
}

/// Where [`RunFile::read_stored_blocks`] continues. The default is the start.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct BlockCursor {
    range_index: usize,
    offset: u64,
}

/// An open run.
#[derive(Debug)]
pub struct RunFile {
    file: Arc<RecordFile>,
    extent: RunExtent,
    footer: Footer,
}

fn read_payload(file: &Arc<RecordFile>, offsets: Range<u64>) -> Result<Bytes> {
    let record = RecordReader::new(file.clone(), offsets.start, offsets.end).read_record()?;
    record
        .map(|record| record.payload)
        .ok_or_else(|| file.report_corruption(offsets.start, "the index is missing"))
}

/// Opens a file that a manifest lists, so that its absence is corruption.
pub(super) fn open_listed_file(file_system: &dyn FileSystem, name: &str, magic: Magic) -> Result<RecordFile> {
    match RecordFile::open(file_system, name, magic) {
        Err(error) if error.is_not_found() => Err(StorageError::new_corrupt(name, 0, "the file is missing")),
        result => result,
    }
}

/// Returns whether there was another block.
pub(super) fn read_block(reader: &mut RecordReader, rows: &mut Rows) -> Result<bool> {
    while let Some(record) = reader.read_record()? {
        if !record.flag {
            let result = decode_block(&record.payload, rows).map(|()| true);
            return result.ok_or_else(|| reader.report_corruption("the preceding block is invalid"));
        }
    }
    Ok(false)
}

impl RunFile {
    pub(super) fn open(file_system: &dyn FileSystem, name: &str, extent: RunExtent) -> Result<Self> {
        Self::from_file(open_listed_file(file_system, name, MAGIC)?.file, name, extent)
    }

    /// `name` seeds the checksums, so it must be the one with which the run was written.
    pub fn from_file(file: Arc<dyn File>, name: &str, extent: RunExtent) -> Result<Self> {
        let file = Arc::new(RecordFile::with_salt_of_name(file, name));
        let footer =
            postcard::from_bytes::<Footer>(&read_payload(&file, extent.footer_offset..extent.file_length)?);
        let footer = footer.ok().filter(|footer| !footer.pages.is_empty());
        let footer =
            footer.ok_or_else(|| file.report_corruption(extent.footer_offset, "the footer is invalid"))?;
        Ok(Self { file, extent, footer })
    }

    pub fn extent(&self) -> RunExtent {
        self.extent
    }

    pub fn revisions(&self) -> Range<u64> {
        self.footer.revisions.clone()
    }

    /// The range of `key_time_s` of the entries with [`Indexing::Filtered`].
    pub fn key_times_s(&self) -> &TimeRanges {
        &self.footer.key_times_s
    }

    pub(super) fn first_key(&self) -> HistoryKey {
        self.footer.first_key
    }

    pub(super) fn filtered_count(&self) -> u64 {
        self.footer.filtered_count
    }

    pub(super) fn may_have_key_time(&self, key_time_s: Option<u64>) -> bool {
        key_time_s.map_or(self.footer.has_key_without_time, |time_s| self.footer.key_times_s.contains(time_s))
    }

    fn get_last_page(&self) -> &IndexItem {
        self.footer.pages.last().expect("a run has an index page")
    }

    pub(super) fn overlaps_keys(&self, keys: &RangeInclusive<HistoryKey>) -> bool {
        self.footer.first_key <= *keys.end() && *keys.start() <= self.get_last_page().last_key
    }

    /// Returns a reader of the blocks that can hold `keys`. It also yields the index pages between them, which are flagged.
    pub(super) fn read_blocks(&self, keys: &RangeInclusive<HistoryKey>) -> Result<RecordReader> {
        let offsets = self.find_blocks(keys)?;
        Ok(RecordReader::new(self.file.clone(), offsets.start, offsets.end))
    }

    /// Returns about `maximum_bytes` of the encoded blocks that can hold keys of `ranges`, which ascend, and a cursor
    /// unless those are the last.
    pub fn read_stored_blocks(
        &self,
        ranges: &[RangeInclusive<HistoryKey>],
        cursor: BlockCursor,
        maximum_bytes: usize,
    ) -> Result<(Vec<Bytes>, Option<BlockCursor>)> {
        let (mut blocks, mut byte_count, mut offset) = (Vec::new(), 0, cursor.offset);
        for (range_index, keys) in ranges.iter().enumerate().skip(cursor.range_index) {
            if !self.overlaps_keys(keys) {
                continue;
            }
            offset = offset.max(self.find_blocks(keys)?.start);
            let end_offset = self.find_blocks(&(*keys.end()..=*keys.end()))?.end;
            let mut reader = RecordReader::new(self.file.clone(), offset, end_offset);
            reader.bypass_cache();
            reader.set_read_ahead(maximum_bytes - byte_count + maximum_bytes / 8);
            while let Some(record) = reader.read_record()? {
                offset = record.offset + compute_record_length(record.payload.len()) as u64;
                byte_count += record.payload.len();
                blocks.extend((!record.flag).then_some(record.payload));
                if byte_count >= maximum_bytes {
                    return Ok((blocks, Some(BlockCursor { range_index, offset })));
                }
            }
        }
        Ok((blocks, None))
    }

    /// The end of the result is exact only if one index page covers `keys`.
    fn find_blocks(&self, keys: &RangeInclusive<HistoryKey>) -> Result<Range<u64>> {
        let find_item = |items: &[IndexItem], key: &HistoryKey| {
            items.get(items.partition_point(|item| item.last_key < *key)).map(|item| item.offsets.clone())
        };
        let last_page = find_item(&self.footer.pages, keys.end());
        let mut offsets = FILE_HEADER_BYTES..last_page.unwrap_or(self.get_last_page().offsets.clone()).start;
        if let Some(first_page) = find_item(&self.footer.pages, keys.start()) {
            let page = read_payload(&self.file, first_page)?;
            let find_block = |key: &HistoryKey| {
                let (items, _) = page.as_chunks();
                items
                    .get(items.partition_point(|item| IndexItem::decode(item).last_key < *key))
                    .map(IndexItem::decode)
            };
            offsets.start = find_block(keys.start()).map_or(offsets.start, |block| block.offsets.start);
            offsets.end = find_block(keys.end()).map_or(offsets.end, |block| block.offsets.end);
        }
        Ok(offsets)
    }

    /// Appends the entries of `keys`, which ascend. Keys in one block share its read.
    pub(super) fn read_entries(&self, keys: &[HistoryKey], entries: &mut Vec<OwnedEntry>) -> Result<()> {
        let (mut rows, mut row_index) = (Rows::default(), 0);
        for &key in keys.iter().filter(|&&key| self.overlaps_keys(&(key..=key))) {
            if rows.starts.len().checked_sub(1).is_none_or(|last_index| rows.get_key(last_index) < key) {
                read_block(&mut self.read_blocks(&(key..=key))?, &mut rows)?;
                row_index = 0;
            }
            row_index =
                (row_index..rows.starts.len()).find(|&index| rows.get_key(index) >= key).unwrap_or(row_index);
            entries.extend((rows.get_key(row_index) == key).then(|| rows.get_entry(row_index).into()));
        }
        Ok(())
    }

    /// Reads the whole file, about `read_bytes` at a time, and verifies the checksum of every record.
    pub fn verify_records(&self, read_bytes: usize) -> Result<()> {
        let mut reader = RecordReader::new(self.file.clone(), FILE_HEADER_BYTES, self.extent.file_length);
        loop {
            reader.set_read_ahead(read_bytes);
            if reader.read_record()?.is_none() {
                return Ok(());
            }
        }
    }

    /// Returns `None` if the run was written without a filter.
    pub(super) fn read_filter(&self) -> Result<Option<BloomFilter>> {
        let (start, end) = (self.get_last_page().offsets.end, self.extent.footer_offset);
        let (mut reader, mut bytes) = (RecordReader::new(self.file.clone(), start, end), Vec::new());
        reader.bypass_cache();
        bytes.reserve_exact(end.saturating_sub(start) as usize);
        while let Some(record) = reader.read_record()? {
            bytes.extend_from_slice(&record.payload);
        }
        Ok((!bytes.is_empty()).then_some(BloomFilter { bytes }))
    }
}

#[derive(Debug)]
pub struct RunWriter {
    writer: RecordWriter,
    block_entry_count: usize,
    block: BlockEncoder,
    last_key: Option<HistoryKey>,
    page: Vec<EncodedItem>,
    footer: Footer,
    pub(super) filter: Option<BloomFilter>,
    /// Whether the file includes `filter`.
    pub(super) stores_filter: bool,
    written_filter_bytes: usize,
    /// They enter the filter together, so that their cache misses overlap.
    block_hashes: Vec<u64>,
}

impl RunWriter {
    /// `file` must be empty.
    pub fn new(file: Arc<dyn File>, name: &str, block_entry_count: usize) -> Self {
        Self {
            writer: RecordWriter::for_empty_file(file, name, MAGIC),
            block_entry_count: block_entry_count.clamp(INDEX_BLOCK_DIVISOR, MAXIMUM_ENTRY_COUNT),
            block: BlockEncoder::default(),
            last_key: None,
            page: Vec::new(),
            footer: Footer::default(),
            filter: None,
            stores_filter: false,
            written_filter_bytes: 0,
            block_hashes: Vec::new(),
        }
    }

    /// Adds `entry` to the footer and the filter.
    #[inline(always)]
    fn index_entry(&mut self, entry: &HistoryEntry<'_>) {
        match &self.last_key {
            Some(last_key) => {
                assert!(last_key.is_before(entry.key), "key {:?} follows {:?}", { entry.key }, { *last_key })
            }
            None => self.footer.first_key = entry.key,
        }
        self.last_key = Some(entry.key);
        extend_range(&mut self.footer.revisions, entry.revision);
        if entry.indexing == Indexing::Filtered {
            self.footer.filtered_count += 1;
            match entry.key_time_s {
                Some(time_s) => self.footer.key_times_s.insert(time_s),
                None => self.footer.has_key_without_time = true,
            }
            self.block_hashes.extend(self.filter.is_some().then(|| entry.key.compute_hash()));
        }
    }

    /// Appends `block`, which is the encoding of `entries`.
    pub(super) fn write_stored_block<'a>(
        &mut self,
        block: &[u8],
        entries: impl Iterator<Item = HistoryEntry<'a>>,
    ) -> Result<()> {
        self.write_block(self.block_entry_count / 4)?;
        entries.for_each(|entry| self.index_entry(&entry));
        self.append_block(block)
    }

    fn append_block(&mut self, block: &[u8]) -> Result<()> {
        let (last_key, offset) =
            (self.last_key.expect("a block has an entry"), self.writer.write_record(block)?);
        self.page.push(IndexItem { last_key, offsets: offset..self.writer.get_length() }.encode());
        Ok(())
    }

    /// Keys must be written in ascending order.
    #[inline(always)]
    pub fn write_entry(&mut self, entry: &HistoryEntry<'_>) -> Result<()> {
        self.index_entry(entry);
        self.block.push_entry(entry);
        let weight = if entry.key.is_in_index() { INDEX_BLOCK_DIVISOR } else { 1 };
        let is_full = weight * self.block.entry_count() >= self.block_entry_count
            || self.block.text_bytes() >= MAXIMUM_BLOCK_TEXT_BYTES;
        if is_full { self.write_block(self.block_entry_count / 4) } else { Ok(()) }
    }

    /// Writes the pending entries, and then the index page if it lists `page_block_count` blocks.
    fn write_block(&mut self, page_block_count: usize) -> Result<()> {
        let Some(last_key) = self.last_key else { return Ok(()) };
        if let Some(filter) = &mut self.filter {
            self.block_hashes.iter().for_each(|&hash| filter.prefetch_block(hash));
            self.block_hashes.drain(..).for_each(|hash| filter.insert(hash));
        }
        if self.block.entry_count() > 0 {
            let block = self.block.take_block();
            self.append_block(&block)?;
        }
        if self.page.len() >= page_block_count {
            let offset = self.writer.buffer_record(true, std::mem::take(&mut self.page).as_flattened());
            self.footer.pages.push(IndexItem { last_key, offsets: offset..self.writer.get_length() });
        }
        Ok(())
    }

    /// After the last entry, writes a bounded part of the filter. Returns whether all of it is written.
    pub(super) fn write_filter_part(&mut self) -> Result<bool> {
        self.write_block(1)?;
        let filter = self.filter.as_ref().filter(|_| self.stores_filter);
        let unwritten = filter.map_or(&[][..], |filter| &filter.bytes[self.written_filter_bytes..]);
        let part = &unwritten[..unwritten.len().min(WRITE_INCREMENT_BYTES)];
        if !part.is_empty() {
            self.writer.write_record(part)?;
        }
        self.written_filter_bytes += part.len();
        Ok(part.len() == unwritten.len())
    }

    /// Completes and syncs the file. Returns `None`, and leaves it incomplete, if it has no entry.
    pub fn finish(&mut self) -> Result<Option<RunFile>> {
        if self.last_key.is_none() {
            return Ok(None);
        }
        while !self.write_filter_part()? {}
        let footer = postcard::to_stdvec(&self.footer).expect("writing to a Vec cannot fail");
        let footer_offset = self.writer.buffer_record(true, &footer);
        let extent = RunExtent { footer_offset, file_length: self.writer.get_length() };
        self.writer.finish()?;
        Ok(Some(RunFile {
            file: self.writer.file().clone(),
            extent,
            footer: std::mem::take(&mut self.footer),
        }))
    }
}
