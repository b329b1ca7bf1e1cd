//! Encodes a few hundred consecutive entries as columns.
//!
//! ```text
//! block = compressed_text_length compressed_text time_model group_count group* group_index_column
//! group = shape row_count column*
//! ```
//!
//! Entries of one [`Shape`] form a group, which has a column for each word of its rows. A header word is replaced by
//! its difference from a prediction: a key from the previous key, a time from the revision, a key's time from the
//! entry's. The last column names each entry's group, which restores the key order. Texts share one LZ4 block.

use std::hint::select_unpredictable;

use super::{
    column::{BitReader, BitWriter, ColumnPlan},
    entry::{HEADER_WORD_COUNT, HistoryEntry, HistoryKey, Rows, Shape, build_header},
};

pub(super) const MAXIMUM_ENTRY_COUNT: usize = 512;
/// An encoder keeps the columns and plans of at most this many shapes from one block to the next.
const MAXIMUM_IDLE_GROUP_COUNT: usize = 32;
const TIME_COLUMN_INDEX: usize = 4;
/// Codes in the revision column. Other revisions follow them.
const REVISION_IS_LOW: u64 = 0;
const REVISION_IS_HIGH: u64 = 1;
const FIRST_REVISION_CODE: u64 = 2;

/// Predicts the time since the block's first revision as if revisions had been assigned at a constant rate.
struct TimeModel {
    first_revision: u64,
    /// In units of 2^-32 ms.
    time_per_revision: u64,
}

impl TimeModel {
    fn predict_time(&self, revision: u64) -> u64 {
        ((u128::from(revision.wrapping_sub(self.first_revision)) * u128::from(self.time_per_revision)) >> 32)
            as u64
    }
}

/// The padding keeps the words of one row from competing for one cache set.
type Column = [u64; MAXIMUM_ENTRY_COUNT + 8];

#[derive(Debug)]
struct Group {
    shape: Shape,
    row_count: usize,
    /// The group's index in the block, unless `row_count` is 0.
    block_index: usize,
    /// One for each word of a row, and then the revisions, which the time model needs.
    columns: Vec<Column>,
    plans: Vec<ColumnPlan>,
}

#[derive(Debug, Default)]
pub(super) struct BlockEncoder {
    groups: Vec<Group>,
    /// By [`Shape::compute_hash`], the probable index in `groups`.
    group_hints: Vec<u16>,
    /// The index in `groups` of each group of the block.
    used_indexes: Vec<usize>,
    group_index_plan: ColumnPlan,
    group_indexes: Vec<u64>,
    text: Vec<u8>,
    previous_key: HistoryKey,
    /// The lowest and the highest revision, each with its time.
    extremes: Option<[(u64, u64); 2]>,
    bits: BitWriter,
}

impl BlockEncoder {
    pub fn entry_count(&self) -> usize {
        self.group_indexes.len()
    }

    pub fn text_bytes(&self) -> usize {
        self.text.len()
    }

    #[cold]
    fn find_group(&mut self, shape: Shape) -> usize {
        let index = self.groups.iter().position(|group| group.shape == shape).unwrap_or(self.groups.len());
        if index == self.groups.len() {
            let (columns, plans) = (
                vec![[0; _]; shape.get_word_count() + 1],
                vec![ColumnPlan::default(); shape.get_word_count()],
            );
            self.groups.push(Group { shape, row_count: 0, block_index: 0, columns, plans });
        }
        self.group_hints.resize(usize::from(u8::MAX) + 1, 0);
        self.group_hints[usize::from(shape.compute_hash())] = index as u16;
        index
    }

    /// Keys must ascend.
    #[inline(always)]
    pub fn push_entry(&mut self, entry: &HistoryEntry<'_>) {
        let (shape, HistoryEntry { key, revision, time_ms, .. }) = (Shape::from_entry(entry), *entry);
        let group_index =
            match self.group_hints.get(usize::from(shape.compute_hash())).map(|&index| usize::from(index)) {
                Some(index) if self.groups[index].shape == shape => index,
                _ => self.find_group(shape),
            };
        let previous_key = std::mem::replace(&mut self.previous_key, key);
        let prefix_delta = key.get_prefix() - previous_key.get_prefix();
        let key_time_code = entry.key_time_s.map_or(0, |time_s| {
            let delta = time_s.wrapping_sub(time_ms / 1000) as i64;
            (delta << 1 ^ delta >> 63) as u64 + 1
        });
        let header: [u64; HEADER_WORD_COUNT] = [
            prefix_delta.into(),
            if prefix_delta == 0 { key.high - previous_key.high } else { key.high },
            key.low,
            select_unpredictable(
                revision == key.low,
                REVISION_IS_LOW,
                select_unpredictable(revision == key.high, REVISION_IS_HIGH, revision + FIRST_REVISION_CODE),
            ),
            time_ms,
            key_time_code,
            entry.text.len() as u64,
        ];
        let group = &mut self.groups[group_index];
        if group.row_count == 0 {
            group.block_index = self.used_indexes.len();
            self.used_indexes.push(group_index);
        }
        let (row_index, (header_columns, field_columns)) =
            (group.row_count, group.columns.split_at_mut(HEADER_WORD_COUNT));
        for (column, word) in header_columns.iter_mut().zip(header) {
            column[row_index] = word;
        }
        for (column, &field) in field_columns.iter_mut().zip(entry.fields) {
            column[row_index] = field;
        }
        field_columns[entry.fields.len()][row_index] = revision;
        group.row_count += 1;
        self.group_indexes.push(group.block_index as u64);
        if !entry.text.is_empty() {
            self.text.extend_from_slice(entry.text);
        }
        let [first, last] = self.extremes.get_or_insert([(revision, time_ms); 2]);
        if revision < first.0 {
            *first = (revision, time_ms);
        } else if revision > last.0 {
            *last = (revision, time_ms);
        }
    }

