//! A local copy of the open offers, indexed by id, given good and wanted good. Does no I/O.
//!
//! Offers are stored in one array, and the indexes hold 4-byte positions. The terms that most offers lack
//! are boxed, so a single-want offer takes 80 bytes and no allocation.

mod goods_index;
mod ranking;

use std::hash::BuildHasher;
use std::sync::OnceLock;

use folkring_book::{Good, MemberId, Offer, OfferChange, OfferId, OfferStatus, Revision, UnixMillis, Want};
use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;

use self::goods_index::GoodsIndex;
pub use self::ranking::GoodsFilter;
use self::ranking::Rankings;

/// An offer's position in a replica. It is stable while the offer is open, and reused afterwards.
pub type OfferIndex = u32;

#[derive(Debug, Clone, PartialEq)]
struct ConstrainedTerms {
    wants: Box<[Want]>,
    lot_size: u64,
    minimum_fill: u64,
    expires_at: Option<UnixMillis>,
}

#[derive(Debug, Clone, PartialEq)]
enum Terms {
    OneWant(Want),
    SeveralWants(Box<[Want]>),
    Constrained(Box<ConstrainedTerms>),
}

/// An open offer.
#[derive(Debug, Clone)]
pub struct ReplicaOffer {
    pub offer_id: OfferId,
    pub version: Revision,
    pub member_id: MemberId,
    pub give_good: Good,
    pub quantity: u64,
    pub filled_quantity: u64,
    is_open: bool,
    /// Whether this entry's index is in `BookReplica::changed_indexes`.
    is_changed: bool,
    /// Whether a refresh has begun, and has not inserted this offer again.
    is_unconfirmed: bool,
    terms: Terms,
}

impl ReplicaOffer {
    fn new(offer: &Offer) -> Option<Self> {
        let &Offer { offer_id, version, member_id, give_good, quantity, filled_quantity, .. } = offer;
        let &Offer { lot_size, minimum_fill, expires_at, .. } = offer;
        let terms = match offer.wants[..] {
            _ if offer.status != OfferStatus::Open => return None,
            [] => return None,
            ref wants if lot_size > 0 || minimum_fill > 0 || expires_at.is_some() => {
                Terms::Constrained(Box::new(ConstrainedTerms {
                    wants: wants.into(),
                    lot_size,
                    minimum_fill,
                    expires_at,
                }))
            }
            [want] => Terms::OneWant(want),
            ref wants => Terms::SeveralWants(wants.into()),
        };
        Some(Self {
            offer_id,
            version,
            member_id,
            give_good,
            quantity,
            filled_quantity,
            is_open: true,
            is_changed: false,
            is_unconfirmed: false,
            terms,
        })
    }

    /// After a restore, the same id and version can have other terms.
    fn has_same_fields(&self, other: &Self) -> bool {
        let list_numbers = |offer: &Self| {
            (offer.version, offer.member_id, offer.give_good, offer.quantity, offer.filled_quantity)
        };
        list_numbers(self) == list_numbers(other) && self.terms == other.terms
    }

    #[inline]
    pub fn remaining_quantity(&self) -> u64 {
        self.quantity - self.filled_quantity
    }

    #[inline]
    pub fn wants(&self) -> &[Want] {
        match &self.terms {
            Terms::OneWant(want) => std::slice::from_ref(want),
            Terms::SeveralWants(wants) => wants,
            Terms::Constrained(terms) => &terms.wants,
        }
    }

    #[inline]
    fn constraints(&self) -> Option<&ConstrainedTerms> {
        if let Terms::Constrained(terms) = &self.terms { Some(terms) } else { None }
    }

    #[inline]
    pub fn lot_size(&self) -> u64 {
        self.constraints().map_or(0, |terms| terms.lot_size)
    }

    #[inline]
    pub fn minimum_fill(&self) -> u64 {
        self.constraints().map_or(0, |terms| terms.minimum_fill)
    }

