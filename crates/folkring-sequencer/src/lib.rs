//! The sequencer: a Raft group that certifies candidates, orders the winners and publishes the log.
//!
//! `consensus` replicates the entries that `log` stores. On one member, `leader` runs the [`certifier`], releases
//! verdicts and asks the `controller` for changes of the cluster map. Every Raft entry becomes exactly one
//! `CommittedBatch`. Every member can serve old batches from its disk.

mod handover;
mod health;
mod hint_reports;
mod leader;
mod publication;
mod reachability;
mod stalled_log;
mod stop;

use std::collections::BTreeMap;

use bytes::Bytes;
use folkring_certifier::{Certifier, compute_window_entry_count};
use folkring_consensus::completion::Completion;
use folkring_consensus::log::EntryLog;
use folkring_consensus::{Consensus, DurableMark};
use folkring_recovery::{Initiator, LogRecovery};
use folkring_role::{Context, DiskCompletion, NodeConfig, RoleMachine};
use folkring_storage::Result;
use folkring_stream::ReportExpander;
use folkring_wire::batch::Control;
use folkring_wire::hints::{HintMessage, HintRange};
use folkring_wire::sequencer::entry::{AppliedState, EntryHeader};
use folkring_wire::status::{COMMIT_INDEX_GAUGE, RoleStatus};
use folkring_wire::stream::{FetchRequest, SubscriberMessage};
use folkring_wire::{Instant, Message, NodeId};

use self::handover::Handover;
use self::health::MapSender;
use self::hint_reports::HintCopier;
use self::leader::Leader;
use self::leader::maintenance::Plan;
use self::publication::{Publication, is_served_by_followers};
use self::reachability::LeaderReachability;
use self::stalled_log::StallMonitor;
pub use self::stop::STOP_ELECTION_COUNT;

const MAX_DEFERRED_MESSAGE_COUNT: usize = 1_024;

pub struct Sequencer {
    consensus: Consensus,
    leader: Option<Leader>,
    /// For the next term that this sequencer leads. Clearing its tables would otherwise lengthen each handover.
    spare_certifier: Option<Certifier>,
    /// Messages for the leader that arrived between its election and its first commit.
    deferred_messages: Vec<(NodeId, Message)>,
    /// The hints that each replica has reported while this sequencer did not lead. Reads would otherwise wait after its
    /// election until it has read the log of a shard's whole outage.
    hint_ranges: BTreeMap<NodeId, Vec<HintRange>>,
    hint_copier: HintCopier,
    handover: Handover,
    publication: Publication,
    report_expander: ReportExpander,
    map_sender: MapSender,
    reachability: LeaderReachability,
    log_recovery: Option<LogRecovery>,
    stall_monitor: StallMonitor,
    /// The last term in which this sequencer proposed the first map of a new cluster.
    initial_map_term: u64,
    /// Set by a planned stop.
    stop_deadline: Option<Instant>,
}

impl Sequencer {
    pub fn open(context: &mut Context, config: &NodeConfig) -> Result<Self> {
        let consensus = Consensus::new(EntryLog::open(context, config)?);
        publish_map(context, consensus.applied());
        Ok(Self {
            consensus,
            leader: None,
            spare_certifier: Some(create_certifier()),
            deferred_messages: Vec::new(),
            hint_ranges: BTreeMap::new(),
            hint_copier: HintCopier::default(),
            handover: Handover::default(),
            publication: Publication::default(),
            report_expander: ReportExpander::default(),
            map_sender: MapSender::default(),
            reachability: LeaderReachability::default(),
            log_recovery: None,
            stall_monitor: StallMonitor::default(),
            initial_map_term: 0,
            stop_deadline: None,
        })
    }

    pub fn consensus(&self) -> &Consensus {
        &self.consensus
    }

    pub fn spare_certifier(&self) -> Option<&Certifier> {
        self.spare_certifier.as_ref()
    }

    /// See [`Consensus::verify_durable_mark`].
    pub fn verify_durable_mark(&mut self, context: &mut Context, mark: DurableMark) {
        self.consensus.verify_durable_mark(context, mark);
    }

    /// See [`Consensus::get_durable_mark`].
    pub fn get_durable_mark(&self) -> Option<DurableMark> {
        self.consensus.get_durable_mark()
    }

    /// Counts this voter fully from its start. The caller must know that the previous process had finished its
    /// recovery, and that the disk is exactly as that process left it. `commit_index` is that process's last known
    /// [`COMMIT_INDEX_GAUGE`]; a shorter log was replaced while it ran, and is not confirmed.
    pub fn confirm_current_disk(&mut self, commit_index: u64) {
        self.consensus.confirm_current_disk(commit_index);
    }

