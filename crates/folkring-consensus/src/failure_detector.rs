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

/// A takeover was needless if the old leader is heard again within an `election_timeout`. Each such takeover adds this to the
/// backoff, which runs out in real time. The timeout doubles for each period that remains, rounded to the nearest. So one needless
/// takeover doubles it for 10 s, and stalls that recur under every leader cause one takeover per period.
const BACKOFF_PERIOD: Duration = Duration::from_secs(20);
const MAX_BACKOFF_EXPONENT: u32 = 4;
/// A new leader gets the whole `election_timeout` for this long. It can stall while it takes on the backlog of its election,
/// and each successor would stall for longer.
const STARTUP_DURATION: Duration = Duration::from_millis(900);

#[derive(Default)]
pub(crate) struct FailureDetector {
    /// Of the last leader that this follower has heard.
    term: u64,
    leader_incarnation: u64,
    startup_end: Instant,
    leader_clock: RemoteClock,
    newest_clock_us: u64,
    timeout: Duration,
    /// `None` until the leader's next timely message.
    deadline: Option<Instant>,
    is_deadline_extended: bool,
    backoff_end: Instant,
    /// Until when a message from that leader shows that this sequencer has taken over needlessly.
    review_end: Instant,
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

    /// Call it on the successor.
    pub fn record_takeover(&mut self, context: &Context) {
        self.review_end = context.now + context.settings.election_timeout();
    }

    /// Call it for each message. Followers copy their leader's backoff, so the next leader inherits it.
    pub fn review_takeover(&mut self, context: &mut Context, sender_incarnation: u64) {
        let now = context.now;
        if sender_incarnation == self.leader_incarnation && now < std::mem::take(&mut self.review_end) {
            context.count_event("sequencer_needless_takeovers");
            let backoff = self.backoff_end.duration_since(now).min(BACKOFF_PERIOD * MAX_BACKOFF_EXPONENT);
            self.backoff_end = now + backoff + BACKOFF_PERIOD;
        }
    }

    /// `clock_us` is the leader's clock when it created the message, and `quorum_delay` this follower's usual round trip to a majority.
    pub fn record_message(
        &mut self,
        context: &Context,
        incarnation: u64,
        liveness: Liveness,
        clock_us: u64,
        quorum_delay: Duration,
    ) {
        if liveness.term < self.term {
            return;
        }
        if liveness.term > self.term {
            *self = Self {
                term: liveness.term,
                leader_incarnation: incarnation,
                startup_end: context.now + STARTUP_DURATION,
                ..Self::default()
            };
        }
        let now = context.now;
        self.leader_clock.record_sample(now, clock_us);
        let age = Duration::from_micros(self.leader_clock.read_us(now).saturating_sub(clock_us));
        let backoff = Duration::from_millis(liveness.backoff_ms.into());
        let exponent = (backoff.div_duration_f64(BACKOFF_PERIOD).round() as u32).min(MAX_BACKOFF_EXPONENT);
        let busy_timeout = context.get_silence_timeout() + quorum_delay;
        let max_timeout = context.settings.election_timeout();
        let timeout = if liveness.is_busy && now >= self.startup_end {
            max_timeout.min(busy_timeout * (1 << exponent))
        } else {
            max_timeout
        };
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

#[cfg(test)]
mod tests {
    use folkring_wire::NodeId;

    use super::*;

    /// The leader sends a message every 5 ms until 1,000 ms. `get_delay_ms` receives its send time, and this follower polls
    /// in each millisecond outside `stall_ms`. Returns when the leader is first overdue.
    fn find_suspicion_ms(
        liveness: Liveness,
        get_delay_ms: impl Fn(u64) -> u64,
        stall_ms: std::ops::Range<u64>,
    ) -> Option<u64> {
        let context = &mut Context::new(NodeId(1), 1, Default::default(), Default::default());
        let (mut detector, mut sent_times_ms) =
            (FailureDetector::default(), (0..=1_000).step_by(5).peekable());
        (0..2_000).filter(|now_ms| !stall_ms.contains(now_ms)).find(|&now_ms| {
            context.now = Instant(now_ms * 1_000);
            // A stall can fall between the driver's read and the poll.
            let is_overdue = detector.poll(context);
            while let Some(sent_ms) =
                sent_times_ms.next_if(|&sent_ms| sent_ms + get_delay_ms(sent_ms) <= now_ms)
            {
                detector.record_message(context, 1, liveness, 7_000_000 + sent_ms * 1_000, Duration::ZERO);
            }
            is_overdue
        })
    }

    const BUSY: Liveness = Liveness { term: 1, is_busy: true, backoff_ms: 0 };

    #[test]
    fn timeout_follows_the_leaders_state_but_not_its_distance() {
        for (liveness, expected_ms) in [
            (BUSY, 42),
            (Liveness { backoff_ms: 9_000, ..BUSY }, 42),
            (Liveness { backoff_ms: 19_000, ..BUSY }, 83),
            (Liveness { backoff_ms: 41_000, ..BUSY }, 165),
            (Liveness { backoff_ms: u32::MAX, ..BUSY }, 330),
            (Liveness { is_busy: false, ..BUSY }, 330),
        ] {
            for delay_ms in [0, 300] {
                assert_eq!(
                    find_suspicion_ms(liveness, |_| delay_ms, 0..0),
                    Some(1_000 + delay_ms + expected_ms)
                );
            }
        }
    }

    #[test]
    fn growing_backlog_makes_the_leader_overdue_although_messages_arrive() {
        let suspicion_ms = find_suspicion_ms(BUSY, |sent_ms| sent_ms.saturating_sub(900) / 2, 0..0);
        assert!((980..1_030).contains(&suspicion_ms.unwrap()), "{suspicion_ms:?}");
    }

    #[test]
    fn new_leader_may_stall() {
        let get_delay_ms = |sent_ms: u64| if (100..350).contains(&sent_ms) { 350 - sent_ms } else { 0 };
        assert_eq!(find_suspicion_ms(BUSY, get_delay_ms, 0..0), Some(1_042));
    }

    #[test]
    fn own_stall_does_not_make_the_leader_overdue() {
        assert_eq!(find_suspicion_ms(BUSY, |_| 1, 910..990), Some(1_043));
    }
}
