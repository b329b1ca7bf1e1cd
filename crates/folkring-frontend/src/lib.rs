//! The client API of a gateway: gRPC and HTTP/JSON on one port, around the sans-I/O gateway core.
//!
//! ```text
//! listener -> grpc | http -> writes, reads, snapshot, admin -> core_link -> Gateway core
//!                  <- feed <------------------------------------------------ committed batches
//! ```
//!
//! Connections are tasks. They authenticate, decode and hash requests, and reach the core, which runs in the node's
//! event loop, only through `core_link`. Both protocols call the same methods of [`Service`].

mod admin;
mod auth;
mod background;
mod backup;
mod cluster_status;
mod console;
mod controls;
mod core_link;
mod error;
mod feed;
mod fleets;
mod grpc;
mod grpc_framing;
mod http;
mod intake;
mod json;
mod listener;
mod metrics;
#[cfg(test)]
mod openapi;
mod page_token;
mod parse_errors;
mod reads;
mod response_limit;
mod result_queue;
mod scrape;
mod snapshot;
mod stalled_streams;
mod statistics;
mod tick_feedback;
mod timing;
mod token_clock;
mod writes;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use anyhow::Context;
use folkring_host::bundle::ClusterConfig;
use folkring_host::machine::Machine;
use folkring_host::token::Verifier;
pub use folkring_statistics::StatisticsMessage;
use folkring_wire::NodeId;
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

pub use self::core_link::FrontEnd;

pub struct FrontEndConfig {
    pub listener: TcpListener,
    /// `None` only on loopback.
    pub tls: Option<Arc<rustls::ServerConfig>>,
    pub cluster: ClusterConfig,
    pub machine: Machine,
    pub node_id: NodeId,
    /// Threads for client connections. With 0 they share the caller's runtime, which is best on one core.
    pub worker_thread_count: usize,
}

/// The state that all connections share.
struct Service {
    authenticator: auth::Authenticator,
    background: background::Background,
    cluster: ClusterConfig,
    core: core_link::CoreHandle,
    feed: feed::Feed,
    fleets: Arc<fleets::FleetRegistry>,
    metrics: Arc<metrics::Metrics>,
    /// The sum of every [`response_limit::ResponseReservation`].
    response_byte_count: Arc<AtomicUsize>,
    snapshot_copies: snapshot::Copies,
    snapshots: snapshot::Snapshots,
    statistics: statistics::StatisticsHandle,
    status_probe: cluster_status::StatusProbe,
    submitted_weights: Arc<folkring_gateway::intake::ClassWeights>,
}

/// Starts serving. The caller must be inside a tokio runtime and must drive the returned [`FrontEnd`]; dropping it
/// closes the listener.
pub fn start_front_end(config: FrontEndConfig) -> anyhow::Result<FrontEnd> {
    let verifier = Verifier::new(&config.cluster.token_public_keys)?;
    let metrics = Arc::new(metrics::Metrics::new());
    let fleets = Arc::new(fleets::FleetRegistry::default());
    let (mut front_end, core, log_events) = core_link::create_link(metrics.clone());
    let node_directory = config.machine.node_directory(config.node_id);
    let (statistics_link, statistics, exchange_statistics) =
        statistics::create_task(config.node_id, node_directory.clone(), fleets.clone(), core.view.clone());
    front_end.statistics = Some(statistics_link);
    let (background, release_steps) = background::Background::new(config.worker_thread_count);
    let authenticator = auth::Authenticator::new(verifier, core.view.clone(), fleets.clone());
    let service = Arc::new(Service {
        authenticator,
        background,
        cluster: config.cluster,
        core,
        feed: feed::Feed::default(),
        fleets,
        metrics,
        response_byte_count: Arc::default(),
        snapshot_copies: snapshot::Copies::new(node_directory),
        snapshots: snapshot::Snapshots::default(),
        statistics,
        status_probe: cluster_status::StatusProbe::new(config.machine),
        submitted_weights: Arc::default(),
    });

    // A socket belongs to the runtime that registered it.
    let listener = config.listener.into_std()?;
    let serve = async move {
        let listener = TcpListener::from_std(listener).expect("the listener was registered before");
        // The first map brings the revocations.
        if service.core.view.clone().wait_for(|view| view.map.version > 0).await.is_err() {
            return;
        }
        tokio::spawn(release_steps);
        tokio::spawn(exchange_statistics);
        let tls = config.tls.map(TlsAcceptor::from);
        let acceptor = tokio::spawn(listener::accept_connections(listener, tls, service.clone()));
        feed::publish_frames(&service, log_events).await;
        acceptor.abort();
    };
    if config.worker_thread_count == 0 {
        tokio::spawn(serve);
    } else {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(config.worker_thread_count)
            .thread_name("gateway-worker")
            .enable_all()
            .build()
            .context("cannot start the gateway's worker threads")?;
        std::thread::Builder::new().spawn(move || runtime.block_on(runtime.spawn(serve)))?;
    }
    Ok(front_end)
}
