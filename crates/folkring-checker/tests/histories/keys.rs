//! Puts. Each test states the effect that the mock cluster gives to a put, valid or not.

use folkring_checker::ViolationKind::{self, *};
use folkring_checker::check_events;
use folkring_checker::event::*;

use crate::builder::{HistoryBuilder, create_terms};
use crate::{check_machines, split_events};

const CANCEL: Operation = Operation::Cancel { offer_id: 1, member_id: 1 };
const REOPENABLE_CANCEL: Operation = Operation::ReopenableCancel { offer_id: 1, member_id: 1 };

fn create_put(quantity: u64, reopen: Reopen) -> Put {
    Put { offer_key: "key".into(), terms: Terms { quantity, ..create_terms(1) }, reopen, ..Put::default() }
}

fn create_edit(offer_id: u64, quantity: u64) -> Operation {
    Operation::Edit(Edit { offer_id, member_id: 1, quantity: Some(quantity), ..Edit::default() })
}

impl HistoryBuilder {
    /// The key's first offer has id 1 and quantity 10.
    fn with_keyed_offer() -> Self {
        let mut builder = Self::default();
        builder.commit_creating_put(create_put(10, Reopen::Never));
        builder
    }

    fn commit_put(&mut self, put: Put, effect: &Operation) {
        let commit = self.apply_operation(effect);
        self.record_attempt(Operation::Put(put.into()), Outcome::Committed(commit));
    }

    fn commit_creating_put(&mut self, put: Put) {
        self.commit_put(put.clone(), &Operation::Post(put.terms));
    }

    fn commit_empty_put(&mut self, put: Put, offer_id: u64) {
        self.commit_unchanged_offer(Operation::Put(put.into()), offer_id);
    }

    /// Commits a transaction without a change, whose result is `offer_id`.
    fn commit_unchanged_offer(&mut self, operation: Operation, offer_id: u64) {
        let offer = Some(self.offers[&offer_id].clone());
        self.revision += 1;
        let commit = Commit { revision: self.revision, offer, fills: Vec::new() };
        let received_at_us = self.record_attempt(operation, Outcome::Committed(commit)).received_at_us;
        let transaction = Transaction {
            subscriber_id: 0,
            received_at_us,
            revision: self.revision,
            offers: Default::default(),
        };
        self.events.push(Event::Feed(FeedEvent::Transaction(transaction)));
    }
}

#[track_caller]
fn assert_detected(expected: ViolationKind, seed_violation: impl FnOnce(&mut HistoryBuilder)) {
    let mut builder = HistoryBuilder::with_keyed_offer();
    seed_violation(&mut builder);
    let report = check_events(&Header::default(), &builder.events);
    assert_eq!(
        Vec::from_iter(report.violations.iter().map(|violation| violation.kind)),
        [expected],
        "{report}"
    );
}

#[test]
fn accepts_every_result_of_a_put() {
    let mut builder = HistoryBuilder::with_keyed_offer();
    builder.commit_empty_put(Put { create_only: true, ..create_put(10, Reopen::Always) }, 1);
    builder.commit_operation(Operation::Fill { offer_id: 1, member_id: 1, quantity: 4 });
    builder.commit_put(
        Put { quantity_is_remaining: true, ..create_put(10, Reopen::Never) },
        &create_edit(1, 14),
    );
    builder.commit_operation(REOPENABLE_CANCEL);
    builder.commit_empty_put(create_put(7, Reopen::Never), 1);
    builder.commit_creating_put(create_put(7, Reopen::UnlessCancelled));
    builder.commit_operation(Operation::Cancel { offer_id: 2, member_id: 1 });
    builder.commit_empty_put(create_put(7, Reopen::UnlessCancelled), 2);
    // No client learns of offer 3.
    builder.apply_operation(&Operation::Post(create_put(8, Reopen::Always).terms));
    builder.record_attempt(Operation::Put(create_put(8, Reopen::Always).into()), Outcome::Unknown);
    builder.commit_put(create_put(9, Reopen::Never), &create_edit(3, 9));
    builder.commit_operation(Operation::Post(create_terms(1)));
    let adoption =
        Put { offer_key: "other".into(), adopt_offer_id: Some(4), ..create_put(10, Reopen::Never) };
    builder.commit_put(adoption, &create_edit(4, 10));
    builder.record_snapshot();
    for report in
        [check_events(&Header::default(), &builder.events), check_machines(&split_events(&builder.events))]
    {
        assert!(report.is_passed(), "{report}");
    }
}

#[test]
fn detects_second_open_offer_of_a_key() {
    assert_detected(DuplicateKey, |builder| builder.commit_creating_put(create_put(10, Reopen::Always)));
}

#[test]
fn detects_reopening_that_the_put_did_not_allow() {
    for (cancel, reopen) in [(REOPENABLE_CANCEL, Reopen::Never), (CANCEL, Reopen::UnlessCancelled)] {
        assert_detected(DuplicateKey, |builder| {
            builder.commit_operation(cancel);
            builder.commit_creating_put(create_put(10, reopen));
        });
    }
}

#[test]
fn detects_key_that_stays_closed_although_the_put_reopens_it() {
    for (cancel, reopen) in [(CANCEL, Reopen::Always), (REOPENABLE_CANCEL, Reopen::UnlessCancelled)] {
        assert_detected(LostWrite, |builder| {
            builder.commit_operation(cancel);
            builder.commit_empty_put(create_put(10, reopen), 1);
        });
    }
}

#[test]
fn requires_that_a_late_cancel_keeps_the_key_closed() {
    let cancel_late = |builder: &mut HistoryBuilder| {
        builder.commit_operation(Operation::Fill { offer_id: 1, member_id: 1, quantity: 10 });
        builder.commit_unchanged_offer(CANCEL, 1);
    };
    assert_detected(DuplicateKey, |builder| {
        cancel_late(builder);
        builder.commit_creating_put(create_put(10, Reopen::UnlessCancelled));
    });
    let mut builder = HistoryBuilder::with_keyed_offer();
    cancel_late(&mut builder);
    builder.commit_empty_put(create_put(10, Reopen::UnlessCancelled), 1);
    builder.commit_creating_put(create_put(10, Reopen::Always));
    let report = check_events(&Header::default(), &builder.events);
    assert!(report.is_passed(), "{report}");
}

#[test]
fn detects_ignored_terms() {
    assert_detected(LostWrite, |builder| builder.commit_empty_put(create_put(11, Reopen::Never), 1));
}

#[test]
fn detects_remaining_quantity_that_ignores_a_fill() {
    assert_detected(Atomicity, |builder| {
        builder.commit_operation(Operation::Fill { offer_id: 1, member_id: 1, quantity: 4 });
        let put = Put { quantity_is_remaining: true, ..create_put(12, Reopen::Never) };
        builder.commit_put(put, &create_edit(1, 12));
    });
}

#[test]
fn detects_update_by_a_put_that_may_only_create() {
    assert_detected(InvalidCommit, |builder| {
        builder.commit_put(Put { create_only: true, ..create_put(11, Reopen::Never) }, &create_edit(1, 11));
    });
}

#[test]
fn detects_put_that_finds_the_offer_of_another_key() {
    assert_detected(WrongResult, |builder| {
        builder.commit_empty_put(Put { offer_key: "other".into(), ..create_put(10, Reopen::Never) }, 1);
    });
}

#[test]
fn detects_delayed_duplicate_that_reverts_a_later_put() {
    assert_detected(DuplicateCommit, |builder| {
        builder.commit_put(create_put(11, Reopen::Never), &create_edit(1, 11));
        builder.apply_operation(&create_edit(1, 10));
    });
}
