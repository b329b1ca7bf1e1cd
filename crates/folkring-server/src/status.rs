//! The result of `folkring cluster status`.
//!
//! The leader aggregates every node's health, so one request covers a cluster of any size. Without a
//! leader, the reachable sequencers say what they are waiting for. The nodes of a local cluster are asked
//! directly, which also shows a change that is younger than the last health report.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use folkring_protocol::map::{NodeSpec, REPLICA_COUNT};
use folkring_protocol::{ClusterMap, NodeId, Role, status as protocol};
use serde::{Deserialize, Serialize};

use crate::addresses::list_endpoints;
use crate::directory::ClusterDirectory;
use crate::machine::ProcessState;
use crate::operator::{Operator, find_leader};

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct ClusterStatus {
    pub endpoints: Vec<String>,
    pub token_file: PathBuf,
    /// The commit revision, or 0 if no sequencer answered.
    pub revision: u64,
    pub map_version: u64,
    /// For the operator: conditions such as a missing quorum.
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
    pub nodes: Vec<NodeStatus>,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct NodeStatus {
    pub node_id: u32,
    pub role: String,
    pub pid: Option<u32>,
    pub shard_id: Option<u32>,
    pub is_leader: bool,
    pub healthy: bool,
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
            for NodeStatus { role, node_id, detail, .. } in machine.nodes.iter().filter(|node| !node.healthy)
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
    let (leader, views) = fetch_current_views(&mut operator)?;
    let map = operator.map();
    let mut reports: BTreeMap<NodeId, protocol::NodeStatus> = if map.is_local || leader.is_none() {
        let recipients = map.nodes.keys().filter(|node_id| map.is_local || views.contains_key(node_id));
        let reports = operator.fetch_reports(recipients.copied())?;
        reports.into_iter().map(|(node_id, report)| (node_id, report.status)).collect()
    } else {
        views
            .values()
            .flat_map(|view| &view.nodes)
            .map(|health| (health.node_id, health.decode_status()))
            .collect()
    };
    let machines = map.machines.iter().map(|(&machine_id, spec)| {
        let machine = directory.get_machine(machine_id);
        let mut processes = machine.read_processes();
        let nodes = machine.list_nodes(map).map(|(node_id, _)| NodeStatus {
            is_leader: leader == Some(node_id),
            ..summarize_node(
                node_id,
                &map.nodes[&node_id],
                processes.remove(&node_id),
                reports.remove(&node_id),
            )
        });
        MachineStatus {
            machine_id: machine_id.0,
            host: spec.address.host.clone(),
            failure_domain: spec.address.failure_domain.clone(),
            zone: spec.zone,
            nodes: nodes.collect(),
            pid: machine.find_supervisor().map(|pid| pid.as_raw_pid() as u32),
            directory: map.is_local.then_some(machine.data_directory),
        }
    });
    Ok(ClusterStatus {
        endpoints: list_endpoints(operator.config(), map),
        token_file: directory.admin_token_file(),
        revision: views.values().map(|view| view.revision.0).max().unwrap_or(0),
        map_version: map.version,
        problems: list_problems(map, leader, &views),
        slots: Some(map.as_ref().into()),
        machines: machines.collect(),
    })
}

type SequencerViews = BTreeMap<NodeId, protocol::ClusterStatus>;

fn list_problems(map: &ClusterMap, leader: Option<NodeId>, views: &SequencerViews) -> Vec<String> {
    let mut problems: Vec<String> = views.values().flat_map(|view| view.problems.clone()).collect();
    problems.sort();
    problems.dedup();
    if leader.is_none() {
        let sequencer_count = map.list_nodes(Role::Sequencer).count();
        problems.insert(0, format!("no leader: {} of {sequencer_count} sequencers answered", views.len()));
        if !map.is_local && !views.is_empty() && views.values().all(|view| view.revision.0 == 0) {
            problems.push(
                "a new cluster needs `folkring machine --initialize` before each host's first start".into(),
            );
        }
    }
    problems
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

fn summarize_node(
    node_id: NodeId,
    spec: &NodeSpec,
    process: Option<ProcessState>,
    report: Option<protocol::NodeStatus>,
) -> NodeStatus {
    let ProcessState { pid, failure_count, last_error } = process.unwrap_or_default();
    let (status, counters) = report.map(|report| (report.role, report.counters)).unwrap_or_else(|| {
        let detail =
            last_error.as_ref().map_or("no report".to_owned(), |error| format!("no report; {error}"));
        (protocol::RoleStatus { detail, ..Default::default() }, Vec::new())
    });
    NodeStatus {
        node_id: node_id.0,
        role: spec.role.as_str().to_owned(),
        pid,
        shard_id: if let Role::Shard(shard_id) = spec.role { Some(shard_id.0.into()) } else { None },
        is_leader: status.is_leader,
        healthy: status.is_healthy,
        revision: status.revision.0,
        detail: status.detail,
        failure_count,
        last_error,
        counters: counters.into_iter().map(|(name, value)| (name.into(), value)).collect(),
    }
}
