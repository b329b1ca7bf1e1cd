//! Decides which gateways take writes and which proxies are on standby.
//!
//! Both jobs are only entries in the map, so a node that fails gives its job to a spare with one map change and
//! without a new process. All other nodes keep theirs.

use std::collections::{BTreeMap, BTreeSet};

use folkring_wire::map::REPLICA_COUNT;
use folkring_wire::{ClusterMap, NodeId, Role};

use crate::RoleCounts;

/// What is known about a node, from the best to the worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    /// It has been healthy and prompt for a while. Only such a spare takes a job merely to even out the zones.
    #[default]
    Proven,
    Healthy,
    /// It has not had the time to report to this leader.
    Unknown,
    /// It gives up its job if a spare is in a better condition.
    Impaired,
}

/// How well a node would do a job. The best one is the least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fitness {
    pub condition: Condition,
    pub delay: std::time::Duration,
}

/// Unless `evens_zones` is set, only an impaired node gives up its job. Call [`crate::assign_links`] afterwards.
pub fn assign_jobs(
    map: &mut ClusterMap,
    counts: &RoleCounts,
    evens_zones: bool,
    get_fitness: impl Fn(NodeId) -> Fitness,
) {
    let gateways: Vec<_> = map.list_nodes(Role::Gateway).collect();
    let write_gateways = select_nodes(
        map,
        &map.layout().write_gateways,
        &gateways,
        counts.write_gateway_count,
        evens_zones,
        &get_fitness,
    );

    // A joining proxy is on standby, so that it gets no write gateway before it has caught up.
    let proxies: Vec<_> =
        map.list_nodes(Role::Proxy).filter(|proxy| !map.joining_nodes.contains_key(proxy)).collect();
    let mut active = proxies.clone();
    active.retain(|proxy| !map.layout().standby_proxies.contains(proxy));
    let active = select_nodes(map, &active, &proxies, counts.active_proxy_count, evens_zones, &get_fitness);
    let standby_proxies = map.list_nodes(Role::Proxy).filter(|proxy| !active.contains(proxy)).collect();

    let layout = &mut map.extension.layout;
    (layout.write_gateways, layout.standby_proxies) = (write_gateways, standby_proxies);
}

/// Selects `count` of `candidates`, evenly from the zones. A node of `previous` keeps its index, unless it is impaired
/// or its zone has more than its share, and a proven spare would improve on that.
fn select_nodes(
    map: &ClusterMap,
    previous: &[NodeId],
    candidates: &[NodeId],
    count: usize,
    evens_zones: bool,
    get_fitness: impl Fn(NodeId) -> Fitness,
) -> Vec<NodeId> {
    let mut spares: BTreeSet<_> = candidates.iter().copied().collect();
    let mut selected: Vec<_> = (0..count.min(candidates.len()))
        .map(|index| previous.get(index).copied().filter(|node_id| spares.remove(node_id)))
        .collect();
    let (mut zone_counts, mut machine_node_counts) =
        (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
    selected
        .iter()
        .flatten()
        .for_each(|&node_id| *zone_counts.entry(map.get_zone(node_id)).or_default() += 1);
    map.nodes.values().for_each(|spec| *machine_node_counts.entry(spec.machine_id).or_default() += 1);
    // Vacancies come first, because they make the zones look uneven.
    let mut indexes = Vec::from_iter(0..selected.len());
    indexes.sort_by_key(|&index| selected[index].is_some());
    for index in indexes {
        let holder = selected[index];
        if let Some(holder) = holder {
            let is_retired = map.retired_machines.contains_key(&map.nodes[&holder].machine_id);
            // Comparing it with every spare would take most of a run on 1,000 machines.
            let is_zone_even = || {
                let zone_count = zone_counts[&map.get_zone(holder)];
                (0..REPLICA_COUNT as u8)
                    .all(|zone| zone_count <= 1 + zone_counts.get(&Some(zone)).unwrap_or(&0))
            };
            if !is_retired
                && get_fitness(holder).condition != Condition::Impaired
                && (!evens_zones || is_zone_even())
            {
                continue;
            }
            spares.insert(holder);
            *zone_counts.entry(map.get_zone(holder)).or_default() -= 1;
        }
        let best = spares.iter().copied().min_by_key(|&node_id| {
            let (fitness, machine_id) = (get_fitness(node_id), map.nodes[&node_id].machine_id);
            let is_change = Some(node_id) != holder;
            let condition = match fitness.condition {
                _ if map.retired_machines.contains_key(&machine_id) => Condition::Impaired,
                Condition::Healthy | Condition::Unknown if !is_change => Condition::Proven,
                condition => condition,
            };
            let zone_count = zone_counts.get(&map.get_zone(node_id)).copied().unwrap_or(0);
            (
                condition,
                is_change && (condition == Condition::Impaired || !evens_zones),
                zone_count,
                is_change,
                holder.is_some_and(|holder| map.get_zone(holder) != map.get_zone(node_id)),
                machine_node_counts[&machine_id],
                fitness,
            )
        });
        let best = best.expect("selected is no longer than candidates");
        spares.remove(&best);
        *zone_counts.entry(map.get_zone(best)).or_default() += 1;
        selected[index] = Some(best);
    }
    selected.into_iter().flatten().collect()
}
