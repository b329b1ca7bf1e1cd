//! Holds back the committed batches that are not yet [stable](folkring_wire::certification::Durability).
//!
//! A recovery after the loss of the sequencers' logs can drop their transactions, so neither the feed nor the stale filter
//! may use them.

use std::collections::VecDeque;

use folkring_book::Revision;
use folkring_wire::batch::{CommittedBatch, Position};

#[derive(Default)]
pub(crate) struct UnstableLog {
    /// A restart of the stream, which precedes `batches`.
    start: Option<Position>,
    /// Each with whether it is only the header of its entry.
    batches: VecDeque<(CommittedBatch, bool)>,
    byte_count: usize,
}

impl UnstableLog {
    /// Discards all batches, because they may belong to a lost log.
    pub fn restart_at(&mut self, position: Position) {
        *self = Self { start: Some(position), ..Self::default() };
    }

    /// Beyond `max_bytes` it skips what it holds, and feed subscribers later read that from a sequencer.
    pub fn append_batch(&mut self, batch: CommittedBatch, is_header: bool, max_bytes: usize) {
        if self.byte_count > max_bytes {
            self.restart_at(batch.previous);
        }
        self.byte_count += batch.count_bytes();
        self.batches.push_back((batch, is_header));
    }

    pub fn take_stable_start(&mut self, stable_revision: Revision) -> Option<Position> {
        self.start.take_if(|start| start.revision <= stable_revision)
    }

    /// Call [`Self::take_stable_start`] first.
    pub fn take_stable_batch(&mut self, stable_revision: Revision) -> Option<(CommittedBatch, bool)> {
        let (batch, is_header) =
            self.batches.pop_front_if(|(first, _)| first.position.revision <= stable_revision)?;
        self.byte_count -= batch.count_bytes();
        Some((batch, is_header))
    }
}
