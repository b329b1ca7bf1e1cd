//! Starts each validation in the cache, and passes what that cannot answer to the validator.
//!
//! A client can learn a version just before this proxy's cache does. Its request then waits briefly for the log, which
//! costs less than a round to the shards.

use folkring_book::{OfferId, Revision};
use folkring_role::Context;
use folkring_wire::task::Task;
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

/// The revision that the cache needs to decide `request`.
fn compute_required_revision(request: &Request) -> Revision {
    let mut required_revision = request.min_revision;
    request.task.visit_named_offers(|_, revision| required_revision = required_revision.max(revision));
    required_revision
}

impl Proxy {
    /// Empties `unvalidated`.
    pub(crate) fn look_up_requests(&mut self, context: &mut Context) {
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
            let LookupCounts { hit_count, id_miss_count, other_miss_count } =
                std::mem::take(&mut self.lookup_counts);
            context.add_to_counter("proxy_validated_requests", hit_count + id_miss_count + other_miss_count);
            context.add_to_counter("proxy_cache_hits", hit_count);
            if id_miss_count > 0 {
                context.add_to_counter("proxy_cache_id_misses", id_miss_count);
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
        if request.observe_cache(&context.settings, cache) {
            self.lookup_counts.hit_count += 1;
            self.validator.hit_count += 1;
            return self.handle_validated(context, request);
        }
        match cache.is_some() && !request.observations[1..].iter().any(Observation::is_missing) {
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
