//! The committed slices that a replica has logged, and applies once they are [stable](folkring_wire::certification::Durability).
//!
//! A slice becomes stable only after the replicas have synced it, so the replica's log and its subscription are ahead of its
//! state. A recovery of the sequencers' log can drop an unstable transaction, and then replaces the end of these slices:
//!
//! ```text
//! applied  ... 40
//! logged           41 42 43        the recovery keeps 41, and a part of 42
//! then             41 G1 G2        G1 starts the new generation after 41
//! ```
//!
//! See `journal/stable-prefix.md`.

use std::borrow::Cow;
use std::collections::VecDeque;

use folkring_book::{Revision, UnixMillis};
use folkring_shard_state::slots::SlotOwnership;
use folkring_shard_state::state::ShardState;
use folkring_wire::batch::{CommittedBatch, Control, LogGeneration, Position};
use folkring_wire::map::SlotSet;

/// Beyond this count, a slice also covers the empty one before it. That bounds the memory while nothing becomes stable.
const MAX_SEPARATE_SLICE_COUNT: usize = 1_024;

/// The position and the log time of a stable slice.
pub type StableMark = (Position, UnixMillis);

#[derive(Debug, Default)]
pub struct UnappliedSlices {
    /// Consecutive, from the position of the replica's state on.
    slices: VecDeque<CommittedBatch>,
    stable_revision: Revision,
    /// While the subscription repeats the slices in order to find where a new generation leaves them: its position.
    repeated_position: Option<Position>,
}

impl UnappliedSlices {
    pub fn slices(&self) -> &VecDeque<CommittedBatch> {
        &self.slices
    }

    pub fn get_end(&self, state: &ShardState) -> Position {
        self.slices.back().map_or(state.position(), |last| last.position)
    }

    pub fn get_end_time(&self, state: &ShardState) -> UnixMillis {
        self.slices.back().map_or(state.metadata.log_time, |last| last.log_time)
    }

    /// The position that the next slice of the subscription follows.
    pub fn get_subscribed_position(&self, state: &ShardState) -> Position {
        self.repeated_position.unwrap_or(self.get_end(state))
    }

    /// The last slice that is known to be stable. No recovery replaces it.
    pub fn get_stable_mark(&self, state: &ShardState) -> StableMark {
        let stable_revision = self.stable_revision.max(state.revision());
        match self.slices.partition_point(|slice| slice.position.revision <= stable_revision).checked_sub(1) {
            Some(offset) => (self.slices[offset].position, self.slices[offset].log_time),
            None => (state.position(), state.metadata.log_time),
        }
    }

    /// The slots that `state` will have when it has applied the slices up to `index`, unless it copies some meanwhile.
    fn project_slots_at<'a>(&self, state: &'a ShardState, index: u64) -> Cow<'a, SlotOwnership> {
        let mut slots = Cow::Borrowed(state.slots());
        for slice in self.slices.iter().take_while(|slice| slice.position.index <= index) {
            if let Some(Control::Map(map)) = &slice.control {
                slots.to_mut().apply_map(map, state.shard_id);
            }
        }
        slots
    }

    /// The slots at the end of the slices.
    pub fn project_slots<'a>(&self, state: &'a ShardState) -> Cow<'a, SlotOwnership> {
        self.project_slots_at(state, u64::MAX)
    }

    /// The slots that the slice after `position` must have.
    pub fn list_required_slots(&self, state: &ShardState, position: Position) -> SlotSet {
        self.project_slots_at(state, position.index).required.clone()
    }

    /// The slots that `state` or any of the slices requires.
    pub fn list_all_required_slots(&self, state: &ShardState) -> SlotSet {
        let mut slots = state.slots().required.clone();
        for slice in &self.slices {
            if let Some(Control::Map(map)) = &slice.control {
                map.collect_stored_slots(state.shard_id).iter().for_each(|slot| slots.insert(slot));
            }
        }
        slots
    }

    /// Moves the subscribed position to the last stable slice, or back to the end. Returns whether it is now before the end.
    pub fn set_repeating(&mut self, state: &ShardState, is_repeating: bool) -> bool {
        let (position, _) = self.get_stable_mark(state);
        self.repeated_position = (is_repeating && position != self.get_end(state)).then_some(position);
        self.is_repeating()
    }

    pub fn is_repeating(&self) -> bool {
        self.repeated_position.is_some()
    }

    /// `stable_revision` is that of the subscription. While that repeats slices, it can be of another generation than the end.
    pub fn record_stable_revision(&mut self, stable_revision: Revision) {
        if !self.is_repeating() {
            self.stable_revision = self.stable_revision.max(stable_revision);
        }
    }

    /// Returns the slice as it must be logged, or `None` if it repeats one. A slice that starts a generation replaces those
    /// after its `previous`.
    pub fn append_slice(&mut self, state: &ShardState, mut slice: CommittedBatch) -> Option<CommittedBatch> {
        let end = self.get_end(state);
        if slice.position.index <= end.index {
            self.repeated_position = Some(slice.position).filter(|position| position.index < end.index);
            return None;
        }
        self.repeated_position = None;
        if slice.starts_generation() {
            self.slices.retain(|kept| kept.position.index <= slice.previous.index);
        }
        // Every surveyed replica has stored the slices that lead to the first map of a generation, so they are stable.
        let generation = LogGeneration::from_index(slice.position.index);
        if state.slots().map_version < generation.first_map_version()
            && self.project_slots(state).map_version < generation.first_map_version()
        {
            self.stable_revision = self.stable_revision.max(slice.position.revision);
        }
        slice.previous = self.get_end(state);
        let has_many = self.slices.len() > MAX_SEPARATE_SLICE_COUNT && !slice.starts_generation();
        let covered = self
            .slices
            .pop_back_if(|last| has_many && last.transactions.is_empty() && last.control.is_none());
        let previous = covered.map_or(slice.previous, |covered| covered.previous);
        self.slices.push_back(CommittedBatch { previous, ..slice.clone() });
        Some(slice)
    }

    pub fn take_stable_slice(&mut self, state: &ShardState) -> Option<CommittedBatch> {
        let stable_revision = self.stable_revision.max(state.revision());
        self.slices.pop_front_if(|first| first.position.revision <= stable_revision)
    }

    /// For a replay, which ends exactly at the mark if a slice follows it.
    pub fn take_slice_up_to(
        &mut self,
        state: &ShardState,
        (position, log_time): StableMark,
    ) -> Option<CommittedBatch> {
        let (previous, first) = (state.position(), self.slices.front_mut()?);
        if previous.index >= position.index {
            return None;
        } else if first.position.index <= position.index {
            return self.slices.pop_front();
        }
        // The log has no record of an empty slice.
        first.previous = position;
        Some(CommittedBatch { previous, position, log_time, control: None, transactions: Default::default() })
    }
}
