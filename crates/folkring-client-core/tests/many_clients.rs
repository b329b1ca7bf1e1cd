//! Many clients, each with its own scheduler, write to modelled gateways in virtual time.

use std::collections::BTreeMap;

use folkring_client_core::retry::{AttemptFailure, RetryDecision, RetryPolicy};
use folkring_client_core::selection::GatewaySelector;
use folkring_client_core::writes::{Route, WriteScheduler};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const GATEWAY_COUNT: usize = 16;
const CLIENTS_PER_GATEWAY: usize = 6;
const CLIENT_COUNT: usize = GATEWAY_COUNT * CLIENTS_PER_GATEWAY;
const TICK_MS: u64 = 5;
/// A batch is late if it waits longer than this in its gateway's queue.
const MAX_QUEUE_DELAY_MS: u64 = 50;
/// The load of a slow gateway with its assigned clients.
const SLOW_BUSY_PERCENT: u64 = 220;

#[derive(Clone, Copy, PartialEq)]
enum Condition {
    /// Adds this many milliseconds to each result.
    Delayed(u64),
    Paused,
    /// Accepts streams and rejects stale proposals, but commits nothing.
    Partitioned,
    Overloaded,
}

const HEALTHY: Condition = Condition::Delayed(0);

#[derive(Default)]
struct Observations {
    message_counts: [u64; GATEWAY_COUNT],
    late_count: u64,
    submitted_count: u64,
    transmitted_count: u64,
    latencies_ms: Vec<u64>,
}

impl Observations {
    fn get_late_percent(&self) -> f64 {
        100.0 * self.late_count as f64 / self.message_counts.iter().sum::<u64>() as f64
    }

    fn get_latency_ms(&self, quantile: f64) -> u64 {
        self.latencies_ms[((self.latencies_ms.len() - 1) as f64 * quantile) as usize]
    }
}

struct Model {
    /// A payload says whether the write can commit. The others are stale proposals.
    clients: Vec<WriteScheduler<bool>>,
    conditions: [Condition; GATEWAY_COUNT],
    /// By arrival time: the client, the gateway, the tag, and whether the write committed, or `None` for a refusal.
    results: BTreeMap<u64, Vec<ModelResult>>,
    /// By arrival time: the client, the gateway, the probe's send time and the reported delay.
    probe_replies: BTreeMap<u64, Vec<(usize, usize, u64, u64)>>,
    /// The time in which nothing commits, as in a change of the leader.
    stall_ms: std::ops::Range<u64>,
    /// Whether each gateway stalls for 80 ms every 3 s, at a time of its own.
    has_stalls: bool,
    /// The share of the writes that take [`Route::Alternate`], as retries do.
    alternate_share: f64,
    /// Each gateway's load if each of its assigned clients sends it one batch per tick.
    busy_percents: [u64; GATEWAY_COUNT],
    busy_until_us: [u64; GATEWAY_COUNT],
    /// A saturated leader delays the gateways' commits unequally, by these means, which change every 500 ms.
    leader_delays_ms: Option<[f64; GATEWAY_COUNT]>,
    now_ms: u64,
    random: SmallRng,
}

type ModelResult = (usize, usize, u64, Option<bool>);

fn create_client<W>(index: usize, policy: RetryPolicy) -> WriteScheduler<W> {
    let selector = GatewaySelector::new(index, (0..GATEWAY_COUNT).collect(), Vec::new(), index as u64);
    WriteScheduler::new(selector, policy, 1024, 1_000, index as u64)
}

impl Model {
    /// Returns a model that has run for 5 s without a fault.
    fn start() -> Self {
        let clients = (0..CLIENT_COUNT).map(|index| create_client(index, RetryPolicy::default()));
        let mut model = Self {
            clients: clients.collect(),
            conditions: [HEALTHY; GATEWAY_COUNT],
            results: BTreeMap::new(),
            probe_replies: BTreeMap::new(),
            stall_ms: 0..0,
            has_stalls: false,
            alternate_share: 0.0,
            busy_percents: [0; GATEWAY_COUNT],
            busy_until_us: [0; GATEWAY_COUNT],
            leader_delays_ms: None,
            now_ms: 0,
            random: SmallRng::seed_from_u64(1),
        };
        model.run_for(5);
        model
    }

