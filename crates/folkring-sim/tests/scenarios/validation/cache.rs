//! Validation from the proxies' caches. The simulator also compares their answers with the log after every poll.

use folkring_book::{Edit, MemberId, Operation, Proposal, RejectionReason, WriteRequest};
use folkring_sim::{Envelope, MILLISECOND, MessageFate, SECOND, SimulationConfig, Workload};
use folkring_wire::{Message, Role};

use crate::fixture::{
    Fixture, carries_log, expect_commit, expect_rejection, run_configured_scenario, run_scenario,
};

/// Returns a request with a UUIDv7 id from a clock that is `skew_ms` ahead.
pub(super) fn create_timed_request(
    fixture: &mut Fixture,
    operation: Operation,
    skew_ms: u64,
) -> WriteRequest {
    let request = fixture.workload.create_request(operation);
    let suffix = u128::from(request.compute_key().low).to_le_bytes();
    let time_ms = fixture.cluster.get_true_time() + skew_ms;
    let builder = uuid::Builder::from_unix_timestamp_millis(time_ms, suffix.first_chunk().unwrap());
    WriteRequest { request_id: builder.into_uuid().into(), ..request }
}

pub(super) fn build_post() -> Operation {
    Operation::Post(Workload::create_terms(MemberId(998), 100))
}

#[track_caller]
pub(super) fn commit_timed_operation(fixture: &mut Fixture, operation: Operation) {
    let request = create_timed_request(fixture, operation, 0);
    expect_commit(fixture.execute_write(&request, None));
}

#[track_caller]
pub(super) fn reject_timed_proposal(fixture: &mut Fixture, dry_run: bool) -> RejectionReason {
    let proposal = Proposal { dry_run, ..Workload::create_proposal(&fixture.offers, 10) };
    let request = create_timed_request(fixture, Operation::Propose(proposal), 0);
    expect_rejection(fixture.execute_write(&request, None))
}

fn disable_stale_filter(config: &mut SimulationConfig) {
    config.settings.stale_filter_entries = 0;
}

fn restart_proxies(fixture: &mut Fixture) {
    fixture.cycle_power(fixture.cluster.list_nodes(Role::Proxy));
}

pub(super) fn get_counter(fixture: &Fixture, name: &str) -> u64 {
    fixture.cluster.collect_counters().get(name).copied().unwrap_or(0)
}

pub(super) fn carries_answers(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::Validated { .. })
}

/// The stale filter must be off, so that the proxies make the rejections.
pub(super) fn assert_writes_need_no_shard(fixture: &mut Fixture) {
    fixture.intercept_messages(MessageFate::Drop, carries_answers);
    commit_timed_operation(fixture, build_post());
    commit_timed_operation(fixture, fixture.proposal.operation.clone());
    assert_eq!(reject_timed_proposal(fixture, false), RejectionReason::StaleVersion);
    let (member_id, offer_id) = (fixture.offers[0].member_id, fixture.offers[0].offer_id);
    let edit = Edit { client_reference: Some("edited".into()), ..Edit::default() };
    for operation in
        [Operation::Edit { member_id, offer_id, edit }, fixture.build_fill(1), fixture.build_cancel()]
    {
        commit_timed_operation(fixture, operation);
    }
    commit_timed_operation(fixture, fixture.build_cancel());
    assert_eq!(reject_timed_proposal(fixture, false), RejectionReason::OfferClosed);
}

#[test]
fn restarted_proxy_needs_no_shard_once_it_is_warm() {
    let configure = |config: &mut SimulationConfig| {
        disable_stale_filter(config);
        config.settings.shard_step_count = 2;
    };
    run_configured_scenario(configure, |fixture| {
        fixture.offers = fixture.post_offers(30).split_off(27);
        fixture.offers.sort_by_key(|offer| offer.offer_id.slot());
        fixture.proposal.operation = Operation::Propose(Workload::create_proposal(&fixture.offers, 10));
        restart_proxies(fixture);
        fixture.run_for(2 * SECOND);
        for proxy in fixture.cluster.list_nodes(Role::Proxy) {
            assert_eq!(fixture.cluster.get_process_counter(proxy, "proxy_cache_offers"), 33);
        }
        assert_writes_need_no_shard(fixture);
    });
}

