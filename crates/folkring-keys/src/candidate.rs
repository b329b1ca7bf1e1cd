//! A decoded candidate as the certifier sees it, whether it came as keys or whole.

use folkring_book::{
    OfferId, OfferState, OfferStatus, RejectionCause, Revision, Slot, StateOperation, UnixMillis,
};
use folkring_wire::batch::Change;
use folkring_wire::certification::{
    CandidateHeader, CandidateKind, CandidateOffer, CandidateReader, EncodedTerms,
};
use folkring_wire::map::{Expiry, ExpiryTimes};

use crate::values::{ValueReader, ValueWriter};

const FINGERPRINT_BITS: u32 = 20;

/// A slot and 20 bits of the hash of a request id or an offer key. A collision only causes another validation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdKey(pub u32);

impl IdKey {
    /// Stands for the key of the closed offer `offer_id`. The puts that find this offer, and its late cancels, conflict on it.
    pub fn for_closed_offer(offer_id: OfferId) -> Self {
        Self::new(offer_id.slot(), offer_id.post_revision().0 as u32)
    }

    #[inline(always)]
    pub fn new(slot: Slot, fingerprint: u32) -> Self {
        Self(u32::from(slot.0) << FINGERPRINT_BITS | fingerprint & ((1 << FINGERPRINT_BITS) - 1))
    }

    #[inline(always)]
    pub fn slot(self) -> Slot {
        Slot::from_hash((self.0 >> FINGERPRINT_BITS).into())
    }
}

/// The encoded `OfferIdentity` and `Wants`, as far as an edit replaces them or a write inherits them from a concurrent edit.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct PartialTerms<'a> {
    pub identity: Option<&'a [u8]>,
    pub wants: Option<&'a [u8]>,
}

impl<'a> PartialTerms<'a> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.identity.is_none() && self.wants.is_none()
    }

    #[inline]
    pub(crate) fn append_to(&self, writer: &mut ValueWriter) {
        writer.append_string(self.identity);
        writer.append_string(self.wants);
    }

    #[inline]
    pub(crate) fn take_from(reader: &mut ValueReader<'a>) -> Self {
        Self { identity: reader.take_string(), wants: reader.take_string() }
    }
}

impl<'a> From<EncodedTerms<'a>> for PartialTerms<'a> {
    fn from(terms: EncodedTerms<'a>) -> Self {
        Self { identity: Some(terms.identity), wants: Some(terms.wants) }
    }
}

/// A [`CandidateHeader`] without the fields that only its transaction needs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct KeyHeader<'a> {
    pub id_key: Option<IdKey>,
    /// See [`CandidateHeader::member_key`].
    pub member_key: Option<IdKey>,
    /// The revision of the candidate's oldest lookup.
    pub validated_at: Revision,
    pub kind: KeyKind<'a>,
}

/// See [`CandidateKind`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum KeyKind<'a> {
    /// A post, a loop or an owner's fill, which its operations describe.
    Operations,
    Cancel {
        min_close_time: UnixMillis,
    },
    CloseOffers,
    Edit {
        replaced_terms: PartialTerms<'a>,
    },
    Put {
        offer_key: IdKey,
        terms: EncodedTerms<'a>,
        has_other_identity: bool,
        has_other_wants: bool,
    },
    Reject {
        is_permanent: bool,
    },
}

impl<'a> KeyHeader<'a> {
    #[inline(always)]
    pub fn new(header: &CandidateHeader<'a>, offers: &[ResolvedOffer]) -> Self {
        let kind = match header.kind {
            CandidateKind::Post { .. } | CandidateKind::OwnerFill | CandidateKind::Loop { .. } => {
                KeyKind::Operations
            }
            CandidateKind::Cancel { min_close_time } => KeyKind::Cancel { min_close_time },
            CandidateKind::CloseOffers => KeyKind::CloseOffers,
            CandidateKind::Edit { identity, wants, replaces_identity, replaces_wants } => KeyKind::Edit {
                replaced_terms: PartialTerms {
                    identity: replaces_identity.then_some(identity),
                    wants: replaces_wants.then_some(wants),
                },
            },
            CandidateKind::Put { key_fingerprint, terms, has_other_identity, has_other_wants } => {
                let offer_key = IdKey::new(offers[0].candidate.offer_id.slot(), key_fingerprint);
                KeyKind::Put { offer_key, terms, has_other_identity, has_other_wants }
            }
            CandidateKind::Reject { is_permanent, .. } => KeyKind::Reject { is_permanent },
        };
        let (id_key, validated_at) = match &header.request {
            Some((request, validated_at)) => {
                (Some(IdKey::new(request.slot, request.fingerprint)), *validated_at)
            }
            None => {
                let revisions = offers.iter().map(|offer| offer.candidate.validated_at);
                (None, revisions.min().unwrap_or(Revision(u64::MAX)))
            }
        };
        let member_key =
            header.member_key.zip(id_key).map(|(fingerprint, id)| IdKey::new(id.slot(), fingerprint));
        Self { id_key, member_key, validated_at, kind }
    }
}

/// An offer's newest state before a candidate, if it was written after that candidate's validation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Update {
    /// Only fills have followed the validated state.
    Fill {
        version: Revision,
        filled_quantity: u64,
    },
    State(OfferState),
}

impl Update {
    #[inline(always)]
    pub fn apply_to(&self, validated: &OfferState) -> OfferState {
        match *self {
            Self::Fill { version, filled_quantity } => {
                let is_filled = filled_quantity == validated.quantity;
                let status = if is_filled { OfferStatus::Filled } else { validated.status };
                OfferState { version, filled_quantity, status, ..*validated }
            }
            Self::State(state) => state,
        }
    }

