//! Decides which of a generator's workers need each entry of the feed or a snapshot.
//!
//! The feed grows with the load of all generators, but a worker retains only the hot offers and its own
//! partition. Filtering once, on the subscriber's thread, keeps the other entries away from the threads that send.

use std::sync::Arc;

use folkring_checker::event::OfferState;

use super::bloom_filter::{BloomFilter, PREFETCH_LENGTH};
use super::market::Change;
use super::{ChangeBatch, Context};

/// A worker applies a batch without interruption, so it must take a small part of a send interval.
const MAX_BATCH_LENGTH: usize = 128;

pub(crate) struct ChangeDistributor {
    context: Arc<Context>,
    /// The offers that have or had a hot rank.
    hot_offer_ids: BloomFilter,
    /// The pending changes of each worker of this generator.
    worker_changes: Vec<Vec<Change>>,
    entry_count: u64,
}

impl ChangeDistributor {
    pub fn new(context: Arc<Context>) -> Self {
        let worker_changes = vec![Vec::new(); context.list_local_workers().len()];
        // In the headline workload, a third of the posts take a vacant rank.
        let hot_offer_ids = BloomFilter::new(
            u64::from(context.market.hot_rank_count()) + context.workload.estimate_post_count() / 3,
        );
        Self { context, hot_offer_ids, worker_changes, entry_count: 0 }
    }

    /// Adds the entries of a feed frame. Returns for each whether a request of this generator may name or have posted it.
    pub fn add_frame(&mut self, offers: &[OfferState]) -> Vec<bool> {
        let mut may_be_named = Vec::with_capacity(offers.len());
        for offers in offers.chunks(PREFETCH_LENGTH) {
            self.hot_offer_ids.prefetch_keys(offers.iter().map(|offer| offer.offer_id));
            self.context.prefetch_posts(offers.iter().filter_map(|offer| offer.terms.as_ref()));
            may_be_named.extend(offers.iter().map(|offer| {
                self.add_entry(offer)
                    || offer.terms.as_ref().is_some_and(|terms| self.context.may_have_posted(terms))
            }));
        }
        may_be_named
    }

    /// Returns whether a worker of this generator may retain the offer.
    pub fn add_entry(&mut self, offer: &OfferState) -> bool {
        self.entry_count += 1;
        let change = self.context.market.parse_offer(offer);
        if change.claims_hot_rank() {
            self.hot_offer_ids.insert(offer.offer_id);
        }
        if self.hot_offer_ids.may_contain(offer.offer_id) {
            self.worker_changes.iter_mut().for_each(|changes| changes.push(change));
            return true;
        }
        let first_worker = self.context.options.generator_index * self.worker_changes.len();
        let local_index = self.context.find_worker(offer.offer_id).wrapping_sub(first_worker);
        self.worker_changes.get_mut(local_index).map(|changes| changes.push(change)).is_some()
    }

    /// Returns the batches of each worker. The last one advances the replica to `last_revision`.
    pub fn take_batches(&mut self, last_revision: u64, is_snapshot: bool) -> Vec<Vec<ChangeBatch>> {
        let (received_at_us, entry_count) =
            (self.context.clock.get_time_us(), std::mem::take(&mut self.entry_count));
        let create_batch = |changes: &[Change], last_revision, entry_count| ChangeBatch {
            received_at_us,
            last_revision,
            is_snapshot,
            entry_count,
            changes: changes.to_vec(),
        };
        let split_changes = |changes: &mut Vec<Change>| {
            let (chunks, remainder) = changes.as_chunks::<MAX_BATCH_LENGTH>();
            let batches = chunks.iter().map(|chunk| create_batch(chunk, 0, 0));
            let batches = batches.chain([create_batch(remainder, last_revision, entry_count)]).collect();
            changes.clear();
            batches
        };
        self.worker_changes.iter_mut().map(split_changes).collect()
    }
}
