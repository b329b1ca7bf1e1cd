//! The command line of the role driver.

use std::ops::ControlFlow;
use std::path::PathBuf;

use clap::Parser;
use folkring_deployment::directory::ClusterDirectory;
use folkring_role_driver::{RunOptions, create_cluster_directory, run_steps};

/// Loads a few machines as members of a large cluster, whose other nodes run in this process.
#[derive(Parser)]
enum Command {
    /// Create a cluster directory. Each target then runs `folkring machine` with its bundle
    Init {
        directory: PathBuf,
        /// The machine that will execute `run`. It listens on 8 ports for each machine of the cluster
        #[arg(long, value_name = "HOST[:BASE_PORT]")]
        driver: String,
        /// The machines to measure, such as `leader=a.example`
        #[arg(value_name = "ROLE=HOST[:BASE_PORT]", required = true)]
        targets: Vec<String>,
        /// The size of the cluster
        #[arg(long, default_value_t = 650)]
        machine_count: u16,
        /// The scale for which the layout is planned
        #[arg(long, default_value_t = 10)]
        scale: u8,
        /// The stripes of log servers. With any, the sequencers receive only keys, and are the only possible targets
        #[arg(long, default_value_t = 0)]
        stripes: usize,
        /// Override a setting
        #[arg(long = "set", value_name = "NAME=VALUE")]
        settings: Vec<String>,
    },
    /// Host the other nodes, apply each scale, and print the targets' load. The targets need empty data directories
    Run {
        directory: PathBuf,
        #[command(flatten)]
        options: RunOptions,
    },
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Init { directory, driver, targets, machine_count, scale, stripes, settings } => {
            create_cluster_directory(
                &ClusterDirectory::new(directory),
                &driver,
                &targets,
                machine_count,
                scale,
                stripes,
                &settings,
            )
        }
        Command::Run { directory, options } => {
            run_steps(&ClusterDirectory::new(directory), &options, |step| {
                print!("{step}");
                ControlFlow::Continue(())
            })
        }
    }
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
