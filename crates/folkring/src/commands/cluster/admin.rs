//! The `folkring cluster` commands that change the cluster map.

mod finalize;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use folkring_book::{SLOT_COUNT, Slot};
use folkring_client::{Client, v1};
use folkring_deployment::check_addresses;
use folkring_deployment::local::{LocalCluster, LocalClusterOptions, allocate_addresses};
use folkring_wire::admin::AdminCommand;
use folkring_wire::{MachineId, ShardId};
use serde_json::json;

use super::init::HostOptions;
use super::width::LayoutOptions;
use crate::connection::run_with_client;
use crate::globals::Globals;

/// The certificates of added machines need the map that lists them.
const MAP_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add machines; the cluster assigns them work once they run
    AddMachines {
        #[command(flatten)]
        hosts: HostOptions,
        /// For a local cluster: the number of machines to add and start
        #[arg(long, value_name = "N", conflicts_with_all = ["hosts", "hosts_file"])]
        count: Option<usize>,
    },
    /// Move every node but the gateway off a machine; `folkring cluster status` shows the progress
    DrainMachine { machine_id: u32 },
    /// Return a drained machine to service
    ResumeMachine { machine_id: u32 },
    /// Drain a machine and then delete it from the cluster
    RemoveMachine { machine_id: u32 },
    /// Accept a forward jump of the clocks at once, which expires the offers inside it for good
    ConfirmTime,
    /// End an upgrade once every machine runs this release, which enables its formats and rules out a rollback
    FinalizeUpgrade,
    /// Change the planned load, or the counts of stripes and cache partitions, without a stop
    SetLayout(LayoutOptions),
    /// Move an inclusive range of slots to another shard
    MoveSlots {
        #[arg(value_parser = clap::value_parser!(u16).range(0..SLOT_COUNT as i64))]
        first_slot: u16,
        #[arg(value_parser = clap::value_parser!(u16).range(0..SLOT_COUNT as i64))]
        last_slot: u16,
        /// The destination
        #[arg(long, value_name = "N")]
        shard_id: u16,
    },
}

pub fn run(command: Command, globals: &Globals) -> Result<()> {
    let command = match command {
        Command::AddMachines { hosts, count } => return add_machines(&hosts, count, globals),
        Command::FinalizeUpgrade => return finalize::run(globals),
        Command::ConfirmTime => AdminCommand::ConfirmTime,
        Command::SetLayout(options) => {
            let change = options.build_change();
            ensure!(
                change != Default::default(),
                "name a value to change, such as --requests-per-s or --stripes"
            );
            AdminCommand::SetLayout(change)
        }
        Command::DrainMachine { machine_id } => {
            AdminCommand::DrainMachine { machine_id: MachineId(machine_id) }
        }
        Command::ResumeMachine { machine_id } => {
            AdminCommand::ResumeMachine { machine_id: MachineId(machine_id) }
        }
        Command::RemoveMachine { machine_id } => {
            AdminCommand::RemoveMachine { machine_id: MachineId(machine_id) }
        }
        Command::MoveSlots { first_slot, last_slot, shard_id } => AdminCommand::MoveSlots {
            first_slot: Slot(first_slot),
            last_slot: Slot(last_slot),
            shard_id: ShardId(shard_id),
        },
    };
    let map_version = run_command(&command, globals)?;
    if let (AdminCommand::RemoveMachine { .. }, Ok(directory)) =
        (&command, globals.require_cluster_directory())
    {
        // Later commands must not authenticate with that machine's certificate.
        directory.open_operator()?.refresh_map()?;
    }
    globals.print_result(&json!({ "map_version": map_version }), || {
        format!("Accepted in map version {map_version}. `folkring cluster status` shows the progress.")
    })
}

fn run_command(command: &AdminCommand, globals: &Globals) -> Result<u64> {
    run_with_client(globals, async |client| submit_command(&client, command).await)
}

/// Returns the version of the map that reflects `command`.
async fn submit_command(client: &Client, command: &AdminCommand) -> Result<u64> {
    let request = v1::AdminCommand { command_json: serde_json::to_string(command)? };
    let call =
        client.call_with_retry(request, async |mut stub, request| stub.run_admin_command(request).await);
    Ok(call.await?.map_version)
}

fn add_machines(hosts: &HostOptions, count: Option<usize>, globals: &Globals) -> Result<()> {
    let directory = globals.require_cluster_directory()?;
    let mut operator = directory.open_operator()?;
    operator.refresh_map()?;
    let is_local = operator.map().is_local;
    let existing: Vec<_> = operator.map().machines.values().map(|machine| machine.address.clone()).collect();
    let (local_addresses, _port_reservations) =
        allocate_addresses(&existing, count.filter(|_| is_local).unwrap_or(0))?;
    let (addresses, core_counts) =
        if is_local { (local_addresses, Vec::new()) } else { hosts.read_hosts()? };
    ensure!(
        !addresses.is_empty(),
        "{}",
        if is_local { "a local cluster needs --count N" } else { "name a host" }
    );
    if !is_local {
        let added: Vec<_> = addresses.iter().filter(|address| !existing.contains(address)).cloned().collect();
        check_addresses(operator.map(), &added)?;
    }
    let map_version =
        run_command(&AdminCommand::AddMachines { addresses: addresses.clone(), core_counts }, globals)?;
    let deadline = Instant::now() + MAP_TIMEOUT;
    operator.refresh_map()?;
    while operator.map().version < map_version {
        ensure!(
            Instant::now() < deadline,
            "the machines were added, but no node sent map version {map_version} within {MAP_TIMEOUT:?}"
        );
        std::thread::sleep(Duration::from_millis(100));
        operator.refresh_map()?;
    }
    let map = operator.map();
    directory.issue_certificates(map, operator.config(), |path| !path.exists())?;
    let advice = if is_local {
        LocalCluster::start(directory, &LocalClusterOptions::default())?;
        "They are running."
    } else {
        "Copy the bundle to their hosts and run `folkring machine` there, without --initialize."
    };
    let machine_ids: Vec<_> = map
        .machines
        .iter()
        .filter(|(_, machine)| addresses.contains(&machine.address))
        .map(|(id, _)| id.0)
        .collect();
    let result = json!({ "map_version": map_version, "machine_ids": machine_ids });
    globals.print_result(&result, || format!("Added machines {machine_ids:?}. {advice}"))
}
