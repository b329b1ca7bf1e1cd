//! Sends candidate batches to the leader and tracks them until their verdicts arrive.

mod bodies;

use std::collections::BTreeMap;
use std::sync::Arc;

use folkring_book::Rejection;
use folkring_flow::CreditDivider;
use folkring_role::Context;
use folkring_stream::LeaderTracker;
use folkring_wire::batch::Position;
use folkring_wire::certification::{CandidateCursor, VerdictBatch};
use folkring_wire::order::BodyHeader;
use folkring_wire::validation::BatchName;
use folkring_wire::{ClusterMap, Instant, NodeId};

use self::bodies::{BodySender, build_certify};
use crate::allocate_batch_name;
use crate::candidate::CandidateEncoder;
use crate::pool::RequestPool;
use crate::request::Request;
use crate::rivals::Rivals;
use crate::waiting::WaitingRequests;

const MAX_BATCH_BYTES: usize = 256 << 10;
/// Bounds the search for a rival while the leader does not answer.
const MAX_SEARCHED_BATCH_COUNT: usize = 8;

pub(crate) struct Batch {
    /// One per candidate.
    pub(crate) writers: WaitingRequests,
    /// The batch was sent, and has been abandoned.
    pub(crate) may_have_committed: bool,
    /// Set when the batch is sent. The verdicts follow from them and the leader's outcomes.
    pub(crate) candidates: bytes::Bytes,
    /// Of each candidate.
    pub(crate) cursors: Vec<CandidateCursor>,
    /// Requests that only need the commit revision.
    pub(crate) readers: Vec<Request>,
    pub(crate) rivals: Rivals,
    /// When the first request was added, and later when the batch was sent.
    pub(crate) time: Instant,
    /// The map when the first request was added. Every writer has passed its revocations, and if the leader answers
    /// the batch, no later revocation was acknowledged before any of the requests arrived.
    pub(crate) map: Arc<ClusterMap>,
}

#[derive(Default)]
pub(crate) struct Submitter {
    leader: LeaderTracker,
    last_heard: Option<Instant>,
    /// When the first batch after `last_heard` was sent.
    awaited_since: Option<Instant>,
    encoder: CandidateEncoder,
    /// The distinct positions at which the open batch was validated.
    positions: Vec<Position>,
    open_batch: Option<Batch>,
    sent_batches: BTreeMap<BatchName, Batch>,
    last_sequence: u64,
    pub(crate) bodies: BodySender,
    /// The label of the next batch.
    pub(crate) tick: folkring_wire::Tick,
    /// The demands of the gateways, which each batch passes on.
    pub(crate) divider: CreditDivider,
    /// Batches that will get no verdict. Their requests start again.
    pub(crate) abandoned: Vec<Batch>,
}

impl Submitter {
    /// The leader, if it has answered recently.
    pub(crate) fn get_responsive_leader(&self, context: &Context) -> Option<NodeId> {
        self.leader.leader().filter(|_| {
            self.last_heard.is_some_and(|time| context.now < time + context.settings.health_timeout())
        })
    }

    /// The limit is below the silence after which a gateway probes its paths.
    pub(crate) fn has_prompt_leader(&self, context: &Context) -> bool {
        self.get_responsive_leader(context).is_some()
            && self.awaited_since.is_none_or(|time| context.now < time + context.settings.proxy_timeout() / 3)
    }

    /// The resulting search makes the followers test their own connections to the leader.
    pub(crate) fn handle_link_down(&mut self, peer: NodeId) {
        self.last_heard.take_if(|_| self.leader.leader() == Some(peer));
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.open_batch.is_none() && self.sent_batches.is_empty()
    }

    pub(crate) fn count_writers(&self) -> usize {
        self.sent_batches.values().chain(&self.open_batch).map(|batch| batch.writers.len()).sum()
    }

    /// When the open batch got its first request.
    pub(crate) fn get_opening_time(&self) -> Option<Instant> {
        self.open_batch.as_ref().map(|batch| batch.time)
    }

    /// Whether the proxy's only work for the leader is to read the commit revision or the durability.
    pub(crate) fn has_only_readers(&self) -> bool {
        self.sent_batches.is_empty() && self.open_batch.as_ref().is_some_and(|batch| batch.writers.is_empty())
    }

    pub(crate) fn open_batch(&mut self, context: &Context) -> &mut Batch {
        self.open_batch.get_or_insert_with(|| {
            let previous = self.sent_batches.values().next_back();
            let mut rivals = Rivals::default();
            rivals.loop_hashes.reserve(previous.map_or(0, |batch| batch.rivals.loop_hashes.len()));
            Batch {
                writers: previous.map_or_else(WaitingRequests::with_observations, |batch| {
                    batch.writers.create_successor()
                }),
                may_have_committed: false,
                candidates: Default::default(),
                cursors: Vec::with_capacity(previous.map_or(0, |batch| batch.cursors.len() * 5 / 4)),
                readers: Vec::new(),
                rivals,
                time: context.now,
                map: context.map().clone(),
            }
        })
    }

