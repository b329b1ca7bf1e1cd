//! The sequencer's log: recent entries in memory, all retained entries on disk, and a sparse index.
//!
//! Writes are asynchronous, with one group in flight. A conflicting suffix is never erased: the entries that
//! replace it are appended, and readers tell the two apart by their terms.

mod excerpt;
mod hints;
mod read;
mod repair;
mod replay;
mod retention;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use folkring_role::{Context, DiskLane};
use folkring_storage::{FileSystem, Log, LogPosition, Result};
use folkring_wire::batch::{CommittedBatch, RecentPositions};
use folkring_wire::codec::append_value;
use folkring_wire::sequencer::entry::{AppliedState, LogEntry};
use folkring_wire::sequencer::membership::RaftId;
use folkring_wire::sequencer::snapshot::{RetainedSlices, Snapshot, take_page};
use folkring_wire::stream::CommittedTerms;
use folkring_wire::{Instant, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use self::read::ReadAhead;
use self::repair::Repair;
use self::retention::Retention;
pub use self::retention::RetentionCompletion;
use crate::completion::Completion;

/// A segment spans at least this many index points, so a read skips little and truncation is precise.
const INDEX_POINTS_PER_SEGMENT: usize = 64;
/// A recovery from the shards can classify the entries of a machine log that has missed fewer terms than this.
const MAX_TERM_START_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub raft_id: RaftId,
    pub term: u64,
    /// 0 for no vote.
    pub voted_for: u64,
}

#[derive(Debug, Serialize, Deserialize)]
enum Record {
    Vote(Vote),
    /// Replaces any entry at or after its index. `commit_index` is at most that index.
    Entry {
        entry: LogEntry,
        commit_index: u64,
    },
    /// Replaces all entries.
    Snapshot {
        vote: Vote,
        snapshot: Box<Snapshot>,
    },
    /// A page of the slices of the snapshot at `snapshot_index`, whose record follows the last page. The first snapshot of
    /// a generation can exceed the size of a record. `offset` is the number of slices in the earlier pages.
    Slices {
        snapshot_index: u64,
        offset: usize,
        slices: Vec<(ShardId, CommittedBatch)>,
    },
}

/// An entry or snapshot that a write has made durable.
pub struct WrittenRecord {
    pub index: u64,
    pub term: u64,
    pub is_snapshot: bool,
    commit_index: u64,
    position: LogPosition,
}

struct CachedEntry {
    entry: LogEntry,
    /// `None` until the entry is durable.
    position: Option<LogPosition>,
}

/// An applied entry at which a read can start, or before which the log can be truncated.
#[derive(Clone)]
struct IndexPoint {
    state: AppliedState,
    position: Option<LogPosition>,
    applied_at: Instant,
    /// The value of [`EntryLog::body_bytes`] after that entry.
    body_bytes: u64,
}

/// The first index of each term, in ascending order.
#[derive(Clone, Default)]
struct TermIndex(Vec<(u64, u64)>);

impl TermIndex {
    fn get_term(&self, index: u64) -> Option<u64> {
        self.0.iter().rfind(|&&(first_index, _)| first_index <= index).map(|&(_, term)| term)
    }

    fn append_entry(&mut self, index: u64, term: u64) {
        while self.0.pop_if(|&mut (first_index, _)| first_index >= index).is_some() {}
        if self.get_term(index) != Some(term) {
            self.0.push((index, term));
        }
    }
}

pub struct EntryLog {
    file_system: Arc<dyn FileSystem>,
    log: Log,
    vote: Vote,
    applied: AppliedState,
    positions: RecentPositions,
    /// Never empty. The log starts after the first point.
    index_points: VecDeque<IndexPoint>,
    unindexed_bytes: usize,
    /// The total size of the bodies that the entries applied by this process name.
    body_bytes: u64,
    slices: Arc<RetainedSlices>,
    /// Consecutive slices after the retained ones, from a witness.
    copied_hints: Arc<RetainedSlices>,
    terms: TermIndex,
    /// A suffix of the log that includes every entry that is not yet both applied and durable.
    cache: VecDeque<CachedEntry>,
    cache_bytes: usize,
    unapplied_bytes: usize,
    queued_records: Vec<Record>,
    queued_bytes: usize,
    is_writing: bool,
    completed_write_count: u64,
    durable_commit_index: u64,
    pending_fetch_count: usize,
    read_aheads: BTreeMap<NodeId, ReadAhead>,
    repair: Repair,
    retention: Retention,
}

impl EntryLog {
    pub fn vote(&self) -> Vote {
        self.vote
    }

    pub fn applied(&self) -> &AppliedState {
        &self.applied
    }

    pub fn positions(&self) -> &RecentPositions {
        &self.positions
    }

