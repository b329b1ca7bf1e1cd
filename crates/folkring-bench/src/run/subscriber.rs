//! One fleet's feed stream: resumption after an error, the `fleet_stall` and `fleet_resync` events, and
//! the record of what arrived. One subscriber per generator also decodes the frames for the workers.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use folkring_checker::ReceivedFrame;
use folkring_checker::event::{FeedEvent, Partition};
use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;

use super::lag::LagMeter;
use super::snapshots::{SnapshotEvent, SnapshotRecorder, SnapshotRequest, download_snapshot};
use super::workers::ChangeSender;
use crate::clock::{ms_to_us, seconds_to_us};
use crate::generator::Context;
use crate::history_file::History;
use crate::measurements::{Measurements, Series};
use crate::schedule::{Schedule, ScheduledEvent};
use crate::system::{FeedFrame, NewGeneration, Reader, System};
use crate::workload::EventKind;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// After this many consecutive errors the position is presumed expired, and the fleet downloads a snapshot.
const MAX_RESUME_ATTEMPTS: u32 = 4;

type Frames = BoxStream<'static, anyhow::Result<FeedFrame>>;

/// What the subscribers of one generator share.
pub(super) struct Feeds {
    pub context: Arc<Context>,
    pub system: Arc<dyn System>,
    /// What this generator verifies.
    pub partition: Partition,
    /// Set once the book is loaded.
    pub schedule: OnceLock<Arc<Schedule>>,
    /// The last revision that was forwarded to the workers.
    pub forwarded_revision: AtomicU64,
    /// A subscriber may be past this already, or pass it with its last frame.
    pub end: OnceLock<FeedEnd>,
    pub last_error: Mutex<String>,
}

/// A subscriber stops at `revision`, or at `deadline_us` if it does not reach it.
#[derive(Clone, Copy)]
pub(super) struct FeedEnd {
    pub revision: u64,
    pub deadline_us: u64,
}

/// A fleet that is catching up after a stall or a snapshot request.
struct Recovery {
    started_at_us: u64,
    /// A revision and the time by which it was acknowledged. Reaching it within the lag limit ends the recovery.
    target: (u64, u64),
}

pub(super) struct Subscriber {
    feeds: Arc<Feeds>,
    reader: Reader,
    /// Present for the subscriber that decodes frames.
    workers: Option<ChangeSender>,
    history: History,
    revision: u64,
    /// Revisions after this one have arrived but are not yet recorded as a range.
    recorded_revision: u64,
    /// Replaces [`Feeds::end`], and cuts the frame that passes it.
    exact_end: Option<FeedEnd>,
    /// This fleet's events, the latest first.
    events: Vec<ScheduledEvent>,
    recovery: Option<Recovery>,
    /// Errors since the feed last caught up.
    failure_count: u32,
    /// The revision that was acknowledged at the last error.
    catch_up_revision: u64,
    lag: LagMeter,
    measurements: Measurements,
}

impl Subscriber {
    pub fn new(
        feeds: Arc<Feeds>,
        reader: Reader,
        workers: Option<ChangeSender>,
        mut events: Vec<ScheduledEvent>,
        history: History,
    ) -> Self {
        let revision = feeds.forwarded_revision.load(Ordering::Acquire);
        events.sort_by_key(|event| std::cmp::Reverse(event.time_us.start));
        Self {
            feeds,
            reader,
            workers,
            history,
            revision,
            recorded_revision: revision,
            exact_end: None,
            events,
            recovery: None,
            failure_count: 0,
            catch_up_revision: 0,
            lag: LagMeter::default(),
            measurements: Measurements::default(),
        }
    }

    /// The last revision that has arrived.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Follows the feed until [`Feeds::end`].
    pub async fn run(mut self) -> Self {
        self.set_position(self.revision);
        self.follow_feed().await;
        self.measure_lag(true);
        if let Some(recovery) = self.recovery.take() {
            let has_caught_up = self.feeds.end.get().is_some_and(|end| self.revision >= end.revision);
            let duration_s = (self.get_time_us() - recovery.started_at_us) as f64 / 1e6;
            self.measurements.record_resync(if has_caught_up { duration_s } else { f64::INFINITY });
        }
        self
    }

    /// Continues after [`Self::run`], and records nothing beyond `end`.
    pub async fn extend_feed(&mut self, end: FeedEnd) {
        self.exact_end = Some(end);
        self.follow_feed().await;
    }

    pub fn into_measurements(self) -> Measurements {
        self.measurements
    }

