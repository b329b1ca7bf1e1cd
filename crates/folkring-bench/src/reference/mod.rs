//! The serial reference: the number of loops that would clear with no latency and no concurrency control.

mod book;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
pub use book::ReferenceBook;
use folkring_checker::event::Operation;
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::clock::Clock;
use crate::generator::{ChangeDistributor, Context, Worker};
use crate::measurements::Measurements;
use crate::options::RunOptions;
use crate::report::Rates;
use crate::schedule::Schedule;
use crate::system::{FeedFrame, Link, Reader, Request, Response, ResponseSender, SnapshotChunk, System};
use crate::workload::Workload;

const VIRTUAL_START_US: u64 = 1_800_000_000_000_000;
const VIRTUAL_STEP_US: u64 = 250;

/// A [`ReferenceBook`] behind the [`System`] trait. It keeps its whole feed in memory.
#[derive(Clone, Default)]
pub struct ReferenceSystem {
    book: Arc<Mutex<ReferenceBook>>,
    frames: watch::Sender<Vec<FeedFrame>>,
}

impl ReferenceSystem {
    /// Executes `batch`, publishes its changes in the feed and returns the responses.
    pub fn execute_batch(&self, batch: &[Request<'_>]) -> Vec<Response> {
        let mut book = self.book.lock();
        let responses = batch.iter().map(|request| book.execute_request(request)).collect();
        self.frames.send_modify(|frames| frames.push(book.take_frame()));
        responses
    }

    /// Whether `operation` is a proposal that would clear now.
    pub fn is_clearable(&self, operation: &Operation) -> bool {
        matches!(operation, Operation::Propose { legs, version_check } if self.book.lock().check_loop(legs, *version_check).is_ok())
    }
}

struct ReferenceLink(ReferenceSystem, ResponseSender);

impl Link for ReferenceLink {
    fn submit_batch(&mut self, batch: &[Request<'_>]) {
        let Self(system, responses) = self;
        responses.send_responses(system.execute_batch(batch));
    }
}

impl System for ReferenceSystem {
    fn open_link(&self, _endpoint_index: usize, responses: ResponseSender) -> Result<Box<dyn Link>> {
        Ok(Box::new(ReferenceLink(self.clone(), responses)))
    }

    fn follow_feed(&self, reader: Reader, after_revision: u64) -> BoxStream<'static, Result<FeedFrame>> {
        let read_frame = move |(mut receiver, after_revision): (watch::Receiver<Vec<FeedFrame>>, u64)| async move {
            let frames = receiver
                .wait_for(|frames| frames.last().is_some_and(|frame| frame.last_revision > after_revision))
                .await
                .ok()?;
            let unread = &frames[frames.partition_point(|frame| frame.last_revision <= after_revision)..];
            let offers = unread.iter().filter(|_| reader.needs_offers).flat_map(|frame| &frame.offers);
            let offers = offers.filter(|offer| offer.version > after_revision).cloned().collect();
            let last_revision = unread.last()?.last_revision;
            drop(frames);
            Some((Ok(FeedFrame { after_revision, last_revision, offers }), (receiver, last_revision)))
        };
        stream::unfold((self.frames.subscribe(), after_revision), read_frame).boxed()
    }

    fn read_snapshot(
        &self,
        reader: Reader,
        _minimum_revision: Option<u64>,
    ) -> BoxStream<'static, Result<SnapshotChunk>> {
        let book = self.book.lock();
        let offers = if reader.needs_offers { book.list_open_offers().collect() } else { Vec::new() };
        stream::iter([Ok(SnapshotChunk { revision: book.get_revision(), offers })]).boxed()
    }
}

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
