//! Searches for a state from which a goal can never be reached.
//!
//! Stateright's `eventually` misses counterexamples that end in a cycle or join a visited path, so this module builds the
//! whole graph and walks it backward from the goal states.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fmt::Debug;
use std::hash::Hash;

use stateright::Model;

use crate::SearchResult;

pub trait ProgressModel: Model<State: Clone + Eq + Hash, Action: Clone + Debug> {
    const GOAL_NAME: &'static str;

    fn is_goal(&self, state: &Self::State) -> bool;

    /// Whether progress may rely on `action`. That is false for a fault.
    fn is_fair(&self, action: &Self::Action) -> bool;
}

/// Requires that fair actions lead from every reachable state to a goal state. A counterexample is a shortest one.
pub fn search_progress<M: ProgressModel>(model: M) -> SearchResult {
    let mut states = model.init_states();
    let mut indexes: HashMap<_, _> = states.iter().cloned().zip(0..).collect();
    let mut parents: Vec<Option<(usize, M::Action)>> = vec![None; states.len()];
    let mut fair_predecessors = vec![Vec::new(); states.len()];
    let mut index = 0;
    while let Some(state) = states.get(index).cloned() {
        let mut actions = Vec::new();
        model.actions(&state, &mut actions);
        for action in actions {
            let Some(next) = model.next_state(&state, action.clone()) else { continue };
            let next_index = match indexes.entry(next) {
                Entry::Occupied(entry) => *entry.get(),
                Entry::Vacant(entry) => {
                    states.push(entry.key().clone());
                    parents.push(Some((index, action.clone())));
                    fair_predecessors.push(Vec::new());
                    *entry.insert(states.len() - 1)
                }
            };
            if model.is_fair(&action) {
                fair_predecessors[next_index].push(index);
            }
        }
        index += 1;
    }

    let mut reaches_goal = vec![false; states.len()];
    let mut pending = Vec::from_iter((0..states.len()).filter(|&index| model.is_goal(&states[index])));
    while let Some(index) = pending.pop() {
        if !std::mem::replace(&mut reaches_goal[index], true) {
            pending.append(&mut fair_predecessors[index]);
        }
    }
    let counterexample = reaches_goal.iter().position(|&reaches| !reaches).map(|stuck_index| {
        let steps = std::iter::successors(parents[stuck_index].as_ref(), |step| parents[step.0].as_ref());
        let mut actions = Vec::from_iter(steps.map(|(_, action)| format!("{action:?}")));
        actions.reverse();
        (M::GOAL_NAME, actions)
    });
    SearchResult { state_count: states.len(), counterexample }
}
