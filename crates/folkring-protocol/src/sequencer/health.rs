//! The leader's table of health reports, and the cluster status that any sequencer derives.

use std::collections::BTreeMap;
use std::time::Duration;

use folkring_book::Refusal;

use super::LOST_LOG_CONDITION;
use super::consensus::Consensus;
use super::leader::Leader;
use crate::status::{ClusterStatus, NodeHealth};
use crate::{Context, Instant, Message, NodeId, Pacer};

/// Each report with the time at which it expires.
#[derive(Default)]
pub(super) struct HealthTable(BTreeMap<NodeId, (NodeHealth, Instant)>);

impl HealthTable {
    pub fn record_reports(&mut self, context: &Context, nodes: Vec<NodeHealth>) {
        self.0.extend(
            nodes
                .into_iter()
                .map(|health| (health.node_id, (health, context.now + context.settings.health_timeout()))),
        );
    }

    /// Each report with its remaining lifetime.
    pub fn export_reports(&self, context: &Context) -> Vec<(&NodeHealth, Duration)> {
        self.0.values().map(|(health, expires_at)| (health, expires_at.duration_since(context.now))).collect()
    }

    pub fn import_reports(&mut self, context: &Context, reports: Vec<(NodeHealth, Duration)>) {
        for (health, lifetime) in reports {
            self.0.entry(health.node_id).or_insert((health, context.now + lifetime));
        }
    }

    /// The node's report, unless it is older than `health_timeout`.
    pub fn get_report(&self, context: &Context, node_id: NodeId) -> Option<&NodeHealth> {
        let (health, expires_at) = self.0.get(&node_id)?;
        (context.now < *expires_at).then_some(health)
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
    status.is_refusing_writes =
        consensus.log().is_disk_full(context) || leader.durability.refusals().iter().any(Option::is_some);
    status.problems.extend(consensus.describe_impaired_voters());
    status.problems.extend(consensus.describe_clock_disagreements(context));
    for (shard_id, refusal) in leader.durability.refusals().iter().enumerate() {
        status.problems.extend(refusal.as_ref().map(|refusal| match refusal {
            Refusal::DiskFull => format!("shard {shard_id} has a full disk and accepts only cancels"),
            _ => format!(
                "shard {shard_id} is fenced: it refuses writes until two of its replicas have caught up"
            ),
        }));
    }
    status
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
