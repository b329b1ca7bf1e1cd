//! A leader's voluntary transfer of its leadership, which loses no entry and waits for no timeout.

use folkring_role::Context;
use folkring_wire::sequencer::membership::RaftId;
use folkring_wire::sequencer::message::Body;
use folkring_wire::{Message, NodeId};
use raft::eraftpb::MessageType;

use crate::timers::{ELECTION_TICKS, HEARTBEAT_TICKS};
use crate::{Consensus, build_local_message};

/// After a handover that did not succeed, the leader serves for this long before it tries again.
const RETRY_TICKS: usize = 4 * ELECTION_TICKS;

#[derive(Default)]
pub(crate) struct HandoverTimer {
    /// When the last handover began, or its successor last acknowledged a further entry.
    progress_tick: Option<usize>,
    successor_match_index: u64,
}

impl HandoverTimer {
    /// A leader with a slow link needs time to deliver its backlog, so only a successor without progress counts.
    fn detect_stall(&mut self, tick: usize, match_index: u64) -> bool {
        if std::mem::replace(&mut self.successor_match_index, match_index) < match_index {
            self.progress_tick = Some(tick);
        }
        self.progress_tick.is_some_and(|start| tick >= start + ELECTION_TICKS)
    }

    fn try_start(&mut self, tick: usize) -> bool {
        let is_due = self.progress_tick.is_none_or(|start| tick >= start + RETRY_TICKS);
        self.progress_tick = if is_due { Some(tick) } else { self.progress_tick };
        is_due
    }
}

impl Consensus {
    /// Runs at each Raft tick of a leader.
    pub(crate) fn tick_handover(&mut self, context: &mut Context) {
        if let Some(successor) = self.raft.lead_transferee
            && self
                .handover_timer
                .detect_stall(self.timers.tick_count, self.get_match_index(RaftId(successor)))
        {
            self.raft.abort_leader_transfer();
        }
        let max_match_index = self.membership.list_voters().map(|voter| self.get_match_index(voter)).max();
        let lag_tick_count = self.disk_lag.record_tick(
            self.raft.raft_log.persisted,
            self.applied().index(),
            max_match_index.unwrap_or(0),
        );
        if lag_tick_count >= ELECTION_TICKS || self.lacks_space_to_lead(self.raft_id()) {
            self.hand_over_leadership(context, |_| true);
        }
    }

    pub(crate) fn hand_over_if_slow(&mut self, context: &mut Context) {
        let faster_voters = self.list_successors().into_iter().filter_map(|voter| {
            // A voter with a slow disk sends its `Hello`s promptly, but acknowledges late.
            let is_current = self.get_match_index(voter) >= self.timers.commit_indexes[2];
            let delay = self.slow_leader.rate_successor(context, voter.node_id())?;
            (is_current && context.map().is_node_in_service(voter.node_id())).then_some((delay, voter))
        });
        if let Some((_, successor)) = faster_voters.min()
            && self.begin_handover(context, successor)
        {
            tracing::info!(delay = ?self.round_trips.quorum_delay(), to = successor.node_id().0, "this leader is slow");
            context.count_event("sequencer_slow_leader_handovers");
            self.slow_leader.count_handover();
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

    /// The voters that the others can elect without this one.
    fn list_successors(&self) -> Vec<RaftId> {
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
        if !self.is_leader()
            || !self.membership.voters.contains(&successor)
            || self.lacks_space_to_lead(successor)
            || !self.handover_timer.try_start(self.timers.tick_count)
        {
            return false;
        }
        context.count_event("sequencer_handovers");
        self.step_message(context, build_local_message(MessageType::MsgTransferLeader, successor.0));
        true
    }
}
