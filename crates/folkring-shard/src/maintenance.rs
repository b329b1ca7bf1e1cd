//! Schedules the background lane: history flushes and compactions, checkpoints, log truncation and the
//! free-space check.
//!
//! A checkpoint's history manifest must cover exactly the state at its revision. So the checkpoint starts
//! with a flush, and no compaction, which could drop slots or ids of a later state, starts until then. It commits
//! only after the buffered runs of its manifest have been spilled.

mod checkpointing;

use std::collections::VecDeque;
use std::sync::Arc;

use folkring_book::{Revision, UnixMillis};
use folkring_history::recent::RecentHistory;
use folkring_history::retention::RetentionPolicy;
use folkring_role::{Context, DiskLane};
use folkring_shard_state::checkpoint::{CheckpointFile, CheckpointScan, CheckpointSummary};
use folkring_shard_state::state::ShardState;
use folkring_shard_state::sweep::Sweep;
use folkring_storage::{
    FileSystem, HistoryJob, HistoryManifest, HistoryOptions, Log, LogPosition, Result, RunFamily,
};
use folkring_wire::Instant;

use crate::disk_space::{DiskSpace, SLOW_TICK_COUNT, SpaceLimit};
use crate::history_task::{HistoryTask, PacedTask};
use crate::pacing::{MAX_STEP_MULTIPLE, StepPacer, stagger_threshold};
use crate::replica::{FileSetId, JobOutcome};

/// Percentages of `local_history_limit`: for the current runs, and for the output of one merge. The rest is for the
/// obsolete runs that the last checkpoint still lists.
const CURRENT_RUNS_PERCENT: u64 = 60;
const MERGE_PERCENT: u64 = 10;

pub enum MaintenanceOutcome {
    /// Whether the task is complete.
    HistoryStep(Box<PacedTask>, Result<bool>),
    CheckpointWritten(Result<Box<(CheckpointFile, SpaceLimit)>>),
    CheckpointCommitted(Result<u64>),
    LogMaintained(Result<()>),
    FreeBytes(Result<u64>),
}

#[derive(Debug)]
struct PendingCheckpoint {
    scan: CheckpointScan,
    pacer: StepPacer,
    /// `None` while a job uses it.
    file: Option<Box<(CheckpointFile, SpaceLimit)>>,
    has_manifest: bool,
    /// Set when the flush failed or the held slots changed.
    is_obsolete: bool,
    started_at: Instant,
}

#[derive(Debug)]
pub struct Maintenance {
    file_set: FileSetId,
    pub file_system: Arc<dyn FileSystem>,
    log: Log,
    checkpoint: Option<PendingCheckpoint>,
    /// The tasks that are between two steps.
    history_tasks: Vec<PacedTask>,
    /// Of the last checkpoint, whether it is durable, pending or failed.
    newest_manifest: HistoryManifest,
    sweep: Sweep,
    durable_log_position: LogPosition,
    /// The log time and log position of each committed checkpoint, until the log before it is truncated.
    pending_truncations: VecDeque<(UnixMillis, LogPosition)>,
    checkpoint_bytes: u64,
    checkpoint_revision: Revision,
    unsaved_history: Option<RecentHistory>,
    /// The first record that a checkpoint of the current state would need, if it has been written.
    pub replay_start: Option<LogPosition>,
    /// A rebuild is applying slices without logging them, so no restart can use this file set yet.
    pub has_no_log: bool,
    /// Makes the next checkpoint start at once and commit as soon as it is written.
    pub needs_immediate_checkpoint: bool,
    /// Every start repeats a part of the history's upgrade until there is a new checkpoint.
    is_upgrading: bool,
    is_maintaining_log: bool,
    pub disk_space: DiskSpace,
    /// With an archive, the size that the replica's history files must not exceed.
    pub local_history_limit: Option<u64>,
    /// The runs are above their part of that limit, and none is archived.
    pub needs_eviction: bool,
    retry_at: Instant,
    next_tick_at: Instant,
}

/// Whether the current runs exceed their part of `local_history_limit`. The id index is never archived, so it displaces
/// at most half of that. Otherwise every run would be uploaded by itself, and recent retries would need the archive.
fn exceeds_local_limit(state: &ShardState, local_history_limit: u64) -> bool {
    let [data_bytes, index_bytes] = RunFamily::ALL.map(|family| state.history.get_disk_bytes(family));
    let max_bytes = local_history_limit / 100 * CURRENT_RUNS_PERCENT;
    data_bytes + index_bytes.min(max_bytes / 2) > max_bytes
}

