//! Bounds the memory of unary responses, from the read that produces them until the connection has sent them.
//!
//! A small request can have a response of megabytes, and a client can send many without reading any. So a response
//! reserves its size before it waits for anything, and a connection that leaves one unread is closed.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use folkring_api::v1::Reason;
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use parking_lot::Mutex;

use crate::Service;
use crate::auth::Caller;
use crate::error::{ApiError, ApiResult};
use crate::fleets::Fleet;

const MAX_SUBJECT_BYTES: usize = 128 << 20;
const MAX_GATEWAY_BYTES: usize = 512 << 20;
/// A subject may hold this much even beyond [`MAX_GATEWAY_BYTES`], so that others cannot stop its small reads.
const GUARANTEED_SUBJECT_BYTES: usize = 128 << 10;
/// A response that stays unread for this long closes its connection, at the latest after twice as long.
pub const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);
/// hyper may copy a frame into a buffer that no reservation covers.
const MAX_FRAME_BYTES: usize = 256 << 10;

/// One response's share of the limits, which is released on drop.
pub struct ResponseReservation {
    fleet: Arc<Fleet>,
    gateway_byte_count: Arc<AtomicUsize>,
    byte_count: usize,
}

fn create_limit_error(scope: &str, limit: usize) -> ApiError {
    ApiError::new(Reason::Overloaded, format!("this {scope}'s unread responses exceed {limit} bytes"))
}

impl Fleet {
    /// Call it before a write, whose result cannot be refused afterwards.
    pub fn check_unread_responses(&self) -> ApiResult<()> {
        if self.response_byte_count.load(Relaxed) > MAX_SUBJECT_BYTES {
            return Err(create_limit_error("subject", MAX_SUBJECT_BYTES));
        }
        Ok(())
    }
}

impl Service {
    pub fn create_reservation(&self, caller: &Caller) -> ResponseReservation {
        ResponseReservation::new(caller.fleet.clone(), self.response_byte_count.clone())
    }
}

impl ResponseReservation {
    fn new(fleet: Arc<Fleet>, gateway_byte_count: Arc<AtomicUsize>) -> Self {
        Self { fleet, gateway_byte_count, byte_count: 0 }
    }

    /// Returns the bytes of the other responses of the subject and of the gateway.
    fn set_size(&mut self, byte_count: usize) -> [usize; 2] {
        let previous_count = std::mem::replace(&mut self.byte_count, byte_count);
        [&self.fleet.response_byte_count, &*self.gateway_byte_count]
            .map(|total| total.fetch_add(byte_count.wrapping_sub(previous_count), Relaxed) - previous_count)
    }

    /// Fails if the other responses exceed a limit, so a response of any size succeeds when it is alone.
    pub fn reserve_bytes(&mut self, byte_count: usize) -> ApiResult<()> {
        let [subject_bytes, gateway_bytes] = self.set_size(byte_count);
        if subject_bytes > MAX_SUBJECT_BYTES {
            return Err(create_limit_error("subject", MAX_SUBJECT_BYTES));
        }
        if gateway_bytes > MAX_GATEWAY_BYTES && subject_bytes + byte_count > GUARANTEED_SUBJECT_BYTES {
            return Err(create_limit_error("gateway", MAX_GATEWAY_BYTES));
        }
        Ok(())
    }

    /// Makes [`ResponseTracker::track_response`] keep `byte_count` reserved until `response` is sent.
    pub fn attach_to_response(mut self, mut response: Response, byte_count: usize) -> Response {
        self.set_size(byte_count);
        response.extensions_mut().insert(Arc::new(self));
        response
    }
}

impl Drop for ResponseReservation {
    fn drop(&mut self) {
        self.set_size(0);
    }
}

/// Finds the unread responses of one connection.
#[derive(Default)]
pub struct ResponseTracker {
    /// The responses of the current timeout period each hold a clone.
    period: Mutex<Arc<()>>,
}

impl ResponseTracker {
    pub fn track_response(&self, mut response: Response) -> Response {
        let Some(reservation) = response.extensions_mut().remove() else { return response };
        let guards = (reservation, self.period.lock().clone());
        response.map(|body| Body::new(TrackedBody { body, remainder: Bytes::new(), guards }))
    }

