//! A cancel-all in several transactions, and cancels of offers whose retention ends.

use std::collections::BTreeSet;

use folkring_book::{MemberId, Offer, OfferStatus, Operation, RejectionReason, WriteRequest, WriteResult};
use folkring_sim::{MILLISECOND, MessageFate, SECOND, SimulationConfig, Workload};
use folkring_wire::{Message, Role};

use crate::fixture::{Fixture, carries_candidates, expect_commit, expect_rejection, run_configured_scenario};

const OFFER_COUNT: usize = 7;

fn shrink_cancel_all_chunks(config: &mut SimulationConfig) {
    config.settings.cancel_all_chunk_size = 2;
}

fn enable_fill_retention(config: &mut SimulationConfig) {
    config.shrink_retention();
    let settings = &mut config.settings;
    (settings.fill_retention_ms, settings.id_retention_ms, settings.request_timeout_ms) =
        (6_000, 2_000, 2_000);
}

/// Checks the history, but not the final scans of other scenarios, which expect every closed offer and fill.
fn run_retention_scenario(scenario: impl Fn(&mut Fixture)) {
    for seed in 0..3 {
        let mut config = SimulationConfig::new(seed, 3, 3);
        enable_fill_retention(&mut config);
        let mut fixture = Fixture::new(config);
        scenario(&mut fixture);
        fixture.verify_history();
    }
}

/// Posts `OFFER_COUNT` offers, and returns a cancel-all and a post that have the same id.
fn prepare_conflict(fixture: &mut Fixture, member_id: MemberId) -> [WriteRequest; 2] {
    let operation = Operation::Post(Workload::create_terms(member_id, 5));
    for _ in 0..OFFER_COUNT {
        fixture.commit_operation(operation.clone());
    }
    let cancel_all = fixture.workload.create_request(Operation::CancelAll { member_id });
    [cancel_all.clone(), WriteRequest { operation, ..cancel_all }]
}

fn count_cancelled_offers(fixture: &Fixture, member_id: MemberId) -> usize {
    let offers = fixture.cluster.log.list_offers_at(fixture.cluster.log.get_last_revision());
    offers.filter(|offer| offer.member_id == member_id && offer.status == OfferStatus::Cancelled).count()
}

/// Causes flushes and compactions in the first offer's shard for at least `duration_s`.
fn post_offers_for(fixture: &mut Fixture, duration_s: u64) {
    let operation = Operation::Post(Workload::create_terms(fixture.offers[0].member_id, 5));
    for _ in 0..10 * duration_s {
        fixture.commit_operation(operation.clone());
        fixture.run_for(100 * MILLISECOND);
    }
}

#[test]
fn cancel_all_that_loses_its_id_closes_no_offer() {
    run_configured_scenario(shrink_cancel_all_chunks, |fixture| {
        for delay_ms in 0..30 {
            let member_id = MemberId(5_000 + delay_ms);
            let [cancel_all, post] = prepare_conflict(fixture, member_id);
            let request_index = fixture.submit_write(&cancel_all, None);
            fixture.run_for(delay_ms * MILLISECOND);
            let post_result = fixture.execute_write(&post, None);
            let (loser, expected_count) = match (fixture.wait_for_result(request_index), post_result) {
                (WriteResult::Committed(_), loser) => (loser, OFFER_COUNT),
                (loser, _) => (loser, 0),
            };
            assert_eq!(expect_rejection(loser), RejectionReason::IdConflict);
            assert_eq!(count_cancelled_offers(fixture, member_id), expected_count);
        }
    });
}

