//! Replays the feed in revision order and checks each write and read against the book at its revision.
//!
//! Every thread of every machine decodes its recorded feed but keeps only its share of the offers, plus those
//! that its own requests name. The feed gives the new state of each changed offer, so an offer can be
//! followed without the other legs of its loops, and threads exchange nothing.

use std::iter::Peekable;

use rayon::prelude::*;
use roaring::RoaringTreemap;
use rustc_hash::FxHashMap;

use crate::Error;
use crate::book::{Book, Share};
use crate::event::{Attempt, Commit, Operation, Partition, Read, Status, Transaction};
use crate::feed::ReferenceFeed;
use crate::generations::GenerationStart;
use crate::history::{Location, Recording};
use crate::keys::Keys;
use crate::reads::{ReadIndex, check_reads};
use crate::report::{Report, ViolationKind};
use crate::requests::{
    AcknowledgedWrite, Requests, UnresolvedWrite, get_commit, is_cancel_all, list_affected_offer_ids,
};
use crate::rules::{Failure, compute_effect, list_offer_ids, require};
use crate::timeline::Timeline;

/// Each thread repeats the decoding of the feed, which dominates its time beyond this count.
const MAX_THREAD_COUNT: usize = 8;

#[derive(Clone, Copy)]
pub(crate) struct ReplayInput<'a> {
    pub recording: &'a Recording<'a>,
    pub partition: Partition,
    /// Whether `requests` has every write of the run.
    pub has_all_requests: bool,
    pub feed: &'a ReferenceFeed<'a>,
    pub requests: &'a Requests,
    pub reads: &'a ReadIndex,
    pub timelines: &'a [Timeline],
}

#[derive(Default)]
pub(crate) struct ReplayOutput {
    pub report: Report,
    /// The revisions in this partition's chunks that only a request can have caused.
    pub requested_revisions: RoaringTreemap,
    /// An index into the unresolved writes, and a revision whose transaction is that write's whole effect.
    pub matches: Vec<(usize, u64)>,
    /// The revisions that may match an unresolved write on an offer that predates the history.
    pub unverifiable_revisions: Vec<u64>,
}

pub(crate) fn replay_feed(input: ReplayInput) -> Result<ReplayOutput, Error> {
    let thread_count = rayon::current_num_threads().min(MAX_THREAD_COUNT) as u64;
    let replay_share = |thread_index| {
        let mut replay = Replay::new(input, Share { partition: input.partition, thread_index, thread_count });
        input.feed.visit_transactions(|transaction| replay.apply_transaction(transaction))?;
        replay.start_generations_before(u64::MAX);
        replay.skip_revisions(u64::MAX);
        Ok(replay.output)
    };
    (0..thread_count).into_par_iter().map(replay_share).try_reduce(
        ReplayOutput::default,
        |mut total, output| {
            total.report.merge_report(output.report);
            total.requested_revisions |= output.requested_revisions;
            total.matches.extend(output.matches);
            total.unverifiable_revisions.extend(output.unverifiable_revisions);
            Ok(total)
        },
    )
}

/// What a transaction must involve for a write to be its cause.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum MatchKey {
    Offer(u64),
    Member(u64),
}

impl MatchKey {
    pub fn from_operation(operation: &Operation) -> Self {
        match *operation {
            Operation::Post(ref terms) => Self::Member(terms.member_id),
            Operation::Put(ref put) => Self::Member(put.terms.member_id),
            Operation::CancelAll { member_id } | Operation::SuspensionCancel { member_id } => {
                Self::Member(member_id)
            }
            _ => Self::Offer(list_offer_ids(operation).max().unwrap_or(0)),
        }
    }
}

struct Replay<'a> {
    input: ReplayInput<'a>,
    book: Book,
    keys: Keys,
    /// The revision before the feed's first transaction, once that is applied.
    initial_revision: Option<u64>,
    remaining_writes: Peekable<std::vec::IntoIter<&'a AcknowledgedWrite>>,
    remaining_reads: &'a [(u64, Location)],
    remaining_generations: Peekable<std::slice::Iter<'a, GenerationStart>>,
    unresolved_indices: FxHashMap<MatchKey, Vec<usize>>,
    output: ReplayOutput,
}

impl<'a> Replay<'a> {
    fn new(input: ReplayInput<'a>, share: Share) -> Self {
        let mut book = Book::new(share);
        let acknowledged = input.requests.acknowledged.iter();
        let writes: Vec<_> = acknowledged.filter(|write| share.is_routed_here(write.routing_id)).collect();
        for write in &writes {
            track_attempt(&mut book, &input.recording.decode_event(write.location));
        }
        let mut unresolved_indices: FxHashMap<_, Vec<_>> = FxHashMap::default();
        for (index, write) in input.requests.unresolved.iter().enumerate() {
            let key = MatchKey::from_operation(&write.attempt.operation);
            let (MatchKey::Offer(routing_id) | MatchKey::Member(routing_id)) = key;
            if share.is_routed_here(routing_id) {
                track_attempt(&mut book, &write.attempt);
                unresolved_indices.entry(key).or_default().push(index);
            }
        }
        for &offer_id in
            input.reads.lookup_offer_ids.iter().filter(|&&offer_id| share.is_routed_here(offer_id))
        {
            book.track_offer(offer_id);
        }
        Self {
            input,
            book,
            keys: Keys::new(&input.requests.unresolved, input.has_all_requests),
            initial_revision: None,
            remaining_writes: writes.into_iter().peekable(),
            remaining_reads: &input.reads.reads,
            remaining_generations: input.feed.generation_starts.iter().peekable(),
            unresolved_indices,
            output: ReplayOutput::default(),
        }
    }

