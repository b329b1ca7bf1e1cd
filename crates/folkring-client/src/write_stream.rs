//! One `StreamWrites` call on a connection of its own, which closes when the value is dropped.
//!
//! A call keeps the token with which it began. So after the token has changed, the call is finished and another follows.
//! No write is in flight on both, because a token of another subject would commit it twice. A call is also finished when
//! its gateway stops. A following one reaches another gateway if the endpoint is a load balancer.

use std::collections::VecDeque;
use std::task::{Context, Poll, ready};

use folkring_api::v1::{self, Outcome, Reason};
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt};
use prost::Message;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::metadata::AsciiMetadataValue;

use crate::connection::MessageProgress;
use crate::encoded_write::{EncodedBatch, WriteCodec};
use crate::{Connector, Error, Result};

const METHOD_PATH: &str = "/folkring.v1.ClearingHouse/StreamWrites";
/// The send time of the probe with which each call begins. nginx 1.22 holds a response's headers until its first message,
/// and no write leaves before those headers.
const OPENING_PROBE_US: u64 = 0;

pub(crate) enum StreamEvent {
    Opened,
    Results(v1::WriteResultBatch),
    /// The last event. The outcome applies to every write in flight.
    Closed(Outcome, Error),
}

pub(crate) struct WriteStream {
    pub progress: MessageProgress,
    /// The send time of the first probe since the last event.
    pub unanswered_probe_us: Option<u64>,
    connector: Connector,
    endpoint: String,
    token: AsciiMetadataValue,
    /// While this call finishes: the tokens and batches of the following ones.
    next_calls: VecDeque<(AsciiMetadataValue, Vec<EncodedBatch>)>,
    /// The gateway has asked for the end of this call.
    is_closing: bool,
    events: BoxStream<'static, Result<StreamEvent>>,
    sender: UnboundedSender<EncodedBatch>,
    /// No batch is transmitted before the gateway accepts the call, so a failure to open it is a refusal.
    batches_before_open: Option<Vec<EncodedBatch>>,
}

/// Is pending once between two ready batches. Otherwise tonic joins them into one HTTP/2 frame, of which the gateway
/// receives nothing before its last byte.
fn separate_messages(mut batches: UnboundedReceiver<EncodedBatch>) -> impl Stream<Item = EncodedBatch> {
    let (mut next_batch, mut was_ready) = (None, false);
    stream::poll_fn(move |context| {
        if next_batch.is_some() {
            return Poll::Ready(next_batch.take());
        }
        match batches.poll_next_unpin(context) {
            Poll::Ready(Some(batch)) if was_ready => {
                next_batch = Some(batch);
                context.waker().wake_by_ref();
                Poll::Pending
            }
            result => {
                was_ready = result.is_ready();
                result
            }
        }
    })
}

/// Its times say nothing about the gateway's delay or its ticks.
fn remove_opening_reply(mut batch: v1::WriteResultBatch) -> v1::WriteResultBatch {
    if batch.probe_reply.take_if(|reply| reply.send_time_us == OPENING_PROBE_US).is_some() {
        batch.tick_feedback = None;
    }
    batch
}

impl WriteStream {
    pub fn open(connector: &Connector, endpoint: &str, token: AsciiMetadataValue) -> Self {
        let (progress, (sender, batches)) = (MessageProgress::default(), unbounded());
        let opening_probe = v1::WriteBatch { writes: Vec::new(), send_time_us: Some(OPENING_PROBE_US) };
        drop(sender.unbounded_send(opening_probe.encode_to_vec()));
        let client = connector.pin_token(token.clone()).create_monitored_client(endpoint, &progress);
        let call = async move {
            let (mut client, request) = (client?, tonic::Request::new(separate_messages(batches)));
            client.ready().await.map_err(|error| tonic::Status::from_error(error.into()))?;
            let results = client
                .streaming(request, PathAndQuery::from_static(METHOD_PATH), WriteCodec)
                .await?
                .into_inner();
            let events = results.map_ok(remove_opening_reply).map_ok(StreamEvent::Results);
            Ok(stream::iter([Ok(StreamEvent::Opened)]).chain(events.err_into()))
        };
        Self {
            progress,
            unanswered_probe_us: None,
            connector: connector.clone(),
            endpoint: endpoint.to_owned(),
            token,
            next_calls: VecDeque::new(),
            is_closing: false,
            events: call.try_flatten_stream().boxed(),
            sender,
            batches_before_open: Some(Vec::new()),
        }
    }

    pub fn send_batch(&mut self, batch: EncodedBatch, token: &AsciiMetadataValue) {
        if self.next_calls.back().map_or(self.is_closing || self.token != token, |call| call.0 != token) {
            self.next_calls.push_back((token.clone(), Vec::new()));
            if self.batches_before_open.is_none() {
                self.sender.close_channel();
            }
        }
        match self.next_calls.back_mut().map(|call| &mut call.1).or(self.batches_before_open.as_mut()) {
            Some(batches) => batches.push(batch),
            // If the call has just ended, its `Closed` event fails these writes.
            None => drop(self.sender.unbounded_send(batch)),
        }
    }

    pub fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<StreamEvent> {
        let outcome = if self.batches_before_open.is_some() { Outcome::Refused } else { Outcome::Unknown };
        Poll::Ready(match ready!(self.events.poll_next_unpin(context)) {
            Some(Ok(event)) => {
                for batch in self.batches_before_open.take().into_iter().flatten() {
                    drop(self.sender.unbounded_send(batch));
                }
                self.is_closing |= matches!(&event, StreamEvent::Results(batch) if batch.is_closing);
                if self.is_closing || !self.next_calls.is_empty() {
                    self.sender.close_channel();
                }
                event
            }
            Some(Err(error)) if self.connector.read_token() != self.token => {
                StreamEvent::Closed(outcome, Error::from_open_stream(error))
            }
            Some(Err(error)) => StreamEvent::Closed(outcome, error),
            // A gateway ends a call without an error only after its last result.
            None => match self.next_calls.pop_front() {
                Some((token, batches)) => {
                    *self = Self {
                        batches_before_open: Some(batches),
                        next_calls: std::mem::take(&mut self.next_calls),
                        ..Self::open(&self.connector, &self.endpoint, token)
                    };
                    return self.poll_event(context);
                }
                None => {
                    StreamEvent::Closed(outcome, Error::new(Reason::Unavailable, "the write stream ended"))
                }
            },
        })
    }
}
