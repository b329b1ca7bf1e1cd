//! What the capacity model derives for the inline log, from the planned load and the hardware.

use std::collections::BTreeMap;

use folkring_topology::{TopologyError, TopologyOptions, assign_links, collect_relayed_slots, plan_cluster};
use folkring_wire::map::{Load, LogSource, Plan, RelayTier, WidePlan};
use folkring_wire::{ClusterMap, NodeId, Role};

fn plan_with(machine_count: usize, core_count: u16, plan: Plan) -> Result<ClusterMap, TopologyError> {
    let wide_plan = WidePlan { stripe_count: Some(0), cache_partition_count: Some(0), ..WidePlan::default() };
    let options = TopologyOptions {
        plan,
        wide_plan,
        core_counts: vec![core_count; machine_count],
        ..Default::default()
    };
    plan_cluster(vec![Default::default(); machine_count], &options)
}

fn plan_scale(machine_count: usize, core_count: u16, scale: u64) -> ClusterMap {
    plan_with(machine_count, core_count, Plan { load: Load::from_scale(scale), ..Plan::default() }).unwrap()
}

fn count_jobs<const N: usize>(map: &ClusterMap, jobs: [&str; N]) -> [usize; N] {
    jobs.map(|job| map.nodes.keys().filter(|&&node_id| map.describe_job(node_id) == job).count())
}

const WRITE_PATH_JOBS: [&str; 5] = ["sequencer", "machine log", "proxy", "standby proxy", "write gateway"];

#[test]
fn write_path_follows_the_load_and_not_the_number_of_machines() {
    for machine_count in [70, 100, 300, 650] {
        assert_eq!(count_jobs(&plan_scale(machine_count, 1, 1), WRITE_PATH_JOBS), [5, 6, 3, 3, 18]);
    }
    let [_, storage_count, proxy_count, _, gateway_count] =
        count_jobs(&plan_scale(650, 1, 10), WRITE_PATH_JOBS);
    assert!(storage_count >= 24 && proxy_count >= 9 && gateway_count >= 30);
}

#[test]
fn too_few_machines_go_to_gateways_rather_than_to_relays_and_standby_proxies() {
    for machine_count in [15, 25, 30] {
        let map = plan_scale(machine_count, 1, 1);
        assert_eq!(
            count_jobs(&map, ["machine log", "standby proxy", "zone relay", "feed relay"]),
            [3, 0, 0, 0]
        );
        let [writer_count, reader_count] = count_jobs(&map, ["write gateway", "feed gateway"]);
        assert!(
            writer_count.min(reader_count) >= 3 && (writer_count + reader_count) * 5 >= machine_count * 3
        );
    }
}

#[test]
fn few_large_machines_all_take_writes_and_feeds() {
    for machine_count in [3, 9] {
        let map = plan_scale(machine_count, 8, 1);
        assert_eq!([map.shards.len(), plan_scale(machine_count, 1, 1).shards.len()], [8, 2]);
        assert_eq!([map.list_write_gateways().len(), map.list_feed_gateways().len()], [machine_count; 2]);
    }
}

#[test]
fn overrides_are_exact_or_refused() {
    let plan = Plan {
        storage_group_count: Some(5),
        proxy_count: Some(4),
        write_gateway_count: Some(10),
        ..Plan::default()
    };
    assert_eq!(count_jobs(&plan_with(100, 1, plan).unwrap(), WRITE_PATH_JOBS), [5, 15, 4, 3, 10]);
    assert_eq!(plan_with(12, 1, plan), Err(TopologyError::TooFewMachines(12)));
    let plan = Plan { write_gateway_count: Some(4), ..Plan::default() };
    assert_eq!(plan_with(3, 1, plan), Err(TopologyError::TooFewMachines(3)));
}

#[test]
fn only_write_gateways_use_the_active_proxies() {
    let map = plan_scale(100, 1, 1);
    for (&node_id, spec) in map.nodes.iter().filter(|(_, spec)| !spec.request_targets.is_empty()) {
        let targets = Vec::from_iter(spec.request_targets.iter().map(|&target| map.describe_job(target)));
        let is_in_zone = |target: &NodeId| map.get_zone(*target) == map.get_zone(node_id);
        match map.describe_job(node_id) {
            "write gateway" => {
                assert_eq!(targets, ["proxy", "standby proxy", "proxy"]);
                assert!(spec.request_targets[..2].iter().all(is_in_zone));
            }
            "feed gateway" | "shard" => assert_eq!(targets, ["standby proxy", "standby proxy", "proxy"]),
            job => panic!("a {job} has request_targets"),
        }
    }
}

#[test]
fn every_layout_is_a_stable_tree_below_the_followers() {
    for machine_count in (3..=64).chain([100, 128, 300, 650]) {
        for (core_count, scale) in [(1, 0), (1, 1), (1, 12), (8, 1), (8, 12)] {
            let map = plan_scale(machine_count, core_count, scale);
            let label = format!("{machine_count} machines with {core_count} cores at scale {scale}");
            for node_id in map.list_nodes(Role::Gateway).chain(map.list_nodes(Role::Proxy)) {
                let get_source = |node_id| map.nodes[&node_id].log_sources[0];
                let sources = std::iter::successors(Some(get_source(node_id)), |source| {
                    source.as_relay().map(get_source)
                });
                assert!(matches!(sources.take(10).last(), Some(LogSource::Follower(_))), "{label}");
            }
            for source in map.list_nodes(Role::Proxy).flat_map(|proxy| &map.nodes[&proxy].log_sources) {
                let has_request_ids = |relay| map.nodes[&relay].role == Role::Relay(RelayTier::Zone);
                assert!(source.as_relay().is_none_or(has_request_ids), "{label}");
            }
            let mut relinked = map.clone();
            assign_links(&mut relinked);
            assert!(relinked == map, "{label}");
        }
    }
}

#[test]
fn no_follower_or_relay_moves_more_than_100_megabytes_per_second_in_a_burst_at_scale_ten() {
    let map = plan_scale(400, 1, 10);
    let leader = map.list_nodes(Role::Sequencer).next().unwrap();
    // Each follower receives the log and passes it on.
    let mut rates = BTreeMap::from_iter(map.list_nodes(Role::Sequencer).map(|node_id| (node_id, 60.0)));
    for (&node_id, spec) in &map.nodes {
        let rate = match (map.describe_job(node_id), collect_relayed_slots(&map, node_id)) {
            ("sequencer" | "shard", _) => continue,
            ("storage relay" | "machine log", slots) => {
                // Half of the bytes are traders' writes, and half are loops with about six slots.
                let share =
                    slots.map_or(1.0, |slots| slots.iter().count() as f64 / map.slot_owners.len() as f64);
                15.0 * (share + 1.0 - (1.0 - share).powi(6))
            }
            _ if spec.log_sources[0]
                .as_relay()
                .is_some_and(|relay| map.nodes[&relay].role.is_feed_relay()) =>
            {
                16.5
            }
            _ => 18.0,
        };
        let source = match spec.log_sources[0] {
            LogSource::Leader => leader,
            LogSource::Follower(rank) => map.select_follower(rank, leader),
            LogSource::Relay(relay) => relay,
        };
        [node_id, source].into_iter().for_each(|node_id| *rates.entry(node_id).or_default() += rate);
    }
    for (node_id, rate) in rates {
        assert!(rate <= 100.0, "{} {node_id} moves {rate} MB/s", map.describe_job(node_id));
    }
}
