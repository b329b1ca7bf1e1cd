//! Runs each [`Worker`] on a thread of its own, in real time, and its links on a second thread.
//!
//! Feed batches and stage changes share one queue per worker, so a stage begins only after every batch that
//! was forwarded before it.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::host::set_real_time_priority;
use crate::generator::{ChangeBatch, ChangeDistributor, Context, Worker};
use crate::history_file::History;
use crate::measurements::{Counter, Measurements};
use crate::schedule::Schedule;
use crate::system::System;

const QUEUE_LENGTH: usize = 4096;
/// How long requests may stay without a final result after the measured time and every fault have ended.
const DRAIN_TIMEOUT_US: u64 = 15_000_000;
const LOAD_STALL_TIMEOUT_US: u64 = 30_000_000;

pub(super) enum Input {
    Changes(ChangeBatch),
    Load { existing_count: u64 },
    Start(Arc<Schedule>),
    Finish,
}

/// Not a channel, whose receiver spins while a sender is halfway through a send. A real-time worker that has
/// preempted that sender on the only core would spin forever.
type InputQueue = Mutex<VecDeque<Input>>;

/// Delivers the snapshot and the feed to the workers.
pub(super) struct ChangeSender {
    pub distributor: ChangeDistributor,
    queues: Vec<Weak<InputQueue>>,
}

impl ChangeSender {
    /// Sends the entries that were added to `distributor`. It blocks while a running worker's queue is full.
    pub fn send_changes(&mut self, last_revision: u64, is_snapshot: bool) {
        for (queue, batches) in
            self.queues.iter().zip(self.distributor.take_batches(last_revision, is_snapshot))
        {
            while queue.upgrade().is_some_and(|queue| queue.lock().len() >= QUEUE_LENGTH) {
                std::thread::sleep(Duration::from_millis(1));
            }
            if let Some(queue) = queue.upgrade() {
                queue.lock().extend(batches.into_iter().map(Input::Changes));
            }
        }
    }
}

/// Runs one worker's links until it is dropped.
struct LinkThread {
    runtime: Handle,
    thread: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl LinkThread {
    fn spawn() -> Result<Self> {
        // All tasks that the worker woke run before the connection's task, which then writes their data together.
        let runtime =
            tokio::runtime::Builder::new_current_thread().global_queue_interval(1).enable_all().build()?;
        let (handle, (stop_sender, stop)) = (runtime.handle().clone(), oneshot::channel());
        let thread = std::thread::Builder::new()
            .name("bench-link".into())
            .spawn(move || _ = runtime.block_on(stop))?;
        Ok(Self { runtime: handle, thread: Some((stop_sender, thread)) })
    }
}

impl Drop for LinkThread {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.thread.take() {
            drop(stop_sender);
            // The runtime catches the panics of its tasks.
            let _ = thread.join();
        }
    }
}

pub(super) struct WorkerThreads {
    queues: Vec<Weak<InputQueue>>,
    stage_results: Receiver<Result<()>>,
    threads: Vec<JoinHandle<Measurements>>,
    link_threads: Vec<LinkThread>,
}

impl WorkerThreads {
    pub fn spawn(context: &Arc<Context>, system: &Arc<dyn System>, history: &History) -> Result<Self> {
        let (result_sender, stage_results) = mpsc::channel();
        let mut workers =
            Self { queues: Vec::new(), stage_results, threads: Vec::new(), link_threads: Vec::new() };
        for index in context.list_local_workers() {
            let link_thread = LinkThread::spawn()?;
            let runtime = link_thread.runtime.clone();
            workers.link_threads.push(link_thread);
            let worker = {
                let _runtime = runtime.enter();
                Worker::new(Arc::clone(context), index, Arc::clone(system), Some(history.clone()))?
            };
            let driver = Driver {
                context: Arc::clone(context),
                worker,
                inputs: Arc::default(),
                stage_results: result_sender.clone(),
                stage: Stage::Waiting,
                is_real_time: false,
                busy_time: Duration::ZERO,
            };
            workers.queues.push(Arc::downgrade(&driver.inputs));
            workers.threads.push(std::thread::Builder::new().name("bench-worker".into()).spawn(
                move || {
                    let _runtime = runtime.enter();
                    driver.run()
                },
            )?);
        }
        Ok(workers)
    }

    pub fn create_change_sender(&self, context: &Arc<Context>) -> ChangeSender {
        ChangeSender { distributor: ChangeDistributor::new(Arc::clone(context)), queues: self.queues.clone() }
    }

    /// A worker that has stopped gets nothing, and reports its error through `stage_results`.
    fn send_input(&self, create_input: impl Fn() -> Input) {
        self.queues.iter().filter_map(Weak::upgrade).for_each(|queue| queue.lock().push_back(create_input()));
    }

