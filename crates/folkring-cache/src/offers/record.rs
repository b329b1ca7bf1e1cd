//! The encoding of one offer in a row. A fill, a cancel or an expiry overwrites only its start, which has fixed widths.
//!
//! | Bytes | Field |
//! |---|---|
//! | 7 | The hash of the offer's id, without the tag. The hash is a bijection, so it stands for the id. |
//! | 1 | Flags. The *state* starts here, and an answer to a proxy copies it. |
//! | 4, or 8 with `HAS_LONG_AGE` | `version` less the post's revision |
//! | 1 to 8, as `quantity` needs | `filled_quantity` |
//! | Varints | With `IS_EDITED`, `terms_version` less the post's revision; `quantity`; with `HAS_CONSTRAINTS`, those |
//! | The rest | The encoded identity and wants |

use folkring_book::varint::{append_varint_if, build_varint_word, take_varint_if};
use folkring_book::{OfferState, OfferStatus, Revision, append_constraints};
use folkring_wire::codec::take_constraints;

use super::Progress;

const STATUS_MASK: u8 = 3;
const HAS_LONG_AGE: u8 = 4;
const IS_EDITED: u8 = 8;
const HAS_CONSTRAINTS: u8 = 16;
/// The bits from here on are the length of `filled_quantity` less one.
const FILL_LENGTH_SHIFT: u32 = 5;
pub(super) const STATE_OFFSET: usize = 7;
const AGE_OFFSET: usize = STATE_OFFSET + 1;
/// Each field of fixed width is accessed as eight bytes.
pub(super) const MIN_ROW_BYTES: usize = 24;

#[inline(always)]
fn read_word(row: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(*row[offset..].first_chunk().expect("a row has MIN_ROW_BYTES"))
}

/// The hash with a tag of 0.
#[inline(always)]
pub(super) fn read_hash(row: &[u8]) -> u64 {
    read_word(row, 0) << 8
}

/// The index must have compared the tag.
#[inline(always)]
pub(super) fn has_hash(row: &[u8], hash: u64) -> bool {
    read_hash(row) == hash & !0xff
}

#[inline(always)]
pub(super) fn read_status(row: &[u8]) -> OfferStatus {
    OfferStatus::ALL[usize::from(row[STATE_OFFSET] & STATUS_MASK)]
}

/// The lengths of the age and of `filled_quantity`.
#[inline(always)]
fn get_lengths(flags: u8) -> (usize, usize) {
    (4 + usize::from(flags & HAS_LONG_AGE), 1 + usize::from(flags >> FILL_LENGTH_SHIFT))
}

#[inline(always)]
fn build_mask(length: usize) -> u64 {
    u64::MAX >> (64 - 8 * length)
}

/// Makes a free row match no offer.
#[inline(always)]
pub(super) fn erase_hash(row: &mut [u8]) {
    row[..STATE_OFFSET].fill(0);
}

/// Decodes the state with which `bytes` starts, and advances `bytes` past it. It reads up to seven bytes beyond.
#[inline(always)]
pub fn take_state(bytes: &mut &[u8], post_revision: Revision) -> OfferState {
    let (flags, (age_length, fill_length)) = (bytes[0], get_lengths(bytes[0]));
    let version = Revision(post_revision.0 + (read_word(bytes, 1) & build_mask(age_length)));
    let filled_quantity = read_word(bytes, 1 + age_length) & build_mask(fill_length);
    *bytes = &bytes[1 + age_length + fill_length..];
    let terms_version = Revision(post_revision.0 + take_varint_if(bytes, flags & IS_EDITED != 0));
    let quantity = take_varint_if(bytes, true);
    let (lot_size, minimum_fill, expires_at) =
        if flags & HAS_CONSTRAINTS == 0 { (0, 0, None) } else { take_constraints(bytes) };
    let status = OfferStatus::ALL[usize::from(flags & STATUS_MASK)];
    OfferState {
        version,
        terms_version,
        quantity,
        filled_quantity,
        lot_size,
        minimum_fill,
        expires_at,
        status,
    }
}

/// Like [`take_state`], without decoding.
#[inline(always)]
pub fn skip_state(bytes: &mut &[u8]) {
    let (flags, (age_length, fill_length)) = (bytes[0], get_lengths(bytes[0]));
    *bytes = &bytes[1 + age_length + fill_length..];
    skip_varints_if(bytes, flags & IS_EDITED != 0);
    if flags & HAS_CONSTRAINTS != 0 {
        take_constraints(bytes);
    }
}

