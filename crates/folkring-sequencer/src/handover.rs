//! Passes a leader's health reports and its controller's timers to its successor.
//!
//! Handovers can be more frequent than `replacement_delay`. If each one restarted the timers, a dead node would never
//! be replaced. The state is soft: a successor that does not receive it starts afresh, like an elected leader.

use bytes::Bytes;
use folkring_consensus::Consensus;
use folkring_role::Context;
use folkring_wire::Message;
use folkring_wire::codec::{decode_value, encode_value};

use crate::leader::Leader;

#[derive(Default)]
pub(crate) struct Handover {
    sent_term: u64,
    /// With the term of its sender.
    pub received_state: Option<(u64, Bytes)>,
}

impl Handover {
    pub fn poll(&mut self, context: &mut Context, consensus: &Consensus, leader: &mut Leader) {
        let term = leader.term;
        let (health, controller, slot_loads) = leader.get_transferable_state();
        if let Some((_, state)) =
            self.received_state.take().filter(|&(sender_term, _)| sender_term + 1 == term)
        {
            let (reports, received_controller, received_loads): (_, _, Vec<u32>) = decode_value(&state);
            health.import_reports(context, reports);
            *controller = received_controller;
            slot_loads.copy_from_slice(&received_loads);
        }
        if let Some(successor) = consensus.get_successor()
            && std::mem::replace(&mut self.sent_term, term) != term
        {
            let state = encode_value(&(health.export_reports(context), controller, slot_loads)).into();
            context.send_message(successor, Message::LeaderState { term, state });
        }
    }
}