    fn apply_transaction(&mut self, transaction: &Transaction) {
        let revision = transaction.revision;
        if self.initial_revision.is_none() {
            self.initial_revision = Some(revision - 1);
            self.book.has_whole_feed = revision == 1;
            self.check_reads_at(revision - 1);
        }
        self.start_generations_before(revision);
        self.skip_revisions(revision - 1);
        let mut is_acknowledged = false;
        while let Some(write) = self.remaining_writes.next_if(|write| write.revision == revision) {
            self.check_write(write, transaction);
            is_acknowledged = true;
        }
        if transaction.offers.iter().any(|state| state.status != Status::Expired) {
            let Share { partition, thread_index, .. } = self.book.share;
            if thread_index == 0 && partition.contains_revision(revision) {
                self.output.requested_revisions.insert(revision);
            }
            if !is_acknowledged && !self.unresolved_indices.is_empty() {
                self.match_unresolved_writes(transaction);
            }
        }
        for state in &transaction.offers {
            self.book.apply_change(revision, state, &mut self.output.report);
        }
        self.check_reads_at(revision);
    }

    fn start_generations_before(&mut self, revision: u64) {
        while let Some(start) = self.remaining_generations.next_if(|start| start.start_revision < revision) {
            self.skip_revisions(start.start_revision - 1);
            let reads = self.take_reads(start.start_revision);
            start.check_snapshot(self.input, reads, &mut self.book, &mut self.output.report);
            check_reads(self.input.recording, reads, &mut self.book, &mut self.output.report);
        }
    }

    /// Reports the remaining writes and reads up to `last_revision`, which the recorded feed lacks.
    fn skip_revisions(&mut self, last_revision: u64) {
        while let Some(write) = self.remaining_writes.next_if(|write| write.revision <= last_revision) {
            self.report_missing_revision("an acknowledged write", write.revision);
        }
        self.skip_reads(last_revision);
    }

    fn skip_reads(&mut self, last_revision: u64) {
        for &(revision, location) in self.take_reads(last_revision) {
            if self.book.share.thread_index == 0
                && self.needs_feed(&self.input.recording.decode_event(location))
            {
                self.report_missing_revision("a read", revision);
            }
        }
    }

    /// A snapshot from before the feed counts by its last page, because a client discards an interrupted one.
    fn needs_feed(&self, read: &Read) -> bool {
        let is_empty_book = read.revision == 0 && read.offers.is_empty();
        let is_early_page = self.initial_revision.is_some_and(|revision| read.revision < revision)
            && read.snapshot.is_some_and(|page| !page.is_last);
        !is_empty_book && !is_early_page
    }

    fn report_missing_revision(&mut self, subject: &str, revision: u64) {
        self.output
            .report
            .add_unverified(format!("the recorded feed lacks revision {revision} of {subject}"));
    }

