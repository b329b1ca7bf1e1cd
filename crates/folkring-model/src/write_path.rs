//! The write path: filter, validate, certify, commit and acknowledge, with retries and leader changes.
//!
//! Requests contend for one offer, whose shard differs from the shard that stores their ids. A gateway or
//! replica may lag by any amount, so a step chooses the revision that it has applied, and clients may retry
//! without limit. One log entry decides a whole loop, so its other legs add no behaviour. Raft is abstracted
//! to a log whose uncommitted suffix a new leader may lose. Slot moves, expiry and cancel-all are omitted.

use stateright::{Model, Property};

const INITIAL_QUANTITY: u8 = 3;
/// An owner's fill exceeds the initial quantity, so it is valid only after the edit.
const OWNER_FILL_QUANTITY: u8 = 4;
const EDITED_QUANTITY: u8 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// The gateway does not reject a proposal whose own id superseded the named version.
    FilterChecksId,
    /// The gateway rejects only if it saw every write since the named version.
    FilterSawEveryWrite,
    /// A replica's rejection needs an id check at a revision no older than the conflicting write.
    IdCheckedAfterConflict,
    /// A replica that lags behind the named version does not reject it.
    LaggingReplicaWaits,
    /// A rejection whose cause can disappear is committed under its id.
    ReversibleRejectionLogged,
    /// The leader looks up the request id in its window, before the offer.
    CertifierChecksId,
    CertifierChecksOffer,
    /// A validation older than the window is repeated.
    OldValidationRepeated,
    /// A new leader's window starts after its inherited uncommitted entries.
    FloorCoversInheritedEntries,
    /// A verdict that depends on an uncommitted entry waits for its commit.
    VerdictWaitsForCommit,
    /// A waiting verdict becomes unknown when leadership changes.
    VerdictEndsWithTerm,
    /// An acknowledgement waits until every touched shard is durable.
    AcknowledgementWaitsForShards,
    /// So does the answer to a duplicate.
    DuplicateWaitsForShards,
}

impl Guard {
    pub const ALL: [Self; 13] = [
        Self::FilterChecksId,
        Self::FilterSawEveryWrite,
        Self::IdCheckedAfterConflict,
        Self::LaggingReplicaWaits,
        Self::ReversibleRejectionLogged,
        Self::CertifierChecksId,
        Self::CertifierChecksOffer,
        Self::OldValidationRepeated,
        Self::FloorCoversInheritedEntries,
        Self::VerdictWaitsForCommit,
        Self::VerdictEndsWithTerm,
        Self::AcknowledgementWaitsForShards,
        Self::DuplicateWaitsForShards,
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    ExactLoop { version: usize },
    SameTermsLoop { version: usize },
    Cancel,
    Edit,
    OwnerFill,
}

/// A request's id is its index in `requests`.
#[derive(Clone, Copy, Debug)]
pub struct WritePathModel {
    pub requests: &'static [Request],
    pub removed_guard: Option<Guard>,
}

#[derive(Clone, Copy, Default)]
struct Offer {
    version: usize,
    terms_version: usize,
    quantity: u8,
    filled_quantity: u8,
    is_closed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Validity {
    Valid,
    /// Invalid in this and every later state.
    Superseded,
    ReversiblyInvalid,
    FutureVersion,
}

impl Offer {
    fn validate_request(&self, request: Request) -> Validity {
        match request {
            Request::Cancel => Validity::Valid,
            Request::ExactLoop { version } | Request::SameTermsLoop { version } if version > self.version => {
                Validity::FutureVersion
            }
            _ if self.is_closed => Validity::Superseded,
            Request::ExactLoop { version } if version < self.version => Validity::Superseded,
            Request::SameTermsLoop { version } if version < self.terms_version => Validity::Superseded,
            Request::OwnerFill if self.filled_quantity + OWNER_FILL_QUANTITY > self.quantity => {
                Validity::ReversiblyInvalid
            }
            _ => Validity::Valid,
        }
    }

