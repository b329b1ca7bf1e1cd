//! Reads the columns that [`crate::packing`] writes.

use crate::DecodeError;
use crate::input::{Result, check_limit, take_bytes, take_varint};
use crate::layout::{MAX_WIDTH_COUNT, METHOD_BITS, ZSTANDARD_METHOD};

/// The bits that one unaligned load of 8 bytes has at any bit position.
const MAX_WORD_BITS: usize = 56;

/// Returns at least `MAX_WORD_BITS` bits from `bit_position` on. Bits beyond `bytes` are 0.
#[inline(always)]
fn load_bits(bytes: &[u8], bit_position: usize) -> u64 {
    #[cold]
    fn load_tail(bytes: &[u8], start: usize) -> u64 {
        bytes.iter().skip(start).rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
    }
    let start = bit_position / 8;
    let word = match bytes.get(start..start + 8) {
        Some(word) => u64::from_le_bytes(word.try_into().expect("the range has 8 bytes")),
        None => load_tail(bytes, start),
    };
    word >> (bit_position % 8)
}

/// Fills `codes` from `bytes`, and returns the number of bytes that they occupy. `select` gets the index of a code.
#[inline(always)]
fn read_codes(
    bytes: &[u8],
    codes: &mut [u64],
    widths: [usize; MAX_WIDTH_COUNT],
    select: impl Fn(usize) -> usize,
) -> usize {
    let masks = widths.map(|width| ((1_u128 << width) - 1) as u64);
    let (is_wide, mut position) = (widths.iter().any(|&width| width > MAX_WORD_BITS), 0);
    for (index, code) in codes.iter_mut().enumerate() {
        let (selector, mut bits) = (select(index) % MAX_WIDTH_COUNT, load_bits(bytes, position));
        if is_wide {
            bits |= load_bits(bytes, position + MAX_WORD_BITS) << MAX_WORD_BITS;
        }
        *code = bits & masks[selector];
        position += widths[selector];
    }
    position.div_ceil(8)
}

/// Holds the buffers that all columns reuse.
#[derive(Default)]
pub struct Unpacker {
    dictionary: Vec<u64>,
    bytes: Vec<u8>,
    decompressor: Option<zstd::bulk::Decompressor<'static>>,
}

impl Unpacker {
    /// Reads one value for each element of `values`.
    pub fn read_column(&mut self, input: &mut &[u8], values: &mut [u64]) -> Result<()> {
        if values.is_empty() {
            return Ok(());
        }
        let (header, base) = (take_varint(input)?, take_varint(input)?);
        let dictionary_length = check_limit("dictionary length", header >> METHOD_BITS, values.len())?;
        self.dictionary.clear();
        for _ in 0..dictionary_length {
            self.dictionary.push(take_varint(input)?);
        }
        match header % (1 << METHOD_BITS) {
            ZSTANDARD_METHOD => {
                let byte_width = check_limit("byte width", take_varint(input)?, size_of::<u64>())?;
                let mut bytes = std::mem::take(&mut self.bytes);
                self.read_compressed(input, &mut bytes, byte_width * values.len())?;
                read_codes(&bytes, values, [8 * byte_width; MAX_WIDTH_COUNT], |_| 0);
                self.bytes = bytes;
            }
            selector_bits => read_packed(input, values, selector_bits as usize)?,
        }
        if dictionary_length == 0 {
            values.iter_mut().for_each(|value| *value = value.wrapping_add(base));
            return Ok(());
        }
        let (dictionary, length) = (&self.dictionary[..], dictionary_length as u64);
        for value in values {
            let listed = dictionary[(*value).min(length - 1) as usize];
            let offset = std::hint::select_unpredictable(*value < length, listed, value.wrapping_sub(length));
            *value = offset.wrapping_add(base);
        }
        Ok(())
    }

    /// Replaces `bytes` by the content of a Zstandard frame, which must have `expected_length`.
    pub fn read_compressed(
        &mut self,
        input: &mut &[u8],
        bytes: &mut Vec<u8>,
        expected_length: usize,
    ) -> Result<()> {
        let frame_length = take_varint(input)?;
        let frame = take_bytes(input, "Zstandard frame length", frame_length)?;
        bytes.resize(expected_length, 0);
        // This call writes only to `bytes`, and allocates no window.
        match self.decompressor.get_or_insert_default().decompress_to_buffer(frame, &mut bytes[..]) {
            Ok(length) if length == expected_length => Ok(()),
            Ok(length) => {
                Err(DecodeError(format!("Zstandard frame has {length} bytes, expected {expected_length}")))
            }
            Err(error) => Err(DecodeError(format!("Zstandard frame of {expected_length} bytes: {error}"))),
        }
    }
}

fn read_packed(input: &mut &[u8], codes: &mut [u64], selector_bits: usize) -> Result<()> {
    let mut widths = [0; MAX_WIDTH_COUNT];
    for (width, &byte) in widths.iter_mut().zip(take_bytes(input, "width count", 1 << selector_bits)?) {
        *width = check_limit("bit width", byte.into(), u64::BITS as usize)?;
    }
    let selectors = take_bytes(input, "selector length", (selector_bits * codes.len()).div_ceil(8) as u64)?;
    let length = match selector_bits {
        0 if widths[0] == 0 => {
            codes.fill(0);
            0
        }
        0 => read_codes(input, codes, widths, |_| 0),
        1 => read_codes(input, codes, widths, |index| usize::from(selectors[index / 8] >> (index % 8) & 1)),
        _ => read_codes(input, codes, widths, |index| usize::from(selectors[index / 4] >> (index % 4 * 2))),
    };
    take_bytes(input, "code length", length as u64).map(drop)
}
