//! Decides what follows a validation: a response, another validation, or a candidate.
//!
//! The certifier can decide every request. The proxy rejects one itself only when the cause is permanent
//! and the request id was absent at a revision no older than that cause. Otherwise the retry of a cleared
//! loop would be rejected as stale because of its own fills.
//!
//! A cache or a replica can lack an acknowledged edit. A stale or closed offer stays so, but that edit can have removed
//! any other cause, such as an exceeded quantity. The proxy reports those only from a state at `read_revision` or later.

use folkring_book::limits::MAX_LEG_COUNT;
use folkring_book::{
    Commit, Effect, LegTerms, OfferId, OfferState, Operation, Proposal, PutResult, Refusal, Rejection,
    RejectionCause, Revision, UnixMillis, UnknownCause, WriteResult, check_ring,
};
use folkring_wire::map::{Expiry, ExpiryTimes, TimeJump};
use folkring_wire::task::{PreparedWrite, Response, Task};
use folkring_wire::validation::{Answer, StoredResult};
use smallvec::SmallVec;

use crate::cancel_all::is_id_reserved;
use crate::put::{build_lookup_response, decide_put};
use crate::request::{Observation, RequestState};

/// A dry run reports an open offer as expired only if this machine's clock is at most this far before its `expires_at`.
const MAX_CLOCK_LAG_MS: u64 = 5_000;

pub(crate) enum Decision {
    /// A `Committed` result must still meet the acknowledgement rule.
    Respond(Response),
    Refuse(Refusal),
    /// Validate again after a round trip to the leader, which also brings the newest cluster map.
    ReadRevision,
    Revalidate {
        min_revision: Revision,
    },
    /// Validate again after a delay, in which a replica reads its disk.
    WaitForLoad,
    Certify,
    /// Only the certifier can establish that the request id is still absent.
    CertifyRejection {
        rejection: Rejection,
        is_permanent: bool,
    },
}

/// The first failed check ends the decision.
type CheckResult<T = ()> = Result<T, Box<Decision>>;

pub(crate) fn respond_with(result: WriteResult) -> Decision {
    Decision::Respond(Response::Write(result))
}

/// `commit_revision` is the newest that the proxy knows.
pub(crate) fn decide_next_step(
    request: &RequestState,
    commit_revision: Revision,
    time_jump: Option<TimeJump>,
    wall_clock: UnixMillis,
) -> Decision {
    let answers = || request.observations.iter().map(|observation| &observation.answer);
    if answers()
        .any(|answer| matches!(answer, Answer::SlotNotOwned | Answer::ArchiveUnavailable | Answer::Loading))
    {
        return if answers().any(|answer| matches!(answer, Answer::SlotNotOwned)) {
            Decision::ReadRevision
        } else if answers().any(|answer| matches!(answer, Answer::ArchiveUnavailable)) {
            Decision::Refuse(Refusal::ArchiveUnavailable)
        } else {
            Decision::WaitForLoad
        };
    }
    match &request.task {
        Task::Write(write) => {
            let (id, offers) = request.observations.split_first().expect("a write has an id check");
            let decider = WriteDecider {
                write,
                id,
                offers,
                commit_revision,
                read_revision: request.read_revision,
                time_jump,
                wall_clock,
            };
            match (decider.check_write(), &write.request.operation) {
                (Err(decision), _) => *decision,
                (Ok(()), Operation::Put(put)) => decide_put(put, request),
                (Ok(()), _) => Decision::Certify,
            }
        }
        Task::LookUpResult(_) => match &request.observations[0].answer {
            Answer::IdFound(stored) => respond_with(restore_result(stored)),
            Answer::IdExpired => respond_with(WriteResult::Unknown(UnknownCause::IdExpired)),
            _ => Decision::Respond(Response::ResultNotFound),
        },
        Task::LookUpKey(_) => Decision::Respond(build_lookup_response(request)),
        Task::Expire(_) => Decision::Certify,
        Task::CancelSuspendedOffers(..) => match &request.observations[0] {
            Observation { answer: Answer::OpenOffers(offers), revision, .. } if offers.is_empty() => {
                Decision::Respond(Response::Revision { commit_revision: *revision, revocation_version: 0 })
            }
            _ => Decision::Certify,
        },
        Task::ReadRevision | Task::ReadRevocationVersion => {
            unreachable!("a read of a revision is never validated")
        }
    }
}

