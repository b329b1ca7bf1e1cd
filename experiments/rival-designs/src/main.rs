//! Two rival commit designs behind Folkring's load generator and history checker.
//!
//! Both replicate over TCP and acknowledge after fsync on two of three replicas. They are upper bounds of
//! their designs: they have no failover, recovery, authentication, TLS, old versions or history on disk.

mod client;
mod follower;
mod leader;
mod log_file;
mod serial;
mod store;
mod two_phase;
mod wire;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use folkring_bench::{Servers, run_benchmark};
use folkring_peers::processes::{Processes, REPLICA_COUNT, find_free_ports};
use folkring_peers::{WorkloadArguments, run_until_interrupted};
use tokio::net::TcpListener;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The threads that decode and encode for the serial leader. Every other replica has one thread and one for fsync.
const MAX_THREAD_COUNT: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Design {
    /// One leader executes every request in order
    Serial,
    /// Each shard has its own log, and a loop commits by two-phase commit
    TwoPhase,
}

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Run one replica, without authentication: use a private network
    Replica {
        design: Design,
        /// Every replica's address: for each shard, its leader and then its two followers
        #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
        addresses: Vec<String>,
        /// The index of this replica in --addresses
        #[arg(long)]
        index: usize,
    },
    /// Run a workload, against temporary local replicas unless --addresses is given
    Bench {
        design: Design,
        #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
        addresses: Vec<String>,
        /// The shards of a temporary two-phase cluster
        #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..))]
        shard_count: u8,
        #[command(flatten)]
        run: Box<WorkloadArguments>,
    },
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Replica { design, addresses, index } => {
            let is_serial_leader = design == Design::Serial && index == 0;
            let thread_count = std::thread::available_parallelism()?.get().min(MAX_THREAD_COUNT);
            let mut builder = match is_serial_leader && thread_count > 1 {
                true => tokio::runtime::Builder::new_multi_thread(),
                false => tokio::runtime::Builder::new_current_thread(),
            };
            builder.worker_threads(thread_count).enable_all().build()?.block_on(async {
                tokio::select! {
                    result = run_replica(design, &addresses, index) => result,
                    // Without a handler, a process under a shell's background job ignores SIGINT.
                    result = tokio::signal::ctrl_c() => Ok(result?),
                }
            })
        }
        Command::Bench { design, mut addresses, shard_count, run } => {
            let (workload, options) = (run.load_workload()?, run.options.clone());
            let processes = addresses
                .is_empty()
                .then(|| start_replicas(design, shard_count, &mut addresses))
                .transpose()?;
            let sampler =
                processes.as_ref().map(|processes| Arc::new(processes.create_sampler()) as Arc<dyn Servers>);
            count_shards(design, &addresses)?;
            run.print_report(&run_until_interrupted(async {
                let (errors, mut error_receiver) = tokio::sync::mpsc::channel(1);
                let system = Arc::new(client::Cluster { addresses, errors });
                tokio::select! {
                    report = tokio::task::spawn_blocking(move || run_benchmark(&workload, &options, system, sampler)) => report?,
                    Some(error) = error_receiver.recv() => Err(error),
                }
            })?)
        }
    }
}

fn count_shards(design: Design, addresses: &[String]) -> Result<usize> {
    let (address_count, shard_count) = (addresses.len(), addresses.len() / REPLICA_COUNT);
    ensure!(
        address_count.is_multiple_of(REPLICA_COUNT),
        "{address_count} addresses are not 3 for each shard"
    );
    ensure!(
        design == Design::TwoPhase || shard_count == 1,
        "the serial design needs 3 addresses, not {address_count}"
    );
    Ok(shard_count)
}

fn start_replicas(design: Design, shard_count: u8, addresses: &mut Vec<String>) -> Result<Processes> {
    let (name, shard_count) =
        if design == Design::Serial { ("serial", 1) } else { ("two-phase", shard_count.into()) };
    addresses
        .extend(find_free_ports(REPLICA_COUNT * shard_count)?.iter().map(|port| format!("127.0.0.1:{port}")));
    let mut processes = Processes::new(&std::env::current_exe()?.with_file_name(""))?;
    for index in 0..addresses.len() {
        let mut command = processes.create_command(env!("CARGO_BIN_NAME"))?;
        processes.spawn_server(command.args([
            "replica",
            name,
            "--index",
            &index.to_string(),
            "--addresses",
            &addresses.join(","),
        ]))?;
    }
    Ok(processes)
}

async fn run_replica(design: Design, addresses: &[String], index: usize) -> Result<()> {
    let (shard_index, shard_count) = (index / REPLICA_COUNT, count_shards(design, addresses)?);
    let address = addresses.get(index).with_context(|| format!("--index {index} has no address"))?;
    let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    let store = store::Store::new(shard_index, shard_count);
    match design {
        _ if !index.is_multiple_of(REPLICA_COUNT) => follower::run_follower(listener, store).await,
        Design::Serial => {
            leader::run_leader(listener, addresses, shard_index, serial::SerialExecutor { store }).await
        }
        Design::TwoPhase => {
            leader::run_leader(listener, addresses, shard_index, two_phase::Shard::new(store)).await
        }
    }
}