#[test]
fn interrupted_cancel_all_keeps_its_id_and_a_retry_completes_it() {
    run_configured_scenario(shrink_cancel_all_chunks, |fixture| {
        let member_id = MemberId(5_000);
        let [cancel_all, post] = prepare_conflict(fixture, member_id);
        let request_index = fixture.submit_write(&cancel_all, None);
        let revision = fixture.cluster.log.get_last_revision();
        let deadline = fixture.cluster.now + SECOND;
        while fixture.cluster.log.get_last_revision() == revision && fixture.cluster.now < deadline {
            fixture.run_for(MILLISECOND / 10);
        }
        fixture.cycle_power(fixture.cluster.list_nodes(Role::Proxy));
        assert_eq!(count_cancelled_offers(fixture, member_id), 2);
        assert_eq!(expect_rejection(fixture.execute_write(&post, None)), RejectionReason::IdConflict);
        let original = expect_commit(fixture.wait_for_result(request_index));
        fixture.commit_operation(post.operation);
        assert_eq!(expect_commit(fixture.execute_write(&cancel_all, None)), original);
        assert_eq!(count_cancelled_offers(fixture, member_id), OFFER_COUNT);
    });
}

#[test]
fn retry_completes_a_cancel_all_after_a_cluster_power_loss_at_any_step() {
    let (member_id, mut partial_counts) = (MemberId(5_000), BTreeSet::new());
    for event_count in (0..).step_by(16) {
        let mut config = SimulationConfig::new(0, 3, 1);
        shrink_cancel_all_chunks(&mut config);
        let mut fixture = Fixture::new(config);
        let ([cancel_all, _], gateway) = (prepare_conflict(&mut fixture, member_id), fixture.gateways[0]);
        let request_index = fixture.submit_write(&cancel_all, Some(gateway));
        fixture.run_events(event_count);
        let is_acknowledged = fixture.clients.get_result(request_index).is_some();
        fixture.cycle_cluster_power();
        fixture.wait_until_healthy();
        partial_counts.insert(count_cancelled_offers(&fixture, member_id));
        let original = expect_commit(fixture.execute_write(&cancel_all, None));
        assert_eq!(count_cancelled_offers(&fixture, member_id), OFFER_COUNT);
        assert_eq!(expect_commit(fixture.execute_write(&cancel_all, None)), original);
        fixture.recover_and_verify();
        if is_acknowledged {
            return assert_eq!(partial_counts, BTreeSet::from([0, 2, 4, 6, OFFER_COUNT]));
        }
    }
}

#[test]
fn cancel_of_a_filled_offer_repeats_its_result_after_the_retention() {
    run_retention_scenario(|fixture| {
        let (fill, cancel) = (fixture.build_fill(fixture.offers[0].quantity), fixture.build_cancel());
        let [early, late] = [cancel.clone(), cancel].map(|cancel| fixture.workload.create_request(cancel));
        fixture.commit_operation(fill);
        post_offers_for(fixture, 4);
        let original = expect_commit(fixture.execute_write(&early, None));
        post_offers_for(fixture, 20);
        fixture.assert_branch_reached("shard_history_sweeps");
        fixture.cycle_cluster_power();
        assert_eq!(expect_commit(fixture.execute_write(&early, None)), original);
        assert_eq!(expect_rejection(fixture.execute_write(&late, None)), RejectionReason::OfferNotFound);
    });
}

#[test]
fn delayed_cancel_does_not_commit_after_the_retention() {
    run_retention_scenario(|fixture| {
        let (fill, cancel) = (fixture.build_fill(fixture.offers[0].quantity), fixture.build_cancel());
        fixture.commit_operation(fill);
        let cancel = fixture.workload.create_request(cancel);
        fixture.intercept_messages(MessageFate::Hold, carries_candidates);
        let gateway = fixture.gateways[0];
        fixture.submit_write(&cancel, Some(gateway));
        fixture.run_for(20 * MILLISECOND);
        let delayed = fixture.cluster.network.take_held_messages().remove(0);
        fixture.intercept_messages(MessageFate::Drop, |envelope| {
            matches!(envelope.message, Message::Certify { .. } | Message::CertifyKeys { .. })
        });
        fixture.run_for(15 * SECOND);
        fixture.cluster.clear_faults();
        fixture.cluster.deliver_message(delayed);
        fixture.run_for(SECOND);
        assert_eq!(expect_rejection(fixture.execute_write(&cancel, None)), RejectionReason::OfferNotFound);
    });
}

