//! The recent writes of offers and ids, in a fixed size.
//!
//! A short leg brings no state, so the newest write of an offer is not enough. Each write therefore keeps the sequence number
//! that it has replaced in the [`Table`]. That can belong to another offer, but this offer has no write in between.

use std::collections::VecDeque;
use std::hint::black_box;

use folkring_book::{OfferId, OfferState, Revision};
use folkring_keys::{Decision, IdKey, Update};
use folkring_role::context::{MemoryAdvisor, reserve_vector};

use crate::Certifier;
use crate::table::{Sequence, Table};

/// Several seconds of batches. An older validation is repeated.
const MAX_MARK_COUNT: usize = 16_384;
/// The distinct validations that a batch usually has.
const MAX_FOUND_MARK_COUNT: usize = 8;
/// About one huge page of both rings.
const MAX_PREFAULTED_COUNT: u64 = 16_384;
const NO_STATE: u32 = u32::MAX;

/// The window has lost a write that may be newer than the validation.
pub(crate) struct Evicted;

impl From<Evicted> for Decision {
    fn from(_: Evicted) -> Self {
        Self::Revalidate
    }
}

/// Every write after `revision` has a later sequence number than these.
#[derive(Clone, Copy)]
pub(crate) struct Mark {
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

pub(crate) struct Window {
    offers: Table,
    /// Shared by request ids, the keys of offers and the keys of members.
    ids: Table,
    /// A power of two. Both rings grow to this length with the log, so an idle cluster needs no memory for them.
    ring_length: usize,
    /// A ring, indexed by the sequence number.
    writes: Vec<Write>,
    /// A ring that is filled no faster, so a state outlives its write.
    states: Vec<OfferState>,
    next_state_index: usize,
    marks: VecDeque<Mark>,
    /// The results of [`Self::find_mark`] in the current batch.
    found_marks: Vec<(Revision, Mark)>,
    /// Scratch space.
    newer_indexes: Vec<usize>,
}

#[inline(always)]
fn store_in_ring<T>(ring: &mut Vec<T>, index: usize, value: T) {
    match ring.get_mut(index) {
        Some(element) => *element = value,
        None => ring.push(value),
    }
}

impl Certifier {
    /// Grows the rings of a spare certifier as the log advances to `revision`. On a virtual machine, new memory can cost 2 ms
    /// per MiB, which a new leader would pay while it certifies its backlog. See `journal/scale-ten.md`.
    pub fn prefault_window(&mut self, revision: Revision) {
        let count = revision.0.saturating_sub(std::mem::replace(&mut self.revision, revision).0);
        let count = count.min(MAX_PREFAULTED_COUNT) as usize;
        let Window { writes, states, ring_length, .. } = &mut self.window;
        writes.resize((writes.len() + count).min(*ring_length), Write::default());
        states.resize((states.len() + count).min(*ring_length), OfferState::default());
    }
}

impl Window {
    /// It knows nothing about the writes before its first mark.
    pub fn new(entry_count: usize, advise_huge_pages: Option<MemoryAdvisor>) -> Self {
        let ring_length = (entry_count / 2).next_power_of_two();
        let mut writes = reserve_vector(ring_length, advise_huge_pages);
        // The first write has the sequence number 1.
        writes.push(Write::default());
        Self {
            offers: Table::new(entry_count, advise_huge_pages),
            ids: Table::new(entry_count / 2, advise_huge_pages),
            ring_length,
            writes,
            states: reserve_vector(ring_length, advise_huge_pages),
            next_state_index: 0,
            marks: VecDeque::new(),
            found_marks: Vec::new(),
            newer_indexes: Vec::new(),
        }
    }

    pub fn is_unused(&self) -> bool {
        self.marks.is_empty()
    }

    /// `revision` is the last one. Entries end between batches, so a validation is usually at a marked revision.
    pub fn start_batch(&mut self, revision: Revision) {
        self.found_marks.clear();
        if self.marks.back().is_none_or(|last| last.revision < revision) {
            let (offer_sequence, id_sequence) = (self.offers.last_sequence(), self.ids.last_sequence());
            self.marks.push_back(Mark { revision, offer_sequence, id_sequence });
            self.marks.drain(..self.marks.len().saturating_sub(MAX_MARK_COUNT));
        }
    }

    /// Fails if `validated_at` precedes the window, or follows the start of the batch and so belongs to another leader's log.
    #[inline(always)]
    pub fn find_mark(&mut self, validated_at: Revision) -> Result<Mark, Evicted> {
        match self.found_marks.iter().find(|(revision, _)| *revision == validated_at) {
            Some(&(_, mark)) => Ok(mark),
            None => self.search_marks(validated_at),
        }
    }

    #[inline(never)]
    fn search_marks(&mut self, validated_at: Revision) -> Result<Mark, Evicted> {
        let count = self.marks.partition_point(|mark| mark.revision <= validated_at);
        let mark = self.marks[count.checked_sub(1).ok_or(Evicted)?];
        if count == self.marks.len() && mark.revision < validated_at {
            return Err(Evicted);
        }
        self.found_marks.truncate(MAX_FOUND_MARK_COUNT - 1);
        self.found_marks.push((validated_at, mark));
        Ok(mark)
    }

