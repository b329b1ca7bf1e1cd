//! gRPC through tonic's generated client: unary calls, the three streams, health and reflection.

use std::collections::BTreeMap;

use folkring_api::columns::{decode_changes, decode_offers};
use folkring_api::v1::tagged_write::Operation;
use folkring_api::v1::{self, Outcome, Reason};
use folkring_api::{MAX_BATCH_WRITE_COUNT, get_status_reason};
use folkring_book::{Offer, OfferChange};
use folkring_client::{Connector, Stub};
use folkring_deployment::local::Fault;
use folkring_host::token::Role;
use futures::{TryStreamExt, stream};
use serde_json::{Value, from_value, json};
use tonic::Status;

use crate::support::*;

fn create_batch(operations: impl IntoIterator<Item = Option<Operation>>) -> v1::WriteBatch {
    v1::WriteBatch {
        send_time_us: None,
        writes: (0..).zip(operations).map(|(tag, operation)| v1::TaggedWrite { tag, operation }).collect(),
    }
}

fn create_post_operation(overrides: Value) -> Option<Operation> {
    Some(Operation::Post(from_value(create_post(overrides)).unwrap()))
}

/// Returns the results in order of arrival.
async fn submit_batch(api: &Api, batch: v1::WriteBatch) -> Result<Vec<v1::TaggedResult>, Status> {
    let batches = api.create_stub().stream_writes(stream::iter([batch])).await?.into_inner();
    batches.map_ok(|batch| batch.results).try_concat().await
}

async fn download_snapshot(mut stub: Stub, request: v1::StreamSnapshotRequest) -> Vec<Offer> {
    let chunks: Vec<_> =
        stub.stream_snapshot(request.clone()).await.unwrap().into_inner().try_collect().await.unwrap();
    assert!(chunks.iter().all(|chunk| chunk.revision == chunks[0].revision));
    assert_eq!(
        chunks.last().unwrap().completed_slot_count,
        request.end_slot.unwrap_or(4096) - request.first_slot
    );
    let mut offers: Vec<_> = chunks.iter().flat_map(|chunk| decode_offers(&chunk.columns).unwrap()).collect();
    offers.sort_by_key(|offer| offer.offer_id);
    offers
}

#[tokio::test]
async fn answers_unary_calls_like_http() {
    let api = Api::for_role(Role::Admin, None);
    let mut stub = api.create_stub();
    macro_rules! call {
        ($method:ident, $request:expr) => {
            json!(
                stub.$method(tonic::Request::new(from_value($request.clone()).unwrap()))
                    .await
                    .unwrap()
                    .into_inner()
            )
        };
    }
    let offers = api.post_ring(3, json!({}));
    let (offer_id, member_id) = (parse_u64(&offers[0]["offer_id"]), parse_u64(&offers[0]["member_id"]));
    let (post, proposal) = (create_post(json!({})), create_proposal(&offers, 1));
    let [edit, fill] = [50, 1].map(|quantity| json!({ "request_id": quantity.to_string(), "member_id": member_id, "offer_id": offer_id, "quantity": quantity }));
    let cancel = json!({ "request_id": "cancel", "member_id": member_id, "offer_id": offer_id });
    let cancel_all = json!({ "request_id": "all", "member_id": member_id });
    for (result, path, body) in [
        (call!(post_offer, post), "/v1/offers", &post),
        (call!(submit_proposal, proposal), "/v1/proposals", &proposal),
        (call!(get_proposal, json!({ "proposal_id": proposal["proposal_id"] })), "/v1/proposals", &proposal),
        (call!(edit_offer, edit), &format!("/v1/offers/{offer_id}/edit"), &edit),
        (call!(fill_offer, fill), &format!("/v1/offers/{offer_id}/fill"), &fill),
        (call!(cancel_offer, cancel), &format!("/v1/offers/{offer_id}/cancel"), &cancel),
        (call!(cancel_all_offers, cancel_all), &format!("/v1/members/{member_id}/cancel-all"), &cancel_all),
    ] {
        assert_eq!(result, api.post(path, body).expect_success(), "{path}");
    }

    let (member, empty) = (json!({ "member_id": member_id }), json!({}));
    let revision = api.get_revision();
    for (result, path) in [
        (
            call!(get_offers, json!({ "offer_ids": [offer_id], "revision": revision })),
            format!("/v1/offers?offer_ids={offer_id}&revision={revision}").as_str(),
        ),
        (call!(get_snapshot, json!({ "revision": revision })), &format!("/v1/snapshot?revision={revision}")),
        (call!(list_member_fills, member), &format!("/v1/members/{member_id}/fills")),
        (call!(get_identity, empty), "/v1/identity"),
    ] {
        assert_eq!(result, api.get(path).expect_success(), "{path}");
    }
    assert_eq!(
        call!(list_gateways, empty)["endpoints"],
        api.get("/v1/gateways").expect_success()["endpoints"]
    );
    assert_eq!(call!(list_member_offers, member)["offers"], json!([]));
    wait_until(|| {
        api.get("/v1/receipts").body["receipts"] != json!([])
            && api.get("/v1/activity").body["hot_offers"] != json!([])
    });
    for (result, field) in [
        (call!(list_fills, empty), "fills"),
        (call!(list_receipts, empty), "receipts"),
        (call!(get_fleet_statistics, empty), "fleets"),
        (call!(get_activity, empty), "hot_offers"),
        (call!(get_cluster_status, empty), "machines"),
    ] {
        assert!(!result[field].as_array().unwrap().is_empty(), "{field}");
    }
    let status = stub.run_admin_command(v1::AdminCommand::default()).await.unwrap_err();
    assert_eq!(
        (status.code(), get_status_reason(&status)),
        (tonic::Code::InvalidArgument, Some(Reason::InvalidArgument))
    );
}

