//! What may be acknowledged, shown and applied when no entry carries copies of its dependencies.
//!
//! The log is lost at any time, wholly or only the bodies of a stripe, and a recovery continues from the shards. It keeps
//! every transaction up to the *cut*, which is the end of the gapless revisions that it finds. Let shard 1 lag:
//!
//! ```text
//! revision 1    fill of offer 1          on no disk     dropped, so the cut is 0
//! revision 2    loop over 0 and 1        on shard 0     dropped, because it depends on revision 1
//! revision 3    fill of offer 2          on shard 2     kept by `Rule::Dependencies`, dropped by `Rule::Watermark`
//! ```
//!
//! A shard is one majority here; `lost_log` has its three replicas. Shard 0 stores hints for the last shard. Three orders
//! are fixed, because no other enables more: the leader commits first, a recovery uses only its survey, and a reply stays
//! permitted once it is, so the one reply that a property examines comes last.

mod recovery;

use smallvec::SmallVec;
use stateright::{Model, Property};

use self::recovery::{Recovery, Survey};
use super::book::{Book, OFFER_COUNT, Operation, Rejection, create_book};
use super::require;
use crate::progress::ProgressModel;

/// Bit `n` is revision `n + 1`.
type RevisionSet = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// An acknowledgement waits until its own revision is stable.
    Watermark,
    /// An acknowledgement waits until the versions that it replaces are stable.
    Dependencies,
    /// Like `Dependencies`, but a shard syncs each stripe's parts without waiting for the other stripes.
    DependenciesWithoutBarrier,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// A shard is durable at a revision only when it has every stripe's part up to there.
    AwaitEveryPart,
    /// Likewise for the hints that log servers cut.
    AwaitEveryHintPart,
    /// A witness deletes only the hints that the lagging shard has synced.
    ReleaseSyncedHints,
    /// A transaction is stable when each shard that it touches has it, not when any has.
    StableOnEveryShard,
    /// A replica applies only stable transactions.
    ApplyStablePrefix,
    /// An acknowledgement needs the touched shards themselves, also for a retry. Hints do not suffice.
    AwaitOwnShards,
    /// An acknowledgement waits for the stable revision, as far as the [`Rule`] says.
    AwaitStablePrefix,
    /// A dependency counts when the stable revision has reached it, not when its own shard has synced it.
    TransitiveDependencies,
    /// A rejection or a dry run waits for the stable revision, not merely for the shards that it names.
    ShowStablePrefix,
    /// A transaction without a change names no version, so it depends on every earlier revision.
    UnchangedDependsOnAll,
    /// A recovery drops a transaction beyond the cut whose dependency is beyond the cut.
    DropDependents,
    /// A recovery keeps the other transactions beyond the cut.
    KeepIndependents,
    /// The cut comes from the surviving slices and hints, not from the stable revision that replicas have stored.
    CutFromSlices,
    /// A surveyed shard reports nothing more to the old leader, which survives the loss of a stripe.
    PauseSurveyedShards,
    /// For progress: a replica syncs a slice before it is stable.
    SyncBeforeApply,
    /// For progress: hints let the stable revision pass a shard without a majority.
    StoreHints,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Transaction {
    operation: Operation,
    /// The book after it. A logged rejection and the cancel of a closed offer leave that unchanged.
    book: Book,
}

/// `revision` is that of a transaction, or that of the cache or the replica which answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reply {
    /// A commit or a logged rejection, from the leader's verdict.
    Acknowledge {
        revision: u8,
    },
    /// The same, from the result that a replica has stored under the id.
    AnswerRetry {
        revision: u8,
    },
    Reject {
        operation: Operation,
        revision: u8,
    },
    AnswerDryRun {
        operation: Operation,
        revision: u8,
    },
    /// A read, the feed, or the reply to a halt or a revocation.
    Show {
        revision: u8,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    initial_book: Book,
    log: SmallVec<[Transaction; 5]>,
    /// By shard: the revisions whose parts a majority has synced, whether or not they touch the shard.
    synced: [RevisionSet; OFFER_COUNT],
    hints: RevisionSet,
    stable_revision: u8,
    surveys: [Option<Survey>; OFFER_COUNT],
    recovery: Option<Recovery>,
    reply: Option<Reply>,
    is_acknowledged_without_majority: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Commit(Operation),
    SyncPart { shard: usize, revision: u8 },
    StoreHint { revision: u8 },
    ReleaseHints,
    Survey { shard: usize },
    Recover(Recovery),
    Reply(Reply),
}

