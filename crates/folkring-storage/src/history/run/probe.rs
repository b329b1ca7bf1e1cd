//! Tests with one read whether a run of the index table has a key.
//!
//! An ordinary lookup reads an index page and then a block, and the pages of an old index do not fit in memory. But
//! these keys are hashes, so a key's position among the 16,384 of a page follows from its value, with a standard
//! deviation of at most half a block.

use std::ops::{Range, RangeInclusive};

use super::RunFile;
use crate::{
    Result,
    history::{
        block::decode_block,
        entry::{HistoryKey, Rows},
    },
    record::{FILE_HEADER_BYTES, RECORD_ALIGNMENT, RECORD_HEADER_BYTES, compute_record_length},
};

/// About three blocks on each side of the estimated offset.
const WINDOW_RADIUS_BYTES: u64 = 2560;

impl RunFile {
    /// `keys` must differ only in `low`.
    pub(in crate::history) fn contains_any_key(&self, keys: &RangeInclusive<HistoryKey>) -> Result<bool> {
        if !self.overlaps_keys(keys) {
            return Ok(false);
        }
        let rows = &mut Rows::default();
        let window = self.estimate_window(*keys.start());
        if let Some(is_found) =
            window.and_then(|(window, estimate)| self.search_window(window, estimate, keys, rows))
        {
            return Ok(is_found);
        }
        let mut reader = self.read_blocks(&(*keys.start()..=*keys.start()))?;
        Ok(super::read_block(&mut reader, rows)? && has_key_in(rows, keys))
    }

    /// Returns the offsets to read, and the estimated offset of `key`. A page with several slots has no estimate, but
    /// the number of such pages does not grow with the run.
    fn estimate_window(&self, key: HistoryKey) -> Option<(Range<u64>, u64)> {
        let pages = &self.footer.pages;
        let (earlier_pages, later_pages) = pages.split_at(pages.partition_point(|page| page.last_key < key));
        let (lower_key, start) = (earlier_pages.last())
            .map_or((self.footer.first_key, FILE_HEADER_BYTES), |page| (page.last_key, page.offsets.end));
        let page = later_pages.first().filter(|page| page.last_key.get_prefix() == lower_key.get_prefix())?;
        let distance =
            u128::from(page.offsets.start - start) * u128::from(key.high.checked_sub(lower_key.high)?);
        let distance = distance.checked_div((page.last_key.high - lower_key.high).into())? as u64;
        let estimate = start + distance - distance % RECORD_ALIGNMENT as u64;
        let window_start = estimate.saturating_sub(WINDOW_RADIUS_BYTES).max(start);
        Some((window_start..page.offsets.start.min(estimate + WINDOW_RADIUS_BYTES), estimate))
    }

    /// Returns `None` unless valid, adjacent blocks decide it. The ordinary lookup then reports any damage.
    fn search_window(
        &self,
        window: Range<u64>,
        estimate: u64,
        keys: &RangeInclusive<HistoryKey>,
        rows: &mut Rows,
    ) -> Option<bool> {
        let mut data = vec![0; (window.end - window.start) as usize];
        self.file.file.read_at(window.start, &mut data).ok()?;
        // Returns the payload of the record at `offset`, and the offset of the next record.
        let parse_record = |offset: u64| {
            let record = &data[(offset - window.start) as usize..];
            let length = self.file.verify_record(record, offset)?.payload_length;
            Some((&record[RECORD_HEADER_BYTES..][..length], offset + compute_record_length(length) as u64))
        };
        let first_block = window.clone().step_by(RECORD_ALIGNMENT).find_map(parse_record);
        let blocks = Vec::from_iter(std::iter::successors(first_block, |&(_, end)| parse_record(end)));
        let mut index = blocks.partition_point(|&(_, end)| end <= estimate);
        let (mut has_lower_key, mut has_higher_key) = (false, false);
        loop {
            decode_block(blocks.get(index)?.0, rows)?;
            if has_key_in(rows, keys) {
                return Some(true);
            }
            has_lower_key |= rows.get_key(0) < *keys.start();
            has_higher_key |= rows.get_key(rows.starts.len() - 1) > *keys.end();
            index = match (has_lower_key, has_higher_key) {
                (true, true) => return Some(false),
                (true, false) => index + 1,
                (false, _) => index.checked_sub(1)?,
            };
        }
    }
}

fn has_key_in(rows: &Rows, keys: &RangeInclusive<HistoryKey>) -> bool {
    (0..rows.starts.len()).any(|index| keys.contains(&rows.get_key(index)))
}
