//! Reads of fills and receipts that have passed `fill_retention_ms`.

use folkring_deployment::local::LocalCluster;
use serde_json::{Value, json};

use crate::api::{Api, parse_u64, wait_until};
use crate::support::*;

#[test]
fn no_listing_has_a_part_of_an_expired_loop_or_a_fill_without_its_reference() {
    let cluster = start_custom_cluster(3, &["fill_retention_ms=8000", "revision_retention_ms=4000"]);
    let api = Api::for_gateway(&cluster, 0);
    let ring = api.post_ring(3, json!({ "client_reference": "reference" }));
    let receipt = api.clear_loop(&ring, 100);
    let ring = api.post_ring(3, json!({ "client_reference": "reference" }));
    // This offer stays open, so only the other two of its loop expire.
    let edited = api.change_offer(&ring[1], "edit", json!({ "quantity": 200 })).expect_success();
    let last_receipt = api.clear_loop(&[ring[0].clone(), edited["offer"].clone(), ring[2].clone()], 100);
    let first_page = api.get("/v1/fills?page_size=1").expect_success();
    assert_eq!(first_page["fills"].as_array().unwrap().len(), 3);
    assert_eq!(first_page["fills"][0]["client_reference"], "reference");

    let offer_path = format!("/v1/offers?offer_ids={}", parse_u64(&ring[0]["offer_id"]));
    wait_until(|| api.get(&offer_path).expect_success()["offers"] == json!([]));
    // Every replica that answers from now on has applied the horizon.
    api.post_offer(json!({}));
    let member_path = format!("/v1/members/{}/fills", parse_u64(&ring[0]["member_id"]));
    for path in ["/v1/fills", &member_path] {
        assert_eq!(api.get(path).expect_success()["fills"], json!([]), "{path}");
    }
    assert_eq!(list_fill_revisions(&api, first_page), [parse_u64(&receipt["revision"]); 3]);
    let oldest_revision = format!("the oldest revision is {}", parse_u64(&last_receipt["revision"]));
    api.get("/v1/fills/stream?after_revision=0").expect_error(410, "REVISION_EXPIRED", &oldest_revision);
}

/// The revision of each fill of `page` and of the following pages of `/v1/fills`.
fn list_fill_revisions(api: &Api, mut page: Value) -> Vec<u64> {
    let mut revisions = Vec::new();
    loop {
        revisions.extend(page["fills"].as_array().unwrap().iter().map(|fill| parse_u64(&fill["revision"])));
        match page["next_page_token"].as_str().unwrap() {
            "" => return revisions,
            token => page = api.get(&format!("/v1/fills?page_size=4&page_token={token}")).expect_success(),
        }
    }
}

#[test]
fn listing_of_fills_continues_after_steps_of_the_fill_horizon() {
    // The horizon advances every second.
    let cluster = start_custom_cluster(3, &["fill_retention_ms=64000", "revision_retention_ms=2000"]);
    let api = Api::for_gateway(&cluster, 0);
    let mut expected = Vec::new();
    for leg_count in [3, 8, 3] {
        let ring = api.post_ring(leg_count, json!({}));
        expected.extend(vec![parse_u64(&api.clear_loop(&ring, 1)["revision"]); ring.len()]);
        let result = api.change_offer(&ring[0], "fill", json!({ "quantity": 1 })).expect_success();
        expected.push(parse_u64(&result["revision"]));
    }
    let first_page = api.get("/v1/fills?page_size=3").expect_success();
    for _ in 0..4 {
        std::thread::sleep(std::time::Duration::from_secs(1));
        api.clear_loop(&api.post_ring(3, json!({})), 1);
    }
    assert_eq!(list_fill_revisions(&Api::for_gateway(&cluster, 1), first_page), expected);
}

#[test]
fn page_token_from_before_the_first_fill_horizon_is_refused() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    api.clear_loop(&api.post_ring(3, json!({})), 1);
    let first_page = api.get("/v1/fills?page_size=1").expect_success();
    let path = format!("/v1/fills?page_token={}", first_page["next_page_token"].as_str().unwrap());
    api.get(&path).expect_success();

    run_command(cluster.directory(), "cluster settings --set fill_retention_ms=64000").unwrap();
    run_command(cluster.directory(), "cluster restart").unwrap();
    let api = Api::for_gateway(&cluster, 0);
    wait_until(|| ![200, 503].contains(&api.get(&path).status));
    api.get(&path).expect_error(410, "REVISION_EXPIRED", "repeat it without page_token");
}

fn start_cluster_with_frequent_merges() -> LocalCluster {
    let settings = [
        "fill_retention_ms=1000",
        "id_retention_ms=1000",
        "revision_retention_ms=200",
        "shard_memtable_bytes=32768",
        "shard_checkpoint_log_bytes=65536",
    ];
    crate::api::start_cluster(&settings)
}

/// Clears a loop, and writes until merges have deleted its receipt on every replica.
fn create_deleted_receipt(cluster: &LocalCluster, api: &Api) {
    let gateways = [0, 1, 2].map(|index| Api::for_gateway(cluster, index));
    api.clear_loop(&api.post_ring(3, json!({})), 1);
    wait_until(|| {
        std::thread::scope(|scope| {
            for _ in 0..16 {
                scope.spawn(|| (0..10).for_each(|_| drop(api.post_offer(json!({})))));
            }
        });
        gateways.iter().all(|gateway| gateway.get("/v1/receipts").status == 410)
    });
}

#[test]
fn deleted_receipt_is_skipped_by_the_listing_of_fills_and_reported_with_the_requested_revision() {
    let cluster = start_cluster_with_frequent_merges();
    let api = Api::for_gateway(&cluster, 0);
    create_deleted_receipt(&cluster, &api);
    assert_eq!(list_fill_revisions(&api, api.get("/v1/fills").expect_success()), [0; 0]);
    for path in ["/v1/receipts?after_revision=2", "/v1/fills/stream?after_revision=2"] {
        api.get(path).expect_error(410, "REVISION_EXPIRED", "revision 2 is no longer retained");
    }
}

#[test]
fn activity_omits_a_loop_that_the_fill_retention_has_deleted() {
    let cluster = start_cluster_with_frequent_merges();
    create_deleted_receipt(&cluster, &Api::for_gateway(&cluster, 1));
    // A restarted gateway has no recent loops in memory. A restarted replica could have the receipt again.
    let find_pid = |status: &folkring_host::status::ClusterStatus| {
        status.machines[0].nodes.iter().find(|node| node.role == "gateway")?.pid
    };
    let pid = find_pid(&wait_until_healthy(cluster.directory())).unwrap();
    send_sigkill(pid);
    wait_for_status(cluster.directory(), |status| find_pid(status).is_some_and(|new_pid| new_pid != pid));
    let api = Api::for_gateway(&cluster, 0);
    wait_until(|| api.build_get("/v1/offers").call().is_ok_and(|response| response.status() == 200));
    wait_until(|| api.get("/v1/fleets?whole_cluster=true").body["fleets"][0].is_object());
    wait_until(|| api.get("/v1/activity").status != 503);
    assert_eq!(api.get("/v1/activity").expect_success()["recent_loops"], json!([]));
}
