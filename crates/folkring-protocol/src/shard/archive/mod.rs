//! Moves a shard's history to the archive, so that local disks stay bounded and a copy of a slot stays small.
//!
//! One replica at a time uploads what has accumulated, and then tells its peers where it is. They need not agree on
//! which: each announces whether it is uploading, and two uploads at once only waste space. The history stays on the
//! local disks until they reach `local_history_bytes`.
//!
//! A replica treats only revisions that it can no longer read at as archived. A backup or copy at any readable revision
//! can therefore refer to the archive without including a later transaction.

pub mod catalog;
pub mod reads;
mod upload;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use folkring_book::{Revision, Slot};
use folkring_storage::Result;
use serde::{Deserialize, Serialize};

use self::catalog::Archive;
use self::upload::{Upload, UploadError};
use super::ShardMessage;
use super::disk_space::count_local_replicas;
use super::history::deleted_ids::DeletedIdTimes;
use super::history::ledger::ArchivedSlot;
use super::history_jobs::HistoryOutcome;
use super::integrity::list_peers;
use super::pacing::StepPacer;
use super::replica::{JobOutcome, Replica};
use super::state::{Horizons, ShardState};
use crate::codec::encode_value;
use crate::map::REPLICA_COUNT;
use crate::{Context, DiskLane, Instant, Message, NodeId};

/// In `shard_tick`s: the interval of announcements, and the time for which one holds. The latter also separates the
/// turns of two replicas to start an upload, and a failed step from its repetition.
const ANNOUNCEMENT_TICK_COUNT: u32 = 10;
const TURN_TICK_COUNT: u32 = 30;
/// An upload starts at this fraction of the replica's share of `local_history_bytes`, or at this many memtables. It
/// bounds what a rebuild, a slot move or a backup copies.
const UPLOADS_PER_LOCAL_LIMIT: u64 = 4;
const MAX_UPLOAD_MEMTABLE_COUNT: u64 = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ArchiveMessage {
    /// `revision_sum` adds the archived revisions of the owned slots. A peer with a higher sum replies with `Slots`.
    Announcement {
        revision_sum: u128,
        is_uploading: bool,
    },
    Slots(Box<PeerSlots>),
}

/// The archived slots of a peer that is at `log_index`, with what it may have deleted before it archived them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PeerSlots {
    log_index: u64,
    horizons: Horizons,
    deleted_ids: DeletedIdTimes,
    slots: Vec<(Slot, ArchivedSlot)>,
}

pub enum ArchiveOutcome {
    UploadStep(Box<Upload>, std::result::Result<Option<Vec<(Slot, ArchivedSlot)>>, UploadError>),
    CatalogsRead(std::io::Result<Box<PeerSlots>>),
}

pub struct Archiver {
    archive: Arc<Archive>,
    next_announcement_at: Instant,
    /// Since when an upload has been due while no peer announced one.
    due_since: Option<Instant>,
    /// `Some` during an upload. The upload itself is absent while a job has it.
    pacer: Option<StepPacer>,
    upload: Option<Box<Upload>>,
    has_upload_job: bool,
    peer_slots: Option<Box<PeerSlots>>,
    is_reading_catalogs: bool,
    /// Set from a failure until the next success.
    retry_at: Option<Instant>,
}

/// This replica's share of its machine's `local_history_bytes`.
fn compute_local_limit(context: &Context) -> u64 {
    context.settings.local_history_bytes / count_local_replicas(context)
}

/// The position of `node_id` in the order in which replicas start an upload. It differs by shard, to spread the work.
fn find_turn(context: &Context, state: &ShardState, node_id: NodeId) -> u32 {
    let replicas =
        context.map().shards.get(state.shard_id.index()).into_iter().flat_map(|shard| shard.replicas);
    let rank = replicas.into_iter().position(|replica| replica == node_id);
    rank.map_or(REPLICA_COUNT, |rank| (rank + state.shard_id.index()) % REPLICA_COUNT) as u32
}

fn list_archived_slots(state: &ShardState) -> impl Iterator<Item = (&Slot, &ArchivedSlot)> {
    state.ledger.coverage.slots.iter().filter(|(slot, _)| state.slots().owned.contains(**slot))
}

fn compute_revision_sum(state: &ShardState) -> u128 {
    list_archived_slots(state).map(|(_, archived)| u128::from(archived.revision.0)).sum()
}

