//! The events of a history: what clients sent, and what the cluster returned to them.
//!
//! These types restate the public interface with plain integers, so that a defect in the server's types
//! or rules cannot also be a defect of the checker. The binary format is positional: changing a field,
//! unlike appending a variant, requires a new [`crate::FORMAT_VERSION`].

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use crate::partition::Partition;
pub use crate::request_key::RequestKey;

/// Describes the recorder of a history. All times in one history come from one monotonic clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Header {
    /// The share of the book that this machine verifies.
    pub partition: Partition,
    /// The largest difference between this clock and the clock of another history of the run.
    /// With `None`, real-time order is checked only within this history.
    pub max_clock_offset_us: Option<u64>,
    /// Whether the histories of the run contain every write. If so, a feed transaction that no
    /// recorded request explains is a violation.
    pub has_all_writes: bool,
}

impl Default for Header {
    fn default() -> Self {
        Self { partition: Partition::WHOLE, max_clock_offset_us: None, has_all_writes: true }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub enum Status {
    Open,
    Filled,
    Cancelled,
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Want {
    pub good: u32,
    pub limit_give: u64,
    pub limit_receive: u64,
}

pub type Wants = SmallVec<[Want; 1]>;

/// The fields of an offer that its owner sets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    pub member_id: u64,
    pub give_good: u32,
    /// The lifetime total.
    pub quantity: u64,
    pub wants: Wants,
    /// 0 and 1 both mean no constraint.
    #[serde(default)]
    pub lot_size: u64,
    /// 0 and 1 both mean no constraint.
    #[serde(default)]
    pub minimum_fill: u64,
    /// 0 means no expiry.
    #[serde(default)]
    pub expires_at_ms: u64,
}

/// An offer as the cluster reported it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OfferState {
    pub offer_id: u64,
    pub version: u64,
    pub filled_quantity: u64,
    pub status: Status,
    /// Required for a post or an edit in the feed. Elsewhere it is compared if present.
    #[serde(default)]
    pub terms: Option<Terms>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Leg {
    pub offer_id: u64,
    pub version: u64,
    pub quantity: u64,
    #[serde(default)]
    pub want_index: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub enum VersionCheck {
    #[default]
    Exact,
    SameTerms,
}

/// `None` leaves a field unchanged; `expires_at_ms: Some(0)` removes the expiry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Edit {
    pub offer_id: u64,
    pub member_id: u64,
    pub expected_version: Option<u64>,
    pub quantity: Option<u64>,
    pub wants: Option<Wants>,
    pub lot_size: Option<u64>,
    pub minimum_fill: Option<u64>,
    pub expires_at_ms: Option<u64>,
}

/// When a put creates a new offer for a key whose offer is closed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub enum Reopen {
    #[default]
    Never,
    UnlessCancelled,
    Always,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Put {
    pub offer_key: String,
    pub terms: Terms,
    #[serde(default)]
    pub reopen: Reopen,
    #[serde(default)]
    pub quantity_is_remaining: bool,
    #[serde(default)]
    pub create_only: bool,
    #[serde(default)]
    pub adopt_offer_id: Option<u64>,
}

/// The body of a write. A dry run is not a write and is not recorded.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Operation {
    Post(Terms),
    Edit(Edit),
    Fill {
        offer_id: u64,
        member_id: u64,
        quantity: u64,
    },
    Cancel {
        offer_id: u64,
        member_id: u64,
    },
    CancelAll {
        member_id: u64,
    },
    Propose {
        legs: SmallVec<[Leg; 8]>,
        #[serde(default)]
        version_check: VersionCheck,
    },
    Put(Box<Put>),
    /// A cancel with `allow_reopen`.
    ReopenableCancel {
        offer_id: u64,
        member_id: u64,
    },
    /// The cancels that follow a suspension. Record one `UNKNOWN` attempt that lasts from the first copy of the command until
    /// the resume is acknowledged, or the run ends. It explains no later transaction.
    SuspensionCancel {
        member_id: u64,
    },
}

/// One entry of a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fill {
    pub offer_id: u64,
    /// The version that the leg committed against.
    pub version: u64,
    pub member_id: u64,
    pub give_good: u32,
    pub give_quantity: u64,
    pub receive_good: u32,
    pub receive_quantity: u64,
}

