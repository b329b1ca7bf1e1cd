//! When a request is late, and whether the budget allows a copy of it.

/// The hedge delay before the first sample.
const INITIAL_DELAY_US: u64 = 100_000;
const REQUESTS_PER_HEDGE: u64 = 10;
/// The hedges that the budget holds at most, and at the start. They cover one stall.
const MAX_HEDGE_COUNT: u64 = 32;
/// A sender without any budget may still hedge once in this time, because one that waits sends no requests that earn it.
const MAX_HEDGE_INTERVAL_US: u64 = 250_000;

#[derive(Clone, Debug, Default)]
pub struct Hedger {
    /// The moving mean of the waits and their mean deviation, as in TCP's retransmission timer.
    estimate_us: Option<(u64, u64)>,
    /// The requests that must still be sent to pay for the past hedges.
    debt: u64,
    next_free_hedge_us: u64,
}

impl Hedger {
    /// Reports how long the sender waited for an answer of its current route.
    pub fn record_wait(&mut self, wait_us: u64) {
        let (mean_us, deviation_us) = self.estimate_us.unwrap_or((wait_us, wait_us / 2));
        // One long stall must not hide the next one.
        let wait_us = wait_us.min(2 * self.get_delay_us(1_000));
        self.estimate_us =
            Some(((mean_us * 15 + wait_us) / 16, (deviation_us * 15 + wait_us.abs_diff(mean_us)) / 16));
    }

    /// The wait after which an answer is late.
    pub fn get_delay_us(&self, min_delay_us: u64) -> u64 {
        (self.estimate_us.map_or(INITIAL_DELAY_US, |(mean_us, deviation_us)| mean_us + 4 * deviation_us))
            .max(min_delay_us)
    }

    /// Reports a request that is no copy. The unit, such as a batch or a log entry, must be that of [`Self::try_hedge`].
    pub fn record_request(&mut self) {
        self.debt = self.debt.saturating_sub(1);
    }

    pub(crate) fn has_budget(&self) -> bool {
        self.debt + REQUESTS_PER_HEDGE <= MAX_HEDGE_COUNT * REQUESTS_PER_HEDGE
    }

    /// Returns whether the caller may send one copy, and if so charges it to the budget.
    pub fn try_hedge(&mut self, now_us: u64) -> bool {
        let has_budget = self.has_budget();
        if !has_budget && now_us < self.next_free_hedge_us {
            return false;
        }
        self.debt += if has_budget { REQUESTS_PER_HEDGE } else { 0 };
        self.next_free_hedge_us = now_us + MAX_HEDGE_INTERVAL_US;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_exceeds_the_usual_waits_and_hardly_grows_after_one_stall() {
        let mut hedger = Hedger::default();
        assert_eq!(hedger.get_delay_us(0), INITIAL_DELAY_US);
        (0..200).for_each(|index| hedger.record_wait(18_000 + index % 2 * 4_000));
        assert!((26_000..30_000).contains(&hedger.get_delay_us(0)), "{hedger:?}");
        assert_eq!(hedger.get_delay_us(50_000), 50_000);
        hedger.record_wait(5_000_000);
        assert!(hedger.get_delay_us(0) < 40_000, "{hedger:?}");
    }

    #[test]
    fn delay_follows_a_lasting_rise_within_twenty_samples() {
        let mut hedger = Hedger::default();
        (0..200).for_each(|_| hedger.record_wait(10_000));
        (0..20).for_each(|_| hedger.record_wait(300_000));
        assert!(hedger.get_delay_us(0) > 300_000, "{hedger:?}");
    }

    #[test]
    fn a_tenth_of_the_requests_are_hedged_if_all_are_late() {
        let mut hedger = Hedger::default();
        let hedge_count = (0..10_000)
            .filter(|time_ms| {
                hedger.record_request();
                hedger.try_hedge(time_ms * 1_000)
            })
            .count();
        assert_eq!(hedge_count as u64, 999 + MAX_HEDGE_COUNT);
    }

    #[test]
    fn sender_without_requests_still_hedges_a_few_times_per_second() {
        let mut hedger = Hedger::default();
        while hedger.try_hedge(0) {}
        let times_ms = Vec::from_iter((0..600).filter(|time_ms| hedger.try_hedge(time_ms * 1_000)));
        assert_eq!(times_ms, [250, 500]);
    }
}
