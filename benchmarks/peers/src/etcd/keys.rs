//! The keys and values in etcd, and the mapping from etcd's revisions to one revision per request.
//!
//! All requests of a batch share one etcd revision, which the client cannot know in advance. A stored value
//! therefore holds the request's index in its batch, and a reader combines it with the `mod_revision`.

use anyhow::Result;
use bytes::Buf;
use folkring_peers::record::{Change, Offer};

use super::api::KeyValue;

pub const MAX_BATCH_SIZE: u64 = 64;
const INDEX_FLAG: u64 = 1 << 63;
/// The range of all request keys.
pub const REQUEST_KEYS: [&[u8]; 2] = [b"r", b"s"];

pub fn encode_offer_key(offer_id: u64) -> Vec<u8> {
    [&b"o"[..], &offer_id.to_be_bytes()].concat()
}

pub fn encode_request_key(request_id: u128) -> Vec<u8> {
    [REQUEST_KEYS[0], &request_id.to_be_bytes()].concat()
}

/// The version to store for the request at `batch_index`.
pub fn encode_version(batch_index: usize) -> u64 {
    INDEX_FLAG | batch_index as u64
}

/// The last revision within `etcd_revision`. An empty store has etcd revision 1.
pub fn compute_last_revision(etcd_revision: i64) -> u64 {
    (etcd_revision as u64 - 1) * MAX_BATCH_SIZE
}

/// The etcd revision that contains `revision`.
pub fn compute_etcd_revision(revision: u64) -> i64 {
    revision.div_ceil(MAX_BATCH_SIZE) as i64 + 1
}

fn resolve_version(version: &mut u64, etcd_revision: i64) {
    if *version & INDEX_FLAG != 0 {
        *version = compute_last_revision(etcd_revision - 1) + 1 + (*version & !INDEX_FLAG);
    }
}

pub fn resolve_change(mut change: Change, etcd_revision: i64) -> Change {
    resolve_version(&mut change.revision, etcd_revision);
    change.offers.iter_mut().for_each(|offer| resolve_version(&mut offer.version, etcd_revision));
    change
}

pub fn decode_offer(entry: &KeyValue) -> Result<Offer> {
    let mut offer = Offer::decode(&mut &entry.value[..])?;
    resolve_version(&mut offer.version, entry.mod_revision);
    Ok(offer)
}

/// Returns the body hash and the change that are stored under a request key.
pub fn decode_request(entry: &KeyValue) -> Result<(u64, Change)> {
    let mut value = &entry.value[..];
    Ok((value.try_get_u64()?, resolve_change(Change::decode(value)?, entry.mod_revision)))
}