    fn start_loaded(busy_percent: u64) -> Self {
        Self { busy_percents: [busy_percent; GATEWAY_COUNT], ..Self::start() }
    }

    fn run_for(&mut self, duration_s: u64) -> Observations {
        let mut observations = Observations::default();
        for _ in 0..duration_s * 1_000 {
            if let Some(delays_ms) =
                self.leader_delays_ms.as_mut().filter(|_| self.now_ms.is_multiple_of(500))
            {
                delays_ms.fill_with(|| self.random.random_range(20.0..400.0));
            }
            self.now_ms += 1;
            let now_us = self.now_ms * 1_000;
            for (index, gateway, tag, is_commit) in self.results.remove(&self.now_ms).unwrap_or_default() {
                let client = &mut self.clients[index];
                match is_commit {
                    Some(is_commit) => observations.latencies_ms.extend(
                        client
                            .handle_verdict(gateway, tag, is_commit, now_us)
                            .map(|write| (now_us - write.started_us) / 1_000),
                    ),
                    None => assert!(client.handle_failure(tag, AttemptFailure::Refused, now_us).is_none()),
                }
            }
            for (index, gateway, sent_us, delay_us) in
                self.probe_replies.remove(&self.now_ms).unwrap_or_default()
            {
                self.clients[index].handle_probe_reply(gateway, sent_us, delay_us, now_us);
            }
            (0..self.clients.len()).for_each(|index| self.run_client(index, &mut observations));
        }
        observations.latencies_ms.sort_unstable();
        observations
    }

    /// Each client submits 500 writes per second, of which 30% commit.
    fn run_client(&mut self, index: usize, observations: &mut Observations) {
        let (client, now_us) = (&mut self.clients[index], self.now_ms * 1_000);
        if self.random.random_bool(0.5) {
            let is_alternate = self.alternate_share > 0.0 && self.random.random_bool(self.alternate_share);
            let route = if is_alternate { Route::Alternate } else { Route::Usual };
            client.submit_write(self.random.random_bool(0.3), route, now_us);
            observations.submitted_count += 1;
        }
        for (_, tag) in client.poll_timeouts(now_us) {
            assert!(client.handle_failure(tag, AttemptFailure::Unknown, now_us).is_none());
        }
        while let Some(batch) = client.poll_batch(now_us) {
            observations.message_counts[batch.gateway] += 1;
            observations.transmitted_count += batch.tags.len() as u64;
            client.pacer.handle_feedback(TICK_MS * 1_000, now_us.next_multiple_of(TICK_MS * 1_000));
            let stall_ms = 80_u64.saturating_sub((self.now_ms + 187 * batch.gateway as u64) % 3_000);
            let service_us = self.busy_percents[batch.gateway] * TICK_MS * 10 / CLIENTS_PER_GATEWAY as u64;
            let served_us = self.busy_until_us[batch.gateway].max(now_us) + service_us;
            let queue_delay_ms = (served_us - now_us) / 1_000;
            observations.late_count += u64::from(queue_delay_ms > MAX_QUEUE_DELAY_MS);
            if queue_delay_ms >= 1_000 {
                continue;
            }
            self.busy_until_us[batch.gateway] = served_us;
            let leader_delay_ms = self.leader_delays_ms.map_or(0.0, |means_ms| {
                -self.random.random_range(1e-9..1.0_f64).ln() * means_ms[batch.gateway]
            });
            let commit_latency_ms = self.random.random_range(15..35)
                + stall_ms * u64::from(self.has_stalls)
                + queue_delay_ms
                + leader_delay_ms as u64
                + if self.stall_ms.contains(&self.now_ms) { self.stall_ms.end - self.now_ms } else { 0 };
            for tag in batch.tags {
                let (latency_ms, is_commit) =
                    match (self.conditions[batch.gateway], client.get_payload(tag).unwrap()) {
                        (Condition::Paused, _) | (Condition::Partitioned, true) => continue,
                        (Condition::Overloaded, _) => (2, None),
                        (Condition::Delayed(delay_ms), true) => (commit_latency_ms + delay_ms, Some(true)),
                        (_, false) => (8, Some(false)),
                    };
                self.results.entry(self.now_ms + latency_ms).or_default().push((
                    index,
                    batch.gateway,
                    tag,
                    is_commit,
                ));
            }
        }
        for gateway in client.poll_probes(now_us) {
            let stall_ms = 80_u64.saturating_sub((self.now_ms + 187 * gateway as u64) % 3_000);
            let queue_delay_ms = self.busy_until_us[gateway].saturating_sub(now_us) / 1_000;
            let (delay_ms, reported_ms) = match self.conditions[gateway] {
                Condition::Paused => continue,
                Condition::Delayed(delay_ms) => (delay_ms, 0),
                // It does not say so.
                Condition::Partitioned => (0, 0),
                Condition::Overloaded => (0, 250),
            };
            let round_trip_ms = self.random.random_range(2..5)
                + delay_ms
                + queue_delay_ms
                + stall_ms * u64::from(self.has_stalls);
            let reply = (index, gateway, now_us, reported_ms * 1_000);
            self.probe_replies.entry(self.now_ms + round_trip_ms).or_default().push(reply);
        }
        for gateway in Vec::from_iter(client.list_streams()) {
            if self.conditions[gateway] != Condition::Paused {
                client.handle_open(gateway);
            }
        }
    }

