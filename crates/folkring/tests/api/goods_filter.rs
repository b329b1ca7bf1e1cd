//! Feeds, snapshots and replicas that are limited to some goods.

use folkring_book::{OfferId, Revision};
use folkring_client::{Client, ClientOptions, LiveBook};
use serde_json::{Value, json};

use crate::support::*;

/// Posts one offer for each of three new goods.
fn post_offers(api: &Api) -> [Value; 3] {
    [(); 3].map(|()| api.post_offer(json!({ "give_good": allocate_id(), "client_reference": "reference" })))
}

#[test]
fn filtered_feed_has_every_change_of_a_matching_offer_and_no_other_post() {
    let api = Api::for_admin();
    let after_revision = api.get_revision();
    let [first, other, last] = post_offers(&api);
    let mut expected_versions = vec![first["version"].clone(), last["version"].clone()];
    for (action, fields) in
        [("edit", json!({ "quantity": 50 })), ("fill", json!({ "quantity": 5 })), ("cancel", json!({}))]
    {
        api.change_offer(&other, action, fields.clone()).expect_success();
        api.change_offer(&first, action, fields).expect_success();
        expected_versions.push(api.get_offer(&first)["version"].clone());
    }
    let path = format!(
        "/v1/changes?after_revision={after_revision}&goods={},{}",
        last["give_good"], first["give_good"]
    );
    let changes =
        read_events(api.build_get(&path)).flat_map(|event| event["offers"].as_array().unwrap().clone());
    let matching_changes = changes.filter(|change| {
        let is_matching = [&first, &last].iter().any(|offer| offer["offer_id"] == change["offer_id"]);
        assert!(is_matching || change["give_good"].is_null(), "{change}");
        is_matching
    });
    let changes = Vec::from_iter(matching_changes.take(expected_versions.len()));
    assert_eq!(changes[..2], [first, last]);
    assert_eq!(Vec::from_iter(changes.iter().map(|change| change["version"].clone())), expected_versions);
}

#[test]
fn filtered_snapshot_has_only_matching_offers() {
    let api = Api::for_admin();
    let [first, _, last] = post_offers(&api);
    let path =
        format!("/v1/snapshot?page_size=10000&goods={}&goods={}", first["give_good"], last["give_good"]);
    let (mut offers, mut page_token) = (Vec::new(), String::new());
    loop {
        let page = api.get(&format!("{path}&page_token={page_token}")).expect_success();
        offers.extend_from_slice(page["offers"].as_array().unwrap());
        page_token = page["next_page_token"].as_str().unwrap().to_owned();
        if page_token.is_empty() {
            break;
        }
    }
    offers.sort_by_key(|offer| parse_u64(&offer["version"]));
    assert_eq!(offers, [first, last]);
}

#[test]
fn refuses_invalid_goods_and_too_many() {
    let api = Api::for_admin();
    api.get(&format!("/v1/snapshot?goods={}", "4294967295,".repeat(4096))).expect_success();
    for path in ["/v1/snapshot", "/v1/changes"] {
        api.get(&format!("{path}?goods=1,x")).expect_error(400, "INVALID_ARGUMENT", "goods[1]");
        api.get(&format!("{path}?goods={}", "1,".repeat(4097))).expect_error(
            400,
            "INVALID_ARGUMENT",
            "goods count 4097 exceeds 4096",
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn filtered_replica_holds_only_matching_offers() {
    let api = Api::for_admin();
    let offers = post_offers(&api);
    let goods = Vec::from_iter(offers[..2].iter().map(|offer| offer["give_good"].as_u64().unwrap() as u32));
    let client = Client::connect(ClientOptions::new(vec![api.endpoint.clone()], api.token.clone(), None))
        .await
        .unwrap();
    let book = LiveBook::open_for_goods(&client, goods).await.unwrap();
    assert_eq!(book.read().unwrap().len(), 2);

    let new_offers =
        offers.each_ref().map(|offer| api.post_offer(json!({ "give_good": offer["give_good"] })));
    api.change_offer(&offers[0], "cancel", json!({})).expect_success();
    for offer in &offers[1..] {
        api.change_offer(offer, "edit", json!({ "quantity": 50 })).expect_success();
        api.change_offer(offer, "fill", json!({ "quantity": 5 })).expect_success();
    }
    book.wait_for_revision(Revision(api.get_revision())).await.unwrap();
    let replica = book.read().unwrap();
    assert_eq!(replica.len(), 3);
    for (offer, expected_quantity) in [(&offers[1], 45), (&new_offers[0], 100), (&new_offers[1], 100)] {
        let offer = replica.get_offer(OfferId(parse_u64(&offer["offer_id"]))).unwrap();
        assert_eq!(offer.remaining_quantity(), expected_quantity);
    }
}
