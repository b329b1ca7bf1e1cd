//! Which gateways a client uses. Does no I/O and reads no clock.
//!
//! A message costs far more than a write in it, so a client sends to very few *active* gateways. It also keeps
//! two *spares* connected, which take over when the active ones stop committing. A few percent of the batches
//! try a spare, and a spare that commits clearly faster than an active gateway replaces it. While gateways
//! refuse writes, the client uses more of them, because refusing costs a gateway CPU time too.
//!
//! Only commits count: a gateway that is cut off from its cluster still rejects stale proposals, and quickly.
//!
//! Hundreds of clients see the same events, so no event may lead them to the same gateway: even their trials would
//! saturate it. Every later choice is therefore random. A client that leaves its only active gateway can divide its
//! load among several others, and returns when that gateway has recovered or the others are slow too.
//! See `journal/slow-nodes.md`.

mod assignment;
mod candidate;
mod trial;

use std::cmp::Ordering;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use self::assignment::Assignment;
use self::candidate::{Candidate, Threshold, UNRESPONSIVE_AFTER_US};
use self::trial::{Trial, TrialResult};

/// In a cluster with at most this many gateways, latency moves no client: that would only overload another gateway.
pub const SMALL_CLUSTER_GATEWAY_COUNT: usize = 4;
const SPARE_COUNT: usize = 2;
/// A gateway that is unresponsive for this long while another one responds is replaced.
const REPLACEMENT_DELAY_US: u64 = 5_000_000;
/// Under overload one more gateway becomes active per interval. Afterwards one is released per longer interval.
const EXPANSION_INTERVAL_US: u64 = 250_000;
const RELEASE_INTERVAL_US: u64 = 3_000_000;
/// A spare's overload is remembered for one to two of these.
const PEAK_PERIOD_US: u64 = 2_000_000;
/// Displaced clients cause a small delay, and remove it by leaving. So before it divides its own load, a client waits
/// this long unless its gateway exceeds `SEVERE_SLOWDOWN`.
const DEPARTURE_DELAY_US: u64 = 2_000_000;
const SEVERE_SLOWDOWN: Threshold = Threshold { sample_count: 3, factor: 2.5, margin_us: 0.0 };
/// A gateway whose latency falls to this share between two trials is draining its queue, and is not left.
const RECOVERY_FACTOR: f64 = 0.99;
/// The load of one gateway is divided among this many when it is left, because each has clients of its own.
const FAILOVER_ACTIVE_COUNT: usize = 8;

/// The gateway to try after `gateway`. Repeated calls visit all. The step is about a third of the list and no
/// multiple of 3, which leaves the failure domain whether the list is grouped by domain or alternates three.
pub fn get_next_gateway(gateway: usize, gateway_count: usize) -> usize {
    let is_coprime = |step: usize| {
        (2..=step).all(|divisor| !step.is_multiple_of(divisor) || !gateway_count.is_multiple_of(divisor))
    };
    let step = (gateway_count / 3..gateway_count).find(|&step| !step.is_multiple_of(3) && is_coprime(step));
    (gateway + step.unwrap_or(1)) % gateway_count
}

/// Chooses the gateway for each batch of writes. A gateway is an index into a list that only grows.
///
/// Before each batch call [`Self::advance_time`], open or close connections to match [`Self::list_gateways`],
/// report them with [`Self::update_connections`], and call [`Self::select_gateway`]. Report each write that
/// cannot be rejected with [`Self::handle_write`], and each commit with [`Self::handle_commit`].
#[derive(Clone, Debug)]
pub struct GatewaySelector {
    /// The active gateways, then the spare on trial, then the other spare.
    candidates: Vec<Candidate>,
    active_count: usize,
    requested_active_count: usize,
    max_active_count: usize,
    can_divide_load: bool,
    /// The time of the last reaction to overload, or of the last release.
    resized_at_us: u64,
    gateway_count: usize,
    assignment: Assignment,
    departure_count: u32,
    random: SmallRng,
    rotation: usize,
    trial: Trial,
    peak_period_end_us: u64,
}