    /// The position after a recent committed entry.
    pub fn get_committed_position(&self, index: u64) -> Option<folkring_wire::batch::Position> {
        self.consensus.log().positions().get_position(index)
    }

    /// Takes over what Raft has committed, and starts or ends the leader's work to match Raft's state.
    fn follow_consensus(&mut self, context: &mut Context) {
        self.publication.append_committed_batches(context, &mut self.consensus);
        let (term, state) = (self.consensus.term(), self.consensus.applied());
        publish_map(context, state);
        if let Some(leader) = self.leader.take_if(|leader| leader.term != term || !self.consensus.is_leader())
        {
            self.handover.export_state(context, leader);
            tracing::info!(term, "this sequencer is no longer the leader");
            self.publication.clear_subscriptions();
            self.spare_certifier = Some(create_certifier());
            self.stall_monitor = StallMonitor::default();
        }
        if !self.consensus.is_leader() {
            return self.deferred_messages.clear();
        }
        if self.leader.is_some() || state.term != term {
            return;
        }
        if state.map.version > 0 {
            let certifier =
                self.spare_certifier.take().expect("a sequencer has a leader or a spare_certifier");
            let leader = self.leader.insert(Leader::new(context, &self.consensus, certifier));
            leader.hints.reported_ranges = std::mem::take(&mut self.hint_ranges);
            for (from, message) in std::mem::take(&mut self.deferred_messages) {
                self.handle_message(context, from, message);
            }
        } else if self.initial_map_term != term && self.consensus.can_propose() {
            self.initial_map_term = term;
            let (control, membership) =
                (Some(Control::Map(context.map().clone())), Some(state.membership.clone()));
            self.consensus.propose_entry(
                context,
                EntryHeader { control, membership, ..EntryHeader::default() },
                Bytes::new(),
            );
        }
    }

    /// A proxy that learned of a leader before its `TermStarted` would submit its backlog with outdated validations.
    fn announce_leader(&self, context: &mut Context, to: NodeId) {
        let has_term_started = self.consensus.applied().term == self.consensus.term();
        if let Some(leader) = self.consensus.get_leader().filter(|_| has_term_started) {
            context.send_message(to, Message::Leader { term: self.consensus.term(), leader });
        }
    }

    fn handle_leader_search(&mut self, context: &mut Context, from: NodeId) {
        self.announce_leader(context, from);
        let Some(leader) = self.consensus.get_leader().filter(|&leader| leader != context.node_id) else {
            return;
        };
        self.consensus.probe_leader(context, leader);
        if self.reachability.record_search(context, self.consensus.term(), from) {
            self.consensus.request_leadership(context, leader);
        }
    }

    fn handle_leader_message(&mut self, context: &mut Context, from: NodeId, message: Message) {
        match (&mut self.leader, message) {
            (Some(_), Message::FromSubscriber(message)) => {
                self.publication.handle_subscriber_message(context, from, message)
            }
            (Some(leader), Message::Durable(mut reports)) => {
                let positions = self.consensus.log().positions();
                let is_on_log =
                    |position| self.publication.is_in_tail(position) || positions.contains(position);
                reports.iter_mut().for_each(|report| report.clear_if_unproven(is_on_log));
                leader.durability.record_reports(context, self.consensus.applied(), reports);
            }
            (Some(leader), message) => leader.handle_message(context, &mut self.consensus, from, message),
            (None, message) if !self.consensus.is_leader() => self.handle_as_follower(context, from, message),
            (None, _) if self.deferred_messages.len() >= MAX_DEFERRED_MESSAGE_COUNT => {}
            (None, message) => self.deferred_messages.push((from, message)),
        }
    }

    fn handle_as_follower(&mut self, context: &mut Context, from: NodeId, message: Message) {
        if !is_served_by_followers(context, from, &message) {
            return self.announce_leader(context, from);
        }
        if let Message::FromSubscriber(message) = message {
            // The subscriber's choice of a follower depends on which sequencer leads.
            if matches!(message, SubscriberMessage::Subscribe { .. }) {
                self.announce_leader(context, from);
            }
            self.publication.handle_subscriber_message(context, from, message);
        } else if let Message::Durable(reports) = message {
            self.publication.reports.add_reports(context, from, reports);
        } else if let Some(leader) = self.consensus.get_leader() {
            context.send_message(leader, message);
        }
    }

