//! Holds a worker's links to the few servers that its [`GatewaySelector`] names.
//!
//! A worker sends one batch per interval, so its message rate does not depend on the cluster's size or the
//! request rate. The workers of all generators start at evenly spaced servers.

use std::sync::Arc;

use anyhow::{Result, ensure};
use folkring_client_core::selection::{GatewaySelector, SMALL_CLUSTER_GATEWAY_COUNT};

use super::Context;
use crate::system::{Link, Request, ResponseSender, System};

/// A worker uses one server for each of these peak request rates, if the cluster has enough of them.
const REQUESTS_PER_SERVER_S: f64 = 6_000.0;
/// Under overload a worker uses its whole share of the servers, up to this many.
const MAX_ACTIVE_COUNT: usize = 16;
/// A link that is no longer selected stays open this long for the results in flight.
const CLOSE_DELAY_US: u64 = 2_000_000;

struct OpenLink {
    endpoint_index: usize,
    link: Box<dyn Link>,
    last_selected_us: u64,
}

pub(crate) struct Router {
    pub selector: GatewaySelector,
    system: Arc<dyn System>,
    responses: ResponseSender,
    links: Vec<OpenLink>,
    connected_endpoints: Vec<usize>,
}

impl Router {
    pub fn open(context: &Context, system: Arc<dyn System>, responses: ResponseSender) -> Result<Self> {
        let (endpoint_count, worker_count) = (system.get_endpoint_count(), context.worker_count);
        ensure!(endpoint_count > 0, "the system under test has no endpoint");
        let peak_rate = context.workload.find_peak_requests_per_s() / worker_count as f64;
        let required_count = (peak_rate / REQUESTS_PER_SERVER_S).ceil() as usize;
        let active_count = context.options.gateways_per_worker.unwrap_or(match endpoint_count {
            ..=SMALL_CLUSTER_GATEWAY_COUNT if worker_count.is_multiple_of(endpoint_count) => 1,
            ..=SMALL_CLUSTER_GATEWAY_COUNT => endpoint_count,
            _ => required_count.min(endpoint_count.div_ceil(worker_count).max(2)),
        });
        let first_endpoint = responses.worker_index() * endpoint_count / worker_count;
        // If nearly every server has a worker of its own, a second server would only pass an overload on.
        let max_active_count = match endpoint_count * 2 / worker_count {
            ..3 => 1,
            _ => endpoint_count.div_ceil(worker_count).min(MAX_ACTIVE_COUNT),
        };
        let seed = responses.worker_index() as u64;
        let selector = GatewaySelector::new(endpoint_count, first_endpoint, active_count, seed)
            .with_max_active_count(max_active_count)
            .with_load_division();
        let mut router =
            Self { selector, system, responses, links: Vec::new(), connected_endpoints: Vec::new() };
        router.update_links(context.clock.get_time_us())?;
        Ok(router)
    }

    /// Returns the endpoints whose connection has closed since the last call.
    pub fn update_links(&mut self, now_us: u64) -> Result<Vec<usize>> {
        let Self { selector, links, system, .. } = self;
        selector.set_gateway_count(system.get_endpoint_count());
        selector.advance_time(now_us);
        for endpoint_index in selector.list_gateways() {
            if let Some(open) = links.iter_mut().find(|open| open.endpoint_index == endpoint_index) {
                open.last_selected_us = now_us;
            } else {
                let link = system.open_link(endpoint_index, self.responses.clone())?;
                links.push(OpenLink { endpoint_index, link, last_selected_us: now_us });
            }
        }
        links.retain(|open| now_us < open.last_selected_us + CLOSE_DELAY_US);
        let connected = Vec::from_iter(
            links.iter().filter(|open| open.link.is_connected()).map(|open| open.endpoint_index),
        );
        selector.update_connections(|endpoint_index| connected.contains(&endpoint_index));
        let mut closed = std::mem::replace(&mut self.connected_endpoints, connected);
        closed.retain(|endpoint_index| !self.connected_endpoints.contains(endpoint_index));
        Ok(closed)
    }

    pub fn submit_batch(&mut self, endpoint_index: usize, batch: &[Request<'_>]) {
        let open = self.links.iter_mut().find(|open| open.endpoint_index == endpoint_index);
        open.expect("update_links opens a link for each candidate").link.submit_batch(batch);
    }

    pub fn get_endpoint_name(&self, endpoint_index: usize) -> String {
        self.system.get_endpoint_name(endpoint_index)
    }
}
