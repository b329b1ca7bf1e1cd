//! Compares the answers of a proxy's cache with the committed log at the cache's position.
//!
//! The certifier corrects many wrong answers, so the clients' results alone would show few of them.

use folkring_book::{Offer, OfferChange, OfferId};
use folkring_cache::Cache;
use folkring_wire::batch::LogGeneration;
use folkring_wire::validation::{Answer, Check};

use super::CommittedLog;

const RECENT_TRANSACTION_COUNT: usize = 8;
/// An offer of the overload scenarios has tens of thousands of fills, and each poll of a cache is checked.
const MAX_SEARCHED_VERSION_COUNT: usize = 100;
/// One sample in this many searches all versions. It is prime, so that it does not correlate with the sampled transaction.
const FULL_SEARCH_PERIOD: u64 = 101;

impl CommittedLog {
    /// Checks the id and the offers of one recent and one arbitrary transaction, which `sample_number` selects.
    pub(crate) fn verify_cache(&self, cache: &Cache, sample_number: u64) {
        let position = cache.position();
        assert!(
            self.positions.get(&position.index).is_none_or(|&logged| logged == position),
            "a cache is at the uncommitted {position:?}"
        );
        if LogGeneration::from_index(position.index) != self.generations.current
            || cache.revision() > self.last_revision
        {
            return;
        }
        let is_full_search = sample_number.is_multiple_of(FULL_SEARCH_PERIOD);
        let search_limit = if is_full_search { usize::MAX } else { MAX_SEARCHED_VERSION_COUNT };
        let applied_count = self.transactions.partition_point(|logged| logged.revision <= cache.revision());
        for sampled_count in [applied_count.min(RECENT_TRANSACTION_COUNT), applied_count] {
            let Some(age) = (sample_number as usize).checked_rem(sampled_count) else { return };
            let logged = &self.transactions[applied_count - 1 - age];
            let id_answer = logged.request_key.and_then(|key| cache.answer_check(Check::Id(key)));
            assert_eq!(
                id_answer, None,
                "a cache at {position:?} lacks the id of revision {}",
                logged.revision
            );
            logged
                .changes
                .iter()
                .for_each(|change| self.verify_cached_offer(cache, change.offer_id(), search_limit));
        }
    }

    fn verify_cached_offer(&self, cache: &Cache, offer_id: OfferId, search_limit: usize) {
        let Some(answer) = cache.answer_check(Check::Offer(offer_id)) else { return };
        let Answer::Offer { state, identity, wants, .. } = answer else {
            panic!("a cache answered {answer:?} for offer {offer_id}")
        };
        let position = cache.position();
        let mut versions =
            self.offers[&offer_id].iter().rev().filter(|offer| offer.version <= cache.revision());
        let cached = Offer::from_parts(offer_id, identity, wants, &state);
        assert_eq!(Some(&cached), versions.clone().next(), "a cache at {position:?} has a wrong offer");
        let has_new_terms = |offer: &&Offer| {
            self.find_transaction(offer.version)
                .is_some_and(|logged| matches!(logged.changes[..], [OfferChange::Whole(_)]))
        };
        if let Some(offer) = versions.by_ref().take(search_limit).find(has_new_terms) {
            return assert_eq!(state.terms_version, offer.version, "{cached:?}");
        }
        let is_older = versions.next().is_some_and(|older| state.terms_version <= older.version);
        let logged = self.find_transaction(state.terms_version).map(|logged| &logged.changes[..]);
        assert!(is_older && matches!(logged, Some([OfferChange::Whole(_)])), "{cached:?}");
    }
}
