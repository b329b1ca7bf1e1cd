//! Which gateways a client uses. Does no I/O and reads no clock.
//!
//! A message costs far more than a write in it, so a client sends to very few *active* gateways. It also keeps
//! two *spares* connected, which take over when the active ones stop committing. A few percent of the batches
//! try a spare, and a spare that commits clearly faster than an active gateway replaces it. While gateways
//! refuse writes, the client uses more of them, because refusing costs a gateway CPU time too.
//!
//! Only commits count: a gateway that is cut off from its cluster still rejects stale proposals, and quickly.

/// In a cluster with at most this many gateways, latency moves no client: that would only overload another gateway.
pub const SMALL_CLUSTER_GATEWAY_COUNT: usize = 4;
const SPARE_COUNT: usize = 2;
/// A gateway that commits nothing for this long after a write is unresponsive. It is also the probe interval.
const UNRESPONSIVE_AFTER_US: u64 = 250_000;
/// A gateway that is unresponsive for this long while another one responds is replaced.
const REPLACEMENT_DELAY_US: u64 = 5_000_000;
/// Under overload one more gateway becomes active per interval. Afterwards one is released per longer interval.
const EXPANSION_INTERVAL_US: u64 = 250_000;
const RELEASE_INTERVAL_US: u64 = 3_000_000;
/// Two trial batches are at least this many batches and this much time apart.
const TRIAL_INTERVAL_BATCH_COUNT: u32 = 32;
const TRIAL_INTERVAL_US: u64 = 50_000;
/// A comparison needs this many trial batches, and as many commits on each side.
const MIN_SAMPLE_COUNT: u32 = 20;
const REQUIRED_WIN_COUNT: u32 = 2;
/// A smaller difference is noise, or due to the load that the client itself puts on its active gateway.
const SLOWER_FACTOR: f64 = 1.25;
const SLOWER_MARGIN_US: f64 = 1000.0;

/// The gateway to try after `gateway`. Repeated calls visit all. The step is about a third of the list and no
/// multiple of 3, which leaves the failure domain whether the list is grouped by domain or alternates three.
pub fn get_next_gateway(gateway: usize, gateway_count: usize) -> usize {
    let is_coprime = |step: usize| {
        (2..=step).all(|divisor| !step.is_multiple_of(divisor) || !gateway_count.is_multiple_of(divisor))
    };
    let step = (gateway_count / 3..gateway_count).find(|&step| !step.is_multiple_of(3) && is_coprime(step));
    (gateway + step.unwrap_or(1)) % gateway_count
}

#[derive(Clone, Debug, Default)]
struct Candidate {
    gateway: usize,
    is_connected: bool,
    /// When the first write after the latest commit was sent.
    waiting_since_us: Option<u64>,
    last_write_us: u64,
    failing_since_us: Option<u64>,
    sample_count: u32,
    squared_latency_sum: f64,
}

impl Candidate {
    fn is_responsive(&self, now_us: u64) -> bool {
        self.is_connected
            && self.waiting_since_us.is_none_or(|since_us| now_us < since_us + UNRESPONSIVE_AFTER_US)
    }

    /// The root mean square, which weights the tail but needs far fewer samples than a quantile.
    fn get_latency_us(&self) -> f64 {
        (self.squared_latency_sum / f64::from(self.sample_count.max(1))).sqrt()
    }

    fn is_slower_than(&self, other: &Self) -> bool {
        self.sample_count.min(other.sample_count) >= MIN_SAMPLE_COUNT
            && self.get_latency_us() > other.get_latency_us() * SLOWER_FACTOR + SLOWER_MARGIN_US
    }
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
    /// The time of the last reaction to overload, or of the last release.
    resized_at_us: u64,
    gateway_count: usize,
    /// Where the search for an unused gateway continues.
    cursor: usize,
    rotation: usize,
    batches_since_trial: u32,
    last_trial_us: u64,
    trial_count: u32,
    win_count: u32,
}

impl GatewaySelector {
    /// The active gateways start at `first_gateway`, which should differ between clients.
    ///
    /// # Panics
    /// If `gateway_count` is 0.
    pub fn new(gateway_count: usize, first_gateway: usize, active_count: usize) -> Self {
        let mut selector = Self {
            candidates: Vec::new(),
            active_count: 0,
            requested_active_count: active_count.max(1),
            max_active_count: active_count,
            resized_at_us: 0,
            gateway_count,
            cursor: first_gateway % gateway_count,
            rotation: 0,
            batches_since_trial: 0,
            last_trial_us: 0,
            trial_count: 0,
            win_count: 0,
        };
        let gateways =
            (0..active_count.min(gateway_count)).map(|offset| (selector.cursor + offset) % gateway_count);
        selector.candidates = gateways.map(|gateway| Candidate { gateway, ..Candidate::default() }).collect();
        selector.add_candidates();
        selector
    }

