//! A book that executes one request at a time and forgets nothing. It checks each verdict and each transaction.

use std::collections::BTreeMap;

use folkring_book::{OfferId, OfferState, OfferStatus, Rejection, Revision, StateOperation, UnixMillis};
use folkring_keys::{Patch, Verdict};
use folkring_wire::batch::{Detail, LoggedRequest, Transaction};
use folkring_wire::certification::CandidateOffer;

/// The identity and the wants.
pub type Terms = [Vec<u8>; 2];

#[derive(Clone, Debug, PartialEq)]
pub struct Offer {
    pub state: OfferState,
    pub terms: Terms,
}

#[derive(Clone, Debug)]
pub enum Kind {
    Post(Terms),
    Edit([Option<Vec<u8>>; 2]),
    Put { key: u32, terms: Terms },
    OwnerFill,
    Cancel,
    CloseOffers,
    Loop,
    Reject { rejection: Rejection, is_permanent: bool },
}

#[derive(Clone, Debug)]
pub struct Request {
    /// With the revision at which it was absent.
    pub id: Option<(LoggedRequest, Revision)>,
    pub kind: Kind,
    pub offers: Vec<CandidateOffer>,
}

#[derive(Default)]
pub struct SerialBook {
    pub revision: Revision,
    /// Every version of each offer.
    pub offers: BTreeMap<OfferId, Vec<Offer>>,
    /// By fingerprint.
    pub ids: BTreeMap<u32, Revision>,
    /// The offers that each key has had, which are in the order of their posts.
    keys: BTreeMap<u32, Vec<OfferId>>,
}

impl SerialBook {
    pub fn get_offer(&self, offer_id: OfferId, revision: Revision) -> &Offer {
        self.offers[&offer_id].iter().rfind(|offer| offer.state.version <= revision).unwrap()
    }

    fn get_newest_offer(&self, offer_id: OfferId) -> &Offer {
        self.get_offer(offer_id, self.revision)
    }

    pub fn find_keyed_offer(&self, key: u32, revision: Revision) -> Option<OfferId> {
        self.keys.get(&key)?.iter().copied().rfind(|offer_id| offer_id.post_revision() <= revision)
    }

    /// Returns each changed offer after `request`, or the rejection with whether it is permanent.
    fn execute_request(
        &self,
        request: &Request,
        time: UnixMillis,
    ) -> Result<Vec<(OfferId, Offer)>, (Rejection, bool)> {
        if let Kind::Reject { rejection, is_permanent } = &request.kind {
            return Err((rejection.clone(), *is_permanent));
        }
        let (revision, mut changes) = (self.revision.next(), Vec::new());
        for (index, &CandidateOffer { mut offer_id, state, mut operation, .. }) in
            request.offers.iter().enumerate()
        {
            let mut offer = match operation {
                StateOperation::Post => {
                    offer_id = OfferId::new(revision, request.id.unwrap().0.slot);
                    Offer { state, terms: Terms::default() }
                }
                _ => self.get_newest_offer(offer_id).clone(),
            };
            let terms = match &request.kind {
                Kind::Post(terms) | Kind::Put { terms, .. } => terms.clone(),
                Kind::Edit(fields) => {
                    [0, 1].map(|index| fields[index].clone().unwrap_or(offer.terms[index].clone()))
                }
                _ => offer.terms.clone(),
            };
            if let StateOperation::Put(put) = &mut operation {
                put.has_other_body = terms != offer.terms;
            }
            match offer.state.apply_operation(&operation, revision, time) {
                Ok(None) => {}
                Ok(Some(state)) => {
                    offer = Offer { state, terms };
                    changes.push((offer_id, offer));
                }
                Err(cause) => {
                    let is_permanent = offer.state.is_rejection_permanent(&operation, &cause);
                    let rejection = Rejection::new(cause).with_offer(offer_id).with_state(&offer.state);
                    let is_leg = matches!(request.kind, Kind::Loop);
                    return Err((if is_leg { rejection.with_leg(index) } else { rejection }, is_permanent));
                }
            }
        }
        Ok(changes)
    }

