//! A copy of the offers and request ids that a watch keeps current, as in the Kubernetes API server.
//!
//! Nine in ten proposals are stale, and reading their legs from etcd costs more than all writes. The cache
//! holds a prefix of the history, so an offer that a request superseded never appears without that request's id.
//! All requests of a batch share one etcd revision, so the cache numbers them in the order of the watch.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use bytes::Buf;
use folkring_peers::record::{Change, Offer};
use folkring_peers::verdict::{Rejection, Verdict};

use super::api::KeyValue;
use super::keys::{PENDING_VERSION, REQUEST_KEYS};
use crate::driver::Job;

/// B-trees never pause to grow.
#[derive(Default)]
pub struct Cache {
    pub etcd_revision: i64,
    /// The change of revision 1 comes first.
    pub changes: Vec<Change>,
    /// Each offer with its `mod_revision`.
    pub offers: BTreeMap<u64, (Offer, i64)>,
    /// The body hash of each request id, and its index in `changes`.
    requests: BTreeMap<u128, (u64, usize)>,
}

impl Cache {
    pub fn apply_entry(&mut self, entry: &KeyValue) -> Result<()> {
        let (mut request_id, mut value) = (&entry.key[REQUEST_KEYS[0].len()..], &entry.value[..]);
        self.requests.insert(request_id.try_get_u128()?, (value.try_get_u64()?, self.changes.len()));
        let mut change = Change { revision: self.changes.len() as u64 + 1, offers: Vec::new() };
        while !value.is_empty() {
            let mut offer = Offer::decode(&mut value)?;
            if offer.version == PENDING_VERSION {
                offer.version = change.revision;
                self.offers.insert(offer.offer_id, (offer, entry.mod_revision));
            }
            change.offers.push(offer);
        }
        self.changes.push(change);
        self.etcd_revision = entry.mod_revision;
        Ok(())
    }

    /// The verdict for `job` if its id has committed.
    pub fn find_verdict(&self, job: &Job) -> Option<Verdict> {
        Some(match *self.requests.get(&job.request_id)? {
            (body_hash, index) if body_hash == job.body_hash => {
                Verdict::Committed(self.changes[index].clone())
            }
            _ => Verdict::Rejected(Rejection::IdConflict),
        })
    }

    /// Decodes the entry of an offer key. Only the version comes from the cache.
    pub fn decode_offer(&self, entry: &KeyValue) -> Result<Offer> {
        let offer = Offer::decode(&mut &entry.value[..])?;
        let (cached_offer, _) = (self.offers.get(&offer.offer_id))
            .filter(|(_, mod_revision)| *mod_revision == entry.mod_revision)
            .with_context(|| {
                format!("the cache lacks mod_revision {} of offer {}", entry.mod_revision, offer.offer_id)
            })?;
        Ok(Offer { version: cached_offer.version, ..offer })
    }
}
