//! Results, status codes and error messages of the write routes.

use serde_json::{Value, json};

use crate::support::*;

#[test]
fn posts_offer_once_and_returns_every_field() {
    let api = Api::for_admin();
    let post = create_post(json!({
        "member_id": u64::MAX.to_string(), "quantity": i64::MAX, "expires_at": "2999-01-01T02:00:00.5+02:00",
        "client_reference": "=\"ü\"\n",
    }));
    let result = api.post("/v1/offers", &post).expect_success();
    let expected_offer = json!({
        "offer_id": result["offer"]["offer_id"], "version": result["revision"], "member_id": u64::MAX.to_string(),
        "give_good": 1, "quantity": i64::MAX.to_string(), "filled_quantity": "0",
        "wants": [{ "good": 2, "limit_give": "1", "limit_receive": "1" }], "lot_size": "0", "minimum_fill": "0",
        "expires_at": "2999-01-01T00:00:00.5Z", "client_reference": "=\"ü\"\n", "status": "OPEN",
    });
    assert_eq!((&result["outcome"], &result["offer"]), (&json!("COMMITTED"), &expected_offer));
    assert_eq!(Api::for_gateway(&CLUSTER, 1).post("/v1/offers", &post).expect_success(), result);
    api.post("/v1/offers", merge_fields(post, json!({ "quantity": 1 }))).expect_error(
        409,
        "ID_CONFLICT",
        "request_id",
    );
}

#[test]
fn id_conflict_names_the_revision_and_the_offer_of_the_stored_result() {
    let (api, post) = (Api::for_admin(), create_post(json!({})));
    let result = api.post("/v1/offers", &post).expect_success();
    let conflict = api.post("/v1/offers", merge_fields(post, json!({ "quantity": 1 }))).body;
    assert_eq!(
        ["outcome", "offer", "conflicting_revision", "conflicting_offer_id"].map(|name| &conflict[name]),
        [&json!("REJECTED"), &Value::Null, &result["revision"], &result["offer"]["offer_id"]]
    );
}

#[test]
fn id_conflict_with_a_stored_rejection_claims_no_commit() {
    let api = Api::for_admin();
    let offer = api.post_offer(json!({}));
    let fill_offer = |quantity: u64| {
        api.change_offer(&offer, "fill", json!({ "request_id": "fill", "quantity": quantity }))
    };
    fill_offer(101).expect_error(409, "QUANTITY_EXCEEDED", "quantity 101");
    fill_offer(10).expect_error(409, "ID_CONFLICT", "committed or rejected");
    let conflict = fill_offer(10).body;
    assert!(
        conflict["conflicting_revision"].is_string() && conflict["conflicting_offer_id"].is_null(),
        "{conflict}"
    );
}

#[test]
fn edits_fills_and_cancels_offer() {
    let api = Api::for_admin();
    let offer = api.post_offer(json!({ "expires_at": "2999-01-01T00:00:00Z", "lot_size": 2 }));
    let filled = api.change_offer(&offer, "fill", json!({ "quantity": 10 })).expect_success();
    assert_eq!(filled["offer"]["filled_quantity"], "10");
    api.change_offer(&offer, "fill", json!({ "quantity": 92 })).expect_error(
        409,
        "QUANTITY_EXCEEDED",
        "quantity 92",
    );
    api.change_offer(&offer, "edit", json!({ "quantity": 50, "expected_version": offer["version"] }))
        .expect_error(409, "STALE_VERSION", "version");
    api.change_offer(&offer, "cancel", json!({ "member_id": 1 })).expect_error(
        409,
        "NOT_OWNER",
        "member_id 1",
    );

    let edited = api
        .change_offer(&offer, "edit", json!({ "quantity": 50, "clear_expires_at": true }))
        .expect_success();
    let mut expected =
        merge_fields(filled["offer"].clone(), json!({ "quantity": "50", "version": edited["revision"] }));
    expected.as_object_mut().unwrap().remove("expires_at");
    assert_eq!(edited["offer"], expected);

    let cancelled = api.change_offer(&offer, "cancel", json!({})).expect_success();
    assert_eq!(cancelled["offer"]["status"], "CANCELLED");
    assert_eq!(api.change_offer(&offer, "cancel", json!({})).expect_success()["offer"], cancelled["offer"]);
    api.change_offer(&offer, "edit", json!({ "quantity": 60 })).expect_error(
        409,
        "OFFER_CLOSED",
        "CANCELLED",
    );
}

