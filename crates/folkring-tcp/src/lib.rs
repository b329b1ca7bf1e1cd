//! Opens TCP connections for nodes, clients and commands, whenever a name has any reachable address.
//!
//! See `journal/bugs/silent-name-server.md`.

mod delayed_ack;
mod resolver;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustls::NamedGroup;
use rustls::crypto::CryptoProvider;
use tokio::net::TcpStream;

pub use self::delayed_ack::DelayedAckStream;
pub use self::resolver::resolve_host;

/// The connection attempt delay of RFC 8305.
pub const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// The provider's own first key exchange is P-384, for which ring has only generic code; see `journal/library-assumptions.md`.
pub fn build_crypto_provider() -> CryptoProvider {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with only a C compiler")]
    let mut provider = rustls::crypto::ring::default_provider();
    provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::X25519);
    provider
}

/// Returns the first connection that opens. The attempt for an address starts when the previous one has failed or has
/// lasted for [`ATTEMPT_DELAY`]. The caller limits the time.
pub async fn connect_to_any(addresses: &[IpAddr], port: u16) -> io::Result<TcpStream> {
    let (mut remaining, mut attempts) = (addresses.iter(), FuturesUnordered::new());
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the host has no address");
    loop {
        attempts.extend(remaining.next().map(|&address| TcpStream::connect(SocketAddr::new(address, port))));
        tokio::select! {
            result = attempts.next() => match result {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(ATTEMPT_DELAY), if remaining.len() > 0 => {}
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn connects_to_an_address_after_one_that_is_silent_and_one_that_refuses() {
        let [silent, refusing, reachable] = [2, 3, 4].map(|last| IpAddr::from([127, 0, 0, last]));
        let listener = TcpListener::bind((reachable, 0)).await.unwrap();
        let port = listener.local_addr().unwrap().port();
        // Linux drops the SYNs for a listener whose backlog is full.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((silent, port).into()).unwrap();
        let _full_listener = socket.listen(0).unwrap();
        let _queued_stream = TcpStream::connect((silent, port)).await.unwrap();
        assert!(timeout(ATTEMPT_DELAY * 2, connect_to_any(&[silent], port)).await.is_err());

        let addresses = [silent, refusing, reachable];
        let stream = timeout(Duration::from_secs(30), connect_to_any(&addresses, port)).await;
        assert_eq!(stream.unwrap().unwrap().peer_addr().unwrap().ip(), reachable);
        let error = connect_to_any(&[refusing], port).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
