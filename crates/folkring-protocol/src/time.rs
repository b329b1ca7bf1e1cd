//! Monotonic time as a plain value.

use std::ops::Add;
use std::time::Duration;

/// Microseconds on the node's monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(pub u64);

impl Instant {
    pub const NEVER: Self = Self(u64::MAX);

    /// The next multiple of `period`. Timers that use it share their wakeups.
    pub fn round_up(self, period: Duration) -> Self {
        Self((self.0 + 1).next_multiple_of(period.as_micros().max(1) as u64))
    }

    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_micros() as u64))
    }
}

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
