//! Chooses the current route, and the standby that takes its late requests.
//!
//! A route's delay is a probe's round trip plus what the neighbour reports about itself. Each sender has its own list of
//! routes, which divides the load of a slow node. An idle machine looks fast, so the delay before a return doubles with
//! each switch.

#[cfg(test)]
mod tests;

use crate::hedger::MAX_HEDGE_INTERVAL_US;
use crate::slowness::compute_tolerated_delay_us;
use crate::{COMPARISON_PERIOD_US, ExcessSum, Hedger};

const MIN_RETURN_DELAY_US: u64 = 10_000_000;
const MAX_DELAY_EXPONENT: u32 = 4;
/// After a switch, comparisons pause for the return delay divided by this, because the sender's load may make any route
/// slow. A failed route may return after that pause, because probes show whether it works.
const PAUSES_PER_RETURN_DELAY: u64 = 16;

#[derive(Clone, Copy, Debug)]
pub struct RoutePolicy {
    /// A route is slower than another if its delay exceeds 1.5 times the other's by this.
    pub margin_us: u64,
    pub min_hedge_delay_us: u64,
    /// The time between two comparisons while the current route is neither late nor suspected.
    pub probe_interval_us: u64,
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
    hedge_route: Option<R>,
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
    lateness: Option<Lateness<R>>,
    comparison: Option<Comparison<R>>,
    compared_us: u64,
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
    pub fn new(policy: RoutePolicy) -> Self {
        Self {
            hedger: Hedger::default(),
            policy,
            routes: Vec::new(),
            current_index: 0,
            lateness: None,
            comparison: None,
            compared_us: 0,
            was_late: false,
            rotation_count: 0,
            excess: ExcessSum::default(),
            switch_count: 0,
            paused_until_us: 0,
            return_us: 0,
            deadline_us: None,
        }
    }

