//! Reserves a generation's number on the surveyed replicas, and then stores there the slices that lead to its start.
//!
//! No page is sent before every replica with free space has confirmed the number. Any later survey then finds that
//! number, so all pages of one generation come from one attempt.

use std::collections::{BTreeMap, BTreeSet};

use folkring_role::Context;
use folkring_wire::batch::{CommittedBatch, LogGeneration};
use folkring_wire::map::{REPLICA_COUNT, ShardSpec};
use folkring_wire::recovery::{MIN_PAGE_BYTES, RecoveryRequest};
use folkring_wire::sequencer::snapshot::{Snapshot, take_page};
use folkring_wire::{Instant, NodeId, ShardId};

use crate::survey::Survey;

struct PendingReplica {
    /// The requests that it has not confirmed, in reverse order.
    requests: Vec<RecoveryRequest>,
    /// The reservation counts as the first.
    confirmed_count: usize,
    next_request_at: Instant,
}

/// A generation skips the revisions of all earlier ones, so only an attempt that has its snapshot reserves one.
pub(crate) struct Reservation {
    pub snapshot: Snapshot,
    pending_replicas: BTreeMap<NodeId, PendingReplica>,
    /// These store nothing.
    full_replicas: BTreeSet<NodeId>,
}

impl Reservation {
    pub fn new(context: &Context, survey: &Survey, snapshot: Snapshot) -> Self {
        let generation = LogGeneration::from_index(snapshot.state.index());
        let mut pending_replicas = BTreeMap::new();
        for &shard_id in survey.shards.keys() {
            let mut slices = snapshot.list_slices().filter(|&(other_id, _)| other_id == shard_id).peekable();
            let mut requests = vec![RecoveryRequest::Reserve { generation }];
            while slices.peek().is_some() {
                let page = take_page(&mut slices, context.settings.fetch_bytes.max(MIN_PAGE_BYTES));
                let slices: Vec<CommittedBatch> = page.into_iter().map(|(_, slice)| slice).collect();
                requests.push(RecoveryRequest::StorePage {
                    generation,
                    page_index: requests.len() - 1,
                    slices,
                });
            }
            requests.reverse();
            for &replica in survey.states.keys().filter(|&&replica| survey.is_replica_of(replica, shard_id)) {
                let pending = PendingReplica {
                    requests: requests.clone(),
                    confirmed_count: 0,
                    next_request_at: context.now,
                };
                pending_replicas.insert(replica, pending);
            }
        }
        Self { snapshot, pending_replicas, full_replicas: BTreeSet::new() }
    }

    /// The index after which the shard continues in the new generation.
    pub fn find_last_kept_index(&self, shard_id: ShardId) -> Option<u64> {
        let generation = LogGeneration::from_index(self.snapshot.state.index());
        let slices = self.snapshot.slices.get(&shard_id)?;
        Some(slices.iter().find(|slice| slice.position.index >= generation.first_index())?.previous.index)
    }

    pub fn is_complete(&self) -> bool {
        self.pending_replicas.is_empty()
    }

    pub fn is_awaiting(&self, replica: NodeId) -> bool {
        self.pending_replicas.contains_key(&replica)
    }

    pub fn record_full_disk(&mut self, replica: NodeId) {
        self.full_replicas.extend(self.pending_replicas.remove(&replica).map(|_| replica));
    }

    /// A survey has a majority of every shard, so it finds a number that a majority of one shard has stored.
    pub fn check_disk_space(&self, survey: &Survey) -> Result<(), String> {
        let has_space =
            |replica: &&NodeId| survey.states.contains_key(replica) && !self.full_replicas.contains(replica);
        let has_majority =
            |shard: &ShardSpec| shard.replicas.iter().filter(has_space).count() > REPLICA_COUNT / 2;
        if self.full_replicas.is_empty() || survey.map.shards.iter().any(has_majority) {
            return Ok(());
        }
        let node_ids = Vec::from_iter(self.full_replicas.iter().map(|replica| replica.0));
        Err(format!(
            "the disks of replica nodes {node_ids:?} are full; free space on them, and repeat the command"
        ))
    }

    /// Returns false for a repeated reply.
    pub fn record_reply(&mut self, replica: NodeId, page_count: usize) -> bool {
        let pending = self.pending_replicas.get_mut(&replica);
        let Some(pending) = pending.filter(|pending| pending.confirmed_count == page_count) else {
            return false;
        };
        pending.requests.pop();
        (pending.confirmed_count, pending.next_request_at) = (page_count + 1, Instant::default());
        if pending.requests.is_empty() {
            self.pending_replicas.remove(&replica);
        }
        true
    }

    pub fn take_due_requests(&mut self, context: &mut Context) -> Vec<(NodeId, RecoveryRequest)> {
        let is_reserved = self.pending_replicas.values().all(|pending| pending.confirmed_count > 0);
        let mut requests = Vec::new();
        for (&replica, pending) in &mut self.pending_replicas {
            if (is_reserved || pending.confirmed_count == 0) && context.is_due(pending.next_request_at) {
                pending.next_request_at = context.now + context.settings.shard_wait_timeout();
                requests.extend(pending.requests.last().map(|request| (replica, request.clone())));
            }
        }
        requests
    }
}
