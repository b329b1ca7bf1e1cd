//! Turns committed batches into frames.
//! A change after a pause is published at once, and later ones after a [`FrameInterval`].

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use folkring_book::Revision;
use folkring_feed::frame::{FeedFormat, Frame, FrameBuilder};
use folkring_feed::frame_interval::{FrameInterval, MAX_FRAME_INTERVAL};
use folkring_feed::visibility::Visibility;
use folkring_gateway::BatchSummary;
use folkring_wire::batch::CommittedBatch;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use super::LogEvent;
use crate::Service;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The first heartbeat after a change comes early, so that a subscriber can soon tell an idle feed from a hung one.
const FIRST_HEARTBEAT_DELAY: Duration = Duration::from_millis(100);

struct Publisher<'a> {
    service: &'a Service,
    builder: FrameBuilder,
    last_publish_time: Instant,
    frame_interval: FrameInterval,
    /// The writes for the frame before the last. A subscriber that does not read causes none.
    previous_write_count: u32,
    /// Whether a heartbeat has followed the last change.
    is_idle: bool,
}

/// Runs until the node stops.
pub async fn publish_frames(service: &Service, log_events: mpsc::UnboundedReceiver<LogEvent>) {
    let wake_subscribers = service.feed.fan_out.wake_waiters(service.feed.ring.subscribe());
    tokio::select! {
        biased;
        () = fill_ring(service, log_events) => {}
        () = wake_subscribers => {}
    }
}

async fn fill_ring(service: &Service, mut log_events: mpsc::UnboundedReceiver<LogEvent>) {
    let mut publisher = Publisher {
        service,
        builder: FrameBuilder::new(Revision(0)),
        last_publish_time: Instant::now(),
        frame_interval: FrameInterval::new(Instant::now()),
        previous_write_count: 0,
        is_idle: true,
    };
    let mut events = Vec::new();
    while timeout_at(publisher.compute_deadline(), log_events.recv_many(&mut events, 64)).await != Ok(0) {
        for event in events.drain(..) {
            match event {
                LogEvent::Batch { batch, summary, load_percent } => {
                    // Skipped transactions also show that the cluster is busy.
                    let mut previous = batch.previous;
                    previous.revision.0 -= summary.skipped_count;
                    service
                        .background
                        .observe_batch(&CommittedBatch { previous, ..batch.clone() }, load_percent);
                    service.authenticator.clock.observe_log_time(batch.log_time, std::time::Instant::now());
                    publisher.frame_interval.record_load(Instant::now(), load_percent);
                    publisher.push_batch(batch, summary);
                }
                LogEvent::Started(revision) => publisher.restart_after(revision),
            }
        }
        if Instant::now() < publisher.compute_deadline() {
            continue;
        }
        if publisher.builder.has_transactions() {
            publisher.publish_frame();
        } else {
            publisher.publish_heartbeat();
        }
    }
}

impl Publisher<'_> {
    fn compute_deadline(&self) -> Instant {
        if !self.builder.has_transactions() {
            return self.last_publish_time
                + if self.is_idle { HEARTBEAT_INTERVAL } else { FIRST_HEARTBEAT_DELAY };
        }
        if self.service.metrics.feed_stream_count.get() == 0 {
            return self.last_publish_time + MAX_FRAME_INTERVAL;
        }
        // Not every subscriber may have taken the last frame yet.
        let write_count = self.previous_write_count.max(self.service.feed.write_count.load(Relaxed));
        let subscriber_count = self.service.metrics.feed_stream_count.get() as u32;
        self.last_publish_time + self.frame_interval.compute_interval(write_count.min(subscriber_count))
    }

    fn push_batch(&mut self, batch: CommittedBatch, summary: BatchSummary) {
        let BatchSummary { loop_count, change_count, skipped_count } = summary;
        let has_feed_blocks = batch.has_feed_blocks();
        if has_feed_blocks {
            for block in batch.list_feed_blocks() {
                self.builder.push_block(block, batch.log_time);
                if self.builder.is_full() {
                    self.publish_frame();
                }
            }
        } else if self.service.metrics.feed_stream_count.get() == 0
            && !self.builder.has_transactions()
            && let Some(frame) = Frame::create_deferred(&batch)
        {
            self.builder = FrameBuilder::new(frame.last_revision);
            self.append_frame(frame);
        } else {
            batch.visit_transactions(|transaction| {
                self.builder.push_transaction(transaction, batch.log_time);
                if self.builder.is_full() {
                    self.publish_frame();
                }
            });
        }
        self.service.snapshots.observe_batch(&batch);
        let metrics = &self.service.metrics;
        metrics
            .transaction_count
            .inc_by(batch.position.revision.0 - batch.previous.revision.0 + skipped_count);
        metrics.feed_change_count.inc_by(change_count);
        metrics.loop_count.inc_by(loop_count);
        if skipped_count > 0 || has_feed_blocks {
            *self.service.feed.recent_loops.lock() = Default::default();
        } else if loop_count > 0 {
            self.service.feed.recent_loops.lock().push_batch(batch);
        }
    }

    fn restart_after(&mut self, revision: Revision) {
        if self.builder.has_transactions() {
            self.publish_frame();
        }
        self.builder = FrameBuilder::new(revision);
        self.service.feed.ring.send_modify(|ring| ring.restart_after(revision));
    }

    fn publish_frame(&mut self) {
        let frame = self.builder.take_frame();
        let byte_count = frame.encode(FeedFormat::COMPACT, Visibility::WithoutReferences).len();
        self.service.metrics.feed_byte_count.inc_by(byte_count as u64);
        self.append_frame(frame);
    }

    fn append_frame(&mut self, frame: Frame) {
        self.previous_write_count = self.service.feed.write_count.swap(0, Relaxed);
        self.service.fleets.set_feed_revision(frame.last_revision);
        (self.last_publish_time, self.is_idle) = (Instant::now(), false);
        let retention = self.service.core.view.borrow().settings.revision_retention();
        self.service.feed.ring.send_modify(|ring| ring.push_frame(frame, self.last_publish_time, retention));
    }

    fn publish_heartbeat(&mut self) {
        let is_ready = self.service.core.view.borrow().is_ready;
        self.service.feed.ring.send_modify(|ring| {
            ring.heartbeat_count += 1;
            ring.disconnected_heartbeat_count =
                if is_ready { 0 } else { ring.disconnected_heartbeat_count + u32::from(self.is_idle) };
        });
        (self.last_publish_time, self.is_idle) = (Instant::now(), true);
    }
}
