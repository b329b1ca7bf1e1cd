//! Names the likely cause of a transaction that no request may have caused.
//!
//! This runs only after a violation is certain. It replays the feed once more as if every attempt on the
//! affected offers were unresolved, to find one whose effect the transaction is.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::Error;
use crate::event::{Attempt, Outcome};
use crate::format::BlockKind;
use crate::reads::ReadIndex;
use crate::replay::{MatchKey, ReplayInput, replay_feed};
use crate::report::{MAX_EXAMPLE_COUNT, Report, ViolationKind};
use crate::requests::{Requests, UnresolvedWrite, is_cancel_all};

pub(crate) fn report_unexplained_revision(revision: u64, report: &mut Report) {
    let message = format!("revision {revision} is not the whole effect of a request that may have committed");
    report.add_violation(ViolationKind::Atomicity, message);
}

/// Reports one violation for each of `revisions`.
pub(crate) fn diagnose_revisions(
    input: ReplayInput,
    revisions: &[u64],
    report: &mut Report,
) -> Result<(), Error> {
    if revisions.is_empty() {
        return Ok(());
    }
    let examples = &revisions[..revisions.len().min(MAX_EXAMPLE_COUNT)];
    let requests = Requests { acknowledged: Vec::new(), unresolved: find_related_attempts(input, examples)? };
    let matches =
        replay_feed(ReplayInput { requests: &requests, reads: &ReadIndex::default(), ..input })?.matches;
    let causes: FxHashMap<u64, &Attempt> = matches
        .into_iter()
        .map(|(index, revision)| (revision, &requests.unresolved[index].attempt))
        .collect();
    for &revision in revisions {
        let Some(attempt) = causes.get(&revision) else {
            report_unexplained_revision(revision, report);
            continue;
        };
        let kind = match attempt.outcome {
            Outcome::Committed(_) | Outcome::Unknown => ViolationKind::DuplicateCommit,
            Outcome::Rejected => ViolationKind::RejectionNotFinal,
            Outcome::Refused => ViolationKind::RefusalHadEffect,
        };
        report
            .add_violation(kind, format!("revision {revision} has no valid cause, and matches {attempt:?}"));
    }
    Ok(())
}

fn find_related_attempts(input: ReplayInput, revisions: &[u64]) -> Result<Vec<UnresolvedWrite>, Error> {
    let mut keys = FxHashSet::default();
    input.feed.visit_transactions(|transaction| {
        for state in transaction.offers.iter().filter(|_| revisions.contains(&transaction.revision)) {
            keys.insert(MatchKey::Offer(state.offer_id));
            keys.extend(state.terms.as_ref().map(|terms| MatchKey::Member(terms.member_id)));
        }
    })?;
    let mut attempts = Vec::new();
    for block in input.recording.list_blocks(BlockKind::Attempt) {
        block.visit_events(|_, attempt: Attempt| {
            if is_cancel_all(&attempt) || keys.contains(&MatchKey::from_operation(&attempt.operation)) {
                attempts.push(UnresolvedWrite::new(attempt, block.history_index));
            }
        })?;
    }
    Ok(attempts)
}
