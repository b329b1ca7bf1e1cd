//! Builds a [`ClusterStatus`] from what the sequencers and nodes have answered.

use std::collections::{BTreeMap, BTreeSet};

use folkring_wire::map::NodeSpec;
use folkring_wire::{ClusterMap, MachineId, NodeId, Role, status as protocol};

use super::diagnosis::{MachineReports, add_machine_names, list_differences, list_problems};
use super::{ClusterState, ClusterStatus, MachineStatus, NO_REPORT_DETAIL, NodeStatus};
use crate::addresses::list_endpoints;
use crate::bundle::ClusterConfig;
use crate::operator::{Operator, find_leader};

/// Without a leader, every node of a cluster of up to this many machines is asked directly.
const MAX_PROBED_MACHINE_COUNT: usize = 32;

pub type SequencerViews = BTreeMap<NodeId, protocol::ClusterStatus>;

pub struct Observation {
    /// Only the leader's, if there is one.
    pub(super) views: SequencerViews,
    pub(super) reports: BTreeMap<NodeId, protocol::NodeStatus>,
    /// Nodes that were not asked, so their silence means nothing.
    pub(super) unknown_nodes: BTreeSet<NodeId>,
}

impl Observation {
    pub fn from_leader(leader: NodeId, view: protocol::ClusterStatus) -> Self {
        let reports = view.nodes.iter().map(|health| (health.node_id, health.decode_status())).collect();
        Self { views: [(leader, view)].into(), reports, unknown_nodes: BTreeSet::new() }
    }

    /// Asks the sequencers and the nodes directly, at the same time. In a large cluster of several hosts, it asks only those on `own_machine` and on the
    /// sequencers' machines.
    pub fn probe_nodes(operator: &Operator, own_machine: Option<MachineId>) -> anyhow::Result<Self> {
        let map = operator.map();
        let sequencer_machines =
            map.list_nodes(Role::Sequencer).map(|node_id| map.nodes[&node_id].machine_id);
        let required_machines = BTreeSet::from_iter(sequencer_machines.chain(own_machine));
        let is_small = map.is_local || map.machines.len() <= MAX_PROBED_MACHINE_COUNT;
        let (recipients, unknown_nodes): (BTreeSet<NodeId>, _) = (map.nodes.keys())
            .partition(|node_id| is_small || required_machines.contains(&map.nodes[node_id].machine_id));
        let (views, reports) = std::thread::scope(|scope| {
            let views = scope.spawn(|| operator.fetch_sequencer_views());
            let reports = operator.fetch_reports(recipients);
            (views.join().expect("fetch_sequencer_views returns a panic as an error"), reports)
        });
        let mut views = views?;
        let leader = find_leader(&views);
        if let Some((leader, view)) = leader.filter(|_| !is_small).and_then(|id| views.remove_entry(&id)) {
            return Ok(Self::from_leader(leader, view));
        }
        views.retain(|&sender, _| leader.is_none_or(|leader| leader == sender));
        let reports = reports?.into_iter().map(|(node_id, report)| (node_id, report.status)).collect();
        Ok(Self { views, reports, unknown_nodes })
    }

    /// Leaves empty what only the cluster's directory knows: paths and process ids.
    pub fn build_status(mut self, config: &ClusterConfig, map: &ClusterMap) -> ClusterStatus {
        let leader = find_leader(&self.views);
        let reports = self.reports.values().filter_map(|status| status.machine.as_ref());
        let all_exits = reports.flat_map(|report| report.node_exits.clone()).collect();
        let differences = list_differences(map, &self.reports);
        let machine_reports = self.take_machine_reports(map);
        let machines = self.build_machines(map, leader, &machine_reports, &all_exits);
        let mut problems = self.list_sequencer_problems(map, leader);
        let mut causes = Vec::from_iter(leader.is_none().then_some("no leader"));
        for (cause, descriptions) in
            list_problems(map, &machines, &machine_reports).into_iter().chain(differences)
        {
            causes.extend((!descriptions.is_empty()).then_some(cause));
            problems.extend(descriptions);
        }
        let state = match leader {
            None => ClusterState::Unavailable,
            Some(leader) if self.views[&leader].is_refusing_writes => ClusterState::RefusingWrites,
            Some(_) if problems.is_empty() => ClusterState::Healthy,
            Some(_) => ClusterState::Degraded,
        };
        let causes = if causes.is_empty() { String::new() } else { format!(" ({})", causes.join(", ")) };
        ClusterStatus {
            state,
            summary: state.as_str().replace('_', " ") + &causes,
            endpoints: list_endpoints(config, map),
            revision: self.views.values().map(|view| view.revision.0).max().unwrap_or(0),
            map_version: map.version,
            cluster_version: map.cluster_version().0.into(),
            finalizing_cluster_version: map.extension.finalization.map(|attempt| attempt.version.0.into()),
            problems,
            slots: Some(map.into()),
            controls: Some(super::describe_controls(map.controls(), super::MAX_LISTED_CONTROL_COUNT)),
            layout: Some(super::conversion::describe_layout(map)),
            machines,
            ..ClusterStatus::default()
        }
    }

