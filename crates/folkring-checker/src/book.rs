//! The checker's copy of a share of the book, rebuilt from the feed, and the invariants of one offer.

use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::event::{OfferState, Partition, Status, Terms};
use crate::report::{Report, ViolationKind};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Offer {
    pub version: u64,
    /// The version at which the history first shows the offer.
    pub first_version: u64,
    /// The revision of the post or last edit; 0 if that precedes the history.
    pub terms_version: u64,
    pub filled_quantity: u64,
    pub status: Status,
    pub terms: Terms,
}

impl Offer {
    pub fn matches_state(&self, state: &OfferState) -> bool {
        (self.version, self.filled_quantity, self.status)
            == (state.version, state.filled_quantity, state.status)
            && state.terms.as_ref().is_none_or(|terms| self.has_terms(terms))
    }

    /// Compares terms, with 0 and 1 as the same `lot_size` or `minimum_fill`.
    pub fn has_terms(&self, other: &Terms) -> bool {
        let list_scalars = |terms: &Terms| {
            let &Terms { member_id, give_good, quantity, wants: _, lot_size, minimum_fill, expires_at_ms } =
                terms;
            (member_id, give_good, quantity, lot_size.max(1), minimum_fill.max(1), expires_at_ms)
        };
        list_scalars(&self.terms) == list_scalars(other) && self.terms.wants == other.wants
    }

    /// Checks what must hold for a change to this offer, whichever request caused it.
    fn find_invalid_change(&self, next: &OfferState) -> Option<ViolationKind> {
        let terms = next.terms.as_ref().unwrap_or(&self.terms);
        let is_only_closed = self.has_terms(terms) && next.filled_quantity == self.filled_quantity;
        let is_valid_status = match next.status {
            Status::Open => next.filled_quantity < terms.quantity,
            Status::Filled => next.filled_quantity == terms.quantity,
            Status::Cancelled => is_only_closed,
            Status::Expired => is_only_closed && terms.expires_at_ms != 0,
        };
        if self.status == Status::Cancelled {
            Some(ViolationKind::CancelIgnored)
        } else if next.filled_quantity > terms.quantity {
            Some(ViolationKind::QuantityExceeded)
        } else if next.version <= self.version {
            Some(ViolationKind::VersionRegression)
        } else if next.filled_quantity < self.filled_quantity {
            Some(ViolationKind::LostWrite)
        } else if self.status != Status::Open
            || !is_valid_status
            || (terms.member_id, terms.give_good) != (self.terms.member_id, self.terms.give_good)
        {
            Some(ViolationKind::InvalidCommit)
        } else {
            None
        }
    }
}

/// The offers that one replay thread verifies: a share of its machine's partition.
#[derive(Clone, Copy)]
pub(crate) struct Share {
    pub partition: Partition,
    pub thread_index: u64,
    pub thread_count: u64,
}

impl Share {
    pub fn is_routed_here(self, routing_id: u64) -> bool {
        hash_offer_id(routing_id) % self.thread_count == self.thread_index
    }

    pub fn contains_offer(self, offer_id: u64) -> bool {
        self.is_routed_here(offer_id) && self.partition.contains_offer(offer_id)
    }
}

/// Independent of the hash that assigns offers to partitions.
fn hash_offer_id(offer_id: u64) -> u64 {
    xxh3_64_with_seed(&offer_id.to_le_bytes(), 1)
}

/// Identifies a multiset of offer ids, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct OfferSetDigest {
    pub count: u64,
    hash_sum: u64,
}

impl OfferSetDigest {
    pub fn insert_offer(&mut self, offer_id: u64) {
        self.count += 1;
        self.hash_sum = self.hash_sum.wrapping_add(hash_offer_id(offer_id));
    }

    fn remove_offer(&mut self, offer_id: u64) {
        self.count -= 1;
        self.hash_sum = self.hash_sum.wrapping_sub(hash_offer_id(offer_id));
    }
}

/// Holds the offers of a share, and the other offers that the thread's requests need.
pub(crate) struct Book {
    pub share: Share,
    /// The open offers of the share.
    pub open_offers: OfferSetDigest,
    /// Whether the feed was recorded from the first revision, so that no offer predates it.
    pub has_whole_feed: bool,
    /// Whether a complete snapshot has listed the open offers of the share.
    pub has_snapshot: bool,
    offers: FxHashMap<u64, Offer>,
    tracked_offer_ids: FxHashSet<u64>,
    /// For each tracked member, its offer ids.
    member_offers: FxHashMap<u64, Vec<u64>>,
}

