//! The contents of slots at one revision, as a stream of records. Backups, slot moves and the rebuild of
//! a replica all use it.
//!
//! Each slot yields its open offers, receipts, id index, results, closed offers and fills. Of its archived history it
//! yields only a reference. The first word of a cursor's key tells these parts apart:
//!
//! | Part | Key |
//! |---|---|
//! | Open offers | 0, revision of the post |
//! | Receipts | 1, revision |
//! | Id index | 2 + `high`, `low` |
//! | The slot's three tables | The table's number in the top two bits, then `high` and `low` |

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range, RangeInclusive};

use folkring_book::store::{InvariantError, OfferRecord, StoredOffer};
use folkring_book::{OfferId, Revision, Slot, UnixMillis};
use folkring_history::closed_keys::find_search_key;
use folkring_history::deleted_ids::DeletedIdTimes;
use folkring_history::encoding::expand_entry;
use folkring_history::keys::{SLOTS_PER_GROUP, TABLE_BITS, Table, list_index_revisions, parse_key};
use folkring_history::ledger::ArchivedSlot;
use folkring_history::reader::{HistoryReader, overlaps_revisions};
use folkring_history::upgrade::convert_entry;
use folkring_role::DiskLane;
use folkring_storage::{HistoryEntry, HistoryKey, OwnedEntry, Version1Entry};
use folkring_wire::codec::{append_value, decode_value, take_value};
use folkring_wire::map::SlotSet;
use folkring_wire::query::{Scan, ScanCursor, ScanItems, ShardReply, get_slot_start};
use serde::{Deserialize, Serialize};

use crate::query::QueryPlan;
use crate::state::{Horizons, ShardState};

const LOW_BITS: u32 = u64::BITS - TABLE_BITS;
/// The first byte of an encoded [`SlotRecord::OpenOffer`].
const OPEN_OFFER_VARIANT_INDEX: u8 = 0;
/// A page ends early if its offers are larger than this on average.
const OFFER_BYTES_PER_ITEM: usize = 64;
const RECEIPTS_WORD: u64 = 1;
const FIRST_ID_INDEX_WORD: u64 = 2;
/// Each part of a page's history is bounded by this size for each unit of `Scan::limit`.
const HISTORY_BYTES_PER_ITEM: usize = 256;
/// What an entry counts toward that size besides its text, if it is exported and if it is skipped.
const EXPORTED_ENTRY_BYTES: usize = 128;
const SKIPPED_ENTRY_BYTES: usize = 32;

/// A chunk of `ScanItems::Backup` is a sequence of these.
#[derive(Debug, Serialize, Deserialize)]
pub enum SlotRecord<'a, Entry = OwnedEntry> {
    OpenOffer(StoredOffer),
    /// Only in backups of format 2.
    Format2History {
        table: Table,
        key: (u64, u64),
        id_time: Option<UnixMillis>,
        #[serde(serialize_with = "folkring_wire::codec::serialize_bytes")]
        value: &'a [u8],
    },
    /// Only in backups of format 2.
    Format2Horizons {
        log_time: UnixMillis,
        horizons: Horizons,
    },
    /// What the source may already have deleted. It can be ahead of the scan's revision.
    Horizons {
        log_time: UnixMillis,
        horizons: Horizons,
        deleted_ids: DeletedIdTimes,
    },
    History(Entry),
    /// The history that the rest of the chunk omits. Each chunk states its own, because replicas can differ.
    Archived(ArchivedSlot),
}

/// Begins the value of a `Format2History` that contains a newer record. A value of format 2 begins with a varint. This is
/// an invalid one. Gateways of storage formats 3 and 4 wrapped records like that for the `backup` of release 0.1.0.
pub const WRAPPER_PREFIX: [u8; 10] = [0xff; 10];

pub enum ChunkItem<'a> {
    /// With its wants as they are encoded, which its hash covers.
    OpenOffer(OfferRecord),
    /// Never a [`SlotRecord::OpenOffer`].
    Other(SlotRecord<'a>),
}

