//! Builds the transaction and the verdict of a decided candidate.
//!
//! Every input comes from the candidates and the outcomes, so all servers of a stripe build the same bytes. A change of these
//! functions, or of the book's rules, therefore changes the meaning of stored orders; see `docs/formats.md`.

use folkring_book::limits::MAX_LEG_COUNT;
use folkring_book::{OfferState, Refusal, Rejection, Revision, StateOperation, UnixMillis};
use folkring_wire::batch::{Detail, LoggedTerms, TransactionWriter};
use folkring_wire::certification::{
    CandidateCursor, CandidateHeader, CandidateKind, CandidateOffer, CandidateReader, EncodedTerms,
};
use folkring_wire::codec::encode_value;
use folkring_wire::map::ExpiryTimes;
use folkring_wire::order::Outcomes;
use smallvec::SmallVec;

use crate::candidate::{PartialTerms, ResolvedOffer, select_offer_time, take_candidate};
use crate::outcomes::{Decision, OutcomeReader};

/// What a proxy learns about one candidate.
#[derive(Clone, Debug, PartialEq)]
pub enum Verdict<'a> {
    Committed {
        revision: Revision,
        patch: Patch<'a>,
    },
    /// Final: the cause is permanent, or the rejection was logged under the id.
    Rejected(Rejection),
    /// The id was committed, or a validation is older than the window. Validate at `min_revision` or later.
    Revalidate {
        min_revision: Revision,
    },
    Refused(Refusal),
}

/// What the proxy needs, beyond its validation, to build the result.
#[derive(Clone, Debug, PartialEq)]
pub enum Patch<'a> {
    /// For `CloseOffers`, and for a write that committed against the validated versions.
    None,
    /// For any other trader's write: the resulting state, and the terms that it inherits from edits after its validation.
    Offer { state: OfferState, terms: PartialTerms<'a> },
    /// For any other loop: the version that each leg committed against.
    Versions(SmallVec<[Revision; MAX_LEG_COUNT]>),
}

/// A decided candidate.
pub struct Resolution<'a, 'r> {
    pub header: &'r CandidateHeader<'a>,
    /// For a commit, after their operations. Otherwise only the offer that the decision names matters: it has its newest
    /// state, or for an expiry the closed one.
    pub offers: &'r [ResolvedOffer],
    pub decision: Decision,
    pub inherited_terms: PartialTerms<'a>,
    /// The last revision before the candidate.
    pub previous_revision: Revision,
}

