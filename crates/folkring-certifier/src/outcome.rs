//! A candidate's offers after their operations, and the log's detail and the proxy's patch that follow from them.

use folkring_book::{OfferId, OfferState, Refusal, Rejection, RejectionCause, Revision, StateOperation};
use folkring_wire::batch::{Change, Detail, LoggedTerms};
use folkring_wire::certification::{CandidateHeader, CandidateKind, CandidateOffer, EncodedTerms, Patch};

/// Why a candidate's operations are not applied.
pub(crate) enum Failure {
    Revalidate(Revision),
    AwaitVersion(OfferId, Revision),
    Refuse(Refusal),
    /// The offer with this index is open, although it has expired.
    OfferDue(usize),
    Reject {
        rejection: Rejection,
        is_permanent: bool,
    },
}

pub(crate) struct ResolvedOffer {
    /// Its `state` becomes the result of the operation.
    pub candidate: CandidateOffer,
    /// The version to which the operation was applied.
    pub previous_version: Revision,
    /// Another transaction wrote the offer after its validation.
    pub is_overwritten: bool,
    /// Of the last edit after the validation.
    pub newer_terms_version: Option<Revision>,
    pub is_changed: bool,
}

impl ResolvedOffer {
    pub fn new(candidate: CandidateOffer) -> Self {
        Self {
            previous_version: candidate.state.version,
            candidate,
            is_overwritten: false,
            newer_terms_version: None,
            is_changed: false,
        }
    }

    pub fn to_change(&self) -> Change {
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

pub(crate) fn build_detail<'a>(
    header: &CandidateHeader<'a>,
    offers: &[ResolvedOffer],
    terms: Option<EncodedTerms<'a>>,
) -> Result<Detail<'a>, Failure> {
    Ok(match header.kind {
        CandidateKind::Post { identity, wants }
        | CandidateKind::Edit { identity, wants, .. }
        | CandidateKind::Put { terms: EncodedTerms { identity, wants }, .. } => {
            let OfferState { lot_size, minimum_fill, expires_at, .. } = offers[0].candidate.state;
            let EncodedTerms { identity, wants } = terms.unwrap_or(EncodedTerms { identity, wants });
            Detail::Terms(LoggedTerms { lot_size, minimum_fill, expires_at, identity, wants })
        }
        CandidateKind::OwnerFill => Detail::OwnerFill,
        CandidateKind::Cancel { .. } => {
            let ResolvedOffer { candidate: CandidateOffer { offer_id, operation, .. }, is_changed, .. } =
                offers[0];
            Detail::Cancel {
                offer_id,
                is_reopenable: is_changed && matches!(operation, StateOperation::ReopenableCancel),
            }
        }
        CandidateKind::CloseOffers => Detail::CloseOffers,
        CandidateKind::Loop { body } => Detail::Loop { body },
        CandidateKind::Reject { ref rejection, is_permanent } => {
            return Err(Failure::Reject { rejection: (**rejection).clone(), is_permanent });
        }
    })
}

pub(crate) fn build_patch<'a>(
    header: &CandidateHeader,
    offers: &[ResolvedOffer],
    terms: Option<EncodedTerms<'a>>,
) -> Patch<'a> {
    match header.kind {
        _ if !offers.iter().any(|offer| offer.is_overwritten) => Patch::None,
        CandidateKind::CloseOffers => Patch::None,
        CandidateKind::Loop { .. } => {
            Patch::Versions(offers.iter().map(|offer| offer.previous_version).collect())
        }
        _ => Patch::Offer { state: offers[0].candidate.state, terms },
    }
}

pub(crate) fn build_rejection(
    candidate: &CandidateOffer,
    cause: RejectionCause,
    leg_index: Option<usize>,
) -> Failure {
    let is_permanent = candidate.state.is_rejection_permanent(&candidate.operation, &cause);
    let rejection = Rejection::new(cause).with_offer(candidate.offer_id).with_state(&candidate.state);
    Failure::Reject { rejection: leg_index.into_iter().fold(rejection, Rejection::with_leg), is_permanent }
}
