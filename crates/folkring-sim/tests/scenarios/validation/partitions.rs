//! Validation from cache partitions. The simulator also compares their answers with the log after every poll.

use std::cell::Cell;
use std::rc::Rc;

use folkring_book::{
    Effect, Good, MemberId, OfferTerms, Operation, Proposal, Put, PutResult, RejectionReason, Slot, Want,
    WriteRequest, WriteResult,
};
use folkring_gateway::ReadRequest;
use folkring_sim::{CpuCost, CrashKind, MILLISECOND, MessageFate, SECOND, SimulationConfig, Workload};
use folkring_wire::{Message, NodeId, Role};

use super::cache::{
    assert_writes_need_no_shard, build_post, carries_answers, commit_timed_operation, create_timed_request,
    get_counter, reject_timed_proposal,
};
use crate::fixture::{Fixture, carries_log, expect_commit, expect_rejection, run_configured_scenario};
use crate::surviving_disks::{block_log, lose_log, recover_from_shards};

/// Without the stale filter, the proxies make the rejections.
fn add_partitions(config: &mut SimulationConfig) {
    config.set_wide_layout(0, 2);
    config.settings.stale_filter_entries = 0;
}

/// Starts when ids of the current time are later than those which the caches have copied.
fn run_partitioned_scenario(mut scenario: impl FnMut(&mut Fixture)) {
    run_configured_scenario(add_partitions, |fixture| {
        fixture.run_for(2 * SECOND);
        scenario(fixture);
    });
}

fn list_copies(fixture: &Fixture, slot: Slot) -> Vec<NodeId> {
    fixture.cluster.list_nodes(Role::Cache(fixture.cluster.map.find_partition(slot).unwrap()))
}

fn list_all_caches(fixture: &Fixture) -> Vec<NodeId> {
    let nodes = fixture.cluster.map.nodes.iter();
    nodes.filter(|(_, spec)| matches!(spec.role, Role::Cache(_))).map(|(&node_id, _)| node_id).collect()
}

fn stop_log(fixture: &mut Fixture, caches: Vec<NodeId>) {
    fixture.intercept_messages(MessageFate::Drop, move |envelope| {
        caches.contains(&envelope.to) && carries_log(&envelope.message)
    });
}

fn slow_down_copy(fixture: &mut Fixture, copy: NodeId) {
    fixture.cluster.cpu_costs.insert(copy, CpuCost { per_message: MILLISECOND, per_request: 0 });
}

/// A request for the fixture's loop whose id has `is_suitable` slot.
fn create_proposal(fixture: &mut Fixture, is_suitable: impl Fn(&Fixture, Slot) -> bool) -> WriteRequest {
    loop {
        let request = create_timed_request(fixture, fixture.proposal.operation.clone(), 0);
        if is_suitable(fixture, request.compute_key().slot) {
            return request;
        }
    }
}

#[test]
fn writes_need_no_shard_and_proxies_receive_no_log() {
    run_partitioned_scenario(|fixture| {
        let (proxies, batch_count) = (fixture.cluster.list_nodes(Role::Proxy), Rc::new(Cell::new(0)));
        let counter = batch_count.clone();
        fixture.cluster.network.set_filter(move |envelope| {
            counter.set(
                counter.get() + u32::from(proxies.contains(&envelope.to) && carries_log(&envelope.message)),
            );
            MessageFate::Deliver
        });
        commit_timed_operation(fixture, build_post());
        fixture.run_for(SECOND);
        assert_eq!((batch_count.get(), get_counter(fixture, "proxy_cache_offers")), (0, 2 * 4));
        assert_writes_need_no_shard(fixture);
    });
}

#[test]
fn paused_copy_sends_no_check_to_the_shards() {
    for copy_index in 0..2 {
        run_partitioned_scenario(|fixture| {
            let copy = list_copies(fixture, fixture.offers[0].offer_id.slot())[copy_index];
            fixture.cluster.set_paused(copy, true);
            assert_writes_need_no_shard(fixture);
            assert_eq!(get_counter(fixture, "proxy_unanswered_partition_lookups"), 0);
        });
    }
}

