//! The bytes of a batch of candidates. The one leader receives them all, and a byte costs it more than decoding
//! does, so whatever is usual takes none (`journal/wire-encoding.md`).
//!
//! ```text
//! candidate = [MEMBER_KEY_MARKER member_key] tag [validated_at] [offer_count [request slot]] offer* [request] kind fields
//! offer     = slot_word [age] quantity [versions and filled_quantity] [status and constraints] [operation]
//! ```
//!
//! Revisions and times are differences from those of an earlier candidate in the batch. A slot word has 12 bits
//! of slot and the offer's flags. A trader's write has one offer, whose slot is also that of the request.
//!
//! A candidate has one `validated_at`, the oldest of its validations. An id that is absent was also absent
//! earlier, and a state has been current since its version, so the decoded claims follow from the encoded ones.

use bytes::Bytes;
use folkring_book::varint::{append_varint_if, take_varint_if};
use folkring_book::{
    OfferId, OfferState, OfferStatus, Revision, Slot, StateEdit, StateOperation, UnixMillis, VersionCheck,
    append_constraints,
};

use super::{CandidateHeader, CandidateKind, CandidateOffer, EncodedTerms};
use crate::batch::LoggedRequest;
use crate::batch::tag::{
    CANCEL, CLOSE_OFFERS, EDIT, KIND_MASK, LOOP, OWNER_FILL, POST, PUT, REJECTION, REQUEST_FLAGS_MASK,
    is_offer_write,
};
use crate::codec::{
    append_delta, append_value, append_varints, take_array, take_constraints, take_delta, take_slice,
    take_value, take_varint,
};

/// In the tag.
const HAS_VALIDATED_AT: u8 = 1 << 7;

/// No tag has this value, because a request's flags state its time.
const MEMBER_KEY_MARKER: u8 = 4;

// A slot word, above the slot.
const IS_MODIFIED: u16 = 1 << 12;
const HAS_CONSTRAINTS: u16 = 1 << 13;
const OPERATION_MASK: u16 = 3 << 14;
/// The operation is [`get_default_operation`].
const DEFAULT_OPERATION: u16 = 0 << 14;
/// These two spend the validated version, and only the quantity follows.
const EXACT_SPEND: u16 = 1 << 14;
const SAME_TERMS_SPEND: u16 = 2 << 14;
const OTHER_OPERATION: u16 = 3 << 14;

/// The last value of each field that is encoded as a difference.
#[derive(Clone, Copy, Default)]
struct DeltaBases {
    validated_at: Revision,
    time_s: u64,
    min_close_time: UnixMillis,
}

/// Where a candidate starts in its batch.
#[derive(Clone, Copy, Default)]
pub struct CandidateCursor {
    offset: usize,
    bases: DeltaBases,
}

/// Builds the `candidates` of a `Certify` message.
#[derive(Default)]
pub struct CandidateWriter {
    bytes: Vec<u8>,
    bases: DeltaBases,
}

impl CandidateWriter {
    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Of the next candidate.
    #[inline]
    pub fn get_cursor(&self) -> CandidateCursor {
        CandidateCursor { offset: self.bytes.len(), bases: self.bases }
    }

    /// Starts a new batch.
    pub fn take_bytes(&mut self) -> Bytes {
        self.bases = DeltaBases::default();
        Bytes::copy_from_slice(self.bytes.drain(..).as_slice())
    }

    /// Sets the [`CandidateHeader::member_key`] of the next candidate.
    pub fn append_member_key(&mut self, fingerprint: u32) {
        self.bytes.push(MEMBER_KEY_MARKER);
        self.bytes.extend_from_slice(&fingerprint.to_le_bytes());
    }

