//! The two encodings of a gRPC feed or snapshot. Shards and the feed's publisher write only the compact one, and
//! the gateway converts their blocks for a caller that needs the other or a filter.

use bytes::Bytes;
use folkring_api::{columns, v1};
use folkring_book::OfferChange;

use crate::InvalidArgument;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Encoding {
    Compact,
    /// An `OfferColumns` message.
    Columns,
}

impl Encoding {
    pub fn parse(number: i32) -> Result<Self, InvalidArgument> {
        match v1::Encoding::try_from(number) {
            Ok(v1::Encoding::Compact) => Ok(Self::Compact),
            Ok(v1::Encoding::Columns | v1::Encoding::Unspecified) => Ok(Self::Columns),
            Err(_) => Err(InvalidArgument(format!("encoding {number} is not COLUMNS or COMPACT"))),
        }
    }

    pub fn encode_changes(self, changes: &[OfferChange]) -> Bytes {
        match self {
            Self::Compact => {
                let mut encoder = columns::compact::Encoder::default();
                changes.iter().for_each(|change| encoder.push_change(change));
                encoder.take_block().0.into()
            }
            Self::Columns => {
                let mut encoder = columns::Encoder::default();
                changes.iter().for_each(|change| encoder.push_change(change));
                encoder.take_columns().0.into()
            }
        }
    }
}

/// `block` must be from this cluster.
pub fn decode_block(block: &[u8]) -> Vec<OfferChange> {
    columns::decode_changes(block).expect("a shard or this gateway encoded the block")
}
