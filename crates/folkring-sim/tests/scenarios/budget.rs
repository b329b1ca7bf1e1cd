//! The message budget: no machine's traffic may grow with the size of the cluster.

use std::collections::BTreeMap;

use folkring_sim::{BudgetRun, CrashKind, MILLISECOND, SECOND, Simulation, SimulationConfig, TrafficReport};
use folkring_topology::RoleCounts;
use folkring_wire::map::RelayTier;
use folkring_wire::{Role, ShardId};

const MESSAGE_BUDGET: u64 = 4_000;
const BYTE_BUDGET: u64 = 100_000_000;

fn verify_report(report: &TrafficReport) {
    for load in report.loads.values() {
        assert!(load.messages_per_second <= MESSAGE_BUDGET, "{report}");
        assert!(load.bytes_per_second <= BYTE_BUDGET, "{report}");
    }
}

fn run_with_failures(config: SimulationConfig, scale: f64) {
    let mut run = BudgetRun::from_simulation(Simulation::new(config), scale);
    let report = run.measure_traffic(250 * MILLISECOND);
    assert!(report.transactions_per_second as f64 > 25_000.0 * scale, "{report}");
    verify_report(&report);
    run.crash_machines();
    verify_report(&run.measure_traffic(1_000 * MILLISECOND));
    run.simulation.recover_and_verify();
}

#[test]
fn traffic_is_bounded_on_a_hundred_machines() {
    let mut config = BudgetRun::build_config(100);
    // The leader of 100 one-core servers derives about this tick.
    config.settings.batch_interval_us = 5_000;
    run_with_failures(config, 1.0);
}

#[test]
#[ignore = "takes several minutes"]
fn traffic_is_bounded_on_a_thousand_machines_at_scale_ten() {
    run_with_failures(BudgetRun::build_config(1_000), 10.0);
}

#[test]
fn traffic_is_bounded_on_a_thousand_machines() {
    run_with_failures(BudgetRun::build_config(1_000), 0.1);
}

/// The leader is the one role that further machines do not relieve. The load changes the size of its messages, not their number.
#[test]
fn leader_of_the_layout_for_scale_twenty_has_at_most_52_messages_per_tick() {
    let mut config = BudgetRun::build_planned_config(500, 20);
    config.settings.batch_interval_us = 25_000;
    let mut run = BudgetRun::from_simulation(Simulation::new(config), 0.25);
    run.id_miss_share = 0.017;
    run.measure_traffic(200 * MILLISECOND);
    let report = run.measure_traffic(500 * MILLISECOND);
    verify_report(&report);
    assert!(report.loads["leader"].messages_per_second <= 52 * 40, "{report}");
}

#[test]
fn traffic_is_bounded_when_a_zone_loses_its_top_relay_and_a_third_of_its_storage() {
    let mut run = BudgetRun::new(1_000, 1.0);
    let cluster = &mut run.simulation.cluster;
    let relays = cluster.list_nodes(Role::Relay(RelayTier::Zone));
    let relay = relays.into_iter().find(|&relay| cluster.map.get_zone(relay) == Some(0)).unwrap();
    cluster.crash_node(relay, CrashKind::PowerLoss);
    for shard in cluster.map.clone().shards.iter().step_by(3 * RoleCounts::new(&cluster.map).shards_per_group)
    {
        for node_id in cluster.list_machine_nodes(cluster.hosts[&shard.replicas[0]].machine_id) {
            cluster.crash_node(node_id, CrashKind::PowerLoss);
        }
    }
    run.measure_traffic(300 * MILLISECOND);
    verify_report(&run.measure_traffic(300 * MILLISECOND));
}

/// 320 machines have every tier of relays.
#[test]
fn no_request_takes_a_second_when_a_machine_of_any_role_hangs_and_returns() {
    let mut run = BudgetRun::new(320, 0.02);
    let cluster = &run.simulation.cluster;
    let has_other_role = |role| role == Role::Gateway || matches!(role, Role::Shard(ShardId(1..)));
    let hosts = cluster.hosts.values().rev().filter(|host| !has_other_role(host.role));
    let machine_ids: BTreeMap<_, _> = hosts.map(|host| (host.role, host.machine_id)).collect();
    for (role, machine_id) in machine_ids {
        for is_paused in [true, false] {
            let cluster = &mut run.simulation.cluster;
            cluster
                .list_machine_nodes(machine_id)
                .into_iter()
                .for_each(|node_id| cluster.set_paused(node_id, is_paused));
            let report = run.measure_traffic(1_200 * MILLISECOND);
            assert!(report.latencies.last().is_some_and(|&latency| latency < SECOND), "{role:?}: {report}");
        }
    }
}
