//! Derives each node's neighbours from the placement of roles and jobs.
//!
//! ```text
//! log:       follower -> top storage relay -> lower storage relays -> machine logs
//!                                          -> zone relays -> proxies
//!                                                         -> feed relays -> gateways
//! frames:    log servers -> frame relays -> feed gateways
//! requests:  write gateway -> active proxy;  feed gateway or shard -> standby proxy
//! ```
//!
//! Each kind of relay forms as many levels as its fan-out needs. Without relays of a kind, the nodes below them follow
//! the level above. No link leads to a joining node. Caches are on the level of the proxies, and `stripe_links` then puts the
//! log servers at the top.

use std::collections::BTreeMap;

use folkring_wire::map::{LogSource, NodeSpec, REPLICA_COUNT, RelayTier};
use folkring_wire::{ClusterMap, NodeId, Role};

use crate::parents::ParentLists;
use crate::storage_links::assign_storage_links;
use crate::stripe_links::assign_stripe_links;
use crate::{RoleCounts, Width};

/// The follower that feeds no zone's storage.
pub(crate) const SPARE_RANK: usize = REPLICA_COUNT;

/// Rewrites `log_sources`, `request_targets` and `validation_relay` of every node.
pub fn assign_links(map: &mut ClusterMap) {
    let counts = RoleCounts::with_width(map, Width::from_map(map));
    let mut zone_levels = divide_into_levels(map, RelayTier::Zone, &counts.zone_relay_levels);
    let mut feed_levels = divide_into_levels(map, RelayTier::Feed, &counts.feed_relay_levels);
    // The nodes that do not follow the log are divided separately, so that each relay has equally many that do.
    let [(gateways, idle_gateways), (mut proxies, idle_proxies)] = [Role::Gateway, Role::Proxy]
        .map(|role| map.list_nodes(role).partition::<Vec<_>, _>(|&node_id| map.does_follow_log(node_id)));
    let mut frame_levels = divide_into_levels(map, RelayTier::Frame, &counts.frame_relay_levels);
    let (write_gateways, has_frames) =
        (map.list_write_gateways(), !list_serving_nodes(map, Role::FRAME_RELAY).is_empty());
    let (gateways, frame_gateways) =
        gateways.into_iter().partition(|gateway| !has_frames || write_gateways.contains(gateway));
    feed_levels.push(gateways);
    frame_levels.extend([frame_gateways, idle_gateways]);
    let caches = map.nodes.iter().filter(|(_, spec)| matches!(spec.role, Role::Cache(_)));
    proxies.extend(caches.map(|(&node_id, _)| node_id));
    let mut storage_levels = Vec::<Vec<_>>::new();
    for level in divide_into_levels(map, RelayTier::StorageGroup, &counts.storage_relay_levels) {
        let mut parents = storage_levels.last().cloned().unwrap_or_default();
        link_level(map, level, &mut parents);
        storage_levels.push(parents);
    }
    // A proxy's cache needs more than the projection that feed relays hold. If the proxies alone need several levels, the
    // feed relays branch off below the first, which keeps their tree shallow.
    zone_levels.push(proxies);
    let branch_index = (zone_levels.len() - 1).min(if feed_levels.len() > 1 { 1 } else { usize::MAX });
    zone_levels[branch_index].extend(feed_levels.remove(0));
    let (mut parents, mut feed_parents) = (storage_levels.first().cloned().unwrap_or_default(), Vec::new());
    for (index, level) in zone_levels.into_iter().enumerate() {
        let grandparents = parents.clone();
        link_level(map, level, &mut parents);
        if index == branch_index {
            [parents, feed_parents] = [false, true].map(|is_feed_relay| {
                let mut relays = parents.clone();
                relays.retain(|relay| map.nodes[relay].role.is_feed_relay() == is_feed_relay);
                if relays.is_empty() { grandparents.clone() } else { relays }
            });
        }
    }
    link_level(map, idle_proxies, &mut parents);
    feed_levels.into_iter().for_each(|level| link_level(map, level, &mut feed_parents));
    // While the stripes are not in use, the lowest relays of the log encode the frames.
    if has_frames && counts.width.stripe_count > 0 {
        feed_parents.clear();
    }
    frame_levels.into_iter().for_each(|level| link_level(map, level, &mut feed_parents));
    assign_storage_links(map, &storage_levels);
    assign_stripe_links(map);
    assign_request_targets(map);
}

pub(crate) fn get_spec(map: &mut ClusterMap, node_id: NodeId) -> &mut NodeSpec {
    map.nodes.get_mut(&node_id).expect("node_id is a key of the map")
}

pub(crate) fn list_serving_nodes(map: &ClusterMap, role: Role) -> Vec<NodeId> {
    map.list_nodes(role).filter(|node_id| !map.joining_nodes.contains_key(node_id)).collect()
}

fn get_preferred_relay(map: &ClusterMap, node_id: NodeId) -> Option<NodeId> {
    map.nodes.get(&node_id)?.log_sources.first()?.as_relay()
}

/// Gives the links and the job of `predecessor` to `successor`, so that no other link changes.
pub fn transfer_links(map: &mut ClusterMap, predecessor: NodeId, successor: NodeId) {
    for spec in map.nodes.values_mut() {
        for source in spec.log_sources.iter_mut().filter(|source| source.as_relay() == Some(predecessor)) {
            *source = LogSource::Relay(successor);
        }
        spec.request_targets
            .iter_mut()
            .filter(|target| **target == predecessor)
            .for_each(|target| *target = successor);
    }
    let standby_proxies = &mut map.extension.layout.standby_proxies;
    if !standby_proxies.contains(&predecessor) {
        standby_proxies.remove(&successor);
    }
}