#[test]
fn lagging_cache_gives_no_reason_that_an_acknowledged_edit_has_removed() {
    run_configured_scenario(disable_stale_filter, |fixture| {
        let (member_id, offer_id) = (fixture.offers[0].member_id, fixture.offers[0].offer_id);
        let excessive = Workload::create_proposal(&fixture.offers, fixture.offers[0].quantity + 1);
        let mut underpaid = Workload::create_proposal(&fixture.offers, 1);
        underpaid.legs[0].quantity = 10;
        let reject_proposals = |fixture: &mut Fixture| {
            [&excessive, &underpaid].map(|proposal| {
                let request = create_timed_request(fixture, Operation::Propose(proposal.clone()), 0);
                expect_rejection(fixture.execute_write(&request, None))
            })
        };
        let expected_reasons = [RejectionReason::QuantityExceeded, RejectionReason::PriceLimitExceeded];
        assert_eq!(reject_proposals(fixture), expected_reasons);
        fixture.run_for(2 * SECOND);
        let proxies = fixture.cluster.list_nodes(Role::Proxy);
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            carries_log(&envelope.message) && proxies.contains(&envelope.to)
        });
        let mut edit = Edit { wants: Some(fixture.offers[0].wants.clone()), ..Edit::default() };
        edit.wants.iter_mut().flatten().for_each(|want| want.limit_give = 100);
        edit.state.quantity = Some(1_000);
        commit_timed_operation(fixture, Operation::Edit { member_id, offer_id, edit });
        assert_eq!(reject_proposals(fixture), [RejectionReason::StaleVersion; 2]);
    });
}

#[test]
fn cache_answers_again_after_the_log_time_was_set_back() {
    run_configured_scenario(disable_stale_filter, |fixture| {
        for offset_ms in [365 * 86_400_000, 0] {
            fixture.cluster.step_all_clocks(offset_ms);
            fixture.cycle_cluster_power();
            fixture.wait_until_healthy();
            fixture.post_offers(1);
        }
        fixture.run_for(70 * SECOND);
        fixture.assert_branch_reached("sequencer_log_time_rewinds");
        assert_writes_need_no_shard(fixture);
    });
}

#[test]
fn id_from_a_fast_clock_that_committed_before_the_cache_started_commits_once() {
    for (skew_ms, is_flushed) in [(0, false), (8_000, false), (8_000, true), (86_400_000, true)] {
        let configure = |config: &mut SimulationConfig| {
            if is_flushed {
                config.shrink_retention();
            }
        };
        run_configured_scenario(configure, |fixture| {
            let request = create_timed_request(fixture, build_post(), skew_ms);
            let expected = expect_commit(fixture.execute_write(&request, None));
            fixture.post_offers(if is_flushed { 90 } else { 0 });
            restart_proxies(fixture);
            for delay_s in [0, 2, 7] {
                fixture.run_for(delay_s * SECOND);
                assert_eq!(expect_commit(fixture.execute_write(&request, None)), expected);
            }
        });
    }
}

