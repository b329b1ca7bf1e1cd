//! Online backups of a cluster, and restores from them. `docs/backup.md` is the manual.
//!
//! An archive holds snapshots, each of every slot at one revision, and ranges of the committed log. Any
//! revision that an unbroken log connects to an earlier snapshot can be restored.

mod archive;
mod catalog;
mod configuration;
mod controls;
mod end;
mod epochs;
mod follow;
mod local_epochs;
mod log;
mod manifest;
mod restore;
mod snapshot;
mod source;
mod store;
mod timeline;

pub use archive::Archive;
pub use catalog::{Catalog, Coverage};
pub use epochs::EpochReservation;
pub use follow::{FollowEvent, follow_log};
pub use manifest::Manifest;
pub use restore::{RestoreOutcome, execute_restore};
pub use snapshot::write_snapshot;
pub use source::{Source, VersionRaised};
pub use store::HistoryArchive;
pub use timeline::Timeline;
