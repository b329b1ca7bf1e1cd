//! Reads a replica's history once, in steps, and recomputes the hashes of its ledger.
//!
//! A pass can take days, and a snapshot of that age would keep every merged file on the disk. The pass therefore
//! divides the revisions into windows, and takes a snapshot of only the runs of one window at a time.

use std::ops::RangeInclusive;

use folkring_book::{Revision, SLOT_COUNT};
use folkring_history::keys::parse_key;
use folkring_history::ledger::SlotHashes;
use folkring_history::reader::{find_window_end, overlaps_revisions};
use folkring_storage::{HistoryEntry, HistoryView, MergeCursor, Result, RunFamily, StorageError};
use folkring_wire::map::SlotSet;

use crate::state::ShardState;

#[derive(Debug)]
struct Window {
    view: HistoryView,
    revisions: RangeInclusive<u64>,
    cursor: Option<MergeCursor>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PassStatus {
    Running,
    Complete,
    /// A slot has left the replica, or some of its history has left the disk.
    Obsolete,
}

#[derive(Debug)]
pub struct HistoryPass {
    pub slots: SlotSet,
    /// By slot, the revision up to which the archive accounts for it. `u64::MAX` for other slots.
    archived_revisions: Vec<u64>,
    remaining_revisions: RangeInclusive<u64>,
    window: Option<Window>,
    expected_hashes: SlotHashes,
    /// Of the archived entries and of those that have been read.
    pub hashes: SlotHashes,
}

impl HistoryPass {
    /// `slots` must be held, and archived at least up to the revision before `first_revision`.
    pub fn new(state: &ShardState, slots: SlotSet, first_revision: Revision) -> Self {
        let (mut archived_revisions, mut hashes) = (vec![u64::MAX; SLOT_COUNT], SlotHashes::default());
        for slot in slots.iter() {
            let archived = state.ledger.coverage.slots.get(&slot);
            (archived_revisions[slot.index()], hashes.0[slot.index()]) =
                archived.map(|archived| (archived.revision.0, archived.hashes.clone())).unwrap_or_default();
        }
        let (remaining_revisions, expected_hashes) =
            (first_revision.0..=state.revision().0, state.ledger.hashes.clone());
        Self { slots, archived_revisions, remaining_revisions, window: None, expected_hashes, hashes }
    }

    /// Before the first step, makes the pass include the history that `state` has gained since its creation.
    pub fn extend_to_current_revision(&mut self, state: &ShardState) {
        self.remaining_revisions = *self.remaining_revisions.start()..=state.revision().0;
        self.expected_hashes = state.ledger.hashes.clone();
    }

    /// Call it before each step. If the previous step ended a window, this begins one of about `run_count` runs.
    pub fn prepare_step(&mut self, state: &ShardState, run_count: usize) -> PassStatus {
        let (first_revision, last_revision) = self.remaining_revisions.clone().into_inner();
        if self.window.is_some() {
            return PassStatus::Running;
        } else if first_revision > last_revision {
            return PassStatus::Complete;
        }
        let is_evicted = |slot: folkring_book::Slot| {
            let first_revision = first_revision.max(self.archived_revisions[slot.index()] + 1);
            state.ledger.coverage.find_evicted_slot(slot, first_revision).is_some()
        };
        if !self.slots.is_subset(&state.slots().held) || self.slots.iter().any(is_evicted) {
            return PassStatus::Obsolete;
        }
        let view = state.history.create_view();
        let end =
            find_window_end(view.list_data_runs().map(|run| run.revisions()), first_revision, run_count);
        let revisions = first_revision..=end.min(last_revision);
        self.remaining_revisions = revisions.end() + 1..=last_revision;
        let runs = view.list_data_runs().filter(|run| overlaps_revisions(&run.revisions(), &revisions));
        self.window = Some(Window { view: view.replace_runs(runs.cloned()), revisions, cursor: None });
        PassStatus::Running
    }

    /// Reads up to `entry_count` entries, and returns whether that ended the window. `visit_entry` receives those that
    /// are not archived, once each, and in key order within a window.
    pub fn run_step(
        &mut self,
        entry_count: usize,
        mut visit_entry: impl FnMut(&HistoryEntry<'_>) -> Result<()>,
    ) -> Result<bool> {
        let Window { view, revisions, cursor } = self.window.as_mut().expect("prepare_step began a window");
        let cursor = cursor.get_or_insert_with(|| view.create_cursor(RunFamily::Data.get_keys()));
        for _ in 0..entry_count {
            let Some(entry) = cursor.read_entry()? else {
                self.window = None;
                return Ok(true);
            };
            if revisions.contains(&entry.revision)
                && entry.revision > self.archived_revisions[parse_key(entry.key).0.index()]
            {
                self.hashes.add_entry(&entry);
                visit_entry(&entry)?;
            }
        }
        Ok(false)
    }

    /// After a complete pass, reports as corruption a slot whose files do not hold exactly what the log produced.
    pub fn verify_hashes(&self, state: &ShardState) -> Result<()> {
        for slot in self.slots.iter() {
            let [hash, expected] = [&self.hashes, &self.expected_hashes]
                .map(|hashes| hashes.0[slot.index()].compute_hash(state.ledger.deletion_horizon));
            if hash != expected {
                tracing::error!(%slot, hash, expected, "the stored history of a slot has the wrong hash");
                return Err(StorageError::new_corrupt(
                    "entries-*.run",
                    0,
                    "the entries differ from those of the log",
                ));
            }
        }
        Ok(())
    }
}

/// Replaces the ledger's hashes with those of the stored entries, on the calling thread.
pub fn recompute_hashes(state: &mut ShardState) -> Result<()> {
    const WINDOW_RUN_COUNT: usize = 8;
    let mut pass = HistoryPass::new(state, state.slots().held.clone(), Revision(0));
    while pass.prepare_step(state, WINDOW_RUN_COUNT) == PassStatus::Running {
        pass.run_step(usize::MAX, |_| Ok(()))?;
    }
    state.ledger.hashes = pass.hashes;
    Ok(())
}
