//! Recent entries in insertion order. Sorting is left to the background and read threads.
//!
//! A replica inserts a few dozen entries per wakeup, with cold caches. So every line that an insert writes is prefetched.

use std::{ops::RangeInclusive, sync::Arc};

use super::entry::{
    HEADER_WORD_COUNT, HistoryEntry, HistoryKey, Indexing, Shape, build_header, read_entry, read_key,
};
use super::memtable_index::MemtableIndex;
use super::time_ranges::TimeRanges;

/// A view shares the full chunks and copies the last one, so chunks are small. A power of two is a size class of the allocator.
const CHUNK_WORD_COUNT: usize = 4096;
const PREFETCH_WORD_COUNT: usize = 16;
/// A search tests this many prefixes at once.
const PREFIX_GROUP_SIZE: usize = 32;

/// The index of a row's first word among all chunks, of which each counts [`CHUNK_WORD_COUNT`].
pub(super) type RowPosition = u32;

#[derive(Clone, Debug, Default)]
pub(super) struct Chunk {
    /// Each row is followed by its text. Only a chunk of one row can exceed [`CHUNK_WORD_COUNT`].
    words: Vec<u64>,
    /// The table and slot of each row, so that a search need not load the rows.
    prefixes: Vec<u32>,
    /// The rest of what a sort needs.
    locations: Vec<Location>,
}

#[derive(Clone, Copy, Debug)]
#[repr(C, packed(2))]
struct Location {
    high: u64,
    /// The index of the row's first word in its chunk.
    offset: u16,
}

impl Chunk {
    #[inline(always)]
    fn get_row(&self, position: RowPosition) -> &[u64] {
        &self.words[position as usize % CHUNK_WORD_COUNT..]
    }
}

#[inline(always)]
pub(super) fn get_key(chunks: &[Arc<Chunk>], position: RowPosition) -> HistoryKey {
    read_key(chunks[position as usize / CHUNK_WORD_COUNT].get_row(position))
}

/// Returns the words from the row at `position` on, and the bytes of its chunk, to which its text range refers.
#[inline(always)]
pub(super) fn get_row(chunks: &[Arc<Chunk>], position: RowPosition) -> (&[u64], &[u8]) {
    let chunk = &chunks[position as usize / CHUNK_WORD_COUNT];
    (chunk.get_row(position), bytemuck::cast_slice(&chunk.words))
}

/// Prefetches the cache lines of a row of usual size at `start`, which may be any address.
#[inline(always)]
pub(super) fn prefetch_words(start: *const u64) {
    for offset in [0, PREFETCH_WORD_COUNT / 2, PREFETCH_WORD_COUNT] {
        branches::prefetch_read_data::<u64, 0>(start.wrapping_add(offset));
    }
}

