//! The multi-version offer store of one shard replica.
//!
//! Clearing reads only the newest versions, which are updated in place. A snapshot rewinds them through
//! an undo log. A closed offer stays until no retained revision shows it open; its owner keeps the final
//! version elsewhere. `journal/offer-store.md` has the measurements behind the layout.

mod blocks;
mod keys;
mod record;
mod table;
#[cfg(test)]
mod tests;
mod undo;

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};

use smallvec::SmallVec;
use thiserror::Error;

pub use self::blocks::prefetch_address;
use self::keys::OpenKeys;
pub use self::record::{OfferRecord, StoredOffer, decode_leg_terms, decode_terms};
use self::table::{Selection, SlotTable};
use self::undo::{ChunkedQueue, UndoLog, UndoPosition};
use crate::{KeyHash, MemberId, OfferId, OfferStatus, Revision, SLOT_COUNT, Slot, UnixMillis};

/// The lookups that [`OfferStore::prefetch_offers`] handles without an allocation.
const PREFETCH_GROUP_SIZE: usize = 128;
/// Closed offers that one call of [`OfferStore::collect_garbage`] removes.
const MAX_REMOVALS_PER_STEP: u32 = 64;

/// A committed change does not fit the stored state. The store must not be used afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum InvariantError {
    #[error("offer_id {offer_id} is not above the slot's last offer_id {last_id}")]
    IdNotAscending { offer_id: OfferId, last_id: OfferId },
    #[error("offer_id {offer_id} is absent or closed")]
    NotOpen { offer_id: OfferId },
    #[error(
        "offer_id {offer_id} has version {version}, but the change has previous_version {previous_version}"
    )]
    VersionMismatch { offer_id: OfferId, version: Revision, previous_version: Revision },
    #[error("filled_quantity {filled_quantity} of offer_id {offer_id} is outside {minimum}..={quantity}")]
    InvalidFill { offer_id: OfferId, filled_quantity: u64, minimum: u64, quantity: u64 },
}

/// A fill, a cancel or an expiry.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub offer_id: OfferId,
    pub version: Revision,
    pub filled_quantity: u64,
    pub status: OfferStatus,
}

/// Records that every revision before `revision` had been superseded at `time_ms`.
#[derive(Debug)]
struct RetentionMark {
    time_ms: u64,
    revision: Revision,
    undo_position: UndoPosition,
    closed_sequence: u32,
}

#[derive(Debug)]
pub struct OfferStore {
    tables: Vec<SlotTable>,
    /// Of slots that were cleared. Freeing a million offers at once would take about 50 ms.
    cleared_tables: Vec<SlotTable>,
    undo_log: UndoLog,
    closed_ids: ChunkedQueue<OfferId>,
    /// The next entry of `closed_ids` to remove from its table.
    next_closed_sequence: u32,
    marks: VecDeque<RetentionMark>,
    oldest_revision: Revision,
    /// Open offers that have an expiry.
    expiries: BTreeSet<(UnixMillis, OfferId)>,
    expiry_insert_count: u64,
    open_count: usize,
    open_keys: OpenKeys,
}

fn check_update(
    record: &OfferRecord,
    previous_version: Revision,
    filled_quantity: u64,
    quantity: u64,
) -> Result<(), InvariantError> {
    let &OfferRecord { offer_id, version, filled_quantity: minimum, .. } = record;
    if !record.is_open() {
        return Err(InvariantError::NotOpen { offer_id });
    }
    if version != previous_version {
        return Err(InvariantError::VersionMismatch { offer_id, version, previous_version });
    }
    if !(minimum..=quantity).contains(&filled_quantity) {
        return Err(InvariantError::InvalidFill { offer_id, filled_quantity, minimum, quantity });
    }
    Ok(())
}

fn get_expiry_key(record: &OfferRecord) -> Option<(UnixMillis, OfferId)> {
    Some((record.get_expiry()?, record.offer_id))
}

impl Default for OfferStore {
    fn default() -> Self {
        let closed_ids = ChunkedQueue::default();
        Self {
            tables: std::iter::repeat_with(SlotTable::default).take(SLOT_COUNT).collect(),
            cleared_tables: Vec::new(),
            undo_log: UndoLog::default(),
            next_closed_sequence: closed_ids.end_sequence,
            closed_ids,
            marks: VecDeque::new(),
            oldest_revision: Revision(0),
            expiries: BTreeSet::new(),
            expiry_insert_count: 0,
            open_count: 0,
            open_keys: OpenKeys::default(),
        }
    }
}

impl OfferStore {
    /// Makes the revisions before `revision` unreadable, for a store that was loaded from a checkpoint.
    pub fn expire_before(&mut self, revision: Revision) {
        self.oldest_revision = self.oldest_revision.max(revision);
    }