    fn count_clients(&self, gateway: usize) -> usize {
        self.clients.iter().filter(|client| client.selector.active() == gateway).count()
    }

    /// The batches of the busiest gateway in the next second, in percent of one per tick from each assigned client.
    fn measure_max_load_percent(&mut self) -> u64 {
        self.run_for(1).message_counts.into_iter().max().unwrap() * TICK_MS / 10 / CLIENTS_PER_GATEWAY as u64
    }

    fn count_moves(&self) -> usize {
        self.clients.iter().map(|client| client.selector.move_count() as usize).sum()
    }

    /// A quarter of the gateways are slow for 3 s. Returns the late batches of 25 s.
    fn run_disturbance(&mut self) -> u64 {
        let busy_percents = self.busy_percents;
        self.busy_percents.iter_mut().step_by(4).for_each(|percent| *percent = SLOW_BUSY_PERCENT);
        let late_count = self.run_for(3).late_count;
        self.busy_percents = busy_percents;
        late_count + self.run_for(22).late_count
    }

    #[track_caller]
    fn assert_balanced(&self) {
        let counts = Vec::from_iter((0..GATEWAY_COUNT).map(|gateway| self.count_clients(gateway)));
        assert!(counts.iter().all(|count| count.abs_diff(CLIENTS_PER_GATEWAY) <= 1), "{counts:?}");
    }
}

#[test]
fn busy_clients_stay_spread_and_send_one_message_per_tick() {
    let mut model = Model::start();
    let observations = model.run_for(30);
    model.assert_balanced();
    let tick_count = 30_000 / TICK_MS * model.clients.len() as u64;
    assert!(
        observations.message_counts.iter().sum::<u64>() <= tick_count,
        "{:?}",
        observations.message_counts
    );
}

#[test]
fn clients_leave_a_silent_gateway_with_their_writes_and_return_later() {
    for condition in [Condition::Paused, Condition::Partitioned] {
        let mut model = Model::start();
        model.conditions[3] = condition;
        assert!(model.run_for(10).get_latency_ms(1.0) < 400);
        assert_eq!(model.count_clients(3), 0);
        model.conditions[3] = HEALTHY;
        model.run_for(20);
        model.assert_balanced();
    }
}

#[test]
fn write_at_a_standby_in_a_lost_zone_does_not_wait_for_its_timeout() {
    let mut model = Model::start();
    for client in &mut model.clients {
        client.selector.set_zones((0..GATEWAY_COUNT).map(|gateway| (gateway, gateway as u32 % 3)).collect());
    }
    model.alternate_share = 0.02;
    model.run_for(1);
    model.conditions.iter_mut().step_by(3).for_each(|condition| *condition = Condition::Paused);
    let max_latency_ms = model.run_for(5).get_latency_ms(1.0);
    assert!(max_latency_ms < 200, "the slowest write took {max_latency_ms} ms");
}

