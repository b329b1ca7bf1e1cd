//! Runs each [`Worker`] on a thread of its own, in real time.
//!
//! Feed batches and stage changes share one queue per worker, so a stage begins only after every batch that
//! was forwarded before it.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};

use crate::generator::{ChangeBatch, Context, Worker};
use crate::history_file::History;
use crate::measurements::{Counter, Measurements};
use crate::schedule::Schedule;
use crate::system::System;

const QUEUE_LENGTH: usize = 256;
/// How long requests may stay without a final result after the measured time and every fault have ended.
const DRAIN_TIMEOUT_US: u64 = 15_000_000;
const LOAD_STALL_TIMEOUT_US: u64 = 30_000_000;

#[derive(Clone)]
pub(super) enum Input {
    Changes(Arc<ChangeBatch>),
    Load { existing_count: u64 },
    Start(Arc<Schedule>),
    Finish,
}

/// Delivers an input to every worker. It blocks while a worker's queue is full.
#[derive(Clone)]
pub(super) struct InputSender(Vec<SyncSender<Input>>);

impl InputSender {
    pub fn send_input(&self, input: &Input) {
        for sender in &self.0 {
            // A worker that has stopped reports its error through `stage_results`.
            let _ = sender.send(input.clone());
        }
    }
}

pub(super) struct WorkerThreads {
    pub inputs: InputSender,
    stage_results: Receiver<Result<()>>,
    threads: Vec<JoinHandle<Measurements>>,
}

impl WorkerThreads {
    /// Must be called inside the runtime on which the links run.
    pub fn spawn(context: &Arc<Context>, system: &dyn System, history: &History) -> Result<Self> {
        let local_count = context.worker_count / context.options.generator_count;
        let first_index = context.options.generator_index * local_count;
        let (result_sender, stage_results) = mpsc::channel();
        let (mut senders, mut threads) = (Vec::new(), Vec::new());
        for index in first_index..first_index + local_count {
            let worker = Worker::new(Arc::clone(context), index, system, Some(history.clone()))?;
            let (sender, inputs) = mpsc::sync_channel(QUEUE_LENGTH);
            let stage_results = result_sender.clone();
            let driver = Driver {
                context: Arc::clone(context),
                worker,
                inputs,
                stage_results,
                stage: Stage::Waiting,
                busy_time: Duration::ZERO,
            };
            let runtime = tokio::runtime::Handle::current();
            senders.push(sender);
            threads.push(std::thread::Builder::new().name("bench-worker".into()).spawn(move || {
                let _runtime = runtime.enter();
                driver.run()
            })?);
        }
        Ok(Self { inputs: InputSender(senders), stage_results, threads })
    }

    /// Starts a stage and waits until every worker has completed it, calling `show_progress` periodically.
    pub fn run_stage(&self, input: &Input, mut show_progress: impl FnMut()) -> Result<()> {
        self.inputs.send_input(input);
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
        self.inputs.send_input(&Input::Finish);
        let mut total = Measurements::default();
        for thread in std::mem::take(&mut self.threads) {
            total += thread.join().map_err(|_| anyhow!("a worker thread panicked"))?;
        }
        Ok(total)
    }
}

impl Drop for WorkerThreads {
    fn drop(&mut self) {
        self.inputs.send_input(&Input::Finish);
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
    inputs: Receiver<Input>,
    stage_results: mpsc::Sender<Result<()>>,
    stage: Stage,
    busy_time: Duration,
}

impl Driver {
    /// Sleeps rather than waiting on `inputs`: one wake-up per interval is the largest cost at low rates.
    fn run(mut self) -> Measurements {
        let interval = Duration::from_micros(self.context.options.send_interval_us);
        let mut input_budget = interval;
        loop {
            let woken_at = Instant::now();
            if self.apply_inputs(woken_at + input_budget).is_break() {
                break;
            }
            let step_started_at = Instant::now();
            if let Some(result) = self.run_step().transpose() {
                self.stage = Stage::Waiting;
                let _ = self.stage_results.send(result);
            }
            // A saturated worker gives the feed as much time as its requests, so that neither starves.
            input_budget = interval.max(step_started_at.elapsed());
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

    fn apply_inputs(&mut self, deadline: Instant) -> ControlFlow<()> {
        loop {
            match self.inputs.try_recv() {
                Ok(Input::Changes(batch)) => self.worker.apply_batch(&batch),
                Ok(Input::Load { existing_count }) => {
                    self.worker.start_loading(existing_count);
                    self.stage =
                        Stage::Loading { revision: 0, advanced_at_us: self.context.clock.get_time_us() };
                }
                Ok(Input::Start(schedule)) => {
                    self.worker.start_workload(Arc::clone(&schedule));
                    self.stage = Stage::Running(schedule);
                }
                Ok(Input::Finish) | Err(TryRecvError::Disconnected) => return ControlFlow::Break(()),
                Err(TryRecvError::Empty) => return ControlFlow::Continue(()),
            }
            if Instant::now() >= deadline {
                return ControlFlow::Continue(());
            }
        }
    }

    /// Returns `Some` when the stage is complete.
    fn run_step(&mut self) -> Result<Option<()>> {
        self.worker.run_step()?;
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
