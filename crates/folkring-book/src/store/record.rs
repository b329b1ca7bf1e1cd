//! One version of an offer in 72 bytes.
//!
//! Only the fields that a fill changes have a fixed width. The terms stay in the encoding that the log, checkpoints
//! and validation answers share, so those paths copy them without decoding.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::offer_key::take_identity;
use crate::varint::{append_varints, take_varint};
use crate::wants::{EncodedWants, skip_wants, take_want};
use crate::{
    Good, KeyHash, LegTerms, MemberId, Offer, OfferId, OfferIdentity, OfferState, OfferStatus, Revision,
    UnixMillis, Wants,
};

/// Every field of an offer version, as checkpoints and backups encode it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredOffer {
    pub offer_id: OfferId,
    pub state: OfferState,
    pub identity: OfferIdentity,
    pub wants: Wants,
}

impl StoredOffer {
    pub fn into_offer(self) -> Offer {
        Offer::from_parts(self.offer_id, self.identity, self.wants, &self.state)
    }
}

const INLINE_BYTES: usize = 38;

/// The postcard encoding of `terms_version` minus the post's revision, `quantity`, the constraints (`lot_size`,
/// `minimum_fill`, `expires_at`), the [`OfferIdentity`] and the [`Wants`].
#[derive(Clone, Debug)]
enum EncodedTerms {
    Inline { length: u8, bytes: [u8; INLINE_BYTES] },
    Boxed(Box<[u8]>),
}

impl EncodedTerms {
    #[inline]
    fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Inline { length, bytes } => &bytes[..usize::from(*length)],
            Self::Boxed(bytes) => bytes,
        }
    }

    /// The bytes from `offset` on. They include the padding, which keeps [`take_varint`] on its fast path.
    #[inline]
    fn read_from(&self, offset: u8) -> &[u8] {
        match self {
            Self::Inline { bytes, .. } => &bytes[usize::from(offset)..],
            Self::Boxed(bytes) => &bytes[usize::from(offset)..],
        }
    }
}

#[derive(Clone, Debug)]
pub struct OfferRecord {
    pub(super) offer_id: OfferId,
    pub(super) version: Revision,
    pub(super) filled_quantity: u64,
    /// The previous version's sequence number in the undo log. Unused in the version that the post created.
    pub(super) undo_sequence: u32,
    pub(super) status: OfferStatus,
    quantity_offset: u8,
    constraints_offset: u8,
    identity_offset: u8,
    terms: EncodedTerms,
}

const _: () = assert!(size_of::<OfferRecord>() <= 72);

/// `terms` starts with an encoded [`OfferIdentity`] and [`Wants`].
#[inline]
pub fn decode_terms(mut terms: &[u8]) -> (OfferIdentity, Wants) {
    let bytes = &mut terms;
    let identity = OfferIdentity::take_from(bytes);
    let wants = match EncodedWants::new(bytes) {
        EncodedWants::Plain { count: 1, mut bytes } => Wants::from_buf([take_want(&mut bytes)]),
        wants => wants.collect(),
    };
    (identity, wants)
}

/// Like [`decode_terms`], for one leg.
#[inline]
pub fn decode_leg_terms(mut terms: &[u8], want_index: u32) -> LegTerms {
    let bytes = &mut terms;
    let (member_id, give_good, _) = take_identity(bytes);
    let want = EncodedWants::new(bytes).nth(want_index as usize);
    LegTerms { member_id, give_good, want }
}

impl From<StoredOffer> for OfferRecord {
    fn from(offer: StoredOffer) -> Self {
        Self::new(offer)
    }
}

impl OfferRecord {
    /// Encodes the wants again, which can change the hash of a stored offer. [`Self::take_stored_offer`] keeps it.
    pub fn new(StoredOffer { offer_id, state, identity, wants }: StoredOffer) -> Self {
        Self::from_encoded(offer_id, &state, &mut Vec::with_capacity(128), |buffer| {
            *buffer =
                postcard::to_extend(&(identity, wants), std::mem::take(buffer)).expect("a Vec can grow");
        })
    }

    /// `append_terms` appends the encoded [`OfferIdentity`] and [`Wants`]. `buffer` is scratch space.
    #[inline]
    pub fn from_encoded(
        offer_id: OfferId,
        state: &OfferState,
        buffer: &mut Vec<u8>,
        append_terms: impl FnOnce(&mut Vec<u8>),
    ) -> Self {
        buffer.clear();
        append_varints(buffer, [state.terms_version.0.wrapping_sub(offer_id.post_revision().0)]);
        let quantity_offset = buffer.len() as u8;
        append_varints(buffer, [state.quantity]);
        let constraints_offset = buffer.len() as u8;
        state.append_constraints(buffer);
        let identity_offset = buffer.len() as u8;
        append_terms(buffer);
        let length = buffer.len();
        let terms = if length <= INLINE_BYTES {
            buffer.extend_from_slice(&[0; INLINE_BYTES]);
            EncodedTerms::Inline {
                length: length as u8,
                bytes: *buffer.first_chunk().expect("the buffer is padded"),
            }
        } else {
            EncodedTerms::Boxed(buffer[..].into())
        };
        let &OfferState { version, filled_quantity, status, .. } = state;
        Self {
            offer_id,
            version,
            filled_quantity,
            undo_sequence: 0,
            status,
            quantity_offset,
            constraints_offset,
            identity_offset,
            terms,
        }
    }

