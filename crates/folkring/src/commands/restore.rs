//! `folkring restore`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use folkring_backup::{
    Archive, Catalog, EpochReservation, HistoryArchive, RestoreOutcome, Timeline, execute_restore,
};
use folkring_book::epoch::get_epoch_number;
use folkring_book::{Revision, UnixMillis};
use folkring_deployment::directory::ClusterDirectory;
use folkring_deployment::local::{DEFAULT_MACHINE_COUNT, allocate_addresses};
use folkring_deployment::{KeptCredentials, StagedRestore, check_addresses};
use folkring_host::bundle::ClusterConfig;
use folkring_topology::{TopologyOptions, plan_cluster_with_first_id};
use folkring_wire::map::RevocationRecord;
use folkring_wire::{ClusterMap, MachineId};
use serde_json::json;

use super::cluster::{ArchiveOption, HostOptions, PlanOptions, PublicNameOptions};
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
    /// Accept the tokens, and keep the certificate authority and public endpoint, of the cluster in this directory
    #[arg(long, value_name = "DIRECTORY")]
    keep_credentials: Option<PathBuf>,
    #[command(flatten)]
    public_names: PublicNameOptions,
    /// Override a setting of the backup; an empty value restores its default
    #[arg(long = "set", value_name = "NAME=VALUE")]
    settings: Vec<String>,
    #[command(flatten)]
    archive: ArchiveOption,
    /// Check only that the objects of --archive exist, instead of reading all of them
    #[arg(long, requires = "archive")]
    skip_archive_checksums: bool,
}

fn plan_map(arguments: &Arguments, first_machine_id: MachineId) -> Result<ClusterMap> {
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
    // A local cluster has no certificates that an earlier machine's could be mistaken for.
    let first_machine_id = if is_local { MachineId(0) } else { first_machine_id };
    let map = ClusterMap { is_local, ..plan_cluster_with_first_id(addresses, &options, first_machine_id)? };
    if !is_local {
        check_addresses(&map, &[])?;
    }
    Ok(map)
}

/// Plans a map that keeps the revocations, and that has no machine id of the earlier clusters.
fn plan_successor_map(
    arguments: &Arguments,
    mut revocations: RevocationRecord,
    epoch: u32,
) -> Result<ClusterMap> {
    revocations.advance_generation(get_epoch_number(epoch)).map_err(anyhow::Error::msg)?;
    let mut map = plan_map(arguments, revocations.get_first_machine_id())?;
    map.import_revocations(revocations);
    Ok(map)
}

async fn build_config(
    arguments: &Arguments,
    archive: &Archive,
    revision: Revision,
    credentials: Option<&KeptCredentials>,
    is_local: bool,
) -> Result<ClusterConfig> {
    let mut config = ClusterConfig::default();
    if let Some(KeptCredentials { config: kept, is_local: was_local, .. }) = credentials {
        // These apply to the backup of a release that archived no settings.
        config.settings = kept.settings.clone();
        config.tls_names = kept.tls_names.clone();
        // A local rehearsal must not send its clients to the real cluster's load balancer.
        if is_local == *was_local {
            (config.public_endpoint, config.loopback_tls) = (kept.public_endpoint.clone(), kept.loopback_tls);
        }
    }
    if let Some(configuration) = archive.read_configuration(revision).await? {
        config.settings = configuration.settings;
    }
    config.assign_settings(&arguments.settings)?;
    config.assign_archive(arguments.archive.parse_location(is_local)?)?;
    arguments.public_names.build_change().apply_to(&mut config)?;
    Ok(config)
}

fn describe_credentials(credentials: &KeptCredentials) -> String {
    let (token_count, subject_count) =
        (credentials.revocations.count_tokens(), credentials.revocations.count_subjects());
    let warning = match credentials.has_leader {
        true => {
            "The earlier cluster still has a leader and accepts the same tokens. Stop it before you start this one.\n"
        }
        false => "",
    };
    format!(
        "Kept the credentials, with {token_count} revoked tokens and {subject_count} revoked subjects.\n{warning}"
    )
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    let directory = globals.require_cluster_directory()?;
    let earlier_directory = arguments.keep_credentials.as_ref().map(ClusterDirectory::new);
    let mut credentials = earlier_directory.as_ref().map(KeptCredentials::read).transpose()?;
    let (revision, map, digest, snapshot_errors) = crate::block_on(async {
        let archive = Archive::open_existing(&arguments.location).await?;
        let catalog = Catalog::read(&archive).await?;
        let revision = catalog.select_revision(match arguments.time {
            Some(time) => Some(Timeline { archive: &archive, catalog: &catalog }.find_revision(time).await?),
            None => arguments.revision.map(Revision),
        })?;
        let first_map = plan_map(&arguments, MachineId(0))?;
        let config =
            build_config(&arguments, &archive, revision, credentials.as_ref(), first_map.is_local).await?;
        let controls = archive.read_controls(revision).await?;
        if let Some(credentials) = &mut credentials {
            let revocations = archive.read_revocations().await?.unwrap_or_default();
            credentials.merge_archive(
                archive.get_cluster_id(),
                &archive.list_token_keys().await?,
                revocations,
            )?;
        }
        let reservation = EpochReservation::create(&archive, &catalog, revision, arguments.epoch).await?;
        let mut map = match &credentials {
            Some(kept) => plan_successor_map(&arguments, kept.revocations.clone(), reservation.epoch)?,
            None => first_map,
        };
        map.extension.controls = controls;
        // Until its upgrade is finalized, the hosts may have the older release.
        map.extension.cluster_version =
            archive.cluster_version().max(folkring_wire::build::get_supported_versions().oldest);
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
            staging.create_cluster(credentials.as_ref()).map(|()| (digest, snapshot_errors))
        });
        match result {
            Ok(_) => reservation.record_cluster(&directory.read_config()?.cluster_id.to_string()),
            Err(_) => reservation.cancel_reservation(&archive).await,
        }
        let (digest, snapshot_errors) = result?;
        Ok((revision, map, digest, snapshot_errors))
    })?;

    let (offer_count, state_hash) = (digest.offer_count, format!("{:016x}", digest.state_hash));
    let (settings, first_machine_id) = (directory.read_config()?.settings, map.get_first_machine_id());
    let result = json!({
        "settings": settings,
        "first_machine_id": first_machine_id,
        "is_earlier_cluster_running": credentials.as_ref().map(|credentials| credentials.has_leader),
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
                 host N (counted from {first_machine_id}). Then run `folkring machine` as for a new cluster."
            )
        };
        let fallbacks: String = snapshot_errors.iter().map(|error| format!("Used an older snapshot, because {error}.\n")).collect();
        let halt = if map.controls().is_halted { "The market is halted, as it was then.\n" } else { "" };
        let overrides = Vec::from_iter(settings.iter().map(|(name, value)| format!("{name}={value}")));
        let overrides = if overrides.is_empty() { "the defaults".to_owned() } else { overrides.join(", ") };
        let kept = credentials.as_ref().map(describe_credentials).unwrap_or_default();
        format!("{fallbacks}Restored revision {revision}: {offer_count} open offers, state hash {state_hash}.\nSettings: {overrides}.\n{kept}{halt}{next_step}")
    })
}
