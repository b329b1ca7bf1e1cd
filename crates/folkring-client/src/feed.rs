//! A feed subscription that continues on another gateway when its stream breaks, hangs, skips a revision, or is late.
//!
//! A silent or slow stream is not closed, because the whole cluster may be at fault. A second stream races against
//! it, and replaces it only by gaining a clear lead.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use folkring_api::columns::{Encoder, decode_changes};
use folkring_api::v1::{self, Reason};
use folkring_book::{Offer, OfferChange};
use folkring_client_core::feed_delay::{FeedDelayMonitor, FrameArrival, REQUIRED_LEAD_US};
use folkring_client_core::feed_silence::{CHECK_INTERVAL_US, SilenceMonitor};
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use tokio::task::JoinHandle;
use tokio::time::{Interval, MissedTickBehavior};

use crate::connection::MessageProgress;
use crate::cursor::{FeedCursor, SILENCE_TIMEOUT_US};
use crate::pool::{DISCOVERY_INTERVAL, FeedAssignment, Gateway, GatewayPool};
use crate::retry::RetryState;
use crate::{Client, Error, Result};

/// A second stream that has not overtaken the first within this time is closed.
const RACE_DURATION_US: u64 = 1_500_000;
/// A lead is measured in timer ticks, so that a pause of the client itself counts as only one.
const LEAD_TICK_COUNT: u64 = 4;

struct Subscription {
    gateway: Arc<Gateway>,
    frames: BoxStream<'static, Result<v1::FeedFrame>>,
    progress: MessageProgress,
    opened_us: u64,
    /// Frames that arrived during a race and are ahead of the other stream, with the `tick_count` at that time.
    early_frames: VecDeque<(u64, v1::FeedFrame)>,
    ticks: Interval,
    tick_count: u64,
}

impl Subscription {
    fn open(pool: &GatewayPool, gateway: Arc<Gateway>, request: v1::StreamFeedRequest) -> Self {
        let progress = MessageProgress::default();
        let stub = pool.connector.create_monitored_stub(&gateway.endpoint, &progress);
        let connector = pool.connector.clone();
        let call = async move {
            let response = connector.await_call(stub?.stream_feed(request).err_into()).await?;
            Ok(response.into_inner().map_err(Error::from_open_stream))
        };
        let mut ticks = tokio::time::interval(Duration::from_micros(REQUIRED_LEAD_US / LEAD_TICK_COUNT));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            gateway,
            frames: call.try_flatten_stream().boxed(),
            progress,
            opened_us: pool.get_time_us(),
            early_frames: VecDeque::new(),
            ticks,
            tick_count: 0,
        }
    }

    async fn receive_frame(&mut self) -> Result<v1::FeedFrame> {
        match self.early_frames.pop_front() {
            Some((_, frame)) => Ok(frame),
            None => read_frame(&mut self.frames).await,
        }
    }

    /// Returns the first changes after `position`, once this stream has had them for `REQUIRED_LEAD_US`. Safe to cancel.
    async fn wait_for_lead(&mut self, position: Option<u64>) -> Result<v1::FeedFrame> {
        loop {
            while self.early_frames.pop_front_if(|(_, frame)| Some(frame.last_revision) <= position).is_some()
            {
            }
            if self
                .early_frames
                .front()
                .is_some_and(|&(tick_count, _)| self.tick_count > tick_count + LEAD_TICK_COUNT)
            {
                return remove_changes_until(self.receive_frame().await?, position.unwrap_or(0));
            }
            tokio::select! {
                frame = read_frame(&mut self.frames) => self.early_frames.push_back((self.tick_count, frame?)),
                _ = self.ticks.tick() => self.tick_count += 1,
            }
        }
    }
}

async fn read_frame(frames: &mut BoxStream<'static, Result<v1::FeedFrame>>) -> Result<v1::FeedFrame> {
    frames.next().await.unwrap_or_else(|| Err(Error::new(Reason::Unavailable, "the feed stream ended")))
}

/// Two gateways divide the same changes into different frames.
fn remove_changes_until(frame: v1::FeedFrame, revision: u64) -> Result<v1::FeedFrame> {
    if frame.after_revision >= revision {
        return Ok(frame);
    }
    let mut encoder = Encoder::default();
    for change in decode_changes(&frame.columns)? {
        let (OfferChange::Progress { version, .. } | OfferChange::Whole(Offer { version, .. })) = &change;
        if version.0 > revision {
            encoder.push_change(&change);
        }
    }
    let change_count = encoder.count_entries() as u32;
    Ok(v1::FeedFrame {
        after_revision: revision,
        change_count,
        columns: encoder.take_columns().0.into(),
        ..frame
    })
}