    /// Returns when a response has been unread for a whole period of `timeout`.
    pub async fn wait_for_unread_response(&self, timeout: Duration) {
        loop {
            let previous_period = std::mem::take(&mut *self.period.lock());
            tokio::time::sleep(timeout).await;
            if Arc::strong_count(&previous_period) > 1 {
                return;
            }
        }
    }
}

type Guards = (Arc<ResponseReservation>, Arc<()>);

/// hyper drops a body as soon as it has queued the last frame, so the frames hold the guards too.
struct TrackedBody {
    body: Body,
    /// Of the last frame of `body`.
    remainder: Bytes,
    guards: Guards,
}

struct TrackedFrame {
    data: Bytes,
    _guards: Guards,
}

impl AsRef<[u8]> for TrackedFrame {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl HttpBody for TrackedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        task: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if self.remainder.is_empty() {
            let Some(frame) = ready!(Pin::new(&mut self.body).poll_frame(task)?) else {
                return Poll::Ready(None);
            };
            match frame.into_data() {
                Ok(data) => self.remainder = data,
                Err(trailers) => return Poll::Ready(Some(Ok(trailers))),
            }
        }
        let length = self.remainder.len().min(MAX_FRAME_BYTES);
        let frame = TrackedFrame { data: self.remainder.split_to(length), _guards: self.guards.clone() };
        Poll::Ready(Some(Ok(Frame::data(Bytes::from_owner(frame)))))
    }

    fn is_end_stream(&self) -> bool {
        self.remainder.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let remaining_bytes =
            self.body.size_hint().exact().map(|length| length + self.remainder.len() as u64);
        remaining_bytes.map_or_else(SizeHint::new, SizeHint::with_exact)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use http_body_util::BodyExt;

    use super::*;

    #[test]
    fn limits_each_subject_and_the_gateway_but_not_the_small_responses_of_other_subjects() {
        let gateway_byte_count = Arc::<AtomicUsize>::default();
        let reserve_bytes = |fleet: &Arc<Fleet>, byte_count| {
            let mut reservation = ResponseReservation::new(fleet.clone(), gateway_byte_count.clone());
            reservation.reserve_bytes(byte_count).map(|()| reservation).map_err(|error| error.message)
        };
        let fleets = [(); 5].map(|()| Arc::<Fleet>::default());
        let reservations = Vec::from_iter(
            fleets[..4].iter().map(|fleet| reserve_bytes(fleet, MAX_SUBJECT_BYTES + 1).unwrap()),
        );
        assert!(reserve_bytes(&fleets[0], 1).err().unwrap().contains("subject"));
        assert!(fleets[0].check_unread_responses().is_err() && fleets[4].check_unread_responses().is_ok());
        assert!(reserve_bytes(&fleets[4], GUARANTEED_SUBJECT_BYTES + 1).err().unwrap().contains("gateway"));
        assert!(reserve_bytes(&fleets[4], GUARANTEED_SUBJECT_BYTES).is_ok());
        drop(reservations);
        assert_eq!((gateway_byte_count.load(Relaxed), fleets[0].response_byte_count.load(Relaxed)), (0, 0));
    }

    #[tokio::test]
    async fn response_is_unread_until_its_last_frame_is_dropped() {
        const TIMEOUT: Duration = Duration::from_millis(1);
        let (tracker, fleet) = (ResponseTracker::default(), Arc::<Fleet>::default());
        let create_body = || {
            let response = Response::new(Body::from(vec![0; MAX_FRAME_BYTES + 1]));
            let reservation = ResponseReservation::new(fleet.clone(), Arc::default());
            tracker.track_response(reservation.attach_to_response(response, 7)).into_body()
        };
        assert_eq!(create_body().collect().await.unwrap().to_bytes().len(), MAX_FRAME_BYTES + 1);
        let mut wait = Box::pin(tracker.wait_for_unread_response(TIMEOUT));
        for _ in 0..3 {
            assert!(wait.as_mut().now_or_never().is_none());
            tokio::time::sleep(2 * TIMEOUT).await;
        }

        let frame = create_body().frame().await.unwrap().unwrap().into_data().unwrap();
        assert_eq!((frame.len(), fleet.response_byte_count.load(Relaxed)), (MAX_FRAME_BYTES, 7));
        tokio::time::timeout(Duration::from_secs(60), wait).await.unwrap();
        drop(frame);
        assert_eq!(fleet.response_byte_count.load(Relaxed), 0);
    }
}
