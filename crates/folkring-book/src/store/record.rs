//! One version of an offer in 96 bytes.

use compact_str::CompactString;
use serde::{Deserialize, Serialize};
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
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct OptionalTerms {
    lot_size: u64,
    minimum_fill: u64,
    expires_at: Option<UnixMillis>,
    client_reference: CompactString,
    other_wants: Box<[Want]>,
}

#[derive(Clone, Debug)]
enum PackedTerms {
    Default,
    /// The encoding, padded with zeros.
    Inline([u8; 15]),
    Boxed(Box<OptionalTerms>),
}

impl PackedTerms {
    fn new(terms: OptionalTerms) -> Self {
        if terms == OptionalTerms::default() {
            return Self::Default;
        }
        let mut buffer = [0; 15];
        match postcard::to_slice(&terms, &mut buffer) {
            Ok(_) => Self::Inline(buffer),
            Err(_) => Self::Boxed(Box::new(terms)),
        }
    }

    #[inline]
    fn read_terms<T>(&self, read: impl FnOnce(&OptionalTerms) -> T) -> T {
        match self {
            Self::Default => read(&OptionalTerms::default()),
            Self::Inline(buffer) => read(&postcard::from_bytes(buffer).expect("`new` encoded the buffer")),
            Self::Boxed(terms) => read(terms),
        }
    }

    fn compute_hash(&self) -> u64 {
        match self {
            Self::Default => 0,
            Self::Inline(buffer) => xxh3_64(buffer),
            Self::Boxed(terms) => xxh3_64(&postcard::to_stdvec(terms).expect("writing to a Vec cannot fail")),
        }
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
            optional_terms: PackedTerms::new(OptionalTerms {
                lot_size: state.lot_size,
                minimum_fill: state.minimum_fill,
                expires_at: state.expires_at,
                client_reference: identity.client_reference,
                other_wants: other_wants.into(),
            }),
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
        self.optional_terms.read_terms(|terms| terms.expires_at)
    }

    #[inline]
    pub fn to_state(&self) -> OfferState {
        self.optional_terms.read_terms(|terms| OfferState {
            version: self.version,
            terms_version: self.terms_version,
            quantity: self.quantity,
            filled_quantity: self.filled_quantity,
            lot_size: terms.lot_size,
            minimum_fill: terms.minimum_fill,
            expires_at: terms.expires_at,
            status: self.status,
        })
    }

    fn get_first_want(&self) -> Want {
        Want { good: self.want_good, limit_give: self.limit_give, limit_receive: self.limit_receive }
    }

    #[inline]
    pub fn to_leg_terms(&self, want_index: u32) -> LegTerms {
        let want = match (want_index as usize).checked_sub(1) {
            None => Some(self.get_first_want()),
            Some(index) => self.optional_terms.read_terms(|terms| terms.other_wants.get(index).copied()),
        };
        LegTerms { member_id: self.member_id, give_good: self.give_good, want }
    }

    #[inline]
    pub fn to_stored_offer(&self) -> StoredOffer {
        self.optional_terms.read_terms(|terms| {
            let mut wants = Wants::from_buf([self.get_first_want()]);
            if !terms.other_wants.is_empty() {
                wants.extend_from_slice(&terms.other_wants);
            }
            let identity = OfferIdentity {
                member_id: self.member_id,
                give_good: self.give_good,
                client_reference: terms.client_reference.clone(),
            };
            StoredOffer { offer_id: self.offer_id, state: self.to_state(), identity, wants }
        })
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
