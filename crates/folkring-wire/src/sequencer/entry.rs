//! Log entries, and the small state that applying them produces.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use folkring_book::{Revision, UnixMillis};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::membership::Membership;
use crate::batch::{CommittedBatch, Control, LogGeneration, Position};
use crate::codec::decode_value;
use crate::map::ExpiryTimes;
use crate::report::DurableReport;
use crate::{ClusterMap, ShardId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogEntry {
    pub index: u64,
    pub term: u64,
    /// An encoded [`EntryHeader`]. It is empty in the no-op entry of a new leader.
    pub header: Bytes,
    pub transactions: Bytes,
}

impl LogEntry {
    pub fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.header.len() + self.transactions.len()
    }

    pub fn decode_header(&self) -> EntryHeader {
        if self.header.is_empty() { EntryHeader::default() } else { decode_value(&self.header) }
    }
}

/// Everything that a sequencer reads of an entry. The default value changes nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EntryHeader {
    pub revision: Revision,
    pub log_time: UnixMillis,
    pub control: Option<Control>,
    pub membership: Option<Arc<Membership>>,
    /// The incarnations of recovering sequencers. Each thereby knows that the entry is newer than its restart.
    pub recovering_incarnations: Vec<u64>,
    /// By shard.
    pub resume_indexes: Option<Arc<Vec<ResumeIndexes>>>,
}

/// The replicas of a shard need the log after these indexes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumeIndexes {
    /// For the slowest replica. Without this part of the log it can still copy a peer's checkpoint.
    pub all_replicas: u64,
    /// For a majority of the replicas. Nothing can replace this part.
    pub majority: u64,
}

/// The replicated state after one entry. It is also the whole of a Raft snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AppliedState {
    pub position: Position,
    pub term: u64,
    pub log_time: UnixMillis,
    /// Version 0 until the first leader logs the initial map.
    pub map: Arc<ClusterMap>,
    pub id_horizon: UnixMillis,
    pub fill_horizon: UnixMillis,
    pub membership: Arc<Membership>,
    pub membership_index: u64,
    /// The map version that started the newest slot move.
    pub move_start_version: u64,
    /// For each shard that has received slots: the `move_start_version` when it last did.
    min_installed_versions: Arc<BTreeMap<ShardId, u64>>,
    resume_indexes: Arc<Vec<ResumeIndexes>>,
}

impl AppliedState {
    pub fn new(epoch: u32, membership: Membership) -> Self {
        Self { position: Position::from_epoch(epoch), membership: Arc::new(membership), ..Self::default() }
    }

    pub fn index(&self) -> u64 {
        self.position.index
    }

    pub fn get_expiry_times(&self) -> ExpiryTimes {
        ExpiryTimes::new(self.log_time, self.map.extension.time_jump)
    }

    pub fn get_resume_indexes(&self, shard_id: ShardId) -> ResumeIndexes {
        self.resume_indexes.get(shard_id.index()).copied().unwrap_or_default()
    }

    /// False for a replica whose disk predates the copy of a slot that its shard now owns.
    pub fn holds_owned_slots(&self, shard_id: ShardId, report: &DurableReport) -> bool {
        self.min_installed_versions
            .get(&shard_id)
            .is_none_or(|&version| report.installed_map_version >= version)
    }

    /// `header` is the decoded header of `entry`.
    pub fn apply_entry(&mut self, entry: &LogEntry, header: EntryHeader) -> CommittedBatch {
        let previous = self.position;
        assert_eq!(entry.index, previous.index + 1, "entries are applied in index order");
        let header_hash = xxh3_64_with_seed(&entry.header, previous.hash ^ entry.term);
        self.position = Position {
            index: entry.index,
            revision: previous.revision.max(header.revision),
            hash: xxh3_64_with_seed(&entry.transactions, header_hash),
        };
        // The first entry of a term has an empty header.
        let is_first = std::mem::replace(&mut self.term, entry.term) != entry.term;
        let term_start = is_first.then_some(Control::TermStart(entry.term));
        if header.log_time > 0 {
            self.log_time = header.log_time;
        }
        if let Some(membership) = header.membership {
            (self.membership, self.membership_index) = (membership, entry.index);
        }
        if let Some(resume_indexes) = header.resume_indexes {
            self.resume_indexes = resume_indexes;
        }
        self.apply_control(&header.control);
        CommittedBatch {
            previous,
            position: self.position,
            log_time: self.log_time,
            control: header.control.or(term_start),
            transactions: entry.transactions.clone(),
        }
    }

    pub fn apply_control(&mut self, control: &Option<Control>) {
        match control {
            Some(Control::Map(map)) => self.apply_map(map),
            Some(Control::IdHorizon(horizon)) => self.id_horizon = *horizon,
            Some(Control::FillHorizon(horizon)) => self.fill_horizon = *horizon,
            Some(
                Control::CompareHashes | Control::Dependencies(_) | Control::TermStart(_) | Control::Part(_),
            )
            | None => {}
        }
    }

    /// Makes this the state with which the generation of `position` starts.
    pub fn start_generation(&mut self, position: Position, map: &Arc<ClusterMap>, membership: Membership) {
        (self.position, self.term) = (position, LogGeneration::from_index(position.index).first_term());
        (self.membership, self.membership_index) = (Arc::new(membership), position.index);
        self.resume_indexes = Arc::default();
        self.apply_map(map);
    }

    /// Until a new generation commits an entry, only this sequencer may have it, and no other role may follow it.
    pub fn is_awaiting_first_leader(&self) -> bool {
        self.term > 0 && self.term == LogGeneration::from_index(self.index()).first_term()
    }

    fn apply_map(&mut self, map: &Arc<ClusterMap>) {
        for (&owner, _) in map.slot_owners.iter().zip(&self.map.slot_owners).filter(|(new, old)| new != old) {
            Arc::make_mut(&mut self.min_installed_versions).insert(owner, self.move_start_version);
        }
        if map.slot_moves.iter().any(|(slot, shard_id)| self.map.slot_moves.get(slot) != Some(shard_id)) {
            self.move_start_version = map.version;
        }
        self.map = map.clone();
    }
}
