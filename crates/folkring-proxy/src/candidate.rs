//! Builds a candidate from a validated request, and the client's result from the certifier's patch.

use folkring_book::limits::MAX_LEG_COUNT;
use folkring_book::{
    Effect, Good, Leg, MemberId, Offer, OfferId, OfferIdentity, OfferState, OfferStatus, Operation, Receipt,
    Rejection, Revision, StateOperation, UnixMillis, Wants, WriteRequest,
};
use folkring_keys::{PartialTerms, Patch};
use folkring_wire::batch::{LoopLeg, Spend, build_fill};
use folkring_wire::certification::{CandidateKind, CandidateOffer, CandidateWriter};
use folkring_wire::codec::{append_value, append_varints, decode_value};
use folkring_wire::task::{PreparedWrite, Task, append_request_id, append_text, append_wants};
use folkring_wire::validation::{Answer, Check};
use folkring_wire::{Instant, Settings};

use crate::put::{append_put, build_put_effect};
use crate::request::{Observation, RequestState};

impl Observation {
    fn get_state(&self) -> Option<OfferState> {
        match self.answer {
            Answer::Leg { state, .. } | Answer::Offer { state, .. } => Some(state),
            _ => None,
        }
    }

    fn build_candidate_offer(&self, offer_id: OfferId, operation: StateOperation) -> Option<CandidateOffer> {
        Some(CandidateOffer { offer_id, validated_at: self.revision, state: self.get_state()?, operation })
    }

    /// Requires the answer to [`Check::OpenOffers`].
    fn build_cancels(&self) -> impl Iterator<Item = CandidateOffer> + Clone {
        let Answer::OpenOffers(offers) = &self.answer else {
            unreachable!("Check::OpenOffers gives Answer::OpenOffers");
        };
        let (validated_at, operation) = (self.revision, StateOperation::Cancel);
        offers.iter().map(move |&(offer_id, state)| CandidateOffer {
            offer_id,
            validated_at,
            state,
            operation,
        })
    }
}

