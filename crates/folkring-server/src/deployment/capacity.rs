//! A planning estimate of what a cluster map sustains on machines with one core and 4 GiB.
//!
//! It is arithmetic on per-role unit costs, not a measurement; `folkring bench` measures a real cluster.

use std::collections::BTreeMap;

use folkring_protocol::{ClusterMap, MachineId, Role};
use serde::Serialize;

/// Half of a machine's memory; the rest is for old versions, buffers and the page cache.
const OFFER_MEMORY_BYTES: f64 = (2u64 << 30) as f64;
const BYTES_PER_OFFER: f64 = 200.0;
/// The CPU time per second that remains for requests after messages and a reserve for bursts.
const REQUEST_CPU_US_PER_S: f64 = 300_000.0;
/// Assumed CPU time per request of the default workload: of all gateways together, of all proxies together,
/// of one replica of every shard together, and of each sequencer or relay.
const GATEWAY_CPU_US: f64 = 4.0;
const PROXY_CPU_US: f64 = 2.0;
/// Fitted to the runs on 10 and 100 machines in `docs/scaling.md`, where storage set the limit.
const SHARD_CPU_US: f64 = 10.0;
const SEQUENCER_CPU_US: f64 = 0.3;
const RELAY_CPU_US: f64 = 0.2;

#[derive(Debug, Serialize)]
pub struct Capacity {
    pub open_offer_count: u64,
    /// Trader writes and proposals together.
    pub requests_per_s: u64,
}

/// The busiest machine sets each limit.
pub fn estimate_capacity(map: &ClusterMap) -> Capacity {
    let count_nodes = |role| map.list_nodes(role).count() as f64;
    let (gateway_count, proxy_count) = (count_nodes(Role::Gateway), count_nodes(Role::Proxy));
    let shard_count = map.shards.len() as f64;
    let cpu_us = find_max_machine_cost(map, |role| match role {
        Role::Gateway => GATEWAY_CPU_US / gateway_count,
        Role::Proxy => PROXY_CPU_US / proxy_count,
        Role::Shard(_) => SHARD_CPU_US / shard_count,
        Role::Sequencer => SEQUENCER_CPU_US,
        Role::Relay(_) => RELAY_CPU_US,
    });
    let offer_bytes = find_max_machine_cost(map, |role| match role {
        Role::Shard(_) => BYTES_PER_OFFER / shard_count,
        _ => 0.0,
    });
    Capacity {
        open_offer_count: (OFFER_MEMORY_BYTES / offer_bytes) as u64 / 1_000_000 * 1_000_000,
        requests_per_s: (REQUEST_CPU_US_PER_S / cpu_us) as u64 / 1000 * 1000,
    }
}

fn find_max_machine_cost(map: &ClusterMap, get_node_cost: impl Fn(Role) -> f64) -> f64 {
    let mut costs = BTreeMap::<MachineId, f64>::new();
    map.nodes
        .values()
        .for_each(|node| *costs.entry(node.machine_id).or_default() += get_node_cost(node.role));
    costs.into_values().fold(0.0, f64::max)
}
