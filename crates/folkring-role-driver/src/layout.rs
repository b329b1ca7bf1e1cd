//! Which machines of the production layout are targets, and which hosted nodes they depend on.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use folkring_deployment::directory::ClusterDirectory;
use folkring_deployment::{DEFAULT_BASE_PORT, parse_host_list};
use folkring_host::bundle::{ClusterConfig, SavedMap};
use folkring_host::files::{read_json, write_json};
use folkring_topology::{RoleCounts, Sharing, TopologyOptions, plan_cluster};
use folkring_wire::map::{Load, MachineAddress};
use folkring_wire::{ClusterMap, MachineId, NodeId, Role, ShardId};

const TARGETS_FILE_NAME: &str = "targets.json";
const PORTS_PER_HOSTED_MACHINE: u16 = 8;
/// Four of five sequencers must be hosted, to hold the first election among themselves.
const MAX_FOLLOWER_TARGET_COUNT: usize = 1;
/// The part of its load that a gateway submits if no target precedes the leader. It sets the ticks and shows the latency.
const MIN_SUBMITTED_SHARE: f64 = 0.1;
pub(crate) const LEADER: &str = "leader";
pub(crate) const FOLLOWER: &str = "follower";

/// Writes the directory of a cluster with `machine_count` machines that is planned for `scale`.
/// Each of `targets` is `ROLE=HOST[:BASE_PORT]`.
pub fn create_cluster_directory(
    directory: &ClusterDirectory,
    driver: &str,
    targets: &[String],
    machine_count: u16,
    scale: u8,
    stripe_count: usize,
    settings: &[String],
) -> Result<()> {
    let mut map = plan_hosted_cluster(&parse_address(driver)?, machine_count, scale, stripe_count)?;
    let mut role_names = BTreeMap::new();
    for target in targets {
        let (role_name, host) = target
            .split_once('=')
            .with_context(|| format!("target {target:?} does not have the form ROLE=HOST"))?;
        ensure!(
            stripe_count == 0 || [LEADER, FOLLOWER].contains(&role_name),
            "with stripe_count {stripe_count}, a target is a {LEADER} or a {FOLLOWER}, and not {role_name:?}"
        );
        let machine_id = select_machine(&map, role_name, &role_names)?;
        map.machines.get_mut(&machine_id).expect("machine_id is in the map").address = parse_address(host)?;
        role_names.insert(machine_id, role_name);
    }
    let follower_count = role_names.values().filter(|&&name| name == FOLLOWER).count();
    ensure!(
        follower_count <= MAX_FOLLOWER_TARGET_COUNT,
        "{follower_count} follower targets exceed the limit of {MAX_FOLLOWER_TARGET_COUNT}"
    );
    let mut config = ClusterConfig { loopback_tls: true, ..ClusterConfig::default() };
    // The initial book goes only to the stored shards, whose slots the controller would therefore move away.
    config.settings.insert("hot_shard_writes_per_s".into(), u32::MAX.into());
    config.settings.insert("proxy_cache_bytes".into(), 0.into());
    // A target must keep its role and its load when it saturates.
    config.settings.insert("slow_route_margin_ms".into(), 60_000.into());
    config.settings.insert("health_timeout_ms".into(), 3_600_000.into());
    config.assign_settings(settings)?;
    let _lock = directory.acquire_lock()?;
    directory.create_cluster(map, config)?;
    write_json(&directory.path().join(TARGETS_FILE_NAME), &role_names)
}

fn parse_address(text: &str) -> Result<MachineAddress> {
    parse_host_list(text, DEFAULT_BASE_PORT)?.pop().map(|host| host.address).context("a host is empty")
}

fn plan_hosted_cluster(
    driver: &MachineAddress,
    machine_count: u16,
    scale: u8,
    stripe_count: usize,
) -> Result<ClusterMap> {
    let max_count = (u16::MAX - driver.base_port) / PORTS_PER_HOSTED_MACHINE;
    ensure!(
        machine_count <= max_count,
        "machine_count {machine_count} exceeds {max_count}, which the driver's base port allows"
    );
    let addresses = (0..machine_count).map(|index| MachineAddress {
        client_port: driver.client_port + index * PORTS_PER_HOSTED_MACHINE,
        base_port: driver.base_port + index * PORTS_PER_HOSTED_MACHINE,
        ..driver.clone()
    });
    let mut options = TopologyOptions::default();
    options.plan.load = Load::from_scale(scale.into());
    // Hosted proxies validate at the shards.
    (options.wide_plan.stripe_count, options.wide_plan.cache_partition_count) = (Some(stripe_count), Some(0));
    let map = plan_cluster(addresses.collect(), &options)?;
    ensure!(
        RoleCounts::new(&map).sharing == Sharing::None,
        "machine_count {machine_count} is too small to give each role its own machine at scale {scale}"
    );
    Ok(map)
}

/// Prefers a zone without a target, so that no target feeds another, and then the node with the most neighbours.
fn select_machine(map: &ClusterMap, role_name: &str, used: &BTreeMap<MachineId, &str>) -> Result<MachineId> {
    let count_neighbours = |node_id| {
        let is_neighbour = |&&other: &&NodeId| {
            get_parent(map, other) == Some(node_id)
                || map.nodes[&other].request_targets.first() == Some(&node_id)
        };
        map.nodes.keys().filter(is_neighbour).count()
    };
    let count_zone_targets =
        |node_id| used.keys().filter(|id| Some(map.machines[id].zone) == map.get_zone(node_id)).count();
    let candidates = (map.nodes.iter().rev()).filter(|&(&node_id, spec)| {
        format_role_name(map, node_id) == role_name && !used.contains_key(&spec.machine_id)
    });
    let (_, spec) = candidates
        .max_by_key(|&(&node_id, _)| (Reverse(count_zone_targets(node_id)), count_neighbours(node_id)))
        .with_context(|| {
            let names: BTreeSet<_> =
                map.nodes.keys().map(|&node_id| format_role_name(map, node_id)).collect();
            format!("no unused machine has the role {role_name:?}; the roles of this layout are {names:?}")
        })?;
    Ok(spec.machine_id)
}

