//! A hash map in 256 parts. One table of millions of entries would stall its worker for tens of
//! milliseconds whenever it grows or removes tombstones, and the stall would be measured as latency.

use rustc_hash::FxHashMap;

pub(crate) struct ShardedMap<V>(Vec<FxHashMap<u64, V>>);

impl<V> Default for ShardedMap<V> {
    fn default() -> Self {
        Self((0..256).map(|_| FxHashMap::default()).collect())
    }
}

fn get_shard_index(key: u64) -> usize {
    (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as usize
}

impl<V: Copy> ShardedMap<V> {
    pub fn get(&self, key: u64) -> Option<V> {
        self.0[get_shard_index(key)].get(&key).copied()
    }

    pub fn insert(&mut self, key: u64, value: V) {
        self.0[get_shard_index(key)].insert(key, value);
    }

    pub fn remove(&mut self, key: u64) {
        self.0[get_shard_index(key)].remove(&key);
    }

    pub fn clear(&mut self) {
        self.0.iter_mut().for_each(FxHashMap::clear);
    }
}

/// Retains each entry for one to two periods.
pub(crate) struct ExpiringMap<V> {
    generations: [ShardedMap<V>; 2],
    /// When the current and the previous generation began.
    started_at_us: [u64; 2],
    period_us: u64,
}

impl<V: Copy> ExpiringMap<V> {
    pub fn new(period_us: u64) -> Self {
        Self { generations: Default::default(), started_at_us: [0; 2], period_us }
    }

    pub fn get(&self, key: u64) -> Option<V> {
        self.generations.iter().find_map(|generation| generation.get(key))
    }

    pub fn insert(&mut self, now_us: u64, key: u64, value: V) {
        if now_us >= self.started_at_us[0] + self.period_us {
            self.generations.swap(0, 1);
            self.generations[0].clear();
            self.started_at_us = [now_us, self.started_at_us[0]];
        }
        self.generations[0].insert(key, value);
    }

    /// Every expired entry was inserted at or before this time.
    pub fn get_horizon_us(&self) -> u64 {
        self.started_at_us[1]
    }
}
