//! Tokens and roles.

use std::time::Duration;

use folkring_host::token::{Role, create_token, generate_key_pair, sign_claims};
use serde_json::{Value, json};

use crate::support::*;

#[test]
fn requires_valid_token_on_every_documented_route() {
    let document: Value = serde_json::from_str(&read_project_file("docs/openapi.json")).unwrap();
    let foreign_token =
        create_token(&generate_key_pair().unwrap().secret_key, Role::Admin, "admin", None, TIMEOUT, 0)
            .unwrap();
    let expired_token = CLUSTER.directory().create_token(Role::Admin, "admin", None, Duration::ZERO).unwrap();
    for (token, message_part) in
        [("", "Bearer"), (&foreign_token.token, "not signed"), (&expired_token.token, "expired")]
    {
        let api = Api::for_admin().with_token(token);
        for (template, operations) in document["paths"].as_object().unwrap() {
            let path = ["{offer_id}", "{member_id}", "{proposal_id}", "{offer_key}"]
                .iter()
                .fold(template.clone(), |path, id| path.replace(id, "1"));
            for method in operations.as_object().unwrap().keys() {
                let reply = match method.as_str() {
                    "get" => api.get(&path),
                    "put" => api.put(&path, "{}"),
                    _ => api.post(&path, "{}"),
                };
                reply.expect_error(401, "UNAUTHENTICATED", message_part);
            }
        }
        assert_eq!(["/metrics", "/metrics/cluster", "/"].map(|path| api.get(path).status), [401, 401, 200]);
        wait_until(|| api.get("/healthz").status == 200);
    }
}

#[test]
fn limits_reads_to_role_and_member() {
    let admin = Api::for_admin();
    let [own, other] = [(); 2].map(|()| admin.post_offer(json!({})));
    let [own_member, other_member] = [&own, &other].map(|offer| parse_u64(&offer["member_id"]));
    let callers = [
        Api::for_role(Role::Trader, None),
        Api::for_role(Role::Trader, Some(own_member)),
        Api::for_role(Role::Solver, None),
    ];
    for (path, expected_statuses) in [
        (format!("/v1/offers?offer_ids={}", parse_u64(&own["offer_id"])).as_str(), [200, 200, 200]),
        (&format!("/v1/offers?offer_ids={}", parse_u64(&other["offer_id"])), [200, 403, 200]),
        (&format!("/v1/members/{own_member}/offers"), [200, 200, 200]),
        (&format!("/v1/members/{other_member}/offers"), [200, 403, 200]),
        (&format!("/v1/members/{own_member}/fills"), [200, 200, 403]),
        (&format!("/v1/members/{other_member}/fills"), [200, 403, 403]),
        ("/v1/snapshot", [200, 403, 200]),
        ("/v1/changes", [200, 403, 200]),
        ("/v1/activity", [200, 403, 200]),
        ("/v1/fleets", [200, 403, 200]),
        ("/metrics", [200, 403, 200]),
        ("/v1/fills", [200, 403, 403]),
        ("/v1/receipts", [200, 403, 403]),
        ("/v1/proposals/x", [403, 403, 404]),
        ("/v1/proposals/x?solver=other", [403, 403, 403]),
        ("/v1/gateways", [200, 200, 200]),
        ("/v1/identity", [200, 200, 200]),
        ("/v1/cluster", [403, 403, 403]),
        ("/metrics/cluster", [403, 403, 200]),
        ("/metrics/targets", [403, 403, 403]),
    ] {
        let statuses = callers.each_ref().map(|api| api.build_get(path).call().unwrap().status().as_u16());
        assert_eq!(statuses, expected_statuses, "{path}");
    }
}

#[test]
fn lets_a_monitor_read_the_health_but_nothing_of_the_book() {
    let (monitor, offers) = (Api::for_role(Role::Monitor, None), Api::for_admin().post_ring(3, json!({})));
    for path in
        ["/metrics", "/metrics/cluster", "/metrics/targets", "/v1/cluster", "/v1/fleets", "/v1/gateways"]
    {
        monitor.get(path).expect_success();
    }
    let expect_denial = |reply: Reply| reply.expect_error(403, "PERMISSION_DENIED", "role monitor may not");
    let [offer_id, member_id] = ["offer_id", "member_id"].map(|name| parse_u64(&offers[0][name]));
    let paths = format!(
        "offers?offer_ids={offer_id} members/{member_id}/offers members/{member_id}/fills snapshot changes activity \
         fills receipts proposals/x"
    );
    for path in paths.split(' ') {
        expect_denial(monitor.get(&format!("/v1/{path}")));
    }
    expect_denial(monitor.post("/v1/offers", create_post(json!({}))));
    expect_denial(monitor.change_offer(&offers[0], "cancel", json!({})));
    expect_denial(monitor.post("/v1/proposals", create_proposal(&offers, 1)));
    expect_denial(monitor.post("/v1/tokens/revoke", json!({ "subject": "nobody" })));
    expect_denial(monitor.post("/v1/cluster/commands", "{}"));
}

