//! Reads applied entries from disk, for a lagging follower or a subscriber that no relay can serve.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use folkring_book::Revision;
use folkring_role::{Context, DiskLane};
use folkring_storage::{LogIterator, LogRecord, Result};
pub(super) use folkring_wire::batch::append_slice;
use folkring_wire::batch::{CommittedBatch, Control, slice_batches};
use folkring_wire::codec::{decode_value, encode_value};
use folkring_wire::map::SlotSet;
use folkring_wire::order::Order;
use folkring_wire::sequencer::entry::{AppliedState, LogEntry};
use folkring_wire::sequencer::snapshot::RetainedSlices;
use folkring_wire::stream::{FetchReply, FetchRequest};
use folkring_wire::stripe::JoinRequest;
use folkring_wire::{Instant, Message, NodeId};

use super::hints::find_covering_slice;
use super::{EntryLog, IndexPoint, Record, TermIndex};
use crate::completion::Completion;

/// Further requests are dropped, and their senders try another sequencer after a timeout.
const MAX_PENDING_FETCH_COUNT: usize = 64;
const MAX_READ_AHEAD_BYTES: usize = 1 << 20;
/// A read that returns no transactions is this many times as long.
const CONTROL_READ_MULTIPLE: usize = 8;

/// The size and time of the last read for one node.
pub(super) struct ReadAhead {
    byte_count: usize,
    read_at: Instant,
}

/// Yields the applied entries after an index point, each with its batch. It runs in a disk job.
pub struct EntryReader {
    records: LogIterator,
    terms: TermIndex,
    last_index: u64,
    corrupt_index: Arc<AtomicU64>,
    pub state: AppliedState,
}

impl EntryReader {
    /// A corrupt record ends the entries, and is left to `repair`.
    fn read_record(&mut self) -> Result<Option<LogRecord>> {
        match self.records.next().transpose() {
            Err(error) if error.is_corruption() => {
                self.corrupt_index.fetch_max(self.state.index() + 1, Ordering::Relaxed);
                Ok(None)
            }
            result => result,
        }
    }

    pub fn read_entry(&mut self) -> Result<Option<(LogEntry, CommittedBatch)>> {
        while self.state.index() < self.last_index
            && let Some(record) = self.read_record()?
        {
            if let Record::Entry { entry, .. } = decode_value(&record.payload)
                && entry.index == self.state.index() + 1
                && self.terms.get_term(entry.index) == Some(entry.term)
            {
                let batch = self.state.apply_entry(&entry, entry.decode_header());
                return Ok(Some((entry, batch)));
            }
        }
        Ok(None)
    }

    /// Skips entries until `is_requested`, then reads until their size reaches `max_bytes`.
    pub fn read_entries(
        self,
        is_requested: impl Fn(&CommittedBatch) -> bool,
        max_bytes: usize,
    ) -> Result<(Vec<LogEntry>, Vec<CommittedBatch>)> {
        self.read_measured(is_requested, LogEntry::count_bytes, max_bytes)
    }

    fn read_measured(
        mut self,
        is_requested: impl Fn(&CommittedBatch) -> bool,
        count_bytes: fn(&LogEntry) -> usize,
        max_bytes: usize,
    ) -> Result<(Vec<LogEntry>, Vec<CommittedBatch>)> {
        let (mut output, mut byte_count) = ((Vec::new(), Vec::new()), 0);
        while byte_count < max_bytes
            && let Some((entry, batch)) = self.read_entry()?
        {
            if is_requested(&batch) {
                byte_count += count_bytes(&entry);
                output.extend([(entry, batch)]);
            }
        }
        Ok(output)
    }
}

/// Whether a replica at `index` has more of a lost log than the recovery that built `slice` found. It must copy a peer.
fn is_abandoned_by(slice: &CommittedBatch, index: u64) -> bool {
    slice.starts_generation() && (slice.previous.index + 1..slice.position.index).contains(&index)
}

