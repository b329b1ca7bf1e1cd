//! The gateway with which a client starts. Clients start evenly spread, so each tries to get back to its own.
//!
//! A client that leaves it adds load to gateways whose own clients may then leave too. If its replacements are slow
//! as well, the gateways lack capacity, and it stops that cascade by returning and staying for a while.

/// The time after which a client tries its gateway again. It doubles with each departure.
const TRIAL_DELAY_US: u64 = 10_000_000;
const MAX_DELAY_EXPONENT: u32 = 5;
const MAX_SLOW_REPLACEMENT_COUNT: u32 = 3;
const PIN_DURATION_US: u64 = 15_000_000;

#[derive(Clone, Debug, Default)]
pub(super) struct Assignment {
    pub(super) gateway: usize,
    /// Set while other gateways replace this one.
    next_trial_us: Option<u64>,
    departure_count: u32,
    slow_replacement_count: u32,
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

    pub(super) fn record_return(&mut self) {
        self.next_trial_us = None;
    }

    pub(super) fn record_slow_replacement(&mut self, now_us: u64) {
        self.slow_replacement_count += 1;
        if self.slow_replacement_count >= MAX_SLOW_REPLACEMENT_COUNT {
            self.pinned_until_us = now_us + PIN_DURATION_US;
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