    #[inline]
    pub fn expires_at(&self) -> Option<UnixMillis> {
        self.constraints()?.expires_at
    }
}

const _: () = assert!(size_of::<ReplicaOffer>() <= 80);

/// Insert a snapshot's offers, then apply each feed frame with [`BookReplica::apply_frame`].
#[derive(Default)]
pub struct BookReplica {
    revision: Revision,
    offers: Vec<ReplicaOffer>,
    free_indexes: Vec<OfferIndex>,
    changed_indexes: Vec<OfferIndex>,
    by_id: HashTable<OfferIndex>,
    /// Built by the first query for a good.
    by_good: OnceLock<GoodsIndex>,
    rankings: Rankings,
}

impl BookReplica {
    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// Records that every change up to `revision` is present. The revision never decreases.
    pub fn advance_revision(&mut self, revision: Revision) {
        self.revision = self.revision.max(revision);
    }

    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    /// Every offer's index is below this.
    pub fn index_limit(&self) -> OfferIndex {
        self.offers.len() as OfferIndex
    }

    pub fn find_index(&self, offer_id: OfferId) -> Option<OfferIndex> {
        self.by_id
            .find(FxBuildHasher.hash_one(offer_id), |&index| self.offers[index as usize].offer_id == offer_id)
            .copied()
    }

    #[inline]
    pub fn get_by_index(&self, index: OfferIndex) -> Option<&ReplicaOffer> {
        self.offers.get(index as usize).filter(|offer| offer.is_open)
    }

    pub fn get_offer(&self, offer_id: OfferId) -> Option<&ReplicaOffer> {
        self.get_by_index(self.find_index(offer_id)?)
    }

    pub fn iter(&self) -> impl Iterator<Item = (OfferIndex, &ReplicaOffer)> {
        (0..).zip(&self.offers).filter(|(_, offer)| offer.is_open)
    }

    /// Returns an open offer that was inserted or changed since this method last returned it.
    pub fn pop_changed_offer(&mut self) -> Option<&ReplicaOffer> {
        loop {
            let index = self.changed_indexes.pop()? as usize;
            self.offers[index].is_changed = false;
            if self.offers[index].is_open {
                return Some(&self.offers[index]);
            }
        }
    }

    fn mark_changed(&mut self, index: OfferIndex) {
        if !std::mem::replace(&mut self.offers[index as usize].is_changed, true) {
            self.changed_indexes.push(index);
        }
    }

    /// Adds or replaces an offer, or removes it if it is closed. Returns its index if it is open.
    pub fn insert_offer(&mut self, offer: &Offer) -> Option<OfferIndex> {
        let entry = ReplicaOffer::new(offer);
        if let Some(index) = self.find_index(offer.offer_id) {
            let known = &mut self.offers[index as usize];
            if entry.as_ref().is_some_and(|entry| entry.has_same_fields(known)) {
                known.is_unconfirmed = false;
                return Some(index);
            }
            // The free list is a stack, so a replaced offer gets its own index back.
            self.remove_offer(offer.offer_id);
        }
        let entry = entry?;
        let index = self.free_indexes.pop().unwrap_or(self.index_limit());
        match self.offers.get_mut(index as usize) {
            Some(free_entry) => *free_entry = ReplicaOffer { is_changed: free_entry.is_changed, ..entry },
            None => self.offers.push(entry),
        }
        self.mark_changed(index);
        self.rankings.insert_offer(index, &self.offers[index as usize]);
        let hash_index = |index: &OfferIndex| FxBuildHasher.hash_one(self.offers[*index as usize].offer_id);
        self.by_id.insert_unique(hash_index(&index), index, hash_index);
        if let Some(by_good) = self.by_good.get_mut() {
            by_good.insert_offer(index, &self.offers[index as usize]);
        }
        Some(index)
    }

    /// Whether no offer has been indexed yet. Any offers that `offers` holds are then from an unfinished first snapshot.
    fn is_unindexed(&self) -> bool {
        self.by_id.is_empty() && self.free_indexes.is_empty()
    }

