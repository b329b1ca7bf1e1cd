//! `folkring cluster bootstrap`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use folkring_host::files::{read_json, write_json};
use folkring_host::tls::MachineCredentials;
use folkring_tcp::{connect_to_any, resolve_host};
use folkring_wire::map::MachineAddress;
use folkring_wire::{ClusterMap, MachineId};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{
    EXCHANGE_TIMEOUT, POLL_INTERVAL, Request, get_bootstrap_port, list_founders, read_message, write_message,
};
use crate::directory::ClusterDirectory;
use crate::first_start::has_cluster_started;

type VolumeIds = BTreeMap<MachineId, Uuid>;

/// The contents of `bootstrap.json`.
#[derive(Default, Deserialize, Serialize)]
struct Record {
    /// Empty until every founder has answered, and constant from then on.
    volume_ids: VolumeIds,
    /// From then on the command permits nothing, so not even an old copy of a volume starts as new.
    is_complete: bool,
}

/// Starts a new cluster whose machines wait for that. Returns false if it had started before.
pub fn bootstrap_cluster(directory: &ClusterDirectory, timeout: Duration) -> Result<bool> {
    // A copy of the bundle would not keep the record.
    directory.read_secret("ca.key")?;
    let map = directory.read_map()?;
    ensure!(!map.is_local, "a local cluster needs no bootstrap; run `folkring cluster start`");
    let (record_file, deadline) = (directory.path().join("bootstrap.json"), Instant::now() + timeout);
    let mut has_permitted = false;
    loop {
        let lock = directory.acquire_lock()?;
        let mut record: Record =
            if record_file.try_exists()? { read_json(&record_file)? } else { Record::default() };
        if record.is_complete {
            return Ok(has_permitted);
        }
        if has_cluster_started(directory.open_operator()?)? {
            write_json(&record_file, &Record { is_complete: true, ..record })?;
            return Ok(has_permitted);
        }
        let volume_ids = exchange_requests(directory, &map, &record.volume_ids)?;
        has_permitted |=
            volume_ids.iter().any(|(id, volume_id)| record.volume_ids.get(id) == Some(volume_id));
        if record.volume_ids.is_empty() && volume_ids.len() == list_founders(&map).len() {
            record.volume_ids = volume_ids;
            write_json(&record_file, &record)?;
            continue;
        }
        if Instant::now() >= deadline {
            bail!(
                "the cluster has not started within {timeout:?}: {}",
                describe_delay(&map, &record, &volume_ids)
            );
        }
        drop(lock);
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn describe_delay(map: &ClusterMap, record: &Record, volume_ids: &VolumeIds) -> String {
    let format_hosts = |is_selected: &dyn Fn(&MachineId) -> bool| {
        let machine_ids = list_founders(map).into_iter().filter(is_selected);
        Vec::from_iter(machine_ids.map(|id| format!("{id} ({})", map.machines[&id].address.host))).join(", ")
    };
    if record.volume_ids.is_empty() {
        let hosts = format_hosts(&|id| !volume_ids.contains_key(id));
        return format!(
            "machines {hosts} do not run `folkring machine --await-bootstrap` on an empty data directory"
        );
    }
    match format_hosts(&|id| {
        volume_ids.get(id).is_some_and(|volume_id| record.volume_ids.get(id) != Some(volume_id))
    }) {
        hosts if hosts.is_empty() => "it has no leader; `folkring cluster status` says why".to_owned(),
        hosts => format!(
            "machines {hosts} have lost the volumes with which they were permitted to start; restore a backup, or create \
             a new cluster with `folkring cluster init`"
        ),
    }
}

/// Sends each founder its entry of `permitted_ids`, if it has one. Returns the volumes of those that are waiting.
fn exchange_requests(
    directory: &ClusterDirectory,
    map: &ClusterMap,
    permitted_ids: &VolumeIds,
) -> Result<VolumeIds> {
    let cluster_id = directory.read_config()?.cluster_id;
    let credentials = directory.get_bundle().read_credentials(map.get_first_machine_id())?;
    let exchanges = list_founders(map).into_iter().map(async |machine_id| {
        let request = Request { cluster_id, permitted_volume_id: permitted_ids.get(&machine_id).copied() };
        let address = &map.machines[&machine_id].address;
        Some((machine_id, send_request(&credentials, machine_id, address, &request).await.ok()?))
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(runtime.block_on(join_all(exchanges)).into_iter().flatten().collect())
}

async fn send_request(
    credentials: &MachineCredentials,
    machine_id: MachineId,
    address: &MachineAddress,
    request: &Request,
) -> Result<Uuid> {
    let ip_addresses = resolve_host(&address.host).await?;
    let exchange = async {
        let socket = connect_to_any(&ip_addresses, get_bootstrap_port(address)).await?;
        let mut stream = credentials.connect_link(machine_id.0, socket).await?;
        write_message(&mut stream, request).await?;
        read_message(&mut stream).await
    };
    tokio::time::timeout(EXCHANGE_TIMEOUT, exchange).await?
}
