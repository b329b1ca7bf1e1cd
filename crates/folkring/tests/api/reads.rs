//! Historical reads, pagination and expiry of revisions.

use std::io::Write;
use std::net::TcpStream;

use folkring_deployment::local::LocalCluster;
use folkring_host::token::Role;
use serde_json::{Value, json};

use crate::support::*;

/// Reads each page from another gateway, and calls `between_pages` after each.
pub fn read_pages(path: &str, mut between_pages: impl FnMut()) -> Vec<Value> {
    let (mut pages, mut page_token) = (Vec::new(), String::new());
    loop {
        let page = Api::for_gateway(&CLUSTER, pages.len())
            .get(&format!("{path}&page_token={page_token}"))
            .expect_success();
        page_token = page["next_page_token"].as_str().unwrap().to_owned();
        pages.push(page);
        between_pages();
        if page_token.is_empty() {
            return pages;
        }
    }
}

pub fn collect_items(pages: &[Value], field: &str) -> Vec<Value> {
    pages.iter().flat_map(|page| page[field].as_array().unwrap().clone()).collect()
}

#[test]
fn reads_offers_at_current_and_old_revision() {
    let api = Api::for_admin();
    let offer = api.post_offer(json!({}));
    let cancelled = api.change_offer(&offer, "cancel", json!({})).expect_success();
    let path = format!("/v1/offers?offer_ids=1,{}", parse_u64(&offer["offer_id"]));
    assert_eq!(
        Api::for_gateway(&CLUSTER, 1).get(&path).expect_success()["offers"],
        json!([cancelled["offer"]])
    );
    let old_list = api.get(&format!("{path}&revision={}", parse_u64(&offer["version"]))).expect_success();
    assert_eq!(old_list, json!({ "revision": offer["version"], "offers": [offer] }));
    api.get(&format!("{path}&revision=999999999")).expect_error(503, "FUTURE_VERSION", "revision 999999999");
    api.get("/v1/offers?offer_ids=1,x").expect_error(
        400,
        "INVALID_ARGUMENT",
        "offer_ids[1] with value \"x\"",
    );
    api.get("/v1/offers?ids=1").expect_error(400, "INVALID_ARGUMENT", "unknown field `ids`");
}

#[test]
fn pages_snapshot_at_one_revision_while_offers_close() {
    let api = Api::for_admin();
    let offers = api.post_ring(8, json!({}));
    let mut open_offers = offers.clone();
    let pages = read_pages("/v1/snapshot?page_size=5", || {
        open_offers
            .drain(..)
            .for_each(|offer| drop(api.change_offer(&offer, "cancel", json!({})).expect_success()));
    });
    assert!(pages.iter().all(
        |page| page["revision"] == pages[0]["revision"] && page["offers"].as_array().unwrap().len() <= 5
    ));
    let listed = collect_items(&pages, "offers");
    assert!(offers.iter().all(|offer| listed.iter().filter(|other| *other == offer).count() == 1));
}

#[test]
fn lists_offers_fills_and_receipts() {
    let api = Api::for_admin();
    let offers = api.post_ring(3, json!({}));
    let member_id = parse_u64(&offers[0]["member_id"]);
    let receipt = api.clear_loop(&offers, 5);
    api.change_offer(&offers[0], "fill", json!({ "quantity": 95 })).expect_success();
    let open_offers = api.post_ring(3, json!({ "member_id": member_id }));
    assert_eq!(
        collect_items(&read_pages(&format!("/v1/members/{member_id}/offers?page_size=2"), || ()), "offers"),
        open_offers
    );

    let fills =
        collect_items(&read_pages(&format!("/v1/members/{member_id}/fills?page_size=1"), || ()), "fills");
    let transaction = json!({ "revision": receipt["revision"], "proposal_id": receipt["proposal_id"], "committed_at": receipt["committed_at"], "client_reference": "" });
    assert_eq!((fills.len(), &fills[0]), (2, &merge_fields(receipt["fills"][0].clone(), transaction)));
    assert_eq!(json!([fills[1]["give_quantity"], fills[1]["receive_quantity"]]), json!(["95", "0"]));
    let mut all_fills = collect_items(&read_pages("/v1/fills?page_size=3", || ()), "fills");
    all_fills.retain(|fill| fill["member_id"] == offers[0]["member_id"]);
    assert_eq!(all_fills, fills);

    let path = format!("/v1/receipts?after_revision={}&page_size=1", parse_u64(&receipt["revision"]) - 1);
    wait_until(|| api.get(&path).expect_success()["receipts"] == json!([receipt]));
}

#[test]
fn rejects_page_token_of_another_listing() {
    let (api, member_id) = (Api::for_admin(), allocate_id());
    api.post_ring(3, json!({ "member_id": member_id }));
    let page = api.get("/v1/snapshot?page_size=1").expect_success();
    let page_token = page["next_page_token"].as_str().unwrap();
    for path in [
        format!("/v1/members/{member_id}/offers?page_token={page_token}"),
        format!("/v1/snapshot?page_token={}", &page_token[1..]),
        format!("/v1/snapshot?page_token={page_token}&revision=0"),
    ] {
        api.get(&path).expect_error(400, "INVALID_ARGUMENT", "page_token");
    }
}

