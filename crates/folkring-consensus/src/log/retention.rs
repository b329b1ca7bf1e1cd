//! Decides how much of the log to keep, and truncates it.
//!
//! The log covers `revision_retention` and what any replica still needs, each within a byte budget. A replica
//! that falls outside the budget copies a peer's checkpoint. A shard whose *majority* falls outside it has no
//! such peer, so its slices move into the checkpoint. They are small, because the shard is fenced. Unstable
//! entries always stay, because no replica applies them, so a copy of a peer ends before them.

use std::collections::BTreeMap;
use std::sync::Arc;

use folkring_book::Revision;
use folkring_role::{Context, DiskLane, Pacer};
use folkring_storage::{LogPosition, Result, write_atomic_file};
use folkring_wire::batch::{CommittedBatch, Control, slice_batch};
use folkring_wire::codec::encode_value;
use folkring_wire::order::Order;
use folkring_wire::sequencer::snapshot::{RetainedSlices, Snapshot};
use folkring_wire::{ClusterMap, Instant, ShardId};
use serde::{Deserialize, Serialize};

use super::hints::find_covering_slice;
use super::read::{EntryReader, append_slice};
use super::{EntryLog, IndexPoint, Vote};
use crate::completion::Completion;

pub(super) const CHECKPOINT_NAME: &str = "sequencer.checkpoint";
/// A checkpoint's snapshot must fit in one message. The log is not truncated while the slices would exceed this size.
const MAX_CHECKPOINT_BYTES: usize = 24 << 20;

#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    pub vote: Vote,
    pub snapshot: Snapshot,
    /// Of the record at the snapshot's index.
    pub position: LogPosition,
}

pub enum RetentionCompletion {
    Maintained {
        free_bytes: u64,
    },
    /// `None` if the checkpoint was too large for a message or for the disk, or needs a corrupt entry.
    Checkpointed(Option<Box<Checkpoint>>),
}

#[derive(Default)]
pub(super) struct Retention {
    is_job_running: bool,
    pacer: Pacer,
    stable_revision: Revision,
    next_checkpoint_at: Instant,
    /// While the disk is nearly full: the size of the log when that began. The log does not grow beyond it.
    max_bytes_on_full_disk: Option<u64>,
}

impl EntryLog {
    pub(crate) fn allow_truncation(&mut self, stable_revision: Revision) {
        self.retention.stable_revision = stable_revision;
    }

    pub fn is_disk_nearly_full(&self) -> bool {
        self.retention.max_bytes_on_full_disk.is_some()
    }

    /// Whether the disk is nearly full and truncation cannot stop the growth of the log.
    pub fn is_disk_full(&self, context: &Context) -> bool {
        self.is_disk_nearly_full() && context.now < self.retention.next_checkpoint_at
    }

    pub fn poll_retention(&mut self, context: &mut Context) {
        if self.retention.is_job_running {
            return;
        }
        let is_due = self.retention.pacer.poll_periodic(context, context.settings.health_interval());
        if is_due {
            self.release_copied_hints();
        }
        if is_due
            && let Some(point) =
                self.select_repair_point(context).or_else(|| self.select_truncation_point(context))
        {
            self.start_checkpoint(context, point);
        } else if is_due || (self.retention.max_bytes_on_full_disk.is_none() && self.log.needs_maintenance())
        {
            self.start_maintenance(context);
        }
    }

    fn start_maintenance(&mut self, context: &mut Context) {
        let (log, file_system) = (self.log.clone(), self.file_system.clone());
        self.start_job(context, move || match log.needs_maintenance().then(|| log.run_maintenance()) {
            Some(Err(error)) if error.is_disk_full() => Ok(RetentionCompletion::Maintained { free_bytes: 0 }),
            Some(Err(error)) => Err(error),
            _ => Ok(RetentionCompletion::Maintained { free_bytes: file_system.get_free_bytes()? }),
        });
    }

    fn start_job(
        &mut self,
        context: &mut Context,
        job: impl FnOnce() -> Result<RetentionCompletion> + Send + 'static,
    ) {
        self.retention.is_job_running = true;
        context.run_disk_job(DiskLane::Background, move || job().map(Completion::Retention));
    }

    fn count_bytes_after(&self, point: &IndexPoint) -> u64 {
        point.position.map_or(0, |position| self.log.count_bytes_from(position))
    }

    fn select_truncation_point(&self, context: &Context) -> Option<IndexPoint> {
        let settings = &context.settings;
        let max_own_bytes = self.retention.max_bytes_on_full_disk.unwrap_or(u64::MAX);
        let resume_indexes =
            self.applied.map.list_shards().map(|shard_id| self.applied.get_resume_indexes(shard_id));
        let resume_index = resume_indexes.map(|indexes| indexes.all_replicas).min()?;
        let max_index = self.durable_commit_index.min(self.find_sliceable_end());
        let point_count = self.index_points.partition_point(|point| {
            // The log servers retain the bodies for as long as the leader retains their entries.
            let own_bytes = self.count_bytes_after(point);
            let later_bytes = own_bytes + self.body_bytes - point.body_bytes;
            let is_expired = point.applied_at + settings.revision_retention() <= context.now;
            let is_needed = point.state.index() > resume_index && later_bytes < settings.replica_log_bytes;
            point.state.index() <= max_index
                && point.state.position.revision <= self.retention.stable_revision
                && (own_bytes > max_own_bytes
                    || later_bytes > settings.max_log_bytes
                    || (is_expired && !is_needed))
        });
        let point = self.index_points.get(point_count.checked_sub(1)?)?;
        let released_bytes =
            self.log.count_bytes_from(LogPosition::default()).saturating_sub(self.count_bytes_after(point))
                + (point.body_bytes - self.index_points[0].body_bytes);
        let is_worthwhile = released_bytes >= settings.sequencer_segment_bytes as u64 && point_count > 1;
        (is_worthwhile && context.now >= self.retention.next_checkpoint_at).then(|| point.clone())
    }

