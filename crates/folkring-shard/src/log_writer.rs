//! Group commit of received slices, and the progress that the replica may report as durable.
//!
//! While the machine log syncs each slice for the replica, this log is written behind, a few times per second.
//! Otherwise every slice with data is synced at once. An empty one then counts as durable once everything before it is,
//! and is logged only now and then, so that a restart needs little of the sequencers' log.
//!
//! A record is a slice followed by an optional [`StableMark`], which the last record of each group has. A replay applies the
//! slices up to the newest mark. A record of storage format 4 or earlier ends with its slice, and counts as its own mark.

use std::collections::VecDeque;

use folkring_role::{Context, DiskLane};
use folkring_shard_state::state::ShardState;
use folkring_storage::{Log, LogPosition};
use folkring_wire::Instant;
use folkring_wire::batch::{CommittedBatch, Control, Position};
use folkring_wire::codec::append_value;

use crate::pacing::stagger_threshold;
use crate::replica::{FileSetId, JobOutcome};
use crate::unapplied::{StableMark, UnappliedSlices};

/// An idle replica logs its position once in this many `shard_tick`s.
const PROGRESS_TICK_COUNT: u32 = 10;
/// A log that is written behind is synced once in this many `shard_tick`s.
const WRITE_BEHIND_TICK_COUNT: u32 = 2;

/// Returns `None` if `payload` is malformed.
pub fn decode_record(payload: &[u8]) -> Option<(CommittedBatch, Option<StableMark>)> {
    let (slice, rest) = postcard::take_from_bytes::<CommittedBatch>(payload).ok()?;
    let mark = if rest.is_empty() {
        Some((slice.position, slice.log_time))
    } else {
        postcard::from_bytes(rest).ok()?
    };
    Some((slice, mark))
}

#[derive(Clone, Copy, Debug, Default)]
pub struct DurableProgress {
    /// The last position at which the disk reproduces every slot that the shard owned.
    pub position: Position,
    pub resume_index: u64,
    /// A restart applies the log up to this index by itself.
    pub stable_index: u64,
    pub installed_map_version: u64,
    /// The map version at `resume_index`, if the disk reproduces every owned slot there.
    pub map_version: Option<u64>,
}

#[derive(Debug)]
pub struct LogWriter {
    pub log: Log,
    /// Each record's `previous` is the position of the record before it, so recovery detects a gap. Only the
    /// start of a generation can follow an earlier position.
    last_position: Position,
    /// Of the last mark that was written.
    stable_index: u64,
    /// The last index and the start of each written group that can have an unapplied slice.
    groups: VecDeque<(u64, LogPosition)>,
    next_progress_at: Instant,
    /// A log that is written behind is not synced before this time.
    next_sync_at: Instant,
    pending: Vec<CommittedBatch>,
    pub pending_bytes: usize,
    /// What becomes durable with the sync in flight.
    syncing: Option<DurableProgress>,
    pub durable: DurableProgress,
}

impl LogWriter {
    /// `state` and `unapplied` must be durable. No record before `replay_start` has one of the unapplied slices.
    pub fn new(log: Log, state: &ShardState, unapplied: &UnappliedSlices, replay_start: LogPosition) -> Self {
        let last_position = unapplied.get_end(state);
        Self {
            log,
            last_position,
            stable_index: state.position().index,
            groups: VecDeque::from([(last_position.index, replay_start)]),
            next_progress_at: Instant::default(),
            next_sync_at: Instant::default(),
            pending: Vec::new(),
            pending_bytes: 0,
            syncing: None,
            durable: DurableProgress::default(),
        }
    }

    pub fn append_batch(&mut self, context: &Context, mut batch: CommittedBatch) {
        let (index, last_index) = (batch.position.index, self.last_position.index);
        assert!(index > last_index, "the slice at index {index} follows the record at index {last_index}");
        let is_empty =
            batch.transactions.is_empty() && matches!(batch.control, None | Some(Control::CompareHashes));
        if is_empty && context.now < self.next_progress_at && batch.previous.index >= self.last_position.index
        {
            return;
        }
        self.next_progress_at = context.now + context.settings.shard_tick() * PROGRESS_TICK_COUNT;
        let last_position = std::mem::replace(&mut self.last_position, batch.position);
        if last_position.index < batch.previous.index {
            batch.previous = last_position;
        }
        self.pending_bytes += batch.count_bytes();
        // The machine log does not report a map or the entries after it until this log has the map.
        if matches!(batch.control, Some(Control::Map(_)))
            || self.pending_bytes > context.settings.shard_unsynced_bytes / 2
        {
            self.next_sync_at = context.now;
        }
        self.pending.push(batch);
    }