#[tokio::test]
async fn answers_each_write_of_batch_and_rejections_first() {
    let batch = create_batch([
        create_post_operation(json!({})),
        create_post_operation(json!({ "quantity": 0 })),
        Some(Operation::Propose(v1::Proposal::default())),
        None,
    ]);
    let results = submit_batch(&Api::for_role(Role::Trader, None), batch).await.unwrap();
    let summarize = |tagged: v1::TaggedResult| {
        tagged.result.map(|result| (tagged.tag, result.outcome(), result.reason()))
    };
    let expected = [
        (1, Outcome::Rejected, Reason::InvalidArgument),
        (2, Outcome::Refused, Reason::PermissionDenied),
        (3, Outcome::Rejected, Reason::InvalidArgument),
        (0, Outcome::Committed, Reason::Unspecified),
    ];
    assert_eq!(results.into_iter().filter_map(summarize).collect::<Vec<_>>(), expected);
}

#[tokio::test]
async fn refuses_oversized_batch_without_executing_any_write() {
    let (api, member_id) = (Api::for_admin(), allocate_id());
    let post = create_post_operation(json!({ "member_id": member_id }));
    let large_post = create_post_operation(json!({ "client_reference": "x".repeat(5 << 20) }));
    for batch in
        [create_batch(vec![post.clone(); MAX_BATCH_WRITE_COUNT + 1]), create_batch([post, large_post])]
    {
        assert_eq!(
            get_status_reason(&submit_batch(&api, batch).await.unwrap_err()),
            Some(Reason::RequestTooLarge)
        );
    }
    assert_eq!(api.get(&format!("/v1/members/{member_id}/offers")).expect_success()["offers"], json!([]));
}

#[tokio::test]
async fn ends_write_stream_of_revoked_token() {
    let trader = Api::for_role(Role::Trader, None);
    let (sender, batches) = futures::channel::mpsc::unbounded();
    let mut results = trader.create_stub().stream_writes(batches).await.unwrap().into_inner();
    let token_id = &trader.get("/v1/identity").expect_success()["token_id"];
    Api::for_admin().post("/v1/tokens/revoke", json!({ "token_id": token_id })).expect_success();
    wait_until(|| trader.get("/v1/identity").status == 401);
    sender.unbounded_send(create_batch([create_post_operation(json!({}))])).unwrap();
    assert_eq!(results.message().await.unwrap_err().code(), tonic::Code::Unauthenticated);
}

#[tokio::test]
async fn ends_idle_write_stream_of_revoked_token() {
    let trader = Api::for_role(Role::Trader, None);
    let mut results = trader.create_stub().stream_writes(stream::pending()).await.unwrap().into_inner();
    let token_id = &trader.get("/v1/identity").expect_success()["token_id"];
    Api::for_admin().post("/v1/tokens/revoke", json!({ "token_id": token_id })).expect_success();
    let status = tokio::time::timeout(TIMEOUT, results.message()).await.unwrap().unwrap_err();
    assert_eq!(status.code(), tonic::Code::Unauthenticated);
}

