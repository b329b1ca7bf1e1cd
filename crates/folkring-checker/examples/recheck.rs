//! Checks the history of a single generator that shared its cluster with `tools/promise_check`.
//!
//! Such a history lacks that tool's writes, so `folkring check` must accept transactions without a request. This program
//! removes the tool's offers, and then requires a request for every other transaction. With `--seed-violations`, it also
//! falsifies the history in several ways, one at a time, and requires the checker to report each.
//!
//! `folkring check` leaves a write unverified if it was acknowledged after the feed of a lost log had ended. This program
//! looks for those writes in the first snapshot of the new log generation.
//!
//! Usage: `cargo run --release -p folkring-checker --example recheck -- HISTORY [--seed-violations]`

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use folkring_checker::event::{
    Attempt, Event, FeedEvent, Header, OfferState, Operation, Outcome, Status, Transaction,
};
use folkring_checker::{
    Error, HistoryWriter, Report, ViolationKind, check_files, find_generation_start, visit_history,
};

/// `tools/promise_check` uses no lower member id.
const FIRST_FOREIGN_MEMBER_ID: u64 = 1_000_000_000_000;

/// Returns whether it has changed the event, which it may replace with any number of events.
type Falsifier = fn(&mut Vec<Event>) -> bool;

const SEEDED_VIOLATIONS: [(&str, ViolationKind, Falsifier); 10] = [
    ("a loop is lost", ViolationKind::LostWrite, |events| {
        get_loop_transaction(events).map(|transaction| transaction.offers.clear()).is_some()
    }),
    ("a leg is lost", ViolationKind::Atomicity, |events| {
        get_loop_transaction(events).map(|transaction| transaction.offers.pop()).is_some()
    }),
    ("the feed skips a revision", ViolationKind::FeedGap, |events| {
        get_loop_transaction(events).is_some() && events.pop().is_some()
    }),
    ("a cleared loop is also rejected", ViolationKind::RejectionNotFinal, |events| {
        append_retry(events, |retry| retry.outcome = Outcome::Rejected)
    }),
    ("a retry commits again", ViolationKind::DuplicateCommit, |events| {
        append_retry(events, |retry| {
            if let Outcome::Committed(commit) = &mut retry.outcome {
                commit.revision += 1;
            }
        })
    }),
    ("an offer is posted without a request", ViolationKind::Atomicity, |events| {
        matches!(events[..], [Event::Attempt(Attempt { operation: Operation::Post(_), .. })])
            && events.pop().is_some()
    }),
    ("a leg exceeds the quantity", ViolationKind::QuantityExceeded, |events| {
        let Some(Attempt { operation: Operation::Propose { legs, .. }, .. }) = get_cleared_attempt(events)
        else {
            return false;
        };
        legs.iter_mut().for_each(|leg| leg.quantity <<= 20);
        true
    }),
    ("a loop is acknowledged before earlier ones are sent", ViolationKind::RealTimeOrder, |events| {
        get_cleared_attempt(events)
            .map(|attempt| (attempt.sent_at_us, attempt.received_at_us) = (0, 1))
            .is_some()
    }),
    ("a cancelled offer stays open", ViolationKind::Atomicity, |events| {
        let [Event::Feed(FeedEvent::Transaction(transaction))] = &mut events[..] else { return false };
        let cancelled = transaction.offers.iter_mut().find(|state| state.status == Status::Cancelled);
        cancelled.map(|state| state.status = Status::Open).is_some()
    }),
    ("a snapshot lacks a leg", ViolationKind::InconsistentRead, |events| {
        let [Event::Read(read)] = &mut events[..] else { return false };
        let filled = read.offers.iter_mut().find(|state| state.filled_quantity > 0);
        filled.map(|state| state.filled_quantity = 0).is_some()
    }),
];

fn get_loop_transaction(events: &mut [Event]) -> Option<&mut Transaction> {
    let [Event::Feed(FeedEvent::Transaction(transaction))] = events else { return None };
    (transaction.offers.len() >= 3).then_some(transaction)
}

fn get_cleared_attempt(events: &mut [Event]) -> Option<&mut Attempt> {
    let [Event::Attempt(attempt)] = events else { return None };
    matches!(&attempt.outcome, Outcome::Committed(commit) if !commit.fills.is_empty()).then_some(attempt)
}

fn append_retry(events: &mut Vec<Event>, change_retry: fn(&mut Attempt)) -> bool {
    let Some(mut retry) = get_cleared_attempt(events).cloned() else { return false };
    change_retry(&mut retry);
    events.push(Event::Attempt(retry));
    true
}

fn list_offers(event: &Event) -> &[OfferState] {
    match event {
        Event::Feed(FeedEvent::Transaction(transaction)) => &transaction.offers,
        Event::Read(read) => &read.offers,
        _ => &[],
    }
}

