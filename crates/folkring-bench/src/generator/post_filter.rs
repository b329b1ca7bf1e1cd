//! Recognizes this generator's posts in the feed, so that its history keeps them.
//!
//! The cluster assigns the offer id, and the acknowledgement can arrive after the feed entry, or never. A Bloom
//! filter of the terms needs neither. A false positive only records one transaction more.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering};

use folkring_checker::event::Terms;
use rustc_hash::FxBuildHasher;

const MAX_WORD_COUNT: usize = 1 << 21;

pub(crate) struct PostFilter(Vec<AtomicU64>);

impl PostFilter {
    /// With `post_count` posts, one in 64 other posts is a false positive.
    pub fn new(post_count: usize) -> Self {
        Self((0..post_count.next_power_of_two().min(MAX_WORD_COUNT)).map(|_| AtomicU64::new(0)).collect())
    }

    fn locate_bit(&self, terms: &Terms) -> (&AtomicU64, u64) {
        let hash =
            FxBuildHasher.hash_one((terms.member_id, terms.wants.last().map(|want| want.limit_receive)));
        (&self.0[(hash / 64) as usize & (self.0.len() - 1)], 1 << (hash % 64))
    }

    pub fn insert_post(&self, terms: &Terms) {
        let (word, mask) = self.locate_bit(terms);
        word.fetch_or(mask, Ordering::Release);
    }

    pub fn may_contain_post(&self, terms: &Terms) -> bool {
        let (word, mask) = self.locate_bit(terms);
        word.load(Ordering::Acquire) & mask != 0
    }
}