fn format_role_name(map: &ClusterMap, node_id: NodeId) -> String {
    match map.nodes[&node_id].role {
        Role::Sequencer if map.list_nodes(Role::Sequencer).next() == Some(node_id) => LEADER.into(),
        Role::Sequencer => FOLLOWER.into(),
        Role::Shard(_) | Role::MachineLog => "storage".into(),
        _ => map.describe_job(node_id).replace(' ', "-"),
    }
}

fn get_parent(map: &ClusterMap, node_id: NodeId) -> Option<NodeId> {
    map.nodes[&node_id].log_sources.first()?.as_relay()
}

pub(crate) struct Layout {
    pub directory: ClusterDirectory,
    pub config: ClusterConfig,
    pub map: Arc<ClusterMap>,
    /// The role name of each target.
    pub targets: BTreeMap<MachineId, String>,
    /// The shards with a replica on a target. All their replicas store offers.
    pub stored_shards: BTreeSet<ShardId>,
    /// The nodes that need the log's transactions: targets, replicas of `stored_shards`, and their sources.
    pub full_log_nodes: BTreeSet<NodeId>,
    /// The share of all requests that each gateway submits, and that each proxy adds as candidates.
    pub request_shares: BTreeMap<NodeId, f64>,
}

impl Layout {
    pub fn read(directory: &ClusterDirectory) -> Result<Self> {
        let targets: BTreeMap<MachineId, String> = read_json(&directory.path().join(TARGETS_FILE_NAME))?;
        let map = SavedMap::read(&directory.get_bundle().path)?.map;
        let is_target = |node_id: &NodeId| targets.contains_key(&map.nodes[node_id].machine_id);
        let stored_shards: BTreeSet<_> =
            map.list_shards().filter(|&shard_id| map.get_replicas(shard_id).iter().any(is_target)).collect();
        let replicas = stored_shards.iter().flat_map(|&shard_id| *map.get_replicas(shard_id));
        let mut unvisited: Vec<_> = map.nodes.keys().copied().filter(is_target).chain(replicas).collect();
        let mut full_log_nodes = BTreeSet::new();
        while let Some(node_id) = unvisited.pop() {
            if full_log_nodes.insert(node_id) {
                unvisited
                    .extend(map.nodes[&node_id].log_sources.iter().filter_map(|source| source.as_relay()));
            }
        }
        let config = directory.read_config()?;
        let (directory, request_shares) = (directory.clone(), BTreeMap::new());
        let layout = Self { directory, config, map, targets, stored_shards, full_log_nodes, request_shares };
        Ok(Self { request_shares: layout.compute_request_shares(), ..layout })
    }

    fn compute_request_shares(&self) -> BTreeMap<NodeId, f64> {
        let validation_relays = self.map.nodes.values().filter_map(|spec| spec.validation_relay);
        let validating_zones: BTreeSet<_> = validation_relays
            .filter(|&relay| self.find_target(relay).is_some())
            .map(|relay| self.map.get_zone(relay))
            .collect();
        let gateways = self.map.list_write_gateways();
        let gateway_share = 1.0 / gateways.len() as f64;
        let mut shares = BTreeMap::new();
        for gateway in gateways {
            let proxy = self.list_request_path(gateway).last().expect("the path starts with gateway");
            if self.list_path_targets(gateway).next().is_some()
                || validating_zones.contains(&self.map.get_zone(proxy))
            {
                shares.insert(gateway, gateway_share);
            } else {
                shares.insert(gateway, gateway_share * MIN_SUBMITTED_SHARE);
                *shares.entry(proxy).or_default() += gateway_share * (1.0 - MIN_SUBMITTED_SHARE);
            }
        }
        shares
    }

    /// The machine of `node_id`, if it is a target.
    pub fn find_target(&self, node_id: NodeId) -> Option<MachineId> {
        Some(self.map.nodes.get(&node_id)?.machine_id)
            .filter(|machine_id| self.targets.contains_key(machine_id))
    }

    /// `node_id` and the nodes that pass its requests on, up to the proxy.
    fn list_request_path(&self, node_id: NodeId) -> impl Iterator<Item = NodeId> {
        std::iter::successors(Some(node_id), |node_id| {
            self.map.nodes[node_id].request_targets.first().copied()
        })
    }

    fn list_path_targets(&self, node_id: NodeId) -> impl Iterator<Item = MachineId> {
        self.list_request_path(node_id).filter_map(|node_id| self.find_target(node_id))
    }

    /// The targets through which the requests of `gateway` pass, not counting validation.
    pub fn list_request_targets(&self, gateway: NodeId) -> Vec<MachineId> {
        let sequencers = self.map.list_nodes(Role::Sequencer).filter_map(|node_id| self.find_target(node_id));
        self.list_path_targets(gateway).chain(sequencers).collect()
    }

    /// The map of the hosted nodes. A route through a target has no alternate, so a slow target keeps its load.
    pub fn build_hosted_map(&self) -> ClusterMap {
        let mut map = (*self.map).clone();
        for (&node_id, spec) in &mut map.nodes {
            if get_parent(&self.map, node_id).is_some_and(|parent| self.find_target(parent).is_some()) {
                spec.log_sources.truncate(1);
            }
            if self.list_path_targets(node_id).next().is_some() {
                spec.request_targets.truncate(1);
            }
        }
        map
    }
}
