//! Derives each node's neighbours from the placement of roles.

use std::collections::{BTreeMap, BTreeSet};

use super::FAN_OUT;
use crate::map::RelayTier::{Feed, FeedGroup, FeedRoot, Machine, StorageGroup, Trunk, Zone};
use crate::map::{LogSource, NodeSpec, REPLICA_COUNT, RelayTier, SlotSet};
use crate::{ClusterMap, NodeId, Role, ShardId};

/// Up to this many shards, a proxy in a local cluster contacts each replica itself, which saves two hops.
const MAX_DIRECT_SHARD_COUNT: usize = 16;
/// With more gateways per proxy, requests pass through the feed relays.
const MAX_GATEWAYS_PER_PROXY: usize = 2 * FAN_OUT;

/// With more storage machines, followers send the slices, which costs a hop and saves the leader's packets.
const MAX_LEADER_FED_MACHINE_COUNT: usize = REPLICA_COUNT;
/// The follower that feeds no zone's storage.
const SPARE_RANK: usize = REPLICA_COUNT;

/// The tiers that can feed `role`, nearest first. The first one that exists is used.
fn list_parent_tiers(role: Role) -> &'static [RelayTier] {
    match role {
        Role::Shard(_) => &[Machine],
        Role::Gateway => &[Feed, Zone, Machine],
        Role::Relay(Feed) => &[FeedGroup, Zone, Machine],
        // A proxy's cache needs whole batches, and the lower tiers hold slices or the gateways' projection.
        Role::Proxy => &[Zone],
        Role::Relay(FeedGroup) => &[Trunk, Zone],
        Role::Relay(Trunk) => &[FeedRoot, Zone],
        Role::Relay(Machine) => &[StorageGroup],
        Role::Relay(Zone | FeedRoot | StorageGroup) | Role::Sequencer => &[],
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
        self.add_missing_parents(map, children, &candidates, &mut selections);
        selections
    }

    /// Gives every child a preferred parent, and then its alternates. A storage node's alternates are the parents of
    /// its counterparts in the other zones, which receive its slots anyway.
    fn add_missing_parents(
        &mut self,
        map: &ClusterMap,
        children: &[NodeId],
        candidates: &[NodeId],
        selections: &mut [Vec<NodeId>],
    ) {
        let shard_ids: Vec<_> = children.iter().map(|&child| find_first_shard(map, child)).collect();
        let mut served_shards = BTreeSet::new();
        for rank in 0..REPLICA_COUNT {
            for (index, (&child, parents)) in children.iter().zip(&mut *selections).enumerate() {
                // Without the rotation, the children of all parents would choose the same first alternate.
                let rotated = candidates.iter().copied().cycle().skip(index).take(candidates.len());
                let needs_more_slots = |candidate| {
                    rank > 0
                        && shard_ids[index].is_some()
                        && !served_shards.contains(&(candidate, shard_ids[index]))
                };
                if parents.len() == rank
                    && let Some(parent) =
                        self.select_next_parent(map, child, parents, rotated, needs_more_slots)
                {
                    self.append_parent(parents, parent);
                }
                served_shards.extend(parents.first().map(|&parent| (parent, shard_ids[index])));
            }
        }
    }

    /// The preferred parent is on the child's machine or in its zone. Alternates are in other zones.
    fn select_next_parent(
        &self,
        map: &ClusterMap,
        child: NodeId,
        parents: &[NodeId],
        candidates: impl Iterator<Item = NodeId>,
        needs_more_slots: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let child_counts = self.child_counts.get(parents);
        let unused = candidates.filter(|candidate| !parents.contains(candidate));
        unused.min_by_key(|&candidate| {
            let distance = if parents.is_empty() {
                compute_distance(map, child, candidate)
            } else {
                parents.iter().filter(|&&parent| map.get_zone(parent) == map.get_zone(candidate)).count()
            };
            (distance, needs_more_slots(candidate), child_counts.and_then(|counts| counts.get(&candidate)))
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

/// The shard of a replica, or the first shard on the machine of a `Machine` relay.
fn find_first_shard(map: &ClusterMap, node_id: NodeId) -> Option<ShardId> {
    let get_shard =
        |spec: &NodeSpec| if let Role::Shard(shard_id) = spec.role { Some(shard_id) } else { None };
    let spec = &map.nodes[&node_id];
    if spec.role != Role::Relay(Machine) {
        return get_shard(spec);
    }
    map.nodes.values().filter(|other| other.machine_id == spec.machine_id).filter_map(get_shard).min()
}

/// The slots that the nodes below `relay` store, or `None` if it needs whole batches. A relay that prefers
/// the leader takes whole batches too, because cutting a slice costs the publisher's CPU.
pub fn collect_relayed_slots(map: &ClusterMap, relay: NodeId) -> Option<SlotSet> {
    let spec = map.nodes.get(&relay)?;
    if !matches!(spec.role, Role::Relay(StorageGroup | Machine))
        || spec.log_sources.first() == Some(&LogSource::Leader)
    {
        return None;
    }
    let mut slots = SlotSet::default();
    for (&child, child_spec) in &map.nodes {
        if child_spec.log_sources.contains(&LogSource::Relay(relay)) {
            let child_slots = match child_spec.role {
                Role::Shard(shard_id) => map.collect_stored_slots(shard_id),
                role if role == spec.role => return None,
                _ => collect_relayed_slots(map, child)?,
            };
            child_slots.iter().for_each(|slot| slots.insert(slot));
        }
    }
    Some(slots)
}

/// The sources of a node that has fewer than two relays above it. `tier_node_ids` have the same role.
fn list_top_sources(map: &ClusterMap, node_id: NodeId, tier_node_ids: &[NodeId]) -> Vec<LogSource> {
    let role = map.nodes[&node_id].role;
    // A relay that cannot reach a sequencer can still follow a peer of its tier.
    let is_peer =
        |peer: &NodeId| *peer != node_id && is_serving(map, *peer) && matches!(role, Role::Relay(_));
    let peers = tier_node_ids.iter().copied().filter(is_peer).take(REPLICA_COUNT - 1).map(LogSource::Relay);
    let count_serving = |role| map.list_nodes(role).filter(|&other| is_serving(map, other)).count();
    let uses_followers = count_serving(Role::Sequencer) > SPARE_RANK + 1
        && count_serving(Role::Relay(Machine)) > MAX_LEADER_FED_MACHINE_COUNT;
    let zone_index = usize::from(map.get_zone(node_id).expect("node_id is in the map"));
    let [own, spare] = [zone_index, SPARE_RANK].map(LogSource::Follower);
    let followers = match role {
        // The peers of a storage node receive other slots.
        Role::Relay(Machine | StorageGroup) if uses_followers => return vec![own, spare, LogSource::Leader],
        Role::Relay(Zone) if uses_followers => [own, spare],
        Role::Relay(FeedRoot) => [spare, own],
        _ => return [LogSource::Leader].into_iter().chain(peers).collect(),
    };
    followers.into_iter().chain(peers).chain([LogSource::Leader]).collect()
}

fn get_preferred_relay(spec: &NodeSpec) -> Option<NodeId> {
    spec.log_sources.first()?.as_relay()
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
            Role::Gateway | Role::Relay(Feed) | Role::Shard(_)
                if aggregates_requests || role != Role::Relay(Feed) =>
            {
                request_selector
                    .select_parents(map, node_ids, proxies, |spec| spec.request_targets.first().copied())
            }
            _ => vec![Vec::new(); node_ids.len()],
        };
        for ((&node_id, parents), request_targets) in node_ids.iter().zip(log_parents).zip(request_parents) {
            let mut log_sources: Vec<_> = parents.iter().copied().map(LogSource::Relay).collect();
            if log_sources.len() < 2 && role != Role::Sequencer {
                log_sources.extend(list_top_sources(map, node_id, node_ids));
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
