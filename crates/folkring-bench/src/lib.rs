//! Synthetic traders and solver fleets that measure a clearing house and verify its answers.
//!
//! [`run_benchmark`] applies a [`Workload`] to any [`System`] and returns a [`Report`]. `docs/benchmarking.md`
//! describes the method.

mod clock;
pub mod cluster;
pub mod demo;
mod generator;
mod history_file;
mod latencies;
pub mod market;
mod measurements;
mod observations;
mod options;
mod reference;
pub mod report;
mod run;
mod schedule;
mod search;
pub mod servers;
mod stalls;
pub mod system;
pub mod workload;

pub use options::RunOptions;
pub use reference::{ReferenceBook, ReferenceSystem, run_reference, run_wrapped_reference};
pub use report::Report;
pub use run::run_benchmark;
pub use search::ScaleSearch;
pub use servers::Servers;
pub use system::System;
pub use workload::Workload;
