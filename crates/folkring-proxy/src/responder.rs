//! The only way out of the proxy. It holds every `COMMITTED` result, first or repeated, until a majority of each touched shard
//! has synced it and its dependency is [stable](Durability). It holds a rejection, a dry run's result or a read's revision
//! until every transaction that it shows is stable.

use std::collections::BTreeMap;
use std::time::Duration;

use folkring_book::{Commit, Effect, Operation, Refusal, Revision, Slot, WriteResult};
use folkring_role::{Context, Pacer};
use folkring_wire::certification::Durability;
use folkring_wire::codec::{append_value, append_varints};
use folkring_wire::credit::Grant;
use folkring_wire::message::Origin;
use folkring_wire::task::{Response, Task, append_response};
use folkring_wire::{ClusterMap, Instant, Message, NodeId, Stage, StageTimes};

use crate::pool::RequestPool;
use crate::request::{Observation, Request};

const MAX_MESSAGE_BYTES: usize = 1 << 20;

fn find_observed_version(request: &Request) -> Revision {
    request.observations.iter().map(Observation::get_version).max().unwrap_or_default()
}

/// A recovery of the log keeps `commit` if this revision is stable. It is at least the recovery's `compute_dependency`.
fn compute_dependency(request: &Request, commit: &Commit) -> Revision {
    match (&request.task, &commit.effect) {
        (_, Effect::Receipt(receipt)) => {
            receipt.fills.iter().map(|fill| fill.version).max().unwrap_or_default()
        }
        (Task::Write(write), _) if matches!(write.request.operation, Operation::Post(_)) => Revision(0),
        (_, Effect::Offer(offer) | Effect::Put(_, offer))
            if request.has_replaced_observed_version
                && offer.version == commit.revision
                && offer.offer_id.post_revision() < commit.revision =>
        {
            find_observed_version(request)
        }
        _ => commit.revision,
    }
}

#[derive(Default)]
pub(crate) struct Responder {
    /// Durable revisions by shard, with the map whose slot owners they refer to.
    durability: Option<(std::sync::Arc<ClusterMap>, Vec<Revision>)>,
    pub(crate) stable_revision: Revision,
    held: Vec<(Request, Response)>,
    /// Since when results have been held without any being released.
    waiting_since: Option<Instant>,
    timeout_pacer: Pacer,
    /// Encoded `TimedResponse`s, and the stage times of the last one.
    buffers: BTreeMap<Origin, (Vec<u8>, StageTimes)>,
    /// The last `sequence` by gateway.
    sequences: BTreeMap<NodeId, u64>,
    /// The capacity of a new buffer, which follows the last messages.
    buffer_bytes: usize,
    send_at: Option<Instant>,
    /// The grant for each gateway.
    pub(crate) grant: Option<Grant>,
    pub(crate) pool: RequestPool,
}

impl Responder {
    pub(crate) fn is_holding_results(&self) -> bool {
        !self.held.is_empty()
    }

    pub(crate) fn take_held_requests(&mut self) -> Vec<Request> {
        self.held.drain(..).map(|(request, _)| request).collect()
    }

    /// Each poll adds a log entry that a lagging shard must also apply, so the interval grows with the wait.
    pub(crate) fn compute_durability_poll_interval(&self, context: &Context) -> Duration {
        let waited = context.now.duration_since(self.waiting_since.unwrap_or(context.now));
        (waited / 8).min(context.settings.stream_heartbeat()).max(context.get_min_hedge_delay())
    }

    pub(crate) fn update_durability(&mut self, context: &mut Context, durability: Durability) {
        self.send_at = Some(context.now);
        self.stable_revision = self.stable_revision.max(durability.stable_revision);
        if durability.map_version == context.map().version {
            self.durability = Some((context.map().clone(), durability.shard_revisions));
        }
        for (request, response) in std::mem::take(&mut self.held) {
            self.respond(context, request, response);
        }
        if !self.is_holding_results() {
            self.waiting_since = None;
        }
    }

    fn get_durable_revision(&self, slot: Slot) -> Revision {
        let Some((map, shard_revisions)) = &self.durability else { return Revision(0) };
        shard_revisions.get(map.get_slot_owner(slot).index()).copied().unwrap_or_default()
    }

    fn is_durable(&self, task: &Task, commit: &Commit) -> bool {
        let id_slot = match task {
            Task::Write(write) => write.digest.key.slot,
            Task::LookUpResult(key) => key.slot,
            Task::ReadRevision
            | Task::ReadRevocationVersion
            | Task::Expire(_)
            | Task::LookUpKey(_)
            | Task::CancelSuspendedOffers(..) => {
                unreachable!("only a request with an id has a commit")
            }
        };
        // A trader's offers are in the slot of the request id.
        let fills = if let Effect::Receipt(receipt) = &commit.effect { &receipt.fills[..] } else { &[] };
        let mut slots = fills.iter().map(|fill| fill.offer_id.slot()).chain([id_slot]);
        slots.all(|slot| self.get_durable_revision(slot) >= commit.revision)
    }

