//! The leader's table of health reports, and the cluster status that any sequencer derives.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkring_book::Refusal;

use super::LOST_LOG_CONDITION;
use super::consensus::Consensus;
use super::leader::Leader;
use crate::map::REPLICA_COUNT;
use crate::status::{ClusterStatus, NodeHealth};
use crate::{Context, Instant, Message, NodeId, Pacer, ShardId};

#[derive(Default)]
pub(super) struct HealthTable {
    /// Each with the time at which it expires.
    reports: BTreeMap<NodeId, (NodeHealth, Instant)>,
    /// The time by which every running node has reported to this leader.
    complete_at: Option<Instant>,
}

impl HealthTable {
    pub fn record_reports(&mut self, context: &Context, nodes: Vec<NodeHealth>) {
        self.complete_at.get_or_insert(context.now + context.settings.health_timeout());
        self.reports.extend(
            nodes
                .into_iter()
                .map(|health| (health.node_id, (health, context.now + context.settings.health_timeout()))),
        );
    }

    /// Each report with its remaining lifetime.
    pub fn export_reports(&self, context: &Context) -> Vec<(&NodeHealth, Duration)> {
        self.reports
            .values()
            .map(|(health, expires_at)| (health, expires_at.duration_since(context.now)))
            .collect()
    }

    pub fn import_reports(&mut self, context: &Context, reports: Vec<(NodeHealth, Duration)>) {
        for (health, lifetime) in reports {
            self.reports.entry(health.node_id).or_insert((health, context.now + lifetime));
        }
    }

    /// The node's report, unless it is older than `health_timeout`.
    pub fn get_report(&self, context: &Context, node_id: NodeId) -> Option<&NodeHealth> {
        let (health, expires_at) = self.reports.get(&node_id)?;
        (context.now < *expires_at).then_some(health)
    }

    /// Whether the node reports a problem, or has no report although it has had the time for one.
    fn is_impaired(&self, context: &Context, node_id: NodeId) -> bool {
        let is_complete = self.complete_at.is_some_and(|complete_at| context.now >= complete_at);
        self.get_report(context, node_id).map_or(is_complete, |health| !health.is_healthy)
    }
}

/// Sends the map to the silent nodes in turn. A node whose map names only removed nodes cannot request a newer one.
#[derive(Default)]
pub(super) struct MapSender {
    pacer: Pacer,
    last_recipient: NodeId,
}

impl MapSender {
    pub fn poll(&mut self, context: &mut Context, health: &HealthTable) {
        if !self.pacer.poll_periodic(context, context.settings.health_interval()) {
            return;
        }
        let is_silent =
            |&node_id: &NodeId| node_id != context.node_id && health.get_report(context, node_id).is_none();
        let silent_nodes = context.map().nodes.keys().copied().filter(is_silent);
        if let Some(recipient) = silent_nodes.min_by_key(|&node_id| node_id <= self.last_recipient) {
            self.last_recipient = recipient;
            context.send_message(recipient, Message::Map(context.map().clone()));
        }
    }
}

pub(super) fn build_cluster_status(
    context: &Context,
    consensus: &Consensus,
    leader: Option<&Leader>,
) -> ClusterStatus {
    let mut status = ClusterStatus {
        leader: consensus.get_leader(),
        revision: consensus.applied().position.revision,
        map_version: context.map().version,
        nodes: Vec::new(),
        problems: Vec::new(),
        is_refusing_writes: false,
    };
    if status.leader.is_none() {
        status.problems.push(describe_missing_leader(consensus));
    }
    if consensus.log().is_disk_nearly_full() {
        status.problems.push(format!(
            "the disk of sequencer node {} is nearly full, so feed positions may expire early",
            context.node_id
        ));
    }
    let Some(leader) = leader else { return status };
    let reports =
        context.map().nodes.keys().filter_map(|&node_id| leader.health.get_report(context, node_id));
    status.nodes = reports.cloned().collect();
    status.problems.extend(consensus.describe_impaired_voters());
    status.problems.extend(consensus.describe_clock_disagreements(context));
    let shard_problems = describe_refusing_shards(context, leader);
    status.is_refusing_writes = consensus.log().is_disk_full(context) || !shard_problems.is_empty();
    status.problems.extend(shard_problems);
    status
}

/// A shard is fenced only after a write has waited for it, so the replicas' health decides for an idle one.
fn describe_refusing_shards(context: &Context, leader: &Leader) -> Vec<String> {
    let map = context.map();
    let describe_shard = |&shard_id: &ShardId| {
        let replicas = map.get_replicas(shard_id).iter();
        let impaired_count = replicas.filter(|&&replica| leader.health.is_impaired(context, replica)).count();
        let condition = match leader.durability.refusals().get(shard_id.index()).copied().flatten() {
            Some(Refusal::DiskFull) => "has a full disk and accepts only cancels",
            Some(_) => "is fenced: it refuses writes until two of its replicas have caught up",
            None if impaired_count > REPLICA_COUNT / 2 => "has fewer than two healthy replicas",
            None => return None,
        };
        Some(format!("shard {shard_id} {condition}"))
    };
    // No write touches a shard without slots.
    BTreeSet::from_iter(&map.slot_owners).into_iter().filter_map(describe_shard).collect()
}

pub(super) fn describe_missing_leader(consensus: &Consensus) -> String {
    if consensus.applied().membership.voters.is_empty() {
        let node_id = consensus.raft_id().node_id();
        return format!("sequencer node {node_id} {LOST_LOG_CONDITION} or is new, and waits for a leader");
    }
    let impaired_voters = consensus.describe_impaired_voters();
    if impaired_voters.is_empty() {
        return "no sequencer is known to lead".to_owned();
    }
    format!(
        "no sequencer leads: {}. An election needs a majority, and one more voter if it counts a restarted one. \
         Start the missing sequencers or, if their disks are lost, run `folkring cluster accept-surviving-disks`",
        impaired_voters.join("; ")
    )
}
