//! Crashes and stalls in the middle of a loop, and the time that recovery takes.

mod first_start;
mod lost_domains;
mod lost_logs;
mod outages;
mod rebuilds;
mod receipts;
mod simulator;

use folkring_book::{Operation, WriteResult};
use folkring_sim::{CrashKind, MILLISECOND, Microseconds, SECOND, SimulationConfig, Workload};
use folkring_wire::{NodeId, Role};

use crate::fixture::{Fixture, run_configured_scenario, run_scenario};

/// Repeats one six-shard loop, and cuts the power of the selected nodes one event later each time.
fn crash_at_every_step(select_nodes: impl Fn(&Fixture) -> Vec<NodeId>) {
    for step_count in 1.. {
        let mut fixture = Fixture::new(SimulationConfig::new(0, 3, 6));
        fixture.clients.retry_policy.attempt_timeout_us = 300 * MILLISECOND;
        let request_index = fixture.submit_proposal(None);
        fixture.run_events(step_count);
        let is_acknowledged = fixture.clients.get_result(request_index).is_some();
        fixture.cycle_power(select_nodes(&fixture));
        fixture.wait_until_healthy();
        fixture.assert_loop_cleared_once();
        fixture.recover_and_verify();
        if is_acknowledged {
            return assert!(step_count > 50, "the loop took only {step_count} events");
        }
    }
}

#[test]
fn six_shard_loop_survives_a_crash_of_the_active_node_at_every_step() {
    crash_at_every_step(|fixture| vec![fixture.cluster.last_active_node]);
}

#[test]
fn six_shard_loop_survives_a_cluster_power_loss_at_every_step() {
    crash_at_every_step(|fixture| fixture.cluster.hosts.keys().copied().collect());
}

#[test]
fn shard_that_stalls_beyond_every_retention_still_applies_its_leg() {
    run_configured_scenario(SimulationConfig::shrink_retention, |fixture| {
        let (replicas, revision) = (fixture.get_replicas(), fixture.cluster.log.get_last_revision());
        fixture.submit_proposal(Some(fixture.gateways[0]));
        while fixture.cluster.log.get_last_revision() == revision {
            fixture.run_next_event(Microseconds::MAX);
        }
        replicas.iter().for_each(|&replica| fixture.cluster.crash_node(replica, CrashKind::PowerLoss));
        let other_member_id = fixture.offers[1].member_id;
        for _ in 0..2 {
            for _ in 0..100 {
                fixture.commit_operation(Operation::Post(Workload::create_terms(other_member_id, 1)));
                fixture.run_for(50 * MILLISECOND);
            }
            fixture.change_leader();
        }
        fixture.cluster.clear_faults();
        fixture.assert_loop_cleared_once();
    });
}

#[test]
fn stalled_shard_does_not_flood_the_log_and_catches_up_promptly() {
    run_configured_scenario(
        |config| (config.settings.stream_window_bytes, config.settings.shard_step_count) = (4_000, 4),
        |fixture| {
            fixture.get_replicas()[1..].iter().for_each(|&replica| fixture.cluster.set_paused(replica, true));
            let count_entries = |fixture: &Fixture| fixture.cluster.collect_counters()["sequencer_entries"];
            fixture.submit_proposal(Some(fixture.gateways[0]));
            // By then the gateway has tried all three proxies, and each of them polls.
            fixture.run_for(SECOND);
            let initial_count = count_entries(fixture);
            fixture.run_for(SECOND);
            assert!(count_entries(fixture) - initial_count < 80);
            let operation = Operation::Post(Workload::create_terms(fixture.offers[1].member_id, 1));
            (0..150).for_each(|_| drop(fixture.commit_operation(operation.clone())));
            fixture.cluster.clear_faults();
            assert!(fixture.measure_write_latency() < 500 * MILLISECOND);
        },
    );
}

/// A write at once after the failure is not durable either, because the replicas' machine logs fail with them.
#[test]
fn shard_without_a_majority_refuses_only_its_own_writes() {
    verify_shard_without_a_majority(true, 0);
}

#[test]
fn machine_log_reports_for_a_dead_replica_for_at_most_a_second() {
    verify_shard_without_a_majority(false, SECOND);
}

fn verify_shard_without_a_majority(kills_machine_logs: bool, write_delay: Microseconds) {
    run_scenario(|fixture| {
        for &replica in &fixture.get_replicas()[1..] {
            let machine_log = fixture.cluster.map.find_machine_log(replica).filter(|_| kills_machine_logs);
            machine_log
                .into_iter()
                .chain([replica])
                .for_each(|node_id| fixture.cluster.crash_node(node_id, CrashKind::Kill));
        }
        fixture.run_for(write_delay);
        let gateway = fixture.gateways[0];
        fixture.clients.retry_policy.attempt_timeout_us = 10 * SECOND;
        let results = [0, 0, 1].map(|offer_index| {
            let operation = Operation::Post(Workload::create_terms(fixture.offers[offer_index].member_id, 1));
            let request = fixture.workload.create_request(operation);
            fixture.execute_write(&request, Some(gateway))
        });
        assert!(
            matches!(results, [WriteResult::Unknown(_), WriteResult::Refused(_), WriteResult::Committed(_)]),
            "{results:?}"
        );
    });
}

#[test]
fn writes_resume_within_one_second_after_any_node_or_machine_fails() {
    let node_count = Fixture::new(SimulationConfig::new(0, 3, 1)).cluster.hosts.len();
    for (seed, node_id) in (0..).zip((1..=node_count as u32).map(NodeId).cycle().take(2 * node_count)) {
        let mut fixture = Fixture::new(SimulationConfig::new(seed, 3, 1));
        let is_whole_machine = seed >= node_count as u64;
        let machine_nodes = fixture.cluster.list_machine_nodes(fixture.get_machine(node_id));
        for other in machine_nodes.into_iter().filter(|&other| is_whole_machine || other == node_id) {
            fixture.cluster.set_paused(other, true);
        }
        let role = fixture.cluster.hosts[&node_id].role;
        let limit =
            if matches!(role, Role::Shard(_)) && !is_whole_machine { 50 * MILLISECOND } else { SECOND };
        for _ in 0..6 {
            let latency = fixture.measure_write_latency();
            assert!(latency <= limit, "seed {seed}: a write took {latency} us after a failure of {role:?}");
        }
        fixture.recover_and_verify();
    }
}
