//! The keys of a body: a few fields, and four columns.
//!
//! A candidate is *short* if the only question is whether its keys were written after its validation. That holds for a post,
//! for a put that creates an offer, and for an `EXACT` loop that is valid and names no version after its oldest lookup. A short
//! leg states only the filled quantity that results. Any other candidate has its validated states and its operations.
//!
//! ```text
//! keys   = Columns values
//! values = ([revision_index] [counts] (filled_quantity* | offer* kind fields))*
//! ```

use folkring_book::{OfferId, Revision, UnixMillis};
use folkring_wire::certification::EncodedTerms;
use folkring_wire::codec::{serialize_bytes, take_value};
use serde::{Deserialize, Serialize};

use crate::candidate::{IdKey, KeyHeader, KeyKind, PartialTerms, ResolvedOffer};
use crate::offer_codec::{decode_distance, take_offer};
use crate::values::ValueReader;

/// In a tag, for a candidate with a request id. The highest value means that a value has the offer count, above these two flags.
pub(crate) const OFFER_COUNT_MASK: u8 = 15;
pub(crate) const HAS_ID: u64 = 1;
pub(crate) const HAS_MEMBER_KEY: u64 = 2;
pub(crate) const OFFER_COUNT_SHIFT: u32 = 2;
/// A value has the index of `validated_at` in [`Columns::revisions`]. Otherwise it is that of the previous candidate.
pub(crate) const HAS_REVISION_INDEX: u8 = 16;

pub(crate) const FORM_MASK: u8 = 7 << 5;
pub(crate) const SHORT: u8 = 0 << 5;
/// It has a second id key, that of the offer's key.
pub(crate) const SHORT_PUT: u8 = 1 << 5;
pub(crate) const OPERATIONS: u8 = 2 << 5;
pub(crate) const CANCEL: u8 = 3 << 5;
pub(crate) const CLOSE_OFFERS: u8 = 4 << 5;
pub(crate) const EDIT: u8 = 5 << 5;
pub(crate) const PUT: u8 = 6 << 5;
pub(crate) const REJECT: u8 = 7 << 5;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Columns<'a> {
    pub min_id_time_s: Option<u64>,
    pub min_short_expiry: Option<UnixMillis>,
    /// The base of each `min_close_time`.
    pub clock_time: UnixMillis,
    pub revisions: Vec<Revision>,
    pub max_offer_id: OfferId,
    pub offer_id_width: usize,
    /// One per candidate.
    #[serde(serialize_with = "serialize_bytes")]
    pub tags: &'a [u8],
    /// Four bytes each.
    #[serde(serialize_with = "serialize_bytes")]
    pub id_keys: &'a [u8],
    /// Distances below `max_offer_id`, of `offer_id_width` bytes each. Padding lets the last one be read as eight bytes.
    #[serde(serialize_with = "serialize_bytes")]
    pub offer_ids: &'a [u8],
}

pub struct ShortCandidate<'r> {
    pub id_key: IdKey,
    /// Of a put that creates an offer.
    pub offer_key: Option<IdKey>,
    pub validated_at: Revision,
    /// Of a loop's legs, each with the offer's filled quantity after it.
    pub offer_ids: &'r [OfferId],
    pub filled_quantities: &'r [u64],
}

pub enum KeyedCandidate<'a, 'r> {
    Short(ShortCandidate<'r>),
    Full(KeyHeader<'a>),
}

/// A cursor in the keys of a body.
pub struct KeyReader<'a> {
    columns: Columns<'a>,
    offer_ids: Vec<OfferId>,
    next_offer_index: usize,
    validated_at: Revision,
    values: ValueReader<'a>,
}

impl<'a> KeyReader<'a> {
    pub fn new(mut keys: &'a [u8]) -> Self {
        let columns: Columns = if keys.is_empty() { Columns::default() } else { take_value(&mut keys) };
        let width = columns.offer_id_width.max(1);
        let (mask, max_offer_id) = (u64::MAX >> (8 * (size_of::<u64>() - width)), columns.max_offer_id.0);
        let words = columns.offer_ids.array_windows().step_by(width);
        let offer_ids =
            words.map(|word| OfferId(max_offer_id - (u64::from_le_bytes(*word) & mask))).collect();
        let values = ValueReader::new(keys);
        Self { columns, offer_ids, next_offer_index: 0, validated_at: Revision(0), values }
    }

