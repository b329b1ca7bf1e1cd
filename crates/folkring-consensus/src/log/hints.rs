//! What the log knows about the slices that a lagging shard lacks, and the copies of its [hints](folkring_wire::hints).
//!
//! A sequencer cannot cut the slices of an order. So in a striped cluster it copies them from a witness. It then retains and
//! serves them as it does its own, which also lets the shard catch up after a body has been lost.

use std::sync::Arc;

use folkring_wire::batch::{CommittedBatch, LogGeneration, append_slice};
use folkring_wire::hints::Hint;
use folkring_wire::{ClusterMap, ShardId};

use super::EntryLog;

/// Nothing more is copied for a shard beyond this size. A checkpoint could not hold it anyway.
const MAX_COPIED_BYTES: usize = 32 << 20;

/// The slice that covers the entry at `index`.
pub(super) fn find_covering_slice(slices: &[CommittedBatch], index: u64) -> Option<&CommittedBatch> {
    let slice = slices.get(slices.partition_point(|slice| slice.position.index < index));
    slice.filter(|slice| slice.previous.index < index)
}

impl EntryLog {
    /// The index after which a majority of the shard's replicas needs its slices, as far as this log has those.
    pub fn find_first_missing_slice(&self, shard_id: ShardId) -> u64 {
        let first = self.get_retained_slices(shard_id).first();
        let oldest_index = first.map_or(self.get_base_index(), |first| first.previous.index);
        self.applied.get_resume_indexes(shard_id).majority.max(oldest_index)
    }

    /// The map by which the entry after `index` is sliced, unless that entry is truncated.
    pub fn find_map_after(&self, index: u64) -> Option<&ClusterMap> {
        Some(&self.find_index_point(|state| state.index() <= index)?.state.map)
    }

    fn find_first_needed_hint(&self, shard_id: ShardId) -> u64 {
        self.applied.get_resume_indexes(shard_id).majority.max(self.get_base_index())
    }

    /// Deletes the copies that their shards or the retained slices have.
    pub(super) fn release_copied_hints(&mut self) {
        let mut copies = std::mem::take(&mut self.copied_hints);
        for (&shard_id, slices) in Arc::make_mut(&mut copies) {
            let index = self.find_first_needed_hint(shard_id);
            slices.retain(|slice| slice.position.index > index);
        }
        self.copied_hints = copies;
    }

    fn get_copied_hints(&self, shard_id: ShardId) -> &[CommittedBatch] {
        self.copied_hints.get(&shard_id).map_or(&[], Vec::as_slice)
    }

    fn find_copied_end(&self, shard_id: ShardId) -> u64 {
        let last_index = self.get_copied_hints(shard_id).last().map_or(0, |last| last.position.index);
        last_index.max(self.find_first_needed_hint(shard_id))
    }

    /// The last index up to which a checkpoint can retain the slices that any shard lacks.
    pub(super) fn find_sliceable_end(&self) -> u64 {
        let map = &self.applied.map;
        let shard_ids = map.list_shards().filter(|_| !map.wide().stripes.is_empty());
        shard_ids.map(|shard_id| self.find_copied_end(shard_id)).min().unwrap_or(u64::MAX)
    }

    /// The index after which this log has no copy of the shard's hints, unless it takes no more.
    pub fn find_first_uncopied_hint(&self, shard_id: ShardId) -> Option<u64> {
        let byte_count: usize = self.get_copied_hints(shard_id).iter().map(CommittedBatch::count_bytes).sum();
        (byte_count < MAX_COPIED_BYTES).then(|| self.find_copied_end(shard_id))
    }

    /// Returns whether `hint` continues the copies.
    pub fn copy_hint(&mut self, (shard_id, slices): Hint) -> bool {
        self.release_copied_hints();
        let Some(start_index) = self.find_first_uncopied_hint(shard_id) else { return false };
        let (generation, mut index) = (LogGeneration::from_index(self.applied.index()), start_index);
        let copies = Arc::make_mut(&mut self.copied_hints).entry(shard_id).or_default();
        for mut slice in slices {
            // A recovery may have dropped the transactions of an earlier generation's hint.
            if (slice.previous.index..slice.position.index).contains(&index)
                && LogGeneration::from_index(slice.position.index) == generation
            {
                (index, slice.previous) =
                    (slice.position.index, copies.last().map_or(slice.previous, |last| last.position));
                append_slice(copies, slice);
            }
        }
        index > start_index
    }
}
