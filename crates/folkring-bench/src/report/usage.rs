//! CPU, memory and counters of the server processes over the measured time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::Spread;
use crate::clock::Clock;
use crate::schedule::Schedule;
use crate::servers::{LEADER_ROLE, MAP_VERSION_GAUGE, NodeSample, Servers};

const BYTES_PER_MIB: f64 = (1 << 20) as f64;
/// Large clusters are sampled less often than once per second, to keep this many node samples per second.
const MAX_NODE_SAMPLES_PER_S: u64 = 200;
/// Counters that show where a cluster was disturbed.
const EVENT_COUNTERS: [&str; 7] = [
    "gateway_overload_refusals",
    "gateway_proxy_switches",
    "gateway_slow_path_switches",
    "gateway_overdue_resends",
    "stream_alternate_subscriptions",
    "stream_slow_source_switches",
    "proxy_abandoned_batches",
];

#[derive(Clone, Debug, Default, Serialize)]
pub struct RoleUsage {
    pub node_count: usize,
    /// Mean busy cores of all nodes of the role, and of its busiest node.
    pub cores: f64,
    pub max_node_cores: f64,
    pub max_node_memory_mib: f64,
    /// The increase of each counter, summed over the nodes.
    pub counters: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct ServerUsage {
    pub machine_count: usize,
    pub is_single_host: bool,
    pub cores: f64,
    pub max_machine_cores: f64,
    pub cpu_s_per_million_requests: f64,
    pub max_machine_memory_mib: f64,
    /// Peak total memory in the last third of the measured time over that in the middle third.
    pub memory_growth_ratio: Option<f64>,
    /// The share of stale proposals that a gateway rejected without asking a shard.
    pub stale_filtered_share: Option<f64>,
    pub election_count: u64,
    pub map_change_count: u64,
    pub median_tick_ms: Option<f64>,
    pub roles: BTreeMap<String, RoleUsage>,
}

#[derive(Default)]
struct NodeTotals {
    cpu_s: f64,
    peak_bytes: u64,
}

/// Accumulates differences between samples, so that a restarted process does not reset the totals.
#[derive(Default)]
pub(crate) struct UsageMonitor {
    is_single_host: bool,
    previous_samples: BTreeMap<u64, NodeSample>,
    /// By role and node id.
    nodes: BTreeMap<(String, u64), NodeTotals>,
    role_counters: BTreeMap<String, BTreeMap<String, u64>>,
    machine_cpu_s: BTreeMap<u32, f64>,
    /// The increases of `EVENT_COUNTERS` by machine.
    event_counts: BTreeMap<&'static str, BTreeMap<u32, u64>>,
    peak_machine_bytes: u64,
    peak_total_bytes_by_third: [u64; 3],
    observed_s: f64,
    /// What the leader reported in each sample.
    map_versions: Vec<u64>,
    ticks_us: Vec<u64>,
}

impl UsageMonitor {
    /// Blocks until the measured time has ended. A sample that fails, as during an outage, is skipped.
    pub fn observe_run(servers: &dyn Servers, clock: &Clock, schedule: &Schedule) -> Self {
        let mut monitor = Self { is_single_host: servers.is_single_host(), ..Self::default() };
        // On several hosts each sample costs the leader a TLS handshake.
        let min_interval_s = if monitor.is_single_host { 1 } else { 5 };
        let mut first_sample_us = None;
        loop {
            let (now_us, Range { start: start_us, end: end_us }) =
                (clock.get_time_us(), schedule.measured_us());
            if let Ok(samples) = servers.sample_nodes() {
                let third = now_us.saturating_sub(start_us) * 3 / (end_us - start_us);
                monitor.add_memory(&samples, third.min(2) as usize);
                if now_us >= start_us {
                    monitor.observed_s = (now_us - *first_sample_us.get_or_insert(now_us)) as f64 / 1e6;
                    samples.into_iter().for_each(|sample| monitor.add_differences(sample));
                }
            }
            if now_us >= end_us {
                return monitor;
            }
            let interval = Duration::from_secs(
                (monitor.nodes.len() as u64 / MAX_NODE_SAMPLES_PER_S).clamp(min_interval_s, 10),
            );
            std::thread::sleep(interval.min(clock.get_duration_until(if now_us < start_us {
                start_us
            } else {
                end_us
            })));
        }
    }