    fn apply_request(&mut self, request: Request, revision: usize) {
        match request {
            Request::Cancel if self.is_closed => return,
            Request::Cancel => self.is_closed = true,
            Request::Edit => (self.quantity, self.terms_version) = (EDITED_QUANTITY, revision),
            Request::OwnerFill => self.filled_quantity += OWNER_FILL_QUANTITY,
            Request::ExactLoop { .. } | Request::SameTermsLoop { .. } => self.filled_quantity += 1,
        }
        self.version = revision;
        self.is_closed |= self.filled_quantity >= self.quantity;
    }
}

/// An entry with `is_applied` false is a logged rejection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Entry {
    id: usize,
    is_applied: bool,
}

/// A result that may be released once `revision` is committed and, if `needs_shards`, durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Verdict {
    result: Entry,
    revision: usize,
    needs_shards: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Revision `r` is at index `r - 1`. The offer was posted at revision 0.
    log: Vec<Entry>,
    commit_revision: usize,
    /// The leader's window holds the entries after this revision.
    window_start: usize,
    /// The leader accepts validations at or after this revision.
    window_floor: usize,
    /// The revision that a majority of each touched shard has synced.
    durable_revision: usize,
    /// Verdicts do not affect each other, so the model follows an arbitrary one until its release.
    waiting_verdict: Option<Verdict>,
    released_verdict: Option<Verdict>,
}

impl State {
    /// Finds the entry of `id` in the revisions `after_revision + 1..=last_revision`.
    fn find_entry(&self, id: usize, after_revision: usize, last_revision: usize) -> Option<(usize, Entry)> {
        (1..=last_revision)
            .zip(self.log.iter().copied())
            .skip(after_revision)
            .find(|(_, entry)| entry.id == id)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// An attempt at a gateway that has seen the revisions `after_revision + 1..=last_revision`.
    Filter {
        id: usize,
        after_revision: usize,
        last_revision: usize,
    },
    /// An attempt that the replicas of the offer and of the id validate at these revisions.
    Submit {
        id: usize,
        offer_revision: usize,
        id_revision: usize,
    },
    CommitEntry,
    SyncShards,
    EvictWindowEntry,
    ChangeLeader {
        log_length: usize,
    },
    ReleaseVerdict,
    DropVerdict,
}

impl WritePathModel {
    fn has_guard(&self, guard: Guard) -> bool {
        self.removed_guard != Some(guard)
    }

    fn compute_offer(&self, log: &[Entry]) -> Offer {
        let mut offer = Offer { quantity: INITIAL_QUANTITY, ..Offer::default() };
        for (revision, entry) in (1..).zip(log).filter(|(_, entry)| entry.is_applied) {
            offer.apply_request(self.requests[entry.id], revision);
        }
        offer
    }

    fn create_verdict(&self, (revision, result): (usize, Entry), guard: Guard) -> Verdict {
        Verdict { result, revision, needs_shards: self.has_guard(guard) }
    }

    fn filter_request(
        &self,
        state: &State,
        id: usize,
        after_revision: usize,
        last_revision: usize,
    ) -> Option<Verdict> {
        let (Request::ExactLoop { version } | Request::SameTermsLoop { version }) = self.requests[id] else {
            return None;
        };
        let offer = self.compute_offer(&state.log[..last_revision]);
        let is_rejected = offer.version > after_revision
            && offer.validate_request(self.requests[id]) == Validity::Superseded
            && (after_revision <= version || !self.has_guard(Guard::FilterSawEveryWrite))
            && (state.find_entry(id, after_revision, last_revision).is_none()
                || !self.has_guard(Guard::FilterChecksId));
        is_rejected.then(|| create_rejection(id, &offer))
    }

    /// Returns `None` if the validation must be repeated.
    fn submit_request(
        &self,
        state: &mut State,
        id: usize,
        offer_revision: usize,
        id_revision: usize,
    ) -> Option<Verdict> {
        if let Some(original) = state.find_entry(id, 0, id_revision) {
            return Some(self.create_verdict(original, Guard::DuplicateWaitsForShards));
        }
        let offer = self.compute_offer(&state.log[..offer_revision]);
        match offer.validate_request(self.requests[id]) {
            Validity::FutureVersion if self.has_guard(Guard::LaggingReplicaWaits) => None,
            Validity::Superseded
                if id_revision < offer.version && self.has_guard(Guard::IdCheckedAfterConflict) =>
            {
                None
            }
            Validity::FutureVersion | Validity::Superseded => Some(create_rejection(id, &offer)),
            Validity::Valid | Validity::ReversiblyInvalid => {
                self.certify_request(state, id, offer_revision, id_revision)
            }
        }
    }

