//! The reference solver: finds loops of 3 to 8 legs in a replica of the book and proposes them.
//!
//! [`Solver`] does no I/O; [`run_solver`] connects it to a cluster. [`compute_quantities`] is also useful to
//! solvers with a search of their own.

mod graph;
mod quantities;
mod reservations;
mod round;
mod runner;
mod search;
mod solver;
mod sweep;
mod valuation;

pub use quantities::{LegLimits, Quantities, compute_quantities};
pub use runner::{MIN_ROUND_DURATION, SolverReport, StopCondition, run_solver};
pub use solver::{RoundResult, Solver};
