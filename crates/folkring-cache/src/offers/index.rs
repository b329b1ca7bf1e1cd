//! A hash index from an offer to its row, in buckets of one cache line.
//!
//! A bucket has the low byte of each entry's hash, its *tag*, and the row has the other bytes. A full bucket overflows into
//! the next and counts those entries, so a removal leaves no tombstone. The index grows in small steps: it first clears
//! the larger table, and then moves the entries, while lookups search both tables.

use std::hint::select_unpredictable;

use bytes::BytesMut;
use folkring_book::store::prefetch_address;
use folkring_role::context::MemoryAdvisor;
use smallvec::SmallVec;
use wide::u8x16;

use super::rows::{RowId, Rows};
use super::{CACHE_LINE_BYTES, allocate_memory, record};
use crate::PREFETCH_GROUP_SIZE;

const ENTRY_COUNT: usize = 12;
/// The mean entries of a bucket at which the index grows by a quarter.
const MAX_MEAN_ENTRY_COUNT: usize = 9;
/// A step of the growth clears this many buckets, or moves the entries of one.
const CLEARED_BUCKET_COUNT: usize = 64;

/// Of one probe sequence.
const PREFETCHED_BUCKET_COUNT: usize = 4;

// A bucket has the tags, a bit mask of the used entries, the overflow count, and the `RowId`s.
const MASK_OFFSET: usize = ENTRY_COUNT;
const OVERFLOW_OFFSET: usize = MASK_OFFSET + 2;
const ROWS_OFFSET: usize = OVERFLOW_OFFSET + 2;

type Bucket = [u8; CACHE_LINE_BYTES];

#[inline(always)]
fn read_field(bucket: &Bucket, offset: usize) -> u16 {
    u16::from_le_bytes([bucket[offset], bucket[offset + 1]])
}

#[inline(always)]
fn update_field(bucket: &mut Bucket, offset: usize, update: impl FnOnce(u16) -> u16) {
    let value = update(read_field(bucket, offset));
    bucket[offset..offset + 2].copy_from_slice(&value.to_le_bytes());
}

/// The index and the row of each entry in `mask`.
#[inline(always)]
fn list_entries(bucket: &Bucket, mut mask: u16) -> impl Iterator<Item = (usize, RowId)> {
    std::iter::from_fn(move || {
        let entry_index = mask.trailing_zeros() as usize;
        mask &= mask.wrapping_sub(1);
        Some((entry_index, RowId(u32::from_le_bytes(*bucket[ROWS_OFFSET..].as_chunks().0.get(entry_index)?))))
    })
}

/// The mask of the used entries that have the tag of `hash`.
#[inline(always)]
fn match_tag(bucket: &Bucket, hash: u64) -> u16 {
    let tags = u8x16::from_array(bucket.as_chunks().0[0]);
    tags.simd_eq(u8x16::splat(hash as u8)).to_bitmask() as u16 & read_field(bucket, MASK_OFFSET)
}

#[derive(Default)]
struct Table(BytesMut);

impl Table {
    #[inline(always)]
    fn buckets(&self) -> &[Bucket] {
        self.0.as_chunks().0
    }

    #[inline(always)]
    fn get_bucket_mut(&mut self, bucket_index: usize) -> &mut Bucket {
        &mut self.0.as_chunks_mut().0[bucket_index]
    }

    /// It ascends with `hash`, so the growth writes the new table from its start to its end.
    #[inline(always)]
    fn compute_home_index(&self, hash: u64) -> usize {
        (((hash >> 32) * self.buckets().len() as u64) >> 32) as usize
    }

    #[inline(always)]
    fn compute_next_index(&self, bucket_index: usize) -> usize {
        if bucket_index + 1 == self.buckets().len() { 0 } else { bucket_index + 1 }
    }

    /// Returns the first row with the tag of `hash` that `is_match`.
    #[inline(always)]
    fn find_entry(&self, hash: u64, is_match: impl Fn(RowId) -> bool) -> Option<RowId> {
        let mut bucket_index = self.compute_home_index(hash);
        for _ in 0..self.buckets().len() {
            let bucket = &self.buckets()[bucket_index];
            for (_, row) in list_entries(bucket, match_tag(bucket, hash)) {
                if is_match(row) {
                    return Some(row);
                }
            }
            if read_field(bucket, OVERFLOW_OFFSET) == 0 {
                break;
            }
            bucket_index = self.compute_next_index(bucket_index);
        }
        None
    }

    /// Returns false if the bucket is full.
    #[inline(always)]
    fn try_insert_entry(&mut self, bucket_index: usize, hash: u64, row: RowId) -> bool {
        let bucket = self.get_bucket_mut(bucket_index);
        let entry_index = read_field(bucket, MASK_OFFSET).trailing_ones() as usize;
        if entry_index < ENTRY_COUNT {
            bucket[entry_index] = hash as u8;
            bucket[ROWS_OFFSET..].as_chunks_mut().0[entry_index] = row.0.to_le_bytes();
            update_field(bucket, MASK_OFFSET, |mask| mask | 1 << entry_index);
        }
        entry_index < ENTRY_COUNT
    }

