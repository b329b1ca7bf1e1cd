//! What a gateway asks of a proxy, and what it receives.

use folkring_book::{OfferId, RequestKey, Revision, WriteResult};
use serde::{Deserialize, Serialize};

use crate::StageTimes;
pub use crate::gateway::PreparedWrite;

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
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    /// Also the failure of any other task.
    Write(WriteResult),
    ResultNotFound,
    /// Every transaction up to `durable_revision` meets the acknowledgement rule.
    Revision {
        commit_revision: Revision,
        durable_revision: Revision,
        /// Covers every revocation that was acknowledged before the task arrived.
        revocation_version: u64,
    },
}
