//! The time and the repeated work that a leader's loss costs a cluster with production intervals.

use std::{cell::Cell, rc::Rc};

use folkring_gateway::{ReadRequest, ReadResponse};
use folkring_sim::FailoverStage::{AllFeedsResumed, FirstAcknowledgement, LastSlowResult};
use folkring_sim::{
    BudgetRun, CrashKind, FailoverOptions, FailureSignal, MILLISECOND, MessageFate, Microseconds, SECOND,
    measure_failover,
};
use folkring_wire::map::LogSource;
use folkring_wire::status::ClusterStatus;
use folkring_wire::stream::PublisherMessage;
use folkring_wire::{Message, NodeId};

use crate::fixture::{Fixture, run_configured_scenario, run_scenario};
use crate::slow_nodes::get_counter;

fn verify_failovers(machine_count: usize, seed_count: u64, connection_delay: Microseconds) {
    // A gateway notices a silent path only with a request in flight, so the rate per gateway must not fall.
    let scale = machine_count as f64 / 1_000.0;
    for (signal, max_pause_ms, max_recovery_ms) in
        [(FailureSignal::Reset, 200, 400), (FailureSignal::Silence, 200, 400)]
    {
        for seed in 0..seed_count {
            let report =
                measure_failover(seed, FailoverOptions { machine_count, scale, signal, connection_delay });
            for (stage, limit_ms) in [
                (FirstAcknowledgement, max_pause_ms),
                (AllFeedsResumed, max_recovery_ms),
                (LastSlowResult, max_recovery_ms),
            ] {
                assert!(
                    report.stage_times[&stage] < limit_ms * MILLISECOND,
                    "seed {seed}, {signal:?}: {report:?}"
                );
            }
            let counters = &report.counters;
            assert!(
                counters["sequencer_revalidations"] * 50 < counters["sequencer_candidates"],
                "{report:?}"
            );
        }
    }
}

fn crash_node(run: &mut BudgetRun, node_id: NodeId) {
    run.simulation.cluster.crash_node(node_id, CrashKind::PowerLoss);
}

#[test]
fn clearing_is_back_within_a_second_on_100_machines_although_new_connections_are_slow() {
    verify_failovers(100, 2, 2 * SECOND);
}

#[test]
fn clearing_is_back_within_a_second_on_650_machines() {
    verify_failovers(650, 1, 0);
}

#[test]
fn gateways_resend_nothing_during_an_election() {
    // The second election takes as long as an idle cluster's, which exceeds `proxy_timeout`.
    for (stall_ms, min_latency_ms) in [(0, 50), (320, 320)] {
        let mut run = BudgetRun::new(40, 0.1);
        let leader = run.simulation.cluster.find_leader().unwrap();
        crash_node(&mut run, leader);
        run.simulation.cluster.network.intercept_messages(MessageFate::Hold, |envelope| {
            matches!(envelope.message, Message::Sequencer(_))
        });
        (0..stall_ms / 40).for_each(|_| _ = run.measure_traffic(40 * MILLISECOND));
        run.simulation.cluster.release_held_messages();
        assert!(*run.measure_traffic(SECOND).latencies.last().unwrap() > min_latency_ms * MILLISECOND);
        assert_eq!(
            get_counter(&run, "gateway_proxy_switches") + get_counter(&run, "gateway_overdue_resends"),
            0
        );
    }
}

#[test]
fn failed_follower_with_several_subscribers_does_not_depose_the_leader() {
    // For a higher load, a storage relay would be the follower's only subscriber.
    let mut config = BudgetRun::build_config(450);
    config.topology.plan.load = folkring_wire::map::Load::from_scale(3);
    let mut run = BudgetRun::from_simulation(folkring_sim::Simulation::new(config), 0.02);
    let (map, leader) = (run.simulation.cluster.map.clone(), run.simulation.cluster.find_leader().unwrap());
    let subscribers =
        map.nodes.values().filter(|spec| spec.log_sources.first() == Some(&LogSource::Follower(1)));
    assert!(subscribers.count() >= 2);
    crash_node(&mut run, map.select_follower(1, leader));
    run.simulation.run_for(6 * SECOND);
    assert_eq!(get_counter(&run, "sequencer_elections_won"), 1);
}

