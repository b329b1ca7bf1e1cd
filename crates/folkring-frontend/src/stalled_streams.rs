//! Ends a stream whose client has stopped reading, once its token has expired or was revoked.
//!
//! A stream checks its token only while the connection polls it. A stalled one would keep its memory and its share of
//! the subject's and the gateway's limits, which the subject's next token needs.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;

use crate::Service;
use crate::auth::Caller;
use crate::error::ApiResult;

const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(2);

struct WatchedStream {
    messages: Pin<Box<dyn Stream<Item = ApiResult<Bytes>> + Send>>,
    /// The connection is waiting for the next message.
    is_pending: bool,
    /// Since the last check.
    was_polled: bool,
}

impl Service {
    /// Like [`Self::watch_stream`], for a stream that also ends when the gateway stops.
    pub fn watch_feed<Messages: Stream<Item = ApiResult<Bytes>> + Send + 'static>(
        self: Arc<Self>,
        caller: Arc<Caller>,
        messages: Messages,
    ) -> impl Stream<Item = ApiResult<Bytes>> {
        let messages = self.core.withdrawal.end_feed(messages);
        self.watch_stream(caller, messages)
    }

    /// Replaces `messages` with the token's error if they stall while the token of `caller` is invalid.
    pub fn watch_stream<Messages: Stream<Item = ApiResult<Bytes>> + Send + 'static>(
        self: Arc<Self>,
        caller: Arc<Caller>,
        messages: Messages,
    ) -> impl Stream<Item = ApiResult<Bytes>> {
        let watched = Arc::new(Mutex::new(WatchedStream {
            messages: messages.boxed(),
            is_pending: false,
            was_polled: true,
        }));
        let weak_reference = Arc::downgrade(&watched);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(STALL_CHECK_INTERVAL).await;
                let Some(watched) = weak_reference.upgrade() else { return };
                let mut watched = watched.lock();
                let is_stalled = !std::mem::take(&mut watched.was_polled) && !watched.is_pending;
                if is_stalled && let Err(error) = self.authenticator.check_validity(&caller) {
                    watched.messages = stream::iter([Err(error)]).boxed();
                    return;
                }
            }
        });
        stream::poll_fn(move |task| {
            let mut watched = watched.lock();
            let message = watched.messages.poll_next_unpin(task);
            (watched.is_pending, watched.was_polled) = (message.is_pending(), true);
            message
        })
    }
}
