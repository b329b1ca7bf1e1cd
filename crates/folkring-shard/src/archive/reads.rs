//! Schedules the queries and loads that need the archive, so that many of them cannot starve each other.
//!
//! A read runs in steps of a few requests to the archive. It stays queued until it has a result or nobody waits for it,
//! so its speed does not depend on how often its sender repeats it. Half of the lanes take the oldest read, so that
//! every read ends. The others take the newest of the reads with the fewest steps. A short read thus passes long
//! searches, and some reads meet their deadlines even when the queue takes longer than that.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use folkring_history::catalog::Archive;
use folkring_history::reader::{HistoryReader, ReadFailure, ReadResult};
use folkring_role::{Context, DiskLane};
use folkring_shard_state::loader::{Load, LoadedValue};
use folkring_shard_state::query::ReadReply;
use folkring_wire::query::ShardReply;
use folkring_wire::{Instant, Message, NodeId};

use crate::history_jobs::HistoryOutcome;
use crate::replica::{FileSetId, JobOutcome, Replica};

const LANE_COUNT: usize = 4;
/// Beyond these, a read is left to the sender's next attempt. A query can hold 10,000 offers, and a load only its key.
const MAX_QUERY_COUNT: usize = 128;
const MAX_LOAD_COUNT: usize = 1024;

pub enum ArchiveRead {
    Query { sender: NodeId, tag: u64, read_reply: ReadReply },
    Load(Load),
}

pub struct PendingRead {
    read: ArchiveRead,
    /// Its archive retains the progress of this read's searches.
    history: HistoryReader,
    sequence: u64,
    step_count: u64,
    /// These two apply to a load: the file set of its loader, and when it ends unless a check has asked for it again.
    file_set: FileSetId,
    load_deadline: Instant,
}

pub enum StepResult {
    Unfinished(Box<PendingRead>),
    Query { sender: NodeId, tag: u64, reply: ReadResult<ShardReply> },
    Load { load: Load, file_set: FileSetId, value: ReadResult<LoadedValue> },
}

impl PendingRead {
    fn run_step(self: Box<Self>) -> StepResult {
        let value = match &self.read {
            &ArchiveRead::Query { sender, tag, ref read_reply } => {
                return match read_reply(&self.history) {
                    Err(ReadFailure::Unfinished) => StepResult::Unfinished(self),
                    reply => StepResult::Query { sender, tag, reply },
                };
            }
            ArchiveRead::Load(load) => load.read_value(&self.history),
        };
        match self.read {
            ArchiveRead::Load(load) if !matches!(value, Err(ReadFailure::Unfinished)) => {
                StepResult::Load { load, file_set: self.file_set, value }
            }
            _ => StepResult::Unfinished(self),
        }
    }
}

#[derive(Default)]
pub struct ArchiveReads {
    pub archive: Option<Arc<Archive>>,
    /// The reads that wait for a lane, by sequence.
    queue: BTreeMap<u64, Box<PendingRead>>,
    last_sequence: u64,
    is_lane_busy: [bool; LANE_COUNT],
    /// Of the queued and running queries, by sender and tag. A gateway repeats a slow query under the same tag.
    query_deadlines: BTreeMap<(NodeId, u64), Instant>,
    load_count: usize,
}

impl ArchiveReads {
    pub fn begin_read(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        read: ArchiveRead,
        history: HistoryReader,
    ) {
        let deadline = context.now + context.settings.request_timeout();
        match &read {
            &ArchiveRead::Query { sender, tag, .. } => {
                if let Some(previous_deadline) = self.query_deadlines.get_mut(&(sender, tag)) {
                    *previous_deadline = deadline;
                    return;
                }
                if self.query_deadlines.len() >= MAX_QUERY_COUNT {
                    context.count_event("shard_queries_refused");
                    let reply = ShardReply::Unavailable;
                    return context.send_message(sender, Message::QueryReply { tag, reply });
                }
                self.query_deadlines.insert((sender, tag), deadline);
            }
            ArchiveRead::Load(load) if self.load_count >= MAX_LOAD_COUNT => {
                return replica.state.loader.store_value(load, None);
            }
            ArchiveRead::Load(_) => self.load_count += 1,
        }
        context.count_event("shard_archive_reads");
        self.last_sequence += 1;
        let archive = self.archive.as_ref().map(|archive| Arc::new(archive.create_handle()));
        let pending = PendingRead {
            read,
            history: HistoryReader { archive, ..history },
            sequence: self.last_sequence,
            step_count: 0,
            file_set: replica.file_set,
            load_deadline: deadline,
        };
        self.queue.insert(pending.sequence, Box::new(pending));
        self.start_steps(context, replica);
    }

