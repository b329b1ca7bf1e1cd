//! `folkring restore`.

use std::sync::Arc;

use anyhow::{Result, ensure};
use folkring_backup::{Archive, Catalog, execute_restore};
use folkring_book::Revision;
use folkring_protocol::ClusterMap;
use folkring_protocol::topology::{TopologyOptions, plan_cluster};
use folkring_server::bundle::ClusterConfig;
use folkring_server::deployment::{StagedRestore, check_addresses};
use folkring_server::local::{DEFAULT_MACHINE_COUNT, allocate_addresses};
use serde_json::json;

use super::cluster::HostOptions;
use crate::display::create_progress_bar;
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory or s3://BUCKET/PREFIX that `folkring backup` wrote
    location: String,
    #[command(flatten)]
    hosts: HostOptions,
    /// The revision to restore [default: the newest in the archive]
    #[arg(long)]
    revision: Option<u64>,
    /// Without hosts: the number of machines of the new local cluster
    #[arg(long = "machines", value_name = "N", default_value_t = DEFAULT_MACHINE_COUNT)]
    #[arg(conflicts_with_all = ["hosts", "hosts_file"])]
    machine_count: u32,
    /// The number of shards [default: 4 per storage group, at least 8]
    #[arg(long = "shards", value_name = "N")]
    shard_count: Option<usize>,
    /// Override a setting
    #[arg(long = "set", value_name = "NAME=VALUE")]
    settings: Vec<String>,
}

fn plan_map(arguments: &Arguments, revision: Revision) -> Result<ClusterMap> {
    let epoch = revision.epoch() + 1;
    ensure!(
        epoch <= folkring_book::epoch::MAX_EPOCH_NUMBER,
        "revision {revision} already descends from {} restores",
        folkring_book::epoch::MAX_EPOCH_NUMBER
    );
    let mut addresses = arguments.hosts.read_addresses()?;
    let is_local = addresses.is_empty();
    if is_local {
        addresses = allocate_addresses(&[], arguments.machine_count as usize)?;
    }
    let options =
        TopologyOptions { is_local, shard_count: arguments.shard_count, ..TopologyOptions::default() };
    let map = ClusterMap { epoch, ..plan_cluster(addresses, &options)? };
    if !is_local {
        check_addresses(&map, &[])?;
    }
    Ok(map)
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    let directory = globals.require_cluster_directory()?;
    let mut config = ClusterConfig::default();
    config.assign_settings(&arguments.settings)?;
    let (revision, map, digest) = crate::block_on(async {
        let archive = Archive::open_existing(&arguments.location).await?;
        let plan = Catalog::read(&archive).await?.plan_restore(arguments.revision.map(Revision))?;
        let map = Arc::new(plan_map(&arguments, plan.revision)?);
        let (staged, restore) = StagedRestore::begin(directory.clone(), map.clone(), config)?;
        let progress = create_progress_bar(0, "Restoring {wide_bar} {percent}% {elapsed}");
        let report_progress = |loaded_count, object_count| {
            progress.set_length(object_count);
            progress.set_position(loaded_count);
        };
        let digest = execute_restore(&archive, &plan, restore, report_progress).await?;
        staged.create_cluster()?;
        Ok((plan.revision, map, digest))
    })?;

    let (offer_count, state_hash) = (digest.offer_count, format!("{:016x}", digest.state_hash));
    let result = json!({
        "revision": revision.to_string(),
        "epoch": map.epoch,
        "offer_count": offer_count,
        "state_hash": state_hash,
        "token_file": directory.admin_token_file(),
    });
    globals.print_result(&result, || {
        let path = directory.path().display();
        let next_step = if map.is_local {
            format!("Start it with `folkring cluster start --directory {path}`.")
        } else {
            format!(
                "Copy {path}/bundle to every host and {path}/machine-N, where it exists, to the data directory of \
                 host N (counted from 0). Then run `folkring machine` as for a new cluster."
            )
        };
        format!("Restored revision {revision}: {offer_count} open offers, state hash {state_hash}.\n{next_step}")
    })
}
