//! All that a sequencer asks of a replica in order to recover a lost log, and the replica's side of it.
//!
//! One attempt pauses the replica, may read its slices, and resumes it. A replica that logged more of the lost log
//! after stating its position would hold transactions that the recovered log lacks. The pause expires by itself,
//! because the sequencer may fail.
//!
//! The replica answers for its machine log too. It logs the entries that the machine log knows to be committed, and
//! passes on the others, which only the sequencer can classify.

mod recovered_slices;

use std::sync::Arc;

use folkring_role::{Context, DiskLane, NodeConfig};
use folkring_storage::{FileSystem, Log, Result, read_atomic_file, write_atomic_file};
use folkring_wire::batch::{CommittedBatch, Control, LogGeneration, Position, slice_batch};
use folkring_wire::codec::{decode_value, encode_value};
use folkring_wire::recovery::{
    ExcerptCursor, ExcerptFilter, LogExcerpt, MIN_PAGE_BYTES, RecoveryReply, RecoveryRequest, ReplicaState,
    Suffix,
};
use folkring_wire::stream::CommittedTerms;
use folkring_wire::{Instant, Message, NodeId};

pub(crate) use self::recovered_slices::LoadedPage;
use self::recovered_slices::{PageCursor, RecoveredSlices};
use crate::Shard;
use crate::hints::read_hints;
use crate::replica::{FileSetId, JobOutcome, Replica};

const GENERATION_NAME: &str = "log-generation";
const ORIGINAL_DISK_NAME: &str = "original-disk";
/// A pause ends after this many `health_timeout`s without a request.
const PAUSE_TIMEOUT_COUNT: u32 = 4;

struct Pause {
    attempt_id: u64,
    expires_at: Instant,
    /// From `ResumeIn`.
    limit: Option<(LogGeneration, u64)>,
    is_over: bool,
    /// `None` until the machine log has replied.
    suffix: Option<Suffix>,
    page_cursor: PageCursor,
}

/// Lets a recovery tell a replica that has stored nothing yet from one that has lost its disk.
pub fn mark_original_disk(config: &NodeConfig) -> Result<()> {
    if config.is_first_start && config.map.version == 1 && config.map.epoch == 0 {
        write_atomic_file(&config.file_system, ORIGINAL_DISK_NAME, &[])?;
    }
    Ok(())
}

pub(crate) struct RecoveryParticipant {
    has_original_disk: bool,
    /// The replica started without data, or a rebuild has replaced slices that it had reported.
    pub may_have_lost_slices: bool,
    /// The highest generation that an attempt has reserved, and the id of that attempt.
    reservation: (LogGeneration, u64),
    recovered_slices: RecoveredSlices,
    is_reading: bool,
    pause: Option<Pause>,
}

impl RecoveryParticipant {
    pub fn open(file_system: &Arc<dyn FileSystem>, position: Position) -> Result<Self> {
        let contents = match read_atomic_file(file_system, GENERATION_NAME) {
            // The other replicas have the same reservation.
            Err(error) if error.is_corruption() => None,
            result => result?,
        };
        let reservation = contents.map(|contents| decode_value(&contents)).unwrap_or_default();
        let has_original_disk = file_system.list_files()?.iter().any(|name| name == ORIGINAL_DISK_NAME);
        Ok(Self {
            has_original_disk,
            may_have_lost_slices: position.index == 0,
            reservation,
            recovered_slices: RecoveredSlices::open(file_system)?,
            is_reading: false,
            pause: None,
        })
    }

    fn get_active_pause(&self, context: &Context) -> Option<&Pause> {
        self.pause.as_ref().filter(|pause| !pause.is_over && context.now < pause.expires_at)
    }

    pub fn is_paused(&self, context: &Context) -> bool {
        self.get_active_pause(context).is_some_and(|pause| pause.limit.is_none())
    }

    /// Whether `index` is in the part of the lost log that the recovered log lacks.
    pub fn is_abandoned(&self, context: &Context, index: u64) -> bool {
        let limit = self.get_active_pause(context).and_then(|pause| pause.limit);
        limit.is_some_and(|(generation, last_index)| last_index < index && index < generation.first_index())
    }

    pub fn record_suffix(&mut self, attempt_id: u64, suffix: Suffix) {
        if let Some(pause) = self.pause.as_mut().filter(|pause| pause.attempt_id == attempt_id) {
            pause.suffix.get_or_insert(suffix);
        }
    }

    /// The machine log's committed entries that follow `position`.
    pub fn take_committed_suffix(&mut self, context: &Context, position: Position) -> Vec<CommittedBatch> {
        let is_paused = self.is_paused(context);
        let Some(pause) = &mut self.pause else { return Vec::new() };
        // A rebuild can change the position during a pause.
        pause.suffix.take_if(|suffix| {
            !is_paused || suffix.entries.first().is_some_and(|first| first.batch.previous != position)
        });
        let Some(Suffix { entries, .. }) = &mut pause.suffix else { return Vec::new() };
        let last_offset = entries.iter().rposition(|entry| entry.unconfirmed_term.is_none());
        entries.drain(..last_offset.map_or(0, |offset| offset + 1)).map(|entry| entry.batch).collect()
    }

