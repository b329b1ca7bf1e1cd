//! The locks on one shard's offers. Wait-die prevents deadlock: only an older request id waits for a lock.

use folkring_peers::record::Offer;
use rustc_hash::FxHashMap;

use super::{Message, ParticipantMessage};
use crate::leader::Effects;
use crate::store::Store;

struct Lock {
    request_id: u128,
    /// Senders and their messages, to be handled again after the unlock.
    waiters: Vec<(usize, ParticipantMessage)>,
}

#[derive(Default)]
pub struct Participant {
    locks: FxHashMap<u64, Lock>,
}

impl Participant {
    pub fn is_idle(&self) -> bool {
        self.locks.is_empty()
    }

    pub fn handle_message(
        &mut self,
        from: usize,
        offer_id: u64,
        message: ParticipantMessage,
        store: &mut Store,
        effects: &mut Effects,
    ) {
        match (&message, self.locks.get_mut(&offer_id)) {
            // The lock holder may already be acknowledged, so the stored offer may be out of date.
            (ParticipantMessage::Read(_), Some(lock)) => lock.waiters.push((from, message)),
            (&ParticipantMessage::Read(leg_id), None) => {
                effects.immediate.push_message(from, Message::Offer(leg_id, store.get_offer(offer_id)));
            }
            (&ParticipantMessage::Prepare { request_id, .. }, Some(lock)) if request_id < lock.request_id => {
                lock.waiters.push((from, message));
            }
            (&ParticipantMessage::Prepare { leg_id, request_id, version, is_vote_logged }, lock) => {
                let is_granted =
                    lock.is_none() && store.get_offer(offer_id).is_some_and(|offer| offer.version == version);
                let mut outputs = &mut effects.immediate;
                if is_granted {
                    self.locks.insert(offer_id, Lock { request_id, waiters: Vec::new() });
                }
                if is_granted && is_vote_logged {
                    effects.log.prepared_locks.push((request_id, offer_id));
                    outputs = &mut effects.after_commit;
                }
                outputs.push_message(from, Message::Vote(leg_id, is_granted));
            }
            (&ParticipantMessage::Commit(offer), _) => {
                self.unlock_offer(offer_id, Some(offer).filter(|_| from != store.shard_index), store, effects)
            }
            (ParticipantMessage::Abort, _) => self.unlock_offer(offer_id, None, store, effects),
        }
    }

    /// `changed_offer` is the new state if another shard decided it.
    fn unlock_offer(
        &mut self,
        offer_id: u64,
        changed_offer: Option<Offer>,
        store: &mut Store,
        effects: &mut Effects,
    ) {
        if let Some(offer) = changed_offer {
            store.put_offer(offer);
            effects.log.committed_offers.push(offer);
        }
        let mut waiters = self.locks.remove(&offer_id).expect("only a lock holder unlocks").waiters;
        // Reads go first, so that the next lock does not delay them again.
        waiters.sort_by_key(|(_, message)| !matches!(message, ParticipantMessage::Read(_)));
        for (from, message) in waiters {
            self.handle_message(from, offer_id, message, store, effects);
        }
    }
}
