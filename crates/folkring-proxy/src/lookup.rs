//! Starts each validation in the proxy's cache or in the cache partitions, and passes what those cannot answer to the validator.
//!
//! A client can learn a version just before this proxy's cache does. Its request then waits briefly for the log, which
//! costs less than a round to the shards.

use folkring_book::{OfferId, Operation, Revision};
use folkring_cache::Cache;
use folkring_role::Context;
use folkring_wire::task::Task;
use folkring_wire::validation::Check;
use smallvec::SmallVec;

use crate::Proxy;
use crate::request::{Observation, Request};

/// Requests whose offers are prefetched together.
pub(crate) const PREFETCH_GROUP_SIZE: usize = 32;

/// Added to the node's counters once per group of requests.
#[derive(Default)]
pub(crate) struct LookupCounts {
    hit_count: u64,
    /// Only the id was unknown: a duplicate, or an id without a current time.
    id_miss_count: u64,
    other_miss_count: u64,
}

impl LookupCounts {
    fn publish_counts(&mut self, context: &mut Context) {
        let Self { hit_count, id_miss_count, other_miss_count } = std::mem::take(self);
        let validated_count = hit_count + id_miss_count + other_miss_count;
        if validated_count > 0 {
            context.add_to_counter("proxy_validated_requests", validated_count);
            context.add_to_counter("proxy_cache_hits", hit_count);
        }
        if id_miss_count > 0 {
            context.add_to_counter("proxy_cache_id_misses", id_miss_count);
        }
    }
}

/// The revision that the cache needs to decide `request`.
fn compute_required_revision(request: &Request) -> Revision {
    let mut required_revision = request.min_revision;
    request.task.visit_named_offers(|_, revision| required_revision = required_revision.max(revision));
    required_revision
}

/// Whether one shard must answer a check of `task` anyway, and can answer all others with it. That holds for a put,
/// and for a trader's write whose id is not a UUIDv7.
fn needs_only_one_shard(context: &Context, task: &Task) -> bool {
    if let Task::Write(write) = task
        && write.digest.key.time_s.is_some()
        && !matches!(write.request.operation, Operation::Put(_))
    {
        return false;
    }
    let (mut needs_shard, mut has_one_slot, mut first_slot) = (false, true, None);
    task.visit_checks(&context.settings, |check| {
        has_one_slot &= *first_slot.get_or_insert(check.slot()) == check.slot();
        needs_shard |= match check {
            Check::Id(key) => key.time_s.is_none(),
            check => !matches!(check, Check::Leg { .. } | Check::Offer(_)),
        };
    });
    needs_shard && has_one_slot
}

impl Proxy {
    /// Empties `unvalidated`.
    pub(crate) fn look_up_requests(&mut self, context: &mut Context) {
        // While the last partitions drain, they serve until the proxy's own cache is full.
        if !self.cache().is_some_and(Cache::is_warm) && self.partitions.is_enabled(context) {
            return self.queue_partition_lookups(context);
        }
        // A decision can start another validation.
        while !self.unvalidated.is_empty() {
            let mut requests = std::mem::take(&mut self.unvalidated);
            let mut remaining = requests.drain(..);
            while remaining.len() > 0 {
                if let Some(cache) = &self.follower.cache {
                    let mut offer_ids = SmallVec::<[OfferId; 256]>::new();
                    for request in remaining.as_slice().iter().take(PREFETCH_GROUP_SIZE) {
                        request.task.visit_named_offers(|offer_id, _| offer_ids.push(offer_id));
                        if let Task::Write(write) = &request.task {
                            cache.prefetch_id(write.digest.key);
                        }
                    }
                    cache.prefetch_offers(offer_ids.iter().copied());
                }
                remaining
                    .by_ref()
                    .take(PREFETCH_GROUP_SIZE)
                    .for_each(|request| self.look_up_request(context, request));
            }
            drop(remaining);
            if self.unvalidated.is_empty() {
                self.unvalidated = requests;
            }
            self.lookup_counts.publish_counts(context);
        }
    }

