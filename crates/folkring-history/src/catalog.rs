//! The objects of an archive: segments, which are history runs, lists of open offers, and catalogs of both.
//!
//! Every object is immutable and has a unique name, so replicas need no agreement on what is current, and restored
//! clusters can share an archive with their source. A catalog lists the whole archived history of some slots. The next
//! one repeats its entries, except that a long list of segments is replaced by a reference to a catalog of them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Mutex};

use folkring_book::Slot;
use folkring_storage::{
    CachedObjectStore, HistoryKey, HistoryView, ObjectFile, ObjectStore, OwnedEntry, Result, RunExtent,
    RunFile, TimeRanges, write_verified_object,
};
use folkring_wire::codec::{decode_value, encode_value, take_value};
use folkring_wire::map::SlotSet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::anchor::AnchoredStore;
use crate::keys::parse_key;
use crate::reader::{ReadFailure, ReadResult, find_window_end, find_window_start, overlaps_revisions};

/// Catalogs of format 3 state no version.
const CATALOG_FORMAT_VERSION: u8 = 4;
const MAX_LISTED_SEGMENT_COUNT: usize = if cfg!(test) { 4 } else { 256 };
/// One step of a search reads this many segments, so that other reads need not wait long.
const MAX_SEARCHED_SEGMENT_COUNT: usize = 4;
const MAX_CACHED_COUNT: usize = 64;
const MAX_CACHED_BLOCK_BYTES: usize = 16 << 20;

/// The hash and the length of a catalog's contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CatalogId {
    hash: u128,
    length: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Object {
    Segment {
        id: u128,
        footer_offset: u64,
        file_length: u64,
    },
    Catalog(CatalogId),
    /// A run that an `OpenOfferList` wrote. Uploads of storage format 3 have none.
    OpenOffers {
        id: u128,
        footer_offset: u64,
        file_length: u64,
    },
}

impl Object {
    fn is_catalog(self) -> bool {
        matches!(self, Self::Catalog(_))
    }

    fn is_open_offers(self) -> bool {
        matches!(self, Self::OpenOffers { .. })
    }