    pub fn cancel_query(&mut self, sender: NodeId, tag: u64) {
        self.query_deadlines.entry((sender, tag)).and_modify(|deadline| *deadline = Instant::default());
    }

    /// No failure stops or quarantines the replica, because its own files are not at fault.
    pub fn complete_step(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        lane_index: usize,
        result: StepResult,
    ) {
        self.is_lane_busy[lane_index] = false;
        if matches!(result, StepResult::Query { reply: Err(_), .. } | StepResult::Load { value: Err(_), .. })
        {
            context.count_event("shard_archive_read_failures");
            self.archive.iter().for_each(|archive| archive.discard_cached_blocks());
        }
        match result {
            StepResult::Unfinished(pending) => drop(self.queue.insert(pending.sequence, pending)),
            StepResult::Query { sender, tag, reply } => {
                self.query_deadlines.remove(&(sender, tag));
                let reply =
                    reply.unwrap_or_else(|failure| ShardReply::ArchiveUnavailable(failure.to_string()));
                context.send_message(sender, Message::QueryReply { tag, reply });
            }
            StepResult::Load { load, file_set, value } => {
                self.load_count -= 1;
                if file_set == replica.file_set {
                    let value = value.unwrap_or(LoadedValue::ArchiveUnavailable);
                    replica.state.loader.store_value(&load, Some(value));
                }
            }
        }
        self.start_steps(context, replica);
    }

    fn remove_abandoned_reads(&mut self, context: &mut Context, replica: &mut Replica) {
        let (loader, now) = (&mut replica.state.loader, context.now);
        let next_deadline = now + context.settings.request_timeout();
        let abandoned = self.queue.extract_if(.., |_, pending| match &pending.read {
            &ArchiveRead::Query { sender, tag, .. } => now >= self.query_deadlines[&(sender, tag)],
            ArchiveRead::Load(_) if pending.file_set != replica.file_set => true,
            ArchiveRead::Load(_) if now < pending.load_deadline => false,
            ArchiveRead::Load(load) => {
                pending.load_deadline = next_deadline;
                !loader.take_request_flag(load)
            }
        });
        for (_, pending) in Vec::from_iter(abandoned) {
            context.count_event("shard_archive_reads_abandoned");
            match pending.read {
                ArchiveRead::Query { sender, tag, .. } => drop(self.query_deadlines.remove(&(sender, tag))),
                ArchiveRead::Load(load) => {
                    self.load_count -= 1;
                    if pending.file_set == replica.file_set {
                        loader.store_value(&load, None);
                    }
                }
            }
        }
    }

    fn start_steps(&mut self, context: &mut Context, replica: &mut Replica) {
        if self.is_lane_busy.contains(&false) {
            self.remove_abandoned_reads(context, replica);
        }
        while let Some(lane_index) = self.is_lane_busy.iter().position(|is_busy| !is_busy) {
            let selected = match lane_index.is_multiple_of(2) {
                true => self.queue.values().next(),
                false => self.queue.values().min_by_key(|read| (read.step_count, Reverse(read.sequence))),
            };
            let Some(sequence) = selected.map(|pending| pending.sequence) else { return };
            let mut pending = self.queue.remove(&sequence).expect("the selected read is queued");
            pending.step_count += 1;
            self.is_lane_busy[lane_index] = true;
            replica.run_job(context, DiskLane::ArchiveRead(lane_index as u8), move || {
                JobOutcome::History(HistoryOutcome::ArchiveStep(lane_index, pending.run_step()))
            });
        }
    }
}
