//! Puts and lookups by key, over HTTP and gRPC.

use folkring_api::v1::{self, tagged_write::Operation};
use folkring_client::{Client, ClientOptions};
use folkring_host::token::Role;
use serde_json::{Value, from_value, json};

use crate::support::*;

/// The path of a key of a new member.
fn allocate_key() -> (u64, String) {
    let member_id = allocate_id();
    (member_id, format!("/v1/members/{member_id}/offers/key"))
}

impl Api {
    /// Returns the offer of a put that must have `put_result`.
    #[track_caller]
    fn expect_put(&self, path: &str, overrides: Value, put_result: &str) -> Value {
        let mut result = self.put_offer(path, overrides).expect_success();
        assert_eq!(result["put_result"], put_result, "{result}");
        result["offer"].take()
    }
}

#[test]
fn put_creates_keeps_and_replaces_the_terms_of_one_offer() {
    let (api, (member_id, path)) = (Api::for_admin(), allocate_key());
    api.get(&path).expect_error(404, "NOT_FOUND", "offer_key \"key\"");
    let terms = json!({ "lot_size": 2, "expires_at": "2999-01-01T00:00:00Z", "client_reference": "first" });
    let created = api.expect_put(&path, terms.clone(), "CREATED");
    assert_eq!((&created["offer_key"], &created["client_reference"]), (&json!("key"), &json!("first")));
    // The key belongs to the member, whatever the subject.
    assert_eq!(Api::for_role(Role::Trader, Some(member_id)).expect_put(&path, terms, "UNCHANGED"), created);
    let updated = api.expect_put(&path, json!({}), "UPDATED");
    assert_eq!(updated["offer_id"], created["offer_id"]);
    assert_eq!(
        [&updated["lot_size"], &updated["expires_at"], &updated["client_reference"]],
        [&json!("0"), &Value::Null, &json!("")]
    );

    let edited =
        api.change_offer(&updated, "edit", json!({ "client_reference": "key" })).expect_success()["offer"]
            .take();
    assert_eq!(edited["offer_key"], "key");
    let found = api.get(&path).expect_success();
    assert!(
        found["offer"] == edited && parse_u64(&found["revision"]) >= parse_u64(&edited["version"]),
        "{found}"
    );
    assert_eq!(
        api.get(&format!("/v1/members/{member_id}/offers")).expect_success()["offers"],
        json!([edited])
    );
    api.expect_put(&allocate_key().1, json!({}), "CREATED");
}

#[test]
fn quantity_is_the_total_or_what_remains() {
    let (api, (member_id, path)) = (Api::for_admin(), allocate_key());
    let offer = api.expect_put(&path, json!({}), "CREATED");
    api.change_offer(&offer, "fill", json!({ "quantity": 30 })).expect_success();
    api.expect_put(&path, json!({ "quantity": 100 }), "UNCHANGED");
    api.expect_put(&path, json!({ "quantity": 70, "quantity_is_remaining": true }), "UNCHANGED");
    assert_eq!(api.expect_put(&path, json!({ "quantity_is_remaining": true }), "UPDATED")["quantity"], "130");
    let largest = json!({ "quantity": i64::MAX.to_string(), "quantity_is_remaining": true });
    api.put_offer(&path, largest).expect_error(400, "INVALID_ARGUMENT", "plus filled_quantity 30 exceeds");
    assert_eq!(api.expect_put(&path, json!({ "quantity": 20 }), "UPDATED")["status"], "FILLED");
    let fills = api.get(&format!("/v1/members/{member_id}/fills")).expect_success();
    assert_eq!(fills["fills"][0]["offer_key"], "key");
}

