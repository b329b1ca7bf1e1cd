//! One authenticated gRPC connection to one gateway, without retries.

mod credentials;
mod keepalive;
mod progress;
mod tls;
mod verifier;

use std::io;
use std::net::IpAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use folkring_api::MAX_RESPONSE_BYTES;
use folkring_api::v1::clearing_house_client::ClearingHouseClient;
use folkring_api::v1::{GatewayList, Reason};
use folkring_tcp::{connect_to_any, resolve_host};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio_util::either::Either;
use tokio_util::io::InspectReader;
use tonic::client::Grpc;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, Endpoint, Uri};

pub use self::credentials::CredentialSource;
pub(crate) use self::credentials::decode_subject;
use self::credentials::{Credential, parse_token};
use self::keepalive::{KEEPALIVE_INTERVAL, KeepaliveReader};
pub(crate) use self::progress::MessageProgress;
use self::tls::TlsClient;
use self::verifier::GatewayVerifier;
use crate::{Error, Result};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// hyper's timeout cannot be disabled. [`KeepaliveReader`] replaces it.
const PING_ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(365 * 86_400);
const WINDOW_BYTES: u32 = 4 << 20;
/// On a slow link, a large HTTP/2 frame delays the connection's other calls. This is the protocol's minimum.
const MAX_FRAME_BYTES: u32 = 16 << 10;

/// The generated gRPC client. Clones share one connection.
pub type Stub = ClearingHouseClient<InterceptedService<Channel, BearerToken>>;

#[derive(Clone)]
pub struct BearerToken(Arc<Credential<AsciiMetadataValue>>);

impl Interceptor for BearerToken {
    fn call(&mut self, mut request: tonic::Request<()>) -> Result<tonic::Request<()>, tonic::Status> {
        request.metadata_mut().insert("authorization", self.0.read_value());
        Ok(request)
    }
}

/// The credentials from which connections are made.
#[derive(Clone)]
pub struct Connector {
    token: BearerToken,
    /// Without configured authorities, the first `https` endpoint loads those of the system, if it has any.
    verifier: Arc<OnceLock<Option<Arc<GatewayVerifier>>>>,
}

impl Connector {
    /// Without `ca_certificate_pem`, `https` endpoints are verified against the system's authorities.
    pub fn new(token: &str, ca_certificate_pem: Option<&str>) -> Result<Self> {
        let authorities = ca_certificate_pem.map(|pem| pem.to_owned().into());
        Self::from_sources(&token.to_owned().into(), authorities.as_ref())
    }

    /// Like [`Self::new`], for credentials that may be in files.
    pub fn from_sources(token: &CredentialSource, authorities: Option<&CredentialSource>) -> Result<Self> {
        let verifier = authorities.map(GatewayVerifier::open).transpose()?;
        Ok(Self {
            token: BearerToken(Credential::open(token, parse_token)?),
            verifier: Arc::new(
                verifier.map_or_else(OnceLock::new, |verifier| Some(Arc::new(verifier)).into()),
            ),
        })
    }

    /// Creates a stub with a connection of its own, which opens on first use and reopens after a failure.
    /// Requires a Tokio runtime.
    pub fn create_stub(&self, url: &str) -> Result<Stub> {
        Ok(self.wrap_channel(self.create_channel(url)?))
    }

    /// Like [`Self::create_stub`], for one streaming call.
    pub(crate) fn create_monitored_stub(&self, url: &str, progress: &MessageProgress) -> Result<Stub> {
        Ok(self.wrap_channel(self.create_counting_channel(url, progress.byte_count.clone())?))
    }

    /// Like [`Self::create_monitored_stub`], for a call with a codec of its own.
    pub(crate) fn create_monitored_client(
        &self,
        url: &str,
        progress: &MessageProgress,
    ) -> Result<Grpc<InterceptedService<Channel, BearerToken>>> {
        let channel = self.create_counting_channel(url, progress.byte_count.clone())?;
        let client = Grpc::new(InterceptedService::new(channel, self.token.clone()));
        Ok(client.max_decoding_message_size(MAX_RESPONSE_BYTES))
    }

    /// The `authorization` header that the next call would send.
    pub(crate) fn read_token(&self) -> AsciiMetadataValue {
        self.token.0.read_value()
    }

