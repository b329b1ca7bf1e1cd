//! Machine logs that sync entries while Raft commits them.
//!
//! One shard has three machines. Raft is abstract: a new leader has any earlier leader's log up to some index at or
//! beyond the commit index, and commits only through an entry of its own term. An entry is named by its term, which
//! together with its index determines all earlier entries, as a position's hash does. Messages of every past term can
//! still arrive. The sequencers can lose their log in any state, so the result of a recovery is a property of each state.

use stateright::{Model, Property};

const MAX_LOG_LENGTH: usize = 4;
const MAX_TERM: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// A replica receives only committed entries.
    ApplyOnlyCommitted,
    /// A report counts only if its position is on the leader's log.
    ProvenReport,
    /// A synced entry is acknowledged only after its commit.
    WaitForCommit,
    /// A sequencer sends uncommitted entries only after an entry of their term has committed.
    TailAfterFirstCommit,
    /// A machine log stores an uncommitted entry only directly after its predecessor.
    ExtendByHash,
    /// Only a committed entry replaces stored ones.
    ReplaceOnlyByCommitted,
    /// A recovery keeps entries whose commit no machine has learned.
    KeepUnconfirmed,
    /// A recovery drops entries at or after the start of a later term.
    DropReplaced,
}

impl Guard {
    pub const ALL: [Self; 8] = [
        Self::ApplyOnlyCommitted,
        Self::ProvenReport,
        Self::WaitForCommit,
        Self::TailAfterFirstCommit,
        Self::ExtendByHash,
        Self::ReplaceOnlyByCommitted,
        Self::KeepUnconfirmed,
        Self::DropReplaced,
    ];
}

/// The term of each entry.
type Log = Vec<usize>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Machine {
    log: Log,
    /// The length of the prefix that the replica has applied.
    applied_length: usize,
    /// The latest term whose start it knows, with those of the earlier terms.
    term: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The log of each term's leader, from term 1 on.
    leader_logs: Vec<Log>,
    committed: Log,
    acknowledged: Log,
    /// Sorted, because they are interchangeable.
    machines: [Machine; 3],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Propose,
    Commit { length: usize },
    Elect { source_term: usize, length: usize },
    SendUncommitted { machine_index: usize, term: usize, offset: usize },
    SendCommitted { machine_index: usize },
    Acknowledge { length: usize },
}

pub struct MachineLogModel {
    pub removed_guard: Option<Guard>,
}

impl MachineLogModel {
    fn has_guard(&self, guard: Guard) -> bool {
        self.removed_guard != Some(guard)
    }

    /// Returns `None` if `guard` is in force and `condition` is false.
    fn require(&self, guard: Guard, condition: bool) -> Option<()> {
        (condition || !self.has_guard(guard)).then_some(())
    }

    fn send_uncommitted(
        &self,
        state: &mut State,
        machine_index: usize,
        term: usize,
        offset: usize,
    ) -> Option<()> {
        let (machine, source) = (&mut state.machines[machine_index], &state.leader_logs[term - 1]);
        let is_new = (machine.applied_length..=machine.log.len()).contains(&offset)
            && source[offset] == term
            && machine.log.get(offset) != Some(&term);
        is_new.then_some(())?;
        self.require(Guard::TailAfterFirstCommit, state.committed.contains(&term))?;
        self.require(Guard::ExtendByHash, machine.log[..offset] == source[..offset])?;
        self.require(Guard::ReplaceOnlyByCommitted, offset == machine.log.len())?;
        machine.log.splice(offset.., [term]);
        machine.term = machine.term.max(term);
        if !self.has_guard(Guard::ApplyOnlyCommitted) {
            machine.applied_length = machine.log.len();
        }
        Some(())
    }

    /// What a recovery keeps of `machine`, if `other` is the only other one that answers.
    fn recover_log(&self, state: &State, machine: &Machine, other: &Machine) -> Log {
        let term = machine.term.max(other.term);
        let is_kept = |&(offset, entry): &(usize, &usize)| {
            let is_replaced = state.leader_logs[term - 1].get(offset).unwrap_or(&term) != entry;
            offset < machine.applied_length
                || self.has_guard(Guard::KeepUnconfirmed)
                    && !(is_replaced && self.has_guard(Guard::DropReplaced))
        };
        machine.log.iter().enumerate().take_while(is_kept).map(|(_, &entry)| entry).collect()
    }

