//! Abstract models of the protocol, small enough for exhaustive search.
//!
//! Each model names the guards that its safety rests on and can remove one. The tests require no
//! counterexample with all guards and a counterexample without each, which shows that the model is detailed
//! enough to need the guard. A model is no proof of the implementation; the simulator tests that.

pub mod cache;
pub mod lost_log;
pub mod machine_log;
pub mod old_disk;
pub mod progress;
pub mod wide_path;
pub mod write_path;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model, Path, Representative};

/// A model whose states Stateright can share between threads, and whose actions it can print.
pub trait Searchable:
    Model<State: Hash + Clone + PartialEq + Send + Sync, Action: Debug + Clone + PartialEq>
    + Send
    + Sync
    + 'static
{
}

impl<M> Searchable for M where
    M: Model<State: Hash + Clone + PartialEq + Send + Sync, Action: Debug + Clone + PartialEq>
        + Send
        + Sync
        + 'static
{
}

#[derive(Debug)]
pub struct SearchResult {
    pub state_count: usize,
    /// The name of the violated property, and the actions that lead to the violation.
    pub counterexample: Option<(&'static str, Vec<String>)>,
}

fn format_actions<State, Action: Debug>(path: Path<State, Action>) -> Vec<String> {
    path.into_actions().iter().map(|action| format!("{action:?}")).collect()
}

impl SearchResult {
    fn from_checker<M: Model<State: Hash + Clone + PartialEq, Action: Debug + Clone + PartialEq>>(
        checker: impl Checker<M>,
    ) -> Self {
        let checker = checker.join();
        let discovery = checker.discoveries().into_iter().min_by_key(|(name, _)| *name);
        let counterexample = discovery.map(|(name, path)| (name, format_actions(path)));
        Self { state_count: checker.unique_state_count(), counterexample }
    }
}

/// Searches breadth-first, so that a counterexample is a shortest one.
pub fn search_breadth_first(model: impl Searchable) -> SearchResult {
    SearchResult::from_checker(model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs())
}

/// For large bounds. Its counterexample need not be a shortest one.
pub fn search_with_threads(model: impl Searchable, thread_count: usize) -> SearchResult {
    SearchResult::from_checker(
        model.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures).spawn_bfs(),
    )
}

/// Searches for a violation of one property, and ignores those of the others.
pub fn search_violation(model: impl Searchable, property: &'static str) -> SearchResult {
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    let counterexample = checker.discovery(property).map(|path| (property, format_actions(path)));
    SearchResult { state_count: checker.unique_state_count(), counterexample }
}

/// Searches depth-first and visits one of each set of symmetric states, which allows larger bounds.
pub fn search_with_symmetry<M>(model: M) -> SearchResult
where
    M: Model<
            State: Hash + Clone + PartialEq + Representative + Send + Sync,
            Action: Debug + Clone + PartialEq,
        > + Send
        + Sync
        + 'static,
{
    SearchResult::from_checker(
        model.checker().symmetry().finish_when(HasDiscoveries::AnyFailures).spawn_dfs(),
    )
}
