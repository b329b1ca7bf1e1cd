//! The newest version of many offers in little memory.
//!
//! An offer has one row of its own size, which a hash index finds. So a change touches two cache lines, and both are
//! prefetched for a group of changes. A closed offer's row is reused after a while. At the budget, the table evicts whole
//! pages of rows. See `journal/cache-rows.md`.

mod index;
pub(crate) mod record;
mod rows;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::hint::select_unpredictable;

use bytes::BytesMut;
use folkring_book::{OfferId, OfferState, OfferStatus, Revision};
use folkring_role::context::MemoryAdvisor;
use smallvec::SmallVec;

use self::index::Index;
use self::record::EncodedState;
use self::rows::{MAX_ROW_MEMORY_BYTES, RowId, Rows};
use crate::PREFETCH_GROUP_SIZE;

const CACHE_LINE_BYTES: usize = 64;
/// A smaller allocation gains nothing from huge pages.
const MIN_ADVISED_BYTES: usize = 8 << 20;
/// Closed offers whose rows are prefetched and freed together.
const DROPPED_GROUP_SIZE: usize = 32;
/// The list of closed offers may use the budget divided by this. Beyond that, they are dropped early.
const CLOSED_BUDGET_DIVISOR: usize = 64;
/// The last byte of a row that a fill reads, and that a lookup of an offer with one want does.
pub(super) const LAST_PROGRESS_OFFSET: usize = 19;
pub(super) const LAST_LOOKUP_OFFSET: usize = 47;

/// A bijection whose high bits and low byte depend on the whole id.
#[inline(always)]
fn hash_offer_id(offer_id: OfferId) -> u64 {
    let product = offer_id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ product >> 32
}

/// An empty buffer with exactly `capacity`, which starts at a cache line.
fn allocate_memory(capacity: usize, advisor: Option<MemoryAdvisor>) -> BytesMut {
    let mut bytes = BytesMut::with_capacity(capacity + CACHE_LINE_BYTES);
    let mut aligned = bytes.split_off(bytes.as_ptr().align_offset(CACHE_LINE_BYTES));
    drop(aligned.split_off(capacity));
    if let Some(advise_memory) = advisor.filter(|_| capacity >= MIN_ADVISED_BYTES) {
        advise_memory(aligned.spare_capacity_mut());
    }
    aligned
}

/// The fields of a change that a fill, a cancel or an expiry can set, and the version that it replaces.
#[derive(Clone, Copy)]
pub(super) struct Progress {
    pub offer_id: OfferId,
    pub version: Revision,
    pub previous_version: Revision,
    pub filled_quantity: u64,
    pub status: OfferStatus,
}

/// The probable rows of a group of offers.
pub(super) struct Hints {
    rows: SmallVec<[RowId; PREFETCH_GROUP_SIZE]>,
    released_page_count: u64,
}

/// The probable row of one offer. It is valid only for that offer, because it has compared its tag.
#[derive(Clone, Copy)]
pub(super) struct Hint {
    row: RowId,
    released_page_count: u64,
}

impl Hint {
    pub const NONE: Self = Self { row: RowId::NONE, released_page_count: 0 };
}

impl Hints {
    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = Hint> {
        self.rows.iter().map(|&row| Hint { row, released_page_count: self.released_page_count })
    }
}

pub(super) struct OfferTable {
    index: Index,
    rows: Rows,
    /// For the index and the rows.
    max_bytes: usize,
    pub advise_huge_pages: Option<MemoryAdvisor>,
    /// In the order of closing. A row may have been evicted or replaced since.
    closed_rows: VecDeque<RowId>,
    /// Counts every entry that `closed_rows` has had.
    closed_count: u64,
    /// This many of those may be dropped.
    pub droppable_count: u64,
    pub eviction_count: u64,
    released_page_count: u64,
    buffer: Vec<u8>,
}

impl OfferTable {
    pub fn new(max_bytes: usize) -> Self {
        let mut table = Self {
            index: Index::default(),
            rows: Rows::new(max_bytes),
            max_bytes: 0,
            advise_huge_pages: None,
            closed_rows: VecDeque::new(),
            closed_count: 0,
            droppable_count: 0,
            eviction_count: 0,
            released_page_count: 0,
            buffer: Vec::new(),
        };
        table.set_max_bytes(max_bytes);
        table
    }