impl RequestState {
    /// The identity and wants of a trader's offer after the write, unless a concurrent edit intervenes.
    fn get_offer_terms<'a>(&'a self, operation: &'a Operation) -> (OfferIdentity, &'a Wants) {
        if let Operation::Post(terms) = operation {
            return (terms.build_identity(Default::default()), &terms.wants);
        }
        let Answer::Offer { identity, wants, .. } = &self.observations[1].answer else {
            unreachable!("a trader's write becomes a candidate only if its offer exists");
        };
        match operation {
            Operation::Edit { edit, .. } => {
                let client_reference =
                    edit.client_reference.as_ref().unwrap_or(&identity.client_reference).clone();
                let offer_key = identity.offer_key.clone();
                (
                    OfferIdentity { client_reference, offer_key, ..*identity },
                    edit.wants.as_ref().unwrap_or(wants),
                )
            }
            _ => (identity.clone(), wants),
        }
    }

    /// The offer of a post, edit, fill or cancel.
    fn build_written_offer(&self, operation: &Operation) -> CandidateOffer {
        let (offer_id, operation) = match *operation {
            Operation::Post(ref terms) => {
                let (state, operation) = (OfferState::from_terms(terms), StateOperation::Post);
                return CandidateOffer { offer_id: OfferId(0), validated_at: Revision(0), state, operation };
            }
            Operation::Edit { offer_id, ref edit, .. } => (offer_id, StateOperation::Edit(edit.state)),
            Operation::Fill { offer_id, quantity, .. } => (offer_id, StateOperation::OwnerFill { quantity }),
            Operation::Cancel { offer_id, .. } => match &self.observations[1].answer {
                Answer::Offer { identity, .. } if !identity.offer_key.is_empty() => {
                    (offer_id, StateOperation::KeyedCancel)
                }
                _ => (offer_id, StateOperation::Cancel),
            },
            Operation::ReopenableCancel { offer_id, .. } => (offer_id, StateOperation::ReopenableCancel),
            Operation::Put(_) | Operation::CancelAll { .. } | Operation::Propose(_) => {
                unreachable!("{operation:?} does not name one offer")
            }
        };
        self.observations[1].build_candidate_offer(offer_id, operation).expect("a candidate's offer exists")
    }

    fn list_loop_legs(&self) -> impl ExactSizeIterator<Item = LoopLeg> {
        self.observations[1..].iter().map(|observation| {
            let Answer::Leg { terms, .. } = &observation.answer else {
                unreachable!("a loop becomes a candidate only if all its offers exist");
            };
            LoopLeg { member_id: terms.member_id, give_good: terms.give_good }
        })
    }

    /// Appends the encoding of a [`folkring_wire::batch::LoopBody`].
    fn append_loop_body(&self, buffer: &mut Vec<u8>, request: &WriteRequest) {
        append_request_id(buffer, &request.request_id);
        append_text(buffer, &request.subject);
        append_varints(buffer, [self.list_loop_legs().len() as u64]);
        self.list_loop_legs()
            .for_each(|leg| append_varints(buffer, [leg.member_id.0, leg.give_good.0.into()]));
    }

    fn names_validated_versions(&self, operation: &Operation) -> bool {
        let Operation::Propose(proposal) = operation else { return true };
        let versions =
            self.observations[1..].iter().filter_map(|observation| Some(observation.get_state()?.version));
        versions.eq(proposal.legs.iter().map(|leg| leg.version))
    }

    /// The effect of `request`, this request's write, which committed at `revision`.
    pub(crate) fn build_effect(
        &self,
        request: &WriteRequest,
        revision: Revision,
        log_time: UnixMillis,
        patch: Patch,
    ) -> Effect {
        let offer_id = match &request.operation {
            Operation::CancelAll { .. } => return Effect::CancelledAll,
            Operation::Put(put) => return build_put_effect(put, self, revision, log_time, patch),
            Operation::Propose(proposal) => {
                let get_version = |leg_index: usize| match &patch {
                    Patch::Versions(versions) => versions[leg_index],
                    _ => self.observations[leg_index + 1].get_state().expect("every leg has a state").version,
                };
                let get_spend = |index: usize| {
                    let Leg { offer_id, quantity, .. } = proposal.legs[index];
                    Spend { offer_id, version: get_version(index), quantity }
                };
                let mut legs = [LoopLeg { member_id: MemberId(0), give_good: Good(0) }; MAX_LEG_COUNT];
                let legs = &mut legs[..proposal.legs.len()];
                legs.iter_mut().zip(self.list_loop_legs()).for_each(|(leg, observed)| *leg = observed);
                return Effect::Receipt(Receipt {
                    proposal_id: request.request_id.clone(),
                    solver: request.subject.clone(),
                    revision,
                    committed_at: log_time,
                    fills: (0..legs.len()).map(|leg_index| build_fill(legs, leg_index, get_spend)).collect(),
                });
            }
            Operation::Post(terms) => OfferId::new(revision, terms.member_id.slot()),
            Operation::Edit { offer_id, .. }
            | Operation::Fill { offer_id, .. }
            | Operation::ReopenableCancel { offer_id, .. }
            | Operation::Cancel { offer_id, .. } => *offer_id,
        };
        let (state, terms) = match patch {
            Patch::Offer { state, terms } => (state, terms),
            _ => {
                let CandidateOffer { state, operation, .. } = self.build_written_offer(&request.operation);
                let next = state.apply_operation(&operation, revision, log_time);
                (
                    next.expect("the certifier applied the operation to the same state").unwrap_or(state),
                    PartialTerms::default(),
                )
            }
        };
        let (identity, wants) = self.get_offer_terms(&request.operation);
        let identity = terms.identity.map_or(identity, decode_value);
        let wants = terms.wants.map_or_else(|| wants.clone(), decode_value);
        Effect::Offer(Offer::from_parts(offer_id, identity, wants, &state))
    }
}

/// Encodes candidates one after another.
#[derive(Default)]
pub struct CandidateEncoder {
    pub candidates: CandidateWriter,
    /// Scratch space for the parts that the certifier does not decode.
    body: Vec<u8>,
}

impl CandidateEncoder {
    /// For load generators: encodes `write` as if a replica had answered its checks at `revision` and `log_time`.
    /// The answers must show that its id is absent and that its offers exist.
    pub fn append_write(
        &mut self,
        settings: &Settings,
        write: PreparedWrite,
        (revision, log_time): (Revision, UnixMillis),
        mut answer_check: impl FnMut(Check) -> Answer,
    ) {
        let mut request = RequestState::new(Task::Write(write), None, Instant::NEVER);
        request.task.visit_checks(settings, |check| {
            request.observations.push(Observation { answer: answer_check(check), revision, log_time });
        });
        self.append_request(settings, &request);
    }