/// Has a connection of its own, so that a subscriber that stops reading delays no write.
pub struct Feed {
    pool: Arc<GatewayPool>,
    cursor: FeedCursor,
    include_client_references: bool,
    goods: Vec<u32>,
    delay_monitor: FeedDelayMonitor,
    silence_monitor: SilenceMonitor,
    /// The time spent waiting since the last frame or part of one. A pause of the caller is no fault of the gateway.
    waited_us: u64,
    /// Whether the caller has received a frame.
    has_frame: bool,
    /// Whether the next frame is the first of a stream that replaces another. A gateway sends that frame at once, also if it
    /// does not receive the log, so it does not end an outage.
    is_resuming: bool,
    assignment: FeedAssignment,
    subscription: Option<Subscription>,
    competitor: Option<Subscription>,
    /// Finds a gateway for the competitor of a silent stream.
    search: Option<BoxFuture<'static, Option<Arc<Gateway>>>>,
    /// The gateway that the cluster's list assigns, and its first probe. The pool repeats a probe that fails.
    pending_move: Option<(Arc<Gateway>, JoinHandle<()>)>,
}

impl Client {
    /// The subscription starts with the first [`Feed::next_frame`], by default at the current revision.
    pub fn follow_feed(&self, after_revision: Option<u64>) -> Feed {
        Feed {
            pool: self.pool.clone(),
            cursor: FeedCursor::new(after_revision),
            delay_monitor: FeedDelayMonitor::default(),
            silence_monitor: SilenceMonitor::default(),
            include_client_references: false,
            goods: Vec::new(),
            waited_us: 0,
            has_frame: false,
            is_resuming: false,
            assignment: FeedAssignment::default(),
            subscription: None,
            competitor: None,
            search: None,
            pending_move: None,
        }
    }
}

impl Feed {
    /// Makes posts and edits carry their `client_reference`, except for a solver. Call it before the first frame.
    pub fn with_client_references(self) -> Self {
        Self { include_client_references: true, ..self }
    }

    /// Omits the posts and edits of offers that give none of `goods`, unless that is empty. Other changes of such
    /// offers still arrive. Call it before the first frame.
    pub fn with_goods(self, goods: Vec<u32>) -> Self {
        Self { goods, ..self }
    }

    fn build_request(&self) -> v1::StreamFeedRequest {
        v1::StreamFeedRequest {
            after_revision: self.position(),
            include_client_references: self.include_client_references,
            goods: self.goods.clone(),
            encoding: v1::Encoding::Compact.into(),
        }
    }

    /// The last revision delivered.
    pub fn position(&self) -> Option<u64> {
        self.cursor.position()
    }

    /// Returns the next frame, undecoded, without a gap or duplicate. Safe to cancel, and to call again after
    /// a transient error. After `REVISION_EXPIRED` the caller needs a new snapshot.
    pub async fn next_frame(&mut self) -> Result<v1::FeedFrame> {
        let mut retry = RetryState::new(self.pool.get_time_us());
        let mut replacement = None;
        loop {
            self.update_subscription(replacement.take());
            match self.receive_frame().await {
                Ok(frame) => {
                    if !std::mem::take(&mut self.is_resuming) || frame.last_revision > frame.after_revision {
                        self.has_frame = true;
                        return Ok(frame);
                    }
                }
                Err(error) => {
                    let gateway = self.subscription.take().expect("a subscription has failed").gateway;
                    (self.competitor, self.search, self.waited_us) = (None, None, 0);
                    self.pool.statistics.feed_move_count.fetch_add(1, Relaxed);
                    replacement = Some(self.pool.wait_for_retry(&mut retry, &gateway, error).await?);
                }
            }
        }
    }

    /// Subscribes at the start, after a failure, and when a gateway that the cluster's list has assigned answers.
    fn update_subscription(&mut self, replacement: Option<Arc<Gateway>>) {
        let current = self.subscription.as_ref().map(|subscription| &subscription.gateway);
        let current_index = current.or(replacement.as_ref()).map(|gateway| gateway.index);
        let mut assigned = self.pool.update_feed_assignment(&mut self.assignment, current_index);
        if let Some(gateway) = assigned.take_if(|_| current_index.is_some()) {
            self.schedule_move(gateway, Duration::ZERO);
        } else if self.pending_move.is_none()
            && current.is_some_and(|gateway| gateway.is_reserved_for_writes())
        {
            self.schedule_move(self.pool.get_feed_gateway(), DISCOVERY_INTERVAL);
        }
        let confirmed = (self.pending_move)
            .take_if(|(gateway, probe)| probe.is_finished() && gateway.is_healthy())
            .map(|(gateway, _)| gateway)
            .filter(|gateway| Some(gateway.index) != current_index);
        let gateway = match assigned.or(confirmed).filter(|gateway| gateway.is_preferred_for_reads()) {
            Some(assigned) => assigned,
            None if self.subscription.is_some() => return,
            None => replacement.unwrap_or_else(|| self.pool.select_gateway()),
        };
        self.subscription = Some(Subscription::open(&self.pool, gateway, self.build_request()));
        self.is_resuming = self.has_frame;
    }