#[test]
fn cancels_all_offers_of_one_member() {
    let (api, member_id) = (Api::for_admin(), allocate_id());
    let (offers, other_offer) =
        (api.post_ring(3, json!({ "member_id": member_id })), api.post_offer(json!({})));
    api.post(&format!("/v1/members/{member_id}/cancel-all"), json!({ "request_id": "all" })).expect_success();
    assert!(offers.iter().all(|offer| api.get_offer(offer)["status"] == "CANCELLED"));
    assert_eq!(api.get_offer(&other_offer), other_offer);
}

#[test]
fn clears_loop_and_finds_it_by_any_id() {
    let api = Api::for_admin();
    let offers = api.post_ring(3, json!({}));
    let proposal = merge_fields(create_proposal(&offers, 5), json!({ "proposal_id": "a/b ü+?%" }));
    let lookup_path = "/v1/proposals/a%2Fb%20%C3%BC+%3F%25";
    let dry_run = merge_fields(proposal.clone(), json!({ "dry_run": true }));
    assert_eq!(api.post("/v1/proposals", dry_run).expect_success()["outcome"], "VALID");
    let dry_run = merge_fields(proposal.clone(), json!({ "dry_run": true, "proposal_id": "" }));
    assert_eq!(api.post("/v1/proposals", dry_run).expect_success()["outcome"], "VALID");
    api.post("/v1/proposals?dry_run=true", &proposal).expect_error(400, "INVALID_ARGUMENT", "dry_run=true");
    api.get(lookup_path).expect_error(404, "NOT_FOUND", "a/b ü+?%");

    let result = api.post("/v1/proposals", &proposal).expect_success();
    let expected_fill = json!({
        "offer_id": offers[0]["offer_id"], "version": offers[0]["version"], "member_id": offers[0]["member_id"],
        "give_good": 0, "give_quantity": "5", "receive_good": 2, "receive_quantity": "5",
        "give_to_member_id": offers[1]["member_id"], "receive_from_member_id": offers[2]["member_id"],
    });
    assert_eq!(result["receipt"]["fills"][0], expected_fill);
    assert_eq!(api.post("/v1/proposals", &proposal).expect_success(), result);
    assert_eq!(Api::for_gateway(&CLUSTER, 2).get(lookup_path).expect_success(), result);

    let same_terms = merge_fields(create_proposal(&offers, 5), json!({ "version_check": "SAME_TERMS" }));
    assert_eq!(
        api.post("/v1/proposals", same_terms).expect_success()["receipt"]["fills"][0]["version"],
        result["revision"]
    );
}

#[test]
fn names_leg_version_and_remainder_of_stale_proposal() {
    let api = Api::for_admin();
    let offers = api.post_ring(3, json!({}));
    let filled = api.change_offer(&offers[0], "fill", json!({ "quantity": 30 })).expect_success();
    let result =
        api.post("/v1/proposals", create_proposal(&offers, 1)).expect_error(409, "STALE_VERSION", "legs[0]");
    let fields =
        ["outcome", "leg_index", "current_version", "remaining_quantity"].map(|name| result[name].clone());
    assert_eq!(Value::from(fields), json!(["REJECTED", 0, filled["revision"], "70"]));
}

#[test]
fn rejects_invalid_proposals_without_effect() {
    let api = Api::for_admin();
    let offers = api.post_ring(3, json!({ "lot_size": 2, "minimum_fill": 4 }));
    for (quantity, second_leg, status, reason, message_part) in [
        (102, json!({}), 409, "QUANTITY_EXCEEDED", "quantity 102"),
        (5, json!({}), 409, "LOT_SIZE_MISMATCH", "lot_size 2"),
        (2, json!({}), 409, "BELOW_MINIMUM_FILL", "minimum_fill 4"),
        (4, json!({ "quantity": 6 }), 409, "PRICE_LIMIT_EXCEEDED", "legs[1]"),
        (4, json!({ "want_index": 7 }), 409, "GOODS_MISMATCH", "wants[7]"),
        (4, json!({ "quantity": 0 }), 400, "INVALID_ARGUMENT", "legs[1]: quantity 0"),
        (4, json!({ "offer_id": offers[0]["offer_id"] }), 400, "DUPLICATE_OFFER", "legs[1]"),
        (4, json!({ "offer_id": 1 }), 404, "OFFER_NOT_FOUND", "offer_id 1"),
        (4, json!({ "version": u64::MAX }), 503, "FUTURE_VERSION", "version 18446744073709551615"),
    ] {
        let mut proposal = create_proposal(&offers, quantity);
        proposal["legs"][1] = merge_fields(proposal["legs"][1].take(), second_leg);
        api.post("/v1/proposals", proposal).expect_error(status, reason, message_part);
    }
    assert!(offers.iter().all(|offer| api.get_offer(offer) == *offer));
    let own_offers = api.post_ring(3, json!({ "member_id": allocate_id() }));
    api.post("/v1/proposals", create_proposal(&own_offers, 1)).expect_error(
        409,
        "DUPLICATE_MEMBER",
        "member_id",
    );
}

