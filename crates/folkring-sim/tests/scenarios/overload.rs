//! Flow control, with nodes that take CPU time. Run with `--nocapture` for the figures in `journal/flow-control.md`.
//!
//! The ordinary load is 4 writes per millisecond, and the role that limits the cluster can take about 6.5.

use std::ops::Range;

use folkring_book::{Effect, MemberId, Operation, Proposal, VersionCheck, WriteRequest, WriteResult};
use folkring_protocol::Role;
use folkring_sim::{CpuCost, CrashKind, MILLISECOND, RequestIndex, SimulationConfig, Workload};

use crate::fixture::Fixture;

const ORDINARY_RATE: usize = 4;
const LIMITING_COST_US: u64 = 145;

#[derive(Clone, Copy)]
struct RetryPolicy {
    timeout_ms: u64,
    max_attempt_count: usize,
    /// Doubles with each attempt.
    backoff_ms: u64,
}

const WORKLOAD_POLICY: RetryPolicy = RetryPolicy { timeout_ms: 1_000, max_attempt_count: 5, backoff_ms: 25 };
const AGGRESSIVE_POLICY: RetryPolicy = RetryPolicy { timeout_ms: 100, max_attempt_count: 10, backoff_ms: 0 };

struct PendingWrite {
    request: WriteRequest,
    gateway_index: usize,
    started_ms: u64,
    attempts: Vec<RequestIndex>,
    /// The end of the last attempt's timeout, or of the backoff after it.
    deadline_ms: u64,
    is_backing_off: bool,
}

struct FinishedWrite {
    is_cancel: bool,
    is_committed: bool,
    started_ms: u64,
    finished_ms: u64,
}

/// Times count from the start of the load.
struct LoadRun {
    fixture: Fixture,
    policy: RetryPolicy,
    proposal: Operation,
    now_ms: u64,
    pending: Vec<PendingWrite>,
    finished: Vec<FinishedWrite>,
}

impl LoadRun {
    /// Returns after 2 s of the ordinary load.
    fn new(limiting_role: Role) -> Self {
        let mut config = SimulationConfig::new(0, 3, 1);
        // Both are in proportion to the load.
        (config.settings.min_in_flight_requests, config.settings.window_entries) = (32, 1 << 16);
        (config.maximum_network_latency, config.maximum_disk_latency) = (1_600, 3_000);
        let mut fixture = Fixture::new(config);
        let offers = [1, 2, 3].map(|member_id| {
            match fixture
                .commit_operation(Operation::Post(Workload::create_terms(MemberId(member_id), 1 << 30)))
            {
                Effect::Offer(offer) => offer,
                effect => panic!("a post returned {effect:?}"),
            }
        });
        let proposal =
            Proposal { version_check: VersionCheck::SameTerms, ..Workload::create_proposal(&offers, 1) };
        let (policy, proposal) = (WORKLOAD_POLICY, Operation::Propose(proposal));
        let mut run =
            Self { fixture, policy, proposal, now_ms: 0, pending: Vec::new(), finished: Vec::new() };
        run.set_cost(limiting_role, LIMITING_COST_US);
        run.offer_load(ORDINARY_RATE, 2_000);
        run
    }

    /// The nodes of `role` together take `cost_us` per request.
    fn set_cost(&mut self, role: Role, cost_us: u64) {
        let node_ids = self.fixture.cluster.list_nodes(role);
        let per_request = cost_us * if role == Role::Sequencer { 1 } else { node_ids.len() as u64 };
        let costs = node_ids.into_iter().map(|node_id| (node_id, CpuCost { per_message: 10, per_request }));
        self.fixture.cluster.cpu_costs.extend(costs);
    }

    /// Every machine is delayed, so that no role can avoid the delay.
    fn add_round_trip(&mut self, round_trip_ms: u64) {
        let cluster = &mut self.fixture.cluster;
        let delays =
            cluster.map.machines.keys().map(|&machine_id| (machine_id, round_trip_ms * MILLISECOND / 2));
        cluster.network.machine_delays.extend(delays);
    }

    fn offer_load(&mut self, writes_per_ms: usize, duration_ms: u64) {
        (0..duration_ms).for_each(|_| self.run_millisecond(writes_per_ms));
    }

