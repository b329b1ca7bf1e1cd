//! Hash maps in 256 parts, whose slots can be prefetched.
//!
//! One table of millions of entries would stall its worker for tens of milliseconds whenever it grows or is cleared, and
//! the stall would be measured as latency. The standard map needs two dependent cache misses per lookup, and offers no
//! way to overlap those of several lookups.

use folkring_book::store::prefetch_address;

const SHARD_BITS: u32 = 8;
const SHARD_COUNT: usize = 1 << SHARD_BITS;
/// Marks an empty slot, so it is no valid key.
const NO_KEY: u64 = u64::MAX;

fn hash_key(key: u64) -> u64 {
    key.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn get_shard_index(key: u64) -> usize {
    (hash_key(key) >> (64 - SHARD_BITS)) as usize
}

/// Uses linear probing. The number of slots is a power of two, and at least a third of them are empty.
#[derive(Clone)]
struct Table<V> {
    slots: Box<[(u64, V)]>,
    entry_count: usize,
}

impl<V: Copy + Default> Table<V> {
    fn new(slot_count: usize) -> Self {
        Self { slots: vec![(NO_KEY, V::default()); slot_count].into(), entry_count: 0 }
    }

    fn get_first_index(&self, key: u64) -> usize {
        ((u128::from(hash_key(key) << SHARD_BITS) * self.slots.len() as u128) >> 64) as usize
    }

    /// Returns the slot of `key`, or the empty one in which it belongs.
    fn find_index(&self, key: u64) -> usize {
        let mut index = self.get_first_index(key);
        while self.slots[index].0 != key && self.slots[index].0 != NO_KEY {
            index = (index + 1) & (self.slots.len() - 1);
        }
        index
    }

    fn prefetch_slot(&self, key: u64) {
        let slot = self.slots.as_ptr().wrapping_add(self.get_first_index(key));
        prefetch_address(slot);
        prefetch_address(slot.wrapping_add(2));
    }

    fn get(&self, key: u64) -> Option<V> {
        let (slot_key, value) = self.slots[self.find_index(key)];
        (slot_key != NO_KEY).then_some(value)
    }

    fn insert(&mut self, key: u64, value: V) {
        assert_ne!(key, NO_KEY, "the key {key} marks an empty slot");
        if 3 * (self.entry_count + 1) > 2 * self.slots.len() {
            let previous = std::mem::replace(self, Self::new(2 * self.slots.len()));
            previous
                .slots
                .iter()
                .filter(|slot| slot.0 != NO_KEY)
                .for_each(|slot| self.insert(slot.0, slot.1));
        }
        let slot = &mut self.slots[self.find_index(key)];
        self.entry_count += usize::from(slot.0 == NO_KEY);
        *slot = (key, value);
    }

    /// Moves the following entries back, so that no lookup passes an empty slot.
    fn remove(&mut self, key: u64) {
        let (mut empty_index, mask) = (self.find_index(key), self.slots.len() - 1);
        if self.slots[empty_index].0 == NO_KEY {
            return;
        }
        let mut index = (empty_index + 1) & mask;
        while self.slots[index].0 != NO_KEY {
            let displacement = index.wrapping_sub(self.get_first_index(self.slots[index].0)) & mask;
            if displacement >= index.wrapping_sub(empty_index) & mask {
                (self.slots[empty_index], empty_index) = (self.slots[index], index);
            }
            index = (index + 1) & mask;
        }
        self.slots[empty_index].0 = NO_KEY;
        self.entry_count -= 1;
    }

    fn clear(&mut self) {
        self.slots.fill((NO_KEY, V::default()));
        self.entry_count = 0;
    }
}

pub(crate) struct ShardedMap<V>(Vec<Table<V>>);

impl<V: Copy + Default> ShardedMap<V> {
    pub fn new() -> Self {
        Self(vec![Table::new(1); SHARD_COUNT])
    }

    pub fn prefetch_slot(&self, key: u64) {
        self.0[get_shard_index(key)].prefetch_slot(key);
    }

    pub fn get(&self, key: u64) -> Option<V> {
        self.0[get_shard_index(key)].get(key)
    }

    pub fn insert(&mut self, key: u64, value: V) {
        self.0[get_shard_index(key)].insert(key, value);
    }

    pub fn remove(&mut self, key: u64) {
        self.0[get_shard_index(key)].remove(key);
    }
}

/// Retains each entry for at least one period, and under a steady load for at most two.
pub(crate) struct ExpiringMap<V> {
    /// For each shard, the current and the previous generation, each with the time at which it began.
    shards: Vec<[(Table<V>, u64); 2]>,
    /// The shards begin their generations in turn. This one does so next, at this time or later.
    next_rotation: (usize, u64),
    period_us: u64,
}

impl<V: Copy + Default> ExpiringMap<V> {
    pub fn new(period_us: u64) -> Self {
        let shards = vec![[(Table::new(1), 0), (Table::new(1), 0)]; SHARD_COUNT];
        Self { shards, next_rotation: (0, 0), period_us }
    }

    /// For an insertion. A lookup also needs [`Self::prefetch_previous_slot`].
    pub fn prefetch_slot(&self, key: u64) {
        self.shards[get_shard_index(key)][0].0.prefetch_slot(key);
    }

    pub fn prefetch_previous_slot(&self, key: u64) {
        self.shards[get_shard_index(key)][1].0.prefetch_slot(key);
    }

    pub fn get(&self, key: u64) -> Option<V> {
        self.shards[get_shard_index(key)].iter().find_map(|generation| generation.0.get(key))
    }

    pub fn insert(&mut self, now_us: u64, key: u64, value: V) {
        let (shard_index, rotation_us) = self.next_rotation;
        if now_us >= rotation_us {
            let generations = &mut self.shards[shard_index];
            generations.swap(0, 1);
            generations[0].0.clear();
            generations[0].1 = now_us;
            let interval_us = self.period_us.div_ceil(SHARD_COUNT as u64);
            self.next_rotation = ((shard_index + 1) % SHARD_COUNT, now_us.saturating_add(interval_us));
        }
        self.shards[get_shard_index(key)][0].0.insert(key, value);
    }

    /// If `key` has expired, it was inserted at or before this time.
    pub fn get_horizon_us(&self, key: u64) -> u64 {
        self.shards[get_shard_index(key)][1].1
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use rand::RngExt;

    use super::*;
    use crate::workload::seed_random;

    #[test]
    fn agrees_with_the_standard_map_after_insertions_and_removals() {
        let (mut map, mut expected, mut random) = (ShardedMap::new(), HashMap::new(), seed_random(1, 0, ""));
        let keys: Vec<u64> = (0..5_000).map(|_| random.random()).collect();
        for value in 0..200_000 {
            let key = keys[random.random_range(0..keys.len())];
            assert_eq!(map.get(key), expected.get(&key).copied());
            if random.random_bool(0.6) {
                map.insert(key, value);
                expected.insert(key, value);
            } else {
                map.remove(key);
                expected.remove(&key);
            }
        }
    }

    #[test]
    fn entry_expires_after_one_to_two_periods_and_not_after_its_horizon() {
        let mut map = ExpiringMap::new(2_560);
        (1..=20_000).for_each(|time_us| map.insert(time_us, time_us, ()));
        for time_us in 1..=20_000 {
            match map.get(time_us) {
                Some(()) => assert!(time_us >= 20_000 - 2 * 2_560, "{time_us} is retained"),
                None => {
                    assert!(time_us <= map.get_horizon_us(time_us).min(20_000 - 2_560), "{time_us} is lost")
                }
            }
        }
    }
}
