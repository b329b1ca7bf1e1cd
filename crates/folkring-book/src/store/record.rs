//! One version of an offer in 96 bytes.

use compact_str::CompactString;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Good, LegTerms, MemberId, Offer, OfferId, OfferIdentity, OfferState, OfferStatus, Revision, UnixMillis,
    Want, Wants,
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

/// The terms that most offers leave at their defaults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct OptionalTerms<'a> {
    lot_size: u64,
    minimum_fill: u64,
    expires_at: Option<UnixMillis>,
    client_reference: &'a [u8],
}

/// Encoded [`OptionalTerms`], padded with zeros. Fixed sizes keep the pointers to 8 bytes.
#[derive(Clone, Debug)]
enum PackedTerms {
    Default,
    Inline([u8; 15]),
    Small(Box<[u8; 32]>),
    Medium(Box<[u8; 48]>),
    Large(Box<[u8; 80]>),
    /// Also holds the wants after the first.
    General(Box<(Vec<u8>, Vec<Want>)>),
}

fn pad_bytes<const N: usize>(bytes: &[u8]) -> [u8; N] {
    let mut padded = [0; N];
    padded[..bytes.len()].copy_from_slice(bytes);
    padded
}

impl PackedTerms {
    fn new(terms: OptionalTerms, other_wants: &[Want]) -> Self {
        if terms == OptionalTerms::default() && other_wants.is_empty() {
            return Self::Default;
        }
        let bytes = postcard::to_extend(&terms, SmallVec::<[u8; 96]>::new()).expect("a SmallVec can grow");
        match (bytes.len(), other_wants) {
            (..=15, []) => Self::Inline(pad_bytes(&bytes)),
            (..=32, []) => Self::Small(Box::new(pad_bytes(&bytes))),
            (..=48, []) => Self::Medium(Box::new(pad_bytes(&bytes))),
            (..=80, []) => Self::Large(Box::new(pad_bytes(&bytes))),
            _ => Self::General(Box::new((bytes.to_vec(), other_wants.to_vec()))),
        }
    }

    #[inline]
    fn as_bytes(&self) -> Option<&[u8]> {
        match self {
            Self::Default => None,
            Self::Inline(bytes) => Some(bytes),
            Self::Small(bytes) => Some(&**bytes),
            Self::Medium(bytes) => Some(&**bytes),
            Self::Large(bytes) => Some(&**bytes),
            Self::General(general) => Some(&general.0),
        }
    }

    #[inline]
    fn decode_terms(&self) -> OptionalTerms<'_> {
        self.as_bytes()
            .map(|bytes| postcard::from_bytes(bytes).expect("`new` encoded the bytes"))
            .unwrap_or_default()
    }

    fn get_other_wants(&self) -> &[Want] {
        if let Self::General(general) = self { &general.1 } else { &[] }
    }

    fn compute_hash(&self) -> u64 {
        let add_want =
            |hash, want: &Want| hash_words([hash, want.good.0.into(), want.limit_give, want.limit_receive]);
        self.get_other_wants().iter().fold(self.as_bytes().map_or(0, xxh3_64), add_want)
    }
}

#[derive(Clone, Debug)]
pub struct OfferRecord {
    pub(super) offer_id: OfferId,
    pub(super) version: Revision,
    terms_version: Revision,
    pub(super) quantity: u64,
    pub(super) filled_quantity: u64,
    member_id: MemberId,
    give_good: Good,
    want_good: Good,
    limit_give: u64,
    limit_receive: u64,
    optional_terms: PackedTerms,
    /// The previous version's sequence number in the undo log. Unused in the version that the post created.
    pub(super) undo_sequence: u32,
    pub(super) status: OfferStatus,
}

const _: () = assert!(size_of::<OfferRecord>() <= 96);

fn hash_words<const N: usize>(words: [u64; N]) -> u64 {
    xxh3_64(words.map(u64::to_le_bytes).as_flattened())
}