    fn run_millisecond(&mut self, new_write_count: usize) {
        let Self { fixture, policy, now_ms, pending, finished, .. } = self;
        for _ in 0..new_write_count {
            let index = pending.len() + finished.len();
            let operation = match index % 20 {
                0 => fixture.build_cancel(),
                1..8 => self.proposal.clone(),
                _ => Operation::Post(Workload::create_terms(MemberId(index as u64), 5)),
            };
            pending.push(PendingWrite {
                request: fixture.workload.create_request(operation),
                gateway_index: index % fixture.gateways.len(),
                started_ms: *now_ms,
                attempts: Vec::new(),
                deadline_ms: 0,
                is_backing_off: true,
            });
        }
        pending.retain_mut(|write| {
            // This saves most of the test's time in an overload.
            if *now_ms > write.started_ms + 150 && *now_ms % 8 != 0 {
                return true;
            }
            let mut results = write.attempts.iter().map(|&attempt| fixture.clients.get_result(attempt));
            let is_committed =
                results.clone().any(|result| matches!(result, Some(WriteResult::Committed(_))));
            let has_failed = !write.is_backing_off
                && (results.next_back().flatten().is_some() || *now_ms >= write.deadline_ms);
            if is_committed || has_failed && write.attempts.len() == policy.max_attempt_count {
                let (is_cancel, started_ms) = (write.request.operation.is_cancel(), write.started_ms);
                finished.push(FinishedWrite { is_cancel, is_committed, started_ms, finished_ms: *now_ms });
                return false;
            }
            if has_failed {
                (write.is_backing_off, write.deadline_ms) =
                    (true, *now_ms + (policy.backoff_ms << (write.attempts.len() - 1)));
            }
            if write.is_backing_off && *now_ms >= write.deadline_ms {
                let gateway = fixture.gateways[write.gateway_index];
                write.attempts.push(fixture.submit_write(&write.request, Some(gateway)));
                (write.is_backing_off, write.deadline_ms) = (false, *now_ms + policy.timeout_ms);
            }
            true
        });
        fixture.run_for(MILLISECOND);
        *now_ms += 1;
    }

    /// Of the writes that started during `range_ms`. One that has not committed counts as `u64::MAX`.
    fn get_p99_ms(&self, range_ms: Range<u64>, is_cancel: bool) -> u64 {
        let finished = self
            .finished
            .iter()
            .filter(|write| write.is_cancel == is_cancel && range_ms.contains(&write.started_ms));
        let pending = self.pending.iter().filter(|write| {
            write.request.operation.is_cancel() == is_cancel && range_ms.contains(&write.started_ms)
        });
        let latencies = finished
            .map(|write| if write.is_committed { write.finished_ms - write.started_ms } else { u64::MAX });
        let mut latencies = Vec::from_iter(latencies.chain(pending.map(|_| u64::MAX)));
        latencies.sort_unstable();
        latencies.get(latencies.len() * 99 / 100).copied().unwrap_or(u64::MAX)
    }

    fn get_commits_per_s(&self, range_ms: Range<u64>) -> u64 {
        let commits =
            self.finished.iter().filter(|write| write.is_committed && range_ms.contains(&write.finished_ms));
        commits.count() as u64 * 1_000 / (range_ms.end - range_ms.start)
    }

    fn get_counter(&self, name: &str) -> u64 {
        self.fixture.cluster.collect_counters().get(name).copied().unwrap_or(0)
    }

    /// Prints the commits per second, the p99 and the cancel p99 of each 250 ms.
    fn print_timeline(&self, title: &str) {
        let format_step = |start_ms| {
            let range_ms = start_ms..start_ms + 250;
            let [other_ms, cancel_ms] =
                [false, true].map(|is_cancel| self.get_p99_ms(range_ms.clone(), is_cancel) as i64);
            format!(" {}:{other_ms}/{cancel_ms}", self.get_commits_per_s(range_ms))
        };
        let steps: String = (1_750..self.now_ms - 250).step_by(250).map(format_step).collect();
        println!("{title}; commits/s:p99/cancel p99 from 1,750 ms:{steps}");
    }

    /// Counters are published with health reports.
    fn count_delayed_writes(&mut self) -> u64 {
        self.offer_load(0, 1_100);
        self.fixture.cluster.collect_counters()["gateway_delayed_writes"]
    }
}

fn verify_fivefold_load(limiting_role: Role, max_cancel_ms: u64, max_recovery_ms: u64) {
    let mut run = LoadRun::new(limiting_role);
    run.offer_load(5 * ORDINARY_RATE, 4_000);
    run.offer_load(ORDINARY_RATE, max_recovery_ms + 1_000);
    let (cancel_ms, rate) = (run.get_p99_ms(2_000..6_000, true), run.get_commits_per_s(2_000..6_000));
    let later_ms = run.get_p99_ms(6_000 + max_recovery_ms..6_750 + max_recovery_ms, false);
    run.print_timeline(&format!(
        "{limiting_role:?}: {rate}/s, cancel p99 {cancel_ms} ms, afterwards p99 {later_ms} ms"
    ));
    assert!(cancel_ms <= max_cancel_ms && rate >= 5_000 && later_ms <= 100);
}

