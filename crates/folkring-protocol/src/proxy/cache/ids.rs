//! Proves that a UUIDv7 request id has not committed.
//!
//! The time in an id is a part of the id, whatever its client's clock showed. So an id is absent if the filter has the
//! fingerprint of every committed id with that time, and not this one. Fingerprints are kept by second. A second is
//! *unknown* if it is before the floor, or if an id of it has committed without being recorded: before the cache
//! started, or when the filter was full.

use std::collections::BTreeMap;

use folkring_book::{RequestKey, Slot, UnixMillis};
use rustc_hash::FxHashSet;

use crate::batch::LoggedRequest;
use crate::map::SlotSet;
use crate::validation::{CachePage, IdTimes};

/// Covers the retries of a request, and a client whose clock is somewhat slow.
const RETENTION_S: u64 = 30;
/// Bounds the memory for the ids of fast clocks.
const MAX_SECOND_COUNT: usize = 1_024;
/// A second has several sets, so that none takes long to grow.
const SETS_PER_SECOND: usize = 64;
/// The most that a hash set uses for a fingerprint.
const BYTES_PER_ID: usize = 12;

struct Second {
    fingerprints: Box<[FxHashSet<u32>; SETS_PER_SECOND]>,
    id_count: usize,
}

#[derive(Default)]
pub(super) struct IdFilter {
    seconds: BTreeMap<u64, Second>,
    id_count: usize,
    floor_s: u64,
    unknown_times_s: IdTimes,
    /// The slots whose ids from before the start of the cache are in `unknown_times_s`.
    known_slots: SlotSet,
}

impl IdFilter {
    #[inline]
    pub fn is_absent(&self, key: &RequestKey) -> bool {
        let has_fingerprint =
            |second: &Second| second.fingerprints[select_set(key.slot)].contains(&(key.low as u32));
        key.time_s.is_some_and(|time_s| {
            time_s >= self.floor_s
                && self.known_slots.contains(key.slot)
                && !self.unknown_times_s.contains(time_s)
                && !self.seconds.get(&time_s).is_some_and(has_fingerprint)
        })
    }

    #[inline]
    pub fn insert_request(&mut self, request: &LoggedRequest) {
        let Some(time_s) = request.time_s.filter(|&time_s| time_s >= self.floor_s) else { return };
        let second = match self.seconds.get_mut(&time_s) {
            Some(second) => second,
            None => self.add_second(time_s),
        };
        second.fingerprints[select_set(request.slot)].insert(request.fingerprint);
        second.id_count += 1;
        self.id_count += 1;
    }

    /// A second probably gets as many ids as its predecessor.
    #[cold]
    fn add_second(&mut self, time_s: u64) -> &mut Second {
        let id_count = self.seconds.get(&time_s.wrapping_sub(1)).map_or(0, |previous| previous.id_count);
        let create_set =
            |_| FxHashSet::with_capacity_and_hasher(id_count / SETS_PER_SECOND, Default::default());
        self.seconds
            .entry(time_s)
            .or_insert(Second { fingerprints: Box::new(std::array::from_fn(create_set)), id_count: 0 })
    }

    /// `page` must not be older than the first inserted request. Returns whether it has made further slots known.
    pub fn add_earlier_ids(&mut self, page: &CachePage) -> bool {
        // Later pages would only add the times of ids that this filter has.
        let has_new_slots = !page.served_slots.is_subset(&self.known_slots);
        if has_new_slots {
            self.apply_horizon(page.id_horizon);
            let ranges = page.id_times_s.ranges().iter().filter(|range| range.end > self.floor_s);
            ranges.for_each(|range| self.unknown_times_s.insert_range(range.clone()));
            page.served_slots.iter().for_each(|slot| self.known_slots.insert(slot));
        }
        has_new_slots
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
            self.id_count -= self.seconds.remove(&time_s).expect("time_s is a key").id_count;
        }
    }

    pub fn count_bytes(&self) -> usize {
        self.id_count * BYTES_PER_ID
    }
}

fn select_set(slot: Slot) -> usize {
    slot.index() % SETS_PER_SECOND
}