impl EntryLog {
    /// Returns the size of the next read for `node_id`. A node requests one read at a time, so the size doubles
    /// while its requests continue. With a fixed small size, the log could grow faster than the node reads it.
    pub fn select_read_bytes(&mut self, context: &Context, node_id: NodeId) -> usize {
        let settings = &context.settings;
        self.read_aheads.retain(|_, last| context.now < last.read_at + settings.health_timeout());
        let last_bytes = self.read_aheads.get(&node_id).map_or(0, |last| last.byte_count);
        let byte_count = last_bytes.saturating_mul(2).min(MAX_READ_AHEAD_BYTES).max(settings.fetch_bytes);
        self.read_aheads.insert(node_id, ReadAhead { byte_count, read_at: context.now });
        byte_count
    }

    /// Returns a reader that starts at or before the entry after `index`, if that entry is on disk.
    pub fn create_reader(&self, index: u64) -> Option<EntryReader> {
        self.create_reader_at(self.find_index_point(|state| state.index() <= index)?)
    }

    pub(super) fn find_index_point(
        &self,
        is_early_enough: impl Fn(&AppliedState) -> bool,
    ) -> Option<&IndexPoint> {
        self.index_points
            .get(self.index_points.partition_point(|point| is_early_enough(&point.state)).checked_sub(1)?)
    }

    fn create_reader_at(&self, point: &IndexPoint) -> Option<EntryReader> {
        Some(EntryReader {
            records: self.log.read_from(point.position?),
            terms: self.terms.clone(),
            last_index: self.applied.index(),
            corrupt_index: self.repair.corrupt_index.clone(),
            state: point.state.clone(),
        })
    }

    pub fn start_fetch(
        &mut self,
        context: &mut Context,
        from: NodeId,
        tag: u64,
        request: FetchRequest,
        stable_revision: Revision,
    ) {
        if let Some(slices) = self.fetch_slices(context, &self.copied_hints, &request) {
            context.count_event("sequencer_copied_hints_served");
            return context
                .send_message(from, Message::FetchedLog { tag, reply: FetchReply::Batches(slices) });
        }
        let point = match request {
            FetchRequest::AfterIndex { index, .. }
            | FetchRequest::Orders { after_index: index }
            | FetchRequest::Hints { after_index: index, .. } => {
                self.find_index_point(|state| state.index() <= index)
            }
            FetchRequest::AfterRevision(revision) | FetchRequest::WithControls(_, revision) => {
                self.find_index_point(|state| state.position.revision <= revision)
            }
        };
        let reader = match point.map(|point| self.create_reader_at(point)) {
            Some(Some(reader)) => reader,
            Some(None) => {
                return context
                    .send_message(from, Message::FetchedLog { tag, reply: FetchReply::Batches(Vec::new()) });
            }
            None => {
                let reply = self.fetch_truncated(context, &request);
                return context.send_message(from, Message::FetchedLog { tag, reply });
            }
        };
        if self.pending_fetch_count >= MAX_PENDING_FETCH_COUNT {
            return context.count_event("sequencer_fetches_dropped");
        }
        self.pending_fetch_count += 1;
        let max_bytes = self.select_read_bytes(context, from);
        context.run_disk_job(DiskLane::Read, move || {
            read_reply(reader, from, tag, request, max_bytes, stable_revision)
        });
    }

    pub fn finish_fetch(&mut self) {
        self.pending_fetch_count -= 1;
    }

    /// Answers a request that starts before the log, which only retained slices can satisfy.
    fn fetch_truncated(&self, context: &mut Context, request: &FetchRequest) -> FetchReply {
        let Some(slices) = self.fetch_slices(context, &self.slices, request) else {
            return FetchReply::Truncated { oldest: self.index_points[0].state.position };
        };
        context.count_event("sequencer_retained_slices_served");
        FetchReply::Batches(slices)
    }

    /// Returns `None` unless `request` is for one shard, and `source` has its next slice.
    fn fetch_slices(
        &self,
        context: &Context,
        source: &RetainedSlices,
        request: &FetchRequest,
    ) -> Option<Vec<CommittedBatch>> {
        let (shard_id, slots, index, last_index) = match request {
            FetchRequest::AfterIndex { index, slice: Some((shard_id, slots)) } => {
                (shard_id, slots, *index, u64::MAX)
            }
            FetchRequest::Hints { after_index, last_index, slots, shard_id: Some(shard_id) } => {
                (shard_id, slots, *after_index, *last_index)
            }
            _ => return None,
        };
        let slices = source.get(shard_id)?;
        find_covering_slice(slices, index + 1).filter(|next| !is_abandoned_by(next, index))?;
        let mut byte_count = 0;
        let requested = slices.iter().filter(|slice| slice.position.index > index).take_while(|slice| {
            let is_within_limit =
                byte_count < context.settings.fetch_bytes && slice.previous.index < last_index;
            byte_count += slice.count_bytes();
            is_within_limit
        });
        Some(slice_batches(requested, slots))
    }
}

