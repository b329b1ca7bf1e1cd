//! Divides the cluster's committed log into archive objects.

use anyhow::{Result, ensure};
use folkring_book::Revision;
use folkring_protocol::batch::{CommittedBatch, Control};
use folkring_protocol::shard::backup::BackupRequest;

use crate::archive::encode_object;
use crate::catalog::LogRange;
use crate::{Archive, Source};

/// A log object ends with the response that reaches this size.
const OBJECT_BYTES: usize = 32 << 20;

/// The batches that have been read from the cluster and not yet written.
pub(crate) struct LogBuffer {
    range: LogRange,
    batches: Vec<CommittedBatch>,
    byte_count: usize,
}

impl LogBuffer {
    pub fn new(after_revision: Revision) -> Self {
        let range = LogRange { after_revision, last_revision: after_revision };
        Self { range, batches: Vec::new(), byte_count: 0 }
    }

    pub fn last_revision(&self) -> Revision {
        self.range.last_revision
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.byte_count >= OBJECT_BYTES
    }

    /// Reads until the buffer is full or includes `commit_revision`.
    pub async fn read_batches(&mut self, source: &Source, commit_revision: Revision) -> Result<()> {
        while self.last_revision() < commit_revision && !self.is_full() {
            let request = BackupRequest::Log { after_revision: self.last_revision() };
            let response: Vec<CommittedBatch> = source.read_data(request).await?;
            for batch in response.into_iter().filter(|batch| !batch.transactions.is_empty()) {
                ensure!(
                    batch.previous.revision <= self.last_revision(),
                    "the cluster's log has a gap after revision {}",
                    self.last_revision()
                );
                self.range.last_revision = batch.position.revision;
                self.byte_count += batch.count_bytes();
                // The servers of earlier releases also send maps, which a restore does not use.
                let control = batch.control.filter(|control| matches!(control, Control::FillHorizon(_)));
                self.batches.push(CommittedBatch { control, ..batch });
            }
        }
        Ok(())
    }

    /// Writes the batches as one object under `prefix`, and empties the buffer.
    pub async fn write_object(&mut self, archive: &Archive, prefix: &str) -> Result<LogRange> {
        archive.write_bytes(&self.range.format_name(prefix), encode_object(&self.batches)).await?;
        Ok(std::mem::replace(self, Self::new(self.last_revision())).range)
    }
}