#[test]
fn cancel_that_commits_while_a_page_is_in_flight_is_not_lost() {
    run_configured_scenario(disable_stale_filter, |fixture| {
        let gateway = fixture.gateways[0];
        let proxy = fixture.cluster.map.nodes[&gateway].request_targets[0];
        let uses_other_proxy = |gateway: &&_| fixture.cluster.map.nodes[gateway].request_targets[0] != proxy;
        let other_gateway = fixture.gateways.iter().find(uses_other_proxy).copied();
        fixture.intercept_messages(MessageFate::Hold, move |envelope| {
            envelope.to == proxy && carries_answers(envelope)
        });
        fixture.cycle_power([proxy]);
        let mut pages = Vec::new();
        fixture.wait_until("the first page is in flight", |simulation| {
            pages = simulation.cluster.network.take_held_messages();
            simulation.cluster.network.intercept_messages(MessageFate::Hold, move |envelope| {
                envelope.to == proxy && carries_answers(envelope)
            });
            !pages.is_empty()
        });
        let cancel = create_timed_request(fixture, fixture.build_cancel(), 0);
        expect_commit(fixture.execute_write(&cancel, other_gateway));
        pages.extend(fixture.cluster.network.take_held_messages());
        fixture.cluster.network.clear_faults();
        pages.into_iter().for_each(|page| fixture.cluster.deliver_message(page));
        fixture.run_for(2 * SECOND);
        assert_eq!(fixture.cluster.get_process_counter(proxy, "proxy_cache_failed_pages"), 0);
        let proposal = create_timed_request(fixture, fixture.proposal.operation.clone(), 0);
        assert_eq!(
            expect_rejection(fixture.execute_write(&proposal, Some(gateway))),
            RejectionReason::OfferClosed
        );
        // The idle proxy has no lease, so it validates again after a round to the leader.
        assert_eq!(fixture.cluster.get_process_counter(proxy, "proxy_rejections_without_lease"), 1);
        assert_eq!(fixture.cluster.get_process_counter(proxy, "proxy_cache_hits"), 2);
    });
}

#[test]
fn lagging_cache_rejects_no_newer_version_and_hides_no_cancel_from_a_dry_run() {
    for is_dry_run in [false, true] {
        run_configured_scenario(disable_stale_filter, |fixture| {
            fixture.run_for(SECOND);
            let proxies = fixture.cluster.list_nodes(Role::Proxy);
            fixture.intercept_messages(MessageFate::Drop, move |envelope| {
                proxies.contains(&envelope.to) && carries_log(&envelope.message)
            });
            if is_dry_run {
                commit_timed_operation(fixture, fixture.build_cancel());
                assert_eq!(reject_timed_proposal(fixture, true), RejectionReason::OfferClosed);
            } else {
                commit_timed_operation(fixture, fixture.build_fill(1));
                fixture.offers[0] =
                    fixture.cluster.log.find_offer(fixture.offers[0].offer_id).unwrap().clone();
                commit_timed_operation(
                    fixture,
                    Operation::Propose(Workload::create_proposal(&fixture.offers, 10)),
                );
            }
            fixture.assert_branch_reached("proxy_cache_waits");
        });
    }
}

#[test]
fn version_that_reaches_the_cache_slightly_late_needs_no_shard() {
    run_scenario(|fixture| {
        fixture.run_for(SECOND);
        let proxies = fixture.cluster.list_nodes(Role::Proxy);
        fixture.intercept_messages(MessageFate::Hold, move |envelope| {
            proxies.contains(&envelope.to) && carries_log(&envelope.message)
        });
        commit_timed_operation(fixture, fixture.build_fill(1));
        let round_count = get_counter(fixture, "proxy_validation_rounds");
        fixture.offers[0] = fixture.cluster.log.find_offer(fixture.offers[0].offer_id).unwrap().clone();
        let request = create_timed_request(
            fixture,
            Operation::Propose(Workload::create_proposal(&fixture.offers, 10)),
            0,
        );
        let request_index = fixture.submit_write(&request, None);
        fixture.wait_until("the loop waits", |simulation| {
            simulation.cluster.collect_counters().contains_key("proxy_cache_waits")
        });
        fixture.cluster.release_held_messages();
        expect_commit(fixture.wait_for_result(request_index));
        assert_eq!(get_counter(fixture, "proxy_validation_rounds"), round_count);
    });
}

/// The cache shows the loop's own fills, while the replica that checks its text id does not have them yet.
#[test]
fn retry_of_a_cleared_loop_is_not_stale_when_its_id_is_checked_at_an_older_revision() {
    run_configured_scenario(disable_stale_filter, |fixture| {
        fixture.run_for(SECOND);
        let (map, gateway) = (fixture.cluster.map.clone(), fixture.gateways[0]);
        let proxy = map.nodes[&gateway].request_targets[0];
        let replicas = map.get_replicas(map.get_slot_owner(fixture.proposal.compute_key().slot));
        let lagging =
            *replicas.iter().find(|&&replica| map.get_zone(replica) == map.get_zone(proxy)).unwrap();
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            envelope.to == lagging && carries_log(&envelope.message)
        });
        let expected = expect_commit(fixture.execute_proposal(Some(gateway)));
        fixture.run_for(2 * MILLISECOND);
        assert_eq!(expect_commit(fixture.execute_proposal(Some(gateway))), expected);
        fixture.assert_branch_reached("proxy_repeated_validations");
    });
}

