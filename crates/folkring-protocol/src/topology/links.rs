//! Derives each node's neighbours from the placement of roles.

use std::collections::BTreeMap;

use super::FAN_OUT;
use crate::map::RelayTier::{Feed, FeedGroup, Machine, Root, StorageGroup, Trunk, Zone};
use crate::map::{LogSource, NodeSpec, REPLICA_COUNT, RelayTier};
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
    /// How many children have each sequence of preferred parents. Counting an alternate per failed parent divides
    /// that parent's children among several others.
    child_counts: BTreeMap<Vec<NodeId>, BTreeMap<NodeId, usize>>,
}

impl ParentSelector {
    /// Returns the parents of each child. A child keeps its previous first parent while that is among the nearest
    /// and has no more than its share, so a change of one node reconnects few others.
    fn select_parents(
        &mut self,
        map: &ClusterMap,
        children: &[NodeId],
        candidates: &[NodeId],
        get_previous: impl Fn(&NodeSpec) -> Option<NodeId>,
    ) -> Vec<Vec<NodeId>> {
        let candidates: Vec<_> =
            candidates.iter().copied().filter(|&node_id| is_serving(map, node_id)).collect();
        let mut kept_counts = BTreeMap::<NodeId, usize>::new();
        let mut keep_parent = |child: NodeId| {
            let parent = get_previous(&map.nodes[&child]).filter(|parent| candidates.contains(parent))?;
            let count_in_zone = |nodes: &[NodeId]| {
                nodes.iter().filter(|&&node_id| map.get_zone(node_id) == map.get_zone(parent)).count()
            };
            let distance = compute_distance(map, child, parent);
            let kept_count = kept_counts.entry(parent).or_default();
            let is_kept = *kept_count < count_in_zone(children).div_ceil(count_in_zone(&candidates))
                && candidates.iter().all(|&other| compute_distance(map, child, other) >= distance);
            *kept_count += usize::from(is_kept);
            is_kept.then_some(parent)
        };
        let mut selections = vec![Vec::new(); children.len()];
        for (&child, parents) in children.iter().zip(&mut selections) {
            keep_parent(child).into_iter().for_each(|parent| self.append_parent(parents, parent));
        }
        for (index, (&child, parents)) in children.iter().zip(&mut selections).enumerate() {
            // Without the rotation, the children of all parents would choose the same first alternate.
            let rotated = candidates.iter().copied().cycle().skip(index).take(candidates.len());
            while let Some(parent) = self.select_next_parent(map, child, parents, rotated.clone()) {
                self.append_parent(parents, parent);
            }
        }
        selections
    }

    /// The preferred parent is on the child's machine or in its zone. Alternates are in other zones.
    fn select_next_parent(
        &self,
        map: &ClusterMap,
        child: NodeId,
        parents: &[NodeId],
        candidates: impl Iterator<Item = NodeId>,
    ) -> Option<NodeId> {
        let child_counts = self.child_counts.get(parents);
        let unused =
            candidates.filter(|candidate| parents.len() < REPLICA_COUNT && !parents.contains(candidate));
        unused.min_by_key(|&candidate| {
            let distance = if parents.is_empty() {
                compute_distance(map, child, candidate)
            } else {
                parents.iter().filter(|&&parent| map.get_zone(parent) == map.get_zone(candidate)).count()
            };
            (distance, child_counts.and_then(|counts| counts.get(&candidate)))
        })
    }

    fn append_parent(&mut self, parents: &mut Vec<NodeId>, parent: NodeId) {
        *self.child_counts.entry(parents.clone()).or_default().entry(parent).or_default() += 1;
        parents.push(parent);
    }
}

fn compute_distance(map: &ClusterMap, child: NodeId, parent: NodeId) -> usize {
    let is_remote = map.nodes[&parent].machine_id != map.nodes[&child].machine_id;
    usize::from(is_remote) + usize::from(map.get_zone(parent) != map.get_zone(child))
}

fn get_preferred_relay(spec: &NodeSpec) -> Option<NodeId> {
    let &LogSource::Relay(relay) = spec.log_sources.first()? else { return None };
    Some(relay)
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
        let log_parents = log_selector.select_parents(map, node_ids, candidates, get_preferred_relay);
        let request_parents = match role {
            Role::Gateway if aggregates_requests && tier == Some(Feed) => log_parents.clone(),
            Role::Gateway | Role::Relay(Feed) | Role::Shard(_) => {
                request_selector
                    .select_parents(map, node_ids, proxies, |spec| spec.request_targets.first().copied())
            }
            _ => vec![Vec::new(); node_ids.len()],
        };
        for ((&node_id, parents), request_targets) in node_ids.iter().zip(log_parents).zip(request_parents) {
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
            let spec = map.nodes.get_mut(&node_id).expect("node_id is a key of the map");
            spec.log_sources = log_sources;
            spec.request_targets = request_targets;
            spec.validation_relay = validation_relay;
        }
    }
}
