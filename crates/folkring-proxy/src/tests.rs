use folkring_book::*;
use folkring_certifier::{Certifier, Conditions};
use folkring_keys::{Verdict, resolve_verdicts};
use folkring_test_support::{build_context, prepare_proposal};
use folkring_wire::batch::{Detail, TransactionWriter, take_transaction};
use folkring_wire::certification::Durability;
use folkring_wire::task::PreparedWrite;
use folkring_wire::validation::Answer;
use folkring_wire::{Role, Settings, ShardId};

use super::*;
use crate::request::{Observation, RequestState};

/// A loop that names version 5, with its id absent at `id_revision` and each offer at `version` on a replica
/// at `offer_revision`.
fn build_request(id_revision: u64, version: u64, offer_revision: u64) -> Request {
    let observe = |answer, revision| Observation { answer, revision: Revision(revision), log_time: 0 };
    let legs = (0..3).map(|index| {
        let want = Some(Want { good: Good(0), limit_give: 1, limit_receive: 1 });
        let state = OfferState { version: Revision(version), quantity: 9, ..Default::default() };
        observe(
            Answer::Leg { state, terms: LegTerms { member_id: MemberId(index), give_good: Good(0), want } },
            offer_revision,
        )
    });
    Box::new(RequestState {
        observations: [observe(Answer::IdAbsent, id_revision)].into_iter().chain(legs).collect(),
        ..RequestState::new(
            Task::Write(prepare_proposal("fleet", "id", 5, VersionCheck::Exact)),
            None,
            Instant::NEVER,
        )
    })
}

/// Certifies `operation`, with each offer at version 5, and returns the log and the client's result.
fn certify_operation(id: &str, operation: Operation) -> (PreparedWrite, TransactionWriter, Option<Effect>) {
    let write = WriteRequest { subject: "subject".into(), request_id: id.into(), operation };
    let (write, mut request) = (PreparedWrite::new(write, &mut Vec::new()).unwrap(), build_request(9, 5, 9));
    request.task = Task::Write(write.clone());
    if let (Some(member_id), Answer::Leg { state, terms }) =
        (write.request.operation.member_id(), request.observations[1].answer.clone())
    {
        let identity = OfferIdentity {
            member_id,
            give_good: Good(1),
            client_reference: "old".into(),
            ..Default::default()
        };
        request.observations[1].answer =
            Answer::Offer { state, identity, wants: terms.want.into_iter().collect(), closed_at: 0 };
    }
    let mut encoder = candidate::CandidateEncoder::default();
    encoder.append_request(&Settings::default(), &request);
    let (mut log, candidates) = (TransactionWriter::default(), encoder.candidates.take_bytes());
    let conditions = Conditions::new(0, &[ShardId(0); SLOT_COUNT], &[None]);
    let batch = Certifier::new(64, Revision(9)).certify_candidates(&candidates, &conditions, &mut log);
    let effect = resolve_verdicts(&candidates, &batch.outcomes).find_map(|verdict| match verdict {
        Verdict::Committed { revision, patch } => {
            Some(request.build_effect(&write.request, revision, 0, patch))
        }
        _ => None,
    });
    (write, log, effect)
}

/// Each operation, and whether the log omits its body hash.
fn list_operations() -> Vec<(Operation, bool)> {
    let member_id = MemberId(u64::MAX);
    let offer_id = OfferId::new(Revision(1), member_id.slot());
    let wants = Wants::from_buf([Want { good: Good(u32::MAX), limit_give: 3, limit_receive: 4 }]);
    let terms = OfferTerms { member_id, quantity: 12, wants: wants.clone(), ..Default::default() };
    let (lot_size, minimum_fill, expires_at, client_reference) = (2, 4, Some(99), "new".into());
    let constrained = OfferTerms { lot_size, minimum_fill, expires_at, client_reference, ..terms.clone() };
    let build_edit = |modify: fn(&mut Edit)| {
        let mut edit = Edit { wants: Some(wants.clone()), ..Edit::default() };
        modify(&mut edit);
        Operation::Edit { member_id, offer_id, edit }
    };
    let build_loop = |modify: fn(&mut Proposal)| {
        let mut operation = prepare_proposal("fleet", "id", 5, VersionCheck::Exact).request.operation;
        if let Operation::Propose(proposal) = &mut operation {
            modify(proposal);
        }
        operation
    };
    vec![
        (Operation::Post(terms), true),
        (Operation::Post(constrained), true),
        (build_edit(|_| {}), true),
        (build_edit(|edit| edit.client_reference = Some("old".into())), false),
        (build_edit(|edit| edit.state.expected_version = Some(Revision(5))), false),
        (build_edit(|edit| (edit.wants, edit.state.quantity) = (None, Some(9))), false),
        (Operation::Fill { member_id, offer_id, quantity: 9 }, false),
        (Operation::Cancel { member_id, offer_id }, false),
        (build_loop(|proposal| proposal.legs[1].quantity = 9), true),
        (build_loop(|proposal| proposal.legs[2].want_index = 1), false),
        (build_loop(|proposal| proposal.version_check = VersionCheck::SameTerms), false),
        // Its rejection is logged.
        (build_loop(|proposal| proposal.legs[2].version = Revision(6)), false),
    ]
}

