//! Accepts client connections, bounds what each may hold, and routes each request to gRPC or HTTP/JSON.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::{Version, header};
use axum::response::Response;
use folkring_host::transport::shaping::shape_client_socket;
use folkring_host::transport::{limit_peer_silence, limit_unsent_bytes, select_congestion_control};
use futures::{FutureExt, TryFutureExt};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use rustix::process::{Resource, getrlimit};
use rustls::ServerConnection;
use tokio::io::{AsyncRead, AsyncWrite, copy_bidirectional_with_sizes, duplex};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;

use crate::core_link::withdrawal::Phase;
use crate::metrics::GaugeGuard;
use crate::parse_errors::{JsonErrorSocket, refuse_large_headers};
use crate::response_limit::{RESPONSE_TIMEOUT, ResponseTracker};
use crate::{Service, grpc, http};

/// Further connections are closed at once. Over HTTP/1.1, each stream of a member's events takes one.
const MAX_CONNECTION_COUNT: u64 = 24_000;
/// Clients leave this many descriptors, or half of a lower limit, to the node's files and its links to other nodes.
const RESERVED_DESCRIPTOR_COUNT: u64 = 2_048;
const MAX_STREAMS_PER_CONNECTION: u32 = 1024;
pub const MAX_HEADER_BYTES: u32 = 128 << 10;
/// hyper's own limit on an HTTP/1 request head, which it checks only between reads. It leaves room for the longest URL.
const MAX_HTTP1_HEAD_BYTES: usize = MAX_HEADER_BYTES as usize + (65 << 10);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection that presents no valid token within this time is closed.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(60);
/// The last part of `AUTHENTICATION_TIMEOUT`, in which the connection finishes its requests and accepts no new one.
const SHUTDOWN_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// Bounds an idle HTTP/1.1 connection together with the headers of its next request.
const HTTP1_IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// The kernel closes the connection of a client that has acknowledged nothing for this long. An HTTP/2 ping would not cover
/// HTTP/1.1, and on a slow link it waits behind the data.
const PEER_SILENCE_TIMEOUT: Duration = Duration::from_secs(45);
/// The time for a client to read what remains in the pipe of a closed connection.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(60);
/// Replaces `CLOSE_TIMEOUT` when the gateway stops, because an idle client never closes its side.
const STOPPING_CLOSE_TIMEOUT: Duration = Duration::from_millis(250);
/// A starting gateway would refuse requests, so it leaves connections in the kernel's queue for up to this long.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const READ_BUFFER_BYTES: usize = 16 << 10;
/// Each write ends in a short packet, so the frames of one log entry should need only one.
const WRITE_BUFFER_BYTES: usize = 256 << 10;
const PIPE_BYTES: usize = 256 << 10;

struct Server {
    service: Arc<Service>,
    http_router: axum::Router,
    grpc_router: Arc<grpc::Router>,
    builder: auto::Builder<TokioExecutor>,
}

struct AuthenticationTimer {
    accepted_at: Instant,
    has_valid_token: AtomicBool,
}

impl AuthenticationTimer {
    /// Completes only if the connection presents no valid token within `duration` after `accepted_at`.
    async fn wait_for_timeout(&self, duration: Duration) {
        sleep_until(self.accepted_at + duration).await;
        if self.has_valid_token.load(Ordering::Relaxed) {
            std::future::pending().await
        }
    }
}

pub async fn accept_connections(listener: TcpListener, tls: Option<TlsAcceptor>, service: Arc<Service>) {
    let server = Arc::new(Server {
        http_router: http::create_router(service.clone()),
        grpc_router: Arc::new(grpc::Router::new(service.clone())),
        builder: create_connection_builder(),
        service,
    });
    let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let connection_count = descriptor_count - RESERVED_DESCRIPTOR_COUNT.min(descriptor_count / 2);
    let connection_permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT.min(connection_count) as usize));
    let withdrawal = &server.service.core.withdrawal;
    let (_activity, mut closure) =
        (withdrawal.track_activity(), pin!(withdrawal.wait_for_phase(Phase::Closed)));
    let _ = timeout(STARTUP_TIMEOUT, server.service.core.view.clone().wait_for(|view| view.is_ready)).await;
    loop {
        // Closing the listener resets the connections in its queue, so those come first.
        let connection = tokio::select! {
            biased;
            connection = listener.accept() => connection,
            () = &mut closure => return,
        };
        let socket = match connection {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let Ok(permit) = connection_permits.clone().try_acquire_owned() else { continue };
        if socket.set_nodelay(true).and_then(|()| limit_peer_silence(&socket, PEER_SILENCE_TIMEOUT)).is_err()
        {
            continue;
        }
        select_congestion_control(&socket);
        limit_unsent_bytes(&socket);
        let (server, tls, activity) = (server.clone(), tls.clone(), withdrawal.track_activity());
        tokio::spawn(async move {
            let _guards = (permit, activity, GaugeGuard::new(&server.service.metrics.connection_count));
            let timer = &AuthenticationTimer { accepted_at: Instant::now(), has_valid_token: false.into() };
            // Each way of serving is boxed, so that thousands of idle connections hold only the state of their own.
            let serve = match &tls {
                None => server.serve_connection(shape_client_socket(socket), timer).boxed(),
                Some(tls) => server.serve_tls_connection(tls, socket, timer).boxed(),
            };
            tokio::select! {
                () = serve => {}
                () = timer.wait_for_timeout(AUTHENTICATION_TIMEOUT) => {}
            }
        });
    }
}

