//! A feed subscription that resumes on another gateway when its stream breaks, hangs, skips a revision, or lags
//! behind the client's own commits.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use folkring_api::v1::{self, Reason};
use folkring_client_core::feed_delay::FeedDelayMonitor;
use futures::FutureExt;

use crate::connection::await_response;
use crate::cursor::{FeedCursor, SILENCE_TIMEOUT_US};
use crate::pool::{Gateway, GatewayPool};
use crate::retry::RetryState;
use crate::{Client, Error, Result};

/// Has a connection of its own, so that a subscriber that stops reading delays no write.
pub struct Feed {
    pool: Arc<GatewayPool>,
    cursor: FeedCursor,
    delay_monitor: FeedDelayMonitor,
    gateway: Arc<Gateway>,
    stream: Option<tonic::Streaming<v1::FeedFrame>>,
}

impl Client {
    /// The subscription starts with the first [`Feed::next_frame`], by default at the current revision.
    pub fn follow_feed(&self, after_revision: Option<u64>) -> Feed {
        Feed {
            pool: self.pool.clone(),
            cursor: FeedCursor::new(after_revision),
            gateway: self.pool.select_gateway(),
            delay_monitor: FeedDelayMonitor::default(),
            stream: None,
        }
    }
}

impl Feed {
    /// The last revision delivered.
    pub fn position(&self) -> Option<u64> {
        self.cursor.position()
    }

    /// Returns the next frame, undecoded, without a gap or duplicate. Safe to cancel, and to call again after
    /// a transient error. After `REVISION_EXPIRED` the caller needs a new snapshot.
    pub async fn next_frame(&mut self) -> Result<v1::FeedFrame> {
        let mut retry = RetryState::new(self.pool.get_time_us());
        loop {
            match self.receive_frame().await {
                Ok(frame) => return Ok(frame),
                Err(error) => {
                    self.stream = None;
                    self.pool.wait_for_retry(&mut retry, &self.gateway, error).await?;
                    self.gateway = self.pool.select_gateway();
                }
            }
        }
    }

    async fn receive_frame(&mut self) -> Result<v1::FeedFrame> {
        // Measured from this call, not from the last frame: the caller's own pause is no fault of the gateway.
        let timeout = Duration::from_micros(SILENCE_TIMEOUT_US);
        let stream = match &mut self.stream {
            Some(stream) => stream,
            None => {
                let mut stub = self.pool.connector.create_stub(&self.gateway.endpoint)?;
                let request =
                    v1::StreamFeedRequest { after_revision: self.cursor.position(), ..Default::default() };
                self.cursor.handle_subscribe(self.pool.get_time_us());
                self.stream.insert(await_response(timeout, stub.stream_feed(request)).await?.into_inner())
            }
        };
        let buffered = stream.message().now_or_never();
        let was_buffered = buffered.is_some();
        let message = match buffered {
            Some(message) => message?,
            None => await_response(timeout, stream.message()).await?,
        };
        let frame = message.ok_or_else(|| Error::new(Reason::Unavailable, "the feed stream ended"))?;
        (self.cursor.handle_frame(frame.after_revision, frame.last_revision, self.pool.get_time_us()))
            .map_err(|error| Error::new(Reason::Unavailable, error))?;
        // The delay of a frame that was waiting here is the caller's own.
        if was_buffered {
            self.delay_monitor.skip_frame(frame.last_revision);
        } else {
            self.leave_slow_gateway(frame.last_revision);
        }
        Ok(frame)
    }

    fn leave_slow_gateway(&mut self, last_revision: u64) {
        let now_us = self.pool.get_time_us();
        self.delay_monitor.record_frame(
            last_revision,
            self.pool.acknowledged_revision.load(Ordering::Relaxed),
            now_us,
        );
        if self.delay_monitor.poll_move(now_us)
            && let Some(gateway) = self.pool.select_replacement(&self.gateway)
        {
            (self.gateway, self.stream) = (gateway, None);
        }
    }
}