#[test]
fn shards_validate_while_both_copies_are_lost_and_the_copies_return() {
    for is_paused in [true, false] {
        run_partitioned_scenario(|fixture| {
            let (caches, gateway) = (list_all_caches(fixture), fixture.gateways[0]);
            for &cache in &caches {
                match is_paused {
                    true => fixture.cluster.set_paused(cache, true),
                    false => fixture.cluster.crash_node(cache, CrashKind::PowerLoss),
                }
            }
            for max_latency in [100 * MILLISECOND, 20 * MILLISECOND] {
                let (request, start) = (create_timed_request(fixture, build_post(), 0), fixture.cluster.now);
                expect_commit(fixture.execute_write(&request, Some(gateway)));
                assert!(fixture.cluster.now - start < max_latency, "{}", fixture.cluster.now - start);
            }
            fixture.cluster.clear_faults();
            fixture.wait_until_healthy();
            fixture.run_for(2 * SECOND);
            // This lookup only probes the copies.
            let request = create_timed_request(fixture, build_post(), 0);
            expect_commit(fixture.execute_write(&request, Some(gateway)));
            assert_writes_need_no_shard(fixture);
        });
    }
}

#[test]
fn copy_that_is_still_filling_does_not_send_checks_to_the_shards() {
    run_partitioned_scenario(|fixture| {
        let copy = list_copies(fixture, fixture.offers[0].offer_id.slot())[0];
        let other = list_copies(fixture, fixture.offers[0].offer_id.slot())[1];
        slow_down_copy(fixture, other);
        fixture.intercept_messages(MessageFate::Drop, carries_answers);
        fixture.cycle_power([copy]);
        fixture.run_for(SECOND);
        assert_eq!(fixture.cluster.get_status(copy).unwrap().detail, "copying its slots");
        commit_timed_operation(fixture, fixture.proposal.operation.clone());
        assert_eq!(get_counter(fixture, "cache_unknown_answers"), 0);
    });
}

/// The copy that the first gateway's proxy asks first for the first offer.
fn find_preferred_copy(fixture: &Fixture) -> NodeId {
    let map = &fixture.cluster.map;
    let partition_id = map.find_partition(fixture.offers[0].offer_id.slot()).unwrap();
    map.list_caches(map.nodes[&fixture.gateways[0]].request_targets[0], partition_id)[0]
}

/// The copy must wait for the commit revision of two heartbeats ago, so the other one answers first.
#[test]
fn lagging_copy_is_left_within_two_heartbeats() {
    run_partitioned_scenario(|fixture| {
        let gateway = fixture.gateways[0];
        stop_log(fixture, vec![find_preferred_copy(fixture)]);
        let cancel = create_timed_request(fixture, fixture.build_cancel(), 0);
        expect_commit(fixture.execute_write(&cancel, Some(gateway)));
        fixture.run_for(130 * MILLISECOND);
        let names = ["sequencer_candidates", "proxy_validation_rounds"];
        let initial_counts = names.map(|name| get_counter(fixture, name));
        let proposal = create_proposal(fixture, |_, _| true);
        let reason = expect_rejection(fixture.execute_write(&proposal, Some(gateway)));
        assert_eq!(reason, RejectionReason::OfferClosed);
        assert_eq!(names.map(|name| get_counter(fixture, name)), initial_counts);
    });
}

