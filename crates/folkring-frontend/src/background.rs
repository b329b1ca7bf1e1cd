//! Keeps downloads, feed catch-up and large responses from delaying writes and live feeds.
//!
//! Both forms of such work pause after each step, as a [`BackgroundBudget`] prescribes:
//!
//! - A stream already consists of small steps, and calls [`Background::pace_stream`] between them.
//! - A large response is converted and serialized by code that cannot await. It runs on a thread of its own, which
//!   sleeps between steps.

use std::any::Any;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use folkring_api::v1::{self, Reason};
use folkring_book::{Revision, UnixMillis};
use folkring_host::process_usage::read_thread_cpu_time;
use folkring_role::background::{BackgroundBudget, OVERDUE_SHARE_FACTOR};
use folkring_wire::batch::CommittedBatch;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::Service;
use crate::auth::Caller;
use crate::error::{ApiError, ApiResult};

/// A response of this size takes well under a millisecond to encode.
pub const STEP_BYTES: usize = 128 << 10;
/// The same for the records that are converted to the schema's types, counting each leg and each want.
const STEP_ROW_COUNT: usize = 2048;
/// The approximate memory of such a row before and after its conversion.
const ROW_BYTES: usize = 64;
/// To encrypt and send a byte, and for most bytes to receive it first. The budget corrects an error by the load.
const CPU_TIME_PER_BYTE: Duration = Duration::from_nanos(5);
const MAX_THREAD_COUNT: usize = 16;
/// A third of an ordinary thread's share.
const THREAD_NICENESS: i32 = 5;

/// A [`BackgroundBudget`] with a real clock.
struct SharedBudget {
    budget: Mutex<BackgroundBudget>,
    load_percent: AtomicU8,
    origin: Instant,
}

impl SharedBudget {
    fn new() -> Self {
        Self { budget: Mutex::default(), load_percent: AtomicU8::new(0), origin: Instant::now() }
    }

    fn read_clock(&self) -> folkring_wire::Instant {
        folkring_wire::Instant::default() + self.origin.elapsed()
    }

    /// Returns the end of the step's pause. A step that cannot have its pause before `deadline` is not charged.
    fn charge_step(&self, cpu_time: Duration, deadline: Option<Instant>) -> Instant {
        let mut budget = self.budget.lock();
        let get_end =
            |budget: &BackgroundBudget| self.origin + Duration::from_micros(budget.get_next_step_time().0);
        if deadline.is_none_or(|deadline| get_end(&budget) <= deadline) {
            budget.charge_step(self.read_clock(), self.load_percent.load(Relaxed), cpu_time);
        }
        deadline.into_iter().fold(get_end(&budget), Ord::min)
    }
}

pub struct Background {
    /// Hundreds of streams can wait for their budget, so the threads have another. The load limits their sum.
    stream_budget: SharedBudget,
    thread_budget: Arc<SharedBudget>,
    /// The cores that the gateway's connections have. Both budgets are shares of that many.
    runtime_thread_count: u32,
    step_requests: mpsc::UnboundedSender<oneshot::Sender<()>>,
    thread_permits: Arc<Semaphore>,
}

impl Background {
    /// Also returns the task that releases one stream's step per scheduler round, so that the event loop never waits
    /// behind hundreds of them. It is a task rather than a lock, which a stalled stream could hold.
    pub fn new(worker_thread_count: usize) -> (Self, impl Future<Output = ()>) {
        let (step_requests, mut receiver) = mpsc::unbounded_channel::<oneshot::Sender<()>>();
        let release_steps = async move {
            while let Some(request) = receiver.recv().await {
                let _ = request.send(());
                tokio::task::yield_now().await;
            }
        };
        let background = Self {
            stream_budget: SharedBudget::new(),
            thread_budget: Arc::new(SharedBudget::new()),
            runtime_thread_count: worker_thread_count.max(1) as u32,
            step_requests,
            thread_permits: Arc::new(Semaphore::new(MAX_THREAD_COUNT)),
        };
        (background, release_steps)
    }

    pub fn observe_batch(&self, batch: &CommittedBatch, load_percent: u8) {
        for shared in [&self.stream_budget, &self.thread_budget] {
            shared.load_percent.store(load_percent, Relaxed);
            shared.budget.lock().observe_batch(shared.read_clock(), batch);
        }
    }

    fn create_pacer(&self, is_overdue: bool, deadline: Option<Instant>) -> ThreadPacer {
        ThreadPacer {
            budget: self.thread_budget.clone(),
            share_factor: self.runtime_thread_count * if is_overdue { OVERDUE_SHARE_FACTOR } else { 1 },
            charged_cpu_time: Duration::ZERO,
            deadline,
        }
    }

    /// Waits for the budget of a step, and then for a round of the runtime without another stream's step.
    pub async fn pace_stream(&self, byte_count: usize, encoding_time: Duration, deadline: Instant) {
        self.wait_for_stream_budget(byte_count, encoding_time, deadline).await;
        let (sender, receiver) = oneshot::channel();
        let _ = self.step_requests.send(sender);
        let _ = receiver.await;
    }

