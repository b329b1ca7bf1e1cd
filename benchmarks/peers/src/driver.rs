//! Adapts a peer to the load generator: queues requests, and forms batches for pools of connections.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use folkring_bench::system::{
    FeedFrame, Link, Reader, Request, Response, ResponseSender, Sender, SnapshotChunk, System,
};
use folkring_checker::event::{Leg, Operation, Outcome};
use folkring_peers::verdict::{Verdict, create_response};
use futures::stream::BoxStream;
use rustc_hash::FxBuildHasher;
use tokio::sync::{Mutex, mpsc};

/// A full queue refuses. It holds the generator's whole loading window.
const QUEUE_CAPACITY: usize = 32_768;

/// One attempt of a write.
pub struct Job {
    pub request_id: u128,
    pub body_hash: u64,
    pub operation: Box<Operation>,
    /// The offer that a trader's write names; for a post, a new id. 0 for a proposal.
    pub offer_id: u64,

    tag: u64,
    responses: Arc<ResponseSender>,
}

impl Job {
    /// Empty for a trader's write.
    pub fn list_legs(&self) -> &[Leg] {
        if let Operation::Propose { legs, .. } = &*self.operation { legs } else { &[] }
    }

    pub fn list_offer_ids(&self) -> impl Iterator<Item = u64> {
        let legs = self.list_legs();
        legs.is_empty().then_some(self.offer_id).into_iter().chain(legs.iter().map(|leg| leg.offer_id))
    }
}

pub fn send_verdicts(verdicts: &[(Job, Verdict)]) {
    for group in verdicts.chunk_by(|(left, _), (right, _)| Arc::ptr_eq(&left.responses, &right.responses)) {
        group[0].0.responses.send_responses(
            group.iter().map(|(job, verdict)| create_response(job.tag, verdict.to_result(&job.operation))),
        );
    }
}

/// The settings of one pool of connections.
#[derive(Clone, Copy, Debug)]
pub struct PoolSettings {
    pub connection_count: usize,
    /// The most requests that a connection takes at once.
    pub max_job_count: usize,
    /// How long a connection waits for `max_job_count` requests.
    pub batch_delay: Duration,
}

impl std::str::FromStr for PoolSettings {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let values: Vec<usize> = text.split(',').map(str::parse).collect::<Result<_, _>>()?;
        let [connection_count @ (1..), max_job_count @ (1..), delay_ms] = values[..] else {
            anyhow::bail!("expected CONNECTIONS,REQUESTS,DELAY_MS with positive counts, found {text}");
        };
        Ok(Self::new(connection_count, max_job_count, delay_ms as u64))
    }
}

impl PoolSettings {
    pub const fn new(connection_count: usize, max_job_count: usize, batch_delay_ms: u64) -> Self {
        Self { connection_count, max_job_count, batch_delay: Duration::from_millis(batch_delay_ms) }
    }
}

/// One connection of a pool.
pub trait Executor: Send + 'static {
    fn execute_jobs(&mut self, jobs: Vec<Job>) -> impl Future<Output = Result<()>> + Send;
}

/// The requests that wait for a pool.
#[derive(Clone)]
pub struct Queue {
    pub settings: PoolSettings,
    sender: async_channel::Sender<Job>,
    receiver: async_channel::Receiver<Job>,
    /// Lets one connection at a time fill its batch.
    batch_lock: Arc<Mutex<()>>,
    errors: mpsc::Sender<anyhow::Error>,
}

impl Queue {
    pub fn new(settings: PoolSettings, errors: mpsc::Sender<anyhow::Error>) -> Self {
        let (sender, receiver) = async_channel::bounded(QUEUE_CAPACITY);
        Self { settings, sender, receiver, batch_lock: Arc::default(), errors }
    }

    pub fn push_job(&self, job: Job) {
        if let Err(error) = self.sender.try_send(job) {
            let job = error.into_inner();
            job.responses.send_responses([Response::new(job.tag, Outcome::Refused, "OVERLOADED")]);
        }
    }

