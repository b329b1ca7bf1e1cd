//! Paces the committed entries that a lagging follower receives, so that they do not saturate the leader.
//!
//! The rate is that of [`folkring_flow::catch_up`]. While commits stall they may depend on the follower, so
//! nothing is paced then. To Raft, a paced append is a delayed message, and its window bounds the queue.

use std::collections::VecDeque;
use std::time::Duration;

use folkring_flow::catch_up::{CatchUpBudget, Credit, compute_budget_bytes};
use folkring_role::Context;
use folkring_wire::sequencer::membership::RaftId;
use folkring_wire::sequencer::message::{Sender, SequencerMessage};
use folkring_wire::{Instant, Message};
use raft::eraftpb::{Message as LibraryMessage, MessageType};

use crate::Consensus;

/// A follower that is current keeps the budget of this time, so a short lag is not paced.
const MAX_BURST_DURATION: Duration = Duration::from_millis(50);

pub(crate) struct PacedAppends {
    /// Each with the size of its entries.
    pub queue: VecDeque<(usize, SequencerMessage)>,
    pub credit: Credit,
}

impl PacedAppends {
    pub fn new(context: &Context) -> Self {
        Self {
            queue: VecDeque::new(),
            credit: Credit::new(compute_budget_bytes(context, MAX_BURST_DURATION)),
        }
    }
}

#[derive(Default)]
pub(crate) struct CatchUpTimers {
    budget: CatchUpBudget,
    /// The last index of the log at `awaited_since`.
    awaited_index: u64,
    awaited_since: Instant,
}

impl Consensus {
    /// Returns the size of `message` if it is an append of committed entries, or must follow a queued one.
    pub(crate) fn measure_paced_append(&self, message: &LibraryMessage) -> Option<usize> {
        let peer =
            self.get_peer(RaftId(message.to)).filter(|_| message.msg_type == MessageType::MsgAppend)?;
        let is_paced = message.index < self.applied().index() || !peer.paced_appends.queue.is_empty();
        is_paced.then(|| message.entries.iter().map(|entry| entry.context.len() + entry.data.len()).sum())
    }

    pub fn send_paced_appends(&mut self, context: &mut Context) {
        let Sender { liveness, tick_clock, .. } = self.describe_sender(context);
        let (now, log) = (context.now, &self.raft.store().log);
        let timers = &mut self.catch_up_timers;
        if log.applied().index() >= timers.awaited_index {
            (timers.awaited_index, timers.awaited_since) = (log.get_last_index(), now);
        }
        let is_stalled = log.applied().term != self.raft.term
            || now > timers.awaited_since + context.settings.election_timeout() / 4;
        let burst_bytes = compute_budget_bytes(context, MAX_BURST_DURATION);
        for (&follower, peer) in &mut self.peers {
            let PacedAppends { queue, credit } = &mut peer.paced_appends;
            while let Some((byte_count, mut message)) =
                queue.pop_front_if(|_| is_stalled || !credit.is_exhausted())
            {
                credit.spend_bytes(if is_stalled { 0 } else { byte_count });
                // The follower would take the time in this queue for a delay of the leader.
                (message.sender.liveness, message.sender.tick_clock) = (liveness, tick_clock);
                context.send_message(follower, Message::Sequencer(message));
            }
            credit.limit_bytes(burst_bytes);
        }
        let waiting = self.peers.values_mut().filter(|peer| !peer.paced_appends.queue.is_empty());
        timers.budget.refill_credits(context, waiting.map(|peer| &mut peer.paced_appends.credit));
    }
}
