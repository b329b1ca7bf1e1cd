//! The replicated state of one shard at one log position.

mod stored_horizons;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use folkring_book::store::OfferStore;
use folkring_book::{Revision, Slot, UnixMillis};
use folkring_history::deleted_ids::DeletedIdTimes;
use folkring_history::ledger::Ledger;
use folkring_history::reader::HistoryReader;
use folkring_storage::HistoryStore;
use folkring_wire::ShardId;
use folkring_wire::batch::Position;
use folkring_wire::map::TimeFloors;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::stored_horizons::StoredHorizons;
use crate::loader::HistoryLoader;
use crate::slots::SlotOwnership;

/// No revision has these bits.
const EPOCH_START_FLAG: u64 = 0b10 << 62;
const TIME_BOUNDARY_FLAG: u64 = 0b11 << 62;

/// The parts of the history that are missing on purpose.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "StoredHorizons", into = "StoredHorizons")]
pub struct Horizons {
    /// UUIDv7 ids before this time may be deleted, and are not executed. The log can also lower it.
    pub id_time: UnixMillis,
    /// Fills, receipts and closed offers before this time may be deleted. Only the log advances it beyond
    /// [`TimeFloors::get_min_fill_horizon`].
    pub fill_time: UnixMillis,
    /// Receipts up to this revision may have been deleted.
    pub receipt_revision: Revision,
    /// For each earlier epoch, the revision after which its transactions were abandoned. Also the first revision
    /// of each later epoch, with [`EPOCH_START_FLAG`]; release 0.1.0 did not record those. Also each revision
    /// after which the log time may have decreased, with [`TIME_BOUNDARY_FLAG`].
    pub restored_revisions: BTreeSet<Revision>,
    /// `fill_time` applies to the times that these compute, not to an entry's own.
    pub time_floors: TimeFloors,
}

impl Horizons {
    pub fn merge(&mut self, other: Self) {
        // A replica that has an id horizon follows the log, which may have lowered it since `other` was read.
        if self.id_time == 0 {
            self.id_time = other.id_time;
        }
        self.receipt_revision = self.receipt_revision.max(other.receipt_revision);
        self.restored_revisions.extend(other.restored_revisions);
        self.time_floors.merge_floors(&other.time_floors);
        self.fill_time = self.fill_time.max(self.time_floors.get_min_fill_horizon());
    }

    /// Returns a predicate of an entry's revision and log time, which is true if `fill_horizon` has not expired it.
    pub fn build_retention_filter(
        &self,
        fill_horizon: UnixMillis,
    ) -> impl Fn(Revision, UnixMillis) -> bool + use<> {
        let floors = self.time_floors.clone();
        move |revision, log_time| floors.compute_retention_time(revision, log_time) >= fill_horizon
    }

    /// Records that the history ends at `last_revision` and continues in `epoch`.
    pub fn record_epoch_change(&mut self, last_revision: Revision, epoch: u32) {
        let first_revision = Revision::from_epoch(epoch);
        assert!(last_revision < first_revision, "epoch {epoch} does not follow revision {last_revision}");
        self.restored_revisions.extend([last_revision, Revision(first_revision.0 | EPOCH_START_FLAG)]);
    }

    /// Records that transactions after `revision` may have an earlier log time than those up to it.
    pub fn record_time_boundary(&mut self, revision: Revision) {
        self.restored_revisions.insert(Revision(revision.0 | TIME_BOUNDARY_FLAG));
    }

    /// The revisions after which the log time may have decreased. A restored cluster starts from its own clocks.
    pub fn list_time_boundaries(&self) -> BTreeSet<u64> {
        let epoch_ends = self.restored_revisions.range(..Revision(EPOCH_START_FLAG));
        let revisions = epoch_ends.chain(self.restored_revisions.range(Revision(TIME_BOUNDARY_FLAG)..));
        revisions.map(|revision| revision.0 & !TIME_BOUNDARY_FLAG).collect()
    }

