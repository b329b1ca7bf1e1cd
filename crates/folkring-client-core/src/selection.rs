//! Which gateway receives a client's writes. Does no I/O and reads no clock.
//!
//! A message costs far more than a write in it, so a client writes to one *active* gateway. It starts with the one
//! that its index assigns, which spreads consecutive clients evenly. A *standby* gateway takes retries, and takes
//! over when the active one fails.
//!
//! Latency alone does not tell a slow gateway from a slow cluster. So a *trial* alternates a few batches between
//! the two gateways, and the client moves if the standby commits clearly faster twice in a row. A trial starts when
//! latency rises, and otherwise every few seconds. A client that has moved tries its assigned gateway, and returns
//! unless that is clearly slower.
//!
//! Only commits count, because a gateway that is cut off from its cluster still rejects stale proposals quickly.
//! Hundreds of clients see the same events, so each draws its standby at random, from another zone if possible.
//! See `journal/one-client.md`.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

/// The mean time between two trials while latency is steady.
const TRIAL_INTERVAL_US: u64 = 8_000_000;
/// The same before the first trial, which measures the usual latency.
const FIRST_TRIAL_INTERVAL_US: u64 = 2_000_000;
const MIN_TRIAL_INTERVAL_US: u64 = 1_000_000;
/// A trial ends without a result if the standby has not accepted a stream within this time.
const TRIAL_CONNECT_TIMEOUT_US: u64 = 2_000_000;
/// A gateway that failed is drawn as the standby only after this time, or if all others have failed too.
const FAILURE_RETENTION_US: u64 = 10_000_000;

/// A gateway whose latency falls below this share of that in the previous trial is working off its queue. If more clients
/// left it, they would overload other gateways.
const RECOVERY_FACTOR: f64 = 0.9;

/// When one latency is clearly higher than another.
struct Threshold {
    /// The number of samples that a trial needs of each gateway.
    sample_count: u32,
    factor: f64,
    margin_us: f64,
}

/// A smaller difference is noise, or due to the load that the client itself puts on its active gateway.
const FULL_TRIAL: Threshold = Threshold { sample_count: 8, factor: 1.25, margin_us: 1_000.0 };
/// A large difference ends a trial early.
const SHORT_TRIAL: Threshold = Threshold { sample_count: 2, factor: 1.5, margin_us: 30_000.0 };
/// The rise of latency that starts a trial.
const LATENCY_RISE: Threshold = Threshold { sample_count: 0, factor: 1.5, margin_us: 2_000.0 };

