//! 350 clients choose among 389 gateways, each of which is a queue in front of one cluster.

use std::collections::VecDeque;

use folkring_client_core::selection::GatewaySelector;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const CLIENT_COUNT: usize = 350;
const GATEWAY_COUNT: usize = 389;
const SEND_INTERVAL_US: u64 = 2_000;
const CLUSTER_LATENCY_US: u64 = 100_000;
/// A batch waits for a random part of this.
const TICK_US: u64 = 28_000;
const TIMEOUT_US: u64 = 1_000_000;
/// A slow gateway can serve 0.45 clients.
const SLOW_SERVICE_TIME_US: u64 = 4_400;

#[derive(Clone, Copy)]
struct Scenario {
    duration_s: u64,
    /// The share of a healthy gateway that one client needs.
    busy_percent: u64,
    /// These functions receive the time in seconds. `is_slow` also receives a gateway.
    get_gateway_count: fn(u64) -> usize,
    is_slow: fn(u64, usize) -> bool,
    /// A saturated leader adds an exponential delay, whose mean varies by gateway and by half second.
    is_leader_saturated: fn(u64) -> bool,
    /// The client library starts with three gateways at a random index, and the load generator with one of its own.
    is_library: bool,
    /// If false, the clients keep their first gateways.
    can_move: bool,
    seed: u64,
}

const HEALTHY: Scenario = Scenario {
    duration_s: 40,
    busy_percent: 55,
    get_gateway_count: |_| GATEWAY_COUNT,
    is_slow: |_, _| false,
    is_leader_saturated: |_| false,
    is_library: false,
    can_move: true,
    seed: 0,
};
const FEW_SLOW: Scenario = Scenario { is_slow: |_, gateway| gateway % 20 == 0, ..HEALTHY };
const MANY_BRIEFLY_SLOW: Scenario =
    Scenario { is_slow: |now_s, gateway| now_s < 3 && gateway % 4 == 0, ..HEALTHY };
const SATURATED_LEADER: Scenario = Scenario { is_leader_saturated: |_| true, ..HEALTHY };
const FEW_SLOW_WITH_BURSTS: Scenario = Scenario { is_leader_saturated: |now_s| now_s % 10 == 2, ..FEW_SLOW };
const FEW_SLOW_AFTER_SATURATION: Scenario = Scenario {
    is_leader_saturated: |now_s| now_s < 30,
    is_slow: |now_s, gateway| now_s >= 35 && gateway % 20 == 0,
    ..HEALTHY
};

#[derive(Debug, Default)]
struct Summary {
    batch_count: u64,
    /// Batches that waited at their gateway for more than half of `CLUSTER_LATENCY_US`.
    late_count: u64,
    departure_count: usize,
    /// The most batches that one gateway received in the last second.
    max_final_batch_count: u64,
}

impl Summary {
    fn get_late_percent(&self) -> f64 {
        self.late_count as f64 * 100.0 / self.batch_count as f64
    }
}

#[derive(Clone, Default)]
struct Gateway {
    busy_until_us: u64,
    mean_leader_delay_us: f64,
    final_batch_count: u64,
}

struct Completion {
    client_index: usize,
    gateway_index: usize,
    latency_us: u64,
}

struct Model {
    scenario: Scenario,
    gateways: Vec<Gateway>,
    random: SmallRng,
    summary: Summary,
}

impl Model {
    /// Returns the batch's latency, at most `TIMEOUT_US`.
    fn send_batch(&mut self, index: usize, now_us: u64) -> u64 {
        let Self { scenario, gateways, random, summary } = self;
        let (gateway, now_s) = (&mut gateways[index], now_us / 1_000_000);
        let is_slow = (scenario.is_slow)(now_s, index);
        let service_time_us =
            if is_slow { SLOW_SERVICE_TIME_US } else { SEND_INTERVAL_US * scenario.busy_percent / 100 };
        let delay_us = gateway.busy_until_us.saturating_sub(now_us) + service_time_us;
        let mut latency_us = delay_us + CLUSTER_LATENCY_US - TICK_US / 2 + random.random_range(0..TICK_US);
        if latency_us < TIMEOUT_US {
            gateway.busy_until_us = now_us + delay_us;
        }
        if (scenario.is_leader_saturated)(now_s) {
            latency_us += (-random.random_range(1e-9..1.0_f64).ln() * gateway.mean_leader_delay_us) as u64;
        }
        gateway.final_batch_count += u64::from(now_s + 1 == scenario.duration_s);
        summary.batch_count += 1;
        summary.late_count += u64::from(delay_us > CLUSTER_LATENCY_US / 2);
        latency_us.min(TIMEOUT_US)
    }
}

