//! Copies the history of a shard's slots from the end of its archive up to a revision.
//!
//! The upload is a pass over all history that is not yet archived, and writes a segment for each window. It writes the
//! catalog only after the pass has reproduced the ledger's hashes, so the archive never refers to wrong or incomplete
//! history. Each object is written beside an [anchor](folkring_history::anchor), and read back.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use folkring_book::{Revision, Slot};
use folkring_history::catalog::{
    Archive, CatalogEntry, CatalogId, Object, format_open_offers_name, format_segment_name,
};
use folkring_history::ledger::{ArchivedSlot, SlotHashes};
use folkring_shard_state::history_pass::{HistoryPass, PassStatus};
use folkring_shard_state::state::ShardState;
use folkring_storage::{ObjectFile, RunExtent, RunWriter, StorageError, TimeRanges};
use folkring_wire::map::SlotSet;

use super::find_anchor_name;
use super::open_offers::OpenOfferList;

const WINDOW_RUN_COUNT: usize = 96;

#[derive(Debug)]
pub enum UploadError {
    /// The step can be repeated.
    Archive(io::Error),
    Local(StorageError),
}

#[derive(Debug)]
struct Segment {
    file: Arc<ObjectFile>,
    /// `None` once the file is complete.
    writer: Option<RunWriter>,
}

#[derive(Debug)]
pub struct Upload {
    archive: Archive,
    /// Without an anchor from before the upload, its objects may be in another directory than the archive.
    pub has_anchor: bool,
    /// `None` once it is written, which follows the pass.
    open_offers: Option<OpenOfferList>,
    pass: HistoryPass,
    has_begun_pass: bool,
    is_pass_verified: bool,
    last_revision: Revision,
    previous_catalogs: BTreeMap<CatalogId, SlotSet>,
    /// Of the previous and the new segments.
    hashes: SlotHashes,
    id_times_s: TimeRanges,
    block_entry_count: usize,
    segment_id: u128,
    segment: Option<Segment>,
    entries: Vec<CatalogEntry>,
}

impl Upload {
    /// `segment_id` must be random. Later segments get the following ids.
    pub fn new(archive: &Archive, state: &ShardState, last_revision: Revision, segment_id: u128) -> Self {
        let (slots, coverage) = (&state.slots().owned, &state.ledger.coverage);
        let first_revision = coverage.find_common_revision(slots).next();
        let pass = HistoryPass::new(state, slots.clone(), first_revision);
        let (mut previous_catalogs, mut id_times_s) = (BTreeMap::<_, SlotSet>::new(), TimeRanges::default());
        for (&slot, archived) in coverage.slots.iter().filter(|(slot, _)| slots.contains(**slot)) {
            previous_catalogs.entry(archived.catalog_id).or_default().insert(slot);
            id_times_s.merge(&archived.id_times_s);
        }
        let anchor_name = find_anchor_name(archive, state);
        Self {
            has_anchor: anchor_name.is_some(),
            archive: archive.create_anchored_handle(anchor_name),
            hashes: pass.hashes.clone(),
            open_offers: Some(OpenOfferList::new(slots, first_revision..=last_revision)),
            pass,
            has_begun_pass: false,
            is_pass_verified: false,
            last_revision,
            previous_catalogs,
            id_times_s,
            block_entry_count: state.history.options.block_entry_count,
            segment_id,
            segment: None,
            entries: Vec::new(),
        }
    }

    /// Call it before each step. Returns `false` if the upload must be abandoned. The first calls each scan up to
    /// `offer_count` offers.
    pub fn prepare_step(&mut self, state: &ShardState, offer_count: usize) -> Result<bool, StorageError> {
        if let Some(open_offers) = self.open_offers.as_mut().filter(|_| !self.has_begun_pass) {
            if !self.pass.slots.is_subset(&state.slots().held) {
                return Ok(false);
            }
            open_offers.scan_offers(state, offer_count);
            if open_offers.is_scanning() {
                return Ok(true);
            }
            self.pass.extend_to_current_revision(state);
            self.has_begun_pass = true;
        }
        let status = self.pass.prepare_step(state, WINDOW_RUN_COUNT);
        if status == PassStatus::Complete {
            self.pass.verify_hashes(state)?;
            self.is_pass_verified = true;
        }
        Ok(status != PassStatus::Obsolete)
    }

