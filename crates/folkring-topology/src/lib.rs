//! Derives roles and links from a list of machines and the load that they should carry.
//!
//! `capacity` says how many nodes each job needs, `placement` on which machines they run, `jobs` which gateways
//! and proxies are on the write path, and `links` who talks to whom. The controller applies the same four steps to a
//! running cluster. Machines that the load does not need run feed gateways, and are the spares for every other job.

mod capacity;
mod costs;
mod jobs;
mod limits;
mod links;
mod parents;
pub mod placement;
mod restart_waves;
mod storage_links;
mod stripe_links;
mod width;
mod zones;

use std::collections::{BTreeMap, BTreeSet};

use folkring_book::SLOT_COUNT;
use folkring_wire::map::{
    MachineAddress, MachineSpec, NodeSpec, Plan, REPLICA_COUNT, ServiceState, WidePlan,
};
use folkring_wire::{ClusterMap, MachineId, NodeId, Role, ShardId};
use thiserror::Error;

pub use self::capacity::{RoleCounts, Sharing, estimate_capacity};
pub use self::jobs::{Condition, Fitness, assign_jobs};
use self::limits::MAX_WIDE_NODES_PER_MACHINE;
pub use self::limits::check_plan;
pub use self::links::{assign_links, transfer_links};
use self::placement::{Placement, group_nodes_by_machine};
pub use self::restart_waves::plan_restart_wave;
pub use self::storage_links::collect_relayed_slots;
pub use self::width::{CACHE_COPY_COUNT, Width, has_planned_width};
pub use self::zones::align_zones;

pub const MAX_MACHINE_COUNT: usize = 2_000;
pub const MAX_SHARD_COUNT: usize = 1_024;
pub const MIN_VOTER_COUNT: usize = 3;
const MAX_VOTER_COUNT: usize = 5;

#[derive(Clone, Debug, Default)]
pub struct TopologyOptions {
    pub shard_count: Option<usize>,
    pub plan: Plan,
    pub wide_plan: WidePlan,
    /// Indexed like the addresses. A machine without an entry has one core.
    pub core_counts: Vec<u16>,
}

#[derive(Debug, Error, PartialEq, Eq)]
pub enum TopologyError {
    #[error("machine count {0} is outside the range {REPLICA_COUNT} to {MAX_MACHINE_COUNT}")]
    MachineCount(usize),
    #[error("shard count {0} is outside the range 1 to {MAX_SHARD_COUNT}")]
    ShardCount(usize),
    #[error("{name} {value} is outside the range {min} to {max}")]
    OutOfRange { name: &'static str, value: u64, min: u64, max: u64 },
    #[error(
        "the stripes and cache partitions need {0} nodes, and {1} machines run at most {MAX_WIDE_NODES_PER_MACHINE} each"
    )]
    TooManyWideNodes(usize, usize),
    #[error(
        "{0} machines are too few for the requested storage groups, proxies and write gateways, or a failure domain is too small"
    )]
    TooFewMachines(usize),
}

/// Five sequencers tolerate one that is down and another that restarts. The result is three for fewer machines
/// in service, and also if five would put a majority into one of three failure domains.
pub fn compute_voter_count(map: &ClusterMap) -> usize {
    let mut domain_sizes: BTreeMap<_, usize> = BTreeMap::new();
    for machine_id in map.list_machines_in_service() {
        let name = map.machines[&machine_id].address.failure_domain.as_str();
        *domain_sizes.entry((name, name.is_empty().then_some(machine_id))).or_default() += 1;
        if domain_sizes.values().map(|&size| size.min(MAX_VOTER_COUNT / 2)).sum::<usize>() >= MAX_VOTER_COUNT
        {
            return MAX_VOTER_COUNT;
        }
    }
    let has_enough_machines = domain_sizes.values().sum::<usize>() >= MAX_VOTER_COUNT;
    if has_enough_machines && domain_sizes.len() < MIN_VOTER_COUNT {
        MAX_VOTER_COUNT
    } else {
        MIN_VOTER_COUNT
    }
}

/// Builds version 1 of the map. Machine ids are the indexes of `addresses`.
pub fn plan_cluster(
    addresses: Vec<MachineAddress>,
    options: &TopologyOptions,
) -> Result<ClusterMap, TopologyError> {
    plan_cluster_with_first_id(addresses, options, MachineId(0))
}