    /// Like [`Self::pace_stream`]. A frame that `is_forwarded` without encoding waits for no round, because a saturated runtime
    /// has fewer rounds than its subscribers need frames, and they would never catch up.
    pub async fn pace_frame(
        &self,
        byte_count: usize,
        encoding_time: Duration,
        deadline: Instant,
        is_forwarded: bool,
    ) {
        if is_forwarded {
            self.wait_for_stream_budget(byte_count, encoding_time, deadline).await
        } else {
            self.pace_stream(byte_count, encoding_time, deadline).await
        }
    }

    /// Waits until a stream may send `byte_count` bytes that took `encoding_time`, which is `deadline` at the latest.
    async fn wait_for_stream_budget(&self, byte_count: usize, encoding_time: Duration, deadline: Instant) {
        let cpu_time = (encoding_time + CPU_TIME_PER_BYTE * byte_count as u32) / self.runtime_thread_count;
        let end_time = self.stream_budget.charge_step(cpu_time, Some(deadline));
        if end_time > Instant::now() {
            sleep_until(end_time).await;
        }
    }
}

/// Returns the result of `run_step` and its CPU time.
pub fn measure_step<T>(run_step: impl FnOnce() -> T) -> (T, Duration) {
    let start_time = read_thread_cpu_time();
    (run_step(), read_thread_cpu_time().saturating_sub(start_time))
}

/// What limits the pauses of a response.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Urgency {
    /// Has the revision of a listing that expires with it.
    Listing(Option<Revision>),
    /// A page of receipts or of the fill stream that covers this much log time.
    LogSpan(Duration),
}

impl Urgency {
    /// `times` are the commit times of a page's records.
    pub fn from_commit_times(mut times: impl DoubleEndedIterator<Item = UnixMillis>) -> Self {
        let span_ms =
            times.next().zip(times.next_back()).map_or(0, |(first, last)| last.saturating_sub(first));
        Self::LogSpan(Duration::from_millis(span_ms))
    }

    pub fn from_response(response: &dyn Any, revision: Option<Revision>) -> Self {
        let to_ms = |seconds: i64, nanos: i32| seconds as u64 * 1_000 + nanos as u64 / 1_000_000;
        if let Some(v1::ReceiptPage { receipts, .. }) = response.downcast_ref() {
            let times = receipts.iter().filter_map(|receipt| receipt.committed_at.as_ref());
            Self::from_commit_times(times.map(|time| to_ms(time.seconds, time.nanos)))
        } else if let Some(v1::FillStreamPage { fills, .. }) = response.downcast_ref() {
            let times = fills.iter().filter_map(|fill| fill.committed_at.as_ref());
            Self::from_commit_times(times.map(|time| to_ms(time.seconds, time.nanos)))
        } else {
            Self::Listing(revision)
        }
    }

    /// A page takes two jobs, its conversion and its encoding. With a quarter of its span for each, the pauses slow no reader
    /// below twice the rate of the log.
    fn compute_deadline(self) -> Option<Instant> {
        match self {
            Self::Listing(_) => None,
            Self::LogSpan(span) => Instant::now().checked_add(span / 4),
        }
    }
}

/// Divides the work of a background thread into steps.
pub struct ThreadPacer {
    budget: Arc<SharedBudget>,
    share_factor: u32,
    charged_cpu_time: Duration,
    /// No pause lasts beyond this time.
    deadline: Option<Instant>,
}

impl ThreadPacer {
    fn finish_step(&mut self) {
        let cpu_time = read_thread_cpu_time().saturating_sub(self.charged_cpu_time);
        self.charged_cpu_time += cpu_time;
        std::thread::sleep(self.charge_step(cpu_time) - Instant::now());
    }

    /// Returns the end of the step's pause.
    fn charge_step(&self, cpu_time: Duration) -> Instant {
        self.budget.charge_step(cpu_time / self.share_factor, self.deadline)
    }
}

/// A buffer that takes [`STEP_BYTES`] per step. Without a pacer it fails after the first step.
pub struct PacedBuffer<'a> {
    pub bytes: Vec<u8>,
    step_end: usize,
    pacer: Option<&'a mut ThreadPacer>,
}

impl<'a> PacedBuffer<'a> {
    pub fn new(pacer: Option<&'a mut ThreadPacer>) -> Self {
        Self { bytes: Vec::with_capacity(1024), step_end: STEP_BYTES, pacer }
    }
}

impl Write for PacedBuffer<'_> {
    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        if self.bytes.len() >= self.step_end {
            self.pacer.as_mut().ok_or(std::io::ErrorKind::WouldBlock)?.finish_step();
            self.step_end = self.bytes.len() + STEP_BYTES;
        }
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }

    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

