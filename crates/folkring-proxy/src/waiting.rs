//! Holds the requests that wait for the partitions or the leader, in few bytes.
//!
//! A decoded request with its observations takes up to 40 cache lines, and none is in the CPU's cache after a round trip. So
//! a usual request waits as a reference to its submission, and is decoded again. See `journal/proxy-cpu.md`.

use std::collections::VecDeque;

use bytes::Bytes;
use folkring_book::store::prefetch_address;
use folkring_book::{Good, LegTerms, MemberId, OfferState, Operation, Revision};
use folkring_wire::Instant;
use folkring_wire::message::Origin;
use folkring_wire::task::Task;
use folkring_wire::validation::Answer;

use crate::pool::RequestPool;
use crate::request::{Observation, Request, RequestState};

/// In entries.
const PREFETCH_DISTANCE: usize = 4;

enum Entry {
    Encoded {
        submission: Bytes,
        origin: Origin,
        arrived_at: Instant,
        deadline: Instant,
        min_revision: Revision,
    },
    Whole(Request),
}

/// A queue. The observations of a request that it returns suffice for a response, but not for a decision.
#[derive(Default)]
pub(crate) struct WaitingRequests {
    entries: VecDeque<Entry>,
    /// Whether the requests keep their observations. Those of the encoded ones are in the next two fields.
    keeps_observations: bool,
    legs: VecDeque<(Revision, MemberId, Good)>,
    offers: VecDeque<Observation>,
}

impl RequestState {
    /// Returns the origin if an [`Entry::Encoded`] has all the state other than the observations.
    #[inline]
    fn find_origin_of_first_attempt(&self) -> Option<Origin> {
        let Self {
            task: Task::Write(write),
            reply_to: Some((origin, _)),
            may_have_committed: false,
            read_revision: None,
            rejected_at: None,
            has_replaced_observed_version: false,
            bypasses_cache: false,
            was_returned: false,
            has_awaited_rival: false,
            has_awaited_partition: false,
            has_stored_commit: false,
            stage_times,
            submission: _,
            deadline: _,
            arrived_at: _,
            min_revision: _,
            observations: _,
            positions: _,
            spare_legs: _,
        } = self
        else {
            return None;
        };
        let is_usual = !matches!(write.request.operation, Operation::Put(_) | Operation::CancelAll { .. });
        (is_usual && !write.counts_open_offers && *stage_times == Default::default()).then_some(*origin)
    }
}

impl WaitingRequests {
    /// For requests whose candidates have been encoded.
    pub(crate) fn with_observations() -> Self {
        Self { keeps_observations: true, ..Self::default() }
    }

    /// An empty queue with room for a few more requests than this one has. Growing would copy each queue several times per tick.
    pub(crate) fn create_successor(&self) -> Self {
        fn create_similar<T>(queue: &VecDeque<T>) -> VecDeque<T> {
            VecDeque::with_capacity(queue.len() * 5 / 4)
        }
        Self {
            entries: create_similar(&self.entries),
            keeps_observations: self.keeps_observations,
            legs: create_similar(&self.legs),
            offers: create_similar(&self.offers),
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    #[inline]
    pub(crate) fn push_request(&mut self, pool: &mut RequestPool, mut request: Request) {
        let Some(origin) = request.find_origin_of_first_attempt() else {
            return self.entries.push_back(Entry::Whole(request));
        };
        if self.keeps_observations && !self.try_store_observations(&mut request.observations) {
            return self.entries.push_back(Entry::Whole(request));
        }
        let RequestState { arrived_at, deadline, min_revision, .. } = *request;
        let submission = std::mem::take(&mut request.submission);
        self.entries.push_back(Entry::Encoded { submission, origin, arrived_at, deadline, min_revision });
        pool.release_request(request);
    }

    /// Fails unless the id is absent and every offer exists.
    #[inline]
    fn try_store_observations(&mut self, observations: &mut Vec<Observation>) -> bool {
        match &observations[..] {
            [
                Observation { answer: Answer::IdAbsent, .. },
                Observation { answer: Answer::Offer { .. }, .. },
            ] => {
                self.offers.extend(observations.pop());
                true
            }
            [Observation { answer: Answer::IdAbsent, .. }, legs @ ..] => {
                let old_length = self.legs.len();
                for leg in legs {
                    let Answer::Leg { state, terms } = &leg.answer else {
                        self.legs.truncate(old_length);
                        return false;
                    };
                    self.legs.push_back((state.version, terms.member_id, terms.give_good));
                }
                true
            }
            _ => false,
        }
    }

    #[inline]
    pub(crate) fn take_request(&mut self, pool: &mut RequestPool) -> Option<Request> {
        if let Some(Entry::Encoded { submission, .. }) = self.entries.get(PREFETCH_DISTANCE) {
            (0..3).for_each(|line_index| prefetch_address(submission.as_ptr().wrapping_add(64 * line_index)));
        }
        let (submission, origin, arrived_at, deadline, min_revision) = match self.entries.pop_front()? {
            Entry::Whole(request) => return Some(request),
            Entry::Encoded { submission, origin, arrived_at, deadline, min_revision } => {
                (submission, origin, arrived_at, deadline, min_revision)
            }
        };
        let (mut request, ticket) =
            pool.decode_request(&mut &submission[..]).expect("the submission was decoded on arrival");
        (request.submission, request.reply_to) = (submission, Some((origin, ticket)));
        (request.arrived_at, request.deadline, request.min_revision) = (arrived_at, deadline, min_revision);
        if self.keeps_observations {
            self.restore_observations(&mut request);
        }
        Some(request)
    }

    #[inline]
    fn restore_observations(&mut self, RequestState { task, observations, .. }: &mut RequestState) {
        observations.push(Observation { answer: Answer::IdAbsent, ..Observation::MISSING });
        let Task::Write(write) = task else { unreachable!("an encoded request is a write") };
        match &write.request.operation {
            Operation::Post(_) => {}
            Operation::Propose(proposal) => {
                for (version, member_id, give_good) in self.legs.drain(..proposal.legs.len()) {
                    let state = OfferState { version, ..OfferState::default() };
                    let answer = Answer::Leg { state, terms: LegTerms { member_id, give_good, want: None } };
                    observations.push(Observation { answer, revision: Revision(0), log_time: 0 });
                }
            }
            _ => observations.push(self.offers.pop_front().expect("a trader's write has stored its offer")),
        }
    }
}
