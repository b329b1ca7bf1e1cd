//! Encodes the [keys](crate::keys) of a body.

use bytes::Bytes;
use folkring_book::limits::MAX_LEG_COUNT;
use folkring_book::{OfferId, Revision, StateOperation, UnixMillis, VersionCheck};
use folkring_wire::certification::CandidateReader;
use folkring_wire::codec::append_value;
use smallvec::SmallVec;

use crate::candidate::{IdKey, KeyHeader, KeyKind, PartialTerms, ResolvedOffer, take_candidate};
use crate::keys::{
    CANCEL, CLOSE_OFFERS, Columns, EDIT, HAS_ID, HAS_MEMBER_KEY, HAS_REVISION_INDEX, OFFER_COUNT_MASK,
    OFFER_COUNT_SHIFT, OPERATIONS, PUT, REJECT, SHORT, SHORT_PUT,
};
use crate::offer_codec::{append_offer, encode_distance};
use crate::values::ValueWriter;

/// A candidate is full if one of its offers expires within this time. A body that takes longer to reach the leader can be
/// validated again.
const MIN_SHORT_LIFETIME_MS: u64 = 10_000;
/// A body has few distinct validations. The limit keeps the search linear if it has many.
const MAX_SEARCHED_REVISION_COUNT: usize = 8;

/// `clock_time` estimates the `ExpiryTimes::clock_time` of the leader. Any value is safe. With a much earlier one, the leader
/// returns each body that spends or posts an offer which has expired between the two.
pub fn extract_keys(candidates: &[u8], clock_time: UnixMillis) -> Bytes {
    if candidates.is_empty() {
        return Bytes::new();
    }
    let mut writer =
        KeyWriter { columns: Columns { clock_time, ..Columns::default() }, ..KeyWriter::default() };
    let (mut reader, mut offers) = (CandidateReader::new(candidates), Vec::new());
    while let Some(header) = take_candidate(&mut reader, &mut offers) {
        lower_minimum(&mut writer.columns.min_id_time_s, header.request.and_then(|(id, _)| id.time_s));
        writer.append_candidate(&KeyHeader::new(&header, &offers), &offers);
        offers.clear();
    }
    writer.into_bytes()
}

#[inline(always)]
fn lower_minimum(minimum: &mut Option<u64>, value: Option<u64>) {
    if let Some(value) = value {
        *minimum = Some(minimum.map_or(value, |minimum| minimum.min(value)));
    }
}

#[inline(always)]
fn has_only_request_id(header: &KeyHeader) -> bool {
    header.id_key.is_some() && header.member_key.is_none()
}

#[derive(Default)]
struct KeyWriter {
    /// Without the three columns of bytes.
    columns: Columns<'static>,
    validated_at: Option<Revision>,
    tags: Vec<u8>,
    id_keys: Vec<u8>,
    offer_ids: Vec<OfferId>,
    values: ValueWriter,
}

impl KeyWriter {
    /// Returns the filled quantity after each leg, if the candidate is short.
    #[inline(always)]
    fn compute_short_fills(
        &mut self,
        header: &KeyHeader,
        offers: &[ResolvedOffer],
    ) -> Option<SmallVec<[u64; MAX_LEG_COUNT]>> {
        if !has_only_request_id(header) || !matches!(header.kind, KeyKind::Operations | KeyKind::Put { .. }) {
            return None;
        }
        let (mut filled_quantities, mut min_expiry) = (SmallVec::new(), None);
        for ResolvedOffer { candidate: offer, .. } in offers {
            lower_minimum(&mut min_expiry, offer.state.expires_at);
            match offer.operation {
                StateOperation::Post => {}
                StateOperation::Spend { version_check: VersionCheck::Exact, .. }
                    if offer.state.version <= header.validated_at =>
                {
                    let next = offer.state.apply_operation(&offer.operation, header.validated_at.next(), 0);
                    filled_quantities.push(next.ok()??.filled_quantity);
                }
                _ => return None,
            }
        }
        if min_expiry
            .is_some_and(|time| time <= self.columns.clock_time.saturating_add(MIN_SHORT_LIFETIME_MS))
        {
            return None;
        }
        lower_minimum(&mut self.columns.min_short_expiry, min_expiry);
        Some(filled_quantities)
    }

    #[inline(always)]
    fn append_id_key(&mut self, key: IdKey) {
        self.id_keys.extend_from_slice(&key.0.to_le_bytes());
    }

