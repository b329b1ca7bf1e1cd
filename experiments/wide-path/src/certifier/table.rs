//! For each recently written key, the sequence number of its last write. A lookup costs one cache line.
//!
//! A set keeps its ways in the order of their writes, and evicts the last. So no evicted write is newer than the last way,
//! which answers for every key that the set lacks. Keys with the same tag share a way, which answers for all of them.

use rustix::mm::{Advice, madvise};

const WAY_COUNT: usize = 8;

/// By way: the ways up to it.
const SHIFT_MASKS: [[u32; WAY_COUNT]; WAY_COUNT] = {
    let (mut masks, mut index) = ([[0; WAY_COUNT]; WAY_COUNT], 0);
    while index < WAY_COUNT * WAY_COUNT {
        masks[index / WAY_COUNT][index % WAY_COUNT] = create_mask(index % WAY_COUNT <= index / WAY_COUNT);
        index += 1;
    }
    masks
};

/// It wraps. A way that is unused for 2^32 writes then looks new for a moment, which only causes another validation.
pub(super) type Sequence = u32;

/// Most lookups would otherwise miss the TLB too. The server has `MemoryAdvisor` for this.
pub(super) fn allocate_huge_pages<V: Clone + Default>(length: usize) -> Vec<V> {
    let mut values = Vec::<V>::with_capacity(length);
    let (start, page_bytes) = (values.as_mut_ptr().cast::<u8>(), rustix::param::page_size());
    let offset = start.align_offset(page_bytes);
    if let Some(byte_count) = (length * size_of::<V>()).checked_sub(offset) {
        // SAFETY: the range lies in the vector's allocation, and this advice changes no content. A refusal only costs time.
        let _ = unsafe {
            madvise(start.add(offset).cast(), byte_count / page_bytes * page_bytes, Advice::LinuxHugepage)
        };
    }
    values.resize(length, V::default());
    values
}

/// The compiler turns arithmetic on masks into vector instructions.
const fn create_mask(is_set: bool) -> u32 {
    (is_set as u32).wrapping_neg()
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Set {
    tags: [u32; WAY_COUNT],
    sequences: [Sequence; WAY_COUNT],
}

impl Set {
    /// Returns the way that holds `tag`, or else the last way. Either is unpredictable, so it has no branch.
    #[inline(always)]
    fn select_way(&self, tag: u32) -> usize {
        let get_distance = |way: usize| create_mask(self.tags[way] == tag) & (WAY_COUNT - 1 - way) as u32;
        !(0..WAY_COUNT).map(get_distance).fold(0, |all, distance| all | distance) as usize % WAY_COUNT
    }
}

/// Removes the value at `way`, and inserts `first` before the others.
#[inline(always)]
fn move_to_front(values: [u32; WAY_COUNT], way: usize, first: u32) -> [u32; WAY_COUNT] {
    let shifted: [u32; WAY_COUNT] =
        std::array::from_fn(|index| index.checked_sub(1).map_or(first, |previous| values[previous]));
    std::array::from_fn(|index| values[index] ^ (values[index] ^ shifted[index]) & SHIFT_MASKS[way][index])
}

pub(super) struct Table {
    sets: Vec<Set>,
    last_sequence: Sequence,
}

impl Table {
    pub fn new(entry_count: usize) -> Self {
        Self { sets: allocate_huge_pages(entry_count.div_ceil(WAY_COUNT).max(1)), last_sequence: 0 }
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

    /// Returns the index of the key's set, and its tag. No tag is 0, which marks an unused way.
    #[inline(always)]
    fn locate_key(&self, key: u64) -> (usize, u32) {
        let hash = (key ^ key >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (((u128::from(hash) * self.sets.len() as u128) >> 64) as usize, hash as u32 | 1)
    }

    /// Brings the sets of `keys` into the cache. Unlike a prefetch instruction, a load is never dropped.
    #[inline(always)]
    pub fn load_sets(&self, keys: impl Iterator<Item = u64>) {
        std::hint::black_box(keys.fold(0, |all, key| all | self.sets[self.locate_key(key).0].tags[0]));
    }

    /// `key` has no write after the returned one, which can be that of another key.
    #[inline(always)]
    pub fn find_sequence(&self, key: u64) -> Sequence {
        let (set_index, tag) = self.locate_key(key);
        let set = &self.sets[set_index];
        set.sequences[set.select_way(tag)]
    }

    /// Gives `key` the next sequence number. Returns what [`Self::find_sequence`] would have returned.
    #[inline(always)]
    pub fn record_write(&mut self, key: u64) -> Sequence {
        let (set_index, tag) = self.locate_key(key);
        let set = &mut self.sets[set_index];
        let way = set.select_way(tag);
        let replaced = set.sequences[way];
        self.last_sequence = self.last_sequence.wrapping_add(1);
        *set = Set {
            tags: move_to_front(set.tags, way, tag),
            sequences: move_to_front(set.sequences, way, self.last_sequence),
        };
        replaced
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_key_evicts_no_other_key_of_its_set() {
        let mut table = Table::new(WAY_COUNT);
        for key in (1..WAY_COUNT as u64).chain([100; 50]) {
            table.record_write(key);
        }
        assert_eq!([1, 7, 100, 200].map(|key| table.find_sequence(key)), [1, 7, 57, 1]);
    }

    #[test]
    fn later_write_is_found_when_the_sequence_wraps() {
        let mut table = Table { last_sequence: Sequence::MAX - 20, ..Table::new(WAY_COUNT) };
        let starts =
            Vec::from_iter((1..=40).map(|key| (key, table.last_sequence(), table.record_write(key))));
        assert!(starts.iter().all(|&(key, start, _)| table.is_after(table.find_sequence(key), start)));
        assert!(!table.is_after(table.find_sequence(39), starts[39].1));
    }
}
