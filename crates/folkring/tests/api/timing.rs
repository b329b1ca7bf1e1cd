//! Results say where their time went.

use std::collections::BTreeMap;

use folkring_api::v1::{self, tagged_write::Operation};
use folkring_host::token::Role;
use futures::{TryStreamExt, stream};
use serde_json::{from_value, json};

use crate::support::*;

#[track_caller]
fn check_timing_header(header: &str) {
    let stages = header.split(", ").map(|stage| stage.split_once(";dur=").unwrap());
    let mut stages: BTreeMap<_, f64> = stages.map(|(name, text)| (name, text.parse().unwrap())).collect();
    let total_ms = stages.remove("total").unwrap();
    assert!((stages.values().sum::<f64>() - total_ms).abs() < 0.01, "{header}");
    assert!(stages.contains_key("commit") || stages.contains_key("durability"), "{header}");
}

#[test]
fn http_write_has_server_timing_header() {
    let access = CLUSTER.get_access().unwrap();
    let response = ureq::post(format!("{}/v1/offers", access.endpoints[0]))
        .config()
        .proxy(None)
        .build()
        .header("authorization", format!("Bearer {}", access.token))
        .send(create_post(json!({})).to_string())
        .unwrap();
    check_timing_header(response.headers()["server-timing"].to_str().unwrap());
}

#[tokio::test]
async fn grpc_writes_have_stage_times() {
    let mut stub = Api::for_role(Role::Admin, None).create_stub();
    let create_request = || from_value::<v1::PostOfferRequest>(create_post(json!({}))).unwrap();
    let response = stub.post_offer(create_request()).await.unwrap();
    check_timing_header(response.metadata().get("server-timing").unwrap().to_str().unwrap());

    let create_write = |tag| v1::TaggedWrite { tag, operation: Some(Operation::Post(create_request())) };
    let mut batch = v1::WriteBatch::default();
    batch.writes.extend((0..1_000).map(create_write));
    let batches = stub.stream_writes(stream::iter([batch])).await.unwrap().into_inner();
    let results: Vec<_> = batches.map_ok(|batch| batch.results).try_concat().await.unwrap();
    let sample_count = results.iter().filter(|result| !result.stage_times.is_empty()).count();
    assert!((1..100).contains(&sample_count), "sample_count is {sample_count}");
}
