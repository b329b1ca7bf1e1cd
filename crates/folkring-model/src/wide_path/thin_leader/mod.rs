//! Validation by cache partitions, and certification by a leader that sees only keys.
//!
//! The two offers and the request ids are in three partitions. An attempt takes each answer from any earlier revision, which
//! covers lagging copies, delayed batches, retries and hedged duplicates, so no message needs a state. A batch has one
//! validation revision. The other candidates of a batch can lower it, just as an older id lookup does.
//!
//! A *short* candidate is an `EXACT` loop that states only its offer ids and the filled quantities that result. Any other is
//! *full*, and has the validated states. Every decision is compared with a serial book.

mod decision;
mod window;

use smallvec::SmallVec;
use stateright::{Model, Property};

use self::window::{Chain, Write};
use super::book::{Book, Offer, Operation, Rejection, create_book};
use super::require;

/// Each has its own request id, which is its index.
const REQUESTS: [Operation; 9] = [
    Operation::ExactLoop { versions: [0, 0] },
    Operation::ExactLoop { versions: [0, 0] },
    Operation::ExactLoop { versions: [1, 0] },
    Operation::ExactLoop { versions: [1, 1] },
    Operation::SameTermsLoop { offers: [0, 1] },
    Operation::Edit { offer: 0, replaces_wants: true },
    Operation::Edit { offer: 0, replaces_wants: false },
    Operation::Fill { offer: 0, quantity: 2 },
    Operation::Cancel { offer: 0 },
];
/// These two requests have the same fingerprint.
const COLLIDING_REQUESTS: [u8; 2] = [6, 7];
const INITIAL_QUANTITIES: [u8; 3] = [2, 3, 0];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// A proxy rejects only if the id was absent at a revision no older than the cause.
    IdNoOlderThanCause,
    /// The leader checks the id before the offers.
    IdBeforeOffers,
    /// A matching fingerprint causes another validation, never a rejection.
    FingerprintOnlyRevalidates,
    /// The window is keyed by whole offer ids.
    WholeOfferIds,
    /// A batch's validation revision is that of its oldest lookup.
    OldestLookup,
    /// A leg is short only if its version is at most the batch's validation revision.
    ShortLegPrecedesBatch,
    /// A short leg states the resulting filled quantity, so that later operations need no second validation.
    ShortLegStatesFill,
    /// An offer's writes count as complete only if none was evicted since the validation, also if newer ones remain.
    ChainReachesValidation,
    /// An edit inherits the wants of a concurrent edit.
    InheritWants,
    /// A rejection whose cause can disappear is logged under the request id.
    LogTemporaryRejections,
    /// A new leader's window starts after the whole log, including the entries that it has yet to commit.
    FloorAtLogEnd,
    /// A partition answers "unknown" for the ids of a slot that it has not copied.
    UnknownBeforeCopy,
    /// A proxy ignores a cache of an earlier log generation.
    CacheOfOwnGeneration,
    /// A new generation starts with an empty window, also if the leader survives.
    EmptyWindowInNewGeneration,
    /// The leader sends back the batches from before a halt as soon as it has proposed the halt.
    HaltFromProposal,
    /// A short candidate is valid only until its batch's deadline, which precedes every expiry in it.
    BatchDeadline,
    /// A dry run uses only lookups at the commit revision of its arrival, or later.
    DryRunAfterReadRevision,
}

