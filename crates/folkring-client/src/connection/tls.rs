//! The client's TLS handshake. That of tonic takes the process's default provider, which a library must not set, and
//! whose first key exchange costs a gateway's client one more round trip.

use std::io;
use std::sync::Arc;

use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::verifier::GatewayVerifier;

const HTTP2_PROTOCOL: &[u8] = b"h2";

#[derive(Clone)]
pub(super) struct TlsClient {
    connector: TlsConnector,
    server_name: ServerName<'static>,
}

impl TlsClient {
    /// `host` is that of a URL. Returns `None` if it is neither a DNS name nor an IP address.
    pub fn new(host: &str, verifier: Arc<GatewayVerifier>) -> Option<Self> {
        let server_name = ServerName::try_from(host.trim_matches(['[', ']'])).ok()?.to_owned();
        let mut config = ClientConfig::builder_with_provider(folkring_tcp::build_crypto_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the provider supports the default versions")
            .dangerous()
            .with_custom_certificate_verifier(verifier)
            .with_no_client_auth();
        config.alpn_protocols.push(HTTP2_PROTOCOL.into());
        Some(Self { connector: Arc::new(config).into(), server_name })
    }

    pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(self, socket: S) -> io::Result<TlsStream<S>> {
        let stream = self.connector.connect(self.server_name, socket).await?;
        if stream.get_ref().1.alpn_protocol() != Some(HTTP2_PROTOCOL) {
            return Err(io::Error::other("the server did not negotiate HTTP/2 (ALPN h2)"));
        }
        Ok(stream)
    }
}

#[cfg(test)]
mod tests {
    use folkring_api::v1::ListGatewaysRequest;
    use folkring_host::tls::CertificateAuthority;
    use rustls::NamedGroup;
    use tokio_rustls::LazyConfigAcceptor;

    use crate::Connector;

    /// rustls sends a key share only for its first group.
    #[tokio::test]
    async fn first_key_exchange_is_x25519_without_a_default_provider() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let authority_pem = CertificateAuthority::generate().unwrap().issue_root_certificate().unwrap();
        let url = format!("https://{}", listener.local_addr().unwrap());
        let mut stub = Connector::new("token", Some(&authority_pem)).unwrap().create_stub(&url).unwrap();
        tokio::spawn(async move { stub.list_gateways(ListGatewaysRequest::default()).await });
        let socket = listener.accept().await.unwrap().0;
        let handshake = LazyConfigAcceptor::new(Default::default(), socket).await.unwrap();
        assert_eq!(handshake.client_hello().named_groups().unwrap()[0], NamedGroup::X25519);
        assert!(rustls::crypto::CryptoProvider::get_default().is_none());
    }
}