    /// Starts a stage and waits until every worker has completed it, calling `show_progress` periodically.
    pub fn run_stage(&self, create_input: impl Fn() -> Input, mut show_progress: impl FnMut()) -> Result<()> {
        self.send_input(create_input);
        let mut remaining_count = self.threads.len();
        while remaining_count > 0 {
            match self.stage_results.recv_timeout(Duration::from_secs(5)) {
                Ok(result) => remaining_count -= result.map(|()| 1)?,
                Err(_) if self.threads.iter().any(JoinHandle::is_finished) => {
                    bail!("a worker thread panicked")
                }
                Err(_) => show_progress(),
            }
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Measurements> {
        self.send_input(|| Input::Finish);
        let mut total = Measurements::default();
        for thread in std::mem::take(&mut self.threads) {
            total += thread.join().map_err(|_| anyhow!("a worker thread panicked"))?;
        }
        Ok(total)
    }
}

impl Drop for WorkerThreads {
    fn drop(&mut self) {
        self.send_input(|| Input::Finish);
    }
}

enum Stage {
    Waiting,
    /// The acknowledged revision, and when it last advanced.
    Loading {
        revision: u64,
        advanced_at_us: u64,
    },
    Running(Arc<Schedule>),
}

struct Driver {
    context: Arc<Context>,
    worker: Worker,
    inputs: Arc<InputQueue>,
    stage_results: mpsc::Sender<Result<()>>,
    stage: Stage,
    is_real_time: bool,
    busy_time: Duration,
}

impl Driver {
    /// Sleeps rather than waiting on `inputs`: one wake-up per interval is the largest cost at low rates.
    fn run(mut self) -> Measurements {
        let interval = Duration::from_micros(self.context.options.send_interval_us);
        loop {
            let woken_at = Instant::now();
            if let Some(result) = self.run_step().transpose() {
                self.set_stage(Stage::Waiting);
                let _ = self.stage_results.send(result);
            }
            // The feed gets the rest of the interval, and on a saturated worker a third of the time.
            if self.apply_inputs(woken_at + interval.max(woken_at.elapsed() * 3 / 2)).is_break() {
                break;
            }
            let busy_time = woken_at.elapsed();
            if let Stage::Running(schedule) = &self.stage
                && schedule.measured_us.contains(&self.context.clock.get_time_us())
            {
                self.busy_time += busy_time;
            }
            std::thread::sleep(interval.saturating_sub(busy_time));
        }
        let mut measurements = self.worker.into_measurements();
        measurements[Counter::WorkerBusyUs] = self.busy_time.as_micros() as u64;
        measurements
    }

    /// Only the workload has a schedule to keep, so only then do the worker and its links preempt other threads.
    fn set_stage(&mut self, stage: Stage) {
        // A large machine has idle cores, and often runs the servers too, whose disk requests these threads would
        // delay; see `journal/one-large-machine.md`.
        const MAX_PREEMPTING_CORE_COUNT: usize = 8;
        let should_preempt =
            matches!(stage, Stage::Running(_)) && super::count_cores() <= MAX_PREEMPTING_CORE_COUNT;
        Handle::current().spawn(async move { set_real_time_priority(should_preempt) });
        self.is_real_time = set_real_time_priority(should_preempt);
        self.stage = stage;
    }

    fn apply_inputs(&mut self, deadline: Instant) -> ControlFlow<()> {
        loop {
            let input = self.inputs.lock().pop_front();
            match input {
                Some(Input::Changes(batch)) => self.worker.apply_batch(&batch),
                Some(Input::Load { existing_count }) => {
                    self.worker.start_loading(existing_count);
                    self.set_stage(Stage::Loading {
                        revision: 0,
                        advanced_at_us: self.context.clock.get_time_us(),
                    });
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

    /// Returns `Some` when the stage is complete.
    fn run_step(&mut self) -> Result<Option<()>> {
        if self.worker.send_requests() && self.is_real_time {
            // The link thread has the same priority. If it shares this core, it writes the batch now.
            std::thread::yield_now();
        }
        self.worker.handle_responses()?;
        let now_us = self.context.clock.get_time_us();
        match &mut self.stage {
            Stage::Waiting => Ok(None),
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
                Ok(self.worker.is_idle().then_some(()))
            }
            Stage::Running(schedule) => {
                let is_complete =
                    self.worker.is_idle() || now_us > schedule.measured_us.end + DRAIN_TIMEOUT_US;
                Ok(is_complete.then(|| self.worker.abandon_requests()))
            }
        }
    }
}
