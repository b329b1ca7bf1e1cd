//! The first start of a cluster, for manifests that stay applied. See `journal/declared-first-start.md`.
//!
//! Machines that have lost their disks cannot tell that from a first start, so the evidence must be elsewhere: in the
//! operator's directory. Each empty *founder*, a machine with a sequencer or a replica, draws a random id for its volume
//! and waits. `cluster bootstrap` records one volume of each founder, and then permits only those to start as new. An
//! emptied machine draws another id, so no repetition of the command reaches it.

mod command;
mod machine;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use folkring_wire::map::MachineAddress;
use folkring_wire::{ClusterMap, MachineId, Role};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use uuid::Uuid;

pub use self::command::bootstrap_cluster;
pub use self::machine::{is_empty_founder, wait_for_bootstrap};
use crate::hosts::MIN_PORT_COUNT;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_MESSAGE_BYTES: u64 = 1 << 10;

/// A line of JSON, sent with mutual TLS to the port of [`get_bootstrap_port`]. The reply is the id of the machine's volume.
#[derive(Deserialize, Serialize)]
struct Request {
    cluster_id: Uuid,
    permitted_volume_id: Option<Uuid>,
}

/// The last port that the machine reserves. On a node's port, commands would take the listener for a node of another release.
fn get_bootstrap_port(address: &MachineAddress) -> u16 {
    address.client_port.saturating_add(MIN_PORT_COUNT as u16 - 1)
}

fn list_founders(map: &ClusterMap) -> BTreeSet<MachineId> {
    let nodes = map.nodes.values().filter(|node| matches!(node.role, Role::Sequencer | Role::Shard(_)));
    nodes.map(|node| node.machine_id).collect()
}

async fn write_message(stream: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> Result<()> {
    stream.write_all((serde_json::to_string(message)? + "\n").as_bytes()).await?;
    Ok(stream.flush().await?)
}

async fn read_message<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> Result<T> {
    let mut line = String::new();
    BufReader::new(stream.take(MAX_MESSAGE_BYTES)).read_line(&mut line).await?;
    Ok(serde_json::from_str(&line)?)
}
