//! Stores batches as bodies on a stripe of log servers, and gets around the servers that are slow or lost.
//!
//! A route is the log server that carries the keys and the verdicts. A proxy prefers the servers of one stripe, then those
//! of the next, and last the inline path. A late body takes a second route under the same batch name, which the leader
//! certifies once. Within the stripe that costs no bytes, because all three servers already have the body.
//!
//! The leader orders a body after two of three syncs, so the proxy keeps it as a further copy until its entry is stable.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use folkring_book::Revision;
use folkring_role::Context;
use folkring_route::{RoutePolicy, RouteSelector};
use folkring_wire::certification::VerdictBatch;
use folkring_wire::map::ServiceState;
use folkring_wire::order::{BodyHeader, BodyName};
use folkring_wire::stripe::{Body, StripeMessage};
use folkring_wire::validation::BatchName;
use folkring_wire::{ClusterMap, Instant, Message, NodeId, Role};

/// The delay that the inline path counts as having, so that any log server which answers is better.
const INLINE_DELAY_US: u64 = 1_000_000;
/// The leader's horizon passes a body within this many health intervals.
const HORIZON_INTERVAL_COUNT: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Route {
    Carrier(NodeId),
    Inline,
}

struct SentBody {
    name: BodyName,
    body: Body,
    term: u64,
    leader: NodeId,
    /// With the time at which the body took each.
    routes: Vec<(Route, Instant)>,
}

struct RetainedBody {
    sent: SentBody,
    /// The body is not in the log after this revision. It is `None` while the body may still be ordered.
    last_revision: Option<Revision>,
}

pub(crate) struct BodySender {
    selector: RouteSelector<Route>,
    routes_map_version: Option<u64>,
    /// A committed index, and when the leader's message with it arrived.
    base: Option<(u64, Instant)>,
    /// The bodies whose verdicts the submitter awaits.
    awaited: BTreeMap<BatchName, SentBody>,
    retained: Vec<RetainedBody>,
    /// Of `awaited` and `retained`.
    byte_count: usize,
    /// When any log server last answered a probe.
    probed_at: Instant,
}

impl Default for BodySender {
    fn default() -> Self {
        Self {
            selector: RouteSelector::new(RoutePolicy::default(), 0),
            routes_map_version: None,
            base: None,
            awaited: BTreeMap::new(),
            retained: Vec::new(),
            byte_count: 0,
            probed_at: Instant::default(),
        }
    }
}

/// Returns the index of the stripe of `proxy` among `stripe_count`, and how many proxies have taken that stripe before it.
/// The proxies with the most write gateways choose first, and each takes the stripe with the fewest so far.
fn select_stripe(map: &ClusterMap, proxy: NodeId, stripe_count: usize) -> (usize, usize) {
    let mut gateway_counts = BTreeMap::from_iter(map.list_nodes(Role::Proxy).map(|proxy| (proxy, 0_usize)));
    for gateway in map.list_write_gateways() {
        let target = map.nodes[&gateway].request_targets.first();
        target.and_then(|target| gateway_counts.get_mut(target)).into_iter().for_each(|count| *count += 1);
    }
    let mut proxies = Vec::from_iter(gateway_counts);
    proxies.sort_by_key(|&(_, gateway_count)| Reverse(gateway_count));
    // The gateways and the proxies of each stripe.
    let mut loads = vec![(0, 0); stripe_count];
    for (other, gateway_count) in proxies {
        let Some((index, load)) = loads.iter_mut().enumerate().min_by_key(|(_, load)| **load) else { break };
        if other == proxy {
            return (index, load.1);
        }
        *load = (load.0 + gateway_count, load.1 + 1);
    }
    (0, 0)
}

/// The proxies of a stripe prefer the same carrier, so that the leader receives one message per stripe and tick.
fn list_routes(map: &ClusterMap, proxy: NodeId) -> Vec<Route> {
    let stripe_ids = Vec::from_iter(map.list_stripes(ServiceState::Open));
    let count = stripe_ids.len();
    let (index, rank) = select_stripe(map, proxy, count);
    // The proxies of one stripe have different second stripes, which divides the load of a stripe that fails.
    let offsets = [0, 1 + rank % count.saturating_sub(1).max(1)];
    let carriers = offsets
        .into_iter()
        .take(count)
        .flat_map(|offset| map.list_carriers(stripe_ids[(index + offset) % count]));
    carriers.map(Route::Carrier).chain([Route::Inline]).collect()
}

pub(super) fn build_certify(header: BodyHeader, candidates: bytes::Bytes) -> Message {
    let BodyHeader { batch_name, term, tick, map_version, positions, demand } = header;
    Message::Certify { name: batch_name, term, tick, map_version, positions, demand, candidates }
}

