//! When to resend a write, and what to report when the client stops. Does no I/O and reads no clock.
//!
//! A refusal says only that *this attempt* had no effect. If attempt 1 timed out and attempt 2 is refused,
//! attempt 1 may still commit, so the write is unknown. Reporting it as refused would invite the caller to
//! post the offer again under a new id.

/// Durations are in microseconds.
#[derive(Debug, Clone, Copy)]
pub struct RetryPolicy {
    /// After this time without a response, the request goes to another gateway.
    pub attempt_timeout_us: u64,
    /// No attempt starts later than this after the first.
    pub request_timeout_us: u64,
    /// The first delay. It doubles per attempt, and jitter subtracts up to half.
    pub initial_backoff_us: u64,
    pub max_backoff_us: u64,
}

impl Default for RetryPolicy {
    fn default() -> Self {
        Self {
            attempt_timeout_us: 2_000_000,
            request_timeout_us: 30_000_000,
            initial_backoff_us: 10_000,
            max_backoff_us: 320_000,
        }
    }
}

/// How an attempt ended without a verdict. A verdict (`COMMITTED`, `REJECTED`, `VALID`) from any attempt
/// is final, and the caller reports it directly.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AttemptFailure {
    /// `REFUSED`, or never transmitted.
    Refused,
    /// `UNKNOWN`, a timeout or a broken connection.
    Unknown,
    /// `REFUSED` for the subject's rate of writes, which no other gateway would decide differently.
    Throttled { retry_after_us: u64 },
    /// No effect, and only another token or an operator can make a retry succeed.
    Denied,
    /// The cluster no longer knows whether the id committed.
    IdExpired,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RetryDecision {
    /// Resend the same id and body at this time.
    RetryAt(u64),
    /// Stop. No attempt had an effect.
    ReportRefused,
    /// Stop. Some attempt may have committed, or may still commit.
    ReportUnknown,
}

/// The retry state of one request. Create it with the first attempt and report each attempt's failure once.
#[derive(Debug, Clone)]
pub struct RetryState {
    started_us: u64,
    failure_count: u32,
    has_unknown_attempt: bool,
}

impl RetryState {
    pub fn new(now_us: u64) -> Self {
        Self { started_us: now_us, failure_count: 0, has_unknown_attempt: false }
    }

    pub fn started_us(&self) -> u64 {
        self.started_us
    }

    pub fn failure_count(&self) -> u32 {
        self.failure_count
    }

    pub fn has_unknown_attempt(&self) -> bool {
        self.has_unknown_attempt
    }

    /// Records how one copy of an attempt ended while another continues. A copy that is abandoned is `Unknown`.
    pub fn record_failure(&mut self, failure: AttemptFailure) {
        self.has_unknown_attempt |= matches!(failure, AttemptFailure::Unknown | AttemptFailure::IdExpired);
    }

    /// `random` is any uniformly distributed value; it determines the jitter.
    pub fn handle_failure(
        &mut self,
        policy: &RetryPolicy,
        failure: AttemptFailure,
        now_us: u64,
        random: u64,
    ) -> RetryDecision {
        self.record_failure(failure);
        let backoff_us = policy
            .initial_backoff_us
            .saturating_mul(1 << self.failure_count.min(32))
            .min(policy.max_backoff_us);
        self.failure_count += u32::from(!matches!(failure, AttemptFailure::Throttled { .. }));
        let retry_us = match failure {
            AttemptFailure::Throttled { retry_after_us } => {
                now_us + retry_after_us + random % (retry_after_us / 4 + 1)
            }
            _ => now_us + backoff_us - random % (backoff_us / 2 + 1),
        };
        let is_retryable = !matches!(failure, AttemptFailure::Denied | AttemptFailure::IdExpired);
        if is_retryable && retry_us <= self.started_us.saturating_add(policy.request_timeout_us) {
            RetryDecision::RetryAt(retry_us)
        } else if self.has_unknown_attempt {
            RetryDecision::ReportUnknown
        } else {
            RetryDecision::ReportRefused
        }
    }
}

#[cfg(test)]
mod tests {
    use super::AttemptFailure::*;
    use super::RetryDecision::*;
    use super::*;

    fn decide_after(failures: &[(AttemptFailure, u64)]) -> RetryDecision {
        let mut state = RetryState::new(0);
        failures.iter().fold(RetryAt(0), |_, &(failure, now_us)| {
            state.handle_failure(&RetryPolicy::default(), failure, now_us, 0)
        })
    }

    #[test]
    fn later_refusal_does_not_resolve_unknown_attempt() {
        assert_eq!(decide_after(&[(Unknown, 0), (Refused, 31_000_000)]), ReportUnknown);
        assert_eq!(decide_after(&[(Unknown, 0), (Denied, 1)]), ReportUnknown);
        assert_eq!(decide_after(&[(Refused, 0), (Refused, 31_000_000)]), ReportRefused);
    }

    #[test]
    fn denial_and_expired_id_are_not_retried() {
        assert_eq!(decide_after(&[(Denied, 0)]), ReportRefused);
        assert_eq!(decide_after(&[(IdExpired, 0)]), ReportUnknown);
    }

    #[test]
    fn throttled_write_waits_for_retry_after_unless_that_exceeds_the_request_timeout() {
        assert_eq!(decide_after(&[(Throttled { retry_after_us: 2_000_000 }, 0)]), RetryAt(2_000_000));
        assert_eq!(decide_after(&[(Throttled { retry_after_us: 31_000_000 }, 0)]), ReportRefused);
    }

    #[test]
    fn backoff_doubles_up_to_its_maximum() {
        assert_eq!(decide_after(&[(Refused, 0); 3]), RetryAt(40_000));
        assert_eq!(decide_after(&[(Refused, 0); 100]), RetryAt(320_000));
    }
}