impl<'a> Resolution<'a, '_> {
    #[inline(always)]
    fn has_transaction(&self) -> bool {
        match self.decision {
            Decision::Commit => {
                self.header.request.is_some() || self.offers.iter().any(|offer| offer.is_changed)
            }
            Decision::LogRejection { .. } | Decision::Expire { .. } => true,
            Decision::Reject { .. } | Decision::Revalidate | Decision::Refuse(_) => false,
        }
    }

    /// The candidate's own revision if it has a transaction, and otherwise the last one before it.
    #[inline(always)]
    fn get_last_revision(&self) -> Revision {
        Revision(self.previous_revision.0 + u64::from(self.has_transaction()))
    }

    /// Appends the candidate's transaction, if it has one.
    #[inline(always)]
    pub fn append_transaction(&self, transactions: &mut TransactionWriter, log_time: UnixMillis) {
        if !self.has_transaction() {
            return;
        }
        let (request, mut buffer) = (self.header.request.as_ref().map(|(request, _)| request), Vec::new());
        let (request, offers, detail) = match self.decision {
            Decision::LogRejection { offer_index } => {
                let rejection = self.build_rejection(offer_index);
                assert!(
                    request.is_some_and(|request| request.key_suffix.and(request.body_hash).is_some()),
                    "the request {request:?} lacks a hash and has the rejection {rejection:?}, which is not permanent"
                );
                (request, &[][..], Detail::Rejection(Box::new(rejection)))
            }
            Decision::Expire { offer_index } => (None, &self.offers[offer_index..][..1], Detail::CloseOffers),
            _ => (request, self.offers, self.build_detail(&mut buffer)),
        };
        let changes = offers.iter().filter(|offer| offer.is_changed).map(ResolvedOffer::build_change);
        transactions.append_fields(
            self.previous_revision.next(),
            log_time / 1_000,
            request,
            changes,
            &detail,
        );
    }

    /// For a commit. `buffer` is empty scratch space.
    #[inline(always)]
    fn build_detail<'b>(&self, buffer: &'b mut Vec<u8>) -> Detail<'b>
    where
        'a: 'b,
    {
        match self.header.kind {
            CandidateKind::Put { terms, .. } if !self.offers[0].is_changed => {
                let CandidateOffer { offer_id, state, operation, .. } = self.offers[0].candidate;
                *buffer = [&encode_value(&(offer_id, state)), terms.identity, terms.wants].concat();
                let is_adoption = matches!(operation, StateOperation::Put(put) if put.is_adoption);
                Detail::UnchangedOffer { offer: buffer, is_adoption }
            }
            CandidateKind::Post { identity, wants }
            | CandidateKind::Edit { identity, wants, .. }
            | CandidateKind::Put { terms: EncodedTerms { identity, wants }, .. } => {
                let OfferState { lot_size, minimum_fill, expires_at, .. } = self.offers[0].candidate.state;
                let identity = self.inherited_terms.identity.unwrap_or(identity);
                let wants = self.inherited_terms.wants.unwrap_or(wants);
                Detail::Terms(LoggedTerms { lot_size, minimum_fill, expires_at, identity, wants })
            }
            CandidateKind::OwnerFill => Detail::OwnerFill,
            CandidateKind::Cancel { .. } => {
                let offer @ ResolvedOffer { candidate, is_changed, .. } = &self.offers[0];
                let is_reopenable =
                    *is_changed && matches!(candidate.operation, StateOperation::ReopenableCancel);
                Detail::Cancel {
                    offer_id: candidate.offer_id,
                    is_reopenable,
                    is_late: offer.is_late_cancel(),
                }
            }
            CandidateKind::CloseOffers => Detail::CloseOffers,
            CandidateKind::Loop { body } => Detail::Loop { body },
            CandidateKind::Reject { .. } => panic!("the proxy's rejection {:?} cannot commit", self.header),
        }
    }

    fn build_rejection(&self, offer_index: usize) -> Rejection {
        if let CandidateKind::Reject { rejection, .. } = &self.header.kind {
            return Rejection::clone(rejection);
        }
        let CandidateOffer { offer_id, state, operation, .. } = &self.offers[offer_index].candidate;
        // No rejection depends on the time.
        let Err(cause) = state.apply_operation(operation, self.previous_revision.next(), 0) else {
            panic!("the leader has rejected {operation:?}, which succeeds on {state:?}");
        };
        let rejection = Rejection::new(cause).with_offer(*offer_id).with_state(state);
        let is_leg = matches!(operation, StateOperation::Spend { .. });
        if is_leg { rejection.with_leg(offer_index) } else { rejection }
    }

    fn build_patch(&self) -> Patch<'a> {
        match self.header.kind {
            _ if !self.offers.iter().any(|offer| offer.is_overwritten) => Patch::None,
            CandidateKind::CloseOffers => Patch::None,
            CandidateKind::Loop { .. } => {
                Patch::Versions(self.offers.iter().map(|offer| offer.previous_version).collect())
            }
            _ => Patch::Offer { state: self.offers[0].candidate.state, terms: self.inherited_terms },
        }
    }

    #[inline(always)]
    fn build_verdict(&self) -> Verdict<'a> {
        let revision = self.get_last_revision();
        match self.decision {
            Decision::Commit => Verdict::Committed { revision, patch: self.build_patch() },
            Decision::Reject { offer_index } | Decision::LogRejection { offer_index } => {
                Verdict::Rejected(self.build_rejection(offer_index))
            }
            Decision::Expire { .. } | Decision::Revalidate => Verdict::Revalidate { min_revision: revision },
            Decision::Refuse(refusal) => Verdict::Refused(refusal),
        }
    }
}

