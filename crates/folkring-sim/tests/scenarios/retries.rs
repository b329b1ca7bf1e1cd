//! Idempotent retries and ambiguous results.

use folkring_book::{Edit, Operation, RejectionReason, StateEdit, WriteRequest, WriteResult};
use folkring_gateway::{ReadRequest, ReadResponse};
use folkring_sim::{MILLISECOND, MessageFate, SECOND, SimulationConfig, Workload};
use folkring_wire::{Message, Role};

use crate::fixture::{
    carries_candidates, carries_log, expect_commit, expect_rejection, run_configured_scenario, run_scenario,
};

#[test]
fn retry_of_a_cleared_loop_is_never_stale() {
    run_scenario(|fixture| {
        let original = WriteResult::Committed(expect_commit(fixture.execute_proposal(None)));
        for operation in [None, Some(fixture.build_fill(1)), Some(fixture.build_cancel())] {
            operation.map(|operation| fixture.commit_operation(operation));
            for gateway in fixture.gateways.clone() {
                assert_eq!(fixture.execute_proposal(Some(gateway)), original);
            }
            // This gateway's filter sees the next change but has not seen the loop.
            fixture.cycle_power([fixture.gateways[0]]);
            fixture.wait_until_healthy();
        }
    });
}

#[test]
fn retry_is_not_stale_when_the_replica_of_its_id_lags() {
    run_scenario(|fixture| {
        let map = fixture.cluster.map.clone();
        let lagging = map.get_replicas(map.get_slot_owner(fixture.proposal.compute_key().slot))[0];
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            envelope.to == lagging && carries_log(&envelope.message)
        });
        let original = expect_commit(fixture.execute_proposal(None));
        for gateway in fixture.gateways.clone() {
            assert_eq!(expect_commit(fixture.execute_proposal(Some(gateway))), original);
        }
    });
}

#[test]
fn every_kind_of_write_repeats_its_result_after_failover_and_checkpoints() {
    run_configured_scenario(SimulationConfig::shrink_retention, |fixture| {
        let (member_id, offer_id) = (fixture.offers[0].member_id, fixture.offers[0].offer_id);
        let edit =
            Edit { state: StateEdit { quantity: Some(70), ..StateEdit::default() }, ..Edit::default() };
        let operations = [
            fixture.proposal.operation.clone(),
            Operation::Post(Workload::create_terms(member_id, 5)),
            Operation::Edit { member_id, offer_id, edit },
            fixture.build_fill(3),
            fixture.build_cancel(),
            Operation::CancelAll { member_id },
        ];
        let requests = operations.map(|operation| fixture.workload.create_request(operation));
        let originals =
            requests.each_ref().map(|request| expect_commit(fixture.execute_write(request, None)));
        fixture.change_leader();
        fixture.run_workload(200, 20 * MILLISECOND);
        fixture.cycle_cluster_power();
        assert_eq!(requests.map(|request| expect_commit(fixture.execute_write(&request, None))), originals);
    });
}

#[test]
fn burst_of_retries_that_need_a_slow_disk_drains() {
    run_configured_scenario(SimulationConfig::shrink_retention, |fixture| {
        let operation = Operation::Post(Workload::create_terms(fixture.offers[0].member_id, 1));
        let requests: Vec<_> = (0..300).map(|_| fixture.workload.create_request(operation.clone())).collect();
        requests.iter().for_each(|request| drop(expect_commit(fixture.execute_write(request, None))));
        fixture.cluster.config.maximum_disk_latency = 40 * MILLISECOND;
        let submit_retry = |request| {
            fixture.run_for(MILLISECOND);
            fixture.submit_write(request, None)
        };
        for request_index in requests.iter().map(submit_retry).collect::<Vec<_>>() {
            expect_commit(fixture.wait_for_result(request_index));
        }
    });
}

#[test]
fn one_id_with_two_bodies_commits_once() {
    run_scenario(|fixture| {
        let operation = Operation::Propose(Workload::create_proposal(&fixture.post_offers(3), 10));
        let (other, gateway) = (WriteRequest { operation, ..fixture.proposal.clone() }, fixture.gateways[1]);
        let indexes =
            [fixture.submit_proposal(Some(fixture.gateways[0])), fixture.submit_write(&other, Some(gateway))];
        let mut results = indexes.map(|index| fixture.wait_for_result(index));
        results.sort_by_key(|result| matches!(result, WriteResult::Rejected(_)));
        let [winner, loser] = results;
        expect_commit(winner);
        assert_eq!(expect_rejection(loser), RejectionReason::IdConflict);
    });
}

