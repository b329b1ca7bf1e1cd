//! Moves the leadership, and the forwarding of appends, away from a voter that is alive but slow.
//!
//! Every message between sequencers carries timestamps from which its recipient computes a round-trip time. While the
//! log is busy, voters that have nothing else to tell each other exchange `Hello`s. A voter's *quorum delay* is the
//! round-trip time to the farthest member of its nearest majority, which is what a commit would take if it led.
//! The leader compares its own with each follower's by the rule of [`folkring_role::delay`].

use std::collections::BTreeMap;
use std::time::Duration;

use folkring_book::Revision;
use folkring_flow::QUEUE_DELAY;
use folkring_role::delay::{COMPARISON_PERIOD, DelayMeter, SlownessDetector, estimate_host_delay};
use folkring_role::{Action, Context};
use folkring_wire::sequencer::membership::RaftId;
use folkring_wire::sequencer::message::Timing;
use folkring_wire::{Instant, Message, NodeId};

use crate::Consensus;

/// Nothing is measured when the log has gained no transaction for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const HELLO_INTERVAL: Duration = Duration::from_millis(50);
/// A longer round trip results from the timestamps of an earlier process.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(10);
/// A handover has helped once the new leader has not been suspected for this many consecutive periods. Its CPU load
/// and its stolen time take up to 3 s to show what leading costs.
const CONFIRMATION_PERIOD_COUNT: u32 = 27;
/// A leader is not judged at first, while it commits the backlog of its election.
const MIN_TERM_DURATION: Duration = Duration::from_secs(1);
/// The pause after a handover that has not helped. It quadruples with each further one.
const MIN_HANDOVER_PAUSE: Duration = Duration::from_secs(1);
const MAX_PAUSE_EXPONENT: u32 = 4;
/// From this load on, the pause is this much longer.
const BUSY_LOAD_PERCENT: u8 = 65;
const BUSY_PAUSE_FACTOR: u32 = 16;
const SATURATED_LOAD_PERCENT: u8 = 75;
/// The credits drain a leader's queue this often. If no round trip in that time comes within `PROMPT_MARGIN` of the peer's
/// quorum delay, the leader's load does not explain its delay. While credits are scarce, the margin also includes the
/// [`QUEUE_DELAY`] that they allow, because a drain does not empty every queue.
const QUEUE_DRAIN_INTERVAL: Duration = Duration::from_millis(1_500);
const PROMPT_MARGIN: Duration = Duration::from_millis(10);

#[derive(Default)]
struct Link {
    sent_at: Instant,
    /// The transit time of the last message from the peer, and when it arrived.
    last_arrival: Option<(u32, Instant)>,
    /// The longest transit time since the last message to the peer.
    max_transit_us: Option<u32>,
    round_trip: DelayMeter,
    /// What the peer has reported in this period.
    quorum_delay: Option<Duration>,
    mean_quorum_delay: Duration,
    /// Whether this leader is slower than the peer, and the reverse.
    leader_detector: SlownessDetector,
    follower_detector: SlownessDetector,
}

impl Link {
    /// The last message alone would hide a stall of the connection, both while it lasts and when its backlog arrives.
    fn take_transit_us(&mut self, now: Instant) -> Option<u32> {
        let (transit_us, arrived_at) = self.last_arrival?;
        let overdue_us = now.duration_since(arrived_at + HELLO_INTERVAL * 2).as_micros() as u32;
        Some(self.max_transit_us.take().unwrap_or(transit_us).wrapping_add(overdue_us))
    }
}

#[derive(Default)]
pub(crate) struct Delays {
    links: BTreeMap<NodeId, Link>,
    quorum_delay: Option<Duration>,
    period_end: Instant,
    revision: Revision,
    /// At the last three ticks, oldest first.
    commit_indexes: [u64; 3],
    busy_until: Instant,
    last_commit: (u64, Instant),
    /// Consecutive handovers that have not helped. Followers copy the leader's, so a successor inherits it.
    futile_handover_count: u8,
    leading_since: Instant,
    /// Whether `futile_handover_count` includes this leader's own handover, which may need several attempts.
    is_leaving: bool,
    unsuspected_period_count: u32,
    is_overloaded: bool,
    has_scarce_credits: bool,
    /// When a round trip was last within `PROMPT_MARGIN`.
    prompt_at: Instant,
}