/// Skips one varint, or two if `has_second`.
#[inline(always)]
pub fn skip_varints_if(bytes: &mut &[u8], has_second: bool) {
    let end_bits =
        !bytes.first_chunk().map_or(u64::MAX, |word| u64::from_le_bytes(*word)) & 0x8080_8080_8080_8080;
    match end_bits & end_bits.wrapping_sub(has_second.into()) {
        0 => _ = (take_varint_if(bytes, true), take_varint_if(bytes, has_second)),
        end_bits => *bytes = &bytes[end_bits.trailing_zeros() as usize / 8 + 1..],
    }
}

/// The part of a row that precedes the identity, as words of which only the first bytes count.
pub(super) struct EncodedState<'a> {
    words: [(u64, usize); 5],
    /// The constraints, and before them the varints if one exceeds a word.
    suffix: &'a [u8],
}

impl<'a> EncodedState<'a> {
    /// `buffer` is scratch space.
    #[inline(always)]
    pub fn new(hash: u64, post_revision: Revision, state: &OfferState, buffer: &'a mut Vec<u8>) -> Self {
        let [age, terms_age] =
            [state.version, state.terms_version].map(|version| version.0 - post_revision.0);
        let has_constraints = state.lot_size | state.minimum_fill != 0 || state.expires_at.is_some();
        let flags = state.status as u8
            | (u8::from(age > u32::MAX.into()) * HAS_LONG_AGE)
            | (u8::from(terms_age > 0) * IS_EDITED)
            | (u8::from(has_constraints) * HAS_CONSTRAINTS)
            | ((state.quantity | state.filled_quantity | 1).ilog2() as u8 / 8) << FILL_LENGTH_SHIFT;
        let (age_length, fill_length) = get_lengths(flags);
        buffer.clear();
        let mut varints = [
            if terms_age > 0 { build_varint_word(terms_age) } else { (0, 0) },
            build_varint_word(state.quantity),
        ];
        if (terms_age | state.quantity) >> 56 != 0 {
            varints = [(0, 0); 2];
            append_varint_if(buffer, terms_age > 0, terms_age);
            append_varint_if(buffer, true, state.quantity);
        }
        if has_constraints {
            append_constraints(buffer, state.lot_size, state.minimum_fill, state.expires_at);
        }
        let first_word = hash >> 8 | u64::from(flags) << 56;
        let words = [
            (first_word, 8),
            (age, age_length),
            (state.filled_quantity, fill_length),
            varints[0],
            varints[1],
        ];
        Self { words, suffix: buffer }
    }

    /// The bytes that [`Self::write_row`] overwrites. They include all of the last word.
    #[inline(always)]
    pub fn count_row_bytes(&self, terms: &[u8]) -> usize {
        let last_offset: usize = self.words[..4].iter().map(|word| word.1).sum();
        last_offset + (self.words[4].1 + self.suffix.len() + terms.len()).max(8)
    }

    #[inline(always)]
    pub fn write_row(&self, row: &mut [u8], terms: &[u8]) {
        let mut offset = 0;
        for (word, length) in self.words {
            row[offset..offset + 8].copy_from_slice(&word.to_le_bytes());
            offset += length;
        }
        if !self.suffix.is_empty() {
            row[offset..][..self.suffix.len()].copy_from_slice(self.suffix);
        }
        row[offset + self.suffix.len()..][..terms.len()].copy_from_slice(terms);
    }
}

/// Applies a fill, a cancel or an expiry in place, or returns false if a value exceeds its field.
#[inline(always)]
pub(super) fn write_progress(row: &mut [u8], change: &Progress) -> bool {
    let row: &mut [u8; MIN_ROW_BYTES] = row.first_chunk_mut().expect("a row has MIN_ROW_BYTES");
    let ((age_length, fill_length), offer_id) = (get_lengths(row[STATE_OFFSET]), change.offer_id);
    let (age_mask, fill_mask) = (build_mask(age_length), build_mask(fill_length));
    let (age_word, fill_word) = (read_word(row, AGE_OFFSET), read_word(row, AGE_OFFSET + age_length));
    assert!(
        offer_id.post_revision().0 + (age_word & age_mask) == change.previous_version.0,
        "the cache missed a change of offer {offer_id}"
    );
    let age = change.version.0 - offer_id.post_revision().0;
    if age & !age_mask | change.filled_quantity & !fill_mask != 0 {
        return false;
    }
    row[STATE_OFFSET] = row[STATE_OFFSET] & !STATUS_MASK | change.status as u8;
    // The second word covers the bytes beyond a short age.
    row[AGE_OFFSET..][..8].copy_from_slice(&age.to_le_bytes());
    row[AGE_OFFSET + age_length..][..8]
        .copy_from_slice(&(fill_word & !fill_mask | change.filled_quantity).to_le_bytes());
    true
}