#[test]
fn answers_410_after_revision_retention() {
    let cluster = start_cluster(&["revision_retention_ms=200"]);
    let api = Api::for_gateway(&cluster, 0);
    let offer = api.post_offer(json!({ "quantity": 1_000_000 }));
    let path = format!("/v1/snapshot?revision={}", parse_u64(&offer["version"]));
    wait_until(|| {
        api.change_offer(&offer, "fill", json!({ "quantity": 1 })).expect_success();
        let reply = api.get(&path);
        reply.status != 200 && reply.expect_error(410, "REVISION_EXPIRED", "revision").is_object()
    });
}

/// Reads two pages of `page_size` offers from gateway 0, and waits until that has copied the snapshot.
pub fn start_download(cluster: &LocalCluster, api: &Api, page_size: usize) -> Vec<Value> {
    let first_page = api.get(&format!("/v1/snapshot?page_size={page_size}")).expect_success();
    let second_page = api.get(&build_next_page_path(&first_page, page_size)).expect_success();
    wait_for_snapshot_copy(cluster);
    vec![first_page, second_page]
}

fn wait_for_snapshot_copy(cluster: &LocalCluster) {
    wait_until(|| {
        let mut response = Api::for_gateway(cluster, 0).build_get("/metrics").call().unwrap();
        response.body_mut().read_to_string().unwrap().contains("folkring_snapshot_copies_total 1")
    });
}

pub fn build_next_page_path(page: &Value, page_size: usize) -> String {
    format!("/v1/snapshot?page_size={page_size}&page_token={}", page["next_page_token"].as_str().unwrap())
}

#[test]
fn download_in_pages_outlasts_its_revision() {
    let cluster = start_cluster(&["revision_retention_ms=200"]);
    let api = Api::for_gateway(&cluster, 0);
    let post_offer =
        |index| api.post_offer(json!({ "member_id": 1 + index % 7, "client_reference": "private" }));
    let offers = Vec::from_iter((0..30).map(post_offer));
    let filled_offer = api.post_offer(json!({ "quantity": 1_000_000 }));
    let solver = api.with_token(&cluster.create_token(Role::Solver, "solver", None).unwrap());
    let mut pages = start_download(&cluster, &solver, 3);
    let path = format!("/v1/snapshot?revision={}", parse_u64(&pages[0]["revision"]));
    let expected = solver.get(&path).expect_success()["offers"].clone();

    offers.iter().for_each(|offer| _ = api.change_offer(offer, "cancel", json!({})).expect_success());
    let other_path = build_next_page_path(&pages[1], 1_000);
    wait_until(|| {
        api.change_offer(&filled_offer, "fill", json!({ "quantity": 1 })).expect_success();
        Api::for_gateway(&cluster, 1).get(&other_path).status == 410
    });
    while let Some(page) = pages.last().filter(|page| page["next_page_token"] != "") {
        pages.push(solver.get(&build_next_page_path(page, 3)).expect_success());
    }
    assert_eq!((pages.len(), json!(collect_items(&pages, "offers"))), (11, expected));
}

#[test]
fn slow_download_outlasts_the_revision_that_it_shares_with_a_fast_one() {
    let cluster = start_cluster(&["revision_retention_ms=200"]);
    let api = Api::for_gateway(&cluster, 0);
    (1..=30).for_each(|member_id| _ = api.post_offer(json!({ "member_id": member_id })));
    let filled_offer = api.post_offer(json!({ "quantity": 1_000_000 }));
    let get_next_page = |page: &Value, size| api.get(&build_next_page_path(page, size)).expect_success();
    let complete_download = |mut pages: Vec<Value>, page_size| {
        while let Some(page) = pages.last().filter(|page| page["next_page_token"] != "") {
            pages.push(get_next_page(page, page_size));
        }
        collect_items(&pages, "offers")
    };
    let mut pages = vec![api.get("/v1/snapshot?page_size=1").expect_success()];
    // The fast download starts the copy when it is ahead of the slow one, and usually ends before the copy does.
    let expected = complete_download(pages.clone(), 25);
    pages.push(get_next_page(&pages[0], 1));
    wait_for_snapshot_copy(&cluster);

    wait_until(|| {
        api.change_offer(&filled_offer, "fill", json!({ "quantity": 1 })).expect_success();
        Api::for_gateway(&cluster, 1).get(&build_next_page_path(&pages[1], 1_000)).status == 410
    });
    assert_eq!((expected.len(), complete_download(pages, 1)), (31, expected));
}

