//! The Raft tick: heartbeats, and the elections that no [takeover](crate::takeover) has made needless. These timers replace
//! the library's, which are unseeded.
//!
//! Missed ticks are not made up, so a process that was descheduled reads its queued messages before it campaigns. Voters
//! campaign in turn rather than at random times, which avoids split votes.

use folkring_role::{Context, Pacer};
use folkring_wire::sequencer::membership::RaftId;
use folkring_wire::sequencer::message::Body;
use folkring_wire::{Instant, Message, NodeId, Role};
use raft::StateRole;
use raft::eraftpb::MessageType;

use crate::{Consensus, build_local_message};

/// Ticks per `election_timeout`.
pub(crate) const ELECTION_TICKS: usize = 16;
pub(crate) const HEARTBEAT_TICKS: usize = 3;
/// Between the campaigns of two successive voters.
const STAGGER_TICKS: usize = 2;
const MAX_BACKOFF_EXPONENT: u32 = 4;

#[derive(Default)]
pub(crate) struct Timers {
    pacer: Pacer,
    pub tick_count: usize,
    /// Elections that timed out since a leader was last known. Slow disks need a longer timeout.
    failed_election_count: u32,
    heartbeat_last_index: u64,
    heartbeat_commit_index: u64,
    /// At the ticks of the last election timeout, newest first.
    pub commit_indexes: [u64; ELECTION_TICKS],
    pub comparison_due_at: Instant,
    leader_probe_tick: usize,
}

impl Consensus {
    pub fn poll(&mut self, context: &mut Context) {
        self.update_clocks(context);
        self.poll_takeover(context);
        let tick_interval = context.settings.election_timeout() / ELECTION_TICKS as u32;
        if self.timers.pacer.poll_periodic(context, tick_interval) {
            self.timers.tick_count += 1;
            self.timers.commit_indexes.rotate_right(1);
            self.timers.commit_indexes[0] = self.applied().index();
            self.outbox.send_delayed_response(context);
            if self.get_leader().is_some() {
                self.timers.failed_election_count = 0;
            }
            if self.is_leader() {
                self.tick_leader(context)
            } else {
                self.tick_follower(context)
            }
            self.measure_delays(context);
        }
        if self.is_leader() {
            self.load_old_entries(context);
        }
    }

    /// A closed connection to the leader makes this follower suspect it at once.
    pub fn handle_link_down(&mut self, peer: NodeId) {
        if !self.is_leader() && self.get_leader() == Some(peer) {
            self.failure_detector.expire_deadline();
        } else if self.is_leader() {
            self.exclude_follower(peer);
        }
    }

    /// A machine that has rebooted resets a connection only when it receives data, and a follower otherwise only
    /// replies. Call it when another node suspects the leader. It sends at most one message per tick.
    pub fn probe_leader(&mut self, context: &mut Context, leader: NodeId) {
        if std::mem::replace(&mut self.timers.leader_probe_tick, self.timers.tick_count)
            != self.timers.tick_count
        {
            self.send_hello(context, leader);
        }
    }

    pub(crate) fn expire_lease(&mut self) {
        self.raft.election_elapsed = self.raft.election_elapsed.max(ELECTION_TICKS);
    }

    fn tick_follower(&mut self, context: &mut Context) {
        (self.disk_lag, self.handover_timer) = Default::default();
        self.raft.election_elapsed += 1;
        let is_timed_out = self.raft.election_elapsed >= self.compute_election_ticks(context);
        if is_timed_out {
            self.raft.leader_id = raft::INVALID_ID;
        }
        if self.get_leader().is_none() && self.timers.tick_count % (ELECTION_TICKS / 2) == 1 {
            self.send_hellos(context);
        }
        if is_timed_out {
            self.try_campaign(context);
        }
    }

    /// Returns whether a pre-vote has started.
    pub(crate) fn try_campaign(&mut self, context: &mut Context) -> bool {
        // A voter whose disk is stalled could not announce its campaign.
        let is_synced = self.log().count_required_writes() == self.log().completed_write_count();
        if !is_synced || !self.raft.promotable() || self.get_log_end() < self.recovery.min_log_end {
            return false;
        }
        self.timers.failed_election_count += u32::from(self.raft.state == StateRole::Candidate);
        // A pre-vote disturbs nobody, so it is repeated sooner than an election.
        self.raft.election_elapsed = ELECTION_TICKS / 2;
        context.count_event("sequencer_campaigns");
        self.recovery.start_campaign();
        self.step_message(context, build_local_message(MessageType::MsgHup, self.raft.id));
        true
    }

    fn compute_election_ticks(&self, context: &Context) -> usize {
        let precedes = |voter: &RaftId| *voter < self.raft_id() && voter.0 != self.raft.leader_id;
        let rank = self.membership.list_voters().filter(precedes).count();
        let backoff_ticks =
            (ELECTION_TICKS << self.timers.failed_election_count.min(MAX_BACKOFF_EXPONENT)) - ELECTION_TICKS;
        let random = xxhash_rust::xxh3::xxh3_64_with_seed(&self.raft.term.to_le_bytes(), context.incarnation);
        let jitter_ticks =
            if self.raft.state == StateRole::Candidate { random as usize % (backoff_ticks + 1) } else { 0 };
        ELECTION_TICKS + (rank + 1) * STAGGER_TICKS + jitter_ticks
    }

    pub(crate) fn send_hellos(&self, context: &mut Context) {
        for node_id in context.map().clone().list_nodes(Role::Sequencer) {
            if node_id != context.node_id {
                self.send_hello(context, node_id);
            }
        }
    }

    pub(crate) fn send_hello(&self, context: &mut Context, to: NodeId) {
        context.send_message(to, Message::Sequencer(self.build_message(context, to, Body::Hello)));
    }

    fn tick_leader(&mut self, context: &mut Context) {
        if !self.membership.is_quorum(|voter| self.get_responsive_flag(voter, ELECTION_TICKS)) {
            context.count_event("sequencer_quorums_lost");
            return self.run_step(context, |raft| raft.become_follower(raft.term, raft::INVALID_ID));
        }
        let tick_count = self.timers.tick_count;
        if tick_count.is_multiple_of(HEARTBEAT_TICKS) {
            // When the leader itself is overloaded, every follower trails its log, and direct appends would double its load.
            let previous_commit_index =
                std::mem::replace(&mut self.timers.heartbeat_commit_index, self.raft.raft_log.committed);
            let is_committing = self.applied().index() > previous_commit_index;
            self.exclude_lagging_followers(if is_committing {
                previous_commit_index
            } else {
                self.timers.heartbeat_last_index
            });
            self.send_heartbeats(context, self.timers.heartbeat_last_index);
            self.timers.heartbeat_last_index = self.log().get_last_index();
        }
        if tick_count.is_multiple_of(2 * ELECTION_TICKS) {
            self.expire_snapshots();
        }
        self.tick_handover(context);
    }

    /// The recovering flag of a voter that has responded to this leader within `max_ticks`.
    pub(crate) fn get_responsive_flag(&self, voter: RaftId, max_ticks: usize) -> Option<bool> {
        if voter == self.raft_id() {
            return Some(self.is_recovering());
        }
        let peer =
            self.get_peer(voter).filter(|peer| self.timers.tick_count <= peer.response_tick + max_ticks)?;
        Some(peer.is_response_recovering)
    }
}
