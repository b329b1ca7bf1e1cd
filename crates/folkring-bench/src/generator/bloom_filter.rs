//! A Bloom filter whose keys each occupy one word, so that a lookup is one load that can be prefetched.
//!
//! The feed's subscriber asks two of them about every entry. A false positive only makes it forward or record one
//! entry more.

use std::sync::atomic::{AtomicU64, Ordering};

use xxhash_rust::xxh3::xxh3_64;

/// Gives about 1% of false positives.
const KEYS_PER_WORD: u64 = 4;
const MAX_WORD_COUNT: u64 = 1 << 23;
/// The pages of this many words fit in the first-level TLB.
pub(crate) const PREFETCH_LENGTH: usize = 32;

pub(crate) struct BloomFilter(Vec<AtomicU64>);

impl BloomFilter {
    pub fn new(key_count: u64) -> Self {
        Self((0..(key_count / KEYS_PER_WORD).clamp(1, MAX_WORD_COUNT)).map(|_| AtomicU64::new(0)).collect())
    }

    fn locate_bits(&self, key: u64) -> (&AtomicU64, u64) {
        let hash = xxh3_64(&key.to_le_bytes());
        let mask = (0..3).fold(0, |mask, index| mask | 1 << (hash >> (6 * index) & 63));
        (&self.0[(((hash >> 32) * self.0.len() as u64) >> 32) as usize], mask)
    }

    pub fn insert(&self, key: u64) {
        let (word, mask) = self.locate_bits(key);
        word.fetch_or(mask, Ordering::Release);
    }

    pub fn may_contain(&self, key: u64) -> bool {
        let (word, mask) = self.locate_bits(key);
        word.load(Ordering::Acquire) & mask == mask
    }

    /// Loads the words of up to `PREFETCH_LENGTH` keys. The hashing precedes the loads, so that their cache misses overlap.
    pub fn prefetch_keys(&self, keys: impl Iterator<Item = u64>) {
        let mut words = [&self.0[0]; PREFETCH_LENGTH];
        words.iter_mut().zip(keys).for_each(|(word, key)| *word = self.locate_bits(key).0);
        std::hint::black_box(words.iter().fold(0, |sum, word| sum ^ word.load(Ordering::Relaxed)));
    }
}
