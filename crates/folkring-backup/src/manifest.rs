//! The list of a snapshot's objects.

use std::ops::Range;

use folkring_book::{Revision, Slot};
use folkring_shard::restore::StateDigest;
use serde::{Deserialize, Serialize};

use crate::catalog::LogRange;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    pub revision: Revision,
    /// Of each slot at the revision at which it was copied.
    #[serde(flatten)]
    pub(crate) digest: StateDigest,
    pub byte_count: u64,
    /// The objects with the slots that were copied at `revision`. The parts of one slot are in order.
    pub(crate) parts: Vec<String>,
    /// The other slots, by ascending revision.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) earlier_segments: Vec<Segment>,
    /// The snapshot's own log objects, which lead from the earliest segment to `revision`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) log_ranges: Vec<LogRange>,
    /// The archive had its end record when this was written. Earlier releases wrote none.
    #[serde(default)]
    pub(crate) has_end_record: bool,
}

/// Consecutive slots that were copied at one revision.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub revision: Revision,
    pub slots: Range<Slot>,
    /// These may end with an incomplete copy of the slot `slots.end`.
    pub parts: Vec<String>,
}

impl Manifest {
    /// The digest of the state at `revision`. If some slots were copied earlier, only a restore can compute it.
    pub fn get_state_digest(&self) -> Option<StateDigest> {
        self.earlier_segments.is_empty().then_some(self.digest)
    }
}

pub(crate) fn format_snapshot_prefix(start_revision: Revision) -> String {
    format!("snapshots/{start_revision:020}")
}