pub fn decode_chunk(mut chunk: &[u8]) -> impl Iterator<Item = ChunkItem<'_>> {
    let mut buffer = Vec::new();
    std::iter::from_fn(move || {
        if *chunk.first()? == OPEN_OFFER_VARIANT_INDEX {
            chunk = &chunk[1..];
            return Some(ChunkItem::OpenOffer(OfferRecord::take_stored_offer(&mut chunk, &mut buffer)));
        }
        Some(ChunkItem::Other(match take_value(&mut chunk) {
            record @ SlotRecord::Format2History { value, .. } => {
                value.strip_prefix(&WRAPPER_PREFIX).map_or(record, decode_value)
            }
            record => record,
        }))
    })
}

/// Returns the last cursor from which a scan includes the entry of `key`, and every later one of its table.
fn encode_cursor(key: HistoryKey, first_slot: Slot) -> ScanCursor {
    match parse_key(key) {
        (slot, Table::Receipts) => {
            let group_slot = Slot(slot.0 - slot.0 % SLOTS_PER_GROUP);
            ScanCursor { slot: group_slot.max(first_slot), key: (RECEIPTS_WORD, key.high) }
        }
        (slot, Table::IdIndex) => ScanCursor { slot, key: (FIRST_ID_INDEX_WORD + key.high, key.low) },
        (slot, table) => {
            let packed =
                ((table as u128) << u64::BITS | u128::from(key.high)) << LOW_BITS | u128::from(key.low);
            ScanCursor { slot, key: ((packed >> u64::BITS) as u64, packed as u64) }
        }
    }
}

/// Returns `None` for a cursor among the open offers.
fn decode_cursor(ScanCursor { slot, key }: ScanCursor) -> Option<(Table, HistoryKey)> {
    let (table, high, low) = match (Table::from_number((key.0 >> LOW_BITS) as u16), key.0) {
        (Some(table), _) => (table, key.0 << TABLE_BITS | key.1 >> LOW_BITS, key.1 % (1 << LOW_BITS)),
        (None, 0) => return None,
        (None, RECEIPTS_WORD) => (Table::Receipts, key.1, 0),
        (None, word) => (Table::IdIndex, word - FIRST_ID_INDEX_WORD, key.1),
    };
    Some((table, table.build_key(slot, high, low)))
}

/// The key range of each part of the history from `cursor` to the end of `last_slot`. Unless `cursor` is among the open
/// offers, it is in that slot.
fn list_key_ranges(cursor: ScanCursor, last_slot: Slot) -> Vec<RangeInclusive<HistoryKey>> {
    let parts = [
        (Table::Receipts, Table::Receipts),
        (Table::IdIndex, Table::IdIndex),
        (Table::Results, Table::Fills),
    ];
    let build_range = |(first, last): (Table, Table)| {
        first.build_key(cursor.slot, 0, 0)..=last.build_key(last_slot, u64::MAX, u64::MAX)
    };
    let mut ranges = parts.map(build_range).to_vec();
    if let Some((table, key)) = decode_cursor(cursor) {
        ranges.drain(..parts.iter().position(|part| part.0 == table).unwrap_or(parts.len() - 1));
        ranges[0] = key..=*ranges[0].end();
    }
    ranges
}

/// The records of `slots` from `scan.cursor` up to `end_cursor`.
#[derive(Clone)]
pub struct ExportPage {
    revision: Revision,
    scan: Scan,
    end_cursor: ScanCursor,
    slots: SlotSet,
    chunks: BTreeMap<Slot, Vec<u8>>,
}

impl ExportPage {
    pub fn needs_history(&self) -> bool {
        self.end_cursor.slot > self.scan.cursor.slot
    }

