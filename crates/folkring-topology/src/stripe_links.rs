//! The links of a cluster with stripes, derived from those that it would have without them.
//!
//! A node that would subscribe to a sequencer or a storage relay becomes a *consumer*, which merges the parts of all stripes.
//! The nodes below it keep their links. A running cluster switches its consumers one zone at a time.

use folkring_wire::map::{LogSource, ServiceState};
use folkring_wire::{ClusterMap, NodeId, Role};

use crate::links::{get_spec, list_top_sources};

/// Call it after the inline links are complete.
pub(crate) fn assign_stripe_links(map: &mut ClusterMap) {
    // A consumer subscribes to every stripe. The one in its `log_sources` also carries its reports.
    let mut stripe_ids = Vec::from_iter(map.list_stripes(ServiceState::Open));
    if stripe_ids.is_empty() {
        stripe_ids.extend(map.wide().stripes.keys());
    }
    let mut consumer_counts = vec![0; map.wide().striped_zone_count];
    for node_id in Vec::from_iter(map.nodes.keys().copied()) {
        let zone_index = usize::from(map.get_zone(node_id).expect("node_id is in the map"));
        let spec = &map.nodes[&node_id];
        let mut log_sources = spec.log_sources.clone();
        match (spec.role, consumer_counts.get_mut(zone_index)) {
            (Role::LogServer(_), _) => log_sources = list_top_sources(map, node_id, &[]),
            (Role::Sequencer | Role::STORAGE_RELAY, _) | (_, None) => continue,
            (role, Some(count))
                if is_inline_source(map, log_sources[0]) || matches!(role, Role::Cache(_)) =>
            {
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