fn build_prefix(revision: u8) -> RevisionSet {
    (1 << revision) - 1
}

fn contains_revision(revisions: RevisionSet, revision: u8) -> bool {
    revisions >> (revision - 1) & 1 == 1
}

/// The end of the gapless prefix, or without `is_gapless` the highest revision.
fn find_end(revisions: RevisionSet, is_gapless: bool) -> u8 {
    (if is_gapless { revisions.trailing_ones() } else { RevisionSet::BITS - revisions.leading_zeros() }) as u8
}

impl State {
    fn last_revision(&self) -> u8 {
        self.log.len() as u8
    }

    fn get_book(&self, revision: u8) -> &Book {
        revision.checked_sub(1).map_or(&self.initial_book, |index| &self.log[usize::from(index)].book)
    }

    fn get_operation(&self, revision: u8) -> Operation {
        self.log[usize::from(revision) - 1].operation
    }

    fn select_touching(&self, shard: usize) -> RevisionSet {
        let touches = |&revision: &u8| self.get_operation(revision).list_offers().any(|offer| offer == shard);
        (1..=self.last_revision()).filter(touches).map(|revision| 1 << (revision - 1)).sum()
    }

    /// The newest version that the transaction at `revision` replaces, or `None` if it has no change.
    fn find_replaced_version(&self, revision: u8) -> Option<u8> {
        let (before, after) = (self.get_book(revision - 1), self.get_book(revision));
        before.iter().zip(after).filter(|(old, new)| old != new).map(|(old, _)| old.version).max()
    }
}

#[derive(Clone, Debug)]
pub struct StablePrefixModel {
    pub rule: Rule,
    /// 2 or 3.
    pub shard_count: usize,
    /// At most 7.
    pub log_length: u8,
    /// The last shard never syncs, and no recovery starts. This is the setting for the search of progress.
    pub is_last_shard_down: bool,
    pub removed_guard: Option<Guard>,
}

impl StablePrefixModel {
    fn has_guard(&self, guard: Guard) -> bool {
        self.removed_guard != Some(guard)
    }

    fn list_operations(&self) -> impl Iterator<Item = Operation> {
        let shard_count = self.shard_count as u8;
        let loops = [[0, 1], [0, 2], [1, 2]].map(|offers| Operation::SameTermsLoop { offers });
        let fills = (0..shard_count).map(|offer| Operation::Fill { offer, quantity: 1 });
        let others = [
            Operation::Fill { offer: 0, quantity: 2 },
            Operation::Edit { offer: 0, replaces_wants: false },
            Operation::Cancel { offer: 0 },
        ];
        let exists =
            move |operation: &Operation| operation.list_offers().all(|offer| offer < shard_count.into());
        loops.into_iter().filter(exists).chain(fills).chain(others)
    }

    fn get_durable_revision(&self, state: &State, shard: usize) -> u8 {
        find_end(state.synced[shard], self.has_guard(Guard::AwaitEveryPart))
    }

    fn is_durable(&self, state: &State, shard: usize, revision: u8) -> bool {
        revision <= self.get_durable_revision(state, shard)
            || self.rule == Rule::DependenciesWithoutBarrier
                && contains_revision(state.synced[shard], revision)
    }

    fn get_hinted_revision(&self, state: &State) -> u8 {
        let covered = state.hints | build_prefix(self.get_durable_revision(state, self.shard_count - 1));
        find_end(covered, self.has_guard(Guard::AwaitEveryHintPart))
    }

    fn is_stable(&self, state: &State, revision: u8) -> bool {
        let has_transaction = |shard: usize| {
            self.is_durable(state, shard, revision)
                || shard == self.shard_count - 1 && revision <= self.get_hinted_revision(state)
        };
        let mut shards = state.get_operation(revision).list_offers();
        if self.has_guard(Guard::StableOnEveryShard) {
            shards.all(has_transaction)
        } else {
            shards.any(has_transaction)
        }
    }

