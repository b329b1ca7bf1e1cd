//! The parts that the peer drivers share with the rival designs in `experiments/`.

pub mod processes;
pub mod record;
pub mod rules;
pub mod verdict;

use anyhow::{Result, ensure};
use folkring_bench::{Report, RunOptions, Workload};

/// The arguments of `folkring bench` that apply to any system.
#[derive(Clone, clap::Args)]
pub struct WorkloadArguments {
    workload: std::path::PathBuf,
    /// Override a workload key
    #[arg(long = "override", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    pub options: RunOptions,
}

impl WorkloadArguments {
    pub fn load_workload(&self) -> Result<Workload> {
        let is_supported = !self.options.same_terms && self.options.want_count == 1;
        ensure!(is_supported, "only Folkring supports --same-terms and --want-count");
        Workload::load(&self.workload, &self.overrides)
    }

    /// Fails unless the history check passed.
    pub fn print_report(&self, report: &Report) -> Result<()> {
        println!("{}", if self.json { serde_json::to_string(report)? } else { report.to_string() });
        ensure!(report.check.is_passed(), "the history check {}", report.check);
        Ok(())
    }
}

/// Runs `future` until it ends or SIGINT arrives, then closes every connection that it opened.
pub fn run_until_interrupted<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        tokio::select! {
            biased;
            _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
            result = future => result,
        }
    });
    runtime.shutdown_background();
    result
}
