//! The measured points of a comparison, and the search that chooses the next request rate.

use serde::{Deserialize, Serialize};

pub const P99_LIMIT_MS: f64 = 50.0;
/// A system must not reach its rate by rejecting loops that could have cleared.
const MIN_CLEAR_EFFICIENCY: f64 = 0.98;
/// The share of the requested rate that the generator must have sent.
const MIN_SENT_SHARE: f64 = 0.95;
const INITIAL_STEP: f64 = 1.6;
const MIN_STEP: f64 = 1.1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum SystemName {
    Folkring,
    /// Folkring with `--tuned-arguments`.
    FolkringTuned,
    Postgresql,
    Redis,
    Etcd,
    /// The unsharded serial executor in `experiments/`.
    Serial,
    /// The shards with two-phase commit in `experiments/`.
    TwoPhase,
}

impl SystemName {
    pub fn get_title(self) -> &'static str {
        match self {
            Self::Folkring => "Folkring",
            Self::FolkringTuned => "Folkring, tuned",
            Self::Postgresql => "PostgreSQL",
            Self::Redis => "Redis",
            Self::Etcd => "etcd",
            Self::Serial => "serial",
            Self::TwoPhase => "two-phase",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    Batched,
    Unbatched,
}

/// One run of one system: a row of `results.csv`. A run that ended with an error has infinite latencies.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Point {
    pub system: SystemName,
    pub mode: Mode,
    pub target_per_s: u64,
    pub requests_per_s: u64,
    pub cleared_per_s: u64,
    /// The highest p99 of cleared proposals, rejected proposals and each kind of trader write.
    pub p99_ms: f64,
    pub clear_efficiency: f64,
    pub cpu_s_per_million: f64,
}

impl Point {
    pub fn from_failure(system: SystemName, mode: Mode, target_per_s: u64) -> Self {
        Self {
            system,
            mode,
            target_per_s,
            requests_per_s: 0,
            cleared_per_s: 0,
            p99_ms: f64::INFINITY,
            clear_efficiency: 0.0,
            cpu_s_per_million: 0.0,
        }
    }

    pub fn is_passed(&self) -> bool {
        self.p99_ms <= P99_LIMIT_MS
            && self.clear_efficiency >= MIN_CLEAR_EFFICIENCY
            && self.requests_per_s as f64 >= MIN_SENT_SHARE * self.target_per_s as f64
    }
}

/// The points of one system and mode, in the order of their measurement.
pub fn select_series(points: &[Point], system: SystemName, mode: Mode) -> Vec<Point> {
    points.iter().copied().filter(|point| (point.system, point.mode) == (system, mode)).collect()
}

/// Steps up after a pass and down after a miss, by a factor that shrinks at each reversal. Unlike a
/// bisection, this recovers from a miss that noise caused. Returns `None` for an empty series.
pub fn choose_next_rate(series: &[Point]) -> Option<u64> {
    let last = series.last()?;
    let reversals = series.windows(2).filter(|pair| pair[0].is_passed() != pair[1].is_passed());
    let step = reversals.fold(INITIAL_STEP, |step, _| step.sqrt().max(MIN_STEP));
    let rate = last.target_per_s as f64;
    if last.is_passed() {
        return Some((rate * step) as u64);
    }
    let passed_rates = series.iter().filter(|point| point.is_passed()).map(|point| point.target_per_s as f64);
    let lower_rate = passed_rates.filter(|&passed_rate| passed_rate < rate).fold(0.0, f64::max);
    Some((rate / step).max((rate * lower_rate).sqrt()) as u64)
}

/// A Markdown table of each series' highest passing rate, and the lowest higher rate that missed.
pub fn format_summary(points: &[Point], systems: &[SystemName], modes: &[Mode]) -> String {
    let mut table = String::from(
        "| System | Mode | Requests/s | Cleared/s | p99 ms | CPU s per million | Missed at |\n|---|---|---|---|---|---|---|\n",
    );
    for (&mode, &system) in modes.iter().flat_map(|mode| systems.iter().map(move |system| (mode, system))) {
        let series = select_series(points, system, mode);
        let best = series.iter().copied().filter(Point::is_passed).max_by_key(|point| point.target_per_s);
        let Point { target_per_s, requests_per_s, cleared_per_s, p99_ms, cpu_s_per_million, .. } =
            best.unwrap_or(Point::from_failure(system, mode, 0));
        let missed_rate =
            series.iter().map(|point| point.target_per_s).filter(|&rate| rate > target_per_s).min();
        table += &format!(
            "| {} | {mode:?} | {requests_per_s} | {cleared_per_s} | {p99_ms} | {cpu_s_per_million} | {} |\n",
            system.get_title(),
            missed_rate.map_or("not reached".into(), |rate| rate.to_string()),
        );
    }
    table
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_reaches_the_capacity_despite_one_noisy_miss() {
        let mut series = Vec::new();
        for round in 0..14 {
            let rate = choose_next_rate(&series).unwrap_or(25_000);
            let p99_ms = if rate <= 100_000 && round != 1 { 10.0 } else { 80.0 };
            let failure = Point::from_failure(SystemName::Redis, Mode::Batched, rate);
            series.push(Point { p99_ms, requests_per_s: rate, clear_efficiency: 1.0, ..failure });
        }
        let best_rate = series.iter().filter(|point| point.is_passed()).map(|point| point.target_per_s).max();
        assert!((90_000..=100_000).contains(&best_rate.unwrap()), "{series:?}");
    }
}
