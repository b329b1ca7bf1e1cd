//! Assigns offers to rows if an offer has had the terms of several rows, and can stand for only one.
//!
//! This is a maximum bipartite matching by augmenting paths. Rows with equal terms are one vertex, named by the hash of the terms.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use folkring_book::OfferId;
use rustc_hash::FxHashMap;

#[derive(Default)]
struct Candidates {
    offer_ids: Vec<OfferId>,
    /// All offers before this index are assigned.
    next_index: usize,
}

#[derive(Default)]
pub(crate) struct Assignment {
    candidates: FxHashMap<u128, Candidates>,
    /// The terms of each assigned offer's row.
    hashes: FxHashMap<OfferId, u128>,
}

impl Assignment {
    pub fn add_candidate(&mut self, hash: u128, offer_id: OfferId) {
        self.candidates.entry(hash).or_default().offer_ids.push(offer_id);
    }

    pub fn list_assigned_offers(&self) -> impl Iterator<Item = OfferId> {
        self.hashes.keys().copied()
    }

    /// Returns whether one more row with `hash` got an offer. The rows that have one may get another, but lose none.
    pub fn assign_row(&mut self, hash: u128) -> bool {
        if !self.candidates.contains_key(&hash) {
            return false;
        }
        // By visited terms: the offer that they would release, and the terms that would take it.
        let mut predecessors = FxHashMap::from_iter([(hash, None)]);
        let mut queue = VecDeque::from([hash]);
        while let Some(hash) = queue.pop_front() {
            let Some(Candidates { offer_ids, next_index }) = self.candidates.get_mut(&hash) else { continue };
            *next_index +=
                offer_ids[*next_index..].iter().take_while(|id| self.hashes.contains_key(id)).count();
            if let Some(&free_id) = offer_ids.get(*next_index) {
                let path = std::iter::successors(Some((free_id, hash)), |(_, hash)| predecessors[hash]);
                self.hashes.extend(path);
                return true;
            }
            for &offer_id in &*offer_ids {
                if let Entry::Vacant(entry) = predecessors.entry(self.hashes[&offer_id]) {
                    queue.push_back(*entry.key());
                    entry.insert(Some((offer_id, hash)));
                }
            }
        }
        // No later search can reach a free offer through these terms either.
        for hash in predecessors.keys() {
            self.candidates.remove(hash);
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether each of `masks` can get a different one of its bits, outside `used_mask`.
    fn has_matching(masks: &[u32], used_mask: u32) -> bool {
        let [mask, rest @ ..] = masks else { return true };
        (0..4).any(|index| {
            (mask & !used_mask) & (1 << index) != 0 && has_matching(rest, used_mask | 1 << index)
        })
    }

    #[test]
    fn assigns_a_row_exactly_if_an_exhaustive_search_does() {
        for edges in 0..1_u32 << 12 {
            let (mut assignment, mut masks) = (Assignment::default(), Vec::new());
            for index in (0..12_u32).filter(|index| edges & (1 << index) != 0) {
                assignment.add_candidate((index / 4).into(), OfferId((index % 4).into()));
            }
            for hash in [0_u32, 1, 0, 2, 2, 1, 0] {
                masks.push((edges >> (4 * hash)) & 0xf);
                let expected = has_matching(&masks, 0);
                assert_eq!(assignment.assign_row(hash.into()), expected, "edges {edges:#x}");
                masks.pop_if(|_| !expected);
                assert_eq!(assignment.list_assigned_offers().count(), masks.len());
            }
        }
    }
}
