//! Certifies a put. The proxy has found the key's offer, so the leader needs only a fingerprint of the key.
//!
//! A key's record changes when a put creates or adopts an offer, which the window of request ids records, and when that
//! offer closes, which the window of offers shows. After either, the put is validated again. After a fill or an edit it is
//! applied to the newest state instead, so that it does not lose on a busy offer.

use folkring_book::StateOperation;
use folkring_wire::batch::{Detail, LoggedRequest};
use folkring_wire::certification::{CandidateHeader, CandidateOffer, EncodedTerms, Verdict};
use folkring_wire::codec::append_value;

use crate::outcome::{Failure, ResolvedOffer, build_detail, build_patch};
use crate::window::Lookup;
use crate::{Certifier, Conditions, Output, build_window_key};

impl Certifier {
    /// Like [`Self::commit_candidate`], after the check of the request id.
    #[inline(never)]
    pub(crate) fn commit_put(
        &mut self,
        header: &CandidateHeader,
        key_fingerprint: u32,
        terms: EncodedTerms,
        offers: &mut [ResolvedOffer],
        conditions: &Conditions,
        output: &mut Output,
    ) -> Result<(), Failure> {
        let (request, validated_at) = header.request.expect("a put has a request id");
        let window_key = build_window_key(&LoggedRequest { fingerprint: key_fingerprint, ..request });
        if let Lookup::Written(revision, ()) | Lookup::Unknown(revision) =
            self.request_ids.find_write_after(window_key, validated_at)
        {
            return Err(Failure::Revalidate(revision));
        }
        self.compare_newest_terms(&mut offers[0].candidate, terms)?;
        self.resolve_offers(header, offers, &conditions.times)?;
        let CandidateOffer { offer_id, state, operation, .. } = offers[0].candidate;
        let is_adoption = matches!(operation, StateOperation::Put(put) if put.is_adoption);
        if offers[0].is_changed {
            self.log_transaction(header, offers, &build_detail(header, offers, None)?, conditions, output)?;
        } else {
            let mut offer = Vec::with_capacity(64 + terms.identity.len() + terms.wants.len());
            append_value(&mut offer, &(offer_id, state));
            offer.extend_from_slice(terms.identity);
            offer.extend_from_slice(terms.wants);
            let detail = Detail::UnchangedOffer { offer: &offer, is_adoption };
            self.log_transaction(header, offers, &detail, conditions, output)?;
        }
        if is_adoption || operation == StateOperation::Post {
            self.request_ids.record_write(window_key, self.revision, ());
        }
        if is_adoption {
            self.last_adoption_revision = self.revision;
        }
        let patch = build_patch(header, offers, None);
        output.verdicts.append_verdict(&Verdict::Committed { revision: self.revision, patch });
        Ok(())
    }

    /// Repeats the proxy's comparison of `terms` with the offer's, if an edit has replaced those since the validation.
    fn compare_newest_terms(&self, offer: &mut CandidateOffer, terms: EncodedTerms) -> Result<(), Failure> {
        let StateOperation::Put(put) = &mut offer.operation else { return Ok(()) };
        let Lookup::Written(version, state) =
            self.offers.find_write_after(offer.offer_id.0, offer.validated_at)
        else {
            return Ok(());
        };
        if !state.is_open() {
            return Err(Failure::Revalidate(version));
        }
        if state.terms_version != offer.state.terms_version {
            // The edit may have been an adoption under another key.
            let newest_terms = self.recent_terms.get_terms(state.terms_version).filter(|_| !put.is_adoption);
            put.has_other_body = newest_terms.ok_or(Failure::Revalidate(version))? != terms;
        }
        Ok(())
    }
}