    fn schedule_move(&mut self, gateway: Arc<Gateway>, delay: Duration) {
        let (pool, target) = (self.pool.clone(), gateway.clone());
        let probe = tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            pool.probe_gateway(target).await
        });
        self.pending_move = Some((gateway, probe));
    }

    async fn receive_frame(&mut self) -> Result<v1::FeedFrame> {
        let subscription = self.subscription.as_mut().expect("the caller has subscribed");
        let buffered = subscription.receive_frame().now_or_never();
        let was_buffered = buffered.is_some();
        let frame = match buffered {
            Some(frame) => frame?,
            None => self.wait_for_frame().await?,
        };
        let now_us = self.pool.get_time_us();
        (self.cursor.handle_frame(frame.after_revision, frame.last_revision, now_us))
            .map_err(|error| Error::new(Reason::Unavailable, error))?;
        self.waited_us = 0;
        self.subscription.as_mut().expect("a subscription has delivered the frame").progress.record_message();
        let has_changes = frame.last_revision > frame.after_revision;
        self.silence_monitor.handle_frame(has_changes);
        self.search.take_if(|_| has_changes);
        self.competitor.take_if(|competitor| now_us >= competitor.opened_us + RACE_DURATION_US);
        let arrival = FrameArrival {
            last_revision: frame.last_revision,
            committed_at_ms: frame.committed_at_ms,
            acknowledged_revision: self.pool.acknowledged_revision.load(Relaxed),
            was_buffered,
        };
        if has_changes && self.delay_monitor.handle_frame(arrival, now_us) && self.competitor.is_none() {
            self.start_race(self.pool.select_replacement(&self.list_used_indexes()));
        }
        Ok(frame)
    }

    async fn wait_for_frame(&mut self) -> Result<v1::FeedFrame> {
        let position = self.position();
        while self.waited_us < SILENCE_TIMEOUT_US {
            let subscription = self.subscription.as_mut().expect("the caller has subscribed");
            let overtaking_frame = self.competitor.as_mut().map(|stream| stream.wait_for_lead(position));
            tokio::select! {
                biased;
                frame = subscription.receive_frame() => return frame,
                Some(frame) = OptionFuture::from(overtaking_frame) => {
                    let competitor = self.competitor.take();
                    if frame.is_ok() {
                        self.subscription = competitor;
                        self.pool.statistics.feed_move_count.fetch_add(1, Relaxed);
                        return frame;
                    }
                }
                Some(gateway) = OptionFuture::from(self.search.as_mut()) => {
                    self.search = None;
                    self.start_race(gateway);
                }
                () = tokio::time::sleep(Duration::from_micros(CHECK_INTERVAL_US)) => {
                    if subscription.progress.poll_growth() {
                        self.waited_us = 0;
                        continue;
                    }
                    self.waited_us += CHECK_INTERVAL_US;
                    let is_behind = Some(self.pool.acknowledged_revision.load(Relaxed)) > position;
                    if self.silence_monitor.poll_silence(is_behind) && self.search.is_none() {
                        self.start_search();
                    }
                }
            }
        }
        let timeout = Duration::from_micros(SILENCE_TIMEOUT_US);
        Err(Error::new(Reason::Timeout, format!("no response within {timeout:.1?}")))
    }

    fn list_used_indexes(&self) -> Vec<usize> {
        self.subscription.iter().chain(&self.competitor).map(|used| used.gateway.index).collect()
    }

    fn start_search(&mut self) {
        let (pool, used) = (self.pool.clone(), self.list_used_indexes());
        let search = async move { pool.find_live_gateway(&pool.select_replacement(&used)?, &used).await };
        self.search = Some(search.boxed());
    }

    fn start_race(&mut self, gateway: Option<Arc<Gateway>>) {
        if let Some(gateway) = gateway {
            self.competitor = Some(Subscription::open(&self.pool, gateway, self.build_request()));
        }
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::{OfferId, OfferStatus, Revision};

    use super::*;

    #[test]
    fn overlapping_frame_keeps_only_the_later_changes() {
        let changes = [13, 14, 15].map(|version| OfferChange::Progress {
            offer_id: OfferId(version * 7),
            version: Revision(version),
            filled_quantity: 1,
            status: OfferStatus::Open,
        });
        let mut encoder = Encoder::default();
        changes.iter().for_each(|change| encoder.push_change(change));
        let columns = encoder.take_columns().0.into();
        let frame = v1::FeedFrame { after_revision: 12, last_revision: 16, columns, ..Default::default() };
        let frame = remove_changes_until(frame, 13).unwrap();
        assert_eq!((frame.after_revision, frame.last_revision, frame.change_count), (13, 16, 2));
        assert_eq!(decode_changes(&frame.columns).unwrap(), changes[1..]);
    }
}
