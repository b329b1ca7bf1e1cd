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
