//! Runs each [`Worker`] on a thread of its own, in real time, and its clients on a second thread.
//!
//! Feed batches and stage changes share one queue per worker, so a stage begins only after every batch that
//! was forwarded before it.

use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::driver::{Driver, Input, InputQueue};
use crate::generator::{ChangeDistributor, Context, EfficiencyTracker, Worker};
use crate::history_file::History;
use crate::measurements::Measurements;
use crate::system::{SnapshotChunk, System};

const QUEUE_LENGTH: usize = 4096;

/// A worker that has stopped gets nothing, and reports its error through `stage_results`.
fn send_input(queues: &[Weak<InputQueue>], create_input: impl Fn() -> Input) {
    queues.iter().filter_map(Weak::upgrade).for_each(|queue| queue.lock().push_back(create_input()));
}

/// Delivers the snapshot and the feed to the workers.
pub(super) struct ChangeSender {
    pub distributor: ChangeDistributor,
    queues: Vec<Weak<InputQueue>>,
}

impl ChangeSender {
    pub fn send_snapshot_chunk(&mut self, chunk: &SnapshotChunk) {
        chunk.offers.iter().for_each(|offer| _ = self.distributor.add_entry(offer));
        self.send_changes(chunk.revision, true);
    }

    /// Discards the chunks of an interrupted snapshot.
    pub fn clear_replicas(&self) {
        send_input(&self.queues, || Input::ClearReplica);
    }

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

/// Runs one worker's clients until it is dropped.
struct LinkThread {
    runtime: Handle,
    thread: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl LinkThread {
    fn spawn() -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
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
    threads: Vec<JoinHandle<(Measurements, EfficiencyTracker)>>,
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
            let inputs = Arc::default();
            workers.queues.push(Arc::downgrade(&inputs));
            let driver = Driver::new(
                Arc::clone(context),
                worker,
                workers.threads.len(),
                inputs,
                result_sender.clone(),
            );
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

    /// Starts a stage and waits until every worker has completed it, calling `show_progress` periodically.
    pub fn run_stage(&self, create_input: impl Fn() -> Input, mut show_progress: impl FnMut()) -> Result<()> {
        send_input(&self.queues, create_input);
        let mut remaining_count = self.threads.len();
        while remaining_count > 0 {
            match self.stage_results.recv_timeout(Duration::from_secs(5)) {
                Ok(Ok(())) => remaining_count -= 1,
                Ok(Err(error)) => return Err(error),
                Err(_) if self.threads.iter().any(JoinHandle::is_finished) => {
                    bail!("a worker thread panicked")
                }
                Err(_) => show_progress(),
            }
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Vec<(Measurements, EfficiencyTracker)>> {
        send_input(&self.queues, || Input::Finish);
        let threads = std::mem::take(&mut self.threads).into_iter();
        threads.map(|thread| thread.join().map_err(|_| anyhow!("a worker thread panicked"))).collect()
    }
}

impl Drop for WorkerThreads {
    fn drop(&mut self) {
        send_input(&self.queues, || Input::Finish);
    }
}
