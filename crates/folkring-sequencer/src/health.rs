//! The leader's table of health reports, and the cluster status that any sequencer derives.

use std::collections::BTreeSet;

use folkring_book::Refusal;
use folkring_consensus::Consensus;
use folkring_controller::health::HealthTable;
use folkring_role::{Context, Pacer};
use folkring_wire::map::REPLICA_COUNT;
use folkring_wire::status::{ClusterStatus, LOST_LOG_CONDITION, SHARD_MINORITY_CONDITION};
use folkring_wire::{Message, NodeId, ShardId};

use crate::leader::Leader;
use crate::leader::log_time::describe_time_jump;

/// Sends the map to the silent nodes in turn. A node whose map names only removed nodes cannot request a newer one.
#[derive(Default)]
pub(crate) struct MapSender {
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

pub(crate) fn build_cluster_status(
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
    status.problems.extend(describe_time_jump(consensus, &status.nodes));
    status.problems.extend(consensus.describe_clock_disagreements(context));
    status.is_refusing_writes = consensus.log().is_disk_full(context);
    for (problem, is_refusing) in describe_shard_problems(context, leader) {
        status.problems.push(problem);
        status.is_refusing_writes |= is_refusing;
    }
    status
}

/// Each problem comes with whether its shard refuses writes. A shard is fenced only after a write has waited for it, so the
/// replicas' health decides for an idle one. It does not for one that syncs writes, because the reports can be seconds old.
fn describe_shard_problems(context: &Context, leader: &Leader) -> Vec<(String, bool)> {
    let map = context.map();
    let describe_shard = |&shard_id: &ShardId| {
        let replicas = map.get_replicas(shard_id).iter();
        let impaired_count = replicas.filter(|&&replica| leader.health.is_impaired(context, replica)).count();
        let refusal = leader.durability.refusals().get(shard_id.index()).copied().flatten();
        let condition = match refusal {
            Some(Refusal::DiskFull) => "has a full disk and accepts only cancels",
            Some(Refusal::Overloaded) => "refuses writes until a lagging shard has caught up or has hints",
            Some(_) => "is fenced: it refuses writes until two of its replicas have caught up",
            None if impaired_count > REPLICA_COUNT / 2 => SHARD_MINORITY_CONDITION,
            None => return None,
        };
        let is_refusing = refusal.is_some() || !leader.durability.has_recent_sync(context, shard_id);
        Some((format!("shard {shard_id} {condition}"), is_refusing))
    };
    // No write touches a shard without slots.
    BTreeSet::from_iter(&map.slot_owners).into_iter().filter_map(describe_shard).collect()
}

pub(crate) fn describe_missing_leader(consensus: &Consensus) -> String {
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
