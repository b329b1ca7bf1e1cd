//! Compares the results of puts and of lookups by key with the committed log, which also shows the puts that no client saw.

use std::collections::{BTreeMap, HashMap};

use folkring_book::{
    Commit, CompactString, Effect, MemberId, Offer, OfferChange, OfferId, OfferStatus, Operation, Put,
    PutResult, Reopen, Revision, WriteResult,
};
use folkring_gateway::{ReadRequest, ReadResponse};

use crate::clients::CompletedRead;
use crate::committed_log::CommittedLog;
use crate::{Microseconds, Simulation};

type Key = (MemberId, CompactString);

struct KeyModel<'a> {
    log: &'a CommittedLog,
    /// The offers of each key, oldest first, each with the revision at which it received the key.
    offers: BTreeMap<Key, Vec<(Revision, OfferId)>>,
    /// The keyed offers that a cancel with `allow_reopen` has closed.
    reopenable_offer_ids: Vec<OfferId>,
    /// The first revision at which a cancel without `allow_reopen` has found each keyed offer closed.
    cancel_revisions: BTreeMap<OfferId, Revision>,
}

impl<'a> KeyModel<'a> {
    /// Requires that a key receives an offer only after its previous one has closed, and that an offer keeps its key.
    fn new(simulation: &'a Simulation) -> Self {
        let log = &simulation.cluster.log;
        let mut model = Self {
            log,
            offers: BTreeMap::new(),
            reopenable_offer_ids: Vec::new(),
            cancel_revisions: BTreeMap::new(),
        };
        for logged in &log.transactions {
            let written =
                if let [OfferChange::Whole(offer)] = &logged.changes[..] { Some(offer) } else { None };
            let Some(offer) = written.or(logged.adopted_offer.as_ref()) else { continue };
            let earlier = model.find_version(offer.offer_id, get_previous_revision(logged.revision));
            if let Some(earlier) = earlier.filter(|earlier| !earlier.offer_key.is_empty()) {
                assert_eq!(offer.offer_key, earlier.offer_key, "revision {} changed a key", logged.revision);
            } else if !offer.offer_key.is_empty() {
                let key = (offer.member_id, offer.offer_key.clone());
                let previous = model.find_offer(&key, logged.revision);
                let is_valid =
                    previous.is_none_or(|previous| previous.status != OfferStatus::Open && earlier.is_none());
                assert!(is_valid, "{offer:?} has received the key of {previous:?}");
                model.offers.entry(key).or_default().push((logged.revision, offer.offer_id));
            }
        }
        for state in &simulation.clients.requests {
            if let Operation::ReopenableCancel { offer_id, .. } = state.request.operation
                && let Some(offer) = log.find_offer(offer_id).filter(|offer| !offer.offer_key.is_empty())
                && let Some(logged) = log.find_transaction(offer.version)
                && logged.request_key == Some(state.request.compute_key())
            {
                model.reopenable_offer_ids.push(offer_id);
            }
        }
        let cancels = HashMap::<_, _>::from_iter(simulation.clients.requests.iter().filter_map(|state| {
            let Operation::Cancel { offer_id, .. } = state.request.operation else { return None };
            Some((state.request.compute_key(), offer_id))
        }));
        for logged in
            log.transactions.iter().filter(|logged| logged.changes.is_empty() && !logged.is_rejection)
        {
            if let Some(&offer_id) = logged.request_key.and_then(|key| cancels.get(&key))
                && model
                    .find_version(offer_id, logged.revision)
                    .is_some_and(|offer| !offer.offer_key.is_empty())
            {
                model.cancel_revisions.entry(offer_id).or_insert(logged.revision);
            }
        }
        model
    }

