//! The hash index of a memtable.
//!
//! An insert touches one cache line. A group of them is prefetched together, so that the address translations overlap. A
//! general-purpose table has two lines per insert, and no way to prefetch them.

use super::entry::HistoryKey;
use super::memtable::RowPosition;

const PENDING_COUNT: usize = 32;
const MIN_BUCKET_COUNT: usize = 4 * PENDING_COUNT;

/// Holding the hash lets the table grow without reading the entries. An empty bucket has a `short_hash` of 0.
#[derive(Clone, Copy, Debug, Default)]
struct Bucket {
    short_hash: u32,
    position: RowPosition,
}

#[inline(always)]
fn shorten_hash(hash: u64) -> u32 {
    (hash as u32).max(1)
}

#[derive(Debug, Default)]
pub(super) struct MemtableIndex {
    /// Linear probing, at most three quarters full.
    buckets: Vec<Bucket>,
    used_count: usize,
    /// Oldest first, and newer than all of `buckets`.
    pending: Vec<Bucket>,
}

impl MemtableIndex {
    /// Returns an empty index that can hold somewhat more entries than this one without growing.
    pub fn create_successor(&self) -> Self {
        Self { buckets: vec![Bucket::default(); 2 * self.used_count], ..Self::default() }
    }

    #[inline(always)]
    fn compute_first_index(&self, short_hash: u32) -> usize {
        ((u64::from(short_hash) * self.buckets.len() as u64) >> 32) as usize
    }

    /// Returns the index of the first bucket that has `short_hash` and satisfies `is_match`, or else of an empty one.
    #[inline(always)]
    fn probe_buckets(&self, short_hash: u32, is_match: impl Fn(RowPosition) -> bool) -> usize {
        let mut index = self.compute_first_index(short_hash);
        loop {
            let bucket = self.buckets[index];
            if bucket.short_hash == 0 || bucket.short_hash == short_hash && is_match(bucket.position) {
                return index;
            }
            index = if index + 1 == self.buckets.len() { 0 } else { index + 1 };
        }
    }

    /// Replaces the position of an earlier entry with the same key.
    #[inline(always)]
    pub fn insert_position(
        &mut self,
        hash: u64,
        position: RowPosition,
        get_key: impl Fn(RowPosition) -> HistoryKey,
    ) {
        if self.pending.len() == PENDING_COUNT {
            self.insert_pending(get_key);
        }
        self.pending.push(Bucket { short_hash: shorten_hash(hash), position });
    }

    #[inline(never)]
    fn insert_pending(&mut self, get_key: impl Fn(RowPosition) -> HistoryKey) {
        if 4 * (self.used_count + PENDING_COUNT) > 3 * self.buckets.len() {
            let larger = vec![Bucket::default(); MIN_BUCKET_COUNT.max(2 * self.buckets.len())];
            for bucket in std::mem::replace(&mut self.buckets, larger)
                .into_iter()
                .filter(|bucket| bucket.short_hash != 0)
            {
                let index = self.probe_buckets(bucket.short_hash, |_| false);
                self.buckets[index] = bucket;
            }
        }
        for bucket in &self.pending {
            branches::prefetch_read_data::<Bucket, 0>(
                &self.buckets[self.compute_first_index(bucket.short_hash)],
            );
        }
        for pending_index in 0..self.pending.len() {
            let bucket = self.pending[pending_index];
            let index =
                self.probe_buckets(bucket.short_hash, |other| get_key(other) == get_key(bucket.position));
            self.used_count +=
                usize::from(std::mem::replace(&mut self.buckets[index], bucket).short_hash == 0);
        }
        self.pending.clear();
    }

    /// Returns the newest position of a key that has `hash` and satisfies `is_match`.
    #[inline]
    pub fn find_position(&self, hash: u64, is_match: impl Fn(RowPosition) -> bool) -> Option<RowPosition> {
        let short_hash = shorten_hash(hash);
        let mut pending = self.pending.iter().rev();
        let found = pending.find(|bucket| bucket.short_hash == short_hash && is_match(bucket.position));
        let found = found.or_else(|| {
            (self.used_count > 0).then(|| &self.buckets[self.probe_buckets(short_hash, is_match)])
        });
        found.filter(|bucket| bucket.short_hash != 0).map(|bucket| bucket.position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_newest_position_of_each_key_despite_equal_hashes() {
        const KEY_COUNT: u32 = 700;
        let get_key = |position: RowPosition| HistoryKey::new(0, 0, (position % KEY_COUNT).into(), 0);
        // Five keys share each hash, and some probe beyond the last bucket.
        let compute_hash = |position| (get_key(position).high / 5).wrapping_mul(0xffe0_1235);
        let mut index = MemtableIndex::default();
        for entry_count in [3, 40, 50, 2_000, 100, 1_000] {
            for position in 0..entry_count {
                index.insert_position(compute_hash(position), position, get_key);
            }
            for key in 0..KEY_COUNT {
                let expected = (0..entry_count).rfind(|position| position % KEY_COUNT == key);
                assert_eq!(
                    index.find_position(compute_hash(key), |other| other % KEY_COUNT == key),
                    expected
                );
            }
            index = index.create_successor();
        }
    }
}
