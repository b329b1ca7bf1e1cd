//! Chooses the current route, and the standby that takes its late requests.
//!
//! A route's delay is a probe's round trip plus what the neighbour reports about itself. Each sender has its own list of
//! routes, which divides the load of a slow node. An idle machine looks fast, so the delay before a return doubles with
//! each switch.

#[cfg(test)]
mod tests;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::slowness::compute_tolerated_delay_us;
use crate::{COMPARISON_PERIOD_US, ExcessSum, Hedger};

/// The time between two comparisons while the current route is neither late nor suspected.
const PROBE_INTERVAL_US: u64 = 400_000;
const MIN_RETURN_DELAY_US: u64 = 10_000_000;
const MAX_DELAY_EXPONENT: u32 = 4;
/// After a switch, the sender leaves no further slow route for the return delay divided by this, because the sender's load may make any route
/// slow. A dead route may return after that pause, because probes show whether it works.
const PAUSES_PER_RETURN_DELAY: u64 = 16;
/// The share of a slow route's senders that leave it per comparison.
const LEAVING_SHARE: f64 = 1.0 / 3.0;
/// A delay that changes by less than this per unit of time is steady.
const MAX_STEADY_SLOPE: f64 = 0.01;

#[derive(Clone, Copy, Debug, Default)]
pub struct RoutePolicy {
    /// A route is slower than another if its delay exceeds 1.5 times the other's by this.
    pub margin_us: u64,
    pub min_hedge_delay_us: u64,
    /// A route can answer probes and still fail requests. After this wait, a hedge needs only a standby that answers.
    pub max_hedge_delay_us: u64,
    /// The standby can take all senders of a slow route, so they leave it at once rather than a few at a time.
    pub can_leave_together: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SwitchCause {
    Failed,
    Slow,
    Return,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Switch<R> {
    pub from: R,
    pub to: R,
    pub cause: SwitchCause,
}

#[derive(Clone, Copy, Debug)]
struct Reply {
    sent_us: u64,
    delay_us: u64,
    /// The change of the delay since the previous reply, per unit of time, and the same for that reply.
    slopes: [f64; 2],
}

/// A periodic probe of the current route and one other.
#[derive(Clone, Debug)]
struct Comparison<R> {
    routes: [R; 2],
    delays_us: [Option<u64>; 2],
    deadline_us: u64,
}

/// The time in which the current route is late.
#[derive(Clone, Debug)]
struct Lateness<R> {
    awaited_since_us: u64,
    next_probe_us: u64,
    /// With the time since which it takes hedges.
    hedge_route: Option<(R, u64)>,
    /// Every route that has been `hedge_route`. Each probe can choose another before the last one has answered its hedges.
    hedged_routes: Vec<R>,
    /// A standby that has answered, and when it replaces the current route.
    successor: Option<(R, u64)>,
}

/// After every input, and at [`Self::get_deadline_us`], call [`Self::poll_switch`] and then [`Self::poll_probes`].
#[derive(Clone, Debug)]
pub struct RouteSelector<R> {
    pub hedger: Hedger,
    pub policy: RoutePolicy,
    /// Starts with the preferred route. Each has the reply to the latest probe that it has answered.
    routes: Vec<(R, Option<Reply>)>,
    current_index: usize,
    /// The last answer of the current route, or its selection.
    answered_us: u64,
    /// As of the last poll.
    awaited_since_us: Option<u64>,
    lateness: Option<Lateness<R>>,
    comparison: Option<Comparison<R>>,
    compared_us: u64,
    random: SmallRng,
    /// Whether the current route has been late since the last comparison.
    was_late: bool,
    rotation_count: usize,
    excess: ExcessSum,
    switch_count: u32,
    paused_until_us: u64,
    return_us: u64,
    deadline_us: Option<u64>,
}

impl<R: Copy + PartialEq> RouteSelector<R> {
    /// `seed` should differ between senders.
    pub fn new(policy: RoutePolicy, seed: u64) -> Self {
        Self {
            hedger: Hedger::default(),
            policy,
            routes: Vec::new(),
            current_index: 0,
            answered_us: 0,
            awaited_since_us: None,
            lateness: None,
            comparison: None,
            compared_us: 0,
            random: SmallRng::seed_from_u64(seed),
            was_late: false,
            rotation_count: 0,
            excess: ExcessSum::default(),
            switch_count: 0,
            paused_until_us: 0,
            return_us: 0,
            deadline_us: None,
        }
    }

    /// `routes` starts with the preferred one. If that has changed, it becomes the current route.
    pub fn set_routes(&mut self, routes: &[R]) {
        if self.list_routes().eq(routes.iter().copied()) {
            return;
        }
        let is_preference_new = self.list_routes().next().as_ref() != routes.first();
        self.replace_routes(routes);
        if is_preference_new {
            self.select_route(0);
        }
    }

    /// Like [`Self::set_routes`], but the current route stays whenever it is listed.
    pub fn replace_routes(&mut self, routes: &[R]) {
        let previous = self.get_current();
        let add_reply = |&route| (route, self.find_index(route).and_then(|index| self.routes[index].1));
        self.routes = routes.iter().map(add_reply).collect();
        match previous.and_then(|route| self.find_index(route)) {
            Some(index) => self.current_index = index,
            None => self.select_route(0),
        }
    }

    pub fn list_routes(&self) -> impl Iterator<Item = R> {
        self.routes.iter().map(|&(route, _)| route)
    }

    pub fn current_index(&self) -> usize {
        self.current_index
    }

    /// `None` if there is no route.
    pub fn get_current(&self) -> Option<R> {
        self.routes.get(self.current_index).map(|&(route, _)| route)
    }

    /// The other route that answered the latest probe soonest, or the next one if none has answered.
    pub fn get_standby(&self) -> Option<R> {
        self.find_standby_index().map(|index| self.routes[index].0)
    }

    /// The delay in the latest probe that `route` has answered.
    pub fn get_delay_us(&self, route: R) -> Option<u64> {
        Some(self.routes[self.find_index(route)?].1?.delay_us)
    }

    pub fn is_late(&self) -> bool {
        self.lateness.is_some()
    }

    /// Since when the current route has not answered, if it is late.
    pub fn get_silence_start_us(&self) -> Option<u64> {
        Some(self.lateness.as_ref()?.awaited_since_us)
    }

    /// The route that should also get the requests in flight, each after [`Hedger::try_hedge`].
    pub fn get_hedge_route(&self) -> Option<R> {
        let (route, _) = self.lateness.as_ref()?.hedge_route?;
        self.find_index(route).map(|_| route)
    }

    /// When to poll again. Periodic probes need no poll of their own.
    pub fn get_deadline_us(&self) -> Option<u64> {
        self.deadline_us
    }

    /// `sent_us` is the time of the [`Self::poll_probes`] that caused the probe. Do not report a route that cannot serve.
    pub fn record_probe_reply(&mut self, now_us: u64, route: R, sent_us: u64, reported_delay_us: u64) {
        let Some(index) = self.find_index(route).filter(|_| sent_us <= now_us) else { return };
        let delay_us = now_us - sent_us + reported_delay_us.min(u32::MAX.into());
        let previous = self.routes[index].1;
        if previous.is_none_or(|previous| previous.sent_us < sent_us) {
            let slopes = previous.map_or([0.0; 2], |previous| {
                let change_us = delay_us as f64 - previous.delay_us as f64;
                [change_us / (sent_us - previous.sent_us) as f64, previous.slopes[0]]
            });
            self.routes[index].1 = Some(Reply { sent_us, delay_us, slopes });
        }
        if let Some(comparison) = self.comparison.as_mut().filter(|_| sent_us == self.compared_us)
            && let Some(index) = comparison.routes.iter().position(|&compared| compared == route)
        {
            comparison.delays_us[index].get_or_insert(delay_us);
            // The missing reply is clearly slower by then.
            let is_complete = !comparison.delays_us.contains(&None);
            comparison.deadline_us =
                if is_complete { now_us } else { now_us + COMPARISON_PERIOD_US + (now_us - sent_us) / 2 };
        }
    }

    /// Reports any answer that shows that `route` works, also the second one to a request. A standby that answers a hedge
    /// replaces the current route unless that answers within the same time again: after a stall behind both, either can
    /// be the first.
    pub fn record_answer(&mut self, now_us: u64, route: R) {
        if Some(route) == self.get_current() {
            if let Some(awaited_since_us) = self.awaited_since_us.take() {
                self.hedger.record_wait(now_us.saturating_sub(awaited_since_us));
            }
            (self.answered_us, self.lateness) = (now_us, None);
        } else if let Some(lateness) = &mut self.lateness
            && let Some((_, hedged_us)) =
                lateness.hedge_route.filter(|_| lateness.hedged_routes.contains(&route))
        {
            let timeout_us = self.hedger.get_delay_us(self.policy.min_hedge_delay_us).max(now_us - hedged_us);
            lateness.successor.get_or_insert((route, now_us + timeout_us));
        }
    }

    /// Reports that `route` has failed, for example because its connection has closed, and leaves it if it is current.
    pub fn handle_failure(&mut self, now_us: u64, route: R) -> Option<Switch<R>> {
        let index = self.find_index(route)?;
        self.routes[index].1 = None;
        (index == self.current_index).then(|| self.leave_route(now_us, SwitchCause::Failed))?
    }

    /// Leaves the current route at once. Returns `None` if it is the only one.
    pub fn leave_route(&mut self, now_us: u64, cause: SwitchCause) -> Option<Switch<R>> {
        Some(self.switch_route(now_us, self.find_standby_index()?, cause))
    }

    /// Ends the pending comparison without a result.
    pub fn cancel_comparison(&mut self) {
        self.comparison = None;
    }

    /// `oldest_sent_us` is the send time of the oldest request that the current route must still answer.
    pub fn poll_switch(&mut self, now_us: u64, oldest_sent_us: Option<u64>) -> Option<Switch<R>> {
        self.deadline_us = None;
        self.awaited_since_us = oldest_sent_us.map(|sent_us| sent_us.max(self.answered_us));
        self.update_lateness(now_us);
        if let Some(Lateness { awaited_since_us, successor: Some((route, deadline_us)), .. }) = self.lateness
            && let Some(index) = self.find_index(route).filter(|&index| index != self.current_index)
            && self.is_due(now_us, deadline_us)
            // While the hedges hide a stall, a switch gains nothing.
            && (!self.hedger.has_budget() || self.is_due(now_us, awaited_since_us + self.policy.max_hedge_delay_us))
        {
            // Probes cannot show the recovery of a route that has answered them throughout.
            self.routes[self.current_index].1.take_if(|reply| reply.sent_us <= awaited_since_us);
            return Some(self.switch_route(now_us, index, SwitchCause::Failed));
        }
        let comparison = self.comparison.take_if(|comparison| now_us >= comparison.deadline_us)?;
        self.evaluate_comparison(now_us, comparison)
    }

    /// Returns the routes that need a probe now. Its reply must repeat `now_us`. An idle sender need not call it.
    pub fn poll_probes(&mut self, now_us: u64) -> Vec<R> {
        let (mut probed, route_count) = (Vec::new(), self.routes.len());
        let is_suspected = self.excess.is_suspected();
        let interval_us =
            if is_suspected || self.was_late { COMPARISON_PERIOD_US } else { PROBE_INTERVAL_US };
        if let Some(lateness) = &mut self.lateness {
            // These probes are no comparisons, because they sample only the stalls of the current route.
            if now_us >= lateness.next_probe_us {
                lateness.next_probe_us =
                    now_us + (now_us - lateness.awaited_since_us).min(COMPARISON_PERIOD_US);
                probed.extend(self.routes.iter().map(|&(route, _)| route));
            }
            let next_probe_us = lateness.next_probe_us;
            self.is_due(now_us, next_probe_us);
        } else if route_count > 1 && self.comparison.is_none() && now_us >= self.compared_us + interval_us {
            self.rotation_count += usize::from(!is_suspected);
            let [preferred_us, current_us] =
                [0, self.current_index].map(|index| self.routes[index].1.map(|reply| reply.delay_us));
            if is_suspected && preferred_us.is_some() && preferred_us < current_us {
                self.rotation_count = route_count - self.current_index - 1;
            }
            let offsets = [0, 1 + self.rotation_count % (route_count - 1)];
            let routes = offsets.map(|offset| self.routes[(self.current_index + offset) % route_count].0);
            let deadline_us = now_us + PROBE_INTERVAL_US;
            self.comparison = Some(Comparison { routes, delays_us: [None; 2], deadline_us });
            (self.compared_us, self.was_late) = (now_us, false);
            probed.extend(routes);
        }
        probed
    }

    fn find_index(&self, route: R) -> Option<usize> {
        self.list_routes().position(|other| other == route)
    }

    fn find_standby_index(&self) -> Option<usize> {
        let indexes = (1..self.routes.len()).map(|offset| (self.current_index + offset) % self.routes.len());
        indexes.min_by_key(|&index| {
            let reply = self.routes[index].1;
            (std::cmp::Reverse(reply.map(|reply| reply.sent_us)), reply.map(|reply| reply.delay_us))
        })
    }

    /// Returns whether `deadline_us` has passed, and otherwise requests a poll for it.
    fn is_due(&mut self, now_us: u64, deadline_us: u64) -> bool {
        if now_us < deadline_us {
            self.deadline_us = Some(self.deadline_us.unwrap_or(u64::MAX).min(deadline_us));
        }
        now_us >= deadline_us
    }

    fn update_lateness(&mut self, now_us: u64) {
        // The requests that a successor has answered no longer count as in flight.
        self.lateness.take_if(|lateness| {
            lateness.successor.is_none() && Some(lateness.awaited_since_us) != self.awaited_since_us
        });
        if let Some(awaited_since_us) = self.awaited_since_us.filter(|_| self.lateness.is_none())
            && self.routes.len() > 1
            && self
                .is_due(now_us, awaited_since_us + self.hedger.get_delay_us(self.policy.min_hedge_delay_us))
        {
            self.lateness = Some(Lateness {
                awaited_since_us,
                next_probe_us: now_us,
                hedge_route: None,
                hedged_routes: Vec::new(),
                successor: None,
            });
            self.was_late = true;
        }
        if let Some(mut lateness) = self.lateness.take() {
            self.update_hedge_route(now_us, &mut lateness);
            self.lateness = Some(lateness);
        }
    }

    fn update_hedge_route(&mut self, now_us: u64, lateness: &mut Lateness<R>) {
        let Some((standby, Some(reply))) = self.find_standby_index().map(|index| self.routes[index]) else {
            return;
        };
        if reply.sent_us < lateness.awaited_since_us + self.policy.min_hedge_delay_us {
            return;
        }
        let tolerated_us = compute_tolerated_delay_us(reply.delay_us, self.policy.margin_us);
        let own_reply = self.routes[self.current_index].1.filter(|own| own.sent_us >= reply.sent_us);
        let is_slower = match own_reply {
            // Reported delays grow during a stall behind both routes, so only the replies to one probe are comparable.
            Some(own_reply) => own_reply.sent_us == reply.sent_us && own_reply.delay_us > tolerated_us,
            None => self.is_due(now_us, reply.sent_us + tolerated_us),
        };
        let max_delay_us = self.policy.max_hedge_delay_us.max(2 * self.hedger.get_delay_us(0));
        if is_slower || self.is_due(now_us, lateness.awaited_since_us + max_delay_us) {
            let hedged_us = lateness.hedge_route.map_or(now_us, |(_, hedged_us)| hedged_us);
            lateness.hedge_route = Some((standby, hedged_us));
            if !lateness.hedged_routes.contains(&standby) {
                lateness.hedged_routes.push(standby);
            }
        } else if own_reply.is_some_and(|own_reply| own_reply.sent_us == reply.sent_us) {
            lateness.hedge_route = None;
        }
    }

    fn evaluate_comparison(&mut self, now_us: u64, comparison: Comparison<R>) -> Option<Switch<R>> {
        let Comparison { routes: [_, standby], delays_us: [delay_us, standby_delay_us], .. } = comparison;
        let (index, margin_us) = (self.find_index(standby)?, self.policy.margin_us);
        // For a return, it suffices that the preferred route is about as fast.
        let is_return = index == 0
            && now_us >= self.return_us
            && standby_delay_us <= delay_us.map(|delay_us| delay_us + margin_us / 2);
        self.excess.compare_delays(delay_us.filter(|_| !is_return), standby_delay_us, margin_us);
        // A sender that has moved may be the load that its route cannot take, so it leaves before that route's own senders.
        if index == 0 && if is_return { self.excess.is_at_limit() } else { self.excess.has_clear_excess() } {
            return Some(self.switch_route(now_us, 0, SwitchCause::Return));
        }
        let is_slow = self.excess.is_at_limit() && now_us >= self.paused_until_us;
        (is_slow
            && (self.policy.can_leave_together || self.random.random_bool(self.compute_leave_probability())))
        .then(|| self.switch_route(now_us, index, SwitchCause::Slow))
    }

    /// If all senders left a saturated route, they would saturate their standbys. A delay that keeps rising is a queue, and its
    /// slope is the load beyond the capacity. A queue that shrinks needs nobody to leave.
    fn compute_leave_probability(&self) -> f64 {
        match self.routes[self.current_index].1.map_or([0.0; 2], |reply| reply.slopes) {
            [slope, _] if slope < -MAX_STEADY_SLOPE => 0.0,
            [slope, previous] if slope.min(previous) > MAX_STEADY_SLOPE => (slope * LEAVING_SHARE).min(1.0),
            _ => LEAVING_SHARE,
        }
    }

    fn switch_route(&mut self, now_us: u64, index: usize, cause: SwitchCause) -> Switch<R> {
        let switch = Switch { from: self.routes[self.current_index].0, to: self.routes[index].0, cause };
        let is_dead = cause == SwitchCause::Failed && self.routes[self.current_index].1.take().is_none();
        self.select_route(index);
        self.answered_us = now_us;
        if cause != SwitchCause::Return {
            if now_us >= self.return_us + 4 * MIN_RETURN_DELAY_US {
                self.switch_count = 0;
            }
            let delay_us = MIN_RETURN_DELAY_US << self.switch_count.min(MAX_DELAY_EXPONENT);
            self.switch_count += 1;
            self.paused_until_us = now_us + delay_us / PAUSES_PER_RETURN_DELAY;
            let return_us = if is_dead { self.paused_until_us } else { now_us + delay_us };
            self.return_us = self.return_us.max(return_us);
        }
        switch
    }

    fn select_route(&mut self, index: usize) {
        (self.current_index, self.excess) = (index, ExcessSum::default());
        (self.awaited_since_us, self.lateness, self.comparison) = (None, None, None);
    }
}
