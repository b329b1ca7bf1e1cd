//! Verifies that each acknowledged put found the latest offer of its key, and did to it what the rules require.
//!
//! The feed carries no keys, so a key's offer is known from the results of its puts. If a key also has an unresolved
//! put, or the history is incomplete, the key may have received an offer that no result shows. The rules that need
//! its predecessor are then skipped. A history has no client references, so a put may update an offer to equal terms.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::book::{Book, Offer};
use crate::event::{Commit, OfferState, Operation, Put, Reopen, Status};
use crate::report::ViolationKind;
use crate::requests::UnresolvedWrite;
use crate::rules::{Failure, apply_put, get_offer, require};

/// A member and its `offer_key`.
type Key = (u64, String);

fn build_key(put: &Put) -> Key {
    (put.terms.member_id, put.offer_key.clone())
}

/// The member of a write that concerns a key. One replay thread verifies all such writes of a member.
pub(crate) fn get_key_owner(operation: &Operation) -> Option<u64> {
    match operation {
        Operation::Put(put) => Some(put.terms.member_id),
        Operation::Cancel { member_id, .. } | Operation::ReopenableCancel { member_id, .. } => {
            Some(*member_id)
        }
        _ => None,
    }
}

#[derive(Default)]
pub(crate) struct Keys {
    has_all_requests: bool,
    /// The offer in the result of each key's last acknowledged put.
    offer_ids: FxHashMap<Key, u64>,
    unresolved_keys: FxHashSet<Key>,
    /// The keyed offers that an acknowledged cancel with `allow_reopen` has closed.
    reopenable_offer_ids: FxHashSet<u64>,
    /// The offers that such a cancel may have closed while they had a key.
    possibly_reopenable_offer_ids: FxHashSet<u64>,
    /// The keyed offers that an acknowledged cancel without `allow_reopen` has found closed.
    late_cancel_offer_ids: FxHashSet<u64>,
    /// The offers that such a cancel may have found closed and with a key.
    possible_late_cancel_offer_ids: FxHashSet<u64>,
    /// The offers that a put has shown open.
    keyed_offer_ids: FxHashSet<u64>,
}

impl Keys {
    pub fn new(unresolved: &[UnresolvedWrite], has_all_requests: bool) -> Self {
        let mut keys = Self { has_all_requests, ..Self::default() };
        for write in unresolved {
            match write.attempt.operation {
                Operation::Put(ref put) => keys.unresolved_keys.insert(build_key(put)),
                Operation::ReopenableCancel { offer_id, .. } => {
                    keys.possibly_reopenable_offer_ids.insert(offer_id)
                }
                Operation::Cancel { offer_id, .. } => keys.possible_late_cancel_offer_ids.insert(offer_id),
                _ => false,
            };
        }
        keys
    }

    /// Call it for each acknowledged write in revision order, with the book before that write.
    pub fn verify_write(
        &mut self,
        book: &Book,
        operation: &Operation,
        commit: &Commit,
    ) -> Result<(), Failure> {
        match *operation {
            Operation::Put(ref put) => self.verify_put(book, put, commit),
            Operation::ReopenableCancel { offer_id, .. } => {
                if book.get_offer(offer_id).is_none_or(|offer| offer.status == Status::Open) {
                    self.possibly_reopenable_offer_ids.insert(offer_id);
                    self.reopenable_offer_ids.extend(self.keyed_offer_ids.get(&offer_id));
                }
                Ok(())
            }
            Operation::Cancel { offer_id, .. } => {
                if book.get_offer(offer_id).is_none_or(|offer| offer.status != Status::Open) {
                    self.possible_late_cancel_offer_ids.insert(offer_id);
                    if book.get_offer(offer_id).is_some() {
                        self.late_cancel_offer_ids.extend(self.keyed_offer_ids.get(&offer_id));
                    }
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn verify_put(&mut self, book: &Book, put: &Put, commit: &Commit) -> Result<(), Failure> {
        let Some(state) = &commit.offer else {
            return Err(Failure::Violation(ViolationKind::WrongResult, "the result has no offer".to_owned()));
        };
        let (key, offer_id) = (build_key(put), state.offer_id);
        let is_complete =
            self.has_all_requests && book.has_whole_feed && !self.unresolved_keys.contains(&key);
        let known_id = self.offer_ids.insert(key, offer_id);
        self.keyed_offer_ids.extend((state.status == Status::Open).then_some(offer_id));
        let previous_id = known_id.or(put.adopt_offer_id.filter(|_| is_complete));
        let is_created = state.version == commit.revision && book.get_offer(offer_id).is_none();
        if let Some(previous_id) = previous_id.filter(|&previous_id| previous_id != offer_id) {
            let previous = get_offer(book, previous_id)?;
            require!(
                previous.status != Status::Open,
                DuplicateKey,
                "the key's offer {previous_id} is still open"
            );
            let is_allowed = match is_complete {
                true => is_created && self.may_reopen(put, previous_id, previous),
                false => !is_created || put.reopen != Reopen::Never,
            };
            require!(
                is_allowed,
                DuplicateKey,
                "offer {offer_id} replaces the key's closed offer {previous_id}"
            );
        }
        if is_created {
            return Ok(());
        }
        require!(
            previous_id.is_some() || !is_complete,
            WrongResult,
            "offer {offer_id} never received the key"
        );
        if state.version == commit.revision {
            return Ok(());
        }
        self.verify_unchanged_offer(put, get_offer(book, offer_id)?, state)
    }

    fn verify_unchanged_offer(&self, put: &Put, offer: &Offer, state: &OfferState) -> Result<(), Failure> {
        let offer_id = state.offer_id;
        // A result has no terms or quantities of a closed offer that retention has deleted.
        let is_deleted = state.terms.is_none() && offer.status != Status::Open;
        let is_equal = offer.matches_state(state)
            || is_deleted && (offer.version, offer.status) == (state.version, state.status);
        require!(is_equal, WrongResult, "the result has {state:?}; expected {offer:?}");
        if offer.status == Status::Open {
            let expected = apply_put(offer_id, offer, put, offer.version)?;
            require!(offer.has_terms(&expected.terms), LostWrite, "offer {offer_id} has kept other terms");
        } else {
            let may_have_late_cancel =
                !self.has_all_requests || self.possible_late_cancel_offer_ids.contains(&offer_id);
            let must_reopen =
                is_reopened(put, offer, self.reopenable_offer_ids.contains(&offer_id), may_have_late_cancel);
            require!(!must_reopen, LostWrite, "the put has not reopened the key of offer {offer_id}");
        }
        Ok(())
    }

    fn may_reopen(&self, put: &Put, offer_id: u64, offer: &Offer) -> bool {
        let has_late_cancel = self.late_cancel_offer_ids.contains(&offer_id);
        is_reopened(put, offer, self.possibly_reopenable_offer_ids.contains(&offer_id), has_late_cancel)
    }
}

/// Whether `put` replaces the closed `offer`. `allows_reopen` is the field of the cancel that closed it.
fn is_reopened(put: &Put, offer: &Offer, allows_reopen: bool, has_late_cancel: bool) -> bool {
    match put.reopen {
        Reopen::Never => false,
        Reopen::UnlessCancelled => !has_late_cancel && (offer.status != Status::Cancelled || allows_reopen),
        Reopen::Always => true,
    }
}
