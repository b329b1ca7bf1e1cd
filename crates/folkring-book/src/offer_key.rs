//! The key of an offer: the hash by which the cluster finds it, and its encoding in an [`OfferIdentity`].
//!
//! An identity is encoded as the member, the good and one byte string, its *labels*. The labels of an offer without a key
//! are its client reference, as in storage formats 2 to 4. Other labels begin with a byte that UTF-8 never has:
//!
//! ```text
//! labels = client_reference | 0xfe offer_key | 0xff key_length offer_key client_reference
//! ```
//!
//! The second form is for a key that equals the reference. Most of the server copies the labels without decoding them.

use compact_str::CompactString;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::limits::{MAX_CLIENT_REFERENCE_BYTES, MAX_OFFER_KEY_BYTES};
use crate::varint::take_varint;
use crate::{Good, MemberId, OfferId, OfferIdentity, Slot};

const EQUAL_LABELS_MARKER: u8 = 0xfe;
const DISTINCT_LABELS_MARKER: u8 = 0xff;

/// A key within its member. The hash is cryptographic, so that no member can construct a collision with another's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyHash {
    #[serde(with = "postcard::fixint::le")]
    pub high: u64,
    #[serde(with = "postcard::fixint::le")]
    pub low: u64,
    /// The member's.
    pub slot: Slot,
}

impl KeyHash {
    /// The records of closed keys store parts of this hash, so a change to it is a format change.
    pub fn new(member_id: MemberId, offer_key: &[u8]) -> Self {
        let mut input = SmallVec::<[u8; 8 + MAX_OFFER_KEY_BYTES]>::from_slice(&member_id.0.to_le_bytes());
        input.extend_from_slice(offer_key);
        Self::from_hash(blake3::keyed_hash(b"folkring: the key of an offer, 1", &input), member_id.slot())
    }

    /// The hash under which the late cancels of `offer_id` are stored. It differs from that of every key.
    pub fn for_late_cancels(offer_id: OfferId) -> Self {
        let hash = blake3::keyed_hash(b"folkring: an offer's late cancel", &offer_id.0.to_le_bytes());
        Self::from_hash(hash, offer_id.slot())
    }

    fn from_hash(hash: blake3::Hash, slot: Slot) -> Self {
        let (words, _) = hash.as_bytes().as_chunks::<8>();
        Self { high: u64::from_le_bytes(words[0]), low: u64::from_le_bytes(words[1]), slot }
    }

    /// `identity` starts with an encoded [`OfferIdentity`]. Returns `None` if that has no key.
    #[inline]
    pub fn from_encoded_identity(mut identity: &[u8]) -> Option<Self> {
        let (member_id, _, labels) = take_identity(&mut identity);
        let (offer_key, _) = split_labels(labels)?;
        (!offer_key.is_empty()).then(|| Self::new(member_id, offer_key))
    }
}

/// Returns the member, the good and the labels.
#[inline(always)]
pub(crate) fn take_identity<'a>(bytes: &mut &'a [u8]) -> (MemberId, Good, &'a [u8]) {
    let (member_id, give_good) = (MemberId(take_varint(bytes)), Good(take_varint(bytes) as u32));
    let label_length = take_varint(bytes) as usize;
    (member_id, give_good, bytes.split_off(..label_length).expect("the identity contains its labels"))
}

/// Returns the key and the client reference.
#[inline]
fn split_labels(labels: &[u8]) -> Option<(&[u8], &[u8])> {
    match labels {
        [EQUAL_LABELS_MARKER, text @ ..] => Some((text, text)),
        [DISTINCT_LABELS_MARKER, key_length, text @ ..] => text.split_at_checked(usize::from(*key_length)),
        client_reference => Some((&[], client_reference)),
    }
}

impl OfferIdentity {
    /// Returns `None` if `labels` is invalid.
    #[inline]
    pub fn from_labels(member_id: MemberId, give_good: Good, labels: &[u8]) -> Option<Self> {
        let mut identity = Self { member_id, give_good, ..Self::default() };
        if !labels.is_empty() {
            let (offer_key, client_reference) = split_labels(labels)?;
            identity.offer_key = CompactString::from_utf8(offer_key).ok()?;
            identity.client_reference = CompactString::from_utf8(client_reference).ok()?;
        }
        Some(identity)
    }

    /// Decodes an identity that the cluster has encoded, faster than `Deserialize`, and advances `bytes` past it.
    #[inline]
    pub fn take_from(bytes: &mut &[u8]) -> Self {
        let (member_id, give_good, labels) = take_identity(bytes);
        Self::from_labels(member_id, give_good, labels).expect("the labels were encoded from strings")
    }
}

struct Labels<'a>(&'a [u8]);

impl Serialize for Labels<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl Serialize for OfferIdentity {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (offer_key, client_reference) = (self.offer_key.as_bytes(), self.client_reference.as_bytes());
        if offer_key.is_empty() {
            return (self.member_id, self.give_good, Labels(client_reference)).serialize(serializer);
        }
        let parts: [&[u8]; 3] = match offer_key == client_reference {
            true => [&[EQUAL_LABELS_MARKER], offer_key, &[]],
            false => [&[DISTINCT_LABELS_MARKER, offer_key.len() as u8], offer_key, client_reference],
        };
        let mut labels = SmallVec::<[u8; 2 + MAX_OFFER_KEY_BYTES + MAX_CLIENT_REFERENCE_BYTES]>::new();
        parts.iter().for_each(|part| labels.extend_from_slice(part));
        (self.member_id, self.give_good, Labels(&labels)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for OfferIdentity {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (member_id, give_good, labels): (_, _, &[u8]) = Deserialize::deserialize(deserializer)?;
        Self::from_labels(member_id, give_good, labels)
            .ok_or_else(|| D::Error::custom(format_args!("the labels {labels:?} of an offer are invalid")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_identity(offer_key: &str, client_reference: &str) -> OfferIdentity {
        let (offer_key, client_reference) = (offer_key.into(), client_reference.into());
        OfferIdentity { member_id: MemberId(300), give_good: Good(7), client_reference, offer_key }
    }

    #[test]
    fn identity_without_key_has_the_encoding_of_storage_format_4() {
        let expected = postcard::to_stdvec(&(300_u64, 7_u32, "ÿü")).unwrap();
        assert_eq!(postcard::to_stdvec(&build_identity("", "ÿü")).unwrap(), expected);
        assert_eq!(KeyHash::from_encoded_identity(&expected), None);
    }

    #[test]
    fn key_and_reference_survive_encoding() {
        let (long_key, long_reference) = ("k".repeat(64), "r".repeat(64));
        for (key, reference) in [("ÿ", ""), ("a", "a"), ("a", "ab"), (&long_key, &long_reference)] {
            let identity = build_identity(key, reference);
            let encoded = postcard::to_stdvec(&identity).unwrap();
            assert_eq!(postcard::from_bytes::<OfferIdentity>(&encoded).unwrap(), identity);
            assert_eq!(OfferIdentity::take_from(&mut &encoded[..]), identity);
            assert_eq!(
                KeyHash::from_encoded_identity(&encoded),
                Some(KeyHash::new(MemberId(300), key.as_bytes()))
            );
        }
    }

    #[test]
    fn hash_equals_that_in_stored_records() {
        let KeyHash { high, low, .. } = KeyHash::new(MemberId(1), b"key");
        assert_eq!((high, low), (11140676563623889979, 7595272545993380475));
    }
}
