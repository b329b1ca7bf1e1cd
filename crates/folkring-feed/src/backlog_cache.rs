//! Shares the frames that were read from the log between the streams of members.
//!
//! After a restart of a gateway, thousands of them resume at positions before its ring.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use folkring_book::{Revision, UnixMillis};
use tokio::time::Instant;

use crate::frame::Frame;

const MAX_CACHE_BYTES: usize = 32 << 20;
/// The cache is emptied after this time without an insert, or when it is full.
const MAX_AGE: Duration = Duration::from_secs(10);

/// A frame and the log time of its last entry.
pub type BacklogFrame = (Arc<Frame>, UnixMillis);

#[derive(Default)]
pub struct BacklogCache {
    /// By `last_revision`. They can overlap.
    frames: BTreeMap<Revision, BacklogFrame>,
    byte_count: usize,
    expires_at: Option<Instant>,
}

impl BacklogCache {
    pub fn insert_frame(&mut self, entry: &BacklogFrame) {
        if self.byte_count > MAX_CACHE_BYTES {
            *self = Self::default();
        }
        self.byte_count += entry.0.count_bytes();
        self.frames.insert(entry.0.last_revision, entry.clone());
        self.expires_at = Some(Instant::now() + MAX_AGE);
    }

    /// The frame ends after `position`, and starts at it or before it.
    pub fn find_frame_after(&mut self, position: Revision) -> Option<BacklogFrame> {
        if self.expires_at < Some(Instant::now()) {
            *self = Self::default();
        }
        let (_, entry) = self.frames.range(position.next()..).next()?;
        (entry.0.after_revision <= position).then(|| entry.clone())
    }
}
