//! The load that concerns a target only as log. It skips gateway, proxy and validation, which cost ten times more.

use std::sync::Arc;

use folkring_book::{LegTerms, OfferIdentity, Operation, Revision, UnixMillis, Wants};
use folkring_proxy::CandidateEncoder;
use folkring_role::Context;
use folkring_wire::task::PreparedWrite;
use folkring_wire::validation::{Answer, BatchName, Check};
use folkring_wire::{Message, Settings};

use crate::requests::RequestGenerator;
use crate::synthetic_offers::{GOOD, KnownOffer};

/// Beyond this, requests are discarded and count as failures, as the gateways' admission would refuse them.
const MAX_UNANSWERED_BATCH_COUNT: u64 = 8;

/// Accompanies each candidate batch of a hosted proxy with a second one, whose verdicts that proxy ignores.
pub struct CandidateSource {
    generator: RequestGenerator,
    encoder: CandidateEncoder,
    settings: Arc<Settings>,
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
            settings: context.settings.clone(),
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
        let mut buffer = Vec::new();
        self.generator.generate_due_requests(usize::MAX, |_, request, offers| {
            if !is_admitted {
                self.discarded_count += 1;
            } else if !is_stale(&request.operation, offers)
                && let Ok(write) = PreparedWrite::new(request, &mut buffer)
            {
                self.encoder.append_write(&self.settings, write, (revision, log_time), |check| {
                    answer_check(check, offers)
                });
            }
        });
        self.last_name.sequence += 1;
        let mut message = original.clone();
        if let Message::Certify { name, candidates, .. } = &mut message {
            (*name, *candidates) = (self.last_name, self.encoder.candidates.take_bytes());
        }
        message
    }
}

/// A proxy rejects a stale proposal itself.
fn is_stale(operation: &Operation, offers: &[KnownOffer]) -> bool {
    let Operation::Propose(proposal) = operation else { return false };
    proposal.legs.iter().zip(offers).any(|(leg, offer)| leg.version != offer.state.version)
}

/// Omits the wants, which no generated candidate takes from an answer.
fn answer_check(check: Check, offers: &[KnownOffer]) -> Answer {
    let (Check::Leg { offer_id, .. } | Check::Offer(offer_id)) = check else { return Answer::IdAbsent };
    let &KnownOffer { member_id, state, .. } = offers
        .iter()
        .find(|offer| offer.offer_id == offer_id)
        .expect("offers has every offer of the request");
    if matches!(check, Check::Leg { .. }) {
        return Answer::Leg { state, terms: LegTerms { member_id, give_good: GOOD, want: None } };
    }
    let identity = OfferIdentity { member_id, give_good: GOOD, ..OfferIdentity::default() };
    Answer::Offer { state, identity, wants: Wants::default(), closed_at: 0 }
}
