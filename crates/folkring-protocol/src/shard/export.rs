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
use std::ops::{ControlFlow, RangeInclusive};

use folkring_book::store::{InvariantError, StoredOffer};
use folkring_book::{Revision, Slot, UnixMillis};
use folkring_storage::{HistoryEntry, HistoryKey, OwnedEntry, Version1Entry};
use serde::{Deserialize, Serialize};

use super::history::deleted_ids::DeletedIdTimes;
use super::history::encoding::insert_entry;
use super::history::keys::{SLOTS_PER_GROUP, TABLE_BITS, Table, parse_id_index_key, parse_key};
use super::history::ledger::ArchivedSlot;
use super::history::reader::{HistoryReader, ReadResult};
use super::history::upgrade::convert_entry;
use super::query::{QueryPlan, get_slot_start};
use super::state::{Horizons, ShardState};
use crate::DiskLane;
use crate::codec::{append_value, decode_value, decode_values};
use crate::map::SlotSet;
use crate::query::{Scan, ScanCursor, ScanItems, ShardReply};

const LOW_BITS: u32 = u64::BITS - TABLE_BITS;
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
        #[serde(serialize_with = "crate::codec::serialize_bytes")]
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
/// an invalid one, so the `restore` of release 0.1.0 fails instead of creating a cluster without history.
const WRAPPER_PREFIX: [u8; 10] = [0xff; 10];

/// The `backup` of release 0.1.0 decodes every record, and counts the results without an id time for its digest. This
/// wraps the records that it does not know.
pub fn wrap_chunk_in_format_2(chunk: &[u8]) -> bytes::Bytes {
    let (mut wrapped, mut value) = (Vec::new(), WRAPPER_PREFIX.to_vec());
    for mut record in decode_chunk(chunk) {
        if !matches!(record, SlotRecord::OpenOffer(_)) {
            let is_counted =
                matches!(&record, SlotRecord::History(entry) if is_permanent_result(&entry.as_entry()));
            value.truncate(WRAPPER_PREFIX.len());
            append_value(&mut value, &record);
            let id_time = (!is_counted).then_some(0);
            record =
                SlotRecord::Format2History { table: Table::Results, key: (0, 0), id_time, value: &value };
        }
        append_value(&mut wrapped, &record);
    }
    wrapped.into()
}

pub fn decode_chunk(chunk: &[u8]) -> impl Iterator<Item = SlotRecord<'_>> {
    decode_values(chunk).map(|record| match record {
        SlotRecord::Format2History { value, .. } => {
            value.strip_prefix(&WRAPPER_PREFIX).map_or(record, decode_value)
        }
        _ => record,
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

/// Adds the history from `scan.cursor` on to `chunks`, and returns where it ends, which is at most `end_cursor`.
fn export_history(
    history: &HistoryReader,
    revision: Revision,
    scan: Scan,
    mut end_cursor: ScanCursor,
    chunks: &mut BTreeMap<Slot, Vec<u8>>,
) -> ReadResult<ScanCursor> {
    let slots: SlotSet = (scan.cursor.slot.0..end_cursor.slot.0).map(Slot).collect();
    let unarchived = history
        .select_revisions(&slots, &(history.coverage.find_common_revision(&slots).next().0..=revision.0))?;
    let (mut encoded, mut records) = (Vec::new(), Vec::new());
    for range in list_key_ranges(scan.cursor, Slot(end_cursor.slot.0 - 1)) {
        let is_id_index = range.start().table == HistoryKey::INDEX_TABLE;
        let mut scanned_bytes = 0;
        let next_cursor =
            if is_id_index { &history.local } else { &unarchived }.scan_range(range, |entry| {
                let (cursor, (slot, _)) = (encode_cursor(entry.key, scan.cursor.slot), parse_key(entry.key));
                if cursor >= end_cursor || scanned_bytes >= scan.limit as usize * HISTORY_BYTES_PER_ITEM {
                    return ControlFlow::Break(cursor);
                }
                let is_exported = match is_id_index {
                    true => *parse_id_index_key(entry.key).start() <= revision.0,
                    false => {
                        slots.contains(slot)
                            && (history.coverage.get_archived_revision(slot).next().0..=revision.0)
                                .contains(&entry.revision)
                    }
                };
                scanned_bytes +=
                    if is_exported { EXPORTED_ENTRY_BYTES + entry.text.len() } else { SKIPPED_ENTRY_BYTES };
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
    Ok(end_cursor)
}

fn build_reply(chunks: BTreeMap<Slot, Vec<u8>>, next_cursor: ScanCursor) -> ShardReply {
    let chunks = chunks.into_iter().filter(|(slot, _)| *slot <= next_cursor.slot);
    let items = ScanItems::Backup(chunks.map(|(slot, chunk)| (slot, chunk.into())).collect());
    ShardReply::Scan { items, next_cursor }
}

impl ShardState {
    pub fn plan_export(&self, revision: Revision, scan: Scan) -> QueryPlan {
        let mut chunks: BTreeMap<Slot, Vec<u8>> = BTreeMap::new();
        let mut append_record =
            |slot, record: &SlotRecord| append_value(chunks.entry(slot).or_default(), record);
        // The page ends at `end_cursor`, unless the history before it is too large.
        let end_cursor = match decode_cursor(scan.cursor) {
            Some(_) => get_slot_start(Slot(scan.cursor.slot.0 + 1)),
            None => self.visit_open_offers(revision, &scan, scan.limit as usize, |offer| {
                append_record(offer.offer_id.slot(), &SlotRecord::OpenOffer(offer));
            }),
        };
        if end_cursor.slot == scan.cursor.slot {
            return QueryPlan::Reply(build_reply(chunks, end_cursor));
        }
        let horizons = SlotRecord::Horizons {
            log_time: self.metadata.log_time,
            horizons: self.metadata.horizons.clone(),
            deleted_ids: self.metadata.deleted_ids.clone(),
        };
        for slot in (scan.cursor.slot.0..end_cursor.slot.0).map(Slot) {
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
        self.plan_read(DiskLane::Background, move |history| {
            let mut chunks = chunks.clone();
            let next_cursor = export_history(history, revision, scan, end_cursor, &mut chunks)?;
            Ok(build_reply(chunks, next_cursor))
        })
    }

    fn import_horizons(&mut self, log_time: UnixMillis, horizons: Horizons, deleted_ids: DeletedIdTimes) {
        self.imported_log_time = self.imported_log_time.max(log_time);
        self.metadata.horizons.merge(horizons);
        self.metadata.deleted_ids.merge(deleted_ids);
    }

    /// A slot's chunks must arrive in order, once each, into an empty slot. The caller then sets its hashes in the ledger.
    pub fn import_chunk(&mut self, slot: Slot, chunk: &[u8]) -> Result<(), InvariantError> {
        for record in decode_chunk(chunk) {
            match record {
                SlotRecord::OpenOffer(offer) => self.offers.insert_offer(offer)?,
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
                    insert_entry(&mut self.history, &entry, |entry| self.loader.invalidate_key(entry.key));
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
