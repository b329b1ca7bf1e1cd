//! The single chain of followers, and its repair.
//!
//! At the log rates that need the chain, the leader cannot serve each lagging follower directly: one stalled follower makes
//! all its successors lag, and four copies would saturate the leader for as long as they do. Instead the first follower that
//! lags moves to the end. The entries that its successors have not acknowledged then travel once more along the new chain,
//! ahead of the next one, so that no follower rejects an append. See `journal/leader-roofline.md`.

use std::cmp::Reverse;
use std::time::Duration;

use folkring_role::Context;
use folkring_wire::Instant;
use folkring_wire::sequencer::membership::RaftId;
use raft::eraftpb::{Message as LibraryMessage, MessageType};

use super::DIRECT_TICKS;
use crate::Consensus;
use crate::timers::ELECTION_TICKS;

const RATE_PERIOD: Duration = Duration::from_millis(250);
/// Leaving the single chain can reorder appends, so it must be rare.
const MIN_SINGLE_CHAIN_DURATION: Duration = Duration::from_secs(3);
/// A machine that has stalled is likely to do so again.
const DEMOTION_TICKS: usize = 30 * ELECTION_TICKS;

/// A follower that was the first of the chain to lag.
struct Demotion {
    follower: RaftId,
    match_index: u64,
    /// When it first lagged with `match_index`.
    tick: usize,
}

#[derive(Default)]
pub(crate) struct ChainSwitch {
    period_end: Instant,
    period_bytes: u64,
    single_chain_until: Instant,
    /// The route of the last append. It is empty unless that used the single chain.
    followers: Vec<RaftId>,
    /// In the order in which they end the chain.
    demotions: Vec<Demotion>,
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
    /// Demotes the first follower that has not acknowledged `required_index`. Returns the followers that stay in the chain
    /// even if they lag.
    pub(super) fn demote_lagging_follower(&mut self, required_index: u64) -> Vec<RaftId> {
        let (tick, last_index) = (self.timers.tick_count, self.log().get_last_index());
        let ChainSwitch { followers, demotions, .. } = &mut self.chain_switch;
        let get_match_index =
            |follower: RaftId| self.raft.prs().get(follower.0).map_or(0, |progress| progress.matched);
        demotions.retain(|demotion| tick < demotion.tick + DEMOTION_TICKS);
        let Some(&follower) = followers.iter().find(|&&follower| get_match_index(follower) < required_index)
        else {
            return Vec::new();
        };
        let match_index = get_match_index(follower);
        let previous = demotions.extract_if(.., |demotion| demotion.follower == follower).next();
        let first_tick = previous
            .filter(|previous| previous.match_index == match_index)
            .map_or(tick, |previous| previous.tick);
        demotions.push(Demotion { follower, match_index, tick: first_tick });
        demotions.sort_by_key(|demotion| Reverse(get_match_index(demotion.follower).min(required_index)));
        // Only a further entry repairs the chain. And if most followers were demoted, the links between them are at fault.
        let recent_count = demotions.iter().filter(|demotion| tick < demotion.tick + DIRECT_TICKS).count();
        let is_stalled = self.raft.raft_log.committed < required_index;
        if required_index >= last_index || (is_stalled && recent_count > self.membership.voters.len() / 2) {
            return Vec::new();
        }
        let is_unreachable = tick >= first_tick + ELECTION_TICKS;
        followers.iter().copied().filter(|&other| !(is_unreachable && other == follower)).collect()
    }

    /// Sends `appends` along one chain and returns true, if the log is fast enough for that.
    pub(super) fn try_send_single_chain(
        &mut self,
        context: &mut Context,
        appends: &mut Vec<LibraryMessage>,
        other_messages: &mut Vec<LibraryMessage>,
    ) -> bool {
        if context.now >= self.chain_switch.single_chain_until || !self.is_leader() {
            self.chain_switch.followers.clear();
            return false;
        }
        // The library answers a heartbeat response with an empty append, which would overtake the forwarded ones.
        other_messages.retain(|message| {
            !(message.msg_type == MessageType::MsgAppend
                && message.entries.is_empty()
                && self.chain_switch.followers.contains(&RaftId(message.to))
                && self.can_join_chain(RaftId(message.to)))
        });
        appends.sort_unstable_by_key(|append| {
            let follower = RaftId(append.to);
            (
                self.chain_switch.demotions.iter().position(|demotion| demotion.follower == follower),
                self.slow_leader.is_slow_follower(follower.node_id()),
                !self.is_storage_feeder(context, follower),
                follower,
            )
        });
        let followers = Vec::from_iter(appends.iter().map(|append| RaftId(append.to)));
        if let Some(append) = appends.drain(..).next() {
            if followers != self.chain_switch.followers {
                self.repair_chain(context, &append, &followers);
            }
            self.send_along_chain(context, append, followers[1..].iter().copied(), false);
            self.chain_switch.followers = followers;
            // While a repeated append is queued, the first follower cannot be in the next chain.
            self.send_paced_appends(context);
        }
        true
    }

    /// Repeats the entries before `append` for each of `followers` that has lost a predecessor.
    fn repair_chain(&mut self, context: &mut Context, append: &LibraryMessage, followers: &[RaftId]) {
        let previous = &self.chain_switch.followers;
        let find_first_missing = |(rank, follower): (usize, &RaftId)| {
            let predecessors = &previous[..previous.iter().position(|other| other == follower)?];
            let first_index = self.get_match_index(*follower) + 1;
            let entries = self.log().list_cached_entries(first_index)?;
            (predecessors.iter().any(|predecessor| !followers[..rank].contains(predecessor))
                && entries.map(|entry| entry.count_bytes()).sum::<usize>()
                    <= context.settings.stream_window_bytes)
                .then_some(first_index)
        };
        let first_indexes = Vec::from_iter(
            followers.iter().enumerate().map(|pair| find_first_missing(pair).unwrap_or(u64::MAX)),
        );
        for index in first_indexes.iter().copied().fold(u64::MAX, u64::min)..=append.index {
            let entry = self.log().list_cached_entries(index).and_then(|mut entries| entries.next()).cloned();
            let Some((entry, log_term)) = entry.zip(self.log().get_term(index - 1)) else { return };
            context.count_event("sequencer_chain_repair_appends");
            // Pacing these would delay every later entry.
            if let Some(peer) = self.peers.get_mut(&followers[0].node_id()) {
                peer.paced_appends.credit.add_bytes(entry.count_bytes());
            }
            let last_rank = first_indexes.iter().rposition(|&first_index| first_index <= index).unwrap_or(0);
            let repetition = LibraryMessage {
                index: index - 1,
                log_term,
                entries: vec![crate::raft_codec::decode_entry(entry)].into(),
                ..append.clone()
            };
            self.send_along_chain(context, repetition, followers[1..=last_rank].iter().copied(), false);
        }
    }
}
