//! The committed log as its consumers see it. They know nothing of Raft.

mod decoding;

use std::sync::Arc;

use bytes::Bytes;
use folkring_book::limits::MAX_LEG_COUNT;
use folkring_book::{
    Fill, Good, MemberId, Offer, OfferChange, OfferId, OfferState, OfferStatus, Receipt, Rejection,
    RequestId, RequestKey, Revision, Slot, Subject, UnixMillis, append_constraints,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::decoding::take_transaction;
use crate::ClusterMap;
use crate::codec::{append_value, append_varints, decode_value, take_value, take_varint};

/// The variants of [`Detail`] that are encoded and decoded without serde.
const TERMS_VARIANT_INDEX: u8 = 0;
const LOOP_VARIANT_INDEX: u8 = 4;

/// The state of the log after one entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub index: u64,
    /// The last revision up to and including this entry.
    pub revision: Revision,
    /// Chains all entries so far. Two positions with one index and different hashes are a fork.
    #[serde(with = "postcard::fixint::le")]
    pub hash: u64,
}

impl Position {
    /// The position before the first entry of a restore epoch. That entry carries the cluster map.
    pub fn from_epoch(epoch: u32) -> Self {
        Self { index: 0, revision: Revision::from_epoch(epoch), hash: 0 }
    }
}

/// One log entry, or the slice of it that touches some slots.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommittedBatch {
    pub previous: Position,
    /// One index after `previous`, except in a slice that also covers entries without data for its slots.
    pub position: Position,
    /// Monotonic, and supported by the clocks of a majority of sequencers.
    pub log_time: UnixMillis,
    /// Takes effect after the transactions. Every slice carries it.
    pub control: Option<Control>,
    /// Encoded [`Transaction`]s in revision order.
    pub transactions: Bytes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Control {
    Map(Arc<ClusterMap>),
    /// UUIDv7 ids older than this time may be forgotten, and are never executed.
    IdHorizon(UnixMillis),
    /// Every replica reports its state hash at this position.
    CompareHashes,
    /// Fills, receipts and closed offers older than this time may be deleted, and no cancel refers to such an offer.
    FillHorizon(UnixMillis),
}

impl CommittedBatch {
    pub fn decode_transactions(&self) -> impl Iterator<Item = Transaction<'_>> {
        let mut rest = &self.transactions[..];
        std::iter::from_fn(move || (!rest.is_empty()).then(|| take_transaction(&mut rest)))
    }

    /// The approximate size in memory, for buffer limits.
    pub fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.transactions.len()
    }
}

/// A request id with the hash of the body that it was used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestDigest {
    pub key: RequestKey,
    #[serde(with = "postcard::fixint::le")]
    pub body_hash: u64,
}

/// Self-contained: every shard that it touches receives all of it and asks no other shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transaction<'a> {
    pub revision: Revision,
    /// `None` for an expiry, and for each part of a cancel-all but the last.
    pub request: Option<RequestDigest>,
    /// In leg order for a loop.
    pub changes: SmallVec<[Change; MAX_LEG_COUNT]>,
    #[serde(borrow)]
    pub detail: Detail<'a>,
}

/// Appends the encoding of a [`Transaction`] without building one, because the one leader encodes them all.
#[inline]
pub fn append_transaction(
    buffer: &mut Vec<u8>,
    revision: Revision,
    request: Option<&RequestDigest>,
    changes: impl Iterator<Item = Change> + Clone,
    detail: &Detail,
) {
    append_varints(buffer, [revision.0, request.is_some().into()]);
    if let Some(&RequestDigest { key: RequestKey { high, low, slot, time_s }, body_hash }) = request {
        buffer.extend_from_slice([high.to_le_bytes(), low.to_le_bytes()].as_flattened());
        append_varints(buffer, [slot.0.into(), time_s.is_some().into()]);
        append_varints(buffer, time_s);
        buffer.extend_from_slice(&body_hash.to_le_bytes());
    }
    append_varints(buffer, [changes.clone().count() as u64]);
    for Change { offer_id, previous_version, quantity, filled_quantity, status } in changes {
        append_varints(buffer, [offer_id.0, previous_version.0, quantity, filled_quantity]);
        buffer.push(status as u8);
    }
    let append_bytes = |buffer: &mut Vec<u8>, bytes: &[u8]| {
        append_varints(buffer, [bytes.len() as u64]);
        buffer.extend_from_slice(bytes);
    };
    match *detail {
        Detail::Terms(LoggedTerms { lot_size, minimum_fill, expires_at, identity, wants }) => {
            buffer.push(TERMS_VARIANT_INDEX);
            append_constraints(buffer, lot_size, minimum_fill, expires_at);
            append_bytes(buffer, identity);
            append_bytes(buffer, wants);
        }
        Detail::Loop { body } => {
            buffer.push(LOOP_VARIANT_INDEX);
            append_bytes(buffer, body);
        }
        _ => append_value(buffer, detail),
    }
}

