//! Requests from a gateway to shard replicas and sequencers, repeated on another node until one answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkring_book::limits::MAX_WANT_COUNT;
use folkring_book::{OfferId, Revision, Slot};
use folkring_role::Context;
use folkring_wire::admin::AdminCommand;
use folkring_wire::batch::LogGeneration;
use folkring_wire::map::SlotSet;
use folkring_wire::query::{MAX_REPLY_WANT_COUNT, ShardQuery};
use folkring_wire::stream::FetchRequest;
use folkring_wire::version::Since;
use folkring_wire::{ClusterMap, Instant, Message, NodeId, Role, ShardId};

use crate::reply_window::{ReplyWindow, Reservation, WaitingQuery, WindowId, estimate_reply_bytes};

/// A node that failed a call is tried last for this many `read_attempt_timeout`s.
const AVOIDANCE_TIMEOUT_COUNT: u32 = 12;

#[derive(Clone)]
pub(crate) enum CallRequest {
    Query { revision: Revision, query: ShardQuery },
    Log { after_revision: Revision, with_controls: Option<Since<2>> },
    Status,
    Admin(AdminCommand),
}

#[derive(Clone, Copy)]
struct CallAttempt {
    node_id: NodeId,
    sent_at: Instant,
}

pub(crate) struct Call {
    pub(crate) read_id: u64,
    pub(crate) request: CallRequest,
    /// The last is the current one.
    attempts: Vec<CallAttempt>,
    candidate_count: usize,
    retry_at: Instant,
    /// The bytes that a query holds in a window of its shard.
    reservation: Option<Reservation>,
}

impl Call {
    pub(crate) fn has_tried_every_node(&self) -> bool {
        self.attempts.len() >= self.candidate_count
    }

    pub(crate) fn get_current_node(&self) -> NodeId {
        self.attempts.last().expect("a call has an attempt").node_id
    }