/// nginx holds a response until its buffer is full, unless this header tells it not to.
fn disable_proxy_buffering(mut response: Response) -> Response {
    if response.headers().get(header::CONTENT_TYPE).is_some_and(|value| value == "text/event-stream") {
        response.headers_mut().insert("x-accel-buffering", header::HeaderValue::from_static("no"));
    }
    response
}

fn create_connection_builder() -> auto::Builder<TokioExecutor> {
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(HTTP1_IDLE_TIMEOUT)
        .max_buf_size(MAX_HTTP1_HEAD_BYTES);
    builder
        .http2()
        .timer(TokioTimer::new())
        .auto_date_header(false)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_frame_size(256 << 10)
        .initial_stream_window_size(1 << 20)
        .initial_connection_window_size(4 << 20);
    builder
}

impl Server {
    async fn serve_tls_connection(
        self: &Arc<Self>,
        tls: &TlsAcceptor,
        socket: TcpStream,
        timer: &AuthenticationTimer,
    ) {
        let raise_limit =
            |connection: &mut ServerConnection| connection.set_buffer_limit(Some(WRITE_BUFFER_BYTES));
        let serve = match Box::pin(timeout(HANDSHAKE_TIMEOUT, tls.accept_with(socket, raise_limit))).await {
            Ok(Ok(socket)) if socket.get_ref().1.alpn_protocol() == Some(b"h2") => {
                self.serve_with_merged_writes(Box::new(socket), timer).boxed()
            }
            // HTTP/1.1 writes all that it has at once. A pipe would cost each member's stream its buffers.
            Ok(Ok(socket)) => self.serve_connection(Box::new(socket), timer).boxed(),
            Ok(Err(error)) => return tracing::debug!(%error, "a client's TLS handshake failed"),
            Err(_) => return tracing::debug!("a client's TLS handshake timed out"),
        };
        serve.await;
    }

    /// The HTTP/2 library writes each data frame of 256 bytes or more by itself, and a packet to another machine
    /// costs far more than a copy. So it writes to a pipe, from which all that has accumulated is sent together.
    async fn serve_with_merged_writes(
        self: &Arc<Self>,
        mut socket: impl AsyncRead + AsyncWrite + Unpin,
        timer: &AuthenticationTimer,
    ) {
        let (server_end, mut socket_end) = duplex(PIPE_BYTES);
        let copy = copy_bidirectional_with_sizes(
            &mut socket,
            &mut socket_end,
            READ_BUFFER_BYTES,
            WRITE_BUFFER_BYTES,
        );
        let mut copy = pin!(copy);
        tokio::select! {
            biased;
            () = self.serve_connection(server_end, timer) => {}
            _ = &mut copy => return,
        }
        let finishing = self.service.core.withdrawal.wait_for_phase(Phase::Finishing);
        tokio::select! {
            _ = timeout(CLOSE_TIMEOUT, copy) => {}
            () = finishing.then(|()| sleep(STOPPING_CLOSE_TIMEOUT)) => {}
        }
    }

    async fn serve_connection(
        self: &Arc<Self>,
        socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        timer: &AuthenticationTimer,
    ) {
        let responses = Arc::new(ResponseTracker::default());
        let handler = hyper::service::service_fn(|request: Request<hyper::body::Incoming>| {
            if let Some(refusal) = refuse_large_headers(request.headers()) {
                return std::future::ready(Ok(refusal)).left_future();
            }
            let mut request = request.map(Body::new);
            let caller = self.service.authenticator.authenticate_request(request.headers());
            if caller.is_ok() {
                timer.has_valid_token.store(true, Ordering::Relaxed);
            }
            let is_last_request = request.version() < Version::HTTP_2
                && self.service.core.withdrawal.has_reached(Phase::Closed);
            let content_type = request.headers().get(header::CONTENT_TYPE);
            let response = if content_type
                .is_some_and(|value| value.as_bytes().starts_with(b"application/grpc"))
            {
                self.grpc_router.clone().route_call(request, caller).map(Ok::<_, Infallible>).left_future()
            } else {
                request.extensions_mut().insert(caller);
                self.http_router.clone().oneshot(request).right_future()
            };
            let responses = responses.clone();
            response
                .map_ok(move |mut response| {
                    if is_last_request {
                        response
                            .headers_mut()
                            .insert(header::CONNECTION, header::HeaderValue::from_static("close"));
                    }
                    responses.track_response(disable_proxy_buffering(response))
                })
                .right_future()
        });
        let mut connection =
            pin!(self.builder.serve_connection(TokioIo::new(JsonErrorSocket::new(socket)), handler));
        let shutdown = async {
            tokio::select! {
                () = timer.wait_for_timeout(AUTHENTICATION_TIMEOUT - SHUTDOWN_GRACE_PERIOD) => {}
                () = self.service.core.withdrawal.wait_for_phase(Phase::Finishing) => {}
            }
        };
        let result = tokio::select! {
            result = connection.as_mut() => result,
            () = responses.wait_for_unread_response(RESPONSE_TIMEOUT) => {
                Err(format!("a response was not read within {RESPONSE_TIMEOUT:?}").into())
            }
            () = shutdown => {
                connection.as_mut().graceful_shutdown();
                connection.await
            }
        };
        if let Err(error) = result {
            tracing::debug!(%error, "a client connection failed");
        }
    }
}
