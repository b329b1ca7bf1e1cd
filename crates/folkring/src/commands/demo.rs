//! `folkring demo`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use folkring_bench::demo::{describe_loop, run_demo};
use folkring_deployment::local::{LocalCluster, LocalClusterOptions};

use crate::display::{create_progress_bar, print_line};
use crate::globals::Globals;
use crate::signals::run_until_signal;

/// Loops clear faster than anyone reads, so one is printed per interval.
const PRINT_INTERVAL: Duration = Duration::from_millis(400);

#[derive(clap::Args)]
pub struct Arguments {
    /// How many seconds the members trade
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..=3600))]
    duration_s: u64,
}

pub fn run(Arguments { duration_s }: Arguments, globals: &Globals) -> Result<()> {
    let bar = create_progress_bar(0, "{spinner} {msg}");
    let print_progress = |text: &str| {
        if !globals.json {
            let _ = bar.suspend(|| print_line(text));
        }
    };
    let options = LocalClusterOptions::default();
    print_progress(&format!(
        "Starting a temporary cluster of {} machines and {} shards.",
        options.machine_count, options.shard_count
    ));
    let cluster = LocalCluster::start_temporary(&options)?;
    print_progress(&format!(
        "Members trade for {duration_s} s while solvers compete. Some of the loops that clear:\n"
    ));
    let (mut cleared_count, mut next_print_at) = (0, Instant::now());
    let demo = run_demo(&cluster, Duration::from_secs(duration_s), |receipt| {
        cleared_count += 1;
        bar.set_message(format!("{cleared_count} loops cleared in {} transactions", receipt.revision));
        if Instant::now() >= next_print_at {
            next_print_at = Instant::now() + PRINT_INTERVAL;
            print_progress(&format!("  {}: {}", receipt.solver, describe_loop(receipt)));
        }
    });
    // Returning drops the cluster, which removes its processes and files before the command exits.
    let report = crate::block_on(run_until_signal(demo))?.context("interrupted")??;
    bar.finish_and_clear();
    drop(cluster);
    globals.print_result(&report, || {
        format!("\n{} loops cleared. Check of the five promises:\n{}", report.cleared_count, report.check)
    })?;
    if report.passed { Ok(()) } else { Err(crate::ReportedFailure.into()) }
}
