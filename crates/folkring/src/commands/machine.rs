//! `folkring machine`: the supervisor of one machine.

use std::path::PathBuf;

use anyhow::{Result, bail};
use folkring_deployment::directory::ClusterDirectory;
use folkring_deployment::local::start_session;
use folkring_deployment::{initialize_machine, is_empty_founder, wait_for_bootstrap};
use folkring_host::bundle::{Bundle, SavedMap};
use folkring_host::machine::Machine;
use folkring_host::readiness::probe_own_machine;
use folkring_node::supervisor::run_supervisor;
use folkring_wire::MachineId;
use serde_json::json;

use crate::globals::Globals;
use crate::signals::run_until_signal;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    machine: MachineOptions,
    /// Prepare this machine for the first start of a new cluster, and exit. Run it once, and never for a
    /// replacement disk
    #[arg(long)]
    initialize: bool,
    /// With an empty data directory, wait for `folkring cluster bootstrap` or for a cluster that has started. Unlike
    /// --initialize, this may stay in a manifest
    #[arg(long, conflicts_with = "initialize")]
    await_bootstrap: bool,
    /// Only check that this binary can run the machine, with its bundle and its data directory, and exit
    #[arg(long, conflicts_with = "initialize")]
    check: bool,
    /// Only check that this machine runs and that each of its nodes has caught up, and exit with status 1 otherwise
    #[arg(long, conflicts_with_all = ["initialize", "check"])]
    check_ready: bool,
    /// A local cluster's supervisor leaves the session of the command that starts it
    #[arg(long, hide = true)]
    new_session: bool,
}

#[derive(clap::Args)]
pub struct MachineOptions {
    /// The machine's id, which is its index in the host list, plus the first id that a restore has printed
    #[arg(long, value_name = "N", required_unless_present = "host", conflicts_with = "host")]
    machine_id: Option<u32>,
    /// The machine's name in the host list
    #[arg(long)]
    host: Option<String>,
    /// The bundle that `folkring cluster init` wrote [default: the one in the cluster's directory]
    #[arg(long, value_name = "DIR", requires = "data_directory")]
    bundle: Option<PathBuf>,
    /// Where the machine stores its data and logs [default: machine-N in the cluster's directory]
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// A local cluster keeps locks and first-start markers outside the data directory
    #[arg(long, hide = true, requires = "data_directory")]
    run_directory: Option<PathBuf>,
}

impl MachineOptions {
    pub fn resolve_machine(self, globals: &Globals) -> Result<Machine> {
        let directory = self.bundle.map_or_else(|| globals.get_cluster_directory(), ClusterDirectory::new);
        directory.read_config()?;
        let machine_id = match self.machine_id {
            Some(index) => MachineId(index),
            None => find_machine(&directory.get_bundle(), &self.host.unwrap_or_default())?,
        };
        let mut machine = directory.get_machine(machine_id);
        if let Some(data_directory) = self.data_directory {
            machine.run_directory = self.run_directory.unwrap_or_else(|| data_directory.join("run"));
            machine.data_directory = data_directory;
        }
        Ok(machine)
    }
}

fn find_machine(bundle: &Bundle, host: &str) -> Result<MachineId> {
    let map = SavedMap::read(&bundle.path)?.map;
    let mut matches =
        map.machines.iter().filter(|(_, machine)| machine.address.host.eq_ignore_ascii_case(host));
    match (matches.next(), matches.next()) {
        (Some((&machine_id, _)), None) => Ok(machine_id),
        (None, _) => bail!("host {host:?} is not in the bundle's host list; pass --machine-id"),
        (Some(_), Some(_)) => bail!("host {host:?} has several machines; pass --machine-id"),
    }
}

/// Returns false if a signal ends the wait.
fn wait_for_permission(machine: &Machine) -> Result<bool> {
    if !is_empty_founder(machine)? {
        return Ok(true);
    }
    eprintln!(
        "Machine {} has no data. It starts when another machine has the cluster's state, or when `folkring cluster \
         bootstrap` starts a new cluster.",
        machine.machine_id
    );
    Ok(crate::block_on(run_until_signal(wait_for_bootstrap(machine)))?.transpose()?.is_some())
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    if arguments.new_session {
        start_session();
    }
    let machine = arguments.machine.resolve_machine(globals)?;
    let machine_id = machine.machine_id;
    if arguments.check {
        machine.check_files()?;
        return globals.print_result(&json!({ "machine_id": machine_id }), || {
            format!("This binary can run machine {machine_id}.")
        });
    }
    if arguments.check_ready {
        if let Some(problem) = probe_own_machine(&machine, machine.read_map()?.map)? {
            bail!("machine {machine_id} is not ready: {problem}");
        }
        return globals.print_result(&json!({ "machine_id": machine_id }), || {
            format!("Machine {machine_id} is ready.")
        });
    }
    if !arguments.initialize {
        if !arguments.await_bootstrap || wait_for_permission(&machine)? {
            run_supervisor(&machine)?;
        }
        return globals
            .print_result(&json!({ "machine_id": machine_id }), || format!("Machine {machine_id} stopped."));
    }
    let is_initialized = initialize_machine(&machine)?;
    globals.print_result(&json!({ "machine_id": machine_id, "initialized": is_initialized }), || {
        let outcome =
            if is_initialized { "is initialized" } else { "belongs to a cluster that has already started" };
        format!("Machine {machine_id} {outcome}. Start it with the same command without --initialize.")
    })
}
