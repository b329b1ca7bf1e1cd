//! A cluster that has lost a zone lists many dead gateways for reads, and a live one only for writes.
//!
//! A client that tried the dead gateways one at a time would need minutes in each test.

use std::convert::Infallible;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use folkring_client::{Client, ClientOptions, Connector, v1};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tonic::body::Body;
use tonic::codegen::http;
use tonic::transport::server::{Server, TcpIncoming};

const DEAD_GATEWAY_COUNT: usize = 40;
const TIMEOUT: Duration = Duration::from_secs(30);

/// A live gateway.
#[derive(Default)]
struct MockGateway {
    endpoint: String,
    list: Arc<Mutex<v1::GatewayList>>,
    /// The number of revisions in each frame after the first.
    frame_revision_count: u64,
    subscription_count: AtomicUsize,
    ping_delay: Duration,
    read_delay: Duration,
}

/// On the wire, a unary response is a stream of one message.
async fn send_messages<R, S>(
    request: http::Request<Body>,
    create_messages: impl Fn(R) -> S,
) -> http::Response<Body>
where
    R: prost::Message + Default + 'static,
    S: Stream<Item: prost::Message + 'static> + Send + 'static,
{
    let service = tower::service_fn(move |request: tonic::Request<R>| {
        std::future::ready(Ok(tonic::Response::new(create_messages(request.into_inner()).map(Ok))))
    });
    tonic::server::Grpc::new(tonic_prost::ProstCodec::default()).server_streaming(service, request).await
}

impl MockGateway {
    fn start_server(self, listener: TcpListener) -> Arc<Self> {
        let gateway = Arc::new(Self { endpoint: format_endpoint(&listener), ..self });
        listener.set_nonblocking(true).unwrap();
        let connections = TcpIncoming::from(tokio::net::TcpListener::from_std(listener).unwrap());
        let handler = gateway.clone();
        let service = tower::service_fn(move |request| handler.clone().handle_request(request));
        tokio::spawn(Server::builder().serve_with_incoming(service, connections));
        gateway
    }

    async fn handle_request(
        self: Arc<Self>,
        request: http::Request<Body>,
    ) -> Result<http::Response<Body>, Infallible> {
        Ok(match request.uri().path().rsplit('/').next().unwrap() {
            "ListGateways" => {
                send_messages(request, |()| stream::iter([self.list.lock().unwrap().clone()])).await
            }
            "StreamFeed" => send_messages(request, |request| self.stream_frames(request)).await,
            "StreamSnapshot" => {
                let create_chunks = |request: v1::StreamSnapshotRequest| {
                    let completed_slot_count = request.end_slot() - request.first_slot;
                    stream::iter([v1::SnapshotChunk { completed_slot_count, ..Default::default() }])
                };
                send_messages(request, create_chunks).await
            }
            method => {
                tokio::time::sleep(if method == "GetIdentity" { self.ping_delay } else { self.read_delay })
                    .await;
                send_messages(request, |()| stream::iter([()])).await
            }
        })
    }

    fn stream_frames(&self, request: v1::StreamFeedRequest) -> stream::BoxStream<'static, v1::FeedFrame> {
        self.subscription_count.fetch_add(1, Relaxed);
        let (start_revision, revision_count) = (request.after_revision(), self.frame_revision_count);
        let create_frame = move |index: u64| async move {
            tokio::time::sleep(Duration::from_millis(10)).await;
            v1::FeedFrame {
                after_revision: start_revision + index.saturating_sub(1) * revision_count,
                last_revision: start_revision + index * revision_count,
                ..Default::default()
            }
        };
        stream::iter(0..).then(create_frame).boxed()
    }

    fn set_read_gateways(&self, listeners: &[TcpListener]) {
        let write_endpoints = vec![self.endpoint.clone()];
        let read_endpoints = Vec::from_iter(listeners.iter().map(format_endpoint));
        let endpoints = [write_endpoints.clone(), read_endpoints.clone()].concat();
        *self.list.lock().unwrap() =
            v1::GatewayList { endpoints, write_endpoints, read_endpoints, ..Default::default() };
    }

    fn build_options(&self) -> ClientOptions {
        let options = ClientOptions::new(vec![self.endpoint.clone()], "token".into(), None);
        ClientOptions { client_index: Some(0), ..options }
    }
}

fn bind_listener() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").unwrap()
}

fn format_endpoint(listener: &TcpListener) -> String {
    format!("http://{}", listener.local_addr().unwrap())
}

