//! For each recently written key, the sequence number of its last write. A lookup costs one cache line.
//!
//! A set keeps its ways in the order of their writes, and evicts the last. So no evicted write is newer than the last way,
//! which answers for every key that the set lacks. Keys with the same tag share a way, which answers for all of them.

use folkring_role::context::{MemoryAdvisor, reserve_vector};
use wide::{i16x8, i32x8};

const WAY_COUNT: usize = 8;

/// It wraps. A way that is unused for 2^32 writes then looks new for a moment, which only causes another validation.
pub(crate) type Sequence = u32;

/// The ways are at the indexes from 1 on, so that the first eight values are the ways shifted by one.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Set {
    tags: [i16; 1 + WAY_COUNT],
    sequences: [i32; 1 + WAY_COUNT],
}

#[inline(always)]
fn read_ways<T: Copy>(values: &[T; 1 + WAY_COUNT], start: usize) -> [T; WAY_COUNT] {
    *values[start..].first_chunk().expect("start is 0 or 1")
}

impl Set {
    /// Returns the way that holds `tag`, or else the last way. Either is unpredictable, so it has no branch.
    #[inline(always)]
    fn select_way(&self, tag: i16) -> usize {
        let matches = i16x8::from_array(read_ways(&self.tags, 1)).simd_eq(i16x8::splat(tag)).to_bitmask();
        (matches | 1 << (WAY_COUNT - 1)).trailing_zeros() as usize
    }

    /// Removes `way`, and inserts a first one.
    #[inline(always)]
    fn move_to_front(&mut self, way: usize, tag: i16, sequence: Sequence) {
        let is_kept = i16x8::from_array([0, 1, 2, 3, 4, 5, 6, 7]).simd_gt(i16x8::splat(way as i16));
        let [shifted, kept] = [0, 1].map(|start| i16x8::from_array(read_ways(&self.tags, start)));
        self.tags[1..].copy_from_slice(is_kept.select(kept, shifted).as_array());
        let [shifted, kept] = [0, 1].map(|start| i32x8::from_array(read_ways(&self.sequences, start)));
        self.sequences[1..].copy_from_slice(i32x8::from_i16x8(is_kept).select(kept, shifted).as_array());
        (self.tags[1], self.sequences[1]) = (tag, sequence as i32);
    }
}

pub(crate) struct Table {
    sets: Vec<Set>,
    last_sequence: Sequence,
}

impl Table {
    pub fn new(entry_count: usize, advise_huge_pages: Option<MemoryAdvisor>) -> Self {
        let set_count = entry_count.div_ceil(WAY_COUNT).max(1);
        let mut sets = reserve_vector(set_count, advise_huge_pages);
        sets.resize(set_count, Set::default());
        Self { sets, last_sequence: 0 }
    }

    pub fn last_sequence(&self) -> Sequence {
        self.last_sequence
    }

    /// The number of writes after `sequence`.
    #[inline(always)]
    pub fn compute_age(&self, sequence: Sequence) -> u32 {
        self.last_sequence.wrapping_sub(sequence)
    }

    #[inline(always)]
    pub fn is_after(&self, sequence: Sequence, start: Sequence) -> bool {
        self.compute_age(sequence) < self.compute_age(start)
    }

    /// Returns the index of the key's set, and its tag. An unused way matches the tag 0, which is harmless.
    #[inline(always)]
    fn locate_key(&self, key: u64) -> (usize, i16) {
        let hash = (key ^ key >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (((u128::from(hash) * self.sets.len() as u128) >> 64) as usize, (hash >> 24) as i16)
    }

    /// Whether the two keys always use the same way.
    pub fn shares_way(&self, key: u64, other_key: u64) -> bool {
        self.locate_key(key) == self.locate_key(other_key)
    }

    /// Brings the sets of `keys` into the cache. Unlike a prefetch instruction, a load is never dropped.
    #[inline(always)]
    pub fn load_sets(&self, keys: impl Iterator<Item = u64>) {
        std::hint::black_box(keys.fold(0, |all, key| all | self.sets[self.locate_key(key).0].tags[1]));
    }

    /// `key` has no write after the returned one, which can be that of another key.
    #[inline(always)]
    pub fn find_sequence(&self, key: u64) -> Sequence {
        let (set_index, tag) = self.locate_key(key);
        let set = &self.sets[set_index];
        set.sequences[1 + set.select_way(tag)] as Sequence
    }

    /// Gives `key` the next sequence number. Returns what [`Self::find_sequence`] would have returned.
    #[inline(always)]
    pub fn record_write(&mut self, key: u64) -> Sequence {
        let (set_index, tag) = self.locate_key(key);
        let set = &mut self.sets[set_index];
        let way = set.select_way(tag);
        let replaced = set.sequences[1 + way] as Sequence;
        self.last_sequence = self.last_sequence.wrapping_add(1);
        set.move_to_front(way, tag, self.last_sequence);
        replaced
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_key_evicts_no_other_key_of_its_set() {
        let mut table = Table::new(WAY_COUNT, None);
        for key in (1..WAY_COUNT as u64).chain([100; 50]) {
            table.record_write(key);
        }
        assert_eq!([1, 7, 100, 200].map(|key| table.find_sequence(key)), [1, 7, 57, 1]);
    }

    #[test]
    fn later_write_is_found_when_the_sequence_wraps() {
        let mut table = Table { last_sequence: Sequence::MAX - 20, ..Table::new(WAY_COUNT, None) };
        let starts =
            Vec::from_iter((1..=40).map(|key| (key, table.last_sequence(), table.record_write(key))));
        assert!(starts.iter().all(|&(key, start, _)| table.is_after(table.find_sequence(key), start)));
        assert!(!table.is_after(table.find_sequence(39), starts[39].1));
    }
}
