//! The boundary between the load generator and a system under test.
//!
//! Requests, results and offers use the checker's types, so that whatever a [`System`] returns is recorded
//! and verified without conversion. [`crate::ReferenceSystem`] is the smallest implementation.

use std::sync::Arc;

use anyhow::Result;
use folkring_checker::event::{OfferState, Operation, Outcome, Partition};
use futures::stream::BoxStream;
use parking_lot::Mutex;

use crate::clock::Clock;

/// A clearing house that can be benchmarked. Every method is called inside a Tokio runtime.
///
/// The generator applies the workload's timeouts and retries. An implementation chooses its servers itself.
pub trait System: Send + Sync + 'static {
    /// The number of servers that accept writes.
    fn get_endpoint_count(&self) -> usize {
        1
    }

    /// Opens the link through which one worker thread sends the requests of `senders`, traders first. The link
    /// delivers every result to `responses`. Only this method may block.
    fn open_link(&self, senders: &[Sender], responses: ResponseSender) -> Result<Box<dyn Link>>;

    /// Whether every sender has connections of its own, which costs the generator more threads.
    fn has_client_per_sender(&self) -> bool {
        false
    }

    fn read_client_counters(&self) -> ClientCounters {
        ClientCounters::default()
    }

    /// Streams every change after `after_revision`. After an error the generator resumes from its position,
    /// unless the error is a [`NewGeneration`].
    fn follow_feed(&self, reader: Reader, after_revision: u64) -> BoxStream<'static, Result<FeedFrame>>;

    /// Streams the open offers at one revision, in at least one chunk. Without `minimum_revision` the read
    /// must be linearizable.
    fn read_snapshot(
        &self,
        reader: Reader,
        minimum_revision: Option<u64>,
    ) -> BoxStream<'static, Result<SnapshotChunk>>;

    /// Like [`Self::read_snapshot`], but offers outside `partition` may be omitted. Each of several generators
    /// reads one partition, and a `revision` is the one that another generator received.
    fn read_snapshot_part(
        &self,
        reader: Reader,
        _partition: Partition,
        revision: Option<u64>,
    ) -> BoxStream<'static, Result<SnapshotChunk>> {
        self.read_snapshot(reader, revision)
    }
}

/// The feed has ended for good, and the system's revisions continue after `start_revision`.
#[derive(Clone, Copy, Debug)]
pub struct NewGeneration {
    pub start_revision: u64,
}

impl std::fmt::Display for NewGeneration {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "a new log generation starts after revision {}", self.start_revision)
    }
}

/// Sums over the clients of one generator.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClientCounters {
    pub write_message_count: u64,
    pub result_message_count: u64,
    /// How often writes and feeds moved to another server.
    pub write_move_count: u64,
    pub feed_move_count: u64,
}

/// Carries the writes of one worker.
pub trait Link: Send {
    /// Sends the requests that became due in one send interval. They are independent of each other.
    fn submit_batch(&mut self, batch: &[Request<'_>]);
}

/// The client that sends a request, by its index among those of all generators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum Sender {
    Trader(u32),
    Fleet(u32),
}

/// One attempt of a write.
#[derive(Clone, Copy, Debug)]
pub struct Request<'a> {
    /// Identifies the attempt in its [`Response`].
    pub tag: u64,
    /// A UUIDv7 that retries and duplicates share. It must commit at most once.
    pub id: u128,
    pub sender: Sender,
    /// Whether this retry or duplicate should go to another server than the sender's other requests.
    pub avoids_usual_server: bool,
    /// `Post`, `Edit` (of `wants` only), `Fill`, `Cancel` or `Propose`. Offers have no lot size or minimum fill,
    /// and only those of a `bulk_expiry` event have an expiry.
    pub operation: &'a Operation,
}

/// The name and the microseconds of each stage of one request, in the order of its path.
pub type StageTimes = Vec<(String, u64)>;

/// The result of one attempt.
#[derive(Clone, Debug)]
pub struct Response {
    pub tag: u64,
    pub outcome: Outcome,
    /// The name of the reason, such as `STALE_VERSION` or `ID_CONFLICT`. Empty for a commit.
    pub reason: &'static str,
    /// The leg that caused a rejection, if known.
    pub leg_index: Option<u8>,
    /// The current version of the offer that caused a rejection, or 0.
    pub current_version: u64,
    /// Names the server in the report.
    pub server_name: Option<Arc<str>>,
    /// Empty unless the system has sampled the request.
    pub stage_times: StageTimes,
}

impl Response {
    pub fn new(tag: u64, outcome: Outcome, reason: &'static str) -> Self {
        Self {
            tag,
            outcome,
            reason,
            leg_index: None,
            current_version: 0,
            server_name: None,
            stage_times: Vec::new(),
        }
    }
}

/// Responses with their time of arrival in microseconds.
pub(crate) type TimedResponses = Vec<(u64, Response)>;

/// Delivers results to a worker thread. Latency ends when [`Self::send_responses`] is called.
#[derive(Clone)]
pub struct ResponseSender {
    clock: Clock,
    queue: Arc<Mutex<TimedResponses>>,
}

impl ResponseSender {
    pub(crate) fn new(clock: Clock) -> Self {
        Self { clock, queue: Arc::default() }
    }

    pub fn get_time_us(&self) -> u64 {
        self.clock.get_time_us()
    }

    pub fn send_responses(&self, responses: impl IntoIterator<Item = Response>) {
        let now_us = self.clock.get_time_us();
        self.queue.lock().extend(responses.into_iter().map(|response| (now_us, response)));
    }

    /// Exchanges the queue with the empty `responses`, so that both keep their capacity.
    pub(crate) fn take_responses(&self, responses: &mut TimedResponses) {
        std::mem::swap(&mut *self.queue.lock(), responses);
    }
}

/// Identifies the fleet that reads a feed or a snapshot.
#[derive(Clone, Copy, Debug)]
pub struct Reader {
    pub fleet_index: usize,
    /// If `false`, the bytes must still be received, but `offers` may stay empty.
    pub needs_offers: bool,
}

/// Every change in `after_revision + 1..=last_revision`. A revision without an entry changed no offer.
#[derive(Clone, Debug, Default)]
pub struct FeedFrame {
    pub after_revision: u64,
    pub last_revision: u64,
    /// Ordered by `version`, which is the revision of the change. Posts and edits carry `terms`.
    pub offers: Vec<OfferState>,
}

/// Part of a snapshot. Every offer carries `terms`.
#[derive(Clone, Debug, Default)]
pub struct SnapshotChunk {
    pub revision: u64,
    pub offers: Vec<OfferState>,
}
