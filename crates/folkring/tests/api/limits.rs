//! The limits on headers, on connections without a token, and on what one subject may hold.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use folkring_api::get_status_reason;
use folkring_api::v1::{self, Outcome, Reason, tagged_write::Operation};
use folkring_client::Stub;
use folkring_host::token::Role;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{from_value, json};
use tonic::{Status, Streaming};

use crate::listings::create_large_terms;
use crate::support::*;

fn send_bytes(api: &Api, bytes: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(api.endpoint.trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket.write_all(bytes).unwrap();
    socket
}

#[track_caller]
fn assert_overloaded(status: &Status, message_part: &str) {
    assert_eq!(get_status_reason(status), Some(Reason::Overloaded), "{status}");
    assert!(status.message().contains(message_part), "{status}");
}

#[test]
fn accepts_128_kib_of_headers_with_any_url_and_refuses_one_more_byte() {
    let api = Api::for_admin();
    for query_length in [1, 65_000] {
        for (header_bytes, expected_status) in [(128 << 10, 200), ((128 << 10) + 1, 431), (135_000, 431)] {
            let prefix = "connection: close\r\npadding: ";
            let (query, padding) = ("a".repeat(query_length), "b".repeat(header_bytes - prefix.len() - 2));
            let head = format!("GET /?{query} HTTP/1.1\r\n{prefix}{padding}\r\n\r\n");
            let mut status_line = [0; 12];
            send_bytes(&api, head.as_bytes()).read_exact(&mut status_line).unwrap();
            assert_eq!(
                String::from_utf8_lossy(&status_line),
                format!("HTTP/1.1 {expected_status}"),
                "query_length {query_length}, header_bytes {header_bytes}"
            );
        }
    }
}

#[test]
fn closes_connections_without_a_token_after_60_s() {
    let (api, started_at) = (Api::for_admin(), Instant::now());
    let request = format!("GET /v1/identity HTTP/1.1\r\nauthorization: Bearer {}\r\n\r\n", api.token);
    let mut authenticated_socket = send_bytes(&api, request.as_bytes());
    let inputs = ["", "GET / HTTP/1.1\r\n", "GET / HTTP/1.1\r\n\r\n", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"];
    for (input, mut socket) in inputs.map(|input| (input, send_bytes(&api, input.as_bytes()))) {
        socket.read_to_end(&mut Vec::new()).unwrap();
        let lifetime = started_at.elapsed();
        assert!((58..65).contains(&lifetime.as_secs()), "input {input:?} was closed after {lifetime:?}");
    }
    authenticated_socket.write_all(b"GET / HTTP/1.1\r\nconnection: close\r\n\r\n").unwrap();
    let responses = std::io::read_to_string(authenticated_socket).unwrap();
    assert_eq!(responses.matches("HTTP/1.1 200").count(), 2, "{responses}");
}

#[test]
fn refuses_requests_of_a_subject_beyond_128_mib_of_incomplete_ones() {
    const BODY_BYTES: usize = 1 << 20;
    let [api, other_api] = [(); 2].map(|()| Api::for_role(Role::Trader, None));
    let head = format!(
        "POST /v1/offers/lookup HTTP/1.1\r\nauthorization: Bearer {}\r\ncontent-length: {BODY_BYTES}\r\n\r\n",
        api.token
    );
    let incomplete_request = head + &" ".repeat(BODY_BYTES - 1);
    let look_up_offers = |api: &Api| api.post("/v1/offers/lookup", " ".repeat(1024) + "{}");
    // An attempt fails if the gateway has not read every body within the delay, or the first has timed out.
    let mut sockets = Vec::new();
    wait_until(|| {
        sockets.clear();
        [(0, 200), (127, 200), (128, 429)].into_iter().all(|(request_count, expected_status)| {
            sockets.resize_with(request_count, || send_bytes(&api, incomplete_request.as_bytes()));
            std::thread::sleep(Duration::from_millis(500));
            look_up_offers(&api).status == expected_status
        })
    });
    look_up_offers(&other_api).expect_success();
    drop(sockets);
    wait_until(|| look_up_offers(&api).status == 200);
}

async fn open_write_stream(stub: &mut Stub, operations: Vec<Operation>) -> Streaming<v1::WriteResultBatch> {
    let writes =
        (0..).zip(operations).map(|(tag, operation)| v1::TaggedWrite { tag, operation: Some(operation) });
    let batch = v1::WriteBatch { writes: writes.collect(), send_time_us: None };
    stub.stream_writes(stream::iter([batch])).await.unwrap().into_inner()
}

#[tokio::test]
async fn executes_no_batch_of_a_subject_with_128_mib_of_unread_results() {
    /// Each result repeats the offer's 1,024 wants, in 24 to 32 KB.
    const FILLS_PER_STREAM: u32 = 256;
    let cluster = start_cluster(&[]);
    let admin = Api::for_gateway(&cluster, 0);
    let trader = admin.with_token(&cluster.create_token(Role::Trader, "trader", None).unwrap());
    let offer = trader.post_offer(merge_fields(create_large_terms(1), json!({ "quantity": 1_000_000 })));
    let fills = Vec::from_iter((0..FILLS_PER_STREAM).map(|index| {
        let fill = json!({ "request_id": format!("fill-{index}"), "member_id": 1, "quantity": 1 });
        Operation::Fill(from_value(merge_fields(fill, json!({ "offer_id": offer["offer_id"] }))).unwrap())
    }));
    let post_offer = async |api: &Api, member_id: u64| {
        let post = Operation::Post(from_value(create_post(json!({ "member_id": member_id }))).unwrap());
        let batch = open_write_stream(&mut api.create_stub(), vec![post]).await.message().await?;
        Ok::<_, Status>(batch.unwrap().results[0].result.as_ref().unwrap().outcome())
    };

    let (mut stub, mut unread_streams) = (trader.create_stub(), Vec::new());
    let (status, member_id) = loop {
        assert!(unread_streams.len() < 100, "the gateway holds the results of every stream");
        unread_streams.push(open_write_stream(&mut stub, fills.clone()).await);
        let member_id = allocate_id();
        if let Err(status) = post_offer(&trader, member_id).await {
            break (status, member_id);
        }
    };
    assert_overloaded(&status, "unread results exceed 134217728 bytes");
    assert!(unread_streams.len() >= 16, "{} streams hold less than the limit", unread_streams.len());
    assert_eq!(admin.get(&format!("/v1/members/{member_id}/offers")).expect_success()["offers"], json!([]));
    assert_eq!(post_offer(&admin, member_id).await.unwrap(), Outcome::Committed);

    drop(unread_streams);
    wait_for_success(async || post_offer(&trader, member_id).await).await;
}

async fn wait_for_success<T>(call: impl AsyncFn() -> Result<T, Status>) {
    let deadline = Instant::now() + TIMEOUT;
    while let Err(status) = call().await {
        assert!(Instant::now() < deadline, "call still fails after {TIMEOUT:?}: {status}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn limits_feed_and_snapshot_streams_per_subject_and_per_gateway() {
    let cluster = start_cluster(&[]);
    let admin = Api::for_gateway(&cluster, 0);
    let assert_streams_refused = async |api: &Api, message_part: &str| {
        let mut stub = api.create_stub();
        assert_overloaded(
            &stub.stream_feed(v1::StreamFeedRequest::default()).await.unwrap_err(),
            message_part,
        );
        let snapshot = stub.stream_snapshot(v1::StreamSnapshotRequest::default()).await;
        assert_overloaded(&snapshot.unwrap_err(), message_part);
        api.get("/v1/changes").expect_error(429, "OVERLOADED", message_part);
    };
    let mut feeds = Vec::new();
    for subject in ["a", "b", "c", "d"] {
        let api = admin.with_token(&cluster.create_token(Role::Solver, subject, None).unwrap());
        let stub = api.create_stub();
        let open_feed = async |_| stub.clone().stream_feed(v1::StreamFeedRequest::default()).await;
        let opened = stream::iter(0..1024).map(open_feed).buffer_unordered(64);
        feeds.extend(opened.try_collect::<Vec<_>>().await.unwrap());
        assert_streams_refused(&api, "this subject already has 1024").await;
    }
    assert_streams_refused(&admin, "this gateway already has 4096").await;

    feeds.pop();
    wait_for_success(async || admin.create_stub().stream_feed(v1::StreamFeedRequest::default()).await).await;
}
