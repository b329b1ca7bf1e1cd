//! `accept-surviving-disks` after the sequencers have lost the end of their log.
//!
//! Two shards have three replicas each. The lost part of the log has up to two transactions, of which each replica
//! has any prefix. Replicas can receive more of it at any time, from a relay. After the recovery, one new write
//! touches the first shard. A replica of the first shard can store hints for the second. The sequencers are one abstract log; `old_disk` models their elections.

use stateright::{Model, Property};

const SHARD_COUNT: usize = 2;
const MAX_LOG_LENGTH: usize = 2;
/// In a set of transactions, bit `n` is the transaction at offset `n` of the lost log.
const NEW_WRITE: u8 = 1 << MAX_LOG_LENGTH;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// A durable report counts only if its position is on the leader's log.
    ProvenReport,
    /// Two replicas of each shard state their positions.
    SurveyQuorum,
    /// A replica that has stated its position applies no more of the lost log.
    PauseReplicas,
    /// A shard receives the transactions that it shares with a shard that is further.
    CompleteLoops,
    /// A transaction that touches both shards carries a copy of the unstable transaction whose version it spends.
    CopyDependencies,
    /// A read, the feed or a rejection shows only a stable transaction.
    ShowStableTransactions,
    /// Hints make a transaction stable only when two replicas have them.
    HintQuorum,
    /// A shard receives the transactions that the surveyed replicas have as hints.
    ApplyHints,
    /// A replica beyond its shard's surveyed end copies a peer.
    RebuildAbandonedReplica,
    /// New revisions are above any that the lost log can have used.
    SkipRevisions,
    /// A proxy validates again the results that it held when the log was lost.
    RevalidateHeldResults,
}

