//! The load that concerns a target only as log. It skips gateway, proxy and validation, which cost ten times more.

use folkring_book::{
    OfferId, OfferIdentity, OfferState, Operation, Revision, StateOperation, UnixMillis, WriteRequest,
};
use folkring_protocol::batch::{LoggedRequest, LoopBody, LoopLeg, RequestDigest};
use folkring_protocol::certification::{CandidateKind, CandidateOffer, CandidateWriter};
use folkring_protocol::codec::append_value;
use folkring_protocol::validation::BatchName;
use folkring_protocol::{Context, Message};

use crate::requests::RequestGenerator;
use crate::synthetic_offers::{GOOD, KnownOffer};

/// Beyond this, requests are discarded and count as failures, as the gateways' admission would refuse them.
const MAX_UNANSWERED_BATCH_COUNT: u64 = 8;

/// Accompanies each candidate batch of a hosted proxy with a second one, whose verdicts that proxy ignores.
pub struct CandidateSource {
    generator: RequestGenerator,
    encoder: CandidateEncoder,
    last_name: BatchName,
    answered_sequence: u64,
    pub discarded_count: u64,
}

impl CandidateSource {
    pub fn new(context: &Context, generator: RequestGenerator) -> Self {
        let last_name = BatchName { proxy: context.node_id, incarnation: !context.incarnation, sequence: 0 };
        Self {
            generator,
            encoder: CandidateEncoder::default(),
            last_name,
            answered_sequence: 0,
            discarded_count: 0,
        }
    }

    pub fn observe_verdicts(&mut self, name: BatchName) {
        if name.incarnation == self.last_name.incarnation {
            self.answered_sequence = self.answered_sequence.max(name.sequence);
        }
    }

    /// Copies the proxy's `Certify` message, with the due requests as if validated at `revision`.
    pub fn build_message(&mut self, original: &Message, revision: Revision, log_time: UnixMillis) -> Message {
        let is_admitted = self.last_name.sequence < self.answered_sequence + MAX_UNANSWERED_BATCH_COUNT;
        self.generator.observe_revision(revision);
        self.generator.generate_due_requests(usize::MAX, |_, request, offers| {
            if is_admitted {
                self.encoder.append_request(&request, offers, revision, log_time);
            } else {
                self.discarded_count += 1;
            }
        });
        self.last_name.sequence += 1;
        let mut message = original.clone();
        if let Message::Certify { name, candidates, .. } = &mut message {
            (*name, *candidates) = (self.last_name, self.encoder.writer.take_bytes());
        }
        message
    }
}

#[derive(Default)]
struct CandidateEncoder {
    writer: CandidateWriter,
    buffer: Vec<u8>,
}

impl CandidateEncoder {
    /// Omits a stale proposal, which a proxy rejects itself.
    fn append_request(
        &mut self,
        request: &WriteRequest,
        offers: &[KnownOffer],
        validated_at: Revision,
        log_time: UnixMillis,
    ) {
        let (operation, buffer) = (&request.operation, &mut self.buffer);
        let digest =
            RequestDigest { key: request.compute_key(), body_hash: operation.compute_body_hash(buffer) };
        let id = Some((LoggedRequest::from(digest).omit_implied_hashes(operation), validated_at));
        let build_offer =
            |offer_id, state, operation| CandidateOffer { offer_id, validated_at, state, operation };
        buffer.clear();
        let Operation::Propose(proposal) = operation else {
            let (offer_id, state) = match operation {
                Operation::Post(terms) => (OfferId(0), OfferState::from_terms(terms)),
                _ => (offers[0].offer_id, offers[0].state),
            };
            let (kind, operation) = describe_trader_write(operation, log_time, buffer);
            return self.writer.append_candidate(id, kind, [build_offer(offer_id, state, operation)]);
        };
        let legs = proposal.legs.iter().zip(offers);
        if legs.clone().all(|(leg, offer)| leg.version == offer.state.version) {
            let body = LoopBody {
                proposal_id: request.request_id.clone(),
                solver: request.subject.clone(),
                legs: offers
                    .iter()
                    .map(|offer| LoopLeg { member_id: offer.member_id, give_good: GOOD })
                    .collect(),
            };
            append_value(buffer, &body);
            let offers = legs.map(|(leg, offer)| {
                build_offer(leg.offer_id, offer.state, leg.to_operation(proposal.version_check))
            });
            self.writer.append_candidate(id, CandidateKind::Loop { body: buffer }, offers);
        }
    }
}

fn describe_trader_write<'a>(
    operation: &Operation,
    log_time: UnixMillis,
    buffer: &'a mut Vec<u8>,
) -> (CandidateKind<'a>, StateOperation) {
    let encode_terms = |buffer: &'a mut Vec<u8>, member_id, wants| {
        append_value(buffer, &OfferIdentity { member_id, give_good: GOOD, ..OfferIdentity::default() });
        let identity_length = buffer.len();
        append_value(buffer, wants);
        buffer.split_at(identity_length)
    };
    match operation {
        Operation::Post(terms) => {
            let (identity, wants) = encode_terms(buffer, terms.member_id, &terms.wants);
            (CandidateKind::Post { identity, wants }, StateOperation::Post)
        }
        Operation::Edit { member_id, edit, .. } => {
            let (identity, wants) =
                encode_terms(buffer, *member_id, edit.wants.as_ref().expect("a generated edit has wants"));
            (
                CandidateKind::Edit { identity, wants, replaces_identity: false, replaces_wants: true },
                StateOperation::Edit(edit.state),
            )
        }
        &Operation::Fill { quantity, .. } => {
            (CandidateKind::OwnerFill, StateOperation::OwnerFill { quantity })
        }
        Operation::Cancel { .. } => {
            (CandidateKind::Cancel { min_close_time: log_time }, StateOperation::Cancel)
        }
        Operation::CancelAll { .. } | Operation::Propose(_) => {
            unreachable!("{operation:?} has several offers")
        }
    }
}
