//! Storage errors, classified by what the node must do next.

use std::io;

pub type Result<T> = std::result::Result<T, StorageError>;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The operating system failed an operation. Synced data is intact, so a restart can recover.
    #[error("disk operation failed: {0}")]
    Io(#[from] io::Error),
    /// Synced data is damaged or missing. The node must rebuild its state from its peers.
    #[error("file {file_name} is corrupt at offset {offset}: {reason}")]
    Corrupt { file_name: String, offset: u64, reason: &'static str },
    /// The file is intact but another release wrote it. It must not be deleted.
    #[error("file {file_name} has format version {version}, which this release does not support")]
    UnsupportedVersion { file_name: String, version: u32 },
    /// A later `fsync` can succeed without writing the pages of a failed one, so none is attempted.
    #[error("{name} accepts no writes after a failed write or fsync; reopen it")]
    Poisoned { name: String },
}

impl StorageError {
    pub fn new_corrupt(file_name: &str, offset: u64, reason: &'static str) -> Self {
        Self::Corrupt { file_name: file_name.to_owned(), offset, reason }
    }

    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Corrupt { .. })
    }

    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::Io(error)
            if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
    }

    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() == io::ErrorKind::NotFound)
    }
}