impl SentBody {
    fn has_taken(&self, route: Route) -> bool {
        self.routes.iter().any(|&(taken, _)| taken == route)
    }

    fn send_through(&mut self, context: &mut Context, route: Route) {
        let map = context.map().clone();
        if let Route::Carrier(carrier) = route {
            let Some(stripe) = map.get_stripe_of(carrier).and_then(|id| map.wide().stripes.get(&id)) else {
                return;
            };
            let is_stored = stripe.servers.iter().any(|&server| self.has_taken(Route::Carrier(server)));
            let (name, body, leader) = (self.name, (!is_stored).then_some(&self.body), self.leader);
            for server in stripe.servers {
                let message = StripeMessage::StoreBody { name, body: body.cloned(), carrier, leader };
                context.send_message(server, Message::Stripe(message));
            }
        } else {
            let (header, candidates) = self.body.decode();
            context.send_message(self.leader, build_certify(header, candidates.to_vec().into()));
        }
        self.routes.push((route, context.now));
    }
}

impl BodySender {
    pub(crate) fn record_commit_index(&mut self, context: &Context, index: u64) {
        self.base = Some((index.max(self.base.map_or(0, |(base_index, _)| base_index)), context.now));
    }

    /// Returns false if the batch must take the inline path. So does the first one after a pause, because the leader
    /// refuses a body with an old `base_index`.
    pub(super) fn try_send_body(
        &mut self,
        context: &mut Context,
        leader: NodeId,
        header: &BodyHeader,
        candidates: &[u8],
    ) -> bool {
        self.update_routes(context);
        if candidates.is_empty() || self.selector.list_routes().count() == 1 {
            return false;
        }
        let base = self.base.filter(|&(_, time)| context.now < time + context.settings.health_interval());
        let route = self.selector.get_current().filter(|&route| route != Route::Inline);
        let has_room = self.byte_count < context.settings.max_uncommitted_bytes;
        let Some(((base_index, _), route)) = base.zip(route).filter(|_| has_room) else {
            context.count_event("proxy_inline_batches");
            return false;
        };
        context.count_event("proxy_bodies");
        let body = Body::new(header, candidates);
        let name = body.compute_name(base_index);
        let mut sent = SentBody { name, body, term: header.term, leader, routes: Vec::new() };
        sent.send_through(context, route);
        self.selector.hedger.record_request();
        self.byte_count += name.byte_count as usize;
        self.awaited.insert(header.batch_name, sent);
        true
    }

    fn update_routes(&mut self, context: &Context) {
        let map = context.map();
        if self.routes_map_version.is_none() {
            self.selector = RouteSelector::new(RoutePolicy::default(), context.node_id.0.into());
        }
        if self.routes_map_version.replace(map.version) != Some(map.version) {
            self.selector.set_routes(&list_routes(map, context.node_id));
        }
    }

    /// Call it for each reply to a batch, also for a repeated one.
    fn record_reply(&mut self, context: &Context, from: NodeId) {
        let route =
            if context.map().get_stripe_of(from).is_some() { Route::Carrier(from) } else { Route::Inline };
        self.selector.record_answer(context.now.0, route);
    }

    pub(super) fn handle_verdicts(&mut self, context: &Context, from: NodeId, reply: &VerdictBatch) {
        self.record_reply(context, from);
        let last_revision = Some(reply.commit_revision);
        if let Some(sent) = self.awaited.remove(&reply.name) {
            self.retained.push(RetainedBody { sent, last_revision });
        }
        let horizon_delay = context.settings.health_interval() * HORIZON_INTERVAL_COUNT;
        self.retained.retain_mut(|retained| {
            let sent = &retained.sent;
            let is_old =
                sent.routes.first().is_none_or(|&(_, sent_at)| context.now >= sent_at + horizon_delay);
            if retained.last_revision.is_none() && (is_old || sent.term < reply.term) {
                retained.last_revision = last_revision;
            }
            let is_stable =
                retained.last_revision.is_some_and(|last| last <= reply.durability.stable_revision);
            self.byte_count -= if is_stable { sent.name.byte_count as usize } else { 0 };
            !is_stable
        });
    }

    /// The leader will never order that batch.
    pub(super) fn handle_refusal(&mut self, context: &Context, from: NodeId, name: BatchName) {
        self.record_reply(context, from);
        if let Some(sent) = self.awaited.remove(&name) {
            self.byte_count -= sent.name.byte_count as usize;
        }
    }

