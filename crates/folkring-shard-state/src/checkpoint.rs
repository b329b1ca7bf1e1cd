//! The checkpoint file, and its incremental writer.
//!
//! The writer scans the offers at one revision through the undo log, a step at a time, while the replica
//! keeps applying the log. It then waits until older revisions have expired before it replaces the
//! previous checkpoint, so that recovery reproduces every retained revision.

use std::sync::Arc;

use folkring_book::store::{OfferRecord, OfferStore};
use folkring_book::{OfferId, Revision, SLOT_COUNT, Slot};
use folkring_history::deleted_ids::DeletedIdTimes;
use folkring_history::ledger::Ledger;
use folkring_storage::{
    CheckpointReader, CheckpointWriter, FileSystem, HistoryManifest, LogPosition, Result, StorageError,
};
use folkring_wire::codec::encode_value;
use folkring_wire::version::ClusterVersion;
use serde::{Deserialize, Serialize};

use crate::state::{CopiedRevisions, ShardState, StateMetadata};

const CHECKPOINT_NAME: &str = "checkpoint";
/// The first byte of each record: any number of offer records, the deleted ids, the ledger, and one summary.
const OFFERS_RECORD: u8 = 0;
const SUMMARY_RECORD: u8 = 1;
/// These two are absent in storage format 2.
const DELETED_IDS_RECORD: u8 = 2;
const LEDGER_RECORD: u8 = 3;
/// Present only during a copy of slots.
const COPIED_REVISIONS_RECORD: u8 = 4;
/// Present only after a copy of archived slots, from storage format 4 on. It follows the ledger.
const SLOT_EVICTIONS_RECORD: u8 = 5;
/// Absent before storage format 4.
const TERM_STARTS_RECORD: u8 = 6;
/// Absent before storage format 5.
const CLUSTER_VERSION_RECORD: u8 = 7;
/// A step ends early if its offers are larger than this on average.
const STEP_BYTES_PER_OFFER: usize = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CheckpointSummary {
    pub metadata: StateMetadata,
    /// Earlier revisions had expired when the checkpoint was committed.
    pub oldest_revision: Revision,
    pub manifest: HistoryManifest,
    /// At or before the first log record that the checkpoint does not contain.
    pub log_position: LogPosition,
    #[serde(skip)]
    pub ledger: Ledger,
    #[serde(skip)]
    pub copied_revisions: CopiedRevisions,
    #[serde(skip)]
    pub term_starts: Vec<(u64, u64)>,
    /// The checkpoint has no ledger, and `manifest` lists runs of release 0.1.0.
    #[serde(skip)]
    pub needs_history_upgrade: bool,
}

pub fn read_checkpoint(file_system: &Arc<dyn FileSystem>) -> Result<Option<(CheckpointSummary, OfferStore)>> {
    let Some(mut reader) = CheckpointReader::open(file_system, CHECKPOINT_NAME)? else { return Ok(None) };
    let mut offers = OfferStore::default();
    let (mut deleted_ids, mut ledger, mut slot_evictions) = (None, None, None);
    let (mut copied_revisions, mut term_starts, mut cluster_version, mut buffer) = Default::default();
    while let Some(record) = reader.read_record()? {
        match record.split_first() {
            Some((&OFFERS_RECORD, mut data)) => {
                let mut records = std::iter::from_fn(|| {
                    (!data.is_empty()).then(|| OfferRecord::take_stored_offer(&mut data, &mut buffer))
                });
                records.try_for_each(|offer| offers.insert_offer(offer)).map_err(|_| {
                    StorageError::new_corrupt(CHECKPOINT_NAME, 0, "an offer is invalid or out of order")
                })?
            }
            Some((&DELETED_IDS_RECORD, data)) => {
                deleted_ids = Some(postcard::from_bytes(data).map_err(|_| {
                    StorageError::new_corrupt(CHECKPOINT_NAME, 0, "the deleted ids do not decode")
                })?)
            }
            Some((&LEDGER_RECORD, data)) => {
                ledger = Some(postcard::from_bytes(data).map_err(|_| {
                    StorageError::new_corrupt(CHECKPOINT_NAME, 0, "the ledger does not decode")
                })?)
            }
            Some((&COPIED_REVISIONS_RECORD, data)) => {
                copied_revisions = postcard::from_bytes(data).map_err(|_| {
                    StorageError::new_corrupt(CHECKPOINT_NAME, 0, "the copied revisions do not decode")
                })?
            }
            Some((&SLOT_EVICTIONS_RECORD, data)) => {
                slot_evictions = Some(postcard::from_bytes(data).map_err(|_| {
                    StorageError::new_corrupt(CHECKPOINT_NAME, 0, "the slots' evictions do not decode")
                })?)
            }
            Some((&TERM_STARTS_RECORD, data)) => {
                term_starts = postcard::from_bytes(data).map_err(|_| {
                    StorageError::new_corrupt(CHECKPOINT_NAME, 0, "the term starts do not decode")
                })?
            }
            Some((&CLUSTER_VERSION_RECORD, &[number])) => cluster_version = ClusterVersion(number),
            Some((&SUMMARY_RECORD, data)) => {
                let mut summary: CheckpointSummary = postcard::from_bytes(data).map_err(|_| {
                    StorageError::new_corrupt(CHECKPOINT_NAME, 0, "the summary does not decode")
                })?;
                let id_horizon = summary.metadata.horizons.id_time;
                summary.metadata.deleted_ids =
                    deleted_ids.unwrap_or(DeletedIdTimes::from_format_2_horizon(id_horizon));
                summary.copied_revisions = copied_revisions;
                summary.term_starts = term_starts;
                summary.metadata.cluster_version = cluster_version;
                summary.needs_history_upgrade = ledger.is_none();
                summary.ledger = ledger.unwrap_or_default();
                summary.ledger.coverage.slot_evictions = slot_evictions;
                return Ok(Some((summary, offers)));
            }
            _ => break,
        }
    }
    Err(StorageError::new_corrupt(CHECKPOINT_NAME, 0, "the summary is missing"))
}