impl OfferRecord {
    pub fn new(StoredOffer { offer_id, state, identity, wants }: StoredOffer) -> Self {
        let (want, other_wants) = wants.split_first().expect("an offer has at least one want");
        Self {
            offer_id,
            version: state.version,
            terms_version: state.terms_version,
            quantity: state.quantity,
            filled_quantity: state.filled_quantity,
            member_id: identity.member_id,
            give_good: identity.give_good,
            want_good: want.good,
            limit_give: want.limit_give,
            limit_receive: want.limit_receive,
            optional_terms: PackedTerms::new(
                OptionalTerms {
                    lot_size: state.lot_size,
                    minimum_fill: state.minimum_fill,
                    expires_at: state.expires_at,
                    client_reference: identity.client_reference.as_bytes(),
                },
                other_wants,
            ),
            undo_sequence: 0,
            status: state.status,
        }
    }

    pub fn offer_id(&self) -> OfferId {
        self.offer_id
    }

    pub fn member_id(&self) -> MemberId {
        self.member_id
    }

    pub fn give_good(&self) -> Good {
        self.give_good
    }

    pub fn is_open(&self) -> bool {
        self.status == OfferStatus::Open
    }

    /// Whether a post or an edit created this version.
    pub(super) fn has_new_terms(&self) -> bool {
        self.version == self.terms_version
    }

    pub(super) fn get_expiry(&self) -> Option<UnixMillis> {
        self.optional_terms.decode_terms().expires_at
    }

    #[inline]
    pub fn to_state(&self) -> OfferState {
        let terms = self.optional_terms.decode_terms();
        OfferState {
            version: self.version,
            terms_version: self.terms_version,
            quantity: self.quantity,
            filled_quantity: self.filled_quantity,
            lot_size: terms.lot_size,
            minimum_fill: terms.minimum_fill,
            expires_at: terms.expires_at,
            status: self.status,
        }
    }

    fn get_first_want(&self) -> Want {
        Want { good: self.want_good, limit_give: self.limit_give, limit_receive: self.limit_receive }
    }

    #[inline]
    pub fn to_leg_terms(&self, want_index: u32) -> LegTerms {
        let want = match (want_index as usize).checked_sub(1) {
            None => Some(self.get_first_want()),
            Some(index) => self.optional_terms.get_other_wants().get(index).copied(),
        };
        LegTerms { member_id: self.member_id, give_good: self.give_good, want }
    }

    #[inline]
    pub fn to_stored_offer(&self) -> StoredOffer {
        let mut wants = Wants::from_buf([self.get_first_want()]);
        if let other_wants @ [_, ..] = self.optional_terms.get_other_wants() {
            wants.extend_from_slice(other_wants);
        }
        let client_reference = match self.optional_terms.decode_terms().client_reference {
            [] => CompactString::default(),
            bytes => CompactString::from_utf8(bytes).expect("`new` encoded a string"),
        };
        let identity =
            OfferIdentity { member_id: self.member_id, give_good: self.give_good, client_reference };
        StoredOffer { offer_id: self.offer_id, state: self.to_state(), identity, wants }
    }

    /// An open offer's summand of the state hash.
    pub fn compute_hash(&self) -> u64 {
        let terms_hash = hash_words([
            self.offer_id.0,
            self.terms_version.0,
            self.quantity,
            self.member_id.0,
            u64::from(self.give_good.0) << 32 | u64::from(self.want_good.0),
            self.limit_give,
            self.limit_receive,
            self.optional_terms.compute_hash(),
        ]);
        terms_hash.wrapping_add(self.compute_progress_hash())
    }

    /// The part of [`Self::compute_hash`] that a fill changes.
    pub(super) fn compute_progress_hash(&self) -> u64 {
        hash_words([self.offer_id.0, self.version.0, self.filled_quantity])
    }
}
