//! The client handle, its options and its write methods.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use folkring_api::v1::{self, Outcome, Reason};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use crate::encoded_write::EncodedWrite;
use crate::pool::GatewayPool;
use crate::retry::RetryPolicy;
use crate::writer::{BATCH_WRITE_COUNT, Reply, Submission, build_failure_result, spawn_writer};
use crate::{CredentialSource, Error, Operation, Result, Route, generate_request_id};

/// Receives each write with its result and the time of its first attempt. It must not block.
pub type WriteObserver = Arc<dyn Fn(&Operation, &v1::WriteResult, std::time::Instant) + Send + Sync>;

/// Receives a write's result and the endpoint of the last gateway that had it. It must not block.
pub type ResultHandler = Arc<dyn Fn(v1::TaggedResult, Option<&Arc<str>>) + Send + Sync>;

/// Returns the cluster's current endpoints, as far as it knows them.
pub type EndpointSource = Arc<dyn Fn() -> Vec<String> + Send + Sync>;

/// Counters since the client connected.
#[derive(Debug, Default)]
pub struct ClientStatistics {
    /// Messages sent and received on write streams.
    pub write_message_count: AtomicU64,
    pub result_message_count: AtomicU64,
    /// Sent messages without writes, which `write_message_count` excludes.
    pub probe_count: AtomicU64,
    /// How often the writes moved to another gateway.
    pub write_move_count: AtomicU64,
    /// The writes of which a copy went to a second gateway, because the first was late.
    pub hedged_write_count: AtomicU64,
    /// How often a feed left a gateway that had failed or was slow.
    pub feed_move_count: AtomicU64,
}

#[derive(Clone)]
pub struct ClientOptions {
    /// One gateway's URL suffices; the client discovers the others.
    pub endpoints: Vec<String>,
    /// Asked every second while no known gateway answers.
    pub endpoint_source: Option<EndpointSource>,
    pub token: CredentialSource,
    /// The authority that signed the gateways' certificates. `None` uses the system's authorities.
    pub ca_certificate_pem: Option<CredentialSource>,
    /// Selects the gateways for this client's writes and feeds. Clients with consecutive indexes spread evenly
    /// over the gateways. `None` draws a random index.
    pub client_index: Option<usize>,
    /// The number of gateways over which reads are spread.
    pub max_gateway_count: usize,
    /// [`Client::submit`] waits while this many writes have no result. Cancels are counted separately.
    pub max_pending_write_count: usize,
    /// The most writes in one message.
    pub max_message_write_count: usize,
    pub retry: RetryPolicy,
    /// For metrics, or to record a history.
    pub write_observer: Option<WriteObserver>,
}

impl ClientOptions {
    pub fn new(endpoints: Vec<String>, token: String, ca_certificate_pem: Option<String>) -> Self {
        Self::from_sources(endpoints, token.into(), ca_certificate_pem.map(Into::into))
    }

    /// Like [`Self::new`], for credentials that may be in files.
    pub fn from_sources(
        endpoints: Vec<String>,
        token: CredentialSource,
        ca_certificate_pem: Option<CredentialSource>,
    ) -> Self {
        Self {
            endpoints,
            endpoint_source: None,
            token,
            ca_certificate_pem,
            client_index: None,
            max_gateway_count: 3,
            max_pending_write_count: 8192,
            max_message_write_count: BATCH_WRITE_COUNT,
            retry: RetryPolicy::default(),
            write_observer: None,
        }
    }
}

/// A connection to a cluster. Clones share connections and batches.
#[derive(Clone)]
pub struct Client {
    pub(crate) pool: Arc<GatewayPool>,
    submissions: mpsc::UnboundedSender<Vec<Submission>>,
    write_permits: Arc<Semaphore>,
    cancel_permits: Arc<Semaphore>,
}

impl Client {
    /// Fails without retrying if no endpoint responds or the token is invalid.
    pub async fn connect(options: ClientOptions) -> Result<Self> {
        let pool = GatewayPool::connect(&options).await?;
        let [write_permits, cancel_permits] =
            std::array::from_fn(|_| Arc::new(Semaphore::new(options.max_pending_write_count.max(1))));
        Ok(Self { submissions: spawn_writer(pool.clone(), &options)?, pool, write_permits, cancel_permits })
    }

    /// Sends a write and retries it under the same id until it has a verdict or the request timeout passes.
    /// Concurrent writes are batched and may commit in any order.
    ///
    /// `REFUSED` means that no attempt had an effect. After `UNKNOWN`, write the same operation with the same
    /// id again. An empty id is replaced by a new UUIDv7, which the message of an `UNKNOWN` result names.
    pub async fn write(&self, operation: Operation) -> v1::WriteResult {
        self.submit(operation).await.await
    }

    /// Like [`Client::write`], but returns once the write is queued. Dropping the returned future does not
    /// cancel the write.
    pub async fn submit(
        &self,
        operation: Operation,
    ) -> impl Future<Output = v1::WriteResult> + Send + Unpin + use<> {
        let permit = self.acquire_permit(&operation).await;
        self.queue_write(operation, permit)
    }

