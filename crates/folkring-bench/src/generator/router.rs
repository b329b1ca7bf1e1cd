//! Chooses the server for each batch of a worker.
//!
//! A worker sends one batch per interval and rotates over a few primary servers, so its message rate does
//! not depend on the cluster's size or the request rate. It avoids a server that stops committing posts.
//! Rejections prove nothing, because a gateway that is cut off from its cluster still filters proposals.

use anyhow::{Result, ensure};

use crate::system::{Link, Request, ResponseSender, System};

/// A server that commits nothing for this long after a post is unresponsive. It is also the probe interval.
const UNRESPONSIVE_AFTER_US: u64 = 250_000;
const SPARE_COUNT: usize = 2;

struct Route {
    link: Box<dyn Link>,
    /// When the first post after the latest commit was sent.
    waiting_since_us: Option<u64>,
    last_post_at_us: u64,
}

impl Route {
    fn is_responsive(&self, now_us: u64) -> bool {
        self.link.is_connected()
            && self.waiting_since_us.is_none_or(|since_us| now_us < since_us + UNRESPONSIVE_AFTER_US)
    }
}

pub(crate) struct Router {
    routes: Vec<Route>,
    primary_count: usize,
    previous_index: usize,
}

impl Router {
    pub fn open(
        system: &dyn System,
        worker_index: usize,
        worker_count: usize,
        responses: &ResponseSender,
    ) -> Result<Self> {
        let endpoint_count = system.get_endpoint_count();
        ensure!(endpoint_count > 0, "the system under test has no endpoint");
        let primary_count =
            if endpoint_count <= 4 { endpoint_count } else { endpoint_count.div_ceil(worker_count).max(2) };
        let first_endpoint = worker_index * endpoint_count / worker_count;
        let routes = (0..endpoint_count.min(primary_count + SPARE_COUNT)).map(|offset| {
            let link = system.open_link((first_endpoint + offset) % endpoint_count, responses.clone())?;
            Ok(Route { link, waiting_since_us: None, last_post_at_us: 0 })
        });
        Ok(Self { routes: routes.collect::<Result<_>>()?, primary_count, previous_index: 0 })
    }

    /// Returns the next route, and whether another one is equally usable.
    pub fn select_route(&mut self, now_us: u64) -> (usize, bool) {
        let get_penalty = |index: usize| match &self.routes[index] {
            route if route.is_responsive(now_us) => u8::from(index >= self.primary_count),
            route => 2 + u8::from(!route.link.is_connected()),
        };
        let rotation =
            (1..=self.routes.len()).map(|offset| (self.previous_index + offset) % self.routes.len());
        let selected =
            rotation.clone().min_by_key(|&index| get_penalty(index)).expect("a router has a route");
        let has_alternative =
            rotation.filter(|&index| get_penalty(index) == get_penalty(selected)).count() > 1;
        self.previous_index = selected;
        (selected, has_alternative)
    }

    /// Returns an unresponsive route that should get a post, to find out whether it has recovered.
    pub fn find_route_to_probe(&self, now_us: u64) -> Option<usize> {
        self.routes.iter().position(|route| {
            route.link.is_connected()
                && !route.is_responsive(now_us)
                && now_us >= route.last_post_at_us + UNRESPONSIVE_AFTER_US
        })
    }

    pub fn submit_batch(&mut self, route_index: usize, batch: &[Request<'_>]) {
        self.routes[route_index].link.submit_batch(batch);
    }

    pub fn record_post(&mut self, route_index: usize, now_us: u64) {
        let route = &mut self.routes[route_index];
        route.waiting_since_us.get_or_insert(now_us);
        route.last_post_at_us = now_us;
    }

    pub fn record_commit(&mut self, route_index: usize) {
        self.routes[route_index].waiting_since_us = None;
    }
}
