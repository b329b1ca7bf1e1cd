//! The payloads of the `ReadBackup` call, between `folkring backup` and a gateway.

use bytes::Bytes;
use folkring_book::{Revision, Slot};
use serde::{Deserialize, Serialize};

use crate::query::ScanCursor;

/// Follows each [`BackupRequest`]. A gateway refuses any other, because an older `backup` cannot decode keyed offers.
pub const BACKUP_FORMAT_VERSION: u8 = 5;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum BackupRequest {
    /// Gives a [`BackupStart`].
    Start,
    /// Gives a [`BackupPage`], and pins `revision` on the replicas that answer.
    Page { revision: Revision, cursor: ScanCursor, end_slot: Slot, limit: u32 },
    /// Gives a `Vec<CommittedBatch>`.
    Log { after_revision: Revision },
    /// Tells the cluster that the archive holds every write from more than `age_ms` ago. It gives `()`.
    Completed { age_ms: u64 },
    /// Gives the current `Controls`.
    Controls,
    /// Gives a `String` of JSON with the gateway's `settings` and `token_public_keys`.
    Configuration,
    /// Gives the revocation version and the `RevocationRecord`.
    Revocations,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupStart {
    /// The commit revision.
    pub revision: Revision,
    /// One slot of each shard that has any.
    pub shard_slots: Vec<Slot>,
    /// Rises with each change of the controls.
    pub controls_version: u64,
    pub revocation_version: u64,
    /// Of the result of [`BackupRequest::Configuration`].
    pub configuration_checksum: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupPage {
    pub chunks: Vec<(Slot, Bytes)>,
    pub next_cursor: Option<ScanCursor>,
}
