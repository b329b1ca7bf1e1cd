//! Drives the transactions whose request ids this shard stores.

use std::collections::hash_map::Entry;

use folkring_checker::event::Operation;
use folkring_peers::record::{Change, Offer};
use folkring_peers::rules::apply_operation;
use folkring_peers::verdict::Verdict;
use rustc_hash::FxHashMap;
use slab::Slab;

use super::{LegId, Message, ORACLE_SHARD_INDEX, ParticipantMessage};
use crate::leader::{Effects, Outputs};
use crate::store::{Decision, Store, list_offer_ids};
use crate::wire::Write;

struct Leg {
    offer_id: u64,
    offer: Option<Offer>,
    is_locked: bool,
}

struct Transaction {
    client_id: usize,
    write: Write,
    legs: Vec<Leg>,
    /// Replies in the current phase.
    reply_count: usize,
}

impl Transaction {
    /// Returns whether this reply ends the phase.
    fn count_reply(&mut self) -> bool {
        self.reply_count = (self.reply_count + 1) % self.legs.len();
        self.reply_count == 0
    }

    fn list_offers(&self) -> Vec<Offer> {
        self.legs.iter().filter_map(|leg| leg.offer).collect()
    }
}

#[derive(Default)]
pub struct Coordinator {
    transactions: Slab<Transaction>,
    /// For each request id in progress, the clients and writes of its further attempts.
    duplicates: FxHashMap<u128, Vec<(usize, Write)>>,
}

fn send_message(offer_id: u64, message: ParticipantMessage, store: &Store, outputs: &mut Outputs) {
    outputs.push_message(store.find_shard(offer_id), Message::Participant { offer_id, message });
}

impl Coordinator {
    pub fn is_idle(&self) -> bool {
        self.transactions.is_empty()
    }

    pub fn handle_write(&mut self, client_id: usize, write: Write, store: &mut Store, effects: &mut Effects) {
        if let Some(verdict) = store.find_verdict(&write) {
            return effects.after_commit.push_verdict(client_id, &write, &verdict);
        }
        match self.duplicates.entry(write.request_id) {
            Entry::Occupied(mut entry) => return entry.get_mut().push((client_id, write)),
            Entry::Vacant(entry) => entry.insert(Vec::new()),
        };
        let legs = list_offer_ids(&write.operation)
            .map(|offer_id| Leg { offer_id, offer: None, is_locked: false })
            .collect();
        let transaction_id = self.transactions.insert(Transaction { client_id, write, legs, reply_count: 0 });
        if self.transactions[transaction_id].legs.is_empty() {
            effects.immediate.push_message(ORACLE_SHARD_INDEX, Message::RequestRevision { transaction_id });
        }
        self.read_offers(transaction_id, store, effects);
    }

    /// Starts a transaction, or releases its locks and starts it again.
    fn read_offers(&mut self, transaction_id: usize, store: &Store, effects: &mut Effects) {
        for (leg_index, leg) in self.transactions[transaction_id].legs.iter_mut().enumerate() {
            if std::mem::take(&mut leg.is_locked) {
                send_message(leg.offer_id, ParticipantMessage::Abort, store, &mut effects.immediate);
            }
            let message = ParticipantMessage::Read(LegId { transaction_id, leg_index });
            send_message(leg.offer_id, message, store, &mut effects.immediate);
        }
    }

    pub fn handle_offer(
        &mut self,
        leg_id: LegId,
        offer: Option<Offer>,
        store: &mut Store,
        effects: &mut Effects,
    ) {
        let transaction = &mut self.transactions[leg_id.transaction_id];
        transaction.legs[leg_id.leg_index].offer = offer;
        if !transaction.count_reply() {
            return;
        }
        let Write { request_id, ref operation, .. } = transaction.write;
        if let Err(rejection) = apply_operation(operation, transaction.list_offers(), 0) {
            effects.immediate.push_verdict(
                transaction.client_id,
                &transaction.write,
                &Verdict::Rejected(rejection),
            );
            return self.end_transaction(leg_id.transaction_id, store, effects);
        }
        let is_vote_logged = transaction.legs.len() > 1;
        for (leg_index, Offer { offer_id, version, .. }) in transaction.list_offers().into_iter().enumerate()
        {
            let leg_id = LegId { leg_index, ..leg_id };
            let message = ParticipantMessage::Prepare { leg_id, request_id, version, is_vote_logged };
            send_message(offer_id, message, store, &mut effects.immediate);
        }
    }

    pub fn handle_vote(&mut self, leg_id: LegId, is_locked: bool, store: &Store, effects: &mut Effects) {
        let LegId { transaction_id, leg_index } = leg_id;
        let transaction = &mut self.transactions[transaction_id];
        transaction.legs[leg_index].is_locked = is_locked;
        if !transaction.count_reply() {
            return;
        }
        if transaction.legs.iter().all(|leg| leg.is_locked) {
            effects.immediate.push_message(ORACLE_SHARD_INDEX, Message::RequestRevision { transaction_id });
        } else {
            self.read_offers(transaction_id, store, effects);
        }
    }

    pub fn commit_transaction(
        &mut self,
        transaction_id: usize,
        revision: u64,
        store: &mut Store,
        effects: &mut Effects,
    ) {
        let transaction = &self.transactions[transaction_id];
        let write = &transaction.write;
        let offers = match &write.operation {
            Operation::Post(terms) => vec![store.create_offer(terms)],
            _ => transaction.list_offers(),
        };
        let offers =
            apply_operation(&write.operation, offers, revision).expect("the validated offers are locked");
        // A post holds no lock.
        for &offer in &offers[..transaction.legs.len()] {
            send_message(offer.offer_id, ParticipantMessage::Commit(offer), store, &mut effects.after_commit);
        }
        let decision = Decision::new(write, Change { revision, offers });
        effects.after_commit.push_verdict(
            transaction.client_id,
            write,
            &Verdict::Committed(decision.change.clone()),
        );
        effects.log.decisions.push(decision.clone());
        store.apply_decision(decision);
        self.end_transaction(transaction_id, store, effects);
    }

    fn end_transaction(&mut self, transaction_id: usize, store: &mut Store, effects: &mut Effects) {
        let request_id = self.transactions.remove(transaction_id).write.request_id;
        for (client_id, write) in self.duplicates.remove(&request_id).unwrap_or_default() {
            self.handle_write(client_id, write, store, effects);
        }
    }
}
