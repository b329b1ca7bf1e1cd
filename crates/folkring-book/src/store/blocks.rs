//! A list of records in blocks of equal size.
//!
//! Thousands of slots grow at the same rate. With one vector each, they free sizes that none of them can
//! use again, and copy every record several times.

use std::ops::{Index, IndexMut};

use super::OfferRecord;

/// Allocators round a size up to their next size class, and a power of two is one in all of them.
const BLOCK_LENGTH: usize = 2048 / size_of::<OfferRecord>();

/// Prefetches into the level-1 cache. `address` need not be valid.
#[inline]
pub fn prefetch_address<T>(address: *const T) {
    branches::prefetch_read_data::<T, 0>(address);
}

/// Prefetches the first and the last cache line of a value.
#[inline]
pub(super) fn prefetch_value<T>(address: *const T) {
    prefetch_address(address);
    prefetch_address(address.cast::<u8>().wrapping_add(size_of::<T>() - 1));
}

#[derive(Debug, Default)]
pub(super) struct RecordList {
    blocks: Vec<Vec<OfferRecord>>,
    length: usize,
}

impl RecordList {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn push(&mut self, record: OfferRecord) {
        if self.length.is_multiple_of(BLOCK_LENGTH) {
            self.blocks.push(Vec::new());
        }
        let block = &mut self.blocks[self.length / BLOCK_LENGTH];
        if block.len() == block.capacity() {
            // The first block grows on demand, so that a small book stays small.
            block.reserve_exact((2 * self.length + 1).min(BLOCK_LENGTH) - block.len());
        }
        block.push(record);
        self.length += 1;
    }

    /// `first_index` is at most `second_index`.
    #[inline]
    pub fn swap_records(&mut self, first_index: usize, second_index: usize) {
        let [first_offset, second_offset] = [first_index, second_index].map(|index| index % BLOCK_LENGTH);
        match &mut self.blocks[first_index / BLOCK_LENGTH..=second_index / BLOCK_LENGTH] {
            [first, .., second] => std::mem::swap(&mut first[first_offset], &mut second[second_offset]),
            blocks => blocks[0].swap(first_offset, second_offset),
        }
    }

    /// `length` is at most the present one.
    pub fn truncate(&mut self, length: usize) {
        self.blocks.truncate(length.div_ceil(BLOCK_LENGTH));
        if let Some(block) = self.blocks.get_mut(length / BLOCK_LENGTH) {
            block.truncate(length % BLOCK_LENGTH);
        }
        self.length = length;
    }

    /// Frees each block as soon as it is consumed, so a list that is built from the records reuses it.
    pub fn into_records(self) -> impl Iterator<Item = OfferRecord> {
        self.blocks.into_iter().flatten()
    }

    pub fn partition_point(&self, is_before: impl Fn(&OfferRecord) -> bool) -> usize {
        let block_index = self.blocks.partition_point(|block| is_before(&block[0])).checked_sub(1);
        block_index.map_or(0, |index| index * BLOCK_LENGTH + self.blocks[index].partition_point(is_before))
    }

    #[inline]
    pub fn prefetch_block_address(&self, index: usize) {
        prefetch_value(self.blocks.as_ptr().wrapping_add(index / BLOCK_LENGTH));
    }

    /// `index` may exceed the length.
    #[inline]
    pub fn prefetch_record(&self, index: usize) {
        if let Some(block) = self.blocks.get(index / BLOCK_LENGTH) {
            prefetch_value(block.as_ptr().wrapping_add(index % BLOCK_LENGTH));
        }
    }
}

impl Index<usize> for RecordList {
    type Output = OfferRecord;

    #[inline]
    fn index(&self, index: usize) -> &OfferRecord {
        &self.blocks[index / BLOCK_LENGTH][index % BLOCK_LENGTH]
    }
}

impl IndexMut<usize> for RecordList {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut OfferRecord {
        &mut self.blocks[index / BLOCK_LENGTH][index % BLOCK_LENGTH]
    }
}
