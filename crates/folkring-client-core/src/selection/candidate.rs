//! What a client has observed of one gateway that it is connected to.

/// A gateway that commits nothing for this long after a write is unresponsive. It is also the probe interval.
pub(super) const UNRESPONSIVE_AFTER_US: u64 = 250_000;

/// When a gateway counts as slower than a given latency.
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
    /// The highest latency of the current period and of the previous one. A new trial does not reset them.
    pub peak_latencies_us: [u64; 2],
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

    /// The highest recent latency if it indicates overload, as every refusal and timeout does. Otherwise 0.
    pub fn get_overload_latency_us(&self) -> f64 {
        let peak_us = self.peak_latencies_us[0].max(self.peak_latencies_us[1]);
        if peak_us >= UNRESPONSIVE_AFTER_US { peak_us as f64 } else { 0.0 }
    }

    pub fn start_peak_period(&mut self) {
        self.peak_latencies_us = [0, self.peak_latencies_us[0]];
    }

    pub fn is_slower_than(&self, latency_us: f64, threshold: &Threshold) -> bool {
        self.sample_count >= threshold.sample_count
            && self.get_latency_us() > latency_us * threshold.factor + threshold.margin_us
    }

    pub fn record_latency(&mut self, latency_us: u64) {
        self.sample_count = self.sample_count.saturating_add(1);
        self.peak_latencies_us[0] = self.peak_latencies_us[0].max(latency_us);
        self.squared_latency_sum += (latency_us as f64).powi(2);
    }
}