impl Service {
    /// Runs `job` on a thread with a low priority.
    pub async fn run_background_job<T: Send + 'static>(
        &self,
        urgency: Urgency,
        job: impl FnOnce(&mut ThreadPacer) -> T + Send + 'static,
    ) -> ApiResult<T> {
        let deadline = urgency.compute_deadline();
        let permit = self.background.thread_permits.clone().acquire_owned().await;
        let max_age = self.core.view.borrow().settings.revision_retention() / 4;
        let is_overdue =
            matches!(urgency, Urgency::Listing(Some(revision)) if self.feed.find_age(revision) > max_age);
        let mut pacer = self.background.create_pacer(is_overdue, deadline);
        let (sender, receiver) = oneshot::channel();
        let run_thread = move || {
            // On Linux this affects only the calling thread.
            let _ = rustix::process::nice(THREAD_NICENESS);
            let result = job(&mut pacer);
            pacer.finish_step();
            drop((sender.send(result), permit));
        };
        // A failure drops `sender`.
        let _ = std::thread::Builder::new().name("gateway-response".into()).spawn(run_thread);
        receiver
            .await
            .map_err(|_| ApiError::new(Reason::Unavailable, "the thread that encodes the response failed"))
    }

    /// Applies `convert` to each of `records`, in a background job if they have more rows than one step.
    pub async fn convert_records<Record: Send + 'static, Converted: Send + 'static>(
        &self,
        caller: &Caller,
        urgency: Urgency,
        records: Vec<Record>,
        count_rows: fn(&Record) -> usize,
        convert: impl Fn(Record) -> Converted + Send + 'static,
    ) -> ApiResult<Vec<Converted>> {
        let total_row_count = records.iter().map(count_rows).sum::<usize>();
        if total_row_count <= STEP_ROW_COUNT {
            return Ok(records.into_iter().map(convert).collect());
        }
        let mut reservation = self.create_reservation(caller);
        reservation.reserve_bytes(size_of_val(&*records) + total_row_count * ROW_BYTES)?;
        let convert_all = move |pacer: &mut ThreadPacer| {
            let mut row_count = 0;
            let convert_record = |record| {
                if row_count >= STEP_ROW_COUNT {
                    row_count = 0;
                    pacer.finish_step();
                }
                row_count += count_rows(&record);
                convert(record)
            };
            records.into_iter().map(convert_record).collect()
        };
        self.run_background_job(urgency, convert_all).await
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::MemberFill;
    use folkring_wire::batch::Position;
    use futures::FutureExt;

    use super::*;

    fn mark_log_busy(shared: &SharedBudget, duration: Duration) {
        let batch = CommittedBatch {
            position: Position { revision: Revision(2), ..Default::default() },
            previous: Position::default(),
            log_time: 0,
            transactions: Default::default(),
            control: None,
        };
        shared.budget.lock().observe_batch(shared.read_clock() + duration, &batch);
    }

    #[test]
    fn budget_of_responses_grows_with_the_thread_count_and_for_an_overdue_revision() {
        let hour = Duration::from_secs(3_600);
        let compute_pause_hours = |(thread_count, is_overdue)| {
            let (background, _) = Background::new(thread_count);
            let shared = &background.thread_budget;
            mark_log_busy(shared, 1_000 * hour);
            shared.load_percent.store(100, Relaxed);
            let end_time = background.create_pacer(is_overdue, None).charge_step(32 * hour);
            (end_time - shared.origin).div_duration_f64(hour).round()
        };
        assert_eq!([(1, false), (8, false), (8, true)].map(compute_pause_hours), [320.0, 40.0, 10.0]);
    }

    #[tokio::test]
    async fn only_a_frame_that_needs_encoding_waits_for_a_round() {
        // The task that releases the steps never runs, as on a saturated runtime.
        let (background, _release_steps) = Background::new(1);
        let is_sent = |is_forwarded| {
            background
                .pace_frame(1_000, Duration::ZERO, Instant::now(), is_forwarded)
                .now_or_never()
                .is_some()
        };
        assert_eq!([true, false].map(is_sent), [true, false]);
    }

    #[test]
    fn pauses_of_a_page_of_the_log_end_although_the_budget_is_exhausted() {
        let build_fill = |committed_at| {
            v1::FillRecord::from(&MemberFill {
                fill: Default::default(),
                revision: Revision(1),
                proposal_id: None,
                committed_at,
                neighbours: None,
            })
        };
        let fills = Vec::from([1_900, 2_000, 2_300].map(build_fill));
        let build_receipt =
            |fill: &v1::FillRecord| v1::Receipt { committed_at: fill.committed_at, ..Default::default() };
        let receipts =
            v1::ReceiptPage { receipts: fills.iter().map(build_receipt).collect(), last_revision: 1 };
        let urgency = Urgency::from_response(&receipts, None);
        assert_eq!(urgency, Urgency::LogSpan(Duration::from_millis(400)));
        assert_eq!(Urgency::from_response(&v1::FillStreamPage { fills, last_revision: 1 }, None), urgency);

        // Other work has used the budget of the next hour.
        let (shared, hour) = (Arc::new(SharedBudget::new()), Duration::from_secs(3_600));
        mark_log_busy(&shared, hour);
        assert!(shared.charge_step(hour, None) > Instant::now() + hour / 2);
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            let deadline = urgency.compute_deadline();
            ThreadPacer { budget: shared, share_factor: 1, charged_cpu_time: Duration::ZERO, deadline }
                .finish_step();
            sender.send(())
        });
        receiver.recv_timeout(Duration::from_secs(30)).expect("the pause outlasts the page's span");
    }
}
