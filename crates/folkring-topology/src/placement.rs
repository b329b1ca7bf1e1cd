//! Chooses the machine for each new node, in a new cluster and in a running one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkring_book::{SLOT_COUNT, Slot};
use folkring_wire::map::{
    MAX_STRIPE_COUNT, PartitionSpec, REPLICA_COUNT, RelayTier, ServiceState, ShardSpec, StripeId, StripeSpec,
};
use folkring_wire::{ClusterMap, MachineId, NodeId, Role, ShardId};

use crate::capacity::{RoleCounts, Sharing, count_relays};
use crate::{CACHE_COPY_COUNT, add_node};

pub fn group_nodes_by_machine(map: &ClusterMap) -> BTreeMap<MachineId, Vec<NodeId>> {
    let mut groups: BTreeMap<_, _> =
        map.machines.keys().map(|&machine_id| (machine_id, Vec::new())).collect();
    for (&node_id, spec) in &map.nodes {
        groups.entry(spec.machine_id).or_default().push(node_id);
    }
    groups
}

pub struct Placement<'a> {
    pub map: &'a mut ClusterMap,
    pub counts: RoleCounts,
    /// The machines in service whose nodes are all usable, each with its roles other than gateway.
    pub hosts: BTreeMap<MachineId, Vec<Role>>,
    pub machine_delays: BTreeMap<MachineId, Duration>,
    pub leader_machine: Option<MachineId>,
    /// By zone: the machines in service with a live node other than a gateway.
    occupied_machines: [BTreeSet<MachineId>; REPLICA_COUNT],
    is_new_cluster: bool,
}

impl<'a> Placement<'a> {
    pub fn new(
        map: &'a mut ClusterMap,
        is_usable: impl Fn(&NodeId) -> bool,
        dead_nodes: &BTreeSet<NodeId>,
    ) -> Self {
        let (mut hosts, mut occupied_machines) = (BTreeMap::new(), <[BTreeSet<_>; REPLICA_COUNT]>::default());
        let is_new_cluster = map.nodes.is_empty();
        for (machine_id, node_ids) in group_nodes_by_machine(map) {
            if map.retired_machines.contains_key(&machine_id) {
                continue;
            }
            let others = node_ids.iter().filter(|node_id| map.nodes[node_id].role != Role::Gateway);
            if others.clone().any(|node_id| !dead_nodes.contains(node_id)) {
                occupied_machines[usize::from(map.machines[&machine_id].zone)].insert(machine_id);
            }
            if is_new_cluster || (!node_ids.is_empty() && node_ids.iter().all(&is_usable)) {
                hosts.insert(machine_id, others.map(|node_id| map.nodes[node_id].role).collect());
            }
        }
        let counts = RoleCounts::new(map);
        Self {
            map,
            counts,
            hosts,
            machine_delays: BTreeMap::new(),
            leader_machine: None,
            occupied_machines,
            is_new_cluster,
        }
    }

    /// The planned number of nodes of each role that has no state.
    pub fn list_stateless_counts(&self) -> [(Role, usize); 5] {
        [
            (Role::Proxy, self.counts.active_proxy_count + self.counts.standby_proxy_count),
            (Role::STORAGE_RELAY, count_relays(&self.counts.storage_relay_levels)),
            (Role::Relay(RelayTier::Zone), count_relays(&self.counts.zone_relay_levels)),
            (Role::Relay(RelayTier::Feed), count_relays(&self.counts.feed_relay_levels)),
            (Role::FRAME_RELAY, count_relays(&self.counts.frame_relay_levels)),
        ]
    }

    pub fn get_delay(&self, machine_id: MachineId) -> Duration {
        self.machine_delays.get(&machine_id).copied().unwrap_or_default()
    }

    pub fn get_zone_index(&self, machine_id: MachineId) -> usize {
        usize::from(self.map.machines[&machine_id].zone)
    }