    async fn follow_feed(&mut self) {
        let mut frames = self.feeds.system.follow_feed(self.reader, self.revision);
        let mut checks = tokio::time::interval(CHECK_INTERVAL);
        checks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        while !self.has_ended() {
            tokio::select! {
                biased;
                _ = checks.tick() => {
                    self.measure_lag(false);
                    self.run_due_event(&mut frames).await;
                }
                frame = frames.next() => match frame {
                    Some(Ok(frame)) => self.handle_frame(frame),
                    failure => {
                        if let Some(Err(error)) = failure {
                            *self.feeds.last_error.lock() = format!("{error:#}");
                            if let Some(&NewGeneration { start_revision }) = error.downcast_ref() {
                                self.enter_generation(start_revision).await;
                            }
                        }
                        frames = self.resubscribe().await;
                    }
                },
            }
        }
        self.record_range();
    }

    fn get_time_us(&self) -> u64 {
        self.feeds.context.clock.get_time_us()
    }

    fn has_ended(&self) -> bool {
        let end = self.exact_end.or(self.feeds.end.get().copied());
        end.is_some_and(|end| self.revision >= end.revision || self.get_time_us() >= end.deadline_us)
    }

    fn measure_lag(&mut self, is_final: bool) {
        if let Some(schedule) = self.feeds.schedule.get() {
            self.lag.measure_samples(&self.feeds.context, schedule, &mut self.measurements, is_final);
        }
    }

    async fn resubscribe(&mut self) -> Frames {
        tokio::time::sleep(Duration::from_millis(25) * self.failure_count.min(8)).await;
        self.failure_count += 1;
        self.catch_up_revision = self.feeds.context.progress.get_acknowledged_revision();
        if self.recovery.is_some()
            && self.failure_count >= MAX_RESUME_ATTEMPTS
            && let Some(revision) = self.download_book(&mut futures::stream::empty().boxed()).await
        {
            self.set_position(revision);
        }
        self.feeds.system.follow_feed(self.reader, self.revision)
    }

    /// After a failure the position stays, so the feed reports the new generation again.
    async fn enter_generation(&mut self, start_revision: u64) {
        let revision = match self.workers {
            Some(_) => self.replace_replicas(start_revision).await,
            None => self.download_book(&mut futures::stream::empty().boxed()).await,
        };
        revision.into_iter().for_each(|revision| self.set_position(revision));
    }

    /// Gives the workers the book at `revision`, and records the offers that this generator's check needs.
    async fn replace_replicas(&mut self, revision: u64) -> Option<u64> {
        let (workers, Feeds { context, system, partition, .. }) = (self.workers.as_mut()?, &*self.feeds);
        let mut recorder = SnapshotRecorder::for_past_revision(&mut self.history, &context.clock);
        let request = SnapshotRequest::Part { partition: Partition::WHOLE, revision: Some(revision) };
        workers.clear_replicas();
        let download = download_snapshot(&**system, self.reader, request, |mut event| {
            match &mut event {
                SnapshotEvent::Chunk(chunk) => {
                    chunk.offers.retain(|offer| {
                        workers.distributor.add_entry(offer) || partition.contains_offer(offer.offer_id)
                    });
                    workers.send_changes(revision, true);
                }
                SnapshotEvent::Restart => workers.clear_replicas(),
            }
            recorder.record_event(event);
        });
        download.await.inspect_err(|error| *self.feeds.last_error.lock() = format!("{error:#}")).ok()?;
        recorder.finish(revision);
        self.feeds.forwarded_revision.store(revision, Ordering::Release);
        Some(revision)
    }

    /// Downloads a snapshot and returns its revision. Like the client library, the fleet receives `frames`
    /// meanwhile, so that its position cannot expire. A failure counts as a resynchronization that never ends.
    async fn download_book(&mut self, frames: &mut Frames) -> Option<u64> {
        let (system, started_at_us) = (Arc::clone(&self.feeds.system), self.get_time_us());
        let minimum_revision = self.feeds.context.progress.get_acknowledged_revision().max(self.revision);
        let request = SnapshotRequest::Whole { minimum_revision: Some(minimum_revision) };
        let mut download = pin!(download_snapshot(&*system, self.reader, request, drop));
        let revision = loop {
            tokio::select! {
                result = &mut download => break result.ok(),
                frame = frames.next() => match frame {
                    Some(Ok(frame)) => self.handle_frame(frame),
                    _ => {
                        *frames = futures::stream::empty().boxed();
                        break download.await.ok();
                    }
                },
            }
        };
        let duration_us = revision.map(|_| self.get_time_us() - started_at_us);
        self.measurements[Series::Snapshot].record_latency(duration_us);
        if revision.is_none() {
            self.measurements.record_resync(f64::INFINITY);
        }
        revision
    }