/// Returns the relays of `tier` by level, from the top. A relay keeps its level if `level_sizes` allows that, a
/// successor is on the level of its predecessor, and the lowest level takes any surplus.
fn divide_into_levels(map: &ClusterMap, tier: RelayTier, level_sizes: &[usize]) -> Vec<Vec<NodeId>> {
    let get_predecessor = |relay: &NodeId| map.joining_nodes.get(relay).copied().flatten();
    let (successors, mut relays): (Vec<_>, Vec<_>) =
        map.list_nodes(Role::Relay(tier)).partition(|relay| get_predecessor(relay).is_some());
    let get_order = |relay: NodeId| {
        let ancestors = std::iter::successors(Some(relay), |&node_id| get_preferred_relay(map, node_id));
        (map.joining_nodes.contains_key(&relay), ancestors.take(map.nodes.len()).count())
    };
    relays.sort_by_cached_key(|&relay| get_order(relay));
    // Alternating between the zones gives each level equally many relays of each.
    let mut zone_counts = BTreeMap::<_, usize>::new();
    let rank_relay = |relay| {
        let rank = zone_counts.entry(map.get_zone(relay)).or_default();
        *rank += 1;
        (map.joining_nodes.contains_key(&relay), *rank, relay)
    };
    let mut ranked: Vec<_> = relays.into_iter().map(rank_relay).collect();
    ranked.sort_unstable();
    let mut relays = ranked.into_iter().map(|(.., relay)| relay);
    let upper_sizes = level_sizes.split_last().map_or(&[][..], |(_, upper_sizes)| upper_sizes);
    let mut levels: Vec<Vec<_>> =
        upper_sizes.iter().map(|size| relays.by_ref().take(size * REPLICA_COUNT).collect()).collect();
    levels.push(relays.collect());
    for successor in successors {
        let level =
            levels.iter_mut().find(|level| get_predecessor(&successor).is_some_and(|id| level.contains(&id)));
        level.expect("a predecessor is in the map and is no successor").push(successor);
    }
    levels.retain(|level| !level.is_empty());
    levels
}

/// Subscribes `children` to `parents`. The relays among them that serve are the parents of the next level.
fn link_level(map: &mut ClusterMap, children: Vec<NodeId>, parents: &mut Vec<NodeId>) {
    let mut lists = ParentLists::new(map, &children, parents, |child| get_preferred_relay(map, child));
    (1..REPLICA_COUNT).for_each(|_| lists.add_distant_alternates(map, parents));
    let mut relays = children;
    relays.retain(|id| map.nodes[id].role.forwards_log() && !map.joining_nodes.contains_key(id));
    for (child, child_parents) in lists.0 {
        let mut log_sources: Vec<_> = child_parents.into_iter().map(LogSource::Relay).collect();
        if log_sources.len() < 2 {
            log_sources.extend(list_top_sources(map, child, &relays));
        }
        get_spec(map, child).log_sources = log_sources;
    }
    if !relays.is_empty() {
        *parents = relays;
    }
}

/// The sources of a node without relays above it. The leader has the least spare CPU, so it is the last resort.
pub(crate) fn list_top_sources(map: &ClusterMap, node_id: NodeId, level_relays: &[NodeId]) -> Vec<LogSource> {
    let spec = &map.nodes[&node_id];
    let zone_rank = usize::from(map.machines[&spec.machine_id].zone);
    let has_spare = list_serving_nodes(map, Role::Sequencer).len() > SPARE_RANK + 1;
    let ranks = match spec.role {
        _ if !has_spare => [zone_rank, (zone_rank + 1) % REPLICA_COUNT],
        Role::Gateway if spec.machine_id.0 as usize % (SPARE_RANK + 1) == SPARE_RANK => {
            [SPARE_RANK, zone_rank]
        }
        Role::Relay(RelayTier::Feed) => [SPARE_RANK, zone_rank],
        _ => [zone_rank, SPARE_RANK],
    };
    // A relay that cannot reach a sequencer can still follow a peer.
    let is_peer = |peer: &NodeId| map.nodes[peer].role == spec.role && *peer != node_id;
    let peers = level_relays.iter().copied().filter(is_peer).take(REPLICA_COUNT - 1).map(LogSource::Relay);
    ranks.into_iter().map(LogSource::Follower).chain(peers).chain([LogSource::Leader]).collect()
}

/// An active proxy has no packets to spare, so occasional requests and failovers go to the standby proxies.
fn assign_request_targets(map: &mut ClusterMap) {
    let (standby, active): (Vec<_>, Vec<_>) = list_serving_nodes(map, Role::Proxy)
        .iter()
        .partition(|proxy| map.layout().standby_proxies.contains(proxy));
    let write_gateways = map.list_write_gateways();
    let feed_gateways =
        map.list_nodes(Role::Gateway).filter(|gateway| !write_gateways.contains(gateway)).collect();
    let replicas = map.nodes.iter().filter(|(_, spec)| matches!(spec.role, Role::Shard(_)));
    let replicas = replicas.map(|(&node_id, _)| node_id).collect();
    let occasional = if standby.is_empty() { &active } else { &standby };
    for (senders, preferred) in
        [(&write_gateways, &active), (&feed_gateways, occasional), (&replicas, occasional)]
    {
        let get_previous = |sender| map.nodes[&sender].request_targets.first().copied();
        let mut lists = ParentLists::new(map, senders, preferred, get_previous);
        lists.add_near_alternates(map, occasional);
        lists.add_distant_alternates(map, &active);
        lists.0.into_iter().for_each(|(sender, targets)| get_spec(map, sender).request_targets = targets);
    }
}
