//! Repeats on the archive's lane the queries and loads that need the archive.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::catalog::Archive;
use crate::query::ShardReply;
use crate::shard::history::reader::{HistoryReader, ReadFailure, ReadResult};
use crate::shard::history_jobs::HistoryOutcome;
use crate::shard::loader::{Load, LoadedValue};
use crate::shard::query::ReadReply;
use crate::shard::replica::{JobOutcome, Replica};
use crate::{Context, DiskLane, Message, NodeId};

/// Beyond this, a read is left to the sender's next attempt.
const MAX_PENDING_COUNT: usize = 32;

pub enum ArchiveRead {
    Query { sender: NodeId, tag: u64, read_reply: ReadReply },
    Load(Load),
}

pub enum ArchiveReadResult {
    Query { sender: NodeId, tag: u64, reply: ReadResult<ShardReply> },
    Load(Load, ReadResult<LoadedValue>),
}

impl ArchiveRead {
    /// Without `history`, fails as unfinished.
    fn execute(self, history: Option<&HistoryReader>) -> ArchiveReadResult {
        let history = history.ok_or(ReadFailure::Unfinished);
        match self {
            Self::Query { sender, tag, read_reply } => {
                ArchiveReadResult::Query { sender, tag, reply: history.and_then(read_reply) }
            }
            Self::Load(load) => {
                let value = history.and_then(|history| load.read_value(history));
                ArchiveReadResult::Load(load, value)
            }
        }
    }
}

#[derive(Default)]
pub struct ArchiveReads {
    pub archive: Option<Arc<Archive>>,
    pending_count: usize,
    /// The sender and tag of each pending query. A gateway repeats a slow one under the same tag.
    pending_queries: BTreeSet<(NodeId, u64)>,
}

impl ArchiveReads {
    pub fn begin_read(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        read: ArchiveRead,
        history: HistoryReader,
    ) {
        if matches!(read, ArchiveRead::Query { sender, tag, .. } if !self.pending_queries.insert((sender, tag)))
        {
            return;
        }
        self.pending_count += 1;
        if self.pending_count > MAX_PENDING_COUNT {
            return self.complete_read(context, Some(replica), read.execute(None));
        }
        context.count_event("shard_archive_reads");
        let history = HistoryReader { archive: self.archive.clone(), ..history };
        replica.run_job(context, DiskLane::ArchiveRead, move || {
            JobOutcome::History(HistoryOutcome::ArchiveRead(read.execute(Some(&history))))
        });
    }

    /// `replica` is `None` if it has been replaced since the read began. No failure stops or quarantines the replica,
    /// because its own files are not at fault.
    pub fn complete_read(
        &mut self,
        context: &mut Context,
        replica: Option<&mut Replica>,
        result: ArchiveReadResult,
    ) {
        self.pending_count -= 1;
        let mut describe_failure = |failure: ReadFailure| {
            (!matches!(failure, ReadFailure::Unfinished)).then(|| {
                context.count_event("shard_archive_read_failures");
                failure.to_string()
            })
        };
        match result {
            ArchiveReadResult::Query { sender, tag, reply } => {
                self.pending_queries.remove(&(sender, tag));
                let build_reply = |failure| {
                    describe_failure(failure).map_or(ShardReply::Unavailable, ShardReply::ArchiveUnavailable)
                };
                let reply = reply.unwrap_or_else(build_reply);
                context.send_message(sender, Message::QueryReply { tag, reply });
            }
            ArchiveReadResult::Load(load, value) => {
                let value = value.map_or_else(
                    |failure| describe_failure(failure).map(|_| LoadedValue::ArchiveUnavailable),
                    Some,
                );
                if let Some(replica) = replica {
                    replica.state.loader.store_value(&load, value);
                }
            }
        }
    }
}
