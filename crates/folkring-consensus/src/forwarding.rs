//! Followers pass appends on to each other, which reduces the log bytes that a leader of five voters sends.
//!
//! Enough followers for a commit receive each append from the leader, and all acknowledge directly. A forwarded
//! append can be lost or overtaken, which Raft tolerates. A follower that falls behind is therefore served
//! directly for a while, and forwards nothing. See `journal/batch-ticks.md`.
//!
//! A follower that feeds storage is also served directly. If a commit then has a follower to spare, the one that is left
//! acknowledges only once per Raft tick.
//!
//! When the log is fast enough to saturate the leader, all followers form one [`chain`]. A commit then takes one more hop,
//! and a silent failure of one of the first two pauses it for up to two heartbeats. See `journal/log-distribution.md`.

pub mod chain;

use folkring_role::Context;
use folkring_wire::sequencer::membership::RaftId;
use folkring_wire::sequencer::message::Route;
use raft::ProgressState;
use raft::eraftpb::{Message as LibraryMessage, MessageType};

use crate::Consensus;
use crate::timers::ELECTION_TICKS;

/// With fewer, the loss of one follower would pause commits.
const MIN_DIRECT_COUNT: usize = 2;
const DIRECT_TICKS: usize = 3 * ELECTION_TICKS;

impl Consensus {
    /// Excludes each follower that has not acknowledged `required_index` from forwarding, unless the single chain keeps it.
    pub(crate) fn exclude_lagging_followers(&mut self, required_index: u64) {
        let chain = self.demote_lagging_follower(required_index);
        for peer in self.peers.values_mut().filter(|peer| !chain.contains(&peer.sender.raft_id)) {
            let progress = self.raft.prs().get(peer.sender.raft_id.0);
            if progress.is_none_or(|progress| progress.matched < required_index) {
                peer.direct_until_tick = self.timers.tick_count + DIRECT_TICKS;
            }
        }
    }

    /// For a follower whose connection has closed. The next entry repairs the chain without waiting for a heartbeat.
    pub(crate) fn exclude_follower(&mut self, follower: folkring_wire::NodeId) {
        if let Some(peer) = self.peers.get_mut(&follower) {
            peer.direct_until_tick = self.timers.tick_count + DIRECT_TICKS;
        }
    }

    pub fn record_storage_feeder(&mut self, context: &Context, follower: folkring_wire::NodeId) {
        if let Some(peer) = self.peers.get_mut(&follower) {
            peer.feeds_storage_until = context.now + context.settings.stream_timeout() * 4;
        }
    }

    fn is_storage_feeder(&self, context: &Context, follower: RaftId) -> bool {
        self.get_peer(follower).is_some_and(|peer| context.now < peer.feeds_storage_until)
    }

    fn can_join_chain(&self, follower: RaftId) -> bool {
        self.membership.is_voter(follower)
            && self.raft.prs().get(follower.0).is_some_and(|entry| entry.state == ProgressState::Replicate)
            && self.get_peer(follower).is_some_and(|peer| {
                !peer.is_response_recovering
                    && self.timers.tick_count >= peer.direct_until_tick
                    && peer.paced_appends.queue.is_empty()
            })
    }

    fn is_forwardable(&self, message: &LibraryMessage) -> bool {
        message.msg_type == MessageType::MsgAppend
            && message.entries.len() == 1
            && message.index + 1 == self.log().get_last_index()
            && self.can_join_chain(RaftId(message.to))
    }

    /// Sends the output of one step. Its forwardable appends differ only in their recipient.
    pub(crate) fn route_messages(&mut self, context: &mut Context, messages: &mut Vec<LibraryMessage>) {
        let mut appends: Vec<_> = messages.extract_if(.., |message| self.is_forwardable(message)).collect();
        if !self.try_send_single_chain(context, &mut appends, messages) {
            self.send_short_chains(context, appends);
        }
        messages.drain(..).for_each(|message| self.route_message(context, message, Route::default()));
    }

    fn send_short_chains(&mut self, context: &mut Context, mut appends: Vec<LibraryMessage>) {
        let feeds_storage = |append: &LibraryMessage| self.is_storage_feeder(context, RaftId(append.to));
        // A slow follower ends its chain, where it delays no other.
        appends.sort_unstable_by_key(|append| {
            (
                !feeds_storage(append),
                self.slow_leader.is_slow_follower(RaftId(append.to).node_id()),
                append.to,
            )
        });
        let chain_count = (self.membership.voters.len() / 2)
            .max(appends.len().div_ceil(2))
            .max(MIN_DIRECT_COUNT)
            .max(appends.iter().filter(|append| feeds_storage(append)).count());
        let forwarded = appends.split_off(chain_count.min(appends.len()));
        let may_delay_response =
            chain_count > self.membership.voters.len() / 2 && !self.membership.is_joint();
        for (index, append) in appends.into_iter().enumerate() {
            let followers = forwarded.iter().skip(index).step_by(chain_count).map(|next| RaftId(next.to));
            self.send_along_chain(context, append, followers, may_delay_response);
        }
    }

    /// `followers` come after the recipient of `append`.
    fn send_along_chain(
        &mut self,
        context: &mut Context,
        append: LibraryMessage,
        followers: impl Iterator<Item = RaftId>,
        may_delay_response: bool,
    ) {
        let peers = followers.filter_map(|follower| self.get_peer(follower));
        let next_followers = peers.map(|peer| (peer.sender.raft_id, peer.sender.incarnation)).collect();
        self.route_message(
            context,
            append,
            Route { is_forwarded: false, may_delay_response, next_followers },
        );
    }
}