#[test]
fn slow_copy_delays_one_lookup_and_gets_its_traffic_back_later() {
    run_partitioned_scenario(|fixture| {
        let (copy, gateway) = (find_preferred_copy(fixture), fixture.gateways[0]);
        // Returns the hedges and the copy's checks during 20 fills.
        let run_fills = |fixture: &mut Fixture| {
            let read_counts = |fixture: &mut Fixture| {
                fixture.run_for(600 * MILLISECOND);
                [
                    get_counter(fixture, "proxy_hedged_partition_lookups"),
                    fixture.cluster.get_process_counter(copy, "cache_checks"),
                ]
            };
            let initial_counts = read_counts(fixture);
            for _ in 0..20 {
                let fill = create_timed_request(fixture, fixture.build_fill(1), 0);
                expect_commit(fixture.execute_write(&fill, Some(gateway)));
            }
            let counts = read_counts(fixture);
            [counts[0] - initial_counts[0], counts[1] - initial_counts[1]]
        };
        assert_eq!(run_fills(fixture), [0, 40]);
        fixture.cluster.cpu_costs.insert(copy, CpuCost { per_message: 10 * MILLISECOND, per_request: 0 });
        assert!(matches!(run_fills(fixture), [1, ..=2]));
        fixture.cluster.cpu_costs.clear();
        fixture.run_for(2 * SECOND);
        assert_eq!(run_fills(fixture), [0, 40]);
    });
}

/// One partition shows the loop's own fills, while the partition of its id does not have the loop yet.
#[test]
fn retry_of_a_cleared_loop_is_not_stale_when_the_partition_of_its_id_lags() {
    run_partitioned_scenario(|fixture| {
        let proposal = create_proposal(fixture, |fixture, slot| {
            list_copies(fixture, slot) != list_copies(fixture, fixture.offers[0].offer_id.slot())
        });
        stop_log(fixture, list_copies(fixture, proposal.compute_key().slot));
        let gateway = fixture.gateways[0];
        let expected = expect_commit(fixture.execute_write(&proposal, Some(gateway)));
        fixture.run_for(2 * MILLISECOND);
        assert_eq!(expect_commit(fixture.execute_write(&proposal, Some(gateway))), expected);
    });
}

#[test]
fn id_that_committed_before_a_partition_copied_its_slots_commits_once() {
    for skew_ms in [0, 8_000] {
        run_partitioned_scenario(|fixture| {
            let request = create_timed_request(fixture, build_post(), skew_ms);
            let expected = expect_commit(fixture.execute_write(&request, None));
            fixture.cycle_power(list_all_caches(fixture));
            for delay_s in [0, 1, 1, 7] {
                fixture.run_for(delay_s * SECOND);
                assert_eq!(expect_commit(fixture.execute_write(&request, None)), expected);
            }
        });
    }
}

/// The posts need no recent revision, so the rounds that they share with the dry run do not wait for the log.
#[test]
fn lagging_partition_hides_no_cancel_from_a_dry_run() {
    for has_posts in [false, true] {
        run_partitioned_scenario(|fixture| {
            let (member_id, gateway) = (fixture.offers[0].member_id, fixture.gateways[0]);
            stop_log(fixture, list_copies(fixture, member_id.slot()));
            let cancel = create_timed_request(fixture, fixture.build_cancel(), 0);
            expect_commit(fixture.execute_write(&cancel, Some(gateway)));
            let dry_run = Proposal { dry_run: true, ..Workload::create_proposal(&fixture.offers, 10) };
            let dry_run = create_timed_request(fixture, Operation::Propose(dry_run), 0);
            let request_index = fixture.submit_write(&dry_run, Some(gateway));
            for _ in 0..100 * usize::from(has_posts) {
                let post =
                    create_timed_request(fixture, Operation::Post(Workload::create_terms(member_id, 1)), 0);
                fixture.submit_write(&post, Some(gateway));
                fixture.run_for(MILLISECOND / 5);
            }
            assert_eq!(
                expect_rejection(fixture.wait_for_result(request_index)),
                RejectionReason::OfferClosed
            );
            assert_eq!(get_counter(fixture, "proxy_cache_waits") > 0, has_posts);
        });
    }
}

