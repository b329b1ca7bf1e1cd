//! A request from its creation to its final result.

use folkring_checker::event::Operation;

use crate::measurements::Series;
use crate::system::Sender;

/// The properties of a proposal by which clear efficiency is sliced.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct ProposalAttributes {
    pub class_index: u8,
    pub is_valid: bool,
    pub has_recent_leg: bool,
    pub has_old_snapshot: bool,
    pub best_hot_rank: Option<u32>,
}

/// Why a request is sent, which decides how it is retried and measured.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Purpose {
    /// A post of the initial book. It is retried until it has a final result.
    Load,
    Trader {
        series: Series,
        /// The hot rank that the offer takes if the request commits.
        claimed_rank: Option<u32>,
    },
    Proposal(ProposalAttributes),
    /// One unmeasured transmission under the id of another request.
    Duplicate,
    /// A cancel which shows that an offer of a formerly in-doubt proposal is not locked.
    CancelProbe {
        proposal_scheduled_us: u64,
    },
}

#[derive(Clone, Debug)]
pub(crate) struct PendingRequest {
    pub id: u128,
    pub operation: Operation,
    pub sender: Sender,
    pub purpose: Purpose,
    pub scheduled_us: u64,
    pub first_sent_us: u64,
    pub attempt_count: u32,
    /// The worker that built the proposal, if it is another one.
    pub builder_index: Option<usize>,
    /// Whether an attempt may have committed without a response.
    pub is_in_doubt: bool,
    /// Whether the request exhausted its attempts and was reported as failed. If it is in doubt, it is
    /// still resent to learn its final state.
    pub has_failed: bool,
    /// A duplicate, and its delay from the first attempt.
    pub duplicate: Option<(RequestHandle, u64)>,
}

/// Names a [`PendingRequest`], and detects that its storage was reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RequestHandle {
    pub index: u32,
    pub generation: u32,
}