impl Delays {
    pub fn record_message(&mut self, context: &Context, from: NodeId, timing: Timing, is_from_leader: bool) {
        let link = self.links.entry(from).or_default();
        let transit_us = (context.now.0 as u32).wrapping_sub(timing.sent_at_us);
        (link.last_arrival, link.quorum_delay) = (Some((transit_us, context.now)), timing.quorum_delay);
        if link.max_transit_us.is_none_or(|max_us| transit_us.wrapping_sub(max_us) as i32 > 0) {
            link.max_transit_us = Some(transit_us);
        }
        let round_trip = (timing.reverse_transit_us)
            .map(|reverse_us| Duration::from_micros(reverse_us.wrapping_add(transit_us).into()));
        if let Some(round_trip) = round_trip.filter(|&round_trip| round_trip < MAX_ROUND_TRIP) {
            link.round_trip.record_delay(round_trip);
            let queue_delay = if self.has_scarce_credits { QUEUE_DELAY } else { Duration::ZERO };
            if round_trip <= link.mean_quorum_delay + PROMPT_MARGIN + queue_delay {
                self.prompt_at = context.now;
            }
        }
        if is_from_leader {
            self.futile_handover_count = timing.futile_handover_count;
        }
    }

    fn can_load_explain_delay(&self, now: Instant) -> bool {
        now < self.prompt_at + QUEUE_DRAIN_INTERVAL
    }

    pub fn quorum_delay(&self) -> Option<Duration> {
        self.quorum_delay
    }

    /// Whether `Hello`s continue for long enough that each follower learns of their end in time.
    pub fn will_stay_busy(&self, now: Instant) -> bool {
        now + IDLE_TIMEOUT / 2 < self.busy_until
    }

    /// Leading may be what makes any voter slow.
    pub fn compute_handover_pause(&self) -> Duration {
        self.futile_handover_count.checked_sub(1).map_or(Duration::ZERO, |exponent| {
            MIN_HANDOVER_PAUSE * 4_u32.pow(u32::from(exponent).min(MAX_PAUSE_EXPONENT))
        })
    }

    /// A change of leader counts as futile until the successor has confirmed it.
    pub fn count_handover(&mut self) {
        self.futile_handover_count = self.futile_handover_count.saturating_add(u8::from(!self.is_leaving));
    }

    pub fn is_slow_follower(&self, follower: RaftId) -> bool {
        self.links.get(&follower.node_id()).is_some_and(|link| link.follower_detector.is_slow())
    }
}

impl Consensus {
    /// An overloaded leader does not hand over for the delay of its queue, because its successor would have the same one.
    pub fn set_overloaded(&mut self, is_overloaded: bool, has_scarce_credits: bool) {
        self.delays.has_scarce_credits = has_scarce_credits;
        self.delays.is_overloaded = is_overloaded;
    }

    /// Fills in the [`Timing`] of the messages that are about to leave. Call it at the end of each poll.
    pub fn stamp_messages(&mut self, context: &mut Context) {
        // A commit shows that a majority hears the leader, so no quorum can suspect it.
        let commit_index = self.applied().index();
        if self.delays.last_commit.0 != commit_index {
            self.delays.last_commit = (commit_index, context.now);
        }
        let interval = context.get_busy_interval();
        if self.is_leader() && context.is_due(self.delays.last_commit.1 + interval) {
            self.send_due_hellos(context, interval);
        }
        let Delays { ref mut links, quorum_delay, futile_handover_count, .. } = self.delays;
        for action in &mut context.actions {
            if let Action::Send { to, message: Message::Sequencer(message) } = action {
                let link = links.entry(*to).or_default();
                link.sent_at = context.now;
                let (sent_at_us, reverse_transit_us) =
                    (context.now.0 as u32, link.take_transit_us(context.now));
                message.timing =
                    Timing { sent_at_us, reverse_transit_us, quorum_delay, futile_handover_count };
            }
        }
    }

    /// While the log is busy, sends a `Hello` to each voter that has been sent nothing for `interval`.
    pub(crate) fn send_due_hellos(&self, context: &mut Context, interval: Duration) {
        if context.now >= self.delays.busy_until {
            return;
        }
        for (&peer, link) in &self.delays.links {
            let has_message = |action: &Action| matches!(action, Action::Send { to, message: Message::Sequencer(_) } if *to == peer);
            if context.is_due(link.sent_at + interval) && !context.actions.iter().any(has_message) {
                self.send_hello(context, peer);
            }
        }
        context.request_poll(context.now + interval);
    }

