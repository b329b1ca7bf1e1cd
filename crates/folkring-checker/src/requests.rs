//! Groups attempts by request id and checks that their responses agree.
//!
//! The result is what the feed must show (the acknowledged writes) and what it may show (the unresolved
//! ones). A rejected or refused attempt is in neither list, so any effect of it is an unexplained
//! transaction. Only a fixed-size entry of each attempt is kept in memory; bodies stay in the file.

use std::ops::Range;

use rayon::prelude::*;
use rustc_hash::FxHashSet;

use crate::Error;
use crate::event::{Attempt, Commit, Operation, Outcome, RequestKey};
use crate::format::BlockKind;
use crate::generations::GenerationStart;
use crate::history::{Block, Location, Recording};
use crate::keys::get_key_owner;
use crate::report::{Report, ViolationKind};
use crate::rules::list_offer_ids;
use crate::timeline::Timeline;

/// Bounds the memory of decoded entries that wait to be appended to the sorted list.
const BLOCKS_PER_STEP: usize = 1024;

/// A write that a client saw as `COMMITTED` at `revision`.
#[derive(Clone, Copy)]
pub(crate) struct AcknowledgedWrite {
    pub revision: u64,
    pub location: Location,
    /// The earliest time at which an attempt that may have committed was sent.
    pub sent_at_us: u64,
    /// Selects the replay thread: the member of a write that concerns a key, or else the first offer that the write
    /// names, or else its revision.
    pub routing_id: u64,
}

/// A body that may have caused a transaction whose revision no client learned.
pub(crate) struct UnresolvedWrite {
    pub attempt: Attempt,
    pub history_index: usize,
    /// A request can cause one transaction in each log generation that it spans.
    pub revisions: Range<u64>,
}

impl UnresolvedWrite {
    pub fn new(attempt: Attempt, history_index: usize) -> Self {
        Self { attempt, history_index, revisions: 0..u64::MAX }
    }
}

#[derive(Default)]
pub(crate) struct Requests {
    /// Sorted by revision.
    pub acknowledged: Vec<AcknowledgedWrite>,
    pub unresolved: Vec<UnresolvedWrite>,
}

struct AttemptSummary {
    request_key: RequestKey,
    /// Meaningful beyond its `location` only if `is_committed`.
    write: AcknowledgedWrite,
    is_committed: bool,
    has_unknown_effect: bool,
}

impl AttemptSummary {
    /// Also returns the index of the attempt's history.
    fn decode_attempt(&self, recording: &Recording) -> (Attempt, usize) {
        (recording.decode_event(self.write.location), recording.get_history_index(self.write.location))
    }
}

pub(crate) fn check_requests(
    recording: &Recording,
    generation_starts: &[GenerationStart],
    timelines: &mut [Timeline],
    report: &mut Report,
) -> Result<Requests, Error> {
    let mut entries = Vec::new();
    for blocks in recording.list_blocks(BlockKind::Attempt).chunks(BLOCKS_PER_STEP) {
        let scans: Result<Vec<_>, Error> = blocks.par_iter().map(|block| scan_block(block)).collect();
        for (block, (block_entries, timeline)) in blocks.iter().zip(scans?) {
            entries.extend(block_entries);
            timelines[block.history_index].merge_timeline(timeline);
        }
    }
    entries.par_sort_unstable_by_key(|entry| (entry.request_key, entry.write.location));
    report.counts.attempt_count += entries.len() as u64;

    let mut requests = Requests::default();
    for group in entries.chunk_by(|left, right| left.request_key == right.request_key) {
        report.counts.request_count += 1;
        let first_index = requests.unresolved.len();
        match group {
            [entry] if entry.is_committed && !entry.has_unknown_effect => {
                requests.acknowledged.push(entry.write)
            }
            _ if group.iter().any(|entry| entry.is_committed || entry.has_unknown_effect) => {
                check_group(recording, group, &mut requests, report);
            }
            _ => {}
        }
        let indexes = first_index..requests.unresolved.len();
        for start in generation_starts {
            let attempts = Vec::from_iter(group.iter().map(|entry| entry.decode_attempt(recording)));
            for write in start.list_interrupted_writes(&attempts) {
                requests.unresolved[indexes.clone()]
                    .iter_mut()
                    .for_each(|later| later.revisions.start = start.start_revision);
                requests.unresolved.push(write);
            }
        }
    }
    requests.acknowledged.par_sort_unstable_by_key(|write| (write.revision, write.location));
    report.counts.committed_count += requests.acknowledged.len() as u64;
    for write in &requests.acknowledged {
        let timeline = &mut timelines[recording.get_history_index(write.location)];
        timeline.add_bound(write.sent_at_us, write.revision.saturating_sub(1));
    }
    Ok(requests)
}

