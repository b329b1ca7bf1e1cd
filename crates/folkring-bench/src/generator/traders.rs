//! The operations of the traders, which also keep the hot ranks occupied and the book at its size.

use std::collections::VecDeque;
use std::sync::Arc;

use folkring_checker::event::{Edit, Operation};
use rand::RngExt;

use super::Context;
use super::dispatcher::Dispatcher;
use super::market::{LOT_QUANTITY, Market};
use super::replica::{OfferEntry, Replica};
use super::request::Purpose;
use crate::measurements::Series;
use crate::schedule::Schedule;
use crate::workload::{HotSelection, Random, ZipfIndex, draw_index, draw_interval_us, seed_random};

/// In the order of `OperationMix::to_weights`.
const OPERATION_SERIES: [Series; 4] = [Series::Post, Series::Edit, Series::Reduce, Series::Cancel];
const MAX_TARGET_DRAWS: usize = 16;
/// The deviation of the live offer count beyond which posts become cancels or the reverse.
const MAX_SIZE_DEVIATION: f64 = 0.02;
/// The next post of the whole load is to take a vacant rank, but one of hundreds of generators posts only every
/// few milliseconds. For these top ranks, where that wait would lower the contention, it sends its next post early.
const URGENT_RANK_COUNT: u32 = 1000;
const MAX_EARLY_POST_COUNT: u32 = 4;

/// A trader's request before it has an id.
pub(crate) struct TraderRequest {
    operation: Operation,
    series: Series,
    claimed_rank: Option<u32>,
}

impl TraderRequest {
    pub fn new(operation: Operation, series: Series) -> Self {
        Self { operation, series, claimed_rank: None }
    }

    pub fn new_edit(market: &Market, entry: OfferEntry, hot_rank: Option<u32>, random: &mut Random) -> Self {
        let wants = Some(market.draw_wants(entry.pair, hot_rank, random));
        let edit =
            Edit { offer_id: entry.offer_id, member_id: entry.member_id.into(), wants, ..Edit::default() };
        Self::new(Operation::Edit(edit), Series::Edit)
    }

    pub fn new_cancel(entry: OfferEntry, series: Series) -> Self {
        Self::new(Operation::Cancel { offer_id: entry.offer_id, member_id: entry.member_id.into() }, series)
    }

    pub fn release_at(self, scheduled_us: u64, dispatcher: &mut Dispatcher) {
        let purpose = Purpose::Trader { series: self.series, claimed_rank: self.claimed_rank };
        let handle = dispatcher.create_request(self.operation, purpose, scheduled_us);
        dispatcher.draw_duplicate(handle);
        dispatcher.release_request(handle, scheduled_us);
    }
}

pub(crate) struct Traders {
    context: Arc<Context>,
    schedule: Arc<Schedule>,
    worker_index: usize,
    next_us: f64,
    peak_multiplier: f64,
    arrival_random: Random,
    content_random: Random,
    hot_ranks: ZipfIndex,
    /// This worker's hot ranks that wait for a post.
    vacant_ranks: VecDeque<u32>,
    /// This worker's hot ranks that wait for an edit to move them to another offer.
    drifting_ranks: Vec<u32>,
    next_drift_us: f64,
    initial_offer_count: f64,
    /// Posts that were sent before their arrival in the schedule.
    early_post_count: u32,
}

impl Traders {
    pub fn new(
        context: Arc<Context>,
        schedule: Arc<Schedule>,
        worker_index: usize,
        replica: &Replica,
    ) -> Self {
        let workload = &context.workload;
        let drift_interval_s = workload.hot_set.drift_interval_s;
        let mut traders = Self {
            worker_index,
            next_us: schedule.start_us as f64,
            peak_multiplier: schedule.find_peak_multiplier(|burst| burst.trader_multiplier),
            arrival_random: seed_random(workload.seed, worker_index, "trader arrivals"),
            content_random: seed_random(workload.seed, worker_index, "trader contents"),
            hot_ranks: ZipfIndex::new(
                context.market.hot_rank_count(),
                workload.traders.hot_target_zipf_exponent,
            ),
            vacant_ranks: VecDeque::new(),
            drifting_ranks: Vec::new(),
            next_drift_us: if drift_interval_s > 0.0 {
                schedule.start_us as f64 + drift_interval_s * 1e6
            } else {
                f64::INFINITY
            },
            initial_offer_count: replica.estimated_offer_count() as f64,
            early_post_count: 0,
            context,
            schedule,
        };
        traders.schedule_arrival();
        traders
    }

    fn schedule_arrival(&mut self) {
        let rate_per_s = self.context.workload.traders.operations_per_s / self.context.worker_count as f64;
        self.next_us += draw_interval_us(&mut self.arrival_random, rate_per_s * self.peak_multiplier);
    }

    /// Lets the next post take `rank`, if this worker is responsible for it.
    pub fn add_vacant_rank(&mut self, rank: u32) {
        if rank as usize % self.context.worker_count != self.worker_index {
            return;
        }
        if self.is_urgent(rank) {
            self.vacant_ranks.push_front(rank)
        } else {
            self.vacant_ranks.push_back(rank)
        }
    }

    fn is_urgent(&self, rank: u32) -> bool {
        rank < URGENT_RANK_COUNT && self.context.options.generator_count > 1
    }