    /// Makes the next poll sync every slice and a mark, so that a restart finds the end and the last stable slice.
    pub fn append_position(&mut self, state: &ShardState, unapplied: &UnappliedSlices) {
        self.next_sync_at = Instant::default();
        let (position, log_time) = (unapplied.get_end(state), unapplied.get_end_time(state));
        let previous = std::mem::replace(&mut self.last_position, position);
        if previous != position
            || self.pending.is_empty() && self.stable_index < unapplied.get_stable_mark(state).0.index
        {
            let transactions = Default::default();
            self.pending.push(CommittedBatch { previous, position, log_time, control: None, transactions });
        }
    }

    /// The start of the first written group with a slice that `state` has not applied.
    pub fn find_replay_start(&mut self, state: &ShardState) -> Option<LogPosition> {
        while self.groups.pop_front_if(|(last_index, _)| *last_index <= state.position().index).is_some() {}
        self.groups.front().map(|&(_, start)| start)
    }

    /// Whether a slice arrived before the previous one was synced.
    pub fn has_backlog(&self) -> bool {
        self.syncing.is_some() && !self.pending.is_empty()
    }

    pub fn complete_sync(&mut self) {
        let (previous, synced) = (self.durable, self.syncing.take().expect("a sync was in flight"));
        assert!(
            synced.resume_index >= previous.resume_index && synced.position.index >= previous.position.index,
            "a sync sets the durable progress back from {previous:?} to {synced:?}"
        );
        self.durable = synced;
    }

    /// Every slice of `state` and of `unapplied` must have been appended.
    pub fn poll(
        &mut self,
        context: &mut Context,
        file_set: FileSetId,
        state: &ShardState,
        unapplied: &UnappliedSlices,
        is_written_behind: bool,
    ) {
        if is_written_behind && (unapplied.get_end(state) != self.last_position || !self.pending.is_empty()) {
            if self.syncing.is_some() || !context.is_due(self.next_sync_at) {
                return;
            }
            self.append_position(state, unapplied);
            // Different intervals keep the replicas of one disk from syncing together.
            let interval_us = (context.settings.shard_tick() * WRITE_BEHIND_TICK_COUNT).as_micros() as u64;
            self.next_sync_at =
                Instant(context.now.0 + stagger_threshold(context, interval_us / 4 * 3, interval_us / 4));
        }
        if !self.pending.is_empty() {
            if self.syncing.is_some() {
                return;
            }
            self.syncing = Some(self.durable);
            let (log, batches) = (self.log.clone(), std::mem::take(&mut self.pending));
            let mark = unapplied.get_stable_mark(state);
            (self.pending_bytes, self.stable_index) = (0, mark.0.index.min(self.last_position.index));
            self.groups.push_back((self.last_position.index, log.get_end_position()));
            file_set.run_job(context, DiskLane::Log, move || {
                let mut record = Vec::new();
                for (offset, batch) in batches.iter().enumerate() {
                    record.clear();
                    record.reserve(batch.count_bytes());
                    append_value(&mut record, &(batch, (offset + 1 == batches.len()).then_some(mark)));
                    log.append(&record);
                }
                JobOutcome::Synced(log.sync())
            });
        }
        let progress = self.syncing.as_mut().unwrap_or(&mut self.durable);
        let slots = unapplied.project_slots(state);
        (progress.resume_index, progress.stable_index) = (self.last_position.index, self.stable_index);
        progress.installed_map_version = slots.installed_map_version;
        progress.map_version = slots.is_recoverable().then_some(slots.map_version);
        if progress.map_version.is_some() {
            progress.position = unapplied.get_end(state);
        }
    }
}