    fn queue_partition_lookups(&mut self, context: &mut Context) {
        let mut requests = std::mem::take(&mut self.unvalidated);
        for mut request in requests.drain(..) {
            if request.bypasses_cache
                || !request.task.can_use_cache()
                || needs_only_one_shard(context, &request.task)
            {
                request.observe_cache(&context.settings, None);
                self.finish_lookup(context, request, false);
                continue;
            }
            // A client can name any version, and a partition must not wait for one that never commits.
            let named_revision = compute_required_revision(&request).min(self.commit_revision);
            let required_revision = request.min_revision.max(named_revision);
            if self.partitions.enqueue_request(
                &context.settings,
                &mut self.responder.pool,
                request,
                required_revision,
            ) {
                self.partitions.start_round(context, self.earlier_commit_revisions[1]);
            }
        }
        self.unvalidated = requests;
        self.lookup_counts.publish_counts(context);
    }

    /// Decides the requests of the complete rounds. After the last round of a tick, it sends the batch to the leader.
    pub(crate) fn finish_partition_rounds(&mut self, context: &mut Context) {
        while let Some((mut round, is_tick_complete)) = self.partitions.take_complete_round(context) {
            let (mut requests, mut answers) = (std::mem::take(&mut round.requests), round.read_answers());
            while let Some(mut request) = requests.take_request(&mut self.responder.pool) {
                answers.observe_request(&context.settings, &mut request);
                let is_behind =
                    |answer: &Observation| answer.revision < request.min_revision && !answer.is_missing();
                request.has_awaited_partition = request.observations.iter().any(is_behind);
                if request.has_awaited_partition {
                    context.count_event("proxy_cache_waits");
                    self.start_attempt(context, request, false);
                } else {
                    self.finish_lookup(context, request, true);
                }
            }
            self.lookup_counts.publish_counts(context);
            if is_tick_complete {
                self.validator.finish_tick(context);
                self.is_tick_unused = true;
                self.send_batch(context);
            }
        }
    }

    #[inline]
    fn look_up_request(&mut self, context: &mut Context, mut request: Request) {
        let cache = (self.follower.get_current_cache(context, self.earlier_commit_revisions[1]))
            .filter(|_| !request.bypasses_cache && request.task.can_use_cache());
        if cache.is_some_and(|cache| cache.revision() < compute_required_revision(&request)) {
            context.count_event("proxy_cache_waits");
            return self.awaiting_log.push((request, context.now + context.get_min_hedge_delay()));
        }
        request.observe_cache(&context.settings, cache);
        let has_cache = cache.is_some();
        self.finish_lookup(context, request, has_cache);
    }

    /// Decides `request`, or passes its missing observations to the shards.
    #[inline]
    fn finish_lookup(&mut self, context: &mut Context, request: Request, has_cache: bool) {
        if !request.observations.iter().any(Observation::is_missing) {
            self.lookup_counts.hit_count += 1;
            self.validator.hit_count += 1;
            return self.handle_validated(context, request);
        }
        match has_cache && !request.observations[1..].iter().any(Observation::is_missing) {
            true => self.lookup_counts.id_miss_count += 1,
            false => self.lookup_counts.other_miss_count += 1,
        }
        match request.check_want_limit() {
            Some(response) => self.responder.respond(context, request, response),
            None => self.validator.enqueue_request(context, request),
        }
    }

    /// Looks up the requests whose revision has arrived, and sends those past their deadline to the shards.
    pub(crate) fn resume_awaiting_requests(&mut self, context: &mut Context) {
        if self.awaiting_log.is_empty() {
            return;
        }
        let cache_revision = self.cache().map_or(Revision(0), |cache| cache.revision());
        let is_ready = |(request, deadline): &mut (Request, _)| {
            let is_behind = cache_revision < compute_required_revision(request);
            request.bypasses_cache = is_behind && context.now >= *deadline;
            !is_behind || request.bypasses_cache
        };
        self.unvalidated.extend(self.awaiting_log.extract_if(.., is_ready).map(|(request, _)| request));
        self.look_up_requests(context);
        if self.is_tick_unused {
            self.send_batch(context);
        }
    }
}
