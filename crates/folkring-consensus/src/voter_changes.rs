//! Plans the changes of the Raft group, one step at a time.
//!
//! The group should survive the failure or restart of one more voter. Three of five do not, but three of three and four of
//! five do. So two silent voters of five become learners, and the group grows again as soon as a fourth sequencer has caught
//! up. See `journal/silent-voters.md`.

use std::collections::BTreeSet;

use folkring_topology::{MIN_VOTER_COUNT, compute_voter_count};
use folkring_wire::sequencer::membership::{Membership, RaftId};
use folkring_wire::{ClusterMap, NodeId};

/// A running sequencer of the cluster map, as the leader sees it.
#[derive(Clone, Copy, Debug)]
pub struct LiveSequencer {
    pub raft_id: RaftId,
    /// It has recovered, so it holds the whole log up to the last membership.
    pub is_caught_up: bool,
    /// It lacks an entry that committed an election timeout ago, so a quorum that needs it would wait.
    pub is_lagging: bool,
}

/// Returns the next step toward a group with one voter for each live sequencer that is not retiring.
/// Voters are only exchanged, or added or removed in pairs, so their count stays odd.
///
/// A node that is absent from `live` may only have stalled, so it counts as silent only if it `lacks_report` too.
pub fn plan_voter_change(
    membership: &Membership,
    live: &[LiveSequencer],
    map: &ClusterMap,
    lacks_report: impl Fn(NodeId) -> bool,
) -> Option<Membership> {
    let mut next = Membership { outgoing_voters: BTreeSet::new(), ..membership.clone() };
    // A replaced voter supplies its subscribers until it leaves the map, so it keeps receiving the log.
    let is_in_map = |raft_id: RaftId| map.nodes.contains_key(&raft_id.node_id());
    if membership.is_joint() {
        let is_replaced = |&old: &RaftId| {
            is_in_map(old) && membership.voters.iter().all(|new| new.node_id() != old.node_id())
        };
        next.learners.extend(membership.outgoing_voters.iter().copied().filter(is_replaced));
        return Some(next);
    }
    let voter_count = compute_voter_count(map);
    let is_silent = |raft_id: &RaftId| {
        lacks_report(raft_id.node_id()) && live.iter().all(|live| live.raft_id.node_id() != raft_id.node_id())
    };
    let silent_count = membership.voters.iter().copied().filter(is_silent).count();
    let remaining_count = if silent_count > 1 { MIN_VOTER_COUNT } else { voter_count };
    if membership.voters.len() > remaining_count
        && let Some(voters) = select_remaining_voters(membership, live, map, remaining_count)
    {
        return Some(Membership { voters, outgoing_voters: membership.voters.clone(), ..next });
    }
    let is_retiring = |node_id| !map.is_node_in_service(node_id);
    let is_superseded = |raft_id: RaftId| {
        live.iter().any(|other| other.raft_id.node_id() == raft_id.node_id() && other.raft_id != raft_id)
    };
    let is_obsolete = |raft_id: RaftId| is_superseded(raft_id) || is_retiring(raft_id.node_id());
    next.learners.retain(|&learner| is_in_map(learner) && !is_superseded(learner));
    let mut spare_learner = None;
    for sequencer in
        live.iter().filter(|live| !membership.is_voter(live.raft_id) && !is_obsolete(live.raft_id))
    {
        let learner = sequencer.raft_id;
        if next.learners.insert(learner) || !sequencer.is_caught_up {
            continue;
        }
        let predecessor = next.voters.iter().find(|voter| voter.node_id() == learner.node_id());
        let retiring = next.voters.iter().filter(|voter| is_retiring(voter.node_id()));
        let retiring = retiring.min_by_key(|&&voter| live.iter().any(|other| other.raft_id == voter));
        let replaced = predecessor.or(retiring);
        // A lagging voter is better only than one that does not answer.
        let is_answering = |voter: &RaftId| live.iter().any(|other| other.raft_id == *voter);
        if sequencer.is_lagging && replaced.map_or(!next.voters.iter().any(is_silent), is_answering) {
            continue;
        }
        if let Some(&replaced) = replaced {
            next.voters.remove(&replaced);
            next.voters.insert(learner);
        } else if let Some(other) = spare_learner.take() {
            next.voters.extend([learner, other]);
        } else if next.voters.len() < voter_count {
            spare_learner = Some(learner);
        }
    }
    if let Some(learner) = spare_learner {
        let is_caught_up =
            |voter: &RaftId| live.iter().any(|live| live.raft_id == *voter && live.is_caught_up);
        let silent_learner = next.learners.iter().find(|&other| is_silent(other) && !is_obsolete(*other));
        if let Some(replaced) = next.voters.iter().copied().find(is_silent) {
            next.voters.remove(&replaced);
            next.voters.insert(learner);
        } else if let Some(&other) = silent_learner.filter(|_| next.voters.iter().all(is_caught_up)) {
            next.voters.extend([learner, other]);
        }
    }
    if next.voters != membership.voters {
        next.learners.retain(|learner| !next.voters.contains(learner));
        next.outgoing_voters = membership.voters.clone();
    }
    (next != *membership).then_some(next)
}

/// Prefers voters on machines in service, and then distinct zones. Returns `None` if fewer than `voter_count`
/// have caught up.
fn select_remaining_voters(
    membership: &Membership,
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
            candidates.filter(|voter| membership.voters.contains(voter) && !selected.contains(voter));
        selected.insert(candidates.min_by_key(compute_cost)?);
    }
    Some(selected)
}
