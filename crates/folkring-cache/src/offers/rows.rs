//! Allocates rows from pages. All rows of a page have one size, so a freed row is reused as it is, and nothing is compacted.

use bytes::BytesMut;
use folkring_book::store::prefetch_address;
use folkring_role::context::MemoryAdvisor;

use super::allocate_memory;
use super::record::{MIN_ROW_BYTES, erase_hash};

/// Every row starts at a multiple of this.
const UNIT_BYTES: usize = 2;
/// The memory that a [`RowId`] can address.
pub(super) const MAX_ROW_MEMORY_BYTES: u64 = (UNIT_BYTES as u64) << 32;
/// Memory is allocated in chunks, which become resident as their pages are used.
const CHUNK_BYTES: usize = 64 << 20;
const MAX_PAGE_BYTES: usize = 64 << 10;
const MIN_PAGE_BYTES: usize = 256;
/// There are this many row sizes from one power of two to the next, so a row wastes 3% on average.
const SIZES_PER_DOUBLING: usize = 16;
/// The pages that one search for a reusable page compares.
const CANDIDATE_PAGE_COUNT: usize = 32;

/// The offset of a row, in units.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RowId(pub(super) u32);

impl RowId {
    /// No row starts in the last unit.
    pub(super) const NONE: Self = Self(u32::MAX);

    #[inline(always)]
    fn get_offset(self) -> usize {
        self.0 as usize * UNIT_BYTES
    }
}

/// Returns the index and the size of the smallest size class that holds `byte_count`.
#[inline(always)]
fn find_size_class(byte_count: usize) -> (usize, usize) {
    let last_unit = (byte_count.max(MIN_ROW_BYTES) - 1) / UNIT_BYTES;
    let shift = (last_unit / SIZES_PER_DOUBLING).max(1).ilog2() as usize;
    (shift * SIZES_PER_DOUBLING + (last_unit >> shift), (((last_unit >> shift) + 1) << shift) * UNIT_BYTES)
}

#[derive(Clone, Copy, Default)]
struct Page {
    /// 0 for a page without rows.
    row_units: u16,
    used_count: u16,
}

pub(super) struct Rows {
    chunks: Vec<BytesMut>,
    page_bits: u32,
    pages: Vec<Page>,
    /// By size class.
    free_rows: Vec<Vec<RowId>>,
    /// The indexes of the pages without rows.
    free_pages: Vec<usize>,
    next_candidate_index: usize,
    used_bytes: usize,
}

impl Rows {
    /// Small budgets get small pages, because each size class can have a nearly empty one.
    pub(super) fn new(max_bytes: usize) -> Self {
        let page_bits = (max_bytes / 256).clamp(MIN_PAGE_BYTES, MAX_PAGE_BYTES).ilog2();
        Self {
            chunks: Vec::new(),
            page_bits,
            pages: Vec::new(),
            free_rows: vec![Vec::new(); find_size_class(1 << page_bits).0 + 1],
            free_pages: Vec::new(),
            next_candidate_index: 0,
            used_bytes: 0,
        }
    }

    pub(super) fn get_page_bytes(&self) -> usize {
        1 << self.page_bits
    }

    pub(super) fn count_bytes(&self) -> usize {
        self.pages.len() << self.page_bits
    }

    pub(super) fn count_used_bytes(&self) -> usize {
        self.used_bytes
    }

    /// The row and the rest of its chunk, so that each varint loads as one word.
    #[inline(always)]
    pub(super) fn read_row(&self, row: RowId) -> &[u8] {
        &self.chunks[row.get_offset() / CHUNK_BYTES][row.get_offset() % CHUNK_BYTES..]
    }

    #[inline(always)]
    pub(super) fn write_row(&mut self, row: RowId) -> &mut [u8] {
        &mut self.chunks[row.get_offset() / CHUNK_BYTES][row.get_offset() % CHUNK_BYTES..]
    }

    /// Prefetches the start of the row, and its byte at `last_offset`.
    #[inline(always)]
    pub(super) fn prefetch_row(&self, row: RowId, last_offset: usize) {
        let address =
            self.chunks[row.get_offset() / CHUNK_BYTES].as_ptr().wrapping_add(row.get_offset() % CHUNK_BYTES);
        prefetch_address(address);
        prefetch_address(address.wrapping_add(last_offset));
    }

    #[inline(always)]
    pub(super) fn get_row_bytes(&self, row: RowId) -> usize {
        usize::from(self.pages[row.get_offset() >> self.page_bits].row_units) * UNIT_BYTES
    }

    #[inline(always)]
    pub(super) fn has_size_for(&self, row: RowId, byte_count: usize) -> bool {
        self.get_row_bytes(row) == find_size_class(byte_count).1
    }

