//! Accounts for every feed transaction: each has exactly one cause, and each request causes at most one.
//!
//! The feed carries no request ids. An acknowledged write names its revision. The other transactions must
//! be assigned to distinct unresolved requests whose whole effect they are, which is a bipartite matching.
//! A transaction that remains is half a loop, a second commit of one id, or the effect of a rejected or
//! refused attempt.

use std::collections::{BTreeSet, VecDeque};

use roaring::RoaringTreemap;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::report::{Report, ViolationKind};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Causes {
    /// The transactions that only a request can have caused: neither empty nor an expiry.
    pub requested: RoaringTreemap,
    acknowledged: RoaringTreemap,
    acknowledged_twice: RoaringTreemap,
    /// For each unresolved request, the revisions that it can have caused.
    pub unresolved: Vec<Vec<u64>>,
    /// The transactions that change exactly the offers of an unresolved request whose effect cannot be
    /// computed, because the history lacks the initial state of one of them.
    pub unverifiable: BTreeSet<u64>,
}

impl Causes {
    pub fn add_acknowledgement(&mut self, revision: u64) {
        if !self.acknowledged.insert(revision) {
            self.acknowledged_twice.insert(revision);
        }
    }

    pub fn merge_causes(&mut self, other: Self) {
        self.requested |= other.requested;
        self.acknowledged_twice |= other.acknowledged_twice | (&other.acknowledged & &self.acknowledged);
        self.acknowledged |= other.acknowledged;
        self.unresolved.extend(other.unresolved);
        self.unverifiable.extend(other.unverifiable);
    }

    /// Reports the unexplained `revisions` that only lack evidence as unverified, and returns the others.
    pub fn remove_unverifiable_revisions(&self, mut revisions: Vec<u64>, report: &mut Report) -> Vec<u64> {
        for revision in revisions.extract_if(.., |revision| self.unverifiable.contains(revision)) {
            report.add_unverified(format!(
                "revision {revision} may be the effect of an unresolved request on an offer that predates the \
                 history"
            ));
        }
        revisions
    }

    /// Reports revisions that were acknowledged twice, and returns those without a cause.
    pub fn find_unexplained_revisions(&self, report: &mut Report) -> Vec<u64> {
        for revision in &self.acknowledged_twice {
            let message = format!("two requests were acknowledged at revision {revision}");
            report.add_violation(ViolationKind::LostWrite, message);
        }
        let mut revisions = Vec::from_iter(&self.requested - &self.acknowledged);
        let mut matching =
            Matching { candidates: FxHashMap::default(), assigned: vec![None; self.unresolved.len()] };
        for (request_index, request_revisions) in self.unresolved.iter().enumerate() {
            for &revision in request_revisions {
                matching.candidates.entry(revision).or_default().push(request_index);
            }
        }
        revisions.retain(|&revision| !matching.assign_revision(revision));
        revisions
    }
}

struct Matching {
    /// The requests that can have caused each revision.
    candidates: FxHashMap<u64, Vec<usize>>,
    /// The revision assigned to each request.
    assigned: Vec<Option<u64>>,
}

impl Matching {
    /// Searches breadth-first for an augmenting path, and returns whether one exists.
    fn assign_revision(&mut self, revision: u64) -> bool {
        // For each visited request: the revision that it would take, and the request that holds it now.
        let mut predecessors: FxHashMap<usize, (u64, Option<usize>)> = FxHashMap::default();
        let mut queue = VecDeque::from([(revision, None)]);
        while let Some(predecessor) = queue.pop_front() {
            for &request_index in self.candidates.get(&predecessor.0).into_iter().flatten() {
                if predecessors.contains_key(&request_index) {
                    continue;
                }
                predecessors.insert(request_index, predecessor);
                if let Some(held_revision) = self.assigned[request_index] {
                    queue.push_back((held_revision, Some(request_index)));
                    continue;
                }
                for index in std::iter::successors(Some(request_index), |index| predecessors[index].1) {
                    self.assigned[index] = Some(predecessors[&index].0);
                }
                return true;
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_unexplained(unresolved: &[&[u64]]) -> Vec<u64> {
        let mut causes =
            Causes { unresolved: unresolved.iter().map(|list| list.to_vec()).collect(), ..Causes::default() };
        causes.requested.insert_range(1..=4);
        causes.add_acknowledgement(4);
        causes.find_unexplained_revisions(&mut Report::default())
    }

    #[test]
    fn reassigns_requests_when_the_first_choice_blocks_a_later_revision() {
        assert_eq!(find_unexplained(&[&[1, 3], &[1, 2], &[2]]), [0; 0]);
    }

    #[test]
    fn one_request_explains_only_one_revision() {
        assert_eq!(find_unexplained(&[&[1, 2, 3], &[1, 2, 3], &[4]]), [3]);
    }
}
