//! Schedules queries: each waits for its revision, and one poll executes a bounded amount of them.

use std::collections::VecDeque;

use folkring_book::Revision;

use super::archive::reads::ArchiveRead;
use super::history::reader::ReadFailure;
use super::history_jobs::HistoryOutcome;
use super::query::QueryPlan;
use super::replica::{JobOutcome, Replica};
use crate::query::{Scan, ScanTable, ShardQuery, ShardReply};
use crate::{Context, Instant, Message, NodeId};

const MAX_PENDING_COUNT: usize = 4096;
/// Validation shares the read lane, so few query jobs may be ahead of it.
const MAX_READING_COUNT: usize = 4;

struct PendingQuery {
    sender: NodeId,
    tag: u64,
    revision: Revision,
    query: ShardQuery,
    deadline: Instant,
}

#[derive(Default)]
pub struct Reader {
    pending: VecDeque<PendingQuery>,
    pub reading_count: usize,
}

/// An upper bound of the offers that `query` visits, plus a fixed cost.
fn estimate_cost(query: &ShardQuery) -> usize {
    32 + match query {
        ShardQuery::Offers(offer_ids) => offer_ids.len(),
        ShardQuery::Scan(scan) => scan.limit as usize,
        ShardQuery::Receipts { .. } => 0,
    }
}

impl Reader {
    /// Whether the newest query waits for a revision after `revision`.
    pub fn is_waiting_after(&self, revision: Revision) -> bool {
        self.pending.back().is_some_and(|pending| pending.revision > revision)
    }

    pub fn enqueue_query(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        tag: u64,
        revision: Revision,
        query: ShardQuery,
    ) {
        if self.pending.len() >= MAX_PENDING_COUNT {
            context.count_event("shard_queries_refused");
            return context.send_message(sender, Message::QueryReply { tag, reply: ShardReply::Unavailable });
        }
        let deadline = context.now + context.settings.shard_wait_timeout();
        self.pending.push_back(PendingQuery { sender, tag, revision, query, deadline });
    }

    /// A replica that is behind still answers for the revisions that it has applied, but only one that
    /// `is_current` lets a query wait.
    pub fn answer_queries(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        is_trusted: bool,
        is_current: bool,
    ) {
        let (mut index, mut cost) = (0, 0);
        while let Some(pending) = self.pending.get(index) {
            if cost >= context.settings.shard_step_count {
                return context.request_poll(context.now);
            }
            let is_applied = pending.revision <= replica.state.revision();
            let is_refused = !is_trusted || !is_applied && !is_current || context.is_due(pending.deadline);
            if !is_refused && (!is_applied || self.reading_count >= MAX_READING_COUNT) {
                index += 1;
                continue;
            }
            let Some(PendingQuery { sender, tag, revision, query, .. }) = self.pending.remove(index) else {
                break;
            };
            if is_refused {
                context.count_event("shard_queries_refused");
                context.send_message(sender, Message::QueryReply { tag, reply: ShardReply::Unavailable });
                continue;
            }
            if matches!(query, ShardQuery::Scan(Scan { table: ScanTable::Backup, .. })) {
                replica.retention.pin_revision(context, &replica.state, revision);
            }
            cost += estimate_cost(&query);
            match replica.state.plan_query(revision, query, &context.settings) {
                QueryPlan::Reply(reply) => context.send_message(sender, Message::QueryReply { tag, reply }),
                QueryPlan::Read(lane, history, read_reply) => {
                    self.reading_count += 1;
                    replica.run_job(context, lane, move || match read_reply(&history) {
                        Ok(reply) => JobOutcome::QueryRead(sender, Ok(Message::QueryReply { tag, reply })),
                        Err(ReadFailure::Storage(error)) => JobOutcome::QueryRead(sender, Err(error)),
                        Err(_) => {
                            let read = ArchiveRead::Query { sender, tag, read_reply };
                            JobOutcome::History(HistoryOutcome::QueryNeedsArchive(read, history))
                        }
                    });
                }
            }
        }
    }
}