    /// Appends the values that precede the offers, and the request id. Returns the tag without its form.
    #[inline(always)]
    fn append_header(&mut self, header: &KeyHeader, offer_count: usize) -> u8 {
        let mut tag = 0;
        if self.validated_at.replace(header.validated_at) != Some(header.validated_at) {
            let revisions = &mut self.columns.revisions;
            let mut indexes = (0..revisions.len()).rev().take(MAX_SEARCHED_REVISION_COUNT);
            let index = indexes.find(|&index| revisions[index] == header.validated_at).unwrap_or_else(|| {
                revisions.push(header.validated_at);
                revisions.len() - 1
            });
            self.values.append_integers([index as u64]);
            tag = HAS_REVISION_INDEX;
        }
        header.id_key.inspect(|&key| self.append_id_key(key));
        if has_only_request_id(header) && offer_count < OFFER_COUNT_MASK.into() {
            return tag | offer_count as u8;
        }
        header.member_key.inspect(|&key| self.append_id_key(key));
        let flags = header.id_key.map_or(0, |_| HAS_ID) | header.member_key.map_or(0, |_| HAS_MEMBER_KEY);
        self.values.append_integers([(offer_count as u64) << OFFER_COUNT_SHIFT | flags]);
        tag | OFFER_COUNT_MASK
    }

    #[inline(always)]
    fn append_candidate(&mut self, header: &KeyHeader, offers: &[ResolvedOffer]) {
        let short_fills = self.compute_short_fills(header, offers);
        let offers = &offers[..short_fills.as_ref().map_or(offers.len(), SmallVec::len)];
        let tag = self.append_header(header, offers.len());
        self.offer_ids.extend(offers.iter().map(|offer| offer.candidate.offer_id));
        if let KeyKind::Put { offer_key, .. } = header.kind {
            self.append_id_key(offer_key);
        }
        let form = match short_fills {
            Some(filled_quantities) => {
                filled_quantities.iter().for_each(|&quantity| self.values.append_integers([quantity]));
                if header.kind == KeyKind::Operations { SHORT } else { SHORT_PUT }
            }
            None => {
                for offer in offers {
                    append_offer(&mut self.values, &offer.candidate, header.validated_at);
                }
                self.append_kind(&header.kind)
            }
        };
        self.tags.push(tag | form);
    }

    /// Returns the form.
    #[inline(always)]
    fn append_kind(&mut self, kind: &KeyKind) -> u8 {
        let values = &mut self.values;
        match *kind {
            KeyKind::Operations => OPERATIONS,
            KeyKind::Cancel { min_close_time } => {
                values.append_integers([encode_distance(min_close_time, self.columns.clock_time)]);
                CANCEL
            }
            KeyKind::CloseOffers => CLOSE_OFFERS,
            KeyKind::Edit { replaced_terms } => {
                replaced_terms.append_to(values);
                EDIT
            }
            KeyKind::Put { terms, has_other_identity, has_other_wants, .. } => {
                values.append_integers([u64::from(has_other_identity) | u64::from(has_other_wants) << 1]);
                PartialTerms::from(terms).append_to(values);
                PUT
            }
            KeyKind::Reject { is_permanent } => {
                values.append_integers([is_permanent.into()]);
                REJECT
            }
        }
    }

    fn into_bytes(mut self) -> Bytes {
        let max_offer_id = self.offer_ids.iter().copied().max().unwrap_or_default();
        let max_distance = max_offer_id.0 - self.offer_ids.iter().min().map_or(0, |offer_id| offer_id.0);
        let offer_id_width = (max_distance | 1).ilog2() as usize / 8 + 1;
        let mut offer_ids =
            vec![0; self.offer_ids.len() * offer_id_width + size_of::<u64>() - offer_id_width];
        for (index, offer_id) in self.offer_ids.iter().enumerate() {
            let distance = max_offer_id.0 - offer_id.0;
            offer_ids[index * offer_id_width..][..size_of::<u64>()].copy_from_slice(&distance.to_le_bytes());
        }
        let (tags, id_keys, offer_ids) = (&self.tags[..], &self.id_keys[..], &offer_ids[..]);
        let mut bytes = Vec::with_capacity(2 * (tags.len() + id_keys.len() + offer_ids.len()) + 64);
        append_value(
            &mut bytes,
            &Columns { max_offer_id, offer_id_width, tags, id_keys, offer_ids, ..self.columns },
        );
        self.values.move_to(&mut bytes);
        bytes.into()
    }
}
