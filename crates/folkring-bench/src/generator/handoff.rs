//! Carries a proposal from the worker that builds it to the worker that runs its fleet, and its result back.
//!
//! The copies of a herd come from different fleets, but only one worker's replica has their offers. That *builder*
//! passes each copy on ahead of its submit time. The fleet's worker sends, retries and times it. The builder then
//! classifies the verdict against its replica, and its generator's history receives the attempts, because only
//! that history has the offers.

use std::sync::atomic::{AtomicU64, Ordering};

use folkring_checker::event::{Attempt, Operation};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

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
    /// No outbox is due earlier.
    earliest_due_us: AtomicU64,
    /// Notified when the time that [`Self::flush_outboxes`] returned is too late.
    pub due_time_changed: Notify,
}

impl Mailboxes {
    pub fn new(generator_index: usize, generator_count: usize, worker_count: usize) -> Self {
        Self {
            generator_index,
            inboxes: (0..worker_count / generator_count).map(|_| Mutex::default()).collect(),
            earliest_due_us: AtomicU64::new(u64::MAX),
            due_time_changed: Notify::new(),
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
        if due_us < self.earliest_due_us.fetch_min(due_us, Ordering::SeqCst) {
            self.due_time_changed.notify_one();
        }
    }

    /// Exchanges the inbox of a local worker with the empty `handoffs`, so that both keep their capacity.
    pub fn take_handoffs(&self, worker_index: usize, handoffs: &mut Vec<Handoff>) {
        std::mem::swap(&mut *self.inboxes[worker_index % self.inboxes.len()].lock(), handoffs);
    }

    /// Passes each outbox that is due at `time_us` to `send_bytes`, with its generator's index. Returns the next due time.
    pub fn flush_outboxes(&self, time_us: u64, mut send_bytes: impl FnMut(usize, Vec<u8>)) -> u64 {
        self.earliest_due_us.store(u64::MAX, Ordering::SeqCst);
        for (generator_index, mut outbox) in self.outboxes.iter().map(Mutex::lock).enumerate() {
            if outbox.bytes.is_empty() {
                continue;
            } else if outbox.due_us <= time_us {
                send_bytes(generator_index, std::mem::take(&mut outbox.bytes));
            } else {
                self.earliest_due_us.fetch_min(outbox.due_us, Ordering::SeqCst);
            }
        }
        self.earliest_due_us.load(Ordering::SeqCst)
    }
}