    /// Counts the nodes of `role` in each zone, without `excluded` and without those that are being replaced.
    pub fn count_peers(&self, role: Role, excluded: Option<NodeId>) -> [usize; REPLICA_COUNT] {
        let mut counts = [0; REPLICA_COUNT];
        for node_id in self.map.list_nodes(role) {
            if Some(node_id) != excluded && self.map.is_node_in_service(node_id) {
                counts[self.get_zone_index(self.map.nodes[&node_id].machine_id)] += 1;
            }
        }
        counts
    }

    /// Whether the zone's other machines are needed for gateways.
    pub fn is_zone_complete(&self, zone_index: usize) -> bool {
        let occupied_count = self.occupied_machines[zone_index].len();
        matches!(self.counts.sharing, Sharing::Partial { machines_per_zone } if occupied_count >= machines_per_zone)
    }

    /// Returns a function whose value is least for the host that should take a node. `needs_spare` overrides the
    /// limit of [`Sharing::Partial`].
    fn build_ranking(&self, needs_spare: bool) -> impl Fn(MachineId, &[Role]) -> HostRank {
        let write_gateways = self.map.layout().write_gateways.iter();
        let write_machines: BTreeSet<_> =
            write_gateways.filter_map(|gateway| Some(self.map.nodes.get(gateway)?.machine_id)).collect();
        move |host, roles| {
            let core_count = self.map.get_core_count(host);
            HostRank {
                is_reserved_for_gateway: roles.is_empty()
                    && self.is_zone_complete(self.get_zone_index(host))
                    && !needs_spare,
                has_leader: self.leader_machine == Some(host),
                nodes_per_thousand_cores: (roles.len() * 1_000).div_ceil(core_count),
                has_write_gateway: write_machines.contains(&host),
                delay_ms: self.get_delay(host).as_millis(),
                core_count: Reverse(core_count),
                order: if self.is_new_cluster && roles.is_empty() { host.0 } else { u32::MAX - host.0 },
            }
        }
    }

    /// Prefers the zone with the fewest nodes of `role`; then a machine that is receiving other shards from the
    /// predecessor's machine, so that a storage machine moves whole; then the least [`HostRank`].
    pub fn select_host(&self, role: Role, predecessor: Option<NodeId>) -> Option<MachineId> {
        let peer_counts = self.count_peers(role, predecessor);
        let get_machine = |node_id: NodeId| self.map.nodes[&node_id].machine_id;
        let source = predecessor.map(get_machine);
        let sibling = self.map.joining_nodes.iter().find(|(node_id, other)| {
            matches!((role, self.map.nodes[node_id].role), (Role::Shard(_), Role::Shard(_)))
                && other.map(get_machine) == source
        });
        let sibling_host = sibling.map(|(&node_id, _)| get_machine(node_id));
        // A retired machine must become empty even if every other one already runs its stateless role.
        let may_repeat_role = matches!(role, Role::Proxy | Role::Relay(_))
            && source.is_some_and(|source| self.map.retired_machines.contains_key(&source));
        let candidates = self.hosts.iter().filter(|(_, roles)| may_repeat_role || !roles.contains(&role));
        let vacates_source =
            source.and_then(|source| self.hosts.get(&source)).is_some_and(|roles| roles.len() == 1);
        let rank_host = self.build_ranking(vacates_source);
        // Two copies leave one zone out, which must not be the same one for every partition.
        let mut cache_counts = [0; REPLICA_COUNT];
        let caches = self
            .map
            .nodes
            .values()
            .filter(|spec| matches!((role, spec.role), (Role::Cache(_), Role::Cache(_))));
        caches.for_each(|spec| cache_counts[self.get_zone_index(spec.machine_id)] += 1);
        let host = candidates.min_by_key(|&(&host, roles)| {
            let zone_index = self.get_zone_index(host);
            let changes_zone = source.is_some_and(|source| self.get_zone_index(source) != zone_index);
            (
                roles.contains(&role),
                peer_counts[zone_index],
                changes_zone,
                cache_counts[zone_index],
                Some(host) != sibling_host,
                rank_host(host, roles),
            )
        });
        host.map(|(&host, _)| host)
    }

