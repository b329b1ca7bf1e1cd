//! Members who price offers around the goods' hidden values, and loops that are planted among them.

use std::collections::BTreeMap;

use folkring_book::limits::{MAX_LEG_COUNT, MIN_LEG_COUNT};
use folkring_book::{Good, MemberId, Offer, OfferId, Want, Wants};
use rand::RngExt;
use rand_distr::StandardNormal;

use super::MarketOptions;
use crate::workload::{Random, ZipfIndex, draw_index, seed_random};

/// Leg `l` of planted loop `p` belongs to the member `FIRST_PLANTED_MEMBER + p * MAX_LEG_COUNT + l`.
pub(super) const FIRST_PLANTED_MEMBER: u64 = 1 << 40;
/// The shares of posts, edits and cancels. The loops close a few offers more than the posts replace.
const OPERATION_SHARES: [f64; 3] = [0.4, 0.25, 0.35];
/// An offer's median value, in units of the median good.
const MEDIAN_SIZE: f64 = 10_000.0;
const PRICE_SCALE: f64 = 1e6;
/// The logarithm of a planted loop's rate product, for each leg.
const PLANTED_MARGIN: f64 = 0.002;
/// The legs of a planted loop are posted within this time, in random order.
const PLANTING_DURATION_MS: u64 = 2000;

pub enum TraderAction {
    Post(Offer),
    Edit(OfferId, MemberId, Wants),
    Cancel(OfferId, MemberId),
}

pub struct Traders {
    options: MarketOptions,
    random: Random,
    popularity: ZipfIndex,
    /// By good. The goods from `good_count` on belong to one planted loop each.
    values: Vec<f64>,
    /// Some have been filled since.
    offers: Vec<(OfferId, MemberId, Good)>,
    action_count: u64,
    planted_count: u64,
    /// By due time and member.
    planted_posts: BTreeMap<(u64, MemberId), Offer>,
}

/// Every other planted loop is the only one to trade its goods. The rest use the less popular half of the market's goods.
pub(super) fn has_new_goods(loop_index: u64) -> bool {
    loop_index % 2 == 1
}

/// Each length occurs with both kinds of goods.
pub(super) fn count_planted_legs(loop_index: u64) -> usize {
    MIN_LEG_COUNT + (loop_index / 2) as usize % (MAX_LEG_COUNT - MIN_LEG_COUNT + 1)
}

impl Traders {
    pub fn new(options: &MarketOptions) -> Self {
        let mut random = seed_random(options.seed, 0, "market");
        Self {
            options: options.clone(),
            popularity: ZipfIndex::new(options.good_count, 1.0),
            values: (0..options.good_count).map(|_| random.sample::<f64, _>(StandardNormal).exp()).collect(),
            random,
            offers: Vec::new(),
            action_count: 0,
            planted_count: 0,
            planted_posts: BTreeMap::new(),
        }
    }

    fn draw_normal(&mut self) -> f64 {
        self.random.sample(StandardNormal)
    }

    fn build_want(&self, give_good: Good, good: Good, margin: f64) -> Want {
        let [give_value, value] = [give_good, good].map(|good| self.values[good.0 as usize] * PRICE_SCALE);
        Want {
            good,
            limit_give: (value * margin.exp()).ceil() as u64,
            limit_receive: give_value.ceil() as u64,
        }
    }

    /// A margin above `max_margin` is reflected below it.
    fn draw_wants(&mut self, give_good: Good, max_margin: f64) -> Wants {
        let (mut wants, want_count) =
            (Wants::new(), self.random.random_range(1..=self.options.max_want_count));
        while wants.len() < usize::from(want_count) {
            let good = Good(self.popularity.draw_index(&mut self.random));
            if good != give_good && wants.iter().all(|want| want.good != good) {
                let margin = self.options.margin + self.options.noise * self.draw_normal();
                wants.push(self.build_want(give_good, good, margin.min(2.0 * max_margin - margin)));
            }
        }
        wants
    }

