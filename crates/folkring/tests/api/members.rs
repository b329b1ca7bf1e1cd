//! What a member's own token can learn: the neighbours of its fills, and the events of its offers.

use folkring_book::MemberId;
use folkring_client::{Client, ClientOptions};
use folkring_host::token::Role;
use serde_json::{Value, json};

use crate::support::*;

fn follow_events(api: &Api, member_id: u64, after_revision: u64) -> impl Iterator<Item = Value> + use<> {
    read_events(api.build_get(&format!("/v1/members/{member_id}/events?after_revision={after_revision}")))
}

/// Returns the events with offers up to `last_revision`.
fn take_changes(events: &mut impl Iterator<Item = Value>, last_revision: u64) -> Vec<Value> {
    let mut changes = Vec::new();
    for event in events {
        let revision = parse_u64(&event["revision"]);
        changes.extend((event["offers"] != json!([]) && revision <= last_revision).then_some(event));
        if revision >= last_revision {
            return changes;
        }
    }
    panic!("the stream ended before revision {last_revision}")
}

#[test]
fn fills_name_the_next_and_the_previous_member() {
    let admin = Api::for_admin();
    let offers = admin.post_ring(4, json!({}));
    let receipt = admin.clear_loop(&offers, 1);
    admin.change_offer(&offers[0], "fill", json!({ "quantity": 1 })).expect_success();
    let get_neighbours =
        |fill: &Value| [fill["give_to_member_id"].clone(), fill["receive_from_member_id"].clone()];
    for (index, offer) in offers.iter().enumerate() {
        let expected = [1, 3].map(|offset| offers[(index + offset) % 4]["member_id"].clone());
        let member_id = parse_u64(&offer["member_id"]);
        let page =
            Api::for_role(Role::Trader, Some(member_id)).get(&format!("/v1/members/{member_id}/fills"));
        let fills = &page.expect_success()["fills"];
        assert_eq!([&receipt["fills"][index], &fills[0]].map(get_neighbours), [expected.clone(), expected]);
        assert_eq!(get_neighbours(&fills[1]), [Value::Null, Value::Null]);
    }
}

#[test]
fn live_and_resumed_streams_have_exactly_the_members_part_of_the_feed() {
    let admin = Api::for_admin();
    let ring = admin.post_ring(3, json!({ "client_reference": "before" }));
    let member_id = parse_u64(&ring[0]["member_id"]);
    // Only its offer ids distinguish this member's fills and cancels from those of another member in its slot.
    let neighbour_id = (1 << 40..).find(|&id| MemberId(id).slot() == MemberId(member_id).slot()).unwrap();
    let neighbour_offer = admin.post_offer(json!({ "member_id": neighbour_id }));
    let (member, start_revision) = (Api::for_role(Role::Trader, Some(member_id)), admin.get_revision());
    let mut live_events = follow_events(&member, member_id, start_revision);
    assert_eq!(live_events.next().unwrap()["offers"], json!([]));

    admin.clear_loop(&ring, 10);
    admin.change_offer(&neighbour_offer, "cancel", json!({})).expect_success();
    let later_offers = [0, 1].map(|_| admin.post_offer(json!({ "member_id": member_id })));
    admin.change_offer(&later_offers[0], "edit", json!({ "quantity": 5 })).expect_success();
    admin.change_offer(&later_offers[0], "fill", json!({ "quantity": 5 })).expect_success();
    let cancel_all = admin.post(&format!("/v1/members/{member_id}/cancel-all"), json!({ "request_id": "a" }));
    let last_revision = parse_u64(&cancel_all.expect_success()["revision"]);

    let own_ids = [&ring[0], &later_offers[0], &later_offers[1]].map(|offer| &offer["offer_id"]);
    let mut expected = take_changes(&mut admin.follow_changes(start_revision), last_revision);
    expected.retain_mut(|event| {
        let offers = event["offers"].as_array_mut().unwrap();
        offers.retain(|offer| own_ids.contains(&&offer["offer_id"]));
        !offers.is_empty()
    });
    assert_eq!(expected.len(), 6);
    assert_eq!(take_changes(&mut live_events, last_revision), expected);
    let other_gateway = Api::for_gateway(&CLUSTER, 1).with_token(&member.token);
    assert_eq!(
        take_changes(&mut follow_events(&other_gateway, member_id, start_revision), last_revision),
        expected
    );
    let request = member.build_get(&format!("/v1/members/{member_id}/events?after_revision=0"));
    let request = request.header("Last-Event-ID", expected[3]["revision"].as_str().unwrap());
    assert_eq!(take_changes(&mut read_events(request), last_revision), expected[4..]);

    let client_events = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let options = ClientOptions::new(vec![member.endpoint.clone()], member.token.clone(), None);
        let client = Client::connect(options).await.unwrap();
        let (mut stream, mut events) =
            (client.follow_member_events(member_id, Some(start_revision)), Vec::new());
        while stream.position() < Some(last_revision) {
            events.push(folkring_api::convert_event_to_json(&stream.next_event().await.unwrap()));
        }
        events
    });
    assert_eq!(take_changes(&mut client_events.into_iter(), last_revision), expected);
}

