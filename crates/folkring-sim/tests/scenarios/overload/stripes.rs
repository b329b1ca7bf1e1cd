//! What a slow or failed log server, follower or leader costs under load on two stripes.
//!
//! Run with `--nocapture` for the simulated figures in `journal/stripes.md`.

use folkring_sim::{BudgetRun, Cluster, MILLISECOND, SimulationConfig};
use folkring_wire::NodeId;
use folkring_wire::map::StripeId;

use super::load_run::{LoadRun, ORDINARY_RATE};
use crate::fixture::Fixture;

fn start_run() -> LoadRun {
    let mut config = SimulationConfig {
        maximum_network_latency: 1_500,
        maximum_disk_latency: 2 * MILLISECOND,
        maximum_poll_delay: 300,
        ..BudgetRun::build_config(60)
    };
    config.set_wide_layout(2, 0);
    (config.settings.batch_interval_us, config.topology.plan.load.feed_count) = (5_000, 0);
    let mut fixture = Fixture::new(config);
    fixture.gateways = fixture.cluster.map.list_write_gateways();
    fixture.workload.id_time_ms = Some(fixture.cluster.get_true_time());
    let mut run = LoadRun::from_fixture(fixture);
    run.offer_load(ORDINARY_RATE, 700);
    run
}

/// Each stripe's preferred carrier is first.
fn list_servers(cluster: &Cluster) -> [[NodeId; 3]; 2] {
    [0, 1].map(|index| {
        let mut servers = cluster.map.wide().stripes[&StripeId(index)].servers;
        servers.rotate_left(index.into());
        servers
    })
}

fn pause_nodes(cluster: &mut Cluster, node_ids: &[NodeId]) {
    node_ids.iter().for_each(|&node_id| cluster.set_paused(node_id, true));
}

fn delay_nodes(cluster: &mut Cluster, node_ids: &[NodeId]) {
    let delays = node_ids.iter().map(|node_id| (cluster.hosts[node_id].machine_id, 60 * MILLISECOND));
    cluster.network.machine_delays.extend(delays);
}

/// Requires `max_p99_ms` in the first second after the fault, and the usual latency in the half second after that.
#[track_caller]
fn assert_cost(title: &str, max_p99_ms: u64, inject_fault: impl FnOnce(&mut Cluster, [[NodeId; 3]; 2])) {
    let mut run = start_run();
    let (start_ms, servers) = (run.now_ms, list_servers(&run.fixture.cluster));
    inject_fault(&mut run.fixture.cluster, servers);
    run.offer_load(ORDINARY_RATE, 1_900);
    let [usual_ms, first_ms, later_ms] =
        [start_ms - 400..start_ms - 100, start_ms..start_ms + 1_000, start_ms + 1_000..start_ms + 1_500]
            .map(|range_ms| run.get_p99_ms(range_ms, false));
    let gap_ms = run.find_longest_gap_ms(start_ms);
    println!("{title}: p99 {usual_ms} ms before, then {first_ms} and {later_ms}; gap {gap_ms} ms");
    assert!(first_ms <= max_p99_ms && later_ms <= usual_ms * 3 / 2, "{title}");
    assert_eq!(run.get_counter("gateway_overload_refusals"), 0);
}

#[test]
fn paused_carrier_costs_at_most_100_ms() {
    assert_cost("paused carrier", 100, |cluster, [first, _]| pause_nodes(cluster, &first[..1]));
}

#[test]
fn delayed_carrier_costs_at_most_200_ms() {
    assert_cost("delayed carrier", 200, |cluster, [first, _]| delay_nodes(cluster, &first[..1]));
}

/// Two of the three zones then lack one part of each entry.
#[test]
fn slow_servers_of_different_stripes_and_zones_cost_at_most_150_ms() {
    let select_servers = |cluster: &Cluster, [first, second]: [[NodeId; 3]; 2]| {
        let is_in_other_zone =
            |server: &NodeId| cluster.map.get_zone(*server) != cluster.map.get_zone(first[1]);
        [first[1], second[1..].iter().copied().find(is_in_other_zone).unwrap()]
    };
    assert_cost("two paused servers", 150, |cluster, servers| {
        pause_nodes(cluster, &select_servers(cluster, servers))
    });
    assert_cost("two delayed servers", 150, |cluster, servers| {
        delay_nodes(cluster, &select_servers(cluster, servers))
    });
}

#[test]
fn stripe_without_a_majority_costs_at_most_150_ms() {
    assert_cost("only the carrier runs", 150, |cluster, [first, _]| pause_nodes(cluster, &first[1..]));
    assert_cost("only a peer runs", 150, |cluster, [first, _]| pause_nodes(cluster, &first[..2]));
}

#[test]
fn paused_stripe_costs_at_most_400_ms() {
    assert_cost("paused stripe", 400, |cluster, [first, _]| pause_nodes(cluster, &first));
}

#[test]
fn paused_leader_costs_at_most_150_ms() {
    assert_cost("paused leader", 150, |cluster, _| pause_nodes(cluster, &[cluster.find_leader().unwrap()]));
}