#[test]
fn closed_key_is_reopened_only_as_the_put_allows() {
    let (api, (_, path)) = (Api::for_admin(), allocate_key());
    let mut offer = api.expect_put(&path, json!({}), "CREATED");
    let (unless_cancelled, always) = (json!({ "reopen_unless_cancelled": true }), json!({ "reopen": true }));
    for (action, fields, reopening) in [
        ("fill", json!({ "quantity": 100 }), &unless_cancelled),
        ("cancel", json!({ "allow_reopen": true }), &unless_cancelled),
        ("cancel", json!({}), &always),
    ] {
        let closed = api.change_offer(&offer, action, fields).expect_success()["offer"].take();
        // It has no effect on a closed offer.
        api.change_offer(&offer, "cancel", json!({ "allow_reopen": true })).expect_success();
        assert_eq!(api.expect_put(&path, json!({ "give_good": 9 }), "CLOSED"), closed);
        assert_eq!(api.get(&path).expect_success()["offer"], closed);
        if *reopening == always {
            api.expect_put(&path, unless_cancelled.clone(), "CLOSED");
        }
        offer = api.expect_put(&path, reopening.clone(), "CREATED");
        assert_ne!(offer["offer_id"], closed["offer_id"]);
        assert_eq!(api.expect_put(&path, always.clone(), "UNCHANGED"), offer);
    }
    api.expect_put(&path, json!({ "expires_at": "2001-01-01T00:00:00Z" }), "UPDATED");
    assert_eq!(api.expect_put(&path, json!({}), "CLOSED")["status"], "EXPIRED");
    api.expect_put(&path, unless_cancelled, "CREATED");
}

#[test]
fn cancel_of_a_closed_offer_keeps_its_key_closed() {
    let (api, unless_cancelled) = (Api::for_admin(), json!({ "reopen_unless_cancelled": true }));
    for status in ["FILLED", "CANCELLED", "EXPIRED"] {
        let (_, path) = allocate_key();
        let offer = api.expect_put(&path, json!({}), "CREATED");
        match status {
            "FILLED" => api.change_offer(&offer, "fill", json!({ "quantity": 100 })),
            "CANCELLED" => api.change_offer(&offer, "cancel", json!({ "allow_reopen": true })),
            _ => api.put_offer(&path, json!({ "expires_at": "2001-01-01T00:00:00Z" })),
        }
        .expect_success();
        let closed = api.expect_put(&path, json!({}), "CLOSED");
        assert_eq!(closed["status"], status);
        let dry_run = json!({ "reopen_unless_cancelled": true, "dry_run": true });
        api.expect_put(&path, dry_run.clone(), "CREATED");
        for fields in [json!({}), json!({}), json!({ "allow_reopen": true })] {
            assert_eq!(api.change_offer(&offer, "cancel", fields).expect_success()["offer"], closed);
            assert_eq!(api.expect_put(&path, unless_cancelled.clone(), "CLOSED"), closed);
            api.expect_put(&path, dry_run.clone(), "CLOSED");
        }
        // A cancel of an earlier offer does not concern the key.
        let next = api.expect_put(&path, json!({ "reopen": true }), "CREATED");
        api.change_offer(&next, "fill", json!({ "quantity": 100 })).expect_success();
        api.change_offer(&offer, "cancel", json!({})).expect_success();
        api.expect_put(&path, unless_cancelled.clone(), "CREATED");
    }
}

#[test]
fn delayed_duplicate_neither_reverts_a_later_put_nor_reopens_a_cancelled_offer() {
    let (api, (member_id, path)) = (Api::for_admin(), allocate_key());
    let mut requests = Vec::new();
    for overrides in [
        json!({}),
        json!({ "reopen": true }),
        json!({ "quantity": 5, "create_only": true }),
        json!({ "quantity": 7 }),
    ] {
        let body = create_post(merge_fields(json!({ "member_id": member_id }), overrides));
        requests.push((body.clone(), api.put(&path, body)));
    }
    assert_eq!(Vec::from_iter(requests.iter().map(|(_, reply)| reply.status)), [200, 200, 409, 200]);
    let latest = api.expect_put(&path, json!({ "quantity": 5 }), "UPDATED");
    let repeat_requests =
        || requests.iter().for_each(|(body, reply)| assert_eq!(api.put(&path, body), *reply));
    repeat_requests();
    assert_eq!(api.get(&path).expect_success()["offer"], latest);
    let cancelled = api.change_offer(&latest, "cancel", json!({})).expect_success()["offer"].take();
    repeat_requests();
    assert_eq!(api.get(&path).expect_success()["offer"], cancelled);
    api.put(&path, merge_fields(requests[1].0.clone(), json!({ "quantity": 1 }))).expect_error(
        409,
        "ID_CONFLICT",
        "another body",
    );
}

