//! An empty machine that waits before it starts its nodes.

use anyhow::{Result, ensure};
use folkring_host::addresses::bind_host_port;
use folkring_host::files::{create_private_directory, read_json, write_json};
use folkring_host::machine::Machine;
use folkring_host::operator::Operator;
use folkring_host::tls::MachineCredentials;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use uuid::Uuid;

use super::{
    EXCHANGE_TIMEOUT, POLL_INTERVAL, Request, get_bootstrap_port, list_founders, read_message, write_message,
};
use crate::first_start::{has_cluster_started, has_machine_started};

const MAX_CONNECTION_COUNT: usize = 256;

/// Whether `machine` is a founder whose files do not show that the cluster has started.
pub fn is_empty_founder(machine: &Machine) -> Result<bool> {
    let map = machine.read_map()?.map;
    Ok(!map.is_local
        && !has_machine_started(machine, &map)
        && list_founders(&map).contains(&machine.machine_id))
}

/// Returns when an [empty founder](is_empty_founder) may start: as new, or because the cluster has state, from which it then
/// recovers.
pub async fn wait_for_bootstrap(machine: &Machine) -> Result<()> {
    let saved = machine.read_map()?;
    create_private_directory(&machine.data_directory)?;
    let volume_file = machine.data_directory.join("volume.json");
    let volume_id = read_json(&volume_file).unwrap_or_else(|_| Uuid::from_u128(rand::random()));
    write_json(&volume_file, &volume_id)?;
    let address = &saved.map.machines[&machine.machine_id].address;
    let listener = bind_host_port(&address.host, get_bootstrap_port(address))?;
    let credentials = machine.bundle.read_credentials(machine.machine_id)?;
    let responder = Responder { credentials, cluster_id: saved.cluster_id, volume_id };
    tokio::select! {
        () = responder.wait_for_permission(listener) => machine.mark_first_start(&saved.map),
        result = wait_for_cluster_state(machine) => result,
    }
}

/// The bundle is read again each time, because a newer one may name the machines that have the state.
async fn wait_for_cluster_state(machine: &Machine) -> Result<()> {
    loop {
        let machine = machine.clone();
        let check_cluster =
            move || has_cluster_started(Operator::new(&machine.bundle, machine.read_map()?.map)?);
        if tokio::task::spawn_blocking(check_cluster).await?? {
            return Ok(());
        }
        sleep(POLL_INTERVAL).await;
    }
}

struct Responder {
    credentials: MachineCredentials,
    cluster_id: Uuid,
    volume_id: Uuid,
}

impl Responder {
    async fn wait_for_permission(&self, listener: TcpListener) {
        let mut exchanges = FuturesUnordered::new();
        loop {
            tokio::select! {
                result = listener.accept(), if exchanges.len() < MAX_CONNECTION_COUNT => match result {
                    Ok((socket, _)) => exchanges.push(timeout(EXCHANGE_TIMEOUT, self.answer_request(socket))),
                    Err(_) => sleep(POLL_INTERVAL).await,
                },
                Some(result) = exchanges.next() => if matches!(result, Ok(Ok(true))) {
                    return;
                },
            }
        }
    }

    /// Returns whether the request permits this volume.
    async fn answer_request(&self, socket: TcpStream) -> Result<bool> {
        let (mut stream, _) = self.credentials.accept_link(socket).await?;
        let Request { cluster_id, permitted_volume_id } = read_message(&mut stream).await?;
        ensure!(cluster_id == self.cluster_id, "the request is for cluster {cluster_id}");
        write_message(&mut stream, &self.volume_id).await?;
        Ok(permitted_volume_id == Some(self.volume_id))
    }
}
