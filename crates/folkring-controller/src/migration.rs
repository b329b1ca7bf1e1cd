//! Converts a map of storage format 2, whose roles followed from the number of machines, to one with a plan.
//!
//! The other steps of the controller then reach the planned counts, as they do after any change of the plan.

use folkring_topology::assign_links;
use folkring_wire::map::{Load, REPLICA_COUNT, RelayTier};
use folkring_wire::{ClusterMap, Role};

/// The sizing rule that was documented for such maps.
const REQUESTS_PER_S_PER_GROUP: u64 = 30_000;

/// Changes no other map.
pub(crate) fn migrate_map(map: &mut ClusterMap) {
    if map.layout().storage_group_count > 0 {
        return;
    }
    let group_count = (map.list_nodes(Role::MachineLog).count() / REPLICA_COUNT).max(1);
    let layout = &mut map.extension.layout;
    layout.storage_group_count = group_count;
    layout.plan.load.requests_per_s =
        (group_count as u64 * REQUESTS_PER_S_PER_GROUP).max(Load::SCALE_ONE.requests_per_s);
    map.nodes.retain(|_, spec| {
        if spec.role.forwards_log() {
            spec.request_targets.clear();
        }
        !matches!(spec.role, Role::Relay(tier) if !matches!(tier, RelayTier::Zone | RelayTier::Feed))
    });
    map.joining_nodes.retain(|node_id, _| map.nodes.contains_key(node_id));
    assign_links(map);
}