/// Repeats the leader's work on each candidate of a batch.
struct Resolver<'a> {
    candidates: CandidateReader<'a>,
    outcomes: OutcomeReader<'a>,
    times: ExpiryTimes,
    revision: Revision,
    offers: Vec<ResolvedOffer>,
}

impl<'a> Resolver<'a> {
    fn new(candidates: &'a [u8], outcomes: &'a Outcomes) -> Self {
        Self {
            candidates: CandidateReader::new(candidates),
            outcomes: OutcomeReader::new(outcomes),
            times: ExpiryTimes::new(outcomes.log_time, outcomes.time_jump),
            revision: outcomes.previous_revision,
            offers: Vec::new(),
        }
    }

    /// Without `needs_changes`, the operations of a usual commit are not applied.
    #[inline(always)]
    fn resolve_next<T>(
        &mut self,
        needs_changes: bool,
        visit: impl FnOnce(&Resolution<'a, '_>) -> T,
    ) -> Option<T> {
        self.offers.clear();
        let Some(header) = take_candidate(&mut self.candidates, &mut self.offers) else {
            assert!(self.outcomes.is_finished(), "a batch has more outcomes than candidates");
            return None;
        };
        let exception = self.outcomes.take_exception(&mut self.offers);
        let (decision, inherited_terms) = exception.unwrap_or((Decision::Commit, PartialTerms::default()));
        let revision = self.revision.next();
        match decision {
            Decision::Commit if needs_changes || exception.is_some() || header.request.is_none() => {
                for offer in &mut self.offers {
                    let time = select_offer_time(&self.times, &offer.candidate);
                    let is_applied = time.is_ok_and(|time| offer.apply_operation(revision, time).is_ok());
                    assert!(is_applied, "the leader has committed revision {revision}, but {offer:?} fails");
                }
            }
            Decision::Expire { offer_index } => self.offers[offer_index].apply_expiry(revision),
            _ => {}
        }
        let (header, offers, previous_revision) = (&header, &self.offers[..], self.revision);
        let resolution = Resolution { header, offers, decision, inherited_terms, previous_revision };
        self.revision = resolution.get_last_revision();
        Some(visit(&resolution))
    }
}

/// Appends the transactions of a batch. Their revisions follow `outcomes.previous_revision` without a gap.
pub fn append_transactions(transactions: &mut TransactionWriter, candidates: &[u8], outcomes: &Outcomes) {
    let mut resolver = Resolver::new(candidates, outcomes);
    while resolver
        .resolve_next(true, |next| next.append_transaction(transactions, outcomes.log_time))
        .is_some()
    {}
}

/// Returns one verdict per candidate.
pub fn resolve_verdicts<'a>(
    candidates: &'a [u8],
    outcomes: &'a Outcomes,
) -> impl Iterator<Item = Verdict<'a>> {
    let mut resolver = Resolver::new(candidates, outcomes);
    std::iter::from_fn(move || resolver.resolve_next(false, |next| next.build_verdict()))
}

/// Like [`resolve_verdicts`], but it decodes only the candidates that need it. `cursors` has one element per candidate.
#[inline]
pub fn resolve_verdicts_at<'a>(
    candidates: &'a [u8],
    cursors: &[CandidateCursor],
    outcomes: &'a Outcomes,
) -> impl Iterator<Item = Verdict<'a>> {
    let (mut resolver, mut cursors) = (Resolver::new(candidates, outcomes), cursors.iter());
    std::iter::from_fn(move || {
        let end = CandidateReader::new(&[]);
        resolver.candidates =
            cursors.next().map_or(end, |&cursor| CandidateReader::from_cursor(candidates, cursor));
        if resolver.candidates.is_at_plain_request() && resolver.outcomes.try_skip_usual_commit() {
            resolver.revision = resolver.revision.next();
            return Some(Verdict::Committed { revision: resolver.revision, patch: Patch::None });
        }
        resolver.resolve_next(false, |next| next.build_verdict())
    })
}
