//! A fixed-size record of recent writes, in which a lookup of an unwritten key costs one cache line.
//!
//! The table is 4-way set-associative and evicts the oldest write of a set. Every evicted write is therefore
//! no newer than the set's oldest remaining one, which serves as that set's eviction floor.
//! Values live in a ring buffer, so that recording one touches only memory that is already cached.

use folkring_book::Revision;
use folkring_book::store::prefetch_address;
use folkring_wire::certification::EncodedTerms;
use folkring_wire::codec::{append_value, decode_value};

const WAY_COUNT: usize = 4;
/// The other 44 bits of a stamp hold every revision of an epoch.
const RING_INDEX_BITS: u32 = 20;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Set {
    keys: [u64; WAY_COUNT],
    /// The revision of the write, relative to the window's floor, followed by the ring index of its value.
    stamps: [u64; WAY_COUNT],
}

pub(crate) enum Lookup<'a, V> {
    Unchanged,
    Written(Revision, &'a V),
    /// The key may have been written at or before this revision.
    Unknown(Revision),
}

pub(crate) struct Window<V> {
    floor: Revision,
    sets: Vec<Set>,
    /// Each value with the key and revision of its write.
    ring: Vec<(u64, Revision, V)>,
    next_ring_index: usize,
}

impl<V> Window<V> {
    /// The window knows nothing about writes at or before `floor`.
    pub fn new(entry_count: usize, floor: Revision) -> Self {
        let sets = vec![Set::default(); entry_count.div_ceil(WAY_COUNT).max(1)];
        Self { floor, sets, ring: Vec::new(), next_ring_index: 0 }
    }

    pub fn set_floor(&mut self, floor: Revision) {
        assert!(self.ring.is_empty(), "stamps are relative to the floor, so a used window must keep it");
        self.floor = floor;
    }

    fn get_set_index(&self, key: u64) -> usize {
        let hash = (key ^ key >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((u128::from(hash) * self.sets.len() as u128) >> 64) as usize
    }

    #[inline]
    pub fn prefetch_set(&self, key: u64) {
        prefetch_address(&self.sets[self.get_set_index(key)]);
    }

    /// Finds the last write of `key` if it is newer than `revision`.
    #[inline]
    pub fn find_write_after(&self, key: u64, revision: Revision) -> Lookup<'_, V> {
        let set = &self.sets[self.get_set_index(key)];
        let stamp = set.stamps[set.select_way(key)];
        let written_at = Revision(self.floor.0 + (stamp >> RING_INDEX_BITS));
        if written_at <= revision {
            return Lookup::Unchanged;
        }
        match self.ring.get(stamp as usize % (1 << RING_INDEX_BITS)) {
            Some(entry) if (entry.0, entry.1) == (key, written_at) => Lookup::Written(written_at, &entry.2),
            _ => Lookup::Unknown(written_at),
        }
    }

    #[inline]
    pub fn record_write(&mut self, key: u64, revision: Revision, value: V) {
        let (set_index, ring_index) = (self.get_set_index(key), self.next_ring_index);
        let set = &mut self.sets[set_index];
        let way = set.select_way(key);
        set.keys[way] = key;
        set.stamps[way] = (revision.0 - self.floor.0) << RING_INDEX_BITS | ring_index as u64;
        match self.ring.get_mut(ring_index) {
            Some(entry) => *entry = (key, revision, value),
            None => self.ring.push((key, revision, value)),
        }
        let ring_length = self.sets.len().min(1 << RING_INDEX_BITS);
        self.next_ring_index = if ring_index + 1 < ring_length { ring_index + 1 } else { 0 };
    }
}

impl Set {
    /// Returns the way that holds `key`, or else the oldest way. Either is unpredictable, so it has no branch.
    #[inline]
    fn select_way(&self, key: u64) -> usize {
        let compute_rank = |way: usize| {
            let age_rank = (self.stamps[way] >> RING_INDEX_BITS) + 1;
            std::hint::select_unpredictable(self.keys[way] == key, 0, age_rank) * WAY_COUNT as u64
                + way as u64
        };
        (0..WAY_COUNT).map(compute_rank).fold(u64::MAX, u64::min) as usize % WAY_COUNT
    }
}

/// The terms of recent edits. A trader's write that was validated before an edit committed needs them.
pub(crate) struct RecentTerms {
    /// The current segment, then the previous one.
    segments: [TermsSegment; 2],
    max_segment_bytes: usize,
}

#[derive(Default)]
struct TermsSegment {
    /// The revision of each edit, in ascending order, with its offset in `bytes`.
    edits: Vec<(Revision, usize)>,
    bytes: Vec<u8>,
}

impl RecentTerms {
    pub fn new(max_segment_bytes: usize) -> Self {
        Self { segments: Default::default(), max_segment_bytes }
    }

    pub fn record_terms(&mut self, revision: Revision, terms: EncodedTerms) {
        let [current, previous] = &mut self.segments;
        if current.bytes.len() + size_of_val(&current.edits[..]) > self.max_segment_bytes {
            std::mem::swap(current, previous);
            current.edits.clear();
            current.bytes.clear();
        }
        current.edits.push((revision, current.bytes.len()));
        append_value(&mut current.bytes, &terms);
    }

    pub fn get_terms(&self, revision: Revision) -> Option<EncodedTerms<'_>> {
        self.segments.iter().find_map(|TermsSegment { edits, bytes }| {
            let index = edits.binary_search_by_key(&revision, |edit| edit.0).ok()?;
            Some(decode_value(&bytes[edits[index].1..]))
        })
    }
}