    pub fn count_uploaded_bytes(&self) -> u64 {
        let get_length = |entry: &CatalogEntry| match entry.object {
            Object::Segment { file_length, .. } | Object::OpenOffers { file_length, .. } => file_length,
            Object::Catalog(_) => 0,
        };
        self.entries.iter().map(get_length).sum()
    }

    /// Does I/O. After the last step, returns the new records of the slots.
    pub fn run_step(&mut self, entry_count: usize) -> Result<Option<Vec<(Slot, ArchivedSlot)>>, UploadError> {
        if let Some(Segment { file, writer }) = &self.segment {
            file.upload_parts(writer.is_none()).map_err(UploadError::Archive)?;
        }
        self.segment.take_if(|segment| segment.writer.is_none());
        if !self.has_begun_pass {
            return Ok(None);
        } else if !self.is_pass_verified {
            return self.write_entries(entry_count).map(|()| None).map_err(UploadError::Local);
        } else if let Some(open_offers) = self.open_offers.take() {
            return self.write_open_offers(open_offers).map(|()| None).map_err(UploadError::Local);
        }
        let catalog_id = self
            .archive
            .extend_catalogs(&self.previous_catalogs, &self.entries)
            .map_err(UploadError::Archive)?;
        let build_record = |slot: Slot| {
            let (revision, hashes) = (self.last_revision, self.hashes.0[slot.index()].clone());
            (slot, ArchivedSlot { revision, catalog_id, id_times_s: self.id_times_s.clone(), hashes })
        };
        Ok(Some(self.pass.slots.iter().map(build_record).collect()))
    }

    fn write_open_offers(&mut self, open_offers: OpenOfferList) -> Result<(), StorageError> {
        let name = format_open_offers_name(self.segment_id);
        let file = Arc::new(ObjectFile::new(self.archive.store.clone(), &name));
        let mut writer = RunWriter::new(file.clone(), &name, self.block_entry_count);
        let revisions = open_offers.revisions.start().0..self.last_revision.next().0;
        open_offers.write_entries(&mut writer)?;
        let RunExtent { footer_offset, file_length } =
            writer.finish()?.expect("the list has an entry").extent();
        self.entries.push(CatalogEntry {
            object: Object::OpenOffers { id: self.segment_id, footer_offset, file_length },
            slots: self.pass.slots.clone(),
            revisions,
            id_times_s: TimeRanges::default(),
        });
        self.segment = Some(Segment { file, writer: None });
        Ok(())
    }

    fn write_entries(&mut self, entry_count: usize) -> Result<(), StorageError> {
        let segment = self.segment.get_or_insert_with(|| {
            let name = format_segment_name(self.segment_id);
            let file = Arc::new(ObjectFile::new(self.archive.store.clone(), &name));
            Segment { writer: Some(RunWriter::new(file.clone(), &name, self.block_entry_count)), file }
        });
        let writer = segment.writer.as_mut().expect("a complete segment was uploaded before this step");
        let is_window_complete = self.pass.run_step(entry_count, |entry| {
            if entry.revision > self.last_revision.0 {
                self.open_offers.iter_mut().for_each(|open_offers| open_offers.add_later_entry(entry));
                return Ok(());
            }
            self.hashes.add_entry(entry);
            writer.write_entry(entry)
        })?;
        if let Some(mut writer) = segment.writer.take_if(|_| is_window_complete)
            && let Some(run) = writer.finish()?
        {
            let RunExtent { footer_offset, file_length } = run.extent();
            self.entries.push(CatalogEntry {
                object: Object::Segment { id: self.segment_id, footer_offset, file_length },
                slots: self.pass.slots.clone(),
                revisions: run.revisions(),
                id_times_s: run.key_times_s().clone(),
            });
            self.id_times_s.merge(run.key_times_s());
            self.segment_id = self.segment_id.wrapping_add(1);
        }
        Ok(())
    }
}
