//! The entries after the committed log, which machine logs sync while Raft commits them.
//!
//! A sequencer has a tail only after it has committed an entry of the current term. So a tail continues the committed
//! log, all of its entries have that term, and two tails of one term never conflict. The committed stream stays
//! authoritative: it either confirms an entry of the tail by its position, or sends the entry that replaced it.

use std::collections::VecDeque;

use folkring_wire::batch::{CommittedBatch, Position};
use folkring_wire::stream::CommittedTerms;

#[derive(Clone, Debug, Default)]
pub struct Tail {
    terms: CommittedTerms,
    batches: VecDeque<CommittedBatch>,
}

impl Tail {
    pub fn terms(&self) -> &CommittedTerms {
        &self.terms
    }

    pub fn batches(&self) -> &VecDeque<CommittedBatch> {
        &self.batches
    }

    pub fn contains(&self, position: Position) -> bool {
        self.find_offset(position).is_some()
    }

    pub fn find_batch(&self, position: Position) -> Option<&CommittedBatch> {
        self.batches.get(self.find_offset(position)?)
    }

    fn find_offset(&self, position: Position) -> Option<usize> {
        let offset = position.index.checked_sub(self.batches.front()?.position.index)? as usize;
        (self.batches.get(offset)?.position == position).then_some(offset)
    }

    /// A later term empties the tail. Returns false, and changes nothing, for an earlier one.
    pub fn update_terms(&mut self, terms: CommittedTerms) -> bool {
        let (term, own_term) = (terms.get_last_term(), self.terms.get_last_term());
        if term > own_term {
            self.batches.clear();
        }
        if (term, terms.last_index) > (own_term, self.terms.last_index) {
            self.terms = terms;
        }
        term >= own_term
    }

    /// Ignores a `batch` that does not continue the tail, or `committed_end` if the tail is empty.
    pub fn append_batch(&mut self, committed_end: Position, batch: CommittedBatch) {
        assert_eq!(batch.position.index, batch.previous.index + 1, "a batch of a tail is one log entry");
        if batch.previous == self.batches.back().map_or(committed_end, |last| last.position) {
            self.batches.push_back(batch);
        }
    }

    /// Call it with the position of each entry that commits.
    pub fn remove_committed(&mut self, position: Position) {
        if self.batches.pop_front().is_some_and(|first| first.position != position) {
            self.batches.clear();
        }
    }

    /// The batches up to `position`, or none if the tail does not contain it.
    pub fn list_batches_to(&self, position: Position) -> impl Iterator<Item = &CommittedBatch> {
        self.batches.iter().take(self.find_offset(position).map_or(0, |offset| offset + 1))
    }

    /// A snapshot moves `committed_end` without a call of [`Self::remove_committed`].
    pub fn clear_unless_following(&mut self, committed_end: Position) {
        if self.batches.front().is_some_and(|first| first.previous != committed_end) {
            self.batches.clear();
        }
    }

    pub fn clear_batches(&mut self) {
        self.batches.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use folkring_test_support::log::build_batch;

    #[test]
    fn tail_holds_only_a_chain_of_the_latest_term() {
        let build_terms = |term| CommittedTerms { starts: vec![(term, term)], last_index: term };
        let (mut tail, end) = (Tail::default(), build_batch(5, 0, 0).position);
        assert!(tail.update_terms(build_terms(2)));
        for batch in [build_batch(6, 0, 0), build_batch(8, 0, 0), build_batch(7, 1, 1), build_batch(7, 0, 0)]
        {
            tail.append_batch(end, batch);
        }
        assert_eq!(tail.batches, [build_batch(6, 0, 0), build_batch(7, 0, 0)]);
        assert!(!tail.update_terms(build_terms(1)));
        assert_eq!(tail.list_batches_to(build_batch(7, 1, 1).position).count(), 0);
        assert_eq!(tail.list_batches_to(build_batch(7, 0, 0).position).count(), 2);

        tail.clear_unless_following(end);
        assert_eq!(tail.batches.len(), 2);
        tail.clear_unless_following(build_batch(9, 0, 0).position);
        assert!(tail.batches.is_empty());

        tail.append_batch(end, build_batch(6, 0, 0));
        tail.append_batch(end, build_batch(7, 0, 0));
        tail.remove_committed(build_batch(6, 0, 1).position);
        assert!(tail.batches.is_empty());
        tail.append_batch(end, build_batch(6, 0, 0));
        assert!(tail.update_terms(build_terms(3)) && tail.batches.is_empty());
    }
}