    fn handle_log_completion(&mut self, context: &mut Context, result: Result<Completion>) {
        match result {
            Ok(Completion::Written(records)) => self.consensus.finish_write(context, &records),
            Ok(Completion::Loaded { follower, entries }) => {
                self.consensus.send_loaded_entries(context, follower, entries)
            }
            Ok(Completion::Fetched { to, tag, reply }) => {
                self.consensus.log_mut().finish_fetch();
                self.publication.send_fetch_reply(context, &self.consensus, to, tag, reply);
            }
            Ok(Completion::OrdersFetched(request)) => {
                self.consensus.log_mut().finish_fetch();
                self.publication.forward_to_log_server(context, request);
            }
            Ok(Completion::Retention(completion)) => {
                self.consensus.log_mut().finish_retention_job(context, completion)
            }
            Ok(Completion::ExcerptRead { attempt_id, excerpt }) => {
                if let Some(recovery) = &mut self.log_recovery {
                    recovery.add_excerpt(context.node_id, attempt_id, excerpt);
                }
            }
            Err(error) => context.stop_node(format!("the sequencer's log failed: {error}")),
        }
    }

    fn poll_log_recovery(&mut self, context: &mut Context) {
        let Some(recovery) = &mut self.log_recovery else {
            let leader = self.leader.as_mut();
            self.log_recovery =
                leader.and_then(|leader| self.stall_monitor.poll(context, &self.consensus, leader));
            return;
        };
        let Some(result) = recovery.poll(context, &mut self.consensus) else { return };
        match recovery.initiator {
            Initiator::Operator(operator) => context.send_message(operator, Message::DisksAccepted(result)),
            Initiator::Leader { term, .. }
                if self.leader.as_ref().is_some_and(|leader| leader.term == term) =>
            {
                self.stall_monitor.finish_attempt(context, &recovery.request, result)
            }
            Initiator::Leader { .. } => {}
        }
        self.log_recovery = None;
    }

    fn describe_wait(&self) -> Option<String> {
        let (consensus, state) = (&self.consensus, self.consensus.applied());
        if consensus.get_leader().is_none() {
            return Some(health::describe_missing_leader(consensus));
        }
        let is_settled =
            !state.membership.is_joint() && consensus.log().durable_commit_index() >= state.membership_index;
        let detail = if consensus.is_recovering() {
            "catching up with the leader's log"
        } else if !state.membership.is_voter(consensus.raft_id()) {
            "waiting to become a voter"
        } else if !is_settled {
            "the set of voters is changing"
        } else {
            return None;
        };
        Some(detail.to_owned())
    }
}

/// The next poll allocates its window, because `advise_huge_pages` is not set when a node opens.
fn create_certifier() -> Certifier {
    Certifier::new(0, Default::default())
}

fn publish_map(context: &mut Context, state: &AppliedState) {
    if !state.is_awaiting_first_leader() {
        context.update_map(&state.map);
    }
}

