//! A revoked token on a gateway that is cut off, and on a stream that its client does not read.

use folkring_api::v1;
use folkring_deployment::local::{Fault, LocalCluster, LocalClusterOptions};
use folkring_host::token::Role;
use serde_json::json;
use tonic::Code;

use crate::listings::create_large_terms;
use crate::support::*;

#[tokio::test]
async fn gateway_that_missed_a_revocation_serves_nothing_of_the_book() {
    let options = LocalClusterOptions {
        executable: env!("CARGO_BIN_EXE_folkring").into(),
        shard_count: 1,
        fault_injection: true,
        settings: ["revocation_timeout_ms=3600000", "revision_retention_ms=3600000"].map(Into::into).into(),
        ..Default::default()
    };
    let cluster = LocalCluster::start_temporary(&options).unwrap();
    let api = Api::for_gateway(&cluster, 0)
        .with_token(&cluster.create_token(Role::Trader, "leaked", None).unwrap());
    for post in [(); 2].map(|()| create_post(json!({ "member_id": 1 }))) {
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
        format!("/v1/members/1/offers?page_size=1&page_token={}", page["next_page_token"].as_str().unwrap()),
        format!("/v1/changes?after_revision={}", revision - 1),
        "/v1/activity".to_owned(),
    ];
    let get_status = |path: &str| api.build_get(path).call().unwrap().status().as_u16();
    wait_until(|| paths.iter().all(|path| get_status(path) == 200));

    cluster.inject_fault(&[0], Fault::Partition).unwrap();
    wait_until(|| get_status("/healthz") == 503);
    let admin = Api::for_gateway(&cluster, 1);
    wait_until(|| admin.post("/v1/tokens/revoke", json!({ "subject": "leaked" })).status == 200);
    let statuses = std::thread::scope(|scope| {
        paths.each_ref().map(|path| scope.spawn(|| get_status(path))).map(|thread| thread.join().unwrap())
    });
    let request = v1::StreamSnapshotRequest { revision: Some(revision), ..Default::default() };
    let code = api.create_stub().stream_snapshot(request).await.err().map(|status| status.code());
    assert_eq!((statuses, code), ([503; 5], Some(Code::Unavailable)), "{paths:?}");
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
