//! A mergeable latency histogram in which a request without a response counts as infinitely late.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// Latencies in microseconds, with a relative error below 1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "SparseHistogram", into = "SparseHistogram")]
pub(crate) struct Latencies {
    histogram: hdrhistogram::Histogram<u64>,
    /// Requests without a response, whose latency counts as infinite.
    missing_count: u64,
}

/// The latency and count of each non-empty bucket, and `missing_count`.
type SparseHistogram = (Vec<(u64, u64)>, u64);

impl Default for Latencies {
    fn default() -> Self {
        Self { histogram: hdrhistogram::Histogram::new(2).expect("2 digits are supported"), missing_count: 0 }
    }
}

impl From<Latencies> for SparseHistogram {
    fn from(latencies: Latencies) -> Self {
        let buckets = latencies.histogram.iter_recorded();
        let buckets = buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()));
        (buckets.collect(), latencies.missing_count)
    }
}

impl From<SparseHistogram> for Latencies {
    fn from((buckets, missing_count): SparseHistogram) -> Self {
        let mut latencies = Self { missing_count, ..Self::default() };
        for (latency_us, count) in buckets {
            latencies.record_repeated(latency_us, count);
        }
        latencies
    }
}

impl Latencies {
    fn record_repeated(&mut self, latency_us: u64, count: u64) {
        if self.histogram.record_n(latency_us, count).is_err() {
            self.missing_count += count;
        }
    }

    /// `None` is a missing response.
    pub fn record_latency(&mut self, latency_us: Option<u64>) {
        match latency_us {
            Some(latency_us) => self.record_repeated(latency_us, 1),
            None => self.missing_count += 1,
        }
    }

    pub fn count_samples(&self) -> u64 {
        self.histogram.len() + self.missing_count
    }

    /// Returns `None` without samples, and infinity if the quantile falls on a missing response.
    pub fn get_quantile_ms(&self, quantile: f64) -> Option<f64> {
        let rank = (quantile * self.count_samples() as f64).ceil();
        let answered_count = self.histogram.len() as f64;
        match self.count_samples() {
            0 => None,
            _ if rank > answered_count => Some(f64::INFINITY),
            _ => Some(self.histogram.value_at_quantile((rank - 0.5) / answered_count) as f64 / 1e3),
        }
    }
}

impl AddAssign for Latencies {
    fn add_assign(&mut self, other: Self) {
        self.histogram += other.histogram;
        self.missing_count += other.missing_count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_responses_count_as_infinite_after_serialization() {
        let mut latencies = Latencies::default();
        (1..=98).for_each(|latency_us| latencies.record_latency(Some(latency_us)));
        (0..2).for_each(|_| latencies.record_latency(None));
        let decoded: Latencies = postcard::from_bytes(&postcard::to_stdvec(&latencies).unwrap()).unwrap();
        assert_eq!(decoded.get_quantile_ms(0.5), Some(0.05));
        assert_eq!(decoded.get_quantile_ms(0.98), Some(0.098));
        assert_eq!(decoded.get_quantile_ms(0.99), Some(f64::INFINITY));
    }
}