fn scan_block(block: &Block) -> Result<(Vec<AttemptSummary>, Timeline), Error> {
    let (mut entries, mut timeline) = (Vec::new(), Timeline::default());
    block.visit_events(|location, attempt: Attempt| {
        let mut write =
            AcknowledgedWrite { revision: 0, location, sent_at_us: attempt.sent_at_us, routing_id: 0 };
        let commit = get_commit(&attempt);
        if let Some(&Commit { revision, ref offer, .. }) = commit {
            write.revision = revision;
            let result_offer_id = offer.as_ref().map(|state| state.offer_id);
            let offer_id = list_offer_ids(&attempt.operation).next().or(result_offer_id);
            write.routing_id = get_key_owner(&attempt.operation).or(offer_id).unwrap_or(revision);
            timeline.add_observation(attempt.received_at_us, revision);
        }
        let is_committed = commit.is_some();
        let has_unknown_effect = attempt.outcome == Outcome::Unknown || is_cancel_all(&attempt);
        entries.push(AttemptSummary {
            request_key: attempt.request_key,
            write,
            is_committed,
            has_unknown_effect,
        });
    })?;
    Ok((entries, timeline))
}

/// A cancel-all may take several transactions, of which its result names only the last.
pub(crate) fn is_cancel_all(attempt: &Attempt) -> bool {
    matches!(attempt.operation, Operation::CancelAll { .. } | Operation::SuspensionCancel { .. })
}

pub(crate) fn get_commit(attempt: &Attempt) -> Option<&Commit> {
    match &attempt.outcome {
        Outcome::Committed(commit) => Some(commit),
        _ => None,
    }
}

/// The offers that `attempt` names, or the one that it has posted or put.
pub(crate) fn list_affected_offer_ids(attempt: &Attempt) -> impl Iterator<Item = u64> {
    let commit =
        get_commit(attempt).filter(|_| matches!(attempt.operation, Operation::Post(_) | Operation::Put(_)));
    let written =
        commit.and_then(|commit| commit.offer.as_ref().filter(|state| state.version == commit.revision));
    list_offer_ids(&attempt.operation).chain(written.map(|state| state.offer_id))
}

/// Checks the attempts of one request id.
fn check_group(
    recording: &Recording,
    group: &[AttemptSummary],
    requests: &mut Requests,
    report: &mut Report,
) {
    let decode_entry = |entry: &AttemptSummary| entry.decode_attempt(recording);
    let Some(committed) = group.iter().find(|entry| entry.is_committed) else {
        let unresolved = find_unresolved_writes(group.iter().map(decode_entry).collect());
        report.counts.unresolved_count += u64::from(!unresolved.is_empty());
        return requests.unresolved.extend(unresolved);
    };
    let mut write = committed.write;
    let (original, original_history_index) = decode_entry(committed);
    for (attempt, history_index) in group.iter().map(decode_entry) {
        if let Some(kind) = find_contradiction(&original, &attempt) {
            let (key, revision) = (attempt.request_key, write.revision);
            let message = format!("request {key} committed at revision {revision}, but also had {attempt:?}");
            report.add_violation(kind, message);
        }
        if attempt.operation == original.operation && attempt.outcome != Outcome::Refused {
            // The time of another history's clock is not comparable, so it gives no bound.
            let sent_at_us = if history_index == original_history_index { attempt.sent_at_us } else { 0 };
            write.sent_at_us = write.sent_at_us.min(sent_at_us);
        }
    }
    requests.acknowledged.push(write);
    if is_cancel_all(&original) {
        let attempt = Attempt { sent_at_us: write.sent_at_us, ..original };
        requests.unresolved.push(UnresolvedWrite::new(attempt, original_history_index));
    }
}

fn find_contradiction(committed: &Attempt, other: &Attempt) -> Option<ViolationKind> {
    let original = get_commit(committed)?;
    let is_same_body = other.operation == committed.operation;
    match &other.outcome {
        Outcome::Committed(commit) if commit.revision != original.revision || !is_same_body => {
            Some(ViolationKind::DuplicateCommit)
        }
        Outcome::Committed(commit) if commit != original => Some(ViolationKind::WrongResult),
        Outcome::Rejected if is_same_body => Some(ViolationKind::RejectionNotFinal),
        _ => None,
    }
}

/// Returns the unknown attempts whose body was never rejected.
fn find_unresolved_writes(attempts: Vec<(Attempt, usize)>) -> Vec<UnresolvedWrite> {
    let (unknown, answered): (Vec<_>, Vec<_>) =
        attempts.into_iter().partition(|(attempt, _)| attempt.outcome == Outcome::Unknown);
    let rejected = answered.iter().filter(|(attempt, _)| attempt.outcome == Outcome::Rejected);
    let rejected_bodies: FxHashSet<&Operation> = rejected.map(|(attempt, _)| &attempt.operation).collect();
    unknown
        .into_iter()
        .filter(|(attempt, _)| !rejected_bodies.contains(&attempt.operation))
        .map(|(attempt, history_index)| UnresolvedWrite::new(attempt, history_index))
        .collect()
}
