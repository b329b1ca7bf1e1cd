//! The encoding of candidates. The one leader decodes all of them, so it avoids varints, which must be read
//! byte by byte (`journal/certifier.md`).
//!
//! A record is a fixed number of words: eight bytes with one length nibble per word, then each word's
//! significant bytes. The offsets follow from the first eight bytes, so the words load in parallel.

use folkring_book::{OfferId, OfferState, OfferStatus, Revision, Slot, StateOperation, VersionCheck};

use super::{CandidateHeader, CandidateKind, CandidateOffer};
use crate::batch::LoggedRequest;
use crate::codec::{append_value, take_array, take_value};

/// Any `u8` offset leaves room for a word, so no access needs a bounds check.
const RECORD_BUFFER_BYTES: usize = 256 + 8;

// The low two bits of an offer's flags index `OfferStatus::ALL`.
const HAS_EXPIRY: u64 = 4;
const IS_SPEND: u64 = 8;
const IS_EXACT: u64 = 16;

#[inline]
fn append_words<const N: usize>(buffer: &mut Vec<u8>, words: [u64; N]) {
    let (mut record, mut offset, mut lengths) = ([0; RECORD_BUFFER_BYTES], 8_u8, 0_u64);
    for (index, word) in words.into_iter().enumerate() {
        let length = 8 - word.leading_zeros() as u8 / 8;
        record[usize::from(offset)..][..8].copy_from_slice(&word.to_le_bytes());
        lengths |= u64::from(length) << (4 * index);
        offset += length;
    }
    record[..8].copy_from_slice(&lengths.to_le_bytes());
    buffer.extend_from_slice(&record[..usize::from(offset)]);
}

#[inline(always)]
fn take_words<const N: usize>(bytes: &mut &[u8]) -> [u64; N] {
    const MASKS: [u64; 16] = {
        let (mut masks, mut length) = ([u64::MAX; 16], 0);
        while length < 8 {
            masks[length] = (1 << (8 * length)) - 1;
            length += 1;
        }
        masks
    };
    let mut padded;
    let record: &[u8; RECORD_BUFFER_BYTES] = match bytes.first_chunk() {
        Some(record) => record,
        None => {
            padded = [0; RECORD_BUFFER_BYTES];
            padded[..bytes.len()].copy_from_slice(bytes);
            &padded
        }
    };
    let load_word = |offset: u8| {
        u64::from_le_bytes(*record[usize::from(offset)..].first_chunk().expect("the buffer is padded"))
    };
    let (mut words, mut offset, lengths) = ([0; N], 8_u8, load_word(0));
    for (index, word) in words.iter_mut().enumerate() {
        let length = (lengths >> (4 * index)) as u8 % 16;
        *word = load_word(offset) & MASKS[usize::from(length)];
        offset += length;
    }
    *bytes = &bytes[usize::from(offset)..];
    words
}

/// Appends a [`CandidateHeader`] and its offers.
pub fn append_candidate(
    buffer: &mut Vec<u8>,
    request: Option<(LoggedRequest, Revision)>,
    kind: CandidateKind,
    offers: impl IntoIterator<Item = CandidateOffer, IntoIter: Clone>,
) {
    let offers = offers.into_iter();
    let offer_count = offers.clone().count() as u64;
    let (slot, validated_at) =
        request.map_or((0, 0), |(request, revision)| (request.slot.0.into(), revision.0));
    append_words(buffer, [offer_count, slot, validated_at]);
    let flags_index = buffer.len();
    buffer.push(0);
    buffer[flags_index] = request.map_or(0, |(request, _)| request.append_to(buffer, 0));
    append_value(buffer, &kind);
    offers.for_each(|offer| offer.append_to(buffer));
}

impl<'a> CandidateHeader<'a> {
    #[inline(always)]
    pub fn take_from(bytes: &mut &'a [u8]) -> Self {
        let [offer_count, slot, validated_at] = take_words(bytes);
        let [flags] = take_array(bytes);
        let request = (flags != 0)
            .then(|| (LoggedRequest::take_from(bytes, flags, Slot(slot as u16), 0), Revision(validated_at)));
        Self { request, offer_count: offer_count as u32, kind: take_value(bytes) }
    }
}

