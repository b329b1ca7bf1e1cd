//! What this sequencer knows of the others: their processes, liveness and clocks.

use folkring_role::Context;
use folkring_role::time::RemoteClock;
use folkring_wire::sequencer::membership::RaftId;
use folkring_wire::sequencer::message::Sender;
use raft::Progress;

use crate::catch_up::PacedAppends;
use crate::timers::ELECTION_TICKS;
use crate::voter_changes::LiveSequencer;
use crate::{Consensus, MAX_INFLIGHT_APPEND_COUNT};

/// The estimate of a peer's clock is discarded after a silence of this length.
const CLOCK_EXPIRY_TICKS: usize = 4 * ELECTION_TICKS;

pub(crate) struct Peer {
    /// From the peer's last message.
    pub sender: Sender,
    pub bounded_clock: RemoteClock,
    /// Liveness counts ticks rather than time, so that a pause of this process makes no peer look dead.
    pub heard_tick: usize,
    /// The peer's flag in its last response to this leader.
    pub is_response_recovering: bool,
    /// The tick of that response.
    pub response_tick: usize,
    pub is_loading_entries: bool,
    pub paced_appends: PacedAppends,
    /// Before this tick the peer takes no part in forwarding.
    pub direct_until_tick: usize,
    /// Until this time, machine logs are taken to subscribe to the peer.
    pub feeds_storage_until: folkring_wire::Instant,
}

impl Consensus {
    pub(crate) fn observe_peer(&mut self, context: &mut Context, sender: Sender) {
        let heard_tick = self.timers.tick_count;
        if self.raft.leader_id == sender.raft_id.0 {
            context.tick_clock.record_sample(context.now, sender.tick_clock);
            self.record_stable_revision(sender.stable_revision);
        }
        let bounded_clock_us = sender.bounded_clock.saturating_mul(1_000);
        let known = self.peers.get_mut(&sender.raft_id.node_id());
        if let Some(peer) = known.filter(|peer| peer.sender.incarnation == sender.incarnation) {
            // Followers hear each other only in elections, and either clock may have drifted or been set since the last.
            // The estimate would also take a backward step for a delay, during which new offers could expire early.
            let has_stepped_back =
                peer.sender.bounded_clock.saturating_sub(sender.bounded_clock) > crate::CLOCK_TOLERANCE_MS;
            if has_stepped_back || heard_tick > peer.heard_tick + CLOCK_EXPIRY_TICKS {
                peer.bounded_clock = RemoteClock::default();
            }
            (peer.sender, peer.heard_tick) = (sender, heard_tick);
            return peer.bounded_clock.record_sample(context.now, bounded_clock_us);
        }
        let mut bounded_clock = RemoteClock::default();
        bounded_clock.record_sample(context.now, bounded_clock_us);
        let peer = Peer {
            sender,
            bounded_clock,
            heard_tick,
            is_response_recovering: true,
            response_tick: heard_tick,
            is_loading_entries: false,
            paced_appends: PacedAppends::new(context),
            direct_until_tick: 0,
            feeds_storage_until: Default::default(),
        };
        self.peers.insert(sender.raft_id.node_id(), peer);
        // The new process may have lost entries that the previous one acknowledged, under any Raft id that it
        // may adopt.
        let next_index = self.log().get_last_index() + 1;
        for (&raft_id, progress) in self.raft.mut_prs().iter_mut() {
            if RaftId(raft_id).node_id() == sender.raft_id.node_id() && progress.matched > 0 {
                context.count_event("sequencer_follower_progress_resets");
                *progress = Progress::new(next_index, MAX_INFLIGHT_APPEND_COUNT);
            }
        }
    }

    pub(crate) fn get_peer(&self, raft_id: RaftId) -> Option<&Peer> {
        self.peers.get(&raft_id.node_id()).filter(|peer| peer.sender.raft_id == raft_id)
    }

    pub(crate) fn list_live_peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.values().filter(|peer| self.timers.tick_count < peer.heard_tick + 2 * ELECTION_TICKS)
    }

    pub(crate) fn get_live_peer(&self, raft_id: RaftId) -> Option<&Peer> {
        self.list_live_peers().find(|peer| peer.sender.raft_id == raft_id)
    }

    pub fn list_live_sequencers(&self) -> Vec<LiveSequencer> {
        let peers = self.list_live_peers().map(|peer| {
            let raft_id = peer.sender.raft_id;
            let match_index = self.get_match_index(raft_id);
            LiveSequencer {
                raft_id,
                is_caught_up: !peer.is_response_recovering && match_index >= self.applied().membership_index,
                is_lagging: match_index < self.timers.commit_indexes[ELECTION_TICKS - 1],
            }
        });
        peers
            .chain([LiveSequencer { raft_id: self.raft_id(), is_caught_up: true, is_lagging: false }])
            .collect()
    }
}
