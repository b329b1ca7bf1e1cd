//! Opens a replica from its checkpoint and log.

use std::sync::Arc;

use folkring_book::store::OfferStore;
use folkring_history::recent::RecentHistory;
use folkring_history::upgrade::convert_runs;
use folkring_role::Context;
use folkring_shard_state::checkpoint::{CheckpointSummary, read_checkpoint};
use folkring_shard_state::history_pass::recompute_hashes;
use folkring_shard_state::state::{ShardState, StateMetadata};
use folkring_storage::log_runs::LogRuns;
use folkring_storage::{
    FileSystem, HistoryOptions, HistoryStore, Log, LogOptions, LogPosition, LogRecord, Result, RunFamily,
    StorageError,
};
use folkring_wire::batch::{CommittedBatch, Position};
use folkring_wire::{Settings, ShardId};

use crate::directory::Directory;
use crate::integrity::read_quarantine_reason;
use crate::log_writer::{LogWriter, decode_record};
use crate::maintenance::Maintenance;
use crate::replica::{FileSetId, Replica};
use crate::retention::Retention;
use crate::unapplied::{StableMark, UnappliedSlices};

const LOG_NAME: &str = "slices";

/// Returns the active file set and, if it is quarantined, the reason. A corrupt file set is left on
/// disk and replaced by an empty one, which catches up like a new replica.
pub fn recover_replica(
    context: &mut Context,
    directory: &Directory,
    shard_id: ShardId,
) -> Result<(Replica, Option<String>)> {
    let (settings, epoch) = (context.settings.clone(), context.map().epoch);
    let open_file_set = |file_set| open_file_set(&settings, epoch, directory, shard_id, file_set);
    match directory.read_active_file_set().and_then(open_file_set) {
        Err(error) if error.is_corruption() => {
            tracing::warn!(%error, "the shard's files are corrupt; catching up from an empty state");
            context.count_event("shard_corrupt_at_start");
            let file_set = FileSetId(directory.find_last_file_set()?.0 + 1);
            directory.activate_file_set(file_set)?;
            open_file_set(file_set)
        }
        result => result,
    }
}

/// Also returns the reason for its quarantine. A file set without files is an empty replica.
pub fn open_file_set(
    settings: &Settings,
    epoch: u32,
    directory: &Directory,
    shard_id: ShardId,
    file_set: FileSetId,
) -> Result<(Replica, Option<String>)> {
    let file_system = directory.open_file_set(file_set);
    let (summary, offers) = read_checkpoint(&file_system)?.unwrap_or_else(|| {
        let metadata = StateMetadata { position: Position::from_epoch(epoch), ..StateMetadata::default() };
        let oldest_revision = metadata.position.revision;
        (
            CheckpointSummary { metadata, oldest_revision, ..CheckpointSummary::default() },
            OfferStore::default(),
        )
    });
    let quarantine_reason = read_quarantine_reason(&file_system)?;
    Ok((open_replica(settings, shard_id, file_set, file_system, summary, offers)?, quarantine_reason))
}

pub fn open_history(
    settings: &Settings,
    file_system: &Arc<dyn FileSystem>,
    summary: &CheckpointSummary,
) -> Result<HistoryStore> {
    let mut options = HistoryOptions::with_memtable_bytes(settings.shard_memtable_bytes);
    options.filter_bytes[RunFamily::Index as usize] = settings.id_filter_bytes;
    let open_store = if summary.needs_history_upgrade { convert_runs } else { HistoryStore::open };
    open_store(file_system, &summary.manifest, options)
}

fn decode_batch(record: &LogRecord) -> Result<(CommittedBatch, Option<StableMark>)> {
    decode_record(&record.payload)
        .ok_or_else(|| StorageError::new_corrupt(LOG_NAME, 0, "a record does not decode"))
}

fn find_last_mark(log: &Log, start: LogPosition) -> Result<StableMark> {
    let mut records = log.read_from(start);
    records.try_fold(StableMark::default(), |mark, record| Ok(decode_batch(&record?)?.1.unwrap_or(mark)))
}

/// Also sets `mark` to the newest one up to that batch.
fn read_batch_after(
    records: impl Iterator<Item = Result<LogRecord>>,
    position: Position,
    mark: &mut StableMark,
) -> Result<Option<CommittedBatch>> {
    for record in records {
        let (batch, record_mark) = decode_batch(&record?)?;
        *mark = record_mark.unwrap_or(*mark);
        if batch.previous.index > position.index {
            return Err(StorageError::new_corrupt(
                LOG_NAME,
                0,
                "a record does not follow the recovered state",
            ));
        } else if batch.position.index > position.index {
            return Ok(Some(batch));
        }
    }
    Ok(None)
}

