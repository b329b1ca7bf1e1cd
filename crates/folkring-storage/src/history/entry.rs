//! History entries and their encoding in a block.

use std::ops::Range;

use bytes::{Buf, BufMut};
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

    pub const fn new(table: u8, slot: u16, high: u64, low: u64) -> Self {
        Self { table, slot, high, low }
    }

    pub(super) fn compute_hash(self) -> u64 {
        let id = u128::from(self.high) << 64 | u128::from(self.low);
        xxh3_64_with_seed(&id.to_le_bytes(), u64::from(self.table) << 16 | u64::from(self.slot))
    }
}

/// How an entry can be found. A lookup must pass the value with which its key was inserted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Indexing {
    /// Only by a scan or [`super::HistoryView::read_value`]. This is the cheapest insert.
    #[default]
    Scan,
    /// Also by a lookup, which needs a disk read unless the entry is in a memtable.
    Point,
    /// Also by a lookup, which proves most absent keys absent without a disk read. `time_ms` must be
    /// a function of the key, such as the timestamp of a UUIDv7.
    Filtered { time_ms: u64 },
}

const TIME_BYTES: usize = 6;
const MAXIMUM_TIME_MS: u64 = (1 << (8 * TIME_BYTES)) - 1;

impl Indexing {
    /// For a key without a timestamp. It costs 2 bytes of memory for as long as it is retained.
    pub const FILTERED_WITHOUT_TIME: Self = Self::Filtered { time_ms: MAXIMUM_TIME_MS };

    pub(super) fn get_time(self) -> Option<u64> {
        match self {
            Self::Filtered { time_ms } => Some(time_ms.min(MAXIMUM_TIME_MS)),
            Self::Scan | Self::Point => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryEntry<'a> {
    pub key: HistoryKey,
    pub indexing: Indexing,
    pub value: &'a [u8],
}

/// An entry whose value is a range of a separate buffer.
#[derive(Clone, Debug, Default)]
pub(super) struct EntryHeader {
    pub key: HistoryKey,
    pub indexing: Indexing,
    pub value_range: Range<u32>,
}

const HAS_PREFIX: u8 = 1;
const HAS_LONG_VALUE: u8 = 2;
const IS_POINT: u8 = 4;
const IS_FILTERED: u8 = 8;

impl EntryHeader {
    pub fn to_entry<'a>(&self, buffer: &'a [u8]) -> HistoryEntry<'a> {
        let value = &buffer[self.value_range.start as usize..self.value_range.end as usize];
        HistoryEntry { key: self.key, indexing: self.indexing, value }
    }

    pub fn is_last_in(&self, block: &[u8]) -> bool {
        self.value_range.end as usize == block.len()
    }

    /// Decodes the entry of `block` that follows this one; the default header precedes the first.
    /// Returns `None` for invalid data.
    pub fn decode_next(&self, block: &[u8]) -> Option<Self> {
        let mut data = block.get(self.value_range.end as usize..)?;
        let flags = data.try_get_u8().ok()?;
        let mut key = self.key;
        if flags & HAS_PREFIX != 0 {
            (key.table, key.slot) = (data.try_get_u8().ok()?, data.try_get_u16_le().ok()?);
        }
        (key.high, key.low) = (data.try_get_u64_le().ok()?, data.try_get_u64_le().ok()?);
        let indexing = match flags & !(HAS_PREFIX | HAS_LONG_VALUE) {
            0 => Indexing::Scan,
            IS_POINT => Indexing::Point,
            IS_FILTERED => Indexing::Filtered { time_ms: data.try_get_uint_le(TIME_BYTES).ok()? },
            _ => return None,
        };
        let length = if flags & HAS_LONG_VALUE != 0 {
            data.try_get_u32_le().ok()?
        } else {
            data.try_get_u8().ok()?.into()
        };
        let start = u32::try_from(block.len() - data.len()).ok()?;
        let value_range = start..start.checked_add(length)?;
        (length as usize <= data.len()).then_some(Self { key, indexing, value_range })
    }
}

#[derive(Debug, Default)]
pub(super) struct BlockEncoder {
    pub data: Vec<u8>,
    previous_prefix: (u8, u16),
}

impl BlockEncoder {
    pub fn encode_entry(&mut self, HistoryEntry { key, indexing, value }: HistoryEntry<'_>) {
        let mut header = [0; 24 + TIME_BYTES];
        let (flags, mut fields) = header.split_first_mut().expect("the header is not empty");
        if std::mem::replace(&mut self.previous_prefix, (key.table, key.slot)) != (key.table, key.slot) {
            *flags |= HAS_PREFIX;
            fields.put_u8(key.table);
            fields.put_u16_le(key.slot);
        }
        fields.put_u64_le(key.high);
        fields.put_u64_le(key.low);
        if let Some(time_ms) = indexing.get_time() {
            *flags |= IS_FILTERED;
            fields.put_uint_le(time_ms, TIME_BYTES);
        } else if indexing == Indexing::Point {
            *flags |= IS_POINT;
        }
        if let Ok(length) = u8::try_from(value.len()) {
            fields.put_u8(length);
        } else {
            *flags |= HAS_LONG_VALUE;
            fields.put_u32_le(value.len() as u32);
        }
        let unused_length = fields.len();
        self.data.extend_from_slice(&header[..header.len() - unused_length]);
        self.data.extend_from_slice(value);
    }

    pub fn clear(&mut self) {
        self.data.clear();
        self.previous_prefix = (0, 0);
    }
}
