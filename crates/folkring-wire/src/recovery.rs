//! The operator's request to recover a lost log, and all that a sequencer asks of the other nodes for that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use folkring_book::{Revision, UnixMillis};
use folkring_storage::LogPosition;
use serde::{Deserialize, Serialize};

use crate::batch::{CommittedBatch, Control, LogGeneration, Position, slice_batch};
use crate::codec::encode_value;
use crate::hints::Hint;
use crate::map::SlotSet;
use crate::order::Order;
use crate::stream::CommittedTerms;
use crate::{Channel, ClusterMap, MachineId};

/// The arguments of `accept-surviving-disks`. No gateway passes them on, because only a leader can confirm a token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcceptanceRequest {
    /// The newest map that the operator has. It can list machines that no running node knows.
    pub map: Arc<ClusterMap>,
    /// Absent machines whose data the operator gives up.
    pub lost_machines: BTreeSet<MachineId>,
    /// If false, the sequencer makes every check and gives the result, but does not continue the log.
    pub is_confirmed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogEnd {
    pub revision: Revision,
    pub log_time: UnixMillis,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Acceptance {
    /// In which the log continues.
    pub generation: LogGeneration,
    /// The last entry that is kept.
    pub end: LogEnd,
    /// Of the shard whose replicas are furthest behind. It keeps a later write only if another node has that.
    pub earliest_shard_end: LogEnd,
}

/// An error gives the reason for which nothing was changed.
pub type AcceptanceResult = Result<Acceptance, String>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SuffixEntry {
    pub batch: CommittedBatch,
    /// The entry's term, unless it is known to be committed.
    pub unconfirmed_term: Option<u64>,
}

/// What a machine log adds to one replica's disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Suffix {
    /// Consecutive, and without a map.
    pub entries: Vec<SuffixEntry>,
    pub terms: CommittedTerms,
    /// The machine log started without files, and the replica's disk may not yet reach what they held.
    pub is_incomplete: bool,
}

/// A page of slices has `fetch_bytes`, but at least this size.
pub const MIN_PAGE_BYTES: usize = 4 << 10;
/// Every request can be repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoveryRequest {
    /// Stops following the log, and gives `Paused` once the position is durable. A replica that has stored the pages of
    /// `generation` first logs them.
    Pause { generation: LogGeneration },
    /// Gives `State` whenever `Pause` gives `Paused`.
    ReadState { map_version: u64 },
    /// Gives `Probed` unless an earlier request is still running.
    Probe { request_number: u64 },
    /// Gives the `Excerpt` that starts at `cursor`.
    Read { filter: Arc<ExcerptFilter>, cursor: ExcerptCursor },
    /// Durably reserves `generation` for this attempt, and gives `Reserved`.
    Reserve { generation: LogGeneration },
    /// Durably stores a page of the slices that lead to the start of the reserved `generation`, and gives `Reserved`.
    StorePage { generation: LogGeneration, page_index: usize, slices: Vec<CommittedBatch> },
    /// Follows the log again.
    Resume,
    /// Likewise, but of the generations before `generation` only up to `last_index`.
    ResumeIn { generation: LogGeneration, last_index: u64 },
    /// Gives `Map`. A node of any role answers it, also without a pause.
    ReadMap { map_version: u64 },
}

