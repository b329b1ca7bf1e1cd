//! Supplies the [`RoundTripMeter`](crate::round_trips::RoundTripMeter), the
//! [`SlowLeaderPolicy`](crate::slow_leader::SlowLeaderPolicy) and the followers' failure detectors with messages while the log
//! is busy. An idle cluster needs none of them, and sends only Raft's heartbeats.

use std::time::Duration;

use folkring_book::Revision;
use folkring_role::delay::COMPARISON_PERIOD;
use folkring_role::{Action, Context};
use folkring_wire::batch::Position;
use folkring_wire::sequencer::message::Timing;
use folkring_wire::{Instant, Message, NodeId};

use crate::Consensus;
use crate::round_trips::HELLO_INTERVAL;

/// The log is idle when it has gained no transaction for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct LogActivity {
    revision: Revision,
    busy_until: Instant,
    commit_index: u64,
    committed_at: Instant,
}

impl LogActivity {
    fn observe_position(&mut self, now: Instant, position: Position) {
        if std::mem::replace(&mut self.revision, position.revision) != position.revision {
            self.busy_until = now + IDLE_TIMEOUT;
        }
        if std::mem::replace(&mut self.commit_index, position.index) != position.index {
            self.committed_at = now;
        }
    }

    /// Whether a leader's `Hello`s continue for long enough that each follower learns of their end in time.
    pub fn will_stay_busy(&self, now: Instant) -> bool {
        now + IDLE_TIMEOUT / 2 < self.busy_until
    }
}

impl Consensus {
    /// An overloaded leader does not hand over for the delay of its queue, because its successor would have the same one.
    pub fn set_overloaded(&mut self, is_overloaded: bool, has_scarce_credits: bool) {
        (self.slow_leader.is_overloaded, self.slow_leader.has_scarce_credits) =
            (is_overloaded, has_scarce_credits);
    }

    pub(crate) fn record_timing(&mut self, context: &Context, from: NodeId, timing: Timing) {
        let round_trip = self.round_trips.record_message(context.now, from, timing);
        let is_from_leader = self.get_leader() == Some(from);
        self.slow_leader.record_message(context.now, from, timing, round_trip, is_from_leader);
    }

    /// Adds the leader's due `Hello`s to the messages that are about to leave, and fills in each [`Timing`]. Call it at the
    /// end of each poll.
    pub fn stamp_messages(&mut self, context: &mut Context) {
        self.activity.observe_position(context.now, self.applied().position);
        if self.is_leader() {
            // A commit shows that a majority hears the leader, so then only a follower that catches up needs a `Hello`.
            let interval = context.get_busy_interval();
            let is_stalled = context.is_due(self.activity.committed_at + interval);
            let is_catching_up =
                |peer| self.peers.get(&peer).is_some_and(|peer| !peer.paced_appends.queue.is_empty());
            self.send_due_hellos(context, interval, |peer| is_stalled || is_catching_up(peer));
        }
        let futile_handover_count = self.slow_leader.futile_handover_count();
        for action in &mut context.actions {
            if let Action::Send { to, message: Message::Sequencer(message) } = action {
                message.timing = self.round_trips.create_timing(context.now, *to, futile_handover_count);
            }
        }
    }

    /// The other voters, or none while the log is idle.
    fn list_measured_peers(&self, context: &Context) -> Vec<NodeId> {
        let voters = self.membership.voters.iter().map(|voter| voter.node_id());
        voters.filter(|&voter| context.now < self.activity.busy_until && voter != context.node_id).collect()
    }

    fn send_due_hellos(&self, context: &mut Context, interval: Duration, is_needed: impl Fn(NodeId) -> bool) {
        for peer in self.list_measured_peers(context).into_iter().filter(|&peer| is_needed(peer)) {
            let is_to_peer = |action: &Action| matches!(action, Action::Send { to, message: Message::Sequencer(_) } if *to == peer);
            if context.is_due(self.round_trips.get_send_time(peer) + interval)
                && !context.actions.iter().any(is_to_peer)
            {
                self.send_hello(context, peer);
            }
            context.request_poll(context.now + interval);
        }
    }

    /// Runs at each Raft tick.
    pub(crate) fn measure_delays(&mut self, context: &mut Context) {
        let peers = self.list_measured_peers(context);
        self.round_trips.retain_peers(&peers);
        self.slow_leader.retain_peers(&peers);
        self.send_due_hellos(context, HELLO_INTERVAL, |_| true);
        if context.now < self.timers.comparison_due_at {
            return;
        }
        self.timers.comparison_due_at = context.now + COMPARISON_PERIOD;
        self.round_trips.finish_period(context, peers.len());
        self.slow_leader.compare_voters(context, self.round_trips.quorum_delay(), self.is_leader());
        if self.can_propose() {
            self.hand_over_if_slow(context);
        }
    }
}