    fn find_version(&self, offer_id: OfferId, revision: Revision) -> Option<&'a Offer> {
        self.log.offers.get(&offer_id)?.iter().rfind(|offer| offer.version <= revision)
    }

    fn find_offer(&self, key: &Key, revision: Revision) -> Option<&'a Offer> {
        let &(_, offer_id) = self.offers.get(key)?.iter().rfind(|entry| entry.0 <= revision)?;
        self.find_version(offer_id, revision)
    }

    /// Returns the result of `put` directly after `revision`, and the offer that it finds.
    fn predict_result(&self, put: &Put, revision: Revision) -> (PutResult, Option<&'a Offer>) {
        let (terms, keyed) =
            (&put.terms, self.find_offer(&(put.terms.member_id, put.offer_key.clone()), revision));
        let Some(offer) = keyed.or_else(|| self.find_version(put.adopt_offer_id?, revision)) else {
            assert_eq!(put.adopt_offer_id, None, "{put:?} has succeeded without its offer");
            return (PutResult::Created, None);
        };
        let is_cancelled = offer.status == OfferStatus::Cancelled
            && !self.reopenable_offer_ids.contains(&offer.offer_id)
            || self
                .cancel_revisions
                .get(&offer.offer_id)
                .is_some_and(|&cancelled_at| cancelled_at <= revision);
        let quantity = if put.quantity_is_remaining { offer.remaining_quantity() } else { offer.quantity };
        let is_equal = (
            quantity,
            &offer.wants,
            offer.lot_size,
            offer.minimum_fill,
            offer.expires_at,
            &offer.client_reference,
        ) == (
            terms.quantity,
            &terms.wants,
            terms.lot_size,
            terms.minimum_fill,
            terms.expires_at,
            &terms.client_reference,
        );
        let put_result = match (offer.status, put.reopen) {
            (OfferStatus::Open, _) if is_equal && keyed.is_some() => PutResult::Unchanged,
            (OfferStatus::Open, _) => PutResult::Updated,
            (_, Reopen::Always) => PutResult::Created,
            (_, Reopen::UnlessCancelled) if !is_cancelled => PutResult::Created,
            _ => PutResult::Closed,
        };
        (put_result, Some(offer))
    }
}

fn get_previous_revision(revision: Revision) -> Revision {
    Revision(revision.0 - 1)
}

impl Simulation {
    pub(super) fn verify_keys(&self) {
        let model = KeyModel::new(self);
        for state in &self.clients.requests {
            let Operation::Put(put) = &state.request.operation else { continue };
            for attempt in &state.attempts {
                match &attempt.result {
                    Some((WriteResult::Committed(commit), received_at)) => {
                        self.verify_put(&model, put, commit, *received_at)
                    }
                    Some((WriteResult::ValidPut { revision, put_result, .. }, _)) => {
                        assert!(
                            *revision >= self.find_last_acknowledged_revision(attempt.sent_at),
                            "{put:?} is stale"
                        );
                        let (expected, found) = model.predict_result(put, *revision);
                        // A dry run treats a due offer as expired.
                        let may_be_due = found.is_some_and(|offer| offer.expires_at.is_some());
                        assert!(
                            *put_result == expected || may_be_due,
                            "{put:?} gave {put_result:?} at {revision}"
                        );
                    }
                    _ => {}
                }
            }
        }
        self.clients.reads.iter().for_each(|read| self.verify_key_lookup(&model, read));
    }

    fn verify_put(&self, model: &KeyModel, put: &Put, commit: &Commit, received_at: Microseconds) {
        let (expected_result, _) = model.predict_result(put, get_previous_revision(commit.revision));
        let logged = model.find_offer(&(put.terms.member_id, put.offer_key.clone()), commit.revision);
        let logged = logged.unwrap_or_else(|| panic!("the log lacks the key of {put:?}"));
        let mut expected = Offer { offer_key: put.offer_key.clone(), ..logged.clone() };
        if expected_result != PutResult::Closed {
            expected.client_reference = put.terms.client_reference.clone();
        } else if matches!(&commit.effect, Effect::Put(_, offer) if offer.wants.is_empty())
            && self.has_passed_retention(logged, received_at)
        {
            let Offer { offer_id, version, member_id, status, offer_key, .. } = expected;
            expected = Offer { offer_id, version, member_id, status, offer_key, ..Offer::default() };
        }
        assert_eq!(
            commit.effect,
            Effect::Put(expected_result, expected),
            "{put:?} at revision {}",
            commit.revision
        );
    }

    fn verify_key_lookup(&self, model: &KeyModel, read: &CompletedRead) {
        let (ReadRequest::Key { member_id, offer_key }, Ok(ReadResponse::Key { revision, offer })) =
            (&read.request, &read.result)
        else {
            return;
        };
        assert!(
            *revision >= self.find_last_acknowledged_revision(read.sent_at),
            "lookup {} is stale",
            read.read_id
        );
        assert_eq!(
            offer.map(|offer| (offer.offer_id, offer.version, offer.status)),
            (model.find_offer(&(*member_id, offer_key.clone()), *revision)).map(|offer| (
                offer.offer_id,
                offer.version,
                offer.status
            )),
            "lookup {} differs from the log",
            read.read_id
        );
    }
}
