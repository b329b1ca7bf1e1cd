//! The committed log as its consumers see it. They know nothing of Raft.

mod decoding;
mod encoding;
mod frames;
mod generation;
mod positions;
mod projection;
mod request;
mod slicing;
pub(crate) mod tag;
#[cfg(test)]
pub(crate) mod tests;
mod visitor;

use std::sync::Arc;

use bytes::Bytes;
use folkring_book::limits::MAX_LEG_COUNT;
use folkring_book::varint::take_varint_if;
use folkring_book::{
    Fill, Good, MemberId, Offer, OfferChange, OfferId, OfferState, OfferStatus, Receipt, Rejection,
    RequestId, RequestKey, Revision, Slot, Subject, UnixMillis,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::decoding::{TransactionReader, take_transaction};
pub use self::encoding::{Record, TransactionWriter};
pub use self::frames::{FeedBlock, FeedBlockBuilder, MAX_FRAME_ROW_COUNT, merge_feed_blocks};
pub use self::generation::LogGeneration;
pub use self::positions::RecentPositions;
pub use self::projection::Projection;
pub use self::request::{LoggedRequest, RequestDigest};
pub use self::slicing::{SliceIndex, append_slice, slice_batch, slice_batches};
pub use self::visitor::ChangeVisitor;
use crate::ClusterMap;
use crate::codec::{decode_value, take_slice, take_varint};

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
    /// Supported by the clocks of a majority of sequencers. It decreases only with a [`crate::map::TimeRewind`].
    pub log_time: UnixMillis,
    /// Takes effect after the transactions. Every slice carries it.
    pub control: Option<Control>,
    /// [`Transaction`]s in revision order, from a [`TransactionWriter`], or their [`FeedBlock`]s. Empty if there is none.
    pub transactions: Bytes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Control {
    Map(Arc<ClusterMap>),
    /// UUIDv7 ids older than this time may be deleted, and are not executed.
    IdHorizon(UnixMillis),
    /// Every replica reports its state hash at this position.
    CompareHashes,
    /// Fills, receipts and closed offers older than this time may be deleted, and no cancel refers to such an offer.
    FillHorizon(UnixMillis),
    /// Copies of the unstable transactions that created the versions which this entry spends. Only a recovery of the
    /// sequencers' log reads them.
    Dependencies(Arc<Vec<EntryExcerpt>>),
    /// This entry is the first of a Raft term. A recovery of a lost log learns from it which entries that term replaced.
    TermStart(u64),
    /// The batch has only one stripe's transactions, and these stripes have any. A subscriber merges their parts, so
    /// this is never stored.
    Part(crate::stripe::StripeSet),
}

/// Some transactions of one log entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EntryExcerpt {
    pub index: u64,
    /// The last revision of the whole entry.
    pub revision: Revision,
    pub log_time: UnixMillis,
    pub transactions: Bytes,
}

impl EntryExcerpt {
    pub fn get_first_revision(&self) -> Revision {
        TransactionReader::new(&self.transactions)
            .take_record()
            .map_or(self.revision, |(record, _)| record.revision)
    }
}

impl CommittedBatch {
    pub fn starts_generation(&self) -> bool {
        LogGeneration::from_index(self.previous.index) < LogGeneration::from_index(self.position.index)
    }

    /// Such an entry shows that the cluster is under load, so that another will follow in the next tick.
    pub fn has_several_transactions(&self) -> bool {
        self.position.revision.0 > self.previous.revision.0 + 1
    }

    /// The approximate size in memory, for buffer limits.
    pub fn count_bytes(&self) -> usize {
        let copied_bytes: usize = self.get_dependencies().iter().map(|copy| copy.transactions.len()).sum();
        size_of::<Self>() + self.transactions.len() + copied_bytes
    }

    pub fn get_dependencies(&self) -> &[EntryExcerpt] {
        if let Some(Control::Dependencies(copies)) = &self.control { copies } else { &[] }
    }

    pub fn remove_dependencies(&mut self) {
        self.control.take_if(|control| matches!(control, Control::Dependencies(_)));
    }
}

/// Self-contained: every shard that it touches receives all of it and asks no other shard.
#[derive(Clone, Debug, PartialEq)]
pub struct Transaction<'a> {
    pub revision: Revision,
    /// `None` for an expiry, and for each part of a cancel-all but the first and the last.
    pub request: Option<LoggedRequest>,
    /// In leg order for a loop.
    pub changes: SmallVec<[Change; MAX_LEG_COUNT]>,
    pub detail: Detail<'a>,
}

