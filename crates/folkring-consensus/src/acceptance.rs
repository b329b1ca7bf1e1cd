//! Lets the running sequencers elect a leader although they are no quorum, once `log_recovery` has established
//! which log they continue.

use std::collections::{BTreeMap, BTreeSet};

use folkring_role::Context;
use folkring_topology::MIN_VOTER_COUNT;
use folkring_wire::batch::LogGeneration;
use folkring_wire::sequencer::membership::{Membership, RaftId};
use folkring_wire::sequencer::message::{Body, Sender};
use folkring_wire::sequencer::snapshot::Snapshot;
use folkring_wire::{ClusterMap, MachineId, Message, NodeId, Role};
use raft::eraftpb::MessageType;

use crate::Consensus;
use crate::storage::convert_snapshot;

impl Consensus {
    /// Only the first sequencer with the longest log executes the command, because the others' memberships may be
    /// outdated.
    pub fn can_accept_disks(&self) -> bool {
        let own_rank = (self.get_log_end(), std::cmp::Reverse(self.raft_id()));
        let mut senders = self.list_live_peers().map(|peer| peer.sender);
        self.get_leader().is_none()
            && senders.all(|sender| (sender.log_end, std::cmp::Reverse(sender.raft_id)) < own_rank)
    }

    fn is_surviving(&self, voter: RaftId) -> bool {
        voter == self.raft_id() || self.get_live_peer(voter).is_some()
    }

    /// Whether a majority of the voters run with their logs. One of them then has each committed entry, unless its
    /// disk is old.
    pub fn has_surviving_majority(&self) -> bool {
        self.get_log_end().is_some()
            && self.membership.compute_majority_value(|voter| self.is_surviving(voter).into()) == 1
    }

    /// Whether the node of every voter runs, with or without its log.
    pub fn are_all_voters_running(&self) -> bool {
        let running = self.list_live_sequencers();
        self.membership
            .list_voters()
            .all(|voter| running.iter().any(|live| live.raft_id.node_id() == voter.node_id()))
    }

    pub fn find_last_generation(&self) -> LogGeneration {
        let terms = self.peers.values().filter_map(|peer| Some(peer.sender.log_end?.0));
        LogGeneration::from_term(terms.fold(self.term(), u64::max))
    }

    /// The voters of a new generation: an odd number of the sequencers of `map`, with their current Raft ids. As
    /// for silent voters, there are only three if several sequencers are on `lost_machines`.
    pub fn plan_new_membership(
        &self,
        context: &Context,
        map: &ClusterMap,
        lost_machines: &BTreeSet<MachineId>,
    ) -> Result<Membership, String> {
        let running: BTreeMap<_, _> =
            self.list_live_sequencers().iter().map(|live| (live.raft_id.node_id(), live.raft_id)).collect();
        let mut node_ids: Vec<_> = map.list_nodes(Role::Sequencer).collect();
        if !node_ids.contains(&context.node_id) {
            return Err(format!("sequencer node {} has been replaced; repeat the command", context.node_id));
        }
        let is_joining = |node_id: &_| map.joining_nodes.contains_key(node_id);
        let is_lost = |node_id: &NodeId| lost_machines.contains(&map.nodes[node_id].machine_id);
        let mut voter_count = (node_ids.iter().filter(|node_id| !is_joining(node_id)).count() - 1) | 1;
        if node_ids.iter().filter(|node_id| is_lost(node_id)).count() > 1 {
            voter_count = voter_count.min(MIN_VOTER_COUNT);
        }
        node_ids.sort_by_key(|node_id| {
            (
                *node_id != context.node_id,
                is_joining(node_id),
                is_lost(node_id),
                !map.is_node_in_service(*node_id),
            )
        });
        let learners = node_ids.split_off(voter_count).into_iter().filter(is_lost);
        let running_count = node_ids.iter().filter(|node_id| running.contains_key(node_id)).count();
        if running_count <= voter_count / 2 {
            return Err(format!(
                "only {running_count} of {voter_count} sequencers are running; start a majority, with empty \
                 directories if necessary"
            ));
        }
        let voters = node_ids.into_iter().map(|node_id| {
            let previous = self.membership.list_members().find(|member| member.node_id() == node_id);
            running.get(&node_id).copied().or(previous).unwrap_or(RaftId::new(node_id, 0))
        });
        let learners = learners.map(|node_id| RaftId::new(node_id, 0)).collect();
        Ok(Membership { voters: voters.collect(), learners, ..Membership::default() })
    }

    /// Replaces this sequencer's log. The others receive `snapshot` from it once they have elected it.
    pub fn start_generation(&mut self, context: &mut Context, snapshot: &Snapshot) {
        tracing::warn!(position = ?snapshot.state.position, "the log was recovered from the shards");
        context.count_event("sequencer_log_generations_started");
        let converted = convert_snapshot(snapshot, self.raft_id(), self.raft_id());
        self.run_step(context, |raft| {
            raft.become_follower(snapshot.state.term, raft::INVALID_ID);
            raft.raft_log.restore(converted);
        });
        self.accept_surviving_disks(context);
        self.expire_lease();
    }

    /// Ends the recovery of every running voter. They then elect only a log that is at least as long as this one.
    pub fn accept_surviving_disks(&mut self, context: &mut Context) {
        for voter in self.membership.list_voters().filter(|&voter| self.get_live_peer(voter).is_some()) {
            let message = self.build_message(context, voter.node_id(), Body::AcceptDisk);
            context.send_message(voter.node_id(), Message::Sequencer(message));
        }
        self.recovery.accept_disk(context, self.get_log_end());
    }

    /// Whether a request comes from an earlier generation, or from a later one that has never had a leader and that
    /// the operator has not accepted here. This generation may have acknowledged writes since that one was built.
    pub(crate) fn is_from_other_generation(&self, sender: Sender, message_type: MessageType) -> bool {
        let Some((term, index)) = sender.log_end else { return false };
        let generation = LogGeneration::from_index(index);
        let own_generation = LogGeneration::from_index(self.applied().index());
        match message_type {
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote if generation > own_generation => {
                term == generation.first_term() && self.recovery.min_log_end != sender.log_end
            }
            MessageType::MsgRequestPreVote
            | MessageType::MsgRequestVote
            | MessageType::MsgAppend
            | MessageType::MsgHeartbeat
            | MessageType::MsgSnapshot => generation < own_generation,
            _ => false,
        }
    }
}