#[test]
fn refuses_other_members_solvers_and_future_positions() {
    let member = Api::for_role(Role::Trader, Some(5));
    member.get("/v1/members/6/events").expect_error(403, "PERMISSION_DENIED", "member_id 6");
    Api::for_role(Role::Solver, None).get("/v1/members/5/events").expect_error(
        403,
        "PERMISSION_DENIED",
        "solver",
    );
    member.get("/v1/members/5/events?after_revision=999999999").expect_error(
        503,
        "FUTURE_VERSION",
        "999999999",
    );
}

#[test]
fn stream_that_stalls_misses_no_change() {
    /// Their events exceed what the kernel buffers.
    const OFFER_COUNT: usize = 200;
    let (admin, member_id) = (Api::for_admin(), allocate_id());
    let mut events = follow_events(&admin, member_id, admin.get_revision());
    events.next();
    let wants = Value::from_iter(
        (0..1024).map(|good| json!({ "good": good, "limit_give": u64::MAX / 2, "limit_receive": 1 })),
    );
    let terms = json!({ "member_id": member_id, "give_good": 2000, "wants": wants });
    let offers = Vec::from_iter((0..OFFER_COUNT).map(|_| admin.post_offer(terms.clone())));
    // A second stream's progress events measure the time after which the gateway drops the unread changes.
    follow_events(&admin, allocate_id(), admin.get_revision()).nth(3);
    let cancel = admin.change_offer(&offers[0], "cancel", json!({})).expect_success();
    let changes = take_changes(&mut events, parse_u64(&cancel["revision"]));
    let offer_ids = changes.iter().map(|event| &event["offers"][0]["offer_id"]);
    assert!(offer_ids.eq(offers.iter().chain(&offers[..1]).map(|offer| &offer["offer_id"])));
    admin.post(&format!("/v1/members/{member_id}/cancel-all"), json!({ "request_id": "a" })).expect_success();
}

#[test]
fn position_survives_a_restart_and_a_revocation_ends_the_stream() {
    let cluster = start_cluster(&[]);
    let admin = Api::for_gateway(&cluster, 0);
    let member = admin.with_token(&cluster.create_token(Role::Trader, "member-5", Some(5)).unwrap());
    let offer = admin.post_offer(json!({ "member_id": 5 }));
    let cancel = admin.change_offer(&offer, "cancel", json!({})).expect_success();
    cluster.stop().unwrap();
    cluster.recover_machines(&[0, 1, 2]).unwrap();
    wait_until(|| cluster.get_status().unwrap().is_healthy());
    wait_until(|| member.get("/v1/members/5/offers").status == 200);
    let mut events = follow_events(&member, 5, parse_u64(&offer["version"]));
    let changes = take_changes(&mut events, parse_u64(&cancel["revision"]));
    assert_eq!(changes[0]["offers"][0]["status"], "CANCELLED");
    admin.post("/v1/tokens/revoke", json!({ "subject": "member-5" })).expect_success();
    assert_eq!(events.last().unwrap()["reason"], "UNAUTHENTICATED");
}