    /// Adds an open offer from a post, a checkpoint or another replica.
    pub fn insert_offer(&mut self, offer: impl Into<OfferRecord>) -> Result<(), InvariantError> {
        let record = offer.into();
        let offer_id = record.offer_id;
        check_update(&record, record.version, record.filled_quantity, record.quantity())?;
        let table = &mut self.tables[offer_id.slot().index()];
        if offer_id <= table.last_id {
            return Err(InvariantError::IdNotAscending { offer_id, last_id: table.last_id });
        }
        self.expiries.extend(get_expiry_key(&record).inspect(|_| self.expiry_insert_count += 1));
        self.open_count += 1;
        self.open_keys.update_offer(&record);
        table.append_record(record);
        Ok(())
    }

    pub fn apply_edit(
        &mut self,
        previous_version: Revision,
        offer: impl Into<OfferRecord>,
    ) -> Result<&OfferRecord, InvariantError> {
        let edited = offer.into();
        let offer_id = edited.offer_id;
        let table = &mut self.tables[offer_id.slot().index()];
        let (record, hash) =
            table.begin_update(offer_id, !edited.is_open()).ok_or(InvariantError::NotOpen { offer_id })?;
        check_update(record, previous_version, edited.filled_quantity, edited.quantity())?;
        *hash = hash.wrapping_sub(record.compute_hash());
        if let Some(key) = get_expiry_key(record) {
            self.expiries.remove(&key);
        }
        record.undo_sequence = self.undo_log.save_edited_record(std::mem::replace(record, edited));
        self.open_keys.update_offer(record);
        if record.is_open() {
            *hash = hash.wrapping_add(record.compute_hash());
            self.expiries.extend(get_expiry_key(record).inspect(|_| self.expiry_insert_count += 1));
        } else {
            self.closed_ids.push_item(offer_id);
            self.open_count -= 1;
        }
        Ok(record)
    }

    pub fn apply_progress(
        &mut self,
        previous_version: Revision,
        progress: Progress,
    ) -> Result<&OfferRecord, InvariantError> {
        let Progress { offer_id, version, filled_quantity, status } = progress;
        let is_closing = status != OfferStatus::Open;
        let table = &mut self.tables[offer_id.slot().index()];
        let (record, hash) =
            table.begin_update(offer_id, is_closing).ok_or(InvariantError::NotOpen { offer_id })?;
        check_update(record, previous_version, filled_quantity, record.quantity())?;
        *hash = hash.wrapping_sub(if is_closing {
            record.compute_hash()
        } else {
            record.compute_progress_hash()
        });
        record.undo_sequence = self.undo_log.save_progress(record);
        (record.version, record.filled_quantity, record.status) = (version, filled_quantity, status);
        if is_closing {
            self.open_keys.update_offer(record);
            if let Some(key) = get_expiry_key(record) {
                self.expiries.remove(&key);
            }
            self.closed_ids.push_item(offer_id);
            self.open_count -= 1;
        } else {
            *hash = hash.wrapping_add(record.compute_progress_hash());
        }
        Ok(record)
    }

    /// Removes every offer of `slots`. [`Self::free_cleared_slot`] releases their memory.
    pub fn clear_slots(&mut self, slots: &[Slot]) {
        slots.iter().for_each(|&slot| self.open_keys.clear_slot(slot));
        let first_index = self.cleared_tables.len();
        let tables = slots.iter().map(|slot| std::mem::take(&mut self.tables[slot.index()]));
        self.cleared_tables.extend(tables.filter(|table| table.last_id != OfferId(0)));
        let tables = &self.cleared_tables[first_index..];
        let cleared_count: usize = tables.iter().map(|table| table.open_count).sum();
        self.open_count -= cleared_count;
        // The shorter of the two scans finds the expiries.
        if self.expiries.len() <= cleared_count {
            return self.expiries.retain(|(_, offer_id)| self.tables[offer_id.slot().index()].open_count > 0);
        }
        let records = tables.iter().flat_map(|table| table.iterate_records(OfferId(0), Selection::All));
        for key in records.filter_map(get_expiry_key) {
            self.expiries.remove(&key);
        }
    }

    /// Releases the memory of one cleared slot, if there is any.
    pub fn free_cleared_slot(&mut self) {
        self.cleared_tables.pop();
    }

    /// Overlaps the cache misses of upcoming accesses to a few dozen offers.
    #[inline]
    pub fn prefetch_offers(&self, offer_ids: impl Iterator<Item = OfferId>) {
        table::prefetch_lookups(&self.tables, &offer_ids.collect::<SmallVec<[_; PREFETCH_GROUP_SIZE]>>());
    }

    /// Returns `None` if the offer does not exist, or was closed at or before the oldest revision.
    #[inline]
    pub fn get_offer(&self, offer_id: OfferId) -> Option<&OfferRecord> {
        self.tables[offer_id.slot().index()].get_record(offer_id)
    }

    /// The open offer that has `key`.
    pub fn find_keyed_offer(&self, key: KeyHash) -> Option<&OfferRecord> {
        let mut records = self.open_keys.list_candidates(key).filter_map(|offer_id| self.get_offer(offer_id));
        records.find(|record| record.compute_key_hash() == Some(key))
    }

