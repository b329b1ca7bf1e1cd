//! The recent writes of offers, ids and terms, in a fixed size.
//!
//! A short leg brings no state, so the newest write of an offer is not enough. Each write therefore keeps the sequence number
//! that it has replaced in the [`Table`]. That can belong to another offer, but this offer has no write in between.

use std::collections::VecDeque;
use std::hint::black_box;

use folkring_book::{OfferId, OfferState, Revision};

use super::table::{Sequence, Table, allocate_huge_pages};
use crate::candidate::{IdKey, Terms};
use crate::outcome::Update;

/// Several seconds of batches. An older validation is repeated.
const MAX_MARK_COUNT: usize = 16_384;
const NO_STATE: u32 = u32::MAX;

/// The window has lost a write that may be newer than the validation.
pub(super) struct Evicted;

/// Every write after `revision` has a later sequence number than these.
#[derive(Clone, Copy)]
pub(super) struct Mark {
    revision: Revision,
    offer_sequence: Sequence,
    id_sequence: Sequence,
}

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Write {
    offer_id: OfferId,
    revision: Revision,
    filled_quantity: u64,
    replaced_sequence: Sequence,
    /// `NO_STATE` for a short leg.
    state_index: u32,
}

pub(super) struct Window {
    offers: Table,
    ids: Table,
    /// A ring, indexed by the sequence number. Its length is a power of two.
    writes: Vec<Write>,
    /// A ring of the same length. It is filled no faster, so a state outlives its write.
    states: Vec<OfferState>,
    next_state_index: usize,
    marks: VecDeque<Mark>,
    /// Scratch space.
    newer_indexes: Vec<usize>,
}

impl Window {
    pub fn new(entry_count: usize) -> Self {
        let ring_length = (entry_count / 2).next_power_of_two();
        Self {
            offers: Table::new(entry_count),
            ids: Table::new(entry_count / 2),
            writes: allocate_huge_pages(ring_length),
            states: allocate_huge_pages(ring_length),
            next_state_index: 0,
            marks: VecDeque::new(),
            newer_indexes: Vec::new(),
        }
    }

    /// `revision` is the last one. Entries end between batches, so most validations are at a marked revision.
    pub fn add_mark(&mut self, revision: Revision) {
        if self.marks.back().is_none_or(|last| last.revision < revision) {
            let (offer_sequence, id_sequence) = (self.offers.last_sequence(), self.ids.last_sequence());
            self.marks.push_back(Mark { revision, offer_sequence, id_sequence });
            self.marks.drain(..self.marks.len().saturating_sub(MAX_MARK_COUNT));
        }
    }

    /// Returns `None` if `validated_at` precedes the window.
    pub fn find_mark(&self, validated_at: Revision) -> Option<Mark> {
        let index = self.marks.partition_point(|mark| mark.revision <= validated_at).checked_sub(1)?;
        Some(self.marks[index])
    }

    /// Cache and TLB misses overlap only in a loop that does nothing else; see `journal/role-limits.md`.
    #[inline(never)]
    pub fn prefetch_keys(&mut self, id_keys: &[IdKey], offer_ids: &[OfferId], mark: Mark) {
        self.offers.load_sets(offer_ids.iter().map(|offer_id| offer_id.0));
        self.ids.load_sets(id_keys.iter().map(|key| key.0.into()));
        self.newer_indexes.resize(offer_ids.len(), 0);
        let mut newer_count = 0;
        for offer_id in offer_ids {
            let sequence = self.offers.find_sequence(offer_id.0);
            self.newer_indexes[newer_count] = self.get_ring_index(sequence);
            newer_count += usize::from(self.offers.is_after(sequence, mark.offer_sequence));
        }
        let writes = self.newer_indexes[..newer_count].iter().map(|&index| &self.writes[index]);
        black_box(writes.clone().fold(0, |all, write| all | write.state_index));
        // A short leg loads the last state instead, which avoids an unpredictable branch.
        let states = writes.map(|write| &self.states[write.state_index as usize & (self.states.len() - 1)]);
        black_box(states.fold(0, |all, state| all | state.expires_at.unwrap_or(0) | state.status as u64));
    }

    #[inline(always)]
    fn get_ring_index(&self, sequence: Sequence) -> usize {
        sequence as usize & (self.writes.len() - 1)
    }

    #[inline(always)]
    pub fn may_have_id(&self, key: IdKey, mark: Mark) -> bool {
        self.ids.is_after(self.ids.find_sequence(key.0.into()), mark.id_sequence)
    }

