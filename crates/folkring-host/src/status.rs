//! A cluster's status, which the command line and the gateways both build from the answers of sequencers and nodes.

mod conversion;
mod diagnosis;
mod observation;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::PathBuf;

use folkring_api::v1;
use folkring_wire::map::REPLICA_COUNT;
use folkring_wire::status::SHARD_MINORITY_CONDITION;
use folkring_wire::{ClusterMap, Role};
use serde::{Deserialize, Serialize};

pub use self::conversion::describe_controls;
pub use self::diagnosis::format_bytes;
pub use self::observation::{Observation, SequencerViews};

const MAX_LISTED_CONTROL_COUNT: usize = 100;

#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ClusterState {
    /// There is no problem.
    Healthy,
    /// There is a problem, but the leader accepts all writes.
    Degraded,
    /// The leader refuses writes to at least one shard.
    RefusingWrites,
    /// There is no leader.
    #[default]
    Unavailable,
}

impl ClusterState {
    pub const ALL: [Self; 4] = [Self::Healthy, Self::Degraded, Self::RefusingWrites, Self::Unavailable];

    pub fn as_str(self) -> &'static str {
        ["healthy", "degraded", "refusing_writes", "unavailable"][self as usize]
    }
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct ClusterStatus {
    pub state: ClusterState,
    /// The state and its causes in a few words.
    pub summary: String,
    pub endpoints: Vec<String>,
    pub token_file: PathBuf,
    /// The commit revision, or 0 if no sequencer answered.
    pub revision: u64,
    pub map_version: u64,
    /// Selects the formats and the rules. It is 0 in the status of release 0.2.0.
    pub cluster_version: u32,
    /// The version to which `cluster finalize-upgrade` is raising it.
    pub finalizing_cluster_version: Option<u32>,
    /// For the operator: conditions such as a missing quorum. Empty only if `state` is healthy.
    pub problems: Vec<String>,
    /// `None` in a status that came through a gateway.
    pub slots: Option<SlotStatus>,
    /// With the first `MAX_LISTED_CONTROL_COUNT` members and subjects.
    pub controls: Option<v1::Controls>,
    pub layout: Option<v1::LayoutStatus>,
    pub machines: Vec<MachineStatus>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct SlotStatus {
    /// Indexed by shard id. A moving slot counts for its source.
    pub slot_counts: Vec<usize>,
    pub moving_slot_count: usize,
}

impl From<&ClusterMap> for SlotStatus {
    fn from(map: &ClusterMap) -> Self {
        let mut slot_counts = vec![0; map.shards.len()];
        map.slot_owners.iter().for_each(|shard_id| slot_counts[shard_id.index()] += 1);
        Self { slot_counts, moving_slot_count: map.slot_moves.len() }
    }
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct MachineStatus {
    pub machine_id: u32,
    pub host: String,
    pub failure_domain: String,
    /// Each shard has one replica in each of the three zones.
    pub zone: u8,
    /// The supervisor, if it runs from the cluster's directory.
    pub pid: Option<u32>,
    /// The data directory, in a local cluster.
    pub directory: Option<PathBuf>,
    /// This and the measurements are `None` if no node of the machine has reported.
    pub version: Option<String>,
    /// The newest cluster version that its release supports.
    pub max_cluster_version: Option<u32>,
    pub disk_free_bytes: Option<u64>,
    /// Also `None` without measurable growth.
    pub disk_full_in_s: Option<u64>,
    pub cpu_load_percent: Option<u32>,
    pub nodes: Vec<NodeStatus>,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct NodeStatus {
    pub node_id: u32,
    pub role: String,
    /// What the node does, more precisely than `role`.
    pub job: String,
    pub pid: Option<u32>,
    pub shard_id: Option<u32>,
    pub stripe_id: Option<u32>,
    pub partition_id: Option<u32>,
    pub is_leader: bool,
    pub healthy: bool,
    /// The cluster has no leader and is too large for every node to be asked.
    pub is_health_unknown: bool,
    pub revision: u64,
    /// Why the node is not healthy.
    pub detail: String,
    /// Consecutive exits of the node's process, and the reason for the last one.
    pub failure_count: u32,
    pub last_error: Option<String>,
    pub counters: BTreeMap<String, u64>,
}

const NO_REPORT_DETAIL: &str = "no report";

impl NodeStatus {
    pub fn record_exit(&mut self, failure_count: u32, reason: String) {
        if self.detail.starts_with(NO_REPORT_DETAIL) {
            self.detail = format!("{NO_REPORT_DETAIL}; {reason}");
        }
        (self.failure_count, self.last_error) = (failure_count, Some(reason));
    }
}

impl ClusterStatus {
    pub fn list_nodes(&self) -> impl Iterator<Item = &NodeStatus> {
        self.machines.iter().flat_map(|machine| &machine.nodes)
    }

    pub fn has_leader(&self) -> bool {
        self.list_nodes().any(|node| node.is_leader)
    }

    /// Whether there is a leader and every node works. Nodes that are asked directly can be ahead of their reports, so the
    /// leader must also have stopped describing a shard by its replicas' startup. Other problems can remain, such as the different settings
    /// during a rolling restart; `state` covers those too.
    pub fn is_healthy(&self) -> bool {
        self.has_leader()
            && self.list_nodes().all(|node| node.healthy)
            && !self.problems.iter().any(|problem| problem.contains(SHARD_MINORITY_CONDITION))
    }

    /// Whether every gateway serves requests for every shard.
    pub fn is_serving(&self) -> bool {
        let mut healthy_replica_counts = BTreeMap::<u32, usize>::new();
        for (shard_id, node) in self.list_nodes().filter_map(|node| Some((node.shard_id?, node))) {
            *healthy_replica_counts.entry(shard_id).or_default() += usize::from(node.healthy);
        }
        self.has_leader()
            && self.list_nodes().all(|node| node.healthy || node.role != Role::Gateway.as_str())
            && healthy_replica_counts.values().all(|&count| count > REPLICA_COUNT / 2)
    }

    /// The cluster's problems, followed by one line for each unhealthy node, at most `max_line_count` lines.
    pub fn describe_problems(&self, max_line_count: usize) -> String {
        let mut lines = self.problems.clone();
        for machine in &self.machines {
            for NodeStatus { role, node_id, detail, .. } in
                machine.nodes.iter().filter(|node| !node.healthy && !node.is_health_unknown)
            {
                lines.push(format!("{role} {node_id} on machine {}: {detail}", machine.machine_id));
            }
        }
        if lines.len() > max_line_count {
            let omitted_count = lines.split_off(max_line_count - 1).len();
            lines.push(format!("and {omitted_count} more"));
        }
        lines.join("\n")
    }
}
