//! A member's offers and fills in either order and within bounds, and the stream of all fills.

use folkring_host::token::Role;
use serde_json::{Value, json};

use crate::reads::{collect_items, read_pages};
use crate::support::*;

fn list_items(member_id: u64, collection: &str, query: &str) -> Vec<Value> {
    collect_items(
        &read_pages(&format!("/v1/members/{member_id}/{collection}?page_size=2&{query}"), || ()),
        collection,
    )
}

fn reverse_items(items: &[Value]) -> Vec<Value> {
    items.iter().rev().cloned().collect()
}

#[test]
fn selects_member_fills_by_order_revision_and_time() {
    let (api, member_id) = (Api::for_admin(), allocate_id());
    let offer =
        api.post_offer(json!({ "member_id": member_id, "quantity": 28, "client_reference": "order-7" }));
    for quantity in 1..=7 {
        api.change_offer(&offer, "fill", json!({ "quantity": quantity })).expect_success();
    }
    let fills = list_items(member_id, "fills", "order=oldest");
    assert!(fills.iter().map(|fill| parse_u64(&fill["give_quantity"])).eq(1..=7));
    assert!(fills.iter().all(|fill| fill["client_reference"] == "order-7"));
    let get_time = |fill: &Value| {
        serde_json::from_value::<folkring_api::Timestamp>(fill["committed_at"].clone()).unwrap().to_unix_ms()
    };
    let [start_time, end_time] = [2, 5].map(|index| fills[index]["committed_at"].as_str().unwrap());
    let times = get_time(&fills[2])..get_time(&fills[5]);
    for (query, expected) in [
        ("after_revision=0".to_owned(), fills.clone()),
        (format!("after_revision={}", parse_u64(&fills[3]["revision"])), fills[4..].to_vec()),
        (format!("after_revision={}", u64::MAX), Vec::new()),
        (
            format!("start_time={start_time}&end_time={end_time}"),
            fills.iter().filter(|fill| times.contains(&get_time(fill))).cloned().collect(),
        ),
        ("end_time=1960-01-01T00:00:00Z".to_owned(), Vec::new()),
    ] {
        assert_eq!(list_items(member_id, "fills", &query), expected, "{query}");
        assert_eq!(
            list_items(member_id, "fills", &format!("{query}&order=newest")),
            reverse_items(&expected),
            "{query}"
        );
    }
}

#[test]
fn lists_closed_member_offers_on_request() {
    let (api, member_id) = (Api::for_admin(), allocate_id());
    let mut offers = api.post_ring(5, json!({ "member_id": member_id }));
    offers[1] = api.change_offer(&offers[1], "cancel", json!({})).expect_success()["offer"].take();
    offers[4] =
        api.change_offer(&offers[4], "fill", json!({ "quantity": 100 })).expect_success()["offer"].take();
    assert_eq!(list_items(member_id, "offers", "status=all"), offers);
    assert_eq!(list_items(member_id, "offers", "status=all&order=newest"), reverse_items(&offers));
    assert_eq!(list_items(member_id, "offers", "order=newest"), [3, 2, 0].map(|index| offers[index].clone()));
}

#[test]
fn rejects_unknown_selections_and_the_token_of_another_selection() {
    let (api, member_id) = (Api::for_admin(), allocate_id());
    api.post_ring(3, json!({ "member_id": member_id }));
    let page = api.get(&format!("/v1/members/{member_id}/offers?page_size=1")).expect_success();
    let other_order = format!("offers?order=newest&page_token={}", page["next_page_token"].as_str().unwrap());
    for (query, expected) in [
        ("offers?status=closed", "status \"closed\""),
        ("fills?order=latest", "order \"latest\""),
        ("fills?start_time=yesterday", "start_time"),
        (&other_order, "page_token"),
    ] {
        api.get(&format!("/v1/members/{member_id}/{query}")).expect_error(400, "INVALID_ARGUMENT", expected);
    }
}

#[test]
fn fill_stream_has_loop_and_owner_fills_once_in_revision_order() {
    let api = Api::for_admin();
    let offers = api.post_ring(3, json!({ "client_reference": "mirrored" }));
    let mut position = parse_u64(&offers[2]["version"]);
    for offer in &offers {
        api.change_offer(offer, "fill", json!({ "quantity": 1 })).expect_success();
        api.clear_loop(&Vec::from_iter(offers.iter().map(|offer| api.get_offer(offer))), 2);
    }
    let member_fills =
        offers.iter().flat_map(|offer| list_items(parse_u64(&offer["member_id"]), "fills", ""));
    let mut expected = Vec::from_iter(member_fills);
    expected.sort_by_key(|fill| parse_u64(&fill["revision"]));
    let mut pages = Vec::new();
    while position < parse_u64(&expected[11]["revision"]) {
        let path = format!("/v1/fills/stream?page_size=2&after_revision={position}");
        pages.push(Api::for_gateway(&CLUSTER, pages.len()).get(&path).expect_success());
        position = parse_u64(&pages[pages.len() - 1]["last_revision"]);
    }
    let mut fills = collect_items(&pages, "fills");
    fills.retain(|fill| fill["client_reference"] == "mirrored");
    assert_eq!(fills, expected);
    for restricted in [Api::for_role(Role::Solver, None), Api::for_role(Role::Trader, Some(1))] {
        restricted.get("/v1/fills/stream").expect_error(403, "PERMISSION_DENIED", "fills of all members");
    }
}

/// The fields of a post with the most wants. All but the first have the greatest size, so that packing saves little.
pub fn create_large_terms(member_id: u64) -> Value {
    let create_want = |index: u32| {
        let (good, limit) = if index == 0 { (1, 1) } else { ((1 << 31) + index, 1_u64 << 62) };
        json!({ "good": good, "limit_give": limit.to_string(), "limit_receive": limit.to_string() })
    };
    json!({ "member_id": member_id, "wants": Value::from_iter((0..1024).map(create_want)) })
}

#[test]
fn refuses_reads_and_writes_of_a_token_whose_responses_stay_unread() {
    const OFFER_COUNT: usize = 200;
    /// Each response has 18 MB, which is more than the kernel buffers.
    const MAX_UNREAD_COUNT: usize = 12;
    let (cluster, member_id) = (start_cluster(&[]), allocate_id());
    let admin = Api::for_gateway(&cluster, 0);
    let api = admin.with_token(&cluster.create_token(Role::Trader, "member", Some(member_id)).unwrap());
    let post_offer = |_| parse_u64(&api.post_offer(create_large_terms(member_id))["offer_id"]).to_string();
    let path = format!("/v1/offers?offer_ids={}", Vec::from_iter((0..OFFER_COUNT).map(post_offer)).join(","));
    let responses = (0..=MAX_UNREAD_COUNT).map(|_| api.build_get(&path).call().unwrap());
    let unread_responses = Vec::from_iter(responses.take_while(|response| response.status() == 200));
    assert!((1..=MAX_UNREAD_COUNT).contains(&unread_responses.len()), "{}", unread_responses.len());
    api.get(&path).expect_error(429, "OVERLOADED", "unread responses");
    let refusal = api.post("/v1/offers", create_post(json!({ "member_id": member_id })));
    assert_eq!(refusal.expect_error(429, "OVERLOADED", "unread responses")["outcome"], "REFUSED");
    admin.post_offer(json!({}));
    admin.get(&format!("/v1/members/{member_id}/offers")).expect_success();

    drop(unread_responses);
    wait_until(|| api.build_get(&path).call().unwrap().status() == 200);
}
