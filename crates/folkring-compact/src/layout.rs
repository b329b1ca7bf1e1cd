//! The constants of the format: the bits of a tag, the columns, and the methods of storing a column.

use std::ops::{Index, IndexMut};

/// The bits of an entry's tag.
pub mod tag {
    /// The index in `OfferStatus::ALL`.
    pub const STATUS_MASK: u64 = 3;
    /// Without `HAS_STEP`: the version is the previous entry's plus 1, instead of the same.
    /// With it: the step is the difference of the post revisions, instead of that of the versions.
    pub const ORDER: u64 = 1 << 2;
    pub const HAS_STEP: u64 = 1 << 3;
    pub const HAS_AGE: u64 = 1 << 4;
    pub const HAS_SLOT: u64 = 1 << 5;
    pub const HAS_FILLED_QUANTITY: u64 = 1 << 6;
    pub const HAS_TERMS: u64 = 1 << 7;
    pub const HAS_LOT_SIZE: u64 = 1 << 8;
    pub const HAS_MINIMUM_FILL: u64 = 1 << 9;
    pub const HAS_EXPIRY: u64 = 1 << 10;
    pub const HAS_WANT_COUNT: u64 = 1 << 11;
    pub const HAS_LIMIT_GIVES: u64 = 1 << 12;
    pub const MAX_VALUE: u64 = (1 << 13) - 1;
}

/// In the order of a block.
#[derive(Clone, Copy, Debug)]
pub enum Column {
    Tag,
    Step,
    Age,
    Slot,
    FilledQuantity,
    MemberId,
    GiveGood,
    Quantity,
    LotSize,
    MinimumFill,
    ExpiresAt,
    WantCount,
    WantGood,
    LimitGive,
    LimitReceive,
    ReferenceLength,
    KeyLength,
}

/// The columns that have a value for each entry with a certain tag bit.
pub const ENTRY_COLUMNS: [(Column, u64); 11] = [
    (Column::Step, tag::HAS_STEP),
    (Column::Age, tag::HAS_AGE),
    (Column::Slot, tag::HAS_SLOT),
    (Column::FilledQuantity, tag::HAS_FILLED_QUANTITY),
    (Column::MemberId, tag::HAS_TERMS),
    (Column::GiveGood, tag::HAS_TERMS),
    (Column::Quantity, tag::HAS_TERMS),
    (Column::LotSize, tag::HAS_LOT_SIZE),
    (Column::MinimumFill, tag::HAS_MINIMUM_FILL),
    (Column::ExpiresAt, tag::HAS_EXPIRY),
    (Column::WantCount, tag::HAS_WANT_COUNT),
];
pub const WANT_COLUMNS: [Column; 3] = [Column::WantGood, Column::LimitGive, Column::LimitReceive];

/// The lengths of the texts that a solver must not see.
pub const TEXT_COLUMNS: [Column; 2] = [Column::ReferenceLength, Column::KeyLength];

#[derive(Default)]
pub struct Columns<T>(pub [T; Column::KeyLength as usize + 1]);

impl<T> Index<Column> for Columns<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, column: Column) -> &T {
        &self.0[column as usize]
    }
}

impl<T> IndexMut<Column> for Columns<T> {
    #[inline(always)]
    fn index_mut(&mut self, column: Column) -> &mut T {
        &mut self.0[column as usize]
    }
}

/// The low bits of a column's header are its method, and the others the length of its dictionary.
pub const METHOD_BITS: u32 = 2;
/// A lower method is the number of selector bits per value of a bit-packed column.
pub const ZSTANDARD_METHOD: u64 = 3;
pub const MAX_WIDTH_COUNT: usize = 4;

/// Maps the signed difference, modulo 2^64, to an integer that is small if its magnitude is.
#[inline(always)]
pub fn encode_difference(value: u64, previous: u64) -> u64 {
    let difference = value.wrapping_sub(previous) as i64;
    (difference << 1 ^ difference >> 63) as u64
}

#[inline(always)]
pub fn decode_difference(encoded: u64, previous: u64) -> u64 {
    previous.wrapping_add(encoded >> 1 ^ (encoded & 1).wrapping_neg())
}
