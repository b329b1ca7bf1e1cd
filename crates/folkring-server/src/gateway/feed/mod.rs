//! The change feed: one publisher turns committed batches into frames, and every subscriber reads the same frames
//! from a bounded ring.
//!
//! Subscribers pull, so the publisher never waits for one and keeps no queue for it. A subscriber whose position is
//! older than the ring reads the log through the core until it has caught up, and gets an error once the log has
//! dropped that position too.

mod activity;
mod frame;
mod publisher;
mod ring;
mod subscription;

use folkring_book::Revision;
use folkring_protocol::batch::CommittedBatch;
use folkring_protocol::gateway::BatchSummary;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

pub use self::frame::{FeedFormat, encode_error_event};
pub use self::publisher::publish_frames;

const MAX_CONCURRENT_LOG_READS: usize = 4;

pub enum LogEvent {
    /// Batches continue after this revision.
    Started(Revision),
    Batch(CommittedBatch, BatchSummary),
}

pub struct Feed {
    ring: watch::Sender<ring::Ring>,
    log_read_permits: Semaphore,
    recent_loops: Mutex<activity::RecentLoops>,
}

impl Default for Feed {
    fn default() -> Self {
        Self {
            ring: watch::Sender::default(),
            log_read_permits: Semaphore::new(MAX_CONCURRENT_LOG_READS),
            recent_loops: Mutex::default(),
        }
    }
}

impl Feed {
    pub fn get_last_revision(&self) -> Revision {
        self.ring.borrow().last_revision().unwrap_or_default()
    }
}
