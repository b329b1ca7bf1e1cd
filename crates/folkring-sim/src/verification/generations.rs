//! Prepares the history of a run with several log generations for the checker, which expects one gapless log.

use folkring_book::Revision;
use folkring_checker::event::{Event, FeedEvent, Operation, Outcome};

use crate::committed_log::CommittedLog;

/// Removes the skipped revisions from `event`.
pub(super) fn renumber_event(log: &CommittedLog, event: &mut Event) {
    let mut revisions: Vec<&mut u64> = Vec::new();
    match event {
        Event::Attempt(attempt) => {
            if let Outcome::Committed(commit) = &mut attempt.outcome {
                revisions.push(&mut commit.revision);
                revisions.extend(commit.offer.iter_mut().map(|offer| &mut offer.version));
                revisions.extend(commit.fills.iter_mut().map(|fill| &mut fill.version));
            }
            match &mut attempt.operation {
                Operation::Edit(edit) => revisions.extend(&mut edit.expected_version),
                Operation::Propose { legs, .. } => {
                    revisions.extend(legs.iter_mut().map(|leg| &mut leg.version))
                }
                _ => {}
            }
        }
        Event::Feed(FeedEvent::Subscribe { after_revision, .. }) => revisions.push(after_revision),
        Event::Feed(FeedEvent::Transaction(transaction)) => {
            let revision = Revision(transaction.revision);
            assert!(
                log.find_transaction(revision).is_some(),
                "a feed has revision {revision}, which the log lacks"
            );
            // Subscriber 0 is the log itself, in which such a transaction is empty.
            assert!(
                transaction.subscriber_id == 0 || !log.dropped_revisions().contains(&revision),
                "a feed has shown revision {revision}, which a recovery dropped"
            );
            revisions.push(&mut transaction.revision);
            revisions.extend(transaction.offers.iter_mut().map(|offer| &mut offer.version));
        }
        Event::Feed(_) => unreachable!("simulated subscribers record whole transactions"),
        Event::Restriction(_) => {}
        Event::Read(read) => {
            revisions.push(&mut read.revision);
            revisions.extend(read.offers.iter_mut().map(|offer| &mut offer.version));
        }
    }
    revisions.into_iter().for_each(|revision| *revision = log.remove_gaps(*revision));
}
