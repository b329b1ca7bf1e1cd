//! Recent entries in insertion order. Sorting is left to the background and read threads.

use std::{ops::RangeInclusive, sync::Arc};

use hashbrown::HashTable;

use super::entry::{HEADER_WORD_COUNT, HistoryEntry, HistoryKey, Indexing, Rows};
use super::time_ranges::TimeRanges;

/// A view shares the full chunks and copies the last one, so chunks are small.
const CHUNK_ENTRY_COUNT: usize = 256;
/// This many entries are indexed together, so that their cache misses overlap.
const INDEX_GROUP_SIZE: usize = 32;
const PREFETCH_WORD_COUNT: usize = 16;

#[derive(Clone, Debug, Default)]
pub(super) struct Chunk {
    rows: Rows,
    /// The table and slot of each row, and its `high`, so that a scan or a sort need not load the rows.
    prefixes: Vec<u32>,
    highs: Vec<u64>,
}

/// Returns the chunk's rows and the index in them. `entry_index` counts [`CHUNK_ENTRY_COUNT`] entries for each chunk.
#[inline]
pub(super) fn locate_entry(chunks: &[Arc<Chunk>], entry_index: u32) -> (&Rows, usize) {
    (&chunks[entry_index as usize / CHUNK_ENTRY_COUNT].rows, entry_index as usize % CHUNK_ENTRY_COUNT)
}

#[inline]
pub(super) fn get_key(chunks: &[Arc<Chunk>], entry_index: u32) -> HistoryKey {
    let (rows, row_index) = locate_entry(chunks, entry_index);
    rows.get_key(row_index)
}

/// Key order visits a memtable at random. These loads are independent, so their cache misses overlap.
pub(super) fn prefetch_entries(chunks: &[Arc<Chunk>], entry_indexes: &[u32]) {
    for (rows, row_index) in entry_indexes.iter().map(|&index| locate_entry(chunks, index)) {
        prefetch_words(rows.words.as_ptr().wrapping_add(rows.starts[row_index] as usize));
    }
}

/// Prefetches the cache lines of a row of usual size at `start`, which may be any address.
#[inline]
pub(super) fn prefetch_words(start: *const u64) {
    for offset in [0, PREFETCH_WORD_COUNT / 2, PREFETCH_WORD_COUNT] {
        branches::prefetch_read_data::<u64, 0>(start.wrapping_add(offset));
    }
}

/// Returns the index of the newest entry of each key in `ranges`, in key order. `ranges` must ascend.
pub(super) fn sort_entries(chunks: &[Arc<Chunk>], ranges: &[RangeInclusive<HistoryKey>]) -> Vec<u32> {
    let Some((first_range, last_range)) = ranges.first().zip(ranges.last()) else { return Vec::new() };
    // Integers sort without branches. They hold all of the key but `low`, which is compared only for ties.
    let mut sort_keys: Vec<u128> = Vec::new();
    let prefixes = first_range.start().get_prefix()..last_range.end().get_prefix() + 1;
    let (first_key, last_key) = (first_range.start(), first_range.end());
    let has_whole_prefixes =
        ranges.len() == 1 && first_key.high | first_key.low == 0 && last_key.high & last_key.low == u64::MAX;
    for (chunk_index, chunk) in chunks.iter().enumerate() {
        let is_in_range = |row_index| {
            let key = chunk.rows.get_key(row_index);
            ranges
                .get(ranges.partition_point(|range| *range.end() < key))
                .is_some_and(|range| *range.start() <= key)
        };
        for (row_index, &prefix) in chunk.prefixes.iter().enumerate() {
            // One comparison, which rarely holds. Each bound alone would be an unpredictable branch.
            if prefix.wrapping_sub(prefixes.start) < prefixes.len() as u32
                && (has_whole_prefixes || is_in_range(row_index))
            {
                let prefix = u128::from(prefix) << 64 | u128::from(chunk.highs[row_index]);
                sort_keys.push(prefix << 32 | (chunk_index * CHUNK_ENTRY_COUNT + row_index) as u128);
            }
        }
    }
    sort_keys.sort_unstable();
    let mut entry_indexes = Vec::with_capacity(sort_keys.len());
    let is_tie = |left: &u128, right: &u128| left >> 32 == right >> 32;
    for ties in sort_keys.chunk_by_mut(is_tie) {
        if ties.len() > 1 {
            for sort_key in &mut *ties {
                let entry_index = *sort_key as u32;
                *sort_key = u128::from(get_key(chunks, entry_index).low) << 32 | u128::from(entry_index);
            }
            ties.sort_unstable();
        }
        entry_indexes.extend(ties.chunk_by(is_tie).map(|versions| versions[versions.len() - 1] as u32));
    }
    entry_indexes
}

