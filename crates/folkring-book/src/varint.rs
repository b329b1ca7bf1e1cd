//! The variable-length integers of postcard and protobuf, processed eight bytes at a time.
//!
//! Both libraries loop over single bytes, which dominates code that handles every transaction of the log.

use std::hint::select_unpredictable;

const CONTINUATION_BITS: u64 = 0x8080_8080_8080_8080;

/// Appends each value.
#[inline(always)]
pub fn append_varints(buffer: &mut Vec<u8>, values: impl IntoIterator<Item = u64>) {
    for value in values {
        append_varint_if(buffer, true, value);
    }
}

/// Appends `value` if `is_present`, without a branch on that condition or on the length.
#[inline(always)]
pub fn append_varint_if(buffer: &mut Vec<u8>, is_present: bool, value: u64) {
    append_varint_word(buffer, is_present, value, value);
}

/// The length is that of `longest_value`, which is at least `value`.
#[inline(always)]
fn append_varint_word(buffer: &mut Vec<u8>, is_present: bool, value: u64, longest_value: u64) {
    if longest_value >> 56 != 0 {
        return append_long_varint(buffer, is_present.then_some(value));
    }
    let (word, length) = build_padded_word(value, longest_value);
    let length = buffer.len() + select_unpredictable(is_present, length, 0);
    buffer.extend_from_slice(&word.to_le_bytes());
    buffer.truncate(length);
}

#[inline(always)]
fn build_padded_word(value: u64, longest_value: u64) -> (u64, usize) {
    let last_index = (spread_bits(longest_value) | 1).ilog2() as usize / 8;
    (spread_bits(value) | CONTINUATION_BITS & ((1_u64 << (8 * last_index)) - 1), last_index + 1)
}

/// Returns the encoding of `value`, which has at most 56 bits, as a little-endian word, and its length.
#[inline(always)]
pub fn build_varint_word(value: u64) -> (u64, usize) {
    build_padded_word(value, value)
}

/// Spreads 56 bits into groups of 28, 14 and then 7.
#[inline(always)]
fn spread_bits(value: u64) -> u64 {
    let mut word = (value & 0x00ff_ffff_f000_0000) << 4 | value & 0x0fff_ffff;
    word = (word & 0x0fff_c000_0fff_c000) << 2 | word & 0x0000_3fff_0000_3fff;
    (word & 0x3f80_3f80_3f80_3f80) << 1 | word & 0x007f_007f_007f_007f
}

/// Replaces the varint with which `word` starts by `value`, padded to the same length. Returns `None` if `value` is
/// longer, or if that varint does not end in `word`.
#[inline(always)]
pub fn replace_varint(word: [u8; 8], value: u64) -> Option<[u8; 8]> {
    let word = u64::from_le_bytes(word);
    let end_bits = !word & CONTINUATION_BITS;
    let (value_mask, bits) = ((end_bits ^ end_bits.wrapping_sub(1)) & !CONTINUATION_BITS, spread_bits(value));
    (end_bits != 0 && value >> 56 | bits & !value_mask == 0)
        .then_some((word & !value_mask | bits).to_le_bytes())
}

/// Appends `value`, padded to at least the length of `min_value` if that has at most 56 bits.
#[inline(always)]
pub fn append_padded_varint(buffer: &mut Vec<u8>, value: u64, min_value: u64) {
    append_varint_word(buffer, true, value, value | min_value);
}

#[cold]
fn append_long_varint(buffer: &mut Vec<u8>, value: Option<u64>) {
    if let Some(value) = value {
        postcard::to_io(&value, buffer).expect("writing to a Vec cannot fail");
    }
}

/// Decodes one value of trusted input and advances `bytes` past it.
#[inline(always)]
pub fn take_varint(bytes: &mut &[u8]) -> u64 {
    if let [value @ ..0x80, rest @ ..] = *bytes {
        *bytes = rest;
        return (*value).into();
    }
    take_varint_if(bytes, true)
}