    /// Encodes the entries, of which there is at least one, and starts the next block.
    pub fn take_block(&mut self) -> Vec<u8> {
        let [(first_revision, first_time), (last_revision, last_time)] =
            self.extremes.take().expect("the block has an entry");
        let duration = u128::from(last_time.saturating_sub(first_time)) << 32;
        let time_per_revision =
            duration.checked_div((last_revision - first_revision).into()).unwrap_or(0) as u64;
        let model = TimeModel { first_revision, time_per_revision };
        let group_count = self.used_indexes.len();
        for number in [self.text.len() as u64, first_revision, time_per_revision, group_count as u64] {
            self.bits.write_number(number);
        }
        for group_index in self.used_indexes.drain(..) {
            let Group { shape, row_count, columns, plans, .. } = &mut self.groups[group_index];
            let (row_count, (columns, revisions)) =
                (std::mem::take(row_count), columns.split_at_mut(shape.get_word_count()));
            self.bits.write_number(shape.0.into());
            self.bits.write_number(row_count as u64);
            for (time_ms, &revision) in columns[TIME_COLUMN_INDEX].iter_mut().zip(&revisions[0][..row_count])
            {
                *time_ms = time_ms.wrapping_sub(model.predict_time(revision));
            }
            for (column, plan) in std::iter::zip(columns, plans) {
                self.bits.write_column(&mut column[..row_count], plan);
            }
        }
        self.bits.write_column(&mut self.group_indexes, &mut self.group_index_plan);
        if self.groups.len() > MAXIMUM_IDLE_GROUP_COUNT {
            (self.groups, self.group_hints) = Default::default();
        }
        let text = if self.text.is_empty() { Vec::new() } else { lz4_flex::block::compress(&self.text) };
        let mut block = [&(text.len() as u32).to_le_bytes()[..], &text].concat();
        self.bits.drain_into(&mut block);
        self.group_indexes.clear();
        self.text.clear();
        self.previous_key = HistoryKey::MIN;
        block
    }
}

/// Replaces `rows` with the entries of `block`. Returns `None` for invalid data.
pub(super) fn decode_block(block: &[u8], rows: &mut Rows) -> Option<()> {
    let (text_length, rest) = block.split_first_chunk()?;
    let (text, bits) = rest.split_at_checked(u32::from_le_bytes(*text_length) as usize)?;
    let mut reader = BitReader::new(bits);
    rows.text = match u32::try_from(reader.read_number()?).ok()? {
        0 => Vec::new(),
        text_bytes => lz4_flex::block::decompress(text, text_bytes as usize).ok()?,
    };
    let model = TimeModel { first_revision: reader.read_number()?, time_per_revision: reader.read_number()? };
    // The shape of each group, and the range of its remaining words.
    let (mut groups, mut word_count, mut entry_count) = (Vec::new(), 0, 0);
    for _ in 0..reader.read_number()? {
        let (shape, row_count) = (Shape(reader.read_number()? as u32), reader.read_number()? as usize);
        (1..=MAXIMUM_ENTRY_COUNT - entry_count).contains(&row_count).then_some(())?;
        let range = word_count..word_count + row_count * shape.get_word_count();
        (word_count, entry_count) = (range.end, entry_count + row_count);
        rows.words.resize(word_count.max(rows.words.len()), 0);
        for column_index in 0..shape.get_word_count() {
            reader.read_column(
                &mut rows.words[range.start + column_index..range.end],
                shape.get_word_count(),
            )?;
        }
        groups.push((shape, range));
    }
    let group_indexes = &mut [0; MAXIMUM_ENTRY_COUNT][..entry_count];
    reader.read_column(group_indexes, 1)?;

    let (mut previous_key, mut text_start) = (HistoryKey::MIN, 0_usize);
    rows.starts.clear();
    for &mut group_index in group_indexes {
        let (shape, range) = groups.get_mut(group_index as usize)?;
        let header = rows.words.get_mut(range.clone())?.first_chunk_mut::<HEADER_WORD_COUNT>()?;
        let [prefix_delta, high, low, revision_code, time_residual, key_time_code, text_bytes] = *header;
        let prefix = previous_key.get_prefix().wrapping_add(prefix_delta as u32);
        let high = if prefix_delta == 0 { previous_key.high.wrapping_add(high) } else { high };
        let key = HistoryKey::new((prefix >> 16) as u8, prefix as u16, high, low);
        let revision = match revision_code {
            REVISION_IS_LOW => low,
            REVISION_IS_HIGH => high,
            _ => revision_code - FIRST_REVISION_CODE,
        };
        let time_ms = time_residual.wrapping_add(model.predict_time(revision));
        let key_time_s = (key_time_code.checked_sub(1))
            .map(|zigzag| (time_ms / 1000).wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg()));
        let text_end = text_start.checked_add(text_bytes as usize).filter(|&end| end <= rows.text.len())?;
        let entry = HistoryEntry { key, revision, time_ms, key_time_s, ..HistoryEntry::default() };
        *header = build_header(*shape, &entry, text_start..text_end);
        rows.starts.push(range.start as u32);
        range.start += shape.get_word_count();
        (previous_key, text_start) = (key, text_end);
    }
    (entry_count > 0).then_some(())
}