    /// The replica must not be queried until [`Self::finish_refresh`]. The offers of a first snapshot are indexed there, in a
    /// loop whose cache misses overlap, and without rehashing.
    pub(crate) fn insert_snapshot_offer(&mut self, offer: &Offer) {
        if !self.is_unindexed() {
            self.insert_offer(offer);
        } else if let Some(entry) = ReplicaOffer::new(offer) {
            self.offers.push(entry);
            self.mark_changed(self.index_limit() - 1);
        }
    }

    /// Prepares for another snapshot, whose offers replace the present ones without a second copy of the book.
    pub(crate) fn begin_refresh(&mut self) {
        if self.is_unindexed() {
            *self = Self::default();
        }
        self.revision = Revision(0);
        self.offers.iter_mut().for_each(|offer| offer.is_unconfirmed = offer.is_open);
    }

    /// Removes the offers that were not inserted again since [`Self::begin_refresh`].
    pub(crate) fn finish_refresh(&mut self, revision: Revision) {
        if self.is_unindexed() {
            let hash_index =
                |index: &OfferIndex| FxBuildHasher.hash_one(self.offers[*index as usize].offer_id);
            self.by_id.reserve(self.offers.len(), hash_index);
            for index in 0..self.offers.len() as OfferIndex {
                self.by_id.insert_unique(hash_index(&index), index, hash_index);
            }
        }
        for index in 0..self.offers.len() {
            if std::mem::take(&mut self.offers[index].is_unconfirmed) {
                self.remove_offer(self.offers[index].offer_id);
            }
        }
        self.revision = revision;
    }

    fn remove_offer(&mut self, offer_id: OfferId) {
        let has_id = |&index: &OfferIndex| self.offers[index as usize].offer_id == offer_id;
        let Ok(entry) = self.by_id.find_entry(FxBuildHasher.hash_one(offer_id), has_id) else { return };
        let (index, _) = entry.remove();
        let offer = &mut self.offers[index as usize];
        self.rankings.remove_offer(index, offer);
        if let Some(by_good) = self.by_good.get_mut() {
            by_good.remove_offer(index, offer);
        }
        (offer.is_open, offer.is_unconfirmed, offer.terms) =
            (false, false, Terms::SeveralWants(Box::default()));
        self.free_indexes.push(index);
    }

    /// Whether the replica already reflects `change`, as it does for frames buffered before its snapshot.
    pub fn contains_change(&self, change: &OfferChange) -> bool {
        let (OfferChange::Whole(Offer { version, .. }) | OfferChange::Progress { version, .. }) = change;
        *version <= self.revision
    }

    /// Applies one change without advancing the revision. Returns the index of the changed offer if it is open.
    pub fn apply_change(&mut self, change: &OfferChange) -> Option<OfferIndex> {
        match *change {
            _ if self.contains_change(change) => None,
            OfferChange::Whole(ref offer) => self.insert_offer(offer),
            OfferChange::Progress { offer_id, version, filled_quantity, status: OfferStatus::Open } => {
                let index = self.find_index(offer_id)?;
                let offer = &mut self.offers[index as usize];
                (offer.version, offer.filled_quantity) = (version, filled_quantity);
                self.mark_changed(index);
                Some(index)
            }
            OfferChange::Progress { offer_id, .. } => {
                self.remove_offer(offer_id);
                None
            }
        }
    }

