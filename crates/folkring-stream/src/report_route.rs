//! Sends reports straight to the leader while it is known to be reachable, and otherwise through the log's source.
//!
//! A machine log or storage relay below a follower hears nothing else from the leader. Without probes, a broken link between the
//! two would silence the machine although it has the whole log.

use folkring_role::{Context, Pacer};
use folkring_wire::{Instant, Message, NodeId, Role};

/// With more storage groups, the leader cannot afford a report from each machine, and followers or storage relays merge them.
const MAX_DIRECT_GROUP_COUNT: usize = 3;

#[derive(Default)]
pub struct ReportRoute {
    term: u64,
    leader: Option<NodeId>,
    reachable_until: Instant,
    probe_pacer: Pacer,
}

impl ReportRoute {
    pub fn observe_leader(&mut self, context: &Context, from: NodeId, term: u64, leader: NodeId) {
        if term > self.term {
            *self = Self { term, leader: Some(leader), ..Self::default() };
        }
        if (term, from) == (self.term, leader) {
            self.reachable_until = context.now + context.settings.stream_timeout() * 3 / 2;
        }
    }

    /// A node below a relay would otherwise not learn which sequencer leads.
    pub fn build_announcement(&self) -> Option<Message> {
        Some(Message::Leader { term: self.term, leader: self.leader? })
    }

    pub fn handle_link_down(&mut self, peer: NodeId) {
        if self.leader == Some(peer) {
            self.reachable_until = Instant::default();
        }
    }

    pub fn select_recipient(&mut self, context: &mut Context, upstream: Option<NodeId>) -> Option<NodeId> {
        let is_direct = context.map().layout().storage_group_count <= MAX_DIRECT_GROUP_COUNT
            || context
                .get_own_spec()
                .is_some_and(|spec| matches!(spec.role, Role::STORAGE_RELAY | Role::LogServer(_)));
        let Some(leader) = self.leader.filter(|_| is_direct && self.leader != upstream) else {
            return upstream;
        };
        if self.probe_pacer.poll_periodic(context, context.settings.stream_timeout()) {
            context.send_message(leader, Message::FindLeader);
        }
        if context.is_due(self.reachable_until) { upstream } else { Some(leader) }
    }
}