impl Maintenance {
    pub fn new(
        file_set: FileSetId,
        file_system: Arc<dyn FileSystem>,
        log: Log,
        durable: &CheckpointSummary,
    ) -> Self {
        Self {
            local_history_limit: None,
            needs_eviction: false,
            is_upgrading: durable.needs_history_upgrade,
            file_set,
            file_system,
            log,
            checkpoint: None,
            history_tasks: Vec::new(),
            newest_manifest: durable.manifest.clone(),
            sweep: Sweep::default(),
            durable_log_position: durable.log_position,
            pending_truncations: VecDeque::new(),
            checkpoint_bytes: 0,
            checkpoint_revision: durable.metadata.position.revision,
            replay_start: None,
            has_no_log: false,
            unsaved_history: None,
            needs_immediate_checkpoint: false,
            is_maintaining_log: false,
            disk_space: DiskSpace::default(),
            retry_at: Instant::default(),
            next_tick_at: Instant::default(),
        }
    }

    pub fn get_checkpoint_index(&self) -> Option<u64> {
        Some(self.checkpoint.as_ref()?.scan.summary.metadata.position.index)
    }

    pub fn get_pinned_revision(&self) -> Option<Revision> {
        let scan = &self.checkpoint.as_ref()?.scan;
        (!scan.is_complete()).then(|| scan.revision())
    }

    fn run_job(&self, context: &mut Context, job: impl FnOnce() -> MaintenanceOutcome + Send + 'static) {
        self.file_set.run_job(context, DiskLane::Background, move || JobOutcome::Maintenance(job()));
    }

    /// Slows the work that can wait until the disk is less busy. A flush cannot, because it frees memory.
    pub fn yield_to_log(&mut self, context: &Context, state: &ShardState) {
        if state.history.has_compaction_backlog() {
            return;
        }
        for PacedTask { task, pacer } in &mut self.history_tasks {
            if !task.is_flush() {
                pacer.defer_step(state);
            }
        }
        // A checkpoint pins its revision, so it should end before that expires.
        if let Some(checkpoint) = &mut self.checkpoint
            && context.now < checkpoint.started_at + context.settings.revision_retention() / 2
        {
            checkpoint.pacer.defer_step(state);
        }
    }

    pub fn poll(&mut self, context: &mut Context, state: &mut ShardState) {
        let tick = context.settings.shard_tick();
        let is_tick = context.now >= self.next_tick_at;
        self.next_tick_at = context.now.round_up(tick);
        // A heartbeat of the log usually arrives first, and saves the wakeup.
        context.request_poll(self.next_tick_at + tick);
        if self.disk_space.try_begin_check(context) {
            let file_system = self.file_system.clone();
            self.run_job(context, move || {
                MaintenanceOutcome::FreeBytes(file_system.get_free_bytes().map_err(Into::into))
            });
        }
        self.advance_checkpoint(context, state);
        self.truncate_log(context, state);
        self.advance_history_tasks(context, state);
        if is_tick && let Some(name) = self.disk_space.take_removable_name() {
            let file_system = self.file_system.clone();
            let job = move || JobOutcome::Finished(file_system.remove_file(&name).map_err(Into::into));
            self.file_set.run_job(context, DiskLane::Background, job);
        }
        if !context.is_due(self.retry_at) {
            return;
        }
        if !self.is_maintaining_log && self.log.needs_maintenance() {
            self.is_maintaining_log = true;
            let log = self.log.clone();
            self.run_job(context, move || MaintenanceOutcome::LogMaintained(log.run_maintenance()));
        }

        let memtable_bytes = context.settings.shard_memtable_bytes as u64;
        let needs_flush = state.history.get_memtable_bytes() as u64
            >= stagger_threshold(context, memtable_bytes, memtable_bytes / 4);
        // Only a compaction deletes, so the memtable of an idle replica is flushed when it expires.
        let id_horizon = state.metadata.horizons.id_time;
        let is_expired = |time| time < id_horizon;
        if !state.history.is_flushing() && (is_tick || needs_flush) {
            if self.checkpoint.is_none() && !self.has_no_log && self.is_checkpoint_due(context, state) {
                self.begin_checkpoint(context, state);
            } else if needs_flush || state.history.get_newest_memtable_time().is_some_and(is_expired) {
                self.begin_flush(context, state, needs_flush);
            }
        }
        if is_tick && self.checkpoint.as_ref().is_none_or(|checkpoint| checkpoint.has_manifest) {
            self.evict_archived_runs(context, state);
            self.begin_spill(context, state);
            RunFamily::ALL.into_iter().for_each(|family| self.begin_compaction(context, state, family));
        }
    }

