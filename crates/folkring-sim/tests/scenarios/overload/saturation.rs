//! Gateways whose ordinary load is close to their capacity.

use folkring_sim::SimulationConfig;
use folkring_wire::Role;

use super::load_run::{LIMITING_COST_US, LoadRun};
use crate::fixture::Fixture;

/// The gateways can take about 6.5 writes per millisecond, so a full turn of their event loops lasts 111 ms.
fn verify_throughput_after_a_burst(min_in_flight_requests: usize) {
    let mut config = SimulationConfig::new(0, 3, 1);
    (config.settings.min_in_flight_requests, config.settings.window_entries) =
        (min_in_flight_requests, 1 << 16);
    let mut run = LoadRun::from_fixture(Fixture::new(config));
    run.set_cost(Role::Gateway, LIMITING_COST_US);
    for (writes_per_ms, duration_ms) in [(6, 1_000), (18, 500), (6, 2_000)] {
        run.offer_load(writes_per_ms, duration_ms);
    }
    let rate = run.get_commits_per_s(2_500..3_500);
    run.print_timeline(&format!("min_in_flight_requests {min_in_flight_requests}: {rate}/s"));
    assert!(rate > 6_000, "the backlog of the burst does not shrink at {rate} commits per second");
}

#[test]
pub fn saturated_gateways_reduce_the_backlog_of_a_burst() {
    verify_throughput_after_a_burst(1_024);
}

#[test]
pub fn slow_saturated_gateways_keep_their_credits() {
    verify_throughput_after_a_burst(256);
    verify_throughput_after_a_burst(32);
}
