//! The state of a request inside the proxy.

use bytes::Bytes;
use folkring_book::{Leg, Operation, Refusal, Revision, UnixMillis, UnknownCause, WriteRequest, WriteResult};
use folkring_cache::Cache;
use folkring_wire::batch::Position;
use folkring_wire::message::Origin;
use folkring_wire::task::{PreparedWrite, Response, Task};
use folkring_wire::validation::{Answer, Check};
use folkring_wire::{Instant, Settings, StageTimes};
use smallvec::SmallVec;

/// The answer of a replica or of the cache to one check.
pub(crate) struct Observation {
    pub(crate) answer: Answer,
    pub(crate) revision: Revision,
    pub(crate) log_time: UnixMillis,
}

impl Observation {
    /// Stands for a check that a shard has yet to answer.
    pub(crate) const MISSING: Self = Self { answer: Answer::Loading, revision: Revision(0), log_time: 0 };

    /// The revision of the last transaction that the answer shows. An absence survives the loss of any transaction.
    pub(crate) fn get_version(&self) -> Revision {
        match &self.answer {
            Answer::Leg { state, .. } | Answer::Offer { state, .. } => state.version,
            Answer::IdFound(stored) => stored.revision,
            Answer::Key(record) => record.revision,
            _ => Revision(0),
        }
    }

    pub(crate) fn is_missing(&self) -> bool {
        matches!(self.answer, Answer::Loading)
    }
}

pub(crate) struct RequestState {
    pub(crate) task: Task,
    /// Starts with the encoded ticket and `task`. It is empty for an expiry.
    pub(crate) submission: Bytes,
    /// `None` for an expiry.
    pub(crate) reply_to: Option<(Origin, u64)>,
    pub(crate) deadline: Instant,
    pub(crate) arrived_at: Instant,
    pub(crate) stage_times: StageTimes,
    /// An earlier candidate had an effect or got no verdict, so the request can no longer be `REFUSED`.
    pub(crate) may_have_committed: bool,
    /// The next validation must be at this revision or later.
    pub(crate) min_revision: Revision,
    /// A commit revision that the leader confirmed after the request arrived.
    pub(crate) read_revision: Option<Revision>,
    /// The commit revision after the leader has rejected the request, possibly because of any earlier transaction.
    pub(crate) rejected_at: Option<Revision>,
    /// The leader has committed the request, and no other write to its offer has followed `observations`.
    pub(crate) has_replaced_observed_version: bool,
    /// The cache was behind or insufficient for this request, so only shards validate it.
    pub(crate) bypasses_cache: bool,
    /// The leader has returned a candidate of this request for another validation.
    pub(crate) was_returned: bool,
    pub(crate) has_awaited_rival: bool,
    /// A partition has answered before it had the revision that this request needs.
    pub(crate) has_awaited_partition: bool,
    /// `observations` holds a committed result, which waits only for `read_revision`.
    pub(crate) has_stored_commit: bool,
    /// In the order of [`Task::visit_checks`].
    pub(crate) observations: Vec<Observation>,
    /// The distinct positions of the replicas that gave `observations`.
    pub(crate) positions: SmallVec<[Position; 3]>,
    /// The allocation of an earlier proposal.
    pub(crate) spare_legs: Vec<Leg>,
}

/// Boxed, because it moves through several queues.
pub(crate) type Request = Box<RequestState>;

impl RequestState {
    #[inline]
    pub(crate) fn new(task: Task, reply_to: Option<(Origin, u64)>, deadline: Instant) -> Self {
        Self {
            task,
            submission: Bytes::new(),
            reply_to,
            deadline,
            arrived_at: Instant::default(),
            stage_times: StageTimes::default(),
            may_have_committed: false,
            min_revision: Revision(0),
            read_revision: None,
            rejected_at: None,
            has_replaced_observed_version: false,
            bypasses_cache: false,
            was_returned: false,
            has_awaited_rival: false,
            has_awaited_partition: false,
            has_stored_commit: false,
            observations: Vec::new(),
            positions: SmallVec::new(),
            spare_legs: Vec::new(),
        }
    }

    /// Keeps only the allocations.
    #[inline]
    pub(crate) fn reset(&mut self) {
        let spare_legs = match &mut self.task {
            Task::Write(PreparedWrite {
                request: WriteRequest { operation: Operation::Propose(proposal), .. },
                ..
            }) => std::mem::take(&mut proposal.legs),
            _ => std::mem::take(&mut self.spare_legs),
        };
        let mut observations = std::mem::take(&mut self.observations);
        observations.clear();
        *self = Self { spare_legs, observations, ..Self::new(Task::ReadRevision, None, Instant::NEVER) };
    }

    /// Replaces the observations with those that `cache` can give.
    #[inline]
    pub(crate) fn observe_cache(&mut self, settings: &Settings, cache: Option<&Cache>) {
        let (revision, log_time) =
            cache.map(|cache| (cache.revision(), cache.log_time())).unwrap_or_default();
        self.replace_observations(settings, |check| {
            Some(Observation { answer: cache?.answer_check(check)?, revision, log_time })
        });
        self.positions.clear();
        if !self.observations.iter().all(Observation::is_missing) {
            self.positions.extend(cache.map(Cache::get_covering_position));
        }
    }

    /// `observe` returns `None` if the observation of a check is missing. The caller replaces `positions`.
    #[inline(always)]
    pub(crate) fn replace_observations(
        &mut self,
        settings: &Settings,
        mut observe: impl FnMut(Check) -> Option<Observation>,
    ) {
        self.observations.clear();
        let mut check_count = 1;
        self.task.visit_named_offers(|_, _| check_count += 1);
        self.observations.reserve_exact(check_count);
        self.task.visit_checks(
            settings,
            #[inline(always)]
            |check| self.observations.push(observe(check).unwrap_or(Observation::MISSING)),
        );
    }

    /// Returns the response for a write whose weight is too low for the offer that an observation shows.
    #[inline]
    pub(crate) fn check_want_limit(&self) -> Option<Response> {
        let want_count =
            self.observations.iter().map(|observation| observation.answer.count_wants()).max()?;
        (want_count > self.task.compute_want_limit()).then_some(Response::TooManyWants {
            want_count: want_count as u16,
            may_have_committed: self.may_have_committed,
        })
    }

    pub(crate) fn build_refusal(&self, refusal: Refusal) -> Response {
        Response::Write(match self.may_have_committed {
            true => WriteResult::Unknown(UnknownCause::Timeout),
            false => WriteResult::Refused(refusal),
        })
    }
}