impl Book {
    pub fn new(share: Share) -> Self {
        Self {
            share,
            open_offers: OfferSetDigest::default(),
            has_whole_feed: false,
            has_snapshot: false,
            offers: FxHashMap::default(),
            tracked_offer_ids: FxHashSet::default(),
            member_offers: FxHashMap::default(),
        }
    }

    pub fn track_offer(&mut self, offer_id: u64) {
        if !self.share.contains_offer(offer_id) {
            self.tracked_offer_ids.insert(offer_id);
        }
    }

    pub fn track_member(&mut self, member_id: u64) {
        self.member_offers.entry(member_id).or_default();
    }

    /// Keeps only the closed offers, other than those that `is_reopened`, so that a snapshot can supply the others.
    pub fn forget_open_offers(&mut self, is_reopened: impl Fn(u64) -> bool) {
        self.offers.retain(|&offer_id, offer| offer.status != Status::Open && !is_reopened(offer_id));
        self.member_offers.values_mut().for_each(Vec::clear);
        (self.open_offers, self.has_whole_feed, self.has_snapshot) = Default::default();
    }

    pub fn get_offer(&self, offer_id: u64) -> Option<&Offer> {
        self.offers.get(&offer_id)
    }

    /// Whether a tracked offer that the book lacks is certainly not open.
    pub fn is_absence_certain(&self, offer_id: u64) -> bool {
        self.has_whole_feed || (self.has_snapshot && self.share.partition.contains_offer(offer_id))
    }

    /// The open offers of a tracked member that already existed at `revision`.
    pub fn list_open_offers(&mut self, member_id: u64, revision: u64) -> FxHashSet<u64> {
        let member_offers = self.member_offers.entry(member_id).or_default();
        member_offers.retain(|offer_id| self.offers[offer_id].status == Status::Open);
        member_offers
            .iter()
            .copied()
            .filter(|offer_id| self.offers[offer_id].first_version <= revision)
            .collect()
    }

    /// Adds an offer that the book lacks, if it is tracked and `state` has its terms.
    pub fn insert_offer(&mut self, state: &OfferState, terms_version: u64) {
        let &OfferState { offer_id, version, filled_quantity, status, terms: Some(ref terms) } = state else {
            return;
        };
        let is_in_share = self.share.contains_offer(offer_id);
        if let Some(member_offers) = self.member_offers.get_mut(&terms.member_id) {
            member_offers.push(offer_id);
        } else if !is_in_share && !self.tracked_offer_ids.contains(&offer_id) {
            return;
        }
        if is_in_share && status == Status::Open {
            self.open_offers.insert_offer(offer_id);
        }
        self.offers.insert(
            offer_id,
            Offer {
                version,
                first_version: version,
                terms_version,
                filled_quantity,
                status,
                terms: terms.clone(),
            },
        );
    }

    /// Applies a change from the feed, even an invalid one, so that one defect is reported once.
    pub fn apply_change(&mut self, revision: u64, next: &OfferState, report: &mut Report) {
        let is_in_share = self.share.contains_offer(next.offer_id);
        if is_in_share && next.version != revision {
            let message = format!("the version of {next:?} is not its transaction's revision {revision}");
            report.add_violation(ViolationKind::VersionRegression, message);
        }
        let Some(offer) = self.offers.get_mut(&next.offer_id) else {
            let is_post = next.terms.is_some() && next.filled_quantity == 0 && next.status == Status::Open;
            if is_in_share && !is_post && self.is_absence_certain(next.offer_id) {
                report.add_violation(ViolationKind::InvalidCommit, format!("{next:?} changes no open offer"));
            } else if is_in_share && !is_post {
                report.add_unverified(format!("{next:?} changes an offer that predates the history"));
            }
            return self.insert_offer(next, if is_post { revision } else { 0 });
        };
        if is_in_share {
            if let Some(kind) = offer.find_invalid_change(next) {
                report.add_violation(kind, format!("revision {revision} changed {offer:?} to {next:?}"));
            }
            match (offer.status == Status::Open, next.status == Status::Open) {
                (true, false) => self.open_offers.remove_offer(next.offer_id),
                (false, true) => self.open_offers.insert_offer(next.offer_id),
                _ => {}
            }
        }
        if next.filled_quantity == offer.filled_quantity {
            offer.terms_version = revision;
        }
        if let Some(terms) = &next.terms {
            offer.terms.clone_from(terms);
        }
        (offer.version, offer.filled_quantity, offer.status) =
            (next.version, next.filled_quantity, next.status);
    }
}
