//! One subscriber's position, and where its next frame comes from.
//!
//! Catching up is [background work](crate::background), but pacing never slows it below twice the rate
//! of the log.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_stream::try_stream;
use bytes::Bytes;
use folkring_api::v1::{self, Reason};
use folkring_book::Revision;
use folkring_feed::backlog_cache::BacklogFrame;
use folkring_feed::frame::{FeedFormat, Frame, FrameBuilder};
use folkring_feed::goods_filter::GoodsFilter;
use folkring_feed::ring::{Lookup, Ring};
use folkring_gateway::{ReadError, ReadRequest, ReadResponse};
use folkring_wire::batch::CommittedBatch;
use futures::Stream;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::Service;
use crate::auth::Caller;
use crate::background::measure_step;
use crate::error::{ApiError, ApiResult};
use crate::metrics::GaugeGuard;

/// A subscriber that is further behind than this is catching up.
const MAX_LIVE_LAG: Duration = Duration::from_secs(1);
/// Encoding a frame of this size as server-sent events is one step.
const MAX_BACKLOG_FRAME_ROW_COUNT: usize = 1024;

pub(super) struct Subscription {
    service: Arc<Service>,
    caller: Arc<Caller>,
    pub ring: watch::Receiver<Ring>,
    pub position: Revision,
    /// Frames read from the log that follow `position`.
    backlog: VecDeque<BacklogFrame>,
    shares_backlog: bool,
    /// The age of the last frame when it was read.
    lag: Duration,
    /// Whether the subscriber takes the ring's frames as they are encoded there.
    forwards_ring_frames: bool,
    /// Whether the last frame was such a frame.
    is_frame_forwarded: bool,
    /// While the subscriber is catching up: the time by which pacing must have let it become current.
    catch_up_deadline: Option<Instant>,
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
        let filter = GoodsFilter::parse(&request.goods)?;
        let guards =
            (self.fleets.admit_stream(&caller.fleet)?, GaugeGuard::new(&self.metrics.feed_stream_count));
        let visibility = caller.select_visibility(request.include_client_references);
        self.confirm_caller(&caller).await?;
        let mut subscription = Subscription::open(
            self.clone(),
            caller.clone(),
            request.after_revision.map(Revision),
            format,
            false,
        )
        .await?;
        subscription.forwards_ring_frames = format == FeedFormat::COMPACT && filter.is_none();
        let reported_position = caller.fleet.track_feed_position(subscription.position);
        Ok(try_stream! {
            let _guards = guards;
            if format != FeedFormat::ServerSentEvents {
                yield subscription.create_progress_frame().encode(format, visibility);
            }
            loop {
                let frame = subscription.read_frame().await?;
                let encode_frame = || match (&filter, format) {
                    (Some(_), _) => frame.convert(format, visibility, filter.as_ref()),
                    (None, FeedFormat::COMPACT) => frame.encode(format, visibility),
                    (None, _) => self.feed.conversion_cache.lock().get_or_encode(&frame, format, visibility),
                };
                let bytes = subscription.pace_frame(encode_frame).await;
                self.authenticator.check_validity(&caller)?;
                reported_position.store(frame.last_revision.0, Relaxed);
                yield bytes;
            }
        })
    }
}

impl Subscription {
    pub async fn open(
        service: Arc<Service>,
        caller: Arc<Caller>,
        after_revision: Option<Revision>,
        format: FeedFormat,
        shares_backlog: bool,
    ) -> ApiResult<Self> {
        let position = match after_revision {
            Some(revision) => revision,
            None => service.read_revision().await?,
        };
        let ring = service.feed.ring.subscribe();
        let heartbeat_count = ring.borrow().heartbeat_count;
        // gRPC clients switch to another gateway. An event source can only wait for this one.
        let max_disconnected_heartbeat_count = if format == FeedFormat::ServerSentEvents { 15 } else { 1 };
        let mut subscription = Self {
            service,
            caller,
            ring,
            position,
            backlog: VecDeque::new(),
            shares_backlog,
            lag: Duration::ZERO,
            forwards_ring_frames: false,
            is_frame_forwarded: false,
            catch_up_deadline: None,
            heartbeat_count,
            max_disconnected_heartbeat_count,
        };
        let lookup = subscription.ring.borrow().find_frame_after(position);
        if after_revision.is_some() && matches!(lookup, Lookup::TooOld | Lookup::TooNew) {
            subscription.read_log().await?;
        }
        Ok(subscription)
    }

    /// Encodes the frame that was read last, and waits until it may be sent.
    pub async fn pace_frame(&mut self, encode_frame: impl FnOnce() -> Bytes) -> Bytes {
        if self.lag <= MAX_LIVE_LAG {
            self.catch_up_deadline = None;
            self.service.feed.write_count.fetch_add(1, Relaxed);
            return encode_frame();
        }
        // At twice the rate of the log, catching up takes as long as the lag.
        let (now, remaining_time) = (Instant::now(), self.lag);
        // A subscriber that stops reading for a while gains no right to an unpaced burst.
        let earliest_deadline = now + remaining_time.saturating_sub(MAX_LIVE_LAG);
        let deadline =
            self.catch_up_deadline.map_or(now + remaining_time, |time| time.max(earliest_deadline));
        self.catch_up_deadline = Some(deadline);
        let (bytes, encoding_time) = measure_step(encode_frame);
        let frame_deadline = now + (deadline - now).saturating_sub(remaining_time).min(MAX_LIVE_LAG);
        self.service
            .background
            .pace_frame(bytes.len(), encoding_time, frame_deadline, self.is_frame_forwarded)
            .await;
        bytes
    }

