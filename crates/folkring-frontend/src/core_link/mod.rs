//! The only path between connection tasks and the gateway core.
//!
//! Tasks send whole batches through one channel, and cancels and monitoring through another. The node's event loop calls
//! [`FrontEnd::poll_input`], polls the core, and calls [`FrontEnd::drain_output`], which
//! routes each result back by its ticket.

mod front_end;
mod log_clock;
mod outboxes;
mod unary_pacer;
pub mod withdrawal;

use std::sync::Arc;
use std::time::Instant;

use folkring_api::v1::Reason;
use folkring_book::{UnixMillis, UnknownCause, WriteResult};
use folkring_gateway::{PageKey, PreparedBatch, ReadError, ReadRequest, ReadResponse, WriteClass};
use folkring_wire::task::PreparedWrite;
use folkring_wire::{ClusterMap, Settings, StageTimes};
use tokio::sync::{mpsc, oneshot, watch};

pub use self::front_end::{FrontEnd, create_link};
use self::log_clock::{LogTimeSample, extrapolate_time};
use self::unary_pacer::UnaryPacer;
use self::withdrawal::Withdrawal;
use crate::error::{ApiError, ApiResult};
use crate::fleets::Fleet;
use crate::intake::SubmissionPermit;
use crate::metrics::OperationKind;
use crate::result_queue::ResultSender;
use crate::tick_feedback::TickSchedule;

/// What the core knows about the cluster.
#[derive(Clone, Default)]
pub struct CoreView {
    pub map: Arc<ClusterMap>,
    pub settings: Arc<Settings>,
    pub is_ready: bool,
}

pub struct Write {
    pub prepared: PreparedWrite,
    pub kind: OperationKind,
}

type ReadSender = oneshot::Sender<Result<ReadResponse, ReadError>>;

/// Each write with its tag.
pub type Batch = PreparedBatch<(u64, OperationKind)>;

enum Reply {
    Unary { fleet: Arc<Fleet>, result: oneshot::Sender<(WriteResult, StageTimes)> },
    Stream { outbox_key: usize, tag: u64 },
}

struct PendingWrite {
    reply: Reply,
    kind: OperationKind,
    arrival_time: Instant,
}