    /// Loads what the lookups of these keys will read, if they were validated at about `validated_at`. Cache and TLB misses
    /// overlap only in a loop that does nothing else; see `journal/role-limits.md`.
    #[inline(never)]
    pub fn prefetch_keys(
        &mut self,
        id_keys: impl Iterator<Item = IdKey>,
        offer_ids: impl ExactSizeIterator<Item = OfferId> + Clone,
        validated_at: Revision,
    ) {
        self.offers.load_sets(offer_ids.clone().map(|offer_id| offer_id.0));
        self.ids.load_sets(id_keys.map(|key| key.0.into()));
        let Ok(mark) = self.find_mark(validated_at) else { return };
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
        let Some(last_index) = self.states.len().checked_sub(1) else { return };
        let states = writes.map(|write| &self.states[last_index.min(write.state_index as usize)]);
        black_box(states.fold(0, |all, state| all | state.expires_at.unwrap_or(0) | state.status as u64));
    }

    #[inline(always)]
    fn get_ring_index(&self, sequence: Sequence) -> usize {
        sequence as usize & (self.ring_length - 1)
    }

    /// Fails if `key` may have been written after `mark`.
    #[inline(always)]
    pub fn check_id(&self, key: IdKey, mark: Mark) -> Result<(), Decision> {
        let is_written = self.ids.is_after(self.ids.find_sequence(key.0.into()), mark.id_sequence);
        if is_written { Err(Decision::Revalidate) } else { Ok(()) }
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
        // The ages increase, except after a sequence number that has wrapped.
        let (mut fill, mut min_age) = (None::<Update>, 0);
        while self.offers.is_after(sequence, mark.offer_sequence) {
            let age = self.offers.compute_age(sequence) as usize;
            if !(min_age..self.ring_length).contains(&age) {
                return Err(Evicted);
            }
            let write = &self.writes[self.get_ring_index(sequence)];
            if write.revision <= validated_at {
                break;
            }
            if write.offer_id == offer_id {
                if let Some(&state) = self.states.get(write.state_index as usize) {
                    return Ok(Some(Update::State(fill.map_or(state, |fill| fill.apply_to(&state)))));
                }
                let (version, filled_quantity) = (write.revision, write.filled_quantity);
                fill.get_or_insert(Update::Fill { version, filled_quantity });
            } else if !self.offers.shares_way(offer_id.0, write.offer_id.0) {
                return Err(Evicted);
            }
            (sequence, min_age) = (write.replaced_sequence, age + 1);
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
        store_in_ring(&mut self.states, state_index, *state);
        self.next_state_index = (state_index + 1) & (self.ring_length - 1);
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
        let write = Write { offer_id, revision, filled_quantity, replaced_sequence, state_index };
        store_in_ring(&mut self.writes, index, write);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spare_window_grows_with_the_log_in_bounded_steps() {
        let mut certifier = Certifier::new(1 << 16, Revision(0));
        let lengths = [0, 100, 100, 1 << 40, 1 << 41, 1 << 42].map(|revision| {
            certifier.prefault_window(Revision(revision));
            (certifier.window.writes.len(), certifier.window.states.len())
        });
        assert_eq!(
            lengths,
            [(1, 0), (101, 100), (101, 100), (16_485, 16_484), (32_768, 32_768), (32_768, 32_768)]
        );
        assert!(certifier.window.is_unused());
    }

    const OFFER_ID: OfferId = OfferId(1);

    /// Records an edit of the offer after its validation, `other_ids`, and then a short leg of the offer, all in one set.
    fn find_update_after_legs(
        entry_count: usize,
        other_ids: std::ops::Range<u64>,
    ) -> Result<Option<Update>, Evicted> {
        let mut window = Window { offers: Table::new(8, None), ..Window::new(entry_count, None) };
        window.start_batch(Revision(1));
        let (version, terms_version) = (Revision(2), Revision(2));
        window.record_state(
            OFFER_ID,
            &OfferState { version, terms_version, quantity: 99, ..OfferState::default() },
        );
        for (revision, offer_id) in (3..).zip(other_ids.map(OfferId).chain([OFFER_ID])) {
            window.record_leg(offer_id, Revision(revision), revision);
        }
        let mark = window.find_mark(Revision(1))?;
        window.find_update(OFFER_ID, mark, Revision(1))
    }

    #[test]
    fn short_leg_does_not_hide_an_edit_that_its_set_has_evicted() {
        assert!(
            matches!(find_update_after_legs(64, 10..17), Ok(Some(Update::State(state))) if state.quantity == 99)
        );
        assert!(find_update_after_legs(64, 10..19).is_err());
    }

    /// In the ring, the short leg replaces the edit of the same offer.
    #[test]
    fn short_leg_does_not_hide_an_edit_that_has_left_the_ring() {
        assert!(find_update_after_legs(8, 10..13).is_err());
    }

    /// The first leg has replaced a way that was unused for 2^32 writes, so its predecessor looks like the second leg.
    /// A search that followed it would never end.
    #[test]
    fn wrapped_sequence_number_causes_another_validation() {
        let mut window = Window::new(64, None);
        window.start_batch(Revision(1));
        (2..4).for_each(|revision| window.record_leg(OFFER_ID, Revision(revision), revision));
        let mark = window.find_mark(Revision(1)).ok().unwrap();
        assert!(window.find_update(OFFER_ID, mark, Revision(1)).is_ok());
        window.writes[1].replaced_sequence = 2;
        assert!(window.find_update(OFFER_ID, mark, Revision(1)).is_err());
    }
}
