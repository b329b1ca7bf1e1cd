//! Holds each message that makes a promise until the log is synced.

use std::collections::VecDeque;

use folkring_role::Context;
use folkring_wire::sequencer::message::SequencerMessage;
use folkring_wire::{Message, NodeId};
use raft::eraftpb::MessageType;

pub(crate) struct HeldMessage {
    pub required_write_count: u64,
    pub to: NodeId,
    pub message_type: MessageType,
    pub message: SequencerMessage,
    /// No commit waits for it, so after the sync it also waits for the next Raft tick.
    pub is_delayed: bool,
}

#[derive(Default)]
pub(crate) struct Outbox {
    held_messages: VecDeque<HeldMessage>,
    delayed_response: Option<HeldMessage>,
}

impl Outbox {
    /// Raft tolerates loss, so only the newest message per peer, type and write is kept. This merges acknowledgements, and
    /// bounds the queue while the disk is stalled.
    pub fn hold_message(&mut self, message: HeldMessage) {
        let get_key = |held: &HeldMessage| (held.required_write_count, held.to, held.message_type);
        self.held_messages.retain(|held| get_key(held) != get_key(&message));
        self.held_messages.push_back(message);
    }

    /// `write_count` writes of the log have completed.
    pub fn release_messages(&mut self, context: &mut Context, write_count: u64) {
        while let Some(held) =
            self.held_messages.pop_front_if(|held| held.required_write_count <= write_count)
        {
            if held.is_delayed {
                self.delayed_response = Some(held);
            } else {
                context.send_message(held.to, Message::Sequencer(held.message));
            }
        }
    }

    pub fn send_delayed_response(&mut self, context: &mut Context) {
        if let Some(response) = self.delayed_response.take() {
            context.send_message(response.to, Message::Sequencer(response.message));
        }
    }
}
