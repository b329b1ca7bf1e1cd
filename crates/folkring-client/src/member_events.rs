//! The stream of one member's changes, which continues on another gateway when it breaks or hangs.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use folkring_api::v1::{self, Reason};
use tonic::Streaming;

use crate::connection::await_response;
use crate::cursor::SILENCE_TIMEOUT_US;
use crate::pool::{Gateway, GatewayPool};
use crate::retry::RetryState;
use crate::{Client, Error, Result, Stub};

/// A back end can follow thousands of members, and a gateway allows a connection 1,024 calls.
const STREAMS_PER_CONNECTION: usize = 512;

/// The connection to a gateway on which the next stream opens.
#[derive(Default)]
pub(crate) struct EventConnection(Mutex<Weak<Stub>>);

impl EventConnection {
    fn update_stub<T>(&self, update: impl FnOnce(&mut Weak<Stub>) -> T) -> T {
        update(&mut self.0.lock().expect("no holder of the connection panics"))
    }
}

pub struct MemberEvents {
    pool: Arc<GatewayPool>,
    request: v1::StreamMemberEventsRequest,
    gateway: Arc<Gateway>,
    stub: Option<Arc<Stub>>,
    events: Option<Streaming<v1::ChangeEvent>>,
}

impl Client {
    /// The stream starts with the first [`MemberEvents::next_event`], by default at the current revision.
    pub fn follow_member_events(&self, member_id: u64, after_revision: Option<u64>) -> MemberEvents {
        let (pool, request) =
            (self.pool.clone(), v1::StreamMemberEventsRequest { member_id, after_revision });
        MemberEvents { gateway: pool.get_feed_gateway(), pool, request, stub: None, events: None }
    }
}

impl MemberEvents {
    /// The last revision delivered.
    pub fn position(&self) -> Option<u64> {
        self.request.after_revision
    }

    /// Returns the next transaction that changed one of the member's offers, without a gap or duplicate. After a second
    /// without one, the event has no offers. Safe to cancel, and to call again after a transient error.
    pub async fn next_event(&mut self) -> Result<v1::ChangeEvent> {
        let mut retry = RetryState::new(self.pool.get_time_us());
        loop {
            let timeout = Duration::from_micros(SILENCE_TIMEOUT_US) * (1 + retry.failure_count().min(4));
            let error = match self.receive_event(timeout).await {
                Ok(event) => {
                    self.request.after_revision = Some(event.revision);
                    return Ok(event);
                }
                Err(error) => error,
            };
            // Streams that nobody reads can have filled the connection's window.
            if let Some(stub) = self.stub.take().filter(|_| error.reason == Reason::Timeout) {
                self.gateway.event_connection.update_stub(|shared| {
                    if shared.as_ptr() == Arc::as_ptr(&stub) {
                        *shared = Weak::new();
                    }
                });
            }
            self.events = None;
            self.gateway = self.pool.wait_for_retry(&mut retry, &self.gateway, error).await?;
        }
    }

    async fn receive_event(&mut self, timeout: Duration) -> Result<v1::ChangeEvent> {
        if self.events.is_none() {
            let (connector, endpoint) = (&self.pool.connector, &self.gateway.endpoint);
            let stub = self.gateway.event_connection.update_stub(|shared| {
                match shared.upgrade().filter(|stub| Arc::strong_count(stub) <= STREAMS_PER_CONNECTION) {
                    Some(stub) => Ok(stub),
                    None => connector
                        .create_stub(endpoint)
                        .map(Arc::new)
                        .inspect(|stub| *shared = Arc::downgrade(stub)),
                }
            })?;
            let mut stub = Stub::clone(self.stub.insert(stub));
            let call = await_response(timeout, stub.stream_member_events(self.request));
            self.events = Some(connector.await_call(call).await?.into_inner());
        }
        let events = self.events.as_mut().expect("the stream is open");
        let event = await_response(timeout, events.message()).await.map_err(Error::from_open_stream)?;
        event.ok_or_else(|| Error::new(Reason::Unavailable, "the stream of events ended"))
    }
}