#[test]
fn conflict_names_the_offer_and_a_dry_run_has_no_effect() {
    let (api, (_, path)) = (Api::for_admin(), allocate_key());
    assert_eq!(api.expect_put(&path, json!({ "dry_run": true, "request_id": "" }), "CREATED"), Value::Null);
    let offer = api.expect_put(&path, json!({ "create_only": true }), "CREATED");
    assert_eq!(api.expect_put(&path, json!({ "dry_run": true, "quantity": 5 }), "UPDATED"), offer);
    for dry_run in [false, true] {
        let reply = api.put_offer(&path, json!({ "give_good": 5, "dry_run": dry_run }));
        assert_eq!(
            reply.expect_error(409, "KEY_CONFLICT", "give_good 1")["conflicting_offer_id"],
            offer["offer_id"]
        );
        let reply =
            api.put_offer(&path, json!({ "client_reference": "a", "create_only": true, "dry_run": dry_run }));
        reply.expect_error(409, "KEY_CONFLICT", "create_only");
    }
    assert_eq!(api.expect_put(&path, json!({ "create_only": true }), "UNCHANGED"), offer);
}

#[test]
fn new_key_adopts_an_open_or_closed_offer_without_a_key() {
    let (api, (member_id, path)) = (Api::for_admin(), allocate_key());
    let [open, closed] = [(); 2].map(|()| api.post_offer(json!({ "member_id": member_id })));
    let closed = api.change_offer(&closed, "cancel", json!({})).expect_success()["offer"].take();
    let adopt = |offer: &Value| json!({ "adopt_offer_id": offer["offer_id"], "create_only": true });
    api.put_offer(&path, adopt(&api.post_offer(json!({})))).expect_error(409, "NOT_OWNER", "does not own");
    api.put_offer(&path, json!({ "adopt_offer_id": 1 })).expect_error(404, "OFFER_NOT_FOUND", "offer_id 1");
    assert_eq!(api.expect_put(&path, adopt(&open), "UPDATED")["offer_id"], open["offer_id"]);
    assert_eq!(api.expect_put(&path, adopt(&closed), "UNCHANGED")["offer_id"], open["offer_id"]);

    let (other_path, expected) =
        (format!("{path}2"), merge_fields(closed.clone(), json!({ "offer_key": "key2" })));
    api.put_offer(&other_path, adopt(&open)).expect_error(409, "KEY_CONFLICT", "another offer_key");
    assert_eq!(api.expect_put(&other_path, adopt(&closed), "CLOSED"), expected);
    assert_eq!(api.expect_put(&other_path, json!({ "reopen_unless_cancelled": true }), "CLOSED"), expected);
    assert_eq!(api.get(&other_path).expect_success()["offer"], expected);
}

#[test]
fn key_is_any_text_of_up_to_64_bytes() {
    let (api, member_id) = (Api::for_admin(), allocate_id());
    let build_path = |encoded_key: &str| format!("/v1/members/{member_id}/offers/{encoded_key}");
    let longest = "k".repeat(64);
    for (encoded_key, key) in [
        ("a%2Fb%20%C3%BC%3F+", "a/b ü?+"),
        ("4", "4"),
        ("4.0", "4.0"),
        ("x/y/", "x/y/"),
        (&longest, &longest),
    ] {
        assert_eq!(api.expect_put(&build_path(encoded_key), json!({}), "CREATED")["offer_key"], key);
        assert_eq!(api.get(&build_path(encoded_key)).expect_success()["offer"]["offer_key"], key);
    }
    for (encoded_key, message_part) in [(&*"k".repeat(65), "offer_key byte length 65"), ("%FF", "not UTF-8")]
    {
        api.put_offer(&build_path(encoded_key), json!({})).expect_error(
            400,
            "INVALID_ARGUMENT",
            message_part,
        );
        api.get(&build_path(encoded_key)).expect_error(400, "INVALID_ARGUMENT", message_part);
    }
    for (overrides, message_part) in [
        (json!({ "offer_key": "b" }), "differs from offer_key"),
        (json!({ "member_id": 1 }), "differs from member_id"),
        (json!({ "give_good": null }), "give_good is required"),
        (json!({ "request_id": null }), "request_id"),
        (json!({ "quantity": 0 }), "quantity 0"),
        (json!({ "reopen": true, "reopen_unless_cancelled": true }), "reopen_unless_cancelled"),
    ] {
        api.put_offer(&build_path("a"), overrides).expect_error(400, "INVALID_ARGUMENT", message_part);
    }
}

