//! The stalls of small virtual machines: each loses 1.5% of its time, and one in twelve loses a third.

use folkring_sim::{BudgetRun, MILLISECOND, Microseconds, SECOND};
use folkring_wire::NodeId;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::{Fault, inject_fault, measure_p99, start_cluster, start_configured_cluster};
use crate::slow_nodes::{count_lagging_gateways, get_counter};

const MACHINE_COUNT: usize = 100;

/// Returns the latencies of the next `duration`, in ascending order.
fn measure_slow_spell(run: &mut BudgetRun, duration: Microseconds) -> Vec<Microseconds> {
    let cluster = &mut run.simulation.cluster;
    let slow_machines = cluster
        .map
        .machines
        .keys()
        .sample(&mut SmallRng::seed_from_u64(cluster.config.seed), MACHINE_COUNT / 12);
    for machine_id in cluster.map.machines.keys() {
        let stolen_share = if slow_machines.contains(&machine_id) { 1.0 / 3.0 } else { 0.015 };
        cluster.network.add_stalls(*machine_id, cluster.now..cluster.now + duration, stolen_share);
    }
    run.measure_traffic(duration).latencies
}

#[test]
#[ignore = "a measurement for journal/standing-alternatives.md, which takes minutes"]
fn print_latencies_with_slow_machines() {
    let measure_seed = |seed| {
        let mut run = start_cluster(seed, MACHINE_COUNT);
        run.uses_client_library = true;
        run.measure_traffic(3 * SECOND);
        let latencies = measure_slow_spell(&mut run, 15 * SECOND);
        let quantiles_ms =
            [500, 990, 999].map(|permille| latencies[latencies.len() * permille / 1_000] / MILLISECOND);
        let counts = ["gateway_hedged_batches", "stream_hedged_subscriptions", "gateway_proxy_switches"]
            .map(|name| (name, get_counter(&run, name)));
        println!("seed {seed}: p50, p99 and p99.9 are {quantiles_ms:?} ms; {counts:?}");
    };
    std::thread::scope(|scope| (0..8).for_each(|seed| drop(scope.spawn(move || measure_seed(seed)))));
}

fn start_clients() -> (BudgetRun, NodeId) {
    let mut run = start_cluster(0, super::MACHINE_COUNT);
    run.uses_client_library = true;
    run.measure_traffic(2 * SECOND);
    let gateway = run.simulation.cluster.map.list_write_gateways()[0];
    (run, gateway)
}

#[test]
fn clients_leave_a_gateway_that_loses_a_third_of_its_time() {
    let (mut run, gateway) = start_clients();
    let quiet_p99 = measure_p99(&mut run);
    let cluster = &mut run.simulation.cluster;
    inject_fault(cluster, cluster.hosts[&gateway].machine_id, Fault::StolenShare(1.0 / 3.0));
    let p99s = [(); 5].map(|()| measure_p99(&mut run));
    println!("p99 {quiet_p99} us, then {p99s:?}");
    assert!(p99s[2..].iter().all(|&p99| p99 < quiet_p99 * 5 / 4), "p99 {quiet_p99} us, then {p99s:?}");
}

/// A gateway that is cut off from the cluster still answers its clients' probes.
#[test]
fn no_write_takes_100_ms_when_its_gateway_or_proxy_stops_or_its_gateway_is_cut_off() {
    for (is_proxy, is_cut_off) in [(false, false), (false, true), (true, false)] {
        let (mut run, gateway) = start_clients();
        let cluster = &mut run.simulation.cluster;
        let node_id = if is_proxy { cluster.map.nodes[&gateway].request_targets[0] } else { gateway };
        if is_cut_off {
            cluster.isolate_machine(cluster.hosts[&node_id].machine_id);
        } else {
            cluster.set_paused(node_id, true);
        }
        let max_latency = *run.measure_traffic(2 * SECOND).latencies.last().unwrap();
        println!("is_proxy {is_proxy}, is_cut_off {is_cut_off}: {max_latency} us");
        assert!(
            max_latency < 100 * MILLISECOND,
            "is_proxy {is_proxy}, is_cut_off {is_cut_off}: {max_latency} us"
        );
    }
}

#[test]
fn no_feed_lags_for_60_ms_when_a_relay_stops() {
    let (mut run, gateway) = start_clients();
    let cluster = &mut run.simulation.cluster;
    cluster.set_paused(cluster.map.nodes[&gateway].log_sources[0].as_relay().unwrap(), true);
    run.measure_traffic(10 * MILLISECOND);
    assert_eq!(count_lagging_gateways(&mut run, 50 * MILLISECOND), 0);
}

/// One log server is its stripe's carrier, and each supplies a part of every entry to its zone.
#[test]
fn slow_log_server_is_bypassed() {
    for (fault, server_index) in
        [(Fault::SendDelayMs(60), 0), (Fault::SendDelayMs(60), 1), (Fault::StolenShare(1.0 / 3.0), 0)]
    {
        let mut run = start_configured_cluster(0, 60, |config| config.set_wide_layout(2, 0));
        let quiet_p99 = measure_p99(&mut run);
        let cluster = &mut run.simulation.cluster;
        let server = cluster.map.wide().stripes.values().next().unwrap().servers[server_index];
        inject_fault(cluster, cluster.hosts[&server].machine_id, fault);
        let p99s = [(); 4].map(|()| measure_p99(&mut run));
        let description = format!("{fault:?} on server {server_index}: p99 {quiet_p99} us, then {p99s:?}");
        assert!(p99s[1..].iter().all(|&p99| p99 < 2 * quiet_p99), "{description}");
        assert_eq!(count_lagging_gateways(&mut run, 20 * MILLISECOND), 0, "{description}");
    }
}
