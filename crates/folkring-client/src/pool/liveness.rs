//! Finds a live gateway in a time that does not depend on the number of dead ones.
//!
//! The cluster also lists gateways that have failed, and after the loss of a zone those can be all that it prefers for reads.
//! So a client that meets a second gateway without an answer pings all of them at once. A ping does not involve the rest of
//! the cluster, so neither a stall of the cluster nor the failure of one gateway makes a feed or a read do that.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use folkring_api::v1::{self, Reason};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all, select_ok};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use super::{Gateway, GatewayPool, PROBE_INTERVAL, lock_list};
use crate::Error;
use crate::connection::await_response;

/// Also the shortest interval between two pings of one gateway.
const PING_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a client tries gateways one at a time.
pub(super) const SEARCH_DELAY: Duration = Duration::from_millis(250);
/// A search pings gateways for writes this much later than those for reads.
const PRIORITY_DELAY: Duration = Duration::from_millis(100);

/// The start time of a ping, and whether the gateway answers it.
pub(super) type Ping = (Instant, Shared<BoxFuture<'static, bool>>);

impl GatewayPool {
    /// Yields whether `gateway` answers. If not, it becomes unhealthy, also if the caller has dropped the result.
    fn ping_gateway(&self, gateway: &Arc<Gateway>) -> Shared<BoxFuture<'static, bool>> {
        if gateway.is_balancer() {
            return std::future::ready(true).boxed().shared();
        }
        let start_ping = || {
            // On a shared connection, the response could wait behind a large one.
            let (stub, gateway) = (self.connector.create_stub(&gateway.endpoint), gateway.clone());
            let call =
                async { await_response(PING_TIMEOUT, stub?.get_identity(v1::GetIdentityRequest {})).await };
            let task = tokio::spawn(async move {
                let has_answered = !call.await.is_err_and(|error| error.is_gateway_failure());
                // An answer does not make it healthy, because it may be cut off from the cluster.
                gateway.is_healthy.fetch_and(has_answered, Relaxed);
                has_answered
            });
            (Instant::now(), task.map(|result| result.unwrap_or(false)).boxed().shared())
        };
        let mut ping = lock_list(&gateway.latest_ping);
        ping.take_if(|(start_time, _)| start_time.elapsed() >= PING_TIMEOUT);
        ping.get_or_insert_with(start_ping).1.clone()
    }

    /// Returns the first gateway that answers a ping. The others get none if `preferred` answers within `SEARCH_DELAY`.
    pub async fn find_live_gateway(
        &self,
        preferred: &Arc<Gateway>,
        excluded_indexes: &[usize],
    ) -> Option<Arc<Gateway>> {
        if timeout(SEARCH_DELAY, self.ping_gateway(preferred)).await == Ok(true) {
            return Some(preferred.clone());
        }
        let mut gateways = lock_list(&self.gateways).clone();
        gateways
            .retain(|gateway| gateway.index != preferred.index && !excluded_indexes.contains(&gateway.index));
        gateways.shuffle(&mut rand::rng());
        // An unhealthy gateway can answer a ping although it is cut off from the cluster.
        let (healthy, unhealthy): (Vec<_>, Vec<_>) =
            std::iter::once(preferred.clone()).chain(gateways).partition(|gateway| gateway.is_healthy());
        for gateways in [healthy, unhealthy].into_iter().filter(|gateways| !gateways.is_empty()) {
            let pings = gateways.into_iter().map(|gateway| {
                Box::pin(async move {
                    sleep(PRIORITY_DELAY * u32::from(gateway.is_reserved_for_writes())).await;
                    self.ping_gateway(&gateway).await.then_some(gateway).ok_or(())
                })
            });
            if let Ok((gateway, _)) = select_ok(pings).await {
                return Some(gateway);
            }
        }
        None
    }

    /// For a call without a short timeout. Returns once `gateway` sends nothing and answers no ping, although another one
    /// does. By then, all dead gateways are unhealthy.
    pub async fn wait_for_failure(&self, gateway: &Arc<Gateway>) -> Error {
        loop {
            let byte_count = gateway.received_byte_count.load(Relaxed);
            let is_silent = || gateway.received_byte_count.load(Relaxed) == byte_count;
            sleep(PROBE_INTERVAL).await;
            if !is_silent() || self.ping_gateway(gateway).await {
                continue;
            }
            let (second_ping, gateways) = (self.ping_gateway(gateway), lock_list(&self.gateways).clone());
            let pings = Vec::from_iter(gateways.iter().map(|other| self.ping_gateway(other)));
            if join_all(pings).await.contains(&true) && !second_ping.await && is_silent() {
                return Error::new(
                    Reason::Timeout,
                    format!("no response to a ping within {PING_TIMEOUT:.1?}"),
                );
            }
        }
    }
}