#[test]
fn write_gateways_of_a_large_cluster_leave_a_proxy_that_has_closed_the_connection() {
    let mut run = BudgetRun::new(450, 0.1);
    let cluster = &mut run.simulation.cluster;
    cluster.config.link_down_probability = 1.0;
    let proxy = cluster.map.nodes[&cluster.map.list_write_gateways()[0]].request_targets[0];
    crash_node(&mut run, proxy);
    let report = run.measure_traffic(500 * MILLISECOND);
    assert!(*report.latencies.last().unwrap() < 150 * MILLISECOND, "{report}");
}

#[test]
fn new_leader_continues_the_clock_of_the_ticks() {
    run_scenario(|fixture| {
        for follower in fixture.list_sequencers().split_off(1) {
            fixture.cycle_power([follower]);
            fixture.run_for(SECOND);
        }
        let offsets = [0, 1].map(|_| {
            let last_clock_us = Rc::new(Cell::new(0));
            let observed_clock_us = last_clock_us.clone();
            fixture.cluster.network.set_filter(move |envelope| {
                if let Message::FromPublisher(PublisherMessage::Batches { clock, .. }) = envelope.message {
                    observed_clock_us.set(clock.clock_us);
                }
                MessageFate::Deliver
            });
            fixture.run_for(3 * SECOND);
            let offset = fixture.cluster.now - last_clock_us.get();
            fixture.change_leader();
            offset
        });
        assert!(offsets.iter().all(|&offset| offset < 100 * MILLISECOND), "offsets are {offsets:?} us");
    });
}

fn read_status(fixture: &mut Fixture) -> Box<ClusterStatus> {
    match fixture.execute_read(ReadRequest::ClusterStatus, None) {
        Ok(ReadResponse::ClusterStatus(status)) => status,
        result => panic!("the status request returned {result:?}"),
    }
}

#[test]
fn status_refuses_writes_for_an_idle_shard_without_a_majority_but_not_after_a_failover() {
    run_scenario(|fixture| {
        let replicas = fixture.get_replicas();
        fixture.change_leader();
        assert!(!read_status(fixture).is_refusing_writes, "a new leader has not received every report yet");
        for (replica, expected) in [(replicas[0], false), (replicas[1], true)] {
            fixture.run_for(SECOND);
            fixture.cluster.crash_node(replica, CrashKind::PowerLoss);
            fixture.run_for(7 * SECOND);
            let status = read_status(fixture);
            assert_eq!(status.is_refusing_writes, expected, "{:?}", status.problems);
        }
        fixture.cluster.restart_node(replicas[0]);
        fixture.run_for(3 * SECOND);
        assert!(!read_status(fixture).is_refusing_writes);
    });
}

/// A replica whose log came from the lost machine needs up to 3 s to find another source, and its shard is fenced meanwhile.
#[test]
fn status_refuses_writes_after_a_recovery_only_until_every_shard_commits() {
    run_configured_scenario(
        |config| config.machine_count = 6,
        |fixture| {
            let (sequencers, machine_id) =
                (fixture.list_sequencers(), fixture.get_machine(fixture.get_replicas()[0]));
            crate::surviving_disks::lose_log(fixture, &sequencers);
            for node_id in fixture.cluster.list_machine_nodes(machine_id) {
                fixture.cluster.crash_node(node_id, CrashKind::PowerLoss);
                fixture.gateways.retain(|&gateway| gateway != node_id);
            }
            fixture.run_for(3 * SECOND);
            fixture.accept_disks_without([machine_id]).unwrap().unwrap();
            let deadline = fixture.cluster.now + 5 * SECOND;
            fixture.post_offers(20);
            assert!(fixture.cluster.now < deadline, "the posts took more than 5 s");
            for _ in 0..30 {
                let status = read_status(fixture);
                assert!(!status.is_refusing_writes, "{:?}", status.problems);
                fixture.run_for(100 * MILLISECOND);
            }
        },
    );
}
