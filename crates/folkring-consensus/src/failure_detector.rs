//! Decides when a follower suspects its leader.
//!
//! One rule covers a leader that is dead, paused, cut off, delayed or behind a saturated link: the newest message that the
//! follower has from it was *sent* more than a timeout ago. Each message carries the leader's clock, and the least delayed
//! of the last second shows what a send time means on the follower's clock. So the distance to the leader does not count,
//! and a backlog counts although messages keep arriving. See `journal/cheap-takeover.md`.

use std::time::Duration;

use folkring_role::Context;
use folkring_role::time::RemoteClock;
use folkring_wire::Instant;
use folkring_wire::sequencer::message::Liveness;

/// Each takeover adds this to the backoff, which runs out in real time. The timeout doubles for each whole period that
/// remains, so stalls that recur under every leader cause one takeover per period.
const BACKOFF_PERIOD: Duration = Duration::from_secs(20);
const MAX_BACKOFF_EXPONENT: u32 = 4;

#[derive(Default)]
pub(crate) struct FailureDetector {
    /// Of the last leader that this follower has heard.
    term: u64,
    leader_clock: RemoteClock,
    newest_clock_us: u64,
    timeout: Duration,
    /// `None` until the leader's next timely message.
    deadline: Option<Instant>,
    is_deadline_extended: bool,
    backoff_end: Instant,
}

impl FailureDetector {
    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    pub fn get_backoff_ms(&self, now: Instant) -> u32 {
        self.backoff_end.duration_since(now).as_millis() as u32
    }

    /// Call it on the successor. Its followers copy the backoff, so the next one inherits it.
    pub fn count_takeover(&mut self, now: Instant) {
        let backoff = self.backoff_end.duration_since(now).min(BACKOFF_PERIOD * MAX_BACKOFF_EXPONENT);
        self.backoff_end = now + backoff + BACKOFF_PERIOD;
    }

    /// `clock_us` is the leader's clock when it created the message, and `quorum_delay` this follower's round trip to a majority.
    pub fn record_message(
        &mut self,
        context: &Context,
        liveness: Liveness,
        clock_us: u64,
        quorum_delay: Duration,
    ) {
        if liveness.term < self.term {
            return;
        }
        if liveness.term > self.term {
            *self = Self { term: liveness.term, ..Self::default() };
        }
        let now = context.now;
        self.leader_clock.record_sample(now, clock_us);
        let age = Duration::from_micros(self.leader_clock.read_us(now).saturating_sub(clock_us));
        let backoff = Duration::from_millis(liveness.backoff_ms.into());
        let exponent = (backoff.div_duration_f64(BACKOFF_PERIOD) as u32).min(MAX_BACKOFF_EXPONENT);
        let busy_timeout = context.get_silence_timeout() + quorum_delay;
        let max_timeout = context.settings.election_timeout();
        let timeout =
            if liveness.is_busy { max_timeout.min(busy_timeout * (1 << exponent)) } else { max_timeout };
        // A forwarded append can arrive after a later message, and one from an idle time would extend the deadline.
        let deadline = timeout.checked_sub(age).map(|remaining| now + remaining);
        if deadline.is_some() && clock_us >= self.newest_clock_us {
            (self.deadline, self.is_deadline_extended, self.timeout) = (deadline, false, timeout);
            (self.newest_clock_us, self.backoff_end) = (clock_us, now + backoff);
        }
    }

    /// The connection to the leader was closed.
    pub fn expire_deadline(&mut self) {
        (self.deadline, self.is_deadline_extended) = (Some(Instant::default()), true);
    }

    /// Ends a suspicion that has had no effect.
    pub fn clear_deadline(&mut self) {
        self.deadline = None;
    }

    /// Returns whether the leader is overdue.
    ///
    /// The first poll after the deadline only extends it, so that the driver reads its sockets once more. If that poll is
    /// late, this process has stalled, perhaps together with the leader's, and the extension is as long as the delay.
    pub fn poll(&mut self, context: &mut Context) -> bool {
        let Some(deadline) = self.deadline.filter(|&deadline| context.is_due(deadline)) else { return false };
        if std::mem::replace(&mut self.is_deadline_extended, true) {
            return true;
        }
        let extension = context.now.duration_since(deadline).max(self.timeout / 32).min(self.timeout);
        self.deadline = Some(context.now + extension);
        context.request_poll(context.now + extension);
        false
    }
}
