use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use folkring_book::*;
use folkring_role::Action;
use folkring_test_support::log::encode_batch;
use folkring_test_support::{build_context, prepare_proposal, prepare_write};
use folkring_wire::batch::{Change, CommittedBatch, Detail, Transaction};
use folkring_wire::codec::{decode_values, encode_value};
use folkring_wire::task::Submission;
use folkring_wire::{Instant, Role, Settings};

use super::*;

fn apply_loop(filter: &mut StaleFilter, write: &PreparedWrite, previous_version: u64, revision: u64) {
    filter.apply_batch(&encode_loop(write, previous_version, revision));
}

/// The entry that commits `write` as a partial fill of offer 1.
pub(crate) fn encode_loop(write: &PreparedWrite, previous_version: u64, revision: u64) -> CommittedBatch {
    encode_fill(OfferId::new(Revision(1), Slot(0)), write, previous_version, revision)
}

fn encode_fill(
    offer_id: OfferId,
    write: &PreparedWrite,
    previous_version: u64,
    revision: u64,
) -> CommittedBatch {
    let (previous_version, revision) = (Revision(previous_version), Revision(revision));
    let change = Change {
        offer_id,
        previous_version,
        quantity: 9,
        filled_quantity: 2,
        fill_quantity: 2,
        status: OfferStatus::Open,
    };
    let transaction = Transaction {
        revision,
        request: Some(write.digest.into()),
        changes: [change][..].into(),
        detail: Detail::Loop { body: &[] },
    };
    encode_batch(&[transaction], 0)
}

#[test]
fn filter_rejects_a_loser_but_not_the_retry_of_the_winner_or_a_same_terms_leg() {
    verify_filter_rejections(StaleFilter::new(1024, Revision(10)));
}

#[test]
fn filter_moves_to_huge_pages_only_under_load_and_then_rejects_as_before() {
    static ADVICE_COUNT: AtomicUsize = AtomicUsize::new(0);
    let mut filter =
        StaleFilter::with_huge_pages(3 << 18, Revision(10), Some(|_| _ = ADVICE_COUNT.fetch_add(1, Relaxed)));
    let write = prepare_proposal("fleet", "other", 5, VersionCheck::Exact);
    for (revisions, expected_count) in [(2..1_000, 0), (1_000..3_000, 3)] {
        for revision in revisions {
            filter.apply_batch(&encode_fill(OfferId::new(Revision(revision), Slot(0)), &write, 5, 11));
        }
        assert_eq!(ADVICE_COUNT.load(Relaxed), expected_count);
    }
    verify_filter_rejections(filter);
}

fn verify_filter_rejections(mut filter: StaleFilter) {
    let winner = prepare_proposal("fleet", "winner", 5, VersionCheck::Exact);
    apply_loop(&mut filter, &winner, 5, 11);
    assert_eq!(filter.find_rejection(&winner), None);
    assert_eq!(filter.find_rejection(&prepare_proposal("fleet", "loser", 5, VersionCheck::SameTerms)), None);
    let rejection =
        filter.find_rejection(&prepare_proposal("fleet", "loser", 5, VersionCheck::Exact)).unwrap();
    assert_eq!((rejection.leg_index, rejection.current), (Some(0), Some((Revision(11), 7))));
    // The write that superseded version 4 precedes the filter, and may have carried this id.
    assert_eq!(filter.find_rejection(&prepare_proposal("fleet", "earlier", 4, VersionCheck::Exact)), None);
}

#[test]
fn filter_passes_a_retry_after_it_has_forgotten_the_id() {
    let mut filter = StaleFilter::new(10, Revision(4));
    let writes: Vec<_> = (5..40)
        .map(|version| prepare_proposal("fleet", &version.to_string(), version, VersionCheck::Exact))
        .collect();
    for (index, version) in (5..40).enumerate() {
        apply_loop(&mut filter, &writes[index], version, version + 1);
        assert!(writes[..=index].iter().all(|write| filter.find_rejection(write).is_none()));
    }
}

/// A gateway that serves requests without a log stream.
fn build_gateway(context: &Context) -> Gateway {
    Gateway { revocations_valid_until: Instant::NEVER, ..Gateway::new(context) }
}

fn poll_submits(gateway: &mut Gateway, context: &mut Context, now_ms: u64) -> Vec<(NodeId, Submission)> {
    context.now = Instant(now_ms * 1000);
    gateway.poll(context);
    let mut submits = Vec::new();
    for action in context.drain_actions() {
        if let Action::Send { to, message: Message::Submit { submissions, .. } } = action {
            submits.extend(decode_values(&submissions).map(|submission| (to, submission)));
        }
    }
    submits
}

/// Submits a write whose proxy stays silent, while the others answer probes with `has_leader`. Returns its `Submit`s.
fn submit_to_silent_proxy(
    gateway: &mut Gateway,
    context: &mut Context,
    has_leader: bool,
) -> Vec<(NodeId, Submission)> {
    gateway.submit_write(context, 7, prepare_proposal("fleet", "id", 5, VersionCheck::Exact));
    let mut submits = poll_submits(gateway, context, 0);
    for now_ms in (100..1_000).step_by(100) {
        for target in context.get_own_spec().unwrap().request_targets.clone().into_iter().skip(1) {
            let (origin, tag) = (paths::get_origin(context), context.now.0);
            let reply = Message::PathProbed { origin, tag, has_leader, own_delay: Duration::ZERO };
            gateway.handle_message(context, target, reply);
        }
        submits.extend(poll_submits(gateway, context, now_ms));
    }
    submits
}

