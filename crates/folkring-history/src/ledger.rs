//! What a replica knows about its history without reading it: its hash, and how much of it is archived.
//!
//! The hash of a slot is the sum of its entries' hashes, so it does not depend on their order or on the files that hold
//! them. It has one sum for each period of log time, because replicas delete at different times: a comparison
//! omits the periods that the fill horizon has reached. Results of UUIDv7 ids are not hashed, since they expire.

use std::collections::BTreeMap;
use std::sync::Arc;

use folkring_book::{Revision, SLOT_COUNT, Slot, UnixMillis};
use folkring_storage::{HistoryEntry, TimeRanges};
use folkring_wire::map::SlotSet;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::catalog::CatalogId;
use crate::keys::{Table, parse_key};

/// About six days. Checkpoints depend on it.
const PERIOD_MS: u64 = 1 << 29;

/// The sums of one slot, each with its period, which ascend. The alignment keeps them in one cache line.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[repr(align(32))]
pub struct PeriodHashes(SmallVec<[(u64, u64); 1]>);

impl PeriodHashes {
    #[inline]
    fn add_hash(&mut self, period: u64, hash: u64) {
        let index = self.0.iter().rposition(|&(other, _)| other <= period);
        match index.map(|index| &mut self.0[index]) {
            Some((other, sum)) if *other == period => *sum = sum.wrapping_add(hash),
            _ => self.0.insert(index.map_or(0, |index| index + 1), (period, hash)),
        }
    }

    /// The sum over the periods in which nothing is older than `horizon`.
    pub fn compute_hash(&self, horizon: UnixMillis) -> u64 {
        let periods = self.0.iter().filter(|(period, _)| *period >= horizon.div_ceil(PERIOD_MS));
        periods.fold(0, |total, (_, sum)| total.wrapping_add(*sum))
    }
}

/// By slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlotHashes(pub Vec<PeriodHashes>);

impl Default for SlotHashes {
    fn default() -> Self {
        Self(vec![PeriodHashes::default(); SLOT_COUNT])
    }
}

fn compute_entry_hash(entry: &HistoryEntry<'_>) -> u64 {
    let HistoryEntry { key, revision, time_ms, kind, text, .. } = *entry;
    let prefix = u64::from(kind) << 24 | u64::from(key.table) << 16 | u64::from(key.slot);
    const { assert!(cfg!(target_endian = "little"), "stored hashes cover little-endian words") };
    let hash = xxh3_64(bytemuck::bytes_of(&[
        prefix,
        key.high,
        key.low,
        revision,
        time_ms,
        xxh3_64(bytemuck::cast_slice(crate::encoding::get_hashed_fields(entry))),
    ]));
    if text.is_empty() { hash } else { xxh3_64_with_seed(text, hash) }
}

impl SlotHashes {
    #[inline]
    pub fn add_entry(&mut self, entry: &HistoryEntry<'_>) {
        match parse_key(entry.key) {
            (_, Table::IdIndex) => {}
            (_, Table::Results) if entry.key_time_s.is_some() => {}
            (slot, _) => self.0[slot.index()].add_hash(entry.time_ms / PERIOD_MS, compute_entry_hash(entry)),
        }
    }

    pub fn compute_hash(&self, slots: &SlotSet, horizon: UnixMillis) -> u64 {
        slots.iter().fold(0, |total, slot| total.wrapping_add(self.0[slot.index()].compute_hash(horizon)))
    }
}

/// States that the archive holds a slot's history up to `revision`. Its size does not depend on that history's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedSlot {
    pub revision: Revision,
    pub catalog_id: CatalogId,
    /// The times of the archived ids that are not in the id index.
    pub id_times_s: TimeRanges,
    pub hashes: PeriodHashes,
}

/// The local files have every entry after `revision`, and every result whose id has none of `id_times_s`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Eviction {
    pub revision: Revision,
    pub id_times_s: TimeRanges,
}

impl Eviction {
    fn extend_to(&mut self, revision: Revision, id_times_s: &TimeRanges) {
        self.revision = self.revision.max(revision);
        self.id_times_s.merge(id_times_s);
    }
}

/// Divides [`ArchiveCoverage::evicted`] by its cause, so that a copied slot does not make the others need the archive.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SlotEvictions {
    /// The removed runs, which held all slots.
    runs: Eviction,
    /// What the copy of each slot omitted.
    imports: Arc<BTreeMap<Slot, Eviction>>,
}

