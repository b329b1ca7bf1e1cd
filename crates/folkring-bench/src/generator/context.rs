//! The state that all threads of one generator share, and the division of the book among the workers of a run.

use std::ops::Range;
use std::sync::Arc;

use folkring_checker::event::Terms;

use super::bloom_filter::BloomFilter;
use super::clients::ClientLayout;
use super::handoff::Mailboxes;
use super::market::Market;
use super::progress::Progress;
use super::replica::WorkerPartition;
use crate::clock::Clock;
use crate::options::RunOptions;
use crate::stalls::StallLog;
use crate::workload::Workload;

pub(crate) struct Context {
    /// With the scale and times of `options` applied.
    pub workload: Workload,
    pub options: RunOptions,
    pub clock: Clock,
    pub market: Market,
    /// The number of workers of all generators.
    pub worker_count: usize,
    pub clients: ClientLayout,
    pub mailboxes: Mailboxes,
    pub progress: Progress,
    pub stalls: StallLog,
    /// The terms that this generator has posted. `None` for the only generator, which records the whole feed.
    own_posts: Option<BloomFilter>,
    /// The number of partitions of the non-hot offers. Those from `worker_count` on are not sampled.
    pub partition_count: u64,
}

impl Context {
    pub fn new(workload: Workload, options: RunOptions, clock: Clock, worker_count: usize) -> Arc<Self> {
        let market = Market::new(&workload, options.want_count);
        let progress = Progress::new(clock.get_time_us(), workload.get_requests_per_s());
        let (offer_count, generator_count) = (workload.book.offer_count, options.generator_count as u64);
        let partition_count =
            worker_count as u64 * offer_count.div_ceil(options.max_replica_offers * generator_count);
        let post_count = offer_count + workload.estimate_post_count() + workload.count_expiring_offers();
        let own_posts = (generator_count > 1).then(|| BloomFilter::new(post_count / generator_count));
        Arc::new(Self {
            clients: ClientLayout::new(&workload, &options, worker_count),
            mailboxes: Mailboxes::new(options.generator_index, options.generator_count, worker_count),
            workload,
            options,
            clock,
            market,
            worker_count,
            progress,
            stalls: StallLog::default(),
            own_posts,
            partition_count,
        })
    }

    /// The indexes of this generator's workers.
    pub fn list_local_workers(&self) -> Range<usize> {
        let local_count = self.worker_count / self.options.generator_count;
        self.options.generator_index * local_count..(self.options.generator_index + 1) * local_count
    }

    /// The index of the worker that retains a non-hot offer. It is at least `worker_count` if none does.
    pub fn find_worker(&self, offer_id: u64) -> usize {
        WorkerPartition::find_index(offer_id, self.partition_count) as usize
    }

    pub fn remember_post(&self, terms: &Terms) {
        self.own_posts.iter().for_each(|posts| posts.insert(get_post_key(terms)));
    }

    /// Recognizes this generator's posts in the feed, so that its history keeps them. Their offer ids cannot serve,
    /// because an acknowledgement may arrive after the feed entry, or never.
    pub fn may_have_posted(&self, terms: &Terms) -> bool {
        self.own_posts.as_ref().is_none_or(|posts| posts.may_contain(get_post_key(terms)))
    }

    /// Makes [`Self::may_have_posted`] faster for `terms`.
    pub fn prefetch_posts<'a>(&self, terms: impl Iterator<Item = &'a Terms>) {
        if let Some(posts) = &self.own_posts {
            posts.prefetch_keys(terms.map(get_post_key));
        }
    }

    /// The hot ranks that a worker keeps occupied.
    pub fn list_owned_ranks(&self, worker_index: usize) -> impl DoubleEndedIterator<Item = u32> + use<> {
        (worker_index as u32..self.market.hot_rank_count()).step_by(self.worker_count)
    }
}

fn get_post_key(terms: &Terms) -> u64 {
    terms.member_id.rotate_left(32) ^ terms.wants.last().map_or(0, |want| want.limit_receive)
}
