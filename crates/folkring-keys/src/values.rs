//! A sequence of integers and byte strings, with the integers' lengths apart from their bytes.
//!
//! A varint takes about 30 instructions to decode without a branch. Here one loop unpacks all integers of a batch, and a
//! reader then only indexes an array. Each integer has 1, 2, 4 or 8 bytes, and 2 bits that say which.
//!
//! ```text
//! values = group_count lengths{group_count} integer{4 * group_count} strings
//! ```

use folkring_wire::codec::{append_value, append_varints, take_slice, take_value, take_varint};
use serde::{Deserialize, Serialize};

const GROUP_SIZE: usize = 4;
/// By the two bits of a length.
const MASKS: [u64; 4] = [u8::MAX as u64, u16::MAX as u64, u32::MAX as u64, u64::MAX];
const MAX_GROUP_BYTES: usize = GROUP_SIZE * size_of::<u64>();

#[derive(Default)]
pub(crate) struct ValueWriter {
    integers: Vec<u64>,
    strings: Vec<u8>,
}

pub(crate) struct ValueReader<'a> {
    /// A further group lets `take_if` read beyond the last integer.
    integers: Vec<u64>,
    next_index: usize,
    strings: &'a [u8],
}

impl ValueWriter {
    #[inline(always)]
    pub fn append_integers<const N: usize>(&mut self, integers: [u64; N]) {
        self.integers.extend_from_slice(&integers);
    }

    pub fn is_empty(&self) -> bool {
        self.integers.is_empty()
    }

    /// It has no branch on `is_present`.
    #[inline(always)]
    pub fn append_if(&mut self, is_present: bool, integer: u64) {
        let length = self.integers.len() + usize::from(is_present);
        self.integers.push(integer);
        self.integers.truncate(length);
    }

    /// Appends its length plus 1, or 0 if it is absent.
    #[inline]
    pub fn append_string(&mut self, string: Option<&[u8]>) {
        self.integers.push(string.map_or(0, |bytes| bytes.len() as u64 + 1));
        self.strings.extend_from_slice(string.unwrap_or_default());
    }

    /// For a rare value.
    pub fn append_serialized(&mut self, value: &impl Serialize) {
        append_value(&mut self.strings, value);
    }

    /// Appends the values to `buffer`, and leaves the writer empty.
    pub fn move_to(&mut self, buffer: &mut Vec<u8>) {
        let group_count = self.integers.len().div_ceil(GROUP_SIZE);
        self.integers.resize(group_count * GROUP_SIZE, 0);
        buffer.reserve(3 * self.integers.len() + self.strings.len() + MAX_GROUP_BYTES);
        append_varints(buffer, [group_count as u64]);
        let lengths_start = buffer.len();
        buffer.resize(lengths_start + group_count, 0);
        for (group_index, group) in self.integers.as_chunks::<GROUP_SIZE>().0.iter().enumerate() {
            let (start, mut offset, mut lengths) = (buffer.len(), 0, 0);
            buffer.extend_from_slice(&[0; MAX_GROUP_BYTES]);
            let group_bytes = &mut buffer[start..][..MAX_GROUP_BYTES];
            for (index, &integer) in group.iter().enumerate() {
                let length = MASKS[..3].iter().map(|&mask| u8::from(integer > mask)).sum::<u8>();
                group_bytes[offset..][..8].copy_from_slice(&integer.to_le_bytes());
                (offset, lengths) = (offset + (1 << length), lengths | length << (2 * index));
            }
            buffer.truncate(start + offset);
            buffer[lengths_start + group_index] = lengths;
        }
        self.integers.clear();
        buffer.append(&mut self.strings);
    }
}

/// Returns the integers and the number of their bytes.
#[inline(always)]
fn unpack_group(bytes: &[u8; MAX_GROUP_BYTES], lengths: u8) -> ([u64; GROUP_SIZE], usize) {
    let (mut group, mut offset) = ([0; GROUP_SIZE], 0);
    for (index, integer) in group.iter_mut().enumerate() {
        let length = usize::from(lengths >> (2 * index) & 3);
        let word = bytes[offset..].first_chunk().expect("a group has at most MAX_GROUP_BYTES");
        (*integer, offset) = (u64::from_le_bytes(*word) & MASKS[length], offset + (1 << length));
    }
    (group, offset)
}

impl<'a> ValueReader<'a> {
    /// Empty `bytes` have no value.
    pub fn new(mut bytes: &'a [u8]) -> Self {
        let group_count = if bytes.is_empty() { 0 } else { take_varint(&mut bytes) };
        let all_lengths = take_slice(&mut bytes, group_count);
        let mut groups = Vec::with_capacity(all_lengths.len() + 1);
        groups.extend(all_lengths.iter().map(|&lengths| {
            let (group, byte_count) = match bytes.first_chunk() {
                Some(group_bytes) => unpack_group(group_bytes, lengths),
                None => {
                    let mut padded = [0; MAX_GROUP_BYTES];
                    padded[..bytes.len()].copy_from_slice(bytes);
                    unpack_group(&padded, lengths)
                }
            };
            bytes = &bytes[byte_count..];
            group
        }));
        groups.push([0; GROUP_SIZE]);
        Self { integers: groups.into_flattened(), next_index: 0, strings: bytes }
    }

    #[inline(always)]
    pub fn take_integer(&mut self) -> u64 {
        self.take_if(true, 0)
    }

    #[inline(always)]
    pub fn take_integers(&mut self, count: usize) -> &[u64] {
        self.next_index += count;
        &self.integers[self.next_index - count..self.next_index]
    }

    /// It has no branch on `is_present`.
    #[inline(always)]
    pub fn take_if(&mut self, is_present: bool, default: u64) -> u64 {
        let integer = std::hint::select_unpredictable(is_present, self.integers[self.next_index], default);
        self.next_index += usize::from(is_present);
        integer
    }

    #[inline]
    pub fn take_string(&mut self) -> Option<&'a [u8]> {
        let length = self.take_integer().checked_sub(1)?;
        Some(take_slice(&mut self.strings, length))
    }

    pub fn take_serialized<T: Deserialize<'a>>(&mut self) -> T {
        take_value(&mut self.strings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn integers_of_every_length_and_strings_keep_their_values_in_any_count() {
        let all = Vec::from_iter(
            (0..64).flat_map(|shift| [u64::MAX >> shift, 1 << shift, u64::MAX]).chain([u64::MAX; 9]),
        );
        let strings = [Some(&b"text"[..]), None, Some(b"")];
        for start in 0..=all.len() {
            let (mut writer, mut bytes) = (ValueWriter::default(), Vec::new());
            strings.iter().for_each(|&string| writer.append_string(string));
            all[start..].iter().for_each(|&integer| writer.append_integers([integer]));
            writer.move_to(&mut bytes);
            let mut reader = ValueReader::new(&bytes);
            assert_eq!(strings.map(|_| reader.take_string()), strings);
            assert_eq!(reader.take_integers(all.len() - start), &all[start..]);
            assert_eq!(reader.take_if(false, 5), 5);
        }
    }
}
