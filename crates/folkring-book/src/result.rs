//! The outcomes of writes, and the records of cleared loops.

use serde::{Deserialize, Serialize};
use thiserror::Error;

use crate::{Good, MemberId, Offer, OfferId, PutResult, Rejection, RequestId, Revision, Subject, UnixMillis};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteResult {
    /// Durable on a majority of every touched shard.
    Committed(Commit),
    /// A dry run would have cleared.
    Valid { revision: Revision },
    /// This id with this body has not committed and never will.
    Rejected(Rejection),
    /// This attempt had no effect.
    Refused(Refusal),
    /// The write may have committed or may still commit.
    Unknown(UnknownCause),
    /// The dry run of a put would have had `put_result`. `offer` is the one that it found, unless it would create one.
    ValidPut { revision: Revision, put_result: PutResult, offer: Option<Box<Offer>> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub revision: Revision,
    pub effect: Effect,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    /// The offer after a post, edit, fill or cancel.
    Offer(Offer),
    Receipt(Receipt),
    /// Every offer of the member that was acknowledged before the call is closed.
    CancelledAll,
    /// The key's offer after a put.
    Put(PutResult, Offer),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Error, Serialize, Deserialize)]
pub enum Refusal {
    #[error("version {version} is beyond the commit revision {commit_revision}")]
    FutureVersion { leg_index: Option<u8>, version: Revision, commit_revision: Revision },
    #[error("the cluster is overloaded; retry with the same id after a delay")]
    Overloaded,
    #[error("a required part of the cluster is unavailable; retry with the same id")]
    Unavailable,
    #[error("a shard's disk is full and accepts only cancels; retry with the same id later")]
    DiskFull,
    #[error(
        "the request refers to archived history, and the archive is unavailable; retry with the same id later"
    )]
    ArchiveUnavailable,
    #[error(
        "the offer's expires_at lies inside a jump of the cluster's clocks, so it can only be cancelled until the clocks are \
         corrected, the jump has lasted an hour, or an operator runs `folkring cluster confirm-time`"
    )]
    ExpiryUnconfirmed { leg_index: Option<u8> },
    #[error("the market is halted, and accepts only cancels until an operator resumes it")]
    MarketHalted,
    #[error("member_id {member_id} is suspended until an operator resumes it")]
    MemberSuspended { member_id: MemberId, leg_index: Option<u8> },
    #[error(
        "the token's subject has a quota of writes_per_s 0, and can only cancel until an operator changes it"
    )]
    SubjectPaused,
    #[error(
        "the token's subject exceeds its quota of writes_per_s {writes_per_s}; retry with the same id after {retry_after_s} s"
    )]
    WriteRateExceeded { writes_per_s: u32, retry_after_s: u32 },
    #[error(
        "member_id {member_id} has reached the quota of open_offers_per_member {limit}; close an offer first"
    )]
    OpenOffersExceeded { member_id: MemberId, limit: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Error, Serialize, Deserialize)]
pub enum UnknownCause {
    #[error("the write is not acknowledged and may still commit; retry with the same id")]
    Timeout,
    #[error(
        "the time in the UUIDv7 id is more than id_retention_ms before the cluster's time, so the id is not executed; \
         if the id is new, compare the clock that generated it with cluster_time of GET /v1/gateways"
    )]
    IdExpired,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub proposal_id: RequestId,
    pub solver: Subject,
    pub revision: Revision,
    pub committed_at: UnixMillis,
    /// In leg order.
    pub fills: Vec<Fill>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fill {
    pub offer_id: OfferId,
    /// The version that the fill committed against.
    pub version: Revision,
    pub member_id: MemberId,
    pub give_good: Good,
    pub give_quantity: u64,
    pub receive_good: Good,
    /// 0 for an owner's fill.
    pub receive_quantity: u64,
}

/// One entry of a member's history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberFill {
    pub fill: Fill,
    pub revision: Revision,
    /// `None` for an owner's fill.
    pub proposal_id: Option<RequestId>,
    pub committed_at: UnixMillis,
    /// `None` for an owner's fill, and where a shard reads a fill that a release up to 0.2.0 has stored.
    pub neighbours: Option<Neighbours>,
}

/// The members of the next and of the previous leg of a loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Neighbours {
    pub give_to: MemberId,
    pub receive_from: MemberId,
}

impl Neighbours {
    #[inline]
    pub fn from_legs<T>(legs: &[T], leg_index: usize, get_member: impl Fn(&T) -> MemberId) -> Self {
        let (earlier, later) = (&legs[..leg_index], &legs[leg_index + 1..]);
        Self {
            give_to: get_member(later.first().unwrap_or(&legs[0])),
            receive_from: get_member(earlier.last().unwrap_or(&legs[legs.len() - 1])),
        }
    }
}

impl Receipt {
    pub fn get_neighbours(&self, leg_index: usize) -> Neighbours {
        Neighbours::from_legs(&self.fills, leg_index, |fill| fill.member_id)
    }

    pub fn list_member_fills(&self) -> impl Iterator<Item = MemberFill> {
        self.fills.iter().enumerate().map(|(leg_index, &fill)| MemberFill {
            fill,
            revision: self.revision,
            proposal_id: Some(self.proposal_id.clone()),
            committed_at: self.committed_at,
            neighbours: Some(self.get_neighbours(leg_index)),
        })
    }
}
