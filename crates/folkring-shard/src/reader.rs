//! Schedules queries: each waits for its revision, and one poll executes a bounded amount of them.
//! Bulk queries also wait for the [background budget](folkring_role::background), and other queries pass them. Only a query that
//! reads the disk waits for other such queries.

use std::collections::VecDeque;
use std::time::Duration;

use folkring_book::Revision;
use folkring_history::reader::ReadFailure;
use folkring_role::background::OVERDUE_SHARE_FACTOR;
use folkring_role::{Context, DiskLane};
use folkring_shard_state::query::QueryPlan;
use folkring_wire::query::{Scan, ScanItems, ScanTable, ShardQuery, ShardReply};
use folkring_wire::{Instant, Message, NodeId};

use crate::archive::reads::ArchiveRead;
use crate::history_jobs::HistoryOutcome;
use crate::replica::{JobOutcome, Replica};

const MAX_PENDING_COUNT: usize = 4096;
/// Validation shares the read lane, so few query jobs may be ahead of it.
const MAX_READING_COUNT: usize = 4;
const MAX_INTERACTIVE_ITEM_COUNT: u32 = 128;
const MAX_STEP_ITEM_COUNT: u32 = 1024;

struct PendingQuery {
    sender: NodeId,
    tag: u64,
    may_read_archive: bool,
    revision: Revision,
    query: ShardQuery,
    received_at: Instant,
    /// An earlier plan of it had to read the disk.
    needs_disk: bool,
}

/// A bulk query whose reply is not charged yet.
#[derive(Clone, Copy)]
struct BulkRead {
    sender: NodeId,
    tag: u64,
    share_factor: u32,
}

#[derive(Default)]
pub struct Reader {
    pending: VecDeque<PendingQuery>,
    pub reading_count: usize,
    /// The one bulk query that may be on the disk. Its cost is known only afterwards.
    bulk_read: Option<BulkRead>,
}

/// Whether `query` is part of a download, export, backup or copy, rather than a read that a user is waiting for.
fn is_bulk_query(query: &ShardQuery) -> bool {
    match query {
        ShardQuery::Offers(offer_ids) | ShardQuery::OffersWithoutWants(offer_ids) => {
            offer_ids.len() > MAX_INTERACTIVE_ITEM_COUNT as usize
        }
        ShardQuery::Scan(Scan {
            table: ScanTable::MemberOffers(_) | ScanTable::MemberFills(_),
            limit,
            ..
        }) => *limit > MAX_STEP_ITEM_COUNT,
        // Their reader must keep up with the log, and its gateway paces it.
        ShardQuery::Receipts { .. } | ShardQuery::ReceiptsAt { .. } => false,
        ShardQuery::Scan(Scan { limit, .. }) => *limit > MAX_INTERACTIVE_ITEM_COUNT,
    }
}

/// The sender continues from the cursor or revision in the reply.
fn limit_step(query: &mut ShardQuery) {
    match query {
        ShardQuery::Offers(_)
        | ShardQuery::OffersWithoutWants(_)
        | ShardQuery::ReceiptsAt { .. }
        | ShardQuery::Scan(Scan { table: ScanTable::OfferColumns, .. }) => {}
        ShardQuery::Scan(Scan { limit, .. }) | ShardQuery::Receipts { limit, .. } => {
            *limit = MAX_STEP_ITEM_COUNT.min(*limit)
        }
    }
}

/// The time to read, encode and send `reply`. The background budget corrects an error by the measured load.
fn estimate_cpu_time(reply: &ShardReply) -> Duration {
    let item_ns: usize = match reply {
        ShardReply::Offers(offers) | ShardReply::Scan { items: ScanItems::Offers(offers), .. } => {
            offers.iter().map(|offer| 400 + 30 * offer.wants.len()).sum()
        }
        ShardReply::Scan { items: ScanItems::Fills(fills), .. } => 1_000 * fills.len(),
        ShardReply::Scan { items, .. } => 10 * items.measure().1,
        _ => 0,
    };
    Duration::from_nanos(20_000 + item_ns as u64)
}

