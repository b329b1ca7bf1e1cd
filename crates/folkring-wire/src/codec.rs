//! Postcard helpers for payloads that travel inside messages as opaque bytes.
//!
//! Frames and files are checksummed, and come from authenticated nodes whose cluster version this build supports. So a payload that
//! does not decode is a broken invariant rather than bad input. Only those of [`try_decode_value`] and of [`crate::task`]
//! are dropped instead; see `journal/bugs/undecodable-batches.md`.

pub use folkring_book::varint::{append_varints, take_varint};
use serde::{Deserialize, Serialize};

/// Postcard's own outputs call `memcpy` for each integer, which costs more than encoding it.
struct Appender<'a>(&'a mut Vec<u8>);

const MAX_VARINT_BYTES: usize = 10;

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() <= MAX_VARINT_BYTES {
            bytes.iter().for_each(|&byte| self.0.push(byte));
        } else {
            self.0.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// For `serialize_with`. Serde otherwise writes a `&[u8]` one element at a time, in the same format.
pub fn serialize_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

pub fn append_value<T: Serialize + ?Sized>(buffer: &mut Vec<u8>, value: &T) {
    postcard::serialize_with_flavor(value, Appender(buffer)).expect("writing to a Vec cannot fail");
}

pub fn encode_value<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::new();
    append_value(&mut buffer, value);
    buffer
}

/// Appends `value` as its zigzag-encoded difference from `base`.
#[inline]
pub fn append_delta(buffer: &mut Vec<u8>, value: u64, base: u64) {
    let delta = value.wrapping_sub(base) as i64;
    append_varints(buffer, [(delta << 1 ^ delta >> 63) as u64]);
}

#[inline(always)]
pub fn take_delta(bytes: &mut &[u8], base: u64) -> u64 {
    let zigzag = take_varint(bytes);
    base.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg())
}

#[inline(always)]
pub fn take_array<const LENGTH: usize>(bytes: &mut &[u8]) -> [u8; LENGTH] {
    let array;
    (array, *bytes) = bytes.split_first_chunk().expect("the payload is complete");
    *array
}

#[inline(always)]
pub fn take_slice<'a>(bytes: &mut &'a [u8], length: u64) -> &'a [u8] {
    bytes.split_off(..length as usize).expect("the payload is complete")
}

/// Decodes the `lot_size`, `minimum_fill` and `expires_at` that `append_constraints` wrote.
#[inline(always)]
pub fn take_constraints(bytes: &mut &[u8]) -> (u64, u64, Option<u64>) {
    (
        take_varint(bytes),
        take_varint(bytes),
        if take_array(bytes) == [0] { None } else { Some(take_varint(bytes)) },
    )
}

/// Decodes one value and advances `bytes` past it.
pub fn take_value<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> T {
    let (value, rest) = postcard::take_from_bytes(bytes)
        .unwrap_or_else(|error| panic!("payload is not a valid {}: {error}", std::any::type_name::<T>()));
    *bytes = rest;
    value
}

pub fn decode_value<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> T {
    take_value(&mut bytes)
}

/// For a payload of a message that the recipient can drop.
pub fn try_decode_value<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> postcard::Result<T> {
    postcard::from_bytes(bytes)
}

/// Decodes values that were appended one after another.
pub fn decode_values<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || (!bytes.is_empty()).then(|| take_value(&mut bytes)))
}