/// Like a stopped process, the returned listeners complete connections and never answer.
fn start_gateways(frame_revision_count: u64) -> (Arc<MockGateway>, Vec<TcpListener>) {
    let gateway = MockGateway { frame_revision_count, ..Default::default() }.start_server(bind_listener());
    let listeners = Vec::from_iter((0..DEAD_GATEWAY_COUNT).map(|_| bind_listener()));
    gateway.set_read_gateways(&listeners);
    (gateway, listeners)
}

async fn await_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, future).await.expect("the client has not reached the expected gateway")
}

#[tokio::test]
async fn read_needs_one_retry() {
    let (gateway, _listeners) = start_gateways(0);
    let client = Client::connect(gateway.build_options()).await.unwrap();
    let attempt_count = AtomicUsize::new(0);
    let read = client.call_with_retry(v1::GetOffersRequest::default(), |mut stub, request| {
        attempt_count.fetch_add(1, Relaxed);
        async move { stub.get_offers(request).await }
    });
    await_with_timeout(read).await.unwrap();
    assert_eq!(attempt_count.into_inner(), 2);
}

#[tokio::test]
async fn read_skips_gateways_that_close_their_connections() {
    let (gateway, listeners) = start_gateways(0);
    for listener in listeners {
        std::thread::spawn(move || listener.incoming().for_each(drop));
    }
    let mut options = gateway.build_options();
    (options.retry.initial_backoff_us, options.retry.max_backoff_us) = (2_000_000, 2_000_000);
    await_with_timeout(Client::connect(options).await.unwrap().get_revision()).await.unwrap();
}

#[tokio::test]
async fn read_prefers_a_distant_gateway_to_the_one_that_has_failed() {
    let listeners = [bind_listener(), bind_listener()];
    let endpoints = Vec::from_iter(listeners.iter().map(format_endpoint));
    let list = Arc::new(Mutex::new(v1::GatewayList { endpoints, ..Default::default() }));
    let [first, second] = listeners;
    let cut_off =
        MockGateway { list: list.clone(), read_delay: TIMEOUT, ..Default::default() }.start_server(first);
    MockGateway { list, ping_delay: Duration::from_millis(700), ..Default::default() }.start_server(second);
    let client = Client::connect(cut_off.build_options()).await.unwrap();
    let attempt_count = AtomicUsize::new(0);
    // Reads alternate between the gateways.
    for _ in 0..2 {
        let read = client.call_with_retry(v1::GetOffersRequest::default(), |mut stub, request| {
            assert!(
                attempt_count.fetch_add(1, Relaxed) < 3,
                "a read returned to the gateway that had failed"
            );
            async move { stub.get_offers(request).await }
        });
        await_with_timeout(read).await.unwrap();
    }
}

#[tokio::test]
async fn feed_returns_from_a_write_gateway_when_the_assigned_one_recovers() {
    let gateway = MockGateway { frame_revision_count: 2, ..Default::default() }.start_server(bind_listener());
    let listener = bind_listener();
    gateway.set_read_gateways(std::slice::from_ref(&listener));
    let mut feed = Client::connect(gateway.build_options()).await.unwrap().follow_feed(Some(0));
    await_with_timeout(async {
        feed.next_frame().await.unwrap();
        // Its stream is slower, so it wins no race.
        let recovered =
            MockGateway { list: gateway.list.clone(), frame_revision_count: 1, ..Default::default() };
        recovered.start_server(listener);
        while feed.next_frame().await.map(|frame| frame.last_revision - frame.after_revision).unwrap() != 1 {}
    })
    .await;
}

#[tokio::test]
async fn download_gets_every_part_from_the_live_gateway() {
    let (gateway, _listeners) = start_gateways(0);
    let client = Client::connect(gateway.build_options()).await.unwrap();
    let chunks: Vec<_> =
        await_with_timeout(client.download_chunks(Default::default()).try_collect()).await.unwrap();
    assert_eq!(chunks.last().unwrap().completed_slot_count as usize, folkring_book::SLOT_COUNT);
}

async fn receive_first_frame(frame_revision_count: u64) -> v1::FeedFrame {
    let (gateway, _listeners) = start_gateways(frame_revision_count);
    let mut feed = Client::connect(gateway.build_options()).await.unwrap().follow_feed(Some(7));
    await_with_timeout(feed.next_frame()).await.unwrap()
}

#[tokio::test]
async fn busy_feed_finds_the_live_gateway() {
    assert_eq!(receive_first_frame(1).await.after_revision, 7);
}

