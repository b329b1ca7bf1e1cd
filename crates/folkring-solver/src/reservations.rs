//! The offers of pending proposals, as one bit per offer index.
//!
//! Most searches select the same few offers with the best margins. Each must therefore see another thread's
//! reservation at once, and without taking a lock for every edge.

use std::sync::atomic::{AtomicU64, Ordering};

use folkring_client::replica::OfferIndex;

#[derive(Default)]
pub(crate) struct Reservations(Vec<AtomicU64>);

fn locate_bit(index: OfferIndex) -> (usize, u64) {
    ((index / u64::BITS) as usize, 1 << (index % u64::BITS))
}

impl Reservations {
    /// Allows the insertion of every index below `index_limit`.
    pub fn extend_to(&mut self, index_limit: OfferIndex) {
        let word_count = self.0.len().max(index_limit.div_ceil(u64::BITS) as usize);
        self.0.resize_with(word_count, AtomicU64::default);
    }

    pub fn contains(&self, index: OfferIndex) -> bool {
        let (word_index, mask) = locate_bit(index);
        self.0.get(word_index).is_some_and(|word| word.load(Ordering::Relaxed) & mask != 0)
    }

    pub fn insert(&self, index: OfferIndex) {
        let (word_index, mask) = locate_bit(index);
        self.0[word_index].fetch_or(mask, Ordering::Relaxed);
    }

    pub fn remove(&mut self, index: OfferIndex) {
        let (word_index, mask) = locate_bit(index);
        if let Some(word) = self.0.get_mut(word_index) {
            *word.get_mut() &= !mask;
        }
    }
}