    /// Runs at each tick of the election timer.
    pub(crate) fn measure_delays(&mut self, context: &mut Context) {
        let (now, revision) = (context.now, self.applied().position.revision);
        if std::mem::replace(&mut self.delays.revision, revision) != revision {
            self.delays.busy_until = now + IDLE_TIMEOUT;
        }
        self.delays.commit_indexes.rotate_left(1);
        self.delays.commit_indexes[2] = self.applied().index();
        let is_busy = now < self.delays.busy_until;
        let voters = self.membership.voters.iter().map(|voter| voter.node_id());
        let peers: Vec<_> = voters.filter(|&voter| is_busy && voter != context.node_id).collect();
        self.delays.links.retain(|peer, _| peers.contains(peer));
        peers.iter().for_each(|&peer| _ = self.delays.links.entry(peer).or_default());
        self.send_due_hellos(context, HELLO_INTERVAL);
        if now < self.delays.period_end {
            return;
        }
        self.delays.period_end = now + COMPARISON_PERIOD;
        let links = self.delays.links.iter_mut();
        let mut round_trips =
            Vec::from_iter(links.filter_map(|(&peer, link)| Some((link.round_trip.take_delay()?, peer))));
        round_trips.sort_unstable();
        let farthest = round_trips.get(peers.len().saturating_sub(1) / 2).map(|&(delay, _)| delay);
        self.delays.quorum_delay =
            farthest.map(|delay| delay + estimate_saturation_delay(context) + estimate_host_delay(context));
        let quorum_delay_us = self.delays.quorum_delay.map_or(0, |delay| delay.as_micros() as u64);
        context.set_gauge("sequencer_quorum_delay_us", quorum_delay_us);
        if !self.is_leader() {
            (self.delays.leading_since, self.delays.unsuspected_period_count) = (now, 0);
            self.delays.is_leaving = false;
        }
        let is_exempt = self.delays.is_overloaded && self.delays.can_load_explain_delay(now);
        let is_judged = now >= self.delays.leading_since + MIN_TERM_DURATION && !is_exempt;
        self.compare_voters(context, is_judged);
        if self.can_propose() && is_busy && is_judged {
            self.hand_over_if_slow(context);
        }
    }

    /// Followers compare too, so that a new leader already knows which voter is slow.
    fn compare_voters(&mut self, context: &Context, is_judged: bool) {
        let own_delay = self.delays.quorum_delay;
        for link in self.delays.links.values_mut() {
            let peer_delay = link.quorum_delay.take();
            // A handover must first deliver the backlog, so a backlog that lasts counts twice.
            let has_backlog = link.leader_detector.is_suspected() && own_delay > Some(COMPARISON_PERIOD);
            for _ in 0..=u8::from(has_backlog) {
                link.leader_detector.compare_delays(context, own_delay, peer_delay.filter(|_| is_judged));
            }
            link.follower_detector.compare_delays(context, peer_delay, own_delay);
            let bounded_delay = peer_delay.unwrap_or(Duration::MAX).min(COMPARISON_PERIOD);
            link.mean_quorum_delay = (link.mean_quorum_delay * 15 + bounded_delay) / 16;
        }
    }

    fn hand_over_if_slow(&mut self, context: &mut Context) {
        let delays = &mut self.delays;
        let is_suspected = delays.links.values().any(|link| link.leader_detector.is_suspected());
        delays.unsuspected_period_count = if is_suspected { 0 } else { delays.unsuspected_period_count + 1 };
        if delays.unsuspected_period_count >= CONFIRMATION_PERIOD_COUNT {
            (delays.futile_handover_count, delays.is_leaving) = (0, false);
        }
        // If leading saturates every voter, each handover leaves a backlog for which no leader has a reserve.
        let is_busy = context.load_percent >= BUSY_LOAD_PERCENT && delays.can_load_explain_delay(context.now);
        let pause_factor = if is_busy { BUSY_PAUSE_FACTOR } else { 1 };
        let pause = (delays.compute_handover_pause() * pause_factor)
            .min(MIN_HANDOVER_PAUSE * 4_u32.pow(MAX_PAUSE_EXPONENT));
        if !delays.is_leaving && context.now < delays.leading_since + pause {
            return;
        }
        let faster_voters = self.list_successors().into_iter().filter_map(|voter| {
            let link = self.delays.links.get(&voter.node_id())?;
            // A voter with a slow disk sends its `Hello`s promptly, but acknowledges late.
            let is_current = self.get_match_index(voter) >= self.delays.commit_indexes[0];
            (link.leader_detector.is_slow()
                && is_current
                && context.map().is_node_in_service(voter.node_id()))
            .then_some((link.mean_quorum_delay, voter))
        });
        if let Some((_, successor)) = faster_voters.min()
            && self.begin_handover(context, successor)
        {
            let delays = &mut self.delays;
            tracing::info!(delay = ?delays.quorum_delay, to = successor.node_id().0, "this leader is slow");
            context.count_event("sequencer_slow_leader_handovers");
            delays.count_handover();
            delays.is_leaving = true;
        }
    }
}

/// A leader with a saturated CPU lengthens the tick, so it delays every write although its messages are prompt.
fn estimate_saturation_delay(context: &Context) -> Duration {
    let excess_percent = context.load_percent.min(100).saturating_sub(SATURATED_LOAD_PERCENT);
    context.get_tick_length() * excess_percent.into() / (100 - SATURATED_LOAD_PERCENT).into()
}