    fn add_memory(&mut self, samples: &[NodeSample], third: usize) {
        let mut machine_bytes = BTreeMap::<u32, u64>::new();
        for sample in samples {
            *machine_bytes.entry(sample.machine_id).or_default() += sample.resident_bytes;
            let node = self.nodes.entry((sample.role.clone(), sample.node_id)).or_default();
            node.peak_bytes = node.peak_bytes.max(sample.resident_bytes);
        }
        self.peak_machine_bytes = machine_bytes.values().copied().fold(self.peak_machine_bytes, u64::max);
        self.peak_total_bytes_by_third[third] =
            self.peak_total_bytes_by_third[third].max(machine_bytes.values().sum());
    }

    fn add_differences(&mut self, mut sample: NodeSample) {
        if sample.role == LEADER_ROLE {
            self.map_versions.extend(sample.counters.remove(MAP_VERSION_GAUGE));
            self.ticks_us.extend(sample.counters.get("sequencer_tick_us"));
        }
        if let Some(previous) = self.previous_samples.remove(&sample.node_id) {
            let previous = if sample.cpu_s < previous.cpu_s { NodeSample::default() } else { previous };
            self.nodes.entry((sample.role.clone(), sample.node_id)).or_default().cpu_s +=
                sample.cpu_s - previous.cpu_s;
            *self.machine_cpu_s.entry(sample.machine_id).or_default() += sample.cpu_s - previous.cpu_s;
            // A paused node reports no counters.
            if sample.counters.is_empty() {
                sample.counters.clone_from(&previous.counters);
            }
            let totals = self.role_counters.entry(sample.role.clone()).or_default();
            for (name, value) in &sample.counters {
                let increase = value.saturating_sub(previous.counters.get(name).copied().unwrap_or(0));
                *totals.entry(name.clone()).or_default() += increase;
                if let Some(event) = EVENT_COUNTERS.into_iter().find(|event| increase > 0 && event == name) {
                    *self.event_counts.entry(event).or_default().entry(sample.machine_id).or_default() +=
                        increase;
                }
            }
        }
        self.previous_samples.insert(sample.node_id, sample);
    }

    pub fn list_event_spreads(&self) -> impl Iterator<Item = Spread> {
        self.event_counts.iter().filter_map(|(event, counts)| {
            let values = counts.iter().map(|(machine_id, &count)| (machine_id.to_string(), count as f64));
            Spread::new("machine", event, values.collect())
        })
    }

    /// Returns `None` unless at least two samples succeeded.
    pub fn into_usage(mut self, requests_per_s: f64) -> Option<ServerUsage> {
        let observed_s =
            Some(self.observed_s).filter(|&seconds| seconds > 0.0 && self.peak_machine_bytes > 0)?;
        let mut roles = BTreeMap::<String, RoleUsage>::new();
        for ((name, _), node) in self.nodes {
            let counters = self.role_counters.remove(&name);
            let role = roles.entry(name).or_default();
            role.counters.extend(counters.into_iter().flatten().filter(|counter| counter.1 > 0));
            role.node_count += 1;
            role.cores += node.cpu_s / observed_s;
            role.max_node_cores = role.max_node_cores.max(node.cpu_s / observed_s);
            role.max_node_memory_mib = role.max_node_memory_mib.max(node.peak_bytes as f64 / BYTES_PER_MIB);
        }
        let cores = self.machine_cpu_s.values().sum::<f64>() / observed_s;
        let [_, middle_bytes, last_bytes] = self.peak_total_bytes_by_third;
        let sum_counter =
            |name: &str| roles.values().filter_map(|role| role.counters.get(name)).sum::<u64>() as f64;
        let filtered_count = sum_counter("gateway_stale_filtered");
        let stale_count = filtered_count + sum_counter("gateway_stale_unfiltered");
        self.ticks_us.sort_unstable();
        Some(ServerUsage {
            election_count: sum_counter("sequencer_elections_won") as u64,
            map_change_count: self
                .map_versions
                .last()
                .zip(self.map_versions.first())
                .map_or(0, |(last, first)| last.saturating_sub(*first)),
            median_tick_ms: self.ticks_us.get(self.ticks_us.len() / 2).map(|&tick_us| tick_us as f64 / 1e3),
            stale_filtered_share: (stale_count > 0.0).then(|| filtered_count / stale_count),
            machine_count: self.machine_cpu_s.len(),
            is_single_host: self.is_single_host,
            cores,
            max_machine_cores: self.machine_cpu_s.values().copied().fold(0.0, f64::max) / observed_s,
            cpu_s_per_million_requests: cores * 1e6 / requests_per_s.max(1.0),
            max_machine_memory_mib: self.peak_machine_bytes as f64 / BYTES_PER_MIB,
            memory_growth_ratio: (middle_bytes > 0).then(|| last_bytes as f64 / middle_bytes as f64),
            roles,
        })
    }
}
