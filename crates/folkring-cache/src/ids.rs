//! Proves that a UUIDv7 request id has not committed.
//!
//! The time in an id is a part of the id, whatever its client's clock showed. So an id is absent if the filter has the
//! fingerprint of every committed id with that time, and not this one. Fingerprints are kept by second. A second is
//! *unknown* if it is before the floor, or if an id of it has committed without being recorded: before the cache
//! started, or when the filter was full.

use std::collections::BTreeMap;
use std::ops::Range;

use folkring_book::store::prefetch_address;
use folkring_book::{RequestKey, Slot, UnixMillis};
use folkring_wire::batch::{LoggedRequest, RequestDigest};
use folkring_wire::map::SlotSet;
use folkring_wire::validation::{CachePage, IdTimes};

/// Covers the retries of a request, and a client whose clock is somewhat slow.
const RETENTION_S: u64 = 30;
/// Bounds the memory for the ids of fast clocks.
const MAX_SECOND_COUNT: usize = 1_024;
const EMPTY_ENTRY: u32 = 0;

/// The part of a request key that every logged request has.
#[derive(Clone, Copy)]
pub(super) struct TimedId {
    time_s: u64,
    slot: Slot,
    fingerprint: u32,
}

impl TimedId {
    /// Returns `None` for an id that is not a UUIDv7.
    #[inline]
    pub fn from_request(request: &LoggedRequest) -> Option<Self> {
        Some(Self { time_s: request.time_s?, slot: request.slot, fingerprint: request.fingerprint.max(1) })
    }

    #[inline]
    pub fn from_key(key: RequestKey) -> Option<Self> {
        Self::from_request(&RequestDigest { key, body_hash: 0 }.into())
    }

    #[inline]
    fn compute_first_index(self, table: &[u32]) -> usize {
        let hash = self.fingerprint ^ u32::from(self.slot.0) << 20;
        ((u64::from(hash) * table.len() as u64) >> 32) as usize
    }

    /// Returns the index of the fingerprint, or of the empty entry at which linear probing ends.
    #[inline]
    fn probe_table(self, table: &[u32]) -> usize {
        let mut index = self.compute_first_index(table);
        while ![EMPTY_ENTRY, self.fingerprint].contains(&table[index]) {
            index = if index + 1 == table.len() { 0 } else { index + 1 };
        }
        index
    }
}

#[derive(Default)]
struct Second {
    /// A table is never rehashed, which would stall the proxy. When the last one is 3/4 full, another is added.
    tables: Vec<Vec<u32>>,
    free_count: usize,
    id_count: usize,
}

#[derive(Default)]
pub(super) struct IdFilter {
    seconds: BTreeMap<u64, Second>,
    /// Of all tables.
    entry_count: usize,
    floor_s: u64,
    unknown_times_s: IdTimes,
    /// The slots whose ids from before the start of the cache are in `unknown_times_s`.
    known_slots: SlotSet,
}

impl IdFilter {
    #[inline]
    fn get_tables(&self, id: TimedId) -> &[Vec<u32>] {
        self.seconds.get(&id.time_s).map_or(&[], |second| &second.tables)
    }

    #[inline]
    pub fn prefetch_id(&self, id: TimedId) {
        self.get_tables(id).iter().for_each(|table| prefetch_address(&table[id.compute_first_index(table)]));
    }

    #[inline]
    pub fn is_absent(&self, id: TimedId) -> bool {
        id.time_s >= self.floor_s
            && self.known_slots.contains(id.slot)
            && !self.unknown_times_s.contains(id.time_s)
            && self.get_tables(id).iter().all(|table| table[id.probe_table(table)] == EMPTY_ENTRY)
    }

    /// The cache misses of a few dozen `ids` overlap.
    pub fn insert_ids(&mut self, ids: &[TimedId]) {
        for mut ids in ids.chunk_by(|left, right| left.time_s == right.time_s) {
            while let Some(&TimedId { time_s, .. }) = ids.first().filter(|id| id.time_s >= self.floor_s) {
                let second = match self.seconds.get_mut(&time_s) {
                    Some(second) if second.free_count > 0 => second,
                    _ => self.add_table(time_s),
                };
                let inserted;
                (inserted, ids) = ids.split_at(ids.len().min(second.free_count));
                let table = second.tables.last_mut().expect("free_count is positive");
                inserted.iter().for_each(|id| prefetch_address(&table[id.compute_first_index(table)]));
                for id in inserted {
                    let index = id.probe_table(table);
                    table[index] = id.fingerprint;
                }
                second.id_count += inserted.len();
                second.free_count -= inserted.len();
            }
        }
    }

    /// A second probably gets as many ids as its predecessor.
    #[cold]
    fn add_table(&mut self, time_s: u64) -> &mut Second {
        let id_counts =
            self.seconds.range(time_s.saturating_sub(1)..=time_s).map(|(_, second)| second.id_count);
        let length = 2 * id_counts.fold(2, usize::max);
        self.entry_count += length;
        let second = self.seconds.entry(time_s).or_default();
        second.tables.push(vec![EMPTY_ENTRY; length]);
        second.free_count = length * 3 / 4;
        second
    }

    /// `page` must not be older than the first inserted request. Its replica can serve more than `slots`, outside of which
    /// no id is inserted.
    pub fn add_earlier_ids(&mut self, page: &CachePage, slots: &Range<Slot>) {
        let served_slots: SlotSet = page.served_slots.iter().filter(|slot| slots.contains(slot)).collect();
        // Later pages would only add the times of ids that this filter has.
        if !served_slots.is_subset(&self.known_slots) {
            self.apply_horizon(page.id_horizon);
            let ranges = page.id_times_s.ranges().iter().filter(|range| range.end > self.floor_s);
            ranges.for_each(|range| self.unknown_times_s.insert_range(range.clone()));
            served_slots.iter().for_each(|slot| self.known_slots.insert(slot));
        }
    }

    /// A lowered horizon has no effect, because the fingerprints before the floor are gone.
    pub fn apply_horizon(&mut self, id_horizon: UnixMillis) {
        self.floor_s = self.floor_s.max(id_horizon.div_ceil(1_000));
    }

    /// Drops the old seconds, and then those furthest from `log_time` until the rest fits.
    pub fn remove_excess_ids(&mut self, log_time: UnixMillis, max_bytes: usize) {
        let log_time_s = log_time / 1_000;
        self.floor_s = self.floor_s.max(log_time_s.saturating_sub(RETENTION_S));
        while let Some((&first_s, &last_s)) = self.seconds.keys().next().zip(self.seconds.keys().next_back())
        {
            let is_full = self.count_bytes() > max_bytes || self.seconds.len() > MAX_SECOND_COUNT;
            let time_s = if first_s < self.floor_s {
                first_s
            } else if !is_full {
                break;
            } else if last_s.saturating_sub(log_time_s) > log_time_s.saturating_sub(first_s) {
                self.unknown_times_s.insert(last_s);
                last_s
            } else {
                self.floor_s = first_s + 1;
                first_s
            };
            let second = self.seconds.remove(&time_s).expect("time_s is a key");
            self.entry_count -= second.tables.iter().map(Vec::len).sum::<usize>();
        }
    }

    pub fn count_bytes(&self) -> usize {
        self.entry_count * size_of::<u32>()
    }
}