/// Like [`plan_cluster`], with machine ids from `first_id` on.
pub fn plan_cluster_with_first_id(
    addresses: Vec<MachineAddress>,
    options: &TopologyOptions,
    first_id: MachineId,
) -> Result<ClusterMap, TopologyError> {
    let machine_count = addresses.len();
    if !(REPLICA_COUNT..=MAX_MACHINE_COUNT).contains(&machine_count) {
        return Err(TopologyError::MachineCount(machine_count));
    }
    if let Some(shard_count) = options.shard_count.filter(|count| !(1..=MAX_SHARD_COUNT).contains(count)) {
        return Err(TopologyError::ShardCount(shard_count));
    }
    let zones = assign_zones(&addresses);
    let machines = addresses.into_iter().zip(zones).map(|(address, zone)| MachineSpec { address, zone });
    let mut map = ClusterMap {
        version: 1,
        machines: (first_id.0..).map(MachineId).zip(machines).collect(),
        next_node_id: NodeId(1),
        ..ClusterMap::default()
    };
    map.extension.has_stable_prefix = true;
    map.extension.cluster_version = folkring_wire::build::get_supported_versions().newest;
    (map.extension.layout.plan, map.extension.wide.plan) = (options.plan, options.wide_plan);
    check_plan(&map)?;
    (first_id.0..)
        .zip(&options.core_counts)
        .for_each(|(index, &count)| map.set_core_count(MachineId(index), count));
    let counts =
        place_nodes(&mut map, options.shard_count).ok_or(TopologyError::TooFewMachines(machine_count))?;
    map.slot_owners =
        (0..SLOT_COUNT).map(|slot| ShardId((slot * map.shards.len() / SLOT_COUNT) as u16)).collect();
    assign_jobs(&mut map, &counts, true, |_| Fitness::default());
    assign_links(&mut map);
    Ok(map)
}

/// Packs whole failure domains into three zones of similar size. With fewer than three domains, no placement
/// survives the loss of one, so each machine counts as a domain of its own.
fn assign_zones(addresses: &[MachineAddress]) -> Vec<u8> {
    let mut domains: BTreeMap<(&str, usize), Vec<usize>> = BTreeMap::new();
    for (index, address) in addresses.iter().enumerate() {
        let name = address.failure_domain.as_str();
        domains.entry((name, if name.is_empty() { index } else { 0 })).or_default().push(index);
    }
    let mut domains: Vec<_> = domains.into_values().collect();
    if domains.len() < REPLICA_COUNT {
        domains = (0..addresses.len()).map(|index| vec![index]).collect();
    }
    domains.sort_by_key(|domain| std::cmp::Reverse(domain.len()));
    let mut zones = vec![0; addresses.len()];
    let mut zone_sizes = [0; REPLICA_COUNT];
    for domain in domains {
        let zone = (0..REPLICA_COUNT).min_by_key(|&zone| zone_sizes[zone]).expect("REPLICA_COUNT is not 0");
        zone_sizes[zone] += domain.len();
        domain.into_iter().for_each(|index| zones[index] = zone as u8);
    }
    zones
}

/// The roles on the commit path come first, so a host list sorted by speed gives them the fastest machines.
fn place_nodes(map: &mut ClusterMap, shard_count: Option<usize>) -> Option<RoleCounts> {
    let voter_count = compute_voter_count(map);
    let mut placement = Placement::new(map, |_| true, &BTreeSet::new());
    for _ in 0..voter_count {
        placement.add_node(placement.select_host(Role::Sequencer, None)?, Role::Sequencer);
    }
    let width = placement.counts.width;
    for _ in 0..width.stripe_count {
        placement.add_stripe(ServiceState::Open)?;
    }
    let group_count = placement.counts.storage_group_count;
    let shard_count =
        shard_count.unwrap_or((group_count * placement.counts.shards_per_group).min(MAX_SHARD_COUNT));
    let group_count = group_count.min(shard_count);
    for group_index in 0..group_count {
        let group_shard_count = (group_index + 1) * shard_count / group_count - placement.map.shards.len();
        placement.add_storage_group(group_shard_count, |_| true)?;
    }
    placement.add_partitions(width.partition_count, ServiceState::Open)?;
    for (role, count) in placement.list_stateless_counts() {
        for _ in 0..count {
            placement.add_node(placement.select_host(role, None)?, role);
        }
    }
    let counts = placement.counts;
    map.extension.wide.striped_zone_count = if width.stripe_count > 0 { REPLICA_COUNT } else { 0 };
    map.extension.wide.write_gateways_follow_log = width.write_gateways_follow_log;
    for (machine_id, node_ids) in group_nodes_by_machine(map) {
        if node_ids.is_empty() || counts.sharing == Sharing::Full {
            add_node(map, machine_id, Role::Gateway);
        }
    }
    (map.list_nodes(Role::Gateway).count() >= counts.write_gateway_count).then_some(counts)
}

/// Adds a node on the machine's lowest free port. Call [`assign_links`] after the last change.
pub fn add_node(map: &mut ClusterMap, machine_id: MachineId, role: Role) -> NodeId {
    let neighbours = map.nodes.values().filter(|spec| spec.machine_id == machine_id);
    let used_indexes: Vec<_> = neighbours.map(|spec| spec.port_index).collect();
    let port_index =
        (0..).find(|index| !used_indexes.contains(index)).expect("a machine has a free port_index");
    let node_id = map.next_node_id;
    map.next_node_id.0 += 1;
    let (log_sources, request_targets) = (Vec::new(), Vec::new());
    map.nodes.insert(
        node_id,
        NodeSpec { machine_id, role, port_index, log_sources, request_targets, validation_relay: None },
    );
    node_id
}
