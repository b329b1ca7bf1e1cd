//! The byte streams under a link: Unix sockets inside a host, and TCP with mutual TLS between hosts.
//!
//! Unix sockets have names in Linux's abstract namespace. Such a name does not depend on the length of
//! the data directory's path and disappears with its process. It has no file mode either, so both ends
//! check the user id of their peer.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use folkring_tcp::{ATTEMPT_DELAY, DelayedAckStream, connect_to_any, resolve_host};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags, sockopt};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, BufReader, Interest, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream, UnixListener, UnixStream};

use crate::tls::MachineCredentials;

/// A connection fails when sent data stays unacknowledged for this long. Without the limit, TCP's
/// exponential backoff would keep a link silent for about as long again as a partition has lasted.
pub const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(1500);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);
/// `rustls` reads 4 KiB at a time; this buffer turns those reads into one system call.
const TLS_READ_BUFFER_BYTES: usize = 64 << 10;
const LISTEN_BACKLOG: u32 = 4096;

pub trait Socket: AsyncRead + AsyncWrite + Send {}
impl<T: AsyncRead + AsyncWrite + Send> Socket for T {}
pub type Stream = Pin<Box<dyn Socket>>;

/// Where a node listens.
#[derive(Clone, Debug)]
pub enum Address {
    Local { socket_name: String },
    Remote { host: String, port: u16, machine_id: u32 },
}

impl Address {
    /// Waits for the first lookup of the host's name, which no timeout may include. [`connect`] reports a failure.
    pub async fn wait_for_name_lookup(&self) {
        if let Self::Remote { host, .. } = self {
            let _ = resolve_host(host).await;
        }
    }
}

pub enum Listener {
    Local(UnixListener),
    Remote(TcpListener, MachineCredentials),
}

/// A connection whose peer has not been authenticated yet.
pub enum Accepted {
    Local(UnixStream),
    Remote(TcpStream, MachineCredentials),
}

impl Listener {
    pub fn bind_local(socket_name: &str) -> io::Result<Self> {
        UnixListener::bind(format!("\0{socket_name}")).map(Self::Local)
    }

    pub async fn accept(&self) -> io::Result<Accepted> {
        Ok(match self {
            Self::Local(listener) => Accepted::Local(listener.accept().await?.0),
            Self::Remote(listener, credentials) => {
                Accepted::Remote(listener.accept().await?.0, credentials.clone())
            }
        })
    }
}

impl Accepted {
    /// Also returns the machine id of a remote peer.
    pub async fn authenticate_peer(self) -> io::Result<(Stream, Option<u32>)> {
        match self {
            Self::Local(stream) => Ok((LocalStream::authenticate_peer(stream)?, None)),
            Self::Remote(stream, credentials) => {
                let (stream, machine_id) = credentials.accept_link(configure_tcp(stream)?).await?;
                Ok((Box::pin(stream), Some(machine_id)))
            }
        }
    }
}

/// Binds a TCP listener that a restarted process can bind again at once.
pub fn bind_tcp(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    if address.is_ipv6() {
        sockopt::set_ipv6_v6only(&socket, false)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Opens an authenticated stream to `address`. The caller limits the time.
pub async fn connect(address: &Address, credentials: Option<&MachineCredentials>) -> io::Result<Stream> {
    match address {
        Address::Local { socket_name } => {
            LocalStream::authenticate_peer(UnixStream::connect(format!("\0{socket_name}")).await?)
        }
        Address::Remote { host, port, machine_id } => {
            let credentials = credentials
                .ok_or_else(|| io::Error::other(format!("no certificate for a link to {host}")))?;
            let stream = configure_tcp(connect_tcp(host, *port).await?)?;
            Ok(Box::pin(credentials.connect_link(*machine_id, stream).await?))
        }
    }
}

async fn connect_tcp(host: &str, port: u16) -> io::Result<TcpStream> {
    let addresses = resolve_host(host).await?;
    // The kernel repeats a lost SYN only after 1 s, so further attempts start beside the first.
    let interval = ATTEMPT_DELAY * addresses.len().max(1) as u32;
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.push(connect_to_any(&addresses, port));
        if let Ok(Some(result)) = tokio::time::timeout(interval, attempts.next()).await {
            return result;
        }
    }
}

/// BBR, the default of some hosts, spreads each batch over time; see `journal/batch-ticks.md`. Every Linux kernel
/// has Reno. If an administrator has restricted it, the failure only costs latency.
pub fn select_congestion_control(stream: &TcpStream) {
    let _ = sockopt::set_tcp_congestion(stream, "reno");
}

/// Linux otherwise repeats the last packet of a batch only after 200 ms. Before version 6.15 the call fails, which only
/// costs latency. The value exceeds the 40 ms for which a peer can delay its acknowledgement.
fn shorten_retransmission_timeout(stream: &TcpStream) {
    const TCP_RTO_MIN_US: libc::c_int = 45;
    set_tcp_option(stream, TCP_RTO_MIN_US, 50_000);
}

/// The kernel otherwise accepts megabytes for each client that does not read, and they cost CPU time and memory. This
/// does not limit the data in flight.
pub fn limit_unsent_bytes(stream: &TcpStream) {
    set_tcp_option(stream, libc::TCP_NOTSENT_LOWAT, 128 << 10);
}

/// Makes the kernel close `stream` when its peer acknowledges no data for `timeout`, or keeps its receive window closed for that
/// long. An idle connection gets a probe every `KEEPALIVE_INTERVAL`, and closes once a probe is unanswered and `timeout` has passed.
pub fn limit_peer_silence(stream: &TcpStream, timeout: Duration) -> io::Result<()> {
    sockopt::set_tcp_user_timeout(stream, timeout.as_millis() as u32)?;
    sockopt::set_socket_keepalive(stream, true)?;
    sockopt::set_tcp_keepidle(stream, KEEPALIVE_INTERVAL)?;
    Ok(sockopt::set_tcp_keepintvl(stream, KEEPALIVE_INTERVAL)?)
}

fn set_tcp_option(stream: &TcpStream, option: libc::c_int, value: libc::c_int) {
    let (descriptor, length) =
        (std::os::fd::AsRawFd::as_raw_fd(stream), size_of_val(&value) as libc::socklen_t);
    // SAFETY: `stream` keeps `descriptor` open, and the pointer is valid for `length` bytes.
    unsafe { libc::setsockopt(descriptor, libc::IPPROTO_TCP, option, (&raw const value).cast(), length) };
}

fn configure_tcp(stream: TcpStream) -> io::Result<BufReader<DelayedAckStream>> {
    stream.set_nodelay(true)?;
    select_congestion_control(&stream);
    shorten_retransmission_timeout(&stream);
    limit_peer_silence(&stream, ACKNOWLEDGEMENT_TIMEOUT)?;
    Ok(BufReader::with_capacity(TLS_READ_BUFFER_BYTES, DelayedAckStream(stream)))
}

/// Registers `descriptor` with the runtime for `interest` only.
pub(crate) fn register_descriptor(descriptor: OwnedFd, interest: Interest) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: an `OwnedFd` keeps the same descriptor open until it is dropped, and no caller replaces it.
    Ok(unsafe { AsyncFd::register_with_interest(descriptor, interest) }?)
}

