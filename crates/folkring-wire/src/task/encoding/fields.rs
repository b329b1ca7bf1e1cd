//! Decodes the fields that submissions and responses share. Each function returns `None` for invalid bytes.

use folkring_book::varint::try_take_varint;
use folkring_book::{CompactString, Good, RequestId, Want, Wants};
use serde::Deserialize;

use super::ID_UUID;

/// For a value that usually has several bytes.
#[inline(always)]
pub fn take_long_varint(bytes: &mut &[u8]) -> Option<u64> {
    try_take_varint(bytes)
}

#[inline(always)]
pub fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let [value @ ..0x80, rest @ ..] = *bytes else { return try_take_varint(bytes) };
    *bytes = rest;
    Some((*value).into())
}

#[inline(always)]
pub fn take_array<const LENGTH: usize>(bytes: &mut &[u8]) -> Option<[u8; LENGTH]> {
    let array;
    (array, *bytes) = bytes.split_first_chunk()?;
    Some(*array)
}

/// The length of a list. Each item has at least one byte, which bounds the allocation for it.
#[inline(always)]
pub fn take_length(bytes: &mut &[u8]) -> Option<usize> {
    Some(take_varint(bytes)? as usize).filter(|&length| length <= bytes.len())
}

#[inline(always)]
pub fn take_list<T>(
    bytes: &mut &[u8],
    length: usize,
    take: impl Fn(&mut &[u8]) -> Option<T>,
) -> Option<Vec<T>> {
    let mut items = Vec::with_capacity(length);
    for _ in 0..length {
        items.push(take(bytes)?);
    }
    Some(items)
}

#[inline(always)]
pub fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_varint(bytes)?;
    bytes.split_off(..length as usize)
}

pub fn take_value<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

#[inline(always)]
pub fn take_flag(bytes: &mut &[u8]) -> Option<bool> {
    Some(take_array(bytes)? != [0])
}

#[inline(always)]
pub fn take_option<T>(bytes: &mut &[u8], take: impl FnOnce(&mut &[u8]) -> Option<T>) -> Option<Option<T>> {
    if take_flag(bytes)? { take(bytes).map(Some) } else { Some(None) }
}

pub fn decode_text(bytes: &[u8]) -> Option<CompactString> {
    CompactString::from_utf8(bytes).ok()
}

#[inline(always)]
pub fn take_text(bytes: &mut &[u8]) -> Option<CompactString> {
    match take_bytes(bytes)? {
        [] => Some(CompactString::default()),
        text => decode_text(text),
    }
}

/// The `lot_size`, `minimum_fill` and `expires_at`.
#[inline(always)]
pub fn take_constraints(bytes: &mut &[u8]) -> Option<(u64, u64, Option<u64>)> {
    Some((take_varint(bytes)?, take_varint(bytes)?, take_option(bytes, take_varint)?))
}

#[inline(always)]
pub fn take_request_id(bytes: &mut &[u8]) -> Option<RequestId> {
    match *bytes {
        [ID_UUID, ..] => {
            let [_, uuid @ ..] = take_array::<17>(bytes)?;
            Some(RequestId::from_uuid_bytes(uuid))
        }
        _ => take_value(bytes),
    }
}

#[inline(always)]
pub fn take_wants(bytes: &mut &[u8]) -> Option<Wants> {
    let take_want = |bytes: &mut &[u8]| {
        Some(Want {
            good: Good(take_long_varint(bytes)? as u32),
            limit_give: take_long_varint(bytes)?,
            limit_receive: take_long_varint(bytes)?,
        })
    };
    Some(match take_length(bytes)? {
        1 => Wants::from_buf([take_want(bytes)?]),
        want_count => Wants::from_vec(take_list(bytes, want_count, take_want)?),
    })
}
