//! Machines that record only excerpts of the feed still verify the whole run.

use folkring_checker::event::VersionCheck::Exact;
use folkring_checker::event::*;
use folkring_checker::{ReceivedFrame, Report, ViolationKind};

use crate::builder::HistoryBuilder;
use crate::{MACHINE_COUNT, check_machines, split_events};

/// Replaces each machine's feed by the excerpts of one frame, which `alter_frame` may change first. Returns the
/// check and the size of each machine's entries.
fn check_excerpts(events: &[Event], alter_frame: impl Fn(u32, &mut [OfferState])) -> (Report, Vec<usize>) {
    let (mut machine_events, mut byte_counts) = (split_events(events), Vec::new());
    for (index, events) in (0..).zip(&mut machine_events) {
        let (mut offers, mut named_ids, mut last_revision) = (Vec::new(), Vec::new(), 0);
        for event in events.iter() {
            match event {
                Event::Feed(FeedEvent::Transaction(transaction)) => {
                    offers.extend_from_slice(&transaction.offers);
                    last_revision = transaction.revision;
                }
                Event::Attempt(Attempt { outcome: Outcome::Committed(commit), .. }) => {
                    named_ids.extend(commit.offer.iter().map(|offer| offer.offer_id));
                    named_ids.extend(commit.fills.iter().map(|fill| fill.offer_id));
                }
                _ => {}
            }
        }
        alter_frame(index, &mut offers);
        events.retain(|event| !matches!(event, Event::Feed(_)));
        let frame = ReceivedFrame {
            subscriber_id: 0,
            received_at_us: 1 << 40,
            after_revision: 0,
            last_revision,
            offers: &offers,
        };
        let partition = Partition { index, count: MACHINE_COUNT };
        for excerpt in frame.extract_excerpts(partition, |offer| named_ids.contains(&offer.offer_id)) {
            byte_counts.push(excerpt.encoded_entries.len());
            events.push(Event::Feed(FeedEvent::Excerpt(excerpt)));
        }
    }
    (check_machines(&machine_events), byte_counts)
}

/// 30 posts and one loop, which are 33 feed entries.
fn build_history() -> HistoryBuilder {
    let mut builder = HistoryBuilder::with_offers(30);
    builder.commit_operation(builder.create_loop(1, &[1; 3], Exact));
    builder
}

fn list_kinds(report: &Report) -> Vec<ViolationKind> {
    report.violations.iter().map(|violation| violation.kind).collect()
}

#[test]
fn accepts_a_valid_run_with_fewer_entries() {
    let (report, byte_counts) = check_excerpts(&build_history().events, |_, _| {});
    assert!(report.is_passed(), "{report}");
    assert_eq!((report.counts.transaction_count, report.counts.cleared_count), (31, 1));
    // Machine 0 verifies the causes of these revisions, so it keeps every entry.
    assert!(byte_counts[1] + byte_counts[2] < byte_counts[0] * 3 / 2, "{byte_counts:?}");
}

#[test]
fn detects_a_transaction_that_no_machine_requested() {
    let mut builder = build_history();
    builder.apply_operation(&builder.create_loop(4, &[1; 3], Exact));
    assert_eq!(list_kinds(&check_excerpts(&builder.events, |_, _| {}).0), [ViolationKind::Atomicity]);
}

#[test]
fn detects_a_fork_in_any_transaction() {
    for entry_index in 0..33 {
        let (report, _) = check_excerpts(&build_history().events, |index, offers| {
            offers[entry_index].filled_quantity += u64::from(index == 2);
        });
        assert!(list_kinds(&report).contains(&ViolationKind::FeedFork), "{report}");
    }
}

#[test]
fn detects_entries_out_of_order() {
    let (report, _) = check_excerpts(&build_history().events, |_, offers| offers.swap(10, 11));
    assert!(list_kinds(&report).contains(&ViolationKind::VersionRegression), "{report}");
}

#[test]
fn feeds_with_different_ends_are_unverified() {
    let mut machine_events = split_events(&build_history().events);
    let transaction =
        Transaction { subscriber_id: 0, received_at_us: 1 << 40, revision: 32, offers: Default::default() };
    machine_events[2].push(Event::Feed(FeedEvent::Transaction(transaction)));
    let report = check_machines(&machine_events);
    assert_eq!((report.violation_count, report.unverified_count), (0, 1), "{report}");
}
