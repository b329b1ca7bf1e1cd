//! What the leader has certified since its last entry, and how old a body may be.

use std::collections::VecDeque;

use bytes::Bytes;
use folkring_role::Context;
use folkring_wire::Instant;
use folkring_wire::batch::TransactionWriter;
use folkring_wire::order::{Order, OrderedBody};

/// The leader does not send a body's bytes, and each log server sends only those of its stripe. But a consumer merges them
/// all into one batch, so they count toward the size of an entry, at this fraction.
const BODY_BYTES_DIVISOR: usize = 4;
/// The horizon follows the commit index by this many health intervals.
const HORIZON_DELAY_INTERVAL_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct NextEntry {
    pub transactions: TransactionWriter,
    bodies: Vec<OrderedBody>,
    body_bytes: usize,
}

impl NextEntry {
    pub fn has_bodies(&self) -> bool {
        !self.bodies.is_empty()
    }

    pub fn count_bytes(&self) -> usize {
        self.transactions.as_bytes().len() + self.body_bytes
    }

    pub fn append_body(&mut self, body: OrderedBody) {
        self.body_bytes +=
            body.name.byte_count as usize / BODY_BYTES_DIVISOR + body.outcomes.exceptions.len();
        self.bodies.push(body);
    }

    /// Returns the `transactions` of the entry, and starts another.
    pub fn take_payload(&mut self) -> Bytes {
        let inline_transactions = self.transactions.take_bytes();
        if self.bodies.is_empty() {
            return inline_transactions;
        }
        self.body_bytes = 0;
        Order { bodies: std::mem::take(&mut self.bodies), inline_transactions }.encode()
    }
}

/// The leader refuses a body whose `base_index` is below the horizon, so that log servers can delete it.
///
/// A term's horizon starts at its first entry, which follows every index that an earlier leader knew as committed. So it never
/// decreases, although no entry records it.
pub(super) struct BodyHorizon {
    pub index: u64,
    /// The commit index at recent times.
    samples: VecDeque<(Instant, u64)>,
}

impl BodyHorizon {
    pub fn new(term_start_index: u64) -> Self {
        Self { index: term_start_index, samples: VecDeque::new() }
    }

    pub fn follow_commits(&mut self, context: &Context, commit_index: u64) {
        let interval = context.settings.health_interval();
        if self.samples.back().is_none_or(|&(time, _)| context.now >= time + interval / 4) {
            self.samples.push_back((context.now, commit_index));
        }
        let delay = interval * HORIZON_DELAY_INTERVAL_COUNT;
        while let Some((_, index)) = self.samples.pop_front_if(|(time, _)| context.now >= *time + delay) {
            self.index = index;
        }
    }
}