#[test]
fn rejects_invalid_bodies_with_field_and_value() {
    let (api, member_id) = (Api::for_admin(), allocate_id());
    let want = json!({ "good": 2, "limit_give": 1, "limit_receive": 1 });
    for (overrides, message_part) in [
        (json!({ "quantity": 0 }), "quantity 0"),
        (json!({ "quantity": -1 }), "quantity with value -1"),
        (json!({ "quantity": 1u64 << 63 }), "quantity 9223372036854775808"),
        (json!({ "give_good": 1u64 << 32 }), "give_good with value 4294967296"),
        (json!({ "wants": [] }), "wants count 0"),
        (json!({ "wants": vec![want; 1025] }), "wants count 1025"),
        (json!({ "request_id": "x".repeat(65) }), "request_id byte length 65"),
        (json!({ "client_reference": "ü".repeat(33) }), "client_reference byte length 66"),
        (json!({ "expires_at": "9999-12-31T23:59:59Z" }), "before 9999-12-30"),
        (json!({ "expires_at": "1969-01-01T00:00:00Z" }), "expires_at"),
        (json!({ "price": 3 }), "price with value 3"),
    ] {
        let post = merge_fields(create_post(overrides), json!({ "member_id": member_id }));
        assert_eq!(
            api.post("/v1/offers", post).expect_error(400, "INVALID_ARGUMENT", message_part)["outcome"],
            "REJECTED"
        );
    }
    assert_eq!(api.get(&format!("/v1/members/{member_id}/offers")).expect_success()["offers"], json!([]));

    api.post("/v1/offers", "").expect_error(400, "INVALID_ARGUMENT", "not valid JSON");
    api.post("/v1/offers", " ".repeat(20 << 20)).expect_error(413, "REQUEST_TOO_LARGE", "20971520 bytes");
    api.post("/v1/offers/x/cancel", "{}").expect_error(400, "INVALID_ARGUMENT", "offer_id \"x\"");
    api.post("/v1/offers/5/cancel", json!({ "offer_id": 6 })).expect_error(
        400,
        "INVALID_ARGUMENT",
        "offer_id 6",
    );
    api.post("/v1/orders", "{}").expect_error(404, "NOT_FOUND", "/v1/orders");
    api.post("/v1/snapshot", "{}").expect_error(405, "NOT_FOUND", "POST");
}

#[test]
fn rejects_omitted_ids_and_accepts_explicit_zero() {
    let api = Api::for_admin();
    for (overrides, expected) in [
        (json!({ "member_id": null }), "member_id is required"),
        (json!({ "give_good": null }), "give_good is required"),
        (json!({ "wants": [{ "limit_give": 1, "limit_receive": 1 }] }), "wants[0].good is required"),
    ] {
        api.post("/v1/offers", create_post(overrides)).expect_error(400, "INVALID_ARGUMENT", expected);
    }
    let offer = api.post_offer(json!({ "member_id": 0, "give_good": 0 }));
    let reply = api.change_offer(&offer, "cancel", json!({ "member_id": null }));
    reply.expect_error(400, "INVALID_ARGUMENT", "member_id is required");
    let edit_want = |want| api.change_offer(&offer, "edit", json!({ "wants": [want] }));
    let reply = edit_want(json!({ "limit_give": 1, "limit_receive": 1 }));
    reply.expect_error(400, "INVALID_ARGUMENT", "wants[0].good is required");
    edit_want(json!({ "good": 0, "limit_give": 1, "limit_receive": 1 })).expect_success();
    api.change_offer(&offer, "cancel", json!({})).expect_success();
}
