//! Followers pass appends on to each other, which halves the log bytes that a leader of five voters sends.
//!
//! Enough followers for a commit receive each append from the leader, and all acknowledge directly. A forwarded
//! append can be lost or overtaken, which Raft tolerates. A follower that falls behind is therefore served
//! directly for a while, and forwards nothing. See `journal/batch-ticks.md`.

use raft::ProgressState;
use raft::eraftpb::{Message as LibraryMessage, MessageType};

use super::Consensus;
use super::timers::ELECTION_TICKS;
use super::wire::Route;
use crate::Context;
use crate::sequencer::membership::RaftId;

/// With fewer, the loss of one follower would pause commits.
const MIN_DIRECT_COUNT: usize = 2;
const DIRECT_TICKS: usize = 3 * ELECTION_TICKS;

impl Consensus {
    /// Excludes each follower that has not acknowledged `required_index` from forwarding.
    pub(super) fn exclude_lagging_followers(&mut self, required_index: u64) {
        for peer in self.peers.values_mut() {
            let progress = self.raft.prs().get(peer.sender.raft_id.0);
            if progress.is_none_or(|progress| progress.matched < required_index) {
                peer.direct_until_tick = self.timers.tick_count + DIRECT_TICKS;
            }
        }
    }

    fn is_forwardable(&self, message: &LibraryMessage) -> bool {
        let follower = RaftId(message.to);
        message.msg_type == MessageType::MsgAppend
            && message.entries.len() == 1
            && message.index + 1 == self.log().get_last_index()
            && self.membership.is_voter(follower)
            && self.raft.prs().get(message.to).is_some_and(|entry| entry.state == ProgressState::Replicate)
            && self.get_peer(follower).is_some_and(|peer| {
                !peer.is_response_recovering && self.timers.tick_count >= peer.direct_until_tick
            })
    }

    /// Sends the output of one step. Its forwardable appends differ only in their recipient.
    pub(super) fn route_messages(&mut self, context: &mut Context, messages: &mut Vec<LibraryMessage>) {
        let mut appends: Vec<_> = messages.extract_if(.., |message| self.is_forwardable(message)).collect();
        appends.sort_unstable_by_key(|append| append.to);
        let direct_count = (self.membership.voters.len() / 2).max(appends.len().div_ceil(2));
        let forwarded = appends.split_off(direct_count.max(MIN_DIRECT_COUNT).min(appends.len()));
        for (index, append) in appends.into_iter().enumerate() {
            let next = forwarded.get(index).and_then(|next| self.get_peer(RaftId(next.to)));
            let route = next.map_or(Route::Direct, |peer| Route::AlsoFor {
                follower: peer.sender.raft_id,
                incarnation: peer.sender.incarnation,
            });
            self.route_message(context, append, route);
        }
        messages.drain(..).for_each(|message| self.route_message(context, message, Route::Direct));
    }
}
