//! Builds the shards of a new cluster from a backup and the log after it, without running a node.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use folkring_book::store::{InvariantError, OfferStore};
use folkring_book::{Revision, Slot, UnixMillis};
use folkring_history::catalog::Archive;
use folkring_history::keys::Table;
use folkring_shard_state::checkpoint::{CheckpointFile, CheckpointScan, CheckpointSummary};
use folkring_shard_state::export::{ChunkItem, SlotRecord, decode_chunk, is_permanent_result};
use folkring_shard_state::history_pass::recompute_hashes;
use folkring_shard_state::state::ShardState;
use folkring_storage::{FileSystem, LogPosition, ObjectStore, RunFile, StorageError};
use folkring_wire::batch::{CommittedBatch, Control, Position, TransactionReader, TransactionWriter};
use folkring_wire::map::SlotSet;
use folkring_wire::{ClusterMap, Settings, ShardId};
use serde::{Deserialize, Serialize};
use thiserror::Error;

use crate::directory::Directory;
use crate::recovery::{flush_history, open_history};
use crate::replica::FileSetId;

#[derive(Debug, Error)]
pub enum RestoreError {
    #[error("the backup is inconsistent: {0}")]
    Invariant(#[from] InvariantError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(
        "the backup refers to archived history; give the location of the cluster's history archive with --archive"
    )]
    ArchiveMissing,
    #[error("the backup refers to history that cannot be read at the --archive location: {0}")]
    ArchiveUnreadable(StorageError),
    #[error(
        "the backup refers to damaged history at the --archive location: {0}; repair that object, or pass \
         --skip-archive-checksums for a cluster whose reads of the damaged history fail"
    )]
    ArchiveCorrupt(StorageError),
}

const ARCHIVE_READER_COUNT: usize = 8;
const ARCHIVE_READ_BYTES: usize = 4 << 20;

/// Describes the state of any set of slots, whatever shards hold them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateDigest {
    pub offer_count: u64,
    /// The sum of the open offers' hashes and the number of unarchived results whose ids have no time.
    pub state_hash: u64,
}

impl StateDigest {
    /// Adds one chunk of a `ScanTable::Backup` scan.
    pub fn add_chunk(&mut self, chunk: &[u8]) {
        for item in decode_chunk(chunk) {
            self.merge(match item {
                ChunkItem::OpenOffer(record) => Self { offer_count: 1, state_hash: record.compute_hash() },
                ChunkItem::Other(SlotRecord::Format2History {
                    table: Table::Results, id_time: None, ..
                }) => Self { offer_count: 0, state_hash: 1 },
                ChunkItem::Other(SlotRecord::History(entry)) if is_permanent_result(&entry.as_entry()) => {
                    Self { offer_count: 0, state_hash: 1 }
                }
                _ => continue,
            });
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.offer_count += other.offer_count;
        self.state_hash = self.state_hash.wrapping_add(other.state_hash);
    }
}

/// The log time at which a replica exported `chunk`, and the revisions after which the log time may have decreased. Only
/// the last chunks of a slot state them.
pub fn find_export_times(chunk: &[u8]) -> Option<(UnixMillis, BTreeSet<u64>)> {
    decode_chunk(chunk).find_map(|item| match item {
        ChunkItem::Other(
            SlotRecord::Horizons { log_time, horizons, .. }
            | SlotRecord::Format2Horizons { log_time, horizons },
        ) => Some((log_time, horizons.list_time_boundaries())),
        _ => None,
    })
}

/// Import every chunk, apply any log, then call [`Self::write_checkpoints`]. Open offers stay in memory
/// until then; history goes to disk as it arrives.
pub struct ClusterRestore {
    map: Arc<ClusterMap>,
    step_count: usize,
    shards: Vec<(ShardState, Arc<dyn FileSystem>)>,
    /// For each shard, the slots that the log changes. Empty if it changes all.
    log_slots: Vec<SlotSet>,
    archive: Option<Archive>,
    /// Of the archived history, only the lengths and the footers are checked.
    pub skips_archive_checksums: bool,
    /// Of the last batch that was applied.
    log_time: Option<UnixMillis>,
}

impl ClusterRestore {
    /// `directories` has one empty replica directory for each shard of `map`.
    pub fn new(
        map: Arc<ClusterMap>,
        settings: &Settings,
        directories: Vec<Arc<dyn FileSystem>>,
    ) -> Result<Self, RestoreError> {
        assert!(map.epoch > 0 && directories.len() == map.shards.len());
        let mut shards = Vec::new();
        for (shard_id, directory) in (0..).map(ShardId).zip(directories) {
            let file_system = Directory(directory).open_file_set(FileSetId(0));
            let mut summary = CheckpointSummary::default();
            summary.metadata.position = Position::from_epoch(map.epoch);
            summary.metadata.cluster_version = map.cluster_version();
            summary.metadata.slots.assign_restored_slots(&map, shard_id);
            let history = open_history(settings, &file_system, &summary)?;
            let offers = OfferStore::default();
            shards.push((
                ShardState::new(shard_id, summary.metadata, offers, history, summary.ledger),
                file_system,
            ));
        }
        Ok(Self {
            map,
            step_count: settings.shard_step_count,
            shards,
            log_slots: Vec::new(),
            archive: None,
            skips_archive_checksums: false,
            log_time: None,
        })
    }