/// A partition shows a cancel that a recovery then drops. A shard checks the text id only in the next generation, whose
/// stable revision is beyond that cancel.
#[test]
fn answer_from_a_lost_log_rejects_nothing() {
    let configure = |config: &mut SimulationConfig| {
        add_partitions(config);
        (config.settings.request_timeout_ms, config.settings.validation_timeout_ms) = (60_000, 20_000);
        config.settings.proxy_timeout_ms = 30_000;
    };
    run_configured_scenario(configure, |fixture| {
        fixture.workload.id_time_ms = None;
        let (operation, gateway) = (fixture.proposal.operation.clone(), fixture.gateways[0]);
        let proposal = fixture.workload.create_request(operation);
        let proxy = fixture.cluster.map.nodes[&gateway].request_targets[0];
        let other_proxy = fixture.cluster.map.nodes[&fixture.gateways[1]].request_targets[0];
        fixture.run_for(2 * SECOND);
        block_log(fixture, fixture.get_replicas().into());
        let cancel = create_timed_request(fixture, fixture.build_cancel(), 0);
        let (other_gateway, revision) = (fixture.gateways[1], fixture.cluster.log.get_last_revision());
        fixture.clients.retry_policy.attempt_timeout_us = 60 * SECOND;
        fixture.submit_write(&cancel, Some(other_gateway));
        fixture.run_for(20 * MILLISECOND);
        assert_eq!(fixture.cluster.log.get_last_revision(), revision.next());
        fixture.cycle_power([other_gateway, other_proxy]);

        // The proxy's round to the shard of the id stays open.
        let replicas = fixture.get_replicas();
        let is_withheld = move |to, message: &Message| {
            to == proxy && matches!(message, Message::Validated { .. } | Message::TermStarted { .. })
        };
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            is_withheld(envelope.to, &envelope.message)
                || carries_log(&envelope.message) && replicas.contains(&envelope.to)
        });
        let request_index = fixture.submit_write(&proposal, Some(gateway));
        fixture.run_for(10 * MILLISECOND);
        let sequencers = fixture.cluster.list_nodes(Role::Sequencer);
        fixture.cycle_power([sequencers.clone(), fixture.list_machine_logs()].concat());
        sequencers.iter().for_each(|&node_id| fixture.cluster.get_damaged_disk(node_id).wipe_disk());
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            is_withheld(envelope.to, &envelope.message)
        });
        fixture.run_for(2 * SECOND);
        recover_from_shards(fixture);
        fixture
            .execute_read(ReadRequest::Offers { offer_ids: Vec::new(), revision: None }, Some(gateway))
            .unwrap();
        fixture.intercept_messages(MessageFate::Drop, |envelope| {
            matches!(envelope.message, Message::TermStarted { .. })
        });
        let result = fixture.wait_for_result(request_index);
        assert!(matches!(result, WriteResult::Committed(_)), "the loop gave {result:?}");
    });
}

#[test]
fn partitions_answer_again_in_a_new_log_generation() {
    run_partitioned_scenario(|fixture| {
        lose_log(fixture, &fixture.cluster.list_nodes(Role::Sequencer));
        recover_from_shards(fixture);
        fixture.run_for(2 * SECOND);
        assert_writes_need_no_shard(fixture);
    });
}

/// Only a shard knows a key, and it checks the put's id in the same round.
#[test]
fn put_asks_no_partition_and_its_offer_clears_without_a_shard() {
    run_partitioned_scenario(|fixture| {
        let round_count = get_counter(fixture, "proxy_partition_rounds");
        for (quantity, expected) in [(50, PutResult::Created), (60, PutResult::Updated)] {
            let terms = Workload::create_terms(fixture.offers[0].member_id, quantity);
            let put = Operation::Put(Box::new(Put { offer_key: "key".into(), terms, ..Put::default() }));
            let request = create_timed_request(fixture, put, 0);
            let Effect::Put(put_result, offer) = expect_commit(fixture.execute_write(&request, None)).effect
            else {
                panic!("a put has the effect of a put");
            };
            assert_eq!(put_result, expected);
            fixture.offers[0] = offer;
        }
        assert_eq!(get_counter(fixture, "proxy_partition_rounds"), round_count);
        fixture.run_for(10 * MILLISECOND);
        fixture.intercept_messages(MessageFate::Drop, carries_answers);
        commit_timed_operation(fixture, Operation::Propose(Workload::create_proposal(&fixture.offers, 10)));
        assert_eq!(reject_timed_proposal(fixture, false), RejectionReason::StaleVersion);
    });
}

