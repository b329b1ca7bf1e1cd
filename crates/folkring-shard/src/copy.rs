//! The messages with which one replica copies slots from another.
//!
//! Most of a slot is its history, which never changes. That is copied first, as the stored blocks of whole [`runs`],
//! and may take any time. Only the open offers, the id index and the newest history need one revision, and
//! are copied as [`pages`], for a few slots at a time. The source's side is the [`server`].

pub mod pages;
pub mod runs;
pub mod server;

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use folkring_book::{Revision, Slot};
use folkring_history::ledger::Ledger;
use folkring_role::Context;
use folkring_role::background::BackgroundBudget;
use folkring_shard_state::state::StateMetadata;
use folkring_storage::transfer::{BlockCursor, RunSummary};
use folkring_wire::map::SlotSet;
use folkring_wire::query::{Scan, ScanCursor};
use folkring_wire::{Instant, NodeId, Role};
use serde::{Deserialize, Serialize};

use self::runs::RunList;
use crate::ShardMessage;

/// Consecutive requests without a reply after which another source is sought.
const MAX_ATTEMPT_COUNT: u32 = 5;

/// The state that a replica has pinned for a copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopySource {
    pub(crate) metadata: StateMetadata,
    pub(crate) oldest_revision: Revision,
    /// Its runs hold the history before this revision.
    pub(crate) flushed_revision_end: u64,
    /// The copied entries are not hashed. A scrub later compares them with these hashes.
    pub(crate) ledger: Ledger,
    pub(crate) term_starts: Vec<(u64, u64)>,
    /// The encoding of `metadata` omits it.
    pub(crate) cluster_version: folkring_wire::version::ClusterVersion,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CopyRequest {
    /// The source keeps the listed runs readable for the sender.
    ListRuns {
        slots: Box<SlotSet>,
        first_revision: u64,
    },
    ReadBlocks {
        slots: Box<SlotSet>,
        run: RunSummary,
        cursor: BlockCursor,
    },
    /// The page omits other slots than `slots`, and the history of `copied_revisions`.
    ReadPage {
        slots: Box<SlotSet>,
        revision: Revision,
        scan: Scan,
        copied_revisions: Range<u64>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CopyReply {
    Runs(Box<RunList>),
    Blocks {
        blocks: Vec<Bytes>,
        next_cursor: Option<BlockCursor>,
    },
    Page {
        chunks: Vec<(Slot, Bytes)>,
        next_cursor: ScanCursor,
    },
    /// The source no longer has the run, the revision or the slots.
    Unavailable,
}

impl CopyReply {
    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Blocks { blocks, .. } => blocks.iter().map(Bytes::len).sum(),
            Self::Page { chunks, .. } => chunks.iter().map(|(_, chunk)| chunk.len()).sum(),
            Self::Runs(_) | Self::Unavailable => 0,
        }
    }

    /// Charges what producing or storing the reply costs a small machine. Of that, 6 ns per byte are for the network.
    pub fn charge_cpu_time(&self, context: &Context, budget: &mut BackgroundBudget) {
        let ns_per_byte = if matches!(self, Self::Page { .. }) { 15 } else { 8 };
        let cpu_time = Duration::from_nanos(100_000 + ns_per_byte * self.count_bytes() as u64);
        budget.charge_step(context.now, context.load_percent, cpu_time);
    }
}

/// The index of this replica in its shard, or that of the replica which it succeeds. A search starts there, so that the
/// three replicas which copy one shard at the same time use the disks of three sources.
fn find_own_rank(context: &Context) -> Option<usize> {
    let Role::Shard(shard_id) = context.get_own_spec()?.role else { return None };
    let predecessor = context.map().joining_nodes.get(&context.node_id).copied().flatten();
    let replicas = context.map().shards.get(shard_id.index())?.replicas;
    replicas.iter().position(|&replica| replica == predecessor.unwrap_or(context.node_id))
}

/// Asks candidates in turn, one per tick, until one describes its state. A reply is judged by its
/// contents, so a late or repeated one is harmless.
#[derive(Debug, Default)]
pub struct SourceSearch {
    pub attempt_count: usize,
    /// The value of `attempt_count` when a source last worked.
    first_attempt_index: usize,
    next_attempt_at: Instant,
    /// With the number of times that it is still asked before the other candidates.
    preferred: Option<(NodeId, u32)>,
}

impl SourceSearch {
    /// Makes the next poll ask `source`, without delay. Its runs continue those that were copied from it.
    pub fn prefer_source(&mut self, source: NodeId) {
        self.first_attempt_index = self.attempt_count;
        (self.preferred, self.next_attempt_at) = (Some((source, MAX_ATTEMPT_COUNT)), Instant::default());
    }

    pub fn pause_until(&mut self, time: Instant) {
        (self.preferred, self.next_attempt_at) = (None, time);
    }

    pub fn poll(&mut self, context: &mut Context, list_candidates: impl FnOnce(&Context) -> Vec<NodeId>) {
        if !context.is_due(self.next_attempt_at) {
            return;
        }
        self.next_attempt_at = context.now + context.settings.shard_tick();
        context.request_poll(self.next_attempt_at);
        if let Some((source, remaining_count @ 1..)) = &mut self.preferred {
            *remaining_count -= 1;
            return context.send_message(*source, ShardMessage::BeginCopy.into());
        }
        let position = find_own_rank(context).unwrap_or(0) + self.attempt_count - self.first_attempt_index;
        self.attempt_count += 1;
        let candidates = list_candidates(context);
        if let Some(index) = position.checked_rem(candidates.len()) {
            context.send_message(candidates[index], ShardMessage::BeginCopy.into());
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyStatus {
    Running,
    Complete,
    Failed,
}

/// Sends one request at a time to a source, and repeats it until there is a reply.
#[derive(Debug)]
pub struct SourceLink {
    pub source: NodeId,
    /// Of the unanswered request. Equal requests have equal tags, so the reply to any attempt is accepted.
    tag: Option<u64>,
    attempt_count: u32,
    next_attempt_at: Instant,
}

impl SourceLink {
    fn new(source: NodeId) -> Self {
        Self { source, tag: None, attempt_count: 0, next_attempt_at: Instant::default() }
    }

    /// Returns `true` once for each request.
    pub fn accept_reply(&mut self, from: NodeId, tag: u64) -> bool {
        let is_expected = (from, Some(tag)) == (self.source, self.tag);
        if is_expected {
            *self = Self::new(from);
        }
        is_expected
    }

    fn poll(
        &mut self,
        context: &mut Context,
        budget: &BackgroundBudget,
        build_request: impl FnOnce() -> CopyRequest,
    ) -> CopyStatus {
        if !context.is_due(self.next_attempt_at.max(budget.get_next_step_time())) {
            return CopyStatus::Running;
        }
        if self.attempt_count == MAX_ATTEMPT_COUNT {
            return CopyStatus::Failed;
        }
        self.attempt_count += 1;
        self.next_attempt_at = context.now + context.settings.shard_wait_timeout();
        context.request_poll(self.next_attempt_at);
        let request = Box::new(build_request());
        let tag = *self.tag.insert(xxhash_rust::xxh3::xxh3_64(&folkring_wire::codec::encode_value(&request)));
        context.send_message(self.source, ShardMessage::CopyRequest { tag, request }.into());
        CopyStatus::Running
    }
}
