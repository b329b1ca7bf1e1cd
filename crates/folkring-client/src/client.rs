//! The client handle, its options and its write methods.

use std::sync::Arc;

use folkring_api::v1::{self, Outcome, Reason};
use tokio::sync::{Semaphore, mpsc, oneshot};

use crate::pool::GatewayPool;
use crate::retry::RetryPolicy;
use crate::writer::{Submission, build_failure_result, spawn_writer};
use crate::{Error, Operation, Result, generate_request_id};

/// Receives each write with its result and the time of its first attempt. It must not block.
pub type WriteObserver = Arc<dyn Fn(&Operation, &v1::WriteResult, std::time::Instant) + Send + Sync>;

#[derive(Clone)]
pub struct ClientOptions {
    /// One gateway's URL suffices; the client discovers the others.
    pub endpoints: Vec<String>,
    pub token: String,
    /// The authority that signed the gateways' certificates. `None` uses the system's authorities.
    pub ca_certificate_pem: Option<String>,
    /// The number of gateways over which requests are spread. Writes use all gateways of a cluster with up
    /// to four, and otherwise also try two more, in search of faster ones.
    pub max_gateway_count: usize,
    /// [`Client::submit`] waits while this many writes have no result. Cancels are counted separately.
    pub max_pending_write_count: usize,
    pub retry: RetryPolicy,
    /// For metrics, or to record a history.
    pub write_observer: Option<WriteObserver>,
}

impl ClientOptions {
    pub fn new(endpoints: Vec<String>, token: String, ca_certificate_pem: Option<String>) -> Self {
        Self {
            endpoints,
            token,
            ca_certificate_pem,
            max_gateway_count: 3,
            max_pending_write_count: 8192,
            retry: RetryPolicy::default(),
            write_observer: None,
        }
    }
}

/// A connection to a cluster. Clones share connections and batches.
#[derive(Clone)]
pub struct Client {
    pub(crate) pool: Arc<GatewayPool>,
    submissions: mpsc::UnboundedSender<Submission>,
    write_permits: Arc<Semaphore>,
    cancel_permits: Arc<Semaphore>,
}

impl Client {
    /// Fails without retrying if no endpoint responds or the token is invalid.
    pub async fn connect(options: ClientOptions) -> Result<Self> {
        let pool = GatewayPool::connect(&options).await?;
        let [write_permits, cancel_permits] =
            std::array::from_fn(|_| Arc::new(Semaphore::new(options.max_pending_write_count.max(1))));
        Ok(Self {
            submissions: spawn_writer(pool.clone(), options.write_observer),
            pool,
            write_permits,
            cancel_permits,
        })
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
        mut operation: Operation,
    ) -> impl Future<Output = v1::WriteResult> + Send + Unpin + use<> {
        let request_id = get_request_id(&mut operation);
        if request_id.is_empty() {
            *request_id = generate_request_id();
        }
        let permits = if is_cancel(&operation) { &self.cancel_permits } else { &self.write_permits };
        let permit = permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        let (reply, result) = oneshot::channel();
        // A failed send drops `reply`, which is reported below.
        let _ = self.submissions.send(Submission { operation, reply, _permit: permit });
        futures::FutureExt::map(result, |result| {
            result.unwrap_or_else(|_| {
                build_failure_result(
                    Outcome::Unknown,
                    Error::new(Reason::Unavailable, "the runtime has shut down"),
                )
            })
        })
    }
}

pub(crate) fn is_cancel(operation: &Operation) -> bool {
    matches!(operation, Operation::Cancel(_) | Operation::CancelAll(_))
}

pub(crate) fn get_request_id(operation: &mut Operation) -> &mut String {
    match operation {
        Operation::Post(request) => &mut request.request_id,
        Operation::Edit(request) => &mut request.request_id,
        Operation::Fill(request) => &mut request.request_id,
        Operation::Cancel(request) => &mut request.request_id,
        Operation::CancelAll(request) => &mut request.request_id,
        Operation::Propose(proposal) => &mut proposal.proposal_id,
    }
}