/// The result of a committed write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Commit {
    pub revision: u64,
    /// The offer in the result of a post, put, edit, fill or cancel.
    #[serde(default)]
    pub offer: Option<OfferState>,
    /// The receipt of a proposal, in leg order.
    #[serde(default)]
    pub fills: Vec<Fill>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub enum Outcome {
    Committed(Commit),
    /// Any final rejection, `ID_CONFLICT` included.
    Rejected,
    Refused,
    /// `UNKNOWN`, a timeout, a broken connection, or no response by the end of the run.
    Unknown,
}

/// One transmission of a write and its response, recorded when it ends. A client library's call with
/// internal retries may be recorded as one attempt, and so may a lookup that returns `COMMITTED`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attempt {
    pub request_key: RequestKey,
    pub sent_at_us: u64,
    pub received_at_us: u64,
    pub outcome: Outcome,
    pub operation: Operation,
}

/// One feed transaction. Transactions that change no offer are recorded too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Transaction {
    pub subscriber_id: u32,
    pub received_at_us: u64,
    pub revision: u64,
    pub offers: SmallVec<[OfferState; 1]>,
}

/// Some of the transactions of a range of revisions, from [`crate::ReceivedFrame::extract_excerpts`]. The check
/// treats the others as empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Excerpt {
    pub subscriber_id: u32,
    pub received_at_us: u64,
    pub first_revision: u64,
    pub last_revision: u64,
    /// Covers all transactions of the range, so that machines can compare their feeds.
    pub digest: u64,
    /// Whether the versions of all entries were in the range and in order.
    pub is_ordered: bool,
    /// The [`OfferState`]s of whole transactions. They stay encoded, because only one pass of the check needs them.
    pub encoded_entries: Bytes,
}

/// What a subscriber received. One subscriber's events must be recorded in order, through one writer.
/// On each machine, one subscriber must record a `Transaction` or an `Excerpt` for every revision.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum FeedEvent {
    /// The subscriber chose a new position, for example after a snapshot. Optional at the start.
    Subscribe {
        subscriber_id: u32,
        after_revision: u64,
    },
    /// The subscriber received `first_revision..=last_revision`, whose contents are not recorded.
    Range {
        subscriber_id: u32,
        received_at_us: u64,
        first_revision: u64,
        last_revision: u64,
    },
    Transaction(Transaction),
    Excerpt(Excerpt),
}

impl FeedEvent {
    pub(crate) fn subscriber_id(&self) -> u32 {
        match *self {
            Self::Subscribe { subscriber_id, .. }
            | Self::Range { subscriber_id, .. }
            | Self::Transaction(Transaction { subscriber_id, .. })
            | Self::Excerpt(Excerpt { subscriber_id, .. }) => subscriber_id,
        }
    }
}

/// A lookup of offers, or one page of a snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Read {
    /// For a snapshot page, the time at which the snapshot's first page was requested.
    pub sent_at_us: u64,
    pub received_at_us: u64,
    pub revision: u64,
    /// Whether the request named no revision, so that the result must be linearizable.
    pub is_linearizable: bool,
    pub offers: Vec<OfferState>,
    /// Requested ids that the response did not contain.
    #[serde(default)]
    pub missing_offer_ids: Vec<u64>,
    #[serde(default)]
    pub snapshot: Option<SnapshotPage>,
}

/// Marks a [`Read`] as a snapshot page. Once a page has `is_last`, the pages with that `snapshot_id` must
/// list every open offer of the partition once. The final book is a linearizable snapshot; a snapshot at
/// the revision where the feed starts is the initial book.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SnapshotPage {
    pub snapshot_id: u64,
    pub is_last: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Control {
    Halt,
    /// The command cancels the member's offers, so record it also as an [`Attempt`] of [`Operation::SuspensionCancel`].
    Suspension {
        member_id: u64,
    },
    OpenOfferQuota {
        limit: u64,
    },
}

/// A period in which `control` was certainly in force. The check starts at the first linearizable read or acknowledged write
/// that was sent in the period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Restriction {
    pub control: Control,
    pub acknowledged_at_us: u64,
    /// When the first attempt to lift or change the control was sent, or the end of the run.
    pub lifted_at_us: u64,
}

/// Attempts, reads and restrictions may be recorded in any order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(clippy::large_enum_variant, reason = "boxing would allocate for each recorded request")]
pub enum Event {
    Attempt(Attempt),
    Feed(FeedEvent),
    Read(Read),
    Restriction(Restriction),
}
