//! Checked reads from untrusted bytes.

use crate::DecodeError;

pub type Result<T> = std::result::Result<T, DecodeError>;

#[inline]
pub fn check_limit(name: &str, value: u64, limit: usize) -> Result<usize> {
    #[cold]
    fn create_error(name: &str, value: u64, limit: usize) -> DecodeError {
        DecodeError(format!("{name} {value} exceeds {limit}"))
    }
    if value <= limit as u64 { Ok(value as usize) } else { Err(create_error(name, value, limit)) }
}

#[inline]
pub fn take_varint(input: &mut &[u8]) -> Result<u64> {
    let value;
    (value, *input) = postcard::take_from_bytes(input)
        .map_err(|_| DecodeError("a varint is truncated or exceeds 64 bits".into()))?;
    Ok(value)
}

#[inline]
pub fn take_bytes<'a>(input: &mut &'a [u8], name: &str, length: u64) -> Result<&'a [u8]> {
    let bytes;
    (bytes, *input) = input.split_at(check_limit(name, length, input.len())?);
    Ok(bytes)
}
