//! The request id and body hash of a candidate or transaction.
//!
//! Both are hashes, so they do not compress, and together they are as large as the rest of a post. Where the
//! transaction itself states what was hashed, the proxy omits the hash and the one shard that stores the result
//! computes it again. Every comparison that decides a result still uses the full width.

use folkring_book::{
    Edit, Effect, Leg, Offer, OfferStatus, OfferTerms, Operation, Proposal, RequestKey, Slot, StateEdit,
    VersionCheck,
};
use serde::{Deserialize, Serialize};

use super::{Detail, LoopBody, Transaction};
use crate::codec::{append_delta, take_array, take_delta};

// Flags of 0 mean that there is no request.
const TIME_MASK: u8 = 3;
const WITHOUT_TIME: u8 = 1;
const AT_BASE_TIME: u8 = 2;
const AT_OTHER_TIME: u8 = 3;
const HAS_KEY_SUFFIX: u8 = 4;
const HAS_BODY_HASH: u8 = 8;

/// A request id with the hash of the body that it was used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestDigest {
    pub key: RequestKey,
    #[serde(with = "postcard::fixint::le")]
    pub body_hash: u64,
}

/// A [`RequestDigest`] without the parts that its transaction implies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoggedRequest {
    pub slot: Slot,
    /// The low 32 bits of the key, for filters in which a collision only costs time.
    pub fingerprint: u32,
    /// The other 96 bits. `None` only for a loop, whose body has the solver and the proposal id.
    pub key_suffix: Option<(u32, u64)>,
    pub time_s: Option<u64>,
    /// `None` if the transaction states the whole operation.
    pub body_hash: Option<u64>,
}

impl From<RequestDigest> for LoggedRequest {
    fn from(RequestDigest { key, body_hash }: RequestDigest) -> Self {
        Self {
            slot: key.slot,
            fingerprint: key.low as u32,
            key_suffix: Some(((key.low >> 32) as u32, key.high)),
            time_s: key.time_s,
            body_hash: Some(body_hash),
        }
    }
}

impl LoggedRequest {
    /// Omits what [`Transaction::compute_request_key`] and [`Transaction::compute_body_hash`] can restore.
    /// Every leg of a proposal must name its validated version. The operations below then fail only for
    /// permanent causes, so they are never logged as a [`Detail::Rejection`], which implies neither hash.
    pub fn omit_implied_hashes(self, operation: &Operation) -> Self {
        match operation {
            Operation::Post(_) => Self { body_hash: None, ..self },
            Operation::Edit { edit: Edit { state, wants: Some(_), client_reference: None }, .. }
                if *state == StateEdit::default() =>
            {
                Self { body_hash: None, ..self }
            }
            Operation::Propose(Proposal { legs, version_check: VersionCheck::Exact, dry_run: false }) => {
                let has_want_indexes = legs.iter().any(|leg| leg.want_index != 0);
                Self { key_suffix: None, body_hash: self.body_hash.filter(|_| has_want_indexes), ..self }
            }
            _ => self,
        }
    }

    /// The `body_hash` that [`Self::omit_implied_hashes`] omitted from the request that had `effect`, or
    /// that of a cancel, which only the history omits.
    pub fn compute_implied_body_hash(effect: &Effect) -> u64 {
        let operation = match effect.clone() {
            Effect::Offer(Offer { member_id, offer_id, status: OfferStatus::Cancelled, .. }) => {
                Operation::Cancel { member_id, offer_id }
            }
            Effect::Offer(offer) if offer.offer_id.post_revision() == offer.version => {
                Operation::Post(OfferTerms {
                    member_id: offer.member_id,
                    give_good: offer.give_good,
                    quantity: offer.quantity,
                    wants: offer.wants,
                    lot_size: offer.lot_size,
                    minimum_fill: offer.minimum_fill,
                    expires_at: offer.expires_at,
                    client_reference: offer.client_reference,
                })
            }
            Effect::Offer(Offer { member_id, offer_id, wants, .. }) => {
                Operation::Edit { member_id, offer_id, edit: Edit { wants: Some(wants), ..Edit::default() } }
            }
            Effect::Receipt(receipt) => {
                let legs = receipt.fills.iter().map(|fill| Leg {
                    offer_id: fill.offer_id,
                    version: fill.version,
                    quantity: fill.give_quantity,
                    want_index: 0,
                });
                Operation::Propose(Proposal {
                    legs: legs.collect(),
                    version_check: VersionCheck::Exact,
                    dry_run: false,
                })
            }
            Effect::CancelledAll | Effect::Put(..) => panic!("{effect:?} implies no body_hash"),
        };
        operation.compute_body_hash(&mut Vec::new())
    }

    /// Appends everything but the slot, and returns the flags that [`Self::take_from`] needs.
    #[inline(always)]
    pub(crate) fn append_to(&self, buffer: &mut Vec<u8>, base_time_s: u64) -> u8 {
        buffer.extend_from_slice(&self.fingerprint.to_le_bytes());
        let mut flags = 0;
        if let Some((middle, high)) = self.key_suffix {
            buffer.extend_from_slice(&middle.to_le_bytes());
            buffer.extend_from_slice(&high.to_le_bytes());
            flags |= HAS_KEY_SUFFIX;
        }
        if let Some(body_hash) = self.body_hash {
            buffer.extend_from_slice(&body_hash.to_le_bytes());
            flags |= HAS_BODY_HASH;
        }
        match self.time_s {
            None => flags | WITHOUT_TIME,
            Some(time_s) if time_s == base_time_s => flags | AT_BASE_TIME,
            Some(time_s) => {
                append_delta(buffer, time_s, base_time_s);
                flags | AT_OTHER_TIME
            }
        }
    }

    #[inline(always)]
    pub(crate) fn take_from(bytes: &mut &[u8], flags: u8, slot: Slot, base_time_s: u64) -> Self {
        Self {
            slot,
            fingerprint: u32::from_le_bytes(take_array(bytes)),
            key_suffix: (flags & HAS_KEY_SUFFIX != 0)
                .then(|| (u32::from_le_bytes(take_array(bytes)), u64::from_le_bytes(take_array(bytes)))),
            body_hash: (flags & HAS_BODY_HASH != 0).then(|| u64::from_le_bytes(take_array(bytes))),
            time_s: match flags & TIME_MASK {
                AT_BASE_TIME => Some(base_time_s),
                AT_OTHER_TIME => Some(take_delta(bytes, base_time_s)),
                _ => None,
            },
        }
    }
}

impl Transaction<'_> {
    /// Returns `None` if there is no request.
    #[inline]
    pub fn compute_request_key(&self) -> Option<RequestKey> {
        let LoggedRequest { slot, fingerprint, key_suffix, time_s, .. } = self.request?;
        Some(match (key_suffix, &self.detail) {
            (Some((middle, high)), _) => {
                RequestKey { high, low: u64::from(middle) << 32 | u64::from(fingerprint), slot, time_s }
            }
            (None, Detail::Loop { body }) => LoopBody::compute_request_key(body),
            (None, detail) => {
                panic!("revision {} has no key_suffix and the detail {detail:?}", self.revision)
            }
        })
    }

    /// Returns `None` if there is no request. Only a retry needs it.
    pub fn compute_body_hash(&self) -> Option<u64> {
        let build_effect = || match &self.detail {
            Detail::Terms(terms) => Some(Effect::Offer(terms.build_offer(self.revision, &self.changes[0]))),
            _ => self.build_receipt(0).map(Effect::Receipt),
        };
        self.request?.body_hash.or_else(|| Some(LoggedRequest::compute_implied_body_hash(&build_effect()?)))
    }
}