/// An offer after a transaction. Its new version is the transaction's revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change {
    pub offer_id: OfferId,
    /// 0 for a post.
    pub previous_version: Revision,
    pub quantity: u64,
    pub filled_quantity: u64,
    /// The part of `filled_quantity` that this transaction filled.
    pub fill_quantity: u64,
    pub status: OfferStatus,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Detail<'a> {
    /// A post or an edit of one offer, or a put that had the effect of one.
    Terms(LoggedTerms<'a>),
    OwnerFill,
    /// Has no change if the offer was already closed.
    Cancel {
        offer_id: OfferId,
        /// A `ReopenableCancel` has closed the offer.
        is_reopenable: bool,
        /// A `KeyedCancel` has found the offer closed.
        is_late: bool,
    },
    /// A cancel-all or an expiry, with any number of changes.
    CloseOffers,
    /// `body` is an encoded [`LoopBody`], unless a [`Projection`] has emptied it.
    Loop {
        body: &'a [u8],
    },
    /// A rejection whose cause could disappear, recorded under the request id. It has no change.
    Rejection(Box<Rejection>),
    /// A put that has no change. `offer` is the encoded `StoredOffer` of its result, which a replica may no longer have.
    UnchangedOffer {
        offer: &'a [u8],
        /// The put has given its key to that offer, which is closed.
        is_adoption: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LoggedTerms<'a> {
    pub lot_size: u64,
    pub minimum_fill: u64,
    pub expires_at: Option<UnixMillis>,
    /// An encoded `OfferIdentity`.
    pub identity: &'a [u8],
    /// Encoded `Wants`.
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
        self.request.iter().map(|request| request.slot).chain(offer_slots)
    }

    /// Returns `None` unless the transaction is a loop with its body.
    pub fn build_receipt(&self, committed_at: UnixMillis) -> Option<Receipt> {
        let Detail::Loop { body: body @ [_, ..] } = self.detail else { return None };
        let spends = self.changes.iter().map(Change::to_spend);
        Some(decode_value::<LoopBody>(body).into_receipt(self.revision, committed_at, spends))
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
}

/// The part of a leg that the certifier reads.
#[derive(Clone, Copy, Debug)]
pub struct Spend {
    pub offer_id: OfferId,
    /// The version that the leg committed against.
    pub version: Revision,
    pub quantity: u64,
}

impl Change {
    pub fn to_spend(&self) -> Spend {
        Spend { offer_id: self.offer_id, version: self.previous_version, quantity: self.fill_quantity }
    }
}

/// A [`LoopBody`] of which only the legs are decoded.
pub struct EncodedLoop<'a> {
    /// An encoded `RequestId`.
    pub proposal_id: &'a [u8],
    /// Without its length.
    pub solver: &'a [u8],
    pub legs: SmallVec<[LoopLeg; MAX_LEG_COUNT]>,
}

impl<'a> EncodedLoop<'a> {
    #[inline]
    pub fn new(body: &'a [u8]) -> Self {
        const UUID_BYTES: u64 = 16;
        let rest = &mut &body[..];
        let is_uuid = take_varint(rest) == 0;
        let id_length = if is_uuid { UUID_BYTES } else { take_varint(rest) };
        take_slice(rest, id_length);
        let (proposal_id, solver_length) = (&body[..body.len() - rest.len()], take_varint(rest));
        let mut decoded =
            Self { proposal_id, solver: take_slice(rest, solver_length), legs: SmallVec::new() };
        for _ in 0..take_varint(rest) {
            let (member_id, give_good) = (take_varint_if(rest, true), take_varint_if(rest, true));
            decoded.legs.push(LoopLeg { member_id: MemberId(member_id), give_good: Good(give_good as u32) });
        }
        decoded
    }
}

/// The fill of the leg at `leg_index`, which receives what the previous leg gives.
pub fn build_fill(legs: &[LoopLeg], leg_index: usize, get_spend: impl Fn(usize) -> Spend) -> Fill {
    let giver_index = leg_index.checked_sub(1).unwrap_or(legs.len() - 1);
    let (leg, Spend { offer_id, version, quantity }) = (legs[leg_index], get_spend(leg_index));
    Fill {
        offer_id,
        version,
        member_id: leg.member_id,
        give_good: leg.give_good,
        give_quantity: quantity,
        receive_good: legs[giver_index].give_good,
        receive_quantity: get_spend(giver_index).quantity,
    }
}

impl LoopBody {
    /// The key of the proposal id in an encoded `body`.
    fn compute_request_key(body: &[u8]) -> RequestKey {
        let (proposal_id, solver): (RequestId, &str) = decode_value(body);
        RequestKey::new(solver, None, &proposal_id)
    }

    pub fn into_receipt(
        self,
        revision: Revision,
        committed_at: UnixMillis,
        spends: impl Iterator<Item = Spend>,
    ) -> Receipt {
        let spends: SmallVec<[Spend; MAX_LEG_COUNT]> = spends.collect();
        let fills =
            (0..spends.len()).map(|leg_index| build_fill(&self.legs, leg_index, |index| spends[index]));
        Receipt {
            fills: fills.collect(),
            proposal_id: self.proposal_id,
            solver: self.solver,
            revision,
            committed_at,
        }
    }
}
