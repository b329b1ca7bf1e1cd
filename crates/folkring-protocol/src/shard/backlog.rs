//! The slices that commit while a replica copies a peer.
//!
//! A large copy can outlast the sequencers' log. A replica that requested these slices only afterwards would find
//! them truncated, and start another copy, indefinitely.

use std::collections::VecDeque;

use crate::batch::CommittedBatch;
use crate::stream::{StreamEvent, Subscriber};

/// Beyond this size, the remaining slices must still be in the sequencers' log when the copy ends.
const MAX_BACKLOG_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct Backlog {
    slices: VecDeque<CommittedBatch>,
    received_bytes: usize,
}

impl Backlog {
    pub fn receive_slices(&mut self, subscriber: &mut Subscriber) {
        while self.received_bytes < MAX_BACKLOG_BYTES
            && let Some(event) = subscriber.take_event()
        {
            if let StreamEvent::Batch(slice) = event {
                self.received_bytes += slice.count_bytes();
                self.slices.push_back(slice);
            }
        }
    }

    /// Returns the oldest event of the backlog, or else of `subscriber`.
    pub fn take_event(&mut self, subscriber: &mut Subscriber) -> Option<StreamEvent> {
        let Some(slice) = self.slices.pop_front() else { return subscriber.take_event() };
        if self.slices.is_empty() {
            *self = Self::default();
        }
        Some(StreamEvent::Batch(slice))
    }
}
