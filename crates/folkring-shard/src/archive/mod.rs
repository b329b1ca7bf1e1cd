//! Moves a shard's history to the archive, so that local disks stay bounded and a copy of a slot stays small.
//!
//! One replica at a time uploads what has accumulated, and then tells its peers where it is. They need not agree on
//! which: each announces whether it is uploading, and two uploads at once only waste space. The history stays on the
//! local disks until they reach `local_history_bytes`.
//!
//! An upload counts only if it is known to be in the archive: either it was written beside an [`anchor`], or a peer on
//! another machine has read it. The latter is for a shard's first upload, and no unmounted mount point is shared.
//!
//! A replica treats only revisions that it can no longer read at as archived. A backup or copy at any readable revision
//! can therefore refer to the archive without including a later transaction.

mod location;
mod open_offers;
pub mod reads;
mod upload;

use std::collections::{BTreeSet, VecDeque};
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use folkring_book::{Revision, Slot};
use folkring_history::anchor::check_anchor;
use folkring_history::catalog::{Archive, format_catalog_name};
use folkring_history::deleted_ids::DeletedIdTimes;
use folkring_history::ledger::ArchivedSlot;
use folkring_role::{Context, DiskLane};
use folkring_shard_state::state::{Horizons, ShardState};
use folkring_storage::Result;
use folkring_wire::batch::LogGeneration;
use folkring_wire::codec::encode_value;
use folkring_wire::map::REPLICA_COUNT;
use folkring_wire::{Instant, NodeId};
use serde::{Deserialize, Serialize};

use self::location::{check_peer_objects, create_check_object};
use self::upload::{Upload, UploadError};
use crate::ShardMessage;
use crate::disk_space::count_local_replicas;
use crate::history_jobs::HistoryOutcome;
use crate::integrity::list_peers;
use crate::pacing::StepPacer;
use crate::replica::{JobOutcome, Replica};

