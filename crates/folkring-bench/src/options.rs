//! Options of a run that do not depend on the system under test.

use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::{Args, Parser};
use folkring_checker::event::Partition;

use crate::workload::Workload;

/// Flatten this into a command line to give any [`crate::System`] the options of `folkring bench`.
#[derive(Args, Clone, Debug)]
pub struct RunOptions {
    /// Multiplies the member count, the offer count and both request rates
    #[arg(long, default_value_t = 1.0)]
    pub scale: f64,
    /// Measured time, instead of the workload's `duration_s`
    #[arg(long)]
    pub duration_s: Option<f64>,
    /// End the measured time within two seconds after this file appears, or at the end of its duration
    #[arg(long, value_name = "FILE", conflicts_with = "coordinator")]
    pub stop_file: Option<PathBuf>,
    /// Unmeasured time, instead of the workload's `warmup_s`
    #[arg(long)]
    pub warmup_s: Option<f64>,
    /// Keep the recorded history in this file, for `folkring check`
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Print no progress to stderr
    #[arg(long)]
    pub quiet: bool,

    /// Propose with SAME_TERMS instead of EXACT
    #[arg(long, help_heading = "Variations")]
    pub same_terms: bool,
    /// Alternatives per offer
    #[arg(long, default_value_t = 1, help_heading = "Variations")]
    pub want_count: u32,
    /// Feed streams over all generators [default: one per fleet]
    #[arg(long, help_heading = "Variations")]
    pub feed_count: Option<usize>,
    /// The most requests per message once the book is loaded; 1 disables batching
    #[arg(long, default_value_t = 1024, help_heading = "Variations")]
    pub max_batch_size: usize,

    /// Worker threads of this generator [default: by request rate and core count]
    #[arg(long, help_heading = "Generator")]
    pub worker_count: Option<usize>,
    /// Each worker passes the due requests to its clients once per interval
    #[arg(long, default_value_t = 500, help_heading = "Generator")]
    pub send_interval_us: u64,
    /// The most non-hot offers that this generator retains; it samples a larger share of the book
    #[arg(long, default_value_t = 100_000_000, help_heading = "Generator")]
    pub max_replica_offers: u64,
    /// Cleared loops per second of an earlier `--reference` run, instead of repeating that run
    #[arg(long, help_heading = "Generator")]
    pub ideal_cleared_per_s: Option<f64>,
    /// No other client writes, so an unexplained change is a violation (implied for a temporary cluster)
    #[arg(long, help_heading = "Generator")]
    pub exclusive: bool,
    /// Set by the run if one generator pools all its senders, so that passing a herd between workers gains nothing.
    #[arg(skip)]
    pub has_local_herds: bool,

    /// The number of generator machines that run this command
    #[arg(long, default_value_t = 1, help_heading = "Several generators")]
    pub generator_count: usize,
    /// This generator's index; generator 0 prints the merged report
    #[arg(long, default_value_t = 0, help_heading = "Several generators")]
    pub generator_index: usize,
    /// The address on which generator 0 listens for the others
    #[arg(long, value_name = "HOST:PORT", help_heading = "Several generators")]
    pub coordinator: Option<String>,
    /// The Unix time at which warmup ends, for faults that are injected externally
    #[arg(long, value_name = "SECONDS", help_heading = "Several generators")]
    pub measure_at_unix_s: Option<f64>,
    /// Another program injects the workload's faults at their times; only measure the recovery
    #[arg(long, help_heading = "Several generators")]
    pub external_faults: bool,
    /// An external fault counts from its first effect on clearing within this time after its planned start
    #[arg(long, value_name = "SECONDS", default_value_t = 10.0, help_heading = "Several generators")]
    pub max_fault_delay_s: f64,
    /// After the run, wait for this file with the real Unix times of the external faults, as "START [END]" lines
    #[arg(long, value_name = "FILE", requires = "external_faults", help_heading = "Several generators")]
    pub fault_times: Option<PathBuf>,
}

impl Default for RunOptions {
    fn default() -> Self {
        #[derive(Parser)]
        struct Defaults {
            #[command(flatten)]
            options: RunOptions,
        }
        Defaults::parse_from(["bench"]).options
    }
}

impl RunOptions {
    /// Checks the options and returns `workload` with their scale and times.
    pub fn resolve_workload(&self, workload: &Workload) -> Result<Workload> {
        let Self { generator_index, generator_count, .. } = *self;
        ensure!(
            generator_index < generator_count,
            "--generator-index {generator_index} must be below --generator-count {generator_count}"
        );
        ensure!(
            generator_count == 1 || self.coordinator.is_some(),
            "--generator-count {generator_count} requires --coordinator"
        );
        let mut resolved = workload.apply_scale(self.scale)?;
        resolved.duration_s = self.duration_s.unwrap_or(workload.duration_s);
        resolved.warmup_s = self.warmup_s.unwrap_or(workload.warmup_s);
        for (name, value, minimum, maximum) in [
            ("--duration-s", resolved.duration_s, 0.25, 86_400.0),
            ("--warmup-s", resolved.warmup_s, 0.0, 86_400.0),
            ("--want-count", self.want_count.into(), 1.0, 1024.0),
            ("--feed-count", self.feed_count.unwrap_or(1) as f64, 1.0, 100_000.0),
            ("--max-batch-size", self.max_batch_size as f64, 1.0, 4096.0),
            ("--worker-count", self.worker_count.unwrap_or(1) as f64, 1.0, 256.0),
            ("--send-interval-us", self.send_interval_us as f64, 10.0, 100_000.0),
            ("--max-replica-offers", self.max_replica_offers as f64, 1000.0, 4e9),
            ("--generator-count", generator_count as f64, 1.0, Partition::SLOT_COUNT.into()),
            ("--max-fault-delay-s", self.max_fault_delay_s, 0.0, 600.0),
        ] {
            crate::workload::check_range(name, value, minimum, maximum)?;
        }
        ensure!(
            self.stop_file.is_none() || (resolved.faults.is_empty() && resolved.events.is_empty()),
            "--stop-file needs a workload without faults and events"
        );
        let duration_s = resolved.duration_s;
        resolved.faults.retain(|fault| fault.start_s < duration_s);
        resolved.faults.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
        resolved.bursts.retain(|burst| burst.start_s < duration_s);
        resolved.events.retain(|event| event.start_s < duration_s);
        Ok(resolved)
    }

    pub(crate) fn print_progress(&self, message: impl std::fmt::Display) {
        static FIRST_MESSAGE_AT: LazyLock<Instant> = LazyLock::new(Instant::now);
        if !self.quiet && self.generator_index == 0 {
            eprintln!("[{:5.1} s] {message}", FIRST_MESSAGE_AT.elapsed().as_secs_f64());
        }
    }
}
