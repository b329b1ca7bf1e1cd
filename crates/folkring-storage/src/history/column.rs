//! Bit-packs a column of integers.
//!
//! Ids, goods and prices are close to random within their ranges, so a byte-oriented compressor gains little on them.
//! A column instead stores each value's distance from the minimum in as many bits as the largest needs. If most
//! distances are much smaller, one more bit per value selects between a short and the long width.
//!
//! ```text
//! column = minimum long_width short_width [selector bit for each value] values
//! ```

use std::hint::select_unpredictable;

/// Holds a width from 0 to 64.
const WIDTH_BITS: u32 = 7;
/// Follows the last value, so that a reader can always load 16 bytes.
const PADDING_BYTES: usize = 16;

fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

#[derive(Debug, Default)]
pub(super) struct BitWriter {
    words: Vec<u64>,
    bit_count: usize,
}

/// Returns the short width with which the column is smallest, or `long_width` if selectors would save nothing.
fn select_short_width(distances: &[u64], long_width: u32) -> u32 {
    // Consecutive values often have one width, and increments of one counter would wait for each other.
    let mut counts = [[0_u16; 4]; 65];
    for (index, &distance) in distances.iter().enumerate() {
        counts[count_bits(distance) as usize][index % 4] += 1;
    }
    let (mut short_count, mut best) = (0, (distances.len(), long_width));
    for width in 0..long_width {
        short_count += usize::from(counts[width as usize].iter().sum::<u16>());
        best = best.max((short_count * (long_width - width) as usize, width));
    }
    best.1
}

impl BitWriter {
    /// Each item is a value and a width that it fits.
    #[inline]
    fn write_values(&mut self, items: impl ExactSizeIterator<Item = (u64, u32)>) {
        let word_count = self.bit_count / 64 + items.len() + 2;
        self.words.resize(word_count.max(self.words.len()), 0);
        let (words, mut bit_count) = (&mut self.words[..], self.bit_count);
        let mut word = if bit_count == 0 { 0 } else { words[bit_count / 64] };
        for (value, width) in items {
            let shift = bit_count as u32 % 64;
            word |= value << shift;
            words[bit_count / 64] = word;
            word = select_unpredictable(shift + width >= 64, value >> 1 >> (63 - shift), word);
            bit_count += width as usize;
        }
        words[bit_count / 64] = word;
        self.bit_count = bit_count;
    }

    pub fn write_number(&mut self, value: u64) {
        self.write_values([(count_bits(value).into(), WIDTH_BITS), (value, count_bits(value))].into_iter());
    }

    /// Overwrites `values`, of which there are 1 to 65,535.
    pub fn write_column(&mut self, values: &mut [u64]) {
        if values.iter().all(|&value| value == values[0]) {
            self.write_number(values[0]);
            return self.write_values([(0, 2 * WIDTH_BITS)].into_iter());
        }
        let minimum = values.iter().fold(u64::MAX, |minimum, &value| minimum.min(value));
        values.iter_mut().for_each(|value| *value -= minimum);
        let long_width = count_bits(values.iter().fold(0, |bits, distance| bits | distance));
        let short_width = select_short_width(values, long_width);
        self.write_number(minimum);
        self.write_values([long_width, short_width].into_iter().map(|width| (width.into(), WIDTH_BITS)));
        if short_width == long_width {
            return self.write_values(values.iter().map(|&distance| (distance, long_width)));
        }
        let is_long = |distance: u64| distance >> short_width != 0;
        let select_bits =
            |chunk: &[u64]| chunk.iter().rfold(0, |bits, &distance| bits << 1 | u64::from(is_long(distance)));
        self.write_values(values.chunks(64).map(|chunk| (select_bits(chunk), chunk.len() as u32)));
        let select_width = |distance| select_unpredictable(is_long(distance), long_width, short_width);
        self.write_values(values.iter().map(|&distance| (distance, select_width(distance))));
    }

    /// Moves the bits to the end of `buffer`.
    pub fn drain_into(&mut self, buffer: &mut Vec<u8>) {
        let byte_count = std::mem::take(&mut self.bit_count).div_ceil(8);
        let end = buffer.len() + byte_count + PADDING_BYTES;
        buffer.extend(self.words[..byte_count.div_ceil(8)].iter().flat_map(|word| word.to_le_bytes()));
        buffer.resize(end, 0);
    }
}

/// Every method returns `None` for invalid data.
#[derive(Clone, Copy)]
pub(super) struct BitReader<'a> {
    data: &'a [u8],
    bit_count: usize,
}

const fn build_mask(width: u32) -> u64 {
    ((1_u128 << width) - 1) as u64
}

impl<'a> BitReader<'a> {
    pub fn new(data: &'a [u8]) -> Self {
        Self { data, bit_count: 0 }
    }

    /// Returns the next 64 bits, and advances by `width`.
    #[inline]
    fn read_word(&mut self, width: u32) -> Option<u64> {
        let start = self.bit_count / 8;
        let bits =
            u128::from_le_bytes(self.data.get(start..start + 16)?.try_into().ok()?) >> (self.bit_count % 8);
        self.bit_count += width as usize;
        Some(bits as u64)
    }

    fn read_width(&mut self) -> Option<u32> {
        Some((self.read_word(WIDTH_BITS)? & build_mask(WIDTH_BITS)) as u32)
            .filter(|&width| width <= u64::BITS)
    }

    pub fn read_number(&mut self) -> Option<u64> {
        let width = self.read_width()?;
        Some(self.read_word(width)? & build_mask(width))
    }

    /// Reads a column into every `stride`th element of `output`.
    pub fn read_column(&mut self, output: &mut [u64], stride: usize) -> Option<()> {
        let (minimum, long_width, short_width) =
            (self.read_number()?, self.read_width()?, self.read_width()?);
        let (long_mask, short_mask) = (build_mask(long_width), build_mask(short_width));
        let (values, mut reader) = (output.iter_mut().step_by(stride), *self);
        if long_width == 0 {
            values.for_each(|value| *value = minimum);
        } else if short_width == long_width {
            for value in values {
                *value = minimum.wrapping_add(reader.read_word(long_width)? & long_mask);
            }
        } else {
            let mut selectors = 0;
            reader.bit_count += values.len();
            for (index, value) in values.enumerate() {
                selectors = if index % 64 == 0 { self.read_word(64)? } else { selectors >> 1 };
                let width = select_unpredictable(selectors & 1 != 0, long_width, short_width);
                let mask = select_unpredictable(selectors & 1 != 0, long_mask, short_mask);
                *value = minimum.wrapping_add(reader.read_word(width)? & mask);
            }
        }
        *self = reader;
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn columns_of_every_pair_of_widths_survive_a_round_trip() {
        let (mut random, mut writer) = (rand_chacha::ChaCha8Rng::seed_from_u64(0), BitWriter::default());
        for (long_width, short_width) in (0..=64).flat_map(|long| (0..=long).map(move |short| (long, short)))
        {
            let columns = [random.random_range(1..200), 64].map(|value_count| {
                let generate_value = |_| {
                    random.random::<u64>()
                        & build_mask(if random.random_bool(0.2) { long_width } else { short_width })
                };
                Vec::from_iter((0..value_count).map(generate_value))
            });
            let mut data = Vec::new();
            columns.iter().for_each(|column| writer.write_column(&mut column.clone()));
            writer.drain_into(&mut data);
            let mut reader = BitReader::new(&data);
            for expected in columns {
                let mut values = vec![0; expected.len()];
                reader.read_column(&mut values, 1).unwrap();
                assert_eq!(values, expected, "widths {long_width} and {short_width}");
            }
        }
    }
}
