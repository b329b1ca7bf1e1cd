//! Divides the check of a run among its machines: the offers by slot, and the revisions by chunk.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Machines compare their feeds, and divide the revisions among themselves, in chunks of this length.
pub(crate) const CHUNK_REVISION_COUNT: u64 = 1 << 14;

/// The last revision of the chunk that contains `revision`.
pub(crate) fn get_chunk_end(revision: u64) -> u64 {
    revision | (CHUNK_REVISION_COUNT - 1)
}

/// Machine `index` of the `count` machines that record one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Partition {
    pub index: u32,
    pub count: u32,
}

impl Partition {
    pub const WHOLE: Self = Self { index: 0, count: 1 };
    /// The slot of an offer is its id modulo this count.
    pub const SLOT_COUNT: u32 = 4096;

    /// The slots that this partition verifies. A cluster can list them without visiting the others.
    pub fn get_slots(self) -> Range<u32> {
        let get_first_slot =
            |index: u64| (index * u64::from(Self::SLOT_COUNT)).div_ceil(self.count.into()) as u32;
        get_first_slot(self.index.into())..get_first_slot(u64::from(self.index) + 1)
    }

    /// Whether this partition verifies `offer_id`. A snapshot may omit all other offers, but some read at the
    /// start of the feed must show each older offer that a request of this machine names.
    pub fn contains_offer(self, offer_id: u64) -> bool {
        let slot_count = u64::from(Self::SLOT_COUNT);
        offer_id % slot_count * u64::from(self.count) / slot_count == u64::from(self.index)
    }

    /// Whether this partition verifies that the transaction at `revision` has a cause.
    pub(crate) fn contains_revision(self, revision: u64) -> bool {
        revision / CHUNK_REVISION_COUNT % u64::from(self.count) == u64::from(self.index)
    }
}