/// At most one happens in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    Failover,
    /// A recovery drops the last transaction, which no reply has shown.
    StartGeneration,
    ProposeHalt,
    /// The log time reaches the expiry of offer 1.
    ReachExpiry,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdSource {
    Partition,
    /// A partition that has just received the id's slot.
    NewPartition,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Attempt {
    request: u8,
    offer_revisions: [u8; 2],
    id_revision: u8,
    id_source: IdSource,
    /// The offers come from caches that have applied the dropped transaction.
    uses_lost_log: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Attempt(Attempt),
    DryRun {
        request: u8,
        read_revision: u8,
        offer_revisions: [u8; 2],
    },
    /// Removes the oldest write of the offer. Without one, other keys raise the floor to the last revision.
    Evict {
        offer: usize,
    },
    Event(Event),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Transaction {
    /// `None` if a recovery has dropped it.
    request: Option<u8>,
    is_rejection: bool,
    book: Book,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Violation {
    RepeatedId,
    WrongCommit,
    WrongRejection,
    WrongDryRun,
    NeedlessRevalidation,
    CommitAfterHalt,
}

enum Verdict {
    /// The offers that result. Only those of the request are meaningful.
    Commit {
        offers: Book,
        is_short: bool,
    },
    Reject(Rejection),
    Revalidate,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    log: SmallVec<[Transaction; 5]>,
    chains: [Chain; 2],
    /// The window has every id after this revision.
    id_floor: u8,
    /// With the last revision at that time.
    event: Option<(Event, u8)>,
    /// The book after the dropped transaction.
    lost_book: Book,
    /// One request whose client has received `REJECTED`.
    rejected_request: Option<u8>,
    violation: Option<Violation>,
}

fn get_fingerprint(request: u8) -> u8 {
    if COLLIDING_REQUESTS.contains(&request) { COLLIDING_REQUESTS[0] } else { request }
}

impl State {
    fn last_revision(&self) -> u8 {
        self.log.len() as u8
    }

    fn get_book(&self, revision: u8) -> Book {
        let transaction = revision.checked_sub(1).map(|index| self.log[usize::from(index)]);
        transaction.map_or(create_book(INITIAL_QUANTITIES), |transaction| transaction.book)
    }

    fn find_request(&self, request: u8) -> Option<(u8, &Transaction)> {
        (1..).zip(&self.log).find(|(_, transaction)| transaction.request == Some(request))
    }

    fn find_event(&self, event: Event) -> Option<u8> {
        self.event.filter(|&(actual, _)| actual == event).map(|(_, revision)| revision)
    }

    fn is_expired(&self, operation: Operation) -> bool {
        self.find_event(Event::ReachExpiry).is_some() && operation.list_offers().any(|offer| offer == 1)
    }

    fn apply_serially(&self, operation: Operation) -> Result<Book, Rejection> {
        if self.is_expired(operation) {
            return Err(Rejection::Permanent);
        }
        operation.apply_to_book(&self.get_book(self.last_revision()), self.last_revision() + 1)
    }

    /// The offers as the partitions report them, or `None` if one has not reached a version that `operation` names.
    fn look_up_offers(&self, operation: Operation, revisions: [u8; 2], uses_lost_log: bool) -> Option<Book> {
        let mut offers = create_book(INITIAL_QUANTITIES);
        for offer in operation.list_offers() {
            if let Operation::ExactLoop { versions } = operation {
                let version = versions[offer];
                require(version <= revisions[offer] && self.get_book(version)[offer].version == version)?;
            }
            offers[offer] =
                if uses_lost_log { self.lost_book } else { self.get_book(revisions[offer]) }[offer];
        }
        Some(offers)
    }

    fn reset_window(&mut self, floor: u8) {
        (self.chains, self.id_floor) = (std::array::from_fn(|_| Chain { floor, ..Chain::default() }), floor);
    }
}

#[derive(Clone, Debug)]
pub struct ThinLeaderModel {
    /// Attempts are also judged when the log has this length, but add nothing to it.
    pub max_log_length: u8,
    /// An event happens only while the log is at most this long.
    pub max_event_revision: u8,
    pub removed_guard: Option<Guard>,
}

impl ThinLeaderModel {
    fn has_guard(&self, guard: Guard) -> bool {
        self.removed_guard != Some(guard)
    }

    /// Whether the window has everything that is newer than `validated_at`, and no id that could be this request's.
    fn is_decidable(&self, state: &State, request: u8, validated_at: u8) -> bool {
        state.chains.iter().all(|chain| chain.floor <= validated_at)
            && self.check_id(state, request, validated_at).is_none()
    }

    fn find_violation(
        &self,
        state: &State,
        request: u8,
        verdict: &Verdict,
        validated_at: u8,
    ) -> Option<Violation> {
        let operation = REQUESTS[usize::from(request)];
        let (expected, stored) = (state.apply_serially(operation), state.find_request(request));
        match verdict {
            Verdict::Revalidate => {
                self.is_decidable(state, request, validated_at).then_some(Violation::NeedlessRevalidation)
            }
            Verdict::Reject(_) => (stored.is_none() && expected.is_ok()).then_some(Violation::WrongRejection),
            Verdict::Commit { .. } if stored.is_some() => Some(Violation::RepeatedId),
            Verdict::Commit { .. }
                if state.find_event(Event::ProposeHalt).is_some() && !operation.is_cancel() =>
            {
                Some(Violation::CommitAfterHalt)
            }
            Verdict::Commit { offers, .. } => {
                let is_serial =
                    |book: Book| operation.list_offers().all(|offer| book[offer] == offers[offer]);
                (!expected.is_ok_and(is_serial)).then_some(Violation::WrongCommit)
            }
        }
    }

    fn apply_attempt(&self, last: &State, attempt: Attempt) -> Option<State> {
        let (request, (verdict, validated_at)) = (attempt.request, self.decide_attempt(last, attempt)?);
        if let Some(violation) = self.find_violation(last, request, &verdict, validated_at) {
            return Some(State { violation: Some(violation), ..State::default() });
        }
        let (operation, revision) = (REQUESTS[usize::from(request)], last.last_revision() + 1);
        let mut transaction =
            Transaction { request: Some(request), is_rejection: false, book: last.get_book(revision - 1) };
        let (mut state, has_space) = (last.clone(), revision <= self.max_log_length);
        match verdict {
            Verdict::Revalidate => return None,
            Verdict::Reject(Rejection::Temporary) if self.has_guard(Guard::LogTemporaryRejections) => {
                require(has_space)?;
                state.log.push(Transaction { is_rejection: true, ..transaction });
                state.rejected_request.get_or_insert(request);
            }
            Verdict::Reject(_) => {
                require(last.rejected_request.is_none())?;
                state.rejected_request = Some(request);
            }
            Verdict::Commit { offers, is_short } => {
                require(has_space || last.rejected_request == Some(request))?;
                for offer in operation.list_offers().filter(|&offer| offers[offer].version == revision) {
                    transaction.book[offer] = offers[offer];
                    let write = if is_short {
                        Write::Leg { filled_quantity: offers[offer].filled_quantity }
                    } else {
                        let replaces_wants = offers[offer].wants_version == revision;
                        Write::Full { state: Offer { wants_version: 0, ..offers[offer] }, replaces_wants }
                    };
                    state.chains[self.get_chain_index(offer)].writes.push((revision, write));
                }
                state.log.push(transaction);
            }
        }
        Some(state)
    }

    fn apply_event(&self, last: &State, event: Event) -> Option<State> {
        let revision = last.last_revision();
        require(last.event.is_none() && revision <= self.max_event_revision)?;
        let mut state = State { event: Some((event, revision)), ..last.clone() };
        match event {
            Event::Failover if self.has_guard(Guard::FloorAtLogEnd) => state.reset_window(revision),
            Event::Failover => {
                // The successor believes that the validations at the commit revision are current.
                state.reset_window(revision.checked_sub(1)?);
            }
            Event::StartGeneration => {
                require(last.rejected_request.is_none())?;
                let book = last.get_book(revision.checked_sub(1)?);
                state.lost_book = last.get_book(revision);
                *state.log.last_mut()? = Transaction { request: None, is_rejection: false, book };
                if self.has_guard(Guard::EmptyWindowInNewGeneration) {
                    state.reset_window(revision);
                }
            }
            Event::ProposeHalt | Event::ReachExpiry => {}
        }
        Some(state)
    }

    fn list_attempts(&self, state: &State, request: u8, offer_revisions: [u8; 2], actions: &mut Vec<Action>) {
        let is_lost_revision = state.find_event(Event::StartGeneration) == Some(offer_revisions[0]);
        for id_revision in 0..=state.last_revision() {
            let attempt = Attempt {
                request,
                offer_revisions,
                id_revision,
                id_source: IdSource::Partition,
                uses_lost_log: false,
            };
            actions.push(Action::Attempt(attempt));
            if !self.has_guard(Guard::UnknownBeforeCopy) {
                actions.push(Action::Attempt(Attempt { id_source: IdSource::NewPartition, ..attempt }));
            }
            if is_lost_revision && !self.has_guard(Guard::CacheOfOwnGeneration) {
                actions.push(Action::Attempt(Attempt { uses_lost_log: true, ..attempt }));
            }
        }
    }

    /// Returns a state only if the dry run reports `VALID` at a revision at which the loop is not valid.
    fn apply_dry_run(
        &self,
        state: &State,
        request: u8,
        read_revision: u8,
        revisions: [u8; 2],
    ) -> Option<State> {
        let (operation, revision) = (REQUESTS[usize::from(request)], revisions[0].min(revisions[1]));
        require(revision >= read_revision || !self.has_guard(Guard::DryRunAfterReadRevision))?;
        if let Operation::ExactLoop { versions } = operation {
            require(versions.iter().all(|&version| version <= read_revision))?;
        }
        operation.apply_to_book(&state.look_up_offers(operation, revisions, false)?, u8::MAX).ok()?;
        require(operation.apply_to_book(&state.get_book(revision.max(read_revision)), u8::MAX).is_err())?;
        Some(State { violation: Some(Violation::WrongDryRun), ..State::default() })
    }
}

impl Model for ThinLeaderModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.violation.is_some() {
            return;
        }
        let revisions = 0..=state.last_revision();
        for (request, operation) in (0..).zip(REQUESTS) {
            let is_loop = operation.list_offers().count() == 2;
            let second_revisions = if is_loop { revisions.clone() } else { 0..=0 };
            for first in revisions.clone() {
                for offer_revisions in second_revisions.clone().map(|second| [first, second]) {
                    self.list_attempts(state, request, offer_revisions, actions);
                    if is_loop {
                        let read_revisions = revisions.clone();
                        actions.extend(read_revisions.map(|read_revision| Action::DryRun {
                            request,
                            read_revision,
                            offer_revisions,
                        }));
                    }
                }
            }
        }
        actions.extend([0, 1].map(|offer| Action::Evict { offer }));
        actions.extend(
            [Event::Failover, Event::StartGeneration, Event::ProposeHalt, Event::ReachExpiry]
                .map(Action::Event),
        );
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        match action {
            Action::Attempt(attempt) => self.apply_attempt(last, attempt),
            Action::DryRun { request, read_revision, offer_revisions } => {
                self.apply_dry_run(last, request, read_revision, offer_revisions)
            }
            Action::Evict { offer } => {
                let mut state = last.clone();
                let chain = &mut state.chains[offer];
                chain.floor =
                    if chain.writes.is_empty() { last.last_revision() } else { chain.writes.remove(0).0 };
                Some(state)
            }
            Action::Event(event) => self.apply_event(last, event),
        }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("an id commits at most once", |_, state: &State| {
                state.violation != Some(Violation::RepeatedId)
            }),
            Property::always("a commit equals the serial one", |_, state: &State| {
                state.violation != Some(Violation::WrongCommit)
            }),
            Property::always("a rejection has a cause", |_, state: &State| {
                state.violation != Some(Violation::WrongRejection)
            }),
            Property::always("a rejection is final", |_, state: &State| {
                let stored = state.rejected_request.and_then(|request| state.find_request(request));
                stored.is_none_or(|(_, transaction)| transaction.is_rejection)
            }),
            Property::always("a valid dry run was valid after its arrival", |_, state: &State| {
                state.violation != Some(Violation::WrongDryRun)
            }),
            Property::always("no write loses because its offer is busy", |_, state: &State| {
                state.violation != Some(Violation::NeedlessRevalidation)
            }),
            Property::always("only cancels follow a halt", |_, state: &State| {
                state.violation != Some(Violation::CommitAfterHalt)
            }),
        ]
    }
}
