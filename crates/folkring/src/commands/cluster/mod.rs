//! `folkring cluster`: the life cycle of a cluster.

mod admin;
mod archive_option;
mod bootstrap;
mod init;
mod maintenance;
mod public_name_options;
mod start;
mod status;
mod surviving_disks;
mod width;

use anyhow::Result;

pub use self::archive_option::ArchiveOption;
pub use self::init::{HostOptions, PlanOptions};
pub use self::public_name_options::PublicNameOptions;
pub use self::width::WidthOptions;
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start a local cluster, or whatever is stopped of it, and return when it serves
    Start(start::Arguments),
    /// Show the machines, the nodes and their health
    Status(status::Arguments),
    /// Stop every process of a local cluster
    Stop,
    /// Prepare a cluster of several hosts
    Init(init::Arguments),
    /// Start a new cluster whose machines run with --await-bootstrap; a repetition changes nothing
    Bootstrap(bootstrap::Arguments),
    #[command(flatten)]
    Admin(admin::Command),
    #[command(flatten)]
    Maintenance(maintenance::Command),
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    match arguments.command {
        Command::Start(arguments) => start::start_cluster(arguments, globals),
        Command::Status(arguments) => status::run(arguments, globals),
        Command::Stop => start::stop_cluster(globals),
        Command::Init(arguments) => init::run(arguments, globals),
        Command::Bootstrap(arguments) => bootstrap::run(arguments, globals),
        Command::Admin(command) => admin::run(command, globals),
        Command::Maintenance(command) => maintenance::run(command, globals),
    }
}
