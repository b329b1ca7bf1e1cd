//! Limits the rate of an event, and estimates the clock of another node.

use std::time::Duration;

use folkring_wire::Instant;

/// Limits an event to once per interval. The first event after an idle interval is not delayed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pacer {
    next_time: Instant,
}

impl Pacer {
    /// Returns whether the event may happen now; otherwise requests a poll for the time when it may.
    pub fn try_acquire(&mut self, context: &mut crate::Context, interval: Duration) -> bool {
        let is_due = context.is_due(self.next_time);
        if is_due {
            self.next_time = context.now + interval;
        }
        is_due
    }

    /// Like [`Self::try_acquire`], but always requests a poll for the next period.
    pub fn poll_periodic(&mut self, context: &mut crate::Context, interval: Duration) -> bool {
        let is_due = self.try_acquire(context, interval);
        context.request_poll(self.next_time);
        is_due
    }
}

const CLOCK_PERIOD: Duration = Duration::from_millis(500);

/// Estimates another node's clock from samples, each of which is behind by the delay of its message.
///
/// The least delayed sample of the current and the previous period counts. Older ones expire, because the clock may
/// have been set back. Only a sample ends a period, so those that queued during a pause of this process do not count.
#[derive(Default)]
pub struct RemoteClock {
    /// The highest difference from the local clock in the current period and in the previous one.
    offsets_us: [Option<i64>; 2],
    period_end: Instant,
}

impl RemoteClock {
    /// Without a sample, this is the local clock.
    pub fn read_us(&self, now: Instant) -> u64 {
        now.0.wrapping_add_signed(self.offsets_us[0].max(self.offsets_us[1]).unwrap_or(0))
    }

    pub fn record_sample(&mut self, now: Instant, sender_clock_us: u64) {
        if now >= self.period_end {
            (self.offsets_us, self.period_end) = ([None, self.offsets_us[0]], now + CLOCK_PERIOD);
        }
        self.offsets_us[0] = self.offsets_us[0].max(Some(sender_clock_us.wrapping_sub(now.0) as i64));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remote_clock_ignores_delayed_samples_and_follows_a_jump() {
        let mut clock = RemoteClock::default();
        // The local time, the sample and the expected estimate, in ms.
        for [now_ms, sample_ms, expected_ms] in [
            [0, 900, 900],
            [100, 1_100, 1_100],
            [200, 1_150, 1_200],
            [9_000, 1_300, 10_000],
            [9_001, 10_001, 10_001],
            [9_500, 7, 10_500],
            [10_000, 507, 507],
        ] {
            clock.record_sample(Instant(now_ms * 1_000), sample_ms * 1_000);
            assert_eq!(clock.read_us(Instant(now_ms * 1_000)), expected_ms * 1_000, "now_ms is {now_ms}");
        }
    }
}