#[test]
fn repeated_post_commits_once_where_gateways_receive_the_projection() {
    let mut config = SimulationConfig::new(0, 100, 2);
    config.settings.min_projected_bytes = 0;
    let fixture = &mut Fixture::new(config);
    fixture.run_for(SECOND);
    let request = create_timed_request(fixture, build_post(), 0);
    let expected = expect_commit(fixture.execute_write(&request, None));
    fixture.assert_branch_reached("proxy_cache_hits");
    fixture.run_for(100 * MILLISECOND);
    assert_eq!(expect_commit(fixture.execute_write(&request, None)), expected);
}

/// Sends 30 posts in each tick through one gateway, of which `text_id_count` miss. Returns how much each counter grew.
fn count_per_hundred_ticks(text_id_count: usize, names: [&str; 2]) -> [u64; 2] {
    let mut config = SimulationConfig::new(0, 3, 3);
    config.settings.batch_interval_us = 5 * MILLISECOND;
    let fixture = &mut Fixture::new(config);
    fixture.run_for(SECOND);
    let (gateway, initial_counts) = (fixture.gateways[0], names.map(|name| get_counter(fixture, name)));
    for index in 0..3_000 {
        let request = match index % 30 < text_id_count {
            true => fixture.workload.create_request(build_post()),
            false => create_timed_request(fixture, build_post(), 0),
        };
        fixture.submit_write(&request, Some(gateway));
        fixture.run_for(5 * MILLISECOND / 30);
    }
    fixture.run_for(50 * MILLISECOND);
    assert_eq!(fixture.cluster.log.offers.len(), 3_003);
    [0, 1].map(|index| get_counter(fixture, names[index]) - initial_counts[index])
}

#[test]
fn rare_misses_share_a_round_and_no_miss_adds_a_batch() {
    for (text_id_count, expected_rounds) in [(0, 0..=0), (1, 20..=30), (10, 95..=105), (30, 95..=105)] {
        let [round_count, batch_count] =
            count_per_hundred_ticks(text_id_count, ["proxy_validation_rounds", "proxy_batches"]);
        assert!(
            expected_rounds.contains(&round_count),
            "{round_count} rounds with {text_id_count} misses per tick"
        );
        assert!(batch_count <= 105, "{batch_count} batches with {text_id_count} misses per tick");
    }
}

#[test]
fn equal_loops_at_one_proxy_become_one_candidate() {
    run_configured_scenario(disable_stale_filter, |fixture| {
        fixture.run_for(SECOND);
        let count_candidates = |fixture: &Fixture| fixture.cluster.collect_counters()["sequencer_candidates"];
        let (gateway, initial_count) = (fixture.gateways[0], count_candidates(fixture));
        let request_indexes = [0, 1, 2].map(|first_leg_index| {
            let mut operation = fixture.proposal.operation.clone();
            if let Operation::Propose(proposal) = &mut operation {
                proposal.legs.rotate_left(first_leg_index);
            }
            let request = create_timed_request(fixture, operation, 0);
            fixture.submit_write(&request, Some(gateway))
        });
        fixture.run_for(SECOND / 20);
        let results = request_indexes.map(|index| fixture.clients.get_result(index).unwrap().clone());
        let (rejections, commits): (Vec<_>, Vec<_>) =
            results.into_iter().partition(|result| matches!(result, folkring_book::WriteResult::Rejected(_)));
        assert_eq!((rejections.len(), count_candidates(fixture) - initial_count), (2, 1));
        expect_commit(commits[0].clone());
    });
}
