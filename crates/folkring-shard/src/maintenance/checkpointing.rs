//! Decides when a checkpoint starts, writes it in paced steps, and releases the files that it replaces.

use folkring_history::upgrade::PROGRESS_NAME;
use folkring_role::Context;
use folkring_shard_state::checkpoint::{CheckpointFile, CheckpointScan, CheckpointSummary};
use folkring_shard_state::state::ShardState;

use super::{MERGE_PERCENT, Maintenance, MaintenanceOutcome, PendingCheckpoint};
use crate::disk_space::SpaceLimit;
use crate::pacing::{StepPacer, stagger_threshold};

const ESTIMATED_BYTES_PER_OFFER: u64 = 40;
/// Higher values write fewer checkpoints, and replay more log at a start. The second applies to a checkpoint's first
/// `shard_checkpoint_log_bytes`, for which that replay is short.
const LOG_BYTES_PER_CHECKPOINT_BYTE: u64 = 2;
const LOG_BYTES_PER_SMALL_CHECKPOINT_BYTE: u64 = 4;

impl Maintenance {
    pub(super) fn is_checkpoint_due(&self, context: &Context, state: &ShardState) -> bool {
        if self.needs_immediate_checkpoint
            || self.is_upgrading
            || state.slots().has_unsaved_slots() && state.slots().has_required_slots()
        {
            return true;
        }
        if !state.slots().is_recoverable() {
            return state.slots().has_owned_slots();
        }
        let log_bytes = self.log.count_bytes_from(self.durable_log_position);
        let checkpoint_bytes =
            self.checkpoint_bytes.max(state.offers.open_count() as u64 * ESTIMATED_BYTES_PER_OFFER);
        let min_log_bytes = context.settings.shard_checkpoint_log_bytes;
        let threshold = min_log_bytes
            .max(LOG_BYTES_PER_CHECKPOINT_BYTE * checkpoint_bytes)
            .max(LOG_BYTES_PER_SMALL_CHECKPOINT_BYTE * checkpoint_bytes.min(min_log_bytes));
        let can_free_space = self.disk_space.is_full && log_bytes > context.settings.shard_segment_bytes;
        log_bytes >= stagger_threshold(context, threshold, threshold / 2)
            || state.has_dropped_slots
            || can_free_space
            || self.exceeds_obsolete_limit(context, state)
            || self
                .local_history_limit
                .is_some_and(|limit| state.history.get_obsolete_bytes() > limit / 100 * 2 * MERGE_PERCENT)
    }

    pub(super) fn begin_checkpoint(&mut self, context: &mut Context, state: &mut ShardState) {
        state.has_dropped_slots = false;
        let mut scan = CheckpointScan::new(state, self.replay_start.unwrap_or(self.log.get_end_position()));
        self.newest_manifest = scan.summary.manifest.clone();
        let has_manifest = !self.begin_flush(context, state, scan.summary.manifest.has_buffered_runs());
        if has_manifest {
            scan.summary.manifest = state.history.seal_manifest();
        }
        let space_limit = SpaceLimit::new(&context.settings, &self.file_system);
        let file = Some(Box::new((CheckpointFile::new(&self.file_system), space_limit)));
        self.checkpoint = Some(PendingCheckpoint {
            scan,
            pacer: StepPacer::new(state, true),
            file,
            has_manifest,
            is_obsolete: false,
            started_at: context.now,
        });
        context.request_poll(context.now);
    }

    pub(super) fn advance_checkpoint(&mut self, context: &mut Context, state: &ShardState) {
        let is_urgent = self.checkpoint.is_some() && self.is_urgent(context, state);
        let Some(checkpoint) = &mut self.checkpoint else { return };
        let slots = state.slots();
        let has_new_slots = checkpoint.scan.summary.metadata.slots.copy_count != slots.copy_count;
        checkpoint.is_obsolete |= state.has_dropped_slots || has_new_slots && slots.has_required_slots();
        let Some(mut file) = checkpoint.file.take() else { return };
        if checkpoint.is_obsolete {
            context.count_event("shard_checkpoints_abandoned");
            self.checkpoint = None;
            return;
        }
        if !checkpoint.scan.is_complete() {
            let Some(offer_count) = checkpoint.pacer.try_begin_step(context, state, is_urgent) else {
                checkpoint.file = Some(file);
                return;
            };
            // This step runs on the role's thread, so it never grows.
            let record =
                checkpoint.scan.encode_next_record(state, offer_count.min(context.settings.shard_step_count));
            return self.run_job(context, move || {
                let (writer, space_limit) = &mut *file;
                let result = space_limit.check_free_space().and_then(|()| writer.write_record(&record));
                MaintenanceOutcome::CheckpointWritten(result.map(|()| file))
            });
        }
        let revision = checkpoint.scan.revision();
        let has_expired = state.offers.oldest_revision() >= revision
            || context.is_due(checkpoint.started_at + context.settings.revision_retention());
        if !checkpoint.has_manifest
            || checkpoint.scan.summary.manifest.has_buffered_runs()
            || !has_expired && !is_urgent
        {
            checkpoint.file = Some(file);
            return;
        }
        let mut summary = checkpoint.scan.summary.clone();
        summary.metadata.horizons.receipt_revision = state.metadata.horizons.receipt_revision;
        summary.metadata.deleted_ids = state.metadata.deleted_ids.clone();
        if has_expired {
            summary.oldest_revision = revision;
        }
        self.run_job(context, move || MaintenanceOutcome::CheckpointCommitted(file.0.commit(&summary)));
    }

    pub(super) fn complete_checkpoint(
        &mut self,
        context: &mut Context,
        state: &mut ShardState,
        summary: &CheckpointSummary,
    ) {
        context.count_event("shard_checkpoints");
        self.needs_immediate_checkpoint &= summary.metadata.slots.copy_count != state.slots().copy_count;
        state.metadata.slots.mark_saved(summary.metadata.slots.copy_count);
        self.durable_log_position = summary.log_position;
        self.checkpoint_revision = summary.metadata.position.revision;
        self.pending_truncations.push_back((summary.metadata.log_time, summary.log_position));
        self.truncate_log(context, state);
        self.disk_space
            .obsolete_names
            .extend(std::mem::take(&mut self.is_upgrading).then(|| PROGRESS_NAME.to_owned()));
        self.disk_space.obsolete_names.extend(state.history.take_obsolete_files(&summary.manifest));
    }
}