    pub(crate) fn append_rejection(
        &mut self,
        settings: &Settings,
        request: &RequestState,
        rejection: Rejection,
        is_permanent: bool,
    ) {
        let kind = CandidateKind::Reject { rejection: Box::new(rejection), is_permanent };
        self.candidates.append_candidate(request.get_candidate_id(settings), kind, None);
    }

    pub(crate) fn append_request(&mut self, settings: &Settings, request: &RequestState) {
        let id = request.get_candidate_id(settings);
        let write = match &request.task {
            Task::Write(write) => &write.request,
            Task::Expire(offer_ids) => {
                let offers = offer_ids.iter().zip(&request.observations);
                let offers = offers.filter_map(|(&offer_id, observation)| {
                    observation.build_candidate_offer(offer_id, StateOperation::Expire)
                });
                return self.candidates.append_candidate(id, CandidateKind::CloseOffers, offers);
            }
            Task::CancelSuspendedOffers(..) => {
                let offers = request.observations[0].build_cancels();
                return self.candidates.append_candidate(id, CandidateKind::CloseOffers, offers);
            }
            Task::LookUpResult(_) | Task::LookUpKey(_) | Task::ReadRevision | Task::ReadRevocationVersion => {
                unreachable!("a read has no candidate")
            }
        };
        let id = id.map(|(id, validated_at)| match request.names_validated_versions(&write.operation) {
            true => (id.omit_implied_hashes(&write.operation), validated_at),
            false => (id, validated_at),
        });
        if let Some((member_id, _)) = request.get_offer_count() {
            self.candidates.append_member_key(xxhash_rust::xxh3::xxh3_64(&member_id.0.to_le_bytes()) as u32);
        }
        self.body.clear();
        match &write.operation {
            Operation::Propose(proposal) => {
                request.append_loop_body(&mut self.body, write);
                let offers =
                    proposal.legs.iter().zip(&request.observations[1..]).filter_map(|(leg, observation)| {
                        observation
                            .build_candidate_offer(leg.offer_id, leg.to_operation(proposal.version_check))
                    });
                self.candidates.append_candidate(id, CandidateKind::Loop { body: &self.body }, offers);
            }
            Operation::CancelAll { .. } => {
                let offers = request.observations[1].build_cancels();
                self.candidates.append_candidate(id, CandidateKind::CloseOffers, offers);
            }
            Operation::Put(put) => append_put(&mut self.candidates, put, request, id, &mut self.body),
            operation => {
                let kind = build_offer_write_kind(request, operation, &mut self.body);
                self.candidates.append_candidate(id, kind, [request.build_written_offer(operation)]);
            }
        }
    }
}

/// Builds the kind of a post, edit, fill or cancel.
fn build_offer_write_kind<'a>(
    request: &RequestState,
    operation: &Operation,
    body: &'a mut Vec<u8>,
) -> CandidateKind<'a> {
    let encode_terms = |body: &'a mut Vec<u8>| {
        let (identity, wants) = request.get_offer_terms(operation);
        append_value(body, &identity);
        let identity_length = body.len();
        append_wants(body, wants);
        body.split_at(identity_length)
    };
    match operation {
        Operation::Post(_) => {
            let (identity, wants) = encode_terms(body);
            CandidateKind::Post { identity, wants }
        }
        Operation::Edit { edit, .. } => {
            let (identity, wants) = encode_terms(body);
            let (replaces_identity, replaces_wants) = (edit.client_reference.is_some(), edit.wants.is_some());
            CandidateKind::Edit { identity, wants, replaces_identity, replaces_wants }
        }
        Operation::Fill { .. } => CandidateKind::OwnerFill,
        Operation::Cancel { .. } | Operation::ReopenableCancel { .. } => {
            let min_close_time = match request.observations[1].answer {
                Answer::Offer { state, closed_at, .. } if state.status != OfferStatus::Open => closed_at,
                _ => request.observations[1].log_time,
            };
            CandidateKind::Cancel { min_close_time }
        }
        Operation::Put(_) | Operation::CancelAll { .. } | Operation::Propose(_) => {
            unreachable!("{operation:?} does not name one offer")
        }
    }
}