#[expect(clippy::large_enum_variant, reason = "boxing would add an allocation to every unary write")]
enum Submission {
    Write(PreparedWrite, PendingWrite),
    Batch(Batch, ResultSender, SubmissionPermit),
    Read(ReadRequest, ReadSender),
    PageRead { key: PageKey, is_shared: bool, sender: ReadSender },
    Readiness(oneshot::Sender<bool>),
    Counters(oneshot::Sender<Vec<(&'static str, u64)>>),
}

/// The tasks' end of the link.
pub struct CoreHandle {
    submissions: mpsc::UnboundedSender<Submission>,
    /// The core takes these first, so that they do not wait behind the writes of an overload.
    urgent_submissions: mpsc::UnboundedSender<Submission>,
    unary_pacer: UnaryPacer,
    pub view: watch::Receiver<CoreView>,
    log_time: watch::Receiver<Option<LogTimeSample>>,
    pub ticks: Arc<TickSchedule>,
    pub withdrawal: Arc<Withdrawal>,
}

impl CoreHandle {
    /// Does not depend on this machine's wall clock. `None` before the first log entry.
    pub fn estimate_log_time(&self) -> Option<UnixMillis> {
        self.log_time.borrow().map(|sample| extrapolate_time(sample, Instant::now()))
    }

    pub async fn submit_write(
        &self,
        fleet: Arc<Fleet>,
        Write { prepared, kind }: Write,
    ) -> (WriteResult, StageTimes) {
        let (class, arrival_time) = (WriteClass::from(&prepared.request.operation), Instant::now());
        if class != WriteClass::Cancel {
            self.unary_pacer.wait_for_turn().await;
        }
        let create_submission = |result| {
            let reply = Reply::Unary { fleet, result };
            Submission::Write(prepared, PendingWrite { reply, kind, arrival_time })
        };
        call_core(self.select_channel(class), create_submission)
            .await
            .unwrap_or((WriteResult::Unknown(UnknownCause::Timeout), StageTimes::default()))
    }

    /// `batch` has the valid writes of the group of `permit`.
    pub fn submit_batch(
        &self,
        batch: Batch,
        results: ResultSender,
        permit: SubmissionPermit,
    ) -> ApiResult<()> {
        if batch.is_empty() {
            return Ok(());
        }
        let channel = self.select_channel(permit.group.class);
        channel.send(Submission::Batch(batch, results, permit)).map_err(|_| ReadError::Unavailable.into())
    }

    pub async fn submit_read(&self, request: ReadRequest) -> ApiResult<ReadResponse> {
        Ok(self.try_read(request).await?)
    }

    /// Like [`Self::submit_read`], for a caller that handles some errors itself.
    pub async fn try_read(&self, request: ReadRequest) -> Result<ReadResponse, ReadError> {
        let is_urgent = matches!(request, ReadRequest::Revocations | ReadRequest::ClusterStatus);
        let channel = if is_urgent { &self.urgent_submissions } else { &self.submissions };
        let result = call_core(channel, |sender| Submission::Read(request, sender)).await;
        result.unwrap_or(Err(ReadError::Unavailable))
    }

    pub async fn submit_page_read(&self, key: PageKey, is_shared: bool) -> ApiResult<ReadResponse> {
        let result =
            call_core(&self.submissions, |sender| Submission::PageRead { key, is_shared, sender }).await;
        Ok(result.unwrap_or(Err(ReadError::Unavailable))?)
    }

    /// Whether the gateway can commit and read. Without a reachable proxy this takes up to `health_timeout`.
    pub async fn check_readiness(&self) -> bool {
        call_core(&self.urgent_submissions, Submission::Readiness).await.unwrap_or(false)
    }

    pub async fn list_counters(&self) -> Vec<(&'static str, u64)> {
        call_core(&self.urgent_submissions, Submission::Counters).await.unwrap_or_default()
    }

    fn select_channel(&self, class: WriteClass) -> &mpsc::UnboundedSender<Submission> {
        if class == WriteClass::Cancel { &self.urgent_submissions } else { &self.submissions }
    }
}

/// The receiver fails if the node is stopping.
fn call_core<T>(
    channel: &mpsc::UnboundedSender<Submission>,
    create_submission: impl FnOnce(oneshot::Sender<T>) -> Submission,
) -> oneshot::Receiver<T> {
    let (sender, receiver) = oneshot::channel();
    let _ = channel.send(create_submission(sender));
    receiver
}

impl From<ReadError> for ApiError {
    fn from(error: ReadError) -> Self {
        let reason = match error {
            ReadError::RevisionExpired { .. }
            | ReadError::Restored { .. }
            | ReadError::FillsExpired { .. } => Reason::RevisionExpired,
            ReadError::FutureRevision { .. } => Reason::FutureVersion,
            ReadError::Overloaded => Reason::Overloaded,
            ReadError::Unavailable | ReadError::ArchiveUnavailable(_) => Reason::Unavailable,
            ReadError::InvalidCommand(_) => Reason::InvalidArgument,
        };
        Self::new(reason, error.to_string())
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::{MemberId, Operation, VersionCheck};
    use folkring_gateway::Gateway;
    use folkring_gateway::intake::MAX_SUBMISSIONS_PER_POLL;
    use folkring_test_support::{prepare_proposal, prepare_write};
    use folkring_wire::Role;
    use futures::FutureExt;

    use super::unary_pacer::WRITES_PER_ROUND;
    use super::*;

    #[test]
    fn monitoring_overtakes_the_requests_that_wait_for_the_core() {
        let (mut front_end, handle, _log_events) = create_link(Arc::new(crate::metrics::Metrics::new()));
        let context = &mut folkring_test_support::build_context(Role::Gateway, Settings::default());
        let core = &mut Gateway::new(context);
        let requests = std::iter::repeat_with(|| ReadRequest::Revision).take(2 * MAX_SUBMISSIONS_PER_POLL);
        let mut reads = Vec::from_iter(requests.map(|request| handle.try_read(request).boxed()));
        let mut calls = [
            ("revocations", handle.try_read(ReadRequest::Revocations).map(drop).boxed()),
            ("counters", handle.list_counters().map(drop).boxed()),
            ("readiness", handle.check_readiness().map(drop).boxed()),
        ];
        let mut list_pending_calls = || {
            let calls = calls.iter_mut();
            Vec::from_iter(calls.filter_map(|(name, call)| call.now_or_never().is_none().then_some(*name)))
        };
        assert!(reads.iter_mut().all(|read| read.now_or_never().is_none()));
        assert_eq!(list_pending_calls().len(), 3);

        front_end.poll_input(&mut std::task::Context::from_waker(std::task::Waker::noop()), core, context);
        front_end.drain_output(core, context);
        assert_eq!(list_pending_calls(), [""; 0]);
        assert!(reads.pop().unwrap().now_or_never().is_none());
    }

    #[tokio::test]
    async fn flood_of_unary_writes_delays_neither_other_tasks_nor_cancels() {
        const WRITE_COUNT: usize = 5_000;
        let (_front_end, handle, _log_events) = create_link(Arc::new(crate::metrics::Metrics::new()));
        let [(submissions, mut writes), (urgent_submissions, mut cancels)] =
            [(); 2].map(|()| mpsc::unbounded_channel());
        let handle = Arc::new(CoreHandle { submissions, urgent_submissions, ..handle });
        let proposal = prepare_proposal("fleet", "a", 1, VersionCheck::Exact);
        let cancel = prepare_write("trader", "b", Operation::CancelAll { member_id: MemberId(1) });
        for prepared in std::iter::repeat_n(proposal, WRITE_COUNT).chain([cancel]) {
            let kind = OperationKind::from(&prepared.request.operation);
            let (handle, write) = (handle.clone(), Write { prepared, kind });
            tokio::spawn(async move { handle.submit_write(Arc::default(), write).await });
        }
        assert!(cancels.recv().await.is_some());
        let mut submitted_count = 0;
        while submitted_count < WRITE_COUNT {
            let round_count = std::iter::from_fn(|| writes.try_recv().ok()).count();
            assert!(round_count <= 2 * WRITES_PER_ROUND, "{round_count} writes ran before this task");
            submitted_count += round_count;
            tokio::task::yield_now().await;
        }
    }

    /// Unlike the calls above, the core cannot answer it without a sequencer.
    #[test]
    fn status_uses_the_urgent_channel() {
        let (_front_end, handle, _log_events) = create_link(Arc::new(crate::metrics::Metrics::new()));
        let (urgent_submissions, mut receiver) = mpsc::unbounded_channel();
        let handle = CoreHandle { urgent_submissions, ..handle };
        assert!(handle.try_read(ReadRequest::ClusterStatus).now_or_never().is_none());
        assert!(matches!(receiver.try_recv(), Ok(Submission::Read(ReadRequest::ClusterStatus, _))));
    }
}
