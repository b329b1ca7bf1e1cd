//! Reads the history as of one moment, from the local files and, for what they no longer hold, from the archive.
//!
//! A read first runs without the archive. If it fails with [`ReadFailure::NeedsArchive`], it is repeated on the archive's
//! own lane, so that a slow or unreachable archive delays nothing else.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range, RangeInclusive};
use std::sync::Arc;

use folkring_book::store::StoredOffer;
use folkring_book::{Effect, OfferId, Revision, Slot, UnixMillis};
use folkring_storage::{HistoryEntry, HistoryKey, HistoryView, OwnedEntry, RunFile, StorageError};
use folkring_wire::map::SlotSet;
use folkring_wire::validation::StoredResult;

use crate::catalog::{Archive, CatalogId};
use crate::decoding::{ResultContent, decode_closed_offer, decode_receipt, decode_result};
use crate::keys::{
    Table, build_closed_offer_key, build_id_index_key, build_revision_key, list_index_revisions,
    parse_closed_offer_key, parse_key,
};
use crate::ledger::ArchiveCoverage;

/// A window takes in the revisions of one archived segment, or of this many local runs.
const WINDOW_RUN_COUNT: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum ReadFailure {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the history is archived, but this node has no archive location")]
    NeedsArchive,
    /// The next attempt continues where this one stopped.
    #[error("the search of the archive is not finished")]
    Unfinished,
}

pub type ReadResult<T> = Result<T, ReadFailure>;

pub fn overlaps_revisions(file_revisions: &Range<u64>, revisions: &RangeInclusive<u64>) -> bool {
    file_revisions.start <= *revisions.end() && *revisions.start() < file_revisions.end
}

/// Returns the last revision of a window from `first_revision` on that about `file_count` files hold, or `u64::MAX`.
pub fn find_window_end(
    files: impl Iterator<Item = Range<u64>>,
    first_revision: u64,
    file_count: usize,
) -> u64 {
    let mut files: Vec<_> = files.filter(|revisions| first_revision < revisions.end).collect();
    if files.len() < file_count {
        return u64::MAX;
    }
    let end = files.select_nth_unstable_by_key(file_count - 1, |revisions| revisions.end).1.end;
    // The files of a copied history all span the same revisions. Taking them together avoids reading them repeatedly.
    files.iter().filter(|revisions| revisions.start < end).fold(end, |end, revisions| end.max(revisions.end))
        - 1
}

/// The mirror image of [`find_window_end`]: the first revision of a window up to `last_revision`, or 0.
pub fn find_window_start(
    files: impl Iterator<Item = Range<u64>>,
    last_revision: u64,
    file_count: usize,
) -> u64 {
    let mirrored_files = files.map(|revisions| !revisions.end..!revisions.start);
    (!find_window_end(mirrored_files, !last_revision - 1, file_count)).saturating_sub(1)
}

/// The local runs that can hold a request id's result, and those that can hold its entry of the id index.
#[derive(Clone, Debug, Default)]
pub struct IdCandidates {
    pub id_time_s: Option<u64>,
    pub results: Option<HistoryView>,
    pub index: Option<HistoryView>,
}

#[derive(Clone, Debug)]
pub struct HistoryReader {
    pub local: HistoryView,
    pub coverage: ArchiveCoverage,
    pub archive: Option<Arc<Archive>>,
}

impl HistoryReader {
    fn get_archive(&self) -> ReadResult<&Archive> {
        self.archive.as_deref().ok_or(ReadFailure::NeedsArchive)
    }

    fn list_local_runs(&self, revisions: &RangeInclusive<u64>) -> impl Iterator<Item = Arc<RunFile>> {
        self.local.list_data_runs().filter(|run| overlaps_revisions(&run.revisions(), revisions)).cloned()
    }

