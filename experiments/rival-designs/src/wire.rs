//! Length-prefixed postcard frames over TCP.

use anyhow::{Context, Result};
use bytes::Bytes;
use folkring_checker::event::{Commit, Operation};
use folkring_peers::processes::retry_until_started;
use folkring_peers::record::Offer;
use folkring_peers::verdict::Rejection;
use futures::{SinkExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use crate::two_phase::Message;

const MAX_FRAME_LENGTH: usize = 256 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub struct Write {
    pub tag: u64,
    #[serde(with = "postcard::fixint::le")]
    pub request_id: u128,
    pub operation: Operation,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Frame {
    Writes(Vec<Write>),
    /// Tags and results.
    Results(Vec<(u64, Result<Commit, Rejection>)>),
    /// From the leader of the shard with this index to another leader.
    Messages(usize, Vec<Message>),
    /// An encoded [`crate::store::LogBatch`].
    Append(Bytes),
    Synced {
        batch_count: u64,
    },
    Committed {
        batch_count: u64,
    },
    Subscribe {
        after_revision: u64,
    },
    /// `offers` encodes the changed offers of each of `revisions`.
    Changes {
        revisions: Vec<u64>,
        offers: Bytes,
    },
    ReadRevision,
    /// The shard's highest revision, or `None` while a transaction is in progress.
    Revision(Option<u64>),
    ReadOffers {
        page_index: usize,
    },
    /// `None` after the last page.
    Offers(Option<Vec<Offer>>),
}

pub type Connection = Framed<TcpStream, LengthDelimitedCodec>;
pub type FrameSender = mpsc::UnboundedSender<Frame>;

pub fn encode_value(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("encoding into a vector cannot fail").into()
}

pub fn create_connection(stream: TcpStream) -> Result<Connection> {
    stream.set_nodelay(true)?;
    Ok(LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_LENGTH).new_framed(stream))
}

pub async fn open_connection(address: String) -> Result<Connection> {
    let message = format!("cannot connect to {address}");
    let connect_socket = || async { Ok(TcpStream::connect(&address).await?) };
    create_connection(retry_until_started(connect_socket).await.context(message)?)
}

pub async fn call_server(connection: &mut Connection, frame: Frame) -> Result<Frame> {
    connection.send(encode_value(&frame)).await?;
    Ok(postcard::from_bytes(&connection.next().await.context("the connection closed")??)?)
}

/// Sends `outgoing` frames and passes incoming ones to `handle_frame`, until `outgoing` ends or the
/// connection fails.
pub async fn exchange_frames<F: Future>(
    connection: Connection,
    mut outgoing: mpsc::UnboundedReceiver<Frame>,
    mut handle_frame: impl FnMut(Frame) -> F,
) -> Result<()> {
    let (mut sink, mut stream) = connection.split();
    let send_frames = async {
        let mut frames = Vec::new();
        while outgoing.recv_many(&mut frames, usize::MAX).await > 0 {
            for frame in frames.drain(..) {
                sink.feed(encode_value(&frame)).await?;
            }
            sink.flush().await?;
        }
        Ok(())
    };
    let receive_frames = async {
        while let Some(bytes) = stream.next().await {
            handle_frame(postcard::from_bytes(&bytes?)?).await;
        }
        anyhow::bail!("the peer closed the connection")
    };
    tokio::select! {
        result = send_frames => result,
        result = receive_frames => result,
    }
}