#[test]
fn distant_client_does_not_take_its_standby_for_silent() {
    let mut model = Model::start();
    model.conditions = [Condition::Delayed(100); GATEWAY_COUNT];
    model.run_for(3);
    model.alternate_share = 0.02;
    let Observations { submitted_count, transmitted_count, .. } = model.run_for(3);
    assert!(transmitted_count <= submitted_count + 100, "{transmitted_count} for {submitted_count} writes");
}

#[test]
fn clients_leave_a_slow_or_overloaded_gateway_for_different_ones() {
    for condition in [Condition::Delayed(25), Condition::Delayed(150), Condition::Overloaded] {
        let mut model = Model::start();
        model.conditions[3] = condition;
        model.run_for(2);
        assert_eq!(model.count_clients(3), 0);
        assert!((0..GATEWAY_COUNT).all(|gateway| model.count_clients(gateway) <= CLIENTS_PER_GATEWAY + 3));
        assert!(model.run_for(10).get_latency_ms(0.998) <= 35 + TICK_MS);
    }
}

#[test]
fn short_stalls_of_all_gateways_move_few_clients() {
    let mut model = Model::start();
    model.has_stalls = true;
    model.run_for(40);
    assert!(model.count_moves() <= 10, "{} moves", model.count_moves());
}

#[test]
fn slow_gateway_delays_few_batches_and_overloads_no_other() {
    for (busy_percent, duration_s, max_busy_percent) in [(55, 20, 100), (80, 40, 105)] {
        let mut model = Model::start_loaded(busy_percent);
        model.busy_percents[3] = SLOW_BUSY_PERCENT;
        let late_percent = model.run_for(duration_s).get_late_percent();
        assert!(late_percent < 0.5, "{late_percent}% are late at busy_percent {busy_percent}");
        assert!(model.measure_max_load_percent() * busy_percent < 100 * max_busy_percent);
    }
}

#[test]
fn moving_among_busy_gateways_costs_less_than_staying_and_ends_evenly() {
    for busy_percent in [55, 72, 80, 81, 90] {
        // The disturbance leaves 85% of the capacity. Beyond that load, the clients of every gateway have a reason to move.
        let max_move_count = if busy_percent < 85 { CLIENT_COUNT } else { 2 * CLIENT_COUNT };
        let [mut moving, mut staying] = [busy_percent; 2].map(Model::start_loaded);
        for (index, client) in staying.clients.iter_mut().enumerate() {
            client.selector = GatewaySelector::new(0, vec![index % GATEWAY_COUNT], Vec::new(), 0);
        }
        let late_counts = [moving.run_disturbance(), staying.run_disturbance()];
        let (move_count, load_percent) = (moving.count_moves(), moving.measure_max_load_percent());
        assert!(
            late_counts[0] < late_counts[1] && move_count < max_move_count && load_percent < 110,
            "busy_percent {busy_percent}: late_counts {late_counts:?}, move_count {move_count}, load_percent {load_percent}"
        );
    }
}

#[test]
fn saturated_leader_moves_few_clients() {
    let mut model = Model::start_loaded(80);
    model.leader_delays_ms = Some([0.0; GATEWAY_COUNT]);
    assert!(model.run_for(20).get_late_percent() < 0.1);
    assert!(model.count_moves() < CLIENT_COUNT, "{} moves", model.count_moves());
}

#[test]
fn earlier_saturation_does_not_delay_leaving_a_slow_gateway() {
    let [late_count, expected_count] = [true, false].map(|is_saturated| {
        let mut model = Model::start_loaded(55);
        model.leader_delays_ms = is_saturated.then_some([0.0; GATEWAY_COUNT]);
        model.run_for(30);
        model.leader_delays_ms = None;
        model.run_for(5);
        model.busy_percents[3] = SLOW_BUSY_PERCENT;
        model.run_for(5).late_count
    });
    assert!(late_count < expected_count * 5 / 4, "{late_count} batches are late instead of {expected_count}");
}

#[test]
fn new_gateway_does_not_attract_all_clients() {
    let mut model = Model::start_loaded(55);
    for gateway_count in GATEWAY_COUNT - 3..=GATEWAY_COUNT {
        for client in &mut model.clients {
            client.selector.set_gateways((0..gateway_count).collect(), Vec::new());
        }
        assert_eq!(model.run_for(3).late_count, 0);
    }
}

