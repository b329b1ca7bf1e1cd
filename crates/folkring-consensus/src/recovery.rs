//! The guards that make Raft safe when one voter restarts on an old disk.
//!
//! The library counts plain majorities. Here, votes are withheld from it until they form a quorum under
//! [`Membership::is_quorum`](folkring_wire::sequencer::membership::Membership::is_quorum), and its commit index is
//! lowered to what such a quorum holds. Three further guards keep a process from using its predecessor's
//! term, votes and acknowledgements.

use std::collections::BTreeMap;

use folkring_role::Context;
use folkring_wire::sequencer::membership::RaftId;
use folkring_wire::sequencer::message::Sender;
use folkring_wire::status::LOST_LOG_CONDITION;
use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use crate::Consensus;

#[derive(Default)]
pub(crate) struct Recovery {
    is_complete: bool,
    /// Of the first committed entry that names this incarnation.
    entry_index: Option<u64>,
    /// The longest log when the operator accepted the disks. No candidate with a shorter one gets a vote.
    pub min_log_end: Option<(u64, u64)>,
    /// The granted votes of the current campaign, each with its sender's recovering flag.
    withheld_votes: BTreeMap<RaftId, (Message, bool)>,
}

impl Recovery {
    pub fn observe_recovery_entry(&mut self, index: u64) {
        self.entry_index.get_or_insert(index);
    }

    pub fn observe_persisted_index(&mut self, context: &mut Context, persisted_index: u64) {
        if !self.is_complete && self.entry_index.is_some_and(|index| index <= persisted_index) {
            self.finish_recovery(context);
        }
    }

    pub fn finish_recovery(&mut self, context: &mut Context) {
        context.count_event("sequencer_recoveries_completed");
        self.is_complete = true;
    }

    pub fn accept_disk(&mut self, context: &mut Context, min_log_end: Option<(u64, u64)>) {
        tracing::warn!(?min_log_end, "the operator has accepted this sequencer's disk");
        context.count_event("sequencer_disks_accepted");
        (self.is_complete, self.min_log_end) = (true, min_log_end);
    }

    pub fn start_campaign(&mut self) {
        self.withheld_votes.clear();
    }
}

impl Consensus {
    pub fn is_recovering(&self) -> bool {
        !self.recovery.is_complete
    }

    pub fn confirm_current_disk(&mut self, commit_index: u64) {
        self.recovery.is_complete |=
            self.membership.is_voter(self.raft_id()) && self.log().get_last_index() >= commit_index;
    }

    pub fn list_recovering_incarnations(&self, context: &Context) -> Vec<u64> {
        let peers = self.list_live_peers().filter(|peer| peer.sender.is_recovering);
        peers
            .map(|peer| peer.sender.incarnation)
            .chain(self.is_recovering().then_some(context.incarnation))
            .collect()
    }

    /// Steps `message` unless a guard drops or withholds it.
    pub(crate) fn admit_message(
        &mut self,
        context: &mut Context,
        sender: Sender,
        is_for_this_incarnation: bool,
        mut message: Message,
    ) {
        match message.msg_type {
            message_type if self.is_from_other_generation(sender, message_type) => {
                return context.count_event("sequencer_other_generations_refused");
            }
            MessageType::MsgAppend | MessageType::MsgSnapshot
                if self.log().queued_bytes() > context.settings.max_uncommitted_bytes =>
            {
                return context.count_event("sequencer_appends_dropped");
            }
            // A candidate with an old disk may already have led this term, and a voter repeats its vote.
            MessageType::MsgRequestVote if sender.is_recovering && message.term <= self.raft.term => {
                return context.count_event("sequencer_reused_terms_refused");
            }
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote
                if Some((message.log_term, message.index)) < self.recovery.min_log_end =>
            {
                return context.count_event("sequencer_short_logs_refused");
            }
            // The commit index assumes the log that the previous incarnation acknowledged.
            MessageType::MsgHeartbeat if !is_for_this_incarnation => message.commit = 0,
            MessageType::MsgAppend
            | MessageType::MsgSnapshot
            | MessageType::MsgHeartbeat
            | MessageType::MsgRequestPreVote
            | MessageType::MsgRequestVote => {}
            _ if !is_for_this_incarnation => return context.count_event("sequencer_stale_responses_dropped"),
            _ if self.raft.prs().get(message.from).is_none() => return,
            MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse
                if !message.reject =>
            {
                return self.collect_vote(context, sender, message);
            }
            MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse
                if message.term == self.raft.term =>
            {
                self.record_response(sender);
            }
            _ => {}
        }
        self.step_message(context, message);
    }