    /// The catalogs that a read of `slots` from `first_revision` on needs, each with its part of the slots.
    fn list_catalogs(&self, slots: &SlotSet, first_revision: u64) -> BTreeMap<CatalogId, SlotSet> {
        let mut catalogs = BTreeMap::<_, SlotSet>::new();
        if first_revision.max(1) <= self.coverage.evicted.revision.0 {
            for slot in slots.iter() {
                if let Some(archived) = self.coverage.find_evicted_slot(slot, first_revision) {
                    catalogs.entry(archived.catalog_id).or_default().insert(slot);
                }
            }
        }
        catalogs
    }

    /// Returns a view with every entry of `slots` in `revisions`, and possibly others.
    pub fn select_revisions(
        &self,
        slots: &SlotSet,
        revisions: &RangeInclusive<u64>,
    ) -> ReadResult<HistoryView> {
        let mut runs = Vec::new();
        for (catalog_id, slots) in self.list_catalogs(slots, *revisions.start()) {
            let evicted_revision = self.coverage.find_evicted_revision(slots.iter()).0;
            let revisions = *revisions.start()..=evicted_revision.min(*revisions.end());
            runs.extend(self.get_archive()?.open_segments(catalog_id, &slots, &revisions)?);
        }
        Ok(self.local.replace_runs(runs.into_iter().chain(self.list_local_runs(revisions))))
    }

    /// Like [`Self::select_revisions`] for the first of `revisions` that a few files hold, so that the cost of a read
    /// does not grow with the age of the cluster. Also returns the last revision of that window.
    pub fn select_window(
        &self,
        slots: &SlotSet,
        revisions: RangeInclusive<Revision>,
    ) -> ReadResult<(HistoryView, Revision)> {
        let first_revision = revisions.start().0;
        let runs = self.local.list_data_runs().map(|run| run.revisions());
        let mut last_revision =
            find_window_end(runs, first_revision, WINDOW_RUN_COUNT).min(revisions.end().0);
        for (catalog_id, slots) in self.list_catalogs(slots, first_revision) {
            let end = self.get_archive()?.find_window_end(catalog_id, &slots, first_revision)?;
            last_revision = last_revision.min(end);
        }
        Ok((self.select_revisions(slots, &(first_revision..=last_revision))?, Revision(last_revision)))
    }

    /// Returns the first revision of a window up to `last_revision` that a few files hold. A window that ends in the
    /// local files does not reach into the archive.
    pub fn find_window_start(&self, slot: Slot, last_revision: u64) -> ReadResult<u64> {
        let runs = self.local.list_data_runs().map(|run| run.revisions());
        let start = find_window_start(runs, last_revision, WINDOW_RUN_COUNT);
        let Some(archived) = self.coverage.find_evicted_slot(slot, start) else { return Ok(start) };
        let evicted_revision = self.coverage.find_evicted_revision([slot]).0;
        Ok(start.max(match last_revision > evicted_revision {
            true => evicted_revision + 1,
            false => self.get_archive()?.find_window_start(archived.catalog_id, slot, last_revision)?,
        }))
    }

    fn search_archive(
        &self,
        key: HistoryKey,
        revisions: RangeInclusive<u64>,
        id_time_s: Option<u64>,
    ) -> ReadResult<Option<OwnedEntry>> {
        let Some(archived) = self.coverage.find_evicted_slot(parse_key(key).0, *revisions.start()) else {
            return Ok(None);
        };
        Ok(self.get_archive()?.search_entries(archived.catalog_id, &[(key, revisions)], id_time_s)?.pop())
    }

    /// Reads an entry whose revision, if it exists, is in `revisions`.
    fn read_entry(&self, key: HistoryKey, revisions: RangeInclusive<u64>) -> ReadResult<Option<OwnedEntry>> {
        match self.local.replace_runs(self.list_local_runs(&revisions)).read_entry(key)? {
            None => self.search_archive(key, revisions, None),
            entry => Ok(entry),
        }
    }

