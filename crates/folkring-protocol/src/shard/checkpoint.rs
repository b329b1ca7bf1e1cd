//! The checkpoint file, and its incremental writer.
//!
//! The writer scans the offers at one revision through the undo log, a step at a time, while the replica
//! keeps applying the log. It then waits until older revisions have expired before it replaces the
//! previous checkpoint, so that recovery reproduces every retained revision.

use std::sync::Arc;

use folkring_book::store::{OfferStore, StoredOffer};
use folkring_book::{Revision, Slot};
use folkring_storage::{
    CheckpointReader, CheckpointWriter, FileSystem, HistoryManifest, LogPosition, Result, StorageError,
};
use serde::{Deserialize, Serialize};

use super::state::{ShardState, StateMetadata};
use crate::codec::{append_value, decode_values, encode_value};
use crate::query::{Scan, ScanTable};

const CHECKPOINT_NAME: &str = "checkpoint";
/// The first byte of each record: any number of offer records, then one summary.
const OFFERS_RECORD: u8 = 0;
const SUMMARY_RECORD: u8 = 1;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CheckpointSummary {
    pub metadata: StateMetadata,
    /// Earlier revisions had expired when the checkpoint was committed.
    pub oldest_revision: Revision,
    pub manifest: HistoryManifest,
    /// At or before the first log record that the checkpoint does not contain.
    pub log_position: LogPosition,
}

pub fn report_corruption(file_name: &str, reason: &'static str) -> StorageError {
    StorageError::Corrupt { file_name: file_name.to_owned(), offset: 0, reason }
}

pub fn read_checkpoint(file_system: &Arc<dyn FileSystem>) -> Result<Option<(CheckpointSummary, OfferStore)>> {
    let Some(mut reader) = CheckpointReader::open(file_system, CHECKPOINT_NAME)? else { return Ok(None) };
    let mut offers = OfferStore::default();
    while let Some(record) = reader.read_record()? {
        match record.split_first() {
            Some((&OFFERS_RECORD, data)) => decode_values::<StoredOffer>(data)
                .try_for_each(|offer| offers.insert_offer(offer))
                .map_err(|_| report_corruption(CHECKPOINT_NAME, "an offer is invalid or out of order"))?,
            Some((&SUMMARY_RECORD, data)) => {
                let summary = postcard::from_bytes(data)
                    .map_err(|_| report_corruption(CHECKPOINT_NAME, "the summary does not decode"))?;
                return Ok(Some((summary, offers)));
            }
            _ => break,
        }
    }
    Err(report_corruption(CHECKPOINT_NAME, "the summary is missing"))
}

/// The part of writing a checkpoint that reads the state.
#[derive(Debug)]
pub struct CheckpointScan {
    pub summary: CheckpointSummary,
    scan: Scan,
}

impl CheckpointScan {
    /// The caller keeps the state's current revision readable, and updates the manifest after a flush.
    pub fn new(state: &ShardState, log_position: LogPosition) -> Self {
        let summary = CheckpointSummary {
            metadata: state.metadata.clone(),
            oldest_revision: state.offers.oldest_revision(),
            manifest: state.history.get_manifest(),
            log_position,
        };
        Self { summary, scan: Scan::new(ScanTable::Offers, u32::MAX) }
    }

    pub fn revision(&self) -> Revision {
        self.summary.metadata.position.revision
    }

    pub fn is_complete(&self) -> bool {
        self.scan.cursor.slot == self.scan.end_slot
    }

    /// The state must still hold every slot that it held at the start.
    pub fn encode_next_record(&mut self, state: &ShardState, step_count: usize) -> Vec<u8> {
        let is_held = |slot: &Slot| self.summary.metadata.slots.held.contains(*slot);
        let mut slots = (self.scan.cursor.slot.0..self.scan.end_slot.0).map(Slot);
        // A slot that is being copied has offers, but not at this revision.
        self.scan.cursor.slot = slots.find(is_held).unwrap_or(self.scan.end_slot);
        let end_slot = slots.find(|slot| !is_held(slot) && state.slots().required.contains(*slot));
        let scan = Scan { end_slot: end_slot.unwrap_or(self.scan.end_slot), ..self.scan };
        let mut record = Vec::with_capacity(48 * step_count.min(state.offers.open_count()));
        record.push(OFFERS_RECORD);
        self.scan.cursor = state
            .visit_open_offers(self.revision(), &scan, step_count, |offer| append_value(&mut record, &offer));
        record
    }
}

/// The part of writing a checkpoint that does I/O.
#[derive(Debug)]
pub struct CheckpointFile {
    file_system: Arc<dyn FileSystem>,
    writer: Option<CheckpointWriter>,
}

impl CheckpointFile {
    pub fn new(file_system: &Arc<dyn FileSystem>) -> Self {
        Self { file_system: file_system.clone(), writer: None }
    }

    pub fn write_record(&mut self, record: &[u8]) -> Result<()> {
        let writer = match &mut self.writer {
            Some(writer) => writer,
            None => self.writer.insert(CheckpointWriter::create(&self.file_system, CHECKPOINT_NAME)?),
        };
        writer.write_record(record)
    }

    /// Returns the file's length.
    pub fn commit(mut self, summary: &CheckpointSummary) -> Result<u64> {
        self.write_record(&encode_value(&(SUMMARY_RECORD, summary)))?;
        self.writer.expect("write_record created the writer").commit()
    }

    /// Frees the space of a checkpoint that was not committed.
    pub fn remove_uncommitted(file_system: &Arc<dyn FileSystem>) -> Result<()> {
        Ok(file_system.remove_file(&format!("{CHECKPOINT_NAME}.tmp"))?)
    }
}
