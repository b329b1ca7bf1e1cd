//! Records the history that was written after the last checkpoint, so that a replay only has to update the offers.
//!
//! The file is a hint: without it, or without one of its runs, the replay produces those entries again.

use std::sync::Arc;

use folkring_storage::log_runs::LogRuns;
use folkring_storage::{FileSystem, Result, read_atomic_file, write_atomic_file};
use folkring_wire::codec::encode_value;
use serde::{Deserialize, Serialize};

use crate::ledger::SlotHashes;

const FILE_NAME: &str = "recent-history";

#[derive(Debug, Serialize, Deserialize)]
pub struct RecentHistory {
    /// The log index at which the other fields were taken.
    pub index: u64,
    pub runs: LogRuns,
    pub hashes: SlotHashes,
}

impl RecentHistory {
    /// A replay of the durable log must reach `index`.
    pub fn write_file(&self, file_system: &Arc<dyn FileSystem>) -> Result<()> {
        match write_atomic_file(file_system, FILE_NAME, &encode_value(self)) {
            Err(error) if error.is_disk_full() => Ok(()),
            result => result,
        }
    }

    /// If the log has lost its end, so that the replay ends before the file's `index`, the file is removed. The entries after
    /// `replay_end_index` would otherwise be added twice, and the log can continue differently.
    pub fn read_file(file_system: &Arc<dyn FileSystem>, replay_end_index: u64) -> Result<Option<Self>> {
        let recent: Option<Self> = match read_atomic_file(file_system, FILE_NAME) {
            Err(error) if error.is_corruption() => None,
            Ok(None) => return Ok(None),
            contents => contents?.and_then(|data| postcard::from_bytes(&data).ok()),
        };
        let recent = recent.filter(|recent| recent.index <= replay_end_index);
        if recent.is_none() {
            file_system.remove_file(FILE_NAME)?;
            file_system.sync_directory()?;
        }
        Ok(recent)
    }
}