#[test]
fn late_write_gets_no_copy_while_no_proxy_hears_a_leader() {
    let context = &mut build_context(Role::Gateway, Settings::default());
    assert_eq!(submit_to_silent_proxy(&mut build_gateway(context), context, false).len(), 1);
}

#[test]
fn refusal_of_one_copy_waits_for_the_other() {
    let commit = WriteResult::Committed(Commit { revision: Revision(1), effect: Effect::CancelledAll });
    let (refusal, unknown) =
        (WriteResult::Refused(Refusal::Overloaded), WriteResult::Unknown(UnknownCause::Timeout));
    for (refused_index, last_result, expected) in
        [(0, &commit, &commit), (1, &commit, &commit), (1, &refusal, &unknown)]
    {
        let context = &mut build_context(Role::Gateway, Settings::default());
        let gateway = &mut build_gateway(context);
        let submits = submit_to_silent_proxy(gateway, context, true);
        assert!(submits.len() == 2 && submits[0].0 != submits[1].0 && submits[0].1 == submits[1].1);
        respond(gateway, context, &submits[refused_index], Response::Write(refusal.clone()));
        assert_eq!(gateway.drain_outputs().count(), 0);
        respond(gateway, context, &submits[1 - refused_index], Response::Write(last_result.clone()));
        assert!(matches!(
            gateway.drain_outputs().as_slice(),
            [GatewayOutput::Write { ticket: 7, result, .. }] if result == expected
        ));
    }
}

#[test]
fn a_flooding_fleet_delays_neither_a_cancel_nor_another_fleet() {
    let settings = Settings {
        min_in_flight_requests: 2,
        max_in_flight_requests: 2,
        max_queued_requests: 10,
        ..Settings::default()
    };
    let context = &mut build_context(Role::Gateway, settings);
    let gateway = &mut build_gateway(context);
    for ticket in 0..100 {
        gateway.submit_write(
            context,
            ticket,
            prepare_proposal("flood", &ticket.to_string(), 5, VersionCheck::Exact),
        );
    }
    let other = prepare_proposal("other", "id", 5, VersionCheck::Exact);
    let cancel = prepare_write("trader", "id", Operation::CancelAll { member_id: MemberId(1) });
    gateway.submit_write(context, 100, other.clone());
    gateway.submit_write(context, 101, cancel.clone());
    let submits = poll_submits(gateway, context, 0);
    assert_eq!(gateway.drain_outputs().count(), 88);
    assert_eq!(submits[2].1.1, Task::Write(cancel));
    for (proxy, (task_id, _)) in submits {
        gateway.handle_responses(
            context,
            proxy,
            &encode_value(&(task_id, None::<()>, Response::ResultNotFound)),
        );
    }
    assert_eq!(poll_submits(gateway, context, 1)[1].1.1, Task::Write(other));
}

fn respond(gateway: &mut Gateway, context: &mut Context, submit: &(NodeId, Submission), response: Response) {
    gateway.handle_responses(context, submit.0, &encode_value(&(submit.1.0, None::<()>, response)));
}

#[test]
fn retry_joins_only_an_equal_write_that_is_no_dry_run() {
    let context = &mut build_context(Role::Gateway, Settings::default());
    let gateway = &mut build_gateway(context);
    let write = prepare_proposal("fleet", "id", 5, VersionCheck::Exact);
    let Operation::Propose(proposal) = write.request.operation.clone() else { unreachable!() };
    let dry_run = prepare_write("fleet", "id", Operation::Propose(Proposal { dry_run: true, ..proposal }));
    let other_token = folkring_wire::map::Authorization { revocation_version: 0, token_fingerprint: 9 };
    let distinct_writes = [
        write.clone(),
        write.clone().with_authorization(other_token),
        prepare_proposal("fleet", "id", 6, VersionCheck::Exact),
        prepare_proposal("other", "id", 5, VersionCheck::Exact),
        dry_run.clone(),
        dry_run,
    ];
    for (ticket, write) in (0..).zip(distinct_writes.iter().chain([&write; 9])) {
        gateway.submit_write(context, ticket, write.clone());
    }
    let tasks = poll_submits(gateway, context, 0).into_iter().map(|(_, (_, task))| task);
    assert!(tasks.eq(distinct_writes.into_iter().map(Task::Write).chain([Task::ReadRevocationVersion])));
}

#[test]
fn joined_retry_gets_the_result_only_after_the_leader_has_ruled_out_a_revocation() {
    let commit = WriteResult::Committed(Commit { revision: Revision(1), effect: Effect::CancelledAll });
    let refusal = WriteResult::Refused(Refusal::Unavailable);
    let build_check =
        |revocation_version| Response::Revision { commit_revision: Revision(1), revocation_version };
    let failed_check = Response::Write(refusal.clone());
    for (check, expected) in [(build_check(0), &commit), (build_check(7), &refusal), (failed_check, &refusal)]
    {
        let context = &mut build_context(Role::Gateway, Settings::default());
        let gateway = &mut build_gateway(context);
        for ticket in [2, 4] {
            gateway.submit_write(context, ticket, prepare_proposal("fleet", "id", 5, VersionCheck::Exact));
        }
        let steps = [(Response::Write(commit.clone()), 2, &commit), (check, 4, expected)];
        for (submit, (response, expected_ticket, expected)) in
            poll_submits(gateway, context, 0).iter().zip(steps)
        {
            respond(gateway, context, submit, response);
            assert!(poll_submits(gateway, context, 1).is_empty());
            let outputs: Vec<_> = gateway.drain_outputs().collect();
            let [GatewayOutput::Write { ticket, result, .. }] = &outputs[..] else { panic!("{outputs:?}") };
            assert_eq!((*ticket, result), (expected_ticket, expected));
        }
    }
}