/// A Unix stream that subscribes to write readiness only while its socket is full.
///
/// `tokio::net::UnixStream` subscribes permanently, and Linux then wakes the sender each time that the
/// receiver reads. See `journal/node-event-loop.md`.
struct LocalStream {
    socket: AsyncFd<OwnedFd>,
    /// A duplicate of `socket`, because a descriptor can be registered only once.
    write_registration: Option<AsyncFd<OwnedFd>>,
}

impl LocalStream {
    fn authenticate_peer(stream: UnixStream) -> io::Result<Stream> {
        let (own_user_id, peer_user_id) = (rustix::process::geteuid().as_raw(), stream.peer_cred()?.uid());
        if peer_user_id != own_user_id {
            return Err(io::Error::other(format!("peer has user id {peer_user_id}, expected {own_user_id}")));
        }
        let socket = register_descriptor(OwnedFd::from(stream.into_std()?), Interest::READABLE)?;
        Ok(Box::pin(Self { socket, write_registration: None }))
    }
}

impl AsyncRead for LocalStream {
    fn poll_read(self: Pin<&mut Self>, task: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        loop {
            let mut readiness = ready!(self.socket.poll_read_ready(task))?;
            // SAFETY: `recv` only writes initialized bytes, so it de-initializes none.
            let unfilled = unsafe { buffer.unfilled_mut() };
            match rustix::net::recv(&self.socket, unfilled, RecvFlags::empty()) {
                Err(Errno::AGAIN) => readiness.clear_ready(),
                Err(error) => return Poll::Ready(Err(error.into())),
                Ok(((filled, unused), _)) => {
                    let byte_count = filled.len();
                    // A short read has drained the socket, which saves the call that would return EAGAIN.
                    if byte_count > 0 && !unused.is_empty() {
                        readiness.clear_ready();
                    }
                    // SAFETY: `recv` initialized the first `byte_count` unfilled bytes.
                    unsafe { buffer.assume_init(byte_count) };
                    buffer.advance(byte_count);
                    return Poll::Ready(Ok(()));
                }
            }
        }
    }
}

impl AsyncWrite for LocalStream {
    fn poll_write(mut self: Pin<&mut Self>, task: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        loop {
            let readiness = match &self.write_registration {
                Some(registration) => Some(ready!(registration.poll_write_ready(task))?),
                None => None,
            };
            match (rustix::net::send(&self.socket, bytes, SendFlags::NOSIGNAL), readiness) {
                (Err(Errno::AGAIN), Some(mut readiness)) => readiness.clear_ready(),
                (Err(Errno::AGAIN), None) => {
                    let duplicate = self.socket.get_ref().try_clone()?;
                    self.write_registration = Some(register_descriptor(duplicate, Interest::WRITABLE)?);
                }
                (result, _) => {
                    if result == Ok(bytes.len()) {
                        self.write_registration = None;
                    }
                    return Poll::Ready(Ok(result?));
                }
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _task: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _task: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(rustix::net::shutdown(&self.socket, rustix::net::Shutdown::Write)?))
    }
}
