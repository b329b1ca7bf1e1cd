//! Moves relays and proxies away from machines whose hypervisor withholds their core.
//!
//! Many requests pass through each of these nodes, and they have no state to copy. A slow shard replica or gateway
//! stays: majorities, hedging and clients already avoid it. See `journal/batch-ticks.md`.

use std::cmp::Reverse;

use crate::Role;
use crate::topology::Sharing;
use crate::topology::placement::{Placement, STORAGE_RELAY};

/// Contention is judged only this often, since every map change costs each machine some work.
pub(super) const CHECK_INTERVAL: std::time::Duration = std::time::Duration::from_secs(20);
const MIN_CONTENTION_PERCENT: u8 = 20;
const MIN_IMPROVEMENT_FACTOR: u8 = 3;
/// Each move ends a gateway, whose clients must reconnect.
const MACHINES_PER_MOVE: usize = 100;

/// Whether a change from the first contention to the second is worth its disturbance.
pub(in crate::sequencer) fn is_move_worthwhile(current_percent: u8, new_percent: u8) -> bool {
    current_percent >= MIN_CONTENTION_PERCENT && new_percent <= current_percent / MIN_IMPROVEMENT_FACTOR
}

pub(super) fn leave_contended_machines(placement: &mut Placement) {
    let map = &*placement.map;
    if placement.counts.sharing == Sharing::Full || !map.joining_nodes.is_empty() {
        return;
    }
    let is_stateless = |role| matches!(role, Role::Proxy | Role::Relay(_)) && role != STORAGE_RELAY;
    let mut nodes: Vec<_> = (map.nodes.iter())
        .filter(|(_, spec)| is_stateless(spec.role))
        .map(|(&node_id, spec)| (node_id, spec.role, spec.machine_id))
        .collect();
    nodes.sort_by_key(|&(_, _, source)| Reverse(placement.get_contention(source)));
    nodes.truncate(map.machines.len().div_ceil(MACHINES_PER_MOVE));
    for (node_id, role, source) in nodes {
        if let Some(host) = placement.select_host(role, Some(node_id))
            && placement.hosts[&host].is_empty()
            && is_move_worthwhile(placement.get_contention(source), placement.get_contention(host))
        {
            placement.add_joining_node(host, role, Some(node_id));
        }
    }
}
