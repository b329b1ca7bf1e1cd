//! One `StreamWrites` call on a connection of its own, which closes when the value is dropped.

use std::task::{Context, Poll, ready};

use folkring_api::v1::{self, Outcome, Reason};
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};

use crate::{Connector, Error, Result};

pub(crate) enum StreamEvent {
    Opened,
    Results(v1::WriteResultBatch),
    /// The last event. The outcome applies to every write in flight.
    Closed(Outcome, Error),
}

pub(crate) struct WriteStream {
    events: BoxStream<'static, Result<StreamEvent>>,
    sender: UnboundedSender<v1::WriteBatch>,
    /// No batch is transmitted before the gateway accepts the call, so a failure to open it is a refusal.
    batches_before_open: Option<Vec<v1::WriteBatch>>,
}

impl WriteStream {
    pub fn open(connector: &Connector, endpoint: &str) -> Self {
        let (stub, (sender, batches)) = (connector.create_stub(endpoint), unbounded());
        let call = async move {
            let results = stub?.stream_writes(batches).await?.into_inner();
            Ok(stream::iter([Ok(StreamEvent::Opened)]).chain(results.map_ok(StreamEvent::Results).err_into()))
        };
        Self { events: call.try_flatten_stream().boxed(), sender, batches_before_open: Some(Vec::new()) }
    }

    pub fn send_batch(&mut self, batch: v1::WriteBatch) {
        match &mut self.batches_before_open {
            Some(batches) => batches.push(batch),
            // If the call has just ended, its `Closed` event fails these writes.
            None => drop(self.sender.unbounded_send(batch)),
        }
    }

    pub fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<StreamEvent> {
        let outcome = if self.batches_before_open.is_some() { Outcome::Refused } else { Outcome::Unknown };
        Poll::Ready(match ready!(self.events.poll_next_unpin(context)) {
            Some(Ok(event)) => {
                self.batches_before_open
                    .take()
                    .into_iter()
                    .flatten()
                    .for_each(|batch| self.send_batch(batch));
                event
            }
            Some(Err(error)) => StreamEvent::Closed(outcome, error),
            None => StreamEvent::Closed(outcome, Error::new(Reason::Unavailable, "the write stream ended")),
        })
    }
}
