//! Posts one worker's share of the initial book, as fast as the system accepts it.
//!
//! The rate is the number of posts in flight over their latency, so a fixed window limits a large cluster and
//! overloads a small one. The window grows until the posts take [`TARGET_ROUND_US`].

use folkring_checker::event::{Operation, Terms};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::Context;
use super::dispatcher::Dispatcher;
use super::replica::Replica;
use super::request::Purpose;
use crate::schedule::Schedule;
use crate::workload::{HotSelection, Random, seed_random};

/// The initial number of posts in flight over all workers.
const TOTAL_WINDOW_SIZE: usize = 16_384;
const MIN_WINDOW_SIZE: usize = 64;
const MAX_WINDOW_SIZE: usize = 16_384;
/// Long enough to keep a queue in front of the servers, and shorter than the time after which they refuse.
const TARGET_ROUND_US: u64 = 250_000;
/// Loading pauses while the replica is this many revisions behind, so that its feed position cannot expire.
const MAX_FEED_BACKLOG: u64 = 500_000;

pub(crate) struct Loader {
    remaining_count: u64,
    vacant_ranks: Vec<u32>,
    /// The `expires_at` of the remaining posts, if they belong to `bulk_expiry` events.
    expiry_times_ms: Vec<u64>,
    random: Random,
    window_size: usize,
    /// A round ends when it has sent `window_size` posts.
    round_started_at_us: u64,
    round_post_count: usize,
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
        let remaining_count = share.max(vacant_ranks.len() as u64);
        Self { remaining_count, vacant_ranks, ..Self::create_empty(context, random) }
    }

    /// No replica retains an offer with an expiry, so no proposal or trader uses these.
    pub fn for_bulk_expiry(context: &Context, worker_index: usize, schedule: &Schedule) -> Self {
        let random = seed_random(context.workload.seed, worker_index, "expiry");
        let all_times_ms = schedule.list_expiry_times_ms(&context.workload);
        let expiry_times_ms = Vec::from_iter(all_times_ms.skip(worker_index).step_by(context.worker_count));
        let remaining_count = expiry_times_ms.len() as u64;
        Self { remaining_count, expiry_times_ms, ..Self::create_empty(context, random) }
    }

    fn create_empty(context: &Context, random: Random) -> Self {
        Self {
            remaining_count: 0,
            vacant_ranks: Vec::new(),
            expiry_times_ms: Vec::new(),
            random,
            window_size: (TOTAL_WINDOW_SIZE / context.worker_count).max(MIN_WINDOW_SIZE),
            round_started_at_us: context.clock.get_time_us(),
            round_post_count: 0,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.remaining_count == 0
    }

    fn adjust_window(&mut self, now_us: u64, sent_count: usize) {
        self.round_post_count += sent_count;
        if self.round_post_count >= self.window_size {
            let round_us = now_us - std::mem::replace(&mut self.round_started_at_us, now_us);
            let eighths = if round_us < TARGET_ROUND_US { 9 } else { 7 };
            self.window_size = (self.window_size * eighths / 8).clamp(MIN_WINDOW_SIZE, MAX_WINDOW_SIZE);
            self.round_post_count = 0;
        }
    }

    pub fn fill_window(
        &mut self,
        now_us: u64,
        context: &Context,
        replica: &Replica,
        dispatcher: &mut Dispatcher,
    ) {
        let batch_size = self.window_size / 8;
        if dispatcher.count_requests() + batch_size > self.window_size
            || context.progress.get_acknowledged_revision() > replica.revision + MAX_FEED_BACKLOG
        {
            return;
        }
        self.adjust_window(now_us, batch_size);
        for _ in 0..self.remaining_count.min(batch_size as u64) {
            let position = match context.workload.hot_set.selection {
                HotSelection::Newest => self.remaining_count - 1,
                _ => self.random.random_range(0..self.remaining_count),
            };
            let hot_rank =
                if position < self.vacant_ranks.len() as u64 { self.vacant_ranks.pop() } else { None };
            let template = context.market.draw_template(&context.workload, hot_rank, &mut self.random);
            let terms = context.market.draw_terms(template, &mut self.random);
            let post =
                Operation::Post(Terms { expires_at_ms: self.expiry_times_ms.pop().unwrap_or(0), ..terms });
            let handle = dispatcher.create_request(post, Purpose::Load, now_us);
            dispatcher.release_request(handle, now_us);
            self.remaining_count -= 1;
        }
    }
}