    /// One report per machine. A node that has just restarted has no forecast yet, so another's is preferred.
    fn take_machine_reports(&mut self, map: &ClusterMap) -> MachineReports {
        let mut machine_reports = MachineReports::new();
        for (node_id, status) in &mut self.reports {
            if let Some((spec, report)) = map.nodes.get(node_id).zip(status.machine.take())
                && machine_reports.get(&spec.machine_id).is_none_or(|other| other.disk_full_in_s.is_none())
            {
                machine_reports.insert(spec.machine_id, report);
            }
        }
        machine_reports
    }

    fn build_machines(
        &mut self,
        map: &ClusterMap,
        leader: Option<NodeId>,
        machine_reports: &MachineReports,
        all_exits: &BTreeMap<NodeId, protocol::NodeExit>,
    ) -> Vec<MachineStatus> {
        let (mut nodes_by_machine, mut max_versions) =
            (BTreeMap::<MachineId, Vec<_>>::new(), BTreeMap::new());
        for (&node_id, spec) in &map.nodes {
            max_versions
                .extend(self.reports.get(&node_id).map(|report| (spec.machine_id, report.versions.newest)));
            let mut node = NodeStatus {
                job: map.describe_job(node_id).into(),
                is_leader: leader == Some(node_id),
                ..self.build_node(node_id, spec)
            };
            let own_report = machine_reports.get(&spec.machine_id);
            if let Some(exit) = own_report.map_or(all_exits, |report| &report.node_exits).get(&node_id) {
                node.record_exit(exit.failure_count, exit.reason.clone());
            }
            nodes_by_machine.entry(spec.machine_id).or_default().push(node);
        }
        let machines = map.machines.iter().map(|(machine_id, spec)| {
            let report = machine_reports.get(machine_id);
            MachineStatus {
                machine_id: machine_id.0,
                host: spec.address.host.clone(),
                failure_domain: spec.address.failure_domain.clone(),
                zone: spec.zone,
                version: report.map(|report| report.version.to_string()),
                max_cluster_version: max_versions.get(machine_id).map(|version| version.0.into()),
                disk_free_bytes: report.and_then(|report| report.disk_free_bytes),
                disk_full_in_s: report.and_then(|report| report.disk_full_in_s),
                cpu_load_percent: report.and_then(|report| report.cpu_load_percent).map(u32::from),
                nodes: nodes_by_machine.remove(machine_id).unwrap_or_default(),
                ..MachineStatus::default()
            }
        });
        machines.collect()
    }

    fn build_node(&mut self, node_id: NodeId, spec: &NodeSpec) -> NodeStatus {
        let is_health_unknown = self.unknown_nodes.contains(&node_id);
        let detail = if is_health_unknown { "unknown without a leader" } else { NO_REPORT_DETAIL };
        let (status, counters) = match self.reports.remove(&node_id) {
            Some(report) => (report.role, report.counters),
            None => (protocol::RoleStatus::from_problem(Default::default(), Some(detail)), Vec::new()),
        };
        NodeStatus {
            node_id: node_id.0,
            role: spec.role.as_str().to_owned(),
            shard_id: if let Role::Shard(shard_id) = spec.role { Some(shard_id.0.into()) } else { None },
            stripe_id: if let Role::LogServer(id) = spec.role { Some(id.0.into()) } else { None },
            partition_id: if let Role::Cache(id) = spec.role { Some(id.0) } else { None },
            healthy: status.is_healthy,
            is_health_unknown,
            revision: status.revision.0,
            detail: status.detail,
            counters: counters.into_iter().map(|(name, value)| (name.into(), value)).collect(),
            ..NodeStatus::default()
        }
    }

    fn list_sequencer_problems(&self, map: &ClusterMap, leader: Option<NodeId>) -> Vec<String> {
        let views = &self.views;
        let problems = BTreeSet::from_iter(views.values().flat_map(|view| &view.problems));
        let mut problems = Vec::from_iter(problems.into_iter().map(|text| add_machine_names(map, text)));
        if leader.is_none() {
            let sequencer_count = map.list_nodes(Role::Sequencer).count();
            problems
                .insert(0, format!("no leader: {} of {sequencer_count} sequencers answered", views.len()));
            if !map.is_local && !views.is_empty() && views.values().all(|view| view.revision.0 == 0) {
                problems.push(
                    "a new cluster needs `folkring machine --initialize` before each host's first start"
                        .into(),
                );
            }
        }
        problems
    }
}
