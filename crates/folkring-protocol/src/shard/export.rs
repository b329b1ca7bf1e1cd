//! The contents of slots at one revision, as a stream of records. Backups, slot moves and the rebuild of
//! a replica all use it.
//!
//! Each slot yields its open offers and then its history in key order. A cursor's 128-bit key is the
//! table number, a history key's `high` and its `low`.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use folkring_book::store::{InvariantError, StoredOffer};
use folkring_book::{Revision, Slot, UnixMillis};
use folkring_storage::{HistoryKey, Indexing};
use serde::{Deserialize, Serialize};

use super::history::{
    DeletedIdTimes, EntryStamp, TABLE_BITS, Table, is_loop_result, parse_id_time, parse_key,
};
use super::query::{QueryPlan, get_slot_start};
use super::state::{Horizons, ShardState};
use crate::DiskLane;
use crate::codec::{append_value, decode_value, decode_values};
use crate::query::{Scan, ScanCursor, ScanItems, ShardReply};

const LOW_BITS: u32 = u64::BITS - TABLE_BITS;
/// A page's history is bounded by this size for each unit of `Scan::limit`.
const HISTORY_BYTES_PER_ITEM: usize = 256;

/// A chunk of `ScanItems::Backup` is a sequence of these.
#[derive(Debug, Serialize, Deserialize)]
pub enum SlotRecord<'a> {
    OpenOffer(StoredOffer),
    History {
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
}

fn encode_cursor(key: HistoryKey) -> ScanCursor {
    let (slot, table) = parse_key(key);
    let packed = ((table as u128) << u64::BITS | u128::from(key.high)) << LOW_BITS | u128::from(key.low);
    ScanCursor { slot, key: ((packed >> u64::BITS) as u64, packed as u64) }
}

/// Returns `None` for a cursor among the open offers.
fn decode_cursor(ScanCursor { slot, key }: ScanCursor) -> Option<HistoryKey> {
    let table = Table::from_number((key.0 >> LOW_BITS) as u16)?;
    Some(table.build_key(slot, key.0 << TABLE_BITS | key.1 >> LOW_BITS, key.1 % (1 << LOW_BITS)))
}

impl ShardState {
    pub fn plan_export(&self, revision: Revision, scan: Scan) -> QueryPlan {
        let mut chunks: BTreeMap<Slot, Vec<u8>> = BTreeMap::new();
        // The page ends at `end_cursor`, unless the history before it is too large.
        let (first_key, end_cursor) = match decode_cursor(scan.cursor) {
            Some(key) => (key, get_slot_start(Slot(scan.cursor.slot.0 + 1))),
            None => {
                let end_cursor = self.visit_open_offers(revision, &scan, scan.limit as usize, |offer| {
                    append_value(
                        chunks.entry(offer.offer_id.slot()).or_default(),
                        &SlotRecord::OpenOffer(offer),
                    );
                });
                (Table::Results.build_key(scan.cursor.slot, 0, 0), end_cursor)
            }
        };
        let build_reply = |chunks: BTreeMap<Slot, Vec<u8>>, next_cursor: ScanCursor| {
            let chunks = chunks.into_iter().filter(|(slot, _)| *slot <= next_cursor.slot);
            let items = ScanItems::Backup(chunks.map(|(slot, chunk)| (slot, chunk.into())).collect());
            ShardReply::Scan { items, next_cursor }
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
            append_value(chunks.entry(slot).or_default(), &horizons);
        }
        let last_key = Table::Fills.build_key(Slot(end_cursor.slot.0 - 1), u64::MAX, u64::MAX);
        self.plan_read(DiskLane::Background, move |history| {
            let mut scanned_bytes = 0;
            let next_cursor = history.scan_range(first_key..=last_key, |entry| {
                if scanned_bytes >= scan.limit as usize * HISTORY_BYTES_PER_ITEM {
                    return ControlFlow::Break(encode_cursor(entry.key));
                }
                scanned_bytes += size_of::<HistoryKey>() + entry.value.len();
                if decode_value::<EntryStamp>(entry.value).revision <= revision {
                    let (slot, table) = parse_key(entry.key);
                    let (key, id_time) = ((entry.key.high, entry.key.low), parse_id_time(entry.indexing));
                    let record = SlotRecord::History { table, key, id_time, value: entry.value };
                    append_value(chunks.entry(slot).or_default(), &record);
                }
                ControlFlow::Continue(())
            })?;
            Ok(build_reply(chunks, next_cursor.unwrap_or(end_cursor)))
        })
    }

    fn import_horizons(&mut self, log_time: UnixMillis, horizons: Horizons, deleted_ids: DeletedIdTimes) {
        self.imported_log_time = self.imported_log_time.max(log_time);
        self.metadata.horizons.merge(horizons);
        self.metadata.deleted_ids.merge(deleted_ids);
    }

    /// A slot's chunks must arrive in order, once each, into an empty slot.
    pub fn import_chunk(&mut self, slot: Slot, chunk: &[u8]) -> Result<(), InvariantError> {
        for record in decode_values(chunk) {
            match record {
                SlotRecord::OpenOffer(offer) => self.offers.insert_offer(offer)?,
                SlotRecord::Format2Horizons { log_time, horizons } => {
                    let deleted_ids = DeletedIdTimes::from_format_2_horizon(horizons.id_time);
                    self.import_horizons(log_time, horizons, deleted_ids);
                }
                SlotRecord::Horizons { log_time, horizons, deleted_ids } => {
                    self.import_horizons(log_time, horizons, deleted_ids)
                }
                SlotRecord::History { table, key: (high, low), id_time, value } => {
                    let key = table.build_key(slot, high, low);
                    match table {
                        Table::Results => self.insert_result(key, id_time, is_loop_result(value), value),
                        Table::ClosedOffers => self.history.insert(key, Indexing::Point, value),
                        Table::Fills => self.history.insert(key, Indexing::Scan, value),
                    }
                }
            }
        }
        Ok(())
    }
}
