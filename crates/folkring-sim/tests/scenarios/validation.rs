//! Decisions that are based on lagging, uncommitted or superseded state.

mod cache;
mod partitions;
mod write_gateways;

use folkring_book::{Effect, MemberId, OfferStatus, OfferTerms, Operation, RejectionReason};
use folkring_sim::{Envelope, MILLISECOND, MessageFate, SECOND, Workload};
use folkring_wire::{Message, Role};

use crate::fixture::{
    Fixture, carries_candidates, carries_log, expect_commit, expect_rejection, run_scenario,
};

/// Stops the log for the replica that the first gateway's proxy prefers.
fn make_replica_lag(fixture: &mut Fixture) {
    let lagging = fixture.get_replicas()[0];
    fixture.intercept_messages(MessageFate::Drop, move |envelope| {
        envelope.to == lagging && carries_log(&envelope.message)
    });
}

#[test]
fn lagging_replica_does_not_reject_a_newer_offer() {
    run_scenario(|fixture| {
        make_replica_lag(fixture);
        fixture.offers = fixture.post_offers(3);
        fixture.proposal.operation = Operation::Propose(Workload::create_proposal(&fixture.offers, 10));
        expect_commit(fixture.execute_proposal(Some(fixture.gateways[0])));
    });
}

#[test]
fn cancel_all_covers_an_offer_that_its_replica_lacks() {
    run_scenario(|fixture| {
        make_replica_lag(fixture);
        let (offer, gateway) = (fixture.post_offers(1).remove(0), fixture.gateways[0]);
        let request = fixture.workload.create_request(Operation::CancelAll { member_id: offer.member_id });
        expect_commit(fixture.execute_write(&request, Some(gateway)));
        assert_eq!(fixture.cluster.log.find_offer(offer.offer_id).unwrap().status, OfferStatus::Cancelled);
    });
}

#[test]
fn rejection_by_an_uncommitted_entry_is_never_released() {
    run_scenario(|fixture| {
        let (leader, gateway) = (fixture.list_sequencers()[0], fixture.gateways[0]);
        let is_replication = move |envelope: &Envelope| {
            envelope.from == leader && matches!(envelope.message, Message::Sequencer(_))
        };
        fixture.intercept_messages(MessageFate::Drop, is_replication);
        let operation = fixture.build_cancel();
        let cancel = fixture.workload.create_request(operation);
        fixture.submit_write(&cancel, Some(gateway));
        fixture.run_for(20 * MILLISECOND);
        // After this, only the leader's log holds the cancel.
        fixture.cycle_power([gateway, fixture.cluster.map.nodes[&gateway].request_targets[0]]);
        fixture.clients.retry_policy.attempt_timeout_us = 10 * SECOND;
        expect_commit(fixture.execute_proposal(Some(fixture.gateways[1])));
    });
}

#[test]
fn new_leader_does_not_trust_a_validation_older_than_its_window() {
    run_scenario(|fixture| {
        fixture.intercept_messages(MessageFate::Hold, carries_candidates);
        fixture.submit_proposal(Some(fixture.gateways[0]));
        fixture.run_for(20 * MILLISECOND);
        let Message::Certify { candidates: old_candidates, .. } =
            fixture.cluster.network.take_held_messages().remove(0).message
        else {
            unreachable!("only candidates were held")
        };
        fixture.cancel_first_offer();
        fixture.change_leader();
        fixture.wait_until_healthy();

        // A slow proxy submits the loop as it was validated before the cancel.
        fixture.intercept_messages(MessageFate::Hold, carries_candidates);
        let post = fixture.workload.create_request(Operation::Post(Workload::create_terms(MemberId(1), 1)));
        fixture.submit_write(&post, None);
        fixture.run_for(20 * MILLISECOND);
        let mut envelope = fixture.cluster.network.take_held_messages().remove(0);
        fixture.cycle_power(fixture.cluster.list_nodes(Role::Proxy));
        if let Message::Certify { candidates, .. } = &mut envelope.message {
            *candidates = old_candidates;
        }
        fixture.cluster.deliver_message(envelope);
        fixture.run_for(SECOND);
        assert_eq!(expect_rejection(fixture.execute_proposal(None)), RejectionReason::OfferClosed);
    });
}

#[test]
fn one_wrong_clock_neither_expires_an_offer_nor_prevents_its_expiry() {
    for offset_ms in [-86_400_000, 86_400_000] {
        run_scenario(|fixture| {
            let expires_at = Some(fixture.cluster.get_true_time() + 3_000);
            let terms = OfferTerms { expires_at, ..Workload::create_terms(MemberId(999), 1) };
            let Effect::Offer(offer) = fixture.commit_operation(Operation::Post(terms)) else {
                unreachable!()
            };
            let machine_id = fixture.get_machine(fixture.list_sequencers()[0]);
            fixture.cluster.clock_offsets_ms.insert(machine_id, offset_ms);
            for expected_status in [OfferStatus::Open, OfferStatus::Expired] {
                // The checker also verifies the real-time order of these requests.
                fixture.run_workload(20, 100 * MILLISECOND);
                assert_eq!(fixture.cluster.log.find_offer(offer.offer_id).unwrap().status, expected_status);
            }
        });
    }
}