#[test]
fn log_restores_the_digest_and_the_effect_that_the_proxy_has() {
    let ids = ["01a2f4bc-8a22-76de-9ad9-c5b31619aa71", "01a2f4bc-8a22-46de-9ad9-c5b31619aa71", "order-1"];
    for (id, (operation, omits_hash)) in
        ids.into_iter().flat_map(|id| std::iter::repeat(id).zip(list_operations()))
    {
        let (write, log, effect) = certify_operation(id, operation);
        let transaction = take_transaction(&mut log.as_bytes());
        assert_eq!(transaction.compute_request_key(), Some(write.digest.key), "{write:?}");
        assert_eq!(transaction.compute_body_hash(), Some(write.digest.body_hash), "{write:?}");
        assert_eq!(transaction.request.unwrap().body_hash.is_none(), omits_hash, "{write:?}");
        let first_change = transaction.list_offer_changes().next();
        match (effect, first_change) {
            (Some(Effect::Receipt(receipt)), _) => assert_eq!(Some(receipt), transaction.build_receipt(0)),
            (Some(Effect::Offer(offer)), Some(OfferChange::Whole(logged))) => assert_eq!(offer, logged),
            (Some(Effect::Offer(Offer { offer_id, version, filled_quantity, status, .. })), logged) => {
                assert_eq!(
                    Some(OfferChange::Progress { offer_id, version, filled_quantity, status }),
                    logged
                );
            }
            _ => assert!(matches!(transaction.detail, Detail::Rejection(_))),
        }
    }
}

#[test]
fn stale_rejection_needs_an_id_check_as_new_as_the_conflicting_write() {
    let decide = |id_revision| decide_next_step(&build_request(id_revision, 8, 9), Revision(9), None, 0);
    assert!(matches!(decide(7), Decision::CertifyRejection { is_permanent: true, .. }));
    assert!(matches!(decide(8), Decision::Respond(Response::Write(WriteResult::Rejected(_)))));
}

#[test]
fn dry_run_does_not_report_an_expiry_by_a_log_time_that_is_ahead_of_the_clock() {
    let mut request = build_request(9, 5, 9);
    if let (Task::Write(write), Answer::Leg { state, .. }) =
        (&mut request.task, &mut request.observations[1].answer)
        && let Operation::Propose(proposal) = &mut write.request.operation
    {
        (proposal.dry_run, state.expires_at) = (true, Some(90_000));
    }
    request.observations[1].log_time = 90_000;
    let decide = |wall_clock| decide_next_step(&request, Revision(9), None, wall_clock);
    assert!(matches!(decide(1_000), Decision::Refuse(Refusal::Unavailable)));
    assert!(matches!(decide(89_000), Decision::Respond(Response::Write(WriteResult::Rejected(_)))));
}

#[test]
fn lagging_replica_never_causes_a_rejection() {
    let mut request = build_request(9, 3, 4);
    assert!(matches!(
        decide_next_step(&request, Revision(9), None, 0),
        Decision::Revalidate { min_revision: Revision(5) }
    ));
    assert!(matches!(decide_next_step(&request, Revision(4), None, 0), Decision::ReadRevision));
    request.read_revision = Some(Revision(4));
    assert!(matches!(
        decide_next_step(&request, Revision(4), None, 0),
        Decision::Refuse(Refusal::FutureVersion { .. })
    ));
    assert!(matches!(decide_next_step(&build_request(9, 5, 5), Revision(9), None, 0), Decision::Certify));
}

