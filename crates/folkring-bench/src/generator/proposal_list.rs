//! Proposals between their construction and their submit time.
//!
//! At scale 8, half a million of them wait for their snapshot age, and each passes from one core to another. So they are
//! stored only in arrays that are written and read in order, where the processor prefetches them.

use std::collections::VecDeque;

use folkring_checker::event::{Leg, Operation};
use serde::{Deserialize, Serialize};

use super::request::ProposalAttributes;

const BUCKET_US: u64 = 1 << 13;

/// A proposal without its legs.
#[derive(Serialize, Deserialize)]
pub(crate) struct ScheduledProposal {
    pub builder_index: u32,
    pub fleet_index: u32,
    pub submit_us: u64,
    pub attributes: ProposalAttributes,
    /// The body of a duplicate, and its delay from the first attempt.
    pub duplicate: Option<Box<(Operation, u64)>>,
}

#[derive(Default)]
pub(crate) struct ProposalList {
    /// Each with its number of legs.
    proposals: Vec<(ScheduledProposal, usize)>,
    legs: Vec<Leg>,
}

impl ProposalList {
    pub fn push_proposal(&mut self, proposal: ScheduledProposal, legs: &[Leg]) {
        self.proposals.push((proposal, legs.len()));
        self.legs.extend_from_slice(legs);
    }

    pub fn append_list(&mut self, other: &mut Self) {
        self.proposals.append(&mut other.proposals);
        self.legs.append(&mut other.legs);
    }

    pub fn drain_proposals(&mut self, mut handle_proposal: impl FnMut(ScheduledProposal, &[Leg])) {
        let mut legs = &self.legs[..];
        for (proposal, leg_count) in self.proposals.drain(..) {
            handle_proposal(proposal, legs.split_off(..leg_count).expect("each proposal has added its legs"));
        }
        self.legs.clear();
    }
}

/// Sorts proposals into buckets of 8 ms by their submit time.
pub(crate) struct ProposalCalendar {
    /// The number of the first of `buckets`.
    first_bucket: u64,
    buckets: VecDeque<ProposalList>,
    /// Those whose bucket has begun.
    imminent: ProposalList,
}

impl ProposalCalendar {
    pub fn new(now_us: u64) -> Self {
        Self { first_bucket: now_us / BUCKET_US, buckets: VecDeque::new(), imminent: ProposalList::default() }
    }

    pub fn push_proposal(&mut self, proposal: ScheduledProposal, legs: &[Leg]) {
        let Some(index) = (proposal.submit_us / BUCKET_US).checked_sub(self.first_bucket) else {
            return self.imminent.push_proposal(proposal, legs);
        };
        self.buckets.resize_with(self.buckets.len().max(index as usize + 1), ProposalList::default);
        self.buckets[index as usize].push_proposal(proposal, legs);
    }

    /// Removes the proposals that are due at `now_us`, and some that are due up to a bucket later, in any order.
    pub fn drain_imminent(
        &mut self,
        now_us: u64,
        mut handle_proposal: impl FnMut(ScheduledProposal, &[Leg]),
    ) {
        self.imminent.drain_proposals(&mut handle_proposal);
        while self.first_bucket <= now_us / BUCKET_US {
            self.buckets.pop_front().unwrap_or_default().drain_proposals(&mut handle_proposal);
            self.first_bucket += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calendar_returns_each_proposal_with_its_legs_by_its_submit_time() {
        let build_legs = |time_us: u64| {
            vec![Leg { offer_id: time_us, version: 1, quantity: 1, want_index: 0 }; 3 + time_us as usize % 6]
        };
        let mut calendar = ProposalCalendar::new(20_000);
        for submit_us in [900_000, 5, 40_001, 32_768, 20_002, 50_003] {
            let attributes = ProposalAttributes::default();
            let proposal = ScheduledProposal {
                builder_index: 0,
                fleet_index: 0,
                submit_us,
                attributes,
                duplicate: None,
            };
            calendar.push_proposal(proposal, &build_legs(submit_us));
        }
        for (now_us, expected_us) in [
            (20_000, &[5, 20_002][..]),
            (32_767, &[]),
            (32_768, &[40_001, 32_768]),
            (900_000, &[50_003, 900_000]),
        ] {
            let mut times_us = Vec::new();
            calendar.drain_imminent(now_us, |proposal, legs| {
                assert_eq!(legs, build_legs(proposal.submit_us));
                times_us.push(proposal.submit_us);
            });
            assert_eq!(times_us, expected_us);
        }
    }
}