    /// Returns `None` if the size class has no free row. `byte_count` must not exceed a page.
    #[inline(always)]
    pub(super) fn allocate_row(&mut self, byte_count: usize) -> Option<RowId> {
        let (class_index, row_bytes) = find_size_class(byte_count);
        let free_rows = &mut self.free_rows[class_index];
        let row = free_rows.pop()?;
        self.used_bytes += row_bytes;
        if let Some(&later) = free_rows.get(free_rows.len().wrapping_sub(4)) {
            self.prefetch_row(later, byte_count - 1);
        }
        self.pages[row.get_offset() >> self.page_bits].used_count += 1;
        Some(row)
    }

    #[inline]
    pub(super) fn free_row(&mut self, row: RowId) {
        erase_hash(self.write_row(row));
        let (class_index, row_bytes) = find_size_class(self.get_row_bytes(row));
        self.used_bytes -= row_bytes;
        self.pages[row.get_offset() >> self.page_bits].used_count -= 1;
        self.free_rows[class_index].push(row);
    }

    fn list_rows(&self, page_index: usize) -> impl DoubleEndedIterator<Item = RowId> + use<> {
        let (row_units, page_units) =
            (usize::from(self.pages[page_index].row_units), self.get_page_bytes() / UNIT_BYTES);
        (0..page_units / row_units)
            .map(move |index| RowId((page_index * page_units + index * row_units) as u32))
    }

    /// Adds free rows for `byte_count`. Returns false if that needs more than `max_bytes`.
    pub(super) fn add_page(
        &mut self,
        byte_count: usize,
        max_bytes: usize,
        advisor: Option<MemoryAdvisor>,
    ) -> bool {
        if self.free_pages.is_empty() && self.count_bytes() + self.get_page_bytes() <= max_bytes {
            if self.count_bytes().is_multiple_of(CHUNK_BYTES) {
                self.chunks.push(allocate_memory(CHUNK_BYTES.min(max_bytes), advisor));
            }
            let page_bytes = self.get_page_bytes();
            let chunk = self.chunks.last_mut().expect("the first page has added a chunk");
            chunk.resize(chunk.len() + page_bytes, 0);
            self.free_pages.push(self.pages.len());
            self.pages.push(Page::default());
        }
        let Some(page_index) = self.free_pages.pop() else { return false };
        let (class_index, row_bytes) = find_size_class(byte_count);
        self.pages[page_index].row_units = (row_bytes / UNIT_BYTES) as u16;
        let rows = self.list_rows(page_index).rev();
        self.free_rows[class_index].extend(rows);
        true
    }

    /// Returns the index and the used rows of the emptiest among the next few pages that have rows.
    pub(super) fn find_emptiest_page(&mut self) -> Option<(usize, usize)> {
        let indexes = (self.next_candidate_index..self.pages.len()).chain(0..self.next_candidate_index);
        let candidates = indexes.filter(|&index| self.pages[index].row_units > 0).take(CANDIDATE_PAGE_COUNT);
        let count_used_units = |page: Page| usize::from(page.used_count) * usize::from(page.row_units);
        let page_index = candidates.min_by_key(|&index| count_used_units(self.pages[index]))?;
        self.next_candidate_index = (self.next_candidate_index + CANDIDATE_PAGE_COUNT) % self.pages.len();
        Some((page_index, self.pages[page_index].used_count.into()))
    }

    /// Makes the page available to any size class, and returns its former rows, the free ones included.
    pub(super) fn release_page(&mut self, page_index: usize) -> impl Iterator<Item = RowId> + use<> {
        let (rows, page_bits) = (self.list_rows(page_index), self.page_bits);
        let Page { row_units, used_count } = std::mem::take(&mut self.pages[page_index]);
        let row_bytes = usize::from(row_units) * UNIT_BYTES;
        self.used_bytes -= usize::from(used_count) * row_bytes;
        if usize::from(used_count) < self.get_page_bytes() / row_bytes {
            self.free_rows[find_size_class(row_bytes).0]
                .retain(|row| row.get_offset() >> page_bits != page_index);
        }
        self.free_pages.push(page_index);
        rows
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_classes_are_consecutive_and_waste_little() {
        let mut previous = find_size_class(0);
        for byte_count in MIN_ROW_BYTES..=MAX_PAGE_BYTES {
            let (class_index, row_bytes) = find_size_class(byte_count);
            assert!((byte_count..=byte_count + byte_count / 16).contains(&row_bytes), "{byte_count}");
            assert_eq!(class_index, previous.0 + usize::from(row_bytes > previous.1), "{byte_count}");
            previous = (class_index, row_bytes);
        }
    }
}
