//! A market for real solvers: many goods, hidden values and few loops. It measures what the solvers find, whereas the
//! [workloads](crate::workload) measure the cluster. `docs/solver.md` describes the method.

mod observer;
mod run;
mod traders;

use anyhow::{Result, ensure};

pub use self::observer::{Delays, Observation, Observer, RECALL_TIMEOUT_MS, Recall};
pub use self::run::{FleetReport, MarketReport, run_market};
pub use self::traders::{TraderAction, Traders};

#[derive(Debug, Clone, clap::Args)]
pub struct MarketOptions {
    /// The offers of the initial book
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(..=1_000_000_000))]
    pub offer_count: u64,
    /// The goods, whose popularity follows Zipf's law
    #[arg(long, value_name = "N", default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(100..=10_000_000))]
    pub good_count: u32,
    /// An offer has between one and this many alternatives
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=32))]
    pub max_want_count: u8,
    /// The mean logarithm of the value that an alternative gives over the value that it asks
    #[arg(long, value_name = "X", default_value_t = -0.1, allow_negative_numbers = true)]
    pub margin: f64,
    /// The standard deviation of that logarithm
    #[arg(long, value_name = "X", default_value_t = 0.05)]
    pub noise: f64,
    /// Posts, edits and cancels per second
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..=10_000_000))]
    pub changes_per_s: u64,
    /// Planted loops per second
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = clap::value_parser!(u64).range(..=10_000))]
    pub planted_per_s: u64,
    /// How long loops are planted. The traders continue until the last one has had its 10 s.
    #[arg(long, value_name = "N", default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    pub duration_s: u64,
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub seed: u64,
}

impl MarketOptions {
    pub fn validate(&self) -> Result<()> {
        ensure!((-1.0..=0.0).contains(&self.margin), "--margin {} is outside the range -1 to 0", self.margin);
        ensure!((0.0..=1.0).contains(&self.noise), "--noise {} is outside the range 0 to 1", self.noise);
        Ok(())
    }

    /// From the first planted loop until the last has had its time.
    pub fn measured_ms(&self) -> u64 {
        self.duration_s * 1000 + Traders::max_planting_delay_ms() + RECALL_TIMEOUT_MS
    }
}
