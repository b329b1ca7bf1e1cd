//! The fixed-size identity of a request, and its binary and JSON encodings.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// A request id together with its scope. All attempts with one key must be recorded on one machine.
/// In JSON it is any string.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestKey([u64; 2]);

impl RequestKey {
    /// For an id that is unique in the whole run, such as a UUID or a counter.
    pub fn from_unique_id(id: u128) -> Self {
        Self([(id >> 64) as u64, id as u64])
    }

    /// For an id that is unique only within `scope`, a number that identifies the subject and member.
    pub fn from_scoped_id(scope: u64, id: &[u8]) -> Self {
        Self::from_unique_id(xxh3_128_with_seed(id, scope))
    }

    fn to_u128(self) -> u128 {
        u128::from(self.0[0]) << 64 | u128::from(self.0[1])
    }
}

impl std::fmt::Display for RequestKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:032x}", self.to_u128())
    }
}

impl std::fmt::Debug for RequestKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        std::fmt::Display::fmt(self, formatter)
    }
}

impl Serialize for RequestKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            self.to_u128().to_le_bytes().serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for RequestKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Ok(Self::from_unique_id(u128::from_le_bytes(Deserialize::deserialize(deserializer)?)));
        }
        let text = String::deserialize(deserializer)?;
        let parsed = u128::from_str_radix(&text, 16).map(Self::from_unique_id);
        Ok(parsed
            .ok()
            .filter(|key| key.to_string() == text)
            .unwrap_or_else(|| Self::from_scoped_id(0, text.as_bytes())))
    }
}
