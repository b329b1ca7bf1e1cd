//! Which sequencer leads, as far as a proxy or relay knows.

use folkring_role::{Context, Pacer};
use folkring_wire::{Message, NodeId, Role};

#[derive(Default)]
pub struct LeaderTracker {
    term: u64,
    leader: Option<NodeId>,
    search_pacer: Pacer,
    /// The known leader is unresponsive, so an announcement of any term is better than none.
    is_searching: bool,
}

impl LeaderTracker {
    pub fn leader(&self) -> Option<NodeId> {
        self.leader
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    /// Records an announcement, and returns whether it names another leader or term than before.
    pub fn observe_leader(&mut self, term: u64, leader: NodeId) -> bool {
        let is_known = (term, Some(leader)) == (self.term, self.leader);
        let is_accepted = !is_known && (term > self.term || self.is_searching);
        if is_accepted {
            (self.term, self.leader) = (term, Some(leader));
        }
        self.is_searching = false;
        is_accepted
    }

    /// Asks every sequencer, at a limited rate. Call it on each poll while the leader is unresponsive.
    pub fn search_leader(&mut self, context: &mut Context) {
        if self.search_pacer.poll_periodic(context, context.settings.stream_heartbeat() * 2) {
            self.is_searching = true;
            for sequencer in context.map().clone().list_nodes(Role::Sequencer) {
                context.send_message(sequencer, Message::FindLeader);
            }
        }
    }
}
