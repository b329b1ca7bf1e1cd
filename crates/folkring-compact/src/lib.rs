//! The compact encoding of feed frames and snapshot chunks. `docs/compact-encoding.md` specifies it.
//!
//! Every fleet receives every change, so the bytes per change bound the number of fleets that a machine serves. The
//! encoding has two layers:
//!
//! 1. A *tag* per entry says which of its fields are implied. The other fields go to one column of integers each.
//! 2. Each column is bit-packed with the widths and the dictionary that suit its values in this block. Zstandard
//!    compresses what repeats in long runs: lists of alternatives, and text.
//!
//! A block depends on no other block, no book and no trained table, so any node can forward its bytes to any subscriber.
//! `journal/compact-feed.md` compares the alternatives.

mod decoder;
mod encoder;
mod input;
mod layout;
mod packing;
mod unpacking;

pub use decoder::Decoder;
pub use encoder::Encoder;

/// The first byte of a block. No protobuf message starts with it, because it would name field 0.
pub const FORMAT_BYTE: u8 = 1;
/// The most entries plus alternatives in one block. It bounds the memory of a decoder, because a row can take no bits at all.
pub const MAX_ROW_COUNT: usize = 1 << 19;

/// The input is not a valid block. The text names the field and value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct DecodeError(String);
