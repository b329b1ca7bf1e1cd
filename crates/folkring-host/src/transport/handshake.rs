//! Opening a connection.
//!
//! The socket layer authenticates the peer's host. Ports and hosts get reused, however, so each side then
//! states its cluster, restore epoch and node id, and checks what the other side states. It also states its
//! [`PeerVersions`], which the transport compares, because the cluster version can rise during the handshake.

use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::frame::{FrameWriter, HEADER_BYTES, WIRE_VERSION, get_frame_length, take_payload};
use super::socket::{self, Accepted, Address, Listener, Stream};
use super::versions::{PeerVersions, VersionConflict};
use super::{Channel, LinkKey, NodeId};
use crate::tls::MachineCredentials;

/// The limit for connecting, TLS and the exchange of hellos together.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// Beyond this number of unfinished handshakes, new connections wait in the listener's backlog.
const MAX_PENDING_HANDSHAKES: usize = 512;
const MAX_HELLO_BYTES: usize = 1_024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// What a process states about itself.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Identity {
    pub cluster_id: u128,
    pub epoch: u32,
    pub node_id: NodeId,
    /// Random for each process. A change tells the peer that its older connections are dead.
    pub incarnation: u64,
}

/// A later release may only append fields, which this one ignores.
#[derive(Deserialize, Serialize)]
struct Hello {
    /// The first byte in every version. Version 2 had no such field, and its first byte has the high bit set.
    wire_version: u8,
    sender: Identity,
    receiver: NodeId,
    channel: Channel,
    versions: PeerVersions,
}

pub struct Established {
    pub stream: Stream,
    pub peer_incarnation: u64,
    pub versions: PeerVersions,
    /// From the peer's certificate. `None` inside a host.
    pub machine_id: Option<u32>,
}

pub enum HandshakeEvent {
    Accepted(LinkKey, Established),
    Dialed(LinkKey, Result<Established>),
}

/// Performs handshakes in tasks of their own and reports them to the transport.
pub struct Handshaker {
    pub identity: Identity,
    pub versions: Mutex<PeerVersions>,
    pub credentials: Option<MachineCredentials>,
    pub events: mpsc::Sender<HandshakeEvent>,
}

impl Handshaker {
    /// Connects to `key.peer`. `address` is `None` if the cluster map lacks that node.
    pub async fn dial_peer(self: Arc<Self>, key: LinkKey, address: Option<Address>) {
        if let Some(address) = &address {
            address.wait_for_name_lookup().await;
        }
        let result = limit_handshake(async {
            let address = address.context("the node is not in the cluster map")?;
            let mut stream = (socket::connect(&address, self.credentials.as_ref()).await)
                .with_context(|| format!("cannot connect to {address:?}"))?;
            self.write_hello(&mut stream, key).await?;
            let hello = read_hello(&mut stream).await.map_err(|error| match is_disconnect(&error) {
                true => error.context(VersionConflict::NoHello),
                false => error,
            })?;
            self.check_hello(&hello)?;
            let node_id = hello.sender.node_id;
            ensure!(node_id == key.peer, "{address:?} belongs to {node_id:?}, expected {:?}", key.peer);
            let machine_id =
                if let Address::Remote { machine_id, .. } = address { Some(machine_id) } else { None };
            Ok(Established {
                stream,
                peer_incarnation: hello.sender.incarnation,
                versions: hello.versions,
                machine_id,
            })
        });
        let _ = self.events.send(HandshakeEvent::Dialed(key, result.await)).await;
    }

    pub async fn accept_connections(self: Arc<Self>, listener: Listener) {
        let mut handshakes = JoinSet::new();
        loop {
            while handshakes.try_join_next().is_some() {}
            if handshakes.len() >= MAX_PENDING_HANDSHAKES {
                handshakes.join_next().await;
            }
            match listener.accept().await {
                Ok(accepted) => drop(handshakes.spawn(self.clone().answer_peer(accepted))),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn answer_peer(self: Arc<Self>, accepted: Accepted) {
        let result = limit_handshake(async {
            let (mut stream, machine_id) = accepted.authenticate_peer().await?;
            let hello = read_hello(&mut stream).await?;
            let key = LinkKey { peer: hello.sender.node_id, channel: hello.channel };
            // The answer precedes the check, so that both sides can log the reason for a refusal.
            self.write_hello(&mut stream, key).await?;
            self.check_hello(&hello)?;
            let (peer_incarnation, versions) = (hello.sender.incarnation, hello.versions);
            Ok(HandshakeEvent::Accepted(key, Established { stream, peer_incarnation, versions, machine_id }))
        });
        match result.await {
            Ok(event) => drop(self.events.send(event).await),
            // A tool that has its answer from another node abandons its other handshakes.
            Err(error) if is_disconnect(&error) => {}
            Err(error) => tracing::warn!(error = format!("{error:#}"), "refused a connection"),
        }
    }

    async fn write_hello(&self, stream: &mut Stream, key: LinkKey) -> Result<()> {
        let mut writer = FrameWriter::default();
        writer.push_message(&Hello {
            wire_version: WIRE_VERSION,
            sender: self.identity,
            receiver: key.peer,
            channel: key.channel,
            versions: self.lock_versions().clone(),
        })?;
        stream.write_all(writer.get_unwritten_bytes()).await?;
        Ok(stream.flush().await?)
    }

    pub fn lock_versions(&self) -> std::sync::MutexGuard<'_, PeerVersions> {
        self.versions.lock().expect("no holder of the lock panics")
    }

    fn check_hello(&self, hello: &Hello) -> Result<()> {
        let (own, peer) = (&self.identity, &hello.sender);
        ensure!(
            peer.cluster_id == own.cluster_id,
            "peer has cluster_id {:032x}, expected {:032x}",
            peer.cluster_id,
            own.cluster_id
        );
        ensure!(peer.epoch == own.epoch, "peer has epoch {}, expected {}", peer.epoch, own.epoch);
        ensure!(hello.receiver == own.node_id, "peer addresses {:?}, not {:?}", hello.receiver, own.node_id);
        Ok(())
    }
}

fn is_disconnect(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(ErrorKind::BrokenPipe | ErrorKind::ConnectionReset | ErrorKind::UnexpectedEof))
}

async fn limit_handshake<T>(handshake: impl Future<Output = Result<T>>) -> Result<T> {
    (timeout(HANDSHAKE_TIMEOUT, handshake).await)
        .with_context(|| format!("no handshake within {HANDSHAKE_TIMEOUT:?}"))?
}

/// Reads exactly one frame, because the peer's first messages may follow it directly.
async fn read_hello(stream: &mut Stream) -> Result<Hello> {
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header).await?;
    let mut frame = header.to_vec();
    frame.resize(get_frame_length(&header, MAX_HELLO_BYTES)?, 0);
    stream.read_exact(&mut frame[HEADER_BYTES..]).await?;
    let payload = take_payload(&mut &frame[..])?.context("the first frame is incomplete")?;
    ensure!(payload.first() == Some(&WIRE_VERSION), "the peer runs folkring 0.2.0 or earlier");
    Ok(postcard::from_bytes(payload).map_err(super::frame::FrameError::from)?)
}
