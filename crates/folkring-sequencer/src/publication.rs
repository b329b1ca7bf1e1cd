//! Publishes the log, from the leader or from a follower: committed entries to all, and the tail to machine logs.
//!
//! A follower already holds each entry, so in a large cluster the zones subscribe to followers. Under load they learn
//! of a commit from the next append, and otherwise from a [`CommitNotice`], which also serves as the heartbeat. A
//! follower that lags or hears no leader stays silent, like a relay. See `journal/log-distribution.md`.

use std::collections::BTreeMap;

use folkring_book::Revision;
use folkring_consensus::Consensus;
use folkring_flow::PacedReads;
use folkring_role::{Context, Pacer};
use folkring_stream::{Publisher, ReportAggregator};
use folkring_wire::batch::Position;
use folkring_wire::map::LogSource;
use folkring_wire::sequencer::entry::AppliedState;
use folkring_wire::sequencer::message::CommitNotice;
use folkring_wire::stream::{FetchReply, SubscriberMessage};
use folkring_wire::stripe::{JoinRequest, StripeMessage};
use folkring_wire::{Instant, Message, NodeId};

/// An entry of this size takes several packets, so the notice of its commit adds little and does not wait for the next one.
const MIN_NOTIFIED_ENTRY_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(crate) struct Publication {
    /// Every sequencer fills the buffer, so that subscribers resume from memory after a failover.
    publisher: Publisher,
    /// The state after the last entry of the publisher's tail.
    tail_state: AppliedState,
    /// The reads that were forwarded to log servers.
    join_count: usize,
    fetch_replies: PacedReads<(NodeId, Message)>,

    // The leader's state.
    heartbeat_pacer: Pacer,
    /// When each follower last requested notices.
    notice_requests: BTreeMap<NodeId, Instant>,
    /// The commit index of the last notice or append, and when the last notice was sent.
    last_notice: (u64, Instant),
    notified_stable_revision: Revision,
    /// Until this time another append is expected, which will carry the commit index.
    busy_until: Instant,

    // A follower's state.
    pub reports: ReportAggregator,
    request_pacer: Pacer,
    /// The term and the `feeds_storage` of the last request.
    last_request: (u64, bool),
    /// The newest notice, until its entry has arrived.
    pending_notice: Option<CommitNotice>,
    current_until: Instant,
}

/// Whether a follower handles `message` because `node_id` may subscribe to it. It then also forwards that node's reports.
pub(crate) fn is_served_by_followers(context: &Context, node_id: NodeId, message: &Message) -> bool {
    let is_for_source =
        matches!(message, Message::FromSubscriber(_) | Message::Health { .. } | Message::Durable(_));
    let is_follower = |source: &LogSource| matches!(source, LogSource::Follower(_));
    context.map().nodes.get(&node_id).is_some_and(|spec| {
        spec.log_sources.iter().any(is_follower) || is_for_source && spec.has_fallback_source()
    })
}

impl Publication {
    pub fn append_committed_batches(&mut self, context: &mut Context, consensus: &mut Consensus) {
        for batch in consensus.drain_committed_batches() {
            context.background_budget.observe_batch(context.now, &batch);
            self.publisher.append_batch(context, batch);
        }
    }

    /// Writes wait for the entries that are not stable, such as a witness's hints, so only a reply with older ones is paced.
    pub fn send_fetch_reply(
        &mut self,
        context: &mut Context,
        consensus: &Consensus,
        to: NodeId,
        tag: u64,
        reply: FetchReply,
    ) {
        let batches = if let FetchReply::Batches(batches) = &reply { &batches[..] } else { &[] };
        let is_old =
            batches.first().is_some_and(|first| first.position.revision <= consensus.stable_revision());
        let (byte_count, message) =
            (batches.iter().map(|batch| batch.count_bytes()).sum(), Message::FetchedLog { tag, reply });
        if !is_old {
            context.send_message(to, message);
        } else if !self.fetch_replies.try_push(byte_count, (to, message)) {
            context.count_event("sequencer_fetches_dropped");
        }
    }

    pub fn send_paced_replies(&mut self, context: &mut Context) {
        while let Some((to, message)) = self.fetch_replies.take_due_read(context) {
            context.send_message(to, message);
        }
    }

    pub fn clear_subscriptions(&mut self) {
        self.publisher.clear_subscriptions();
    }

    pub fn handle_subscriber_message(&mut self, context: &Context, from: NodeId, message: SubscriberMessage) {
        self.publisher.handle_message(context, from, message);
    }

    pub fn handle_notice_request(&mut self, context: &Context, follower: NodeId) {
        self.notice_requests.insert(follower, context.now);
    }

    /// The reads rotate over the log servers that follow this sequencer, because those are known to run.
    pub fn forward_to_log_server(&mut self, context: &mut Context, request: JoinRequest) {
        let mut servers = Vec::from_iter(self.publisher.list_log_servers(context));
        if servers.is_empty() {
            servers.extend(context.map().wide().stripes.values().flat_map(|stripe| stripe.servers));
        }
        self.join_count += 1;
        if let Some(index) = self.join_count.checked_rem(servers.len()) {
            context.send_message(servers[index], Message::Stripe(StripeMessage::JoinLog(request)));
        } else if let Some(last) = request.entries.last() {
            let reply = FetchReply::Truncated { oldest: last.position };
            context.send_message(request.requester, Message::FetchedLog { tag: request.tag, reply });
        }
    }