#[tokio::test]
async fn streams_same_offers_in_feed_and_concurrent_snapshots() {
    let cluster = start_cluster(&[]);
    let admin = Api::for_gateway(&cluster, 0);
    let solver = admin.with_token(&cluster.create_token(Role::Solver, "fleet", None).unwrap());
    // One member's offers exceed a chunk, and the others cover most slots.
    let mut offers = BTreeMap::new();
    for overrides in
        [json!({ "member_id": 1 }), json!({ "member_id": 1 }), json!({ "client_reference": "private" })]
    {
        let batch = create_batch((0..2100).map(|_| create_post_operation(overrides.clone())));
        for tagged in submit_batch(&admin, batch).await.unwrap() {
            let result = tagged.result.unwrap();
            assert_eq!(result.outcome(), Outcome::Committed, "{}", result.message);
            offers.insert(result.revision, Offer::try_from(*result.offer.unwrap()).unwrap());
        }
    }
    let last_revision = *offers.keys().last().unwrap();
    let offers: Vec<_> = offers.into_values().collect();
    let public_offers =
        offers.iter().map(|offer| Offer { client_reference: "".into(), ..offer.clone() }).collect();

    let request = v1::StreamSnapshotRequest {
        minimum_revision: Some(last_revision),
        include_client_references: true,
        ..Default::default()
    };
    let partial_request =
        v1::StreamSnapshotRequest { first_slot: 5, end_slot: Some(5 + 8 * 197), ..request.clone() };
    let expected = offers.iter().filter(|offer| (5..5 + 8 * 197).contains(&offer.offer_id.slot().0));
    assert!(download_snapshot(admin.create_stub(), partial_request).await.iter().eq(expected));
    let invalid_request = v1::StreamSnapshotRequest { end_slot: Some(4097), ..request.clone() };
    let status = admin.create_stub().stream_snapshot(invalid_request).await.unwrap_err();
    assert_eq!(get_status_reason(&status), Some(Reason::InvalidArgument));

    let _unread_download = admin.create_stub().stream_snapshot(request.clone()).await.unwrap();
    let callers = [(&admin, &offers), (&solver, &public_offers), (&admin, &offers)];
    futures::future::join_all(callers.map(async |(api, expected)| {
        assert!(download_snapshot(api.create_stub(), request.clone()).await == *expected);
        let request = v1::StreamFeedRequest {
            after_revision: Some(0),
            include_client_references: true,
            ..Default::default()
        };
        let mut frames = api.create_stub().stream_feed(request).await.unwrap().into_inner();
        let (mut position, mut changes) = (0, Vec::new());
        while position < last_revision {
            let frame = frames.message().await.unwrap().unwrap();
            assert_eq!(std::mem::replace(&mut position, frame.last_revision), frame.after_revision);
            changes.extend(decode_changes(&frame.columns).unwrap());
        }
        assert!(changes.into_iter().eq(expected.iter().cloned().map(OfferChange::Whole)));
    }))
    .await;
}

#[tokio::test]
async fn ends_feed_and_refuses_reads_without_quorum() {
    let cluster = start_cluster(&["request_timeout_ms=3000"]);
    let api = Api::for_gateway(&cluster, 0);
    let frames = api.create_stub().stream_feed(v1::StreamFeedRequest::default()).await.unwrap().into_inner();
    let other_machine_ids: Vec<_> =
        cluster.directory().read_map().unwrap().machines.keys().skip(1).map(|id| id.0).collect();
    cluster.inject_fault(&other_machine_ids, Fault::Kill).unwrap();
    let status = tokio::time::timeout(TIMEOUT, frames.try_collect::<Vec<_>>()).await.unwrap().unwrap_err();
    assert_eq!(get_status_reason(&status), Some(Reason::Unavailable));
    api.get("/healthz").expect_error(503, "UNAVAILABLE", "log");
    api.get("/v1/snapshot").expect_error(503, "UNAVAILABLE", "retry");
    let reply = api.post("/v1/offers", create_post(json!({})));
    assert!(
        matches!(
            (reply.status, reply.body["outcome"].as_str()),
            (503, Some("REFUSED")) | (504, Some("UNKNOWN"))
        ),
        "{reply:?}"
    );
}

#[tokio::test]
async fn serves_health_without_token_and_reflection_with_token() {
    use tonic_health::pb::{
        HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
    };
    use tonic_reflection::pb::v1::ServerReflectionRequest;
    use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
    use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;

    let api = Api::for_admin();
    let channel = Connector::new(&api.token, None).unwrap().create_channel(&api.endpoint).unwrap();
    let mut statuses =
        HealthClient::new(channel.clone()).watch(HealthCheckRequest::default()).await.unwrap().into_inner();
    while tokio::time::timeout(TIMEOUT, statuses.message()).await.unwrap().unwrap().unwrap().status()
        != ServingStatus::Serving
    {}

    let message = ServerReflectionRequest {
        host: String::new(),
        message_request: Some(MessageRequest::ListServices(String::new())),
    };
    let mut client = ServerReflectionClient::new(channel);
    let status = client.server_reflection_info(stream::iter([message.clone()])).await.unwrap_err();
    assert_eq!(status.code(), tonic::Code::Unauthenticated);
    let mut request = tonic::Request::new(stream::iter([message]));
    request.metadata_mut().insert("authorization", format!("Bearer {}", api.token).parse().unwrap());
    let response =
        client.server_reflection_info(request).await.unwrap().into_inner().message().await.unwrap();
    assert!(format!("{response:?}").contains("folkring.v1.ClearingHouse"));
}