    /// Awaits a call that has not started. Its denial is transient if the token has been replaced meanwhile.
    pub(crate) async fn await_call<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let token = self.read_token();
        call.await
            .map_err(|error| if self.read_token() == token { error } else { Error::from_open_stream(error) })
    }

    /// A connector that sends `token`, a result of [`Self::read_token`], whatever the token file holds later.
    pub(crate) fn pin_token(&self, token: AsciiMetadataValue) -> Self {
        Self { token: BearerToken(Credential::from_value(token, parse_token)), ..self.clone() }
    }

    /// Refuses the certificates of the machines that `list` has as removed in later handshakes. Returns whether one of them was accepted so far.
    pub(crate) fn add_removed_machines(&self, list: &GatewayList) -> bool {
        matches!(self.verifier.get(), Some(Some(verifier)) if verifier.add_removed_machines(list))
    }

    /// Creates a connection that stubs with different tokens can share.
    pub fn create_channel(&self, url: &str) -> Result<Channel> {
        self.create_counting_channel(url, Arc::default())
    }

    pub(crate) fn create_counting_channel(
        &self,
        url: &str,
        received_byte_count: Arc<AtomicUsize>,
    ) -> Result<Channel> {
        let uri = parse_endpoint(url)?.uri().clone();
        let tls =
            (uri.scheme_str() == Some("https")).then(|| self.create_tls_client(url, &uri)).transpose()?;
        // tonic adds its own TLS to an `https` endpoint. This one's address is unused, and requests name the origin.
        let endpoint = Endpoint::from_static("http://localhost").origin(uri.clone());
        let sockets = tower::service_fn(move |_: Uri| {
            let (uri, tls, byte_count) = (uri.clone(), tls.clone(), received_byte_count.clone());
            async move {
                let (reader, writer) = open_socket(&uri).await?.into_split();
                let reader = InspectReader::new(KeepaliveReader::new(reader), move |bytes| {
                    byte_count.fetch_add(bytes.len(), Relaxed);
                });
                let socket = tokio::io::join(reader, writer);
                io::Result::Ok(TokioIo::new(match tls {
                    Some(tls) => Either::Left(tls.connect(socket).await?),
                    None => Either::Right(socket),
                }))
            }
        });
        Ok(endpoint
            .connect_timeout(CONNECT_TIMEOUT)
            .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
            .keep_alive_while_idle(true)
            .keep_alive_timeout(PING_ACKNOWLEDGEMENT_TIMEOUT)
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(2 * WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES)
            .connect_with_connector_lazy(sockets))
    }

    fn create_tls_client(&self, url: &str, uri: &Uri) -> Result<TlsClient> {
        let verifier = self.verifier.get_or_init(|| GatewayVerifier::from_system().map(Arc::new)).clone();
        let verifier =
            verifier.ok_or_else(|| reject_url(url, "needs a CA certificate, because the system has none"))?;
        TlsClient::new(uri.host().unwrap_or_default(), verifier)
            .ok_or_else(|| reject_url(url, "has no valid host name"))
    }

    /// Creates a stub that sends this connector's token over `channel`.
    pub fn wrap_channel(&self, channel: Channel) -> Stub {
        ClearingHouseClient::with_interceptor(channel, self.token.clone())
            .max_decoding_message_size(MAX_RESPONSE_BYTES)
    }
}

async fn open_socket(uri: &Uri) -> io::Result<TcpStream> {
    let port = uri.port_u16().unwrap_or(if uri.scheme_str() == Some("https") { 443 } else { 80 });
    let socket = connect_to_any(&resolve_host(uri.host().unwrap_or_default()).await?, port).await?;
    socket.set_nodelay(true)?;
    // BBR, the default of some systems, spreads the packets of one message over time.
    #[cfg(target_os = "linux")]
    let _ = rustix::net::sockopt::set_tcp_congestion(&socket, "reno");
    Ok(socket)
}

/// Waits for the first lookup of the host in `url`, which can take longer than any timeout. A connection reports its failure.
pub(crate) async fn wait_for_name_lookup(url: &str) {
    if let Ok(uri) = url.parse::<Uri>() {
        let _ = resolve_host(uri.host().unwrap_or_default()).await;
    }
}

fn reject_url(url: &str, cause: &str) -> Error {
    Error::new(Reason::InvalidArgument, format!("endpoint {url:?} {cause}"))
}

/// Fails unless a token may be sent to `url`.
pub(crate) fn parse_endpoint(url: &str) -> Result<Endpoint> {
    let endpoint = Endpoint::from_shared(url.to_owned()).map_err(|_| reject_url(url, "is not a URL"))?;
    match endpoint.uri().scheme_str() {
        Some("https") => Ok(endpoint),
        Some("http") if endpoint.uri().host().is_some_and(is_loopback_host) => Ok(endpoint),
        Some("http") => Err(reject_url(url, "would send the token unencrypted; use https://")),
        _ => Err(reject_url(url, "must start with https://, or with http:// on loopback")),
    }
}

fn is_loopback_host(host: &str) -> bool {
    host == "localhost"
        || host.trim_matches(['[', ']']).parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

/// Awaits one gRPC response or stream message.
pub(crate) async fn await_response<T>(
    timeout: Duration,
    call: impl Future<Output = Result<T, tonic::Status>>,
) -> Result<T> {
    match tokio::time::timeout(timeout, call).await {
        Ok(result) => Ok(result?),
        Err(_) => Err(Error::new(Reason::Timeout, format!("no response within {timeout:.1?}"))),
    }
}
