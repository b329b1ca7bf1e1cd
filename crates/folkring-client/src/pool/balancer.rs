//! Uses a cluster's public endpoint, behind which a load balancer gives each connection or call some gateway.
//!
//! The pool lists that endpoint several times, and each entry has connections of its own. So the standby for writes, the
//! second stream of a feed and the parts of a download work as they do with several gateways, and a failover is a new
//! connection. An entry gets no ping or probe: those would reach some other gateway, and their handshakes can overload
//! the balancer. See `journal/load-balancers.md`.

use std::sync::Arc;
use std::time::Duration;

use folkring_api::v1;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::{Gateway, GatewayPool, lock_list};
use crate::Result;
use crate::connection::{await_response, wait_for_name_lookup};

/// A feed's two streams leave two entries to choose from, and a download requests four parts at a time.
const ENTRY_COUNT: usize = 4;
const FIRST_CONNECTION_COUNT: usize = 3;
/// An endpoint that takes longer is asked again on another connection.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

impl GatewayPool {
    /// Until the first list arrives, any configured endpoint may be a balancer that has not yet noticed a failed gateway.
    pub(super) async fn discover_with_new_connections(&self) -> Result<()> {
        let (mut attempts, mut remaining_count) = (FuturesUnordered::new(), FIRST_CONNECTION_COUNT);
        loop {
            if remaining_count > 0 {
                remaining_count -= 1;
                lock_list(&self.gateways).iter().for_each(|gateway| gateway.close_connection());
                attempts.push(self.discover_gateways());
            }
            tokio::select! {
                Some(result) = attempts.next() => {
                    let is_last = remaining_count == 0 && attempts.is_empty();
                    if is_last || !result.as_ref().is_err_and(|error| error.is_transient()) {
                        return result;
                    }
                }
                () = tokio::time::sleep(ANSWER_TIMEOUT), if remaining_count > 0 => {}
            }
        }
    }

    /// A client that was given other endpoints may be unable to reach the public one. It then keeps to those.
    pub(super) async fn can_use_public_endpoint(&self, endpoint: &str, responder: &Gateway) -> bool {
        let is_configured = |gateway: &Arc<Gateway>| gateway.is_configured && *gateway.endpoint == *endpoint;
        if *responder.endpoint == *endpoint || lock_list(&self.gateways).iter().any(is_configured) {
            return true;
        }
        let Ok(mut stub) = self.connector.create_stub(endpoint) else { return false };
        wait_for_name_lookup(endpoint).await;
        await_response(ANSWER_TIMEOUT, stub.get_identity(v1::GetIdentityRequest {})).await.is_ok()
    }

    /// Returns the indexes of the entries for `endpoint`, after adding the missing ones.
    pub(super) fn add_balancer_entries(&self, endpoint: &str) -> Vec<usize> {
        let mut gateways = lock_list(&self.gateways);
        let mut entries =
            Vec::from_iter(gateways.iter().filter(|entry| *entry.endpoint == *endpoint).cloned());
        entries.resize_with(ENTRY_COUNT, || self.insert_gateway(&mut gateways, endpoint.into(), false));
        entries.iter().for_each(|entry| entry.mark_as_balancer());
        entries.sort_unstable_by_key(|entry| entry.index);
        entries.iter().map(|entry| entry.index).collect()
    }
}