    /// The table must not be full.
    #[inline]
    fn insert_entry(&mut self, hash: u64, row: RowId) {
        let mut bucket_index = self.compute_home_index(hash);
        while !self.try_insert_entry(bucket_index, hash, row) {
            update_field(self.get_bucket_mut(bucket_index), OVERFLOW_OFFSET, |count| count.saturating_add(1));
            bucket_index = self.compute_next_index(bucket_index);
        }
    }

    /// Returns `None` if the table lacks the entry. The tag of `hash` may be wrong.
    #[inline]
    fn remove_entry(&mut self, hash: u64, row: RowId) -> Option<()> {
        let (home_index, mut bucket_index) = (self.compute_home_index(hash), self.compute_home_index(hash));
        for _ in 0..self.buckets().len() {
            let bucket = &self.buckets()[bucket_index];
            let rows = bucket[ROWS_OFFSET..].as_chunks().0.iter().enumerate();
            let mask =
                rows.fold(0, |mask, (index, other)| mask | u16::from(*other == row.0.to_le_bytes()) << index);
            if mask & read_field(bucket, MASK_OFFSET) != 0 {
                update_field(self.get_bucket_mut(bucket_index), MASK_OFFSET, |used| used & !mask);
                let mut passed_index = home_index;
                while passed_index != bucket_index {
                    update_field(self.get_bucket_mut(passed_index), OVERFLOW_OFFSET, |count| {
                        count.saturating_sub(1)
                    });
                    passed_index = self.compute_next_index(passed_index);
                }
                return Some(());
            }
            if read_field(bucket, OVERFLOW_OFFSET) == 0 {
                break;
            }
            bucket_index = self.compute_next_index(bucket_index);
        }
        None
    }
}

#[derive(Default)]
pub(super) struct Index {
    /// New entries go here.
    table: Table,
    /// It replaces `table` when it is cleared up to its capacity.
    next_table: Option<Table>,
    /// Its buckets before `moved_count` are empty, but keep their overflow counts.
    previous_table: Option<Table>,
    moved_count: usize,
    /// The hashes and rows that no table has yet. `entry_count` includes them.
    pending_rows: Vec<(u64, RowId)>,
    pub(super) entry_count: usize,
}

impl Index {
    /// Without the previous table, which exists only briefly.
    pub(super) fn count_bytes(&self) -> usize {
        self.next_table.as_ref().unwrap_or(&self.table).0.capacity()
    }

    #[inline(always)]
    pub(super) fn prefetch_bucket(&self, hash: u64) {
        for table in [Some(&self.table), self.previous_table.as_ref()].into_iter().flatten() {
            prefetch_address(table.buckets().as_ptr().wrapping_add(table.compute_home_index(hash)));
        }
    }

    /// Prefetches the buckets that a lookup or an insertion of each of `hashes` reads, and returns for each the first row with
    /// its tag, or `RowId::NONE`. That is nearly always the right row.
    #[inline(always)]
    pub(super) fn collect_candidates(&self, hashes: &[u64]) -> SmallVec<[RowId; PREFETCH_GROUP_SIZE]> {
        let mut rows = SmallVec::from_elem(RowId::NONE, hashes.len());
        let mut indexes = SmallVec::<[u32; PREFETCH_GROUP_SIZE]>::from_iter(0..hashes.len() as u32);
        let mut pending = &mut indexes[..];
        let previous_passes = self.previous_table.iter().map(|table| (table, 0, true));
        let passes = previous_passes
            .chain((0..PREFETCHED_BUCKET_COUNT).map(|distance| (&self.table, distance, false)));
        for (table, distance, is_previous) in passes.filter(|(table, ..)| !table.buckets().is_empty()) {
            let (buckets, rows) = (table.buckets(), &mut rows[..]);
            let locate_bucket = |index: u32| table.compute_home_index(hashes[index as usize]) + distance;
            pending
                .iter()
                .for_each(|&index| prefetch_address(buckets.as_ptr().wrapping_add(locate_bucket(index))));
            // Whether a tag matches is unpredictable, so this loop has no branch on it.
            let mut pending_count = 0;
            for pending_index in 0..pending.len() {
                let index = pending[pending_index];
                let Some(bucket) = buckets.get(locate_bucket(index)) else { continue };
                let mask = match_tag(bucket, hashes[index as usize]);
                let entry_index = (mask | 1 << (ENTRY_COUNT - 1)).trailing_zeros() as usize;
                let row = RowId(u32::from_le_bytes(bucket[ROWS_OFFSET..].as_chunks().0[entry_index]));
                rows[index as usize] = select_unpredictable(mask != 0, row, RowId::NONE);
                let is_full = read_field(bucket, MASK_OFFSET) == (1 << ENTRY_COUNT) - 1;
                let continues = is_previous | is_full | (read_field(bucket, OVERFLOW_OFFSET) > 0);
                pending[pending_count] = index;
                pending_count += usize::from((mask == 0) & continues);
            }
            pending = &mut pending[..pending_count];
        }
        rows
    }

