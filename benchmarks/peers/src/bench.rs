//! One run of a workload against a fresh three-replica cluster of one peer.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use folkring_bench::{Report, run_benchmark};
use folkring_peers::processes::Processes;
use folkring_peers::{WorkloadArguments, run_until_interrupted};

use crate::driver::{Driver, PoolSettings, Queue, Queues};
use crate::{etcd, postgresql, redis};

#[derive(Clone, Copy, clap::ValueEnum)]
enum Peer {
    Postgresql,
    Redis,
    Etcd,
}

impl Peer {
    /// The pools for batches and for single requests. `journal/peers.md` has the measurements behind them.
    fn get_default_pools(self, is_batched: bool) -> [PoolSettings; 2] {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        match self {
            Self::Postgresql => [
                PoolSettings::new(20.max(core_count * 3 / 4), 100, 5),
                PoolSettings::new(if is_batched { 32 } else { 64.max(4 * core_count) }, 1, 0),
            ],
            Self::Redis => [PoolSettings::new(24, 300, 3), PoolSettings::new(24, 300, 4)],
            Self::Etcd => [PoolSettings::new(24, 100, 4), PoolSettings::new(128, 1, 0)],
        }
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    peer: Peer,
    /// The directory with the peers' server programs
    #[arg(long, value_name = "DIR")]
    program_directory: PathBuf,
    /// Override the pool for batches
    #[arg(long, value_name = "CONNECTIONS,REQUESTS,DELAY_MS")]
    batch_pool: Option<PoolSettings>,
    /// Override the pool for single requests
    #[arg(long, value_name = "CONNECTIONS,REQUESTS,DELAY_MS")]
    single_pool: Option<PoolSettings>,
    #[command(flatten)]
    run: WorkloadArguments,
}

pub fn run_peer_benchmark(arguments: &Arguments) -> Result<()> {
    // Outlives the connections, because etcd delays its shutdown while a client is connected.
    let mut processes = Processes::new(&arguments.program_directory)?;
    arguments.run.print_report(&run_until_interrupted(measure_peer(arguments, &mut processes))?)
}

async fn measure_peer(arguments: &Arguments, processes: &mut Processes) -> Result<Report> {
    let workload = arguments.run.load_workload()?;
    let mut options = arguments.run.options.clone();
    options.feed_count.get_or_insert(1);
    let is_batched = options.max_batch_size > 1;
    let [batch_pool, single_pool] = arguments.peer.get_default_pools(is_batched);
    let (error_sender, mut errors) = tokio::sync::mpsc::channel(1);
    let queues = Queues {
        batched: Queue::new(arguments.batch_pool.unwrap_or(batch_pool), error_sender.clone()),
        single: Queue::new(arguments.single_pool.unwrap_or(single_pool), error_sender),
    };
    let reader = match arguments.peer {
        Peer::Postgresql => {
            postgresql::start_peer(processes, &queues, &options.resolve_workload(&workload)?).await
        }
        Peer::Redis => redis::start_peer(processes, &queues).await,
        Peer::Etcd => etcd::start_peer(processes, &queues).await,
    };
    let reader =
        reader.with_context(|| format!("the peer did not start; its log:\n{}", processes.read_log()))?;
    let driver = Arc::new(Driver::new(queues, reader, is_batched));
    let sampler = Arc::new(processes.create_sampler());
    let run = tokio::task::spawn_blocking(move || run_benchmark(&workload, &options, driver, Some(sampler)));
    tokio::select! {
        report = run => report?,
        Some(error) = errors.recv() => Err(error.context("a call to the peer failed")),
    }
}