/// In `shard_tick`s: the interval of announcements, and the time for which one holds. The latter also separates the
/// turns of two replicas to start an upload, a failed step from its repetition, and two checks of the anchor.
const ANNOUNCEMENT_TICK_COUNT: u32 = 10;
const TURN_TICK_COUNT: u32 = 30;
/// An upload starts at this fraction of the replica's share of `local_history_bytes`, or at this many memtables. It
/// bounds what a rebuild, a slot move or a backup copies.
const UPLOADS_PER_LOCAL_LIMIT: u64 = 4;
const MAX_UPLOAD_MEMTABLE_COUNT: u64 = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ArchiveMessage {
    /// `revision_sum` adds the archived revisions of the owned slots. A peer with a higher sum replies with `Slots`.
    /// If the sum is 0, so does a peer with an unconfirmed upload.
    Announcement {
        revision_sum: u128,
        is_uploading: bool,
        /// The sender has created its object for the test of the [`location`].
        has_check_object: bool,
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

impl PeerSlots {
    fn new(state: &ShardState, slots: Vec<(Slot, ArchivedSlot)>) -> Self {
        let (horizons, deleted_ids) = (state.metadata.horizons.clone(), state.metadata.deleted_ids.clone());
        Self { log_index: state.position().index, horizons, deleted_ids, slots }
    }

    /// Such an upload can include transactions that the recovery of a lost log has dropped.
    fn is_of_earlier_generation(&self, state: &ShardState) -> bool {
        self.log_index < LogGeneration::from_index(state.position().index).first_index()
    }
}

pub enum ArchiveOutcome {
    UploadStep(Box<Upload>, std::result::Result<Option<Vec<(Slot, ArchivedSlot)>>, UploadError>),
    CatalogsRead(std::io::Result<Box<PeerSlots>>),
    AnchorChecked { has_check_object: bool, result: std::io::Result<()> },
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
    /// Set from a failed step of an upload until the next success.
    retry_at: Option<Instant>,
    /// A complete upload without an anchor. This replica records it after a peer has.
    unconfirmed_upload: Option<Box<PeerSlots>>,
    /// At most one of each peer, so that an unreadable upload does not displace the other peer's.
    peer_slots: VecDeque<(NodeId, Box<PeerSlots>)>,
    is_reading_catalogs: bool,
    has_unreadable_peer_upload: bool,
    /// `None` while a job checks the anchor.
    next_check_at: Option<Instant>,
    has_failed_check: bool,
    has_check_object: bool,
    /// The peers that have announced `has_check_object` since the last check.
    checked_peers: BTreeSet<NodeId>,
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

/// Returns the newest catalog that the replica relies on, or else the location's marker.
fn find_anchor_name(archive: &Archive, state: &ShardState) -> Option<String> {
    match state.ledger.coverage.slots.values().max_by_key(|archived| archived.revision) {
        Some(archived) => Some(format_catalog_name(archived.catalog_id)),
        None => archive.store.get_marker_name().map(str::to_owned),
    }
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
            retry_at: None,
            unconfirmed_upload: None,
            peer_slots: VecDeque::new(),
            is_reading_catalogs: false,
            has_unreadable_peer_upload: false,
            next_check_at: Some(Instant::default()),
            has_failed_check: false,
            has_check_object: false,
            checked_peers: BTreeSet::new(),
        }
    }

    pub fn is_failing(&self) -> bool {
        self.retry_at.is_some() || self.has_unreadable_peer_upload || self.has_failed_check
    }

    fn is_uploading(&self) -> bool {
        self.pacer.is_some() && self.retry_at.is_none()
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
            ArchiveMessage::Announcement { revision_sum, is_uploading, has_check_object } => {
                self.checked_peers.extend(has_check_object.then_some(from));
                let has_precedence =
                    find_turn(context, state, context.node_id) < find_turn(context, state, from);
                if is_uploading && !(self.is_uploading() && has_precedence) {
                    self.abandon_upload();
                }
                let reply = if revision_sum < compute_revision_sum(state) {
                    let slots = list_archived_slots(state).map(|(&slot, archived)| (slot, archived.clone()));
                    Some(Box::new(PeerSlots::new(state, slots.collect())))
                } else {
                    self.unconfirmed_upload.as_ref().filter(|_| revision_sum == 0).cloned()
                };
                if let Some(message) = reply.map(ArchiveMessage::Slots) {
                    context.send_message(from, ShardMessage::Archive(message).into());
                }
            }
            ArchiveMessage::Slots(mut peer) => {
                peer.slots.retain(|(slot, archived)| {
                    state.slots().held.contains(*slot)
                        && archived.revision > state.ledger.coverage.get_archived_revision(*slot)
                });
                if !peer.slots.is_empty() && self.peer_slots.iter().all(|(sender, _)| *sender != from) {
                    self.peer_slots.push_back((from, peer));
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
            let state = &replica.state;
            self.unconfirmed_upload.take_if(|upload| {
                compute_revision_sum(state) > 0
                    || upload.is_of_earlier_generation(state)
                    || !upload.slots.iter().any(|(slot, _)| state.slots().owned.contains(*slot))
            });
            self.begin_anchor_check(context, replica);
            self.read_peer_catalogs(context, replica);
            self.begin_upload(context, state, local_limit);
            let message = ArchiveMessage::Announcement {
                revision_sum: compute_revision_sum(state),
                is_uploading: self.is_uploading(),
                has_check_object: self.has_check_object,
            };
            for peer in list_peers(context, replica.state.shard_id) {
                context.send_message(peer, ShardMessage::Archive(message.clone()).into());
            }
        }
        self.advance_upload(context, replica)
    }

    /// Detects an outage while no upload is due, and an unconfirmed upload that a mount has covered.
    fn begin_anchor_check(&mut self, context: &mut Context, replica: &Replica) {
        if self.next_check_at.is_none_or(|time| context.now < time) {
            return;
        }
        let anchor_name = match &self.unconfirmed_upload {
            Some(upload) => {
                upload.slots.first().map(|(_, archived)| format_catalog_name(archived.catalog_id))
            }
            None => find_anchor_name(&self.archive, &replica.state),
        };
        self.next_check_at = None;
        let (store, node_id) = (self.archive.store.clone(), context.node_id);
        let peers = std::mem::take(&mut self.checked_peers);
        replica.run_job(context, DiskLane::ArchiveWrite, move || {
            let (has_check_object, result) = match anchor_name {
                Some(anchor_name) => (false, check_anchor(&*store, &anchor_name)),
                None => {
                    let result = create_check_object(&*store, node_id);
                    (result.is_ok(), result.and_then(|()| check_peer_objects(&*store, &peers)))
                }
            };
            JobOutcome::History(HistoryOutcome::Archive(ArchiveOutcome::AnchorChecked {
                has_check_object,
                result,
            }))
        });
    }

    /// A replica relies on a peer's upload only if it can read it, which also detects a location that is not shared.
    fn read_peer_catalogs(&mut self, context: &mut Context, replica: &Replica) {
        let state = &replica.state;
        if self.is_reading_catalogs {
            return;
        }
        self.peer_slots.retain(|(_, peer)| !peer.is_of_earlier_generation(state));
        // A peer repeats its upload after each announcement, until this replica has one that reaches as far.
        self.has_unreadable_peer_upload &= !self.peer_slots.is_empty();
        let is_ready = |(_, peer): &mut (NodeId, Box<PeerSlots>)| {
            peer.log_index <= state.position().index
                && peer.slots.iter().all(|(_, archived)| archived.revision <= state.offers.oldest_revision())
        };
        let Some((_, peer)) = self.peer_slots.pop_front_if(is_ready) else {
            if !self.peer_slots.is_empty() {
                // This replica is behind the peer's upload, so its own would add nothing.
                self.abandon_upload();
            }
            return;
        };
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
            || self.unconfirmed_upload.is_some()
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
            let upload = Upload::new(&self.archive, state, last_revision, xxhash_rust::xxh3::xxh3_128(&seed));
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
        let can_continue = upload.prepare_step(&replica.state, context.settings.shard_step_count.max(1));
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

    /// Call it before the failure makes [`Self::is_failing`] true.
    fn report_failure(&self, context: &mut Context, error: &std::io::Error) {
        context.count_event("shard_archive_failures");
        if !self.is_failing() {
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
            ArchiveOutcome::AnchorChecked { has_check_object, result } => {
                self.has_check_object = has_check_object;
                if let Err(error) = &result {
                    self.report_failure(context, error);
                    self.unconfirmed_upload.take_if(|_| error.kind() == ErrorKind::NotFound);
                }
                if let Some(state) = state.filter(|_| self.has_failed_check && result.is_ok()) {
                    state.loader.discard_failed_loads();
                }
                self.has_failed_check = result.is_err();
                self.next_check_at = Some(context.now + compute_turn_duration(context));
                return Ok(());
            }
            ArchiveOutcome::CatalogsRead(result) => {
                let peer = result.inspect_err(|error| self.report_failure(context, error)).ok();
                (self.is_reading_catalogs, self.has_unreadable_peer_upload) = (false, peer.is_none());
                let Some(peer) = peer else { return Ok(()) };
                *peer
            }
            ArchiveOutcome::UploadStep(upload, result) => {
                self.has_upload_job = false;
                match result {
                    Ok(Some(slots)) => {
                        context.count_event("shard_archive_uploads");
                        context.add_to_counter("shard_archive_uploaded_bytes", upload.count_uploaded_bytes());
                        if !upload.has_anchor {
                            self.unconfirmed_upload =
                                state.map(|state| Box::new(PeerSlots::new(state, slots)));
                            self.retry_at = None;
                            self.abandon_upload();
                            return Ok(());
                        }
                        PeerSlots { slots, ..PeerSlots::default() }
                    }
                    Err(UploadError::Local(error)) => {
                        self.abandon_upload();
                        return state.map_or(Ok(()), |_| Err(error));
                    }
                    result => {
                        if let Err(UploadError::Archive(error)) = &result {
                            self.report_failure(context, error);
                            if !upload.has_anchor && error.kind() == ErrorKind::NotFound {
                                // Its first object may be beneath a mount point, and never be readable again.
                                self.abandon_upload();
                            }
                        }
                        self.retry_at = result.is_err().then(|| context.now + compute_turn_duration(context));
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
