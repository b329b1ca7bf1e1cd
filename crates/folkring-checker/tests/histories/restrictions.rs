//! The halt, suspensions and the quota of open offers.

use folkring_checker::ViolationKind::{self, *};
use folkring_checker::check_events;
use folkring_checker::event::*;

use crate::builder::{HistoryBuilder, STEP_US, create_terms};

/// Commits `operations` on a book of three offers while `control` is in force, and a post of member 1 afterwards.
fn list_violations(control: Control, earlier: &[Operation], operations: &[Operation]) -> Vec<ViolationKind> {
    let mut builder = HistoryBuilder::with_offers(3);
    earlier.iter().for_each(|operation| _ = builder.commit_operation(operation.clone()));
    let acknowledged_at_us = builder.record_snapshot().received_at_us;
    operations.iter().for_each(|operation| _ = builder.commit_operation(operation.clone()));
    let lifted_at_us = builder.record_snapshot().received_at_us + STEP_US / 2;
    builder.commit_operation(create_post(1));
    builder.events.push(Event::Restriction(Restriction { control, acknowledged_at_us, lifted_at_us }));
    let report = check_events(&Header::default(), &builder.events);
    assert_eq!(report.unverified_count, 0, "{report}");
    report.violations.iter().map(|violation| violation.kind).collect()
}

fn create_post(member_id: u64) -> Operation {
    Operation::Post(create_terms(member_id))
}

const CANCEL: Operation = Operation::Cancel { offer_id: 1, member_id: 1 };

#[test]
fn halt_allows_only_cancels() {
    assert_eq!(list_violations(Control::Halt, &[], &[CANCEL]), []);
    let proposal = HistoryBuilder::with_offers(3).create_loop(1, &[10, 10, 10], VersionCheck::Exact);
    for operation in [create_post(1), proposal, Operation::Fill { offer_id: 1, member_id: 1, quantity: 1 }] {
        assert_eq!(list_violations(Control::Halt, &[], &[operation]), [HaltIgnored]);
    }
}

#[test]
fn suspended_member_has_no_open_offer() {
    let control = Control::Suspension { member_id: 1 };
    assert_eq!(list_violations(control, &[CANCEL], &[create_post(2)]), []);
    assert_eq!(list_violations(control, &[CANCEL], &[create_post(1)]), [SuspensionIgnored]);
    assert_eq!(list_violations(control, &[], &[CANCEL]), [SuspensionIgnored]);
}

#[test]
fn suspension_explains_a_cancel_only_until_its_resume() {
    for (is_after_resume, expected) in [(false, vec![]), (true, vec![Atomicity])] {
        let mut builder = HistoryBuilder::with_offers(3);
        builder.record_attempt(Operation::SuspensionCancel { member_id: 1 }, Outcome::Unknown);
        builder.apply_operation(&CANCEL);
        builder.commit_operation(create_post(1));
        if is_after_resume {
            builder.apply_operation(&Operation::Cancel { offer_id: 4, member_id: 1 });
        }
        builder.record_snapshot();
        let report = check_events(&Header::default(), &builder.events);
        assert_eq!(Vec::from_iter(report.violations.iter().map(|violation| violation.kind)), expected);
    }
}

#[test]
fn quota_limits_posts_but_not_earlier_offers() {
    let (control, fill) =
        (Control::OpenOfferQuota { limit: 1 }, Operation::Fill { offer_id: 1, member_id: 1, quantity: 1 });
    assert_eq!(list_violations(control, &[create_post(1)], &[fill, create_post(4)]), []);
    assert_eq!(list_violations(control, &[], &[CANCEL, create_post(1)]), []);
    assert_eq!(list_violations(control, &[], &[create_post(1)]), [QuotaExceeded]);
}
