//! Leaves a proxy or a log source that is alive but slow.
//!
//! A node periodically probes its current route and one other at the same time, and compares them by the rule of
//! [`folkring_role::delay`]. A route's delay is the probe's round trip plus the neighbour's estimate of its own stalls. Nothing
//! behind the neighbour counts, so only the direct users of a slow node move. Each follows its own list of alternates,
//! which divides the load. An idle machine looks fast, so the delay before a return doubles with each switch.

use std::time::Duration;

use folkring_role::Context;
use folkring_role::delay::{COMPARISON_PERIOD, SlownessDetector};
use folkring_wire::{Instant, NodeId};

/// While the current route is suspected, the interval is `COMPARISON_PERIOD` instead.
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
const MIN_RETURN_DELAY: Duration = Duration::from_secs(20);
const MAX_DELAY_EXPONENT: u32 = 3;
/// After a switch, probes pause for the return delay divided by this. This node's load may make any route slow.
const PAUSES_PER_RETURN_DELAY: u32 = 32;

struct Probe {
    /// The current route and the standby.
    routes: [NodeId; 2],
    delays: [Option<Duration>; 2],
    deadline: Instant,
}

/// Each `routes` argument starts with the preferred route.
#[derive(Default)]
pub struct RouteSelector {
    /// A preferred route, and the one that replaces it.
    replacement: Option<[NodeId; 2]>,
    probe: Option<Probe>,
    probe_count: u64,
    probed_at: Instant,
    standby_index: usize,
    detector: SlownessDetector,
    switch_count: u32,
    paused_until: Instant,
    return_at: Instant,
}

impl RouteSelector {
    pub fn get_current_index(&self, routes: &[NodeId]) -> usize {
        routes.iter().position(|&route| Some([routes[0], route]) == self.replacement).unwrap_or(0)
    }

    /// Identifies the latest probe.
    pub fn tag(&self) -> u64 {
        self.probe_count
    }

    /// Returns the two routes to which a probe should be sent now. Leaving a slow route counts toward the counter
    /// `event`. Requests no poll.
    pub fn poll(
        &mut self,
        context: &mut Context,
        routes: &[NodeId],
        event: &'static str,
    ) -> Option<[NodeId; 2]> {
        let now = context.now;
        if let Some(probe) = self.probe.take_if(|probe| now >= probe.deadline) {
            self.evaluate_probe(context, routes, probe, event);
        }
        let interval = if self.detector.is_suspected() { COMPARISON_PERIOD } else { PROBE_INTERVAL };
        if routes.len() < 2 || self.probe.is_some() || now < self.paused_until.max(self.probed_at + interval)
        {
            return None;
        }
        self.standby_index += usize::from(!self.detector.is_suspected());
        let offsets = [0, 1 + self.standby_index % (routes.len() - 1)];
        let probed = offsets.map(|offset| routes[(self.get_current_index(routes) + offset) % routes.len()]);
        (self.probe_count, self.probed_at) = (self.probe_count + 1, now);
        self.probe = Some(Probe { routes: probed, delays: [None; 2], deadline: now + PROBE_INTERVAL });
        Some(probed)
    }

    pub fn record_reply(&mut self, now: Instant, route: NodeId, tag: u64, reported_delay: Duration) {
        if let Some(probe) = self.probe.as_mut().filter(|_| tag == self.probe_count)
            && let Some(index) = probe.routes.iter().position(|&probed| probed == route)
        {
            probe.delays[index].get_or_insert(now.duration_since(self.probed_at) + reported_delay);
            probe.deadline = if probe.delays.contains(&None) { now + COMPARISON_PERIOD } else { now };
        }
    }

    /// Treats the current route as slow. Returns false if there is no other.
    pub fn leave_route(&mut self, now: Instant, routes: &[NodeId]) -> bool {
        let Some(&next) = routes.get(usize::from(self.get_current_index(routes) == 0)) else { return false };
        (self.replacement, self.detector) = (Some([routes[0], next]), SlownessDetector::default());
        self.return_at = self.return_at.max(now + MIN_RETURN_DELAY);
        true
    }

