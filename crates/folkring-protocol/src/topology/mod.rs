//! Derives roles and links from a list of machines.
//!
//! Below [`DEDICATED_MACHINE_COUNT`] machines, roles share machines. From there on each machine has one job,
//! and tiers of relays appear as needed to keep every node's fan-out near [`FAN_OUT`].

mod links;

use std::collections::{BTreeMap, VecDeque};

use folkring_book::SLOT_COUNT;
use serde::{Deserialize, Serialize};
use thiserror::Error;

pub use self::links::{assign_links, collect_relayed_slots};
use crate::map::{MachineAddress, MachineSpec, NodeSpec, REPLICA_COUNT, RelayTier, ShardSpec};
use crate::{ClusterMap, MachineId, NodeId, Role, ShardId};

pub const DEDICATED_MACHINE_COUNT: usize = 20;
pub const FAN_OUT: usize = 8;
/// From this size on, the cluster is laid out for a log of 20 MB/s, where bytes rather than messages limit a relay.
pub const LARGE_MACHINE_COUNT: usize = 300;
const LARGE_FAN_OUT: usize = 4;
/// A `StorageGroup` relay also exchanges every proxy's validation rounds with each child.
const STORAGE_FAN_OUT: usize = 3;
pub const MAX_MACHINE_COUNT: usize = 2_000;
pub const MAX_SHARD_COUNT: usize = 1_024;
/// Shard replicas on one storage machine, unless the shard count is given.
pub const SHARDS_PER_GROUP: usize = 4;
const MIN_DEFAULT_SHARD_COUNT: usize = 8;
pub const MIN_VOTER_COUNT: usize = 3;
const MAX_VOTER_COUNT: usize = 5;

/// Overrides of the derived counts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TopologyOptions {
    pub is_local: bool,
    pub shard_count: Option<usize>,
    pub storage_group_count: Option<usize>,
    pub proxy_count: Option<usize>,
}

#[derive(Debug, Error, PartialEq, Eq)]
pub enum TopologyError {
    #[error("machine count {0} is outside the range {REPLICA_COUNT} to {MAX_MACHINE_COUNT}")]
    MachineCount(usize),
    #[error("shard count {0} is outside the range 1 to {MAX_SHARD_COUNT}")]
    ShardCount(usize),
    #[error(
        "{0} machines are too few for the requested storage groups and proxies, or a failure domain is too small"
    )]
    TooFewMachines(usize),
}

/// How many machines each job gets. A storage group is three machines with the same shards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RoleCounts {
    pub storage_group_count: usize,
    pub proxy_count: usize,
    /// Relays on machines of their own.
    pub relay_counts: Vec<(RelayTier, usize)>,
}

impl RoleCounts {
    pub fn new(machine_count: usize, options: &TopologyOptions) -> Self {
        if machine_count < DEDICATED_MACHINE_COUNT {
            return Self {
                storage_group_count: options.storage_group_count.unwrap_or(machine_count / 6).max(1),
                proxy_count: options.proxy_count.unwrap_or(3).max(1),
                relay_counts: Vec::new(),
            };
        }
        let storage_group_count = options
            .storage_group_count
            .unwrap_or((machine_count / 16).clamp(2, FAN_OUT).max(machine_count / 25).min(24))
            .max(1);
        let proxy_count = options.proxy_count.unwrap_or((machine_count / 50).clamp(1, 4) * 3).max(1);
        let is_large = machine_count >= LARGE_MACHINE_COUNT;
        let fan_out = if is_large { LARGE_FAN_OUT } else { FAN_OUT };
        let count_parents =
            |child_count: usize| child_count.div_ceil(fan_out * REPLICA_COUNT) * REPLICA_COUNT;
        let storage_machine_count = storage_group_count * REPLICA_COUNT;
        let storage_relay_count = if storage_group_count > FAN_OUT {
            storage_group_count.div_ceil(STORAGE_FAN_OUT) * REPLICA_COUNT
        } else {
            0
        };
        let mut relay_counts =
            vec![(RelayTier::Zone, REPLICA_COUNT), (RelayTier::StorageGroup, storage_relay_count)];
        let relay_count: usize = relay_counts.iter().map(|(_, count)| count).sum();
        let edge_count =
            machine_count.saturating_sub(MAX_VOTER_COUNT + storage_machine_count + proxy_count + relay_count);
        if edge_count + storage_machine_count > FAN_OUT * REPLICA_COUNT {
            let feed_relay_count = count_parents(edge_count * (fan_out - 1) / fan_out);
            relay_counts.push((RelayTier::Feed, feed_relay_count));
            if is_large {
                let mut child_count = feed_relay_count;
                for tier in [RelayTier::FeedGroup, RelayTier::Trunk, RelayTier::FeedRoot] {
                    if child_count > REPLICA_COUNT {
                        child_count = count_parents(child_count);
                        relay_counts.push((tier, child_count));
                    }
                }
            } else if feed_relay_count > FAN_OUT * REPLICA_COUNT / 2 {
                relay_counts.push((RelayTier::FeedGroup, count_parents(feed_relay_count)));
            }
        }
        relay_counts.sort_unstable();
        Self { storage_group_count, proxy_count, relay_counts }
    }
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
    let machine_count = addresses.len();
    if !(REPLICA_COUNT..=MAX_MACHINE_COUNT).contains(&machine_count) {
        return Err(TopologyError::MachineCount(machine_count));
    }
    let counts = RoleCounts::new(machine_count, options);
    let default_shard_count = (counts.storage_group_count * SHARDS_PER_GROUP).max(MIN_DEFAULT_SHARD_COUNT);
    let shard_count = options.shard_count.unwrap_or(default_shard_count);
    if !(1..=MAX_SHARD_COUNT).contains(&shard_count) {
        return Err(TopologyError::ShardCount(shard_count));
    }
    let zones = assign_zones(&addresses);
    let machines = addresses.into_iter().zip(zones).map(|(address, zone)| MachineSpec { address, zone });
    let mut map = ClusterMap {
        version: 1,
        is_local: options.is_local,
        machines: (0..).map(MachineId).zip(machines).collect(),
        next_node_id: NodeId(1),
        slot_owners: (0..SLOT_COUNT).map(|slot| ShardId((slot * shard_count / SLOT_COUNT) as u16)).collect(),
        ..ClusterMap::default()
    };
    place_nodes(&mut map, &counts, shard_count).ok_or(TopologyError::TooFewMachines(machine_count))?;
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

/// Hands out machines, alternating between zones. A small cluster reuses them in the same order.
#[derive(Clone)]
struct MachinePool {
    zones: [VecDeque<MachineId>; REPLICA_COUNT],
    next_zone: usize,
    reuses_machines: bool,
}

impl MachinePool {
    fn take_from_zone(&mut self, zone: usize) -> Option<MachineId> {
        let machine_id = self.zones[zone].pop_front()?;
        if self.reuses_machines {
            self.zones[zone].push_back(machine_id);
        }
        Some(machine_id)
    }