impl GatewaySelector {
    /// The active gateways start at `first_gateway`. It and `seed` should differ between clients.
    ///
    /// # Panics
    /// If `gateway_count` is 0.
    pub fn new(gateway_count: usize, first_gateway: usize, active_count: usize, seed: u64) -> Self {
        let mut selector = Self {
            candidates: Vec::new(),
            active_count: 0,
            requested_active_count: active_count.max(1),
            max_active_count: active_count,
            can_divide_load: false,
            resized_at_us: 0,
            gateway_count,
            assignment: Assignment::new(first_gateway % gateway_count),
            departure_count: 0,
            random: SmallRng::seed_from_u64(seed),
            rotation: 0,
            trial: Trial::default(),
            peak_period_end_us: 0,
        };
        let gateways =
            (0..active_count.min(gateway_count)).map(|offset| (first_gateway + offset) % gateway_count);
        selector.candidates = gateways.map(|gateway| Candidate { gateway, ..Candidate::default() }).collect();
        // Clients with evenly spaced active gateways also get evenly spaced spares.
        for _ in 0..SPARE_COUNT {
            selector.candidates.extend(selector.find_unused_gateway(selector.assignment.gateway));
        }
        selector.add_candidates();
        selector
    }

    /// Lets [`Self::handle_overload`] raise the number of active gateways up to `max_active_count`.
    pub fn with_max_active_count(self, max_active_count: usize) -> Self {
        Self { max_active_count, ..self }
    }

    /// For clients that start evenly spread, each with a large share of one gateway's capacity. One that leaves its only
    /// active gateway then uses several others, and returns later.
    pub fn with_load_division(self) -> Self {
        Self { can_divide_load: self.requested_active_count == 1, ..self }
    }

    /// The gateways to which the client needs a connection.
    pub fn list_gateways(&self) -> impl Iterator<Item = usize> + Clone {
        self.candidates.iter().map(|candidate| candidate.gateway)
    }

    pub fn update_connections(&mut self, mut is_connected: impl FnMut(usize) -> bool) {
        self.candidates
            .iter_mut()
            .for_each(|candidate| candidate.is_connected = is_connected(candidate.gateway));
    }

    /// How often an active gateway was replaced.
    pub fn departure_count(&self) -> u32 {
        self.departure_count
    }

    /// If the list has grown, a new gateway becomes a spare with the probability that gives it its share of clients.
    pub fn set_gateway_count(&mut self, gateway_count: usize) {
        if gateway_count > self.gateway_count {
            let previous_count = std::mem::replace(&mut self.gateway_count, gateway_count);
            if self.random.random_range(0..gateway_count)
                < (gateway_count - previous_count) * self.candidates.len()
            {
                let gateway = self.random.random_range(previous_count..gateway_count);
                self.start_trial_of(gateway);
            }
            self.add_candidates();
        }
    }

    fn get_min_active_count(&self) -> usize {
        if self.assignment.is_replaced() {
            FAILOVER_ACTIVE_COUNT.min(self.gateway_count / 2)
        } else {
            self.requested_active_count
        }
    }

    /// Replaces a gateway that has failed or is slow.
    pub fn advance_time(&mut self, now_us: u64) {
        if self.active_count > self.get_min_active_count()
            && now_us >= self.resized_at_us + RELEASE_INTERVAL_US
        {
            (self.active_count, self.resized_at_us) = (self.active_count - 1, now_us);
            self.candidates.truncate(self.active_count + SPARE_COUNT);
        }
        if now_us >= self.peak_period_end_us {
            self.peak_period_end_us = now_us + PEAK_PERIOD_US;
            self.candidates.iter_mut().for_each(Candidate::start_peak_period);
        }
        if self.assignment.has_departure_failed(&self.candidates[..self.active_count], now_us) {
            self.return_to_assigned_gateway(true, now_us);
        } else if self.assignment.poll_trial(now_us) {
            self.start_trial_of(self.assignment.gateway);
        }
        let responsive_index = self.candidates.iter().rposition(|candidate| candidate.is_responsive(now_us));
        for candidate in &mut self.candidates {
            let is_failing = responsive_index.is_some() && !candidate.is_responsive(now_us);
            let is_failing = is_failing || !candidate.is_connected;
            candidate.failing_since_us = is_failing.then(|| candidate.failing_since_us.unwrap_or(now_us));
        }
        let has_failed = |candidate: &Candidate| {
            candidate.failing_since_us.is_some_and(|since_us| now_us >= since_us + REPLACEMENT_DELAY_US)
        };
        if let Some(index) = self.candidates.iter().position(has_failed)
            && self.candidates.len().max(SMALL_CLUSTER_GATEWAY_COUNT) < self.gateway_count
        {
            self.replace_candidate(index, now_us);
        } else if let Some(spare) = self.candidates.get(self.active_count) {
            if !spare.is_responsive(now_us) && responsive_index > Some(self.active_count) {
                self.start_next_trial();
            } else if let Some((slowest_index, result)) = self.evaluate_trial() {
                self.finish_trial(slowest_index, result, now_us);
            }
        }
    }

