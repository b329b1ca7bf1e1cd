//! The change feed: one publisher turns committed batches into frames, and every subscriber reads the same frames
//! from a bounded ring.
//!
//! Subscribers pull, so the publisher never waits for one and keeps no queue for it. A subscriber whose position is
//! older than the ring reads the log through the core until it has caught up, and gets an error once the log has
//! dropped that position too.

mod activity;
mod member_events;
mod publisher;
mod subscription;

use std::sync::atomic::AtomicU32;
use std::time::Duration;

use bytes::Bytes;
use folkring_book::Revision;
pub use folkring_feed::frame::FeedFormat;
use folkring_feed::frame::write_event;
use folkring_feed::{backlog_cache, conversion_cache, fan_out, member_dispatcher, ring};
use folkring_gateway::BatchSummary;
use folkring_wire::batch::CommittedBatch;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

pub use self::publisher::publish_frames;
use crate::error::ApiError;

const MAX_CONCURRENT_LOG_READS: usize = 4;
/// Further streams of members wait before their first reads, so that thousands do not exceed `max_pending_reads`.
const MAX_CONCURRENT_MEMBER_STARTS: usize = 256;

pub enum LogEvent {
    /// Batches continue after this revision.
    Started(Revision),
    Batch {
        batch: CommittedBatch,
        summary: BatchSummary,
        load_percent: u8,
    },
}

pub fn encode_error_event(error: &ApiError) -> Bytes {
    let mut text = Vec::new();
    write_event(&mut text, format_args!("event: error"), &error.to_write_result());
    text.into()
}

pub struct Feed {
    ring: watch::Sender<ring::Ring>,
    fan_out: fan_out::FanOut,
    conversion_cache: Mutex<conversion_cache::ConversionCache>,
    /// The frames that current subscribers have taken since the last one was published.
    write_count: AtomicU32,
    log_read_permits: Semaphore,
    backlog_cache: Mutex<backlog_cache::BacklogCache>,
    member_dispatcher: Mutex<member_dispatcher::MemberDispatcher>,
    member_start_permits: Semaphore,
    recent_loops: Mutex<activity::RecentLoops>,
}

impl Default for Feed {
    fn default() -> Self {
        Self {
            ring: watch::Sender::default(),
            fan_out: fan_out::FanOut::default(),
            conversion_cache: Mutex::default(),
            write_count: AtomicU32::new(0),
            log_read_permits: Semaphore::new(MAX_CONCURRENT_LOG_READS),
            backlog_cache: Mutex::default(),
            member_dispatcher: Mutex::default(),
            member_start_permits: Semaphore::new(MAX_CONCURRENT_MEMBER_STARTS),
            recent_loops: Mutex::default(),
        }
    }
}

impl Feed {
    /// The time since a later revision than `revision` arrived.
    pub fn find_age(&self, revision: Revision) -> Duration {
        match self.ring.borrow().find_frame_after(revision) {
            ring::Lookup::Frame { added_at, .. } => added_at.elapsed(),
            ring::Lookup::Current | ring::Lookup::TooNew => Duration::ZERO,
            ring::Lookup::TooOld => Duration::MAX,
        }
    }

    pub fn get_last_revision(&self) -> Revision {
        self.ring.borrow().last_revision().unwrap_or_default()
    }
}
