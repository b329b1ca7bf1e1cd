//! The state of one replica, in memory: the latest version of each offer, and the result of each request id.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use folkring_checker::event::{Operation, Terms};
use folkring_peers::record::{Change, Offer};
use folkring_peers::verdict::{Rejection, Verdict};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use crate::wire::Write;

/// The commit of one request.
#[derive(Clone, Serialize, Deserialize)]
pub struct Decision {
    #[serde(with = "postcard::fixint::le")]
    request_id: u128,
    body_hash: u64,
    pub change: Change,
}

impl Decision {
    pub fn new(write: &Write, change: Change) -> Self {
        Self { request_id: write.request_id, body_hash: FxBuildHasher.hash_one(&write.operation), change }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct LogBatch {
    pub decisions: Vec<Decision>,
    /// The votes of two-phase commit: a request id and the offer that it locked.
    pub prepared_locks: Vec<(u128, u64)>,
    /// Offers that another shard's decision changed.
    pub committed_offers: Vec<Offer>,
}

impl LogBatch {
    pub fn is_empty(&self) -> bool {
        self.decisions.is_empty() && self.prepared_locks.is_empty() && self.committed_offers.is_empty()
    }
}

/// The existing offers that `operation` names.
pub fn list_offer_ids(operation: &Operation) -> impl Iterator<Item = u64> {
    let (offer_id, legs) = match operation {
        Operation::Post(_) | Operation::CancelAll { .. } => (None, &[][..]),
        Operation::Edit(edit) => (Some(edit.offer_id), &[][..]),
        Operation::Fill { offer_id, .. } | Operation::Cancel { offer_id, .. } => (Some(*offer_id), &[][..]),
        Operation::Propose { legs, .. } => (None, &legs[..]),
        Operation::Put(_) | Operation::ReopenableCancel { .. } | Operation::SuspensionCancel { .. } => {
            unreachable!("the generator uses no keys and suspends no member")
        }
    };
    offer_id.into_iter().chain(legs.iter().map(|leg| leg.offer_id))
}

/// An offer id is `index * shard_count + shard_index`, so a lookup is one array access.
pub struct Store {
    pub shard_index: usize,
    pub shard_count: usize,
    pub revision: u64,
    pub offers: Vec<Option<Offer>>,
    /// Ids are ordered by time, so a B-tree is accessed near one edge, and it never pauses to grow.
    decisions: BTreeMap<u128, (u64, Change)>,
}

impl Store {
    pub fn new(shard_index: usize, shard_count: usize) -> Self {
        Self { shard_index, shard_count, revision: 0, offers: vec![None], decisions: BTreeMap::new() }
    }

    pub fn find_shard(&self, offer_id: u64) -> usize {
        offer_id as usize % self.shard_count
    }

    pub fn get_offer(&self, offer_id: u64) -> Option<Offer> {
        *self.offers.get(offer_id as usize / self.shard_count)?
    }

    /// Reserves an id for the offer.
    pub fn create_offer(&mut self, terms: &Terms) -> Offer {
        self.offers.push(None);
        Offer::from_terms(((self.offers.len() - 1) * self.shard_count + self.shard_index) as u64, terms)
    }

    /// Stores `offer` if it belongs to this shard and is the newest version.
    pub fn put_offer(&mut self, offer: Offer) {
        let is_newest =
            |store: &Self| store.get_offer(offer.offer_id).is_none_or(|old| old.version < offer.version);
        if self.find_shard(offer.offer_id) == self.shard_index && is_newest(self) {
            let index = offer.offer_id as usize / self.shard_count;
            self.offers.resize(self.offers.len().max(index + 1), None);
            self.offers[index] = Some(offer);
        }
    }

    pub fn apply_decision(&mut self, decision: Decision) {
        decision.change.offers.iter().for_each(|&offer| self.put_offer(offer));
        self.revision = self.revision.max(decision.change.revision);
        self.decisions.insert(decision.request_id, (decision.body_hash, decision.change));
    }

    /// The verdict for `write` if its id has committed.
    pub fn find_verdict(&self, write: &Write) -> Option<Verdict> {
        let (body_hash, change) = self.decisions.get(&write.request_id)?;
        let is_retry = *body_hash == FxBuildHasher.hash_one(&write.operation);
        Some(if is_retry {
            Verdict::Committed(change.clone())
        } else {
            Verdict::Rejected(Rejection::IdConflict)
        })
    }
}