    /// Once the trial has a result, returns the slowest active candidate's index and the spare's relative latency.
    fn evaluate_trial(&self) -> Option<(usize, Ordering)> {
        let active = self.candidates[..self.active_count].iter().enumerate();
        let (slowest_index, slowest) =
            active.max_by_key(|(_, candidate)| candidate.get_latency_us() as u64)?;
        Some((slowest_index, self.trial.compare_latencies(&self.candidates[self.active_count], slowest)?))
    }

    /// One stall of the cluster can cause any result, so a change needs the same one twice. A client that has left
    /// its assigned gateway needs it only once, so that it leaves a shared gateway before that one's own client does.
    fn finish_trial(&mut self, slowest_index: usize, result: Ordering, now_us: u64) {
        let spare = &self.candidates[self.active_count];
        let (is_assigned, spare_latency_us) =
            (spare.gateway == self.assignment.gateway, spare.get_latency_us());
        let slowest = &self.candidates[slowest_index];
        let previous = self.trial.previous_result.filter(|previous| previous.ordering == result);
        let (since_us, active_latency_us) =
            (previous.map_or(now_us, |previous| previous.since_us), slowest.get_latency_us());
        let should_wait = |previous: TrialResult| {
            active_latency_us < previous.active_latency_us * RECOVERY_FACTOR
                || now_us < since_us + DEPARTURE_DELAY_US
                    && !slowest.is_slower_than(spare_latency_us, &SEVERE_SLOWDOWN)
        };
        match result {
            Ordering::Less | Ordering::Equal if is_assigned && self.assignment.is_replaced() => {
                self.return_to_assigned_gateway(false, now_us)
            }
            Ordering::Less if self.assignment.is_replaced() => {
                self.replace_candidate(slowest_index, now_us);
                self.assignment.record_slow_replacement();
            }
            Ordering::Less if self.assignment.is_pinned(now_us) => self.start_next_trial(),
            Ordering::Equal => self.start_next_trial(),
            _ if previous
                .is_none_or(|previous| result.is_lt() && self.can_divide_load && should_wait(previous)) =>
            {
                self.restart_trial(Some(TrialResult { ordering: result, since_us, active_latency_us }))
            }
            Ordering::Less => {
                self.replace_candidate(slowest_index, now_us);
                self.assignment.expect_latency(spare_latency_us, now_us);
            }
            Ordering::Greater => self.replace_candidate(self.active_count, now_us),
        }
    }

    fn return_to_assigned_gateway(&mut self, has_departure_failed: bool, now_us: u64) {
        let gateway = self.assignment.gateway;
        self.assignment.record_return(has_departure_failed, now_us);
        self.active_count = self.requested_active_count;
        self.candidates.retain(|candidate| candidate.gateway != gateway);
        self.insert_candidate(0, gateway);
    }

    /// Drops the spares that exceed `SPARE_COUNT`.
    fn insert_candidate(&mut self, index: usize, gateway: usize) {
        self.candidates.insert(index, Candidate { gateway, ..Candidate::default() });
        self.candidates.truncate(self.active_count + SPARE_COUNT);
        self.restart_trial(None);
    }

    /// The later candidates move up, so the spare on trial succeeds an active gateway.
    fn replace_candidate(&mut self, index: usize, now_us: u64) {
        let replacement = self.create_candidate();
        let removed = self.candidates.remove(index);
        if index < self.active_count {
            self.departure_count += 1;
            if self.can_divide_load && removed.gateway == self.assignment.gateway {
                self.assignment.record_departure(now_us);
            }
        }
        self.candidates.push(replacement.unwrap_or(removed));
        self.add_candidates();
        self.restart_trial(None);
    }

    /// Replaces the last spare, unless `gateway` is a candidate already.
    fn start_trial_of(&mut self, gateway: usize) {
        if self.list_gateways().all(|used| used != gateway) {
            self.insert_candidate(self.active_count, gateway);
        }
    }

    fn start_next_trial(&mut self) {
        self.candidates[self.active_count..].rotate_left(1);
        self.restart_trial(None);
    }

    fn restart_trial(&mut self, previous_result: Option<TrialResult>) {
        self.trial.restart(previous_result);
        for candidate in &mut self.candidates {
            (candidate.sample_count, candidate.squared_latency_sum) = (0, 0.0);
        }
    }

    fn add_candidates(&mut self) {
        self.active_count = self.active_count.max(self.get_min_active_count()).min(self.gateway_count);
        while self.candidates.len() < self.active_count + SPARE_COUNT
            && let Some(candidate) = self.create_candidate()
        {
            self.candidates.push(candidate);
        }
        self.active_count = self.active_count.min(self.candidates.len());
    }

