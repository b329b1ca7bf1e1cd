//! A book with every version, which stands in for the caches and checks each decision of the certifier.

use folkring_book::{OfferId, OfferState, Rejection, Revision, StateOperation, UnixMillis};
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};

use crate::candidate::{Candidate, IdKey, Kind, Terms};
use crate::outcome::{Decision, Resolution};

#[derive(Default)]
pub struct SerialBook {
    /// Each offer's versions in ascending order.
    versions: FxHashMap<OfferId, SmallVec<[OfferState; 1]>>,
    /// By the revision of an edit: the fields that any edit has replaced up to then.
    terms: FxHashMap<Revision, Terms>,
    /// The last revision that has recorded each key.
    id_revisions: FxHashMap<IdKey, Revision>,
    revision: Revision,
}

/// Each field of `newer`, or else that of `older`.
fn merge_terms(newer: &Terms, older: &Terms) -> Terms {
    Terms(std::array::from_fn(|index| newer.0[index].clone().or_else(|| older.0[index].clone())))
}

impl SerialBook {
    pub fn new(revision: Revision) -> Self {
        Self { revision, ..Self::default() }
    }

    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// Does nothing if the book has the offer. `terms` is its state without the versions.
    pub fn insert_offer(&mut self, offer_id: OfferId, terms: OfferState) {
        let version = offer_id.post_revision();
        self.versions.entry(offer_id).or_insert(smallvec![OfferState {
            version,
            terms_version: version,
            ..terms
        }]);
    }

    /// Returns `None` before the offer's post.
    pub fn get_state(&self, offer_id: OfferId, revision: Revision) -> Option<OfferState> {
        self.versions.get(&offer_id)?.iter().rfind(|state| state.version <= revision).copied()
    }

    /// Whether any key or offer of `candidate` has been written since `revision`, in this order.
    pub fn has_writes_after(&self, candidate: &Candidate, revision: Revision) -> (bool, bool) {
        (
            candidate.id_keys.iter().any(|key| self.id_revisions.get(key) > Some(&revision)),
            candidate.offers.iter().any(|offer| self.get_newest_state(offer.offer_id).version > revision),
        )
    }

    fn get_newest_state(&self, offer_id: OfferId) -> OfferState {
        self.get_state(offer_id, self.revision).expect("a candidate names only existing offers")
    }

    fn get_terms(&self, state: &OfferState) -> Terms {
        self.terms.get(&state.terms_version).cloned().unwrap_or_default()
    }

    /// Applies `resolution`, which must be the next one.
    ///
    /// # Panics
    /// If it differs from the result of applying `candidate` to the newest states.
    pub fn verify_resolution(
        &mut self,
        candidate: &Candidate,
        resolution: &Resolution,
        log_time: UnixMillis,
    ) {
        if matches!(resolution.decision, Decision::Revalidate | Decision::Refuse) {
            return assert_eq!(resolution.revision, self.revision, "{candidate:?}");
        }
        assert!(
            !self.has_writes_after(candidate, candidate.validated_at).0,
            "an id of {candidate:?} is not absent"
        );
        let expected = self.compute_resolution(candidate, log_time);
        assert_eq!(
            *resolution,
            Resolution { inherited_terms: resolution.inherited_terms.clone(), ..expected },
            "{candidate:?}"
        );
        if let (Decision::Commit, [offer]) = (resolution.decision, &candidate.offers[..]) {
            let terms = merge_terms(&resolution.inherited_terms, &self.get_terms(&offer.state));
            let newest_terms = self.get_terms(&self.get_newest_state(offer.offer_id));
            let [terms, expected] =
                [terms, newest_terms].map(|terms| merge_terms(&candidate.replaced_terms, &terms));
            assert_eq!(terms, expected, "the terms after {candidate:?}");
            if matches!(offer.operation, StateOperation::Edit(_)) {
                self.terms.insert(resolution.revision, terms);
            }
        }
        for (offer, (_, _, state)) in candidate.offers.iter().zip(&resolution.changes) {
            let is_leg = matches!(offer.operation, StateOperation::Spend { .. });
            assert!(
                !is_leg || state.terms_version == offer.state.terms_version,
                "the price of {offer:?} is not validated"
            );
        }
        for &(offer_id, _, state) in &resolution.changes {
            self.versions.entry(offer_id).or_default().push(state);
        }
        let recorded_count = match resolution.decision {
            Decision::Commit => candidate.recorded_id_count,
            Decision::LogRejection => 1,
            _ => 0,
        };
        self.id_revisions
            .extend(candidate.id_keys[..recorded_count].iter().map(|&key| (key, resolution.revision)));
        self.revision = resolution.revision;
    }

    /// It shares no code with `resolve_candidate`, except for the book's rules.
    fn compute_resolution(&self, candidate: &Candidate, log_time: UnixMillis) -> Resolution {
        let create_resolution = |decision, revision, changes, rejection| Resolution {
            decision,
            revision,
            changes,
            rejection,
            inherited_terms: Terms::default(),
        };
        let (next_revision, mut changes) = (self.revision.next(), SmallVec::new());
        for (leg_index, offer) in (0..).zip(&candidate.offers) {
            let state = self.get_newest_state(offer.offer_id);
            match state.apply_operation(&offer.operation, next_revision, log_time) {
                Ok(None) => {}
                Ok(Some(next)) => changes.push((offer.offer_id, state.version, next)),
                Err(cause) => {
                    let (decision, revision) = match state.is_rejection_permanent(&offer.operation, &cause) {
                        true => (Decision::Reject, self.revision),
                        false => (Decision::LogRejection, next_revision),
                    };
                    let rejection = Rejection {
                        cause,
                        leg_index: matches!(offer.operation, StateOperation::Spend { .. })
                            .then_some(leg_index as u8),
                        offer_id: Some(offer.offer_id),
                        current: Some((state.version, state.remaining_quantity())),
                    };
                    return create_resolution(decision, revision, SmallVec::new(), Some(rejection));
                }
            }
        }
        let (decision, revision) = match candidate.kind {
            Kind::CheckId => (Decision::Reject, self.revision),
            Kind::Write if changes.is_empty() && candidate.id_keys.is_empty() => {
                (Decision::Skip, self.revision)
            }
            Kind::Write => (Decision::Commit, next_revision),
        };
        create_resolution(decision, revision, changes, None)
    }
}