#[test]
fn reason_that_an_edit_can_remove_needs_a_state_from_after_the_arrival() {
    // The quantities of all legs exceed the offers, and that of one leg also exceeds its price limit.
    for (quantities, expected_reason, is_certified) in [
        ([10, 10, 10], RejectionReason::QuantityExceeded, true),
        ([1, 10, 1], RejectionReason::QuantityExceeded, false),
        ([1, 2, 1], RejectionReason::PriceLimitExceeded, false),
    ] {
        let mut request = build_request(9, 5, 9);
        if let Task::Write(write) = &mut request.task
            && let Operation::Propose(proposal) = &mut write.request.operation
        {
            proposal.legs.iter_mut().zip(quantities).for_each(|(leg, quantity)| leg.quantity = quantity);
        }
        match decide_next_step(&request, Revision(9), None, 0) {
            Decision::Certify => assert!(is_certified, "{quantities:?}"),
            Decision::ReadRevision => assert!(!is_certified, "{quantities:?}"),
            _ => panic!(
                "quantities {quantities:?} were rejected on a state that can lack an acknowledged edit"
            ),
        }
        request.read_revision = Some(Revision(9));
        assert!(matches!(
            decide_next_step(&request, Revision(9), None, 0),
            Decision::Respond(Response::Write(WriteResult::Rejected(rejection))) if rejection.reason() == expected_reason
        ));
    }
}

#[test]
fn commit_is_held_until_exactly_the_touched_shards_are_durable() {
    let context = &mut build_context(Role::Proxy, Settings::default());
    let id_slot = prepare_proposal("fleet", "id", 5, VersionCheck::Exact).digest.key.slot;
    let offer_slot = Slot(id_slot.0 ^ 2048);
    let touched_shards = [id_slot, offer_slot].map(|slot| context.map().get_slot_owner(slot).index());
    for lagging_shard in 0..8 {
        let revision = Revision(10);
        let fills = vec![Fill { offer_id: OfferId::new(Revision(1), offer_slot), ..Default::default() }];
        let effect = Effect::Receipt(Receipt {
            proposal_id: "id".into(),
            solver: "fleet".into(),
            revision,
            committed_at: 0,
            fills,
        });
        let mut responder = Responder::default();
        responder.respond(
            context,
            build_request(9, 5, 9),
            Response::Write(WriteResult::Committed(Commit { revision, effect })),
        );
        responder.update_durability(
            context,
            Durability { map_version: 2, shard_revisions: vec![revision; 8], ..Default::default() },
        );
        assert!(responder.is_holding_results(), "durability under another map does not count");
        let mut shard_revisions = vec![revision; 8];
        shard_revisions[lagging_shard] = Revision(9);
        responder
            .update_durability(context, Durability { map_version: 1, shard_revisions, ..Default::default() });
        assert_eq!(responder.is_holding_results(), touched_shards.contains(&lagging_shard));
    }
}

#[test]
fn waiting_request_returns_with_what_its_response_needs() {
    let (pool, mut queue) =
        (&mut pool::RequestPool::default(), waiting::WaitingRequests::with_observations());
    let origin = Origin { gateway: NodeId(3), incarnation: 4 };
    let build_submitted = |ticket: u64| {
        let mut request = build_request(9, 5, 9);
        request.submission = folkring_wire::codec::encode_value(&(ticket, &request.task)).into();
        (request.reply_to, request.min_revision) = (Some((origin, ticket)), Revision(ticket));
        (request.arrived_at, request.deadline) = (Instant(ticket), Instant(ticket + 1));
        // The second is a repeated attempt, and the third lacks an offer.
        request.may_have_committed = ticket == 2;
        if ticket == 3 {
            request.observations[3].answer = Answer::OfferMissing;
            request.observations[1].answer = build_request(9, 4, 9).observations.remove(1).answer;
        }
        request
    };
    let describe = |request: Request| {
        let versions = Vec::from_iter(request.observations.iter().map(Observation::get_version));
        let RequestState { task, reply_to, min_revision, arrived_at, deadline, may_have_committed, .. } =
            *request;
        (task, reply_to, min_revision, arrived_at, deadline, may_have_committed, versions)
    };
    (1..=4).for_each(|ticket| queue.push_request(pool, build_submitted(ticket)));
    for ticket in 1..=4 {
        assert_eq!(queue.take_request(pool).map(describe), Some(describe(build_submitted(ticket))));
    }
    assert!(queue.is_empty());
}