    /// Of those that have not been taken.
    pub fn count_candidates(&self) -> usize {
        self.columns.tags.len()
    }

    /// The earliest time that a request id states.
    pub fn min_id_time_s(&self) -> Option<u64> {
        self.columns.min_id_time_s
    }

    /// The earliest `expires_at` of a short candidate. The keys are insufficient once the clocks have reached it.
    pub fn min_short_expiry(&self) -> Option<UnixMillis> {
        self.columns.min_short_expiry
    }

    /// The oldest validation of any candidate.
    pub fn find_oldest_revision(&self) -> Option<Revision> {
        self.columns.revisions.iter().copied().min()
    }

    /// Of the candidates that have not been taken.
    pub fn list_id_keys(&self) -> impl Iterator<Item = IdKey> {
        self.columns.id_keys.as_chunks().0.iter().map(|bytes| IdKey(u32::from_le_bytes(*bytes)))
    }

    pub fn offer_ids(&self) -> &[OfferId] {
        &self.offer_ids
    }

    #[inline(always)]
    fn take_id_key(&mut self) -> IdKey {
        IdKey(u32::from_le_bytes(folkring_wire::codec::take_array(&mut self.columns.id_keys)))
    }

    /// For a full candidate, `offers` is replaced by its offers.
    #[inline(always)]
    pub fn take_candidate(&mut self, offers: &mut Vec<ResolvedOffer>) -> Option<KeyedCandidate<'a, '_>> {
        let tag = *self.columns.tags.split_off_first()?;
        if tag & HAS_REVISION_INDEX != 0 {
            self.validated_at = self.columns.revisions[self.values.take_integer() as usize];
        }
        let counts = match tag & OFFER_COUNT_MASK {
            OFFER_COUNT_MASK => self.values.take_integer(),
            offer_count => u64::from(offer_count) << OFFER_COUNT_SHIFT | HAS_ID,
        };
        let (form, validated_at) = (tag & FORM_MASK, self.validated_at);
        let offer_range =
            self.next_offer_index..self.next_offer_index + (counts >> OFFER_COUNT_SHIFT) as usize;
        self.next_offer_index = offer_range.end;
        if form <= SHORT_PUT {
            return Some(KeyedCandidate::Short(ShortCandidate {
                id_key: self.take_id_key(),
                offer_key: (form == SHORT_PUT).then(|| self.take_id_key()),
                validated_at,
                filled_quantities: self.values.take_integers(offer_range.len()),
                offer_ids: &self.offer_ids[offer_range],
            }));
        }
        let id_key = (counts & HAS_ID != 0).then(|| self.take_id_key());
        let member_key = (counts & HAS_MEMBER_KEY != 0).then(|| self.take_id_key());
        offers.clear();
        for &offer_id in &self.offer_ids[offer_range] {
            offers.push(ResolvedOffer::new(take_offer(&mut self.values, offer_id, validated_at)));
        }
        Some(KeyedCandidate::Full(KeyHeader { id_key, member_key, validated_at, kind: self.take_kind(form) }))
    }

    #[inline(always)]
    fn take_kind(&mut self, form: u8) -> KeyKind<'a> {
        let values = &mut self.values;
        match form {
            OPERATIONS => KeyKind::Operations,
            CANCEL => KeyKind::Cancel {
                min_close_time: decode_distance(values.take_integer(), self.columns.clock_time),
            },
            CLOSE_OFFERS => KeyKind::CloseOffers,
            EDIT => KeyKind::Edit { replaced_terms: PartialTerms::take_from(values) },
            PUT => {
                let (flags, terms) = (values.take_integer(), PartialTerms::take_from(values));
                let (identity, wants) = terms.identity.zip(terms.wants).expect("a put has both fields");
                KeyKind::Put {
                    offer_key: self.take_id_key(),
                    terms: EncodedTerms { identity, wants },
                    has_other_identity: flags & 1 != 0,
                    has_other_wants: flags & 2 != 0,
                }
            }
            _ => KeyKind::Reject { is_permanent: values.take_integer() != 0 },
        }
    }
}