    fn evict_archived_runs(&mut self, context: &mut Context, state: &mut ShardState) {
        let Some(limit) = self.local_history_limit else { return };
        self.needs_eviction = false;
        while exceeds_local_limit(state, limit) {
            let archived_revision = state.ledger.coverage.find_common_revision(&state.slots().required);
            let Some(run) = state.history.evict_oldest_run(archived_revision.0) else {
                self.needs_eviction = true;
                return;
            };
            context.count_event("shard_history_evictions");
            state.ledger.coverage.record_eviction(Revision(run.revisions().end - 1), run.key_times_s());
            self.disk_space.obsolete_names.extend(state.history.take_unlisted_files(&self.newest_manifest));
        }
    }

    /// A recovery of the sequencers' log needs the last slices. So they age with the log time, which stands still
    /// while the cluster waits for its operator.
    fn truncate_log(&mut self, context: &Context, state: &ShardState) {
        let is_due = |&mut (log_time, _): &mut (UnixMillis, _)| {
            self.disk_space.is_full
                || state.metadata.log_time.abs_diff(log_time) >= context.settings.revision_retention_ms
        };
        while let Some((_, position)) = self.pending_truncations.pop_front_if(is_due) {
            self.log.truncate_before(position);
        }
    }

    /// Returns whether there was anything to flush.
    fn begin_flush(&mut self, context: &mut Context, state: &mut ShardState, may_buffer: bool) -> bool {
        let flush_time =
            state.apply_time_floors(state.history.get_newest_memtable_time().unwrap_or_default());
        let can_merge =
            self.compute_data_merge_limit(context) >= context.settings.shard_memtable_bytes as u64;
        let job = match may_buffer && can_merge && !self.is_urgent(context, state) {
            true => state.history.begin_buffered_flush(flush_time),
            false => state.history.begin_flush(flush_time),
        };
        job.map(|job| self.begin_write(context, state, job)).is_some()
    }

    fn begin_spill(&mut self, context: &mut Context, state: &mut ShardState) {
        // Each replica merges its own number of runs, so that they soon do it at different times.
        let run_count =
            HistoryOptions::with_memtable_bytes(context.settings.shard_memtable_bytes).merge_run_count;
        state.history.options.merge_run_count = run_count * stagger_threshold(context, 64, 64) as usize / 96;
        let (id_horizon, maximum_bytes) =
            (state.metadata.horizons.id_time, self.compute_data_merge_limit(context));
        if let Some(job) = state.history.begin_spill(id_horizon, maximum_bytes) {
            self.begin_write(context, state, job);
        }
    }

    /// Begins a flush or a spill.
    fn begin_write(&mut self, context: &mut Context, state: &ShardState, job: HistoryJob) {
        let space_limit = SpaceLimit::new(&context.settings, &self.file_system);
        let task = HistoryTask::Write(Box::new(job), RetentionPolicy::default(), space_limit);
        self.begin_task(context, state, task);
    }

    fn compute_data_merge_limit(&self, context: &Context) -> u64 {
        let local_limit = self.local_history_limit.map_or(u64::MAX, |limit| limit / 100 * MERGE_PERCENT);
        self.disk_space.compute_merge_limit().min(local_limit) / 128 * stagger_threshold(context, 64, 64)
    }

