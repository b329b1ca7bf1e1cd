//! Which gateway receives a client's writes. Does no I/O and reads no clock.
//!
//! A message costs far more than a write in it, so a client writes to one *active* gateway. It prefers the one that its
//! index assigns, which spreads consecutive clients evenly. A connected *standby* gateway takes retries and late writes.
//! A [`RouteSelector`] decides when the client moves and returns.
//!
//! Hundreds of clients see the same events, so each draws its standby at random, from another zone if possible.
//! See `journal/standing-alternatives.md`.

use std::collections::BTreeMap;

use folkring_route::{ExcessSum, RoutePolicy, RouteSelector, Switch};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const POLICY: RoutePolicy = RoutePolicy {
    margin_us: 2_000,
    min_hedge_delay_us: 20_000,
    max_hedge_delay_us: 250_000,
    can_leave_together: false,
};
/// A standby that leaves a probe unanswered for this long is replaced. Each such standby in a row doubles the time.
const PROBE_TIMEOUT_US: u64 = 250_000;
const MAX_TIMEOUT_EXPONENT: u32 = 6;
/// A probe on a new stream follows the handshakes of TCP, TLS and HTTP/2.
const FIRST_REPLY_ROUND_TRIPS: u64 = 4;
/// A standby that has failed gets no write for this long.
const ALTERNATE_PAUSE_US: u64 = 1_000_000;
/// A gateway that failed is drawn as the standby only after this time, or if all others have failed too.
const FAILURE_RETENTION_US: u64 = 10_000_000;

/// A gateway is any number that the caller keeps for it.
#[derive(Clone, Debug)]
pub struct GatewaySelector {
    /// Has the assigned gateway, the active one and the standby.
    pub(crate) routes: RouteSelector<usize>,
    client_index: usize,
    preferred: Vec<usize>,
    others: Vec<usize>,
    /// The gateways of one zone can fail together.
    zones: BTreeMap<usize, u32>,
    /// Equals the active gateway if the cluster has no other.
    standby: usize,
    /// The assignment has changed to the standby, and the client moves as soon as that stream is open.
    is_reassigned: bool,
    /// The send time of the oldest probe that the standby has not answered.
    unanswered_probe_us: Option<u64>,
    silent_standby_count: u32,
    /// Compares the standby with the active gateway.
    standby_excess: ExcessSum,
    failure_times_us: BTreeMap<usize, u64>,
    move_count: u64,
    random: SmallRng,
}

impl GatewaySelector {
    /// See [`Self::set_gateways`]. `seed` should differ between clients.
    pub fn new(client_index: usize, preferred: Vec<usize>, others: Vec<usize>, seed: u64) -> Self {
        let assigned = preferred[client_index % preferred.len()];
        let mut selector = Self {
            routes: RouteSelector::new(POLICY, !seed),
            client_index,
            preferred,
            others,
            zones: BTreeMap::new(),
            standby: assigned,
            is_reassigned: false,
            unanswered_probe_us: None,
            silent_standby_count: 0,
            standby_excess: ExcessSum::default(),
            failure_times_us: BTreeMap::new(),
            move_count: 0,
            random: SmallRng::seed_from_u64(seed),
        };
        selector.routes.set_routes(&[assigned]);
        selector.draw_standby();
        selector
    }

    /// The cluster asks for writes on the `preferred` gateways. The `others` serve when all of those have failed.
    ///
    /// # Panics
    /// If `preferred` is empty.
    pub fn set_gateways(&mut self, preferred: Vec<usize>, others: Vec<usize>) {
        let previous_assignment = self.get_assigned_gateway();
        if preferred.len() == self.preferred.len() {
            // A new gateway takes the position of the one that it replaces, so that only the clients of that one move.
            let added = Vec::from_iter(preferred.iter().filter(|gateway| !self.preferred.contains(gateway)));
            let removed = self.preferred.iter_mut().filter(|gateway| !preferred.contains(gateway));
            removed.zip(added).for_each(|(gateway, &replacement)| *gateway = replacement);
        } else {
            self.preferred = preferred;
        }
        self.others = others;
        let assigned = self.get_assigned_gateway();
        if assigned != previous_assignment && assigned != self.active() {
            self.set_standby(assigned);
            self.is_reassigned = true;
        } else if assigned != previous_assignment || !self.preferred.contains(&self.standby) {
            self.draw_standby();
        }
    }

    /// Sets the zone of each gateway whose zone is known.
    pub fn set_zones(&mut self, zones: BTreeMap<usize, u32>) {
        self.zones = zones;
        if !self.is_reassigned && self.shares_zone(self.standby, self.active()) {
            self.draw_standby();
        }
    }

    pub fn active(&self) -> usize {
        self.routes.get_current().expect("the assigned gateway is a route")
    }

    pub fn standby(&self) -> usize {
        self.standby
    }

    /// How often the active gateway has changed.
    pub fn move_count(&self) -> u64 {
        self.move_count
    }

    /// The time in which `gateway` should answer a write or a probe, or `None` while no round trip is known.
    pub(crate) fn get_reply_timeout_us(&self, gateway: usize) -> Option<u64> {
        let round_trip_us = self.routes.get_delay_us(gateway).max(self.routes.get_delay_us(self.active()))?;
        Some(
            FIRST_REPLY_ROUND_TRIPS * round_trip_us
                + self.routes.hedger.get_delay_us(POLICY.min_hedge_delay_us),
        )
    }

