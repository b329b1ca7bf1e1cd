//! Decides which writes enter the cluster when it is saturated.
//!
//! Writes without a credit (see [`folkring_flow`]) wait here, where they can be ordered and refused. Cancels need no
//! credit. Other trader writes and proposals alternate, so a flood of posts cannot stop clearing. Within a class,
//! subjects take turns.

use std::collections::VecDeque;
use std::time::Duration;

use folkring_book::{Operation, Subject};
use folkring_role::Context;
use folkring_wire::task::PreparedWrite;
use folkring_wire::{Instant, Settings};
use rustc_hash::FxHashMap;

use crate::proxy_link::ProxyLink;

/// A class is *shedding* for two of these periods after two consecutive ones in which it refused twice as many writes
/// as it admitted. A change of the leader causes one such period, and its backlog needs the full timeout.
const SHEDDING_PERIOD: Duration = Duration::from_millis(250);
/// Its queue timeout is then divided by this. Waiting no longer helps, and it keeps each refused request and its retries
/// alive for seconds after the overload has ended.
const SHEDDING_TIMEOUT_DIVISOR: u32 = 16;

/// The priority classes, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteClass {
    Cancel,
    TraderWrite,
    Proposal,
}

impl From<&Operation> for WriteClass {
    fn from(operation: &Operation) -> Self {
        match operation {
            Operation::Propose(_) => Self::Proposal,
            operation if operation.is_cancel() => Self::Cancel,
            _ => Self::TraderWrite,
        }
    }
}

impl WriteClass {
    pub const COUNT: usize = 3;

    /// A write that has waited this long for a credit is refused. The front end adds up to half as much, and the sum
    /// must stay below clients' timeouts, or they resend what is still queued.
    ///
    /// The backlog of a fault drains by itself, and refusing it would only add retries. So proposals wait as long as traders' writes
    /// until their queue `is_overloaded`: it has refused a write since it was last empty.
    pub fn get_queue_timeout(self, settings: &Settings, is_overloaded: bool) -> Duration {
        match self {
            Self::Cancel => settings.request_timeout() / 2,
            Self::Proposal if is_overloaded => settings.proposal_queue_timeout(),
            Self::TraderWrite | Self::Proposal => settings.proposal_queue_timeout() * 2,
        }
    }
}

pub(crate) struct QueuedWrite {
    pub(crate) ticket: u64,
    pub(crate) write: PreparedWrite,
    queued_at: Instant,
}

#[derive(Default)]
struct FairQueue {
    /// Each subject's total weight and writes. No queue is empty.
    queues: FxHashMap<Subject, (usize, VecDeque<QueuedWrite>)>,
    turn_order: VecDeque<Subject>,
    weight: usize,
    /// A write has timed out since the queue was last empty.
    is_overloaded: bool,
    /// The refusals of the period that ends at `period_end`, less twice its admissions.
    refusal_balance: i64,
    period_end: Instant,
    /// A period with a positive `refusal_balance` that ends before this time is the second in a row.
    second_period_deadline: Instant,
    shedding_until: Instant,
}

impl FairQueue {
    /// A subject may fill its share of `capacity`. Shares shrink as subjects arrive, hence the total limit.
    fn try_push(&mut self, queued: QueuedWrite, capacity: usize) -> bool {
        let subject = &queued.write.request.subject;
        let subject_weight = self.queues.get(subject).map_or(0, |(weight, _)| *weight);
        if subject_weight * self.queues.len() >= capacity || self.weight >= 2 * capacity {
            self.refusal_balance += 1;
            return false;
        }
        self.is_overloaded &= self.weight > 0;
        if subject_weight == 0 {
            self.turn_order.push_back(subject.clone());
        }
        let (subject_weight, writes) = self.queues.entry(subject.clone()).or_default();
        *subject_weight += queued.write.compute_weight();
        self.weight += queued.write.compute_weight();
        writes.push_back(queued);
        true
    }

    /// Takes the oldest write of the subject whose turn it is.
    fn pop(&mut self) -> Option<QueuedWrite> {
        let subject = self.turn_order.pop_front()?;
        let (subject_weight, writes) =
            self.queues.get_mut(&subject).expect("a subject in turn_order has a queue");
        let queued = writes.pop_front()?;
        let weight = queued.write.compute_weight();
        *subject_weight -= weight;
        self.weight -= weight;
        self.refusal_balance -= 2;
        if writes.is_empty() {
            self.queues.remove(&subject);
        } else {
            self.turn_order.push_back(subject);
        }
        Some(queued)
    }

    fn remove_timed_out(&mut self, now: Instant, timeout: Duration, timed_out: &mut Vec<QueuedWrite>) {
        if now >= self.period_end {
            if std::mem::take(&mut self.refusal_balance) > 0 {
                let deadline = self.period_end + 2 * SHEDDING_PERIOD;
                if self.period_end < std::mem::replace(&mut self.second_period_deadline, deadline) {
                    self.shedding_until = deadline;
                }
            }
            self.period_end = now + SHEDDING_PERIOD;
        }
        let timeout = if now < self.shedding_until { timeout / SHEDDING_TIMEOUT_DIVISOR } else { timeout };
        self.queues.retain(|_, (subject_weight, writes)| {
            while let Some(queued) = writes.pop_front_if(|queued| now >= queued.queued_at + timeout) {
                *subject_weight -= queued.write.compute_weight();
                self.weight -= queued.write.compute_weight();
                self.refusal_balance += 1;
                self.is_overloaded = true;
                timed_out.push(queued);
            }
            !writes.is_empty()
        });
        self.turn_order.retain(|subject| self.queues.contains_key(subject));
        assert_eq!(self.turn_order.len(), self.queues.len(), "turn_order must list each queued subject once");
        assert!(self.weight == 0 || !self.queues.is_empty(), "an empty queue has weight {}", self.weight);
    }
}

