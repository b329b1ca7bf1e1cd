//! The members of the Raft group, and the quorum rule that tolerates an old disk.
//!
//! A restarted sequencer cannot tell whether its disk was rolled back. It is *recovering* until it holds a
//! committed entry that was proposed after its restart, and a quorum that counts it needs one extra member.
//! Any two quorums then share a voter besides the one that may have forgotten its promises.
//! `journal/old-disk-rule.md` gives the alternatives.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::NodeId;

/// A node id, followed by a `log_id` that is new whenever the node starts without a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RaftId(pub u64);

impl RaftId {
    pub fn new(node_id: NodeId, log_id: u32) -> Self {
        Self(u64::from(node_id.0) << 32 | u64::from(log_id))
    }

    pub fn node_id(self) -> NodeId {
        NodeId((self.0 >> 32) as u32)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub voters: BTreeSet<RaftId>,
    /// During joint consensus, the previous voters, of which a quorum is needed too.
    pub outgoing_voters: BTreeSet<RaftId>,
    pub learners: BTreeSet<RaftId>,
}

impl Membership {
    pub fn is_joint(&self) -> bool {
        !self.outgoing_voters.is_empty()
    }

    pub fn is_voter(&self, raft_id: RaftId) -> bool {
        self.voters.contains(&raft_id) || self.outgoing_voters.contains(&raft_id)
    }

    pub fn list_voters(&self) -> impl Iterator<Item = RaftId> + '_ {
        self.voters.union(&self.outgoing_voters).copied()
    }

    pub fn list_members(&self) -> impl Iterator<Item = RaftId> + '_ {
        self.list_voters().chain(self.learners.iter().copied())
    }

    /// The highest value that a majority of the voters has reached.
    pub fn compute_majority_value(&self, get_value: impl Fn(RaftId) -> u64) -> u64 {
        self.select_value(0, &get_value)
    }

    /// The highest value that a quorum has reached. `get_vote` returns a voter's value and whether the voter
    /// was recovering when it reported that value.
    pub fn compute_quorum_value(&self, get_vote: impl Fn(RaftId) -> (u64, bool)) -> u64 {
        let get_certain_value = |raft_id| match get_vote(raft_id) {
            (value, false) => value,
            (_, true) => 0,
        };
        self.select_value(0, &get_certain_value).max(self.select_value(1, &|raft_id| get_vote(raft_id).0))
    }

    /// `get_recovering_flag` returns `None` for a voter outside the tested set.
    pub fn is_quorum(&self, get_recovering_flag: impl Fn(RaftId) -> Option<bool>) -> bool {
        self.compute_quorum_value(|raft_id| get_recovering_flag(raft_id).map_or((0, true), |flag| (1, flag)))
            == 1
    }

    fn select_value(&self, extra_count: usize, get_value: &impl Fn(RaftId) -> u64) -> u64 {
        let select_from = |voters: &BTreeSet<RaftId>| {
            let mut values: SmallVec<[u64; 8]> = voters.iter().copied().map(get_value).collect();
            values.sort_unstable();
            values.get(values.len().saturating_sub(values.len() / 2 + 1 + extra_count)).copied()
        };
        [&self.voters, &self.outgoing_voters].into_iter().filter_map(select_from).min().unwrap_or(0)
    }
}
