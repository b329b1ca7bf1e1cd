//! The slices that a local replica has not yet saved itself, in memory and in a write-ahead log.
//!
//! Each slice names the replicas for which it may be reported, and stays until all of them have saved it. It is removed
//! earlier only if a committed entry contradicts it. The slices of a dead replica stay indefinitely, and are written
//! again at the end of the log so that they do not prevent its truncation.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use folkring_role::{Context, DiskLane, Pacer};
use folkring_storage::{
    FileSystem, Log, LogOptions, LogPosition, Result, complete_interrupted_erase, erase_storage,
};
use folkring_wire::batch::{Control, Position};
use folkring_wire::codec::{append_value, encode_value, take_value};
use folkring_wire::recovery::{Suffix, SuffixEntry};
use folkring_wire::stream::CommittedTerms;
use folkring_wire::{Instant, NodeId};
use serde::{Deserialize, Serialize};

const LOG_NAME: &str = "machine";
/// No further slice is stored for a replica that is this far behind. Its [`Suffix`] must fit in one message.
pub(crate) const MAX_BACKLOG_BYTES: u64 = 32 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Slice {
    pub entry: SuffixEntry,
    /// The slice has the slots that this map gives to `replicas`.
    pub map_version: u64,
    pub replicas: Vec<NodeId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Progress {
    terms: CommittedTerms,
    committed: Position,
    /// The first committed entry that the node received after its files were created.
    first_index: Option<u64>,
}

#[derive(Serialize, Deserialize)]
enum Record {
    /// Replaces any slice with its index.
    Slice(Slice),
    /// Ends each group. Zeros may follow it in its record.
    Progress(Progress),
}

struct StoredSlice {
    slice: Slice,
    stored_at: Instant,
    /// The total size of the slices that were stored before it.
    byte_offset: u64,
    /// `None` until it is synced.
    log_position: Option<LogPosition>,
}

pub(crate) enum Completion {
    /// The start of the group, and the index and `byte_offset` of each of its slices.
    Written(Result<LogPosition>, Vec<(u64, u64)>),
    Maintained(Result<()>),
}

pub(crate) struct SliceStore {
    log: Log,
    /// By log index.
    slices: BTreeMap<u64, StoredSlice>,
    /// The `stored_at` and `byte_offset` of each replica's first slice.
    backlog_starts: BTreeMap<NodeId, (Instant, u64)>,
    end_byte_offset: u64,
    progress: Progress,
    /// The next group holds the slices from this index on.
    first_unwritten_index: Option<u64>,
    last_group_position: LogPosition,
    /// The slices before this position have been written again, or will be with the next group.
    rewritten_before: LogPosition,
    is_writing: bool,
    is_maintaining: bool,
    maintenance_pacer: Pacer,
}

impl SliceStore {
    /// A log with any damage is discarded, like a lost disk.
    pub fn open(context: &mut Context, file_system: &Arc<dyn FileSystem>) -> Result<Self> {
        let is_own_file = |name: &str| name.starts_with(LOG_NAME);
        complete_interrupted_erase(file_system, is_own_file)?;
        match Self::replay_log(context, file_system) {
            Err(error) if error.is_corruption() => {
                tracing::warn!(%error, "discarding the machine log");
                context.count_event("machine_log_corrupt_at_start");
                erase_storage(file_system, is_own_file)?;
                Self::replay_log(context, file_system)
            }
            result => result,
        }
    }

    fn replay_log(context: &Context, file_system: &Arc<dyn FileSystem>) -> Result<Self> {
        let maximum_segment_bytes = context.settings.shard_segment_bytes;
        let mut store = Self {
            log: Log::open(
                file_system,
                LOG_NAME,
                LogOptions { maximum_segment_bytes, ..Default::default() },
            )?,
            slices: BTreeMap::new(),
            backlog_starts: BTreeMap::new(),
            end_byte_offset: 0,
            progress: Progress::default(),
            first_unwritten_index: None,
            last_group_position: LogPosition::default(),
            rewritten_before: LogPosition::default(),
            is_writing: false,
            is_maintaining: false,
            maintenance_pacer: Pacer::default(),
        };
        for record in store.log.read_from(LogPosition::default()) {
            let record = record?;
            match take_value(&mut &record.payload[..]) {
                Record::Slice(slice) => {
                    store.remove_conflicting_slices(slice.entry.batch.position);
                    store.insert_slice(context, slice, Some(record.position));
                }
                Record::Progress(progress) => {
                    store.confirm_slices(progress.committed);
                    store.progress = progress;
                }
            }
        }
        Ok(store)
    }

    pub fn contains_index(&self, index: u64) -> bool {
        self.slices.contains_key(&index)
    }

    pub fn contains_position(&self, position: Position) -> bool {
        self.slices.get(&position.index).is_some_and(|stored| stored.slice.entry.batch.position == position)
    }

    pub fn is_writing(&self) -> bool {
        self.is_writing
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.log.get_disk_bytes()
    }

    /// The time and the bytes of slices since the first one that `replica` has not saved.
    pub fn measure_backlog(&self, context: &Context, replica: NodeId) -> (Duration, u64) {
        let Some(&(stored_at, byte_offset)) = self.backlog_starts.get(&replica) else {
            return Default::default();
        };
        (context.now.duration_since(stored_at), self.end_byte_offset - byte_offset)
    }

    /// No slice with its index may be stored: that one may have been acknowledged.
    pub fn append_slice(&mut self, context: &Context, slice: Slice) {
        let index = slice.entry.batch.position.index;
        assert!(!self.contains_index(index), "only a committed entry may replace the slice at index {index}");
        assert!(
            !matches!(slice.entry.batch.control, Some(Control::Map(_))),
            "the slice at index {index} has a map, which only a replica's own disk may report"
        );
        if !slice.replicas.is_empty() {
            self.first_unwritten_index = Some(index.min(self.first_unwritten_index.unwrap_or(index)));
            self.insert_slice(context, slice, None);
        }
    }

    fn insert_slice(&mut self, context: &Context, slice: Slice, log_position: Option<LogPosition>) {
        let (stored_at, byte_offset) = (context.now, self.end_byte_offset);
        self.end_byte_offset += slice.entry.batch.count_bytes() as u64;
        for &replica in &slice.replicas {
            self.backlog_starts.entry(replica).or_insert((stored_at, byte_offset));
        }
        let index = slice.entry.batch.position.index;
        self.slices.insert(index, StoredSlice { slice, stored_at, byte_offset, log_position });
    }

    pub fn update_terms(&mut self, terms: &CommittedTerms) {
        if terms.last_index > self.progress.terms.last_index {
            self.progress.terms.clone_from(terms);
        }
    }

    /// The commit becomes durable with the next group.
    pub fn record_commit(&mut self, context: &mut Context, position: Position) {
        if self.remove_conflicting_slices(position) {
            context.count_event("machine_log_suffixes_dropped");
        }
        self.confirm_slices(position);
        self.progress.committed = position;
        self.progress.first_index.get_or_insert(position.index);
    }

    /// Removes a slice with the index of `position` and another hash, and the slices that continue it.
    fn remove_conflicting_slices(&mut self, position: Position) -> bool {
        if !self.contains_index(position.index) || self.contains_position(position) {
            return false;
        }
        let mut index = position.index;
        while let Some(removed) = self.slices.remove(&index)
            && let Some(next) = self.slices.get(&(index + 1))
            && next.slice.entry.batch.previous == removed.slice.entry.batch.position
        {
            index += 1;
        }
        true
    }

    fn confirm_slices(&mut self, mut committed: Position) {
        while let Some(StoredSlice { slice: Slice { entry, .. }, .. }) = self.slices.get_mut(&committed.index)
            && entry.batch.position == committed
            && entry.unconfirmed_term.take().is_some()
        {
            committed = entry.batch.previous;
        }
    }

    /// Records that `replica` no longer needs the slices up to `last_index`.
    pub fn release_slices(&mut self, replica: NodeId, last_index: u64) {
        let is_unneeded = |_: &u64, stored: &mut StoredSlice| {
            stored.slice.replicas.retain(|&other| other != replica);
            stored.slice.replicas.is_empty()
        };
        self.slices.extract_if(..=last_index, is_unneeded).for_each(drop);
        match self.slices.range(last_index..).find(|(_, stored)| stored.slice.replicas.contains(&replica)) {
            Some((_, first)) => self.backlog_starts.insert(replica, (first.stored_at, first.byte_offset)),
            None => self.backlog_starts.remove(&replica),
        };
    }

    /// The entries with which `replica` could continue from `position`, where its map has `map_version`.
    pub fn list_synced_entries(
        &self,
        replica: NodeId,
        mut position: Position,
        map_version: u64,
    ) -> impl Iterator<Item = &SuffixEntry> {
        self.slices.range(position.index + 1..).map_while(
            move |(_, StoredSlice { slice, log_position, .. })| {
                let is_next = slice.entry.batch.previous == position
                    && log_position.is_some()
                    && slice.map_version == map_version
                    && slice.replicas.contains(&replica);
                position = slice.entry.batch.position;
                is_next.then_some(&slice.entry)
            },
        )
    }

    pub fn read_suffix(&self, replica: NodeId, position: Position, map_version: u64) -> Suffix {
        Suffix {
            entries: self.list_synced_entries(replica, position, map_version).cloned().collect(),
            terms: self.progress.terms.clone(),
            is_incomplete: self.progress.first_index.is_none_or(|first_index| position.index < first_index),
        }
    }

    /// Returns whether it has started one.
    pub fn start_write(&mut self, context: &mut Context) -> bool {
        let Some(first_index) = self.first_unwritten_index.take_if(|_| !self.is_writing) else {
            return false;
        };
        let (records, keys): (Vec<_>, Vec<_>) = (self.slices.range(first_index..))
            .map(|(&index, stored)| (Record::Slice(stored.slice.clone()), (index, stored.byte_offset)))
            .unzip();
        let (log, progress) = (self.log.clone(), Record::Progress(self.progress.clone()));
        context.count_event("machine_log_syncs");
        context.run_disk_job(DiskLane::Log, move || {
            let (start, mut payload) = (log.get_end_position(), Vec::new());
            for record in &records {
                payload.clear();
                append_value(&mut payload, record);
                log.append(&payload);
            }
            log.append_padded(encode_value(&progress));
            Completion::Written(log.sync().map(|()| start), keys)
        });
        self.is_writing = true;
        true
    }

    pub fn finish_job(&mut self, completion: Completion) -> Result<()> {
        match completion {
            Completion::Written(result, keys) => {
                assert!(self.is_writing, "the write of the slices {keys:?} ended without a start");
                (self.last_group_position, self.is_writing) = (result?, false);
                for (index, byte_offset) in keys {
                    let stored = self.slices.get_mut(&index);
                    if let Some(stored) = stored.filter(|stored| stored.byte_offset == byte_offset) {
                        stored.log_position = Some(self.last_group_position);
                    }
                }
                Ok(())
            }
            Completion::Maintained(result) => {
                self.is_maintaining = false;
                result.or_else(|error| if error.is_disk_full() { Ok(()) } else { Err(error) })
            }
        }
    }

    pub fn poll_maintenance(&mut self, context: &mut Context) {
        if !self.maintenance_pacer.try_acquire(context, context.settings.shard_tick() / 2) {
            return;
        }
        let map = context.map();
        // An outdated map lacks only ids from its `next_node_id` upward.
        let is_removed = |replica: &NodeId| *replica < map.next_node_id && !map.nodes.contains_key(replica);
        while let Some(replica) = self.backlog_starts.keys().copied().find(is_removed) {
            self.release_slices(replica, u64::MAX);
        }
        self.truncate_log(context);
        if !self.is_maintaining && self.log.needs_maintenance() {
            self.is_maintaining = true;
            let log = self.log.clone();
            context.run_disk_job(DiskLane::Background, move || Completion::Maintained(log.run_maintenance()));
        }
    }

    fn truncate_log(&mut self, context: &mut Context) {
        let positions = self.slices.values().filter_map(|stored| stored.log_position);
        let start = positions.fold(self.last_group_position, LogPosition::min);
        self.log.truncate_before(start);
        let needed_bytes: usize =
            self.slices.values().map(|stored| stored.slice.entry.batch.count_bytes()).sum();
        let max_bytes = 2 * (needed_bytes as u64 + context.settings.shard_segment_bytes);
        if self.log.count_bytes_from(start) > max_bytes && start >= self.rewritten_before {
            context.count_event("machine_log_rewrites");
            (self.first_unwritten_index, self.rewritten_before) = (Some(0), self.log.get_end_position());
        }
    }
}
