//! Derives each node's neighbours from the placement of roles.

use std::collections::BTreeMap;

use super::FAN_OUT;
use crate::map::RelayTier::{Feed, FeedGroup, Machine, Root, StorageGroup, Trunk, Zone};
use crate::map::{LogSource, REPLICA_COUNT, RelayTier};
use crate::{ClusterMap, NodeId, Role};

/// Up to this many shards, a proxy in a local cluster contacts each replica itself, which saves two hops.
const MAX_DIRECT_SHARD_COUNT: usize = 16;
/// With more gateways per proxy, requests pass through the feed relays.
const MAX_GATEWAYS_PER_PROXY: usize = 2 * FAN_OUT;

/// The tiers that can feed `role`, nearest first. The first one that exists is used.
fn list_parent_tiers(role: Role) -> &'static [RelayTier] {
    match role {
        Role::Shard(_) => &[Machine],
        Role::Gateway => &[Feed, Zone, Machine],
        Role::Relay(Feed) => &[FeedGroup, Zone, Machine],
        Role::Relay(StorageGroup) => &[Trunk, FeedGroup, Zone],
        Role::Relay(FeedGroup) => &[Trunk, Zone],
        Role::Relay(Trunk) => &[Zone],
        Role::Relay(Machine) => &[StorageGroup, Zone],
        Role::Relay(Zone) => &[Root],
        Role::Relay(Root) | Role::Proxy | Role::Sequencer => &[],
    }
}

fn is_serving(map: &ClusterMap, node_id: NodeId) -> bool {
    !map.joining_nodes.contains_key(&node_id)
}

/// Spreads children evenly over parents.
#[derive(Default)]
struct ParentSelector {
    /// Children per parent, counted separately for each rank of preference.
    child_counts: [BTreeMap<NodeId, usize>; REPLICA_COUNT],
}

impl ParentSelector {
    /// The preferred parent is on the child's machine or in its zone. Alternates are in other zones.
    fn select_parents(&mut self, map: &ClusterMap, child: NodeId, candidates: &[NodeId]) -> Vec<NodeId> {
        let mut parents: Vec<NodeId> = Vec::new();
        for child_counts in &mut self.child_counts {
            let compute_cost = |&candidate: &NodeId| {
                let zone = map.get_zone(candidate);
                let distance = if parents.is_empty() {
                    let is_remote = map.nodes[&candidate].machine_id != map.nodes[&child].machine_id;
                    usize::from(is_remote) + usize::from(zone != map.get_zone(child))
                } else {
                    parents.iter().filter(|&&parent| map.get_zone(parent) == zone).count()
                };
                (distance, child_counts.get(&candidate).copied())
            };
            let unused = candidates
                .iter()
                .copied()
                .filter(|candidate| !parents.contains(candidate) && is_serving(map, *candidate));
            let Some(parent) = unused.min_by_key(compute_cost) else { break };
            *child_counts.entry(parent).or_default() += 1;
            parents.push(parent);
        }
        parents
    }
}

/// Rewrites `log_sources`, `request_targets` and `validation_relay` of every node.
pub fn assign_links(map: &mut ClusterMap) {
    let mut nodes_by_role: BTreeMap<Role, Vec<NodeId>> = BTreeMap::new();
    for (&node_id, spec) in &map.nodes {
        nodes_by_role.entry(spec.role).or_default().push(node_id);
    }
    let list_nodes = |role| nodes_by_role.get(&role).map_or(&[][..], Vec::as_slice);
    let proxies = list_nodes(Role::Proxy);
    let aggregates_requests = list_nodes(Role::Gateway).len() > proxies.len() * MAX_GATEWAYS_PER_PROXY;
    let validates_directly = map.is_local && map.shards.len() <= MAX_DIRECT_SHARD_COUNT;
    let (mut log_selector, mut request_selector) = (ParentSelector::default(), ParentSelector::default());

    for (&role, node_ids) in &nodes_by_role {
        let tier = list_parent_tiers(role)
            .iter()
            .copied()
            .find(|&tier| list_nodes(Role::Relay(tier)).iter().any(|&relay| is_serving(map, relay)));
        let candidates = tier.map_or(&[][..], |tier| list_nodes(Role::Relay(tier)));
        for &node_id in node_ids {
            let parents = log_selector.select_parents(map, node_id, candidates);
            let mut log_sources: Vec<_> = parents.iter().copied().map(LogSource::Relay).collect();
            if log_sources.len() < 2 && !matches!(role, Role::Proxy | Role::Sequencer) {
                log_sources.push(LogSource::Leader);
                // A relay that cannot reach the leader can still follow a peer of its tier.
                let peers = node_ids.iter().filter(|&&peer| {
                    peer != node_id && is_serving(map, peer) && matches!(role, Role::Relay(_))
                });
                log_sources.extend(peers.take(REPLICA_COUNT - 1).copied().map(LogSource::Relay));
            }
            let validation_relay = match (role, tier) {
                (Role::Shard(_), _) if !validates_directly => parents.first().copied(),
                (Role::Relay(Machine), Some(StorageGroup)) => parents.first().copied(),
                _ => None,
            };
            let request_targets = match role {
                Role::Gateway if aggregates_requests && tier == Some(Feed) => parents,
                Role::Gateway | Role::Relay(Feed) | Role::Shard(_) => {
                    request_selector.select_parents(map, node_id, proxies)
                }
                _ => Vec::new(),
            };
            let spec = map.nodes.get_mut(&node_id).expect("node_id is a key of the map");
            spec.log_sources = log_sources;
            spec.request_targets = request_targets;
            spec.validation_relay = validation_relay;
        }
    }
}