    fn record_role(&mut self, host: MachineId, role: Role) {
        self.hosts.entry(host).or_default().push(role);
        self.occupied_machines[self.get_zone_index(host)].insert(host);
    }

    pub fn add_node(&mut self, host: MachineId, role: Role) -> NodeId {
        self.record_role(host, role);
        add_node(self.map, host, role)
    }

    pub fn add_joining_node(&mut self, host: MachineId, role: Role, predecessor: Option<NodeId>) {
        let node_id = self.add_node(host, role);
        self.map.joining_nodes.insert(node_id, predecessor);
    }

    /// Adds `N` nodes of `role` on different machines, in different zones where possible. With too few hosts, it adds none.
    fn add_peers<const N: usize>(&mut self, role: Role) -> Option<[NodeId; N]> {
        (self.hosts.len() >= N).then(|| {
            std::array::from_fn(|_| {
                self.add_node(self.select_host(role, None).expect("a host lacks the new role"), role)
            })
        })
    }

    pub fn add_stripe(&mut self, state: ServiceState) -> Option<()> {
        let mut stripe_ids = (0..MAX_STRIPE_COUNT as u8).map(StripeId);
        let stripe_id = stripe_ids.find(|stripe_id| !self.map.wide().stripes.contains_key(stripe_id))?;
        let servers = self.add_peers(Role::LogServer(stripe_id))?;
        self.map.extension.wide.stripes.insert(stripe_id, StripeSpec { state, servers });
        Some(())
    }

    /// Adds `count` partitions that divide the slots evenly, or none.
    pub fn add_partitions(&mut self, count: usize, state: ServiceState) -> Option<()> {
        for index in 0..count {
            let partition_id = self.map.wide().next_partition_id;
            self.add_peers::<CACHE_COPY_COUNT>(Role::Cache(partition_id))?;
            let [start, end] = [index, index + 1].map(|index| Slot((index * SLOT_COUNT / count) as u16));
            let wide = &mut self.map.extension.wide;
            wide.partitions.insert(partition_id, PartitionSpec { state, slots: start..end });
            wide.next_partition_id.0 += 1;
        }
        Some(())
    }

    /// Adds a machine log and `shard_count` new shards, without slots, on the best machine of each zone that has no shards
    /// and is eligible. Returns `None` if a zone has no such machine.
    pub fn add_storage_group(
        &mut self,
        shard_count: usize,
        is_eligible: impl Fn(MachineId) -> bool,
    ) -> Option<()> {
        let hosts = {
            let rank_host = self.build_ranking(false);
            let select_in_zone = |zone_index| {
                let hosts = self.hosts.iter().filter(|&(host, roles)| {
                    self.get_zone_index(*host) == zone_index
                        && !roles.contains(&Role::MachineLog)
                        && is_eligible(*host)
                });
                hosts.min_by_key(|&(&host, roles)| rank_host(host, roles)).map(|(&host, _)| host)
            };
            [select_in_zone(0)?, select_in_zone(1)?, select_in_zone(2)?]
        };
        self.map.extension.layout.storage_group_count += 1;
        for host in hosts {
            self.add_node(host, Role::MachineLog);
        }
        for _ in 0..shard_count {
            let role = Role::Shard(ShardId(self.map.shards.len() as u16));
            let replicas = hosts.map(|host| self.add_node(host, role));
            self.map.shards.push(ShardSpec { replicas });
        }
        Some(())
    }
}

/// The fields are compared in this order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct HostRank {
    is_reserved_for_gateway: bool,
    /// Every write waits for that machine.
    has_leader: bool,
    nodes_per_thousand_cores: usize,
    has_write_gateway: bool,
    delay_ms: u128,
    core_count: Reverse<usize>,
    /// A new cluster follows its host list, which may be sorted by speed. In a running one the host loses its gateway,
    /// and clients are least likely to use the newest.
    order: u32,
}