#[tokio::test]
async fn idle_feed_finds_the_live_gateway() {
    assert_eq!(receive_first_frame(0).await.last_revision, 7);
}

#[tokio::test]
async fn feed_keeps_its_stream_until_the_assigned_gateway_answers() {
    let gateway = MockGateway { frame_revision_count: 1, ..Default::default() }.start_server(bind_listener());
    let client = Client::connect(gateway.build_options()).await.unwrap();
    let mut feed = client.follow_feed(Some(0));
    feed.next_frame().await.unwrap();

    let listener = bind_listener();
    listener.set_nonblocking(true).unwrap();
    gateway.set_read_gateways(std::slice::from_ref(&listener));
    await_with_timeout(async {
        // A connection shows that the client has the new list.
        let _connection = loop {
            feed.next_frame().await.unwrap();
            if let Ok(connection) = listener.accept() {
                break connection;
            }
        };
        // These frames outlast the probe's timeout.
        for _ in 0..300 {
            feed.next_frame().await.unwrap();
        }
        assert_eq!(gateway.subscription_count.load(Relaxed), 1);

        let recovered =
            MockGateway { list: gateway.list.clone(), frame_revision_count: 1, ..Default::default() };
        let recovered = recovered.start_server(listener);
        while recovered.subscription_count.load(Relaxed) == 0 {
            feed.next_frame().await.unwrap();
        }
    })
    .await;
}

/// Returns the endpoint of a proxy for one connection. It delivers the first `slow_byte_count` bytes from `gateway` at one per second.
fn start_slow_proxy(gateway: &MockGateway, slow_byte_count: usize) -> String {
    let mut server = TcpStream::connect(gateway.endpoint.trim_start_matches("http://")).unwrap();
    let listener = bind_listener();
    let endpoint = format_endpoint(&listener);
    std::thread::spawn(move || {
        let (mut client, _) = listener.accept()?;
        drop(listener);
        let (mut source, mut destination) = (client.try_clone()?, server.try_clone()?);
        std::thread::spawn(move || std::io::copy(&mut source, &mut destination));
        for _ in 0..slow_byte_count {
            let mut byte = [0];
            server.read_exact(&mut byte)?;
            std::thread::sleep(Duration::from_secs(1));
            client.write_all(&byte)?;
        }
        std::io::copy(&mut server, &mut client)
    });
    endpoint
}

#[tokio::test]
async fn keepalive_closes_a_dead_connection_but_no_slow_or_idle_one() {
    /// Exceeds the keepalive timeout.
    const DURATION_S: usize = 17;
    let (gateway, listeners) = start_gateways(0);
    let connector = Connector::new("token", None).unwrap();
    let [mut dead, mut slow, mut idle] = [
        format_endpoint(&listeners[0]),
        start_slow_proxy(&gateway, DURATION_S),
        start_slow_proxy(&gateway, 0),
    ]
    .map(|endpoint| connector.create_stub(&endpoint).unwrap());
    let request = v1::GetIdentityRequest {};
    let idle_calls = async {
        idle.get_identity(request).await?;
        tokio::time::sleep(Duration::from_secs(DURATION_S as u64)).await;
        idle.get_identity(request).await
    };
    let calls = futures::future::join3(dead.get_identity(request), slow.get_identity(request), idle_calls);
    let (dead_result, slow_result, idle_result) = await_with_timeout(calls).await;
    assert_eq!(folkring_client::Error::from(dead_result.unwrap_err()).reason, v1::Reason::Unavailable);
    slow_result.expect("the slow connection was closed");
    idle_result.expect("the idle connection was closed");
}

#[tokio::test]
async fn batch_sends_no_further_write_after_a_request_timeout_without_a_verdict() {
    // The mock opens a write stream, and ends it without a result.
    let gateway = MockGateway::default().start_server(bind_listener());
    let mut options = ClientOptions { max_pending_write_count: 4, ..gateway.build_options() };
    options.retry.request_timeout_us = 300_000;
    let client = Client::connect(options).await.unwrap();
    for _ in 0..2 {
        let operations = vec![folkring_client::Operation::Post(Default::default()); 40];
        let results = await_with_timeout(client.write_batch(operations)).await;
        let sent_count = results.iter().take_while(|result| !result.message.starts_with("not sent")).count();
        assert_eq!((results.len(), sent_count), (40, 4));
        assert!(results[4..].iter().all(|result| result.outcome() == v1::Outcome::Refused));
    }
}