    /// Adds the history that is neither archived nor in `copied_revisions`. If that is large, the page ends earlier.
    pub fn add_history(
        self,
        history: &HistoryReader,
        copied_revisions: Range<u64>,
    ) -> folkring_storage::Result<Self> {
        let Self { revision, scan, mut end_cursor, slots, mut chunks } = self;
        let slots: SlotSet =
            slots.iter().filter(|slot| (scan.cursor.slot..end_cursor.slot).contains(slot)).collect();
        let get_first_revision = |slot| match history.coverage.get_archived_revision(slot).next().0 {
            first if copied_revisions.contains(&first) => copied_revisions.end,
            first => first,
        };
        // The local files have all that is not archived.
        let revisions = slots.iter().map(get_first_revision).min().unwrap_or(0)..=revision.0;
        let runs =
            history.local.list_data_runs().filter(|run| overlaps_revisions(&run.revisions(), &revisions));
        let unarchived = history.local.replace_runs(runs.cloned());
        let (mut encoded, mut records) = (Vec::new(), Vec::new());
        for range in list_key_ranges(scan.cursor, Slot(end_cursor.slot.0 - 1)) {
            let is_id_index = range.start().table == HistoryKey::INDEX_TABLE;
            let mut scanned_bytes = 0;
            let next_cursor =
                if is_id_index { &history.local } else { &unarchived }.scan_range(range, |entry| {
                    let (cursor, (slot, _)) =
                        (encode_cursor(entry.key, scan.cursor.slot), parse_key(entry.key));
                    if cursor >= end_cursor || scanned_bytes >= scan.limit as usize * HISTORY_BYTES_PER_ITEM {
                        return ControlFlow::Break(cursor);
                    }
                    let is_exported = match is_id_index {
                        true => slots.contains(slot) && *list_index_revisions(&entry).start() <= revision.0,
                        false => {
                            slots.contains(slot)
                                && (get_first_revision(slot)..=revision.0).contains(&entry.revision)
                        }
                    };
                    scanned_bytes += if is_exported {
                        EXPORTED_ENTRY_BYTES + entry.text.len()
                    } else {
                        SKIPPED_ENTRY_BYTES
                    };
                    if is_exported {
                        let start = encoded.len();
                        append_value(&mut encoded, &SlotRecord::<HistoryEntry>::History(entry));
                        records.push((ScanCursor { slot, ..cursor }, start..encoded.len()));
                    }
                    ControlFlow::Continue(())
                })?;
            end_cursor = end_cursor.min(next_cursor.unwrap_or(end_cursor));
        }
        for (cursor, range) in records.into_iter().filter(|(cursor, _)| *cursor < end_cursor) {
            chunks.entry(cursor.slot).or_default().extend_from_slice(&encoded[range]);
        }
        Ok(Self { revision, scan, end_cursor, slots, chunks })
    }

    pub fn into_chunks(self) -> (Vec<(Slot, bytes::Bytes)>, ScanCursor) {
        let chunks = self.chunks.into_iter().filter(|(slot, _)| *slot <= self.end_cursor.slot);
        (chunks.map(|(slot, chunk)| (slot, chunk.into())).collect(), self.end_cursor)
    }

    fn into_reply(self) -> ShardReply {
        let (chunks, next_cursor) = self.into_chunks();
        ShardReply::Scan { items: ScanItems::Backup(chunks), next_cursor }
    }
}

impl ShardState {
    pub fn plan_export(&self, revision: Revision, scan: Scan) -> QueryPlan {
        let page =
            self.export_offers(revision, scan, (scan.cursor.slot.0..scan.end_slot.0).map(Slot).collect());
        if !page.needs_history() {
            return QueryPlan::Reply(page.into_reply());
        }
        self.plan_read(DiskLane::Background, move |history| {
            Ok(page.clone().add_history(history, 0..0)?.into_reply())
        })
    }

    /// Visits up to `scan.limit` offers, copies their encoded terms, and returns the cursor at which to continue.
    fn encode_open_offers(
        &self,
        revision: Revision,
        scan: Scan,
        slots: &SlotSet,
        chunks: &mut BTreeMap<Slot, Vec<u8>>,
    ) -> ScanCursor {
        let (mut visited_count, mut byte_count) = (0, 0);
        // A client's page token can hold any key.
        let mut first_revision = Revision(scan.cursor.key.1.min(revision.next().0));
        for slot in (scan.cursor.slot.0..scan.end_slot.0).map(Slot).filter(|&slot| slots.contains(slot)) {
            let first_id = OfferId::new(std::mem::take(&mut first_revision), slot);
            for record in self.offers.scan_offers(first_id, None, revision) {
                if visited_count >= scan.limit || byte_count > OFFER_BYTES_PER_ITEM * scan.limit as usize {
                    return ScanCursor { slot, key: (0, record.offer_id().post_revision().0) };
                }
                visited_count += 1;
                if record.is_open() {
                    let chunk = chunks.entry(slot).or_default();
                    let start = chunk.len();
                    chunk.push(OPEN_OFFER_VARIANT_INDEX);
                    record.append_stored_offer(chunk);
                    byte_count += chunk.len() - start;
                }
            }
        }
        get_slot_start(scan.end_slot)
    }

