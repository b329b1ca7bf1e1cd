//! Online backups of a cluster, and restores from them. `docs/backup.md` is the manual.
//!
//! An archive holds snapshots, each of every slot at one revision, and ranges of the committed log. Any
//! revision that an unbroken log connects to an earlier snapshot can be restored.

mod archive;
mod catalog;
mod follow;
mod restore;
mod snapshot;
mod source;
mod store;

pub use archive::Archive;
pub use catalog::{Catalog, RestorePlan};
pub use follow::{FollowEvent, follow_log};
pub use restore::execute_restore;
pub use snapshot::{Manifest, write_snapshot};
pub use source::Source;
