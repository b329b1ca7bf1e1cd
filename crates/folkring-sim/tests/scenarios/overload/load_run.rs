//! An open-loop load whose clients retry as those of the benchmark workloads do.

use std::ops::Range;

use folkring_book::{Effect, MemberId, Operation, Proposal, VersionCheck, WriteRequest, WriteResult};
use folkring_sim::{BudgetRun, CpuCost, MILLISECOND, RequestIndex, SimulationConfig, Workload};
use folkring_wire::Role;
use folkring_wire::map::Load;

use crate::fixture::Fixture;

pub const ORDINARY_RATE: usize = 4;
pub const LIMITING_COST_US: u64 = 145;

#[derive(Clone, Copy)]
pub struct RetryPolicy {
    timeout_ms: u64,
    pub max_attempt_count: usize,
    /// Doubles with each attempt.
    backoff_ms: u64,
}

pub const WORKLOAD_POLICY: RetryPolicy =
    RetryPolicy { timeout_ms: 1_000, max_attempt_count: 5, backoff_ms: 25 };
pub const AGGRESSIVE_POLICY: RetryPolicy =
    RetryPolicy { timeout_ms: 100, max_attempt_count: 10, backoff_ms: 0 };

pub struct PendingWrite {
    request: WriteRequest,
    gateway_index: usize,
    started_ms: u64,
    attempts: Vec<RequestIndex>,
    /// The end of the last attempt's timeout, or of the backoff after it.
    deadline_ms: u64,
    is_backing_off: bool,
}

pub struct FinishedWrite {
    is_cancel: bool,
    pub is_committed: bool,
    started_ms: u64,
    pub finished_ms: u64,
}

/// Times count from the start of the load.
pub struct LoadRun {
    pub fixture: Fixture,
    pub policy: RetryPolicy,
    alternates_gateways: bool,
    proposal: Operation,
    pub now_ms: u64,
    pub pending: Vec<PendingWrite>,
    pub finished: Vec<FinishedWrite>,
}

impl LoadRun {
    /// Returns after 2 s of the ordinary load.
    pub fn new(limiting_role: Role) -> Self {
        let mut config = SimulationConfig::new(0, 3, 1);
        // Both are in proportion to the load.
        (config.settings.min_in_flight_requests, config.settings.window_entries) = (32, 1 << 16);
        config.topology.plan.load.requests_per_s = 1_100 * ORDINARY_RATE as u64;
        (config.maximum_network_latency, config.maximum_disk_latency) = (1_600, 3_000);
        let mut run = Self::from_fixture(Fixture::new(config));
        run.set_cost(limiting_role, LIMITING_COST_US);
        run.offer_load(ORDINARY_RATE, 2_000);
        run
    }

    /// A cluster with the production write path of `scale`, few feed gateways, and the delays of one-core machines. Its ids have a time, so the proxies'
    /// caches validate them, and the attempts of a write alternate between two write gateways.
    pub fn start_large_cluster(seed: u64, scale: u64) -> Self {
        Self::start_custom_cluster(seed, scale, |_| {})
    }

    pub fn start_custom_cluster(seed: u64, scale: u64, configure: impl Fn(&mut SimulationConfig)) -> Self {
        let machine_count = if scale == 1 { 100 } else { 150 };
        let mut config = SimulationConfig {
            seed,
            maximum_network_latency: 1_500,
            maximum_disk_latency: 2 * MILLISECOND,
            maximum_poll_delay: 300,
            ..BudgetRun::build_config(machine_count)
        };
        // The least credits are in proportion to the load, which is a tenth or a hundredth of the planned one.
        config.settings.min_in_flight_requests = if scale == 1 { 32 } else { 8 };
        config.topology.plan.load = Load { feed_count: 30, ..Load::from_scale(scale) };
        config.settings.batch_interval_us = 5_000;
        configure(&mut config);
        let mut fixture = Fixture::new(config);
        fixture.gateways = fixture.cluster.map.list_write_gateways();
        fixture.workload.id_time_ms = Some(fixture.cluster.get_true_time());
        Self { alternates_gateways: true, ..Self::from_fixture(fixture) }
    }

