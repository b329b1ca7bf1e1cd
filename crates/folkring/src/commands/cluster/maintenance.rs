//! The `folkring cluster` commands that act on the bundle or directly on nodes.

use std::time::Duration;

use anyhow::Result;
use folkring_deployment::directory::ClusterDirectory;
use folkring_deployment::setting_limits::check_settings;
use folkring_deployment::{PublicNames, RotationStep, restart_machines, rotate_keys};
use folkring_wire::MachineId;
use serde_json::json;

use super::{ArchiveOption, PublicNameOptions, surviving_disks};
use crate::display::{create_progress_bar, format_table};
use crate::duration::parse_duration;
use crate::globals::Globals;

const RELOAD_ADVICE: &str = "Copy the bundle to every host, if any, and run `folkring cluster restart`.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Restart the machines, as many at a time as is safe, which loads a new binary, bundle or settings
    Restart {
        /// The machines to restart [default: all]
        machine_ids: Vec<u32>,
        /// How long to wait for every machine to become ready before and after each wave of restarts
        #[arg(long, default_value = "5m", value_name = "DURATION", value_parser = parse_duration)]
        timeout: Duration,
    },
    /// Show or change the settings in the bundle
    Settings {
        /// Override a setting; an empty value restores its default
        #[arg(long = "set", value_name = "NAME=VALUE")]
        assignments: Vec<String>,
        #[command(flatten)]
        archive: ArchiveOption,
        #[command(flatten)]
        public_names: PublicNameOptions,
    },
    /// Replace the certificate authority, the certificates and the token key, in three steps
    RotateKeys { step: Step },
    /// Continue although sequencers have lost their logs, and recover from the shards what the running ones lack
    AcceptSurvivingDisks(surviving_disks::Arguments),
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Step {
    /// Create new keys and trust them beside the old ones
    Prepare,
    /// Sign with the new keys
    Activate,
    /// Stop trusting the old keys, and the tokens that they signed
    Finish,
}

pub fn run(command: Command, globals: &Globals) -> Result<()> {
    let directory = globals.require_cluster_directory()?;
    match command {
        Command::Restart { machine_ids, timeout } => {
            let machine_ids: Vec<_> = machine_ids.into_iter().map(MachineId).collect();
            let progress = create_progress_bar(0, "{spinner} {pos} machines restarted {elapsed}");
            let report_wait = |problem: &str| progress.suspend(|| eprintln!("Still waiting: {problem}"));
            let waves =
                restart_machines(&directory, &machine_ids, timeout, |_| progress.inc(1), &report_wait)?;
            let machine_count = progress.position();
            let duration_s = progress.elapsed().as_secs_f64();
            drop(progress);
            let result = json!({ "restarted_machine_count": machine_count, "waves": waves });
            globals
                .print_result(&result, || format!("Restarted {machine_count} machines in {duration_s:.1} s."))
        }
        Command::Settings { assignments, archive, public_names } => {
            update_settings(&directory, &assignments, &archive, &public_names.build_change(), globals)
        }
        Command::RotateKeys { step } => {
            let (step, next_action) = match step {
                Step::Prepare => {
                    (RotationStep::Prepare, "give clients the new ca.pem, and run the step `activate`")
                }
                Step::Activate => {
                    (RotationStep::Activate, "give clients new tokens, and run the step `finish`")
                }
                Step::Finish => (RotationStep::Finish, "the rotation is complete"),
            };
            rotate_keys(&directory, step)?;
            let result = json!({ "bundle": directory.get_bundle().path });
            globals.print_result(&result, || format!("{RELOAD_ADVICE} Then {next_action}."))
        }
        Command::AcceptSurvivingDisks(arguments) => surviving_disks::run(arguments, &directory, globals),
    }
}

fn update_settings(
    directory: &ClusterDirectory,
    assignments: &[String],
    archive: &ArchiveOption,
    public_names: &PublicNames,
    globals: &Globals,
) -> Result<()> {
    let map = directory.read_map()?;
    let _lock = directory.acquire_lock()?;
    let mut config = directory.read_config()?;
    let archive = archive.resolve_location_for(&config, map.is_local)?;
    let has_changes = !assignments.is_empty() || archive.is_some() || *public_names != PublicNames::default();
    if has_changes {
        config.assign_archive(archive)?;
        config.assign_settings(assignments)?;
        public_names.apply_to(&mut config)?;
        check_settings(&config.build_settings(&map)?)?;
        directory.update_config(&config)?;
    }
    let settings = serde_json::to_value(config.build_settings(&map)?)?;
    globals.print_result(&settings, || {
        let rows = settings.as_object().into_iter().flatten().map(|(name, value)| {
            format!(
                "{name}\t{value}\t{}",
                if config.settings.contains_key(name) { "override" } else { "default" }
            )
        });
        let options = (config.archive.iter().map(|location| ("--archive", location)))
            .chain(config.public_endpoint.iter().map(|url| ("--public-endpoint", url)))
            .chain(config.tls_names.iter().map(|name| ("--tls-name", name)));
        let option_rows = options.map(|(option, value)| format!("{option}\t{value}\toverride"));
        format_table("SETTING\tVALUE\tSOURCE", rows.chain(option_rows))
            + if has_changes { RELOAD_ADVICE } else { "" }
    })
}
