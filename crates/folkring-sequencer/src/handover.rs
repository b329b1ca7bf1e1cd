//! Passes a leader's health reports and its controller's timers to its successor.
//!
//! Handovers, and takeovers from a leader that had only stalled, can be more frequent than `replacement_delay`. If each one
//! restarted the timers, a dead node would never be replaced. So a sequencer that stops leading sends its state to the next
//! leader. The state is soft: a successor that does not receive it in time starts afresh.

use bytes::Bytes;
use folkring_consensus::Consensus;
use folkring_role::Context;
use folkring_wire::codec::{encode_value, try_decode_value};
use folkring_wire::{Instant, Message};

use crate::leader::Leader;

#[derive(Default)]
pub(crate) struct Handover {
    /// Each with the term in which it was led.
    unsent_state: Option<(u64, Bytes)>,
    pub received_state: Option<(u64, Bytes)>,
    /// Later, a leader's own observations are better than its predecessor's.
    import_deadline: Instant,
}

impl Handover {
    pub fn export_state(&mut self, context: &Context, mut leader: Leader) {
        let term = leader.term;
        let (health, controller, slot_loads) = leader.get_transferable_state();
        self.unsent_state =
            Some((term, encode_value(&(health.export_reports(context), controller, slot_loads)).into()));
    }

    pub fn poll_follower(&mut self, context: &mut Context, consensus: &Consensus) {
        self.import_deadline = context.now + context.settings.health_timeout();
        if let Some(successor) = consensus.get_leader()
            && let Some((term, state)) = self.unsent_state.take()
        {
            context.send_message(successor, Message::LeaderState { term, state });
        }
    }

    pub fn poll_leader(&mut self, context: &Context, leader: &mut Leader) {
        if let Some((term, state)) = self.received_state.take()
            && term + 1 == leader.term
            && context.now < self.import_deadline
            && let Ok((reports, received_controller, received_loads)) =
                try_decode_value::<(_, _, Vec<u32>)>(&state)
        {
            let (health, controller, slot_loads) = leader.get_transferable_state();
            health.import_reports(context, reports);
            *controller = received_controller;
            slot_loads.copy_from_slice(&received_loads);
        }
    }
}