/// Continues from a checkpoint's contents, and replays the part of the log after it that was known to be stable.
pub fn open_replica(
    settings: &Settings,
    shard_id: ShardId,
    file_set: FileSetId,
    file_system: Arc<dyn FileSystem>,
    mut summary: CheckpointSummary,
    mut offers: OfferStore,
) -> Result<Replica> {
    let options = LogOptions { maximum_segment_bytes: settings.shard_segment_bytes, ..LogOptions::default() };
    let log = Log::open(&file_system, LOG_NAME, options)?;
    let start = summary.metadata.position;
    let last_record = log.read_last_record()?.as_ref().map(decode_batch).transpose()?;
    let (last_index, last_mark) = last_record.map_or((0, None), |(batch, mark)| (batch.position.index, mark));
    let mut mark = StableMark::default();
    // A log that has lost its newest segments uses their numbers again. The checkpoint's position is then beyond its end,
    // or after records that continue the checkpoint.
    summary.log_position = summary.log_position.min(log.get_end_position());
    let mut records = log.read_from(summary.log_position);
    let mut first_batch = read_batch_after(&mut records, start, &mut mark);
    if last_index > start.index && !matches!(first_batch, Ok(Some(_))) {
        summary.log_position = LogPosition::default();
        records = log.read_from(summary.log_position);
        mark = StableMark::default();
        first_batch = read_batch_after(&mut records, start, &mut mark);
    }
    // Opening the history deletes the runs outside the manifest, so a lost checkpoint is detected first.
    let mut next_batch = first_batch?;
    let (mut log_runs, mut saved_hashes) = (LogRuns::default(), None);
    // Only a torn group ends without a mark.
    let (stable_position, _) = last_mark.map_or_else(|| find_last_mark(&log, summary.log_position), Ok)?;
    let replay_end_index = stable_position.index.max(start.index).min(last_index);
    if let Some(RecentHistory { index, runs, hashes }) =
        RecentHistory::read_file(&file_system, replay_end_index)?
    {
        log_runs = runs.recover_runs(&*file_system, &mut summary.manifest, start.revision.0)?;
        saved_hashes = (index > start.index).then_some((index, hashes));
    }
    let history = open_history(settings, &file_system, &summary)?;
    let maintenance = Maintenance::new(file_set, file_system, log.clone(), &summary);
    let replay_start = summary.log_position;
    offers.expire_before(summary.oldest_revision);
    let mut state = ShardState::new(shard_id, summary.metadata, offers, history, summary.ledger);
    state.copied_revisions = summary.copied_revisions;
    state.term_starts = summary.term_starts;
    if summary.needs_history_upgrade {
        recompute_hashes(&mut state)?;
    }
    let mut retention = Retention::default();
    retention.collect_during_replay(settings, &mut state);
    let (mut can_flush, mut unapplied) = (true, UnappliedSlices::default());
    loop {
        if let Some(batch) = next_batch.take() {
            unapplied.append_slice(&state, batch);
        }
        let Some(batch) = unapplied.take_slice_up_to(&state, mark) else {
            next_batch = read_batch_after(&mut records, unapplied.get_end(&state), &mut mark)?;
            if next_batch.is_none()
                && (unapplied.slices().is_empty() || mark.0.index <= state.position().index)
            {
                break;
            }
            continue;
        };
        if let Some((_, hashes)) = saved_hashes.take_if(|(index, _)| *index < batch.position.index) {
            state.ledger.hashes = hashes;
        }
        state.is_history_stored = log_runs.contains_revision(batch.position.revision.0);
        state.apply_batch(&batch).map_err(|error| {
            tracing::error!(%error, "replay violated an invariant");
            StorageError::new_corrupt(LOG_NAME, 0, "a transaction does not fit the recovered state")
        })?;
        retention.collect_during_replay(settings, &mut state);
        if can_flush && state.history.needs_flush() {
            match state.history.buffer_memtables(state.get_flush_time()) {
                Err(error) if error.is_disk_full() => can_flush = false,
                result => result?,
            }
        }
    }
    state.is_history_stored = false;
    if let Some((_, hashes)) = saved_hashes {
        state.ledger.hashes = hashes;
    }
    let log_writer = LogWriter::new(log, &state, &unapplied, replay_start);
    Ok(Replica { file_set, state, unapplied, retention, log_writer, maintenance })
}

/// Flushes on the calling thread.
pub fn flush_history(state: &mut ShardState) -> Result<()> {
    state.history.flush_memtables(state.get_flush_time())
}
