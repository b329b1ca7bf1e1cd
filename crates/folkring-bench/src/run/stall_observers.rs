//! Threads that only sleep, and report to the [`StallLog`](crate::stalls::StallLog) how late they wake up.
//!
//! They preempt every other thread of the generator if they may, so that no response and no backlog delays them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;

use super::MAX_SMALL_MACHINE_CORE_COUNT;
use super::host::{Priority, list_thread_cores, set_thread_cores, set_thread_priority};
use crate::generator::Context;

const SLEEP_US: u64 = 2_000;

/// The threads end when it is dropped.
pub(super) struct StallObservers(Arc<AtomicBool>);

impl StallObservers {
    /// A hypervisor stops each core separately, so a small machine has one thread on each. A large machine has one
    /// in all, which notices only when the whole machine stops.
    pub fn spawn(context: &Arc<Context>) -> Result<Self> {
        let (observers, cores) = (Self(Arc::default()), list_thread_cores());
        let is_small_machine = (1..=MAX_SMALL_MACHINE_CORE_COUNT).contains(&cores.len());
        let core_sets = if is_small_machine { Vec::from_iter(cores.chunks(1)) } else { vec![&cores[..]] };
        for (index, cores) in core_sets.into_iter().enumerate() {
            let (context, is_stopped, cores) =
                (Arc::clone(context), Arc::clone(&observers.0), cores.to_vec());
            std::thread::Builder::new().name("bench-stalls".into()).spawn(move || {
                set_thread_cores(&cores);
                _ = set_thread_priority(Priority::StallObserver) || set_thread_priority(Priority::Network);
                let mut now_us = context.clock.get_time_us();
                while !is_stopped.load(Relaxed) {
                    let due_us = now_us + SLEEP_US;
                    std::thread::sleep(Duration::from_micros(SLEEP_US));
                    now_us = context.clock.get_time_us();
                    context.stalls.record_wakeup(index, due_us, now_us);
                }
            })?;
        }
        Ok(observers)
    }
}

impl Drop for StallObservers {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}
