//! Group commit of applied slices, and the progress that the replica may report as durable.
//!
//! An empty slice changes nothing, so it counts as durable once everything before it is. It is logged
//! only now and then, so that a restart needs little of the sequencers' log.

use folkring_storage::Log;

use super::replica::{Generation, JobOutcome};
use super::state::ShardState;
use crate::batch::{CommittedBatch, Control, Position};
use crate::codec::append_value;
use crate::{Context, DiskLane, Instant};

/// An idle replica logs its position once in this many `shard_tick`s.
const PROGRESS_TICK_COUNT: u32 = 10;

#[derive(Clone, Copy, Debug, Default)]
pub struct DurableProgress {
    /// The last position at which the disk reproduces every slot that the shard owned.
    pub position: Position,
    pub resume_index: u64,
    pub installed_map_version: u64,
}

#[derive(Debug)]
pub struct LogWriter {
    pub log: Log,
    /// Each record's `previous` is the position of the record before it, so recovery detects a gap.
    last_position: Position,
    next_progress_at: Instant,
    pending: Vec<CommittedBatch>,
    pub pending_bytes: usize,
    /// What becomes durable with the sync in flight.
    syncing: Option<DurableProgress>,
    pub durable: DurableProgress,
}

impl LogWriter {
    /// Everything up to `position` must be durable.
    pub fn new(log: Log, position: Position) -> Self {
        Self {
            log,
            last_position: position,
            next_progress_at: Instant::default(),
            pending: Vec::new(),
            pending_bytes: 0,
            syncing: None,
            durable: DurableProgress::default(),
        }
    }

    pub fn append_batch(&mut self, context: &Context, mut batch: CommittedBatch) {
        let is_empty =
            batch.transactions.is_empty() && matches!(batch.control, None | Some(Control::CompareHashes));
        if is_empty && context.now < self.next_progress_at {
            return;
        }
        self.next_progress_at = context.now + context.settings.shard_tick() * PROGRESS_TICK_COUNT;
        batch.previous = std::mem::replace(&mut self.last_position, batch.position);
        self.pending_bytes += batch.count_bytes();
        self.pending.push(batch);
    }

    /// Logs the empty slices that `state` has applied since the last record, so that a restart finds its position.
    pub fn append_position(&mut self, state: &ShardState) {
        let (position, log_time) = (state.position(), state.metadata.log_time);
        let previous = std::mem::replace(&mut self.last_position, position);
        if previous != position {
            let transactions = Default::default();
            self.pending.push(CommittedBatch { previous, position, log_time, control: None, transactions });
        }
    }

    /// Whether a slice arrived before the previous one was synced.
    pub fn has_backlog(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn complete_sync(&mut self) {
        self.durable = self.syncing.take().expect("a sync was in flight");
    }

    /// Every batch that `state` has applied must have been appended.
    pub fn poll(&mut self, context: &mut Context, generation: Generation, state: &ShardState) {
        if !self.pending.is_empty() {
            if self.syncing.is_some() {
                return;
            }
            self.syncing = Some(self.durable);
            let (log, batches) = (self.log.clone(), std::mem::take(&mut self.pending));
            self.pending_bytes = 0;
            generation.run_job(context, DiskLane::Log, move || {
                let mut record = Vec::new();
                for batch in batches {
                    record.clear();
                    record.reserve(batch.count_bytes());
                    append_value(&mut record, &batch);
                    log.append(&record);
                }
                JobOutcome::Synced(log.sync())
            });
        }
        let progress = self.syncing.as_mut().unwrap_or(&mut self.durable);
        progress.resume_index = self.last_position.index;
        progress.installed_map_version = state.slots().installed_map_version;
        if state.slots().is_recoverable() {
            progress.position = state.position();
        }
    }
}
