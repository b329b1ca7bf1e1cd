//! Hinted handoff: copies of a lagging shard's slices on the replicas of another shard, its *witness*.
//!
//! Until a shard has synced a transaction, only the sequencers may have it, so it is not
//! [stable](crate::certification::Durability) and the feed and all reads wait. A hint makes it stable without that shard.
//! Hints also list every loop that the shard lacks after the other shards have truncated their logs.
//!
//! The leader writes them, a replica stores them, and only a recovery of the sequencers' log reads them. Any sequencer
//! releases them when its log shows that the shard has caught up. See `journal/bugs/hinted-handoff.md`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ShardId;
use crate::batch::{CommittedBatch, Position};

/// Consecutive slices of one shard. The list is not empty.
pub type Hint = (ShardId, Vec<CommittedBatch>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HintMessage {
    /// Leader to replica, which replies with `Held`.
    Store(Vec<Hint>),
    /// Replica to sequencer: all that it has synced, in ascending order. It repeats this while it has any hint.
    Held(Vec<HintRange>),
    /// Sequencer to replica: for each shard, the log index that a majority of its own replicas has on disk.
    Release(BTreeMap<ShardId, u64>),
    /// Leader to replica, which replies with `Held` unless it is still storing hints.
    Probe,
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
