//! The stalls of small virtual machines: each loses 1.5% of its time, and one in twelve loses a third.

use folkring_sim::{BudgetRun, MILLISECOND, Microseconds, SECOND};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::start_cluster;
use crate::slow_nodes::get_counter;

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
