//! A revoked token on a gateway that is cut off, and on a stream that its client does not read.

use folkring_api::v1;
use folkring_deployment::local::{Fault, LocalCluster, LocalClusterOptions};
use folkring_host::token::Role;
use serde_json::json;
use tonic::Code;

use crate::listings::create_large_terms;
use crate::reads::{build_next_page_path, start_download};
use crate::support::*;

fn start_partitionable_cluster() -> LocalCluster {
    let options = LocalClusterOptions {
        executable: env!("CARGO_BIN_EXE_folkring").into(),
        shard_count: 1,
        fault_injection: true,
        settings: ["revocation_timeout_ms=3600000", "revision_retention_ms=3600000"].map(Into::into).into(),
        ..Default::default()
    };
    LocalCluster::start_temporary(&options).unwrap()
}

/// Partitions the machine of gateway 0, and then revokes the subject `leaked` through gateway 1.
fn revoke_during_partition(cluster: &LocalCluster) {
    cluster.inject_fault(&[0], Fault::Partition).unwrap();
    let [partitioned, connected] = [0, 1].map(|index| Api::for_gateway(cluster, index));
    wait_until(|| partitioned.get("/healthz").status == 503);
    wait_until(|| connected.post("/v1/tokens/revoke", json!({ "subject": "leaked" })).status == 200);
}

#[tokio::test]
async fn gateway_that_missed_a_revocation_serves_nothing_of_the_book() {
    let cluster = start_partitionable_cluster();
    let api = Api::for_gateway(&cluster, 0)
        .with_token(&cluster.create_token(Role::Trader, "leaked", None).unwrap());
    for post in [(); 3].map(|()| create_post(json!({ "member_id": 1 }))) {
        wait_until(|| api.post("/v1/offers", &post).status == 200);
    }
    let mut page = json!({});
    wait_until(|| {
        page = api.get("/v1/members/1/offers?page_size=1").body;
        page["offers"].is_array()
    });
    let (revision, offer_id) = (parse_u64(&page["revision"]), parse_u64(&page["offers"][0]["offer_id"]));
    let paths = [
        format!("/v1/offers?offer_ids={offer_id}&revision={revision}"),
        format!("/v1/snapshot?revision={revision}"),
        build_next_page_path(&start_download(&cluster, &api, 1)[1], 1),
        format!("/v1/members/1/offers?page_size=1&page_token={}", page["next_page_token"].as_str().unwrap()),
        format!("/v1/changes?after_revision={}", revision - 1),
        "/v1/activity".to_owned(),
    ];
    let get_status = |path: &str| api.build_get(path).call().unwrap().status().as_u16();
    wait_until(|| paths.iter().all(|path| get_status(path) == 200));

    revoke_during_partition(&cluster);
    let statuses = std::thread::scope(|scope| {
        paths.each_ref().map(|path| scope.spawn(|| get_status(path))).map(|thread| thread.join().unwrap())
    });
    let request = v1::StreamSnapshotRequest { revision: Some(revision), ..Default::default() };
    let code = api.create_stub().stream_snapshot(request).await.err().map(|status| status.code());
    assert_eq!((statuses, code), ([503; 6], Some(Code::Unavailable)), "{paths:?}");
}

