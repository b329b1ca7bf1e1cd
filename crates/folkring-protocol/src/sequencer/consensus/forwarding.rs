//! Followers pass appends on to each other, which reduces the log bytes that a leader of five voters sends.
//!
//! Enough followers for a commit receive each append from the leader, and all acknowledge directly. A forwarded
//! append can be lost or overtaken, which Raft tolerates. A follower that falls behind is therefore served
//! directly for a while, and forwards nothing. See `journal/batch-ticks.md`.
//!
//! A follower that feeds storage is also served directly. If a commit then has a follower to spare, the one that is left
//! acknowledges only once per Raft tick.
//!
//! When the log is fast enough to saturate the leader, all followers form one chain. A commit then takes one more hop,
//! and the failure of one of the first two pauses it for up to two heartbeats. See `journal/log-distribution.md`.

use std::time::Duration;

use raft::ProgressState;
use raft::eraftpb::{Message as LibraryMessage, MessageType};

use super::Consensus;
use super::timers::ELECTION_TICKS;
use super::wire::Route;
use crate::sequencer::membership::RaftId;
use crate::{Context, Instant};

/// With fewer, the loss of one follower would pause commits.
const MIN_DIRECT_COUNT: usize = 2;
const DIRECT_TICKS: usize = 3 * ELECTION_TICKS;
const RATE_PERIOD: Duration = Duration::from_millis(250);
/// Leaving the single chain can reorder appends, so it must be rare.
const MIN_SINGLE_CHAIN_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct ChainSwitch {
    period_end: Instant,
    period_bytes: u64,
    single_chain_until: Instant,
}

impl ChainSwitch {
    pub fn record_entry(&mut self, context: &mut Context, byte_count: usize) {
        if context.now >= self.period_end {
            (self.period_end, self.period_bytes) = (context.now + RATE_PERIOD, 0);
        }
        self.period_bytes += byte_count as u64;
        if self.period_bytes as f64
            > context.settings.single_chain_bytes_per_s as f64 * RATE_PERIOD.as_secs_f64()
        {
            context.count_event("sequencer_single_chain_renewals");
            self.single_chain_until = context.now + MIN_SINGLE_CHAIN_DURATION;
        }
    }
}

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

    pub fn record_storage_feeder(&mut self, context: &Context, follower: crate::NodeId) {
        if let Some(peer) = self.peers.get_mut(&follower) {
            peer.feeds_storage_until = context.now + context.settings.stream_timeout() * 4;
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
        let is_single_chain = context.now < self.chain_switch.single_chain_until;
        let feeds_storage = |append: &LibraryMessage| {
            self.get_peer(RaftId(append.to)).is_some_and(|peer| context.now < peer.feeds_storage_until)
        };
        // A slow follower ends its chain, where it delays no other.
        appends.sort_unstable_by_key(|append| {
            let is_slow = self.delays.is_slow_follower(RaftId(append.to));
            (is_single_chain && is_slow, !feeds_storage(append), is_slow, append.to)
        });
        let feeder_count = appends.iter().filter(|append| feeds_storage(append)).count();
        let chain_count = if is_single_chain {
            1
        } else {
            (self.membership.voters.len() / 2)
                .max(appends.len().div_ceil(2))
                .max(MIN_DIRECT_COUNT)
                .max(feeder_count)
        };
        let forwarded = appends.split_off(chain_count.min(appends.len()));
        let may_delay_response =
            chain_count > self.membership.voters.len() / 2 && !self.membership.is_joint();
        for (index, append) in appends.into_iter().enumerate() {
            let peers = forwarded
                .iter()
                .skip(index)
                .step_by(chain_count)
                .filter_map(|next| self.get_peer(RaftId(next.to)));
            let next_followers = peers.map(|peer| (peer.sender.raft_id, peer.sender.incarnation)).collect();
            self.route_message(
                context,
                append,
                Route { is_forwarded: false, may_delay_response, next_followers },
            );
        }
        messages.drain(..).for_each(|message| self.route_message(context, message, Route::default()));
    }
}
