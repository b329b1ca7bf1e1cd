//! Each test seeds one violation, which the checker must find in one history and in three partitions.

use folkring_checker::ViolationKind::{self, *};
use folkring_checker::check_events;
use folkring_checker::event::VersionCheck::{Exact, SameTerms};
use folkring_checker::event::*;

use crate::builder::{HistoryBuilder, create_terms};
use crate::{check_machines, split_events};

const CANCEL: Operation = Operation::Cancel { offer_id: 2, member_id: 2 };
const FILL: Operation = Operation::Fill { offer_id: 2, member_id: 2, quantity: 1 };

/// Passes a book of six offers and a valid loop over the first three to `seed_violation`.
#[track_caller]
fn assert_detected(expected: ViolationKind, seed_violation: impl FnOnce(&mut HistoryBuilder, Operation)) {
    let mut builder = HistoryBuilder::with_offers(6);
    let proposal = builder.create_loop(1, &[2; 3], SameTerms);
    seed_violation(&mut builder, proposal);
    let report = check_events(&Header::default(), &builder.events);
    assert!(report.violation_count > 0, "{report}");
    assert!(report.violations.iter().all(|violation| violation.kind == expected), "{report}");
    let merged = check_machines(&split_events(&builder.events));
    assert!(merged.violation_count > 0, "{merged}");
}

fn get_last_transaction(events: &mut [Event]) -> &mut Transaction {
    let mut transactions = events.iter_mut().filter_map(|event| match event {
        Event::Feed(FeedEvent::Transaction(transaction)) => Some(transaction),
        _ => None,
    });
    transactions.next_back().unwrap()
}

fn create_edit() -> Edit {
    Edit { offer_id: 2, member_id: 2, ..Edit::default() }
}

#[test]
fn promise_1_detects_acknowledged_loop_absent_from_its_revision() {
    assert_detected(LostWrite, |builder, proposal| {
        builder.commit_operation(proposal);
        get_last_transaction(&mut builder.events).offers.clear();
    });
}

#[test]
fn promise_1_detects_acknowledged_loop_absent_from_the_final_book() {
    assert_detected(InconsistentRead, |builder, proposal| {
        let earlier_offers = builder.offers.clone();
        builder.commit_operation(proposal);
        builder.offers = earlier_offers;
        builder.record_snapshot();
    });
}

#[test]
fn promise_1_detects_two_acknowledgements_of_one_revision() {
    assert_detected(LostWrite, |builder, proposal| {
        let outcome = builder.commit_operation(proposal.clone()).outcome.clone();
        builder.record_attempt(proposal, outcome).sent_at_us = 0;
    });
}

#[test]
fn promise_1_detects_half_applied_loop_whether_acknowledged_or_not() {
    for is_acknowledged in [true, false] {
        assert_detected(Atomicity, |builder, proposal| {
            let attempt = builder.commit_operation(proposal);
            if !is_acknowledged {
                attempt.outcome = Outcome::Unknown;
            }
            get_last_transaction(&mut builder.events).offers.remove(0);
        });
    }
}

#[test]
fn promise_2_detects_fill_beyond_quantity() {
    assert_detected(QuantityExceeded, |builder, proposal| {
        builder.commit_operation(builder.create_loop(1, &[9; 3], Exact));
        builder.commit_operation(proposal);
    });
}

#[test]
fn promise_2_detects_fill_past_price_limit_by_one_part_in_2_to_the_63() {
    assert_detected(PriceLimitExceeded, |builder, _| {
        let want = Want { good: 1, limit_give: i64::MAX as u64 - 1, limit_receive: i64::MAX as u64 };
        builder.commit_operation(Operation::Edit(Edit { wants: Some([want].into()), ..create_edit() }));
        builder.commit_operation(builder.create_loop(1, &[9; 3], Exact));
    });
}

#[test]
fn promise_2_detects_two_loops_on_one_version() {
    assert_detected(VersionSpentTwice, |builder, proposal| {
        let overlapping = builder.create_loop(3, &[1; 3], Exact);
        builder.commit_operation(proposal);
        builder.commit_operation(overlapping);
    });
}

#[test]
fn promise_2_detects_same_terms_loop_across_an_edit() {
    assert_detected(VersionSpentTwice, |builder, proposal| {
        builder.commit_operation(Operation::Edit(Edit { quantity: Some(20), ..create_edit() }));
        builder.commit_operation(FILL);
        builder.commit_operation(proposal);
    });
}

#[test]
fn promise_3_detects_read_with_part_of_a_loop() {
    for is_snapshot in [true, false] {
        assert_detected(InconsistentRead, |builder, proposal| {
            let earlier_state = builder.offers[&1].clone();
            builder.commit_operation(proposal);
            let read = builder.record_snapshot();
            read.offers[0] = earlier_state;
            read.snapshot = read.snapshot.filter(|_| is_snapshot);
        });
    }
}

#[test]
fn promise_3_detects_missing_or_repeated_offer() {
    assert_detected(InconsistentRead, |builder, _| builder.record_snapshot().offers.truncate(5));
    assert_detected(InconsistentRead, |builder, _| builder.record_snapshot().offers.extend_from_within(..1));
    assert_detected(InconsistentRead, |builder, _| {
        let read = builder.record_snapshot();
        (read.snapshot, read.offers, read.missing_offer_ids) = (None, Vec::new(), vec![4]);
    });
}

#[test]
fn promise_3_detects_subscriber_going_backward_or_skipping() {
    for (expected, next_revision) in [(VersionRegression, 3), (FeedGap, 5)] {
        assert_detected(expected, |builder, _| {
            builder.events.extend([(1, 3), (next_revision, 6)].map(|(first_revision, last_revision)| {
                Event::Feed(FeedEvent::Range {
                    subscriber_id: 1,
                    received_at_us: u64::MAX,
                    first_revision,
                    last_revision,
                })
            }));
        });
    }
}

