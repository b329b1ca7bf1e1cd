//! What the leader receives of a body: four columns, and one validation revision.
//!
//! A candidate is *short* if the only question is whether its keys have been written since that revision. That holds for a
//! post, and for an `EXACT` loop whose legs are valid until `valid_until` and name no version after `validated_at`. A short leg
//! states only the filled quantity that results. Any other candidate is *full*, and has its validated states and operations.

use folkring_book::{OfferId, Revision, StateOperation, UnixMillis, VersionCheck};
use smallvec::SmallVec;

use crate::candidate::{Candidate, CandidateOffer, IdKey, Kind, Terms};
use crate::offer_codec::append_operation;
use crate::values::{ValueReader, ValueWriter, Values};

/// In a tag. The highest value means that the count is the candidate's first value.
const OFFER_COUNT_MASK: u8 = 15;
const ID_COUNT_SHIFT: u32 = 4;
/// By their index in a tag: the number of id keys, and how many of those a commit records.
const ID_COUNTS: [(usize, usize); 4] = [(0, 0), (1, 1), (2, 1), (2, 2)];
const FORM_SHIFT: u32 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Form {
    Short,
    Full,
    /// Full, and [`Terms`] follow the offers.
    FullWithTerms,
    CheckId,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyBatch {
    /// The revision of the batch's oldest lookup.
    pub validated_at: Revision,
    /// After this log time the whole batch is validated again.
    pub valid_until: UnixMillis,
    max_offer_id: OfferId,
    offer_id_width: usize,
    /// One per candidate.
    pub(crate) tags: Vec<u8>,
    pub(crate) id_keys: Vec<IdKey>,
    /// Distances below `max_offer_id`, of `offer_id_width` bytes each. Padding lets the last one be read as eight bytes.
    offer_ids: Vec<u8>,
    pub(crate) values: Values,
}

/// The filled quantity after `offer`, if that is a short leg.
fn compute_short_fill(offer: &CandidateOffer, batch: &KeyBatch) -> Option<u64> {
    let is_exact =
        matches!(offer.operation, StateOperation::Spend { version_check: VersionCheck::Exact, .. });
    let next = offer
        .state
        .apply_operation(&offer.operation, batch.validated_at.next(), batch.valid_until)
        .ok()??;
    (is_exact && offer.state.version <= batch.validated_at).then_some(next.filled_quantity)
}

/// Any `valid_until` is safe. A later one makes more loops full, and an earlier one makes late batches be validated again.
pub fn encode_keys(candidates: &[Candidate], valid_until: UnixMillis) -> KeyBatch {
    let offer_ids = candidates.iter().flat_map(|candidate| &candidate.offers).map(|offer| offer.offer_id);
    let max_offer_id = offer_ids.clone().max().unwrap_or_default();
    let max_distance = max_offer_id.0 - offer_ids.clone().min().unwrap_or_default().0;
    let mut batch = KeyBatch {
        validated_at: candidates.iter().map(|candidate| candidate.validated_at).min().unwrap_or_default(),
        valid_until,
        max_offer_id,
        offer_id_width: (max_distance | 1).ilog2() as usize / 8 + 1,
        ..KeyBatch::default()
    };
    for offer_id in offer_ids {
        batch
            .offer_ids
            .extend_from_slice(&(max_offer_id.0 - offer_id.0).to_le_bytes()[..batch.offer_id_width]);
    }
    batch.offer_ids.resize(batch.offer_ids.len() + size_of::<u64>() - batch.offer_id_width, 0);
    let mut writer = ValueWriter::default();
    candidates.iter().for_each(|candidate| batch.append_candidate(&mut writer, candidate));
    KeyBatch { values: writer.take_values(), ..batch }
}

impl KeyBatch {
    fn append_candidate(
        &mut self,
        writer: &mut ValueWriter,
        Candidate { kind, id_keys, recorded_id_count, offers, replaced_terms, .. }: &Candidate,
    ) {
        let id_counts = (id_keys.len(), *recorded_id_count);
        let id_index = (ID_COUNTS.iter().position(|&counts| counts == id_counts))
            .unwrap_or_else(|| panic!("the id counts {id_counts:?} are not among {ID_COUNTS:?}"));
        assert!(*kind == Kind::Write || offers.is_empty(), "a candidate of {kind:?} has offers");
        let short_fills: Option<SmallVec<[u64; 8]>> =
            offers.iter().map(|offer| compute_short_fill(offer, self)).collect();
        let form = match (kind, &short_fills) {
            (Kind::CheckId, _) => Form::CheckId,
            (Kind::Write, Some(_)) => Form::Short,
            (Kind::Write, None) if *replaced_terms == Terms::default() => Form::Full,
            (Kind::Write, None) => Form::FullWithTerms,
        };
        let tag_count = offers.len().min(OFFER_COUNT_MASK.into()) as u8;
        self.tags.push((form as u8) << FORM_SHIFT | (id_index as u8) << ID_COUNT_SHIFT | tag_count);
        self.id_keys.extend_from_slice(id_keys);
        writer.append_if(tag_count == OFFER_COUNT_MASK, offers.len() as u64);
        match short_fills {
            Some(filled_quantities) => {
                filled_quantities.into_iter().for_each(|quantity| writer.append_integers([quantity]))
            }
            None => offers.iter().for_each(|CandidateOffer { offer_id, state, operation }| {
                append_operation(writer, *offer_id, state, *operation, self.validated_at);
            }),
        }
        if form == Form::FullWithTerms {
            replaced_terms.append_to(writer);
        }
    }

    pub fn count_candidates(&self) -> usize {
        self.tags.len()
    }

    /// The bytes of the tags, the id keys, the offer ids and the values.
    pub fn count_column_bytes(&self) -> [usize; 4] {
        [self.tags.len(), size_of_val(&self.id_keys[..]), self.offer_ids.len(), self.values.count_bytes()]
    }

    pub(crate) fn list_offer_ids(&self) -> impl Iterator<Item = OfferId> {
        let mask = u64::MAX >> (8 * (size_of::<u64>() - self.offer_id_width));
        let words = self.offer_ids.array_windows().step_by(self.offer_id_width);
        words.map(move |word| OfferId(self.max_offer_id.0 - (u64::from_le_bytes(*word) & mask)))
    }
}

/// Returns the form, the entry of [`ID_COUNTS`] and the number of offers.
#[inline(always)]
pub(crate) fn decode_tag(tag: u8, reader: &mut ValueReader) -> (Form, (usize, usize), usize) {
    let form = [Form::Short, Form::Full, Form::FullWithTerms, Form::CheckId][usize::from(tag >> FORM_SHIFT)];
    let offer_count = match tag & OFFER_COUNT_MASK {
        OFFER_COUNT_MASK => reader.take_integer() as usize,
        count => count.into(),
    };
    (form, ID_COUNTS[usize::from(tag >> ID_COUNT_SHIFT & 3)], offer_count)
}

impl Terms {
    pub(crate) fn count_bytes(&self) -> usize {
        self.0.iter().flatten().map(|field| field.len()).sum()
    }

    /// Each field has its length plus 1, or 0 if it is absent.
    pub(crate) fn append_to(&self, writer: &mut ValueWriter) {
        for field in &self.0 {
            writer.append_integers([field.as_ref().map_or(0, |bytes| bytes.len() as u64 + 1)]);
            writer.append_string(field.as_deref().unwrap_or_default());
        }
    }

    pub(crate) fn take_from(reader: &mut ValueReader) -> Self {
        let mut take_field = || {
            let length = reader.take_integer().checked_sub(1)?;
            Some(SmallVec::from_slice(reader.take_string(length as usize)))
        };
        Self([take_field(), take_field()])
    }
}
