//! Continues the check in a new log generation, which a cluster starts after it has lost its sequencers' logs.
//!
//! The old feed ends there, and the cluster may drop transactions that no client saw acknowledged. The subscriber records
//! a snapshot at the generation's start revision, and subscribes after it. That snapshot must hold every acknowledged
//! write, and replaces the replayed book. A write that was acknowledged beyond the end of the old feed stays unverified.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::book::Book;
use crate::event::{Attempt, Operation, Outcome, Read, Status};
use crate::history::Location;
use crate::replay::ReplayInput;
use crate::report::{Report, ViolationKind};
use crate::requests::{UnresolvedWrite, list_affected_offer_ids};

/// A generation starts at a multiple of this, and skips at least as many revisions.
const GENERATION_GAP: u64 = 1 << 32;

/// Returns the start revision of `current_revision`'s generation, if `position` is in an earlier one.
pub fn find_generation_start(position: u64, current_revision: u64) -> Option<u64> {
    let start_revision = current_revision - current_revision % GENERATION_GAP;
    (start_revision.saturating_sub(position) >= GENERATION_GAP).then_some(start_revision)
}

#[derive(Clone, Copy)]
pub(crate) struct GenerationStart {
    pub start_revision: u64,
    /// The last revision in the old feed, and when it arrived.
    pub last_revision: u64,
    pub last_received_at_us: u64,
}

impl GenerationStart {
    /// Returns the attempts of one request that may have caused a dropped transaction, whatever its later result is.
    pub fn list_interrupted_writes(&self, attempts: &[(Attempt, usize)]) -> Vec<UnresolvedWrite> {
        let was_decided = |attempt: &Attempt| {
            attempts.iter().any(|(other, _)| match &other.outcome {
                Outcome::Committed(commit) => commit.revision <= self.start_revision,
                Outcome::Rejected => {
                    other.operation == attempt.operation && other.received_at_us <= self.last_received_at_us
                }
                Outcome::Refused | Outcome::Unknown => false,
            })
        };
        let interrupted = attempts.iter().filter(|(attempt, _)| {
            attempt.sent_at_us <= self.last_received_at_us
                && attempt.outcome != Outcome::Refused
                && !was_decided(attempt)
        });
        let create_write = |(attempt, history_index)| UnresolvedWrite {
            attempt,
            history_index,
            revisions: 0..self.start_revision,
        };
        interrupted.cloned().map(create_write).collect()
    }

    /// Compares the snapshot in `reads` with the old generation, and prepares `book` for taking its offers.
    pub fn check_snapshot(
        &self,
        input: ReplayInput,
        reads: &[(u64, Location)],
        book: &mut Book,
        report: &mut Report,
    ) {
        let (mut versions, mut is_complete) = (FxHashMap::default(), false);
        for &(revision, location) in reads {
            let read: Read = input.recording.decode_event(location);
            is_complete |= read.snapshot.is_some_and(|page| page.is_last);
            for state in &read.offers {
                let Some(offer) = book.get_offer(state.offer_id) else { continue };
                versions.insert(state.offer_id, state.version);
                if book.share.contains_offer(state.offer_id)
                    && (offer.version..=self.last_revision).contains(&state.version)
                    && !offer.matches_state(state)
                {
                    let message =
                        format!("a read at revision {revision} returned {state:?}; expected {offer:?}");
                    report.add_violation(ViolationKind::InconsistentRead, message);
                }
            }
        }
        if is_complete {
            self.check_acknowledged_writes(input, &versions, book, report);
        } else {
            report.add_unverified(format!("no snapshot shows the start revision {}", self.start_revision));
        }
        book.forget_open_offers(|offer_id| versions.contains_key(&offer_id));
    }

    /// `versions` has the offers of `book` that the snapshot lists.
    fn check_acknowledged_writes(
        &self,
        input: ReplayInput,
        versions: &FxHashMap<u64, u64>,
        book: &Book,
        report: &mut Report,
    ) {
        let (closable_offer_ids, closable_member_ids) = self.collect_closable_ids(input);
        let is_missing = |offer_id| {
            book.share.partition.contains_offer(offer_id)
                && !closable_offer_ids.contains(&offer_id)
                && book.get_offer(offer_id).is_some_and(|offer| {
                    offer.status == Status::Open
                        && offer.terms.expires_at_ms == 0
                        && !closable_member_ids.contains(&offer.terms.member_id)
                })
        };
        let writes =
            input.requests.acknowledged.iter().take_while(|write| write.revision <= self.start_revision);
        for write in writes.filter(|write| book.share.is_routed_here(write.routing_id)) {
            for offer_id in list_affected_offer_ids(&input.recording.decode_event(write.location)) {
                let describe_loss = || {
                    format!(
                        "the snapshot at revision {} lacks the write of revision {} to offer {offer_id}",
                        self.start_revision, write.revision
                    )
                };
                match versions.get(&offer_id) {
                    Some(&version) if version >= write.revision => {}
                    None if !is_missing(offer_id) => {}
                    None if !input.has_all_requests => report.add_unverified(describe_loss()),
                    _ => report.add_violation(ViolationKind::LostWrite, describe_loss()),
                }
            }
        }
    }

    /// The offers that a request may have closed beyond the end of the old feed, and the members of whom it may have closed
    /// any offer.
    fn collect_closable_ids(&self, input: ReplayInput) -> (FxHashSet<u64>, FxHashSet<u64>) {
        let unseen_revisions = self.last_revision + 1..=self.start_revision;
        let unseen =
            input.requests.acknowledged.iter().filter(|write| unseen_revisions.contains(&write.revision));
        let unresolved = input.requests.unresolved.iter().map(|write| write.attempt.clone());
        let attempts = Vec::from_iter(
            unseen.map(|write| input.recording.decode_event(write.location)).chain(unresolved),
        );
        let member_ids = attempts.iter().filter_map(|attempt| match &attempt.operation {
            Operation::CancelAll { member_id } | Operation::SuspensionCancel { member_id } => {
                Some(*member_id)
            }
            Operation::Put(put) => Some(put.terms.member_id),
            _ => None,
        });
        (attempts.iter().flat_map(list_affected_offer_ids).collect(), member_ids.collect())
    }
}
