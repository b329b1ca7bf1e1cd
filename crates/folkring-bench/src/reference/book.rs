//! A serial in-memory clearing house for the operations that the generator sends.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use folkring_checker::event::{
    Commit, Edit, Fill, Leg, OfferState, Operation, Outcome, Status, Terms, VersionCheck, Wants,
};
use rustc_hash::FxBuildHasher;

use crate::system::{FeedFrame, Request, Response};

/// The ids of this many commits are remembered. An older id is answered with `ID_EXPIRED`.
const REMEMBERED_ID_COUNT: usize = 500_000;

#[derive(Clone, Debug)]
struct Offer {
    version: u64,
    terms_version: u64,
    member_id: u64,
    quantity: u64,
    filled_quantity: u64,
    expires_at_ms: u64,
    wants: Wants,
    give_good: u32,
    status: Status,
}

impl Offer {
    fn to_state(&self, offer_id: u64, has_terms: bool) -> OfferState {
        let Self { version, member_id, quantity, filled_quantity, give_good, status, .. } = *self;
        let terms = has_terms.then(|| Terms {
            member_id,
            give_good,
            quantity,
            wants: self.wants.clone(),
            expires_at_ms: self.expires_at_ms,
            ..Terms::default()
        });
        OfferState { offer_id, version, filled_quantity, status, terms }
    }

    fn check_fill(&self, quantity: u64) -> Result<(), &'static str> {
        check_condition(self.status == Status::Open, "OFFER_CLOSED")?;
        check_condition((1..=self.quantity - self.filled_quantity).contains(&quantity), "QUANTITY_EXCEEDED")
    }

    fn apply_fill(&mut self, quantity: u64) {
        self.filled_quantity += quantity;
        if self.filled_quantity == self.quantity {
            self.status = Status::Filled;
        }
    }
}

