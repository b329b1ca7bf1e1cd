//! The result of `folkring cluster status`.
//!
//! The leader aggregates every node's health, so one request covers a cluster of any size. Without a
//! leader, the reachable sequencers say what they are waiting for, and the nodes are asked directly. Those of a
//! local cluster always are, which also shows a change that is younger than the last health report.

mod conversion;
mod diagnosis;
mod observation;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use folkring_protocol::map::REPLICA_COUNT;
use folkring_protocol::{ClusterMap, MachineId, NodeId, Role};
use serde::{Deserialize, Serialize};

pub use self::diagnosis::format_bytes;
pub(crate) use self::observation::Observation;
use self::observation::SequencerViews;
use crate::deployment::upgrade::{HOST_UPGRADE_STEPS, check_wire_versions};
use crate::directory::ClusterDirectory;
use crate::machine::{Machine, ProcessState};
use crate::operator::{Operator, find_leader};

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
    /// For the operator: conditions such as a missing quorum. Empty only if `state` is healthy.
    pub problems: Vec<String>,
    /// `None` in a status that came through a gateway.
    pub slots: Option<SlotStatus>,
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

impl ClusterStatus {
    pub fn list_nodes(&self) -> impl Iterator<Item = &NodeStatus> {
        self.machines.iter().flat_map(|machine| &machine.nodes)
    }

    pub fn has_leader(&self) -> bool {
        self.list_nodes().any(|node| node.is_leader)
    }

    /// Whether there is a leader and every node works. Other problems can remain, such as the different settings
    /// during a rolling restart; `state` covers those too.
    pub fn is_healthy(&self) -> bool {
        self.has_leader() && self.list_nodes().all(|node| node.healthy)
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

pub fn fetch_cluster_status(directory: &ClusterDirectory) -> Result<ClusterStatus> {
    let mut operator = Operator::open(directory)?;
    let (leader, mut views) = fetch_current_views(&mut operator)?;
    let map = operator.map();
    let is_silent = views.is_empty();
    let observation = match leader.filter(|_| !map.is_local).and_then(|leader| views.remove_entry(&leader)) {
        Some((leader, view)) => Observation::from_leader(leader, view),
        None => Observation::probe_nodes(&operator, views, None)?,
    };
    let mut status = observation.build_status(operator.config(), map);
    if !map.is_local {
        // After the missing leader, because only the first problems are printed.
        if is_silent {
            status.problems.insert(1, HOST_UPGRADE_STEPS.to_owned());
        }
    } else if let Err(error) = check_wire_versions(directory) {
        status.problems.insert(0, error.to_string());
        if is_silent {
            status.summary = "unknown (different versions)".to_owned();
            status.problems.truncate(1);
        }
    }
    status.token_file = directory.admin_token_file();
    for machine_status in &mut status.machines {
        let machine = directory.get_machine(MachineId(machine_status.machine_id));
        add_processes(machine_status, &machine);
        machine_status.directory = map.is_local.then_some(machine.data_directory);
    }
    Ok(status)
}

/// The leader with its view, or else the view of each sequencer that answers. Updates the operator's map.
fn fetch_current_views(operator: &mut Operator) -> Result<(Option<NodeId>, SequencerViews)> {
    loop {
        let mut views = operator.fetch_sequencer_views()?;
        let newest = views.iter().max_by_key(|(_, view)| view.map_version);
        let has_newer_map = match newest {
            Some((&sender, view)) => {
                view.map_version > operator.map().version && operator.fetch_map(vec![sender])?
            }
            None => operator.refresh_map()?,
        };
        let leader = find_leader(&views);
        if leader.is_some() || !has_newer_map {
            views.retain(|&sender, _| leader.is_none_or(|leader| leader == sender));
            return Ok((leader, views));
        }
    }
}

fn add_processes(status: &mut MachineStatus, machine: &Machine) {
    status.pid = machine.find_supervisor().map(|pid| pid.as_raw_pid() as u32);
    let mut processes = machine.read_processes();
    for node in &mut status.nodes {
        let ProcessState { pid, failure_count, last_error } =
            processes.remove(&NodeId(node.node_id)).unwrap_or_default();
        // Every report has counters.
        if let Some(error) = last_error.as_ref().filter(|_| node.counters.is_empty()) {
            node.detail += &format!("; {error}");
        }
        (node.pid, node.failure_count, node.last_error) = (pid, failure_count, last_error);
    }
}
