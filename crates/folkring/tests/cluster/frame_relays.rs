//! The feed of a cluster whose log servers encode the frames.

use folkring_deployment::local::{Fault, LocalCluster, LocalClusterOptions};
use folkring_topology::{TopologyOptions, plan_cluster};
use folkring_wire::Role;
use folkring_wire::map::{Load, Plan, WidePlan};
use serde_json::{Value, json};

use crate::api::{Api, parse_u64, read_events};
use crate::support::*;
use crate::workload::Workload;

/// The smallest cluster with frame relays. A high planned load gives a relay few children.
fn start_cluster_with_frame_relays() -> LocalCluster {
    let plan = Plan {
        load: Load {
            requests_per_s: Load::from_scale(20).requests_per_s,
            open_offer_count: 1,
            feed_count: 0,
        },
        storage_group_count: Some(1),
        proxy_count: Some(3),
        write_gateway_count: Some(3),
    };
    let wide_plan = WidePlan { stripe_count: Some(2), cache_partition_count: Some(0), ..WidePlan::default() };
    let has_frame_relays = |&machine_count: &u32| {
        let options = TopologyOptions { plan, wide_plan, ..Default::default() };
        let map = plan_cluster(vec![Default::default(); machine_count as usize], &options);
        map.is_ok_and(|map| map.list_nodes(Role::FRAME_RELAY).count() >= 3)
    };
    // No gateway loses its job because the test host stalls.
    let settings = ["health_timeout_ms=30000", "stale_filter_entries=1024", "min_projected_bytes=1"];
    let options = LocalClusterOptions {
        executable: env!("CARGO_BIN_EXE_folkring").into(),
        machine_count: (9..40).find(has_frame_relays).unwrap(),
        shard_count: 1,
        plan,
        wide_plan,
        settings: SETTINGS.iter().chain(&settings).map(ToString::to_string).collect(),
        ..Default::default()
    };
    LocalCluster::start_temporary(&options).unwrap()
}

/// The events with changes, before that of `last_revision`.
fn collect_events(events: impl Iterator<Item = Value>, last_revision: u64) -> Vec<Value> {
    let events = events.filter(|event| event["offers"] != json!([]));
    events.take_while(|event| parse_u64(&event["revision"]) < last_revision).collect()
}

#[test]
fn feed_gateway_sends_the_events_of_a_write_gateway_although_its_frame_relay_is_killed() {
    let cluster = start_cluster_with_frame_relays();
    wait_until_healthy(cluster.directory());
    let (map, access) = (cluster.directory().read_map().unwrap(), cluster.get_access().unwrap());
    let feed_gateway = map.list_feed_gateways()[0];
    assert!(map.is_below_frame_relay(feed_gateway));
    let [reader, writer] = [feed_gateway, map.list_write_gateways()[0]].map(|gateway| {
        let port = map.machines[&map.nodes[&gateway].machine_id].address.client_port;
        let endpoint = access.endpoints.iter().find(|endpoint| endpoint.ends_with(&format!(":{port}")));
        Api::new(endpoint.unwrap(), &access.token)
    });
    let workload = Workload::start(cluster.directory());
    let terms = json!({ "member_id": 7, "client_reference": "private" });
    let first_revision = parse_u64(&writer.post_offer(terms.clone())["version"]);
    let member_offer = writer.post_offer(terms.clone());
    workload.wait_for_progress();
    let relay = map.nodes[&feed_gateway].log_sources[0].as_relay().unwrap();
    cluster.inject_fault(&[map.nodes[&relay].machine_id.0], Fault::Kill).unwrap();
    workload.verify_results();
    let last_revision = parse_u64(&writer.post_offer(terms)["version"]);

    let expected = collect_events(writer.follow_changes(first_revision), last_revision);
    assert!(expected.len() > 20);
    assert_eq!(collect_events(reader.follow_changes(first_revision), last_revision), expected);
    let member_events =
        read_events(reader.build_get(&format!("/v1/members/7/events?after_revision={first_revision}")));
    assert_eq!(
        collect_events(member_events, last_revision),
        [json!({ "revision": member_offer["version"], "offers": [member_offer] })]
    );
    assert!(reader.get("/v1/activity").expect_success()["hot_offers"] != json!([]));
}
