//! A worker's link to one gateway: a `StreamWrites` call for the traders and one for each fleet class.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use folkring_api::{get_status_reason, v1};
use folkring_checker::event::Outcome;
use folkring_client::Stub;
use futures::StreamExt;
use futures::channel::mpsc::{self, UnboundedSender};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::conversion::{decode_result, encode_request};
use crate::system::{Link, Request, Response, ResponseSender};

const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// While this many writes wait for a stream's flow control, further ones are refused without being sent.
const MAX_QUEUED_WRITES: usize = 65_536;

/// The batches that a call has yet to send.
struct Queue {
    sender: UnboundedSender<v1::WriteBatch>,
    write_count: Arc<AtomicUsize>,
}

struct WriteStream {
    /// The open call's queue, or the reason why no call is open.
    queue: Mutex<Result<Queue, &'static str>>,
    responses: ResponseSender,
}

impl WriteStream {
    /// Keeps a call open. When it breaks, the worker sees that and ends the attempts in flight.
    async fn run(self: Arc<Self>, mut stub: Stub) {
        loop {
            let (sender, batches) = mpsc::unbounded::<v1::WriteBatch>();
            let write_count = Arc::new(AtomicUsize::new(0));
            let queue = Queue { sender, write_count: Arc::clone(&write_count) };
            let batches = batches.inspect(move |batch| {
                write_count.fetch_sub(batch.writes.len(), Ordering::Relaxed);
            });
            let call = async {
                let mut results = stub.stream_writes(batches).await?.into_inner();
                *self.queue.lock() = Ok(queue);
                while let Some(batch) = results.message().await? {
                    self.responses.send_responses(batch.results.into_iter().map(decode_result));
                }
                Ok(())
            };
            let reason = call.await.err().as_ref().and_then(get_status_reason);
            *self.queue.lock() = Err(reason.map_or("NOT_CONNECTED", |reason| reason.as_str_name()));
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }

    fn send_writes(&self, writes: Vec<v1::TaggedWrite>) {
        let (unsent_writes, reason) = match &*self.queue.lock() {
            Err(reason) => (writes, *reason),
            Ok(Queue { write_count, .. }) if write_count.load(Ordering::Relaxed) >= MAX_QUEUED_WRITES => {
                (writes, "SEND_QUEUE_FULL")
            }
            Ok(Queue { sender, write_count }) => {
                write_count.fetch_add(writes.len(), Ordering::Relaxed);
                let Err(error) = sender.unbounded_send(v1::WriteBatch { writes }) else { return };
                (error.into_inner().writes, "NOT_CONNECTED")
            }
        };
        self.responses.send_responses(
            unsent_writes.iter().map(|write| Response::new(write.tag, Outcome::Refused, reason)),
        );
    }
}

pub(super) struct GatewayLink {
    streams: Vec<Arc<WriteStream>>,
    pub has_text_ids: bool,
    _tasks: JoinSet<()>,
}

impl GatewayLink {
    /// `stubs` holds the traders' stub, then one for each fleet class.
    pub fn open(stubs: Vec<Stub>, responses: &ResponseSender, has_text_ids: bool) -> Self {
        let mut tasks = JoinSet::new();
        let open_stream = |stub| {
            let stream = Arc::new(WriteStream {
                queue: Mutex::new(Err("NOT_CONNECTED")),
                responses: responses.clone(),
            });
            tasks.spawn(Arc::clone(&stream).run(stub));
            stream
        };
        Self { streams: stubs.into_iter().map(open_stream).collect(), has_text_ids, _tasks: tasks }
    }
}

impl Link for GatewayLink {
    fn submit_batch(&mut self, batch: &[Request<'_>]) {
        for (index, stream) in self.streams.iter().enumerate() {
            let requests = batch.iter().filter(|request| request.sender.to_index() == index);
            let mut writes = Vec::with_capacity(requests.clone().count());
            writes.extend(requests.map(|request| encode_request(request, self.has_text_ids)));
            if !writes.is_empty() {
                stream.send_writes(writes);
            }
        }
    }

    fn is_connected(&self) -> bool {
        self.streams.iter().all(|stream| stream.queue.lock().is_ok())
    }
}
