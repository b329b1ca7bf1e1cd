//! Detects that a replica's state is wrong.
//!
//! At each `Control::CompareHashes` the replicas exchange their state hashes. A replica that one peer
//! contradicts and none confirms is *disputed*, and pauses its answers until the third hash arrives. A
//! replica that both peers contradict is *quarantined* until it has been rebuilt, as is one that finds a
//! corrupt file. If all three hashes differ, all three are quarantined and none can be copied.
//!
//! A replica whose scrub has failed still has the right hash, and rebuilds once both peers confirm it. It sends that hash
//! only to peers with a lower node id, so that two such replicas rebuild one after the other.

use std::collections::BTreeMap;
use std::sync::Arc;

use folkring_role::{Context, DiskLane, Pacer};
use folkring_storage::{FileSystem, Result, read_atomic_file, write_atomic_file};
use folkring_wire::map::REPLICA_COUNT;
use folkring_wire::{NodeId, ShardId};

use crate::ShardMessage;
use crate::replica::{JobOutcome, Replica};

const QUARANTINE_NAME: &str = "quarantine";
const MAX_COMPARISON_COUNT: usize = 16;

pub fn read_quarantine_reason(file_system: &Arc<dyn FileSystem>) -> Result<Option<String>> {
    Ok(read_atomic_file(file_system, QUARANTINE_NAME)?
        .map(|reason| String::from_utf8_lossy(&reason).into_owned()))
}

/// The other replicas of `shard_id` in the newest map.
pub fn list_peers(context: &Context, shard_id: ShardId) -> Vec<NodeId> {
    let replicas = context.map().shards.get(shard_id.index()).into_iter().flat_map(|shard| shard.replicas);
    replicas.filter(|&replica| replica != context.node_id).collect()
}

#[derive(Debug, Default)]
struct Comparison {
    own_hash: Option<u64>,
    peer_hashes: BTreeMap<NodeId, u64>,
}

#[derive(Debug, Default)]
pub struct Integrity {
    /// By log index.
    comparisons: BTreeMap<u64, Comparison>,
    disputed_index: Option<u64>,
    quarantine_reason: Option<String>,
    pub has_failed_scrub: bool,
    resend_pacer: Pacer,
}

impl Integrity {
    pub fn new(quarantine_reason: Option<String>) -> Self {
        Self { quarantine_reason, ..Self::default() }
    }

    pub fn is_quarantined(&self) -> bool {
        self.quarantine_reason.is_some()
    }

    pub fn is_trusted(&self) -> bool {
        !self.is_quarantined() && self.disputed_index.is_none()
    }

    /// Whether all other replicas had this one's hash at its latest comparison, and that is after `index`. Since an earlier
    /// one, a peer may have relied on this replica's hash to begin a rebuild of its own.
    pub fn is_confirmed_after(&self, index: u64) -> bool {
        let latest =
            self.comparisons.range(index + 1..).rfind(|(_, comparison)| comparison.own_hash.is_some());
        latest.is_some_and(|(_, Comparison { own_hash, peer_hashes })| {
            peer_hashes.values().filter(|&&hash| Some(hash) == *own_hash).count() >= REPLICA_COUNT - 1
        })
    }

    pub fn describe_problem(&self) -> Option<String> {
        match (&self.quarantine_reason, self.disputed_index) {
            (Some(reason), _) => Some(format!("quarantined until it has copied a healthy replica: {reason}")),
            (None, Some(index)) => Some(format!(
                "two replicas have different state hashes at log index {index}; waiting for the third"
            )),
            (None, None) => None,
        }
    }

    pub fn quarantine_replica(&mut self, context: &mut Context, replica: &Replica, reason: String) {
        if self.is_quarantined() {
            return;
        }
        tracing::error!(reason, "the shard replica is quarantined");
        context.count_event("shard_quarantines");
        self.quarantine_reason = Some(reason.clone());
        let file_system = replica.maintenance.file_system.clone();
        replica.run_job(context, DiskLane::Background, move || {
            JobOutcome::Finished(write_atomic_file(&file_system, QUARANTINE_NAME, reason.as_bytes()))
        });
    }

    pub fn publish_hash(&mut self, context: &mut Context, replica: &Replica) {
        let state = &replica.state;
        if state.slots().has_owned_slots() {
            let index = state.position().index;
            let hash = state.compute_hash();
            self.comparisons.entry(index).or_default().own_hash = Some(hash);
            self.send_hash(context, state.shard_id, index);
            self.compare_hashes(context, replica, index);
        }
    }

    fn send_hash(&self, context: &mut Context, shard_id: ShardId, index: u64) {
        let Some(hash) = self.comparisons.get(&index).and_then(|comparison| comparison.own_hash) else {
            return;
        };
        let needs_reply = self.disputed_index == Some(index);
        let mut peers = list_peers(context, shard_id);
        peers.retain(|&peer| needs_reply || !self.has_failed_scrub || peer < context.node_id);
        for peer in peers {
            context.send_message(peer, ShardMessage::StateHash { index, hash, needs_reply }.into());
        }
    }

    pub fn reply_with_hash(&self, context: &mut Context, peer: NodeId, index: u64) {
        if let Some(hash) = self.comparisons.get(&index).and_then(|comparison| comparison.own_hash) {
            context.send_message(peer, ShardMessage::StateHash { index, hash, needs_reply: false }.into());
        }
    }

    pub fn record_peer_hash(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        peer: NodeId,
        index: u64,
        hash: u64,
    ) {
        self.comparisons.entry(index).or_default().peer_hashes.insert(peer, hash);
        self.compare_hashes(context, replica, index);
    }

    fn compare_hashes(&mut self, context: &mut Context, replica: &Replica, index: u64) {
        let Comparison { own_hash, peer_hashes } = &self.comparisons[&index];
        if let Some(own_hash) = own_hash.filter(|_| !peer_hashes.is_empty()) {
            if peer_hashes.values().any(|&hash| hash == own_hash) {
                context.count_event("shard_hash_matches");
                self.disputed_index.take_if(|disputed_index| *disputed_index <= index);
            } else if peer_hashes.len() < REPLICA_COUNT - 1 {
                context.count_event("shard_hash_disputes");
                self.disputed_index = self.disputed_index.max(Some(index));
            } else {
                let reason =
                    format!("state hash {own_hash} at log index {index} differs from {peer_hashes:?}");
                self.quarantine_replica(context, replica, reason);
            }
        }
        if self.comparisons.len() > MAX_COMPARISON_COUNT {
            self.comparisons.pop_first();
        }
    }

    pub fn poll(&mut self, context: &mut Context, shard_id: ShardId) {
        if let Some(index) = self.disputed_index.filter(|_| !self.is_quarantined())
            && self.resend_pacer.poll_periodic(context, context.settings.shard_tick())
        {
            self.send_hash(context, shard_id, index);
        }
    }
}
