//! `folkring bench-market`

use std::num::NonZeroUsize;

use anyhow::{Context, Result};
use folkring_bench::market::{MarketOptions, run_market};
use folkring_deployment::local::{LocalCluster, LocalClusterOptions};

use crate::globals::Globals;
use crate::signals::run_until_signal;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    market: MarketOptions,
    /// Processes of `folkring solve`. With 0 and --directory, it measures the solvers that you run.
    #[arg(long, value_name = "N", default_value_t = 2)]
    solver_count: u8,
    /// Search threads of each solver
    #[arg(long, value_name = "N", default_value = "1")]
    thread_count: NonZeroUsize,
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    let Arguments { market, solver_count, thread_count } = arguments;
    market.validate()?;
    let start_cluster = || LocalCluster::start_temporary(&LocalClusterOptions::default());
    let cluster = (!globals.is_cluster_named()).then(start_cluster).transpose()?;
    let directory = match &cluster {
        Some(cluster) => cluster.directory().clone(),
        None => globals.require_cluster_directory()?,
    };
    let report = crate::block_on(async {
        let report =
            run_until_signal(run_market(&directory, &market, solver_count.into(), thread_count)).await?;
        report.context("a signal has stopped the benchmark")?
    })?;
    globals.print_result(&report, || report.to_string())
}