    /// The index before the first retained entry.
    pub fn get_base_index(&self) -> u64 {
        self.index_points[0].state.index()
    }

    pub fn get_last_index(&self) -> u64 {
        self.cache.back().map_or(self.applied.index(), |last| last.entry.index)
    }

    pub fn get_term(&self, index: u64) -> Option<u64> {
        self.terms.get_term(index)
    }

    pub fn get_committed_terms(&self) -> CommittedTerms {
        let last_index = self.applied.index();
        let starts = &self.terms.0[..self.terms.0.partition_point(|&(index, _)| index <= last_index)];
        CommittedTerms {
            starts: starts[starts.len().saturating_sub(MAX_TERM_START_COUNT)..].into(),
            last_index,
        }
    }

    /// The commit index that a restart would find.
    pub fn durable_commit_index(&self) -> u64 {
        self.durable_commit_index
    }

    /// The size of the entries that wait for the write in flight.
    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub fn unapplied_bytes(&self) -> usize {
        self.unapplied_bytes
    }

    fn get_cache_offset(&self, index: u64) -> Option<usize> {
        Some(index.checked_sub(self.get_last_index() + 1 - self.cache.len() as u64)? as usize)
    }

    /// The entries from `first_index` on, or `None` if the first of them is not in memory.
    pub fn list_cached_entries(&self, first_index: u64) -> Option<impl Iterator<Item = &LogEntry>> {
        Some(self.cache.iter().skip(self.get_cache_offset(first_index)?).map(|cached| &cached.entry))
    }

    /// The snapshot at the start of the log, so that its recipient also receives every retained entry. The first
    /// snapshot of a generation omits its slices, which the recipient reads in pages.
    pub fn build_base_snapshot(&self) -> Snapshot {
        let state = self.index_points[0].state.clone();
        let slices = if state.is_awaiting_first_leader() { Arc::default() } else { self.slices.clone() };
        Snapshot { state, slices }
    }

    pub fn set_vote(&mut self, vote: Vote) {
        if vote != self.vote {
            let previous = self.vote;
            assert!(
                previous.voted_for == 0 || (previous.raft_id, previous.term) != (vote.raft_id, vote.term),
                "{vote:?} replaces {previous:?} in the same term"
            );
            self.vote = vote;
            self.queued_records.push(Record::Vote(vote));
        }
    }

    pub fn append_entry(&mut self, entry: LogEntry, commit_index: u64) {
        let (LogEntry { index, term, .. }, previous_term) = (&entry, self.get_term(entry.index - 1));
        assert!(previous_term <= Some(*term), "entry {index} of term {term} follows term {previous_term:?}");
        self.queued_bytes += entry.count_bytes();
        self.cache_entry(entry.clone(), None);
        self.queued_records.push(Record::Entry { commit_index: commit_index.min(entry.index), entry });
    }

    pub fn install_snapshot(&mut self, context: &Context, mut snapshot: Snapshot) {
        self.reset_entries(snapshot.clone(), None, context.now);
        if snapshot.state.is_awaiting_first_leader() {
            let retained = std::mem::take(&mut snapshot.slices);
            let (mut remaining, mut offset) =
                (folkring_wire::sequencer::snapshot::list_slices(&retained).peekable(), 0);
            while remaining.peek().is_some() {
                let slices = take_page(&mut remaining, context.settings.fetch_bytes);
                let next_offset = offset + slices.len();
                self.queued_records.push(Record::Slices {
                    snapshot_index: snapshot.state.index(),
                    offset,
                    slices,
                });
                offset = next_offset;
            }
        }
        self.queued_records.push(Record::Snapshot { vote: self.vote, snapshot: Box::new(snapshot) });
    }

    fn reset_entries(&mut self, snapshot: Snapshot, position: Option<LogPosition>, applied_at: Instant) {
        let Snapshot { state, slices } = snapshot;
        (self.cache, self.cache_bytes, self.unapplied_bytes) = (VecDeque::new(), 0, 0);
        self.terms = TermIndex(vec![(state.index(), state.term)]);
        self.positions.push_position(state.position);
        (self.applied, self.slices, self.copied_hints) = (state.clone(), slices, Arc::default());
        self.index_points =
            VecDeque::from([IndexPoint { state, position, applied_at, body_bytes: self.body_bytes }]);
    }

    fn discard_entries_from(&mut self, index: u64) {
        while let Some(last) = self.cache.pop_back_if(|last| last.entry.index >= index) {
            self.cache_bytes -= last.entry.count_bytes();
            self.unapplied_bytes -= last.entry.count_bytes();
        }
    }