    #[inline(always)]
    pub fn record_id(&mut self, key: IdKey) {
        self.ids.record_write(key.0.into());
    }

    /// Returns `None` if the offer has no write after `validated_at`, which is at `mark` or later.
    #[inline(always)]
    pub fn find_update(
        &self,
        offer_id: OfferId,
        mark: Mark,
        validated_at: Revision,
    ) -> Result<Option<Update>, Evicted> {
        let sequence = self.offers.find_sequence(offer_id.0);
        if !self.offers.is_after(sequence, mark.offer_sequence) {
            return Ok(None);
        }
        self.follow_writes(offer_id, sequence, mark, validated_at)
    }

    /// Goes back from the write with `sequence` to the newest full state, or to `validated_at`.
    fn follow_writes(
        &self,
        offer_id: OfferId,
        mut sequence: Sequence,
        mark: Mark,
        validated_at: Revision,
    ) -> Result<Option<Update>, Evicted> {
        let mut fill: Option<Update> = None;
        while self.offers.is_after(sequence, mark.offer_sequence) {
            if self.offers.compute_age(sequence) as usize >= self.writes.len() {
                return Err(Evicted);
            }
            let write = &self.writes[self.get_ring_index(sequence)];
            if write.revision <= validated_at {
                break;
            }
            if write.offer_id != offer_id {
                return Err(Evicted);
            }
            if let Some(&state) = self.states.get(write.state_index as usize) {
                return Ok(Some(Update::State(fill.map_or(state, |fill| fill.apply_to(state)))));
            }
            fill.get_or_insert(Update::Fill {
                version: write.revision,
                filled_quantity: write.filled_quantity,
            });
            sequence = write.replaced_sequence;
        }
        Ok(fill)
    }

    #[inline(always)]
    pub fn record_leg(&mut self, offer_id: OfferId, revision: Revision, filled_quantity: u64) {
        self.record_write(offer_id, revision, filled_quantity, NO_STATE);
    }

    #[inline(always)]
    pub fn record_state(&mut self, offer_id: OfferId, state: &OfferState) {
        let state_index = self.next_state_index;
        self.states[state_index] = *state;
        self.next_state_index = (state_index + 1) & (self.states.len() - 1);
        self.record_write(offer_id, state.version, state.filled_quantity, state_index as u32);
    }

    #[inline(always)]
    fn record_write(
        &mut self,
        offer_id: OfferId,
        revision: Revision,
        filled_quantity: u64,
        state_index: u32,
    ) {
        let replaced_sequence = self.offers.record_write(offer_id.0);
        let index = self.get_ring_index(self.offers.last_sequence());
        self.writes[index] = Write { offer_id, revision, filled_quantity, replaced_sequence, state_index };
    }
}

struct Edit {
    revision: Revision,
    previous_terms_version: Revision,
    replaced_terms: Terms,
}

impl Edit {
    fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.replaced_terms.count_bytes()
    }
}

/// What the recent edits have replaced. A trader's write that was validated before one of them inherits that.
pub(super) struct RecentEdits {
    edits: VecDeque<Edit>,
    byte_count: usize,
    max_bytes: usize,
}

impl RecentEdits {
    pub fn new(max_bytes: usize) -> Self {
        Self { edits: VecDeque::new(), byte_count: 0, max_bytes }
    }

    pub fn record_edit(
        &mut self,
        revision: Revision,
        previous_terms_version: Revision,
        replaced_terms: Terms,
    ) {
        let edit = Edit { revision, previous_terms_version, replaced_terms };
        self.byte_count += edit.count_bytes();
        self.edits.push_back(edit);
        while let Some(oldest) = self.edits.pop_front_if(|_| self.byte_count > self.max_bytes) {
            self.byte_count -= oldest.count_bytes();
        }
    }

    /// The newest value of each field that `own` lacks, among the edits from `terms_version` back to `validated_version`.
    pub fn collect_terms(
        &self,
        mut terms_version: Revision,
        validated_version: Revision,
        own: &Terms,
    ) -> Result<Terms, Evicted> {
        let mut inherited = Terms::default();
        while terms_version > validated_version {
            let index =
                self.edits.binary_search_by_key(&terms_version, |edit| edit.revision).map_err(|_| Evicted)?;
            for ((field, replaced), own) in
                inherited.0.iter_mut().zip(&self.edits[index].replaced_terms.0).zip(&own.0)
            {
                if field.is_none() && own.is_none() {
                    field.clone_from(replaced);
                }
            }
            terms_version = self.edits[index].previous_terms_version;
        }
        Ok(inherited)
    }
}
