//! The newest frames, contiguous and bounded in size.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use folkring_book::Revision;
use tokio::time::Instant;

use crate::frame::Frame;

const MAX_RING_BYTES: usize = 256 << 20;
/// Beyond this size a frame is retained only for a limited time, so that a cluster with little load stays small.
const BASE_RING_BYTES: usize = 48 << 20;
const MAX_FRAME_RETENTION: Duration = Duration::from_secs(35);

struct Entry {
    frame: Arc<Frame>,
    added_at: Instant,
}

#[derive(Default)]
pub struct Ring {
    entries: VecDeque<Entry>,
    byte_count: usize,
    /// `None` until the gateway follows the log.
    pub last_revision: Option<Revision>,
    /// Incremented after each heartbeat interval without a frame.
    pub heartbeat_count: u64,
    /// The number of consecutive heartbeats at which the gateway did not follow the log.
    pub disconnected_heartbeat_count: u32,
}

pub enum Lookup {
    /// The frame ends after the position. It can also start before it.
    Frame {
        frame: Arc<Frame>,
        added_at: Instant,
    },
    /// The position is the ring's last revision.
    Current,
    TooOld,
    TooNew,
}

impl Ring {
    pub fn last_revision(&self) -> Option<Revision> {
        self.last_revision
    }

    pub fn list_newest_frames(&self) -> impl Iterator<Item = &Arc<Frame>> {
        self.entries.iter().rev().map(|entry| &entry.frame)
    }

    pub fn restart_after(&mut self, revision: Revision) {
        if self.last_revision != Some(revision) {
            *self = Self {
                last_revision: Some(revision),
                heartbeat_count: self.heartbeat_count,
                ..Self::default()
            };
        }
    }

    pub fn push_frame(&mut self, frame: Frame, now: Instant, revision_retention: Duration) {
        assert_eq!(Some(frame.after_revision), self.last_revision, "the feed must have no gap");
        self.last_revision = Some(frame.last_revision);
        self.disconnected_heartbeat_count = 0;
        self.byte_count += frame.count_bytes();
        self.entries.push_back(Entry { frame: Arc::new(frame), added_at: now });
        let retention = revision_retention.min(MAX_FRAME_RETENTION);
        let get_limit = |time: Instant| if now < time + retention { MAX_RING_BYTES } else { BASE_RING_BYTES };
        while let Some(Entry { frame, .. }) =
            self.entries.pop_front_if(|oldest| self.byte_count > get_limit(oldest.added_at))
        {
            self.byte_count -= frame.count_bytes();
        }
    }

    pub fn find_frame_after(&self, position: Revision) -> Lookup {
        let entry = match (self.last_revision, self.entries.back()) {
            (Some(last_revision), _) if position == last_revision => return Lookup::Current,
            (Some(last_revision), _) if position > last_revision => return Lookup::TooNew,
            (_, Some(newest)) if newest.frame.after_revision == position => Some(newest),
            _ => {
                self.entries.get(self.entries.partition_point(|entry| entry.frame.last_revision <= position))
            }
        };
        match entry.filter(|entry| entry.frame.after_revision <= position) {
            Some(entry) => Lookup::Frame { frame: entry.frame.clone(), added_at: entry.added_at },
            None => Lookup::TooOld,
        }
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::{OfferId, OfferStatus};
    use folkring_wire::batch::{Change, Detail, Transaction};

    use super::*;
    use crate::frame::FrameBuilder;
    use crate::visibility::Visibility;

    /// Each of the frame's two transactions changes three offers.
    fn build_frame(after_revision: u64) -> Frame {
        let mut builder = FrameBuilder::new(Revision(after_revision));
        for revision in after_revision + 1..=after_revision + 2 {
            let changes = (0..3).map(|index| Change {
                offer_id: OfferId(10 * revision + index),
                previous_version: Revision(0),
                quantity: 1,
                filled_quantity: 0,
                fill_quantity: 0,
                status: OfferStatus::Cancelled,
            });
            let (revision, changes) = (Revision(revision), changes.collect());
            builder.push_transaction(
                &Transaction { revision, request: None, changes, detail: Detail::CloseOffers },
                1,
            );
        }
        builder.take_frame()
    }

    #[test]
    fn evicts_oldest_frames_and_finds_position_inside_frame() {
        let mut ring = Ring::default();
        ring.restart_after(Revision(0));
        let mut last_revision = 0;
        while !matches!(ring.find_frame_after(Revision(0)), Lookup::TooOld) {
            ring.push_frame(build_frame(last_revision), Instant::now(), Duration::ZERO);
            last_revision += 2;
            assert!(ring.byte_count <= BASE_RING_BYTES);
        }
        assert!(matches!(ring.find_frame_after(Revision(last_revision)), Lookup::Current));
        assert!(matches!(ring.find_frame_after(Revision(last_revision + 1)), Lookup::TooNew));

        let Lookup::Frame { frame, .. } = ring.find_frame_after(Revision(101)) else {
            panic!("revision 102 is retained")
        };
        let changes = frame.split_after(Revision(101)).decode_changes(Visibility::WithReferences);
        assert_eq!(changes.iter().map(|change| change.offer_id().0).collect::<Vec<_>>(), [1020, 1021, 1022]);

        ring.restart_after(Revision(last_revision + 10));
        assert!(matches!(ring.find_frame_after(Revision(last_revision)), Lookup::TooOld));
    }
}
