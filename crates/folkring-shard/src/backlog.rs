//! The slices that a rebuild has received but not applied.
//!
//! They wait until a peer has applied them, and while the new file set writes its first checkpoint. A replica that
//! requested them only afterwards could find them truncated, and start another copy, indefinitely.

use std::collections::VecDeque;

use folkring_stream::{StreamEvent, Subscriber};
use folkring_wire::batch::CommittedBatch;

use crate::replica::Replica;

/// Beyond this size, the remaining slices must still be in the sequencers' log when the copy ends.
const MAX_BACKLOG_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct Backlog {
    slices: VecDeque<CommittedBatch>,
    received_bytes: usize,
}

impl Backlog {
    /// Discards the slices, and subscribes to those that `replica` lacks.
    pub fn restart_subscription(
        &mut self,
        subscriber: &mut Subscriber,
        Replica { state, unapplied, .. }: &Replica,
    ) {
        *self = Self::default();
        let position = unapplied.get_subscribed_position(state);
        subscriber.restart_at(
            Some(position),
            Some((state.shard_id, unapplied.list_required_slots(state, position))),
        );
    }

    pub fn list_indexes(&self) -> impl Iterator<Item = u64> {
        self.slices.iter().map(|slice| slice.position.index)
    }

    pub fn take_slice_up_to(&mut self, last_index: u64) -> Option<CommittedBatch> {
        let slice = self.slices.pop_front_if(|slice| slice.position.index <= last_index)?;
        self.received_bytes -= slice.count_bytes();
        Some(slice)
    }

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
        let Some(slice) = self.take_slice_up_to(u64::MAX) else { return subscriber.take_event() };
        if self.slices.is_empty() {
            *self = Self::default();
        }
        Some(StreamEvent::Batch(slice))
    }
}
