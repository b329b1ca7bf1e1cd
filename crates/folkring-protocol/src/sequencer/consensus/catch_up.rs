//! Paces the committed entries that a lagging follower receives, so that they do not saturate the leader.
//!
//! The follower gets the log's own rate plus `catch_up_bytes_per_s`. While commits stall they may depend on it, so
//! nothing is paced then. To Raft, a paced append is a delayed message, and its window bounds the queue.

use std::collections::VecDeque;
use std::time::Duration;

use raft::eraftpb::{Message as LibraryMessage, MessageType};

use super::{Consensus, SequencerMessage};
use crate::sequencer::membership::RaftId;
use crate::{Context, Instant, Message};

const SEND_INTERVAL: Duration = Duration::from_millis(5);
/// A follower that is current keeps the budget of this time, so a short lag is not paced.
const MAX_BURST_DURATION: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct PacedAppends {
    /// Each with the size of its entries.
    pub queue: VecDeque<(usize, SequencerMessage)>,
    /// The last append can overdraw it.
    pub credit_bytes: i64,
}

#[derive(Default)]
pub(super) struct CatchUpTimers {
    polled_at: Instant,
    /// The last index of the log at `awaited_since`.
    awaited_index: u64,
    awaited_since: Instant,
}

impl Consensus {
    /// Returns the size of `message` if it is an append of committed entries, or must follow a queued one.
    pub(super) fn measure_paced_append(&self, message: &LibraryMessage) -> Option<usize> {
        let peer =
            self.get_peer(RaftId(message.to)).filter(|_| message.msg_type == MessageType::MsgAppend)?;
        let is_paced = message.index < self.applied().index() || !peer.paced_appends.queue.is_empty();
        is_paced.then(|| message.entries.iter().map(|entry| entry.context.len() + entry.data.len()).sum())
    }

    pub fn send_paced_appends(&mut self, context: &mut Context) {
        let (now, log) = (context.now, &self.raft.store().log);
        let timers = &mut self.catch_up_timers;
        if log.applied().index() >= timers.awaited_index {
            (timers.awaited_index, timers.awaited_since) = (log.get_last_index(), now);
        }
        let is_stalled = log.applied().term != self.raft.term
            || now > timers.awaited_since + context.settings.election_timeout() / 4;
        let [added_bytes, burst_bytes] =
            [now.duration_since(timers.polled_at), MAX_BURST_DURATION].map(|duration| {
                (context.settings.catch_up_bytes_per_s as f64 * duration.as_secs_f64()).ceil() as i64
            });
        timers.polled_at = now;
        for (&follower, peer) in &mut self.peers {
            let PacedAppends { queue, credit_bytes } = &mut peer.paced_appends;
            *credit_bytes = credit_bytes.saturating_add(added_bytes.min(burst_bytes));
            while let Some((byte_count, message)) = queue.pop_front_if(|_| is_stalled || *credit_bytes >= 0) {
                *credit_bytes -= if is_stalled { 0 } else { byte_count as i64 };
                context.send_message(follower, Message::Sequencer(message));
            }
            if queue.is_empty() {
                *credit_bytes = burst_bytes.min(*credit_bytes);
            } else {
                context.request_poll(now + SEND_INTERVAL);
            }
        }
    }
}
