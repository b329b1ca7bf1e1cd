//! The layout of a binary history file.
//!
//! A file is [`MAGIC`], [`FORMAT_VERSION`] and a sequence of blocks. A block is its kind (1 byte), payload
//! length (4 bytes), payload checksum (8 bytes) and a payload of postcard-encoded values of that kind.
//! Blocks let many threads append to one file, and let the checker decode in parallel and skip by kind.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Error;

/// The version of the binary history, JSON-lines history and summary formats.
pub const FORMAT_VERSION: u8 = 1;

pub(crate) const MAGIC: &[u8] = b"folkring-history";
pub(crate) const BLOCK_PREFIX_LENGTH: usize = 13;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BlockKind {
    Attempt,
    Feed,
    Read,
    Header,
    Restriction,
}

impl BlockKind {
    pub(crate) const ALL: [Self; 5] =
        [Self::Attempt, Self::Feed, Self::Read, Self::Header, Self::Restriction];
}

pub(crate) fn encode_block_prefix(kind: BlockKind, payload: &[u8]) -> [u8; BLOCK_PREFIX_LENGTH] {
    let length = u32::try_from(payload.len()).expect("an event is smaller than 4 GiB");
    let mut prefix = [kind as u8; BLOCK_PREFIX_LENGTH];
    prefix[1..5].copy_from_slice(&length.to_le_bytes());
    prefix[5..].copy_from_slice(&xxh3_64_with_seed(payload, kind as u64).to_le_bytes());
    prefix
}

/// Returns the bytes after the format version that starts `bytes`.
pub(crate) fn strip_version(bytes: &[u8]) -> Result<&[u8], Error> {
    let (&version, remainder) =
        bytes.split_first().ok_or_else(|| Error::Format("format_version is missing".into()))?;
    validate_version(version)?;
    Ok(remainder)
}

pub(crate) fn validate_version(version: u8) -> Result<(), Error> {
    if version == FORMAT_VERSION {
        return Ok(());
    }
    Err(Error::Format(format!("format_version {version} is not supported; expected {FORMAT_VERSION}")))
}
