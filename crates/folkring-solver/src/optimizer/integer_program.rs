//! Solves a small [program](super::program) exactly, with the least valid level of each column, by branch and bound.

use std::collections::BTreeMap;
use std::time::Duration;

use microlp::{ComparisonOp, OptimizationDirection, Problem, SolveOptions};

use super::program::{Column, Row};

/// The library cannot be cancelled and checks its timeout only now and then, so larger programs are left to dives.
pub(super) const MAX_INTEGER_COLUMN_COUNT: usize = 1000;
/// The library asks for coefficients within six orders of magnitude.
const MIN_COEFFICIENT: f64 = 1e-6;
/// A lower minimum is left to rounding, which saves an integer variable.
const MIN_ENFORCED_LEVEL: f64 = 0.01;

/// Returns each column's level: 0, or from the column's minimum to 1. `None` means that no solution was found in time.
pub(super) fn solve_integer_program(
    rows: &[Row],
    columns: &[(&Column, f64)],
    timeout: Duration,
) -> Option<Vec<f64>> {
    let mut problem = Problem::new(OptimizationDirection::Maximize);
    let max_value = columns.iter().map(|(column, _)| column.value).reduce(f64::max)?;
    let mut terms = BTreeMap::<u32, Vec<_>>::new();
    let mut variables = Vec::new();
    for &(column, min_level) in columns {
        let value = column.value / max_value;
        let variable =
            if min_level >= 1.0 { problem.add_binary_var(value) } else { problem.add_var(value, (0.0, 1.0)) };
        if (MIN_ENFORCED_LEVEL..1.0).contains(&min_level) {
            let is_used = problem.add_binary_var(0.0);
            problem.add_constraint([(variable, 1.0), (is_used, -1.0)], ComparisonOp::Le, 0.0);
            problem.add_constraint([(variable, 1.0), (is_used, -min_level)], ComparisonOp::Ge, 0.0);
        }
        for &(row_index, load) in column.entries.iter().filter(|(_, load)| *load >= MIN_COEFFICIENT) {
            terms.entry(row_index).or_default().push((variable, load));
        }
        variables.push(variable);
    }
    for (row_index, mut terms) in terms {
        let Row { capacity, max_price, .. } = rows[row_index as usize];
        if max_price.is_finite() {
            terms.push((problem.add_var(-max_price / max_value, (0.0, f64::INFINITY)), -1.0));
        }
        problem.add_constraint(terms, ComparisonOp::Le, capacity);
    }
    let mut options = SolveOptions::default();
    options.time_limit = Some(timeout);
    // After a numerical failure, the plan of the dive remains.
    let solution = problem.solve_with(options).ok()?.into_solution().ok()?;
    let levels = variables.into_iter().map(|variable| solution.var_value(variable));
    Some(levels.map(|level| if level < MIN_COEFFICIENT { 0.0 } else { level.min(1.0) }).collect())
}