impl RecoveryRequest {
    /// A pause must not expire while a page is being transmitted.
    pub(crate) fn channel(&self) -> Channel {
        match self {
            Self::Pause { .. } | Self::Resume | Self::ResumeIn { .. } => Channel::Clearing,
            _ => Channel::Bulk,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoveryReply {
    Paused(ReplicaSummary),
    /// Follows the replies to all earlier requests on its channel.
    Probed {
        request_number: u64,
    },
    /// `newer_map` is present if the request's `map_version` is old.
    State {
        state: Box<ReplicaState>,
        newer_map: Option<Arc<ClusterMap>>,
    },
    /// `next_cursor` is absent in the last page.
    Excerpt {
        cursor: ExcerptCursor,
        page: LogExcerpt,
        next_cursor: Option<ExcerptCursor>,
    },
    /// The reservation and its first `page_count` pages are durable.
    Reserved {
        page_count: usize,
    },
    /// The reservation could not be stored.
    DiskFull,
    /// `newer_map` is present if the request's `map_version` is old.
    Map {
        newer_map: Option<Arc<ClusterMap>>,
    },
}

impl RecoveryReply {
    pub(crate) fn channel(&self) -> Channel {
        if matches!(self, Self::Paused(_)) { Channel::Clearing } else { Channel::Bulk }
    }
}

/// The fields of a [`ReplicaState`] that show a change during a pause. The whole state can have many megabytes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaSummary {
    pub position: Position,
    pub has_data: bool,
    pub has_lost_data: bool,
    pub reserved_generation: LogGeneration,
    pub reserving_attempt_id: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaState {
    /// The end of the replica's own log.
    pub position: Position,
    /// The replica applies the log up to here. A recovery can replace the later slices.
    pub stable_position: Position,
    /// Earlier committed positions, possibly with gaps.
    pub recent_positions: Vec<Position>,
    /// Up to `position`. Empty until the first election under storage format 4.
    pub terms: CommittedTerms,
    pub map_version: u64,
    pub log_time: UnixMillis,
    pub id_horizon: UnixMillis,
    pub fill_horizon: UnixMillis,
    /// The slots that the replica subscribes to from its applied position to `position`.
    pub slots: SlotSet,
    /// The disk reproduces every owned slot at `position`.
    pub has_data: bool,
    /// The replica or its machine log started without data and has not caught up since, so they may lack what was
    /// reported as durable.
    pub has_lost_data: bool,
    /// The replica has had this disk since the creation of the cluster, and has stored no entry yet.
    pub is_unused: bool,
    /// The replica has had this disk since the creation of the cluster, so every map has listed it.
    pub has_original_disk: bool,
    pub reserved_generation: LogGeneration,
    /// The unconfirmed entries after `position`.
    pub suffix: Suffix,
    pub reserving_attempt_id: u64,
}

impl ReplicaState {
    pub fn get_summary(&self) -> ReplicaSummary {
        let Self { position, has_data, has_lost_data, reserved_generation, reserving_attempt_id, .. } = *self;
        ReplicaSummary { position, has_data, has_lost_data, reserved_generation, reserving_attempt_id }
    }

    /// The position after the suffix.
    pub fn get_end(&self) -> Position {
        self.suffix.entries.last().map_or(self.position, |last| last.batch.position)
    }
}

/// By log index: the slots whose later transactions are requested.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExcerptFilter(BTreeMap<u64, SlotSet>);

impl ExcerptFilter {
    pub fn add_slots(&mut self, after_index: u64, slots: &SlotSet) {
        let earlier_slots = self.get_slots(after_index + 1).cloned().unwrap_or_default();
        self.0.insert(after_index, earlier_slots);
        for (_, later_slots) in self.0.range_mut(after_index..) {
            slots.iter().for_each(|slot| later_slots.insert(slot));
        }
    }

    /// No entry up to this index is requested.
    pub fn get_start_index(&self) -> u64 {
        self.0.first_key_value().map_or(u64::MAX, |(&index, _)| index)
    }

    fn get_slots(&self, index: u64) -> Option<&SlotSet> {
        self.0.range(..index).next_back().map(|(_, slots)| slots)
    }
}

/// The start of a page of an excerpt. A replica reads its log, and then its hints.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExcerptCursor {
    /// `None` after the end of the log.
    pub log_position: Option<LogPosition>,
    pub hint_file_number: u64,
}

impl Default for ExcerptCursor {
    fn default() -> Self {
        Self { log_position: Some(LogPosition::default()), hint_file_number: 0 }
    }
}

/// Every requested transaction that one node stores of the entries `after_index + 1..=last_index`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogExcerpt {
    pub after_index: u64,
    pub last_index: u64,
    /// The revisions at those two indexes.
    pub after_revision: Revision,
    pub last_revision: Revision,
    pub slices: Vec<CommittedBatch>,
    /// What a replica stores for other shards. It is independent of the other fields.
    pub hints: Vec<Hint>,
    #[serde(skip)]
    pub byte_count: usize,
}

impl LogExcerpt {
    /// Removes the slices after `index`, which the start of a generation has replaced. Fails if the excerpt lacks `index`.
    fn try_rewind(&mut self, index: u64) -> bool {
        while self.slices.pop_if(|last| last.position.index > index).is_some() {}
        (self.after_index..=self.last_index).contains(&index)
    }

    /// After a gap, the excerpt starts again. An order counts as a gap, because a recovery reads no body.
    pub fn append_batch(&mut self, filter: &ExcerptFilter, batch: &CommittedBatch) {
        if Order::is_order(&batch.transactions) {
            return;
        }
        if !self.try_rewind(batch.previous.index) {
            *self = Self {
                after_index: batch.previous.index,
                after_revision: batch.previous.revision,
                hints: std::mem::take(&mut self.hints),
                ..Self::default()
            };
        }
        (self.last_index, self.last_revision) = (batch.position.index, batch.position.revision);
        let Some(slots) = filter.get_slots(batch.position.index) else { return };
        let mut slice = slice_batch(batch, slots);
        slice.control.take_if(|control| *control == Control::CompareHashes);
        if !slice.transactions.is_empty() || slice.control.is_some() || slice.starts_generation() {
            self.byte_count += slice.count_bytes() + encode_value(&slice.control).len();
            self.slices.push(slice);
        }
    }

    /// Has the effect of [`Self::append_batch`] for each batch from which `page` was built.
    pub fn append_page(&mut self, page: Self) {
        if page.last_index > 0 && self.try_rewind(page.after_index) {
            (self.last_index, self.last_revision) = (page.last_index, page.last_revision);
            self.slices.extend(page.slices);
        } else if page.last_index > 0 {
            (self.after_index, self.last_index, self.slices) =
                (page.after_index, page.last_index, page.slices);
            (self.after_revision, self.last_revision) = (page.after_revision, page.last_revision);
        }
        self.hints.extend(page.hints);
    }
}
