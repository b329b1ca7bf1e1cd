//! Decides a put from the record of its key, and answers the lookup of a key.
//!
//! | The key's offer, or else the offer to adopt | Candidate |
//! |---|---|
//! | None, or a closed one that the put replaces | Creates an offer |
//! | Open, but due to expire | Expires it, without the request id. The put is then validated again. |
//! | Open or closed otherwise | Applies the put to it, which may change nothing |
//!
//! Every result, also `UNCHANGED`, `CLOSED` and a rejection, commits under the request id. Otherwise a delayed duplicate
//! could revert a later put, or reopen a key that was cancelled since. See `journal/keyed-offers.md`.

use folkring_book::{
    Effect, Offer, OfferId, OfferIdentity, OfferState, OfferStatus, Operation, Put, PutResult, Rejection,
    RejectionCause, Revision, StateOperation, StatePut, UnixMillis, Wants, WriteResult,
};
use folkring_keys::{IdKey, Patch};
use folkring_wire::batch::LoggedRequest;
use folkring_wire::certification::{CandidateKind, CandidateOffer, CandidateWriter, EncodedTerms};
use folkring_wire::codec::append_value;
use folkring_wire::task::{OfferSummary, Response, Task};
use folkring_wire::validation::{Answer, KeyRecord};

use crate::decision::{Decision, respond_with};
use crate::request::{Observation, RequestState};

/// The offer that a put has found.
#[derive(Clone, Copy)]
struct FoundOffer<'a> {
    offer_id: OfferId,
    state: OfferState,
    terms: Option<(&'a OfferIdentity, &'a Wants)>,
    is_reopenable: bool,
    is_adoption: bool,
}

#[derive(Clone, Copy)]
enum Step<'a> {
    Create,
    Expire(FoundOffer<'a>),
    Apply(FoundOffer<'a>),
}

/// The observations of a put are those of its id, of its key and of the offer to adopt. The last two have one revision.
fn get_key_observation(request: &RequestState) -> &Observation {
    &request.observations[1]
}

fn find_offer<'a>(put: &Put, request: &'a RequestState) -> Result<Option<FoundOffer<'a>>, Rejection> {
    if let Answer::Key(record) = &get_key_observation(request).answer {
        let KeyRecord { offer_id, state, is_reopenable, ref terms, .. } = **record;
        let terms = terms.as_ref().map(|(identity, wants)| (identity, wants));
        return Ok(Some(FoundOffer { offer_id, state, terms, is_reopenable, is_adoption: false }));
    }
    let Some(offer_id) = put.adopt_offer_id else { return Ok(None) };
    let (member_id, reject) = (put.terms.member_id, |cause| Rejection::new(cause).with_offer(offer_id));
    let Answer::Offer { state, ref identity, ref wants, .. } = request.observations[2].answer else {
        return Err(reject(RejectionCause::OfferNotFound));
    };
    if identity.member_id != member_id {
        return Err(reject(RejectionCause::NotOwner { member_id }));
    }
    if !identity.offer_key.is_empty() {
        return Err(reject(RejectionCause::OfferHasOtherKey).with_state(&state));
    }
    let (terms, is_reopenable) = (Some((identity, wants)), state.status != OfferStatus::Cancelled);
    Ok(Some(FoundOffer { offer_id, state, terms, is_reopenable, is_adoption: true }))
}

fn select_step<'a>(put: &Put, request: &'a RequestState) -> Result<Step<'a>, Rejection> {
    let Some(mut offer) = find_offer(put, request)? else { return Ok(Step::Create) };
    if offer.state.is_open() && offer.state.is_due_to_expire(get_key_observation(request).log_time) {
        if !put.dry_run {
            return Ok(Step::Expire(offer));
        }
        offer.state.status = OfferStatus::Expired;
    }
    Ok(match put.reopen.replaces_offer(offer.state.status, offer.is_reopenable) {
        true => Step::Create,
        false => Step::Apply(offer),
    })
}

pub(crate) fn will_create_offer(put: &Put, request: &RequestState) -> bool {
    matches!(select_step(put, request), Ok(Step::Create))
}

impl FoundOffer<'_> {
    /// Whether the put has another client reference, and whether it has other wants.
    fn compare_terms(&self, put: &Put) -> [bool; 2] {
        self.terms.map_or([false; 2], |(identity, wants)| {
            [identity.client_reference != put.terms.client_reference, *wants != put.terms.wants]
        })
    }

    fn build_operation(&self, put: &Put) -> StateOperation {
        let terms = &put.terms;
        StateOperation::Put(StatePut {
            quantity: terms.quantity,
            quantity_is_remaining: put.quantity_is_remaining,
            lot_size: terms.lot_size,
            minimum_fill: terms.minimum_fill,
            expires_at: terms.expires_at,
            create_only: put.create_only,
            has_other_body: self.compare_terms(put).contains(&true),
            is_adoption: self.is_adoption,
        })
    }

    /// The offer's identity with the key, and its wants. Those of a deleted offer are unknown.
    fn clone_terms(&self, put: &Put) -> (OfferIdentity, Wants) {
        let (identity, wants) =
            self.terms.map(|(identity, wants)| (identity.clone(), wants.clone())).unwrap_or_default();
        (
            OfferIdentity { member_id: put.terms.member_id, offer_key: put.offer_key.clone(), ..identity },
            wants,
        )
    }

    /// Returns the result that the put has unless another write intervenes.
    fn predict_result(&self, put: &Put, key: &Observation) -> Result<PutResult, Rejection> {
        let result = match self.terms.filter(|_| self.state.is_open()) {
            None => return Ok(PutResult::Closed),
            Some((&OfferIdentity { give_good, .. }, _)) if give_good != put.terms.give_good => {
                Err(RejectionCause::KeyHasOtherGood { give_good })
            }
            Some(_) => {
                self.state.apply_operation(&self.build_operation(put), key.revision.next(), key.log_time)
            }
        };
        let next = result
            .map_err(|cause| Rejection::new(cause).with_offer(self.offer_id).with_state(&self.state))?;
        Ok(if next.is_some() { PutResult::Updated } else { PutResult::Unchanged })
    }
}

