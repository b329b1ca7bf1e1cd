//! Opens the log at startup. A log with any damage is discarded whole, and the node gets a new Raft id.

use std::collections::VecDeque;

use folkring_role::{Context, NodeConfig};
use folkring_storage::{
    Log, LogOptions, LogPosition, LogRecord, Result, StorageError, complete_interrupted_erase, erase_storage,
    read_atomic_file,
};
use folkring_wire::Role;
use folkring_wire::codec::decode_value;
use folkring_wire::sequencer::entry::AppliedState;
use folkring_wire::sequencer::membership::{Membership, RaftId};
use folkring_wire::sequencer::snapshot::Snapshot;

use super::retention::{CHECKPOINT_NAME, Checkpoint};
use super::{EntryLog, Record, Vote, write_records};

const LOG_NAME: &str = "sequencer";

fn is_own_file(name: &str) -> bool {
    name.starts_with(LOG_NAME)
}

fn report_corruption(reason: &'static str) -> StorageError {
    StorageError::Corrupt { file_name: format!("{LOG_NAME}-*.log"), offset: 0, reason }
}

impl EntryLog {
    pub fn open(context: &mut Context, config: &NodeConfig) -> Result<Self> {
        complete_interrupted_erase(&config.file_system, is_own_file)?;
        let is_founder = config.is_first_start && config.map.version == 1;
        match Self::replay_files(context, config, is_founder) {
            Err(error) if error.is_corruption() => {
                tracing::warn!(%error, "discarding the sequencer's log; it rejoins as a learner");
                context.count_event("sequencer_corrupt_log_erased");
                erase_storage(&config.file_system, is_own_file)?;
                Self::replay_files(context, config, false)
            }
            result => result,
        }
    }

    fn replay_files(context: &mut Context, config: &NodeConfig, is_founder: bool) -> Result<Self> {
        let maximum_segment_bytes = context.settings.sequencer_segment_bytes as u64;
        let options = LogOptions { maximum_segment_bytes, ..LogOptions::default() };
        let log = Log::open(&config.file_system, LOG_NAME, options)?;
        let checkpoint = match read_atomic_file(&config.file_system, CHECKPOINT_NAME)? {
            Some(contents) => decode_value(&contents),
            None => {
                if log.count_bytes_from(LogPosition::default()) == 0 {
                    write_records(&log, &[build_first_record(context, is_founder)])?;
                }
                read_first_snapshot(&log)?
            }
        };
        let mut records = log.read_from(checkpoint.position);
        if records.next().transpose()?.is_none_or(|first| first.position != checkpoint.position) {
            return Err(report_corruption("the record at the checkpoint's position is missing"));
        }
        let mut entry_log = Self {
            file_system: config.file_system.clone(),
            log,
            vote: checkpoint.vote,
            applied: AppliedState::default(),
            positions: Default::default(),
            index_points: VecDeque::new(),
            copied_hints: Default::default(),
            unindexed_bytes: 0,
            body_bytes: 0,
            slices: Default::default(),
            terms: Default::default(),
            cache: VecDeque::new(),
            cache_bytes: 0,
            unapplied_bytes: 0,
            queued_records: Vec::new(),
            queued_bytes: 0,
            is_writing: false,
            completed_write_count: 0,
            durable_commit_index: 0,
            pending_fetch_count: 0,
            read_aheads: Default::default(),
            repair: Default::default(),
            retention: Default::default(),
        };
        entry_log.reset_entries(checkpoint.snapshot, Some(checkpoint.position), context.now);
        let mut pages = Snapshot::default();
        for record in records {
            entry_log.replay_record(context, &record?, &mut pages)?;
        }
        entry_log.durable_commit_index = entry_log.applied.index();
        Ok(entry_log)
    }

    /// The checkpoint can be newer than the first records that follow its position. `pages` collects the slices
    /// of the next snapshot, and has its index. They count only with that snapshot's record, which a crash may have lost.
    fn replay_record(&mut self, context: &Context, record: &LogRecord, pages: &mut Snapshot) -> Result<()> {
        match decode_value(&record.payload) {
            Record::Vote(vote) => {
                if (vote.term, vote.voted_for) >= (self.vote.term, self.vote.voted_for) {
                    self.vote = vote;
                }
            }
            Record::Slices { snapshot_index, offset, slices } => {
                if offset == 0 {
                    *pages = Snapshot::default();
                    pages.state.position.index = snapshot_index;
                }
                slices.into_iter().for_each(|(shard_id, slice)| pages.append_slice(shard_id, slice));
            }
            Record::Snapshot { mut snapshot, .. } if snapshot.state.index() >= self.applied.index() => {
                if pages.state.index() == snapshot.state.index() {
                    snapshot.slices = std::mem::take(pages).slices;
                }
                self.reset_entries(*snapshot, Some(record.position), context.now);
            }
            Record::Entry { entry, commit_index } if entry.index > self.applied.index() => {
                if entry.index > self.get_last_index() + 1 {
                    return Err(report_corruption("entries are missing between two records"));
                }
                self.cache_entry(entry, Some(record.position));
                while self.applied.index() < commit_index {
                    self.apply_next_entry(context);
                }
            }
            Record::Snapshot { .. } | Record::Entry { .. } => {
                self.discard_entries_from(self.applied.index() + 1)
            }
        }
        Ok(())
    }
}

/// A founder starts as a voter of the initial map. Every other node waits until a leader adds it.
fn build_first_record(context: &mut Context, is_founder: bool) -> Record {
    let (mut membership, mut log_id) = (Membership::default(), 0);
    if is_founder {
        membership.voters =
            context.map().list_nodes(Role::Sequencer).map(|node_id| RaftId::new(node_id, 0)).collect();
    } else {
        context.count_event("sequencer_started_without_log");
        log_id = (xxhash_rust::xxh3::xxh3_64(&context.incarnation.to_le_bytes()) as u32).max(1);
    }
    let vote = Vote { raft_id: RaftId::new(context.node_id, log_id), ..Vote::default() };
    let state = AppliedState::new(context.map().epoch, membership);
    Record::Snapshot { vote, snapshot: Box::new(Snapshot { state, ..Snapshot::default() }) }
}

fn read_first_snapshot(log: &Log) -> Result<Checkpoint> {
    let first = log.read_from(LogPosition::default()).next().transpose()?;
    match first.map(|record| (decode_value(&record.payload), record.position)) {
        Some((Record::Snapshot { vote, snapshot }, position)) => {
            Ok(Checkpoint { vote, snapshot: *snapshot, position })
        }
        _ => Err(report_corruption("the log is truncated but its checkpoint is missing")),
    }
}
