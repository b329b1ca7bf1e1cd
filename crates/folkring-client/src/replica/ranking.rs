//! Orders a replica's offers by rate, so that a query for the best few does not visit every match.
//!
//! Ranking every offer in every order would more than double the replica's memory, and most users need no ranking
//! at all. So a ranking is built by its first query, and from then on each change of the book updates it.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use folkring_book::{Good, Want};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{BookReplica, GoodsIndex, OfferIndex, ReplicaOffer};

/// The goods that a query selects.
#[derive(Clone, Copy, Debug)]
pub enum GoodsFilter {
    Giving(Good),
    Wanting(Good),
    Exchanging { give_good: Good, want_good: Good },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum RankingKey {
    Giving(Good),
    Wanting(Good),
    /// Grouped by the given good, so that one ranking serves every pair with this wanted good.
    WantingByGiveGood(Good),
}

/// One alternative of an offer.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Entry {
    group: Good,
    limit_give: u64,
    limit_receive: u64,
    index: OfferIndex,
}

impl Ord for Entry {
    fn cmp(&self, other: &Self) -> Ordering {
        let multiply =
            |left: &Self, right: &Self| u128::from(left.limit_give) * u128::from(right.limit_receive);
        (self.group, multiply(other, self), self.index, self.limit_give).cmp(&(
            other.group,
            multiply(self, other),
            other.index,
            other.limit_give,
        ))
    }
}

impl PartialOrd for Entry {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

fn list_entries(index: OfferIndex, offer: &ReplicaOffer) -> impl Iterator<Item = (RankingKey, Entry)> {
    offer.wants().iter().flat_map(move |&Want { good, limit_give, limit_receive }| {
        let entry = Entry { group: Good(0), limit_give, limit_receive, index };
        [
            (RankingKey::Giving(offer.give_good), entry),
            (RankingKey::Wanting(good), entry),
            (RankingKey::WantingByGiveGood(good), Entry { group: offer.give_good, ..entry }),
        ]
    })
}

#[derive(Default)]
pub(super) struct Rankings(FxHashMap<RankingKey, BTreeSet<Entry>>);

impl Rankings {
    pub fn insert_offer(&mut self, index: OfferIndex, offer: &ReplicaOffer) {
        for (key, entry) in list_entries(index, offer) {
            self.0.get_mut(&key).map(|ranking| ranking.insert(entry));
        }
    }

    pub fn remove_offer(&mut self, index: OfferIndex, offer: &ReplicaOffer) {
        for (key, entry) in list_entries(index, offer) {
            if self.0.get_mut(&key).is_some_and(|ranking| ranking.remove(&entry) && ranking.is_empty()) {
                self.0.remove(&key);
            }
        }
    }
}

impl BookReplica {
    /// Iterates over the matching offers, beginning with the one that gives the most for each unit that it receives.
    /// An offer has the rate of its best matching alternative. Only the first query for a good visits all its offers.
    pub fn list_best_offers(&mut self, filter: GoodsFilter) -> impl Iterator<Item = &ReplicaOffer> {
        let by_good = self.by_good.get_or_init(|| GoodsIndex::build(&self.offers));
        let (key, group, indexes) = match filter {
            GoodsFilter::Giving(good) => (RankingKey::Giving(good), Good(0), by_good.giving.get(&good)),
            GoodsFilter::Wanting(good) => (RankingKey::Wanting(good), Good(0), by_good.wanting.get(&good)),
            GoodsFilter::Exchanging { give_good, want_good } => {
                (RankingKey::WantingByGiveGood(want_good), give_good, by_good.wanting.get(&want_good))
            }
        };
        let offers = &self.offers;
        let ranking = indexes.map(|indexes| {
            &*self.rankings.0.entry(key).or_insert_with(|| {
                let entries = indexes.iter().flat_map(|&index| list_entries(index, &offers[index as usize]));
                entries.filter(|(entry_key, _)| *entry_key == key).map(|(_, entry)| entry).collect()
            })
        });
        // No offer has this infinite rate.
        let start = Entry { group, limit_give: 1, limit_receive: 0, index: 0 };
        let mut seen_indexes = FxHashSet::default();
        (ranking.into_iter().flat_map(move |ranking| ranking.range(start..)))
            .take_while(move |entry| entry.group == group)
            .filter(move |entry| seen_indexes.insert(entry.index))
            .map(|entry| &offers[entry.index as usize])
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::{Offer, OfferId, OfferStatus};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The best matching rate in sixtieths, which is exact for limits up to 5.
    fn find_rate(offer: &ReplicaOffer, filter: GoodsFilter) -> Option<u64> {
        let wants = offer.wants().iter().filter(|want| match filter {
            GoodsFilter::Giving(good) => offer.give_good == good,
            GoodsFilter::Wanting(good) => want.good == good,
            GoodsFilter::Exchanging { give_good, want_good } => {
                (offer.give_good, want.good) == (give_good, want_good)
            }
        });
        wants.map(|want| 60 * want.limit_give / want.limit_receive).max()
    }

    #[test]
    fn rankings_equal_a_sorted_scan_while_offers_change() {
        let (mut book, random) = (BookReplica::default(), &mut StdRng::seed_from_u64(1));
        for step in 0..3000 {
            let [give_good, want_good] = [(); 2].map(|()| Good(random.random_range(0..4)));
            let wants = (0..random.random_range(1..4)).map(|_| Want {
                good: Good(random.random_range(0..4)),
                limit_give: random.random_range(1..=5),
                limit_receive: random.random_range(1..=5),
            });
            let offer = Offer { give_good, quantity: 1, wants: wants.collect(), ..Offer::default() };
            let status = if random.random_bool(0.4) { OfferStatus::Cancelled } else { OfferStatus::Open };
            book.insert_offer(&Offer { offer_id: OfferId(random.random_range(1..30)), status, ..offer });
            let filter = [
                GoodsFilter::Giving(give_good),
                GoodsFilter::Wanting(want_good),
                GoodsFilter::Exchanging { give_good, want_good },
            ][step % 3];
            let mut expected = Vec::from_iter(
                book.iter().filter_map(|(_, offer)| Some((find_rate(offer, filter)?, offer.offer_id))),
            );
            let mut actual = Vec::from_iter(
                book.list_best_offers(filter)
                    .map(|offer| (find_rate(offer, filter).unwrap(), offer.offer_id)),
            );
            assert!(actual.is_sorted_by(|left, right| left.0 >= right.0), "step {step}: {actual:?}");
            actual.sort_unstable();
            expected.sort_unstable();
            assert_eq!(actual, expected, "step {step}");
        }
    }
}
