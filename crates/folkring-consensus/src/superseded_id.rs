//! A sequencer that starts from a copy of its disk that is older than its last rebuild.
//!
//! A rebuild gives a sequencer a new Raft id, so the copy has an id that no quorum counts. With a leader, the sequencer
//! would rejoin as a learner, but after a restart of all three voters an election needs its vote. The copy proves a
//! rollback, which is the fault that the quorum rule tolerates in a recovering voter. So the sequencer adopts its
//! current id and keeps recovering. An empty disk proves no rollback, and another voter's may then be the old one.

use std::sync::Arc;

use folkring_role::Context;
use folkring_wire::Message;
use folkring_wire::sequencer::membership::{Membership, RaftId};
use folkring_wire::sequencer::message::{Body, Sender};

use crate::Consensus;

/// The voter that has replaced `raft_id` on the same node.
fn find_successor(membership: &Membership, raft_id: RaftId) -> Option<RaftId> {
    let successor = membership.voters.iter().find(|voter| voter.node_id() == raft_id.node_id());
    successor.copied().filter(|_| !membership.list_members().any(|member| member == raft_id))
}

impl Consensus {
    /// Sends the membership to a sequencer that takes itself for a voter under a superseded id.
    pub(crate) fn report_superseded_id(&self, context: &mut Context, sender: Sender) {
        if sender.log_end.is_some() && find_successor(&self.membership, sender.raft_id).is_some() {
            let body = Body::Membership {
                index: self.applied().membership_index,
                membership: self.membership.clone(),
            };
            let to = sender.raft_id.node_id();
            context.send_message(to, Message::Sequencer(self.build_message(context, to, body)));
        }
    }

    /// `membership` was committed at log index `index`.
    pub(crate) fn adopt_successor_id(
        &mut self,
        context: &mut Context,
        index: u64,
        membership: Arc<Membership>,
    ) {
        let is_rolled_back = self.is_recovering()
            && self.membership.is_voter(self.raft_id())
            && self.applied().membership_index < index;
        if let Some(successor) = find_successor(&membership, self.raft_id()).filter(|_| is_rolled_back) {
            tracing::warn!(?successor, "this sequencer's disk is older than its last rebuild");
            context.count_event("sequencer_successor_ids_adopted");
            self.set_raft_id(context, successor);
        }
    }

    pub(crate) fn set_raft_id(&mut self, context: &mut Context, raft_id: RaftId) {
        self.raft.id = raft_id.0;
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        self.install_membership();
        self.collect_output(context);
    }
}
