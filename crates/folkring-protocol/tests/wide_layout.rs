//! The placement and the links of stripes and cache partitions.

use std::collections::BTreeSet;

use folkring_book::{SLOT_COUNT, Slot};
use folkring_topology::{TopologyError, TopologyOptions, assign_links, estimate_capacity, plan_cluster};
use folkring_wire::map::{Load, LogSource, Plan, WidePlan};
use folkring_wire::{ClusterMap, NodeId, Role};

fn plan_with(machine_count: usize, scale: u64, wide_plan: WidePlan) -> Result<ClusterMap, TopologyError> {
    let plan = Plan { load: Load::from_scale(scale), ..Plan::default() };
    plan_cluster(
        vec![Default::default(); machine_count],
        &TopologyOptions { plan, wide_plan, ..Default::default() },
    )
}

fn fix_counts(stripe_count: usize, partition_count: usize) -> WidePlan {
    WidePlan {
        stripe_count: Some(stripe_count),
        cache_partition_count: Some(partition_count),
        ..WidePlan::default()
    }
}

fn visit_layouts(visit: impl Fn(&ClusterMap, &str)) {
    for machine_count in [3, 4, 6, 9, 15, 30, 50, 100, 300] {
        for (scale, stripe_count, partition_count) in
            [(1, 2, 0), (1, 0, 3), (1, 1, 1), (10, 4, 5), (10, 0, 4), (10, 3, 0)]
        {
            for follows_log in [true, false] {
                let plan = WidePlan {
                    write_gateways_follow_log: Some(follows_log),
                    ..fix_counts(stripe_count, partition_count)
                };
                let map = plan_with(machine_count, scale, plan).unwrap();
                assert_eq!(
                    [map.wide().stripes.len(), map.wide().partitions.len()],
                    [stripe_count, partition_count]
                );
                visit(&map, &format!("{machine_count} machines at scale {scale} with {plan:?}"));
            }
        }
    }
}

fn count_zones(map: &ClusterMap, node_ids: &[NodeId]) -> usize {
    BTreeSet::from_iter(node_ids.iter().map(|&node_id| map.get_zone(node_id))).len()
}

#[test]
fn stripes_and_partitions_span_zones_and_cover_every_slot() {
    visit_layouts(|map, label| {
        assert!(map.wide().stripes.values().all(|spec| count_zones(map, &spec.servers) == 3), "{label}");
        let mut cache_counts = [0; 3];
        for &partition_id in map.wide().partitions.keys() {
            let caches = map.list_caches(NodeId(1), partition_id);
            assert_eq!(count_zones(map, &caches), 2, "{label}");
            caches.iter().for_each(|&cache| cache_counts[usize::from(map.get_zone(cache).unwrap())] += 1);
        }
        assert!(
            cache_counts.iter().all(|count| cache_counts.iter().all(|other| *count <= other + 1)),
            "{label}"
        );
        let covered_count = (0..SLOT_COUNT as u16).filter_map(|slot| map.find_partition(Slot(slot))).count();
        assert_eq!(covered_count, if map.wide().partitions.is_empty() { 0 } else { SLOT_COUNT }, "{label}");
    });
}

#[test]
fn only_log_servers_subscribe_to_the_sequencers_of_a_striped_cluster() {
    visit_layouts(|map, label| {
        let mut relinked = map.clone();
        assign_links(&mut relinked);
        assert!(relinked == *map, "{label}");
        if map.wide().stripes.is_empty() {
            return;
        }
        assert_eq!(map.list_nodes(Role::STORAGE_RELAY).count(), 0, "{label}");
        for (&node_id, spec) in map.nodes.iter().filter(|(_, spec)| spec.role != Role::Sequencer) {
            let relays = Vec::from_iter(spec.log_sources.iter().filter_map(|source| source.as_relay()));
            if let Role::LogServer(_) = spec.role {
                assert!(
                    relays.is_empty() && matches!(spec.log_sources[0], LogSource::Follower(_)),
                    "{label}"
                );
                continue;
            }
            assert!(relays.len() >= 2 && relays.len() == spec.log_sources.len(), "{label}: {spec:?}");
            let stripe_id = map.get_stripe_of(relays[0]);
            assert!(relays.iter().all(|&relay| map.get_stripe_of(relay) == stripe_id), "{label}");
            assert!(
                stripe_id.is_some() || !matches!(spec.role, Role::MachineLog | Role::Cache(_)),
                "{label}"
            );
            assert!(stripe_id.is_none() || map.get_zone(relays[0]) == map.get_zone(node_id), "{label}");
        }
    });
}