const CANCELS: usize = WriteClass::Cancel as usize;
const TRADER_WRITES: usize = WriteClass::TraderWrite as usize;
const PROPOSALS: usize = WriteClass::Proposal as usize;

#[derive(Default)]
pub(crate) struct Admission {
    queues: [FairQueue; WriteClass::COUNT],
    last_class: usize,
    /// Cancels in flight, with their weights. No other write counts toward their limit.
    cancel_tickets: FxHashMap<u64, usize>,
    cancel_weight: usize,
}

impl Admission {
    pub(crate) fn get_queued_weight(&self) -> usize {
        self.queues.iter().map(|queue| queue.weight).sum()
    }

    /// Returns false if the write must be refused.
    pub(crate) fn try_enqueue(&mut self, context: &Context, ticket: u64, write: PreparedWrite) -> bool {
        let (settings, class) = (&context.settings, WriteClass::from(&write.request.operation));
        self.queues[class as usize]
            .try_push(QueuedWrite { ticket, write, queued_at: context.now }, settings.max_queued_requests)
    }

    /// Returns whether `write`, for which `link` has a credit, is admitted at once.
    #[inline]
    pub(crate) fn try_bypass_queue(
        &mut self,
        context: &Context,
        link: &ProxyLink,
        ticket: u64,
        write: &PreparedWrite,
    ) -> bool {
        if self.get_queued_weight() > 0 {
            return false;
        }
        if write.compute_in_flight_weight() > write.compute_credit_count() {
            if !self.has_room_for_cancel(context, link) {
                return false;
            }
            self.record_cancel(ticket, write);
        }
        true
    }

    fn has_room_for_cancel(&self, context: &Context, link: &ProxyLink) -> bool {
        let settings = &context.settings;
        let cancel_reserve = (settings.min_in_flight_requests * 2).max(settings.max_in_flight_requests / 64);
        self.cancel_weight
            < link.credits.get_credit_count().min(settings.max_in_flight_requests) + cancel_reserve
    }

    fn record_cancel(&mut self, ticket: u64, cancel: &PreparedWrite) {
        let weight = cancel.compute_in_flight_weight();
        self.cancel_tickets.insert(ticket, weight);
        self.cancel_weight += weight;
    }

    pub(crate) fn take_next(&mut self, context: &Context, link: &ProxyLink) -> Option<QueuedWrite> {
        if self.has_room_for_cancel(context, link)
            && let Some(cancel) = self.queues[CANCELS].pop()
        {
            self.record_cancel(cancel.ticket, &cancel.write);
            return Some(cancel);
        }
        if !link.has_credit(context) || link.is_batch_full(context) {
            return None;
        }
        (0..2).find_map(|_| {
            self.last_class = if self.last_class == TRADER_WRITES { PROPOSALS } else { TRADER_WRITES };
            self.queues[self.last_class].pop()
        })
    }

    /// Returns the writes that have waited too long.
    pub(crate) fn remove_timed_out(&mut self, context: &Context) -> Vec<QueuedWrite> {
        let mut timed_out = Vec::new();
        for class in [WriteClass::Cancel, WriteClass::TraderWrite, WriteClass::Proposal] {
            let queue = &mut self.queues[class as usize];
            let is_overloaded = queue.is_overloaded || context.now < queue.shedding_until;
            let timeout = class.get_queue_timeout(&context.settings, is_overloaded);
            queue.remove_timed_out(context.now, timeout, &mut timed_out);
        }
        timed_out
    }

    pub(crate) fn record_completion(&mut self, ticket: u64) {
        self.cancel_weight -= self.cancel_tickets.remove(&ticket).unwrap_or(0);
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::VersionCheck;
    use folkring_test_support::{build_context, prepare_proposal};
    use folkring_wire::Role;

    use super::*;

    /// No write gets a credit. A proposal's ticket is its arrival time in milliseconds.
    #[test]
    fn proposals_wait_twice_as_long_until_one_of_their_queue_times_out() {
        let (context, mut admission) =
            (&mut build_context(Role::Gateway, Settings::default()), Admission::default());
        let mut refusals = Vec::new();
        for now_ms in (0..3_000).step_by(50) {
            context.now = Instant(now_ms * 1_000);
            if [0, 400, 2_000].contains(&now_ms) {
                let proposal = prepare_proposal("fleet", "id", 5, VersionCheck::Exact);
                assert!(admission.try_enqueue(context, now_ms, proposal));
            }
            refusals.extend(admission.remove_timed_out(context).iter().map(|queued| (queued.ticket, now_ms)));
        }
        assert_eq!(refusals, [(0, 500), (400, 650), (2_000, 2_500)]);
    }
}