    /// Takes the transaction of `request` from `log`, if it has one.
    pub fn verify_verdict<'a>(
        &mut self,
        request: &Request,
        verdict: &Verdict,
        log: &mut impl Iterator<Item = Transaction<'a>>,
        log_time: UnixMillis,
    ) {
        let id = request.id.map(|(id, _)| id);
        if matches!(verdict, Verdict::Committed { .. } | Verdict::Rejected(_)) {
            assert!(id.is_none_or(|id| !self.ids.contains_key(&id.fingerprint)), "the id has a result");
            self.verify_key(request);
        }
        match verdict {
            Verdict::Committed { revision, patch } => {
                let changes = self.execute_request(request, log_time).unwrap();
                self.verify_patch(request, patch, &changes);
                if id.is_some() || !changes.is_empty() {
                    if let (Kind::Put { key, .. }, StateOperation::Post) = (
                        &request.kind,
                        request.offers.first().map_or(StateOperation::Cancel, |offer| offer.operation),
                    ) {
                        self.keys.entry(*key).or_default().push(changes[0].0);
                    }
                    self.apply_transaction(&log.next().unwrap(), id, changes);
                }
                assert_eq!(*revision, self.revision);
            }
            Verdict::Rejected(rejection) => {
                // No rejection may depend on the time.
                let (expected, is_permanent) = self.execute_request(request, 0).unwrap_err();
                assert_eq!(*rejection, expected);
                if !is_permanent {
                    let transaction = log.next().unwrap();
                    assert_eq!(transaction.detail, Detail::Rejection(Box::new(expected)));
                    self.apply_transaction(&transaction, id, Vec::new());
                }
            }
            Verdict::Revalidate { min_revision } if *min_revision > self.revision => {
                let transaction = log.next().unwrap();
                let offer_id = transaction.changes[0].offer_id;
                let mut offer = self.get_newest_offer(offer_id).clone();
                assert!(offer.state.is_open() && offer.state.is_due_to_expire(log_time));
                (offer.state.version, offer.state.status) = (*min_revision, OfferStatus::Expired);
                self.apply_transaction(&transaction, None, vec![(offer_id, offer)]);
            }
            _ => {}
        }
    }

    /// A put has a result only if its key still names the offer that it found, and that offer is still open or closed.
    fn verify_key(&self, request: &Request) {
        let (Kind::Put { key, .. }, [offer]) = (&request.kind, &request.offers[..]) else { return };
        let found_id = self.find_keyed_offer(*key, self.revision);
        assert_eq!(found_id, self.find_keyed_offer(*key, offer.validated_at));
        if offer.operation != StateOperation::Post {
            assert_eq!(self.get_newest_offer(offer.offer_id).state.is_open(), offer.state.is_open());
        }
    }

    /// The proxy must be able to build the result from its validation and `patch`.
    fn verify_patch(&self, request: &Request, patch: &Patch, changes: &[(OfferId, Offer)]) {
        let existing_offers = request.offers.iter().filter(|offer| offer.operation != StateOperation::Post);
        let newest_states = existing_offers.clone().map(|offer| self.get_newest_offer(offer.offer_id).state);
        if let Kind::Loop = request.kind {
            let terms_versions = request.offers.iter().map(|offer| offer.state.terms_version);
            assert!(
                newest_states.clone().map(|state| state.terms_version).eq(terms_versions),
                "the price is unchecked"
            );
        }
        match (patch, &request.kind) {
            (Patch::None, Kind::CloseOffers) => {}
            (Patch::None, _) => assert!(newest_states.eq(existing_offers.map(|offer| offer.state))),
            (Patch::Versions(versions), _) => {
                assert!(newest_states.map(|state| state.version).eq(versions.clone()))
            }
            (Patch::Offer { state, terms }, kind) => {
                let CandidateOffer { offer_id, validated_at, .. } = request.offers[0];
                let expected = changes.first().map_or(self.get_newest_offer(offer_id), |(_, offer)| offer);
                assert_eq!(*state, expected.state);
                for (index, inherited) in [terms.identity, terms.wants].into_iter().enumerate() {
                    let own = match kind {
                        Kind::Put { terms, .. } => Some(&terms[index]),
                        Kind::Edit(fields) => fields[index].as_ref(),
                        _ => None,
                    };
                    let validated = own.unwrap_or(&self.get_offer(offer_id, validated_at).terms[index]);
                    assert_eq!(inherited.unwrap_or(validated), expected.terms[index]);
                }
            }
        }
    }

    fn apply_transaction(
        &mut self,
        transaction: &Transaction,
        id: Option<LoggedRequest>,
        changes: Vec<(OfferId, Offer)>,
    ) {
        self.revision = self.revision.next();
        assert_eq!((transaction.revision, transaction.request), (self.revision, id));
        assert_eq!(transaction.changes.len(), changes.len());
        self.ids.extend(id.map(|id| (id.fingerprint, self.revision)));
        for (offer_id, offer) in changes {
            let change = transaction.changes.iter().find(|change| change.offer_id == offer_id).unwrap();
            let versions = self.offers.entry(offer_id).or_default();
            let OfferState { quantity, filled_quantity, status, .. } = offer.state;
            assert_eq!(
                (change.previous_version, change.quantity, change.filled_quantity, change.status),
                (
                    versions.last().map_or(Revision(0), |last| last.state.version),
                    quantity,
                    filled_quantity,
                    status
                )
            );
            if offer.state.terms_version == self.revision {
                let Detail::Terms(logged) = transaction.detail else {
                    panic!("{transaction:?} lacks the terms")
                };
                let terms = [logged.identity.to_vec(), logged.wants.to_vec()];
                assert_eq!(Offer { state: logged.build_state(self.revision, change), terms }, offer);
            }
            versions.push(offer);
        }
    }
}
