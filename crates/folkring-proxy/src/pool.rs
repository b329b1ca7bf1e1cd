//! Reuses the memory of the last finished requests, which is still in the CPU's cache.

use folkring_book::Subject;
use folkring_book::limits::MAX_LEG_COUNT;
use folkring_wire::Instant;
use folkring_wire::task::{Task, take_submission};

use crate::lookup::PREFETCH_GROUP_SIZE;
use crate::request::{Request, RequestState};

const MAX_SPARE_COUNT: usize = 2 * PREFETCH_GROUP_SIZE;

#[derive(Default)]
pub(crate) struct RequestPool {
    requests: Vec<Request>,
    last_subject: Subject,
}

impl RequestPool {
    /// The result is like that of [`RequestState::new`].
    #[inline]
    pub(crate) fn take_request(&mut self) -> Request {
        self.requests
            .pop()
            .unwrap_or_else(|| Box::new(RequestState::new(Task::ReadRevision, None, Instant::NEVER)))
    }

    /// Returns a request with the task of the first submission in `bytes`, and its ticket. Returns `None` for invalid bytes.
    #[inline]
    pub(crate) fn decode_request(&mut self, bytes: &mut &[u8]) -> Option<(Request, u64)> {
        let mut request = self.take_request();
        let ticket =
            take_submission(bytes, &mut request.task, &mut request.spare_legs, &mut self.last_subject)?;
        Some((request, ticket))
    }

    #[inline]
    pub(crate) fn release_request(&mut self, mut request: Request) {
        if self.requests.len() < MAX_SPARE_COUNT && request.observations.capacity() <= 2 * MAX_LEG_COUNT {
            request.reset();
            self.requests.push(request);
        }
    }
}
