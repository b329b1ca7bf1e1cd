//! A copy of the offers and request ids that a watch keeps current, as in the Kubernetes API server.
//!
//! Nine in ten proposals are stale, and reading their legs from etcd costs more than all writes. The cache
//! holds a prefix of the history, so an offer that a request superseded never appears without that request's id.

use anyhow::Result;
use bytes::Buf;
use folkring_checker::event::Operation;
use folkring_peers::record::{Change, Offer};
use folkring_peers::verdict::{Rejection, Verdict};
use std::collections::BTreeMap;

use super::api::KeyValue;
use super::keys::{REQUEST_KEYS, decode_request};
use crate::driver::Job;

/// B-trees never pause to grow.
#[derive(Default)]
pub struct Cache {
    offers: BTreeMap<u64, Offer>,
    /// The body hash and the change of each request id.
    requests: BTreeMap<u128, (u64, Change)>,
}

impl Cache {
    pub fn apply_entry(&mut self, entry: &KeyValue) -> Result<()> {
        let request_id = (&entry.key[REQUEST_KEYS[0].len()..]).try_get_u128()?;
        let (body_hash, change) = decode_request(entry)?;
        self.offers.extend(change.list_changed_offers().map(|offer| (offer.offer_id, offer)));
        self.requests.insert(request_id, (body_hash, change));
        Ok(())
    }

    /// The verdict for `job` if its id has committed.
    pub fn find_verdict(&self, job: &Job) -> Option<Verdict> {
        Some(match self.requests.get(&job.request_id)? {
            (body_hash, change) if *body_hash == job.body_hash => Verdict::Committed(change.clone()),
            _ => Verdict::Rejected(Rejection::IdConflict),
        })
    }

    /// The offers that `job` names or posts. Returns `None` if the cache lacks an offer or a named version.
    pub fn find_offers(&self, job: &Job) -> Option<Vec<Offer>> {
        if let Operation::Post(terms) = &*job.operation {
            return Some(vec![Offer::from_terms(job.offer_id, terms)]);
        }
        let offers: Vec<_> = job
            .list_offer_ids()
            .map(|offer_id| self.offers.get(&offer_id).copied())
            .collect::<Option<_>>()?;
        job.list_legs().iter().zip(&offers).all(|(leg, offer)| offer.version >= leg.version).then_some(offers)
    }
}