    /// Lets [`Self::handle_overload`] raise the number of active gateways up to `max_active_count`.
    pub fn with_max_active_count(self, max_active_count: usize) -> Self {
        Self { max_active_count, ..self }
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

    /// If the list has grown, one of the new gateways becomes a spare.
    pub fn set_gateway_count(&mut self, gateway_count: usize) {
        if gateway_count > self.gateway_count {
            let added_count = gateway_count - self.gateway_count;
            self.cursor = self.gateway_count + self.candidates[0].gateway * added_count / self.gateway_count;
            self.gateway_count = gateway_count;
            self.candidates.truncate(self.active_count + SPARE_COUNT - 1);
            self.add_candidates();
        }
    }

    /// Replaces a gateway that has failed or is slow.
    pub fn advance_time(&mut self, now_us: u64) {
        if self.active_count > self.requested_active_count
            && now_us >= self.resized_at_us + RELEASE_INTERVAL_US
        {
            (self.active_count, self.resized_at_us) = (self.active_count - 1, now_us);
            self.candidates.truncate(self.active_count + SPARE_COUNT);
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
            self.replace_candidate(index);
        } else if let Some(spare) = self.candidates.get(self.active_count) {
            if !spare.is_responsive(now_us) && responsive_index > Some(self.active_count) {
                self.start_next_trial();
            } else if self.trial_count.min(spare.sample_count) >= MIN_SAMPLE_COUNT {
                self.finish_trial();
            }
        }
    }

    fn finish_trial(&mut self) {
        let (active, spare) = (&self.candidates[..self.active_count], &self.candidates[self.active_count]);
        let (slowest_index, slowest) = (active.iter().enumerate())
            .max_by_key(|(_, candidate)| candidate.get_latency_us() as u64)
            .expect("active_count is at least 1");
        if spare.is_slower_than(slowest) {
            self.replace_candidate(self.active_count);
        } else if !slowest.is_slower_than(spare) {
            self.start_next_trial();
        } else if self.win_count + 1 < REQUIRED_WIN_COUNT {
            self.restart_trial(self.win_count + 1);
        } else {
            self.replace_candidate(slowest_index);
        }
    }

    /// The later candidates move up, so the spare on trial takes the place of an active gateway.
    fn replace_candidate(&mut self, index: usize) {
        let replacement = self.create_candidate();
        let removed = self.candidates.remove(index);
        self.candidates.push(replacement.unwrap_or(removed));
        self.restart_trial(0);
    }

    fn start_next_trial(&mut self) {
        self.candidates[self.active_count..].rotate_left(1);
        self.restart_trial(0);
    }

    fn restart_trial(&mut self, win_count: u32) {
        (self.trial_count, self.win_count) = (0, win_count);
        for candidate in &mut self.candidates {
            (candidate.sample_count, candidate.squared_latency_sum) = (0, 0.0);
        }
    }

    fn add_candidates(&mut self) {
        self.active_count = self.active_count.max(self.requested_active_count).min(self.gateway_count);
        while self.candidates.len() < self.active_count + SPARE_COUNT
            && let Some(candidate) = self.create_candidate()
        {
            self.candidates.push(candidate);
        }
    }

    /// Returns `None` if every gateway is a candidate already.
    fn create_candidate(&mut self) -> Option<Candidate> {
        let gateways = std::iter::successors(Some(self.cursor), |&gateway| {
            Some(get_next_gateway(gateway, self.gateway_count))
        });
        let gateway = gateways
            .take(self.gateway_count)
            .find(|&gateway| self.list_gateways().all(|used| used != gateway))?;
        self.cursor = get_next_gateway(gateway, self.gateway_count);
        Some(Candidate { gateway, ..Candidate::default() })
    }

    /// Returns the gateway for the next batch. Only a batch that `expects_commit` can try a spare.
    pub fn select_gateway(&mut self, now_us: u64, expects_commit: bool) -> usize {
        self.batches_since_trial = self.batches_since_trial.saturating_add(1);
        if let Some(spare) = self.candidates.get(self.active_count)
            && expects_commit
            && self.gateway_count > SMALL_CLUSTER_GATEWAY_COUNT
            && spare.is_responsive(now_us)
            && self.batches_since_trial >= TRIAL_INTERVAL_BATCH_COUNT
            && now_us >= self.last_trial_us + TRIAL_INTERVAL_US
        {
            (self.batches_since_trial, self.last_trial_us) = (0, now_us);
            self.trial_count += 1;
            return spare.gateway;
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
            candidate.sample_count = candidate.sample_count.saturating_add(latency_us.is_some().into());
            candidate.squared_latency_sum += (latency_us.unwrap_or(0) as f64).powi(2);
        }
    }

    /// Reports a refusal for overload, or a timeout. It has no effect unless `gateway` still commits other writes.
    pub fn handle_overload(&mut self, gateway: usize, now_us: u64) {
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
mod tests {
    use std::collections::BTreeSet;
    use std::ops::Range;

    use super::*;

    /// Sends one write per millisecond and returns the count for each gateway. A gateway without a latency is silent.
    fn send_writes(
        selector: &mut GatewaySelector,
        times_ms: Range<u64>,
        get_latency_ms: impl Fn(usize) -> Option<u64>,
    ) -> Vec<u64> {
        let mut counts = vec![0; selector.gateway_count];
        for now_us in times_ms.map(|time_ms| time_ms * 1000) {
            selector.advance_time(now_us);
            selector.update_connections(|_| true);
            let selected = selector.select_gateway(now_us, true);
            counts[selected] += 1;
            for gateway in selector.find_gateway_to_probe(now_us).into_iter().chain([selected]) {
                selector.handle_write(gateway, now_us);
                if let Some(latency_ms) = get_latency_ms(gateway) {
                    selector.handle_commit(gateway, Some(latency_ms * 1000));
                }
            }
        }
        counts
    }

    #[test]
    fn next_gateway_visits_every_gateway() {
        for count in 1..100 {
            let gateways = std::iter::successors(Some(0), |&gateway| Some(get_next_gateway(gateway, count)));
            assert_eq!(gateways.take(count).collect::<BTreeSet<_>>().len(), count);
        }
    }

    #[test]
    fn stays_on_a_gateway_that_is_slightly_slower() {
        let mut selector = GatewaySelector::new(60, 7, 1);
        let counts =
            send_writes(&mut selector, 0..10_000, |gateway| Some(if gateway == 7 { 45 } else { 40 }));
        assert!(counts[7] >= 9_800, "{counts:?}");
        assert_eq!(counts.iter().filter(|&&count| count > 0).count(), 3);
    }

    #[test]
    fn leaves_a_slow_gateway() {
        let mut selector = GatewaySelector::new(60, 7, 1);
        send_writes(&mut selector, 0..3_000, |gateway| Some(if gateway == 7 { 60 } else { 40 }));
        assert!(selector.list_gateways().all(|gateway| gateway != 7), "{selector:?}");
    }

    #[test]
    fn avoids_and_then_replaces_a_silent_gateway() {
        let mut selector = GatewaySelector::new(60, 7, 1);
        let counts = send_writes(&mut selector, 0..6_000, |gateway| (gateway != 7).then_some(40));
        assert!(counts[7] <= 250, "{counts:?}");
        assert_eq!(selector.list_gateways().filter(|&gateway| gateway != 7).count(), 3);
    }

    #[test]
    fn returns_to_its_gateway_after_an_outage_of_the_cluster() {
        let mut selector = GatewaySelector::new(60, 7, 1);
        send_writes(&mut selector, 0..20_000, |_| None);
        assert!(send_writes(&mut selector, 20_000..22_000, |_| Some(40))[7] > 1_700);
    }

    #[test]
    fn moves_to_a_faster_new_gateway() {
        let mut selector = GatewaySelector::new(20, 7, 1);
        selector.set_gateway_count(40);
        let counts =
            send_writes(&mut selector, 0..10_000, |gateway| Some(if gateway < 20 { 80 } else { 40 }));
        assert!(counts[27] > 6_000, "{counts:?}");
    }

    #[test]
    fn uses_more_gateways_only_during_overload() {
        let mut selector = GatewaySelector::new(60, 7, 1).with_max_active_count(4);
        for time_ms in 0..2_000 {
            send_writes(&mut selector, time_ms..time_ms + 1, |_| Some(40));
            selector.handle_overload(7, time_ms * 1000);
        }
        let counts = send_writes(&mut selector, 2_000..3_000, |_| Some(40));
        assert_eq!(counts.iter().filter(|&&count| count > 200).count(), 4, "{counts:?}");
        send_writes(&mut selector, 3_000..12_000, |_| Some(40));
        assert_eq!((selector.list_gateways().next(), selector.list_gateways().count()), (Some(7), 3));
    }

    #[test]
    fn tries_no_spare_in_a_small_cluster() {
        assert_eq!(send_writes(&mut GatewaySelector::new(3, 1, 2), 0..300, |_| Some(1)), [0, 150, 150]);
    }
}