#[test]
fn duplicate_and_lookup_are_unknown_until_a_majority_is_durable() {
    run_scenario(|fixture| {
        for &replica in &fixture.get_replicas()[1..] {
            let machine_log = fixture.cluster.map.find_machine_log(replica);
            fixture.cluster.set_disk_stalled(machine_log.unwrap(), true);
            fixture.cluster.set_disk_stalled(replica, true);
        }
        let revision = fixture.cluster.log.get_last_revision();
        for gateway in fixture.gateways.clone() {
            assert!(matches!(
                fixture.execute_proposal(Some(gateway)),
                WriteResult::Unknown(_) | WriteResult::Refused(_)
            ));
        }
        assert_eq!(fixture.cluster.log.get_last_revision(), revision.next());
        let WriteRequest { subject, request_id: proposal_id, .. } = fixture.proposal.clone();
        if let Ok(ReadResponse::Proposal(result)) =
            fixture.execute_read(ReadRequest::Proposal { subject, proposal_id }, None)
        {
            assert!(matches!(result.as_deref(), Some(WriteResult::Unknown(_))), "{result:?}");
        }
        fixture.cluster.clear_faults();
        fixture.assert_loop_cleared_once();
    });
}

#[test]
fn refusal_does_not_resolve_an_earlier_unknown_attempt() {
    run_scenario(|fixture| {
        fixture.proposal.request_id = "id-that-needs-a-shard".into();
        fixture.clients.retry_policy.attempt_timeout_us = 20 * SECOND;
        fixture.clients.retry_policy.request_timeout_us = 10 * SECOND;
        fixture.intercept_messages(MessageFate::Hold, carries_candidates);
        let request_index = fixture.submit_proposal(None);
        fixture.run_for(50 * MILLISECOND);
        // Every later attempt fails before certification, so by itself it is a refusal.
        fixture.intercept_messages(MessageFate::Drop, |envelope| {
            matches!(envelope.message, Message::Validate { .. })
        });
        assert!(matches!(fixture.wait_for_result(request_index), WriteResult::Unknown(_)));
        let revision = fixture.cluster.log.get_last_revision();
        fixture.cluster.release_held_messages();
        fixture.run_for(SECOND);
        assert_eq!(fixture.cluster.log.get_last_revision(), revision.next());
    });
}

#[test]
fn duplicate_of_a_refused_submission_has_no_effect_on_a_restarted_proxy() {
    run_scenario(|fixture| {
        fixture.proposal.request_id = "id-that-needs-a-shard".into();
        fixture.cluster.network.set_filter(|envelope| match envelope.message {
            Message::Submit { .. } => MessageFate::DeliverAndHold,
            Message::Validate { .. } => MessageFate::Drop,
            _ => MessageFate::Deliver,
        });
        let (revision, gateway) = (fixture.cluster.log.get_last_revision(), fixture.gateways[0]);
        assert!((0..5).any(|_| matches!(fixture.execute_proposal(Some(gateway)), WriteResult::Refused(_))));
        fixture.cycle_power(fixture.cluster.list_nodes(Role::Proxy));
        fixture.wait_until_healthy();
        fixture.cluster.release_held_messages();
        fixture.run_for(SECOND);
        assert_eq!(fixture.cluster.log.get_last_revision(), revision);
    });
}

#[test]
fn rejection_stays_final_after_its_cause_disappears() {
    run_scenario(|fixture| {
        let operation = fixture.build_fill(150);
        let request = fixture.workload.create_request(operation);
        assert_eq!(
            expect_rejection(fixture.execute_write(&request, None)),
            RejectionReason::QuantityExceeded
        );
        let (member_id, offer_id) = (fixture.offers[0].member_id, fixture.offers[0].offer_id);
        let edit =
            Edit { state: StateEdit { quantity: Some(200), ..StateEdit::default() }, ..Edit::default() };
        fixture.commit_operation(Operation::Edit { member_id, offer_id, edit });
        assert_eq!(
            expect_rejection(fixture.execute_write(&request, None)),
            RejectionReason::QuantityExceeded
        );
    });
}

#[test]
fn replayed_internal_messages_change_nothing() {
    run_configured_scenario(SimulationConfig::shrink_retention, |fixture| {
        fixture.intercept_messages(MessageFate::DeliverAndHold, |_| true);
        expect_commit(fixture.execute_proposal(None));
        let loser = WriteRequest { request_id: "loser".into(), ..fixture.proposal.clone() };
        expect_rejection(fixture.execute_write(&loser, None));
        fixture.post_offers(1);
        let recorded = fixture.cluster.network.take_held_messages();
        for _ in 0..3 {
            let revision = fixture.cluster.log.get_last_revision();
            recorded.iter().for_each(|envelope| fixture.cluster.deliver_message(envelope.clone()));
            fixture.run_for(3 * SECOND);
            assert_eq!(fixture.cluster.log.get_last_revision(), revision);
            fixture.post_offers(60);
            fixture.cycle_cluster_power();
            fixture.wait_until_healthy();
        }
        fixture.assert_loop_cleared_once();
    });
}
