//! Decides when a leader that is slow, but too prompt for a [takeover](crate::takeover), should hand over.
//!
//! Each voter compares its [quorum delay](crate::round_trips) with each other one's by the rule of
//! [`folkring_role::delay`]. Leading may be what makes any voter slow, so the pause after a handover grows until one helps.

use std::collections::BTreeMap;
use std::time::Duration;

use folkring_flow::QUEUE_DELAY;
use folkring_role::Context;
use folkring_role::delay::{COMPARISON_PERIOD, SlownessDetector};
use folkring_wire::sequencer::message::Timing;
use folkring_wire::{Instant, NodeId};

/// A handover has helped once the new leader has not been suspected for this many consecutive periods. Its CPU load
/// and its stolen time take up to 3 s to show what leading costs.
const CONFIRMATION_PERIOD_COUNT: u32 = 27;
/// A leader is not judged at first, while it commits the backlog of its election.
const MIN_TERM_DURATION: Duration = Duration::from_secs(1);
/// The pause after a handover that has not helped. It quadruples with each further one.
const MIN_HANDOVER_PAUSE: Duration = Duration::from_secs(1);
const MAX_PAUSE_EXPONENT: u32 = 4;
/// From this load on, a leader whose load explains its delay skips this many steps of the pause.
const BUSY_LOAD_PERCENT: u8 = 65;
const BUSY_PAUSE_EXPONENT: u32 = 2;
/// The credits drain a leader's queue this often. If no round trip in that time comes within `PROMPT_MARGIN` of the peer's
/// quorum delay, the leader's load does not explain its delay. While credits are scarce, the margin also includes the
/// [`QUEUE_DELAY`] that they allow, because a drain does not empty every queue.
const QUEUE_DRAIN_INTERVAL: Duration = Duration::from_millis(1_500);
const PROMPT_MARGIN: Duration = Duration::from_millis(10);

#[derive(Default)]
struct Comparison {
    /// What the peer has reported in this period.
    quorum_delay: Option<Duration>,
    mean_quorum_delay: Duration,
    /// Whether this voter is slower than the peer, and the reverse.
    own_detector: SlownessDetector,
    peer_detector: SlownessDetector,
}

#[derive(Default)]
pub(crate) struct SlowLeaderPolicy {
    comparisons: BTreeMap<NodeId, Comparison>,
    /// Consecutive handovers that have not helped. Followers copy the leader's, so a successor inherits it.
    futile_handover_count: u8,
    leading_since: Instant,
    /// Whether `futile_handover_count` includes this leader's own handover, which may need several attempts.
    is_leaving: bool,
    unsuspected_period_count: u32,
    /// When a round trip was last within `PROMPT_MARGIN`.
    prompt_at: Instant,
    pub is_overloaded: bool,
    pub has_scarce_credits: bool,
}

impl SlowLeaderPolicy {
    pub fn futile_handover_count(&self) -> u8 {
        self.futile_handover_count
    }

    pub fn is_slow_follower(&self, follower: NodeId) -> bool {
        self.comparisons.get(&follower).is_some_and(|comparison| comparison.peer_detector.is_slow())
    }

    pub fn retain_peers(&mut self, peers: &[NodeId]) {
        self.comparisons.retain(|peer, _| peers.contains(peer));
    }

    pub fn record_message(
        &mut self,
        now: Instant,
        from: NodeId,
        timing: Timing,
        round_trip: Option<Duration>,
        is_from_leader: bool,
    ) {
        let comparison = self.comparisons.entry(from).or_default();
        comparison.quorum_delay = timing.quorum_delay;
        let margin = PROMPT_MARGIN + if self.has_scarce_credits { QUEUE_DELAY } else { Duration::ZERO };
        if round_trip.is_some_and(|round_trip| round_trip <= comparison.mean_quorum_delay + margin) {
            self.prompt_at = now;
        }
        if is_from_leader {
            self.futile_handover_count = timing.futile_handover_count;
        }
    }

    fn can_load_explain_delay(&self, now: Instant) -> bool {
        now < self.prompt_at + QUEUE_DRAIN_INTERVAL
    }

    fn is_judged(&self, now: Instant) -> bool {
        now >= self.leading_since + MIN_TERM_DURATION
            && !(self.is_overloaded && self.can_load_explain_delay(now))
    }

    /// Call it once per [`COMPARISON_PERIOD`]. Followers compare too, so that a new leader already knows which voter is slow.
    pub fn compare_voters(&mut self, context: &Context, own_delay: Option<Duration>, is_leader: bool) {
        if !is_leader {
            (self.leading_since, self.is_leaving) = (context.now, false);
        }
        let is_judged = self.is_judged(context.now);
        for comparison in self.comparisons.values_mut() {
            let peer_delay = comparison.quorum_delay.take();
            comparison.own_detector.compare_delays(context, own_delay, peer_delay.filter(|_| is_judged));
            comparison.peer_detector.compare_delays(context, peer_delay, own_delay);
            let bounded_delay = peer_delay.unwrap_or(Duration::MAX).min(COMPARISON_PERIOD);
            comparison.mean_quorum_delay = (comparison.mean_quorum_delay * 15 + bounded_delay) / 16;
        }
        if !is_judged || self.comparisons.values().any(|comparison| comparison.own_detector.is_suspected()) {
            self.unsuspected_period_count = 0;
        } else if !self.comparisons.is_empty() {
            self.unsuspected_period_count += 1;
        }
        if self.unsuspected_period_count >= CONFIRMATION_PERIOD_COUNT {
            (self.futile_handover_count, self.is_leaving) = (0, false);
        }
    }

    /// The mean quorum delay of `follower`, if this leader should hand over to it now.
    pub fn rate_successor(&self, context: &Context, follower: NodeId) -> Option<Duration> {
        let comparison = self.comparisons.get(&follower)?;
        let is_due = self.is_leaving || context.now >= self.leading_since + self.compute_pause(context);
        (is_due && self.is_judged(context.now) && comparison.own_detector.is_slow())
            .then_some(comparison.mean_quorum_delay)
    }

    fn compute_pause(&self, context: &Context) -> Duration {
        let Some(exponent) = u32::from(self.futile_handover_count).checked_sub(1) else {
            return Duration::ZERO;
        };
        // If leading saturates every voter, each handover leaves a backlog for which no leader has a reserve.
        let is_busy = context.load_percent >= BUSY_LOAD_PERCENT && self.can_load_explain_delay(context.now);
        MIN_HANDOVER_PAUSE
            * 4_u32.pow((exponent + u32::from(is_busy) * BUSY_PAUSE_EXPONENT).min(MAX_PAUSE_EXPONENT))
    }

    /// A handover counts as futile until the successor has confirmed it.
    pub fn count_handover(&mut self) {
        let is_first_attempt = !std::mem::replace(&mut self.is_leaving, true);
        self.futile_handover_count = self.futile_handover_count.saturating_add(is_first_attempt.into());
    }
}