/// The part of writing a checkpoint that reads the state.
#[derive(Debug)]
pub struct CheckpointScan {
    pub summary: CheckpointSummary,
    /// Where the scan continues, or `None` at its end.
    next_id: Option<OfferId>,
}

impl CheckpointScan {
    /// The caller keeps the state's current revision readable, and updates the manifest after a flush.
    pub fn new(state: &ShardState, log_position: LogPosition) -> Self {
        let summary = CheckpointSummary {
            metadata: state.metadata.clone(),
            oldest_revision: state.offers.oldest_revision(),
            manifest: state.history.get_manifest(),
            log_position,
            ledger: state.ledger.clone(),
            copied_revisions: state.copied_revisions.clone(),
            term_starts: state.term_starts.clone(),
            needs_history_upgrade: false,
        };
        Self { summary, next_id: Some(OfferId(0)) }
    }

    pub fn revision(&self) -> Revision {
        self.summary.metadata.position.revision
    }

    pub fn is_complete(&self) -> bool {
        self.next_id.is_none()
    }

    /// The state must still hold every slot that it held at the start.
    pub fn encode_next_record(&mut self, state: &ShardState, step_count: usize) -> Vec<u8> {
        let mut encoded =
            Vec::with_capacity(STEP_BYTES_PER_OFFER * step_count.min(state.offers.open_count()));
        encoded.push(OFFERS_RECORD);
        let mut visited_count = 0;
        while let Some(first_id) = self.next_id {
            let slot = first_id.slot();
            self.next_id =
                (slot.index() + 1 < SLOT_COUNT).then(|| OfferId::new(Revision(0), Slot(slot.0 + 1)));
            // A slot that is being copied has offers, but not at this revision.
            if !self.summary.metadata.slots.held.contains(slot) {
                continue;
            }
            for record in state.offers.scan_offers(first_id, None, self.revision()) {
                if visited_count >= step_count || encoded.len() > STEP_BYTES_PER_OFFER * step_count {
                    self.next_id = Some(record.offer_id());
                    return encoded;
                }
                visited_count += 1;
                if record.is_open() {
                    record.append_stored_offer(&mut encoded);
                }
            }
        }
        encoded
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
        assert!(!summary.manifest.has_buffered_runs(), "a checkpoint lists a run that is only in memory");
        self.write_record(&encode_value(&(DELETED_IDS_RECORD, &summary.metadata.deleted_ids)))?;
        self.write_record(&encode_value(&(LEDGER_RECORD, &summary.ledger)))?;
        if let Some(evictions) = &summary.ledger.coverage.slot_evictions {
            self.write_record(&encode_value(&(SLOT_EVICTIONS_RECORD, evictions)))?;
        }
        if !summary.copied_revisions.is_empty() {
            self.write_record(&encode_value(&(COPIED_REVISIONS_RECORD, &summary.copied_revisions)))?;
        }
        self.write_record(&encode_value(&(TERM_STARTS_RECORD, &summary.term_starts)))?;
        self.write_record(&[CLUSTER_VERSION_RECORD, summary.metadata.cluster_version.0])?;
        self.write_record(&encode_value(&(SUMMARY_RECORD, summary)))?;
        self.writer.expect("write_record created the writer").commit()
    }

    /// Frees the space of a checkpoint that was not committed.
    pub fn remove_uncommitted(file_system: &Arc<dyn FileSystem>) -> Result<()> {
        Ok(file_system.remove_file(&format!("{CHECKPOINT_NAME}.tmp"))?)
    }
}