/// Returns the position of the newest entry of each key in `ranges`, in key order. `ranges` must ascend.
pub(super) fn sort_entries(chunks: &[Arc<Chunk>], ranges: &[RangeInclusive<HistoryKey>]) -> Vec<RowPosition> {
    let Some((first_range, last_range)) = ranges.first().zip(ranges.last()) else { return Vec::new() };
    // Integers sort without branches. They hold all of the key but `low`, which is compared only for ties.
    let mut sort_keys: Vec<u128> = Vec::new();
    let (first_key, last_key) = (first_range.start(), last_range.end());
    let prefixes = first_key.get_prefix()..last_key.get_prefix() + 1;
    // One comparison. Each bound alone would be an unpredictable branch.
    let has_prefix = |prefix: u32| prefix.wrapping_sub(prefixes.start) < prefixes.len() as u32;
    let has_whole_prefixes =
        ranges.len() == 1 && first_key.high | first_key.low == 0 && last_key.high & last_key.low == u64::MAX;
    let is_in_range = |prefix: u32, high: u64, position: RowPosition| {
        let get_start = |key: &HistoryKey| (key.get_prefix(), key.high);
        let candidates = &ranges[ranges.partition_point(|range| get_start(range.end()) < (prefix, high))..];
        // Only an entry whose `high` is in a range loads its row.
        let mut candidates = candidates.iter().take_while(|range| get_start(range.start()) <= (prefix, high));
        candidates.any(|range| range.contains(&get_key(chunks, position)))
    };
    for (chunk_index, chunk) in chunks.iter().enumerate() {
        for (group, locations) in std::iter::zip(
            chunk.prefixes.chunks(PREFIX_GROUP_SIZE),
            chunk.locations.chunks(PREFIX_GROUP_SIZE),
        ) {
            if !group.iter().fold(false, |is_found, &prefix| is_found | has_prefix(prefix)) {
                continue;
            }
            for (&prefix, location) in
                std::iter::zip(group, locations).filter(|(prefix, _)| has_prefix(**prefix))
            {
                let (high, position) = (
                    location.high,
                    (chunk_index * CHUNK_WORD_COUNT + usize::from(location.offset)) as RowPosition,
                );
                if has_whole_prefixes || is_in_range(prefix, high, position) {
                    sort_keys
                        .push((u128::from(prefix) << 64 | u128::from(high)) << 32 | u128::from(position));
                }
            }
        }
    }
    sort_keys.sort_unstable();
    let mut positions = Vec::with_capacity(sort_keys.len());
    let is_tie = |left: &u128, right: &u128| left >> 32 == right >> 32;
    for ties in sort_keys.chunk_by_mut(is_tie) {
        if ties.len() > 1 {
            for sort_key in &mut *ties {
                let position = *sort_key as u32;
                *sort_key = u128::from(get_key(chunks, position).low) << 32 | u128::from(position);
            }
            ties.sort_unstable();
        }
        positions.extend(ties.chunk_by(is_tie).map(|versions| versions[versions.len() - 1] as u32));
    }
    positions
}

/// The last chunk is not shared, because an atomic operation in each insert would wait for all earlier stores.
#[derive(Debug, Default)]
struct ChunkList {
    full: Vec<Arc<Chunk>>,
    last: Chunk,
    /// Empty chunks of a flushed memtable. The allocator would return their pages, and each new one is a page fault.
    spare: Vec<Chunk>,
}

impl ChunkList {
    #[inline(always)]
    fn push_entry(&mut self, entry: &HistoryEntry<'_>) -> RowPosition {
        let (number_count, text_word_count) =
            (HEADER_WORD_COUNT + entry.fields.len(), entry.text.len().div_ceil(8));
        if self.last.words.len() + number_count + text_word_count > CHUNK_WORD_COUNT {
            self.begin_chunk();
        }
        let Chunk { words, prefixes, locations } = &mut self.last;
        let (offset, text_start) = (words.len(), size_of::<u64>() * (words.len() + number_count));
        let text_range = text_start..text_start + entry.text.len();
        assert!(text_range.end <= u32::MAX as usize, "the text of one entry is below 4 GiB");
        words.extend_from_slice(&build_header(Shape::from_entry(entry), entry, text_range.clone()));
        words.extend_from_slice(entry.fields);
        if !entry.text.is_empty() {
            words.resize(words.len() + text_word_count, 0);
            bytemuck::cast_slice_mut(words)[text_range].copy_from_slice(entry.text);
        }
        prefixes.push(entry.key.get_prefix());
        locations.push(Location { high: entry.key.high, offset: offset as u16 });
        prefetch_words(words.as_ptr_range().end.wrapping_add(3 * PREFETCH_WORD_COUNT));
        branches::prefetch_read_data::<u32, 0>(prefixes.as_ptr_range().end.wrapping_add(16));
        branches::prefetch_read_data::<Location, 0>(locations.as_ptr_range().end.wrapping_add(8));
        (self.full.len() * CHUNK_WORD_COUNT + offset) as RowPosition
    }

