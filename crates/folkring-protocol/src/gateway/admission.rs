//! Decides which writes enter the cluster when it is saturated.
//!
//! A window bounds the work in flight and adapts to latency, so the backlog forms here, where it can be
//! ordered and refused, rather than inside the cluster. Cancels bypass the window. Other trader writes go
//! before proposals, but proposals keep half of the admissions, so a flood of posts cannot stop clearing.
//! Within a class, subjects take turns.

use std::collections::VecDeque;
use std::time::Duration;

use folkring_book::{Operation, Subject};
use rustc_hash::{FxHashMap, FxHashSet};

use super::PreparedWrite;
use super::window::Window;
use crate::{Context, Instant, Settings};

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

    /// A write that has waited this long for the window is refused. The front end adds up to half as much, and the sum
    /// must stay below clients' timeouts, or they resend what is still queued.
    pub fn get_queue_timeout(self, settings: &Settings) -> Duration {
        match self {
            Self::Cancel => settings.request_timeout() / 2,
            Self::TraderWrite => settings.proposal_queue_timeout() * 2,
            Self::Proposal => settings.proposal_queue_timeout(),
        }
    }
}

pub(super) struct QueuedWrite {
    pub(super) ticket: u64,
    pub(super) write: PreparedWrite,
    pub(super) deadline: Instant,
}

impl PreparedWrite {
    pub fn get_class(&self) -> WriteClass {
        (&self.request.operation).into()
    }

    /// The write's size in units of an ordinary request.
    pub(super) fn compute_weight(&self) -> usize {
        let want_count = match &self.request.operation {
            Operation::Post(terms) => terms.wants.len(),
            Operation::Edit { edit, .. } => edit.wants.as_ref().map_or(0, |wants| wants.len()),
            _ => 0,
        };
        1 + want_count / 16
    }
}

#[derive(Default)]
struct FairQueue {
    /// Each subject's total weight and writes. No queue is empty.
    queues: FxHashMap<Subject, (usize, VecDeque<QueuedWrite>)>,
    turn_order: VecDeque<Subject>,
    weight: usize,
}

impl FairQueue {
    /// A subject may fill its share of `capacity`. Shares shrink as subjects arrive, hence the total limit.
    fn try_push(&mut self, queued: QueuedWrite, capacity: usize) -> bool {
        let subject = &queued.write.request.subject;
        let subject_weight = self.queues.get(subject).map_or(0, |(weight, _)| *weight);
        if subject_weight * self.queues.len() >= capacity || self.weight >= 2 * capacity {
            return false;
        }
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
        if writes.is_empty() {
            self.queues.remove(&subject);
        } else {
            self.turn_order.push_back(subject);
        }
        Some(queued)
    }

    fn remove_timed_out(&mut self, now: Instant, timed_out: &mut Vec<QueuedWrite>) {
        self.queues.retain(|_, (subject_weight, writes)| {
            while let Some(queued) = writes.pop_front_if(|queued| now >= queued.deadline) {
                *subject_weight -= queued.write.compute_weight();
                self.weight -= queued.write.compute_weight();
                timed_out.push(queued);
            }
            !writes.is_empty()
        });
        self.turn_order.retain(|subject| self.queues.contains_key(subject));
    }
}

const CANCELS: usize = WriteClass::Cancel as usize;
const TRADER_WRITES: usize = WriteClass::TraderWrite as usize;
const PROPOSALS: usize = WriteClass::Proposal as usize;

pub(super) struct Admission {
    queues: [FairQueue; WriteClass::COUNT],
    last_class: usize,
    pub(super) window: Window,
    /// Cancels in flight that have bypassed the window. No other write counts toward their limit.
    cancel_tickets: FxHashSet<u64>,
}

impl Admission {
    pub(super) fn new(context: &Context) -> Self {
        let window = Window::new(&context.settings);
        Self {
            queues: Default::default(),
            last_class: PROPOSALS,
            window,
            cancel_tickets: FxHashSet::default(),
        }
    }

    pub(super) fn get_queued_weight(&self) -> usize {
        self.queues.iter().map(|queue| queue.weight).sum()
    }

    /// Whether a new write can skip the queues.
    pub(super) fn has_capacity(&self, in_flight_weight: usize) -> bool {
        in_flight_weight < self.window.get_limit() && self.get_queued_weight() == 0
    }

    /// Returns false if the write must be refused.
    pub(super) fn try_enqueue(&mut self, context: &Context, ticket: u64, write: PreparedWrite) -> bool {
        let (settings, class) = (&context.settings, write.get_class());
        let deadline = context.now + class.get_queue_timeout(settings);
        self.queues[class as usize]
            .try_push(QueuedWrite { ticket, write, deadline }, settings.max_queued_requests)
    }

    pub(super) fn take_next(&mut self, context: &Context, in_flight_weight: usize) -> Option<QueuedWrite> {
        let settings = &context.settings;
        let cancel_reserve = (settings.min_in_flight_requests * 2).max(settings.max_in_flight_requests / 64);
        if self.cancel_tickets.len() < self.window.get_limit() + cancel_reserve
            && let Some(cancel) = self.queues[CANCELS].pop()
        {
            self.cancel_tickets.insert(cancel.ticket);
            return Some(cancel);
        }
        if in_flight_weight >= self.window.get_limit() {
            return None;
        }
        (0..2).find_map(|_| {
            self.last_class = if self.last_class == PROPOSALS { TRADER_WRITES } else { PROPOSALS };
            self.queues[self.last_class].pop()
        })
    }

    /// Returns the writes that have waited too long.
    pub(super) fn remove_timed_out(&mut self, now: Instant) -> Vec<QueuedWrite> {
        let mut timed_out = Vec::new();
        self.queues.iter_mut().for_each(|queue| queue.remove_timed_out(now, &mut timed_out));
        timed_out
    }

    pub(super) fn record_completion(&mut self, ticket: u64) {
        self.cancel_tickets.remove(&ticket);
    }

    pub(super) fn record_latency(&mut self, context: &Context, latency: Duration, in_flight_weight: usize) {
        self.window.record_commit(context, latency, in_flight_weight, self.get_queued_weight() > 0);
    }
}