    fn certify_request(
        &self,
        state: &mut State,
        id: usize,
        offer_revision: usize,
        id_revision: usize,
    ) -> Option<Verdict> {
        if offer_revision.min(id_revision) < state.window_floor
            && self.has_guard(Guard::OldValidationRepeated)
        {
            return None;
        }
        if self.has_guard(Guard::CertifierChecksId)
            && let Some(original) = state.find_entry(id, state.window_start, state.log.len())
        {
            return Some(self.create_verdict(original, Guard::DuplicateWaitsForShards));
        }
        let mut offer = self.compute_offer(&state.log);
        if offer.version <= state.window_start || !self.has_guard(Guard::CertifierChecksOffer) {
            offer = self.compute_offer(&state.log[..offer_revision]);
        }
        let entry = match offer.validate_request(self.requests[id]) {
            Validity::Valid => Entry { id, is_applied: true },
            Validity::ReversiblyInvalid if self.has_guard(Guard::ReversibleRejectionLogged) => {
                Entry { id, is_applied: false }
            }
            _ => return Some(create_rejection(id, &offer)),
        };
        state.log.push(entry);
        Some(self.create_verdict((state.log.len(), entry), Guard::AcknowledgementWaitsForShards))
    }

    fn is_log_valid(&self, log: &[Entry]) -> bool {
        log.iter().enumerate().filter(|(_, entry)| entry.is_applied).all(|(index, entry)| {
            self.compute_offer(&log[..index]).validate_request(self.requests[entry.id]) == Validity::Valid
        })
    }
}

/// A rejection that depends on the write that produced `offer`.
fn create_rejection(id: usize, offer: &Offer) -> Verdict {
    Verdict { result: Entry { id, is_applied: false }, revision: offer.version, needs_shards: false }
}

impl Model for WritePathModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (commit_revision, log_length) = (state.commit_revision, state.log.len());
        for id in 0..self.requests.len() {
            for last_revision in 0..=commit_revision {
                actions.extend((0..last_revision).map(|after_revision| Action::Filter {
                    id,
                    after_revision,
                    last_revision,
                }));
                actions.extend((0..=commit_revision).map(|id_revision| Action::Submit {
                    id,
                    offer_revision: last_revision,
                    id_revision,
                }));
            }
        }
        actions.extend((commit_revision < log_length).then_some(Action::CommitEntry));
        actions.extend((state.durable_revision < commit_revision).then_some(Action::SyncShards));
        actions.extend((state.window_start < log_length).then_some(Action::EvictWindowEntry));
        actions.extend((commit_revision..=log_length).map(|log_length| Action::ChangeLeader { log_length }));
        if let Some(verdict) = state.waiting_verdict {
            actions.push(Action::DropVerdict);
            let is_committed =
                verdict.revision <= commit_revision || !self.has_guard(Guard::VerdictWaitsForCommit);
            let is_durable = verdict.revision <= state.durable_revision || !verdict.needs_shards;
            actions.extend((is_committed && is_durable).then_some(Action::ReleaseVerdict));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let mut verdict = None;
        match action {
            Action::Filter { id, after_revision, last_revision } => {
                verdict = self.filter_request(&state, id, after_revision, last_revision)
            }
            Action::Submit { id, offer_revision, id_revision } => {
                verdict = self.submit_request(&mut state, id, offer_revision, id_revision);
            }
            Action::CommitEntry => state.commit_revision += 1,
            Action::SyncShards => state.durable_revision += 1,
            Action::EvictWindowEntry => {
                state.window_start += 1;
                state.window_floor = state.window_start;
            }
            Action::ChangeLeader { log_length } => {
                state.log.truncate(log_length);
                state.window_start = log_length;
                let is_covered = self.has_guard(Guard::FloorCoversInheritedEntries);
                state.window_floor = if is_covered { log_length } else { state.commit_revision };
                if self.has_guard(Guard::VerdictEndsWithTerm) {
                    state.waiting_verdict = None;
                }
            }
            Action::DropVerdict => state.waiting_verdict = None,
            Action::ReleaseVerdict => state.released_verdict = state.waiting_verdict.take(),
        }
        if state.released_verdict.is_none() {
            state.waiting_verdict = state.waiting_verdict.or(verdict);
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("every committed write is valid in log order", |model: &Self, state: &State| {
                model.is_log_valid(&state.log[..state.commit_revision])
            }),
            Property::always("an id commits at most once", |_, state: &State| {
                (0..state.commit_revision)
                    .all(|index| state.find_entry(state.log[index].id, 0, index).is_none())
            }),
            Property::always("an acknowledged write is durable", |_, state: &State| {
                let acknowledgement = state.released_verdict.filter(|verdict| verdict.result.is_applied);
                acknowledgement.is_none_or(|Verdict { result, revision, .. }| {
                    state.find_entry(result.id, 0, state.durable_revision) == Some((revision, result))
                })
            }),
            Property::always("a rejection is final", |_, state: &State| {
                let rejection = state.released_verdict.filter(|verdict| !verdict.result.is_applied);
                rejection.is_none_or(|verdict| {
                    !state.log[..state.commit_revision]
                        .contains(&Entry { is_applied: true, ..verdict.result })
                })
            }),
        ]
    }
}