    async fn run_due_event(&mut self, frames: &mut Frames) {
        let now_us = self.get_time_us();
        let Some(event) = self.events.pop_if(|event| event.time_us.start <= now_us) else { return };
        let context = Arc::clone(&self.feeds.context);
        let started_at_us = if event.kind == EventKind::FleetStall {
            tokio::time::sleep(context.clock.get_duration_until(event.time_us.end)).await;
            self.get_time_us()
        } else {
            self.download_book(frames).await;
            now_us
        };
        let limit_us = context.workload.pass.max_resync_s.map_or(u64::MAX, seconds_to_us);
        self.lag.exclusions_us.push(now_us - self.get_lag_limit_us()..started_at_us.saturating_add(limit_us));
        let target = (context.progress.get_acknowledged_revision(), self.get_time_us());
        self.recovery = Some(Recovery { started_at_us, target });
    }

    fn get_lag_limit_us(&self) -> u64 {
        ms_to_us(self.feeds.context.workload.pass.feed_lag_p99_ms.unwrap_or(100.0).min(60_000.0))
    }

    fn check_recovery(&mut self, now_us: u64) {
        let limit_us = self.get_lag_limit_us();
        let Some(recovery) = self.recovery.take_if(|recovery| self.revision >= recovery.target.0) else {
            return;
        };
        if now_us > recovery.target.1 + limit_us {
            self.recovery = Some(Recovery {
                target: (self.feeds.context.progress.get_acknowledged_revision(), now_us),
                ..recovery
            });
            return;
        }
        self.measurements.record_resync((now_us - recovery.started_at_us) as f64 / 1e6);
        self.lag.exclusions_us.iter_mut().for_each(|range| range.end = range.end.min(now_us));
    }

    fn handle_frame(&mut self, mut frame: FeedFrame) {
        if let Some(end) = self.exact_end.filter(|end| end.revision < frame.last_revision) {
            frame.last_revision = end.revision;
            frame.offers.retain(|offer| offer.version <= end.revision);
        }
        let now_us = self.get_time_us();
        // Consecutive frames are recorded as one range. A discontinuity starts another for the checker to find.
        if frame.after_revision != self.revision {
            self.record_range();
            self.recorded_revision = frame.after_revision;
        }
        if std::mem::replace(&mut self.revision, frame.last_revision) < frame.last_revision {
            if self.revision >= self.catch_up_revision {
                self.failure_count = 0;
            }
            self.lag.record_arrival(frame.last_revision, now_us);
        }
        self.check_recovery(now_us);
        self.forward_frame(&frame, now_us);
    }

    fn get_subscriber_id(&self) -> u32 {
        self.reader.fleet_index as u32 * 2 + u32::from(self.reader.needs_offers)
    }

    fn set_position(&mut self, after_revision: u64) {
        self.record_range();
        (self.revision, self.recorded_revision) = (after_revision, after_revision);
        self.history.record_feed_event(&FeedEvent::Subscribe {
            subscriber_id: self.get_subscriber_id(),
            after_revision,
        });
    }

    fn record_range(&mut self) {
        let first_revision = std::mem::replace(&mut self.recorded_revision, self.revision) + 1;
        if first_revision <= self.revision {
            let (subscriber_id, received_at_us) = (self.get_subscriber_id(), self.get_time_us());
            self.history.record_feed_event(&FeedEvent::Range {
                subscriber_id,
                received_at_us,
                first_revision,
                last_revision: self.revision,
            });
        }
    }

    /// Gives the workers their changes, and records the transactions that this generator's check needs.
    fn forward_frame(&mut self, frame: &FeedFrame, received_at_us: u64) {
        let subscriber_id = self.get_subscriber_id();
        let Some(workers) = &mut self.workers else { return };
        let FeedFrame { after_revision, last_revision, ref offers } = *frame;
        let mut may_be_named = workers.distributor.add_frame(offers).into_iter();
        let frame = ReceivedFrame { subscriber_id, received_at_us, after_revision, last_revision, offers };
        let excerpts = frame.extract_excerpts(self.feeds.partition, |_| may_be_named.next() == Some(true));
        workers.send_changes(last_revision, false);
        self.feeds.forwarded_revision.store(last_revision, Ordering::Release);
        excerpts.into_iter().for_each(|excerpt| self.history.record_feed_event(&FeedEvent::Excerpt(excerpt)));
        self.recorded_revision = last_revision;
    }
}
