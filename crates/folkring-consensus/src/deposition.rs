//! Lets the followers replace a leader whose outgoing link is saturated.
//!
//! Such a leader cannot hand over, because its successor needs the whole backlog first. It does not time out either,
//! because that backlog keeps arriving. So a follower *objects* while the leader's appends arrive late and its round trip
//! to the leader is slow by the rule of [`folkring_role::delay`]. Objections travel with the followers' `Hello`s. Each follower
//! that hears a quorum of them ignores the leader, which ends its log, and an ordinary election follows at once.
//!
//! To Raft this is message loss, so no guarantee depends on it. See `journal/saturated-links.md`.

use std::time::Duration;

use folkring_role::Context;
use folkring_role::delay::{COMPARISON_PERIOD, SlownessDetector};
use folkring_wire::Instant;
use folkring_wire::sequencer::message::Sender;
use raft::eraftpb::{Message, MessageType};

use crate::Consensus;
use crate::delays::MIN_TERM_DURATION;

/// The state for one term.
#[derive(Default)]
pub(crate) struct Deposition {
    term: u64,
    term_start: Instant,
    /// How much longer the last append took than the fastest one of the last second.
    append_delay: Duration,
    detector: SlownessDetector,
    /// A leader is ignored once per term, so it continues if the others fail to elect a successor.
    ignored_until: Option<Instant>,
}

impl Deposition {
    /// The term to whose leader this follower objects.
    pub fn get_objection(&self, now: Instant) -> Option<u64> {
        self.ignored_until.map_or(self.detector.is_slow(), |end| now < end).then_some(self.term)
    }

    /// Returns false if `message` must be dropped.
    pub fn admit_message(&mut self, context: &Context, sender: Sender, message: &Message) -> bool {
        if message.term != self.term {
            return true;
        }
        if message.msg_type == MessageType::MsgAppend {
            let clock_us = context.tick_clock.create_sample(context.now).clock_us;
            self.append_delay = Duration::from_micros(clock_us.saturating_sub(sender.tick_clock.clock_us));
        }
        !matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgHeartbeat)
            || self.ignored_until.is_none_or(|end| context.now >= end)
    }
}

impl Consensus {
    /// Call it once per [`COMPARISON_PERIOD`], with the round trips to the leader and to the nearest majority.
    pub(crate) fn compare_leader(
        &mut self,
        context: &mut Context,
        [leader_delay, quorum_delay]: [Option<Duration>; 2],
    ) {
        let (now, term, deposition) = (context.now, self.term(), &mut self.deposition);
        if deposition.term != term {
            *deposition = Deposition { term, term_start: now, ..Deposition::default() };
        }
        // If the leader's CPU is the limit, a successor would have the same load and the election's backlog too.
        let is_late = deposition.append_delay > COMPARISON_PERIOD
            && !self.delays.is_leader_busy()
            && now >= deposition.term_start + MIN_TERM_DURATION.max(self.delays.compute_handover_pause());
        let previous_objection = deposition.get_objection(now);
        // As on the leader, a backlog counts twice.
        for _ in 0..2 {
            deposition.detector.compare_delays(context, leader_delay, quorum_delay.filter(|_| is_late));
        }
        if deposition.get_objection(now) > previous_objection {
            self.send_hellos(context);
            self.count_objections(context);
        }
    }

    pub(crate) fn count_objections(&mut self, context: &mut Context) {
        let (term, own_id) = (self.term(), self.raft_id());
        let get_recovering_flag = |voter| match voter == own_id {
            true => self.deposition.get_objection(context.now).map(|_| self.is_recovering()),
            false => (self.get_live_peer(voter).filter(|peer| peer.sender.objection == Some(term)))
                .map(|peer| peer.sender.is_recovering),
        };
        if self.is_leader()
            || (self.deposition.term, self.deposition.ignored_until) != (term, None)
            || !self.membership.is_quorum(get_recovering_flag)
        {
            return;
        }
        tracing::info!(term, append_delay = ?self.deposition.append_delay, "the followers depose a slow leader");
        context.count_event("sequencer_leader_depositions");
        self.deposition.ignored_until = Some(context.now + context.settings.election_timeout() * 2);
        self.delays.count_handover();
        self.expire_lease();
        self.send_hellos(context);
    }
}
