//! A map whose keys are mostly inserted, and removed, in ascending order.
//!
//! A hash map scatters such keys, so that every access misses the CPU's cache. Here they are neighbours in a ring.

use std::collections::{BTreeMap, VecDeque};

/// The ring has at most this many vacant slots, plus `MAX_VACANCIES_PER_VALUE` for each of its values.
const MIN_VACANCY_LIMIT: usize = 4096;
const MAX_VACANCIES_PER_VALUE: usize = 3;

pub struct SequenceMap<V> {
    first_key: u64,
    /// By the key's offset from `first_key`.
    ring: VecDeque<Option<V>>,
    ring_value_count: usize,
    /// The keys below `first_key`.
    stragglers: BTreeMap<u64, V>,
}

impl<V> Default for SequenceMap<V> {
    fn default() -> Self {
        Self { first_key: 0, ring: VecDeque::new(), ring_value_count: 0, stragglers: BTreeMap::new() }
    }
}

impl<V> SequenceMap<V> {
    pub fn is_empty(&self) -> bool {
        self.ring_value_count == 0 && self.stragglers.is_empty()
    }

    pub fn get(&self, key: &u64) -> Option<&V> {
        match key.checked_sub(self.first_key) {
            Some(offset) => self.ring.get(offset as usize)?.as_ref(),
            None => self.stragglers.get(key),
        }
    }

    pub fn get_mut(&mut self, key: &u64) -> Option<&mut V> {
        match key.checked_sub(self.first_key) {
            Some(offset) => self.ring.get_mut(offset as usize)?.as_mut(),
            None => self.stragglers.get_mut(key),
        }
    }

    /// Memory grows with the distance of `key` from the highest earlier one.
    #[inline]
    pub fn insert(&mut self, key: u64, value: V) {
        let Some(offset) = key.checked_sub(self.first_key).map(|offset| offset as usize) else {
            return drop(self.stragglers.insert(key, value));
        };
        while self.ring.len() <= offset {
            self.ring.push_back(None);
        }
        self.ring_value_count += usize::from(self.ring[offset].replace(value).is_none());
    }

    #[inline]
    pub fn remove(&mut self, key: &u64) -> Option<V> {
        let Some(offset) = key.checked_sub(self.first_key) else { return self.stragglers.remove(key) };
        self.ring.get_mut(offset as usize)?.take().inspect(|_| self.ring_value_count -= 1)
    }

    /// Releases the slots of removed keys. Call it periodically.
    pub fn shrink_storage(&mut self) {
        let max_length = MIN_VACANCY_LIMIT + (1 + MAX_VACANCIES_PER_VALUE) * self.ring_value_count;
        while self.ring.len() > max_length || matches!(self.ring.front(), Some(None)) {
            if let Some(value) = self.ring.pop_front().flatten() {
                self.stragglers.insert(self.first_key, value);
                self.ring_value_count -= 1;
            }
            self.first_key += 1;
        }
        // The ring passes through all of its capacity, which should therefore fit in the CPU's cache.
        if self.ring.capacity() > 8 * self.ring.len().max(128) {
            self.ring.shrink_to(2 * self.ring.len().max(128));
        }
    }

    /// In the order of the keys.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &V)> {
        let recent = (self.first_key..).zip(&self.ring).filter_map(|(key, slot)| Some((key, slot.as_ref()?)));
        self.stragglers.iter().map(|(&key, value)| (key, value)).chain(recent)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.stragglers.values_mut().chain(self.ring.iter_mut().flatten())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_old_and_reinserted_keys_without_a_slot_for_each_later_one() {
        let mut map = SequenceMap::default();
        for key in 1..=100_000_u64 {
            map.insert(key, key);
            let old_key = key.saturating_sub(10);
            if old_key % 30_000 != 1 {
                assert_eq!(map.remove(&old_key), Some(old_key).filter(|&key| key > 0));
            }
            map.shrink_storage();
            assert!(map.ring.len() < 2 * MIN_VACANCY_LIMIT);
        }
        map.insert(7, 7);
        assert_eq!(
            (map.remove(&60_001), map.remove(&99_995), map.get(&100_001)),
            (Some(60_001), Some(99_995), None)
        );
        let expected =
            [1, 7, 30_001, 90_001].into_iter().chain((99_991..=100_000).filter(|&key| key != 99_995));
        assert!(map.iter().map(|(key, &value)| (key, value)).eq(expected.clone().map(|key| (key, key))));
        assert_eq!(map.values_mut().count(), 13);
        expected.for_each(|key| assert_eq!(map.remove(&key), Some(key)));
        assert!(map.is_empty());
    }
}