    fn begin_compaction(&mut self, context: &mut Context, state: &mut ShardState, family: RunFamily) {
        // The input of a compaction stays on the disk until the next checkpoint.
        if family == RunFamily::Data && state.history.is_compacting(family)
            || self.exceeds_obsolete_limit(context, state)
        {
            return;
        }
        if family == RunFamily::Data
            && let Some(scan) = self.sweep.begin_scan(state)
        {
            self.begin_task(context, state, HistoryTask::Sweep(*scan));
        }
        let metadata = &state.metadata;
        // A run is rewritten once for its age, so that must wait until its closed offers can be deleted too.
        let is_fill_horizon_advancing =
            metadata.horizons.fill_time > 0 && context.settings.fill_retention_ms > 0;
        let rewrite_horizon = match &self.sweep.deletable_offers {
            Some(offers) => offers.horizon,
            None if is_fill_horizon_advancing || self.sweep.is_scanning => 0,
            None => metadata.horizons.id_time,
        };
        let maximum_bytes = match family {
            RunFamily::Data => self.compute_data_merge_limit(context),
            RunFamily::Index => self.disk_space.compute_index_merge_limit(),
        };
        let Some(job) = state.history.begin_compaction(family, rewrite_horizon, maximum_bytes) else {
            self.sweep.deletable_offers.take_if(|_| family == RunFamily::Data);
            return;
        };
        let policy = RetentionPolicy {
            slots: metadata.slots.required.clone(),
            id_horizon: metadata.horizons.id_time,
            fill_horizon: metadata.horizons.fill_time,
            time_floors: metadata.horizons.time_floors.clone(),
            deletable_offers: self.sweep.deletable_offers.clone(),
            ..RetentionPolicy::default()
        };
        let create_limit = if job.is_merge() { SpaceLimit::for_merge } else { SpaceLimit::new };
        let space_limit = create_limit(&context.settings, &self.file_system);
        self.begin_task(context, state, HistoryTask::Write(Box::new(job), policy, space_limit));
    }

    fn begin_task(&mut self, context: &mut Context, state: &ShardState, task: HistoryTask) {
        let mut pacer = StepPacer::new(state, !task.is_flush());
        if let HistoryTask::Write(job, ..) = &task {
            pacer.rate_multiple = job.rate_multiple();
        }
        self.history_tasks.push(PacedTask { pacer, task });
        context.request_poll(context.now);
    }

    /// Whether the replica's redundancy or its free space waits for the background work.
    fn is_urgent(&self, context: &Context, state: &ShardState) -> bool {
        // A restart from an urgent checkpoint loses the retained revisions before it, so one replica keeps its pace.
        let keeps_pace = || {
            (context.map().shards.get(state.shard_id.index()))
                .is_some_and(|shard| shard.replicas[0] == context.node_id)
        };
        self.needs_immediate_checkpoint
            || self.disk_space.is_full
            || self.exceeds_obsolete_limit(context, state) && !keeps_pace()
            || !state.slots().is_recoverable()
    }

    fn exceeds_obsolete_limit(&self, context: &Context, state: &ShardState) -> bool {
        self.disk_space.exceeds_obsolete_limit(&context.settings, state.history.get_obsolete_bytes())
    }

    fn advance_history_tasks(&mut self, context: &mut Context, state: &ShardState) {
        for index in (0..self.history_tasks.len()).rev() {
            let has_backlog = state.history.get_memtable_bytes() > 3 * context.settings.shard_memtable_bytes;
            let is_urgent = self.is_urgent(context, state) || has_backlog;
            let PacedTask { task, pacer } = &mut self.history_tasks[index];
            let Some(mut entry_count) = pacer.try_begin_step(context, state, is_urgent) else { continue };
            // Steps follow the inserts, which stop while the log waits for this flush.
            if has_backlog && task.is_flush() {
                entry_count = entry_count.max(MAX_STEP_MULTIPLE * context.settings.shard_step_count);
            }
            let mut paced = Box::new(self.history_tasks.swap_remove(index));
            self.run_job(context, move || {
                let result = paced.task.run_step(entry_count);
                MaintenanceOutcome::HistoryStep(paced, result)
            });
        }
    }

    /// A full disk only postpones the work. Any other error is returned.
    pub fn handle_outcome(
        &mut self,
        context: &mut Context,
        state: &mut ShardState,
        outcome: MaintenanceOutcome,
    ) -> Result<()> {
        let result = self.apply_outcome(context, state, outcome);
        if !result.as_ref().is_err_and(|error| error.is_disk_full()) {
            return result;
        }
        context.count_event("shard_background_disk_full");
        self.disk_space.is_full = true;
        self.retry_at = context.now + context.settings.shard_tick() * SLOW_TICK_COUNT;
        if self.checkpoint.is_none() {
            let file_system = self.file_system.clone();
            let job = move || JobOutcome::Finished(CheckpointFile::remove_uncommitted(&file_system));
            self.file_set.run_job(context, DiskLane::Background, job);
        }
        Ok(())
    }

