//! Raft, from raft-rs. No other module names a type of that library.
//!
//! This module drives `raft::Raft` rather than `RawNode`, because the old-disk rule must inspect the commit
//! index and each new message after every step. `collect_output` is the only place where they leave the
//! library. It keeps the contract of `Ready`: a message that makes a promise waits until the log is synced.

mod acceptance;
mod catch_up;
mod clock;
pub mod completion;
mod delays;
mod disk_lag;
pub mod durable_mark;
mod failure_detector;
mod forwarding;
mod handover;
pub mod log;
mod outbox;
mod peers;
mod raft_codec;
mod recovery;
mod replication;
mod round_trips;
mod slow_leader;
mod snapshot_download;
mod storage;
mod superseded_id;
mod takeover;
mod timers;
pub mod voter_changes;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use folkring_book::Revision;
use folkring_role::Context;
use folkring_wire::batch::{CommittedBatch, LogGeneration};
use folkring_wire::codec::{decode_value, encode_value};
use folkring_wire::sequencer::entry::{AppliedState, EntryHeader};
use folkring_wire::sequencer::membership::{Membership, RaftId};
use folkring_wire::sequencer::message::{Body, Liveness, Route, Sender, SequencerMessage};
use folkring_wire::{Message, NodeId};
use raft::eraftpb::{Entry, MessageType};
use raft::{ProgressState, Raft, StateRole};

use self::catch_up::CatchUpTimers;
pub use self::clock::CLOCK_TOLERANCE_MS;
use self::clock::{BoundedClock, JumpDetector};
use self::delays::LogActivity;
use self::disk_lag::DiskLagDetector;
pub use self::durable_mark::DurableMark;
use self::durable_mark::MarkQueue;
use self::failure_detector::FailureDetector;
use self::forwarding::chain::ChainSwitch;
use self::handover::HandoverTimer;
use self::log::{EntryLog, Vote, WrittenRecord};
use self::outbox::{HeldMessage, Outbox};
use self::peers::Peer;
use self::recovery::Recovery;
use self::round_trips::RoundTripMeter;
use self::slow_leader::SlowLeaderPolicy;
use self::snapshot_download::SnapshotDownload;
use self::storage::{RaftStorage, build_tracker};
use self::takeover::Takeover;
use self::timers::{ELECTION_TICKS, Timers};

/// Together these bound the bytes in flight to one follower.
const MAX_INFLIGHT_APPEND_COUNT: usize = 128;
const MAX_APPEND_BYTES: u64 = 64 << 10;

pub struct Consensus {
    raft: Raft<RaftStorage>,
    /// The membership that the library's configuration reflects.
    membership: Arc<Membership>,
    peers: BTreeMap<NodeId, Peer>,
    recovery: Recovery,
    durable_marks: MarkQueue,
    timers: Timers,
    clock: BoundedClock,
    jump_detector: JumpDetector,
    catch_up_timers: CatchUpTimers,
    chain_switch: ChainSwitch,
    activity: LogActivity,
    round_trips: RoundTripMeter,
    slow_leader: SlowLeaderPolicy,
    disk_lag: DiskLagDetector,
    handover_timer: HandoverTimer,
    failure_detector: FailureDetector,
    takeover: Takeover,
    snapshot_download: Option<SnapshotDownload>,
    outbox: Outbox,
    /// The response to the message that is being handled may wait for the next tick.
    may_delay_response: bool,
    committed_batches: Vec<CommittedBatch>,
    stable_revision: Revision,
}