/// Call it once the request id is known to be absent.
pub(crate) fn decide_put(put: &Put, request: &RequestState) -> Decision {
    let key = get_key_observation(request);
    let report_valid =
        |put_result, offer| respond_with(WriteResult::ValidPut { revision: key.revision, put_result, offer });
    let decision = select_step(put, request).and_then(|step| {
        Ok(match step {
            Step::Create if put.dry_run => report_valid(PutResult::Created, None),
            Step::Create | Step::Expire(_) => Decision::Certify,
            Step::Apply(offer) => match offer.predict_result(put, key)? {
                put_result if put.dry_run => {
                    let (identity, wants) = offer.clone_terms(put);
                    report_valid(
                        put_result,
                        Some(Box::new(Offer::from_parts(offer.offer_id, identity, wants, &offer.state))),
                    )
                }
                _ => Decision::Certify,
            },
        })
    });
    decision.unwrap_or_else(|rejection| match request.read_revision {
        // The replica may lack an acknowledged write that has removed the cause.
        None => Decision::ReadRevision,
        Some(_) if put.dry_run => respond_with(WriteResult::Rejected(rejection)),
        Some(_) => Decision::CertifyRejection { rejection, is_permanent: false },
    })
}

/// The offer of a put's candidate, and its identity and wants after the put.
fn build_candidate(put: &Put, request: &RequestState) -> (CandidateOffer, OfferIdentity, Wants) {
    let step = select_step(put, request).expect("a rejected put has no offer");
    let (offer_id, state, operation) = match step {
        Step::Create => {
            let offer_id = OfferId::new(Revision(0), put.terms.member_id.slot());
            (offer_id, OfferState::from_terms(&put.terms), StateOperation::Post)
        }
        Step::Expire(offer) => (offer.offer_id, offer.state, StateOperation::Expire),
        Step::Apply(offer) => (offer.offer_id, offer.state, offer.build_operation(put)),
    };
    let (identity, wants) = match step {
        Step::Apply(offer) if !state.is_open() => offer.clone_terms(put),
        _ => (put.terms.build_identity(put.offer_key.clone()), put.terms.wants.clone()),
    };
    let validated_at = get_key_observation(request).revision;
    (CandidateOffer { offer_id, validated_at, state, operation }, identity, wants)
}

/// `id` is the request id with the revision at which it was absent. `body` is empty scratch space.
pub(crate) fn append_put(
    candidates: &mut CandidateWriter,
    put: &Put,
    request: &RequestState,
    id: Option<(LoggedRequest, Revision)>,
    body: &mut Vec<u8>,
) {
    let (offer, identity, wants) = build_candidate(put, request);
    if offer.operation == StateOperation::Expire {
        return candidates.append_candidate(None, CandidateKind::CloseOffers, [offer]);
    }
    append_value(body, &identity);
    let identity_length = body.len();
    append_value(body, &wants);
    let (identity, wants) = body.split_at(identity_length);
    let key_fingerprint = match &get_key_observation(request).answer {
        Answer::Key(record) if !record.state.is_open() => IdKey::for_closed_offer(record.offer_id).0,
        _ => put.compute_key_hash().low as u32,
    };
    let [has_other_identity, has_other_wants] = match select_step(put, request) {
        Ok(Step::Apply(offer)) => offer.compare_terms(put),
        _ => [false; 2],
    };
    let terms = EncodedTerms { identity, wants };
    let kind = CandidateKind::Put { key_fingerprint, terms, has_other_identity, has_other_wants };
    candidates.append_candidate(id, kind, [offer]);
}

pub(crate) fn build_put_effect(
    put: &Put,
    request: &RequestState,
    revision: Revision,
    log_time: UnixMillis,
    patch: Patch,
) -> Effect {
    let (CandidateOffer { mut offer_id, state, operation, .. }, identity, wants) =
        build_candidate(put, request);
    if operation == StateOperation::Post {
        offer_id = OfferId::new(revision, offer_id.slot());
    }
    let state = match patch {
        Patch::Offer { state, .. } => state,
        _ => (state.apply_operation(&operation, revision, log_time))
            .expect("the certifier applied the operation to the same state")
            .unwrap_or(state),
    };
    let offer = Offer::from_parts(offer_id, identity, wants, &state);
    Effect::Put(PutResult::from_offer(revision, &offer), offer)
}

impl RequestState {
    /// Whether the candidate only expires the offer that a put has found.
    pub(crate) fn is_put_of_due_offer(&self) -> bool {
        matches!(&self.task, Task::Write(write) if matches!(&write.request.operation, Operation::Put(put)
            if matches!(select_step(put, self), Ok(Step::Expire(_)))))
    }
}

/// The answer holds from the record's revision on, so the response names the oldest revision that is linearizable.
pub(crate) fn build_lookup_response(request: &RequestState) -> Response {
    let key = &request.observations[0];
    let revision = request.read_revision.expect("a lookup has a read_revision").max(key.get_version());
    let Answer::Key(record) = &key.answer else { return Response::Key { revision, offer: None } };
    let OfferState { version, status, .. } = record.state;
    Response::Key { revision, offer: Some(OfferSummary { offer_id: record.offer_id, version, status }) }
}