    fn cache_entry(&mut self, entry: LogEntry, position: Option<LogPosition>) {
        // A lower index would replace a committed entry, and a higher one would leave a gap.
        let valid_indexes = self.applied.index() + 1..=self.get_last_index() + 1;
        assert!(valid_indexes.contains(&entry.index), "entry {} is outside {valid_indexes:?}", entry.index);
        self.discard_entries_from(entry.index);
        self.terms.append_entry(entry.index, entry.term);
        self.cache_bytes += entry.count_bytes();
        self.unapplied_bytes += entry.count_bytes();
        self.cache.push_back(CachedEntry { entry, position });
    }

    /// Applies the next entry, which must be committed. Also returns whether it names this incarnation.
    pub fn apply_next_entry(&mut self, context: &Context) -> (CommittedBatch, bool) {
        let offset = self.get_cache_offset(self.applied.index() + 1).expect("unapplied entries are cached");
        let CachedEntry { entry, position } = &self.cache[offset];
        let header = entry.decode_header();
        let names_incarnation = header.recovering_incarnations.contains(&context.incarnation);
        let batch = self.applied.apply_entry(entry, header);
        self.positions.push_position(batch.position);
        self.unapplied_bytes -= entry.count_bytes();
        let body_bytes = folkring_wire::order::Order::count_body_bytes(&entry.transactions);
        self.body_bytes += body_bytes as u64;
        self.unindexed_bytes += entry.count_bytes() + body_bytes;
        // A point at each map lets `find_map_after` answer without a read.
        if self.unindexed_bytes >= context.settings.sequencer_segment_bytes / INDEX_POINTS_PER_SEGMENT
            || matches!(batch.control, Some(folkring_wire::batch::Control::Map(_)))
        {
            self.add_index_point(context, *position);
        }
        let is_evictable =
            |first: &mut CachedEntry| first.position.is_some() && first.entry.index < batch.position.index;
        while self.cache_bytes > context.settings.stream_buffer_bytes
            && let Some(first) = self.cache.pop_front_if(is_evictable)
        {
            self.cache_bytes -= first.entry.count_bytes();
        }
        (batch, names_incarnation)
    }

    /// `position` is that of the last applied entry.
    fn add_index_point(&mut self, context: &Context, position: Option<LogPosition>) {
        self.unindexed_bytes = 0;
        self.index_points.push_back(IndexPoint {
            state: self.applied.clone(),
            position,
            applied_at: context.now,
            body_bytes: self.body_bytes,
        });
    }

    pub fn completed_write_count(&self) -> u64 {
        self.completed_write_count
    }

    /// Everything recorded so far is durable once [`Self::completed_write_count`] reaches this value.
    pub fn count_required_writes(&self) -> u64 {
        self.completed_write_count + u64::from(self.is_writing) + u64::from(!self.queued_records.is_empty())
    }

    pub fn start_write(&mut self, context: &mut Context) {
        if !self.is_writing && !self.queued_records.is_empty() {
            (self.is_writing, self.queued_bytes) = (true, 0);
            let (log, records) = (self.log.clone(), std::mem::take(&mut self.queued_records));
            context
                .run_disk_job(DiskLane::Log, move || write_records(&log, &records).map(Completion::Written));
        }
    }

    pub fn finish_write(&mut self, records: &[WrittenRecord]) {
        assert!(self.is_writing, "write {} ended without a start", self.completed_write_count + 1);
        self.is_writing = false;
        self.completed_write_count += 1;
        for record in records {
            self.durable_commit_index = self.durable_commit_index.max(record.commit_index);
            let cached = self.get_cache_offset(record.index).and_then(|offset| self.cache.get_mut(offset));
            if let Some(cached) = cached.filter(|cached| cached.entry.term == record.term) {
                cached.position = Some(record.position);
            }
            let point = self.index_points.iter_mut().rfind(|point| point.state.index() <= record.index);
            if let Some(point) = point
                && (point.state.index(), point.state.term) == (record.index, record.term)
            {
                point.position = Some(record.position);
            }
        }
    }
}

fn write_records(log: &Log, records: &[Record]) -> Result<Vec<WrittenRecord>> {
    let (mut payload, mut written) = (Vec::new(), Vec::with_capacity(records.len()));
    for record in records {
        payload.clear();
        append_value(&mut payload, record);
        let position = log.append(&payload);
        let (index, term, commit_index) = match record {
            Record::Vote(_) => continue,
            // The log's buffer would otherwise hold another copy of all pages.
            Record::Slices { .. } => {
                log.sync()?;
                continue;
            }
            Record::Entry { entry, commit_index } => (entry.index, entry.term, *commit_index),
            Record::Snapshot { snapshot, .. } => {
                (snapshot.state.index(), snapshot.state.term, snapshot.state.index())
            }
        };
        let is_snapshot = matches!(record, Record::Snapshot { .. });
        written.push(WrittenRecord { index, term, is_snapshot, commit_index, position });
    }
    log.sync()?;
    Ok(written)
}
