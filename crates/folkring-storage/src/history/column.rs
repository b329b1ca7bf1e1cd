//! Bit-packs a column of integers.
//!
//! Ids, goods and prices are close to random within their ranges, so a byte-oriented compressor gains little on them.
//! A column instead stores each value's distance from the minimum in as many bits as the largest needs. A common
//! divisor, such as a lot size, is stored once. If most distances are much smaller,
//! one more bit per value selects between a short and the long width.
//!
//! ```text
//! column = minimum divisor long_width short_width [selector bit for each value] values
//!        | minimum 0
//! ```

use std::hint::select_unpredictable;

/// Holds a width from 0 to 64.
const WIDTH_BITS: u32 = 7;
const MAX_SAMPLE_COUNT: usize = 32;
/// A column of a block has about 50 values, so planning it costs more than packing it. A plan serves this many blocks.
const BLOCKS_PER_PLAN: u8 = 16;
/// Follows the last value, so that a reader can always load 16 bytes.
const PADDING_BYTES: usize = 16;

/// Vector instructions and shifts without flags make encoding faster.
#[cfg(target_arch = "x86_64")]
fn has_avx2() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi2") && is_x86_feature_detected!("lzcnt")
}

#[inline(always)]
fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

#[derive(Debug, Default)]
pub(super) struct BitWriter {
    words: Vec<u64>,
    bit_count: usize,
}

/// The choices for one column, which the same column of the next blocks repeats. They affect only the size.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ColumnPlan {
    remaining_block_count: u8,
    divisor: u64,
    /// `u32::MAX` for no selectors.
    short_width: u32,
}

/// Replaces each value by its distance from `minimum`, divided by `divisor`. Changes nothing and returns false if a distance
/// is not a multiple.
#[inline(always)]
fn divide_distances(values: &mut [u64], minimum: u64, divisor: u64) -> bool {
    // A multiple times the inverse of the divisor's odd part, modulo 2^64, is the quotient. Other values give larger results.
    let (shift, odd_part) = (divisor.trailing_zeros(), divisor >> divisor.trailing_zeros());
    let inverse = (0..5).fold(odd_part, |inverse, _| {
        inverse.wrapping_mul(2_u64.wrapping_sub(odd_part.wrapping_mul(inverse)))
    });
    let divide = |value: u64| (value - minimum).wrapping_mul(inverse).rotate_right(shift);
    let is_exact = values.iter().fold(0, |largest, &value| largest.max(divide(value))) <= u64::MAX / divisor;
    if is_exact {
        values.iter_mut().for_each(|value| *value = divide(*value));
    }
    is_exact
}

/// Returns the short width with which a sample of the column is smallest, or `long_width` if selectors save nothing.
#[inline(always)]
fn select_short_width(values: &[u64], minimum: u64, long_width: u32) -> u32 {
    let (mut counts, sample) = ([0_u8; 65], values.iter().step_by(values.len().div_ceil(MAX_SAMPLE_COUNT)));
    let (mut short_count, mut best) = (0, (sample.len() * 9 / 8, long_width));
    sample.for_each(|value| counts[count_bits(value - minimum) as usize] += 1);
    for width in 0..long_width {
        short_count += usize::from(counts[width as usize]);
        best = best.max((short_count * (long_width - width) as usize, width));
    }
    best.1
}

/// Returns the greatest common divisor of the distances from `minimum`. For most columns a few values show that it is 1.
fn find_divisor(values: &[u64], minimum: u64, largest_distance: u64) -> u64 {
    let mut divisor = largest_distance;
    for value in values {
        if divisor == 1 {
            break;
        }
        let mut remainder = (value - minimum) % divisor;
        while remainder != 0 {
            (divisor, remainder) = (remainder, divisor % remainder);
        }
    }
    divisor
}

/// The state of a [`BitWriter`] that a loop keeps in registers.
struct BitCursor<'a> {
    words: &'a mut [u64],
    bit_count: usize,
    last_word: u64,
}

