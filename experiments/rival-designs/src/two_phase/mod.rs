//! The sharded design with one replicated log per shard and two-phase commit.
//!
//! 1. The coordinator reads the offers and validates, so that a stale proposal takes no lock and no fsync.
//! 2. Participants lock the offers that are unchanged, and vote once the locks are durable.
//! 3. Shard 0 assigns the revision, as a timestamp oracle does; feeds need one order across shards.
//! 4. The coordinator logs its decision, and acknowledges once that is durable.
//! 5. Participants apply it and unlock.
//!
//! A trader's write is coordinated by its offer's shard, and needs no durable vote.

mod coordinator;
mod participant;

use folkring_peers::record::Offer;
use serde::{Deserialize, Serialize};

use crate::leader::{Effects, StateMachine};
use crate::store::Store;
use crate::wire::Write;

const ORACLE_SHARD_INDEX: usize = 0;

/// Names one offer of one transaction to its coordinator.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LegId {
    transaction_id: usize,
    leg_index: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ParticipantMessage {
    Read(LegId),
    Prepare { leg_id: LegId, request_id: u128, version: u64, is_vote_logged: bool },
    Commit(Offer),
    Abort,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    Participant { offer_id: u64, message: ParticipantMessage },
    Offer(LegId, Option<Offer>),
    Vote(LegId, bool),
    RequestRevision { transaction_id: usize },
    Revision { transaction_id: usize, revision: u64 },
}

pub struct Shard {
    store: Store,
    coordinator: coordinator::Coordinator,
    participant: participant::Participant,
    last_assigned_revision: u64,
}

impl Shard {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            coordinator: Default::default(),
            participant: Default::default(),
            last_assigned_revision: 0,
        }
    }
}

impl StateMachine for Shard {
    fn handle_write(&mut self, client_id: usize, write: Write, effects: &mut Effects) {
        self.coordinator.handle_write(client_id, write, &mut self.store, effects);
    }

    fn handle_message(&mut self, from: usize, message: Message, effects: &mut Effects) {
        let Self { store, coordinator, participant, last_assigned_revision } = self;
        match message {
            Message::Participant { offer_id, message } => {
                participant.handle_message(from, offer_id, message, store, effects)
            }
            Message::Offer(leg_id, offer) => coordinator.handle_offer(leg_id, offer, store, effects),
            Message::Vote(leg_id, is_locked) => coordinator.handle_vote(leg_id, is_locked, store, effects),
            Message::RequestRevision { transaction_id } => {
                *last_assigned_revision += 1;
                effects.immediate.push_message(
                    from,
                    Message::Revision { transaction_id, revision: *last_assigned_revision },
                );
            }
            Message::Revision { transaction_id, revision } => {
                coordinator.commit_transaction(transaction_id, revision, store, effects)
            }
        }
    }

    fn get_idle_store(&self) -> Option<&Store> {
        (self.coordinator.is_idle() && self.participant.is_idle()).then_some(&self.store)
    }
}