    /// Releases every operation until `now_us`. This worker will post `repost_count` cancelled offers again.
    pub fn advance_time(
        &mut self,
        now_us: u64,
        repost_count: usize,
        replica: &Replica,
        dispatcher: &mut Dispatcher,
    ) {
        if now_us as f64 >= self.next_drift_us {
            self.start_drift();
        }
        while self.early_post_count < MAX_EARLY_POST_COUNT
            && self.vacant_ranks.front().is_some_and(|&rank| self.is_urgent(rank))
            && (self.schedule.start_us..self.schedule.measured_us().end).contains(&now_us)
        {
            self.early_post_count += 1;
            self.build_post().release_at(now_us, dispatcher);
        }
        let offer_count =
            replica.estimated_offer_count() as f64 + (repost_count * self.context.worker_count) as f64;
        let size_deviation = offer_count / self.initial_offer_count - 1.0;
        while self.next_us < now_us.min(self.schedule.measured_us().end) as f64 {
            let scheduled_us = self.next_us as u64;
            self.schedule_arrival();
            if self.arrival_random.random::<f64>() * self.peak_multiplier
                >= self.schedule.get_trader_multiplier(scheduled_us)
            {
                continue;
            }
            let weights = self.context.workload.traders.operation_mix.to_weights();
            let series = match OPERATION_SERIES[draw_index(&mut self.arrival_random, weights)] {
                Series::Post if self.early_post_count > 0 => {
                    self.early_post_count -= 1;
                    continue;
                }
                Series::Post if size_deviation > MAX_SIZE_DEVIATION && self.vacant_ranks.is_empty() => {
                    Series::Cancel
                }
                Series::Cancel if size_deviation < -MAX_SIZE_DEVIATION => Series::Post,
                series => series,
            };
            let change = if series == Series::Post { None } else { self.build_change(series, replica) };
            change.unwrap_or_else(|| self.build_post()).release_at(scheduled_us, dispatcher);
        }
    }

    fn start_drift(&mut self) {
        let (hot_set, random) = (&self.context.workload.hot_set, &mut self.content_random);
        self.next_drift_us += hot_set.drift_interval_s * 1e6;
        // Ranks that no edit moved during the previous interval move to new posts, unless posts are behind too.
        if self.vacant_ranks.len() < self.drifting_ranks.len() {
            self.vacant_ranks.extend(&self.drifting_ranks);
        }
        self.drifting_ranks.clear();
        let ranks = self
            .context
            .list_owned_ranks(self.worker_index)
            .filter(|_| random.random_bool(hot_set.drift_fraction));
        match hot_set.selection {
            HotSelection::Random | HotSelection::TopGoods => self.drifting_ranks.extend(ranks.rev()),
            HotSelection::TopOwners | HotSelection::Newest => self.vacant_ranks.extend(ranks),
        }
    }

    fn build_post(&mut self) -> TraderRequest {
        let (Context { market, workload, .. }, random) = (&*self.context, &mut self.content_random);
        let claimed_rank = self.vacant_ranks.pop_front();
        let terms = market.draw_terms(market.draw_template(workload, claimed_rank, random), random);
        TraderRequest { operation: Operation::Post(terms), series: Series::Post, claimed_rank }
    }

    fn build_change(&mut self, series: Series, replica: &Replica) -> Option<TraderRequest> {
        let (entry, hot_rank) = self.draw_target(series, replica)?;
        Some(match series {
            Series::Edit => {
                TraderRequest::new_edit(&self.context.market, entry, hot_rank, &mut self.content_random)
            }
            Series::Reduce => {
                let (offer_id, member_id) = (entry.offer_id, entry.member_id.into());
                TraderRequest::new(Operation::Fill { offer_id, member_id, quantity: LOT_QUANTITY }, series)
            }
            _ => {
                TraderRequest::new_cancel(entry, if hot_rank.is_some() { Series::HotCancel } else { series })
            }
        })
    }

    /// Returns an offer, and the hot rank that it has after the operation.
    fn draw_target(&mut self, series: Series, replica: &Replica) -> Option<(OfferEntry, Option<u32>)> {
        let (Context { market, workload, .. }, random) = (&*self.context, &mut self.content_random);
        let is_eligible = |entry: &OfferEntry| series != Series::Reduce || entry.remaining_lots > 1;
        let quantile = random.random::<f64>() - workload.traders.hot_target_share;
        let (is_hot, is_recent) = (quantile < 0.0, quantile < workload.traders.recent_target_share);
        let preferred = (0..MAX_TARGET_DRAWS).find_map(|_| {
            if is_hot {
                let rank = self.hot_ranks.draw_index(random);
                Some((replica.get_hot_offer(rank).filter(is_eligible)?, Some(rank)))
            } else if is_recent {
                Some((
                    replica.draw_recent_offer(Market::draw_shape(random), random).filter(is_eligible)?,
                    None,
                ))
            } else {
                let rank = self.drifting_ranks.pop_if(|_| series == Series::Edit)?;
                Some((*replica.draw_offer(Market::get_hot_pair(rank), random)?, Some(rank)))
            }
        });
        preferred.or_else(|| {
            (0..MAX_TARGET_DRAWS * MAX_TARGET_DRAWS).find_map(|_| {
                Some((
                    replica.draw_offer(market.draw_pair(random), random).copied().filter(is_eligible)?,
                    None,
                ))
            })
        })
    }
}