    /// `request` is the id with the revision at which it was absent. A trader's write must have one, in the slot
    /// of its only offer. Of a post's offer, only the terms count.
    pub fn append_candidate(
        &mut self,
        request: Option<(LoggedRequest, Revision)>,
        kind: CandidateKind,
        offers: impl IntoIterator<Item = CandidateOffer, IntoIter: Clone>,
    ) {
        let (offers, kind_tag) = (offers.into_iter(), get_kind_tag(&kind));
        let (buffer, bases, mut tag) = (&mut self.bytes, &mut self.bases, kind_tag);
        let (tag_index, (request, id_validated_at)) = (buffer.len(), request.unzip());
        buffer.push(0);
        let offer_validations = offers.clone().filter(|_| kind_tag != POST).map(|offer| offer.validated_at);
        let validated_at = offer_validations.chain(id_validated_at).min().unwrap_or(bases.validated_at);
        if validated_at != bases.validated_at {
            append_delta(buffer, validated_at.0, bases.validated_at.0);
            (bases.validated_at, tag) = (validated_at, tag | HAS_VALIDATED_AT);
        }
        let slot = request.map(|request| request.slot);
        let offers = offers.map(|offer| match slot {
            Some(slot) if kind_tag == POST => {
                CandidateOffer { offer_id: OfferId::new(Revision(0), slot), ..offer }
            }
            _ => offer,
        });
        if is_offer_write(kind_tag) {
            let offer_slots = offers.clone().map(|offer| Some(offer.offer_id.slot()));
            assert!(
                offer_slots.eq([slot]),
                "a trader's write needs one offer in its request's slot {slot:?}"
            );
        } else {
            append_varints(buffer, [offers.clone().count() as u64]);
            slot.iter().for_each(|slot| buffer.extend_from_slice(&slot.0.to_le_bytes()));
        }
        offers.for_each(|offer| append_offer(buffer, kind_tag, validated_at, &offer));
        if let Some(request) = request {
            tag |= request.append_to(buffer, bases.time_s);
            bases.time_s = request.time_s.unwrap_or(bases.time_s);
        }
        buffer[tag_index] = tag;
        self.append_kind_fields(&kind);
    }

    #[inline(always)]
    fn append_kind_fields(&mut self, kind: &CandidateKind) {
        let buffer = &mut self.bytes;
        let mut append_terms = |identity: &[u8], wants: &[u8], flags: [bool; 2]| {
            for (bytes, flag) in [identity, wants].into_iter().zip(flags) {
                append_varints(buffer, [(bytes.len() as u64) << 1 | u64::from(flag)]);
                buffer.extend_from_slice(bytes);
            }
        };
        match *kind {
            CandidateKind::Post { identity, wants } => append_terms(identity, wants, [false; 2]),
            CandidateKind::Edit { identity, wants, replaces_identity, replaces_wants } => {
                append_terms(identity, wants, [replaces_identity, replaces_wants]);
            }
            CandidateKind::Put { key_fingerprint, terms, has_other_identity, has_other_wants } => {
                append_terms(terms.identity, terms.wants, [has_other_identity, has_other_wants]);
                buffer.extend_from_slice(&key_fingerprint.to_le_bytes());
            }
            CandidateKind::Cancel { min_close_time } => {
                append_delta(buffer, min_close_time, self.bases.min_close_time);
                self.bases.min_close_time = min_close_time;
            }
            CandidateKind::Loop { body } => {
                append_varints(buffer, [body.len() as u64]);
                buffer.extend_from_slice(body);
            }
            CandidateKind::Reject { ref rejection, is_permanent } => {
                append_value(buffer, &(rejection, is_permanent))
            }
            CandidateKind::OwnerFill | CandidateKind::CloseOffers => {}
        }
    }
}

/// A cursor in a batch of candidates.
pub struct CandidateReader<'a> {
    rest: &'a [u8],
    bases: DeltaBases,
}

impl<'a> CandidateReader<'a> {
    pub fn new(candidates: &'a [u8]) -> Self {
        Self { rest: candidates, bases: DeltaBases::default() }
    }

    #[inline]
    pub fn from_cursor(candidates: &'a [u8], cursor: CandidateCursor) -> Self {
        Self { rest: &candidates[cursor.offset..], bases: cursor.bases }
    }

    /// Whether the next candidate has a request id and no member key.
    #[inline]
    pub fn is_at_plain_request(&self) -> bool {
        self.rest.first().is_some_and(|&tag| tag != MEMBER_KEY_MARKER && tag & REQUEST_FLAGS_MASK != 0)
    }