    #[inline]
    pub(super) fn find_row(&self, hash: u64, rows: &Rows) -> Option<RowId> {
        let is_match = |row| record::has_hash(rows.read_row(row), hash);
        match self.table.find_entry(hash, is_match) {
            Some(row) => Some(row),
            None => self.previous_table.as_ref()?.find_entry(hash, is_match),
        }
    }

    /// Call [`Self::reserve_entry`] before, and [`Self::insert_pending_rows`] before any lookup or removal.
    #[inline(always)]
    pub(super) fn add_pending_row(&mut self, hash: u64, row: RowId) {
        self.pending_rows.push((hash, row));
        self.entry_count += 1;
    }

    #[inline(always)]
    pub(super) fn has_pending_rows(&self) -> bool {
        !self.pending_rows.is_empty()
    }

    pub(super) fn insert_pending_rows(&mut self) {
        let table = &mut self.table;
        let mut indexes = SmallVec::<[u32; PREFETCH_GROUP_SIZE]>::new();
        for &(hash, _) in &self.pending_rows {
            prefetch_address(table.buckets().as_ptr().wrapping_add(table.compute_home_index(hash)));
        }
        // An entry whose bucket is full waits until the next one has been prefetched.
        for (index, &(hash, row)) in self.pending_rows.iter().enumerate() {
            let home_index = table.compute_home_index(hash);
            if !table.try_insert_entry(home_index, hash, row) {
                prefetch_address(&table.buckets()[table.compute_next_index(home_index)]);
                indexes.push(index as u32);
            }
        }
        for (hash, row) in indexes.iter().map(|&index| self.pending_rows[index as usize]) {
            table.insert_entry(hash, row);
        }
        self.pending_rows.clear();
    }

    /// Returns whether the index had `row`. The tag of `hash` may be wrong.
    #[inline]
    pub(super) fn remove_row(&mut self, hash: u64, row: RowId) -> bool {
        let removed = self.table.remove_entry(hash, row);
        let is_removed = removed.or_else(|| self.previous_table.as_mut()?.remove_entry(hash, row)).is_some();
        self.entry_count -= usize::from(is_removed);
        is_removed
    }

    /// Returns false if another entry needs more than the index's share of `max_bytes`, which is for it and the rows.
    #[inline(always)]
    pub(super) fn reserve_entry(
        &mut self,
        rows: &Rows,
        max_bytes: usize,
        advisor: Option<MemoryAdvisor>,
    ) -> bool {
        let bucket_count = self.table.buckets().len();
        if !self.is_growing() && self.entry_count >= MAX_MEAN_ENTRY_COUNT * bucket_count {
            // The rows of a full bucket, if they are like the present ones.
            let row_bytes = MAX_MEAN_ENTRY_COUNT * rows.count_used_bytes() / self.entry_count.max(1);
            let next_count = (bucket_count + bucket_count / 4 + 1)
                .min(max_bytes / (CACHE_LINE_BYTES + row_bytes))
                .min(max_bytes.saturating_sub(rows.count_bytes()) / CACHE_LINE_BYTES);
            // A smaller gain is not worth moving every entry.
            if next_count <= bucket_count + bucket_count / 32 {
                return false;
            }
            self.next_table = Some(Table(allocate_memory(next_count * CACHE_LINE_BYTES, advisor)));
        }
        self.continue_growth(rows, 1);
        true
    }

    #[inline(always)]
    fn is_growing(&self) -> bool {
        self.next_table.is_some() || self.previous_table.is_some()
    }

    /// With a step for each insertion, the growth ends before either table is full.
    #[inline(always)]
    pub(super) fn continue_growth(&mut self, rows: &Rows, step_count: usize) {
        if self.is_growing() {
            (0..step_count).for_each(|_| self.take_growth_step(rows));
        }
    }

    #[inline(never)]
    fn take_growth_step(&mut self, rows: &Rows) {
        if let Some(Table(bytes)) = &mut self.next_table {
            bytes.resize(bytes.capacity().min(bytes.len() + CLEARED_BUCKET_COUNT * CACHE_LINE_BYTES), 0);
        }
        if let Some(next) = self.next_table.take_if(|next| next.0.len() == next.0.capacity()) {
            (self.previous_table, self.moved_count) = (Some(std::mem::replace(&mut self.table, next)), 0);
        }
        self.previous_table.take_if(|previous| self.moved_count == previous.buckets().len());
        let Some(previous) = &mut self.previous_table else { return };
        if let Some(later) = previous.buckets().get(self.moved_count + 3) {
            list_entries(later, read_field(later, MASK_OFFSET))
                .for_each(|(_, row)| rows.prefetch_row(row, 0));
        }
        let bucket = previous.get_bucket_mut(self.moved_count);
        for (entry_index, row) in list_entries(bucket, read_field(bucket, MASK_OFFSET)) {
            self.table
                .insert_entry(record::read_hash(rows.read_row(row)) | u64::from(bucket[entry_index]), row);
        }
        update_field(bucket, MASK_OFFSET, |_| 0);
        self.moved_count += 1;
    }
}
