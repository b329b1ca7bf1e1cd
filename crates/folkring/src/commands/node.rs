//! `folkring node`: the process that a supervisor starts for each of its nodes.

use std::path::PathBuf;

use anyhow::Result;
use folkring_backup::HistoryArchive;
use folkring_node::SupervisorIdentity;
use folkring_wire::NodeId;

use super::machine::MachineOptions;
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    /// Labels the process in listings; the cluster map decides the role
    #[arg(value_name = "ROLE")]
    _role: String,
    node_id: u32,
    #[arg(long)]
    supervisor_pid: i32,
    #[arg(long)]
    supervisor_id: u64,
    #[arg(long)]
    supervisor_path: PathBuf,
    #[command(flatten)]
    machine: MachineOptions,
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    let machine = arguments.machine.resolve_machine(globals)?;
    // `--archive` prepares only the location of a local cluster.
    let open_archive = match machine.read_map()?.map.is_local {
        true => HistoryArchive::create_prepared_store,
        false => HistoryArchive::create_store,
    };
    let supervisor = SupervisorIdentity {
        pid: arguments.supervisor_pid,
        id: arguments.supervisor_id,
        path: arguments.supervisor_path,
    };
    folkring_node::run_node(machine, NodeId(arguments.node_id), supervisor, open_archive)
}