    /// Ends the latest probe without a comparison.
    pub fn cancel_probe(&mut self) {
        self.probe = None;
    }

    fn evaluate_probe(
        &mut self,
        context: &mut Context,
        routes: &[NodeId],
        probe: Probe,
        event: &'static str,
    ) {
        let Probe { routes: [current, standby], delays: [delay, standby_delay], .. } = probe;
        if routes.get(self.get_current_index(routes)) != Some(&current) {
            return;
        }
        // For a return, it suffices that the preferred route is about as fast.
        let tolerance = context.settings.slow_route_margin() / 2;
        let is_return = routes[0] == standby
            && context.now >= self.return_at
            && standby_delay <= delay.map(|delay| delay + tolerance);
        self.detector.compare_delays(context, delay.filter(|_| !is_return), standby_delay);
        if !self.detector.is_slow() {
            return;
        }
        tracing::info!(from = current.0, to = standby.0, delays = ?probe.delays, event, "switching the route");
        (self.replacement, self.detector) = (Some([routes[0], standby]), SlownessDetector::default());
        if !is_return {
            context.count_event(event);
            self.delay_return(context.now);
        }
    }

    fn delay_return(&mut self, now: Instant) {
        if now >= self.return_at + MIN_RETURN_DELAY * 2 {
            self.switch_count = 0;
        }
        let delay = MIN_RETURN_DELAY * (1 << self.switch_count.min(MAX_DELAY_EXPONENT));
        self.switch_count += 1;
        (self.paused_until, self.return_at) = (now + delay / PAUSES_PER_RETURN_DELAY, now + delay);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use folkring_test_support::build_context;
    use folkring_wire::{Role, Settings};

    /// `get_delay_ms` receives the time in ms, a route and whether it is current. Returns each switch's second and route.
    fn list_switches(get_delay_ms: impl Fn(u64, u32, bool) -> u64) -> Vec<(u64, usize)> {
        let (context, mut selector) =
            (&mut build_context(Role::Gateway, Settings::default()), RouteSelector::default());
        let (routes, mut arrivals, mut switches) = ([0, 1, 2].map(NodeId), Vec::new(), Vec::new());
        for time_ms in 0..200_000 {
            context.now = Instant(time_ms * 1_000);
            let previous_index = selector.get_current_index(&routes);
            for &(_, route) in arrivals.iter().filter(|&&(arrival_ms, _)| arrival_ms == time_ms) {
                selector.record_reply(context.now, route, selector.tag(), Duration::ZERO);
            }
            if let Some(probed) = selector.poll(context, &routes, "switches") {
                arrivals = probed
                    .map(|route| (time_ms + get_delay_ms(time_ms, route.0, route == probed[0]), route))
                    .into();
            }
            let index = selector.get_current_index(&routes);
            switches.extend((index != previous_index).then_some((time_ms / 1_000, index)));
        }
        switches
    }

    #[test]
    fn stays_when_all_routes_are_slow_or_one_stalls_briefly() {
        for delay_ms in [300, 400] {
            assert_eq!(list_switches(|_, _, is_current| delay_ms + if is_current { 40 } else { 0 }), []);
        }
        assert_eq!(
            list_switches(|time_ms, route, _| if route == 0 && time_ms % 2_000 < 250 { 200 } else { 5 }),
            []
        );
    }

    #[test]
    fn returns_less_and_less_often_to_a_route_that_is_slow_only_under_load() {
        let switches = list_switches(|_, route, is_current| if route == 0 && is_current { 100 } else { 5 });
        let return_times_s = switches.iter().filter(|switch| switch.1 == 0).map(|switch| switch.0 / 10 * 10);
        assert_eq!(Vec::from_iter(return_times_s), [20, 60, 140]);
    }

    #[test]
    fn leaves_a_slow_replacement_for_the_third_route() {
        let switches = list_switches(
            |time_ms, route, _| if route == 0 || (route == 2 && time_ms > 5_000) { 100 } else { 5 },
        );
        assert_eq!(Vec::from_iter(switches.iter().map(|switch| switch.1)), [2, 1]);
    }
}
