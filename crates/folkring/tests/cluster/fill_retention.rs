//! Listings of fills that have passed `fill_retention_ms`, but are still on the disks.

use serde_json::json;

use crate::api::{Api, parse_u64, wait_until};
use crate::support::*;

#[test]
fn no_listing_has_a_part_of_an_expired_loop_or_a_fill_without_its_reference() {
    let cluster = start_custom_cluster(3, &["fill_retention_ms=8000", "revision_retention_ms=4000"]);
    let api = Api::for_gateway(&cluster, 0);
    let ring = api.post_ring(3, json!({ "client_reference": "reference" }));
    let receipt = api.clear_loop(&ring, 100);
    let first_page = api.get("/v1/fills?page_size=1").expect_success();
    assert_eq!(first_page["fills"][0]["client_reference"], "reference");

    let offer_path = format!("/v1/offers?offer_ids={}", parse_u64(&ring[0]["offer_id"]));
    wait_until(|| api.get(&offer_path).expect_success()["offers"] == json!([]));
    // Every replica that answers from now on has applied the horizon.
    api.post_offer(json!({}));
    let member_path = format!("/v1/members/{}/fills", parse_u64(&ring[0]["member_id"]));
    for path in ["/v1/fills", &member_path] {
        assert_eq!(api.get(path).expect_success()["fills"], json!([]), "{path}");
    }
    let next_page =
        api.get(&format!("/v1/fills?page_token={}", first_page["next_page_token"].as_str().unwrap()));
    next_page.expect_error(410, "REVISION_EXPIRED", "fill_retention_ms");
    let oldest_revision = format!("the oldest revision is {}", parse_u64(&receipt["revision"]));
    api.get("/v1/fills/stream?after_revision=0").expect_error(410, "REVISION_EXPIRED", &oldest_revision);
}
