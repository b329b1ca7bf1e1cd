//! Paces the committed entries that a lagging follower receives, so that they do not saturate the leader.
//!
//! The rate is that of [`folkring_flow::catch_up`], unless commits depend on a lagging follower. A short stall or a new term
//! does not show that, and a whole backlog at once would stall the leader for long enough to depose it.
//! To Raft, a paced append is a delayed message, and its window bounds the queue. See `journal/faults-under-load.md`.

use std::collections::VecDeque;
use std::time::Duration;

use folkring_flow::catch_up::{CatchUpBudget, Credit, compute_budget_bytes};
use folkring_role::Context;
use folkring_wire::Message;
use folkring_wire::sequencer::membership::RaftId;
use folkring_wire::sequencer::message::{Sender, SequencerMessage};
use raft::eraftpb::{Message as LibraryMessage, MessageType};

use crate::Consensus;
use crate::timers::{ELECTION_TICKS, HEARTBEAT_TICKS};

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
    /// The last index of the log at `awaited_tick`. Ticks do not count a stall of this process.
    awaited_index: u64,
    awaited_tick: usize,
}

impl Consensus {
    /// Returns the size of `message` if it is an append of committed entries, or must follow a queued one.
    pub(crate) fn measure_paced_append(&self, message: &LibraryMessage) -> Option<usize> {
        let peer =
            self.get_peer(RaftId(message.to)).filter(|_| message.msg_type == MessageType::MsgAppend)?;
        let is_paced = message.index < self.applied().index() || !peer.paced_appends.queue.is_empty();
        is_paced.then(|| message.entries.iter().map(|entry| entry.context.len() + entry.data.len()).sum())
    }

    /// Whether the voters that are current are too few, or have committed nothing for half an election timeout.
    fn needs_lagging_follower(&self) -> bool {
        let tick_count = self.timers.tick_count;
        let get_flag = |voter| match voter == self.raft_id() {
            true => Some(self.is_recovering()),
            false => (self.get_peer(voter))
                .filter(|peer| {
                    peer.paced_appends.queue.is_empty() && tick_count <= peer.heard_tick + 2 * HEARTBEAT_TICKS
                })
                .map(|peer| peer.sender.is_recovering),
        };
        tick_count >= self.catch_up_timers.awaited_tick + ELECTION_TICKS / 2
            || !self.membership.is_quorum(get_flag)
    }

    pub fn send_paced_appends(&mut self, context: &mut Context) {
        if self.applied().index() >= self.catch_up_timers.awaited_index || !self.is_leader() {
            self.catch_up_timers.awaited_index = self.log().get_last_index();
            self.catch_up_timers.awaited_tick = self.timers.tick_count;
        }
        if !self.is_leader() {
            return self.peers.values_mut().for_each(|peer| peer.paced_appends.queue.clear());
        }
        let Sender { liveness, tick_clock, .. } = self.describe_sender(context);
        let is_needed = self.peers.values().any(|peer| !peer.paced_appends.queue.is_empty())
            && self.needs_lagging_follower();
        let burst_bytes = compute_budget_bytes(context, MAX_BURST_DURATION);
        for (&follower, peer) in &mut self.peers {
            let PacedAppends { queue, credit } = &mut peer.paced_appends;
            while let Some((byte_count, mut message)) =
                queue.pop_front_if(|_| is_needed || !credit.is_exhausted())
            {
                credit.spend_bytes(if is_needed { 0 } else { byte_count });
                // The follower would take the time in this queue for a delay of the leader.
                (message.sender.liveness, message.sender.tick_clock) = (liveness, tick_clock);
                context.send_message(follower, Message::Sequencer(message));
            }
            credit.limit_bytes(burst_bytes);
        }
        let waiting = self.peers.values_mut().filter(|peer| !peer.paced_appends.queue.is_empty());
        self.catch_up_timers
            .budget
            .refill_credits(context, waiting.map(|peer| &mut peer.paced_appends.credit));
    }
}