    /// The shorter of the two variants that turns `validated` into `newest`.
    #[inline(always)]
    pub fn from_states(validated: &OfferState, newest: &OfferState) -> Self {
        let is_filled_only = newest.terms_version == validated.terms_version
            && matches!(newest.status, OfferStatus::Open | OfferStatus::Filled);
        if is_filled_only {
            Self::Fill { version: newest.version, filled_quantity: newest.filled_quantity }
        } else {
            Self::State(*newest)
        }
    }
}

/// One offer of a candidate, while the candidate is decided.
#[derive(Clone, Copy, Debug)]
pub struct ResolvedOffer {
    /// Its `state` becomes the newest one, and then the result of the operation.
    pub candidate: CandidateOffer,
    /// The version to which the operation applies.
    pub previous_version: Revision,
    /// Another transaction wrote the offer after its validation.
    pub is_overwritten: bool,
    pub is_changed: bool,
}

impl ResolvedOffer {
    #[inline(always)]
    pub fn new(candidate: CandidateOffer) -> Self {
        Self {
            previous_version: candidate.state.version,
            candidate,
            is_overwritten: false,
            is_changed: false,
        }
    }

    #[inline(always)]
    pub fn set_newest_state(&mut self, state: OfferState) {
        (self.candidate.state, self.previous_version, self.is_overwritten) = (state, state.version, true);
    }

    /// `time` comes from [`select_offer_time`]. An error leaves the offer as it was.
    #[inline(always)]
    pub fn apply_operation(&mut self, revision: Revision, time: UnixMillis) -> Result<(), RejectionCause> {
        let CandidateOffer { offer_id, state, operation, .. } = &mut self.candidate;
        if matches!(operation, StateOperation::Post) {
            *offer_id = OfferId::new(revision, offer_id.slot());
        }
        if let Some(next) = state.apply_operation(operation, revision, time)? {
            assert_valid_change(*offer_id, state, &next);
            (*state, self.is_changed) = (next, true);
        }
        Ok(())
    }

    /// Whether the applied operation was a cancel without `allow_reopen` of a keyed offer that was already closed.
    #[inline(always)]
    pub fn is_late_cancel(&self) -> bool {
        !self.is_changed && matches!(self.candidate.operation, StateOperation::KeyedCancel)
    }

    /// Replaces the operation by the expiry of the offer, which is open and due.
    pub fn apply_expiry(&mut self, revision: Revision) {
        let CandidateOffer { state, operation, .. } = &mut self.candidate;
        *state = OfferState { version: revision, status: OfferStatus::Expired, ..*state };
        (*operation, self.is_changed) = (StateOperation::Expire, true);
    }

    #[inline(always)]
    pub(crate) fn build_change(&self) -> Change {
        let OfferState { quantity, filled_quantity, status, .. } = self.candidate.state;
        Change {
            offer_id: self.candidate.offer_id,
            previous_version: self.previous_version,
            quantity,
            filled_quantity,
            fill_quantity: match self.candidate.operation {
                StateOperation::OwnerFill { quantity } | StateOperation::Spend { quantity, .. } => quantity,
                _ => 0,
            },
            status,
        }
    }
}

/// Each replica checks the same conditions when it applies the change. By then the entry is committed, and all replicas
/// of the shard would stop at it.
#[inline(always)]
fn assert_valid_change(offer_id: OfferId, state: &OfferState, next: &OfferState) {
    assert!(
        state.is_open() && state.version < next.version,
        "version {} of offer {offer_id} cannot follow {state:?}",
        { next.version }
    );
    assert!(
        (state.filled_quantity..=next.quantity).contains(&next.filled_quantity),
        "filled_quantity {} of offer {offer_id} is outside {}..={}",
        { next.filled_quantity },
        { state.filled_quantity },
        { next.quantity }
    );
}

/// Returns the time at which to apply the operation of `offer`, or the expiry that prevents it.
///
/// A rejection is final, but the log time can go back, through a correction of the clocks or the recovery of a lost log. So no
/// rejection depends on the time: the expiry of a due offer is logged first, and the next validation finds it closed.
#[inline(always)]
pub fn select_offer_time(times: &ExpiryTimes, offer: &CandidateOffer) -> Result<UnixMillis, Expiry> {
    use StateOperation::{Cancel, Expire, KeyedCancel, Post, ReopenableCancel};
    match (times.classify_offer(&offer.state), &offer.operation) {
        (Expiry::Due, Expire) => Ok(times.log_time),
        (Expiry::Pending, _) | (_, Post | Cancel | KeyedCancel | ReopenableCancel | Expire) => {
            Ok(times.confirmed_time)
        }
        (expiry, _) => Err(expiry),
    }
}

/// Decodes the next candidate, and appends its offers to `offers`. Their ids are distinct.
#[inline(always)]
pub fn take_candidate<'a>(
    reader: &mut CandidateReader<'a>,
    offers: &mut Vec<ResolvedOffer>,
) -> Option<CandidateHeader<'a>> {
    let start = offers.len();
    let mut header = reader.take_candidate(|offer| offers.push(ResolvedOffer::new(offer)))?;
    if matches!(header.kind, CandidateKind::CloseOffers) {
        // Each replica of a shard reports the same expiries, so an offer can repeat.
        let mut closed_offers = offers.split_off(start);
        closed_offers.sort_by_key(|offer| offer.candidate.offer_id);
        closed_offers.dedup_by_key(|offer| offer.candidate.offer_id);
        header.offer_count = closed_offers.len() as u32;
        offers.append(&mut closed_offers);
    }
    Some(header)
}