    /// Returns the first position at or after `revision` from which receipts can be followed. A consumer at
    /// an abandoned position may have settled loops that this cluster does not have.
    pub fn find_receipt_position(&self, revision: Revision) -> Revision {
        self.receipt_revision.max(self.skip_abandoned_revisions(revision))
    }

    /// The revision at which the history of `revision`'s epoch ends, which is lower if a restore has abandoned `revision`.
    /// `None` for the current epoch.
    pub fn find_restored_revision(&self, revision: Revision) -> Option<Revision> {
        let mut ends = self.restored_revisions.range(..Revision(EPOCH_START_FLAG)).copied();
        match self.skip_abandoned_revisions(revision) > revision {
            true => ends.rfind(|&end| end < revision),
            false => ends.find(|&end| end >= revision),
        }
    }

    fn skip_abandoned_revisions(&self, revision: Revision) -> Revision {
        let flag = Revision(EPOCH_START_FLAG);
        let Some(&end) = self.restored_revisions.range(..revision.min(flag)).next_back() else {
            return revision;
        };
        let next_end = self.restored_revisions.range(end.next()..flag).next().unwrap_or(&flag);
        let next_start = (self.restored_revisions.range(flag..Revision(TIME_BOUNDARY_FLAG)))
            .map(|flagged| Revision(flagged.0 - EPOCH_START_FLAG))
            .find(|start| end < *start && start <= next_end)
            .unwrap_or(Revision::from_epoch(end.epoch() + 1));
        revision.max(next_start)
    }
}

/// Everything but the offers and the history.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StateMetadata {
    pub position: Position,
    pub log_time: UnixMillis,
    pub slots: SlotOwnership,
    pub horizons: Horizons,
    /// A checkpoint stores it in a record of its own.
    #[serde(skip)]
    pub deleted_ids: DeletedIdTimes,
    /// That of the last map up to `position`. It selects the rules on which replicas must agree, and has its own record too.
    #[serde(skip)]
    pub cluster_version: folkring_wire::version::ClusterVersion,

    /// Only release 0.1.0 used it.
    pub permanent_id_counts: FxHashMap<Slot, u64>,
}

#[derive(Debug)]
pub struct ShardState {
    pub shard_id: ShardId,
    pub metadata: StateMetadata,
    pub offers: OfferStore,
    pub history: HistoryStore,
    pub loader: HistoryLoader,
    pub ledger: Ledger,
    /// It describes only this replica's files, so it is not in `metadata`, which a rebuild inherits.
    pub copied_revisions: CopiedRevisions,
    /// The results without an id time that were applied or imported since the state was opened.
    pub added_permanent_id_count: u64,
    /// Slots were dropped, and their disk space is freed only by a checkpoint.
    pub has_dropped_slots: bool,
    /// A replay has reached transactions whose data entries are already in a run. It restores their hashes later.
    pub is_history_stored: bool,
    /// The newest log time of a replica from which slots were copied.
    pub imported_log_time: UnixMillis,
    /// Of the last slices that were applied or replayed. They show a log recovery which entries have committed.
    pub recent_positions: VecDeque<Position>,
    /// The first index and the number of each term, in ascending order.
    pub term_starts: Vec<(u64, u64)>,
}

impl ShardState {
    pub fn new(
        shard_id: ShardId,
        mut metadata: StateMetadata,
        offers: OfferStore,
        mut history: HistoryStore,
        ledger: Ledger,
    ) -> Self {
        history.mark_revision(metadata.position.revision.0);
        metadata.slots.reset_at(metadata.position.revision);
        metadata.permanent_id_counts.clear();
        Self {
            shard_id,
            metadata,
            offers,
            history,
            ledger,
            copied_revisions: CopiedRevisions::new(),
            added_permanent_id_count: 0,
            recent_positions: VecDeque::new(),
            term_starts: Vec::new(),
            loader: HistoryLoader::default(),
            has_dropped_slots: false,
            is_history_stored: false,
            imported_log_time: 0,
        }
    }

