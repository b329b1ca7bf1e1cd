//! The payloads of the `ReadBackup` call, between `folkring backup` and a gateway.

use bytes::Bytes;
use folkring_book::{Revision, Slot};
use serde::{Deserialize, Serialize};

use crate::query::ScanCursor;
use crate::version::ClusterVersion;

/// The backup formats that precede the first cluster version.
const EARLIER_FORMAT_COUNT: u8 = 4;

impl ClusterVersion {
    /// An archive states that of its newest data. Each [`BackupRequest`] is followed by the newest that its sender can decode.
    pub const fn backup_format(self) -> u8 {
        self.0 + EARLIER_FORMAT_COUNT
    }

    pub fn from_backup_format(format_version: u8) -> Self {
        Self(format_version.saturating_sub(EARLIER_FORMAT_COUNT)).max(Self::default())
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum BackupRequest {
    /// Gives a [`BackupStart`].
    Start,
    /// Gives a [`BackupPage`], and pins `revision` on the replicas that answer.
    Page { revision: Revision, cursor: ScanCursor, end_slot: Slot, limit: u32 },
    /// Gives a `Vec<CommittedBatch>`, from cluster version 2 on [with the controls](crate::stream::FetchRequest::WithControls).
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
