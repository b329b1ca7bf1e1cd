//! History entries: rows of integers with an optional byte string, and their layout in memory.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Keys are ordered by their fields. The fixed width makes a comparison a few instructions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HistoryKey {
    pub table: u8,
    pub slot: u16,
    pub high: u64,
    pub low: u64,
}

impl HistoryKey {
    pub const MIN: Self = Self::new(0, 0, 0, 0);
    pub const MAX: Self = Self::new(u8::MAX, u16::MAX, u64::MAX, u64::MAX);
    /// The table that has runs of its own. They are merged without a size limit, so a lookup reads few of them.
    pub const INDEX_TABLE: u8 = u8::MAX;

    pub const fn new(table: u8, slot: u16, high: u64, low: u64) -> Self {
        Self { table, slot, high, low }
    }

    pub(super) fn is_in_index(self) -> bool {
        self.table == Self::INDEX_TABLE
    }

    pub(super) fn get_prefix(self) -> u32 {
        u32::from(self.table) << 16 | u32::from(self.slot)
    }

    /// Like `<`, without a branch.
    #[inline(always)]
    pub(super) fn is_before(self, other: Self) -> bool {
        let join_fields = |key: Self| u128::from(key.get_prefix()) << 64 | u128::from(key.high);
        join_fields(self) < join_fields(other) + u128::from(self.low < other.low)
    }

    /// Omits `low`, so that a filter can exclude all keys that differ only in it.
    #[inline]
    pub(super) fn compute_hash(self) -> u64 {
        xxh3_64_with_seed(&self.high.to_le_bytes(), self.get_prefix().into())
    }
}

/// How an entry can be found, besides by a scan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Indexing {
    /// This is the cheapest insert.
    #[default]
    Scan,
    /// By [`super::HistoryStore::find_recent_entry`] while it is in a memtable.
    Point,
    /// Also by [`super::HistoryStore::select_candidates`], which excludes most runs without a disk read.
    Filtered,
}

/// Entries with equal `kind` and field count are stored as columns, so a field should mean the same in all of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct HistoryEntry<'a> {
    pub key: HistoryKey,
    pub indexing: Indexing,
    /// Less than `u64::MAX - 1`. A read of some revisions skips the runs that have none of them.
    pub revision: u64,
    pub time_ms: u64,
    /// A timestamp below 2^62 that is a function of the key, such as that of a UUIDv7.
    pub key_time_s: Option<u64>,
    pub kind: u8,
    /// At most 255.
    pub fields: &'a [u64],
    pub text: &'a [u8],
}

/// A [`HistoryEntry`] that owns its data. Both have the same serialized form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnedEntry {
    key: HistoryKey,
    indexing: Indexing,
    revision: u64,
    time_ms: u64,
    key_time_s: Option<u64>,
    kind: u8,
    fields: Vec<u64>,
    text: Vec<u8>,
}

impl From<HistoryEntry<'_>> for OwnedEntry {
    fn from(entry: HistoryEntry<'_>) -> Self {
        let HistoryEntry { key, indexing, revision, time_ms, key_time_s, kind, fields, text } = entry;
        Self { key, indexing, revision, time_ms, key_time_s, kind, fields: fields.into(), text: text.into() }
    }
}

impl OwnedEntry {
    pub fn as_entry(&self) -> HistoryEntry<'_> {
        let Self { key, indexing, revision, time_ms, key_time_s, kind, ref fields, ref text } = *self;
        HistoryEntry { key, indexing, revision, time_ms, key_time_s, kind, fields, text }
    }
}

/// The words of a row before its fields: the key's prefix with the shape, `high`, `low`, the revision, the time,
/// the key's time plus 1, and the start and length of the text.
pub(super) const HEADER_WORD_COUNT: usize = 7;

/// What the entries that share columns have in common: the indexing, the kind and the field count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Shape(pub u32);

impl Shape {
    #[inline(always)]
    pub fn from_entry(entry: &HistoryEntry<'_>) -> Self {
        let field_count = u8::try_from(entry.fields.len()).expect("an entry has at most 255 fields");
        Self(u32::from_le_bytes([field_count, entry.kind, entry.indexing as u8, 0]))
    }

    #[inline(always)]
    pub fn compute_hash(self) -> u8 {
        (self.0.wrapping_mul(0x9e37_79b1) >> 24) as u8
    }

    #[inline(always)]
    pub fn get_word_count(self) -> usize {
        HEADER_WORD_COUNT + usize::from(self.0 as u8)
    }
}

#[inline]
pub(super) fn build_header(
    shape: Shape,
    entry: &HistoryEntry<'_>,
    text_range: std::ops::Range<usize>,
) -> [u64; HEADER_WORD_COUNT] {
    [
        u64::from(entry.key.get_prefix()) << 32 | u64::from(shape.0),
        entry.key.high,
        entry.key.low,
        entry.revision,
        entry.time_ms,
        entry.key_time_s.map_or(0, |time_s| time_s.wrapping_add(1)),
        (text_range.start as u64) << 32 | text_range.len() as u64,
    ]
}

/// `row` starts with a header.
#[inline(always)]
pub(super) fn read_key(row: &[u64]) -> HistoryKey {
    let &[first_word, high, low] = row.first_chunk().expect("a row has a header");
    HistoryKey::new((first_word >> 48) as u8, (first_word >> 32) as u16, high, low)
}

/// `row` starts with a header, which has a range of `text`.
#[inline(always)]
pub(super) fn read_entry<'a>(row: &'a [u64], text: &'a [u8]) -> HistoryEntry<'a> {
    let (&[first_word, _, _, revision, time_ms, key_time, text_range], fields) =
        row.split_first_chunk::<HEADER_WORD_COUNT>().expect("a row has a header");
    let [field_count, kind, indexing, ..] = first_word.to_le_bytes();
    HistoryEntry {
        key: read_key(row),
        indexing: [Indexing::Scan, Indexing::Point, Indexing::Filtered][usize::from(indexing.min(2))],
        revision,
        time_ms,
        key_time_s: key_time.checked_sub(1),
        kind,
        fields: &fields[..field_count.into()],
        text: &text[(text_range >> 32) as usize..][..text_range as u32 as usize],
    }
}

/// A decoded block.
#[derive(Clone, Debug, Default)]
pub(super) struct Rows {
    pub words: Vec<u64>,
    /// The index of each row's first word.
    pub starts: Vec<u32>,
    pub text: Vec<u8>,
}

impl Rows {
    #[inline(always)]
    pub fn get_key(&self, index: usize) -> HistoryKey {
        read_key(&self.words[self.starts[index] as usize..])
    }

    #[inline(always)]
    pub fn get_entry(&self, index: usize) -> HistoryEntry<'_> {
        read_entry(&self.words[self.starts[index] as usize..], &self.text)
    }
}
