//! The time by which tokens expire.
//!
//! A gateway whose clock is slow must not accept expired tokens, so the log time is a lower bound. But after fast clocks
//! have been corrected, the log time is ahead for a while, and would lock every client out. It stands still during that
//! period, so it counts only while it advances.
//!
//! A gateway whose clock is fast does not know that a token has expired either. It serves no such token, but its error is
//! transient, so that clients use another gateway.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use folkring_book::UnixMillis;
use folkring_host::token::get_unix_time_ms;
use parking_lot::Mutex;

/// Entries that are this far apart have the same time only if the sequencers' clocks are behind it.
const STANDSTILL_DURATION: Duration = Duration::from_millis(500);
/// A clock that is further ahead of the cluster's time is considered fast.
const MAX_CLOCK_LEAD_MS: u64 = 5_000;

#[derive(Default)]
pub struct TokenClock {
    minimum_time: AtomicU64,
    /// The last log time, and when it replaced another one.
    last_change: Mutex<Option<(UnixMillis, Option<Instant>)>>,
}

impl TokenClock {
    pub fn observe_log_time(&self, log_time: UnixMillis, now: Instant) {
        let mut last_change = self.last_change.lock();
        let (previous_time, changed_at) = last_change.get_or_insert((log_time, None));
        if std::mem::replace(previous_time, log_time) != log_time {
            *changed_at = Some(now);
        }
        let is_advancing = changed_at.is_some_and(|time| now < time + STANDSTILL_DURATION);
        self.minimum_time.store(if is_advancing { log_time } else { 0 }, Relaxed);
    }

    pub fn read_time(&self) -> UnixMillis {
        get_unix_time_ms().max(self.minimum_time.load(Relaxed))
    }

    /// Whether the cluster's time agrees that `expires_at` has passed. It is false before the first log entry.
    pub fn is_expiry_certain(&self, expires_at: UnixMillis, now: Instant) -> bool {
        self.last_change.lock().is_some_and(|(log_time, changed_at)| {
            let elapsed_ms = changed_at.map_or(0, |time| (now - time).as_millis() as u64);
            log_time + elapsed_ms + MAX_CLOCK_LEAD_MS >= expires_at
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_time_that_is_ahead_counts_only_while_it_advances() {
        const FUTURE: UnixMillis = 1 << 50;
        let (clock, start) = (TokenClock::default(), Instant::now());
        for (elapsed_ms, log_time, is_expected) in [
            (0, FUTURE - 1, false),
            (1, FUTURE - 1, false),
            (2, FUTURE, true),
            (3, FUTURE, true),
            (1_000, FUTURE, false),
            (2_000, FUTURE + 1, true),
            (3_000, 1, false),
        ] {
            clock.observe_log_time(log_time, start + Duration::from_millis(elapsed_ms));
            assert_eq!(clock.read_time() == log_time, is_expected, "elapsed_ms is {elapsed_ms}");
        }
    }
}
