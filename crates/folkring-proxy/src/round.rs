//! The parts of a round to the shards, and the requests that wait for the answers of shards or of cache partitions.

use folkring_book::Revision;
use folkring_wire::NodeId;
use folkring_wire::batch::Position;
use folkring_wire::codec::append_value;
use folkring_wire::reply_size::DEFAULT_WANT_LIMIT;
use folkring_wire::validation::{Check, ValidationPart};

use crate::request::{Observation, Request};

/// The request index and the observation index of a check.
pub(crate) type Target = (u16, u16);

#[derive(Default)]
pub(crate) struct PartBuilder {
    checks: Vec<u8>,
    want_limits: Vec<(usize, usize)>,
    pub(crate) targets: Vec<Target>,
    pub(crate) min_revision: Revision,
}

impl PartBuilder {
    #[inline]
    pub(crate) fn append_check(&mut self, check: &Check, want_limit: usize, target: Target) {
        if want_limit > DEFAULT_WANT_LIMIT {
            self.want_limits.push((self.targets.len(), want_limit));
        }
        append_value(&mut self.checks, check);
        self.targets.push(target);
    }

    pub(crate) fn into_part(self, replica: NodeId) -> (ValidationPart, Vec<Target>) {
        let Self { checks, want_limits, targets, min_revision } = self;
        (ValidationPart { replica, min_revision, checks: checks.into(), want_limits }, targets)
    }
}

/// Each unfinished request of a round, with the number of its checks that have no reply.
#[derive(Default)]
pub(crate) struct RoundRequests(Vec<Option<(Request, usize)>>);

impl RoundRequests {
    /// The index of the next request.
    pub(crate) fn get_next_index(&self) -> u16 {
        self.0.len() as u16
    }

    pub(crate) fn add_request(&mut self, request: Request, check_count: usize) {
        self.0.push(Some((request, check_count)));
    }

    pub(crate) fn count_unfinished(&self) -> usize {
        self.0.iter().flatten().count()
    }

    pub(crate) fn take_unfinished(&mut self) -> impl Iterator<Item = Request> {
        self.0.drain(..).flatten().map(|(request, _)| request)
    }

    /// Returns the request after its last check. Without an `answer`, the observation stays missing.
    #[inline]
    pub(crate) fn finish_check(
        &mut self,
        (request_index, observation_index): Target,
        answer: Option<(Observation, Position)>,
    ) -> Option<Request> {
        let entry = &mut self.0[usize::from(request_index)];
        let (request, missing_count) = entry.as_mut().expect("a request stays until its last answer");
        if let Some((observation, position)) = answer {
            request.observations[usize::from(observation_index)] = observation;
            if !request.positions.contains(&position) {
                request.positions.push(position);
            }
        }
        *missing_count -= 1;
        entry.take_if(|(_, missing_count)| *missing_count == 0).map(|(request, _)| request)
    }
}