    /// Like [`Client::write`] for any number of writes, with the results in the same order. Once a request timeout has passed
    /// without any verdict, the writes that are not queued yet are `REFUSED`.
    pub async fn write_batch(&self, operations: impl IntoIterator<Item = Operation>) -> Vec<v1::WriteResult> {
        let (started_us, mut pending, mut unsent_count) = (self.pool.get_time_us(), Vec::new(), 0);
        let mut operations = operations.into_iter();
        while let Some(operation) = operations.next() {
            let permit = self.acquire_permit(&operation).await;
            if self.pool.write_outage_us.load(Relaxed) > started_us {
                unsent_count = 1 + operations.count();
                break;
            }
            pending.push(self.queue_write(operation, permit));
        }
        let mut results = Vec::with_capacity(pending.len() + unsent_count);
        for result in pending {
            results.push(result.await);
        }
        let error = Error::new(
            Reason::Unavailable,
            "not sent, because no write had a verdict within the request timeout",
        );
        results.extend(std::iter::repeat_n(build_failure_result(Outcome::Refused, error), unsent_count));
        results
    }

    async fn acquire_permit(&self, operation: &Operation) -> OwnedSemaphorePermit {
        self.get_permits(operation).acquire_owned().await.expect("the semaphore is never closed")
    }

    fn queue_write(
        &self,
        mut operation: Operation,
        permit: OwnedSemaphorePermit,
    ) -> impl Future<Output = v1::WriteResult> + Send + Unpin + use<> {
        fill_request_id(&mut operation);
        let (reply, result) = oneshot::channel();
        // A failed send drops `reply`, which is reported below.
        let _ = self.submissions.send(vec![Submission {
            write: EncodedWrite::new(&operation),
            route: Route::Usual,
            submitted_us: self.pool.get_time_us(),
            subject: None,
            reply: Reply::Channel(reply),
            _permit: permit,
        }]);
        futures::FutureExt::map(result, |result| {
            result.unwrap_or_else(|_| {
                build_failure_result(
                    Outcome::Unknown,
                    Error::new(Reason::Unavailable, "the runtime has shut down"),
                )
            })
        })
    }

    /// Like [`Client::submit`] for several writes, without a future for each. It never waits: a write beyond
    /// `max_pending_write_count` is refused as `OVERLOADED`. `handle_result` receives each write's tag once, with a
    /// result whose `message` may be empty.
    pub fn submit_batch(
        &self,
        writes: impl IntoIterator<Item = (u64, Operation, Route)>,
        handle_result: &ResultHandler,
    ) {
        let refuse_write = |reply: Reply, reason, message| {
            reply.send_result(
                build_failure_result(Outcome::Refused, Error::new(reason, message)),
                Vec::new(),
                None,
            )
        };
        let (writes, submitted_us) = (writes.into_iter(), self.pool.get_time_us());
        let mut submissions = Vec::with_capacity(writes.size_hint().0);
        for (tag, mut operation, route) in writes {
            fill_request_id(&mut operation);
            let reply = Reply::Handler(handle_result.clone(), tag);
            match self.get_permits(&operation).try_acquire_owned() {
                Ok(permit) => submissions.push(Submission {
                    write: EncodedWrite::new(&operation),
                    route,
                    submitted_us,
                    subject: None,
                    reply,
                    _permit: permit,
                }),
                Err(_) => {
                    refuse_write(reply, Reason::Overloaded, "max_pending_write_count writes have no result")
                }
            }
        }
        for submission in self.submissions.send(submissions).err().into_iter().flat_map(|error| error.0) {
            refuse_write(submission.reply, Reason::Unavailable, "the runtime has shut down");
        }
    }

    pub fn statistics(&self) -> &ClientStatistics {
        &self.pool.statistics
    }

    fn get_permits(&self, operation: &Operation) -> Arc<Semaphore> {
        if is_cancel(operation) { &self.cancel_permits } else { &self.write_permits }.clone()
    }
}

fn fill_request_id(operation: &mut Operation) {
    let request_id = get_request_id(operation);
    if request_id.is_empty() {
        *request_id = generate_request_id();
    }
}

pub(crate) fn is_cancel(operation: &Operation) -> bool {
    matches!(operation, Operation::Cancel(_) | Operation::CancelAll(_))
}

pub(crate) fn get_request_id(operation: &mut Operation) -> &mut String {
    match operation {
        Operation::Post(request) => &mut request.request_id,
        Operation::Put(request) => &mut request.request_id,
        Operation::Edit(request) => &mut request.request_id,
        Operation::Fill(request) => &mut request.request_id,
        Operation::Cancel(request) => &mut request.request_id,
        Operation::CancelAll(request) => &mut request.request_id,
        Operation::Propose(proposal) => &mut proposal.proposal_id,
    }
}