#[test]
fn overloaded_leader_serves_cancels_and_recovers_within_a_second() {
    verify_fivefold_load(Role::Sequencer, 100, 1_000);
}

#[test]
fn overloaded_proxies_serve_cancels_and_recover_within_one_and_a_half_seconds() {
    verify_fivefold_load(Role::Proxy, 150, 1_500);
}

#[test]
fn saturated_gateway_refuses_writes_in_its_intake_and_serves_cancels() {
    let mut run = LoadRun::new(Role::Gateway);
    run.set_cost(Role::Gateway, 20);
    run.policy.max_attempt_count = 1;
    run.offer_load(120, 1_000);
    run.offer_load(ORDINARY_RATE, 1_250);
    run.print_timeline("saturated gateways");
    assert!(run.get_p99_ms(2_000..3_000, true) <= 100 && run.get_commits_per_s(2_500..3_000) >= 45_000);
    let failure_count = run.finished.iter().filter(|write| !write.is_committed).count() as u64;
    assert!(failure_count > run.get_counter("gateway_overload_refusals"));
    assert!(run.get_p99_ms(4_000..4_100, false) <= 100);
}

#[test]
fn credits_delay_no_write_of_a_burst_or_after_a_rise_of_the_round_trip() {
    for round_trip_ms in [0, 20, 60] {
        let mut run = LoadRun::new(Role::Sequencer);
        run.add_round_trip(round_trip_ms);
        run.offer_load(ORDINARY_RATE, 2_500);
        run.offer_load(ORDINARY_RATE * 3 / 2, 1_000);
        run.offer_load(ORDINARY_RATE, 500);
        run.print_timeline(&format!("round trip of {round_trip_ms} ms"));
        assert_eq!(run.count_delayed_writes(), 0);
        assert!(run.get_p99_ms(2_000..6_000, false) <= 50 + 4 * round_trip_ms);
    }
}

#[test]
fn credits_delay_no_write_of_a_burst_during_an_election() {
    let mut run = LoadRun::new(Role::Sequencer);
    run.set_cost(Role::Sequencer, LIMITING_COST_US / 2);
    let leader = run.fixture.list_sequencers()[0];
    run.fixture.cluster.crash_node(leader, CrashKind::PowerLoss);
    run.offer_load(ORDINARY_RATE * 3 / 2, 3_000);
    run.print_timeline("election");
    assert_eq!(run.count_delayed_writes(), 0);
    assert!(run.get_p99_ms(3_000..5_000, false) <= 100);
}

#[test]
fn bulk_load_uses_most_of_the_capacity_at_any_round_trip() {
    for round_trip_ms in [0, 20, 60] {
        let mut run = LoadRun::new(Role::Sequencer);
        run.add_round_trip(round_trip_ms);
        run.offer_load(0, 2_000);
        (0..6_000).for_each(|_| run.run_millisecond(1_800 - run.pending.len()));
        let rate = run.get_commits_per_s(7_000..10_000);
        run.print_timeline(&format!("bulk load at {round_trip_ms} ms: {rate}/s"));
        assert!(rate >= 5_000);
    }
}

#[test]
fn aggressive_retries_do_not_multiply_the_work_of_a_distant_cluster() {
    let mut run = LoadRun::new(Role::Sequencer);
    run.policy = AGGRESSIVE_POLICY;
    run.add_round_trip(100);
    run.offer_load(ORDINARY_RATE, 3_000);
    run.print_timeline("aggressive retries");
    assert!(run.get_commits_per_s(2_500..5_000) >= 3_800);
    assert!(run.get_counter("gateway_joined_retries") >= 15_000);
    assert!(run.get_counter("proxy_validated_requests") <= 21_000, "20,000 requests were sent");
    run.fixture.recover_and_verify();
}

/// A queue of 400 ms before the leader would cause an election, and each election would renew the queue.
#[test]
fn queue_stays_short_when_the_capacity_falls_below_the_ordinary_load() {
    for cost_factor in [2, 3] {
        let mut run = LoadRun::new(Role::Sequencer);
        run.policy = AGGRESSIVE_POLICY;
        run.set_cost(Role::Sequencer, cost_factor * LIMITING_COST_US);
        run.offer_load(ORDINARY_RATE, 4_500);
        let (cancel_ms, rate) = (run.get_p99_ms(4_000..6_000, true), run.get_commits_per_s(4_000..6_000));
        run.print_timeline(&format!("{cost_factor} times the cost: {rate}/s, cancel p99 {cancel_ms} ms"));
        assert!(cancel_ms <= 250 && rate * cost_factor >= 4_000);
    }
}
