//! What this sequencer's log contributes to a recovery from the shards.

use std::sync::Arc;

use folkring_role::{Context, DiskLane};
use folkring_storage::Result;
use folkring_wire::ShardId;
use folkring_wire::batch::{CommittedBatch, Position};
use folkring_wire::recovery::{ExcerptFilter, LogExcerpt};
use folkring_wire::sequencer::snapshot::list_slices;

use super::EntryLog;
use crate::completion::Completion;

impl EntryLog {
    /// The batches that the entries beyond the commit index would become.
    pub fn list_uncommitted_batches(&self) -> Vec<CommittedBatch> {
        let mut state = self.applied.clone();
        let entries = self.list_cached_entries(state.index() + 1).expect("unapplied entries are cached");
        entries.map(|entry| state.apply_entry(entry, entry.decode_header())).collect()
    }

    /// The slices that precede the retained log.
    pub fn get_retained_slices(&self, shard_id: ShardId) -> &[CommittedBatch] {
        self.slices.get(&shard_id).map_or(&[], Vec::as_slice)
    }

    /// The retained slices of all shards, in the order of their ids.
    pub fn list_retained_slices(&self) -> impl Iterator<Item = (ShardId, &CommittedBatch)> {
        list_slices(&self.slices)
    }

    /// After a restart, these are the only known positions before the retained log.
    pub fn list_retained_positions(&self) -> impl Iterator<Item = Position> {
        self.slices.values().flatten().map(|slice| slice.position)
    }

    /// The index at which the shard leaves the previous generation, while its slices are retained.
    pub fn find_last_recovered_index(&self, shard_id: ShardId) -> Option<u64> {
        let slice = self.get_retained_slices(shard_id).iter().find(|slice| slice.starts_generation())?;
        Some(slice.previous.index)
    }

    /// Reads the committed entries that `filter` selects.
    pub fn start_excerpt(&self, context: &mut Context, attempt_id: u64, filter: Arc<ExcerptFilter>) {
        let mut reader = self.create_reader(filter.get_start_index().max(self.get_base_index()));
        context.run_disk_job(DiskLane::Read, move || -> Result<_> {
            let mut excerpt = LogExcerpt::default();
            while let Some(reader) = &mut reader
                && let Some((_, batch)) = reader.read_entry()?
            {
                excerpt.append_batch(&filter, &batch);
            }
            Ok(Completion::ExcerptRead { attempt_id, excerpt })
        });
    }
}
