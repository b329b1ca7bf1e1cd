//! Records the archive's newest revision in an object of its own. The names of the other objects show a gap between them,
//! but not the loss of the last ones.
//!
//! The record is written after the objects that it covers, so it is a lower bound, also with concurrent writers.

use anyhow::Result;
use folkring_book::Revision;
use serde::{Deserialize, Serialize};

use crate::Archive;
use crate::archive::{ArchiveAbsent, encode_json};
use crate::store::StoreError;

pub(crate) const END_NAME: &str = "end.json";

#[derive(Serialize, Deserialize)]
struct EndRecord {
    revision: Revision,
}

impl Archive {
    /// Returns `None` if the record is missing or damaged.
    pub(crate) async fn read_end(&self) -> Result<Option<Revision>> {
        match self.read_json::<EndRecord>(END_NAME).await {
            Ok(record) => Ok(Some(record.revision)),
            Err(error) if is_damage(&error) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Records `revision`, unless a later one is recorded.
    pub(crate) async fn record_end(&self, revision: Revision) -> Result<()> {
        if self.read_end().await? >= Some(revision) {
            return Ok(());
        }
        self.write_bytes(END_NAME, encode_json(&EndRecord { revision })?).await
    }
}

/// Whether the read of an object failed because it is missing or invalid, so that a retry would fail too.
pub(crate) fn is_damage(error: &anyhow::Error) -> bool {
    !error.is::<ArchiveAbsent>() && error.downcast_ref().is_none_or(StoreError::is_not_found)
}