    pub fn import_chunk(&mut self, slot: Slot, chunk: &[u8]) -> Result<(), RestoreError> {
        let (state, file_system) = &mut self.shards[self.map.get_slot_owner(slot).index()];
        state.import_chunk(slot, chunk)?;
        flush_full_memtable(state, &**file_system)
    }

    /// Limits later calls of [`Self::apply_batch`] to `slots`, so that those can catch up with slots that were
    /// copied at a later revision.
    pub fn select_log_slots(&mut self, slots: &SlotSet) {
        self.log_slots = vec![SlotSet::default(); self.shards.len()];
        slots.iter().for_each(|slot| self.log_slots[self.map.get_slot_owner(slot).index()].insert(slot));
    }

    /// Adds a [time floor](folkring_wire::map::TimeFloors) of the source. A backup's log has no maps, which would supply it.
    pub fn add_time_floor(&mut self, after_revision: Revision, time: UnixMillis) {
        for (state, _) in &mut self.shards {
            state.metadata.horizons.time_floors.add_floor(after_revision, time);
        }
    }

    /// Applies the transactions of a whole `batch` that are after `after_revision`, up to `last_revision`.
    pub fn apply_batch(
        &mut self,
        batch: &CommittedBatch,
        after_revision: Revision,
        last_revision: Revision,
    ) -> Result<(), RestoreError> {
        // Each shard's slice, and the revision of its last transaction.
        let mut slices = vec![(TransactionWriter::default(), Revision(0)); self.shards.len()];
        let mut reader = TransactionReader::new(&batch.transactions);
        while let Some((record, slots)) = reader.take_record() {
            for slot in slots.filter(|_| record.revision <= last_revision) {
                let (slice, revision) = &mut slices[self.map.get_slot_owner(slot).index()];
                if std::mem::replace(revision, record.revision) != record.revision {
                    slice.append_record(&record);
                }
            }
        }
        // A snapshot does not state the time of its last transaction.
        let is_time_boundary = self.log_time.replace(batch.log_time).is_none_or(|time| batch.log_time < time);
        for (index, ((state, file_system), (slice, _))) in self.shards.iter_mut().zip(slices).enumerate() {
            let slice = CommittedBatch { transactions: slice.into_bytes(), control: None, ..*batch };
            state.apply_transactions(&slice, self.log_slots.get(index), after_revision)?;
            // Nothing reads an earlier revision, and the history has the closed offers.
            state.offers.mark_revision(batch.position.revision.min(last_revision), 0);
            while state.offers.collect_garbage(0, None) {}
            if is_time_boundary {
                state.metadata.horizons.record_time_boundary(batch.previous.revision);
            }
            if let Some(Control::FillHorizon(horizon)) = batch.control {
                state.ledger.deletion_horizon = state.ledger.deletion_horizon.max(horizon);
            }
            state.metadata.log_time = state.metadata.log_time.max(batch.log_time);
            flush_full_memtable(state, &**file_system)?;
        }
        Ok(())
    }

    pub fn compute_digest(&self) -> StateDigest {
        let mut digest = StateDigest::default();
        for (state, _) in &self.shards {
            digest.merge(StateDigest {
                offer_count: state.offers.open_count() as u64,
                state_hash: state
                    .offers
                    .compute_hash(state.slots().owned.iter())
                    .wrapping_add(state.added_permanent_id_count),
            });
        }
        digest
    }

    /// Makes [`Self::write_checkpoints`] accept a backup that refers to history in `store`.
    pub fn set_archive(&mut self, store: Arc<dyn ObjectStore>) {
        self.archive = Some(Archive::new(store));
    }

    /// A cluster that cannot read its archive would lack old fills and results.
    fn check_archive(&self) -> Result<(), RestoreError> {
        let slots = self.shards.iter().flat_map(|(state, _)| state.ledger.coverage.slots.values());
        let catalog_ids = BTreeSet::from_iter(slots.map(|archived| archived.catalog_id));
        if catalog_ids.is_empty() {
            return Ok(());
        }
        let archive = self.archive.as_ref().ok_or(RestoreError::ArchiveMissing)?;
        let segments = archive.check_segments(catalog_ids).map_err(RestoreError::ArchiveUnreadable)?;
        if self.skips_archive_checksums {
            return Ok(());
        }
        verify_segments(segments).map_err(|error| match error.is_corruption() {
            true => RestoreError::ArchiveCorrupt(error),
            false => RestoreError::ArchiveUnreadable(error),
        })
    }

