//! Reads that a gateway sends to one shard replica.

use bytes::Bytes;
use folkring_book::{MemberFill, MemberId, Offer, OfferId, Receipt, Revision, Slot, UnixMillis};
use serde::{Deserialize, Serialize};

/// Bounds the size of a [`ShardReply::Offers`].
pub const MAX_REPLY_WANT_COUNT: usize = 32 * folkring_book::limits::MAX_WANT_COUNT;

/// A position in a scan that is ordered by slot first. `key` is opaque outside the shard; `(0, 0)` is the
/// start of a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ScanCursor {
    pub slot: Slot,
    pub key: (u64, u64),
}

impl ScanCursor {
    /// The cursor at which a scan of [`ScanTable::Offers`] or [`ScanTable::OfferColumns`] continues with this offer.
    pub fn from_offer_id(offer_id: OfferId) -> Self {
        Self { slot: offer_id.slot(), key: (0, offer_id.post_revision().0) }
    }
}

/// The reply holds at most `limit` items of bounded total size, possibly none, and the cursor at which to
/// continue. The replica stops at `end_slot` (exclusive) or at the first slot that it does not own. The scan
/// is complete when the cursor's slot equals `end_slot`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scan {
    pub table: ScanTable,
    pub cursor: ScanCursor,
    pub end_slot: Slot,
    pub limit: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ScanTable {
    /// Open offers, in offer id order within a slot.
    Offers,
    /// One member's offers, ordered by offer id.
    MemberOffers(OfferSelection),
    /// The fills from `fill_horizon` on, by member and then revision within a slot. Shards delete older ones at different
    /// times, so only one horizon for a whole listing selects all legs of a loop or none.
    Fills { fill_horizon: UnixMillis },
    /// One member's fills, ordered by revision.
    MemberFills(FillSelection),
    /// Everything that a restore needs, as opaque chunks that never span two slots.
    Backup,
    /// Like `Offers`, in the encoding that clients receive.
    OfferColumns,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Order {
    OldestFirst,
    NewestFirst,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OfferSelection {
    pub member_id: MemberId,
    pub order: Order,
    pub includes_closed: bool,
    /// With `includes_closed`, selects only the closed offers, of every member in the slot of `member_id`.
    pub is_closed_in_slot: bool,
}

/// The open offers, oldest first.
impl From<MemberId> for OfferSelection {
    fn from(member_id: MemberId) -> Self {
        Self { member_id, order: Order::OldestFirst, includes_closed: false, is_closed_in_slot: false }
    }
}

/// The fills after `after_revision` that were committed in `start_time..end_time`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FillSelection {
    pub member_id: MemberId,
    pub order: Order,
    pub after_revision: Revision,
    pub start_time: UnixMillis,
    pub end_time: UnixMillis,
}

/// All fills, oldest first.
impl From<MemberId> for FillSelection {
    fn from(member_id: MemberId) -> Self {
        Self {
            member_id,
            order: Order::OldestFirst,
            after_revision: Revision(0),
            start_time: 0,
            end_time: UnixMillis::MAX,
        }
    }
}

impl Scan {
    /// Scans a whole table from its start.
    pub fn new(table: ScanTable, limit: u32) -> Self {
        let (slot, end_slot) = match table {
            ScanTable::MemberOffers(OfferSelection { member_id, .. })
            | ScanTable::MemberFills(FillSelection { member_id, .. }) => {
                (member_id.slot(), Slot(member_id.slot().0 + 1))
            }
            _ => (Slot(0), Slot(folkring_book::SLOT_COUNT as u16)),
        };
        Self { table, cursor: ScanCursor { slot, key: (0, 0) }, end_slot, limit }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ScanItems {
    Offers(Vec<Offer>),
    Fills(Vec<MemberFill>),
    Backup(Vec<(Slot, Bytes)>),
    OfferColumns(Vec<ColumnChunk>),
}

/// Offers as `folkring_compact` encodes them. Gateways forward the bytes unchanged.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnChunk {
    pub offer_count: u32,
    pub want_count: u32,
    pub columns: Bytes,
    /// The length of the prefix without client references.
    pub public_length: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ShardQuery {
    /// Closed offers are included; ids that do not exist at the revision are omitted.
    Offers(Vec<OfferId>),
    Scan(Scan),
    /// Receipts after `after_revision` whose proposal ids are in `slots`, and on request the owners' fills in `slots`.
    Receipts {
        slots: crate::map::SlotSet,
        after_revision: Revision,
        limit: u32,
        includes_owner_fills: bool,
    },
    /// Like `Offers`, but every offer in the reply has empty `wants`.
    OffersWithoutWants(Vec<OfferId>),
    /// The receipts of `revisions`, which ascend, whose proposal ids are in `slots`. The reply is `Receipts`, in any order.
    ReceiptsAt {
        slots: crate::map::SlotSet,
        revisions: Vec<Revision>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ShardReply {
    Offers(Vec<Offer>),
    Scan {
        items: ScanItems,
        next_cursor: ScanCursor,
    },
    /// In revision order, and complete up to `last_revision`.
    Receipts {
        receipts: Vec<Receipt>,
        owner_fills: Vec<MemberFill>,
        last_revision: Revision,
    },
    RevisionExpired {
        oldest_revision: Revision,
    },
    /// The replica is catching up, is overloaded or does not own a slot. Another replica may answer.
    Unavailable,
    /// The query needs archived history, which the replica could not read for this reason.
    ArchiveUnavailable(String),
    /// The replica's `fill_horizon` is later than that of a [`ScanTable::Fills`].
    FillsExpired {
        fill_horizon: UnixMillis,
        /// These compute the times to which `fill_horizon` applies.
        time_floors: crate::map::TimeFloors,
    },
    /// The offers of a [`ShardQuery::Offers`] have more than [`MAX_REPLY_WANT_COUNT`] wants in all.
    TooManyWants,
    /// The query needs archived history, and its `may_read_archive` is false.
    NeedsArchive,
    /// The query's revision precedes a restore, or its receipt position was abandoned by one.
    Restored {
        restored_revision: Revision,
        /// The first receipt position from the query's on.
        next_position: Revision,
    },
}

pub fn get_slot_start(slot: Slot) -> ScanCursor {
    ScanCursor { slot, key: (0, 0) }
}

impl ScanItems {
    /// Returns the item count and the approximate size in bytes without compression.
    pub fn measure(&self) -> (usize, usize) {
        match self {
            Self::Offers(offers) => {
                (offers.len(), offers.iter().map(|offer| 64 + 24 * offer.wants.len()).sum())
            }
            Self::Fills(fills) => (fills.len(), fills.len() * 128),
            Self::Backup(chunks) => (chunks.len(), chunks.iter().map(|(_, chunk)| chunk.len()).sum()),
            Self::OfferColumns(chunks) => (
                chunks.iter().map(|chunk| chunk.offer_count as usize).sum(),
                // The work of reading and decoding a chunk does not shrink with its compression.
                chunks
                    .iter()
                    .map(|chunk| 32 * chunk.offer_count as usize + 5 * chunk.want_count as usize)
                    .sum(),
            ),
        }
    }

    /// The approximate size in memory.
    pub fn count_bytes(&self) -> usize {
        match self {
            Self::OfferColumns(chunks) => {
                chunks.iter().map(|chunk| size_of_val(chunk) + chunk.columns.len()).sum()
            }
            _ => self.measure().1,
        }
    }

    pub fn append(&mut self, more: Self) {
        match (self, more) {
            (Self::Offers(offers), Self::Offers(more)) => offers.extend(more),
            (Self::Fills(fills), Self::Fills(more)) => fills.extend(more),
            (Self::Backup(chunks), Self::Backup(more)) => chunks.extend(more),
            (Self::OfferColumns(chunks), Self::OfferColumns(more)) => chunks.extend(more),
            _ => unreachable!("a scan returns one kind of item"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compression_reduces_the_memory_of_a_chunk_but_not_its_measure() {
        let chunk =
            ColumnChunk { offer_count: 2, want_count: 2048, columns: vec![0; 40].into(), public_length: 40 };
        let items = ScanItems::OfferColumns(vec![chunk]);
        assert!(items.measure().1 > 10_000 && items.count_bytes() < 200);
    }
}