    /// Like [`Self::get_offer`], at a retained `revision`.
    pub fn get_offer_at(&self, offer_id: OfferId, revision: Revision) -> Option<Cow<'_, OfferRecord>> {
        self.assert_retained(revision);
        let record = self.get_offer(offer_id).filter(|_| offer_id.post_revision() <= revision)?;
        Some(self.undo_log.rewind_record(record, revision))
    }

    /// Iterates over the slot of `first_id` at a retained `revision`, in id order. It yields every open
    /// offer, and also recently closed ones so that the caller can bound its work.
    pub fn scan_offers(
        &self,
        first_id: OfferId,
        member_id: Option<MemberId>,
        revision: Revision,
    ) -> impl Iterator<Item = Cow<'_, OfferRecord>> {
        self.assert_retained(revision);
        self.tables[first_id.slot().index()]
            .iterate_records(first_id, member_id.map_or(Selection::All, Selection::Member))
            .take_while(move |record| record.offer_id.post_revision() <= revision)
            .map(move |record| self.undo_log.rewind_record(record, revision))
    }

    pub fn list_open_offers(&self, member_id: MemberId) -> impl Iterator<Item = &OfferRecord> {
        self.tables[member_id.slot().index()].iterate_records(OfferId(0), Selection::OpenOfMember(member_id))
    }

    /// Iterates over the open offers that have an expiry, in the order of `(expires_at, offer_id)`.
    pub fn list_expiries(&self, first: (UnixMillis, OfferId)) -> impl Iterator<Item = (UnixMillis, OfferId)> {
        self.expiries.range(first..).copied()
    }

    /// Like [`Self::list_expiries`], for the offers whose `expires_at` is at most `due_time`.
    pub fn list_due_expiries(
        &self,
        due_time: UnixMillis,
    ) -> impl DoubleEndedIterator<Item = (UnixMillis, OfferId)> {
        self.expiries.range(..=(due_time, OfferId(u64::MAX))).copied()
    }

    /// The number of inserts and edits so far that left an offer with an `expires_at`.
    pub fn expiry_insert_count(&self) -> u64 {
        self.expiry_insert_count
    }

    fn assert_retained(&self, revision: Revision) {
        let oldest_revision = self.oldest_revision;
        assert!(
            revision >= oldest_revision,
            "revision {revision} precedes oldest_revision {oldest_revision}"
        );
    }

    pub fn oldest_revision(&self) -> Revision {
        self.oldest_revision
    }

    pub fn open_count(&self) -> usize {
        self.open_count
    }

    /// The wrapping sum of the hashes of the open offers in `slots`. It does not depend on their history.
    pub fn compute_hash(&self, slots: impl Iterator<Item = Slot>) -> u64 {
        slots.fold(0, |sum, slot| sum.wrapping_add(self.tables[slot.index()].hash))
    }

    /// Records that `revision` is current at `time_ms`. No applied change may have a later version.
    pub fn mark_revision(&mut self, revision: Revision, time_ms: u64) {
        if revision > self.marks.back().map_or(self.oldest_revision, |mark| mark.revision) {
            let undo_position = self.undo_log.get_end_position();
            let closed_sequence = self.closed_ids.end_sequence;
            self.marks.push_back(RetentionMark { time_ms, revision, undo_position, closed_sequence });
        }
    }

    /// Expires the revisions that were superseded by `cutoff_ms` and precede `pinned_revision`. Does a
    /// bounded amount of work, and returns whether more remains.
    pub fn collect_garbage(&mut self, cutoff_ms: u64, pinned_revision: Option<Revision>) -> bool {
        let is_due = |mark: &&RetentionMark| {
            mark.time_ms <= cutoff_ms && pinned_revision.is_none_or(|pinned| mark.revision <= pinned)
        };
        let Some(mark) = self.marks.front().filter(is_due) else { return false };
        self.oldest_revision = mark.revision;
        let due_count =
            mark.closed_sequence.wrapping_sub(self.next_closed_sequence).min(MAX_REMOVALS_PER_STEP);
        let sequences = (0..due_count).map(|offset| self.next_closed_sequence.wrapping_add(offset));
        self.prefetch_offers(sequences.map(|sequence| *self.closed_ids.get_item(sequence)));
        for _ in 0..MAX_REMOVALS_PER_STEP {
            if self.next_closed_sequence == mark.closed_sequence {
                self.closed_ids.truncate_before(mark.closed_sequence);
                self.undo_log.truncate_before(mark.undo_position);
                self.marks.pop_front();
                return self.marks.front().filter(is_due).is_some();
            }
            let offer_id = *self.closed_ids.get_item(self.next_closed_sequence);
            self.next_closed_sequence = self.next_closed_sequence.wrapping_add(1);
            // The slot may have been cleared and copied again since this entry was queued.
            self.tables[offer_id.slot().index()]
                .remove_record_if(offer_id, |record| !record.is_open() && record.version <= mark.revision);
        }
        true
    }
}