    /// Whether `operation` may rest on the book at `revision`. With `is_prefix`, that needs the stable revision.
    fn has_stable_inputs(&self, state: &State, operation: Operation, revision: u8, is_prefix: bool) -> bool {
        operation.list_offers().all(|offer| {
            let version = state.get_book(revision)[offer].version;
            version <= state.stable_revision || !is_prefix && self.is_durable(state, offer, version)
        })
    }

    fn is_durable_on_own_shards(&self, state: &State, revision: u8) -> bool {
        state.get_operation(revision).list_offers().all(|shard| self.is_durable(state, shard, revision))
    }

    fn is_permitted(&self, state: &State, reply: Reply) -> bool {
        let has_shards = |revision| {
            self.is_durable_on_own_shards(state, revision)
                || !self.has_guard(Guard::AwaitOwnShards) && revision <= state.stable_revision
        };
        let shows_prefix = self.has_guard(Guard::ShowStablePrefix);
        match reply {
            Reply::Acknowledge { revision } => {
                let (operation, is_prefix) =
                    (state.get_operation(revision), self.has_guard(Guard::TransitiveDependencies));
                let is_independent = state.find_replaced_version(revision).is_some()
                    || !self.has_guard(Guard::UnchangedDependsOnAll);
                let is_early = self.rule != Rule::Watermark
                    && is_independent
                    && self.has_stable_inputs(state, operation, revision - 1, is_prefix);
                let is_stable =
                    revision <= state.stable_revision || !self.has_guard(Guard::AwaitStablePrefix);
                has_shards(revision) && (is_stable || is_early)
            }
            Reply::AnswerRetry { revision } => {
                has_shards(revision)
                    && (revision <= state.stable_revision || !self.has_guard(Guard::ApplyStablePrefix))
            }
            Reply::Reject { operation, revision } => {
                operation.apply_to_book(state.get_book(revision), revision + 1) == Err(Rejection::Permanent)
                    && self.has_stable_inputs(state, operation, revision, shows_prefix)
            }
            Reply::AnswerDryRun { operation, revision } => {
                matches!(operation, Operation::SameTermsLoop { .. })
                    && self.has_stable_inputs(state, operation, revision, shows_prefix)
            }
            Reply::Show { revision } => revision <= state.stable_revision,
        }
    }

    fn is_paused(&self, state: &State, shard: usize) -> bool {
        state.surveys[shard].is_some() && self.has_guard(Guard::PauseSurveyedShards)
    }

    fn list_storage_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let has_barrier =
            self.rule != Rule::DependenciesWithoutBarrier && self.has_guard(Guard::AwaitEveryPart);
        for revision in 1..=state.last_revision() {
            for shard in 0..self.shard_count - usize::from(self.is_last_shard_down) {
                if !has_barrier || revision == self.get_durable_revision(state, shard) + 1 {
                    actions.push(Action::SyncPart { shard, revision });
                }
            }
            if !self.has_guard(Guard::AwaitEveryHintPart) || revision == self.get_hinted_revision(state) + 1 {
                actions.push(Action::StoreHint { revision });
            }
        }
        actions.push(Action::ReleaseHints);
    }
}