/// Checks a copy of the history without `foreign_ids`, in which `falsify` changes the first event that it can.
fn check_copy(path: &Path, foreign_ids: &HashSet<u64>, falsify: Falsifier) -> Result<Report, Error> {
    let copy = tempfile::NamedTempFile::new()?;
    let mut writer = HistoryWriter::create(copy.path(), &Header::default())?;
    let (mut events, mut is_falsified) = (Vec::new(), false);
    visit_history(path, |mut event| {
        match &mut event {
            Event::Feed(FeedEvent::Transaction(transaction)) => {
                transaction.offers.retain(|state| !foreign_ids.contains(&state.offer_id));
            }
            Event::Read(read) => read.offers.retain(|state| !foreign_ids.contains(&state.offer_id)),
            _ => {}
        }
        events.push(event);
        is_falsified = is_falsified || falsify(&mut events);
        events.drain(..).for_each(|event| writer.record_event(&event));
    })?;
    writer.flush()?;
    check_files(&[copy.path().to_owned()])
}

/// The offers that `attempt` names, or the one that it has posted.
fn list_written_offer_ids(attempt: &Attempt) -> Vec<u64> {
    match (&attempt.operation, &attempt.outcome) {
        (Operation::Propose { legs, .. }, _) => legs.iter().map(|leg| leg.offer_id).collect(),
        (Operation::Edit(edit), _) => vec![edit.offer_id],
        (Operation::Fill { offer_id, .. } | Operation::Cancel { offer_id, .. }, _) => vec![*offer_id],
        (_, Outcome::Committed(commit)) => commit.offer.iter().map(|state| state.offer_id).collect(),
        _ => Vec::new(),
    }
}

/// Returns whether the snapshot at the end of `gap` has every write that was acknowledged at a revision in it.
/// With `drops_writes`, the snapshot first loses the offers that changed in `gap`.
fn check_gap(path: &Path, gap: &RangeInclusive<u64>, drops_writes: bool) -> Result<bool, Error> {
    let (mut writes, mut versions, mut closable_ids) = (Vec::new(), HashMap::new(), HashSet::new());
    visit_history(path, |event| match event {
        Event::Read(read) if read.revision == *gap.end() => {
            versions.extend(read.offers.iter().map(|state| (state.offer_id, state.version)));
        }
        Event::Attempt(attempt) => {
            let revision = match &attempt.outcome {
                Outcome::Committed(commit) if gap.contains(&commit.revision) => Some(commit.revision),
                Outcome::Unknown => None,
                _ => return,
            };
            let offer_ids = list_written_offer_ids(&attempt);
            if !matches!(attempt.operation, Operation::Post(_)) {
                closable_ids.extend(offer_ids.iter().copied());
            }
            writes.extend(revision.map(|revision| (revision, offer_ids)));
        }
        _ => {}
    })?;
    versions.retain(|_, version| !(drops_writes && gap.contains(version)));
    let write_count = writes.len();
    writes.retain(|(revision, offer_ids)| {
        offer_ids
            .iter()
            .any(|id| versions.get(id).map_or(!closable_ids.contains(id), |version| version < revision))
    });
    println!(
        "{write_count} writes were acknowledged in revisions {gap:?}, which the feed lacks; {} are lost",
        writes.len()
    );
    Ok(writes.is_empty())
}

fn main() -> Result<ExitCode, Error> {
    let path = PathBuf::from(std::env::args().nth(1).expect("usage: recheck HISTORY [--seed-violations]"));
    let (mut foreign_ids, mut gaps, mut last_revision) = (HashSet::new(), Vec::new(), 0);
    visit_history(&path, |event| {
        let foreign_offers = list_offers(&event).iter().filter(|state| {
            state.terms.as_ref().is_some_and(|terms| terms.member_id >= FIRST_FOREIGN_MEMBER_ID)
        });
        foreign_ids.extend(foreign_offers.map(|state| state.offer_id));
        if let Event::Feed(FeedEvent::Transaction(Transaction { revision, .. })) = event {
            gaps.extend(
                find_generation_start(last_revision, revision).map(|start| last_revision + 1..=start),
            );
            last_revision = revision;
        }
    })?;
    let report = check_copy(&path, &foreign_ids, |_| false)?;
    println!("without {} foreign offers, {report}", foreign_ids.len());
    let mut is_passed = report.violation_count == 0 && (report.unverified_count == 0 || !gaps.is_empty());
    for gap in &gaps {
        is_passed &= check_gap(&path, gap, false)?;
    }
    if std::env::args().any(|argument| argument == "--seed-violations") {
        for gap in &gaps {
            // A short gap may have no post, so this result does not count.
            print!("the snapshot lacks the offers that changed in the gap: ");
            check_gap(&path, gap, true)?;
        }
        for (description, kind, falsify) in SEEDED_VIOLATIONS {
            let violations = check_copy(&path, &foreign_ids, falsify)?.violations;
            let kinds: BTreeSet<_> = violations.iter().map(|violation| violation.kind).collect();
            println!("{description}: expected {kind:?}, reported {kinds:?}");
            is_passed &= kinds.contains(&kind);
        }
    }
    println!("the recheck has {}", if is_passed { "passed" } else { "FAILED" });
    Ok(if is_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