fn check_condition(holds: bool, reason: &'static str) -> Result<(), &'static str> {
    if holds { Ok(()) } else { Err(reason) }
}

/// A reason, and the index of the leg that caused it.
type Rejection = (&'static str, Option<u8>);

/// Executes requests one at a time. An offer's id is its position in the order of posts, from 1.
#[derive(Default)]
pub struct ReferenceBook {
    offers: Vec<Offer>,
    /// The changes since the last [`Self::take_frame`]. Its `last_revision` is the current revision.
    frame: FeedFrame,
    /// The body hash and result of recent commits. UUIDv7 ids sort by time.
    commits: BTreeMap<u128, Box<(u64, Commit)>>,
    newest_forgotten_id: u128,
    /// The `expires_at_ms` and the id of each offer whose expiry is still to come.
    expiries: BTreeSet<(u64, u64)>,
}

impl ReferenceBook {
    pub fn get_revision(&self) -> u64 {
        self.frame.last_revision
    }

    /// Returns the changes since the previous call.
    pub fn take_frame(&mut self) -> FeedFrame {
        let revision = self.get_revision();
        std::mem::replace(
            &mut self.frame,
            FeedFrame { after_revision: revision, last_revision: revision, offers: Vec::new() },
        )
    }

    pub fn list_open_offers(&self) -> impl Iterator<Item = OfferState> {
        let offers = self.offers.iter().zip(1..).filter(|(offer, _)| offer.status == Status::Open);
        offers.map(|(offer, offer_id)| offer.to_state(offer_id, true))
    }

    pub fn execute_request(&mut self, request: &Request<'_>) -> Response {
        let Request { tag, id, operation, .. } = *request;
        // The book has no clock, and a UUIDv7 begins with the time of its request in milliseconds.
        self.expire_offers((id >> 80) as u64);
        match self.commits.get(&id) {
            Some(entry) if entry.0 == FxBuildHasher.hash_one(operation) => {
                return Response::new(tag, Outcome::Committed(entry.1.clone()), "");
            }
            Some(_) => return Response::new(tag, Outcome::Rejected, "ID_CONFLICT"),
            None if id <= self.newest_forgotten_id => {
                return Response::new(tag, Outcome::Unknown, "ID_EXPIRED");
            }
            None => {}
        }
        let result = match operation {
            Operation::Propose { legs, version_check } => self.clear_loop(legs, *version_check),
            _ => self.execute_trader_operation(operation).map_err(|reason| (reason, None)),
        };
        match result {
            Ok(commit) => {
                self.commits.insert(id, Box::new((FxBuildHasher.hash_one(operation), commit.clone())));
                if self.commits.len() > REMEMBERED_ID_COUNT {
                    self.newest_forgotten_id = self.commits.pop_first().expect("the map is not empty").0;
                }
                Response::new(tag, Outcome::Committed(commit), "")
            }
            Err((reason, leg_index)) => {
                Response { leg_index, ..Response::new(tag, Outcome::Rejected, reason) }
            }
        }
    }

    fn expire_offers(&mut self, now_ms: u64) {
        while let Some(&(expires_at_ms, offer_id)) = self.expiries.first()
            && expires_at_ms <= now_ms
        {
            self.expiries.pop_first();
            if self.get_offer(offer_id).is_ok_and(|offer| offer.status == Status::Open) {
                self.change_offer(offer_id, |offer| offer.status = Status::Expired);
                self.frame.last_revision += 1;
            }
        }
    }

    fn get_offer(&self, offer_id: u64) -> Result<&Offer, &'static str> {
        self.offers.get((offer_id as usize).wrapping_sub(1)).ok_or("OFFER_NOT_FOUND")
    }

    fn get_owned_offer(&self, offer_id: u64, member_id: u64) -> Result<&Offer, &'static str> {
        Some(self.get_offer(offer_id)?).filter(|offer| offer.member_id == member_id).ok_or("NOT_OWNER")
    }

    /// Changes an offer at the next revision.
    fn change_offer(&mut self, offer_id: u64, change: impl FnOnce(&mut Offer)) {
        let offer = &mut self.offers[offer_id as usize - 1];
        offer.version = self.frame.last_revision + 1;
        change(offer);
        self.frame.offers.push(offer.to_state(offer_id, offer.terms_version == offer.version));
    }

    fn execute_trader_operation(&mut self, operation: &Operation) -> Result<Commit, &'static str> {
        let offer_id = match *operation {
            Operation::Post(Terms {
                member_id,
                give_good,
                quantity,
                ref wants,
                lot_size: 0,
                minimum_fill: 0,
                expires_at_ms,
            }) => {
                let (version, wants, status) = (self.get_revision() + 1, wants.clone(), Status::Open);
                self.offers.push(Offer {
                    version,
                    terms_version: version,
                    member_id,
                    quantity,
                    filled_quantity: 0,
                    expires_at_ms,
                    wants,
                    give_good,
                    status,
                });
                self.expiries
                    .extend((expires_at_ms > 0).then_some((expires_at_ms, self.offers.len() as u64)));
                self.change_offer(self.offers.len() as u64, |_| {});
                self.offers.len() as u64
            }
            Operation::Edit(Edit { offer_id, member_id, wants: Some(ref wants), .. }) => {
                check_condition(
                    self.get_owned_offer(offer_id, member_id)?.status == Status::Open,
                    "OFFER_CLOSED",
                )?;
                self.change_offer(offer_id, |offer| {
                    (offer.wants, offer.terms_version) = (wants.clone(), offer.version)
                });
                offer_id
            }
            Operation::Fill { offer_id, member_id, quantity } => {
                self.get_owned_offer(offer_id, member_id)?.check_fill(quantity)?;
                self.change_offer(offer_id, |offer| offer.apply_fill(quantity));
                offer_id
            }
            Operation::Cancel { offer_id, member_id } => {
                if self.get_owned_offer(offer_id, member_id)?.status == Status::Open {
                    self.change_offer(offer_id, |offer| offer.status = Status::Cancelled);
                }
                offer_id
            }
            _ => return Err("INVALID_ARGUMENT"),
        };
        self.frame.last_revision += 1;
        let offer = Some(self.get_offer(offer_id)?.to_state(offer_id, true));
        Ok(Commit { revision: self.get_revision(), offer, fills: Vec::new() })
    }

    pub(super) fn check_loop(
        &self,
        legs: &[Leg],
        version_check: VersionCheck,
    ) -> Result<Vec<Fill>, Rejection> {
        let mut fills = Vec::new();
        for index in 0..legs.len() {
            let fill =
                self.check_leg(legs, &fills, version_check).map_err(|reason| (reason, Some(index as u8)))?;
            fills.push(fill);
        }
        Ok(fills)
    }

    fn clear_loop(&mut self, legs: &[Leg], version_check: VersionCheck) -> Result<Commit, Rejection> {
        let fills = self.check_loop(legs, version_check)?;
        for leg in legs {
            self.change_offer(leg.offer_id, |offer| offer.apply_fill(leg.quantity));
        }
        self.frame.last_revision += 1;
        Ok(Commit { revision: self.get_revision(), offer: None, fills })
    }

    /// Checks the leg after those of `fills`.
    fn check_leg(
        &self,
        legs: &[Leg],
        fills: &[Fill],
        version_check: VersionCheck,
    ) -> Result<Fill, &'static str> {
        let (leg, previous) = (legs[fills.len()], legs[(fills.len() + legs.len() - 1) % legs.len()]);
        let offer = self.get_offer(leg.offer_id)?;
        let oldest_version =
            if version_check == VersionCheck::Exact { offer.version } else { offer.terms_version };
        check_condition((oldest_version..=offer.version).contains(&leg.version), "STALE_VERSION")?;
        offer.check_fill(leg.quantity)?;
        check_condition(fills.iter().all(|fill| fill.member_id != offer.member_id), "DUPLICATE_MEMBER")?;
        let want = offer.wants.get(leg.want_index as usize).ok_or("INVALID_ARGUMENT")?;
        check_condition(want.good == self.get_offer(previous.offer_id)?.give_good, "GOODS_MISMATCH")?;
        let received = u128::from(previous.quantity) * u128::from(want.limit_give);
        check_condition(
            received >= u128::from(leg.quantity) * u128::from(want.limit_receive),
            "PRICE_LIMIT_EXCEEDED",
        )?;
        Ok(Fill {
            offer_id: leg.offer_id,
            version: offer.version,
            member_id: offer.member_id,
            give_good: offer.give_good,
            give_quantity: leg.quantity,
            receive_good: want.good,
            receive_quantity: previous.quantity,
        })
    }
}