impl Model for StablePrefixModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_state =
            |quantity| State { initial_book: create_book([quantity, 2, 2]), ..State::default() };
        vec![create_state(1), create_state(2)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.reply.is_some() {
            return;
        }
        if state.last_revision() < self.log_length {
            return actions.extend(self.list_operations().map(Action::Commit));
        }
        if state.recovery.is_none() {
            self.list_storage_actions(state, actions);
            if !self.is_last_shard_down {
                actions.extend((0..self.shard_count).map(|shard| Action::Survey { shard }));
                actions.extend(self.list_recoveries(state).into_iter().map(Action::Recover));
            }
            return;
        }
        for revision in 1..=state.last_revision() {
            let shown = self.list_operations().flat_map(|operation| {
                [Reply::Reject { operation, revision }, Reply::AnswerDryRun { operation, revision }]
            });
            let replies =
                [Reply::Acknowledge { revision }, Reply::AnswerRetry { revision }, Reply::Show { revision }];
            let permitted = replies.into_iter().chain(shown).filter(|&reply| self.is_permitted(state, reply));
            actions.extend(permitted.map(Action::Reply));
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        match action {
            Action::Commit(operation) => {
                let before = last.get_book(last.last_revision());
                let book = match operation.apply_to_book(before, last.last_revision() + 1) {
                    Ok(book) => book,
                    Err(Rejection::Temporary) => *before,
                    Err(Rejection::Permanent) => return None,
                };
                state.log.push(Transaction { operation, book });
            }
            Action::SyncPart { shard, revision } => {
                require(!self.is_paused(last, shard))?;
                require(self.has_guard(Guard::SyncBeforeApply) || revision <= last.stable_revision)?;
                state.synced[shard] |= 1 << (revision - 1);
            }
            Action::StoreHint { revision } => {
                require(!self.is_paused(last, 0) && self.has_guard(Guard::StoreHints))?;
                state.hints |= 1 << (revision - 1);
            }
            Action::ReleaseHints if self.has_guard(Guard::ReleaseSyncedHints) => {
                state.hints &= !build_prefix(self.get_durable_revision(last, self.shard_count - 1));
            }
            Action::ReleaseHints => state.hints = 0,
            Action::Survey { shard } => {
                require(last.surveys[shard].is_none())?;
                let hints = if shard == 0 { last.hints } else { 0 };
                state.surveys[shard] = Some(Survey { synced: last.synced[shard], hints });
            }
            // Nothing reads the cleared fields afterwards, so the states that differ only in them are one.
            Action::Recover(recovery) => {
                (state.recovery, state.surveys, state.hints) = (Some(recovery), Default::default(), 0);
            }
            Action::Reply(reply) => {
                if let Reply::Acknowledge { revision } | Reply::AnswerRetry { revision } = reply {
                    state.is_acknowledged_without_majority = !self.is_durable_on_own_shards(last, revision);
                }
                return Some(State {
                    reply: Some(reply),
                    synced: Default::default(),
                    stable_revision: 0,
                    ..state
                });
            }
        }
        while state.stable_revision < state.last_revision()
            && self.is_stable(&state, state.stable_revision + 1)
        {
            state.stable_revision += 1;
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("an acknowledged write is on its own shards", |_, state: &State| {
                !state.is_acknowledged_without_majority
            }),
            Property::always("an acknowledged write is kept", |_, state: &State| {
                let Some(Reply::Acknowledge { revision } | Reply::AnswerRetry { revision }) = state.reply
                else {
                    return true;
                };
                contains_revision(state.get_kept_revisions(), revision)
            }),
            Property::always("a rejection is final", |_, state: &State| {
                let Some(Reply::Reject { operation, .. }) = state.reply else { return true };
                let book = state.replay_kept_revisions();
                book.is_none_or(|book| operation.apply_to_book(&book, u8::MAX) == Err(Rejection::Permanent))
            }),
            Property::always("a shown version is kept", |_, state: &State| match state.reply {
                Some(Reply::Show { revision }) => build_prefix(revision) & !state.get_kept_revisions() == 0,
                Some(Reply::AnswerDryRun { operation, revision }) => operation.list_offers().all(|offer| {
                    let version = state.get_book(revision)[offer].version;
                    version == 0 || contains_revision(state.get_kept_revisions(), version)
                }),
                _ => true,
            }),
            Property::always("a transaction is whole or absent", |_, state: &State| {
                state.recovery.is_none_or(|recovery| recovery.is_atomic(state))
            }),
            Property::always("the recovered history is serial", |_, state: &State| {
                state.replay_kept_revisions().is_some()
            }),
        ]
    }
}

impl ProgressModel for StablePrefixModel {
    const GOAL_NAME: &'static str = "the feed advances, and writes to the running shards are acknowledged";

    fn is_goal(&self, state: &State) -> bool {
        let waiting = if self.is_last_shard_down { state.select_touching(self.shard_count - 1) } else { 0 };
        let is_answered = |revision| {
            contains_revision(waiting, revision) || self.is_permitted(state, Reply::Acknowledge { revision })
        };
        state.stable_revision == self.log_length && (1..=self.log_length).all(is_answered)
    }

    fn is_fair(&self, _: &Action) -> bool {
        true
    }
}
