//! Decides whether a replica of the book may answer, and how far it lags.
//!
//! Arriving frames prove nothing: they may have waited in a socket while the process was paused, or come over a link that
//! is slower than the feed. So the lag counts from the last time at which the replica is known to have been complete.

use std::time::{Duration, Instant, SystemTime};

use folkring_api::v1::Reason;

use crate::cursor::SILENCE_TIMEOUT_US;
use crate::{BookUpdate, Client, Error, Result};

/// A time on both local clocks. The wall clock can be set back, and the monotonic clock stops while the machine is suspended.
#[derive(Clone, Copy, Debug)]
pub struct LocalTime(Instant, SystemTime);

impl LocalTime {
    pub fn now() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    pub(crate) fn from_age(age: Duration) -> Option<Self> {
        Some(Self(Instant::now().checked_sub(age)?, SystemTime::now().checked_sub(age)?))
    }

    pub fn elapsed(self) -> Duration {
        self.0.elapsed().max(self.1.elapsed().unwrap_or_default())
    }

    pub(crate) fn select_later(self, other: Option<Self>) -> Self {
        other.filter(|other| other.0 > self.0).unwrap_or(self)
    }
}

/// Pass it every result of [`Client::follow_book`] when you apply that result to the replica.
#[derive(Clone, Debug)]
pub struct BookFreshness {
    /// False before the first snapshot, and from the expiry of the feed position until the next snapshot.
    has_book: bool,
    complete_at: LocalTime,
    error: Option<Error>,
    /// The request timeout, and at least the silence that a healthy feed can have.
    max_lag: Duration,
}

impl BookFreshness {
    /// Call it before [`Client::follow_book`], whose first snapshot has every write that was acknowledged by then.
    pub fn new(client: &Client) -> Self {
        let max_lag_us = client.pool.policy.request_timeout_us.max(SILENCE_TIMEOUT_US);
        let max_lag = Duration::from_micros(max_lag_us);
        Self { has_book: false, complete_at: LocalTime::now(), error: None, max_lag }
    }

    pub fn handle_update(&mut self, update: &Result<BookUpdate>) {
        self.error = update.as_ref().err().cloned();
        match update {
            Ok(BookUpdate::Snapshot(_)) => self.has_book = true,
            Ok(BookUpdate::Invalidated) => self.has_book = false,
            Ok(BookUpdate::Frame { complete_at, .. }) => {
                self.complete_at = self.complete_at.select_later(*complete_at);
            }
            Err(_) => {}
        }
    }

    /// The replica has every write that was acknowledged longer ago than this.
    pub fn lag(&self) -> Duration {
        self.complete_at.elapsed()
    }

    /// The last update, if it was an error.
    pub fn error(&self) -> Option<&Error> {
        self.error.as_ref()
    }

    /// Fails if the replica must not answer. Without an [error](Self::error), it is only catching up.
    pub fn check_replica(&self) -> Result<()> {
        let (lag, max_lag) = (self.lag(), self.max_lag);
        let message = match &self.error {
            Some(error) => return Err(error.clone()),
            None if !self.has_book => {
                format!("the book lags by {lag:.1?}, and is downloading a new snapshot")
            }
            None if lag > max_lag => format!("the book lags by {lag:.1?}, which exceeds {max_lag:.1?}"),
            None => return Ok(()),
        };
        Err(Error::new(Reason::Unavailable, message))
    }
}
