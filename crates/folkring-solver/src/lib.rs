//! The reference solver: finds loops of 3 to 8 legs in a replica of the book and proposes them.
//!
//! [`Solver`] does no I/O; [`run_solver`] connects it to a cluster, and [`LoopFinder`] leaves the proposals to its
//! caller. [`plan_loops`] optimizes a quiet book as a whole, and [`run_maximizer`] proposes its result.
//! [`compute_quantities`] is also useful to solvers with a search of their own.

mod finder;
mod graph;
mod live_solver;
mod maximize;
mod optimizer;
mod quantities;
mod reservations;
mod round;
mod runner;
mod scan;
mod search;
mod seeds;
mod solver;
mod sweep;
mod valuation;

pub use finder::LoopFinder;
pub use live_solver::{LoopOutcome, MIN_ROUND_DURATION};
pub use maximize::{MaximizeOptions, MaximizeReport, run_maximizer};
pub use optimizer::{Objective, Plan, PlanLoop, plan_loops};
pub use quantities::{LegLimits, Quantities, compute_quantities};
pub use runner::{SolverReport, StopCondition, run_solver, run_solver_with_shutdown};
pub use solver::{RoundResult, Solver};