    fn draw_offer(&mut self, max_margin: f64) -> Offer {
        let give_good = Good(self.popularity.draw_index(&mut self.random));
        Offer {
            member_id: MemberId(
                self.random.random_range(1..=self.options.offer_count / 2 + MAX_LEG_COUNT as u64),
            ),
            give_good,
            quantity: (MEDIAN_SIZE * self.draw_normal().exp() / self.values[give_good.0 as usize]).ceil()
                as u64,
            wants: self.draw_wants(give_good, max_margin),
            ..Offer::default()
        }
    }

    /// The initial book is what solvers have left: it has no loop.
    pub fn draw_initial_offer(&mut self) -> Offer {
        self.draw_offer(-1e-4)
    }

    /// Makes a committed post the target of later edits and cancels, unless it was planted.
    pub fn record_post(&mut self, offer_id: OfferId, member_id: MemberId, give_good: Good) {
        if member_id.0 < FIRST_PLANTED_MEMBER {
            self.offers.push((offer_id, member_id, give_good));
        }
    }

    fn draw_action(&mut self) -> TraderAction {
        let kind = draw_index(&mut self.random, OPERATION_SHARES);
        if kind == 0 || self.offers.is_empty() {
            return TraderAction::Post(self.draw_offer(f64::INFINITY));
        }
        let index = self.random.random_range(0..self.offers.len());
        let (offer_id, member_id, give_good) = self.offers[index];
        if kind == 1 {
            return TraderAction::Edit(offer_id, member_id, self.draw_wants(give_good, f64::INFINITY));
        }
        self.offers.swap_remove(index);
        TraderAction::Cancel(offer_id, member_id)
    }

    /// The legs have the usual personal noise, around a margin that leaves the loop a small surplus.
    fn plant_loop(&mut self, time_ms: u64) {
        let (loop_index, good_count) = (self.planted_count, self.options.good_count);
        self.planted_count += 1;
        let leg_count = count_planted_legs(loop_index);
        let goods = if has_new_goods(loop_index) {
            let values = Vec::from_iter((0..leg_count).map(|_| self.draw_normal().exp()));
            self.values.extend(values);
            Vec::from_iter(self.values.len() - leg_count..self.values.len())
        } else {
            let indexes = rand::seq::index::sample(&mut self.random, good_count as usize / 2, leg_count);
            Vec::from_iter(indexes.into_iter().map(|index| good_count as usize - 1 - index))
        };
        let noises = Vec::from_iter((0..leg_count).map(|_| self.options.noise * self.draw_normal()));
        let mean_margin = PLANTED_MARGIN - noises.iter().sum::<f64>() / leg_count as f64;
        for (leg_index, noise) in noises.into_iter().enumerate() {
            let [give_good, good] =
                [leg_index, (leg_index + 1) % leg_count].map(|index| Good(goods[index] as u32));
            let offer = Offer {
                member_id: MemberId(
                    FIRST_PLANTED_MEMBER + loop_index * MAX_LEG_COUNT as u64 + leg_index as u64,
                ),
                give_good,
                quantity: (MEDIAN_SIZE / self.values[give_good.0 as usize]).ceil() as u64,
                wants: [self.build_want(give_good, good, mean_margin + noise)].into(),
                ..Offer::default()
            };
            let due_ms = time_ms + self.random.random_range(0..PLANTING_DURATION_MS);
            self.planted_posts.insert((due_ms, offer.member_id), offer);
        }
    }

    /// Returns the actions that are due `time_ms` after the start. Loops are planted for `planting_ms` of the measured time.
    pub fn take_due_actions(&mut self, time_ms: u64, planting_ms: u64) -> Vec<TraderAction> {
        let planting_ms = planting_ms.min(self.options.duration_s * 1000);
        while self.planted_count < planting_ms * self.options.planted_per_s / 1000 {
            self.plant_loop(time_ms);
        }
        let due_count = time_ms * self.options.changes_per_s / 1000;
        let mut actions = Vec::from_iter((self.action_count..due_count).map(|_| self.draw_action()));
        self.action_count = due_count;
        while let Some(entry) = self.planted_posts.first_entry().filter(|entry| entry.key().0 <= time_ms) {
            actions.push(TraderAction::Post(entry.remove()));
        }
        actions
    }

    /// How long after the end of the planting the last loop is complete.
    pub const fn max_planting_delay_ms() -> u64 {
        PLANTING_DURATION_MS
    }
}
