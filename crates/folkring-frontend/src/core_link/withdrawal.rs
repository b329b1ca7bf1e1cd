//! Takes a gateway out of service without failing a call.
//!
//! ```text
//! Serving -> Announced -> Closed -> Finishing -> Finished
//! ```
//!
//! A client cannot tell whether a request had an effect if its connection closes under it. So the gateway first gives every kind
//! of client a signal to move, and serves whatever still arrives meanwhile.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use folkring_api::v1::Reason;
use folkring_wire::Settings;
use futures::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::error::{ApiError, ApiResult};

/// A gateway without a health check in this time is behind no load balancer that would notice the announcement.
const HEALTH_CHECK_RETENTION: Duration = Duration::from_secs(60);
/// The length of [`Phase::Closed`]. A connection without a request in this time is unlikely to have one in transit at its end.
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    #[default]
    Serving,
    /// Health checks fail, feeds end, and write streams ask their clients to finish.
    Announced,
    /// The port is closed, and each HTTP/1.1 response ends its connection.
    Closed,
    /// Connections accept no further request.
    Finishing,
}

#[derive(Default)]
pub struct Withdrawal {
    phase: watch::Sender<Phase>,
    /// The listener and each connection hold a receiver.
    activity: watch::Sender<()>,
    health_checked_at: Mutex<Option<Instant>>,
}

pub fn create_stopping_error() -> ApiError {
    ApiError::new(Reason::Unavailable, "the gateway is stopping; use another one")
}

impl Withdrawal {
    pub fn has_reached(&self, phase: Phase) -> bool {
        *self.phase.borrow() >= phase
    }

    pub fn wait_for_phase(&self, phase: Phase) -> impl Future<Output = ()> + Send + use<> {
        let mut receiver = self.phase.subscribe();
        async move { drop(receiver.wait_for(|current| *current >= phase).await) }
    }

    /// The withdrawal waits until the result is dropped.
    pub fn track_activity(&self) -> impl Send + use<> {
        self.activity.subscribe()
    }

    pub fn record_health_check(&self) {
        *self.health_checked_at.lock() = Some(Instant::now());
    }

    /// Ends `messages`, which would never end by themselves, with an error after which their client resumes elsewhere.
    pub fn end_feed<Messages: Stream<Item = ApiResult<Bytes>>>(
        self: &Arc<Self>,
        messages: Messages,
    ) -> impl Stream<Item = ApiResult<Bytes>> + use<Messages> {
        let withdrawal = self.clone();
        let error =
            async move { withdrawal.has_reached(Phase::Announced).then(|| Err(create_stopping_error())) };
        messages
            .take_until(self.wait_for_phase(Phase::Announced))
            .chain(error.map(stream::iter).flatten_stream())
    }

    /// Completes when every connection has closed, and at the latest after [`Settings::get_withdrawal_timeout`].
    pub async fn run_phases(self: Arc<Self>, settings: Arc<Settings>) {
        let run_phases = async {
            self.phase.send_replace(Phase::Announced);
            if self.health_checked_at.lock().is_some_and(|time| time.elapsed() < HEALTH_CHECK_RETENTION) {
                sleep(settings.withdrawal_notice()).await;
            }
            self.phase.send_replace(Phase::Closed);
            let _ = timeout(IDLE_TIMEOUT, self.activity.closed()).await;
            self.phase.send_replace(Phase::Finishing);
            timeout(settings.request_timeout(), self.activity.closed()).await
        };
        if !matches!(timeout(settings.get_withdrawal_timeout(), run_phases).await, Ok(Ok(()))) {
            tracing::warn!(
                connection_count = self.activity.receiver_count(),
                "stopping with unfinished calls"
            );
        }
    }
}