    pub fn is_in_tail(&self, position: Position) -> bool {
        self.publisher.tail.contains(position)
    }

    /// Adds the new entries to the tail, and returns whether there were any. This sequencer must have committed an entry
    /// of the current term, so that all later entries are from the current leader.
    fn extend_tail(&mut self, consensus: &Consensus) -> bool {
        let (log, applied, tail) = (consensus.log(), consensus.applied(), &mut self.publisher.tail);
        assert_eq!(applied.term, consensus.term(), "a tail follows a committed entry of its term");
        if tail.terms().last_index < applied.index() {
            tail.update_terms(log.get_committed_terms());
        }
        tail.clear_unless_following(applied.position);
        let next_index = applied.index() + tail.batches().len() as u64 + 1;
        if next_index > log.get_last_index() {
            return false;
        }
        if tail.batches().is_empty() {
            self.tail_state = applied.clone();
        }
        for entry in log.list_cached_entries(next_index).expect("unapplied entries are cached") {
            tail.append_batch(applied.position, self.tail_state.apply_entry(entry, entry.decode_header()));
        }
        true
    }

    pub fn handle_notice(&mut self, context: &mut Context, consensus: &mut Consensus, notice: CommitNotice) {
        let is_from_leader =
            (notice.epoch, notice.term) == (consensus.applied().position.revision.epoch(), consensus.term());
        if is_from_leader {
            context.tick_clock.record_sample(context.now, notice.clock);
            consensus.record_stable_revision(notice.stable_revision);
            self.pending_notice = Some(notice);
        }
    }

    /// The leader must have committed an entry of its term.
    pub fn poll_leader(&mut self, context: &mut Context, consensus: &Consensus) {
        let heartbeat_interval = context.settings.stream_heartbeat();
        let is_heartbeat_due = self.heartbeat_pacer.poll_periodic(context, heartbeat_interval);
        if is_heartbeat_due {
            self.publisher.request_heartbeat();
        }
        if self.extend_tail(consensus) {
            self.last_notice.0 = consensus.applied().index();
            let last = self.publisher.tail.batches().back();
            if last.is_some_and(|last| last.count_bytes() >= MIN_NOTIFIED_ENTRY_BYTES) {
                self.busy_until = context.now;
            } else if last.is_some_and(|last| last.has_several_transactions()) {
                self.busy_until = context.now + context.get_tick_length() * 3 / 2;
            }
        }
        let is_busy = !context.is_due(self.busy_until);
        let stable_revision = consensus.stable_revision();
        (self.publisher.defers_confirmations, self.publisher.stable_revision) = (is_busy, stable_revision);
        self.publisher.poll(context);

        let (state, (notified_index, notified_at)) = (consensus.applied(), self.last_notice);
        let is_quiet = context.now >= notified_at + heartbeat_interval / 2;
        let is_unchanged =
            (state.index(), stable_revision) == (notified_index, self.notified_stable_revision);
        if (is_busy || is_unchanged) && !(is_heartbeat_due && is_quiet) {
            return;
        }
        (self.last_notice, self.notified_stable_revision) = ((state.index(), context.now), stable_revision);
        let notice = CommitNotice {
            epoch: state.position.revision.epoch(),
            term: state.term,
            index: state.index(),
            clock: context.tick_clock.create_sample(context.now),
            stable_revision,
        };
        let expiry = context.settings.stream_timeout() * 4;
        self.notice_requests.retain(|_, requested_at| context.now < *requested_at + expiry);
        for &follower in self.notice_requests.keys() {
            context.send_message(follower, Message::CommitNotice(notice));
        }
    }

    pub fn poll_follower(&mut self, context: &mut Context, consensus: &mut Consensus) {
        let is_applied = |notice: &mut CommitNotice| consensus.try_commit(context, notice.index, notice.term);
        if self.pending_notice.take_if(is_applied).is_some() {
            self.append_committed_batches(context, consensus);
            self.current_until = context.now + context.settings.stream_heartbeat() * 2;
            self.publisher.request_heartbeat();
        }
        if context.now < self.current_until && consensus.applied().term == consensus.term() {
            self.extend_tail(consensus);
            self.publisher.defers_confirmations = false;
            self.publisher.stable_revision = consensus.stable_revision();
            self.publisher.poll(context);
        }
        let leader = consensus.get_leader().filter(|&leader| leader != context.node_id);
        if let Some(leader) = leader
            && let Some(reports) = self.reports.take_due_reports(context)
        {
            context.send_message(leader, Message::Durable(reports));
        }
        if let Some(leader) = leader.filter(|_| self.publisher.has_subscriptions()) {
            let is_renewal_due = self.request_pacer.poll_periodic(context, context.settings.stream_timeout());
            let feeds_storage = self.publisher.has_machine_logs();
            if is_renewal_due || self.last_request != (consensus.term(), feeds_storage) {
                self.last_request = (consensus.term(), feeds_storage);
                context.send_message(leader, Message::RequestCommitNotices { feeds_storage });
            }
        }
    }
}
