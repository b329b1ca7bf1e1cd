//! What a gateway asks of a proxy, and what it receives.

mod checks;
mod encoding;

use folkring_book::{
    KeyHash, MemberId, OfferId, OfferStatus, Rejection, RequestKey, Revision, WriteRequest, WriteResult,
};
use serde::{Deserialize, Serialize};

pub use self::checks::build_completion_key;
pub use self::encoding::gateway::{append_submission, take_response};
pub use self::encoding::{append_request_id, append_response, append_text, append_wants, take_submission};
use crate::StageTimes;
use crate::batch::RequestDigest;
use crate::map::Authorization;
use crate::version::Since;

/// A structurally valid write with its hashes. Any thread can prepare one, which keeps this work off the
/// gateway's event loop.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PreparedWrite {
    pub digest: RequestDigest,
    pub request: WriteRequest,
    pub authorization: Authorization,
    /// From the last [`Response::TooManyWants`], or 0.
    pub reply_want_count: u16,
    /// The proxy sets it for a post or a put while a quota limits open offers. The member's count is then the last check.
    #[serde(skip)]
    pub counts_open_offers: bool,
}

impl PreparedWrite {
    /// `buffer` is scratch space.
    pub fn new(request: WriteRequest, buffer: &mut Vec<u8>) -> Result<Self, Rejection> {
        request.check_structure()?;
        let body_hash = request.operation.compute_body_hash(buffer);
        let digest = RequestDigest { key: request.compute_key(), body_hash };
        Ok(Self {
            digest,
            request,
            authorization: Authorization::default(),
            reply_want_count: 0,
            counts_open_offers: false,
        })
    }

    #[inline]
    pub fn with_authorization(self, authorization: Authorization) -> Self {
        Self { authorization, ..self }
    }
}

/// A ticket, which the response repeats, and the work.
pub type Submission = (u64, Task);

/// A ticket, the stage times unless they are those of the message's previous response, and the response.
pub type TimedResponse = (u64, Option<StageTimes>, Response);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly every task is a write")]
pub enum Task {
    Write(PreparedWrite),
    LookUpResult(RequestKey),
    ReadRevision,
    Expire(Vec<OfferId>),
    /// Like `ReadRevision`, but it needs no shard, because it returns the stable revision without waiting.
    ReadRevocationVersion,
    LookUpKey(KeyHash),
    /// Cancels the member's offers while it is suspended. It gives a `Revision` at which none is open, or `MemberResumed`.
    CancelSuspendedOffers(Since<2>, MemberId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    /// Also the failure of any other task.
    Write(WriteResult),
    ResultNotFound,
    /// Every transaction up to `commit_revision` is stable.
    Revision {
        commit_revision: Revision,
        /// Covers every revocation that was acknowledged before the task arrived.
        revocation_version: u64,
    },
    /// The write's offer has more wants than its weight allows. The gateway admits it again.
    TooManyWants {
        want_count: u16,
        /// The write can no longer be `REFUSED`.
        may_have_committed: bool,
    },
    /// The latest offer of a key at `revision`, which is stable.
    Key {
        revision: Revision,
        offer: Option<OfferSummary>,
    },
    /// The member has open offers, but is not suspended.
    MemberResumed(Since<2>),
}

/// What the cluster knows of a key's offer even after retention has deleted it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OfferSummary {
    pub offer_id: OfferId,
    pub version: Revision,
    pub status: OfferStatus,
}