    async fn read_frame(&mut self) -> ApiResult<Arc<Frame>> {
        let (position, frame) = self.read_whole_frame().await?;
        Ok(if frame.after_revision == position { frame } else { Arc::new(frame.split_after(position)) })
    }

    /// Returns the previous position, and the next frame, which can start before it.
    pub async fn read_whole_frame(&mut self) -> ApiResult<(Revision, Arc<Frame>)> {
        (self.lag, self.is_frame_forwarded) = (Duration::ZERO, false);
        let frame = loop {
            if let Some(frame) = self.find_frame().await? {
                break frame;
            }
            if self.take_heartbeat()? {
                break Arc::new(self.create_progress_frame());
            }
            self.service.feed.fan_out.wait_for_change(&mut self.ring).await;
        };
        assert!(frame.after_revision <= self.position, "the feed must have no gap");
        Ok((std::mem::replace(&mut self.position, frame.last_revision), frame))
    }

    async fn find_frame(&mut self) -> ApiResult<Option<Arc<Frame>>> {
        if self.backlog.is_empty() {
            let lookup = self.ring.borrow_and_update().find_frame_after(self.position);
            match lookup {
                Lookup::Frame { frame, added_at } => {
                    (self.lag, self.is_frame_forwarded) = (added_at.elapsed(), self.forwards_ring_frames);
                    return Ok(Some(frame));
                }
                Lookup::Current | Lookup::TooNew => return Ok(None),
                Lookup::TooOld => self.read_log().await.map_err(describe_lag_error)?,
            }
        }
        let Some((frame, log_time)) = self.backlog.pop_front() else { return Ok(None) };
        let current_log_time = self.service.core.estimate_log_time().unwrap_or(log_time);
        self.lag = Duration::from_millis(current_log_time.saturating_sub(log_time));
        Ok(Some(frame))
    }

    /// Returns whether a heartbeat has occurred since the last call.
    pub fn take_heartbeat(&mut self) -> ApiResult<bool> {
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
        let feed = &self.service.feed;
        let find_shared_frame = || {
            self.shares_backlog.then(|| feed.backlog_cache.lock().find_frame_after(self.position)).flatten()
        };
        // The streams that wait for a permit mostly need the frames that its holder is reading.
        let _permit = match find_shared_frame() {
            None => Some(feed.log_read_permits.acquire().await),
            Some(_) => None,
        };
        if let Some(frame) = find_shared_frame() {
            self.backlog.push_back(frame);
            return Ok(());
        }
        let batches = match self
            .service
            .core
            .try_read(ReadRequest::Log { after_revision: self.position })
            .await
        {
            Ok(ReadResponse::Log(batches)) => batches,
            Ok(_) => unreachable!("the core answers a read with the variant of the same name"),
            // A mirror that continued from the oldest revision would lack changes.
            Err(ReadError::RevisionExpired { revision, .. }) => {
                let message = format!(
                    "the changes after revision {revision} are no longer retained; download a new snapshot"
                );
                return Err(ApiError::new(Reason::RevisionExpired, message));
            }
            Err(error) => return Err(error.into()),
        };
        self.service.metrics.feed_log_read_count.inc();
        self.backlog = build_frames(self.position, &batches).await;
        // The gateway's map lacks any revocation in the part of the log that it has not received.
        if self.backlog.back().map(|(frame, _)| frame.last_revision) > self.ring.borrow().last_revision {
            self.service.confirm_caller(&self.caller).await?;
        } else if self.shares_backlog {
            let mut cache = feed.backlog_cache.lock();
            self.backlog.iter().for_each(|frame| cache.insert_frame(frame));
        }
        Ok(())
    }
}

async fn build_frames(after_revision: Revision, batches: &[CommittedBatch]) -> VecDeque<BacklogFrame> {
    assert!(
        batches.first().is_none_or(|batch| batch.previous.revision <= after_revision),
        "the log must have no gap"
    );
    let (mut builder, mut frames) = (FrameBuilder::new(after_revision), VecDeque::new());
    for batch in batches {
        for transaction in batch.decode_transactions() {
            builder.push_transaction(&transaction, batch.log_time);
            if builder.count_rows() >= MAX_BACKLOG_FRAME_ROW_COUNT {
                frames.push_back((Arc::new(builder.take_frame()), batch.log_time));
                tokio::task::yield_now().await;
            }
        }
    }
    if let Some(batch) = batches.last().filter(|_| builder.has_transactions()) {
        frames.push_back((Arc::new(builder.take_frame()), batch.log_time));
    }
    frames
}

fn describe_lag_error(error: ApiError) -> ApiError {
    if error.reason != Reason::RevisionExpired {
        return error;
    }
    ApiError::new(Reason::RevisionExpired, format!("the subscriber reads too slowly: {}", error.message))
}
