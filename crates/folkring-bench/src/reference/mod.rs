//! The serial reference: the number of loops that would clear with no latency and no concurrency control.

mod book;
mod system;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
pub use book::ReferenceBook;
pub use system::ReferenceSystem;

use crate::clock::Clock;
use crate::generator::{ChangeDistributor, Context, Worker};
use crate::measurements::Measurements;
use crate::options::RunOptions;
use crate::report::Rates;
use crate::schedule::Schedule;
use crate::system::System;
use crate::workload::Workload;

const VIRTUAL_START_US: u64 = 1_800_000_000_000_000;
const VIRTUAL_STEP_US: u64 = 250;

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
    Ok(Rates::new(
        &workload,
        &measure_reference(workload.clone(), options, &system, Arc::new(wrap(system.clone())))?,
    ))
}

fn measure_reference(
    workload: Workload,
    options: RunOptions,
    system: &ReferenceSystem,
    wrapper: Arc<dyn System>,
) -> Result<Measurements> {
    let time_us = Arc::new(AtomicU64::new(VIRTUAL_START_US));
    let context = Context::new(workload, options, Clock::Virtual(Arc::clone(&time_us)), 1);
    let mut worker = Worker::new(Arc::clone(&context), 0, wrapper, None)?;
    let mut distributor = ChangeDistributor::new(Arc::clone(&context));
    let mut run_until_idle = |worker: &mut Worker| -> Result<()> {
        while !worker.is_idle() {
            worker.send_requests();
            for frame in system.frames.send_replace(Vec::new()) {
                frame.offers.iter().for_each(|offer| _ = distributor.add_entry(offer));
                distributor.take_batches(frame.last_revision, false)[0]
                    .iter()
                    .for_each(|batch| worker.apply_batch(batch));
            }
            worker.handle_responses()?;
            time_us.fetch_add(VIRTUAL_STEP_US, Ordering::Relaxed);
        }
        Ok(())
    };
    worker.start_loading(0);
    run_until_idle(&mut worker)?;
    worker.start_workload(Arc::new(Schedule::new(&context.workload, context.clock.get_time_us())));
    run_until_idle(&mut worker)?;
    worker.abandon_requests();
    Ok(worker.into_measurements())
}
