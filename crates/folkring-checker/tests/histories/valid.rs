//! Histories that a correct cluster can produce must pass, and missing evidence must not.

use folkring_checker::check_events;
use folkring_checker::event::VersionCheck::{Exact, SameTerms};
use folkring_checker::event::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::builder::{HistoryBuilder, STEP_US, create_terms};
use crate::{MAX_CLOCK_OFFSET_US, check_machines, split_events};

fn assert_passed(mut builder: HistoryBuilder) {
    builder.record_snapshot();
    let whole = check_events(&Header::default(), &builder.events);
    let mut merged = check_machines(&split_events(&builder.events));
    assert!(whole.is_passed(), "{whole}");
    assert_eq!(whole.counts.transaction_count, builder.revision);
    merged.counts.snapshot_count = whole.counts.snapshot_count;
    assert_eq!(merged, whole);
}

fn create_random_operation(builder: &HistoryBuilder, random: &mut ChaCha8Rng) -> Operation {
    let offer_count = builder.offers.len() as u64;
    let offer_id = offer_count - random.random_range(2..9);
    let member_id = offer_id;
    let is_open = |offer_id| builder.offers[&offer_id].status == Status::Open;
    match random.random_range(0..12) {
        0 => Operation::Cancel { offer_id, member_id },
        1 => Operation::CancelAll { member_id },
        2 | 3 if is_open(offer_id) => Operation::Fill { offer_id, member_id, quantity: 1 },
        4 if is_open(offer_id) => Operation::Edit(Edit {
            offer_id,
            member_id,
            quantity: Some(random.random_range(1..9)),
            ..Edit::default()
        }),
        5.. if (offer_id..offer_id + 3).all(is_open) => builder.create_loop(offer_id, &[1; 3], Exact),
        _ => Operation::Post(create_terms(offer_count + 1)),
    }
}

#[test]
fn accepts_random_histories_with_every_outcome_and_retries() {
    for seed in 0..20 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut builder = HistoryBuilder::with_offers(9);
        for _ in 0..500 {
            let operation = create_random_operation(&builder, &mut random);
            let choice = random.random_range(0..8);
            if let Some(outcome) = [Outcome::Rejected, Outcome::Refused, Outcome::Unknown].get(choice) {
                builder.record_attempt(operation, outcome.clone());
                continue;
            }
            let outcome = Outcome::Committed(builder.apply_operation(&operation));
            let request_key = builder.record_attempt(operation.clone(), Outcome::Unknown).request_key;
            for _ in 0..choice % 3 {
                builder.record_attempt(operation.clone(), outcome.clone()).request_key = request_key;
            }
        }
        println!("seed {seed}");
        assert_passed(builder);
    }
}

#[test]
fn accepts_same_terms_loop_after_fills() {
    let mut builder = HistoryBuilder::with_offers(3);
    let proposal = builder.create_loop(1, &[5; 3], SameTerms);
    builder.commit_operation(proposal.clone());
    builder.commit_operation(proposal);
    assert_passed(builder);
}

#[test]
fn accepts_rejection_of_another_body_under_a_committed_id() {
    let mut builder = HistoryBuilder::with_offers(3);
    let request_key = builder.commit_operation(builder.create_loop(1, &[1; 3], Exact)).request_key;
    builder.record_attempt(builder.create_loop(1, &[2; 3], Exact), Outcome::Rejected).request_key =
        request_key;
    assert_passed(builder);
}

#[test]
fn accepts_commit_of_an_unknown_attempt_whose_retry_was_refused() {
    let mut builder = HistoryBuilder::with_offers(3);
    let proposal = builder.create_loop(1, &[1; 3], Exact);
    let request_key = builder.record_attempt(proposal.clone(), Outcome::Unknown).request_key;
    builder.record_attempt(proposal.clone(), Outcome::Refused).request_key = request_key;
    builder.apply_operation(&proposal);
    assert_passed(builder);
}

#[test]
fn needs_an_initial_snapshot_when_the_feed_starts_late() {
    let mut builder = HistoryBuilder::with_offers(6);
    builder.events.clear();
    builder.record_snapshot();
    builder.commit_operation(builder.create_loop(1, &[10; 3], Exact));
    builder.record_snapshot();
    assert!(check_events(&Header::default(), &builder.events).is_passed());
    assert!(check_machines(&split_events(&builder.events)).is_passed());
    let report = check_events(&Header::default(), &builder.events[1..]);
    assert_eq!((report.violation_count, report.unverified_count), (0, 4), "{report}");
}

#[test]
fn does_not_pass_a_write_beyond_the_recorded_feed() {
    let mut builder = HistoryBuilder::with_offers(3);
    let outcome = Outcome::Committed(Commit { revision: 4, ..Commit::default() });
    builder.record_attempt(builder.create_loop(1, &[1; 3], Exact), outcome);
    let report = check_events(&Header::default(), &builder.events);
    assert_eq!((report.is_passed(), report.violation_count, report.unverified_count), (false, 0, 1));
}

#[test]
fn accepts_writes_of_unrecorded_clients_if_the_header_declares_them() {
    let mut builder = HistoryBuilder::with_offers(3);
    builder.apply_operation(&builder.create_loop(1, &[1; 3], Exact));
    assert!(
        check_events(&Header { has_all_writes: false, ..Header::default() }, &builder.events).is_passed()
    );
    assert!(!check_events(&Header::default(), &builder.events).is_passed());
}

#[test]
fn compares_times_of_two_machines_only_beyond_the_clock_offset() {
    for (delay_us, expected_count) in [(MAX_CLOCK_OFFSET_US, 0), (2 * MAX_CLOCK_OFFSET_US, 1)] {
        let mut builder = HistoryBuilder::default();
        let first = builder.commit_operation(Operation::Post(create_terms(1)));
        (first.sent_at_us, first.received_at_us) = (STEP_US + delay_us, 2 * STEP_US);
        let Event::Feed(FeedEvent::Transaction(transaction)) = &mut builder.events[0] else { unreachable!() };
        transaction.received_at_us = 2 * STEP_US;
        let late_machine = builder.events.clone();
        builder.events.pop();
        builder.commit_operation(Operation::Post(create_terms(2)));
        let report = check_machines(&[late_machine, builder.events]);
        assert_eq!(report.violation_count, expected_count, "{report}");
    }
}

#[test]
fn accepts_cancel_all_in_several_transactions() {
    for is_acknowledged in [true, false] {
        let mut builder = HistoryBuilder::with_offers(3);
        builder.commit_operation(Operation::Post(create_terms(2)));
        builder.apply_operation(&Operation::Cancel { offer_id: 4, member_id: 2 });
        let attempt = builder.commit_operation(Operation::CancelAll { member_id: 2 });
        if !is_acknowledged {
            attempt.outcome = Outcome::Unknown;
        }
        assert_passed(builder);
    }
}