#[tokio::test]
async fn names_the_accepted_encoding_when_a_call_is_compressed() {
    let mut request = tonic::Request::new(v1::GetIdentityRequest {});
    request.metadata_mut().insert("grpc-encoding", "gzip".parse().unwrap());
    let status = Api::for_admin().create_stub().get_identity(request).await.unwrap_err();
    assert_eq!(status.code(), tonic::Code::Unimplemented);
    assert_eq!(status.metadata().get("grpc-accept-encoding").unwrap(), "identity");
}

#[tokio::test]
async fn only_a_batch_with_a_send_time_gets_tick_feedback() {
    let api = Api::for_role(Role::Trader, None);
    for send_time_us in [None, Some(7_000_000)] {
        let batch = v1::WriteBatch { send_time_us, ..create_batch([create_post_operation(json!({}))]) };
        let batches = api.create_stub().stream_writes(stream::iter([batch])).await.unwrap().into_inner();
        let [batch] = &batches.try_collect::<Vec<_>>().await.unwrap()[..] else {
            panic!("expected one batch")
        };
        assert_eq!((batch.results.len(), batch.tick_feedback.is_some()), (1, send_time_us.is_some()));
    }
}

#[tokio::test]
async fn batch_without_writes_gets_a_probe_reply_also_behind_a_write() {
    let api = Api::for_role(Role::Trader, None);
    let write = v1::WriteBatch { send_time_us: Some(5), ..create_batch([create_post_operation(json!({}))]) };
    let [probe, untimed] =
        [Some(7), None].map(|send_time_us| v1::WriteBatch { writes: Vec::new(), send_time_us });
    for batches in [vec![probe.clone()], vec![write, probe, untimed]] {
        let results = api.create_stub().stream_writes(stream::iter(batches)).await.unwrap().into_inner();
        let replies =
            results.try_collect::<Vec<_>>().await.unwrap().into_iter().filter_map(|batch| batch.probe_reply);
        assert_eq!(Vec::from_iter(replies.map(|reply| reply.send_time_us)), [7]);
    }
}

#[tokio::test]
async fn responses_that_take_many_steps_are_complete_in_both_protocols() {
    const LOOP_COUNT: u32 = 1300;
    let cluster = start_cluster(&[]);
    let api = Api::for_gateway(&cluster, 0);
    let commit_batch = async |batch| {
        let mut results = submit_batch(&api, batch).await.unwrap();
        results.sort_by_key(|tagged| tagged.tag);
        let results = Vec::from_iter(results.into_iter().map(|tagged| json!(tagged.result)));
        results.iter().for_each(|result| assert_eq!(result["outcome"], "COMMITTED", "{result}"));
        results
    };
    let posts = (0..3 * LOOP_COUNT).map(|index| {
        let wants = json!([{ "good": (index + 2) % 3, "limit_give": 1, "limit_receive": 1 }]);
        create_post_operation(json!({ "give_good": index % 3, "wants": wants }))
    });
    let offers =
        Vec::from_iter(commit_batch(create_batch(posts)).await.iter().map(|result| result["offer"].clone()));
    let offer_ids = Vec::from_iter(offers.iter().map(|offer| &offer["offer_id"]));
    assert!(
        api.post("/v1/offers/lookup", json!({ "offer_ids": offer_ids })).expect_success()["offers"]
            == json!(offers)
    );

    let proposals = offers
        .chunks(3)
        .map(|ring| Some(Operation::Propose(from_value(create_proposal(ring, 100)).unwrap())));
    let results = commit_batch(create_batch(proposals)).await;
    let mut receipts = Vec::from_iter(results.iter().map(|result| &result["receipt"]));
    receipts.sort_by_key(|receipt| parse_u64(&receipt["revision"]));
    let page = api.get("/v1/receipts?page_size=10000").expect_success();
    assert!(page["receipts"] == json!(receipts));
    let request = v1::ListReceiptsRequest { after_revision: 0, page_size: 10_000 };
    assert!(json!(api.create_stub().list_receipts(request).await.unwrap().into_inner()) == page);
    let fills = api.get("/v1/fills/stream?page_size=10000").expect_success();
    assert_eq!(fills["fills"].as_array().unwrap().len(), offers.len());
}