    /// Stops a repeated query on all replicas but `responder`, which would otherwise each finish a slow read.
    pub(crate) fn cancel_query(&self, context: &mut Context, tag: u64, responder: Option<NodeId>) {
        if self.attempts.len() > 1 && matches!(self.request, CallRequest::Query { .. }) {
            for node_id in BTreeSet::from_iter(self.attempts.iter().map(|attempt| attempt.node_id)) {
                if Some(node_id) != responder {
                    context.send_message(node_id, Message::CancelQuery { tag });
                }
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Calls {
    calls: BTreeMap<u64, Call>,
    windows: BTreeMap<WindowId, ReplyWindow>,
    /// The windows that have gained room or a waiting query since the last poll.
    changed_windows: Vec<WindowId>,
    /// Unanswered calls and waiting queries by read id.
    call_counts: BTreeMap<u64, usize>,
    last_tag: u64,
    avoided_until: BTreeMap<NodeId, Instant>,
    leader: Option<NodeId>,
    /// Of the last reply of a sequencer. The reply to each repetition of a call
    /// would delay the next call on a slow link, so an attempt waits twice this long.
    sequencer_latency: Duration,
    /// Of the last request to a sequencer or reply from one. `sequencer_latency` is outdated once twice its value has passed.
    sequencer_used_at: Instant,
    /// No call's `retry_at` is earlier.
    next_retry_at: Instant,
}

/// Splits a query by the current owners of its slots.
fn split_query(map: &ClusterMap, query: ShardQuery) -> Vec<(ShardId, ShardQuery)> {
    fn group_by_owner<T>(
        map: &ClusterMap,
        items: impl Iterator<Item = (Slot, T)>,
    ) -> BTreeMap<ShardId, Vec<T>> {
        let mut groups: BTreeMap<_, Vec<T>> = BTreeMap::new();
        items.for_each(|(slot, item)| groups.entry(map.get_slot_owner(slot)).or_default().push(item));
        groups
    }
    let split_offer_ids = |offer_ids: Vec<OfferId>, build_query: fn(Vec<OfferId>) -> ShardQuery| {
        let groups = group_by_owner(map, offer_ids.into_iter().map(|offer_id| (offer_id.slot(), offer_id)));
        groups.into_iter().map(|(shard_id, offer_ids)| (shard_id, build_query(offer_ids))).collect()
    };
    let split_slots = |slots: &SlotSet, build_query: &dyn Fn(SlotSet) -> ShardQuery| {
        let groups = group_by_owner(map, slots.iter().map(|slot| (slot, slot)));
        groups
            .into_iter()
            .map(|(shard_id, slots)| (shard_id, build_query(slots.into_iter().collect())))
            .collect()
    };
    match query {
        ShardQuery::Scan(scan) => vec![(map.get_slot_owner(scan.cursor.slot), query)],
        ShardQuery::Offers(offer_ids) => split_offer_ids(offer_ids, ShardQuery::Offers),
        ShardQuery::OffersWithoutWants(offer_ids) => {
            split_offer_ids(offer_ids, ShardQuery::OffersWithoutWants)
        }
        ShardQuery::Receipts { slots, after_revision, limit, includes_owner_fills } => {
            split_slots(&slots, &|slots| ShardQuery::Receipts {
                slots,
                after_revision,
                limit,
                includes_owner_fills,
            })
        }
        ShardQuery::ReceiptsAt { slots, revisions } => {
            split_slots(&slots, &|slots| ShardQuery::ReceiptsAt { slots, revisions: revisions.clone() })
        }
    }
}

impl Calls {
    pub(crate) fn start_call(&mut self, context: &mut Context, read_id: u64, request: CallRequest) {
        self.dispatch_request(context, read_id, request, &[], None, None);
    }

    /// Repeats a taken call whose reply was `TooManyWants`, in parts that cannot have that reply.
    pub(crate) fn split_lookup(&mut self, context: &mut Context, call: Call) {
        let CallRequest::Query { revision, query: ShardQuery::Offers(offer_ids) } = call.request else {
            unreachable!("only ShardQuery::Offers has the reply TooManyWants")
        };
        context.count_event("gateway_split_lookups");
        for part in offer_ids.chunks(MAX_REPLY_WANT_COUNT / MAX_WANT_COUNT) {
            let query = ShardQuery::Offers(part.to_vec());
            self.start_call(context, call.read_id, CallRequest::Query { revision, query });
        }
    }

    /// Repeats a taken call whose reply was `NeedsArchive`, when the window with `may_read_archive` admits it.
    pub(crate) fn defer_archive_query(&mut self, context: &mut Context, call: Call) {
        let mut reservation = call.reservation.expect("only a query has the reply NeedsArchive");
        reservation.window_id.may_read_archive = true;
        context.count_event("gateway_deferred_archive_queries");
        self.defer_query(call.read_id, call.request, reservation);
    }

    fn defer_query(&mut self, read_id: u64, request: CallRequest, reservation: Reservation) {
        let CallRequest::Query { revision, query } = request else {
            unreachable!("only a query has a reservation")
        };
        let window = self.windows.entry(reservation.window_id).or_default();
        window.defer_query(reservation.reply_bytes, WaitingQuery { read_id, revision, query });
        self.changed_windows.push(reservation.window_id);
        *self.call_counts.entry(read_id).or_default() += 1;
    }

    /// Prefers the window with `may_read_archive`, which saves a round trip, unless other queries wait for it. Returns
    /// whether the selected window has room.
    fn select_window(&mut self, Reservation { window_id, reply_bytes, .. }: &mut Reservation) -> bool {
        [true, false].into_iter().any(|may_read_archive| {
            window_id.may_read_archive = may_read_archive;
            let window = self.windows.entry(*window_id).or_default();
            window.has_room(*window_id, *reply_bytes) && !(may_read_archive && window.has_waiting_queries())
        })
    }

    pub(crate) fn has_calls(&self, read_id: u64) -> bool {
        self.call_counts.contains_key(&read_id)
    }

    /// A repeated call keeps its `previous_tag`, so that the first reply of any node completes it. Otherwise a call that
    /// takes longer than `read_attempt_timeout` everywhere, as in a busy archive or on a slow link, would only add load.
    ///
    /// A query that is repeated or has waited has a `granted_reservation`, which is valid while its shard is unchanged.
    fn dispatch_request(
        &mut self,
        context: &mut Context,
        read_id: u64,
        request: CallRequest,
        attempts: &[CallAttempt],
        previous_tag: Option<u64>,
        granted_reservation: Option<Reservation>,
    ) {
        let map = context.map().clone();
        let targeted_requests = match request {
            CallRequest::Query { revision, query } => split_query(&map, query)
                .into_iter()
                .map(|(shard_id, query)| {
                    let reservation = Some(Reservation {
                        window_id: WindowId { shard_id, may_read_archive: false },
                        reply_bytes: estimate_reply_bytes(&query, &context.settings),
                        exceeds_window: false,
                    });
                    (map.get_replicas(shard_id).to_vec(), reservation, CallRequest::Query { revision, query })
                })
                .collect(),
            request => vec![(map.list_nodes(Role::Sequencer).collect(), None, request)],
        };
        let kept_tag = previous_tag.filter(|_| targeted_requests.len() == 1);
        for (candidates, mut reservation, request) in targeted_requests {
            if let Some(reservation) = &mut reservation {
                let shard_id = reservation.window_id.shard_id;
                if let Some(granted) =
                    granted_reservation.filter(|granted| granted.window_id.shard_id == shard_id)
                {
                    *reservation = granted;
                } else if !self.select_window(reservation) {
                    context.count_event("gateway_deferred_queries");
                    self.defer_query(read_id, request, *reservation);
                    continue;
                }
            }
            let candidate_count = candidates.len();
            let node_id = self.select_node(context, candidates, &request, attempts);
            self.last_tag += 1;
            // Tags count down from the incarnation, because the log subscriber's count up from it.
            let tag = kept_tag.unwrap_or(context.incarnation.wrapping_sub(self.last_tag));
            let message = match request.clone() {
                CallRequest::Query { revision, query } => Message::Query {
                    tag,
                    generation: LogGeneration::from_map_version(map.version),
                    may_read_archive: reservation
                        .is_some_and(|reservation| reservation.window_id.may_read_archive),
                    revision,
                    query,
                },
                CallRequest::Log { after_revision, with_controls: None } => {
                    Message::FetchLog { tag, request: FetchRequest::AfterRevision(after_revision) }
                }
                CallRequest::Log { after_revision, with_controls: Some(since) } => {
                    Message::FetchLog { tag, request: FetchRequest::WithControls(since, after_revision) }
                }
                CallRequest::Status => Message::GetStatus { tag },
                CallRequest::Admin(command) => Message::Admin { tag, command },
            };
            context.send_message(node_id, message);
            let settings = &context.settings;
            let mut timeout = settings.read_attempt_timeout() * (1 + attempts.len() / candidate_count) as u32;
            if reservation.is_none() {
                let used_at = std::mem::replace(&mut self.sequencer_used_at, context.now);
                if attempts.is_empty() && context.now > used_at + 2 * self.sequencer_latency {
                    self.sequencer_latency = Duration::ZERO;
                }
                timeout = timeout.max(settings.request_timeout().min(2 * self.sequencer_latency));
            }
            let retry_at = context.now + timeout;
            let attempts = [attempts, &[CallAttempt { node_id, sent_at: context.now }]].concat();
            self.insert_call(
                tag,
                Call { read_id, request, attempts, candidate_count, retry_at, reservation },
            );
        }
    }

    fn select_node(
        &self,
        context: &Context,
        mut candidates: Vec<NodeId>,
        request: &CallRequest,
        attempts: &[CallAttempt],
    ) -> NodeId {
        let rotation = context.node_id.0 as usize % candidates.len();
        candidates.rotate_left(rotation);
        let needs_leader = matches!(request, CallRequest::Status | CallRequest::Admin(_));
        let compute_cost = |node_id: &NodeId| {
            let is_avoided = self.avoided_until.get(node_id).is_some_and(|&time| context.now < time);
            let attempt_count = attempts.iter().filter(|attempt| attempt.node_id == *node_id).count();
            (attempt_count, is_avoided, (self.leader == Some(*node_id)) != needs_leader)
        };
        candidates.into_iter().min_by_key(compute_cost).expect("a call has a candidate node")
    }

    pub(crate) fn insert_call(&mut self, tag: u64, call: Call) {
        *self.call_counts.entry(call.read_id).or_default() += 1;
        self.next_retry_at = self.next_retry_at.min(call.retry_at);
        if let Some(reservation) = call.reservation {
            self.windows.entry(reservation.window_id).or_default().add_reservation(reservation);
        }
        self.calls.insert(tag, call);
    }

    pub(crate) fn take_call(&mut self, tag: u64) -> Option<Call> {
        let call = self.calls.remove(&tag)?;
        if let Some(reservation) = call.reservation {
            self.windows.entry(reservation.window_id).or_default().release_reservation(reservation);
            self.changed_windows.push(reservation.window_id);
        }
        self.decrement_call_count(call.read_id);
        Some(call)
    }

    fn decrement_call_count(&mut self, read_id: u64) {
        let call_count = self.call_counts.get_mut(&read_id).expect("every call is counted");
        *call_count -= 1;
        if *call_count == 0 {
            self.call_counts.remove(&read_id);
        }
    }

    /// Drops the waiting queries for which `is_read_open` is false.
    pub(crate) fn drop_waiting_queries(&mut self, is_read_open: impl Fn(u64) -> bool) {
        let windows = self.windows.values_mut();
        for read_id in Vec::from_iter(windows.flat_map(|window| window.remove_closed_reads(&is_read_open))) {
            self.decrement_call_count(read_id);
        }
    }

    /// Repeats a taken call on the next node: at once until every node has failed, and then with a delay.
    pub(crate) fn retry_call(&mut self, context: &Context, tag: u64, mut call: Call) {
        let delay = context.settings.read_attempt_timeout() / 8 * u32::from(call.has_tried_every_node());
        call.retry_at = call.retry_at.min(context.now + delay);
        self.insert_call(tag, call);
    }

    /// Repeats the calls that wait for `node_id` and match `filter`.
    pub(crate) fn retry_calls_to(
        &mut self,
        context: &Context,
        node_id: NodeId,
        filter: impl Fn(&CallRequest) -> bool,
    ) {
        let matching =
            self.calls.iter().filter(|(_, call)| call.get_current_node() == node_id && filter(&call.request));
        for tag in matching.map(|(&tag, _)| tag).collect::<Vec<_>>() {
            let call = self.take_call(tag).expect("tag names a call");
            self.retry_call(context, tag, call);
        }
    }

    pub(crate) fn record_reply(&mut self, context: &Context, call: &Call, from: NodeId) {
        // A log server answers in place of the sequencer that has read orders.
        let is_answered =
            |attempt: &&CallAttempt| attempt.node_id == from || context.map().get_stripe_of(from).is_some();
        if call.reservation.is_none()
            && let Some(attempt) = call.attempts.iter().find(is_answered)
        {
            self.sequencer_latency = context.now.duration_since(attempt.sent_at);
            self.sequencer_used_at = context.now;
        }
    }

    pub(crate) fn set_leader(&mut self, leader: NodeId) {
        self.leader = Some(leader);
        self.avoided_until.remove(&leader);
    }

    /// Sends the calls that are due or no longer wait, and drops those for which `is_read_open` is false.
    pub(crate) fn poll(&mut self, context: &mut Context, is_read_open: impl Fn(u64) -> bool) {
        self.repeat_due_calls(context, &is_read_open);
        while let Some(window_id) = self.changed_windows.pop() {
            while let Some((WaitingQuery { read_id, revision, query }, reservation)) =
                self.windows.get_mut(&window_id).and_then(|window| window.take_ready_query(window_id))
            {
                self.decrement_call_count(read_id);
                if is_read_open(read_id) {
                    let request = CallRequest::Query { revision, query };
                    self.dispatch_request(context, read_id, request, &[], None, Some(reservation));
                }
            }
        }
        context.request_poll(self.next_retry_at);
    }

    fn repeat_due_calls(&mut self, context: &mut Context, is_read_open: impl Fn(u64) -> bool) {
        if !context.is_due(self.next_retry_at) {
            return;
        }
        let due_calls = self.calls.iter().filter(|(_, call)| context.now >= call.retry_at);
        for tag in due_calls.map(|(&tag, _)| tag).collect::<Vec<_>>() {
            let call = self.take_call(tag).expect("tag names a call");
            let avoided_until =
                context.now + context.settings.read_attempt_timeout() * AVOIDANCE_TIMEOUT_COUNT;
            self.avoided_until.insert(call.get_current_node(), avoided_until);
            if is_read_open(call.read_id) {
                context.count_event("gateway_read_retries");
                self.dispatch_request(
                    context,
                    call.read_id,
                    call.request,
                    &call.attempts,
                    Some(tag),
                    call.reservation,
                );
            } else {
                call.cancel_query(context, tag, None);
            }
        }
        self.next_retry_at = self.calls.values().map(|call| call.retry_at).min().unwrap_or(Instant::NEVER);
    }
}
