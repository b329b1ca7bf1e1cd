//! The rule by which a log server deletes a body, across terms and log generations.
//!
//! No entry records the horizon. A leader states *bounds*: no entry after `last_index` names a body from before `horizon`.
//! The log server deletes such bodies once any leader has truncated its log up to `last_index`.
//!
//! A deletion depends on one statement and one body, so the model has one of each. The statement can be used at any later
//! time, which covers a deposed leader. Any leader may order the body, although the product accepts it in only one term.

use stateright::{Model, Property};

use super::require;

/// A generation has this many indexes.
const INDEX_COUNT: u8 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// The leader refuses a body whose `base_index` is below its horizon.
    RefuseBeforeHorizon,
    /// The horizon is a committed index.
    HorizonFromCommits,
    /// A new leader's horizon is the index of its first entry.
    HorizonAtTermStart,
    /// `last_index` includes the entry that has a certified body and is not proposed yet.
    CountNextEntry,
    /// The log server waits until `last_index` is truncated.
    AwaitTruncation,
    /// The leader truncates only stable entries.
    TruncateOnlyStable,
    /// The indexes of a new generation exceed all earlier ones.
    SkipIndexes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Bounds {
    horizon: u8,
    last_index: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    first_index: u8,
    stable_index: u8,
    commit_index: u8,
    last_index: u8,
    horizon: u8,
    is_recovered: bool,
    /// Of the body, once the proxy has sent it.
    base_index: Option<u8>,
    /// The entry that names the body. It exceeds `last_index` until it is proposed.
    order_index: Option<u8>,
    bounds: Option<Bounds>,
    is_deleted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    SendBody { base_index: u8 },
    CertifyBody,
    ProposeEntry,
    CommitEntry,
    StabilizeEntry,
    TruncateEntry,
    AdvanceHorizon,
    StateBounds,
    DeleteBody,
    Failover { last_kept_index: u8 },
    Recover,
}

#[derive(Clone, Copy, Debug)]
pub struct BodyBoundsModel {
    pub removed_guard: Option<Guard>,
}

impl BodyBoundsModel {
    fn has_guard(&self, guard: Guard) -> bool {
        self.removed_guard != Some(guard)
    }

    /// A leader certifies and states nothing before its first entry has committed.
    fn start_term(&self, state: &mut State, last_kept_index: u8) {
        state.order_index.take_if(|index| *index > last_kept_index);
        (state.commit_index, state.last_index) = (last_kept_index + 1, last_kept_index + 1);
        state.horizon = if self.has_guard(Guard::HorizonAtTermStart) { state.commit_index } else { 0 };
    }
}

impl Model for BodyBoundsModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend((0..=state.commit_index).map(|base_index| SendBody { base_index }));
        actions.extend([CertifyBody, ProposeEntry, CommitEntry, StabilizeEntry, TruncateEntry]);
        actions.extend([AdvanceHorizon, StateBounds, DeleteBody, Recover]);
        let kept_indexes = state.commit_index..=state.last_index;
        actions.extend(kept_indexes.map(|last_kept_index| Failover { last_kept_index }));
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        let advance = |index: &mut u8, limit: u8| (*index < limit).then(|| *index += 1);
        match action {
            Action::SendBody { base_index } => require(state.base_index.replace(base_index).is_none())?,
            Action::CertifyBody => {
                require(last.base_index? >= last.horizon || !self.has_guard(Guard::RefuseBeforeHorizon))?;
                require(state.order_index.replace(last.last_index + 1).is_none())?;
            }
            Action::ProposeEntry => state.last_index += 1,
            Action::CommitEntry => advance(&mut state.commit_index, last.last_index)?,
            Action::StabilizeEntry => advance(&mut state.stable_index, last.commit_index)?,
            Action::TruncateEntry => {
                let is_guarded = self.has_guard(Guard::TruncateOnlyStable);
                advance(
                    &mut state.first_index,
                    if is_guarded { last.stable_index } else { last.commit_index },
                )?
            }
            Action::AdvanceHorizon => {
                let is_guarded = self.has_guard(Guard::HorizonFromCommits);
                advance(&mut state.horizon, if is_guarded { last.commit_index } else { last.last_index })?
            }
            Action::StateBounds => {
                let next_index = last.order_index.filter(|_| self.has_guard(Guard::CountNextEntry));
                let last_index = last.last_index.max(next_index.unwrap_or(0));
                require(state.bounds.replace(Bounds { horizon: last.horizon, last_index }).is_none())?;
            }
            Action::DeleteBody => {
                let bounds = last.bounds?;
                require(last.base_index? < bounds.horizon)?;
                require(bounds.last_index <= last.first_index || !self.has_guard(Guard::AwaitTruncation))?;
                state.is_deleted = true;
            }
            Action::Failover { last_kept_index } => self.start_term(&mut state, last_kept_index),
            // The snapshot of the new generation has the stable entries, and it needs no body.
            Action::Recover => {
                require(!last.is_recovered)?;
                let index = if self.has_guard(Guard::SkipIndexes) { INDEX_COUNT } else { last.stable_index };
                (state.first_index, state.stable_index) = (index, index);
                (state.is_recovered, state.order_index) = (true, None);
                self.start_term(&mut state, index);
            }
        }
        (state.last_index < INDEX_COUNT * (1 + u8::from(state.is_recovered))).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("only a stable entry names a deleted body", |_, state: &State| {
            !state.is_deleted || state.order_index.is_none_or(|index| index <= state.stable_index)
        })]
    }
}
