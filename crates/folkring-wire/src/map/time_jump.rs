//! Decides the expiry of offers while the cluster does not know whether a forward jump of its clocks was right.
//!
//! Clocks that start a year ahead look like a year of downtime. Closing an offer is wrong in the first case, and filling it
//! in the second, and neither can be undone. So an offer whose expiry depends on the jump is neither filled nor closed until the
//! jump is confirmed or taken back. The rule reads only an entry's log time and the map. See `journal/unconfirmed-time-jumps.md`.

use folkring_book::{OfferState, Revision, UnixMillis};
use serde::{Deserialize, Serialize};

/// A jump counts as confirmed when it has lasted for this long, or for [`CONFIRMATION_FACTOR`] times its size.
const MAX_CONFIRMATION_DELAY_MS: u64 = 3_600_000;
/// A wrong jump thus expires an offer early by at most a tenth of its duration, unless it lasts for an hour.
const CONFIRMATION_FACTOR: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JumpKind {
    /// The sequencers started with the new time, so it may be downtime. The log time follows the clocks.
    Start,
    /// The running clocks returned to a time from which the log was set back. The log time follows them.
    Return,
    /// The running clocks stepped. The log time follows the elapsed time.
    Step,
}

/// The clocks showed `to` when the elapsed time gave `from`. Both times have advanced alike since then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeJump {
    pub kind: JumpKind,
    pub from: UnixMillis,
    pub to: UnixMillis,
    /// The last revision before the jump.
    pub revision: Revision,
}

impl TimeJump {
    pub fn size_ms(&self) -> u64 {
        self.to - self.from
    }

    /// How far the log time is behind the clocks.
    pub fn log_lag_ms(&self) -> u64 {
        if self.kind == JumpKind::Step { self.size_ms() } else { 0 }
    }

    /// The time of the clocks at which the jump counts as confirmed.
    pub fn compute_confirmation_time(&self) -> UnixMillis {
        self.to + self.size_ms().saturating_mul(CONFIRMATION_FACTOR).min(MAX_CONFIRMATION_DELAY_MS)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expiry {
    /// The offer has no `expires_at`, or no candidate time has reached it.
    Pending,
    /// The offer has expired only if the jump is right.
    Unconfirmed,
    Due,
}

/// The times by which offers expire at one log time. Without a jump, all are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExpiryTimes {
    pub log_time: UnixMillis,
    /// The time without the jump.
    pub confirmed_time: UnixMillis,
    /// The time with the jump.
    pub clock_time: UnixMillis,
    pub jump: Option<TimeJump>,
}

impl ExpiryTimes {
    pub fn new(log_time: UnixMillis, jump: Option<TimeJump>) -> Self {
        // After the recovery of a lost log, the map can be newer than the log time.
        let clock_time = jump.map_or(log_time, |jump| (log_time + jump.log_lag_ms()).max(jump.to));
        let confirmed_time = clock_time - jump.map_or(0, |jump| jump.size_ms());
        Self { log_time, confirmed_time, clock_time, jump }
    }

    #[inline]
    pub fn classify_offer(&self, state: &OfferState) -> Expiry {
        let Some(expires_at) = state.expires_at.filter(|&time| time <= self.clock_time && state.is_open())
        else {
            return Expiry::Pending;
        };
        // An offer that received an expiry after the jump's end under the new time expires by that time.
        let has_new_terms = |jump: TimeJump| state.terms_version > jump.revision && expires_at > jump.to;
        if expires_at <= self.confirmed_time
            || expires_at <= self.log_time && self.jump.is_some_and(has_new_terms)
        {
            Expiry::Due
        } else {
            Expiry::Unconfirmed
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Expiry::{Due, Pending, Unconfirmed};
    use super::*;

    #[test]
    fn offer_is_due_only_if_it_has_expired_without_the_jump_or_has_terms_from_after_it() {
        // The jump from 1,000 to 5,000 has lasted for 100 ms.
        for (kind, log_time, new_terms_expiry) in
            [(JumpKind::Start, 5_100, Due), (JumpKind::Step, 1_100, Unconfirmed)]
        {
            let jump = TimeJump { kind, from: 1_000, to: 5_000, revision: Revision(7) };
            for (expires_at, expected) in [
                (1_100, [Due, Due]),
                (1_101, [Unconfirmed, Unconfirmed]),
                (5_000, [Unconfirmed, Unconfirmed]),
                (5_100, [Unconfirmed, new_terms_expiry]),
                (5_101, [Pending, Pending]),
            ] {
                let expiries = [7, 8].map(|version| {
                    let state = OfferState {
                        terms_version: Revision(version),
                        expires_at: Some(expires_at),
                        ..Default::default()
                    };
                    ExpiryTimes::new(log_time, Some(jump)).classify_offer(&state)
                });
                assert_eq!(expiries, expected, "kind is {kind:?}, expires_at is {expires_at}");
            }
        }
    }
}