    fn start_checkpoint(&mut self, context: &mut Context, point: IndexPoint) {
        let (base_index, end_index) = (self.get_base_index(), point.state.index());
        let resume_indexes: BTreeMap<_, _> = (self.applied.map.list_shards())
            .map(|shard_id| (shard_id, self.applied.get_resume_indexes(shard_id).majority))
            .filter(|&(_, resume_index)| resume_index < end_index)
            .collect();
        let first_index = resume_indexes.values().min().map_or(end_index, |&index| index.max(base_index));
        let (Some(position), Some(mut reader)) = (point.position, self.create_reader(first_index)) else {
            return;
        };
        let copied_hints = self.copied_hints.clone();
        let (vote, slices, file_system) = (self.vote, self.slices.clone(), self.file_system.clone());
        self.start_job(context, move || {
            let slices = extend_slices(&slices, &copied_hints, &resume_indexes, &mut reader, end_index)?;
            let Some(slices) = slices.filter(|_| reader.state.index() >= end_index).map(Arc::new) else {
                return Ok(RetentionCompletion::Checkpointed(None));
            };
            let checkpoint = Checkpoint { vote, snapshot: Snapshot { state: point.state, slices }, position };
            let contents = encode_value(&checkpoint);
            if contents.len() > MAX_CHECKPOINT_BYTES {
                return Ok(RetentionCompletion::Checkpointed(None));
            }
            match write_atomic_file(&file_system, CHECKPOINT_NAME, &contents) {
                Err(error) if error.is_disk_full() => Ok(RetentionCompletion::Checkpointed(None)),
                result => result.map(|()| RetentionCompletion::Checkpointed(Some(Box::new(checkpoint)))),
            }
        });
    }

    pub fn finish_retention_job(&mut self, context: &mut Context, completion: RetentionCompletion) {
        self.retention.is_job_running = false;
        let log_bytes = self.count_bytes_after(&self.index_points[0]);
        context.set_gauge("sequencer_log_bytes", log_bytes);
        match completion {
            RetentionCompletion::Maintained { free_bytes } => {
                let is_nearly_full = free_bytes < context.settings.sequencer_reserved_bytes;
                self.retention.max_bytes_on_full_disk =
                    is_nearly_full.then(|| self.retention.max_bytes_on_full_disk.unwrap_or(log_bytes));
            }
            RetentionCompletion::Checkpointed(None) => {
                context.count_event("sequencer_truncations_postponed");
                self.retention.next_checkpoint_at = context.now + context.settings.health_timeout() * 4;
            }
            // A snapshot from the leader may have replaced the log during the job.
            RetentionCompletion::Checkpointed(Some(checkpoint)) => {
                let index = checkpoint.snapshot.state.index();
                if index > self.get_base_index() {
                    context.count_event("sequencer_log_truncations");
                    self.index_points.retain(|point| point.state.index() >= index);
                    self.slices = checkpoint.snapshot.slices;
                    self.log.truncate_before(checkpoint.position);
                }
            }
        }
    }
}

/// Returns the slices from each shard's resume index to `end_index`. They end earlier at an entry that is corrupt or not yet
/// on disk. Returns `None` if `copied_hints` lacks the slice of an order.
fn extend_slices(
    previous: &RetainedSlices,
    copied_hints: &RetainedSlices,
    resume_indexes: &BTreeMap<ShardId, u64>,
    reader: &mut EntryReader,
    end_index: u64,
) -> Result<Option<RetainedSlices>> {
    let mut retained = previous.clone();
    retained.retain(|shard_id, slices| {
        slices
            .retain(|slice| resume_indexes.get(shard_id).is_some_and(|&index| slice.position.index > index));
        !slices.is_empty()
    });
    let list_slot_sets = |map: &ClusterMap| -> Vec<_> {
        resume_indexes.keys().map(|&shard_id| map.collect_stored_slots(shard_id)).collect()
    };
    let mut slot_sets = list_slot_sets(&reader.state.map);
    while reader.state.index() < end_index {
        let Some((_, mut batch)) = reader.read_entry()? else { break };
        batch.control.take_if(|control| *control == Control::CompareHashes);
        batch.remove_dependencies();
        for ((&shard_id, &resume_index), slots) in resume_indexes.iter().zip(&slot_sets) {
            if batch.position.index > resume_index {
                let transactions = if Order::is_order(&batch.transactions) {
                    let copies = copied_hints.get(&shard_id);
                    let Some(copy) =
                        copies.and_then(|copies| find_covering_slice(copies, batch.position.index))
                    else {
                        return Ok(None);
                    };
                    if copy.position == batch.position {
                        copy.transactions.clone()
                    } else {
                        Default::default()
                    }
                } else {
                    slice_batch(&batch, slots).transactions
                };
                // The copy releases the unused capacity of the buffer.
                let slice = CommittedBatch { transactions: transactions.to_vec().into(), ..batch.clone() };
                append_slice(retained.entry(shard_id).or_default(), slice);
            }
        }
        if let Some(Control::Map(map)) = &batch.control {
            slot_sets = list_slot_sets(map);
        }
    }
    Ok(Some(retained))
}