/// Holding the hash lets the table grow without reading the entries.
#[derive(Clone, Copy, Debug)]
struct IndexEntry {
    short_hash: u32,
    entry_index: u32,
}

fn widen_hash(short_hash: u32) -> u64 {
    u64::from(short_hash) << 32 | u64::from(short_hash)
}

/// The last chunk is not shared, because an atomic operation in each insert would wait for all earlier stores.
#[derive(Debug, Default)]
struct ChunkList {
    full: Vec<Arc<Chunk>>,
    last: Chunk,
}

impl ChunkList {
    /// Returns the entry's index.
    fn push_entry(&mut self, entry: &HistoryEntry<'_>) -> u32 {
        if self.last.prefixes.len() == CHUNK_ENTRY_COUNT {
            let next = Chunk {
                rows: Rows {
                    words: Vec::with_capacity(self.last.rows.words.len() * 9 / 8),
                    starts: Vec::with_capacity(CHUNK_ENTRY_COUNT),
                    text: Vec::with_capacity(self.last.rows.text.len() * 9 / 8),
                },
                prefixes: Vec::with_capacity(CHUNK_ENTRY_COUNT),
                highs: Vec::with_capacity(CHUNK_ENTRY_COUNT),
            };
            self.full.push(Arc::new(std::mem::replace(&mut self.last, next)));
        }
        let Chunk { rows, prefixes, highs } = &mut self.last;
        let entry_index = self.full.len() * CHUNK_ENTRY_COUNT + prefixes.len();
        rows.push_entry(entry);
        prefixes.push(entry.key.get_prefix());
        highs.push(entry.key.high);
        // A replica inserts too few entries per wakeup for the processor to detect these sequential writes.
        prefetch_words(rows.words.as_ptr_range().end.wrapping_add(2 * PREFETCH_WORD_COUNT));
        entry_index as u32
    }

    fn get_entry(&self, entry_index: u32) -> HistoryEntry<'_> {
        let chunk = self.full.get(entry_index as usize / CHUNK_ENTRY_COUNT).map_or(&self.last, Arc::as_ref);
        chunk.rows.get_entry(entry_index as usize % CHUNK_ENTRY_COUNT)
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
    index: HashTable<IndexEntry>,
    /// Oldest first, and newer than all of `index`.
    unindexed: Vec<IndexEntry>,
}

impl Memtable {
    /// Returns an empty memtable whose index can hold as many entries as this one without growing.
    pub fn create_successor(&self) -> Self {
        Self { index: HashTable::with_capacity(self.index.len()), ..Self::default() }
    }

    pub fn share_chunks(&self) -> impl Iterator<Item = Arc<Chunk>> {
        self.chunks.full.iter().cloned().chain([Arc::new(self.chunks.last.clone())])
    }

    #[inline]
    pub fn insert(&mut self, entry: &HistoryEntry<'_>) {
        let entry_index = self.chunks.push_entry(entry);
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
            self.unindexed.push(IndexEntry { short_hash: entry.key.compute_hash() as u32, entry_index });
            if self.unindexed.len() == INDEX_GROUP_SIZE {
                self.index_entries();
            }
        }
    }

    fn index_entries(&mut self) {
        let get_key = |entry: &IndexEntry| self.chunks.get_entry(entry.entry_index).key;
        for entry in self.unindexed.drain(..) {
            let has_key = |other: &IndexEntry| {
                other.short_hash == entry.short_hash && get_key(other) == get_key(&entry)
            };
            self.index
                .entry(widen_hash(entry.short_hash), has_key, |other| widen_hash(other.short_hash))
                .insert(entry);
        }
    }

    /// Returns the newest entry of a key that has `hash` and satisfies `is_match`.
    #[inline]
    pub fn find_entry(&self, hash: u64, is_match: impl Fn(HistoryKey) -> bool) -> Option<HistoryEntry<'_>> {
        let short_hash = hash as u32;
        let has_key = |entry: &IndexEntry| {
            entry.short_hash == short_hash && is_match(self.chunks.get_entry(entry.entry_index).key)
        };
        let found = (self.unindexed.iter().rfind(|entry| has_key(entry)))
            .or_else(|| self.index.find(widen_hash(short_hash), has_key))?;
        Some(self.chunks.get_entry(found.entry_index))
    }
}