    fn check_recoveries(&self, state: &State, is_correct: impl Fn(Log, Log) -> bool) -> bool {
        let [first, second, third] = &state.machines;
        [(first, second), (first, third), (second, third)].into_iter().all(|(machine, other)| {
            is_correct(self.recover_log(state, machine, other), self.recover_log(state, other, machine))
        })
    }
}

impl Model for MachineLogModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let machines = std::array::from_fn(|_| Machine { log: vec![1], applied_length: 1, term: 1 });
        vec![State { leader_logs: vec![vec![1]], committed: vec![1], acknowledged: Vec::new(), machines }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Propose);
        actions.extend((0..3).map(|machine_index| Action::SendCommitted { machine_index }));
        for (term, log) in (1..).zip(&state.leader_logs) {
            for (offset, length) in (1..=log.len()).enumerate() {
                actions.push(Action::Elect { source_term: term, length });
                actions.extend((0..3).map(|machine_index| Action::SendUncommitted {
                    machine_index,
                    term,
                    offset,
                }));
                if term == state.leader_logs.len() {
                    actions.extend([Action::Commit { length }, Action::Acknowledge { length }]);
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, term) = (state.clone(), state.leader_logs.len());
        let leader_log = &state.leader_logs[term - 1];
        match action {
            Action::Propose if leader_log.len() < MAX_LOG_LENGTH => next.leader_logs[term - 1].push(term),
            Action::Commit { length } if length > state.committed.len() && leader_log[length - 1] == term => {
                next.committed = leader_log[..length].into()
            }
            Action::Elect { source_term, length } if term < MAX_TERM && length < MAX_LOG_LENGTH => {
                let prefix = &state.leader_logs[source_term - 1][..length];
                next.leader_logs
                    .push(prefix.starts_with(&state.committed).then(|| [prefix, &[term + 1]].concat())?);
            }
            Action::SendUncommitted { machine_index, term, offset } => {
                self.send_uncommitted(&mut next, machine_index, term, offset)?
            }
            Action::SendCommitted { machine_index } => {
                let machine = &mut next.machines[machine_index];
                let entry = *state.committed.get(machine.applied_length)?;
                if machine.log.get(machine.applied_length) != Some(&entry) {
                    machine.log.splice(machine.applied_length.., [entry]);
                }
                machine.applied_length += 1;
                machine.term = machine.term.max(entry);
            }
            Action::Acknowledge { length } if length > state.acknowledged.len() => {
                self.require(Guard::WaitForCommit, length <= state.committed.len())?;
                let is_counted = |Machine { log, .. }: &&Machine| {
                    let is_proven = leader_log.get(log.len() - 1) == log.last();
                    log.len() >= length && self.require(Guard::ProvenReport, is_proven).is_some()
                };
                (state.machines.iter().filter(is_counted).count() >= 2).then_some(())?;
                next.acknowledged = leader_log[..length].into();
            }
            _ => return None,
        }
        next.machines.sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("an acknowledged write is committed and on a majority", |_, state: &State| {
                let holders =
                    state.machines.iter().filter(|machine| machine.log.starts_with(&state.acknowledged));
                holders.count() >= 2 && state.committed.starts_with(&state.acknowledged)
            }),
            Property::always("a replica has applied only committed entries", |_, state: &State| {
                state
                    .machines
                    .iter()
                    .all(|machine| state.committed.starts_with(&machine.log[..machine.applied_length]))
            }),
            Property::always("a recovery keeps every acknowledged write", |model: &Self, state| {
                model.check_recoveries(state, |first, second| {
                    first.starts_with(&state.acknowledged) || second.starts_with(&state.acknowledged)
                })
            }),
            Property::always("a recovery keeps entries of one log", |model: &Self, state| {
                model.check_recoveries(state, |first, second| {
                    first.starts_with(&second) || second.starts_with(&first)
                })
            }),
        ]
    }
}
