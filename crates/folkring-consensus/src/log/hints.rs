//! Reads the slices that the leader stores as [hints](folkring_wire::hints).

use std::collections::BTreeMap;

use folkring_role::{Context, DiskLane};
use folkring_storage::Result;
use folkring_wire::codec::encode_value;
use folkring_wire::{NodeId, ShardId};

use super::EntryLog;
use super::retention::extend_slices;
use crate::completion::Completion;

/// One read ends at about this size, so that it fits in a message.
const MAX_READ_BYTES: usize = 4 << 20;

impl EntryLog {
    /// The index after which a majority of the shard's replicas needs its slices, as far as this log has those.
    pub fn find_first_missing_slice(&self, shard_id: ShardId) -> u64 {
        let first = self.get_retained_slices(shard_id).first();
        let oldest_index = first.map_or(self.get_base_index(), |first| first.previous.index);
        self.applied.get_resume_indexes(shard_id).majority.max(oldest_index)
    }

    /// Reads each shard's slices after its index in `after_indexes`, up to `end_index`. Returns whether a job has started.
    pub fn start_hint_read(
        &self,
        context: &mut Context,
        to: NodeId,
        after_indexes: BTreeMap<ShardId, u64>,
        end_index: u64,
    ) -> bool {
        let first_index = after_indexes.values().min().map(|&index| index.max(self.get_base_index()));
        let Some(mut reader) = first_index.and_then(|index| self.create_reader(index)) else { return false };
        let retained = self.slices.clone();
        context.run_disk_job(DiskLane::Read, move || -> Result<_> {
            let mut hints = extend_slices(&retained, &after_indexes, &mut reader, end_index, MAX_READ_BYTES)?
                .unwrap_or_default();
            // The retained slices can exceed both limits.
            let mut byte_count = 0;
            hints.retain(|_, slices| {
                slices.retain(|slice| {
                    let is_kept = byte_count < MAX_READ_BYTES && slice.position.index <= end_index;
                    byte_count += if is_kept { encode_value(slice).len() } else { 0 };
                    is_kept
                });
                !slices.is_empty()
            });
            Ok(Completion::HintsRead { to, hints: hints.into_iter().collect() })
        });
        true
    }
}
