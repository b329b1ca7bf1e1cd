//! Which slots a replica should have at its log position, and which it has.

use std::collections::BTreeMap;

use folkring_book::{Revision, SLOT_COUNT, Slot};
use folkring_wire::map::SlotSet;
use folkring_wire::{ClusterMap, ShardId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SlotOwnership {
    /// 0 before the first map.
    pub map_version: u64,
    /// The last map version for which every required slot was held durably.
    pub installed_map_version: u64,
    pub owned: SlotSet,
    /// The owned slots and those that are moving here. The replica subscribes to them.
    pub required: SlotSet,
    /// The required slots whose data is complete.
    pub held: SlotSet,
    /// Copied slots that no committed checkpoint contains yet, with the value of `copy_count` after their copy.
    #[serde(skip)]
    unsaved: BTreeMap<Slot, u64>,
    #[serde(skip)]
    pub copy_count: u64,
    /// Slots that have no versions before a revision, because they were loaded or copied at it.
    #[serde(skip)]
    first_revisions: Vec<(SlotSet, Revision)>,
}

impl SlotOwnership {
    pub fn without_data(map: &ClusterMap, shard_id: ShardId) -> Self {
        let mut ownership = Self { map_version: map.version, ..Self::default() };
        ownership.apply_map(map, shard_id);
        ownership
    }

    /// Returns the slots that are no longer required.
    pub fn apply_map(&mut self, map: &ClusterMap, shard_id: ShardId) -> Vec<Slot> {
        let all_slots = (0..SLOT_COUNT as u16).map(Slot);
        self.owned = all_slots.filter(|&slot| map.get_slot_owner(slot) == shard_id).collect();
        let required = map.collect_stored_slots(shard_id);
        let dropped: Vec<_> = self.required.iter().filter(|&slot| !required.contains(slot)).collect();
        for slot in &dropped {
            self.held.remove(*slot);
            self.unsaved.remove(slot);
        }
        // Only a new cluster starts with empty slots. A restored one starts from checkpoints.
        if self.map_version == 0 && map.epoch == 0 {
            self.held = required.clone();
        }
        (self.required, self.map_version) = (required, map.version);
        self.update_installed_version();
        dropped
    }

    /// Declares the slots that `map` assigns as held, before the log of a restored cluster starts.
    pub fn assign_restored_slots(&mut self, map: &ClusterMap, shard_id: ShardId) {
        self.apply_map(map, shard_id);
        self.held = self.required.clone();
    }

    pub fn add_copied_slots(&mut self, slots: &SlotSet, revision: Revision) {
        self.copy_count += 1;
        for slot in slots.iter() {
            self.held.insert(slot);
            self.unsaved.insert(slot, self.copy_count);
        }
        self.first_revisions.push((slots.clone(), revision));
    }

    /// Adopts a value that a checkpoint or another replica recorded at `revision`.
    pub fn reset_at(&mut self, revision: Revision) {
        self.unsaved.clear();
        self.first_revisions = vec![(self.held.clone(), revision)];
        self.update_installed_version();
    }

    /// Records that a checkpoint which began at `copy_count` is durable.
    pub fn mark_saved(&mut self, copy_count: u64) {
        self.unsaved.retain(|_, slot_copy_count| *slot_copy_count > copy_count);
        self.update_installed_version();
    }

    fn update_installed_version(&mut self) {
        if self.has_required_slots() && self.unsaved.is_empty() {
            self.installed_map_version = self.map_version;
        }
    }

    pub fn has_required_slots(&self) -> bool {
        self.held == self.required
    }

    pub fn has_owned_slots(&self) -> bool {
        self.owned.is_subset(&self.held)
    }

    pub fn has_unsaved_slots(&self) -> bool {
        !self.unsaved.is_empty()
    }

    /// Whether the last checkpoint and the log after it reproduce every owned slot.
    pub fn is_recoverable(&self) -> bool {
        self.has_owned_slots() && !self.unsaved.keys().any(|&slot| self.owned.contains(slot))
    }

    /// The revision before which `slot` has no versions, or `None` if it is not held.
    pub fn find_first_revision(&self, slot: Slot) -> Option<Revision> {
        (slot.index() < SLOT_COUNT && self.held.contains(slot)).then(|| {
            let entries = self.first_revisions.iter().filter(|(slots, _)| slots.contains(slot));
            entries.map(|&(_, first)| first).max().unwrap_or_default()
        })
    }

    pub fn can_read_at(&self, slot: Slot, revision: Revision) -> bool {
        self.find_first_revision(slot).is_some_and(|first| first <= revision)
    }

    /// The revision before which some owned slot lacks retained versions, or 0 if none does.
    pub fn find_first_complete_revision(&self) -> Revision {
        let entries = self.first_revisions.iter().filter(|(slots, _)| slots.intersects(&self.owned));
        entries.map(|&(_, first)| first).max().unwrap_or_default()
    }

    pub fn prune_first_revisions(&mut self, oldest_revision: Revision) {
        self.first_revisions.retain(|(_, first)| *first > oldest_revision);
    }
}
