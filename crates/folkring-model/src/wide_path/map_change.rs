//! A cluster map in a log whose replicas apply only stable entries.
//!
//! A slot is moving from one shard to another, and the map completes that move. Each other entry has one write to that slot,
//! which is a post or replaces the previous write's version. A shard stores the entries after a map only when it has applied
//! the map, because the map selects its slices. The log is lost at any time. `stable_prefix` describes the recovery.

use smallvec::SmallVec;
use stateright::{Model, Property};

use super::require;
use crate::progress::ProgressModel;

const LOG_LENGTH: usize = 4;
const SOURCE: usize = 0;
const DESTINATION: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// A write to a moving slot is stable only when the destination has it too.
    MoveTouchesBothShards,
    /// The reply to a map, such as a halt or a revocation, waits without a timeout until a shard has the map.
    ReplyAwaitsShard,
    /// For progress: an entry with a map has no transaction.
    MapWithoutTransactions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    has_map: bool,
    has_write: bool,
    is_dependent: bool,
}

/// Both are lengths of a prefix of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    synced_index: usize,
    applied_index: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Recovery {
    has_map: bool,
    /// The writes that the slot's owner has. In such a set, bit `n` is the entry at offset `n`.
    writes: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    log: SmallVec<[Entry; LOG_LENGTH]>,
    shards: [Shard; 2],
    /// The writes that a client has seen, in an acknowledgement or in the feed.
    shown_writes: u8,
    is_map_acknowledged: bool,
    recovery: Option<Recovery>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Commit(Entry),
    Sync {
        shard: usize,
    },
    Apply {
        shard: usize,
    },
    AcknowledgeWrite {
        offset: usize,
    },
    PublishFeed,
    AcknowledgeMap,
    /// Any machine can have received the map, and the recovery then takes it.
    Recover {
        finds_map: bool,
    },
}

impl State {
    fn find_map_offset(&self) -> Option<usize> {
        self.log.iter().position(|entry| entry.has_map)
    }

    fn has_applied_map(&self, shard: usize) -> bool {
        self.find_map_offset().is_some_and(|offset| offset < self.shards[shard].applied_index)
    }

    /// A map takes effect after the transactions of its entry.
    fn get_owner(&self, offset: usize) -> usize {
        if self.find_map_offset().is_some_and(|map_offset| map_offset < offset) {
            DESTINATION
        } else {
            SOURCE
        }
    }

    /// The writes in the slices of `shard` among the first `length` entries.
    fn select_writes(&self, shard: usize, length: usize) -> u8 {
        let is_stored = |&offset: &usize| {
            self.log[offset].has_write && (shard == DESTINATION || self.get_owner(offset) == SOURCE)
        };
        (0..length).filter(is_stored).map(|offset| 1 << offset).sum()
    }

    /// The length of the prefix that must be stable before the write at `offset` is acknowledged.
    fn find_dependency(&self, offset: usize) -> usize {
        let previous = self.log[..offset].iter().rposition(|entry| entry.has_write);
        previous.filter(|_| self.log[offset].is_dependent).map_or(0, |previous| previous + 1)
    }