/// Which history is only in the archive.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ArchiveCoverage {
    pub slots: Arc<BTreeMap<Slot, ArchivedSlot>>,
    /// Holds for all slots together.
    pub evicted: Eviction,
    /// `None` until a slot is imported; `evicted` then applies to each slot.
    #[serde(skip)]
    pub slot_evictions: Option<SlotEvictions>,
}

impl ArchiveCoverage {
    pub fn get_archived_revision(&self, slot: Slot) -> Revision {
        self.slots.get(&slot).map_or(Revision(0), |archived| archived.revision)
    }

    /// The revision up to which all of `slots` are archived.
    pub fn find_common_revision(&self, slots: &SlotSet) -> Revision {
        slots.iter().map(|slot| self.get_archived_revision(slot)).min().unwrap_or_default()
    }

    fn list_evictions(&self, slot: Slot) -> impl Iterator<Item = &Eviction> {
        let divided = self.slot_evictions.as_ref();
        let import = divided.and_then(|evictions| evictions.imports.get(&slot));
        [divided.map_or(&self.evicted, |evictions| &evictions.runs)].into_iter().chain(import)
    }

    /// The revision after which the local files have every entry of `slots`.
    pub fn find_evicted_revision(&self, slots: impl IntoIterator<Item = Slot>) -> Revision {
        let evictions = slots.into_iter().flat_map(|slot| self.list_evictions(slot));
        evictions.map(|eviction| eviction.revision).max().unwrap_or_default()
    }

    /// Whether the local files may lack a result of `slot` whose id has the time `time_s`.
    pub fn has_evicted_id_time(&self, slot: Slot, time_s: u64) -> bool {
        let has_time = |eviction: &Eviction| eviction.id_times_s.contains(time_s);
        has_time(&self.evicted) && self.list_evictions(slot).any(has_time)
    }

    /// Returns the slot's record if the local files may lack some of its entries from `first_revision` on.
    pub fn find_evicted_slot(&self, slot: Slot, first_revision: u64) -> Option<&ArchivedSlot> {
        let is_covered = |revision: Revision| first_revision.max(1) <= revision.0;
        (is_covered(self.evicted.revision) && is_covered(self.find_evicted_revision([slot])))
            .then(|| self.slots.get(&slot))?
            .filter(|archived| is_covered(archived.revision))
    }

    /// Keeps the record that reaches further.
    pub fn record_slot(&mut self, slot: Slot, archived: ArchivedSlot) {
        if archived.revision > self.get_archived_revision(slot) {
            Arc::make_mut(&mut self.slots).insert(slot, archived);
        }
    }

    /// Records a slot whose archived history was not copied.
    pub fn import_slot(&mut self, slot: Slot, archived: ArchivedSlot) {
        let create_evictions = || SlotEvictions { runs: self.evicted.clone(), imports: Arc::default() };
        let imports = Arc::make_mut(&mut self.slot_evictions.get_or_insert_with(create_evictions).imports);
        imports.entry(slot).or_default().extend_to(archived.revision, &archived.id_times_s);
        self.evicted.extend_to(archived.revision, &archived.id_times_s);
        self.record_slot(slot, archived);
    }

    pub fn record_eviction(&mut self, revision: Revision, id_times_s: &TimeRanges) {
        self.evicted.extend_to(revision, id_times_s);
        if let Some(evictions) = &mut self.slot_evictions {
            evictions.runs.extend_to(revision, id_times_s);
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// Of every entry that the log has produced in each held slot.
    pub hashes: SlotHashes,
    /// The highest fill horizon of this replica and of those from which its history was copied.
    pub deletion_horizon: UnixMillis,
    pub coverage: ArchiveCoverage,
}

impl Ledger {
    /// What a copy of slots needs besides their records.
    pub fn clone_hashes(&self) -> Self {
        Self {
            hashes: self.hashes.clone(),
            deletion_horizon: self.deletion_horizon,
            coverage: Default::default(),
        }
    }

    /// Call it when `slots` have been copied from the state that `source` describes.
    pub fn adopt_hashes(&mut self, source: &Self, slots: &SlotSet) {
        self.deletion_horizon = self.deletion_horizon.max(source.deletion_horizon);
        for slot in slots.iter() {
            self.hashes.0[slot.index()] = source.hashes.0[slot.index()].clone();
        }
    }
}