#[test]
fn stall_of_the_whole_cluster_causes_few_retransmissions() {
    let mut model = Model::start();
    model.conditions = [Condition::Paused; GATEWAY_COUNT];
    let Observations { submitted_count, transmitted_count, .. } = model.run_for(2);
    assert!(transmitted_count < 3 * submitted_count, "{transmitted_count} for {submitted_count} writes");
    model.conditions = [HEALTHY; GATEWAY_COUNT];
    model.run_for(20);
    model.assert_balanced();
}

#[test]
fn clients_follow_a_change_of_the_preferred_gateways() {
    let mut model = Model::start();
    for client in &mut model.clients {
        client.selector.set_gateways(vec![0, 1, 2, 3], (4..GATEWAY_COUNT).collect());
    }
    assert!(model.run_for(1).get_latency_ms(1.0) <= 35 + 2 * TICK_MS);
    assert_eq!(model.run_for(10).message_counts[4..], [0; GATEWAY_COUNT - 4]);
}

#[test]
fn lone_write_leaves_at_once() {
    let mut client = create_client(0, RetryPolicy::default());
    client.pacer.handle_feedback(5_000, 5_000);
    for now_us in [100, 200] {
        client.submit_write((), Route::Usual, now_us);
        let batch = client.poll_batch(now_us).unwrap();
        assert!(client.poll_batch(now_us).is_none());
        client.handle_verdict(0, batch.tags[0], true, now_us + 50).unwrap();
    }
}

#[test]
fn planned_batch_waits_for_its_tick_after_the_last_result() {
    let mut client = create_client(0, RetryPolicy::default());
    client.pacer.handle_feedback(5_000, 5_000);
    client.submit_write((), Route::Usual, 0);
    let tag = client.poll_batch(0).unwrap().tags[0];
    assert!(client.poll_batch(0).is_none());
    client.submit_write((), Route::Usual, 100);
    client.handle_verdict(0, tag, true, 2_000).unwrap();
    client.submit_write((), Route::Usual, 2_100);
    assert!(client.poll_batch(2_100).is_none());
    assert_eq!(client.poll_batch(4_900).unwrap().tags.len(), 2);
}

#[test]
fn busy_client_combines_its_writes_for_the_alternate_gateway() {
    let (mut client, mut batch_sizes) = (create_client(0, RetryPolicy::default()), Vec::new());
    for now_us in (0..=80_000).step_by(5_000) {
        client.submit_write((), Route::Alternate, now_us);
        client.poll_timeouts(now_us);
        batch_sizes.extend(std::iter::from_fn(|| client.poll_batch(now_us)).map(|batch| batch.tags.len()));
    }
    assert_eq!(batch_sizes, [1, 8, 8]);
}

#[test]
fn takeover_causes_no_copy_and_no_move() {
    let mut model = Model::start();
    for duration_ms in [60, 100, 200] {
        model.stall_ms = model.now_ms..model.now_ms + duration_ms;
        assert!(model.run_for(2).get_latency_ms(1.0) > duration_ms);
    }
    assert_eq!(model.clients.iter().map(|client| client.hedge_count()).sum::<u64>(), 0);
    model.stall_ms = model.now_ms..model.now_ms + 1_500;
    let Observations { submitted_count, transmitted_count, .. } = model.run_for(5);
    assert!(
        transmitted_count < submitted_count * 12 / 10,
        "{transmitted_count} for {submitted_count} writes"
    );
    assert_eq!(model.count_moves(), 0);
}

#[test]
fn replacement_of_a_gateway_moves_only_its_clients() {
    let mut model = Model::start();
    for list in [Vec::from_iter(0..GATEWAY_COUNT - 1), Vec::from_iter(1..GATEWAY_COUNT)] {
        let active_gateways = Vec::from_iter(model.clients.iter().map(|client| client.selector.active()));
        model.clients.iter_mut().for_each(|client| client.selector.set_gateways(list.clone(), Vec::new()));
        model.run_for(1);
        let mut moves = model.clients.iter().map(|client| client.selector.active()).zip(active_gateways);
        assert!(
            list[0] == 0 || moves.all(|(new, old)| new == if old == 0 { GATEWAY_COUNT - 1 } else { old })
        );
    }
}

