//! The state of a request inside the proxy.

use folkring_book::{OfferId, Operation, Refusal, Revision, UnixMillis, UnknownCause, WriteResult};
use smallvec::SmallVec;

use super::cache::Cache;
use super::cancel_all::build_completion_key;
use crate::batch::Position;
use crate::gateway::reply_size::DEFAULT_WANT_LIMIT;
use crate::message::Origin;
use crate::task::{Response, Task};
use crate::validation::{Answer, Check};
use crate::{Instant, Settings, StageTimes};

/// The answer of a replica or of the cache to one check.
pub(super) struct Observation {
    pub(super) answer: Answer,
    pub(super) revision: Revision,
    pub(super) log_time: UnixMillis,
}

impl Observation {
    /// Stands for a check that a shard has yet to answer.
    pub(super) const MISSING: Self = Self { answer: Answer::Loading, revision: Revision(0), log_time: 0 };

    /// The revision of the last transaction that the answer shows. An absence survives the loss of any transaction.
    pub(super) fn get_version(&self) -> Revision {
        match &self.answer {
            Answer::Leg { state, .. } | Answer::Offer { state, .. } => state.version,
            Answer::IdFound(stored) => stored.revision,
            _ => Revision(0),
        }
    }

    pub(super) fn is_missing(&self) -> bool {
        matches!(self.answer, Answer::Loading)
    }
}

pub(super) struct RequestState {
    pub(super) task: Task,
    /// `None` for an expiry.
    pub(super) reply_to: Option<(Origin, u64)>,
    pub(super) deadline: Instant,
    pub(super) arrived_at: Instant,
    pub(super) stage_times: StageTimes,
    /// An earlier candidate had an effect or got no verdict, so the request can no longer be `REFUSED`.
    pub(super) may_have_committed: bool,
    /// The next validation must be at this revision or later.
    pub(super) min_revision: Revision,
    /// A commit revision that the leader confirmed after the request arrived.
    pub(super) read_revision: Option<Revision>,
    /// The commit revision after the leader has rejected the request, possibly because of any earlier transaction.
    pub(super) rejected_at: Option<Revision>,
    /// The cache was behind or insufficient for this request, so only shards validate it.
    pub(super) bypasses_cache: bool,
    /// The leader has returned a candidate of this request for another validation.
    pub(super) was_returned: bool,
    pub(super) has_awaited_rival: bool,
    /// `observations` holds a committed result, which waits only for `read_revision`.
    pub(super) has_stored_commit: bool,
    /// In the order of [`Task::visit_checks`].
    pub(super) observations: Vec<Observation>,
    /// The distinct positions of the replicas that gave `observations`.
    pub(super) positions: SmallVec<[Position; 3]>,
}

/// Boxed, because it moves through several queues.
pub(super) type Request = Box<RequestState>;

impl RequestState {
    #[inline]
    pub(super) fn new(task: Task, reply_to: Option<(Origin, u64)>, deadline: Instant) -> Self {
        Self {
            task,
            reply_to,
            deadline,
            arrived_at: Instant::default(),
            stage_times: StageTimes::default(),
            may_have_committed: false,
            min_revision: Revision(0),
            read_revision: None,
            rejected_at: None,
            bypasses_cache: false,
            was_returned: false,
            has_awaited_rival: false,
            has_stored_commit: false,
            observations: Vec::new(),
            positions: SmallVec::new(),
        }
    }

    /// Replaces the observations with those that `cache` can give, and returns whether none is missing.
    #[inline]
    pub(super) fn observe_cache(&mut self, settings: &Settings, cache: Option<&Cache>) -> bool {
        self.observations.clear();
        self.positions.clear();
        let (mut hit_count, mut check_count) = (0, 1);
        self.task.visit_named_offers(|_, _| check_count += 1);
        self.observations.reserve_exact(check_count);
        self.task.visit_checks(settings, |check| {
            self.observations.push(match cache.and_then(|cache| Some((cache, cache.answer_check(check)?))) {
                Some((cache, answer)) => {
                    hit_count += 1;
                    Observation { answer, revision: cache.revision(), log_time: cache.log_time() }
                }
                None => Observation::MISSING,
            });
        });
        if let Some(cache) = cache.filter(|_| hit_count > 0) {
            self.positions.push(cache.get_covering_position());
        }
        hit_count == self.observations.len()
    }