impl RoleMachine for Sequencer {
    fn handle_message(&mut self, context: &mut Context, from: NodeId, message: Message) {
        match message {
            Message::Sequencer(message) => {
                self.consensus.handle_message(context, from, message);
                self.follow_consensus(context);
            }
            Message::RequestCommitNotices { feeds_storage } => {
                if feeds_storage {
                    self.consensus.record_storage_feeder(context, from);
                }
                self.publication.handle_notice_request(context, from)
            }
            Message::CommitNotice(notice) => {
                self.publication.handle_notice(context, &mut self.consensus, notice)
            }
            Message::LeaderState { term, state } => self.handover.received_state = Some((term, state)),
            Message::FindLeader => self.handle_leader_search(context, from),
            Message::FetchLog { .. } if self.consensus.applied().is_awaiting_first_leader() => {}
            Message::FetchLog { tag, request } => {
                // A subscriber that knows the leader fetches from it last.
                if self.leader.is_some() && matches!(request, FetchRequest::AfterIndex { .. }) {
                    self.announce_leader(context, from);
                }
                let stable_revision = self.consensus.stable_revision();
                self.consensus.log_mut().start_fetch(context, from, tag, request, stable_revision)
            }
            Message::GetStatus { tag } => {
                let mut status = health::build_cluster_status(context, &self.consensus, self.leader.as_ref());
                status.problems.extend(self.stall_monitor.describe_problem(context));
                context.send_message(from, Message::Status { tag, status: Box::new(status) });
            }
            Message::AcceptDisks(request) if self.leader.is_some() => {
                self.stall_monitor.handle_command(context, from, request)
            }
            Message::AcceptDisks(request) => {
                if self.consensus.get_leader().is_none() {
                    context.update_map(&request.map);
                }
                match &mut self.log_recovery {
                    // The operator waits for a reply from each sequencer, and only one gives a result.
                    _ if !self.consensus.can_accept_disks() => {
                        self.handle_message(context, from, Message::GetStatus { tag: 0 })
                    }
                    Some(recovery) => recovery.handle_repeated_request(context, from, &request),
                    None => {
                        self.log_recovery =
                            Some(LogRecovery::new(context, Initiator::Operator(from), request))
                    }
                }
            }
            Message::RecoveryReply { attempt_id, reply } => {
                if let Some(recovery) = &mut self.log_recovery {
                    recovery.handle_reply(context, from, attempt_id, reply);
                }
            }
            Message::Hint(HintMessage::Slices(hint)) => {
                hint_reports::handle_slices(context, self.consensus.log_mut(), from, hint)
            }
            // The recovery of a sealed log may drop what these have reported.
            Message::Hint(HintMessage::Held(_)) | Message::Durable(_) | Message::Synced(_)
                if self.consensus.applied().map.extension.is_log_sealed => {}
            Message::Hint(HintMessage::Held(ranges)) => {
                self.hint_copier.handle_report(context, self.consensus.log(), from, &ranges);
                match &mut self.leader {
                    Some(leader) => leader.hints.record_ranges(from, ranges),
                    None => _ = self.hint_ranges.insert(from, ranges),
                }
            }
            Message::Durable(_) | Message::Synced(_) => {
                let reports = self.report_expander.list_reports(context.map(), from, &message);
                self.handle_leader_message(context, from, Message::Durable(reports))
            }
            Message::CertifyKeys { .. } | Message::GetLogBounds if !self.consensus.is_leader() => {
                self.announce_leader(context, from)
            }
            Message::Certify { .. }
            | Message::CertifyKeys { .. }
            | Message::GetLogBounds
            | Message::Health { .. }
            | Message::Admin { .. }
            | Message::FromSubscriber(_) => self.handle_leader_message(context, from, message),
            _ => {}
        }
    }

    fn handle_disk_completion(&mut self, context: &mut Context, completion: DiskCompletion) {
        match completion.downcast::<Result<Completion>>() {
            Ok(result) => self.handle_log_completion(context, *result),
            Err(completion) => {
                let plan = completion.downcast::<Plan>().expect("a sequencer's other job returns a Plan");
                if let Some(leader) = &mut self.leader {
                    leader.finish_controller_run(context, &mut self.consensus, *plan);
                }
            }
        }
        self.follow_consensus(context);
    }

    fn handle_link_down(&mut self, _context: &mut Context, peer: NodeId) {
        self.consensus.handle_link_down(peer);
    }

    fn poll(&mut self, context: &mut Context) {
        if let Some(certifier) = &mut self.spare_certifier {
            certifier.grow_window(compute_window_entry_count(context), context.advise_huge_pages);
            certifier.prefault_window(self.consensus.applied().position.revision);
        }
        self.poll_log_recovery(context);
        self.consensus.poll(context);
        self.poll_stop(context);
        self.follow_consensus(context);
        if let Some(leader) = &mut self.leader {
            self.handover.poll_leader(context, leader);
            leader.poll(context, &mut self.consensus);
            self.publication.poll_leader(context, &self.consensus);
            self.map_sender.poll(context, &leader.health);
        } else {
            self.handover.poll_follower(context, &self.consensus);
            self.publication.poll_follower(context, &mut self.consensus);
        }
        self.publication.send_paced_replies(context);
        self.consensus.send_paced_appends(context);
        // The cluster's metrics add up the values of all sequencers.
        let jump = self.consensus.applied().map.extension.time_jump.filter(|_| self.consensus.is_leader());
        context.set_gauge("sequencer_unconfirmed_time_jump_s", jump.map_or(0, |jump| jump.size_ms() / 1_000));
        context.set_gauge(COMMIT_INDEX_GAUGE, self.consensus.applied().index());
        self.consensus.log_mut().start_write(context);
        self.consensus.log_mut().poll_retention(context);
        self.consensus.stamp_messages(context);
    }

    fn get_status(&self, _context: &Context) -> RoleStatus {
        let wait = self.describe_wait();
        RoleStatus {
            is_healthy: wait.is_none(),
            is_leader: self.leader.is_some(),
            revision: self.consensus.applied().position.revision,
            detail: wait.unwrap_or_default(),
        }
    }

    fn get_health_recipient(&self, _context: &Context) -> Option<NodeId> {
        self.consensus.get_leader()
    }
}