/// Sends one write to a silent gateway. Returns the client, and the gateway and the tag of the original and of its copy.
fn hedge_write() -> (WriteScheduler<()>, [(usize, u64); 2]) {
    let mut client = create_client(0, RetryPolicy { request_timeout_us: 0, ..RetryPolicy::default() });
    client.submit_write((), Route::Usual, 0);
    let batches = Vec::from_iter((0..200_000).step_by(1_000).filter_map(|now_us| {
        assert_eq!(client.poll_timeouts(now_us), []);
        for gateway in client.poll_probes(now_us).into_iter().filter(|&gateway| gateway != 0) {
            client.handle_probe_reply(gateway, now_us, 0, now_us);
        }
        let batch = client.poll_batch(now_us)?;
        assert!(client.poll_batch(now_us).is_none());
        Some((batch.gateway, batch.tags[0]))
    }));
    (client, batches.try_into().unwrap())
}

#[test]
fn hedged_write_is_refused_only_if_both_copies_are() {
    use AttemptFailure::{Denied, Refused, Unknown};
    use RetryDecision::{ReportRefused, ReportUnknown};
    let cases = [
        ([Refused, Refused], ReportRefused),
        ([Denied, Refused], ReportRefused),
        ([Unknown, Refused], ReportUnknown),
        ([Refused, Unknown], ReportUnknown),
    ];
    for ((failures, expected), first_index) in cases.into_iter().flat_map(|case| [(case, 0), (case, 1)]) {
        let (mut client, copies) = hedge_write();
        let decisions = [0, 1].map(|step| {
            client
                .handle_failure(copies[step ^ first_index].1, failures[step], 200_000)
                .map(|result| result.1)
        });
        assert_eq!(decisions, [None, Some(expected)], "{failures:?}");
    }
}

#[test]
fn verdict_of_either_copy_counts_once_also_after_a_refusal_of_the_other() {
    for index in [0, 1] {
        let (mut client, copies) = hedge_write();
        assert!(client.handle_failure(copies[1 - index].1, AttemptFailure::Refused, 200_000).is_none());
        let (gateway, tag) = copies[index];
        assert!(client.handle_verdict(gateway, tag, true, 200_000).is_some());
        assert!(client.handle_verdict(gateway, tag, true, 200_000).is_none() && client.is_empty());
    }
}

#[test]
fn refusal_of_a_retransmission_leaves_the_write_unknown() {
    let (mut client, [_, (standby, hedge_tag)]) = hedge_write();
    client.submit_write((), Route::Usual, 200_000);
    let tags = Vec::from_iter(std::iter::from_fn(|| client.poll_batch(200_000)).map(|batch| batch.tags[0]));
    client.handle_verdict(standby, hedge_tag, true, 210_000).unwrap();
    client.poll_timeouts(400_000);
    assert_eq!(client.selector.active(), standby);
    let decisions = Vec::from_iter(
        tags.into_iter()
            .map(|tag| client.handle_failure(tag, AttemptFailure::Refused, 400_000).map(|result| result.1)),
    );
    assert_eq!(decisions, [None, Some(RetryDecision::ReportUnknown)]);
}

#[test]
fn lone_write_finds_the_only_gateway_that_does_not_refuse_it() {
    for (serving_gateway, have_all_failed) in
        (0..GATEWAY_COUNT).flat_map(|gateway| [(gateway, false), (gateway, true)])
    {
        let mut client = create_client(0, RetryPolicy::default());
        (0..GATEWAY_COUNT)
            .filter(|_| have_all_failed)
            .for_each(|gateway| drop(client.handle_close(gateway, 0)));
        client.submit_write((), Route::Usual, 0);
        loop {
            let now_us =
                client.get_deadline_us().expect("the write is retried until it reaches serving_gateway");
            assert_eq!(client.poll_timeouts(now_us), []);
            let batch = client.poll_batch(now_us).unwrap();
            assert!(client.poll_batch(now_us).is_none());
            if batch.gateway == serving_gateway {
                break;
            }
            client.handle_open(batch.gateway);
            client.handle_failure(batch.tags[0], AttemptFailure::Refused, now_us);
        }
    }
}
