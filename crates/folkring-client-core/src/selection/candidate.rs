//! What a client has observed of one gateway that it is connected to.

/// A gateway that commits nothing for this long after a write is unresponsive. It is also the probe interval.
pub(super) const UNRESPONSIVE_AFTER_US: u64 = 250_000;

/// When one gateway counts as slower than another.
pub(super) struct Threshold {
    /// The required number of trial batches, and of samples on each side.
    pub sample_count: u32,
    pub factor: f64,
    pub margin_us: f64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Candidate {
    pub gateway: usize,
    pub is_connected: bool,
    /// When the first write after the latest commit was sent.
    pub waiting_since_us: Option<u64>,
    pub last_write_us: u64,
    pub failing_since_us: Option<u64>,
    pub sample_count: u32,
    pub squared_latency_sum: f64,
}

impl Candidate {
    pub fn is_responsive(&self, now_us: u64) -> bool {
        self.is_connected
            && self.waiting_since_us.is_none_or(|since_us| now_us < since_us + UNRESPONSIVE_AFTER_US)
    }

    /// The root mean square, which weights the tail but needs far fewer samples than a quantile.
    pub fn get_latency_us(&self) -> f64 {
        (self.squared_latency_sum / f64::from(self.sample_count.max(1))).sqrt()
    }

    pub fn is_slower_than(&self, other: &Self, threshold: &Threshold) -> bool {
        self.sample_count.min(other.sample_count) >= threshold.sample_count
            && self.get_latency_us() > other.get_latency_us() * threshold.factor + threshold.margin_us
    }

    pub fn record_latency(&mut self, latency_us: u64) {
        self.sample_count = self.sample_count.saturating_add(1);
        self.squared_latency_sum += (latency_us as f64).powi(2);
    }
}
