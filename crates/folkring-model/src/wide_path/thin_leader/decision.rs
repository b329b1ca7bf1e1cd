//! What the proxy and the leader decide for one attempt. Neither reads the serial book.

use super::window::{Chain, Write};
use super::{Attempt, Event, Guard, IdSource, REQUESTS, State, ThinLeaderModel, Verdict, get_fingerprint};
use crate::wide_path::book::{Book, Offer, Operation, Rejection};
use crate::wide_path::require;

impl ThinLeaderModel {
    pub(super) fn get_chain_index(&self, offer: usize) -> usize {
        if self.has_guard(Guard::WholeOfferIds) { offer } else { 0 }
    }

    /// Returns the verdict and the batch's validation revision, or `None` if the attempt ends without a decision.
    pub(super) fn decide_attempt(&self, state: &State, attempt: Attempt) -> Option<(Verdict, u8)> {
        let Attempt { request, offer_revisions, id_revision, id_source, uses_lost_log } = attempt;
        let operation = REQUESTS[usize::from(request)];
        // A stored result answers the retry.
        let is_stored = state.find_request(request).is_some_and(|(revision, _)| revision <= id_revision);
        require(!is_stored || id_source == IdSource::NewPartition)?;
        let offers = state.look_up_offers(operation, offer_revisions, uses_lost_log)?;
        let revisions = operation.list_offers().map(|offer| offer_revisions[offer]).chain([id_revision]);
        let validated_at =
            if self.has_guard(Guard::OldestLookup) { revisions.min() } else { revisions.max() }?;
        let has_final_cause = operation.list_offers().any(|offer| {
            operation.apply_to_offer(offer, offers[offer], u8::MAX) == Err(Rejection::Permanent)
                && (id_revision >= offers[offer].version || !self.has_guard(Guard::IdNoOlderThanCause))
        });
        if has_final_cause {
            return Some((Verdict::Reject(Rejection::Permanent), validated_at));
        }
        // The proxy does not know the halt, or it would have refused the write.
        if state.find_event(Event::ProposeHalt).is_some() && self.has_guard(Guard::HaltFromProposal) {
            require(operation.is_cancel())?;
        }
        let verdict = self.certify_offers(state, operation, offers, validated_at);
        let verdict = match self.check_id(state, request, validated_at) {
            Some(_) if matches!(verdict, Verdict::Reject(_)) && !self.has_guard(Guard::IdBeforeOffers) => {
                verdict
            }
            id_verdict => id_verdict.unwrap_or(verdict),
        };
        Some((verdict, validated_at))
    }

    pub(super) fn check_id(&self, state: &State, request: u8, validated_at: u8) -> Option<Verdict> {
        let mut newer =
            state.log[usize::from(validated_at)..].iter().filter_map(|transaction| transaction.request);
        if validated_at < state.id_floor {
            return Some(Verdict::Revalidate);
        }
        let other = newer.find(|&other| get_fingerprint(other) == get_fingerprint(request))?;
        let is_conflict = other != request && !self.has_guard(Guard::FingerprintOnlyRevalidates);
        Some(if is_conflict { Verdict::Reject(Rejection::Permanent) } else { Verdict::Revalidate })
    }

    fn certify_offers(
        &self,
        state: &State,
        operation: Operation,
        mut offers: Book,
        validated_at: u8,
    ) -> Verdict {
        let revision = state.last_revision() + 1;
        let precedes_batch = operation.list_offers().all(|offer| offers[offer].version <= validated_at);
        let is_before_expiry = state.find_event(Event::ReachExpiry).is_none_or(|last| validated_at <= last);
        if let (Operation::ExactLoop { .. }, Ok(next)) =
            (operation, operation.apply_to_book(&offers, revision))
            && (precedes_batch || !self.has_guard(Guard::ShortLegPrecedesBatch))
            && is_before_expiry
            && !(state.is_expired(operation) && self.has_guard(Guard::BatchDeadline))
        {
            let mut chains = operation.list_offers().map(|offer| &state.chains[self.get_chain_index(offer)]);
            return if chains.clone().any(|chain| chain.has_write_after(validated_at)) {
                Verdict::Reject(Rejection::Permanent)
            } else if chains.any(|chain| chain.floor > validated_at) {
                Verdict::Revalidate
            } else {
                Verdict::Commit { offers: next, is_short: true }
            };
        }
        for offer in operation.list_offers() {
            let chain = &state.chains[self.get_chain_index(offer)];
            let Some(newest) = self.resolve_offer(chain, offers[offer], validated_at) else {
                return Verdict::Revalidate;
            };
            offers[offer] = newest;
        }
        match operation.apply_to_book(&offers, revision) {
            _ if state.is_expired(operation) => Verdict::Reject(Rejection::Permanent),
            Ok(offers) => Verdict::Commit { offers, is_short: false },
            Err(rejection) => Verdict::Reject(rejection),
        }
    }

    fn resolve_offer(&self, chain: &Chain, validated: Offer, batch_validated_at: u8) -> Option<Offer> {
        // A state has been current since its version.
        let validated_at = batch_validated_at.max(validated.version);
        let is_overwritten = chain.has_write_after(validated_at);
        let is_last_short = matches!(chain.writes.last(), Some((_, Write::Leg { .. })));
        require(self.has_guard(Guard::ShortLegStatesFill) || !(is_overwritten && is_last_short))?;
        let is_complete =
            chain.floor <= validated_at || is_overwritten && !self.has_guard(Guard::ChainReachesValidation);
        let mut newest = chain.resolve_state(validated, validated_at, is_complete)?;
        if !self.has_guard(Guard::InheritWants) {
            newest.wants_version = validated.wants_version;
        }
        Some(newest)
    }
}