    pub fn finish_read(&mut self) {
        self.is_reading = false;
    }

    pub fn finish_page_load(&mut self, page: LoadedPage) {
        let pause = self.pause.as_mut().expect("only a pause loads a page");
        self.recovered_slices.finish_load(page, &mut pause.page_cursor);
    }
}

impl Shard {
    /// Continues the log with the stored slices of an earlier recovery while a pause asks for that, and deletes obsolete ones.
    pub(crate) fn receive_recovered_slices(&mut self, context: &mut Context) {
        self.log_recovery.recovered_slices.remove_obsolete_pages(context, &self.replica);
        while self.log_recovery.is_paused(context)
            && !self.replica.is_waiting_for_disk(&context.settings)
            && let Some(Pause { page_cursor, .. }) = &mut self.log_recovery.pause
        {
            let Some(slice) = page_cursor.take_slice(&self.replica) else {
                self.log_recovery.recovered_slices.start_load(context, &self.replica, page_cursor);
                break;
            };
            context.count_event("shard_recovered_slices_applied");
            if let Some(Control::Map(map)) = &slice.control {
                context.update_map(map);
            }
            let slots = self.replica.unapplied.list_required_slots(&self.replica.state, slice.previous);
            self.receive_slice(context, slice_batch(&slice, &slots));
            self.restart_subscription();
        }
    }

    pub(crate) fn handle_recovery_request(
        &mut self,
        context: &mut Context,
        from: NodeId,
        attempt_id: u64,
        request: RecoveryRequest,
    ) {
        let RecoveryParticipant { pause, reservation, recovered_slices, is_reading, .. } =
            &mut self.log_recovery;
        let expires_at = context.now + context.settings.health_timeout() * PAUSE_TIMEOUT_COUNT;
        if pause.as_ref().is_none_or(|pause| pause.attempt_id != attempt_id)
            && let RecoveryRequest::Pause { generation } = request
        {
            let page_cursor = PageCursor::new(generation);
            *pause = Some(Pause {
                attempt_id,
                expires_at,
                limit: None,
                is_over: false,
                suffix: None,
                page_cursor,
            });
        }
        let Some(pause) = pause.as_mut().filter(|pause| pause.attempt_id == attempt_id) else { return };
        pause.expires_at = expires_at;
        match request {
            RecoveryRequest::Pause { .. } | RecoveryRequest::ReadState { .. }
                if recovered_slices.has_next_page(&self.replica, &pause.page_cursor)
                    && self.rebuild.is_none()
                    && !self.integrity.is_quarantined() => {}
            RecoveryRequest::Pause { .. } | RecoveryRequest::ReadState { .. } => {
                let (replica, suffix) = (&self.replica, pause.suffix.clone());
                if let Some(machine_log) =
                    context.map().find_machine_log(context.node_id).filter(|_| suffix.is_none())
                {
                    let (position, map_version) =
                        (replica.get_end(), replica.unapplied.project_slots(&replica.state).map_version);
                    context
                        .send_message(machine_log, Message::ReadSuffix { attempt_id, position, map_version });
                } else if let Some(state) =
                    self.describe_durable_state(suffix.unwrap_or_default()).map(Box::new)
                {
                    let reply = match request {
                        RecoveryRequest::ReadState { map_version } => {
                            let newer_map =
                                (context.map().version > map_version).then(|| context.map().clone());
                            RecoveryReply::State { state, newer_map }
                        }
                        _ => RecoveryReply::Paused(state.get_summary()),
                    };
                    context.send_message(from, Message::RecoveryReply { attempt_id, reply });
                }
            }
            RecoveryRequest::Read { .. }
            | RecoveryRequest::Reserve { .. }
            | RecoveryRequest::StorePage { .. }
            | RecoveryRequest::Probe { .. }
                if *is_reading => {}
            RecoveryRequest::Probe { request_number } => {
                let reply = RecoveryReply::Probed { request_number };
                context.send_message(from, Message::RecoveryReply { attempt_id, reply });
            }
            RecoveryRequest::Read { filter, cursor } => {
                let (log, file_system) = (self.replica.log_writer.log.clone(), self.directory.0.clone());
                let max_bytes = context.settings.fetch_bytes.max(MIN_PAGE_BYTES);
                let job = move || read_excerpt(&log, &file_system, &filter, cursor, max_bytes);
                self.start_recovery_job(context, from, attempt_id, job);
            }
            RecoveryRequest::Reserve { generation } => {
                if generation <= reservation.0 && *reservation != (generation, attempt_id) {
                    return;
                }
                *reservation = (generation, attempt_id);
                let (file_system, contents) = (self.directory.0.clone(), encode_value(reservation));
                self.start_recovery_job(context, from, attempt_id, move || {
                    match write_atomic_file(&file_system, GENERATION_NAME, &contents) {
                        Err(error) if error.is_disk_full() => Ok(RecoveryReply::DiskFull),
                        result => result.map(|()| RecoveryReply::Reserved { page_count: 0 }),
                    }
                });
            }
            RecoveryRequest::StorePage { generation, page_index, slices } => {
                let write_page = recovered_slices.prepare_write((generation, page_index), slices);
                let job =
                    move || write_page().map(|()| RecoveryReply::Reserved { page_count: page_index + 1 });
                self.start_recovery_job(context, from, attempt_id, job);
            }
            RecoveryRequest::ReadMap { .. } => unreachable!("Node::handle_message answers ReadMap"),
            RecoveryRequest::Resume => pause.is_over = true,
            RecoveryRequest::ResumeIn { generation, last_index } => {
                let is_first = pause.limit.replace((generation, last_index)).is_none();
                let is_abandoned =
                    (last_index + 1..generation.first_index()).contains(&self.replica.get_end().index);
                if is_first && is_abandoned && self.rebuild.is_none() {
                    self.repeat_unapplied_slices();
                }
            }
        }
    }

