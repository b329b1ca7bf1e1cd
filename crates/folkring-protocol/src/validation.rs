//! Read-only questions from a proxy to shard replicas. The replica reports facts; the proxy applies rules.

use bytes::Bytes;
use folkring_book::{
    Effect, LegTerms, MemberId, OfferId, OfferIdentity, OfferState, Rejection, RequestKey, Revision,
    UnixMillis, Wants,
};
use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Names a proxy's validation round or candidate batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchName {
    pub proxy: NodeId,
    pub incarnation: u64,
    pub sequence: u64,
}

/// One replica's share of a round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValidationPart {
    pub replica: NodeId,
    /// The replica answers only after it has applied this revision.
    pub min_revision: Revision,
    /// Encoded [`Check`]s.
    pub checks: Bytes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValidationReply {
    pub replica: NodeId,
    /// The applied revision at which every answer holds.
    pub revision: Revision,
    /// The log time of the last applied batch.
    pub log_time: UnixMillis,
    /// One encoded [`Answer`] per check, or `None` if the replica is catching up.
    pub answers: Option<Bytes>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Check {
    /// Gives one of the `Id*` answers.
    Id(RequestKey),
    /// Gives `Leg` or `OfferMissing`.
    Leg { offer_id: OfferId, want_index: u32 },
    /// Gives `Offer` or `OfferMissing`.
    Offer(OfferId),
    /// Gives `OpenOffers`.
    OpenOffers { member_id: MemberId, limit: u32 },
}

/// Offers are reported in their current state, also when closed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// The replica does not own the slot at this revision.
    SlotNotOwned,
    IdAbsent,
    /// Absent, not a UUIDv7, and the quota of permanent ids is used up.
    IdAbsentOverQuota,
    /// Absent, and a UUIDv7 older than the id horizon.
    IdExpired,
    IdFound(Box<StoredResult>),
    OfferMissing,
    Leg {
        state: OfferState,
        terms: LegTerms,
    },
    Offer {
        state: OfferState,
        identity: OfferIdentity,
        wants: Wants,
        /// A log time. It is 0 for an open offer, and while no fill horizon is logged.
        closed_at: UnixMillis,
    },
    /// Fewer than `limit` entries means that the member has no other open offer.
    OpenOffers(Vec<(OfferId, OfferState)>),
    /// The answer is being read from disk. Repeat the check after a delay.
    Loading,
}

/// What was committed under a request id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredResult {
    pub body_hash: u64,
    pub revision: Revision,
    pub result: Result<Effect, Rejection>,
}

impl Check {
    pub fn slot(&self) -> folkring_book::Slot {
        match self {
            Self::Id(key) => key.slot,
            Self::Leg { offer_id, .. } | Self::Offer(offer_id) => offer_id.slot(),
            Self::OpenOffers { member_id, .. } => member_id.slot(),
        }
    }
}