#[test]
fn gateway_that_missed_a_revocation_serves_health_but_no_statistics() {
    let cluster = start_partitionable_cluster();
    let api = Api::for_gateway(&cluster, 0)
        .with_token(&cluster.create_token(Role::Monitor, "leaked", None).unwrap());
    // Each response has its text only with statistics.
    let routes = [
        ("/v1/fleets", "latency_bounds_s"),
        ("/v1/fleets?whole_cluster=true", "latency_bounds_s"),
        ("/metrics", "folkring_transactions_total"),
        ("/metrics/cluster", "gateway_stale_filtered"),
        ("/v1/cluster", "gateway_stale_filtered"),
    ];
    wait_until(|| routes.iter().all(|(path, text)| api.get(path).body.to_string().contains(text)));

    revoke_during_partition(&cluster);
    let replies = std::thread::scope(|scope| {
        routes.each_ref().map(|(path, _)| scope.spawn(|| api.get(path))).map(|thread| thread.join().unwrap())
    });
    let leaks =
        routes.iter().zip(&replies).filter(|((_, text), reply)| reply.body.to_string().contains(text));
    assert_eq!(Vec::from_iter(leaks.map(|((path, _), _)| *path)), [""; 0]);
    assert_eq!(replies.each_ref().map(|reply| reply.status), [503, 503, 200, 200, 200]);
    let [.., gateway_metrics, cluster_metrics, status] = replies.map(|reply| reply.body);
    let samples = gateway_metrics.as_str().unwrap().lines().filter(|line| !line.starts_with('#'));
    assert_eq!(Vec::from_iter(samples), ["folkring_ready 0"]);
    let cluster_metrics = cluster_metrics.as_str().unwrap();
    assert!(!cluster_metrics.contains("fleet"), "{cluster_metrics}");
    assert_ne!(status["problems"], json!([]));

    // An emulated partition does not block a status request's direct connections to the nodes.
    cluster.inject_fault(&[1, 2], Fault::Kill).unwrap();
    let status = api.get("/v1/cluster").expect_success();
    assert!(status["problems"].to_string().contains("no node reports from machines 1, 2"), "{status}");
    let cluster_metrics = api.get("/metrics/cluster").expect_success();
    assert!(
        cluster_metrics.as_str().unwrap().contains("\nfolkring_cluster_leaders 0\n"),
        "{cluster_metrics}"
    );
}

/// The command has an effect only without a leader, when no gateway can confirm a token.
#[test]
fn refuses_to_accept_surviving_disks_for_a_token() {
    let command = json!({ "command_json": json!("accept_surviving_disks").to_string() });
    let cluster = start_cluster(&[]);
    let api = Api::for_gateway(&cluster, 0);
    api.post("/v1/cluster/commands", command).expect_error(400, "INVALID_ARGUMENT", "unknown variant");
}

#[test]
fn releases_the_unread_feed_of_a_revoked_token() {
    /// Their events have 18 MB, which is more than the kernel buffers.
    const OFFER_COUNT: usize = 200;
    let cluster = start_cluster(&[]);
    let admin = Api::for_gateway(&cluster, 0);
    let solver = admin.with_token(&cluster.create_token(Role::Solver, "leaked", None).unwrap());
    let events = solver.follow_changes(solver.get_revision());
    (0..OFFER_COUNT).for_each(|_| drop(admin.post_offer(create_large_terms(1))));
    let has_feed_count = |count: u32| {
        let metrics = admin.get("/metrics").expect_success();
        metrics.as_str().unwrap().contains(&format!("\nfolkring_feed_streams {count}\n"))
    };
    assert!(has_feed_count(1));
    admin.post("/v1/tokens/revoke", json!({ "subject": "leaked" })).expect_success();
    wait_until(|| has_feed_count(0));
    assert_eq!(events.last().unwrap()["reason"], "UNAUTHENTICATED");
}

/// The gateway cannot tell this partition from an outage of the other machines, which it must report.
#[test]
#[should_panic(expected = "the revoked token read the cluster's health")]
fn known_issue_gateway_that_missed_a_revocation_serves_health_to_the_revoked_token() {
    let cluster = start_partitionable_cluster();
    let api = Api::for_gateway(&cluster, 0)
        .with_token(&cluster.create_token(Role::Monitor, "leaked", None).unwrap());
    wait_until(|| api.get("/v1/fleets").status == 200);
    revoke_during_partition(&cluster);
    assert_ne!(api.get("/v1/cluster").status, 200, "the revoked token read the cluster's health");
}
