//! Carries a proposal from the worker that builds it to the worker that runs its fleet, and its result back.
//!
//! The copies of a herd come from different fleets, but only one worker's replica has their offers. That *builder*
//! passes each copy on ahead of its submit time. The fleet's worker sends, retries and times it. The builder then
//! classifies the verdict against its replica, and its generator's history receives the attempts, because only
//! that history has the offers.

use folkring_checker::event::{Attempt, Operation};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::efficiency::Verdict;
use super::request::ProposalAttributes;

/// A proposal leaves for another generator this long before its submit time at the latest.
const PROPOSAL_LEAD_US: u64 = 25_000;
/// A result waits this long for a proposal with which it can share a packet.
const MAX_RESULT_DELAY_US: u64 = 250_000;

#[derive(Serialize, Deserialize)]
pub(crate) struct ScheduledProposal {
    pub builder_index: usize,
    pub fleet_index: usize,
    pub submit_us: u64,
    pub operation: Operation,
    pub attributes: ProposalAttributes,
    /// The body of a duplicate, and its delay from the first attempt.
    pub duplicate: Option<(Box<Operation>, u64)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Handoff {
    Proposal(ScheduledProposal),
    Verdict(Verdict),
    Attempt(Box<Attempt>),
}

/// Encoded pairs of a worker index and a [`Handoff`], for one other generator.
#[derive(Default)]
struct Outbox {
    bytes: Vec<u8>,
    due_us: u64,
}

pub(crate) struct Mailboxes {
    generator_index: usize,
    /// By local worker.
    inboxes: Vec<Mutex<Vec<Handoff>>>,
    /// By generator.
    outboxes: Vec<Mutex<Outbox>>,
}

impl Mailboxes {
    pub fn new(generator_index: usize, generator_count: usize, worker_count: usize) -> Self {
        Self {
            generator_index,
            inboxes: (0..worker_count / generator_count).map(|_| Mutex::default()).collect(),
            outboxes: (0..generator_count).map(|_| Mutex::default()).collect(),
        }
    }

    pub fn is_local(&self, worker_index: usize) -> bool {
        worker_index / self.inboxes.len() == self.generator_index
    }

    pub fn send_handoff(&self, worker_index: usize, handoff: Handoff) {
        if self.is_local(worker_index) {
            return self.inboxes[worker_index % self.inboxes.len()].lock().push(handoff);
        }
        let due_us = match &handoff {
            Handoff::Proposal(proposal) => proposal.submit_us - PROPOSAL_LEAD_US,
            Handoff::Verdict(verdict) => verdict.received_at_us + MAX_RESULT_DELAY_US,
            Handoff::Attempt(attempt) => attempt.received_at_us + MAX_RESULT_DELAY_US,
        };
        let outbox = &mut *self.outboxes[worker_index / self.inboxes.len()].lock();
        outbox.due_us = if outbox.bytes.is_empty() { due_us } else { outbox.due_us.min(due_us) };
        outbox.bytes = postcard::to_extend(&(worker_index, handoff), std::mem::take(&mut outbox.bytes))
            .expect("a handoff can be encoded");
    }

    /// Exchanges the inbox of a local worker with the empty `handoffs`, so that both keep their capacity.
    pub fn take_handoffs(&self, worker_index: usize, handoffs: &mut Vec<Handoff>) {
        std::mem::swap(&mut *self.inboxes[worker_index % self.inboxes.len()].lock(), handoffs);
    }

    /// Returns everything that waits for another generator, if any of it is due at `time_us`.
    pub fn take_due_bytes(&self, generator_index: usize, time_us: u64) -> Option<Vec<u8>> {
        let mut outbox = self.outboxes[generator_index].lock();
        (!outbox.bytes.is_empty() && outbox.due_us <= time_us).then(|| std::mem::take(&mut outbox.bytes))
    }
}
