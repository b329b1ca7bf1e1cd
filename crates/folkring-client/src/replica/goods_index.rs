//! Finds a replica's offers by good.
//!
//! This index takes most of the time of a download, and solvers with a graph or arrays of their own never use it. So the
//! first query builds it, and from then on each change of the book updates it.

use folkring_book::Good;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{BookReplica, OfferIndex, ReplicaOffer};

type IndexSets = FxHashMap<Good, FxHashSet<OfferIndex>>;

pub(super) struct GoodsIndex {
    pub giving: IndexSets,
    pub wanting: IndexSets,
}

/// Fills one set after another, because inserting into all of them by turns misses the processor's cache.
fn collect_sets(entries: impl Iterator<Item = (Good, OfferIndex)>) -> IndexSets {
    let mut lists = FxHashMap::<Good, Vec<OfferIndex>>::default();
    entries.for_each(|(good, index)| lists.entry(good).or_default().push(index));
    lists.into_iter().map(|(good, indexes)| (good, FxHashSet::from_iter(indexes))).collect()
}

fn remove_from_set(sets: &mut IndexSets, good: Good, index: OfferIndex) {
    if sets.get_mut(&good).is_some_and(|indexes| indexes.remove(&index) && indexes.is_empty()) {
        sets.remove(&good);
    }
}

impl GoodsIndex {
    pub fn build(offers: &[ReplicaOffer]) -> Self {
        let offers = (0..).zip(offers).filter(|(_, offer)| offer.is_open);
        Self {
            giving: collect_sets(offers.clone().map(|(index, offer)| (offer.give_good, index))),
            wanting: collect_sets(
                offers.flat_map(|(index, offer)| offer.wants().iter().map(move |want| (want.good, index))),
            ),
        }
    }

    pub fn insert_offer(&mut self, index: OfferIndex, offer: &ReplicaOffer) {
        self.giving.entry(offer.give_good).or_default().insert(index);
        for want in offer.wants() {
            self.wanting.entry(want.good).or_default().insert(index);
        }
    }

    pub fn remove_offer(&mut self, index: OfferIndex, offer: &ReplicaOffer) {
        remove_from_set(&mut self.giving, offer.give_good, index);
        for want in offer.wants() {
            remove_from_set(&mut self.wanting, want.good, index);
        }
    }
}

impl BookReplica {
    fn get_goods_index(&self) -> &GoodsIndex {
        self.by_good.get_or_init(|| GoodsIndex::build(&self.offers))
    }

    pub fn list_offers_giving(&self, good: Good) -> impl Iterator<Item = &ReplicaOffer> {
        self.get_goods_index()
            .giving
            .get(&good)
            .into_iter()
            .flatten()
            .map(|&index| &self.offers[index as usize])
    }

    pub fn list_offers_wanting(&self, good: Good) -> impl Iterator<Item = &ReplicaOffer> {
        self.get_goods_index()
            .wanting
            .get(&good)
            .into_iter()
            .flatten()
            .map(|&index| &self.offers[index as usize])
    }

    /// Takes time proportional to the smaller of the two goods' offer counts.
    pub fn list_offers_exchanging(
        &self,
        give_good: Good,
        want_good: Good,
    ) -> impl Iterator<Item = &ReplicaOffer> {
        let GoodsIndex { giving, wanting } = self.get_goods_index();
        (giving.get(&give_good).zip(wanting.get(&want_good)).into_iter())
            .flat_map(|(giving, wanting)| giving.intersection(wanting))
            .map(|&index| &self.offers[index as usize])
    }

    pub fn list_given_goods(&self) -> impl Iterator<Item = Good> {
        self.get_goods_index().giving.keys().copied()
    }
}
