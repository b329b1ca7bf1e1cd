//! One run of a workload against a fresh three-replica cluster of one peer.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use folkring_bench::{Report, RunOptions, Workload, run_benchmark};

use crate::driver::{Driver, PoolSettings, Queue, Queues};
use crate::processes::Processes;
use crate::{etcd, postgresql, redis};

#[derive(Clone, Copy, clap::ValueEnum)]
enum Peer {
    Postgresql,
    Redis,
    Etcd,
}

impl Peer {
    /// The pools for batches and for single requests. `journal/peers.md` has the measurements behind them.
    fn get_default_pools(self) -> [PoolSettings; 2] {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        match self {
            Self::Postgresql => {
                [PoolSettings::new(3 * core_count, 100, 2), PoolSettings::new(64.max(4 * core_count), 1, 0)]
            }
            Self::Redis => [PoolSettings::new(24, 100, 2), PoolSettings::new(24, 100, 2)],
            Self::Etcd => [PoolSettings::new(24, 50, 2), PoolSettings::new(512, 1, 0)],
        }
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    peer: Peer,
    workload: PathBuf,
    /// The directory with the peers' server programs
    #[arg(long, value_name = "DIR")]
    program_directory: PathBuf,
    /// Override a workload key
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Override the pool for batches
    #[arg(long, value_name = "CONNECTIONS,REQUESTS,DELAY_MS")]
    batch_pool: Option<PoolSettings>,
    /// Override the pool for single requests
    #[arg(long, value_name = "CONNECTIONS,REQUESTS,DELAY_MS")]
    single_pool: Option<PoolSettings>,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    options: RunOptions,
}

pub fn run_peer_benchmark(arguments: &Arguments) -> Result<()> {
    let mut processes = Processes::new(&arguments.program_directory)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let report = runtime.block_on(async {
        tokio::select! {
            biased;
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
            report = measure_peer(arguments, &mut processes) => report,
        }
    });
    // Closes the connections first, because etcd delays its shutdown while a client is connected.
    runtime.shutdown_background();
    let report = report?;
    println!("{}", if arguments.json { serde_json::to_string(&report)? } else { report.to_string() });
    ensure!(report.check.is_passed(), "the history check {}", report.check);
    Ok(())
}

async fn measure_peer(arguments: &Arguments, processes: &mut Processes) -> Result<Report> {
    let options =
        RunOptions { feed_count: arguments.options.feed_count.or(Some(1)), ..arguments.options.clone() };
    ensure!(
        !options.same_terms && options.want_count == 1,
        "the peers support neither --same-terms nor --want-count"
    );
    let workload = Workload::load(&arguments.workload, &arguments.overrides)?;
    let [batch_pool, single_pool] = arguments.peer.get_default_pools();
    let (error_sender, mut errors) = tokio::sync::mpsc::channel(1);
    let queues = Queues {
        batched: Queue::new(arguments.batch_pool.unwrap_or(batch_pool), error_sender.clone()),
        single: Queue::new(arguments.single_pool.unwrap_or(single_pool), error_sender),
    };
    let reader = match arguments.peer {
        Peer::Postgresql => postgresql::start_peer(processes, &queues).await,
        Peer::Redis => redis::start_peer(processes, &queues).await,
        Peer::Etcd => etcd::start_peer(processes, &queues).await,
    };
    let reader =
        reader.with_context(|| format!("the peer did not start; its log:\n{}", processes.read_log()))?;
    let driver = Arc::new(Driver::new(queues, reader, options.max_batch_size > 1));
    let sampler = Arc::new(processes.create_sampler());
    let run = tokio::task::spawn_blocking(move || run_benchmark(&workload, &options, driver, Some(sampler)));
    tokio::select! {
        report = run => report?,
        Some(error) = errors.recv() => Err(error.context("a call to the peer failed")),
    }
}