/// Decodes one value if `is_present` and otherwise returns 0, without a branch on that condition or on the length.
#[inline(always)]
pub fn take_varint_if(bytes: &mut &[u8], is_present: bool) -> u64 {
    take_varint_from_word(bytes, is_present).unwrap_or_else(|| {
        let value;
        (value, *bytes) = split_varint(bytes);
        value
    })
}

/// Like [`take_varint_if`] for a value that is present, but returns `None` if `bytes` do not start with a varint.
#[inline(always)]
pub fn try_take_varint(bytes: &mut &[u8]) -> Option<u64> {
    take_varint_from_word(bytes, true).or_else(|| {
        let value;
        (value, *bytes) = try_split_varint(bytes)?;
        Some(value)
    })
}

/// Returns `None` for a value of more than eight bytes, or within the last eight bytes.
#[inline(always)]
fn take_varint_from_word(bytes: &mut &[u8], is_present: bool) -> Option<u64> {
    let word = bytes.first_chunk().map_or(u64::MAX, |chunk| u64::from_le_bytes(*chunk));
    let word = select_unpredictable(is_present, word, 0);
    let end_bits = !word & CONTINUATION_BITS;
    if end_bits == 0 {
        return None;
    }
    *bytes = &bytes[end_bits.trailing_zeros() as usize / 8 + usize::from(is_present)..];
    // Joins groups of 7 bits into groups of 14, 28 and then 56.
    let mut word = word & (end_bits ^ (end_bits - 1));
    word = (word & 0x7f00_7f00_7f00_7f00) >> 1 | word & 0x007f_007f_007f_007f;
    word = (word & 0x3fff_0000_3fff_0000) >> 2 | word & 0x0000_3fff_0000_3fff;
    Some((word & 0x0fff_ffff_0000_0000) >> 4 | word & 0x0fff_ffff)
}

#[inline(never)]
fn split_varint(bytes: &[u8]) -> (u64, &[u8]) {
    try_split_varint(bytes).expect("the input starts with a varint")
}

#[inline]
fn try_split_varint(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let mut value = 0;
    for (index, &byte) in bytes.iter().enumerate().take(10) {
        value |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            return Some((value, &bytes[index + 1..]));
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn padded_and_replaced_values_decode_like_others() {
        let values = || (0..64).map(|shift| 0x9e37_79b9_7f4a_7c15_u64 >> shift).chain([0]);
        for (value, other) in values().flat_map(|value| values().map(move |other| (value, other))) {
            let mut encoded = Vec::new();
            append_padded_varint(&mut encoded, value, other);
            assert_eq!(take_varint(&mut &encoded[..]), value);
            encoded.extend([255; 8]);
            let replaced = replace_varint(*encoded.first_chunk().unwrap(), other);
            assert_eq!(replaced.is_some(), (value | other) >> 56 == 0);
            let Some(word) = replaced else { continue };
            assert_eq!(replace_varint(word, (value | other | 1) << 7), None);
            encoded[..8].copy_from_slice(&word);
            let mut rest = &encoded[..];
            assert_eq!((take_varint(&mut rest), rest), (other, &[255; 8][..]));
        }
    }

    #[test]
    fn matches_postcard_at_every_length() {
        let patterns = [u64::MAX, 1 << 63, 0x9e37_79b9_7f4a_7c15];
        for value in (0..64).flat_map(|shift| patterns.map(|pattern| pattern >> shift)).chain([0]) {
            let mut encoded = Vec::new();
            append_varints(&mut encoded, [value]);
            assert_eq!(encoded, postcard::to_stdvec(&value).unwrap());
            for suffix in [&[][..], &[0; 9], &[255; 9]] {
                let mut rest = &[&encoded, suffix].concat()[..];
                assert_eq!((take_varint(&mut rest), rest), (value, suffix));
            }
        }
    }
}
