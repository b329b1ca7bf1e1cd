//! Carries a proposal from the worker that builds it to the worker that runs its fleet, and its result back.
//!
//! The copies of a herd come from different fleets, but only one worker's replica has their offers. That *builder*
//! passes each copy on ahead of its submit time. The fleet's worker sends, retries and times it. The builder then
//! classifies the verdict against its replica, and its generator's history receives the attempts, because only
//! that history has the offers.

use std::sync::atomic::{AtomicU64, Ordering};

use folkring_checker::event::{Attempt, Leg};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::efficiency::Verdict;
use super::loops::Legs;
use super::proposal_list::{ProposalList, ScheduledProposal};

/// A proposal leaves for another generator this long before its submit time at the latest.
const PROPOSAL_LEAD_US: u64 = 25_000;
/// A result waits this long for a proposal with which it can share a packet.
const MAX_RESULT_DELAY_US: u64 = 250_000;

/// Replace those two within a generator. There a transfer costs a lock and cache misses, which a batch shares.
const LOCAL_PROPOSAL_LEAD_US: u64 = 10_000;
const MAX_LOCAL_RESULT_DELAY_US: u64 = 10_000;

#[derive(Serialize, Deserialize)]
pub(crate) enum Handoff {
    Proposal(ScheduledProposal, Legs),
    Verdict(Verdict),
    Attempt(Box<Attempt>),
}

/// Handoffs for one worker of this generator.
#[derive(Default)]
pub(crate) struct HandoffBatch {
    pub proposals: ProposalList,
    pub verdicts: Vec<Verdict>,
    pub attempts: Vec<Attempt>,
}

/// Collects one worker's handoffs for the workers of its generator, itself included.
pub(crate) struct HandoffSender {
    /// By local worker, each with its due time.
    batches: Vec<(u64, HandoffBatch)>,
}

impl HandoffSender {
    pub fn new(mailboxes: &Mailboxes) -> Self {
        Self { batches: mailboxes.inboxes.iter().map(|_| (u64::MAX, HandoffBatch::default())).collect() }
    }

    /// Returns `None` for a worker of another generator.
    fn get_batch(
        &mut self,
        mailboxes: &Mailboxes,
        worker_index: usize,
        due_us: u64,
    ) -> Option<&mut HandoffBatch> {
        let local_index = worker_index.checked_sub(mailboxes.generator_index * self.batches.len())?;
        let (batch_due_us, batch) = self.batches.get_mut(local_index)?;
        *batch_due_us = due_us.min(*batch_due_us);
        Some(batch)
    }

    pub fn send_proposal(
        &mut self,
        mailboxes: &Mailboxes,
        worker_index: usize,
        proposal: ScheduledProposal,
        legs: &[Leg],
    ) {
        match self.get_batch(mailboxes, worker_index, proposal.submit_us - LOCAL_PROPOSAL_LEAD_US) {
            Some(batch) => batch.proposals.push_proposal(proposal, legs),
            None => mailboxes.send_handoff(worker_index, Handoff::Proposal(proposal, Legs::from_slice(legs))),
        }
    }

    pub fn send_verdict(&mut self, mailboxes: &Mailboxes, worker_index: usize, verdict: Verdict) {
        match self.get_batch(mailboxes, worker_index, verdict.received_at_us + MAX_LOCAL_RESULT_DELAY_US) {
            Some(batch) => batch.verdicts.push(verdict),
            None => mailboxes.send_handoff(worker_index, Handoff::Verdict(verdict)),
        }
    }

    /// Delivers the batches that are due at `time_us`.
    pub fn flush_batches(&mut self, mailboxes: &Mailboxes, time_us: u64) {
        for ((due_us, batch), inbox) in self.batches.iter_mut().zip(&mailboxes.inboxes) {
            if *due_us <= time_us {
                *due_us = u64::MAX;
                let inbox = &mut *inbox.lock();
                inbox.proposals.append_list(&mut batch.proposals);
                inbox.verdicts.append(&mut batch.verdicts);
            }
        }
    }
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
    inboxes: Vec<Mutex<HandoffBatch>>,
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
            let inbox = &mut *self.inboxes[worker_index % self.inboxes.len()].lock();
            return match handoff {
                Handoff::Proposal(proposal, legs) => inbox.proposals.push_proposal(proposal, &legs),
                Handoff::Verdict(verdict) => inbox.verdicts.push(verdict),
                Handoff::Attempt(attempt) => inbox.attempts.push(*attempt),
            };
        }
        let due_us = match &handoff {
            Handoff::Proposal(proposal, _) => proposal.submit_us - PROPOSAL_LEAD_US,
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
    pub fn take_handoffs(&self, worker_index: usize, handoffs: &mut HandoffBatch) {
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
