//! Finds the highest scale at which a workload passes: doubles or halves the scale until the verdict
//! changes, then bisects.

use std::fmt;

use anyhow::Result;
use serde::Serialize;

use crate::report::Report;

/// The search ends when the lowest failing scale is within this factor of the highest passing one.
const RESOLUTION: f64 = 1.15;
const MAX_RUN_COUNT: usize = 12;

#[derive(Clone, Debug, Default, Serialize)]
pub struct ScaleSearch {
    pub highest_passing_scale: Option<f64>,
    pub lowest_failing_scale: Option<f64>,
    pub runs: Vec<Report>,
}

impl ScaleSearch {
    /// `run_at_scale` must start from an empty book each time. A safety violation ends the search with no
    /// passing scale, because a lower load would only hide it.
    pub fn run(first_scale: f64, mut run_at_scale: impl FnMut(f64) -> Result<Report>) -> Result<Self> {
        let mut search = Self::default();
        let mut next_scale = Some(first_scale);
        while let Some(scale) = next_scale.filter(|_| search.runs.len() < MAX_RUN_COUNT) {
            let report = run_at_scale(scale)?;
            let bound = if report.passed {
                &mut search.highest_passing_scale
            } else {
                &mut search.lowest_failing_scale
            };
            *bound = Some(scale);
            next_scale = choose_scale(search.highest_passing_scale, search.lowest_failing_scale);
            if report.check.violation_count > 0 {
                (search.highest_passing_scale, next_scale) = (None, None);
            }
            search.runs.push(report);
        }
        Ok(search)
    }

    /// The run at the highest passing scale, else the last run.
    pub fn get_best_run(&self) -> Option<&Report> {
        self.runs.iter().find(|run| Some(run.scale) == self.highest_passing_scale).or(self.runs.last())
    }
}

fn choose_scale(highest_passing: Option<f64>, lowest_failing: Option<f64>) -> Option<f64> {
    let scale = match (highest_passing, lowest_failing) {
        (Some(passing), Some(failing)) => {
            (failing > passing * RESOLUTION).then(|| (passing * failing).sqrt())?
        }
        (Some(passing), None) => passing * 2.0,
        (None, failing) => failing? / 2.0,
    };
    // Three significant digits, so that the scale can be typed again.
    format!("{scale:.2e}").parse().ok()
}

impl fmt::Display for ScaleSearch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_best_run().iter().try_for_each(|run| writeln!(formatter, "{run}"))?;
        for run in &self.runs {
            let verdict =
                if run.passed { "passed".into() } else { format!("failed: {}", run.failures.join("; ")) };
            writeln!(
                formatter,
                "scale {}: {:.0} requests/s, {verdict}",
                run.scale,
                run.rates.get_requests_per_s()
            )?;
        }
        match self.highest_passing_scale {
            Some(scale) => write!(formatter, "highest passing scale: {scale}"),
            None => write!(formatter, "no scale passed"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converges_on_the_capacity_from_above_and_below() {
        for capacity in [0.3, 5.2] {
            let (mut passing, mut failing, mut next_scale) = (None, None, Some(1.0));
            while let Some(scale) = next_scale {
                *(if scale <= capacity { &mut passing } else { &mut failing }) = Some(scale);
                next_scale = choose_scale(passing, failing);
            }
            assert!(
                (capacity / RESOLUTION..=capacity).contains(&passing.unwrap()),
                "{passing:?} for {capacity}"
            );
        }
    }
}
