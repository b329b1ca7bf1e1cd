//! A sequence of integers and byte strings, with the integers' lengths apart from their bytes.
//!
//! A varint takes about 30 instructions to decode without a branch. Here one loop unpacks all integers of a batch, and a
//! reader then only indexes an array. Each integer has 1, 2, 4 or 8 bytes, and 2 bits that say which.

use serde::Serialize;
use serde::de::DeserializeOwned;

const GROUP_SIZE: usize = 4;
/// By the two bits of a length.
const MASKS: [u64; 4] = [u8::MAX as u64, u16::MAX as u64, u32::MAX as u64, u64::MAX];
const MAX_GROUP_BYTES: usize = GROUP_SIZE * size_of::<u64>();

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Values {
    /// One byte per group of integers. Zeros complete the last group.
    lengths: Vec<u8>,
    /// Padded, so that a whole group can be read without a further check.
    integers: Vec<u8>,
    strings: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct ValueWriter {
    integers: Vec<u64>,
    strings: Vec<u8>,
}

pub(crate) struct ValueReader<'a> {
    integers: &'a [u64],
    strings: &'a [u8],
}

impl ValueWriter {
    #[inline(always)]
    pub fn append_integers<const N: usize>(&mut self, integers: [u64; N]) {
        self.integers.extend_from_slice(&integers);
    }

    /// It has no branch on `is_present`.
    #[inline(always)]
    pub fn append_if(&mut self, is_present: bool, integer: u64) {
        let length = self.integers.len() + usize::from(is_present);
        self.integers.push(integer);
        self.integers.truncate(length);
    }

    pub fn append_string(&mut self, string: &[u8]) {
        self.strings.extend_from_slice(string);
    }

    /// For a rare value.
    pub fn append_serialized(&mut self, value: &impl Serialize) {
        postcard::to_io(value, &mut self.strings).expect("a Vec accepts every write");
    }

    /// Leaves the writer empty.
    pub fn take_values(&mut self) -> Values {
        self.integers.resize(self.integers.len().next_multiple_of(GROUP_SIZE), 0);
        let mut integers = Vec::with_capacity(4 * self.integers.len() + MAX_GROUP_BYTES);
        let pack_group = |group: &[u64; GROUP_SIZE]| {
            let (mut bytes, mut byte_count, mut lengths) = ([0; MAX_GROUP_BYTES], 0, 0);
            for (index, &integer) in group.iter().enumerate() {
                let length = MASKS[..3].iter().map(|&mask| u8::from(integer > mask)).sum::<u8>();
                bytes[byte_count..][..8].copy_from_slice(&integer.to_le_bytes());
                (byte_count, lengths) = (byte_count + (1 << length), lengths | length << (2 * index));
            }
            let end = integers.len() + byte_count;
            integers.extend_from_slice(&bytes[..MAX_GROUP_BYTES]);
            integers.truncate(end);
            lengths
        };
        let lengths = self.integers.as_chunks().0.iter().map(pack_group).collect();
        integers.extend_from_slice(&[0; MAX_GROUP_BYTES]);
        self.integers.clear();
        Values { lengths, integers, strings: std::mem::take(&mut self.strings) }
    }
}

impl Values {
    /// Without the padding, which a message need not carry.
    pub fn count_bytes(&self) -> usize {
        self.lengths.len() + self.integers.len().saturating_sub(MAX_GROUP_BYTES) + self.strings.len()
    }

    /// `buffer` is scratch space.
    pub(crate) fn create_reader<'a>(&'a self, buffer: &'a mut Vec<u64>) -> ValueReader<'a> {
        // The additional group lets `take_if` read beyond the last integer.
        buffer.resize((self.lengths.len() + 1) * GROUP_SIZE, 0);
        let mut bytes = &self.integers[..];
        for (group, &lengths) in buffer.as_chunks_mut::<GROUP_SIZE>().0.iter_mut().zip(&self.lengths) {
            let (group_bytes, mut offset) =
                (bytes.first_chunk::<MAX_GROUP_BYTES>().expect("the integers are padded"), 0);
            for (index, integer) in group.iter_mut().enumerate() {
                let length = usize::from(lengths >> (2 * index) & 3);
                let word = group_bytes[offset..].first_chunk().expect("a group has at most MAX_GROUP_BYTES");
                (*integer, offset) = (u64::from_le_bytes(*word) & MASKS[length], offset + (1 << length));
            }
            bytes = &bytes[offset..];
        }
        ValueReader { integers: buffer, strings: &self.strings }
    }
}

impl<'a> ValueReader<'a> {
    #[inline(always)]
    pub fn take_integer(&mut self) -> u64 {
        self.take_if(true, 0)
    }

    #[inline(always)]
    pub fn take_integers(&mut self, count: usize) -> &'a [u64] {
        self.integers.split_off(..count).expect("the writer has appended count integers")
    }

    /// It has no branch on `is_present`.
    #[inline(always)]
    pub fn take_if(&mut self, is_present: bool, default: u64) -> u64 {
        let integer = std::hint::select_unpredictable(is_present, self.integers[0], default);
        self.integers = &self.integers[usize::from(is_present)..];
        integer
    }

    pub fn take_string(&mut self, length: usize) -> &'a [u8] {
        self.strings.split_off(..length).expect("a string has its stated length")
    }

    pub fn take_serialized<T: DeserializeOwned>(&mut self) -> T {
        let value;
        (value, self.strings) =
            postcard::take_from_bytes(self.strings).expect("the writer has appended this type");
        value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn integers_of_every_length_keep_their_values_in_any_count() {
        let all = Vec::from_iter(
            (0..64).flat_map(|shift| [u64::MAX >> shift, 1 << shift, u64::MAX]).chain([u64::MAX; 9]),
        );
        for start in 0..=all.len() {
            let mut writer = ValueWriter::default();
            all[start..].iter().for_each(|&integer| writer.append_integers([integer]));
            let (values, mut buffer) = (writer.take_values(), vec![7; 3]);
            let mut reader = values.create_reader(&mut buffer);
            assert_eq!(reader.take_integers(all.len() - start), &all[start..]);
            assert_eq!(reader.take_if(false, 5), 5);
        }
    }
}