impl BitCursor<'_> {
    /// `value` must fit in `width` bits.
    #[inline(always)]
    fn write_bits(&mut self, value: u64, width: u32) {
        let shift = self.bit_count as u32 % 64;
        let word = self.last_word | value << shift;
        self.words[self.bit_count / 64] = word;
        self.last_word = select_unpredictable(shift + width >= 64, value >> 1 >> (63 - shift), word);
        self.bit_count += width as usize;
    }

    /// Returns the writer's new `bit_count`.
    #[inline(always)]
    fn finish(self) -> usize {
        self.words[self.bit_count / 64] = self.last_word;
        self.bit_count
    }
}

impl BitWriter {
    #[inline(always)]
    fn create_cursor(&mut self, max_word_count: usize) -> BitCursor<'_> {
        let word_count = self.bit_count / 64 + max_word_count + 2;
        if self.words.len() < word_count {
            self.words.resize(word_count, 0);
        }
        let last_word = if self.bit_count == 0 { 0 } else { self.words[self.bit_count / 64] };
        BitCursor { words: &mut self.words, bit_count: self.bit_count, last_word }
    }

    #[inline(always)]
    pub fn write_number(&mut self, value: u64) {
        let mut cursor = self.create_cursor(2);
        cursor.write_bits(count_bits(value).into(), WIDTH_BITS);
        cursor.write_bits(value, count_bits(value));
        self.bit_count = cursor.finish();
    }

    /// Overwrites `values`, which must not be empty.
    pub fn write_column(&mut self, values: &mut [u64], plan: &mut ColumnPlan) {
        #[cfg(target_arch = "x86_64")]
        if has_avx2() {
            #[target_feature(enable = "avx2,bmi2,lzcnt")]
            fn encode_with_avx2(writer: &mut BitWriter, values: &mut [u64], plan: &mut ColumnPlan) {
                writer.encode_column(values, plan)
            }
            // SAFETY: the processor has the enabled features.
            return unsafe { encode_with_avx2(self, values, plan) };
        }
        self.encode_column(values, plan)
    }

    #[inline(always)]
    fn encode_column(&mut self, values: &mut [u64], plan: &mut ColumnPlan) {
        let mut varying_bits = 0;
        for &value in &*values {
            varying_bits |= value ^ values[0];
        }
        if varying_bits == 0 {
            self.write_number(values[0]);
            return self.write_number(0);
        }
        let (mut minimum, mut maximum) = (u64::MAX, 0);
        for &value in &*values {
            (minimum, maximum) = (minimum.min(value), maximum.max(value));
        }
        self.write_number(minimum);
        let largest_distance = maximum - minimum;
        let keeps_plan = plan.remaining_block_count > 0
            && (plan.divisor == 1 || divide_distances(values, minimum, plan.divisor));
        if !keeps_plan {
            plan.divisor = find_divisor(values, minimum, largest_distance);
            assert!(plan.divisor == 1 || divide_distances(values, minimum, plan.divisor));
        }
        let divisor = plan.divisor;
        let (minimum, long_width) = match divisor {
            1 => (minimum, count_bits(largest_distance)),
            _ => (0, count_bits(largest_distance / divisor)),
        };
        if !keeps_plan {
            let short_width = select_short_width(values, minimum, long_width);
            plan.short_width = if short_width == long_width { u32::MAX } else { short_width };
            // A few values say little about the next block.
            plan.remaining_block_count = BLOCKS_PER_PLAN.min((values.len() / 2).min(255) as u8).max(1);
        }
        plan.remaining_block_count -= 1;
        let short_width = plan.short_width.min(long_width);
        self.write_number(divisor);
        let (mut cursor, short_mask) = (self.create_cursor(values.len() * 2 + 1), build_mask(short_width));
        cursor.write_bits((short_width << WIDTH_BITS | long_width).into(), 2 * WIDTH_BITS);
        if short_width == long_width {
            // Two values at once halve the chain of dependent instructions.
            let (pairs, rest) = if long_width <= 32 { values.as_chunks() } else { (&[][..], &*values) };
            for &[first, second] in pairs {
                cursor.write_bits((second - minimum) << long_width | (first - minimum), 2 * long_width);
            }
            for value in rest {
                cursor.write_bits(value - minimum, long_width);
            }
        } else {
            for chunk in values.chunks(64) {
                let mut selectors = 0;
                for (index, value) in chunk.iter().enumerate() {
                    selectors |= u64::from(value - minimum > short_mask) << index;
                }
                cursor.write_bits(selectors, chunk.len() as u32);
            }
            for value in values {
                let distance = *value - minimum;
                cursor.write_bits(
                    distance,
                    select_unpredictable(distance > short_mask, long_width, short_width),
                );
            }
        }
        self.bit_count = cursor.finish();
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

    /// Like [`Self::read_word`] for the next 56 bits, and faster.
    #[inline]
    fn read_short_word(&mut self, width: u32) -> Option<u64> {
        let start = self.bit_count / 8;
        let bits =
            u64::from_le_bytes(self.data.get(start..start + 8)?.try_into().ok()?) >> (self.bit_count % 8);
        self.bit_count += width as usize;
        Some(bits)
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
        let (minimum, divisor, values) =
            (self.read_number()?, self.read_number()?, output.iter_mut().step_by(stride));
        if divisor == 0 {
            values.for_each(|value| *value = minimum);
            return Some(());
        }
        let (long_width, short_width) = (self.read_width()?, self.read_width()?);
        let (long_mask, short_mask, mut reader) = (build_mask(long_width), build_mask(short_width), *self);
        let mut read_word =
            |width| if long_width <= 56 { reader.read_short_word(width) } else { reader.read_word(width) };
        if short_width == long_width {
            for value in values {
                *value = minimum.wrapping_add(divisor.wrapping_mul(read_word(long_width)? & long_mask));
            }
        } else {
            let mut selectors = 0;
            // The values follow the selectors.
            read_word(values.len() as u32)?;
            for (index, value) in values.enumerate() {
                selectors = if index % 64 == 0 { self.read_word(64)? } else { selectors >> 1 };
                let width = select_unpredictable(selectors & 1 != 0, long_width, short_width);
                let mask = select_unpredictable(selectors & 1 != 0, long_mask, short_mask);
                *value = minimum.wrapping_add(divisor.wrapping_mul(read_word(width)? & mask));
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
        let mut plan = ColumnPlan::default();
        for (long_width, short_width) in (0..=64).flat_map(|long| (0..=long).map(move |short| (long, short)))
        {
            let columns = [random.random_range(1..200), 64].map(|value_count| {
                let generate_value = |_| {
                    random.random::<u64>()
                        & build_mask(if random.random_bool(0.2) { long_width } else { short_width })
                };
                let factor = if value_count % 3 == 0 { 100 } else { 1 };
                Vec::from_iter((0..value_count).map(generate_value).map(|value| value.wrapping_mul(factor)))
            });
            let mut data = Vec::new();
            columns.iter().for_each(|column| writer.write_column(&mut column.clone(), &mut plan));
            writer.drain_into(&mut data);
            let mut reader = BitReader::new(&data);
            for expected in columns {
                let mut values = vec![0; expected.len()];
                reader.read_column(&mut values, 1).unwrap();
                assert_eq!(values, expected, "widths {long_width} and {short_width}");
            }
        }
    }

    #[test]
    fn plan_of_an_earlier_block_never_changes_a_value() {
        let (random, mut writer) = (&mut rand_chacha::ChaCha8Rng::seed_from_u64(1), BitWriter::default());
        let mut plan = ColumnPlan::default();
        for _ in 0..3_000 {
            let (factor, base) =
                ([100, 100, 100, 300, 50, 1 << 40, 7][random.random_range(0..7)], random.random::<u32>());
            let mut expected =
                Vec::from_iter((0..40).map(|_| u64::from(base) + factor * random.random_range(0..9_000)));
            expected[39] += u64::from(random.random_bool(0.02)) << random.random_range(0..63);
            let (mut data, mut values) = (Vec::new(), [0; 40]);
            writer.write_column(&mut expected.clone(), &mut plan);
            writer.drain_into(&mut data);
            BitReader::new(&data).read_column(&mut values, 1).unwrap();
            assert_eq!(values[..], expected);
        }
    }
}
