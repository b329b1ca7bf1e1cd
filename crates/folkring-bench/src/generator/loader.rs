//! Posts one worker's share of the initial book, as fast as the system accepts it.

use folkring_checker::event::Operation;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::Context;
use super::dispatcher::Dispatcher;
use super::replica::Replica;
use super::request::Purpose;
use crate::workload::{HotSelection, Random, seed_random};

/// Posts in flight over all workers, and the least per worker.
const TOTAL_WINDOW_SIZE: usize = 16_384;
const MIN_WINDOW_SIZE: usize = 512;
/// Loading pauses while the replica is this many revisions behind, so that its feed position cannot expire.
const MAX_FEED_BACKLOG: u64 = 500_000;

pub(crate) struct Loader {
    remaining_count: u64,
    vacant_ranks: Vec<u32>,
    random: Random,
}

impl Loader {
    /// The book already holds `existing_count` synthetic offers from an earlier run.
    pub fn new(context: &Context, worker_index: usize, existing_count: u64, replica: &Replica) -> Self {
        let mut random = seed_random(context.workload.seed ^ existing_count, worker_index, "book");
        let owned_ranks = context.list_owned_ranks(worker_index);
        let mut vacant_ranks: Vec<u32> =
            owned_ranks.filter(|&rank| replica.get_hot_offer(rank).is_none()).collect();
        vacant_ranks.shuffle(&mut random);
        let missing_count = context.workload.book.offer_count.saturating_sub(existing_count);
        let share = (missing_count + worker_index as u64) / context.worker_count as u64;
        Self { remaining_count: share.max(vacant_ranks.len() as u64), vacant_ranks, random }
    }

    pub fn is_finished(&self) -> bool {
        self.remaining_count == 0
    }

    pub fn fill_window(
        &mut self,
        now_us: u64,
        context: &Context,
        replica: &Replica,
        dispatcher: &mut Dispatcher,
    ) {
        let window_size = (TOTAL_WINDOW_SIZE / context.worker_count).max(MIN_WINDOW_SIZE);
        let batch_size = window_size / 8;
        if dispatcher.count_requests() + batch_size > window_size
            || context.progress.get_acknowledged_revision() > replica.revision + MAX_FEED_BACKLOG
        {
            return;
        }
        for _ in 0..self.remaining_count.min(batch_size as u64) {
            let position = match context.workload.hot_set.selection {
                HotSelection::Newest => self.remaining_count - 1,
                _ => self.random.random_range(0..self.remaining_count),
            };
            let hot_rank =
                if position < self.vacant_ranks.len() as u64 { self.vacant_ranks.pop() } else { None };
            let listing = context.market.draw_listing(&context.workload, hot_rank, &mut self.random);
            let post = Operation::Post(context.market.draw_terms(listing, &mut self.random));
            let handle = dispatcher.create_request(post, Purpose::Load, now_us);
            dispatcher.release_request(handle, now_us);
            self.remaining_count -= 1;
        }
    }
}