fn simulate_clients(scenario: Scenario) -> Summary {
    let mut random = SmallRng::seed_from_u64(scenario.seed);
    let create_selector = |index| {
        let (random_gateway, seed) = (random.random_range(0..GATEWAY_COUNT), random.random());
        if scenario.is_library {
            GatewaySelector::new(GATEWAY_COUNT, random_gateway, 3, seed)
        } else {
            GatewaySelector::new(GATEWAY_COUNT, index * GATEWAY_COUNT / CLIENT_COUNT, 1, seed)
                .with_load_division()
        }
    };
    let mut selectors = Vec::from_iter((0..CLIENT_COUNT).map(create_selector));
    let gateways = vec![Gateway::default(); (scenario.get_gateway_count)(scenario.duration_s)];
    let mut model = Model { scenario, gateways, random, summary: Summary::default() };
    // Indexed by the number of send intervals from now.
    let mut completions = VecDeque::from_iter((0..=TIMEOUT_US / SEND_INTERVAL_US).map(|_| Vec::new()));
    for now_us in (0..scenario.duration_s * 1_000_000).step_by(SEND_INTERVAL_US as usize) {
        if now_us.is_multiple_of(500_000) {
            for gateway in &mut model.gateways {
                gateway.mean_leader_delay_us = model.random.random_range(20_000.0..400_000.0);
            }
        }
        for (client_index, selector) in selectors.iter_mut().enumerate() {
            selector.update_connections(|_| true);
            if scenario.can_move {
                selector.set_gateway_count((scenario.get_gateway_count)(now_us / 1_000_000));
                selector.advance_time(now_us);
            }
            let gateway_index = selector.select_gateway(now_us, scenario.can_move);
            if scenario.can_move {
                selector.handle_write(gateway_index, now_us);
            }
            let latency_us = model.send_batch(gateway_index, now_us);
            let completion = Completion { client_index, gateway_index, latency_us };
            completions[latency_us.div_ceil(SEND_INTERVAL_US) as usize].push(completion);
        }
        for Completion { client_index, gateway_index, latency_us } in completions[0].drain(..) {
            match latency_us {
                TIMEOUT_US => selectors[client_index].handle_overload(gateway_index, latency_us, now_us),
                _ => selectors[client_index].handle_commit(gateway_index, Some(latency_us)),
            }
        }
        completions.rotate_left(1);
    }
    Summary {
        departure_count: selectors.iter().map(|selector| selector.departure_count() as usize).sum(),
        max_final_batch_count: model.gateways.iter().map(|gateway| gateway.final_batch_count).max().unwrap(),
        ..model.summary
    }
}

#[test]
fn new_gateway_does_not_attract_all_clients() {
    let get_gateway_count = |now_s: u64| GATEWAY_COUNT + now_s.div_ceil(5) as usize;
    assert_eq!(simulate_clients(Scenario { duration_s: 12, get_gateway_count, ..HEALTHY }).late_count, 0);
}

#[test]
fn slow_gateways_delay_few_batches_and_overload_no_others() {
    for (busy_percent, duration_s, max_busy_us) in [(55, 20, 1_000_000), (80, 40, 1_050_000)] {
        let summary = simulate_clients(Scenario { duration_s, busy_percent, ..FEW_SLOW });
        assert!(summary.get_late_percent() < 0.5, "{summary:?}");
        assert!(
            summary.max_final_batch_count * SEND_INTERVAL_US * busy_percent / 100 < max_busy_us,
            "{summary:?}"
        );
    }
}

#[test]
fn clients_return_to_an_even_distribution_after_a_disturbance() {
    for busy_percent in [55, 80] {
        let summary = simulate_clients(Scenario { duration_s: 25, busy_percent, ..MANY_BRIEFLY_SLOW });
        assert!(summary.max_final_batch_count * SEND_INTERVAL_US < 1_200_000, "{summary:?}");
    }
}

#[test]
fn moving_among_nearly_saturated_gateways_costs_no_more_than_staying() {
    for (busy_percent, max_ratio) in [(80, 1.0), (90, 1.1)] {
        let scenario = Scenario { duration_s: 25, busy_percent, ..MANY_BRIEFLY_SLOW };
        let [moving, staying] =
            [true, false].map(|can_move| simulate_clients(Scenario { can_move, ..scenario }));
        assert!(moving.get_late_percent() < staying.get_late_percent() * max_ratio, "{moving:?} {staying:?}");
        assert!(moving.departure_count < CLIENT_COUNT / 2, "{moving:?}");
    }
}

#[test]
fn saturated_leader_moves_few_clients() {
    for (is_library, busy_percent) in [(false, 80), (true, 20)] {
        let summary =
            simulate_clients(Scenario { duration_s: 20, is_library, busy_percent, ..SATURATED_LEADER });
        assert!(summary.departure_count < CLIENT_COUNT && summary.get_late_percent() < 0.1, "{summary:?}");
    }
}

#[test]
fn earlier_saturation_does_not_delay_leaving_a_slow_gateway() {
    let undisturbed = Scenario { is_leader_saturated: |_| false, ..FEW_SLOW_AFTER_SATURATION };
    let [summary, expected] = [FEW_SLOW_AFTER_SATURATION, undisturbed].map(simulate_clients);
    assert!(summary.get_late_percent() < expected.get_late_percent() * 1.25, "{summary:?} {expected:?}");
}

#[test]
#[ignore = "prints the table of journal/slow-nodes.md"]
fn print_late_batches_and_departures() {
    for (name, scenario) in [
        ("few slow", FEW_SLOW),
        ("many briefly slow", MANY_BRIEFLY_SLOW),
        ("saturated leader", SATURATED_LEADER),
        ("few slow with bursts", FEW_SLOW_WITH_BURSTS),
        ("library, few slow", Scenario { is_library: true, ..FEW_SLOW }),
        ("library, saturated leader", Scenario { is_library: true, ..SATURATED_LEADER }),
    ] {
        for busy_percent in [55, 80, 90] {
            // The rules were tuned with seed 0.
            let results = [(true, 1), (true, 2), (false, 1)].map(|(can_move, seed)| {
                let summary = simulate_clients(Scenario { busy_percent, can_move, seed, ..scenario });
                (summary.get_late_percent(), summary.departure_count)
            });
            println!(
                "{name}, {busy_percent}% busy: moving {:.2?}, staying {:.2}",
                &results[..2],
                results[2].0
            );
        }
    }
}