    fn apply_outcome(
        &mut self,
        context: &mut Context,
        state: &mut ShardState,
        outcome: MaintenanceOutcome,
    ) -> Result<()> {
        match outcome {
            MaintenanceOutcome::HistoryStep(paced, Ok(false)) => self.history_tasks.push(*paced),
            MaintenanceOutcome::HistoryStep(paced, result) => {
                let is_merge = paced.task.is_merge();
                self.finish_task(context, state, paced.task, result.is_ok());
                match result {
                    // The space of its output is free again.
                    Err(error) if is_merge && error.is_disk_full() => self.disk_space.is_low = true,
                    result => _ = result?,
                }
            }
            MaintenanceOutcome::CheckpointWritten(file) => {
                let checkpoint = self.checkpoint.take().expect("a checkpoint is pending");
                self.checkpoint = Some(PendingCheckpoint { file: Some(file?), ..checkpoint });
            }
            MaintenanceOutcome::CheckpointCommitted(length) => {
                let summary = self.checkpoint.take().expect("a checkpoint is pending").scan.summary;
                self.checkpoint_bytes = length?;
                self.complete_checkpoint(context, state, &summary);
            }
            MaintenanceOutcome::LogMaintained(result) => {
                self.is_maintaining_log = false;
                result?;
            }
            MaintenanceOutcome::FreeBytes(free_bytes) => {
                self.disk_space.complete_check(&context.settings, free_bytes)?
            }
        }
        Ok(())
    }

    pub fn save_recent_history(&mut self, context: &mut Context, synced_index: u64) {
        if let Some(recent) = self.unsaved_history.take_if(|recent| recent.index <= synced_index) {
            let file_system = self.file_system.clone();
            let job = move || JobOutcome::Finished(recent.write_file(&file_system));
            self.file_set.run_job(context, DiskLane::Background, job);
        }
    }

    fn finish_task(
        &mut self,
        context: &mut Context,
        state: &mut ShardState,
        task: HistoryTask,
        is_complete: bool,
    ) {
        let (job, policy) = match task {
            HistoryTask::Write(job, policy, _) => (job, policy),
            HistoryTask::Sweep(scan) => {
                context.add_to_counter("shard_history_sweeps", is_complete.into());
                state.metadata.deleted_ids.merge(scan.deleted_ids.clone());
                return self.sweep.finish_scan(scan, is_complete);
            }
        };
        let is_flush = job.is_flush();
        context.count_event(if is_flush { "shard_history_flushes" } else { "shard_history_compactions" });
        context.add_to_counter("shard_history_written_bytes", job.count_written_bytes());
        if let Some(checkpoint) =
            self.checkpoint.as_mut().filter(|pending| job.is_spill() && pending.has_manifest)
        {
            let manifest = &mut checkpoint.scan.summary.manifest;
            checkpoint.is_obsolete |= !is_complete && manifest.has_buffered_runs();
            manifest.apply_spill(&job);
            self.newest_manifest = manifest.clone();
        }
        let has_new_log_run = (is_flush || job.is_spill()) && job.has_written_data_run();
        state.history.finish_job(*job);
        if has_new_log_run && !self.has_no_log && !self.is_upgrading {
            self.unsaved_history = Some(RecentHistory {
                index: state.position().index,
                runs: state.history.list_log_runs(self.checkpoint_revision.0),
                hashes: state.ledger.hashes.clone(),
            });
        }
        state.metadata.deleted_ids.merge(policy.deleted_ids);
        let horizons = &mut state.metadata.horizons;
        horizons.receipt_revision = horizons.receipt_revision.max(policy.receipt_horizon);
        if let Some(checkpoint) = self.checkpoint.as_mut().filter(|pending| is_flush && !pending.has_manifest)
        {
            checkpoint.scan.summary.manifest = state.history.seal_manifest();
            checkpoint.has_manifest = true;
            checkpoint.is_obsolete |= !is_complete;
            self.newest_manifest = checkpoint.scan.summary.manifest.clone();
        }
        self.disk_space.obsolete_names.extend(state.history.take_unlisted_files(&self.newest_manifest));
    }
}
