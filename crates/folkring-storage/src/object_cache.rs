//! Keeps recently read ranges of immutable objects in memory.
//!
//! The reader of a run relies on the page cache: it reads an index page again for every key, and a block again for every
//! range that begins in it. An object store has no page cache, so each of those reads would be a round trip.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::ObjectStore;

/// Covers the key and the map's node.
const ENTRY_OVERHEAD_BYTES: usize = 256;

type RangeKey = (String, u64, u64);

/// When `recent` is full it replaces `older`, so a range stays for as long as it is used.
#[derive(Debug, Default)]
struct Segments {
    recent: BTreeMap<RangeKey, Bytes>,
    recent_bytes: usize,
    older: BTreeMap<RangeKey, Bytes>,
}

#[derive(Debug)]
pub struct CachedObjectStore {
    store: Arc<dyn ObjectStore>,
    capacity_bytes: usize,
    segments: Mutex<Segments>,
}

impl CachedObjectStore {
    pub fn new(store: Arc<dyn ObjectStore>, capacity_bytes: usize) -> Self {
        Self { store, capacity_bytes, segments: Mutex::default() }
    }

    /// Call it when data turns out to be corrupt, so that the next read gets another copy.
    pub fn clear(&self) {
        *self.segments.lock() = Segments::default();
    }
}

impl ObjectStore for CachedObjectStore {
    fn write_object(&self, name: &str, contents: Bytes) -> io::Result<()> {
        self.store.write_object(name, contents)
    }

    fn count_bytes(&self, directory: &str) -> io::Result<u64> {
        self.store.count_bytes(directory)
    }

    fn read_range(&self, name: &str, offsets: Range<u64>) -> io::Result<Bytes> {
        let (key, mut segments) = ((name.to_owned(), offsets.start, offsets.end), self.segments.lock());
        if let Some(data) = segments.recent.get(&key) {
            return Ok(data.clone());
        }
        let older_data = segments.older.remove(&key);
        drop(segments);
        // The store's result can be a small part of a large network buffer.
        let read_copy = || self.store.read_range(name, offsets).map(|data| Bytes::copy_from_slice(&data));
        let (data, mut segments) = (older_data.map_or_else(read_copy, Ok)?, self.segments.lock());
        let byte_count = data.len() + ENTRY_OVERHEAD_BYTES;
        if segments.recent_bytes + byte_count > self.capacity_bytes / 2 {
            *segments = Segments { older: std::mem::take(&mut segments.recent), ..Default::default() };
        }
        segments.recent_bytes += byte_count;
        segments.recent.insert(key, data.clone());
        Ok(data)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryObjectStore;

    #[test]
    fn keeps_the_ranges_in_use_and_evicts_the_others() {
        let store = Arc::new(MemoryObjectStore::default());
        let cache = CachedObjectStore::new(store.clone(), 8 * (1 + ENTRY_OVERHEAD_BYTES));
        cache.write_object("object", Bytes::from_iter(0..20)).unwrap();
        let read_byte = |offset: u64| cache.read_range("object", offset..offset + 1).ok().map(|data| data[0]);
        for offset in 1..20 {
            assert_eq!([read_byte(0), read_byte(offset)], [Some(0), Some(offset as u8)]);
        }
        *store.is_unreachable.lock() = true;
        assert_eq!([0, 1, 19].map(read_byte), [Some(0), None, Some(19)]);
        cache.clear();
        assert_eq!(read_byte(0), None);
    }
}