    pub(crate) fn add_candidate_or_rival(
        &mut self,
        context: &mut Context,
        pool: &mut RequestPool,
        mut request: Request,
    ) {
        if let Some(hash) = request.compute_loop_hash().filter(|_| !request.has_awaited_rival) {
            let batches = self.open_batch.iter_mut().chain(self.sent_batches.values_mut().rev());
            if let Some(batch) =
                batches.take(MAX_SEARCHED_BATCH_COUNT).find(|batch| batch.rivals.loop_hashes.contains(&hash))
            {
                request.has_awaited_rival = true;
                return batch.rivals.requests.push(request);
            }
            self.open_batch(context).rivals.loop_hashes.insert(hash);
        }
        self.add_candidate(context, pool, request, None);
    }

    /// Adds the request's candidate, or its `rejection` with whether that is permanent.
    pub(crate) fn add_candidate(
        &mut self,
        context: &mut Context,
        pool: &mut RequestPool,
        request: Request,
        rejection: Option<(Rejection, bool)>,
    ) {
        let cursor = self.encoder.candidates.get_cursor();
        match rejection {
            Some((rejection, is_permanent)) => {
                self.encoder.append_rejection(&context.settings, &request, rejection, is_permanent)
            }
            None => self.encoder.append_request(&context.settings, &request),
        }
        for position in &request.positions {
            if !self.positions.contains(position) {
                self.positions.push(*position);
            }
        }
        let batch = self.open_batch(context);
        batch.writers.push_request(pool, request);
        batch.cursors.push(cursor);
        if self.encoder.candidates.byte_count() >= MAX_BATCH_BYTES {
            self.send_batch(context);
        }
    }

    /// Without a known leader the batch only waits, until an announcement or a timeout abandons it.
    pub(crate) fn send_batch(&mut self, context: &mut Context) {
        let Some(batch) = self.open_batch.take() else { return };
        let name = allocate_batch_name(context, &mut self.last_sequence);
        context.count_event("proxy_batches");
        let candidates = self.encoder.candidates.take_bytes();
        let positions = std::mem::take(&mut self.positions);
        if let Some(leader) = self.leader.leader() {
            let header = BodyHeader {
                batch_name: name,
                term: self.leader.term(),
                tick: self.tick,
                map_version: batch.map.version,
                positions,
                demand: self.divider.take_demand(context.now),
            };
            if !self.bodies.try_send_body(context, leader, &header, &candidates) {
                context.send_message(leader, build_certify(header, candidates.clone()));
            }
        }
        self.awaited_since.get_or_insert(context.now);
        self.sent_batches.insert(name, Batch { time: context.now, candidates, ..batch });
    }

    pub(crate) fn observe_leader(&mut self, context: &mut Context, from: NodeId, term: u64, leader: NodeId) {
        let was_sent = self.leader.leader().is_some();
        if self.leader.observe_leader(term, leader) {
            for (name, batch) in std::mem::take(&mut self.sent_batches) {
                self.abandon_batch(context, name, batch, was_sent);
            }
        }
        if self.leader.leader() == Some(from) {
            (self.last_heard, self.awaited_since) = (Some(context.now), None);
        }
    }

    /// Its requests start again.
    pub(crate) fn abandon_open_batch(&mut self) {
        self.encoder.candidates.take_bytes();
        self.positions.clear();
        self.abandoned.extend(self.open_batch.take());
    }

    /// `from` is the leader or a carrier. Returns the leader, which is the current one if a batch still awaits `reply`.
    pub(crate) fn record_reply(&mut self, context: &Context, from: NodeId, reply: &VerdictBatch) -> NodeId {
        self.bodies.handle_verdicts(context, from, reply);
        if self.sent_batches.contains_key(&reply.name) {
            self.bodies.record_commit_index(context, reply.commit_index);
        }
        self.leader.leader().unwrap_or(from)
    }

    pub(crate) fn take_batch(&mut self, name: BatchName) -> Option<Batch> {
        self.sent_batches.remove(&name)
    }

    pub(crate) fn handle_refusal(&mut self, context: &Context, from: NodeId, name: BatchName) {
        self.bodies.handle_refusal(context, from, name);
        self.abandoned.extend(self.sent_batches.remove(&name));
    }

    fn abandon_batch(&mut self, context: &mut Context, name: BatchName, mut batch: Batch, was_sent: bool) {
        self.bodies.abandon_body(name);
        context.count_event("proxy_abandoned_batches");
        batch.may_have_committed = was_sent;
        self.abandoned.push(batch);
    }

    pub(crate) fn poll(&mut self, context: &mut Context) {
        while let Some(oldest) = self.sent_batches.first_entry()
            && context.is_due(oldest.get().time + context.settings.certify_timeout())
        {
            let (name, batch) = oldest.remove_entry();
            self.abandon_batch(context, name, batch, self.leader.leader().is_some());
        }
        self.bodies.poll(context, !self.sent_batches.is_empty());
        let search_at = self.last_heard.map_or(context.now, |last_heard| {
            // This also applies under load, because a batch can be abandoned before its `stream_timeout`.
            let silence_deadline = last_heard + context.settings.health_timeout() / 2;
            self.sent_batches.first_key_value().map_or(silence_deadline, |(_, oldest)| {
                silence_deadline.min(last_heard.max(oldest.time) + context.settings.stream_timeout())
            })
        });
        if context.is_due(search_at) {
            self.leader.search_leader(context);
        }
    }
}