#[test]
fn page_token_of_all_fills_outlasts_revision_retention() {
    let cluster = start_cluster(&["revision_retention_ms=200"]);
    let api = Api::for_gateway(&cluster, 0);
    let offer = api.post_offer(json!({ "quantity": 1_000_000 }));
    let fill_offer = || api.change_offer(&offer, "fill", json!({ "quantity": 1 })).expect_success();
    let revision = [fill_offer(), fill_offer()][1]["revision"].clone();
    let first_page = api.get("/v1/fills?page_size=1").expect_success();
    wait_until(|| {
        fill_offer();
        api.get(&format!("/v1/snapshot?revision={}", parse_u64(&revision))).status == 410
    });
    let path = format!("/v1/fills?page_token={}", first_page["next_page_token"].as_str().unwrap());
    let fills = collect_items(&[api.get(&path).expect_success()], "fills");
    assert_eq!(Vec::from_iter(fills.iter().map(|fill| &fill["revision"])), [&revision]);
}

#[test]
fn reads_many_ids_in_request_order() {
    let api = Api::for_admin();
    let offers = api.post_ring(3, json!({}));
    let [first_id, last_id] = [2, 0].map(|index| parse_u64(&offers[index]["offer_id"]));
    // Ids below 4,096 belong to revision 0, so they name no offer.
    let absent_ids: String = (0..2500).map(|id| format!("{id},")).collect();
    let list = api
        .get(&format!("/v1/offers?offer_ids={first_id},{absent_ids}{last_id},{first_id}"))
        .expect_success();
    assert_eq!(list["offers"], json!([offers[2], offers[0]]));
}

#[test]
fn reads_repeated_id_parameters_and_the_largest_id_list() {
    let api = Api::for_admin();
    let offers = api.post_ring(3, json!({}));
    let [first_id, second_id] = [0, 1].map(|index| parse_u64(&offers[index]["offer_id"]));
    let list = api.get(&format!("/v1/offers?offer_ids={first_id}&offer_ids={second_id}")).expect_success();
    assert_eq!(list["offers"], json!(offers[..2]));
    let mut offer_ids = Vec::from_iter((u64::MAX - 9997..=u64::MAX).chain([first_id, second_id]));
    let list = api.post("/v1/offers/lookup", json!({ "offer_ids": offer_ids })).expect_success();
    assert_eq!(list["offers"], json!(offers[..2]));
    offer_ids.push(1);
    api.post("/v1/offers/lookup", json!({ "offer_ids": offer_ids })).expect_error(
        400,
        "INVALID_ARGUMENT",
        "10001",
    );
}

#[test]
fn openapi_requires_exactly_the_fields_that_the_server_requires_or_returns() {
    let (api, document) = (Api::for_admin(), read_project_file("docs/openapi.json"));
    let schemas = &serde_json::from_str::<Value>(&document).unwrap()["components"]["schemas"];
    let list_required =
        |name: &str| schemas[name]["required"].as_array().unwrap().iter().map(|name| name.as_str().unwrap());
    let offer = api.post_offer(json!({}));
    let (offer_id, member_id) = (parse_u64(&offer["offer_id"]), parse_u64(&offer["member_id"]));
    assert!(list_required("Offer").all(|name| !offer[name].is_null()));
    assert_eq!(list_required("Offer").count(), offer.as_object().unwrap().len());
    for (schema_name, path) in [
        ("PostOfferRequest", "/v1/offers".to_owned()),
        ("FillOfferRequest", format!("/v1/offers/{offer_id}/fill")),
        ("CancelOfferRequest", format!("/v1/offers/{offer_id}/cancel")),
        ("CancelAllOffersRequest", format!("/v1/members/{member_id}/cancel-all")),
    ] {
        let values = create_post(json!({ "member_id": member_id, "quantity": 1 }));
        let build_body = |omitted_name| {
            let names = list_required(schema_name).filter(|&name| name != omitted_name);
            Value::from_iter(names.map(|name| (name, values[name].clone())))
        };
        for name in list_required(schema_name) {
            api.post(&path, build_body(name)).expect_error(400, "INVALID_ARGUMENT", name);
        }
        api.post(&path, build_body("")).expect_success();
    }
}

#[test]
fn rejects_oversized_and_malformed_request_heads_with_json() {
    for (head, status, message_part) in [
        (format!("GET /{} HTTP/1.1\r\n", "a".repeat(70_000)), 414, "URL"),
        (format!("GET / HTTP/1.1\r\n{}", "a: b\r\n".repeat(101)), 431, "100 headers"),
        ("GET / HTTP/1.1\r\nno colon\r\n".to_owned(), 400, "not valid"),
    ] {
        let mut socket = TcpStream::connect(Api::for_admin().endpoint.trim_start_matches("http://")).unwrap();
        socket.write_all(format!("{head}\r\n").as_bytes()).unwrap();
        let response = std::io::read_to_string(socket).unwrap();
        assert!(response.starts_with(&format!("HTTP/1.1 {status}")), "{response}");
        let body: Value = serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
        assert!(body["message"].as_str().unwrap().contains(message_part), "{body}");
    }
}