    pub fn apply_frame(&mut self, changes: &[OfferChange], last_revision: Revision) {
        for change in changes {
            self.apply_change(change);
        }
        self.advance_revision(last_revision);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_change(offer_id: u64, version: u64, want_goods: &[u32]) -> OfferChange {
        let wants = want_goods
            .iter()
            .map(|&good| Want { good: Good(good), limit_give: 1, limit_receive: 1 })
            .collect();
        OfferChange::Whole(Offer {
            offer_id: OfferId(offer_id),
            version: Revision(version),
            quantity: 9,
            wants,
            ..Offer::default()
        })
    }

    fn build_progress(version: u64, status: OfferStatus) -> OfferChange {
        OfferChange::Progress { offer_id: OfferId(1), version: Revision(version), filled_quantity: 4, status }
    }

    #[test]
    fn indexes_follow_edits_fills_and_closures() {
        let mut book = BookReplica::default();
        let count_wanting =
            |book: &BookReplica| [5, 6, 7].map(|good| book.list_offers_wanting(Good(good)).count());
        book.apply_frame(&[build_change(1, 1, &[5, 6, 6]), build_change(2, 2, &[5])], Revision(2));
        assert_eq!(count_wanting(&book), [2, 1, 0]);
        assert_eq!([0, 1].map(|good| book.list_offers_exchanging(Good(good), Good(6)).count()), [1, 0]);
        assert_eq!(Vec::from_iter(book.list_given_goods()), [Good(0)]);
        book.apply_frame(&[build_change(1, 3, &[7]), build_progress(4, OfferStatus::Open)], Revision(4));
        assert_eq!(count_wanting(&book), [1, 0, 1]);
        assert_eq!(book.find_index(OfferId(1)), Some(0));
        assert_eq!(book.get_offer(OfferId(1)).unwrap().remaining_quantity(), 5);
        book.apply_frame(&[build_progress(5, OfferStatus::Cancelled)], Revision(5));
        assert_eq!(
            (count_wanting(&book), book.list_offers_giving(Good(0)).count(), book.len()),
            ([1, 0, 0], 1, 1)
        );
    }

    #[test]
    fn refresh_reports_only_the_offers_that_differ() {
        let mut book = BookReplica::default();
        book.apply_frame(
            &[1, 2, 3, 4].map(|offer_id| build_change(offer_id, offer_id, &[5, 6])),
            Revision(9),
        );
        while book.pop_changed_offer().is_some() {}
        assert_eq!(book.list_offers_wanting(Good(6)).count(), 4);
        book.begin_refresh();
        for (offer_id, version, good) in [(1, 1, 6), (2, 5, 6), (3, 3, 7), (5, 6, 6)] {
            book.apply_change(&build_change(offer_id, version, &[5, good]));
        }
        book.finish_refresh(Revision(6));
        let changed_ids = Vec::from_iter(std::iter::from_fn(|| Some(book.pop_changed_offer()?.offer_id.0)));
        assert_eq!((changed_ids, book.revision()), (vec![5, 3, 2], Revision(6)));
        assert_eq!((book.len(), book.list_offers_wanting(Good(6)).count(), book.index_limit()), (4, 3, 5));
    }

    #[test]
    fn first_snapshot_is_indexed_and_keeps_nothing_of_an_abandoned_one() {
        let mut book = BookReplica::default();
        assert_eq!(book.list_given_goods().count(), 0);
        for offer_ids in [[1, 2], [2, 3]] {
            book.begin_refresh();
            for change in offer_ids.map(|offer_id| build_change(offer_id, 1, &[5])) {
                let OfferChange::Whole(offer) = change else { unreachable!() };
                book.insert_snapshot_offer(&offer);
            }
        }
        book.finish_refresh(Revision(1));
        assert_eq!([1, 2, 3].map(|offer_id| book.find_index(OfferId(offer_id))), [None, Some(0), Some(1)]);
        assert_eq!(book.list_offers_wanting(Good(5)).count(), 2);
    }

    #[test]
    fn ignores_changes_that_precede_the_snapshot() {
        let mut book = BookReplica::default();
        book.advance_revision(Revision(2));
        book.apply_frame(&[build_change(1, 1, &[5])], Revision(1));
        book.apply_frame(&[build_change(2, 2, &[5]), build_change(3, 3, &[5])], Revision(3));
        assert_eq!(book.iter().map(|(_, offer)| offer.offer_id).collect::<Vec<_>>(), [OfferId(3)]);
    }
}
