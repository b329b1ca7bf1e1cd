//! Recent entries in insertion order. Sorting is left to the background and read threads.

use std::{ops::RangeInclusive, sync::Arc};

use hashbrown::HashTable;

use super::entry::{EntryHeader, HistoryEntry, HistoryKey, Indexing};

/// A view shares the full chunks and copies the last one, so chunks are small.
const CHUNK_ENTRY_COUNT: usize = 512;
/// This many entries are indexed together, so that their cache misses overlap.
const INDEX_GROUP_SIZE: usize = 32;
const MAXIMUM_PREFETCH_BYTES: usize = 128;

#[derive(Clone, Debug, Default)]
pub(super) struct Chunk {
    headers: Vec<EntryHeader>,
    /// The table and slot of each header, so that a read of one slot scans a twelfth of the memory.
    prefixes: Vec<u32>,
    values: Vec<u8>,
}

fn compute_prefix(key: &HistoryKey) -> u32 {
    u32::from(key.table) << 16 | u32::from(key.slot)
}

/// Returns the entry at `entry_index`, which counts [`CHUNK_ENTRY_COUNT`] entries for each chunk.
pub(super) fn get_entry(chunks: &[Arc<Chunk>], entry_index: u32) -> HistoryEntry<'_> {
    let chunk = &chunks[entry_index as usize / CHUNK_ENTRY_COUNT];
    chunk.headers[entry_index as usize % CHUNK_ENTRY_COUNT].to_entry(&chunk.values)
}

/// Key order visits a memtable at random. The loads of each pass are independent, so their cache misses overlap.
pub(super) fn prefetch_entries(chunks: &[Arc<Chunk>], entry_indexes: &[u32]) {
    let entries = entry_indexes.iter().map(|&index| {
        let chunk = &chunks[index as usize / CHUNK_ENTRY_COUNT];
        (chunk, &chunk.headers[index as usize % CHUNK_ENTRY_COUNT])
    });
    for (_, header) in entries.clone() {
        prefetch_bytes(std::ptr::from_ref(header).cast(), size_of::<EntryHeader>());
    }
    for (chunk, EntryHeader { value_range, .. }) in entries {
        prefetch_bytes(chunk.values.as_ptr().wrapping_add(value_range.start as usize), value_range.len());
    }
}

/// Prefetches the cache lines of up to [`MAXIMUM_PREFETCH_BYTES`] from `start`, which may be any address.
#[inline]
fn prefetch_bytes(start: *const u8, length: usize) {
    let last_offset = length.clamp(1, MAXIMUM_PREFETCH_BYTES) - 1;
    for offset in [0, last_offset / 2, last_offset] {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
    }
}

/// Returns the index of the newest entry of each key in `ranges`, in key order. `ranges` must ascend.
pub(super) fn sort_entries(chunks: &[Arc<Chunk>], ranges: &[RangeInclusive<HistoryKey>]) -> Vec<u32> {
    let Some((first_range, last_range)) = ranges.first().zip(ranges.last()) else { return Vec::new() };
    // Integers sort without branches. They hold all of the key but `low`, which is compared only for ties.
    let mut sort_keys: Vec<u128> = Vec::new();
    let prefixes = compute_prefix(first_range.start())..compute_prefix(last_range.end()) + 1;
    for (chunk_index, chunk) in chunks.iter().enumerate() {
        for (header_index, &prefix) in chunk.prefixes.iter().enumerate() {
            // One comparison, which rarely holds. Each bound alone would be an unpredictable branch.
            if prefix.wrapping_sub(prefixes.start) < prefixes.len() as u32
                && let key = &chunk.headers[header_index].key
                && let Some(range) = ranges.get(ranges.partition_point(|range| range.end() < key))
                && range.start() <= key
            {
                let prefix = u128::from(prefix) << 64 | u128::from(key.high);
                sort_keys.push(prefix << 32 | (chunk_index * CHUNK_ENTRY_COUNT + header_index) as u128);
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
                *sort_key =
                    u128::from(get_entry(chunks, entry_index).key.low) << 32 | u128::from(entry_index);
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
    fn push_entry(&mut self, HistoryEntry { key, indexing, value }: HistoryEntry<'_>) -> u32 {
        if self.last.headers.len() == CHUNK_ENTRY_COUNT {
            let next = Chunk {
                headers: Vec::with_capacity(CHUNK_ENTRY_COUNT),
                prefixes: Vec::with_capacity(CHUNK_ENTRY_COUNT),
                values: Vec::with_capacity(self.last.values.len() * 9 / 8),
            };
            self.full.push(Arc::new(std::mem::replace(&mut self.last, next)));
        }
        let Chunk { headers, prefixes, values } = &mut self.last;
        let (entry_index, start) = (self.full.len() * CHUNK_ENTRY_COUNT + headers.len(), values.len() as u32);
        values.extend_from_slice(value);
        let end = u32::try_from(values.len()).expect("the values of one chunk are below 4 GiB");
        headers.push(EntryHeader { key, indexing, value_range: start..end });
        prefixes.push(compute_prefix(&key));
        // A replica inserts too few entries per wakeup for the processor to detect these sequential writes.
        for end in [values.as_ptr_range().end, headers.as_ptr_range().end.cast()] {
            prefetch_bytes(end.wrapping_add(2 * MAXIMUM_PREFETCH_BYTES), MAXIMUM_PREFETCH_BYTES);
        }
        entry_index as u32
    }

    fn get_entry(&self, entry_index: u32) -> HistoryEntry<'_> {
        let chunk = self.full.get(entry_index as usize / CHUNK_ENTRY_COUNT).map_or(&self.last, Arc::as_ref);
        chunk.headers[entry_index as usize % CHUNK_ENTRY_COUNT].to_entry(&chunk.values)
    }
}

#[derive(Debug, Default)]
pub(super) struct Memtable {
    chunks: ChunkList,
    pub byte_count: usize,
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

    pub fn insert(&mut self, entry: HistoryEntry<'_>) {
        let entry_index = self.chunks.push_entry(entry);
        self.byte_count += size_of::<EntryHeader>() + entry.value.len();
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

    pub fn find_value(&self, key: HistoryKey, hash: u64) -> Option<&[u8]> {
        let short_hash = hash as u32;
        let has_key = |entry: &IndexEntry| {
            entry.short_hash == short_hash && self.chunks.get_entry(entry.entry_index).key == key
        };
        let found = (self.unindexed.iter().rfind(|entry| has_key(entry)))
            .or_else(|| self.index.find(widen_hash(short_hash), has_key))?;
        Some(self.chunks.get_entry(found.entry_index).value)
    }
}