    /// Returns the part of a page that is in memory.
    pub fn export_offers(&self, revision: Revision, scan: Scan, slots: SlotSet) -> ExportPage {
        let mut chunks = BTreeMap::new();
        let end_cursor = match decode_cursor(scan.cursor) {
            Some(_) => get_slot_start(Slot(scan.cursor.slot.0 + 1)),
            None => self.encode_open_offers(revision, scan, &slots, &mut chunks),
        };
        let mut append_record =
            |slot, record: &SlotRecord| append_value(chunks.entry(slot).or_default(), record);
        let horizons = SlotRecord::Horizons {
            log_time: self.metadata.log_time,
            horizons: self.metadata.horizons.clone(),
            deleted_ids: self.metadata.deleted_ids.clone(),
        };
        for slot in (scan.cursor.slot.0..end_cursor.slot.0).map(Slot).filter(|&slot| slots.contains(slot)) {
            append_record(slot, &horizons);
            if let Some(archived) = self.ledger.coverage.slots.get(&slot) {
                assert!(
                    archived.revision <= revision,
                    "revision {revision} is readable, but {} is archived",
                    archived.revision
                );
                append_record(slot, &SlotRecord::Archived(archived.clone()));
            }
        }
        ExportPage { revision, scan, end_cursor, slots, chunks }
    }

    pub fn import_horizons(&mut self, log_time: UnixMillis, horizons: Horizons, deleted_ids: DeletedIdTimes) {
        self.imported_log_time = self.imported_log_time.max(log_time);
        self.ledger.deletion_horizon = self.ledger.deletion_horizon.max(horizons.fill_time);
        self.metadata.horizons.merge(horizons);
        self.metadata.deleted_ids.merge(deleted_ids);
    }

    /// A slot's chunks must arrive in order, once each, into an empty slot. The caller then sets its hashes in the ledger.
    pub fn import_chunk(&mut self, slot: Slot, chunk: &[u8]) -> Result<(), InvariantError> {
        for item in decode_chunk(chunk) {
            let record = match item {
                ChunkItem::OpenOffer(record) => {
                    self.offers.insert_offer(record)?;
                    continue;
                }
                ChunkItem::Other(record) => record,
            };
            match record {
                SlotRecord::OpenOffer(_) => unreachable!("an open offer is an item of its own"),
                SlotRecord::Format2Horizons { log_time, horizons } => {
                    let deleted_ids = DeletedIdTimes::from_format_2_horizon(horizons.id_time);
                    self.import_horizons(log_time, horizons, deleted_ids);
                }
                SlotRecord::Horizons { log_time, horizons, deleted_ids } => {
                    self.import_horizons(log_time, horizons, deleted_ids)
                }
                SlotRecord::Format2History { table, key: (high, low), id_time, value } => {
                    let entry =
                        Version1Entry { key: table.build_key(slot, high, low), key_time_ms: id_time, value };
                    convert_entry(&mut self.history, &mut self.ledger.hashes, entry);
                    self.added_permanent_id_count += u64::from(table == Table::Results && id_time.is_none());
                }
                SlotRecord::History(entry) => {
                    let entry = entry.as_entry();
                    expand_entry(&entry, |entry| {
                        self.history.insert(entry);
                        self.loader.invalidate_key(find_search_key(entry).unwrap_or(entry.key));
                    });
                    self.added_permanent_id_count += u64::from(is_permanent_result(&entry));
                }
                SlotRecord::Archived(archived) => {
                    self.loader.invalidate_all();
                    self.ledger.coverage.import_slot(slot, archived);
                }
            }
        }
        Ok(())
    }
}

pub fn is_permanent_result(entry: &HistoryEntry<'_>) -> bool {
    parse_key(entry.key).1 == Table::Results && entry.key_time_s.is_none()
}
