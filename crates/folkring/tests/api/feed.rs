//! Server-sent events.

mod encodings;

use folkring_api::v1;
use folkring_book::limits::MAX_QUANTITY;
use folkring_deployment::local::Fault;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::support::*;

/// Each has about 20 bytes in every encoding, because random values do not compress.
pub fn draw_large_wants(seed: u64, want_count: usize) -> Vec<v1::Want> {
    let mut random = rand::rngs::StdRng::seed_from_u64(seed);
    let draw_want = |_| v1::Want {
        good: random.random_range(2..=u32::MAX),
        limit_give: random.random_range(1..=MAX_QUANTITY),
        limit_receive: random.random_range(1..=MAX_QUANTITY),
    };
    (0..want_count).map(draw_want).collect()
}

/// Returns the events of (`after_revision`, `last_revision`], and asserts that none is missing.
fn collect_transactions(api: &Api, after_revision: u64, last_revision: u64) -> Vec<Value> {
    let mut position = after_revision;
    let transactions = api.follow_changes(after_revision).filter(|event| {
        let previous_position = std::mem::replace(&mut position, parse_u64(&event["revision"]));
        assert!(
            position - previous_position <= 1,
            "revision {position} follows revision {previous_position}"
        );
        position > previous_position
    });
    transactions.take((last_revision - after_revision) as usize).collect()
}

#[test]
fn sends_one_event_per_transaction_from_any_position() {
    let api = Api::for_admin();
    let offers = api.post_ring(3, json!({}));
    let receipt = api.clear_loop(&offers, 100);
    let (first_revision, last_revision) = (parse_u64(&offers[0]["version"]), parse_u64(&receipt["revision"]));
    let events = collect_transactions(&api, first_revision - 1, last_revision);
    assert_eq!(events[0]["offers"], json!([offers[0]]));
    let create_change = |offer: &Value| {
        json!({
            "offer_id": offer["offer_id"], "version": receipt["revision"], "filled_quantity": "100", "status": "FILLED",
        })
    };
    assert_eq!(events.last().unwrap()["offers"], offers.iter().map(create_change).collect::<Value>());
    for (index, revision) in (first_revision..last_revision).enumerate() {
        assert_eq!(
            collect_transactions(&Api::for_gateway(&CLUSTER, index), revision, last_revision),
            events[index + 1..]
        );
    }
    let resumed =
        api.build_get("/v1/changes?after_revision=0").header("Last-Event-ID", first_revision.to_string());
    assert_eq!(read_events(resumed).next().unwrap(), events[1]);
    api.get("/v1/changes?after_revision=999999999").expect_error(503, "FUTURE_VERSION", "999999999");
}

#[test]
fn resumes_after_restart_and_reports_progress_when_idle() {
    let cluster = start_cluster(&["revision_retention_ms=3600000"]);
    let offers = Api::for_gateway(&cluster, 0).post_ring(4, json!({}));
    let machine_ids: Vec<_> =
        cluster.directory().read_map().unwrap().machines.keys().map(|id| id.0).collect();
    cluster.inject_fault(&machine_ids, Fault::Kill).unwrap();
    cluster.recover_machines(&machine_ids).unwrap();
    let api = Api::for_gateway(&cluster, 1);
    wait_until(|| api.build_get("/healthz").call().is_ok_and(|response| response.status() == 200));

    let mut expected: Vec<_> =
        offers[1..].iter().map(|offer| json!({ "revision": offer["version"], "offers": [offer] })).collect();
    expected.push(json!({ "revision": offers[3]["version"], "offers": [] }));
    assert_eq!(api.follow_changes(parse_u64(&offers[0]["version"])).take(4).collect::<Vec<_>>(), expected);
}

#[test]
fn ends_stalled_feed_with_error_after_retention() {
    let cluster = start_cluster(&[
        "revision_retention_ms=200",
        "sequencer_segment_bytes=1000000",
        "stream_buffer_bytes=9000000",
    ]);
    let api = Api::for_gateway(&cluster, 0);
    let stalled_events = api.follow_changes(0);
    // Each edit repeats 20 KB of wants in the feed, so the edits together exceed the gateway's ring.
    std::thread::scope(|scope| {
        for seed in 0..36 {
            let api = api.with_token(&api.token);
            scope.spawn(move || {
                let offer = api.post_offer(json!({ "wants": draw_large_wants(seed, 1024) }));
                for quantity in 1..80 {
                    api.change_offer(&offer, "edit", json!({ "quantity": quantity })).expect_success();
                }
            });
        }
    });
    let offer = api.post_offer(json!({}));
    assert!(api.follow_changes(parse_u64(&offer["version"]) - 1).any(|event| event["offers"][0] == offer));
    wait_until(|| api.build_get("/v1/changes?after_revision=300").call().unwrap().status() == 410);

    let mut events: Vec<_> = stalled_events.collect();
    let error = events.pop().unwrap();
    assert_eq!(error["reason"], "REVISION_EXPIRED", "{error}");
    events.retain(|event| event["offers"] != json!([]));
    assert!(events.iter().map(|event| parse_u64(&event["revision"])).eq(1..=events.len() as u64));
}