    /// Returns the response for a write whose weight is too low for the offer that an observation shows.
    #[inline]
    pub(super) fn check_want_limit(&self) -> Option<Response> {
        let want_count =
            self.observations.iter().map(|observation| observation.answer.count_wants()).max()?;
        (want_count > self.task.compute_want_limit()).then_some(Response::TooManyWants {
            want_count: want_count as u16,
            may_have_committed: self.may_have_committed,
        })
    }

    pub(super) fn build_refusal(&self, refusal: Refusal) -> Response {
        Response::Write(match self.may_have_committed {
            true => WriteResult::Unknown(UnknownCause::Timeout),
            false => WriteResult::Refused(refusal),
        })
    }
}

impl Task {
    /// No other task than a write reads an offer's wants.
    #[inline]
    pub(super) fn compute_want_limit(&self) -> usize {
        if let Self::Write(write) = self { write.compute_want_limit() } else { DEFAULT_WANT_LIMIT }
    }

    /// Whether the task must observe everything that was acknowledged before it arrived, although the
    /// certifier cannot check that.
    pub(super) fn needs_read_revision(&self) -> bool {
        match self {
            Self::Write(write) => match &write.request.operation {
                Operation::CancelAll { .. } => true,
                Operation::Propose(proposal) => proposal.dry_run,
                _ => false,
            },
            Self::LookUpResult(_) | Self::ReadRevision | Self::ReadRevocationVersion => true,
            Self::Expire(_) => false,
        }
    }

    /// A cancel-all needs both of its ids checked at one revision. With a reservation from a shard and an older
    /// absence of the completion, a retry would close offers that were posted after the result.
    pub(super) fn can_use_cache(&self) -> bool {
        !matches!(self, Self::Write(write) if matches!(write.request.operation, Operation::CancelAll { .. }))
    }

    /// Visits each offer of a write, with the newest revision that the write names for it.
    #[inline]
    pub(super) fn visit_named_offers(&self, mut visit: impl FnMut(OfferId, Revision)) {
        let Self::Write(write) = self else { return };
        match write.request.operation {
            Operation::Post(_) | Operation::CancelAll { .. } => {}
            Operation::Edit { offer_id, .. }
            | Operation::Fill { offer_id, .. }
            | Operation::Cancel { offer_id, .. } => visit(offer_id, offer_id.post_revision()),
            Operation::Propose(ref proposal) => {
                proposal.legs.iter().for_each(|leg| visit(leg.offer_id, leg.version))
            }
        }
    }

    /// Visits the check of the request id, if there is one, and then those of the offers.
    pub(super) fn visit_checks(&self, settings: &Settings, mut visit: impl FnMut(Check)) {
        let write = match self {
            Self::Write(write) => write,
            Self::LookUpResult(key) => return visit(Check::Id(*key)),
            // An expiry needs only the state, which the answer for a leg has without all the wants.
            Self::Expire(offer_ids) => {
                return offer_ids.iter().for_each(|&offer_id| visit(Check::Leg { offer_id, want_index: 0 }));
            }
            Self::ReadRevision | Self::ReadRevocationVersion => return,
        };
        visit(match &write.request.operation {
            // A dry run has no id to check. Its first leg fills index 0, so that it needs no further shard.
            Operation::Propose(proposal) if proposal.dry_run && !proposal.legs.is_empty() => {
                Check::Leg { offer_id: proposal.legs[0].offer_id, want_index: proposal.legs[0].want_index }
            }
            _ => Check::Id(write.digest.key),
        });
        match write.request.operation {
            Operation::Post(_) => {}
            Operation::Edit { offer_id, .. }
            | Operation::Fill { offer_id, .. }
            | Operation::Cancel { offer_id, .. } => {
                visit(Check::Offer(offer_id));
            }
            Operation::CancelAll { member_id } => {
                visit(Check::OpenOffers { member_id, limit: settings.cancel_all_chunk_size });
                visit(Check::Id(build_completion_key(write.digest.key)));
            }
            Operation::Propose(ref proposal) => {
                for leg in &proposal.legs {
                    visit(Check::Leg { offer_id: leg.offer_id, want_index: leg.want_index });
                }
            }
        }
    }
}