/// An upper bound of the offers that `query` visits, plus a fixed cost.
fn estimate_cost(query: &ShardQuery) -> usize {
    32 + match query {
        ShardQuery::Offers(offer_ids) | ShardQuery::OffersWithoutWants(offer_ids) => offer_ids.len(),
        ShardQuery::Scan(scan) => scan.limit as usize,
        ShardQuery::Receipts { .. } | ShardQuery::ReceiptsAt { .. } => 0,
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
        may_read_archive: bool,
        revision: Revision,
        query: ShardQuery,
    ) {
        if self.pending.len() >= MAX_PENDING_COUNT {
            context.count_event("shard_queries_refused");
            return context.send_message(sender, Message::QueryReply { tag, reply: ShardReply::Unavailable });
        }
        self.pending.push_back(PendingQuery {
            sender,
            tag,
            may_read_archive,
            revision,
            query,
            received_at: context.now,
            needs_disk: false,
        });
    }

    /// Sends the reply that a disk job has read.
    pub fn finish_read(&mut self, context: &mut Context, sender: NodeId, message: Message) {
        if let Message::QueryReply { tag, reply } = &message
            && let Some(read) = self.bulk_read.take_if(|read| (read.sender, read.tag) == (sender, *tag))
        {
            context.charge_background_step(estimate_cpu_time(reply) / read.share_factor);
        }
        context.send_message(sender, message);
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
        // A job that fails, or needs the archive, ends without a reply.
        self.bulk_read.take_if(|_| self.reading_count == 0);
        let (mut index, mut cost) = (0, 0);
        while let Some(pending) = self.pending.get(index) {
            if cost >= context.settings.shard_step_count {
                return context.request_poll(context.now);
            }
            let is_applied = pending.revision <= replica.state.revision();
            let deadline = pending.received_at + context.settings.shard_wait_timeout();
            let is_refused = !is_trusted || !is_applied && !is_current || context.is_due(deadline);
            let is_bulk = is_bulk_query(&pending.query);
            // After a longer wait, the sender would repeat the query on another replica.
            let max_pause =
                context.settings.read_attempt_timeout().min(context.settings.shard_wait_timeout()) / 2;
            let pause_end = pending.received_at + max_pause;
            let is_paused = is_bulk && !context.is_background_step_due() && !context.is_due(pause_end);
            // Bulk reads wait behind merges and checkpoints, so they must leave room for another read.
            let max_reading_count = MAX_READING_COUNT + usize::from(!is_bulk && self.bulk_read.is_some());
            let is_disk_busy = self.reading_count >= max_reading_count
                || is_bulk && self.bulk_read.is_some() && !context.is_due(pause_end);
            if !is_refused && (!is_applied || is_paused || pending.needs_disk && is_disk_busy) {
                index += 1;
                continue;
            }
            let Some(PendingQuery {
                sender, tag, may_read_archive, revision, mut query, received_at, ..
            }) = self.pending.remove(index)
            else {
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
            limit_step(&mut query);
            cost += estimate_cost(&query);
            let middle_revision =
                replica.state.offers.oldest_revision().0.midpoint(replica.state.revision().0);
            let share_factor = if revision.0 < middle_revision { OVERDUE_SHARE_FACTOR } else { 1 };
            let deferred_query = is_disk_busy.then(|| query.clone());
            let plan = replica.state.plan_query(revision, query, &context.settings);
            if let (QueryPlan::Read(..), Some(query)) = (&plan, deferred_query) {
                self.pending.insert(
                    index,
                    PendingQuery {
                        sender,
                        tag,
                        may_read_archive,
                        revision,
                        query,
                        received_at,
                        needs_disk: true,
                    },
                );
                continue;
            }
            match plan {
                QueryPlan::Reply(reply) => {
                    if is_bulk {
                        context.charge_background_step(estimate_cpu_time(&reply) / share_factor);
                    }
                    context.send_message(sender, Message::QueryReply { tag, reply });
                }
                QueryPlan::Read(mut lane, history, read_reply) => {
                    if is_bulk {
                        self.bulk_read.get_or_insert(BulkRead { sender, tag, share_factor });
                        lane = DiskLane::Background;
                    }
                    self.reading_count += 1;
                    replica.run_job(context, lane, move || match read_reply(&history) {
                        Ok(reply) => JobOutcome::QueryRead(sender, Ok(Message::QueryReply { tag, reply })),
                        Err(ReadFailure::Storage(error)) => JobOutcome::QueryRead(sender, Err(error)),
                        Err(_) if !may_read_archive => {
                            let reply = ShardReply::NeedsArchive;
                            JobOutcome::QueryRead(sender, Ok(Message::QueryReply { tag, reply }))
                        }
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
