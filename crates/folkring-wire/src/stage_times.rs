//! Where one write's time went.
//!
//! The durations travel back with the result. The leader records its own stages, and each node on the way back
//! assigns the rest of the time that it has observed to one more stage. So no two clocks are compared, and the
//! stages always add up to the latency.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// In the order of a write's path. `docs/monitoring.md` describes each stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Admission,
    Tick,
    ProxyNetwork,
    Validation,
    LeaderNetwork,
    Ordering,
    Commit,
    Durability,
}

const STAGE_NAMES: [&str; Stage::Durability as usize + 1] = [
    "admission",
    "tick",
    "proxy_network",
    "validation",
    "leader_network",
    "ordering",
    "commit",
    "durability",
];

/// Microseconds by [`Stage`]. `Display` gives the value of a `Server-Timing` header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageTimes([u32; STAGE_NAMES.len()]);

impl StageTimes {
    /// Adds to `stage` the part of `total` that no stage accounts for yet.
    #[inline]
    pub fn assign_remainder(&mut self, stage: Stage, total: Duration) {
        let total_us = u32::try_from(total.as_micros()).unwrap_or(u32::MAX);
        self.0[stage as usize] +=
            self.0.iter().fold(total_us, |rest, &duration_us| rest.saturating_sub(duration_us));
    }

    pub fn compute_total(&self) -> Duration {
        Duration::from_micros(self.0.into_iter().map(u64::from).sum())
    }

    /// Yields each stage's name and microseconds.
    pub fn list_stages(&self) -> impl Iterator<Item = (&'static str, u32)> {
        STAGE_NAMES.into_iter().zip(self.0)
    }
}

impl fmt::Display for StageTimes {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut total_ms = 0.0;
        for (name, duration_us) in self.list_stages().filter(|&(_, duration_us)| duration_us > 0) {
            let duration_ms = f64::from(duration_us) / 1e3;
            total_ms += duration_ms;
            write!(formatter, "{name};dur={duration_ms:.3}, ")?;
        }
        write!(formatter, "total;dur={total_ms:.3}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nested_intervals_become_stages_that_add_up() {
        let mut times = StageTimes::default();
        for (stage, total_us) in
            [(Stage::Commit, 1_500), (Stage::Validation, 4_000), (Stage::Tick, 3_999), (Stage::Commit, 4_250)]
        {
            times.assign_remainder(stage, Duration::from_micros(total_us));
        }
        assert_eq!(times.to_string(), "validation;dur=2.500, commit;dur=1.750, total;dur=4.250");
    }
}
