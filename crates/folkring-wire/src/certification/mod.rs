//! Candidates from a proxy to the leader, and the verdicts in return.
//!
//! Every candidate batch, even an empty one, is answered only after a log entry that the leader proposed
//! after receiving it has committed. So no verdict depends on an uncommitted entry, and an empty batch is a
//! linearizable read of the commit revision.

mod encoding;
#[cfg(test)]
mod tests;

use folkring_book::{OfferId, OfferState, Rejection, Revision, StateOperation, UnixMillis};
use serde::{Deserialize, Serialize};

pub use self::encoding::{CandidateCursor, CandidateReader, CandidateWriter};
use crate::batch::LoggedRequest;
use crate::codec::serialize_bytes;
use crate::validation::BatchName;

/// A candidate without its `offer_count` [`CandidateOffer`]s.
#[derive(Clone, Debug, PartialEq)]
pub struct CandidateHeader<'a> {
    /// The request id, and the revision at which a replica reported it absent.
    pub request: Option<(LoggedRequest, Revision)>,
    /// For a candidate that creates an offer under a quota: the fingerprint of its member, in the slot of the request id. It is
    /// validated again if another batch has committed a candidate with that key since its validation.
    pub member_key: Option<u32>,
    pub offer_count: u32,
    pub kind: CandidateKind<'a>,
}

/// Byte fields are copied to the log's `Detail` without decoding.
#[derive(Clone, Debug, PartialEq)]
pub enum CandidateKind<'a> {
    /// Its offer's `offer_id` is unset: the certifier derives it from the revision and the id's slot.
    Post {
        identity: &'a [u8],
        wants: &'a [u8],
    },
    /// A field that the edit does not replace is as validated, and a newer edit's value takes precedence.
    Edit {
        identity: &'a [u8],
        wants: &'a [u8],
        replaces_identity: bool,
        replaces_wants: bool,
    },
    OwnerFill,
    /// The offer was open until at least `min_close_time`. Once the fill horizon exceeds that time, the cancel is
    /// validated again, because replicas may delete the closed offer to which its result would refer.
    Cancel {
        min_close_time: UnixMillis,
    },
    CloseOffers,
    Loop {
        body: &'a [u8],
    },
    /// The proxy's rejection, which holds if the id is still absent. It is logged unless `is_permanent`.
    Reject {
        rejection: Box<Rejection>,
        is_permanent: bool,
    },
    /// The operation of its offer is `Post` if the put creates it, and otherwise `Put`. The key's record is unchanged since
    /// the validation of the request id unless the window has `key_fingerprint`.
    Put {
        key_fingerprint: u32,
        /// Those of the offer after the put.
        terms: EncodedTerms<'a>,
        /// Whether each field differs from that of the validated offer.
        has_other_identity: bool,
        has_other_wants: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CandidateOffer {
    pub offer_id: OfferId,
    /// The revision at which `state` was current.
    pub validated_at: Revision,
    pub state: OfferState,
    pub operation: StateOperation,
}

/// An encoded `OfferIdentity` and encoded `Wants`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EncodedTerms<'a> {
    #[serde(serialize_with = "serialize_bytes")]
    pub identity: &'a [u8],
    #[serde(serialize_with = "serialize_bytes")]
    pub wants: &'a [u8],
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VerdictBatch {
    pub name: BatchName,
    pub term: u64,
    /// `folkring_keys::resolve_verdicts` derives one verdict per candidate from them.
    pub outcomes: crate::order::Outcomes,
    pub commit_index: u64,
    /// Committed, and at least every revision that was committed when the leader received the batch.
    pub commit_revision: Revision,
    pub durability: Durability,
    /// With `None`, the proxy keeps its previous grant.
    pub grant: Option<crate::credit::Grant>,
    pub stage_times: crate::StageTimes,
    /// For a proxy that does not follow the log.
    pub clock: crate::ClockSample,
}

impl VerdictBatch {
    /// Machine logs sync uncommitted entries, whose revisions another leader could reuse. Those must not count.
    pub fn assert_committed_durability(&self) {
        let (revisions, commit_revision) = (&self.durability.shard_revisions, self.commit_revision);
        assert!(
            revisions.iter().all(|&revision| revision <= commit_revision),
            "the durable revisions {revisions:?} exceed commit_revision {commit_revision}"
        );
    }
}

/// The input to the acknowledgement rule, and to the rule that only stable transactions are shown or applied.
///
/// A transaction is *stable* if it would survive the loss of all sequencers' logs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Durability {
    /// `shard_revisions` is meaningful only with the slot owners of exactly this map.
    pub map_version: u64,
    /// By shard: a majority of its replicas has synced everything in its slots up to this revision.
    pub shard_revisions: Vec<Revision>,
    /// Every transaction up to this revision is stable, under any map.
    pub stable_revision: Revision,
}