impl CandidateOffer {
    /// The record holds a `Spend`. Any other operation follows it.
    fn append_to(&self, buffer: &mut Vec<u8>) {
        let OfferState {
            version,
            terms_version,
            quantity,
            filled_quantity,
            lot_size,
            minimum_fill,
            expires_at,
            status,
        } = self.state;
        let [spend_flags, spent_version, spent_quantity] = match self.operation {
            StateOperation::Spend { version, version_check: VersionCheck::Exact, quantity } => {
                [IS_SPEND | IS_EXACT, version.0, quantity]
            }
            StateOperation::Spend { version, version_check: VersionCheck::SameTerms, quantity } => {
                [IS_SPEND, version.0, quantity]
            }
            _ => [0, version.0, 0],
        };
        let flags = status as u64 | expires_at.map_or(0, |_| HAS_EXPIRY) | spend_flags;
        // The three versions are usually equal, and a zero word takes no byte.
        let words = [
            flags,
            self.offer_id.0,
            self.validated_at.0,
            version.0,
            terms_version.0 ^ version.0,
            quantity,
            filled_quantity,
            lot_size,
            minimum_fill,
            expires_at.unwrap_or(0),
            spent_version ^ version.0,
            spent_quantity,
        ];
        append_words(buffer, words);
        if flags & IS_SPEND == 0 {
            append_value(buffer, &self.operation);
        }
    }

    #[inline(always)]
    pub fn take_from(bytes: &mut &[u8]) -> Self {
        let [flags, offer_id, validated_at, version, state @ .., spent_delta, spent_quantity] =
            take_words::<12>(bytes);
        let [terms_delta, quantity, filled_quantity, lot_size, minimum_fill, expires_at] = state;
        let state = OfferState {
            version: Revision(version),
            terms_version: Revision(terms_delta ^ version),
            quantity,
            filled_quantity,
            lot_size,
            minimum_fill,
            expires_at: (flags & HAS_EXPIRY != 0).then_some(expires_at),
            status: OfferStatus::ALL[flags as usize % OfferStatus::ALL.len()],
        };
        let operation = if flags & IS_SPEND == 0 {
            take_value(bytes)
        } else {
            let version_check =
                if flags & IS_EXACT != 0 { VersionCheck::Exact } else { VersionCheck::SameTerms };
            StateOperation::Spend {
                version: Revision(spent_delta ^ version),
                version_check,
                quantity: spent_quantity,
            }
        };
        Self { offer_id: OfferId(offer_id), validated_at: Revision(validated_at), state, operation }
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::RequestKey;

    use super::*;
    use crate::batch::RequestDigest;

    #[test]
    fn candidates_round_trip_with_words_of_every_length() {
        for shift in 0..=64 {
            let build_word = |salt: u64| (u64::MAX - salt).unbounded_shr(shift);
            let [version, terms_version, validated_at] =
                [1, 1 << 62, 1 << 63].map(|salt| Revision(build_word(salt)));
            let time = (shift % 3 != 0).then(|| build_word(2));
            let key = RequestKey { high: build_word(3), low: build_word(4), slot: Slot(4_095), time_s: time };
            let request = (shift % 5 != 1)
                .then_some((RequestDigest { key, body_hash: build_word(5) }.into(), validated_at));
            let [quantity, filled_quantity, lot_size, minimum_fill] = [6, 7, 8, 9].map(build_word);
            let status = OfferStatus::ALL[shift as usize % 4];
            let state = OfferState {
                version,
                terms_version,
                quantity,
                filled_quantity,
                lot_size,
                minimum_fill,
                expires_at: time,
                status,
            };
            let build_spend = |version_check| StateOperation::Spend {
                version: validated_at,
                version_check,
                quantity: build_word(10),
            };
            let offers = [
                build_spend(VersionCheck::Exact),
                StateOperation::Cancel,
                build_spend(VersionCheck::SameTerms),
            ]
            .map(|operation| CandidateOffer {
                offer_id: OfferId(build_word(11)),
                validated_at,
                state,
                operation,
            });
            let (mut buffer, kind) = (Vec::new(), CandidateKind::Loop { body: b"body" });
            append_candidate(&mut buffer, request, kind.clone(), offers);
            let mut bytes = &buffer[..];
            assert_eq!(
                CandidateHeader::take_from(&mut bytes),
                CandidateHeader { request, offer_count: 3, kind }
            );
            assert_eq!(offers.map(|_| CandidateOffer::take_from(&mut bytes)), offers);
            assert!(bytes.is_empty());
        }
    }
}
