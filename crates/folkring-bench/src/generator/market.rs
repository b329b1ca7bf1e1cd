//! The terms of synthetic offers.
//!
//! A workload prescribes which offers a loop contains: up to three hot offers and a recent one. With
//! independent goods such a loop almost never exists, so every offer has one of the two most popular goods,
//! the *hubs*, on at least one side, and a good drawn from the Zipf distribution on the other. Any offers
//! can then be joined in constant time:
//!
//! ```text
//! hub 0 -> Direct -> hub 1 -> Sell -> good 417 -> Buy -> hub 0
//! ```
//!
//! Every price limit accepts an exchange of equal quantities. `limit_give` also encodes the offer's hot
//! rank, so all generators derive the same hot set from the feed without exchanging a message.

use folkring_checker::event::{OfferState, Status, Terms, Want, Wants};
use rand::RngExt;
use rand_distr::weighted::WeightedAliasIndex;

use crate::workload::{HotSelection, Random, Workload, ZipfIndex};

/// The quantity that a minimum-size loop fills.
pub(crate) const LOT_QUANTITY: u64 = 100;
/// The `limit_give` of an offer without a hot rank. Rank `r` adds `r + 1`.
const BASE_LIMIT: u64 = 1_000_003;
const HUB_COUNT: u32 = 2;
/// The share of hub-to-hub offers among the non-hot ones. It equals their share of the non-hot legs.
const DIRECT_SHARE: f64 = 0.125;

/// Which sides of an offer are hubs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shape {
    Direct { want_hub: u32 },
    Sell { want_hub: u32 },
    Buy { give_hub: u32 },
}

impl Shape {
    pub const COUNT: usize = 6;

    pub fn to_index(self) -> usize {
        (match self {
            Self::Sell { want_hub } => want_hub,
            Self::Buy { give_hub } => 2 + give_hub,
            Self::Direct { want_hub } => 4 + want_hub,
        }) as usize
    }

    /// `good` is the popularity index of the non-hub side. A direct offer has none and ignores it.
    pub fn with_good(self, good: u32) -> GoodsPair {
        match self {
            Self::Direct { want_hub } => GoodsPair(want_hub),
            _ => GoodsPair(good * 4 + self.to_index() as u32),
        }
    }
}

/// A dense index of an offer's given and requested goods.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct GoodsPair(pub u32);

impl GoodsPair {
    pub fn get_good(self) -> u32 {
        self.0 / 4
    }

    pub fn get_shape(self) -> Shape {
        let hub = self.0 % 2;
        match self.0 % 4 {
            _ if self.0 < HUB_COUNT => Shape::Direct { want_hub: hub },
            0 | 1 => Shape::Sell { want_hub: hub },
            _ => Shape::Buy { give_hub: hub },
        }
    }

    /// The popularity indexes of the given and the requested good.
    fn to_goods(self) -> (u32, u32) {
        match self.get_shape() {
            Shape::Direct { want_hub } => (1 - want_hub, want_hub),
            Shape::Sell { want_hub } => (self.get_good(), want_hub),
            Shape::Buy { give_hub } => (give_hub, self.get_good()),
        }
    }

    fn from_goods(give: u32, want: u32) -> Option<Self> {
        match (give < HUB_COUNT, want < HUB_COUNT) {
            (true, true) if give != want => Some(Shape::Direct { want_hub: want }.with_good(0)),
            (false, true) => Some(Shape::Sell { want_hub: want }.with_good(give)),
            (true, false) => Some(Shape::Buy { give_hub: give }.with_good(want)),
            _ => None,
        }
    }
}

/// The terms of a synthetic offer, without its price.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct OfferTemplate {
    pub member_id: u32,
    pub pair: GoodsPair,
    pub total_lots: u32,
    pub hot_rank: Option<u32>,
}

/// A feed or snapshot entry, reduced to what a replica stores.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Change {
    pub offer_id: u64,
    pub version: u64,
    pub filled_lots: u32,
    pub is_open: bool,
    /// Present for a post or an edit of a synthetic offer.
    pub template: Option<OfferTemplate>,
}

