use std::collections::BTreeSet;
use std::ops::Range;

use super::*;

const SEEDS: Range<u64> = 0..200;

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
fn moves_to_a_faster_new_gateway() {
    let find_new_gateway = |seed| {
        let mut selector = GatewaySelector::new(20, 7, 1, seed);
        selector.set_gateway_count(40);
        let counts =
            send_writes(&mut selector, 0..10_000, |gateway| Some(if gateway < 20 { 80 } else { 40 }));
        (20..40).find(|&gateway| counts[gateway] > 6_000).unwrap_or_else(|| panic!("seed {seed}: {counts:?}"))
    };
    assert_eq!(BTreeSet::from_iter(SEEDS.map(find_new_gateway)), BTreeSet::from_iter(20..40));
}

#[test]
fn uses_more_gateways_only_during_overload() {
    for seed in SEEDS {
        let mut selector = GatewaySelector::new(60, 7, 1, seed).with_max_active_count(4);
        // So few refusals do not make the gateway slow.
        for time_ms in (0..2_000).step_by(250) {
            send_writes(&mut selector, time_ms..time_ms + 250, |_| Some(60));
            selector.handle_overload(7, 0, (time_ms + 250) * 1000);
        }
        let counts = send_writes(&mut selector, 2_000..3_000, |_| Some(60));
        assert_eq!(counts.iter().filter(|&&count| count > 200).count(), 4, "seed {seed}: {counts:?}");
        send_writes(&mut selector, 3_000..12_000, |_| Some(60));
        assert_eq!((selector.list_gateways().next(), selector.list_gateways().count()), (Some(7), 3));
    }
}

#[test]
fn leaves_the_only_gateway_that_refuses_writes_until_it_recovers() {
    for seed in SEEDS {
        let mut selector = GatewaySelector::new(60, 7, 1, seed).with_max_active_count(4).with_load_division();
        for time_ms in 0..2_000 {
            send_writes(&mut selector, time_ms..time_ms + 1, |_| Some(40));
            selector.handle_overload(7, 0, time_ms * 1000);
        }
        let counts = send_writes(&mut selector, 2_000..3_000, |_| Some(40));
        let used_count = counts.iter().filter(|&&count| count > 100).count();
        assert_eq!((counts[7], used_count), (0, FAILOVER_ACTIVE_COUNT), "seed {seed}: {counts:?}");
        send_writes(&mut selector, 3_000..14_000, |_| Some(40));
        assert_eq!((selector.list_gateways().next(), selector.list_gateways().count()), (Some(7), 3));
    }
}

#[test]
fn divides_its_load_at_once_only_if_its_gateway_is_very_slow() {
    for (latency_ms, expected_counts) in [(Some(400), 200..300), (None, 200..251), (Some(80), 2_000..3_100)] {
        let mut selector = GatewaySelector::new(60, 7, 1, 0).with_load_division();
        let counts =
            send_writes(&mut selector, 0..8_000, |gateway| if gateway == 7 { latency_ms } else { Some(40) });
        assert!(expected_counts.contains(&counts[7]), "latency_ms {latency_ms:?}: {counts:?}");
    }
}

#[test]
fn stays_longer_after_each_departure_that_did_not_help_but_avoids_a_silent_gateway() {
    let mut selector = GatewaySelector::new(60, 7, 1, 0).with_load_division();
    let mut departure_times_s = Vec::new();
    for time_ms in 0..70_000 {
        // A gateway is slow exactly while it is active.
        let active = Vec::from_iter(selector.list_gateways().take(selector.active_count));
        send_writes(&mut selector, time_ms..time_ms + 1, |gateway| {
            Some(if active.contains(&gateway) { 200 } else { 40 })
        });
        departure_times_s.resize(selector.departure_count() as usize, time_ms / 1_000);
    }
    assert_eq!(departure_times_s, [0, 4, 12, 28, 61]);
    assert!(send_writes(&mut selector, 70_000..72_000, |gateway| (gateway != 7).then_some(40))[7] <= 250);
}

#[test]
fn tries_no_spare_in_a_small_cluster() {
    assert_eq!(send_writes(&mut GatewaySelector::new(3, 1, 2, 0), 0..300, |_| Some(1)), [0, 150, 150]);
}

#[test]
fn random_events_keep_the_candidates_distinct_and_bounded() {
    for seed in SEEDS {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut selector =
            GatewaySelector::new(random.random_range(1..20), 7, random.random_range(1..3), seed)
                .with_max_active_count(random.random_range(1..=8));
        if random.random() {
            selector = selector.with_load_division();
        }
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
