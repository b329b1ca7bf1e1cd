//! The loop of one worker thread: send, handle responses, apply the feed, and sleep until the next send interval.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::MAX_SMALL_MACHINE_CORE_COUNT;
use super::host::{Priority, list_thread_cores, set_thread_cores, set_thread_priority};
use crate::generator::{ChangeBatch, Context, EfficiencyTracker, Worker};
use crate::measurements::{Counter, Measurements};
use crate::schedule::Schedule;

/// How long requests may stay without a final result after the measured time and every fault have ended.
const DRAIN_TIMEOUT_US: u64 = 15_000_000;
const LOAD_STALL_TIMEOUT_US: u64 = 30_000_000;
const MAX_REAL_TIME_DELAY: Duration = Duration::from_millis(10);

pub(super) enum Input {
    Changes(ChangeBatch),
    ClearReplica,
    Load { existing_count: u64 },
    LoadExpiringOffers(Arc<Schedule>),
    Start(Arc<Schedule>),
    Finish,
}

/// Not a channel, whose receiver spins while a sender is halfway through a send. A real-time worker that has
/// preempted that sender on the only core would spin forever.
pub(super) type InputQueue = Mutex<VecDeque<Input>>;

enum Stage {
    Waiting,
    /// The acknowledged revision, and when it last advanced.
    Loading {
        revision: u64,
        advanced_at_us: u64,
    },
    Running(Arc<Schedule>),
}

pub(super) struct Driver {
    context: Arc<Context>,
    worker: Worker,
    inputs: Arc<InputQueue>,
    stage_results: mpsc::Sender<Result<()>>,
    stage: Stage,
    /// Among this generator's workers.
    local_index: usize,
    /// Can be less than `allowed_cores` has, because of a CPU quota.
    core_count: usize,
    allowed_cores: Vec<usize>,
    is_real_time: bool,
    /// The worker has real-time priority only while it keeps its schedule.
    is_demoted_when_late: bool,
    busy_time: Duration,
}

impl Driver {
    pub fn new(
        context: Arc<Context>,
        worker: Worker,
        local_index: usize,
        inputs: Arc<InputQueue>,
        stage_results: mpsc::Sender<Result<()>>,
    ) -> Self {
        Self {
            context,
            worker,
            inputs,
            stage_results,
            stage: Stage::Waiting,
            local_index,
            core_count: super::count_cores(),
            allowed_cores: list_thread_cores(),
            is_real_time: false,
            is_demoted_when_late: false,
            busy_time: Duration::ZERO,
        }
    }

    /// Sleeps rather than waiting on `inputs`: one wake-up per interval is the largest cost at low rates.
    pub fn run(mut self) -> (Measurements, EfficiencyTracker) {
        let interval = Duration::from_micros(self.context.options.send_interval_us);
        let mut slept_at = Instant::now();
        loop {
            let woken_at = Instant::now();
            self.update_priority(woken_at > slept_at + interval + MAX_REAL_TIME_DELAY);
            if let result @ (Ok(true) | Err(_)) = self.run_step() {
                self.set_stage(Stage::Waiting);
                let _ = self.stage_results.send(result.map(drop));
            }
            // The feed gets the rest of the interval, and on a saturated worker a third of the time.
            if self.apply_inputs(woken_at + interval.max(woken_at.elapsed() * 3 / 2)).is_break() {
                break;
            }
            let busy_time = woken_at.elapsed();
            if let Stage::Running(schedule) = &self.stage
                && schedule.measured_us().contains(&self.context.clock.get_time_us())
            {
                self.busy_time += busy_time;
            }
            if busy_time < interval {
                slept_at = woken_at + busy_time;
                std::thread::sleep(interval - busy_time);
            }
        }
        let (mut measurements, efficiency) = self.worker.into_measurements();
        measurements[Counter::WorkerBusyUs] = self.busy_time.as_micros() as u64;
        (measurements, efficiency)
    }

    /// Only the workload has a schedule to keep, so only then do the worker and its links preempt other threads.
    fn set_stage(&mut self, stage: Stage) {
        let (is_running, core_count) = (matches!(stage, Stage::Running(_)), self.core_count);
        let is_small_machine = core_count <= MAX_SMALL_MACHINE_CORE_COUNT;
        let requests_per_s =
            self.context.workload.find_peak_requests_per_s() / self.context.options.generator_count as f64;
        let is_busy =
            is_large_machine_busy(core_count, self.context.list_local_workers().len(), requests_per_s);
        let network_priority =
            if is_running && is_small_machine { Priority::Network } else { Priority::Ordinary };
        Handle::current().spawn(async move { set_thread_priority(network_priority) });
        self.set_real_time(is_running && (is_small_machine || is_busy));
        self.is_demoted_when_late = self.is_real_time && !is_small_machine;
        // Two generators on one host would choose the same cores.
        if !is_small_machine && self.context.options.generator_count == 1 {
            self.set_pinned(self.is_demoted_when_late);
        }
        self.stage = stage;
    }