    pub fn offer_id(&self) -> OfferId {
        self.offer_id
    }

    #[inline]
    pub fn member_id(&self) -> MemberId {
        MemberId(take_varint(&mut self.terms.read_from(self.identity_offset)))
    }

    pub fn give_good(&self) -> Good {
        take_identity(&mut self.terms.read_from(self.identity_offset)).1
    }

    pub fn count_wants(&self) -> usize {
        let mut terms = self.terms.read_from(self.identity_offset);
        take_identity(&mut terms);
        EncodedWants::new(terms).len()
    }

    /// Returns `None` for an offer without a key.
    #[inline]
    pub fn compute_key_hash(&self) -> Option<KeyHash> {
        KeyHash::from_encoded_identity(self.terms.read_from(self.identity_offset))
    }

    #[inline]
    pub(super) fn quantity(&self) -> u64 {
        take_varint(&mut self.terms.read_from(self.quantity_offset))
    }

    #[inline]
    fn terms_version(&self) -> Revision {
        Revision(take_varint(&mut self.terms.read_from(0)).wrapping_add(self.offer_id.post_revision().0))
    }

    pub fn is_open(&self) -> bool {
        self.status == OfferStatus::Open
    }

    /// Whether a post or an edit created this version.
    pub(super) fn has_new_terms(&self) -> bool {
        self.version == self.terms_version()
    }

    /// Returns `lot_size`, `minimum_fill` and `expires_at`.
    #[inline]
    fn decode_constraints(&self) -> (u64, u64, Option<UnixMillis>) {
        match self.terms.read_from(self.constraints_offset) {
            &[lot_size @ ..0x80, minimum_fill @ ..0x80, 0, ..] => {
                (lot_size.into(), minimum_fill.into(), None)
            }
            mut bytes => {
                let bytes = &mut bytes;
                (
                    take_varint(bytes),
                    take_varint(bytes),
                    (take_varint(bytes) != 0).then(|| take_varint(bytes)),
                )
            }
        }
    }

    pub(super) fn get_expiry(&self) -> Option<UnixMillis> {
        self.decode_constraints().2
    }

    #[inline]
    pub fn to_state(&self) -> OfferState {
        let (lot_size, minimum_fill, expires_at) = self.decode_constraints();
        OfferState {
            version: self.version,
            terms_version: self.terms_version(),
            quantity: self.quantity(),
            filled_quantity: self.filled_quantity,
            lot_size,
            minimum_fill,
            expires_at,
            status: self.status,
        }
    }

    #[inline]
    pub fn to_leg_terms(&self, want_index: u32) -> LegTerms {
        decode_leg_terms(self.terms.read_from(self.identity_offset), want_index)
    }

    #[inline]
    pub fn to_stored_offer(&self) -> StoredOffer {
        let (identity, wants) = decode_terms(self.terms.read_from(self.identity_offset));
        StoredOffer { offer_id: self.offer_id, state: self.to_state(), identity, wants }
    }

    /// Appends the postcard encoding of [`Self::to_state`].
    #[inline]
    pub fn append_state(&self, buffer: &mut Vec<u8>) {
        self.to_state().append_to(buffer);
    }

    /// The postcard encoding of the [`OfferIdentity`] and the [`Wants`].
    #[inline]
    pub fn get_encoded_terms(&self) -> &[u8] {
        &self.terms.as_bytes()[usize::from(self.identity_offset)..]
    }

    /// Appends the postcard encoding of [`Self::to_stored_offer`].
    pub fn append_stored_offer(&self, buffer: &mut Vec<u8>) {
        append_varints(buffer, [self.offer_id.0]);
        self.append_state(buffer);
        buffer.extend_from_slice(self.get_encoded_terms());
    }

    /// Decodes what [`Self::append_stored_offer`] wrote, and advances `bytes` past it. `buffer` is scratch space.
    #[inline]
    pub fn take_stored_offer(bytes: &mut &[u8], buffer: &mut Vec<u8>) -> Self {
        let offer_id = OfferId(take_varint(bytes));
        let state = OfferState {
            version: Revision(take_varint(bytes)),
            terms_version: Revision(take_varint(bytes)),
            quantity: take_varint(bytes),
            filled_quantity: take_varint(bytes),
            lot_size: take_varint(bytes),
            minimum_fill: take_varint(bytes),
            expires_at: (take_varint(bytes) != 0).then(|| take_varint(bytes)),
            status: OfferStatus::ALL[take_varint(bytes) as usize],
        };
        let terms = *bytes;
        take_identity(bytes);
        skip_wants(bytes);
        let terms = &terms[..terms.len() - bytes.len()];
        Self::from_encoded(offer_id, &state, buffer, |buffer| buffer.extend_from_slice(terms))
    }

    /// An open offer's summand of the state hash.
    pub fn compute_hash(&self) -> u64 {
        xxh3_64_with_seed(self.terms.as_bytes(), self.offer_id.0).wrapping_add(self.compute_progress_hash())
    }

    /// The part of [`Self::compute_hash`] that a fill changes.
    pub(super) fn compute_progress_hash(&self) -> u64 {
        xxh3_64([self.offer_id.0, self.version.0, self.filled_quantity].map(u64::to_le_bytes).as_flattened())
    }
}