    /// The batch gets no verdict, but its body may be ordered.
    pub(super) fn abandon_body(&mut self, name: BatchName) {
        self.retained
            .extend(self.awaited.remove(&name).map(|sent| RetainedBody { sent, last_revision: None }));
    }

    pub(crate) fn handle_message(&mut self, context: &mut Context, from: NodeId, message: StripeMessage) {
        match message {
            StripeMessage::FetchBodies(names) => {
                let find_body = |name| {
                    let mut bodies =
                        self.awaited.values().chain(self.retained.iter().map(|retained| &retained.sent));
                    (name, bodies.find(|sent| sent.name == name).map(|sent| sent.body.clone()))
                };
                let bodies = Vec::from_iter(names.into_iter().map(find_body));
                let served_count = bodies.iter().filter(|(_, body)| body.is_some()).count();
                context.add_to_counter("proxy_retained_bodies_served", served_count as u64);
                context.send_message(from, Message::Stripe(StripeMessage::FetchedBodies(bodies)));
            }
            StripeMessage::CarrierProbed { tag, own_delay } => {
                self.probed_at = context.now;
                let delay_us = own_delay.as_micros() as u64;
                self.selector.record_probe_reply(context.now.0, Route::Carrier(from), tag, delay_us);
            }
            _ => {}
        }
    }

    /// `is_active` is false while the proxy has no batch, and then it sends no probes.
    pub(super) fn poll(&mut self, context: &mut Context, is_active: bool) {
        self.update_routes(context);
        if !is_active || self.selector.list_routes().count() == 1 {
            return;
        }
        let min_hedge_delay_us = context.get_min_hedge_delay().as_micros() as u64;
        // Every server of a stripe stores all of its bodies anyway, and one carrier per stripe costs the leader least.
        self.selector.policy =
            RoutePolicy { min_hedge_delay_us, can_leave_together: true, ..context.get_route_policy() };
        let (now_us, oldest) =
            (context.now.0, self.awaited.values().next().and_then(|sent| sent.routes.first()));
        if self.selector.poll_switch(now_us, oldest.map(|(_, sent_at)| sent_at.0)).is_some() {
            context.count_event("proxy_carrier_switches");
        }
        // After a switch or a new map, the bodies in flight follow to the current route.
        let (current, hedge_route) = (self.selector.get_current(), self.selector.get_hedge_route());
        for sent in self.awaited.values_mut() {
            if let Some(route) = current.filter(|&route| !sent.has_taken(route)) {
                sent.send_through(context, route);
            } else if let Some(route) = hedge_route.filter(|&route| !sent.has_taken(route))
                && self.selector.hedger.try_hedge(now_us)
            {
                context.count_event("proxy_hedged_bodies");
                sent.send_through(context, route);
            }
        }
        for route in self.selector.poll_probes(now_us) {
            if let Route::Carrier(carrier) = route {
                context.send_message(carrier, Message::Stripe(StripeMessage::ProbeCarrier { tag: now_us }));
            } else if self.is_inline_path_needed(context) {
                self.selector.record_probe_reply(now_us, route, now_us, INLINE_DELAY_US);
                context.request_poll(context.now);
            }
        }
        self.selector.get_deadline_us().inspect(|&deadline_us| context.request_poll(Instant(deadline_us)));
    }

    fn is_inline_path_needed(&self, context: &Context) -> bool {
        let silent_since =
            self.selector.get_silence_start_us().map(|start_us| Instant(start_us).max(self.probed_at));
        self.selector.get_current() == Some(Route::Inline)
            || silent_since.is_some_and(|time| context.now >= time + context.settings.stream_timeout() / 2)
    }
}

#[cfg(test)]
mod tests {
    use folkring_topology::{TopologyOptions, plan_cluster};

    use super::*;

    #[test]
    fn stripes_get_equally_many_gateways_from_unequal_proxies() {
        let mut options = TopologyOptions::default();
        (options.plan.proxy_count, options.plan.write_gateway_count) = (Some(3), Some(6));
        options.wide_plan.stripe_count = Some(2);
        let mut map = plan_cluster(vec![Default::default(); 100], &options).unwrap();
        let proxies = Vec::from_iter(map.list_nodes(Role::Proxy));
        for (gateway, proxy_index) in map.list_write_gateways().into_iter().zip([0, 0, 0, 1, 2, 2]) {
            map.nodes.get_mut(&gateway).unwrap().request_targets = vec![proxies[proxy_index]];
        }
        let carriers = [0, 1, 2].map(|proxy_index| list_routes(&map, proxies[proxy_index])[0]);
        assert!(carriers[0] != carriers[1] && carriers[1] == carriers[2], "{carriers:?}");
    }
}