    fn plan_recovery(&self, finds_map: bool) -> Recovery {
        let [applied, synced] =
            [|shard: Shard| shard.applied_index, |shard: Shard| shard.synced_index].map(|get_index| {
                [SOURCE, DESTINATION].map(|shard| self.select_writes(shard, get_index(self.shards[shard])))
            });
        let slices = synced[SOURCE] & !applied[SOURCE] | synced[DESTINATION] & !applied[DESTINATION];
        let base = self.shards[SOURCE].applied_index.max(self.shards[DESTINATION].applied_index);
        let is_gap = |&offset: &usize| self.log[offset].has_write && slices >> offset & 1 == 0;
        let cut = (base..self.log.len()).find(is_gap).unwrap_or(self.log.len());
        let kept: u8 = (0..self.log.len())
            .filter(|&offset| self.find_dependency(offset) <= cut)
            .map(|offset| 1 << offset)
            .sum();
        let has_map = finds_map || self.has_applied_map(SOURCE) || self.has_applied_map(DESTINATION);
        Recovery { has_map, writes: applied[if has_map { DESTINATION } else { SOURCE }] | slices & kept }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct MapChangeModel {
    pub removed_guard: Option<Guard>,
}

impl MapChangeModel {
    fn has_guard(&self, guard: Guard) -> bool {
        self.removed_guard != Some(guard)
    }

    fn find_stable_index(&self, state: &State) -> usize {
        let is_synced = |shard: usize, offset: usize| offset < state.shards[shard].synced_index;
        let is_stable = |offset: usize| {
            let has_destination =
                is_synced(DESTINATION, offset) || !self.has_guard(Guard::MoveTouchesBothShards);
            !state.log[offset].has_write || is_synced(state.get_owner(offset), offset) && has_destination
        };
        (0..state.log.len()).take_while(|&offset| is_stable(offset)).count()
    }
}

impl Model for MapChangeModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let create_write = |is_dependent| Entry { has_map: false, has_write: true, is_dependent };
        let map = Entry {
            has_map: true,
            has_write: !self.has_guard(Guard::MapWithoutTransactions),
            is_dependent: false,
        };
        actions.extend([create_write(false), create_write(true), map].map(Action::Commit));
        actions.extend(
            [SOURCE, DESTINATION]
                .into_iter()
                .flat_map(|shard| [Action::Sync { shard }, Action::Apply { shard }]),
        );
        actions.extend((0..state.log.len()).map(|offset| Action::AcknowledgeWrite { offset }));
        actions.extend([Action::PublishFeed, Action::AcknowledgeMap]);
        actions.extend([false, true].map(|finds_map| Action::Recover { finds_map }));
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        require(last.recovery.is_none())?;
        let (mut state, stable_index) = (last.clone(), self.find_stable_index(last));
        match action {
            Action::Commit(entry) => {
                require(last.log.len() < LOG_LENGTH && !(entry.has_map && last.find_map_offset().is_some()))?;
                state.log.push(entry);
            }
            Action::Sync { shard } => {
                require(!last.log.get(last.shards[shard].synced_index)?.has_map)?;
                state.shards[shard].synced_index += 1;
            }
            // A replica syncs a map itself, when it applies it.
            Action::Apply { shard } => {
                let Shard { synced_index, applied_index } = last.shards[shard];
                require(applied_index < stable_index)?;
                require(applied_index < synced_index || last.log[applied_index].has_map)?;
                state.shards[shard] = Shard {
                    synced_index: synced_index.max(applied_index + 1),
                    applied_index: applied_index + 1,
                };
            }
            Action::AcknowledgeWrite { offset } => {
                require(
                    last.log[offset].has_write && offset < last.shards[last.get_owner(offset)].synced_index,
                )?;
                require(last.find_dependency(offset) <= stable_index)?;
                state.shown_writes |= 1 << offset;
            }
            Action::PublishFeed => state.shown_writes |= last.select_writes(DESTINATION, stable_index),
            Action::AcknowledgeMap => {
                let has_shard = last.has_applied_map(SOURCE) || last.has_applied_map(DESTINATION);
                require(last.find_map_offset()? < stable_index)?;
                require(has_shard || !self.has_guard(Guard::ReplyAwaitsShard))?;
                state.is_map_acknowledged = true;
            }
            Action::Recover { finds_map } => {
                require(!finds_map || last.find_map_offset().is_some())?;
                state.recovery = Some(last.plan_recovery(finds_map));
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the slot's owner has every shown write", |_, state: &State| {
                state.recovery.is_none_or(|recovery| state.shown_writes & !recovery.writes == 0)
            }),
            Property::always("a replaced version exists", |_, state: &State| {
                let writes = state.recovery.map_or(0, |recovery| recovery.writes);
                let has_write = |offset: usize| writes >> offset & 1 == 1;
                let mut kept = (0..state.log.len()).filter(|&offset| has_write(offset));
                kept.all(|offset| state.find_dependency(offset).checked_sub(1).is_none_or(has_write))
            }),
            Property::always("an acknowledged map is kept", |_, state: &State| {
                !state.is_map_acknowledged || state.recovery.is_none_or(|recovery| recovery.has_map)
            }),
        ]
    }
}

impl ProgressModel for MapChangeModel {
    const GOAL_NAME: &'static str = "both shards apply the whole log";

    fn is_goal(&self, state: &State) -> bool {
        state.recovery.is_some() || state.shards.iter().all(|shard| shard.applied_index == LOG_LENGTH)
    }

    fn is_fair(&self, action: &Action) -> bool {
        !matches!(action, Action::Recover { .. })
    }
}
