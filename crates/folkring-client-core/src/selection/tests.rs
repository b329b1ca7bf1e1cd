use std::collections::BTreeSet;
use std::ops::Range;

use super::*;

/// Sends one write per millisecond and returns the count for each gateway. A gateway without a latency is silent.
fn send_writes(
    selector: &mut GatewaySelector,
    times_ms: Range<u64>,
    get_latency_ms: impl Fn(usize) -> Option<u64>,
) -> Vec<u64> {
    let mut counts = vec![0; selector.gateway_count];
    for now_us in times_ms.map(|time_ms| time_ms * 1000) {
        selector.advance_time(now_us);
        selector.update_connections(|_| true);
        let selected = selector.select_gateway(now_us, true);
        counts[selected] += 1;
        for gateway in selector.find_gateway_to_probe(now_us).into_iter().chain([selected]) {
            selector.handle_write(gateway, now_us);
            if let Some(latency_ms) = get_latency_ms(gateway) {
                selector.handle_commit(gateway, Some(latency_ms * 1000));
            }
        }
    }
    counts
}

#[test]
fn next_gateway_visits_every_gateway() {
    for count in 1..100 {
        let gateways = std::iter::successors(Some(0), |&gateway| Some(get_next_gateway(gateway, count)));
        assert_eq!(gateways.take(count).collect::<BTreeSet<_>>().len(), count);
    }
}

#[test]
fn stays_on_a_gateway_that_is_slightly_slower() {
    let mut selector = GatewaySelector::new(60, 7, 1, 0);
    let counts = send_writes(&mut selector, 0..10_000, |gateway| Some(if gateway == 7 { 45 } else { 40 }));
    assert!(counts[7] >= 9_800, "{counts:?}");
    assert_eq!(counts.iter().filter(|&&count| count > 0).count(), 3);
}

#[test]
fn leaves_a_slow_gateway() {
    let mut selector = GatewaySelector::new(60, 7, 1, 0);
    send_writes(&mut selector, 0..3_000, |gateway| Some(if gateway == 7 { 60 } else { 40 }));
    assert!(selector.list_gateways().all(|gateway| gateway != 7), "{selector:?}");
}

#[test]
fn avoids_and_then_replaces_a_silent_gateway() {
    let mut selector = GatewaySelector::new(60, 7, 1, 0);
    let counts = send_writes(&mut selector, 0..6_000, |gateway| (gateway != 7).then_some(40));
    assert!(counts[7] <= 250, "{counts:?}");
    assert_eq!(selector.list_gateways().filter(|&gateway| gateway != 7).count(), 3);
}

#[test]
fn returns_to_its_gateway_after_an_outage_of_the_cluster() {
    let mut selector = GatewaySelector::new(60, 7, 1, 0);
    send_writes(&mut selector, 0..20_000, |_| None);
    assert!(send_writes(&mut selector, 20_000..22_000, |_| Some(40))[7] > 1_700);
}

#[test]
fn most_clients_move_to_faster_new_gateways() {
    let has_moved = |seed: &u64| {
        let mut selector = GatewaySelector::new(20, 7, 1, *seed);
        selector.set_gateway_count(40);
        let counts =
            send_writes(&mut selector, 0..10_000, |gateway| Some(if gateway < 20 { 80 } else { 40 }));
        counts[20..].iter().sum::<u64>() > 6_000
    };
    assert!((0..100).filter(has_moved).count() > 75);
}

#[test]
fn uses_more_gateways_only_during_overload() {
    let mut selector = GatewaySelector::new(60, 7, 1, 0).with_max_active_count(4);
    for time_ms in 0..2_000 {
        send_writes(&mut selector, time_ms..time_ms + 1, |_| Some(40));
        for gateway in Vec::from_iter(selector.list_gateways()) {
            selector.handle_overload(gateway, 0, time_ms * 1000);
        }
    }
    let counts = send_writes(&mut selector, 2_000..3_000, |_| Some(40));
    assert_eq!(counts.iter().filter(|&&count| count > 200).count(), 4, "{counts:?}");
    send_writes(&mut selector, 3_000..12_000, |_| Some(40));
    assert_eq!((selector.list_gateways().next(), selector.list_gateways().count()), (Some(7), 3));
}

#[test]
fn tries_no_spare_in_a_small_cluster() {
    assert_eq!(send_writes(&mut GatewaySelector::new(3, 1, 2, 0), 0..300, |_| Some(1)), [0, 150, 150]);
}

#[test]
fn random_events_keep_the_candidates_distinct_and_bounded() {
    for seed in 0..200 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut selector =
            GatewaySelector::new(random.random_range(1..20), 7, random.random_range(1..3), seed)
                .with_max_active_count(random.random_range(1..=8));
        for second in 0..100 {
            selector.set_gateway_count(selector.gateway_count + usize::from(random.random_bool(0.02)));
            let latencies_ms = [None, Some(10), Some(10), Some(200)];
            let get_latency_ms = |gateway| latencies_ms[(gateway * gateway + second as usize / 12) % 4];
            send_writes(&mut selector, second * 1_000..(second + 1) * 1_000, get_latency_ms);
            if seed % 2 == 0 {
                selector.handle_overload(selector.candidates[0].gateway, 0, (second + 1) * 1_000_000);
            }
            let gateway_count = BTreeSet::from_iter(selector.list_gateways()).len();
            assert!(
                gateway_count == selector.candidates.len() && gateway_count <= 8 + SPARE_COUNT,
                "{selector:?}"
            );
        }
    }
}