    pub fn from_fixture(mut fixture: Fixture) -> Self {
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
        let (pending, finished) = Default::default();
        Self { fixture, policy, alternates_gateways: false, proposal, now_ms: 0, pending, finished }
    }

    /// The nodes of `role` together take `cost_us` per request.
    pub fn set_cost(&mut self, role: Role, cost_us: u64) {
        let node_ids = self.fixture.cluster.list_nodes(role);
        let per_request = cost_us * if role == Role::Sequencer { 1 } else { node_ids.len() as u64 };
        let costs = node_ids.into_iter().map(|node_id| (node_id, CpuCost { per_message: 10, per_request }));
        self.fixture.cluster.cpu_costs.extend(costs);
    }

    /// Every machine is delayed, so that no role can avoid the delay.
    pub fn add_round_trip(&mut self, round_trip_ms: u64) {
        let cluster = &mut self.fixture.cluster;
        let delays =
            cluster.map.machines.keys().map(|&machine_id| (machine_id, round_trip_ms * MILLISECOND / 2));
        cluster.network.machine_delays.extend(delays);
    }

    pub fn offer_load(&mut self, writes_per_ms: usize, duration_ms: u64) {
        (0..duration_ms).for_each(|_| self.run_millisecond(writes_per_ms));
    }

    pub fn run_millisecond(&mut self, new_write_count: usize) {
        let Self { fixture, policy, now_ms, pending, finished, .. } = self;
        fixture.workload.id_time_ms = fixture.workload.id_time_ms.map(|_| fixture.cluster.get_true_time());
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
                let offset = write.attempts.len() % 2 * usize::from(self.alternates_gateways);
                let gateway = fixture.gateways[(write.gateway_index + offset) % fixture.gateways.len()];
                write.attempts.push(fixture.submit_write(&write.request, Some(gateway)));
                (write.is_backing_off, write.deadline_ms) = (false, *now_ms + policy.timeout_ms);
            }
            true
        });
        fixture.run_for(MILLISECOND);
        *now_ms += 1;
    }

    /// Of the writes that started during `range_ms`. One that has not committed counts as `u64::MAX`.
    pub fn get_p99_ms(&self, range_ms: Range<u64>, is_cancel: bool) -> u64 {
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

    pub fn get_commits_per_s(&self, range_ms: Range<u64>) -> u64 {
        let commits =
            self.finished.iter().filter(|write| write.is_committed && range_ms.contains(&write.finished_ms));
        commits.count() as u64 * 1_000 / (range_ms.end - range_ms.start)
    }

    /// The longest time without a commit that ends after `start_ms`.
    pub fn find_longest_gap_ms(&self, start_ms: u64) -> u64 {
        let commits = self.finished.iter().filter(|write| write.is_committed).map(|write| write.finished_ms);
        let pairs = commits.clone().zip(commits.skip(1).chain([self.now_ms]));
        pairs.filter(|&(_, later)| later > start_ms).map(|(earlier, later)| later - earlier).max().unwrap()
    }

    /// The time from `start_ms` until every later 100 ms of writes have a p99 of at most `limit_ms`.
    pub fn compute_recovery_ms(&self, start_ms: u64, limit_ms: u64) -> u64 {
        let end_times_ms = (start_ms + 100..self.now_ms - limit_ms).step_by(100);
        let slow = end_times_ms.filter(|&end_ms| self.get_p99_ms(end_ms - 100..end_ms, false) > limit_ms);
        slow.last().map_or(0, |end_ms| end_ms - start_ms)
    }

    pub fn get_counter(&self, name: &str) -> u64 {
        self.fixture.cluster.collect_counters().get(name).copied().unwrap_or(0)
    }

    /// Prints the commits per second, the p99 and the cancel p99 of each 250 ms.
    pub fn print_timeline(&self, title: &str) {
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
    pub fn count_delayed_writes(&mut self) -> u64 {
        self.offer_load(0, 1_100);
        self.fixture.cluster.collect_counters()["gateway_delayed_writes"]
    }
}
