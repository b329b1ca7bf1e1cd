//! The events of a history: what clients sent, and what the cluster returned to them.
//!
//! These types restate the public interface with plain integers, so that a defect in the server's types
//! or rules cannot also be a defect of the checker. The binary format is positional: changing a field
//! requires a new [`crate::FORMAT_VERSION`].

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::feed::CHUNK_REVISION_COUNT;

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

/// Machine `index` of the `count` machines that record one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Partition {
    pub index: u32,
    pub count: u32,
}

impl Partition {
    pub const WHOLE: Self = Self { index: 0, count: 1 };
    /// The slot of an offer is its id modulo this count.
    pub const SLOT_COUNT: u32 = 4096;

    /// The slots that this partition verifies. A cluster can list them without visiting the others.
    pub fn get_slots(self) -> Range<u32> {
        let get_first_slot =
            |index: u64| (index * u64::from(Self::SLOT_COUNT)).div_ceil(self.count.into()) as u32;
        get_first_slot(self.index.into())..get_first_slot(u64::from(self.index) + 1)
    }

    /// Whether this partition verifies `offer_id`. A snapshot may omit all other offers, but some read at the
    /// start of the feed must show each older offer that a request of this machine names.
    pub fn contains_offer(self, offer_id: u64) -> bool {
        let slot_count = u64::from(Self::SLOT_COUNT);
        offer_id % slot_count * u64::from(self.count) / slot_count == u64::from(self.index)
    }

    /// Whether this partition verifies that the transaction at `revision` has a cause.
    pub(crate) fn contains_revision(self, revision: u64) -> bool {
        revision / CHUNK_REVISION_COUNT % u64::from(self.count) == u64::from(self.index)
    }
}

/// A request id together with its scope. All attempts with one key must be recorded on one machine.
/// In JSON it is any string.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestKey([u64; 2]);

impl RequestKey {
    /// For an id that is unique in the whole run, such as a UUID or a counter.
    pub fn from_unique_id(id: u128) -> Self {
        Self([(id >> 64) as u64, id as u64])
    }

    /// For an id that is unique only within `scope`, a number that identifies the subject and member.
    pub fn from_scoped_id(scope: u64, id: &[u8]) -> Self {
        Self::from_unique_id(xxh3_128_with_seed(id, scope))
    }

    fn to_u128(self) -> u128 {
        u128::from(self.0[0]) << 64 | u128::from(self.0[1])
    }
}

impl std::fmt::Display for RequestKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:032x}", self.to_u128())
    }
}

impl std::fmt::Debug for RequestKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        std::fmt::Display::fmt(self, formatter)
    }
}

impl Serialize for RequestKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            self.to_u128().to_le_bytes().serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for RequestKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Ok(Self::from_unique_id(u128::from_le_bytes(Deserialize::deserialize(deserializer)?)));
        }
        let text = String::deserialize(deserializer)?;
        let parsed = u128::from_str_radix(&text, 16).map(Self::from_unique_id);
        Ok(parsed
            .ok()
            .filter(|key| key.to_string() == text)
            .unwrap_or_else(|| Self::from_scoped_id(0, text.as_bytes())))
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
    /// The offer in the result of a post, edit, fill or cancel.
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

/// Attempts and reads may be recorded in any order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(clippy::large_enum_variant, reason = "boxing would allocate for each recorded request")]
pub enum Event {
    Attempt(Attempt),
    Feed(FeedEvent),
    Read(Read),
}