/// An offer after a transaction. Its new version is the transaction's revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub offer_id: OfferId,
    /// 0 for a post.
    pub previous_version: Revision,
    pub quantity: u64,
    pub filled_quantity: u64,
    pub status: OfferStatus,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Detail<'a> {
    /// A post or an edit of one offer.
    #[serde(borrow)]
    Terms(LoggedTerms<'a>),
    OwnerFill {
        quantity: u64,
    },
    /// Has no change if the offer was already closed.
    Cancel {
        offer_id: OfferId,
    },
    /// A cancel-all or an expiry, with any number of changes.
    CloseOffers,
    /// `body` is an encoded [`LoopBody`].
    Loop {
        #[serde(serialize_with = "crate::codec::serialize_bytes")]
        body: &'a [u8],
    },
    /// A rejection whose cause could disappear, recorded under the request id. It has no change.
    Rejection(Box<Rejection>),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoggedTerms<'a> {
    pub lot_size: u64,
    pub minimum_fill: u64,
    pub expires_at: Option<UnixMillis>,
    /// An encoded `OfferIdentity`.
    #[serde(serialize_with = "crate::codec::serialize_bytes")]
    pub identity: &'a [u8],
    /// Encoded `Wants`.
    #[serde(serialize_with = "crate::codec::serialize_bytes")]
    pub wants: &'a [u8],
}

impl LoggedTerms<'_> {
    pub fn build_state(&self, revision: Revision, change: &Change) -> OfferState {
        OfferState {
            version: revision,
            terms_version: revision,
            quantity: change.quantity,
            filled_quantity: change.filled_quantity,
            lot_size: self.lot_size,
            minimum_fill: self.minimum_fill,
            expires_at: self.expires_at,
            status: change.status,
        }
    }

    pub fn build_offer(&self, revision: Revision, change: &Change) -> Offer {
        let state = self.build_state(revision, change);
        Offer::from_parts(change.offer_id, decode_value(self.identity), decode_value(self.wants), &state)
    }
}

impl Transaction<'_> {
    /// The slots whose shards store part of this transaction. A slot can repeat.
    pub fn list_slots(&self) -> impl Iterator<Item = Slot> + '_ {
        let offer_slots = self.changes.iter().map(|change| change.offer_id.slot());
        self.request.iter().map(|request| request.key.slot).chain(offer_slots)
    }

    /// The transaction as the change feed shows it.
    pub fn list_offer_changes(&self) -> impl Iterator<Item = OfferChange> + '_ {
        self.changes.iter().map(|change| match &self.detail {
            Detail::Terms(terms) => OfferChange::Whole(terms.build_offer(self.revision, change)),
            _ => OfferChange::Progress {
                offer_id: change.offer_id,
                version: self.revision,
                filled_quantity: change.filled_quantity,
                status: change.status,
            },
        })
    }
}

/// The part of a receipt that the certifier does not read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoopBody {
    pub proposal_id: RequestId,
    pub solver: Subject,
    pub legs: SmallVec<[LoopLeg; MAX_LEG_COUNT]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoopLeg {
    pub member_id: MemberId,
    pub give_good: Good,
    pub quantity: u64,
}

/// A [`LoopBody`] of which only the legs are decoded.
pub struct EncodedLoop<'a> {
    /// An encoded `RequestId`.
    pub proposal_id: &'a [u8],
    pub legs: SmallVec<[LoopLeg; MAX_LEG_COUNT]>,
}

impl<'a> EncodedLoop<'a> {
    pub fn new(body: &'a [u8]) -> Self {
        let rest = &mut &body[..];
        take_value::<RequestId>(rest);
        let proposal_id = &body[..body.len() - rest.len()];
        let _solver: &[u8] = take_value(rest);
        let legs = (0..take_varint(rest)).map(|_| LoopLeg {
            member_id: MemberId(take_varint(rest)),
            give_good: Good(take_varint(rest) as u32),
            quantity: take_varint(rest),
        });
        Self { proposal_id, legs: legs.collect() }
    }
}

/// The fill of the leg at `leg_index`, which receives what the previous leg gives.
pub fn build_fill(legs: &[LoopLeg], leg_index: usize, (offer_id, version): (OfferId, Revision)) -> Fill {
    let (leg, giver) = (legs[leg_index], legs[leg_index.checked_sub(1).unwrap_or(legs.len() - 1)]);
    Fill {
        offer_id,
        version,
        member_id: leg.member_id,
        give_good: leg.give_good,
        give_quantity: leg.quantity,
        receive_good: giver.give_good,
        receive_quantity: giver.quantity,
    }
}

impl LoopBody {
    /// `spent_versions` gives each leg's offer and the version that it committed against.
    pub fn into_receipt(
        self,
        revision: Revision,
        committed_at: UnixMillis,
        spent_versions: impl Iterator<Item = (OfferId, Revision)>,
    ) -> Receipt {
        let fills =
            spent_versions.zip(0..self.legs.len()).map(|(spent, index)| build_fill(&self.legs, index, spent));
        Receipt {
            fills: fills.collect(),
            proposal_id: self.proposal_id,
            solver: self.solver,
            revision,
            committed_at,
        }
    }
}