    fn take_machine(&mut self) -> Option<MachineId> {
        (0..REPLICA_COUNT).find_map(|_| {
            self.next_zone += 1;
            self.take_from_zone((self.next_zone - 1) % REPLICA_COUNT)
        })
    }
}

/// The roles on the commit path come first, so a host list sorted by speed gives them the fastest machines.
fn place_nodes(map: &mut ClusterMap, counts: &RoleCounts, shard_count: usize) -> Option<()> {
    let reuses_machines = map.machines.len() < DEDICATED_MACHINE_COUNT;
    let mut pool = MachinePool { zones: Default::default(), next_zone: 0, reuses_machines };
    for (&machine_id, machine) in &map.machines {
        pool.zones[usize::from(machine.zone)].push_back(machine_id);
    }
    for _ in 0..MIN_VOTER_COUNT {
        add_node(map, pool.take_machine()?, Role::Sequencer);
    }
    // Where roles share machines, the further voters share with storage, so that the first leader does not.
    let mut shared_pool = pool.clone();
    let voter_pool = if reuses_machines { &mut shared_pool } else { &mut pool };
    for _ in MIN_VOTER_COUNT..compute_voter_count(map) {
        add_node(map, voter_pool.take_machine()?, Role::Sequencer);
    }
    let group_count = counts.storage_group_count.min(shard_count);
    for group_index in 0..group_count {
        let machine_ids = [pool.take_from_zone(0)?, pool.take_from_zone(1)?, pool.take_from_zone(2)?];
        let group_shard_count = (group_index + 1) * shard_count / group_count - map.shards.len();
        add_storage_group(map, machine_ids, group_shard_count);
    }
    let relay_roles = counts.relay_counts.iter().map(|&(tier, count)| (Role::Relay(tier), count));
    for (role, count) in [(Role::Proxy, counts.proxy_count)].into_iter().chain(relay_roles) {
        for _ in 0..count {
            add_node(map, pool.take_machine()?, role);
        }
    }
    let mut gateway_machines: Vec<_> = pool.zones.into_iter().flatten().collect();
    gateway_machines.sort_unstable();
    for &machine_id in &gateway_machines {
        add_node(map, machine_id, Role::Gateway);
    }
    (!gateway_machines.is_empty()).then_some(())
}

/// Adds a relay and `shard_count` new shards, without slots, on one machine of each zone.
pub fn add_storage_group(map: &mut ClusterMap, machine_ids: [MachineId; REPLICA_COUNT], shard_count: usize) {
    for machine_id in machine_ids {
        add_node(map, machine_id, Role::Relay(RelayTier::Machine));
    }
    for _ in 0..shard_count {
        let role = Role::Shard(ShardId(map.shards.len() as u16));
        let replicas = machine_ids.map(|machine_id| add_node(map, machine_id, role));
        map.shards.push(ShardSpec { replicas });
    }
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
