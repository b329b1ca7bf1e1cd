//! The explicit first start of a machine.
//!
//! A sequencer with an empty disk is either new or has lost its votes and its log. Only the operator knows
//! which, so founding a cluster is a command that runs once and exits. A flag on the supervisor would stay
//! in a service file, and a marker in the bundle would be copied again to a replacement disk. [`crate::bootstrap`] is
//! the alternative for manifests.
//!
//! If the command runs on a replacement disk while no other sequencer answers, the sequencer resumes its old
//! Raft id with an empty log. That is a rollback to the first start, which the old-disk rule covers.

use anyhow::Result;
use folkring_book::Revision;
use folkring_host::bundle::SavedMap;
use folkring_host::machine::Machine;
use folkring_host::operator::Operator;
use folkring_wire::{ClusterMap, NodeId, Role};
use rand::seq::IteratorRandom;

/// Replicas besides the sequencers that are asked for their state, in case that no sequencer has kept its disk.
const REPLICA_SAMPLE_SIZE: usize = 8;

/// Lets the sequencer of `machine`, if it has one, found the cluster. Returns false and changes nothing if
/// the machine has run before or a reachable sequencer shows that the cluster already has state.
pub fn initialize_machine(machine: &Machine) -> Result<bool> {
    let map = machine.read_map()?.map;
    machine.check_membership(&map)?;
    if has_machine_started(machine, &map) {
        return Ok(false);
    }
    if machine.list_nodes(&map).any(|(_, role)| matches!(role, Role::Sequencer | Role::Shard(_))) {
        let operator = Operator::new(&machine.bundle, map.clone())?.with_long_timeout();
        if has_node_with_state(&operator, map.list_nodes(Role::Sequencer))? {
            return Ok(false);
        }
    }
    machine.mark_first_start(&map)?;
    Ok(true)
}

/// Also true if `map` shows that the cluster has run.
pub(crate) fn has_machine_started(machine: &Machine, map: &ClusterMap) -> bool {
    map.version > 1 || SavedMap::read(&machine.data_directory).is_ok() || machine.log_directory().exists()
}

/// Whether a reachable node shows that the cluster has, or has had, a leader.
pub(crate) fn has_cluster_started(operator: Operator) -> Result<bool> {
    let map = operator.map();
    let replicas =
        map.shards.iter().flat_map(|shard| shard.replicas).sample(&mut rand::rng(), REPLICA_SAMPLE_SIZE);
    Ok(map.version > 1
        || has_node_with_state(&operator, map.list_nodes(Role::Sequencer).chain(replicas))?
        || operator.fetch_sequencer_views()?.values().any(|view| view.leader.is_some()))
}

fn has_node_with_state(operator: &Operator, nodes: impl Iterator<Item = NodeId>) -> Result<bool> {
    let first_revision = Revision::from_epoch(operator.map().epoch);
    let reports = operator.fetch_reports(nodes)?;
    Ok(reports
        .values()
        .any(|report| report.status.role.revision > first_revision || report.status.map_version > 1))
}
