//! Replaces a leader that a quorum of voters suspects, without waiting for Raft's election timeout.
//!
//! A follower whose [`FailureDetector`] finds the leader overdue *suspects* it. It tells the other voters, and holds back
//! the leader's appends, so that its log stops growing. When a quorum suspects the leader, the voter with the longest log
//! among them starts a pre-vote, and the others grant it although their lease has not expired.
//!
//! A wrong suspicion costs little, because a timely message from the leader ends it and releases the held appends. Only
//! a voter that takes part in a pre-vote stays *pledged* to it, since a longer log would make it refuse the vote that follows.
//!
//! To Raft all of this is message delay and an early timeout, so no guarantee depends on it.
//! See `journal/cheap-takeover.md`.

use std::cmp::Reverse;

use folkring_role::Context;
use folkring_wire::Instant;
use folkring_wire::sequencer::membership::RaftId;
use folkring_wire::sequencer::message::Sender;
use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use crate::Consensus;

/// A message from the leader, with whether it is for this incarnation.
type HeldAppend = (Sender, bool, Message);

#[derive(Clone, Copy)]
struct Pledge {
    candidate: RaftId,
    end: Instant,
}

#[derive(Default)]
struct Suspicion {
    term: u64,
    held_appends: Vec<HeldAppend>,
    held_since: Option<Instant>,
    /// Since when a quorum has shared it.
    shared_since: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Takeover {
    suspicion: Option<Suspicion>,
    /// The last pre-vote that this voter has started or received. It starts none itself before the pledge ends.
    pledge: Option<Pledge>,
}

impl Takeover {
    /// The term whose leader this voter suspects.
    pub fn get_suspected_term(&self) -> Option<u64> {
        self.suspicion.as_ref().map(|suspicion| suspicion.term)
    }
}

/// The highest of a quorum gets the vote of each other one.
fn rank_voter(sender: Sender) -> impl Ord {
    (sender.log_end, !sender.is_recovering, !sender.is_disk_nearly_full, Reverse(sender.raft_id))
}

impl Consensus {
    /// Returns `message` unless it is held or dropped.
    pub(crate) fn filter_message(
        &mut self,
        context: &Context,
        sender: Sender,
        is_for_this_incarnation: bool,
        message: Message,
    ) -> Option<Message> {
        match (message.msg_type, &mut self.takeover.suspicion) {
            (MessageType::MsgAppend | MessageType::MsgHeartbeat, Some(suspicion))
                if message.term == suspicion.term && message.term == self.raft.term =>
            {
                suspicion.held_since.get_or_insert(context.now);
                suspicion.held_appends.push((sender, is_for_this_incarnation, message));
                return None;
            }
            (MessageType::MsgRequestPreVote, _)
                if sender.suspected_term == Some(self.raft.term) && self.raft.state != StateRole::Leader =>
            {
                // Two candidates that granted each other's pre-vote would split the vote.
                if self.takeover.pledge.is_some_and(|pledge| pledge.candidate == self.raft_id())
                    && self.raft.state == StateRole::PreCandidate
                {
                    if rank_voter(sender) < rank_voter(self.describe_sender(context)) {
                        return None;
                    }
                    self.raft.become_follower(self.raft.term, raft::INVALID_ID);
                }
                // A voter that is cut off from the leader repeats its pre-vote, and must not keep others from theirs.
                if self.takeover.suspicion.is_some() || self.is_suspected_by_quorum(context, self.raft.term) {
                    self.pledge_to(context, sender.raft_id);
                }
                if self.takeover.suspicion.is_some() {
                    self.raft.leader_id = raft::INVALID_ID;
                }
            }
            _ => {}
        }
        Some(message)
    }

    fn pledge_to(&mut self, context: &Context, candidate: RaftId) {
        self.takeover.pledge = Some(Pledge { candidate, end: context.now + self.failure_detector.timeout() });
    }

    /// The voter's last state, if it suspects the leader of `term`.
    fn find_suspecting_voter(&self, context: &Context, voter: RaftId, term: u64) -> Option<Sender> {
        let sender = match voter == self.raft_id() {
            true => self.describe_sender(context),
            false => self.get_live_peer(voter)?.sender,
        };
        (sender.suspected_term == Some(term)).then_some(sender)
    }

    fn is_suspected_by_quorum(&self, context: &Context, term: u64) -> bool {
        self.membership
            .is_quorum(|voter| Some(self.find_suspecting_voter(context, voter, term)?.is_recovering))
    }

    pub(crate) fn poll_takeover(&mut self, context: &mut Context) {
        let term = self.failure_detector.term();
        if self.is_leader() {
            self.failure_detector.clear_deadline();
            if self.takeover.suspicion.take().is_some() {
                context.count_event("sequencer_takeovers");
                self.failure_detector.record_takeover(context);
            }
            return;
        }
        if self.takeover.suspicion.take_if(|suspicion| suspicion.term != term).is_some() {
            self.takeover.pledge = None;
        }
        let is_pledged = self.takeover.pledge.is_some_and(|Pledge { candidate, end }| {
            let is_viable = match candidate == self.raft_id() {
                true => self.is_suspected_by_quorum(context, term),
                false => self.find_suspecting_voter(context, candidate, term).is_some(),
            };
            is_viable && !context.is_due(end)
        });
        // Without a quorum, this follower's own link is at fault, and the others need its acknowledgements.
        let held_since = self.takeover.suspicion.as_ref().and_then(|suspicion| suspicion.held_since);
        if held_since.is_some_and(|since| context.is_due(since + self.failure_detector.timeout()))
            && !is_pledged
        {
            self.failure_detector.clear_deadline();
        }
        let is_overdue = self.failure_detector.poll(context);
        if is_overdue && self.takeover.suspicion.is_none() {
            tracing::info!(term, timeout = ?self.failure_detector.timeout(), "the leader is overdue");
            context.count_event("sequencer_suspicions");
            self.takeover.suspicion = Some(Suspicion { term, ..Suspicion::default() });
            self.send_hellos(context);
        }
        if is_pledged || self.term() != term {
            return;
        }
        if is_overdue {
            self.campaign_in_turn(context, term);
        } else if let Some(suspicion) = self.takeover.suspicion.take() {
            if self.raft.state == StateRole::PreCandidate {
                self.raft.become_follower(term, raft::INVALID_ID);
            }
            self.send_hellos(context);
            for (sender, is_for_this_incarnation, message) in suspicion.held_appends {
                self.admit_message(context, sender, is_for_this_incarnation, message);
            }
        }
    }

    /// Each suspecting voter waits one timeout for each that ranks higher, because that one may have failed too.
    fn campaign_in_turn(&mut self, context: &mut Context, term: u64) {
        let (is_shared, own_rank) =
            (self.is_suspected_by_quorum(context, term), rank_voter(self.describe_sender(context)));
        let suspecting = self
            .membership
            .list_voters()
            .filter_map(|voter| self.find_suspecting_voter(context, voter, term));
        let higher_count = suspecting.filter(|&sender| rank_voter(sender) > own_rank).count();
        let suspicion = self.takeover.suspicion.as_mut().expect("an overdue leader is suspected");
        suspicion.shared_since = is_shared.then(|| suspicion.shared_since.unwrap_or(context.now));
        let delay = self.failure_detector.timeout() * higher_count as u32;
        if suspicion.shared_since.is_some_and(|since| context.is_due(since + delay))
            && self.try_campaign(context)
        {
            self.pledge_to(context, self.raft_id());
            context.request_poll(context.now + self.failure_detector.timeout());
        }
    }
}
