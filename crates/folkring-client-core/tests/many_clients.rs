//! 350 clients choose among 389 gateways, each of which is a queue in front of a cluster with a fixed latency.

use std::collections::VecDeque;

use folkring_client_core::selection::GatewaySelector;

const CLIENT_COUNT: usize = 350;
const GATEWAY_COUNT: usize = 389;
const SEND_INTERVAL_US: u64 = 2_000;
const CLUSTER_LATENCY_US: u64 = 100_000;
const TIMEOUT_US: u64 = 1_000_000;
/// A gateway can serve 1.8 clients.
const SERVICE_TIME_US: u64 = 1_100;

#[derive(Debug, Default)]
struct Summary {
    batch_count: u64,
    /// Batches that took more than 1.5 times `CLUSTER_LATENCY_US`.
    late_count: u64,
    /// The most batches that one gateway received in the last second.
    max_final_batch_count: u64,
}

#[derive(Clone, Default)]
struct Gateway {
    busy_until_us: u64,
    /// The completion time, client index and latency of each batch.
    commits: VecDeque<(u64, usize, u64)>,
    final_batch_count: u64,
}

/// Both functions receive the time in seconds. `get_service_time_us` also receives a gateway.
fn simulate_clients(
    duration_s: u64,
    get_gateway_count: impl Fn(u64) -> usize,
    get_service_time_us: impl Fn(u64, usize) -> u64,
) -> Summary {
    let create_selector = |index| {
        GatewaySelector::new(GATEWAY_COUNT, index * GATEWAY_COUNT / CLIENT_COUNT, 1, index as u64)
            .with_max_active_count(2)
    };
    let mut selectors: Vec<_> = (0..CLIENT_COUNT).map(create_selector).collect();
    let mut gateways = vec![Gateway::default(); get_gateway_count(duration_s)];
    let (mut timeouts, mut summary) = (VecDeque::new(), Summary::default());
    for now_us in (0..duration_s * 1_000_000).step_by(SEND_INTERVAL_US as usize) {
        let now_s = now_us / 1_000_000;
        for (client_index, selector) in selectors.iter_mut().enumerate() {
            selector.set_gateway_count(get_gateway_count(now_s));
            selector.advance_time(now_us);
            selector.update_connections(|_| true);
            let index = selector.select_gateway(now_us, true);
            selector.handle_write(index, now_us);
            let gateway = &mut gateways[index];
            let served_at_us = gateway.busy_until_us.max(now_us) + get_service_time_us(now_s, index);
            let latency_us = served_at_us - now_us + CLUSTER_LATENCY_US;
            if latency_us < TIMEOUT_US {
                gateway.busy_until_us = served_at_us;
                gateway.commits.push_back((now_us + latency_us, client_index, latency_us));
            } else {
                timeouts.push_back((now_us + TIMEOUT_US, client_index, index));
            }
            gateway.final_batch_count += u64::from(now_s + 1 == duration_s);
            summary.batch_count += 1;
            summary.late_count += u64::from(latency_us > CLUSTER_LATENCY_US * 3 / 2);
        }
        for (index, gateway) in gateways.iter_mut().enumerate() {
            while let Some(commit) = gateway.commits.pop_front_if(|commit| commit.0 <= now_us) {
                selectors[commit.1].handle_commit(index, Some(commit.2));
            }
        }
        while let Some((_, client_index, index)) = timeouts.pop_front_if(|timeout| timeout.0 <= now_us) {
            selectors[client_index].handle_overload(index, TIMEOUT_US, now_us);
        }
    }
    summary.max_final_batch_count = gateways.iter().map(|gateway| gateway.final_batch_count).max().unwrap();
    println!("{summary:?}");
    summary
}

#[test]
fn new_gateway_does_not_attract_all_clients() {
    let summary =
        simulate_clients(12, |now_s| GATEWAY_COUNT + now_s.div_ceil(5) as usize, |_, _| SERVICE_TIME_US);
    assert_eq!(summary.late_count, 0);
}

#[test]
fn slow_gateways_delay_few_batches_and_overload_no_others() {
    let get_service_time_us = |_, gateway| SERVICE_TIME_US * if gateway % 20 == 0 { 4 } else { 1 };
    let summary = simulate_clients(20, |_| GATEWAY_COUNT, get_service_time_us);
    assert!(summary.late_count * 200 < summary.batch_count);
    assert!(summary.max_final_batch_count * SERVICE_TIME_US < 1_000_000);
}

#[test]
fn clients_return_to_an_even_distribution_after_a_disturbance() {
    let get_service_time_us =
        |now_s, gateway| SERVICE_TIME_US * if now_s < 3 && gateway % 4 == 0 { 4 } else { 1 };
    let summary = simulate_clients(25, |_| GATEWAY_COUNT, get_service_time_us);
    assert!(summary.max_final_batch_count * SEND_INTERVAL_US < 1_200_000);
}

#[test]
fn disturbance_of_nearly_saturated_gateways_ends() {
    let get_service_time_us = |now_s, gateway| {
        if now_s < 3 && gateway % 4 == 0 { 4 * SERVICE_TIME_US } else { SEND_INTERVAL_US * 4 / 5 }
    };
    let summary = simulate_clients(40, |_| GATEWAY_COUNT, get_service_time_us);
    assert!(summary.late_count * 8 < summary.batch_count);
    assert!(summary.max_final_batch_count * SEND_INTERVAL_US < 1_200_000);
}