    fn record_response(&mut self, sender: Sender) {
        let peer = self.peers.get_mut(&sender.raft_id.node_id()).expect("the sender has been observed");
        (peer.is_response_recovering, peer.response_tick) = (sender.is_recovering, self.timers.tick_count);
    }

    fn collect_vote(&mut self, context: &mut Context, sender: Sender, message: Message) {
        let campaign = match self.raft.state {
            StateRole::PreCandidate => (MessageType::MsgRequestPreVoteResponse, self.raft.term + 1),
            StateRole::Candidate => (MessageType::MsgRequestVoteResponse, self.raft.term),
            StateRole::Follower | StateRole::Leader => return,
        };
        self.record_response(sender);
        let own_vote = (self.raft_id(), self.is_recovering());
        let votes = &mut self.recovery.withheld_votes;
        votes.insert(sender.raft_id, (message, sender.is_recovering));
        votes.retain(|_, (vote, _)| (vote.msg_type, vote.term) == campaign);
        let get_flag =
            |voter| if voter == own_vote.0 { Some(own_vote.1) } else { votes.get(&voter).map(|vote| vote.1) };
        if !self.membership.is_quorum(get_flag) {
            return context.count_event("sequencer_votes_withheld");
        }
        for (vote, _) in std::mem::take(votes).into_values() {
            self.step_message(context, vote);
        }
    }

    /// Undoes the part of a leader's last commit that rests on a majority but not on a quorum.
    pub(crate) fn limit_commit_index(&mut self) {
        let previous_index = self.applied().index();
        if !self.is_leader() || self.raft.raft_log.committed == previous_index {
            return;
        }
        let quorum_index = self.membership.compute_quorum_value(|voter| {
            let is_peer_recovering = self.get_peer(voter).is_none_or(|peer| peer.is_response_recovering);
            (
                self.get_match_index(voter),
                if voter == self.raft_id() { self.is_recovering() } else { is_peer_recovering },
            )
        });
        let is_current_term = self.raft.raft_log.match_term(quorum_index, self.raft.term);
        let limit = if is_current_term { quorum_index.max(previous_index) } else { previous_index };
        self.raft.raft_log.committed = self.raft.raft_log.committed.min(limit);
        self.raft.msgs.iter_mut().for_each(|message| message.commit = message.commit.min(limit));
    }

    /// For the operator: why each voter that is not fully usable is so. A leader adds whether one more such voter
    /// would stop it.
    pub fn describe_impaired_voters(&self) -> Vec<String> {
        let describe_voter = |voter: RaftId| {
            let peer = self.list_live_peers().find(|peer| peer.sender.raft_id.node_id() == voter.node_id());
            let own_state =
                (voter.node_id() == self.raft_id().node_id()).then(|| (self.raft_id(), self.is_recovering()));
            let condition =
                match peer.map(|peer| (peer.sender.raft_id, peer.sender.is_recovering)).or(own_state) {
                    None => "is unreachable",
                    Some((raft_id, _)) if raft_id != voter => LOST_LOG_CONDITION,
                    Some((_, true)) => "has restarted and cannot rule out an old disk",
                    Some((_, false)) => return None,
                };
            Some(format!("sequencer node {} {condition}", voter.node_id()))
        };
        let mut problems = Vec::from_iter(self.membership.list_voters().filter_map(describe_voter));
        let live = self.list_live_sequencers();
        let survives_restart = |restarted: RaftId| {
            self.membership.is_quorum(|voter| {
                let sequencer = live.iter().find(|live| live.raft_id == voter)?;
                Some(!sequencer.is_caught_up || voter == restarted)
            })
        };
        if self.is_leader() && !live.iter().all(|live| survives_restart(live.raft_id)) {
            problems.push(
                "the next restart or failure of a sequencer's machine stops all writes, until the missing sequencers return"
                    .to_owned(),
            );
        }
        problems
    }

    /// See [`Sender::log_end`].
    pub(crate) fn get_log_end(&self) -> Option<(u64, u64)> {
        let raft_log = &self.raft.raft_log;
        self.membership.is_voter(self.raft_id()).then(|| (raft_log.last_term(), raft_log.last_index()))
    }
}
