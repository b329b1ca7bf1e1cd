//! Turns the leader's verdicts into responses, or into further validations.

use folkring_book::{Commit, UnixMillis, WriteResult};
use folkring_keys::{Patch, Verdict, resolve_verdicts_at};
use folkring_role::Context;
use folkring_wire::batch::LogGeneration;
use folkring_wire::certification::VerdictBatch;
use folkring_wire::task::{Response, Task};
use folkring_wire::{NodeId, Stage};

use crate::Proxy;
use crate::request::Request;

impl Proxy {
    pub(crate) fn handle_verdicts(&mut self, context: &mut Context, from: NodeId, reply: VerdictBatch) {
        let generation = LogGeneration::from_map_version(reply.durability.map_version);
        if generation < self.generation {
            return;
        }
        let Some(batch) = self.submitter.take_batch(reply.name) else { return };
        reply.assert_committed_durability();
        self.rejection_lease.extend_from(context, batch.time);
        self.submitter.observe_leader(context, from, reply.term, from);
        self.grant = reply.grant.or(self.grant);
        self.responder.grant = self.grant.map(|grant| self.submitter.divider.divide_grant(grant));
        context.tick_clock.adopt_schedule(reply.clock);
        let mut stage_times = reply.stage_times;
        stage_times.assign_remainder(Stage::LeaderNetwork, context.now.duration_since(batch.time));
        self.commit_revision = self.commit_revision.max(reply.commit_revision);
        if std::mem::replace(&mut self.generation, generation) < generation {
            self.follower.observe_generation(context, generation);
            for mut request in self.responder.take_held_requests() {
                context.count_event("proxy_results_of_lost_log_revalidated");
                (request.min_revision, request.rejected_at) = (self.commit_revision, None);
                let needs_read_revision = request.task.needs_read_revision();
                self.start_attempt(context, request, needs_read_revision);
            }
        }
        self.responder.update_durability(context, reply.durability);
        let mut verdicts = resolve_verdicts_at(&batch.candidates, &batch.cursors, &reply.outcomes);
        let mut writers = batch.writers;
        while let Some(mut request) = writers.take_request(&mut self.responder.pool) {
            request.stage_times = stage_times;
            request
                .stage_times
                .assign_remainder(Stage::Validation, context.now.duration_since(request.arrived_at));
            let verdict = verdicts.next().expect("a VerdictBatch has one verdict per candidate");
            if let Verdict::Committed { revision, .. } = verdict {
                assert!(
                    revision <= reply.commit_revision,
                    "a verdict's revision {revision} exceeds commit_revision {}",
                    reply.commit_revision
                );
            }
            self.handle_verdict(context, request, verdict, reply.outcomes.log_time);
        }
        assert_eq!(verdicts.next(), None, "{:?} has more verdicts than candidates", reply.name);
        let commit_revision = reply.commit_revision;
        context.add_to_counter("proxy_deferred_rivals", batch.rivals.requests.len() as u64);
        for request in batch.rivals.requests {
            self.revalidate_request(context, request, commit_revision);
        }
        let revocation_version = batch.map.get_admission_version();
        for mut request in batch.readers {
            if matches!(request.task, Task::ReadRevision | Task::ReadRevocationVersion) {
                let commit_revision = if request.task == Task::ReadRevision {
                    commit_revision
                } else {
                    self.responder.stable_revision
                };
                self.responder.respond(
                    context,
                    request,
                    Response::Revision { commit_revision, revocation_version },
                );
            } else {
                request.read_revision = Some(commit_revision);
                if std::mem::take(&mut request.has_stored_commit) {
                    self.handle_validated(context, request);
                } else {
                    self.revalidate_request(context, request, commit_revision);
                }
            }
        }
    }

    fn handle_verdict(
        &mut self,
        context: &mut Context,
        mut request: Request,
        verdict: Verdict,
        log_time: UnixMillis,
    ) {
        request.has_replaced_observed_version =
            matches!(verdict, Verdict::Committed { patch: Patch::None, .. });
        let result = match (verdict, &request.task) {
            (Verdict::Revalidate { min_revision }, _) => {
                context.count_event("proxy_repeated_validations");
                // The usual cause is an eviction from the window, and the cache has advanced since. Other causes recur.
                request.bypasses_cache |= std::mem::replace(&mut request.was_returned, true);
                return self.revalidate_request(context, request, min_revision);
            }
            (Verdict::Refused(refusal), _) => return self.refuse_request(context, request, refusal),
            (Verdict::Rejected(rejection), _) => {
                request.rejected_at = Some(self.commit_revision);
                WriteResult::Rejected(rejection)
            }
            (Verdict::Committed { revision, .. }, Task::Write(_))
                if request.is_partial_cancel(&context.settings) =>
            {
                context.count_event("proxy_cancel_all_parts");
                request.may_have_committed = true;
                return self.revalidate_request(context, request, revision);
            }
            (Verdict::Committed { revision, .. }, Task::CancelSuspendedOffers(..)) => {
                context.count_event("proxy_suspension_cancel_parts");
                return self.revalidate_request(context, request, revision);
            }
            (Verdict::Committed { revision, .. }, _) if request.is_put_of_due_offer() => {
                context.count_event("proxy_expiries_before_puts");
                return self.revalidate_request(context, request, revision);
            }
            (Verdict::Committed { revision, patch }, Task::Write(write)) => WriteResult::Committed(Commit {
                revision,
                effect: request.build_effect(&write.request, revision, log_time, patch),
            }),
            // An expiry has no caller.
            (Verdict::Committed { .. }, _) => return,
        };
        self.responder.respond(context, request, Response::Write(result));
    }
}