#[test]
fn limits_writes_to_role_and_member() {
    let (trader, solver) = (Api::for_role(Role::Trader, None), Api::for_role(Role::Solver, None));
    let offers = trader.post_ring(3, json!({}));
    let member = Api::for_role(Role::Trader, Some(parse_u64(&offers[0]["member_id"])));
    let expect_denial = |reply: Reply| reply.expect_error(403, "PERMISSION_DENIED", "may not");
    for api in [&member, &solver] {
        expect_denial(api.post("/v1/offers", create_post(json!({}))));
        expect_denial(api.change_offer(&offers[1], "edit", json!({ "quantity": 1 })));
        expect_denial(api.change_offer(&offers[1], "fill", json!({ "quantity": 1 })));
        expect_denial(api.change_offer(&offers[1], "cancel", json!({})));
        expect_denial(api.post("/v1/members/1/cancel-all", json!({ "request_id": "all" })));
    }
    for api in [&member, &trader] {
        expect_denial(api.post("/v1/proposals", create_proposal(&offers, 1)));
    }
    for api in [&member, &trader, &solver] {
        expect_denial(api.post("/v1/tokens/revoke", json!({ "subject": "unused" })));
        expect_denial(api.post("/v1/cluster/commands", "{}"));
    }
    member.change_offer(&offers[1], "cancel", json!({ "member_id": offers[0]["member_id"] })).expect_error(
        409,
        "NOT_OWNER",
        "member_id",
    );
    assert!(offers.iter().all(|offer| trader.get_offer(offer) == *offer));
    member.change_offer(&offers[0], "cancel", json!({})).expect_success();
}

#[test]
fn hides_client_reference_and_other_fleets_from_solver() {
    let (trader, solver) = (Api::for_role(Role::Trader, None), Api::for_role(Role::Solver, None));
    let offers = trader.post_ring(3, json!({ "client_reference": "private-text" }));
    Api::for_role(Role::Solver, None).clear_loop(&offers, 1);
    for (api, is_visible) in [(&trader, true), (&solver, false)] {
        for body in [
            api.get_offer(&offers[0]),
            api.get("/v1/snapshot?page_size=10000").expect_success(),
            api.get(&format!("/v1/members/{}/offers", parse_u64(&offers[0]["member_id"]))).expect_success(),
            api.follow_changes(parse_u64(&offers[0]["version"]) - 1)
                .find(|event| event["revision"] == offers[0]["version"])
                .unwrap(),
        ] {
            assert_eq!(body.to_string().contains("private-text"), is_visible);
        }
    }
    wait_until(|| trader.get("/v1/activity").expect_success()["recent_loops"] != json!([]));
    assert_eq!(solver.get("/v1/activity").expect_success()["recent_loops"], json!([]));
    assert_eq!(solver.get("/v1/fleets").expect_success()["fleets"].as_array().unwrap().len(), 1);
}

#[test]
fn revokes_tokens_on_other_gateways_and_ends_their_feeds() {
    let admin = Api::for_gateway(&CLUSTER, 1);
    for field in ["token_id", "subject"] {
        let solver = Api::for_role(Role::Solver, None);
        let identity = solver.get("/v1/identity").expect_success();
        let events = solver.follow_changes(solver.get_revision());
        admin.post("/v1/tokens/revoke", json!({ field: identity[field] })).expect_success();
        assert_eq!(events.last().unwrap()["reason"], "UNAUTHENTICATED");
        solver.get("/v1/snapshot").expect_error(401, "UNAUTHENTICATED", "revoked");

        let new_token =
            CLUSTER.create_token(Role::Solver, identity["subject"].as_str().unwrap(), None).unwrap();
        solver.with_token(&new_token).get("/v1/identity").expect_success();
    }
    admin.post("/v1/tokens/revoke", json!({ "token_id": "abc" })).expect_error(
        400,
        "INVALID_ARGUMENT",
        "abc",
    );
}

#[test]
fn revokes_a_subject_whose_issuer_had_a_fast_clock() {
    let secret_key = std::fs::read_to_string(CLUSTER.directory().path().join("secrets/token.key")).unwrap();
    let issued_at_ms = jiff::Timestamp::now().as_millisecond() + 3_600_000;
    // The claims of a token without a revocation version.
    let claims = json!({
        "token_id": "0".repeat(32), "subject": "fast-clock", "role": "admin", "member_id": null,
        "issued_at_ms": issued_at_ms, "expires_at_ms": issued_at_ms + 1,
    });
    let api = Api::for_admin().with_token(&sign_claims(&secret_key, &claims).unwrap());
    api.post("/v1/tokens/revoke", json!({ "subject": "fast-clock" })).expect_success();
    api.get("/v1/members/1/offers").expect_error(401, "UNAUTHENTICATED", "revoked");
}

#[test]
fn drops_the_revocation_of_an_expired_token_that_was_named_only_by_its_id() {
    // Revocations expire by the time of the id horizon, which advances in steps of a fraction of the retention.
    let cluster = start_cluster(&["id_retention_ms=1000"]);
    let revoke_new_token = |lifetime| {
        let token_id =
            cluster.directory().create_token(Role::Solver, "fleet", None, lifetime).unwrap().token_id;
        Api::for_gateway(&cluster, 0)
            .post("/v1/tokens/revoke", json!({ "token_id": token_id }))
            .expect_success();
        token_id
    };
    let token_ids = [Duration::ZERO, TIMEOUT * 100].map(revoke_new_token);
    wait_until(|| {
        revoke_new_token(Duration::ZERO);
        let map = cluster.directory().read_map().unwrap();
        token_ids.each_ref().map(|token_id| map.revocations.tokens.contains_key(token_id)) == [false, true]
    });
}
