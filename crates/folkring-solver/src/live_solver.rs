//! A [`Solver`] whose loops are proposed to a cluster: it applies the feed and releases the offers of finished proposals.
//!
//! An offer stays reserved until the replica shows its proposal's result, so a solver never competes with itself.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use folkring_book::{OfferId, Revision};
use folkring_client::v1::Reason;
use folkring_client::{BookUpdate, Error, Result};

use crate::Solver;

/// After this time, a round of searches ends as soon as it has a loop or the feed has a frame.
pub const MIN_ROUND_DURATION: Duration = Duration::from_micros(500);
/// Threads are idle while a round waits for its last search, so a quiet book gets long rounds.
pub(crate) const MAX_ROUND_DURATION: Duration = Duration::from_millis(250);
/// How long an offer that caused a rejection stays reserved, so that the feed can deliver its change.
pub(crate) const REJECTION_BACKOFF: Duration = Duration::from_millis(100);
/// How long an offer with an unconfirmed expiry stays reserved before it is tried again.
const UNCONFIRMED_EXPIRY_BACKOFF: Duration = Duration::from_secs(30);

/// What became of a found loop.
#[derive(Clone, Copy, Debug)]
pub enum LoopOutcome {
    Cleared(Revision),
    /// It was rejected or not proposed. `leg_index` names the leg that caused a rejection.
    NotCleared {
        leg_index: Option<u32>,
    },
    /// It was refused with `EXPIRY_UNCONFIRMED`, which can last for an hour. The search continues without that leg's offer.
    ExpiryUnconfirmed {
        leg_index: u32,
    },
}

pub(crate) fn create_thread_pool(thread_count: NonZeroUsize) -> Result<rayon::ThreadPool> {
    let builder = rayon::ThreadPoolBuilder::new().num_threads(thread_count.get());
    builder.thread_name(|index| format!("solver-{index}")).build().map_err(|error| {
        Error::new(Reason::InvalidArgument, format!("cannot start {thread_count} solver threads: {error}"))
    })
}

pub(crate) struct LiveSolver {
    pub solver: Solver,
    /// False until the first snapshot, and while an invalidated replica is being replaced.
    pub has_book: bool,
    /// A gateway's feed may lag, and a loop among the offers acknowledged up to this revision must be found.
    pub start_revision: Revision,
    /// Cleared loops that the replica has yet to show.
    cleared: BTreeMap<Revision, Vec<OfferId>>,
    rejected: VecDeque<(Instant, OfferId)>,
    /// Unlike `rejected`, these do not keep the solver from being idle.
    unconfirmed: VecDeque<(Instant, OfferId)>,
}

impl LiveSolver {
    pub fn new(start_revision: Revision) -> Self {
        let solver = Solver::new(Default::default(), 0);
        Self {
            solver,
            has_book: false,
            start_revision,
            cleared: BTreeMap::new(),
            rejected: VecDeque::new(),
            unconfirmed: VecDeque::new(),
        }
    }

    pub fn apply_update(&mut self, update: BookUpdate) {
        match update {
            BookUpdate::Snapshot(book) => {
                self.solver.replace_book(*book, rand::random());
                self.has_book = true;
            }
            BookUpdate::Frame { changes, last_revision, .. } => {
                self.solver.apply_frame(&changes, last_revision)
            }
            BookUpdate::Invalidated => {
                self.solver.discard_book();
                self.has_book = false;
            }
        }
    }

    pub fn count_unconfirmed_loops(&self) -> usize {
        self.cleared.len()
    }

    pub fn has_rejected_offers(&self) -> bool {
        !self.rejected.is_empty()
    }

    pub fn has_reached_start(&self) -> bool {
        self.has_book && self.solver.book().revision() >= self.start_revision
    }

    /// Whether the replica has reached the start revision and reflects every recorded outcome.
    pub fn is_current(&self) -> bool {
        self.has_reached_start() && self.cleared.is_empty() && self.rejected.is_empty()
    }