    /// The error of `task` goes to `errors`, which ends the run.
    pub fn spawn_task(&self, task: impl Future<Output = Result<()>> + Send + 'static) {
        let errors = self.errors.clone();
        tokio::spawn(async move { task.await.or_else(|error| errors.try_send(error)) });
    }

    pub fn spawn_executor(&self, mut executor: impl Executor) {
        let queue = self.clone();
        self.spawn_task(async move {
            loop {
                executor.execute_jobs(queue.take_jobs().await).await?;
            }
        });
    }

    async fn take_jobs(&self) -> Vec<Job> {
        let PoolSettings { max_job_count, batch_delay, .. } = self.settings;
        if max_job_count == 1 {
            return self.receiver.recv().await.into_iter().collect();
        }
        let _guard = self.batch_lock.lock().await;
        let mut jobs = Vec::with_capacity(max_job_count);
        jobs.extend(self.receiver.recv().await);
        let fill_batch = async {
            for _ in 1..max_job_count {
                jobs.extend(self.receiver.recv().await);
            }
        };
        let _ = tokio::time::timeout(batch_delay, fill_batch).await;
        jobs
    }
}

/// The book is always loaded through `batched`.
#[derive(Clone)]
pub struct Queues {
    pub batched: Queue,
    /// One request per call.
    pub single: Queue,
}

/// The read side of a peer.
pub trait BookReader: Send + Sync + 'static {
    fn follow_feed(&self, after_revision: u64) -> BoxStream<'static, Result<FeedFrame>>;

    /// Streams the open offers, whose ids are at most `max_offer_id`, at the latest revision.
    fn read_snapshot(&self, max_offer_id: u64) -> BoxStream<'static, Result<SnapshotChunk>>;
}

pub struct Driver {
    queues: Queues,
    reader: Box<dyn BookReader>,
    is_batched: bool,
    offer_count: Arc<AtomicU64>,
}

impl Driver {
    pub fn new(queues: Queues, reader: Box<dyn BookReader>, is_batched: bool) -> Self {
        Self { queues, reader, is_batched, offer_count: Arc::default() }
    }
}

impl System for Driver {
    fn open_link(&self, _senders: &[Sender], responses: ResponseSender) -> Result<Box<dyn Link>> {
        let (queues, offer_count) = (self.queues.clone(), Arc::clone(&self.offer_count));
        Ok(Box::new(QueueLink {
            queues,
            is_batched: self.is_batched,
            offer_count,
            responses: Arc::new(responses),
        }))
    }

    fn follow_feed(&self, _reader: Reader, after_revision: u64) -> BoxStream<'static, Result<FeedFrame>> {
        self.reader.follow_feed(after_revision)
    }

    fn read_snapshot(
        &self,
        _reader: Reader,
        _minimum_revision: Option<u64>,
    ) -> BoxStream<'static, Result<SnapshotChunk>> {
        self.reader.read_snapshot(self.offer_count.load(Ordering::Relaxed))
    }
}

struct QueueLink {
    queues: Queues,
    is_batched: bool,
    offer_count: Arc<AtomicU64>,
    responses: Arc<ResponseSender>,
}

impl Link for QueueLink {
    fn submit_batch(&mut self, batch: &[Request<'_>]) {
        let queue =
            if self.is_batched || batch.len() > 1 { &self.queues.batched } else { &self.queues.single };
        for request in batch {
            let offer_id = match request.operation {
                Operation::Post(_) => self.offer_count.fetch_add(1, Ordering::Relaxed) + 1,
                Operation::Edit(edit) => edit.offer_id,
                Operation::Fill { offer_id, .. } | Operation::Cancel { offer_id, .. } => *offer_id,
                _ => 0,
            };
            queue.push_job(Job {
                request_id: request.id,
                body_hash: FxBuildHasher.hash_one(request.operation),
                operation: Box::new(request.operation.clone()),
                offer_id,

                tag: request.tag,
                responses: Arc::clone(&self.responses),
            });
        }
    }
}