    fn take_reads(&mut self, last_revision: u64) -> &'a [(u64, Location)] {
        let count = self.remaining_reads.iter().take_while(|read| read.0 <= last_revision).count();
        self.remaining_reads.split_off(..count).unwrap_or_default()
    }

    fn check_reads_at(&mut self, revision: u64) {
        if let Some(previous_revision) = revision.checked_sub(1) {
            self.skip_reads(previous_revision);
        }
        let reads = self.take_reads(revision);
        if !reads.is_empty() {
            check_reads(self.input.recording, reads, &mut self.book, &mut self.output.report);
        }
    }

    fn check_write(&mut self, write: &AcknowledgedWrite, transaction: &Transaction) {
        let attempt: Attempt = self.input.recording.decode_event(write.location);
        let (key, operation, revision) = (attempt.request_key, &attempt.operation, write.revision);
        let commit = get_commit(&attempt).expect("an acknowledged write is a committed attempt");
        let report = &mut self.output.report;
        report.counts.cleared_count += u64::from(matches!(operation, Operation::Propose { .. }));
        let key_result = self.keys.verify_write(&self.book, operation, commit);
        match verify_commit(&self.book, operation, commit, transaction).and(key_result) {
            Ok(()) => {}
            Err(Failure::Violation(kind, reason)) => {
                report.add_violation(
                    kind,
                    format!("request {key} at revision {revision}: {reason}; {operation:?}"),
                );
            }
            Err(Failure::UnknownOffer(offer_id)) => {
                report.add_unverified(format!("offer {offer_id} of request {key} predates the history"));
            }
        }
        if let Operation::CancelAll { member_id } = *operation {
            let timeline = &self.input.timelines[self.input.recording.get_history_index(write.location)];
            let observed_revision = timeline.find_observed_revision(write.sent_at_us);
            let mut offer_ids = self.book.list_open_offers(member_id, observed_revision);
            transaction.offers.iter().for_each(|state| _ = offer_ids.remove(&state.offer_id));
            if let Some(offer_id) = offer_ids.iter().min() {
                let message =
                    format!("cancel-all {key} at revision {revision} left earlier offer {offer_id} open");
                report.add_violation(ViolationKind::CancelIgnored, message);
            }
        }
    }

    /// Whether `transaction` changes every offer of `write`, at a revision that the write can have had.
    fn may_have_caused(&self, write: &UnresolvedWrite, transaction: &Transaction) -> bool {
        let attempt = &write.attempt;
        // No attempt of a committed cancel-all may close an offer that was posted after that commit.
        if is_cancel_all(attempt)
            && let Some(commit) = get_commit(attempt)
        {
            let mut offers =
                transaction.offers.iter().filter_map(|state| self.book.get_offer(state.offer_id));
            if offers.any(|offer| offer.first_version > commit.revision) {
                return false;
            }
        }
        let is_changed = |offer_id| transaction.offers.iter().any(|state| state.offer_id == offer_id);
        let timeline = &self.input.timelines[write.history_index];
        if matches!(attempt.operation, Operation::SuspensionCancel { .. })
            && timeline
                .find_later_bound(attempt.received_at_us)
                .is_some_and(|last| last < transaction.revision)
        {
            return false;
        }
        list_offer_ids(&attempt.operation).all(is_changed)
            && timeline.find_observed_revision(attempt.sent_at_us) < transaction.revision
    }

    fn match_unresolved_writes(&mut self, transaction: &Transaction) {
        let Some(state) = transaction.offers.iter().max_by_key(|state| state.offer_id) else { return };
        let terms = state.terms.as_ref().or_else(|| Some(&self.book.get_offer(state.offer_id)?.terms));
        let keys =
            [Some(MatchKey::Offer(state.offer_id)), terms.map(|terms| MatchKey::Member(terms.member_id))];
        for &index in keys.iter().flatten().filter_map(|key| self.unresolved_indices.get(key)).flatten() {
            let write = &self.input.requests.unresolved[index];
            if !self.may_have_caused(write, transaction) {
                continue;
            }
            let operation = &write.attempt.operation;
            match compute_effect(&self.book, operation, transaction) {
                Ok(effect) if effect.matches_transaction(transaction) => {
                    self.output.matches.push((index, transaction.revision));
                }
                Err(Failure::UnknownOffer(_))
                    if list_offer_ids(operation).count() == transaction.offers.len() =>
                {
                    self.output.unverifiable_revisions.push(transaction.revision);
                }
                _ => {}
            }
        }
    }
}

fn track_attempt(book: &mut Book, attempt: &Attempt) {
    list_affected_offer_ids(attempt).for_each(|offer_id| book.track_offer(offer_id));
    if let Operation::CancelAll { member_id } | Operation::SuspensionCancel { member_id } = attempt.operation
    {
        book.track_member(member_id);
    }
    if let Operation::Put(put) = &attempt.operation {
        book.track_member(put.terms.member_id);
    }
}

/// Verifies that `operation` was valid, and that the transaction and the result are its whole effect.
fn verify_commit(
    book: &Book,
    operation: &Operation,
    commit: &Commit,
    transaction: &Transaction,
) -> Result<(), Failure> {
    let effect = compute_effect(book, operation, transaction)?;
    let (expected, actual) = (&effect.changes, &transaction.offers);
    if !effect.matches_transaction(transaction) {
        let is_partial =
            expected.iter().any(|(offer_id, _)| actual.iter().any(|state| state.offer_id == *offer_id));
        let kind = if is_partial { ViolationKind::Atomicity } else { ViolationKind::LostWrite };
        return Err(Failure::Violation(kind, format!("the feed has {actual:?}; expected {expected:?}")));
    }
    require!(
        commit.fills == effect.fills,
        WrongResult,
        "the receipt has {:?}; expected {:?}",
        commit.fills,
        effect.fills
    );
    // `Keys` verifies the result of a put that changed nothing.
    if let Some(state) = &commit.offer
        && !(matches!(operation, Operation::Put(_)) && expected.is_empty())
    {
        // The result of a cancel that changed nothing is the closed offer.
        let unchanged = || {
            list_offer_ids(operation).next().and_then(|offer_id| Some((offer_id, book.get_offer(offer_id)?)))
        };
        let expected = expected.first().map(|(offer_id, offer)| (*offer_id, offer)).or_else(unchanged);
        let is_equal = expected
            .is_some_and(|(offer_id, offer)| offer_id == state.offer_id && offer.matches_state(state));
        require!(is_equal, WrongResult, "the result has {state:?}; expected {expected:?}");
    }
    Ok(())
}
