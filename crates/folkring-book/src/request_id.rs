//! Idempotency ids and the fixed-size keys under which the cluster remembers them.

use std::fmt;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{MemberId, Operation, Slot, WriteRequest};

/// The subject of the caller's token.
pub type Subject = CompactString;

/// A client's id for a write. The lowercase hyphenated form of a UUID is stored in 16 bytes; every other
/// spelling stays text, so conversion from and to a string loses nothing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(Representation);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Representation {
    Uuid([u8; 16]),
    Text(CompactString),
}

impl RequestId {
    /// See [`WriteRequest::has_shared_id`].
    pub const SHARED_PREFIX: &str = "folkring-shared:";

    #[inline]
    pub fn from_uuid_bytes(bytes: [u8; 16]) -> Self {
        Self(Representation::Uuid(bytes))
    }

    /// `None` for a text.
    #[inline]
    pub fn as_uuid_bytes(&self) -> Option<&[u8; 16]> {
        if let Representation::Uuid(bytes) = &self.0 { Some(bytes) } else { None }
    }

    /// The length of the string form.
    pub fn byte_count(&self) -> usize {
        match &self.0 {
            Representation::Uuid(_) => uuid::fmt::Hyphenated::LENGTH,
            Representation::Text(text) => text.len(),
        }
    }

    /// The Unix time in seconds that a UUIDv7 states. It is client input, not a trusted clock.
    fn get_time_s(&self) -> Option<u64> {
        let Representation::Uuid(bytes) = self.0 else { return None };
        let uuid = Uuid::from_bytes(bytes);
        let is_version_7 = uuid.get_version_num() == 7 && uuid.get_variant() == uuid::Variant::RFC4122;
        uuid.get_timestamp().filter(|_| is_version_7).map(|timestamp| timestamp.to_unix().0)
    }
}

impl From<Uuid> for RequestId {
    fn from(uuid: Uuid) -> Self {
        Self(Representation::Uuid(uuid.into_bytes()))
    }
}

impl From<&str> for RequestId {
    fn from(text: &str) -> Self {
        if text.len() == uuid::fmt::Hyphenated::LENGTH
            && !text.bytes().any(|byte| byte.is_ascii_uppercase())
            && let Ok(uuid) = Uuid::try_parse(text)
        {
            return uuid.into();
        }
        Self(Representation::Text(text.into()))
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Representation::Uuid(bytes) => Uuid::from_bytes_ref(bytes).fmt(formatter),
            Representation::Text(text) => text.fmt(formatter),
        }
    }
}

/// A request id within its scope. The hash is cryptographic, so that one subject cannot construct an id
/// that collides with another subject's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestKey {
    #[serde(with = "postcard::fixint::le")]
    pub high: u64,
    #[serde(with = "postcard::fixint::le")]
    pub low: u64,
    /// The slot that stores the result.
    pub slot: Slot,
    /// The time of a UUIDv7, in Unix seconds. An id without a time is never forgotten.
    pub time_s: Option<u64>,
}

impl RequestKey {
    /// `member_id` is the member of a trader's write and `None` for a proposal.
    pub fn new(subject: &str, member_id: Option<MemberId>, request_id: &RequestId) -> Self {
        let scoped_id = (subject, member_id, request_id);
        // Every valid subject and id fits the array.
        let hash = match postcard::to_slice(&scoped_id, &mut [0; 160]) {
            Ok(encoded) => blake3::hash(encoded),
            Err(_) => blake3::hash(&postcard::to_stdvec(&scoped_id).expect("writing to a Vec cannot fail")),
        };
        let (words, _) = hash.as_bytes().as_chunks::<8>();
        let slot = member_id.map_or(Slot::from_hash(u64::from_le_bytes(words[2])), MemberId::slot);
        let (high, low) = (u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1]));
        Self { high, low, slot, time_s: request_id.get_time_s() }
    }
}

impl WriteRequest {
    /// Whether this is a post whose id is scoped to the member alone. Of all posts with such an id the first commits, and the
    /// others return its result, whatever their subjects and terms are.
    pub fn has_shared_id(&self) -> bool {
        matches!(self.operation, Operation::Post(_)) && self.has_shared_prefix()
    }

    fn has_shared_prefix(&self) -> bool {
        matches!(&self.request_id.0, Representation::Text(text) if text.starts_with(RequestId::SHARED_PREFIX))
    }

    pub fn compute_key(&self) -> RequestKey {
        // A fill has the same scope, so that its stored rejection can reserve a shared id without posting.
        let is_shared =
            matches!(self.operation, Operation::Post(_) | Operation::Fill { .. }) && self.has_shared_prefix();
        // No token has an empty subject.
        let subject = if is_shared { "" } else { &self.subject };
        RequestKey::new(subject, self.operation.member_id(), &self.request_id)
    }
}
