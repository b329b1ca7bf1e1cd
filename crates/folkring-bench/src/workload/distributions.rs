//! The probability distributions of the workload schema.

use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) type Random = rand::rngs::Xoshiro256PlusPlus;

/// Derives an independent generator for each `purpose` of each worker from the workload's `seed`.
pub(crate) fn seed_random(seed: u64, worker_index: usize, purpose: &str) -> Random {
    Random::seed_from_u64(xxh3_64_with_seed(format!("{purpose}/{worker_index}").as_bytes(), seed))
}

/// Draws the time to the next arrival of a Poisson process. Infinite if `rate_per_s` is 0.
pub(crate) fn draw_interval_us(random: &mut Random, rate_per_s: f64) -> f64 {
    if rate_per_s > 0.0 { random.sample::<f64, _>(Exp1) * 1e6 / rate_per_s } else { f64::INFINITY }
}

/// Draws an index with the given probabilities, which sum to 1.
pub(crate) fn draw_index(random: &mut Random, probabilities: impl IntoIterator<Item = f64>) -> usize {
    let mut remainder: f64 = random.random();
    let mut drawn_index = 0;
    for (index, probability) in probabilities.into_iter().enumerate().filter(|entry| entry.1 > 0.0) {
        drawn_index = index;
        remainder -= probability;
        if remainder < 0.0 {
            break;
        }
    }
    drawn_index
}

/// `[[value, probability], ...]`
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WeightedList(pub Vec<(u32, f64)>);

impl WeightedList {
    pub(crate) fn draw_value(&self, random: &mut Random) -> u32 {
        self.0[draw_index(random, self.0.iter().map(|entry| entry.1))].0
    }

    pub(crate) fn compute_mean(&self) -> f64 {
        self.0.iter().map(|&(value, probability)| f64::from(value) * probability).sum()
    }
}

/// `[[quantile, value], ...]` with linear interpolation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuantileList(pub Vec<(f64, f64)>);

impl QuantileList {
    pub(crate) fn draw_value(&self, random: &mut Random) -> f64 {
        let quantile: f64 = random.random();
        match self.0.iter().position(|point| point.0 > quantile) {
            None => self.get_maximum(),
            Some(0) => self.0[0].1,
            Some(index) => {
                let (low, high) = (self.0[index - 1], self.0[index]);
                low.1 + (high.1 - low.1) * (quantile - low.0) / (high.0 - low.0)
            }
        }
    }

    pub(crate) fn get_maximum(&self) -> f64 {
        self.0.last().map_or(0.0, |point| point.1)
    }
}

/// A Zipf distribution over the indexes `0..count`.
#[derive(Clone, Debug)]
pub(crate) struct ZipfIndex {
    distribution: Zipf<f64>,
    count: u32,
}

impl ZipfIndex {
    pub fn new(count: u32, exponent: f64) -> Self {
        let count = count.max(1);
        Self { distribution: Zipf::new(count.into(), exponent).expect("the exponent was validated"), count }
    }

    pub fn draw_index(&self, random: &mut Random) -> u32 {
        (random.sample(self.distribution) as u32).clamp(1, self.count) - 1
    }
}
