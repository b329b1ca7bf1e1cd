//! One subscriber's position, and where its next frame comes from.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use async_stream::try_stream;
use bytes::Bytes;
use folkring_api::v1::{self, Reason};
use folkring_book::Revision;
use folkring_protocol::batch::CommittedBatch;
use folkring_protocol::gateway::{ReadRequest, ReadResponse};
use futures::Stream;
use tokio::sync::watch;

use super::frame::{FeedFormat, Frame, FrameBuilder};
use super::ring::{Lookup, Ring};
use crate::gateway::Service;
use crate::gateway::auth::Caller;
use crate::gateway::error::{ApiError, ApiResult};
use crate::gateway::metrics::GaugeGuard;
use crate::gateway::reads::read_core;
use crate::gateway::visibility::Visibility;

struct Subscription {
    service: Arc<Service>,
    ring: watch::Receiver<Ring>,
    position: Revision,
    /// Frames read from the log that follow `position`.
    backlog: VecDeque<Frame>,
    heartbeat_count: u64,
    max_disconnected_heartbeat_count: u32,
}

impl Service {
    /// Fails before the first frame if the position has expired or is in the future.
    pub async fn stream_feed(
        self: Arc<Self>,
        caller: Arc<Caller>,
        request: v1::StreamFeedRequest,
        format: FeedFormat,
    ) -> ApiResult<impl Stream<Item = ApiResult<Bytes>>> {
        caller.check_book_access()?;
        let guards =
            (self.fleets.admit_stream(&caller.fleet)?, GaugeGuard::new(&self.metrics.feed_stream_count));
        let visibility = Visibility::for_caller(&caller, request.include_client_references);
        let mut subscription =
            Subscription::open(self.clone(), request.after_revision.map(Revision), format).await?;
        self.authenticator.check_validity(&caller)?;
        let reported_position = caller.fleet.track_feed_position(subscription.position);
        Ok(try_stream! {
            let _guards = guards;
            if format == FeedFormat::Grpc {
                yield subscription.create_progress_frame().encode(format, visibility);
            }
            loop {
                let frame = subscription.read_frame().await?;
                self.authenticator.check_validity(&caller)?;
                reported_position.store(frame.last_revision.0, Relaxed);
                yield frame.encode(format, visibility);
            }
        })
    }
}

impl Subscription {
    async fn open(
        service: Arc<Service>,
        after_revision: Option<Revision>,
        format: FeedFormat,
    ) -> ApiResult<Self> {
        let position = match after_revision {
            Some(revision) => revision,
            None => service.read_revision().await?,
        };
        let ring = service.feed.ring.subscribe();
        let heartbeat_count = ring.borrow().heartbeat_count;
        // gRPC clients switch to another gateway. An event source can only wait for this one.
        let max_disconnected_heartbeat_count = if format == FeedFormat::Grpc { 1 } else { 15 };
        let mut subscription = Self {
            service,
            ring,
            position,
            backlog: VecDeque::new(),
            heartbeat_count,
            max_disconnected_heartbeat_count,
        };
        let lookup = subscription.ring.borrow().find_frame_after(position);
        if after_revision.is_some() && matches!(lookup, Lookup::TooOld | Lookup::TooNew) {
            subscription.read_log().await?;
        }
        Ok(subscription)
    }

    async fn read_frame(&mut self) -> ApiResult<Arc<Frame>> {
        let frame = loop {
            if let Some(frame) = self.find_frame().await? {
                break frame;
            }
            if self.take_heartbeat()? {
                break Arc::new(self.create_progress_frame());
            }
            self.ring.changed().await.expect("the service owns the sender");
        };
        assert_eq!(frame.after_revision, self.position, "the feed must have no gap");
        self.position = frame.last_revision;
        Ok(frame)
    }

    async fn find_frame(&mut self) -> ApiResult<Option<Arc<Frame>>> {
        if self.backlog.is_empty() {
            let lookup = self.ring.borrow_and_update().find_frame_after(self.position);
            match lookup {
                Lookup::Frame(frame) if frame.after_revision == self.position => return Ok(Some(frame)),
                Lookup::Frame(frame) => return Ok(Some(Arc::new(frame.split_after(self.position)))),
                Lookup::Current | Lookup::TooNew => return Ok(None),
                Lookup::TooOld => self.read_log().await.map_err(describe_lag_error)?,
            }
        }
        Ok(self.backlog.pop_front().map(Arc::new))
    }

    /// Returns whether a heartbeat has occurred since the last call.
    fn take_heartbeat(&mut self) -> ApiResult<bool> {
        let ring = self.ring.borrow();
        let is_new =
            std::mem::replace(&mut self.heartbeat_count, ring.heartbeat_count) != ring.heartbeat_count;
        if is_new && ring.disconnected_heartbeat_count >= self.max_disconnected_heartbeat_count {
            let message =
                format!("the gateway does not receive the log; resume with after_revision {}", self.position);
            return Err(ApiError::new(Reason::Unavailable, message));
        }
        Ok(is_new)
    }

    fn create_progress_frame(&self) -> Frame {
        FrameBuilder::new(self.position).take_frame()
    }

    async fn read_log(&mut self) -> ApiResult<()> {
        let _permit = self.service.feed.log_read_permits.acquire().await;
        read_core!(let ReadResponse::Log(batches) = self.service, ReadRequest::Log { after_revision: self.position });
        self.service.metrics.feed_log_read_count.inc();
        self.backlog = build_frames(self.position, &batches).await;
        Ok(())
    }
}

async fn build_frames(after_revision: Revision, batches: &[CommittedBatch]) -> VecDeque<Frame> {
    assert!(
        batches.first().is_none_or(|batch| batch.previous.revision <= after_revision),
        "the log must have no gap"
    );
    let (mut builder, mut frames) = (FrameBuilder::new(after_revision), VecDeque::new());
    for batch in batches {
        for transaction in batch.decode_transactions() {
            builder.push_transaction(&transaction, batch.log_time);
            if builder.is_full() {
                frames.push_back(builder.take_frame());
                tokio::task::yield_now().await;
            }
        }
    }
    if builder.has_transactions() {
        frames.push_back(builder.take_frame());
    }
    frames
}

fn describe_lag_error(error: ApiError) -> ApiError {
    if error.reason != Reason::RevisionExpired {
        return error;
    }
    ApiError::new(
        Reason::RevisionExpired,
        format!("the subscriber reads too slowly: {}; download a new snapshot", error.message),
    )
}
