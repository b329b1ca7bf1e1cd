//! Machine logs sync an entry while Raft commits it, and report for their replicas.

use folkring_book::{Operation, WriteResult};
use folkring_sim::{BudgetRun, MILLISECOND, MessageFate, SECOND, Simulation, SimulationConfig, Workload};
use folkring_wire::Message;

use crate::fixture::{Fixture, expect_commit, run_configured_scenario, run_scenario};

/// With five voters, followers feed this many groups.
fn configure_two_groups(config: &mut SimulationConfig) {
    config.machine_count = 24;
    (config.topology.plan.storage_group_count, config.topology.shard_count) = (Some(2), Some(4));
}

fn count_syncs(fixture: &Fixture) -> u64 {
    fixture.cluster.collect_counters()["machine_log_syncs"]
}

#[test]
fn write_waits_for_no_replica_until_a_majority_lags_by_a_second() {
    for configure in [|_: &mut _| {}, configure_two_groups] {
        run_configured_scenario(configure, |fixture| {
            fixture.run_for(SECOND);
            fixture
                .get_replicas()
                .into_iter()
                .for_each(|replica| fixture.cluster.set_disk_stalled(replica, true));
            let latency = fixture.measure_write_latency();
            assert!(latency < 15 * MILLISECOND, "latency is {latency} us");

            fixture.run_for(2 * SECOND);
            assert!(!matches!(
                fixture.execute_proposal(Some(fixture.gateways[0])),
                WriteResult::Committed(_)
            ));
        });
    }
}

#[test]
fn synced_entry_that_never_commits_is_neither_acknowledged_nor_applied() {
    for restarts_machine_logs in [false, true] {
        run_scenario(|fixture| {
            let (revision, sync_count) = (fixture.cluster.log.get_last_revision(), count_syncs(fixture));
            fixture.intercept_messages(MessageFate::Drop, |envelope| {
                matches!(envelope.message, Message::Sequencer(_))
            });
            let request_index = fixture.submit_proposal(None);
            fixture.run_for(100 * MILLISECOND);
            assert!(count_syncs(fixture) >= sync_count + 3);
            if restarts_machine_logs {
                fixture.cycle_power(fixture.list_machine_logs());
            }
            fixture.run_for(100 * MILLISECOND);
            assert_eq!(fixture.clients.get_result(request_index), None);
            for replica in fixture.get_replicas() {
                assert!(fixture.cluster.get_status(replica).unwrap().revision <= revision);
            }
            fixture.cluster.network.clear_faults();
            fixture.change_leader();
            expect_commit(fixture.wait_for_result(request_index));
            fixture.assert_loop_cleared_once();
        });
    }
}

#[test]
fn reports_pass_through_the_followers_if_they_cannot_reach_the_leader() {
    run_configured_scenario(configure_two_groups, |fixture| {
        let (leader, machine_logs) = (fixture.list_sequencers()[0], fixture.list_machine_logs());
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            envelope.to == leader && machine_logs.contains(&envelope.from)
        });
        fixture.run_for(SECOND);
        let latency = fixture.measure_write_latency();
        assert!(latency < 15 * MILLISECOND, "latency is {latency} us");
    });
}

#[test]
fn no_single_follower_delays_a_write() {
    run_configured_scenario(configure_two_groups, |fixture| {
        for follower in fixture.list_sequencers().split_off(1) {
            fixture.run_for(2 * SECOND);
            fixture.cluster.set_paused(follower, true);
            let latency = fixture.measure_write_latency();
            assert!(latency < 15 * MILLISECOND, "latency is {latency} us without follower {follower}");
            fixture.cluster.set_paused(follower, false);
        }
    });
}

#[test]
fn result_waits_at_most_one_tick_for_a_shard_that_it_does_not_touch() {
    run_configured_scenario(configure_two_groups, |fixture| {
        fixture.run_for(SECOND);
        for replica in fixture.get_replicas() {
            let machine_log = fixture.cluster.map.find_machine_log(replica).unwrap();
            fixture.cluster.set_disk_stalled(machine_log, true);
            fixture.cluster.set_disk_stalled(replica, true);
        }
        let gateway = fixture.gateways[0];
        let [stalled, unrelated] = [0, 3].map(|offer_index| {
            let operation = Operation::Post(Workload::create_terms(fixture.offers[offer_index].member_id, 1));
            let request = fixture.workload.create_request(operation);
            fixture.submit_write(&request, Some(gateway))
        });
        fixture.run_for(15 * MILLISECOND);
        assert_eq!(
            [stalled, unrelated].map(|index| fixture.clients.get_result(index).is_some()),
            [false, true]
        );
        fixture.assert_branch_reached("sequencer_verdict_hold_timeouts");
    });
}

#[test]
fn leader_of_three_proxies_and_two_groups_has_19_messages_per_tick() {
    let [slow_rate, fast_rate] = [10_000, 5_000].map(|batch_interval_us| {
        let mut config = BudgetRun::build_config(100);
        (config.topology.plan.storage_group_count, config.topology.plan.proxy_count) = (Some(2), Some(3));
        config.settings.batch_interval_us = batch_interval_us;
        let mut run = BudgetRun::from_simulation(Simulation::new(config), 0.25);
        run.measure_traffic(SECOND);
        let report = run.measure_traffic(SECOND);
        println!("{report}");
        report.loads["leader"].messages_per_second
    });
    // The difference of 100 ticks per second excludes the periodic messages.
    assert!(fast_rate - slow_rate <= 1_900, "the rates are {slow_rate} and {fast_rate}");
}
