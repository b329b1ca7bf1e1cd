//! The gateway with which a client starts. Clients start evenly spread, so each tries to get back to its own.
//!
//! A client that leaves it adds load to gateways whose own clients may then leave too. If its replacements are slow
//! as well, the gateways lack capacity, and it stops that cascade by returning and staying, twice as long each time.

use super::candidate::{Candidate, Threshold};

/// The time after which a client tries its gateway again. It doubles with each departure.
const TRIAL_DELAY_US: u64 = 10_000_000;
const MAX_DELAY_EXPONENT: u32 = 5;
const MAX_SLOW_REPLACEMENT_COUNT: u32 = 4;
/// The time for which a client stays after a departure that did not help. It doubles with each consecutive one.
const PIN_DURATION_US: u64 = 4_000_000;
const MAX_PIN_EXPONENT: u32 = 3;
/// A departure has not helped if, within this time, a quarter of the replacements are slower than the spare was.
const EVALUATION_DURATION_US: u64 = 3_000_000;
const SLOW_REPLACEMENT: Threshold = Threshold { sample_count: 3, factor: 1.5, margin_us: 1_000.0 };

#[derive(Clone, Debug, Default)]
pub(super) struct Assignment {
    pub(super) gateway: usize,
    /// Set while other gateways replace this one.
    next_trial_us: Option<u64>,
    departure_count: u32,
    slow_replacement_count: u32,
    /// After a departure for latency, the spare's latency and the end of the evaluation.
    expected_latency_us: Option<(f64, u64)>,
    /// Consecutive departures that did not help.
    failure_count: u32,
    pinned_until_us: u64,
}

impl Assignment {
    pub(super) fn new(gateway: usize) -> Self {
        Self { gateway, ..Self::default() }
    }

    pub(super) fn is_replaced(&self) -> bool {
        self.next_trial_us.is_some()
    }

    /// Whether only a failure, and no latency, may move the client.
    pub(super) fn is_pinned(&self, now_us: u64) -> bool {
        now_us < self.pinned_until_us
    }

    pub(super) fn record_departure(&mut self, now_us: u64) {
        (self.departure_count, self.slow_replacement_count) = (self.departure_count + 1, 0);
        self.schedule_trial(now_us);
    }

    pub(super) fn expect_latency(&mut self, latency_us: f64, now_us: u64) {
        self.expected_latency_us =
            self.is_replaced().then_some((latency_us, now_us + EVALUATION_DURATION_US));
    }

    pub(super) fn record_slow_replacement(&mut self) {
        self.slow_replacement_count += 1;
    }

    /// Whether `replacements` lack capacity too.
    pub(super) fn has_departure_failed(&self, replacements: &[Candidate], now_us: u64) -> bool {
        let has_many_slow = |(latency_us, end_us)| {
            let slow = replacements
                .iter()
                .filter(|candidate| candidate.is_slower_than(latency_us, &SLOW_REPLACEMENT));
            now_us < end_us && slow.count() * 4 >= replacements.len()
        };
        self.is_replaced()
            && (self.slow_replacement_count >= MAX_SLOW_REPLACEMENT_COUNT
                || self.expected_latency_us.is_some_and(has_many_slow))
    }

    pub(super) fn record_return(&mut self, has_departure_failed: bool, now_us: u64) {
        (self.next_trial_us, self.expected_latency_us) = (None, None);
        if has_departure_failed {
            self.pinned_until_us = now_us + (PIN_DURATION_US << self.failure_count.min(MAX_PIN_EXPONENT));
            self.failure_count += 1;
        } else {
            self.failure_count = 0;
        }
    }

    /// Returns whether the gateway should become the spare on trial now.
    pub(super) fn poll_trial(&mut self, now_us: u64) -> bool {
        let is_due = self.next_trial_us.is_some_and(|time_us| now_us >= time_us);
        if is_due {
            self.schedule_trial(now_us);
        }
        is_due
    }

    fn schedule_trial(&mut self, now_us: u64) {
        let exponent = (self.departure_count - 1).min(MAX_DELAY_EXPONENT);
        self.next_trial_us = Some(now_us + (TRIAL_DELAY_US << exponent));
    }
}