    /// Returns the name and the extent of any object but a catalog.
    fn locate_run(self) -> (String, RunExtent) {
        match self {
            Self::Segment { id, footer_offset, file_length } => {
                (format_segment_name(id), RunExtent { footer_offset, file_length })
            }
            Self::OpenOffers { id, footer_offset, file_length } => {
                (format_open_offers_name(id), RunExtent { footer_offset, file_length })
            }
            Self::Catalog(_) => unreachable!("list_runs returns no catalog"),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatalogEntry {
    pub object: Object,
    pub slots: SlotSet,
    pub revisions: Range<u64>,
    /// Of the results that are not in the id index.
    pub id_times_s: TimeRanges,
}

pub fn format_segment_name(id: u128) -> String {
    format!("history-1/segments/{id:032x}")
}

pub fn format_open_offers_name(id: u128) -> String {
    format!("history-1/open-offers/{id:032x}")
}

pub fn format_catalog_name(id: CatalogId) -> String {
    format!("history-1/catalogs/{:032x}", id.hash)
}

/// A catalog begins with a complete one of format 3, whose readers ignore the rest. They need that, because a backup archive
/// of format 3 can be continued after an upgrade, and then refers to new catalogs.
fn encode_catalog(entries: &[CatalogEntry]) -> Vec<u8> {
    let (open_offer_lists, format_3_entries): (Vec<_>, Vec<_>) =
        entries.iter().partition(|entry| entry.object.is_open_offers());
    encode_value(&(format_3_entries, CATALOG_FORMAT_VERSION, open_offer_lists))
}

fn decode_catalog(id: CatalogId, mut contents: &[u8]) -> io::Result<Arc<[CatalogEntry]>> {
    let mut entries: Vec<CatalogEntry> = take_value(&mut contents);
    match contents {
        [] => {}
        [CATALOG_FORMAT_VERSION, rest @ ..] => entries.extend(decode_value::<Vec<CatalogEntry>>(rest)),
        [version, ..] => {
            return Err(io::Error::other(format!(
                "object {} has format version {version}; this release reads 3 to {CATALOG_FORMAT_VERSION}",
                format_catalog_name(id)
            )));
        }
    }
    Ok(entries.into())
}

/// Keeps the values that were inserted last.
#[derive(Debug)]
struct Cache<K, V>(Mutex<VecDeque<(K, V)>>);

impl<K: PartialEq, V: Clone> Cache<K, V> {
    fn new() -> Self {
        Self(Mutex::default())
    }

    fn get(&self, key: &K) -> Option<V> {
        let items = self.0.lock().expect("no job has panicked");
        items.iter().find(|item| item.0 == *key).map(|item| item.1.clone())
    }

    fn insert(&self, key: K, value: V) -> V {
        let mut items = self.0.lock().expect("no job has panicked");
        items.retain(|item| item.0 != key);
        items.truncate(MAX_CACHED_COUNT - 1);
        items.push_front((key, value.clone()));
        value
    }
}

/// The progress of a search for some keys. It stays valid when an upload replaces the catalog.
#[derive(Debug, Default)]
struct Search {
    /// The hash of each segment that was read, together with the slots for which it was listed.
    read_segments: BTreeSet<u128>,
    /// In key order.
    entries: Vec<OwnedEntry>,
}

/// Its methods do I/O.
#[derive(Clone, Debug)]
pub struct Archive {
    pub store: Arc<dyn ObjectStore>,
    cached_store: Arc<CachedObjectStore>,
    catalogs: Arc<Cache<CatalogId, Arc<[CatalogEntry]>>>,
    segments: Arc<Cache<Object, Arc<RunFile>>>,
    /// The latest long searches of all handles, by the hash of their arguments. A client's next attempt continues them.
    recent_searches: Arc<Cache<u128, Arc<Mutex<Search>>>>,
    /// Every search of this handle. A read can need several, and asks for the finished ones again in each step.
    searches: Arc<Mutex<BTreeMap<u128, Arc<Mutex<Search>>>>>,
}

impl Archive {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self {
            cached_store: Arc::new(CachedObjectStore::new(store.clone(), MAX_CACHED_BLOCK_BYTES)),
            store,
            catalogs: Arc::new(Cache::new()),
            segments: Arc::new(Cache::new()),
            recent_searches: Arc::new(Cache::new()),
            searches: Arc::default(),
        }
    }

    /// Returns the handle for one read, which shares the caches. No other read can evict the progress of its searches.
    pub fn create_handle(&self) -> Self {
        Self { searches: Arc::default(), ..self.clone() }
    }

    /// Returns a handle that writes through an [`AnchoredStore`].
    pub fn create_anchored_handle(&self, anchor_name: Option<String>) -> Self {
        Self { store: Arc::new(AnchoredStore::new(self.store.clone(), anchor_name)), ..self.clone() }
    }

    /// Does no I/O. Call it after a failed read, whose cause may be a corrupt block.
    pub fn discard_cached_blocks(&self) {
        self.cached_store.clear();
    }

    pub fn read_catalog(&self, id: CatalogId) -> io::Result<Arc<[CatalogEntry]>> {
        if let Some(entries) = self.catalogs.get(&id) {
            return Ok(entries);
        }
        let contents = self.store.read_range(&format_catalog_name(id), 0..id.length)?;
        if xxh3_128(&contents) != id.hash {
            return Err(io::Error::other(format!("object {} is corrupt", format_catalog_name(id))));
        }
        Ok(self.catalogs.insert(id, decode_catalog(id, &contents)?))
    }

    fn write_catalog(&self, entries: &[CatalogEntry]) -> io::Result<CatalogId> {
        let contents = encode_catalog(entries);
        let id = CatalogId { hash: xxh3_128(&contents), length: contents.len() as u64 };
        write_verified_object(&*self.store, &format_catalog_name(id), contents.into()).map(|()| id)
    }

    /// Writes a catalog of `new_entries`, and of what each of `previous_catalogs` lists for its slots.
    pub fn extend_catalogs(
        &self,
        previous_catalogs: &BTreeMap<CatalogId, SlotSet>,
        new_entries: &[CatalogEntry],
    ) -> io::Result<CatalogId> {
        let mut entries: BTreeMap<_, _> =
            new_entries.iter().map(|entry| (entry.object, entry.clone())).collect();
        for (&catalog_id, slots) in previous_catalogs {
            for entry in self.read_catalog(catalog_id)?.iter().filter(|entry| entry.slots.intersects(slots)) {
                let create_entry = || CatalogEntry { slots: SlotSet::default(), ..entry.clone() };
                entries
                    .entry(entry.object)
                    .or_insert_with(create_entry)
                    .slots
                    .insert_common(&entry.slots, slots);
            }
        }
        let (segments, mut entries): (Vec<_>, Vec<_>) =
            entries.into_values().partition(|entry| !entry.object.is_catalog());
        if segments.len() < MAX_LISTED_SEGMENT_COUNT {
            entries.extend(segments);
            return self.write_catalog(&entries);
        }
        let mut entry =
            CatalogEntry { object: Object::Catalog(self.write_catalog(&segments)?), ..segments[0].clone() };
        for CatalogEntry { slots, revisions, id_times_s, .. } in &segments {
            entry.slots.insert_common(slots, slots);
            entry.revisions =
                entry.revisions.start.min(revisions.start)..entry.revisions.end.max(revisions.end);
            entry.id_times_s.merge(id_times_s);
        }
        entries.push(entry);
        self.write_catalog(&entries)
    }

    /// `is_match` must hold for the entry of a catalog if it holds for one of that catalog's entries.
    fn list_runs(
        &self,
        id: CatalogId,
        is_match: &impl Fn(&CatalogEntry) -> bool,
    ) -> io::Result<Vec<CatalogEntry>> {
        let mut runs = Vec::new();
        for entry in self.read_catalog(id)?.iter().filter(|entry| is_match(entry)) {
            match entry.object {
                Object::Segment { .. } | Object::OpenOffers { .. } => runs.push(entry.clone()),
                Object::Catalog(id) => runs.extend(self.list_runs(id, is_match)?),
            }
        }
        Ok(runs)
    }

    fn list_segments(
        &self,
        id: CatalogId,
        is_match: &impl Fn(&CatalogEntry) -> bool,
    ) -> io::Result<Vec<CatalogEntry>> {
        self.list_runs(id, &|entry| !entry.object.is_open_offers() && is_match(entry))
    }

    fn open_segment(&self, entry: &CatalogEntry) -> Result<Arc<RunFile>> {
        if let Some(run) = self.segments.get(&entry.object) {
            return Ok(run);
        }
        let (name, extent) = entry.object.locate_run();
        let file = Arc::new(ObjectFile::new(self.cached_store.clone(), &name));
        Ok(self.segments.insert(entry.object, Arc::new(RunFile::from_file(file, &name, extent)?)))
    }

    /// Reads the footer of every segment, and checks that each of their parts exists with its full length. Returns the
    /// segments, whose reads bypass the cache.
    pub fn check_segments(&self, catalog_ids: impl IntoIterator<Item = CatalogId>) -> Result<Vec<RunFile>> {
        let mut objects = BTreeSet::new();
        for id in catalog_ids {
            objects.extend(self.list_runs(id, &|_| true)?.into_iter().map(|entry| entry.object));
        }
        let check_segment = |object: Object| {
            let (name, extent) = object.locate_run();
            let file = Arc::new(ObjectFile::new(self.store.clone(), &name));
            let run = RunFile::from_file(file.clone(), &name, extent)?;
            file.check_length(extent.file_length)?;
            Ok(run)
        };
        objects.into_iter().map(check_segment).collect()
    }

    pub fn open_segments(
        &self,
        id: CatalogId,
        slots: &SlotSet,
        revisions: &RangeInclusive<u64>,
    ) -> Result<Vec<Arc<RunFile>>> {
        let is_match = |entry: &CatalogEntry| {
            overlaps_revisions(&entry.revisions, revisions) && entry.slots.intersects(slots)
        };
        self.list_segments(id, &is_match)?.iter().map(|entry| self.open_segment(entry)).collect()
    }

    /// Like [`find_window_end`] for one segment of `slots`.
    pub fn find_window_end(&self, id: CatalogId, slots: &SlotSet, first_revision: u64) -> Result<u64> {
        let find_end = |entries: &[CatalogEntry]| {
            let entries = entries
                .iter()
                .filter(|entry| !entry.object.is_open_offers() && entry.slots.intersects(slots));
            find_window_end(entries.map(|entry| entry.revisions.clone()), first_revision, 1)
        };
        // The first level bounds the catalogs that the second reads.
        let revisions = first_revision..=find_end(&self.read_catalog(id)?);
        let is_match = |entry: &CatalogEntry| {
            overlaps_revisions(&entry.revisions, &revisions) && entry.slots.intersects(slots)
        };
        Ok(find_end(&self.list_segments(id, &is_match)?).min(*revisions.end()))
    }

    /// Like [`find_window_start`] for one segment of `slot`.
    pub fn find_window_start(&self, id: CatalogId, slot: Slot, last_revision: u64) -> Result<u64> {
        let find_start = |entries: &[CatalogEntry]| {
            let entries =
                entries.iter().filter(|entry| !entry.object.is_open_offers() && entry.slots.contains(slot));
            find_window_start(entries.map(|entry| entry.revisions.clone()), last_revision, 1)
        };
        let revisions = find_start(&self.read_catalog(id)?)..=last_revision;
        let is_match = |entry: &CatalogEntry| {
            overlaps_revisions(&entry.revisions, &revisions) && entry.slots.contains(slot)
        };
        Ok(find_start(&self.list_segments(id, &is_match)?).max(*revisions.start()))
    }

    /// Finds the closed offers of `keys`, which ascend. Beyond the upload of an offer's post, it searches only for an
    /// offer that this upload lists as open.
    pub fn search_closed_offers(&self, id: CatalogId, keys: &[HistoryKey]) -> ReadResult<Vec<OwnedEntry>> {
        // A key's `high` is the revision of the post.
        let has_post = |entry: &CatalogEntry, key: &HistoryKey| {
            entry.revisions.contains(&key.high) && entry.slots.contains(parse_key(*key).0)
        };
        let mut lists = (self.list_runs(id, &|entry| keys.iter().any(|key| has_post(entry, key))))
            .map_err(folkring_storage::StorageError::from)?;
        lists.retain(|entry| entry.object.is_open_offers());
        let find_upload_end = |key: &HistoryKey| {
            lists.iter().filter(|list| has_post(list, key)).map(|list| list.revisions.end).max()
        };
        let first_keys =
            keys.iter().map(|key| (*key, key.high..=find_upload_end(key).map_or(u64::MAX, |end| end - 1)));
        let mut entries = self.search_entries(id, &Vec::from_iter(first_keys), None)?;

        let is_missing =
            |key: &&HistoryKey| entries.binary_search_by_key(*key, |entry| entry.as_entry().key).is_err();
        let missing_keys =
            Vec::from_iter(keys.iter().filter(is_missing).map(|key| (*key, key.high..=key.high)));
        let open_offers = self.search_runs(id, &missing_keys, None, true)?;
        let open_keys = open_offers.iter().map(|entry| entry.as_entry().key);
        let later_keys = open_keys.filter_map(|key| Some((key, find_upload_end(&key)?..=u64::MAX)));
        entries.extend(self.search_entries(id, &Vec::from_iter(later_keys), None)?);
        Ok(entries)
    }

    /// Finds the entries of `keys`, which ascend, and each of which has the revisions that its entry can have. It reads
    /// the oldest segment first, because most offers close soon after their post.
    pub fn search_entries(
        &self,
        id: CatalogId,
        keys: &[(HistoryKey, RangeInclusive<u64>)],
        id_time_s: Option<u64>,
    ) -> ReadResult<Vec<OwnedEntry>> {
        self.search_runs(id, keys, id_time_s, false)
    }

    /// Searches either the segments or, with `is_open_offers`, the lists of open offers.
    fn search_runs(
        &self,
        id: CatalogId,
        keys: &[(HistoryKey, RangeInclusive<u64>)],
        id_time_s: Option<u64>,
        is_open_offers: bool,
    ) -> ReadResult<Vec<OwnedEntry>> {
        let search_id = xxh3_128(&encode_value(&(keys, id_time_s, is_open_offers)));
        let shared_search = (self.searches.lock().expect("no job has panicked").entry(search_id))
            .or_insert_with(|| self.recent_searches.get(&search_id).unwrap_or_default())
            .clone();
        let Search { read_segments, entries } = &mut *shared_search.lock().expect("no job has panicked");
        let may_hold = |entry: &CatalogEntry, (key, revisions): &(HistoryKey, RangeInclusive<u64>)| {
            overlaps_revisions(&entry.revisions, revisions) && entry.slots.contains(parse_key(*key).0)
        };
        let is_match = |entry: &CatalogEntry| {
            id_time_s.is_none_or(|time_s| entry.id_times_s.contains(time_s))
                && keys.iter().any(|key| may_hold(entry, key))
        };
        let mut segments = self.list_runs(id, &is_match).map_err(folkring_storage::StorageError::from)?;
        segments.retain(|segment| segment.object.is_open_offers() == is_open_offers);
        segments.sort_by_key(|segment| segment.revisions.end);
        let mut read_count = 0;
        for segment in &segments {
            let segment_hash = xxh3_128(&encode_value(&(segment.object, &segment.slots)));
            if read_segments.contains(&segment_hash) {
                continue;
            }
            let is_found =
                |key: &HistoryKey| entries.binary_search_by_key(key, |entry| entry.as_entry().key).is_ok();
            let missing_keys = keys.iter().filter(|key| may_hold(segment, key) && !is_found(&key.0));
            let missing_keys: Vec<_> = missing_keys.map(|(key, _)| *key).collect();
            if missing_keys.is_empty() {
                continue;
            } else if read_count >= MAX_SEARCHED_SEGMENT_COUNT {
                self.recent_searches.insert(search_id, shared_search.clone());
                return Err(ReadFailure::Unfinished);
            }
            entries
                .extend(HistoryView::from_runs([self.open_segment(segment)?]).read_entries(&missing_keys)?);
            entries.sort_by_key(|entry| entry.as_entry().key);
            read_segments.insert(segment_hash);
            read_count += 1;
        }
        Ok(entries.clone())
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::Slot;
    use folkring_storage::{HistoryEntry, MemoryObjectStore, RunWriter};

    use super::*;
    use crate::keys::Table;

    fn build_key(revision: u64) -> HistoryKey {
        Table::ClosedOffers.build_key(Slot(1), revision, 0)
    }

    /// Archives revisions 1 to 30, each as a segment with one entry.
    fn build_archive() -> (Archive, CatalogId, SlotSet) {
        let (archive, slots) =
            (Archive::new(Arc::new(MemoryObjectStore::default())), SlotSet::from_iter([Slot(1)]));
        let mut previous = BTreeMap::new();
        for revision in 1..=30 {
            let name = format_segment_name(revision.into());
            let file = Arc::new(ObjectFile::new(archive.store.clone(), &name));
            let mut writer = RunWriter::new(file.clone(), &name, 8);
            writer
                .write_entry(&HistoryEntry { key: build_key(revision), revision, ..Default::default() })
                .unwrap();
            let RunExtent { footer_offset, file_length } = writer.finish().unwrap().unwrap().extent();
            file.upload_parts(true).unwrap();
            let object = Object::Segment { id: revision.into(), footer_offset, file_length };
            let entry = CatalogEntry {
                object,
                slots: slots.clone(),
                revisions: revision..revision + 1,
                id_times_s: TimeRanges::default(),
            };
            previous = [(archive.extend_catalogs(&previous, &[entry]).unwrap(), slots.clone())].into();
        }
        (archive, previous.pop_first().unwrap().0, slots)
    }

    #[test]
    fn nested_catalogs_give_windows_of_one_segment() {
        let (archive, id, slots) = build_archive();
        assert_eq!(archive.read_catalog(id).unwrap().len(), 30 / 4 + 30 % 4);
        for revision in 1..=30 {
            assert_eq!(archive.find_window_end(id, &slots, revision).unwrap(), revision);
            assert_eq!(archive.open_segments(id, &slots, &(revision..=revision)).unwrap().len(), 1);
        }
        assert_eq!(archive.find_window_end(id, &slots, 31).unwrap(), u64::MAX);
    }

    #[test]
    fn long_search_continues_in_the_next_attempt() {
        let (archive, id, _) = build_archive();
        for (revision, expected) in [(4, (0, true)), (5, (1, true)), (30, (7, true)), (31, (7, false))] {
            let search = |attempt_index| {
                let entries = archive
                    .create_handle()
                    .search_entries(id, &[(build_key(revision), 1..=u64::MAX)], None)
                    .ok()?;
                Some((attempt_index, !entries.is_empty()))
            };
            assert_eq!((0..9).find_map(search), Some(expected));
        }
    }

    #[test]
    fn search_keeps_its_progress_beside_many_others_and_across_uploads() {
        let (archive, mut id, slots) = build_archive();
        let handles = Vec::from_iter((0..2 * MAX_CACHED_COUNT).map(|_| archive.create_handle()));
        for step_index in 0..8 {
            for (handle, absent_revision) in handles.iter().zip(100..) {
                let result = handle.search_entries(id, &[(build_key(absent_revision), 1..=30)], None);
                assert_eq!(result.is_ok(), step_index == 7);
            }
            let entry = CatalogEntry {
                object: Object::Segment { id: 100 + step_index, footer_offset: 0, file_length: 0 },
                slots: slots.clone(),
                revisions: 31..32,
                id_times_s: TimeRanges::default(),
            };
            id = archive.extend_catalogs(&[(id, slots.clone())].into(), &[entry]).unwrap();
        }
    }

    #[test]
    fn catalog_begins_with_one_of_format_3_and_an_unknown_version_is_an_error() {
        let (archive, _, slots) = build_archive();
        let objects = [
            Object::Segment { id: 1, footer_offset: 0, file_length: 0 },
            Object::OpenOffers { id: 1, footer_offset: 0, file_length: 0 },
        ];
        let entries = objects.map(|object| CatalogEntry {
            object,
            slots: slots.clone(),
            revisions: 1..2,
            id_times_s: TimeRanges::default(),
        });
        let id = archive.extend_catalogs(&BTreeMap::new(), &entries).unwrap();
        let contents = archive.store.read_range(&format_catalog_name(id), 0..id.length).unwrap();
        let format_3_contents = encode_value(&entries[..1]);
        assert!(contents.starts_with(&format_3_contents));

        let read_objects = |contents: &[u8]| {
            let id = CatalogId { hash: xxh3_128(contents), length: contents.len() as u64 };
            archive.store.write_object(&format_catalog_name(id), contents.to_vec().into()).unwrap();
            archive.read_catalog(id).map(|entries| Vec::from_iter(entries.iter().map(|entry| entry.object)))
        };
        assert_eq!(read_objects(&contents).unwrap(), objects);
        assert_eq!(read_objects(&format_3_contents).unwrap(), objects[..1]);
        let error = read_objects(&[&format_3_contents[..], &[5]].concat()).unwrap_err();
        assert!(error.to_string().contains("has format version 5"), "{error}");
    }

    /// The uploads of `build_archive` have no lists of open offers, like those of storage format 3.
    #[test]
    #[should_panic(expected = "the lookup reads later segments")]
    fn known_issue_id_that_never_was_an_offer_is_refuted_in_one_step_in_uploads_of_format_3() {
        let (archive, id, _) = build_archive();
        let result = archive.search_closed_offers(id, &[build_key(0)]);
        assert!(result.is_ok_and(|entries| entries.is_empty()), "the lookup reads later segments");
    }
}