    /// Returns the gateway for a write that should avoid the active one, unless the standby has just failed.
    pub(crate) fn select_alternate(&self, now_us: u64) -> usize {
        let failed_us = self.failure_times_us.get(&self.standby);
        let has_failed = failed_us.is_some_and(|failed_us| now_us < failed_us + ALTERNATE_PAUSE_US);
        if has_failed { self.active() } else { self.standby }
    }

    /// Reports that a gateway's stream has ended, or that it keeps failing writes.
    pub fn handle_failure(&mut self, gateway: usize, now_us: u64) {
        self.failure_times_us.insert(gateway, now_us);
        if self.routes.handle_failure(now_us, gateway).is_some() {
            self.move_count += 1;
            self.draw_standby();
        } else if gateway == self.standby {
            self.draw_standby();
        }
    }

    /// The gateway to which the client moves once [`Self::complete_reassignment`] reports an open stream.
    pub(crate) fn get_reassignment(&self) -> Option<usize> {
        self.is_reassigned.then_some(self.standby)
    }

    pub(crate) fn complete_reassignment(&mut self) {
        self.routes.set_routes(&[self.standby]);
        self.move_count += 1;
        self.draw_standby();
    }

    pub(crate) fn poll_switch(
        &mut self,
        now_us: u64,
        awaited_since_us: Option<u64>,
    ) -> Option<Switch<usize>> {
        let switch = self.routes.poll_switch(now_us, awaited_since_us)?;
        self.failure_times_us.insert(switch.from, now_us);
        self.move_count += 1;
        self.draw_standby();
        Some(switch)
    }

    pub(crate) fn poll_probes(&mut self, now_us: u64) -> Vec<usize> {
        let timeout_us = PROBE_TIMEOUT_US << self.silent_standby_count.min(MAX_TIMEOUT_EXPONENT);
        if self.unanswered_probe_us.is_some_and(|sent_us| now_us >= sent_us + timeout_us) {
            self.silent_standby_count += 1;
            self.handle_failure(self.standby, now_us);
        }
        let gateways = self.routes.poll_probes(now_us);
        if gateways.contains(&self.standby) {
            self.unanswered_probe_us.get_or_insert(now_us);
        }
        gateways
    }

    pub(crate) fn record_probe_reply(&mut self, gateway: usize, sent_us: u64, delay_us: u64, now_us: u64) {
        self.routes.record_probe_reply(now_us, gateway, sent_us, delay_us);
        if gateway != self.standby {
            return;
        }
        (self.unanswered_probe_us, self.silent_standby_count) = (None, 0);
        if !self.routes.is_late() {
            let [delay_us, active_us] = [gateway, self.active()].map(|route| self.routes.get_delay_us(route));
            self.standby_excess.compare_delays(delay_us, active_us, POLICY.margin_us);
        }
        if self.standby_excess.is_slow() {
            self.handle_failure(gateway, now_us);
        }
    }

    fn get_assigned_gateway(&self) -> usize {
        self.preferred[self.client_index % self.preferred.len()]
    }

    fn shares_zone(&self, gateway: usize, other: usize) -> bool {
        self.zones.get(&gateway).is_some_and(|zone| self.zones.get(&other) == Some(zone))
    }

    /// A preferred gateway that failed long ago ranks before the others, which the cluster has reserved for feeds. If every
    /// gateway has just failed, draws the one that failed first. The latest failure may be that of a whole zone.
    fn draw_standby(&mut self) {
        let latest_failure =
            self.failure_times_us.iter().map(|(&gateway, &time_us)| (time_us, gateway)).max();
        let latest_failure_us = latest_failure.map_or(0, |(time_us, _)| time_us);
        self.failure_times_us.retain(|_, failed_us| *failed_us + FAILURE_RETENTION_US > latest_failure_us);
        let candidates = (self.preferred.iter().map(|&gateway| (false, gateway)))
            .chain(self.others.iter().map(|&gateway| (true, gateway)))
            .filter(|&(_, gateway)| gateway != self.active())
            .map(|(is_other, gateway)| {
                let failed_us = self.failure_times_us.get(&gateway).copied();
                let is_in_failed_zone =
                    latest_failure.is_some_and(|(_, failed)| self.shares_zone(gateway, failed));
                ((failed_us, is_other, self.shares_zone(gateway, self.active()), is_in_failed_zone), gateway)
            });
        let best = Vec::from_iter(candidates)
            .into_iter()
            .min_by_key(|&(rank, _)| (rank, self.random.random::<u32>()));
        self.set_standby(best.map_or(self.active(), |(_, gateway)| gateway));
    }

    fn set_standby(&mut self, standby: usize) {
        let mut routes = vec![self.get_assigned_gateway()];
        for gateway in [self.active(), standby] {
            if !routes.contains(&gateway) {
                routes.push(gateway);
            }
        }
        self.routes.replace_routes(&routes);
        (self.standby, self.is_reassigned) = (standby, false);
        (self.unanswered_probe_us, self.standby_excess) = (None, ExcessSum::default());
    }
}