    /// Passes the next candidate's offers to `visit_offer`, and returns its header.
    #[inline(always)]
    pub fn take_candidate(
        &mut self,
        mut visit_offer: impl FnMut(CandidateOffer),
    ) -> Option<CandidateHeader<'a>> {
        let member_key = (*self.rest.first()? == MEMBER_KEY_MARKER).then(|| {
            let [_, fingerprint @ ..] = take_array::<5>(&mut self.rest);
            u32::from_le_bytes(fingerprint)
        });
        let (&tag, mut rest) = self.rest.split_first()?;
        let (bytes, bases) = (&mut rest, &mut self.bases);
        let (kind_tag, has_request) = (tag & KIND_MASK, tag & REQUEST_FLAGS_MASK != 0);
        if tag & HAS_VALIDATED_AT != 0 {
            bases.validated_at = Revision(take_delta(bytes, bases.validated_at.0));
        }
        let has_offer_count = !is_offer_write(kind_tag);
        let offer_count = take_varint_if(bytes, has_offer_count) as u32 + u32::from(!has_offer_count);
        let slot = has_request.then(|| take_slot_word(&mut { *bytes }).0);
        *bytes = &bytes[2 * usize::from(has_request & has_offer_count)..];
        for _ in 0..offer_count {
            visit_offer(take_offer(bytes, kind_tag, bases.validated_at));
        }
        let request = slot.map(|slot| {
            let request = LoggedRequest::take_from(bytes, tag, slot, bases.time_s);
            bases.time_s = request.time_s.unwrap_or(bases.time_s);
            (request, bases.validated_at)
        });
        let kind = take_kind(bytes, kind_tag, bases);
        self.rest = rest;
        Some(CandidateHeader { request, member_key, offer_count, kind })
    }
}

#[inline(always)]
fn get_kind_tag(kind: &CandidateKind) -> u8 {
    match kind {
        CandidateKind::Post { .. } => POST,
        CandidateKind::Edit { .. } => EDIT,
        CandidateKind::OwnerFill => OWNER_FILL,
        CandidateKind::Cancel { .. } => CANCEL,
        CandidateKind::CloseOffers => CLOSE_OFFERS,
        CandidateKind::Loop { .. } => LOOP,
        CandidateKind::Reject { .. } => REJECTION,
        CandidateKind::Put { .. } => PUT,
    }
}

#[inline(always)]
fn take_kind<'a>(bytes: &mut &'a [u8], kind_tag: u8, bases: &mut DeltaBases) -> CandidateKind<'a> {
    match kind_tag {
        POST | EDIT | PUT => {
            let mut take_flagged_bytes = || {
                let length_and_flag = take_varint(bytes);
                (take_slice(bytes, length_and_flag >> 1), length_and_flag & 1 != 0)
            };
            let ((identity, replaces_identity), (wants, replaces_wants)) =
                (take_flagged_bytes(), take_flagged_bytes());
            match kind_tag {
                POST => CandidateKind::Post { identity, wants },
                EDIT => CandidateKind::Edit { identity, wants, replaces_identity, replaces_wants },
                _ => CandidateKind::Put {
                    key_fingerprint: u32::from_le_bytes(take_array(bytes)),
                    terms: EncodedTerms { identity, wants },
                    has_other_identity: replaces_identity,
                    has_other_wants: replaces_wants,
                },
            }
        }
        LOOP => {
            let length = take_varint(bytes);
            CandidateKind::Loop { body: take_slice(bytes, length) }
        }
        CANCEL => {
            bases.min_close_time = take_delta(bytes, bases.min_close_time);
            CandidateKind::Cancel { min_close_time: bases.min_close_time }
        }
        OWNER_FILL => CandidateKind::OwnerFill,
        CLOSE_OFFERS => CandidateKind::CloseOffers,
        REJECTION => CandidateKind::Reject { rejection: take_value(bytes), is_permanent: take_value(bytes) },
        _ => panic!("a candidate has the unknown kind {}", { kind_tag }),
    }
}

#[inline(always)]
fn get_default_operation(kind_tag: u8) -> StateOperation {
    match kind_tag {
        POST | PUT => StateOperation::Post,
        EDIT => StateOperation::Edit(StateEdit::default()),
        _ => StateOperation::Cancel,
    }
}