/// The bytes that `entry` adds to a reply. The bodies of an order count half, because a log server's reply takes longer.
fn count_reply_bytes(entry: &LogEntry) -> usize {
    entry.count_bytes() + Order::count_body_bytes(&entry.transactions) / 2
}

fn read_reply(
    reader: EntryReader,
    requester: NodeId,
    tag: u64,
    request: FetchRequest,
    max_bytes: usize,
    stable_revision: Revision,
) -> Result<Completion> {
    let build_reply =
        |batches| Completion::Fetched { to: requester, tag, reply: FetchReply::Batches(batches) };
    let (entries, slots) = match request {
        FetchRequest::AfterIndex { index, slice } => {
            let is_requested = |batch: &CommittedBatch| batch.position.index > index;
            (
                reader.read_measured(is_requested, count_reply_bytes, max_bytes)?.1,
                slice.map(|(_, slots)| slots),
            )
        }
        FetchRequest::Hints { after_index, last_index, slots, .. } => {
            let (reader, is_requested) = (
                EntryReader { last_index: last_index.min(reader.last_index), ..reader },
                |batch: &CommittedBatch| batch.position.index > after_index,
            );
            if slots == SlotSet::default() {
                let (_, mut entries) =
                    reader.read_entries(is_requested, max_bytes * CONTROL_READ_MULTIPLE)?;
                entries.iter_mut().for_each(|entry| entry.transactions.clear());
                (entries, Some(slots))
            } else {
                (reader.read_measured(is_requested, count_reply_bytes, max_bytes)?.1, Some(slots))
            }
        }
        FetchRequest::AfterRevision(revision) | FetchRequest::WithControls(_, revision) => {
            let adds_controls = matches!(request, FetchRequest::WithControls(..));
            (read_after_revision(reader, revision, stable_revision, max_bytes, adds_controls)?, None)
        }
        FetchRequest::Orders { after_index } => {
            let (_, mut entries) =
                reader.read_entries(|batch| batch.position.index > after_index, max_bytes)?;
            for entry in entries.iter_mut().filter(|entry| !Order::is_order(&entry.transactions)) {
                (entry.control, entry.transactions) = Default::default();
            }
            return Ok(build_reply(entries));
        }
    };
    if entries.iter().any(|entry| Order::is_order(&entry.transactions)) {
        return Ok(Completion::OrdersFetched(JoinRequest { requester, tag, entries, slots }));
    }
    Ok(build_reply(slots.map(|slots| slice_batches(&entries, &slots)).unwrap_or(entries)))
}

/// Replaces the control of each batch by the fill horizon. A backup needs that, but keeps no batch without transactions,
/// and the `backup` of release 0.1.0 cannot decode a newer map.
fn read_after_revision(
    mut reader: EntryReader,
    revision: Revision,
    stable_revision: Revision,
    max_bytes: usize,
    adds_controls: bool,
) -> Result<Vec<CommittedBatch>> {
    let (mut batches, mut byte_count, mut added_version) = (Vec::new(), 0, None);
    while byte_count < max_bytes
        && let map = reader.state.map.clone()
        && let Some((entry, batch)) = reader.read_entry()?
        && batch.position.revision <= stable_revision
    {
        if batch.position.revision > revision {
            byte_count += count_reply_bytes(&entry);
            let (horizon, version) = (reader.state.fill_horizon, map.extension.admission_version);
            let has_transactions = batch.position.revision > batch.previous.revision;
            let copy = (adds_controls && has_transactions && added_version.replace(version) != Some(version))
                .then(|| {
                    let map = map.extract_controls();
                    byte_count += encode_value(&map).len();
                    CommittedBatch {
                        control: Some(Control::Map(map.into())),
                        transactions: Default::default(),
                        ..batch
                    }
                });
            batches.push(CommittedBatch {
                control: (horizon > 0).then_some(Control::FillHorizon(horizon)),
                ..batch
            });
            batches.extend(copy);
        }
    }
    Ok(batches)
}
