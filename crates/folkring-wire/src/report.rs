//! The reports from which the leader learns that a write is durable on a shard.

use folkring_book::Revision;
use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::batch::Position;
use crate::codec::append_value;

/// What one process of a shard replica has on its disk. Its machine log adds the slices that it has synced.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DurableReport {
    pub replica: NodeId,
    pub incarnation: u64,
    /// Every slice up to this index is synced or empty. From a machine log, the entry can be uncommitted.
    pub durable_index: u64,
    pub durable_revision: Revision,
    #[serde(with = "postcard::fixint::le")]
    pub durable_hash: u64,
    /// After a crash the replica needs the log after this committed index.
    pub resume_index: u64,
    /// The replica durably holds every slot that this map version assigns or moves to its shard.
    pub installed_map_version: u64,
    /// Only the space reserved for cancels is left.
    pub is_disk_full: bool,
    /// The map version at `resume_index`. `None` while the replica could not continue from there, because it is
    /// rebuilding, is quarantined or lacks a slot that it owns.
    pub map_version: Option<u64>,
    /// When the replica sent the report, which under load is at most three `shard_tick`s ago.
    pub applied_revision: Revision,
}

impl DurableReport {
    pub fn get_position(&self) -> Position {
        Position { index: self.durable_index, revision: self.durable_revision, hash: self.durable_hash }
    }

    pub fn with_position(&self, Position { index, revision, hash }: Position) -> Self {
        Self { durable_index: index, durable_revision: revision, durable_hash: hash, ..*self }
    }

    /// Unless the position `is_on_log`, makes the report that of an empty disk. It must not simply be dropped, because
    /// it replaces the report of the replica's previous process. The log that the replica needs is still retained.
    pub fn clear_if_unproven(&mut self, is_on_log: impl FnOnce(Position) -> bool) {
        let Self { replica, incarnation, resume_index, is_disk_full, .. } = *self;
        if !is_on_log(self.get_position()) {
            *self = Self { replica, incarnation, resume_index, is_disk_full, ..Self::default() };
        }
    }
}

/// States that every replica of the sender's last `Durable` has reached one position. The leader receives this from each
/// machine for each entry, and TCP would answer most of the longer form with a packet of its own.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShortReport {
    /// Identifies that `Durable`, which may have been lost.
    #[serde(with = "postcard::fixint::le")]
    pub condition_hash: u32,
    pub position: Position,
}

impl ShortReport {
    /// Covers everything but the replicas' progress through the log.
    pub fn hash_conditions(reports: &[DurableReport]) -> u32 {
        let mut bytes = Vec::with_capacity(32 * reports.len());
        for DurableReport {
            replica, incarnation, installed_map_version, is_disk_full, map_version, ..
        } in reports
        {
            append_value(
                &mut bytes,
                &(replica, incarnation, installed_map_version, is_disk_full, map_version),
            );
        }
        xxhash_rust::xxh3::xxh3_64(&bytes) as u32
    }
}