#[test]
fn partition_sends_a_wide_offer_only_to_a_write_that_has_paid_for_it() {
    run_partitioned_scenario(|fixture| {
        let wants = (100..300)
            .map(|good| Want { good: Good(good), limit_give: good.into(), limit_receive: good.into() })
            .collect();
        let post = Operation::Post(OfferTerms { wants, ..Workload::create_terms(MemberId(7), 5) });
        let Effect::Offer(offer) = fixture.commit_operation(post) else { panic!("a post returns its offer") };
        fixture.run_for(10 * MILLISECOND);
        let large_count = Rc::new(Cell::new(0));
        let counter = large_count.clone();
        fixture.cluster.network.set_filter(move |envelope| {
            if let Message::CacheReply(reply) = &envelope.message {
                counter.set(
                    counter.get() + u32::from(reply.answers.as_ref().is_some_and(|bytes| bytes.len() > 500)),
                );
            }
            if carries_answers(envelope) { MessageFate::Drop } else { MessageFate::Deliver }
        });
        commit_timed_operation(
            fixture,
            Operation::Cancel { member_id: offer.member_id, offer_id: offer.offer_id },
        );
        fixture.assert_branch_reached("gateway_readmitted_writes");
        assert_eq!(large_count.get(), 1);
    });
}

#[test]
fn tick_has_one_round_and_one_batch() {
    let mut config = SimulationConfig::new(0, 3, 3);
    add_partitions(&mut config);
    config.settings.batch_interval_us = 5 * MILLISECOND;
    let fixture = &mut Fixture::new(config);
    fixture.run_for(2 * SECOND);
    let names = ["proxy_partition_rounds", "proxy_batches", "proxy_validation_rounds"];
    let (gateway, initial_counts) = (fixture.gateways[0], names.map(|name| get_counter(fixture, name)));
    for index in 0..3_000 {
        let request =
            create_timed_request(fixture, Operation::Post(Workload::create_terms(MemberId(index), 1)), 0);
        fixture.submit_write(&request, Some(gateway));
        fixture.run_for(5 * MILLISECOND / 30);
    }
    fixture.run_for(50 * MILLISECOND);
    let counts = [0, 1, 2].map(|index| get_counter(fixture, names[index]) - initial_counts[index]);
    assert!(matches!(counts, [95..=105, 95..=105, 0]), "{names:?} grew by {counts:?}");
    assert_eq!(fixture.cluster.log.offers.len(), 3_003);
}

#[test]
fn load_of_a_partition_reaches_the_leader() {
    let mut config = SimulationConfig::new(0, 3, 3);
    add_partitions(&mut config);
    config.settings.batch_interval_us = 5 * MILLISECOND;
    let fixture = &mut Fixture::new(config);
    for copy in list_copies(fixture, MemberId(998).slot()) {
        slow_down_copy(fixture, copy);
    }
    for _ in 0..3_000 {
        let (request, gateway) = (create_timed_request(fixture, build_post(), 0), fixture.gateways[0]);
        fixture.submit_write(&request, Some(gateway));
        fixture.run_for(MILLISECOND);
    }
    let leader = fixture.list_sequencers()[0];
    let load_percent = fixture.cluster.get_process_counter(leader, "sequencer_busiest_load_percent");
    assert!(load_percent >= 30, "load_percent is {load_percent}");
}

#[test]
fn partition_without_memory_is_healthy_and_leaves_the_offers_to_the_shards() {
    let configure = |config: &mut SimulationConfig| {
        add_partitions(config);
        config.settings.proxy_cache_bytes = 0;
    };
    run_configured_scenario(configure, |fixture| {
        commit_timed_operation(fixture, fixture.proposal.operation.clone());
        fixture.run_for(SECOND);
        fixture.assert_branch_reached("cache_unknown_answers");
    });
}
