//! `folkring cluster start` and `stop`.

use anyhow::{Result, ensure};
use folkring_deployment::local::{
    DEFAULT_MACHINE_COUNT, DEFAULT_SHARD_COUNT, LocalCluster, LocalClusterOptions,
};
use serde_json::json;

use super::status::print_status;
use super::{ArchiveOption, WidthOptions};
use crate::display::create_progress_bar;
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of machines of a new cluster [default: 3]
    #[arg(long = "machines", value_name = "N")]
    machine_count: Option<u32>,
    /// The number of shards of a new cluster [default: 8]
    #[arg(long = "shards", value_name = "N")]
    shard_count: Option<u32>,
    #[command(flatten)]
    width: WidthOptions,
    /// Override a setting for nodes that start from now on
    #[arg(long = "set", value_name = "NAME=VALUE")]
    settings: Vec<String>,
    #[command(flatten)]
    archive: ArchiveOption,
    /// Let `folkring bench` emulate power loss and slow disks on this cluster
    #[arg(long)]
    fault_injection: bool,
}

pub fn start_cluster(arguments: Arguments, globals: &Globals) -> Result<()> {
    let directory = globals.require_cluster_directory()?;
    let wide_plan = arguments.width.build_plan();
    if let Ok(map) = directory.read_map() {
        let counts = [
            ("machines", arguments.machine_count, map.machines.len()),
            ("shards", arguments.shard_count, map.shards.len()),
        ];
        let planned = map.wide().plan;
        ensure!(
            wide_plan.stripe_count.is_none_or(|count| planned.stripe_count == Some(count))
                && wide_plan
                    .cache_partition_count
                    .is_none_or(|count| planned.cache_partition_count == Some(count))
                && wide_plan
                    .write_gateways_follow_log
                    .is_none_or(|value| planned.write_gateways_follow_log == Some(value)),
            "the cluster in {} has another layout; start it without these options, and change it with `folkring cluster set-layout`",
            directory.path().display()
        );
        for (name, requested, actual) in counts {
            ensure!(
                requested.is_none_or(|requested| requested as usize == actual),
                "the cluster in {} has {actual} {name}; omit --{name}, or use another --directory",
                directory.path().display()
            );
        }
    }
    let bundle = directory.get_bundle();
    let config = if bundle.exists() { bundle.read_config()? } else { Default::default() };
    let options = LocalClusterOptions {
        machine_count: arguments.machine_count.unwrap_or(DEFAULT_MACHINE_COUNT),
        shard_count: arguments.shard_count.unwrap_or(DEFAULT_SHARD_COUNT),
        wide_plan,
        settings: arguments.settings,
        archive: arguments.archive.resolve_location_for(&config, true)?,
        fault_injection: arguments.fault_injection,
        ..LocalClusterOptions::default()
    };
    let progress = create_progress_bar(0, "{spinner} Starting the cluster {elapsed}");
    let status = LocalCluster::start(directory, &options)?.get_status()?;
    drop(progress);
    print_status(globals, &status)
}

pub fn stop_cluster(globals: &Globals) -> Result<()> {
    let machine_count = LocalCluster::open(globals.require_cluster_directory()?)?.stop()?;
    let result = json!({ "stopped_machine_count": machine_count });
    globals.print_result(&result, || format!("Stopped {machine_count} machines."))
}