    /// The table returns no memory that it already has.
    pub fn set_max_bytes(&mut self, max_bytes: usize) {
        self.max_bytes = (max_bytes as u64).min(MAX_ROW_MEMORY_BYTES) as usize;
    }

    pub fn closed_count(&self) -> u64 {
        self.closed_count
    }

    pub fn count_offers(&self) -> usize {
        self.index.entry_count
    }

    pub fn count_bytes(&self) -> usize {
        self.index.count_bytes() + self.rows.count_bytes()
    }

    /// Walks the lookups of a group of offers in lockstep, so that their cache misses overlap. A prefetch waits for its address
    /// translation, and those overlap only in a loop that does nothing else.
    #[inline]
    pub fn locate_offers(&self, offer_ids: impl Iterator<Item = OfferId>, last_offset: usize) -> Hints {
        let hashes = SmallVec::<[u64; PREFETCH_GROUP_SIZE]>::from_iter(offer_ids.map(hash_offer_id));
        let rows = self.index.collect_candidates(&hashes);
        if self.index.entry_count > 0 {
            for &row in &rows {
                self.rows.prefetch_row(select_unpredictable(row == RowId::NONE, RowId(0), row), last_offset);
            }
        }
        Hints { rows, released_page_count: self.released_page_count }
    }

    /// A hint saves the second search of the index. A row that was freed since then no longer has the hash.
    #[inline(always)]
    fn find_row(&self, offer_id: OfferId, hint: Hint) -> Option<RowId> {
        let hash = hash_offer_id(offer_id);
        let is_usable = hint.row != RowId::NONE && hint.released_page_count == self.released_page_count;
        match is_usable && record::has_hash(self.rows.read_row(hint.row), hash) {
            true => Some(hint.row),
            false => self.index.find_row(hash, &self.rows),
        }
    }

    /// Returns bytes that start with the offer's encoded state, identity and wants, and whether it is open.
    #[inline(always)]
    pub fn get_offer(&self, offer_id: OfferId, hint: Hint) -> Option<(&[u8], bool)> {
        let row = self.rows.read_row(self.find_row(offer_id, hint)?);
        Some((&row[record::STATE_OFFSET..], record::read_status(row) == OfferStatus::Open))
    }

    /// Adds or replaces the offer. `terms` is the encoded identity and wants. An offer that can never fit is only removed.
    #[inline]
    pub fn insert_offer(&mut self, offer_id: OfferId, hint: Hint, state: &OfferState, terms: &[u8]) {
        let previous_row = self.find_row(offer_id, hint);
        self.store_offer(offer_id, previous_row, state, terms);
        self.index_posts();
    }

    /// Like [`Self::insert_offer`], for an offer that the table cannot have yet. Only further posts may precede the next
    /// call of [`Self::index_posts`].
    #[inline(always)]
    pub fn insert_post(&mut self, offer_id: OfferId, state: &OfferState, terms: &[u8]) {
        self.store_offer(offer_id, None, state, terms);
    }

    /// The posts enter the index together, so that their cache misses overlap.
    #[inline(always)]
    pub fn index_posts(&mut self) {
        if self.index.has_pending_rows() {
            self.index.insert_pending_rows();
        }
    }

    #[inline(always)]
    fn store_offer(
        &mut self,
        offer_id: OfferId,
        previous_row: Option<RowId>,
        state: &OfferState,
        terms: &[u8],
    ) {
        let (hash, mut buffer) = (hash_offer_id(offer_id), std::mem::take(&mut self.buffer));
        let encoded = EncodedState::new(hash, offer_id.post_revision(), state, &mut buffer);
        let byte_count = encoded.count_row_bytes(terms);
        let row = match previous_row {
            Some(row) if self.rows.has_size_for(row, byte_count) => Some(row),
            _ => {
                previous_row.inspect(|&row| _ = self.remove_row(hash, row));
                self.allocate_row(byte_count).inspect(|&row| self.index.add_pending_row(hash, row))
            }
        };
        if let Some(row) = row {
            encoded.write_row(self.rows.write_row(row), terms);
            self.record_status(row, state.status);
        }
        self.buffer = buffer;
    }

    /// Does nothing if the offer is absent.
    #[inline(always)]
    pub fn apply_progress(&mut self, change: &Progress, hint: Hint) {
        let Some(row) = self.find_row(change.offer_id, hint) else { return };
        if record::write_progress(self.rows.write_row(row), change) {
            self.record_status(row, change.status);
        } else {
            self.widen_row(row, change);
        }
    }

