//! What this sequencer knows of the others: their processes, liveness and clocks.

use folkring_book::UnixMillis;
use raft::Progress;

use super::catch_up::PacedAppends;
use super::timers::ELECTION_TICKS;
use super::wire::Sender;
use super::{Consensus, MAX_INFLIGHT_APPEND_COUNT};
use crate::sequencer::membership::{LiveSequencer, RaftId};
use crate::{Context, Instant};

/// After this time a lower reading replaces a higher one, because the peer's clock may have been set back.
const CLOCK_READING_TICKS: usize = 4 * ELECTION_TICKS;
/// Readings are whole milliseconds, so two with equal delays can differ by this much.
const CLOCK_RESOLUTION_MS: u64 = 1;

/// A peer's wall clock in one message, which is behind by the delay of that message.
#[derive(Clone, Copy)]
struct ClockReading {
    wall_clock: UnixMillis,
    received_at: Instant,
    received_tick: usize,
}

impl ClockReading {
    fn estimate_wall_clock(&self, now: Instant) -> UnixMillis {
        self.wall_clock.saturating_add(now.duration_since(self.received_at).as_millis() as u64)
    }
}

pub(super) struct Peer {
    /// From the peer's last message.
    pub sender: Sender,
    /// The recent reading with the least delay.
    clock: ClockReading,
    /// Liveness counts ticks rather than time, so that a pause of this process makes no peer look dead.
    heard_tick: usize,
    /// The peer's flag in its last response to this leader.
    pub is_response_recovering: bool,
    /// The tick of that response.
    pub response_tick: usize,
    pub is_loading_entries: bool,
    pub paced_appends: PacedAppends,
    /// Before this tick the peer takes no part in forwarding.
    pub direct_until_tick: usize,
}

impl Consensus {
    pub(super) fn observe_peer(&mut self, context: &mut Context, sender: Sender) {
        let heard_tick = self.timers.tick_count;
        let clock = ClockReading {
            wall_clock: sender.wall_clock,
            received_at: context.now,
            received_tick: heard_tick,
        };
        let known = self.peers.get_mut(&sender.raft_id.node_id());
        if let Some(peer) = known.filter(|peer| peer.sender.incarnation == sender.incarnation) {
            (peer.sender, peer.heard_tick) = (sender, heard_tick);
            let extra_delay_ms =
                peer.clock.estimate_wall_clock(context.now).saturating_sub(sender.wall_clock);
            if extra_delay_ms == 0 || heard_tick > peer.clock.received_tick + CLOCK_READING_TICKS {
                peer.clock = clock;
            } else if extra_delay_ms <= CLOCK_RESOLUTION_MS {
                peer.clock.received_tick = heard_tick;
            }
            return;
        }
        let peer = Peer {
            sender,
            clock,
            heard_tick,
            is_response_recovering: true,
            response_tick: heard_tick,
            is_loading_entries: false,
            paced_appends: PacedAppends::default(),
            direct_until_tick: 0,
        };
        self.peers.insert(sender.raft_id.node_id(), peer);
        // The new process may have lost entries that the previous one acknowledged.
        let next_index = self.log().get_last_index() + 1;
        if let Some(progress) =
            self.raft.mut_prs().get_mut(sender.raft_id.0).filter(|progress| progress.matched > 0)
        {
            context.count_event("sequencer_follower_progress_resets");
            *progress = Progress::new(next_index, MAX_INFLIGHT_APPEND_COUNT);
        }
    }

    pub(super) fn get_peer(&self, raft_id: RaftId) -> Option<&Peer> {
        self.peers.get(&raft_id.node_id()).filter(|peer| peer.sender.raft_id == raft_id)
    }

    pub(super) fn list_live_peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.values().filter(|peer| self.timers.tick_count < peer.heard_tick + 2 * ELECTION_TICKS)
    }

    pub(super) fn get_live_peer(&self, raft_id: RaftId) -> Option<&Peer> {
        self.list_live_peers().find(|peer| peer.sender.raft_id == raft_id)
    }

    pub fn list_live_sequencers(&self) -> Vec<LiveSequencer> {
        let peers = self.list_live_peers().map(|peer| {
            let raft_id = peer.sender.raft_id;
            let has_membership = self.get_match_index(raft_id) >= self.applied().membership_index;
            LiveSequencer { raft_id, is_caught_up: !peer.is_response_recovering && has_membership }
        });
        peers.chain([LiveSequencer { raft_id: self.raft_id(), is_caught_up: true }]).collect()
    }

    /// The latest time that the clocks of a majority of voters have reached. One fast clock cannot raise it.
    pub fn compute_majority_time(&self, context: &Context) -> UnixMillis {
        self.membership.compute_majority_value(|raft_id| match self.get_live_peer(raft_id) {
            Some(peer) => peer.clock.estimate_wall_clock(context.now),
            None if raft_id == self.raft_id() => context.wall_clock,
            None => 0,
        })
    }
}
