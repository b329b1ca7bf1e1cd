//! The links of a cluster with stripes, derived from those that it would have without them.
//!
//! A node that would subscribe to a sequencer or a storage relay becomes a *consumer*, which merges the parts of all stripes.
//! The nodes below it keep their links. A running cluster switches its consumers one zone at a time.

use folkring_wire::map::{LogSource, ServiceState, StripeId};
use folkring_wire::{ClusterMap, NodeId, Role};

use crate::links::{get_spec, list_top_sources};

/// The log servers of one zone that merge the reports of its consumers. Each costs the leader a message per tick, and waits
/// up to half a tick for the slowest of its machine logs.
const COLLECTOR_COUNT: usize = 2;

/// The stripes whose servers in the zone are collectors. A carrier has more packets than its peers, so it comes last.
fn select_collectors(map: &ClusterMap, zone_index: usize) -> Vec<StripeId> {
    let mut stripe_ids = Vec::from_iter(map.list_stripes(ServiceState::Open));
    if stripe_ids.is_empty() {
        stripe_ids.extend(map.wide().stripes.keys());
    }
    stripe_ids
        .sort_by_key(|&stripe_id| map.get_zone(map.list_carriers(stripe_id)[0]) == Some(zone_index as u8));
    stripe_ids.truncate(COLLECTOR_COUNT);
    stripe_ids
}

/// Call it after the inline links are complete.
pub(crate) fn assign_stripe_links(map: &mut ClusterMap) {
    // A consumer subscribes to every stripe. The one in its `log_sources` also carries its reports. Machine logs are counted
    // apart from other consumers.
    let zone_indexes = 0..map.wide().striped_zone_count;
    let mut zones =
        Vec::from_iter(zone_indexes.map(|zone_index| (select_collectors(map, zone_index), [0; 2])));
    for node_id in Vec::from_iter(map.nodes.keys().copied()) {
        let zone_index = usize::from(map.get_zone(node_id).expect("node_id is in the map"));
        let spec = &map.nodes[&node_id];
        let mut log_sources = spec.log_sources.clone();
        match (spec.role, zones.get_mut(zone_index)) {
            (Role::LogServer(_), _) => log_sources = list_top_sources(map, node_id, &[]),
            (Role::Sequencer | Role::STORAGE_RELAY, _) | (_, None) => continue,
            (role, Some((stripe_ids, counts)))
                if is_inline_source(map, log_sources[0]) || matches!(role, Role::Cache(_)) =>
            {
                let count = &mut counts[usize::from(role == Role::MachineLog)];
                let servers = map.list_stripe_sources(node_id, stripe_ids[*count % stripe_ids.len()]);
                log_sources = servers.into_iter().map(LogSource::Relay).collect();
                *count += 1;
            }
            _ => log_sources.retain(|&source| !is_inline_source(map, source)),
        }
        get_spec(map, node_id).log_sources = log_sources;
    }
}

/// Whether the source cannot serve the transactions of an entry that only names bodies.
fn is_inline_source(map: &ClusterMap, source: LogSource) -> bool {
    source.as_relay().is_none_or(|relay: NodeId| map.nodes[&relay].role == Role::STORAGE_RELAY)
}