    #[cold]
    fn widen_row(&mut self, row: RowId, change: &Progress) {
        let &Progress { offer_id, version, filled_quantity, status, .. } = change;
        let bytes = self.rows.read_row(row)[..self.rows.get_row_bytes(row)].to_vec();
        let mut terms = &bytes[record::STATE_OFFSET..];
        let state = record::take_state(&mut terms, offer_id.post_revision());
        self.insert_offer(
            offer_id,
            Hint::NONE,
            &OfferState { version, filled_quantity, status, ..state },
            terms,
        );
    }

    #[inline(always)]
    fn record_status(&mut self, row: RowId, status: OfferStatus) {
        if status != OfferStatus::Open {
            self.closed_rows.push_back(row);
            self.closed_count += 1;
        }
    }

    #[inline]
    fn remove_row(&mut self, hash: u64, row: RowId) -> bool {
        let is_removed = self.index.remove_row(hash, row);
        if is_removed {
            self.rows.free_row(row);
        }
        is_removed
    }

    /// Also makes room in the index. Returns `None` if the budget is too small for one such row.
    #[inline(always)]
    fn allocate_row(&mut self, byte_count: usize) -> Option<RowId> {
        if byte_count > self.rows.get_page_bytes() {
            return None;
        }
        while !self.index.reserve_entry(&self.rows, self.max_bytes, self.advise_huge_pages) {
            let (page_index, _) = self.rows.find_emptiest_page()?;
            self.evict_page(page_index);
        }
        self.rows.allocate_row(byte_count).or_else(|| self.allocate_page(byte_count))
    }

    /// Prefers an empty page of another size class to new memory, and new memory to an eviction.
    #[cold]
    fn allocate_page(&mut self, byte_count: usize) -> Option<RowId> {
        let emptiest_page = self.rows.find_emptiest_page();
        if let Some((page_index, 0)) = emptiest_page {
            self.evict_page(page_index);
        }
        let max_bytes = self.max_bytes.saturating_sub(self.index.count_bytes());
        while !self.rows.add_page(byte_count, max_bytes, self.advise_huge_pages) {
            self.evict_page(emptiest_page?.0);
        }
        self.rows.allocate_row(byte_count)
    }

    fn evict_page(&mut self, page_index: usize) {
        self.index_posts();
        self.released_page_count += 1;
        let rows = self.rows.release_page(page_index);
        let rows = Vec::from_iter(rows.map(|row| (record::read_hash(self.rows.read_row(row)), row)));
        for group in rows.chunks(DROPPED_GROUP_SIZE) {
            group.iter().for_each(|&(hash, _)| self.index.prefetch_bucket(hash));
            for &(hash, row) in group {
                self.eviction_count += u64::from(self.index.remove_row(hash, row));
            }
        }
    }

    /// Does the deferred work for `change_count` changes: it grows the index, and drops closed offers.
    #[inline]
    pub fn maintain_table(&mut self, change_count: usize) {
        self.index.continue_growth(&self.rows, change_count);
        let max_retained_count = self.max_bytes / CLOSED_BUDGET_DIVISOR / size_of::<RowId>();
        let retained_count = ((self.closed_count - self.droppable_count) as usize).min(max_retained_count);
        // Each change closes at most one offer.
        for _ in 0..=change_count / DROPPED_GROUP_SIZE {
            if self.closed_rows.len() >= retained_count + DROPPED_GROUP_SIZE {
                self.drop_closed_offers();
            }
        }
    }

    fn drop_closed_offers(&mut self) {
        let rows: [RowId; DROPPED_GROUP_SIZE] = std::array::from_fn(|index| self.closed_rows[index]);
        // The index lacks a row that was evicted, and a reused one is open or may as well be dropped.
        let hashes = rows.map(|row| record::read_hash(self.rows.read_row(row)));
        hashes.iter().for_each(|&hash| self.index.prefetch_bucket(hash));
        for (hash, row) in hashes.into_iter().zip(rows) {
            if record::read_status(self.rows.read_row(row)) != OfferStatus::Open {
                self.remove_row(hash, row);
            }
        }
        self.closed_rows.drain(..DROPPED_GROUP_SIZE);
    }
}