#[inline(always)]
fn append_offer(buffer: &mut Vec<u8>, kind_tag: u8, validated_at: Revision, offer: &CandidateOffer) {
    let (state, post_revision) = (&offer.state, offer.offer_id.post_revision());
    let is_modified =
        (state.version, state.terms_version, state.filled_quantity) != (post_revision, post_revision, 0);
    let has_constraints =
        !state.is_open() || (state.lot_size, state.minimum_fill, state.expires_at) != (0, 0, None);
    let (operation_flags, spent_quantity) = match offer.operation {
        StateOperation::Spend { version, version_check, quantity } if version == state.version => (
            if version_check == VersionCheck::Exact { EXACT_SPEND } else { SAME_TERMS_SPEND },
            Some(quantity),
        ),
        operation if operation == get_default_operation(kind_tag) => (DEFAULT_OPERATION, None),
        _ => (OTHER_OPERATION, None),
    };
    let flags = operation_flags
        | (u16::from(is_modified) * IS_MODIFIED)
        | (u16::from(has_constraints) * HAS_CONSTRAINTS);
    buffer.extend_from_slice(&(offer.offer_id.slot().0 | flags).to_le_bytes());
    append_varint_if(buffer, kind_tag != POST, validated_at.0.wrapping_sub(post_revision.0));
    append_varints(buffer, [state.quantity]);
    if is_modified {
        assert!(state.terms_version <= state.version, "the terms_version of {offer:?} exceeds its version");
        // The last edit is usually the last change, or there is none.
        let edit_distance = if state.terms_version == post_revision {
            0
        } else {
            state.version.0 - state.terms_version.0 + 1
        };
        append_varints(
            buffer,
            [validated_at.0.wrapping_sub(state.version.0), edit_distance, state.filled_quantity],
        );
    }
    if has_constraints {
        buffer.push(state.status as u8);
        append_constraints(buffer, state.lot_size, state.minimum_fill, state.expires_at);
    }
    append_varints(buffer, spent_quantity);
    if operation_flags == OTHER_OPERATION {
        append_value(buffer, &offer.operation);
    }
}

#[inline(always)]
fn take_slot_word(bytes: &mut &[u8]) -> (Slot, u16) {
    let word = u16::from_le_bytes(take_array(bytes));
    (Slot::from_hash(word.into()), word)
}

#[inline(always)]
fn take_offer(bytes: &mut &[u8], kind_tag: u8, validated_at: Revision) -> CandidateOffer {
    let take_revision =
        |bytes: &mut &[u8]| Revision(validated_at.0.wrapping_sub(take_varint_if(bytes, true)));
    let (slot, flags) = take_slot_word(bytes);
    let post_revision = if kind_tag == POST { Revision(0) } else { take_revision(bytes) };
    let mut state = OfferState {
        version: post_revision,
        terms_version: post_revision,
        quantity: take_varint_if(bytes, true),
        ..OfferState::default()
    };
    if flags & IS_MODIFIED != 0 {
        state.version = take_revision(bytes);
        let edit_distance = take_varint_if(bytes, true).checked_sub(1);
        state.terms_version =
            edit_distance.map_or(post_revision, |distance| Revision(state.version.0 - distance));
        state.filled_quantity = take_varint_if(bytes, true);
    }
    if flags & HAS_CONSTRAINTS != 0 {
        state.status = OfferStatus::ALL[take_varint(bytes) as usize];
        (state.lot_size, state.minimum_fill, state.expires_at) = take_constraints(bytes);
    }
    let operation = match flags & OPERATION_MASK {
        DEFAULT_OPERATION => get_default_operation(kind_tag),
        OTHER_OPERATION => take_value(bytes),
        spend => StateOperation::Spend {
            version: state.version,
            version_check: if spend == EXACT_SPEND { VersionCheck::Exact } else { VersionCheck::SameTerms },
            quantity: take_varint_if(bytes, true),
        },
    };
    let (offer_id, validated_at) = (OfferId::new(post_revision, slot), validated_at.max(state.version));
    CandidateOffer { offer_id, validated_at, state, operation }
}