#[test]
fn keys_are_hidden_from_solvers_and_other_members() {
    let (api, (_, path)) = (Api::for_admin(), allocate_key());
    let offer = api.expect_put(&path, json!({}), "CREATED");
    let solver = Api::for_role(Role::Solver, None);
    for caller in [&solver, &Api::for_role(Role::Trader, Some(allocate_id()))] {
        caller.get(&path).expect_error(403, "PERMISSION_DENIED", "member_id");
        caller.put_offer(&path, json!({})).expect_error(403, "PERMISSION_DENIED", "member_id");
    }
    assert_eq!(solver.get_offer(&offer)["offer_key"], Value::Null);
    for (caller, expected) in [(&api, json!("key")), (&solver, Value::Null)] {
        let event = caller
            .follow_changes(parse_u64(&offer["version"]) - 1)
            .find(|event| event["offers"] != json!([]));
        assert_eq!(event.unwrap()["offers"][0]["offer_key"], expected);
    }
}

#[test]
fn small_put_finds_an_offer_with_the_most_wants() {
    let (api, (_, path)) = (Api::for_admin(), allocate_key());
    let wants =
        Value::from_iter((0..1024).map(|good| json!({ "good": good, "limit_give": 1, "limit_receive": 1 })));
    let offer = api.expect_put(&path, json!({ "wants": wants }), "CREATED");
    assert_eq!(api.get(&path).expect_success()["offer"], offer);
    api.change_offer(&offer, "cancel", json!({})).expect_success();
    assert_eq!(api.expect_put(&path, json!({}), "CLOSED")["wants"], offer["wants"]);
}

#[tokio::test]
async fn concurrent_puts_through_all_gateways_create_one_offer_for_each_key() {
    let (member_id, mut results) = (allocate_id(), Vec::new());
    let create_put = |key_index: usize, quantity: usize| {
        let fields = json!({ "request_id": "", "member_id": member_id, "offer_key": key_index.to_string(), "quantity": quantity });
        from_value::<v1::PutOfferRequest>(create_post(fields)).unwrap()
    };
    let mut clients = Vec::new();
    for client_index in 0..3 {
        let Api { endpoint, token, .. } = Api::for_admin();
        let options = ClientOptions {
            client_index: Some(client_index),
            ..ClientOptions::new(vec![endpoint], token, None)
        };
        clients.push(Client::connect(options).await.unwrap());
    }
    for index in 0..600 {
        results.push(clients[index % 3].submit(Operation::Put(create_put(index % 4, 1 + index))).await);
    }
    let results = futures::future::join_all(results).await;
    let count_results =
        |put_result| results.iter().filter(|result| result.put_result() == put_result).count();
    assert_eq!([v1::PutResult::Created, v1::PutResult::Updated].map(count_results), [4, 596]);
    let last = results.iter().step_by(4).max_by_key(|result| result.revision).unwrap().offer.as_deref();
    assert_eq!(clients[0].get_offer_by_key(member_id, "0").await.unwrap().unwrap().offer.as_ref(), last);
    assert_eq!(clients[0].get_offer_by_key(member_id, "4").await.unwrap(), None);
    let request = v1::PutOfferRequest { request_id: "unary".into(), ..create_put(4, 1) };
    let result = Api::for_admin().create_stub().put_offer(request).await.unwrap().into_inner();
    assert_eq!(result.put_result(), v1::PutResult::Created);
}