    pub fn record_outcome(&mut self, offer_ids: Vec<OfferId>, outcome: LoopOutcome) {
        let (leg_index, queue, backoff) = match outcome {
            LoopOutcome::Cleared(revision) => {
                // The loop's fills may have created another loop.
                self.solver.set_required_revision(revision.max(self.solver.required_revision()));
                return self.cleared.entry(revision).or_default().extend(offer_ids);
            }
            LoopOutcome::NotCleared { leg_index } => (leg_index, &mut self.rejected, REJECTION_BACKOFF),
            LoopOutcome::ExpiryUnconfirmed { leg_index } => {
                (Some(leg_index), &mut self.unconfirmed, UNCONFIRMED_EXPIRY_BACKOFF)
            }
        };
        for (index, offer_id) in (0..).zip(offer_ids) {
            if leg_index.is_none_or(|leg_index| leg_index == index) {
                queue.push_back((Instant::now() + backoff, offer_id));
            } else {
                self.solver.release_offer(offer_id);
            }
        }
    }

    pub fn release_offers(&mut self) {
        while let Some(entry) = self.cleared.first_entry()
            && *entry.key() <= self.solver.book().revision()
        {
            let offer_ids = entry.remove();
            offer_ids.iter().for_each(|&offer_id| self.solver.release_offer(offer_id));
            // The remainder of an offer that had one loop is likely to have another.
            offer_ids.iter().for_each(|&offer_id| self.solver.prioritize_offer(offer_id));
        }
        for queue in [&mut self.rejected, &mut self.unconfirmed] {
            while let Some((_, offer_id)) = queue.pop_front_if(|(deadline, _)| *deadline <= Instant::now()) {
                self.solver.release_offer(offer_id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::{Good, MemberId, Offer, OfferChange, Want};
    use folkring_client::replica::BookReplica;

    use super::*;
    use crate::RoundResult;

    /// Offers 1 to 3 form a loop, and the others none.
    fn build_offer(offer_id: u64) -> Offer {
        Offer {
            offer_id: OfferId(offer_id),
            member_id: MemberId(offer_id),
            give_good: Good(offer_id as u32),
            quantity: 5,
            wants: [Want { good: Good(offer_id as u32 % 3 + 1), limit_give: 1, limit_receive: 1 }].into(),
            ..Offer::default()
        }
    }

    /// The order of `offer_ids` determines their indexes.
    fn build_snapshot(offer_ids: &[u64]) -> BookUpdate {
        let mut book = BookReplica::default();
        for &offer_id in offer_ids {
            book.insert_offer(&build_offer(offer_id));
        }
        BookUpdate::Snapshot(book.into())
    }

    fn count_loops(live: &mut LiveSolver) -> usize {
        let mut loop_count = 0;
        while let RoundResult::Loops(loops) = live.solver.search_loops(|_| false) {
            loop_count += loops.len();
        }
        loop_count
    }

    #[test]
    fn offers_stay_reserved_across_a_new_snapshot_until_their_release() {
        let mut live = LiveSolver::new(Revision(0));
        live.apply_update(build_snapshot(&[1, 2, 3]));
        assert_eq!(count_loops(&mut live), 1);
        live.apply_update(BookUpdate::Invalidated);
        assert!(live.solver.book().is_empty());
        live.apply_update(build_snapshot(&[4, 5, 6, 3, 2, 1]));
        assert_eq!(count_loops(&mut live), 0);
        live.record_outcome([1, 2, 3].map(OfferId).into(), LoopOutcome::Cleared(Revision(0)));
        live.release_offers();
        assert_eq!(count_loops(&mut live), 1);
    }

    #[test]
    fn sweep_covers_the_changes_up_to_the_newest_cleared_loop() {
        let mut live = LiveSolver::new(Revision(0));
        live.solver.set_required_revision(Revision(0));
        live.apply_update(build_snapshot(&[1, 2]));
        assert_eq!(count_loops(&mut live), 0);
        let version = Revision(5);
        live.solver.apply_frame(&[OfferChange::Whole(Offer { version, ..build_offer(3) })], version);
        assert_eq!(count_loops(&mut live), 0);
        // Results can arrive in another order than their revisions.
        for revision in [version, Revision(4)] {
            live.record_outcome(Vec::new(), LoopOutcome::Cleared(revision));
        }
        assert_eq!(count_loops(&mut live), 1);
    }
}
