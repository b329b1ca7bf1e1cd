//! The serial reference: the number of loops that would clear with no latency and no concurrency control.

mod book;
mod system;
mod virtual_run;

use std::sync::Arc;

use anyhow::Result;
pub use book::ReferenceBook;
pub use system::ReferenceSystem;
pub(crate) use virtual_run::VirtualRun;

use crate::clock::Clock;
use crate::generator::Context;
use crate::options::RunOptions;
use crate::report::Rates;
use crate::schedule::Schedule;
use crate::system::System;
use crate::workload::Workload;

/// Runs `workload` without its faults against the reference, in virtual time on the calling thread.
pub fn run_reference(workload: &Workload, options: &RunOptions) -> Result<Rates> {
    run_wrapped_reference(workload, options, |system| system)
}

/// Like [`run_reference`], but requests reach the reference through the system that `wrap` returns.
pub fn run_wrapped_reference<S: System>(
    workload: &Workload,
    options: &RunOptions,
    wrap: impl FnOnce(ReferenceSystem) -> S,
) -> Result<Rates> {
    let system = ReferenceSystem::default();
    let options = RunOptions { generator_count: 1, generator_index: 0, ..options.clone() };
    let mut workload = options.resolve_workload(workload)?;
    workload.faults.clear();
    let context = Context::new(workload, options, Clock::start_virtual(), 1);
    let run = VirtualRun::load_book(&context, &system, Arc::new(wrap(system.clone())), None, drop)?;
    let schedule = Schedule::new(&context.workload, context.clock.get_time_us());
    Ok(Rates::new(&context.workload, &run.run_workload(Arc::new(schedule))?))
}
