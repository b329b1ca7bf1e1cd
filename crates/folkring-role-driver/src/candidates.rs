//! The load that concerns a target only as log. It skips gateway, proxy and validation, which cost ten times more.

use std::sync::Arc;

use bytes::Bytes;
use folkring_book::{LegTerms, OfferIdentity, Operation, Revision, UnixMillis, Wants};
use folkring_proxy::CandidateEncoder;
use folkring_role::Context;
use folkring_wire::Settings;
use folkring_wire::order::{BodyKeys, BodyName};
use folkring_wire::task::PreparedWrite;
use folkring_wire::validation::{Answer, BatchName, Check};

use crate::requests::RequestGenerator;
use crate::synthetic_offers::{GOOD, KnownOffer};

/// Beyond this, requests are discarded and count as failures, as the gateways' admission would refuse them.
const MAX_UNANSWERED_BATCH_COUNT: u64 = 8;

/// What a carrier needs to add a second body to that of a hosted proxy.
pub struct SecondBody {
    batch_name: BatchName,
    byte_count: u32,
    keys: Bytes,
}

impl SecondBody {
    pub fn new((batch_name, candidates): (BatchName, Bytes), log_time: UnixMillis) -> Self {
        let keys = folkring_keys::extract_keys(&candidates, log_time);
        Self { batch_name, byte_count: candidates.len() as u32, keys }
    }

    pub fn into_keys(self, original: &BodyKeys) -> BodyKeys {
        let name = BodyName { byte_count: self.byte_count, ..original.name };
        let mut body = BodyKeys { name, keys: self.keys, ..original.clone() };
        body.header.batch_name = self.batch_name;
        body
    }
}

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

    /// Returns a name and the candidates of the due requests, as if validated at `revision`.
    pub fn build_batch(&mut self, revision: Revision, log_time: UnixMillis) -> (BatchName, Bytes) {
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
        (self.last_name, self.encoder.candidates.take_bytes())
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