fn restore_result(stored: &StoredResult) -> WriteResult {
    match stored.result.clone() {
        Ok(effect) => WriteResult::Committed(Commit { revision: stored.revision, effect }),
        Err(rejection) => WriteResult::Rejected(rejection),
    }
}

struct WriteDecider<'a> {
    write: &'a PreparedWrite,
    id: &'a Observation,
    offers: &'a [Observation],
    commit_revision: Revision,
    read_revision: Option<Revision>,
    time_jump: Option<TimeJump>,
    wall_clock: UnixMillis,
}

impl WriteDecider<'_> {
    fn check_write(&self) -> CheckResult {
        let operation = &self.write.request.operation;
        if !operation.is_dry_run() {
            self.check_id()?;
        }
        if operation.is_dry_run() || self.time_jump.is_some() && matches!(operation, Operation::Put(_)) {
            self.check_expiries()?;
        }
        match *operation {
            Operation::Post(_) | Operation::Put(_) | Operation::CancelAll { .. } => Ok(()),
            Operation::Propose(ref proposal) => self.check_proposal(proposal),
            Operation::Edit { member_id, offer_id, .. }
            | Operation::Fill { member_id, offer_id, .. }
            | Operation::ReopenableCancel { member_id, offer_id }
            | Operation::Cancel { member_id, offer_id } => match &self.offers[0].answer {
                Answer::Offer { identity, .. } if identity.member_id == member_id => Ok(()),
                Answer::Offer { .. } => {
                    let rejection =
                        Rejection::new(RejectionCause::NotOwner { member_id }).with_offer(offer_id);
                    Err(respond_with(WriteResult::Rejected(rejection)).into())
                }
                _ => self.reject_missing_offer(offer_id, None),
            },
        }
    }

    /// The certifier decides expiries, but it never sees a dry run, and a put would first try to expire the offer.
    fn check_expiries(&self) -> CheckResult {
        let operation = &self.write.request.operation;
        for (index, observation) in self.offers.iter().enumerate() {
            let state = match &observation.answer {
                Answer::Leg { state, .. } | Answer::Offer { state, .. } => state,
                Answer::Key(record) => &record.state,
                _ => continue,
            };
            let refusal = match ExpiryTimes::new(observation.log_time, self.time_jump).classify_offer(state) {
                // The jump may have ended in a newer map, and clients do not retry this refusal.
                Expiry::Unconfirmed if self.read_revision.is_none() => {
                    return Err(Decision::ReadRevision.into());
                }
                Expiry::Unconfirmed => Refusal::ExpiryUnconfirmed {
                    leg_index: matches!(operation, Operation::Propose(_)).then_some(index as u8),
                },
                // A lagging replica can still have the log time of a jump that the map has taken back.
                Expiry::Due
                    if operation.is_dry_run()
                        && state.expires_at > Some(self.wall_clock + MAX_CLOCK_LAG_MS) =>
                {
                    Refusal::Unavailable
                }
                Expiry::Due | Expiry::Pending => continue,
            };
            return Err(Decision::Refuse(refusal).into());
        }
        Ok(())
    }

    fn check_id(&self) -> CheckResult {
        // The last check of a cancel-all is that of its completion key.
        let id = if is_id_reserved(self.write, self.id) { &self.offers[1] } else { self.id };
        let decision = match &id.answer {
            Answer::IdFound(stored)
                if stored.body_hash == self.write.digest.body_hash || self.write.request.has_shared_id() =>
            {
                respond_with(match (restore_result(stored), &self.write.request.operation) {
                    (
                        WriteResult::Committed(Commit { revision, effect: Effect::Offer(offer) }),
                        Operation::Put(_),
                    ) => {
                        let effect = Effect::Put(PutResult::from_offer(revision, &offer), offer);
                        WriteResult::Committed(Commit { revision, effect })
                    }
                    (result, _) => result,
                })
            }
            Answer::IdFound(stored) => {
                let offer_id = match &stored.result {
                    Ok(Effect::Offer(offer)) => Some(offer.offer_id),
                    _ => None,
                };
                let cause = RejectionCause::IdConflict { revision: stored.revision };
                respond_with(WriteResult::Rejected(Rejection { offer_id, ..Rejection::new(cause) }))
            }
            Answer::IdExpired => respond_with(WriteResult::Unknown(UnknownCause::IdExpired)),
            _ => return Ok(()),
        };
        Err(decision.into())
    }

    fn check_proposal(&self, proposal: &Proposal) -> CheckResult {
        let mut ring = SmallVec::<[LegTerms; MAX_LEG_COUNT]>::new();
        for (leg_index, (leg, observation)) in proposal.legs.iter().zip(self.offers).enumerate() {
            let Answer::Leg { state, terms } = &observation.answer else {
                return self.reject_missing_offer(leg.offer_id, Some(leg_index));
            };
            if let Some(commit_revision) = self.check_replica_has(observation, leg.version)? {
                let leg_index = Some(leg_index as u8);
                return Err(Decision::Refuse(Refusal::FutureVersion {
                    leg_index,
                    version: leg.version,
                    commit_revision,
                })
                .into());
            }
            self.check_leg_state(proposal, leg_index, state)?;
            ring.push(*terms);
        }
        check_ring(&proposal.legs, &ring).map_err(|rejection| {
            match self.is_current_cause(&rejection.cause) {
                true => respond_with(WriteResult::Rejected(rejection)),
                false => Decision::ReadRevision,
            }
        })?;
        if proposal.dry_run {
            let revision =
                self.offers.iter().map(|observation| observation.revision).min().unwrap_or_default();
            return Err(respond_with(WriteResult::Valid { revision }).into());
        }
        Ok(())
    }

    /// Whether `cause`, which the observations show, also held at some time after the request's arrival.
    fn is_current_cause(&self, cause: &RejectionCause) -> bool {
        use RejectionCause::{DuplicateMember, OfferClosed, StaleVersion};
        self.read_revision.is_some()
            || matches!(cause, StaleVersion { .. } | OfferClosed { .. } | DuplicateMember { .. })
    }

    /// A failure that is not permanent or not current is left to the certifier, which sees the newest state.
    fn check_leg_state(&self, proposal: &Proposal, leg_index: usize, state: &OfferState) -> CheckResult {
        let (leg, observation) = (&proposal.legs[leg_index], &self.offers[leg_index]);
        let operation = leg.to_operation(proposal.version_check);
        let Err(cause) = state.apply_operation(&operation, observation.revision.next(), observation.log_time)
        else {
            return Ok(());
        };
        // The log time can go back, so the leader logs the expiry before a rejection depends on it.
        let is_due = state.is_open() && state.is_due_to_expire(observation.log_time);
        let is_final = proposal.dry_run || !is_due && state.is_rejection_permanent(&operation, &cause);
        if !is_final || !self.is_current_cause(&cause) {
            return Ok(());
        }
        let rejection = Rejection::new(cause).with_leg(leg_index).with_offer(leg.offer_id).with_state(state);
        self.reject_since(rejection, Some(state.version))
    }

    fn reject_missing_offer(&self, offer_id: OfferId, leg_index: Option<usize>) -> CheckResult {
        let observation = &self.offers[leg_index.unwrap_or(0)];
        let rejection = Rejection::new(RejectionCause::OfferNotFound).with_offer(offer_id);
        let rejection = Rejection { leg_index: leg_index.map(|index| index as u8), ..rejection };
        // A later post can still receive an offer id that is beyond the commit revision.
        let is_future = self.check_replica_has(observation, offer_id.post_revision())?.is_some();
        self.reject_since(rejection, (!is_future).then_some(observation.revision))
    }

    /// `cause_revision` is the revision since which the cause holds forever, or `None` if it can disappear.
    fn reject_since(&self, rejection: Rejection, cause_revision: Option<Revision>) -> CheckResult {
        let is_final = cause_revision.is_some_and(|revision| self.id.revision >= revision);
        Err(Box::new(if is_final || self.write.request.operation.is_dry_run() {
            respond_with(WriteResult::Rejected(rejection))
        } else {
            Decision::CertifyRejection { rejection, is_permanent: cause_revision.is_some() }
        }))
    }

    /// Fails if the replica may merely lag behind `revision`. Returns the commit revision if `revision` was
    /// beyond it after the request arrived.
    fn check_replica_has(
        &self,
        observation: &Observation,
        revision: Revision,
    ) -> CheckResult<Option<Revision>> {
        if revision <= observation.revision {
            Ok(None)
        } else if revision <= self.commit_revision {
            Err(Decision::Revalidate { min_revision: revision }.into())
        } else {
            self.read_revision.map(Some).ok_or_else(|| Decision::ReadRevision.into())
        }
    }
}