#[test]
fn raised_retention_does_not_restore_an_offer_that_replicas_may_have_deleted() {
    run_retention_scenario(|fixture| {
        let (fill, cancel) = (fixture.build_fill(fixture.offers[0].quantity), fixture.build_cancel());
        fixture.commit_operation(fill);
        post_offers_for(fixture, 8);
        fixture.cluster.config.settings.fill_retention_ms = 0;
        for gateway in fixture.gateways.clone() {
            fixture.cycle_power(fixture.cluster.list_machine_nodes(fixture.get_machine(gateway)));
            fixture.wait_until_healthy();
            let request = fixture.workload.create_request(cancel.clone());
            let result = fixture.execute_write(&request, Some(gateway));
            assert_eq!(expect_rejection(result), RejectionReason::OfferNotFound);
        }
        // The history is verified against the retention under which the offer expired.
        enable_fill_retention(&mut fixture.cluster.config);
    });
}

#[test]
fn cancels_repeat_their_results_while_machines_have_different_retentions() {
    run_retention_scenario(|fixture| {
        for (gateway, retention_ms) in fixture.gateways.clone().into_iter().zip([6_000, 0, 60_000]) {
            fixture.cluster.config.settings.fill_retention_ms = retention_ms;
            fixture.cycle_power(fixture.cluster.list_machine_nodes(fixture.get_machine(gateway)));
            fixture.wait_until_healthy();
        }
        enable_fill_retention(&mut fixture.cluster.config);
        let offers = fixture.post_offers(45);
        for &Offer { member_id, offer_id, quantity, .. } in &offers {
            fixture.commit_operation(Operation::Fill { member_id, offer_id, quantity });
        }
        let mut results = Vec::new();
        for &Offer { member_id, offer_id, .. } in offers.iter().step_by(3) {
            post_offers_for(fixture, 2);
            let cancel = fixture.workload.create_request(Operation::Cancel { member_id, offer_id });
            results.push((fixture.execute_write(&cancel, None), cancel));
            fixture.change_leader();
        }
        post_offers_for(fixture, 10);
        for gateway in fixture.gateways.clone() {
            for (expected, cancel) in &results {
                assert_eq!(fixture.execute_write(cancel, Some(gateway)), *expected);
            }
        }
    });
}

#[test]
fn retention_does_not_delay_a_cancel_in_an_idle_cluster() {
    run_configured_scenario(
        |config| config.settings.fill_retention_ms = 3_600_000,
        |fixture| {
            fixture.run_for(20 * SECOND);
            let start = fixture.cluster.now;
            fixture.cancel_first_offer();
            assert!(fixture.cluster.now - start < 200 * MILLISECOND);
        },
    );
}

#[test]
fn overlapping_attempts_of_a_cancel_all_close_no_offer_after_its_result() {
    run_configured_scenario(shrink_cancel_all_chunks, |fixture| {
        for trial_index in 0..20 {
            let member_id = MemberId(5_000 + trial_index);
            let [cancel_all, post] = prepare_conflict(fixture, member_id);
            let mut attempts = Vec::new();
            for step in 0..60 {
                let gateway = fixture.gateways[step % fixture.gateways.len()];
                attempts.push(fixture.submit_write(&cancel_all, Some(gateway)));
                if step % (4 + trial_index as usize) == 3 {
                    let request = fixture.workload.create_request(post.operation.clone());
                    fixture.submit_write(&request, None);
                }
                fixture.run_for(MILLISECOND / 2);
            }
            let revision = expect_commit(fixture.wait_for_result(attempts[0])).revision;
            fixture.run_for(200 * MILLISECOND);
            let log = &fixture.cluster.log;
            for offer in log.list_offers_at(log.get_last_revision()) {
                let is_cancelled = offer.member_id == member_id && offer.status == OfferStatus::Cancelled;
                assert!(!is_cancelled || offer.version <= revision, "{offer:?} closed after {revision:?}");
            }
        }
    });
}
