//! Divides the cluster's committed log into archive objects.

use std::sync::Arc;

use anyhow::{Result, ensure};
use folkring_book::Revision;
use folkring_wire::ClusterMap;
use folkring_wire::backup::BackupRequest;
use folkring_wire::batch::{CommittedBatch, Control};
use folkring_wire::map::{TimeFloors, TimeRewind};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::archive::encode_object;
use crate::catalog::LogRange;
use crate::{Archive, Source};

/// A log object ends with the response that reaches this size.
const OBJECT_BYTES: usize = 32 << 20;

/// The contents of a log object, and the response to [`BackupRequest::Log`]. It also decodes as `batches` alone.
#[derive(Default, Deserialize)]
pub(crate) struct LogContents {
    pub batches: Vec<CommittedBatch>,
    /// From a cluster map that is no older than `batches`. Their times do not show a rewind during a period without writes.
    /// `None` if the server or the `backup` was of release 0.2.0 or earlier.
    #[serde(deserialize_with = "deserialize_optional_field")]
    pub time_rewinds: Option<Vec<TimeRewind>>,
    #[serde(deserialize_with = "deserialize_appended_field")]
    pub time_floors: TimeFloors,
}

impl Serialize for LogContents {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.time_rewinds {
            Some(time_rewinds) => (&self.batches, time_rewinds, &self.time_floors).serialize(serializer),
            None => self.batches.serialize(serializer),
        }
    }
}

fn deserialize_optional_field<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    Ok(T::deserialize(deserializer).ok())
}

/// The data of releases 0.1.0 and 0.2.0 ends before this field.
fn deserialize_appended_field<'de, D: Deserializer<'de>, T: Default + Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    deserialize_optional_field(deserializer).map(Option::unwrap_or_default)
}

/// The batches that have been read from the cluster and not yet written.
pub(crate) struct LogBuffer {
    range: LogRange,
    contents: LogContents,
    byte_count: usize,
    /// The first revision under each version of the controls, and a map that has those.
    controls: Vec<(Revision, Arc<ClusterMap>)>,
    last_controls_version: Option<u64>,
}

impl LogBuffer {
    pub fn new(after_revision: Revision) -> Self {
        let range = LogRange { after_revision, last_revision: after_revision };
        Self {
            range,
            contents: LogContents::default(),
            byte_count: 0,
            controls: Vec::new(),
            last_controls_version: None,
        }
    }

    pub fn last_revision(&self) -> Revision {
        self.range.last_revision
    }

    pub fn is_empty(&self) -> bool {
        self.contents.batches.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.byte_count >= OBJECT_BYTES
    }

    /// Reads until the buffer is full or includes `commit_revision`.
    pub async fn read_batches(&mut self, source: &Source, commit_revision: Revision) -> Result<()> {
        while self.last_revision() < commit_revision && !self.is_full() {
            let request = BackupRequest::Log { after_revision: self.last_revision() };
            let response: LogContents = source.read_data(request).await?;
            if let Some(new_rewinds) = response.time_rewinds {
                let rewinds = self.contents.time_rewinds.get_or_insert_default();
                rewinds.retain(|rewind| !new_rewinds.contains(rewind));
                rewinds.extend(new_rewinds);
            }
            self.contents.time_floors.merge_floors(&response.time_floors);
            for batch in response.batches {
                if batch.transactions.is_empty() {
                    self.add_controls(batch);
                    continue;
                }
                ensure!(
                    batch.previous.revision <= self.last_revision(),
                    "the cluster's log has a gap after revision {}",
                    self.last_revision()
                );
                self.range.last_revision = batch.position.revision;
                self.byte_count += batch.count_bytes();
                self.contents.batches.push(batch);
            }
        }
        Ok(())
    }

    fn add_controls(&mut self, batch: CommittedBatch) {
        if let Some(Control::Map(map)) = batch.control
            && let version = map.extension.admission_version
            && self.last_controls_version.replace(version) != Some(version)
        {
            self.controls.push((batch.previous.revision.next(), map));
        }
    }

    /// Writes the batches as one object under `prefix`, and empties the buffer.
    pub async fn write_object(&mut self, archive: &Archive, prefix: &str) -> Result<LogRange> {
        for (revision, map) in &self.controls {
            archive.record_logged_controls(*revision, map).await?;
        }
        archive.write_bytes(&self.range.format_name(prefix), encode_object(&self.contents)).await?;
        let next =
            Self { last_controls_version: self.last_controls_version, ..Self::new(self.last_revision()) };
        Ok(std::mem::replace(self, next).range)
    }
}