    pub fn position(&self) -> Position {
        self.metadata.position
    }

    pub fn revision(&self) -> Revision {
        self.metadata.position.revision
    }

    /// No entry in the memtables is newer, unless the log time was set back.
    pub fn get_flush_time(&self) -> UnixMillis {
        self.apply_time_floors(self.metadata.log_time.max(self.imported_log_time))
    }

    /// The retention time of the newest entry, if that has `log_time`.
    pub fn apply_time_floors(&self, log_time: UnixMillis) -> UnixMillis {
        self.metadata.horizons.time_floors.compute_retention_time(self.revision(), log_time)
    }

    /// The runs and the archive hold all history before this revision.
    pub fn get_flushed_revision_end(&self) -> u64 {
        self.history.get_first_unflushed_revision().unwrap_or(u64::MAX).min(self.revision().next().0)
    }

    pub fn slots(&self) -> &SlotOwnership {
        &self.metadata.slots
    }

    /// Covers the owned slots' open and closed offers, fills, receipts, and results of ids without a time.
    pub fn compute_hash(&self) -> u64 {
        let owned = &self.slots().owned;
        let history_hash = self.ledger.hashes.compute_hash(owned, self.metadata.horizons.fill_time);
        self.offers.compute_hash(owned.iter()).wrapping_add(history_hash)
    }

    pub fn create_history_reader(&self) -> HistoryReader {
        HistoryReader {
            local: self.history.create_view(),
            coverage: self.ledger.coverage.clone(),
            archive: None,
        }
    }

    /// The slots' history entries stay until a compaction. They are committed facts, so they remain true
    /// if a slot returns.
    pub fn clear_slots(&mut self, slots: &[Slot]) {
        self.offers.clear_slots(slots);
        slots.iter().for_each(|slot| self.ledger.hashes.0[slot.index()] = Default::default());
    }
}

/// For slots that are required but not held: the revisions of which the local runs have the whole history.
pub type CopiedRevisions = BTreeMap<Slot, Range<u64>>;

#[cfg(test)]
mod tests {
    use folkring_book::epoch::build_restore_epoch;

    use super::*;

    #[test]
    fn receipt_positions_of_other_continuations_are_abandoned() {
        let add_count = |epoch, count| Revision(Revision::from_epoch(epoch).0 + count);
        let (second_epoch, third_epoch) = (build_restore_epoch(5, 9), build_restore_epoch(9, 2));
        // Release 0.1.0 restored revision 10 into epoch 1.
        let mut horizons = Horizons { restored_revisions: [Revision(10)].into(), ..Horizons::default() };
        horizons.record_epoch_change(add_count(1, 20), second_epoch);
        horizons.record_epoch_change(add_count(second_epoch, 0), third_epoch);
        for (epoch, count) in [(0, 0), (0, 10), (1, 0), (1, 20), (second_epoch, 0), (third_epoch, 7)] {
            assert_eq!(horizons.find_receipt_position(add_count(epoch, count)), add_count(epoch, count));
        }
        let restored_revisions = [(0, 3), (0, 11), (1, 0), (1, 21), (third_epoch, 0)]
            .map(|(epoch, count)| horizons.find_restored_revision(add_count(epoch, count)));
        let [first, second] = [Revision(10), add_count(1, 20)].map(Some);
        assert_eq!(restored_revisions, [first, first, second, second, None]);
        for (epoch, count, expected_epoch) in [
            (0, 11, 1),
            (1, 21, second_epoch),
            (3, 1, second_epoch),
            (build_restore_epoch(5, 8), 1, second_epoch),
            (second_epoch, 1, third_epoch),
        ] {
            assert_eq!(horizons.find_receipt_position(add_count(epoch, count)), add_count(expected_epoch, 0));
        }
        assert_eq!(horizons.find_receipt_position(Revision(u64::MAX)), Revision(u64::MAX));
    }
}
