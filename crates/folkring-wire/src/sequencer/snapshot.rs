//! The state from which a sequencer's log continues.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ShardId;
use crate::batch::CommittedBatch;
use crate::codec::encode_value;
use crate::sequencer::entry::AppliedState;

/// What replaces the entries up to `state.index()`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Snapshot {
    pub state: AppliedState,
    pub slices: Arc<RetainedSlices>,
}

/// Consecutive slices that end where the log starts. No list is empty.
pub type RetainedSlices = BTreeMap<ShardId, Vec<CommittedBatch>>;

/// The slices of all shards, in the order of their ids.
pub fn list_slices(slices: &RetainedSlices) -> impl Iterator<Item = (ShardId, &CommittedBatch)> {
    slices.iter().flat_map(|(&shard_id, slices)| slices.iter().map(move |slice| (shard_id, slice)))
}

/// Takes `slices` until their size exceeds `max_bytes`.
pub fn take_page<'a>(
    slices: &mut impl Iterator<Item = (ShardId, &'a CommittedBatch)>,
    max_bytes: usize,
) -> Vec<(ShardId, CommittedBatch)> {
    let (mut page, mut byte_count) = (Vec::new(), 0);
    while byte_count <= max_bytes
        && let Some((shard_id, slice)) = slices.next()
    {
        byte_count += slice.count_bytes() + encode_value(&slice.control).len();
        page.push((shard_id, slice.clone()));
    }
    page
}

impl Snapshot {
    pub fn new(state: AppliedState, slices: RetainedSlices) -> Self {
        Self { state, slices: Arc::new(slices) }
    }

    pub fn list_slices(&self) -> impl Iterator<Item = (ShardId, &CommittedBatch)> {
        list_slices(&self.slices)
    }

    pub fn count_slices(&self) -> usize {
        self.slices.values().map(Vec::len).sum()
    }

    pub fn append_slice(&mut self, shard_id: ShardId, slice: CommittedBatch) {
        Arc::make_mut(&mut self.slices).entry(shard_id).or_default().push(slice);
    }
}