impl Guard {
    pub const ALL: [Self; 11] = [
        Self::ProvenReport,
        Self::SurveyQuorum,
        Self::PauseReplicas,
        Self::CompleteLoops,
        Self::CopyDependencies,
        Self::ShowStableTransactions,
        Self::HintQuorum,
        Self::ApplyHints,
        Self::RebuildAbandonedReplica,
        Self::SkipRevisions,
        Self::RevalidateHeldResults,
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Transaction {
    touches: [bool; SHARD_COUNT],
    /// It spends a version that the previous transaction created.
    is_dependent: bool,
    /// Its entry has a copy of that transaction.
    has_copy: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    /// The length of its prefix of the lost log.
    index: usize,
    transactions: u8,
    /// The length of the prefix for which it has the second shard's transactions as hints.
    hinted_index: usize,
    surveyed_index: Option<usize>,
    is_in_new_generation: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Recovery {
    end_indexes: [usize; SHARD_COUNT],
    /// By shard: what it has at the start of the new generation.
    transactions: [u8; SHARD_COUNT],
    new_revision: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    log: Vec<Transaction>,
    is_log_lost: bool,
    /// Each shard's replicas are sorted, because they are interchangeable.
    shards: [[Replica; 3]; SHARD_COUNT],
    recovery: Option<Recovery>,
    acknowledged: u8,
    shown: u8,
}

/// A pair of numbers is a shard index and a replica index.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Commit(Transaction),
    SyncOldEntry(usize, usize),
    StoreHints(usize),
    Acknowledge(usize),
    Show(usize),
    LoseLog,
    Survey(usize, usize),
    Recover,
    JoinGeneration(usize, usize),
    SyncNewWrite(usize),
    AcknowledgeNewWrite,
}

impl State {
    /// The transactions among the first `length` that touch the shard.
    fn select_transactions(&self, shard: usize, length: usize) -> u8 {
        (0..length).filter(|&offset| self.log[offset].touches[shard]).map(|offset| 1 << offset).sum()
    }

    fn has_majority(&self, shard: usize, is_counted: impl Fn(&Replica) -> bool) -> bool {
        self.shards[shard].iter().filter(|replica| is_counted(replica)).count() >= 2
    }

    /// Whether each replica of the new generation has those of `transactions` that touch its shard.
    fn is_stored_everywhere(&self, transactions: u8) -> bool {
        self.shards.iter().enumerate().all(|(shard, replicas)| {
            let expected = transactions & self.select_transactions(shard, self.log.len());
            replicas
                .iter()
                .all(|replica| !replica.is_in_new_generation || replica.transactions & expected == expected)
        })
    }
}

#[derive(Clone, Copy, Debug)]
pub struct LostLogModel {
    pub removed_guard: Option<Guard>,
}

impl LostLogModel {
    fn has_guard(&self, guard: Guard) -> bool {
        self.removed_guard != Some(guard)
    }

    /// Whether `shard` has the transaction at `offset` on a majority of its replicas, or as hints.
    fn is_stable(&self, state: &State, shard: usize, offset: usize) -> bool {
        let hint_count = state.shards[0].iter().filter(|replica| replica.hinted_index > offset).count();
        let min_hint_count = if self.has_guard(Guard::HintQuorum) { 2 } else { 1 };
        state.has_majority(shard, |replica| replica.index > offset)
            || shard == 1 && hint_count >= min_hint_count
    }

    /// Whether any shard that the transaction at `offset` touches has it stable. The recovery completes it on the other.
    fn is_stable_anywhere(&self, state: &State, offset: usize) -> bool {
        (0..SHARD_COUNT).any(|shard| state.log[offset].touches[shard] && self.is_stable(state, shard, offset))
    }

    /// Returns `None` while too few replicas have answered.
    fn plan_recovery(&self, state: &State) -> Option<Recovery> {
        let mut end_indexes = [0; SHARD_COUNT];
        for (shard, replicas) in state.shards.iter().enumerate() {
            let has_quorum = state.has_majority(shard, |replica| replica.surveyed_index.is_some());
            let end_index = replicas.iter().filter_map(|replica| replica.surveyed_index).max();
            end_indexes[shard] = end_index.filter(|_| has_quorum || !self.has_guard(Guard::SurveyQuorum))?;
        }
        let mut transactions = [0, 1].map(|shard| state.select_transactions(shard, end_indexes[shard]));
        let witnesses = state.shards[0].iter().filter(|replica| replica.surveyed_index.is_some());
        let hinted_index =
            witnesses.map(|replica| replica.hinted_index).max().filter(|_| self.has_guard(Guard::ApplyHints));
        let mut surviving =
            transactions[0] | transactions[1] | state.select_transactions(1, hinted_index.unwrap_or(0));
        if surviving & 0b10 != 0 && state.log[1].has_copy {
            surviving |= 0b01;
        }
        if self.has_guard(Guard::CompleteLoops) {
            transactions = [0, 1].map(|shard| surviving & state.select_transactions(shard, state.log.len()));
        }
        let gap = if self.has_guard(Guard::SkipRevisions) { MAX_LOG_LENGTH } else { 0 };
        Some(Recovery {
            end_indexes,
            transactions,
            new_revision: end_indexes[0].max(end_indexes[1]) + gap + 1,
        })
    }

    fn join_generation(&self, state: &State, shard: usize, replica: Replica) -> Option<Replica> {
        let recovery = state.recovery.filter(|_| !replica.is_in_new_generation)?;
        if replica.index > recovery.end_indexes[shard] && self.has_guard(Guard::RebuildAbandonedReplica) {
            return state.shards[shard].into_iter().find(|peer| peer.is_in_new_generation);
        }
        let transactions = replica.transactions | recovery.transactions[shard];
        Some(Replica { transactions, is_in_new_generation: true, ..Replica::default() })
    }
}

impl Model for LostLogModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for touches in [[true, false], [false, true], [true, true]] {
            let shares_shard =
                |last: &Transaction| (0..SHARD_COUNT).any(|shard| last.touches[shard] && touches[shard]);
            for is_dependent in [false, state.log.last().is_some_and(shares_shard)] {
                actions.push(Action::Commit(Transaction { touches, is_dependent, has_copy: false }));
            }
        }
        for (shard, index) in (0..SHARD_COUNT).flat_map(|shard| (0..3).map(move |index| (shard, index))) {
            actions.extend(
                [Action::SyncOldEntry, Action::Survey, Action::JoinGeneration]
                    .map(|build| build(shard, index)),
            );
        }
        actions.extend((0..state.log.len()).map(Action::Acknowledge).chain((0..3).map(Action::SyncNewWrite)));
        actions.extend((0..state.log.len()).map(Action::Show).chain((0..3).map(Action::StoreHints)));
        actions.extend([Action::LoseLog, Action::Recover, Action::AcknowledgeNewWrite]);
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let (mut state, require) = (last.clone(), |is_enabled: bool| is_enabled.then_some(()));
        match action {
            Action::Commit(transaction) => {
                require(!last.is_log_lost && last.log.len() < MAX_LOG_LENGTH)?;
                let has_copy = transaction.is_dependent
                    && transaction.touches == [true; SHARD_COUNT]
                    && !self.is_stable_anywhere(last, 0)
                    && self.has_guard(Guard::CopyDependencies);
                state.log.push(Transaction { has_copy, ..transaction });
            }
            Action::SyncOldEntry(shard, index) => {
                let replica = &mut state.shards[shard][index];
                let is_paused = replica.surveyed_index.is_some() && self.has_guard(Guard::PauseReplicas);
                require(!is_paused && !replica.is_in_new_generation && replica.index < last.log.len())?;
                replica.index += 1;
                replica.transactions = last.select_transactions(shard, replica.index);
            }
            Action::Acknowledge(offset) => {
                // Every revision of the new generation is above those of the lost log.
                let is_durable = |replica: &Replica| match last.recovery {
                    Some(_) => replica.is_in_new_generation,
                    None => replica.index > offset && !last.is_log_lost,
                };
                let is_lost = |shard: usize| {
                    last.recovery.is_some_and(|recovery| recovery.transactions[shard] >> offset & 1 == 0)
                };
                for shard in (0..SHARD_COUNT).filter(|&shard| last.log[offset].touches[shard]) {
                    require(last.has_majority(shard, is_durable))?;
                    require(!is_lost(shard) || !self.has_guard(Guard::RevalidateHeldResults))?;
                }
                state.acknowledged |= 1 << offset;
            }
            Action::StoreHints(index) => {
                require(!last.is_log_lost)?;
                state.shards[0][index].hinted_index = last.shards[0][index].index;
            }
            Action::Show(offset) => {
                require(!last.is_log_lost)?;
                require(
                    self.is_stable_anywhere(last, offset) || !self.has_guard(Guard::ShowStableTransactions),
                )?;
                state.shown |= 1 << offset;
            }
            Action::LoseLog => state.is_log_lost = true,
            Action::Survey(shard, index) => {
                require(last.is_log_lost && last.recovery.is_none())?;
                state.shards[shard][index].surveyed_index = Some(last.shards[shard][index].index);
            }
            Action::Recover => {
                state.recovery = Some(last.recovery.or(self.plan_recovery(last))?);
                // Nothing reads the hints afterwards, so the states that differ only in them are one.
                state.shards[0].iter_mut().for_each(|replica| replica.hinted_index = 0);
            }
            Action::JoinGeneration(shard, index) => {
                state.shards[shard][index] = self.join_generation(last, shard, last.shards[shard][index])?;
            }
            Action::SyncNewWrite(index) => {
                require(last.shards[0][index].is_in_new_generation)?;
                state.shards[0][index].transactions |= NEW_WRITE;
            }
            Action::AcknowledgeNewWrite => {
                // A leader of the shortened log, elected without the command, gives the write revision 1.
                let revision = last.recovery.map_or(1, |recovery| recovery.new_revision);
                let is_counted = |replica: &Replica| {
                    replica.transactions & NEW_WRITE != 0
                        || !self.has_guard(Guard::ProvenReport) && replica.index >= revision
                };
                require(last.is_log_lost && last.has_majority(0, is_counted))?;
                state.acknowledged |= NEW_WRITE;
            }
        }
        state.shards.iter_mut().for_each(|replicas| replicas.sort_unstable());
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("an acknowledged write is stored", |_, state: &State| {
                let is_stored = state.has_majority(0, |replica| replica.transactions & NEW_WRITE != 0);
                state.is_stored_everywhere(state.acknowledged)
                    && (is_stored || state.acknowledged < NEW_WRITE)
            }),
            Property::always("a shown write is stored", |_, state: &State| {
                state.is_stored_everywhere(state.shown)
            }),
            Property::always("a transaction is whole or absent", |_, state: &State| {
                let mut replicas =
                    state.shards.iter().flatten().filter(|replica| replica.is_in_new_generation);
                replicas.all(|replica| state.is_stored_everywhere(replica.transactions))
            }),
            Property::always("a spent version exists", |_, state: &State| {
                state.recovery.is_none_or(|Recovery { transactions: [first, second], .. }| {
                    first | second != 0b10 || !state.log[1].is_dependent
                })
            }),
            Property::always("no revision is reused", |_, state: &State| {
                state.recovery.is_none_or(|recovery| recovery.new_revision > state.log.len())
            }),
            Property::always("each shard has a replica that can continue", |_, state: &State| {
                let Some(recovery) = state.recovery else { return true };
                let mut shards = state.shards.iter().zip(recovery.end_indexes);
                shards.all(|(replicas, end_index)| replicas.iter().any(|replica| replica.index <= end_index))
            }),
        ]
    }
}