impl Threshold {
    fn is_exceeded(&self, latency_us: f64, reference_us: f64) -> bool {
        latency_us > reference_us * self.factor + self.margin_us
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Samples {
    count: u32,
    squared_sum: f64,
}

impl Samples {
    /// The root mean square, which weights the tail but needs far fewer samples than a quantile.
    fn get_latency_us(self) -> f64 {
        (self.squared_sum / f64::from(self.count.max(1))).sqrt()
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Trial {
    started_us: u64,
    active: Samples,
    standby: Samples,
    was_standby_selected: bool,
    /// The active gateway's latency in the previous trial, if it has lost that. One stall can cause a loss.
    lost_latency_us: Option<f64>,
}

/// The state of the client's write stream to the standby gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StandbyStream {
    NotOpen,
    Idle,
    Busy,
}

/// A gateway is any number that the caller keeps for it.
#[derive(Clone, Debug)]
pub struct GatewaySelector {
    client_index: usize,
    preferred: Vec<usize>,
    others: Vec<usize>,
    /// The gateways of one zone can fail together.
    zones: BTreeMap<usize, u32>,
    active: usize,
    /// Equals `active` if the cluster has one gateway.
    standby: usize,
    /// The assignment has changed, and the client moves as soon as the standby's stream is open.
    is_reassigned: bool,
    failure_times_us: BTreeMap<usize, u64>,
    trial: Option<Trial>,
    earliest_trial_us: u64,
    /// `None` before the first batch.
    periodic_trial_us: Option<u64>,
    /// A moving average of the active gateway's latest samples.
    recent_latency_us: Option<f64>,
    /// The active gateway's latency in the last trial. It also follows `recent_latency_us` downward.
    usual_latency_us: f64,
    move_count: u64,
    random: SmallRng,
}

impl GatewaySelector {
    /// See [`Self::set_gateways`]. `seed` should differ between clients.
    pub fn new(client_index: usize, preferred: Vec<usize>, others: Vec<usize>, seed: u64) -> Self {
        let active = preferred[client_index % preferred.len()];
        let mut selector = Self {
            client_index,
            preferred,
            others,
            zones: BTreeMap::new(),
            active,
            standby: active,
            is_reassigned: false,
            failure_times_us: BTreeMap::new(),
            trial: None,
            earliest_trial_us: 0,
            periodic_trial_us: None,
            recent_latency_us: None,
            usual_latency_us: f64::INFINITY,
            move_count: 0,
            random: SmallRng::seed_from_u64(seed),
        };
        selector.draw_standby();
        selector
    }

    /// The cluster asks for writes on the `preferred` gateways. The `others` serve when all of those have failed.
    ///
    /// # Panics
    /// If `preferred` is empty.
    pub fn set_gateways(&mut self, preferred: Vec<usize>, others: Vec<usize>, now_us: u64) {
        let previous_assignment = self.get_assigned_gateway();
        (self.preferred, self.others) = (preferred, others);
        let assigned = self.get_assigned_gateway();
        if assigned != previous_assignment && assigned != self.active {
            (self.standby, self.is_reassigned) = (assigned, true);
            self.trial = Some(Trial { started_us: now_us, ..Trial::default() });
        } else if assigned != previous_assignment || !self.preferred.contains(&self.standby) {
            self.draw_standby();
        }
    }

    /// Sets the zone of each gateway whose zone is known.
    pub fn set_zones(&mut self, zones: BTreeMap<usize, u32>) {
        self.zones = zones;
        if self.trial.is_none() && self.shares_active_zone(self.standby) {
            self.draw_standby();
        }
    }

    fn shares_active_zone(&self, gateway: usize) -> bool {
        self.zones.get(&gateway).is_some_and(|zone| self.zones.get(&self.active) == Some(zone))
    }

    pub fn active(&self) -> usize {
        self.active
    }

    pub fn standby(&self) -> usize {
        self.standby
    }

    /// Whether the caller should open a stream to the standby gateway.
    pub fn is_in_trial(&self) -> bool {
        self.trial.is_some()
    }

    /// How often the active gateway has changed.
    pub fn move_count(&self) -> u64 {
        self.move_count
    }

    /// The latency of the active gateway's latest commits, or 0 before the first.
    pub fn get_recent_latency_us(&self) -> u64 {
        self.recent_latency_us.unwrap_or(0.0) as u64
    }

    /// Returns the gateway for a write that should avoid the active one, unless the standby has just failed.
    pub fn select_alternate(&self, now_us: u64) -> usize {
        let failed_us = self.failure_times_us.get(&self.standby);
        if failed_us.is_some_and(|failed_us| now_us < failed_us + MIN_TRIAL_INTERVAL_US) {
            self.active
        } else {
            self.standby
        }
    }

    /// Returns the gateway for the next batch. A trial has one batch in flight at most, which bounds the harm that
    /// a defective standby can do.
    pub fn select_gateway(&mut self, standby_stream: StandbyStream, now_us: u64) -> usize {
        match (&mut self.trial, standby_stream) {
            (None, _) => self.start_due_trial(now_us),
            (Some(trial), StandbyStream::NotOpen) => {
                if now_us >= trial.started_us + TRIAL_CONNECT_TIMEOUT_US {
                    self.handle_failure(self.standby, now_us);
                }
            }
            (Some(_), _) if self.is_reassigned => self.move_to_standby(now_us),
            (Some(trial), _) => {
                trial.was_standby_selected =
                    !trial.was_standby_selected && standby_stream == StandbyStream::Idle;
                if trial.was_standby_selected {
                    return self.standby;
                }
            }
        }
        self.active
    }

    /// Reports the time from a batch's transmission to its first commit.
    pub fn record_latency(&mut self, gateway: usize, latency_us: u64, now_us: u64) {
        let (sent_us, latency_us) = (now_us.saturating_sub(latency_us), latency_us as f64);
        if gateway == self.active {
            let recent_us = self.recent_latency_us.get_or_insert(latency_us);
            *recent_us += (latency_us - *recent_us) / 4.0;
            if self.usual_latency_us.is_finite() {
                self.usual_latency_us += (*recent_us - self.usual_latency_us).min(0.0) / 16.0;
            }
        }
        let samples = match &mut self.trial {
            // The backlog of the stall that started the trial says nothing about the time after it.
            Some(trial) if sent_us < trial.started_us => return,
            Some(trial) if gateway == self.active => &mut trial.active,
            Some(trial) if gateway == self.standby => &mut trial.standby,
            _ => return,
        };
        samples.count += 1;
        samples.squared_sum += latency_us * latency_us;
        self.evaluate_trial(now_us);
    }

    /// Reports that a gateway's stream has ended or is silent.
    pub fn handle_failure(&mut self, gateway: usize, now_us: u64) {
        self.failure_times_us.insert(gateway, now_us);
        if gateway == self.active {
            self.move_to_standby(now_us);
        } else if gateway == self.standby {
            self.draw_standby();
            self.schedule_trial(now_us);
        }
    }

    fn get_assigned_gateway(&self) -> usize {
        self.preferred[self.client_index % self.preferred.len()]
    }

    fn start_due_trial(&mut self, now_us: u64) {
        let Some(periodic_trial_us) = self.periodic_trial_us else { return self.schedule_trial(now_us) };
        let has_latency_risen =
            LATENCY_RISE.is_exceeded(self.recent_latency_us.unwrap_or(0.0), self.usual_latency_us);
        let due_us = if has_latency_risen { self.earliest_trial_us } else { periodic_trial_us };
        if now_us < due_us || self.standby == self.active {
            return;
        }
        if self.active != self.get_assigned_gateway() {
            self.standby = self.get_assigned_gateway();
        } else if self.preferred.contains(&self.active) && !self.preferred.contains(&self.standby) {
            return self.schedule_trial(now_us);
        }
        self.trial = Some(Trial { started_us: now_us, ..Trial::default() });
    }

    fn evaluate_trial(&mut self, now_us: u64) {
        let Some(Trial { active, standby, lost_latency_us, .. }) = self.trial else { return };
        let (active_us, standby_us) = (active.get_latency_us(), standby.get_latency_us());
        let sample_count = active.count.min(standby.count);
        let is_slower = |latency_us, reference_us| {
            [FULL_TRIAL, SHORT_TRIAL].iter().any(|trial| {
                sample_count >= trial.sample_count && trial.is_exceeded(latency_us, reference_us)
            })
        };
        let (is_active_slower, is_standby_slower) =
            (is_slower(active_us, standby_us), is_slower(standby_us, active_us));
        if !is_active_slower && !is_standby_slower && sample_count < FULL_TRIAL.sample_count {
            return;
        }
        self.failure_times_us.retain(|&gateway, failed_us| {
            gateway != self.standby && now_us < *failed_us + FAILURE_RETENTION_US
        });
        let can_return = !is_standby_slower && self.standby == self.get_assigned_gateway();
        let is_still_slow =
            lost_latency_us.is_some_and(|previous_us| active_us >= previous_us * RECOVERY_FACTOR);
        if is_active_slower && !is_still_slow && !can_return {
            self.trial =
                Some(Trial { started_us: now_us, lost_latency_us: Some(active_us), ..Trial::default() });
            return;
        }
        if is_active_slower || can_return {
            (self.usual_latency_us, self.recent_latency_us) = (standby_us, Some(standby_us));
            return self.move_to_standby(now_us);
        }
        (self.usual_latency_us, self.trial) = (active_us, None);
        if is_standby_slower {
            self.draw_standby();
        }
        self.schedule_trial(now_us);
    }

    fn move_to_standby(&mut self, now_us: u64) {
        self.move_count += u64::from(self.active != self.standby);
        self.active = self.standby;
        self.draw_standby();
        self.schedule_trial(now_us);
    }

    fn schedule_trial(&mut self, now_us: u64) {
        let interval_us =
            if self.usual_latency_us.is_finite() { TRIAL_INTERVAL_US } else { FIRST_TRIAL_INTERVAL_US };
        self.earliest_trial_us = now_us + MIN_TRIAL_INTERVAL_US;
        self.periodic_trial_us = Some(now_us + interval_us / 2 + self.random.random_range(0..interval_us));
    }

    /// Ends any trial. If every other gateway has failed, draws the one that failed longest ago.
    fn draw_standby(&mut self) {
        let candidates = (self.preferred.iter().map(|&gateway| (false, gateway)))
            .chain(self.others.iter().map(|&gateway| (true, gateway)))
            .filter(|&(_, gateway)| gateway != self.active)
            .map(|(is_other, gateway)| {
                (
                    (
                        self.failure_times_us.get(&gateway).copied(),
                        is_other,
                        self.shares_active_zone(gateway),
                    ),
                    gateway,
                )
            });
        let best = Vec::from_iter(candidates)
            .into_iter()
            .min_by_key(|&(rank, _)| (rank, self.random.random::<u32>()));
        self.standby = best.map_or(self.active, |(_, gateway)| gateway);
        (self.trial, self.is_reassigned) = (None, false);
    }
}
