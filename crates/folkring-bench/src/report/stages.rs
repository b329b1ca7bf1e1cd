//! Where the time of the sampled cleared loops went.

use serde::Serialize;

use crate::system::StageTimes;

/// The slowest sample of this many belongs to the tail.
const SAMPLES_PER_TAIL_SAMPLE: usize = 50;

/// Times in milliseconds. Only the means of all stages add up to a latency.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct StageSummary {
    pub stage: String,
    pub count: usize,
    pub p50: f64,
    pub p99: f64,
    pub mean: f64,
    /// The mean over the 2% of the samples whose whole latency is highest.
    pub tail_mean: f64,
}

/// Returns the stages in the order of the path.
pub(super) fn summarize_stages(samples: &[StageTimes]) -> Vec<StageSummary> {
    let mut samples = Vec::from_iter(samples);
    samples.sort_by_cached_key(|sample| sample.iter().map(|(_, duration_us)| duration_us).sum::<u64>());
    let count = samples.len();
    let summarize_stage = |(stage, _): &(String, u64)| {
        let get_time_ms = |sample: &&StageTimes| {
            sample
                .iter()
                .find(|(name, _)| name == stage)
                .map_or(0.0, |&(_, duration_us)| duration_us as f64 / 1e3)
        };
        let compute_mean = |times_ms: &[f64]| times_ms.iter().sum::<f64>() / times_ms.len() as f64;
        let mut times_ms = Vec::from_iter(samples.iter().map(get_time_ms));
        let tail_mean = compute_mean(&times_ms[count - count.div_ceil(SAMPLES_PER_TAIL_SAMPLE)..]);
        times_ms.sort_unstable_by(f64::total_cmp);
        let [p50, p99] = [50, 99].map(|percent| times_ms[(count * percent).div_ceil(100) - 1]);
        StageSummary { stage: stage.clone(), count, p50, p99, mean: compute_mean(&times_ms), tail_mean }
    };
    samples.first().into_iter().copied().flatten().map(summarize_stage).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tail_mean_names_the_stage_that_makes_the_slowest_samples_slow() {
        let create_sample = |index| {
            let (tick_us, commit_us) = if index % 50 == 7 { (1_000, 52_000) } else { (3_000, 2_000) };
            vec![("tick".to_owned(), tick_us), ("commit".to_owned(), commit_us)]
        };
        let stages = summarize_stages(&Vec::from_iter((0..100).map(create_sample)));
        let rows =
            Vec::from_iter(stages.iter().map(|row| (&*row.stage, row.p50, row.p99, row.mean, row.tail_mean)));
        assert_eq!(rows, [("tick", 3.0, 3.0, 2.96, 1.0), ("commit", 2.0, 52.0, 3.0, 52.0)]);
        assert_eq!(summarize_stages(&[]), []);
    }
}
