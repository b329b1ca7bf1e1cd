//! Recent entries in insertion order. Sorting is left to the background and read threads.

use std::{ops::RangeInclusive, sync::Arc};

use hashbrown::HashTable;

use super::entry::{EntryHeader, HistoryEntry, HistoryKey, Indexing};

/// A view shares chunks, and the next insert copies the last one, so chunks are small.
const CHUNK_ENTRY_COUNT: usize = 512;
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
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has SSE, and a prefetch does not fault on any address.
        unsafe {
            std::arch::x86_64::_mm_prefetch(
                start.wrapping_add(offset).cast(),
                std::arch::x86_64::_MM_HINT_T0,
            );
        }
        #[cfg(not(target_arch = "x86_64"))]
        let _ = (start, offset);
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

#[derive(Debug, Default)]
pub(super) struct Memtable {
    pub chunks: Vec<Arc<Chunk>>,
    pub byte_count: usize,
    entry_count: u32,
    index: HashTable<IndexEntry>,
}

impl Memtable {
    /// Returns an empty memtable whose index can hold as many entries as this one without growing.
    pub fn create_successor(&self) -> Self {
        Self { index: HashTable::with_capacity(self.index.len()), ..Self::default() }
    }

    pub fn insert(&mut self, HistoryEntry { key, indexing, value }: HistoryEntry<'_>) {
        let entry_index = self.entry_count;
        if (entry_index as usize).is_multiple_of(CHUNK_ENTRY_COUNT) {
            let chunk = self.chunks.last().map(|full_chunk| Chunk {
                headers: Vec::with_capacity(CHUNK_ENTRY_COUNT),
                prefixes: Vec::with_capacity(CHUNK_ENTRY_COUNT),
                values: Vec::with_capacity(full_chunk.values.len() * 9 / 8),
            });
            self.chunks.push(Arc::new(chunk.unwrap_or_default()));
        }
        let chunk = Arc::make_mut(&mut self.chunks[entry_index as usize / CHUNK_ENTRY_COUNT]);
        let start = chunk.values.len() as u32;
        chunk.values.extend_from_slice(value);
        let end = u32::try_from(chunk.values.len()).expect("the values of one chunk are below 4 GiB");
        chunk.headers.push(EntryHeader { key, indexing, value_range: start..end });
        chunk.prefixes.push(compute_prefix(&key));
        self.entry_count += 1;
        self.byte_count += size_of::<EntryHeader>() + value.len();
        if indexing != Indexing::Scan {
            let short_hash = key.compute_hash() as u32;
            let has_key = |other: &IndexEntry| other.has_key(&self.chunks, key, short_hash);
            self.index
                .entry(widen_hash(short_hash), has_key, |other| widen_hash(other.short_hash))
                .insert(IndexEntry { short_hash, entry_index });
        }
    }

    pub fn find_value(&self, key: HistoryKey, hash: u64) -> Option<&[u8]> {
        let short_hash = hash as u32;
        let found =
            self.index.find(widen_hash(short_hash), |other| other.has_key(&self.chunks, key, short_hash))?;
        Some(get_entry(&self.chunks, found.entry_index).value)
    }
}

impl IndexEntry {
    fn has_key(&self, chunks: &[Arc<Chunk>], key: HistoryKey, short_hash: u32) -> bool {
        self.short_hash == short_hash && get_entry(chunks, self.entry_index).key == key
    }
}
