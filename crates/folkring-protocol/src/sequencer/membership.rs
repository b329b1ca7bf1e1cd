//! The members of the Raft group, and the quorum rule that tolerates an old disk.
//!
//! A restarted sequencer cannot tell whether its disk was rolled back. It is *recovering* until it holds a
//! committed entry that was proposed after its restart, and a quorum that counts it needs one extra member.
//! Any two quorums then share a voter besides the one that may have forgotten its promises.
//! `journal/old-disk-rule.md` gives the alternatives.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::topology::compute_voter_count;
use crate::{ClusterMap, NodeId};

/// A node id, followed by a `log_id` that is new whenever the node starts without a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct RaftId(pub u64);

impl RaftId {
    pub fn new(node_id: NodeId, log_id: u32) -> Self {
        Self(u64::from(node_id.0) << 32 | u64::from(log_id))
    }

    pub fn node_id(self) -> NodeId {
        NodeId((self.0 >> 32) as u32)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Membership {
    pub voters: BTreeSet<RaftId>,
    /// During joint consensus, the previous voters, of which a quorum is needed too.
    pub outgoing_voters: BTreeSet<RaftId>,
    pub learners: BTreeSet<RaftId>,
}

/// A running sequencer of the cluster map, as the leader sees it.
#[derive(Clone, Copy, Debug)]
pub(super) struct LiveSequencer {
    pub raft_id: RaftId,
    /// It has recovered, so it holds the whole log up to a recent entry.
    pub is_caught_up: bool,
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

    /// Returns the next step toward a group with one voter for each live sequencer that is not retiring.
    /// Voters are only exchanged, or added or removed in pairs, so their count stays odd.
    pub fn plan_change(&self, live: &[LiveSequencer], map: &ClusterMap) -> Option<Self> {
        let mut next = Self { outgoing_voters: BTreeSet::new(), ..self.clone() };
        // A replaced voter supplies its subscribers until it leaves the map, so it keeps receiving the log.
        let is_in_map = |raft_id: RaftId| map.nodes.contains_key(&raft_id.node_id());
        if self.is_joint() {
            let is_replaced = |&old: &RaftId| {
                is_in_map(old) && self.voters.iter().all(|new| new.node_id() != old.node_id())
            };
            next.learners.extend(self.outgoing_voters.iter().copied().filter(is_replaced));
            return Some(next);
        }
        let voter_count = compute_voter_count(map);
        if self.voters.len() > voter_count
            && let Some(voters) = self.select_remaining_voters(live, map, voter_count)
        {
            return Some(Self { voters, outgoing_voters: self.voters.clone(), ..next });
        }
        let is_retiring = |node_id| !map.is_node_in_service(node_id);
        let is_superseded = |raft_id: RaftId| {
            live.iter().any(|other| other.raft_id.node_id() == raft_id.node_id() && other.raft_id != raft_id)
        };
        let is_obsolete = |raft_id: RaftId| is_superseded(raft_id) || is_retiring(raft_id.node_id());
        next.learners.retain(|&learner| is_in_map(learner) && !is_superseded(learner));
        let mut spare_learner = None;
        for sequencer in live.iter().filter(|live| !self.is_voter(live.raft_id) && !is_obsolete(live.raft_id))
        {
            let learner = sequencer.raft_id;
            if next.learners.insert(learner) || !sequencer.is_caught_up {
                continue;
            }
            let predecessor = next.voters.iter().find(|voter| voter.node_id() == learner.node_id());
            let retiring = next.voters.iter().filter(|voter| is_retiring(voter.node_id()));
            let retiring = retiring.min_by_key(|&&voter| live.iter().any(|other| other.raft_id == voter));
            if let Some(&replaced) = predecessor.or(retiring) {
                next.voters.remove(&replaced);
                next.voters.insert(learner);
            } else if let Some(other) = spare_learner.take() {
                next.voters.extend([learner, other]);
            } else if next.voters.len() < voter_count {
                spare_learner = Some(learner);
            }
        }
        if next.voters != self.voters {
            next.learners.retain(|learner| !next.voters.contains(learner));
            next.outgoing_voters = self.voters.clone();
        }
        (next != *self).then_some(next)
    }

    /// Prefers voters on machines in service, and then distinct zones. Returns `None` if fewer than `voter_count`
    /// have caught up.
    fn select_remaining_voters(
        &self,
        live: &[LiveSequencer],
        map: &ClusterMap,
        voter_count: usize,
    ) -> Option<BTreeSet<RaftId>> {
        let mut selected = BTreeSet::<RaftId>::new();
        for _ in 0..voter_count {
            let compute_cost = |voter: &RaftId| {
                let (spec, zone) = (map.nodes.get(&voter.node_id()), map.get_zone(voter.node_id()));
                let is_retired = spec.is_none_or(|spec| map.retired_machines.contains_key(&spec.machine_id));
                (is_retired, selected.iter().filter(|other| map.get_zone(other.node_id()) == zone).count())
            };
            let candidates = live.iter().filter(|live| live.is_caught_up).map(|live| live.raft_id);
            let candidates =
                candidates.filter(|voter| self.voters.contains(voter) && !selected.contains(voter));
            selected.insert(candidates.min_by_key(compute_cost)?);
        }
        Some(selected)
    }
}