    /// A real-time worker preempts whichever thread runs on its core. If it shares a fixed core with its link thread,
    /// the scheduler moves the other threads elsewhere. The nodes of a local cluster take cores from the other end.
    fn set_pinned(&self, is_pinned: bool) {
        // The last core often handles interrupts.
        let own_core = self.allowed_cores.iter().rev().nth(1 + self.local_index).filter(|_| is_pinned);
        let cores = own_core.map_or_else(|| self.allowed_cores.clone(), |&core| vec![core]);
        set_thread_cores(&cores);
        Handle::current().spawn(async move { set_thread_cores(&cores) });
    }

    fn enter_loading_stage(&mut self) {
        self.set_stage(Stage::Loading { revision: 0, advanced_at_us: self.context.clock.get_time_us() });
    }

    /// A late worker runs until it has caught up. With real-time priority it would stop the node that is pinned
    /// to its core for that long.
    fn update_priority(&mut self, is_late: bool) {
        if self.is_demoted_when_late && self.is_real_time == is_late {
            self.set_real_time(!is_late);
        }
    }

    fn set_real_time(&mut self, is_real_time: bool) {
        // On one core the worker must be able to yield to its clients. `RLIMIT_RTPRIO` may also allow only one level.
        self.is_real_time = (is_real_time && self.core_count > 1 && set_thread_priority(Priority::Worker))
            || set_thread_priority(if is_real_time { Priority::Network } else { Priority::Ordinary });
    }

    fn apply_inputs(&mut self, deadline: Instant) -> ControlFlow<()> {
        loop {
            let input = self.inputs.lock().pop_front();
            match input {
                Some(Input::Changes(batch)) => self.worker.apply_batch(&batch),
                Some(Input::ClearReplica) => self.worker.clear_replica(),
                Some(Input::Load { existing_count }) => {
                    self.worker.start_loading(existing_count);
                    self.enter_loading_stage();
                }
                Some(Input::LoadExpiringOffers(schedule)) => {
                    self.worker.start_loading_expiring_offers(&schedule);
                    self.enter_loading_stage();
                }
                Some(Input::Start(schedule)) => {
                    self.worker.start_workload(Arc::clone(&schedule));
                    self.set_stage(Stage::Running(schedule));
                }
                Some(Input::Finish) => return ControlFlow::Break(()),
                None => return ControlFlow::Continue(()),
            }
            if Instant::now() >= deadline {
                return ControlFlow::Continue(());
            }
        }
    }

    /// Returns whether the stage is complete.
    fn run_step(&mut self) -> Result<bool> {
        if self.worker.send_requests() && self.is_real_time && self.core_count == 1 {
            // The link thread has the same priority, and writes the batch now.
            std::thread::yield_now();
        }
        self.worker.handle_responses()?;
        let now_us = self.context.clock.get_time_us();
        match &mut self.stage {
            Stage::Waiting => Ok(false),
            Stage::Loading { revision, advanced_at_us } => {
                let acknowledged_revision = self.context.progress.get_acknowledged_revision();
                if std::mem::replace(revision, acknowledged_revision) < acknowledged_revision {
                    *advanced_at_us = now_us;
                } else if now_us > *advanced_at_us + LOAD_STALL_TIMEOUT_US {
                    let reasons = self.worker.list_failure_reasons();
                    bail!(
                        "no post of the initial book committed for {} s; failure reasons: {reasons:?}",
                        LOAD_STALL_TIMEOUT_US / 1_000_000
                    );
                }
                Ok(self.worker.is_idle())
            }
            Stage::Running(schedule) => {
                let is_complete =
                    self.worker.is_idle() || now_us > schedule.measured_us().end + DRAIN_TIMEOUT_US;
                if is_complete {
                    self.worker.abandon_requests();
                }
                Ok(is_complete)
            }
        }
    }
}

/// A large machine often runs the servers too, which preempting threads would delay. So there only the workers preempt, and only
/// if they are too many and too busy to always find an idle core. Otherwise that priority and a fixed core only lengthen the
/// tail on a host that withholds cores; see `journal/core-affinity.md`.
fn is_large_machine_busy(core_count: usize, worker_count: usize, requests_per_s: f64) -> bool {
    const MIN_PREEMPTING_REQUESTS_PER_CORE_S: f64 = 6_000.0;
    const MAX_CORES_PER_PREEMPTING_WORKER: usize = 4;
    core_count <= MAX_CORES_PER_PREEMPTING_WORKER * worker_count
        && requests_per_s >= MIN_PREEMPTING_REQUESTS_PER_CORE_S * core_count as f64
}

#[cfg(test)]
mod tests {
    #[test]
    fn workers_preempt_on_32_cores_only_if_they_are_many_and_the_load_is_high() {
        for (worker_count, scale, expected) in
            [(8, 1.0, false), (8, 2.0, false), (8, 3.0, true), (7, 3.0, false)]
        {
            let is_busy = super::is_large_machine_busy(32, worker_count, scale * 85_000.0);
            assert_eq!(is_busy, expected, "{worker_count} workers at scale {scale}");
        }
    }
}
