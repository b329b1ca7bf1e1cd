//! Leaves a neighbour that is alive but slow, which no timeout detects.
//!
//! A node periodically probes its current route and one other at the same time. Only the difference counts, so a
//! slow cluster moves nobody. Each node follows its own list of alternates, which divides a slow neighbour's load.
//! An idle machine looks fast, so the delay before a return doubles with each switch. See `journal/slow-nodes.md`.

use std::time::Duration;

use crate::{Context, Instant, NodeId};

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The interval while recent probes favour a switch.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(100);
const MAX_DELAY_EXPONENT: u32 = 3;
/// After a switch, probes pause for the return delay divided by this. The node itself may be the slow one.
const PAUSES_PER_RETURN_DELAY: u32 = 16;

struct Probe {
    /// The current route and the standby.
    routes: [NodeId; 2],
    arrival_times: [Option<Instant>; 2],
}

/// On each poll call [`Self::evaluate_probe`], then [`Self::start_probe`]. `routes` starts with the preferred one.
#[derive(Default)]
pub struct RouteSelector {
    /// Replaces the preferred route.
    replacement: Option<NodeId>,
    probe: Option<Probe>,
    probe_count: u64,
    probed_at: Instant,
    standby_index: usize,
    /// Recent probes that favour the standby, less those that do not.
    vote_count: u32,
    switch_count: u32,
    paused_until: Instant,
    return_at: Instant,
}

impl RouteSelector {
    pub fn get_current_index(&self, routes: &[NodeId]) -> usize {
        routes.iter().position(|&route| Some(route) == self.replacement).unwrap_or(0)
    }

    /// Identifies the latest probe.
    pub fn tag(&self) -> u64 {
        self.probe_count
    }

    /// Returns the current route and the standby if they should be probed now. Requests no poll.
    pub fn start_probe(&mut self, now: Instant, routes: &[NodeId]) -> Option<[NodeId; 2]> {
        let interval = if self.vote_count > 0 { CONFIRMATION_INTERVAL } else { PROBE_INTERVAL };
        if routes.len() < 2 || self.probe.is_some() || now < self.paused_until.max(self.probed_at + interval)
        {
            return None;
        }
        self.standby_index += usize::from(self.vote_count == 0);
        let offsets = [0, 1 + self.standby_index % (routes.len() - 1)];
        let probed = offsets.map(|offset| routes[(self.get_current_index(routes) + offset) % routes.len()]);
        (self.probe_count, self.probed_at) = (self.probe_count + 1, now);
        self.probe = Some(Probe { routes: probed, arrival_times: [None; 2] });
        Some(probed)
    }

    /// Records that `route` has delivered what the latest probe waits for.
    pub fn record_arrival(&mut self, now: Instant, route: NodeId) {
        if let Some(probe) = &mut self.probe
            && let Some(index) = probe.routes.iter().position(|&probed| probed == route)
        {
            probe.arrival_times[index].get_or_insert(now);
        }
    }

    /// Ends the latest probe without a vote.
    pub fn cancel_probe(&mut self) {
        self.probe = None;
    }

    /// Switches after `required_vote_count` votes. Leaving a slow route counts toward the counter `event`.
    pub fn evaluate_probe(
        &mut self,
        context: &mut Context,
        routes: &[NodeId],
        required_vote_count: u32,
        event: &'static str,
    ) {
        let margin = context.settings.slow_route_margin().max(CONFIRMATION_INTERVAL / 2);
        let is_complete = |probe: &mut Probe| match probe.arrival_times {
            [Some(_), Some(_)] => true,
            [Some(time), None] | [None, Some(time)] => context.now >= time + margin,
            [None, None] => context.now >= self.probed_at + PROBE_INTERVAL,
        };
        let Some(Probe { routes: [current, standby], arrival_times }) = self.probe.take_if(is_complete)
        else {
            return;
        };
        let [current_time, standby_time] = arrival_times.map(|time| time.unwrap_or(Instant::NEVER));
        let is_slow = standby_time + margin < current_time;
        let is_preferred = routes.first() == Some(&standby);
        let can_return =
            is_preferred && context.now >= self.return_at && standby_time < current_time + margin / 2;
        self.vote_count = self.vote_count.saturating_add_signed(if is_slow || can_return { 1 } else { -1 });
        if self.vote_count < required_vote_count {
            return;
        }
        tracing::info!(from = current.0, to = standby.0, is_slow, event, "switching the route");
        (self.replacement, self.vote_count) = ((!is_preferred).then_some(standby), 0);
        if is_slow {
            context.count_event(event);
            self.delay_return(context);
        }
    }

    fn delay_return(&mut self, context: &Context) {
        let min_delay = context.settings.route_return_delay();
        if context.now >= self.return_at + min_delay * (1 << MAX_DELAY_EXPONENT) {
            self.switch_count = 0;
        }
        let delay = min_delay * (1 << self.switch_count.min(MAX_DELAY_EXPONENT));
        self.switch_count += 1;
        (self.paused_until, self.return_at) =
            (context.now + delay / PAUSES_PER_RETURN_DELAY, context.now + delay);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gateway::tests::build_context;
    use crate::{Role, Settings};

    /// `get_delay_ms` receives the time in ms, a route and whether it is current. Returns each switch's second and route.
    fn list_switches(get_delay_ms: impl Fn(u64, u32, bool) -> u64) -> Vec<(u64, usize)> {
        let (context, mut selector) =
            (&mut build_context(Role::Gateway, Settings::default()), RouteSelector::default());
        let (routes, mut arrivals, mut switches) = ([0, 1, 2].map(NodeId), Vec::new(), Vec::new());
        for time_ms in 0..200_000 {
            context.now = Instant(time_ms * 1_000);
            let previous_index = selector.get_current_index(&routes);
            for &(_, route) in arrivals.iter().filter(|&&(arrival_ms, _)| arrival_ms == time_ms) {
                selector.record_arrival(context.now, route);
            }
            selector.evaluate_probe(context, &routes, 4, "switches");
            if let Some(probed) = selector.start_probe(context.now, &routes) {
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
        assert_eq!(list_switches(|_, _, is_current| if is_current { 440 } else { 400 }), []);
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
