//! Writes a column of integers.
//!
//! Values are stored relative to the column's minimum. Frequent ones can be replaced by their index in a dictionary. Each
//! resulting *code* then takes the narrowest of up to four bit widths, which a *selector* of up to two bits names.

use folkring_book::varint::append_varints;

use crate::layout::{MAX_WIDTH_COUNT, METHOD_BITS, ZSTANDARD_METHOD};

/// A value that is rarer than this saves less than its dictionary entry costs.
const MIN_DICTIONARY_COUNT: u32 = 3;
const MAX_COUNTER_COUNT: usize = 4096;
const ZSTANDARD_LEVEL: i32 = 1;
const BIT_LENGTH_COUNT: usize = u64::BITS as usize + 1;

#[inline(always)]
fn count_bits(value: u64) -> usize {
    (u64::BITS - value.leading_zeros()) as usize
}

/// The bit widths of a column, in ascending order.
struct WidthPlan {
    selector_bits: usize,
    widths: [u8; MAX_WIDTH_COUNT],
    /// The size of the widths, selectors and codes.
    bit_count: usize,
}

impl WidthPlan {
    /// Finds the smallest plan by dynamic programming over the bit lengths that occur.
    fn new(codes: &[u64]) -> Self {
        // Consecutive codes often have one length, and two histograms halve the wait for its counter.
        let mut histograms = [[0_u32; BIT_LENGTH_COUNT]; 2];
        codes.iter().enumerate().for_each(|(index, &code)| histograms[index % 2][count_bits(code)] += 1);
        // Each length that occurs, and the number of codes that are at most that long.
        let (mut lengths, mut totals) = ([0; BIT_LENGTH_COUNT], [0; BIT_LENGTH_COUNT]);
        let (mut length_count, mut total) = (0, 0);
        for (length, (even_count, odd_count)) in (0..).zip(histograms[0].iter().zip(&histograms[1])) {
            total += even_count + odd_count;
            (lengths[length_count], totals[length_count]) = (length, total);
            length_count += usize::from(even_count + odd_count > 0);
            if total as usize == codes.len() {
                break;
            }
        }
        // `costs[level][index]` is the least size of the codes up to `lengths[index]`, with `level + 1` widths.
        let mut costs = [[0_u32; BIT_LENGTH_COUNT]; MAX_WIDTH_COUNT];
        let list_splits = |costs: &[u32; BIT_LENGTH_COUNT], index: usize| {
            let compute_cost = |split: usize| costs[split] + (totals[index] - totals[split]) * lengths[index];
            (0..=index).map(|split| u64::from(compute_cost(split)) << 8 | split as u64).min().unwrap_or(0)
        };
        let mut splits = [[0_u8; BIT_LENGTH_COUNT]; MAX_WIDTH_COUNT];
        (0..length_count).for_each(|index| costs[0][index] = totals[index] * lengths[index]);
        for level in 1..MAX_WIDTH_COUNT {
            let first_index = if level + 1 == MAX_WIDTH_COUNT { length_count - 1 } else { 0 };
            for index in first_index..length_count {
                let best = list_splits(&costs[level - 1], index);
                (costs[level][index], splits[level][index]) = ((best >> 8) as u32, best as u8);
            }
        }
        let mut index = length_count - 1;
        let count_plan_bits =
            |bits: usize| costs[(1 << bits) - 1][index] as usize + bits * codes.len() + (8 << bits);
        let selector_bits =
            (0..ZSTANDARD_METHOD as usize).min_by_key(|&bits| count_plan_bits(bits)).unwrap_or(0);
        let (bit_count, mut widths) = (count_plan_bits(selector_bits), [u64::BITS as u8; MAX_WIDTH_COUNT]);
        for level in (0..1 << selector_bits).rev() {
            widths[level] = lengths[index] as u8;
            index = splits[level][index].into();
        }
        Self { selector_bits, widths, bit_count }
    }

    fn append_codes(&self, output: &mut Vec<u8>, codes: &[u64]) {
        output.extend(&self.widths[..1 << self.selector_bits]);
        if self.selector_bits == 0 {
            return append_bits(output, codes.iter().map(|&code| (code, self.widths[0].into())));
        }
        let selectors: [u8; BIT_LENGTH_COUNT] = std::array::from_fn(|length| {
            self.widths.iter().filter(|&&width| usize::from(width) < length).count() as u8
        });
        let select = |code: u64| usize::from(selectors[count_bits(code)]) % MAX_WIDTH_COUNT;
        append_bits(output, codes.iter().map(|&code| (select(code) as u64, self.selector_bits)));
        append_bits(output, codes.iter().map(|&code| (code, self.widths[select(code)].into())));
    }
}

/// Appends each value with its width, least significant bit first, and pads the last byte.
#[inline(always)]
fn append_bits(output: &mut Vec<u8>, fields: impl ExactSizeIterator<Item = (u64, usize)>) {
    let mut length = output.len();
    output.resize(length + size_of::<u64>() * (fields.len() + 1), 0);
    let (buffer, mut pending, mut pending_bits) = (&mut output[..], 0_u64, 0);
    let mut append_field = |value: u64, width: usize| {
        pending |= value << pending_bits;
        buffer[length..length + 8].copy_from_slice(&pending.to_le_bytes());
        pending_bits += width;
        length += pending_bits / 8;
        pending >>= pending_bits & !7;
        pending_bits %= 8;
    };
    for (value, width) in fields {
        if width <= 56 {
            append_field(value, width);
        } else {
            append_field(value & u64::from(u32::MAX), 32);
            append_field(value >> 32, width - 32);
        }
    }
    output.truncate(length + usize::from(pending_bits > 0));
}