impl Consensus {
    pub fn new(log: EntryLog) -> Self {
        let config = raft::Config {
            id: log.vote().raft_id.0,
            applied: log.applied().index(),
            election_tick: ELECTION_TICKS,
            max_size_per_msg: MAX_APPEND_BYTES,
            max_inflight_msgs: MAX_INFLIGHT_APPEND_COUNT,
            check_quorum: true,
            pre_vote: true,
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let storage = RaftStorage { log, loaded_entries: Vec::new() };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut consensus = Self {
            raft: Raft::new(&config, storage, &logger).expect("the Raft configuration is valid"),
            membership: Arc::default(),
            peers: BTreeMap::new(),
            recovery: Recovery::default(),
            durable_marks: MarkQueue::default(),
            timers: Timers::default(),
            clock: BoundedClock::default(),
            jump_detector: JumpDetector::default(),
            catch_up_timers: CatchUpTimers::default(),
            chain_switch: ChainSwitch::default(),
            activity: LogActivity::default(),
            round_trips: RoundTripMeter::default(),
            slow_leader: SlowLeaderPolicy::default(),
            disk_lag: DiskLagDetector::default(),
            handover_timer: HandoverTimer::default(),
            failure_detector: FailureDetector::default(),
            takeover: Takeover::default(),
            snapshot_download: None,
            outbox: Outbox::default(),
            may_delay_response: false,
            committed_batches: Vec::new(),
            stable_revision: Revision(0),
        };
        consensus.install_membership();
        consensus.expire_lease();
        consensus.queue_durable_mark();
        consensus
    }

    pub fn log(&self) -> &EntryLog {
        &self.raft.store().log
    }

    pub fn log_mut(&mut self) -> &mut EntryLog {
        &mut self.raft.mut_store().log
    }

    /// The state at the commit index.
    pub fn applied(&self) -> &AppliedState {
        self.log().applied()
    }

    /// The committed transactions up to this revision are [stable](folkring_wire::certification::Durability).
    pub fn stable_revision(&self) -> Revision {
        self.stable_revision.min(self.applied().position.revision)
    }

    /// `revision` comes from the current leader. It says nothing about the entries of a generation that is being replaced.
    pub fn record_stable_revision(&mut self, revision: Revision) {
        if LogGeneration::from_index(self.applied().index()) == LogGeneration::from_term(self.term()) {
            self.stable_revision = self.stable_revision.max(revision);
            let stable_revision = self.stable_revision();
            self.log_mut().allow_truncation(stable_revision);
        }
    }

    pub fn raft_id(&self) -> RaftId {
        RaftId(self.raft.id)
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    pub fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    pub fn get_leader(&self) -> Option<NodeId> {
        (self.raft.leader_id != raft::INVALID_ID).then(|| RaftId(self.raft.leader_id).node_id())
    }

    pub fn can_propose(&self) -> bool {
        self.is_leader() && self.raft.lead_transferee.is_none()
    }

    /// Returns the index of the new entry. A header may carry a membership only when this leader has committed
    /// an entry and no other membership is uncommitted.
    pub fn propose_entry(
        &mut self,
        context: &mut Context,
        mut header: EntryHeader,
        transactions: Bytes,
    ) -> u64 {
        header.recovering_incarnations = self.list_recovering_incarnations(context);
        let entry = Entry { context: encode_value(&header).into(), data: transactions, ..Entry::default() };
        self.chain_switch.record_entry(context, entry.data.len());
        for peer in self.peers.values_mut() {
            peer.paced_appends.credit.add_bytes(entry.context.len() + entry.data.len());
        }
        let message = raft::eraftpb::Message {
            entries: vec![entry].into(),
            ..build_local_message(MessageType::MsgPropose, self.raft.id)
        };
        self.run_step(context, |raft| raft.step(message).expect("the caller has checked can_propose"));
        self.log().get_last_index()
    }

    /// Applies the log up to `index`, which the leader of `term` has proposed and committed. Returns false if this
    /// follower lacks that entry. By Raft's log matching property, it otherwise holds all earlier ones too.
    pub fn try_commit(&mut self, context: &mut Context, index: u64, term: u64) -> bool {
        if self.raft.state != StateRole::Follower || term != self.term() {
            return false;
        }
        self.run_step(context, |raft| _ = raft.raft_log.maybe_commit(index, term));
        self.applied().index() >= index
    }

    pub fn drain_committed_batches(&mut self) -> impl Iterator<Item = CommittedBatch> {
        self.committed_batches.drain(..)
    }

    pub fn handle_message(&mut self, context: &mut Context, from: NodeId, message: SequencerMessage) {
        if let Some((next, forwarded)) = message.build_forwarded() {
            context.count_event("sequencer_forwarded_appends");
            context.send_message(next, Message::Sequencer(forwarded));
        }
        let SequencerMessage { epoch, sender, recipient_incarnation, route, timing, body } = message;
        let is_from_sender = sender.raft_id.node_id() == from || route.is_forwarded;
        if epoch != self.applied().position.revision.epoch() || !is_from_sender {
            return context.count_event("sequencer_foreign_messages_dropped");
        }
        // A message to this node's former Raft id arrives here, and must not make the node its own peer.
        if sender.raft_id.node_id() == context.node_id {
            return;
        }
        self.observe_peer(context, sender);
        self.record_timing(context, from, timing);
        self.failure_detector.review_takeover(context, sender.incarnation);
        if let Some(liveness) = sender.liveness.filter(|liveness| liveness.term >= self.term()) {
            let quorum_delay = self.round_trips.get_usual_quorum_delay();
            self.failure_detector.record_message(
                context,
                sender.incarnation,
                liveness,
                sender.tick_clock.clock_us,
                quorum_delay,
            );
        }
        let is_for_this_incarnation = recipient_incarnation == Some(context.incarnation);
        let Some(body) = self.download_snapshot(context, sender, body) else { return };
        match body {
            Body::Raft(message) => {
                if let Some(message) = raft_codec::decode_message(*message, sender.raft_id)
                    .filter(|message| message.to == self.raft.id)
                    && let Some(message) =
                        self.filter_message(context, sender, is_for_this_incarnation, message)
                {
                    self.may_delay_response = route.is_forwarded && route.may_delay_response;
                    self.admit_message(context, sender, is_for_this_incarnation, message);
                    self.may_delay_response = false;
                }
            }
            // Another leader's generation may have acknowledged writes since the sender built its own.
            Body::AcceptDisk
                if is_for_this_incarnation && self.get_leader().is_none_or(|leader| leader == from) =>
            {
                self.recovery.accept_disk(context, sender.log_end)
            }
            Body::RequestLeadership => _ = self.begin_handover(context, sender.raft_id),
            Body::Hello => self.report_superseded_id(context, sender),
            Body::Membership { index, membership } => self.adopt_successor_id(context, index, membership),
            Body::ReadSlices { snapshot_index, offset, is_probe } => {
                self.send_slices(context, from, snapshot_index, offset, is_probe)
            }
            Body::AcceptDisk | Body::Slices(_) => {}
        }
    }

    pub fn finish_write(&mut self, context: &mut Context, records: &[WrittenRecord]) {
        self.log_mut().finish_write(records);
        self.outbox.release_messages(context, self.log().completed_write_count());
        self.run_step(context, |raft| {
            for record in records {
                if record.is_snapshot {
                    raft.on_persist_snap(record.index);
                } else {
                    raft.on_persist_entries(record.index, record.term);
                }
            }
        });
    }

    fn step_message(&mut self, context: &mut Context, message: raft::eraftpb::Message) {
        self.run_step(context, |raft| raft.step(message).expect("only a proposal can be refused"));
    }

    fn run_step(&mut self, context: &mut Context, operation: impl FnOnce(&mut Raft<RaftStorage>)) {
        operation(&mut self.raft);
        self.collect_output(context);
    }

    /// Records the library's new entries, applies what it has committed and routes its messages.
    fn collect_output(&mut self, context: &mut Context) {
        self.limit_commit_index();
        self.record_unstable_state(context);
        self.queue_durable_mark();
        let (applied_index, commit_index) = (self.applied().index(), self.raft.raft_log.committed);
        assert!(
            applied_index <= commit_index,
            "commit_index {commit_index} is below applied_index {applied_index}"
        );
        while self.applied().index() < commit_index {
            let (batch, names_incarnation) = self.log_mut().apply_next_entry(context);
            if names_incarnation {
                self.recovery.observe_recovery_entry(batch.position.index);
            }
            self.committed_batches.push(batch);
        }
        // Applying needs no local sync: a quorum holds the entry, and a restart replays the log.
        self.raft.raft_log.applied = self.raft.raft_log.committed;
        self.recovery.observe_persisted_index(context, self.raft.raft_log.persisted);
        let mut messages = std::mem::take(&mut self.raft.msgs);
        self.route_messages(context, &mut messages);
        self.raft.msgs = messages;
        if !Arc::ptr_eq(&self.membership, &self.applied().membership) {
            self.install_membership();
            self.collect_output(context);
        }
    }

    fn record_unstable_state(&mut self, context: &mut Context) {
        let vote = Vote { raft_id: self.raft_id(), term: self.raft.term, voted_for: self.raft.vote };
        let raft_log = &mut self.raft.r.raft_log;
        raft_log.store.log.set_vote(vote);
        if let Some(snapshot) = &raft_log.unstable.snapshot {
            context.count_event("sequencer_snapshots_installed");
            raft_log.store.log.install_snapshot(context, decode_value(&snapshot.data));
            raft_log.stable_snap(snapshot.get_metadata().index);
        }
        if let Some(last) = raft_log.unstable.entries.last() {
            for entry in &raft_log.unstable.entries {
                raft_log.store.log.append_entry(raft_codec::encode_entry(entry.clone()), raft_log.committed);
            }
            raft_log.stable_entries(last.index, last.term);
        }
    }

    fn install_membership(&mut self) {
        self.membership = self.applied().membership.clone();
        let mut tracker =
            build_tracker(&self.membership, MAX_INFLIGHT_APPEND_COUNT, self.log().get_last_index().max(1));
        for (&raft_id, progress) in tracker.iter_mut() {
            if let Some(previous) = self.raft.prs().get(raft_id) {
                progress.clone_from(previous);
            }
        }
        *self.raft.mut_prs() = tracker;
        let keeps_role = self.raft.state == StateRole::Follower
            || (self.is_leader() && self.membership.is_voter(self.raft_id()));
        if !keeps_role {
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }
        self.raft.post_conf_change();
    }

    fn route_message(&mut self, context: &mut Context, message: raft::eraftpb::Message, route: Route) {
        let (to, message_type) = (RaftId(message.to).node_id(), message.msg_type);
        // A leader's term is already durable, and a heartbeat response promises nothing. A slow disk
        // therefore never makes a follower look dead.
        let needs_sync = !self.is_leader() && message_type != MessageType::MsgHeartbeatResponse;
        let is_delayed = self.may_delay_response && !message.reject;
        let paced_bytes = self.measure_paced_append(&message);
        let is_probe =
            self.raft.prs().get(message.to).is_some_and(|progress| progress.state == ProgressState::Probe);
        let body = Body::Raft(Box::new(raft_codec::encode_message(message)));
        let message = SequencerMessage { route, ..self.build_message(context, to, body) };
        if let Some((byte_count, peer)) = paced_bytes.zip(self.peers.get_mut(&to)) {
            // The library repeats a probe at each heartbeat, and sends everything after it again.
            if is_probe {
                peer.paced_appends.queue.clear();
            }
            return peer.paced_appends.queue.push_back((byte_count, message));
        }
        let required_write_count = self.log().count_required_writes();
        if !needs_sync || required_write_count == self.log().completed_write_count() {
            return context.send_message(to, Message::Sequencer(message));
        }
        self.outbox.hold_message(HeldMessage { required_write_count, to, message_type, message, is_delayed });
    }

    fn describe_sender(&self, context: &Context) -> Sender {
        let bounded_clock = self.clock.read_ms(context);
        Sender {
            raft_id: self.raft_id(),
            incarnation: context.incarnation,
            is_recovering: self.is_recovering(),
            is_disk_nearly_full: self.log().is_disk_nearly_full(),
            log_end: self.get_log_end(),
            liveness: self.is_leader().then(|| Liveness {
                term: self.term(),
                is_busy: self.activity.will_stay_busy(context.now),
                backoff_ms: self.failure_detector.get_backoff_ms(context.now),
            }),
            suspected_term: self.takeover.get_suspected_term(),
            bounded_clock,
            wall_clock_lead_ms: context.wall_clock - bounded_clock,
            tick_clock: context.tick_clock.create_sample(context.now),
            stable_revision: self.stable_revision(),
        }
    }

    fn build_message(&self, context: &Context, to: NodeId, body: Body) -> SequencerMessage {
        SequencerMessage {
            epoch: self.applied().position.revision.epoch(),
            sender: self.describe_sender(context),
            recipient_incarnation: self.peers.get(&to).map(|peer| peer.sender.incarnation),
            route: Route::default(),
            timing: Default::default(),
            body,
        }
    }
}

fn build_local_message(msg_type: MessageType, from: u64) -> raft::eraftpb::Message {
    raft::eraftpb::Message { msg_type, from, ..Default::default() }
}
