//! Queues the batches that exceed the work of one poll, so that a saturated leader stays a leader.
//!
//! A leader that certified all of its input at once would send no heartbeat meanwhile. It would be replaced, and its successor
//! would get the same batches and those of the election. With the queue here instead of in the sockets, its length also limits
//! the credits at once, and a batch that has waited too long costs only a refusal.
//! See `journal/scale-twenty-on-real-machines.md`.

use std::collections::VecDeque;
use std::time::Duration;

use folkring_consensus::Consensus;
use folkring_flow::QUEUE_DELAY;
use folkring_role::Context;
use folkring_wire::order::{BodyHeader, BodyKeys};
use folkring_wire::{Instant, Message, NodeId};

use super::Leader;
use super::batches::Content;
use super::verdicts::Route;

/// Certifying these takes a small virtual machine about 10 ms.
const MAX_CANDIDATES_PER_POLL: u64 = 16_384;
/// A batch waits for at most one of this many parts of `certify_timeout_ms`. The window covers about two of them, so a much
/// older batch would have to be validated again anyway.
const TIMEOUT_DIVISOR: u32 = 4;

#[derive(Default)]
pub(super) struct Intake {
    /// Each `Certify` or `CertifyKeys`, after its arrival time and its sender.
    messages: VecDeque<(Instant, NodeId, Message)>,
    /// The candidates that were certified since the end of the last poll.
    pub certified_count: u64,
    /// How long the last message that left the queue had waited.
    delay: Duration,
}

impl Intake {
    /// The measured load follows a saturation only after about a second.
    pub fn adjust_load_percent(&self, load_percent: u8) -> u8 {
        if self.delay > QUEUE_DELAY { 100 } else { load_percent }
    }

    pub fn is_batch_overdue(&self, context: &Context) -> bool {
        self.delay > context.settings.certify_timeout() / TIMEOUT_DIVISOR
    }
}

impl Leader {
    pub(super) fn queue_batches(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
        from: NodeId,
        message: Message,
    ) {
        self.intake.messages.push_back((context.now, from, message));
        self.handle_queued_batches(context, consensus);
    }

    /// Uses the rest of this poll's share, and starts the next one.
    pub(super) fn poll_intake(&mut self, context: &mut Context, consensus: &mut Consensus) {
        self.handle_queued_batches(context, consensus);
        self.intake.certified_count = 0;
        if !self.intake.messages.is_empty() {
            context.request_poll(context.now);
        }
    }

    fn handle_queued_batches(&mut self, context: &mut Context, consensus: &mut Consensus) {
        while self.intake.certified_count < MAX_CANDIDATES_PER_POLL
            && let Some((arrived_at, from, message)) = self.intake.messages.pop_front()
        {
            self.intake.delay = context.now.duration_since(arrived_at);
            self.durability.update_map(context, consensus.applied());
            self.handle_batches(context, consensus, from, message);
        }
    }

    fn handle_batches(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
        from: NodeId,
        message: Message,
    ) {
        match message {
            Message::Certify { term, .. } if term != self.term => {
                context.send_message(from, Message::Leader { term: self.term, leader: context.node_id });
            }
            Message::Certify { name, term, tick, map_version, positions, demand, candidates } => {
                self.entry_barrier.record_arrival(context, from, tick);
                let header = BodyHeader { batch_name: name, term, tick, map_version, positions, demand };
                self.handle_batch(context, consensus, Route::Direct, header, Content::Candidates(candidates));
            }
            Message::CertifyKeys { stripe_id, tick, bodies } => {
                self.entry_barrier.record_arrival(context, from, tick);
                for BodyKeys { name, header, holders, keys } in bodies {
                    if header.term == self.term {
                        let content = Content::Keys { stripe_id, name, holders, keys };
                        self.handle_batch(context, consensus, Route::Carrier(from), header, content);
                    } else {
                        let message = Message::Leader { term: self.term, leader: context.node_id };
                        context.send_message(header.batch_name.proxy, message);
                    }
                }
            }
            _ => unreachable!("only Certify and CertifyKeys are queued"),
        }
    }
}
