//! Keeps a recovered log apart from the lost log that it continues.
//!
//! Nobody knows where the lost log ended, and a node that was down may return with any part of it. The recovered
//! log therefore starts a new generation, whose number is the high bits of every index, term and map version. Each
//! existing comparison of those values then compares generations first, and no stored format needs another field.

use folkring_book::{Revision, define_id};

use crate::NodeId;

const INDEX_BITS: u32 = 44;
/// For terms and map versions.
const COUNTER_BITS: u32 = 32;
/// Far more revisions than a leader commits before it fences the shards that do not store them.
const MIN_REVISION_GAP: u64 = 1 << 32;
/// Far more node ids than a cluster issues. Those of all generations of an epoch stay below the operators' ids.
const NODE_IDS_PER_GENERATION: u32 = 1_000_000;

define_id! {
    /// 0 until the log is first recovered from the shards.
    LogGeneration(u64)
}

impl LogGeneration {
    pub fn from_index(index: u64) -> Self {
        Self(index >> INDEX_BITS)
    }

    pub fn from_term(term: u64) -> Self {
        Self(term >> COUNTER_BITS)
    }

    pub fn from_map_version(version: u64) -> Self {
        Self(version >> COUNTER_BITS)
    }

    pub fn first_index(self) -> u64 {
        self.0 << INDEX_BITS
    }

    /// The term of the snapshot with which the generation starts. It has no leader.
    pub fn first_term(self) -> u64 {
        self.0 << COUNTER_BITS
    }

    pub fn first_map_version(self) -> u64 {
        self.0 << COUNTER_BITS
    }

    /// A machine that was down during the recovery may have nodes from a map that no surveyed node knew.
    pub fn first_node_id(self) -> NodeId {
        NodeId(self.0 as u32 * NODE_IDS_PER_GENERATION)
    }

    /// The revision that precedes this generation's transactions, if `last_revision` of `last_generation` is the last
    /// that survived. Each generation between the two may have started, up to two gaps after its predecessor, and
    /// issued revisions that no surviving disk has.
    pub fn compute_start_revision(self, last_generation: Self, last_revision: Revision) -> Revision {
        let gap_count = 2 * (self.0 - last_generation.0) - 1;
        Revision((last_revision.0 + gap_count * MIN_REVISION_GAP).next_multiple_of(MIN_REVISION_GAP))
    }
}
