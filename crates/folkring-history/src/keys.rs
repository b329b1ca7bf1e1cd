//! The keys of history entries.
//!
//! A slot's results, closed offers and fills are adjacent. Receipts are read by revision and copied by slot, so they
//! are ordered by revision within groups of slots. The id index says at which revision an id that has no usable time
//! was committed. It also holds the [`crate::closed_keys`].

use std::ops::RangeInclusive;

use folkring_book::{MemberId, OfferId, RequestKey, Revision, Slot};
use folkring_storage::{HistoryEntry, HistoryKey};
use folkring_wire::map::SlotSet;
use serde::{Deserialize, Serialize};

use crate::encoding::CLOSED_KEY;

const SLOT_KEY_SPACE: u8 = 0;
/// A key's `low` leaves this many high bits unused, so that a scan cursor can also hold the table.
pub const TABLE_BITS: u32 = 2;
/// A listing seeks in each group, and the copy of a slot scans its whole group.
pub const SLOTS_PER_GROUP: u16 = 32;
/// With the slot, the id index has 60 bits of an id's hash. A false match only costs a read.
pub(crate) const OMITTED_HASH_BITS: u32 = 16;
const OMITTED_REVISION_BITS: u32 = 14;

/// Backups of release 0.1.0 contain the first three variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Table {
    Results = 1,
    ClosedOffers = 2,
    Fills = 3,
    Receipts,
    /// The owners' fills again, by revision. It is derived from `Fills`, and is not copied.
    OwnerFills,
    IdIndex,
}

impl Table {
    /// The inverse of `as u16` for the tables of one slot.
    pub fn from_number(number: u16) -> Option<Self> {
        [Self::Results, Self::ClosedOffers, Self::Fills].into_iter().find(|&table| table as u16 == number)
    }

    /// In the tables that are ordered by revision, `high` is the revision and `low` a slot of the group of `slot`.
    pub fn build_key(self, slot: Slot, high: u64, low: u64) -> HistoryKey {
        let (key_space, slot) = match self {
            Self::Results | Self::ClosedOffers | Self::Fills => {
                (SLOT_KEY_SPACE, slot.0 << TABLE_BITS | self as u16)
            }
            Self::Receipts => (1, slot.0 / SLOTS_PER_GROUP),
            Self::OwnerFills => (2, slot.0 / SLOTS_PER_GROUP),
            Self::IdIndex => (HistoryKey::INDEX_TABLE, slot.0),
        };
        HistoryKey::new(key_space, slot, high, low)
    }
}

/// The inverse of [`Table::build_key`].
#[inline]
pub fn parse_key(key: HistoryKey) -> (Slot, Table) {
    match key.table {
        SLOT_KEY_SPACE => {
            let table = Table::from_number(key.slot % (1 << TABLE_BITS)).expect("the key names a table");
            (Slot(key.slot >> TABLE_BITS), table)
        }
        1 => (Slot(key.low as u16), Table::Receipts),
        2 => (Slot(key.low as u16), Table::OwnerFills),
        _ => (Slot(key.slot), Table::IdIndex),
    }
}

pub fn build_result_key(key: &RequestKey) -> HistoryKey {
    shorten_result_key(Table::Results.build_key(key.slot, key.high, key.low >> TABLE_BITS), key.time_s)
}

/// Keeps 96 bits of the hash of a UUIDv7, which is still too many to match another subject's id. A subject that
/// constructs two colliding ids of its own gets one of them rejected as a conflict, and neither executed twice.
pub fn shorten_result_key(key: HistoryKey, id_time_s: Option<u64>) -> HistoryKey {
    HistoryKey { low: if id_time_s.is_some() { key.low >> (u32::BITS - TABLE_BITS) } else { key.low }, ..key }
}

pub fn build_closed_offer_key(offer_id: OfferId) -> HistoryKey {
    Table::ClosedOffers.build_key(offer_id.slot(), offer_id.post_revision().0, 0)
}

pub fn parse_closed_offer_key(key: HistoryKey) -> OfferId {
    OfferId::new(Revision(key.high), parse_key(key).0)
}

pub fn build_fill_key(slot: Slot, member_id: MemberId, revision: Revision) -> HistoryKey {
    Table::Fills.build_key(slot, member_id.0, revision.0)
}

/// `table` is [`Table::Receipts`] or [`Table::OwnerFills`].
pub fn build_revision_key(table: Table, slot: Slot, revision: Revision) -> HistoryKey {
    table.build_key(slot, revision.0, slot.0.into())
}

pub fn build_id_index_key(result_key: HistoryKey, revision: Revision) -> HistoryKey {
    let (slot, _) = parse_key(result_key);
    Table::IdIndex.build_key(slot, result_key.high >> OMITTED_HASH_BITS, revision.0 >> OMITTED_REVISION_BITS)
}

/// Returns the revisions at which `entry` of the id index can have been written.
pub fn list_index_revisions(entry: &HistoryEntry<'_>) -> RangeInclusive<u64> {
    match entry.kind {
        CLOSED_KEY => entry.revision..=entry.revision,
        _ => entry.key.low << OMITTED_REVISION_BITS..=((entry.key.low + 1) << OMITTED_REVISION_BITS) - 1,
    }
}

/// Returns ascending key ranges that include every entry of `slots` outside the id index.
pub fn list_data_key_ranges(slots: &SlotSet) -> Vec<RangeInclusive<HistoryKey>> {
    let (slots, mut ranges) = (Vec::from_iter(slots.iter()), Vec::new());
    for (first, last, slots_per_prefix) in [
        (Table::Results, Table::Fills, 1),
        (Table::Receipts, Table::Receipts, SLOTS_PER_GROUP),
        (Table::OwnerFills, Table::OwnerFills, SLOTS_PER_GROUP),
    ] {
        for adjacent in
            slots.chunk_by(|slot, next| next.0 / slots_per_prefix <= slot.0 / slots_per_prefix + 1)
        {
            ranges.push(
                first.build_key(adjacent[0], 0, 0)
                    ..=last.build_key(adjacent[adjacent.len() - 1], u64::MAX, u64::MAX),
            );
        }
    }
    ranges
}
