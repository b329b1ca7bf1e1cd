//! Synthetic traders and solver fleets that measure a clearing house and verify its answers.

#![allow(dead_code, unused_imports)]

mod clock;
mod measurements;
mod options;
mod schedule;
pub mod system;
pub mod workload;

pub use options::RunOptions;
pub use system::System;
pub use workload::Workload;
