//! Requests without a final response on offers that existed before the recording, on one and several machines.

use folkring_checker::event::VersionCheck::{Exact, SameTerms};
use folkring_checker::event::*;
use folkring_checker::{Report, check_events};

use crate::builder::HistoryBuilder;
use crate::{MACHINE_COUNT, check_machines, split_events};

/// Starts with a snapshot of 6 offers, followed by a proposal over all of them with the given `outcome`.
fn start_history(outcome: Outcome) -> (HistoryBuilder, Operation) {
    let mut builder = HistoryBuilder::with_offers(6);
    builder.events.clear();
    builder.record_snapshot();
    let proposal = builder.create_loop(1, &[1; 6], SameTerms);
    builder.record_attempt(proposal.clone(), outcome);
    (builder, proposal)
}

#[track_caller]
fn assert_counts(events: &[Event], violation_count: u64, unverified_count: u64) {
    for report in [check_events(&Header::default(), events), check_machines(&split_events(events))] {
        let counts = (report.violation_count, report.unverified_count);
        assert_eq!(counts, (violation_count, unverified_count), "{report}");
    }
}

/// Checks machines that recorded only their own partition of the initial snapshot.
fn check_partial_snapshots(events: &[Event]) -> Report {
    let mut machine_events = split_events(events);
    for (index, events) in (0..).zip(&mut machine_events) {
        let Event::Read(read) = &mut events[0] else { unreachable!() };
        read.offers.retain(|state| Partition { index, count: MACHINE_COUNT }.contains_offer(state.offer_id));
    }
    check_machines(&machine_events)
}

#[test]
fn unresolved_request_explains_one_commit_but_not_two() {
    let (mut builder, proposal) = start_history(Outcome::Unknown);
    builder.apply_operation(&proposal);
    assert_counts(&builder.events, 0, 0);
    builder.apply_operation(&proposal);
    assert_counts(&builder.events, 1, 0);
}

#[test]
fn detects_missing_legs_and_wrong_quantities() {
    for quantities in [&[1; 3][..], &[2; 6]] {
        let (mut builder, _) = start_history(Outcome::Unknown);
        builder.apply_operation(&builder.create_loop(1, quantities, Exact));
        assert_counts(&builder.events, 1, 0);
    }
}

#[test]
fn detects_effect_of_refused_or_rejected_request() {
    for outcome in [Outcome::Refused, Outcome::Rejected] {
        let (mut builder, proposal) = start_history(outcome);
        builder.apply_operation(&proposal);
        assert_counts(&builder.events, 1, 0);
        assert_eq!(check_partial_snapshots(&builder.events).violation_count, 1);
    }
}

#[test]
fn commit_without_initial_states_fails_as_unverified() {
    let (mut builder, proposal) = start_history(Outcome::Unknown);
    builder.apply_operation(&proposal);
    let report = check_partial_snapshots(&builder.events);
    assert_eq!((report.is_passed(), report.violation_count, report.unverified_count), (false, 0, 1));
    // Without any snapshot, the change of each of the 6 offers is unverified too.
    assert_counts(&builder.events[1..], 0, 7);
}

#[test]
fn detects_missing_legs_without_initial_states() {
    let (mut builder, _) = start_history(Outcome::Unknown);
    builder.apply_operation(&builder.create_loop(1, &[1; 3], Exact));
    assert_eq!(check_partial_snapshots(&builder.events).violation_count, 1);
}

#[test]
fn snapshot_before_the_feed_is_unverified_unless_it_was_interrupted() {
    for is_last in [false, true] {
        let mut builder = HistoryBuilder::with_offers(6);
        builder.record_snapshot();
        let Some(Event::Read(mut early_read)) = builder.events.pop() else { unreachable!() };
        early_read.snapshot.as_mut().unwrap().is_last = is_last;
        builder.commit_operation(builder.create_loop(1, &[1; 3], Exact));
        builder.events = vec![Event::Read(early_read)];
        builder.record_snapshot();
        builder.commit_operation(builder.create_loop(4, &[1; 3], Exact));
        let report = check_events(&Header::default(), &builder.events);
        assert_eq!((report.violation_count, report.unverified_count), (0, is_last.into()), "{report}");
    }
}