/// Estimates the size of the runs' entries that are not archived, up to `last_revision`.
pub fn estimate_unarchived_bytes(state: &ShardState, last_revision: Revision) -> u64 {
    let first_revision = state.ledger.coverage.find_common_revision(&state.slots().owned).next();
    let estimate_bytes = |run: &folkring_storage::RunFile| {
        let revisions = run.revisions();
        let count =
            revisions.end.min(last_revision.next().0).saturating_sub(revisions.start.max(first_revision.0));
        (u128::from(run.extent().file_length) * u128::from(count)
            / u128::from(revisions.end - revisions.start)) as u64
    };
    state.history.list_data_runs().map(estimate_bytes).sum()
}

fn compute_turn_duration(context: &Context) -> Duration {
    context.settings.shard_tick() * TURN_TICK_COUNT
}

impl Archiver {
    pub fn new(archive: Arc<Archive>) -> Self {
        Self {
            archive,
            next_announcement_at: Instant::default(),
            due_since: None,
            pacer: None,
            upload: None,
            has_upload_job: false,
            peer_slots: None,
            is_reading_catalogs: false,
            retry_at: None,
        }
    }

    pub fn is_failing(&self) -> bool {
        self.retry_at.is_some()
    }

    pub fn abandon_upload(&mut self) {
        (self.pacer, self.upload, self.due_since) = (None, None, None);
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        state: &ShardState,
        from: NodeId,
        message: ArchiveMessage,
    ) {
        match message {
            ArchiveMessage::Announcement { revision_sum, is_uploading } => {
                let has_precedence =
                    find_turn(context, state, context.node_id) < find_turn(context, state, from);
                if is_uploading && (self.pacer.is_none() || self.is_failing() || !has_precedence) {
                    self.abandon_upload();
                }
                if revision_sum < compute_revision_sum(state) {
                    let slots = list_archived_slots(state)
                        .map(|(&slot, archived)| (slot, archived.clone()))
                        .collect();
                    let (log_index, horizons) = (state.position().index, state.metadata.horizons.clone());
                    let deleted_ids = state.metadata.deleted_ids.clone();
                    let message = ArchiveMessage::Slots(Box::new(PeerSlots {
                        log_index,
                        horizons,
                        deleted_ids,
                        slots,
                    }));
                    context.send_message(from, Message::Shard(ShardMessage::Archive(message)));
                }
            }
            ArchiveMessage::Slots(mut peer) => {
                peer.slots.retain(|(slot, archived)| {
                    state.slots().held.contains(*slot)
                        && archived.revision > state.ledger.coverage.get_archived_revision(*slot)
                });
                if !peer.slots.is_empty() {
                    self.abandon_upload();
                    self.peer_slots.get_or_insert(peer);
                }
            }
        }
    }

    /// Call it only while the replica is trusted. The replica's tick causes the polls.
    pub fn poll(&mut self, context: &mut Context, replica: &mut Replica) -> Result<()> {
        if context.now >= self.next_announcement_at {
            self.next_announcement_at = context.now + context.settings.shard_tick() * ANNOUNCEMENT_TICK_COUNT;
            let local_limit = compute_local_limit(context);
            replica.maintenance.local_history_limit = Some(local_limit);
            self.read_peer_catalogs(context, replica);
            self.begin_upload(context, &replica.state, local_limit);
            let is_uploading = self.pacer.is_some() && !self.is_failing();
            let message = ArchiveMessage::Announcement {
                revision_sum: compute_revision_sum(&replica.state),
                is_uploading,
            };
            for peer in list_peers(context, replica.state.shard_id) {
                context.send_message(peer, Message::Shard(ShardMessage::Archive(message.clone())));
            }
        }
        self.advance_upload(context, replica)
    }

    /// A replica relies on a peer's upload only if it can read it, which also detects a location that is not shared.
    fn read_peer_catalogs(&mut self, context: &mut Context, replica: &Replica) {
        let state = &replica.state;
        let is_ready = |peer: &mut Box<PeerSlots>| {
            !self.is_reading_catalogs
                && peer.log_index <= state.position().index
                && peer.slots.iter().all(|(_, archived)| archived.revision <= state.offers.oldest_revision())
        };
        let Some(peer) = self.peer_slots.take_if(is_ready) else { return };
        self.is_reading_catalogs = true;
        let archive = self.archive.clone();
        replica.run_job(context, DiskLane::ArchiveWrite, move || {
            let catalog_ids: BTreeSet<_> =
                peer.slots.iter().map(|(_, archived)| archived.catalog_id).collect();
            let result =
                catalog_ids.into_iter().try_for_each(|catalog_id| archive.read_catalog(catalog_id).map(drop));
            JobOutcome::History(HistoryOutcome::Archive(ArchiveOutcome::CatalogsRead(result.map(|()| peer))))
        });
    }

