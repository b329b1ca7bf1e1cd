//! Keeps open the connections that only a failover uses.
//!
//! A handshake takes three round trips, and a tunnelled network can delay the first packet on an idle path for seconds.

use std::collections::BTreeSet;
use std::time::Duration;

use folkring_wire::map::{LogSource, NodeSpec};
use folkring_wire::{ClusterMap, NodeId, Role};

pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

/// The nodes to which `node_id`, which has `spec`, turns after a failure of another node.
pub fn list_standby_peers(map: &ClusterMap, node_id: NodeId, spec: &NodeSpec) -> BTreeSet<NodeId> {
    let mut peers: BTreeSet<_> = spec.log_sources.iter().filter_map(|source| source.as_relay()).collect();
    if matches!(spec.role, Role::Proxy | Role::Sequencer | Role::STORAGE_RELAY)
        || spec.log_sources.contains(&LogSource::Leader)
    {
        peers.extend(map.list_nodes(Role::Sequencer).filter(|&sequencer| sequencer != node_id));
    }
    if spec.role == Role::Proxy || map.is_stripe_consumer(node_id) {
        peers.extend(map.wide().stripes.values().flat_map(|stripe| stripe.servers));
    }
    if spec.role == Role::Proxy {
        let replicas = map.shards.iter().flat_map(|shard| shard.replicas);
        peers.extend(replicas.map(|replica| map.get_validation_hop(node_id, replica)));
        let partition_ids = map.wide().partitions.keys();
        peers.extend(partition_ids.flat_map(|&partition_id| map.list_caches(node_id, partition_id)));
    }
    peers
}
