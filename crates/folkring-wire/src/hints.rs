//! Hinted handoff: copies of a lagging shard's slices on the replicas of another shard, its *witness*.
//!
//! Until a shard has synced a transaction, only the sequencers may have it, so it is not
//! [stable](crate::certification::Durability) and the feed and all reads wait. A hint makes it stable without that shard.
//! Hints also list every loop that the shard lacks after the other shards have truncated their logs.
//!
//! The leader decides which replicas fetch and store them. A recovery of the sequencers' log reads them, and so do the
//! sequencers of a striped cluster. Any sequencer releases them when its log shows that the shard has caught up. See
//! `journal/bugs/hinted-handoff.md` and `journal/stable-prefix.md`.

use std::collections::BTreeMap;

use folkring_book::Revision;
use serde::{Deserialize, Serialize};

use crate::ShardId;
use crate::batch::{CommittedBatch, Position};
use crate::map::SlotSet;

/// Consecutive slices of one shard. The list is not empty.
pub type Hint = (ShardId, Vec<CommittedBatch>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HintMessage {
    /// Leader to replica, which replies with `Held` after each write. It ignores the request while it executes another.
    Collect(HintRequest),
    /// Replica to sequencer: all that it has synced, in ascending order. It repeats this while it has any hint.
    Held(Vec<HintRange>),
    /// Sequencer to replica: for each shard, the log index that a majority of its own replicas has on disk.
    Release(BTreeMap<ShardId, u64>),
    /// Sequencer to replica, which replies with `Slices` if it has the one after that index.
    Read {
        shard_id: ShardId,
        after_index: u64,
    },
    Slices(Hint),
}

/// Asks for hints of the entries up to `last_index`, or up to the first map that changes the slots of one of `shards`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HintRequest {
    pub shards: Vec<LaggingShard>,
    /// The lowest one of `shards`.
    pub after_index: u64,
    /// At most the revision at that index.
    pub after_revision: Revision,
    pub last_index: u64,
    /// The leader has truncated these entries, and retains the slices of the only shard.
    pub is_retained: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaggingShard {
    pub shard_id: ShardId,
    pub after_index: u64,
    /// Those that it stores at the request's `after_index`.
    pub slots: SlotSet,
    /// No later transaction of the requested entries is in those slots.
    pub last_touched: Revision,
}

/// The hints hold the shard's slices of the entries after `after_index`, up to `last`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HintRange {
    pub shard_id: ShardId,
    pub after_index: u64,
    pub last: Position,
}

impl HintRange {
    pub fn from_hint((shard_id, slices): &Hint) -> Option<Self> {
        Some(Self {
            shard_id: *shard_id,
            after_index: slices.first()?.previous.index,
            last: slices.last()?.position,
        })
    }

    pub fn contains_index(&self, shard_id: ShardId, index: u64) -> bool {
        self.shard_id == shard_id && (self.after_index..=self.last.index).contains(&index)
    }
}

/// Sorts `ranges`, and joins those that overlap or touch.
pub fn merge_ranges(mut ranges: Vec<HintRange>) -> Vec<HintRange> {
    ranges.sort_unstable_by_key(|range| (range.shard_id, range.after_index));
    ranges.dedup_by(|next, previous| {
        let is_joined = previous.contains_index(next.shard_id, next.after_index);
        if is_joined && next.last.index > previous.last.index {
            previous.last = next.last;
        }
        is_joined
    });
    ranges
}
