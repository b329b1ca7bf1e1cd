//! Reuses the memory of finished requests.
//!
//! A tick allocates about a thousand requests whose memory has left the CPU's cache, and an allocator's free list takes one
//! miss after the other. A stack can be prefetched, and it gives the next request the memory of one that was just rejected.

use folkring_book::limits::MAX_LEG_COUNT;
use folkring_book::store::prefetch_address;
use folkring_wire::Instant;
use folkring_wire::task::Task;

use crate::request::{Observation, Request, RequestState, prefetch_values};

/// The requests of several ticks. They take at most 22 MB.
const MAX_SPARE_COUNT: usize = 8_192;

#[derive(Default)]
pub(crate) struct RequestPool {
    requests: Vec<Request>,
    /// Empty vectors.
    observations: Vec<Vec<Observation>>,
}

impl RequestPool {
    /// The result has the task of an earlier request.
    #[inline]
    pub(crate) fn take_request(&mut self) -> Request {
        let mut following = self.requests.iter().rev();
        following.nth(2).inspect(|request| prefetch_values(&request.spare_legs));
        following.nth(1).inspect(|request| prefetch_values(std::slice::from_ref::<RequestState>(request)));
        let request = self.requests.pop();
        request.unwrap_or_else(|| Box::new(RequestState::new(Task::ReadRevision, None, Instant::NEVER)))
    }

    /// Call it before the observations of `request` are replaced.
    #[inline]
    pub(crate) fn lend_observations(&mut self, request: &mut RequestState) {
        if request.observations.capacity() == 0
            && let Some(observations) = self.observations.pop()
        {
            request.observations = observations;
            if let Some(next) = self.observations.iter().nth_back(1) {
                let start = next.as_ptr().cast::<u8>();
                (0..2 * size_of::<Observation>())
                    .step_by(64)
                    .for_each(|offset| prefetch_address(start.wrapping_add(offset)));
            }
        }
    }

    #[inline]
    pub(crate) fn release_request(&mut self, mut request: Request) {
        let mut observations = std::mem::take(&mut request.observations);
        if (1..=1 + MAX_LEG_COUNT).contains(&observations.capacity())
            && self.observations.len() < MAX_SPARE_COUNT
        {
            observations.clear();
            self.observations.push(observations);
        }
        if self.requests.len() < MAX_SPARE_COUNT {
            request.reset();
            self.requests.push(request);
        }
    }
}
