//! The variable-length integers of postcard and protobuf, processed eight bytes at a time.
//!
//! Both libraries loop over single bytes, which dominates code that handles every transaction of the log.

/// Appends each value.
#[inline(always)]
pub fn append_varints(buffer: &mut Vec<u8>, values: impl IntoIterator<Item = u64>) {
    for value in values {
        if value >> 56 != 0 {
            append_long_varint(buffer, value);
            continue;
        }
        // Spreads 56 bits into groups of 28, 14 and then 7.
        let mut word = (value & 0x00ff_ffff_f000_0000) << 4 | value & 0x0fff_ffff;
        word = (word & 0x0fff_c000_0fff_c000) << 2 | word & 0x0000_3fff_0000_3fff;
        word = (word & 0x3f80_3f80_3f80_3f80) << 1 | word & 0x007f_007f_007f_007f;
        let last_index = (word | 1).ilog2() as usize / 8;
        let continuation_bits = 0x8080_8080_8080_8080 & ((1_u64 << (8 * last_index)) - 1);
        let length = buffer.len() + last_index + 1;
        buffer.extend_from_slice(&(word | continuation_bits).to_le_bytes());
        buffer.truncate(length);
    }
}

#[cold]
fn append_long_varint(buffer: &mut Vec<u8>, value: u64) {
    postcard::to_io(&value, buffer).expect("writing to a Vec cannot fail");
}

/// Decodes one value of trusted input and advances `bytes` past it.
#[inline(always)]
pub fn take_varint(bytes: &mut &[u8]) -> u64 {
    let word = bytes.first_chunk().map_or(u64::MAX, |chunk| u64::from_le_bytes(*chunk));
    if word & 0x80 == 0 {
        *bytes = &bytes[1..];
        return word & 0x7f;
    }
    let end_bits = !word & 0x8080_8080_8080_8080;
    if end_bits == 0 {
        let value;
        (value, *bytes) = split_varint(bytes);
        return value;
    }
    *bytes = &bytes[end_bits.trailing_zeros() as usize / 8 + 1..];
    // Joins groups of 7 bits into groups of 14, 28 and then 56.
    let mut word = word & (end_bits ^ (end_bits - 1));
    word = (word & 0x7f00_7f00_7f00_7f00) >> 1 | word & 0x007f_007f_007f_007f;
    word = (word & 0x3fff_0000_3fff_0000) >> 2 | word & 0x0000_3fff_0000_3fff;
    (word & 0x0fff_ffff_0000_0000) >> 4 | word & 0x0fff_ffff
}

/// For a value of more than eight bytes, or within the last eight bytes.
#[inline(never)]
fn split_varint(bytes: &[u8]) -> (u64, &[u8]) {
    postcard::take_from_bytes(bytes).expect("the input starts with a varint")
}

#[cfg(test)]
mod tests {
    use super::*;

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
