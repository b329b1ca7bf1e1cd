//! `folkring cluster finalize-upgrade`.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use folkring_client::{Client, v1};
use folkring_wire::admin::AdminCommand;
use folkring_wire::build::get_supported_versions;
use serde_json::json;

use super::submit_command;
use crate::connection::run_with_client;
use crate::globals::Globals;

/// Just after a restart or an election, the leader can lack a machine's report or have that of its previous build.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);
/// A leader ends the attempt much sooner, so this passes only without one.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub fn run(globals: &Globals) -> Result<()> {
    let version = get_supported_versions().newest;
    let (previous, status) = run_with_client(globals, async |client| {
        let previous = client.get_cluster_status(Default::default()).await?.cluster_version;
        // Release 0.2.0 states no cluster version.
        ensure!(
            previous > 0,
            "the cluster runs folkring 0.2.0 or earlier; first upgrade all its machines together"
        );
        ensure!(
            previous <= version.0.into(),
            "the cluster has version {previous}, which is newer than this binary; use the cluster's release"
        );
        let deadline = Instant::now() + REFUSAL_TIMEOUT;
        let map_version = loop {
            match submit_command(&client, &AdminCommand::FinalizeUpgrade { version }).await {
                Ok(map_version) => break map_version,
                Err(error) if Instant::now() >= deadline => bail!("the upgrade was not finalized: {error}"),
                Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
            }
        };
        Ok((previous, wait_for_outcome(&client, map_version).await?))
    })?;
    if let Ok(directory) = globals.require_cluster_directory() {
        // The bundle's map then refuses the older release too.
        let _ = directory.open_operator().and_then(|mut operator| operator.refresh_map());
    }
    ensure!(
        status.cluster_version >= version.0.into(),
        "the upgrade was not finalized, because a machine stopped, was rolled back or could not write to its disk meanwhile. \
         The cluster keeps version {}; check `folkring cluster status`, and repeat this command",
        status.cluster_version
    );
    let result = json!({ "cluster_version": version, "previous_cluster_version": previous });
    globals.print_result(&result, || match previous == u32::from(version.0) {
        true => format!("The cluster already has version {version}."),
        false => {
            format!("The cluster now has version {version}. The previous release can no longer join it.")
        }
    })
}

/// Returns the first status in which the attempt of `map_version` has ended.
async fn wait_for_outcome(client: &Client, map_version: u64) -> Result<v1::ClusterStatus> {
    let deadline = Instant::now() + OUTCOME_TIMEOUT;
    loop {
        if let Ok(status) = client.get_cluster_status(Default::default()).await
            && status.map_version >= map_version
            && status.finalizing_cluster_version.is_none()
        {
            return Ok(status);
        }
        ensure!(
            Instant::now() < deadline,
            "the outcome is unknown after {OUTCOME_TIMEOUT:?}; roll no machine back until `folkring cluster status` shows it"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