    /// Returns those of `offer_ids` that are closed, each with the log time at which it closed.
    pub fn read_closed_offers(
        &self,
        offer_ids: &[OfferId],
    ) -> ReadResult<BTreeMap<OfferId, (StoredOffer, UnixMillis)>> {
        let mut keys: Vec<_> = offer_ids.iter().copied().map(build_closed_offer_key).collect();
        keys.sort_unstable();
        keys.dedup();
        let decode_entry = |entry: OwnedEntry| {
            let offer = decode_closed_offer(entry.as_entry());
            (offer.offer_id, (offer, entry.as_entry().time_ms))
        };
        // A key's `high` is the revision of the post.
        let revisions = keys.iter().map(|key| key.high).min().unwrap_or(u64::MAX)..=u64::MAX;
        let entries = self.local.replace_runs(self.list_local_runs(&revisions)).read_entries(&keys)?;
        let mut offers: BTreeMap<_, _> = entries.into_iter().map(decode_entry).collect();
        // No post has revision 0, and no upload includes it.
        keys.retain(|&key| key.high > 0 && !offers.contains_key(&parse_closed_offer_key(key)));
        let mut keys_by_catalog = BTreeMap::<_, Vec<_>>::new();
        for key in keys {
            if let Some(archived) = self.coverage.find_evicted_slot(parse_key(key).0, key.high) {
                keys_by_catalog.entry(archived.catalog_id).or_default().push(key);
            }
        }
        for (catalog_id, keys) in keys_by_catalog {
            offers.extend(
                self.get_archive()?.search_closed_offers(catalog_id, &keys)?.into_iter().map(decode_entry),
            );
        }
        Ok(offers)
    }

    fn read_result_entry(
        &self,
        key: HistoryKey,
        candidates: &IdCandidates,
    ) -> ReadResult<Option<OwnedEntry>> {
        if let Some(view) = &candidates.results
            && let Some(entry) = view.read_entry(key)?
        {
            return Ok(Some(entry));
        }
        let mut matches = Vec::new();
        if let Some(view) = &candidates.index {
            let first_key = build_id_index_key(key, Revision(0));
            view.scan_range(first_key..=HistoryKey { low: u64::MAX, ..first_key }, |entry| {
                matches.push(list_index_revisions(&entry));
                ControlFlow::<()>::Continue(())
            })?;
        }
        for revisions in matches {
            if let Some(entry) = self.read_entry(key, revisions)? {
                return Ok(Some(entry));
            }
        }
        match candidates
            .id_time_s
            .filter(|&time_s| self.coverage.has_evicted_id_time(parse_key(key).0, time_s))
        {
            None => Ok(None),
            id_time_s => self.search_archive(key, 0..=u64::MAX, id_time_s),
        }
    }

    /// Returns `None` also for an expired id whose closed offer or receipt was deleted before its result.
    pub fn read_result(
        &self,
        key: HistoryKey,
        candidates: &IdCandidates,
    ) -> ReadResult<Option<StoredResult>> {
        let Some(entry) = self.read_result_entry(key, candidates)? else { return Ok(None) };
        resolve_result(entry.as_entry(), |key, revisions| self.read_entry(key, revisions))
    }
}

/// Decodes a result together with the entry that it refers to. `read_entry` receives a key and its possible revisions.
pub fn resolve_result<E>(
    entry: HistoryEntry<'_>,
    read_entry: impl Fn(HistoryKey, RangeInclusive<u64>) -> Result<Option<OwnedEntry>, E>,
) -> Result<Option<StoredResult>, E> {
    let ((result_entry, content), revision) = (decode_result(entry), entry.revision);
    let result = match content {
        ResultContent::Complete(result) => Some(*result),
        ResultContent::ClosedOffer { offer_id, was_closed } => {
            let first_revision = if was_closed { offer_id.post_revision().0 } else { revision };
            let offer = read_entry(build_closed_offer_key(offer_id), first_revision..=revision)?;
            offer.map(|offer| Ok(Effect::Offer(decode_closed_offer(offer.as_entry()).into_offer())))
        }
        ResultContent::Receipt => {
            let slot: Slot = parse_key(entry.key).0;
            let receipt = read_entry(
                build_revision_key(Table::Receipts, slot, Revision(revision)),
                revision..=revision,
            )?;
            receipt.map(|receipt| Ok(Effect::Receipt(decode_receipt(receipt.as_entry()))))
        }
    };
    Ok(result.map(|result| result_entry.into_stored_result(result)))
}