    /// `routes` starts with the preferred one. The current route stays if it is listed and the preferred one is the same.
    pub fn set_routes(&mut self, routes: &[R]) {
        if self.list_routes().eq(routes.iter().copied()) {
            return;
        }
        let previous = self.get_current();
        let kept = previous.filter(|_| self.list_routes().next().as_ref() == routes.first());
        let add_reply = |&route| (route, self.find_index(route).and_then(|index| self.routes[index].1));
        self.routes = routes.iter().map(add_reply).collect();
        self.current_index = kept.and_then(|route| self.find_index(route)).unwrap_or(0);
        if self.get_current() != previous {
            self.select_route(self.current_index);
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

    /// The send time of the latest probe that `route` has answered.
    pub fn get_answered_probe_us(&self, route: R) -> Option<u64> {
        Some(self.routes[self.find_index(route)?].1?.sent_us)
    }

    /// The route that should also get the requests in flight, each after [`Hedger::try_hedge`].
    pub fn get_hedge_route(&self) -> Option<R> {
        self.lateness.as_ref()?.hedge_route.filter(|&route| self.find_index(route).is_some())
    }

    /// When to poll again. Periodic probes need no poll of their own.
    pub fn get_deadline_us(&self) -> Option<u64> {
        self.deadline_us
    }

    /// `sent_us` is the time of the [`Self::poll_probes`] that caused the probe. Do not report a route that cannot serve.
    pub fn record_probe_reply(&mut self, now_us: u64, route: R, sent_us: u64, reported_delay_us: u64) {
        let Some(index) = self.find_index(route).filter(|_| sent_us <= now_us) else { return };
        let delay_us = now_us - sent_us + reported_delay_us.min(u32::MAX.into());
        if self.routes[index].1.is_none_or(|reply| reply.sent_us < sent_us) {
            self.routes[index].1 = Some(Reply { sent_us, delay_us });
        }
        if let Some(comparison) = self.comparison.as_mut().filter(|_| sent_us == self.compared_us)
            && let Some(index) = comparison.routes.iter().position(|&compared| compared == route)
        {
            comparison.delays_us[index].get_or_insert(delay_us);
            let is_complete = !comparison.delays_us.contains(&None);
            comparison.deadline_us = if is_complete { now_us } else { now_us + COMPARISON_PERIOD_US };
        }
    }

    /// Reports that `route` has answered a hedge after `latency_us`. It replaces the current route unless that answers
    /// within the same time again: after a stall behind both, either can be the first.
    pub fn record_hedge_answer(&mut self, now_us: u64, route: R, latency_us: u64) {
        let timeout_us = latency_us.max(self.hedger.get_delay_us(self.policy.min_hedge_delay_us));
        if let Some(lateness) = &mut self.lateness {
            lateness.successor.get_or_insert((route, now_us + timeout_us));
        }
    }

    /// Leaves the current route at once, for example because its connection has closed. Returns `None` if it is the only one.
    pub fn leave_route(&mut self, now_us: u64, cause: SwitchCause) -> Option<Switch<R>> {
        Some(self.switch_route(now_us, self.find_standby_index()?, cause))
    }

    /// Ends the pending comparison without a result.
    pub fn cancel_comparison(&mut self) {
        self.comparison = None;
    }

    /// `awaited_since_us` is the time since which the sender has waited for the current route without any answer. It is
    /// `None` while no answer is due.
    pub fn poll_switch(&mut self, now_us: u64, awaited_since_us: Option<u64>) -> Option<Switch<R>> {
        self.deadline_us = None;
        self.update_lateness(now_us, awaited_since_us.filter(|_| self.routes.len() > 1));
        if let Some((route, deadline_us)) = self.lateness.as_ref().and_then(|lateness| lateness.successor)
            && let Some(index) = self.find_index(route).filter(|&index| index != self.current_index)
            && self.is_due(now_us, deadline_us)
        {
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
            if is_suspected || self.was_late { COMPARISON_PERIOD_US } else { self.policy.probe_interval_us };
        if let Some(lateness) = &mut self.lateness {
            // These probes are no comparisons, because they sample only the stalls of the current route.
            if now_us >= lateness.next_probe_us {
                lateness.next_probe_us =
                    now_us + (now_us - lateness.awaited_since_us).min(COMPARISON_PERIOD_US);
                probed.extend(self.routes.iter().map(|&(route, _)| route));
            }
            let next_probe_us = lateness.next_probe_us;
            self.is_due(now_us, next_probe_us);
        } else if route_count > 1
            && self.comparison.is_none()
            && now_us >= self.paused_until_us.max(self.compared_us + interval_us)
        {
            self.rotation_count += usize::from(!is_suspected);
            let offsets = [0, 1 + self.rotation_count % (route_count - 1)];
            let routes = offsets.map(|offset| self.routes[(self.current_index + offset) % route_count].0);
            let deadline_us = now_us + self.policy.probe_interval_us;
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

    fn update_lateness(&mut self, now_us: u64, awaited_since_us: Option<u64>) {
        self.lateness.take_if(|lateness| Some(lateness.awaited_since_us) != awaited_since_us);
        let Some(awaited_since_us) = awaited_since_us else { return };
        let late_us = awaited_since_us + self.hedger.get_delay_us(self.policy.min_hedge_delay_us);
        if self.lateness.is_none() && !self.is_due(now_us, late_us) {
            return;
        }
        let hedge_route = self.find_hedge_route(now_us, late_us);
        let lateness = Lateness { awaited_since_us, next_probe_us: now_us, hedge_route, successor: None };
        let lateness = self.lateness.get_or_insert(lateness);
        (lateness.hedge_route, self.was_late) = (hedge_route.or(lateness.hedge_route), true);
    }

    /// A route can answer probes and still fail requests, so a long wait needs only a standby that answers.
    fn find_hedge_route(&mut self, now_us: u64, late_us: u64) -> Option<R> {
        let (standby, reply) = self.routes[self.find_standby_index()?];
        let reply = reply.filter(|reply| reply.sent_us >= late_us)?;
        let tolerated_us = compute_tolerated_delay_us(reply.delay_us, self.policy.margin_us);
        let is_slower = match self.routes[self.current_index].1.filter(|own| own.sent_us >= reply.sent_us) {
            Some(own_reply) => own_reply.delay_us > tolerated_us,
            None => self.is_due(now_us, reply.sent_us + tolerated_us),
        };
        (is_slower || self.is_due(now_us, late_us + MAX_HEDGE_INTERVAL_US)).then_some(standby)
    }

    fn evaluate_comparison(&mut self, now_us: u64, comparison: Comparison<R>) -> Option<Switch<R>> {
        let Comparison { routes: [_, standby], delays_us: [delay_us, standby_delay_us], .. } = comparison;
        let (index, margin_us) = (self.find_index(standby)?, self.policy.margin_us);
        // For a return, it suffices that the preferred route is about as fast.
        let is_return = index == 0
            && now_us >= self.return_us
            && standby_delay_us <= delay_us.map(|delay_us| delay_us + margin_us / 2);
        self.excess.compare_delays(delay_us.filter(|_| !is_return), standby_delay_us, margin_us);
        let cause = if is_return { SwitchCause::Return } else { SwitchCause::Slow };
        self.excess.is_slow().then(|| self.switch_route(now_us, index, cause))
    }

    fn switch_route(&mut self, now_us: u64, index: usize, cause: SwitchCause) -> Switch<R> {
        let switch = Switch { from: self.routes[self.current_index].0, to: self.routes[index].0, cause };
        if cause == SwitchCause::Failed {
            self.routes[self.current_index].1 = None;
        }
        self.select_route(index);
        if cause != SwitchCause::Return {
            if now_us >= self.return_us + 4 * MIN_RETURN_DELAY_US {
                self.switch_count = 0;
            }
            let delay_us = MIN_RETURN_DELAY_US << self.switch_count.min(MAX_DELAY_EXPONENT);
            self.switch_count += 1;
            self.paused_until_us = now_us + delay_us / PAUSES_PER_RETURN_DELAY;
            let return_us = if cause == SwitchCause::Slow { now_us + delay_us } else { self.paused_until_us };
            self.return_us = self.return_us.max(return_us);
        }
        switch
    }

    fn select_route(&mut self, index: usize) {
        (self.current_index, self.excess) = (index, ExcessSum::default());
        (self.lateness, self.comparison) = (None, None);
    }
}