    /// `revision` is the last one that was restored.
    pub fn write_checkpoints(self, revision: Revision) -> Result<(), RestoreError> {
        self.check_archive()?;
        // The source's shards were copied at different times, and each may have deleted what precedes its horizon.
        let fill_horizon =
            self.shards.iter().map(|(state, _)| state.ledger.deletion_horizon).max().unwrap_or(0);
        for (mut state, file_system) in self.shards {
            let horizons = &mut state.metadata.horizons;
            horizons.time_floors.add_restored_horizon(revision, fill_horizon);
            horizons.fill_time = horizons.time_floors.get_min_fill_horizon();
            horizons.record_epoch_change(revision, self.map.epoch);
            // Compactions also delete what the horizons of earlier restores had expired.
            let restored_horizons = horizons.time_floors.list_restored_horizons();
            state.ledger.deletion_horizon = restored_horizons.map(|(_, horizon)| horizon).max().unwrap_or(0);
            state.offers.expire_before(state.metadata.position.revision);
            flush_history(&mut state)?;
            recompute_hashes(&mut state)?;
            let mut scan = CheckpointScan::new(&state, LogPosition::default());
            let mut file = CheckpointFile::new(&file_system);
            while !scan.is_complete() {
                file.write_record(&scan.encode_next_record(&state, self.step_count))?;
            }
            file.commit(&scan.summary)?;
        }
        Ok(())
    }
}

fn verify_segments(segments: Vec<RunFile>) -> Result<(), StorageError> {
    let queue = Mutex::new(segments);
    let lock_queue = || queue.lock().expect("no thread panics while it holds the lock");
    let verify_queued_segments = || {
        std::iter::from_fn(|| lock_queue().pop())
            .try_for_each(|segment| segment.verify_records(ARCHIVE_READ_BYTES))
            .inspect_err(|_| lock_queue().clear())
    };
    std::thread::scope(|scope| {
        let threads = [(); ARCHIVE_READER_COUNT].map(|()| scope.spawn(verify_queued_segments));
        threads.into_iter().try_for_each(|thread| thread.join().expect("no reader has panicked"))
    })
}

fn flush_full_memtable(state: &mut ShardState, file_system: &dyn FileSystem) -> Result<(), RestoreError> {
    if state.history.needs_flush() {
        state.history.flush_and_merge(state.get_flush_time())?;
        for name in state.history.take_obsolete_files(&Default::default()) {
            file_system.remove_file(&name).map_err(StorageError::from)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use folkring_book::{MemberId, OfferId, OfferIdentity, OfferStatus, Want};
    use folkring_storage::MemoryFileSystem;

    use super::*;
    use folkring_test_support::log::encode_batch;
    use folkring_topology::{TopologyOptions, plan_cluster};
    use folkring_wire::batch::{Change, Detail, LoggedTerms, Transaction};
    use folkring_wire::codec::encode_value;

    #[test]
    fn restore_frees_closed_offers_while_it_applies_the_log() {
        const OFFER_COUNT: u64 = 10_000;
        let options = TopologyOptions { shard_count: Some(1), ..Default::default() };
        let map = ClusterMap { epoch: 1, ..plan_cluster(vec![Default::default(); 3], &options).unwrap() };
        let directory = Arc::new(MemoryFileSystem::new(0));
        let mut restore = ClusterRestore::new(map.into(), &Settings::default(), vec![directory]).unwrap();
        let member_id = MemberId(1);
        let identity = encode_value(&OfferIdentity { member_id, ..Default::default() });
        let wants =
            encode_value(&vec![Want { good: folkring_book::Good(1), limit_give: 1, limit_receive: 1 }]);
        let terms = LoggedTerms {
            lot_size: 1,
            minimum_fill: 0,
            expires_at: None,
            identity: &identity,
            wants: &wants,
        };
        let offer_ids = Vec::from_iter(
            (0..OFFER_COUNT).map(|index| OfferId::new(Revision(2 * index + 1), member_id.slot())),
        );
        // Each batch posts and cancels one offer, one second after the previous batch.
        for (&offer_id, time_s) in offer_ids.iter().zip(1..) {
            let revision = offer_id.post_revision();
            let build_transaction = |revision, previous_version, status, detail| {
                let change = Change {
                    offer_id,
                    previous_version,
                    quantity: 1,
                    filled_quantity: 0,
                    fill_quantity: 0,
                    status,
                };
                Transaction { revision, request: None, changes: [change][..].into(), detail }
            };
            let transactions = [
                build_transaction(revision, Revision(0), OfferStatus::Open, Detail::Terms(terms)),
                build_transaction(revision.next(), revision, OfferStatus::Cancelled, Detail::CloseOffers),
            ];
            let batch = CommittedBatch { log_time: time_s * 1_000, ..encode_batch(&transactions, time_s) };
            restore.apply_batch(&batch, Revision(0), revision.next()).unwrap();
        }
        assert_eq!(restore.compute_digest().offer_count, 0);
        let offers = &restore.shards[0].0.offers;
        let retained_count = offer_ids.iter().filter_map(|&offer_id| offers.get_offer(offer_id)).count();
        assert!(
            retained_count <= offer_ids.len() / 10,
            "{retained_count} of {OFFER_COUNT} closed offers remain in memory"
        );
    }
}
