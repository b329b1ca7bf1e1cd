//! Postcard helpers for payloads that travel inside messages as opaque bytes.
//!
//! Frames and files are checksummed and come from authenticated nodes, so a payload that does not decode
//! is a broken invariant rather than bad input.

use serde::{Deserialize, Serialize};

pub fn append_value<T: Serialize + ?Sized>(buffer: &mut Vec<u8>, value: &T) {
    postcard::to_io(value, buffer).expect("writing to a Vec cannot fail");
}

pub fn encode_value<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::new();
    append_value(&mut buffer, value);
    buffer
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

/// Decodes values that were appended one after another.
pub fn decode_values<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || (!bytes.is_empty()).then(|| take_value(&mut bytes)))
}