#[test]
fn two_log_servers_of_each_zone_collect_the_reports_and_neither_is_a_carrier() {
    let map = plan_with(200, 10, fix_counts(6, 3)).unwrap();
    let get_collector = |node_id| map.nodes[&node_id].log_sources[0].as_relay().unwrap();
    let consumers = map.nodes.keys().copied().filter(|&node_id| map.is_stripe_consumer(node_id));
    let collectors = std::collections::BTreeSet::from_iter(consumers.map(get_collector));
    assert_eq!(collectors.len(), 6);
    for collector in collectors {
        assert_ne!(map.list_carriers(map.get_stripe_of(collector).unwrap())[0], collector);
        let child_count =
            map.list_nodes(Role::MachineLog).filter(|&child| get_collector(child) == collector).count();
        assert!(child_count.abs_diff(map.layout().storage_group_count / 2) <= 1, "{child_count}");
    }
}

#[test]
fn no_cache_or_proxy_is_below_a_feed_relay() {
    visit_layouts(|map, label| {
        for spec in map.nodes.values().filter(|spec| matches!(spec.role, Role::Cache(_) | Role::Proxy)) {
            let mut relays = spec.log_sources.iter().filter_map(|source| source.as_relay());
            assert!(relays.all(|relay| !map.nodes[&relay].role.is_feed_relay()), "{label}");
        }
    });
}

#[test]
fn frame_relays_supply_only_the_gateways_that_need_no_filter() {
    let relay_count = std::cell::Cell::new(0);
    visit_layouts(|map, label| {
        let has_frames = map.list_nodes(Role::FRAME_RELAY).next().is_some();
        relay_count.set(relay_count.get() + map.list_nodes(Role::FRAME_RELAY).count());
        assert!(!has_frames || !map.wide().stripes.is_empty(), "{label}");
        let write_gateways = map.list_write_gateways();
        for (&node_id, spec) in map.nodes.iter().filter(|(_, spec)| spec.role != Role::FRAME_RELAY) {
            let needs_log = spec.role != Role::Gateway
                || (write_gateways.contains(&node_id) && map.does_follow_log(node_id));
            for relay in spec.log_sources.iter().filter_map(|source| source.as_relay()) {
                assert_eq!(map.nodes[&relay].role == Role::FRAME_RELAY, has_frames && !needs_log, "{label}");
            }
        }
    });
    assert!(relay_count.get() > 0);
}

#[test]
fn counts_beyond_the_limits_are_refused() {
    let describe_error = |plan| plan_with(100, 1, plan).unwrap_err().to_string();
    assert_eq!(describe_error(fix_counts(65, 0)), "--stripes 65 is outside the range 0 to 64");
    assert_eq!(describe_error(fix_counts(0, 257)), "--cache-partitions 257 is outside the range 0 to 256");
    assert_eq!(plan_with(3, 1, fix_counts(20, 10)), Err(TopologyError::TooManyWideNodes(80, 3)));
}

fn count_parts(machine_count: usize, scale: u64, want_count: usize) -> [usize; 2] {
    let map =
        plan_with(machine_count, scale, WidePlan { want_count: Some(want_count), ..WidePlan::default() })
            .unwrap();
    [map.wide().stripes.len(), map.wide().partitions.len()]
}

#[test]
fn small_load_or_few_machines_stay_inline() {
    for (machine_count, scale) in [(3, 1), (3, 20), (9, 10), (100, 1), (100, 4), (1_000, 1)] {
        assert_eq!(count_parts(machine_count, scale, 1), [0, 0], "{machine_count} machines at scale {scale}");
    }
    assert_eq!(count_parts(30, 10, 1)[0], 0);
}

#[test]
fn counts_grow_with_the_load_and_partitions_with_the_size_of_the_offers() {
    let [at_10, at_20] = [count_parts(200, 10, 1), count_parts(500, 20, 1)];
    assert!((0..2).all(|index| 2 <= at_10[index] && at_10[index] < at_20[index]), "{at_10:?} {at_20:?}");
    assert_eq!(
        [count_parts(100, 1, 16), count_parts(100, 1, 128), count_parts(200, 5, 16)],
        [[0, 0], [0, 2], [3, 2]]
    );
}

#[test]
fn smallest_sequencer_limits_the_estimated_capacity() {
    let request_rates = [0, 4, 5].map(|large_machine_count| {
        let options = TopologyOptions {
            plan: Plan { load: Load::from_scale(20), ..Plan::default() },
            core_counts: Vec::from_iter(
                (0..340).map(|index| if index < large_machine_count { 2 } else { 1 }),
            ),
            ..Default::default()
        };
        estimate_capacity(&plan_cluster(vec![Default::default(); 340], &options).unwrap()).requests_per_s
    });
    assert_eq!(request_rates, [850_000, 850_000, 1_700_000]);
}