    fn create_candidate(&mut self) -> Option<Candidate> {
        let start = self.random.random_range(0..self.gateway_count);
        self.find_unused_gateway(start)
    }

    /// Returns `None` if every gateway is a candidate already.
    fn find_unused_gateway(&self, start: usize) -> Option<Candidate> {
        let gateways = std::iter::successors(Some(start), |&gateway| {
            Some(get_next_gateway(gateway, self.gateway_count))
        });
        let gateway = gateways
            .take(self.gateway_count)
            .filter(|&gateway| gateway != self.assignment.gateway || !self.assignment.is_replaced())
            .find(|&gateway| self.list_gateways().all(|used| used != gateway))?;
        Some(Candidate { gateway, ..Candidate::default() })
    }

    /// Returns the gateway for the next batch. Only a batch that `expects_commit` can try a spare.
    pub fn select_gateway(&mut self, now_us: u64, expects_commit: bool) -> usize {
        let can_use_spare = expects_commit
            && self.gateway_count > SMALL_CLUSTER_GATEWAY_COUNT
            && self.candidates.get(self.active_count).is_some_and(|spare| spare.is_responsive(now_us));
        if self.trial.poll_batch(now_us, can_use_spare) {
            return self.candidates[self.active_count].gateway;
        }
        self.rotation = self.find_best_candidate(now_us, None).expect("gateway_count is at least 1");
        self.candidates[self.rotation].gateway
    }

    /// Returns a connected gateway other than `gateway`, for a retry. It is responsive if `gateway` is.
    pub fn select_alternate(&self, gateway: usize, now_us: u64) -> Option<usize> {
        let alternate = &self.candidates[self.find_best_candidate(now_us, Some(gateway))?];
        let is_any_responsive = self.candidates.iter().any(|candidate| candidate.is_responsive(now_us));
        (alternate.is_connected && alternate.is_responsive(now_us) == is_any_responsive)
            .then_some(alternate.gateway)
    }

    /// Equally good candidates take turns.
    fn find_best_candidate(&self, now_us: u64, excluded_gateway: Option<usize>) -> Option<usize> {
        let indexes =
            (1..=self.candidates.len()).map(|offset| (self.rotation + offset) % self.candidates.len());
        indexes.filter(|&index| Some(self.candidates[index].gateway) != excluded_gateway).min_by_key(
            |&index| match &self.candidates[index] {
                candidate if candidate.is_responsive(now_us) => u8::from(index >= self.active_count),
                candidate => 2 + u8::from(!candidate.is_connected),
            },
        )
    }

    /// Returns an unresponsive gateway that should get a copy of a write, to find out whether it has recovered.
    pub fn find_gateway_to_probe(&self, now_us: u64) -> Option<usize> {
        let is_due = |candidate: &&Candidate| {
            candidate.is_connected
                && !candidate.is_responsive(now_us)
                && now_us >= candidate.last_write_us + UNRESPONSIVE_AFTER_US
        };
        self.candidates.iter().find(is_due).map(|candidate| candidate.gateway)
    }

    pub fn handle_write(&mut self, gateway: usize, now_us: u64) {
        if let Some(candidate) = self.find_candidate(gateway) {
            candidate.waiting_since_us.get_or_insert(now_us);
            candidate.last_write_us = now_us;
        }
    }

    /// `latency_us` is `None` for a repeated id, whose stored result returns faster than a commit.
    pub fn handle_commit(&mut self, gateway: usize, latency_us: Option<u64>) {
        if let Some(candidate) = self.find_candidate(gateway) {
            candidate.waiting_since_us = None;
            latency_us.into_iter().for_each(|latency_us| candidate.record_latency(latency_us));
        }
    }

    /// Reports a refusal for overload, or a timeout, which counts as a slow commit. If `gateway` still commits other
    /// writes, one more gateway becomes active.
    pub fn handle_overload(&mut self, gateway: usize, latency_us: u64, now_us: u64) {
        if let Some(candidate) = self.find_candidate(gateway) {
            candidate.record_latency(latency_us.max(UNRESPONSIVE_AFTER_US));
        }
        if now_us >= self.resized_at_us + EXPANSION_INTERVAL_US
            && self.find_candidate(gateway).is_some_and(|candidate| candidate.is_responsive(now_us))
        {
            self.resized_at_us = now_us;
            self.active_count += usize::from(self.active_count < self.max_active_count);
            self.add_candidates();
        }
    }

    fn find_candidate(&mut self, gateway: usize) -> Option<&mut Candidate> {
        self.candidates.iter_mut().find(|candidate| candidate.gateway == gateway)
    }
}

#[cfg(test)]
mod tests;