impl Change {
    pub fn claims_hot_rank(&self) -> bool {
        self.template.is_some_and(|template| template.hot_rank.is_some())
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Market {
    goods_count: u32,
    hot_rank_count: u32,
    want_count: u32,
    /// Over the goods that are not hubs.
    goods: WeightedAliasIndex<f32>,
    owners: ZipfIndex,
    hot_owners: ZipfIndex,
}

/// Estimates how many of the largest owners hold `fraction` of the book.
pub(crate) fn count_top_owners(workload: &Workload, fraction: f64) -> u32 {
    let member_count = workload.book.member_count as f64;
    // The offset keeps the integral of x^-exponent defined for an exponent of exactly 1.
    let power = 1.000_001 - workload.book.owner_zipf_exponent;
    let (low, high) = (0.5_f64.powf(power), (member_count + 0.5).powf(power));
    (low + fraction.min(1.0) * (high - low)).powf(power.recip()).ceil().clamp(16.0, member_count) as u32
}

impl Market {
    pub fn new(workload: &Workload, want_count: u32) -> Self {
        let book = &workload.book;
        let hot_owner_count = match workload.hot_set.selection {
            HotSelection::TopOwners => count_top_owners(workload, workload.hot_set.offer_fraction),
            _ => book.member_count as u32,
        };
        let good_weights = (HUB_COUNT..book.goods_count)
            .map(|good| f64::from(good + 1).powf(-book.goods_zipf_exponent) as f32);
        Self {
            goods_count: book.goods_count,
            hot_rank_count: workload.count_hot_ranks(),
            want_count,
            goods: WeightedAliasIndex::new(good_weights.collect()).expect("the goods were validated"),
            owners: ZipfIndex::new(book.member_count as u32, book.owner_zipf_exponent),
            hot_owners: ZipfIndex::new(hot_owner_count, book.owner_zipf_exponent),
        }
    }

    pub fn count_pairs(&self) -> usize {
        self.goods_count as usize * 4
    }

    pub fn hot_rank_count(&self) -> u32 {
        self.hot_rank_count
    }

    /// The index of the alternative that loops use. The others name goods that nobody gives.
    pub fn get_want_index(&self) -> u32 {
        self.want_count - 1
    }

    /// Hot offers are direct, in alternating directions, so that consecutive hot legs connect.
    pub fn get_hot_pair(rank: u32) -> GoodsPair {
        Shape::Direct { want_hub: rank % 2 }.with_good(0)
    }

    pub fn draw_good(&self, random: &mut Random) -> u32 {
        HUB_COUNT + random.sample(&self.goods) as u32
    }

    pub fn draw_shape(random: &mut Random) -> Shape {
        let hub = random.random_range(0..HUB_COUNT);
        if random.random_bool(DIRECT_SHARE) {
            Shape::Direct { want_hub: hub }
        } else if random.random() {
            Shape::Sell { want_hub: hub }
        } else {
            Shape::Buy { give_hub: hub }
        }
    }

    pub fn draw_pair(&self, random: &mut Random) -> GoodsPair {
        Self::draw_shape(random).with_good(self.draw_good(random))
    }

    pub fn draw_template(
        &self,
        workload: &Workload,
        hot_rank: Option<u32>,
        random: &mut Random,
    ) -> OfferTemplate {
        let (owners, pair, quantities) = match hot_rank {
            Some(rank) => (&self.hot_owners, Self::get_hot_pair(rank), &workload.hot_set.quantity_lots),
            None => (&self.owners, self.draw_pair(random), &workload.book.quantity_lots),
        };
        OfferTemplate {
            member_id: owners.draw_index(random) + 1,
            pair,
            total_lots: quantities.draw_value(random),
            hot_rank,
        }
    }

    /// Popular goods get the largest ids, so that hubs do not shorten variable-length encodings.
    fn to_good_id(&self, popularity_index: u32) -> u32 {
        self.goods_count - popularity_index
    }

    /// Draws a price limit between 0.8 and 1 received per unit given.
    pub fn draw_wants(&self, pair: GoodsPair, hot_rank: Option<u32>, random: &mut Random) -> Wants {
        let limit_give = BASE_LIMIT + hot_rank.map_or(0, |rank| u64::from(rank) + 1);
        let limit_receive = random.random_range(limit_give * 4 / 5..=limit_give);
        let unused_goods = (1..self.want_count).map(|index| self.goods_count + index);
        let goods = unused_goods.chain([self.to_good_id(pair.to_goods().1)]);
        goods.map(|good| Want { good, limit_give, limit_receive }).collect()
    }

    pub fn draw_terms(&self, template: OfferTemplate, random: &mut Random) -> Terms {
        Terms {
            member_id: template.member_id.into(),
            give_good: self.to_good_id(template.pair.to_goods().0),
            quantity: u64::from(template.total_lots) * LOT_QUANTITY,
            wants: self.draw_wants(template.pair, template.hot_rank, random),
            ..Terms::default()
        }
    }

    /// Returns `None` for an offer that no generator posted, so that a run never trades or cancels it.
    fn parse_terms(&self, terms: &Terms) -> Option<OfferTemplate> {
        let want = terms.wants.last()?;
        let is_synthetic = terms.wants.len() == self.want_count as usize
            && (want.limit_give * 4 / 5..=want.limit_give).contains(&want.limit_receive)
            && terms.quantity.is_multiple_of(LOT_QUANTITY)
            && terms.lot_size.max(terms.minimum_fill) <= 1
            && terms.expires_at_ms == 0;
        let pair = GoodsPair::from_goods(
            self.goods_count.checked_sub(terms.give_good.max(1))?,
            self.goods_count.checked_sub(want.good.max(1))?,
        )?;
        let hot_rank = u32::try_from(want.limit_give.checked_sub(BASE_LIMIT)?).ok()?.checked_sub(1);
        is_synthetic.then_some(OfferTemplate {
            member_id: terms.member_id.try_into().ok()?,
            pair,
            total_lots: (terms.quantity / LOT_QUANTITY).try_into().ok()?,
            hot_rank: hot_rank.filter(|&rank| rank < self.hot_rank_count && pair == Self::get_hot_pair(rank)),
        })
    }

    pub fn parse_offer(&self, offer: &OfferState) -> Change {
        Change {
            offer_id: offer.offer_id,
            version: offer.version,
            filled_lots: offer.filled_quantity.div_ceil(LOT_QUANTITY).try_into().unwrap_or(u32::MAX),
            is_open: offer.status == Status::Open,
            template: offer.terms.as_ref().and_then(|terms| self.parse_terms(terms)),
        }
    }
}