    /// Whether the offers and the id of `request` are stable as far as they can have caused its result.
    fn has_stable_inputs(&self, request: &Request) -> bool {
        find_observed_version(request).max(request.rejected_at.unwrap_or_default()) <= self.stable_revision
    }

    fn can_release(&self, request: &Request, response: &Response) -> bool {
        match response {
            Response::Write(WriteResult::Committed(commit)) => {
                self.is_durable(&request.task, commit)
                    && (commit.revision <= self.stable_revision
                        || compute_dependency(request, commit) <= self.stable_revision)
            }
            Response::Write(
                WriteResult::Rejected(_) | WriteResult::Valid { .. } | WriteResult::ValidPut { .. },
            ) => self.has_stable_inputs(request),
            Response::Revision { commit_revision: revision, .. } | Response::Key { revision, .. } => {
                *revision <= self.stable_revision
            }
            Response::Write(WriteResult::Refused(_) | WriteResult::Unknown(_))
            | Response::ResultNotFound
            | Response::MemberResumed(_)
            | Response::TooManyWants { .. } => true,
        }
    }

    pub(crate) fn respond(&mut self, context: &mut Context, mut request: Request, response: Response) {
        if !self.can_release(&request, &response) {
            // The leader may have logged its rejection under the request id.
            request.may_have_committed |= request.rejected_at.is_some()
                || matches!(response, Response::Write(WriteResult::Committed(_)));
            self.waiting_since.get_or_insert(context.now);
            return self.held.push((request, response));
        }
        let mut last_stage = Stage::Validation;
        if matches!(response, Response::Write(WriteResult::Committed(_))) {
            (self.waiting_since, last_stage) = (None, Stage::Durability);
        }
        let Some((origin, ticket)) = request.reply_to else { return };
        self.send_at.get_or_insert(context.now + context.get_tick_length());
        let (buffer, last_times) = self
            .buffers
            .entry(origin)
            .or_insert_with(|| (Vec::with_capacity(self.buffer_bytes), StageTimes::default()));
        let mut stage_times = request.stage_times;
        stage_times.assign_remainder(last_stage, context.now.duration_since(request.arrived_at));
        let is_repeated = std::mem::replace(last_times, stage_times) == stage_times;
        append_varints(buffer, [ticket]);
        match is_repeated {
            true => buffer.push(0),
            false => append_value(buffer, &Some(stage_times)),
        }
        append_response(buffer, &response);
        self.pool.release_request(request);
        if buffer.len() >= MAX_MESSAGE_BYTES {
            self.send_buffers(context);
        }
    }

    /// An empty `Responses` tells a gateway that results wait for the shards, as they would at any proxy.
    pub(crate) fn report_held_results(&mut self, context: &mut Context, origin: Origin) {
        let min_wait = context.settings.proxy_timeout() / 3;
        if self.is_holding_results() && self.waiting_since.is_some_and(|since| context.now > since + min_wait)
        {
            let sequence = self.advance_sequence(origin);
            let message =
                Message::Responses { origin, sequence, grant: self.grant, responses: Default::default() };
            context.send_message(origin.gateway, message);
        }
    }

    pub(crate) fn advance_sequence(&mut self, origin: Origin) -> u64 {
        let sequence = self.sequences.entry(origin.gateway).or_default();
        *sequence += 1;
        *sequence
    }

    fn send_buffers(&mut self, context: &mut Context) {
        self.send_at = None;
        for (origin, (buffer, _)) in std::mem::take(&mut self.buffers) {
            self.buffer_bytes = (buffer.len() * 5 / 4).max(self.buffer_bytes * 7 / 8);
            let sequence = self.advance_sequence(origin);
            context.send_message(
                origin.gateway,
                Message::Responses { origin, sequence, grant: self.grant, responses: buffer.into() },
            );
        }
    }

    /// While `expects_verdicts`, early responses wait up to one interval to share a message with those verdicts.
    pub(crate) fn poll(&mut self, context: &mut Context, expects_verdicts: bool) {
        if self.is_holding_results()
            && self.timeout_pacer.poll_periodic(context, context.settings.stream_heartbeat())
        {
            let now = context.now;
            let held = self.held.extract_if(.., |(request, _)| now >= request.deadline);
            for (request, _) in Vec::from_iter(held) {
                context.count_event("proxy_durability_timeouts");
                let response = request.build_refusal(Refusal::Unavailable);
                self.respond(context, request, response);
            }
        }
        if self.send_at.is_some_and(|time| !expects_verdicts || context.is_due(time)) {
            self.send_buffers(context);
        }
    }
}