    #[cold]
    fn begin_chunk(&mut self) {
        assert!((self.full.len() + 2) * CHUNK_WORD_COUNT <= u32::MAX as usize, "a memtable is below 32 GiB");
        let entry_count = self.last.prefixes.len() * 9 / 8;
        let next = self.spare.pop().unwrap_or_else(|| Chunk {
            words: Vec::with_capacity(CHUNK_WORD_COUNT),
            prefixes: Vec::with_capacity(entry_count),
            locations: Vec::with_capacity(entry_count),
        });
        self.full.push(Arc::new(std::mem::replace(&mut self.last, next)));
    }

    fn get_entry(&self, position: RowPosition) -> HistoryEntry<'_> {
        let chunk = self.full.get(position as usize / CHUNK_WORD_COUNT).map_or(&self.last, Arc::as_ref);
        read_entry(chunk.get_row(position), bytemuck::cast_slice(&chunk.words))
    }
}

#[derive(Debug, Default)]
pub(super) struct Memtable {
    chunks: ChunkList,
    pub byte_count: usize,
    pub newest_time_ms: Option<u64>,
    /// The lowest revision outside the index table.
    pub first_revision: Option<u64>,
    /// The number of entries with [`Indexing::Filtered`] outside the index table, and in it.
    pub filtered_counts: [u64; 2],
    pub key_times_s: TimeRanges,
    index: MemtableIndex,
}

impl Memtable {
    /// Returns an empty memtable whose index can hold as many entries as this one without growing.
    pub fn create_successor(&mut self) -> Self {
        let chunks = ChunkList { spare: std::mem::take(&mut self.chunks.spare), ..ChunkList::default() };
        Self { chunks, index: self.index.create_successor(), ..Self::default() }
    }

    /// Takes the chunks of `flushed` that no view shares, until it has `max_bytes` of spare ones.
    pub fn reuse_chunks(&mut self, flushed: Self, max_bytes: usize) {
        let max_count = max_bytes / size_of::<u64>() / CHUNK_WORD_COUNT;
        let chunks = flushed.chunks.full.into_iter().filter_map(Arc::into_inner);
        let chunks = chunks.filter(|chunk| chunk.words.capacity() == CHUNK_WORD_COUNT);
        for mut chunk in chunks.take(max_count.saturating_sub(self.chunks.spare.len())) {
            chunk.words.clear();
            chunk.prefixes.clear();
            chunk.locations.clear();
            self.chunks.spare.push(chunk);
        }
    }

    pub fn share_chunks(&self) -> impl Iterator<Item = Arc<Chunk>> {
        self.chunks.full.iter().cloned().chain([Arc::new(self.chunks.last.clone())])
    }

    #[inline(always)]
    pub fn insert(&mut self, entry: &HistoryEntry<'_>) {
        let position = self.chunks.push_entry(entry);
        self.newest_time_ms = self.newest_time_ms.max(Some(entry.time_ms));
        self.byte_count += size_of::<u64>() * (HEADER_WORD_COUNT + entry.fields.len()) + entry.text.len();
        self.filtered_counts[usize::from(entry.key.is_in_index())] +=
            u64::from(entry.indexing == Indexing::Filtered);
        if !entry.key.is_in_index() {
            self.first_revision = Some(entry.revision.min(self.first_revision.unwrap_or(u64::MAX)));
        }
        if let Some(time_s) = entry.key_time_s {
            self.key_times_s.insert(time_s);
        }
        if entry.indexing != Indexing::Scan {
            let get_key = |position| self.chunks.get_entry(position).key;
            self.index.insert_position(entry.key.compute_hash(), position, get_key);
        }
    }

    /// Returns the newest entry of a key that has `hash` and satisfies `is_match`.
    #[inline]
    pub fn find_entry(&self, hash: u64, is_match: impl Fn(HistoryKey) -> bool) -> Option<HistoryEntry<'_>> {
        let position =
            self.index.find_position(hash, |position| is_match(self.chunks.get_entry(position).key))?;
        Some(self.chunks.get_entry(position))
    }
}
