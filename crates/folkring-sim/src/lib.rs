//! A deterministic simulator that runs the production roles, storage and client state machines on one
//! thread, in virtual time, with seeded network, disk, process and clock faults.
//!
//! [`run_seed`] derives a cluster, its settings, a workload and a fault schedule from one number.
//! Scenarios script a [`Simulation`] directly. Every failed check is a panic.

mod budget;
mod clients;
mod cluster;
mod committed_log;
mod config;
mod controls;
mod failover;
mod faults;
mod history;
mod lost_log;
mod operator;
mod queue;
mod restart;
mod runner;
mod simulation;
mod time_source;
mod upgrade;
mod verification;
mod width;
mod workload;

pub use budget::{BudgetRun, MachineLoad, TrafficReport};
pub use clients::{Clients, RequestIndex};
pub use cluster::{
    Cluster, CpuCost, CrashKind, Envelope, MessageFate, Network, Traffic, create_machine_address,
};
pub use config::SimulationConfig;
pub use failover::{FailoverOptions, FailoverReport, FailoverStage, FailureSignal, measure_failover};
pub use faults::FaultKind;
pub use restart::PlannedStop;
pub use runner::{RunOptions, SeedFailure, Summary, run_seed, run_seeds};
pub use simulation::Simulation;
pub use upgrade::VersionKind;
pub use width::LayoutKind;
pub use workload::Workload;

/// Virtual time, and virtual durations.
pub type Microseconds = u64;
pub const MILLISECOND: Microseconds = 1_000;
pub const SECOND: Microseconds = 1_000_000;

type Random = rand_chacha::ChaCha8Rng;

/// Prints a line with the virtual time if the cluster's trace is enabled.
macro_rules! trace {
    ($cluster:expr, $($argument:tt)*) => {
        if $cluster.config.is_traced {
            println!("{:10.6} {:.600}", $cluster.now as f64 / 1e6, format!($($argument)*));
        }
    };
}
use trace;
