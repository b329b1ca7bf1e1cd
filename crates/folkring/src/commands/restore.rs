//! `folkring restore`.

use std::sync::Arc;

use anyhow::Result;
use folkring_backup::{
    Archive, Catalog, EpochReservation, HistoryArchive, RestoreOutcome, Timeline, execute_restore,
};
use folkring_book::epoch::get_epoch_number;
use folkring_book::{Revision, UnixMillis};
use folkring_deployment::local::{DEFAULT_MACHINE_COUNT, allocate_addresses};
use folkring_deployment::{StagedRestore, check_addresses};
use folkring_host::bundle::ClusterConfig;
use folkring_topology::{TopologyOptions, plan_cluster};
use folkring_wire::ClusterMap;
use serde_json::json;

use super::cluster::{ArchiveOption, HostOptions, PlanOptions};
use crate::display::create_progress_bar;
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory or s3://BUCKET/PREFIX that `folkring backup` wrote
    location: String,
    #[command(flatten)]
    hosts: HostOptions,
    #[command(flatten)]
    plan: PlanOptions,
    /// The revision to restore [default: the newest in the archive]
    #[arg(long)]
    revision: Option<u64>,
    /// Restore the transactions that committed up to this time, such as 2030-01-31T18:00:00Z
    #[arg(long, conflicts_with = "revision", value_parser = folkring_csv::parse_time)]
    time: Option<UnixMillis>,
    /// For a read-only archive: an epoch number, at most 255, that no other restore of this cluster has used
    #[arg(long, value_name = "N")]
    epoch: Option<u32>,
    /// Without hosts: the number of machines of the new local cluster
    #[arg(long = "machines", value_name = "N", default_value_t = DEFAULT_MACHINE_COUNT)]
    #[arg(conflicts_with_all = ["hosts", "hosts_file"])]
    machine_count: u32,
    /// The number of shards [default: as for `cluster init`, or 8 for a local cluster]
    #[arg(long = "shards", value_name = "N")]
    shard_count: Option<usize>,
    /// Override a setting
    #[arg(long = "set", value_name = "NAME=VALUE")]
    settings: Vec<String>,
    #[command(flatten)]
    archive: ArchiveOption,
    /// Check only that the objects of --archive exist, instead of reading all of them
    #[arg(long, requires = "archive")]
    skip_archive_checksums: bool,
}

fn plan_map(arguments: &Arguments) -> Result<ClusterMap> {
    let (mut addresses, core_counts) = arguments.hosts.read_hosts()?;
    let is_local = addresses.is_empty();
    if is_local {
        (addresses, _) = allocate_addresses(&[], arguments.machine_count as usize)?;
    }
    let options =
        TopologyOptions {
            shard_count: arguments.shard_count.or(is_local
                .then(|| folkring_deployment::local::LocalClusterOptions::default().shard_count as usize)),
            plan: arguments.plan.build_plan(),
            wide_plan: arguments.plan.build_wide_plan(),
            core_counts,
        };
    let map = ClusterMap { is_local, ..plan_cluster(addresses, &options)? };
    if !is_local {
        check_addresses(&map, &[])?;
    }
    Ok(map)
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    let directory = globals.require_cluster_directory()?;
    let mut config = ClusterConfig::default();
    config.assign_settings(&arguments.settings)?;
    config.assign_archive(arguments.archive.parse_location(arguments.hosts.read_hosts()?.0.is_empty())?)?;
    let (revision, map, digest, snapshot_errors) = crate::block_on(async {
        let archive = Archive::open_existing(&arguments.location).await?;
        let catalog = Catalog::read(&archive).await?;
        let revision = catalog.select_revision(match arguments.time {
            Some(time) => Some(Timeline { archive: &archive, catalog: &catalog }.find_revision(time).await?),
            None => arguments.revision.map(Revision),
        })?;
        let mut map = plan_map(&arguments)?;
        map.extension.controls = archive.read_controls(revision).await?;
        let reservation = EpochReservation::create(&archive, &catalog, revision, arguments.epoch).await?;
        let map = Arc::new(ClusterMap { epoch: reservation.epoch, ..map });
        let begin_restore = || {
            let (staging, mut restore) =
                StagedRestore::begin(directory.clone(), map.clone(), config.clone())?;
            if let Some(location) = &config.archive {
                restore.set_archive(HistoryArchive::create_restore_store(location));
                restore.skips_archive_checksums = arguments.skip_archive_checksums;
            }
            Ok((staging, restore))
        };
        let progress = create_progress_bar(0, "Restoring {wide_bar} {percent}% {elapsed}");
        let report_progress = |loaded_count, object_count| {
            progress.set_length(object_count);
            progress.set_position(loaded_count);
        };
        let result = execute_restore(&archive, &catalog, revision, begin_restore, report_progress).await;
        let result = result.and_then(|RestoreOutcome { staging, digest, snapshot_errors }| {
            // The restore has refused a location that lacks the backup's history. A marker in such a location, which may be
            // an unmounted mount point, would make other clusters take it for their archive.
            if let Some(location) = config.archive.as_ref().filter(|_| map.is_local) {
                HistoryArchive::prepare_store(location, &*HistoryArchive::create_restore_store(location))?;
            }
            staging.create_cluster().map(|()| (digest, snapshot_errors))
        });
        match result {
            Ok(_) => reservation.record_cluster(&directory.read_config()?.cluster_id.to_string()),
            Err(_) => reservation.cancel_reservation(&archive).await,
        }
        let (digest, snapshot_errors) = result?;
        Ok((revision, map, digest, snapshot_errors))
    })?;

    let (offer_count, state_hash) = (digest.offer_count, format!("{:016x}", digest.state_hash));
    let result = json!({
        "revision": revision.to_string(),
        "epoch": get_epoch_number(map.epoch),
        "snapshot_errors": snapshot_errors,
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
        let fallbacks: String = snapshot_errors.iter().map(|error| format!("Used an older snapshot, because {error}.\n")).collect();
        let halt = if map.controls().is_halted { "The market is halted, as it was then.\n" } else { "" };
        format!("{fallbacks}Restored revision {revision}: {offer_count} open offers, state hash {state_hash}.\n{halt}{next_step}")
    })
}