#[derive(Clone, Copy, Default)]
struct Counter {
    value: u64,
    count: u32,
    /// 1 plus the value's index in the dictionary, or 0.
    rank: u32,
}

/// Holds the buffers that all columns reuse.
#[derive(Default)]
pub struct Packer {
    /// Direct-mapped, so the time is linear for any input. The first value of a hash keeps its counter.
    counters: Vec<Counter>,
    /// Indexes of `counters`, most frequent first.
    dictionary: Vec<usize>,
    codes: Vec<u64>,
    bytes: Vec<u8>,
    compressor: Option<zstd::bulk::Compressor<'static>>,
}

impl Packer {
    /// Appends `values` and clears them. Zstandard is several times slower, so it is tried only if `may_repeat_runs`.
    pub fn append_column(&mut self, output: &mut Vec<u8>, values: &mut Vec<u64>, may_repeat_runs: bool) {
        let Some(&first) = values.first() else { return };
        let (base, max) =
            values.iter().fold((first, first), |(min, max), &value| (min.min(value), max.max(value)));
        if base == max {
            append_varints(output, [0, base, 0]);
            return values.clear();
        }
        values.iter_mut().for_each(|value| *value -= base);
        let start = output.len();
        self.append_packed(output, values, base, max - base);
        if may_repeat_runs {
            let (packed_end, byte_width) = (output.len(), count_bits(max - base).div_ceil(8));
            let mut bytes = std::mem::take(&mut self.bytes);
            bytes.clear();
            append_bits(&mut bytes, values.iter().map(|&value| (value, 8 * byte_width)));
            append_varints(output, [ZSTANDARD_METHOD, base, byte_width as u64]);
            self.append_compressed(output, &bytes);
            self.bytes = bytes;
            let is_packed_smaller = packed_end - start <= output.len() - packed_end;
            output.drain(if is_packed_smaller { packed_end..output.len() } else { start..packed_end });
        }
        values.clear();
    }

    /// Appends a Zstandard frame after its length.
    pub fn append_compressed(&mut self, output: &mut Vec<u8>, bytes: &[u8]) {
        let create_compressor = || zstd::bulk::Compressor::new(ZSTANDARD_LEVEL).expect("the level is valid");
        let frame = self.compressor.get_or_insert_with(create_compressor).compress(bytes);
        let frame = frame.expect("the library allocates the worst-case size");
        append_varints(output, [frame.len() as u64]);
        output.extend(frame);
    }

    fn append_packed(&mut self, output: &mut Vec<u8>, offsets: &[u64], base: u64, max_offset: u64) {
        let plain_plan = WidthPlan::new(offsets);
        if self.apply_dictionary(offsets, max_offset) {
            let (start, plan) = (output.len(), WidthPlan::new(&self.codes));
            append_varints(
                output,
                [(self.dictionary.len() << METHOD_BITS | plan.selector_bits) as u64, base],
            );
            let dictionary_start = output.len();
            append_varints(output, self.dictionary.iter().map(|&index| self.counters[index].value));
            if plan.bit_count + 8 * (output.len() - dictionary_start) < plain_plan.bit_count {
                return plan.append_codes(output, &self.codes);
            }
            output.truncate(start);
        }
        append_varints(output, [plain_plan.selector_bits as u64, base]);
        plain_plan.append_codes(output, offsets);
    }

    /// Fills `dictionary` and `codes`. Returns false if a dictionary cannot help.
    fn apply_dictionary(&mut self, offsets: &[u64], max_offset: u64) -> bool {
        let counter_count = (2 * offsets.len()).next_power_of_two().min(MAX_COUNTER_COUNT);
        let shift = u64::BITS - counter_count.ilog2();
        let find_index = |value: u64| (value.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> shift) as usize;
        let Self { counters, dictionary, codes, .. } = self;
        counters.clear();
        counters.resize(counter_count, Counter::default());
        dictionary.resize(offsets.len(), 0);
        let mut dictionary_length = 0;
        for &value in offsets {
            let index = find_index(value);
            let counter = &mut counters[index];
            counter.value = std::hint::select_unpredictable(counter.count == 0, value, counter.value);
            let is_match = counter.value == value;
            counter.count += u32::from(is_match);
            dictionary[dictionary_length] = index;
            dictionary_length += usize::from(is_match & (counter.count == MIN_DICTIONARY_COUNT));
        }
        dictionary.truncate(dictionary_length);
        // The other values gain selector bits, so the dictionary must replace a fair share.
        let replaced_count: usize = dictionary.iter().map(|&index| counters[index].count as usize).sum();
        if 8 * replaced_count < offsets.len() || max_offset.checked_add(dictionary_length as u64).is_none() {
            return false;
        }
        dictionary.sort_unstable_by_key(|&index| (std::cmp::Reverse(counters[index].count), index));
        (1..).zip(&*dictionary).for_each(|(rank, &index)| counters[index].rank = rank);
        codes.clear();
        codes.extend(offsets.iter().map(|&value| {
            let counter = counters[find_index(value)];
            let is_listed = (counter.value == value) & (counter.rank > 0);
            std::hint::select_unpredictable(
                is_listed,
                u64::from(counter.rank).wrapping_sub(1),
                value + dictionary_length as u64,
            )
        }));
        true
    }
}
