//! Abstract models of the protocol, small enough for exhaustive search.
//!
//! Each model names the guards that its safety rests on and can remove one. The tests require no
//! counterexample with all guards and a counterexample without each, which shows that the model is detailed
//! enough to need the guard. A model is no proof of the implementation; the simulator tests that.

pub mod cache;
pub mod lost_log;
pub mod machine_log;
pub mod old_disk;
pub mod write_path;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model, Representative};

#[derive(Debug)]
pub struct SearchResult {
    pub state_count: usize,
    /// The name of the violated property, and the actions that lead to the violation.
    pub counterexample: Option<(&'static str, Vec<String>)>,
}

impl SearchResult {
    fn from_checker<M: Model<State: Hash + Clone + PartialEq, Action: Debug + Clone + PartialEq>>(
        checker: impl Checker<M>,
    ) -> Self {
        let checker = checker.join();
        let counterexample =
            checker.discoveries().into_iter().min_by_key(|(name, _)| *name).map(|(name, path)| {
                (name, path.into_actions().iter().map(|action| format!("{action:?}")).collect())
            });
        Self { state_count: checker.unique_state_count(), counterexample }
    }
}

/// Searches breadth-first, so that a counterexample is a shortest one.
pub fn search_breadth_first<M>(model: M) -> SearchResult
where
    M: Model<State: Hash + Clone + PartialEq + Send + Sync, Action: Debug + Clone + PartialEq>
        + Send
        + Sync
        + 'static,
{
    SearchResult::from_checker(model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs())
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