#[test]
fn promise_4_detects_loop_ordered_after_a_cancel() {
    assert_detected(CancelIgnored, |builder, proposal| {
        builder.commit_operation(CANCEL);
        builder.commit_operation(proposal);
    });
}

#[test]
fn promise_4_detects_later_loop_ordered_before_an_acknowledged_cancel() {
    assert_detected(RealTimeOrder, |builder, proposal| {
        let commit = builder.apply_operation(&proposal);
        builder.commit_operation(CANCEL);
        builder.record_attempt(proposal, Outcome::Committed(commit));
    });
}

#[test]
fn promise_4_detects_offer_that_outlives_a_cancel_all() {
    assert_detected(CancelIgnored, |builder, _| {
        builder.commit_operation(Operation::Post(create_terms(2)));
        builder.commit_operation(Operation::CancelAll { member_id: 2 });
    });
}

#[test]
fn promise_5_detects_id_acknowledged_at_two_revisions() {
    assert_detected(DuplicateCommit, |builder, proposal| {
        let request_key = builder.commit_operation(proposal.clone()).request_key;
        builder.commit_operation(proposal).request_key = request_key;
    });
}

#[test]
fn promise_5_detects_id_that_committed_in_an_unknown_attempt_and_again_in_its_retry() {
    for is_retry_acknowledged in [true, false] {
        assert_detected(DuplicateCommit, |builder, proposal| {
            builder.apply_operation(&proposal);
            let request_key = builder.record_attempt(proposal.clone(), Outcome::Unknown).request_key;
            let retry = builder.commit_operation(proposal);
            retry.request_key = request_key;
            if !is_retry_acknowledged {
                retry.outcome = Outcome::Unknown;
            }
        });
    }
}

#[test]
fn detects_effect_of_a_rejected_or_refused_attempt() {
    for (expected, outcome) in [(RejectionNotFinal, Outcome::Rejected), (RefusalHadEffect, Outcome::Refused)]
    {
        assert_detected(expected, |builder, proposal| builder.commit_operation(proposal).outcome = outcome);
    }
}

#[test]
fn detects_rejection_of_a_cleared_loop() {
    assert_detected(RejectionNotFinal, |builder, proposal| {
        let request_key = builder.commit_operation(proposal.clone()).request_key;
        builder.record_attempt(proposal, Outcome::Rejected).request_key = request_key;
    });
}

#[test]
fn detects_wrong_receipt_in_the_first_result_or_a_retry() {
    for is_retry in [false, true] {
        assert_detected(WrongResult, |builder, proposal| {
            let mut commit = builder.apply_operation(&proposal);
            let first_outcome = if is_retry { Outcome::Committed(commit.clone()) } else { Outcome::Unknown };
            let request_key = builder.record_attempt(proposal.clone(), first_outcome).request_key;
            commit.fills[1].version += 1;
            builder.record_attempt(proposal, Outcome::Committed(commit)).request_key = request_key;
        });
    }
}

#[test]
fn detects_stale_linearizable_read() {
    assert_detected(RealTimeOrder, |builder, proposal| {
        let earlier = builder.record_snapshot().clone();
        builder.commit_operation(proposal);
        let read = builder.record_snapshot();
        (read.revision, read.offers) = (earlier.revision, earlier.offers);
    });
}

#[test]
fn detects_loop_against_lot_size_minimum_fill_or_goods() {
    let other_good = Want { good: 7, limit_give: 1, limit_receive: 1 };
    for edit in [
        Edit { lot_size: Some(5), ..create_edit() },
        Edit { minimum_fill: Some(3), ..create_edit() },
        Edit { wants: Some([other_good].into()), ..create_edit() },
    ] {
        assert_detected(InvalidCommit, |builder, _| {
            builder.commit_operation(Operation::Edit(edit));
            builder.commit_operation(builder.create_loop(1, &[2; 3], Exact));
        });
    }
}

#[test]
fn detects_cancel_by_another_member_and_expiry_without_a_deadline() {
    assert_detected(InvalidCommit, |builder, _| {
        builder.commit_operation(Operation::Cancel { offer_id: 2, member_id: 3 });
    });
    assert_detected(InvalidCommit, |builder, _| {
        builder.apply_operation(&CANCEL);
        get_last_transaction(&mut builder.events).offers[0].status = Status::Expired;
    });
}

#[test]
fn detects_fork_between_subscribers() {
    assert_detected(FeedFork, |builder, _| {
        let mut fork = Transaction { subscriber_id: 1, ..get_last_transaction(&mut builder.events).clone() };
        fork.offers[0].offer_id += 1;
        builder.events.push(Event::Feed(FeedEvent::Transaction(fork)));
    });
}

#[test]
fn detects_fork_between_machines() {
    let mut machine_events = split_events(&HistoryBuilder::with_offers(6).events);
    get_last_transaction(&mut machine_events[2]).offers[0].offer_id += 1;
    let report = check_machines(&machine_events);
    assert!(report.violations.iter().any(|violation| violation.kind == FeedFork), "{report}");
}

#[test]
fn detects_cancel_all_that_closes_an_offer_posted_after_its_commit() {
    assert_detected(Atomicity, |builder, _| {
        builder.commit_operation(Operation::CancelAll { member_id: 2 });
        builder.commit_operation(Operation::Post(create_terms(2)));
        builder.apply_operation(&Operation::Cancel { offer_id: 7, member_id: 2 });
    });
}