    fn begin_upload(&mut self, context: &mut Context, state: &ShardState, local_limit: u64) {
        let last_revision = state.offers.oldest_revision();
        let threshold = (local_limit / UPLOADS_PER_LOCAL_LIMIT)
            .min(MAX_UPLOAD_MEMTABLE_COUNT * context.settings.shard_memtable_bytes as u64);
        if self.pacer.is_some()
            || self.has_upload_job
            || !state.slots().has_owned_slots()
            || state.slots().owned.iter().next().is_none()
            || estimate_unarchived_bytes(state, last_revision) <= threshold
        {
            self.due_since = None;
            return;
        }
        let delay = compute_turn_duration(context) * (1 + find_turn(context, state, context.node_id));
        if context.now >= *self.due_since.get_or_insert(context.now) + delay {
            let seed = encode_value(&(
                context.node_id,
                context.incarnation,
                context.now.0,
                context.wall_clock,
                state.position(),
            ));
            let upload =
                Upload::new(self.archive.clone(), state, last_revision, xxhash_rust::xxh3::xxh3_128(&seed));
            (self.upload, self.pacer) = (Some(Box::new(upload)), Some(StepPacer::new(state, false)));
        }
    }

    fn advance_upload(&mut self, context: &mut Context, replica: &Replica) -> Result<()> {
        let Some(pacer) = self.pacer.as_mut().filter(|_| self.upload.is_some()) else { return Ok(()) };
        if self.retry_at.is_some_and(|time| context.now < time) {
            return Ok(());
        }
        let is_urgent = replica.maintenance.needs_eviction || replica.maintenance.disk_space.is_low;
        let Some(entry_count) = pacer.try_begin_step(context, &replica.state, is_urgent) else {
            return Ok(());
        };
        let mut upload = self.upload.take().expect("no job has the upload");
        let can_continue = upload.prepare_step(&replica.state);
        if !matches!(can_continue, Ok(true)) {
            self.abandon_upload();
            return can_continue.map(drop);
        }
        self.has_upload_job = true;
        replica.run_job(context, DiskLane::ArchiveWrite, move || {
            let result = upload.run_step(entry_count);
            JobOutcome::History(HistoryOutcome::Archive(ArchiveOutcome::UploadStep(upload, result)))
        });
        Ok(())
    }

    fn record_failure(&mut self, context: &mut Context, error: &std::io::Error) {
        context.count_event("shard_archive_failures");
        if self.retry_at.replace(context.now + compute_turn_duration(context)).is_none() {
            tracing::warn!(%error, "the history archive failed; history stays on the local disk until it works again");
        }
    }

    /// `state` is `None` if the replica has been replaced since the job began, or is not trusted.
    pub fn handle_outcome(
        &mut self,
        context: &mut Context,
        state: Option<&mut ShardState>,
        outcome: ArchiveOutcome,
    ) -> Result<()> {
        let PeerSlots { slots, horizons, deleted_ids, .. } = match outcome {
            ArchiveOutcome::CatalogsRead(result) => {
                self.is_reading_catalogs = false;
                match result {
                    Ok(peer) => *peer,
                    Err(error) => {
                        self.record_failure(context, &error);
                        return Ok(());
                    }
                }
            }
            ArchiveOutcome::UploadStep(upload, result) => {
                self.has_upload_job = false;
                match result {
                    Ok(Some(slots)) => {
                        context.count_event("shard_archive_uploads");
                        context.add_to_counter("shard_archive_uploaded_bytes", upload.count_uploaded_bytes());
                        PeerSlots { slots, ..PeerSlots::default() }
                    }
                    Err(UploadError::Local(error)) => {
                        self.abandon_upload();
                        return state.map_or(Ok(()), |_| Err(error));
                    }
                    result => {
                        match result {
                            Err(UploadError::Archive(error)) => self.record_failure(context, &error),
                            _ => self.retry_at = None,
                        }
                        self.upload = self.pacer.is_some().then_some(upload);
                        return Ok(());
                    }
                }
            }
        };
        self.retry_at = None;
        self.abandon_upload();
        if let Some(state) = state {
            state.metadata.horizons.merge(horizons);
            state.metadata.deleted_ids.merge(deleted_ids);
            for (slot, archived) in
                slots.into_iter().filter(|(slot, _)| state.metadata.slots.held.contains(*slot))
            {
                state.ledger.coverage.record_slot(slot, archived);
            }
        }
        Ok(())
    }
}
