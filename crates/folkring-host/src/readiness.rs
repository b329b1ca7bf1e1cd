//! Whether a machine counts again, so that another one may be restarted or replaced.
//!
//! A gateway serves a moment after its start, although the sequencer and the replicas beside it may still be empty. So a
//! machine is *ready* only if each node that the newest map assigns to it answers, has caught up, and is not stopping. The
//! nodes are asked directly, because the leader's reports can be those of their previous processes.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use folkring_wire::{ClusterMap, MachineId, NodeId};
use serde::{Deserialize, Serialize};

use crate::machine::Machine;
use crate::operator::Operator;

/// A node's reply to [`crate::operator::Envelope::GetReadiness`].
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct NodeReadiness {
    /// Differs for every start of the node's supervisor.
    pub supervisor_id: u64,
    pub map_version: u64,
    /// The nodes of this machine in the map with `map_version`.
    pub machine_nodes: Vec<NodeId>,
    /// `None` if the node is ready.
    pub problem: Option<String>,
}

/// The replies of one machine's nodes.
#[derive(Clone, Debug, Default)]
pub struct MachineReadiness {
    pub replies: BTreeMap<NodeId, NodeReadiness>,
}

impl MachineReadiness {
    /// Returns why the machine is not ready. A machine with an empty disk starts from the bundle's map, so only the
    /// replies tell which nodes it must run.
    pub fn find_problem(&self, map: &ClusterMap) -> Option<String> {
        self.find_node_problem(map, |_| true)
    }

    /// Like [`Self::find_problem`], but ignores the nodes that are joining. Nothing depends on them yet, and in a large cluster
    /// the controller nearly always moves some node.
    pub fn find_serving_problem(&self, map: &ClusterMap) -> Option<String> {
        self.find_node_problem(map, |node_id| !map.joining_nodes.contains_key(node_id))
    }

    fn find_node_problem(&self, map: &ClusterMap, is_required: impl Fn(&NodeId) -> bool) -> Option<String> {
        let Some(newest) = self.replies.values().max_by_key(|reply| reply.map_version) else {
            return Some("no node answers".to_owned());
        };
        let describe_node = |node_id: &NodeId| {
            let problem =
                self.replies.get(node_id).map_or(Some("no answer"), |reply| reply.problem.as_deref())?;
            let job = if map.nodes.contains_key(node_id) { map.describe_job(*node_id) } else { "node" };
            Some(format!("{job} {node_id}: {problem}"))
        };
        match newest.machine_nodes.is_empty() {
            true => Some("the cluster map assigns no node to it".to_owned()),
            false => newest.machine_nodes.iter().filter(|id| is_required(id)).find_map(describe_node),
        }
    }
}

/// Asks every node of `machine_ids` at the same time.
pub fn fetch_readiness(
    operator: &Operator,
    machine_ids: impl IntoIterator<Item = MachineId>,
) -> Result<BTreeMap<MachineId, MachineReadiness>> {
    let mut machines =
        BTreeMap::from_iter(machine_ids.into_iter().map(|id| (id, MachineReadiness::default())));
    let nodes = &operator.map().nodes;
    let recipients = nodes.iter().filter(|(_, spec)| machines.contains_key(&spec.machine_id));
    for (node_id, reply) in
        operator.fetch_readiness(Vec::from_iter(recipients.map(|(&node_id, _)| node_id)))?
    {
        let machine = nodes.get(&node_id).and_then(|spec| machines.get_mut(&spec.machine_id));
        machine.map(|machine| machine.replies.insert(node_id, reply));
    }
    Ok(machines)
}

/// Returns why `machine`, on which this process runs, is not ready.
pub fn probe_own_machine(machine: &Machine, map: Arc<ClusterMap>) -> Result<Option<String>> {
    let operator = Operator::for_own_machine(machine, map)?;
    Ok(fetch_readiness(&operator, [machine.machine_id])?[&machine.machine_id].find_problem(operator.map()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_problem(replies: &[(u32, u64, &[u32], Option<&str>)]) -> Option<String> {
        let replies = replies.iter().map(|&(node_id, map_version, machine_nodes, problem)| {
            let machine_nodes = machine_nodes.iter().copied().map(NodeId).collect();
            let problem = problem.map(str::to_owned);
            (NodeId(node_id), NodeReadiness { supervisor_id: 1, map_version, machine_nodes, problem })
        });
        MachineReadiness { replies: replies.collect() }.find_problem(&ClusterMap::default())
    }

    #[test]
    fn only_a_probe_waits_for_a_joining_node() {
        let machine_nodes = vec![NodeId(1), NodeId(2)];
        let reply = NodeReadiness { supervisor_id: 1, map_version: 1, machine_nodes, problem: None };
        let machine = MachineReadiness { replies: [(NodeId(1), reply)].into() };
        let map = ClusterMap { joining_nodes: [(NodeId(2), None)].into(), ..ClusterMap::default() };
        assert_eq!(machine.find_problem(&map).unwrap(), "node 2: no answer");
        assert_eq!(machine.find_serving_problem(&map), None);
        assert!(machine.find_serving_problem(&ClusterMap::default()).is_some());
    }

    #[test]
    fn machine_needs_exactly_the_nodes_of_the_newest_map() {
        assert_eq!(find_problem(&[]).unwrap(), "no node answers");
        assert_eq!(
            find_problem(&[(1, 1, &[1], None), (2, 5, &[1, 2, 3], None)]).unwrap(),
            "node 3: no answer"
        );
        assert_eq!(find_problem(&[(1, 5, &[1], None), (2, 1, &[1, 2], Some("copying"))]), None);
        assert_eq!(
            find_problem(&[(1, 5, &[1, 2], None), (2, 5, &[1, 2], Some("copying"))]).unwrap(),
            "node 2: copying"
        );
        assert_eq!(find_problem(&[(1, 5, &[], None)]).unwrap(), "the cluster map assigns no node to it");
    }
}
