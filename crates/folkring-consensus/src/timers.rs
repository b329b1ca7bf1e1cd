//! Elections, heartbeats and the leader's handover. These timers replace the library's, which are unseeded.
//!
//! Missed ticks are not made up, so a process that was descheduled reads its queued messages before it suspects
//! anyone. Voters campaign in turn rather than at random times, which avoids split votes.

use folkring_role::{Context, Pacer};
use folkring_wire::sequencer::membership::RaftId;
use folkring_wire::sequencer::message::Body;
use folkring_wire::{Message, NodeId, Role};
use raft::StateRole;
use raft::eraftpb::MessageType;

use crate::{Consensus, build_local_message};

/// Ticks per `election_timeout`.
pub(crate) const ELECTION_TICKS: usize = 16;
const HEARTBEAT_TICKS: usize = 3;
/// Between the campaigns of two successive voters.
const STAGGER_TICKS: usize = 2;
const MAX_BACKOFF_EXPONENT: u32 = 4;
/// After a handover that did not succeed, the leader serves for this long before it tries again.
const HANDOVER_RETRY_TICKS: usize = 4 * ELECTION_TICKS;

#[derive(Default)]
pub(crate) struct Timers {
    pacer: Pacer,
    pub tick_count: usize,
    /// Elections that timed out since a leader was last known. Slow disks need a longer timeout.
    failed_election_count: u32,
    heartbeat_last_index: u64,
    heartbeat_commit_index: u64,
    previous_commit_index: u64,
    previous_persisted_index: u64,
    /// Consecutive ticks at which this leader's disk was stalled, or lacked what was committed a tick earlier.
    disk_lag_ticks: usize,
    /// When the last handover began, or its successor last acknowledged a further entry.
    handover_tick: Option<usize>,
    successor_match_index: u64,
    leader_probe_tick: usize,
}

impl Consensus {
    pub fn poll(&mut self, context: &mut Context) {
        self.update_clocks(context);
        self.poll_takeover(context);
        let tick_interval = context.settings.election_timeout() / ELECTION_TICKS as u32;
        if self.timers.pacer.poll_periodic(context, tick_interval) {
            self.timers.tick_count += 1;
            if let Some(response) = self.delayed_response.take() {
                context.send_message(response.to, Message::Sequencer(response.message));
            }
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
        (self.timers.disk_lag_ticks, self.timers.handover_tick) = (0, None);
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
        self.abort_stalled_handover();
        // A stalled leader cannot load old entries for a lagging follower, so the commit index can stop too.
        let persisted_index = self.raft.raft_log.persisted;
        let is_disk_stalled = persisted_index == self.timers.previous_persisted_index
            && self.membership.list_voters().any(|voter| self.get_match_index(voter) > persisted_index);
        self.timers.previous_persisted_index = persisted_index;
        // Followers commit without a slow leader, but then the slowest of them sets the latency.
        let is_disk_lagging = is_disk_stalled || persisted_index < self.timers.previous_commit_index;
        self.timers.previous_commit_index = self.applied().index();
        self.timers.disk_lag_ticks = if is_disk_lagging { self.timers.disk_lag_ticks + 1 } else { 0 };
        if self.timers.disk_lag_ticks >= ELECTION_TICKS || self.lacks_space_to_lead(self.raft_id()) {
            self.hand_over_leadership(context, |_| true);
        }
    }

    /// Whether `voter` should leave the leadership to others because its disk is nearly full. If that is so for a majority,
    /// writes cannot continue for long under any leader.
    fn lacks_space_to_lead(&self, voter: RaftId) -> bool {
        let has_space = |voter| match voter == self.raft_id() {
            true => !self.log().is_disk_nearly_full(),
            false => self.get_live_peer(voter).is_some_and(|peer| !peer.sender.is_disk_nearly_full),
        };
        !has_space(voter) && self.membership.compute_majority_value(|other| has_space(other).into()) == 1
    }

    /// The recovering flag of a voter that has responded to this leader within `max_ticks`.
    fn get_responsive_flag(&self, voter: RaftId, max_ticks: usize) -> Option<bool> {
        if voter == self.raft_id() {
            return Some(self.is_recovering());
        }
        let peer =
            self.get_peer(voter).filter(|peer| self.timers.tick_count <= peer.response_tick + max_ticks)?;
        Some(peer.is_response_recovering)
    }

    /// A leader with a slow link needs time to deliver its backlog, so only a successor without progress is abandoned.
    fn abort_stalled_handover(&mut self) {
        let Some(successor) = self.raft.lead_transferee else { return };
        let (match_index, timers) = (self.get_match_index(RaftId(successor)), &mut self.timers);
        if std::mem::replace(&mut timers.successor_match_index, match_index) < match_index {
            timers.handover_tick = Some(timers.tick_count);
        }
        if timers.handover_tick.is_some_and(|start| timers.tick_count >= start + ELECTION_TICKS) {
            self.raft.abort_leader_transfer();
        }
    }

    /// The voter to which this leader is handing over.
    pub fn get_successor(&self) -> Option<NodeId> {
        self.raft.lead_transferee.map(|successor| RaftId(successor).node_id())
    }

    /// The voters that the others can elect without this one.
    pub(crate) fn list_successors(&self) -> Vec<RaftId> {
        let get_flag =
            |voter| self.get_responsive_flag(voter, 2 * HEARTBEAT_TICKS).filter(|_| voter != self.raft_id());
        let voters = self.membership.voters.iter().copied().filter(|_| self.membership.is_quorum(get_flag));
        voters.filter(|&voter| get_flag(voter) == Some(false) && !self.lacks_space_to_lead(voter)).collect()
    }

    /// Transfers leadership to the most current eligible voter.
    pub fn hand_over_leadership(&mut self, context: &mut Context, is_eligible: impl Fn(RaftId) -> bool) {
        let candidates = self.list_successors().into_iter().filter(|&voter| is_eligible(voter));
        if let Some(successor) = candidates.max_by_key(|&voter| self.get_match_index(voter)) {
            self.begin_handover(context, successor);
        }
    }

    pub fn request_leadership(&self, context: &mut Context, leader: NodeId) {
        if !self.is_recovering() {
            context.send_message(
                leader,
                Message::Sequencer(self.build_message(context, leader, Body::RequestLeadership)),
            );
        }
    }

    /// Returns whether the handover has begun.
    pub(crate) fn begin_handover(&mut self, context: &mut Context, successor: RaftId) -> bool {
        let tick_count = self.timers.tick_count;
        let is_too_early =
            self.timers.handover_tick.is_some_and(|start| tick_count < start + HANDOVER_RETRY_TICKS);
        if is_too_early
            || !self.is_leader()
            || !self.membership.voters.contains(&successor)
            || self.lacks_space_to_lead(successor)
        {
            return false;
        }
        context.count_event("sequencer_handovers");
        self.timers.handover_tick = Some(tick_count);
        self.step_message(context, build_local_message(MessageType::MsgTransferLeader, successor.0));
        true
    }
}