    fn start_recovery_job(
        &mut self,
        context: &mut Context,
        sequencer: NodeId,
        attempt_id: u64,
        job: impl FnOnce() -> Result<RecoveryReply> + Send + 'static,
    ) {
        self.log_recovery.is_reading = true;
        self.replica.run_job(context, DiskLane::Background, move || {
            JobOutcome::RecoveryReply(
                sequencer,
                job().map(|reply| Message::RecoveryReply { attempt_id, reply }),
            )
        });
    }

    /// Returns `None` while committed entries are being logged or synced.
    fn describe_durable_state(&mut self, suffix: Suffix) -> Option<ReplicaState> {
        let Replica { state, unapplied, log_writer, .. } = &self.replica;
        let (position, slots, durable) =
            (self.replica.get_end(), unapplied.project_slots(state), log_writer.durable);
        let has_data = slots.map_version > 0 && slots.is_recoverable() && !self.integrity.is_quarantined();
        let is_following =
            self.rebuild.is_none() && suffix.entries.iter().any(|entry| entry.unconfirmed_term.is_none());
        let (stable_position, _) = unapplied.get_stable_mark(state);
        let is_synced =
            (durable.resume_index, durable.stable_index) == (position.index, stable_position.index);
        if has_data && (is_following || !is_synced) {
            self.replica.request_sync();
            return None;
        }
        let (mut starts, horizons) = (state.term_starts.clone(), &state.metadata.horizons);
        let (mut id_horizon, mut fill_horizon) = (horizons.id_time, horizons.fill_time);
        for slice in unapplied.slices() {
            match slice.control {
                Some(Control::TermStart(term)) => starts.push((slice.position.index, term)),
                Some(Control::IdHorizon(horizon)) => id_horizon = horizon,
                Some(Control::FillHorizon(horizon)) => fill_horizon = fill_horizon.max(horizon),
                _ => {}
            }
        }
        let unapplied_positions = unapplied.slices().iter().map(|slice| slice.position);
        Some(ReplicaState {
            position,
            stable_position,
            recent_positions: state.recent_positions.iter().copied().chain(unapplied_positions).collect(),
            terms: CommittedTerms { starts, last_index: position.index },
            map_version: slots.map_version,
            log_time: unapplied.get_end_time(state),
            id_horizon,
            fill_horizon,
            slots: unapplied.list_all_required_slots(state),
            has_data,
            has_lost_data: self.log_recovery.may_have_lost_slices && !self.has_caught_up
                || suffix.is_incomplete,
            // A replica that discards corrupt files continues in another file set.
            is_unused: self.log_recovery.has_original_disk
                && self.replica.file_set == FileSetId::default()
                && position.index == 0
                && !self.integrity.is_quarantined(),
            has_original_disk: self.log_recovery.has_original_disk,
            reserved_generation: self.log_recovery.reservation.0,
            suffix,
            reserving_attempt_id: self.log_recovery.reservation.1,
        })
    }
}

fn read_excerpt(
    log: &Log,
    file_system: &Arc<dyn FileSystem>,
    filter: &ExcerptFilter,
    cursor: ExcerptCursor,
    max_bytes: usize,
) -> Result<RecoveryReply> {
    let mut page = LogExcerpt::default();
    let records = cursor.log_position.into_iter().flat_map(|position| log.read_from(position));
    for record in records {
        let record = match record {
            // Another replica may have the rest.
            Err(error) if error.is_corruption() => break,
            result => result?,
        };
        if page.byte_count >= max_bytes {
            let next_cursor = Some(ExcerptCursor { log_position: Some(record.position), ..cursor });
            return Ok(RecoveryReply::Excerpt { cursor, page, next_cursor });
        }
        page.append_batch(filter, &decode_value(&record.payload));
    }
    let (hints, next_number) = read_hints(file_system, cursor.hint_file_number)?;
    let next_cursor =
        next_number.map(|hint_file_number| ExcerptCursor { log_position: None, hint_file_number });
    Ok(RecoveryReply::Excerpt { cursor, page: LogExcerpt { hints, ..page }, next_cursor })
}
